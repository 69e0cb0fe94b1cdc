//! Deadlines for information that must reach every connected honest node. P3 and P6 share them.

use super::Context;
use crate::channel_log::Knowledge;
use crate::distribution::Distribution;
use crate::interval::{END_OF_TIME, IntervalSet};
use crate::report::Violation;
use crate::topology::{RelayStatus, Topology};
use crate::{
    Digest, Entry, KeySerial, Property, RelayIndex, SessionLog, SiteIndex, Time, ViewerRecord,
    ViewerState,
};

/// An honest relay, or a viewer of the channel.
pub struct Node<'a> {
    pub role: Role<'a>,
    pub site: SiteIndex,
    /// When a relay is running, or a viewer can reach an honest relay.
    pub online: IntervalSet,
    pub headers: &'a [(Time, Digest)],
    pub floors: Vec<(Time, KeySerial)>,
    pub proofs: Vec<(Time, [Digest; 2])>,
    pub marks: Vec<Time>,
    /// When a viewer reported any state other than `compromised`.
    pub unmarked_times: Vec<Time>,
}

#[derive(Clone, Copy)]
pub enum Role<'a> {
    Relay(RelayIndex, &'a RelayStatus),
    Viewer(&'a SessionLog),
}

/// Returns the nodes to check. For a channel with no attack and no revocation, those are only the
/// nodes that claim a conflict.
pub fn collect_nodes<'a>(context: &Context<'a>) -> Vec<Node<'a>> {
    let (channel, topology) = (context.channel, context.topology);
    let is_contested = !channel.attacks.is_empty() || !channel.revocations.is_empty();
    let mut nodes = Vec::new();
    if is_contested || !channel.relays.is_empty() {
        nodes.extend(
            topology
                .iter_honest_relays()
                .map(|(index, status)| Node::from_relay(context, index, status)),
        );
    }
    let claims_conflict = |(_, entry): &(Time, Entry)| {
        matches!(
            entry,
            Entry::Other(
                ViewerRecord::Proof { .. } | ViewerRecord::State(ViewerState::Compromised)
            )
        )
    };
    let sessions = channel
        .sessions
        .iter()
        .filter(|session| is_contested || session.entries.iter().any(claims_conflict));
    // A client keeps what it received in its earlier sessions.
    let mut previous_nodes = rustc_hash::FxHashMap::<u32, usize>::default();
    for session in sessions {
        let mut node = Node::from_session(context, session);
        if let Some(previous) = previous_nodes.insert(session.info.client, nodes.len()) {
            node.floors.extend(&nodes[previous].floors);
            node.proofs.extend(&nodes[previous].proofs);
        }
        nodes.push(node);
    }
    nodes
}

impl<'a> Node<'a> {
    fn from_relay(context: &Context<'a>, index: RelayIndex, status: &'a RelayStatus) -> Self {
        static NOTHING: Knowledge = Knowledge {
            headers: Vec::new(),
            floors: Vec::new(),
            proofs: Vec::new(),
            marks: Vec::new(),
            restorations: Vec::new(),
        };
        let knowledge = context.channel.relays.get(&index).unwrap_or(&NOTHING);
        Self {
            role: Role::Relay(index, status),
            site: status.site,
            online: status.running.clip(-END_OF_TIME..context.setup.end_time),
            headers: &knowledge.headers,
            floors: knowledge.floors.clone(),
            proofs: knowledge.proofs.clone(),
            marks: knowledge.marks.clone(),
            unmarked_times: Vec::new(),
        }
    }

    fn from_session(context: &Context, session: &'a SessionLog) -> Self {
        let mut node = Self {
            role: Role::Viewer(session),
            site: session.info.site,
            online: context
                .topology
                .compute_control_access(session, context.get_session_period(session)),
            headers: &session.received_headers,
            floors: Vec::new(),
            proofs: Vec::new(),
            marks: Vec::new(),
            unmarked_times: Vec::new(),
        };
        for (time, entry) in &session.entries {
            match entry {
                Entry::Other(ViewerRecord::Learn { floor }) => node.floors.push((*time, *floor)),
                Entry::Other(ViewerRecord::Proof { headers }) => {
                    node.proofs.push((*time, *headers))
                }
                Entry::Other(ViewerRecord::State(ViewerState::Compromised)) => {
                    node.marks.push(*time)
                }
                Entry::Other(ViewerRecord::State(_)) => node.unmarked_times.push(*time),
                _ => {}
            }
        }
        node
    }

    /// Returns the period around `time` in which the node does not lose its memory.
    pub fn find_incarnation(&self, time: Time) -> std::ops::Range<Time> {
        match self.role {
            Role::Relay(_, status) => status.find_incarnation(time),
            Role::Viewer(_) => -END_OF_TIME..END_OF_TIME,
        }
    }

    /// Checks that each period in which the node is connected to the information ends, or contains
    /// one of `arrival_times`, within `bound`. Records the delays, and returns the first period's
    /// start that fails, with the delay if the information arrived at all.
    pub fn find_missed_deadline(
        &self,
        connected: &IntervalSet,
        arrival_times: &[Time],
        bound: Time,
        delays: &mut Distribution,
    ) -> Option<(Time, Option<Time>)> {
        connected.iter().find_map(|period| {
            let incarnation = self.find_incarnation(period.start + 1);
            let arrival_time = arrival_times
                .iter()
                .copied()
                .filter(|time| incarnation.contains(time))
                .min();
            let delay = arrival_time.map(|time| time - period.start);
            let is_missed =
                period.end - period.start >= bound && delay.is_none_or(|delay| delay > bound);
            if is_missed || arrival_time.is_some_and(|time| time < period.end) {
                delays.record(delay);
            }
            is_missed.then_some((period.start, delay))
        })
    }

    pub fn build_violation(
        &self,
        context: &Context,
        property: Property,
        time: Time,
        message: &str,
    ) -> Violation {
        match self.role {
            Role::Relay(index, _) => Violation {
                relay: Some(index),
                ..context.build_violation(property, time, message.to_owned())
            },
            Role::Viewer(session) => {
                context.build_viewer_violation(property, time, session, message)
            }
        }
    }
}

/// For each site, when some online node there holds a piece of information.
#[derive(Clone)]
pub struct Holders(pub Vec<IntervalSet>);

impl Holders {
    pub fn new(topology: &Topology) -> Self {
        Self(
            topology
                .iter_sites()
                .map(|_| IntervalSet::default())
                .collect(),
        )
    }

    /// Adds `node` as a holder from `time` until it crashes or leaves.
    pub fn add_node(&mut self, node: &Node, time: Time) {
        self.0[node.site as usize].extend(
            node.online
                .iter_within(time..node.find_incarnation(time).end),
        );
    }

    /// Returns, for each site, when it is connected to a holder.
    pub fn compute_reach(&self, topology: &Topology) -> Vec<IntervalSet> {
        let compute_site_reach = |site| {
            let mut reach = IntervalSet::default();
            for (holder_site, held) in topology.iter_sites().zip(&self.0) {
                reach.extend(held.intersect(topology.get_link(site, holder_site)).iter());
            }
            reach
        };
        topology.iter_sites().map(compute_site_reach).collect()
    }
}

pub fn describe_delay(delay: Option<Time>) -> String {
    delay.map_or("never".into(), |delay| {
        format!("after {}", super::format_time(delay))
    })
}
