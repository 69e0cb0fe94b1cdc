//! A trial: the archive's links to a relay share one connection, which with `GUST_SHARE=all` is the live link.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use gust_log::RelayId;
use gust_wire::{CloseReason, Command, ConnectionId, Input, Message, SessionMessage};

use super::Relay;

static MODE: LazyLock<String> = LazyLock::new(|| std::env::var("GUST_SHARE").unwrap_or_default());

#[derive(Debug, Default)]
pub(super) struct Sharing {
    by_relay: BTreeMap<RelayId, ConnectionId>,
    /// Each shared connection, with whether it is established and its replica and shard links.
    shared: BTreeMap<ConnectionId, (RelayId, bool, [Option<ConnectionId>; 2])>,
    by_link: BTreeMap<ConnectionId, ConnectionId>,
    dial_count: u64,
}

impl Relay {
    /// Returns `command` with the shared connection in place of an archive link.
    pub(super) fn map_command(&mut self, mut command: Command) -> Option<Command> {
        let (sharing, context) = (&mut self.sharing, &mut self.context);
        match &mut command {
            Command::Connect {
                connection,
                contact,
            } if !MODE.is_empty() => {
                let link = *connection;
                let Some((index, id)) = context.archive.classify_link(link).zip(contact.id) else {
                    return Some(command);
                };
                let (mut is_dialled, mut is_established) = (false, false);
                let shared = match context.control.records().roster().get(id).cloned() {
                    Some(relay) if *MODE == "all" => {
                        let shared = context.open_link(&relay);
                        is_established = context.links.round_trip(shared).is_some();
                        shared
                    }
                    _ => *sharing.by_relay.entry(id).or_insert_with(|| {
                        (is_dialled, sharing.dial_count) = (true, sharing.dial_count + 1);
                        ConnectionId((1 << 40) + 2 * sharing.dial_count)
                    }),
                };
                let entry = sharing
                    .shared
                    .entry(shared)
                    .or_insert((id, is_established, [None; 2]));
                entry.2[index] = Some(link);
                sharing.by_link.insert(link, shared);
                if entry.1 {
                    let input = Input::Connected {
                        connection: link,
                        peer: Some(id),
                    };
                    context.silent_relays.record_input(
                        context.now.instant,
                        context.budgets.health(),
                        &input,
                    );
                }
                *connection = shared;
                return is_dialled.then_some(command);
            }
            Command::Send {
                connection,
                message,
                ..
            } => {
                if let Some(&shared) = sharing.by_link.get(connection) {
                    if matches!(message, Message::Session(SessionMessage::Hello(_)))
                        && context.links.contains(shared)
                    {
                        return None;
                    }
                    *connection = shared;
                } else if !MODE.is_empty() && context.archive.classify_link(*connection).is_some() {
                    return None;
                }
            }
            Command::Close { connection } => match sharing.by_link.remove(connection) {
                Some(shared) => {
                    let (id, _, links) = sharing.shared.get_mut(&shared)?;
                    *links = links.map(|link| link.filter(|link| link != connection));
                    if *links != [None; 2] || sharing.by_relay.remove(id).is_none() {
                        return None;
                    }
                    sharing.shared.remove(&shared);
                    *connection = shared;
                }
                None => self.close_shared(*connection, CloseReason::Disconnected),
            },
            _ => {}
        }
        Some(command)
    }

    /// Returns `input` with the archive link in place of the shared connection.
    pub(super) fn map_input(&mut self, mut input: Input) -> Input {
        let (shared, context) = (input.connection(), &mut self.context);
        let Some((id, is_established, links)) = self.sharing.shared.get_mut(&shared) else {
            return input;
        };
        *is_established = true;
        match &mut input {
            Input::Closed { reason, .. } => self.close_shared(shared, *reason),
            Input::Message {
                connection,
                message: Message::Archive(_),
            } => *connection = links[0].unwrap_or(shared),
            Input::Message {
                connection,
                message: Message::Shard(_),
            } => *connection = links[1].unwrap_or(shared),
            _ => {
                for &connection in links.iter().flatten() {
                    let input = Input::Connected {
                        connection,
                        peer: Some(*id),
                    };
                    context.silent_relays.record_input(
                        context.now.instant,
                        context.budgets.health(),
                        &input,
                    );
                }
            }
        }
        input
    }

    pub(super) fn keep_shared_open(&mut self) {
        let now = self.context.now.instant;
        for &shared in self.sharing.by_link.values() {
            self.context.links.keep_open(now, shared);
        }
        if self.context.now.unix_ms % 10_000 < 250 {
            eprintln!("connections {}", self.sessions.relay_connections().count());
        }
    }

    fn close_shared(&mut self, shared: ConnectionId, reason: CloseReason) {
        let Some((id, _, links)) = self.sharing.shared.remove(&shared) else {
            return;
        };
        self.sharing.by_relay.remove(&id);
        for connection in links.into_iter().flatten() {
            self.sharing.by_link.remove(&connection);
            gust_wire::Node::handle_input(
                self,
                self.context.now,
                Input::Closed { connection, reason },
            );
        }
    }
}
