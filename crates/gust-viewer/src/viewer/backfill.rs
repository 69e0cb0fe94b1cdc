//! Supplies parts that have left the relays' memory.

use gust_log::Position;
use gust_wire::{Input, Now};

use super::events::EventQueue;
use super::pool::Pool;
use super::session::Session;
use crate::StartAt;

#[derive(Debug)]
pub(super) struct Backfill;

impl Session {
    pub fn maintain_backfill(&mut self, _: Now, _: &mut Pool, _: &mut EventQueue) {
        if let StartAt::Sequence(sequence) = std::mem::take(&mut self.start) {
            self.timeline.start_at(sequence);
        }
    }
    pub fn stop_backfill(&mut self, _: &mut Pool) {}
    pub fn handle_backfill_input(&mut self, _: Now, _: Input, _: &mut Pool) {}
    pub fn handle_unavailable(&mut self, _: Now, _: Position, _: &mut Pool) {}
    pub fn release_saved_parts(&mut self, _: Now, _: &mut Pool, _: &mut EventQueue) -> bool {
        false
    }
    pub fn is_far_behind(&self, _: Now) -> bool {
        false
    }
}
