//! What a publisher knows about the network's relays, for share links and the peer cache.

use gust_log::ChannelId;
use gust_wire::{Contact, ControlMessage, Instant, MAX_CONTACT_COUNT};

use super::Publisher;
use crate::AnsweringRelay;
use crate::discovery::LONG_QUERY_LENGTH;

impl Publisher {
    /// Returns the relays that have answered a lookup or accepted the channel.
    pub fn list_answering_relays(&self) -> Vec<AnsweringRelay> {
        let mut relays = self.discovery.answering_relays().to_vec();
        for home in self.homes.iter_responsive(self.last_call.instant) {
            if (relays.iter()).all(|other| other.advertisement.id() != home.relay.id()) {
                relays.push(AnsweringRelay {
                    contact: Contact::from_relay(&home.relay),
                    advertisement: home.relay.clone(),
                });
            }
        }
        relays
    }

    /// Asks a home for the leases of the relays that answers omit. Departed ones must not count as possible holders.
    pub(super) fn request_omitted_leases(&mut self, now: Instant) {
        let omitted = self.discovery.directory.take_omitted();
        let homes = Vec::from_iter(
            self.homes
                .iter_responsive(now)
                .filter(|_| !omitted.is_empty()),
        );
        if let Some(home) = self.rng.choice(homes) {
            for relay in omitted {
                let request = ControlMessage::GetChannel(ChannelId(relay.0));
                self.output.outbox.send_control(home.connection, request);
            }
        }
    }

    /// Returns the relays for the next run's state.
    pub(super) fn list_known_relays(&self) -> Vec<Contact> {
        if self.homes.is_order_short() && !self.state.relays.is_empty()
            || self.spool.needs_earlier_order()
        {
            return self.state.relays.clone();
        }
        let relays = self.discovery.directory.order().iter();
        let first = relays.take(LONG_QUERY_LENGTH);
        first.map(|relay| Contact::from_relay(relay)).collect()
    }

    /// Returns whether each relay of the first search has answered or failed.
    pub fn is_search_complete(&self) -> bool {
        self.discovery.is_confirmed()
    }

    /// Returns the entries for the peer cache: the relays in use, and then the first ranks. There are none
    /// until the search is complete, since the first answers may all come from colluders.
    pub fn list_peers(&self) -> Vec<Contact> {
        if !self.is_search_complete() {
            return Vec::new();
        }
        let responsive = self.homes.iter_responsive(self.last_call.instant);
        let mut relays = Vec::from_iter(self.discovery.directory.order());
        relays.sort_by_key(|relay| !(responsive.clone()).any(|home| home.relay.id() == relay.id()));
        let first = relays.into_iter().take(MAX_CONTACT_COUNT);
        first.map(|relay| Contact::from_relay(relay)).collect()
    }
}
