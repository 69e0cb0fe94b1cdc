//! Draws a uniform sample of a network's roster, for a player that runs on this machine.

use std::time::Duration;

use gust_log::SampleKey;
use gust_wire::{
    Command, Contact, Input, Instant, Lookup, MAX_CONTACT_COUNT, MAX_RELAYS_PER_MESSAGE, Message,
    Network, Node, Now, Outbox, RelayRequests, SessionMessage, Transport,
};

use super::DeliveryError;
use super::submit::explain_unreachable;
use crate::{Driver, DriverOptions};
use gust_platform::generate_short_seed;

/// Lookups for each transport. They find about 3% of 6,000 relays.
const LOOKUP_COUNT: usize = 3;
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Longest wait for the relays that have neither answered nor failed.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the addresses of up to 192 random relays for each transport, asking the bootstrap relays.
pub async fn sample_roster(network: &Network) -> Result<Vec<Contact>, DeliveryError> {
    let mut sampler = RosterSampler {
        requests: RelayRequests::new(
            network.authorities.clone(),
            network.bootstrap.iter().cloned(),
            SAMPLE_TIMEOUT,
        ),
        lookups: Vec::new(),
        next_tick_at: Instant::default(),
        outbox: Outbox::default(),
    };
    let transports = [
        Transport::Tls,
        Transport::WebSocket,
        Transport::WebTransport,
    ];
    for transport in transports.repeat(LOOKUP_COUNT) {
        let (value, page_bits) = (generate_short_seed()?, 0);
        let lookup = Lookup::new(SampleKey { value, page_bits }, transport);
        sampler
            .lookups
            .push(lookup.with_length(MAX_RELAYS_PER_MESSAGE));
    }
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
    requests: RelayRequests,
    lookups: Vec<Lookup>,
    next_tick_at: Instant,
    outbox: Outbox,
}

impl RosterSampler {
    fn is_finished(&self) -> bool {
        self.requests.is_confirmed(MAX_CONTACT_COUNT)
            || (self.requests.iter())
                .all(|entry| entry.dial_count() > 0 && entry.connection().is_none())
    }
}

impl Node for RosterSampler {
    fn handle_input(&mut self, now: Now, input: Input) {
        let (requests, outbox) = (&mut self.requests, &mut self.outbox);
        if let Some((index, _, Message::Session(SessionMessage::Relays { query, relays, .. }))) =
            requests.handle_input(now.instant, input, outbox)
        {
            let lookup = (self.lookups.iter_mut()).find(|lookup| lookup.query() == query);
            if lookup.is_none_or(|lookup| {
                (lookup.add_relays(&relays, requests.authorities(), now.unix_ms)).is_err()
            }) {
                requests.fail_request(now.instant, index, outbox);
            } else if self.lookups.last().map(Lookup::query) == Some(query) {
                requests.complete_request(index, outbox);
            }
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        self.next_tick_at = now.instant + TICK_INTERVAL;
        while let Some(index) = (self.requests).select_unconfirmed(now.instant, MAX_CONTACT_COUNT) {
            let messages = self
                .lookups
                .iter()
                .map(|lookup| lookup.create_request().into());
            self.requests
                .start_request(now.instant, index, messages, &mut self.outbox);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
