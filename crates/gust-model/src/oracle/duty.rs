//! Judges what a publisher owes its saved segments: copies, its own file until they are spread, and registration.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use gust_log::{HOME_COUNT, Position, REGISTRAR_COUNT, SAVED_DOMAIN_COUNT};

use super::log::{ChannelLog, Segment};
use super::publisher::SPOOL_DELAY_MS;
use crate::finding::{Class, Verdict};
use crate::history::Run;
use crate::scenario::{Action, Ending, Role};

/// The time for the plain copies of a saved segment, and for the registration of its show.
const COPY_TIMEOUT_MS: u64 = 30_000;
/// The time until a saved segment is spread.
const SPREAD_TIMEOUT_MS: u64 = 120_000;
/// Most plain copies.
const MAX_COPY_COUNT: usize = 12;
/// A publisher may delete a segment of this age.
const RETENTION_MS: u64 = 7_200_000;

pub fn check_duties(log: &ChannelLog, verdict: &mut Verdict) {
    for (run_index, run) in log.iter_runs().filter(|(_, run)| run.role != Role::Thief) {
        let end_ms = get_end_ms(log, run);
        let segments = log.segments.iter().filter(|segment| {
            // A backup may have only the start of what an earlier run saved.
            let has_saved_parts = |last: &Position| {
                last.sequence == segment.sequence
                    && segment.save.is_some_and(|save| save.last <= *last)
            };
            let is_spooled = run.initial_positions.iter().any(has_saved_parts)
                && log.get_run(segment.run_index).role == run.role;
            (segment.run_index == run_index || is_spooled)
                && segment.is_saved_by(end_ms)
                && end_ms < segment.get_signed_ms() + RETENTION_MS
                // Relays refuse a revoked key's uploads, and a fork stops the publisher.
                && log.is_trusted(segment, &(end_ms..=end_ms))
        });
        let mut classes = BTreeSet::new();
        for segment in segments {
            if let Some((class, problem)) = find_breach(log, run, segment, verdict)
                && classes.insert(class)
            {
                let relays = Vec::from_iter(list_ackers(segment, end_ms));
                let (host, sequence) = (run.machine.host, segment.sequence);
                let description = format!(
                    "{host}: {problem} the saved sequence {sequence}, whose ackers are {relays:?}"
                );
                verdict.add_violation(class, None, description);
            }
        }
    }
}

/// Returns whether `segment` has the receipts that outlast a colluding fifth of the relays and two crashes.
pub fn is_spread_by(log: &ChannelLog, segment: &Segment, time_ms: u64) -> bool {
    let has_shards = segment
        .sharded_ms
        .is_some_and(|sharded_ms| sharded_ms <= time_ms);
    has_shards && has_copies(log, segment, time_ms)
        || list_ackers(segment, time_ms).len() >= compute_copy_count(log, segment, time_ms)
}

fn find_breach(
    log: &ChannelLog,
    run: &Run,
    segment: &Segment,
    verdict: &mut Verdict,
) -> Option<(Class, &'static str)> {
    let end_ms = get_end_ms(log, run);
    if !is_spread_by(log, segment, end_ms) {
        verdict.add_coverage("unspread segments at a run's end", 1);
        let was_written = segment.get_signed_ms() + SPOOL_DELAY_MS <= end_ms;
        if was_written && !run.final_sequences.contains(&segment.sequence) {
            return Some((Class::EarlyDeletion, "deletes the unspread file of"));
        }
        if matches!(run.get_result(), Some((_, Ok(())))) {
            return Some((Class::UnspreadExit, "exits 0 without having spread"));
        }
    }
    let copy_deadline_ms = find_deadline_ms(log, run, segment, COPY_TIMEOUT_MS)?;
    verdict.add_coverage("deadlines for copies", 1);
    let spread_deadline_ms = find_deadline_ms(log, run, segment, SPREAD_TIMEOUT_MS);
    if !has_copies(log, segment, copy_deadline_ms) {
        Some((Class::LateCopies, "does not make the plain copies of"))
    } else if spread_deadline_ms.is_some_and(|time_ms| !is_spread_by(log, segment, time_ms)) {
        Some((Class::LateCopies, "does not spread"))
    } else {
        let relays = &log.history.relays;
        let times = copy_deadline_ms - COPY_TIMEOUT_MS..=copy_deadline_ms;
        let relay_count = relays
            .iter_states(&times)
            .map(|state| state.relay_count)
            .max()?;
        let unhelpful_count = relay_count - list_helpful_relays(log, run, &times).len();
        (2 * unhelpful_count < REGISTRAR_COUNT.min(relay_count)
            && !log.is_show_registered_by(segment.show, copy_deadline_ms))
        .then_some((Class::LateRegistration, "does not register the show of"))
    }
}

/// Returns the end of the first `duration_ms` in which the run is undisturbed, and has enough honest relays in reach.
/// That period starts at the save of `segment`, at the start of the run, or at the recovery of the network.
fn find_deadline_ms(
    log: &ChannelLog,
    run: &Run,
    segment: &Segment,
    duration_ms: u64,
) -> Option<u64> {
    let history = log.history;
    let first_ms = segment.save?.time_ms.max(run.machine.started_ms);
    let has_delayed_uploads = (history.scenario.steps.iter())
        .any(|(_, action)| matches!(action, Action::DelayUploads { .. }));
    let starts = [
        Some(first_ms).filter(|_| !has_delayed_uploads),
        history.recovered_ms.map(|time_ms| time_ms.max(first_ms)),
    ];
    let periods = starts.into_iter().flatten();
    let mut periods = periods.map(|start_ms| start_ms..=start_ms + duration_ms);
    let period = periods.find(|times| {
        let helpful = list_helpful_relays(log, run, times);
        let domain_count = history.scenario.network.domain_count;
        let domains = BTreeSet::from_iter(helpful.iter().map(|index| index % domain_count));
        *times.end() <= get_end_ms(log, run)
            && !run.machine.has_outage(times)
            && history.relays.iter_partitions(times).next().is_none()
            && helpful.len() >= compute_copy_count(log, segment, *times.end())
            && domains.len() >= SAVED_DOMAIN_COUNT
    })?;
    Some(*period.end())
}

fn list_helpful_relays(log: &ChannelLog, run: &Run, times: &RangeInclusive<u64>) -> Vec<usize> {
    let relays = &log.history.relays;
    let relay_count = relays
        .iter_states(times)
        .next()
        .map_or(0, |state| state.relay_count);
    (0..relay_count)
        .filter(|&index| relays.is_helpful(index, run.machine.side, times))
        .collect()
}

fn has_copies(log: &ChannelLog, segment: &Segment, time_ms: u64) -> bool {
    list_ackers(segment, time_ms).len() >= compute_copy_count(log, segment, time_ms).min(HOME_COUNT)
}

/// Returns the plain copies that replace shards in the smallest roster that the publisher can have seen by `time_ms`.
fn compute_copy_count(log: &ChannelLog, segment: &Segment, time_ms: u64) -> usize {
    let (history, relays) = (log.history, &log.history.relays);
    let start_ms = log.get_run(segment.run_index).machine.started_ms;
    // A short lease lapses while its relay is impaired or beyond a partition.
    let times = start_ms.saturating_sub(COPY_TIMEOUT_MS)..=time_ms;
    let states = relays.iter_states(&times);
    let counts = states.map(|state| match history.scenario.lease_seconds {
        None => state.relay_count,
        Some(_) => {
            let other_count = (state.partition.as_ref()).map_or(0, |cut| cut.other_relays.len());
            let side_count = match other_count {
                0 => state.relay_count,
                _ => other_count.min(state.relay_count - other_count),
            };
            side_count.saturating_sub(state.impaired.len())
        }
    });
    (counts.min().unwrap_or(0) / 5 + SAVED_DOMAIN_COUNT).min(MAX_COPY_COUNT)
}

fn list_ackers(segment: &Segment, time_ms: u64) -> BTreeSet<usize> {
    let receipts = segment
        .receipts
        .iter()
        .filter(|receipt| receipt.0 <= time_ms);
    receipts.map(|&(_, relay, _)| relay).collect()
}

/// Returns when the run stopped or was killed.
fn get_end_ms(log: &ChannelLog, run: &Run) -> u64 {
    let killed_ms = (run.ending)
        .filter(|(_, ending)| *ending != Ending::Finish)
        .map(|(time_ms, _)| time_ms);
    (run.get_result().map(|(time_ms, _)| time_ms))
        .or(killed_ms)
        .unwrap_or(log.history.stopped_ms)
}
