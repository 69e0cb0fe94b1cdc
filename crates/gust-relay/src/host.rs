//! Connects a relay's state machine to its stores, which run on threads of their own.

use std::borrow::BorrowMut;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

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
use super::traffic_quota::Allowance;
use crate::server::{ServedNode, ServerHandle, ServerLoad};

/// Period at which an idle control store that is closed or deleted is opened again.
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
}

/// What the host knows of a relay's condition, and its state machine does not.
pub(super) struct HostStatus {
    pub started_at: Instant,
    pub limits: Limits,
    pub browser_expiry: CertificateExpiry,
    pub is_webtransport_enabled: bool,
    pub is_draining: bool,
    /// Why the latest write of a segment failed, and the bytes that were stored then.
    pub write_failure: Option<(DiskError, u64)>,
    /// The latest write of control records failed. It is repeated every second.
    pub has_control_write_failed: bool,
    /// The latest write of the marker failed. It is repeated with the next lease.
    pub has_marker_write_failed: bool,
}

impl HostStatus {
    pub fn new(started_at: Instant, limits: Limits, browser_expiry: CertificateExpiry) -> Self {
        Self {
            started_at,
            limits,
            browser_expiry,
            is_webtransport_enabled: false,
            is_draining: false,
            write_failure: None,
            has_control_write_failed: false,
            has_marker_write_failed: false,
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
        let broadcast_writer = StoreThread::spawn({
            let handle = handle.clone();
            move |writes| write_broadcast_records(broadcast_store, &writes, &handle)
        });
        let marker_writer = StoreThread::spawn({
            let handle = handle.clone();
            move |markers| write_markers(&marker_path, &markers, &handle)
        });
        let control_writer = StoreThread::spawn(move |batches| {
            write_control_records(control_store, &batches, &handle)
        });
        Self {
            node,
            control_writer,
            broadcast_writer,
            marker_writer,
            segment_store: segments.store,
            record_observer,
            status,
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

    pub(super) fn apply_settings(&mut self, now: Now, settings: RelaySettings, limits: Limits) {
        self.status.limits = limits;
        (self.status.write_failure).take_if(|(error, _)| *error == DiskError::Full);
        self.segment_store.set_quota(limits.disk_bytes);
        self.relay_mut().apply_settings(now, settings);
    }

    /// Applies `allowance`, and returns the new limits.
    pub(super) fn apply_allowance(&mut self, allowance: Allowance) -> Limits {
        self.status.limits.allowance = Some(allowance);
        let limits = self.status.limits;
        (self.relay_mut()).set_capacity(limits.get_live_mbit(), limits.cache_bytes);
        limits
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
    }
}

fn write_control_records<N: RelayNode>(
    mut store: ControlStore,
    batches: &mpsc::Receiver<(u64, Vec<ControlRecord>)>,
    handle: &ServerHandle<RelayHost<N>>,
) {
    loop {
        let (batch, records) = match batches.recv_timeout(STORE_CHECK_INTERVAL) {
            Ok((batch, records)) => (Some(batch), records),
            Err(RecvTimeoutError::Timeout) if store.needs_reopening() => (None, Vec::new()),
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let result = store.write_records(&records);
        let is_durable = result
            .inspect_err(|error| tracing::error!(%error, "cannot store control records"))
            .is_ok();
        handle.submit_task(move |host, now| {
            host.status.has_control_write_failed = !is_durable;
            if let Some(batch) = batch {
                host.relay_mut().handle_persisted(now, batch, is_durable);
            }
        });
    }
}

fn write_broadcast_records<N: RelayNode>(
    mut store: BroadcastStore,
    writes: &mpsc::Receiver<BroadcastWrite>,
    handle: &ServerHandle<RelayHost<N>>,
) {
    for write in writes {
        let is_durable = (store.apply_write(&write))
            .inspect_err(|error| tracing::error!(%error, "cannot store broadcast records"))
            .is_ok();
        handle
            .submit_task(move |host, now| host.relay_mut().handle_broadcast_write(now, is_durable));
    }
}

fn write_markers<N: RelayNode>(
    path: &Path,
    markers: &mpsc::Receiver<MembershipMarker>,
    handle: &ServerHandle<RelayHost<N>>,
) {
    while let Ok(marker) = markers.recv() {
        let has_failed = write_marker(path, markers.try_iter().last().unwrap_or(marker))
            .inspect_err(|error| tracing::error!("{error}"))
            .is_err();
        handle.submit_task(move |host, _| host.status.has_marker_write_failed = has_failed);
    }
}

/// A thread that processes jobs. Dropping it waits until the queued jobs are done, so the store is
/// closed when the server has stopped. The relay bounds its outstanding jobs.
struct StoreThread<J> {
    state: Option<(mpsc::Sender<J>, JoinHandle<()>)>,
}

impl<J: Send + 'static> StoreThread<J> {
    fn spawn(run: impl FnOnce(mpsc::Receiver<J>) + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self {
            state: Some((sender, thread::spawn(|| run(receiver)))),
        }
    }

    fn submit_job(&self, job: J) {
        let is_submitted = self
            .state
            .as_ref()
            .is_some_and(|(jobs, _)| jobs.send(job).is_ok());
        // A relay without its store must exit, so that its supervisor restarts it.
        assert!(is_submitted, "a store thread has panicked");
    }
}

impl<J> Drop for StoreThread<J> {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.state.take() {
            drop(jobs);
            // A thread that panicked has already printed its message.
            let _ = thread.join();
        }
    }
}
