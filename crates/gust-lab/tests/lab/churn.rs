//! Relays that are replaced, sleep, move or accept no connection.

use gust_check::Report;
use gust_lab::explore::simulate_scenario;
use gust_lab::scenario::{ChurnKind, Scenario};
use gust_lab::simulator::SimulatorOptions;
use gust_lab::workload::Plan;

const BASE_SCENARIO: &str = r#"
name = "test"
seed = 1
duration_s = 40
warmup_s = 4
drain_s = 11
relays = [
  { group = "a", domain = "a", site = "only", count = 5, mbit_s = 100, disk_mib = 512 },
  { group = "b", domain = "b", site = "only", count = 5, mbit_s = 100, disk_mib = 512 },
  { group = "c", domain = "c", site = "only", count = 5, mbit_s = 100, disk_mib = 512 },
  { group = "d", domain = "d", site = "only", count = 5, mbit_s = 100, disk_mib = 512 },
]
network = { sites = ["only"], rtt_ms = [[20]] }
channels = { count = 2, zipf_s = 1, site_weights = [1], size_kb = [20], size_weights = [1] }
viewers = { count = 20, site_weights = [1], stay_median_s = 1000, link_mbit_s = [100], link_rtt_ms = [0], link_weights = [1] }
"#;

/// Cold viewers that arrive at 25 s.
const RAID: &str = "{ at_s = 25, kind = 'raid', channel = 1, new = 10, over_s = 1 }";

fn simulate(addition: &str) -> Report {
    let text = format!("{BASE_SCENARIO}{addition}");
    simulate_scenario(&text, &SimulatorOptions::default()).unwrap()
}

fn count_relay_inputs(report: &Report, second: usize) -> u64 {
    let messages = &report.timeline[second].relay_received_messages;
    messages.values().sum()
}

#[test]
fn rate_decides_the_number_of_changes_and_replacements() {
    let churn = "churn = [
      { kind = 'replace', share_per_hour = 36, start_s = 10, end_s = 30, for_s = 2 },
      { kind = 'sleep', share_per_hour = 10, for_s = 5 },
    ]";
    let plan = Plan::new(Scenario::parse(&format!("{BASE_SCENARIO}{churn}")).unwrap());
    let kinds = Vec::from_iter(plan.churn.iter().map(|change| change.kind));
    assert_eq!(
        kinds,
        [&[ChurnKind::Replace; 4][..], &[ChurnKind::Sleep; 2]].concat()
    );
    assert_eq!(plan.relays.len(), 24);
    for (change, replacement) in plan.churn.iter().zip(&plan.relays[20..]) {
        assert!((10_000_000..=30_000_000).contains(&change.time));
        assert_eq!(replacement.start_time, change.time + 2_000_000);
        assert_eq!((replacement.group, change.end_time), (change.group, None));
    }
}

#[test]
fn every_kind_of_churn_keeps_the_properties() {
    let report = simulate(
        "events = [{ at_s = 38, kind = 'audit', sample = 20 }]
        churn = [
          { kind = 'replace', share_per_hour = 10 },
          { kind = 'sleep', share_per_hour = 10, for_s = 8 },
          { kind = 'move', share_per_hour = 10 },
          { kind = 'firewall', share_per_hour = 10 },
        ]",
    );
    for description in ["crash with disk loss", "sleep", "new address", "firewall"] {
        let faults = report.faults.iter();
        let matching = faults.filter(|fault| fault.description.starts_with(description));
        assert_eq!(matching.count(), 2, "{description}");
    }
    assert!(report.passed, "{report}");
}

#[test]
fn sleeping_relays_receive_nothing_and_then_serve_again() {
    let report = simulate("events = [{ at_s = 10, kind = 'sleep', for_s = 8 }]");
    assert_eq!(report.timeline[14].sent_mbit_s, 0.0);
    assert_eq!(count_relay_inputs(&report, 14), 0);
    assert_eq!(report.timeline[35].figures.live_share, Some(1.0));
}

#[test]
fn firewall_keeps_open_connections_and_refuses_new_ones() {
    let report = simulate(&format!(
        "events = [{{ at_s = 15, kind = 'firewall' }}, {RAID}]"
    ));
    let played_ratio = report.timeline[35].played_mbit_s / report.timeline[12].played_mbit_s;
    assert!(
        (0.9..1.1).contains(&played_ratio),
        "ratio is {played_ratio}"
    );
    assert_eq!(report.figures.sessions_without_honest_relay, 10);
}

#[test]
fn moved_relay_is_found_through_the_roster_and_not_at_its_old_address() {
    let build_events = |groups: &str| {
        let moves = groups.chars().zip(5..).map(|(group, index)| {
            format!(
                "{{ at_s = {}, kind = 'move', target = {{ group = '{group}' }} }},",
                2 * index
            )
        });
        format!("events = [{} {RAID}]", moves.collect::<String>())
    };
    // Saves need three domains, and so two of those that have moved.
    let report = simulate(&build_events("abc"));
    assert!(report.timeline[35].save_p50_ms.unwrap() < 1000.0);
    assert_eq!(report.timeline[35].figures.live_share, Some(1.0));
    assert_eq!(report.figures.sessions_without_honest_relay, 0);

    let report = simulate(&build_events("abcd"));
    assert_eq!(report.figures.sessions_without_honest_relay, 10);
    assert!(report.timeline[35].played_mbit_s < 1.1 * report.timeline[8].played_mbit_s);
}
