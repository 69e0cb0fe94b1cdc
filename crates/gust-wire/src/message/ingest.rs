//! A publisher's link to a home.
//!
//! After `Accepted`, the link carries [`crate::LiveMessage`]s with the publisher as the upstream
//! (`Part` or `Header` out; `GetParts`, `Challenge` and `Compare` in), the channel's control
//! records, and [`crate::ArchiveMessage::Receipt`]s.

use gust_log::{ChannelId, Delegated, EncoderNotice, Position, PublisherProof};
use serde::{Deserialize, Serialize};

use crate::{Head, ReferralReason};

/// A home forgets an [`IngestMessage::Claim`] that is not repeated within this time.
pub const CLAIM_LIFETIME: std::time::Duration = std::time::Duration::from_secs(2);
/// A relay stores no takeover for this long after another encoder has renewed its lease.
pub const ENCODER_LEASE_DURATION: std::time::Duration = std::time::Duration::from_secs(5);

define_messages! {
    pub enum IngestMessage {
        /// Asks a relay to act as a home, whatever its rank. The link gains standing
        /// only by delivering new, validly signed headers. A publisher that waits for
        /// another encoder repeats it to poll the head.
        Publish(ChannelId) = 0,
        /// Accepts `Publish`, after the channel's control records. `head` is the newest header that
        /// the relay holds in memory or on disk, or [`Head::Unknown`] until it would have received a
        /// running broadcast. A repeated `Publish` makes a relay that is no home subscribe to the homes.
        Accepted {
            channel: ChannelId,
            head: Head,
        } = 1,
        /// Declines `Publish`. The publisher walks on in the storage order, and does not ask this
        /// relay again within `retry_after_ms`.
        Refused {
            channel: ChannelId,
            reason: ReferralReason,
            retry_after_ms: u16,
        } = 2,
        /// The home holds the payloads from `first` to `last`, from the publisher or from another relay.
        /// It is sent at once if the publisher sent or last announced `last`, or [`crate::Cadence`] selects
        /// it, and otherwise within [`crate::CADENCE_INTERVAL`]. A part that arrives twice is acknowledged twice.
        Received {
            channel: ChannelId,
            first: Position,
            last: Position,
        } = 3,
        /// Precedes a connection's first `Publish` or `Store`, which are otherwise refused.
        Authenticate(Delegated<PublisherProof>) = 4,
        /// The publisher is about to start a broadcast. On a link that is accepted,
        /// the claim lasts for [`CLAIM_LIFETIME`] or until the link closes. Repeating it renews it.
        Claim(ChannelId) = 5,
        /// Answers `Claim`. `index` is the number of other links whose claims are older.
        Claimed {
            channel: ChannelId,
            index: u8,
            /// The number of other links without a claim, such as those of a running encoder.
            other_link_count: u8,
        } = 6,
        /// On a link that is accepted, asks the relay to fetch the channel from the swarm, save it and send
        /// receipts, as a further copy. Until its next `Publish`, the link has no standing and no `Received`.
        Follow(ChannelId) = 7,
        /// Asks for `Claimed` without making a claim. Every claim counts as older.
        CountClaims(ChannelId) = 8,
        /// From an encoder that waits for another. The home passes it on to the channel's other links.
        Standby(Box<Delegated<EncoderNotice>>) = 9,
        /// To one of the channel's registrars, after `Authenticate`. It needs no `Publish`.
        Lease(LeaseRequest) = 10,
        /// Answers `Lease`.
        Leases {
            channel: ChannelId,
            /// Another encoder may have a lease, so a takeover was not stored.
            is_leased: bool,
            /// Those of other encoders, from the request's `min_sequence` on.
            takeovers: Vec<Delegated<EncoderNotice>>,
        } = 11,
    }
}

/// The request of an encoder that knows of another one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub channel: ChannelId,
    /// See [`EncoderNotice::encoder_id`].
    pub encoder_id: u64,
    pub min_sequence: u64,
    pub action: LeaseAction,
}

/// What a [`LeaseRequest`] changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseAction {
    /// Nothing.
    Query,
    /// Gives the sender a lease for [`ENCODER_LEASE_DURATION`], even beside another encoder's.
    Renew,
    /// Stores the notice and gives the sender a lease, unless another encoder has one.
    TakeOver(Box<Delegated<EncoderNotice>>),
}
