//! Ed25519 keys and the identifiers derived from them.

use std::cell::Cell;
use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::rejection::ensure;
use crate::{Hash, Rejection};

/// `did:key:` followed by the multibase prefix of base58btc.
const DID_KEY_PREFIX: &str = "did:key:z";
/// The multicodec `ed25519-pub`, as a varint.
const ED25519_MULTICODEC: [u8; 2] = [0xed, 0x01];
/// The canonical encodings of the points of small order.
static SMALL_ORDER_POINTS: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
/// Slots for decompressed keys on each thread, 13 KB. A hit saves a tenth of a signature check.
const KEY_CACHE_SIZE: usize = 64;

thread_local! {
    static KEY_CACHE: [Cell<Option<VerifyingKey>>; KEY_CACHE_SIZE] =
        const { [const { Cell::new(None) }; KEY_CACHE_SIZE] };
}

/// An Ed25519 private key. It is erased on drop, and serializes as its seed in hexadecimal.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

/// An Ed25519 public key, written as 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PublicKey(pub [u8; 32]);

/// A channel: its identity key, written as a `did:key`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ChannelId(pub [u8; 32]);

/// A relay: its key, written as 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct RelayId(pub [u8; 32]);

/// A network: by default the key of its first authority, and unchanged when that key is replaced.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct NetworkId(pub [u8; 32]);

/// Why text is not a key or channel ID.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum KeyParseError {
    #[error("expected 64 hexadecimal digits")]
    InvalidHex,
    #[error("a channel ID starts with \"did:key:z6Mk\"")]
    MissingPrefix,
    #[error(
        "the channel ID is not an Ed25519 did:key; check that it is complete and that its letter case is unchanged"
    )]
    InvalidDidKey,
}

impl SecretKey {
    /// Derives a key from 32 bytes, which must come from a secure random source outside tests.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// Returns the seed.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub(crate) fn sign_hash(&self, hash: &Hash) -> [u8; 64] {
        self.0.sign(&hash.0).to_bytes()
    }
}

impl PublicKey {
    /// The only signature check in Gust: cofactorless, rejecting small-order keys and `R` values.
    /// It equals `verify_strict` without decompressing `R`, whose encoding must be canonical to verify.
    pub(crate) fn verify_hash(&self, hash: &Hash, signature: &[u8; 64]) -> Result<(), Rejection> {
        let signature = Signature::from_bytes(signature);
        let is_valid = self.decompress_key().is_some_and(|key| {
            !SMALL_ORDER_POINTS.contains(signature.r_bytes())
                && key.verify(&hash.0, &signature).is_ok()
        });
        ensure(is_valid, Rejection::BadSignature)
    }

    /// Returns `None` if the key is not a curve point or has small order.
    fn decompress_key(&self) -> Option<VerifyingKey> {
        KEY_CACHE.with(|cache| {
            let slot = &cache[usize::from(self.0[0]) % KEY_CACHE_SIZE];
            if slot.get().is_none_or(|key| *key.as_bytes() != self.0) {
                let key = VerifyingKey::from_bytes(&self.0).ok();
                slot.set(key.filter(|key| !key.is_weak()));
            }
            slot.get()
        })
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(public: {})", self.public_key())
    }
}

impl Serialize for SecretKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Hash(self.to_seed()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SecretKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Hash::deserialize(deserializer).map(|seed| Self::from_seed(seed.0))
    }
}

impl fmt::Display for ChannelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let encoded = bs58::encode([&ED25519_MULTICODEC[..], &self.0].concat()).into_string();
        write!(formatter, "{DID_KEY_PREFIX}{encoded}")
    }
}

impl FromStr for ChannelId {
    type Err = KeyParseError;

    fn from_str(text: &str) -> Result<Self, KeyParseError> {
        let (_, encoded) = text
            .trim()
            .split_at_checked(DID_KEY_PREFIX.len())
            .filter(|(prefix, _)| prefix.eq_ignore_ascii_case(DID_KEY_PREFIX))
            .ok_or(KeyParseError::MissingPrefix)?;
        let mut decoded = [0; 34];
        let length = bs58::decode(encoded)
            .onto(&mut decoded)
            .map_err(|_| KeyParseError::InvalidDidKey)?;
        decoded[..length]
            .strip_prefix(&ED25519_MULTICODEC)
            .and_then(|key| VerifyingKey::try_from(key).ok())
            .map(|key| Self(key.to_bytes()))
            .ok_or(KeyParseError::InvalidDidKey)
    }
}

/// Implements `Display` and `FromStr` as hexadecimal for a `[u8; 32]` newtype.
macro_rules! impl_hex_text {
    ($name:ident) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&data_encoding::HEXLOWER.encode(&self.0))
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::KeyParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                data_encoding::HEXLOWER_PERMISSIVE
                    .decode(text.trim().as_bytes())
                    .ok()
                    .and_then(|bytes| bytes.try_into().ok())
                    .map(Self)
                    .ok_or(crate::KeyParseError::InvalidHex)
            }
        }
    };
}

/// Implements `Debug` and serde for a `[u8; 32]` newtype: its text in JSON and TOML, and 32 raw
/// bytes in binary formats.
macro_rules! impl_text_serde {
    ($name:ident) => {
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?
                        .parse()
                        .map_err(serde::de::Error::custom)
                } else {
                    <[u8; 32]>::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

/// Implements the conversions between an identifier and its [`PublicKey`].
macro_rules! impl_key_conversions {
    ($name:ident) => {
        impl From<PublicKey> for $name {
            fn from(key: PublicKey) -> Self {
                Self(key.0)
            }
        }

        impl From<$name> for PublicKey {
            fn from(id: $name) -> Self {
                Self(id.0)
            }
        }
    };
}

pub(crate) use {impl_hex_text, impl_text_serde};

impl_hex_text!(PublicKey);
impl_hex_text!(RelayId);
impl_text_serde!(PublicKey);
impl_hex_text!(NetworkId);
impl_text_serde!(NetworkId);
impl_key_conversions!(NetworkId);
impl_text_serde!(RelayId);
impl_text_serde!(ChannelId);
impl_key_conversions!(RelayId);
impl_key_conversions!(ChannelId);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_share_a_cache_slot_accept_only_their_own_signatures() {
        let keys = (0..=255).map(|seed| SecretKey::from_seed([seed; 32]));
        let mut keys: Vec<_> = keys.collect();
        keys.sort_by_key(|key| usize::from(key.public_key().0[0]) % KEY_CACHE_SIZE);
        let hash = Hash([0; 32]);
        for pair in keys.windows(2) {
            let signature = pair[0].sign_hash(&hash);
            assert!(pair[0].public_key().verify_hash(&hash, &signature).is_ok());
            assert!(pair[1].public_key().verify_hash(&hash, &signature).is_err());
        }
    }

    #[test]
    fn signature_with_a_small_order_r_is_rejected() {
        let key = SecretKey::from_seed([7; 32]);
        let s: Hash = "37e5f9a59074eb258a9ed68f3bc5be63009b51aa0889e66ea3d328c6ad413909"
            .parse()
            .unwrap();
        let signature = Signature::from_components(SMALL_ORDER_POINTS[0], s.0);
        assert!(key.0.verify(&[0; 32], &signature).is_ok());
        assert!(key.0.verify_strict(&[0; 32], &signature).is_err());
        assert!(
            key.public_key()
                .verify_hash(&Hash([0; 32]), &signature.to_bytes())
                .is_err()
        );
    }
}
