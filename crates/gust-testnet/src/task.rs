//! Runs a future that uses the client library, as the node of a client.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use gust_platform::fixtures::run_with_seeds;
use gust_transport::virtual_host::{VirtualHost, run_on_host};
use gust_wire::{Command, ConnectionId, Input, Instant, Node, Now};

/// A connection's ID on the host is its port above its driver's ID.
const PORT_SHIFT: u32 = 32;

/// A program that ends with a value of type `T`.
pub struct Task<T> {
    future: Option<Pin<Box<dyn Future<Output = T>>>>,
    output: Option<T>,
    host: Rc<TaskHost>,
    wake_flag: Arc<WakeFlag>,
}

struct TaskHost(RefCell<HostState>);

struct HostState {
    now: Now,
    rng: fastrand::Rng,
    timer: Option<Instant>,
    next_port: u64,
    ports: BTreeMap<u64, Port>,
    commands: VecDeque<Command>,
}

#[derive(Default)]
struct Port {
    inputs: VecDeque<Input>,
    connections: BTreeSet<ConnectionId>,
}

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl<T> Task<T> {
    pub(crate) fn new(now: Now, future: impl Future<Output = T> + 'static, seed: u64) -> Self {
        Self {
            future: Some(Box::pin(future)),
            output: None,
            host: Rc::new(TaskHost(RefCell::new(HostState {
                now,
                rng: fastrand::Rng::with_seed(seed),
                timer: Some(now.instant),
                next_port: 0,
                ports: BTreeMap::new(),
                commands: VecDeque::new(),
            }))),
            wake_flag: Arc::default(),
        }
    }

    /// Returns the future's value, once it has one.
    pub fn get_output(&self) -> Option<&T> {
        self.output.as_ref()
    }

    /// Like [`Self::get_output`], once.
    pub fn take_output(&mut self) -> Option<T> {
        self.output.take()
    }

    fn poll_future(&mut self, now: Now) {
        let host = Rc::clone(&self.host);
        host.0.borrow_mut().now = now;
        let generate_seed = move || std::array::from_fn(|_| host.0.borrow_mut().rng.u8(..));
        let waker = Waker::from(Arc::clone(&self.wake_flag));
        run_with_seeds(Box::new(generate_seed), || {
            run_on_host(Rc::clone(&self.host) as _, || {
                while let Some(future) = &mut self.future {
                    self.host.0.borrow_mut().timer = None;
                    let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
                    if let Poll::Ready(output) = poll {
                        self.future = None;
                        self.output = Some(output);
                    } else if !self.wake_flag.0.swap(false, Ordering::Relaxed) {
                        break;
                    }
                }
            })
        });
    }
}

impl<T> Node for Task<T> {
    fn handle_input(&mut self, now: Now, mut input: Input) {
        let (Input::Connected { connection, .. }
        | Input::Accepted { connection, .. }
        | Input::Message { connection, .. }
        | Input::Overflowed { connection }
        | Input::Closed { connection, .. }) = &mut input;
        let port = connection.0 >> PORT_SHIFT;
        connection.0 -= port << PORT_SHIFT;
        if let Some(port) = self.host.0.borrow_mut().ports.get_mut(&port) {
            port.inputs.push_back(input);
        }
        self.poll_future(now);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.poll_future(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.future.as_ref()?;
        self.host.0.borrow().timer
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.host.0.borrow_mut().commands.pop_front()
    }
}

impl VirtualHost for TaskHost {
    fn now(&self) -> Now {
        self.0.borrow().now
    }

    fn set_timer(&self, deadline: Instant) {
        let timer = &mut self.0.borrow_mut().timer;
        *timer = Some(timer.map_or(deadline, |time| time.min(deadline)));
    }

    fn open_port(&self) -> u64 {
        let state = &mut *self.0.borrow_mut();
        state.next_port += 1;
        state.ports.insert(state.next_port, Port::default());
        state.next_port
    }

    fn close_port(&self, port: u64) {
        let removed = self.0.borrow_mut().ports.remove(&port);
        for connection in removed.unwrap_or_default().connections {
            self.execute_command(port, Command::Close { connection });
        }
    }

    fn execute_command(&self, number: u64, mut command: Command) {
        let state = &mut *self.0.borrow_mut();
        match (&command, state.ports.get_mut(&number)) {
            (Command::Connect { connection, .. }, Some(port)) => {
                port.connections.insert(*connection);
            }
            (Command::Close { connection }, Some(port)) => {
                port.connections.remove(connection);
                (port.inputs).retain(|input| input.connection() != *connection);
            }
            _ => {}
        }
        let add_port = |id: &ConnectionId| ConnectionId(number << PORT_SHIFT | id.0);
        match &mut command {
            Command::Connect { connection, .. }
            | Command::Send { connection, .. }
            | Command::Close { connection } => *connection = add_port(connection),
            Command::Broadcast { connections, .. } => {
                *connections = connections.iter().map(add_port).collect();
            }
        }
        state.commands.push_back(command);
    }

    fn poll_input(&self, port: u64) -> Option<Input> {
        self.0.borrow_mut().ports.get_mut(&port)?.inputs.pop_front()
    }
}
