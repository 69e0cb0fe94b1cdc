//! Fork detection: compares headers, and shows them to relays that may hold another branch.

use std::time::Duration;

use gust_log::{ConflictProof, ControlRecord, SignedHeader, VerifiedHeader};
use gust_wire::{Instant, LiveMessage, Now, is_checkpoint};

use super::chain_ends::Relevance;
use super::events::EventQueue;
use super::link::Link;
use super::pool::Pool;
use super::session::Session;
use crate::ViewerEvent;

/// A relay that has announced nothing for this long is not expected to announce the next header.
const UNAWARE_DURATION: Duration = Duration::from_millis(1300);

impl Session {
    /// Applies what any validly signed header shows: a newer floor, or a conflict.
    pub fn compare_header(
        &mut self,
        now: Now,
        header: &VerifiedHeader,
        relevance: Relevance,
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
        let history = self.header_history.iter();
        let proof = neighbours
            .chain(history.flat_map(|history| history.iter_neighbours(header.position)))
            .filter_map(|known| ConflictProof::from_headers(known, header))
            .max_by_key(ConflictProof::lower_serial);
        if let Some(proof) = proof {
            self.spread_record(now, ControlRecord::Conflict(proof), pool, events);
        }
        let next = self
            .timeline
            .window
            .iter_from(header.position)
            .next()
            .map(|slot| &slot.header);
        if next != Some(header) && !self.control.is_revoked(header.serial()) {
            if pool.config.keeps_headers {
                let history = self.header_history.get_or_insert_default();
                // Several relays pass on one unconfirmed header, and its first copy was recorded.
                if relevance == Relevance::Unplayable && history.contains(header) {
                    return;
                }
                history.insert_header(now, header);
            }
            let has_successor = next.is_some_and(|next| next.previous == Some(header.link()));
            self.chain_ends
                .insert_header(now.instant, header, relevance, has_successor);
            self.show_due_headers(now.instant, pool);
        }
    }

    /// Turns the broken backlink of `header` into a proof, here or at a relay.
    pub fn request_rival(&self, header: &VerifiedHeader, pool: &mut Pool) {
        if let Some(last) = self.timeline.last_header() {
            pool.send_to_all(LiveMessage::Witness(last.to_signed()));
            pool.send_to_all(LiveMessage::Witness(header.to_signed()));
        }
    }

    /// Shows the headers that are due. A relay that has just connected is shown the last one, since
    /// the viewer may have reached no honest relay when that was due.
    pub fn show_head(&mut self, now: Instant, pool: &mut Pool) {
        self.show_due_headers(now, pool);
        let Some(header) = self.chain_ends.last_shown() else {
            return;
        };
        show_header(pool, header, |link| !link.feed.has_witnessed);
    }

    /// Shows each due header to the relays that will not announce it themselves, so that a fork
    /// which only this viewer's media links carry still meets its rival.
    fn show_due_headers(&mut self, now: Instant, pool: &mut Pool) {
        while let Some(header) = self.chain_ends.poll_due(now) {
            pool.handle_header_shown(now);
            let is_current = is_checkpoint(&header) && !self.timeline.is_forgotten(header.position);
            show_header(pool, &header, |link| {
                let is_following =
                    link.feed.has_head() && now - link.feed.head_at < UNAWARE_DURATION;
                !(is_current && is_following)
            });
        }
    }
}

fn show_header(pool: &mut Pool, header: &SignedHeader, predicate: impl Fn(&Link) -> bool) {
    for link in pool
        .links
        .iter_mut()
        .filter(|link| link.advertisement.is_some())
    {
        if predicate(link) {
            pool.outbox
                .send_control(link.connection, LiveMessage::Witness(header.clone()));
        }
        link.feed.has_witnessed = true;
    }
}
