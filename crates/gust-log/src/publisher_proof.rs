//! A publisher's proof to one relay that it holds a key of its channel.

use serde::{Deserialize, Serialize};

use crate::{ChannelId, Delegated, Hash, Record, RelayId, SessionKey, SessionRecord};

/// Signed by a session key. It is sent only on a connection on which TLS has authenticated `relay`,
/// so nobody else learns it, and that relay cannot use it at another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublisherProof {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the delegation covers.
    pub sequence: u64,
    /// The only relay that accepts the proof.
    pub relay: RelayId,
}

impl Record for PublisherProof {
    const DOMAIN_TAG: &'static str = "gust/publisher-proof";
}

impl SessionRecord for PublisherProof {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.sequence
    }
}

impl SessionKey {
    /// Proves this key to `relay`.
    pub fn sign_publisher_proof(&self, relay: RelayId) -> Delegated<PublisherProof> {
        self.sign_record(PublisherProof {
            channel: self.delegation.channel,
            delegation_hash: self.delegation.hash(),
            sequence: self.delegation.first_sequence,
            relay,
        })
    }
}
