//! Distributes connections and commands over the main loop's own worker and worker threads.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError, TrySendError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use gust_wire::{ConnectionId, Priority};
use mio::Waker;

use super::ServerOptions;
use super::cpu_load::LoadGauge;
use super::worker::{POLL_INTERVAL, WAKER_TOKEN, Worker, WorkerCommand, WorkerEvent};
use gust_transport::OutgoingFrame;

/// Event batches that one thread may have waiting. While the channel is full the thread keeps
/// writing but stops reading, so peers can send no faster than the node processes.
const EVENT_BATCH_CAPACITY: usize = 32;
/// Delay before a thread offers a batch to a full channel again.
const EVENT_RETRY_DELAY: Duration = Duration::from_micros(200);

/// From this load the node's thread sheds connections, just before the relay would coalesce its writes.
/// Threads cost CPU time, and a long fan-out starts them at any load. See `journal/coalescing.md`.
const MAX_LOCAL_LOAD: f64 = 0.5;
/// New connections go to worker threads for this long after the node's thread was last busy.
const OFFLOAD_DURATION: Duration = Duration::from_secs(30);

type EventBatch = Vec<(ConnectionId, WorkerEvent)>;

/// Identifies the worker that owns a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum WorkerIndex {
    /// The worker on the node's own thread, which needs no cross-thread wake-up.
    Local,
    Thread(usize),
}

pub(super) struct WorkerPool {
    pub local: Worker,
    local_load: LoadGauge,
    local_connection_count: usize,
    threads: Vec<WorkerThread>,
    max_thread_count: usize,
    connections_per_thread: usize,
    max_local_backlog: Duration,
    offload_until: Instant,
    main_waker: Arc<Waker>,
}

struct WorkerThread {
    commands: Sender<Vec<WorkerCommand>>,
    pending_commands: Vec<WorkerCommand>,
    events: Receiver<EventBatch>,
    waker: Waker,
    load: LoadGauge,
    connection_count: usize,
    handle: JoinHandle<()>,
}

impl WorkerPool {
    pub fn new(local: Worker, main_waker: Arc<Waker>, options: &ServerOptions) -> Self {
        let core_count = options.core_count;
        Self {
            local_load: local.create_load_gauge(),
            local,
            local_connection_count: 0,
            threads: Vec::new(),
            max_thread_count: if core_count > 1 { core_count } else { 0 },
            connections_per_thread: options.connections_per_thread,
            max_local_backlog: options.max_local_backlog,
            offload_until: Instant::now(),
            main_waker,
        }
    }

    /// Chooses the worker for a new connection, and starts a thread once the others are occupied.
    pub fn assign_connection(&mut self) -> WorkerIndex {
        if self.local_connection_count >= self.connections_per_thread
            && Instant::now() < self.offload_until
        {
            self.grow_if_occupied();
            let threads = self.threads.iter_mut().enumerate();
            if let Some((index, thread)) = threads.min_by_key(|(_, thread)| thread.connection_count)
            {
                thread.connection_count += 1;
                return WorkerIndex::Thread(index);
            }
        }
        self.assign_locally()
    }

    /// Records that the node's thread has had work pending for `backlog`. Returns whether it has
    /// just become too busy for all its connections.
    pub fn record_backlog(&mut self, now: Instant, backlog: Duration) -> bool {
        // With fewer connections, the cause is one that other threads cannot remove.
        let is_busy = self.local_connection_count >= self.connections_per_thread
            && (backlog >= self.max_local_backlog || self.local_load.get_share() >= MAX_LOCAL_LOAD);
        is_busy && std::mem::replace(&mut self.offload_until, now + OFFLOAD_DURATION) <= now
    }

    /// Moves a connection of the node's thread to the worker that a new one would get.
    pub fn reassign_connection(&mut self, id: ConnectionId) -> WorkerIndex {
        self.release_connection(WorkerIndex::Local);
        let worker = self.assign_connection();
        if worker == WorkerIndex::Local {
            return worker;
        }
        let Some(entry) = self.local.release_entry(id) else {
            self.release_connection(worker);
            return self.assign_locally();
        };
        self.dispatch_command(worker, WorkerCommand::Adopt(Box::new(entry)));
        worker
    }

    pub fn assign_locally(&mut self) -> WorkerIndex {
        self.local_connection_count += 1;
        WorkerIndex::Local
    }

    pub fn release_connection(&mut self, worker: WorkerIndex) {
        match worker {
            WorkerIndex::Local => self.local_connection_count -= 1,
            WorkerIndex::Thread(index) => self.threads[index].connection_count -= 1,
        }
    }

    fn grow_if_occupied(&mut self) {
        let is_occupied =
            |thread: &WorkerThread| thread.connection_count >= self.connections_per_thread;
        if self.threads.len() < self.max_thread_count && self.threads.iter().all(is_occupied) {
            match self.spawn_thread() {
                Ok(thread) => self.threads.push(thread),
                Err(error) => tracing::warn!(%error, "cannot start another worker thread"),
            }
        }
    }

    fn spawn_thread(&self) -> io::Result<WorkerThread> {
        let worker = self.local.create_sibling()?;
        let waker = Waker::new(worker.registry(), WAKER_TOKEN)?;
        let load = worker.create_load_gauge();
        let (commands, command_receiver) = mpsc::channel();
        let (event_sender, events) = mpsc::sync_channel(EVENT_BATCH_CAPACITY);
        let main_waker = Arc::clone(&self.main_waker);
        let handle = thread::Builder::new()
            .name(format!("gust-worker-{}", self.threads.len()))
            .spawn(move || {
                if let Err(error) =
                    run_worker(worker, &command_receiver, &event_sender, &main_waker)
                {
                    tracing::error!(%error, "worker thread failed");
                }
            })?;
        Ok(WorkerThread {
            commands,
            pending_commands: Vec::new(),
            events,
            waker,
            load,
            connection_count: 0,
            handle,
        })
    }

    /// Applies `command` locally, or buffers it for its thread until [`Self::flush_commands`].
    pub fn dispatch_command(&mut self, worker: WorkerIndex, command: WorkerCommand) {
        match worker {
            WorkerIndex::Local => self.local.apply_command(command),
            WorkerIndex::Thread(index) => self.threads[index].pending_commands.push(command),
        }
    }

    /// Gives each worker the `recipients` that it owns, with a reference to `frame`.
    pub fn dispatch_broadcast(
        &mut self,
        recipients: impl Iterator<Item = (ConnectionId, WorkerIndex)>,
        frame: &OutgoingFrame,
        priority: Priority,
    ) {
        let mut partitions = vec![Vec::new(); self.threads.len()];
        for (id, worker) in recipients {
            match worker {
                WorkerIndex::Local => {
                    self.local
                        .apply_command(WorkerCommand::Send(id, frame.clone(), priority))
                }
                WorkerIndex::Thread(index) => partitions[index].push(id),
            }
        }
        for (thread, ids) in self.threads.iter_mut().zip(partitions) {
            if !ids.is_empty() {
                thread.pending_commands.push(WorkerCommand::Broadcast(
                    ids,
                    frame.clone(),
                    priority,
                ));
            }
        }
    }

    /// Sends each thread its buffered commands, with one wake-up.
    pub fn flush_commands(&mut self) -> io::Result<()> {
        for thread in self
            .threads
            .iter_mut()
            .filter(|thread| !thread.pending_commands.is_empty())
        {
            let commands = std::mem::take(&mut thread.pending_commands);
            thread
                .commands
                .send(commands)
                .map_err(|_| io::Error::other("a worker thread has exited"))?;
            thread.waker.wake()?;
        }
        Ok(())
    }

    /// Samples the `elapsed` time since the last call. Returns the busy share of the node's thread
    /// or the mean of the other threads, whichever is higher.
    pub fn update_cpu_load(&mut self, elapsed: Duration) -> f64 {
        let threads = self.threads.iter_mut();
        let sum: f64 = threads
            .map(|thread| thread.load.update_share(elapsed))
            .sum();
        self.local_load
            .update_share(elapsed)
            .max(sum / self.threads.len().max(1) as f64)
    }

    /// Collects the events of the worker threads.
    pub fn take_thread_events(&mut self) -> EventBatch {
        let mut events = Vec::new();
        for thread in &self.threads {
            events.extend(
                thread
                    .events
                    .try_iter()
                    .take(EVENT_BATCH_CAPACITY)
                    .flatten(),
            );
        }
        events
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        for WorkerThread {
            commands,
            events,
            waker,
            handle,
            ..
        } in self.threads.drain(..)
        {
            drop((commands, events));
            if waker.wake().is_ok() {
                // A thread that panicked has already printed its message.
                let _ = handle.join();
            }
        }
    }
}

/// Runs `worker` until the pool is dropped.
fn run_worker(
    mut worker: Worker,
    commands: &Receiver<Vec<WorkerCommand>>,
    events: &SyncSender<EventBatch>,
    main_waker: &Waker,
) -> io::Result<()> {
    let mut refused_batch = None;
    loop {
        worker.wait_for_work(refused_batch.as_ref().map(|_| Duration::ZERO))?;
        loop {
            match commands.try_recv() {
                Ok(batch) => batch
                    .into_iter()
                    .for_each(|command| worker.apply_command(command)),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
        let mut now = Instant::now();
        let (end, can_read) = (now + POLL_INTERVAL, refused_batch.is_none());
        while now < end
            && let Some(class) = worker.select_class(now, can_read, |_| false)
        {
            if can_read {
                worker.read_connections(class);
            }
            worker.write_connections(class);
            now = worker.finish_turn(class, now);
        }
        let batch = refused_batch.take().unwrap_or_else(|| worker.take_events());
        if !batch.is_empty() {
            if let Err(TrySendError::Full(batch)) = events.try_send(batch) {
                refused_batch = Some(batch);
                thread::sleep(EVENT_RETRY_DELAY);
            } else {
                main_waker.wake()?;
            }
        }
    }
}
