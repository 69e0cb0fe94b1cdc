//! Tests of seeds, the order of first contacts, the lookup and the links that carry them.

use std::sync::Arc;

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{Advertisement, Rejection, Signed, compute_sample_rank};
use gust_wire::*;

fn create_contacts(prefix: &str, count: usize) -> Vec<Contact> {
    (0..count)
        .map(|index| format!("{prefix}{index}:1").parse().unwrap())
        .collect()
}

/// Returns the first letter of each address.
fn describe_order(peers: &KnownPeers, bootstrap: &[Contact]) -> String {
    let contacts =
        peers.order_contacts(bootstrap, Transport::Tls, &mut fastrand::Rng::with_seed(1));
    contacts
        .iter()
        .map(|contact| &contact.address[..1])
        .collect()
}

fn create_network() -> Network {
    let urls = (0..9).map(|index| format!("wss://relay{index}.example/").parse().unwrap());
    Network {
        authorities: [derive_key("authority", 0).public_key()].into(),
        bootstrap: create_contacts("relay", 9)
            .into_iter()
            .chain(urls)
            .collect(),
        ..Network::default()
    }
}

#[test]
fn shared_relays_come_after_the_cache_and_the_seeds_and_none_is_left_out() {
    let (bootstrap, mut peers) = (create_contacts("b", 20), KnownPeers::default());
    assert_eq!(describe_order(&peers, &bootstrap), "b".repeat(20));
    peers.seeded.push(create_contacts("s", 1000).into());
    assert!(describe_order(&peers, &bootstrap).starts_with("sssssbsbs"));
    peers.cached = create_contacts("c", 8);
    assert!(describe_order(&peers, &bootstrap).starts_with("ccccsbscbsc"));
    assert_eq!(describe_order(&peers, &bootstrap).matches('b').count(), 20);
}

#[test]
fn a_long_seed_gets_no_larger_share_than_a_short_one() {
    let peers = KnownPeers {
        cached: Vec::new(),
        seeded: vec![
            create_contacts("m", 10_000).into(),
            create_contacts("h", 2).into(),
        ],
    };
    assert_eq!(describe_order(&peers, &[])[..4].matches('h').count(), 2);
}

#[test]
fn one_honest_answer_gives_the_true_sample_whatever_colluders_send() {
    let authority = derive_key("authority", 0);
    let authorities = [authority.public_key()];
    let roster: Vec<_> = (0..200)
        .map(|index| create_relay(&authority, index, "d", 1).1)
        .collect();
    let foreign: Vec<_> = (200..240)
        .map(|index| create_relay(&derive_key("other", 0), index, "d", 1).1)
        .collect();
    for key in 0..20 {
        let answer = |relays: &[Advertisement]| {
            let mut relays = relays.to_vec();
            relays.sort_by_key(|relay| compute_sample_rank(key, relay.certificate.rank_salt));
            relays[..LOOKUP_LENGTH].to_vec()
        };
        let mut answers = [answer(&roster), answer(&roster[..40]), answer(&foreign)];
        answers.rotate_left(key as usize % 3);
        let mut lookup = Lookup::new(key, Transport::Tls);
        for relays in &answers {
            lookup.add_relays(relays, &authorities, 0).unwrap();
        }
        assert_eq!(lookup.count_confirmations(), 1);
        let expected = answer(&roster);
        assert_eq!(
            lookup.to_contacts(),
            Vec::from_iter(expected.iter().map(|relay| Contact::from_relay(relay)))
        );
    }
    let forged = Signed::from_parts(roster[0].content().clone(), [7; 64]);
    let result = Lookup::new(0, Transport::Tls).add_relays(&[forged], &authorities, 0);
    assert_eq!(result, Err(Rejection::BadSignature));
}

#[test]
fn a_seed_list_survives_an_editor() {
    let (id, contacts) = (create_network().id(), create_network().bootstrap);
    let text = format_seed_list(id, &contacts).replace('\n', " \r\n");
    assert_eq!(
        parse_seed_list(id, &format!("\u{feff}{text}#old:1\r\n\r\n<html>")),
        contacts
    );
    assert_eq!(parse_seed_list(gust_log::NetworkId([1; 32]), &text), []);
    assert_eq!(
        "HTTPS://a.example/Seeds ".parse(),
        Ok(Seed::List("https://a.example/Seeds".into()))
    );
    for text in [
        "a.example",
        "wss://a.example",
        "https://",
        "https://a b",
        "file:///etc/passwd",
    ] {
        assert!(text.parse::<Seed>().is_err(), "{text:?} was accepted");
    }
}

#[test]
fn seeds_shorten_a_link_and_the_network_id_survives_a_new_authority() {
    let channel = derive_key("identity", 0).public_key().into();
    let mut network = create_network();
    let id = network.id();
    let create_text = |network: &Network| {
        ShareLink::create(channel, network, &mut fastrand::Rng::with_seed(1)).to_string()
    };
    let plain_length = create_text(&network).len();
    network.id = Some(id);
    assert_eq!(create_text(&network).len(), plain_length);
    network.seeds = vec!["https://example.org/seeds.txt".parse().unwrap()];
    assert!(create_text(&network).len() < plain_length - 80);
    network.authorities = Arc::new([derive_key("authority", 1).public_key()]);
    let link: ShareLink = create_text(&network).parse().unwrap();
    assert_eq!(
        (
            link.network.id(),
            link.network.authorities,
            link.network.seeds
        ),
        (id, network.authorities, network.seeds)
    );
}

#[test]
fn a_link_with_a_hexadecimal_authority_names_the_same_network() {
    let (network, channel) = (create_network(), derive_key("identity", 0).public_key());
    let text = format!(
        "gust://{}?authority={}&relay=relay0:1",
        gust_log::ChannelId::from(channel),
        network.authorities[0]
    );
    assert_eq!(
        text.parse::<ShareLink>().unwrap().network.id(),
        network.id()
    );
}
