//! BBR, with a window that stays near the measured bandwidth-delay product.
//!
//! A live stream rarely fills its path, so BBR stays in its start-up phase, in which quinn's window grows by
//! every acknowledged byte. quinn paces by the window, so each part would leave as one burst and overflow the
//! queue of a narrow link.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use wtransport::quinn::congestion::{BbrConfig, Controller, ControllerFactory};

/// BBR's default of 240 kB would flood a slow link at each join.
const INITIAL_WINDOW_BYTES: u64 = 32 * 1200;
const MIN_WINDOW_BYTES: u64 = 8 * 1200;
/// A shorter sample would measure only how acknowledgements are batched.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(10);
/// A loss discards the samples that are older than one or two such periods, which span a keyframe.
const FILTER_PERIOD: Duration = Duration::from_secs(2);
/// The window in bandwidth-delay products after a loss, as in BBR's steady state.
const MIN_GAIN: u64 = 2;
/// The gain rises by one in each such period without a loss. Pacing then delays a part less.
const GAIN_PERIOD: Duration = Duration::from_secs(10);
const MAX_GAIN: u64 = 16;

pub(super) struct BoundedBbrFactory;

impl ControllerFactory for BoundedBbrFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = BbrConfig::default();
        config.initial_window(INITIAL_WINDOW_BYTES);
        Box::new(BoundedBbr {
            bbr: Arc::new(config).build(now, mtu),
            bound: WindowBound::new(now),
        })
    }
}

struct BoundedBbr {
    bbr: Box<dyn Controller>,
    bound: WindowBound,
}

/// Follows the most bytes that were acknowledged within one minimal round trip.
#[derive(Clone)]
struct WindowBound {
    sample_start: Instant,
    sample_bytes: u64,
    /// The largest samples of the previous period, and of the one since `period_start`.
    max_bytes: [u64; 2],
    period_start: Instant,
    loss_time: Option<Instant>,
}

impl WindowBound {
    fn new(now: Instant) -> Self {
        Self {
            sample_start: now,
            sample_bytes: 0,
            max_bytes: [INITIAL_WINDOW_BYTES / MIN_GAIN; 2],
            period_start: now,
            loss_time: None,
        }
    }

    fn record_acknowledged(&mut self, now: Instant, byte_count: u64, min_round_trip: Duration) {
        if now - self.sample_start >= min_round_trip.max(MIN_SAMPLE_DURATION) {
            (self.sample_start, self.sample_bytes) = (now, 0);
        }
        self.sample_bytes += byte_count;
        self.max_bytes[1] = self.max_bytes[1].max(self.sample_bytes);
    }

    fn record_loss(&mut self, now: Instant) {
        self.loss_time = Some(now);
        if now - self.period_start >= FILTER_PERIOD {
            (self.max_bytes, self.period_start) = ([self.max_bytes[1], 0], now);
        }
    }

    fn compute_bytes(&self) -> u64 {
        let count_periods =
            |time: Instant| (self.sample_start - time).as_secs() / GAIN_PERIOD.as_secs();
        let gain = (self.loss_time).map_or(MAX_GAIN, |time| MIN_GAIN + count_periods(time));
        (gain.min(MAX_GAIN) * self.max_bytes[0].max(self.max_bytes[1])).max(MIN_WINDOW_BYTES)
    }
}

impl Controller for BoundedBbr {
    fn on_sent(&mut self, now: Instant, bytes: u64, last_packet_number: u64) {
        self.bbr.on_sent(now, bytes, last_packet_number);
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        is_app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.bound.record_acknowledged(now, bytes, rtt.min());
        self.bbr.on_ack(now, sent, bytes, is_app_limited, rtt);
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight: u64,
        is_app_limited: bool,
        largest_acked: Option<u64>,
    ) {
        (self.bbr).on_end_acks(now, in_flight, is_app_limited, largest_acked);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.bound.record_loss(now);
        (self.bbr).on_congestion_event(now, sent, is_persistent, lost_bytes);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.bbr.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.bbr.window().min(self.bound.compute_bytes())
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self {
            bbr: self.bbr.clone_box(),
            bound: self.bound.clone(),
        })
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_follows_a_lossy_path_down_and_rises_without_loss() {
        let (mut now, round_trip) = (Instant::now(), Duration::from_millis(100));
        let mut bound = WindowBound::new(now);
        let mut run_path = |seconds: u64, bytes_per_round_trip, is_lossy| {
            for _ in 0..seconds * 10 {
                now += round_trip;
                bound.record_acknowledged(now, bytes_per_round_trip, round_trip);
                if is_lossy {
                    bound.record_loss(now);
                }
            }
            bound.compute_bytes()
        };
        assert_eq!(run_path(5, 100_000, true), 200_000);
        assert_eq!(run_path(5, 20_000, true), 40_000);
        assert_eq!(run_path(25, 1000, false), 80_000);
    }
}
