//! The behaviours that are drawn for each answer or push, independently per recipient.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{MAX_RENDITION_COUNT, PartFlags, Payload, RenditionSet, SignedHeader};
use gust_wire::{
    Command, ConnectionId, ControlMessage, Head, Instant, LiveMessage, Message, Priority,
};
use rand::prelude::*;

use super::attack::Attack;
use super::forgery::{alter_header, alter_part, resize_part};
use super::malformed::mark_part;
use crate::Behaviour;
use crate::inspect::{get_header, get_header_mut, get_part, get_part_mut};

/// A reordered part follows the next one of the default length.
const REORDER_DELAY: Duration = Duration::from_millis(300);
/// Ten times the default part length.
const DRIP_INTERVAL: Duration = Duration::from_secs(2);
/// The rate of a throttled connection: 1 Mbit/s.
const THROTTLE_BYTES_PER_SECOND: u32 = 125_000;
/// Parts that would drip later than this are dropped, to bound memory.
const MAX_DRIP_BACKLOG: Duration = Duration::from_secs(30);

impl Attack {
    pub fn tamper_with_command(&mut self, command: Command) {
        match command {
            Command::Send {
                connection,
                message,
                priority,
            } => self.tamper_with_send(&[connection], message, priority),
            Command::Broadcast {
                connections,
                message,
                priority,
            } => self.tamper_with_send(&connections, message, priority),
            other => self.commands.push_back(other),
        }
    }

    fn tamper_with_send(
        &mut self,
        connections: &[ConnectionId],
        message: Message,
        priority: Priority,
    ) {
        let Some(message) = self.apply_standing_behaviours(message) else {
            return;
        };
        // A pinned viewer could otherwise avoid the delay by reading other holders through this relay.
        let is_delayed_proxy_part = self.drawn_behaviours == [Behaviour::Delay]
            && matches!(&message, Message::Archive(gust_wire::ArchiveMessage::Proxied { message, .. })
                if matches!(**message, gust_wire::FetchMessage::Data { .. }));
        let is_eligible = get_header(&message).is_some()
            || is_delayed_proxy_part
            || matches!(message, Message::Live(LiveMessage::Freshness { .. }));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &connection in connections {
            let behaviour = (is_eligible && self.rng.random_bool(self.settings.share))
                .then(|| self.drawn_behaviours.choose(&mut self.rng).copied())
                .flatten();
            if let Some(time) = self.choose_release_time(behaviour, connection, &message) {
                groups
                    .entry((behaviour, time))
                    .or_default()
                    .push(connection);
            }
        }
        for ((behaviour, time), connections) in groups {
            let mut message = message.clone();
            if let Some((behaviour, header)) = behaviour.zip(get_header(&message).cloned()) {
                self.corrupt_message(behaviour, &mut message, &header);
            }
            let command = Command::Broadcast {
                connections: connections.into(),
                message,
                priority,
            };
            if time > self.now.instant {
                self.delayed_commands.entry(time).or_default().push(command);
            } else {
                self.commands.push_back(command);
            }
        }
    }

    /// Returns `None` if the message is withheld.
    fn choose_release_time(
        &mut self,
        behaviour: Option<Behaviour>,
        connection: ConnectionId,
        message: &Message,
    ) -> Option<Instant> {
        let now = self.now.instant;
        let is_acceptance = matches!(
            message,
            Message::Live(LiveMessage::Subscribed { .. }) | Message::Ingest(_)
        );
        match behaviour.filter(|_| !is_acceptance) {
            Some(Behaviour::Withhold) => None,
            Some(Behaviour::Reorder) => Some(now + REORDER_DELAY * self.rng.random_range(0..=2)),
            Some(Behaviour::Delay) => Some(now + self.settings.delay),
            Some(slow @ (Behaviour::Drip | Behaviour::Throttle))
                if let Some(part) = get_part(message) =>
            {
                let interval = match slow {
                    Behaviour::Drip => DRIP_INTERVAL,
                    _ => Duration::from_secs(part.payload.len() as u64) / THROTTLE_BYTES_PER_SECOND,
                };
                let time = self.drip_times.entry(connection).or_insert(now);
                (*time < now + MAX_DRIP_BACKLOG).then(|| {
                    *time = now.max(*time) + interval;
                    *time
                })
            }
            _ => Some(now),
        }
    }

    fn corrupt_message(
        &mut self,
        behaviour: Behaviour,
        message: &mut Message,
        header: &SignedHeader,
    ) -> Option<()> {
        let channel = header.channel;
        let substitute = match behaviour {
            Behaviour::Forge => self.forger.forge_part(&mut self.rng, header, header.flags),
            Behaviour::Replay => self.recent_parts.get(&channel)?.front()?.clone(),
            Behaviour::StaleHead => self.frozen_parts.get(&channel)?.clone(),
            Behaviour::CrossStream => {
                let others = self
                    .recent_parts
                    .iter()
                    .filter(|(other, _)| **other != channel);
                others.choose(&mut self.rng)?.1.back()?.clone()
            }
            Behaviour::ForgeControl
                if get_part(message).is_some() && self.rng.random_ratio(1, 3) =>
            {
                let flags = PartFlags {
                    is_last: true,
                    is_end: true,
                    ..header.flags
                };
                self.forger.forge_part(&mut self.rng, header, flags)
            }
            Behaviour::ForgeControl => {
                let record = match self.rng.random() {
                    true => self.forger.forge_revocation(channel, header.serial() + 1),
                    false => self.forger.forge_proof(&mut self.rng, header),
                };
                *message = ControlMessage::Records(vec![record]).into();
                return Some(());
            }
            Behaviour::Alter | Behaviour::Malformed => {
                match get_part_mut(message) {
                    Some(part) if behaviour == Behaviour::Alter => alter_part(&mut self.rng, part),
                    Some(part) if self.rng.random() => mark_part(&mut self.rng, part),
                    Some(part) => resize_part(&mut self.rng, part),
                    None => alter_header(get_header_mut(message)?),
                }
                return Some(());
            }
            Behaviour::ForceLowQuality | Behaviour::SwapRenditions => {
                let part = get_part_mut(message)?;
                let lowest = (0..MAX_RENDITION_COUNT).rfind(|&index| {
                    part.header.measure_payload(RenditionSet::from_index(index)) > 1
                })?;
                if behaviour == Behaviour::SwapRenditions {
                    // The bytes stay, under the name of other renditions.
                    let mut bytes = part.payload.to_vec();
                    *bytes.first_mut()? ^= 0b11 << self.rng.random_range(0..lowest.clamp(1, 6));
                    part.payload = Payload::new(bytes);
                } else if let Some(lowered) =
                    part.select_renditions(RenditionSet::from_index(lowest))
                {
                    *part = lowered;
                } else {
                    let first_index = lowest as u8;
                    *message = LiveMessage::LimitRenditions {
                        channel,
                        first_index,
                    }
                    .into();
                }
                return Some(());
            }
            // A current head would reveal the delay.
            Behaviour::Delay => {
                if let Message::Live(LiveMessage::Subscribed { head, .. }) = message {
                    *head = Head::NoBroadcast;
                }
                return Some(());
            }
            _ => return None,
        };
        match get_part_mut(message) {
            Some(part) => *part = substitute,
            None => *get_header_mut(message)? = substitute.header,
        }
        Some(())
    }
}
