//! A one-shot comparison of the local clock with the relays' clocks.

use std::time::Duration;

use gust_log::ChannelId;
use gust_wire::{Command, Input, Instant, Network, Node, Now, Outbox};

use crate::clock::BroadcastClock;
use crate::discovery::Discovery;

const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Asks relays for the time. Drive it as a [`Node`] until [`ClockQuery::find_unix_ms`] has a value.
#[derive(Debug)]
pub struct ClockQuery {
    discovery: Discovery,
    outbox: Outbox,
    next_tick_at: Instant,
}

impl ClockQuery {
    /// Starts the query.
    pub fn new(now: Now, network: &Network, channel: ChannelId, seed: u64) -> Self {
        Self {
            discovery: Discovery::new(channel, network, fastrand::Rng::with_seed(seed))
                .with_wide_search(),
            outbox: Outbox::default(),
            next_tick_at: now.instant,
        }
    }

    /// Returns the local time if the relays confirm it, or else the time that they agree on.
    pub fn find_unix_ms(&self, now: Now) -> Option<u64> {
        let Discovery {
            clock_check,
            directory,
            ..
        } = &self.discovery;
        Some(BroadcastClock::from_wall_clock(now))
            .filter(|&clock| clock_check.confirms_clock(clock))
            .or_else(|| clock_check.find_consensus(directory.domain_count()))
            .filter(|_| self.discovery.is_complete())
            .map(|clock| clock.to_unix_ms(now.instant))
    }
}

impl Node for ClockQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.discovery
            .handle_input(now.instant, input, &mut self.outbox);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.next_tick_at = now.instant + TICK_INTERVAL;
        self.discovery
            .maintain_lookups(now.instant, false, || true, &mut self.outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
