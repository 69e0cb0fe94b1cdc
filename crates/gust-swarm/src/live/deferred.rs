//! Messages that wait until the relay has caught up on their channel's control records.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::ChannelId;
use gust_wire::{ConnectionId, Instant, LiveMessage, Message, estimate_memory};
use rustc_hash::FxHashMap;

use super::subscribers::Peer;

/// Longer than a catch-up that has to wait for unreachable neighbours.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Two seconds of the media that a relay receives at the target scale.
const MAX_BYTES: usize = 16 * 1024 * 1024;

#[derive(Debug, Default)]
pub(super) struct Deferred {
    queues: BTreeMap<ChannelId, VecDeque<DeferredMessage>>,
    byte_count: usize,
    /// A lower limit than [`MAX_BYTES`], for a relay with little memory.
    byte_limit: Option<usize>,
    /// The number of messages of each open connection. Those of a closed one are dropped when they
    /// leave their queue, so that closing takes constant time.
    message_counts: FxHashMap<ConnectionId, usize>,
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
    pub fn set_byte_limit(&mut self, byte_limit: u64) {
        self.byte_limit = Some(byte_limit.min(MAX_BYTES as u64) as usize);
    }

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
        let quarter_count = if is_part(&message) { 3 } else { 4 };
        let limit = self.byte_limit.unwrap_or(MAX_BYTES) / 4 * quarter_count;
        while self.byte_count + byte_count > limit {
            let oldest = self.queues.get_mut(&channel).and_then(|queue| {
                queue.remove(queue.iter().position(|entry| is_part(&entry.message))?)
            });
            match oldest {
                Some(oldest) => self.release_message(&oldest),
                None => return Some(message),
            };
        }
        self.byte_count += byte_count;
        *self.message_counts.entry(peer.connection).or_default() += 1;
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
        let (mut extracted, kept): (VecDeque<_>, _) = queue.into_iter().partition(predicate);
        if !kept.is_empty() {
            self.queues.insert(channel, kept);
        }
        extracted.retain(|entry| self.release_message(entry));
        extracted
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.message_counts.remove(&connection);
    }

    /// Accounts for an `entry` that left its queue, and returns whether its connection is open.
    fn release_message(&mut self, entry: &DeferredMessage) -> bool {
        self.byte_count -= entry.byte_count;
        let count = self.message_counts.remove(&entry.peer.connection);
        if let Some(count @ 2..) = count {
            self.message_counts.insert(entry.peer.connection, count - 1);
        }
        count.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closing_scans_no_queue_and_still_drops_the_messages() {
        let (mut deferred, channel, now) =
            (Deferred::default(), ChannelId([0; 32]), Instant::default());
        for connection in [1, 3, 1, 3].map(ConnectionId) {
            let peer = Peer {
                connection,
                relay: None,
                is_surplus: false,
            };
            deferred.push(now, peer, channel, LiveMessage::Unsubscribe(channel).into());
        }
        deferred.remove_connection(ConnectionId(1));
        assert_eq!(deferred.queues[&channel].len(), 4);
        let entries = deferred.extract_expired(now + MAX_WAIT);
        assert!(
            entries
                .iter()
                .map(|entry| entry.peer.connection.0)
                .eq([3, 3])
        );
        assert_eq!((deferred.byte_count, deferred.message_counts.len()), (0, 0));
    }
}
