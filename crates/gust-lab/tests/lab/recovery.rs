//! Recovery from overloads and outages at the default part length, in reduced sizes of `scenarios/resilience`.

use gust_check::{Property, Report};

use crate::known_issues::{is_violated, read_scenario, simulate_text};

/// Simulates scenario `name` after each replacement of `changes`.
fn simulate_reduced(name: &str, changes: &[(&str, &str)]) -> Report {
    let text = (changes.iter()).fold(read_scenario(name), |text, (old, new)| {
        assert!(text.contains(old), "{name} lacks {old:?}");
        text.replace(old, new)
    });
    simulate_text(&text)
}

#[test]
fn viewers_recover_from_the_starvation_of_most_relays() {
    let report = simulate_reduced(
        "resilience/starve-most",
        &[
            ("count = 6,", "count = 4,"),
            ("count = 27 ", "count = 18 "),
            ("count = 40\n", "count = 20\n"),
            ("count = 700\n", "count = 300\n"),
            ("duration_s = 62", "duration_s = 54"),
        ],
    );
    assert!(report.passed, "{report}");
}

#[test]
fn viewers_recover_from_a_surge_of_channels_with_a_raid() {
    let report = simulate_reduced(
        "resilience/surge-and-raid",
        &[
            ("count = 4,", "count = 2,"),
            ("count = 270 ", "count = 108 "),
            ("new = 400", "new = 160"),
            ("count = 30\n", "count = 12\n"),
            ("count = 300\n", "count = 120\n"),
            ("duration_s = 70", "duration_s = 62"),
            ("drain_s = 15", "drain_s = 3"),
        ],
    );
    assert!(report.passed, "{report}");
}

#[test]
fn viewers_recover_from_a_power_loss_of_every_relay() {
    let report = simulate_reduced(
        "resilience/power-loss",
        &[
            ("count = 40\n", "count = 15\n"),
            ("duration_s = 48", "duration_s = 36"),
            ("drain_s = 20", "drain_s = 10"),
            ("recovery_max_s = 5", "recovery_max_s = 4"),
        ],
    );
    assert!(report.passed, "{report}");
}

#[test]
fn reduced_bandwidth_delays_no_save() {
    let report = simulate_text(&read_scenario("known-issues/reduced-bandwidth"));
    assert!(!is_violated(&report, Property::P4), "{report}");
}
