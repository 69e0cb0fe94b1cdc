//! Limits the work for newcomers while established connections are behind.
//!
//! The limits count operations and not time, so they give the same shares on any CPU. Together
//! they leave newcomers under a quarter of the thread. See `journal/cpu-overload.md`.

use std::time::{Duration, Instant};

/// Throttling starts once reads or live writes have been pending for half of a part's interval.
const MAX_BACKLOG_TIME: Duration = Duration::from_millis(100);

/// Work that can wait.
#[derive(Clone, Copy)]
pub(super) enum NewcomerWork {
    Accept,
    Read,
    Handshake,
}

impl NewcomerWork {
    /// Reads and writes for established connections that earn one unit of this work: about twelve
    /// times its cost.
    fn get_required_credit(self) -> u32 {
        match self {
            Self::Accept | Self::Read => 32,
            Self::Handshake => 256,
        }
    }
}

#[derive(Default)]
pub(super) struct Throttle {
    backlogged_since: Option<Instant>,
    is_active: bool,
    /// Operations since each kind of [`NewcomerWork`] last ran.
    credits: [u32; 3],
}

impl Throttle {
    /// Records whether an iteration has left work for established connections pending.
    pub fn record_backlog(&mut self, now: Instant, is_backlogged: bool) {
        let since = self.backlogged_since.unwrap_or(now);
        self.backlogged_since = is_backlogged.then_some(since);
        self.is_active = is_backlogged && now - since > MAX_BACKLOG_TIME;
    }

    /// Records one read or write for an established connection.
    pub fn record_operation(&mut self) {
        self.credits = self.credits.map(|credit| credit.saturating_add(1));
    }

    /// Returns whether one unit of `work` may run now.
    pub fn try_acquire(&mut self, work: NewcomerWork) -> bool {
        let credit = &mut self.credits[work as usize];
        let is_permitted = !self.is_active || *credit >= work.get_required_credit();
        if is_permitted {
            *credit = 0;
        }
        is_permitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_backlog_limits_handshakes() {
        let (mut throttle, start) = (Throttle::default(), Instant::now());
        let counts = [
            (0, true),
            (90, true),
            (110, true),
            (120, false),
            (130, true),
        ]
        .map(|(time_ms, is_backlogged)| {
            throttle.record_backlog(start + Duration::from_millis(time_ms), is_backlogged);
            let try_handshake = |_: &u32| {
                throttle.record_operation();
                throttle.try_acquire(NewcomerWork::Handshake)
            };
            (0..1000).filter(try_handshake).count()
        });
        assert_eq!(counts, [1000, 1000, 3, 1000, 1000]);
    }
}
