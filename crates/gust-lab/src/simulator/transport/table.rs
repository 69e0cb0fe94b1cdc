//! A host's connections by ID. Unlike a `HashMap`, it can compute an entry's address without
//! reading memory, so entries can be prefetched.

use gust_wire::ConnectionId;

use super::connection::Connection;
use crate::prefetch::prefetch_value;

/// A viewer holds about seven connections.
const MIN_SLOT_COUNT: usize = 9;

/// Open addressing with linear probing, at most seven eighths full.
#[derive(Default)]
pub(super) struct ConnectionTable {
    slots: Box<[Option<(ConnectionId, Connection)>]>,
    length: u32,
    total_weight: u32,
}

impl ConnectionTable {
    /// Returns the number of connections that the entries stand for.
    pub fn sum_weights(&self) -> usize {
        self.total_weight as usize
    }

    pub fn prefetch_entry(&self, id: ConnectionId) {
        if let Some(slot) = self.slots.get(self.compute_home(id)) {
            prefetch_value(slot);
        }
    }

    pub fn get(&self, id: &ConnectionId) -> Option<&Connection> {
        Some(&self.slots.get(self.find_slot(*id))?.as_ref()?.1)
    }

    pub fn get_mut(&mut self, id: &ConnectionId) -> Option<&mut Connection> {
        Some(&mut self.slots.get_mut(self.find_slot(*id))?.as_mut()?.1)
    }

    pub fn insert(&mut self, id: ConnectionId, connection: Connection) {
        if 8 * (self.length as usize + 1) > 7 * self.slots.len() {
            self.resize_slots();
        }
        let replaced = self.slots[self.find_slot(id)].replace((id, connection));
        if replaced.is_none() {
            self.length += 1;
            self.total_weight += id.get_weight() as u32;
        }
    }

    pub fn remove(&mut self, id: &ConnectionId) -> Option<Connection> {
        let mut index = self.find_slot(*id);
        let (_, connection) = self.slots.get_mut(index)?.take()?;
        self.length -= 1;
        self.total_weight -= id.get_weight() as u32;
        // The entries that follow may have been placed past the freed slot.
        loop {
            index = self.get_next_index(index);
            let Some(entry) = self.slots[index].take() else {
                break;
            };
            let target = self.find_slot(entry.0);
            self.slots[target] = Some(entry);
        }
        if self.slots.len() > MIN_SLOT_COUNT.max(7 * self.length as usize / 4) {
            self.resize_slots();
        }
        Some(connection)
    }

    pub fn into_entries(self) -> impl Iterator<Item = (ConnectionId, Connection)> {
        self.slots.into_iter().flatten()
    }

    fn resize_slots(&mut self) {
        let slots = (0..MIN_SLOT_COUNT.max(4 * (self.length as usize + 1) / 3))
            .map(|_| None)
            .collect();
        for (id, connection) in std::mem::replace(
            self,
            Self {
                slots,
                ..Self::default()
            },
        )
        .into_entries()
        {
            self.insert(id, connection);
        }
    }

    /// Returns the index of the entry with `id`, or of the free slot that it would take.
    fn find_slot(&self, id: ConnectionId) -> usize {
        let mut index = self.compute_home(id);
        while matches!(self.slots.get(index), Some(Some((other, _))) if *other != id) {
            index = self.get_next_index(index);
        }
        index
    }

    /// Fibonacci hashing, which spreads consecutive IDs of either parity evenly.
    fn compute_home(&self, id: ConnectionId) -> usize {
        let hash = (id.0 as u32).rotate_right(1).wrapping_mul(0x9e37_79b9);
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.slots.len() {
            0
        } else {
            index + 1
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::super::connection::Remote;
    use super::*;
    use crate::workload::derive_rng;

    #[test]
    fn table_agrees_with_a_map_while_it_grows_and_shrinks() {
        let mut rng = derive_rng(1, "table", 0);
        let (mut table, mut expected) = (ConnectionTable::default(), BTreeMap::new());
        for token in 0..40_000 {
            let id = ConnectionId(rng.random_range(0..300));
            assert_eq!(
                table.get(&id).map(|entry| &entry.remote.token),
                expected.get(&id)
            );
            if rng.random_bool(if token / 2000 % 2 == 0 { 0.9 } else { 0.01 }) {
                table.insert(
                    id,
                    Connection::new(
                        0,
                        Remote {
                            host: 0,
                            connection: id,
                            token,
                        },
                    ),
                );
                expected.insert(id, token);
            } else {
                assert_eq!(
                    table.remove(&id).map(|entry| entry.remote.token),
                    expected.remove(&id)
                );
            }
            assert_eq!(table.sum_weights(), expected.len());
        }
    }
}
