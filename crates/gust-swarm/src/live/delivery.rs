//! The data path: verify each header and part, hold it, and forward it at once.

use gust_log::{ControlRecord, Part, Rejection, SignedHeader, VerifiedHeader, VerifiedPart};
use gust_wire::{ConnectionId, LiveMessage, Priority};

use super::feed::Carrier;
use super::ingest::Arrival;
use super::repair::FAILOVER_TIMEOUT;
use super::subscribers::Group;
use super::window::{Lookup, Slot};

/// Above this CPU load, standby viewers get one header a segment. A header costs nearly as much
/// CPU as a small part. See `journal/cpu-overload.md`.
const MAX_ANNOUNCING_CPU_PERCENT: u64 = 50;

impl Carrier<'_> {
    /// Handles an announcement from an upstream or a publisher.
    pub fn handle_header(
        &mut self,
        sender: ConnectionId,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        if !self.is_supplier(sender) {
            return Ok(());
        }
        let header = match self.feed.window.find_header(&header) {
            Lookup::Held(slot) => slot.header.clone(),
            Lookup::Expired => return self.count_expired(),
            Lookup::Unknown => self.feed.verifier.verify_header(header)?,
        };
        if let Some(index) = self.accept_header(sender, &header)? {
            if self.feed.window.slot(index).part.is_some() {
                self.acknowledge_duplicate(sender, header.position);
            }
            self.record_ingest(sender, &header, Arrival::Announced);
            if self.feed.fetching_since.is_none() {
                self.announce_header(&header);
            }
            self.evict_slots();
            self.schedule_repair();
        }
        Ok(())
    }

    /// Handles an upstream's acceptance, whose `head` announces every part up to it.
    pub fn handle_subscribed(
        &mut self,
        sender: ConnectionId,
        head: Option<SignedHeader>,
    ) -> Result<(), Rejection> {
        let Some(upstream) = self.feed.find_upstream(sender) else {
            return Ok(());
        };
        upstream.answered_at = Some(self.now);
        // An upstream that only accepts subscriptions must not hide that the feed is silent.
        let advanced_at = self
            .feed
            .window
            .head()
            .map(|_| self.feed.health.advanced_at);
        let result = head.map_or(Ok(()), |head| self.handle_header(sender, head));
        self.feed.health.advanced_at = advanced_at.unwrap_or(self.feed.health.advanced_at);
        result
    }

    /// Handles a part from an upstream or a publisher.
    pub fn handle_part(&mut self, sender: ConnectionId, part: Part) -> Result<(), Rejection> {
        if !self.is_supplier(sender) {
            return Ok(());
        }
        let part = match self.feed.window.find_header(&part.header) {
            Lookup::Held(Slot {
                part: Some(held), ..
            }) => held.clone(),
            Lookup::Held(slot) => self.feed.verifier.verify_part(Part {
                header: slot.header.to_signed(),
                ..part
            })?,
            Lookup::Expired => return self.count_expired(),
            Lookup::Unknown => self.feed.verifier.verify_part(part)?,
        };
        let header = part.to_verified_header();
        let Some(index) = self.accept_header(sender, &header)? else {
            return Ok(());
        };
        let slot = self.feed.window.slot(index);
        let was_requested = slot.request.is_some();
        let is_prompt = !was_requested
            && self.now - slot.seen_at < FAILOVER_TIMEOUT
            && self.now < self.feed.health.starved_at();
        self.context.repair_budget.record_part(is_prompt);
        let length = part.payload.len() as u64;
        if self.feed.window.insert_part(index, &part) {
            self.context.stats.parts_total += 1;
            self.context.stats.payload_bytes_total += length;
            self.forward_part(&part);
            self.record_ingest(
                sender,
                &header,
                if was_requested {
                    Arrival::Requested
                } else {
                    Arrival::Pushed
                },
            );
            self.feed.source.record_delivery(self.now, sender);
            if let Some(upstream) = self.feed.find_upstream(sender) {
                upstream.record_delivery(self.now);
            }
            self.store_part(&part);
        } else {
            self.context.stats.duplicate_bytes_total += length;
            if self.feed.window.record_duplicate(index, sender) {
                self.feed.backoff.record_duplicate(self.now, sender);
            }
            self.acknowledge_duplicate(sender, header.position);
        }
        self.evict_slots();
        self.schedule_repair();
        Ok(())
    }

    /// Raises the floor to the one that `header` carries, and rejects a revoked key.
    pub fn check_revocation(&mut self, header: &VerifiedHeader) -> Result<(), Rejection> {
        if header.delegation.revocation_floor > self.feed.floor {
            self.context
                .submit_record(ControlRecord::Delegation(header.delegation.clone()));
            self.update_floor();
        }
        if header.serial() < self.feed.floor {
            Err(Rejection::Revoked)
        } else {
            Ok(())
        }
    }

    pub fn is_supplier(&mut self, connection: ConnectionId) -> bool {
        self.feed.find_upstream(connection).is_some()
            || self.feed.find_publisher(connection).is_some()
    }

    /// Returns the index of the header's slot, or `None` if a rival holds its position.
    fn accept_header(
        &mut self,
        sender: ConnectionId,
        header: &VerifiedHeader,
    ) -> Result<Option<usize>, Rejection> {
        self.check_revocation(header)?;
        let position = header.position;
        let index = match self.feed.window.find_index(position) {
            Ok(index) if self.feed.window.slot(index).header == *header => index,
            _ if self.feed.window.find_rival(header).is_some() => return Ok(None),
            Err(index) if !self.feed.window.is_evicted(position) => {
                self.insert_header(index, header);
                index
            }
            _ => return Ok(None),
        };
        let seen_at = self.feed.window.slot(index).seen_at;
        if let Some(upstream) = self.feed.find_upstream(sender) {
            upstream.record_announcement(self.now, position, seen_at);
        }
        Ok(Some(index))
    }

    fn insert_header(&mut self, index: usize, header: &VerifiedHeader) {
        let head = self.feed.window.head();
        if head.is_none_or(|head| head.position < header.position) {
            self.feed.health.record_head(self.context.now, head, header);
        }
        if self.feed.fetching_since.is_some() {
            self.context.repair_budget.record_announcement();
        }
        self.feed
            .window
            .insert_header(self.now, index, header.clone());
    }

    /// An honest peer that was delayed sends old parts too, so they prove nothing against it.
    fn count_expired(&mut self) -> Result<(), Rejection> {
        self.context.stats.expired_total += 1;
        Ok(())
    }

    /// A late relay skips to the edge: it holds and saves old parts, but sends them only on request.
    fn is_skipped(&self, header: &SignedHeader) -> bool {
        self.context.budgets.is_late(self.now)
            && !header.flags.is_end
            && self.feed.health.is_stale(self.context.now, header)
    }

    /// Child relays come first, since each stands for many viewers.
    fn forward_part(&mut self, part: &VerifiedPart) {
        if self.is_skipped(&part.header) {
            self.context.stats.expired_total += 1;
            return self.serve_waiting_requests(part);
        }
        let position = part.header.position;
        // A backlog that is fetched for one viewer would fill the slow links of the others.
        let viewers = if self.feed.window.is_behind_latest(position) {
            self.subscribers.find_viewers_of(position)
        } else {
            self.subscribers.get_group(Group::PushViewers)
        };
        for (connections, priority) in [
            (
                self.subscribers.get_group(Group::PushRelays),
                Priority::Relay,
            ),
            (viewers, Priority::Viewer),
        ] {
            if let Some(connections) = connections {
                self.context.outbox.broadcast(
                    connections,
                    LiveMessage::Part(part.to_part()),
                    priority,
                );
            }
        }
        self.serve_waiting_requests(part);
        self.announce_header(&part.header);
    }

    fn announce_header(&mut self, header: &SignedHeader) {
        if self.feed.announced >= Some(header.position) || self.is_skipped(header) {
            return;
        }
        self.feed.announced = Some(header.position);
        let is_thinned = header.position.part > 0
            && self.context.load.forecast_cpu_percent() > MAX_ANNOUNCING_CPU_PERCENT;
        for (group, is_announced) in [
            (Group::StandbyRelays, true),
            (Group::PassiveRelays, self.is_root()),
            (Group::StandbyViewers, !is_thinned),
        ] {
            if is_announced && let Some(connections) = self.subscribers.get_group(group) {
                self.context.outbox.broadcast(
                    connections,
                    LiveMessage::Header(header.clone()),
                    Priority::Relay,
                );
            }
        }
    }
}
