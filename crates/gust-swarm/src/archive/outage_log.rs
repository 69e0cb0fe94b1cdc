//! The times at which a relay was off together with its network. They count towards no retention.

use std::ops::Range;

use gust_log::CLOCK_TOLERANCE_SECONDS;
use gust_wire::Now;

use super::disk::Recovered;

/// Beyond this many outages, the shortest is dropped.
const MAX_OUTAGE_COUNT: usize = 64;

/// The outages that a relay has observed with one disk. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OutageLog {
    /// The Unix time of the latest start.
    pub started_at_seconds: u64,
    /// The retention clock at that time.
    pub clock_seconds: u64,
    /// Disjoint ranges of Unix time, in ascending order.
    pub outages: Vec<Range<u64>>,
}

/// Finds the Unix time that passes without running time: a suspend, or the downtime of a host that booted with
/// its last saved time and then got the true one.
#[derive(Debug)]
pub(super) struct ClockJumpDetector {
    /// The latest reading. Its Unix time never decreases, so a clock that was briefly behind shows no jump.
    latest: Now,
}

impl ClockJumpDetector {
    pub fn new(recovered: &Recovered, now: Now) -> Self {
        let stopped_at_ms =
            estimate_stop_time(recovered).map_or(0, |seconds| seconds.saturating_mul(1000));
        let unix_ms = now.unix_ms.max(stopped_at_ms);
        Self {
            latest: Now { unix_ms, ..now },
        }
    }

    /// Returns the Unix seconds that the wall clock has skipped since the last call, if they are a minute or more.
    pub fn detect_jump(&mut self, now: Now) -> Option<Range<u64>> {
        let expected_ms = (self.latest + (now.instant - self.latest.instant)).unix_ms;
        let unix_ms = now.unix_ms.max(expected_ms);
        self.latest = Now { unix_ms, ..now };
        (unix_ms - expected_ms >= CLOCK_TOLERANCE_SECONDS * 1000)
            .then_some(expected_ms / 1000..unix_ms / 1000)
    }
}

/// Returns the earliest Unix time at which a relay can have stopped with the video in `recovered`, if it has any.
fn estimate_stop_time(recovered: &Recovered) -> Option<u64> {
    let segment_times = recovered.segments.iter().map(|segment| {
        let saved_at_seconds = segment.saved_at_seconds.unwrap_or(segment.id.sequence);
        let running_seconds = (recovered.clock_seconds).saturating_sub(segment.clock_seconds);
        (saved_at_seconds.saturating_add(segment.age_seconds.into()))
            .saturating_add(running_seconds)
    });
    let shard_times = (recovered.shards.iter()).map(|(shard, _)| *shard.content.sequences().end());
    segment_times.chain(shard_times).max()
}

impl OutageLog {
    /// Returns the log of `recovered` for a start at `now_seconds`, with the downtime as its last outage.
    /// Returns `None` if the disk has no video, and therefore no age to correct.
    pub(super) fn record_start(
        recovered: &Recovered,
        now_seconds: u64,
        retention_seconds: u64,
    ) -> Option<Self> {
        let mut log = recovered.outage_log.clone().unwrap_or_default();
        log.retract_future_outages(now_seconds);
        let running_seconds = recovered.clock_seconds.saturating_sub(log.clock_seconds);
        let stopped_at_seconds = estimate_stop_time(recovered)?
            .max(log.started_at_seconds.saturating_add(running_seconds));
        let first_seconds =
            log.subtract_running_time(stopped_at_seconds, retention_seconds.saturating_mul(2));
        let relevant_times = first_seconds..=now_seconds;
        (log.outages).retain(|outage| relevant_times.contains(&outage.end));
        log.record_downtime(stopped_at_seconds..now_seconds, recovered.clock_seconds);
        Some(log)
    }

    /// A clock that was briefly ahead has left an outage, and a start, after `now_seconds`. They would hide a downtime.
    fn retract_future_outages(&mut self, now_seconds: u64) {
        while let Some(outage) = self.outages.pop_if(|outage| outage.end > now_seconds) {
            self.started_at_seconds = self.started_at_seconds.min(outage.start);
        }
    }

    /// Adds `downtime`, which may be empty, as the last outage. Its end becomes the latest start, at the retention
    /// clock `clock_seconds`.
    pub(super) fn record_downtime(&mut self, downtime: Range<u64>, clock_seconds: u64) {
        (self.started_at_seconds, self.clock_seconds) = (downtime.end, clock_seconds);
        self.outages
            .extend((!downtime.is_empty()).then_some(downtime));
        let get_length = |&index: &usize| self.outages[index].end - self.outages[index].start;
        if self.outages.len() > MAX_OUTAGE_COUNT
            && let Some(shortest_index) = (0..self.outages.len()).min_by_key(get_length)
        {
            self.outages.remove(shortest_index);
        }
    }

    /// Removes the downtime before the latest start, and returns whether there was any.
    pub(super) fn remove_latest_downtime(&mut self) -> bool {
        (self.outages)
            .pop_if(|outage| outage.end == self.started_at_seconds)
            .is_some()
    }

    /// Returns the seconds of the Unix `times` that are in no outage.
    pub(super) fn measure_running_time(&self, times: Range<u64>) -> u64 {
        let overlaps = (self.outages.iter()).map(|outage| {
            (outage.end.min(times.end)).saturating_sub(outage.start.max(times.start))
        });
        overlaps.fold(times.end.saturating_sub(times.start), u64::saturating_sub)
    }

    /// Returns the Unix time that precedes `now_seconds` by `running_seconds` outside the outages.
    pub(super) fn subtract_running_time(&self, now_seconds: u64, running_seconds: u64) -> u64 {
        let mut seconds = now_seconds.saturating_sub(running_seconds);
        for outage in self.outages.iter().rev() {
            if seconds < outage.end && outage.end <= now_seconds {
                seconds = seconds.saturating_sub(outage.end.saturating_sub(outage.start));
            }
        }
        seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_that_the_clock_has_never_shown_is_a_jump() {
        let create_time = |running_seconds: u64, unix_seconds: u64| Now {
            instant: gust_wire::Instant::from_micros(running_seconds * 1_000_000),
            unix_ms: unix_seconds * 1000,
        };
        let mut detector = ClockJumpDetector::new(&Recovered::default(), create_time(0, 5000));
        let readings = [
            (100, 5100),
            (101, 10),
            (102, 5102),
            (103, 5150),
            (104, 9000),
        ];
        let jumps =
            readings.map(|(running, unix)| detector.detect_jump(create_time(running, unix)));
        assert_eq!(jumps, [None, None, None, None, Some(5151..9000)]);
    }

    #[test]
    fn a_jump_into_the_future_is_retracted_with_its_start() {
        let mut log = OutageLog::default();
        log.record_downtime(100..200, 0);
        log.record_downtime(1000..15_000, 800);
        log.retract_future_outages(12_000);
        assert_eq!((log.started_at_seconds, log.outages.len()), (1000, 1));
    }

    #[test]
    fn running_time_omits_the_outages_in_both_directions() {
        let log = OutageLog {
            outages: vec![100..200, 250..900],
            ..OutageLog::default()
        };
        assert_eq!(log.measure_running_time(150..1000), 150);
        assert_eq!(log.subtract_running_time(1000, 160), 90);
        for running_seconds in 0..=250 {
            let seconds = log.subtract_running_time(1000, running_seconds);
            assert_eq!(log.measure_running_time(seconds..1000), running_seconds);
        }
    }
}
