//! Messages that wait until the relay has caught up on their channel's control records.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::ChannelId;
use gust_wire::{ConnectionId, Instant, LiveMessage, Message, estimate_memory};

use super::subscribers::Peer;

/// Longer than a catch-up that has to wait for unreachable neighbours.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Two seconds of the media that a relay receives at the target scale.
const MAX_BYTES: usize = 16 * 1024 * 1024;

#[derive(Debug, Default)]
pub(super) struct Deferred {
    queues: BTreeMap<ChannelId, VecDeque<DeferredMessage>>,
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
    pub fn list_channels(&self) -> Vec<ChannelId> {
        self.queues.keys().copied().collect()
    }

    /// Queues `message`, or returns it if there is no room. The channel's oldest parts make room,
    /// since the newest are the ones that can still be played.
    pub fn push(
        &mut self,
        now: Instant,
        peer: Peer,
        channel: ChannelId,
        message: Message,
    ) -> Option<Message> {
        let byte_count = estimate_memory(&message) + size_of::<DeferredMessage>();
        let is_part = |message: &Message| matches!(message, Message::Live(LiveMessage::Part(_)));
        // Parts leave a quarter of the limit to requests.
        let limit = if is_part(&message) {
            MAX_BYTES / 4 * 3
        } else {
            MAX_BYTES
        };
        while self.byte_count + byte_count > limit {
            let oldest = self.queues.get_mut(&channel).and_then(|queue| {
                queue.remove(queue.iter().position(|entry| is_part(&entry.message))?)
            });
            match oldest {
                Some(oldest) => self.byte_count -= oldest.byte_count,
                None => return Some(message),
            }
        }
        self.byte_count += byte_count;
        let entry = DeferredMessage {
            peer,
            channel,
            message,
            received_at: now,
            byte_count,
        };
        self.queues.entry(channel).or_default().push_back(entry);
        None
    }

    /// Removes the messages that have waited too long.
    pub fn extract_expired(&mut self, now: Instant) -> Vec<DeferredMessage> {
        let is_expired = |entry: &DeferredMessage| now - entry.received_at >= MAX_WAIT;
        let channels = self.list_channels().into_iter();
        channels
            .flat_map(|channel| self.extract_messages(channel, is_expired))
            .collect()
    }

    /// Removes the messages of `channel` that satisfy `predicate`, in order.
    pub fn extract_messages(
        &mut self,
        channel: ChannelId,
        predicate: impl Fn(&DeferredMessage) -> bool,
    ) -> VecDeque<DeferredMessage> {
        let queue = self.queues.remove(&channel).unwrap_or_default();
        let (extracted, kept): (VecDeque<_>, _) = queue.into_iter().partition(predicate);
        if !kept.is_empty() {
            self.queues.insert(channel, kept);
        }
        self.byte_count -= extracted
            .iter()
            .map(|entry| entry.byte_count)
            .sum::<usize>();
        extracted
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        for queue in self.queues.values_mut() {
            queue.retain(|entry| {
                let is_removed = entry.peer.connection == connection;
                self.byte_count -= entry.byte_count * usize::from(is_removed);
                !is_removed
            });
        }
    }
}
