//! Runs a client [`Node`] on tokio sockets.

mod link;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use gust_wire::{Command, ConnectionId, Contact, Input, Instant, Node, Now, Priority};
use tokio::time::{Sleep, sleep};

use crate::resolver::SYSTEM_RESOLVER;
use crate::virtual_host::{VirtualHost, VirtualPort, get_current_host};
use crate::{ByteStream, Clock, Dialer, SystemClock};
use crate::{OutgoingFrame, PushOutcome, TransportError, socket};
use link::Link;

/// The environment of a [`Driver`].
#[derive(Clone)]
pub struct DriverOptions {
    /// The time passed to the node.
    pub clock: Arc<dyn Clock>,
    /// Opens connections.
    pub dialer: Dialer<Box<dyn ByteStream>>,
}

impl Default for DriverOptions {
    fn default() -> Self {
        let dial = async |address| Ok(Box::new(socket::connect_stream(address).await?) as _);
        Self {
            clock: Arc::new(SystemClock),
            dialer: Arc::new(move |address| Box::pin(dial(address))),
        }
    }
}

/// Executes a node's commands, and feeds it messages and timeouts.
///
/// A driver spawns no task and owns no idle buffer, so one process can run thousands. In return
/// its connections make progress only while [`Driver::step`] is being awaited:
///
/// ```no_run
/// # async fn run(node: impl gust_wire::Node) {
/// let mut driver = gust_transport::Driver::new(node, Default::default());
/// loop {
///     driver.step().await;
///     let node = driver.node_mut(); // Collect the node's output here.
/// }
/// # }
/// ```
pub struct Driver<N> {
    node: N,
    clock: Arc<dyn Clock>,
    dialer: Dialer<Box<dyn ByteStream>>,
    has_priority: bool,
    /// A relay has refused a dial. Only then do dials name the node's channel, which the path can see.
    was_refused: bool,
    /// A client holds about ten connections, so a linear search is the fastest lookup.
    links: Vec<Link>,
    /// The node's deadline, and the timer set for it.
    timer: Option<(Instant, Pin<Box<Sleep>>)>,
    last_failure: Option<ConnectionFailure>,
    /// Replaces `links` and `timer` on a virtual host.
    virtual_port: Option<VirtualPort>,
}

/// Why a connection that the node had not closed ended.
#[derive(Debug, thiserror::Error)]
#[error("{}: {error}", address.escape_debug())]
pub struct ConnectionFailure {
    /// The dialled address.
    pub address: String,
    /// The cause.
    pub error: TransportError,
}

impl<N: Node> Driver<N> {
    /// Wraps `node`. No I/O happens before the first [`Self::step`].
    pub fn new(node: N, options: DriverOptions) -> Self {
        Self {
            node,
            clock: options.clock,
            dialer: options.dialer,
            has_priority: false,
            was_refused: false,
            links: Vec::new(),
            timer: None,
            last_failure: None,
            virtual_port: get_current_host().map(|host| VirtualPort(host.open_port())),
        }
    }

    /// Asks overloaded relays to serve this driver's connections ahead of a crowd of viewers.
    /// It is meant for publishing and for submitting control records.
    pub fn with_priority(self) -> Self {
        Self {
            has_priority: true,
            ..self
        }
    }

    /// The node.
    pub fn node(&self) -> &N {
        &self.node
    }

    /// The node. Commands that result from changing it are executed by the next [`Self::step`].
    pub fn node_mut(&mut self) -> &mut N {
        &mut self.node
    }

    /// Reads the driver's clock.
    pub fn now(&self) -> Now {
        self.clock.now()
    }

    /// The latest connection failure, for explaining an unreachable network to the user.
    pub fn last_failure(&self) -> Option<&ConnectionFailure> {
        self.last_failure.as_ref()
    }

    /// Performs I/O until the node has handled at least one input or timeout.
    ///
    /// Cancel-safe: dropping the future loses nothing.
    pub async fn step(&mut self) {
        // A node whose timeout is always due must not monopolize the runtime.
        tokio::task::coop::cooperative(poll_fn(|context| self.poll_step(context))).await;
    }

    /// Delivers everything that the node has sent, for at most 5 s, and closes all connections.
    /// Dropping the driver instead may discard queued messages.
    pub async fn close(mut self) -> N {
        if let Some((host, port)) = self.get_virtual_port() {
            self.execute_virtual_commands(&*host, port);
        }
        self.execute_commands();
        self.links.retain_mut(Link::begin_close);
        poll_fn(|context| {
            self.links.retain_mut(|link| {
                link.write_frames(context)
                    .and_then(|()| link.read_messages(context, &mut Vec::new()))
                    .is_ok()
            });
            if self.links.is_empty() {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        })
        .await;
        self.node
    }

    fn poll_step(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some((host, port)) = self.get_virtual_port() {
            return self.poll_virtual_step(&*host, port);
        }
        let mut has_progress = self.execute_commands();
        has_progress |= self.read_links(context);
        has_progress |= self.repeat_refused_dials();
        has_progress |= self.poll_timer(context);
        has_progress |= self.execute_commands();
        for link in &mut self.links {
            if link.error.is_none() {
                link.error = link.write_frames(context).err();
            }
        }
        has_progress |= self.remove_failed_links();
        if has_progress {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    /// Reads each link once. Returns whether the node received an input, as do the next three.
    fn read_links(&mut self, context: &mut Context<'_>) -> bool {
        let mut has_progress = false;
        let mut messages = Vec::new();
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            if link.error.is_some() {
                continue;
            }
            let (connection, was_established) = (link.id, link.connection.is_established());
            let was_dialling = link.is_dialling();
            link.error = link.read_messages(context, &mut messages).err();
            if was_dialling && !link.is_dialling() {
                self.node.handle_reachable(self.clock.now(), connection);
            }
            let connected =
                (!was_established && link.connection.is_established()).then(|| Input::Connected {
                    connection,
                    peer: link.connection.peer(),
                });
            let byte_count = std::mem::take(&mut link.received_bytes);
            if byte_count > 0 && messages.is_empty() {
                (self.node).handle_partial_frame(self.clock.now(), connection, byte_count);
            }
            // No client has a use for a message of a later version, or a rate limit to charge.
            messages.retain(|message| !matches!(message, gust_wire::Message::Unknown));
            let received = messages.drain(..).map(|message| Input::Message {
                connection,
                message,
            });
            for input in connected.into_iter().chain(received) {
                if self.links[index].connection.is_closing() {
                    break;
                }
                self.node.handle_input(self.clock.now(), input);
                self.execute_commands();
                has_progress = true;
            }
        }
        has_progress
    }

    fn poll_timer(&mut self, context: &mut Context<'_>) -> bool {
        let Some(deadline) = self.node.poll_timeout() else {
            return false;
        };
        loop {
            let now = self.clock.now();
            if deadline <= now.instant {
                self.node.handle_timeout(now);
                return true;
            }
            self.timer
                .take_if(|(armed_deadline, _)| *armed_deadline != deadline);
            let remaining = deadline - now.instant;
            let (_, timer) = self
                .timer
                .get_or_insert_with(|| (deadline, Box::pin(sleep(remaining))));
            if timer.as_mut().poll(context).is_pending() {
                return false;
            }
            self.timer = None;
        }
    }

    fn dial_link(&self, id: ConnectionId, contact: &Contact) -> Result<Link, TransportError> {
        let channel = self.node.get_refusal_channel().filter(|_| self.was_refused);
        Link::dial(id, contact, &self.dialer, self.has_priority, channel)
    }

    /// Repeats once, unknown to the node, each refused dial that did not ask for the records of its channel.
    fn repeat_refused_dials(&mut self) -> bool {
        let mut has_progress = false;
        for index in 0..self.links.len() {
            let link = &self.links[index];
            if matches!(link.error, Some(TransportError::Busy { .. }))
                && !link.has_record_request
                && !link.connection.is_closing()
                && self.node.get_refusal_channel().is_some()
            {
                self.was_refused = true;
                if let Ok(new) = self.dial_link(link.id, &link.contact) {
                    let refused = std::mem::replace(&mut self.links[index], new);
                    (self.links[index].connection).adopt_queue(*refused.connection);
                    has_progress = true;
                }
            }
        }
        has_progress
    }

    fn remove_failed_links(&mut self) -> bool {
        let mut has_progress = false;
        for link in self.links.extract_if(.., |link| link.error.is_some()) {
            if let Some(error) = link.error.filter(|_| !link.connection.is_closing()) {
                error.log_closure(&link.contact.address);
                if let TransportError::Busy { records, .. } = &error {
                    self.node.handle_refusal_records(self.clock.now(), records);
                }
                let reason = error.to_close_reason(link.connection.is_established());
                self.last_failure = Some(ConnectionFailure {
                    address: link.contact.address.to_string(),
                    error,
                });
                self.node.handle_input(
                    self.clock.now(),
                    Input::Closed {
                        connection: link.id,
                        reason,
                    },
                );
                has_progress = true;
            }
        }
        has_progress
    }

    /// Only appends to `links`, so the indexes in [`Self::read_links`] stay valid.
    fn execute_commands(&mut self) -> bool {
        let mut has_progress = false;
        while let Some(command) = self.node.poll_command() {
            let mut inputs = Vec::new();
            match command {
                Command::Connect {
                    connection,
                    contact,
                } => match self.dial_link(connection, &contact) {
                    Ok(link) => self.links.push(link),
                    Err(error) => {
                        error.log_closure(&contact.address);
                        inputs.push(Input::Closed {
                            connection,
                            reason: error.to_close_reason(false),
                        });
                    }
                },
                Command::Send {
                    connection,
                    message,
                    priority,
                } => {
                    inputs.extend(self.queue_frame(
                        connection,
                        OutgoingFrame::defer(message),
                        priority,
                    ));
                }
                Command::Broadcast {
                    connections,
                    message,
                    priority,
                } => {
                    let frame = OutgoingFrame::encode(&message);
                    inputs.extend(
                        connections
                            .iter()
                            .filter_map(|&id| self.queue_frame(id, frame.clone(), priority)),
                    );
                }
                Command::Close { connection } => {
                    if let Some(link) = self.find_link(connection)
                        && !link.begin_close()
                    {
                        link.error = Some(io::Error::from(io::ErrorKind::ConnectionAborted).into());
                        if SYSTEM_RESOLVER.is_resolving(&link.contact.address) {
                            self.last_failure = Some(ConnectionFailure {
                                address: link.contact.address.to_string(),
                                error: TransportError::UnresolvedName,
                            });
                        }
                    }
                }
            }
            for input in inputs {
                self.node.handle_input(self.clock.now(), input);
                has_progress = true;
            }
        }
        has_progress
    }

    /// Returns the input that reports an overflow, if there was one.
    fn queue_frame(
        &mut self,
        connection: ConnectionId,
        frame: OutgoingFrame,
        priority: Priority,
    ) -> Option<Input> {
        let link = self.find_link(connection)?;
        match link.connection.push_frame(frame, priority) {
            Ok(PushOutcome::Overflowed) => return Some(Input::Overflowed { connection }),
            Ok(PushOutcome::Queued) => {}
            Err(error) => link.error = Some(error),
        }
        None
    }

    fn get_virtual_port(&self) -> Option<(Rc<dyn VirtualHost>, u64)> {
        let port = self.virtual_port.as_ref()?.0;
        Some((get_current_host()?, port))
    }

    fn poll_virtual_step(&mut self, host: &dyn VirtualHost, port: u64) -> Poll<()> {
        let mut result = Poll::Pending;
        self.execute_virtual_commands(host, port);
        while let Some(input) = host.poll_input(port) {
            if let Input::Closed { reason, .. } = input {
                self.last_failure = Some(ConnectionFailure {
                    address: "a virtual host".into(),
                    error: io::Error::other(reason).into(),
                });
            }
            self.node.handle_input(self.clock.now(), input);
            self.execute_virtual_commands(host, port);
            result = Poll::Ready(());
        }
        let now = self.clock.now();
        match self.node.poll_timeout() {
            Some(deadline) if deadline <= now.instant => {
                self.node.handle_timeout(now);
                self.execute_virtual_commands(host, port);
                result = Poll::Ready(());
            }
            Some(deadline) => host.set_timer(deadline),
            None => {}
        }
        result
    }

    fn execute_virtual_commands(&mut self, host: &dyn VirtualHost, port: u64) {
        while let Some(command) = self.node.poll_command() {
            host.execute_command(port, command);
        }
    }

    fn find_link(&mut self, id: ConnectionId) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.id == id)
    }
}
