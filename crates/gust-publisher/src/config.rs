//! Settings and input of a publisher.

use std::time::Duration;

use bytes::Bytes;
use gust_log::{
    ChannelId, ChannelProfile, DirectoryListing, MAX_INIT_LENGTH, MAX_RENDITION_COUNT,
    RenditionChunk, SecretKey, SessionKey,
};
use gust_wire::{Contact, Instant, Network};

/// Lifetime of automatic session keys. It bounds the use of a leak that nobody notices.
pub const DEFAULT_KEY_LIFETIME: Duration = Duration::from_secs(600);
/// Longest lifetime of any session key.
pub const MAX_KEY_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// Most media in a part: one picture at up to 30 a second, and three at 60. See `journal/part-length.md`.
pub const DEFAULT_PART_DURATION: Duration = Duration::from_millis(50);
/// Default spool limit: 70 minutes at 2 Mbit/s, or 7 minutes at 20 Mbit/s.
pub const DEFAULT_MAX_SPOOL_BYTES: u64 = 1 << 30;
/// Highest signing rate: 48 Mbit/s, so that a 20 Mbit/s stream can catch up after a stall.
pub const MAX_BYTES_PER_SECOND: u64 = 6_000_000;

/// The key that a publisher holds.
#[derive(Clone, Debug)]
pub enum Credentials {
    /// The identity key. The publisher issues and rotates its own session keys.
    Identity(SecretKey),
    /// One exported session key. The publisher stops when it expires or is revoked.
    Session(SessionKey),
}

/// Settings of a [`crate::Publisher`].
#[derive(Clone, Debug)]
pub struct PublisherConfig {
    /// The authorities and bootstrap relays.
    pub network: Network,
    /// Relays of the seeds beyond those in `network`, which are asked only if most of those have left.
    pub further_seeds: Vec<Contact>,
    /// The signing key.
    pub credentials: Credentials,
    /// The name and title. They replace those of an earlier run, even if they are empty.
    pub profile: ChannelProfile,
    /// Puts the show in directories.
    pub listing: Option<DirectoryListing>,
    /// Lifetime of automatic session keys, clamped to between 1 s and [`MAX_KEY_LIFETIME`].
    pub key_lifetime: Duration,
    /// Limit on the segments that await receipts.
    pub max_spool_bytes: u64,
    /// Have saved segments spread beyond five copies: as shards if the network has [`gust_wire::SHARD_COUNT`]
    /// relays, and otherwise as [`gust_wire::compute_copy_count`] copies.
    pub uses_wide_storage: bool,
    /// Stop if no home has accepted the channel this long after the start. `None` retries forever.
    /// An outage after the first contact never stops the publisher.
    pub connect_timeout: Option<Duration>,
}

/// Media that is signed at once, as one or more parts.
#[derive(Clone, Debug)]
pub struct Chunk {
    /// The bytes.
    pub data: Bytes,
    /// The bytes of each rendition, in the order of the [`gust_log::Manifest`] that `init` encodes.
    /// A stream with one quality has none, and uses `data`.
    pub renditions: Vec<RenditionChunk>,
    /// Playback can start at the first byte, in every rendition.
    pub is_keyframe: bool,
    /// The media timeline restarts here. The chunk waits for the next segment, at most 1 s.
    pub is_discontinuity: bool,
    /// The source captures in real time. While another encoder has the channel, the input up to this chunk that
    /// is older than that encoder's newest part is discarded, so that a takeover starts with current video.
    pub is_live: bool,
    /// The codec init that decodes `data`, at most [`MAX_INIT_LENGTH`] bytes.
    pub init: Option<Bytes>,
    /// When the first byte was captured.
    pub captured_at: Instant,
    /// Where the source prefers segments to end.
    pub segment_hint: SegmentHint,
}

/// A source's preference for segment boundaries. It is ignored where it would delay a chunk, or
/// put sequences more than 2 s behind the clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SegmentHint {
    /// Segments end on the clock's seconds.
    #[default]
    None,
    /// More chunks of this segment follow.
    Continues,
    /// This is the last chunk of its segment.
    Ends,
}

/// Why a chunk was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ChunkError {
    #[error("the input queue is full; retry when is_accepting_input returns true")]
    QueueFull,
    #[error("the codec init has {0} bytes; the limit is {MAX_INIT_LENGTH}")]
    OversizedInit(usize),
    #[error("a chunk has either data or up to {MAX_RENDITION_COUNT} renditions")]
    InvalidRenditions,
    #[error("the broadcast has ended")]
    Ended,
}

impl Credentials {
    /// Returns the channel that the key signs for.
    pub fn channel(&self) -> ChannelId {
        match self {
            Self::Identity(identity) => identity.public_key().into(),
            Self::Session(key) => key.delegation.channel,
        }
    }
}

impl PublisherConfig {
    /// Returns the default settings.
    pub fn new(network: Network, credentials: Credentials) -> Self {
        Self {
            network,
            further_seeds: Vec::new(),
            credentials,
            profile: ChannelProfile::default(),
            listing: None,
            key_lifetime: DEFAULT_KEY_LIFETIME,
            max_spool_bytes: DEFAULT_MAX_SPOOL_BYTES,
            uses_wide_storage: true,
            connect_timeout: None,
        }
    }
}

impl Chunk {
    /// Creates a chunk of an opaque byte stream, in which a viewer may start at any chunk.
    pub fn from_bytes(data: impl Into<Bytes>, captured_at: Instant) -> Self {
        Self {
            data: data.into(),
            renditions: Vec::new(),
            is_keyframe: true,
            is_discontinuity: false,
            is_live: false,
            init: None,
            captured_at,
            segment_hint: SegmentHint::None,
        }
    }

    /// Creates a chunk with one entry for each rendition of the manifest that `init` encodes.
    pub fn from_renditions(
        renditions: Vec<RenditionChunk>,
        init: Bytes,
        captured_at: Instant,
    ) -> Self {
        Self {
            is_keyframe: renditions.iter().all(|rendition| rendition.is_keyframe),
            renditions,
            init: Some(init),
            ..Self::from_bytes(Bytes::new(), captured_at)
        }
    }

    /// Returns the number of media bytes.
    pub fn byte_count(&self) -> usize {
        let renditions = self.renditions.iter();
        self.data.len()
            + renditions
                .map(|rendition| rendition.data.len())
                .sum::<usize>()
    }
}
