//! A fetch that runs by itself, outside a viewer.

use std::ops::RangeInclusive;

use gust_log::{Advertisement, ChannelControl, Rejection, RelayId};
use gust_wire::{Command, ConnectionId, Input, Instant, Node, Now, Outbox};

use super::range::RangeFetcher;
use super::types::{FetchConfig, FetchItem};

/// A [`RangeFetcher`] as a [`Node`] of its own. It closes its connections after the last item.
#[derive(Debug)]
pub struct Fetcher {
    range: RangeFetcher,
    outbox: Outbox,
}

impl Fetcher {
    /// Starts the fetch that `config` describes.
    pub fn new(now: Now, config: FetchConfig, seed: u64) -> Self {
        let mut outbox = Outbox::default();
        Self {
            range: RangeFetcher::new(now, config, seed, &mut outbox),
            outbox,
        }
    }

    /// See [`RangeFetcher::poll_item`].
    pub fn poll_item(&mut self, now: Now) -> Option<FetchItem> {
        let item = self.range.poll_item(now, &mut self.outbox);
        if self.range.is_finished() {
            self.range.close(&mut self.outbox);
        }
        item
    }

    /// See [`RangeFetcher::poll_rejection`].
    pub fn poll_rejection(&mut self) -> Option<(Option<RelayId>, Rejection)> {
        self.range.poll_rejection()
    }

    /// See [`RangeFetcher::is_finished`].
    pub fn is_finished(&self) -> bool {
        self.range.is_finished()
    }

    /// See [`RangeFetcher::is_busy`].
    pub fn is_busy(&self, now: Instant) -> bool {
        self.range.is_busy(now)
    }

    /// See [`RangeFetcher::sequences`].
    pub fn sequences(&self) -> Option<RangeInclusive<u64>> {
        self.range.sequences()
    }

    /// See [`RangeFetcher::lacks_records`].
    pub fn lacks_records(&self) -> bool {
        self.range.lacks_records()
    }

    /// See [`RangeFetcher::is_outdated`].
    pub fn is_outdated(&self) -> bool {
        self.range.is_outdated()
    }

    /// See [`RangeFetcher::silent_relays`].
    pub fn silent_relays(&self) -> &[Advertisement] {
        self.range.silent_relays()
    }

    /// See [`RangeFetcher::count_blocking_relays`].
    pub fn count_blocking_relays(&self) -> usize {
        self.range.count_blocking_relays()
    }

    /// See [`RangeFetcher::control`].
    pub fn control(&self) -> &ChannelControl {
        self.range.control()
    }
}

impl Node for Fetcher {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.range.handle_input(now, &mut self.outbox, input);
    }

    fn handle_partial_frame(&mut self, now: Now, connection: ConnectionId, byte_count: usize) {
        self.range.handle_partial_frame(now, connection, byte_count);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.range.handle_timeout(now, &mut self.outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.range.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
