//! Invalid records that a relay can make from valid ones and its own key.

use gust_log::{
    Advertisement, ChannelId, ConflictProof, ControlRecord, Delegation, Hash, MAX_PART_LENGTH,
    Part, PartFlags, PartHeader, Payload, RelayAdvertisement, RelayCertificate, Revocation,
    SecretKey, Signed, SignedHeader,
};
use rand::prelude::*;

use crate::SeededRng;

pub(super) struct Forger {
    key: SecretKey,
    /// The relay's roster entry, with a failure domain that no authority certified.
    pub false_advertisement: Advertisement,
}

impl Forger {
    pub fn new(key: SecretKey, advertisement: &Advertisement) -> Self {
        let certificate = RelayCertificate {
            domain: format!("false-{:.8}", advertisement.id()).into(),
            ..advertisement.certificate.content().clone()
        };
        let content = RelayAdvertisement {
            certificate: Signed::from_parts(certificate, *advertisement.certificate.signature()),
            serial: advertisement.serial + 1,
            ..advertisement.content().clone()
        };
        Self {
            false_advertisement: Signed::sign(content, &key),
            key,
        }
    }

    /// Signs other media at the position of `header`, under the true delegation or a self-signed one.
    pub fn forge_part(&self, rng: &mut SeededRng, header: &SignedHeader, flags: PartFlags) -> Part {
        let payload = Payload::new(rng.random::<[u8; 32]>().to_vec());
        let mut delegation = header.delegation.clone();
        if rng.random() {
            let content = Delegation {
                session_key: self.key.public_key(),
                ..delegation.content().clone()
            };
            delegation = Signed::sign(content, &self.key);
        }
        let content = PartHeader {
            delegation_hash: delegation.hash(),
            flags,
            length: payload.len() as u32,
            payload_hash: payload.hash(),
            init_hash: None,
            ..header.content().clone()
        };
        Part {
            header: SignedHeader {
                record: Signed::sign(content, &self.key),
                delegation,
            },
            init: None,
            payload,
        }
    }

    /// Its signature is well formed, so rejecting it costs a whole verification.
    pub fn forge_revocation(&self, channel: ChannelId, floor: u64) -> ControlRecord {
        ControlRecord::Revocation(Signed::from_parts(
            Revocation { channel, floor },
            *self.false_advertisement.signature(),
        ))
    }

    /// Pairs `header` with a forged rival, or with itself.
    pub fn forge_proof(&self, rng: &mut SeededRng, header: &SignedHeader) -> ControlRecord {
        let second = if rng.random() {
            self.forge_part(rng, header, header.flags).header
        } else {
            header.clone()
        };
        ControlRecord::Conflict(ConflictProof {
            first: header.clone(),
            second,
        })
    }
}

/// Changes one byte of the payload.
pub(super) fn alter_part(rng: &mut SeededRng, part: &mut Part) {
    let init = part.init.as_mut().filter(|_| rng.random());
    let altered = init.unwrap_or(&mut part.payload);
    let mut bytes = altered.to_vec();
    match bytes.choose_mut(rng) {
        Some(byte) => *byte ^= 1,
        None => bytes.push(0),
    }
    *altered = Payload::new(bytes);
}

/// Changes one byte of the signed content.
pub(super) fn alter_header(header: &mut SignedHeader) {
    let Hash(mut bytes) = header.payload_hash;
    bytes[0] ^= 1;
    let content = PartHeader {
        payload_hash: Hash(bytes),
        ..header.content().clone()
    };
    header.record = Signed::from_parts(content, *header.signature());
}

/// Cuts the payload short, or extends it past the limit.
pub(super) fn resize_part(rng: &mut SeededRng, part: &mut Part) {
    part.payload = if rng.random() && !part.payload.is_empty() {
        Payload::new(part.payload.bytes().slice(..part.payload.len() / 2))
    } else {
        Payload::new(vec![0; 2 * MAX_PART_LENGTH])
    };
}
