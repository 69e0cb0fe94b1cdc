//! The seeds that run in the test suite. `gust-model replay SEED` explains a failure.

use gust_model::{Class, Expectation, Tolerance, replay_seed, run_seeds};

const SEED_COUNT: u64 = 240;

#[test]
fn seeds_show_each_frequent_known_issue_and_no_unknown_violation() {
    let report = run_seeds(0..SEED_COUNT, None);
    let seeds = report.list_seeds_by_class();
    for (class, seeds) in &seeds {
        assert!(
            class.get_expectation() != Expectation::Holds,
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
        !report
            .list_missed_targets(Tolerance::Statistical)
            .is_empty(),
        "the known issue of availability no longer shows; assert that no target is missed\n{report}"
    );
    for (situation, count) in report.sum_coverage() {
        assert!(count > 0, "no seed has {situation}\n{report}");
    }
}

#[test]
fn replay_is_repeatable() {
    for seed in [1, 2] {
        assert_eq!(replay_seed(seed, None), replay_seed(seed, None));
    }
}
