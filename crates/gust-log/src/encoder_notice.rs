//! What one encoder of a channel tells the others, through relays that cannot forge it.

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{ChannelId, Delegated, Hash, NetworkId, Record, Rejection, SessionKey, SessionRecord};

/// Signed by a session key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncoderNotice {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the delegation covers.
    pub delegated_sequence: u64,
    /// Random, and new for each run of a publisher.
    pub encoder_id: u64,
    /// The signer's time, or for a takeover its first sequence.
    pub stated_sequence: u64,
    /// The signer may release `stated_sequence` and all later ones. Otherwise it waits for another encoder.
    pub is_takeover: bool,
}

impl Record for EncoderNotice {
    const DOMAIN_TAG: &'static str = "gust/encoder-notice";
}

impl SessionRecord for EncoderNotice {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.delegated_sequence
    }
}

impl Delegated<EncoderNotice> {
    /// Checks that a key of `channel` has signed it, which is valid on `network` and has not expired at its `stated_sequence`.
    pub fn verify_notice(&self, channel: ChannelId, network: NetworkId) -> Result<(), Rejection> {
        ensure(self.channel == channel, Rejection::WrongChannel)?;
        self.delegation.check_network(network)?;
        self.verify_statement(self.stated_sequence)
    }
}

impl SessionKey {
    /// Signs an [`EncoderNotice`] with these fields.
    pub fn sign_encoder_notice(
        &self,
        encoder_id: u64,
        stated_sequence: u64,
        is_takeover: bool,
    ) -> Delegated<EncoderNotice> {
        self.sign_record(EncoderNotice {
            channel: self.delegation.channel,
            delegation_hash: self.delegation.hash(),
            delegated_sequence: self.delegation.first_sequence,
            encoder_id,
            stated_sequence,
            is_takeover,
        })
    }
}
