//! What a viewer tells its application.

use std::ops::Range;
use std::sync::Arc;

use gust_log::{
    ChannelId, ChannelProfile, ConflictProof, ControlRecord, Manifest, Position, Rejection,
    RelayId, Rendition, VerifiedHeader, VerifiedPart,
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
    /// The reason why no live video plays is known, or has changed. It holds until the next one, or
    /// until the state is `Live` or `Rewind`.
    Stall(StallReason),
    /// The streamer's own name or title for the channel changed.
    Profile(ChannelProfile),
    /// [`crate::Viewer::list_shows`] has changed.
    Shows,
    /// A message was rejected.
    Rejected {
        /// The sender, if it has identified itself and `reason` is [`Rejection::is_misbehaviour`].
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

impl ViewerEvent {
    /// Returns the exit code with which this event ends `gust watch` into a file or pipe.
    pub fn get_exit_code(&self) -> Option<i32> {
        match self {
            Self::State(ViewerState::Ended) => Some(0),
            Self::Warning(ViewerWarning::Unconfirmed) => Some(4),
            _ => None,
        }
    }
}

/// A released part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Play {
    /// The header, the payload and, on keyframes, the codec init.
    pub part: VerifiedPart,
    /// Which slice of the payload to play, if the stream has several renditions. It changes only at a
    /// keyframe of the new one.
    pub rendition: Option<PlayedRendition>,
    /// The relay that delivered it.
    pub relay: RelayId,
    /// Time since capture: an upper bound once freshness is proven, and by the wall clock before.
    pub lag_ms: u64,
    /// The serial of an unrevoked key that vouches for a saved part, whose own key may be revoked.
    pub voucher_serial: Option<u64>,
}

impl Play {
    /// Returns whether the played rendition has bytes here. An empty part shows only that the publisher runs.
    pub fn has_media(&self) -> bool {
        let index = self.rendition.as_ref().map_or(0, |played| played.index);
        self.part
            .get_media(index)
            .is_some_and(|media| !media.is_empty())
    }

    /// Returns the serial of the newest key that signed or vouches for the part. A higher revocation floor
    /// withdraws the part.
    pub fn get_trusted_serial(&self) -> u64 {
        (self.part.header.serial()).max(self.voucher_serial.unwrap_or(0))
    }
}

/// One rendition of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlayedRendition {
    /// The stream's renditions.
    pub manifest: Arc<Manifest>,
    /// The index for [`gust_log::Part::get_media`].
    pub index: usize,
}

impl PlayedRendition {
    /// Returns its name, size and codec init.
    pub fn get_description(&self) -> &Rendition {
        &self.manifest.renditions[self.index]
    }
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
    /// After a revocation: the streamer's new broadcast began at this earlier sequence. What was played
    /// from there on was the revoked key's, and the streamer's own parts were not.
    pub superseded_from: Option<u64>,
}

/// Why a range is not played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapReason {
    /// It was published, and no relay supplied it.
    Unavailable,
    /// The streamer has signed that it was never saved.
    Abandoned,
    /// It is older than the relays' retention.
    Expired,
    /// No relay supplied it, and nothing signed says whether it was published.
    Unknown,
    /// The viewer skipped it to return to the live edge.
    Late,
    /// Its session key is revoked.
    Revoked,
    /// It lies between two broadcasts.
    Restart,
    /// It does not link to the preceding part, is forked with no vouch to decide, or was unread when a conflict proof arrived.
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

/// Why no live video plays. Signatures prove `Ended`, `Revoked`, `Retired` and `Compromised`, as of the
/// newest header that a relay showed. The others rest on what the relays do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StallReason {
    #[error("the channel is not live yet")]
    NotLiveYet,
    #[error("the streamer ended the broadcast")]
    Ended,
    #[error("the streamer went offline without ending the broadcast")]
    StreamerOffline,
    #[error("the streamer is connected, but their encoder sends no video")]
    EncoderStopped,
    #[error("the streamer revoked the session key, and has not broadcast with a new one")]
    Revoked,
    #[error("the streamer retired the channel permanently")]
    Retired,
    #[error("the channel's keys signed conflicting streams")]
    Compromised,
    #[error("the relays do not admit this channel")]
    NotAdmitted,
    #[error("the relays are busy")]
    RelaysBusy,
    #[error("no relay of the network is reachable")]
    Unreachable,
    #[error("the relays that may hold the next saved segment do not answer")]
    HoldersUnreachable,
    #[error("the connection is too slow for this stream")]
    SlowConnection,
    #[error("the stream arrives late, or cannot be proven live")]
    Delayed,
    #[error("the stream's last keyframe is too old; play begins with the next one")]
    AwaitingKeyframe,
    #[error("this machine's clock differs from the network's")]
    WrongClock,
    #[error("the application is not reading the stream")]
    Paused,
    #[error("too few relays have answered to rule out that the stream's key is revoked")]
    Unconfirmed,
}

/// The sequences of a channel that can be played, across all its broadcasts. A sequence lasts one second,
/// and is at most the Unix time of its capture. Some in the range may never have been published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AvailableRange {
    /// The oldest stored sequence. Relays report it unsigned. Until one does, it is the start of the newest
    /// broadcast, or of the retention period.
    pub first_sequence: u64,
    /// The sequence of the newest verified header.
    pub last_sequence: u64,
    /// The first sequence of that header's broadcast.
    pub broadcast_sequence: u64,
    /// That header's capture time in Unix milliseconds.
    pub last_capture_time_ms: u64,
    /// That header is the signed end of its broadcast.
    pub has_ended: bool,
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
    #[error("the relays are busy; try again shortly")]
    Busy,
    #[error("the stream has no rendition of the chosen name; its highest plays instead")]
    UnknownRendition,
    #[error(
        "the network's time differs from this machine's clock by {offset_seconds} s; check the clock"
    )]
    ClockOffset { offset_seconds: i64 },
    /// It directly precedes [`ViewerState::Ended`].
    #[error(
        "the output may lack saved video: a gap is unavailable, disputed or unknown, or too few of the channel's relays answered; `gust fetch` tries again"
    )]
    Unconfirmed,
}

impl Gap {
    /// The part index that stands for a segment's last part, whichever that is.
    pub const END_OF_SEGMENT: u16 = u16::MAX;

    /// Creates the gap that covers the non-empty range `positions`.
    pub fn from_range(positions: Range<Position>, reason: GapReason) -> Self {
        let Position { sequence, part } = positions.end;
        let last = match part.checked_sub(1) {
            Some(part) => Position::new(sequence, part),
            None => Position::new(sequence.saturating_sub(1), Self::END_OF_SEGMENT),
        };
        Self {
            first: positions.start,
            last,
            reason,
            superseded_from: None,
        }
    }
}

impl GapReason {
    /// Returns the stable name used in event files.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unavailable => "unavailable",
            Self::Abandoned => "abandoned",
            Self::Expired => "expired",
            Self::Unknown => "unknown",
            Self::Late => "late",
            Self::Revoked => "revoked",
            Self::Restart => "restart",
            Self::BrokenLink => "broken_link",
        }
    }
}

impl StallReason {
    /// Returns the stable name used in event files.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NotLiveYet => "not_live_yet",
            Self::Ended => "ended",
            Self::StreamerOffline => "streamer_offline",
            Self::EncoderStopped => "encoder_stopped",
            Self::Revoked => "revoked",
            Self::Retired => "retired",
            Self::Compromised => "compromised",
            Self::NotAdmitted => "not_admitted",
            Self::RelaysBusy => "relays_busy",
            Self::Unconfirmed => "unconfirmed",
            Self::Unreachable => "unreachable",
            Self::HoldersUnreachable => "holders_unreachable",
            Self::SlowConnection => "slow_connection",
            Self::Delayed => "delayed",
            Self::AwaitingKeyframe => "awaiting_keyframe",
            Self::WrongClock => "wrong_clock",
            Self::Paused => "paused",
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
