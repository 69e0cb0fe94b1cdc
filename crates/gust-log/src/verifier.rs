//! Authenticity checks, and the types that only they construct.

use std::ops::Deref;

use crate::rejection::ensure;
use crate::rendition::Slices;
use crate::{
    ChannelId, Delegation, MAX_INIT_LENGTH, NetworkId, Part, PartHeader, Payload, Rejection,
    RenditionSet, Signed, SignedHeader,
};

/// Headers remembered per channel: 0.5 s at 30 parts a second, which covers the delay between a
/// header from a standby and the same header from the source.
const HEADER_CACHE_SIZE: usize = 14;
/// Delegations remembered: those before and after a change of keys.
const DELEGATION_CACHE_SIZE: usize = 2;

/// A header whose signatures chain to the identity key. It may still be revoked or expired.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHeader(SignedHeader);

/// A part whose every byte chains to the identity key. It may still be revoked or expired.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedPart(Part);

/// Verifies one channel's headers and parts, checking each distinct signature once.
///
/// Order is checked by [`crate::Signed::check_continuity`] and revocation by
/// [`crate::ChannelControl`], since both depend on when a part is played.
#[derive(Clone, Debug)]
pub struct ChannelVerifier {
    channel: ChannelId,
    network: Option<NetworkId>,
    headers: [Option<Signed<PartHeader>>; HEADER_CACHE_SIZE],
    /// The latest first.
    delegations: [Option<Signed<Delegation>>; DELEGATION_CACHE_SIZE],
    next_cache_index: usize,
}

impl ChannelVerifier {
    /// Creates a verifier that trusts the identity key of `channel` alone.
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            network: None,
            headers: Default::default(),
            delegations: Default::default(),
            next_cache_index: 0,
        }
    }

    /// Also rejects keys that were delegated for a network other than `network`.
    #[must_use]
    pub fn with_network(self, network: NetworkId) -> Self {
        Self {
            network: Some(network),
            ..self
        }
    }

    /// Returns the channel.
    pub fn channel(&self) -> ChannelId {
        self.channel
    }

    /// Verifies a header and its delegation.
    pub fn verify_header(&mut self, header: SignedHeader) -> Result<VerifiedHeader, Rejection> {
        self.check_header(&header)?;
        Ok(VerifiedHeader(header))
    }

    /// Verifies a part's header, delegation, payload and codec init. It must have every rendition.
    pub fn verify_part(&mut self, part: Part) -> Result<VerifiedPart, Rejection> {
        let part = self.verify_partial_part(part)?;
        ensure(
            part.renditions() == RenditionSet::ALL,
            Rejection::AlteredPayload,
        )?;
        Ok(part)
    }

    /// Verifies a part that may carry only some of its renditions.
    pub fn verify_partial_part(&mut self, part: Part) -> Result<VerifiedPart, Rejection> {
        let Part {
            header,
            init,
            payload,
        } = &part;
        self.check_header(header)?;
        if let Some(slices) = header.get_field::<Slices>()? {
            slices.check_fields(header)?;
            ensure(payload.matches_slices(slices), Rejection::AlteredPayload)?;
        }
        ensure(
            part.renditions() != RenditionSet::ALL
                || payload.len() == header.length as usize && payload.hash() == header.payload_hash,
            Rejection::AlteredPayload,
        )?;
        ensure(
            init.as_ref()
                .is_none_or(|init| init.len() <= MAX_INIT_LENGTH),
            Rejection::Oversized,
        )?;
        let expected_init_hash = header.init_hash.filter(|_| header.carries_init());
        ensure(
            init.as_ref().map(Payload::hash) == expected_init_hash,
            Rejection::AlteredInit,
        )?;
        Ok(VerifiedPart(part))
    }

    fn check_header(&mut self, header: &SignedHeader) -> Result<(), Rejection> {
        if let Some(network) = self.network {
            header.delegation.check_network(network)?;
        }
        if !header.record.is_verified() {
            for cached in self.headers.iter().flatten() {
                header.record.copy_verification(cached);
            }
            for cached in self.delegations.iter().flatten() {
                header.delegation.copy_verification(cached);
            }
        }
        let is_new = !header.record.is_verified();
        header.verify(self.channel)?;
        if is_new {
            if self.delegations[0].as_ref() != Some(&header.delegation) {
                self.delegations.rotate_right(1);
            }
            self.delegations[0] = Some(header.delegation.clone());
            self.headers[self.next_cache_index] = Some(header.record.clone());
            self.next_cache_index = (self.next_cache_index + 1) % HEADER_CACHE_SIZE;
        }
        Ok(())
    }
}

impl VerifiedHeader {
    /// Returns the header for sending.
    pub fn to_signed(&self) -> SignedHeader {
        self.0.clone()
    }
}

impl VerifiedPart {
    /// Returns the part for sending.
    pub fn to_part(&self) -> Part {
        self.0.clone()
    }

    /// Returns the part with only `renditions`, or `None` if it lacks one of them.
    pub fn select_renditions(&self, renditions: RenditionSet) -> Option<Self> {
        self.0.select_renditions(renditions).map(Self)
    }

    /// Returns the part's header.
    pub fn to_verified_header(&self) -> VerifiedHeader {
        VerifiedHeader(self.0.header.clone())
    }
}

impl Deref for VerifiedHeader {
    type Target = SignedHeader;

    fn deref(&self) -> &SignedHeader {
        &self.0
    }
}

impl Deref for VerifiedPart {
    type Target = Part;

    fn deref(&self) -> &Part {
        &self.0
    }
}
