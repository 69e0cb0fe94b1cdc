//! A publisher's link to this relay.

use std::time::Duration;

use gust_log::{Position, SignedHeader, VerifiedHeader, VerifiedPart};
use gust_wire::{ConnectionId, IngestMessage, Instant, ReferralReason};

use super::feed::Carrier;

/// Publisher links of one channel: an encoder, its restarts and its rivals.
const MAX_PUBLISHER_COUNT: usize = 8;
/// Segments that a publisher needs to notice a missing receipt and dial a substitute.
const TAKEOVER_SEGMENT_COUNT: u64 = 3;
/// A part that had to be requested from the publisher marks the feed as degraded for this long.
const DEPENDENCE_DURATION: Duration = Duration::from_millis(600);
/// Such parts in a row before a home looks for the substitute that receives the push.
const MIN_DEPENDENT_PART_COUNT: u8 = 4;

#[derive(Debug)]
pub(super) struct Publisher {
    pub connection: ConnectionId,
    /// Whether its last unrequested message was a part rather than a header.
    pub is_pushing: bool,
    /// Whether it gave the newest answer to a challenge.
    pub has_answered: bool,
    /// The highest header that it has delivered since it gained standing.
    head: Option<VerifiedHeader>,
    /// Parts in a row that had to be requested from it, and when the last one was.
    requested_count: u8,
    requested_at: Instant,
}

/// How a header reached the relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    Announced,
    Pushed,
    Requested,
}

impl Publisher {
    /// Anyone can send `Publish`, so a link counts only once it has delivered a header.
    pub fn has_standing(&self) -> bool {
        self.head.is_some()
    }

    pub fn can_supply(&self, position: Position) -> bool {
        self.head
            .as_ref()
            .is_some_and(|head| position <= head.position)
    }

    /// A rival within the publisher's own broadcast reaches it as a proof instead.
    pub fn may_have_signed(&self, header: &SignedHeader) -> bool {
        self.can_supply(header.position)
            && self
                .head
                .as_ref()
                .is_some_and(|head| head.broadcast == header.broadcast)
    }

    pub fn record_request(&mut self, now: Instant) {
        let is_repeated = now - self.requested_at < DEPENDENCE_DURATION;
        self.requested_count = if is_repeated {
            self.requested_count.saturating_add(1)
        } else {
            1
        };
        self.requested_at = now;
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        self.head.take_if(|head| head.serial() < floor);
    }
}

impl Carrier<'_> {
    pub fn handle_publish(&mut self, connection: ConnectionId) {
        if self.feed.find_publisher(connection).is_none() {
            if self.feed.publishers.len() >= MAX_PUBLISHER_COUNT {
                self.evict_publisher();
            }
            self.feed.publishers.push(Publisher {
                connection,
                is_pushing: false,
                has_answered: false,
                head: None,
                requested_count: 0,
                requested_at: self.now,
            });
        }
        self.context.archive.add_publisher(self.channel, connection);
        let heads = [
            self.feed.window.head().map(VerifiedHeader::to_signed),
            self.context.get_stored_head(self.channel),
        ];
        let head = heads.into_iter().flatten().max_by_key(|head| head.position);
        self.context.outbox.send_control(
            connection,
            IngestMessage::Accepted {
                channel: self.channel,
                head,
            },
        );
        self.fetch_payloads(None);
        self.attach_upstreams();
    }

    pub fn remove_publisher(&mut self, connection: ConnectionId) {
        self.feed
            .publishers
            .retain(|publisher| publisher.connection != connection);
    }

    /// Records an accepted header, if `sender` is a publisher.
    pub fn record_ingest(
        &mut self,
        sender: ConnectionId,
        header: &VerifiedHeader,
        arrival: Arrival,
    ) {
        let (now, feed) = (self.now, &mut *self.feed);
        let Some(publisher) = feed
            .publishers
            .iter_mut()
            .find(|publisher| publisher.connection == sender)
        else {
            return;
        };
        let had_standing = publisher.has_standing();
        let is_new = feed
            .window
            .get(header.position)
            .is_some_and(|slot| slot.seen_at == now);
        if !had_standing && !is_new && !self.placement.is_home() {
            return;
        }
        if !publisher.can_supply(header.position) {
            publisher.head = Some(header.clone());
        }
        if arrival != Arrival::Requested {
            publisher.is_pushing = arrival == Arrival::Pushed;
        }
        if arrival == Arrival::Pushed {
            self.demote_source();
        }
        if !had_standing {
            self.take_over_storage(header);
            self.attach_upstreams();
            self.rebatch_challenges();
        }
    }

    /// A substitute also saves the segments that passed while the publisher noticed the failure of
    /// a home. They come from the swarm, so the publisher need not upload them again.
    fn take_over_storage(&mut self, header: &VerifiedHeader) {
        if self.placement.is_home() {
            return self.fetch_payloads(Some(header.position));
        }
        let sequence = header
            .position
            .sequence
            .saturating_sub(TAKEOVER_SEGMENT_COUNT);
        let start = Position::new(sequence.max(header.broadcast.first_sequence), 0);
        let (archive, mut context) = self.context.borrow_archive();
        for part in self.feed.window.parts_from(start) {
            archive.handle_live_part(&mut context, part);
        }
        self.fetch_payloads(Some(start));
    }

    /// Returns whether parts keep arriving only because this relay asks the publisher for them.
    pub fn depends_on_requests(&self) -> bool {
        let min_count = if self.placement.is_home() {
            MIN_DEPENDENT_PART_COUNT
        } else {
            1
        };
        self.feed.publishers.iter().any(|publisher| {
            publisher.requested_count >= min_count
                && self.now - publisher.requested_at < DEPENDENCE_DURATION
        })
    }

    /// Saves a new part on a root, and acknowledges it to every publisher, whoever supplied it.
    pub fn store_part(&mut self, part: &VerifiedPart) {
        if self.is_root() && !self.feed.publishers.is_empty() {
            let (archive, mut context) = self.context.borrow_archive();
            archive.handle_live_part(&mut context, part);
        }
        for publisher in &self.feed.publishers {
            self.context.outbox.send_control(
                publisher.connection,
                IngestMessage::Received {
                    channel: self.channel,
                    position: part.header.position,
                },
            );
        }
    }

    /// Acknowledges a part that was already held, if `sender` is a publisher.
    pub fn acknowledge_duplicate(&mut self, sender: ConnectionId, position: Position) {
        if self.feed.find_publisher(sender).is_some() {
            self.context.outbox.send_control(
                sender,
                IngestMessage::Received {
                    channel: self.channel,
                    position,
                },
            );
        }
    }

    /// Drops the link with the lowest head, so that idle links cannot lock the encoder out.
    fn evict_publisher(&mut self) {
        let stalest = self
            .feed
            .publishers
            .iter()
            .min_by_key(|publisher| publisher.head.as_ref().map(|head| head.position));
        if let Some(&Publisher { connection, .. }) = stalest {
            self.context.outbox.send_control(
                connection,
                IngestMessage::Refused {
                    channel: self.channel,
                    reason: ReferralReason::Full,
                    retry_after_ms: 0,
                },
            );
            self.remove_publisher(connection);
        }
    }
}
