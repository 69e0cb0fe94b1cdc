//! What a streamer states about its published segments: where one ends, and which are its own.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    ChannelId, Delegated, Delegation, Hash, Link, MAX_SEQUENCE, NetworkId, Position, Record,
    Rejection, SessionKey, SessionRecord, Signed, SignedHeader, SignedSegmentIndex,
};

/// Most segments in one [`Vouch`], which then takes 2.3 KB.
pub const MAX_VOUCH_LENGTH: usize = 64;
const _: () = assert!(crate::MAX_INDEX_HASH_COUNT <= MAX_VOUCH_LENGTH);
/// The part index that makes a [`Seal`] a resumption. No segment has it, so it seals none.
const RESUMPTION_PART: u16 = u16::MAX;

/// States that a segment without a last part ends at `last`. It counts only if its key is at least
/// as new as the segment's, and stays true when that key is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the signer's delegation covers.
    pub delegated_sequence: u64,
    /// The segment's highest part.
    pub last: Link,
}

/// Countersigns consecutive segments. While the signer is unrevoked they stay valid, whatever
/// happens to the keys that signed their parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the signer's delegation covers.
    pub delegated_sequence: u64,
    /// Sequence of the first segment.
    pub first_sequence: u64,
    /// The header hash of each segment's highest part, which commits to its other parts.
    pub last_hashes: Vec<Hash>,
}

/// A signed statement that is stored and served beside the segments that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// Where a segment ends.
    Seal(Delegated<Seal>),
    /// Which segments the streamer signed.
    Vouch(Delegated<Vouch>),
    /// Which segments the streamer signed, where they end, and which are saved or abandoned.
    Index(SignedSegmentIndex),
}

/// The verified statements of one channel.
#[derive(Clone, Debug, Default)]
pub struct StatementSet {
    /// Sorted by first sequence and record hash. A map of these keys would take five times the memory.
    statements: VecDeque<Statement>,
}

impl Record for Seal {
    const DOMAIN_TAG: &'static str = "gust/storage-endorsement";
}

impl SessionRecord for Seal {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.delegated_sequence
    }
}

impl Record for Vouch {
    const DOMAIN_TAG: &'static str = "gust/vouch";
}

impl SessionRecord for Vouch {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.delegated_sequence
    }

    fn check_fields(&self) -> Result<(), Rejection> {
        ensure(
            (1..=MAX_VOUCH_LENGTH).contains(&self.last_hashes.len())
                && self.first_sequence <= MAX_SEQUENCE,
            Rejection::Malformed("the vouch is empty, too long or out of range"),
        )
    }
}

impl Statement {
    /// Signs that a segment ends at `last`.
    pub fn sign_seal(key: &SessionKey, last: Link) -> Self {
        Self::Seal(key.sign_record(Seal {
            channel: key.delegation.channel,
            delegation_hash: key.delegation.hash(),
            delegated_sequence: key.delegation.first_sequence,
            last,
        }))
    }

    /// As earlier releases did, signs that relays may lack the segments before `sequence`, whose first part links to `previous_hash`.
    /// It is encoded as a seal, which every version of the relay stores and lists. Returns `None` if `key`
    /// has expired at `sequence`.
    pub fn sign_resumption(key: &SessionKey, sequence: u64, previous_hash: Hash) -> Option<Self> {
        let statement = Self::sign_seal(key, create_resumption_link(sequence, previous_hash));
        statement
            .verify(statement.channel())
            .is_ok()
            .then_some(statement)
    }

    /// Returns whether this is a resumption at `sequence`.
    pub fn is_resumption_at(&self, sequence: u64) -> bool {
        matches!(self, Self::Seal(seal) if seal.last.position == Position::new(sequence, RESUMPTION_PART))
    }

    /// Vouches for the segments whose highest parts are `links`, in as few records as their order allows.
    pub fn sign_vouches(key: &SessionKey, links: &[Link]) -> Vec<Self> {
        links
            .chunk_by(|link, next| link.position.sequence + 1 == next.position.sequence)
            .flat_map(|run| run.chunks(MAX_VOUCH_LENGTH))
            .map(|run| {
                Self::Vouch(key.sign_record(Vouch {
                    channel: key.delegation.channel,
                    delegation_hash: key.delegation.hash(),
                    delegated_sequence: key.delegation.first_sequence,
                    first_sequence: run[0].position.sequence,
                    last_hashes: run.iter().map(|link| link.hash).collect(),
                }))
            })
            .collect()
    }

    /// Checks that the signatures chain to `channel`, and that a session key names no sequence after
    /// its expiry. Revocation is not checked.
    pub fn verify(&self, channel: ChannelId) -> Result<(), Rejection> {
        ensure(
            self.delegation().is_for_statements()
                || *self.sequences().end() <= self.delegation().last_sequence,
            Rejection::OutsideDelegation,
        )?;
        match self {
            Self::Seal(seal) => seal.verify(channel),
            Self::Vouch(vouch) => vouch.verify(channel),
            Self::Index(index) => {
                ensure(index.channel == channel, Rejection::WrongChannel)?;
                index.verify_statement(index.broadcast.compute_last_sequence(&index.progress))
            }
        }
    }

    /// Returns the channel that the statement names.
    pub fn channel(&self) -> ChannelId {
        match self {
            Self::Seal(seal) => seal.channel,
            Self::Vouch(vouch) => vouch.channel,
            Self::Index(index) => index.channel,
        }
    }

    /// Returns the record hash.
    pub fn hash(&self) -> Hash {
        match self {
            Self::Seal(seal) => seal.hash(),
            Self::Vouch(vouch) => vouch.hash(),
            Self::Index(index) => index.hash(),
        }
    }

    /// Returns the signer's delegation.
    pub fn delegation(&self) -> &Signed<Delegation> {
        match self {
            Self::Seal(seal) => &seal.delegation,
            Self::Vouch(vouch) => &vouch.delegation,
            Self::Index(index) => &index.delegation,
        }
    }

    /// Returns whether this is a segment index.
    pub fn is_index(&self) -> bool {
        matches!(self, Self::Index(_))
    }

    /// Returns whether this is a vouch, or an index with hashes that the identity key signed.
    pub fn is_vouch(&self) -> bool {
        match self {
            Self::Seal(_) => false,
            Self::Vouch(_) => true,
            Self::Index(index) => {
                index.delegation.is_for_statements() && !index.last_hashes.is_empty()
            }
        }
    }

    /// Returns whether both are indexes, and this one makes `other` redundant for every range that names `other`.
    pub fn covers(&self, other: &Self) -> bool {
        let (Self::Index(index), Self::Index(other_index)) = (self, other) else {
            return false;
        };
        self.sequences().contains(&other_index.first_sequence) && index.covers(other_index)
    }

    /// Returns whether this is a vouch or index of a session key that has expired at `unix_ms`. It counts if it
    /// was stored earlier, but nobody may submit it.
    pub fn is_late_vouch(&self, unix_ms: u64) -> bool {
        !matches!(self, Self::Seal(_))
            && !self.delegation().is_for_statements()
            && self.delegation().is_expired(unix_ms)
    }

    /// Returns the serial of that delegation.
    pub fn serial(&self) -> u64 {
        self.delegation().serial
    }

    /// See [`Delegation::precedence`].
    pub fn precedence(&self) -> (u64, bool) {
        self.delegation().precedence()
    }

    /// Returns the sequences of the segments that it names. An index without hashes names its `first_sequence`.
    pub fn sequences(&self) -> RangeInclusive<u64> {
        let (first_sequence, count) = match self {
            Self::Seal(seal) => (seal.last.position.sequence, 1),
            Self::Vouch(vouch) => (vouch.first_sequence, vouch.last_hashes.len().max(1)),
            Self::Index(index) => (index.first_sequence, index.last_hashes.len().max(1)),
        };
        first_sequence..=first_sequence.saturating_add(count as u64 - 1)
    }

    /// Returns the hash of the highest part of each of [`Self::sequences`]. An index may have none.
    pub fn last_hashes(&self) -> &[Hash] {
        match self {
            Self::Seal(seal) => std::slice::from_ref(&seal.last.hash),
            Self::Vouch(vouch) => &vouch.last_hashes,
            Self::Index(index) => &index.last_hashes,
        }
    }

    /// Returns whether this is a vouch or index whose signer `floor` revokes, so that it states nothing.
    pub fn is_void(&self, floor: u64) -> bool {
        !matches!(self, Self::Seal(_)) && self.serial() < floor
    }

    /// Returns whether it names the segment whose highest part is `last`.
    pub fn names_segment(&self, last: Link) -> bool {
        match self {
            Self::Seal(seal) => seal.last == last,
            Self::Vouch(vouch) => {
                let index = last.position.sequence.checked_sub(vouch.first_sequence);
                let index = index.and_then(|index| usize::try_from(index).ok());
                index.and_then(|index| vouch.last_hashes.get(index)) == Some(&last.hash)
            }
            Self::Index(index) => index.get_hash(last.position.sequence) == Some(last.hash),
        }
    }

    /// Returns whether this is a seal or index by which a segment of the key with `serial` ends at `last`.
    pub fn states_end(&self, last: Link, serial: u64) -> bool {
        !matches!(self, Self::Vouch(_)) && self.serial() >= serial && self.names_segment(last)
    }

    fn key(&self) -> (u64, Hash) {
        (*self.sequences().start(), self.hash())
    }
}

impl StatementSet {
    /// Verifies and adds `statement`, and returns whether it is new. A known one costs no signature check.
    pub fn insert(&mut self, channel: ChannelId, statement: &Statement) -> Result<bool, Rejection> {
        if self.contains(statement) {
            return Ok(false);
        }
        statement.verify(channel)?;
        Ok(self.insert_verified(statement))
    }

    /// Adds a statement that the caller has verified, and returns whether it is new.
    pub fn insert_verified(&mut self, statement: &Statement) -> bool {
        let found = self.find_index(statement);
        match found {
            Ok(index) => self.statements[index] = statement.clone(),
            Err(index) => {
                if self.len() == self.statements.capacity() {
                    self.statements.reserve_exact(self.len() / 8 + 1);
                }
                self.statements.insert(index, statement.clone());
            }
        }
        found.is_err()
    }

    /// Adds the statements of `other`, a set of the same channel.
    pub fn merge(&mut self, other: &Self) {
        for statement in &other.statements {
            self.insert_verified(statement);
        }
    }

    /// Returns whether the set holds the content of `statement`.
    pub fn contains(&self, statement: &Statement) -> bool {
        self.find_index(statement).is_ok()
    }

    /// Removes the statements whose key is not valid on `network`.
    pub fn retain_network(&mut self, network: NetworkId) {
        self.statements
            .retain(|statement| statement.delegation().check_network(network).is_ok());
    }

    /// Removes `statement`.
    pub fn remove(&mut self, statement: &Statement) {
        if let Ok(index) = self.find_index(statement) {
            self.statements.remove(index);
        }
    }

    /// Removes the statements that name only sequences below `sequence`.
    pub fn remove_before(&mut self, sequence: u64) {
        let mut earlier = Vec::from_iter(self.statements.drain(..self.count_before(sequence)));
        earlier.retain(|statement| *statement.sequences().end() >= sequence);
        for statement in earlier.into_iter().rev() {
            self.statements.push_front(statement);
        }
    }

    /// Returns the number of statements.
    pub fn len(&self) -> usize {
        self.statements.len()
    }

    /// Returns whether there are none.
    pub fn is_empty(&self) -> bool {
        self.statements.is_empty()
    }

    /// Returns the statements that name one of `sequences`, by ascending first sequence.
    pub fn iter_range(&self, sequences: RangeInclusive<u64>) -> impl Iterator<Item = &Statement> {
        let (first_sequence, last_sequence) = sequences.into_inner();
        let start = first_sequence.saturating_sub(MAX_VOUCH_LENGTH as u64 - 1);
        self.statements
            .range(self.count_before(start)..)
            .take_while(move |statement| *statement.sequences().start() <= last_sequence)
            .filter(move |statement| *statement.sequences().end() >= first_sequence)
    }

    /// Returns a seal of the segment that ends at `last` and that the key with `serial` signed.
    pub fn find_seal(&self, last: Link, serial: u64) -> Option<&Statement> {
        self.iter_naming(last).find(|statement| {
            matches!(statement, Statement::Seal(_)) && statement.serial() >= serial
        })
    }

    /// The same, or an index that names it.
    pub fn find_signed_end(&self, last: Link, serial: u64) -> Option<&Statement> {
        let mut indexes = self
            .iter_naming(last)
            .filter(|statement| statement.is_index());
        (self.find_seal(last, serial)).or_else(|| indexes.find(|index| index.serial() >= serial))
    }

    /// Returns the resumption at the segment that starts with `first`.
    pub fn find_resumption(&self, first: &SignedHeader) -> Option<&Statement> {
        let link = create_resumption_link(first.position.sequence, first.previous?.hash);
        self.find_seal(link, first.serial())
    }

    /// Returns the vouch of the highest precedence for the segment that ends at `last`, unless `floor` revokes it.
    pub fn find_vouch(&self, last: Link, floor: u64) -> Option<&Statement> {
        self.iter_naming(last)
            .filter(|statement| statement.is_vouch() && !statement.is_void(floor))
            .max_by_key(|statement| statement.precedence())
    }

    fn find_index(&self, statement: &Statement) -> Result<usize, usize> {
        (self.statements).binary_search_by_key(&statement.key(), Statement::key)
    }

    /// Returns the number of statements whose first sequence is below `sequence`.
    fn count_before(&self, sequence: u64) -> usize {
        (self.statements).partition_point(|statement| *statement.sequences().start() < sequence)
    }

    fn iter_naming(&self, last: Link) -> impl Iterator<Item = &Statement> {
        self.iter_range(last.position.sequence..=last.position.sequence)
            .filter(move |statement| statement.names_segment(last))
    }
}

fn create_resumption_link(sequence: u64, previous_hash: Hash) -> Link {
    Link {
        position: Position::new(sequence, RESUMPTION_PART),
        hash: previous_hash,
    }
}
