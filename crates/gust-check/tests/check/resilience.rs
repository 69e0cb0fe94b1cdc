//! Recovery, goodput and the bound on work.

use gust_check::Property::Resilience;
use gust_check::*;

use crate::fixture::*;

/// Every relay pauses from 20 to 30 s. The viewer stalls at 21 s, and plays again from `resume_s`.
fn build_outage(resume_s: i64) -> Run {
    let mut run = Run::new();
    let targets = target_relays(&Vec::from_iter(0..RELAY_COUNT));
    run.add_fault(20, Some(30), FaultKind::Pause { targets });
    run.add_viewer_record(21 * SECOND, ViewerRecord::State(ViewerState::Stalled));
    run.add_viewer_record(resume_s * SECOND, ViewerRecord::State(ViewerState::Live));
    run
}

/// Records 60 s of `sample` for one node, replaced by `faulty` from 20 to 40 s.
fn add_work(run: &mut Run, role: NodeRole, index: u32, sample: WorkSample, faulty: WorkSample) {
    let samples = (0..60).map(|second| {
        if (20..40).contains(&second) {
            faulty
        } else {
            sample
        }
    });
    let messages = vec![MessageCount {
        name: ["Live".into(), "Part".into()],
        sent: 7,
        received: 3,
    }];
    let log = WorkLog {
        role,
        index,
        first_second: 0,
        samples: samples.collect(),
        messages,
    };
    run.add_record(60 * SECOND, Record::Work(Box::new(log)));
}

const HEALTHY: WorkSample = WorkSample {
    message_count: 100,
    signature_count: 50,
    background_counts: [10, 10],
    dial_count: 0,
    load: 10,
};

fn build_relay_work(faulty: WorkSample) -> Run {
    let mut run = build_outage(31);
    run.setup.criteria.work_ratio_max = Some(1.0);
    add_work(&mut run, NodeRole::Relay, 0, HEALTHY, faulty);
    run
}

#[test]
fn recovery_gets_no_grace_after_the_fault() {
    let mut run = build_outage(34);
    assert_eq!(run.assert_passes().figures.recovery_s, Some(4.0));
    run.setup.criteria.recovery_max_s = Some(3.0);
    run.assert_violates(Resilience, "recovery_s is 4.0");
}

#[test]
fn relapse_postpones_the_recovery() {
    let mut run = build_outage(31);
    run.stop_viewer(58 * SECOND, ViewerState::Stalled);
    assert_eq!(run.check_history().figures.recovery_s, Some(f64::INFINITY));
}

#[test]
fn bound_on_a_figure_that_is_not_measured_voids_the_run() {
    let mut run = Run::new();
    run.setup.criteria.recovery_max_s = Some(5.0);
    assert_eq!(run.check_history().get_verdict(), "void");
}

#[test]
fn overload_that_stalls_an_established_viewer_lowers_goodput() {
    let mut run = Run::new();
    run.setup.criteria.goodput_share_min = Some(0.85);
    run.setup.criteria.established_live_share_min = Some(0.999);
    run.add_fault(20, Some(60), FaultKind::GoLive { count: 100 });
    run.assert_passes();
    run.stop_viewer(30 * SECOND, ViewerState::Stalled);
    run.assert_violates(Resilience, "goodput_share is 0.5");
    run.assert_violates(Resilience, "established_live_share");
}

#[test]
fn backlog_of_an_outage_must_be_saved_in_the_end() {
    let mut run = build_outage(31);
    run.setup.criteria.unsaved_share_max = Some(0.0);
    run.assert_passes();
    run.records
        .retain(|(_, record)| !matches!(record, Record::Saved { sequence: 25, .. }));
    run.assert_violates(Resilience, "unsaved_share");
}

#[test]
fn work_may_grow_by_half_or_with_the_admitted_load() {
    let report = build_relay_work(WorkSample {
        message_count: 150,
        ..HEALTHY
    })
    .assert_passes();
    assert_eq!(report.work[0].messages["Live.Part"].sent, 7);
    build_relay_work(WorkSample {
        message_count: 300,
        load: 20,
        ..HEALTHY
    })
    .assert_passes();
    for faulty in [
        WorkSample {
            message_count: 151,
            ..HEALTHY
        },
        WorkSample {
            signature_count: 76,
            ..HEALTHY
        },
        WorkSample {
            dial_count: 34,
            ..HEALTHY
        },
    ] {
        build_relay_work(faulty).assert_violates(Resilience, "work_ratio");
    }
}

#[test]
fn late_relay_may_do_the_work_of_the_median_relay_at_any_load() {
    let build_run = |message_count| {
        let mut run = build_relay_work(HEALTHY);
        let sample = WorkSample {
            message_count,
            load: 1,
            ..HEALTHY
        };
        let log = WorkLog {
            role: NodeRole::Relay,
            index: 1,
            first_second: 35,
            samples: vec![sample; 25],
            messages: Vec::new(),
        };
        run.add_record(60 * SECOND, Record::Work(Box::new(log)));
        run
    };
    build_run(150).assert_passes();
    build_run(151).assert_violates(Resilience, "work_ratio");
}

#[test]
fn work_that_malicious_relays_cause_is_judged() {
    let mut run = Run::new();
    run.setup.criteria.work_ratio_max = Some(1.0);
    run.add_fault(20, None, FaultKind::Malicious { relays: vec![4] });
    let faulty = WorkSample {
        message_count: 151,
        ..HEALTHY
    };
    add_work(&mut run, NodeRole::Relay, 0, HEALTHY, faulty);
    run.assert_violates(Resilience, "work_ratio");
}

#[test]
fn background_work_counts_only_without_spare_cpu() {
    let mut run = build_relay_work(WorkSample {
        background_counts: [1000, 10],
        ..HEALTHY
    });
    run.assert_passes();
    run.add_record(
        35 * SECOND,
        Record::RelayCpu {
            relay: 0,
            cpu_time: SECOND,
        },
    );
    run.assert_violates(Resilience, "work_ratio");
}
