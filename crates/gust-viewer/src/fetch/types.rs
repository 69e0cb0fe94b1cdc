//! The settings and results of a fetch.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    BroadcastId, BroadcastSet, ChannelId, ControlRecord, NetworkId, PublicKey, RelayId, Statement,
    VerifiedPart,
};
use gust_wire::{Contact, KnownPeers, Network, SegmentId, Transport};

use super::reaction::MissingReason;
use crate::ViewerConfig;

/// 16 MB of typical segments, which fills 1 Gbit/s at a round trip of 130 ms.
const DEFAULT_WINDOW_SEGMENTS: usize = 64;

/// What to fetch, and from which network.
#[derive(Clone, Debug)]
pub struct FetchConfig {
    /// The channel.
    pub channel: ChannelId,
    /// The sequences to fetch.
    pub sequences: RangeInclusive<u64>,
    /// The first and last bound. If present, a [`super::Fetcher`] resolves them in place of `sequences`.
    pub bounds: Option<[Bound; 2]>,
    /// The channel's floor and proof, as far as they are already known.
    pub records: Vec<ControlRecord>,
    /// Its broadcast records and indexes, likewise.
    pub broadcasts: Option<BroadcastSet>,
    /// Confirms the video of an exported key with a read quorum, and lets a revoked rival dispute an unvouched
    /// segment. A fetch whose result is kept needs this.
    pub requires_confirmation: bool,
    /// Keys that certify relays.
    pub authorities: Arc<[PublicKey]>,
    /// The network, on which the channel's keys must be valid.
    pub network_id: NetworkId,
    /// Relays from the peer cache and the seeds, which are added to `bootstrap`.
    pub known_peers: KnownPeers,
    /// Relays to contact first.
    pub bootstrap: Vec<Contact>,
    /// How relays are reached.
    pub transport: Transport,
    /// Contact no relay outside `bootstrap`.
    pub is_pinned: bool,
    /// With `is_pinned`: fetch what the relay does not hold through it, from the holders.
    pub allows_proxy: bool,
    /// Most segments that are requested or buffered ahead of the consumer.
    pub window_segments: usize,
    /// How long after its last segment the fetch keeps trying for an unreachable one. It is twenty
    /// times longer while relays say that they are busy.
    pub retry_duration: Duration,
    /// What the segments are needed for.
    pub mode: FetchMode,
}

/// One end of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    /// A sequence.
    Sequence(u64),
    /// An age by the relays' clocks.
    SecondsAgo(u64),
    /// The start or end of the newest show. As both bounds, the newest that has a playable segment.
    LastBroadcast,
    /// The start or end of the show with this ID. As both bounds, it excludes other shows' segments.
    Show(BroadcastId),
}

/// How far a fetch searches before it releases a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchMode {
    /// Release the first sealed, valid and linked segment, without its rivals. Where there is none,
    /// release whatever exists. If the channel has forked, retrieve every branch first.
    /// It reads a quorum only on request, and asks only the holders for a segment that is not stated as saved.
    Playback,
    /// Retrieve every listed branch, from beyond the homes too if the channel has forked.
    /// A segment that is not sealed counts as missing, unless its sequence forked.
    Recording,
    /// Retrieve every listed branch, always from beyond the homes too, and keep every part.
    Evidence,
}

impl FetchConfig {
    /// Returns the settings for fetching `sequences` of `channel` over the network of `viewer`.
    pub fn new(viewer: &ViewerConfig, channel: ChannelId, sequences: RangeInclusive<u64>) -> Self {
        Self {
            channel,
            sequences,
            bounds: None,
            records: viewer.records.clone(),
            broadcasts: None,
            requires_confirmation: false,
            authorities: viewer.authorities.clone(),
            network_id: viewer.network_id,
            known_peers: viewer.known_peers.clone(),
            bootstrap: viewer.bootstrap.clone(),
            transport: viewer.transport,
            is_pinned: viewer.is_pinned,
            window_segments: DEFAULT_WINDOW_SEGMENTS,
            retry_duration: Duration::ZERO,
            mode: FetchMode::Recording,
            allows_proxy: true,
        }
    }

    /// Returns whether a bound refers to a show.
    pub fn has_show_bound(&self) -> bool {
        (self.bounds.iter().flatten())
            .any(|bound| matches!(bound, Bound::LastBroadcast | Bound::Show(_)))
    }

    pub(super) fn to_viewer_config(&self) -> ViewerConfig {
        ViewerConfig {
            authorities: self.authorities.clone(),
            network_id: self.network_id,
            known_peers: self.known_peers.clone(),
            bootstrap: self.bootstrap.clone(),
            transport: self.transport,
            is_pinned: self.is_pinned,
            ..ViewerConfig::new(&Network::default())
        }
    }

    /// Returns whether only the disk of one relay counts.
    pub(super) fn is_single_disk(&self) -> bool {
        self.is_pinned && !self.allows_proxy
    }
}

/// One result. Together, the items of a range cover each sequence once, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FetchItem {
    /// A verified segment.
    Segment(FetchedSegment),
    /// Sequences that no reachable relay supplied.
    Missing(MissingRange),
}

/// A segment whose every byte and internal link is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchedSegment {
    /// The segment.
    pub id: SegmentId,
    /// Its parts from part 0. There is at least one.
    pub parts: Vec<VerifiedPart>,
    /// The relay that supplied it.
    pub relay: RelayId,
    /// It follows the preceding segment within one broadcast, but does not link to it.
    pub is_link_broken: bool,
    /// Its end is signed, by a last part or a seal. If not, it may be a prefix of a saved segment.
    pub is_sealed: bool,
    /// Its key is revoked, and no unrevoked key vouches for it. It must not be played.
    pub is_revoked: bool,
    /// The serial of the newest unrevoked key that vouches for it.
    pub voucher_serial: Option<u64>,
    /// That vouch and the signature of its end. After a gap, also the indexes that state the gap's progress.
    pub statements: Vec<Statement>,
    /// Every other branch of the sequence, of revoked keys too, in descending order of rank.
    pub rivals: Vec<FetchedSegment>,
    /// Why it must not be played. For a [valid fragment](Self::is_valid_fragment), why the rest is absent.
    pub defect: Option<MissingReason>,
    /// A relay listed a further segment of the sequence that was not retrieved, because the relay failed or
    /// the sequence has too many branches. The claim may be false.
    pub has_unsupplied_claim: bool,
}

/// An inclusive range of sequences that is absent for one reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingRange {
    /// The first sequence.
    pub first_sequence: u64,
    /// The last sequence.
    pub last_sequence: u64,
    /// Why they are absent.
    pub reason: MissingReason,
}

impl FetchItem {
    /// Returns why the item cannot be played, if it is not a whole, valid and undisputed segment.
    pub fn get_defect(&self) -> Option<MissingReason> {
        match self {
            Self::Segment(segment) => segment.defect,
            Self::Missing(range) => Some(range.reason),
        }
    }

    /// Returns the last sequence that the item covers.
    pub fn get_last_sequence(&self) -> u64 {
        match self {
            Self::Segment(segment) => segment.id.sequence,
            Self::Missing(range) => range.last_sequence,
        }
    }
}

impl FetchedSegment {
    /// Returns whether its parts can be played, although nothing signs that the segment ends with them.
    pub fn is_valid_fragment(&self) -> bool {
        use MissingReason::{Forked, Superseded, UnconfirmedKey};
        !self.is_sealed
            && !self.is_revoked
            && !matches!(self.defect, Some(Forked | Superseded | UnconfirmedKey))
    }
}

impl MissingRange {
    /// Creates the range of one sequence.
    pub fn from_sequence(sequence: u64, reason: MissingReason) -> Self {
        Self {
            first_sequence: sequence,
            last_sequence: sequence,
            reason,
        }
    }
}

impl fmt::Display for MissingRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let explanation = match self.reason {
            MissingReason::NeverPublished => "were not found: no registered show has them",
            MissingReason::BeyondHead => {
                "were not found: no registered broadcast reaches this late"
            }
            MissingReason::Expired => "have expired: they are older than the relays' retention",
            MissingReason::Revoked => {
                "were signed by a revoked key, and the streamer has not vouched for them"
            }
            MissingReason::Superseded => "are left out: their broadcast lost a fork",
            MissingReason::Forked => {
                "are disputed: the channel forked, and nothing shows which branch is the streamer's"
            }
            MissingReason::Abandoned => "are not stored: their publisher abandoned them",
            MissingReason::Pending => {
                "were not found: their publisher signed them, and has not stated that they are saved"
            }
            MissingReason::Unclosed => {
                "were not found: they follow a broadcast that its publisher has not closed"
            }
            MissingReason::Unconfirmed => {
                "are unreachable or absent: too few relays answered to tell"
            }
            MissingReason::UnconfirmedKey => {
                "have an exported key, and too few relays answered to rule out its revocation"
            }
            MissingReason::Unreachable => {
                "are unreachable: they were saved, but no relay that holds them answered"
            }
        };
        write!(
            formatter,
            "sequences {} to {} {explanation}",
            self.first_sequence, self.last_sequence
        )
    }
}
