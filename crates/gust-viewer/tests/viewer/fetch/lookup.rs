//! Fetches whose first contacts collude.

use gust_viewer::fetch::FetchMode;
use gust_wire::Contact;

use super::network::{
    FIRST, ModelNetwork, collect_parts, configure_fetch, create_relays, sign_branch,
};
use super::relay::Behaviour;

#[test]
fn a_seed_or_cache_of_colluders_does_not_hide_saved_segments() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, b"a"));
    relays[..5]
        .iter_mut()
        .for_each(|relay| relay.store_parts(&parts));
    let mut colluders = Vec::new();
    for relay in &mut relays[17..] {
        relay.behaviour = Behaviour::Lure { first_rank: 17 };
        colluders.push(Contact::from_relay(&relay.advertisement));
    }
    relays[16].round_trip_ms = 700;
    for (mode, is_cached) in [(FetchMode::Recording, false), (FetchMode::Playback, true)] {
        let mut config = configure_fetch(FIRST..=FIRST + 1);
        config.mode = mode;
        config.bootstrap = vec![Contact::from_relay(&relays[16].advertisement)];
        config.known_peers.seeded = vec![colluders.clone().into()];
        if is_cached {
            config.known_peers.cached = colluders.clone();
        }
        let mut network = ModelNetwork::new(&relays, config, 0);
        assert_eq!(collect_parts(&network.finish_fetch()), parts);
    }
}
