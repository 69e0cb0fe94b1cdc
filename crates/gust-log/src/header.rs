//! Part headers and the hash chain between them.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::rendition::Slices;
use crate::{
    ChannelId, Delegated, Field, Hash, Progress, Record, Rejection, SessionRecord, Signed,
};

/// Largest payload of one part: a write costs about the same up to this size.
pub const MAX_PART_LENGTH: usize = 64 * 1024;
/// Largest codec init. An fMP4 init with two tracks takes about 1.3 KB.
pub const MAX_INIT_LENGTH: usize = 16 * 1024;
/// Most parts in a segment, which limits a channel to about 130 Mbit/s.
pub const MAX_PARTS_PER_SEGMENT: u16 = 256;
/// Highest sequence. Times in milliseconds derived from it fit in 53 bits.
pub const MAX_SEQUENCE: u64 = 1 << 40;

/// A header with its signature and delegation, as sent between nodes.
pub type SignedHeader = Delegated<PartHeader>;

/// A position in a channel's total order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Position {
    /// Number of the one-second segment, seeded from Unix seconds.
    pub sequence: u64,
    /// Index of the part in its segment, from 0.
    pub part: u16,
}

/// Identifies one uninterrupted run of a publisher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BroadcastId {
    /// First sequence of the broadcast. Its sequences are dense from here on.
    pub first_sequence: u64,
    /// Random value that distinguishes broadcasts starting at one sequence.
    pub nonce: u32,
}

/// A reference to one header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    /// Position of the header.
    pub position: Position,
    /// Record hash of the header.
    pub hash: Hash,
}

/// Properties of a part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartFlags {
    /// No part of this sequence follows.
    pub is_last: bool,
    /// Decoding can start at the first byte of this part.
    pub is_keyframe: bool,
    /// The media timeline restarts here. Allowed only at part 0.
    pub is_discontinuity: bool,
    /// The broadcast ends with this part. Requires `is_last`.
    pub is_end: bool,
}

/// Describes one part. Signed by the session key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartHeader {
    /// The channel.
    pub channel: ChannelId,
    /// The broadcast.
    pub broadcast: BroadcastId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Position of the part.
    pub position: Position,
    /// Properties of the part.
    pub flags: PartFlags,
    /// Capture time of the first payload byte, in Unix milliseconds on the publisher's clock.
    pub capture_time_ms: u64,
    /// Payload length in bytes.
    pub length: u32,
    /// Hash of the payload.
    pub payload_hash: Hash,
    /// The preceding part. In a broadcast's first part: the newest earlier header that the
    /// publisher knew, if any.
    pub previous: Option<Link>,
    /// The broadcast's newest keyframe at or before this part.
    pub keyframe: Option<Position>,
    /// Hash of the codec init in force, if the stream has one.
    pub init_hash: Option<Hash>,
}

/// The added field of a broadcast's first header whose signer cannot state that nothing was published since `previous`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Takeover;

impl Field for Takeover {
    type Record = PartHeader;
    const NUMBER: u8 = 7;
}

/// How a header relates to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// It is at the next position and links to the earlier header.
    Linked,
    /// It is at the next position but belongs to another chain.
    Broken,
    /// It is not at the next position.
    NotAdjacent,
}

impl BroadcastId {
    /// Returns the sequences of the segments that `progress` counts.
    pub fn compute_sequences(self, progress: &Progress) -> Range<u64> {
        self.first_sequence..self.first_sequence.saturating_add(progress.segment_count())
    }

    /// Returns the last of them, or the first sequence if there are none.
    pub(crate) fn compute_last_sequence(self, progress: &Progress) -> u64 {
        (self.compute_sequences(progress).max()).unwrap_or(self.first_sequence)
    }
}

/// Writes `FIRST_SEQUENCE-NONCE`, the ID of a show that starts with this broadcast.
impl fmt::Display for BroadcastId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.first_sequence, self.nonce)
    }
}

impl FromStr for BroadcastId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = |(first_sequence, nonce): (&str, &str)| {
            Some(Self {
                first_sequence: first_sequence.parse().ok()?,
                nonce: u32::from_str_radix(nonce, 16)
                    .ok()
                    .filter(|_| nonce.len() == 8)?,
            })
        };
        (text.trim().split_once('-').and_then(parse_fields))
            .ok_or("expected a sequence, a hyphen and eight hexadecimal digits, as `gust shows` lists them")
    }
}

impl Position {
    /// Creates a position.
    pub const fn new(sequence: u64, part: u16) -> Self {
        Self { sequence, part }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.sequence, self.part)
    }
}

impl PartHeader {
    /// Returns the position that follows this part.
    pub fn next_position(&self) -> Position {
        let Position { sequence, part } = self.position;
        if self.flags.is_last {
            Position::new(sequence.saturating_add(1), 0)
        } else {
            Position::new(sequence, part.saturating_add(1))
        }
    }

    /// Returns whether this is the first part of its broadcast.
    pub fn is_broadcast_start(&self) -> bool {
        self.position == Position::new(self.broadcast.first_sequence, 0)
    }

    /// Returns whether the codec init travels with this part: with each keyframe, so that a
    /// viewer can start there, and with each part 0, so that a stored segment is self-contained.
    pub fn carries_init(&self) -> bool {
        self.init_hash.is_some() && (self.flags.is_keyframe || self.position.part == 0)
    }

    fn has_valid_backlink(&self) -> bool {
        let Position { sequence, part } = self.position;
        match self.previous.map(|link| link.position) {
            None => self.is_broadcast_start(),
            Some(previous) if self.is_broadcast_start() => previous.sequence < sequence,
            Some(previous) if part == 0 => Some(previous.sequence) == sequence.checked_sub(1),
            Some(previous) => previous == Position::new(sequence, part - 1),
        }
    }

    fn has_valid_keyframe(&self) -> bool {
        let range = Position::new(self.broadcast.first_sequence, 0)..=self.position;
        self.flags.is_keyframe == (self.keyframe == Some(self.position))
            && self
                .keyframe
                .is_none_or(|keyframe| range.contains(&keyframe))
    }
}

impl Record for PartHeader {
    const DOMAIN_TAG: &'static str = "gust/part-header";
    const KNOWN_FIELDS: &'static [u8] = &[Slices::NUMBER, Takeover::NUMBER];
}

impl SessionRecord for PartHeader {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.position.sequence
    }

    fn check_fields(&self) -> Result<(), Rejection> {
        let Position { sequence, part } = self.position;
        ensure(
            self.length as usize <= MAX_PART_LENGTH,
            Rejection::Oversized,
        )?;
        let rules = [
            (part < MAX_PARTS_PER_SEGMENT, "the part index exceeds 255"),
            (
                sequence >= self.broadcast.first_sequence,
                "the sequence precedes its broadcast",
            ),
            (
                self.capture_time_ms / 1000 <= MAX_SEQUENCE,
                "the capture time is out of range",
            ),
            (
                self.flags.is_last || !self.flags.is_end,
                "the end marker is not a last part",
            ),
            (
                part == 0 || !self.flags.is_discontinuity,
                "the discontinuity is not at part 0",
            ),
            (
                self.has_valid_backlink(),
                "the backlink does not name the preceding position",
            ),
            (
                self.has_valid_keyframe(),
                "the keyframe position contradicts the header",
            ),
        ];
        rules
            .into_iter()
            .try_for_each(|(holds, rule)| ensure(holds, Rejection::Malformed(rule)))
    }
}

impl Signed<PartHeader> {
    /// Returns a reference to this header.
    pub fn link(&self) -> Link {
        Link {
            position: self.position,
            hash: self.hash(),
        }
    }

    /// Returns whether this header starts a broadcast after another encoder's, which may have continued beyond `previous`.
    pub fn is_takeover(&self) -> bool {
        !matches!(self.get_field::<Takeover>(), Ok(None))
    }

    /// Returns how `next` relates to this header. The key may change only at part 0, and the
    /// broadcast only at the start of a new one.
    pub fn check_continuity(&self, next: &PartHeader) -> Continuity {
        if next.position != self.next_position() {
            return Continuity::NotAdjacent;
        }
        let continues_broadcast = next.broadcast == self.broadcast && !self.flags.is_end;
        if next.previous == Some(self.link())
            && (continues_broadcast || next.is_broadcast_start())
            && (next.position.part == 0 || next.delegation_hash == self.delegation_hash)
        {
            Continuity::Linked
        } else {
            Continuity::Broken
        }
    }
}
