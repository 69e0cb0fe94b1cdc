//! Keeps the relays of this browser's latest lookup on each network in `localStorage`.

use gust_log::NetworkId;
use gust_wire::{Contact, format_seed_list, parse_seed_list};

use crate::record_store::{get_item, set_item};

pub fn load_peers(network: NetworkId) -> Vec<Contact> {
    let text = get_item(&format_key(network)).ok().flatten();
    parse_seed_list(network, &text.unwrap_or_default())
}

pub fn save_peers(network: NetworkId, contacts: &[Contact]) {
    // Without storage, the next visit starts from the seeds again.
    let _ = set_item(&format_key(network), &format_seed_list(network, contacts));
}

fn format_key(network: NetworkId) -> String {
    format!("gust.1/peers/{network}")
}
