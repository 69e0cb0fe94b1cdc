//! Share links, seeds, seed lists, contacts, channel IDs and keys. Whatever parses must print as text that parses.
#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use gust_fuzz::FIXTURE;
use gust_log::{ChannelId, PublicKey};
use gust_wire::{
    Contact, KnownPeers, Seed, SeedList, ShareLink, Transport, format_seed_list, parse_seed_list,
};

gust_fuzz::define_target!(create_seeds(), check_input);

fn check_input(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    let network = FIXTURE.network.id();
    let contacts = parse_seed_list(network, &text);
    assert_eq!(
        parse_seed_list(network, &format_seed_list(network, &contacts)),
        contacts
    );
    let peers = KnownPeers {
        seeded: vec![SeedList::parse(network, Transport::Tls, &text)],
        ..KnownPeers::default()
    };
    peers.seeded[0].get_page_name(Transport::Tls, u8::MAX);
    let ordered = peers.order_contacts(&[], Transport::Tls, &mut fastrand::Rng::with_seed(0));
    assert!(ordered.iter().all(|contact| contacts.contains(contact)));
    check_round_trip::<ShareLink>(&text)
        | check_round_trip::<Seed>(&text)
        | check_round_trip::<Contact>(&text)
        | check_round_trip::<ChannelId>(&text)
        | check_round_trip::<PublicKey>(&text)
}

fn check_round_trip<T: FromStr<Err: Debug> + Display>(text: &str) -> bool {
    let Ok(value) = text.parse::<T>() else {
        return false;
    };
    let printed = value.to_string();
    assert_eq!(printed.parse::<T>().unwrap().to_string(), printed);
    true
}

fn create_seeds() -> Vec<String> {
    let (channel, mut network) = (FIXTURE.channel, FIXTURE.network.clone());
    network.bootstrap.truncate(1);
    network.bootstrap.extend(
        [
            "[::1]:4100",
            "wss://relay.example/gust?a=1&b=2",
            "wt://a:1/ryjvg2oambj5pxqiavb5z432arcc5x6ivszwsukwbvldaoxrcjbq",
        ]
        .map(|text| text.parse::<Contact>().unwrap()),
    );
    network.seeds = vec!["https://example.org/seeds.txt".parse().unwrap()];
    network.id = Some(gust_log::NetworkId([1; 32]));
    let mut seeds: Vec<_> = network.bootstrap.iter().map(Contact::to_string).collect();
    seeds.extend([channel.to_string(), network.authorities[0].to_string()]);
    seeds.push(format!(
        "{}&v=1&relay={}",
        ShareLink { channel, network },
        seeds[0]
    ));
    seeds
}
