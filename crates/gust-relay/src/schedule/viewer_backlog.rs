//! Decides when the viewers that wait for the uplink or the CPU are served by age, not round-robin.

use std::time::Duration;

use gust_wire::Instant;

/// All viewers share a delay up to this, which a run of large segments causes and which leaves them live.
const MAX_SHARED_DELAY: Duration = Duration::from_millis(1800);
/// Writes that stay pending for a part's interval are more than one fan-out.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// One period in which viewers wait without interruption. See `journal/load-by-bandwidth.md`.
#[derive(Debug, Default)]
pub struct ViewerBacklog {
    check_at: Option<Instant>,
    is_excessive: bool,
}

impl ViewerBacklog {
    /// Returns whether to put the longest-served viewers first now, so that the newest take the whole
    /// shortage and leave. `list_delays` returns how long each waiting viewer's oldest part has waited.
    /// Their median counts, since a viewer with a slow link has a long delay of its own.
    pub fn is_sort_due(
        &mut self,
        now: Instant,
        list_delays: impl FnOnce() -> Vec<Duration>,
    ) -> bool {
        if now < *self.check_at.get_or_insert(now + FIRST_CHECK_DELAY) {
            return false;
        }
        self.check_at = Some(now + CHECK_INTERVAL);
        if !self.is_excessive {
            let delays = list_delays();
            let late_count = delays
                .iter()
                .filter(|&&delay| delay >= MAX_SHARED_DELAY)
                .count();
            self.is_excessive = late_count * 2 > delays.len();
        }
        self.is_excessive
    }

    /// Records that no viewer waits.
    pub fn clear(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn viewers_share_a_short_delay_and_are_sorted_from_a_long_one_until_it_has_drained() {
        let mut backlog = ViewerBacklog::default();
        let is_sort_due = |backlog: &mut ViewerBacklog, time_ms: u64, delay_ms| {
            backlog.is_sort_due(Instant::from_micros(time_ms * 1000), || {
                [delay_ms, delay_ms, 2900].map(Duration::from_millis).into()
            })
        };
        let steps = [
            (0, 0),
            (1000, 300),
            (4000, 1400),
            (5000, 1800),
            (5010, 1800),
            (6000, 100),
        ];
        assert_eq!(
            steps.map(|(time_ms, delay_ms)| is_sort_due(&mut backlog, time_ms, delay_ms)),
            [false, false, false, true, false, true]
        );
        backlog.clear();
        assert!(!is_sort_due(&mut backlog, 7000, 0) && !is_sort_due(&mut backlog, 8000, 300));
    }
}
