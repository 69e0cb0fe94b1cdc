//! Draws a uniform sample of a network's roster, for a seed list.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gust_log::PublicKey;
use gust_wire::{
    Command, ConnectionId, Contact, Input, Instant, Lookup, MAX_CONTACT_COUNT,
    MAX_RELAYS_PER_MESSAGE, MIN_SEARCH_WIDTH, Message, Network, Node, Now, Outbox, SessionMessage,
    Transport,
};

use super::DeliveryError;
use super::submit::explain_unreachable;
use crate::random::generate_short_seed;
use crate::{Driver, DriverOptions};

/// Lookups for each transport. They find about 3% of 6,000 relays.
const LOOKUP_COUNT: usize = 3;
/// Longest wait for the relays that have neither answered nor failed.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the addresses of up to 192 random relays for each transport, asking the bootstrap relays.
pub async fn sample_roster(network: &Network) -> Result<Vec<Contact>, DeliveryError> {
    let mut sampler = RosterSampler {
        authorities: network.authorities.clone(),
        lookups: Vec::new(),
        pending_counts: BTreeMap::new(),
        answered_count: 0,
        outbox: Outbox::default(),
    };
    for transport in [Transport::Tls, Transport::WebSocket].repeat(LOOKUP_COUNT) {
        let lookup = Lookup::new(generate_short_seed()?, transport);
        sampler
            .lookups
            .push(lookup.with_length(MAX_RELAYS_PER_MESSAGE));
    }
    let contacts = network
        .bootstrap
        .iter()
        .filter(|contact| contact.transport() == Transport::Tls);
    contacts
        .take(MAX_CONTACT_COUNT)
        .for_each(|contact| sampler.ask_relay(contact.clone()));
    let mut driver = Driver::new(sampler, DriverOptions::default());
    let _ = tokio::time::timeout(SAMPLE_TIMEOUT, async {
        while !driver.node().is_finished() {
            driver.step().await;
        }
    })
    .await;
    let mut contacts: Vec<_> = (driver.node().lookups.iter())
        .flat_map(Lookup::to_contacts)
        .map(|contact| Contact {
            id: None,
            ..contact
        })
        .collect();
    contacts.sort_by(|first, second| first.address.cmp(&second.address));
    contacts.dedup();
    if contacts.is_empty() {
        Err(explain_unreachable(&driver))
    } else {
        Ok(contacts)
    }
}

struct RosterSampler {
    authorities: Arc<[PublicKey]>,
    lookups: Vec<Lookup>,
    /// The answers that each relay still owes.
    pending_counts: BTreeMap<ConnectionId, usize>,
    answered_count: usize,
    outbox: Outbox,
}

impl RosterSampler {
    fn ask_relay(&mut self, contact: Contact) {
        let connection = self.outbox.connect(contact);
        for lookup in &self.lookups {
            self.outbox
                .send_control(connection, lookup.create_request());
        }
        self.pending_counts.insert(connection, self.lookups.len());
    }

    fn is_finished(&self) -> bool {
        self.pending_counts.is_empty() || self.answered_count >= MIN_SEARCH_WIDTH
    }
}

impl Node for RosterSampler {
    fn handle_input(&mut self, now: Now, input: Input) {
        let connection = input.connection();
        let Some(pending_count) = self.pending_counts.get_mut(&connection) else {
            return;
        };
        let is_done = match input {
            Input::Message {
                message: Message::Session(SessionMessage::Relays { query, relays, .. }),
                ..
            } => {
                let lookup = self
                    .lookups
                    .iter_mut()
                    .find(|lookup| lookup.query() == query);
                let is_valid = lookup.is_some_and(|lookup| {
                    lookup
                        .add_relays(&relays, &self.authorities, now.unix_ms)
                        .is_ok()
                });
                *pending_count -= 1;
                self.answered_count += usize::from(is_valid && *pending_count == 0);
                !is_valid || *pending_count == 0
            }
            input => matches!(input, Input::Closed { .. }),
        };
        if is_done {
            self.pending_counts.remove(&connection);
            self.outbox.close(connection);
        }
    }

    fn handle_timeout(&mut self, _: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
