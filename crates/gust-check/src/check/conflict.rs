//! P3: forks are detected, proofs spread, and nothing else is marked.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::spread::{Holders, Node, Role, describe_delay};
use super::summary::{Counter, Summary};
use super::{Context, format_time};
use crate::channel_log::is_conflict;
use crate::distribution::Distribution;
use crate::interval::{END_OF_TIME, IntervalSet};
use crate::topology::Topology;
use crate::{Author, Check, Digest, KeySerial, Property, RelayIndex, SiteIndex, Time};

/// The conflicts whose lower key serial is `key`. One revocation ends them all.
struct Fork {
    key: KeySerial,
    /// When the first conflict was signed.
    start_time: Time,
    /// When the owner asked to revoke `key`. No obligation begins after this time.
    revocation_time: Time,
    pairs: Vec<[Digest; 2]>,
}

pub fn check_conflicts(context: &Context, nodes: &[Node], summary: &mut Summary) {
    let forks = find_forks(context, summary);
    for node in nodes {
        check_soundness(context, node, &forks, summary);
    }
    for fork in forks
        .iter()
        .filter(|fork| fork.start_time < fork.revocation_time)
    {
        let mut holders = Holders::new(context.topology);
        let mut detection_time = END_OF_TIME;
        for node in nodes {
            for time in list_proof_times(context, node, fork)
                .into_iter()
                .chain(find_time_holding_both(node, fork))
            {
                holders.add_node(node, time);
                detection_time = detection_time.min(time);
            }
        }
        check_detection(context, nodes, fork, detection_time, summary);
        let reach = holders.compute_reach(context.topology);
        for node in nodes {
            check_delivery(context, node, fork, &reach[node.site as usize], summary);
        }
    }
}

fn find_forks(context: &Context, summary: &mut Summary) -> Vec<Fork> {
    let channel = context.channel;
    let mut forks = BTreeMap::new();
    let segments = channel.signs.chunk_by(|(_, left), (_, right)| {
        left.part.position.sequence == right.part.position.sequence
    });
    let pairs = segments.flat_map(|signs| {
        signs
            .iter()
            .enumerate()
            .flat_map(|(index, left)| signs[index + 1..].iter().map(move |right| (left, right)))
    });
    for ((left_time, left), (right_time, right)) in
        pairs.filter(|((_, left), (_, right))| is_conflict(left, right))
    {
        let (time, key) = (
            *left_time.max(right_time),
            left.part.key.min(right.part.key),
        );
        if left.author == Author::Streamer && right.author == Author::Streamer {
            let message = format!(
                "the streamer itself signed conflicting parts {} and {}",
                left.part.position, right.part.position
            );
            summary.add_violation(context.build_violation(Property::P3, time, message));
        }
        let revocation = channel
            .revocations
            .iter()
            .find(|revocation| revocation.floor > key);
        let revocation_time = revocation.map_or(END_OF_TIME, |revocation| revocation.time);
        let fork = forks.entry(key).or_insert(Fork {
            key,
            start_time: time,
            revocation_time,
            pairs: Vec::new(),
        });
        fork.start_time = fork.start_time.min(time);
        fork.pairs.push([left.part.header, right.part.header]);
    }
    forks.into_values().collect()
}

fn check_soundness(context: &Context, node: &Node, forks: &[Fork], summary: &mut Summary) {
    let slack = context.setup.clock_uncertainty;
    let is_justified = |time: Time| {
        let floors = node.floors.iter().filter(|&&(learn_time, _)| {
            learn_time < time && node.find_incarnation(time).contains(&learn_time)
        });
        let floor = floors.map(|&(_, floor)| floor).max().unwrap_or(0);
        forks
            .iter()
            .any(|fork| fork.start_time <= time + slack && fork.key >= floor)
    };
    for &time in node.marks.iter().filter(|&&time| !is_justified(time)) {
        summary.add_violation(node.build_violation(
            context,
            Property::P3,
            time,
            "marked the channel although no conflicting parts were signed by unrevoked keys",
        ));
    }
    for &(time, headers) in &node.proofs {
        if context
            .channel
            .resolve_proof(headers, time + slack)
            .is_none()
        {
            summary.add_violation(node.build_violation(
                context,
                Property::P3,
                time,
                "accepted a proof that is not two conflicting signed parts",
            ));
        }
    }
}

/// Returns when `node` received proofs of `fork`, or of a later fork, which supersedes it.
fn list_proof_times(context: &Context, node: &Node, fork: &Fork) -> Vec<Time> {
    let is_relevant = |headers| {
        context
            .channel
            .resolve_proof(headers, END_OF_TIME)
            .is_some_and(|signs| signs.iter().all(|sign| sign.part.key >= fork.key))
    };
    node.proofs
        .iter()
        .filter(|&&(_, headers)| is_relevant(headers))
        .map(|&(time, _)| time)
        .collect()
}

/// Returns when `node` had first received both sides of a conflict with no crash in between.
fn find_time_holding_both(node: &Node, fork: &Fork) -> Option<Time> {
    let find_arrival = |header| {
        node.headers
            .iter()
            .filter(|&&(_, received)| received == header)
            .map(|&(time, _)| time)
            .min()
    };
    let find_pair_time = |&[left, right]: &[Digest; 2]| {
        let (left_time, right_time) = (find_arrival(left)?, find_arrival(right)?);
        node.find_incarnation(left_time)
            .contains(&right_time)
            .then_some(left_time.max(right_time))
    };
    fork.pairs.iter().filter_map(find_pair_time).min()
}

/// Returns when branches that reach `site` must meet: while an honest witness runs there, or an honest
/// relay runs there and three witnesses are out of its reach.
fn compute_meeting_times(
    topology: &Topology,
    witnesses: &[RelayIndex],
    site: SiteIndex,
) -> IntervalSet {
    // When at least zero, one, two and three witnesses are out of reach.
    let mut outages = [
        IntervalSet::all(),
        Default::default(),
        Default::default(),
        Default::default(),
    ];
    for witness in witnesses.iter().map(|&relay| topology.get_relay(relay)) {
        let reachable = witness
            .listening
            .intersect(topology.get_link(site, witness.site));
        for count in (1..outages.len()).rev() {
            let added = outages[count - 1].subtract(&reachable);
            outages[count].extend(added.iter());
        }
    }
    let mut times = IntervalSet::default();
    for (index, relay) in topology
        .iter_honest_relays()
        .filter(|(_, relay)| relay.site == site)
    {
        let outage = &outages[if witnesses.contains(&index) { 0 } else { 3 }];
        times.extend(relay.listening.intersect(outage).iter());
    }
    times
}

/// Checks that the branches meet once two honest nodes hold one each, and either reach one honest
/// witness or are connected to each other and cut off from most witnesses.
fn check_detection(
    context: &Context,
    nodes: &[Node],
    fork: &Fork,
    detection_time: Time,
    summary: &mut Summary,
) {
    let topology = context.topology;
    let mut holders: FxHashMap<Digest, Holders> = fork
        .pairs
        .as_flattened()
        .iter()
        .map(|&header| (header, Holders::new(topology)))
        .collect();
    for node in nodes {
        for (time, header) in node.headers {
            if let Some(holders) = holders.get_mut(header) {
                holders.add_node(node, *time);
            }
        }
    }
    let (mut split, mut first_held_time) = (IntervalSet::default(), END_OF_TIME);
    let witnesses = &context.setup.get_channel(context.channel.rank).witnesses;
    let meeting_times: Vec<_> = (topology.iter_sites())
        .map(|site| compute_meeting_times(topology, witnesses, site))
        .collect();
    for pair in &fork.pairs {
        let [left, right] = pair.map(|header| holders[&header].compute_reach(topology));
        let find_start = |reach: &[IntervalSet]| {
            reach
                .iter()
                .filter_map(|times| Some(times.iter().next()?.start))
                .min()
                .unwrap_or(END_OF_TIME)
        };
        first_held_time = first_held_time.min(find_start(&left).max(find_start(&right)));
        for (site, times) in meeting_times.iter().enumerate() {
            split.extend(left[site].intersect(&right[site]).intersect(times).iter());
        }
    }
    let criteria = &context.setup.criteria;
    let rejoin_max_s = criteria
        .fork_rejoin_max_s
        .unwrap_or(3.0 * criteria.fork_detect_max_s);
    let get_bound = |start: Time| {
        context.convert_bound(if start <= first_held_time {
            criteria.fork_detect_max_s
        } else {
            rejoin_max_s
        })
    };
    let mut obligations =
        split.iter_within(-END_OF_TIME..fork.revocation_time.min(context.setup.end_time));
    summary.mark_exercised(
        Check::ForkDetection,
        obligations.any(|period| {
            period.start <= detection_time && period.end - period.start > get_bound(period.start)
        }),
    );
    for period in split.iter_within(-END_OF_TIME..fork.revocation_time.min(detection_time + 1)) {
        let bound = get_bound(period.start);
        let delay = (detection_time < END_OF_TIME).then(|| detection_time - period.start);
        let is_missed = period.end - period.start > bound;
        if is_missed || period.contains(&detection_time) {
            summary.fork_detection.record(delay);
        }
        if is_missed {
            let message = format!(
                "honest nodes that reach one honest witness held rival branches from {}, and one held both {}",
                format_time(period.start),
                describe_delay(delay)
            );
            summary.add_violation(context.build_violation(
                Property::P3,
                period.start + bound,
                message,
            ));
        }
    }
}

/// Checks that `node` gets the proof and marks the channel. A revocation replaces the mark.
fn check_delivery(
    context: &Context,
    node: &Node,
    fork: &Fork,
    reach: &IntervalSet,
    summary: &mut Summary,
) {
    let bound = context.convert_bound(context.setup.criteria.proof_max_s);
    let connected: IntervalSet = reach
        .intersect(&node.online)
        .iter()
        .filter(|period| period.start < fork.revocation_time)
        .collect();
    summary.add_count(
        Counter::Checks(Property::P3),
        (!connected.is_empty()).into(),
    );

    summary.mark_exercised(Check::ProofSpread, !connected.trim(bound, 0).is_empty());
    let mark_times = list_mark_times(context, node, fork);
    let proof_miss = node.find_missed_deadline(
        &connected,
        &list_proof_times(context, node, fork),
        bound,
        &mut summary.proof,
    );
    let mark_miss =
        node.find_missed_deadline(&connected, &mark_times, bound, &mut Distribution::default());
    let action = if proof_miss.is_some() {
        "received the proof"
    } else {
        "marked the channel"
    };
    if let Some((start, delay)) = proof_miss.or(mark_miss) {
        let message = format!(
            "was connected to a holder of both branches from {} and {action} {}",
            format_time(start),
            describe_delay(delay)
        );
        summary.add_violation(node.build_violation(context, Property::P3, start + bound, &message));
    }
}

/// Returns when `node` marked the channel for `fork`, or learned of the revocation that ends it.
///
/// A mark for an earlier fork counts unless a revocation has come in between. A relay records a new
/// mark with each proof. A viewer records only changes of state, so its earlier mark also counts if
/// it is never cleared until the key of `fork` is revoked.
fn list_mark_times(context: &Context, node: &Node, fork: &Fork) -> Vec<Time> {
    let earlier_revocations = context
        .channel
        .revocations
        .iter()
        .map(|revocation| revocation.time)
        .filter(|&time| time < fork.start_time);
    let reset_time = earlier_revocations.max().unwrap_or(-END_OF_TIME);
    let revoked_times = node
        .floors
        .iter()
        .filter(|&&(_, floor)| floor > fork.key)
        .map(|&(time, _)| time);
    let revoked_time = revoked_times.clone().min().unwrap_or(END_OF_TIME);
    let is_retained = |mark_time: Time| {
        matches!(node.role, Role::Viewer(_))
            && !node
                .unmarked_times
                .iter()
                .any(|time| (mark_time..revoked_time).contains(time))
    };
    node.marks
        .iter()
        .copied()
        .filter(|&time| time >= reset_time || is_retained(time))
        .chain(revoked_times)
        .collect()
}
