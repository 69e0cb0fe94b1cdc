//! Messages that wait until the relay has caught up on their channel's control records.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::ChannelId;
use gust_wire::{ConnectionId, Instant, Message, measure_frame};

use super::subscribers::Peer;

/// Longer than a catch-up that has to wait for unreachable neighbours.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Two seconds of the media that a relay receives at the target scale.
const MAX_BYTES: usize = 16 * 1024 * 1024;

#[derive(Debug, Default)]
pub(super) struct Deferred {
    queue: VecDeque<DeferredMessage>,
    byte_count: usize,
}

#[derive(Debug)]
pub(super) struct DeferredMessage {
    pub peer: Peer,
    pub channel: ChannelId,
    pub message: Message,
    received_at: Instant,
    byte_count: usize,
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, now: Instant, peer: Peer, channel: ChannelId, message: Message) {
        let byte_count = measure_frame(&message) + size_of::<DeferredMessage>();
        self.byte_count += byte_count;
        self.queue.push_back(DeferredMessage {
            peer,
            channel,
            message,
            received_at: now,
            byte_count,
        });
    }

    /// Removes the oldest message if it has waited too long or the queue is too large.
    pub fn pop_expired(&mut self, now: Instant) -> Option<DeferredMessage> {
        let entry = self.queue.pop_front_if(|entry| {
            self.byte_count > MAX_BYTES || now - entry.received_at >= MAX_WAIT
        })?;
        self.byte_count -= entry.byte_count;
        Some(entry)
    }

    /// Removes the messages that satisfy `predicate`, in order.
    pub fn extract_messages(
        &mut self,
        predicate: impl Fn(&DeferredMessage) -> bool,
    ) -> VecDeque<DeferredMessage> {
        let extracted;
        (extracted, self.queue) = std::mem::take(&mut self.queue)
            .into_iter()
            .partition(predicate);
        self.byte_count -= extracted
            .iter()
            .map(|entry: &DeferredMessage| entry.byte_count)
            .sum::<usize>();
        extracted
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self
            .queue
            .iter()
            .any(|entry| entry.peer.connection == connection)
        {
            self.extract_messages(|entry| entry.peer.connection == connection);
        }
    }
}
