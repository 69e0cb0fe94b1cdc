//! Sends requests to each of many relays, at a limited rate and on one short connection each.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_wire::{ConnectionId, Contact, Instant, Message, TokenBucket};

use super::connections::{ANSWER_TIMEOUT, Connections, Received};

/// Dials a second, so that 6,000 relays take 8 s.
const DIAL_RATE: u64 = 750;
/// Two exchanges and the connections of a web server stay within the usual limit of 1,024 files.
const MAX_OPEN_COUNT: usize = 400;
/// A connection sends one request in this time, which is half of what a relay admits.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// Requests that go with the dial.
const INITIAL_REQUEST_COUNT: usize = 8;
/// Each request extends its relay's timeout by this.
const REQUEST_ALLOWANCE: Duration = Duration::from_millis(60);
/// Once most relays have answered, the others get twice as long as those took, and at least this.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

struct OpenExchange {
    index: usize,
    unsent: VecDeque<Message>,
    request_count: usize,
    answer_count: usize,
    opened_at: Instant,
}

/// Passes each message of the relay at an index of `relays` to `handle_message`, which returns whether it
/// answers a request. It ends when every relay has answered all of its requests, failed or timed out.
pub(super) async fn exchange_messages(
    relays: Vec<(Contact, Vec<Message>)>,
    mut handle_message: impl FnMut(usize, Message) -> bool,
) {
    let mut connections = Connections::new();
    let relay_count = relays.len();
    let mut undialled = relays.into_iter().enumerate().peekable();
    let mut open = BTreeMap::<ConnectionId, OpenExchange>::new();
    let mut dial_budget = TokenBucket::new(DIAL_RATE, DIAL_RATE / 10);
    let (mut answered_count, mut longest_delay) = (0, Duration::ZERO);
    let mut next_tick_at = connections.now();
    while undialled.peek().is_some() || !open.is_empty() {
        let now = connections.now();
        if now >= next_tick_at {
            next_tick_at = now + REQUEST_INTERVAL;
            let timeout = match answered_count * 4 >= relay_count * 3 {
                true => (2 * longest_delay).clamp(MIN_ANSWER_TIMEOUT, ANSWER_TIMEOUT),
                false => ANSWER_TIMEOUT,
            };
            open.retain(|&connection, exchange| {
                let allowance = REQUEST_ALLOWANCE * exchange.request_count as u32;
                let is_pending = now < exchange.opened_at + timeout + allowance;
                if !is_pending {
                    connections.close(connection);
                } else if exchange.answer_count > 0
                    && let Some(request) = exchange.unsent.pop_front()
                {
                    connections.send(connection, request);
                }
                is_pending
            });
            while open.len() < MAX_OPEN_COUNT
                && let Some((index, (contact, requests))) =
                    undialled.next_if(|_| dial_budget.try_acquire(now, 1))
            {
                let (connection, request_count) = (connections.connect(contact), requests.len());
                let mut requests = requests.into_iter();
                for request in requests.by_ref().take(INITIAL_REQUEST_COUNT) {
                    connections.send(connection, request);
                }
                let exchange = OpenExchange {
                    index,
                    unsent: requests.collect(),
                    request_count,
                    answer_count: 0,
                    opened_at: now,
                };
                open.insert(connection, exchange);
            }
        }
        match connections.receive(next_tick_at).await {
            Received::Message(connection, message) => {
                let Some(exchange) = open.get_mut(&connection) else {
                    continue;
                };
                if !handle_message(exchange.index, *message) {
                    continue;
                }
                exchange.answer_count += 1;
                if exchange.answer_count == 1 {
                    answered_count += 1;
                    longest_delay = longest_delay.max(connections.now() - exchange.opened_at);
                }
                if exchange.answer_count == exchange.request_count {
                    open.remove(&connection);
                    connections.close(connection);
                }
            }
            Received::Closed(connection) => drop(open.remove(&connection)),
            Received::Timeout => {}
        }
    }
}
