//! Sweeps over many seeds, which `scripts/release-checks` runs. Every run must keep the safety
//! properties. The limits on missed timing promises lie two or three standard deviations above
//! the known rates.

use gust_check::{Property, Report};
use gust_lab::explore::generate_scenario;
use rayon::prelude::*;

use crate::known_issues::{is_violated, read_scenario, simulate_text};
use crate::viewer_paths::{BASE_SCENARIO, LOSSY_CONDITIONS, SLOW_LINK_CONDITIONS};

fn simulate_seeds(
    seeds: impl IntoParallelIterator<Item = u32>,
    create_scenario: impl Fn(u32) -> String + Sync,
) -> Vec<Report> {
    let simulate_seed = |seed| simulate_text(&create_scenario(seed));
    seeds.into_par_iter().map(simulate_seed).collect()
}

#[track_caller]
fn assert_miss_count(reports: &[Report], max_count: usize, is_missed: impl Fn(&Report) -> bool) {
    let missed = reports.iter().filter(|report| is_missed(report));
    let seeds = Vec::from_iter(missed.map(|report| report.seed));
    println!("{} of {} seeds miss: {seeds:?}", seeds.len(), reports.len());
    assert!(seeds.len() <= max_count, "expected at most {max_count}");
}

#[test]
#[ignore = "simulates 200 seeds"]
fn failovers_on_slow_links_rarely_miss_a_promise() {
    let reports = simulate_seeds(100..300, |seed| {
        format!("seed = {seed}{BASE_SCENARIO}{SLOW_LINK_CONDITIONS}")
    });
    assert_miss_count(&reports, 8, |report| !report.passed);
}

#[test]
#[ignore = "simulates 400 seeds"]
fn failovers_on_long_lossy_paths_rarely_miss_a_promise() {
    let reports = simulate_seeds(8000..8400, |seed| {
        format!("seed = {seed}{BASE_SCENARIO}{LOSSY_CONDITIONS}")
    });
    assert_miss_count(&reports, 26, |report| !report.passed);
}

#[test]
#[ignore = "simulates 200 seeds"]
fn random_faults_rarely_stall_viewers_or_multiply_the_streamers_traffic() {
    let reports = simulate_seeds(70_000..70_200, |seed| generate_scenario(seed, true));
    assert_miss_count(&reports, 16, |report| {
        report.figures.live_share.is_some_and(|share| share < 0.999)
    });
    assert_miss_count(&reports, 6, |report| is_violated(report, Property::P7));
}

#[test]
#[ignore = "simulates 4 large runs"]
fn rewinds_advance_in_a_bandwidth_overload() {
    let text = read_scenario("overload");
    let reports = simulate_seeds(101..105, |seed| {
        text.replacen("seed = 1\n", &format!("seed = {seed}\n"), 1)
    });
    assert_miss_count(&reports, 0, |report| !report.passed);
}

#[test]
#[ignore = "simulates 53 large runs"]
fn scenarios_of_known_issues_are_safe_on_other_seeds() {
    for (name, seed_count) in [
        ("resilience/cold-start", 2),
        ("resilience/join-beyond-partition", 2),
        ("known-issues/long-round-trips", 2),
        ("known-issues/one-way-partition", 4),
        ("resilience/partition-of-a-region", 8),
        ("known-issues/pause-saturated", 4),
        ("known-issues/reduced-bandwidth", 2),
        ("known-issues/small-relays", 2),
        ("resilience/viewers-over-bandwidth", 8),
        ("resilience/viewers-over-cpu", 16),
        ("wide-storage", 3),
    ] {
        let text = read_scenario(name);
        let seed_line = text.lines().find(|line| line.starts_with("seed = "));
        simulate_seeds(1..=seed_count, |seed| {
            text.replacen(seed_line.unwrap(), &format!("seed = {seed}"), 1)
        });
    }
}
