//! The envelope of every signed record.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::rejection::ensure;
use crate::{AddedFields, Field, Hash, PublicKey, Rejection, SecretKey};

/// Version of a record without added fields. It is part of the envelope and of the record hash.
pub const FORMAT_VERSION: u8 = 1;
/// Version of a record with [`AddedFields`].
const EXTENDED_FORMAT_VERSION: u8 = 2;

/// Content that can be signed.
pub trait Record: Serialize {
    /// Separates this type's hashes from those of every other type.
    const DOMAIN_TAG: &'static str;
    /// The [`Field::NUMBER`]s that this build understands. A delegation or session record with
    /// another one is rejected, since it may be a restriction. Other records ignore it.
    const KNOWN_FIELDS: &'static [u8] = &[];
}

/// A record with a signature, which may be invalid until [`Signed::verify_signature`] passes.
///
/// Clones share one allocation and one verification result. Equality compares the signed
/// content, never the signature bytes.
pub struct Signed<T>(Arc<Inner<T>>);

struct Inner<T> {
    content: T,
    fields: AddedFields,
    signature: [u8; 64],
    hash: Hash,
    verified_signer: OnceLock<PublicKey>,
}

/// The encoded form. `fields` is present exactly in version 2.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Envelope<T> {
    #[serde(rename = "record_version")]
    version: u8,
    content: T,
    #[serde(default, skip_serializing_if = "AddedFields::is_empty")]
    fields: AddedFields,
    /// `R` and `S`.
    signature: [Hash; 2],
}

impl<T: Record> Signed<T> {
    /// Signs `content` with `key`.
    pub fn sign(content: T, key: &SecretKey) -> Self {
        Self::sign_with_fields(content, AddedFields::default(), key)
    }

    /// Signs `content` and its added `fields` with `key`.
    pub fn sign_with_fields(content: T, fields: AddedFields, key: &SecretKey) -> Self {
        let hash = hash_record(&content, &fields);
        #[cfg(feature = "fixtures")]
        crate::fixtures::record_signing();
        #[cfg(feature = "fixtures")]
        if crate::fixtures::is_signing_elided() {
            let signature = crate::fixtures::compute_elided_signature(key.public_key(), &hash);
            let record = Self::new(content, fields, signature, hash);
            record.0.verified_signer.get_or_init(|| key.public_key());
            return record;
        }
        Self::new(content, fields, key.sign_hash(&hash), hash)
    }

    /// Combines `content` with an unverified `signature`.
    pub fn from_parts(content: T, signature: [u8; 64]) -> Self {
        Self::from_envelope(content, AddedFields::default(), signature)
    }

    /// Returns the added field `F`, if the record has it.
    pub fn get_field<F: Field<Record = T>>(&self) -> Result<Option<F>, Rejection> {
        self.0.fields.get_field()
    }

    /// Checks that every added field is among [`Record::KNOWN_FIELDS`].
    pub(crate) fn check_known_fields(&self) -> Result<(), Rejection> {
        ensure(
            self.0.fields.is_subset_of(T::KNOWN_FIELDS),
            Rejection::UnknownField,
        )
    }

    pub(crate) fn from_envelope(content: T, fields: AddedFields, signature: [u8; 64]) -> Self {
        let hash = hash_record(&content, &fields);
        Self::new(content, fields, signature, hash)
    }
}

impl<T> Signed<T> {
    fn new(content: T, fields: AddedFields, signature: [u8; 64], hash: Hash) -> Self {
        Self(Arc::new(Inner {
            content,
            fields,
            signature,
            hash,
            verified_signer: OnceLock::new(),
        }))
    }

    /// Checks that `signer` signed this record.
    pub fn verify_signature(&self, signer: impl Into<PublicKey>) -> Result<(), Rejection> {
        let signer = signer.into();
        #[cfg(feature = "fixtures")]
        if !self.is_verified() {
            crate::fixtures::record_signature_check();
            self.mark_simulated_copy();
        }
        if self.0.verified_signer.get() != Some(&signer) {
            #[cfg(feature = "fixtures")]
            if crate::fixtures::is_signing_elided()
                && self.0.signature
                    == crate::fixtures::compute_elided_signature(signer, &self.0.hash)
            {
                self.0.verified_signer.get_or_init(|| signer);
                return Ok(());
            }
            signer.verify_hash(&self.0.hash, &self.0.signature)?;
            self.0.verified_signer.get_or_init(|| signer);
        }
        Ok(())
    }

    /// Returns the signed content.
    pub fn content(&self) -> &T {
        &self.0.content
    }

    /// Returns the added fields, for signing a changed copy.
    pub fn added_fields(&self) -> &AddedFields {
        &self.0.fields
    }

    /// Returns the record hash, which identifies the content and is the signed message.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// Returns the signature bytes.
    pub fn signature(&self) -> &[u8; 64] {
        &self.0.signature
    }

    /// A simulation shares one allocation between nodes, each of which would verify its own copy.
    #[cfg(feature = "fixtures")]
    fn mark_simulated_copy(&self) {
        if crate::fixtures::is_signing_elided() {
            crate::fixtures::mark_copy_verified(&self.0.hash);
        }
    }

    /// Returns whether this copy has passed [`Self::verify_signature`], so that another check is free.
    pub fn is_verified(&self) -> bool {
        #[cfg(feature = "fixtures")]
        if crate::fixtures::is_signing_elided() {
            return crate::fixtures::is_copy_verified(&self.0.hash);
        }
        self.0.verified_signer.get().is_some()
    }

    /// Copies the verification result of `other` if both content and signature are identical.
    pub fn copy_verification(&self, other: &Self) {
        #[cfg(feature = "fixtures")]
        if crate::fixtures::is_signing_elided() {
            if Arc::ptr_eq(&self.0, &other.0) {
                self.mark_simulated_copy();
            }
            return;
        }
        if self.0.hash == other.0.hash
            && self.0.signature == other.0.signature
            && let Some(signer) = other.0.verified_signer.get()
        {
            self.0.verified_signer.get_or_init(|| *signer);
        }
    }
}

/// Hashes the re-encoded content, so that no other encoding of it has a different hash.
fn hash_record<T: Record>(content: &T, fields: &AddedFields) -> Hash {
    let mut bytes = Vec::with_capacity(320);
    let prefix = (T::DOMAIN_TAG, get_version(fields), content);
    if fields.is_empty() {
        postcard::to_extend(&prefix, &mut bytes)
    } else {
        postcard::to_extend(&(prefix, fields), &mut bytes)
    }
    .expect("records contain only types that postcard encodes");
    Hash::compute(&bytes)
}

fn get_version(fields: &AddedFields) -> u8 {
    if fields.is_empty() {
        FORMAT_VERSION
    } else {
        EXTENDED_FORMAT_VERSION
    }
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
        #[cfg(feature = "fixtures")]
        crate::fixtures::record_serialization(&self.0.hash);
        let (halves, _) = self.0.signature.as_chunks::<32>();
        let signature = [Hash(halves[0]), Hash(halves[1])];
        Envelope {
            version: get_version(&self.0.fields),
            content: &self.0.content,
            fields: self.0.fields.clone(),
            signature,
        }
        .serialize(serializer)
    }
}

impl<'de, T: Record + Deserialize<'de>> Deserialize<'de> for Signed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let envelope = if deserializer.is_human_readable() {
            Envelope::deserialize(deserializer)?
        } else {
            deserializer.deserialize_tuple(4, EnvelopeVisitor(PhantomData))?
        };
        let Envelope {
            version,
            content,
            fields,
            signature: [r, s],
        } = envelope;
        let expected_version = get_version(&fields);
        if version != expected_version {
            return Err(D::Error::custom(format_args!(
                "record format version {version} is unsupported; expected {expected_version}"
            )));
        }
        let signature = ed25519_dalek::Signature::from_components(r.0, s.0).to_bytes();
        Ok(Self::from_envelope(content, fields, signature))
    }
}

/// Decodes the positional form of an [`Envelope`], whose version says which elements follow.
struct EnvelopeVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for EnvelopeVisitor<T> {
    type Value = Envelope<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a signed record")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Envelope<T>, A::Error> {
        let create_error = || A::Error::custom("the signed record is truncated");
        let version = elements.next_element()?.ok_or_else(create_error)?;
        if !matches!(version, FORMAT_VERSION | EXTENDED_FORMAT_VERSION) {
            return Err(A::Error::custom(format_args!(
                "record format version {version} is unsupported; expected 1 or 2"
            )));
        }
        Ok(Envelope {
            version,
            content: elements.next_element()?.ok_or_else(create_error)?,
            fields: match version {
                FORMAT_VERSION => AddedFields::default(),
                _ => elements.next_element()?.ok_or_else(create_error)?,
            },
            signature: elements.next_element()?.ok_or_else(create_error)?,
        })
    }
}
