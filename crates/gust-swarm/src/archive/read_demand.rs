//! Estimates the uplink that readers need, so that live delivery leaves it to them.
//!
//! A live viewer can move to any carrier, and a rewind only to the few holders. A reader counts as at
//! most one live viewer, so a fetch at full speed displaces no more than one does.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_wire::{ConnectionId, Instant};

/// The media in one segment.
const SEGMENT_DURATION: Duration = Duration::from_secs(1);
/// The time constant of the estimate. A rewind asks each of five holders for a fifth of its segments.
const AVERAGING_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct ReadDemand {
    /// When each reader last counted, if that was within [`SEGMENT_DURATION`].
    counted_at: BTreeMap<ConnectionId, Instant>,
    /// The bytes that counted in about the last [`AVERAGING_DURATION`].
    byte_count: u64,
    decayed_at: Instant,
}

impl ReadDemand {
    /// Records that `connection` has started, or still awaits, a segment of `length` bytes.
    pub fn record_segment(&mut self, now: Instant, connection: ConnectionId, length: u64) {
        let counted_at = self.counted_at.get(&connection);
        if counted_at.is_none_or(|&instant| now - instant >= SEGMENT_DURATION) {
            self.counted_at.insert(connection, now);
            self.byte_count += length;
        }
    }

    pub fn handle_tick(&mut self, now: Instant) {
        (self.counted_at).retain(|_, &mut instant| now - instant < SEGMENT_DURATION);
        let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
        let remaining_ms = AVERAGING_DURATION.saturating_sub(elapsed).as_millis() as u64;
        self.byte_count = self.byte_count * remaining_ms / AVERAGING_DURATION.as_millis() as u64;
    }

    /// Returns the estimate in bytes a second.
    pub fn get_rate(&self) -> u64 {
        self.byte_count / AVERAGING_DURATION.as_secs()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_counts_as_at_most_one_viewer_and_not_after_it_has_left() {
        let measure_rates = |segments_per_tick| {
            let (mut demand, mut rates) = (ReadDemand::default(), Vec::new());
            for tick_index in 0..120 {
                let now = Instant::default() + SEGMENT_DURATION / 2 * tick_index;
                demand.handle_tick(now);
                for _ in 0..segments_per_tick * u32::from(tick_index < 60) {
                    demand.record_segment(now, ConnectionId(1), 250_000);
                }
                rates.push(demand.get_rate());
            }
            (rates[59], rates[119])
        };
        let (rate, final_rate) = measure_rates(1);
        assert!((225_000..275_000).contains(&rate) && final_rate < 1000);
        assert_eq!(measure_rates(100), (rate, final_rate));
    }
}
