//! The viewer state machine.
//!
//! [`Viewer`] owns what outlives a channel switch: the [`pool`] of connections and the revocation
//! state. A [`session`] owns the rest. It verifies messages in [`receive`], orders parts in the
//! [`timeline`], picks relays in [`search`] and [`supply`], and judges liveness in [`state`].

mod arrivals;
mod backfill;
mod chain_ends;
mod challenge;
mod clock;
mod control_links;
mod diagnosis;
mod display;
mod downlink;
mod events;
mod handover;
mod header_history;
mod introduction;
mod link;
mod pace;
mod pool;
mod pushed;
mod raid;
mod receive;
mod records;
mod repair;
mod search;
mod session;
mod state;
mod status;
mod supply;
mod timeline;
mod timer_lag;
mod window;
mod witness;

use std::collections::BTreeMap;

use gust_log::{ChannelControl, ChannelId, ControlRecord, Hash, Rejection};
use gust_wire::{
    CloseReason, Command, Contact, Input, Instant, LiveMessage, Message, Node, Now, SessionMessage,
};

use self::clock::PublisherClock;
use self::events::EventQueue;
use self::pool::{Pool, REDIAL_DELAY, REJECTION_BACKOFF};
use self::raid::Raid;
use self::session::{Session, Urgency};
pub use self::status::{ChannelState, ChannelStatus, StatusQuery};
use self::timeline::Timeline;
use crate::{AvailableRange, StallReason, StartAt, ViewerConfig, ViewerEvent, ViewerState};

/// Watches one channel at a time through untrusted relays.
///
/// Drive it as a [`Node`], and drain [`Viewer::poll_event`] after every call that takes `&mut self`.
#[derive(Debug)]
pub struct Viewer {
    pool: Pool,
    events: EventQueue,
    session: Option<Session>,
    /// The records of channels watched earlier, if they have any.
    controls: BTreeMap<ChannelId, Box<ChannelControl>>,
    /// Hashed for each session, so that no nonce is valid in two.
    secret: Hash,
}

impl Viewer {
    /// Creates an idle viewer. `seed` must be secret and random: freshness nonces derive from it.
    pub fn new(config: ViewerConfig, seed: [u8; 32]) -> Self {
        // Relays can observe the generator's output, so it gets a one-way derivative of the seed.
        let rng_seed = Hash::compute(&[b"gust/viewer-rng", &seed[..]].concat());
        let rng = fastrand::Rng::with_seed(u64::from_le_bytes(rng_seed.0.as_chunks().0[0]));
        Self {
            pool: Pool::new(config, rng),
            events: EventQueue::default(),
            session: None,
            controls: BTreeMap::new(),
            secret: Hash(seed),
        }
    }

    /// Starts a session, ending the current one. Connections and revocation state are kept.
    pub fn watch(&mut self, now: Now, channel: ChannelId, start: StartAt) {
        let raid = (self.session.as_ref())
            .and_then(|session| session.raid.as_ref())
            .filter(|raid| raid.target() == channel);
        let is_raid = raid.is_some();
        let has_records = raid.is_some_and(|raid| raid.has_records(now.instant, &self.pool));
        let previous_source = self.pool.find_source();
        self.end_session();
        let control = self.controls.remove(&channel);
        let control = control.map_or_else(|| ChannelControl::new(channel), |control| *control);
        let control = control.with_network(self.pool.config.network_id);
        self.secret = Hash::compute(&self.secret.0);
        let clock = PublisherClock::new(now, self.secret);
        let timeline = Timeline::new(now, clock, self.pool.config.playback, start);
        self.events.push(ViewerEvent::State(ViewerState::Starting));
        for record in control.to_records() {
            self.events.push_record(record);
        }
        self.pool.begin_session();
        let session = Session::new(now, control, timeline, start, &mut self.pool.rng);
        let session = self.session.insert(session);
        (session.has_records, session.may_play) = (has_records, has_records);
        session.subscribe_open_links(now, &mut self.pool, previous_source.filter(|_| is_raid));
        self.advance_session(now, Urgency::Maintain);
    }

    /// Verifies and keeps a record that an earlier run saved. Call it before watching its channel.
    pub fn restore_record(&mut self, record: &ControlRecord) -> Result<(), Rejection> {
        let channel = record.channel().ok_or(Rejection::WrongChannel)?;
        self.controls
            .entry(channel)
            .or_insert_with(|| Box::new(ChannelControl::new(channel)))
            .apply_record(record)
            .map(drop)
    }

    /// Ends the session and closes every connection. Revocation state is kept.
    pub fn leave(&mut self) {
        self.pool.close_all_links();
        self.end_session();
    }

    /// Reports the capture time of the frame on display, for [`crate::Playback::Reported`].
    pub fn handle_displayed(&mut self, now: Now, capture_time_ms: u64) {
        if let Some(session) = &mut self.session {
            session.timeline.display.handle_report(capture_time_ms);
        }
        self.advance_session(now, Urgency::Release);
    }

    /// Stops or resumes the release of parts. Control records keep arriving, and memory is bounded.
    /// While paused, [`Viewer::poll_event`] holds back `Play`, `Gap` and `State(Ended)`.
    pub fn set_paused(&mut self, now: Now, is_paused: bool) {
        if std::mem::replace(&mut self.events.is_paused, is_paused) != is_paused {
            self.advance_session(now, Urgency::Release);
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ViewerEvent> {
        self.events.pop()
    }

    /// Returns relays for [`gust_wire::KnownPeers::cached`] of a later viewer, if there are new ones.
    pub fn take_peer_sample(&mut self) -> Option<Vec<Contact>> {
        self.pool.control_links.take_sample()
    }

    /// Returns the channel of the current session.
    pub fn channel(&self) -> Option<ChannelId> {
        self.session.as_ref().map(Session::channel)
    }

    /// Returns the state of the current session.
    pub fn state(&self) -> ViewerState {
        self.session
            .as_ref()
            .map_or(ViewerState::Starting, |session| session.state)
    }

    /// Returns why no live video plays, once that is known.
    pub fn stall_reason(&self) -> Option<StallReason> {
        self.session.as_ref()?.diagnosis.reason()
    }

    /// Returns the sequences that a rewind can play, once a relay has shown a header.
    pub fn available_range(&self) -> Option<AvailableRange> {
        self.session.as_ref()?.diagnosis.get_available_range()
    }

    /// Returns whether some relay has neither answered nor refused a dial. It may only be overloaded.
    pub fn has_silent_relay(&self, now: Now) -> bool {
        let mut links = self.pool.links.iter();
        links.any(|link| link.is_replaceable(now.instant))
    }

    /// Returns the age of the media on display.
    pub fn lag_ms(&self, now: Now) -> Option<u64> {
        let lag_ms = self
            .session
            .as_ref()?
            .get_display_lag_ms(now, &self.events)?;
        Some(lag_ms.max(0) as u64)
    }

    fn end_session(&mut self) {
        let Some(mut session) = self.session.take() else {
            return;
        };
        let channel = session.channel();
        session.stop_backfill(&mut self.pool);
        self.finish_raid(session.raid.take());
        self.pool.control_links.end_session();
        for link in &mut self.pool.links {
            link.has_switched = true;
            if std::mem::take(&mut link.feed).mode.is_some() {
                self.pool
                    .outbox
                    .send_control(link.connection, LiveMessage::Unsubscribe(channel));
            }
        }
        if !session.control.to_records().is_empty() {
            self.controls.insert(channel, Box::new(session.control));
        }
        self.events.remove_media();
    }

    fn finish_raid(&mut self, raid: Option<Box<Raid>>) {
        for record in raid.map_or_else(Vec::new, |raid| raid.finish(&mut self.pool).to_records()) {
            self.restore_record(&record)
                .expect("the raid has verified its records");
        }
    }

    fn advance_session(&mut self, now: Now, urgency: Urgency) {
        if let Some(session) = &mut self.session {
            session.advance(now, urgency, &mut self.pool, &mut self.events);
            let raid = session.superseded_raid.take();
            self.finish_raid(raid);
        }
    }

    fn handle_link_input(
        &mut self,
        now: Now,
        index: usize,
        input: Input,
    ) -> Result<Urgency, Rejection> {
        let Self {
            pool,
            events,
            session: Some(session),
            ..
        } = self
        else {
            return Ok(Urgency::Release);
        };
        match input {
            Input::Connected { peer, .. } => {
                pool.handle_connected(now.instant, index, peer);
                session.subscribe_new_link(now, pool, index);
            }
            Input::Message { message, .. } => {
                return handle_message(now, index, message, session, pool, events);
            }
            Input::Closed {
                reason: CloseReason::InvalidFrame(rejection),
                ..
            } => return Err(rejection),
            Input::Closed {
                reason: CloseReason::Busy { retry_after },
                ..
            } => {
                session.diagnosis.record_busy_relay(now.instant);
                let backoff = pool.draw_retry_delay(retry_after);
                pool.close_link(now.instant, index, backoff);
            }
            Input::Closed { .. } => pool.close_link(now.instant, index, REDIAL_DELAY),
            Input::Accepted { .. } | Input::Overflowed { .. } => {}
        }
        Ok(Urgency::Maintain)
    }
}

fn handle_message(
    now: Now,
    index: usize,
    message: Message,
    session: &mut Session,
    pool: &mut Pool,
    events: &mut EventQueue,
) -> Result<Urgency, Rejection> {
    if matches!(message, Message::Unknown) {
        return Ok(Urgency::Release);
    }
    let link = &mut pool.links[index];
    // A relay sends witnesses unasked, so they do not show that requests reach it.
    let is_activity = !matches!(message, Message::Live(LiveMessage::Witness(_)));
    if is_activity {
        link.active_at = now.instant;
    }
    if let Message::Session(SessionMessage::Welcome(welcome)) = message {
        link.record_clock(now.instant, welcome.unix_ms);
        pool.handle_welcome(now.instant, index, welcome)?;
        return Ok(Urgency::Release);
    }
    if link.advertisement.is_none() {
        return Err(Rejection::Malformed("the first message is not Welcome"));
    }
    link.asked_at.take_if(|_| is_activity);
    if let Some(raid) = &mut session.raid {
        raid.observe_message(link.connection, &message)?;
    }
    match message {
        Message::Live(message) => {
            return session.handle_live_message(now, index, message, pool, events);
        }
        Message::Control(message) => {
            session.handle_control_message(now, index, message, pool, events)?
        }
        Message::Session(SessionMessage::Relays { query, relays, .. }) => {
            pool.handle_relays(now, index, query, relays)?;
        }
        Message::Session(SessionMessage::Draining) if !pool.config.is_pinned => {
            pool.close_link(now.instant, index, REJECTION_BACKOFF);
        }
        _ => return Ok(Urgency::Release),
    }
    Ok(Urgency::Maintain)
}

impl Node for Viewer {
    fn handle_input(&mut self, now: Now, input: Input) {
        let Some(session) = &mut self.session else {
            return;
        };
        if session.timeline.clock.observe_time(now) {
            session.wake_at = now.instant;
        }
        let Some(index) = self.pool.find_index(input.connection()) else {
            session.handle_backfill_input(now, input, &mut self.pool, &mut self.events);
            return self.advance_session(now, Urgency::Release);
        };
        let urgency = self
            .handle_link_input(now, index, input)
            .unwrap_or_else(|rejection| {
                self.events
                    .push_rejection(self.pool.links[index].relay(), rejection);
                if !rejection.is_misbehaviour() {
                    return Urgency::Release;
                }
                if let Some(session) = &mut self.session {
                    session
                        .search
                        .referrals
                        .remove_referrer(self.pool.links[index].connection);
                }
                self.pool.ban_link(now.instant, index);
                Urgency::Maintain
            });
        self.advance_session(now, urgency);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.advance_session(now, Urgency::Release);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.session.as_ref().map(Session::get_timeout)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.pool.outbox.poll_command()
    }
}
