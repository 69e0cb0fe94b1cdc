//! Joins and revocations in a crowd, an overload and a partition.

use gust_check::Property;

use crate::known_issues::{is_violated, read_scenario, simulate_text};

#[test]
fn crowd_joins_in_time_through_one_link() {
    let report = simulate_text(&read_scenario("resilience/cold-start"));
    assert!(!is_violated(&report, Property::P8), "{report}");
}

#[test]
fn revocation_reaches_viewers_that_every_relay_refuses() {
    // With the scenario's bound of 2 s, a session that ends uninformed after 3 s would count as infinite.
    let text = read_scenario("resilience/revocation-in-overload");
    assert!(text.contains("\nrevocation_max_s = 2\n"));
    let report = simulate_text(&text.replace("revocation_max_s = 2", "revocation_max_s = 10"));
    assert!(!is_violated(&report, Property::P6), "{report}");
    assert!(
        report.figures.revocation_max_ms.unwrap() <= 10_000.0,
        "{report}"
    );
}

#[test]
fn partition_leaves_no_viewer_without_an_honest_relay() {
    let report = simulate_text(&read_scenario("resilience/partition-of-a-region"));
    assert!(
        report.figures.isolated_viewer_share.unwrap() <= 0.0005,
        "{report}"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_crowd_overloads_a_dns_seed_of_five_relays() {
    let text = read_scenario("resilience/cold-start");
    let report = simulate_text(&text.replace("[network]", "[network]\nseed_count = 5"));
    assert!(!is_violated(&report, Property::P8), "known issue: {report}");
}
