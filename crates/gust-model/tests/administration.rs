//! The seeds of the `leases` family that have departures, rejoins and clock steps.

use gust_model::run_seeds;

#[test]
fn network_has_one_quorum_after_departures_rejoins_and_clock_steps() {
    for seed in (1003..1403).step_by(10) {
        let report = run_seeds(seed..seed + 1, None);
        assert!(report.list_seeds_by_class().is_empty(), "{report}");
    }
}
