//! The state that every part of a relay shares.

use gust_log::{
    Advertisement, ChannelId, ConflictProof, ControlRecord, Rejection, RelayId, SignedHeader,
};
use gust_wire::{ConnectionId, ControlMessage, Input, Message, Now, Outbox, SilentRelays};

use crate::Budgets;
use crate::archive::{Archive, ArchiveContext, ArchiveSettings, Recovered};
use crate::control::{ControlConfig, ControlPlane, RecordSet};
use crate::links::Links;
use crate::network_clock::NetworkClock;
use crate::publisher_keys::PublisherKeys;
use crate::witness::Environment;
use crate::{ChannelPolicy, RelaySettings, RelayStats};

#[derive(Debug)]
pub(crate) struct Context {
    /// The time of the call in progress, as `clock` compensates it.
    pub now: Now,
    pub clock: NetworkClock,
    pub outbox: Outbox,
    pub control: ControlPlane,
    pub archive: Archive,
    pub links: Links,
    pub publisher_keys: PublisherKeys,
    pub budgets: Budgets,
    pub silent_relays: SilentRelays,
    pub stats: RelayStats,
    pub rng: fastrand::Rng,
    pub is_draining: bool,
    /// Connections that sent what no honest peer would. They are closed when the call ends.
    pub offenders: Vec<(ConnectionId, Rejection)>,
    channel_policy: ChannelPolicy,
}

impl Context {
    pub fn new(
        settings: RelaySettings,
        records: RecordSet,
        recovered: Recovered,
        now: Now,
    ) -> Self {
        let RelaySettings {
            key,
            advertisement,
            network,
            seed,
            retention,
            channel_policy,
            ..
        } = settings;
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut archive = Archive::new(
            ArchiveSettings {
                retention,
                memory_bytes: settings.memory_bytes,
                ..ArchiveSettings::new(key.clone(), rng.u64(..))
            },
            recovered,
            now,
        );
        archive.set_channel_policy(channel_policy.clone());
        Self {
            now,
            clock: NetworkClock::new(now),
            outbox: Outbox::default(),
            control: ControlPlane::new(
                ControlConfig {
                    key,
                    advertisement,
                    learned_port: settings.learned_port,
                    marker: settings.marker,
                    network,
                    seed: rng.u64(..),
                },
                records,
                now,
            ),
            archive,
            links: Links::default(),
            publisher_keys: PublisherKeys::default(),
            budgets: Budgets::default(),
            silent_relays: SilentRelays::default(),
            stats: RelayStats::default(),
            rng,
            is_draining: false,
            offenders: Vec::new(),
            channel_policy,
        }
    }

    /// See [`crate::Relay::apply_settings`].
    pub fn apply_settings(&mut self, settings: RelaySettings) {
        let config = ControlConfig {
            key: settings.key,
            advertisement: settings.advertisement,
            learned_port: settings.learned_port,
            marker: settings.marker,
            network: settings.network,
            seed: settings.seed,
        };
        (self.control).apply_config(self.clock.get_system_now(), &mut self.outbox, config);

        self.archive.set_memory_bytes(settings.memory_bytes);
        self.archive.clear_space_shortage();
        (self.archive).set_channel_policy(settings.channel_policy.clone());
        self.channel_policy = settings.channel_policy;
    }

    /// Returns the archive with what it borrows during a call.
    pub fn borrow_archive(&mut self) -> (&mut Archive, ArchiveContext<'_>) {
        (
            &mut self.archive,
            ArchiveContext {
                now: self.now,
                outbox: &mut self.outbox,
                control: &self.control,
                publisher_keys: &self.publisher_keys,
                budgets: &mut self.budgets,
                silent_relays: &mut self.silent_relays,
            },
        )
    }

    /// Returns what the broadcast records borrow during a call.
    pub fn borrow_for_broadcasts(&mut self) -> crate::broadcasts::Environment<'_> {
        crate::broadcasts::Environment {
            now: self.now,
            outbox: &mut self.outbox,
            control: &self.control,
            budgets: &mut self.budgets,
        }
    }

    /// Returns what fork detection borrows during a call.
    pub fn borrow_for_witness(&mut self) -> Environment<'_> {
        Environment {
            now: self.now,
            outbox: &mut self.outbox,
            control: &mut self.control,
            archive: &mut self.archive,
            links: &mut self.links,
            silent_relays: &self.silent_relays,
            budgets: &mut self.budgets,
        }
    }

    /// Offers `input` to the control plane and the archive, and returns it unless one consumed it.
    pub fn offer_input(&mut self, input: Input) -> Option<Input> {
        if let Input::Message {
            connection,
            message: Message::Session(message),
        } = &input
            && self.control.is_dialled(*connection)
        {
            (self.clock).handle_message(&mut self.outbox, *connection, message);
        }
        let system_now = self.clock.get_system_now();
        let input = (self.control).handle_input(system_now, &mut self.outbox, input)?;
        let (archive, mut context) = self.borrow_archive();
        archive.handle_input(&mut context, input)
    }

    /// Compares the system clock with those of the neighbours.
    pub fn update_clock(&mut self) {
        let connections = self.control.iter_neighbour_connections();
        let is_open = |connection| self.control.is_dialled(connection);
        (self.clock).handle_tick(&mut self.outbox, connections, is_open);
    }

    /// Returns the newest stored header of an unrevoked key.
    pub fn get_stored_head(&self, channel: ChannelId) -> Option<SignedHeader> {
        self.archive
            .head(channel, self.control.records().floor(channel))
            .cloned()
    }

    /// Returns the same for a viewer, or else the newest stored header if an unrevoked key vouches for any
    /// video up to it.
    pub fn get_playable_head(&self, channel: ChannelId) -> Option<SignedHeader> {
        self.get_stored_head(channel).or_else(|| {
            let (head, floor) = (
                self.archive.head(channel, 0)?,
                self.control.records().floor(channel),
            );
            // The last fragment of a killed publisher has no vouch, but the video before it does.
            (self.archive)
                .has_vouch(channel, head.position.sequence, floor)
                .then(|| head.clone())
        })
    }

    /// Returns whether the relay stores video of `channel`, and `connection` has proved an unrevoked key of it or its
    /// `peer` is a relay without ranks, which hands the channel over.
    pub fn is_holder_for(
        &self,
        connection: ConnectionId,
        peer: Option<RelayId>,
        channel: ChannelId,
    ) -> bool {
        let serial = (self.publisher_keys).get_serial(&self.control, connection, channel);
        let roster = self.control.records().roster();
        let is_unranked =
            peer.is_some_and(|peer| roster.get(peer).is_some() && !roster.is_ranked(peer));
        (serial.is_some() || is_unranked) && self.archive.get_oldest_sequence(channel).is_some()
    }

    /// Returns whether both the network and the operator admit `channel`.
    pub fn is_carriable(&self, channel: ChannelId) -> bool {
        self.control.is_admitted(channel) && self.channel_policy.is_allowed(channel)
    }

    /// Returns the link to `relay`, and dials it if there is none.
    pub fn open_link(&mut self, relay: &Advertisement) -> ConnectionId {
        let connection = self.links.open_link(
            self.now.instant,
            &mut self.outbox,
            self.control.advertisement(),
            relay,
        );
        (self.links).probe_quiet_link(self.now.instant, &mut self.outbox, connection);
        connection
    }

    /// Sends the floor and proof of `channel`, if it has any.
    pub fn send_channel_records(&mut self, connection: ConnectionId, channel: ChannelId) {
        let records = self.control.channel_records(channel);
        if !records.is_empty() {
            self.outbox
                .send_control(connection, ControlMessage::Records(records));
        }
    }

    /// Stores and floods `record`, and returns whether it was new.
    pub fn submit_record(&mut self, record: ControlRecord) -> bool {
        self.control
            .submit_record(self.clock.get_system_now(), &mut self.outbox, record)
    }

    pub fn submit_proof(&mut self, proof: ConflictProof) {
        self.stats.conflicts_total += u64::from(self.submit_record(ControlRecord::Conflict(proof)));
    }

    /// Counts a rejected message, and marks its sender if the message proves misbehaviour.
    pub fn record_result(&mut self, connection: ConnectionId, result: Result<(), Rejection>) {
        if let Err(reason) = result {
            self.stats.count_rejection(reason);
            if reason.is_misbehaviour() {
                self.offenders.push((connection, reason));
            }
        }
    }
}
