//! Failover on the worst paths that still count as honest.

use gust_lab::explore::simulate_scenario;
use gust_lab::simulator::SimulatorOptions;

use crate::known_issues::{read_scenario, replace_seed, simulate_text};

/// Two of the relays that serve a 2 Mbit/s channel lose power.
pub const BASE_SCENARIO: &str = r#"
name = "viewer-paths"
duration_s = 40
warmup_s = 10
drain_s = 11
relays = [
  { group = "a", domain = "a", site = "north", count = 8, mbit_s = 600, disk_mib = 512 },
  { group = "b", domain = "b", site = "north", count = 4, mbit_s = 200, disk_mib = 512 },
  { group = "c", domain = "c", site = "west", count = 8, mbit_s = 600, disk_mib = 512 },
  { group = "d", domain = "d", site = "south", count = 4, mbit_s = 400, disk_mib = 512 },
]

[channels]
count = 1
zipf_s = 1
site_weights = [1, 0, 0]
size_kb = [250]
size_weights = [1]
burst_every = 2
burst_factor = 1.4

[viewers]
count = 80
site_weights = [0.4, 0.4, 0.2]
bootstrap = "random"
stay_median_s = 100
link_mbit_s = [20, 100]
link_rtt_ms = [40, 10]
link_weights = [0.3, 0.7]

[[events]]
at_s = 20
kind = "crash"
target = { pick = "busiest", channel = 1, count = 2 }
mode = "power_loss"

[network]
sites = ["north", "west", "south"]
jitter_ms = 5
"#;

pub const SLOW_LINK_CONDITIONS: &str = "rtt_ms = [[15, 80, 170], [80, 20, 120], [170, 120, 25]]
        loss_percent = 0.1
        [[events]]
        at_s = 10
        kind = 'degrade'
        target = { role = 'viewer', count = 60 }
        mbit_s = 3.1
        delay_ms = 100
        for_s = 28";

pub const LOSSY_CONDITIONS: &str = "rtt_ms = [[60, 250, 250], [250, 60, 250], [250, 250, 60]]
        loss_percent = 1
        [[events]]
        at_s = 12
        kind = 'malicious'
        target = { count = 5 }
        behaviours = ['forge', 'alter', 'replay', 'withhold', 'drip', 'drop_control', 'lure']
        share = 0.5";

fn assert_passes(conditions: &str) {
    for seed in 1..=4 {
        let text = format!("seed = {seed}{BASE_SCENARIO}{conditions}");
        let report = simulate_scenario(&text, &SimulatorOptions::default()).unwrap();
        assert!(report.passed, "seed {seed}: {report}");
    }
}

#[test]
fn viewers_stay_live_on_links_of_one_and_a_half_times_the_rate() {
    assert_passes(SLOW_LINK_CONDITIONS);
}

#[test]
fn viewers_stay_live_on_long_lossy_paths() {
    assert_passes(LOSSY_CONDITIONS);
}

#[test]
fn keyframes_cause_no_flood_of_hedges_on_slow_links() {
    for seed in 1..=4 {
        let text = replace_seed(&read_scenario("keyframes-on-slow-links"), seed);
        let report = simulate_text(&text);
        let overhead = report.figures.overhead.unwrap();
        assert!(report.passed && overhead < 1.25, "seed {seed}: {report}");
    }
}
