//! Judges `gust fetch`.

use std::collections::BTreeSet;

use gust_log::{BroadcastId, Part};
use gust_testnet::FetchOutcome;
use gust_viewer::fetch::{MissingRange, MissingReason};

use super::log::Segment;
use super::read::{ReadCheck, UNCONFIRMED_EXIT_CODE};
use crate::finding::{Class, Limit, Metric};
use crate::history::Request;
use crate::scenario::{Phase, Role};

pub fn check_fetch(check: &mut ReadCheck, outcome: &FetchOutcome) {
    let parts = outcome.list_parts();
    let has_output = [0, UNCONFIRMED_EXIT_CODE].contains(&outcome.exit_code);
    check
        .verdict
        .add_coverage("fetches with an output", has_output);
    let seen_runs = check_parts(check, &parts);
    if has_output {
        check_omissions(check, outcome, &parts, &seen_runs);
    }
    if outcome.exit_code == 0 && check.read.request == Request::NewestShow {
        check_newest_show(check, outcome, &parts);
    }
    if outcome.exit_code == 3 && !check.log.has_fork() && check.log.history.revocations.is_empty() {
        check.report(
            Class::FalseCompromise,
            None,
            "exits 3 without a fork or a revocation",
        );
    }
    check_success(check, outcome, &parts);
}

/// Returns the runs that signed `parts`.
fn check_parts(check: &mut ReadCheck, parts: &[Part]) -> Vec<usize> {
    let started_ms = check.read.machine.started_ms;
    let segments = parts
        .iter()
        .filter_map(|part| check.check_part(part, started_ms));
    let seen_runs = BTreeSet::from_iter(segments.map(|segment| segment.run_index));
    for (index, part) in parts.iter().enumerate() {
        let (header, position) = (&part.header, part.header.position);
        let previous = index.checked_sub(1).map(|index| &parts[index].header);
        let is_outside = matches!(&check.read.request, Request::Range(range) if !range.contains(&position.sequence));
        if is_outside || previous.is_some_and(|previous| previous.position >= position) {
            check.report(
                Class::WrongOrder,
                None,
                format!("has part {position} out of order or range"),
            );
        }
        let is_adjacent = previous.is_some_and(|previous| {
            previous.next_position() == position && previous.broadcast == header.broadcast
        });
        if (is_adjacent || position.part > 0)
            && header.previous != previous.map(|previous| previous.link())
            && !previous.is_some_and(|previous| {
                check
                    .log
                    .is_vouched_junction(previous, header, check.read.ended_ms)
            })
        {
            check.report(
                Class::BrokenChain,
                None,
                format!("part {position} does not link to the one before it"),
            );
        }
    }
    seen_runs.into_iter().collect()
}

/// Returns the trusted segments that the read asks for, and that were saved before it started.
fn list_owed_segments<'a>(
    check: &ReadCheck<'a>,
    default_show: Option<BroadcastId>,
) -> Vec<&'a Segment<'a>> {
    let (log, times) = (check.log, check.get_times());
    let segments = log
        .segments
        .iter()
        .filter(|segment| match &check.read.request {
            Request::Show(_, id) => segment.show == *id,
            Request::Range(sequences) => sequences.contains(&segment.sequence),
            _ => default_show == Some(segment.show),
        });
    segments
        .filter(|segment| segment.is_saved_by(*times.start()) && log.is_trusted(segment, &times))
        .collect()
}

fn has_segment(parts: &[Part], segment: &Segment) -> bool {
    segment.iter_saved_parts().all(|saved| {
        parts
            .iter()
            .any(|part| part.header.hash() == saved.header.hash())
    })
}

fn find_omission(outcome: &FetchOutcome, sequence: u64) -> Option<&MissingRange> {
    (outcome.omissions.iter())
        .find(|range| (range.first_sequence..=range.last_sequence).contains(&sequence))
}

/// Each saved segment is in the output, or is named for a true reason.
fn check_omissions(
    check: &mut ReadCheck,
    outcome: &FetchOutcome,
    parts: &[Part],
    seen_runs: &[usize],
) {
    let last_show = parts
        .last()
        .and_then(|part| check.log.find_signed(part))
        .map(|segment| segment.show);
    let [first, last] = [parts.first(), parts.last()]
        .map(|part| part.map_or(0, |part| part.header.position.sequence));
    for segment in list_owed_segments(check, last_show) {
        check
            .verdict
            .add_coverage("saved segments owed by a fetch", 1);
        if has_segment(parts, segment) || check.log.is_lost(segment) {
            continue;
        }
        let sequence = segment.sequence;
        // A restored backup signs an earlier end of the segment, whose rest only colluders have acknowledged.
        let colluders = &check.log.history.relays.colluders;
        let is_rest_lost = parts
            .iter()
            .any(|part| part.header.position.sequence == sequence)
            && (segment.receipts.iter()).all(|(_, relay, last)| {
                colluders.contains(relay) || segment.save.is_some_and(|save| *last < save.last)
            });
        let limit = (is_rest_lost.then_some(Limit::UnprotectedLoss)).or_else(|| {
            check.find_omission_limit(segment, seen_runs, check.read.machine.started_ms)
        });
        // That is a `RevokedVideo` of its own.
        let has_stolen_rival = (parts.iter())
            .filter(|part| part.header.position.sequence == sequence)
            .filter_map(|part| check.log.find_signed(part))
            .any(|rival| check.log.get_run(rival.run_index).role == Role::Thief);
        match find_omission(outcome, sequence) {
            Some(range) if is_denial(range.reason, outcome.exit_code) => check.report(
                Class::FetchDeniesSavedVideo,
                limit,
                format!("says that {range}, but {sequence} is saved"),
            ),
            Some(_) => {}
            None if outcome.exit_code == UNCONFIRMED_EXIT_CODE
                && (!(first..=last).contains(&sequence) || has_stolen_rival) => {}
            None => check.report(
                Class::FetchOmitsSavedVideo,
                limit,
                format!("lacks the saved sequence {sequence}, and does not name it"),
            ),
        }
    }
}

/// Returns whether `reason` is false for a saved, trusted segment. One that admits uncertainty needs exit code 4.
fn is_denial(reason: MissingReason, exit_code: i32) -> bool {
    !reason.is_uncertain() || exit_code != UNCONFIRMED_EXIT_CODE
}

/// The output reaches the newest registered show, or names it as revoked.
fn check_newest_show(check: &mut ReadCheck, outcome: &FetchOutcome, parts: &[Part]) {
    let (log, started_ms) = (check.log, check.read.machine.started_ms);
    let Some(start) = log.find_newest_show(started_ms) else {
        return;
    };
    let is_disputed = log.iter_rivals(start.run_index).next().is_some()
        && !log.is_trusted(start, &check.get_times());
    let is_named = find_omission(outcome, start.sequence)
        .is_some_and(|range| range.reason == MissingReason::Revoked)
        && !log.is_trusted(start, &check.get_times());
    let is_reached = parts
        .last()
        .is_some_and(|part| part.header.position.sequence >= start.sequence);
    check.verdict.add_coverage(
        "default fetches among several shows",
        log.segments[0].run_index != start.run_index,
    );
    if !(is_reached || is_named || is_disputed || log.is_lost(start)) {
        let limit = check.find_hiding_limit(started_ms);
        check.report(
            Class::FetchReturnsOldShow,
            limit,
            format!("exits 0 without the show from sequence {}", start.sequence),
        );
    }
}

/// A recovered or measured network delivers every saved segment.
fn check_success(check: &mut ReadCheck, outcome: &FetchOutcome, parts: &[Part]) {
    let (log, read) = (check.log, check.read);
    let newest_show = log
        .find_newest_show(read.machine.started_ms)
        .map(|segment| segment.show);
    let owed = list_owed_segments(check, newest_show);
    let Some(last) = owed.last() else {
        return;
    };
    let is_closed = log.is_closed_by(last.run_index, read.machine.started_ms);
    let is_range = matches!(read.request, Request::Range(_));
    let is_success = owed.iter().all(|segment| has_segment(parts, segment))
        && (outcome.exit_code == 0
            || outcome.exit_code == UNCONFIRMED_EXIT_CODE && (is_range || !is_closed));
    if read.phase == Phase::Measured {
        let metric = match (is_closed, read.request == Request::NewestShow) {
            (true, true) => Metric::ClosedDefaultFetch,
            (true, false) => Metric::ClosedShowFetch,
            (false, true) => Metric::OpenDefaultFetch,
            (false, false) => Metric::OpenShowFetch,
        };
        check.verdict.samples.push((metric, is_success));
    }
    // A thief's or an unregistered show may be the newest, and an output without it has its own checks.
    let has_later_run = log.segments.iter().any(|segment| {
        Some(segment.show) != newest_show
            && segment.sequence > owed[0].sequence
            && (log.get_run(segment.run_index).role == Role::Thief || outcome.exit_code != 1)
    });
    if check.must_succeed() && !(read.request == Request::NewestShow && has_later_run) {
        check.verdict.add_coverage("fetches that must succeed", 1);
        if !is_success && outcome.exit_code != 0 {
            let message = outcome
                .messages
                .last()
                .and_then(|message| message.lines().next());
            check.report(
                Class::FetchFailsAfterRecovery,
                None,
                format!(
                    "exits {}: {}",
                    outcome.exit_code,
                    message.unwrap_or_default()
                ),
            );
        }
    }
}
