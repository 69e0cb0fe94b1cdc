//! Which keys of `relay.toml` and `network.toml` a running relay applies.
//!
//! Only those are listed. Every other key keeps its value, and a comparison of the result with the file names it.

use std::collections::BTreeSet;

use gust_wire::Network;
use serde::Serialize;
use toml::Value;

use super::{LimitsConfig, RelayConfig};

/// Returns what a relay that runs with `current` applies of `requested`, and the keys that need a restart.
pub(super) fn merge_config(
    current: &RelayConfig,
    requested: &RelayConfig,
) -> (RelayConfig, Vec<String>) {
    // The default of `marker` follows `key`.
    let requested = RelayConfig {
        marker: Some(requested.get_marker_path()),
        ..requested.clone()
    };
    let limits = &requested.limits;
    let applied = RelayConfig {
        network: requested.network.clone(),
        key: requested.key.clone(),
        certificate: requested.certificate.clone(),
        channels: requested.channels.clone(),
        limits: LimitsConfig {
            bandwidth_mbit: limits.bandwidth_mbit,
            monthly_traffic_gb: limits.monthly_traffic_gb,
            storage: limits.storage,
            disk_mb: limits.disk_mb,
            memory_mb: limits.memory_mb,
            cache_mb: limits.cache_mb,
            connections: limits.connections,
            connections_per_address: limits.connections_per_address,
            ..current.limits
        },
        marker: Some(current.get_marker_path()),
        ..current.clone()
    };
    let pending_keys = list_differences(&applied, &requested);
    (applied, pending_keys)
}

/// The same for two files of one network.
pub(super) fn merge_network(current: &Network, requested: &Network) -> (Network, Vec<String>) {
    let requested = Network {
        id: Some(requested.id()),
        ..requested.clone()
    };
    // A removed authority's records are dropped at the start, so until then it stays valid.
    let removed = (current.authorities.iter()).filter(|key| !requested.authorities.contains(key));
    let applied = Network {
        id: Some(current.id()),
        authorities: (requested.authorities.iter().chain(removed).copied()).collect(),
        bootstrap: requested.bootstrap.clone(),
        seeds: requested.seeds.clone(),
        player: requested.player.clone(),
        ..current.clone()
    };
    let pending_keys = list_differences(&applied, &requested);
    (applied, pending_keys)
}

/// Returns the dotted names of the TOML keys whose values differ.
fn list_differences<T: Serialize + PartialEq>(first: &T, second: &T) -> Vec<String> {
    match [first, second].map(Value::try_from) {
        [Ok(first), Ok(second)] => compare_values("", Some(&first), Some(&second)),
        _ => Vec::from_iter((first != second).then(|| "a value that TOML cannot hold".into())),
    }
}

fn compare_values(name: &str, first: Option<&Value>, second: Option<&Value>) -> Vec<String> {
    let (Some(Value::Table(first)), Some(Value::Table(second))) = (first, second) else {
        return Vec::from_iter((first != second).then(|| name.trim_start_matches('.').into()));
    };
    let keys = BTreeSet::from_iter(first.keys().chain(second.keys())).into_iter();
    keys.flat_map(|key| compare_values(&format!("{name}.{key}"), first.get(key), second.get(key)))
        .collect()
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::derive_key;
    use gust_net::files::TomlFile;
    use gust_wire::Admission;

    use super::*;

    #[test]
    fn every_changed_key_is_applied_or_named() {
        let text = r#"
            listen = "127.0.0.1:1"
            key = "keys/relay.key"
            [limits]
            disk_mb = 5
            cores = 1
            [browser]
            listen = "127.0.0.1:2"
        "#;
        let (current, requested) = (RelayConfig::default(), RelayConfig::parse_text(text));
        let requested = requested.unwrap();
        let (applied, pending_keys) = merge_config(&current, &requested);
        let expected_keys = ["browser.listen", "limits.cores", "listen", "marker"];
        assert_eq!(pending_keys, expected_keys);
        assert_eq!(
            (applied.limits.disk_mb.get(), applied.listen),
            (5, current.listen)
        );
        assert_eq!(merge_config(&applied, &requested).1, expected_keys);
        assert!(merge_config(&applied, &current).1.is_empty());
    }

    #[test]
    fn lease_admission_and_a_removed_authority_wait_for_a_restart() {
        let [first, second, third] =
            [0, 1, 2].map(|index| derive_key("authority", index).public_key());
        let current = Network {
            authorities: [first, second].into(),
            ..Network::default()
        };
        let mut requested = Network {
            authorities: [first, third, second].into(),
            bootstrap: vec!["relay.example.org:4100".parse().unwrap()],
            ..current.clone()
        };
        let (applied, pending_keys) = merge_network(&current, &requested);
        assert!(pending_keys.is_empty() && applied.bootstrap == requested.bootstrap);

        requested.authorities = [first].into();
        (requested.admission, requested.lease) = (Admission::Open, 600.try_into().unwrap());
        let (applied, pending_keys) = merge_network(&applied, &requested);
        assert_eq!(pending_keys, ["admission", "authorities", "lease_seconds"]);
        assert_eq!(
            (applied.lease, applied.authorities.len()),
            (current.lease, 3)
        );
    }
}
