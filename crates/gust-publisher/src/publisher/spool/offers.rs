//! Uploads of overdue segments to the homes that lack them, the most urgent first.
//!
//! They yield to live delivery: receipts clock a window that grows only while live parts are prompt.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{HOME_COUNT, SAVED_DOMAIN_COUNT, count_domains};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Message, Outbox, Priority, measure_frame};

use super::{RECEIPT_TIMEOUT, Segment};
use crate::publisher::homes::{Home, Homes, Role};
use crate::publisher::replication::{CopyBudget, CopyClass};

/// A segment should be saved within 10 s, which is this long after its receipts are overdue.
const SAVE_TIMEOUT: Duration = Duration::from_secs(7);
/// An offer fails if it is slower than this, beyond [`RECEIPT_TIMEOUT`].
const MIN_BYTES_PER_MS: u64 = 250;
/// A paced upload sends a part at least this often, however busy the uplink is.
const MAX_PACING_INTERVAL: Duration = Duration::from_secs(1);

/// What a further copy gives a segment, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// A domain, in time for its deadline. A segment from an outage has none.
    TimelyDomain,
    /// Its first copy. A lossless viewer plays nothing until then.
    FirstCopy,
    /// A domain for its save, or a required copy that has waited for [`RECEIPT_TIMEOUT`]. The oldest goes first, so a
    /// long backlog does not keep its saved segments on three relays.
    Domain,
    /// A copy without which the saved segment is not spread. It waits for no budget.
    RequiredCopy,
    /// A holder that is not suspected.
    TrustedCopy,
    SpareCopy,
}

#[derive(Debug)]
struct Offer {
    sequence: u64,
    connection: ConnectionId,
    deadline: Instant,
    /// The time from the last message to the deadline.
    timeout: Duration,
    is_sent: bool,
    /// The messages that wait for the uplink.
    unsent: VecDeque<Message>,
}

/// The uploads in progress, at most one for each link.
#[derive(Debug)]
pub(super) struct Offers {
    offers: Vec<Offer>,
    window: usize,
    /// When an upload last sent a message.
    sent_at: Instant,
    rng: Rng,
}

impl Offers {
    pub fn new(rng: Rng) -> Self {
        Self {
            offers: Vec::new(),
            window: 1,
            sent_at: Instant::default(),
            rng,
        }
    }

    /// Starts the most urgent offer that the window allows, and returns its sequence. Spare copies
    /// need `budget`, which is absent once no live part competes with them.
    pub fn start_offer<'a>(
        &mut self,
        now: Instant,
        segments: impl Iterator<Item = &'a Segment>,
        is_oldest_first: bool,
        homes: &Homes,
        budget: Option<&mut CopyBudget>,
    ) -> Option<u64> {
        let is_available = |home: &&Home| {
            now >= home.reputation.next_offer_at()
                && !self
                    .offers
                    .iter()
                    .any(|offer| offer.connection == home.connection)
        };
        let available: Vec<_> = homes.iter_holders(now).filter(is_available).collect();
        if self.offers.len() >= self.window || available.is_empty() {
            return None;
        }
        let overdue = segments.filter(|segment| segment.is_overdue);
        let (need, segment, connection) = overdue
            .filter_map(|segment| {
                let (need, home) = self.select_home(now, segment, &available, homes)?;
                Some((need, segment, home.connection))
            })
            .take(if is_oldest_first {
                HOME_COUNT
            } else {
                usize::MAX
            })
            // A segment that relays refuse does not block the others.
            .min_by_key(|(need, segment, _)| {
                (*need, segment.failure_count as usize / HOME_COUNT)
            })?;
        let byte_count = segment.content.byte_count;
        if need == Need::SpareCopy
            && budget.is_some_and(|budget| !budget.try_acquire(now, CopyClass::Spare, byte_count))
        {
            return None;
        }
        let sequence = segment.content.last.position.sequence;
        let timeout = RECEIPT_TIMEOUT + Duration::from_millis(byte_count / MIN_BYTES_PER_MS);
        self.offers.push(Offer {
            sequence,
            connection,
            deadline: now + timeout,
            timeout,
            is_sent: false,
            unsent: VecDeque::new(),
        });
        Some(sequence)
    }

    /// Returns the links that wait for the segment with `sequence`, which is about to be sent.
    pub fn take_recipients(&mut self, sequence: u64) -> Vec<ConnectionId> {
        let offers = self
            .offers
            .iter_mut()
            .filter(|offer| offer.sequence == sequence);
        offers
            .filter_map(|offer| {
                (!std::mem::replace(&mut offer.is_sent, true)).then_some(offer.connection)
            })
            .collect()
    }

    /// Queues `messages` for the offer on `connection`.
    pub fn queue_messages(
        &mut self,
        connection: ConnectionId,
        messages: impl Iterator<Item = ArchiveMessage>,
    ) {
        if let Some(offer) = (self.offers.iter_mut()).find(|offer| offer.connection == connection) {
            offer.unsent.extend(messages.map(Message::from));
        }
    }

    pub fn has_unsent(&self) -> bool {
        self.offers.iter().any(|offer| !offer.unsent.is_empty())
    }

    /// Sends the queued messages. With a `budget`, each waits until the uplink is drained, or for
    /// [`MAX_PACING_INTERVAL`].
    pub fn send_messages(
        &mut self,
        now: Instant,
        mut budget: Option<&mut CopyBudget>,
        outbox: &mut Outbox,
    ) {
        for offer in &mut self.offers {
            while let Some(message) = offer.unsent.front() {
                offer.deadline = now + offer.timeout;
                if let Some(budget) = budget.as_deref_mut() {
                    if !budget.is_drained(now) && now - self.sent_at < MAX_PACING_INTERVAL {
                        break;
                    }
                    budget.record_sent(now, measure_frame(message) as u64);
                }
                if let Some(message) = offer.unsent.pop_front() {
                    self.sent_at = now;
                    outbox.send(offer.connection, message, Priority::Bulk);
                }
            }
        }
    }

    pub fn handle_receipt(&mut self, sequence: u64, connection: ConnectionId) {
        if self.remove_offer(sequence, connection) {
            self.window = (self.window + 1).min(HOME_COUNT);
        }
    }

    /// Pauses the offers to `home`. Returns whether it was being offered that segment.
    pub fn handle_failure(&mut self, now: Instant, sequence: u64, home: &mut Home) -> bool {
        home.reputation.pause_offers(now, &mut self.rng);
        // A relay that stores the live segments, or has only just returned, is merely busy. A
        // substitute would add to the network's load.
        if !home.reputation.has_recent_receipt(now) && !home.is_joining(now) {
            home.reputation.record_missing_receipt(now);
        }
        self.remove_offer(sequence, home.connection)
    }

    /// Allows one offer at a time while `is_congested`, and otherwise at least two.
    pub fn adjust_window(&mut self, is_congested: bool) {
        self.window = if is_congested { 1 } else { self.window.max(2) };
    }

    pub fn remove_segment(&mut self, sequence: u64) {
        self.offers.retain(|offer| offer.sequence != sequence);
    }

    /// Keeps the links of the offers open, and returns the sequences of those that have timed out.
    pub fn expire_offers(&mut self, now: Instant, homes: &mut Homes) -> Vec<u64> {
        let mut expired = Vec::new();
        let offers = self.offers.iter();
        let offers = offers.map(|offer| (offer.sequence, offer.connection, offer.deadline));
        for (sequence, connection, deadline) in Vec::from_iter(offers) {
            match homes.get_holder_mut(connection) {
                Some(home) if home.is_responsive(now) && now < deadline => home.mark_needed(now),
                Some(home) if home.is_responsive(now) => {
                    self.handle_failure(now, sequence, home);
                    expired.push(sequence);
                }
                _ => drop(self.remove_offer(sequence, connection)),
            }
        }
        expired
    }

    fn select_home<'a>(
        &self,
        now: Instant,
        segment: &Segment,
        available: &[&'a Home],
        homes: &Homes,
    ) -> Option<(Need, &'a Home)> {
        let sequence = segment.content.last.position.sequence;
        let offers = self
            .offers
            .iter()
            .filter(|offer| offer.sequence == sequence);
        let recipients = offers.filter_map(|offer| homes.get_holder(offer.connection));
        let domains =
            (segment.iter_domains()).chain(recipients.clone().map(|home| home.relay.domain()));
        let copy_count = segment.receipts.len() + recipients.clone().count();
        let needs_domain = count_domains(domains.clone()) < SAVED_DOMAIN_COUNT;
        let needs_trusted = segment.trusted_count + recipients.count() == 0;
        let is_timely = !segment.is_overdue_by(now, SAVE_TIMEOUT)
            && homes
                .iter_holders(now)
                .any(|home| home.accepted_at() <= segment.due_at);
        let target = segment.get_copy_target(homes.redundancy());
        let needs_copy = segment.is_saved && copy_count < target.required_count;
        let is_late = (segment.saved_at).is_some_and(|saved_at| now - saved_at >= RECEIPT_TIMEOUT);
        let find_need = |home: &Home| {
            let adds_domain =
                needs_domain && domains.clone().all(|domain| domain != home.relay.domain());
            // A relay that has just accepted fetches the recent segments from the swarm.
            let is_fetching = home.is_joining(now)
                && !segment.receipts.is_empty()
                && !segment.is_overdue_by(now, RECEIPT_TIMEOUT);
            match () {
                () if segment.is_held_by(home) || is_fetching => None,
                // Viewers that wait for a backlog ask the homes first.
                () if home.role() == Role::Storage && !segment.is_saved => None,
                () if adds_domain && is_timely => Some(Need::TimelyDomain),
                () if !home.reputation.accepts_backlog(now) => None,
                () if copy_count == 0 => Some(Need::FirstCopy),
                () if adds_domain || needs_copy && is_late => Some(Need::Domain),
                () if needs_copy => Some(Need::RequiredCopy),
                () if needs_trusted && !home.reputation.is_suspected() => Some(Need::TrustedCopy),
                () => (copy_count < target.preferred_count).then_some(Need::SpareCopy),
            }
        };
        let needs = available
            .iter()
            .filter_map(|&home| Some((find_need(home)?, home)));
        needs.min_by_key(|(need, home)| {
            (
                *need,
                !home.reputation.is_storing(now),
                home.compute_score(),
            )
        })
    }

    fn remove_offer(&mut self, sequence: u64, connection: ConnectionId) -> bool {
        let is_match =
            |offer: &mut Offer| (offer.sequence, offer.connection) == (sequence, connection);
        self.offers.extract_if(.., is_match).count() > 0
    }
}
