//! Seeds of the default part length that fail, or once did. `gust-model replay SEED` shows each run.

use gust_model::{PartLength, run_seeds_with};

#[track_caller]
fn assert_no_violation(seeds: &[u64]) {
    for &seed in seeds {
        let report = run_seeds_with(seed..seed + 1, None, PartLength::Default);
        assert!(report.list_seeds_by_class().is_empty(), "{report}");
    }
}

#[test]
fn rewind_continues_with_the_show_that_its_read_quorum_reveals() {
    assert_no_violation(&[71_000_862, 5_801_152, 5_805_532]);
}

#[test]
fn tail_of_an_open_or_unrecorded_broadcast_is_not_called_revoked() {
    assert_no_violation(&[71_008_138, 71_004_829]);
}

#[test]
fn file_waits_for_the_records_of_a_restarted_publisher() {
    assert_no_violation(&[71_003_674, 71_004_289, 71_007_078]);
}

#[test]
fn rewind_waits_for_a_backlog_before_a_recent_takeover() {
    assert_no_violation(&[71_006_897]);
}

#[test]
fn file_may_pass_the_last_unsaved_segment_before_a_takeover() {
    assert_no_violation(&[71_004_157]);
}

#[test]
fn rewind_passes_a_hole_that_begins_at_the_retention_limit() {
    assert_no_violation(&[71_004_082, 71_005_192, 71_008_042, 71_009_102]);
}

#[test]
fn rewind_replaces_the_introducers_of_a_failed_read() {
    assert_no_violation(&[71_006_708]);
}

#[test]
#[ignore = "any change of timing can hide it in this seed"]
#[should_panic(expected = "ViewerDeniesSavedVideo")]
fn known_issue_revoked_gap_of_a_pipe_covers_a_broadcast_that_it_never_saw() {
    assert_no_violation(&[73_000_297]);
}

#[test]
fn recovered_broadcast_stays_in_its_show() {
    assert_no_violation(&[71_002_325, 74_008_075]);
}

#[test]
#[ignore = "any change of timing can hide it in these seeds"]
#[should_panic(expected = "EarlyDeletion")]
fn known_issue_publisher_takes_video_for_spread_too_early() {
    assert_no_violation(&[71_007_164, 73_000_206]);
}

#[test]
#[ignore = "any change of timing can hide it in this seed"]
#[should_panic(expected = "FalseAbandonment")]
fn known_issue_publisher_abandons_a_segment_that_only_colluders_saved() {
    assert_no_violation(&[71_009_058]);
}

#[test]
#[ignore = "any change of timing can hide it in this seed"]
#[should_panic(expected = "LostSegment")]
fn known_issue_saved_segment_is_lost_in_a_rare_seed() {
    assert_no_violation(&[74_003_425]);
}

#[test]
#[ignore = "any change of timing can hide it in these seeds"]
#[should_panic(expected = "Holds")]
fn known_issue_readers_answer_wrongly_in_rare_seeds() {
    assert_no_violation(&[74_007_745, 74_000_425, 74_004_087, 74_001_126, 74_003_978]);
}
