//! A reader's merge of one channel's broadcast records and segment indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::rejection::ensure;
use crate::{
    BroadcastId, BroadcastState, ChannelId, Hash, IDENTITY_SERIAL, Progress, Rejection, RelayId,
    SaveState, Statement, VerifiedBroadcastRecord, VerifiedHeader, VerifiedSegmentIndex,
};

/// What a channel's keys have stated about its broadcasts. Neither the order nor a repetition of insertions matters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BroadcastSet {
    channel: ChannelId,
    broadcasts: BTreeMap<BroadcastId, Statements>,
    /// Each sequence and hash in an explicit vouch. A vouch names no broadcast.
    explicit_hashes: BTreeSet<(u64, Hash)>,
}

/// The precedences of the identity key's automatic statements, and of an explicit vouch.
const AUTOMATIC_PRECEDENCE: (u64, bool) = (IDENTITY_SERIAL, false);
const EXPLICIT_PRECEDENCE: (u64, bool) = (IDENTITY_SERIAL, true);

/// The statements about one broadcast. They are kept apart by signer, since a later revocation voids some.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Statements {
    /// By record hash.
    records: BTreeMap<Hash, VerifiedBroadcastRecord>,
    /// The merged progress of the records and indexes of each serial.
    progress: BTreeMap<u64, Progress>,
    /// Each sequence with a signer's precedence and the hash that it states.
    hashes: BTreeSet<(u64, (u64, bool), Hash)>,
    /// The highest precedence that has stated a hash, also one that was removed since.
    hash_precedence: Option<(u64, bool)>,
    /// The segment count at each end marker, with a serial that signed or vouches for it.
    end_markers: BTreeSet<(u64, u64)>,
}

/// One broadcast under one revocation floor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MergedBroadcast {
    /// The record of the highest precedence, and then the latest. It gives the show, the predecessor and the title.
    pub record: VerifiedBroadcastRecord,
    /// Only revoked keys have signed a record. The other fields are then what those keys stated.
    pub is_revoked: bool,
    /// Closed only if no statement counts more segments than a close.
    pub state: BroadcastState,
    /// The segments.
    pub progress: Progress,
    /// The identity key has closed it, not after a crash, and nothing is pending, so no other relay can know more.
    pub is_final: bool,
    /// Every relay that a record names, first the holders of `record`.
    pub holders: Vec<RelayId>,
}

/// The known broadcasts of one run of a publisher.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Show {
    /// At least one, in ascending order.
    broadcasts: Vec<MergedBroadcast>,
}

impl BroadcastSet {
    /// Creates an empty set.
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            broadcasts: BTreeMap::new(),
            explicit_hashes: BTreeSet::new(),
        }
    }

    /// Adds `record`, unless it is another channel's.
    pub fn insert_record(&mut self, record: VerifiedBroadcastRecord) -> Result<(), Rejection> {
        ensure(record.channel == self.channel, Rejection::WrongChannel)?;
        let statements = self.broadcasts.entry(record.broadcast).or_default();
        statements.merge_progress(record.serial(), &record.progress);
        statements.records.insert(record.hash(), record);
        Ok(())
    }

    /// Adds what `index` states, unless it is another channel's.
    pub fn insert_index(&mut self, index: &VerifiedSegmentIndex) -> Result<(), Rejection> {
        ensure(index.channel == self.channel, Rejection::WrongChannel)?;
        let statements = self.broadcasts.entry(index.broadcast).or_default();
        statements.merge_progress(index.serial(), &index.progress);
        let precedence = index.delegation.precedence();
        for (sequence, &hash) in index.hashed_sequences().zip(&index.last_hashes) {
            statements.insert_hash(sequence, precedence, hash);
            if precedence == AUTOMATIC_PRECEDENCE
                && self.explicit_hashes.contains(&(sequence, hash))
            {
                statements.insert_hash(sequence, EXPLICIT_PRECEDENCE, hash);
            }
        }
        Ok(())
    }

    /// Adds what `statement`, which the caller has verified for this channel, says about broadcasts. An explicit vouch
    /// counts for the broadcast under which the identity key lists the same hash, since another key could copy it.
    pub fn insert_statement(&mut self, statement: &Statement) {
        match statement {
            Statement::Index(index) => {
                let _ = self.insert_index(&VerifiedSegmentIndex::from_own_storage(index.clone()));
            }
            Statement::Vouch(vouch) if statement.precedence() == EXPLICIT_PRECEDENCE => {
                for (sequence, &hash) in statement.sequences().zip(&vouch.last_hashes) {
                    self.insert_explicit_hash(sequence, hash);
                }
            }
            Statement::Vouch(_) | Statement::Seal(_) => {}
        }
    }

    /// Counts the segments that `header` shows to be complete, as pending ones. An end marker also closes the
    /// broadcast, which is not final without its record. Another channel's is ignored.
    pub fn insert_header(&mut self, header: &VerifiedHeader) {
        if header.channel == self.channel {
            let earlier_count = header.position.sequence - header.broadcast.first_sequence;
            let count = earlier_count + u64::from(header.flags.is_last);
            let statements = self.broadcasts.entry(header.broadcast).or_default();
            statements.merge_progress(
                header.serial(),
                &Progress::from_run(count, SaveState::Pending),
            );
            statements.insert_end_marker(header, header.serial());
        }
    }

    /// Adds the hash of the segment that ends at `last`, for which a key of `precedence` vouches.
    pub fn insert_vouched_segment(&mut self, last: &VerifiedHeader, precedence: (u64, bool)) {
        if last.channel == self.channel {
            let statements = self.broadcasts.entry(last.broadcast).or_default();
            statements.insert_hash(last.position.sequence, precedence, last.hash());
            statements.insert_end_marker(last, precedence.0);
        }
    }

    /// Drops the stated hashes of the parts that precede `last` in its segment, which are `earlier_hashes`, if a key of no
    /// lower authority states that of `last`. A restored backup may end a segment too early, which is no fork.
    pub fn remove_prefix_hashes(
        &mut self,
        last: &VerifiedHeader,
        earlier_hashes: &[Hash],
        floor: u64,
    ) {
        let sequence = last.position.sequence;
        let stated = Vec::from_iter(self.iter_hashes(last.broadcast, sequence, floor));
        let whole = stated.iter().find(|(_, hash)| *hash == last.hash());
        if let Some(((whole_precedence, _), statements)) =
            whole.zip(self.broadcasts.get_mut(&last.broadcast))
        {
            for &(precedence, hash) in &stated {
                let is_outranking =
                    precedence > *whole_precedence && precedence >= AUTOMATIC_PRECEDENCE;
                if earlier_hashes.contains(&hash) && !is_outranking {
                    statements.hashes.remove(&(sequence, precedence, hash));
                }
            }
        }
    }

    /// Adds all that `other` has, and returns whether that included a new record. Another channel's set is ignored.
    pub fn merge_set(&mut self, other: &Self) -> bool {
        let mut has_new_record = false;
        for (&id, added) in other
            .broadcasts
            .iter()
            .filter(|_| other.channel == self.channel)
        {
            let statements = self.broadcasts.entry(id).or_default();
            for (&hash, record) in &added.records {
                has_new_record |= statements.records.insert(hash, record.clone()).is_none();
            }
            for (&serial, progress) in &added.progress {
                statements.merge_progress(serial, progress);
            }
            statements.hashes.extend(&added.hashes);
            statements.end_markers.extend(&added.end_markers);
            statements.hash_precedence = statements.hash_precedence.max(added.hash_precedence);
        }
        let added = other
            .explicit_hashes
            .iter()
            .filter(|_| other.channel == self.channel);
        for (sequence, hash) in BTreeSet::from_iter(added.chain(&self.explicit_hashes).copied()) {
            self.insert_explicit_hash(sequence, hash);
        }
        has_new_record
    }

    /// Frees the hashes of the sequences below `sequence`. Their broadcasts keep the authority that those gave them.
    pub fn remove_hashes_before(&mut self, sequence: u64) {
        let hash = Hash([0; 32]);
        self.explicit_hashes = self.explicit_hashes.split_off(&(sequence, hash));
        for statements in self.broadcasts.values_mut() {
            statements.hashes = statements.hashes.split_off(&(sequence, (0, false), hash));
        }
    }

    /// Returns every version of every record.
    pub fn iter_records(&self) -> impl Iterator<Item = &VerifiedBroadcastRecord> {
        (self.broadcasts.values()).flat_map(|statements| statements.records.values())
    }

    /// Returns whether it has any record of `broadcast`.
    pub fn has_record(&self, broadcast: BroadcastId) -> bool {
        (self.broadcasts.get(&broadcast)).is_some_and(|statements| !statements.records.is_empty())
    }

    fn insert_explicit_hash(&mut self, sequence: u64, hash: Hash) {
        self.explicit_hashes.insert((sequence, hash));
        for statements in self.broadcasts.values_mut() {
            if (statements.hashes).contains(&(sequence, AUTOMATIC_PRECEDENCE, hash)) {
                statements.insert_hash(sequence, EXPLICIT_PRECEDENCE, hash);
            }
        }
    }

    /// Returns whether it has the record with `hash`, so that a reader need not verify each relay's copy.
    pub fn contains_record(&self, broadcast: BroadcastId, hash: Hash) -> bool {
        (self.broadcasts.get(&broadcast))
            .is_some_and(|statements| statements.records.contains_key(&hash))
    }

    /// Returns `broadcast` under the revocation `floor`, if it has a record. Other keys cannot change a final one.
    pub fn merge_broadcast(&self, broadcast: BroadcastId, floor: u64) -> Option<MergedBroadcast> {
        let statements = self.broadcasts.get(&broadcast)?;
        let by_identity = statements.merge(floor.max(IDENTITY_SERIAL));
        (by_identity.filter(|merged| merged.is_final))
            .or_else(|| statements.merge(floor))
            .or_else(|| {
                Some(MergedBroadcast {
                    is_revoked: true,
                    is_final: false,
                    ..statements.merge(0)?
                })
            })
    }

    /// Returns every broadcast that has a record, in ascending order.
    pub fn iter_broadcasts(&self, floor: u64) -> impl Iterator<Item = MergedBroadcast> {
        (self.broadcasts.keys()).filter_map(move |&id| self.merge_broadcast(id, floor))
    }

    /// Returns the shows, first the one with the newest unrevoked broadcast. One that resumed after another is newer.
    pub fn list_shows(&self, floor: u64) -> Vec<Show> {
        let mut shows: BTreeMap<BroadcastId, Vec<MergedBroadcast>> = BTreeMap::new();
        for broadcast in self.iter_broadcasts(floor) {
            shows
                .entry(broadcast.record.show)
                .or_default()
                .push(broadcast);
        }
        let shows = shows.into_values().rev();
        let mut shows = Vec::from_iter(shows.map(|broadcasts| Show { broadcasts }));
        shows.sort_by_key(|show| {
            std::cmp::Reverse(match show.is_revoked() {
                true => show.id(),
                false => show.get_newest().id(),
            })
        });
        shows
    }

    /// Returns whether relays may have dropped a record that `floor` does not revoke, because the channel is full.
    pub fn may_lack_records(&self, floor: u64) -> bool {
        self.count_registers(0) >= crate::MAX_CHANNEL_RECORD_COUNT
            && self.count_registers(floor)
                >= crate::MAX_CHANNEL_RECORD_COUNT - crate::NEWEST_RECORD_COUNT
    }

    /// Returns how many records of unrevoked keys a relay holds that has the newest version of each.
    fn count_registers(&self, floor: u64) -> usize {
        let unrevoked = self
            .iter_records()
            .filter(|record| record.serial() >= floor);
        BTreeSet::from_iter(unrevoked.map(|record| (record.broadcast, record.delegation_hash)))
            .len()
    }

    /// Returns the highest precedence of an unrevoked key that states a hash of `broadcast`.
    pub(crate) fn find_index_precedence(
        &self,
        broadcast: BroadcastId,
        floor: u64,
    ) -> Option<(u64, bool)> {
        (self.broadcasts.get(&broadcast)?.hash_precedence).filter(|(serial, _)| *serial >= floor)
    }

    /// Returns the hashes that unrevoked keys state for `sequence` of `broadcast`, each with its signer's
    /// precedence, the highest first.
    pub fn iter_hashes(
        &self,
        broadcast: BroadcastId,
        sequence: u64,
        floor: u64,
    ) -> impl Iterator<Item = ((u64, bool), Hash)> {
        let lowest = (sequence, (floor, false), Hash([0; 32]));
        let highest = (sequence, (u64::MAX, true), Hash([u8::MAX; 32]));
        (self.broadcasts.get(&broadcast).into_iter())
            .flat_map(move |statements| statements.hashes.range(lowest..=highest).rev())
            .map(|&(_, precedence, hash)| (precedence, hash))
    }
}

impl Statements {
    fn insert_end_marker(&mut self, header: &VerifiedHeader, serial: u64) {
        let segment_count = header.position.sequence + 1 - header.broadcast.first_sequence;
        (self.end_markers).extend(header.flags.is_end.then_some((segment_count, serial)));
    }

    fn insert_hash(&mut self, sequence: u64, precedence: (u64, bool), hash: Hash) {
        self.hashes.insert((sequence, precedence, hash));
        self.hash_precedence = self.hash_precedence.max(Some(precedence));
    }

    fn merge_progress(&mut self, serial: u64, progress: &Progress) {
        let merged = self.progress.entry(serial).or_default();
        *merged = merged.merge(progress);
    }

    /// Merges the statements of the serials from `floor` on, if a record is among them.
    fn merge(&self, floor: u64) -> Option<MergedBroadcast> {
        let is_unrevoked = |record: &&VerifiedBroadcastRecord| record.serial() >= floor;
        let mut records: Vec<_> = self.records.values().filter(is_unrevoked).collect();
        records.sort_by_key(|record| std::cmp::Reverse(record.get_retention_order()));
        let record = (*records.first()?).clone();
        let progress = (self.progress.range(floor..))
            .fold(Progress::default(), |merged, (_, other)| {
                merged.merge(other)
            });
        let close = (records.iter())
            .filter(|record| record.state != BroadcastState::Open)
            .filter(|record| record.progress.segment_count() == progress.segment_count())
            .map(|record| (record.serial(), record.state))
            .max();
        let count = progress.segment_count();
        let unclosed_state = match self
            .end_markers
            .range((count, floor)..=(count, u64::MAX))
            .next()
        {
            Some(_) => BroadcastState::Ended,
            None => BroadcastState::Open,
        };
        let mut holders = Vec::new();
        let current = records.iter().flat_map(|record| &record.holders);
        for holder in current.chain(records.iter().flat_map(|record| &record.former_holders)) {
            if !holders.contains(holder) {
                holders.push(*holder);
            }
        }
        Some(MergedBroadcast {
            record,
            is_revoked: false,
            state: close.map_or(unclosed_state, |(_, state)| state),
            is_final: close.is_some_and(|(serial, state)| {
                serial == IDENTITY_SERIAL && state != BroadcastState::Aborted
            }) && !progress.has_pending(),
            progress,
            holders,
        })
    }
}

impl MergedBroadcast {
    /// Returns the broadcast's ID.
    pub fn id(&self) -> BroadcastId {
        self.record.broadcast
    }

    /// Returns the sequences of the counted segments.
    pub fn sequences(&self) -> Range<u64> {
        self.id().compute_sequences(&self.progress)
    }
}

impl Show {
    /// Returns the ID of its first broadcast, whose record may have expired.
    pub fn id(&self) -> BroadcastId {
        self.get_newest().record.show
    }

    /// Returns the broadcasts that have a record, in ascending order.
    pub fn broadcasts(&self) -> &[MergedBroadcast] {
        &self.broadcasts
    }

    /// Returns whether the newest broadcast has ended it.
    pub fn is_closed(&self) -> bool {
        self.get_newest().state >= BroadcastState::Aborted
    }

    /// Returns whether only revoked keys have signed its records.
    pub fn is_revoked(&self) -> bool {
        self.broadcasts.iter().all(|broadcast| broadcast.is_revoked)
    }

    /// Returns whether no other relay can know more: it is whole, and its broadcasts are final.
    pub fn is_final(&self) -> bool {
        self.is_whole() && self.broadcasts.iter().all(|broadcast| broadcast.is_final)
    }

    /// Returns whether its broadcasts are closed, and link from its end to its start.
    pub fn is_whole(&self) -> bool {
        self.is_closed()
            && self.broadcasts[0].id() == self.id()
            && (self.broadcasts.iter()).all(|broadcast| broadcast.state != BroadcastState::Open)
            && (self.broadcasts.windows(2))
                .all(|pair| pair[1].record.previous == Some(pair[0].id()))
    }

    /// Returns the highest sequence that a statement counts. An open show may have later ones.
    pub fn last_sequence(&self) -> Option<u64> {
        let sequences = self.broadcasts.iter().map(MergedBroadcast::sequences);
        sequences.filter_map(Iterator::max).max()
    }

    /// Returns the title, unless it is empty or revoked.
    pub fn title(&self) -> Option<&str> {
        let newest = self.get_newest();
        Some(&*newest.record.title).filter(|title| !title.is_empty() && !newest.is_revoked)
    }

    /// Returns the newest unrevoked broadcast, so that a revoked key cannot reopen or rename a show.
    fn get_newest(&self) -> &MergedBroadcast {
        (self.broadcasts.iter())
            .max_by_key(|broadcast| (!broadcast.is_revoked, broadcast.id()))
            .expect("a show has a broadcast")
    }
}
