//! Measures how late the viewer's timers run.
//!
//! A process that is short of CPU reports the end of `Live` late, so it must end it earlier.

use std::time::Duration;

use gust_wire::Instant;

/// The fixed margin below the promised lag covers twice this.
const USUAL_LAG: Duration = Duration::from_millis(100);
/// One late timer adds at most this to the margin, so that a single pause costs little live time.
const MAX_STEP: Duration = Duration::from_millis(800);
const MAX_MARGIN: Duration = Duration::from_millis(2500);
/// A margin decays to zero in this many times its length.
const DECAY_RATIO: u32 = 10;

#[derive(Debug, Default)]
pub(super) struct TimerLag {
    decayed_at: Instant,
}

impl TimerLag {
    /// Records that the viewer ran at `now`, with its timer set to `due_at`.
    pub fn record_wakeup(&mut self, now: Instant, due_at: Instant) {
        let needed = (now - due_at).saturating_sub(USUAL_LAG) * 2;
        if !needed.is_zero() {
            let margin = needed.min(self.get_margin(now) + MAX_STEP).min(MAX_MARGIN);
            self.decayed_at = self.decayed_at.max(now + margin * DECAY_RATIO);
        }
    }

    /// Returns how much earlier `Live` must end.
    pub fn get_margin(&self, now: Instant) -> Duration {
        (self.decayed_at - now) / DECAY_RATIO
    }
}
