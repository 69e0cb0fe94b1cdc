//! The verdict, the figures and the report files.

use gust_check::*;

use crate::fixture::*;

#[track_caller]
fn assert_close(value: Option<f64>, expected: f64) {
    assert!(
        value.is_some_and(|value| (value / expected - 1.0).abs() < 0.01),
        "{value:?}, expected {expected}"
    );
}

#[test]
fn correct_run_passes_with_the_expected_figures() {
    let mut run = Run::new();
    run.add_fault(1, None, FaultKind::Malicious { relays: vec![5] });
    for relay in [0, 5] {
        run.add_record(
            SECOND,
            Record::RelayTraffic {
                relay,
                sent_bytes: 2_392_000,
                payload_bytes: 300,
                distinct_payload_bytes: 200,
            },
        );
    }
    let figures = run.assert_passes().figures;
    assert_close(figures.latency_p99_ms, 300.0);
    assert_close(figures.join_p99_ms, 100.0);
    assert_close(figures.save_p99_ms, 100.0);
    assert_close(figures.overhead, 2.0);
    assert_close(figures.payload_copies_per_relay, 1.5);
    assert_eq!(
        (
            figures.live_share,
            figures.missing_part_share,
            figures.peak_viewer_count
        ),
        (Some(1.0), Some(0.0), 1)
    );
}

#[test]
fn order_of_records_does_not_change_the_report() {
    let mut run = Run::new();
    run.stop_viewer(30 * SECOND, ViewerState::Stalled);
    run.add_fault(20, Some(30), FaultKind::Raid { channel: CHANNEL });
    let expected = serde_json::to_string(&run.check_history()).unwrap();
    run.records.reverse();
    assert_eq!(
        serde_json::to_string(&run.check_history()).unwrap(),
        expected
    );
}

#[test]
fn only_listed_properties_and_process_exits_decide_the_run() {
    let mut run = Run::new();
    run.stop_viewer(30 * SECOND, ViewerState::Stalled);
    run.setup.criteria.properties = vec![Property::P1];
    run.assert_passes();
    run.add_record(
        SECOND,
        Record::UnexpectedExit {
            process: "relay 1".into(),
            reason: "signal 11".into(),
        },
    );
    run.assert_violates(Property::Stability, "relay 1 exited");
}

#[test]
fn late_generator_unmatched_target_or_empty_history_voids_the_run() {
    for record in [
        Record::Lateness {
            delay: 101 * MILLISECOND,
        },
        Record::Void {
            reason: "no target".into(),
        },
    ] {
        let mut run = Run::new();
        run.add_record(SECOND, record);
        assert_eq!(run.check_history().get_verdict(), "void");
    }
    assert_eq!(
        check_history(&Run::new().setup, History::default()).get_verdict(),
        "void"
    );
}

#[test]
fn infinite_and_inapplicable_figures_are_null_in_json() {
    let mut run = Run::new();
    run.viewer_records.clear();
    let json = serde_json::to_value(run.check_history()).unwrap();
    for name in [
        "latency_p99_ms",
        "worst_cohort_latency_p99_ms",
        "join_p99_ms",
        "revocation_max_ms",
        "proof_max_ms",
        "streamer_growth",
        "saved_lost_share",
    ] {
        assert_eq!(json.get(name), Some(&serde_json::Value::Null), "{name}");
    }
}

#[test]
fn page_escapes_text_from_the_scenario() {
    let mut run = Run::new();
    run.setup.name = "<script>".into();
    run.setup.sites[0] = "<script>".into();
    run.add_fault(
        10,
        Some(20),
        FaultKind::Partition {
            side: vec![0],
            one_way: false,
        },
    );
    let page = run.check_history().render_html();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));
}
