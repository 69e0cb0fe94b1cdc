//! The thread that owns the node: accepts connections, feeds it inputs and routes its commands.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use gust_log::{RelayId, SecretKey};
use gust_wire::{
    Command, ConnectionId, Contact, ControlMessage, Input, LiveMessage, Message, Now, Priority,
};
use mio::Waker;
use mio::net::TcpStream;
use rustc_hash::{FxHashMap, FxHashSet};
use rustls::ClientConfig;
use tokio_util::task::AbortOnDropHandle;

use super::acceptor::{Acceptor, Incoming};
use super::address_limit::AddressLimiter;
use super::excess::{ExcessConnections, MAX_EXCESS_CONNECTION_COUNT};
use super::pool::{WorkerIndex, WorkerPool};
use super::record_readers::RecordReaders;
use super::stream::Stream;
use super::webtransport::send_probe;
use super::worker::{POLL_INTERVAL, TIME_SLICE, WAKER_TOKEN, Worker, WorkerCommand, WorkerEvent};
use super::{
    Listener, ServedNode, ServerHandle, ServerLimits, ServerLoad, ServerOptions, TransportMetrics,
};
use crate::schedule::{CpuClass, InputQueue, QueuedInput};
use gust_transport::{Connection, OutgoingFrame, TransportError, tls};

/// Shortest interval between samples of the CPU load.
const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// What other threads ask of the main loop.
pub(super) enum Request<N> {
    Task(Task<N>),
    Dialled(ConnectionId, io::Result<std::net::TcpStream>),
    SetLimits(ServerLimits),
    Close,
    Abort,
}

type Task<N> = Box<dyn FnOnce(&mut N, Now) + Send>;

pub(super) struct MainLoop<N> {
    node: N,
    options: ServerOptions,
    acceptor: Acceptor,
    accepted_count: u64,
    client_limiter: crate::schedule::ClientLimiter,
    load_sampled_at: Instant,
    routes: FxHashMap<ConnectionId, Route>,
    /// The connections whose IDs the node holds, and for which it expects inputs.
    node_connections: FxHashSet<ConnectionId>,
    /// Each claims priority, or must displace another once its handshake has finished.
    excess_connections: ExcessConnections,
    record_readers: RecordReaders,
    inputs: InputQueue,
    address_limiter: AddressLimiter,
    pool: WorkerPool,
    /// The duration of the turns since no class last had work.
    backlog: Duration,
    client_config: Arc<ClientConfig>,
    runtime: tokio::runtime::Handle,
    handle: ServerHandle<N>,
    requests: mpsc::Receiver<Request<N>>,
    metrics: TransportMetrics,
}

/// The main loop's record of a connection, kept until its worker reports it removed.
struct Route {
    worker: WorkerIndex,
    origin: Origin,
    /// The key that the peer proved, until the node knows it to be a certified relay's.
    uncertified_peer: Option<RelayId>,
}

enum Origin {
    Accepted(IpAddr),
    Dialled {
        address: String,
        _task: AbortOnDropHandle<()>,
    },
}

impl<N: ServedNode> MainLoop<N> {
    pub fn new(
        key: &SecretKey,
        listeners: Vec<Listener>,
        options: ServerOptions,
        metrics: TransportMetrics,
        create_node: impl FnOnce(&ServerHandle<N>) -> N,
    ) -> io::Result<Self> {
        let worker = Worker::new(metrics.clone())?;
        worker.set_limits(options.limits);
        let mut inputs = InputQueue::default();
        inputs.set_byte_limit(options.limits.max_input_bytes);
        let acceptor = Acceptor::new(listeners, worker.registry())?;
        let waker = Arc::new(Waker::new(worker.registry(), WAKER_TOKEN)?);
        let (request_sender, requests) = mpsc::channel();
        let handle = ServerHandle {
            requests: request_sender,
            waker: Arc::clone(&waker),
            metrics: metrics.clone(),
        };
        Ok(Self {
            node: create_node(&handle),
            acceptor,
            accepted_count: 0,
            client_limiter: Default::default(),
            load_sampled_at: Instant::now(),
            routes: FxHashMap::default(),
            node_connections: FxHashSet::default(),
            excess_connections: ExcessConnections::default(),
            record_readers: RecordReaders::new(),
            inputs,
            address_limiter: AddressLimiter::default(),
            pool: WorkerPool::new(worker, waker, &options),
            backlog: Duration::ZERO,
            client_config: tls::build_client_config(Some(key), true),
            runtime: tokio::runtime::Handle::try_current().map_err(io::Error::other)?,
            options,
            handle,
            requests,
            metrics,
        })
    }

    pub fn handle(&self) -> &ServerHandle<N> {
        &self.handle
    }

    pub fn run(mut self) -> io::Result<()> {
        loop {
            self.route_commands();
            self.wait_for_work()?;
            while let Ok(request) = self.requests.try_recv() {
                match request {
                    Request::Task(task) => task(&mut self.node, self.options.clock.now()),
                    Request::Dialled(id, stream) => {
                        self.route_to_worker(
                            id,
                            WorkerCommand::Attach(
                                id,
                                stream.map(TcpStream::from_std).map(Stream::Tcp),
                            ),
                        );
                    }
                    Request::SetLimits(limits) => {
                        self.options.limits = limits;
                        self.pool.local.set_limits(limits);
                        self.inputs.set_byte_limit(limits.max_input_bytes);
                    }
                    Request::Close => return self.close_connections(),
                    Request::Abort => return Ok(()),
                }
            }
            self.route_commands();
            self.report_load();
            self.offload_connections();
            self.run_turns()?;
            let now = self.options.clock.now();
            while let Some(id) = self.record_readers.pop_expired(now.instant) {
                self.route_to_worker(id, WorkerCommand::Close(id));
            }
            if (self.node.poll_timeout()).is_some_and(|deadline| deadline <= now.instant) {
                let start = Instant::now();
                self.node.handle_timeout(now);
                self.pool.local.record_timers(start.elapsed());
            }
        }
    }

    fn wait_for_work(&mut self) -> io::Result<()> {
        self.pool.flush_commands()?;
        let has_input = |class| self.inputs.has_input(class);
        let input_timeout = (CpuClass::ALL.into_iter().any(has_input)).then_some(Duration::ZERO);
        let now = self.options.clock.now().instant;
        let node_timeout = self.node.poll_timeout().map(|deadline| deadline - now);
        let accept_time = self.acceptor.get_accept_time();
        let accept_timeout = accept_time.map(|time| time.saturating_duration_since(Instant::now()));
        let reader_timeout = self.record_readers.get_deadline().map(|time| time - now);
        let timeouts = [input_timeout, node_timeout, accept_timeout, reader_timeout];
        if (self.pool.local).wait_for_work(timeouts.into_iter().flatten().min())? {
            self.acceptor.record_readable(Instant::now());
        }
        self.acceptor.resize_backlogs(Instant::now())
    }

    fn report_load(&mut self) {
        let elapsed = self.load_sampled_at.elapsed();
        if elapsed >= LOAD_SAMPLE_INTERVAL {
            self.load_sampled_at += elapsed;
            let mut share = self.pool.update_cpu_load(elapsed);
            if let Some(listener) = self.acceptor.find_session_listener() {
                share = listener.update_cpu_load(elapsed, share);
                (self.metrics.webtransport_sessions).set(listener.count_sessions());
            }
            self.metrics.cpu_load_percent.set((share * 100.0) as usize);
            (self.metrics.buffered_bytes).set(self.pool.local.get_buffered_bytes());
        }
        let now = self.options.clock.now();
        let timer_delay = now.instant - self.node.poll_timeout().unwrap_or(now.instant);
        let input_delay = timer_delay
            .max(self.inputs.measure_delay(now.instant))
            .max(self.pool.local.measure_read_delay(Instant::now()));
        (self.metrics.input_delay_ms).set(input_delay.as_millis() as usize);
        let load = ServerLoad {
            cpu_percent: self.metrics.cpu_load_percent.get() as u8,
            input_delay,
            uplink_limit: self.pool.local.get_uplink_limit(),
        };
        self.node.handle_load(now, load);
    }

    /// Moves accepted connections to worker threads once this thread has become busy.
    fn offload_connections(&mut self) {
        if self.pool.record_backlog(Instant::now(), self.backlog) {
            for (&id, route) in &mut self.routes {
                if route.worker == WorkerIndex::Local && matches!(route.origin, Origin::Accepted(_))
                {
                    route.worker = self.pool.reassign_connection(id);
                }
            }
        }
    }

    /// Runs turns until no class has work or the sockets must be polled again.
    fn run_turns(&mut self) -> io::Result<()> {
        let mut now = Instant::now();
        let end = now + POLL_INTERVAL;
        loop {
            // Unread input may be of any class, so the longest one is served until reading resumes.
            let overfull_class = self.inputs.find_overfull_class();
            let can_read = overfull_class.is_none();
            self.collect_local_events();
            if can_read {
                let events = self.pool.take_thread_events();
                self.handle_events(events);
            }
            if now >= end {
                break;
            }
            let can_accept = (self.acceptor.get_accept_time()).is_some_and(|time| time <= now);
            let has_work =
                |class| self.inputs.has_input(class) || class == CpuClass::Join && can_accept;
            let Some(class) = self.pool.local.select_class(now, can_read, has_work) else {
                self.backlog = Duration::ZERO;
                break;
            };
            if class == CpuClass::Join {
                self.accept_connections(now);
            }
            // Newcomers' requests wait in their sockets until those already read are answered.
            if can_read && !(class == CpuClass::Join && self.inputs.has_input(class)) {
                self.pool.local.read_connections(class);
                self.collect_local_events();
            }
            for class in overfull_class.into_iter().chain([class]) {
                self.deliver_inputs(class);
            }
            self.pool.flush_commands()?;
            self.pool.local.write_connections(class);
            let start = now;
            now = self.pool.local.finish_turn(class, start);
            // A longer turn has waited for a core or a page, and more threads would not prevent that.
            self.backlog += (now - start).min(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Closes every connection and waits until the workers have removed them all.
    fn close_connections(mut self) -> io::Result<()> {
        self.acceptor = Acceptor::default();
        self.route_commands();
        self.node_connections.clear();
        for (&id, route) in &self.routes {
            (self.pool).dispatch_command(route.worker, WorkerCommand::Close(id));
        }
        self.pool.flush_commands()?;
        while !self.routes.is_empty() {
            self.pool.local.wait_for_work(Some(POLL_INTERVAL))?;
            self.run_turns()?;
        }
        Ok(())
    }

    fn accept_connections(&mut self, start: Instant) {
        while start.elapsed() < TIME_SLICE
            && let Some(mut incoming) = self.acceptor.accept_connection(start)
        {
            match self.admit_connection(&incoming) {
                Ok(id) => self.route_to_worker(id, WorkerCommand::Attach(id, Ok(incoming.stream))),
                Err(reason) => {
                    let records = (incoming.stream.find_record_request())
                        .map(|prefix| self.node.list_refusal_records(&prefix));
                    incoming
                        .stream
                        .send_busy_response(&records.unwrap_or_default());
                    self.record_refusal(incoming.address, reason);
                }
            }
        }
    }

    /// Assigns `incoming` to a worker, or returns the reason for refusing it.
    fn admit_connection(&mut self, incoming: &Incoming) -> Result<ConnectionId, &'static str> {
        // The address of a proxy's client is known only after the handshake.
        let max_count = self.options.limits.max_connections;
        let session_surplus = (incoming.session_count)
            .and_then(|count| count.checked_sub(self.options.limits.max_sessions));
        if session_surplus >= Some(MAX_EXCESS_CONNECTION_COUNT) {
            return Err("max_connections");
        }
        let is_full = self.routes.len() >= max_count || session_surplus.is_some();
        let may_displace_later =
            incoming.address.is_loopback() && self.address_limiter.has_surplus();
        let ordinary_count = self.routes.len() - self.excess_connections.len();
        let limit = self.options.limits.max_connections_per_address;
        let is_address_full = self.address_limiter.is_full(incoming.address, limit);
        let is_excess = is_address_full
            || is_full
                && (may_displace_later
                    || ordinary_count >= max_count.saturating_add(MAX_EXCESS_CONNECTION_COUNT)
                    || !self.displace_connection(incoming.address));
        if is_excess && !(self.excess_connections).has_capacity(Instant::now(), incoming.address) {
            return Err("max_connections");
        }
        let connection = incoming
            .create_connection()
            .map_err(|error| error.as_label())?;
        let id = ConnectionId(2 * self.accepted_count + 1);
        let is_counted = (self.address_limiter).try_acquire(incoming.address, id, limit);
        self.accepted_count += 1;
        let worker = self.pool.assign_connection();
        self.add_route(id, worker, Origin::Accepted(incoming.address), connection);
        if is_excess {
            if let Some(oldest) =
                (self.excess_connections).insert(Instant::now(), incoming.address, id, is_counted)
            {
                self.route_to_worker(oldest, WorkerCommand::Displace(oldest));
            }
            if !may_displace_later {
                self.restrict_connection(id, incoming);
            }
        } else if !self.client_limiter.try_admit(
            self.options.clock.now().instant,
            self.node.get_client_rate(),
            1,
        ) {
            self.restrict_connection(id, incoming);
        }
        Ok(id)
    }

    /// Refuses connection `id` unless it claims priority, or is a browser's that can be sent its records.
    fn restrict_connection(&mut self, id: ConnectionId, incoming: &Incoming) {
        if incoming.is_browser() && self.admit_record_reader(id) {
            return self.record_refusal(incoming.address, "max_connections");
        }
        self.route_to_worker(id, WorkerCommand::RequirePriority(id));
    }

    fn admit_record_reader(&mut self, id: ConnectionId) -> bool {
        (self.record_readers).try_insert(self.options.clock.now().instant, id)
    }

    /// Closes the connection at its first request for a channel, after the records that a subscription brings.
    fn answer_record_reader(&mut self, id: ConnectionId, message: &Message) {
        match message {
            Message::Session(_) => return,
            Message::Live(LiveMessage::Subscribe(subscription)) => {
                let records = self.node.list_refusal_records(&subscription.channel.0);
                let frame = OutgoingFrame::defer(ControlMessage::Records(records).into());
                self.route_to_worker(id, WorkerCommand::Send(id, frame, Priority::Control));
            }
            _ => {}
        }
        self.route_to_worker(id, WorkerCommand::Close(id));
    }

    /// Closes a connection of an address that has more than `address`, and returns whether it did.
    fn displace_connection(&mut self, address: IpAddr) -> bool {
        let is_protected = |id| self.node.is_protected(id);
        let id = self.address_limiter.release_surplus(address, is_protected);
        id.inspect(|&id| self.route_to_worker(id, WorkerCommand::Displace(id)))
            .is_some()
    }

    fn record_refusal(&self, address: IpAddr, reason: &'static str) {
        self.metrics.refused_connections.increment(reason);
        tracing::warn!(%address, reason, "refused a connection");
    }

    fn add_route(
        &mut self,
        id: ConnectionId,
        worker: WorkerIndex,
        origin: Origin,
        connection: Connection,
    ) {
        (self.pool).dispatch_command(worker, WorkerCommand::Add(id, Box::new(connection)));
        let route = Route {
            worker,
            origin,
            uncertified_peer: None,
        };
        self.routes.insert(id, route);
        self.metrics.connections.set(self.routes.len());
    }

    fn collect_local_events(&mut self) {
        let events = self.pool.local.take_events();
        self.handle_events(events);
    }

    fn handle_events(&mut self, events: Vec<(ConnectionId, WorkerEvent)>) {
        for (connection, event) in events {
            let now = self.options.clock.now().instant;
            match event {
                WorkerEvent::Established {
                    peer,
                    forwarded_for,
                    has_priority,
                } => self.establish_route(connection, peer, forwarded_for, has_priority),
                WorkerEvent::Message { message, .. }
                    if self.record_readers.contains(connection) =>
                {
                    self.answer_record_reader(connection, &message)
                }
                WorkerEvent::Refused { mut stream, prefix } => {
                    stream.send_busy_response(&self.node.list_refusal_records(&prefix))
                }
                WorkerEvent::Message {
                    message,
                    is_newcomer,
                } => {
                    self.metrics.received_messages.add(&message, 1);
                    (self.inputs).push_message(now, connection, message, is_newcomer);
                }
                WorkerEvent::Overflowed => {
                    self.metrics.overflows.add(1);
                    self.deliver_input(Input::Overflowed { connection });
                }
                WorkerEvent::Removed {
                    error,
                    was_established,
                } => {
                    self.remove_route(connection, &error);
                    let reason = error.to_close_reason(was_established);
                    self.inputs.push_closure(now, connection, reason);
                }
            }
        }
    }

    /// Runs one time slice of the queued input of `class`.
    fn deliver_inputs(&mut self, class: CpuClass) {
        let mut now = self.options.clock.now().instant;
        let end = now + TIME_SLICE;
        while now < end
            && let Some(queued) = self.inputs.pop(now, class)
        {
            match queued {
                QueuedInput::Expired => self.metrics.expired_messages.add(1),
                QueuedInput::Ready(input) => {
                    let connection = input.connection();
                    self.deliver_input(input);
                    if class == CpuClass::Control {
                        self.promote_if_certified(connection);
                    }
                    now = self.options.clock.now().instant;
                }
            }
        }
    }

    fn deliver_input(&mut self, input: Input) {
        let is_expected = match &input {
            Input::Closed { connection, .. } => self.node_connections.remove(connection),
            input => self.node_connections.contains(&input.connection()),
        };
        if is_expected {
            self.node.handle_input(self.options.clock.now(), input);
            self.route_commands();
        }
    }

    fn promote_if_certified(&mut self, id: ConnectionId) {
        let is_certified = |peer: &mut RelayId| self.node.is_certified_relay(*peer);
        if let Some(route) = self.routes.get_mut(&id)
            && route.uncertified_peer.take_if(is_certified).is_some()
        {
            (self.pool).dispatch_command(route.worker, WorkerCommand::Promote(id));
            if let (Origin::Accepted(_), Some(listener)) =
                (&route.origin, self.acceptor.find_session_listener())
            {
                listener.reachability().record_relay_dial();
            }
        }
    }

    fn establish_route(
        &mut self,
        connection: ConnectionId,
        peer: Option<RelayId>,
        forwarded_for: Option<IpAddr>,
        has_priority: bool,
    ) {
        self.metrics.handshakes.add(1);
        let address = forwarded_for.unwrap_or(Ipv4Addr::LOCALHOST.into());
        if !has_priority
            && !self.record_readers.contains(connection)
            && self.excess_connections.remove(connection)
            && !self.displace_connection(address)
        {
            self.record_refusal(address, "max_connections");
            if forwarded_for.is_none() || !self.admit_record_reader(connection) {
                return self.route_to_worker(connection, WorkerCommand::Displace(connection));
            }
        }
        let Some(route) = self.routes.get_mut(&connection) else {
            return;
        };
        route.uncertified_peer = peer;
        let (mut peer_address, mut refused_address) = (None, None);
        let input = match &mut route.origin {
            Origin::Dialled { .. } => Input::Connected { connection, peer },
            Origin::Accepted(address) => {
                // Only a proxy on this host is trusted to report the client's address.
                if let Some(client_address) = forwarded_for.filter(|_| address.is_loopback()) {
                    let limit = self.options.limits.max_connections_per_address;
                    if (self.address_limiter).try_acquire(client_address, connection, limit) {
                        *address = client_address;
                    } else {
                        refused_address = Some(client_address);
                    }
                }
                peer_address = peer.map(|_| *address);
                Input::Accepted { connection, peer }
            }
        };
        if let Some(address) = refused_address {
            self.record_refusal(address, "max_connections_per_address");
            if !self.admit_record_reader(connection) {
                return self.route_to_worker(connection, WorkerCommand::Close(connection));
            }
        }
        if matches!(input, Input::Accepted { .. }) {
            self.node_connections.insert(connection);
        }
        self.promote_if_certified(connection);
        self.deliver_input(input);
        if let Some(address) = peer_address {
            self.node.record_peer_address(connection, address);
        }
    }

    fn remove_route(&mut self, id: ConnectionId, error: &TransportError) {
        let Some(route) = self.routes.remove(&id) else {
            return;
        };
        self.pool.release_connection(route.worker);
        self.metrics.connections.set(self.routes.len());
        self.metrics.closed_connections.increment(error.as_label());
        match route.origin {
            Origin::Accepted(address) => {
                self.address_limiter.release(address, id);
                if !self.excess_connections.remove(id)
                    && self.routes.len() - self.excess_connections.len()
                        < self.options.limits.max_connections
                {
                    self.excess_connections.promote_oldest(Instant::now());
                }
                if matches!(error, TransportError::ConnectionLimit) {
                    self.record_refusal(address, error.as_label());
                }
                error.log_closure(&address);
            }
            Origin::Dialled { address, .. } => error.log_closure(&address),
        }
    }

    fn route_commands(&mut self) {
        while let Some(command) = self.node.poll_command() {
            match command {
                Command::Connect {
                    connection,
                    contact,
                } => self.dial_relay(connection, contact),
                Command::Send {
                    connection,
                    message,
                    priority,
                } => {
                    self.metrics.sent_messages.add(&message, 1);
                    let frame = OutgoingFrame::defer(message);
                    self.route_to_worker(
                        connection,
                        WorkerCommand::Send(connection, frame, priority),
                    );
                }
                Command::Broadcast {
                    connections,
                    message,
                    priority,
                } => {
                    self.metrics.sent_messages.add(&message, connections.len());
                    let bytes = (self.options.broadcast_encoder)(&message);
                    let total_bytes = self.pool.local.clone_broadcast_total();
                    let frame = OutgoingFrame::from_encoding(&message, bytes, Some(total_bytes));
                    let find_worker = |&id| Some((id, self.routes.get(&id)?.worker));
                    self.pool.dispatch_broadcast(
                        connections.iter().filter_map(find_worker),
                        &frame,
                        priority,
                    );
                }
                Command::Close { connection } => {
                    self.node_connections.remove(&connection);
                    self.route_to_worker(connection, WorkerCommand::Close(connection));
                }
            }
        }
    }

    fn route_to_worker(&mut self, id: ConnectionId, command: WorkerCommand) {
        if let Some(route) = self.routes.get(&id) {
            self.pool.dispatch_command(route.worker, command);
        }
    }

    /// Outgoing connections stay on this thread: parts from upstream reach the node without a hop.
    fn dial_relay(&mut self, id: ConnectionId, contact: Contact) {
        let address = contact.address.to_string();
        let connection = match Connection::connect(Arc::clone(&self.client_config), contact.id) {
            Ok(connection) => connection,
            Err(error) => {
                error.log_closure(&address);
                return self.node.handle_input(
                    self.options.clock.now(),
                    Input::Closed {
                        connection: id,
                        reason: error.to_close_reason(false),
                    },
                );
            }
        };
        let (handle, dial) = (self.handle.clone(), (self.options.dialer)(address.clone()));
        let task = self.runtime.spawn(async move {
            let stream = dial.await.and_then(|stream| stream.into_std());
            if let Ok(stream) = &stream {
                // The other relay tolerates lost probes.
                let _ = stream.peer_addr().and_then(send_probe);
            }
            handle.send_request(Request::Dialled(id, stream));
        });
        let origin = Origin::Dialled {
            address,
            _task: AbortOnDropHandle::new(task),
        };
        let worker = self.pool.assign_locally();
        self.node_connections.insert(id);
        self.add_route(id, worker, origin, connection);
    }
}
