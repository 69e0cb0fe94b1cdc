//! Withdraws the parts that a revocation or a conflict proof rules out.
//!
//! A lossless session keeps its position, because a vouch may make those parts playable again.

use gust_log::{Position, VerifiedHeader};
use gust_wire::Instant;

use super::{Display, EventQueue, Timeline};
use crate::{GapReason, Play, Playback, ViewerEvent};

impl Timeline {
    /// Records which key the released `play` depends on.
    pub(super) fn record_serial(&mut self, now: Instant, play: &Play) {
        let serial = play.get_trusted_serial();
        if let Some(previous) = self
            .last_serial
            .replace(serial)
            .filter(|&last| last != serial)
        {
            self.remove_displayed_key_changes(now);
            self.key_changes.retain(|&(earlier, _)| earlier != previous);
            (self.key_changes).push((previous, play.part.header.capture_time_ms as i64));
        }
    }

    /// Drops everything that depends on a key below `floor`.
    pub fn remove_revoked(&mut self, now: Instant, floor: u64, events: &mut EventQueue) {
        let was_playing = self.last_serial.is_some_and(|serial| serial < floor)
            && !self.is_stopped_by_revocation();
        let keeps_position = self.withdraw_unread(floor, GapReason::Revoked, events);
        self.may_be_behind |= (self.next.zip(self.window.head()))
            .is_some_and(|(next, head)| next.sequence + 1 < head.position.sequence);
        self.window
            .retain_slots(|slot| slot.header.serial() >= floor);
        self.clock.remove_revoked(floor);
        self.publisher_backlog.remove_revoked(floor);
        if let Some(last) = self.last.take_if(|_| was_playing)
            && last.flags.is_end
            && self.is_rewinding
        {
            // The end marker is fetched again, since a vouch for it still ends the rewind.
            self.next = Some(last.position);
        }
        self.remove_displayed_key_changes(now);
        if was_playing || self.key_changes.iter().any(|&(serial, _)| serial < floor) {
            self.flush_display(events);
        }
        if self.last.is_none() && !self.is_rewinding {
            self.next
                .take_if(|_| !keeps_position || self.uncovered.is_none());
            self.gap_reason = GapReason::Revoked;
        }
        self.has_revoked_key |= was_playing;
    }

    /// Takes `header`, which is not played again. If it is the released end marker, that counts again.
    pub(super) fn confirm_end(&mut self, header: VerifiedHeader, voucher_serial: Option<u64>) {
        if self.last_link == Some(header.link()) {
            self.last_serial = self.last_serial.max(voucher_serial);
            self.advance_past(header);
        } else {
            self.skip_to(header.next_position(), GapReason::Revoked);
        }
    }

    /// Returns whether `position` is that of a released end marker which awaits its vouch.
    pub(super) fn is_revoked_end(&self, position: Position) -> bool {
        self.is_rewinding
            && self.last.is_none()
            && self.last_link.is_some_and(|link| link.position == position)
    }

    /// Drops what is not displayed yet, because the channel has forked.
    pub fn remove_compromised(&mut self, events: &mut EventQueue) {
        self.withdraw_unread(u64::MAX, GapReason::BrokenLink, events);
        self.flush_display(events);
    }

    /// Withdraws the unread parts that depend on a key below `floor`. Returns whether the session keeps its
    /// position, which then goes back to the first of them. Otherwise they become gaps with `reason`.
    fn withdraw_unread(&mut self, floor: u64, reason: GapReason, events: &mut EventQueue) -> bool {
        self.is_reader_behind |= self.playback == Playback::Streamed
            && self.last.is_some()
            && self.has_reader_backlog(events);
        let keeps_position = self.is_lossless()
            && (self.playback != Playback::Streamed || self.is_rewinding || self.is_reader_behind);
        if !keeps_position {
            events.replace_plays(floor, reason);
        } else if let Some(first) = events.retract_plays(floor) {
            (self.next, self.uncovered) = (Some(first.position), Some(first.position));
            (self.last, self.last_link) = (None, first.previous);
        }
        keeps_position
    }

    /// Returns whether the application has paused with more than the current and the next segment unread.
    pub fn has_reader_backlog(&self, events: &EventQueue) -> bool {
        let unread = events
            .find_unread_play()
            .map(|play| play.part.header.position);
        events.is_paused
            && (unread.or(self.next).zip(self.get_first_missing()))
                .is_some_and(|(first, missing)| first.sequence + 1 < missing.sequence)
    }

    fn remove_displayed_key_changes(&mut self, now: Instant) {
        let displayed_ms = self.display.get_capture_time_ms(now);
        (self.key_changes).retain(|&(_, changed_at_ms)| displayed_ms < Some(changed_at_ms));
    }

    fn flush_display(&mut self, events: &mut EventQueue) {
        events.push(ViewerEvent::Flush);
        *self.display = Display::new(self.playback);
        self.key_changes.clear();
    }
}
