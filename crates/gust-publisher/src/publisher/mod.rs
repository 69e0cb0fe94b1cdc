//! The publisher's state machine.

mod broadcast;
mod claims;
mod confirmation;
mod contacts;
mod copy_target;
mod fencing;
mod head_answers;
mod holder_records;
mod homes;
mod known_broadcasts;
mod lease_quorum;
mod open_record;
mod output;
mod probe;
mod profile;
mod receive;
mod registration;
mod release_gate;
mod replication;
mod segmenter;
mod show_log;
mod spool;
mod spreading;
mod startup;
mod takeover;
mod thumbnail;

use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    ChannelControl, ChannelId, HOME_COUNT, Link, SAVED_DOMAIN_COUNT, SessionKey, SignedHeader,
    count_domains,
};
use gust_wire::{
    Command, Contact, IngestMessage, Input, Instant, LocalHealth, Node, Now, Priority, RetryBudget,
    SilentRelays, Transport, compute_min_shard_count,
};

use self::broadcast::Broadcast;
use self::confirmation::HeldAcknowledgements;
use self::fencing::Fencing;
use self::homes::{Homes, LinkFailure};
use self::known_broadcasts::KnownBroadcasts;
use self::output::Output;
use self::probe::Prober;
use self::profile::ProfileSender;
use self::registration::Registration;
use self::release_gate::ReleaseGate;
use self::replication::ReplicationQueue;
use self::segmenter::Segmenter;
use self::spool::{SPREAD_TIMEOUT, Spool};
use self::spreading::Spreading;
use self::startup::Startup;
use self::thumbnail::ThumbnailSender;
use crate::clock::BroadcastClock;
use crate::discovery::{Discovery, LONG_QUERY_LENGTH};
use crate::keys::KeyRing;
use crate::{
    Chunk, ChunkError, DiskRequest, DiskResponse, PublishError, PublisherConfig, PublisherEvent,
    PublisherPhase, PublisherState, PublisherStatus, PublisherWarning, StoredState,
};

/// Resolution of the timers for links, offers and probes. Signing has exact deadlines.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The streamer is told after this long without a responsive home.
const OUTAGE_WARNING_DELAY: Duration = Duration::from_secs(3);
/// Time after the end marker or the latest receipt in which saved segments may still gain copies
/// that they do not require.
const FINAL_COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// Connections that a publisher opens each second at most, whatever fails. They are a third of the
/// messages that it sends when healthy.
const RETRY_RATE: u64 = 10;
/// Further connections for one rejoin: the lookups, and a walk along the known storage order.
const RETRY_BURST: u64 = 2 * LONG_QUERY_LENGTH as u64;
/// Refusals that show that the network, not only some operators, excludes the channel.
const MAX_DENIAL_COUNT: usize = 2 * HOME_COUNT;
/// Time beyond the connect timeout in which a start that relays refuse tries the remaining ranks.
const CARRIER_SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug)]
enum Phase {
    Starting(Startup),
    Live(Broadcast),
    /// The end marker is signed, or the key has expired. `result` is reported once the spool is saved.
    Saving {
        /// `None` after a suspend or the key's expiry, when freshness can no longer be proven.
        clock: Option<BroadcastClock>,
        ended_at: Instant,
        result: Result<(), PublishError>,
    },
    Stopped,
}

/// Signs a stream, delivers it to the channel's homes and collects their receipts.
///
/// After each call that takes `&mut self`, drain [`Node::poll_command`],
/// [`Self::poll_disk_request`] and [`Self::poll_event`].
#[derive(Debug)]
pub struct Publisher {
    phase: Phase,
    control: ChannelControl,
    keys: KeyRing,
    state: PublisherState,
    /// The newest header that this publisher signed.
    head: Option<SignedHeader>,
    /// The newest part that an earlier run left in the spool.
    recovered_head: Option<Link>,
    gate: ReleaseGate,
    fencing: Fencing,
    /// The headers that were signed while `gate` was closed.
    withheld_headers: Vec<SignedHeader>,
    /// Another encoder has taken over since `head` was signed.
    has_yielded: bool,
    known_broadcasts: KnownBroadcasts,
    segmenter: Segmenter,
    discovery: Discovery,
    homes: Homes,
    /// Present until the storage order is confirmed.
    held_acknowledgements: Option<HeldAcknowledgements>,
    queue: ReplicationQueue,
    spool: Spool,
    spreading: Spreading,
    prober: Prober,
    profile: ProfileSender,
    thumbnail: ThumbnailSender,
    registration: Registration,
    retries: RetryBudget,
    health: LocalHealth,
    silent_relays: SilentRelays,
    output: Output,
    rng: Rng,
    /// The clocks at the previous call, to detect a pause or suspend.
    last_call: Now,
    next_tick_at: Instant,
    next_part_at: Option<Instant>,
    /// When to give up, until the first home accepts.
    connect_deadline: Option<Instant>,
    /// When to report an outage, unless it is already reported.
    outage_warning_at: Option<Instant>,
    /// The highest key serial whose foreign header was reported.
    reported_foreign_serial: Option<u64>,
    published_bytes: u64,
    is_input_delayed: bool,
}

impl Publisher {
    /// Starts a publisher. Session keys derive from `seed`, which must be secret and new for each
    /// run.
    pub fn new(now: Now, config: PublisherConfig, stored: StoredState, seed: [u8; 32]) -> Self {
        let channel = config.credentials.channel();
        let rng_seed = blake3::derive_key("gust publisher relay choice", &seed);
        let mut rng = Rng::with_seed(u64::from_le_bytes(rng_seed.as_chunks().0[0]));
        let mut output = Output::default();
        let spool = Spool::new(now.instant, &config, &stored, rng.fork(), &mut output);
        let registration = Registration::new(&config, &stored, &seed, now.unix_ms);
        let fencing = Fencing::new(now, config.credentials.to_statement_key(), &stored, &seed);
        let StoredState {
            mut state,
            segments,
            ..
        } = stored;
        let spooled_sequences = segments
            .iter()
            .map(|segment| segment.last.position.sequence);
        state.high_water_sequence = spooled_sequences.fold(state.high_water_sequence, u64::max);
        let statement_key = config.credentials.to_statement_key();
        let mut network = config.network;
        let bootstrap_count = network.bootstrap.len();
        let min_relay_count = state.relays.len().max(bootstrap_count.min(HOME_COUNT));
        let mut known_relays = state.relays.iter().cloned();
        network
            .bootstrap
            .extend(known_relays.by_ref().take(HOME_COUNT));
        let discovery = Discovery::new(channel, &network, rng.fork())
            .with_fallback(known_relays.collect())
            .with_further_seeds(config.further_seeds);
        let mut publisher = Self {
            phase: Phase::Starting(Startup::new(now.instant)),
            control: ChannelControl::new(channel).with_network(network.id()),
            spreading: Spreading::new(statement_key.clone()),
            keys: KeyRing::new(
                config.credentials,
                network.id(),
                config.key_lifetime,
                state.key_serial,
                seed,
            ),
            registration,
            state,
            head: None,
            recovered_head: segments
                .iter()
                .map(|segment| segment.last)
                .max_by_key(|last| last.position),
            gate: ReleaseGate::new(),
            fencing,
            withheld_headers: Vec::new(),
            has_yielded: false,
            known_broadcasts: KnownBroadcasts::new(channel, network.id()),
            segmenter: Segmenter::new(now.instant),
            discovery,
            homes: Homes::new(statement_key, config.uses_wide_storage, rng.fork()),
            held_acknowledgements: Some(HeldAcknowledgements::default()),
            queue: ReplicationQueue::default(),
            profile: ProfileSender::new(config.profile),
            thumbnail: ThumbnailSender::default(),
            retries: RetryBudget::new(RETRY_RATE, RETRY_BURST),
            health: LocalHealth::default(),
            silent_relays: SilentRelays::default(),
            spool,
            prober: Prober::new(channel, rng.fork()),
            output,
            rng,
            last_call: now,
            next_tick_at: now.instant,
            next_part_at: None,
            connect_deadline: config.connect_timeout.map(|timeout| now.instant + timeout),
            outage_warning_at: Some(now.instant + OUTAGE_WARNING_DELAY),
            reported_foreign_serial: None,
            published_bytes: 0,
            is_input_delayed: false,
        };
        (publisher.homes).set_min_relay_count(min_relay_count, bootstrap_count);
        publisher.handle_timeout(now);
        publisher
    }

    /// Queues a chunk, and signs it at once if it can.
    pub fn push_chunk(&mut self, now: Now, chunk: Chunk) -> Result<(), ChunkError> {
        self.segmenter.push_chunk(now.instant, chunk)?;
        self.handle_timeout(now);
        Ok(())
    }

    /// Returns whether [`Self::push_chunk`] has room for a chunk of any size.
    pub fn is_accepting_input(&self) -> bool {
        self.segmenter.has_room()
    }

    /// Signs the queued input and the end marker, and stops once everything is saved, spread and registered.
    pub fn finish(&mut self, now: Now) {
        self.segmenter.finish_input();
        self.handle_timeout(now);
    }

    /// Moves to a new session key at the next segment. Without the identity key it does nothing.
    pub fn rotate_key(&mut self, now: Now) {
        self.keys.request_rotation();
        self.handle_timeout(now);
    }

    /// Replaces the picture that directories show with the JPEG file `image`, from the next segment on.
    pub fn set_thumbnail(&mut self, image: bytes::Bytes) -> Result<(), gust_log::Rejection> {
        gust_log::Thumbnail::check_image(&image)?;
        self.thumbnail.set_image(image);
        Ok(())
    }

    /// Returns the channel.
    pub fn channel(&self) -> ChannelId {
        self.control.channel()
    }

    /// Returns the name and title that the network has.
    pub fn profile(&self) -> gust_log::ChannelProfile {
        self.control.profile()
    }

    /// Returns the key of the newest signed part.
    pub fn session_key(&self) -> Option<&SessionKey> {
        self.keys.current_key()
    }

    /// Returns the browser addresses of the known relays, for a share link.
    pub fn list_browser_contacts(&self) -> Vec<Contact> {
        let directory = &self.discovery.directory;
        let relays = directory.sample().iter().chain(directory.order());
        let mut contacts: Vec<_> = relays
            .filter_map(|relay| Contact::from_advertisement(relay, Transport::WebTransport))
            .collect();
        contacts.sort_by_key(|contact| contact.id);
        contacts.dedup();
        contacts
    }

    /// Returns whether the broadcast of the saved `sequence` is registered, so that every read quorum finds it.
    pub fn is_registered(&self, sequence: u64) -> bool {
        self.registration.is_sequence_registered(sequence)
    }

    /// Returns a snapshot for status displays.
    pub fn status(&self) -> PublisherStatus {
        PublisherStatus {
            phase: self.get_phase(),
            has_other_encoder: matches!(&self.phase, Phase::Starting(startup) if startup.has_other_encoder()),
            head: self.head.as_ref().map(|head| head.position),
            saved_through: self.spool.saved_through(),
            unsaved_segment_count: self.spool.unsaved_count(),
            abandoned_segment_count: self.spool.lost_count(),
            spool_bytes: self.spool.byte_count(),
            published_bytes: self.published_bytes,
            queued_bytes: self.segmenter.queued_bytes() as u64,
            home_count: self.homes.iter_responsive(self.last_call.instant).count(),
            key_last_sequence: self
                .session_key()
                .map(|key| key.delegation.last_sequence)
                .or(self.keys.final_sequence()),
        }
    }

    fn get_phase(&self) -> PublisherPhase {
        match self.phase {
            Phase::Starting(_) => PublisherPhase::Starting,
            Phase::Live(_) => PublisherPhase::Live,
            Phase::Saving { .. } => PublisherPhase::Saving,
            Phase::Stopped => PublisherPhase::Stopped,
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<PublisherEvent> {
        self.output.events.pop_front()
    }

    /// Returns the next disk request.
    pub fn poll_disk_request(&mut self) -> Option<DiskRequest> {
        self.output.disk_requests.pop_front()
    }

    /// Returns whether a part awaits [`Self::poll_disk_request`].
    pub fn has_unspooled_part(&self) -> bool {
        (self.output.disk_requests.iter())
            .any(|request| matches!(request, DiskRequest::AppendPart(_)))
    }

    /// Processes the answer to a disk request.
    pub fn handle_disk_response(&mut self, now: Now, response: DiskResponse) {
        self.run_step(now, |publisher| {
            let order = publisher.discovery.directory.order();
            publisher.spreading.handle_disk_response(
                now.instant,
                &response,
                order,
                &publisher.silent_relays,
                publisher.spool.indexes(),
            );
            publisher
                .spool
                .handle_disk_response(now.instant, response, &mut publisher.output)
        });
    }

    /// Runs `handle_input`, then everything that is due.
    fn run_step(&mut self, now: Now, handle_input: impl FnOnce(&mut Self)) {
        if matches!(self.phase, Phase::Stopped) {
            return;
        }
        self.detect_interruption(now);
        handle_input(self);
        if let Err(error) = self.advance_state(now) {
            self.stop_publishing(now.instant, Err(error));
        }
    }

    fn advance_state(&mut self, now: Now) -> Result<(), PublishError> {
        self.keys.check_floor(self.control.floor())?;
        self.advance_gate(now.instant);
        if now.instant >= self.next_tick_at {
            self.next_tick_at = now.instant + TICK_INTERVAL;
            self.handle_tick(now.instant);
            self.maintain_fencing(now);
            self.release_acknowledgements(now);
            self.check_reachability(now.instant)?;
            self.check_standby_key(now.instant);
        }
        self.next_part_at = None;
        self.try_start_broadcast(now);
        self.send_lease_requests(now.instant);
        self.send_parts(now.instant);
        self.sign_parts(now.instant)?;
        let budget = matches!(self.phase, Phase::Live(_)).then(|| self.queue.budget_mut());
        (self.spool).send_uploads(now.instant, budget, &mut self.output);
        self.advance_registration(now.instant);
        if let Some(result) = self.compute_final_result(now.instant)
            && self.registration.finish_show(now.instant, &mut self.output)
        {
            let result = result.and(self.confirm_show(now.instant));
            self.stop_publishing(now.instant, result);
        }
        Ok(())
    }

    fn advance_registration(&mut self, now: Instant) {
        let order = self.discovery.directory.order();
        (self.registration).advance_rounds(now, &self.homes, order, &mut self.output);
        if !self.registration.is_stored(&self.state) {
            self.write_state();
        }
    }

    fn write_state(&mut self) {
        self.state.unsettled_broadcasts = self.registration.take_unsettled();
        (self.output).request_disk(DiskRequest::WriteState(self.state.clone()));
    }

    fn handle_tick(&mut self, now: Instant) {
        self.homes.set_phase(self.get_phase());
        if let Some(clock) = self.find_clock() {
            self.registration.set_clock(clock);
            (self.spool).set_time(clock.to_unix_ms(now), self.last_call.unix_ms);
        }
        self.count_waiting_receipts(now, None);
        self.request_omitted_leases(now);
        if let Phase::Saving { ended_at, .. } = self.phase {
            // A segment that cannot be saved must not hold up the shards of the others.
            if self.spool.unsaved_count() == self.spool.count_undecided()
                || now - ended_at.max(self.spool.last_receipt_at()) >= FINAL_COPY_TIMEOUT
            {
                self.spreading.end_broadcast();
            }
        }
        let order = self.discovery.directory.order();
        let other_homes = match &mut self.phase {
            Phase::Starting(startup) => {
                let record = self.known_broadcasts.find_open(self.control.floor());
                startup.set_open_record(now, record, order);
                startup.get_other_homes()
            }
            _ => &[],
        };
        let other_homes = [other_homes, self.spool.get_awaited_holders()].concat();
        if self.registration.has_had_quorum() {
            self.homes.set_min_relay_count(0, 0);
        }
        (self.homes).set_backlog(self.spool.describe_backlog());
        let has_enough_relays = (self.homes).maintain_links(
            now,
            order,
            &other_homes,
            &mut self.retries,
            &mut self.output,
        );
        self.spool.set_redundancy(self.homes.redundancy());
        // While no known relay answers, more relays would not either. At a start, one has just answered a lookup.
        let needs_relays = !has_enough_relays
            && !self.queue.is_saturated()
            && (order.len() < LONG_QUERY_LENGTH
                || matches!(self.phase, Phase::Starting(_))
                || self.homes.iter_responsive(now).next().is_some()
                || (self.homes.iter_failures()).any(|failure| failure == LinkFailure::NotAdmitted));
        let needs_relays = needs_relays
            || self.spreading.needs_candidates() && self.discovery.is_order_truncated()
            || self.spool.needs_whole_order() && !self.discovery.is_order_whole()
            || self.spreading.needs_current_order() && order.len() >= LONG_QUERY_LENGTH;
        if needs_relays {
            let responsive = self.homes.iter_responsive(now).map(|home| &home.relay);
            self.discovery.select_responder(responsive);
        }
        let record_request = (self.needs_records()).then(|| self.known_broadcasts.create_request());
        self.discovery.set_record_request(record_request);
        let (channel, outbox) = (self.channel(), &mut self.output.outbox);
        let try_acquire = || self.retries.try_acquire(now);
        self.discovery
            .maintain_lookups(now, needs_relays, try_acquire, outbox);
        match &mut self.phase {
            Phase::Starting(startup) => {
                // A start that takes long may lack clock samples.
                self.discovery
                    .request_records(now, &mut self.retries, outbox);
                startup.poll_heads(
                    now,
                    IngestMessage::Publish(channel),
                    &mut self.homes,
                    outbox,
                )
            }
            _ => self.run_probes(now),
        }
        self.profile
            .send_record(now, &self.homes, &mut self.output.outbox);
        if self.gate.is_open() && !self.queue.is_saturated() {
            (self.thumbnail).send_thumbnail(now, &self.homes, &mut self.output.outbox);
        }
        self.segmenter
            .set_coalescing(self.homes.needs_long_parts(now));
        self.spool.mark_skipped(now, self.queue.resumed_sequence());
        if self.discovery.is_confirmed() && self.gate.is_open() {
            let records = self.known_broadcasts.iter_records(self.control.floor());
            let order = self.discovery.directory.order();
            let has_left = |id| {
                !self.discovery.is_order_truncated()
                    && !self.homes.is_order_short()
                    && order.iter().all(|relay| relay.id() != id)
            };
            if self.discovery.is_order_whole() {
                self.spool.add_whole_order(order);
            }
            (self.spool).check_recovered(now, records, has_left, &self.homes, &mut self.output);
            if self.spool.check_spread_order(now, order) {
                self.registration.repeat_registrations(now);
            }
        }
        // A copy of the state directory that is still running shows a head above the mark within seconds.
        let mark = self
            .state
            .high_water_sequence
            .saturating_add(startup::MAX_SEQUENCE_LAG);
        if (!matches!(self.phase, Phase::Starting(_))
            || (self.find_clock()).is_some_and(|clock| clock.to_sequence(now) > mark))
            && let Some(findings) = self.spool.take_findings()
        {
            let (records, floor) = (self.known_broadcasts.to_set(), self.control.floor());
            (self.registration).merge_recovered(now, &findings, &records, floor);
        }
        if !self.spool.is_recovering() {
            self.state.possible_holders.clear();
        }
        let is_in_handover = self.queue.is_in_handover(now, &self.homes);
        self.spool
            .handle_tick(now, is_in_handover, &mut self.homes, &mut self.output);
        self.start_offers(now);
        self.spread_blocks(now);
        self.spool
            .evict_segments(now, &self.homes, &mut self.output);
    }

    /// Returns whether a decision depends on what other encoders have published.
    fn needs_records(&self) -> bool {
        matches!(self.phase, Phase::Starting(_)) || !self.gate.is_open()
    }

    /// A probe runs only while its failure could mean nothing but homes that withhold the stream.
    fn run_probes(&mut self, now: Instant) {
        let outbox = &mut self.output.outbox;
        if !matches!(self.phase, Phase::Live(_))
            || !self.gate.is_open()
            || self.segmenter.is_idle()
            || self.queue.is_saturated()
            || self.homes.is_cut_off(now)
            || self.homes.is_recovering(now)
            || self.health.is_late(now)
            || self.control.is_compromised()
        {
            return self.prober.suspend_probes(now, outbox);
        }
        let sample = self.discovery.directory.sample();
        if self
            .prober
            .handle_tick(now, sample, &self.homes, &mut self.retries, outbox)
        {
            self.homes.add_extra_homes(now, self.queue.primary());
        }
    }

    /// Runs the tick in this step, because the set of usable relays has changed.
    fn request_tick(&mut self, now: Instant) {
        self.next_tick_at = now;
    }

    fn check_reachability(&mut self, now: Instant) -> Result<(), PublishError> {
        if self.homes.iter_responsive(now).next().is_some() {
            self.connect_deadline = None;
            self.outage_warning_at = Some(now + OUTAGE_WARNING_DELAY);
            return Ok(());
        }
        let count_failures = |is_match: fn(&LinkFailure) -> bool| {
            self.homes.iter_failures().filter(is_match).count()
        };
        let denial_count = count_failures(|failure| *failure == LinkFailure::NotAdmitted);
        let is_busy = count_failures(|failure| matches!(failure, LinkFailure::Busy(_))) > 0
            || self.discovery.has_busy_relay() && self.discovery.directory.order().is_empty();
        self.connect_deadline.take_if(|_| is_busy);
        let is_overdue_by =
            |delay| (self.connect_deadline).is_some_and(|deadline| now >= deadline + delay);
        let is_expired = is_overdue_by(Duration::ZERO);
        let denial_limit = if is_expired {
            1
        } else {
            self.discovery
                .directory
                .order()
                .len()
                .clamp(1, MAX_DENIAL_COUNT)
        };
        if denial_count >= denial_limit
            && (is_overdue_by(CARRIER_SEARCH_TIMEOUT)
                || self
                    .homes
                    .is_denial_conclusive(self.discovery.is_order_truncated()))
        {
            return Err(PublishError::NotAdmitted);
        }
        if is_expired && denial_count == 0 {
            return Err(PublishError::Unreachable);
        }
        if self.connect_deadline.is_none()
            && self
                .outage_warning_at
                .take_if(|instant| now >= *instant)
                .is_some()
        {
            self.output.emit_warning(match is_busy {
                true => PublisherWarning::Busy,
                false => PublisherWarning::Unreachable,
            });
        }
        Ok(())
    }

    fn send_parts(&mut self, now: Instant) {
        if !self.gate.is_open() {
            return self.queue.withhold_parts(now);
        }
        let (is_late, outbox) = (self.health.is_late(now), &mut self.output.outbox);
        if let Some(relay) = self.queue.send_parts(now, is_late, &mut self.homes, outbox) {
            // Homes that drop parts may be hiding a revocation.
            self.discovery
                .request_records(now, &mut self.retries, outbox);
            self.output
                .emit_event(PublisherEvent::PushHomeChanged(relay));
        }
        // Relays drop the parts of which they hold a rival, and those are saved from the spool.
        if self.control.is_compromised() {
            self.queue.remove_sent();
        }
    }

    fn start_offers(&mut self, now: Instant) {
        let is_live = matches!(self.phase, Phase::Live(_));
        if !self.gate.is_open()
            || is_live && self.queue.is_saturated() && self.spool.can_defer_offers(now)
        {
            return;
        }
        let is_behind = is_live && self.queue.is_behind(now);
        let budget = is_live.then(|| self.queue.budget_mut());
        self.spool
            .start_offers(now, is_behind, budget, &self.homes, &mut self.output);
    }

    fn spread_blocks(&mut self, now: Instant) {
        let (spreading, output) = (&mut self.spreading, &mut self.output);
        spreading.add_statements(output.statements.drain(..));
        let order = self.discovery.directory.order();
        let min_shard_count = compute_min_shard_count(match self.discovery.is_order_truncated() {
            true => usize::MAX,
            false => order.len(),
        });
        spreading.retry_block(now, output);
        spreading.close_block(now, output);
        if !self.health.is_late(now) {
            spreading.finish_uploads(now, output);
        }
        spreading.finish_blocks(now, order, min_shard_count, output);
        spreading.ask_homes(now, order, &self.homes, output);
        // Only a publisher that reaches the network can tell that a holder is unavailable.
        let domains = self
            .homes
            .iter_responsive(now)
            .map(|home| home.relay.domain());
        if count_domains(domains) >= SAVED_DOMAIN_COUNT && !self.queue.is_behind(now) {
            spreading.start_uploads(now, order, &mut self.retries, output);
            let is_live = matches!(self.phase, Phase::Live(_));
            spreading.send_shards(now, is_live.then(|| self.queue.budget_mut()), output);
        }
        self.spool.advance_saved(now, spreading, output);
    }

    fn compute_final_result(&self, now: Instant) -> Option<Result<(), PublishError>> {
        let Phase::Saving {
            ended_at, result, ..
        } = self.phase
        else {
            return None;
        };
        let idle_duration = now - ended_at.max(self.spool.last_receipt_at());
        let is_waiting = (self.spool.count_unspread() > 0 || self.spool.needs_earlier_order())
            && now - ended_at.max(self.spool.progress_at()) < SPREAD_TIMEOUT
            || !self.spool.is_empty()
                && (idle_duration < FINAL_COPY_TIMEOUT
                    || self.spool.can_make_progress(
                        now,
                        self.discovery.directory.domain_count(),
                        &self.homes,
                    ));
        (!is_waiting).then(|| {
            match self.spool.unsaved_count() - self.spool.count_undecided()
                + self.spool.lost_count()
            {
                0 => result,
                segment_count => result.and(Err(PublishError::NotSaved { segment_count })),
            }
        })
    }

    /// Returns what an exit leaves unconfirmed, and warns of the segments that are not spread.
    fn confirm_show(&mut self, now: Instant) -> Result<(), PublishError> {
        let (kept_count, dropped_count) = (self.spool.count_unspread(), self.spool.dropped_count());
        let segment_count = kept_count + dropped_count;
        if segment_count > 0 {
            (self.output).emit_warning(PublisherWarning::NotSpread { segment_count });
            Err(PublishError::NotSpread {
                kept_count,
                dropped_count,
            })
        } else if self.spool.is_recovering() {
            Err(PublishError::NotClosed)
        } else if !self.registration.is_registered(now) {
            Err(PublishError::NotRegistered)
        } else {
            Ok(())
        }
    }

    fn close_connections(&mut self, now: Instant) {
        self.homes.close_links(now, &mut self.output.outbox);
        self.registration.close_connections(now, &mut self.output);
        self.fencing.close_connections(&mut self.output.outbox);
        self.spreading.close_uploads(&mut self.output);
        self.discovery.restart_search(now, &mut self.output.outbox);
        self.prober.suspend_probes(now, &mut self.output.outbox);
    }

    fn stop_publishing(&mut self, now: Instant, result: Result<(), PublishError>) {
        self.phase = Phase::Stopped;
        self.segmenter.finish_input();
        (self.spool).flush_indexes(now, &self.homes, &mut self.output);
        self.close_connections(now);
        // A run without a part has written no state, and may have uploaded the spread files again.
        let has_new_order = self.head.is_none() && self.state.broadcast.is_some() && result.is_ok();
        if has_new_order {
            self.state.relays = self.list_known_relays();
        }
        if has_new_order || !self.state.unsettled_broadcasts.is_empty() {
            self.write_state();
        }
        self.spool.close_files(now, &mut self.output);
        self.output.emit_event(PublisherEvent::Stopped(result));
    }
}

impl Node for Publisher {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.run_step(now, |publisher| {
            (publisher.silent_relays).record_input(now.instant, &publisher.health, &input);
            publisher.route_input(now, input)
        });
    }

    fn handle_timeout(&mut self, now: Now) {
        self.run_step(now, |_| {});
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [self.next_part_at, self.queue.poll_timeout()];
        let deadline = (deadlines.into_iter().flatten()).fold(self.next_tick_at, Instant::min);
        (!matches!(self.phase, Phase::Stopped)).then_some(deadline)
    }

    fn poll_command(&mut self) -> Option<Command> {
        let command = self.output.outbox.poll_command()?;
        self.silent_relays.record_command(&command);
        if matches!(command, Command::Send { priority, .. } if priority == Priority::Control) {
            self.queue.charge_message(self.last_call.instant);
        }
        Some(command)
    }
}
