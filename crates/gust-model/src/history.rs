//! What happened in a run: the faults, each publisher's events, and what each command gave its user.
//!
//! Times are Unix milliseconds, so a segment's sequence is about its time in seconds.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use gust_log::{BroadcastId, Position, REGISTRAR_COUNT, RelayId};
use gust_net::client::ShowListing;
use gust_publisher::{PublishError, PublisherEvent};
use gust_testnet::{FetchOutcome, Host, WatchOutcome};
use gust_viewer::{ChannelStatus, StartAt};

use crate::finding::Limit;
use crate::scenario::{Cut, Ending, KeyKind, Phase, ReadKind, Role, Scenario, Side, SpoolSource};

pub struct History {
    pub scenario: Scenario,
    /// The executed actions, as text.
    pub actions: Vec<(u64, String)>,
    pub relays: RelayHistory,
    pub runs: Vec<Run>,
    pub reads: Vec<Read>,
    /// Those of the first channel.
    pub revocations: Vec<Revocation>,
    /// When relays confirmed a `gust key vouch`.
    pub vouch_times: Vec<u64>,
    /// The sequences of the signed raid notices.
    pub raid_sequences: Vec<u64>,
    /// For each channel, the sequences that are on the disk of a running honest relay at the end.
    pub stored_sequences: Vec<BTreeSet<u64>>,
    /// When the last temporary fault ended.
    pub recovered_ms: Option<u64>,
    /// When viewers and publishers were stopped.
    pub stopped_ms: u64,
}

/// The faults of the relays.
#[derive(Default)]
pub struct RelayHistory {
    pub ids: Vec<RelayId>,
    /// That of the first channel at the start.
    pub storage_order: Vec<usize>,
    /// No such lease lapses within a run.
    pub has_default_leases: bool,
    pub colluders: BTreeSet<usize>,
    /// Each lasts from its time to that of the next.
    pub states: Vec<(u64, NetworkState)>,
    /// When each relay departed, or its disk was wiped or restored.
    pub disk_losses: Vec<(u64, usize)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NetworkState {
    pub relay_count: usize,
    /// Relays that are stopped, paused, firewalled or slow.
    pub impaired: BTreeSet<usize>,
    pub partition: Option<Partition>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    pub cut: Cut,
    /// The relays on [`Side::Other`].
    pub other_relays: BTreeSet<usize>,
    /// A relay has joined since it began.
    pub has_join: bool,
}

/// A client's machine.
pub struct Machine {
    pub host: Host,
    pub side: Side,
    pub started_ms: u64,
    /// When it was paused or cut off from every relay.
    pub outages: Vec<Range<u64>>,
}

/// One run of `gust publish`, which is one show.
pub struct Run {
    pub machine: Machine,
    pub channel: usize,
    pub role: Role,
    pub key_kind: KeyKind,
    pub spool: SpoolSource,
    /// When and how the scenario ended it.
    pub ending: Option<(u64, Ending)>,
    pub events: Vec<(u64, PublisherEvent)>,
    /// The last part of each segment in its state directory at its start.
    pub initial_positions: Vec<Position>,
    /// The sequences in its state directory at its end, those set aside included.
    pub final_sequences: BTreeSet<u64>,
}

pub struct Revocation {
    pub floor: u64,
    pub submitted_ms: u64,
    /// When `gust key revoke` succeeded.
    pub confirmed_ms: Option<u64>,
}

pub struct Read {
    pub machine: Machine,
    pub channel: usize,
    pub kind: ReadKind,
    pub phase: Phase,
    pub request: Request,
    /// The relays that it knows at its start.
    pub contacts: Vec<usize>,
    pub ended_ms: u64,
    pub outcome: Outcome,
}

/// The arguments of a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    NewestShow,
    /// The show of the run with this index, and its ID.
    Show(usize, BroadcastId),
    Range(RangeInclusive<u64>),
    Status,
    Shows,
    Watch(StartAt),
}

pub enum Outcome {
    Fetch(FetchOutcome),
    Status(Result<ChannelStatus, String>),
    Shows(Result<ShowListing, String>),
    Watch(WatchOutcome),
    /// The command never ended.
    Timeout,
}

impl Run {
    pub fn get_result(&self) -> Option<(u64, Result<(), PublishError>)> {
        match self.events.last()? {
            (time_ms, PublisherEvent::Stopped(result)) => Some((*time_ms, *result)),
            _ => None,
        }
    }

    /// Returns whether it has exited with the error that it keeps unspread files, and has that of `sequence`.
    pub fn is_reported_unspread(&self, sequence: u64) -> bool {
        matches!(
            self.get_result(),
            Some((_, Err(PublishError::NotSpread { .. })))
        ) && self.final_sequences.contains(&sequence)
    }

    /// Returns the ID of its show, which is that of its first broadcast.
    pub fn find_show_id(&self) -> Option<BroadcastId> {
        self.events.iter().find_map(|(_, event)| match event {
            PublisherEvent::Published(part) => Some(part.header.broadcast),
            _ => None,
        })
    }
}

impl Machine {
    pub fn has_outage(&self, times: &RangeInclusive<u64>) -> bool {
        (self.outages.iter())
            .any(|outage| outage.start <= *times.end() && outage.end >= *times.start())
    }
}

impl NetworkState {
    /// Returns whether a client on `side` can use the relay at `index`.
    pub fn is_usable(&self, index: usize, side: Side) -> bool {
        let is_on_side = |partition: &Partition| {
            partition.other_relays.contains(&index) == (side == Side::Other)
        };
        !self.impaired.contains(&index) && self.partition.as_ref().is_none_or(is_on_side)
    }
}

impl RelayHistory {
    /// Returns the states that held at some of `times`.
    pub fn iter_states(&self, times: &RangeInclusive<u64>) -> impl Iterator<Item = &NetworkState> {
        let [first, end] = [times.start(), times.end()].map(|time| {
            self.states
                .partition_point(|(state_ms, _)| state_ms <= time)
        });
        self.states[first.saturating_sub(1)..end]
            .iter()
            .map(|(_, state)| state)
    }

    pub fn iter_partitions(&self, times: &RangeInclusive<u64>) -> impl Iterator<Item = &Partition> {
        self.iter_states(times)
            .filter_map(|state| state.partition.as_ref())
    }

    /// Returns the accepted limit by which both sides of a partition can have a quorum at some of `times`.
    pub fn find_quorum_limit(&self, times: &RangeInclusive<u64>) -> Option<Limit> {
        self.iter_partitions(times)
            .find_map(|partition| match partition.cut {
                Cut::SpannedByColluders if !self.colluders.is_empty() => {
                    Some(Limit::ColludersSpanPartition)
                }
                _ => partition.has_join.then_some(Limit::RanksChangeInPartition),
            })
    }

    /// Returns whether the relay at `index` is honest, and a client on `side` can use it at all of `times`.
    pub fn is_helpful(&self, index: usize, side: Side, times: &RangeInclusive<u64>) -> bool {
        !self.colluders.contains(&index)
            && self
                .iter_states(times)
                .all(|state| state.is_usable(index, side))
    }

    /// Returns whether at least half of the first channel's registrars collude or have departed, and still have their ranks.
    pub fn lacks_registrars(&self, time_ms: u64) -> bool {
        let registrars = &self.storage_order[..REGISTRAR_COUNT.min(self.storage_order.len())];
        let is_helpful =
            |&&index: &&usize| self.is_helpful(index, Side::Main, &(time_ms..=time_ms));
        self.has_default_leases
            && 2 * registrars.iter().filter(is_helpful).count() <= registrars.len()
    }

    /// Returns whether colluders span a partition at `time_ms`, and each honest relay on `side` loses its disk before
    /// that partition ends. If `last_event_ms` of every publisher precedes that too, only colluders have what was registered there.
    pub fn is_side_lost(&self, side: Side, time_ms: u64, last_event_ms: u64) -> bool {
        let Some(state) = self.iter_states(&(time_ms..=time_ms)).next() else {
            return false;
        };
        let healed_ms = (self.states.iter())
            .find(|(state_ms, later)| *state_ms > time_ms && later.partition != state.partition)
            .map_or(u64::MAX, |(state_ms, _)| *state_ms);
        state.partition.as_ref().is_some_and(|partition| {
            let mut honest = (0..state.relay_count).filter(|index| {
                !self.colluders.contains(index)
                    && partition.other_relays.contains(index) == (side == Side::Other)
            });
            partition.cut == Cut::SpannedByColluders
                && last_event_ms < healed_ms
                && honest.clone().next().is_some()
                && honest.all(|index| self.has_lost_disk(index, &(time_ms..=healed_ms)))
        })
    }

    pub fn has_lost_disk(&self, index: usize, times: &RangeInclusive<u64>) -> bool {
        (self.disk_losses.iter()).any(|(time_ms, relay)| *relay == index && times.contains(time_ms))
    }
}
