//! The record that tells every relay of a broadcast. `docs/broadcasts.md` specifies it.

use std::ops::Deref;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    BroadcastId, CLOCK_TOLERANCE_SECONDS, ChannelId, ChannelProfile, Delegated, DirectoryListing,
    Field, Hash, NetworkId, Progress, Record, Rejection, RelayId, SessionRecord,
};

/// Most relays that one record names, former holders included.
pub const MAX_HOLDER_COUNT: usize = 16;
/// Most runs in a record's progress. Indexes have the rest.
pub const MAX_RECORD_RUN_COUNT: usize = 16;
/// Most records of one channel on a relay. That many of the largest size fit in one frame.
pub const MAX_CHANNEL_RECORD_COUNT: usize = 120;
/// Those of them that are the newest broadcasts' whatever their key, so that a full channel still shows its newest show.
pub const NEWEST_RECORD_COUNT: usize = 8;
/// A publisher that still signs or saves segments renews their record after this long.
pub const RECORD_RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
/// Running time for which a relay keeps a record: the renewal interval, the two hours of a segment, and an hour of slack.
pub const RECORD_LIFETIME: Duration = Duration::from_secs(4 * 3600);

/// Whether a broadcast and its show can continue. Of two statements about one segment count, the greater holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BroadcastState {
    /// More segments may follow. It does not say that the publisher is alive.
    Open,
    /// Closed. The show may continue in another broadcast.
    Interrupted,
    /// Closed without an end marker, as after a crash, and the last broadcast of its show. It is never final.
    Aborted,
    /// Closed by the end marker, and the last broadcast of its show.
    Ended,
}

/// States that a broadcast exists, who holds it, and how far it has come.
///
/// An added field never restricts it, so a verifier ignores those that it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BroadcastRecord {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the signer's delegation covers.
    pub delegated_sequence: u64,
    /// The network whose relays hold the broadcast.
    pub network: NetworkId,
    /// The broadcast.
    pub broadcast: BroadcastId,
    /// The first broadcast of its show.
    pub show: BroadcastId,
    /// The preceding broadcast of the show. In a show's first, the newest that the signer knew.
    pub previous: Option<BroadcastId>,
    /// Unix milliseconds on the broadcast's clock, above those of every earlier version.
    pub signed_at_ms: u64,
    /// Whether the count of `progress` is exact.
    pub state: BroadcastState,
    /// The segments that get no more parts and that the encoder may release.
    pub progress: Progress,
    /// The relays that receive the segments now, or did last.
    pub holders: Vec<RelayId>,
    /// Other relays whose receipts counted, newest first.
    pub former_holders: Vec<RelayId>,
    /// The show's title, which may be empty.
    pub title: String,
    /// Present if the show asks to appear in directories.
    pub listing: Option<DirectoryListing>,
}

/// The added field of a record of which a segment was saved late: an upper bound on the seconds from any segment's
/// sequence to its save, from which the retention counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveDelay(pub u64);

impl Field for SaveDelay {
    type Record = BroadcastRecord;
    const NUMBER: u8 = 1;
}

/// A publisher states no shorter [`SaveDelay`].
pub const MIN_SAVE_DELAY_SECONDS: u64 = 60;

/// A record with its signature and delegation, as sent between nodes.
pub type SignedBroadcastRecord = Delegated<BroadcastRecord>;

/// A record whose signatures chain to its channel. Its key may be revoked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBroadcastRecord(SignedBroadcastRecord);

impl Record for BroadcastRecord {
    const DOMAIN_TAG: &'static str = "gust/broadcast-record";
}

impl SessionRecord for BroadcastRecord {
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
        let holders = || self.holders.iter().chain(&self.former_holders);
        ensure(
            holders().count() <= MAX_HOLDER_COUNT
                && self.progress.run_count() <= MAX_RECORD_RUN_COUNT,
            Rejection::Oversized,
        )?;
        let is_repeated = |(index, holder)| holders().take(index).any(|other| other == holder);
        ensure(
            !holders().enumerate().any(is_repeated),
            Rejection::Malformed("the broadcast record repeats a holder"),
        )?;
        let precedes = |earlier: BroadcastId, later: BroadcastId| {
            earlier.first_sequence < later.first_sequence
        };
        let continues_show = |previous| previous == self.show || precedes(self.show, previous);
        ensure(
            (self.previous).is_none_or(|previous| precedes(previous, self.broadcast))
                && (self.show == self.broadcast || self.previous.is_some_and(continues_show)),
            Rejection::Malformed(
                "the broadcast does not follow its predecessor or its show's start",
            ),
        )?;
        ensure(
            self.signed_at_ms / 1000 <= crate::MAX_SEQUENCE
                && self.broadcast.compute_last_sequence(&self.progress)
                    <= self.signed_at_ms / 1000 + CLOCK_TOLERANCE_SECONDS,
            Rejection::Malformed("the broadcast record counts sequences ahead of signed_at_ms"),
        )?;
        ensure(
            ChannelProfile::new("", &self.title)
                .is_ok_and(|profile| profile.title().unwrap_or_default() == self.title),
            Rejection::Malformed("the title is too long, not trimmed or not one line of text"),
        )?;
        self.listing
            .as_ref()
            .map_or(Ok(()), DirectoryListing::check_fields)
    }
}

impl VerifiedBroadcastRecord {
    /// Checks the fields of `record`, and that a key of the channel that it names signed it for `network`.
    pub fn verify(record: SignedBroadcastRecord, network: NetworkId) -> Result<Self, Rejection> {
        ensure(record.network == network, Rejection::WrongNetwork)?;
        let delegation = &record.delegation;
        delegation.check_network(network)?;
        let expiry_seconds =
            (delegation.last_sequence).saturating_add(RECORD_RENEWAL_INTERVAL.as_secs());
        ensure(
            delegation.is_for_statements() || record.signed_at_ms / 1000 <= expiry_seconds,
            Rejection::OutsideDelegation,
        )?;
        record.verify_statement(record.broadcast.compute_last_sequence(&record.progress))?;
        Ok(Self(record))
    }

    /// Wraps a record that this node verified before it wrote it to its own disk.
    pub fn from_own_storage(record: SignedBroadcastRecord) -> Self {
        Self(record)
    }

    /// Returns whether both are versions of one statement: by one key, about one broadcast.
    pub fn has_same_register(&self, other: &Self) -> bool {
        (self.broadcast, self.delegation_hash) == (other.broadcast, other.delegation_hash)
    }

    /// Returns whether a relay that holds `other` replaces it with this version.
    pub fn supersedes(&self, other: &Self) -> bool {
        let get_order = |record: &Self| {
            let segment_count = record.progress.segment_count();
            (
                segment_count,
                record.state,
                // A restored backup signs later, and knows less.
                !record.progress.has_pending(),
                record.signed_at_ms,
                record.hash(),
            )
        };
        self.has_same_register(other) && get_order(self) > get_order(other)
    }

    /// Returns the order in which a full channel keeps records. The lowest is dropped.
    pub fn get_retention_order(&self) -> ((u64, bool), u64, Hash) {
        (self.delegation.precedence(), self.signed_at_ms, self.hash())
    }

    /// Returns its [`SaveDelay`], or 0.
    pub fn get_save_delay_seconds(&self) -> u64 {
        (self.get_field().ok().flatten()).map_or(0, |SaveDelay(seconds)| seconds)
    }

    /// Returns the record for sending.
    pub fn to_signed(&self) -> SignedBroadcastRecord {
        self.0.clone()
    }
}

impl Deref for VerifiedBroadcastRecord {
    type Target = SignedBroadcastRecord;

    fn deref(&self) -> &SignedBroadcastRecord {
        &self.0
    }
}
