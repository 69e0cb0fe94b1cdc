//! P6: a revocation reaches every connected honest node in time.

use super::spread::{Holders, Node, Role, describe_delay};
use super::summary::{Counter, Summary};
use super::{Context, format_time};
use crate::channel_log::Revocation;

use crate::{Entry, KeySerial, Property, SessionLog, Time};

pub fn check_revocations(context: &Context, nodes: &[Node], summary: &mut Summary) {
    for revocation in &context.channel.revocations {
        check_revocation(context, nodes, revocation, summary);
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

/// Returns when `session` first played a part whose key is below `floor`.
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
            .find(|&(index, _)| context.channel.signs[index].1.part.key < floor)
            .map(|(_, time)| time)
    })
}
