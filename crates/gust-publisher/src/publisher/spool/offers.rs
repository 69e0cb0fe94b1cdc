//! Offers of overdue segments to the homes that lack them.

use std::time::Duration;

use gust_log::{HOME_COUNT, SAVED_DOMAIN_COUNT, count_domains};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Priority};

use super::{Segment, Spool};
use crate::publisher::homes::{Home, Homes, TAKEOVER_DURATION};
use crate::publisher::output::Output;
use crate::{AbandonReason, DiskRequest, DiskResponse, PublisherEvent};

/// Offers at once on any uplink. Live delivery then keeps a third of it.
const MIN_OFFER_LIMIT: usize = 2;
/// Offers at once on a wide uplink. On a long path each takes over a second in TCP slow start.
const MAX_OFFER_LIMIT: usize = HOME_COUNT;
/// The offers then delay a live part by at most a third of a second in the uplink's queue.
const SPARE_STREAMS_PER_OFFER: usize = 3;
/// Further copies of segments that live delivery saved add at most a fifth to the upload, since
/// they fall due when homes fail under load. The relays repair such segments too. The same holds
/// for copies that add no domain to an unsaved segment, as in a partition.
const SPARE_OFFER_INTERVAL: Duration = Duration::from_secs(5);
/// Segments that can still be saved within 10 s.
const RECENT_SEGMENT_COUNT: u64 = 9;
/// Time for a receipt after an offer, in addition to its transfer at the next constant's rate.
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_OFFER_BYTES_PER_MS: u64 = 250;
/// A home gets no offer for this long after it failed to store a segment.
const HOME_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A slow home is offered a segment only after this long, in which a substitute usually saves it.
const SLOW_HOME_DELAY: Duration = Duration::from_secs(2);
/// A segment that is overdue by this much is older than those that a substitute takes over.
const TAKEOVER_DEPTH: Duration = Duration::from_secs(2);
/// Each failed offer delays a segment's next one by this much more, up to the next constant, so
/// that a segment that every relay refuses does not block the others.
const SEGMENT_RETRY_STEP: Duration = Duration::from_millis(100);
const MAX_SEGMENT_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Round-trip times within one step count as equal, and the rank decides.
const ROUND_TRIP_STEP_MS: u128 = 50;

#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub sequence: u64,
    pub connection: ConnectionId,
    deadline: Instant,
    is_sent: bool,
}

impl Offer {
    fn new(now: Instant, segment: &Segment, connection: ConnectionId) -> Self {
        let transfer_time =
            Duration::from_millis(segment.content.byte_count / MIN_OFFER_BYTES_PER_MS);
        Self {
            sequence: segment.content.last.position.sequence,
            connection,
            deadline: now + OFFER_TIMEOUT + transfer_time,
            is_sent: false,
        }
    }
}

impl Spool {
    /// Starts offers, first those that add a domain to an unsaved segment. Recent segments go
    /// newest first, so that an outage's backlog does not delay those signed after it.
    /// `spare_stream_count` is the spare uplink as a multiple of the stream's rate.
    pub fn start_offers(
        &mut self,
        now: Instant,
        spare_stream_count: usize,
        homes: &Homes,
        output: &mut Output,
    ) {
        let offer_limit =
            (spare_stream_count / SPARE_STREAMS_PER_OFFER).clamp(MIN_OFFER_LIMIT, MAX_OFFER_LIMIT);
        // Only a fifth receipt frees space, so a filling spool completes its oldest segments first.
        let has_space = self.byte_count <= self.max_bytes / 2;
        if has_space {
            self.offer_first_copies(now, offer_limit, homes, output);
        }
        let newest_sequence = self
            .segments
            .keys()
            .next_back()
            .copied()
            .unwrap_or_default();
        let recent_sequence =
            newest_sequence.saturating_sub(if has_space { RECENT_SEGMENT_COUNT } else { 0 });
        for needs_domain in [has_space, !has_space] {
            // Fourth and fifth copies are not urgent.
            let is_spare = has_space && !needs_domain;
            let max_count = if is_spare { 1 } else { offer_limit };
            let recent = self.segments.range(recent_sequence..).rev();
            for (&sequence, segment) in recent.chain(self.segments.range(..recent_sequence)) {
                if !segment.is_overdue || now < segment.retry_at || needs_domain && segment.is_saved
                {
                    continue;
                }
                let is_paced = is_spare
                    && (segment.is_saved_live || !segment.is_saved)
                    && segment.trusted_count > 0;
                if is_paced && now < self.next_spare_offer_at {
                    continue;
                }
                let initial_count = self.offers.len();
                while self.offers.len() < max_count
                    && let Some(connection) = self.choose_home(now, segment, homes, needs_domain)
                {
                    self.offers.push(Offer::new(now, segment, connection));
                }
                if self.offers.len() > initial_count {
                    output.request_disk(DiskRequest::ReadSegment(sequence));
                    if is_paced {
                        self.next_spare_offer_at = now + SPARE_OFFER_INTERVAL;
                    }
                }
                if self.offers.len() >= max_count {
                    return;
                }
            }
        }
    }

    pub fn has_offer(&self, connection: ConnectionId) -> bool {
        self.offers
            .iter()
            .any(|offer| offer.connection == connection)
    }

    pub fn handle_refusal(&mut self, now: Instant, home: &mut Home, sequence: u64) {
        let is_offered = self
            .offers
            .iter()
            .any(|offer| (offer.sequence, offer.connection) == (sequence, home.connection));
        if let Some(segment) = self.segments.get_mut(&sequence) {
            segment.refusal_count += u32::from(is_offered);
            if is_offered {
                self.fail_offer(now, home, sequence);
            } else {
                home.reputation.storage_failed_at = Some(now);
                home.refused_at = Some(now);
            }
        }
    }

    /// Sends a segment that was read from disk to the homes that it is offered to.
    pub fn handle_disk_response(&mut self, response: DiskResponse, output: &mut Output) {
        let DiskResponse { sequence, parts } = response;
        let Some(segment) = self.segments.get(&sequence) else {
            return;
        };
        let last = segment.content.last;
        if parts.last().map(|part| part.header.link()) != Some(last) {
            return self.abandon_segment(sequence, AbandonReason::Unreadable, output);
        }
        for offer in self
            .offers
            .iter_mut()
            .filter(|offer| offer.sequence == sequence && !offer.is_sent)
        {
            offer.is_sent = true;
            for statement in
                self.statements
                    .sign_preamble(&segment.content, segment.is_torn, self.floor)
            {
                let message = ArchiveMessage::Statement(statement);
                output
                    .outbox
                    .send(offer.connection, message, Priority::Bulk);
            }
            for part in &parts {
                let message = ArchiveMessage::Store {
                    part: part.clone(),
                    is_final: part.header.position == last.position,
                };
                output
                    .outbox
                    .send(offer.connection, message, Priority::Bulk);
            }
        }
        // The relays keep the prefix as a partial segment, in case they hold nothing longer.
        if segment.is_torn {
            output.emit_event(PublisherEvent::Abandoned {
                sequence,
                reason: AbandonReason::Unreadable,
            });
            self.remove_segment(sequence, output);
        }
    }

    pub(super) fn expire_offers(&mut self, now: Instant, homes: &mut Homes) {
        self.offers
            .retain(|offer| homes.get(offer.connection).is_some());
        while let Some(&offer) = self.offers.iter().find(|offer| offer.deadline <= now)
            && let Some(home) = homes.get_mut(offer.connection)
        {
            self.fail_offer(now, home, offer.sequence);
        }
    }

    /// Uses half of the offers for the oldest segments that lack a first copy, since a lossless viewer
    /// plays nothing until it has them. A short backlog gets all offers, as it delays newer segments only
    /// briefly. A wide uplink sends two, in case one relay withholds them.
    fn offer_first_copies(
        &mut self,
        now: Instant,
        offer_limit: usize,
        homes: &Homes,
        output: &mut Output,
    ) {
        let copy_count = if offer_limit > MIN_OFFER_LIMIT { 2 } else { 1 };
        let overdue = self
            .segments
            .iter()
            .filter(|(_, segment)| segment.is_overdue && now >= segment.retry_at);
        let copies = overdue.flat_map(|(&sequence, segment)| {
            (0..usize::saturating_sub(copy_count, segment.receipts.len()))
                .map(move |index| (sequence, segment, index))
        });
        let is_short = copies
            .clone()
            .nth(RECENT_SEGMENT_COUNT as usize * copy_count)
            .is_none();
        let max_count = if is_short {
            offer_limit
        } else {
            offer_limit.div_ceil(2)
        };
        for (sequence, segment, index) in copies.take(max_count) {
            if self.offers.len() < offer_limit
                && self
                    .offers
                    .iter()
                    .filter(|offer| offer.sequence == sequence)
                    .count()
                    <= index
                && let Some(connection) = self.choose_home(now, segment, homes, true)
            {
                self.offers.push(Offer::new(now, segment, connection));
                output.request_disk(DiskRequest::ReadSegment(sequence));
            }
        }
    }

    /// Homes that failed to store since the segment became due come last, so each gets a turn.
    fn choose_home(
        &self,
        now: Instant,
        segment: &Segment,
        homes: &Homes,
        needs_domain: bool,
    ) -> Option<ConnectionId> {
        let sequence = segment.content.last.position.sequence;
        let offered = self
            .offers
            .iter()
            .filter(|offer| offer.sequence == sequence)
            .filter_map(|offer| homes.get(offer.connection));
        let domains = segment
            .receipts
            .iter()
            .map(|receipt| &receipt.domain)
            .chain(offered.clone().map(|home| home.relay.domain()));
        let is_satisfied = if needs_domain {
            count_domains(domains.clone()) >= SAVED_DOMAIN_COUNT
        } else {
            domains.clone().count() >= HOME_COUNT
        };
        let needs_trusted = !needs_domain && segment.trusted_count + offered.count() == 0;
        if is_satisfied && !needs_trusted {
            return None;
        }
        homes
            .iter_responsive(now)
            .filter(|home| !is_satisfied || !home.reputation.is_suspected())
            .filter(|home| {
                !home.reputation.is_slow() || segment.is_overdue_by(now, SLOW_HOME_DELAY)
            })
            // A relay that has just accepted fetches the recent segments from the swarm, but no older ones.
            .filter(|home| {
                let is_fetching = home.accepted_at > Some(now - TAKEOVER_DURATION)
                    && (home.is_substitute() || !segment.receipts.is_empty());
                !is_fetching
                    || segment.opened_at.is_none()
                    || segment.is_overdue_by(now, TAKEOVER_DEPTH)
            })
            .filter(|home| {
                now >= home.next_offer_at && !home.is_refusing(now) && !segment.is_held_by(home)
            })
            .filter(|home| !self.has_offer(home.connection))
            .filter(|home| {
                !needs_domain || domains.clone().all(|domain| domain != home.relay.domain())
            })
            .min_by_key(|home| {
                (
                    Some(home.next_offer_at)
                        .max(home.reputation.storage_failed_at)
                        .max(segment.due_at),
                    !home.is_storing(now),
                    home.reputation.is_suspected() || home.reputation.is_slow(),
                    home.is_substitute(),
                    home.estimate_round_trip().as_millis() / ROUND_TRIP_STEP_MS,
                    home.rank,
                )
            })
            .map(|home| home.connection)
    }

    fn fail_offer(&mut self, now: Instant, home: &mut Home, sequence: u64) {
        self.offers
            .retain(|offer| offer.connection != home.connection);
        let Some(segment) = self.segments.get_mut(&sequence) else {
            return;
        };
        segment.failure_count += 1;
        segment.retry_at =
            now + (SEGMENT_RETRY_STEP * segment.failure_count).min(MAX_SEGMENT_RETRY_DELAY);
        home.next_offer_at = now;
        // Beyond this count the segment is the likelier cause.
        if segment.failure_count as usize <= HOME_COUNT {
            home.reputation.storage_failed_at = Some(now);
            home.next_offer_at = now + HOME_RETRY_DELAY;
        }
    }
}
