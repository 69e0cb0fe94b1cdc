//! Publishes a channel.

use std::path::Path;

use gust_publisher::{
    Chunk, ChunkError, DiskResponse, MemoryDisk, Publisher, PublisherConfig, PublisherEvent,
    StoredState,
};
use gust_wire::{Command, Contact, Input, Instant, Node, Now};

use super::PeerCache;
use super::disk_thread::DiskThread;
use super::state_directory::{OpenError, StateDirectory};
use crate::{ConnectionFailure, Driver, DriverOptions};
use gust_platform::generate_seed;

/// Signs chunks, delivers them to relays and keeps them until they are saved.
///
/// Its connections make progress only while [`Publication::next_event`] is being awaited.
///
/// ```no_run
/// use gust_net::client::Publication;
/// use gust_publisher::{Chunk, PublisherConfig, PublisherEvent};
///
/// # async fn run(config: PublisherConfig) -> Result<(), Box<dyn std::error::Error>> {
/// let mut publication = Publication::open(config, Some("state".as_ref()), Default::default())?;
/// publication.push_chunk(Chunk::from_bytes("hello", publication.now().instant))?;
/// publication.finish();
/// loop {
///     if let PublisherEvent::Stopped(result) = publication.next_event().await {
///         publication.close().await;
///         return Ok(result?);
///     }
/// }
/// # }
/// ```
pub struct Publication {
    driver: Driver<SpoolingPublisher>,
    disk: Disk,
    peer_caches: Vec<PeerCache>,
    /// The entries that were last written to `peer_caches`.
    saved_peers: Vec<Contact>,
}

enum Disk {
    Memory(MemoryDisk),
    Thread(DiskThread),
}

/// Sends nothing while a part has yet to be given to the disk. A restart could not save a segment of which relays
/// have more than its file.
struct SpoolingPublisher(Publisher);

impl Node for SpoolingPublisher {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.0.handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.0.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.0.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        (!self.0.has_unspooled_part()).then(|| self.0.poll_command())?
    }
}

impl Publication {
    /// Starts publishing. Without `state_directory`, unsaved segments do not survive the process.
    /// Blocks while it verifies the spool of an earlier run.
    pub fn open(
        config: PublisherConfig,
        state_directory: Option<&Path>,
        options: DriverOptions,
    ) -> Result<Self, OpenError> {
        if let gust_publisher::Credentials::Session(key) = &config.credentials {
            (key.delegation.check_network(config.network.id()))
                .map_err(|_| OpenError::WrongNetwork)?;
        }
        let (disk, stored) = match state_directory {
            None => (Disk::Memory(MemoryDisk::default()), StoredState::default()),
            Some(root) => {
                let (directory, stored) =
                    StateDirectory::open(root, config.credentials.channel(), &config.network)?;
                (Disk::Thread(DiskThread::spawn(directory)), stored)
            }
        };
        let seed = generate_seed().map_err(OpenError::Random)?;
        let publisher = Publisher::new(options.clock.now(), config, stored, seed);
        Ok(Self {
            driver: Driver::new(SpoolingPublisher(publisher), options).with_priority(),
            disk,
            peer_caches: Vec::new(),
            saved_peers: Vec::new(),
        })
    }

    /// Keeps the relays that the publisher uses in `cache`, so that other clients on this machine find them.
    pub fn add_peer_cache(&mut self, cache: PeerCache) {
        self.peer_caches.push(cache);
    }

    /// Returns the state machine, for its status and session key.
    pub fn publisher(&self) -> &Publisher {
        &self.driver.node().0
    }

    /// Reads the clock on which capture instants are given.
    pub fn now(&self) -> Now {
        self.driver.now()
    }

    /// Returns whether [`Self::push_chunk`] has room. If not, await an event and ask again.
    pub fn is_accepting_input(&self) -> bool {
        let is_disk_behind = matches!(&self.disk, Disk::Thread(thread) if thread.is_full());
        self.publisher().is_accepting_input() && !is_disk_behind
    }

    /// See [`Publisher::push_chunk`].
    pub fn push_chunk(&mut self, chunk: Chunk) -> Result<(), ChunkError> {
        let now = self.now();
        self.driver.node_mut().0.push_chunk(now, chunk)
    }

    /// See [`Publisher::finish`].
    pub fn finish(&mut self) {
        let now = self.now();
        self.driver.node_mut().0.finish(now);
    }

    /// See [`Publisher::rotate_key`].
    pub fn rotate_key(&mut self) {
        let now = self.now();
        self.driver.node_mut().0.rotate_key(now);
    }

    /// See [`Publisher::set_thumbnail`].
    pub fn set_thumbnail(&mut self, image: Vec<u8>) -> Result<(), gust_log::Rejection> {
        self.driver.node_mut().0.set_thumbnail(image.into())
    }

    /// Performs I/O until there is an event. Cancel-safe.
    pub async fn next_event(&mut self) -> PublisherEvent {
        loop {
            self.submit_disk_requests();
            if let Some(event) = self.driver.node_mut().0.poll_event() {
                self.save_peers(&event);
                return event;
            }
            let Disk::Thread(thread) = &mut self.disk else {
                self.driver.step().await;
                continue;
            };
            let append_deadline = thread.find_append_deadline();
            let step = async {
                if let Some(deadline) = append_deadline {
                    tokio::time::sleep_until(deadline).await;
                }
                self.driver.step().await
            };
            tokio::select! {
                biased;
                Some(response) = thread.receive_completion() => self.deliver_response(response),
                () = step => {}
            }
        }
    }

    /// Returns the latest connection failure, which explains an unreachable network.
    pub fn last_failure(&self) -> Option<&ConnectionFailure> {
        self.driver.last_failure()
    }

    /// Drops the connections, completes the pending disk writes and unlocks the state directory.
    pub async fn close(mut self) {
        self.submit_disk_requests();
        drop(self.driver);
        if let Disk::Thread(thread) = self.disk {
            thread.finish_requests().await;
        }
    }

    /// Updates the peer caches at the end of each segment, if the relays have changed.
    fn save_peers(&mut self, event: &PublisherEvent) {
        if matches!(event, PublisherEvent::Published(part) if part.header.flags.is_last)
            && let peers = self.publisher().list_peers()
            && !peers.is_empty()
            && peers != self.saved_peers
        {
            (self.peer_caches.iter()).for_each(|cache| cache.save_sample(&peers));
            self.saved_peers = peers;
        }
    }

    fn submit_disk_requests(&mut self) {
        while let Some(request) = self.driver.node_mut().0.poll_disk_request() {
            let response = match &mut self.disk {
                Disk::Memory(disk) => disk.execute_request(request),
                Disk::Thread(thread) => thread.submit_request(request),
            };
            self.deliver_response(response);
        }
    }

    fn deliver_response(&mut self, response: Option<DiskResponse>) {
        if let Some(response) = response {
            let now = self.now();
            self.driver.node_mut().0.handle_disk_response(now, response);
        }
    }
}
