//! The text files that name a network's relays: seed lists, their pages, and peer caches.
//!
//! An exported list states each relay's salt and weight. A client therefore predicts the result of its
//! [`crate::Lookup`] and dials those relays first. See `journal/paged-seed-lists.md`.

use std::ops::Deref;
use std::sync::Arc;

use gust_log::{
    Advertisement, MAX_PAGE_BITS, NetworkId, SampleKey, compute_page_index, mask_page_key,
};

use crate::{Contact, Transport};

/// Longest seed list or page in bytes, which holds about 20,000 addresses.
pub const MAX_SEED_LIST_LENGTH: usize = 1 << 20;
/// The file that a seed's URL names in an exported directory, and that the player reads from its own.
pub const SEED_LIST_NAME: &str = "seeds.txt";
/// Largest mean number of relays on a page. Such a page fits in TCP's first flight.
const MAX_PAGE_SIZE: usize = 256;
/// Relays that a paged list names itself, for a client that cannot load its page.
const FALLBACK_COUNT: usize = 32;
/// WebSocket relays that each page names if the roster has them, for a browser without WebTransport.
const MIN_WEBSOCKET_COUNT: usize = 8;
const HEADER: &str = "# Gust seed list, version 1, network ";

/// The relays that one seed names for one transport. Nothing in it is verified.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeedList {
    contacts: Arc<[Contact]>,
    /// The salt and weight of each contact, if the list states them all.
    rank_inputs: Option<Arc<[(u64, u32)]>>,
    page_bits: u8,
}

impl SeedList {
    /// Reads the entries for `transport` of a list or a page.
    pub fn parse(network: NetworkId, transport: Transport, text: &str) -> Self {
        let (contacts, rank_inputs): (Vec<_>, Vec<_>) = parse_entries(network, text)
            .filter(|(contact, _)| transport.can_dial(contact))
            .unzip();
        Self {
            contacts: contacts.into(),
            rank_inputs: rank_inputs.into_iter().collect(),
            page_bits: parse_page_bits(transport, text),
        }
    }

    /// Returns the file beside this list that a client with the random `page_key` loads in its place.
    pub fn get_page_name(&self, transport: Transport, page_key: u8) -> Option<String> {
        (self.page_bits > 0).then(|| format_page_name(transport, self.page_bits, page_key))
    }

    /// Returns the number of pages as a power of two, if the list claims to be a whole page of the roster.
    pub fn get_page_bits(&self) -> Option<u8> {
        (self.rank_inputs.is_some() && !self.is_empty()).then_some(self.page_bits)
    }

    /// Returns the contacts in the order of `key`, or `None` if the list states no ranks.
    pub(crate) fn rank_contacts(&self, key: SampleKey) -> Option<Vec<&Contact>> {
        let ranks = (self.rank_inputs.as_ref()?.iter())
            .map(|&(salt, weight_mbit)| key.compute_rank(salt, weight_mbit));
        let mut ranked: Vec<_> = ranks.zip(self.iter()).collect();
        ranked.sort_unstable_by_key(|&(rank, _)| rank);
        Some(ranked.into_iter().map(|(_, contact)| contact).collect())
    }
}

impl Deref for SeedList {
    type Target = [Contact];

    fn deref(&self) -> &[Contact] {
        &self.contacts
    }
}

impl FromIterator<Contact> for SeedList {
    fn from_iter<I: IntoIterator<Item = Contact>>(contacts: I) -> Self {
        Self {
            contacts: contacts.into_iter().collect(),
            ..Self::default()
        }
    }
}

impl From<Vec<Contact>> for SeedList {
    fn from(contacts: Vec<Contact>) -> Self {
        Self::from_iter(contacts)
    }
}

impl From<&[Contact]> for SeedList {
    fn from(contacts: &[Contact]) -> Self {
        contacts.to_vec().into()
    }
}

/// Reads a seed list or peer cache: one [`Contact`] on each line. Every other line is skipped, so
/// comments and the lines of later versions do no harm. A list that names another network is empty.
pub fn parse_seed_list(network: NetworkId, text: &str) -> Vec<Contact> {
    let entries = parse_entries(network, text);
    entries.map(|(contact, _)| contact).collect()
}

/// Writes the text that [`parse_seed_list`] reads.
pub fn format_seed_list<'a>(
    network: NetworkId,
    contacts: impl IntoIterator<Item = &'a Contact>,
) -> String {
    let lines = contacts.into_iter().map(|contact| format!("{contact}\n"));
    format!("{HEADER}{network}\n") + &lines.collect::<String>()
}

/// Returns the name and text of each file of a list of all `relays`. [`SEED_LIST_NAME`] is last, so that
/// writing them in order never names a missing page.
pub fn format_seed_files(
    network: NetworkId,
    relays: &[Advertisement],
    rng: &mut fastrand::Rng,
) -> Vec<(String, String)> {
    let header = format_seed_list(network, []);
    let (mut files, mut list) = (Vec::new(), header.clone());
    for transport in [Transport::Tls, Transport::WebTransport] {
        let entries: Vec<_> = (relays.iter())
            .filter_map(|relay| Some((Contact::from_advertisement(relay, transport)?, relay)))
            .collect();
        let page_count = entries.len().div_ceil(MAX_PAGE_SIZE).next_power_of_two();
        let page_bits = (page_count.ilog2() as u8).min(MAX_PAGE_BITS);
        let page_line = format!("pages {} {}\n", get_label(transport), 1 << page_bits);
        let mut pages = vec![Vec::new(); 1 << page_bits];
        for entry in &entries {
            let index = compute_page_index(entry.1.certificate.rank_salt, page_bits);
            pages[usize::from(index)].push(entry);
        }
        if page_bits == 0 {
            list += &format_page(&pages[0]);
            continue;
        }
        for (index, page) in pages.into_iter().enumerate() {
            let page = format_page(&add_websocket_entries(page, &entries, rng));
            let name = format_page_name(transport, page_bits, index as u8);
            files.push((name, format!("{header}{page_line}{page}")));
        }
        list += &page_line;
        let fallback = rng.choose_multiple(entries.iter(), FALLBACK_COUNT);
        for (contact, _) in add_websocket_entries(fallback, &entries, rng) {
            list += &format!("{}\n", contact.address);
        }
    }
    files.push((SEED_LIST_NAME.into(), list));
    files
}

type Entry<'a> = (Contact, &'a Advertisement);

/// Adds other `entries` to `page` until it has [`MIN_WEBSOCKET_COUNT`] WebSocket URLs. They rank after its own.
fn add_websocket_entries<'a>(
    mut page: Vec<&'a Entry<'a>>,
    entries: &'a [Entry<'a>],
    rng: &mut fastrand::Rng,
) -> Vec<&'a Entry<'a>> {
    let is_websocket = |entry: &&Entry<'_>| entry.0.transport() == Transport::WebSocket;
    let listed: Vec<_> = page.iter().copied().filter(is_websocket).collect();
    let others = (entries.iter().filter(is_websocket))
        .filter(|entry| listed.iter().all(|known| known.0 != entry.0));
    if listed.len() < MIN_WEBSOCKET_COUNT {
        page.extend(rng.choose_multiple(others, MIN_WEBSOCKET_COUNT - listed.len()));
    }
    page
}

fn format_page(entries: &[&Entry<'_>]) -> String {
    let lines = entries.iter().map(|(contact, relay)| {
        let (salt, weight_mbit) = (relay.certificate.rank_salt, relay.weight_mbit());
        format!("{} {salt:016x} {weight_mbit}\n", contact.address)
    });
    lines.collect()
}

fn format_page_name(transport: Transport, page_bits: u8, page_key: u8) -> String {
    let (label, index) = (get_label(transport), mask_page_key(page_key, page_bits));
    format!("seeds-{label}-{}-{index}.txt", 1 << page_bits)
}

fn get_label(transport: Transport) -> &'static str {
    match transport {
        Transport::Tls => "tls",
        Transport::WebSocket | Transport::WebTransport => "browser",
    }
}

fn parse_page_bits(transport: Transport, text: &str) -> u8 {
    let page_count = iter_lines(text).find_map(|line| {
        match line.split_whitespace().take(3).collect::<Vec<_>>()[..] {
            ["pages", label, count] if label == get_label(transport) => count.parse::<u16>().ok(),
            _ => None,
        }
    });
    (page_count.filter(|count| count.is_power_of_two() && *count <= 1 << MAX_PAGE_BITS))
        .map_or(0, |count| count.ilog2() as u8)
}

fn parse_entries(
    network: NetworkId,
    text: &str,
) -> impl Iterator<Item = (Contact, Option<(u64, u32)>)> {
    let mut ids = iter_lines(text).filter_map(|line| line.strip_prefix(HEADER));
    let is_own = ids.all(|id| id.parse() == Ok(network));
    let lines = iter_lines(text).filter(move |line| is_own && !line.trim_start().starts_with('#'));
    lines.filter_map(|line| {
        let mut fields = line
            .split_whitespace()
            .map(|field| field.trim_end_matches([',', ';']));
        let contact = fields.next()?.parse().ok()?;
        let salt = (fields.next()).and_then(|salt| u64::from_str_radix(salt, 16).ok());
        let weight_mbit = fields.next().and_then(|weight| weight.parse().ok());
        Some((contact, salt.zip(weight_mbit)))
    })
}

fn iter_lines(text: &str) -> impl Iterator<Item = &str> {
    text.trim_start_matches('\u{feff}').lines()
}
