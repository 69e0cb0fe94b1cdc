//! The immutable data that all actors of a run share. Every host derives the same keys from the seed.

use std::sync::Arc;

use bytes::Bytes;
use gust_check::{ChannelRank, Digest, RelayIndex, SECOND, Time};
use gust_log::{
    Advertisement, ChannelId, MAX_SEQUENCE, NetworkId, Payload, PublicKey, RelayAdvertisement,
    RelayCertificate, RelayId, SecretKey, Signed,
};
use gust_wire::{
    Admission, Contact, Instant, KnownPeers, Network, SEED_LIST_NAME, SeedList, Transport,
    format_seed_files,
};
use rand::prelude::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::scenario::EventKind;
use crate::workload::{Offer, Party, Plan, derive_rng};

/// The monotonic clock's reading at the start of load. Relays start earlier.
const LOAD_START: Time = 3600 * SECOND;
/// Distinct start offsets in the payload pool.
const POOL_OFFSET_COUNT: usize = 4 << 20;
/// A relay that has moved has a prefix and this separator before its first address.
pub const MOVED_ADDRESS_SEPARATOR: &str = ".moved.";

/// Converts harness time to the monotonic clock. Backends must give actors this clock.
pub fn convert_to_instant(time: Time) -> Instant {
    Instant::from_micros(time.saturating_add(LOAD_START).max(0) as u64)
}

/// The inverse of [`convert_to_instant`].
pub fn convert_to_time(instant: Instant) -> Time {
    Time::try_from(instant.as_micros()).unwrap_or(Time::MAX) - LOAD_START
}

/// Derives the key of the run's authority.
pub fn derive_authority_key(plan: &Plan) -> SecretKey {
    SecretKey::from_seed(derive_rng(plan.scenario.seed, "authority", 0).random())
}

/// Derives a relay's key or a streamer's identity key.
pub fn derive_key(plan: &Plan, party: Party) -> SecretKey {
    SecretKey::from_seed(derive_rng(plan.scenario.seed, "key", party.to_index()).random())
}

/// Certifies a relay with its capacity, and with its true domain unless its group names another.
pub fn derive_certificate(plan: &Plan, relay: RelayIndex) -> Signed<RelayCertificate> {
    let authority = derive_authority_key(plan);
    let planned = &plan.relays[relay as usize];
    let certified_domain = plan.scenario.relays[planned.group]
        .certified_domain
        .as_ref();
    let certificate = RelayCertificate {
        authority: authority.public_key(),
        relay: derive_key(plan, Party::Relay(relay)).public_key().into(),
        domain: certified_domain.unwrap_or(&planned.domain).as_str().into(),
        weight_mbit: planned.mbit_s.ceil() as u32,
        // TOML integers are signed.
        rank_salt: derive_rng(plan.scenario.seed, "salt", relay.into()).random::<u64>() >> 1,
        expires_at_seconds: MAX_SEQUENCE,
    };
    Signed::sign(certificate, &authority)
}

/// Returns what clients load from the seed: the files of `gust player export`, unless the scenario has a DNS seed.
fn build_seed_pages(plan: &Plan, advertisements: &[Advertisement]) -> Vec<SeedList> {
    let relays: Vec<_> = (plan.get_seed_relays().iter())
        .map(|&relay| advertisements[relay as usize].clone())
        .collect();
    if plan.scenario.network.seed_count.is_some() {
        return vec![
            relays
                .iter()
                .map(|relay| Contact::from_relay(relay))
                .collect(),
        ];
    }
    let network = NetworkId(derive_authority_key(plan).public_key().0);
    let files = format_seed_files(network, &relays, &mut fastrand::Rng::with_seed(0));
    let files = FxHashMap::from_iter(files);
    let load_file = |name: &str| SeedList::parse(network, Transport::Tls, &files[name]);
    let list = load_file(SEED_LIST_NAME);
    let load_page = |page_key| match list.get_page_name(Transport::Tls, page_key) {
        Some(name) => load_file(&name),
        None => list.clone(),
    };
    (0..=u8::MAX).map(load_page).collect()
}

/// A run's plan, keys and addresses.
pub struct Environment {
    /// The workload.
    pub plan: Arc<Plan>,
    /// The public key of the run's authority.
    pub authorities: Arc<[PublicKey]>,
    /// Roster entries with the lowest serial, by [`RelayIndex`].
    pub advertisements: Vec<Advertisement>,
    relay_indices: FxHashMap<RelayId, RelayIndex>,
    relay_addresses: FxHashSet<Arc<str>>,
    /// The pages of the seed list, by index.
    seed_pages: Vec<SeedList>,
    channel_ids: Vec<ChannelId>,
    channel_ranks: FxHashMap<ChannelId, ChannelRank>,
    /// The channels that an event names.
    observed_channels: FxHashMap<ChannelId, ChannelRank>,
    payload_pool: Option<Bytes>,
}

impl Environment {
    /// Derives the keys of `plan`. `addresses` holds each relay's `host:port`.
    pub fn new(plan: Arc<Plan>, addresses: &[String]) -> Self {
        let advertisements: Vec<_> = addresses
            .par_iter()
            .enumerate()
            .map(|(index, address)| derive_advertisement(&plan, index as RelayIndex, address))
            .collect();
        let channel_ids: Vec<ChannelId> = plan
            .channels
            .par_iter()
            .map(|channel| {
                derive_key(&plan, Party::Streamer(channel.rank))
                    .public_key()
                    .into()
            })
            .collect();
        Self {
            authorities: [derive_authority_key(&plan).public_key()].into(),
            seed_pages: build_seed_pages(&plan, &advertisements),
            relay_addresses: (advertisements.iter().map(|relay| relay.address.clone())).collect(),
            relay_indices: advertisements
                .iter()
                .map(|relay| relay.id())
                .zip(0..)
                .collect(),
            advertisements,
            channel_ranks: channel_ids.iter().copied().zip(1..).collect(),
            observed_channels: list_event_channels(&plan)
                .into_iter()
                .map(|rank| (channel_ids[rank as usize - 1], rank))
                .collect(),
            channel_ids,
            payload_pool: None,
            plan,
        }
    }

    /// Makes payloads slices of one random pool, and derives their digests from the hash that a
    /// [`Payload`] caches. It saves the simulator from storing and hashing each copy.
    pub fn with_shared_payloads(mut self) -> Self {
        let mut pool = vec![0; 2 * POOL_OFFSET_COUNT];
        derive_rng(self.plan.scenario.seed, "pool", 0).fill_bytes(&mut pool);
        self.payload_pool = Some(pool.into());
        self
    }

    /// Returns the network description that `party` is given.
    pub fn build_network(&self, party: Party) -> Network {
        let relays = self.plan.draw_contacts(party).listed;
        Network {
            authorities: self.authorities.clone(),
            admission: Admission::Open,
            lease: self.plan.scenario.lease_s.unwrap_or_default(),
            bootstrap: relays
                .into_iter()
                .map(|relay| self.get_contact(relay))
                .collect(),
            ..Network::default()
        }
    }

    /// Returns the peer cache of `party`, and the addresses that its seeds resolve to.
    pub fn build_known_peers(&self, party: Party) -> KnownPeers {
        let contacts = self.plan.draw_contacts(party);
        let page_key: u8 = derive_rng(self.plan.scenario.seed, "page", party.to_index()).random();
        let page = &self.seed_pages[usize::from(page_key) % self.seed_pages.len()];
        let has_seeds = contacts.follows_link && !page.is_empty();
        KnownPeers {
            cached: contacts
                .cached
                .iter()
                .map(|&relay| self.get_contact(relay))
                .collect(),
            seeded: Vec::from_iter(has_seeds.then(|| page.clone())),
            page_key,
        }
    }

    /// Returns the random seed of the state machine that `party` starts at `time`.
    pub fn derive_seed(&self, party: Party, time: Time) -> [u8; 32] {
        derive_rng(
            self.plan.scenario.seed.rotate_left(40) ^ time as u64,
            "node",
            party.to_index(),
        )
        .random()
    }

    /// Returns a relay's key and address.
    pub fn get_contact(&self, relay: RelayIndex) -> Contact {
        Contact::from_relay(&self.advertisements[relay as usize])
    }

    /// Returns whether `contact` has the address of one of the run's relays.
    pub fn is_relay_address(&self, contact: &Contact) -> bool {
        let moved = contact.address.split_once(MOVED_ADDRESS_SEPARATOR);
        let address = moved.map_or(&*contact.address, |(_, first_address)| first_address);
        self.relay_addresses.contains(address)
    }

    /// Returns the index of the relay with this key.
    pub fn find_relay(&self, id: RelayId) -> Option<RelayIndex> {
        self.relay_indices.get(&id).copied()
    }

    /// Returns a channel's identity.
    pub fn get_channel_id(&self, rank: ChannelRank) -> ChannelId {
        self.channel_ids[rank as usize - 1]
    }

    /// Returns the rank of the channel with this identity.
    pub fn find_channel(&self, id: ChannelId) -> Option<ChannelRank> {
        self.channel_ranks.get(&id).copied()
    }

    /// Returns the rank of the channel with this identity, if an event names it.
    pub fn find_observed_channel(&self, id: ChannelId) -> Option<ChannelRank> {
        self.observed_channels.get(&id).copied()
    }

    /// Returns the channels that an event names.
    pub fn get_observed_channels(&self) -> impl Iterator<Item = (ChannelId, ChannelRank)> {
        self.observed_channels.iter().map(|(id, rank)| (*id, *rank))
    }

    pub(super) fn generate_payload(&self, offer: &Offer) -> Bytes {
        match &self.payload_pool {
            Some(pool) if offer.length as usize <= POOL_OFFSET_COUNT => {
                let offset = offer.payload_seed as usize % POOL_OFFSET_COUNT;
                pool.slice(offset..offset + offer.length as usize)
            }
            _ => offer.generate_payload().into(),
        }
    }

    pub(super) fn digest_payload(&self, payload: &Payload) -> Digest {
        match self.payload_pool {
            Some(_) => Digest::from_bytes(&payload.hash().0),
            None => Digest::from_bytes(payload),
        }
    }
}

/// Signs the roster entry with which `relay` starts at `address`.
pub fn derive_advertisement(plan: &Plan, relay: RelayIndex, address: &str) -> Advertisement {
    let advertisement = RelayAdvertisement {
        certificate: derive_certificate(plan, relay),
        serial: 1,
        address: address.into(),
        browser_url: None,
    };
    Signed::sign(advertisement, &derive_key(plan, Party::Relay(relay)))
}

fn list_event_channels(plan: &Plan) -> FxHashSet<ChannelRank> {
    let events = plan.scenario.events.iter();
    events
        .flat_map(|event| {
            [
                event.kind.get_channel(),
                match event.kind {
                    EventKind::Raid {
                        from_channel,
                        announced: true,
                        ..
                    } => from_channel,
                    _ => None,
                },
                event.kind.get_target().and_then(|target| target.channel),
                event.trigger.map(|trigger| trigger.channel),
            ]
        })
        .flatten()
        .collect()
}
