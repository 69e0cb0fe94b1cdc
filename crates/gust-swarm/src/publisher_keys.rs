//! The keys that publishers have proved on their connections. Streams are public, so a validly
//! signed header or part says nothing about its sender.

use gust_log::{ChannelId, Delegated, PublisherProof, Rejection};
use gust_wire::ConnectionId;
use rustc_hash::FxHashMap;

use crate::control::ControlPlane;

#[derive(Debug, Default)]
pub(crate) struct PublisherKeys {
    /// The channel and serial of each connection's key, and the last sequence that it may speak of.
    keys: FxHashMap<ConnectionId, (ChannelId, u64, u64)>,
}

impl PublisherKeys {
    /// Records the first proof on `connection`. Later ones cost no signature check.
    pub fn handle_proof(
        &mut self,
        control: &ControlPlane,
        connection: ConnectionId,
        proof: &Delegated<PublisherProof>,
    ) -> Result<(), Rejection> {
        if self.keys.contains_key(&connection) {
            return Ok(());
        }
        if proof.relay != control.advertisement().id() {
            return Err(Rejection::WrongRelay);
        }
        proof.delegation.check_network(control.network_id())?;
        proof.verify(proof.channel)?;
        let last_sequence = match proof.delegation.is_for_statements() {
            true => u64::MAX,
            false => proof.delegation.last_sequence,
        };
        (self.keys).insert(connection, (proof.channel, proof.serial(), last_sequence));
        Ok(())
    }

    /// Returns the serial of the key of `channel` that `connection` has proved, unless it is revoked.
    pub fn get_serial(
        &self,
        control: &ControlPlane,
        connection: ConnectionId,
        channel: ChannelId,
    ) -> Option<u64> {
        let &(proved_channel, serial, _) = self.keys.get(&connection)?;
        (proved_channel == channel && serial >= control.records().floor(channel)).then_some(serial)
    }

    /// Returns whether `connection` has proved a key of `channel`, even one that is now revoked.
    pub fn has_proof(&self, connection: ConnectionId, channel: ChannelId) -> bool {
        (self.keys.get(&connection)).is_some_and(|&(proved_channel, ..)| proved_channel == channel)
    }

    /// Returns whether the key that `connection` has proved expires before `sequence`.
    pub fn is_expired(&self, connection: ConnectionId, sequence: u64) -> bool {
        (self.keys.get(&connection)).is_some_and(|&(.., last_sequence)| last_sequence < sequence)
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.keys.keys().copied()
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.keys.remove(&connection);
    }
}
