//! The publisher's state machine.
#![allow(unused_variables, reason = "the interface precedes its implementation")]
use crate::*;
use gust_log::SessionKey;
use gust_wire::{Command, Input, Instant, Node, Now};

/// Signs a stream and delivers it to its home relays.
#[derive(Debug)]
pub struct Publisher;

impl Publisher {
    /// Starts a publisher. Session keys derive from `seed`, which must be secret and new for each run.
    pub fn new(now: Now, config: PublisherConfig, stored: StoredState, seed: [u8; 32]) -> Self {
        Self
    }
    /// Queues a chunk, and signs it at once if it can.
    pub fn push_chunk(&mut self, now: Now, chunk: Chunk) -> Result<(), ChunkError> {
        Err(ChunkError::Ended)
    }
    /// Returns whether `push_chunk` has room for a chunk.
    pub fn is_accepting_input(&self) -> bool {
        false
    }
    /// Signs the queued input and the end marker, and stops once everything is saved.
    pub fn finish(&mut self, now: Now) {}
    /// Moves to a new session key at the next segment. Requires the identity key.
    pub fn rotate_key(&mut self, now: Now) {}
    /// Returns the key of the newest signed part.
    pub fn session_key(&self) -> Option<&SessionKey> {
        None
    }
    /// Returns a snapshot for status displays.
    pub fn status(&self) -> PublisherStatus {
        PublisherStatus::default()
    }
    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<PublisherEvent> {
        None
    }
    /// Returns the next disk request.
    pub fn poll_disk_request(&mut self) -> Option<DiskRequest> {
        None
    }
    /// Processes the answer to a disk request.
    pub fn handle_disk_response(&mut self, now: Now, response: DiskResponse) {}
}

impl Node for Publisher {
    fn handle_input(&mut self, now: Now, input: Input) {}
    fn handle_timeout(&mut self, now: Now) {}
    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
    fn poll_command(&mut self) -> Option<Command> {
        None
    }
}
