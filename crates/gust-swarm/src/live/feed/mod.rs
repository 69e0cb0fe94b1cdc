//! A channel that this relay carries: it verifies each header and part, holds it, and forwards it at once.

mod acknowledgements;
mod challenges;
mod coalescer;
mod fanout;
mod fetcher;
mod health;
mod publishers;
mod punctuality;
mod raids;
mod rates;
mod request_budget;
mod topology;
mod upstreams;
mod window;

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, ChannelVerifier, ControlRecord, Delegated, HOME_COUNT, Part,
    Position, RaidNotice, Rejection, RelayId, RenditionSet, SignedHeader, VerifiedHeader,
    VerifiedPart,
};
use gust_wire::schedule::{Arrival, WAITING_DELAY, WAITING_INTERVAL};
use gust_wire::{ConnectionId, Head, IngestMessage, Instant, LiveMessage, Priority, Start};

use super::admission::can_prefetch;
use super::load::Usage;
use super::scope::Scope;
use super::subscribers::{Group, Peer, Role};
use crate::Budgets;
use crate::links::Links;
use challenges::Challenges;
use fanout::Fanout;
use fetcher::{EXCHANGE_TIMEOUT, Fetcher, LINGER_DURATION, Sources};
use health::Health;
use publishers::Publishers;
use punctuality::Punctuality;
use raids::Raids;
pub(super) use rates::Rates;
use topology::{FeedStatus, Topology};
use upstreams::{UpstreamKind, Upstreams};
use window::{Insertion, LIVE_SEQUENCES, Lookup, Window};

/// Period of eviction, rate measurement and the review of upstreams. All feeds share its phase, so
/// the relay wakes once for them.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// Time for a publisher to start and for its rate to be measured.
const START_DURATION: Duration = Duration::from_secs(3);
/// Segments by which a recovering relay may trail the newest keyframe before it skips there.
const MAX_BACKLOG_SEQUENCES: u64 = 2;
/// Segments that a publisher needs to notice a missing receipt and dial a substitute.
const TAKEOVER_SEGMENT_COUNT: u64 = 3;
/// Consecutive requests to the publisher after which a home looks for the substitute that is pushed to.
const MAX_HOME_REQUEST_COUNT: u8 = 3;
/// Time for every reachable home to answer a relay that subscribes for a waiting publisher. The first answer
/// may be a lie.
const HOME_ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// If none has answered by then, the relay stands in for the homes: any encoder that it can reach has moved to
/// substitutes too.
const ABSENT_HOME_TIMEOUT: Duration = Duration::from_secs(3);
/// The same if a home is running but busy.
const BUSY_HOME_TIMEOUT: Duration = Duration::from_secs(10);
/// The most upstreams beside which a publisher can name a further one: those of a full search.
const MAX_FOLLOWING_UPSTREAM_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct Feed {
    verifier: ChannelVerifier,
    window: Window,
    rates: Rates,
    health: Health,
    punctuality: Punctuality,
    topology: Topology,
    upstreams: Upstreams,
    publishers: Publishers,
    challenges: Challenges,
    fanout: Fanout,
    fetcher: Fetcher,
    raids: Raids,
    /// A subscriber has been told [`Head::Unknown`], and nothing since.
    has_uninformed_subscriber: bool,
    /// The revocation floor that the state above reflects.
    floor: u64,
    /// Earlier parts were skipped after an outage.
    push_start: Position,
    /// When a part last arrived long after its header.
    delayed_at: Instant,
    /// When the pushed subscribers are sent `Waiting`, unless a part arrives first.
    waiting_at: Option<Instant>,
    /// When they may next be.
    next_waiting_at: Instant,
    created_at: Instant,
    review_at: Instant,
    needed_at: Instant,
}

impl Feed {
    pub fn new(now: Instant, channel: ChannelId, floor: u64) -> Self {
        Self {
            verifier: ChannelVerifier::new(channel),
            window: Window::default(),
            rates: Rates::ASSUMED,
            health: Health::default(),
            punctuality: Punctuality::default(),
            topology: Topology::default(),
            upstreams: Upstreams::default(),
            publishers: Publishers::default(),
            challenges: Challenges::default(),
            fanout: Fanout::default(),
            fetcher: Fetcher::default(),
            raids: Raids::default(),
            has_uninformed_subscriber: false,
            floor,
            push_start: Position::default(),
            delayed_at: Instant::default(),
            waiting_at: None,
            next_waiting_at: now,
            created_at: now,
            review_at: get_next_review_time(now),
            needed_at: now,
        }
    }

    pub fn created_at(&self) -> Instant {
        self.created_at
    }

    pub fn rates(&self) -> &Rates {
        &self.rates
    }

    pub fn tier(&self) -> usize {
        self.topology.tier()
    }

    pub fn upstream_count(&self) -> usize {
        self.upstreams.iter().len()
    }

    /// Returns how many upstreams have accepted their subscription and still answer.
    pub fn count_working_upstreams(&self, now: Instant, links: &Links) -> usize {
        let accepted = self
            .upstreams
            .iter()
            .filter(|upstream| upstream.has_accepted);
        accepted
            .filter(|upstream| !links.is_unresponsive(now, upstream.connection))
            .count()
    }

    /// Returns the bytes a second of the media that is arriving.
    pub fn get_current_rate(&self, now: Instant) -> u64 {
        self.rates().get_rate(RenditionSet::ALL) * u64::from(self.window.has_recent_media(now))
    }

    /// Returns whether parts arrive, or would if the channel were live.
    pub fn is_attached(&self) -> bool {
        self.upstream_count() > 0 || self.has_publisher()
    }

    pub fn is_fetching(&self) -> bool {
        self.fetcher.is_fetching()
    }

    pub fn is_expecting_viewers(&self) -> bool {
        self.raids.expected_viewer_count().is_some()
    }

    /// Returns whether the relay cannot get the channel, because its parents are full.
    pub fn is_refused(&self, scope: &Scope) -> bool {
        !self.is_root(scope) && self.topology.is_refused(scope.now, &self.upstreams)
    }

    /// Returns whether it has also been starved for so long that its subscribers should ask elsewhere.
    pub fn is_unobtainable(&self, scope: &Scope) -> bool {
        let deadline = self.health.starved_at() + EXCHANGE_TIMEOUT;
        scope.now >= scope.context.budgets.extend_deadline(deadline) && self.is_refused(scope)
    }

    /// Returns whether a request of `connection` has lately been admitted.
    pub fn is_requester(&self, connection: ConnectionId) -> bool {
        self.fanout.is_requester(connection)
    }

    /// Returns whether a publisher has delivered a current header.
    pub fn has_publisher(&self) -> bool {
        self.publishers.iter_standing().next().is_some()
    }

    /// Returns whether the channel enters the swarm here, or should.
    pub fn is_root(&self, scope: &Scope) -> bool {
        scope.placement.is_home() || self.has_publisher()
    }

    /// Returns whether a running broadcast would reach this relay.
    pub fn is_informed(&self, scope: &Scope) -> bool {
        self.is_root(scope) || self.upstreams.has_informed(scope)
    }

    /// Records that a subscriber has been told [`Head::Unknown`].
    pub fn mark_uninformed_subscriber(&mut self) {
        self.has_uninformed_subscriber = true;
    }

    pub fn iter_publishers(&self) -> impl Iterator<Item = ConnectionId> {
        self.publishers.iter_connections()
    }

    /// Returns the publishers that cannot have signed `header`.
    pub fn iter_unaware_publishers(
        &self,
        header: &SignedHeader,
    ) -> impl Iterator<Item = ConnectionId> {
        self.publishers.iter_unaware(header)
    }

    /// Returns the highest known header.
    pub fn head(&self) -> Option<&VerifiedHeader> {
        self.window.head()
    }

    /// Returns the highest header whose part has been held.
    pub fn latest(&self) -> Option<&VerifiedHeader> {
        self.window.latest()
    }

    /// Returns the highest header in the window whose part has media or ends its broadcast.
    pub fn find_media_head(&self) -> Option<&VerifiedHeader> {
        self.window.find_media_head()
    }

    /// Returns the highest header whose part the relay holds or can fetch.
    pub fn get_offered_head(&self) -> Option<&VerifiedHeader> {
        let announced = self
            .fanout
            .announced()
            .and_then(|position| self.window.get(position));
        announced.map(|slot| slot.header()).or(self.latest())
    }

    /// Returns the end marker of the feed's broadcast if it is too old to arrive as a live part. After an
    /// outage the publisher uploads it only to the archive.
    pub fn find_late_end(&self, scope: &Scope) -> Option<SignedHeader> {
        let sequence = scope.context.now.unix_ms / 1000;
        let is_late =
            |position: Position| position.sequence.saturating_add(LIVE_SEQUENCES) < sequence;
        let lower_bound = match self.head() {
            Some(head) => Some(head.position).filter(|&position| is_late(position))?,
            None => Position::new(
                sequence.saturating_sub((scope.now - self.created_at).as_secs()),
                0,
            ),
        };
        (scope.context.get_stored_head(scope.channel))
            .filter(|stored| stored.position > lower_bound)
            .or_else(|| Some(self.head()?.to_signed()))
            .filter(|end| end.flags.is_end && is_late(end.position))
    }

    pub fn get_oldest_stored_sequence(&self) -> Option<u64> {
        self.upstreams.get_oldest_stored_sequence()
    }

    /// Returns the upstreams that are known first-hand to hold this channel's parts.
    pub fn iter_carriers<'a>(
        &'a self,
        scope: &'a Scope,
    ) -> impl Iterator<Item = &'a Advertisement> {
        let carriers = self.upstreams.iter().filter(|upstream| {
            self.upstreams.is_prompt(scope.now, upstream)
                && (self.upstreams.source() == Some(upstream.connection)
                    || scope.is_home(upstream.relay.id()))
        });
        carriers.map(|upstream| &upstream.relay)
    }

    /// Returns whether `relay` has accepted a subscription and lags while another upstream is prompt.
    pub fn is_failing_upstream(&self, now: Instant, relay: RelayId) -> bool {
        let is_prompt = |upstream| self.upstreams.is_prompt(now, upstream);
        self.upstreams
            .find_relay(relay)
            .is_some_and(|upstream| upstream.has_accepted && !is_prompt(upstream))
            && self.upstreams.iter().any(is_prompt)
    }

    /// Returns what the feed takes of the relay's resources, its subscribers aside.
    pub fn measure_usage(&self) -> Usage {
        let is_starting = self.review_at - self.created_at < START_DURATION;
        let is_active =
            self.head().is_some_and(|head| !head.flags.is_end) || self.window.payload_bytes() > 0;
        let is_fetched = is_starting || self.is_fetching() && self.window.payload_bytes() > 0;
        Usage {
            cache_bytes: self.window.payload_bytes(),
            fetched_bytes_per_second: self.get_fetched_rate() * u64::from(is_fetched),
            feed_count: self.is_attached().into(),
            active_feed_count: is_active.into(),
            delayed_feed_count: (self.delayed_at + REVIEW_INTERVAL * 2 > self.review_at).into(),
            starting_feed_count: (is_starting && !is_active).into(),
            ..Usage::default()
        }
    }

    pub fn poll_timeout(&self, budgets: &Budgets) -> Instant {
        let search_deadline = self.topology.is_started().then(|| {
            budgets
                .extend_deadline(self.health.starved_at())
                .max(self.topology.get_next_attempt_time())
        });
        let deadlines = [
            self.fetcher.poll_timeout(),
            search_deadline,
            self.waiting_at,
            self.challenges.poll_timeout(),
            self.publishers.poll_timeout(),
            self.fanout.coalescer.poll_timeout(),
            (self.punctuality.get_deadline()).filter(|_| self.upstreams.has_thinned()),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.review_at, Instant::min)
    }

    /// Runs the timers, and returns whether the feed is still in use.
    pub fn handle_timeout(&mut self, scope: &mut Scope) -> bool {
        let now = scope.now;
        self.publishers.handle_timeout(scope);
        self.fanout.coalescer.handle_timeout(scope);
        if self.waiting_at.take_if(|time| now >= *time).is_some() {
            self.next_waiting_at = now + WAITING_INTERVAL;
            announce_waiting(scope);
        }
        self.resume_if_late(scope);
        if now >= self.review_at {
            self.review_at = get_next_review_time(now);
            self.raids.remove_expired(now);
            self.rates.measure_window(&self.window);
            let rate = self.rates.get_rate(RenditionSet::ALL);
            self.fanout.budget.reduce_debts(REVIEW_INTERVAL, rate);
            self.evict_slots(scope);
            if self.is_needed(scope) {
                self.needed_at = now;
            } else if now - self.needed_at >= LINGER_DURATION {
                self.leave_swarm(scope);
                self.send_challenges(scope);
                return !self.publishers.is_empty();
            }
            self.review_fetching(scope);
            self.announce_no_broadcast(scope);
            self.fanout.announce_omitted_header(scope, &self.window);
            if self.punctuality.is_punctual(now) {
                // A home also hears from the home that has the publisher's copy, and from the publisher.
                let is_thinning_distant = self.has_publisher() || !self.is_fetching();
                (self.upstreams).thin_headers(scope, self.has_publisher(), is_thinning_distant);
            }
            if let Some(end) = self.find_late_end(scope) {
                self.fanout.announce_late_end(scope, end);
            }
            self.attach_upstreams(scope);
            self.upstreams
                .try_earlier_standby(scope, self.window.head().map(|head| head.next_position()));
            for upstream in self
                .upstreams
                .iter()
                .filter(|upstream| self.upstreams.is_prompt(now, upstream))
            {
                let factor = scope.context.links.weigh_proximity(&upstream.relay);
                scope
                    .peer_loads
                    .record_service(now, &upstream.relay, factor);
            }
        }
        self.fetch_missing_parts(scope);
        self.adjust_upstreams(scope);
        self.send_challenges(scope);
        true
    }

    /// Handles a message of an upstream or a publisher, or one that needs no admission.
    pub fn handle_message(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        message: LiveMessage,
    ) -> Result<(), Rejection> {
        let is_supplier = self.upstreams.find(sender).is_some() || self.publishers.contains(sender);
        match message {
            LiveMessage::Part(part) if is_supplier => self.handle_part(scope, sender, part)?,
            LiveMessage::Header(header) if is_supplier => {
                self.handle_header(scope, sender, header)?
            }
            LiveMessage::Subscribed {
                head,
                oldest_sequence,
                ..
            } if self.upstreams.find(sender).is_some() => {
                if head != Head::Unknown {
                    self.upstreams.mark_informed(sender);
                }
                let head = head.into_header();
                self.upstreams
                    .record_acceptance(sender, head.is_some(), oldest_sequence);
                // An upstream that only accepts subscriptions must not hide that the feed is silent.
                let advanced_at = self.head().map(|_| self.health.advanced_at);
                let result = head.map_or(Ok(()), |head| self.handle_header(scope, sender, head));
                self.health.advanced_at = advanced_at.unwrap_or(self.health.advanced_at);
                result?;
                self.announce_no_broadcast(scope);
            }
            LiveMessage::Substitute { relay, .. } if self.publishers.is_authenticated(sender) => {
                self.follow_substitute(scope, relay)
            }
            LiveMessage::Waiting(_) => self.upstreams.record_waiting(scope.now, sender),
            LiveMessage::NoBroadcast(_) => {
                self.upstreams.mark_informed(sender);
                self.announce_no_broadcast(scope);
            }
            LiveMessage::Referral { reason, .. } => {
                if let Some(upstream) = self.upstreams.find(sender) {
                    self.topology
                        .record_refusal(scope, upstream.relay.id(), reason);
                }
                self.replace_upstream(scope, sender);
            }
            LiveMessage::Unavailable {
                position,
                oldest: Some(oldest),
                ..
            } if oldest > position => self.upstreams.record_unavailable(sender, oldest),
            LiveMessage::PastRaid(notice) if is_supplier => {
                self.raids.forward_past_notice(scope, notice)?
            }
            LiveMessage::Cancel(range) => self.fanout.cancel_requests(scope, sender, range),
            LiveMessage::ThinHeaders(_) => {
                scope.subscribers.set_thinned(scope.now, sender, true);
            }
            LiveMessage::Coalesce { is_enabled, .. } => {
                (self.fanout.coalescer).handle_request(scope, sender, is_enabled)
            }
            LiveMessage::Prefetch(_) if can_prefetch(scope, self, sender) => {
                self.fetch_payloads(scope, None)
            }
            LiveMessage::ResumeHeaders { head, .. } => {
                if (scope.subscribers.set_thinned(scope.now, sender, false)
                    || self.fanout.has_omitted_header() && scope.subscribers.receives_media(sender))
                    && let Some(offered) = self.get_offered_head()
                    && offered.position > head
                {
                    scope.send_control(sender, LiveMessage::Header(offered.to_signed()));
                }
            }
            LiveMessage::Challenge { nonce, .. } => {
                self.challenges.push_nonce(scope, sender, nonce);
                self.send_challenges(scope);
            }
            LiveMessage::Freshness {
                nonce,
                path,
                statement,
            } => {
                let sent_at = self.challenges.forward_answer(
                    scope,
                    &mut self.upstreams,
                    sender,
                    nonce,
                    &path,
                    &statement,
                )?;
                if let Some(sent_at) = sent_at {
                    self.health.record_statement(scope.now, sent_at, &statement);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Accepts a publisher's link, and returns the one for which there is no room, which may be itself.
    pub fn add_publisher(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
    ) -> Option<ConnectionId> {
        let (context, channel) = (&scope.context, scope.channel);
        let key_serial = (context.publisher_keys).get_serial(&context.control, connection, channel);
        let is_poll = self.publishers.record_poll(scope.now, connection);
        let evicted = self.publishers.insert(connection, key_serial);
        if evicted == Some(connection) {
            return evicted;
        }
        scope.context.archive.add_publisher(channel, connection);
        scope.rank_relays(HOME_COUNT);
        let head = self.get_head_for_publisher(scope);
        scope.send_control(connection, IngestMessage::Accepted { channel, head });
        if !is_poll {
            self.fetch_payloads(scope, None);
        }
        self.attach_upstreams(scope);
        evicted
    }

    /// A stored header may belong to an earlier broadcast, so it is withheld until a running one would have arrived.
    fn get_head_for_publisher(&self, scope: &Scope) -> Head {
        let timeout = if self.upstreams.has_informed(scope) {
            HOME_ANSWER_TIMEOUT
        } else if self.topology.has_busy_home() {
            BUSY_HOME_TIMEOUT
        } else {
            ABSENT_HOME_TIMEOUT
        };
        let is_informed = self.is_root(scope)
            || self.head().is_some_and(|head| !head.flags.is_end)
            || self.publishers.measure_polling(scope.now) >= Some(timeout);
        if !is_informed {
            return Head::Unknown;
        }
        let heads = [
            self.head().map(VerifiedHeader::to_signed),
            scope.context.get_stored_head(scope.channel),
        ];
        let head = heads.into_iter().flatten().max_by_key(|head| head.position);
        head.map_or(Head::NoBroadcast, Head::Known)
    }

    /// Completes the answer of the subscribers that were told [`Head::Unknown`], unless a header does.
    fn announce_no_broadcast(&mut self, scope: &mut Scope) {
        if !self.has_uninformed_subscriber || self.head().is_some() || !self.is_informed(scope) {
            return;
        }
        self.has_uninformed_subscriber = false;
        let connections = (scope.subscribers.iter())
            .filter(|(_, subscriber)| {
                subscriber.receives_media() && subscriber.role != Role::Passive
            })
            .map(|(connection, _)| connection)
            .collect();
        let message = LiveMessage::NoBroadcast(scope.channel);
        (scope.context.outbox).broadcast(connections, message, Priority::Control);
    }

    pub fn send_claim_count(&self, scope: &mut Scope, connection: ConnectionId) {
        self.publishers.send_claim_count(scope, connection);
    }

    pub fn forward_standby(
        &self,
        scope: &mut Scope,
        sender: ConnectionId,
        notice: &gust_log::Delegated<gust_log::EncoderNotice>,
    ) {
        self.publishers.forward_standby(scope, sender, notice);
    }

    pub fn handle_claim(&mut self, scope: &mut Scope, connection: ConnectionId) {
        self.publishers.handle_claim(scope, connection);
    }

    /// Starts to save the channel for the publisher on `connection`, as an ordinary child in the swarm.
    pub fn handle_follow(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let was_following = self.publishers.has_follower();
        if self.publishers.record_follow(connection) && !was_following {
            let sequence = scope.context.now.unix_ms / 1000;
            let start = Position::new(sequence.saturating_sub(TAKEOVER_SEGMENT_COUNT), 0);
            self.save_held_parts(scope, start);
            self.fetch_payloads(scope, Some(start));
            self.attach_upstreams(scope);
        }
    }

    pub fn remove_publisher(&mut self, connection: ConnectionId) {
        self.publishers.remove(connection);
    }

    /// Sends the parts with which a push subscription starts.
    pub fn start_push(&mut self, scope: &mut Scope, peer: Peer, start: Start) {
        self.fanout.coalescer.start_push(scope, peer.connection);
        let first = match self.admit_request(scope, peer) {
            true => (self.fanout).send_backlog(scope, &mut self.window, peer, start),
            false => None,
        };
        self.fetch_payloads(scope, first);
    }

    pub fn serve_request(
        &mut self,
        scope: &mut Scope,
        peer: Peer,
        positions: RangeInclusive<Position>,
    ) {
        if !self.admit_request(scope, peer) {
            return;
        }
        let first = self
            .fanout
            .serve_request(scope, &mut self.window, peer, positions);
        if scope.subscribers.receives_media(peer.connection) {
            self.fetch_payloads(scope, Some(first));
        }
    }

    /// Returns whether `peer` is within its budget for requested parts, and counts it if not.
    fn admit_request(&self, scope: &mut Scope, peer: Peer) -> bool {
        let rate = self.rates.get_rate(RenditionSet::ALL);
        let has_room = self.fanout.budget.has_room(peer.connection, rate);
        scope.context.stats.rate_limited_total += u64::from(!has_room);
        has_room
    }

    /// Starts or prolongs the fetching of payloads, from `start` if it is given.
    pub fn fetch_payloads(&mut self, scope: &mut Scope, start: Option<Position>) {
        self.update_renditions(scope);
        self.fetcher.start_fetching(scope.now, &mut self.window);
        if let Some(start) = start {
            self.window.request_start(start);
        }
        self.fetch_missing_parts(scope);
    }

    /// Stops the fetching of payloads at once, unless a subscriber needs them.
    pub fn release_payloads(&mut self, scope: &mut Scope) {
        self.fetcher.end_linger();
        self.review_fetching(scope);
    }

    /// Fetches the renditions that the subscribers use: at once if they are more, and after a while
    /// if they are fewer. A root saves, and so needs all.
    pub fn update_renditions(&mut self, scope: &mut Scope) {
        let current = self.window.renditions();
        let needs_all =
            self.is_root(scope) || !self.publishers.is_empty() || self.is_expecting_viewers();
        let used = if needs_all {
            RenditionSet::ALL
        } else {
            scope.subscribers.unite_selections().unwrap_or(current)
        };
        let renditions = self.fetcher.add_lingering_renditions(
            scope.now,
            if self.topology.is_started() {
                current
            } else {
                used
            },
            used,
        );
        if renditions != current {
            self.window.set_renditions(renditions);
            self.upstreams.select_renditions(scope, renditions);
        }
    }

    /// Restores the upstreams that this relay's rank calls for, if it should fetch the channel.
    pub fn attach_upstreams(&mut self, scope: &mut Scope) {
        scope.rank_relays(HOME_COUNT);
        if !self.is_needed(scope) {
            return;
        }
        self.update_renditions(scope);
        if !self.topology.is_started() {
            self.health.reset(scope.now);
        }
        let status = self.get_status(scope);
        self.topology
            .restore_upstreams(scope, &mut self.upstreams, status);
        self.subscribe_upstreams(scope);
    }

    /// Subscribes to the upstreams whose links have become established.
    pub fn subscribe_upstreams(&mut self, scope: &mut Scope) {
        let is_cold = self.can_choose_source(scope) && self.head().is_none();
        // No header shows yet whether a subscriber's position exists, so the clock bounds it.
        let sequence = scope.context.now.unix_ms / 1000;
        let live_sequences = sequence.saturating_sub(LIVE_SEQUENCES)..=sequence;
        let start = (self.window.requested_start())
            .filter(|start| live_sequences.contains(&start.sequence));
        for connection in self.upstreams.subscribe_established(scope, is_cold, start) {
            if self.upstreams.list_challengeable().contains(&connection) {
                self.challenges.resend_roots(scope, connection);
            }
        }
    }

    /// Subscribes to the roster's `relay`, to which the publisher says that it uploads.
    fn follow_substitute(&mut self, scope: &mut Scope, relay: RelayId) {
        if relay != scope.own_advertisement().id()
            && self.upstreams.find_relay(relay).is_none()
            && self.upstream_count() < MAX_FOLLOWING_UPSTREAM_COUNT
            && scope.context.links.can_dial(scope.now, relay)
            && let Some(relay) = scope.roster().get(relay).cloned()
            && scope.context.budgets.try_retry(scope.now)
        {
            self.upstreams.add(scope, relay, UpstreamKind::Passive);
            self.subscribe_upstreams(scope);
        }
    }

    /// Replaces an upstream that refused, or whose link ended.
    pub fn replace_upstream(&mut self, scope: &mut Scope, connection: ConnectionId) {
        if self.upstreams.find(connection).is_some() {
            self.topology
                .remove_upstream(scope, &mut self.upstreams, connection);
            if self.topology.can_replace_immediately() {
                self.attach_upstreams(scope);
            }
            self.fetch_missing_parts(scope);
        }
    }

    /// Unsubscribes, and empties the window, whose head would be stale for the next subscriber.
    pub fn leave_swarm(&mut self, scope: &mut Scope) {
        self.fanout.coalescer.flush_parts(scope);
        if self.is_attached() {
            (self.window, self.fanout, self.fetcher) = Default::default();
        }
        for connection in Vec::from_iter(self.upstreams.iter().map(|upstream| upstream.connection))
        {
            self.upstreams.remove(scope, connection);
        }
        (self.topology, self.upstreams) = Default::default();
        self.fetcher.clear_deadline();
        self.window.set_renditions(RenditionSet::ALL);
    }

    /// Applies the current revocation floor.
    pub fn update_floor(&mut self, scope: &Scope) {
        let floor = scope.context.control.records().floor(scope.channel);
        if std::mem::replace(&mut self.floor, floor) != floor {
            self.window.remove_revoked(floor);
            self.publishers.remove_revoked(floor);
            self.health.reset(scope.now);
            self.raids.remove_revoked(floor);
            self.fanout.coalescer.remove_revoked(floor);
            self.push_start = Position::default();
            self.fanout
                .reset_announced(self.latest().map(|latest| latest.position));
            self.upstreams.reset_positions(self.get_status(scope).head);
        }
    }

    /// Forwards a raid notice to every subscriber, and returns whether it was new.
    pub fn forward_raid(
        &mut self,
        scope: &mut Scope,
        notice: Delegated<RaidNotice>,
    ) -> Result<bool, Rejection> {
        self.raids
            .forward_notice(scope, notice, self.window.head().map(|head| head.position))
    }

    /// Sends the newest raid notice again to a subscriber that continues at `position`, or else at the head,
    /// if it may have missed it.
    pub fn repeat_raid(
        &self,
        scope: &mut Scope,
        connection: ConnectionId,
        position: Option<Position>,
    ) {
        if let Some(position) = position.or(self.latest().map(|latest| latest.position))
            && let Some(notice) = self.raids.find_missed_notice(position)
        {
            scope.send_control(connection, LiveMessage::Raid(notice.clone()));
        }
    }

    /// Starts fetching the channel for `viewer_count` viewers that are on their way.
    pub fn expect_viewers(&mut self, scope: &mut Scope, viewer_count: usize) {
        self.raids.expect_viewers(scope.now, viewer_count);
        self.fetch_payloads(scope, self.head().and_then(|head| head.keyframe));
        self.attach_upstreams(scope);
    }

    fn handle_header(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        let header = match self.window.find_header(&header) {
            Lookup::Held(slot) => slot.header().clone(),
            Lookup::Expired => return count_expired(scope),
            Lookup::Unknown => self.verifier.verify_header(header)?,
        };
        let is_head = self
            .head()
            .is_none_or(|head| head.position < header.position);
        let resumed_at = self.upstreams.take_resumption_time(scope.now, sender);
        let Some(index) = self.accept_header(scope, sender, &header, resumed_at)? else {
            return Ok(());
        };
        if is_head && !self.is_fetching() {
            self.record_arrival(scope, &header);
        }
        if self.window.slot(index).has_renditions(RenditionSet::ALL) {
            self.publishers
                .acknowledge_header(scope, sender, header.position);
        }
        self.record_ingest(scope, sender, index, Some(false));
        if !self.is_fetching() && !self.is_skipped(scope, &header) {
            let is_root = self.is_root(scope);
            self.fanout.announce_header(scope, &header, is_root, false);
        }
        self.evict_slots(scope);
        self.fetch_missing_parts(scope);
        Ok(())
    }

    fn handle_part(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        part: Part,
    ) -> Result<(), Rejection> {
        let length = part.payload.len() as u32;
        let part = match self.window.find_header(&part.header) {
            Lookup::Held(slot) => match slot.part() {
                Some(held) if !slot.is_improved_by(part.renditions(), self.window.renditions()) => {
                    held.clone()
                }
                _ => self.verifier.verify_partial_part(Part {
                    header: slot.header().to_signed(),
                    ..part
                })?,
            },
            Lookup::Expired => return count_expired(scope),
            Lookup::Unknown => self.verifier.verify_partial_part(part)?,
        };
        let header = part.to_verified_header();
        let Some(index) = self.accept_header(scope, sender, &header, None)? else {
            return Ok(());
        };
        let insertion = self.window.insert_part(index, &part);
        let slot = self.window.slot(index);
        let (offered_at, was_requested) = (slot.offered_at, slot.requested_at.is_some());
        if scope.now - slot.seen_at > EXCHANGE_TIMEOUT {
            self.delayed_at = scope.now;
        }
        if let Insertion::New(previous) = insertion {
            scope.context.stats.parts_total += 1;
            scope.context.stats.payload_bytes_total += u64::from(length);
            self.forward_part(scope, sender, &header, previous);
            self.record_ingest(scope, sender, index, (!was_requested).then_some(true));
            self.store_part(scope, sender, &part);
            self.record_arrival(scope, &header);
        } else {
            scope.context.stats.duplicate_bytes_total += u64::from(length);
            if part.renditions() == RenditionSet::ALL {
                self.publishers
                    .acknowledge_duplicate(scope, sender, header.position);
            }
        }
        if let Some(announced_at) = offered_at.filter(|_| self.upstreams.find(sender).is_some()) {
            let is_new = insertion != Insertion::Duplicate;
            let arrival = Arrival {
                position: header.position,
                next_position: header.next_position(),
                announced_at,
                length,
                duration: self
                    .rates
                    .compute_duration(self.window.renditions(), length),
                is_new,
            };
            self.upstreams.record_part(scope, sender, &arrival);
            if is_new {
                self.fetcher.record_delivery(scope.now, header.position);
            }
        }
        self.evict_slots(scope);
        self.fetch_missing_parts(scope);
        Ok(())
    }

    fn record_arrival(&mut self, scope: &mut Scope, header: &SignedHeader) {
        self.punctuality.record_arrival(scope.now, header);
        self.resume_if_late(scope);
    }

    fn resume_if_late(&mut self, scope: &mut Scope) {
        if !self.punctuality.is_punctual(scope.now) {
            self.upstreams.resume_headers(scope);
        }
    }

    /// Returns the index of the header's slot, or `None` if a rival holds its position. The answer to a
    /// `ResumeHeaders` counts as announced when that was sent, at `resumed_at`.
    fn accept_header(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        header: &VerifiedHeader,
        resumed_at: Option<Instant>,
    ) -> Result<Option<usize>, Rejection> {
        if header.delegation.revocation_floor > self.floor {
            scope
                .context
                .submit_record(ControlRecord::Delegation(header.delegation.clone()));
            self.update_floor(scope);
        }
        if header.serial() < self.floor {
            return Err(Rejection::Revoked);
        }
        let is_head = self
            .head()
            .is_none_or(|head| head.position < header.position);
        let previous_head = self.head().filter(|_| is_head).cloned();
        let Some(index) = self.window.insert_header(scope.now, header) else {
            return Ok(None);
        };
        // A push from the newest keyframe would skip the start of a publisher's first burst.
        if is_head && previous_head.is_none() && self.publishers.has_supplier() {
            (self.window).request_start(header.keyframe.unwrap_or(header.position));
        }
        if is_head {
            self.health
                .record_head(scope.context.now, previous_head.as_ref(), header);
            self.skip_to_edge(scope);
        }
        if !self.rates.is_measured() {
            self.rates.measure_window(&self.window);
        }
        if self.upstreams.find(sender).is_some() {
            let offered_at = self
                .window
                .record_offer(resumed_at.unwrap_or(scope.now), index);
            // Such an answer is no sample of the upstream's lateness.
            let sampled_from = resumed_at.map_or(offered_at, |_| Instant::default());
            self.upstreams
                .record_header(scope.now, sender, header.position, sampled_from);
        }
        Ok(Some(index))
    }

    /// After an outage, a relay resumes at the newest keyframe. It does so once, since a further hole
    /// would stall its viewers again.
    fn skip_to_edge(&mut self, scope: &Scope) {
        if let Some((announced, keyframe)) = self.fanout.announced().zip(self.window.keyframe())
            && announced.sequence + MAX_BACKLOG_SEQUENCES < keyframe.sequence
            && scope.context.budgets.is_recovering(scope.now)
        {
            self.push_start = keyframe;
            self.window.skip_before(keyframe);
        }
    }

    /// Returns whether the part of `header` is held and saved, but sent only on request.
    fn is_skipped(&self, scope: &Scope, header: &SignedHeader) -> bool {
        let is_resuming = self.fanout.announced().is_none_or(|announced| {
            announced.sequence + MAX_BACKLOG_SEQUENCES < header.position.sequence
        });
        let is_stale = || {
            scope.context.budgets.is_late(scope.now)
                && self.health.is_stale(scope.context.now, header, is_resuming)
        };
        !header.flags.is_end && (header.position < self.push_start || is_stale())
    }

    fn forward_part(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        header: &SignedHeader,
        previous: Option<RenditionSet>,
    ) {
        let (is_pushed, is_root) = (!self.is_skipped(scope, header), self.is_root(scope));
        if is_pushed {
            self.fanout
                .push_part(scope, &mut self.window, header.position, previous);
            self.waiting_at = (!header.flags.is_end && count_pushed(scope) > 0).then(|| {
                (scope.now + self.health.get_part_interval() + WAITING_DELAY)
                    .max(self.next_waiting_at)
            });
        }
        self.fanout.serve_waiting_requests(
            scope,
            &mut self.window,
            header.position,
            previous,
            is_pushed,
        );
        if is_pushed {
            self.fanout
                .announce_header(scope, header, is_root, self.publishers.contains(sender));
        } else {
            scope.context.stats.expired_total += 1;
        }
    }

    /// Saves a complete part on a root or for a follower, and acknowledges it to every publisher, whoever supplied it.
    fn store_part(&mut self, scope: &mut Scope, sender: ConnectionId, part: &VerifiedPart) {
        if self.publishers.is_empty() || part.renditions() != RenditionSet::ALL {
            return;
        }
        if self.is_root(scope) || self.publishers.has_follower() {
            let (archive, mut context) = scope.context.borrow_archive();
            archive.handle_live_part(&mut context, part);
        }
        self.publishers
            .acknowledge_part(scope, sender, &part.header);
        self.publishers.update_coalescing(scope);
    }

    /// Saves the complete parts that the window holds from `start` on.
    fn save_held_parts(&self, scope: &mut Scope, start: Position) {
        let (archive, mut context) = scope.context.borrow_archive();
        let slots = self
            .window
            .find_indices(&(start..=Position::new(u64::MAX, 0)))
            .map(|index| self.window.slot(index));
        for part in slots
            .filter(|slot| slot.has_renditions(RenditionSet::ALL))
            .filter_map(|slot| slot.part())
        {
            archive.handle_live_part(&mut context, part);
        }
    }

    /// Records the header of the slot at `index`, if `sender` is a publisher. `is_pushing` is `None`
    /// for a requested part.
    fn record_ingest(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        index: usize,
        is_pushing: Option<bool>,
    ) {
        if !self.publishers.contains(sender) {
            return;
        }
        let slot = self.window.slot(index);
        let (header, is_home) = (slot.header().clone(), scope.placement.is_home());
        let has_gained_standing = self.publishers.record_header(
            sender,
            &header,
            is_pushing,
            is_home || slot.seen_at == scope.now,
        );
        // A publisher's backup copies overtake a new source in slow start, and end only once that delivers.
        let source = self
            .upstreams
            .source()
            .and_then(|source| self.upstreams.find(source));
        if is_pushing == Some(true)
            && source.is_some_and(|source| scope.now - source.requested_at >= EXCHANGE_TIMEOUT)
        {
            self.upstreams.cancel_assignments(scope);
        }
        if !has_gained_standing {
            return;
        }
        // A substitute also saves the segments that passed while the publisher noticed the failure
        // of a home. They come from the swarm, so the publisher need not upload them again.
        let mut start = header.position;
        if !is_home {
            let sequence = start.sequence.saturating_sub(TAKEOVER_SEGMENT_COUNT);
            start = Position::new(sequence.max(header.broadcast.first_sequence), 0);
            self.save_held_parts(scope, start);
        }
        self.fetch_payloads(scope, Some(start));
        self.attach_upstreams(scope);
        self.challenges.requeue_unanswered(scope.now);
        self.send_challenges(scope);
    }

    fn fetch_missing_parts(&mut self, scope: &mut Scope) {
        let needs_source = self.can_choose_source(scope);
        let sources = Sources {
            upstreams: &mut self.upstreams,
            publishers: &mut self.publishers,
            needs_source,
        };
        self.health.awaited_since = self.fetcher.fetch_missing_parts(
            scope,
            &mut self.window,
            &self.rates,
            &self.health,
            sources,
        );
    }

    /// Most standbys never become a source, so headers alone are fetched for them.
    fn review_fetching(&mut self, scope: &mut Scope) {
        self.fanout.remove_finished_requests(scope, &self.window);
        if count_pushed(scope) > 0
            || self.is_root(scope)
            || self.publishers.has_follower()
            || self.is_expecting_viewers()
        {
            self.fetch_payloads(scope, None);
        } else if !self.fanout.has_waiting_requests() && self.fetcher.stop_if_unneeded(scope.now) {
            self.upstreams.cancel_assignments(scope);
        }
    }

    /// Adds upstreams to a starved feed, and removes the surplus of a healthy one.
    fn adjust_upstreams(&mut self, scope: &mut Scope) {
        if !self.topology.is_started() {
            return;
        }
        let (now, budgets, status) = (scope.now, &scope.context.budgets, self.get_status(scope));
        let starved_at = self.health.starved_at();
        if now >= starved_at {
            self.topology.record_starvation(now);
        }
        let max_request_count = MAX_HOME_REQUEST_COUNT * u8::from(scope.placement.is_home());
        let is_degraded = self.challenges.is_overdue(now)
            || self.publishers.count_recent_requests(now) > max_request_count;
        if now >= budgets.extend_deadline(starved_at) || is_degraded && !budgets.is_late(now) {
            self.topology
                .widen_search(scope, &mut self.upstreams, status);
            self.subscribe_upstreams(scope);
        } else {
            self.topology
                .trim_upstreams(scope, &mut self.upstreams, status);
        }
    }

    fn send_challenges(&mut self, scope: &mut Scope) {
        let rate = self.rates.get_rate(RenditionSet::ALL);
        self.challenges
            .send_batch(scope, &self.upstreams, &self.publishers, rate);
    }

    fn evict_slots(&mut self, scope: &Scope) {
        self.window.evict_slots(
            scope.now,
            scope.load.get_window_byte_limit(self.get_fetched_rate()),
        );
    }

    /// Returns whether the relay should fetch the channel.
    fn is_needed(&self, scope: &Scope) -> bool {
        scope.subscribers.has_demand()
            || self.is_expecting_viewers()
            || self.is_root(scope) && !self.publishers.is_empty()
            || self.publishers.has_follower()
            || self.publishers.measure_polling(scope.now).is_some()
    }

    /// A root waits for an announcement, since its peers may be about to take parts from it.
    fn can_choose_source(&self, scope: &Scope) -> bool {
        self.is_fetching() && !self.publishers.has_supplier() && !self.is_root(scope)
    }

    fn get_fetched_rate(&self) -> u64 {
        self.rates.get_rate(self.window.renditions())
    }

    fn get_status(&self, scope: &Scope) -> FeedStatus {
        FeedStatus {
            is_root: self.is_root(scope) || self.publishers.measure_polling(scope.now).is_some(),
            is_needed: self.is_needed(scope),
            has_ended: self.latest().is_some_and(|latest| latest.flags.is_end),
            head: self.head().map(|head| head.position).unwrap_or_default(),
            bytes_per_second: self.get_fetched_rate(),
            expected_viewer_count: self.raids.expected_viewer_count().unwrap_or(0),
        }
    }
}

fn count_pushed(scope: &Scope) -> usize {
    scope.subscribers.group_size(Group::PushViewers)
        + scope.subscribers.group_size(Group::PushRelays)
}

/// Sends `Waiting` to the pushed subscribers. It has the priority of their parts, so that it follows those.
fn announce_waiting(scope: &mut Scope) {
    for (group, priority) in [
        (Group::PushRelays, Priority::Relay),
        (Group::PushViewers, Priority::Viewer),
    ] {
        for renditions in scope.subscribers.list_selections(group) {
            let connections = scope.subscribers.get_connections(group, renditions);
            let message = LiveMessage::Waiting(scope.channel);
            (scope.context.outbox).broadcast(connections, message, priority);
        }
    }
}

/// An honest peer that was delayed sends old parts too, so they prove nothing against it.
fn count_expired(scope: &mut Scope) -> Result<(), Rejection> {
    scope.context.stats.expired_total += 1;
    Ok(())
}

fn get_next_review_time(now: Instant) -> Instant {
    let interval = REVIEW_INTERVAL.as_micros() as u64;
    Instant::from_micros((now.as_micros() / interval + 1) * interval)
}
