//! Parts: a signed header with its payload.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::rendition::Slices;
use crate::{Hash, SignedHeader};

/// An unverified part. It is self-contained, so no dropped message makes a later one unverifiable.
/// Connections and stores abbreviate it as a [`crate::PartDelta`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The header and its delegation.
    pub header: SignedHeader,
    /// The codec init, present exactly if [`crate::PartHeader::carries_init`].
    pub init: Option<Payload>,
    /// The media bytes.
    pub payload: Payload,
}

/// Immutable bytes whose hash is computed once and shared between clones.
#[derive(Clone, Default)]
pub struct Payload(Arc<Inner>);

#[derive(Default)]
struct Inner {
    bytes: Bytes,
    hash: OnceLock<Hash>,
    /// The slices that the bytes are known to match.
    slices: OnceLock<Slices>,
}

impl Payload {
    /// Wraps `bytes`.
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        Self(Arc::new(Inner {
            bytes: bytes.into(),
            ..Inner::default()
        }))
    }

    /// Returns the bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Returns whether a clone of this payload exists.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub(crate) fn with_slices(bytes: Bytes, slices: Slices) -> Self {
        let payload = Self::new(bytes);
        payload.0.slices.get_or_init(|| slices);
        payload
    }

    pub(crate) fn slices(&self) -> Option<&Slices> {
        self.0.slices.get()
    }

    /// Returns whether the bytes are a subset of `slices`. Clones share a positive result.
    pub(crate) fn matches_slices(&self, slices: Slices) -> bool {
        let is_match = self.slices() == Some(&slices) || slices.matches_payload(self.bytes());
        if is_match {
            self.0.slices.get_or_init(|| slices);
        }
        is_match
    }

    /// Returns the BLAKE3 hash of the bytes.
    pub fn hash(&self) -> Hash {
        *self.0.hash.get_or_init(|| Hash::compute(&self.0.bytes))
    }
}

impl Deref for Payload {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl PartialEq for Payload {
    fn eq(&self, other: &Self) -> bool {
        self.0.bytes == other.0.bytes
    }
}

impl Eq for Payload {}

impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Payload({} bytes)", self.len())
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.bytes.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(Self::new)
    }
}
