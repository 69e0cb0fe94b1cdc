//! What a streamer signs for directories. `docs/directory.md` describes them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::profile::check_text;
use crate::rejection::ensure;
use crate::{
    ChannelControl, ChannelId, ControlRecord, Delegated, Hash, NetworkId, ProfileError,
    RECORD_RENEWAL_INTERVAL, Record, Rejection, SessionRecord, SignedBroadcastRecord,
    VerifiedBroadcastRecord,
};

/// Longest category, in characters.
pub const MAX_CATEGORY_LENGTH: usize = 40;
/// Longest language tag, the length that RFC 5646 asks implementations to accept.
pub const MAX_LANGUAGE_LENGTH: usize = 35;
/// Longest thumbnail, in bytes. A 640x360 picture of a game takes about 25,000.
pub const MAX_THUMBNAIL_LENGTH: usize = 48 << 10;
/// A record that is not renewed lists its show for this long: the renewal interval, and slack.
pub const LISTING_LIFETIME: Duration = Duration::from_secs(RECORD_RENEWAL_INTERVAL.as_secs() + 600);
/// A channel's floor, conflict proof and profile.
const MAX_CONTROL_RECORD_COUNT: usize = 3;
const JPEG_SIGNATURE: [u8; 3] = [0xff, 0xd8, 0xff];

/// A streamer's request to appear in directories. Either field may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryListing {
    category: String,
    language: String,
}

/// A listed show's record, with the channel's floor, conflict proof and profile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedChannel {
    /// The newest record that has a listing.
    pub record: SignedBroadcastRecord,
    /// At most one of each.
    pub control_records: Vec<ControlRecord>,
}

/// A picture of a listed show. Signed by a session key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thumbnail {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// The sequence at which it was signed.
    pub sequence: u64,
    /// A JPEG file.
    pub image: Bytes,
}

impl DirectoryListing {
    /// Checks and trims `category`, and checks `language` and converts it to lower case.
    pub fn new(category: &str, language: &str) -> Result<Self, ProfileError> {
        let language = check_text("language", language, MAX_LANGUAGE_LENGTH)?;
        let language = language.to_ascii_lowercase().replace('_', "-");
        let is_subtag = |(index, subtag): (usize, &str)| match index {
            0 => matches!(subtag.len(), 2 | 3) && subtag.bytes().all(|b| b.is_ascii_lowercase()),
            _ => matches!(subtag.len(), 1..=8) && subtag.bytes().all(|b| b.is_ascii_alphanumeric()),
        };
        if !language.is_empty() && !language.split('-').enumerate().all(is_subtag) {
            return Err(ProfileError::InvalidLanguage);
        }
        Ok(Self {
            category: check_text("category", category, MAX_CATEGORY_LENGTH)?,
            language,
        })
    }

    /// Returns the category, unless it is empty.
    pub fn category(&self) -> Option<&str> {
        Some(&*self.category).filter(|category| !category.is_empty())
    }

    /// Returns the language tag in lower case, unless it is empty.
    pub fn language(&self) -> Option<&str> {
        Some(&*self.language).filter(|language| !language.is_empty())
    }

    pub(crate) fn check_fields(&self) -> Result<(), Rejection> {
        ensure(
            Self::new(&self.category, &self.language).as_ref() == Ok(self),
            Rejection::Malformed("the category or language of the listing is invalid"),
        )
    }
}

impl ListedChannel {
    /// Checks that the streamer listed the show on `network`, and applies the control records to `control`.
    pub fn verify(
        &self,
        network: NetworkId,
        control: &mut ChannelControl,
    ) -> Result<VerifiedBroadcastRecord, Rejection> {
        ensure(
            self.record.channel == control.channel(),
            Rejection::WrongChannel,
        )?;
        ensure(
            self.record.listing.is_some(),
            Rejection::Malformed("the broadcast record has no listing"),
        )?;
        let record = VerifiedBroadcastRecord::verify(self.record.clone(), network)?;
        ensure(
            self.control_records.len() <= MAX_CONTROL_RECORD_COUNT,
            Rejection::Oversized,
        )?;
        for record in &self.control_records {
            match record.channel() {
                Some(_) => control.apply_record(record)?,
                None => control.apply_profile(record)?,
            };
        }
        Ok(record)
    }

    /// Returns a digest that changes with the record and with each control record.
    pub fn compute_digest(&self) -> u64 {
        let mut bytes = Vec::from(self.record.hash().0);
        for record in &self.control_records {
            bytes.push(record.key().kind.to_byte());
            bytes.extend(record.version().to_le_bytes());
        }
        u64::from_le_bytes(Hash::compute(&bytes).0.as_chunks().0[0])
    }
}

impl Thumbnail {
    /// Checks the length of `image`, and that it starts as a JPEG file does.
    pub fn check_image(image: &[u8]) -> Result<(), Rejection> {
        ensure(image.len() <= MAX_THUMBNAIL_LENGTH, Rejection::Oversized)?;
        ensure(
            image.starts_with(&JPEG_SIGNATURE),
            Rejection::Malformed("the thumbnail is not a JPEG file"),
        )
    }
}

impl Record for Thumbnail {
    const DOMAIN_TAG: &'static str = "gust/thumbnail";
}

impl SessionRecord for Thumbnail {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.sequence
    }

    fn check_fields(&self) -> Result<(), Rejection> {
        Self::check_image(&self.image)
    }
}

impl Delegated<Thumbnail> {
    /// Checks that a key at or above `floor` signed it during the show of `record`.
    pub fn verify_for_show(
        &self,
        record: &VerifiedBroadcastRecord,
        floor: u64,
    ) -> Result<(), Rejection> {
        self.delegation.check_network(record.network)?;
        ensure(
            self.sequence >= record.show.first_sequence && self.serial() >= floor,
            Rejection::Malformed("the thumbnail is of an earlier show or a revoked key"),
        )?;
        self.verify(record.channel)
    }
}
