//! The holder's side of repair: rounds that offer each channel's inventory along its storage
//! order until five relays in three domains count as copies. Further relays are then offered
//! supplementary copies of the segments that have no shards.
//!
//! Every holder runs its own rounds and believes no other, so one honest holder is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, HOME_COUNT, Hash, IDENTITY_SERIAL, Part, RelayId, SAVED_DOMAIN_COUNT,
    Statement,
};
use gust_wire::{
    ArchiveMessage, Audit, ConnectionId, Instant, InventoryBlock, Message, Offer, PartialReplica,
    ReplicaStatus, SHARD_COUNT,
};

use super::catalog::Catalog;
use super::coverage::{Coverage, assign_copies, group_by_lacking};
use super::disk_queue::DiskClass;
use super::environment::{ArchiveEvent, Environment};
use super::handover::{Handover, HandoverState, can_hand_over, has_enough_holders};
use super::inventory::{compute_audit_hash, summarize_inventory};
use super::placement::MAX_ORDER_LENGTH;
use super::reads::ReadPurpose;
use super::repair::{Repairs, SEGMENT_OPERATION_COUNT};
use super::replica_links::ReplicaLinks;
use super::settings::{REPLICA_TIMEOUT, ROUND_INTERVAL};
use super::targets::{list_supplementary_targets, list_targets};
use crate::WorkClass;

/// Consecutive passed audits after which a relay that failed one counts as a copy again.
const PROBATION_AUDIT_COUNT: u8 = 3;
/// Copies that count although they failed a test download. The other three outlast two crashes, and
/// replacing every one would add a stream to most channels.
const MAX_WITHHOLDING_COUNT: usize = HOME_COUNT - SAVED_DOMAIN_COUNT;
/// Relays that a round replaces because they catch up too slowly. Each goes on downloading, so
/// without a limit an overloaded source would copy its channel to every rank.
const MAX_LAGGING_COUNT: usize = HOME_COUNT - 1;
/// In a network with shards, a segment gets supplementary copies once it is this old. Spreading
/// normally takes 25 s.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(55);
/// A publisher keeps what it has yet to spread, but may be dead once nothing new has been offered for this long.
const PUBLISHER_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// After this much silence of a relay, a round dials further ranks, so that its waits for them overlap.
const DIAL_AHEAD_DELAY: Duration = Duration::from_secs(1);
/// Further ranks that are dialled for each such relay.
const DIAL_AHEAD_FACTOR: usize = 2;
/// A relay without segments offers a new statement in this many rounds, and then in one of so many.
const STATEMENT_ROUND_COUNT: u32 = 12;

#[derive(Debug, Default)]
pub(super) struct Replication {
    channels: BTreeMap<ChannelId, ChannelReplication>,
    links: ReplicaLinks,
    ticked_at: Instant,
}

#[derive(Debug, Default)]
struct ChannelReplication {
    next_round_at: Instant,
    round: Option<Box<Round>>,
    /// The previous round passed over a relay.
    is_degraded: bool,
    /// The relays that were behind or failed an audit.
    histories: BTreeMap<RelayId, ReplicaHistory>,
    /// Rounds without segments that were due since the latest statement.
    statement_round_count: u32,
    /// When the relay last stored a statement that it has to hand over.
    stated_at: Instant,
    /// The start and the result of the latest round that began after the relay's departure.
    handover: Option<(Instant, HandoverState)>,
}

#[derive(Debug)]
struct Round {
    started_at: Instant,
    /// The relay had departed when the round began.
    is_handover: bool,
    offer: Offer,
    expected_audit_hash: Option<Hash>,
    outcomes: Vec<(RelayId, Outcome)>,
    /// What each relay was offered, unless it is still repairing that.
    offered: BTreeMap<RelayId, Coverage>,
    /// What the relays hold that are offered no more in this round.
    limits: BTreeMap<RelayId, Coverage>,
    /// The relays that have answered that they take nothing more.
    refusers: Vec<RelayId>,
    withholding_count: usize,
    lagging_count: usize,
    /// The five copies are settled, and `offer` goes to the relays beyond them.
    is_supplementary: bool,
    /// The retry budget has postponed an offer.
    awaits_dial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Pending {
        connection: ConnectionId,
        deadline: Instant,
    },
    Counted,
    Skipped,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct ReplicaHistory {
    /// The lowest count that the relay reported since it was last complete.
    missing_count: Option<u32>,
    remaining_probation: u8,
    /// What it claimed when it was last full, before it knew the next audit.
    claimed: Coverage,
}

impl Replication {
    pub fn is_dialled(&self, connection: ConnectionId) -> bool {
        self.links.contains(connection)
    }

    /// Returns the channels that a departed relay has yet to hand over.
    pub fn get_handover(&self, catalog: &Catalog) -> Handover {
        let mut handover = Handover::default();
        for (&channel, replication) in &self.channels {
            let entries = catalog.index().get_entries(channel);
            let current = replication.handover.filter(|&(started_at, _)| {
                replication.stated_at < started_at
                    && entries.iter().all(|entry| entry.offer_from <= started_at)
            });
            handover.add_channel(
                channel,
                current.map_or(HandoverState::Pending, |(_, state)| state),
            );
        }
        handover
    }

    /// Schedules rounds for `channel` at a random phase.
    pub fn add_channel(&mut self, now: Instant, channel: ChannelId, rng: &mut fastrand::Rng) {
        self.channels
            .entry(channel)
            .or_insert_with(|| ChannelReplication {
                next_round_at: now + ROUND_INTERVAL.mul_f64(rng.f64()),
                ..Default::default()
            });
    }

    /// Schedules rounds for a new statement of `channel`, even if the relay holds no segment. The homes may have refused it.
    pub fn offer_statements(&mut self, environment: &mut Environment, channel: ChannelId) {
        self.add_channel(environment.now.instant, channel, environment.rng);
        self.channels.entry(channel).and_modify(|state| {
            (state.statement_round_count, state.stated_at) = (0, environment.now.instant)
        });
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.links.remove_connection(connection);
    }

    /// Starts the rounds that are due, longest overdue first, as far as the background budget allows.
    pub fn handle_tick(&mut self, environment: &mut Environment, repairs: &mut Repairs) {
        let now = environment.now.instant;
        while let Some(channel) = repairs.poll_failed_channel() {
            self.channels
                .entry(channel)
                .and_modify(|state| state.next_round_at = now);
        }
        // The rounds that a pause made due would otherwise all run at once, beside the backlogs.
        if now - std::mem::replace(&mut self.ticked_at, now) >= ROUND_INTERVAL / 5 {
            self.channels
                .values_mut()
                .for_each(|state| state.skip_missed_rounds(now));
        }
        let is_late = environment.budgets.is_late(now);
        self.links.close_idle(environment, is_late);
        let (mut due_channels, mut stalled_channels) = (Vec::new(), Vec::new());
        for (&channel, state) in &mut self.channels {
            state
                .round
                .take_if(|round| round.is_supplementary && now >= state.next_round_at);
            if let Some(round) = &mut state.round {
                if round.skip_unresponsive(environment, &mut self.links) || round.awaits_dial {
                    stalled_channels.push(channel);
                } else {
                    round.dial_ahead(environment, &mut self.links);
                }
            } else if now >= state.next_round_at
                && (environment.control.is_synchronized(environment.now)
                    || environment.is_certificate_expired())
            {
                due_channels.push((state.next_round_at, channel));
            }
        }
        for channel in stalled_channels {
            self.advance_round(environment, channel);
        }
        due_channels.sort_unstable();
        for (_, channel) in due_channels {
            if !environment
                .budgets
                .try_acquire(now, WorkClass::Repair, SEGMENT_OPERATION_COUNT)
            {
                break;
            }
            self.channels
                .entry(channel)
                .and_modify(|state| state.skip_missed_rounds(now));
            self.prepare_round(environment, channel);
        }
    }

    /// Reads a random segment for the round's audit, which also scrubs the relay's own disk.
    fn prepare_round(&mut self, environment: &mut Environment, channel: ChannelId) {
        let entries = environment.catalog.index().get_entries(channel);
        if entries.is_empty()
            && let Some(state) = self.channels.get_mut(&channel)
        {
            state.statement_round_count += 1;
            let round_count = state.statement_round_count;
            if round_count > STATEMENT_ROUND_COUNT
                && !environment.control.has_departed()
                && !round_count.is_multiple_of(STATEMENT_ROUND_COUNT)
            {
                return;
            }
            if summarize_channel(environment, channel, Duration::ZERO).is_empty() {
                self.channels.remove(&channel);
            }
        }
        let offered: Vec<_> = environment
            .catalog
            .iter_offered(channel, environment.now, Duration::ZERO)
            .collect();
        // A departed relay needs to know who else holds a channel that nobody may copy from it.
        let is_counted = environment.control.has_departed() && !offered.is_empty();
        if !(can_hand_over(environment, channel) || is_counted) {
            return self.record_handover(environment, channel, HandoverState::Complete);
        }
        if let Some(&entry) = environment.rng.choice(offered) {
            let audit = Audit {
                sequence: entry.id.sequence,
                last_hash: entry.id.last_hash,
                nonce: environment.rng.u64(..),
            };
            environment.catalog.read_segment(
                DiskClass::Background,
                channel,
                entry,
                ReadPurpose::PrepareAudit(audit),
            );
        } else {
            // Statements may still need their copies.
            self.start_round(environment, channel, None, &[]);
        }
    }

    /// Records the handover `state` of a channel that needs no round for it.
    fn record_handover(
        &mut self,
        environment: &Environment,
        channel: ChannelId,
        state: HandoverState,
    ) {
        if let Some(replication) = self.channels.get_mut(&channel) {
            replication.handover =
                (environment.control.has_departed()).then_some((environment.now.instant, state));
        }
    }

    /// Starts a round with `audit` of `parts`, or with none if the segment was unreadable.
    pub fn start_round(
        &mut self,
        environment: &mut Environment,
        channel: ChannelId,
        audit: Option<Audit>,
        parts: &[Part],
    ) {
        let blocks = summarize_channel(environment, channel, Duration::ZERO);
        if blocks.is_empty() {
            self.record_handover(environment, channel, HandoverState::Complete);
        } else if let Some(state) = self.channels.get_mut(&channel)
            && state.round.is_none()
        {
            // A copy that no reader gets is none of the five.
            let own_outcome = match environment
                .placement
                .is_permitted(environment.control, channel)
            {
                true => Outcome::Counted,
                false => Outcome::Skipped,
            };
            let audit = audit.filter(|_| !parts.is_empty());
            let expected_audit_hash = audit.map(|audit| compute_audit_hash(audit.nonce, parts));
            state.round = Some(Box::new(Round {
                started_at: environment.now.instant,
                is_handover: environment.control.has_departed(),
                refusers: Vec::new(),
                offer: Offer {
                    channel,
                    blocks,
                    audit,
                },
                expected_audit_hash,
                offered: BTreeMap::new(),
                limits: BTreeMap::new(),
                withholding_count: 0,
                lagging_count: 0,
                is_supplementary: false,
                awaits_dial: false,
                outcomes: vec![(environment.placement.own_id(), own_outcome)],
            }));
            self.advance_round(environment, channel);
        }
    }

    pub fn handle_offer_reply(
        &mut self,
        environment: &mut Environment,
        repairs: &mut Repairs,
        connection: ConnectionId,
        channel: ChannelId,
        status: ReplicaStatus,
        partial: Option<Box<PartialReplica>>,
    ) {
        let Some(relay) = self.links.record_reply(environment.now.instant, connection) else {
            return;
        };
        let Some(ChannelReplication {
            round: Some(round),
            histories,
            is_degraded,
            ..
        }) = self.channels.get_mut(&channel)
        else {
            return;
        };
        let Some((_, outcome @ Outcome::Pending { .. })) =
            round.outcomes.iter_mut().find(|(id, _)| *id == relay)
        else {
            return;
        };
        // An offer of other sequences had no audit.
        let audit = round.offer.audit.filter(|audit| {
            (round.offered.get(&relay))
                .is_some_and(|offered| offered.includes_sequence(audit.sequence))
        });
        let partial = partial.filter(|_| status == ReplicaStatus::Refused);
        let claimed = partial.as_ref().map_or_else(Coverage::default, |partial| {
            Coverage::from_reply(
                environment.catalog.index(),
                channel,
                &round.offer.blocks,
                &partial.blocks,
            )
        });
        if !claimed.is_empty() {
            round.limits.insert(relay, claimed.clone());
        }
        if status == ReplicaStatus::Refused {
            round.refusers.push(relay);
        }
        if !matches!(status, ReplicaStatus::Complete { .. }) {
            round.offered.remove(&relay);
        }
        if round.is_handover
            && !round.is_supplementary
            && (round.offered.contains_key(&relay) || !claimed.is_empty())
        {
            (environment.events).push_back(ArchiveEvent::HandedOver {
                connection,
                channel,
            });
        }
        if round.is_supplementary {
            // No audit is needed, since the number of copies allows for every colluder.
            *outcome = match status {
                ReplicaStatus::Refused if claimed.is_empty() => Outcome::Skipped,
                _ => Outcome::Counted,
            };
            return self.advance_round(environment, channel);
        }
        let mut history = histories.remove(&relay).unwrap_or_default();
        let is_copy = match status {
            ReplicaStatus::Complete { audit_hash }
                if audit.is_some() && audit_hash != round.expected_audit_hash =>
            {
                environment.stats.failed_audit_count += 1;
                history.remaining_probation = PROBATION_AUDIT_COUNT;
                false
            }
            ReplicaStatus::Complete { .. } => {
                history = ReplicaHistory {
                    remaining_probation: history.remaining_probation.saturating_sub(1),
                    ..ReplicaHistory::default()
                };
                true
            }
            ReplicaStatus::Repairing { missing_count } => {
                let offered_count = round
                    .offer
                    .blocks
                    .iter()
                    .map(|block| block.sequence_mask.count_ones())
                    .sum();
                let is_lagging = !history.record_progress(missing_count);
                round.lagging_count += usize::from(is_lagging);
                missing_count <= offered_count
                    && (!is_lagging || round.lagging_count > MAX_LAGGING_COUNT)
            }
            ReplicaStatus::Refused if claimed.is_empty() => false,
            ReplicaStatus::Refused => {
                let is_audited = |coverage: &Coverage| {
                    audit.is_some_and(|audit| coverage.includes_sequence(audit.sequence))
                };
                if partial.and_then(|partial| partial.audit_hash) == round.expected_audit_hash {
                    history.remaining_probation = history.remaining_probation.saturating_sub(1);
                } else if is_audited(&claimed) || is_audited(&history.claimed) {
                    environment.stats.failed_audit_count += 1;
                    history.remaining_probation = PROBATION_AUDIT_COUNT;
                }
                (history.missing_count, history.claimed) = (None, claimed);
                true
            }
        };
        let is_copy = is_copy && history.remaining_probation == 0;
        let is_withholding = is_copy && repairs.has_failed_test(relay);
        round.withholding_count += usize::from(is_withholding);
        *outcome = if !is_copy || is_withholding && round.withholding_count > MAX_WITHHOLDING_COUNT
        {
            Outcome::Skipped
        } else {
            Outcome::Counted
        };
        if history != ReplicaHistory::default() {
            histories.insert(relay, history);
        }
        // A download costs a whole segment, so it is spent only on channels that have lost a copy.
        if is_copy
            && (*is_degraded || round.has_skipped())
            && environment
                .placement
                .is_permitted(environment.control, channel)
            && let Some(audit) = audit
            && (matches!(status, ReplicaStatus::Complete { .. })
                || (round.limits.get(&relay))
                    .is_some_and(|held| held.includes_sequence(audit.sequence)))
            && let Some(entry) =
                environment
                    .catalog
                    .index()
                    .find_entry(channel, audit.sequence, audit.last_hash)
        {
            repairs.test_supply(environment, connection, relay, channel, entry);
        }
        self.advance_round(environment, channel);
    }

    /// Sends the offers that the round still needs, and ends it once none is pending.
    fn advance_round(&mut self, environment: &mut Environment, channel: ChannelId) {
        let Some(state) = self.channels.get_mut(&channel) else {
            return;
        };
        let Some(round) = &mut state.round else {
            return;
        };
        round.send_offers(environment, &mut self.links);
        if round.awaits_dial || round.has_pending() {
            return;
        }
        if !round.is_supplementary {
            state
                .histories
                .retain(|&relay, _| round.get_outcome(relay).is_some());
            state.is_degraded = round.has_skipped();
            state.handover =
                (round.is_handover).then(|| (round.started_at, round.assess_handover(environment)));
            round.is_supplementary = true;
            let settled = Coverage::from_blocks(&round.offer.blocks);
            round.offer.blocks = summarize_channel(
                environment,
                channel,
                compute_supplementary_delay(environment, channel),
            );
            round.offer.audit = None;
            // A supplementary offer would replace the one that a relay has just taken.
            let mut offered = std::mem::take(&mut round.offered);
            if !round.limits.is_empty() {
                round.limits.append(&mut offered);
                round.offer.blocks = settled.restrict_blocks(
                    environment.catalog.index(),
                    channel,
                    &round.offer.blocks,
                );
            }
            if (round.offer.blocks.iter()).any(|block| block.sequence_mask != 0)
                && environment
                    .placement
                    .is_permitted(environment.control, channel)
            {
                return self.advance_round(environment, channel);
            }
        }
        state.round = None;
    }
}

fn is_home(environment: &mut Environment, channel: ChannelId, relay: RelayId) -> bool {
    let roster = environment.control.records().roster();
    let order = environment.placement.get_order(roster, channel, HOME_COUNT);
    order.iter().take(HOME_COUNT).any(|home| home.id() == relay)
}

/// Returns how long the segments of `channel` wait for shards before they get supplementary copies.
fn compute_supplementary_delay(environment: &Environment, channel: ChannelId) -> Duration {
    let now = environment.now.instant;
    let entries = environment.catalog.index().get_entries(channel).iter();
    let latest = entries
        .filter(|entry| entry.id.is_complete)
        .max_by_key(|entry| entry.offer_from);
    let is_publisher_idle = !environment.budgets.is_recovering(now)
        && latest.is_some_and(|entry| {
            entry.is_from_publisher && now >= entry.offer_from + PUBLISHER_IDLE_TIMEOUT
        });
    let has_shards = environment.control.records().roster().len() >= SHARD_COUNT;
    SPREAD_TIMEOUT * u32::from(has_shards && !is_publisher_idle)
}

/// Returns the inventory of the statements of `channel`, and of the segments stored `delay` ago or earlier.
fn summarize_channel(
    environment: &Environment,
    channel: ChannelId,
    delay: Duration,
) -> Vec<InventoryBlock> {
    let (now, catalog) = (environment.now, &*environment.catalog);
    let floor = environment.control.records().floor(channel);
    // A block carries its own indexes to every holder of a shard, and one of the identity key its vouch.
    let has_segments = !catalog.index().get_entries(channel).is_empty();
    let mut sequences_by_serial = BTreeMap::<u64, BTreeSet<u64>>::new();
    let mut is_redundant = |statement: &Statement| {
        let serial = match statement {
            Statement::Vouch(_) if !has_segments => IDENTITY_SERIAL,
            Statement::Index(_) if !has_segments => statement.serial(),
            _ => return false,
        };
        let coded = (sequences_by_serial.entry(serial))
            .or_insert_with(|| environment.shards.list_sequences(channel, serial));
        let is_coded = |sequence| coded.contains(&sequence);
        match statement.is_index() {
            // A block's index also names the segments between its own.
            true => <[_; 2]>::from(statement.sequences().into_inner())
                .into_iter()
                .all(is_coded),
            false => statement.sequences().all(is_coded),
        }
    };
    summarize_inventory(
        catalog
            .iter_offered(channel, now, delay)
            .map(|entry| entry.id),
        catalog
            .statements()
            .iter_range(channel, 0..=u64::MAX, floor)
            .filter(|statement| !is_redundant(statement)),
    )
}

impl ChannelReplication {
    /// Schedules the next round after `now`, keeping the channel's phase.
    fn skip_missed_rounds(&mut self, now: Instant) {
        if now >= self.next_round_at {
            let missed_count = (now - self.next_round_at).as_secs() / ROUND_INTERVAL.as_secs();
            self.next_round_at += ROUND_INTERVAL * (missed_count as u32 + 1);
        }
    }
}

impl Round {
    /// Offers each relay the part of the inventory that it should hold, unless it has been offered that.
    fn send_offers(&mut self, environment: &mut Environment, links: &mut ReplicaLinks) {
        // The parts change with each answer of a full relay.
        if !self.limits.is_empty() && self.has_pending() {
            return;
        }
        let channel = self.offer.channel;
        let mut silent = Vec::new();
        let assignments = loop {
            let assignments = assign_copies(&self.offer.blocks, &self.limits, |lacking| {
                self.list_targets(environment, lacking)
            });
            let previous_count = silent.len();
            for (relay, _) in &assignments {
                // A home gets every offer, so that it is refilled before it counts as caught up.
                if self.get_outcome(relay.id()).is_none()
                    && !is_home(environment, channel, relay.id())
                    && links.is_silent(environment, relay.id(), false)
                {
                    self.outcomes.push((relay.id(), Outcome::Skipped));
                    silent.push(relay.clone());
                }
            }
            if silent.len() == previous_count {
                break assignments;
            }
        };
        self.awaits_dial = false;
        for (relay, assigned) in assignments {
            let (id, offered) = (relay.id(), self.offered.get(&relay.id()));
            let mut coverage = offered.cloned().unwrap_or_default();
            if self.get_outcome(id).is_some() && offered.is_none()
                || !coverage.merge_coverage(&assigned)
            {
                continue;
            }
            let Some(connection) = links.get_or_dial(environment, &relay) else {
                self.awaits_dial = true;
                continue;
            };
            let blocks =
                coverage.restrict_blocks(environment.catalog.index(), channel, &self.offer.blocks);
            let audit =
                (self.offer.audit).filter(|audit| coverage.includes_sequence(audit.sequence));
            environment
                .outbox
                .send_control(connection, self.create_offer(blocks, audit));
            environment.silent_relays.expect_answer(connection);
            let deadline = environment.now.instant + REPLICA_TIMEOUT;
            self.offered.insert(id, coverage);
            self.outcomes.retain(|&(other, _)| other != id);
            self.outcomes.push((
                id,
                Outcome::Pending {
                    connection,
                    deadline,
                },
            ));
        }
        // Offers would make all of them download the channel when a partition ends.
        for relay in &silent {
            links.probe_relay(environment, relay);
        }
    }

    /// Dials further ranks for the relays that are slow to answer, and again for those ranks if they are too.
    fn dial_ahead(&self, environment: &mut Environment, links: &mut ReplicaLinks) {
        let is_slow = |&&(relay, outcome): &&(RelayId, Outcome)| {
            matches!(outcome, Outcome::Pending { .. })
                && environment.silent_relays.measure_silence(relay) >= DIAL_AHEAD_DELAY
        };
        let mut dial_count = DIAL_AHEAD_FACTOR * self.outcomes.iter().filter(is_slow).count();
        if dial_count == 0 {
            return;
        }
        let roster = environment.control.records().roster();
        let order = (environment.placement).get_order(roster, self.offer.channel, MAX_ORDER_LENGTH);
        for relay in (order.iter()).filter(|relay| self.get_outcome(relay.id()).is_none()) {
            let silence = environment.silent_relays.measure_silence(relay.id());
            if dial_count == 0
                || silence < REPLICA_TIMEOUT && links.get_or_dial(environment, relay).is_none()
            {
                return;
            } else if silence < DIAL_AHEAD_DELAY {
                dial_count -= 1;
            } else if silence < REPLICA_TIMEOUT {
                dial_count += DIAL_AHEAD_FACTOR - 1;
            }
        }
    }

    fn create_offer(&self, blocks: Vec<InventoryBlock>, audit: Option<Audit>) -> Message {
        let offer = Box::new(Offer {
            channel: self.offer.channel,
            blocks,
            audit,
        });
        match self.is_supplementary {
            true => ArchiveMessage::SupplementaryOffer(offer).into(),
            false => ArchiveMessage::Offer(offer).into(),
        }
    }

    /// Returns the relays that should hold a segment for which those in `lacking` have no room.
    fn list_targets(
        &self,
        environment: &mut Environment,
        lacking: &[RelayId],
    ) -> Vec<Advertisement> {
        let own_id = environment.placement.own_id();
        let is_available = |relay: &Advertisement| {
            (relay.has_storage() || relay.id() == own_id)
                && self.get_outcome(relay.id()) != Some(Outcome::Skipped)
                && !lacking.contains(&relay.id())
        };
        if !self.is_supplementary {
            return list_targets(environment, self.offer.channel, is_available);
        }
        list_supplementary_targets(environment, self.offer.channel, is_available)
    }

    /// Counts the holders of each segment, and of the statements of each block, once no answer is pending.
    fn assess_handover(&self, environment: &mut Environment) -> HandoverState {
        let channel = self.offer.channel;
        // A relay that is silent or lags may yet become a holder.
        let has_candidate = self.outcomes.iter().any(|&(relay, outcome)| {
            outcome == Outcome::Skipped
                && relay != environment.placement.own_id()
                && !self.refusers.contains(&relay)
        });
        let assess_group = |(lacking, coverage): (Vec<RelayId>, Coverage)| {
            let targets = self.list_targets(environment, &lacking);
            let is_holder = |relay: &Advertisement| {
                let held = [&self.offered, &self.limits].map(|held| held.get(&relay.id()));
                (held.into_iter().flatten()).any(|held| held.includes_coverage(&coverage))
            };
            let is_settled = targets.iter().all(is_holder);
            if is_settled && has_enough_holders(environment, channel, &targets) {
                HandoverState::Complete
            } else if !can_hand_over(environment, channel) {
                HandoverState::Prohibited
            } else if is_settled && !has_candidate {
                HandoverState::Refused
            } else {
                HandoverState::Pending
            }
        };
        let groups = group_by_lacking(&self.offer.blocks, &self.limits).into_iter();
        (groups.map(assess_group).max()).unwrap_or(HandoverState::Complete)
    }

    fn has_pending(&self) -> bool {
        (self.outcomes.iter()).any(|(_, outcome)| matches!(outcome, Outcome::Pending { .. }))
    }

    fn has_skipped(&self) -> bool {
        self.outcomes
            .iter()
            .any(|&(_, outcome)| outcome == Outcome::Skipped)
    }

    fn get_outcome(&self, relay: RelayId) -> Option<Outcome> {
        self.outcomes
            .iter()
            .find(|(id, _)| *id == relay)
            .map(|&(_, outcome)| outcome)
    }

    /// Skips the relays whose offer timed out or whose link closed, and returns whether any did.
    /// A relay that is late itself restarts the timeouts instead.
    fn skip_unresponsive(
        &mut self,
        environment: &mut Environment,
        links: &mut ReplicaLinks,
    ) -> bool {
        let now = environment.now.instant;
        let mut has_changed = false;
        for (relay, outcome) in &mut self.outcomes {
            let Outcome::Pending {
                connection,
                deadline,
            } = outcome
            else {
                continue;
            };
            let is_home = is_home(environment, self.offer.channel, *relay);
            if environment.budgets.is_late(now) {
                *deadline = now + REPLICA_TIMEOUT;
            } else if links.detect_failure(now, *relay, *connection, *deadline)
                || links.is_silent(environment, *relay, is_home)
            {
                *outcome = Outcome::Skipped;
                has_changed = true;
                if !is_home {
                    links.cancel_offers(environment, *relay);
                }
            }
        }
        has_changed
    }
}

impl ReplicaHistory {
    /// Returns whether the relay is catching up by at least a segment a second. A relay that
    /// claims to be repairing for ever would otherwise count as a copy without an audit.
    fn record_progress(&mut self, missing_count: u32) -> bool {
        let previous_count = self.missing_count.unwrap_or(u32::MAX);
        self.missing_count = Some(previous_count.min(missing_count));
        u64::from(previous_count.saturating_sub(missing_count)) >= ROUND_INTERVAL.as_secs()
    }
}
