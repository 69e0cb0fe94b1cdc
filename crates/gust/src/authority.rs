//! A network authority's key, and the records that it signs.

use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    ChannelGrant, ChannelId, ControlRecord, Denial, Hash, NetworkAttribute, PublicKey,
    RelayCertificate, RelayId, SecretKey, Signed, TierShape,
};
use gust_net::files::{TomlFile, generate_secret_key};
use serde::{Deserialize, Serialize};

use crate::options::get_unix_ms;

/// A network authority's private key.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    secret_key: SecretKey,
}

impl TomlFile for Authority {
    const FORMAT: &'static str = "gust-authority-key";
    const IS_SECRET: bool = true;
}

/// What a certificate says of its relay, and a renewal keeps.
pub struct RelayTerms {
    pub domain: Arc<str>,
    pub weight_mbit: u32,
    /// `None` for a relay's first certificate.
    pub rank_salt: Option<u64>,
}

impl From<&RelayCertificate> for RelayTerms {
    fn from(certificate: &RelayCertificate) -> Self {
        Self {
            domain: certificate.domain.clone(),
            weight_mbit: certificate.weight_mbit,
            rank_salt: Some(certificate.rank_salt),
        }
    }
}

impl Authority {
    /// Generates a new authority key.
    pub fn generate() -> std::io::Result<Self> {
        generate_secret_key().map(|secret_key| Self { secret_key })
    }

    /// Returns the key that `network.toml` lists.
    pub fn public_key(&self) -> PublicKey {
        self.secret_key.public_key()
    }

    /// Signs a certificate. A new rank salt is a keyed hash of the relay ID, so it is unpredictable
    /// to the operator and the same at every renewal, even without the ledger.
    pub fn sign_certificate(
        &self,
        relay: RelayId,
        terms: RelayTerms,
        lifetime: Duration,
        serial: u64,
    ) -> Signed<RelayCertificate> {
        let hash =
            Hash::compute(&[&b"gust/rank-salt"[..], &self.secret_key.to_seed(), &relay.0].concat());
        let certificate = RelayCertificate {
            authority: self.public_key(),
            relay,
            domain: terms.domain,
            weight_mbit: terms.weight_mbit,
            // TOML integers are signed.
            rank_salt: (terms.rank_salt)
                .unwrap_or(u64::from_le_bytes(hash.0.as_chunks::<8>().0[0]) >> 1),
            expires_at_seconds: (get_unix_ms() / 1000)
                .saturating_add(lifetime.as_secs())
                .min(gust_log::MAX_SEQUENCE),
        };
        certificate.sign(&self.secret_key, serial)
    }

    /// Signs the record that admits `channel`.
    pub fn sign_grant(&self, channel: ChannelId) -> ControlRecord {
        ControlRecord::Grant(ChannelGrant::sign(&self.secret_key, channel, get_unix_ms()))
    }

    /// Signs the record that makes every relay use `shape` from `unix_seconds` on.
    pub fn sign_tier_shape(&self, shape: TierShape, unix_seconds: u64) -> ControlRecord {
        let subject = TierShape::create_subject(unix_seconds);
        ControlRecord::NetworkAttribute(NetworkAttribute::sign(
            &self.secret_key,
            subject,
            get_unix_ms(),
            &shape,
        ))
    }

    /// Signs the record that expels `subject`, or readmits it if `is_denied` is false.
    pub fn sign_denial(&self, subject: PublicKey, is_denied: bool, serial: u64) -> ControlRecord {
        let denial = Denial {
            authority: self.public_key(),
            subject,
            serial,
            is_denied,
        };
        ControlRecord::Denial(Signed::sign(denial, &self.secret_key))
    }
}
