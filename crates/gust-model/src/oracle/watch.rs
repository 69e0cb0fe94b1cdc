//! Judges `gust watch` into a file or a pipe.

use std::collections::BTreeSet;

use gust_log::{Hash, Position, SignedHeader};
use gust_testnet::{WatchOutcome, create_channel};
use gust_viewer::{Gap, GapReason, StartAt, ViewerEvent, ViewerState};

use super::log::{SPREAD_MS, Segment};
use super::read::{ReadCheck, UNCONFIRMED_EXIT_CODE};
use crate::execute::RAID_TARGET_INDEX;
use crate::finding::{Class, Limit};
use crate::history::Request;
use crate::scenario::{ReadKind, Role};

/// A live viewer owes its user the segments that are signed this long after its start.
const JOIN_MS: u64 = 1_000;
/// A viewer that has waited this long may give up on video that is still pending.
pub const PENDING_TIMEOUT_MS: u64 = 300_000;
/// A viewer must end this long after the network has recovered and its show has ended.
const EXIT_TIMEOUT_MS: u64 = 40_000;

/// What a viewer has released before it leaves the channel.
#[derive(Default)]
struct Output {
    hashes: BTreeSet<Hash>,
    gaps: Vec<(u64, Gap)>,
    seen_runs: Vec<usize>,
    last_header: Option<SignedHeader>,
    /// The lowest position that is neither played nor in a gap, unless a flush has made it unknown.
    next_position: Option<Position>,
    /// The highest position that is either.
    last_position: Option<Position>,
    has_raid: bool,
    /// It has told its user that the output may be incomplete.
    is_unconfirmed: bool,
    /// It has exited 0.
    is_confirmed: bool,
}

pub fn check_watch(check: &mut ReadCheck, outcome: &WatchOutcome) {
    let mut output = Output {
        is_unconfirmed: outcome.exit_code == Some(UNCONFIRMED_EXIT_CODE),
        is_confirmed: outcome.exit_code == Some(0),
        ..Output::default()
    };
    for (now, event) in &outcome.events {
        check_event(check, &mut output, now.unix_ms, event);
    }
    check
        .verdict
        .add_coverage("viewers that exit 0", outcome.exit_code == Some(0));
    check
        .verdict
        .add_coverage("viewers that follow a raid", output.has_raid);
    check
        .verdict
        .add_coverage("viewers that exit 4", output.is_unconfirmed);
    check.verdict.add_coverage("gaps", output.gaps.len());
    check_confirmation(check, &output, outcome);
    for segment in list_owed_segments(check) {
        check_segment(check, &output, segment);
    }
    let owes_end = output.is_confirmed || output.is_unconfirmed && check.must_succeed();
    if owes_end && check.read.kind == ReadKind::Rewind {
        check_rewind_end(check, &output);
    }
    if outcome.exit_code != Some(0) && !output.is_unconfirmed && !output.has_raid {
        check_missing_end(check, outcome);
    }
}

fn check_event(check: &mut ReadCheck, output: &mut Output, time_ms: u64, event: &ViewerEvent) {
    match event {
        ViewerEvent::Play(play) => {
            let (part, header) = (play.part.to_part(), &play.part.header);
            let segment = check.check_part(&part, time_ms);
            output
                .seen_runs
                .extend(segment.map(|segment| segment.run_index));
            output.seen_runs.dedup();
            check_position(check, output, header.position, header.is_broadcast_start());
            let previous = output.last_header.replace(part.header.clone());
            if let Some(previous) = previous.filter(|previous| {
                previous.next_position() == header.position
                    && Some(previous.position) == output.last_position
            }) && !header.is_broadcast_start()
                && header.previous != Some(previous.link())
                && !check.log.is_vouched_junction(&previous, header, time_ms)
            {
                check.report(
                    Class::BrokenChain,
                    None,
                    format!(
                        "part {} does not link to the one before it",
                        header.position
                    ),
                );
            }
            output.hashes.insert(header.hash());
            (output.last_position, output.next_position) =
                (Some(header.position), Some(header.next_position()));
        }
        ViewerEvent::Gap(gap) => {
            check_position(check, output, gap.first, false);
            output.gaps.push((time_ms, *gap));
            output.last_position = Some(gap.last);
            output.next_position = Some(match gap.last.part {
                Gap::END_OF_SEGMENT => Position::new(gap.last.sequence + 1, 0),
                part => Position::new(gap.last.sequence, part + 1),
            });
        }
        ViewerEvent::Flush => (output.next_position, output.last_position) = (None, None),
        ViewerEvent::State(ViewerState::Ended) => {
            let before_revoked = find_sequence_before_revoked_shows(output);
            let is_end = |segment: &Segment| {
                segment.parts.iter().any(|(_, part)| {
                    let position = part.header.position;
                    part.header.flags.is_end
                        && (before_revoked == Some(position.sequence)
                            || output
                                .last_position
                                .is_none_or(|last| last.sequence == position.sequence))
                })
            };
            if !check.log.segments.iter().any(is_end) {
                check.report(
                    Class::FalseEnd,
                    None,
                    format!(
                        "ends after {:?}, where no broadcast does",
                        output.last_position
                    ),
                );
            }
        }
        ViewerEvent::State(ViewerState::Compromised) if !check.log.has_fork() => check.report(
            Class::FalseCompromise,
            None,
            "says compromised without a fork",
        ),
        ViewerEvent::Raid { target } => {
            output.has_raid = true;
            if *target != create_channel(RAID_TARGET_INDEX).1
                || check.log.history.raid_sequences.is_empty()
            {
                check.report(Class::FalseRaid, None, "follows a raid that nobody signed");
            }
        }
        _ => {}
    }
}

/// Returns the last sequence before a final `revoked` gap that starts a segment, and before the pause that leads to it.
/// A rewind names the revoked shows that follow its signed end.
fn find_sequence_before_revoked_shows(output: &Output) -> Option<u64> {
    let mut gaps = output.gaps.iter().rev().map(|(_, gap)| gap);
    let revoked = gaps.next().filter(|gap| {
        gap.reason == GapReason::Revoked
            && gap.first.part == 0
            && Some(gap.last) == output.last_position
    })?;
    let pause = gaps.next().filter(|gap| {
        gap.reason == GapReason::Restart && gap.last.sequence + 1 == revoked.first.sequence
    });
    pause.unwrap_or(revoked).first.sequence.checked_sub(1)
}

/// Plays and gaps cover consecutive positions. Only a new broadcast may start later.
fn check_position(
    check: &mut ReadCheck,
    output: &Output,
    position: Position,
    is_broadcast_start: bool,
) {
    match output.next_position {
        Some(next) if position < next => check.report(
            Class::WrongOrder,
            None,
            format!("returns from {next} to {position}"),
        ),
        Some(next) if position > next && !is_broadcast_start => check.report(
            Class::UndeclaredSkip,
            None,
            format!("skips from {next} to {position} without a gap"),
        ),
        _ => {}
    }
}

/// Returns the trusted segments from the viewer's start on that were ever saved.
fn list_owed_segments<'a>(check: &ReadCheck<'a>) -> Vec<&'a Segment<'a>> {
    let (log, times) = (check.log, check.get_times());
    let segments = log
        .segments
        .iter()
        .filter(|segment| match check.read.request {
            Request::Watch(StartAt::Sequence(sequence)) => segment.sequence >= sequence,
            _ => segment.sequence * 1000 >= times.start() + JOIN_MS,
        });
    segments
        .filter(|segment| {
            segment.save.is_some() && log.is_trusted(segment, &times) && !log.is_lost(segment)
        })
        .collect()
}

/// A segment that the viewer has passed is played, or is in a gap that is true.
fn check_segment(check: &mut ReadCheck, output: &Output, segment: &Segment) {
    let (log, sequence, is_pipe) = (
        check.log,
        segment.sequence,
        check.read.kind == ReadKind::Pipe,
    );
    // A file gets everything up to the raid's notice.
    let raid_sequence = log
        .history
        .raid_sequences
        .first()
        .filter(|_| output.has_raid && !is_pipe);
    let is_passed = |position: Position| {
        Some(position) <= output.last_position || Some(&sequence) < raid_sequence
    };
    let mut missed = segment
        .iter_saved_parts()
        .filter(|part| !output.hashes.contains(&part.header.hash()));
    let Some(position) = missed
        .next()
        .map(|part| part.header.position)
        .filter(|&position| is_passed(position))
    else {
        return check
            .verdict
            .add_coverage("saved segments owed by a viewer", 1);
    };
    let Some(&(gap_ms, gap)) = output
        .gaps
        .iter()
        .find(|(_, gap)| (gap.first..=gap.last).contains(&position))
    else {
        // A pipe starts wherever the live edge is when it first connects, and so may an unconfirmed file during a fault.
        let is_before_start = (is_pipe || output.is_unconfirmed && !check.must_succeed())
            && !log.segments.iter().any(|other| {
                other.sequence <= sequence
                    && output.hashes.contains(&other.parts[0].1.header.hash())
            });
        if !is_before_start {
            let limit = find_limit(check, output, segment, check.read.ended_ms);
            check.report(
                Class::ViewerOmitsSavedVideo,
                limit,
                format!("passes the saved part {position} without a gap"),
            );
        }
        return;
    };
    let has_fork = log.has_fork();
    let is_saved = segment.is_saved_by(gap_ms);
    let class = match gap.reason {
        GapReason::Late | GapReason::Unavailable | GapReason::Unknown if is_pipe => return,
        GapReason::Revoked if is_pipe && log.may_be_revoked(segment, gap_ms) => return,
        GapReason::BrokenLink if has_fork => return,
        _ if !is_saved && is_pipe => return,
        _ if !is_saved && gap_ms >= segment.get_signed_ms() + PENDING_TIMEOUT_MS => return,
        _ if !is_saved => Class::ViewerSkipsPendingVideo,
        GapReason::Unavailable | GapReason::Unknown if is_available(check, segment, gap_ms) => {
            Class::ViewerSkipsAvailableVideo
        }
        GapReason::Unavailable | GapReason::Unknown => return,
        GapReason::Late
        | GapReason::Revoked
        | GapReason::Restart
        | GapReason::BrokenLink
        | GapReason::Abandoned
        | GapReason::Expired => Class::ViewerDeniesSavedVideo,
    };
    let is_obtainable = is_saved && is_available(check, segment, gap_ms);
    let is_excused = !is_obtainable && is_reported_takeover(check, output, segment, gap);
    let limit = (find_limit(check, output, segment, gap_ms))
        .or(is_excused.then_some(Limit::KilledPublisherReturns));
    check.report(
        class,
        limit,
        format!(
            "has the gap {} to {} ({:?}) over the saved part {position}",
            gap.first, gap.last, gap.reason
        ),
    );
}

/// Returns whether `gap` leads to an encoder that took over from the one that saves `segment`, and the viewer does not
/// claim a complete output. It cannot know whether that one was killed or only cut off.
fn is_reported_takeover(check: &ReadCheck, output: &Output, segment: &Segment, gap: Gap) -> bool {
    let is_successor = |next: &&Segment| {
        next.sequence == gap.last.sequence + 1
            && output.hashes.contains(&next.parts[0].1.header.hash())
    };
    let successor = check.log.segments.iter().find(is_successor);
    // A file waits only for a backlog that has a later whole segment.
    let is_last_segment =
        gap.reason == GapReason::Unavailable && gap.first.sequence == gap.last.sequence;
    (is_last_segment || matches!(gap.reason, GapReason::Restart | GapReason::Unknown))
        && !output.is_confirmed
        && successor.is_some_and(|next| {
            check.log.get_run(next.run_index).role != check.log.get_run(segment.run_index).role
        })
}

fn find_limit(
    check: &ReadCheck,
    output: &Output,
    segment: &Segment,
    time_ms: u64,
) -> Option<Limit> {
    let saver = check.log.get_run(segment.save?.run_index);
    match saver.machine.started_ms > time_ms {
        true => Some(Limit::KilledPublisherReturns),
        false => check.find_omission_limit(segment, &output.seen_runs, time_ms),
    }
}

/// Returns whether the viewer could use an honest relay that had acknowledged `segment`, for 10 s before `time_ms`.
fn is_available(check: &ReadCheck, segment: &Segment, time_ms: u64) -> bool {
    let (relays, machine) = (&check.log.history.relays, &check.read.machine);
    let times = time_ms - SPREAD_MS..=time_ms;
    !machine.has_outage(&times)
        && segment.receipts.iter().any(|&(receipt_ms, relay, _)| {
            receipt_ms <= time_ms
                && relays.is_helpful(relay, machine.side, &times)
                && !relays.has_lost_disk(relay, &(segment.get_signed_ms()..=time_ms))
        })
}

/// Exit code 0 needs a reason for every gap. Exit code 4 needs a fault, or a run that did not finish.
fn check_confirmation(check: &mut ReadCheck, output: &Output, outcome: &WatchOutcome) {
    let is_unknown = |(_, gap): &(u64, Gap)| gap.reason == GapReason::Unknown;
    if outcome.exit_code == Some(0) && output.gaps.iter().any(is_unknown) {
        check.report(Class::FalseEnd, None, "exits 0 after an unknown gap");
    }
    let mut results = check.log.iter_runs().map(|(_, run)| run.get_result());
    if output.is_unconfirmed
        && check.must_succeed()
        && results.all(|result| result.is_some_and(|(_, result)| result.is_ok()))
    {
        let description = "exits 4, though every run has finished";
        check.report(Class::ViewerFailsAfterRecovery, None, description);
    }
}

/// A rewind ends only after the newest show that was registered at its start.
fn check_rewind_end(check: &mut ReadCheck, output: &Output) {
    let (log, started_ms) = (check.log, check.read.machine.started_ms);
    if let Some(start) = log.find_newest_show(started_ms)
        && output
            .last_position
            .is_some_and(|last| last.sequence < start.sequence)
        && log.is_trusted(start, &check.get_times())
        && !log.is_lost(start)
    {
        let limit = check.find_hiding_limit(check.read.ended_ms);
        check.report(
            Class::RewindEndsEarly,
            limit,
            format!("ends before the show from sequence {}", start.sequence),
        );
    }
}

/// On a recovered network, a viewer reaches the end of the last show.
fn check_missing_end(check: &mut ReadCheck, outcome: &WatchOutcome) -> Option<()> {
    let (log, history) = (check.log, check.log.history);
    let last = log.segments.iter().max_by_key(|segment| segment.sequence)?;
    let run = log.get_run(last.run_index);
    let (stopped_ms, result) = run.get_result()?;
    let due_ms = stopped_ms
        .max(history.recovered_ms?)
        .max(check.read.machine.started_ms)
        + EXIT_TIMEOUT_MS;
    let has_failed_early = outcome.exit_code.is_some() && !check.must_succeed();
    let is_owed = list_owed_segments(check)
        .iter()
        .any(|segment| segment.sequence == last.sequence);
    let is_intact = !log.has_fork() && !log.segments.iter().any(|segment| log.is_lost(segment));
    if result.is_ok()
        && run.role != Role::Thief
        && is_owed
        && is_intact
        && !has_failed_early
        && due_ms <= history.stopped_ms
    {
        let stall = outcome
            .events
            .iter()
            .rev()
            .find_map(|(_, event)| match event {
                ViewerEvent::Stall(reason) => Some(*reason),
                _ => None,
            });
        let limit =
            (!check.has_honest_contact(history.stopped_ms)).then_some(Limit::NoHonestContact);
        check.report(
            Class::ViewerFailsAfterRecovery,
            limit,
            format!(
                "has exit code {:?} and stall {stall:?}, though the last show has ended",
                outcome.exit_code
            ),
        );
    }
    Some(())
}
