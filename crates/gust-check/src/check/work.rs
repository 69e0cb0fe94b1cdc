//! The bound on work: a fault must not multiply what a node sends, checks or dials.
//!
//! Over any 10 s a node may do 1.5 times its healthy work, scaled by a relay's admitted load, plus
//! one rejoin. Both are measured in the same run, before its first fault. Background work counts
//! only while a relay has no spare CPU. Part of a relay's work does not depend on its load, so one
//! that starts later is credited with the healthy work of the median relay.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::report::{MessageResult, WorkRatio, WorkResult};
use crate::{Fault, FaultKind, NodeRole, RelayIndex, SECOND, Setup, Time, WorkLog, WorkSample};

const WINDOW_SECONDS: usize = 10;
const HEALTHY_FACTOR: f64 = 1.5;
/// A join's work is what a node does in this time beyond its healthy rate.
const JOIN_SECONDS: usize = 5;
/// A shorter healthy period gives no usable rate.
const MIN_HEALTHY_SECONDS: usize = 5;
/// A relay that uses more than this share of its CPU has none to spare.
const SATURATED_SHARE: f64 = 0.95;

/// Messages, signature checks and dials.
type Quantities = [f64; 3];

/// The work of every node of a run.
#[derive(Default)]
pub struct WorkLedger {
    nodes: BTreeMap<(NodeRole, u32), NodeWork>,
    /// Sent and received messages by role and name.
    messages: BTreeMap<NodeRole, BTreeMap<[std::borrow::Cow<'static, str>; 2], [u64; 2]>>,
    /// What relays received, by second and type.
    relay_inputs: BTreeMap<i64, BTreeMap<String, u64>>,
    relay_cpu_times: FxHashMap<(RelayIndex, i64), Time>,
}

#[derive(Default)]
struct NodeWork {
    /// The number of nodes that it stands for.
    weight: u64,
    first_second: i64,
    samples: Vec<WorkSample>,
    /// The seconds in which a viewer joined a channel.
    join_seconds: Vec<i64>,
}

/// A role's work per unit of load: each second in health, and once for a join.
struct Baseline {
    healthy: Range<i64>,
    rate: Quantities,
    join: Quantities,
    /// The median relay's work each second in health, at its own load.
    median_relay_rate: Quantities,
    role: NodeRole,
}

impl WorkLedger {
    pub fn add_log(&mut self, setup: &Setup, log: WorkLog) {
        let weight = match log.role {
            NodeRole::Viewer => setup.get_session_weight(log.index) as u64,
            _ => 1,
        };
        let totals = self.messages.entry(log.role).or_default();
        for count in log.messages {
            if log.role == NodeRole::Relay && count.received > 0 {
                let inputs = self.relay_inputs.entry(log.first_second).or_default();
                *inputs.entry(count.name.join(".")).or_default() += u64::from(count.received);
            }
            let total = totals.entry(count.name).or_default();
            *total = [
                total[0] + weight * u64::from(count.sent),
                total[1] + weight * u64::from(count.received),
            ];
        }
        let node = self.nodes.entry((log.role, log.index)).or_default();
        node.weight = weight;
        node.insert_samples(log.first_second, log.samples);
    }

    pub fn add_join(&mut self, client: u32, time: Time) {
        if let Some(node) = self.nodes.get_mut(&(NodeRole::Viewer, client)) {
            node.join_seconds.push(time.div_euclid(SECOND));
        }
    }

    /// Adds the CPU time that `relay` used in the second before `time`.
    pub fn add_cpu_time(&mut self, relay: RelayIndex, time: Time, cpu_time: Time) {
        let second = (time - SECOND / 2).div_euclid(SECOND);
        *self.relay_cpu_times.entry((relay, second)).or_default() += cpu_time;
    }

    /// Returns the messages that relays received in `seconds`, by type.
    pub fn sum_relay_inputs(&self, seconds: Range<i64>) -> BTreeMap<String, u64> {
        let mut totals = BTreeMap::new();
        for (name, count) in self
            .relay_inputs
            .range(seconds)
            .flat_map(|(_, counts)| counts)
        {
            *totals.entry(name.clone()).or_default() += count;
        }
        totals
    }

    /// Returns each role's totals, and its honest node that is highest relative to each bound.
    pub fn summarize_roles(&self, setup: &Setup, faults: &[(Time, Fault)]) -> Vec<WorkResult> {
        let (mut malicious, mut first_fault_time) = (FxHashSet::default(), setup.load_end_time);
        for (time, fault) in faults {
            if let FaultKind::Malicious { relays } = &fault.kind {
                malicious.extend(relays.iter().copied());
                // Without a healthy period before them, malicious relays are part of the baseline.
                if *time < setup.warmup_end_time + MIN_HEALTHY_SECONDS as Time * SECOND {
                    continue;
                }
            }
            first_fault_time = first_fault_time.min(*time);
        }
        let healthy = (setup.warmup_end_time + SECOND - 1) / SECOND..first_fault_time / SECOND;
        let judged = healthy.end..setup.load_end_time / SECOND;
        let list_nodes = |role| -> Vec<_> {
            let nodes = self.nodes.range((role, 0)..=(role, u32::MAX));
            nodes
                .filter(|((_, index), _)| role != NodeRole::Relay || !malicious.contains(index))
                .map(|(&(_, index), node)| (index, node))
                .collect()
        };
        let viewer_baseline = Baseline::measure(
            NodeRole::Viewer,
            &list_nodes(NodeRole::Viewer),
            healthy.clone(),
        );
        let summarize_role = |(&role, messages): (&NodeRole, &BTreeMap<[_; 2], [u64; 2]>)| {
            let nodes = list_nodes(role);
            let mut baseline = Baseline::measure(role, &nodes, healthy.clone());
            if let (NodeRole::Relay, Some(baseline)) = (role, &mut baseline) {
                // Readmitting a subscriber or a channel costs a relay what a join costs a viewer.
                baseline.join = viewer_baseline
                    .as_ref()
                    .map_or([0.0; 3], |viewers| viewers.join);
            }
            let find_worst = |quantity| {
                let baseline = baseline.as_ref().filter(|_| role != NodeRole::Fetcher)?;
                let ratios = nodes.par_iter().filter_map(|&(index, node)| {
                    let is_saturated = |second| {
                        role == NodeRole::Relay && self.is_saturated(setup, faults, index, second)
                    };
                    node.find_worst_window(index, baseline, quantity, judged.clone(), is_saturated)
                });
                ratios.max_by(|left, right| {
                    left.ratio
                        .total_cmp(&right.ratio)
                        .then(left.node.cmp(&right.node))
                })
            };
            let sum_counts = |get_count: fn(&WorkSample) -> u32| {
                let counts = nodes.iter().flat_map(|(_, node)| {
                    (node.samples.iter())
                        .map(move |sample| node.weight * u64::from(get_count(sample)))
                });
                counts.sum()
            };
            WorkResult {
                role,
                node_count: nodes.iter().map(|(_, node)| node.weight as usize).sum(),
                signature_check_count: sum_counts(|sample| {
                    sample.signature_count + sample.background_counts[1]
                }),
                dial_count: sum_counts(|sample| sample.dial_count),
                message_ratio: find_worst(0),
                signature_ratio: find_worst(1),
                dial_ratio: find_worst(2),
                messages: messages
                    .iter()
                    .map(
                        |(name, &[sent, received]): (&[std::borrow::Cow<str>; 2], _)| {
                            (name.join("."), MessageResult { sent, received })
                        },
                    )
                    .collect(),
            }
        };
        self.messages.iter().map(summarize_role).collect()
    }

    fn is_saturated(
        &self,
        setup: &Setup,
        faults: &[(Time, Fault)],
        relay: RelayIndex,
        second: i64,
    ) -> bool {
        let shares = faults.iter().filter_map(|(time, fault)| match &fault.kind {
            FaultKind::Starve { relays, share }
                if relays.contains(&relay)
                    && (*time..fault.end_time.unwrap_or(Time::MAX))
                        .contains(&((second + 1) * SECOND)) =>
            {
                Some(share)
            }
            _ => None,
        });
        let cores = setup.relays[relay as usize].cores * shares.product::<f64>();
        let cpu_time = self
            .relay_cpu_times
            .get(&(relay, second))
            .copied()
            .unwrap_or(0);
        crate::to_seconds(cpu_time) > SATURATED_SHARE * cores
    }
}

impl Baseline {
    fn measure(role: NodeRole, nodes: &[(u32, &NodeWork)], healthy: Range<i64>) -> Option<Self> {
        let settled = nodes
            .iter()
            .flat_map(|(_, node)| node.get_settled_samples(healthy.clone()));
        let rate =
            compute_rate(settled).filter(|_| healthy.clone().count() >= MIN_HEALTHY_SECONDS)?;
        let joiners = nodes
            .iter()
            .filter(|(_, node)| node.first_second + JOIN_SECONDS as i64 <= healthy.end);
        let join = std::array::from_fn(|quantity| {
            let mut totals: Vec<f64> = (joiners.clone())
                .map(|(_, node)| {
                    node.samples
                        .iter()
                        .take(JOIN_SECONDS)
                        .map(|sample| sample.get_quantities(false)[quantity])
                        .sum()
                })
                .collect();
            totals.sort_by(f64::total_cmp);
            let p99 = totals.get(totals.len() * 99 / 100).copied().unwrap_or(0.0);
            (p99 - rate[quantity] * JOIN_SECONDS as f64).max(0.0)
        });
        let median_relay_rate = std::array::from_fn(|quantity| {
            let relays = nodes.iter().filter(|_| role == NodeRole::Relay);
            let mut rates: Vec<f64> = relays
                .map(|(_, node)| node.get_settled_samples(healthy.clone()))
                .filter(|samples| !samples.is_empty())
                .map(|samples| {
                    let counts = samples
                        .iter()
                        .map(|sample| sample.get_quantities(false)[quantity]);
                    counts.sum::<f64>() / samples.len() as f64
                })
                .collect();
            rates.sort_by(f64::total_cmp);
            rates.get(rates.len() / 2).copied().unwrap_or(0.0)
        });
        Some(Self {
            median_relay_rate,
            healthy,
            rate,
            join,
            role,
        })
    }
}

impl NodeWork {
    fn insert_samples(&mut self, first_second: i64, samples: Vec<WorkSample>) {
        if self.samples.is_empty() {
            (self.first_second, self.samples) = (first_second, samples);
            return;
        }
        let missing_count = (self.first_second - first_second).max(0);
        self.samples
            .splice(..0, (0..missing_count).map(|_| WorkSample::default()));
        self.first_second -= missing_count;
        let offset = (first_second - self.first_second) as usize;
        let length = self.samples.len().max(offset + samples.len());
        self.samples.resize(length, WorkSample::default());
        self.samples[offset..offset + samples.len()].copy_from_slice(&samples);
    }

    fn get_samples(&self, seconds: Range<i64>) -> &[WorkSample] {
        let [start, end] = [seconds.start, seconds.end].map(|second| {
            (second - self.first_second).clamp(0, self.samples.len() as i64) as usize
        });
        &self.samples[start..end.max(start)]
    }

    /// Returns the samples in `seconds` that follow the node's first join.
    fn get_settled_samples(&self, seconds: Range<i64>) -> &[WorkSample] {
        self.get_samples(seconds.start.max(self.first_second + JOIN_SECONDS as i64)..seconds.end)
    }

    fn find_worst_window(
        &self,
        node: u32,
        baseline: &Baseline,
        quantity: usize,
        judged: Range<i64>,
        is_saturated: impl Fn(i64) -> bool,
    ) -> Option<WorkRatio> {
        let healthy = self.get_settled_samples(baseline.healthy.clone());
        let own_rate = compute_rate(healthy.iter()).map_or(0.0, |rate| rate[quantity]);
        let min_rate = if healthy.is_empty() {
            baseline.median_relay_rate[quantity]
        } else {
            0.0
        };
        // An idle subscriber counts like one that is pushed to, so losing those must not lower the bound.
        let healthy_load = healthy.iter().map(|sample| sample.load).max().unwrap_or(0);
        let background_rate = healthy
            .iter()
            .map(|sample| {
                sample.get_quantities(true)[quantity] - sample.get_quantities(false)[quantity]
            })
            .sum::<f64>()
            / healthy.len().max(1) as f64;
        let first_second = judged.start.max(self.first_second);
        let samples = self.get_samples(first_second..judged.end);
        let counts: Vec<_> = (first_second..)
            .zip(samples)
            .map(|(second, sample)| {
                let [foreground, all] = [false, true]
                    .map(|has_background| sample.get_quantities(has_background)[quantity]);
                match is_saturated(second) {
                    true => foreground.max(all - HEALTHY_FACTOR * background_rate),
                    false => foreground,
                }
            })
            .collect();
        let measure_window = |offset: usize| {
            let window = offset..samples.len().min(offset + WINDOW_SECONDS);
            let start_second = first_second + offset as i64;
            let load = samples[window.clone()]
                .iter()
                .fold(healthy_load.max(1), |load, sample| load.max(sample.load));
            let joins = start_second - JOIN_SECONDS as i64..start_second + WINDOW_SECONDS as i64;
            // Viewers list their joins. For other nodes only the start is one.
            let join_count = match &self.join_seconds[..] {
                [] => usize::from(joins.contains(&self.first_second)),
                seconds => seconds
                    .iter()
                    .filter(|second| joins.contains(second))
                    .count(),
            };
            let allowed_rate = HEALTHY_FACTOR
                * min_rate.max(baseline.rate[quantity].max(own_rate) * f64::from(load));
            let bound = allowed_rate * WINDOW_SECONDS as f64
                + baseline.join[quantity] * f64::from(load) * (1 + join_count) as f64
                + [0.0, 0.0, get_retry_budget(baseline.role)][quantity];
            let count: f64 = counts[window].iter().sum();
            WorkRatio {
                ratio: count / bound.max(1.0),
                node,
                start_s: start_second,
                count,
                bound,
            }
        };
        (0..samples.len())
            .map(measure_window)
            .max_by(|left, right| left.ratio.total_cmp(&right.ratio))
    }
}

impl WorkSample {
    fn get_quantities(&self, has_background: bool) -> Quantities {
        let [messages, signatures] = self
            .background_counts
            .map(|count| count * u32::from(has_background));
        [
            self.message_count + messages,
            self.signature_count + signatures,
            self.dial_count,
        ]
        .map(f64::from)
    }
}

/// Returns the dials that a node's documented retry budget allows in one window.
fn get_retry_budget(role: NodeRole) -> f64 {
    let (burst, rate_per_second) = match role {
        NodeRole::Relay => (96.0, 24.0),
        NodeRole::Streamer => (60.0, 10.0),
        NodeRole::Viewer | NodeRole::Fetcher => (0.0, 1.0),
    };
    burst + rate_per_second * WINDOW_SECONDS as f64
}

/// Returns the foreground work per second and unit of load.
fn compute_rate<'a>(samples: impl Iterator<Item = &'a WorkSample>) -> Option<Quantities> {
    let (mut totals, mut load) = ([0.0; 3], 0.0);
    for sample in samples {
        let quantities = sample.get_quantities(false);
        totals = std::array::from_fn(|index| totals[index] + quantities[index]);
        load += f64::from(sample.load.max(1));
    }
    (load > 0.0).then(|| totals.map(|total| total / load))
}
