//! Judges `gust status`.

use std::ops::RangeInclusive;

use gust_log::Part;
use gust_viewer::{ChannelState, ChannelStatus, StallReason};

use super::log::{ChannelLog, Segment};
use super::read::ReadCheck;
use crate::finding::{Class, Limit, Metric};
use crate::scenario::{Phase, ReadKind, Role, Side};

/// A live channel's newest media is at most this old.
const MAX_LAG_MS: u64 = 5_000;
/// A publisher is plainly live while one of any four consecutive segments is saved within 3 s of its start.
const SAVE_WINDOW_SEGMENTS: usize = 4;
const PROMPT_SAVE_MS: u64 = 3_000;

pub fn check_status(check: &mut ReadCheck, result: &Result<ChannelStatus, String>) {
    if check.read.phase == Phase::Measured {
        check.verdict.samples.push((Metric::Status, result.is_ok()));
    }
    let (log, times) = (check.log, check.get_times());
    let status = match result {
        Ok(status) => status,
        Err(error) if check.must_succeed() => {
            return check.report(Class::StatusFailsAfterRecovery, None, error);
        }
        Err(_) => return,
    };
    if let Some(head) = status
        .head
        .as_ref()
        .filter(|head| log.find_segment(head.hash()).is_none())
    {
        check.report(
            Class::WrongBytes,
            None,
            format!("nobody signed its head {}", head.position),
        );
    }
    let recent_times = times.start() - MAX_LAG_MS..=*times.end();
    let mut parts = log.segments.iter().flat_map(|segment| &segment.parts);
    match status.state {
        ChannelState::Live if !parts.any(|(time_ms, _)| recent_times.contains(time_ms)) => check
            .report(
                Class::FalseLive,
                None,
                "says live, but no part is under 5 s old",
            ),
        ChannelState::Live => check.verdict.add_coverage("live statuses", 1),
        ChannelState::Compromised if !log.has_fork() => check.report(
            Class::FalseCompromise,
            None,
            "says compromised without a fork",
        ),
        ChannelState::Compromised => check.verdict.add_coverage("compromised statuses", 1),
        ChannelState::Offline => check_offline(check, status),
    }
}

fn check_offline(check: &mut ReadCheck, status: &ChannelStatus) {
    let (log, times, relays) = (check.log, check.get_times(), &check.log.history.relays);
    check.verdict.add_coverage("offline statuses", 1);
    // One relay speaks only for itself.
    let is_pinned = check.read.kind == ReadKind::PinnedStatus;
    if is_pinned && relays.iter_partitions(&(0..=*times.end())).next().is_some() {
        return;
    }
    let limit = check.find_hiding_limit(*times.start());
    if let Some(run_index) = find_live_run(log, &times) {
        let side = log.get_run(run_index).machine.side;
        let is_in_minority = relays
            .iter_states(&(times.start() - MAX_LAG_MS..=*times.end()))
            .any(|state| {
                let other_count = state
                    .partition
                    .as_ref()
                    .map(|partition| partition.other_relays.len());
                let count = other_count.map(|count| {
                    if side == Side::Other {
                        count
                    } else {
                        state.relay_count - count
                    }
                });
                side != check.read.machine.side
                    && count.is_some_and(|count| 2 * count <= state.relay_count)
            });
        let limit = limit.or(is_in_minority.then_some(Limit::PublisherInMinority));
        return check.report(
            Class::FalseOffline,
            limit,
            format!(
                "says offline ({:?}) while its publisher signs and saves",
                status.reason
            ),
        );
    }
    let Some(start) = log
        .find_newest_show(*times.start())
        .filter(|start| log.is_trusted(start, &times) && !log.is_lost(start))
    else {
        return;
    };
    let head_sequence = status.head.as_ref().map(|head| head.position.sequence);
    let is_false = match status.reason {
        Some(StallReason::NotLiveYet) => true,
        Some(StallReason::Ended) => head_sequence.is_some_and(|sequence| sequence < start.sequence),
        Some(StallReason::Revoked) => log.history.revocations.is_empty(),
        _ => false,
    };
    if is_false {
        check.report(
            Class::FalseOfflineReason,
            limit,
            format!(
                "says {:?} at head {head_sequence:?}, but a show from sequence {} is saved",
                status.reason, start.sequence
            ),
        );
    }
}

/// Returns the streamer's registered run that signs throughout `times`, and saves promptly without a long interruption.
fn find_live_run(log: &ChannelLog, times: &RangeInclusive<u64>) -> Option<usize> {
    let seconds = (times.start() - MAX_LAG_MS) / 1000..=times.end() / 1000 + 1;
    let is_live = |segment: &&Segment| {
        let is_fresh = |(time_ms, part): &(u64, &Part)| {
            time_ms.abs_diff(part.header.capture_time_ms) < 1000 && !part.header.flags.is_end
        };
        seconds.contains(&segment.sequence)
            && segment.parts.iter().all(is_fresh)
            && !log.may_be_revoked(segment, *times.end())
    };
    let (run_index, _) = log.iter_runs().find(|&(index, run)| {
        let own = log
            .segments
            .iter()
            .filter(|segment| segment.run_index == index);
        let segments = Vec::from_iter(own.filter(is_live));
        let has_prompt_save = |window: &[&Segment]| {
            (window.iter())
                .any(|segment| segment.is_saved_by(segment.sequence * 1000 + PROMPT_SAVE_MS))
        };
        run.role != Role::Thief
            && log.is_findable_by(index, *times.start())
            && !run
                .machine
                .has_outage(&(times.start() - MAX_LAG_MS..=*times.end()))
            && segments.len() == seconds.clone().count()
            && segments.windows(SAVE_WINDOW_SEGMENTS).all(has_prompt_save)
    })?;
    (!log.has_fork()).then_some(run_index)
}
