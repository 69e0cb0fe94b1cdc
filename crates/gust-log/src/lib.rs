//! Keys, signed records and verification of Gust's segment log. No I/O.
//!
//! A channel's identity key signs [`Delegation`]s to session keys, and a session key signs one
//! [`PartHeader`] per part. Only [`ChannelVerifier`] constructs a [`VerifiedPart`].
//! `docs/log-format.md` specifies the encoding.

mod attribute;
mod broadcast;
mod broadcast_set;
mod conflict;
mod control;
mod delegation;
mod delta;
mod encoder_notice;
mod field;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod freshness;
mod hash;
mod header;
mod keys;
mod lease;
mod listing;
mod manifest;
mod membership;
mod notice;
mod part;
mod placement;
mod profile;
mod progress;
mod publisher_proof;
mod quorum;
mod rejection;
mod rendition;
mod resolver;
mod segment_index;
mod session_key;
mod signed;
mod statement;
mod tiers;
mod verifier;
mod writer;

pub use attribute::{
    ATTRIBUTE_KIND_COUNT, AttributeValue, ChannelAttribute, MAX_ATTRIBUTE_LENGTH, NetworkAttribute,
};
pub use broadcast::{
    BroadcastRecord, BroadcastState, MAX_CHANNEL_RECORD_COUNT, MAX_HOLDER_COUNT,
    MAX_RECORD_RUN_COUNT, MIN_SAVE_DELAY_SECONDS, NEWEST_RECORD_COUNT, RECORD_LIFETIME,
    RECORD_RENEWAL_INTERVAL, SaveDelay, SignedBroadcastRecord, VerifiedBroadcastRecord,
};
pub use broadcast_set::{BroadcastSet, MergedBroadcast, Show};
pub use conflict::{ConflictProof, PROOF_FILE_MAGIC, is_conflict};
pub use control::{ChannelControl, ControlRecord, OriginKey, RecordKey, RecordKind, Revocation};
pub use delegation::{
    Delegated, Delegation, IdentityFreshness, SessionRecord, compute_min_serial, restrict_key,
};
pub use delta::PartDelta;
pub use encoder_notice::EncoderNotice;
pub use field::{AddedFields, Field, MAX_ADDED_FIELDS_LENGTH};
pub use freshness::{FreshnessStatement, MAX_PATH_LENGTH, NonceTree, PathStep, compute_root};
pub use hash::Hash;
pub use header::{
    BroadcastId, Continuity, Link, MAX_INIT_LENGTH, MAX_PART_LENGTH, MAX_PARTS_PER_SEGMENT,
    MAX_SEQUENCE, PartFlags, PartHeader, Position, SignedHeader,
};
pub use keys::{ChannelId, KeyParseError, NetworkId, PublicKey, RelayId, SecretKey};
pub use lease::{
    DEPARTURE_LEAD_SECONDS, LeaseDuration, LeaseDurationError, LeaseHorizon, LeaseStanding,
    RelayLease,
};
pub use listing::{
    DirectoryListing, LISTING_LIFETIME, ListedChannel, MAX_CATEGORY_LENGTH, MAX_LANGUAGE_LENGTH,
    MAX_THUMBNAIL_LENGTH, Thumbnail,
};
pub use manifest::{Manifest, Rendition};
pub use membership::{
    AdvertisedLimits, Advertisement, ChannelGrant, Denial, MAX_ADDRESS_LENGTH, RelayAdvertisement,
    RelayCertificate, SoftwareVersion, WebTransportKey, is_valid_address,
};
pub use notice::{RaidNotice, StorageReceipt};
pub use part::{Part, Payload};
pub use placement::{
    HOME_COUNT, MAX_PAGE_BITS, MAX_RANK_WEIGHT_MBIT, MAX_SAMPLE_WEIGHT_MBIT, OrderBound, RankKey,
    SAVED_DOMAIN_COUNT, SEARCHED_RANK_COUNT, SampleKey, compute_page_index, compute_rank_order,
    compute_sample_order, compute_storage_order, count_domains, mask_page_key,
};
pub use profile::{ChannelProfile, MAX_NAME_LENGTH, MAX_TITLE_LENGTH, PROFILE_KINDS, ProfileError};
pub use progress::{Progress, SaveState};
pub use publisher_proof::PublisherProof;
pub use quorum::{Quorum, REGISTRAR_COUNT, compute_quorum_size};
pub use rejection::Rejection;
pub use rendition::{MAX_RENDITION_COUNT, RenditionChunk, RenditionSet};
pub use resolver::{PublishedSegment, ReadContext, SegmentResolver, SegmentStatus};
pub use segment_index::{
    MAX_INDEX_HASH_COUNT, MAX_INDEX_RUN_COUNT, SegmentIndex, SignedSegmentIndex,
    VerifiedSegmentIndex,
};
pub use session_key::{IDENTITY_SERIAL, SessionKey, delegate_key};
pub use signed::{FORMAT_VERSION, Record, Signed};
pub use statement::{MAX_VOUCH_LENGTH, Seal, Statement, StatementSet, Vouch};
pub use tiers::TierShape;
pub use verifier::{ChannelVerifier, VerifiedHeader, VerifiedPart};
pub use writer::{LogWriter, PartDraft};

/// Largest wall-clock error that key expiry tolerates, in seconds.
pub const CLOCK_TOLERANCE_SECONDS: u64 = 60;
