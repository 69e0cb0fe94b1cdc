//! Tests of seeds, the order of first contacts, the lookup and the links that carry them.

use std::collections::BTreeMap;
use std::sync::Arc;

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{Advertisement, Rejection, SampleKey, Signed};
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
        seeded: vec![
            create_contacts("m", 10_000).into(),
            create_contacts("h", 2).into(),
        ],
        ..KnownPeers::default()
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
    for value in 0..20 {
        let key = SampleKey {
            value,
            page_bits: value as u8 % 10,
        };
        let answer = |relays: &[Advertisement]| {
            let mut relays = relays.to_vec();
            relays.sort_by_key(|relay| key.compute_rank(relay.certificate.rank_salt, 1));
            relays[..LOOKUP_LENGTH].to_vec()
        };
        let mut answers = [answer(&roster), answer(&roster[..40]), answer(&foreign)];
        answers.rotate_left(value as usize % 3);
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
    let result = Lookup::new(
        SampleKey {
            value: 0,
            page_bits: 0,
        },
        Transport::Tls,
    )
    .add_relays(&[forged], &authorities, 0);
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
    let with_commas = String::from_iter(contacts.iter().map(|contact| format!("{contact},\n")));
    assert_eq!(parse_seed_list(id, &with_commas), contacts);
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

/// Returns the relays, one for each of `weights_mbit`, and their exported files by name.
fn export_roster(weights_mbit: &[u32]) -> (Vec<Advertisement>, BTreeMap<String, String>) {
    let authority = derive_key("authority", 0);
    let roster: Vec<_> = (0..)
        .zip(weights_mbit)
        .map(|(index, &weight_mbit)| create_relay(&authority, index, "d", weight_mbit).1)
        .collect();
    let rng = &mut fastrand::Rng::with_seed(1);
    let files = format_seed_files(create_network().id(), &roster, rng);
    (roster, files.into_iter().collect())
}

fn load_page(files: &BTreeMap<String, String>, page_key: u8) -> KnownPeers {
    let load = |name: &str| SeedList::parse(create_network().id(), Transport::Tls, &files[name]);
    let name = load(SEED_LIST_NAME).get_page_name(Transport::Tls, page_key);
    KnownPeers {
        seeded: vec![load(name.as_deref().unwrap_or(SEED_LIST_NAME))],
        page_key,
        cached: Vec::new(),
    }
}

#[test]
fn the_pages_of_an_export_cover_the_roster_and_predict_the_lookup() {
    for (relay_count, expected_page_count) in [(7, 1), (256, 1), (257, 2), (1500, 8)] {
        let (mut roster, files) = export_roster(&vec![100; relay_count]);
        let (mut pages, rng) = (BTreeMap::new(), &mut fastrand::Rng::with_seed(2));
        for page_key in 0..16 {
            let peers = load_page(&files, page_key);
            let key = peers.draw_sample_key(rng);
            roster.sort_by_key(|relay| key.compute_rank(relay.certificate.rank_salt, 100));
            let contacts = peers.order_contacts_by_key(key, &[], Transport::Tls, rng);
            for (contact, relay) in contacts.iter().zip(&roster) {
                assert_eq!(contact.address, relay.address);
            }
            pages.insert(peers.seeded[0][0].address.clone(), peers.seeded[0].len());
        }
        assert_eq!(pages.len(), expected_page_count);
        assert_eq!(pages.values().sum::<usize>(), relay_count);
        assert!(files.values().all(|text| text.len() < 14_000));
        // A client that cannot load its page still has relays, and does not take them for a page.
        let list = SeedList::parse(
            create_network().id(),
            Transport::Tls,
            &files[SEED_LIST_NAME],
        );
        assert!(list.len() >= relay_count.min(32));
        assert_eq!(list.get_page_bits().is_some(), expected_page_count == 1);
    }
}

#[test]
fn first_contacts_follow_capacity_up_to_100_mbit() {
    let (roster, files) = export_roster(&[25, 100, 10_000].repeat(200));
    let (mut counts, rng) = (BTreeMap::new(), &mut fastrand::Rng::with_seed(3));
    let pages: Vec<_> = (0..4).map(|page_key| load_page(&files, page_key)).collect();
    for peers in pages.iter().cycle().take(1800) {
        for contact in &peers.order_contacts(&[], Transport::Tls, rng)[..5] {
            let relay = roster.iter().find(|relay| relay.address == contact.address);
            *counts
                .entry(relay.unwrap().certificate.weight_mbit)
                .or_insert(0i32) += 1;
        }
    }
    for (weight_mbit, expected_count) in [(25, 1000), (100, 4000), (10_000, 4000)] {
        assert!(
            (counts[&weight_mbit] - expected_count).abs() < 200,
            "{counts:?}"
        );
    }
}

#[test]
fn a_list_with_many_pages_cannot_narrow_the_sample_of_another() {
    let mut peers = load_page(&export_roster(&[100; 300]).1, 0);
    let text = "pages tls 256\ncolluder:1 1 100";
    (peers.seeded).push(SeedList::parse(create_network().id(), Transport::Tls, text));
    assert_eq!(
        peers.draw_sample_key(&mut fastrand::Rng::new()).page_bits,
        1
    );
}

/// Returns a relay that has WebTransport, and WebSocket too if `index` is a multiple of 100.
fn create_browser_relay(index: u64) -> Advertisement {
    let (key, relay) = create_relay(&derive_key("authority", 0), index, "d", 100);
    let mut content = relay.content().clone();
    content.browser_url =
        (index.is_multiple_of(100)).then(|| format!("wss://{index}.example").into());
    let fields =
        gust_log::AddedFields::default().with_field(&gust_log::WebTransportKey([index as u8; 32]));
    gust_log::Signed::sign_with_fields(content, fields, &key)
}

#[test]
fn a_webtransport_address_survives_typing_and_proves_only_its_own_relay() {
    let [dual, relay, other] = [0, 1, 2].map(create_browser_relay);
    let find_contact = |relay| Contact::from_advertisement(relay, Transport::WebTransport).unwrap();
    assert_eq!(&*find_contact(&dual).address, "wss://0.example");
    assert_eq!(
        Contact::from_advertisement(&relay, Transport::WebSocket),
        None
    );
    let contact = find_contact(&relay);
    let key = contact.address.rsplit('/').next().unwrap();
    let typed = contact
        .to_string()
        .replace(key, &key.to_uppercase())
        .replace("wt:", "WT:");
    assert_eq!(typed.parse(), Ok(contact.clone()));
    assert!(contact.is_advertised_by(&relay) && !contact.is_advertised_by(&other));
    let other_key =
        gust_wire::format_webtransport_address(&relay.address, other.webtransport_key().unwrap());
    assert!(
        !other_key
            .parse::<Contact>()
            .unwrap()
            .is_advertised_by(&relay)
    );
    for text in [
        "wt://a:1".into(),
        format!("wt://a/{key}"),
        format!("wt://a:1/{}", &key[1..]),
    ] {
        assert!(text.parse::<Contact>().is_err(), "{text}");
    }
}

#[test]
fn every_browser_page_names_websocket_relays_after_its_own() {
    let roster = Vec::from_iter((0..1000).map(create_browser_relay));
    let (id, rng) = (create_network().id(), &mut fastrand::Rng::with_seed(1));
    let files = BTreeMap::from_iter(format_seed_files(id, &roster, rng));
    let list = SeedList::parse(id, Transport::WebSocket, &files[SEED_LIST_NAME]);
    assert_eq!(list.len(), 8);
    for page_key in 0..4 {
        let text = &files[&list.get_page_name(Transport::WebSocket, page_key).unwrap()];
        assert!(SeedList::parse(id, Transport::WebSocket, text).len() >= 8);
        let seeded = vec![SeedList::parse(id, Transport::WebTransport, text)];
        let peers = KnownPeers {
            seeded,
            page_key,
            cached: Vec::new(),
        };
        let key = peers.draw_sample_key(rng);
        let mut ranked = roster.clone();
        ranked.sort_by_key(|relay| key.compute_rank(relay.certificate.rank_salt, 100));
        let contacts = peers.order_contacts_by_key(key, &[], Transport::WebTransport, rng);
        assert!(
            (contacts.iter().zip(&ranked)).all(|(contact, relay)| contact.is_advertised_by(relay))
        );
    }
}

#[test]
fn a_relay_that_signs_several_capacities_takes_one_rank_of_a_sample() {
    let authority = derive_key("authority", 0);
    let (key, relay) = create_relay(&authority, 0, "d", 100);
    let entries = [50, 100, 70, 99].map(|capacity_mbit| {
        let limits = gust_log::AdvertisedLimits {
            capacity_mbit,
            has_storage: true,
        };
        let fields = gust_log::AddedFields::default().with_field(&limits);
        Signed::sign_with_fields(relay.content().clone(), fields, &key)
    });
    let mut lookup = Lookup::new(
        SampleKey {
            value: 1,
            page_bits: 0,
        },
        Transport::Tls,
    );
    lookup
        .add_relays(&entries, &[authority.public_key()], 0)
        .unwrap();
    assert_eq!(lookup.to_contacts(), [Contact::from_relay(&relay)]);
}
