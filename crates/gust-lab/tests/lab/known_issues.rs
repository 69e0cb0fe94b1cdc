//! Expected failures: the timing promises that are known to be broken. Each test passes only if its
//! final assertion fails. Each runs one scenario with its own seed, or with several if a change
//! in the order of messages can hide the bug. `sweeps` runs other seeds.

use gust_check::{Property, Report};
use gust_lab::explore::simulate_scenario;
use gust_lab::simulator::SimulatorOptions;

/// Simulates `text`, whose run must keep every safety property.
pub fn simulate_text(text: &str) -> Report {
    let report = simulate_scenario(text, &SimulatorOptions::default()).unwrap();
    let is_unsafe = [Property::P1, Property::P2, Property::P5a]
        .into_iter()
        .any(|property| is_violated(&report, property));
    assert!(!is_unsafe && report.figures.played_bytes > 0, "{report}");
    report
}

pub fn read_scenario(name: &str) -> String {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    std::fs::read_to_string(path).unwrap()
}

/// Returns the scenario `text` with five parts a second, which take a third of the time to simulate.
/// `slow-sources` also needs them to reach its share of the best rendition.
pub fn lengthen_parts(text: &str) -> String {
    assert!(text.contains("\n[channels]\n"));
    text.replace("\n[channels]\n", "\n[channels]\npart_ms = 200\n")
}

pub fn replace_seed(text: &str, seed: u32) -> String {
    let line = text.lines().find(|line| line.starts_with("seed = "));
    text.replacen(line.unwrap(), &format!("seed = {seed}"), 1)
}

pub fn is_violated(report: &Report, property: Property) -> bool {
    report
        .violations
        .iter()
        .any(|violation| violation.property == property)
}

fn assert_promise(scenario_name: &str, is_kept: impl Fn(&Report) -> bool) {
    let report = simulate_text(&read_scenario(scenario_name));
    assert!(is_kept(&report), "known issue: {report}");
}

/// The same for a bug that only some seeds show.
fn assert_promise_on_seeds(
    scenario_name: &str,
    seeds: impl IntoIterator<Item = u32>,
    is_kept: impl Fn(&Report) -> bool,
) {
    for seed in seeds {
        let report = simulate_text(&replace_seed(&read_scenario(scenario_name), seed));
        assert!(is_kept(&report), "known issue: {report}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_small_relays_stall_established_viewers() {
    assert_promise("known-issues/small-relays", |report| {
        report.figures.established_live_share.unwrap() >= 0.999
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_recovery_from_reduced_bandwidth_is_slow() {
    assert_promise_on_seeds("known-issues/reduced-bandwidth", 1..=3, |report| {
        report.figures.recovery_s.unwrap() <= 5.0
    });
}

#[test]
#[ignore = "simulates large runs"]
#[should_panic(expected = "known issue")]
fn known_issue_joiner_among_starved_relays_learns_a_revocation_late() {
    assert_promise_on_seeds("resilience/starve-most", 201..=208, |report| {
        !is_violated(report, Property::P6)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_rebuilds_for_many_rewinds_fill_the_uplinks() {
    assert_promise("known-issues/crowded-rewinds", |report| {
        !is_violated(report, Property::P4) && report.figures.overhead.unwrap() <= 1.25
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_recovery_near_cpu_saturation_is_slow() {
    assert_promise("known-issues/pause-saturated", |report| {
        report.figures.recovery_s.unwrap() <= 5.0 && !is_violated(report, Property::P4)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_one_way_partition_stalls_viewers() {
    assert_promise("known-issues/one-way-partition", |report| {
        !is_violated(report, Property::P5b)
    });
}

#[test]
#[ignore = "about one seed in five shows it, so it needs a sweep"]
#[should_panic(expected = "known issue")]
fn known_issue_overload_stalls_established_viewers() {
    let text = read_scenario("known-issues/repeated-raids");
    for seed in 1..=20 {
        let report = simulate_text(&text.replace("\nseed = 7\n", &format!("\nseed = {seed}\n")));
        let share = report.figures.established_live_share.unwrap();
        assert!(share >= 0.999, "known issue: {report}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_long_round_trips_stall_viewers() {
    assert_promise("known-issues/long-round-trips", |report| {
        !is_violated(report, Property::P5b)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_random_faults_stall_viewers() {
    assert_promise("known-issues/overlapping-faults", |report| {
        report.figures.live_share.is_none_or(|share| share >= 0.999)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_faults_multiply_the_streamers_traffic() {
    assert_promise("known-issues/backlog-in-raid", |report| {
        !is_violated(report, Property::P7)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_overload_exceeds_the_bound_on_work() {
    assert_promise("known-issues/repeated-raids", |report| {
        report.figures.work_ratio.unwrap() <= 1.0
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_colluders_delay_the_start_of_a_rewind() {
    assert_promise("wide-storage", |report| {
        report.figures.rewind_start_p99_ms.unwrap() <= 2000.0
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_failover_on_a_slow_link_stalls_viewers() {
    assert_promise_on_seeds("known-issues/slow-link-failover", 10..=21, |report| {
        let mut violations = report.violations.iter();
        assert!(
            violations.all(|violation| violation.property == Property::P5b),
            "{report}"
        );
        !is_violated(report, Property::P5b)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_withholding_homes_on_long_lossy_paths_stall_viewers() {
    assert_promise("known-issues/withholding-homes", |report| {
        report.figures.live_share.unwrap() >= 0.999
    });
}
