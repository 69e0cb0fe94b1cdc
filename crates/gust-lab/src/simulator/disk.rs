//! A relay's disk. A write is durable, and is answered, only after the next group fsync.

use gust_check::{CrashMode, MILLISECOND, RelayIndex, Time};
use gust_log::ControlRecord;
use gust_swarm::archive::{DiskResponse, MemoryStore};
use gust_swarm::broadcasts::BroadcastWrite;
use gust_swarm::control::MembershipMarker;
use gust_swarm::{Relay, RelayEvent, RelaySettings};
use gust_wire::Now;

use super::World;
use super::broadcast_log::BroadcastLog;
use super::event::{EventKind, Scheduler};
use super::record_log::RecordLog;

/// The time from a request to the end of its group fsync or read, as on a network block device.
const DISK_LATENCY: Time = 20 * MILLISECOND;

pub(super) struct Disk {
    records: RecordLog,
    unsynced_batches: Vec<(u64, Vec<ControlRecord>)>,
    /// It is stored beside the key, and so outlasts the disk.
    marker: Option<MembershipMarker>,
    broadcasts: BroadcastLog,
    unsynced_broadcasts: Option<BroadcastWrite>,
    segments: MemoryStore,
    quota_bytes: u64,
    /// Answers to reads and refused writes.
    responses: Vec<DiskResponse>,
    is_full: bool,
    is_busy: bool,
    busy_time: Time,
}

impl Disk {
    /// A relay that runs from the start has the roster on its disk. Others start empty.
    pub fn new(world: &World, relay: RelayIndex) -> Self {
        let planned = &world.environment.plan.relays[relay as usize];
        Self {
            records: if planned.start_time == 0 {
                RecordLog::new(world.initial_records.clone())
            } else {
                RecordLog::default()
            },
            unsynced_batches: Vec::new(),
            marker: None,
            broadcasts: BroadcastLog::new(world.broadcast_records.clone()),
            unsynced_broadcasts: None,
            segments: MemoryStore::new(planned.disk_bytes),
            quota_bytes: planned.disk_bytes,
            responses: Vec::new(),
            is_full: false,
            is_busy: false,
            busy_time: 0,
        }
    }

    pub fn load_relay(&mut self, settings: RelaySettings, now: Now) -> Relay {
        Relay::new(
            RelaySettings {
                marker: self.marker,
                ..settings
            },
            self.records.to_record_set(),
            self.segments.recover_index(),
            now,
        )
        .with_broadcasts(self.broadcasts.to_stored())
    }

    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
        self.segments
            .set_quota(if is_full { 0 } else { self.quota_bytes });
    }

    pub fn crash(&mut self, mode: CrashMode) {
        let unsynced_records = std::mem::take(&mut self.unsynced_batches)
            .into_iter()
            .flat_map(|(_, records)| records);
        let unsynced_broadcasts = self.unsynced_broadcasts.take().unwrap_or_default();
        match mode {
            CrashMode::Kill => {
                self.records.append_records(unsynced_records);
                self.broadcasts.apply_write(unsynced_broadcasts);
                self.segments.sync();
            }
            CrashMode::PowerLoss => self.segments.lose_power(),
            CrashMode::Destroy => {
                self.records = RecordLog::default();
                self.broadcasts.clear();
                self.segments = MemoryStore::new(0);
                self.set_full(self.is_full);
            }
        }
        self.responses.clear();
        self.is_busy = false;
    }

    /// Returns the number of requests.
    pub fn accept_requests(
        &mut self,
        world: &World,
        scheduler: &mut Scheduler,
        relay: &mut Relay,
    ) -> usize {
        let mut request_count = 0;
        while let Some(request) = relay.poll_disk_request() {
            let share_parts = |parts| world.segments.share_parts(parts);
            self.responses
                .extend(self.segments.submit_shared(request, share_parts));
            request_count += 1;
            self.schedule_completion(scheduler);
        }
        while let Some(event) = relay.poll_event() {
            match event {
                RelayEvent::Persist { batch, records } => {
                    self.unsynced_batches.push((batch, records));
                    self.schedule_completion(scheduler);
                }
                RelayEvent::WriteMarker(marker) => self.marker = Some(marker),
                RelayEvent::RecordAccepted(_) => {}
            }
        }
        if let Some(write) = relay.poll_broadcast_write() {
            self.unsynced_broadcasts = Some(write);
            self.schedule_completion(scheduler);
        }
        request_count
    }

    pub fn complete_operations(&mut self, now: Now, relay: &mut Relay) {
        self.is_busy = false;
        for response in self.responses.drain(..).chain(self.segments.sync()) {
            relay.handle_disk_response(now, response);
        }
        if let Some(write) = self.unsynced_broadcasts.take() {
            if !self.is_full {
                self.broadcasts.apply_write(write);
            }
            relay.handle_broadcast_write(now, !self.is_full);
        }
        for (batch, records) in self.unsynced_batches.drain(..) {
            if !self.is_full {
                self.records.append_records(records);
            }
            relay.handle_persisted(now, batch, !self.is_full);
        }
    }

    /// Returns how long a request was outstanding since the previous call.
    pub fn take_busy_time(&mut self) -> Time {
        std::mem::take(&mut self.busy_time)
    }

    fn schedule_completion(&mut self, scheduler: &mut Scheduler) {
        if !std::mem::replace(&mut self.is_busy, true) {
            self.busy_time += DISK_LATENCY;
            scheduler.schedule_local(scheduler.now + DISK_LATENCY, EventKind::DiskDone);
        }
    }
}
