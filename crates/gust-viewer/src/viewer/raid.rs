//! A raid notice. The viewer plays on while its relays fetch the target and send its records, so
//! that the switch itself takes one round trip to the source.

use std::ops::Range;
use std::time::Duration;

use gust_log::{
    ChannelControl, ChannelId, Delegated, Delegation, Position, RaidNotice, Rejection, Signed,
};
use gust_wire::{
    ConnectionId, ControlMessage, Instant, LiveMessage, Message, Now, Start, Subscription,
    SubscriptionMode,
};

use super::context::Context;
use super::cursor::Cursor;
use super::events::EventQueue;
use super::key_gate::{TOLERATED_SLOW_COUNT, compute_records_timeout};
use super::link::Link;
use super::pool::Pool;
use super::timeline::{MIN_CLOCK_OFFSET_MS, Timeline};
use crate::{GapReason, Playback, ViewerEvent};

/// A raid notice may be this many sequences ahead of the publisher's clock.
const MAX_RAID_DISTANCE: u64 = 10;
/// A new notice names a live head, which is at most this many sequences old.
const MAX_NOTICE_AGE: u64 = 5;
/// From the notice to [`ViewerEvent::Raid`]. A relay needs about six round trips to fetch the
/// target, and the spread keeps its viewers from requesting their backlogs at once.
const PREPARATION_MS: Range<u64> = 1000..2000;
/// A raid that is reported this long after its notice is late. An application that switches this long
/// after the report does not follow it.
const MAX_RAID_DELAY: Duration = Duration::from_millis(2500);

/// The raid that a session prepares.
#[derive(Debug, Default)]
pub(super) struct Raids {
    current: Option<Box<Raid>>,
    /// A notice from the seconds in which the session started. It is followed if the show ends with it.
    concurrent_notice: Option<Box<Delegated<RaidNotice>>>,
    /// The sequence of the newest notice that a relay has sent as one from before the subscription.
    past_sequence: Option<u64>,
    /// The records of targets that a later notice replaced.
    superseded: Vec<ChannelControl>,
    /// Stands for the session's start: the sequence of the late raid that started it, or the start of the
    /// session that it replays.
    pub followed_sequence: Option<u64>,
}

/// A verified notice, and what the control links have said about its target.
#[derive(Debug)]
struct Raid {
    notice: Delegated<RaidNotice>,
    control: ChannelControl,
    received_at: Instant,
    /// The notice waited out a pause or an outage of the viewer.
    is_delayed: bool,
    /// At its report, the live edge was seconds beyond both the notice and the last released part.
    is_behind_edge: bool,
    /// The notice may have been signed before the session started.
    precedes_session: bool,
    /// When the application is told, until it has been.
    report_at: Option<Instant>,
    reported_at: Option<Instant>,
    /// The links that subscribe to the target's records, and whether each has answered.
    subscriptions: Vec<(ConnectionId, bool)>,
}

impl Raid {
    fn start(
        now: Instant,
        notice: Delegated<RaidNotice>,
        is_delayed: bool,
        precedes_session: bool,
        pool: &mut Pool,
    ) -> Self {
        let subscription = Subscription {
            channel: notice.target,
            mode: SubscriptionMode::Control,
            start: Start::Keyframe,
            is_insisting: false,
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
        };
        let mut subscriptions = Vec::new();
        for link in pool
            .links
            .iter_mut()
            .filter(|link| link.is_control() && link.is_connected())
        {
            link.has_switched = true;
            pool.outbox
                .send_control(link.connection, LiveMessage::Subscribe(subscription));
            subscriptions.push((link.connection, false));
        }
        Self {
            control: ChannelControl::new(notice.target),
            notice,
            received_at: now,
            is_delayed,
            is_behind_edge: false,
            precedes_session,
            report_at: Some(now + Duration::from_millis(pool.rng.u64(PREPARATION_MS))),
            reported_at: None,
            subscriptions,
        }
    }

    fn target(&self) -> ChannelId {
        self.notice.target
    }

    /// Takes what `message` says about the target.
    fn observe_message(
        &mut self,
        connection: ConnectionId,
        message: &Message,
    ) -> Result<(), Rejection> {
        let target = self.target();
        match message {
            Message::Control(ControlMessage::Records(records)) => {
                for record in records
                    .iter()
                    .filter(|record| record.channel() == Some(target))
                {
                    self.control.apply_record(record)?;
                }
            }
            Message::Live(LiveMessage::Subscribed { channel, .. }) if *channel == target => {
                for (subscribed, has_answered) in &mut self.subscriptions {
                    *has_answered |= *subscribed == connection;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether most control links have sent the target's records, and the others have had
    /// the time that a join gives them.
    fn has_records(&self, now: Instant, pool: &Pool) -> bool {
        let has_answered = |link: &Link| {
            self.subscriptions.contains(&(link.connection, true)) && !link.has_lost_state
        };
        let is_overdue = |link: &Link| {
            self.subscriptions.contains(&(link.connection, false))
                && now >= self.received_at + compute_records_timeout(link)
        };
        pool.count_links(has_answered) * 2 > pool.control_link_target()
            && pool.count_links(is_overdue) <= TOLERATED_SLOW_COUNT
            && pool
                .count_links(|link| link.is_control() && !has_answered(link) && !is_overdue(link))
                == 0
    }

    /// Returns whether the archive may yet supply video up to the notice.
    fn is_awaiting_archive(&self, context: &Context, timeline: &Timeline, cursor: &Cursor) -> bool {
        // A live viewer within the notice's segment does not wait for a publisher that was killed after its raid.
        let end_sequence = self.notice.sequence + u64::from(self.is_delayed);
        let waited = context.now.instant - self.received_at.max(timeline.released_at());
        (timeline.next_position()).is_none_or(|next| next.sequence < end_sequence)
            && timeline.playback() != Playback::Reported
            && cursor.may_supply_video(context.now, timeline)
            && waited < context.pool.config.gap_timeout
    }

    /// Ends the subscriptions, and returns the records that they brought.
    fn finish(self, pool: &mut Pool) -> ChannelControl {
        for &(connection, _) in &self.subscriptions {
            if pool.find_index(connection).is_some() {
                pool.outbox
                    .send_control(connection, LiveMessage::Unsubscribe(self.target()));
            }
        }
        self.control
    }
}

impl Raids {
    pub fn report_at(&self) -> Option<Instant> {
        self.current.as_ref()?.report_at
    }

    pub fn get_notice(&self) -> Option<&Delegated<RaidNotice>> {
        Some(&self.current.as_ref()?.notice)
    }

    /// Returns the key of a notice that is not reported yet, unless a revocation treats it like the key that has
    /// played last.
    pub fn find_new_key(&self, timeline: &Timeline) -> Option<&Signed<Delegation>> {
        let notice = self.report_at().and(self.get_notice())?;
        let played_serial = timeline.last_header().map(|last| last.serial());
        (played_serial != Some(notice.serial())).then_some(&notice.delegation)
    }

    pub fn get_serial(&self) -> Option<u64> {
        Some(self.current.as_ref()?.notice.serial())
    }

    /// Returns whether the records of `target` have arrived, if a raid to it is prepared.
    pub fn find_preparation(&self, now: Instant, target: ChannelId, pool: &Pool) -> Option<bool> {
        let raid = self
            .current
            .as_ref()
            .filter(|raid| raid.target() == target)?;
        Some(raid.has_records(now, pool))
    }

    /// Returns the sequence of the notice, if a switch to `target` at `now` follows a raid that was reported late.
    pub fn find_late_sequence(&self, now: Instant, target: ChannelId) -> Option<u64> {
        let raid = self.current.as_ref()?;
        let reported_at = raid.reported_at.filter(|_| raid.target() == target)?;
        let is_late = raid.is_delayed
            || raid.is_behind_edge
            || reported_at - raid.received_at >= MAX_RAID_DELAY;
        (is_late && now - reported_at < MAX_RAID_DELAY).then_some(raid.notice.sequence)
    }

    /// The same for a raid that was reported at any time.
    pub fn find_reported_sequence(&self, target: ChannelId) -> Option<u64> {
        let raid = self.current.as_ref()?;
        (raid.reported_at.is_some() && raid.target() == target).then_some(raid.notice.sequence)
    }

    /// Returns the last sequence to release until a delayed raid is reported. Live viewers left there, and a
    /// return raid would repeat later ones.
    pub fn find_release_limit(&self, playback: Playback) -> Option<u64> {
        let raid = self.current.as_ref()?;
        (raid.report_at.is_some() && raid.is_delayed && !playback.is_player())
            .then_some(raid.notice.sequence + PREPARATION_MS.end / 1000)
    }

    /// Takes what `message` says about the target.
    pub fn observe_message(
        &mut self,
        connection: ConnectionId,
        message: &Message,
    ) -> Result<(), Rejection> {
        (self.current.as_mut()).map_or(Ok(()), |raid| raid.observe_message(connection, message))
    }

    /// Ends the subscriptions, and returns the records of every target.
    pub fn finish(&mut self, pool: &mut Pool) -> Vec<ChannelControl> {
        let mut controls = std::mem::take(&mut self.superseded);
        controls.extend(self.current.take().map(|raid| raid.finish(pool)));
        controls
    }

    /// Returns the last sequence whose notices may precede the session, given that its clock can be wrong.
    pub fn get_start_sequence(&self, now: Now, timeline: &Timeline) -> u64 {
        let start = timeline.get_session_start(now, timeline.estimate_head_time_ms(now));
        (self.followed_sequence).unwrap_or(start.sequence + MIN_CLOCK_OFFSET_MS / 1000)
    }

    /// Handles the notice that a relay repeats to each new subscriber.
    pub fn handle_past_notice(
        &mut self,
        now: Now,
        notice: Delegated<RaidNotice>,
        timeline: &Timeline,
        control: &ChannelControl,
        pool: &mut Pool,
    ) -> Result<(), Rejection> {
        let start_sequence = self.get_start_sequence(now, timeline);
        if notice.sequence > start_sequence {
            return self.handle_notice(now, notice, timeline, control, pool);
        }
        if start_sequence - notice.sequence <= MAX_RAID_DISTANCE
            && self.past_sequence < Some(notice.sequence)
        {
            notice.verify(control.channel())?;
            self.past_sequence = Some(notice.sequence);
            self.concurrent_notice = (!timeline.is_rewinding()).then(|| Box::new(notice));
        }
        Ok(())
    }

    /// Returns the notice of a raid during which the session started, once the show has ended with it.
    pub fn take_closing_notice(
        &mut self,
        now: Now,
        timeline: &Timeline,
    ) -> Option<Delegated<RaidNotice>> {
        let head = &timeline.window.head()?.header;
        let notice = self.concurrent_notice.take_if(|_| head.flags.is_end)?;
        let start = timeline.get_session_start(now, timeline.estimate_head_time_ms(now));
        let is_closing = (start.sequence..=notice.sequence + MAX_RAID_DISTANCE)
            .contains(&head.position.sequence);
        self.past_sequence.take_if(|_| is_closing);
        is_closing.then_some(*notice)
    }

    pub fn handle_notice(
        &mut self,
        now: Now,
        notice: Delegated<RaidNotice>,
        timeline: &Timeline,
        control: &ChannelControl,
        pool: &mut Pool,
    ) -> Result<(), Rejection> {
        let is_superseded = self.current.as_ref().is_some_and(|raid| {
            !control.is_revoked(raid.notice.serial())
                && (raid.target() == notice.target && raid.report_at.is_some()
                    || raid.notice.sequence >= notice.sequence)
        });
        if is_superseded || notice.target == control.channel() {
            return Ok(());
        }
        notice.delegation.check_network(pool.config.network_id)?;
        notice.verify(control.channel())?;
        if control.is_revoked(notice.serial()) {
            return Err(Rejection::Revoked);
        }
        // The head may be stale: after a pause of the viewer, the notice is read before newer headers.
        let time_ms = timeline.estimate_head_time_ms(now);
        let (start, sequence) = (timeline.get_session_start(now, time_ms), time_ms / 1000);
        // That estimate lacks a suspend until the next proof.
        let step_ms = (now.unix_ms).saturating_sub(timeline.clock.get_unix_ms(now.instant));
        if notice.sequence > sequence + step_ms / 1000 + MAX_RAID_DISTANCE {
            return Err(Rejection::Replayed);
        }
        let start_sequence = self.followed_sequence.unwrap_or(start.sequence);
        // Honest relays repeat old notices. One from before a followed raid could lead back to its channel.
        if notice.sequence + MAX_NOTICE_AGE < start_sequence
            || self.followed_sequence >= Some(notice.sequence)
        {
            return Ok(());
        }
        let precedes_session = notice.sequence <= start_sequence;
        // A relay repeats a recent notice as new after a change of source.
        if precedes_session && self.past_sequence >= Some(notice.sequence) {
            return Ok(());
        }
        let is_delayed = notice.sequence + MAX_NOTICE_AGE < sequence;
        let raid = Box::new(Raid::start(
            now.instant,
            notice,
            is_delayed,
            precedes_session,
            pool,
        ));
        let records = self.current.replace(raid).map(|raid| raid.finish(pool));
        self.superseded
            .extend(records.filter(|records| !records.to_records().is_empty()));
        Ok(())
    }

    /// Tells the application of a prepared raid. An application may stop at `Ended`, so the end of the
    /// broadcast cuts the preparation short.
    pub fn report_raid(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        cursor: &mut Cursor,
        control: &ChannelControl,
    ) {
        let Some(raid) = &mut self.current else {
            return;
        };
        if has_output_left(context.now, raid.notice.sequence, timeline, context.events)
            || raid.is_awaiting_archive(context, timeline, cursor)
            || context.pool.config.follows_raids && cursor.has_unchecked_pause()
        {
            return;
        }
        let (now, events) = (context.now, &mut *context.events);
        let is_ending = timeline.has_reached_end()
            || timeline
                .window
                .head()
                .is_some_and(|head| head.header.flags.is_end);
        let is_of_earlier_show = raid.precedes_session
            && (timeline.window.head())
                .is_some_and(|head| head.header.broadcast.first_sequence > raid.notice.sequence);
        if raid
            .report_at
            .take_if(|report_at| now.instant >= *report_at || is_ending)
            .is_some()
            && !is_of_earlier_show
            && !control.is_compromised()
            && !control.is_revoked(raid.notice.serial())
        {
            let position = Position::new(raid.notice.sequence, 0);
            let has_output = timeline.has_started()
                || timeline.is_stopped_by_revocation()
                || timeline.is_after_raid() && timeline.next_position().is_some();
            // No later part of this channel will be played, which would declare the gap.
            if context.pool.config.follows_raids && !timeline.playback().is_player() && has_output {
                if timeline.is_lossless()
                    && timeline.next_position() < Some(position)
                    && !timeline.is_stopped_by_revocation()
                {
                    cursor.record_uncertain_gap();
                }
                let reason = match timeline.is_lossless() {
                    true => GapReason::Unavailable,
                    false => GapReason::Late,
                };
                timeline.skip_to(position, reason);
                timeline.declare_gap_before(position, events);
                if timeline.take_unknown_gap() {
                    cursor.record_uncertain_gap();
                }
            }
            let released_ms = timeline
                .last_header()
                .map_or(0, |last| last.capture_time_ms);
            raid.is_behind_edge = timeline.estimate_head_time_ms(now)
                >= released_ms.max(raid.notice.sequence * 1000) + MAX_RAID_DELAY.as_millis() as u64;
            raid.reported_at = Some(now.instant);
            events.push(ViewerEvent::Raid {
                target: raid.target(),
            });
        }
    }
}

/// Returns whether following a raid now would discard parts up to `sequence` that the application is due.
/// A player that seeks by itself is told at once, and asks its user.
fn has_output_left(now: Now, sequence: u64, timeline: &Timeline, events: &EventQueue) -> bool {
    let unread = events.find_unread_play();
    let is_due = timeline.holds_next_part()
        || timeline.is_lossless() && timeline.find_awaited(now).is_some();
    timeline.playback() != Playback::Reported
        && (unread.is_some_and(|play| play.part.header.position.sequence <= sequence)
            && (events.is_paused || !timeline.playback().is_player())
            || timeline
                .next_position()
                .map_or(timeline.is_rewinding(), |next| {
                    is_due && next.sequence <= sequence
                }))
}
