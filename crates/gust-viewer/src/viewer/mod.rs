//! The viewer state machine.
//!
//! [`Viewer`] owns what outlives a channel switch: the [`pool`] of connections and the revocation
//! state. A [`session`] owns the rest. It verifies messages in the [`authenticator`], obtains parts
//! through [`supply`] and the [`cursor`], orders them in the [`timeline`], and judges its state in [`liveness`].

mod adaptation;
mod arrivals;
mod authenticator;
mod candidates;
mod challenge;
mod clock;
mod context;
mod control_links;
mod cursor;
mod delivery;
mod diagnosis;
mod display;
mod events;
mod handover;
mod header_history;
mod health;
mod introduction;
mod key_gate;
mod link;
mod liveness;
mod pace;
mod pool;
mod raid;
mod record_quorum;
mod records;
mod renditions;
mod replay;
mod search;
mod session;
mod source_check;
mod status;
mod subscription;
mod supply;
mod timeline;
mod timer_lag;
mod window;
mod witness;

use std::collections::BTreeMap;

use gust_log::{
    BroadcastId, ChannelControl, ChannelId, ChannelProfile, ControlRecord, Hash, Manifest,
    Position, Rejection, Show,
};
use gust_wire::{
    CloseReason, Command, Contact, Input, Instant, LiveMessage, Message, Node, Now, SessionMessage,
    Transport,
};

use self::clock::PublisherClock;
use self::context::Context;
use self::events::EventQueue;
pub(crate) use self::key_gate::SLOW_LINK_TIMEOUT;
use self::pool::{Pool, REDIAL_DELAY, REJECTION_BACKOFF};
use self::session::Session;
pub use self::status::{ChannelState, ChannelStatus, StatusDoubt, StatusQuery};
use self::timeline::Timeline;
use crate::shared_connections::{Host, SharedConnections};
use crate::{
    AvailableRange, RenditionChoice, StallReason, StartAt, ViewerConfig, ViewerEvent, ViewerState,
};

/// Watches one channel at a time through untrusted relays.
///
/// Drive it as a [`Node`], and drain [`Viewer::poll_event`] after every call that takes `&mut self`.
#[derive(Debug)]
pub struct Viewer {
    pool: Pool,
    shared_connections: Box<SharedConnections>,
    events: EventQueue,
    session: Option<Session>,
    /// The records of channels watched earlier, if they have any.
    controls: BTreeMap<ChannelId, Box<ChannelControl>>,
    /// The last part that a file or pipe read of each channel which a chain of raids has left.
    left_parts: BTreeMap<ChannelId, (BroadcastId, Position)>,
    /// Hashed for each session, so that no nonce is valid in two.
    secret: Hash,
}

impl Viewer {
    /// Creates an idle viewer. `seed` must be secret and random: freshness nonces derive from it.
    pub fn new(mut config: ViewerConfig, seed: [u8; 32]) -> Self {
        // Relays can observe the generator's output, so it gets a one-way derivative of the seed.
        let rng_seed = Hash::compute(&[b"gust/viewer-rng", &seed[..]].concat());
        let rng = fastrand::Rng::with_seed(u64::from_le_bytes(rng_seed.0.as_chunks().0[0]));
        let records = std::mem::take(&mut config.records);
        let mut viewer = Self {
            pool: Pool::new(config, rng),
            shared_connections: Box::default(),
            events: EventQueue::default(),
            session: None,
            controls: BTreeMap::new(),
            left_parts: BTreeMap::new(),
            secret: Hash(seed),
        };
        for record in &records {
            let _ = viewer.restore_record(record);
        }
        viewer
    }

    /// Starts a session, ending the current one. Connections and revocation state are kept.
    ///
    /// If a file or pipe follows a raid after a backlog, [`StartAt::Live`] starts at the time of the raid.
    /// If it plays its channel again from a sequence, the raids since its first session are reported again.
    pub fn watch(&mut self, now: Now, channel: ChannelId, start: StartAt) {
        let raids = self.session.as_ref().map(Session::raids);
        let raid_sequence = raids.and_then(|raids| match start {
            StartAt::Live if !self.pool.config.playback.is_player() => {
                raids.find_late_sequence(now.instant, channel)
            }
            StartAt::Sequence(_) => raids.find_reported_sequence(channel),
            _ => None,
        });
        let is_replay =
            matches!(start, StartAt::Sequence(_)) && !self.pool.config.playback.is_player();
        let replayed = (self.session.as_ref())
            .filter(|session| is_replay && session.channel() == channel)
            .map(|session| {
                let raids = session.raids();
                (
                    raids.get_start_sequence(now, session.timeline()),
                    raids.get_notice().cloned(),
                )
            });
        let reported_sequence = raids.and_then(|raids| raids.find_reported_sequence(channel));
        if reported_sequence.is_some() && !self.pool.config.playback.is_player() {
            let read_part = self.channel().zip(self.events.get_read_part());
            self.left_parts.extend(read_part);
        } else {
            self.left_parts.clear();
        }
        let left_part = self.left_parts.get(&channel).copied();
        let start = match raid_sequence.filter(|_| start == StartAt::Live) {
            // The notice may have arrived after later video.
            Some(sequence) => StartAt::Sequence(
                sequence.max(left_part.map_or(0, |(_, position)| position.sequence)),
            ),
            None => start,
        };
        self.start_session(now, channel, start, false);
        if let Some((session, sequence)) = self.session.as_mut().zip(reported_sequence) {
            session.record_raid(sequence, raid_sequence.is_some(), left_part);
        }
        if let Some((sequence, notice)) = replayed {
            self.update_session(now, |session, context| {
                session.record_replay(context, sequence, notice)
            });
        }
    }

    fn start_session(&mut self, now: Now, channel: ChannelId, start: StartAt, is_query: bool) {
        let raid = (self.session.as_ref())
            .and_then(|session| {
                session
                    .raids()
                    .find_preparation(now.instant, channel, &self.pool)
            })
            .map(|has_records| (self.pool.find_source(), has_records));
        let previous = self.end_session();
        let control = self.controls.remove(&channel);
        let control = control.map_or_else(|| ChannelControl::new(channel), |control| *control);
        let control = control.with_network(self.pool.config.network_id);
        self.secret = Hash::compute(&self.secret.0);
        let clock = PublisherClock::new(now, self.secret);
        let timeline = Timeline::new(now, clock, &self.pool.config, start);
        self.events.push(ViewerEvent::State(ViewerState::Starting));
        for record in control.to_records() {
            self.events.push_record(record);
        }
        self.pool.begin_session(now.instant);
        let (pool, events) = (&mut self.pool, &mut self.events);
        let context = &mut Context { now, pool, events };
        let mut session = Session::start(context, control, timeline, start, raid, is_query);
        if let Some(previous) = previous {
            session.inherit_state(&previous, raid.is_some());
        }
        self.session.insert(session).advance(context);
    }

    /// Verifies and keeps a record that an earlier run saved. Call it before watching its channel.
    pub fn restore_record(&mut self, record: &ControlRecord) -> Result<(), Rejection> {
        let channel = record.channel().ok_or(Rejection::WrongChannel)?;
        let network = self.pool.config.network_id;
        self.controls
            .entry(channel)
            .or_insert_with(|| Box::new(ChannelControl::new(channel).with_network(network)))
            .apply_record(record)
            .map(drop)
    }

    /// Starts the first contact again with `peers`, for a viewer that reaches none of its relays.
    pub fn add_known_peers(&mut self, peers: gust_wire::KnownPeers) {
        self.pool.restart_introduction(peers);
    }

    /// Sets the transport of later dials, requests and referrals. Connections stay.
    pub fn set_transport(&mut self, transport: gust_wire::Transport) {
        self.pool.config.transport = transport;
    }

    /// Starts the first contact again with only `bootstrap` and `peers`, and with the dial budget of a join.
    pub fn restart_first_contact(
        &mut self,
        now: Now,
        bootstrap: Vec<Contact>,
        peers: gust_wire::KnownPeers,
    ) {
        let pool = &mut self.pool;
        (pool.config.bootstrap, pool.config.known_peers) = (bootstrap, peers);
        *pool.control_links = control_links::ControlLinks::new(&mut pool.config, &mut pool.rng);
        pool.begin_session(now.instant);
    }

    /// Ends the session and closes every connection. Revocation state is kept.
    pub fn leave(&mut self) {
        self.pool.close_all_links();
        self.end_session();
    }

    /// Reports the capture time of the frame on display, for [`crate::Playback::Reported`].
    pub fn handle_displayed(&mut self, now: Now, capture_time_ms: u64) {
        self.update_session(now, |session, _| session.handle_displayed(capture_time_ms));
    }

    /// Stops or resumes the release of parts. Control records keep arriving, and memory is bounded.
    /// While paused, [`Viewer::poll_event`] holds back `Play`, `Gap` and `State(Ended)`.
    pub fn set_paused(&mut self, now: Now, is_paused: bool) {
        if std::mem::replace(&mut self.events.is_paused, is_paused) != is_paused {
            self.update_session(now, |_, _| {});
        }
    }

    /// Ends the output before a signed end, as at a signal, and releases no further part.
    pub fn stop_output(&mut self, now: Now) {
        self.events.is_paused = true;
        self.update_session(now, Session::stop_output);
    }

    /// After [`Self::stop_output`], returns whether the output lacks no saved video, or `None` while relays are asked.
    pub fn get_confirmation(&self) -> Option<bool> {
        (self.session.as_ref()).map_or(Some(true), |session| session.get_confirmation())
    }

    /// Changes [`ViewerConfig::requests_coalescing`], for example while a player is hidden.
    pub fn set_coalescing(&mut self, now: Now, is_requested: bool) {
        if std::mem::replace(&mut self.pool.config.requests_coalescing, is_requested)
            != is_requested
        {
            self.update_session(now, |session, context| {
                session.delivery().update_coalescing(context.pool)
            });
        }
    }

    /// Changes the rendition of this session, at its next keyframe, and of later ones.
    pub fn set_rendition(&mut self, now: Now, choice: RenditionChoice) {
        self.pool.config.rendition = choice;
        let choice = self.pool.config.resolve_rendition();
        self.update_session(now, |session, _| session.set_rendition(choice));
    }

    /// Returns the renditions of a stream that has several.
    pub fn manifest(&self) -> Option<&Manifest> {
        Some(self.session.as_ref()?.timeline().renditions.manifest()?)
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
            .map_or(ViewerState::Starting, |session| session.liveness().state())
    }

    /// Returns the serial of the key that signed the session's latest raid. An application that lets its user
    /// decide must withdraw the offer when that key is revoked.
    pub fn get_raid_serial(&self) -> Option<u64> {
        self.session.as_ref()?.raids().get_serial()
    }

    /// Returns the streamer's own name and title for the channel.
    pub fn profile(&self) -> ChannelProfile {
        (self.session.as_ref()).map_or_else(ChannelProfile::default, Session::get_profile)
    }

    /// Returns the serial of the key that signed [`Self::profile`], and the sequence at which it did.
    pub fn get_profile_origin(&self) -> Option<(u64, u64)> {
        self.session.as_ref()?.get_profile_origin()
    }

    /// Returns why no live video plays, once that is known.
    pub fn stall_reason(&self) -> Option<StallReason> {
        self.session.as_ref()?.diagnosis().reason()
    }

    /// Returns the sequences that a rewind can play, once a relay has shown a header.
    pub fn available_range(&self) -> Option<AvailableRange> {
        self.session.as_ref()?.diagnosis().get_available_range()
    }

    /// Returns the channel's shows, newest first, once a control relay has listed them. [`ViewerEvent::Shows`] tells
    /// a [`crate::Playback::Reported`] player of changes. Other sessions read records only when they need them.
    pub fn list_shows(&self) -> Option<Vec<Show>> {
        self.session.as_ref()?.list_shows()
    }

    /// Returns the show of the last released part, or before that the newest.
    pub fn get_current_show(&self) -> Option<Show> {
        let last = self.session.as_ref()?.timeline().last_header();
        let has_last = |show: &Show| {
            last.is_none_or(|last| {
                show.broadcasts()
                    .iter()
                    .any(|known| known.id() == last.broadcast)
            })
        };
        self.list_shows()?.into_iter().find(has_last)
    }

    /// Returns whether some relay has neither answered nor refused a dial. It may only be overloaded.
    pub fn has_silent_relay(&self, now: Now) -> bool {
        let mut links = self.pool.links.iter();
        links.any(|link| link.is_replaceable(now.instant))
    }

    /// Returns the bytes a second that the current source delivered while it had a queue.
    pub fn delivery_rate(&self) -> Option<u64> {
        let source = self.session.as_ref()?.delivery().scheduler().source()?;
        source.estimate().delivery_rate()
    }

    /// Returns the round-trip time to the current source.
    pub fn source_round_trip(&self) -> Option<std::time::Duration> {
        let source = self.session.as_ref()?.delivery().scheduler().source()?;
        Some(source.estimate().round_trip())
    }

    /// Returns the age of the media on display.
    pub fn lag_ms(&self, now: Now) -> Option<u64> {
        let session = self.session.as_ref()?;
        let lag_ms =
            session
                .liveness()
                .get_display_lag_ms(now, session.timeline(), &self.events)?;
        Some(lag_ms.max(0) as u64)
    }

    fn end_session(&mut self) -> Option<Session> {
        let mut session = self.session.take()?;
        let channel = session.channel();
        for record in session.finish(&mut self.pool) {
            self.restore_record(&record)
                .expect("the session has verified its records");
        }
        self.pool.control_links.end_session();
        for link in &mut self.pool.links {
            if link.end_session() {
                self.pool
                    .outbox
                    .send_control(link.connection, LiveMessage::Unsubscribe(channel));
            }
        }
        self.events.remove_media();
        Some(session)
    }

    /// Applies `update` to the session, and then advances it.
    fn dispatch_input(&mut self, now: Now, input: Input) {
        self.update_session(now, |session, context| {
            let Some(index) = context.pool.find_index(input.connection()) else {
                return session.handle_fetch_input(context, input);
            };
            if let Err(rejection) = handle_link_input(session, context, index, input) {
                context
                    .events
                    .push_rejection(context.pool.links[index].relay(), rejection);
                if rejection.is_misbehaviour() {
                    session.ban_link(context, index);
                }
            }
        });
    }

    fn dispatch_shared_inputs(&mut self, now: Now) {
        while let Some(input) = self.shared_connections.poll_input() {
            self.dispatch_input(now, input);
        }
    }

    fn update_session(&mut self, now: Now, update: impl FnOnce(&mut Session, &mut Context)) {
        if let Self {
            pool,
            events,
            session: Some(session),
            ..
        } = self
        {
            let context = &mut Context { now, pool, events };
            session.observe_time(now);
            update(session, context);
            session.advance(context);
        }
    }
}

/// Handles the input of the link at `index`. After an error that link is still open.
fn handle_link_input(
    session: &mut Session,
    context: &mut Context,
    index: usize,
    input: Input,
) -> Result<(), Rejection> {
    let (now, pool) = (context.now.instant, &mut *context.pool);
    match input {
        Input::Connected { peer, .. } => {
            pool.handle_connected(now, index, peer);
            session.subscribe_new_link(context, index);
        }
        Input::Message { message, .. } => return handle_message(session, context, index, message),
        Input::Closed {
            reason: CloseReason::InvalidFrame(rejection),
            ..
        } => return Err(rejection),
        Input::Closed {
            reason: CloseReason::Busy { retry_after },
            ..
        } => {
            session.handle_busy_relay(now);
            pool.close_refused_link(now, index, retry_after);
        }
        Input::Closed { .. } => {
            pool.control_links.record_loss(&pool.links[index]);
            pool.close_link(now, index, REDIAL_DELAY)
        }
        Input::Accepted { .. } | Input::Overflowed { .. } => {}
    }
    session.request_maintenance();
    Ok(())
}

fn handle_message(
    session: &mut Session,
    context: &mut Context,
    index: usize,
    message: Message,
) -> Result<(), Rejection> {
    let (now, pool) = (context.now, &mut *context.pool);
    let link = &mut pool.links[index];
    match message {
        Message::Unknown => return Ok(()),
        Message::Session(SessionMessage::Welcome(welcome)) => {
            link.record_clock(now.instant, welcome.unix_ms);
            return pool.handle_welcome(now.instant, index, welcome);
        }
        _ if link.advertisement.is_none() => {
            return Err(Rejection::Malformed("the first message is not Welcome"));
        }
        // A relay sends witnesses unasked, so they do not show that requests reach it.
        Message::Live(LiveMessage::Compare(_)) => {}
        _ => link.record_reply(now.instant),
    }
    match message {
        Message::Session(SessionMessage::Relays { query, relays, .. }) => {
            pool.handle_relays(now, index, query, relays)?
        }
        Message::Session(SessionMessage::LostState(has_lost_state)) => {
            link.has_lost_state = has_lost_state
        }
        Message::Session(SessionMessage::Crowded) => pool.control_links.handle_crowded(),
        Message::Session(SessionMessage::Draining) if !pool.config.is_pinned => {
            pool.close_link(now.instant, index, REJECTION_BACKOFF)
        }
        message => return session.handle_message(context, index, message),
    }
    session.request_maintenance();
    Ok(())
}

impl Node for Viewer {
    fn handle_input(&mut self, now: Now, input: Input) {
        let Pool {
            links,
            outbox,
            config,
            ..
        } = &mut self.pool;
        let find_link = |address: &str| {
            let address = link::AddressKey::new(address);
            let mut links = links.iter().filter(|link| link.address == address);
            links.find_map(|link| {
                let advertisement = link.advertisement.clone()?;
                let unix_ms = now
                    .unix_ms
                    .saturating_add_signed(link.get_clock_offset_ms(now)?);
                Some(Host {
                    connection: link.connection,
                    peer: (config.transport == Transport::Tls).then(|| advertisement.id()),
                    advertisement,
                    clock: (now.instant, unix_ms),
                })
            })
        };
        if let Some(input) =
            (self.shared_connections).route_input(now.instant, input, outbox, find_link)
        {
            self.dispatch_input(now, input);
        }
        self.dispatch_shared_inputs(now);
    }

    fn handle_reachable(&mut self, now: Now, connection: gust_wire::ConnectionId) {
        if let Some(index) = self.pool.find_index(connection) {
            self.pool.links[index].is_reachable = true;
            self.pool.charge_probe(now.instant, index);
        }
    }

    fn get_refusal_channel(&self) -> Option<ChannelId> {
        self.channel()
    }

    fn handle_refusal_records(&mut self, now: Now, records: &[ControlRecord]) {
        self.update_session(now, |session, context| {
            session.apply_unsolicited_records(context, records)
        });
    }

    fn handle_timeout(&mut self, now: Now) {
        self.dispatch_shared_inputs(now);
        self.update_session(now, |_, _| {});
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.session.as_ref().map(Session::get_timeout)
    }

    fn poll_command(&mut self) -> Option<Command> {
        let Pool { links, outbox, .. } = &mut self.pool;
        let is_link = |connection| links.iter().any(|link| link.connection == connection);
        self.shared_connections.poll_command(outbox, is_link)
    }
}
