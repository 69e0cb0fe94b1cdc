//! The times at which a relay was off together with its network. They count towards no retention.

use std::ops::Range;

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

impl OutageLog {
    /// Returns the log of `recovered` for a start at `now_seconds`, with the downtime as its last outage.
    /// Returns `None` if the disk has no video, and therefore no age to correct.
    pub(super) fn record_start(
        recovered: &Recovered,
        now_seconds: u64,
        retention_seconds: u64,
    ) -> Option<Self> {
        // Each is a Unix time, and the retention clock at that time.
        let segment_times = recovered.segments.iter().map(|segment| {
            let saved_at_seconds = segment.saved_at_seconds.unwrap_or(segment.id.sequence);
            let seconds = saved_at_seconds.saturating_add(segment.age_seconds.into());
            (seconds, segment.clock_seconds)
        });
        let shard_times = (recovered.shards.iter())
            .map(|(shard, _)| (*shard.content.sequences().end(), recovered.clock_seconds));
        let compute_stop_time = |(seconds, clock_seconds): (u64, u64)| {
            seconds.saturating_add(recovered.clock_seconds.saturating_sub(clock_seconds))
        };
        let mut log = recovered.outage_log.clone().unwrap_or_default();
        let stopped_at_seconds = (segment_times.chain(shard_times).map(compute_stop_time))
            .max()?
            .max(compute_stop_time((
                log.started_at_seconds,
                log.clock_seconds,
            )));
        let first_seconds =
            log.subtract_running_time(stopped_at_seconds, retention_seconds.saturating_mul(2));
        let relevant_times = first_seconds..=now_seconds;
        (log.outages).retain(|outage| relevant_times.contains(&outage.end));
        if stopped_at_seconds < now_seconds {
            log.outages.push(stopped_at_seconds..now_seconds);
        }
        if log.outages.len() > MAX_OUTAGE_COUNT {
            let shortest_index = (0..log.outages.len())
                .min_by_key(|&index| log.outages[index].end - log.outages[index].start)?;
            log.outages.remove(shortest_index);
        }
        (log.started_at_seconds, log.clock_seconds) = (now_seconds, recovered.clock_seconds);
        Some(log)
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
