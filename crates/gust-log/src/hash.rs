//! BLAKE3 hashes.

use crate::keys::{impl_hex_text, impl_text_serde};

/// A BLAKE3 hash, or a nonce of the same size.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// Hashes `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

impl_hex_text!(Hash);
impl_text_serde!(Hash);
