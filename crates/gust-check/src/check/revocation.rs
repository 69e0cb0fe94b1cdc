//! P6: a revocation reaches every connected honest node in time.

use super::spread::{Holders, Node, Role, describe_delay};
use super::summary::{Counter, Summary};
use super::{Context, format_time};
use crate::channel_log::Revocation;

use crate::interval::IntervalSet;
use crate::report::Violation;
use crate::{Author, Check, CrashMode, Entry, KeySerial, Property, SECOND, SessionLog, Time};

/// A running relay has this long to make a record durable.
const PERSIST_TIME: Time = SECOND;

pub fn check_revocations(context: &Context, nodes: &[Node], summary: &mut Summary) {
    for revocation in &context.channel.revocations {
        check_revocation(context, nodes, revocation, summary);
    }
    let revocation_times = context
        .channel
        .revocations
        .iter()
        .map(|revocation| revocation.time);
    let attack_times = context.channel.attacks.iter().map(|&(time, _)| time);
    let Some(first_time) = revocation_times.chain(attack_times).min() else {
        return;
    };
    for node in nodes {
        if let Role::Viewer(session) = node.role
            && context.get_session_period(session).end > first_time
        {
            let present =
                IntervalSet::from(context.get_session_period(session)).clip(first_time..Time::MAX);
            let bound = context.convert_bound(context.setup.criteria.revocation_max_s);
            let offline = present.subtract(&node.online).trim(bound, 0);
            let is_isolated = !offline.is_empty()
                && !(context.topology.compute_possible_access(session))
                    .trim(bound, 0)
                    .intersect(&offline)
                    .is_empty();
            summary.add_count(Counter::ContestedSessions, 1);
            summary.add_count(Counter::IsolatedSessions, is_isolated.into());
        }
    }
}

/// Checks that a relay that keeps its disk restarts with its revocations and marks.
pub fn check_restarts(context: &Context, summary: &mut Summary) {
    for (&relay, knowledge) in &context.channel.relays {
        let status = context.topology.get_relay(relay);
        for &(start_time, floor, is_marked) in
            knowledge.restorations.iter().filter(|_| status.is_honest)
        {
            let is_durable = |time: Time| {
                let mut crashes = status.crashes.iter();
                time < start_time
                    && status.running.covers(time..time + PERSIST_TIME)
                    && status.disk_full.clip(time..time + PERSIST_TIME).is_empty()
                    && !crashes.any(|&(crash_time, mode)| {
                        mode == CrashMode::Destroy && (time..start_time).contains(&crash_time)
                    })
            };
            let floors = knowledge
                .floors
                .iter()
                .filter(|&&(time, _)| is_durable(time));
            let expected_floor = floors.map(|&(_, floor)| floor).max().unwrap_or(0);
            // A later revocation replaces a mark.
            let is_mark_expected = knowledge.marks.iter().any(|&mark_time| {
                let mut floors = knowledge.floors.iter();
                is_durable(mark_time)
                    && !floors.any(|&(time, _)| (mark_time + 1..start_time).contains(&time))
            });
            summary.mark_exercised(Check::RestartMemory, expected_floor > 0 || is_mark_expected);
            let losses = [
                (
                    Property::P6,
                    floor < expected_floor,
                    format!("revocation floor {expected_floor}"),
                ),
                (
                    Property::P3,
                    is_mark_expected && !is_marked,
                    "its mark".into(),
                ),
            ];
            for (property, _, record) in losses.into_iter().filter(|loss| loss.1) {
                let violation = context.build_violation(
                    property,
                    start_time,
                    format!("restarted without {record}"),
                );
                summary.add_violation(Violation {
                    relay: Some(relay),
                    ..violation
                });
            }
        }
    }
}

/// Checks that the streamer vouches only for what it signed itself.
pub fn check_vouches(context: &Context, summary: &mut Summary) {
    for (&header, vouches) in &context.channel.vouches {
        if let Some((_, sign)) = context.channel.find_sign(header)
            && sign.author != Author::Streamer
        {
            let message = format!(
                "the streamer vouched for a rival's part {}",
                sign.part.position
            );
            summary.add_violation(context.build_violation(Property::P1, vouches[0].0, message));
        }
    }
}

fn check_revocation(
    context: &Context,
    nodes: &[Node],
    revocation: &Revocation,
    summary: &mut Summary,
) {
    let floor = revocation.floor;
    let bound = context.convert_bound(context.setup.criteria.revocation_max_s);
    let list_arrivals = |node: &Node| -> Vec<Time> {
        node.floors
            .iter()
            .filter(|&&(_, learned)| learned >= floor)
            .map(|&(time, _)| time)
            .collect()
    };
    let mut holders = Holders::new(context.topology);
    holders.0[revocation.site as usize] = context.compute_revoker_access(revocation);
    for node in nodes
        .iter()
        .filter(|node| matches!(node.role, Role::Relay(..)))
    {
        list_arrivals(node)
            .into_iter()
            .for_each(|time| holders.add_node(node, time));
    }
    let reach = holders.compute_reach(context.topology);
    if reach.iter().all(|reach| reach.is_empty()) {
        summary.void_reasons.push(format!(
            "the owner of channel {} could reach no honest relay to revoke",
            context.channel.rank
        ));
    }

    for node in nodes {
        let reach = &reach[node.site as usize];
        let connected = reach.intersect(&node.online);
        summary.add_count(
            Counter::Checks(Property::P6),
            (!connected.is_empty()).into(),
        );
        summary.mark_exercised(
            Check::RevocationSpread,
            !connected.trim(bound, 0).is_empty(),
        );
        if let Some((start, delay)) = node.find_missed_deadline(
            &connected,
            &list_arrivals(node),
            bound,
            &mut summary.revocation,
        ) {
            let message = format!(
                "was connected to revocation floor {floor} from {} and learned it {}",
                format_time(start),
                describe_delay(delay)
            );
            summary.add_violation(node.build_violation(
                context,
                Property::P6,
                start + bound,
                &message,
            ));
        }
        if let Role::Viewer(session) = node.role
            && reach.covers(session.info.join_time - bound..session.info.join_time)
            && let Some(play_time) = find_revoked_play(context, session, floor)
            && connected.covers(session.info.join_time..play_time)
        {
            let message = format!(
                "joined after revocation floor {floor} had spread, and played a revoked key"
            );
            summary.add_violation(node.build_violation(context, Property::P6, play_time, &message));
        }
    }
}

/// Returns when `session` first played a part whose key is below `floor`, without a vouch.
fn find_revoked_play(context: &Context, session: &SessionLog, floor: KeySerial) -> Option<Time> {
    session.entries.iter().find_map(|(first_time, entry)| {
        let Entry::Plays(run) = entry else {
            return None;
        };
        let mut plays = context
            .channel
            .resolve_run(run)?
            .into_iter()
            .zip(run.iter_times(*first_time));
        plays
            .find(|&(index, time)| {
                let (_, sign) = &context.channel.signs[index];
                sign.part.key < floor
                    && !context.channel.is_vouched(
                        sign,
                        floor,
                        time + context.setup.clock_uncertainty,
                    )
            })
            .map(|(_, time)| time)
    })
}
