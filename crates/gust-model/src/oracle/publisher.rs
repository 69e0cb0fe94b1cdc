//! Judges what `gust publish` reports, and whether saved video survives.

use std::collections::BTreeSet;

use gust_log::SAVED_DOMAIN_COUNT;
use gust_publisher::{AbandonReason, PublishError, PublisherEvent};

use super::duty::is_spread_by;
use super::log::{ChannelLog, Segment};
use crate::finding::{Class, Limit, Verdict};
use crate::history::Run;
use crate::scenario::{Ending, Family, KeyKind, Role, SpoolSource};

/// Time for a standby to start, see its primary running, and tell it so.
const NOTICE_DURATION_SECONDS: u64 = 5;

/// A part that was signed this long before a kill is in the state directory.
pub const SPOOL_DELAY_MS: u64 = 100;
/// A publisher must exit this long after its input has ended and the network has recovered. It covers a wait of 60 s
/// for a silent encoder.
const EXIT_TIMEOUT_MS: u64 = 85_000;
/// The same where no other encoder has run.
const SAVE_TIMEOUT_MS: u64 = 30_000;
/// A spread segment survives the loss of this many disks at once.
const TOLERATED_LOSS_COUNT: usize = 2;

pub fn check_publishers(log: &ChannelLog, verdict: &mut Verdict) {
    for (index, run) in log.iter_runs().filter(|(_, run)| run.role != Role::Thief) {
        let mut report = |class, description| {
            verdict.add_violation(class, None, format!("{}: {description}", run.machine.host))
        };
        check_saves(log, run, &mut report);
        check_exit(log, index, &mut report);
        check_abandonments(log, run, verdict);
    }
    let saved = log.segments.iter().filter(|segment| segment.save.is_some());
    verdict.add_coverage("saved segments", saved.count());
    if let Some((segment, limit)) = (log.segments.iter())
        .filter(|segment| {
            log.is_lost(segment) && log.get_run(segment.run_index).role != Role::Thief
        })
        .map(|segment| {
            (
                segment,
                (!is_protected(log, segment)).then_some(Limit::UnprotectedLoss),
            )
        })
        .min_by_key(|(_, limit)| *limit)
    {
        let description = format!(
            "no honest relay has the saved sequence {}",
            segment.sequence
        );
        verdict.add_violation(Class::LostSegment, limit, description);
    }
    check_forks(log, verdict);
}

fn check_saves(log: &ChannelLog, run: &Run, report: &mut impl FnMut(Class, String)) {
    for (_, event) in &run.events {
        let PublisherEvent::Saved { last, receipts } = event else {
            continue;
        };
        let own = (receipts.iter()).filter(|receipt| receipt.record.last == *last);
        let relays = own.filter_map(|receipt| {
            (log.history.relays.ids.iter()).position(|&id| id == receipt.record.relay)
        });
        let domains = BTreeSet::from_iter(
            relays.map(|index| index % log.history.scenario.network.domain_count),
        );
        if domains.len() < SAVED_DOMAIN_COUNT || log.find_segment(last.hash).is_none() {
            let (position, domain_count) = (last.position, domains.len());
            let description = format!("saves {position} with receipts from {domain_count} domains");
            report(Class::FalseSave, description);
        }
    }
}

/// A run calls no saved segment unsaved.
fn check_abandonments(log: &ChannelLog, run: &Run, verdict: &mut Verdict) {
    for (time_ms, event) in &run.events {
        let PublisherEvent::Abandoned { sequence, reason } = event else {
            continue;
        };
        let is_saved = |segment: &Segment| {
            let signer = log.get_run(segment.run_index);
            segment.sequence == *sequence
                && segment.is_saved_by(*time_ms)
                && signer.role == run.role
                // A revocation voids the only statements of its save.
                && (signer.key_kind == KeyKind::Identity || !log.may_be_revoked(segment, *time_ms))
        };
        if *reason != AbandonReason::Unconfirmed && log.segments.iter().any(is_saved) {
            verdict.add_violation(
                Class::FalseAbandonment,
                None,
                format!(
                    "{}: abandons the saved sequence {sequence}",
                    run.machine.host
                ),
            );
        }
    }
}

fn check_exit(log: &ChannelLog, run_index: usize, report: &mut impl FnMut(Class, String)) {
    let (history, run) = (log.history, log.get_run(run_index));
    let result = run.get_result().map(|(_, result)| result);
    if result == Some(Ok(())) {
        if let Some(segment) = log
            .segments
            .iter()
            .find(|segment| segment.run_index == run_index && segment.save.is_none())
        {
            report(
                Class::FalseSave,
                format!("exits 0 without a save of sequence {}", segment.sequence),
            );
        }
        if let Some(segment) = find_unreported_segment(log, run_index) {
            report(
                Class::UnreportedSegment,
                format!(
                    "exits 0, but has neither saved nor abandoned the earlier sequence {}",
                    segment.sequence
                ),
            );
        }
    }
    let Some((finished_ms, Ending::Finish)) = run.ending else {
        return;
    };
    let due_ms = match history.scenario.family {
        Family::Absent | Family::Colluding | Family::Volunteers => {
            Some(finished_ms + SAVE_TIMEOUT_MS)
        }
        _ => history
            .recovered_ms
            .map(|time_ms| time_ms.max(finished_ms) + EXIT_TIMEOUT_MS),
    };
    let is_stuck = result.is_none() && due_ms.is_some_and(|due_ms| due_ms <= history.stopped_ms);
    if is_stuck && !log.has_fork() || result == Some(Err(PublishError::NotAdmitted)) {
        let warning = run.events.iter().rev().find_map(|(_, event)| match event {
            PublisherEvent::Warning(warning) => Some(warning),
            _ => None,
        });
        report(
            Class::PublisherFailsAfterRecovery,
            format!("has the result {result:?} and the warning {warning:?}"),
        );
    }
}

/// Returns a segment in the state directory of the preceding, killed run that this one has not accounted for.
fn find_unreported_segment<'a>(log: &'a ChannelLog, run_index: usize) -> Option<&'a Segment<'a>> {
    let run = log.get_run(run_index);
    let earlier_runs = log
        .iter_runs()
        .filter(|&(index, other)| index < run_index && other.role == run.role);
    let (previous_index, previous) = earlier_runs
        .last()
        .filter(|_| run.spool == SpoolSource::Previous)?;
    let Some((killed_ms, Ending::Kill)) = previous.ending else {
        return None;
    };
    let is_abandoned = |sequence| {
        let mut events = previous.events.iter().chain(&run.events);
        events.any(|(_, event)| matches!(event, PublisherEvent::Abandoned { sequence: abandoned, .. } if *abandoned == sequence))
    };
    log.segments.iter().find(|segment| {
        let signed_ms = segment.get_signed_ms();
        segment.run_index == previous_index
            && signed_ms + SPOOL_DELAY_MS <= killed_ms
            && !previous
                .machine
                .has_outage(&(signed_ms..=signed_ms + SPOOL_DELAY_MS))
            && segment.save.is_none()
            && !is_abandoned(segment.sequence)
    })
}

/// A loss breaks the promise if an honest acknowledging relay kept its disk, if three acknowledged and could repair,
/// or if the segment was spread and at most two disks were lost. [`super::duty`] judges one that was not spread.
fn is_protected(log: &ChannelLog, segment: &Segment) -> bool {
    let (relays, times) = (
        &log.history.relays,
        segment.get_signed_ms()..=log.history.stopped_ms,
    );
    let receipts = segment
        .receipts
        .iter()
        .filter(|(_, relay, _)| !relays.colluders.contains(relay));
    let honest = BTreeSet::from_iter(receipts.map(|&(_, relay, _)| relay));
    let is_present = |relay: usize| {
        relays.is_helpful(
            relay,
            crate::scenario::Side::Main,
            &(log.history.stopped_ms..=log.history.stopped_ms),
        )
    };
    let losses = (relays.disk_losses.iter()).filter(|(time_ms, _)| times.contains(time_ms));
    let acker_losses = losses.clone().filter(|(_, relay)| honest.contains(relay));
    let first_loss_ms = acker_losses.map(|&(time_ms, _)| time_ms).min();
    let repair_times = first_loss_ms.unwrap_or(*times.start())..=*times.end();
    let is_tolerated = losses.count() <= TOLERATED_LOSS_COUNT
        && log.history.recovered_ms.is_some()
        && is_spread_by(log, segment, *repair_times.start())
        // That assumes the smallest roster. A publisher that knew a larger one has kept the file.
        && !log.get_run(segment.run_index).is_reported_unspread(segment.sequence);
    is_tolerated
        || honest
            .iter()
            .any(|&relay| !relays.has_lost_disk(relay, &times) && is_present(relay))
        || honest.len() >= SAVED_DOMAIN_COUNT
            && log.history.recovered_ms.is_some()
            && relays.iter_partitions(&repair_times).next().is_none()
}

/// Returns whether both `runs` reached every relay for `NOTICE_DURATION_SECONDS` while one of them was publishing, before `end_ms`.
fn have_met(log: &ChannelLog, runs: [usize; 2], end_ms: u64) -> bool {
    let machines = runs.map(|index| &log.get_run(index).machine);
    let own = (log.segments.iter()).filter(|segment| runs.contains(&segment.run_index));
    let signed_times = BTreeSet::from_iter(own.map(|segment| segment.sequence * 1000));
    signed_times.range(..end_ms).any(|&start_ms| {
        let times = start_ms..=start_ms + NOTICE_DURATION_SECONDS * 1000;
        let states = || log.history.relays.iter_states(&times);
        *times.end() < end_ms
            && signed_times.range(times.clone()).count() as u64 > NOTICE_DURATION_SECONDS
            && states().all(|state| {
                state.partition.is_none() && 2 * state.impaired.len() < state.relay_count
            })
            && (machines.iter())
                .all(|machine| machine.started_ms <= start_ms && !machine.has_outage(&times))
    })
}

/// Two of the streamer's own runs release the same sequence only if they were separated, and had never met.
fn check_forks(log: &ChannelLog, verdict: &mut Verdict) {
    for (pair, &sequence) in log.get_forks() {
        verdict.add_coverage("forks", 1);
        let [first, second] = pair.map(|index| log.get_run(index));
        let is_released = |run_index: &usize| {
            log.segments.iter().any(|segment| {
                segment.run_index == *run_index
                    && !segment.receipts.is_empty()
                    && log.segments.iter().any(|other| {
                        other.sequence == segment.sequence
                            && other.run_index != *run_index
                            && pair.contains(&other.run_index)
                    })
            })
        };
        if first.role != Role::Thief && second.role != Role::Thief && pair.iter().all(is_released) {
            let signed_ms = (sequence + 1) * 1000;
            let times = second.machine.started_ms.min(signed_ms)..=signed_ms;
            let has_partition = log.history.relays.iter_partitions(&times).next().is_some();
            let is_separated = has_partition && first.machine.side != second.machine.side
                || first.machine.has_outage(&times) && !log.is_registered_by(pair[0], signed_ms);
            let description = format!(
                "{} and {} both release sequence {sequence}",
                first.machine.host, second.machine.host
            );
            let limit = match have_met(log, *pair, signed_ms) {
                _ if !is_separated => None,
                false => Some(Limit::ForkAcrossPartition),
                true => log.history.relays.find_quorum_limit(&times),
            };
            verdict.add_violation(Class::HonestFork, limit, description);
        }
    }
}
