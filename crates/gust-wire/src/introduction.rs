//! First contact: from the addresses that every holder of a link shares, to relays of a client's own.
//!
//! See `journal/first-contact.md`.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use gust_log::{
    Advertisement, MAX_ADDRESS_LENGTH, PublicKey, Rejection, SampleKey, is_valid_address,
};
use serde::{Deserialize, Serialize};

use crate::{
    Contact, MAX_RELAYS_PER_MESSAGE, MIN_SEARCH_WIDTH, RelayQuery, SeedList, SessionMessage,
    Transport,
};

/// Contacts that are drawn from the cache, the seeds and the bootstrap list in turn.
pub const MAX_CONTACT_COUNT: usize = 16;
/// Relays that a [`Lookup`] finds: the control links, and replacements for those that are down.
pub const LOOKUP_LENGTH: usize = 8;
/// Cached peers among the first contacts. The other one comes from elsewhere, so that colluders who
/// once filled a cache do not keep it.
const FIRST_CACHED_COUNT: usize = MIN_SEARCH_WIDTH - 1;

/// An untrusted source of relay addresses that costs no relay any work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Seed {
    /// `HOST:PORT`, where each address of the DNS name is a relay.
    Name(Arc<str>),
    /// The HTTP or HTTPS URL of a [`SeedList`].
    List(Arc<str>),
}

/// Text that is not a [`Seed`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid seed {0:?}: expected DNS_NAME:PORT or the https:// URL of a seed list")]
pub struct SeedError(String);

/// What a driver has learned about a network's relays, beyond its bootstrap list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownPeers {
    /// Results of this client's earlier lookups, the newest first.
    pub cached: Vec<Contact>,
    /// The addresses that each seed named.
    pub seeded: Vec<SeedList>,
    /// The random value with which the driver chose the page of each list.
    pub page_key: u8,
}

/// An unbiased sample of the roster: the relays that rank first for a random key.
///
/// A relay can omit entries but cannot forge a rank, so with one honest answer the colluders
/// cannot bias the sample.
#[derive(Clone, Debug)]
pub struct Lookup {
    key: SampleKey,
    transport: Transport,
    length: usize,
    /// The rank and address of each relay, in order of rank.
    relays: Vec<(u64, Contact)>,
    confirmation_count: usize,
}

impl Seed {
    /// Returns whether a client that uses `transport` can resolve the seed. Browsers have no DNS API.
    pub fn supports_transport(&self, transport: Transport) -> bool {
        transport == Transport::Tls || matches!(self, Self::List(_))
    }
}

impl FromStr for Seed {
    type Err = SeedError;

    fn from_str(text: &str) -> Result<Self, SeedError> {
        let create_error = || SeedError(text.chars().take(MAX_ADDRESS_LENGTH).collect());
        let seed = match text.trim().split_once("://") {
            Some((scheme, location)) => {
                let scheme = scheme.to_ascii_lowercase();
                (matches!(&*scheme, "http" | "https") && !location.is_empty())
                    .then(|| Self::List(format!("{scheme}://{location}").into()))
            }
            None => (text.parse::<Contact>().ok())
                .filter(|contact| contact.id.is_none())
                .map(|contact| Self::Name(contact.address)),
        };
        seed.filter(|seed| is_valid_address(&seed.to_string()))
            .ok_or_else(create_error)
    }
}

impl fmt::Display for Seed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Name(text) | Self::List(text)) = self;
        formatter.write_str(text)
    }
}

impl TryFrom<String> for Seed {
    type Error = SeedError;

    fn try_from(text: String) -> Result<Self, SeedError> {
        text.parse()
    }
}

impl From<Seed> for String {
    fn from(seed: Seed) -> Self {
        seed.to_string()
    }
}

impl KnownPeers {
    /// Returns a random order of the roster that starts with the loaded page. The list with the fewest
    /// pages decides, so that no other can narrow the sample to a few relays.
    pub fn draw_sample_key(&self, rng: &mut fastrand::Rng) -> SampleKey {
        let page_bits = self.seeded.iter().filter_map(SeedList::get_page_bits).min();
        SampleKey {
            value: rng.u64(..) << 8 | u64::from(self.page_key),
            page_bits: page_bits.unwrap_or(0),
        }
    }

    /// Returns the relays to contact over `transport`, in the order in which to try them.
    ///
    /// The first ones come from the cache and the seeds if there are any, since every holder of a
    /// link has the same `bootstrap`. After those each source has an equal share, however long it is.
    /// The rest of `bootstrap` comes last.
    pub fn order_contacts(
        &self,
        bootstrap: &[Contact],
        transport: Transport,
        rng: &mut fastrand::Rng,
    ) -> Vec<Contact> {
        self.order_contacts_by_key(self.draw_sample_key(rng), bootstrap, transport, rng)
    }

    /// Like [`Self::order_contacts`]. A list that states ranks supplies its relays in the order of `key`.
    pub fn order_contacts_by_key<'a>(
        &'a self,
        key: SampleKey,
        bootstrap: &'a [Contact],
        transport: Transport,
        rng: &mut fastrand::Rng,
    ) -> Vec<Contact> {
        let is_usable = |contact: &&Contact| transport.can_dial(contact);
        let mut draw_contacts = |list: &'a [Contact], count| {
            let mut sample = rng.choose_multiple(list.iter().filter(is_usable), count);
            rng.shuffle(&mut sample);
            sample
        };
        // Each source is a stack.
        let mut sources: Vec<Vec<&Contact>> = (self.seeded.iter())
            .map(|list| match list.rank_contacts(key) {
                Some(ranked) => ranked.into_iter().filter(is_usable).rev().collect(),
                None => draw_contacts(list, MAX_CONTACT_COUNT),
            })
            .collect();
        sources.push(draw_contacts(bootstrap, bootstrap.len()));
        let seed_count = self.seeded.len();
        rng.shuffle(&mut sources[..seed_count]);
        let mut cached: Vec<_> = self.cached.iter().filter(is_usable).rev().collect();
        let mut contacts = Vec::new();
        take_in_turn(
            std::slice::from_mut(&mut cached),
            FIRST_CACHED_COUNT,
            &mut contacts,
        );
        take_in_turn(&mut sources[..seed_count], MIN_SEARCH_WIDTH, &mut contacts);
        sources.rotate_right(1);
        sources.push(cached);
        take_in_turn(&mut sources, MAX_CONTACT_COUNT, &mut contacts);
        take_in_turn(&mut sources[..1], usize::MAX, &mut contacts);
        contacts.shrink_to_fit();
        contacts
    }

    /// Extends `contacts` with random relays of the seeds, to at most [`MAX_RELAYS_PER_MESSAGE`]. In an old seed
    /// list, all of the first [`MAX_CONTACT_COUNT`] may have left or collude.
    pub fn append_seeded(
        &self,
        contacts: &mut Vec<Contact>,
        transport: Transport,
        rng: &mut fastrand::Rng,
    ) {
        let mut sources = Vec::from_iter(self.seeded.iter().map(|list| {
            let mut usable =
                Vec::from_iter(list.iter().filter(|contact| transport.can_dial(contact)));
            rng.shuffle(&mut usable);
            usable
        }));
        take_in_turn(&mut sources, MAX_RELAYS_PER_MESSAGE, contacts);
    }
}

/// Pops from each of `sources` in turn until `contacts` has `length` distinct addresses.
fn take_in_turn(sources: &mut [Vec<&Contact>], length: usize, contacts: &mut Vec<Contact>) {
    while contacts.len() < length && sources.iter().any(|source| !source.is_empty()) {
        for source in sources.iter_mut() {
            if contacts.len() < length
                && let Some(contact) = source.pop()
                && contacts
                    .iter()
                    .all(|known| known.address != contact.address)
            {
                contacts.push(contact.clone());
            }
        }
    }
}

impl Lookup {
    /// Starts a lookup among the relays that offer `transport`. `key` must be random.
    pub fn new(key: SampleKey, transport: Transport) -> Self {
        Self {
            key,
            transport,
            length: LOOKUP_LENGTH,
            relays: Vec::new(),
            confirmation_count: 0,
        }
    }

    /// Finds `length` relays, at most [`crate::MAX_RELAYS_PER_MESSAGE`], instead of [`LOOKUP_LENGTH`].
    #[must_use]
    pub fn with_length(self, length: usize) -> Self {
        Self { length, ..self }
    }

    /// Returns the query that each introducer is asked, and that its answer repeats.
    pub fn query(&self) -> RelayQuery {
        RelayQuery::Sample {
            key: self.key,
            transport: self.transport,
        }
    }

    /// Returns the request for an introducer.
    pub fn create_request(&self) -> SessionMessage {
        SessionMessage::GetRelays {
            query: self.query(),
            count: self.length as u16,
        }
    }

    /// Merges one answer. Only entries that enter the sample cost a signature check.
    pub fn add_relays(
        &mut self,
        relays: &[Advertisement],
        authorities: &[PublicKey],
        unix_ms: u64,
    ) -> Result<(), Rejection> {
        let mut ranks = Vec::new();
        for relay in relays.iter().take(self.length) {
            let rank = (self.key).compute_rank(relay.certificate.rank_salt, relay.weight_mbit());
            ranks.push(rank);
            if let Err(index) = self.relays.binary_search_by_key(&rank, |entry| entry.0)
                && index < self.length
                && let Some(contact) = Contact::from_advertisement(relay, self.transport)
                && authorities.contains(&relay.certificate.authority)
                && !relay.certificate.is_expired(unix_ms)
                // A relay can sign entries with several capacities, of which the first counts.
                && (self.relays[..index].iter()).all(|entry| entry.1.id != contact.id)
            {
                relay.verify(authorities)?;
                self.relays.retain(|entry| entry.1.id != contact.id);
                self.relays.truncate(self.length - 1);
                self.relays.reserve_exact(1);
                self.relays.insert(index, (rank, contact));
                self.confirmation_count *= usize::from(index >= MIN_SEARCH_WIDTH);
            }
        }
        let mut first_relays = self.relays.iter().take(MIN_SEARCH_WIDTH);
        self.confirmation_count += usize::from(first_relays.all(|(rank, _)| ranks.contains(rank)));
        Ok(())
    }

    /// Returns how many answers named all the first relays of the sample. The others omitted one, and so
    /// were false or came from an incomplete roster.
    pub fn count_confirmations(&self) -> usize {
        self.confirmation_count
    }

    /// Returns the transport that the sampled relays offer.
    pub fn transport(&self) -> Transport {
        self.transport
    }

    /// Returns the sample so far, in order of rank.
    pub fn to_contacts(&self) -> Vec<Contact> {
        self.relays.iter().map(|entry| entry.1.clone()).collect()
    }
}
