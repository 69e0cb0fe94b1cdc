//! The further connections over which a pinned viewer spreads the holders behind its relay.
//!
//! A relay shares its uplink equally among connections, and sends each one's segments in order. On
//! a single connection, a pinned viewer would get a fifth of the rate of one that dials five
//! holders, and a hedged request would queue behind the downloads that it should overtake.

use gust_wire::{ArchiveMessage, CloseReason, ConnectionId, Contact, Input, Message, Outbox};

use super::holder::Holder;

#[derive(Debug, Default)]
pub(super) struct ProxyConnections {
    /// The connection to the relay beside which `extra` were opened.
    primary: Option<ConnectionId>,
    extra: Vec<ConnectionId>,
}

impl ProxyConnections {
    /// If the `primary` connection has changed, replaces the others so that there are
    /// `connection_count` in all, and returns true.
    pub fn set_primary(
        &mut self,
        outbox: &mut Outbox,
        primary: Option<(ConnectionId, &Contact)>,
        connection_count: usize,
    ) -> bool {
        let (connection, contact) = primary.unzip();
        if std::mem::replace(&mut self.primary, connection) == connection {
            return false;
        }
        self.extra.drain(..).for_each(|extra| outbox.close(extra));
        if let Some(contact) = contact {
            self.extra
                .extend((1..connection_count).map(|_| outbox.connect(contact.clone())));
        }
        true
    }

    /// Returns whether `connection` was one of the further connections. It is not replaced, since
    /// the relay may be at a limit.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> bool {
        self.extra
            .extract_if(.., |open| *open == connection)
            .count()
            > 0
    }

    /// Returns the connection for the holder at `holder_index`, or `None` for the primary one.
    pub fn choose_connection(&self, holder_index: usize) -> Option<ConnectionId> {
        let index = (holder_index % (self.extra.len() + 1)).checked_sub(1)?;
        Some(self.extra[index])
    }
}

/// Returns the index of the holder that `input` concerns, and unwraps what a proxy forwarded.
pub(super) fn route_input(holders: &[Holder], input: Input) -> Option<(usize, Input)> {
    let (connection, mut holders) = (input.connection(), holders.iter());
    let (relay, input) = match input {
        Input::Message {
            message: Message::Archive(ArchiveMessage::Proxied { relay, message }),
            ..
        } => {
            let message = Message::Archive((*message).into());
            (
                relay,
                Input::Message {
                    connection,
                    message,
                },
            )
        }
        Input::Message {
            message: Message::Archive(ArchiveMessage::ProxyFailed { relay }),
            ..
        } => {
            let reason = CloseReason::Disconnected;
            (relay, Input::Closed { connection, reason })
        }
        input => {
            return Some((
                holders.position(|holder| holder.connection == Some(connection))?,
                input,
            ));
        }
    };
    let index = holders.position(|holder| {
        holder.proxy == Some(connection) && holder.contact.id == Some(relay) && holder.is_usable()
    })?;
    Some((index, input))
}
