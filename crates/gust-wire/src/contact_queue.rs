//! Which relay a client dials next, while it needs answers from several that it cannot yet trust.

use std::ops::Deref;
use std::time::Duration;

use crate::{ConnectionId, Contact, Instant};

/// Most dials for each missing answer. A paused relay fails only by a timeout, so one dial for each
/// is too slow when most relays are down.
const MAX_DIALS_PER_ANSWER: usize = 3;
/// Requests that a running introducer may decline before a confirmation no longer waits for it.
const MAX_DEFERRAL_COUNT: u8 = 4;

/// The relays that a client may ask, in order of preference, and how far each request has come.
/// Indices never change.
#[derive(Debug)]
pub struct ContactQueue {
    entries: Vec<QueuedContact>,
    hedge_delay: Duration,
    has_busy_relay: bool,
    /// The first entries, which the client knew before any relay answered.
    introducer_count: usize,
    /// When the first request that was answered had been dialled. Earlier failures may be the client's own.
    reachable_since: Option<Instant>,
}

/// An entry of a [`ContactQueue`].
#[derive(Debug)]
pub struct QueuedContact {
    contact: Contact,
    state: RequestState,
    dial_count: u16,
    /// When the latest request that failed had been dialled.
    failed_dial_at: Option<Instant>,
    /// Why the relay, although it runs, declined that request.
    deferral: Option<Deferral>,
    deferral_count: u8,
}

/// Why a running relay gave no answer that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deferral {
    /// It refused the dial for lack of capacity.
    Busy,
    /// It lacks current records.
    Unsynchronized,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RequestState {
    Idle {
        retry_at: Instant,
    },
    Open {
        connection: ConnectionId,
        opened_at: Instant,
    },
    Answered,
}

impl QueuedContact {
    /// Returns the relay's address.
    pub fn contact(&self) -> &Contact {
        &self.contact
    }

    /// Returns how often the relay has been dialled.
    pub fn dial_count(&self) -> u16 {
        self.dial_count
    }

    /// Returns whether the relay has answered.
    pub fn has_answered(&self) -> bool {
        self.state == RequestState::Answered
    }

    /// Returns the connection of the open request.
    pub fn connection(&self) -> Option<ConnectionId> {
        match self.state {
            RequestState::Open { connection, .. } => Some(connection),
            _ => None,
        }
    }

    /// Returns when the open request was dialled.
    pub fn opened_at(&self) -> Option<Instant> {
        match self.state {
            RequestState::Open { opened_at, .. } => Some(opened_at),
            _ => None,
        }
    }

    /// Returns whether a request is open and younger than `age`.
    pub fn is_pending(&self, now: Instant, age: Duration) -> bool {
        self.opened_at()
            .is_some_and(|opened_at| now - opened_at < age)
    }

    /// Returns whether the relay may be dialled.
    pub fn is_ready(&self, now: Instant) -> bool {
        matches!(self.state, RequestState::Idle { retry_at } if retry_at <= now)
    }
}

impl ContactQueue {
    /// Creates a queue in which a request no longer counts as an expected answer after `hedge_delay`.
    pub fn new(contacts: impl IntoIterator<Item = Contact>, hedge_delay: Duration) -> Self {
        let mut queue = Self {
            entries: Vec::new(),
            hedge_delay,
            has_busy_relay: false,
            introducer_count: 0,
            reachable_since: None,
        };
        for contact in contacts {
            queue.insert_contact(contact);
        }
        queue.entries.shrink_to_fit();
        queue.introducer_count = queue.len();
        queue
    }

    /// Returns the index of `contact`, which is appended if it is new. Two keys at one address are two
    /// contacts, since a relay's earlier key stays in the roster.
    pub fn insert_contact(&mut self, contact: Contact) -> usize {
        let index = self.iter().position(|entry| {
            entry.contact.address == contact.address
                && (entry.contact.id.zip(contact.id)).is_none_or(|(known, new)| known == new)
        });
        index.unwrap_or_else(|| {
            self.entries.reserve_exact(1);
            self.entries.push(QueuedContact {
                contact,
                state: RequestState::Idle {
                    retry_at: Instant::default(),
                },
                dial_count: 0,
                failed_dial_at: None,
                deferral: None,
                deferral_count: 0,
            });
            self.len() - 1
        })
    }

    /// Appends `contacts`, and counts every entry as an introducer.
    pub fn add_introducers(&mut self, contacts: Vec<Contact>) {
        for contact in contacts {
            self.insert_contact(contact);
        }
        self.introducer_count = self.len();
    }

    /// Returns whether each introducer has answered or failed once.
    pub fn has_tried_introducers(&self) -> bool {
        self.count_introducers(|entry| entry.has_answered() || entry.failed_dial_at.is_some())
            == self.introducer_count
    }

    /// Returns the index of the open request on `connection`.
    pub fn find_index(&self, connection: ConnectionId) -> Option<usize> {
        self.iter()
            .position(|entry| entry.connection() == Some(connection))
    }

    /// Returns how many relays have answered.
    pub fn count_answers(&self) -> usize {
        self.iter().filter(|entry| entry.has_answered()).count()
    }

    /// Returns whether some relay has refused a dial for lack of capacity, and so is running.
    pub fn has_busy_relay(&self) -> bool {
        self.has_busy_relay
    }

    /// Returns the eligible relay to dial, unless the young requests should yield `missing_count` answers.
    ///
    /// The share of earlier dials that were answered says how many that takes. Only untried relays make
    /// up for it, and none once a relay is busy, since more dials would add to an overload.
    pub fn select_missing(
        &self,
        now: Instant,
        missing_count: usize,
        is_eligible: impl Fn(&QueuedContact) -> bool,
    ) -> Option<usize> {
        let is_expected = |entry: &&QueuedContact| entry.is_pending(now, self.hedge_delay);
        let expected_count = self.iter().filter(is_expected).count();
        let tried_count = self.iter().filter(|entry| entry.dial_count > 0).count();
        let dials_per_answer = match self.has_busy_relay {
            true => 1,
            false => (tried_count - expected_count + 1) / (self.count_answers() + 1),
        };
        let width = missing_count * dials_per_answer.min(MAX_DIALS_PER_ANSWER);
        self.select_next(now, |entry| {
            let limit = [width, missing_count][usize::from(entry.dial_count > 0)];
            expected_count < limit && is_eligible(entry)
        })
    }

    /// Returns the first of the eligible relays that may be dialled and have been dialled least.
    pub fn select_next(
        &self,
        now: Instant,
        is_eligible: impl Fn(&QueuedContact) -> bool,
    ) -> Option<usize> {
        (0..self.len())
            .filter(|&index| self[index].is_ready(now) && is_eligible(&self[index]))
            .min_by_key(|&index| self[index].dial_count)
    }

    /// Returns whether the answers may decide that a relay or a record does not exist: `required_count`
    /// introducers have answered, or each has answered or failed and fewer are busy than have answered.
    pub fn is_confirmed(&self, required_count: usize) -> bool {
        let introducers = self[..self.introducer_count].iter();
        let busy = (introducers.clone()).filter(|entry| entry.deferral == Some(Deferral::Busy));
        self.count_introducers(QueuedContact::has_answered) >= required_count
            || self.count_answers() > busy.count()
                && !introducers.clone().any(|entry| self.is_awaited(entry))
    }

    /// Returns the introducer to dial next for [`Self::is_confirmed`].
    pub fn select_unconfirmed(&self, now: Instant, required_count: usize) -> Option<usize> {
        let expected_count = self.count_introducers(|entry| {
            entry.has_answered() || entry.is_pending(now, self.hedge_delay)
        });
        if expected_count >= required_count || self.is_confirmed(required_count) {
            return None;
        }
        let is_eligible = |entry: &QueuedContact| {
            entry.is_ready(now)
                && (self.is_awaited(entry) || entry.deferral == Some(Deferral::Busy))
        };
        (0..self.introducer_count)
            .filter(|&index| is_eligible(&self[index]))
            .min_by_key(|&index| self[index].dial_count)
    }

    fn count_introducers(&self, predicate: impl Fn(&QueuedContact) -> bool) -> usize {
        let introducers = self[..self.introducer_count].iter();
        introducers.filter(|entry| predicate(entry)).count()
    }

    fn is_awaited(&self, entry: &QueuedContact) -> bool {
        !entry.has_answered()
            && (self.reachable_since.is_none()
                || entry.failed_dial_at < self.reachable_since
                || entry.deferral.is_some() && entry.deferral_count < MAX_DEFERRAL_COUNT)
    }

    /// Records that the relay at `index` was dialled on `connection`.
    pub fn record_dial(&mut self, now: Instant, index: usize, connection: ConnectionId) {
        let entry = &mut self.entries[index];
        entry.dial_count = entry.dial_count.saturating_add(1);
        entry.state = RequestState::Open {
            connection,
            opened_at: now,
        };
    }

    /// Records that the relay at `index` has answered. It is not selected again.
    pub fn record_answer(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        self.reachable_since = self.reachable_since.or(entry.opened_at());
        (entry.state, entry.deferral) = (RequestState::Answered, None);
    }

    /// Records that the request at `index` has failed, and may be repeated from `retry_at`.
    pub fn record_failure(&mut self, index: usize, retry_at: Instant) {
        let entry = &mut self.entries[index];
        (entry.failed_dial_at, entry.deferral) = (entry.opened_at(), None);
        entry.state = RequestState::Idle { retry_at };
    }

    /// Records why the relay at `index` declined the request that has just failed.
    pub fn record_deferral(&mut self, index: usize, deferral: Deferral) {
        let entry = &mut self.entries[index];
        entry.deferral = Some(deferral);
        entry.deferral_count = entry.deferral_count.saturating_add(1);
        self.has_busy_relay |= deferral == Deferral::Busy;
    }
}

impl Deref for ContactQueue {
    type Target = [QueuedContact];

    fn deref(&self) -> &[QueuedContact] {
        &self.entries
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEDGE_DELAY: Duration = Duration::from_secs(1);

    fn create_queue(contact_count: usize) -> ContactQueue {
        let contacts = (0..contact_count).map(|index| Contact {
            id: None,
            address: format!("relay-{index}:1").into(),
        });
        ContactQueue::new(contacts, HEDGE_DELAY)
    }

    /// Returns how many relays are dialled at second `step`.
    fn dial_missing(queue: &mut ContactQueue, step: u32, missing_count: usize) -> usize {
        let now = Instant::default() + HEDGE_DELAY * step;
        let dials = std::iter::from_fn(|| {
            let index = queue.select_missing(now, missing_count, |_| true)?;
            queue.record_dial(now, index, ConnectionId(index as u64));
            Some(())
        });
        dials.count()
    }

    #[test]
    fn silence_widens_the_search_and_a_busy_relay_narrows_it() {
        let mut queue = create_queue(64);
        assert_eq!(dial_missing(&mut queue, 0, 5), 5);
        assert_eq!(dial_missing(&mut queue, 1, 5), 15);
        queue.record_deferral(0, Deferral::Busy);
        assert_eq!(dial_missing(&mut queue, 2, 5), 5);
    }

    #[test]
    fn one_silent_relay_among_those_that_answer_costs_one_dial() {
        let mut queue = create_queue(64);
        dial_missing(&mut queue, 0, 5);
        (0..4).for_each(|index| queue.record_answer(index));
        assert_eq!(dial_missing(&mut queue, 0, 1), 0);
        assert_eq!(dial_missing(&mut queue, 1, 1), 1);
    }

    /// Returns the introducers that are dialled at second `step` for a confirmation by 16.
    fn dial_unconfirmed(queue: &mut ContactQueue, step: u32) -> Vec<usize> {
        let now = Instant::default() + HEDGE_DELAY * step;
        let dials = std::iter::from_fn(|| {
            let index = queue.select_unconfirmed(now, 16)?;
            queue.record_dial(now, index, ConnectionId(index as u64));
            Some(index)
        });
        dials.collect()
    }

    #[test]
    fn failures_before_the_first_answer_confirm_nothing() {
        let mut queue = create_queue(3);
        for index in dial_unconfirmed(&mut queue, 0) {
            queue.record_failure(index, Instant::default() + HEDGE_DELAY * 2 * index as u32);
        }
        assert_eq!(dial_unconfirmed(&mut queue, 1), [0]);
        queue.record_answer(0);
        assert!(!queue.is_confirmed(16));
        for index in dial_unconfirmed(&mut queue, 4) {
            queue.record_failure(index, Instant::default());
        }
        assert!(queue.is_confirmed(16));
    }

    #[test]
    fn only_a_busy_minority_is_excused() {
        for (busy_count, is_confirmed) in [(2, true), (3, false)] {
            let mut queue = create_queue(5);
            for step in 0..20 {
                for index in dial_unconfirmed(&mut queue, step) {
                    if index < busy_count {
                        queue.record_failure(index, Instant::default());
                        queue.record_deferral(index, Deferral::Busy);
                    } else {
                        queue.record_answer(index);
                    }
                }
            }
            assert_eq!(queue.is_confirmed(16), is_confirmed);
        }
    }

    #[test]
    fn a_new_key_at_a_known_address_is_another_contact() {
        let mut queue = create_queue(0);
        let indices = [Some(1), Some(2), Some(1), None].map(|byte| {
            queue.insert_contact(Contact {
                id: byte.map(|byte| gust_log::RelayId([byte; 32])),
                address: "relay:1".into(),
            })
        });
        assert_eq!(indices, [0, 1, 0, 0]);
    }

    #[test]
    fn repeated_dials_do_not_widen() {
        let mut queue = create_queue(20);
        assert_eq!(
            [0, 1].map(|step| dial_missing(&mut queue, step, 5)),
            [5, 15]
        );
        (0..20).for_each(|index| queue.record_failure(index, Instant::default()));
        assert_eq!(dial_missing(&mut queue, 2, 5), 5);
    }
}
