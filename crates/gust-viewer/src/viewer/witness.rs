//! Fork detection: compares headers, and shows them to relays that may hold another branch.

use std::time::Duration;

use gust_log::{ConflictProof, ControlRecord, VerifiedHeader};
use gust_wire::{Instant, LiveMessage, Now};

use super::events::EventQueue;
use super::pool::Pool;
use super::session::Session;
use crate::ViewerEvent;

/// Interval between showing the head to the relays that send no headers. It leaves 3 s of the 10 s
/// in which the branches of a fork must meet.
const WITNESS_INTERVAL: Duration = Duration::from_secs(7);
/// A relay that has announced nothing for this long is shown the head.
const UNAWARE_DURATION: Duration = Duration::from_secs(2);
/// Shortest interval between forwarded old headers.
const FORWARD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Witness {
    witnessed_at: Instant,
    next_forward_at: Instant,
}

impl Witness {
    pub fn new(now: Instant) -> Self {
        Self {
            witnessed_at: now,
            next_forward_at: now,
        }
    }
}

impl Session {
    /// Applies what any validly signed header shows: a newer floor, or a conflict.
    pub fn compare_header(
        &mut self,
        now: Now,
        header: &VerifiedHeader,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) {
        if pool.config.reports_headers {
            events.push(ViewerEvent::Header(header.clone()));
        }
        if header.delegation.revocation_floor > self.control.floor() {
            self.spread_record(
                now,
                ControlRecord::Delegation(header.delegation.clone()),
                pool,
                events,
            );
        }
        let neighbours = self.timeline.window.iter_neighbours(header.position);
        let proof = neighbours
            .chain(&self.premature_header)
            .find_map(|known| ConflictProof::from_headers(known, header));
        if let Some(proof) = proof {
            self.spread_record(now, ControlRecord::Conflict(proof), pool, events);
        }
    }

    /// Turns the broken backlink of `header` into a proof, here or at a relay.
    pub fn request_rival(&self, header: &VerifiedHeader, pool: &mut Pool) {
        if let Some(last) = self.timeline.last_header() {
            let position = header.previous.map_or(last.position, |link| link.position);
            pool.send_to_all(LiveMessage::GetHeader {
                channel: self.channel(),
                position,
            });
            pool.send_to_all(LiveMessage::Witness(last.to_signed()));
            pool.send_to_all(LiveMessage::Witness(header.to_signed()));
        }
    }

    /// Shows a header that this viewer can no longer compare to a relay other than its sender at
    /// `index`. The homes compare through the retention window.
    pub fn forward_old_header(
        &mut self,
        now: Instant,
        index: usize,
        header: &VerifiedHeader,
        pool: &mut Pool,
    ) {
        let other = pool
            .filter_links(|link| link.feed.has_head())
            .find(|&(other, _)| other != index);
        if let Some((_, link)) = other.filter(|_| now >= self.witness.next_forward_at) {
            self.witness.next_forward_at = now + FORWARD_INTERVAL;
            pool.outbox
                .send_control(link.connection, LiveMessage::Witness(header.to_signed()));
        }
    }

    /// Shows the head to each relay that has not announced it, so that a fork which only this
    /// viewer's media links carry still meets its rival.
    pub fn show_head(&mut self, now: Instant, pool: &mut Pool) {
        let Some(head) = self.timeline.find_edge(now) else {
            return;
        };
        if head.seen_at < self.witness.witnessed_at + WITNESS_INTERVAL {
            return;
        }
        self.witness.witnessed_at = now;
        for link in &pool.links {
            if link.feed.has_answered && now - link.feed.head_at > UNAWARE_DURATION {
                pool.outbox.send_control(
                    link.connection,
                    LiveMessage::Witness(head.header.to_signed()),
                );
            }
        }
    }
}
