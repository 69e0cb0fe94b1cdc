//! The envelope of every signed record.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Hash, PublicKey, Rejection, SecretKey};

/// Version of the signed-record format. It is part of every envelope and every record hash.
pub const FORMAT_VERSION: u8 = 1;

/// Content that can be signed.
pub trait Record: Serialize {
    /// Separates this type's hashes from those of every other type.
    const DOMAIN_TAG: &'static str;
}

/// A record with a signature, which may be invalid until [`Signed::verify_signature`] passes.
///
/// Clones share one allocation and one verification result. Equality compares the signed
/// content, never the signature bytes.
pub struct Signed<T>(Arc<Inner<T>>);

struct Inner<T> {
    content: T,
    signature: [u8; 64],
    hash: Hash,
    verified_signer: OnceLock<PublicKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Envelope<T> {
    #[serde(rename = "record_version")]
    version: u8,
    content: T,
    /// `R` and `S`.
    signature: [Hash; 2],
}

impl<T: Record> Signed<T> {
    /// Signs `content` with `key`.
    pub fn sign(content: T, key: &SecretKey) -> Self {
        let hash = hash_record(&content);
        #[cfg(feature = "fixtures")]
        if crate::fixtures::is_signing_elided() {
            let record = Self::new(content, [0xff; 64], hash);
            record.0.verified_signer.get_or_init(|| key.public_key());
            return record;
        }
        Self::new(content, key.sign_hash(&hash), hash)
    }

    /// Combines `content` with an unverified `signature`.
    pub fn from_parts(content: T, signature: [u8; 64]) -> Self {
        let hash = hash_record(&content);
        Self::new(content, signature, hash)
    }
}

impl<T> Signed<T> {
    fn new(content: T, signature: [u8; 64], hash: Hash) -> Self {
        Self(Arc::new(Inner {
            content,
            signature,
            hash,
            verified_signer: OnceLock::new(),
        }))
    }

    /// Checks that `signer` signed this record.
    pub fn verify_signature(&self, signer: impl Into<PublicKey>) -> Result<(), Rejection> {
        let signer = signer.into();
        if self.0.verified_signer.get() != Some(&signer) {
            signer.verify_hash(&self.0.hash, &self.0.signature)?;
            self.0.verified_signer.get_or_init(|| signer);
        }
        Ok(())
    }

    /// Returns the signed content.
    pub fn content(&self) -> &T {
        &self.0.content
    }

    /// Returns the record hash, which identifies the content and is the signed message.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// Returns the signature bytes.
    pub fn signature(&self) -> &[u8; 64] {
        &self.0.signature
    }

    pub(crate) fn is_verified(&self) -> bool {
        self.0.verified_signer.get().is_some()
    }

    /// Copies the verification result of `other` if both content and signature are identical.
    pub(crate) fn copy_verification(&self, other: &Self) {
        if self.0.hash == other.0.hash
            && self.0.signature == other.0.signature
            && let Some(signer) = other.0.verified_signer.get()
        {
            self.0.verified_signer.get_or_init(|| *signer);
        }
    }
}

/// Hashes the re-encoded content, so that no other encoding of it has a different hash.
fn hash_record<T: Record>(content: &T) -> Hash {
    let mut bytes = Vec::with_capacity(320);
    postcard::to_extend(&(T::DOMAIN_TAG, FORMAT_VERSION, content), &mut bytes)
        .expect("records contain only types that postcard encodes");
    Hash::compute(&bytes)
}

impl<T> Clone for Signed<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.content
    }
}

impl<T> PartialEq for Signed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0.hash == other.0.hash
    }
}

impl<T> Eq for Signed<T> {}

impl<T: fmt::Debug> fmt::Debug for Signed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.content.fmt(formatter)
    }
}

impl<T: Record> Serialize for Signed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (halves, _) = self.0.signature.as_chunks::<32>();
        let signature = [Hash(halves[0]), Hash(halves[1])];
        Envelope {
            version: FORMAT_VERSION,
            content: &self.0.content,
            signature,
        }
        .serialize(serializer)
    }
}

impl<'de, T: Record + Deserialize<'de>> Deserialize<'de> for Signed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Envelope {
            version,
            content,
            signature: [r, s],
        } = Envelope::<T>::deserialize(deserializer)?;
        if version != FORMAT_VERSION {
            return Err(D::Error::custom(format_args!(
                "record format version {version} is unsupported; expected {FORMAT_VERSION}"
            )));
        }
        Ok(Self::from_parts(
            content,
            ed25519_dalek::Signature::from_components(r.0, s.0).to_bytes(),
        ))
    }
}
