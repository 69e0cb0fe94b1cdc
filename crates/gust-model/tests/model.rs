//! The seeds that run in the test suite. `gust-model replay --part-length mixed SEED` explains a failure.

use gust_model::{
    Class, Expectation, PartLength, Tolerance, replay_seed, run_seeds, run_seeds_with,
};
use gust_net::client::query_shows;
use gust_testnet::{RelayDisk, TestNetwork, create_channel};

const SEED_COUNT: u64 = 300;
/// More seeds with a rare class show a regression. It is expected in under one of them.
const MAX_RARE_SEED_COUNT: usize = 2;

#[test]
fn seeds_show_each_frequent_known_issue_and_no_unknown_violation() {
    let report = run_seeds(0..SEED_COUNT, None);
    let seeds = report.list_seeds_by_class();
    for (class, seeds) in &seeds {
        let max_count = match class.get_expectation() {
            Expectation::Holds => 0,
            Expectation::Rare => MAX_RARE_SEED_COUNT,
            Expectation::Frequent => usize::MAX,
        };
        assert!(
            seeds.len() <= max_count,
            "{class:?} in seeds {seeds:?}\n{report}"
        );
    }
    for class in Class::FREQUENT {
        assert!(
            seeds.contains_key(class),
            "the known issue {class:?} no longer shows; remove it from Class::FREQUENT\n{report}"
        );
    }
    assert!(
        report
            .list_missed_targets(Tolerance::Statistical)
            .is_empty(),
        "an availability target is missed, or an accepted limit is too frequent\n{report}"
    );
    for (situation, count) in report.sum_coverage() {
        assert!(count > 0, "no seed has {situation}\n{report}");
    }
}

#[test]
fn seeds_with_the_default_part_length_have_no_violation() {
    let report = run_seeds_with(SEED_COUNT..SEED_COUNT + 30, None, PartLength::Default);
    assert!(report.list_seeds_by_class().is_empty(), "{report}");
}

#[test]
fn replay_is_repeatable() {
    for seed in [1, 2] {
        assert_eq!(
            replay_seed(seed, PartLength::Mixed, None),
            replay_seed(seed, PartLength::Mixed, None)
        );
    }
}

#[test]
fn relays_that_lose_their_disks_in_a_partition_confirm_no_empty_list() {
    let mut network = TestNetwork::start(5);
    let (identity, channel) = create_channel(0);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(10);
    network.wait_until_saved(publisher);
    let zone = network.partition_hosts([3, 4]);
    for index in [3, 4] {
        network.replace_disk(index, RelayDisk::default());
        network.start_relay(index);
    }
    network.run_for_seconds(60);
    let config = network.configure_viewer();
    let task = network.spawn_task(async move { query_shows(&config, channel).await });
    network.set_zone(task, zone);
    let result = network.wait_for_task(task);
    let is_denied =
        result.is_ok_and(|listing| listing.confirmation.is_ok() && listing.shows.is_empty());
    assert!(!is_denied);
}

/// Panics with "known issue" only if `seeds` have violations, and all are of `known_classes`.
#[track_caller]
fn assert_no_violation(seeds: &[u64], known_classes: &[Class]) {
    let mut has_violation = false;
    for &seed in seeds {
        let report = run_seeds(seed..seed + 1, None);
        for class in report.list_seeds_by_class().keys() {
            assert!(known_classes.contains(class), "{class:?}\n{report}");
            has_violation = true;
        }
    }
    assert!(!has_violation, "known issue");
}

#[test]
#[ignore = "any change of timing can hide it in this seed"]
#[should_panic(expected = "known issue")]
fn known_issue_encoders_that_start_seconds_apart_in_one_minority_fork() {
    assert_no_violation(&[71_002_599], &[Class::HonestFork]);
}

#[test]
#[ignore = "any change of timing can hide it in this seed"]
#[should_panic(expected = "known issue")]
fn known_issue_fetch_of_an_open_show_ends_early_among_slow_clocks_and_colluders() {
    assert_no_violation(&[5_806_613], &[Class::FetchOmitsSavedVideo]);
}

#[test]
#[ignore = "any change of timing can hide it in this seed"]
#[should_panic(expected = "known issue")]
fn known_issue_relays_have_no_quorum_after_slow_clocks_a_partition_and_rejoins() {
    assert_no_violation(
        &[5_808_813],
        &[
            Class::ShowsFailsAfterRecovery,
            Class::StatusFailsAfterRecovery,
        ],
    );
}

#[test]
fn gap_has_no_false_reason_if_a_partition_hides_the_records_of_a_revocation() {
    for seed in [801_744, 804_748, 806_258, 900_375] {
        let report = run_seeds(seed..seed + 1, None);
        assert!(report.is_passed(), "{report}");
    }
}

/// In the first seed the broadcast has no record yet. In the second, no relay in reach knows a holder's address.
#[test]
fn rewind_waits_for_video_that_no_holder_has_denied() {
    for seed in [900_194, 7_000_229] {
        let report = run_seeds(seed..seed + 1, None);
        assert!(report.list_seeds_by_class().is_empty(), "{report}");
    }
}

#[test]
#[ignore = "any change of timing can hide it in these seeds"]
#[should_panic(expected = "known issue")]
fn known_issue_rewind_or_status_stays_unconfirmed_after_recovery() {
    assert_no_violation(
        &[804_638, 805_922, 806_038],
        &[
            Class::StatusFailsAfterRecovery,
            Class::ViewerFailsAfterRecovery,
        ],
    );
}

/// A show ends in the second in which a fetch starts, a tail follows a vouched rival, a segment stays pending for good,
/// and only a colluder keeps a record.
#[test]
fn seeds_with_rare_ends_of_a_show_have_no_violation() {
    for seed in [9_100_508, 9_100_384, 9_100_476, 47_110_153] {
        let report = run_seeds(seed..seed + 1, None);
        assert!(report.list_seeds_by_class().is_empty(), "{report}");
    }
}

/// A pipe learns of a revocation only after later shows, and a standby takes over from a backlog of under two seconds.
#[test]
fn seeds_with_a_late_revocation_or_a_short_backlog_have_no_violation() {
    for seed in [61_002_308, 61_003_197, 61_000_444] {
        let report = run_seeds(seed..seed + 1, None);
        assert!(report.list_seeds_by_class().is_empty(), "{report}");
    }
}
