//! Explains why no video plays, and tracks the part of the channel that can be played.

use std::time::Duration;

use gust_log::{CLOCK_TOLERANCE_SECONDS, ChannelControl, VerifiedHeader};
use gust_wire::{Instant, Now, ReferralReason};

use super::events::EventQueue;
use super::link::REPLY_TIMEOUT;
use super::pool::Pool;
use super::timeline::{Timeline, is_awaiting_old_keyframe, is_feed_useless};
use crate::{AvailableRange, StallReason, ViewerEvent, ViewerState, ViewerWarning};

/// A channel without a new header for this long is not being broadcast. It leaves time for a relay to
/// fetch the channel.
const OFFLINE_TIMEOUT: Duration = Duration::from_secs(2);
/// Time for a stream that resumes to deliver its backlog and a proof. Until then no link or relay is blamed.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(4);
/// An application pauses for each write, so a shorter pause explains no stall.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(500);
/// The relays' default retention, assumed unless one reports its oldest segment.
const DEFAULT_RETENTION_SEQUENCES: u64 = 7200;
/// Relays' reports of their oldest segment that are kept. The median counts.
const MAX_REPORT_COUNT: usize = 7;

#[derive(Debug, Default)]
pub(super) struct Diagnosis {
    reason: Option<StallReason>,
    /// The highest header of an unrevoked key, however old.
    newest: Option<VerifiedHeader>,
    newest_at: Instant,
    /// The highest header of a revoked key that a relay gave as its stored head, as it does for vouched video.
    revoked_head: Option<VerifiedHeader>,
    /// When the stream, its media or every relay was last absent.
    interrupted_at: Option<Instant>,
    /// Headers that have risen above `newest`. Relays' stored heads account for the first few.
    rise_count: u8,
    /// When a part last arrived, with its sequence.
    last_part: Option<(Instant, u64)>,
    /// When a header with a payload last arrived.
    media_at: Option<Instant>,
    /// When a relay last declined for lack of capacity.
    busy_at: Option<Instant>,
    /// A relay has said that no broadcast is running. Its silence alone may mean that it has no upstream.
    has_absence_report: bool,
    /// When no relay was last responsive, and since when one has carried the channel.
    isolated_at: Instant,
    carried_since: Option<Instant>,
    paused_since: Option<Instant>,
    oldest_sequences: Vec<u64>,
}

/// What the session knows beside the headers.
pub(super) struct Evidence<'a> {
    pub state: ViewerState,
    pub control: &'a ChannelControl,
    pub has_records: bool,
    /// Too few relays have sent the channel's records for anything to play.
    pub is_awaiting_quorum: bool,
    /// No parts are requested.
    pub is_query: bool,
    /// Why the archive does not supply the next part.
    pub archive_reason: Option<StallReason>,
    pub timeline: &'a Timeline,
    pub pool: &'a Pool,
}

impl Diagnosis {
    /// Takes over what the `previous` session of the same channel learned about the stored range. A relay
    /// that already carries the channel may not repeat it.
    pub fn inherit_range(&mut self, previous: &Self) {
        self.oldest_sequences.clone_from(&previous.oldest_sequences);
    }

    pub fn record_revoked_head(&mut self, head: VerifiedHeader) {
        if (self.revoked_head.as_ref()).is_none_or(|known| known.position < head.position) {
            self.revoked_head = Some(head);
        }
    }

    /// Returns the header at which the video that a rewind can play ends.
    fn find_stored_head(&self) -> Option<&VerifiedHeader> {
        self.newest.as_ref().or(self.revoked_head.as_ref())
    }

    pub fn reason(&self) -> Option<StallReason> {
        self.reason
    }

    pub fn newest_header(&self) -> Option<&VerifiedHeader> {
        self.newest.as_ref()
    }

    /// Records an authentic, unrevoked header that is not ahead of the clock.
    pub fn record_header(&mut self, now: Instant, header: &VerifiedHeader) {
        if (self.newest.as_ref()).is_none_or(|newest| newest.position < header.position) {
            (self.newest, self.newest_at) = (Some(header.clone()), now);
            self.rise_count = self.rise_count.saturating_add(1);
            self.media_at = (header.length > 0).then_some(now).or(self.media_at);
        }
    }

    /// Records that the viewer ran at `now`, with its timer set to `due_at`. Headers that wait out its own
    /// pause are not the streamer's silence.
    pub fn record_wakeup(&mut self, now: Instant, due_at: Instant, is_paused: bool) {
        self.paused_since = is_paused.then(|| self.paused_since.unwrap_or(now));
        self.carried_since
            .take_if(|_| now - due_at >= OFFLINE_TIMEOUT / 2);
    }

    pub fn record_part(&mut self, now: Instant, sequence: u64) {
        self.last_part = Some((now, sequence));
    }

    pub fn record_no_broadcast(&mut self) {
        self.has_absence_report = true;
    }

    pub fn record_busy_relay(&mut self, now: Instant) {
        self.busy_at = Some(now);
    }

    /// Records a relay's unverified report of the oldest segment that is stored.
    pub fn record_oldest_sequence(&mut self, sequence: u64) {
        if self.oldest_sequences.len() == MAX_REPORT_COUNT {
            self.oldest_sequences.remove(0);
        }
        self.oldest_sequences.push(sequence);
    }

    pub fn remove_revoked(&mut self, now: Instant, floor: u64) {
        if self
            .newest
            .take_if(|newest| newest.serial() < floor)
            .is_some()
        {
            self.interrupted_at = Some(now);
        }
    }

    /// Returns whether a header with a payload has arrived within `duration`.
    fn has_recent_media(&self, now: Instant, duration: Duration) -> bool {
        self.media_at
            .is_some_and(|media_at| now - media_at < duration)
    }

    /// Returns whether relays have carried the channel for long enough to have shown a running broadcast.
    pub fn has_lasting_carrier(&self, now: Instant) -> bool {
        (self.carried_since).is_some_and(|since| now - since >= OFFLINE_TIMEOUT)
    }

    /// Returns whether a relay has lately declined for lack of capacity.
    pub fn has_busy_relay(&self, now: Instant) -> bool {
        self.busy_at
            .is_some_and(|busy_at| now - busy_at < REPLY_TIMEOUT * 2)
    }

    pub fn has_oldest_sequence(&self) -> bool {
        !self.oldest_sequences.is_empty()
    }

    pub fn get_available_range(&self) -> Option<AvailableRange> {
        let newest = self.find_stored_head()?;
        let last_sequence = newest.position.sequence;
        let mut reports = self.oldest_sequences.clone();
        reports.sort_unstable();
        let first_sequence = reports.get(reports.len() / 2).copied().unwrap_or_else(|| {
            let retained = last_sequence.saturating_sub(DEFAULT_RETENTION_SEQUENCES);
            newest.broadcast.first_sequence.max(retained)
        });
        Some(AvailableRange {
            first_sequence: first_sequence.min(last_sequence),
            last_sequence,
            broadcast_sequence: newest.broadcast.first_sequence,
            last_capture_time_ms: newest.capture_time_ms,
            has_ended: newest.flags.is_end,
        })
    }

    /// Reports the reason if it has changed, with a warning if the user can act on it.
    pub fn update_reason(&mut self, now: Now, evidence: &Evidence, events: &mut EventQueue) {
        let pool = evidence.pool;
        if is_isolated(now, pool) {
            self.isolated_at = now.instant;
        }
        let is_carried = pool
            .links
            .iter()
            .any(|link| link.is_carrying() && link.is_responsive(now.instant));
        self.carried_since = is_carried.then(|| self.carried_since.unwrap_or(now.instant));
        let is_resuming =
            (self.interrupted_at).is_some_and(|time| now.instant - time < RESUMPTION_TIMEOUT);
        let is_paused = self
            .paused_since
            .is_some_and(|time| now.instant - time >= MIN_PAUSE_DURATION);
        let reason =
            match self.find_reason(now, evidence, is_paused) {
                reason @ Some(
                    StallReason::NotLiveYet
                    | StallReason::Ended
                    | StallReason::StreamerOffline
                    | StallReason::EncoderStopped
                    | StallReason::Revoked
                    | StallReason::Unreachable
                    | StallReason::Compromised,
                ) => {
                    self.interrupted_at = Some(now.instant);
                    reason
                }
                Some(
                    StallReason::SlowConnection | StallReason::Delayed | StallReason::RelaysBusy,
                ) if is_resuming && !evidence.is_query && !self.has_busy_relay(now.instant) => None,
                reason => reason,
            };
        let previous = std::mem::replace(&mut self.reason, reason);
        let Some(reason) = reason.filter(|_| reason != previous) else {
            return;
        };
        events.push(ViewerEvent::Stall(reason));
        events.push(ViewerEvent::Warning(
            match (reason, find_clock_offset(now, pool)) {
                (StallReason::Unreachable, _) => ViewerWarning::Unreachable,
                (StallReason::NotAdmitted, _) => ViewerWarning::NotAdmitted,
                (StallReason::WrongClock, Some(offset_seconds)) => {
                    ViewerWarning::ClockOffset { offset_seconds }
                }
                _ => return,
            },
        ));
    }

    fn find_reason(&self, now: Now, evidence: &Evidence, is_paused: bool) -> Option<StallReason> {
        let Evidence {
            state,
            control,
            timeline,
            pool,
            ..
        } = *evidence;
        let is_flowing = self.is_receiving_backlog(now.instant)
            || self.newest.as_ref().is_some_and(|newest| {
                !newest.flags.is_end
                    && now.instant - self.newest_at < OFFLINE_TIMEOUT
                    && (timeline.clock.is_fresh(now, newest)
                        || usize::from(self.rise_count) > MAX_REPORT_COUNT)
            });
        Some(match state {
            ViewerState::Live | ViewerState::Rewind => return None,
            _ if control.floor() == u64::MAX => StallReason::Retired,
            ViewerState::Compromised => StallReason::Compromised,
            ViewerState::Ended => StallReason::Ended,
            _ if is_paused && timeline.last_header().is_some() => StallReason::Paused,
            _ if evidence.has_records
                && !timeline.window.has_slots()
                && find_clock_offset(now, pool).is_some() =>
            {
                StallReason::WrongClock
            }
            _ if is_isolated(now, pool) => {
                if self.has_busy_relay(now.instant) {
                    StallReason::RelaysBusy
                } else if state == ViewerState::Starting {
                    return None;
                } else if evidence.archive_reason == Some(StallReason::SlowConnection) {
                    StallReason::SlowConnection
                } else {
                    StallReason::Unreachable
                }
            }
            ViewerState::Starting if is_flowing => return None,
            ViewerState::Stalled if let Some(reason) = evidence.archive_reason => reason,
            _ if is_flowing && evidence.is_awaiting_quorum => StallReason::Unconfirmed,
            _ if is_flowing => self.explain_flowing_channel(now, evidence),
            _ => return self.explain_silent_channel(now.instant, evidence),
        })
    }

    /// Returns whether parts arrive that are seconds older than the newest header.
    fn is_receiving_backlog(&self, now: Instant) -> bool {
        (self.last_part.zip(self.newest.as_ref())).is_some_and(|((part_at, sequence), newest)| {
            now - part_at < OFFLINE_TIMEOUT
                && sequence + OFFLINE_TIMEOUT.as_secs() <= newest.position.sequence
        })
    }

    /// Explains a stall during which new headers arrive.
    fn explain_flowing_channel(&self, now: Now, evidence: &Evidence) -> StallReason {
        let Evidence {
            timeline, is_query, ..
        } = *evidence;
        let last_part = self
            .last_part
            .filter(|(part_at, _)| now.instant - *part_at < REPLY_TIMEOUT);
        let is_awaiting = timeline.find_awaited(now).is_some();
        if self.is_receiving_backlog(now.instant) {
            StallReason::SlowConnection
        } else if !self.has_recent_media(now.instant, OFFLINE_TIMEOUT)
            || timeline.released_at() - timeline.media_released_at() >= OFFLINE_TIMEOUT
                && now.instant - timeline.released_at() < OFFLINE_TIMEOUT
        {
            StallReason::EncoderStopped
        } else if is_query {
            StallReason::Delayed
        } else if is_awaiting_old_keyframe(timeline, now) {
            StallReason::AwaitingKeyframe
        } else if !is_awaiting
            || last_part.is_none()
                && is_feed_useless(timeline, now)
                && !self.has_busy_relay(now.instant)
        {
            StallReason::Delayed
        } else if last_part.is_some() {
            StallReason::SlowConnection
        } else {
            StallReason::RelaysBusy
        }
    }

    /// Explains the lack of new headers. Only a relay that carries the channel shows that there are none.
    fn explain_silent_channel(&self, now: Instant, evidence: &Evidence) -> Option<StallReason> {
        let Evidence {
            state,
            control,
            has_records,
            pool,
            ..
        } = *evidence;
        let count_refusals =
            |reason| pool.count_links(|link| link.subscription.refusal() == Some(reason));
        let carrier_count = pool.count_links(|link| link.is_carrying());
        let is_confirmed = has_records
            && count_refusals(ReferralReason::Full) <= carrier_count
            && self.has_lasting_carrier(now);
        let connected_count = pool.count_links(|link| link.advertisement.is_some());
        let denial_count = count_refusals(ReferralReason::NotAdmitted);
        // Each operator may block a channel, so the relays of the viewer's own sample get their time.
        let is_search_over = now - evidence.timeline.started_at() >= REPLY_TIMEOUT
            || pool.config.is_pinned && denial_count == pool.config.bootstrap.len();
        Some(match &self.newest {
            _ if has_records
                && is_search_over
                && denial_count * 2 > connected_count
                && denial_count == pool.count_links(|link| link.subscription.has_answered()) =>
            {
                StallReason::NotAdmitted
            }
            None if state == ViewerState::Revoked => StallReason::Revoked,
            Some(newest) if is_confirmed && newest.flags.is_end => StallReason::Ended,
            Some(_) if is_confirmed => StallReason::StreamerOffline,
            None if is_confirmed && control.floor() > 0 => StallReason::Revoked,
            None if is_confirmed && self.has_absence_report => StallReason::NotLiveYet,
            _ if state == ViewerState::Starting => return None,
            // The relays have just connected or accepted, and have yet to show whether there is a broadcast.
            _ if has_records && count_refusals(ReferralReason::Full) < carrier_count
                || now - self.isolated_at < REPLY_TIMEOUT && !self.has_busy_relay(now) =>
            {
                return self
                    .reason
                    .filter(|&reason| reason != StallReason::Unreachable);
            }
            _ => StallReason::RelaysBusy,
        })
    }
}

/// Returns whether no member of the network answers. A relay whose certificate has expired gets no video.
fn is_isolated(now: Now, pool: &Pool) -> bool {
    !pool.links.iter().any(|link| {
        let relay_ms = now
            .unix_ms
            .saturating_add_signed(link.get_clock_offset_ms(now).unwrap_or(0));
        link.is_responsive(now.instant)
            && !(link.advertisement.as_ref())
                .is_some_and(|relay| relay.certificate.is_expired(relay_ms))
    })
}

/// Returns the seconds by which the nearest relay clock is ahead, if every one is out of tolerance.
fn find_clock_offset(now: Now, pool: &Pool) -> Option<i64> {
    let offset_seconds = pool.find_nearest_offset_ms(now)? / 1000;
    (offset_seconds.unsigned_abs() > CLOCK_TOLERANCE_SECONDS).then_some(offset_seconds)
}
