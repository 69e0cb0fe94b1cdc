//! The status of a segment, from signed statements alone. `docs/broadcasts.md` has the table.

use std::ops::Range;
use std::time::Duration;

use crate::{
    BroadcastId, BroadcastSet, BroadcastState, ChannelControl, Hash, IDENTITY_SERIAL,
    MergedBroadcast, RECORD_LIFETIME, SaveState,
};

/// What the streamer's statements say about one sequence. Whether a relay supplies the segment is another question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentStatus {
    /// An unrevoked key counts it.
    Published(PublishedSegment),
    /// It has two branches, or a compromised key, and the identity key has not decided.
    Forked,
    /// Only a broadcast that lost a fork has it.
    Superseded,
    /// Only a revoked key has, or may have, signed it.
    Revoked,
    /// It is older than the retention. Nobody knows whether it was published.
    Expired,
    /// No registered broadcast has it.
    NotPublished,
    /// The statements at hand do not decide.
    Unknown,
}

/// A segment that an unrevoked key counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublishedSegment {
    /// Its broadcast.
    pub broadcast: BroadcastId,
    /// Whether it is saved.
    pub state: SaveState,
    /// The header hash of its highest part, if an index has it.
    pub last_hash: Option<Hash>,
    /// The identity key has stated it, or a read quorum shows that its key is not revoked.
    pub is_confirmed: bool,
}

/// How a [`BroadcastSet`] was read.
#[derive(Clone, Copy, Debug)]
pub struct ReadContext {
    /// The set has the records of a read quorum.
    pub has_read_quorum: bool,
    /// The relays' time.
    pub unix_seconds: u64,
    /// How long relays keep a segment.
    pub retention: Duration,
}

/// Resolves sequences against one state of a [`BroadcastSet`].
#[derive(Debug)]
pub struct SegmentResolver<'a> {
    set: &'a BroadcastSet,
    control: &'a ChannelControl,
    context: ReadContext,
    /// The unrevoked broadcasts, in ascending order.
    broadcasts: Vec<(MergedBroadcast, Authority)>,
    /// The sequences that revoked keys count.
    revoked: Vec<Range<u64>>,
    /// The further sequences that their open broadcasts may have.
    possibly_revoked: Vec<Range<u64>>,
    /// The sequences that a broadcast may have although no statement at hand counts them.
    uncertain: Vec<Range<u64>>,
}

/// Decides a fork. Exported keys are equal whatever their serials, since each states its own branch without being asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Authority {
    ExportedKey,
    Identity,
    ExplicitVouch,
}

impl From<(u64, bool)> for Authority {
    fn from(precedence: (u64, bool)) -> Self {
        match precedence {
            (IDENTITY_SERIAL, true) => Self::ExplicitVouch,
            (IDENTITY_SERIAL, false) => Self::Identity,
            _ => Self::ExportedKey,
        }
    }
}

impl<'a> SegmentResolver<'a> {
    /// Merges `set` under the floor of `control`.
    pub fn new(set: &'a BroadcastSet, control: &'a ChannelControl, context: ReadContext) -> Self {
        let floor = control.floor();
        let add_authority = |broadcast: MergedBroadcast| {
            let by_index = set
                .find_index_precedence(broadcast.id(), floor)
                .unwrap_or_default();
            let authority = broadcast
                .record
                .delegation
                .precedence()
                .max(by_index)
                .into();
            (broadcast, authority)
        };
        let (revoked, unrevoked): (Vec<_>, Vec<_>) = set
            .iter_broadcasts(floor)
            .partition(|broadcast| broadcast.is_revoked);
        let broadcasts = Vec::from_iter(unrevoked.into_iter().map(add_authority));
        let find_open_tail = |broadcast: &MergedBroadcast| {
            let end = find_next_start(&broadcasts, broadcast.id(), Authority::ExportedKey);
            let delegation = &broadcast.record.delegation;
            let key_end = if delegation.is_for_statements() {
                u64::MAX
            } else {
                delegation.last_sequence + 1
            };
            (broadcast.state == BroadcastState::Open)
                .then(|| broadcast.sequences().end..end.min(key_end))
        };
        Self {
            set,
            control,
            context,
            revoked: set
                .iter_broadcasts(0)
                .map(|broadcast| broadcast.sequences())
                .collect(),
            possibly_revoked: revoked.iter().filter_map(find_open_tail).collect(),
            uncertain: list_uncertain(set, floor, &broadcasts, context),
            broadcasts,
        }
    }

    /// Returns the status of `sequence`.
    pub fn resolve_segment(&self, sequence: u64) -> SegmentStatus {
        let counting = (self.broadcasts.iter())
            .filter(|(broadcast, _)| broadcast.sequences().contains(&sequence));
        let mut winners = counting
            .clone()
            .filter(|(broadcast, authority)| !self.has_lost(broadcast, *authority, sequence));
        let contains = |ranges: &[Range<u64>]| ranges.iter().any(|range| range.contains(&sequence));
        let ReadContext {
            has_read_quorum,
            unix_seconds,
            retention,
        } = self.context;
        match (winners.next(), winners.next()) {
            (Some(_), Some(_)) => SegmentStatus::Forked,
            (Some((broadcast, _)), None) => self.resolve_counted(broadcast, sequence),
            _ if counting.count() > 0 => SegmentStatus::Superseded,
            _ if contains(&self.revoked) => SegmentStatus::Revoked,
            _ if !has_read_quorum => SegmentStatus::Unknown,
            _ if sequence < unix_seconds.saturating_sub(retention.as_secs()) => {
                SegmentStatus::Expired
            }
            _ if contains(&self.uncertain) => SegmentStatus::Unknown,
            _ if contains(&self.possibly_revoked) => SegmentStatus::Revoked,
            _ => SegmentStatus::NotPublished,
        }
    }

    /// Returns the last sequence up to which the status of `sequence` cannot change, apart from the hashes.
    pub fn find_run_end(&self, sequence: u64) -> u64 {
        let runs = self.broadcasts.iter().flat_map(|(broadcast, _)| {
            let first = broadcast.id().first_sequence;
            (broadcast.progress.iter_runs()).map(move |(run, _)| first + run.start..first + run.end)
        });
        let lists = [&self.revoked, &self.possibly_revoked, &self.uncertain];
        let retained_from =
            (self.context.unix_seconds).saturating_sub(self.context.retention.as_secs());
        let boundaries = (lists.into_iter().flatten().cloned().chain(runs))
            .flat_map(|range| [range.start, range.end])
            .chain([retained_from]);
        (boundaries.filter(|&boundary| boundary > sequence).min())
            .map_or(u64::MAX, |boundary| boundary - 1)
    }

    /// Returns the unrevoked broadcasts, in ascending order.
    pub fn iter_broadcasts(&self) -> impl DoubleEndedIterator<Item = &MergedBroadcast> + Clone {
        self.broadcasts.iter().map(|(broadcast, _)| broadcast)
    }

    /// Returns the broadcasts that have lost a fork by `sequence`.
    pub fn list_lost(&self, sequence: u64) -> Vec<BroadcastId> {
        let lost = (self.broadcasts.iter())
            .filter(|(broadcast, authority)| self.has_lost(broadcast, *authority, sequence));
        lost.map(|(broadcast, _)| broadcast.id()).collect()
    }

    /// Returns whether `broadcast` has lost `sequence` in a fork with one of a higher authority.
    fn has_lost(&self, broadcast: &MergedBroadcast, authority: Authority, sequence: u64) -> bool {
        self.broadcasts.iter().any(|(other, other_authority)| {
            let (own, rival) = (broadcast.sequences(), other.sequences());
            let shared = own.start.max(rival.start)..own.end.min(rival.end);
            *other_authority > authority
                && !shared.is_empty()
                && shared.start <= sequence
                && (sequence < shared.end || !self.keeps_tail(broadcast, authority, other))
        })
    }

    /// Returns whether `loser` keeps what follows `winner`. The identity key's does if a standby interrupted it, or if
    /// the vouch only restored an exported key's video. A thief's does not, nor a second encoder's that the streamer has rejected.
    fn keeps_tail(
        &self,
        loser: &MergedBroadcast,
        authority: Authority,
        winner: &MergedBroadcast,
    ) -> bool {
        let is_exported = (self.set.iter_records())
            .any(|record| record.broadcast == winner.id() && record.serial() != IDENTITY_SERIAL);
        authority == Authority::Identity
            && (loser.id().first_sequence < winner.id().first_sequence || is_exported)
    }

    fn resolve_counted(&self, broadcast: &MergedBroadcast, sequence: u64) -> SegmentStatus {
        let id = broadcast.id();
        let mut hashes = self.set.iter_hashes(id, sequence, self.control.floor());
        let first = hashes.next();
        let precedence = first.map_or(
            broadcast.record.delegation.precedence(),
            |(precedence, _)| precedence,
        );
        let (authority, last_hash) = (Authority::from(precedence), first.map(|(_, hash)| hash));
        let is_compromised = (self
            .control
            .proof()
            .filter(|_| self.control.is_compromised()))
        .is_some_and(|proof| {
            [&proof.first, &proof.second]
                .iter()
                .any(|header| header.serial() == precedence.0)
        });
        if is_compromised
            || hashes
                .any(|(other, hash)| Authority::from(other) == authority && Some(hash) != last_hash)
        {
            return SegmentStatus::Forked;
        }
        SegmentStatus::Published(PublishedSegment {
            broadcast: id,
            state: (broadcast.progress.get_state(sequence - id.first_sequence))
                .unwrap_or(SaveState::Pending),
            last_hash,
            is_confirmed: self.context.has_read_quorum
                || broadcast.is_final
                || last_hash.is_some() && authority > Authority::ExportedKey,
        })
    }
}

/// Returns where the first broadcast after `id` with at least `authority` starts. A stolen key's show ends no other key's.
fn find_next_start(
    broadcasts: &[(MergedBroadcast, Authority)],
    id: BroadcastId,
    authority: Authority,
) -> u64 {
    let is_next = |(other, other_authority): &&(MergedBroadcast, Authority)| {
        other.id().first_sequence > id.first_sequence
            && *other_authority >= authority.min(Authority::Identity)
    };
    (broadcasts.iter().find(is_next)).map_or(u64::MAX, |(next, _)| next.id().first_sequence)
}

fn list_uncertain(
    set: &BroadcastSet,
    floor: u64,
    broadcasts: &[(MergedBroadcast, Authority)],
    context: ReadContext,
) -> Vec<Range<u64>> {
    let mut ranges = Vec::new();
    for (broadcast, authority) in broadcasts {
        let (id, record) = (broadcast.id(), &broadcast.record);
        let is_successor = |(other, _): &(MergedBroadcast, Authority)| {
            (other.record.show, other.record.previous) == (record.show, Some(id))
        };
        if broadcast.state == BroadcastState::Open
            || broadcast.state == BroadcastState::Interrupted
                && !broadcasts.iter().any(is_successor)
        {
            ranges.push(broadcast.sequences().end..find_next_start(broadcasts, id, *authority));
        }
        // The record of an older one may have expired.
        let min_sequence = context
            .unix_seconds
            .saturating_sub(RECORD_LIFETIME.as_secs());
        let missing = (record.previous).filter(|&previous| {
            previous.first_sequence >= min_sequence && set.merge_broadcast(previous, 0).is_none()
        });
        ranges.extend(missing.map(|previous| previous.first_sequence..id.first_sequence));
    }
    ranges.extend(set.may_lack_records(floor).then_some(0..u64::MAX));
    ranges
}
