//! The scenarios of `scenarios/resilience` that state 200 ms parts, with the default part length instead.
//! The bound on work has its own expected failure, so it is not judged here.

use rayon::prelude::*;

use crate::known_issues::simulate_text;
use crate::long_parts::read_with_default_parts;

/// An overload that refuses only viewers must also save in time.
const WITH_SAVES: (&str, &str) = ("\"P3\", \"P5a\"", "\"P3\", \"P4\", \"P5a\"");

fn assert_passed(name: &str, changes: &[(&str, &str)]) {
    let text = read_with_default_parts(&format!("resilience/{name}"));
    let text =
        (changes.iter().chain(&[("work_ratio_max = 1\n", "")])).fold(text, |text, (old, new)| {
            assert!(text.contains(old), "{name} lacks {old:?}");
            text.replace(old, new)
        });
    let report = simulate_text(&text);
    assert!(report.passed, "{report}");
}

#[test]
fn viewers_recover_from_a_pause_of_every_relay() {
    assert_passed("pause", &[]);
}

#[test]
fn too_many_viewers_stall_no_established_one_and_delay_no_save() {
    assert_passed("viewers-over-cpu", &[WITH_SAVES]);
}

#[test]
#[ignore = "simulates 8 large runs"]
fn other_outages_and_overloads_keep_their_properties() {
    [
        "channels-over-cpu",
        "cold-start",
        "partition",
        "pause-busy",
        "pause-long",
        "region-loss",
        "restart",
        "starve",
    ]
    .into_par_iter()
    .for_each(|name| assert_passed(name, &[]));
}
