//! Live delivery between relays, and from relays to viewers.

use gust_log::{
    Advertisement, ChannelId, Delegated, FreshnessStatement, Hash, Part, PathStep, Payload,
    Position, RaidNotice, RenditionSet, SignedHeader,
};
use serde::{Deserialize, Serialize};

use super::{Head, Message};

define_messages! {
    pub enum LiveMessage {
        /// Creates or replaces this connection's subscription to a channel. The relay sends the
        /// channel's control records, if any, then `Subscribed` or `Referral`.
        Subscribe(Subscription) = 0,
        /// Ends a subscription, control records included.
        Unsubscribe(ChannelId) = 1,
        /// Accepts a subscription. `head` is the newest part that the relay holds. Without one, the relay
        /// must fetch before it can push. `oldest_sequence` is the oldest that is stored, as far as it knows.
        Subscribed {
            channel: ChannelId,
            mode: SubscriptionMode,
            head: Head,
            oldest_sequence: Option<u64>,
        } = 2,
        /// Declines or ends media delivery, and names other relays. The subscription stays in
        /// `Control` mode. Asking this relay again within `retry_after_ms` is futile.
        Referral {
            channel: ChannelId,
            reason: ReferralReason,
            relays: Vec<Advertisement>,
            retry_after_ms: u16,
        } = 3,
        /// A part: pushed, requested, or sent by a publisher. Number 254 is its [delta frame](crate::DeltaContext).
        Part(Part) = 4,
        /// Announces that the sender holds or can fetch this part and those before it.
        Header(SignedHeader) = 5,
        /// Requests an inclusive range from the sender's memory. Answered by `Part`s, and by
        /// `Unavailable` if `first` is not held.
        GetParts {
            channel: ChannelId,
            first: Position,
            last: Position,
        } = 6,
        /// `position` is not in memory; `oldest` is the oldest part that is. The archive may hold it.
        Unavailable {
            channel: ChannelId,
            position: Position,
            oldest: Option<Position>,
        } = 7,
        /// From a viewer: a checkpoint or chain end, which the relay takes to the channel's witnesses.
        Show(SignedHeader) = 9,
        /// Stands for one `Show` of each of at most [`crate::MAX_CHAIN_END_COUNT`] headers.
        ShowBatch { channel: ChannelId, headers: Vec<SignedHeader> } = 24,
        /// From a relay: a header to compare with those that the receiver holds. It offers no payload.
        Compare(SignedHeader) = 18,
        /// Requests a freshness proof for a nonce or a root of nonces.
        Challenge { channel: ChannelId, nonce: Hash } = 10,
        /// Answers `Challenge`: `path` leads from `nonce` to the statement's root.
        Freshness {
            nonce: Hash,
            path: Vec<PathStep>,
            statement: Delegated<FreshnessStatement>,
        } = 11,
        /// A raid notice, sent to the homes and from there to every subscriber.
        Raid(Delegated<RaidNotice>) = 12,
        /// Advises a viewer to move to `relays`, since the audience has shrunk. The subscription continues.
        Regroup {
            channel: ChannelId,
            relays: Vec<Advertisement>,
        } = 13,
        /// Withdraws every request for these parts. A push continues with later ones.
        Cancel(PartRange) = 14,
        /// Answers `Cancel`. A transport that queues it removes the range's parts from its queue, so
        /// only parts that were already in flight precede it.
        Cancelled(PartRange) = 15,
        /// Limits the parts sent from now on, pushed or requested, to `renditions`. It may precede
        /// `Subscribe`, and lasts until `Unsubscribe`. The default is every rendition.
        SelectRenditions { channel: ChannelId, renditions: RenditionSet } = 16,
        /// The relay has room only for the renditions from `first_index` on. It refuses a
        /// `SelectRenditions`, whose predecessor then stays; or precedes a `Referral` that a lower
        /// rendition may avoid; or advises a viewer to step down, while its push continues.
        LimitRenditions { channel: ChannelId, first_index: u8 } = 17,
        /// The codec init that lists the renditions. It precedes a push that starts at a keyframe of
        /// the selected renditions alone. It is valid for the parts whose `init_hash` it matches.
        Manifest { channel: ChannelId, init: Payload } = 30,
        /// To a standby: announce only the first part of each segment, and the end of
        /// a broadcast. It lasts until `ResumeHeaders` or `Subscribe`.
        ThinHeaders(ChannelId) = 31,
        /// Ends `ThinHeaders`. The relay announces its newest part at once, if that is above `head`
        /// and it may have left that part out.
        ResumeHeaders { channel: ChannelId, head: Position } = 32,
        /// The newest raid notice, however old. It precedes `Subscribed`, and concerns only a viewer that was
        /// watching when it was signed.
        PastRaid(Delegated<RaidNotice>) = 34,
        /// From a publisher's probe: fetch the parts for the next second, and so announce only those that
        /// arrive. A busy relay ignores it.
        Prefetch(ChannelId) = 35,
        /// Follows a `Subscribed` with [`Head::Unknown`] once the relay knows that no broadcast is running.
        NoBroadcast(ChannelId) = 36,
        /// From a viewer: its push may hold each part for up to [`crate::CADENCE_INTERVAL`], which saves the
        /// relay writes. From a relay: the push does so, as requested or for lack of CPU time. Both last until
        /// the next `Subscribe`. From a home to a publisher: it lacks CPU time, and asks for parts of that length.
        Coalesce { channel: ChannelId, is_enabled: bool } = 40,
        /// To those that a relay pushes to: it is running, and its own next part is
        /// [`crate::schedule::WAITING_DELAY`] late. It is sent at most once for each part, and once in
        /// [`crate::schedule::WAITING_INTERVAL`].
        Waiting(ChannelId) = 45,
        /// From a publisher to its other homes: it now uploads to this substitute.
        Substitute { channel: ChannelId, relay: gust_log::RelayId } = 46,
    }
}

/// An inclusive range of one channel's parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRange {
    pub channel: ChannelId,
    pub first: Position,
    pub last: Position,
}

impl PartRange {
    /// Returns the range of the live part that `message` carries, if it carries one.
    pub fn from_message(message: &Message) -> Option<Self> {
        match message {
            Message::Live(LiveMessage::Part(part)) => Some(Self::from_part(part)),
            _ => None,
        }
    }

    /// Returns the range of `part` alone.
    pub fn from_part(Part { header, .. }: &Part) -> Self {
        Self {
            channel: header.channel,
            first: header.position,
            last: header.position,
        }
    }

    /// Returns whether every part of `other` is in this range.
    pub fn contains(&self, other: &Self) -> bool {
        self.channel == other.channel && self.first <= other.first && other.last <= self.last
    }
}

/// A standing request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub channel: ChannelId,
    pub mode: SubscriptionMode,
    /// Where `Push` starts.
    pub start: Start,
    /// The subscriber was referred here or cannot use a referral, so a relay with capacity fetches
    /// the channel for it. A relay that does not insist gets only what the other carries anyway.
    pub is_insisting: bool,
    /// Referrals must name relays that a client with this transport can reach.
    pub transport: crate::Transport,
    /// The round trip of a viewer that has no media yet. A relay outside the swarm serves it if a
    /// referral would be slow.
    pub join_round_trip_ms: Option<u16>,
}

/// What a subscription delivers. Each mode includes control records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SubscriptionMode {
    /// Revocations and proofs only. The relay need not carry the channel.
    Control,
    /// A `Header` for each new part. Viewers and homes get only those that [`crate::Cadence`] selects.
    Headers,
    /// Each new `Part`.
    Push,
}

/// The first part of a push subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// The newest keyframe of the selected renditions, or the first part of a broadcast that has not started.
    Keyframe,
    /// This position. If it is no longer in memory: `Unavailable`, then the later parts that are.
    Position(Position),
    /// The same, without the held parts before the first keyframe of the selected renditions.
    KeyframeFrom(Position),
}

/// Why a relay sends a subscriber elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferralReason {
    /// It does not carry the channel. Insisting makes it do so.
    NotCarried,
    /// It is busy: out of bandwidth or CPU, or recovering. This is never final.
    Full,
    /// It has not caught up on control records. Retry shortly.
    Unsynchronized,
    /// The network or the operator does not admit the channel.
    NotAdmitted,
}

impl LiveMessage {
    /// Returns the channel that the message names.
    pub fn channel(&self) -> ChannelId {
        match self {
            Self::Subscribe(Subscription { channel, .. })
            | Self::Unsubscribe(channel)
            | Self::ThinHeaders(channel)
            | Self::Prefetch(channel)
            | Self::Waiting(channel)
            | Self::NoBroadcast(channel)
            | Self::ResumeHeaders { channel, .. }
            | Self::Coalesce { channel, .. }
            | Self::Substitute { channel, .. }
            | Self::Cancel(PartRange { channel, .. })
            | Self::Cancelled(PartRange { channel, .. })
            | Self::Subscribed { channel, .. }
            | Self::Referral { channel, .. }
            | Self::Regroup { channel, .. }
            | Self::SelectRenditions { channel, .. }
            | Self::LimitRenditions { channel, .. }
            | Self::Manifest { channel, .. }
            | Self::GetParts { channel, .. }
            | Self::Unavailable { channel, .. }
            | Self::ShowBatch { channel, .. }
            | Self::Challenge { channel, .. } => *channel,
            Self::Part(Part { header, .. })
            | Self::Header(header)
            | Self::Show(header)
            | Self::Compare(header) => header.channel,
            Self::Freshness { statement, .. } => statement.channel,
            Self::Raid(notice) | Self::PastRaid(notice) => notice.channel,
        }
    }
}
