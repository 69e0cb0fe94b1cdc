//! Versioned TOML files. Whatever parses must survive being written and read again.
#![no_main]

use gust_fuzz::FIXTURE;
use gust_log::{RelayCertificate, SessionKey, Signed};
use gust_net::files::{RelayKeyFile, TomlFile};
use gust_publisher::PublisherState;
use gust_relay::RelayConfig;
use gust_wire::Network;

gust_fuzz::define_target!(create_seeds(), check_input);

/// The first byte selects the type, in the order of the seeds.
fn check_input(input: &[u8]) -> bool {
    let checks = [
        check_round_trip::<Network>,
        check_round_trip::<SessionKey>,
        check_round_trip::<RelayKeyFile>,
        check_round_trip::<Signed<RelayCertificate>>,
        check_round_trip::<PublisherState>,
        check_round_trip::<RelayConfig>,
    ];
    input.split_first().is_some_and(|(&selector, text)| {
        checks[usize::from(selector) % checks.len()](&String::from_utf8_lossy(text))
    })
}

fn check_round_trip<T: TomlFile>(text: &str) -> bool {
    let Ok(value) = T::parse_text(text) else {
        return false;
    };
    let printed = format_file(&value);
    assert_eq!(format_file(&T::parse_text(&printed).unwrap()), printed);
    true
}

fn format_file<T: TomlFile>(value: &T) -> String {
    let body = toml::to_string(value).unwrap();
    format!("format = {:?}\nversion = {}\n{body}", T::FORMAT, T::VERSION)
}

fn create_seeds() -> Vec<Vec<u8>> {
    let files = [
        format_file(&FIXTURE.network),
        format_file(&FIXTURE.session_key),
        format_file(&RelayKeyFile {
            secret_key: FIXTURE.relays[0].0.clone(),
        }),
        format_file(&FIXTURE.relays[0].1.certificate),
        format_file(&PublisherState {
            broadcast: Some(FIXTURE.parts[0].header.broadcast),
            ..PublisherState::default()
        }),
        format_file(&RelayConfig::default()),
    ];
    files
        .iter()
        .zip(0..)
        .map(|(text, selector)| [&[selector], text.as_bytes()].concat())
        .collect()
}
