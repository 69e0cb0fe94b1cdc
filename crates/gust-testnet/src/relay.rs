//! A relay's machine: its settings, its disk and, while it runs, its process.

use std::borrow::{Borrow, BorrowMut};
use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ControlRecord, OriginKey};
use gust_malicious::{AttackSettings, MaliciousRelay};
use gust_swarm::archive::{DiskRequest, DiskResponse, MemoryStore};
use gust_swarm::broadcasts::{BroadcastWrite, StoredBroadcasts};
use gust_swarm::control::RecordSet;
use gust_swarm::{Relay, RelayEvent, RelaySettings};
use gust_wire::{Command, Input, Instant, Node, Now};

/// The real store trusts its watermark for this long after a stop.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(120);

type DiskFilter = Box<dyn FnMut(&DiskRequest) -> Option<DiskResponse>>;

/// What a relay stores. A clone is a backup.
#[derive(Clone, Debug)]
pub struct RelayDisk {
    /// The control database.
    pub records: BTreeMap<OriginKey, ControlRecord>,
    /// The broadcast records.
    pub broadcasts: StoredBroadcasts,
    /// The segment store.
    pub segments: MemoryStore,
}

/// A relay's machine.
pub struct RelayHost {
    /// They take effect at the next start. Their marker is updated like the file beside a relay's key.
    pub settings: RelaySettings,
    /// Use [`crate::TestNetwork::replace_disk`] to replace it.
    pub disk: RelayDisk,
    /// The time from a request to the end of its read or group fsync.
    pub disk_latency: Duration,
    /// While it is set, segment writes are not synced and so not answered.
    pub is_sync_blocked: bool,
    /// Answers a request in place of the segment store, unless it returns `None`.
    pub disk_filter: DiskFilter,
    attack: Option<AttackSettings>,
    process: Option<Box<Process>>,
    /// When a relay that had caught up left the disk as it is now.
    complete_at: Option<Instant>,
}

struct Process {
    node: MaliciousRelay,
    is_caught_up: bool,
    unsynced_batches: Vec<(u64, Vec<ControlRecord>)>,
    unsynced_broadcasts: Option<BroadcastWrite>,
    disk_responses: Vec<DiskResponse>,
    disk_deadline: Option<Instant>,
}

impl Default for RelayDisk {
    /// Returns an empty disk without a quota.
    fn default() -> Self {
        Self {
            records: BTreeMap::new(),
            broadcasts: StoredBroadcasts::default(),
            segments: MemoryStore::new(u64::MAX),
        }
    }
}

impl RelayDisk {
    /// Writes `records` to the control database.
    pub fn write_records(&mut self, records: impl IntoIterator<Item = ControlRecord>) {
        let records = records.into_iter();
        (self.records).extend(records.map(|record| (record.origin_key(), record)));
    }
}

impl RelayHost {
    pub(crate) fn new(settings: RelaySettings, disk_latency: Duration) -> Self {
        Self {
            settings,
            disk: RelayDisk::default(),
            disk_latency,
            is_sync_blocked: false,
            disk_filter: Box::new(|_| None),
            attack: None,
            process: None,
            complete_at: None,
        }
    }

    /// Returns the state machine, unless the relay has stopped.
    pub fn get_relay(&self) -> Option<&Relay> {
        Some(self.process.as_ref()?.node.borrow())
    }

    /// The same, for changing it.
    pub fn get_relay_mut(&mut self) -> Option<&mut Relay> {
        Some(self.process.as_mut()?.node.borrow_mut())
    }

    /// Returns whether the relay is malicious.
    pub fn is_malicious(&self) -> bool {
        self.attack.is_some()
    }

    /// Makes the relay malicious, also after its restarts, or with `None` honest.
    pub fn set_attack(&mut self, attack: Option<AttackSettings>) {
        self.attack = attack;
        match (&mut self.process, &self.attack) {
            (Some(process), Some(attack)) => process.node.start_attack(attack.clone()),
            (Some(process), None) => process.node.stop_attack(),
            (None, _) => {}
        }
    }

    pub(crate) fn start_process(&mut self, now: Now, seed: u64) {
        let is_complete =
            (self.complete_at.take()).is_some_and(|time| now.instant - time < MAX_IDLE_DURATION);
        let mut recovered = self.disk.segments.recover_index();
        recovered.incomplete_through_seconds = is_complete.then_some(0);
        let records = self.disk.records.values().cloned().collect();
        let records = RecordSet::from_stored(records, &self.settings.network);
        let settings = RelaySettings {
            seed,
            ..self.settings.clone()
        };
        self.process = Some(Box::new(Process {
            node: MaliciousRelay::new(
                Relay::new(settings, records, recovered, now)
                    .with_broadcasts(self.disk.broadcasts.clone()),
            ),
            is_caught_up: is_complete,
            unsynced_batches: Vec::new(),
            unsynced_broadcasts: None,
            disk_responses: Vec::new(),
            disk_deadline: None,
        }));
        self.set_attack(self.attack.clone());
    }

    /// The kernel completes the writes of a killed process.
    pub(crate) fn kill_process(&mut self, now: Instant) {
        if let Some(process) = self.process.take() {
            self.complete_at = process.is_caught_up.then_some(now);
            self.disk.segments.sync();
            (self.disk.broadcasts).apply_write(process.unsynced_broadcasts.unwrap_or_default());
            for (_, records) in process.unsynced_batches {
                self.disk.write_records(records);
            }
        }
    }

    pub(crate) fn lose_power(&mut self) {
        self.process = None;
        self.complete_at = None;
        self.disk.segments.lose_power();
    }

    pub(crate) fn replace_disk(&mut self, disk: RelayDisk) {
        self.disk = disk;
        self.lose_power();
    }

    /// Passes the relay's requests to its disk.
    pub(crate) fn submit_requests(&mut self, now: Instant) {
        let Some(process) = &mut self.process else {
            return;
        };
        let relay: &mut Relay = process.node.borrow_mut();
        while let Some(request) = relay.poll_disk_request() {
            process.is_caught_up |= matches!(request, DiskRequest::MarkCaughtUp);
            let response =
                (self.disk_filter)(&request).or_else(|| self.disk.segments.submit(request));
            process.disk_responses.extend(response);
        }
        while let Some(event) = relay.poll_event() {
            match event {
                RelayEvent::Persist { batch, records } => {
                    process.unsynced_batches.push((batch, records))
                }
                RelayEvent::WriteMarker(marker) => self.settings.marker = Some(marker),
                RelayEvent::RecordAccepted(_) => {}
            }
        }
        if let Some(write) = relay.poll_broadcast_write() {
            process.unsynced_broadcasts = Some(write);
        }
        if !process.disk_responses.is_empty()
            || process.unsynced_broadcasts.is_some()
            || !process.unsynced_batches.is_empty()
            || self.disk.segments.has_unsynced_writes() && !self.is_sync_blocked
        {
            process.disk_deadline.get_or_insert(now + self.disk_latency);
        }
    }
}

impl Node for RelayHost {
    fn handle_input(&mut self, now: Now, input: Input) {
        if let Some(process) = &mut self.process {
            process.node.handle_input(now, input);
        }
        self.submit_requests(now.instant);
    }

    fn handle_timeout(&mut self, now: Now) {
        let Some(process) = &mut self.process else {
            return;
        };
        let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now.instant);
        if is_due(process.disk_deadline) {
            process.disk_deadline = None;
            if !self.is_sync_blocked {
                process.disk_responses.extend(self.disk.segments.sync());
            }
            let relay: &mut Relay = process.node.borrow_mut();
            for response in process.disk_responses.drain(..) {
                relay.handle_disk_response(now, response);
            }
            if let Some(write) = process.unsynced_broadcasts.take() {
                self.disk.broadcasts.apply_write(write);
                relay.handle_broadcast_write(now, true);
            }
            for (batch, records) in process.unsynced_batches.drain(..) {
                self.disk.write_records(records);
                relay.handle_persisted(now, batch, true);
            }
        }
        if is_due(process.node.poll_timeout()) {
            process.node.handle_timeout(now);
            assert!(
                !is_due(process.node.poll_timeout()),
                "the relay's timeout is still due after handle_timeout"
            );
        }
        self.submit_requests(now.instant);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let process = self.process.as_ref()?;
        let timeouts = [process.node.poll_timeout(), process.disk_deadline];
        timeouts.into_iter().flatten().min()
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.process.as_mut()?.node.poll_command()
    }
}
