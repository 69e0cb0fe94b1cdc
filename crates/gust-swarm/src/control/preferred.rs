//! The hash-chosen neighbours, which follow the roster once it has stopped changing.

use std::time::Duration;

use gust_log::RelayId;
use gust_wire::{Contact, Instant};

use super::Roster;

/// Following every step of a roster that grows to 1,000 relays would replace each neighbour five times.
const QUIET_DURATION: Duration = Duration::from_secs(2);
/// Longest wait for that.
const MAX_DELAY: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct PreferredNeighbours {
    count: usize,
    contacts: Vec<Contact>,
    /// The generation and the revision of the roster at the last update.
    generation: Option<u64>,
    revision: Option<u64>,
    /// The times of the first and the last change of the ranks that `contacts` does not reflect.
    changed_at: Option<(Instant, Instant)>,
}

impl PreferredNeighbours {
    pub fn new(count: usize) -> Self {
        Self {
            count,
            contacts: Vec::new(),
            generation: None,
            revision: None,
            changed_at: None,
        }
    }

    pub fn contacts(&self) -> &[Contact] {
        &self.contacts
    }

    /// Makes the next update choose the neighbours again if the ranks have changed.
    pub fn skip_delay(&mut self, roster: &Roster) {
        if self.changed_at.is_some() || self.generation != Some(roster.generation()) {
            self.contacts.clear();
            self.generation = None;
        }
    }

    /// Orders relays by a hash of `own_id` and their salts, which they cannot choose. Returns whether it did.
    pub fn update(&mut self, now: Instant, own_id: RelayId, roster: &Roster) -> bool {
        if self.generation.replace(roster.generation()) != Some(roster.generation()) {
            self.changed_at = Some((self.changed_at.map_or(now, |(first, _)| first), now));
        }
        if self.revision.replace(roster.revision()) != Some(roster.revision()) {
            let ids = self.contacts.iter().filter_map(|contact| contact.id);
            let relays = ids
                .filter(|&id| roster.is_ranked(id))
                .filter_map(|id| roster.get(id));
            self.contacts = relays.map(|relay| Contact::from_relay(relay)).collect();
        }
        let is_due = |&mut (first, last): &mut (Instant, Instant)| {
            self.contacts.len() < self.count
                || now - last >= QUIET_DURATION
                || now - first >= MAX_DELAY
        };
        if self.changed_at.take_if(is_due).is_none() {
            return false;
        }
        let relays = roster.choose_neighbours(own_id, self.count);
        self.contacts = relays
            .iter()
            .map(|relay| Contact::from_relay(relay))
            .collect();
        true
    }
}
