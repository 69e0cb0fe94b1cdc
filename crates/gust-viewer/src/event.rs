//! What a viewer tells its application.

use std::ops::Range;

use gust_log::{
    ChannelId, ConflictProof, ControlRecord, Position, Rejection, RelayId, VerifiedHeader,
    VerifiedPart,
};

/// An output of [`crate::Viewer::poll_event`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ViewerEvent {
    /// The next part, verified and in order.
    Play(Play),
    /// Positions that will never be played. It precedes the next `Play`.
    Gap(Gap),
    /// Drop every released part that is not yet displayed. After a revocation, the next `Play`
    /// may belong to another chain and, if a thief signed ahead, have a lower position.
    Flush,
    /// The state changed. Each session begins with `Starting`.
    State(ViewerState),
    /// A message was rejected.
    Rejected {
        /// The sender, if it has identified itself.
        relay: Option<RelayId>,
        /// Why.
        reason: Rejection,
    },
    /// The revocation floor rose to [`ControlRecord::version`].
    Revocation(ControlRecord),
    /// A conflict proof was received or built.
    Conflict(ConflictProof),
    /// The streamer sends viewers to `target`. Call [`crate::Viewer::watch`] to follow.
    Raid {
        /// The raided channel.
        target: ChannelId,
    },
    /// A validly signed header arrived. Requires [`crate::ViewerConfig::reports_headers`].
    Header(VerifiedHeader),
    /// Something that the user can fix prevents playback. The viewer keeps trying.
    Warning(ViewerWarning),
}

/// A released part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Play {
    /// The header, the payload and, on keyframes, the codec init.
    pub part: VerifiedPart,
    /// The relay that delivered it.
    pub relay: RelayId,
    /// Time since capture: an upper bound once freshness is proven, and by the wall clock before.
    pub lag_ms: u64,
}

/// An inclusive range of positions that is not played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The first missing position.
    pub first: Position,
    /// The last missing position. Its part is [`Gap::END_OF_SEGMENT`] if the range includes the
    /// rest of that sequence.
    pub last: Position,
    /// Why the range is not played.
    pub reason: GapReason,
}

/// Why a range is not played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapReason {
    /// No relay supplied it.
    Unavailable,
    /// The viewer skipped it to return to the live edge.
    Late,
    /// Its session key is revoked.
    Revoked,
    /// It lies between two broadcasts.
    Restart,
    /// It does not link to the preceding part, or was unread when a conflict proof arrived.
    BrokenLink,
}

/// What the application may claim about the media on display.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewerState {
    /// Freshness is not proven yet. It lasts at most 5 s.
    Starting,
    /// The media on display was provably captured within the last 5 s.
    Live,
    /// Saved segments are playing, as requested.
    Rewind,
    /// Nothing is on display, or it is not provably fresh.
    Stalled,
    /// The streamer's signed end marker was played. A new broadcast resumes the session.
    Ended,
    /// The newest known session key is revoked.
    Revoked,
    /// Unrevoked keys signed conflicting parts. Nothing plays until one of them is revoked.
    Compromised,
}

/// A condition that the user can fix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ViewerWarning {
    #[error("no relay of the network is reachable")]
    Unreachable,
    #[error("the relays do not admit this channel")]
    NotAdmitted,
    #[error("no relay sent the channel's revocation state; the relays may still be catching up")]
    Unanswered,
    #[error(
        "the network's time differs from this machine's clock by {offset_seconds} s; check the clock"
    )]
    ClockOffset { offset_seconds: i64 },
}

impl Gap {
    /// The part index that stands for a segment's last part, whichever that is.
    pub const END_OF_SEGMENT: u16 = u16::MAX;

    /// Creates the gap that covers the non-empty range `positions`.
    pub(crate) fn from_range(positions: Range<Position>, reason: GapReason) -> Self {
        let Position { sequence, part } = positions.end;
        let last = match part.checked_sub(1) {
            Some(part) => Position::new(sequence, part),
            None => Position::new(sequence.saturating_sub(1), Self::END_OF_SEGMENT),
        };
        Self {
            first: positions.start,
            last,
            reason,
        }
    }
}

impl GapReason {
    /// Returns the stable name used in event files.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unavailable => "unavailable",
            Self::Late => "late",
            Self::Revoked => "revoked",
            Self::Restart => "restart",
            Self::BrokenLink => "broken_link",
        }
    }
}

impl ViewerState {
    /// Returns the stable name used in event files.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Live => "live",
            Self::Rewind => "rewind",
            Self::Stalled => "stalled",
            Self::Ended => "ended",
            Self::Revoked => "revoked",
            Self::Compromised => "compromised",
        }
    }
}
