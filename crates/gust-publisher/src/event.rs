//! What a publisher tells its application.

use std::sync::Arc;

use gust_log::{
    ConflictProof, ControlRecord, Delegation, Link, Part, Position, RelayId, Signed, Statement,
    StorageReceipt,
};
use gust_wire::MAX_RELAYS_PER_MESSAGE;

/// An output of [`crate::Publisher::poll_event`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PublisherEvent {
    /// The following parts are signed under this delegation.
    KeyChanged(Signed<Delegation>),
    /// A part was signed.
    Published(Part),
    /// A seal, vouch or segment index was signed.
    Stated(Statement),
    /// A version of a broadcast's record was signed. It may be about an earlier run.
    Recorded(gust_log::SignedBroadcastRecord),
    /// Payloads now go to this home.
    PushHomeChanged(RelayId),
    /// A relay's first valid receipt for a segment arrived.
    Receipt(Receipt),
    /// Relays in three certified domains hold a segment, an index with its hash and a record that
    /// names them. It follows the deciding `Receipt`.
    Saved {
        /// The segment's highest part.
        last: Link,
        /// The receipts so far, in order of arrival.
        receipts: Vec<Receipt>,
    },
    /// A block of saved segments has the receipts that make it spread.
    Spread {
        /// The segments.
        sequences: Vec<u64>,
        /// The relays that gave a receipt for their shard. Any [`gust_wire::DATA_SHARD_COUNT`] rebuild the block.
        holders: Vec<gust_log::RelayId>,
    },
    /// A segment left the spool without being saved, or with [`AbandonReason::Unconfirmed`] without a known save.
    Abandoned {
        /// The segment.
        sequence: u64,
        /// Why.
        reason: AbandonReason,
    },
    /// Most of the channel's registrars hold this version of a record, so every read quorum finds its broadcast. It may be an
    /// earlier run's.
    Registered(gust_log::SignedBroadcastRecord),
    /// The revocation floor rose to [`ControlRecord::version`].
    Revocation(ControlRecord),
    /// A conflict proof was received or built.
    Conflict(ConflictProof),
    /// A condition that the streamer should know about began. The publisher keeps running.
    Warning(PublisherWarning),
    /// The last event. `Ok` means that the end marker and all before it are saved, spread and registered.
    Stopped(Result<(), PublishError>),
}

/// A verified receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The signed record.
    pub record: Signed<StorageReceipt>,
    /// The failure domain in the signer's certificate.
    pub domain: Arc<str>,
}

/// Why a publisher will not save a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum AbandonReason {
    #[error("the spool is full, and relays in fewer than 3 domains hold it")]
    SpoolFull,
    #[error("its spool file is unreadable or has lost its end")]
    Unreadable,
    #[error("another encoder has taken over its sequence")]
    TakenOver,
    #[error(
        "its spool file is unreadable or has lost its end, and its holders do not rule out that an earlier run saved it"
    )]
    Unconfirmed,
}

/// A condition that the streamer should know about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum PublisherWarning {
    #[error("no home relay is reachable; input is kept and the publisher keeps trying")]
    Unreachable,
    #[error(
        "not saved: segment {sequence} lacks receipts from 3 failure domains; it stays in the spool"
    )]
    NotSaved { sequence: u64 },
    #[error(
        "the receipts of relay {relay} do not count, because it does not store this show's record; its operator should run `gust relay doctor`"
    )]
    RecordNotKept { relay: gust_log::RelayId },
    #[error(
        "not saved: relays refuse to store segment {sequence}, most likely because their disks are full. The stream stays live; the oldest unsaved segments are dropped once the spool is full"
    )]
    StorageRefused { sequence: u64 },
    #[error(
        "not saved: segment {sequence} of an earlier run was cut short, and this session key is too old to seal it; it stays in the spool for a run with the identity key or a new session key"
    )]
    NeedsNewerKey { sequence: u64 },
    #[error(
        "not spread: too few relays answer or have room, so {segment_count} saved segments lack the copies or shards that outlast a withholding fifth of the relays and two crashes"
    )]
    NotSpread { segment_count: usize },
    #[error(
        "the relays have no capacity for this channel; input is kept and the publisher keeps trying"
    )]
    Busy,
    #[error(
        "not registered: {0}. Streaming and saving go on, but `gust shows` and a default `gust fetch` may miss this show or its end"
    )]
    NotRegistered(gust_wire::QuorumError),
    #[error("the spool is full; input is paused until relays store its segments")]
    SpoolFull,
    #[error(
        "the input is {age_seconds} s old, so viewers do not show it as live until it has caught up; if this lasts, reconnect the encoder, or lower the bitrate below the uplink's rate and {} Mbit/s",
        crate::MAX_BYTES_PER_SECOND * 8 / 1_000_000
    )]
    InputDelayed { age_seconds: u64 },
    #[error(
        "while another encoder has the channel, live input that is older than its newest part is discarded"
    )]
    InputSuperseded,
    #[error("the input ended before its first byte, so this run publishes no show")]
    EmptyInput,
    #[error(
        "a newer key has set the name and title that viewers see; change them with `gust profile --identity`"
    )]
    ProfileOutranked,
    #[error(
        "the relays' clocks differ from this machine's by {offset_ms} ms; using the relays' time"
    )]
    ClockCorrected { offset_ms: i64 },
    #[error(
        "too few relays agree with this machine's clock or with each other; waiting for more. Check the clock"
    )]
    ClockUnconfirmed,
    #[error(
        "the channel has used sequences ahead of the clock; waiting {wait_seconds} s to start above them"
    )]
    SequenceAhead { wait_seconds: u64 },
    #[error(
        "another encoder (key serial {serial}) is publishing this channel; waiting until it stops. If it is not yours, run `gust key revoke`"
    )]
    OtherEncoder { serial: u64 },
    #[error(
        "too few relays answer to tell whether the other encoder has stopped; waiting for them"
    )]
    OtherEncoderUnobservable,
    #[error(
        "this channel has a second encoder, and too few of its first {} relays answer to rule out that both publish; input is kept and nothing is sent until most do",
        gust_log::REGISTRAR_COUNT
    )]
    NoLeaseQuorum,
    #[error(
        "another encoder took over at sequence {first_sequence} while this one was cut off. The {segment_count} segments that this one signed from there on are not published, and are kept as a recording in the state directory"
    )]
    TakenOver {
        first_sequence: u64,
        segment_count: usize,
    },
    #[error("no reachable relay knows whether another encoder is live; waiting until one does")]
    HeadUnknown,
    #[error(
        "another encoder with an unrevoked key is connected to this channel's relays; waiting up to 60 s for it to publish or disconnect"
    )]
    OtherEncoderConnected,
    #[error(
        "another encoder (key serial {serial}) signed part {position} of this channel. If it is not yours, run `gust key revoke`"
    )]
    ForeignHeader { serial: u64, position: Position },
    #[error(
        "two conflicting parts were signed for sequence {sequence}, so viewers play nothing. Run `gust key revoke` to restore the channel"
    )]
    Compromised { sequence: u64 },
    #[error(
        "the session key expires in {remaining_seconds} s; create the next one with `gust key delegate`"
    )]
    KeyExpiring { remaining_seconds: u64 },
}

/// Why a publisher stopped early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum PublishError {
    #[error("no relay of the network is reachable")]
    Unreachable,
    #[error(
        "the relays in reach do not admit this channel; ask the network's authority to run `gust network grant`, or `gust network deny --undo` if it has denied the channel. If it is granted, their operators block it: a channel can use only the first {MAX_RELAYS_PER_MESSAGE} relays of its storage order"
    )]
    NotAdmitted,
    #[error(
        "the session key is revoked; create a new one with `gust key delegate --network FILE` and publish with it"
    )]
    KeyRevoked,
    #[error(
        "the session key has expired; create a new one with `gust key delegate` and publish with it"
    )]
    KeyExpired,
    #[error(
        "the session key is not valid for another {wait_seconds} s; check the clock of the machine that ran `gust key delegate`"
    )]
    KeyNotYetValid { wait_seconds: u64 },
    #[error(
        "the channel is retired: its revocation floor is the maximum. Create a new one with `gust key generate`"
    )]
    ChannelRetired,
    #[error(
        "{segment_count} segments are not saved: relays in fewer than 3 failure domains have acknowledged them, or they were abandoned or are unconfirmed as reported"
    )]
    NotSaved { segment_count: usize },
    #[error(
        "{kept_count} saved segments are not spread; they stay in the state directory, and the next `gust publish` with it uploads them{}",
        describe_dropped(*dropped_count)
    )]
    NotSpread {
        kept_count: usize,
        dropped_count: usize,
    },
    #[error(
        "the show is saved, but its last record is not registered; the next `gust publish` with this state directory registers it"
    )]
    NotRegistered,
    #[error(
        "this show is saved, but an earlier run's show stays open until all of its holders have answered or left the network; the next `gust publish` with this state directory asks them again"
    )]
    NotClosed,
}

impl PublishError {
    /// Returns whether this run's video is all saved, and only its durability or a record is unconfirmed.
    pub fn is_unconfirmed(self) -> bool {
        matches!(
            self,
            Self::NotSpread { .. } | Self::NotRegistered | Self::NotClosed
        )
    }
}

fn describe_dropped(dropped_count: usize) -> String {
    match dropped_count {
        0 => String::new(),
        _ => format!(
            ". A full or damaged spool has dropped {dropped_count} more, which only their few holders have"
        ),
    }
}

/// What a publisher is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PublisherPhase {
    /// Finding homes, checking the clock, or waiting for an unused sequence. Input is queued.
    #[default]
    Starting,
    /// Signing parts.
    Live,
    /// The end marker is signed, and segments await receipts.
    Saving,
    /// [`PublisherEvent::Stopped`] was emitted.
    Stopped,
}

/// A snapshot for status displays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PublisherStatus {
    /// What the publisher is doing.
    pub phase: PublisherPhase,
    /// The start waits for another encoder that was seen running.
    pub has_other_encoder: bool,
    /// The newest signed position.
    pub head: Option<Position>,
    /// The highest saved sequence below which no segment awaits saving.
    pub saved_through: Option<u64>,
    /// Segments in the spool that are not saved, the open one included.
    pub unsaved_segment_count: usize,
    /// Segments that this run has given up without saving them.
    pub abandoned_segment_count: usize,
    /// Size of the spool.
    pub spool_bytes: u64,
    /// Payload bytes signed so far.
    pub published_bytes: u64,
    /// Input bytes that are queued and not signed.
    pub queued_bytes: u64,
    /// Homes that acknowledge parts.
    pub home_count: usize,
    /// The last sequence, and so the Unix second, that the session key may sign.
    pub key_last_sequence: Option<u64>,
}
