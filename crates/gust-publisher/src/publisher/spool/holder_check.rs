//! Asks the homes what they hold of an earlier run, whose last writes may not have reached the disk.
//!
//! Any one holder may be the only honest one that has a later part, so no timeout replaces its answer. Only among
//! under ten relays does a fifth leave room for one silent holder. A copy of a state directory may not know all holders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Advertisement, BroadcastId, BroadcastRecord, BroadcastState, ChannelId, HOME_COUNT, Hash,
    LeaseStanding, NetworkId, Part, Position, Progress, RECORD_LIFETIME, Rejection, RelayId,
    RelayLease, SAVED_DOMAIN_COUNT, SaveState, Signed, SignedHeader, Statement, count_domains,
};
use gust_wire::{
    ArchiveMessage, ConnectionId, ControlMessage, Instant, Listing, MAX_LISTING_LENGTH, Outbox,
    SegmentId,
};

use crate::publisher::homes::{Home, Homes};
use crate::{PublisherConfig, SpooledSegment, StoredState};

/// Interval at which the homes are asked.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// After this many queries three answers, or all of fewer, are enough.
const QUORUM_QUERY_COUNT: u32 = 4;
/// Relays that are no holders, and claims without a proof, delay the result by at most this many queries. An exit waits
/// as long for the holders.
const MAX_QUERY_COUNT: u32 = 20;
/// Among this many relays, a fifth is one, so one holder may be silent.
const MAX_SMALL_RELAY_COUNT: usize = 9;

#[derive(Debug)]
pub(super) struct HolderCheck {
    channel: ChannelId,
    network: NetworkId,
    sequences: RangeInclusive<u64>,
    /// The state directory's last broadcast. Later ones are another encoder's.
    last_broadcast: Option<BroadcastId>,
    /// The sequences that the last run may have begun without leaving a file.
    open_sequences: RangeInclusive<u64>,
    /// The delegation of this run's statements.
    delegation_hash: Hash,
    /// See [`crate::Journal::find_vouch_end`].
    vouch_end: Option<u64>,
    /// The highest verified head of the last broadcast.
    head: Option<Position>,
    /// What the state directory and the channel's records say.
    stored_progress: BTreeMap<BroadcastId, Progress>,
    /// The relays that those name. No other relay's receipt has counted.
    holders: BTreeMap<BroadcastId, BTreeSet<RelayId>>,
    /// Those of them that received the last segments.
    last_holders: BTreeMap<BroadcastId, BTreeSet<RelayId>>,
    /// The relays that the last run knew, any of which could have become a holder after the state was written.
    possible_holders: Vec<RelayId>,
    /// The state may be a copy, whose original has run on.
    is_copied: bool,
    /// It is, and `possible_holders` still lacks the ranks beyond those that the state names.
    needs_whole_order: bool,
    /// The possible holders that the whole order lacks, and how many homes have been asked for their leases.
    unranked_relays: Vec<RelayId>,
    lease_query_count: usize,
    /// The broadcasts whose end, or one of whose segments, only the holders can confirm.
    doubtful_broadcasts: BTreeSet<BroadcastId>,
    /// Their holders that have yet to answer.
    awaited_holders: Vec<RelayId>,
    findings: Findings,
    /// The sequences and hashes in the indexes of any key.
    indexed_hashes: BTreeSet<(u64, Hash)>,
    /// The verified indexes, by their hash.
    index_hashes: BTreeSet<Hash>,
    /// The sequences and hashes in the journal, and in the indexes of this run's key or the identity key.
    stated_hashes: BTreeSet<(u64, Hash)>,
    answers: BTreeMap<ConnectionId, Answer>,
    /// The linked parts that each link is sending, from part 0.
    downloads: BTreeMap<ConnectionId, Vec<Part>>,
    next_query_at: Instant,
    /// It stops at [`QUORUM_QUERY_COUNT`] while a holder is awaited, whose answer may still be disputed.
    query_count: u32,
    total_query_count: u32,
    is_complete: bool,
}

/// One link's listing.
#[derive(Debug)]
struct Answer {
    relay: RelayId,
    domain: Arc<str>,
    segments: Vec<SegmentId>,
    /// The sequences of which it would list any index that the relay has acknowledged.
    conclusive_sequences: Range<u64>,
}

/// What relays have shown of the broadcasts of earlier runs.
#[derive(Debug, Default)]
pub(in crate::publisher) struct Findings {
    /// The merge of the holders' indexes and heads.
    pub progress: BTreeMap<BroadcastId, Progress>,
    /// From here on, the next two fields are complete.
    pub first_sequence: u64,
    /// The sequences whose hash an index or the journal has, and those that may be saved without either being known.
    pub stated_sequences: BTreeSet<u64>,
    /// Those that relays in three domains list, and the lost ones that a statement calls saved.
    pub saved_sequences: BTreeSet<u64>,
    /// The broadcasts whose silent holders were not awaited because of their age. Their end is unknown.
    pub unconfirmed_broadcasts: BTreeSet<BroadcastId>,
}

impl HolderCheck {
    /// Returns `None` if no earlier run left a broadcast open, or a segment in doubt from `first_doubtful` on.
    pub fn new(
        config: &PublisherConfig,
        stored: &StoredState,
        first_doubtful: Option<u64>,
    ) -> Option<Self> {
        let (state, network) = (&stored.state, config.network.id());
        let records =
            (state.unsettled_broadcasts.iter()).filter(|record| record.network == network);
        let spooled = stored
            .segments
            .iter()
            .map(|segment| segment.last.position.sequence);
        let last_sequence = (spooled
            .clone()
            .chain(stored.unreadable_sequences.iter().copied()))
        .fold(state.high_water_sequence, u64::max);
        // The index of the last saved segment shows that a relay holds the broadcast's end.
        let last_saved = (records.clone())
            .filter(|record| record.state == BroadcastState::Open)
            .map(|record| {
                let runs = record.progress.iter_runs();
                let saved = runs.filter(|(_, state)| *state == SaveState::Saved).last();
                record.broadcast.first_sequence + saved.map_or(0, |(offsets, _)| offsets.end - 1)
            });
        let has_unsettled = records.clone().next().is_some() || !stored.segments.is_empty();
        let first_sequence = (first_doubtful.into_iter().chain(last_saved.min()))
            .chain(has_unsettled.then_some(last_sequence))
            .min()?;
        let broadcasts = stored.segments.iter().map(|segment| segment.broadcast);
        let last_broadcast = broadcasts.chain(state.broadcast).max();
        let key = config.credentials.to_statement_key();
        let mut check = Self {
            delegation_hash: key.delegation.hash(),
            vouch_end: stored.journal.find_vouch_end(&key),
            head: None,
            channel: config.credentials.channel(),
            network,
            sequences: first_sequence..=last_sequence.saturating_add(1),
            last_broadcast,
            open_sequences: (spooled.chain([state.completed_sequence]).max()?).saturating_add(1)
                ..=state.high_water_sequence,
            stored_progress: BTreeMap::new(),
            holders: BTreeMap::new(),
            last_holders: BTreeMap::new(),
            possible_holders: match state.possible_holders.is_empty() {
                true => state.list_relay_ids(),
                false => state.possible_holders.clone(),
            },
            is_copied: !state.possible_holders.is_empty(),
            needs_whole_order: !state.possible_holders.is_empty(),
            unranked_relays: Vec::new(),
            lease_query_count: 0,
            doubtful_broadcasts: (records.clone().filter(|record| {
                Some(record.broadcast) <= last_broadcast && is_doubtful(record, stored)
            }))
            .map(|record| record.broadcast)
            .collect(),
            awaited_holders: Vec::new(),
            findings: Findings::default(),
            indexed_hashes: BTreeSet::new(),
            index_hashes: BTreeSet::new(),
            stated_hashes: BTreeSet::from_iter(
                (stored.journal.segments().iter())
                    .map(|segment| (segment.last.position.sequence, segment.last.hash))
                    .filter(|(sequence, _)| *sequence >= first_sequence),
            ),
            downloads: BTreeMap::new(),
            answers: BTreeMap::new(),
            next_query_at: Instant::default(),
            query_count: 0,
            total_query_count: 0,
            is_complete: false,
        };
        records.for_each(|record| check.add_record(record));
        Some(check)
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns whether an exit should no longer wait for the result.
    pub fn is_overdue(&self) -> bool {
        self.total_query_count >= MAX_QUERY_COUNT
            && (self.needs_whole_order || !self.awaited_holders.is_empty())
    }

    pub fn awaited_holders(&self) -> &[RelayId] {
        &self.awaited_holders
    }

    pub fn needs_whole_order(&self) -> bool {
        self.needs_whole_order
    }

    /// Adds the untruncated storage `order`, on any relay of which the original of a copy can have saved.
    pub fn add_whole_order(&mut self, order: &[Advertisement]) {
        if std::mem::take(&mut self.needs_whole_order) {
            self.unranked_relays = self.possible_holders.clone();
            (self.unranked_relays).retain(|&id| order.iter().all(|relay| relay.id() != id));
            (self.possible_holders).extend(order.iter().map(|relay| relay.id()));
        }
    }

    /// Stops awaiting a possible holder if `lease` is its departure, by which it hands its video over. A lapse shows nothing.
    pub fn apply_lease(&mut self, lease: &Signed<RelayLease>) -> Result<(), Rejection> {
        if lease.standing == LeaseStanding::Departed && self.unranked_relays.contains(&lease.relay)
        {
            lease.verify_signature(lease.relay)?;
            self.unranked_relays.retain(|&id| id != lease.relay);
            self.possible_holders.retain(|&id| id != lease.relay);
        }
        Ok(())
    }

    /// Finds the holders that have yet to answer for the doubtful broadcasts and `doubtful_sequences`. The homes answer
    /// for one that `has_left`, unless three last holders are silent: beyond a partition they could have saved video that
    /// no home has repaired. So could any three relays, if the state is a copy. A small network, where a holder may be
    /// silent, assumes a copy once one is. For a broadcast that is older at `unix_ms` than any record lasts, they get
    /// only [`MAX_QUERY_COUNT`] queries.
    pub fn update_awaited_holders(
        &mut self,
        doubtful_sequences: impl Iterator<Item = u64>,
        has_left: impl Fn(RelayId) -> bool,
        unix_ms: u64,
    ) {
        for sequence in doubtful_sequences {
            let id = (self.holders.keys()).rfind(|id| id.first_sequence <= sequence);
            self.doubtful_broadcasts.extend(id);
        }
        let min_sequence = (unix_ms / 1000).saturating_sub(RECORD_LIFETIME.as_secs());
        let is_silent =
            |relay: &RelayId| self.answers.values().all(|answer| answer.relay != *relay);
        let mut awaited = BTreeSet::new();
        self.findings.unconfirmed_broadcasts.clear();
        for id in &self.doubtful_broadcasts {
            let last_holders = self.last_holders[id].iter().copied();
            let silent_count = last_holders.filter(is_silent).count();
            let holders = self.holders[id].iter().copied().filter(is_silent);
            let mut needed = BTreeSet::from_iter(
                holders.filter(|&relay| silent_count >= SAVED_DOMAIN_COUNT || !has_left(relay)),
            );
            if self.is_copied
                || silent_count > 0 && self.possible_holders.len() <= MAX_SMALL_RELAY_COUNT
            {
                let possible = self.possible_holders.iter().chain(&self.holders[id]);
                let silent = BTreeSet::from_iter(possible.copied().filter(is_silent));
                if silent.len() >= SAVED_DOMAIN_COUNT {
                    needed.extend(silent);
                }
            }
            if id.compute_sequences(&self.stored_progress[id]).end > min_sequence
                || self.total_query_count < MAX_QUERY_COUNT
            {
                awaited.extend(needed);
            } else if !needed.is_empty() {
                self.findings.unconfirmed_broadcasts.insert(*id);
            }
        }
        self.awaited_holders = Vec::from_iter(awaited);
    }

    /// Returns whether any three holders include an honest one that has answered, if a fifth of `relay_count` relays lie.
    fn has_honest_witness(&self, relay_count: usize) -> bool {
        let is_conclusive = |relay: &RelayId| {
            self.answers.values().any(|answer| {
                let sequences = &answer.conclusive_sequences;
                answer.relay == *relay
                    && sequences.contains(self.sequences.start())
                    && sequences.end == u64::MAX
            })
        };
        let holders = (self.doubtful_broadcasts.iter()).flat_map(|id| &self.holders[id]);
        let holders = holders.chain(&self.awaited_holders);
        let unknown = BTreeSet::from_iter(holders.filter(|relay| !is_conclusive(relay)));
        unknown.len() + relay_count / 5 < SAVED_DOMAIN_COUNT
    }

    /// Keeps `sequence` pending, since the answers do not show that it is unsaved.
    pub fn keep_pending(&mut self, sequence: u64) {
        self.findings.stated_sequences.insert(sequence);
    }

    pub fn into_findings(mut self) -> Findings {
        for sequence in BTreeSet::from_iter(self.iter_listed().map(|id| id.sequence)) {
            if !self.is_stated_saved(sequence) {
                self.confirm_save(sequence);
            }
        }
        (self.findings.stated_sequences)
            .extend(self.stated_hashes.iter().map(|(sequence, _)| *sequence));
        Findings {
            first_sequence: *self.sequences.start(),
            ..self.findings
        }
    }

    /// Returns what the holders state of each broadcast, as far as this run's key may repeat it.
    pub fn iter_progress(&self) -> impl Iterator<Item = (BroadcastId, Progress)> {
        let end_sequence = self.vouch_end.unwrap_or(u64::MAX);
        self.findings.progress.iter().map(move |(&id, progress)| {
            (
                id,
                progress.limit_segments(end_sequence.saturating_sub(id.first_sequence)),
            )
        })
    }

    /// Counts the segment of a verified `head`.
    pub fn add_head(&mut self, head: &SignedHeader) {
        let count = (head.position.sequence + 1).saturating_sub(head.broadcast.first_sequence);
        self.merge_progress(
            head.broadcast,
            &Progress::from_run(count, SaveState::Pending),
        );
        if Some(head.broadcast) == self.last_broadcast {
            self.head = self.head.max(Some(head.position));
        }
    }

    /// Returns the sequence of the head if the last run may have been killed before it wrote any of it.
    pub fn find_open_head(&self) -> Option<u64> {
        Some(self.head?.sequence).filter(|sequence| self.open_sequences.contains(sequence))
    }

    /// Returns whether a head, an index or the journal shows that `content` is not the whole segment.
    pub fn shows_later_part(&self, content: &SpooledSegment) -> bool {
        let last = content.last;
        let sequence = last.position.sequence;
        let stated = (sequence, Hash([0; 32]))..=(sequence, Hash([u8::MAX; 32]));
        Some(content.broadcast) == self.last_broadcast && Some(last.position) < self.head
            || (self.stated_hashes.range(stated)).any(|(_, hash)| *hash != last.hash)
    }

    pub fn iter_listed(&self) -> impl Iterator<Item = &SegmentId> {
        self.answers.values().flat_map(|answer| &answer.segments)
    }

    /// Adds verified `progress`, unless `broadcast` is a later encoder's.
    fn merge_progress(&mut self, broadcast: BroadcastId, progress: &Progress) {
        if Some(broadcast) <= self.last_broadcast {
            let merged = self.findings.progress.entry(broadcast).or_default();
            *merged = merged.merge(progress);
        }
    }

    /// Merges the first listing of `home`, and returns whether `listing` is that.
    pub fn add_listing(
        &mut self,
        home: &Home,
        listing: &Listing,
        floor: u64,
    ) -> Result<bool, Rejection> {
        if self.is_complete || self.answers.contains_key(&home.connection) {
            return Ok(false);
        }
        for statement in &listing.statements {
            if let Statement::Index(index) = statement
                && Some(index.broadcast) <= self.last_broadcast
                && !statement.is_void(floor)
                && !self.index_hashes.contains(&statement.hash())
            {
                index.delegation.check_network(self.network)?;
                statement.verify(self.channel)?;
                self.index_hashes.insert(statement.hash());
                let hashes = (index.hashed_sequences()).zip(index.last_hashes.iter().copied());
                self.indexed_hashes.extend(hashes.clone());
                if index.delegation_hash == self.delegation_hash || statement.is_vouch() {
                    self.stated_hashes.extend(hashes);
                }
                self.merge_progress(index.broadcast, &index.progress);
            }
        }
        let rebuilt_end =
            (listing.rebuilding_through_sequence).map_or(0, |last| last.saturating_add(1));
        let end_sequence = match listing.segments.last() {
            _ if !listing.is_synchronized || listing.is_blocked => 0,
            last if listing.is_truncated => last.map_or(0, |id| id.sequence),
            _ => u64::MAX,
        };
        let answer = Answer {
            relay: home.relay.id(),
            domain: home.relay.domain().clone(),
            segments: Vec::from_iter(listing.segments.iter().take(MAX_LISTING_LENGTH).copied()),
            conclusive_sequences: rebuilt_end.max(listing.retained_from_sequence)..end_sequence,
        };
        self.answers.insert(home.connection, answer);
        Ok(true)
    }

    /// Asks the homes that have not answered, and returns whether the answers have just come to suffice. While one
    /// `is_disputed`, or a holder is needed, they do not. If the spool `has_loss`, every holder is.
    pub fn advance_check(
        &mut self,
        now: Instant,
        homes: &Homes,
        is_disputed: bool,
        has_loss: bool,
        outbox: &mut Outbox,
    ) -> bool {
        let connections = homes.iter_responsive(now).map(|home| home.connection);
        let (answered, unanswered): (Vec<_>, Vec<_>) =
            connections.partition(|connection| self.answers.contains_key(connection));
        if self.is_complete || answered.is_empty() && unanswered.is_empty() {
            return false;
        }
        if now >= self.next_query_at {
            (self.next_query_at, self.query_count) = (now + QUERY_INTERVAL, self.query_count + 1);
            self.total_query_count += 1;
            if !self.unranked_relays.is_empty()
                && self.lease_query_count < HOME_COUNT
                && let Some(&connection) =
                    answered.get(self.lease_query_count % answered.len().max(1))
            {
                self.lease_query_count += 1;
                for relay in &self.unranked_relays {
                    outbox.send_control(connection, ControlMessage::GetChannel(ChannelId(relay.0)));
                }
            }
            for &connection in &unanswered {
                let request = ArchiveMessage::List {
                    channel: self.channel,
                    first_sequence: *self.sequences.start(),
                    last_sequence: *self.sequences.end(),
                };
                outbox.send_control(connection, request);
            }
        }
        let lacks_holder = !self.awaited_holders.is_empty();
        if self.needs_whole_order
            || lacks_holder
                && (has_loss
                    || homes.is_order_short()
                    || !self.has_honest_witness(homes.count_known_relays()))
        {
            self.query_count = self.query_count.min(QUORUM_QUERY_COUNT);
            return false;
        }
        let (has_all, has_enough) = (unanswered.is_empty(), answered.len() >= SAVED_DOMAIN_COUNT);
        let has_quorum = has_all && has_enough && !lacks_holder
            || (has_all || has_enough) && self.query_count >= QUORUM_QUERY_COUNT;
        self.is_complete = has_quorum && !is_disputed || self.query_count >= MAX_QUERY_COUNT;
        self.is_complete
    }

    pub fn add_record(&mut self, record: &BroadcastRecord) {
        if Some(record.broadcast) <= self.last_broadcast {
            let progress = self.stored_progress.entry(record.broadcast).or_default();
            *progress = progress.merge(&record.progress);
            let holders = self.holders.entry(record.broadcast).or_default();
            holders.extend(record.holders.iter().chain(&record.former_holders));
            (self.last_holders.entry(record.broadcast).or_default()).extend(&record.holders);
        }
    }

    /// Adds a verified `part` to the download on `connection`, and returns the parts once they form a segment that
    /// the streamer has stated. Anyone with a stolen key can sign others, and an index would vouch for them.
    pub fn add_part(&mut self, connection: ConnectionId, part: Part) -> Option<Vec<Part>> {
        let parts = self.downloads.entry(connection).or_default();
        let last = part.header.link();
        if last.position.part == 0 {
            parts.clear();
        } else if parts.last().map(|previous| previous.header.link()) != part.header.previous {
            return None;
        }
        parts.push(part);
        (self
            .stated_hashes
            .contains(&(last.position.sequence, last.hash)))
        .then(|| std::mem::take(parts))
    }

    /// Returns whether `id` is a stated segment. A saved one is needed too, since its file shows that it may not be spread.
    pub fn needs_download(&self, id: &SegmentId) -> bool {
        self.stated_hashes.contains(&(id.sequence, id.last_hash))
    }

    /// Returns whether a statement says that `sequence` is saved, or three domains list the segment that an index
    /// or the journal names. No statement follows a run's last save.
    pub fn confirm_save(&mut self, sequence: u64) -> bool {
        let is_own = |id: &SegmentId| {
            id.sequence == sequence && self.stated_hashes.contains(&(sequence, id.last_hash))
        };
        let holders = (self.answers.values()).filter(|answer| answer.segments.iter().any(is_own));
        let is_saved = self.is_stated_saved(sequence)
            || count_domains(holders.map(|answer| &answer.domain)) >= SAVED_DOMAIN_COUNT;
        if is_saved {
            self.findings.saved_sequences.insert(sequence);
        }
        is_saved
    }

    /// Returns whether every holder has shown that it lacks the segment with `sequence`, or an index with its hash, without
    /// which no receipt counts. Fewer do not suffice, since some may lie.
    pub fn is_known_unsaved(&self, sequence: u64) -> bool {
        let mut answers = self.iter_holder_answers(sequence).peekable();
        let is_held = |id: &SegmentId| {
            id.sequence == sequence && self.indexed_hashes.contains(&(sequence, id.last_hash))
        };
        !self.iter_listed().any(is_held)
            && answers.peek().is_some()
            && answers.all(|answer| {
                answer.is_some_and(|answer| answer.conclusive_sequences.contains(&sequence))
            })
    }

    fn iter_holder_answers(&self, sequence: u64) -> impl Iterator<Item = Option<&Answer>> {
        let broadcast = (self.holders.iter()).rfind(|(id, _)| id.first_sequence <= sequence);
        (broadcast.into_iter().flat_map(|(_, holders)| holders))
            .map(|&relay| self.answers.values().find(|answer| answer.relay == relay))
    }

    pub fn is_stated_saved(&self, sequence: u64) -> bool {
        (self.stored_progress.iter().chain(&self.findings.progress)).any(|(broadcast, progress)| {
            let offset = sequence.checked_sub(broadcast.first_sequence);
            offset.and_then(|offset| progress.get_state(offset)) == Some(SaveState::Saved)
        })
    }
}

/// Returns whether a restart would close `record`, or abandon a pending segment that the journal lacks.
fn is_doubtful(record: &BroadcastRecord, stored: &StoredState) -> bool {
    let mut pending_offsets = (record.progress.iter_runs())
        .filter(|(_, state)| *state == SaveState::Pending)
        .flat_map(|(offsets, _)| offsets);
    let first_sequence = record.broadcast.first_sequence;
    record.state < BroadcastState::Aborted
        || pending_offsets
            .any(|offset| (stored.journal.find_segment(first_sequence + offset)).is_none())
}
