//! What a relay knows of its own condition, and what its publishers are told.

use std::time::Duration;

use gust_publisher::{PublisherEvent, PublisherWarning};
use gust_testnet::{NetworkConfig, TestNetwork, create_channel, run_fetch};
use gust_viewer::fetch::Bound;
use gust_wire::{BroadcastMessage, ControlMessage, DialBackOutcome, Message, SessionMessage};

const MINUTE: Duration = Duration::from_secs(60);
const MAX_CLOCK_ERROR_MS: i64 = 300_000;

fn start_network(relay_count: usize, seed: u64) -> TestNetwork {
    let config = NetworkConfig {
        seed,
        relay_count,
        ..NetworkConfig::default()
    };
    TestNetwork::start_with(config, |_| {})
}

/// Returns each relay's reported clock offset, rounded to seconds.
fn list_clock_offsets(network: &TestNetwork) -> Vec<i64> {
    let offsets =
        (0..network.count_relays()).map(|index| network.get_relay(index).stats().clock_offset_ms);
    Vec::from_iter(offsets.map(|offset_ms| (offset_ms as f64 / 1000.0).round() as i64))
}

/// With three relays, a save and a registration need every one of them.
#[test]
fn relay_with_a_clock_error_of_up_to_five_minutes_saves_and_reports_it() {
    for error_ms in [-MAX_CLOCK_ERROR_MS, -120_000, 120_000, MAX_CLOCK_ERROR_MS] {
        for restarts in [false, true] {
            let (mut network, (identity, channel)) = (start_network(3, 1), create_channel(0));
            network.set_clock_offset(2, error_ms);
            if restarts {
                network.start_relay(2);
            }
            network.run_for_seconds(5);
            let publisher = network.start_publisher(&identity);
            network.run_for_seconds(15);
            let saved_count = network.get_client(publisher).list_saved_sequences().len();
            assert!(saved_count >= 10, "{error_ms} ms: {saved_count} saved");
            assert_eq!(list_clock_offsets(&network), [0, 0, -error_ms / 1000]);
            network.wait_until_saved(publisher);
            let config = network.configure_viewer();
            let outcome = network.run_task(run_fetch(config, channel, Bound::LastBroadcast, None));
            let expected_parts = network.get_client(publisher).list_parts();
            assert_eq!(outcome.list_parts(), expected_parts);

            network.set_clock_offset(2, 0);
            network.run_for_seconds(1);
            assert_eq!(list_clock_offsets(&network), [0; 3]);
        }
    }
}

#[test]
fn relay_with_a_slow_clock_catches_up_on_recent_records_before_it_knows_its_offset() {
    let (mut network, (identity, channel)) = (start_network(3, 8), create_channel(0));
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(8);
    network.wait_until_saved(publisher);
    for index in 0..2 {
        network.set_message_filter(index, |_, message| match message {
            Message::Session(SessionMessage::Pong { .. }) => None,
            _ => Some(Duration::ZERO),
        });
    }
    network.replace_disk(2, Default::default());
    network.set_clock_offset(2, -MAX_CLOCK_ERROR_MS);
    network.start_relay(2);
    network.wait_until(MINUTE, |network| {
        network.get_relay(2).stats().has_all_broadcast_records
    });
    let [expected, held] = [0, 2]
        .map(|index| Vec::from_iter(network.get_relay(index).iter_broadcast_records(channel)));
    assert!(!expected.is_empty() && held == expected);
}

#[test]
fn two_slow_and_two_right_clocks_settle_on_the_later_time() {
    let (mut network, (identity, _)) = (start_network(4, 9), create_channel(0));
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(5);
    (2..4).for_each(|index| network.set_clock_offset(index, -240_000));
    network.run_for_seconds(30);
    assert_eq!(list_clock_offsets(&network), [0, 0, 240, 240]);
    network.wait_until_saved(publisher);
}

#[test]
fn clocks_that_are_corrected_in_turn_end_without_an_offset() {
    let mut network = start_network(6, 2);
    (0..6).for_each(|index| network.set_clock_offset(index, -240_000));
    network.run_for(MINUTE);
    assert_eq!(list_clock_offsets(&network), [0; 6]);
    for index in 0..5 {
        network.set_clock_offset(index, 0);
        network.run_for_seconds(20);
    }
    assert_eq!(list_clock_offsets(&network)[..5], [0; 5]);
    // The last clock has not stepped, so only its periodic readings show the others' steps.
    network.wait_until(5 * MINUTE, |network| list_clock_offsets(network)[5] == 240);
    network.set_clock_offset(5, 0);
    network.run_for_seconds(20);
    assert_eq!(list_clock_offsets(&network), [0; 6]);
}

#[test]
fn delayed_or_false_readings_move_no_clock() {
    let mut network = start_network(10, 3);
    for index in 0..10 {
        network.set_message_filter(index, move |_, message| {
            match message {
                Message::Session(SessionMessage::Pong { unix_ms }) if index < 2 => {
                    *unix_ms = u64::MAX
                }
                Message::Session(SessionMessage::Pong { .. }) => return Some(MINUTE),
                _ => {}
            }
            Some(Duration::ZERO)
        });
    }
    let has_offset = |network: &TestNetwork| list_clock_offsets(network) != [0; 10];
    assert!(!network.run_until(7 * MINUTE, has_offset));
}

#[test]
fn copy_that_advertises_the_address_of_a_running_relay_reports_the_duplicate_key() {
    let mut network = start_network(6, 4);
    network.run_for(MINUTE);
    let original = network.get_relay_host(5);
    let (settings, disk) = (original.settings.clone(), original.disk.clone());
    let copy = network.add_relay_with(|host| (host.settings, host.disk) = (settings, disk));
    // The address leads to the host that was started last.
    network.start_relay(5);
    let has_duplicate_key =
        |network: &TestNetwork| network.get_relay(copy).has_duplicate_key(network.now());
    network.wait_until(MINUTE / 2, has_duplicate_key);
    assert!(!network.run_until(5 * MINUTE, |network| !has_duplicate_key(network)));
    network.kill_process(5);
    network.wait_until(2 * MINUTE, |network| !has_duplicate_key(network));
}

#[test]
fn false_reports_of_two_neighbours_show_no_duplicate_key() {
    let mut network = start_network(8, 5);
    for liar in [0, 1] {
        network.set_message_filter(liar, |_, message| {
            if let Message::Control(ControlMessage::DialBackResult { outcome, .. }) = message {
                *outcome = DialBackOutcome::Reached;
            }
            Some(Duration::ZERO)
        });
    }
    network.set_accepts_inbound(7, false);
    network.start_relay(7);
    assert!(!network.run_until(5 * MINUTE, |network| {
        network.get_relay(7).has_duplicate_key(network.now())
    }));
    assert!(network.get_relay(7).is_unreachable());
}

#[test]
fn publisher_names_the_relay_that_does_not_keep_its_record() {
    for relay_count in [3, 5] {
        let (mut network, (identity, _)) = (start_network(relay_count, 6), create_channel(0));
        network.set_message_filter(2, |_, message| {
            (!matches!(message, Message::Broadcast(BroadcastMessage::Kept(_))))
                .then_some(Duration::ZERO)
        });
        let publisher = network.start_publisher(&identity);
        network.run_for(MINUTE);
        let events = network.get_client(publisher).get_events().iter();
        let named = events.filter_map(|(_, event)| match event {
            PublisherEvent::Warning(PublisherWarning::RecordNotKept { relay }) => {
                network.find_relay(*relay)
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(named), [2], "{relay_count} relays");
    }
}

#[test]
fn paused_neighbours_count_as_silent_within_seconds() {
    let mut network = start_network(6, 7);
    let count_silent = |network: &TestNetwork| {
        let stats = network.get_relay(0).stats();
        (stats.silent_neighbour_count, stats.chosen_neighbour_count)
    };
    network.run_for_seconds(5);
    assert_eq!(count_silent(&network), (0, 5));
    (2..6).for_each(|index| network.pause_process(index));
    network.wait_until(MINUTE / 10, |network| count_silent(network) == (4, 5));
    (2..6).for_each(|index| network.resume_process(index));
    network.wait_until(MINUTE / 10, |network| count_silent(network) == (0, 5));
}
