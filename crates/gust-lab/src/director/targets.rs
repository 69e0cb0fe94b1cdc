//! Resolves an event's relay target from the observed state of the run.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use gust_check::{ChannelRank, RelayIndex, SECOND, Time};
use rand::prelude::*;

use super::{EventIndex, Flow};
use crate::scenario::{Pick, Target};
use crate::workload::{Plan, derive_rng};

/// The period over which `busiest` and `ingest` compare traffic.
const TRAFFIC_WINDOW: Time = 5 * SECOND;

/// A channel and a sequence.
pub(super) type SegmentId = (ChannelRank, u64);

pub(super) struct TargetResolver {
    plan: Arc<Plan>,
    /// For each relay, the crashes and pauses in force.
    outage_counts: Vec<u32>,
    is_malicious: Vec<bool>,
    traffic: VecDeque<(Time, RelayIndex, Flow, u64)>,
    /// Each channel's newest saved sequence with its ackers.
    newest_saved: BTreeMap<ChannelRank, (u64, Vec<RelayIndex>)>,
    holders: BTreeMap<SegmentId, Vec<RelayIndex>>,
    chosen_relays: BTreeMap<EventIndex, Vec<RelayIndex>>,
    chosen_segments: BTreeMap<EventIndex, SegmentId>,
}

impl TargetResolver {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self {
            outage_counts: vec![0; plan.relays.len()],
            is_malicious: vec![false; plan.relays.len()],
            plan,
            traffic: VecDeque::new(),
            newest_saved: BTreeMap::new(),
            holders: BTreeMap::new(),
            chosen_relays: BTreeMap::new(),
            chosen_segments: BTreeMap::new(),
        }
    }

    /// Returns the relays that `target` selects, and remembers them for later `of` references.
    pub fn select_relays(
        &mut self,
        now: Time,
        event: EventIndex,
        target: &Target,
    ) -> Vec<RelayIndex> {
        let earlier_event = target.of.as_ref().and_then(|id| self.find_event(id));
        let mut relays = match (target.pick, earlier_event) {
            (Pick::Holders, _) => self.choose_holders(event, earlier_event, target.channel),
            (_, Some(earlier)) => self.get_chosen_relays(earlier),
            (_, None) => (0..self.plan.relays.len() as RelayIndex).collect(),
        };
        // `of` names its relays, so it may select ones that the earlier event made malicious.
        let allows_malicious = earlier_event.is_some() && target.pick != Pick::Holders;
        relays.retain(|&relay| {
            self.is_running(now, relay)
                && (allows_malicious || !self.is_malicious[relay as usize])
                && self.matches_filters(relay, target)
        });
        match target.pick {
            Pick::Random => {
                relays.shuffle(&mut derive_rng(
                    self.plan.scenario.seed,
                    "target",
                    event.into(),
                ));
            }
            Pick::Busiest => self.sort_by_traffic(now, &mut relays, Flow::Egress(target.channel)),
            Pick::Ingest => {
                let flow = Flow::Ingest(target.channel.unwrap_or_default());
                self.sort_by_traffic(now, &mut relays, flow);
            }
            Pick::Holders => {}
        }
        relays.truncate(target.count.map_or(usize::MAX, |count| count as usize));
        self.chosen_relays.insert(event, relays.clone());
        relays
    }

    /// Returns a random honest relay that is running, of `group` if that has one.
    pub fn select_churned_relay(
        &self,
        now: Time,
        event: EventIndex,
        group: usize,
    ) -> Option<RelayIndex> {
        let mut rng = derive_rng(self.plan.scenario.seed, "target", event.into());
        let relays = (0..self.plan.relays.len() as RelayIndex)
            .filter(|&relay| self.is_running_and_honest(now, relay));
        let members =
            (relays.clone()).filter(|&relay| self.plan.relays[relay as usize].group == group);
        members.choose(&mut rng).or_else(|| relays.choose(&mut rng))
    }

    pub fn find_event(&self, id: &str) -> Option<EventIndex> {
        Some(self.plan.scenario.find_event(id)? as EventIndex)
    }

    pub fn get_chosen_relays(&self, event: EventIndex) -> Vec<RelayIndex> {
        self.chosen_relays.get(&event).cloned().unwrap_or_default()
    }

    /// Returns the segments that `holders` picks have chosen.
    pub fn get_chosen_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.chosen_segments.values().copied()
    }

    pub fn is_running_and_honest(&self, now: Time, relay: RelayIndex) -> bool {
        self.is_running(now, relay) && !self.is_malicious[relay as usize]
    }

    pub fn record_malicious(&mut self, relays: &[RelayIndex]) {
        for &relay in relays {
            self.is_malicious[relay as usize] = true;
        }
    }

    pub fn record_outage(&mut self, relays: &[RelayIndex], is_starting: bool) {
        for &relay in relays {
            let count = &mut self.outage_counts[relay as usize];
            *count = if is_starting { *count + 1 } else { *count - 1 };
        }
    }

    pub fn record_disk_loss(&mut self, relays: &[RelayIndex]) {
        for holders in self.holders.values_mut() {
            holders.retain(|holder| !relays.contains(holder));
        }
    }

    pub fn record_saved(&mut self, (channel, sequence): SegmentId, ackers: Vec<RelayIndex>) {
        let newest = self.newest_saved.entry(channel).or_default();
        if sequence >= newest.0 {
            *newest = (sequence, ackers);
        }
    }

    pub fn record_stored(&mut self, relay: RelayIndex, segment: SegmentId) {
        let holders = self.holders.entry(segment).or_default();
        if !holders.contains(&relay) {
            holders.push(relay);
        }
    }

    pub fn record_traffic(&mut self, now: Time, relay: RelayIndex, flow: Flow, byte_count: u64) {
        while self
            .traffic
            .pop_front_if(|entry| entry.0 < now - TRAFFIC_WINDOW)
            .is_some()
        {}
        self.traffic.push_back((now, relay, flow, byte_count));
    }

    fn choose_holders(
        &mut self,
        event: EventIndex,
        earlier_event: Option<EventIndex>,
        channel: Option<ChannelRank>,
    ) -> Vec<RelayIndex> {
        let choice = match earlier_event {
            Some(earlier) => self
                .chosen_segments
                .get(&earlier)
                .and_then(|segment| Some((*segment, self.holders.get(segment)?.clone()))),
            None => channel.and_then(|channel| {
                let (sequence, ackers) = self.newest_saved.get(&channel)?;
                Some(((channel, *sequence), ackers.clone()))
            }),
        };
        let Some((segment, holders)) = choice else {
            return Vec::new();
        };
        self.chosen_segments.insert(event, segment);
        holders
    }

    fn is_running(&self, now: Time, relay: RelayIndex) -> bool {
        self.outage_counts[relay as usize] == 0
            && self.plan.relays[relay as usize].start_time <= now
    }

    fn matches_filters(&self, relay: RelayIndex, target: &Target) -> bool {
        let group = &self.plan.scenario.relays[self.plan.relays[relay as usize].group];
        [
            (&target.group, &group.group),
            (&target.site, &group.site),
            (&target.domain, &group.domain),
        ]
        .into_iter()
        .all(|(filter, value)| filter.as_ref().is_none_or(|filter| filter == value))
    }

    /// Keeps the relays that carried `flow`, the busiest first.
    fn sort_by_traffic(&self, now: Time, relays: &mut Vec<RelayIndex>, flow: Flow) {
        let mut totals = vec![0; self.plan.relays.len()];
        for &(time, relay, entry_flow, byte_count) in &self.traffic {
            if entry_flow == flow && time >= now - TRAFFIC_WINDOW {
                totals[relay as usize] += byte_count;
            }
        }
        relays.retain(|&relay| totals[relay as usize] > 0);
        relays.sort_by_key(|&relay| Reverse(totals[relay as usize]));
    }
}
