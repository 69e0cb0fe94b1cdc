//! Viewers that write to a file are live within 5 s of the end of an outage, and lose no part.

use gust_lab::explore::simulate_scenario;
use gust_lab::simulator::SimulatorOptions;

const BASE_SCENARIO: &str = r#"
name = "lossless"
warmup_s = 6
drain_s = 4
relays = [
  { group = "east-0", domain = "east-0", site = "east", count = 3, mbit_s = 200, disk_mib = 512 },
  { group = "east-1", domain = "east-1", site = "east", count = 2, mbit_s = 200, disk_mib = 512 },
  { group = "east-2", domain = "east-2", site = "east", count = 2, mbit_s = 200, disk_mib = 512 },
  { group = "west-0", domain = "west-0", site = "west", count = 3, mbit_s = 200, disk_mib = 512 },
  { group = "west-1", domain = "west-1", site = "west", count = 2, mbit_s = 200, disk_mib = 512 },
  { group = "west-2", domain = "west-2", site = "west", count = 2, mbit_s = 200, disk_mib = 512 },
  { group = "asia-0", domain = "asia-0", site = "asia", count = 2, mbit_s = 200, disk_mib = 512 },
  { group = "asia-1", domain = "asia-1", site = "asia", count = 2, mbit_s = 200, disk_mib = 512 },
  { group = "asia-2", domain = "asia-2", site = "asia", count = 2, mbit_s = 200, disk_mib = 512 },
]

[network]
sites = ["east", "west", "asia"]
rtt_ms = [[4, 70, 180], [70, 4, 120], [180, 120, 4]]
loss_percent = 0.1

[channels]
count = 4
zipf_s = 0
site_weights = [0.34, 0.33, 0.33]
size_kb = [250]
size_weights = [1]

[viewers]
count = 40
site_weights = [0.34, 0.33, 0.33]
bootstrap = "random"
stay_median_s = 100000
bootstrap_relays = 6
lossless_share = 1
pinned_share = 0.25
link_mbit_s = [100]
link_rtt_ms = [2]
link_weights = [1]

[[events]]
at_s = 3
kind = "malicious"
target = { count = 2 }
behaviours = ["withhold", "ack_and_drop", "drop_control", "lure"]
id = "withholding"

[[events]]
at_s = 3
kind = "malicious"
target = { count = 2 }
behaviours = ["drip", "ack_and_drop", "drop_control", "lure"]
id = "dripping"
"#;

fn assert_recovery(duration_s: u32, events: &str) {
    for seed in 1..=4 {
        let text = format!("seed = {seed}\nduration_s = {duration_s}{BASE_SCENARIO}{events}");
        let report = simulate_scenario(&text, &SimulatorOptions::default()).unwrap();
        assert!(report.passed, "seed {seed}: {report}");
        assert_eq!(report.figures.gap_count, 0, "seed {seed}");
    }
}

fn describe_crash(target: &str) -> String {
    format!(
        "[[events]]\nat_s = 15\nkind = 'crash'\nmode = 'power_loss'\nfor_s = 5\ntarget = {target}\n"
    )
}

#[test]
fn viewers_recover_after_every_relay_loses_power() {
    let targets = ["{}", "{ of = 'withholding' }", "{ of = 'dripping' }"];
    assert_recovery(30, &targets.map(describe_crash).concat());
}

#[test]
fn viewers_recover_after_a_partition_heals() {
    assert_recovery(
        50,
        "[[events]]\nat_s = 10\nkind = 'partition'\nside = ['asia']\nfor_s = 30",
    );
}

#[test]
fn viewers_join_a_byte_stream_with_three_malicious_homes() {
    let (network, _) = BASE_SCENARIO.split_once("[[events]]").unwrap();
    let network = network
        .replace("count = 4\n", "count = 1\nbyte_stream = true\n")
        .replace("stay_median_s = 100000", "stay_median_s = 7")
        .replace("pinned_share = 0.25", "stay_sigma = 0.1");
    let attacks = [
        (
            "holders",
            "['delay', 'stale_head', 'drop_control', 'lie_domain']\ndelay_s = 6",
        ),
        (
            "holders",
            "['replay', 'cross_stream', 'reorder', 'ack_and_drop']",
        ),
        (
            "holders",
            "['drip', 'ack_and_drop', 'lure', 'drop_control']",
        ),
        (
            "random",
            "['withhold', 'ack_and_drop', 'drop_control', 'lure']",
        ),
    ];
    let events = attacks.map(|(pick, behaviours)| {
        format!(
            "[[events]]\nat_s = 4\nkind = 'malicious'\nbehaviours = {behaviours}\n\
             target = {{ pick = '{pick}', channel = 1, count = 1 }}\n"
        )
    });
    for seed in 5..=10 {
        let text = format!("seed = {seed}\nduration_s = 25{network}{}", events.concat());
        let report = simulate_scenario(&text, &SimulatorOptions::default()).unwrap();
        assert!(report.passed, "seed {seed}: {report}");
        let slowest = &report.worst_joins[0];
        assert!(slowest.duration_s < 4.0, "seed {seed}: {slowest:?}");
    }
}

/// The backlog takes at least 5.3 s on this link, so P5b cannot hold.
#[test]
fn viewers_catch_up_on_a_link_of_two_and_a_half_times_the_rate() {
    let scenario = BASE_SCENARIO
        .replace("count = 4\n", "count = 2\n")
        .replace("count = 40", "count = 20")
        .replace("size_kb = [250]", "size_kb = [500]")
        .replace("link_mbit_s = [100]", "link_mbit_s = [10]")
        .replace("link_rtt_ms = [2]", "link_rtt_ms = [40]")
        .replace("pinned_share = 0.25", "");
    let event = "[[events]]\nat_s = 8\nkind = 'partition'\nside = ['west']\nfor_s = 10";
    for seed in 1..=2 {
        let text = format!("seed = {seed}\nduration_s = 45{scenario}{event}");
        let report = simulate_scenario(&text, &SimulatorOptions::default()).unwrap();
        assert_eq!(report.figures.gap_count, 0, "seed {seed}");
        let longest = &report.worst_outages[0];
        assert!(longest.duration_s < 17.0, "seed {seed}: {longest:?}");
    }
}
