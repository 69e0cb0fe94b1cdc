//! The state that every part of a relay shares.

use gust_log::{Advertisement, ChannelId, ConflictProof, ControlRecord, Rejection};
use gust_wire::{ConnectionId, ControlMessage, Now, Outbox};

use super::{ChannelPolicy, RelaySettings, RelayStats};
use crate::control::{ControlConfig, ControlPlane, RecordSet};
use crate::live::{Links, Load, Reports};

#[derive(Debug)]
pub(crate) struct Context {
    /// The time of the call in progress.
    pub now: Now,
    pub outbox: Outbox,
    pub control: ControlPlane,
    pub links: Links,
    pub reports: Reports,
    pub load: Load,
    pub stats: RelayStats,
    pub rng: fastrand::Rng,
    pub is_draining: bool,
    /// Connections that sent what no honest peer would. They are closed when the call ends.
    pub offenders: Vec<ConnectionId>,
    channel_policy: ChannelPolicy,
}

impl Context {
    pub fn new(settings: RelaySettings, records: RecordSet, now: Now) -> Self {
        let RelaySettings {
            key,
            advertisement,
            network,
            seed,
            bandwidth_mbit,
            cache_bytes,
            channel_policy,
        } = settings;
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            now,
            outbox: Outbox::default(),
            control: ControlPlane::new(
                ControlConfig {
                    key,
                    advertisement,
                    network,
                    seed: rng.u64(..),
                },
                records,
                now,
            ),
            links: Links::default(),
            reports: Reports::default(),
            load: Load::new(bandwidth_mbit, cache_bytes),
            stats: RelayStats::default(),
            rng,
            is_draining: false,
            offenders: Vec::new(),
            channel_policy,
        }
    }

    /// Returns whether both the network and the operator admit `channel`.
    pub fn is_carriable(&self, channel: ChannelId) -> bool {
        self.control.is_admitted(channel) && self.channel_policy.is_allowed(channel)
    }

    /// Returns the link to `relay`, and dials it if there is none.
    pub fn open_link(&mut self, relay: &Advertisement) -> ConnectionId {
        self.links.open_link(
            self.now.instant,
            &mut self.outbox,
            self.control.advertisement(),
            relay,
        )
    }

    /// Sends the floor and proof of `channel`, if it has any.
    pub fn send_channel_records(&mut self, connection: ConnectionId, channel: ChannelId) {
        let records = self.control.records().channel_records(channel);
        if !records.is_empty() {
            self.outbox
                .send_control(connection, ControlMessage::Records(records));
        }
    }

    /// Stores and floods `record`, and returns whether it was new.
    pub fn submit_record(&mut self, record: ControlRecord) -> bool {
        self.control
            .submit_record(self.now, &mut self.outbox, record)
    }

    pub fn submit_proof(&mut self, proof: ConflictProof) {
        self.stats.conflicts_total += u64::from(self.submit_record(ControlRecord::Conflict(proof)));
    }

    /// Counts a rejected message, and marks its sender if the message proves misbehaviour.
    pub fn record_result(&mut self, connection: ConnectionId, result: Result<(), Rejection>) {
        if let Err(reason) = result {
            self.stats.count_rejection(reason);
            if reason.is_misbehaviour() {
                self.offenders.push(connection);
            }
        }
    }
}
