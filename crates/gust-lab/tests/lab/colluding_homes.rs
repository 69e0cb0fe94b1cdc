//! A publisher's backlog, with three homes that sign receipts and keep nothing.

use gust_check::Check;

use crate::known_issues::{read_scenario, simulate_text};

#[test]
fn backlog_gets_its_copies_and_is_fetched() {
    for seed in 1..=3 {
        let text = read_scenario("colluding-homes");
        let report = simulate_text(&text.replace("\nseed = 1\n", &format!("\nseed = {seed}\n")));
        assert!(report.passed && report.figures.fetch_count > 50, "{report}");
        assert!(
            !report.not_exercised.contains(&Check::CopyDeadline),
            "{report}"
        );
    }
}
