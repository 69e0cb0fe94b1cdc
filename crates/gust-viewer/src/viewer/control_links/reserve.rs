//! Samples of the roster that a viewer collects while relays answer, for a partition that leaves none of
//! its own relays within reach.

use gust_log::Advertisement;
use gust_wire::{ConnectionId, Contact, Now, Transport};

use crate::ViewerConfig;
use crate::viewer::pool::is_certified;

#[derive(Debug, Default)]
pub(super) struct Reserve {
    /// Unverified entries, in random order.
    relays: Vec<Advertisement>,
    request_count: usize,
    /// The links whose sample is awaited.
    awaited: Vec<ConnectionId>,
}

impl Reserve {
    pub fn request_count(&self) -> usize {
        self.request_count
    }

    pub fn record_request(&mut self, connection: ConnectionId) {
        self.request_count += 1;
        self.awaited.push(connection);
    }

    /// Ends the request on `connection`, and returns whether there was one.
    pub fn take_request(&mut self, connection: ConnectionId) -> bool {
        let index = self.awaited.iter().position(|&other| other == connection);
        index.map(|index| self.awaited.remove(index)).is_some()
    }

    pub fn insert_relays(
        &mut self,
        relays: impl Iterator<Item = Advertisement>,
        rng: &mut fastrand::Rng,
    ) {
        self.relays.extend(relays);
        self.relays.shrink_to_fit();
        rng.shuffle(&mut self.relays);
    }

    pub fn iter_contacts(&self, transport: Transport) -> impl Iterator<Item = Contact> {
        (self.relays.iter()).filter_map(move |relay| Contact::from_advertisement(relay, transport))
    }

    /// Returns whether the first entry for `contact` is valid, and removes it otherwise.
    pub fn verify_contact(&mut self, now: Now, contact: &Contact, config: &ViewerConfig) -> bool {
        let index = self.relays.iter().position(|relay| {
            Contact::from_advertisement(relay, config.transport).as_ref() == Some(contact)
        });
        index.is_some_and(|index| {
            let is_valid = is_certified(now, &self.relays[index], config);
            if !is_valid {
                self.relays.remove(index);
            }
            is_valid
        })
    }
}
