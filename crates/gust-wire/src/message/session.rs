//! Connection set-up and relay discovery.

use gust_log::{Advertisement, ChannelId, PublicKey, Rejection, RelayId, SampleKey};
use serde::{Deserialize, Serialize};

/// Most roster entries in one reply.
pub const MAX_RELAYS_PER_MESSAGE: usize = 64;

define_messages! {
    /// A client sends its requests right after connecting, without waiting for `Welcome`.
    pub enum SessionMessage {
        /// First message from a relay that dials another. Its key must be the one that TLS
        /// authenticated. A connection without it belongs to a client.
        Hello(Advertisement) = 0,
        /// First message from a relay on every accepted connection.
        Welcome(Welcome) = 1,
        /// Requests up to `count` roster entries.
        GetRelays { query: RelayQuery, count: u16 } = 2,
        /// Answers `GetRelays`. A relay that is not synchronized may know only part of the roster.
        Relays {
            query: RelayQuery,
            relays: Vec<Advertisement>,
            is_synchronized: bool,
        } = 3,
        /// Requests a `Pong`.
        Ping = 4,
        /// Answers `Ping` with the relay's wall clock.
        Pong { unix_ms: u64 } = 5,
        /// The relay is shutting down. It keeps serving for a few seconds while clients move.
        Draining = 6,
        /// Between relays: the sender's load as a share of its capacity. Only busy relays send it.
        Load { percent: u8 } = 7,
        /// Precedes a viewer's subscription if it chose this relay among the `candidate_count` that its
        /// link or seeds name, and not from the whole roster. The relay would overestimate the audience.
        Introduced { candidate_count: u16 } = 8,
        /// Answers `Introduced` if many viewers are joining. The viewer delays its other introducers.
        Crowded = 9,
        /// Follows `Welcome` with `true` if the relay has lost its records, so that its answers rule out no
        /// revocation. It is sent with `false` once the relay has them again.
        LostState(bool) = 10,
    }
}

/// A relay's introduction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// The relay's roster entry.
    pub advertisement: Advertisement,
    /// The relay's wall clock.
    pub unix_ms: u64,
}

/// Which roster entries to return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayQuery {
    /// A random sample.
    Random,
    /// A random sample of the relays that a client with this transport can reach.
    RandomReachable(crate::Transport),
    /// The channel's storage order, from index `offset`. A client merges the answers of several
    /// relays and computes the order itself.
    StorageOrder { channel: ChannelId, offset: u16 },
    /// The first relays in the order of `key`, for a [`crate::Lookup`].
    Sample {
        key: SampleKey,
        transport: crate::Transport,
    },
    /// The first leased relays of the channel's storage order, among which quorums are counted.
    Registrars(ChannelId),
    /// The relay with this ID, also if its lease has lapsed. A broadcast record names its holders so.
    Relay(RelayId),
    /// The leased relays in order of ID, from the first above `after`.
    Leased { after: Option<RelayId> },
}

impl Welcome {
    /// Checks that the relay is certified by one of `authorities` and is the authenticated
    /// `peer`, if the transport authenticated one.
    pub fn verify(
        &self,
        authorities: &[PublicKey],
        peer: Option<RelayId>,
    ) -> Result<(), Rejection> {
        if peer.is_some_and(|peer| peer != self.advertisement.id()) {
            return Err(Rejection::WrongRelay);
        }
        self.advertisement.verify(authorities)
    }
}
