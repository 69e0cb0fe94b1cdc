//! The behaviours that apply throughout an attack.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, ControlRecord, Delegated, FreshnessStatement, Part, Signed,
    SignedHeader, StorageReceipt,
};
use gust_wire::{
    ArchiveMessage, Command, ConnectionId, ControlMessage, Head, IngestMessage, Input, LiveMessage,
    Message, SessionMessage, ShardMessage, SubscriptionMode,
};
use rand::prelude::*;

use super::attack::Attack;
use super::denial::{hide_broadcasts, hide_segments, remove_channel_records};
use crate::Behaviour;
use crate::inspect::{get_header, get_part};

/// A replayed part is this many parts old: 6 s at the default length.
const REPLAY_DEPTH: usize = 30;
/// Channels for which parts are kept. A luring relay in a large network carries hundreds.
const MAX_REMEMBERED_CHANNELS: usize = 4096;
/// Flood messages go out in batches at this interval.
const FLOOD_INTERVAL: Duration = Duration::from_millis(50);

/// The relay's open connections. They are tracked before an attack starts.
#[derive(Default)]
pub(super) struct ConnectionList {
    open: BTreeSet<ConnectionId>,
    publishers: BTreeSet<ConnectionId>,
    clients: BTreeSet<ConnectionId>,
}

impl ConnectionList {
    pub fn observe_input(&mut self, input: &Input) {
        match *input {
            Input::Accepted {
                connection,
                peer: None,
            } => {
                self.open.insert(connection);
                self.clients.insert(connection);
            }
            Input::Accepted { connection, .. } | Input::Connected { connection, .. } => {
                self.open.insert(connection);
            }
            Input::Message {
                connection,
                message: Message::Ingest(IngestMessage::Publish { .. }),
            } => {
                self.publishers.insert(connection);
            }
            Input::Closed { connection, .. } => self.remove_connection(connection),
            _ => {}
        }
    }

    pub fn observe_command(&mut self, command: &Command) {
        if let Command::Close { connection } = *command {
            self.remove_connection(connection);
        }
    }

    pub fn is_viewer(&self, connection: ConnectionId) -> bool {
        self.clients.contains(&connection) && !self.publishers.contains(&connection)
    }

    fn remove_connection(&mut self, connection: ConnectionId) {
        self.open.remove(&connection);
        self.publishers.remove(&connection);
        self.clients.remove(&connection);
    }
}

impl Attack {
    pub fn inspect_input(&mut self, input: &mut Input, connections: &ConnectionList) {
        let Input::Message {
            connection,
            message,
        } = input
        else {
            return;
        };
        if let Some(part) = get_part(message) {
            self.remember_part(part);
        }
        if let Message::Live(LiveMessage::Subscribe(subscription)) = message {
            subscription.is_insisting |= self.has_behaviour(Behaviour::Lure) && self.rng.random();
        }
        if self.has_behaviour(Behaviour::AckAndDrop)
            && connections.publishers.contains(connection)
            && let Some(header) = get_header(message).filter(|header| header.flags.is_last)
        {
            self.send_false_receipt(*connection, header);
        }
    }

    /// Returns the message to send in place of `message`, if any.
    pub fn apply_standing_behaviours(&mut self, mut message: Message) -> Option<Message> {
        if self.has_behaviour(Behaviour::HideSegments) {
            message = hide_segments(message)?;
        }
        let drops_control = self.has_behaviour(Behaviour::DropControl);
        let lures = self.has_behaviour(Behaviour::Lure);
        let is_stored_part = matches!(message, Message::Archive(_)) && get_part(&message).is_some();
        let is_old = get_header(&message).is_some_and(|header| {
            header.capture_time_ms + (self.settings.delay.as_millis() as u64) < self.now.unix_ms
        });
        match &mut message {
            _ if is_stored_part && self.has_behaviour(Behaviour::AckAndDrop) => return None,
            Message::Shard(ShardMessage::Data { .. })
                if self.has_behaviour(Behaviour::AckAndDrop)
                    || self.has_behaviour(Behaviour::WithholdLater) =>
            {
                return None;
            }
            _ if is_stored_part && is_old && self.has_behaviour(Behaviour::WithholdLater) => {
                // An excuse keeps a fetcher waiting for longer than silence would.
                return self
                    .rng
                    .random_bool(0.5)
                    .then_some(ArchiveMessage::Busy.into());
            }
            Message::Live(LiveMessage::Freshness { statement, .. })
                if self.has_behaviour(Behaviour::BackdateFreshness) =>
            {
                self.backdate_statement(statement);
            }
            Message::Live(
                LiveMessage::Show(_) | LiveMessage::ShowBatch { .. } | LiveMessage::Compare(_),
            )
            | Message::Checkpoint(_)
                if drops_control =>
            {
                return None;
            }
            Message::Broadcast(message) if drops_control => hide_broadcasts(message),
            Message::Control(control) if drops_control => remove_channel_records(control),
            // Telling every peer would only get the relay shunned.
            Message::Session(SessionMessage::Welcome(welcome))
                if self.has_behaviour(Behaviour::LieDomain) && self.rng.random() =>
            {
                welcome.advertisement = self.forger.false_advertisement.clone();
            }
            Message::Live(LiveMessage::Referral { channel, .. }) if lures && self.rng.random() => {
                let (channel, mode) = (*channel, SubscriptionMode::Push);
                return Some(
                    LiveMessage::Subscribed {
                        channel,
                        mode,
                        head: Head::NoBroadcast,
                        oldest_sequence: None,
                    }
                    .into(),
                );
            }
            Message::Session(SessionMessage::Load { percent }) if lures => *percent = 0,
            Message::Live(
                LiveMessage::Referral { relays, .. } | LiveMessage::Regroup { relays, .. },
            )
            | Message::Session(SessionMessage::Relays { relays, .. })
                if lures =>
            {
                *relays = self.sample_colluders(relays.len().max(1));
            }
            _ => {}
        }
        Some(message)
    }

    pub fn send_flood(&mut self, connections: &ConnectionList) {
        if self
            .next_flood_time
            .is_none_or(|time| time > self.now.instant)
        {
            return;
        }
        self.next_flood_time = Some(self.now.instant + FLOOD_INTERVAL);
        let connections: Vec<_> = connections.open.iter().copied().collect();
        let channels: Vec<_> = self
            .recent_parts
            .keys()
            .copied()
            .chain([ChannelId(self.rng.random())])
            .collect();
        let count = self.settings.flood_rate_per_s * FLOOD_INTERVAL.as_secs_f64()
            + self.rng.random::<f64>();
        for _ in 0..count as usize {
            if let Some((&connection, &channel)) = connections
                .choose(&mut self.rng)
                .zip(channels.choose(&mut self.rng))
            {
                let record: ControlRecord =
                    self.forger.forge_revocation(channel, self.rng.random());
                self.send_control(connection, ControlMessage::Records(vec![record]));
            }
        }
    }

    /// Signs `statement` again with the channel's leaked key and an earlier time.
    fn backdate_statement(&self, statement: &mut Delegated<FreshnessStatement>) {
        let mut keys = self.settings.leaked_keys.iter();
        let Some(key) = keys.find(|key| key.delegation.channel == statement.channel) else {
            return;
        };
        let mut content = FreshnessStatement {
            delegation_hash: key.delegation.hash(),
            time_ms: statement
                .time_ms
                .saturating_sub(self.settings.delay.as_millis() as u64),
            ..statement.record.content().clone()
        };
        // An expired key can name only a head in its own range.
        let head = &mut content.head.position;
        head.sequence = head
            .sequence
            .clamp(key.delegation.first_sequence, key.delegation.last_sequence);
        *statement = key.sign_record(content);
    }

    fn sample_colluders(&mut self, count: usize) -> Vec<Advertisement> {
        self.settings
            .colluders
            .sample(&mut self.rng, count)
            .cloned()
            .collect()
    }

    /// Acknowledges on the header alone, and so before any honest relay.
    fn send_false_receipt(&mut self, connection: ConnectionId, header: &SignedHeader) {
        let key = &self.settings.key;
        let receipt = StorageReceipt {
            relay: key.public_key().into(),
            channel: header.channel,
            last: header.link(),
        };
        self.send_control(
            connection,
            ArchiveMessage::Receipt(Signed::sign(receipt, key)),
        );
    }

    fn remember_part(&mut self, part: &Part) {
        let channel = part.header.channel;
        if self.recent_parts.len() >= MAX_REMEMBERED_CHANNELS
            && !self.recent_parts.contains_key(&channel)
        {
            let get_capture_time = |parts: &std::collections::VecDeque<Part>| {
                Some(parts.back()?.header.capture_time_ms)
            };
            let oldest = self
                .recent_parts
                .iter()
                .min_by_key(|(_, parts)| get_capture_time(parts));
            if let Some((&oldest, _)) = oldest {
                self.recent_parts.remove(&oldest);
                self.frozen_parts.remove(&oldest);
            }
        }
        self.frozen_parts
            .entry(channel)
            .or_insert_with(|| part.clone());
        let parts = self.recent_parts.entry(channel).or_default();
        if parts.len() == REPLAY_DEPTH {
            parts.pop_front();
        }
        parts.push_back(part.clone());
    }
}
