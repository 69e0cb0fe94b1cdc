//! The choice of a rendition, simulated.

use gust_lab::explore::simulate_scenario;
use gust_lab::simulator::SimulatorOptions;

use crate::known_issues::lengthen_parts;

#[test]
fn slow_sources_cause_no_lasting_drop_in_quality() {
    let scenario = &lengthen_parts(include_str!("../../../../scenarios/slow-sources.toml"));
    let report = simulate_scenario(scenario, &SimulatorOptions::default()).unwrap();
    assert!(report.passed, "{report}");
    assert!(report.figures.rendition_shares[&0] > 0.93, "{report}");
}

#[test]
fn step_down_in_quality_waits_for_a_keyframe() {
    for seed in [1, 2] {
        let scenario = lengthen_parts(include_str!("../../../../scenarios/renditions.toml"))
            .replace("\nseed = 1\n", &format!("\nseed = {seed}\n"));
        let report = simulate_scenario(&scenario, &SimulatorOptions::default()).unwrap();
        assert!(report.passed, "{report}");
        assert!(report.figures.live_share.unwrap() >= 0.9999, "{report}");
    }
}

#[test]
fn failed_steps_up_do_not_stall_steady_slow_links() {
    let scenario = include_str!("../../../../scenarios/known-issues/steady-slow-links.toml");
    let report = simulate_scenario(scenario, &SimulatorOptions::default()).unwrap();
    assert!(report.figures.live_share.unwrap() >= 0.99, "{report}");
}

#[test]
fn automatic_quality_keeps_steady_slow_links_live() {
    for seed in 1..=8 {
        let scenario = include_str!("../../../../scenarios/known-issues/steady-slow-links.toml")
            .replace("\nseed = 1\n", &format!("\nseed = {seed}\n"));
        let report = simulate_scenario(&scenario, &SimulatorOptions::default()).unwrap();
        assert!(report.figures.live_share.unwrap() >= 0.999, "{report}");
    }
}
