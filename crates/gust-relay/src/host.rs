//! Connects a relay's state machine to its stores, which run on threads of their own.

use std::borrow::BorrowMut;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use gust_log::{ControlRecord, RelayId};
use gust_store::{BroadcastStore, ControlStore, SegmentStore, SegmentStoreError, StoreOptions};
use gust_swarm::archive::{DiskError, DiskResponse, Recovered};
use gust_swarm::broadcasts::BroadcastWrite;
use gust_swarm::control::MembershipMarker;
use gust_swarm::{Relay, RelayEvent, RelaySettings};
use gust_wire::{Command, ConnectionId, Input, Instant, Node, Now};

use super::certificate_expiry::CertificateExpiry;
use super::limits::Limits;
use super::marker::write_marker;
use super::memory_monitor::MemoryMonitor;
use super::store_thread::{StoreThread, StoreWriter};
use super::traffic_quota::Allowance;
use crate::server::{ServedNode, ServerHandle, ServerLoad};

/// A [`Relay`], or a wrapper that observes or alters one.
pub trait RelayNode: Node + BorrowMut<Relay> + Send + 'static {}

impl<N: Node + BorrowMut<Relay> + Send + 'static> RelayNode for N {}

/// Receives each control record that the relay accepts.
pub type RecordObserver = Box<dyn FnMut(&ControlRecord) + Send>;

/// The node that the server runs: a relay whose disk requests go to the store threads.
pub struct RelayHost<N> {
    /// The relay or its wrapper.
    pub node: N,
    control_writer: StoreThread<(u64, Vec<ControlRecord>)>,
    /// A thread and a file of their own, so that no revocation waits for them.
    broadcast_writer: StoreThread<BroadcastWrite>,
    marker_writer: StoreThread<MembershipMarker>,
    segment_store: SegmentStore,
    record_observer: RecordObserver,
    status: HostStatus,
    handle: ServerHandle<Self>,
}

/// What the host knows of a relay's condition, and its state machine does not.
pub(super) struct HostStatus {
    pub started_at: Instant,
    pub limits: Limits,
    pub memory: MemoryMonitor,
    pub browser_expiry: CertificateExpiry,
    pub is_webtransport_enabled: bool,
    pub is_draining: bool,
    /// Why the latest write of a segment failed, and the bytes that were stored then.
    pub write_failure: Option<(DiskError, u64)>,
    /// The latest write of the traffic credit failed.
    has_credit_write_failed: bool,
}

impl HostStatus {
    pub fn new(
        started_at: Instant,
        limits: Limits,
        browser_expiry: CertificateExpiry,
        memory: MemoryMonitor,
    ) -> Self {
        Self {
            started_at,
            limits,
            memory,
            browser_expiry,
            is_webtransport_enabled: false,
            is_draining: false,
            write_failure: None,
            has_credit_write_failed: false,
        }
    }
}

/// Where a relay writes.
pub(super) struct Stores<N> {
    pub control_store: ControlStore,
    pub broadcast_store: BroadcastStore,
    pub segments: PendingSegmentStore<N>,
    pub marker_path: PathBuf,
}

/// An open segment store whose responses go to a server that has yet to start.
pub(super) struct PendingSegmentStore<N> {
    store: SegmentStore,
    handle: Arc<OnceLock<ServerHandle<RelayHost<N>>>>,
}

impl<N: RelayNode> PendingSegmentStore<N> {
    pub fn open(
        directory: &Path,
        options: StoreOptions,
    ) -> Result<(Self, Recovered), SegmentStoreError> {
        let handle: Arc<OnceLock<ServerHandle<RelayHost<N>>>> = Arc::default();
        let receiver = handle.clone();
        let (store, recovered) = SegmentStore::open(directory, options, move |response| {
            receiver
                .wait()
                .submit_task(|host, now| host.handle_disk_response(now, response));
        })?;
        Ok((Self { store, handle }, recovered))
    }
}

impl<N: RelayNode> RelayHost<N> {
    pub(super) fn new(
        node: N,
        stores: Stores<N>,
        record_observer: RecordObserver,
        status: HostStatus,
        handle: &ServerHandle<Self>,
    ) -> Self {
        let Stores {
            control_store,
            broadcast_store,
            segments,
            marker_path,
        } = stores;
        let handle = segments.handle.get_or_init(|| handle.clone()).clone();
        let broadcast_writer = StoreThread::spawn(BroadcastWriter(broadcast_store, handle.clone()));
        let marker_writer = StoreThread::spawn(MarkerWriter(marker_path));
        let control_writer = StoreThread::spawn(ControlWriter(control_store, handle.clone()));
        Self {
            node,
            control_writer,
            broadcast_writer,
            marker_writer,
            segment_store: segments.store,
            record_observer,
            status,
            handle,
        }
    }

    /// The relay.
    pub fn relay(&self) -> &Relay {
        self.node.borrow()
    }

    /// The relay.
    pub fn relay_mut(&mut self) -> &mut Relay {
        self.node.borrow_mut()
    }

    pub(super) fn status(&self) -> &HostStatus {
        &self.status
    }

    /// Returns whether a write of control or broadcast records has failed or hangs.
    pub(super) fn is_record_store_blocked(&self) -> bool {
        self.control_writer.is_blocked() || self.broadcast_writer.is_blocked()
    }

    /// Returns whether a write of the marker, or of the traffic credit beside it, has failed or hangs.
    pub(super) fn is_marker_blocked(&self) -> bool {
        self.marker_writer.is_blocked()
            || self.status.has_credit_write_failed && self.status.limits.allowance.is_some()
    }

    pub(super) fn record_credit_write(&mut self, has_failed: bool) {
        self.status.has_credit_write_failed = has_failed;
    }

    pub(super) fn apply_settings(&mut self, now: Now, settings: RelaySettings, limits: Limits) {
        let buffer_shares = self.status.limits.buffer_shares;
        self.status.limits = limits;
        self.status.limits.buffer_shares = buffer_shares;
        (self.status.write_failure).take_if(|(error, _)| *error == DiskError::Full);
        self.segment_store.set_quota(limits.disk_bytes);
        self.relay_mut().apply_settings(now, settings);
        self.apply_limits();
    }

    pub(super) fn apply_allowance(&mut self, allowance: Allowance) {
        self.status.limits.allowance = Some(allowance);
        self.apply_limits();
    }

    /// Passes on the limits that follow the traffic credit and the resident memory.
    fn apply_limits(&mut self) {
        let limits = self.status.limits;
        (self.relay_mut()).set_capacity(limits.get_live_mbit(), limits.get_cache_bytes());
        self.relay_mut().set_buffer_shares(limits.buffer_shares);
        self.handle.set_limits(limits.to_server_limits());
    }

    pub(super) fn begin_drain(&mut self, now: Now) {
        self.status.is_draining = true;
        self.relay_mut().begin_drain(now);
    }

    fn handle_disk_response(&mut self, now: Now, response: DiskResponse) {
        if let DiskResponse::Written { result, .. } = response
            && result != Err(DiskError::Reserved)
        {
            let get_stored_bytes = || self.relay().archive_stats().stored_bytes;
            self.status.write_failure = result.err().map(|error| (error, get_stored_bytes()));
        }
        self.relay_mut().handle_disk_response(now, response);
    }

    fn dispatch_disk_work(&mut self) {
        while let Some(request) = self.relay_mut().poll_disk_request() {
            self.segment_store.submit(request);
        }
        if let Some(write) = self.relay_mut().poll_broadcast_write() {
            self.broadcast_writer.submit_job(write);
        }
        while let Some(event) = self.relay_mut().poll_event() {
            match event {
                RelayEvent::Persist { batch, records } => {
                    self.control_writer.submit_job((batch, records))
                }
                RelayEvent::WriteMarker(marker) => self.marker_writer.submit_job(marker),
                RelayEvent::RecordAccepted(record) => (self.record_observer)(&record),
            }
        }
    }
}

impl<N: RelayNode> Node for RelayHost<N> {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.node.handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.node.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.node.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        let command = self.node.poll_command();
        if command.is_none() {
            self.dispatch_disk_work();
        }
        command
    }
}

impl<N: RelayNode> ServedNode for RelayHost<N> {
    fn is_certified_relay(&self, peer: RelayId) -> bool {
        self.relay().records().roster().get(peer).is_some()
    }

    fn is_protected(&self, connection: ConnectionId) -> bool {
        self.relay().is_relay_or_publisher(connection)
    }

    fn record_peer_address(&mut self, connection: ConnectionId, ip: IpAddr) {
        self.relay_mut().record_peer_address(connection, ip);
    }

    fn get_client_rate(&self) -> Option<u64> {
        self.relay().get_client_rate()
    }

    fn list_refusal_records(&self, prefix: &[u8]) -> Vec<ControlRecord> {
        self.relay().list_refusal_records(prefix)
    }

    fn handle_load(&mut self, now: Now, load: ServerLoad) {
        self.relay_mut().handle_input_delay(now, load.input_delay);
        self.relay_mut().handle_cpu_load(load.cpu_percent);
        self.relay_mut().set_uplink_limit(load.uplink_limit);
        let HostStatus { memory, limits, .. } = &mut self.status;
        if let Some(shares) = memory.poll_shares(now.instant, limits.resident_bytes)
            && std::mem::replace(&mut limits.buffer_shares, shares) != shares
        {
            self.apply_limits();
        }
    }
}

struct ControlWriter<N>(ControlStore, ServerHandle<RelayHost<N>>);

impl<N: RelayNode> StoreWriter for ControlWriter<N> {
    type Job = (u64, Vec<ControlRecord>);

    fn needs_reopening(&self) -> bool {
        self.0.needs_reopening()
    }

    fn write_job(&mut self, job: Option<Self::Job>) -> bool {
        let (batch, records) = job.unzip();
        let is_durable = (self.0.write_records(&records.unwrap_or_default()))
            .inspect_err(|error| tracing::error!(%error, "cannot store control records"))
            .is_ok();
        if let Some(batch) = batch {
            (self.1).submit_task(move |host, now| {
                host.relay_mut().handle_persisted(now, batch, is_durable)
            });
        }
        is_durable
    }
}

struct BroadcastWriter<N>(BroadcastStore, ServerHandle<RelayHost<N>>);

impl<N: RelayNode> StoreWriter for BroadcastWriter<N> {
    type Job = BroadcastWrite;

    fn needs_reopening(&self) -> bool {
        self.0.needs_reopening()
    }

    fn write_job(&mut self, job: Option<Self::Job>) -> bool {
        let is_requested = job.is_some();
        let is_durable = (self.0.apply_write(&job.unwrap_or_default()))
            .inspect_err(|error| tracing::error!(%error, "cannot store broadcast records"))
            .is_ok();
        if is_requested {
            (self.1).submit_task(move |host, now| {
                host.relay_mut().handle_broadcast_write(now, is_durable)
            });
        }
        is_durable
    }
}

/// A failed write is repeated with the next lease.
struct MarkerWriter(PathBuf);

impl StoreWriter for MarkerWriter {
    type Job = MembershipMarker;

    fn needs_reopening(&self) -> bool {
        false
    }

    fn write_job(&mut self, job: Option<Self::Job>) -> bool {
        let result = job.map_or(Ok(()), |marker| write_marker(&self.0, marker));
        (result.inspect_err(|error| tracing::error!("{error}"))).is_ok()
    }
}
