//! Judges `gust status`.

use std::ops::RangeInclusive;

use gust_log::Part;
use gust_viewer::{ChannelState, ChannelStatus, StallReason, StatusDoubt};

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
    let (log, times) = (check.log, check.get_times());
    let error = match result {
        Ok(status) => (status.confirmation.err())
            .filter(|&doubt| !is_doubt_expected(check, doubt))
            .map(|doubt| format!("exits 4 ({:?}): {doubt}", status.reason)),
        Err(error) => Some(error.clone()),
    };
    if check.read.phase == Phase::Measured {
        check
            .verdict
            .samples
            .push((Metric::Status, error.is_none()));
    }
    if let Some(error) = error.filter(|_| check.must_succeed()) {
        check.report(Class::StatusFailsAfterRecovery, None, error);
    }
    let Ok(status) = result else {
        return;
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
        ChannelState::Offline if status.confirmation.is_ok() => check_offline(check, status),
        ChannelState::Offline => {
            check.verdict.add_coverage("unconfirmed statuses", 1);
            check_pinned_reason(check, status);
        }
    }
}

/// Returns whether no honest query could do better: its one relay is no quorum, or the publisher of the newest
/// show neither streams nor has signed an end.
fn is_doubt_expected(check: &ReadCheck, doubt: StatusDoubt) -> bool {
    let (log, times) = (check.log, check.get_times());
    let is_live = find_live_run(log, &times).is_some();
    match doubt {
        StatusDoubt::NoQuorum(_) => check.read.kind == ReadKind::PinnedStatus && !is_live,
        StatusDoubt::ExportedKey(_) => false,
        StatusDoubt::OpenShow => {
            let is_newest_open = |is_revoked: &dyn Fn(&Segment) -> bool| {
                let segments = log.segments.iter().filter(|segment| !is_revoked(segment));
                (segments.max_by_key(|segment| segment.parts[0].1.header.broadcast))
                    .is_some_and(|segment| !log.is_closed_by(segment.run_index, *times.start()))
            };
            // A revocation that its command could not confirm may have reached the relays, or not.
            !is_live
                && (is_newest_open(&|segment| {
                    log.is_revoked_thief(segment.run_index, *times.start())
                }) || is_newest_open(&|segment| {
                    log.get_run(segment.run_index).role == Role::Thief
                        && log.may_be_revoked(segment, *times.end())
                }))
        }
    }
}

/// One honest relay that no partition has cut off does not deny a saved show, also without a quorum.
fn check_pinned_reason(check: &mut ReadCheck, status: &ChannelStatus) {
    let (times, relays) = (0..=check.read.ended_ms, &check.log.history.relays);
    if check.read.kind == ReadKind::PinnedStatus && relays.iter_partitions(&times).next().is_none()
    {
        check_reason(check, status);
    }
}

fn check_offline(check: &mut ReadCheck, status: &ChannelStatus) {
    let (log, times, relays) = (check.log, check.get_times(), &check.log.history.relays);
    check.verdict.add_coverage("offline statuses", 1);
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
    check_reason(check, status);
}

/// The reason must account for every saved show. One that a partition kept from being registered is an accepted limit.
fn check_reason(check: &mut ReadCheck, status: &ChannelStatus) {
    let (log, times) = (check.log, check.get_times());
    let head_sequence = status.find_head_sequence();
    for (run_index, _) in log.iter_runs().filter(|(_, run)| run.role != Role::Thief) {
        let is_start = |segment: &&Segment| {
            segment.run_index == run_index && segment.is_saved_by(*times.start())
        };
        let Some(start) = (log.segments.iter().find(is_start))
            .filter(|start| log.is_trusted(start, &times) && !log.is_lost(start))
        else {
            continue;
        };
        let is_false = match status.reason {
            Some(StallReason::NotLiveYet) => true,
            Some(StallReason::Ended) => head_sequence < Some(start.sequence),
            Some(StallReason::Revoked) => log.history.revocations.is_empty(),
            _ => false,
        };
        if is_false {
            let is_unregistered = !log.is_registered_by(run_index, *times.start())
                && log
                    .history
                    .relays
                    .iter_partitions(&(0..=*times.end()))
                    .next()
                    .is_some();
            let limit = (check.find_hiding_limit(*times.start()))
                .or(is_unregistered.then_some(Limit::UnregisteredShow));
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
            && log.is_registered_by(index, *times.start())
            && !run
                .machine
                .has_outage(&(times.start() - MAX_LAG_MS..=*times.end()))
            && segments.len() == seconds.clone().count()
            && segments.windows(SAVE_WINDOW_SEGMENTS).all(has_prompt_save)
    })?;
    (!log.has_fork()).then_some(run_index)
}
