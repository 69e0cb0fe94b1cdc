//! Relays that are short of CPU time, with the default part length.

use gust_check::{Property, Report};

use crate::known_issues::{is_violated, read_scenario, simulate_text};

/// Returns a scenario that states 200 ms parts with the default part length instead.
pub fn read_with_default_parts(name: &str) -> String {
    let text = read_scenario(name);
    assert!(text.contains("\npart_ms = 200\n"));
    text.replace("\npart_ms = 200\n", "\n")
}

/// Simulates `outage-small`, and judges the time in which relays have a fiftieth of a core too.
fn simulate_starvation(seed: u64) -> Report {
    let text = read_with_default_parts("outage-small").replace("live_exempt_s = [10, 12]", "");
    simulate_text(&text.replace("\nseed = 1\n", &format!("\nseed = {seed}\n")))
}

/// Without long parts the mean live share is 99.1%.
#[test]
fn viewers_stay_live_while_relays_are_starved() {
    let reports = Vec::from_iter((1..=4).map(simulate_starvation));
    let shares = (reports.iter()).map(|report| report.figures.live_share.unwrap());
    let mean_share = shares.sum::<f64>() / reports.len() as f64;
    assert!(mean_share >= 0.997, "live share {mean_share}");
    for report in reports {
        let is_recovered = report.figures.recovery_s.unwrap() <= 5.0;
        assert!(
            is_recovered && !is_violated(&report, Property::P4),
            "{report}"
        );
    }
}

#[test]
fn sudden_cpu_starvation_stalls_no_viewer() {
    for seed in 1..=24 {
        let report = simulate_starvation(seed);
        assert!(report.passed, "{report}");
    }
}

#[test]
#[ignore = "simulates a large run"]
fn crowd_joins_relays_with_little_cpu() {
    let report = simulate_text(&read_with_default_parts("resilience/cold-start"));
    assert!(!is_violated(&report, Property::P8), "{report}");
}
