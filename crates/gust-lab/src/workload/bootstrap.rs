//! The relays that each party is given. Links and contact orders come from the product's own code.

use gust_check::{ChannelRank, RelayIndex};
use gust_log::ChannelId;
use gust_wire::{Contact, KnownPeers, Network, Seed, ShareLink, Transport};
use rand::prelude::*;
use rustc_hash::FxHashSet;

use super::{Party, RelayPlan, SessionPlan, derive_rng};
use crate::scenario::{Bootstrap, EventKind, Scenario};

/// The addresses that one party starts with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contacts {
    /// The relays in its link or network file.
    pub listed: Vec<RelayIndex>,
    /// The relays in its peer cache.
    pub cached: Vec<RelayIndex>,
    /// It is a viewer that came through a link, or a fetch, and so also has the seeds.
    pub follows_link: bool,
}

/// What all parties of a run share.
#[derive(Debug, PartialEq)]
pub(super) struct Directory {
    seed: u64,
    /// The relays that run from the start. Every list is drawn from them.
    initial_relays: Vec<RelayIndex>,
    list_length: usize,
    /// The network file, unless every party has its own draw.
    network: Option<Network>,
    seed_relays: Vec<RelayIndex>,
    seed_peers: KnownPeers,
    eclipsed_clients: FxHashSet<u32>,
}

impl Contacts {
    /// Returns every relay that the party was given, except those of the seeds.
    pub fn list_relays(mut self) -> Vec<RelayIndex> {
        self.listed.retain(|relay| !self.cached.contains(relay));
        self.cached.extend(self.listed);
        self.cached
    }
}

impl Directory {
    pub fn new(
        scenario: &Scenario,
        relays: &[RelayPlan],
        sessions: &[SessionPlan],
        viewer_targets: &[Vec<u32>],
    ) -> Self {
        let initial = (0..).zip(relays).filter(|(_, relay)| relay.start_time == 0);
        let eclipses = (scenario.events.iter().zip(viewer_targets))
            .filter(|(event, _)| matches!(event.kind, EventKind::Eclipse { .. }));
        let mut directory = Self {
            seed: scenario.seed,
            initial_relays: initial.map(|(index, _)| index).collect(),
            list_length: scenario.viewers.bootstrap_relays as usize,
            network: None,
            seed_relays: Vec::new(),
            seed_peers: KnownPeers::default(),
            eclipsed_clients: eclipses
                .flat_map(|(_, targets)| targets)
                .map(|&session| sessions[session as usize].client)
                .collect(),
        };
        if scenario.viewers.bootstrap == Bootstrap::Link {
            let seed_count = scenario
                .network
                .seed_count
                .map_or(relays.len(), |count| count as usize);
            directory.seed_relays = directory.draw_relays("seeds", 0, seed_count);
            let seeds = (seed_count > 0).then(|| Seed::Name("seed.invalid:1".into()));
            let seeded = seeds
                .iter()
                .map(|_| directory.seed_relays.iter().map(encode_relay).collect());
            directory.seed_peers.seeded = seeded.collect();
            let listed = directory.draw_relays("network file", 0, directory.list_length);
            directory.network = Some(Network {
                bootstrap: listed.iter().map(encode_relay).collect(),
                seeds: seeds.into_iter().collect(),
                ..Network::default()
            });
        }
        directory
    }

    pub fn get_seed_relays(&self) -> &[RelayIndex] {
        &self.seed_relays
    }

    /// Returns the contacts of a party that is no viewer. Except for a fetch, its driver has chosen among the seeds.
    pub fn draw_contacts(&self, party: Party, has_network_file: bool) -> Contacts {
        let listed = match self.network.as_ref().filter(|_| has_network_file) {
            Some(network) if matches!(party, Party::Auditor(_)) => {
                return Contacts {
                    listed: network.bootstrap.iter().map(decode_relay).collect(),
                    cached: Vec::new(),
                    follows_link: true,
                };
            }
            Some(network) => {
                let mut rng = self.derive_product_rng("contacts", party.to_index());
                let contacts =
                    self.seed_peers
                        .order_contacts(&network.bootstrap, Transport::Tls, &mut rng);
                contacts.iter().map(decode_relay).collect()
            }
            None => self.draw_relays("bootstrap", party.to_index(), self.list_length),
        };
        Contacts {
            listed,
            ..Contacts::default()
        }
    }

    /// Returns the contacts of the viewer `client`, which first watches `channel`.
    pub fn draw_viewer_contacts(
        &self,
        client: u32,
        channel: ChannelRank,
        is_pinned: bool,
        is_returning: bool,
    ) -> Contacts {
        let draw_own = || {
            self.draw_relays(
                "bootstrap",
                Party::Viewer(client).to_index(),
                self.list_length,
            )
        };
        let network = self
            .network
            .as_ref()
            .filter(|_| !is_pinned && !self.eclipsed_clients.contains(&client));
        let Some(network) = network else {
            let mut cached = draw_own();
            cached.truncate(if is_pinned { 1 } else { usize::MAX });
            return Contacts {
                listed: cached.clone(),
                cached,
                follows_link: false,
            };
        };
        let link = ShareLink::create(
            ChannelId([0; 32]),
            network,
            &mut self.derive_product_rng("link", channel.into()),
        );
        Contacts {
            listed: link.network.bootstrap.iter().map(decode_relay).collect(),
            cached: if is_returning { draw_own() } else { Vec::new() },
            follows_link: true,
        }
    }

    fn draw_relays(&self, purpose: &str, index: u64, count: usize) -> Vec<RelayIndex> {
        let (mut rng, length) = (
            derive_rng(self.seed, purpose, index),
            self.initial_relays.len(),
        );
        let indices = rand::seq::index::sample(&mut rng, length, count.min(length));
        indices
            .iter()
            .map(|index| self.initial_relays[index])
            .collect()
    }

    fn derive_product_rng(&self, purpose: &str, index: u64) -> fastrand::Rng {
        fastrand::Rng::with_seed(derive_rng(self.seed, purpose, index).random())
    }
}

/// A plan has no addresses, so the product chooses among contacts that stand for relay indices.
fn encode_relay(relay: &RelayIndex) -> Contact {
    Contact {
        id: None,
        address: relay.to_string().into(),
    }
}

fn decode_relay(contact: &Contact) -> RelayIndex {
    contact
        .address
        .parse()
        .expect("encode_relay wrote the address")
}
