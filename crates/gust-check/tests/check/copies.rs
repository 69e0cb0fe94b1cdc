//! P4: the publisher's duty to its saved segments.

use gust_check::Property::P4;
use gust_check::*;

use crate::fixture::*;

const SEQUENCE: u64 = 2;

/// Each segment has three acks at its save, and all but `SEQUENCE` have the fourth that six relays need.
fn build_run() -> Run {
    let mut run = Run::new();
    run.setup.criteria = Criteria::default();
    for sequence in (0..60).filter(|&sequence| sequence != SEQUENCE) {
        add_ack(&mut run, sequence as Time + 2, 3, sequence);
    }
    run
}

fn add_ack(run: &mut Run, time_s: Time, relay: RelayIndex, sequence: u64) {
    let last = build_sign((sequence as i64 + 1) * PARTS_PER_SEGMENT - 1);
    let (channel, header) = (CHANNEL, last.part.header);
    run.add_record(
        time_s * SECOND,
        Record::Ack {
            relay,
            channel,
            sequence,
            header,
        },
    );
}

fn remove_file(run: &mut Run, time_s: Time) {
    let (channel, sequence) = (CHANNEL, SEQUENCE);
    run.add_record(time_s * SECOND, Record::Removed { channel, sequence });
}

#[test]
fn copies_are_due_30_s_after_the_save() {
    let mut run = build_run();
    add_ack(&mut run, 34, 3, SEQUENCE);
    add_ack(&mut run, 10, 2, SEQUENCE);
    run.assert_violates(P4, "segment 2 lacked its plain copies");
    add_ack(&mut run, 33, 4, SEQUENCE);
    assert!(
        !run.assert_passes()
            .not_exercised
            .contains(&Check::CopyDeadline)
    );
}

#[test]
fn lack_of_relays_with_disk_space_postpones_the_deadline() {
    for (end_s, is_due) in [(40, true), (45, false)] {
        let mut run = build_run();
        let relays = vec![3, 4, 5];
        run.add_fault(20, Some(end_s), FaultKind::DiskFull { relays });
        match is_due {
            true => _ = run.assert_violates(P4, "segment 2 lacked its plain copies"),
            false => _ = run.assert_passes(),
        }
    }
}

#[test]
fn file_may_be_deleted_only_after_it_is_spread() {
    let mut run = build_run();
    add_ack(&mut run, 10, 3, SEQUENCE);
    remove_file(&mut run, 10);
    run.assert_passes();
    remove_file(&mut run, 9);
    run.assert_violates(P4, "segment 2 was deleted from the spool");
}

#[test]
fn five_copies_among_30_relays_are_spread_only_with_shards() {
    let mut run = build_run();
    run.setup.relays.resize(30, run.setup.relays[0].clone());
    run.setup.criteria.spread_max_s = 60.0;
    add_ack(&mut run, 4, 3, SEQUENCE);
    (0..60).for_each(|sequence| add_ack(&mut run, sequence as Time + 2, 4, sequence));
    run.assert_violates(P4, "segment 2 was not spread");
    let (channel, sequences, holders) = (CHANNEL, Vec::from_iter(0..40), Vec::from_iter(0..24));
    run.add_record(
        50 * SECOND,
        Record::Spread {
            channel,
            sequences,
            holders,
        },
    );
    run.assert_passes();
}
