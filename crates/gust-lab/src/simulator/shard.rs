//! A share of the hosts, with a calendar of their events.
//!
//! Hosts cannot affect each other within one window, so a shard runs each host through the whole
//! window in turn. That needs one sort per window and no global priority queue.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Mutex;

use gust_check::{History, Time};
use gust_malicious::inspect::get_header;
use gust_swarm::SharedChunks;
use rustc_hash::FxHashMap;

use super::World;
use super::diagnosis::Diagnosis;
use super::event::{Event, EventKey, EventKind, Scheduler};
use super::history_file::HistoryFile;
use super::host::Host;
use super::topology::HostId;
use crate::director::Observation;
use crate::prefetch::prefetch_value;

/// The events that other shards have sent to one shard.
pub(super) type Inbox = Mutex<Vec<Event>>;

/// What the hosts of a shard have produced.
#[derive(Default)]
pub(super) struct Results {
    pub history: History,
    pub observations: Vec<(Time, HostId, Observation)>,
    pub trace_lines: Vec<(Time, HostId, String)>,
    pub diagnosis: Diagnosis,
    pub event_count: u64,
}

pub(super) struct Shard {
    /// Host `h` is entry `h / shard_count` of shard `h % shard_count`.
    hosts: Vec<Option<Box<Host>>>,
    /// Events by the index of their window.
    calendar: FxHashMap<i64, Vec<Event>>,
    /// Events for each shard, sent at the end of the window.
    outgoing: Vec<Vec<Event>>,
    /// The running host's events within the window, as indices into the window's events.
    agenda: BinaryHeap<Reverse<(EventKey, u32)>>,
    new_events: Vec<Event>,
    pub results: Results,
    history_file: HistoryFile,
}

impl Shard {
    pub fn new(shard_count: usize) -> Self {
        Self {
            hosts: Vec::new(),
            calendar: FxHashMap::default(),
            outgoing: (0..shard_count).map(|_| Vec::new()).collect(),
            agenda: BinaryHeap::new(),
            new_events: Vec::new(),
            results: Results::default(),
            history_file: HistoryFile::default(),
        }
    }

    pub fn insert_event(&mut self, world: &World, event: Event) {
        self.calendar
            .entry(event.key.time.div_euclid(world.window_length))
            .or_default()
            .push(event);
    }

    /// Runs window number `window` for the shard with this `index`.
    pub fn run_window(&mut self, world: &World, inboxes: &[Inbox], index: usize, window: i64) {
        let mut received = std::mem::take(&mut self.outgoing[index]);
        std::mem::swap(&mut received, &mut lock_inbox(&inboxes[index]));
        received
            .drain(..)
            .for_each(|event| self.insert_event(world, event));
        self.outgoing[index] = received;

        let Some(mut events) = self.calendar.remove(&window) else {
            return;
        };
        let mut order: Vec<_> = (0..)
            .zip(&events)
            .map(|(index, event)| (event.host, index))
            .collect();
        order.sort_unstable();
        let mut position = 0;
        for group in order.chunk_by(|first, second| first.0 == second.0) {
            for _ in group {
                self.prefetch_events(world, &order[position..], &events);
                position += 1;
            }
            self.agenda.extend(
                group
                    .iter()
                    .map(|&(_, index)| Reverse((events[index as usize].key, index))),
            );
            self.run_host(
                world,
                group[0].0,
                &mut events,
                (window + 1) * world.window_length,
            );
        }
        for (events, inbox) in self
            .outgoing
            .iter_mut()
            .zip(inboxes)
            .filter(|(events, _)| !events.is_empty())
        {
            lock_inbox(inbox).append(events);
        }
    }

    /// Lets the relays share what is equal in their tables. They are the first hosts.
    pub fn share_chunks(&mut self, world: &World, shared: &SharedChunks) {
        let relay_count = (world.environment.plan.relays.len()).div_ceil(self.outgoing.len());
        let relays = self.hosts.iter_mut().take(relay_count).flatten();
        relays.for_each(|host| host.share_chunks(shared));
    }

    /// Ends every actor.
    pub fn finish(&mut self, world: &World, now: Time) {
        for mut host in self.hosts.drain(..).flatten() {
            host.finish(now, world, &mut self.results);
        }
    }

    /// Frees the memory of what has been recorded so far.
    pub fn flush_history(&mut self) -> anyhow::Result<()> {
        self.history_file.write_batch(&mut self.results.history)
    }

    /// Appends all that has been recorded to `history`.
    pub fn collect_history(self, history: &mut History) -> anyhow::Result<()> {
        self.history_file.read_batches(history)?;
        history.merge(self.results.history);
        Ok(())
    }

    /// Loads what the `upcoming` events need, in steps that each follow the pointers which the
    /// step before has loaded.
    fn prefetch_events(&self, world: &World, upcoming: &[(HostId, u32)], events: &[Event]) {
        let get_entry = |distance: usize| {
            let &(host, index) = upcoming.get(distance)?;
            Some((
                self.hosts.get(host as usize / self.outgoing.len())?,
                &events[index as usize],
            ))
        };
        if let Some((slot, event)) = get_entry(4) {
            prefetch_value(slot);
            prefetch_value(event);
        }
        if let Some((Some(host), event)) = get_entry(2) {
            prefetch_value(&**host);
            prefetch_value(world.topology.get_link(event.host));
            event.kind.get_message().map(prefetch_value);
        }
        if let Some((Some(host), event)) = get_entry(1) {
            host.prefetch_state(&event.kind);
            if let Some(message) = event.kind.get_message() {
                prefetch_value(world.topology.get_link(event.key.source));
                if let Some(header) = get_header(message) {
                    prefetch_value(header.content());
                }
            }
        }
    }

    fn run_host(&mut self, world: &World, host: HostId, events: &mut Vec<Event>, window_end: Time) {
        let shard_count = self.outgoing.len();
        let slot = host as usize / shard_count;
        if slot >= self.hosts.len() {
            self.hosts.resize_with(slot + 1, || None);
        }
        let event_count = events.len();
        while let Some(Reverse((key, index))) = self.agenda.pop() {
            let kind = std::mem::replace(&mut events[index as usize].kind, EventKind::Timeout);
            let mut scheduler = Scheduler {
                now: key.time,
                host,
                topology: &world.topology,
                next_sequence: key.sequence,
                events: &mut self.new_events,
            };
            Host::dispatch_event(
                &mut self.hosts[slot],
                &mut scheduler,
                world,
                &mut self.results,
                key.source,
                kind,
            );
            self.results.event_count += 1;
            while let Some(event) = self.new_events.pop() {
                if event.key.time < window_end {
                    assert_eq!(
                        event.host, host,
                        "a packet arrived within the window in which it was sent"
                    );
                    self.agenda.push(Reverse((event.key, events.len() as u32)));
                    events.push(event);
                } else if event.host == host {
                    self.insert_event(world, event);
                } else {
                    self.outgoing[event.host as usize % shard_count].push(event);
                }
            }
        }
        events.truncate(event_count);
    }
}

fn lock_inbox(inbox: &Inbox) -> std::sync::MutexGuard<'_, Vec<Event>> {
    inbox
        .lock()
        .expect("no code panics while it holds an inbox")
}
