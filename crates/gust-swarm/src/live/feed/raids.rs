//! The raid notices of a channel, and the viewers that another channel's notice has announced.

use std::time::Duration;

use gust_log::{Delegated, Position, RaidNotice, Rejection};
use gust_wire::{Instant, LiveMessage, Priority};

use crate::live::scope::Scope;

/// A notice further than this from the head is a replay.
const MAX_NOTICE_DISTANCE: u64 = 10;
/// How long a raid's target is carried for viewers that have not arrived.
const WARM_DURATION: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) struct Raids {
    /// The newest forwarded notice.
    notice: Option<Delegated<RaidNotice>>,
    /// The announced viewers, and when they should have arrived.
    expected_viewers: Option<(usize, Instant)>,
}

impl Raids {
    pub fn expected_viewer_count(&self) -> Option<usize> {
        self.expected_viewers.map(|(count, _)| count)
    }

    pub fn expect_viewers(&mut self, now: Instant, count: usize) {
        self.expected_viewers = Some((count, now + WARM_DURATION));
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.expected_viewers
            .take_if(|(_, deadline)| now >= *deadline);
    }

    /// Forgets the newest notice, whose key has been revoked.
    pub fn forget_notice(&mut self) {
        self.notice = None;
    }

    /// Returns the newest notice if a subscriber that continues at `position` may have missed it.
    pub fn find_missed_notice(&self, position: Position) -> Option<&Delegated<RaidNotice>> {
        (self.notice.as_ref())
            .filter(|notice| position.sequence <= notice.sequence + MAX_NOTICE_DISTANCE)
    }

    /// Forwards `notice` to every subscriber, and returns whether it was new.
    pub fn forward_notice(
        &mut self,
        scope: &mut Scope,
        notice: Delegated<RaidNotice>,
        head: Option<Position>,
    ) -> Result<bool, Rejection> {
        if Some(notice.sequence) <= self.notice.as_ref().map(|known| known.sequence) {
            return Ok(false);
        }
        let control = &scope.context.control;
        notice.verify(scope.channel)?;
        notice.delegation.check_network(control.network_id())?;
        if notice.serial() < control.records().floor(scope.channel) {
            return Err(Rejection::Revoked);
        }
        if head.is_none_or(|head| head.sequence.abs_diff(notice.sequence) > MAX_NOTICE_DISTANCE) {
            return Err(Rejection::Replayed);
        }
        self.notice = Some(notice.clone());
        let connections = scope
            .subscribers
            .iter()
            .map(|(connection, _)| connection)
            .collect();
        scope
            .context
            .outbox
            .broadcast(connections, LiveMessage::Raid(notice), Priority::Control);
        Ok(true)
    }
}
