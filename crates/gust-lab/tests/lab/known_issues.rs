//! Expected failures: the timing promises that are known to be broken. Each test passes only if its
//! final assertion fails. Where a fault shows on some seeds only, the first such seed ends the test.

use gust_check::{Property, Report};
use gust_lab::explore::{generate_scenario, simulate_scenario};
use gust_lab::simulator::SimulatorOptions;

/// Simulates `text`, whose run must keep every safety property.
fn simulate_text(text: &str) -> Report {
    let report = simulate_scenario(text, &SimulatorOptions::default()).unwrap();
    let is_unsafe = [Property::P1, Property::P2, Property::P5a]
        .into_iter()
        .any(|property| is_violated(&report, property));
    assert!(!is_unsafe && report.figures.played_bytes > 0, "{report}");
    report
}

fn simulate_seeds(name: &str, seed_count: u32) -> impl Iterator<Item = Report> {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    (1..=seed_count).map(move |seed| {
        simulate_text(&text.replace("\nseed = 1\n", &format!("\nseed = {seed}\n")))
    })
}

fn is_violated(report: &Report, property: Property) -> bool {
    report
        .violations
        .iter()
        .any(|violation| violation.property == property)
}

fn assert_promise(reports: impl Iterator<Item = Report>, is_kept: impl Fn(&Report) -> bool) {
    reports.for_each(|report| assert!(is_kept(&report), "known issue: {report}"));
}

/// Yields the reports in the order of their seeds, and simulates `BATCH_SIZE` of them at a time.
fn simulate_random_faults() -> impl Iterator<Item = Report> {
    const BATCH_SIZE: usize = 10;
    (70_000..70_200).step_by(BATCH_SIZE).flat_map(|first_seed| {
        std::thread::scope(|scope| {
            let seeds = (first_seed..).take(BATCH_SIZE);
            let threads =
                Vec::from_iter(seeds.map(|seed| {
                    scope.spawn(move || simulate_text(&generate_scenario(seed, true)))
                }));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        })
    })
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_cpu_overload_delays_a_revocation() {
    assert_promise(simulate_seeds("resilience/viewers-over-cpu", 8), |report| {
        report.figures.revocation_max_ms.unwrap() <= 10_000.0
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_cold_start_overloads_the_seeds() {
    assert_promise(simulate_seeds("known-issues/cold-start", 2), |report| {
        !is_violated(report, Property::P8)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_small_relays_stall_established_viewers() {
    assert_promise(simulate_seeds("known-issues/small-relays", 2), |report| {
        report.figures.established_live_share.unwrap() >= 0.999
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_reduced_bandwidth_delays_saves() {
    assert_promise(
        simulate_seeds("known-issues/reduced-bandwidth", 2),
        |report| !is_violated(report, Property::P4),
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_recovery_near_cpu_saturation_is_slow() {
    assert_promise(
        simulate_seeds("known-issues/pause-saturated", 4),
        |report| report.figures.recovery_s.unwrap() <= 5.0,
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_one_way_partition_stalls_viewers() {
    assert_promise(
        simulate_seeds("known-issues/one-way-partition", 4),
        |report| !is_violated(report, Property::P5b),
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_partition_leaves_viewers_without_an_honest_relay() {
    assert_promise(
        simulate_seeds("known-issues/partition-without-seeds", 8),
        |report| report.figures.isolated_viewer_share.unwrap() <= 0.0005,
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_overload_stalls_established_viewers() {
    assert_promise(
        simulate_seeds("resilience/viewers-over-bandwidth", 8)
            .chain(simulate_seeds("resilience/viewers-over-cpu", 16)),
        |report| report.figures.established_live_share.unwrap() >= 0.999,
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_long_round_trips_stall_viewers() {
    assert_promise(
        simulate_seeds("known-issues/long-round-trips", 2),
        |report| !is_violated(report, Property::P5b),
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_random_faults_stall_viewers() {
    assert_promise(simulate_random_faults(), |report| {
        report.figures.live_share.is_none_or(|share| share >= 0.999)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_faults_multiply_the_streamers_traffic() {
    assert_promise(simulate_random_faults(), |report| {
        !is_violated(report, Property::P7)
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_overload_exceeds_the_bound_on_work() {
    assert_promise(
        simulate_seeds("resilience/viewers-over-bandwidth", 8),
        |report| report.figures.work_ratio.unwrap() <= 1.0,
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_colluders_delay_the_start_of_a_rewind() {
    assert_promise(simulate_seeds("wide-storage", 3), |report| {
        report.figures.rewind_start_p99_ms.unwrap() <= 2000.0
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_publisher_saves_on_ranks_that_relays_beyond_a_partition_have_taken() {
    assert_promise(
        simulate_seeds("known-issues/join-beyond-partition", 2),
        |report| {
            let mut violations = report.violations.iter();
            !violations.any(|violation| violation.message.contains("ranks that no fetch searches"))
        },
    );
}
