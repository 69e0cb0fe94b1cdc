//! Starts and ends the runs of `gust publish`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::BroadcastId;
use gust_log::{Position, SecretKey, SessionKey};
use gust_publisher::{Credentials, PublisherConfig, PublisherEvent};
use gust_testnet::{Client, HostState, Spool, Streamer, TestNetwork};
use gust_wire::{ArchiveMessage, Message, Network};

use super::keys::export_key;
use crate::history::{Machine, Run};
use crate::scenario::{Ending, KeyKind, Role, Side, SpoolSource};

/// One channel's keys and backup.
pub struct Channel {
    pub identity: SecretKey,
    pub key_kind: KeyKind,
    /// The highest floor that the streamer has signed.
    pub floor: u64,
    /// The key of an encoder without the identity key, and of a thief.
    pub exported_key: SessionKey,
    pub backup: Spool,
}

#[derive(Default)]
pub struct Publishers {
    runs: Vec<(Client<Streamer>, Run)>,
}

impl Channel {
    pub fn new(identity: SecretKey, key_kind: KeyKind, unix_ms: u64) -> Self {
        Self {
            exported_key: export_key(&identity, unix_ms, 0),
            identity,
            key_kind,
            floor: 0,
            backup: Spool::default(),
        }
    }

    /// The streamer replaces an exported key that is revoked or about to expire.
    fn select_credentials(&mut self, role: Role, unix_ms: u64) -> Credentials {
        if role != Role::Thief && self.key_kind == KeyKind::Identity {
            return Credentials::Identity(self.identity.clone());
        }
        let delegation = &self.exported_key.delegation;
        if role != Role::Thief
            && (delegation.serial < self.floor
                || !delegation.covers_sequence(unix_ms / 1000 + 3600))
        {
            self.exported_key = export_key(&self.identity, unix_ms, self.floor);
        }
        Credentials::Session(self.exported_key.clone())
    }
}

impl Publishers {
    pub fn start_run(
        &mut self,
        network: &mut TestNetwork,
        network_file: Network,
        (channel, keys): (usize, &mut Channel),
        (role, side, source): (Role, Side, SpoolSource),
    ) -> Client<Streamer> {
        self.end_run(network, channel, role, Ending::Kill);
        let spool = match source {
            SpoolSource::Previous => self.copy_spool(network, channel),
            SpoolSource::Backup => keys.backup.clone(),
            SpoolSource::Empty => Spool::default(),
        };
        let started_ms = network.now().unix_ms;
        let credentials = keys.select_credentials(role, started_ms);
        let key_kind = match credentials {
            Credentials::Identity(_) => KeyKind::Identity,
            Credentials::Session(_) => KeyKind::Exported,
        };
        let initial_positions = list_last_positions(&spool);
        let client =
            network.start_publisher_with(PublisherConfig::new(network_file, credentials), spool);
        let run = Run {
            machine: Machine {
                host: client.into(),
                side,
                started_ms,
                outages: Vec::new(),
            },
            channel,
            role,
            key_kind,
            spool: source,
            ending: None,
            events: Vec::new(),
            initial_positions,
            final_sequences: BTreeSet::new(),
        };
        self.runs.push((client, run));
        client
    }

    /// Ends the latest run of `role`, unless it has stopped.
    pub fn end_run(
        &mut self,
        network: &mut TestNetwork,
        channel: usize,
        role: Role,
        ending: Ending,
    ) {
        let Some((client, run)) = self.find_run_mut(channel, role) else {
            return;
        };
        let is_alive = matches!(
            network.get_state(*client),
            HostState::Running | HostState::Paused
        );
        if !is_alive || network.get_client(*client).get_result().is_some() {
            return;
        }
        run.ending = Some((network.now().unix_ms, ending));
        match ending {
            Ending::Finish => {
                network.resume_process(*client);
                network.update_client(*client, Streamer::finish_input)
            }
            Ending::Kill => network.kill_process(*client),
            Ending::PowerLoss => network.cut_power(*client),
        }
    }

    /// Delays each part that the first channel's streamer uploads from its spool.
    pub fn delay_uploads(&mut self, network: &mut TestNetwork, delay: Duration) {
        if let Some(&mut (client, _)) = self.find_run_mut(0, Role::Streamer) {
            network.set_message_filter(client, move |_, message| match message {
                Message::Archive(ArchiveMessage::Store { .. }) => Some(delay),
                _ => Some(Duration::ZERO),
            });
        }
    }

    pub fn remove_delays(&self, network: &mut TestNetwork) {
        (self.runs.iter()).for_each(|&(client, _)| network.remove_message_filter(client));
    }

    /// Returns the streamer's state directory as it is now.
    pub fn copy_spool(&mut self, network: &TestNetwork, channel: usize) -> Spool {
        let Some(&mut (client, _)) = self.find_run_mut(channel, Role::Streamer) else {
            return Spool::default();
        };
        let mut spool = network.get_client(client).get_spool().clone();
        if network.get_state(client) == HostState::PoweredOff {
            spool.lose_power();
        }
        spool
    }

    pub fn find_run_mut(
        &mut self,
        channel: usize,
        role: Role,
    ) -> Option<&mut (Client<Streamer>, Run)> {
        (self.runs.iter_mut()).rfind(|(_, run)| run.channel == channel && run.role == role)
    }

    /// Returns the index and the signed sequences of each of the streamer's runs that has saved some.
    pub fn list_shows(
        &self,
        network: &TestNetwork,
        channel: usize,
    ) -> Vec<(usize, BroadcastId, RangeInclusive<u64>)> {
        let runs = self.runs.iter().enumerate();
        let runs =
            runs.filter(|(_, (_, run))| run.channel == channel && run.role == Role::Streamer);
        let shows = runs.filter_map(|(index, &(client, _))| {
            let streamer = network.get_client(client);
            let mut headers = streamer
                .get_events()
                .iter()
                .filter_map(|(_, event)| match event {
                    PublisherEvent::Published(part) => Some(&part.header),
                    _ => None,
                });
            let id = headers.next()?.broadcast;
            let first = id.first_sequence;
            let has_save = streamer
                .list_saved_sequences()
                .iter()
                .any(|&sequence| sequence >= first);
            has_save.then(|| {
                (
                    index,
                    id,
                    first
                        ..=headers
                            .next_back()
                            .map_or(first, |last| last.position.sequence),
                )
            })
        });
        shows.collect()
    }

    /// Kills the runs that have not stopped, and returns all with their events.
    pub fn stop_runs(self, network: &mut TestNetwork) -> Vec<Run> {
        let runs = self.runs.into_iter().map(|(client, mut run)| {
            network.kill_process(client);
            let spool = network.get_client(client).get_spool();
            let set_aside = (spool.get_set_aside().iter()).map(|part| part.header.position);
            let positions = list_last_positions(spool).into_iter().chain(set_aside);
            run.final_sequences = positions.map(|position| position.sequence).collect();
            let events = network.get_client(client).get_events().iter();
            Run {
                events: events
                    .map(|(now, event)| (now.unix_ms, event.clone()))
                    .collect(),
                ..run
            }
        });
        runs.collect()
    }
}

fn list_last_positions(spool: &Spool) -> Vec<Position> {
    let segments = spool.load_state().segments.into_iter();
    (segments.map(|segment| segment.last_position())).collect()
}
