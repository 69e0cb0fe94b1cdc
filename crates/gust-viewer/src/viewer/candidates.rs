//! The relays that may become control links, and who chose each.

use std::time::Duration;

use gust_log::Advertisement;
use gust_wire::{Contact, Instant, KnownPeers, MAX_CONTACT_COUNT, SeedList, Transport};

use super::link::{AddressKey, Trust};

/// Candidates after which no more are drawn from the seeds.
const MAX_CANDIDATE_COUNT: usize = 256;

/// Where the viewer first learnt of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// The peer cache, or a pinned address.
    Cache,
    /// A page of a list that claims to cover the roster.
    Page,
    /// Any other seed. All holders of a link share its relays.
    Seed,
    /// The link or the network file.
    Link,
    /// Another relay.
    Relay,
}

#[derive(Debug)]
pub(super) struct Candidate {
    pub contact: Contact,
    pub address: AddressKey,
    pub origin: Origin,
    pub trust: Trust,
    /// The entry that a relay sent, until its first dial verifies it.
    pub unverified: Option<Advertisement>,
    /// The dials since the relay last worked, and the time of the latest.
    pub dial_count: u8,
    pub dialled_at: Instant,
    pub has_introduced: bool,
    /// The introducers whose sample contains this relay.
    pub vote_count: u8,
}

/// In order of preference among those of equal [`Trust`].
#[derive(Debug)]
pub(super) struct Candidates {
    entries: Vec<Candidate>,
    /// The lists that may name further relays.
    seeded: Vec<SeedList>,
    transport: Transport,
}

impl Candidate {
    /// Returns whether a crowd would dial this relay together.
    pub fn is_shared(&self) -> bool {
        matches!(self.origin, Origin::Seed | Origin::Link) && self.trust != Trust::Bootstrap
    }

    /// Returns whether the relay has not been dialled for `period`.
    pub fn is_due(&self, now: Instant, period: Duration) -> bool {
        self.dial_count == 0 || now - self.dialled_at >= period
    }
}

impl Candidates {
    /// Takes the `ordered` contacts of `peers` and the link. Those of the link are a last resort if there are seeds.
    pub fn new(ordered: &[Contact], peers: &KnownPeers, transport: Transport) -> Self {
        let seeded = (peers.seeded.iter())
            .filter(|list| list.iter().any(|contact| transport.can_dial(contact)));
        let mut candidates = Self {
            entries: Vec::with_capacity(ordered.len()),
            seeded: seeded.cloned().collect(),
            transport,
        };
        for (index, contact) in ordered.iter().enumerate() {
            let list = (candidates.seeded.iter()).find(|list| list.contains(contact));
            let origin = match peers.cached.contains(contact) {
                true => Origin::Cache,
                false => list.map_or(Origin::Link, get_origin),
            };
            let is_fallback = origin == Origin::Link
                && !candidates.seeded.is_empty()
                && index >= gust_wire::MIN_SEARCH_WIDTH;
            let trust = [Trust::Bootstrap, Trust::Independent][usize::from(is_fallback)];
            candidates.insert(contact.clone(), origin, trust);
        }
        candidates
    }

    pub fn iter(&self) -> impl Iterator<Item = &Candidate> + Clone {
        self.entries.iter()
    }

    pub fn find(&self, address: AddressKey) -> Option<&Candidate> {
        self.iter().find(|entry| entry.address == address)
    }

    pub fn find_mut(&mut self, address: AddressKey) -> Option<&mut Candidate> {
        (self.entries.iter_mut()).find(|entry| entry.address == address)
    }

    pub fn get_trust(&self, address: AddressKey) -> Trust {
        (self.find(address)).map_or(Trust::Substitute, |entry| entry.trust)
    }

    /// Returns the number of relays that the viewer knows of, drawn or not.
    pub fn count_known(&self) -> usize {
        let listed_count: usize = self.seeded.iter().map(|list| list.len()).sum();
        listed_count.max(self.entries.len())
    }

    /// Returns the entry of `contact`, which is appended if it is new.
    pub fn insert(&mut self, contact: Contact, origin: Origin, trust: Trust) -> &mut Candidate {
        let address = AddressKey::new(&contact.address);
        match self
            .entries
            .iter()
            .position(|entry| entry.address == address)
        {
            Some(index) => &mut self.entries[index],
            None => self.push_entry(Candidate {
                contact,
                address,
                origin,
                trust,
                unverified: None,
                dial_count: 0,
                dialled_at: Instant::default(),
                has_introduced: false,
                vote_count: 0,
            }),
        }
    }

    fn push_entry(&mut self, candidate: Candidate) -> &mut Candidate {
        self.entries.reserve_exact(1);
        self.entries.push_mut(candidate)
    }

    /// Adds the new `relays` of one relay's random sample.
    pub fn insert_sample(&mut self, relays: Vec<Advertisement>, trust: Trust) {
        for relay in relays {
            if let Some(contact) = Contact::from_advertisement(&relay, self.transport)
                && self.find(AddressKey::new(&contact.address)).is_none()
            {
                self.insert(contact, Origin::Relay, trust).unverified = Some(relay);
            }
        }
    }

    /// Counts one introducer's vote for each of `relays`.
    pub fn add_votes(&mut self, relays: &[Advertisement]) {
        let contacts = relays
            .iter()
            .filter_map(|relay| Contact::from_advertisement(relay, self.transport));
        let contacts: Vec<_> = contacts.take(gust_wire::LOOKUP_LENGTH).collect();
        for entry in &mut self.entries {
            let is_named = contacts
                .iter()
                .any(|contact| contact.address == entry.contact.address);
            entry.vote_count = entry.vote_count.saturating_add(is_named.into());
        }
    }

    pub fn retain(&mut self, predicate: impl FnMut(&Candidate) -> bool) {
        self.entries.retain(predicate);
    }

    /// Makes `contacts` the bootstrap relays, in that order. The earlier ones keep their trust unless
    /// a relay named them, whose sample has then been refuted.
    pub fn replace_bootstrap(&mut self, contacts: &[Contact]) {
        for entry in &mut self.entries {
            if entry.trust == Trust::Bootstrap {
                entry.trust = match entry.origin {
                    Origin::Relay => Trust::Substitute,
                    _ => Trust::Independent,
                };
            }
        }
        for contact in contacts {
            let entry = self.insert(contact.clone(), Origin::Relay, Trust::Bootstrap);
            (entry.contact, entry.trust) = (contact.clone(), Trust::Bootstrap);
            entry.unverified = None;
        }
        self.entries.sort_by_cached_key(|entry| {
            (contacts
                .iter()
                .position(|contact| *contact == entry.contact))
            .unwrap_or(usize::MAX)
        });
    }

    /// Like [`Self::replace_bootstrap`], for a later sample that does not refute the earlier one.
    pub fn renew_bootstrap(&mut self, contacts: &[Contact]) {
        for entry in &mut self.entries {
            entry.trust = entry.trust.min(Trust::Independent);
        }
        self.replace_bootstrap(contacts);
    }

    /// Draws further relays from the seeds once all that were drawn have been dialled or have worked.
    pub fn draw_seeded(&mut self, trust: Trust, rng: &mut fastrand::Rng) {
        let is_undialled = |entry: &Candidate| {
            matches!(entry.origin, Origin::Page | Origin::Seed)
                && entry.dialled_at == Instant::default()
        };
        if self.entries.len() >= MAX_CANDIDATE_COUNT || self.iter().any(is_undialled) {
            return;
        }
        let count = MAX_CONTACT_COUNT.div_ceil(self.seeded.len().max(1));
        for list in std::mem::take(&mut self.seeded) {
            let unknown = list.iter().filter(|contact| {
                self.transport.can_dial(contact)
                    && (self.iter()).all(|entry| entry.contact.address != contact.address)
            });
            let mut drawn = rng.choose_multiple(unknown, count);
            rng.shuffle(&mut drawn);
            for &contact in &drawn {
                self.insert(contact.clone(), get_origin(&list), trust);
            }
            if drawn.len() == count {
                self.seeded.push(list);
            }
        }
    }

    /// Makes every relay worth a dial again.
    pub fn clear_failures(&mut self) {
        (self.entries.iter_mut()).for_each(|entry| entry.dial_count = 0);
    }
}

fn get_origin(list: &SeedList) -> Origin {
    list.get_page_bits().map_or(Origin::Seed, |_| Origin::Page)
}
