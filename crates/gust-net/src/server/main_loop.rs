//! The thread that owns the node: accepts connections, feeds it inputs and routes its commands.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use gust_log::{RelayId, SecretKey};
use gust_wire::{Command, ConnectionId, Contact, Input, Node, Now};
use mio::net::TcpStream;
use mio::{Interest, Waker};
use rustc_hash::FxHashMap;
use rustls::ClientConfig;
use tokio_util::task::AbortOnDropHandle;

use super::address_limit::AddressLimiter;
use super::pool::{WorkerIndex, WorkerPool};
use super::rate_limit::EgressLimiter;
use super::throttle::NewcomerWork;
use super::worker::{LISTENER_TOKEN, WAKER_TOKEN, Worker, WorkerCommand, WorkerEvent};
use super::{Listener, ServerHandle, ServerOptions, TransportMetrics};
use crate::transport::{Connection, OutgoingFrame, TransportError, tls};

/// Connections accepted from one listener in one iteration, for each core: four times what a
/// time slice can handshake, so that relays are found among a crowd.
const ACCEPT_BATCH_PER_CORE: usize = 8;
const MAX_ACCEPT_BATCH: usize = 64;
/// Delay before accepting again after an error such as `EMFILE`.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Shortest interval between samples of the CPU load.
const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// What other threads ask of the main loop.
pub(super) enum Request<N> {
    Task(Task<N>),
    Dialled(ConnectionId, io::Result<std::net::TcpStream>),
    Close,
    Abort,
}

type Task<N> = Box<dyn FnOnce(&mut N, Now) + Send>;

pub(super) struct MainLoop<N> {
    node: N,
    options: ServerOptions,
    listeners: Vec<Listener>,
    /// When the listeners may have a connection to accept.
    accept_time: Option<Instant>,
    accepted_count: u64,
    load_sampled_at: Instant,
    routes: FxHashMap<ConnectionId, Route>,
    address_limiter: AddressLimiter,
    pool: WorkerPool,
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
    /// Whether the node holds this connection's ID, and so expects inputs for it.
    is_known_to_node: bool,
}

enum Origin {
    Accepted(IpAddr),
    Dialled {
        address: String,
        _task: AbortOnDropHandle<()>,
    },
}

impl<N: Node + 'static> MainLoop<N> {
    pub fn new(
        key: &SecretKey,
        mut listeners: Vec<Listener>,
        options: ServerOptions,
        metrics: TransportMetrics,
        create_node: impl FnOnce(&ServerHandle<N>) -> N,
    ) -> io::Result<Self> {
        let egress = options
            .egress_bytes_per_second
            .map(|rate| EgressLimiter::new(rate, Instant::now()));
        let worker = Worker::new(egress.map(Arc::new), metrics.clone())?;
        for listener in &mut listeners {
            worker
                .registry()
                .register(&mut listener.socket, LISTENER_TOKEN, Interest::READABLE)?;
        }
        let waker = Arc::new(Waker::new(worker.registry(), WAKER_TOKEN)?);
        let (request_sender, requests) = mpsc::channel();
        let handle = ServerHandle {
            requests: request_sender,
            waker: Arc::clone(&waker),
            metrics: metrics.clone(),
        };
        Ok(Self {
            node: create_node(&handle),
            listeners,
            accept_time: None,
            accepted_count: 0,
            load_sampled_at: Instant::now(),
            routes: FxHashMap::default(),
            address_limiter: AddressLimiter::new(options.max_connections_per_address),
            pool: WorkerPool::new(
                worker,
                waker,
                options.core_count,
                options.connections_per_thread,
            ),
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
            self.pool.flush_commands()?;
            self.pool.local.write_connections();
            let timeout = self.compute_timeout();
            if self.pool.local.wait_for_work(timeout)? {
                self.accept_time.get_or_insert_with(Instant::now);
            }
            while let Ok(request) = self.requests.try_recv() {
                match request {
                    Request::Task(task) => task(&mut self.node, self.options.clock.now()),
                    Request::Dialled(id, stream) => {
                        self.route_to_worker(
                            id,
                            WorkerCommand::Attach(id, stream.map(TcpStream::from_std)),
                        );
                    }
                    Request::Close => return self.close_connections(),
                    Request::Abort => return Ok(()),
                }
            }
            self.sample_cpu_load();
            self.pool.local.read_connections();
            let events = self.pool.take_events();
            self.handle_events(events);
            self.serve_newcomers()?;
            let now = self.options.clock.now();
            if self
                .node
                .poll_timeout()
                .is_some_and(|deadline| deadline <= now.instant)
            {
                self.node.handle_timeout(now);
            }
        }
    }

    fn compute_timeout(&self) -> Option<Duration> {
        let now = self.options.clock.now().instant;
        let node_timeout = self.node.poll_timeout().map(|deadline| deadline - now);
        let accept_timeout = self
            .accept_time
            .map(|time| time.saturating_duration_since(Instant::now()));
        node_timeout.into_iter().chain(accept_timeout).min()
    }

    fn sample_cpu_load(&mut self) {
        let elapsed = self.load_sampled_at.elapsed();
        if elapsed >= LOAD_SAMPLE_INTERVAL {
            self.load_sampled_at += elapsed;
            let percent = self.pool.update_cpu_load(elapsed) * 100.0;
            self.metrics.cpu_load_percent.set(percent as usize);
        }
    }

    /// Closes every connection and waits until the workers have removed them all.
    fn close_connections(mut self) -> io::Result<()> {
        self.listeners.clear();
        self.route_commands();
        for (&id, route) in &mut self.routes {
            route.is_known_to_node = false;
            self.pool
                .dispatch_command(route.worker, WorkerCommand::Close(id));
        }
        self.pool.flush_commands()?;
        while !self.routes.is_empty() {
            self.pool.local.write_connections();
            self.pool.local.wait_for_work(None)?;
            self.pool.local.read_connections();
            self.pool.local.serve_newcomers();
            let events = self.pool.take_events();
            self.handle_events(events);
        }
        Ok(())
    }

    fn serve_newcomers(&mut self) -> io::Result<()> {
        self.pool.local.serve_newcomers();
        let now = Instant::now();
        let events = self.pool.local.take_events();
        self.handle_events(events);
        if self.accept_time.is_some_and(|time| time <= now) {
            let delay = (0..self.listeners.len())
                .filter_map(|index| self.accept_batch(index, now))
                .min();
            self.accept_time = delay.map(|delay| now + delay);
        }
        self.pool
            .local
            .busy_timer
            .exclude_interval(now, Instant::now());
        self.listeners
            .iter_mut()
            .try_for_each(|listener| listener.resize_backlog(now))
    }

    /// Returns the delay before the next batch, or `None` if the listener's backlog is empty.
    fn accept_batch(&mut self, listener_index: usize, now: Instant) -> Option<Duration> {
        for _ in 0..MAX_ACCEPT_BATCH.min(ACCEPT_BATCH_PER_CORE * self.options.core_count.max(1)) {
            if !self.pool.local.throttle.try_acquire(NewcomerWork::Accept) {
                break;
            }
            match self.listeners[listener_index].accept_stream(now) {
                Ok((stream, address)) => {
                    if let Err(reason) = self.admit_connection(listener_index, stream, address) {
                        self.record_refusal(address.ip(), reason);
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return Some(ACCEPT_RETRY_DELAY);
                }
            }
        }
        Some(Duration::ZERO)
    }

    /// Hands `stream` to a worker, or returns the reason for refusing it.
    fn admit_connection(
        &mut self,
        listener_index: usize,
        stream: TcpStream,
        address: SocketAddr,
    ) -> Result<(), &'static str> {
        if self.routes.len() >= self.options.max_connections {
            return Err("max_connections");
        }
        let connection = self.listeners[listener_index]
            .create_connection()
            .map_err(|error| error.as_label())?;
        let address = address.ip().to_canonical();
        if !self.address_limiter.try_acquire(address) {
            return Err("max_connections_per_address");
        }
        let id = ConnectionId(2 * self.accepted_count + 1);
        self.accepted_count += 1;
        let worker = self.pool.assign_connection();
        self.add_route(
            id,
            Route {
                worker,
                origin: Origin::Accepted(address),
                is_known_to_node: false,
            },
            connection,
        );
        self.pool
            .dispatch_command(worker, WorkerCommand::Attach(id, Ok(stream)));
        Ok(())
    }

    fn record_refusal(&self, address: IpAddr, reason: &'static str) {
        self.metrics.refused_connections.increment(reason);
        tracing::warn!(%address, reason, "refused a connection");
    }

    fn add_route(&mut self, id: ConnectionId, route: Route, connection: Connection) {
        self.pool
            .dispatch_command(route.worker, WorkerCommand::Add(id, Box::new(connection)));
        self.routes.insert(id, route);
        self.metrics.connections.set(self.routes.len());
    }

    fn handle_events(&mut self, events: Vec<(ConnectionId, WorkerEvent)>) {
        for (connection, event) in events {
            let is_known = self
                .routes
                .get(&connection)
                .is_some_and(|route| route.is_known_to_node);
            let input = match event {
                WorkerEvent::Established {
                    peer,
                    forwarded_for,
                } => self.establish_route(connection, peer, forwarded_for),
                WorkerEvent::Message(message) => {
                    self.metrics.received_messages.add(1);
                    is_known.then_some(Input::Message {
                        connection,
                        message,
                    })
                }
                WorkerEvent::Overflowed => {
                    self.metrics.overflows.add(1);
                    is_known.then_some(Input::Overflowed { connection })
                }
                WorkerEvent::Removed {
                    error,
                    was_established,
                } => {
                    self.remove_route(connection, &error);
                    is_known.then_some(Input::Closed {
                        connection,
                        reason: error.to_close_reason(was_established),
                    })
                }
            };
            if let Some(input) = input {
                self.node.handle_input(self.options.clock.now(), input);
                self.route_commands();
            }
        }
    }

    fn establish_route(
        &mut self,
        connection: ConnectionId,
        peer: Option<RelayId>,
        forwarded_for: Option<IpAddr>,
    ) -> Option<Input> {
        self.metrics.handshakes.add(1);
        let route = self.routes.get_mut(&connection)?;
        let Origin::Accepted(address) = &mut route.origin else {
            return route
                .is_known_to_node
                .then_some(Input::Connected { connection, peer });
        };
        // Only a proxy on this host is trusted to report the client's address.
        if let Some(client_address) = forwarded_for.filter(|_| address.is_loopback()) {
            if !self.address_limiter.try_acquire(client_address) {
                self.record_refusal(client_address, "max_connections_per_address");
                self.route_to_worker(connection, WorkerCommand::Close(connection));
                return None;
            }
            *address = client_address;
        }
        route.is_known_to_node = true;
        Some(Input::Accepted { connection, peer })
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
                self.address_limiter.release(address);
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
                    let bytes = (self.options.broadcast_encoder)(&message);
                    let frame = OutgoingFrame::from_encoding(&message, bytes);
                    let find_worker = |&id| Some((id, self.routes.get(&id)?.worker));
                    self.pool.dispatch_broadcast(
                        connections.iter().filter_map(find_worker),
                        &frame,
                        priority,
                    );
                }
                Command::Close { connection } => {
                    if let Some(route) = self.routes.get_mut(&connection) {
                        route.is_known_to_node = false;
                        self.pool
                            .dispatch_command(route.worker, WorkerCommand::Close(connection));
                    }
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
            handle.send_request(Request::Dialled(
                id,
                dial.await.and_then(|stream| stream.into_std()),
            ));
        });
        let origin = Origin::Dialled {
            address,
            _task: AbortOnDropHandle::new(task),
        };
        let worker = self.pool.assign_locally();
        self.add_route(
            id,
            Route {
                worker,
                origin,
                is_known_to_node: true,
            },
            connection,
        );
    }
}
