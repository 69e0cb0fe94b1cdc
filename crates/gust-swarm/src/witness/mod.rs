//! Fork detection. See `docs/forks.md`.
//!
//! Every received header is compared with those in memory and on disk. Checkpoints and chain ends
//! also join a grow-only set, which each channel's witnesses merge: a header stays queued until the
//! next hop acknowledges it, so a partition, an outage and a restart are one case. A witness nearly
//! always holds the header already, so a contact asks it by reference before taking the header over.
//! While most homes are newly silent, or their substitutes too, the header is gossiped too.

mod environment;
mod fair_queue;
mod gossip;
mod history;
mod offers;
mod placement;
mod queries;
mod routes;
mod tips;

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelId, ConflictProof, ControlRecord, HOME_COUNT, Rejection, SignedHeader};
use gust_wire::{
    CHECKPOINT_INTERVAL, ChainEnds, ConnectionId, HeaderReference, Instant, LiveMessage,
    MAX_OFFER_LENGTH, OfferEntry, OfferedHeader, Priority, SUCCESSOR_TIMEOUT, is_anchor,
    is_checkpoint,
};
use rustc_hash::FxHashMap;

pub(crate) use environment::Environment;
use fair_queue::FairQueue;
use gossip::Gossip;
use history::{History, Ranks};
use placement::get_salt;
use queries::{EntryStatus, Origin};
use routes::{GOSSIP_RANK, RANK_COUNT, REPORTED_RANK_COUNT, Routes};
use tips::Tips;

const HOME_RANKS: Ranks = (1 << HOME_COUNT) - 1;
/// One in this many new headers is verified on arrival, which disconnects a peer that forges them.
const VERIFICATION_SAMPLE_PERIOD: u32 = 16;
/// For this long after a forgery every one is, or forgers could evict valid headers by reconnecting.
const FULL_VERIFICATION_DURATION: Duration = Duration::from_secs(10);
/// Operations charged for reading a stored segment of 250 KB and checking it.
const READ_COST: u64 = 10;
/// Tips, and the peers that may need them, are remembered for one to two such periods.
const TIP_LIFETIME: Duration = Duration::from_secs(60);

/// What fork detection reports to the relay.
#[derive(Debug)]
pub(crate) enum WitnessEvent {
    /// It found a conflict, and submitted the proof.
    Conflict,
    /// A header reached this relay as a witness. The channel's publishers may not know it.
    Witnessed(SignedHeader),
}

#[derive(Debug)]
pub(crate) struct Witness {
    history: History,
    /// The chains that this relay has received itself.
    chain_ends: FxHashMap<ChannelId, ChainEnds>,
    /// Comparisons, current offers and old offers, so that replays delay only their own kind.
    waiting: [FairQueue<Task>; 3],
    routes: Routes,
    gossip: Gossip,
    tips: Tips,
    next_sweep_at: Instant,
    full_verification_until: Instant,
    events: VecDeque<WitnessEvent>,
    rng: fastrand::Rng,
}

/// Work that waits for the background budget.
#[derive(Debug, PartialEq, Eq)]
enum Task {
    CompareWithArchive(SignedHeader),
    Offer(SignedHeader, Ranks),
}

impl Witness {
    pub fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            history: History::default(),
            chain_ends: FxHashMap::default(),
            waiting: Default::default(),
            routes: Routes::new(rng.u64(..)),
            gossip: Gossip::new(),
            tips: Tips::default(),
            next_sweep_at: Instant::default(),
            full_verification_until: Instant::default(),
            events: VecDeque::new(),
            rng,
        }
    }

    pub fn poll_event(&mut self) -> Option<WitnessEvent> {
        self.events.pop_front()
    }

    /// Handles the header of any media or storage message, whatever became of that message.
    pub fn handle_delivery(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        header: &SignedHeader,
    ) -> Result<(), Rejection> {
        if self.compare_header(environment, sender, header)? {
            let has_successor = self.history.has_successor(header);
            let ends = self.chain_ends.entry(header.channel).or_default();
            ends.insert_header(environment.now.instant, header, (), has_successor);
            // The start of a run may be a lone rival.
            if !is_anchor(header) && self.history.get_predecessor(header).is_none() {
                ends.pin_header(environment.now.instant, header, ());
            }
        }
        Ok(())
    }

    /// Handles a checkpoint or chain end from a viewer.
    pub fn handle_shown(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        header: &SignedHeader,
    ) -> Result<(), Rejection> {
        self.compare_header(environment, sender, header)?;
        self.accept_entry(
            environment,
            sender,
            header,
            select_ranks(environment, header),
        );
        Ok(())
    }

    /// Handles a chain end from the direction of the witnesses.
    pub fn handle_tip(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        header: &SignedHeader,
    ) -> Result<(), Rejection> {
        self.compare_header(environment, sender, header)?;
        if environment.try_acquire(1) {
            self.history.verify_header(header)?;
            self.spread_tip(environment, Some(sender), header);
        }
        Ok(())
    }

    pub fn handle_offer(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        id: u32,
        entries: &[OfferEntry],
    ) -> Result<(), Rejection> {
        if entries.len() > MAX_OFFER_LENGTH {
            return Err(Rejection::Oversized);
        }
        let (mut indices, mut query_count) = (Vec::new(), 0);
        for (index, entry) in (0..).zip(entries) {
            let origin = Origin {
                connection: sender,
                offer_id: id,
                index,
            };
            let status = self.handle_entry(environment, origin, entry)?;
            indices.extend((status != EntryStatus::Acknowledged).then_some(index));
            query_count += usize::from(status == EntryStatus::Queried);
        }
        self.routes
            .answer_offer(environment, sender, id, indices, query_count);
        Ok(())
    }

    pub fn handle_want(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        id: u32,
        indices: &[u16],
    ) {
        self.routes.handle_want(environment, sender, id, indices);
    }

    /// Handles a contact's report that the lanes of `entries` have failed.
    pub fn handle_undelivered(&mut self, environment: &mut Environment, entries: &[OfferEntry]) {
        for OfferEntry { rank, header } in entries.iter().take(MAX_OFFER_LENGTH) {
            if usize::from(*rank) < REPORTED_RANK_COUNT
                && let OfferedHeader::Reference(reference) = header
                && let Some(header) = self.history.resolve_reference(reference)
            {
                self.record_failed_lane(environment, &header, usize::from(*rank));
            }
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.routes.remove_connection(connection);
        self.waiting
            .iter_mut()
            .for_each(|queue| queue.remove_connection(connection));
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        // After a pause, the successors of the chain ends are still unread.
        if !environment.budgets.is_late(now) {
            self.offer_chain_ends(environment);
        }
        let mut indices = Vec::from_iter(
            (0..self.waiting.len()).filter(|&index| !self.waiting[index].is_empty()),
        );
        self.rng.shuffle(&mut indices);
        for index in indices {
            let mut queue = std::mem::take(&mut self.waiting[index]);
            queue.serve_items(|task| self.try_run_task(environment, task));
            self.waiting[index] = queue;
        }
        self.gossip.queue_headers(environment, &mut self.routes);
        self.routes.handle_tick(environment);
        for (header, rank) in self.routes.take_undelivered() {
            self.record_failed_lane(environment, &header, rank);
        }
        self.routes.send_reports(environment);
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + TIP_LIFETIME;
            self.tips.remove_older(now - TIP_LIFETIME);
            self.chain_ends.retain(|_, ends| !ends.is_empty());
        }
    }

    /// Handles one entry of an offer.
    fn handle_entry(
        &mut self,
        environment: &mut Environment,
        origin: Origin,
        OfferEntry { rank, header }: &OfferEntry,
    ) -> Result<EntryStatus, Rejection> {
        let held = match header {
            OfferedHeader::Whole(header) => {
                header
                    .delegation
                    .check_network(environment.control.network_id())?;
                self.compare_header(environment, origin.connection, header)?;
                Some(header.clone())
            }
            OfferedHeader::Reference(reference) => self.history.resolve_reference(reference),
            OfferedHeader::Query { witness, reference } => {
                if *witness == get_salt(environment.control.advertisement()) {
                    return Ok(self.answer_query(*rank, reference));
                }
                let HeaderReference {
                    channel, position, ..
                } = *reference;
                if self.history.get_header(channel, position).is_none() {
                    let routes = &mut self.routes;
                    return Ok(routes.queue_query(environment, *witness, *rank, reference, origin));
                }
                self.history.resolve_reference(reference)
            }
        };
        let Some(header) = held else {
            return Ok(EntryStatus::Wanted);
        };
        let sender = origin.connection;
        if usize::from(*rank) == GOSSIP_RANK {
            self.start_offer(environment, sender, header, 1 << GOSSIP_RANK);
        } else if usize::from(*rank) < RANK_COUNT {
            self.accept_entry(environment, sender, &header, 1 << rank);
            if self.history.get_failed_ranks(&header) >> rank & 1 == 1 {
                self.routes.queue_report(sender, &header, *rank);
            } else if usize::from(*rank) < REPORTED_RANK_COUNT {
                self.routes
                    .record_sender(environment, sender, &header, *rank);
            }
        }
        Ok(EntryStatus::Acknowledged)
    }

    /// Nobody remembers who sent a confirmed query, so no tip can reach its origin. A home therefore
    /// confirms only a header whose chain it has received, and can compare with any tip itself.
    fn answer_query(&mut self, rank: u8, reference: &HeaderReference) -> EntryStatus {
        match self.history.resolve_reference(reference) {
            Some(header) if usize::from(rank) >= HOME_COUNT || self.history.has_chain(&header) => {
                EntryStatus::Acknowledged
            }
            _ => EntryStatus::Wanted,
        }
    }

    /// Gossips a verified `header` once most lanes have failed, since the others may be malicious.
    fn record_failed_lane(
        &mut self,
        environment: &mut Environment,
        header: &SignedHeader,
        rank: usize,
    ) {
        for rank in (rank % HOME_COUNT..=rank).step_by(HOME_COUNT) {
            self.history.add_failed_rank(header, rank);
            self.routes.report_to_senders(environment, header, rank);
        }
        let lane_count = (self.history.get_failed_ranks(header) & HOME_RANKS).count_ones();
        if lane_count as usize > HOME_COUNT / 2
            && self.history.get_offered_ranks(header) >> GOSSIP_RANK == 0
        {
            self.offer_header(environment, header, 1 << GOSSIP_RANK);
        }
    }

    /// Compares `header` with memory and disk, holds it, and returns whether it was new.
    fn compare_header(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        header: &SignedHeader,
    ) -> Result<bool, Rejection> {
        if self.history.find_identical(header).is_some() || !environment.can_improve_proof(header) {
            return Ok(false);
        }
        let now = environment.now.instant;
        if self.rng.u32(..VERIFICATION_SAMPLE_PERIOD) == 0 || now < self.full_verification_until {
            self.history
                .verify_header(header)
                .inspect_err(|_| self.full_verification_until = now + FULL_VERIFICATION_DURATION)?;
        }
        for first in self.history.insert_header(environment.now, header)? {
            let second = header.clone();
            if environment.submit_record(ControlRecord::Conflict(ConflictProof { first, second })) {
                self.events.push_back(WitnessEvent::Conflict);
            }
        }
        if environment.archive.needs_comparison(header) {
            self.start_task(
                environment,
                sender,
                Task::CompareWithArchive(header.clone()),
            );
        }
        Ok(true)
    }

    /// Takes over a member of the set from `sender`, for the witnesses of `ranks`.
    fn accept_entry(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        header: &SignedHeader,
        ranks: Ranks,
    ) {
        let Some(held) = self.history.get_header(header.channel, header.position) else {
            return;
        };
        let header = if held == header { held } else { header }.clone();
        // With the chain, this relay can compare any tip in place of `sender`.
        if !self.history.has_chain(&header) {
            self.record_holder(environment, sender, &header);
        }
        self.start_offer(environment, sender, header, ranks);
    }

    /// Sends `holder` the tips that `header` has passed, now and later.
    fn record_holder(
        &mut self,
        environment: &mut Environment,
        holder: ConnectionId,
        header: &SignedHeader,
    ) {
        let is_advancing = self.is_advancing(header.channel);
        for tip in self
            .tips
            .advance_holder(holder, header.channel, header.position)
        {
            if !is_advancing && !self.history.has_successor(tip) {
                let message = LiveMessage::Compare(tip.clone());
                environment.outbox.send_control(holder, message);
            }
        }
    }

    fn start_offer(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        header: SignedHeader,
        ranks: Ranks,
    ) {
        if ranks & !self.history.get_offered_ranks(&header) != 0 {
            self.start_task(environment, sender, Task::Offer(header, ranks));
        }
    }

    fn is_advancing(&self, channel: ChannelId) -> bool {
        self.chain_ends
            .get(&channel)
            .is_some_and(|ends| !ends.is_empty())
    }

    fn start_task(&mut self, environment: &mut Environment, sender: ConnectionId, task: Task) {
        let index = match &task {
            Task::CompareWithArchive(_) => 0,
            Task::Offer(header, _) if environment.is_current(header) => 1,
            Task::Offer(..) => 2,
        };
        if !(self.waiting.iter().all(FairQueue::is_empty) && self.try_run_task(environment, &task))
        {
            self.waiting[index].push_item(sender, task);
        }
    }

    /// Returns false if `task` must wait.
    fn try_run_task(&mut self, environment: &mut Environment, task: &Task) -> bool {
        match task {
            Task::CompareWithArchive(header) => {
                !(environment.archive.needs_comparison(header)
                    && environment.can_improve_proof(header))
                    || environment.try_acquire(READ_COST)
                        && (!self.history.is_valid(header)
                            || environment.archive.compare_header(header))
            }
            Task::Offer(header, ranks) => {
                let ranks = ranks & !self.history.get_offered_ranks(header);
                let needs_reads = !environment.is_current(header)
                    && (is_anchor(header)
                        || self
                            .history
                            .get_header(header.channel, header.next_position())
                            .is_none());
                // Old headers leave no faster than one witness can read.
                let cost = if needs_reads { READ_COST } else { 1 };
                let is_done = ranks == 0 || environment.try_acquire(cost);
                if is_done && ranks != 0 && self.history.is_valid(header) {
                    self.offer_header(environment, header, ranks);
                }
                is_done
            }
        }
    }

    fn offer_chain_ends(&mut self, environment: &mut Environment) {
        let mut due = Vec::new();
        for ends in self.chain_ends.values_mut() {
            due.extend(std::iter::from_fn(|| {
                ends.poll_due(environment.now.instant)
            }));
        }
        for mut header in due {
            // A forged successor must not hide the true end.
            while !self.history.is_valid(&header)
                && let Some(previous) = self.history.get_predecessor(&header)
            {
                header = previous.clone();
            }
            if self.history.is_valid(&header) {
                let ranks =
                    select_ranks(environment, &header) & !self.history.get_offered_ranks(&header);
                self.offer_header(environment, &header, ranks);
                if !is_anchor(&header) && self.routes.is_home(environment, header.channel) {
                    self.spread_tip(environment, None, &header);
                }
            }
        }
    }

    /// Queues a verified `header` for the witnesses of `ranks`, unless a successor stands for it.
    fn offer_header(&mut self, environment: &mut Environment, header: &SignedHeader, ranks: Ranks) {
        self.history.add_offered_ranks(header, ranks);
        let floor = environment.control.records().floor(header.channel);
        if header.delegation.revocation_floor > floor {
            environment.submit_record(ControlRecord::Delegation(header.delegation.clone()));
        }
        if !environment.can_mark_channel(header)
            || !is_anchor(header) && self.history.has_successor(header)
        {
            return;
        }
        // Every relay that gossips a header stands in for its witnesses.
        let mut is_witness =
            ranks >> GOSSIP_RANK != 0 && self.gossip.insert_header(environment, header);
        for rank in (0..RANK_COUNT).filter(|rank| ranks >> rank & 1 == 1) {
            is_witness |= self.routes.queue_header(environment, header, rank);
        }
        if !is_witness {
            return;
        }
        self.events
            .push_back(WitnessEvent::Witnessed(header.clone()));
        // After a restart, only the disk holds the end of a chain.
        let ended_sequence =
            (environment.now.unix_ms / 1000).saturating_sub(SUCCESSOR_TIMEOUT.as_secs());
        let stored_end = environment.archive.head(header.channel, floor).cloned();
        let stored_end = stored_end.filter(|end| end.position.sequence < ended_sequence);
        // The successor of an old header has left memory, so a replay would look like an end.
        let offered_end = environment.is_current(header).then_some(header);
        for tip in stored_end.iter().chain(offered_end) {
            self.spread_tip(environment, None, tip);
        }
    }

    /// Passes the verified end of a chain to the peers that hold later headers. While the channel
    /// advances here, a later checkpoint makes that needless, so an outage leaves no tips behind.
    fn spread_tip(
        &mut self,
        environment: &mut Environment,
        source: Option<ConnectionId>,
        header: &SignedHeader,
    ) {
        if is_anchor(header)
            || self.is_advancing(header.channel)
            || self.history.has_successor(header)
            || !environment.can_mark_channel(header)
        {
            return;
        }
        let holders = self
            .tips
            .insert_tip(environment.now.instant, source, header);
        if environment.try_acquire(holders.len() as u64) {
            let message = LiveMessage::Compare(header.clone());
            environment
                .outbox
                .broadcast(holders, message, Priority::Control);
        }
    }
}

/// Returns the witnesses of a header that this relay has received itself. All homes may collude, so a current
/// checkpoint also goes to one of the next five ranks, in turn.
fn select_ranks(environment: &Environment, header: &SignedHeader) -> Ranks {
    let turn = (header.position.sequence / CHECKPOINT_INTERVAL) as usize % HOME_COUNT;
    let has_extra_witness = is_checkpoint(header) && environment.is_current(header);
    HOME_RANKS | Ranks::from(has_extra_witness) << (HOME_COUNT + turn)
}
