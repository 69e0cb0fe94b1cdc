//! A channel that this relay carries: it verifies each header and part, holds it, and forwards it at once.

mod challenges;
mod fanout;
mod health;
mod publishers;
mod rates;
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
use gust_wire::schedule::{Arrival, Demand, Want};
use gust_wire::{ConnectionId, IngestMessage, Instant, LiveMessage, Priority, Start};

use super::load::Usage;
use super::scope::Scope;
use super::subscribers::{Group, Peer};
use crate::Budgets;
use challenges::Challenges;
use fanout::Fanout;
use health::Health;
use publishers::Publishers;
pub(super) use rates::Rates;
use topology::{FeedStatus, Topology};
use upstreams::Upstreams;
use window::{Insertion, Lookup, REQUEST_LIFETIME, Window};

/// Period of eviction, rate measurement and the review of upstreams. All feeds share its phase, so
/// the relay wakes once for them.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A feed outlives its last subscriber by this long, to bridge a viewer's change of mode or relay.
/// So does a rendition, and payloads outlive the last request by half as long.
const LINGER_DURATION: Duration = Duration::from_secs(2);
/// Time for a publisher to start and for its rate to be measured.
const START_DURATION: Duration = Duration::from_secs(3);
/// Time for a part to reach the push home and be announced, after the publisher's header. Each rank
/// waits a sixth longer, so that one copy usually serves all homes.
const PUBLISHER_DELAY: Duration = Duration::from_millis(300);
/// Time after which a home asks the publisher, however many other homes announce the part. A source
/// that is sending a backlog gets up to three times as long.
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(700);
/// Segments by which a recovering relay may trail the newest keyframe before it skips there.
const MAX_BACKLOG_SEQUENCES: u64 = 2;
/// Segments that a publisher needs to notice a missing receipt and dial a substitute.
const TAKEOVER_SEGMENT_COUNT: u64 = 3;
/// Consecutive requests to the publisher after which a home looks for the substitute that is pushed to.
const MAX_HOME_REQUEST_COUNT: u8 = 3;
/// A raid notice further than this from the head is a replay.
const MAX_NOTICE_DISTANCE: u64 = 10;
/// How long a raid's target is carried for viewers that have not arrived.
const WARM_DURATION: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct Feed {
    verifier: ChannelVerifier,
    window: Window,
    rates: Rates,
    health: Health,
    topology: Topology,
    upstreams: Upstreams,
    publishers: Publishers,
    challenges: Challenges,
    fanout: Fanout,
    /// The revocation floor that the state above reflects.
    floor: u64,
    /// Sequence of the newest forwarded raid notice.
    raid_sequence: Option<u64>,
    /// Viewers that a raid notice announced, and when they should have arrived.
    expected_viewers: Option<(usize, Instant)>,
    /// Since when payloads are fetched. Without it, the feed only passes headers on.
    fetching_since: Option<Instant>,
    /// When an upstream last delivered a missing part.
    delivered_at: Instant,
    /// Earlier parts were skipped after an outage.
    push_start: Position,
    /// When a part last arrived long after its header.
    delayed_at: Instant,
    /// When a missing part is next due.
    fetch_deadline: Option<Instant>,
    created_at: Instant,
    review_at: Instant,
    /// When the feed, its payloads and all its renditions were last needed.
    needed_at: Instant,
    payloads_needed_at: Instant,
    renditions_needed_at: Instant,
}

impl Feed {
    pub fn new(now: Instant, channel: ChannelId, floor: u64) -> Self {
        Self {
            verifier: ChannelVerifier::new(channel),
            window: Window::default(),
            rates: Rates::ASSUMED,
            health: Health::default(),
            topology: Topology::default(),
            upstreams: Upstreams::default(),
            publishers: Publishers::default(),
            challenges: Challenges::default(),
            fanout: Fanout::default(),
            floor,
            raid_sequence: None,
            expected_viewers: None,
            fetching_since: None,
            delivered_at: Instant::default(),
            push_start: Position::default(),
            delayed_at: Instant::default(),
            fetch_deadline: None,
            created_at: now,
            review_at: get_next_review_time(now),
            needed_at: now,
            payloads_needed_at: now,
            renditions_needed_at: Instant::default(),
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

    /// Returns whether parts arrive, or would if the channel were live.
    pub fn is_attached(&self) -> bool {
        self.upstream_count() > 0 || self.has_publisher()
    }

    pub fn is_fetching(&self) -> bool {
        self.fetching_since.is_some()
    }

    pub fn is_expecting_viewers(&self) -> bool {
        self.expected_viewers.is_some()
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

    /// Returns the highest header whose part the relay holds or can fetch.
    pub fn get_offered_head(&self) -> Option<&VerifiedHeader> {
        let announced = self
            .fanout
            .announced()
            .and_then(|position| self.window.get(position));
        announced.map(|slot| slot.header()).or(self.latest())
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
            self.fetch_deadline,
            search_deadline,
            self.challenges.poll_timeout(),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.review_at, Instant::min)
    }

    /// Runs the timers, and returns whether the feed is still in use.
    pub fn handle_timeout(&mut self, scope: &mut Scope) -> bool {
        let now = scope.now;
        if now >= self.review_at {
            self.review_at = get_next_review_time(now);
            self.expected_viewers
                .take_if(|(_, deadline)| now >= *deadline);
            self.rates.measure_window(&self.window);
            self.evict_slots(scope);
            if self.is_needed(scope) {
                self.needed_at = now;
            } else if now - self.needed_at >= LINGER_DURATION {
                self.leave_swarm(scope);
                self.send_challenges(scope);
                return !self.publishers.is_empty();
            }
            self.review_fetching(scope);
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
                self.upstreams
                    .record_acceptance(sender, head.is_some(), oldest_sequence);
                // An upstream that only accepts subscriptions must not hide that the feed is silent.
                let advanced_at = self.head().map(|_| self.health.advanced_at);
                let result = head.map_or(Ok(()), |head| self.handle_header(scope, sender, head));
                self.health.advanced_at = advanced_at.unwrap_or(self.health.advanced_at);
                result?;
            }
            LiveMessage::Referral { .. } => {
                if let Some(upstream) = self.upstreams.find(sender) {
                    self.topology.record_refusal(scope, upstream.relay.id());
                }
                self.replace_upstream(scope, sender);
            }
            LiveMessage::Unavailable {
                position,
                oldest: Some(oldest),
                ..
            } if oldest > position => self.upstreams.record_unavailable(sender, oldest),
            LiveMessage::Cancel(range) => self.fanout.cancel_requests(scope, sender, range),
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

    /// Accepts a publisher's link, and returns another one that had to make room for it.
    pub fn add_publisher(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
    ) -> Option<ConnectionId> {
        let (evicted, channel) = (self.publishers.insert(connection), scope.channel);
        scope.context.archive.add_publisher(channel, connection);
        let heads = [
            self.head().map(VerifiedHeader::to_signed),
            scope.context.get_stored_head(channel),
        ];
        let head = heads.into_iter().flatten().max_by_key(|head| head.position);
        scope.send_control(connection, IngestMessage::Accepted { channel, head });
        self.fetch_payloads(scope, None);
        self.attach_upstreams(scope);
        evicted
    }

    pub fn remove_publisher(&mut self, connection: ConnectionId) {
        self.publishers.remove(connection);
    }

    /// Sends the parts with which a push subscription starts.
    pub fn start_push(&mut self, scope: &mut Scope, peer: Peer, start: Start) {
        let first = self
            .fanout
            .send_backlog(scope, &mut self.window, peer, start);
        self.fetch_payloads(scope, first);
    }

    pub fn serve_request(
        &mut self,
        scope: &mut Scope,
        peer: Peer,
        positions: RangeInclusive<Position>,
    ) {
        let first = self
            .fanout
            .serve_request(scope, &mut self.window, peer, positions);
        if scope.subscribers.receives_media(peer.connection) {
            self.fetch_payloads(scope, Some(first));
        }
    }

    /// Starts or prolongs the fetching of payloads, from `start` if it is given.
    pub fn fetch_payloads(&mut self, scope: &mut Scope, start: Option<Position>) {
        self.payloads_needed_at = scope.now;
        self.update_renditions(scope);
        if self.fetching_since.is_none() {
            self.fetching_since = Some(scope.now);
            self.window.skip_held_headers();
        }
        if let Some(start) = start {
            self.window.request_start(start);
        }
        self.fetch_missing_parts(scope);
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
        let is_lingering =
            scope.now - self.renditions_needed_at < LINGER_DURATION && self.topology.is_started();
        let renditions = if is_lingering {
            current.union(used)
        } else {
            used
        };
        if renditions == used {
            self.renditions_needed_at = scope.now;
        }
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
        for connection in self.upstreams.subscribe_established(scope, is_cold) {
            if self.upstreams.list_challengeable().contains(&connection) {
                self.challenges.resend_roots(scope, connection);
            }
        }
    }

    /// Replaces an upstream that refused, or whose link ended.
    pub fn replace_upstream(&mut self, scope: &mut Scope, connection: ConnectionId) {
        if self.upstreams.find(connection).is_some() {
            self.topology
                .remove_upstream(scope, &mut self.upstreams, connection);
            self.attach_upstreams(scope);
            self.fetch_missing_parts(scope);
        }
    }

    /// Unsubscribes, and empties the window, whose head would be stale for the next subscriber.
    pub fn leave_swarm(&mut self, scope: &mut Scope) {
        if self.is_attached() {
            (self.window, self.fanout, self.fetching_since) = Default::default();
        }
        for connection in Vec::from_iter(self.upstreams.iter().map(|upstream| upstream.connection))
        {
            self.upstreams.remove(scope, connection);
        }
        (self.topology, self.upstreams, self.fetch_deadline) = Default::default();
        self.window.set_renditions(RenditionSet::ALL);
    }

    /// Applies the current revocation floor.
    pub fn update_floor(&mut self, scope: &Scope) {
        let floor = scope.context.control.records().floor(scope.channel);
        if std::mem::replace(&mut self.floor, floor) != floor {
            self.window.remove_revoked(floor);
            self.publishers.remove_revoked(floor);
            self.health.reset(scope.now);
            (self.raid_sequence, self.push_start) = (None, Position::default());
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
        if Some(notice.sequence) <= self.raid_sequence {
            return Ok(false);
        }
        notice.verify(scope.channel)?;
        notice
            .delegation
            .check_network(scope.context.control.network_id())?;
        if notice.serial() < self.floor {
            return Err(Rejection::Revoked);
        }
        if self.head().is_none_or(|head| {
            head.position.sequence.abs_diff(notice.sequence) > MAX_NOTICE_DISTANCE
        }) {
            return Err(Rejection::Replayed);
        }
        self.raid_sequence = Some(notice.sequence);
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

    /// Starts fetching the channel for `viewer_count` viewers that are on their way.
    pub fn expect_viewers(&mut self, scope: &mut Scope, viewer_count: usize) {
        self.expected_viewers = Some((viewer_count, scope.now + WARM_DURATION));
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
        let Some(index) = self.accept_header(scope, sender, &header)? else {
            return Ok(());
        };
        if self.window.slot(index).has_renditions(RenditionSet::ALL) {
            self.publishers
                .acknowledge_part(scope, header.position, Some(sender));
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
        let Some(index) = self.accept_header(scope, sender, &header)? else {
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
            self.store_part(scope, &part);
        } else {
            scope.context.stats.duplicate_bytes_total += u64::from(length);
            if part.renditions() == RenditionSet::ALL {
                self.publishers
                    .acknowledge_part(scope, header.position, Some(sender));
            }
        }
        if let Some(announced_at) = offered_at.filter(|_| self.upstreams.find(sender).is_some()) {
            let is_new = insertion != Insertion::Duplicate;
            let arrival = Arrival {
                position: header.position,
                next_position: header.next_position(),
                announced_at,
                length,
                duration: self.compute_duration(length),
                is_new,
            };
            self.upstreams.record_part(scope, sender, &arrival);
            self.delivered_at = if is_new { scope.now } else { self.delivered_at };
        }
        self.evict_slots(scope);
        self.fetch_missing_parts(scope);
        Ok(())
    }

    /// Returns the index of the header's slot, or `None` if a rival holds its position.
    fn accept_header(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        header: &VerifiedHeader,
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
        if is_head {
            self.health
                .record_head(scope.context.now, previous_head.as_ref(), header);
            self.skip_to_edge(scope);
        }
        if self.upstreams.find(sender).is_some() {
            let offered_at = self.window.record_offer(scope.now, index);
            self.upstreams
                .record_header(scope.now, sender, header.position, offered_at);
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

    /// Saves a complete part on a root, and acknowledges it to every publisher, whoever supplied it.
    fn store_part(&mut self, scope: &mut Scope, part: &VerifiedPart) {
        if self.publishers.is_empty() || part.renditions() != RenditionSet::ALL {
            return;
        }
        if self.is_root(scope) {
            let (archive, mut context) = scope.context.borrow_archive();
            archive.handle_live_part(&mut context, part);
        }
        self.publishers
            .acknowledge_part(scope, part.header.position, None);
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
        if is_pushing == Some(true) && self.upstreams.source().is_some() {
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
        self.fetch_payloads(scope, Some(start));
        self.attach_upstreams(scope);
        self.challenges.requeue_unanswered(scope.now);
        self.send_challenges(scope);
    }

    /// Assigns every missing part to an upstream, or to the publisher if none supplies it in time.
    fn fetch_missing_parts(&mut self, scope: &mut Scope) {
        (self.fetch_deadline, self.health.awaited_since) = (None, None);
        let Some(fetching_since) = self.fetching_since else {
            return;
        };
        if scope.context.budgets.is_retry_exhausted(scope.now) {
            // The relay gives up what no player needs. The archive repairs itself.
            self.window.skip_before(
                self.window
                    .keyframe()
                    .max(self.window.resume_position())
                    .unwrap_or_default(),
            );
        }
        let (mut wants, mut previous_index) = (Vec::new(), None);
        for index in self.window.find_unsettled() {
            let Some(positions) = self.window.find_missing(index) else {
                continue;
            };
            self.request_from_publisher(scope, index, positions.clone());
            let slot = self.window.slot(index);
            let first = self.upstreams.get_oldest_position().max(*positions.start());
            let Some(announced_at) = slot.offered_at.filter(|_| first <= *positions.end()) else {
                continue;
            };
            if slot.part().is_none() && !self.has_publisher() {
                let busy_until = self.delivered_at.min(announced_at + EXCHANGE_TIMEOUT * 2);
                self.health
                    .awaited_since
                    .get_or_insert(announced_at.max(fetching_since).max(busy_until));
            }
            let length = slot.header().measure_payload(self.window.renditions());
            wants.push(Want {
                positions: first..=*positions.end(),
                announced_at,
                length,
                duration: self.compute_duration(length),
                is_adjacent: previous_index.is_some_and(|previous| previous + 1 == index),
            });
            previous_index = Some(index).filter(|_| slot.part().is_none());
        }
        if wants.is_empty() && self.upstreams.source().is_none() && !self.can_choose_source(scope) {
            return self.upstreams.cancel_assignments(scope);
        }
        let announced_at = wants.first().map_or(scope.now, |want| want.announced_at);
        let demand = Demand {
            wants: &wants,
            frontier: self.window.resume_position(),
            edge: self.head().map(|head| head.next_position()),
            excused_until: scope.context.budgets.extend_deadline(announced_at),
        };
        let deadline = self.upstreams.assign_parts(scope, &demand);
        self.fetch_deadline = self.fetch_deadline.into_iter().chain(deadline).min();
    }

    fn request_from_publisher(
        &mut self,
        scope: &mut Scope,
        index: usize,
        positions: RangeInclusive<Position>,
    ) {
        let slot = self.window.slot(index);
        // The publisher offers old segments to the archive by itself.
        let supplier = self
            .publishers
            .find_supplier(*positions.end())
            .filter(|_| !self.is_skipped(scope, slot.header()));
        let Some((connection, is_pushing)) = supplier else {
            return;
        };
        let rank = scope.placement.own_rank().min(HOME_COUNT) as u32;
        let deadline = match (slot.requested_at, slot.offered_at) {
            (Some(requested_at), _) => requested_at + REQUEST_LIFETIME,
            (None, Some(_)) => (self.delivered_at + PUBLISHER_DELAY).clamp(
                slot.seen_at + EXCHANGE_TIMEOUT,
                slot.seen_at + EXCHANGE_TIMEOUT * 3,
            ),
            (None, None) if is_pushing => slot.seen_at,
            (None, None) => slot.seen_at + PUBLISHER_DELAY + PUBLISHER_DELAY * rank / 6,
        };
        let mut deadline = scope.context.budgets.extend_deadline(deadline);
        if deadline <= scope.now {
            deadline = scope.now + REQUEST_LIFETIME;
            self.window.record_request(scope.now, index);
            self.publishers.request_parts(scope, connection, positions);
            // A failed source may now take the part from this relay, and would send it back.
            if self.window.slot(index).offered_at.is_none()
                && scope.now - self.delivered_at >= PUBLISHER_DELAY
            {
                self.upstreams.cancel_assignments(scope);
            }
        }
        self.fetch_deadline = Some(self.fetch_deadline.unwrap_or(deadline).min(deadline));
    }

    /// Most standbys never become a source, so headers alone are fetched for them.
    fn review_fetching(&mut self, scope: &mut Scope) {
        self.fanout.remove_finished_requests(scope, &self.window);
        let push_count = scope.subscribers.group_size(Group::PushViewers)
            + scope.subscribers.group_size(Group::PushRelays);
        if push_count > 0 || self.is_root(scope) || self.is_expecting_viewers() {
            self.fetch_payloads(scope, None);
        } else if scope.now - self.payloads_needed_at >= LINGER_DURATION / 2
            && !self.fanout.has_waiting_requests()
        {
            self.fetching_since = None;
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
    }

    /// A root waits for an announcement, since its peers may be about to take parts from it.
    fn can_choose_source(&self, scope: &Scope) -> bool {
        self.is_fetching() && self.publishers.is_empty() && !self.is_root(scope)
    }

    fn get_fetched_rate(&self) -> u64 {
        self.rates.get_rate(self.window.renditions())
    }

    /// Returns how long `length` bytes last at the fetched rate.
    fn compute_duration(&self, length: u32) -> Duration {
        Duration::from_millis((u64::from(length) * 1000 / self.get_fetched_rate().max(1)).min(1000))
    }

    fn get_status(&self, scope: &Scope) -> FeedStatus {
        FeedStatus {
            is_root: self.is_root(scope),
            has_ended: self.latest().is_some_and(|latest| latest.flags.is_end),
            head: self.head().map(|head| head.position).unwrap_or_default(),
            bytes_per_second: self.get_fetched_rate(),
            expected_viewer_count: self.expected_viewers.map_or(0, |(count, _)| count),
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
