//! The settings and results of a fetch.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{ChannelId, ControlRecord, NetworkId, PublicKey, RelayId, Statement, VerifiedPart};
use gust_wire::{Contact, KnownPeers, SegmentId, Transport};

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
    /// The first and last bound. If present, they replace `sequences`.
    pub bounds: Option<[Bound; 2]>,
    /// The channel's floor and proof, as far as they are already known.
    pub records: Vec<ControlRecord>,
    /// Sets [`FetchedSegment::is_unconfirmed`], lets a revoked rival dispute an unvouched segment, and asks
    /// for the control records again before the last item. A fetch whose result is kept needs this. It
    /// costs a round trip, and a wide search for the video of an exported key.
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
    /// The start or end of the newest show with a valid segment. An end marker or a restart separates shows.
    LastBroadcast,
}

/// How far a fetch searches before it releases a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchMode {
    /// Release the first sealed, valid and linked segment, without its rivals. Where there is none,
    /// release whatever exists. If the channel has a conflict proof, retrieve every branch first.
    Playback,
    /// Retrieve every listed branch, from beyond the homes too if the channel has a conflict proof.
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
            records: Vec::new(),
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

    /// Returns whether a bound is [`Bound::LastBroadcast`].
    pub fn has_show_bound(&self) -> bool {
        self.bounds
            .is_some_and(|bounds| bounds.contains(&Bound::LastBroadcast))
    }

    /// Returns whether only the disk of one relay counts.
    pub(super) fn is_single_disk(&self) -> bool {
        self.is_pinned && !self.allows_proxy
    }
}

/// One result. Together, the items of a fetch cover each sequence once, in ascending order.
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
    /// That vouch and its seal, as far as it has them.
    pub statements: Vec<Statement>,
    /// Every other branch of the sequence, of revoked keys too, in descending order of rank.
    pub rivals: Vec<FetchedSegment>,
    /// The channel forked here and no vouch decides for this branch, so it may be a thief's.
    pub is_disputed: bool,
    /// A relay listed a further segment of the sequence that was not retrieved, because the relay failed or
    /// the sequence has too many branches. The claim may be false.
    pub has_unsupplied_claim: bool,
    /// The identity key has not vouched for it, and unreachable relays may have saved another branch.
    pub is_unconfirmed: bool,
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

/// Why sequences are absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingReason {
    /// They are older than the relays' retention.
    Expired,
    /// They lie before or between the saved broadcasts. A publisher that lost its state directory may have signed them.
    NeverPublished,
    /// They follow the newest segment that was found. Nothing signed proves that there are none.
    BeyondHead,
    /// They were published, or too few holders answered to tell.
    Unreachable,
    /// Only the start of the segment was found, and nothing signed shows that it has more or ends there.
    Partial,
    /// Only a revoked key indicates that they were published.
    Revoked,
    /// Enough relays deny holding them, and their publisher abandoned them or was interrupted after them. In
    /// a range without [`Bound::LastBroadcast`], more than four before an interruption are unreachable.
    NotStored,
    /// They precede a range that starts with [`Bound::LastBroadcast`], and may belong to the same show.
    EarlierRun,
    /// The same for the end of a broadcast that is stored only on relays that block the channel.
    BlockedRun,
}

impl fmt::Display for MissingRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let explanation = match self.reason {
            MissingReason::Expired => "have expired: they are older than the relays' retention",
            MissingReason::NeverPublished => "were never published, or never saved",
            MissingReason::BeyondHead => {
                "were not found: no relay that answered holds a segment this late"
            }
            MissingReason::Unreachable => "are unreachable: no relay that holds them answered",
            MissingReason::Partial => {
                "are partial: their publisher stopped before it signed their end"
            }
            MissingReason::NotStored => {
                "are not stored: their publisher signed them, but no relay holds them"
            }
            MissingReason::EarlierRun => {
                "are left out: they are an unfinished broadcast from before the publisher's restart, which --from can include"
            }
            MissingReason::BlockedRun => {
                "are left out: they end an earlier broadcast, whose holders block the channel"
            }
            MissingReason::Revoked => {
                "were signed by a revoked key, and the streamer has not vouched for them"
            }
        };
        write!(
            formatter,
            "sequences {} to {} {explanation}",
            self.first_sequence, self.last_sequence
        )
    }
}
