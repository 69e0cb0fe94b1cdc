//! The simulator backend: its network model, its reproducibility, and the product under faults.

use clap::ValueEnum;
use gust_check::{Property, Report};
use gust_lab::explore::{generate_scenario, simulate_scenario};
use gust_lab::scenario::Behaviour;
use gust_lab::simulator::SimulatorOptions;

const BASE_SCENARIO: &str = r#"
name = "test"
seed = 1
duration_s = 30
warmup_s = 4
drain_s = 11
relays = [
  { group = "a", domain = "a", site = "near", count = 4, mbit_s = 1000, disk_mib = 512 },
  { group = "b", domain = "b", site = "near", count = 4, mbit_s = 1000, disk_mib = 512 },
  { group = "c", domain = "c", site = "near", count = 4, mbit_s = 1000, disk_mib = 512 },
  { group = "d", domain = "d", site = "near", count = 3, mbit_s = 1000, disk_mib = 512 },
]
network = { sites = ["near", "far"], rtt_ms = [[10, 40], [40, 10]] }
channels = { count = 2, zipf_s = 1, site_weights = [1, 0], size_kb = [250], size_weights = [1] }

[viewers]
count = 40
site_weights = [0, 1]
bootstrap = "random"
stay_median_s = 100
link_mbit_s = [100]
link_rtt_ms = [0]
link_weights = [1]
"#;

/// Seeds of the scenario generator that each found a fault.
const REGRESSION_SEEDS: &[u32] = &[
    43, 52, 108, 111, 145, 150, 180, 269, 393, 419, 566, 681, 687, 742, 759, 830, 864, 914, 921,
    926, 1040, 1182, 1257, 2849, 2988, 3346, 3717, 4246, 6537, 7507,
];

fn simulate(text: &str) -> Report {
    simulate_scenario(text, &SimulatorOptions::default()).unwrap()
}

/// Returns how much replacing `original` in the base scenario adds to the median latency.
fn measure_added_latency_ms(original: &str, replacement: &str) -> f64 {
    let measure = |text: &str| simulate(text).figures.latency_p50_ms.unwrap();
    measure(&BASE_SCENARIO.replace(original, replacement)) - measure(BASE_SCENARIO)
}

#[test]
fn longer_round_trip_adds_its_one_way_delay() {
    let added_ms = measure_added_latency_ms("[[10, 40], [40, 10]]", "[[10, 140], [140, 10]]");
    assert!(
        (45.0..=55.0).contains(&added_ms),
        "added {added_ms} ms, expected 50"
    );
}

#[test]
fn slower_link_adds_its_transmission_time() {
    // A part of 50 KB takes 4 ms at 100 Mbit/s and 80 ms at 5 Mbit/s.
    let added_ms = measure_added_latency_ms("link_mbit_s = [100]", "link_mbit_s = [5]");
    assert!(
        (70.0..=84.0).contains(&added_ms),
        "added {added_ms} ms, expected 76"
    );
}

#[test]
fn relays_send_no_more_than_their_links_carry() {
    let report = simulate(&format!(
        "{BASE_SCENARIO}[[events]]\nat_s = 0\nkind = 'degrade'\nmbit_s = 2"
    ));
    let capacity_bytes = 15 * 250_000 * 41;
    assert!(
        (capacity_bytes / 10..=capacity_bytes).contains(&report.figures.relay_sent_bytes),
        "{report}"
    );
    assert!(!report.passed, "30 Mbit/s served viewers that need 80");
}

#[test]
fn seed_reproduces_a_run_with_any_thread_count() {
    for seed in 0..3 {
        let [single, several] = [1, 3].map(|count: usize| {
            let options = SimulatorOptions {
                threads: count.try_into().ok(),
                ..SimulatorOptions::default()
            };
            serde_json::to_string(
                &simulate_scenario(&generate_scenario(seed, false), &options).unwrap(),
            )
            .unwrap()
        });
        assert!(single == several, "the reports of seed {seed} differ");
    }
}

#[test]
fn diagnosis_names_the_delaying_relays_and_leaves_the_result_unchanged() {
    let text = format!(
        "{BASE_SCENARIO}
        [[events]]
        at_s = 0
        id = 'colluders'
        kind = 'malicious'
        target = {{ count = 3 }}
        behaviours = ['delay']
        delay_s = 2
        [[events]]
        at_s = 8
        kind = 'eclipse'
        by = 'colluders'
        target = {{ role = 'viewer', count = 10 }}
        for_s = 12"
    );
    let directory = tempfile::tempdir().unwrap();
    let options = SimulatorOptions {
        diagnose: Some(directory.path().into()),
        ..SimulatorOptions::default()
    };
    let [diagnosed, plain] = [simulate_scenario(&text, &options).unwrap(), simulate(&text)]
        .map(|report| serde_json::to_string(&report).unwrap());
    assert!(diagnosed == plain, "the diagnosis changed the report");
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    assert!(read_file("incidents.tsv").contains("\toutage\t"));
    assert!(read_file("sessions.log").contains("Subscribe"));
    assert!(read_file("late-parts.log").contains(" ms m-hold: Streamer("));
    assert!(read_file("summary.txt").contains("\n1 malicious hops"));
}

#[test]
fn properties_hold_when_the_busiest_relays_turn_malicious() {
    let simulate_attack = |behaviour: &str, share: f64| {
        simulate(&format!(
            "{BASE_SCENARIO}
            [[events]]
            at_s = 8
            kind = 'malicious'
            target = {{ pick = 'busiest', count = 3 }}
            behaviours = ['{behaviour}']
            share = {share}
            delay_s = 6
            rate_per_s = 50
            [[events]]
            at_s = 12
            kind = 'raid'
            channel = 2
            new = 40
            over_s = 2
            [[events]]
            at_s = 20
            kind = 'equivocate'
            channel = 1
            mode = 'same_key'
            target = {{ count = 1 }}
            [[events]]
            at_s = 26
            kind = 'audit'
            sample = 20"
        ))
    };
    let describe = |report: &Report| format!("{:?} {:?}", report.figures, report.timeline);
    let harmless = describe(&simulate_attack("alter", 0.0));
    for behaviour in Behaviour::value_variants() {
        let report = simulate_attack(behaviour.to_possible_value().unwrap().get_name(), 1.0);
        assert!(report.passed, "{behaviour:?}: {report}");
        // `split_view` acts only on a rival that publishes through it, as in the next test.
        assert!(
            describe(&report) != harmless || *behaviour == Behaviour::SplitView,
            "{behaviour:?} changed nothing"
        );
    }
}

#[test]
fn fork_that_colluders_show_only_to_viewers_is_proven() {
    let [plain, split] = ["drop_control", "split_view"].map(|behaviour| {
        let report = simulate(&format!(
            "{BASE_SCENARIO}
            [[events]]
            at_s = 8
            kind = 'malicious'
            id = 'colluders'
            target = {{ pick = 'busiest', count = 3 }}
            behaviours = ['{behaviour}', 'drop_control']
            [[events]]
            at_s = 20
            kind = 'leak_key'
            channel = 1
            mode = 'continue'
            target = {{ of = 'colluders' }}"
        ));
        assert!(report.passed, "{behaviour}: {report}");
        report.figures
    });
    assert!(split.proof_max_ms.is_some());
    assert!(format!("{split:?}") != format!("{plain:?}"));
}

#[test]
fn random_fault_scenarios_have_no_violation() {
    std::thread::scope(|scope| {
        for seed in (0..24).chain(REGRESSION_SEEDS.iter().copied()) {
            scope.spawn(move || {
                let report = simulate(&generate_scenario(seed, false));
                assert!(report.violations.is_empty(), "{report}");
                assert!(report.figures.played_bytes > 0, "{report}");
            });
        }
    });
}

#[test]
fn viewers_follow_a_raid_notice_on_their_open_connections() {
    let report = simulate(&format!(
        "{BASE_SCENARIO}
        [[events]]
        at_s = 10
        kind = 'raid'
        from_channel = 1
        channel = 2
        moved = 15
        over_s = 4
        announced = true"
    ));
    assert!(report.passed, "{report}");
    let raiders = report
        .cohorts
        .iter()
        .find(|cohort| cohort.name == "raiders");
    let switch_ms = raiders.unwrap().figures.join_p99_ms.unwrap();
    assert!(switch_ms < 300.0, "the switch took {switch_ms} ms");
}

#[test]
fn late_audit_fetches_every_saved_segment() {
    let count_checks = |text: &str| {
        let report = simulate(text);
        assert!(report.passed, "{report}");
        let mut properties = report.properties.iter();
        properties
            .find(|result| result.property == Property::P4)
            .unwrap()
            .check_count
    };
    let added_count = count_checks(&format!("late_audit_age_s = 60\n{BASE_SCENARIO}"))
        - count_checks(BASE_SCENARIO);
    // Two channels save one segment a second for 30 s.
    assert!(added_count >= 58, "the audit made {added_count} fetches");
}
