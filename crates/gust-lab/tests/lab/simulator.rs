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
    // A part of 12.5 KB takes 1 ms at 100 Mbit/s and 20 ms at 5 Mbit/s.
    let added_ms = measure_added_latency_ms("link_mbit_s = [100]", "link_mbit_s = [5]");
    assert!(
        (17.5..=21.0).contains(&added_ms),
        "added {added_ms} ms, expected 19"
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
    // The columns of milliseconds and percentages start with capture, and the seventh is the attackers' delay.
    let read_percentages = |row_name: &str| -> Vec<u32> {
        let summary = read_file("summary.txt");
        let row = summary.lines().find(|line| line.starts_with(row_name));
        let cells = row
            .unwrap()
            .split_whitespace()
            .filter_map(|cell| cell.split_once('/'));
        cells.map(|(_, percent)| percent.parse().unwrap()).collect()
    };
    let (typical, slowest) = (read_percentages("typical"), read_percentages("slowest 1%"));
    assert!(typical[0] > 50 && typical[6] == 0, "{typical:?}");
    assert!(slowest[6] > 50, "{slowest:?}");
}

#[test]
fn properties_hold_when_the_busiest_relays_turn_malicious() {
    let simulate_attack = |behaviour: &str, share: f64, has_renditions: bool| {
        let renditions = if has_renditions {
            "renditions = [1, 0.3], size_kb"
        } else {
            "size_kb"
        };
        let base = BASE_SCENARIO.replace("size_kb", renditions);
        simulate(&format!(
            "{base}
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
    let harmless = [false, true]
        .map(|has_renditions| describe(&simulate_attack("alter", 0.0, has_renditions)));
    for behaviour in Behaviour::value_variants() {
        let has_renditions = matches!(
            behaviour,
            Behaviour::ForceLowQuality | Behaviour::SwapRenditions | Behaviour::Throttle
        );
        let report = simulate_attack(
            behaviour.to_possible_value().unwrap().get_name(),
            1.0,
            has_renditions,
        );
        assert!(report.passed, "{behaviour:?}: {report}");
        // `split_view` acts only on a rival that publishes through it, as in the next test.
        assert!(
            describe(&report) != harmless[usize::from(has_renditions)]
                || *behaviour == Behaviour::SplitView,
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
fn random_fault_scenarios_have_no_violation_if_liars_deny_what_they_hold() {
    const LIST_START: &str = "behaviours = [";
    let scenarios = (0..).map(|seed| generate_scenario(seed, false));
    std::thread::scope(|scope| {
        for text in scenarios.filter(|text| text.contains(LIST_START)).take(16) {
            scope.spawn(move || {
                let replacement = format!("{LIST_START}'hide_segments', 'ignore_control', ");
                let report = simulate(&text.replace(LIST_START, &replacement));
                assert!(report.violations.is_empty(), "{report}");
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

#[test]
fn late_audit_without_a_drain_period_finishes_its_last_fetches() {
    let report = simulate(
        &BASE_SCENARIO
            .replace("drain_s = 11", "drain_s = 0.3\nlate_audit_age_s = 1")
            .replace("[[10, 40], [40, 10]]", "[[10, 300], [300, 10]]"),
    );
    assert!(report.figures.fetch_count > 50, "{report}");
    assert_eq!(report.figures.saved_lost_share, Some(0.0), "{report}");
}

#[test]
fn input_waits_for_a_starved_processor() {
    let starve = |share: f64| {
        let event = format!("[[events]]\nat_s = 10\nkind = 'starve'\nshare = {share}");
        simulate(&format!("{BASE_SCENARIO}{event}"))
    };
    let [healthy, starved] = [1.0, 0.002].map(starve);
    assert!(healthy.passed && !starved.passed, "{healthy}\n{starved}");
    let sum_cores = |report: &Report| {
        report.timeline[15..30]
            .iter()
            .map(|point| point.relay_cores)
            .sum::<f64>()
            / 15.0
    };
    assert!(
        sum_cores(&starved) <= 15.0 * 0.002 * 1.05 && sum_cores(&healthy) > sum_cores(&starved)
    );
}

#[test]
fn channels_that_go_live_are_saved_until_they_end() {
    let report = simulate(&format!(
        "{BASE_SCENARIO}[[events]]\nat_s = 10\nfor_s = 10\nkind = 'go_live'\ncount = 20"
    ));
    assert!(report.passed, "{report}");
    assert_eq!(
        (report.figures.channel_count, report.figures.unsaved_share),
        (22, Some(0.0))
    );
    let [before, during, after] = [8, 18, 28].map(|second| report.timeline[second].goodput_mbit_s);
    // Twenty channels of 2 Mbit/s, beside 84 Mbit/s that are played or saved throughout.
    assert!(
        (30.0..50.0).contains(&(during - before)) && (after - before).abs() < 10.0,
        "{before} {during} {after}"
    );
}

#[test]
fn one_operator_with_three_certified_domains_violates_p4() {
    let mut text = BASE_SCENARIO.to_owned();
    for name in ["b", "c", "d"] {
        text = text.replace(
            &format!("domain = \"{name}\""),
            &format!("domain = 'a', certified_domain = '{name}'"),
        );
    }
    let report = simulate(&text);
    assert!(
        report.violations[0].message.contains("three domains"),
        "{report}"
    );
}

#[test]
fn backdated_freshness_never_makes_a_delayed_feed_live() {
    let report = simulate(
        &format!(
            "{BASE_SCENARIO}
        [[events]]
        at_s = 1
        id = 'colluders'
        kind = 'malicious'
        target = {{ count = 3 }}
        behaviours = ['delay', 'backdate_freshness']
        delay_s = 8
        [[events]]
        at_s = 5
        kind = 'eclipse'
        by = 'colluders'
        target = {{ count = 20 }}"
        )
        .replace("stay_median_s = 100", "stay_median_s = 8"),
    );
    assert!(report.passed, "{report}");
}

#[test]
fn segments_are_fetched_although_holders_withhold_them_later() {
    let report = simulate(&format!(
        "{BASE_SCENARIO}
        [[events]]
        at_s = 5
        kind = 'malicious'
        target = {{ pick = 'holders', channel = 1, count = 3 }}
        behaviours = ['withhold_later']
        delay_s = 5
        [[events]]
        at_s = 28
        kind = 'audit'
        sample = 30"
    ));
    assert!(
        report.passed && report.figures.saved_lost_share == Some(0.0),
        "{report}"
    );
}

#[test]
fn loaded_network_recovers_from_a_pause_of_every_relay() {
    let report = simulate(include_str!("../../../../scenarios/resilience/pause.toml"));
    assert!(report.figures.recovery_s.unwrap() <= 5.0, "{report}");
    assert_eq!(report.figures.unsaved_share, Some(0.0), "{report}");
    // Viewers still exceed the bound on work, which is the only violation allowed here.
    for violation in &report.violations {
        assert!(violation.message.starts_with("work_ratio"), "{report}");
    }
}

#[test]
fn forks_are_proven_on_a_side_of_a_partition_without_homes() {
    let report = simulate(include_str!(
        "../../../../scenarios/fork-without-homes.toml"
    ));
    assert!(
        report.passed
            && !report
                .not_exercised
                .contains(&gust_check::Check::ForkDetection),
        "{report}"
    );
}

/// On real processes the exemption absorbs the speed of the machine, on which a simulation does not depend.
#[test]
fn small_outage_needs_no_exemption_from_liveness() {
    let text = include_str!("../../../../scenarios/outage-small.toml");
    let (before, after) = text.split_once("live_exempt_s = [10, 12]").unwrap();
    let report = simulate(&format!("{before}{after}"));
    assert!(report.passed, "{report}");
}

#[test]
fn a_key_that_leaks_in_a_partition_is_revoked_on_both_sides() {
    let report = simulate(&crate::known_issues::lengthen_parts(include_str!(
        "../../../../scenarios/leak-partition.toml"
    )));
    assert!(report.passed, "{report}");
}

#[test]
fn records_name_the_holders_whose_ranks_relays_beyond_a_partition_have_taken() {
    let report = simulate(include_str!(
        "../../../../scenarios/resilience/join-beyond-partition.toml"
    ));
    let mut messages = report.violations.iter().map(|violation| &violation.message);
    assert!(
        !messages.any(|message| message.contains("was called saved")),
        "{report}"
    );
    assert!(report.figures.played_bytes > 0, "{report}");
}

#[test]
fn saves_are_fetched_while_the_publisher_has_yet_to_learn_of_120_new_relays() {
    let text = include_str!("../../../../scenarios/resilience/join-beyond-partition.toml");
    let (without_partition, _) = text.rsplit_once("[[events]]").unwrap();
    let report = simulate(without_partition);
    assert!(
        report.passed && report.figures.fetch_count >= 200,
        "{report}"
    );
    assert_eq!(report.figures.saved_lost_share, Some(0.0), "{report}");
}
