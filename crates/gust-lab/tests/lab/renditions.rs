//! The choice of a rendition, simulated.

use gust_lab::explore::simulate_scenario;
use gust_lab::simulator::SimulatorOptions;

#[test]
fn slow_sources_cause_no_lasting_drop_in_quality() {
    let scenario = include_str!("../../../../scenarios/slow-sources.toml");
    let report = simulate_scenario(scenario, &SimulatorOptions::default()).unwrap();
    assert!(report.passed, "{report}");
    assert!(report.figures.rendition_shares[&0] > 0.93, "{report}");
}
