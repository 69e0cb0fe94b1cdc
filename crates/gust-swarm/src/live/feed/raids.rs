//! The raid notices of a channel, and the viewers that another channel's notice has announced.

use std::time::Duration;

use gust_log::{CLOCK_TOLERANCE_SECONDS, Delegated, Position, RaidNotice, Rejection};
use gust_wire::{Instant, LiveMessage};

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

    /// Forgets the notice if its key is below `floor`.
    pub fn remove_revoked(&mut self, floor: u64) {
        self.notice.take_if(|notice| notice.serial() < floor);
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
        if !self.check_notice(scope, &notice)? {
            return Ok(false);
        }
        if head.is_none_or(|head| head.sequence.abs_diff(notice.sequence) > MAX_NOTICE_DISTANCE) {
            return Err(Rejection::Replayed);
        }
        self.notice = Some(notice.clone());
        scope
            .past_raids
            .insert_notice(notice.clone(), scope.get_floor());
        scope.broadcast_control(LiveMessage::Raid(notice));
        Ok(true)
    }

    /// Forwards an upstream's newest `notice`, of any age, if it is new.
    pub fn forward_past_notice(
        &self,
        scope: &mut Scope,
        notice: Delegated<RaidNotice>,
    ) -> Result<(), Rejection> {
        if Some(notice.sequence) > scope.find_past_raid().map(|known| known.sequence)
            && notice.sequence <= scope.context.now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS
            && self.check_notice(scope, &notice)?
        {
            scope
                .past_raids
                .insert_notice(notice.clone(), scope.get_floor());
            scope.broadcast_control(LiveMessage::PastRaid(notice));
        }
        Ok(())
    }

    /// Returns whether `notice` is newer than the forwarded one, after verifying it.
    fn check_notice(
        &self,
        scope: &Scope,
        notice: &Delegated<RaidNotice>,
    ) -> Result<bool, Rejection> {
        if Some(notice.sequence) <= self.notice.as_ref().map(|known| known.sequence) {
            return Ok(false);
        }
        notice.verify(scope.channel)?;
        notice
            .delegation
            .check_network(scope.context.control.network_id())?;
        if notice.serial() < scope.get_floor() {
            return Err(Rejection::Revoked);
        }
        Ok(true)
    }
}
