//! Names the certified relays that sent a forged message.

use std::collections::BTreeMap;

use gust_log::{Advertisement, Rejection, RelayId};
use gust_wire::{Command, ConnectionId, Input};
use rustc_hash::FxHashMap;

use crate::Offender;

/// Beyond this count, the relay whose last offence is oldest is forgotten.
const MAX_OFFENDER_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Offenders {
    /// The key that TLS authenticated on each outbound connection.
    dialled_peers: FxHashMap<ConnectionId, RelayId>,
    offenders: BTreeMap<RelayId, Offender>,
}

impl Offenders {
    pub fn record_input(&mut self, input: &Input) {
        if let Input::Connected {
            connection,
            peer: Some(peer),
        } = *input
        {
            self.dialled_peers.insert(connection, peer);
        }
    }

    pub fn record_command(&mut self, command: &Command) {
        if let Command::Close { connection } = *command {
            self.remove_connection(connection);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.dialled_peers.remove(&connection);
    }

    pub fn get_dialled_peer(&self, connection: ConnectionId) -> Option<RelayId> {
        self.dialled_peers.get(&connection).copied()
    }

    pub fn record_offence(&mut self, unix_ms: u64, relay: &Advertisement, reason: Rejection) {
        let earlier = self.offenders.remove(&relay.id());
        if self.offenders.len() == MAX_OFFENDER_COUNT
            && let Some(oldest) = (self.offenders.values()).min_by_key(|entry| entry.last_unix_ms)
        {
            self.offenders.remove(&oldest.relay.id());
        }
        let offender = Offender {
            relay: relay.clone(),
            offence_count: earlier.map_or(0, |entry| entry.offence_count) + 1,
            last_reason: reason,
            last_unix_ms: unix_ms,
        };
        self.offenders.insert(relay.id(), offender);
    }

    pub fn to_vec(&self) -> Vec<Offender> {
        self.offenders.values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use gust_log::SecretKey;
    use gust_log::fixtures::create_relay;

    use super::*;

    #[test]
    fn oldest_offender_is_forgotten_at_the_limit() {
        let (authority, mut offenders) = (SecretKey::from_seed([1; 32]), Offenders::default());
        for index in 0..=MAX_OFFENDER_COUNT as u64 {
            let (_, relay) = create_relay(&authority, index, "domain", 100);
            offenders.record_offence(index, &relay, Rejection::Oversized);
        }
        let times = Vec::from_iter(offenders.to_vec().iter().map(|entry| entry.last_unix_ms));
        assert_eq!(times.len(), MAX_OFFENDER_COUNT);
        assert_eq!(times.iter().min(), Some(&1));
    }
}
