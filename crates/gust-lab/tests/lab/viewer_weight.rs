//! Simulated viewers that stand for several.

use gust_check::{NodeRole, Report};
use gust_lab::explore::simulate_scenario;
use gust_lab::scenario::Scenario;
use gust_lab::simulator::SimulatorOptions;
use gust_lab::workload::Plan;

/// The viewers need 960 Mbit/s.
fn build_scenario(weight: u8, relay_mbit_s: u32) -> String {
    format!(
        "name = 'test'
        seed = 1
        duration_s = 20
        warmup_s = 6
        relays = [
          {{ group = 'a', domain = 'a', site = 'only', count = 4, mbit_s = {relay_mbit_s}, disk_mib = 512 }},
          {{ group = 'b', domain = 'b', site = 'only', count = 4, mbit_s = {relay_mbit_s}, disk_mib = 512 }},
          {{ group = 'c', domain = 'c', site = 'only', count = 4, mbit_s = {relay_mbit_s}, disk_mib = 512 }},
        ]
        network = {{ sites = ['only'], rtt_ms = [[20]] }}
        channels = {{ count = 3, zipf_s = 1, site_weights = [1], size_kb = [200], size_weights = [1] }}
        [viewers]
        count = 602
        weight = {weight}
        site_weights = [1]
        stay_median_s = 1000
        link_mbit_s = [100]
        link_rtt_ms = [0]
        link_weights = [1]
        "
    )
}

/// Asserts that each figure of a run with weight 4 is within a factor of `tolerance` of that with weight 1.
fn assert_agreement(relay_mbit_s: u32, tolerance: f64, list_figures: impl Fn(&Report) -> Vec<f64>) {
    let [single, weighted] = [1, 4].map(|weight| {
        let text = build_scenario(weight, relay_mbit_s);
        let report = simulate_scenario(&text, &SimulatorOptions::default()).unwrap();
        let has_note = report
            .notes
            .iter()
            .any(|note| note.contains("stands for 4"));
        assert_eq!(has_note, weight == 4);
        assert_eq!(report.figures.peak_viewer_count, 602);
        list_figures(&report)
    });
    let mut pairs = single.iter().zip(&weighted);
    assert!(
        pairs.all(|(single, weighted)| (1.0 / tolerance..tolerance).contains(&(weighted / single))),
        "single {single:?}, weighted {weighted:?}"
    );
}

#[test]
fn bytes_cpu_and_work_count_at_the_weight() {
    assert_agreement(200, 1.15, |report| {
        let get_work = |role| report.work.iter().find(|work| work.role == role).unwrap();
        vec![
            report.figures.played_bytes as f64,
            report.figures.relay_sent_bytes as f64,
            report.figures.relay_cpu_seconds_per_gb.unwrap(),
            report.figures.latency_p50_ms.unwrap(),
            get_work(NodeRole::Relay).messages["Live.Part"].sent as f64,
            get_work(NodeRole::Viewer).dial_count as f64,
        ]
    });
}

#[test]
fn full_relays_admit_as_many_weighted_viewers_as_single_ones() {
    assert_agreement(60, 1.2, |report| {
        vec![
            report.figures.live_share.unwrap(),
            report.timeline[18].goodput_mbit_s,
        ]
    });
}

#[test]
fn raiders_stay_single() {
    let add_raid = |fields: &str| {
        let raid = "[[events]]\nat_s = 10\nkind = 'raid'\nchannel = 2\nover_s = 1";
        Scenario::parse(&format!("{}{raid}\n{fields}", build_scenario(4, 200)))
    };
    let plan = Plan::new(add_raid("new = 7").unwrap());
    let raiders = plan.sessions.iter().filter(|session| session.is_raider);
    assert_eq!(
        Vec::from_iter(raiders.map(|session| session.weight)),
        [1; 7]
    );
    let error = add_raid("from_channel = 1\nmoved = 7").unwrap_err();
    assert!(error.to_string().contains("`viewers.weight`"), "{error}");
}
