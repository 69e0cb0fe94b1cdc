//! Downloads every leased relay of a network, for a seed list.
//!
//! A lease lapses in each relay's own running time, so no signature proves that it is current. Colluders
//! can add lapsed relays and omit others, and a majority of the answers decides.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Advertisement, RelayId};
use gust_wire::{
    Command, Deferral, Input, Instant, MAX_CONTACT_COUNT, MAX_RELAYS_PER_MESSAGE, Message, Network,
    Node, Now, Outbox, RelayQuery, RelayRequests, SessionMessage,
};

use super::DeliveryError;
use super::submit::explain_unreachable;
use crate::{Driver, DriverOptions};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Time for a relay's first answer. Each full one adds [`MESSAGE_TIMEOUT`].
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Longest time without progress.
const QUERY_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the relays that at least half of 16 bootstrap relays, or of all that answer, report as leased.
pub async fn query_leased_relays(network: &Network) -> Result<Vec<Advertisement>, DeliveryError> {
    let contacts = network.bootstrap.iter().cloned();
    let query = LeasedQuery {
        requests: RelayRequests::new(network.authorities.clone(), contacts, RETRY_DELAY),
        answers: BTreeMap::new(),
        relays: BTreeMap::new(),
        progressed_at: Instant::default(),
        has_unsynchronized_relay: false,
        next_tick_at: Instant::default(),
        outbox: Outbox::default(),
    };
    let mut driver = Driver::new(query, DriverOptions::default()).with_priority();
    let started_at = driver.now().instant;
    while !driver.node().requests.is_confirmed(MAX_CONTACT_COUNT) {
        let query = driver.node();
        if driver.now().instant - started_at.max(query.progressed_at) >= QUERY_TIMEOUT {
            return Err(if query.requests.has_busy_relay() {
                DeliveryError::Busy
            } else if query.has_unsynchronized_relay {
                DeliveryError::Unsynchronized
            } else {
                explain_unreachable(&driver)
            });
        }
        driver.step().await;
    }
    Ok(driver.node().list_majority())
}

struct LeasedQuery {
    requests: RelayRequests,
    /// The ascending IDs that the relay at each index of `requests` has named so far.
    answers: BTreeMap<usize, Vec<RelayId>>,
    /// The newest verified entry of each.
    relays: BTreeMap<RelayId, Advertisement>,
    /// When an answer last advanced.
    progressed_at: Instant,
    has_unsynchronized_relay: bool,
    next_tick_at: Instant,
    outbox: Outbox,
}

impl LeasedQuery {
    fn list_majority(&self) -> Vec<Advertisement> {
        let complete: Vec<_> = (self.answers.iter())
            .filter(|&(&index, _)| self.requests[index].has_answered())
            .map(|(_, ids)| ids)
            .collect();
        let count_votes =
            |id| (complete.iter().filter(|ids| ids.binary_search(id).is_ok())).count();
        (self.relays.iter())
            .filter(|(id, _)| count_votes(id) * 2 >= complete.len())
            .map(|(_, relay)| relay.clone())
            .collect()
    }

    /// Adds one message of the relay at `index`, and returns whether it was ordered and certified.
    fn add_relays(&mut self, index: usize, relays: &[Advertisement]) -> bool {
        let ids = self.answers.entry(index).or_default();
        for relay in relays {
            let known = self.relays.get(&relay.id());
            if known.is_none_or(|known| known.serial < relay.serial) {
                if relay.verify(self.requests.authorities()).is_err() {
                    return false;
                }
                self.relays.insert(relay.id(), relay.clone());
            }
            if ids.last() >= Some(&relay.id()) {
                return false;
            }
            ids.push(relay.id());
        }
        true
    }
}

fn create_request(after: Option<RelayId>) -> Message {
    let (query, count) = (RelayQuery::Leased { after }, MAX_RELAYS_PER_MESSAGE as u16);
    SessionMessage::GetRelays { query, count }.into()
}

impl Node for LeasedQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        let (now, connection) = (now.instant, input.connection());
        let Some((
            index,
            _,
            Message::Session(SessionMessage::Relays {
                relays,
                is_synchronized,
                ..
            }),
        )) = self.requests.handle_input(now, input, &mut self.outbox)
        else {
            return;
        };
        if !is_synchronized {
            self.has_unsynchronized_relay = true;
            (self.requests).defer_request(now, index, Deferral::Unsynchronized, &mut self.outbox);
        } else if !self.add_relays(index, &relays) {
            self.requests.fail_request(now, index, &mut self.outbox);
        } else if relays.len() < MAX_RELAYS_PER_MESSAGE {
            self.progressed_at = now;
            self.requests.complete_request(index, &mut self.outbox);
        } else {
            // A relay that fails and starts again must not extend the query for ever.
            if self.requests[index].dial_count() <= 2 {
                self.progressed_at = now;
            }
            let request = create_request(relays.last().map(|relay| relay.id()));
            self.outbox.send_control(connection, request);
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        let now = now.instant;
        self.next_tick_at = now + TICK_INTERVAL;
        let get_timeout = |index| {
            let message_count =
                self.answers.get(&index).map_or(0, Vec::len) / MAX_RELAYS_PER_MESSAGE;
            REQUEST_TIMEOUT + MESSAGE_TIMEOUT * message_count as u32
        };
        (self.requests).expire_requests(now, get_timeout, &mut self.outbox);
        while let Some(index) = self.requests.select_unconfirmed(now, MAX_CONTACT_COUNT) {
            self.answers.remove(&index);
            (self.requests).start_request(now, index, [create_request(None)], &mut self.outbox);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
