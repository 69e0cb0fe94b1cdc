//! Replaces the relays that every holder of a link contacts first by a sample of the whole roster.
//!
//! The introducers refer the viewer to media at once. Each one that answers the lookup gives up its
//! slot a few seconds later. One that has not answered may be the only honest one, and keeps it.

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, PublicKey, Rejection};
use gust_wire::{Contact, Instant, KnownPeers, Lookup, Now, RelayQuery, SessionMessage, Transport};

use super::link::AddressKey;

/// From the first answer to the move. It leaves time for slower answers, and spreads the handshakes
/// of a raid over the seconds after its joins.
const MOVE_DELAY_MS: Range<u64> = 2000..10_000;
/// Addresses after which no more are drawn from the seeds.
const MAX_INTRODUCER_COUNT: usize = 256;

#[derive(Debug)]
pub(super) struct Introduction {
    lookup: Lookup,
    /// Relays from the peer cache. They are this viewer's own sample already.
    cached: Vec<AddressKey>,
    /// The seeds' addresses, of which only a few are drawn at a time.
    seeds: KnownPeers,
    answered: Vec<AddressKey>,
    move_delay: Duration,
    move_at: Option<Instant>,
}

impl Introduction {
    pub fn new(mut peers: KnownPeers, transport: Transport, rng: &mut fastrand::Rng) -> Self {
        Self {
            lookup: Lookup::new(rng.u64(..), transport),
            cached: std::mem::take(&mut peers.cached)
                .iter()
                .map(get_address)
                .collect(),
            seeds: peers,
            answered: Vec::new(),
            move_delay: Duration::from_millis(rng.u64(MOVE_DELAY_MS)),
            move_at: None,
        }
    }

    /// Appends more of the seeds' addresses to `contacts`, as long as no relay has answered.
    pub fn extend_contacts(
        &self,
        contacts: &mut Vec<Contact>,
        transport: Transport,
        rng: &mut fastrand::Rng,
    ) {
        if self.answered.is_empty() && contacts.len() < MAX_INTRODUCER_COUNT {
            let mut drawn = self.seeds.order_contacts(&[], transport, rng);
            drawn.retain(|contact| {
                contacts
                    .iter()
                    .all(|known| known.address != contact.address)
            });
            contacts.append(&mut drawn);
        }
    }

    pub fn create_request(&self) -> SessionMessage {
        self.lookup.create_request()
    }

    pub fn is_own_query(&self, query: RelayQuery) -> bool {
        query == self.lookup.query()
    }

    /// Merges the first answer from `address`.
    pub fn add_answer(
        &mut self,
        now: Now,
        address: AddressKey,
        relays: &[Advertisement],
        authorities: &[PublicKey],
    ) -> Result<(), Rejection> {
        if !self.answered.contains(&address) {
            self.lookup.add_relays(relays, authorities, now.unix_ms)?;
            self.answered.push(address);
            self.move_at.get_or_insert(now.instant + self.move_delay);
        }
        Ok(())
    }

    pub fn answer_count(&self) -> usize {
        self.answered.len()
    }

    pub fn to_sample(&self) -> Vec<Contact> {
        self.lookup.to_contacts()
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.move_at.is_some_and(|move_at| move_at <= now)
    }

    /// Returns the relays to keep connected in place of `dialled`, for `target` control links.
    pub fn choose_relays(&self, dialled: &[Contact], target: usize) -> Vec<Contact> {
        let has_answered = |contact: &Contact| self.answered.contains(&get_address(contact));
        let mut contacts = dialled.to_vec();
        contacts.retain(|contact| match has_answered(contact) {
            true => self.cached.contains(&get_address(contact)),
            false => self.answer_count() < target,
        });
        let mut sample = self.to_sample();
        if contacts.iter().any(|contact| !has_answered(contact)) {
            sample.truncate(self.answer_count());
        }
        // A small roster may not fill the slots.
        let fallback = dialled.iter().filter(|contact| has_answered(contact));
        let length = (contacts.len() + sample.len()).max(target);
        for contact in sample.into_iter().chain(fallback.cloned()) {
            if contacts.len() < length
                && contacts
                    .iter()
                    .all(|known| known.address != contact.address)
            {
                contacts.push(contact);
            }
        }
        contacts
    }
}

fn get_address(contact: &Contact) -> AddressKey {
    AddressKey::new(&contact.address)
}
