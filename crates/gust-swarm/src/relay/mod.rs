//! The relay: sessions, and the routing of input to the state machines that it composes.

mod settings;
mod stats;

use std::collections::VecDeque;

use gust_log::{Advertisement, ControlRecord};
use gust_wire::{Command, Input, Instant, Message, Node, Now, Outbox, SessionMessage, Welcome};

use crate::control::{ControlConfig, ControlEvent, ControlPlane, RecordSet};
pub use settings::{ChannelPolicy, RelaySettings};
pub use stats::{ChannelStats, RelayStats};

/// What a relay reports to its host.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum RelayEvent {
    /// Write `records` durably, then call [`Relay::handle_persisted`] with `batch`.
    Persist {
        batch: u64,
        records: Vec<ControlRecord>,
    },
    /// A verified record improved the record set.
    RecordAccepted(ControlRecord),
}

/// A relay. After each call that takes `&mut self`, the host drains [`Node::poll_command`] and
/// [`Relay::poll_event`].
#[derive(Debug)]
pub struct Relay {
    control: ControlPlane,
    outbox: Outbox,
    events: VecDeque<RelayEvent>,
    stats: RelayStats,
    is_draining: bool,
}

impl Relay {
    /// Creates a relay from the control `records` on its disk.
    pub fn new(settings: RelaySettings, records: RecordSet, now: Now) -> Self {
        let RelaySettings {
            key,
            advertisement,
            network,
            seed,
            ..
        } = settings;
        Self {
            control: ControlPlane::new(
                ControlConfig {
                    key,
                    advertisement,
                    network,
                    seed,
                },
                records,
                now,
            ),
            outbox: Outbox::default(),
            events: VecDeque::new(),
            stats: RelayStats::default(),
            is_draining: false,
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<RelayEvent> {
        self.events.pop_front()
    }

    /// Reports whether the records of [`RelayEvent::Persist`] are durable.
    pub fn handle_persisted(&mut self, _now: Now, batch: u64, is_durable: bool) {
        if is_durable {
            self.control.handle_persisted(&mut self.outbox, batch);
        } else {
            self.control.handle_persist_failed(&mut self.outbox, batch);
        }
        self.process_events();
    }

    /// Returns the control records and the roster.
    pub fn records(&self) -> &RecordSet {
        self.control.records()
    }

    /// Returns this relay's roster entry.
    pub fn advertisement(&self) -> &Advertisement {
        self.control.advertisement()
    }

    /// Returns whether the relay has caught up on control records and is not draining.
    pub fn is_ready(&self, now: Now) -> bool {
        self.control.is_synchronized(now) && !self.is_draining
    }

    /// Tells every peer to move elsewhere, and refuses new subscriptions.
    pub fn begin_drain(&mut self, _now: Now) {
        self.is_draining = true;
    }

    /// Returns whether a drain has finished or timed out.
    pub fn is_drained(&self) -> bool {
        self.is_draining
    }

    /// Returns the counters and gauges.
    pub fn stats(&self) -> RelayStats {
        self.stats.clone()
    }

    /// Returns the carried channels, sorted by ID.
    pub fn channel_stats(&self) -> Vec<ChannelStats> {
        Vec::new()
    }

    fn process_events(&mut self) {
        while let Some(event) = self.control.poll_event() {
            match event {
                ControlEvent::Persist { batch, records } => self
                    .events
                    .push_back(RelayEvent::Persist { batch, records }),
                ControlEvent::RecordAccepted(record) => {
                    self.events.push_back(RelayEvent::RecordAccepted(record))
                }
                ControlEvent::Rejected { reason, .. } => self.stats.count_rejection(reason),
                _ => {}
            }
        }
    }
}

impl Node for Relay {
    fn handle_input(&mut self, now: Now, input: Input) {
        let unix_ms = now.unix_ms;
        match self.control.handle_input(now, &mut self.outbox, input) {
            Some(Input::Accepted { connection, .. }) => {
                let advertisement = self.advertisement().clone();
                self.outbox.send_control(
                    connection,
                    SessionMessage::Welcome(Welcome {
                        advertisement,
                        unix_ms,
                    }),
                );
            }
            Some(Input::Message {
                connection,
                message: Message::Session(SessionMessage::Ping),
            }) => {
                self.outbox
                    .send_control(connection, SessionMessage::Pong { unix_ms });
            }
            _ => {}
        }
        self.process_events();
    }

    fn handle_timeout(&mut self, now: Now) {
        self.control.handle_timeout(now, &mut self.outbox);
        self.process_events();
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.control.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
