//! A publisher with its encoder and its state directory.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use gust_log::Part;
use gust_publisher::{
    Chunk, DiskRequest, MemoryDisk, PublishError, Publisher, PublisherConfig, PublisherEvent,
    StoredState,
};
use gust_wire::{Command, ConnectionId, Input, Instant, Node, Now};

/// Longer than the default of `gust publish --part-duration`, since tests time their kills by it: one at a
/// chunk's instant falls between its upload and its write, which abandons the open segment.
const DEFAULT_CHUNK_INTERVAL: Duration = Duration::from_millis(200);

/// A publisher's state directory. A clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct Spool {
    disk: MemoryDisk,
    /// The segments that a power loss damages.
    unsynced_sequences: BTreeSet<u64>,
    empty_sequences: BTreeSet<u64>,
    /// The number of this state's write, and that of the newest in any clone, which the machine's memory holds.
    write_number: u64,
    newest_write_number: Arc<AtomicU64>,
}

/// One run of `gust publish`, whose encoder offers a short, unique chunk every 200 ms.
pub struct Streamer {
    publisher: Publisher,
    spool: Spool,
    events: Vec<(Now, PublisherEvent)>,
    disk_latency: Duration,
    /// Requests that the disk thread has not executed. A kill loses them.
    disk_requests: VecDeque<(Instant, DiskRequest)>,
    /// `None` after the end of the input.
    next_chunk_at: Option<Instant>,
    chunk_interval: Duration,
    payload_prefix: u64,
    connections: Vec<ConnectionId>,
}

impl Spool {
    /// Empties the file of each segment that is not synced, as a power loss can, and clears the machine's memory.
    pub fn lose_power(&mut self) {
        self.erase_segments([]);
        *self = self.copy_files();
    }

    /// Returns a copy of the files, which a publisher recognizes as one. It takes a clone, like a snapshot of the
    /// disk, for the original until that writes a newer state.
    pub fn copy_files(&self) -> Self {
        Self {
            newest_write_number: Arc::new(AtomicU64::new(self.write_number + 1)),
            ..self.clone()
        }
    }

    /// Removes the journal, as if a full disk had refused it.
    pub fn remove_journal(&mut self) {
        self.disk.clear_journal();
    }

    /// Empties the files of the segments with `sequences`, as a fault of the disk can.
    pub fn erase_segments(&mut self, sequences: impl IntoIterator<Item = u64>) {
        self.unsynced_sequences.extend(sequences);
        for sequence in std::mem::take(&mut self.unsynced_sequences) {
            (self.disk).execute_request(DiskRequest::RemoveSegment(sequence));
            self.empty_sequences.insert(sequence);
        }
    }

    /// Returns what a starting publisher finds.
    pub fn load_state(&self) -> StoredState {
        let mut stored = self.disk.load_state();
        stored.unreadable_sequences = self.empty_sequences.iter().copied().collect();
        if self.write_number != self.newest_write_number.load(Ordering::Relaxed)
            && !stored.state.unsettled_broadcasts.is_empty()
        {
            stored.state.mark_copied();
        }
        stored
    }

    /// Returns the parts that were moved to a local recording.
    pub fn get_set_aside(&self) -> &[Part] {
        self.disk.get_set_aside()
    }

    fn execute_request(&mut self, request: DiskRequest) -> Option<gust_publisher::DiskResponse> {
        match &request {
            DiskRequest::AppendPart(part) => {
                (self.unsynced_sequences).insert(part.header.position.sequence);
                self.empty_sequences.remove(&part.header.position.sequence);
            }
            DiskRequest::WriteState(_) => {
                self.write_number = self.newest_write_number.fetch_add(1, Ordering::Relaxed) + 1;
            }
            DiskRequest::SyncSegment(sequence) => {
                self.unsynced_sequences.remove(sequence);
            }
            DiskRequest::RemoveSegment(sequence) => {
                self.unsynced_sequences.remove(sequence);
                self.empty_sequences.remove(sequence);
            }
            DiskRequest::SetAside(sequences) => {
                (self.unsynced_sequences).retain(|sequence| !sequences.contains(sequence));
            }
            _ => {}
        }
        self.disk.execute_request(request)
    }
}

impl Streamer {
    pub(crate) fn new(
        now: Now,
        config: PublisherConfig,
        spool: Spool,
        disk_latency: Duration,
        rng: &mut fastrand::Rng,
    ) -> Self {
        let seed = std::array::from_fn(|_| rng.u8(..));
        Self {
            publisher: Publisher::new(now, config, spool.load_state(), seed),
            spool,
            events: Vec::new(),
            disk_latency,
            disk_requests: VecDeque::new(),
            next_chunk_at: Some(now.instant),
            chunk_interval: DEFAULT_CHUNK_INTERVAL,
            payload_prefix: rng.u64(..),
            connections: Vec::new(),
        }
    }

    /// Returns the state machine.
    pub fn get_publisher(&self) -> &Publisher {
        &self.publisher
    }

    /// Returns the state directory.
    pub fn get_spool(&self) -> &Spool {
        &self.spool
    }

    /// Returns every event so far, with its time.
    pub fn get_events(&self) -> &[(Now, PublisherEvent)] {
        &self.events
    }

    /// Returns the signed parts, in order.
    pub fn list_parts(&self) -> Vec<Part> {
        let parts = self.events.iter().filter_map(|(_, event)| match event {
            PublisherEvent::Published(part) => Some(part.clone()),
            _ => None,
        });
        parts.collect()
    }

    /// Returns the sequences that were reported as saved, in that order.
    pub fn list_saved_sequences(&self) -> Vec<u64> {
        let sequences = self.events.iter().filter_map(|(_, event)| match event {
            PublisherEvent::Saved { last, .. } => Some(last.position.sequence),
            _ => None,
        });
        sequences.collect()
    }

    /// Returns how the publisher stopped, if it has.
    pub fn get_result(&self) -> Option<Result<(), PublishError>> {
        match self.events.last()? {
            (_, PublisherEvent::Stopped(result)) => Some(*result),
            _ => None,
        }
    }

    /// Sets the time between the encoder's chunks.
    pub fn set_chunk_interval(&mut self, interval: Duration) {
        self.chunk_interval = interval;
    }

    /// Ends the input. The publisher stops once everything is saved.
    pub fn finish_input(&mut self, now: Now) {
        self.next_chunk_at = None;
        self.update_publisher(now, |publisher| publisher.finish(now));
    }

    /// Calls `update` with the state machine, unless it has stopped.
    pub fn update_publisher(&mut self, now: Now, update: impl FnOnce(&mut Publisher)) {
        if self.get_result().is_some() {
            return;
        }
        update(&mut self.publisher);
        loop {
            while let Some(event) = self.publisher.poll_event() {
                self.events.push((now, event));
            }
            while let Some(request) = self.publisher.poll_disk_request() {
                (self.disk_requests).push_back((now.instant + self.disk_latency, request));
            }
            // A process that exits completes its writes.
            let has_stopped = self.get_result().is_some();
            let is_due = |(time, _): &mut (Instant, _)| has_stopped || *time <= now.instant;
            let Some((_, request)) = self.disk_requests.pop_front_if(is_due) else {
                return;
            };
            if let Some(response) = self.spool.execute_request(request)
                && !has_stopped
            {
                self.publisher.handle_disk_response(now, response);
            }
        }
    }
}

impl Node for Streamer {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.update_publisher(now, |publisher| publisher.handle_input(now, input));
    }

    fn handle_timeout(&mut self, now: Now) {
        let mut chunk = None;
        if self.next_chunk_at.is_some_and(|time| time <= now.instant) {
            self.next_chunk_at = Some(now.instant + self.chunk_interval);
            let data = format!("{:016x} {}\n", self.payload_prefix, now.unix_ms);
            chunk = Some(Chunk::from_bytes(data, now.instant));
        }
        self.update_publisher(now, |publisher| {
            if let Some(chunk) = chunk.filter(|_| publisher.is_accepting_input()) {
                // It fails only after the publisher has ended the broadcast by itself.
                let _ = publisher.push_chunk(now, chunk);
            }
            if (publisher.poll_timeout()).is_some_and(|time| time <= now.instant) {
                publisher.handle_timeout(now);
            }
        });
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let disk_deadline = self.disk_requests.front().map(|(time, _)| *time);
        let timeouts = [
            self.publisher.poll_timeout(),
            self.next_chunk_at,
            disk_deadline,
        ];
        let timeout = timeouts.into_iter().flatten().min();
        timeout.filter(|_| self.get_result().is_none())
    }

    fn poll_command(&mut self) -> Option<Command> {
        let command = self.publisher.poll_command();
        match command {
            Some(Command::Connect { connection, .. }) => self.connections.push(connection),
            None if self.get_result().is_some() => {
                let connection = self.connections.pop()?;
                return Some(Command::Close { connection });
            }
            _ => {}
        }
        command
    }
}
