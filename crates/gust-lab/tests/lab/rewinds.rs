//! Many rewinds of few channels.

use gust_check::Property;

use crate::known_issues::{is_violated, read_scenario, simulate_text};

/// The overhead is 1.26 without any rewind, and was 1.7 when each viewer asked for up to six rebuilds at once.
#[test]
fn many_rewinds_play_without_filling_the_uplinks_with_rebuilds() {
    let report = simulate_text(&read_scenario("known-issues/crowded-rewinds"));
    assert!(!is_violated(&report, Property::P4), "{report}");
    assert!(report.figures.overhead.unwrap() <= 1.45, "{report}");
}
