//! Delays the announcements that are almost always redundant, so that a link sends those of all its
//! channels in one write and its peer wakes once. See `journal/relay-cost.md`.

use std::sync::Arc;
use std::time::Duration;

use gust_log::SignedHeader;
use gust_wire::{ConnectionId, Instant, LiveMessage, Outbox, Priority};

/// Half of a part's duration.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct HeaderBatch {
    headers: Vec<(Arc<[ConnectionId]>, SignedHeader)>,
    send_at: Option<Instant>,
}

impl HeaderBatch {
    pub fn push_header(
        &mut self,
        now: Instant,
        connections: Arc<[ConnectionId]>,
        header: SignedHeader,
    ) {
        self.send_at.get_or_insert(now + BATCH_INTERVAL);
        self.headers.push((connections, header));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.send_at
    }

    pub fn handle_timeout(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.send_at.take_if(|send_at| *send_at <= now).is_some() {
            for (connections, header) in self.headers.drain(..) {
                outbox.broadcast(connections, LiveMessage::Header(header), Priority::Relay);
            }
        }
    }
}
