//! Issue and rotation of session keys.

use std::time::Duration;

use gust_log::{
    Delegation, IDENTITY_SERIAL, IdentityFreshness, NetworkId, SecretKey, SessionKey, Signed,
    compute_min_serial, delegate_key, restrict_key,
};

use crate::{Credentials, MAX_KEY_LIFETIME, PublishError};

/// The streamer is told this many seconds before an exported key expires.
const KEY_WARNING_SECONDS: [u64; 2] = [600, 60];

/// A publisher's keys. Automatic session keys exist only here, and are erased when replaced.
#[derive(Debug)]
pub(crate) struct KeyRing {
    credentials: Credentials,
    network: NetworkId,
    current: Option<SessionKey>,
    /// The identity key, delegated to itself for the sequences of `current`.
    delegated_identity: Option<SessionKey>,
    /// Derives the next session key, and is then replaced, so it reveals no earlier key.
    ratchet: SecretKey,
    lifetime_seconds: u64,
    highest_serial: u64,
    is_rotation_requested: bool,
    /// The shortest remaining lifetime of the exported key so far.
    remaining_seconds: Option<u64>,
}

impl Credentials {
    /// Returns the key that signs seals and vouches.
    pub fn to_statement_key(&self) -> SessionKey {
        match self {
            Self::Identity(identity) => SessionKey::from_identity(identity),
            Self::Session(key) => key.clone(),
        }
    }
}

impl KeyRing {
    pub fn new(
        credentials: Credentials,
        network: NetworkId,
        lifetime: Duration,
        highest_serial: u64,
        seed: [u8; 32],
    ) -> Self {
        Self {
            credentials,
            network,
            current: None,
            delegated_identity: None,
            ratchet: SecretKey::from_seed(seed),
            lifetime_seconds: lifetime.as_secs().clamp(1, MAX_KEY_LIFETIME.as_secs()),
            highest_serial,
            is_rotation_requested: false,
            remaining_seconds: None,
        }
    }

    pub fn network(&self) -> NetworkId {
        self.network
    }

    pub fn current_key(&self) -> Option<&SessionKey> {
        self.current.as_ref()
    }

    /// Returns the key for freshness statements: the identity key if it is available, because
    /// viewers keep its statements when a session key is revoked.
    pub fn freshness_key(&self) -> Option<&SessionKey> {
        self.delegated_identity.as_ref().or(self.current_key())
    }

    /// Returns the sequence after which no key is available, if there is one.
    pub fn final_sequence(&self) -> Option<u64> {
        match &self.credentials {
            Credentials::Identity(_) => None,
            Credentials::Session(key) => Some(key.delegation.last_sequence),
        }
    }

    /// Returns the exported key's remaining seconds at `sequence`, if a warning has become due. A start is
    /// warned only within the last of [`KEY_WARNING_SECONDS`].
    pub fn poll_expiry_warning(&mut self, sequence: u64) -> Option<u64> {
        let remaining = self.final_sequence()?.saturating_sub(sequence);
        let previous = self.remaining_seconds.unwrap_or(KEY_WARNING_SECONDS[1] + 1);
        self.remaining_seconds = Some(remaining.min(self.remaining_seconds.unwrap_or(u64::MAX)));
        let is_crossed = |seconds| (remaining..previous).contains(seconds);
        KEY_WARNING_SECONDS
            .iter()
            .any(is_crossed)
            .then_some(remaining)
    }

    pub fn request_rotation(&mut self) {
        self.is_rotation_requested = matches!(self.credentials, Credentials::Identity(_));
    }

    /// Makes later keys newer than the key with `serial`.
    pub fn observe_serial(&mut self, serial: u64) {
        self.highest_serial = self.highest_serial.max(serial);
    }

    /// Checks that a key at or above `floor` is available.
    pub fn check_floor(&self, floor: u64) -> Result<(), PublishError> {
        match &self.credentials {
            _ if floor == u64::MAX => Err(PublishError::ChannelRetired),
            Credentials::Session(key) if key.delegation.serial < floor => {
                Err(PublishError::KeyRevoked)
            }
            _ => Ok(()),
        }
    }

    /// Makes the current key valid for `sequence`, and returns its delegation if the key changed.
    pub fn select_key(
        &mut self,
        sequence: u64,
        unix_ms: u64,
        floor: u64,
    ) -> Result<Option<Signed<Delegation>>, PublishError> {
        let is_valid = |key: &SessionKey| {
            key.delegation.covers_sequence(sequence) && key.delegation.serial >= floor
        };
        if !std::mem::take(&mut self.is_rotation_requested)
            && self.current_key().is_some_and(is_valid)
        {
            return Ok(None);
        }
        self.check_floor(floor)?;
        let key = match &self.credentials {
            Credentials::Session(key) if is_valid(key) => key.clone(),
            Credentials::Session(key) => {
                return Err(match key.delegation.first_sequence.checked_sub(sequence) {
                    Some(wait_seconds) => PublishError::KeyNotYetValid { wait_seconds },
                    None => PublishError::KeyExpired,
                });
            }
            Credentials::Identity(identity) => {
                let seed = self.ratchet.to_seed();
                let derive_key = |context| SecretKey::from_seed(blake3::derive_key(context, &seed));
                self.ratchet = derive_key("gust publisher ratchet");
                self.highest_serial = self
                    .highest_serial
                    .saturating_add(1)
                    .max(compute_min_serial(unix_ms, floor));
                let sequences = sequence..=sequence + self.lifetime_seconds - 1;
                let delegate = |key, serial, floor| {
                    let key = delegate_key(identity, key, sequences.clone(), serial, floor);
                    restrict_key(key, identity, &self.network)
                };
                self.delegated_identity = Some(delegate(identity.clone(), IDENTITY_SERIAL, 0));
                let key = delegate(
                    derive_key("gust publisher session key"),
                    self.highest_serial,
                    floor,
                );
                restrict_key(key, identity, &IdentityFreshness)
            }
        };
        Ok(Some(self.current.insert(key).delegation.clone()))
    }
}
