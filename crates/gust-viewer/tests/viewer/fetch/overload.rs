//! Fetches from relays that are busy, or claim to be, and the work that waiting costs.

use std::time::Duration;

use gust_log::BroadcastState::Ended;
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchMode, MissingReason};

use super::network::{
    FIRST, ModelNetwork, collect_parts, configure_fetch, create_relays, sign_branch,
};
use super::relay::Behaviour;
use super::shows::{add_show, get_identity_key, sign_broadcast};

#[test]
fn busy_holders_are_waited_for_without_redials() {
    for mode in [FetchMode::Recording, FetchMode::Playback] {
        let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, b"a"));
        for relay in &mut relays[..5] {
            relay.store_parts(&parts);
            relay.behaviour = Behaviour::Busy { delay_ms: 20_000 };
        }
        let config = FetchConfig {
            mode,
            ..configure_fetch(FIRST..=FIRST + 1)
        };
        let mut network = ModelNetwork::new(&relays, config, 0);
        network.run_until(10_000);
        assert!(network.get_range().is_busy(network.now().instant));
        assert_eq!(collect_parts(&network.finish_fetch()), parts);
        assert!(network.dials.len() <= relays.len(), "{:?}", network.dials);
    }
}

#[test]
fn homes_that_only_claim_to_be_busy_do_not_hide_a_substitutes_copy() {
    for mode in [FetchMode::Recording, FetchMode::Playback] {
        let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 50, b"a"));
        for relay in &mut relays[..5] {
            relay.store_parts(&parts);
            relay.add_false_claim(&parts[..5], 0);
            relay.behaviour = Behaviour::Busy { delay_ms: 100_000 };
        }
        relays[15].store_parts(&parts);
        let config = FetchConfig {
            mode,
            ..configure_fetch(FIRST..=FIRST + 9)
        };
        let mut network = ModelNetwork::new(&relays, config, 0);
        assert_eq!(collect_parts(&network.finish_fetch()), parts);
        assert!(network.time_ms <= 10_000, "{} ms", network.time_ms);
    }
}

#[test]
fn fetch_outlasts_a_restart_of_every_relay_and_then_gives_up() {
    for (downtime_ms, is_expected) in [(12_000, true), (60_000, false)] {
        let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 5, b"a"));
        relays[3].store_parts(&parts);
        relays
            .iter_mut()
            .for_each(|relay| relay.downtime_ms = 0..downtime_ms);
        let config = FetchConfig {
            retry_duration: Duration::from_secs(15),
            ..configure_fetch(FIRST..=FIRST)
        };
        let mut network = ModelNetwork::new(&relays, config, 0);
        match &network.finish_fetch()[..] {
            [FetchItem::Missing(range)] => {
                assert!(!is_expected && range.reason == MissingReason::Unconfirmed)
            }
            items => assert!(is_expected && collect_parts(items) == parts),
        }
        assert!(network.time_ms <= 20_000, "{} ms", network.time_ms);
    }
}

#[test]
fn redials_during_an_outage_stay_within_the_retry_budget() {
    let mut relays = create_relays();
    relays
        .iter_mut()
        .for_each(|relay| relay.downtime_ms = 2000..u64::MAX);
    let config = FetchConfig {
        mode: FetchMode::Playback,
        ..configure_fetch(FIRST..=FIRST)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    network.awaits_upload = true;
    network.run_until(20_000);
    network.dials.clear();
    network.run_until(30_000);
    assert!(
        (1..=51).contains(&network.dials.len()),
        "{}",
        network.dials.len()
    );
}

#[test]
fn holders_that_share_a_slow_link_are_not_unreachable() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 50, &[0; 60_000]));
    relays[..5]
        .iter_mut()
        .for_each(|relay| relay.store_parts(&parts));
    for downlink_bytes_per_ms in [50, 30] {
        let config = FetchConfig {
            retry_duration: Duration::from_secs(15),
            ..configure_fetch(FIRST..=FIRST + 9)
        };
        let mut network = ModelNetwork::new(&relays, config, 0);
        network.downlink_bytes_per_ms = downlink_bytes_per_ms;
        assert!(collect_parts(&network.finish_fetch()) == parts);
    }
}

#[test]
fn time_spent_on_busy_holders_does_not_count_against_the_retry_duration() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 5, b"a"));
    for relay in &mut relays[..5] {
        relay.store_parts(&parts);
        (relay.behaviour, relay.downtime_ms) =
            (Behaviour::Busy { delay_ms: 25_000 }, 20_000..30_000);
    }
    let config = FetchConfig {
        retry_duration: Duration::from_secs(15),
        ..configure_fetch(FIRST..=FIRST)
    };
    assert_eq!(
        collect_parts(&ModelNetwork::new(&relays, config, 0).finish_fetch()),
        parts
    );
}

#[test]
fn holders_behind_a_busy_proxy_are_busy_and_not_silent() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 5, b"a"));
    for relay in &mut relays[..5] {
        relay.store_parts(&parts);
        relay.behaviour = Behaviour::Drip { interval_ms: 5000 };
    }
    relays[0].behaviour = Behaviour::Busy { delay_ms: 200_000 };
    let config = FetchConfig {
        retry_duration: Duration::from_secs(15),
        is_pinned: true,
        bootstrap: vec![gust_wire::Contact::from_relay(&relays[0].advertisement)],
        ..configure_fetch(FIRST..=FIRST)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    assert!(collect_parts(&network.finish_fetch()) == parts);
    assert!(network.time_ms < 27_000, "the download was restarted");
}

#[test]
fn fetch_succeeds_on_a_link_of_50_kbit() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 5, &[0; 60_000]));
    relays[..5]
        .iter_mut()
        .for_each(|relay| relay.store_parts(&parts));
    let config = FetchConfig {
        retry_duration: Duration::from_secs(15),
        ..configure_fetch(FIRST..=FIRST)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    network.downlink_bytes_per_ms = 6;
    network.run_until(200_000);
    assert!(collect_parts(&network.finish_fetch()) == parts);
}

#[test]
fn slow_link_carries_each_segment_about_once() {
    for (segment_count, bytes_per_ms) in [(1, 5), (1, 10), (6, 6), (6, 20)] {
        let (mut relays, parts) = (
            create_relays(),
            sign_branch(&[], 1, 5 * segment_count, &[0; 60_000]),
        );
        (relays[..5].iter_mut()).for_each(|relay| relay.store_parts(&parts));
        let config = FetchConfig {
            retry_duration: Duration::from_secs(15),
            ..configure_fetch(FIRST..=FIRST + segment_count as u64 - 1)
        };
        let mut network = ModelNetwork::new(&relays, config, 0);
        network.downlink_bytes_per_ms = bytes_per_ms;
        let min_duration_ms = (parts.len() * 60_000 / bytes_per_ms) as u64;
        assert!(collect_parts(&network.finish_fetch()) == parts);
        let ratio = network.time_ms as f64 / min_duration_ms as f64;
        assert!(
            ratio < 1.5,
            "{segment_count} segments at {bytes_per_ms} bytes/ms: {ratio}"
        );
    }
}

#[test]
fn fetch_succeeds_after_its_link_falls_to_50_kbit() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, &[0; 60_000]));
    (relays[..5].iter_mut()).for_each(|relay| relay.store_parts(&parts));
    let config = FetchConfig {
        retry_duration: Duration::from_secs(15),
        window_segments: 1,
        ..configure_fetch(FIRST..=FIRST + 1)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    network.fetch_next();
    network.downlink_bytes_per_ms = 6;
    network.run_until(200_000);
    assert!(collect_parts(&network.finish_fetch()) == parts[5..]);
}

#[test]
fn fetch_through_a_proxy_completes_on_a_slow_link() {
    // Ten seconds of 2.4 Mbit/s, on a link of 0.5 Mbit/s.
    let parts = sign_branch(&[], 1, 50, &[0; 60_000]);
    for (is_pinned, withholding_count) in [(false, 0), (true, 0), (true, 2)] {
        let mut relays = create_relays();
        (relays[..5].iter_mut()).for_each(|relay| relay.store_parts(&parts));
        for relay in &mut relays[..withholding_count] {
            relay.behaviour = Behaviour::Withhold;
        }
        let mut config = FetchConfig {
            is_pinned,
            retry_duration: Duration::from_secs(15),
            ..configure_fetch(FIRST..=FIRST + 9)
        };
        config.bootstrap.truncate(1);
        let mut network = ModelNetwork::new(&relays, config, 0);
        network.downlink_bytes_per_ms = 62;
        assert!(
            collect_parts(&network.finish_fetch()) == parts,
            "is_pinned: {is_pinned}, withholding_count: {withholding_count}"
        );
    }
}

#[test]
fn fetch_ends_after_five_minutes_although_its_only_holders_take_turns_at_being_busy() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 0, 2, true));
    add_show(&mut relays, &get_identity_key(), &parts, Ended, 0..3);
    // Each returns while the fetch polls, so that their requests time out in turn.
    for (relay, return_ms) in relays.iter_mut().zip([5000, 15_000, 25_000]) {
        relay.behaviour = Behaviour::Busy { delay_ms: 100_000 };
        relay.downtime_ms = 0..return_ms;
    }
    let config = FetchConfig {
        retry_duration: Duration::from_secs(15),
        ..configure_fetch(FIRST..=FIRST + 1)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    while network.poll_item().is_none() {
        assert!(network.time_ms < 330_000, "the fetch has no result");
        network.run_until(network.time_ms + 100);
    }
    assert!(network.time_ms >= 300_000, "{} ms", network.time_ms);
}
