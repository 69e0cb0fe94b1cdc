//! The tables of `summary.txt`.

use std::collections::BTreeMap;
use std::fmt::Write;

use gust_check::{ChannelRank, MILLISECOND, SECOND, SiteIndex, Time};
use rustc_hash::FxHashMap;

use super::hop::{STAGE_NAMES, StageTimes};
use super::shares::{CauseTimes, Shares};
use super::usage::{RelaySample, render_activities, render_load};
use crate::workload::Plan;

/// The design's latency goal over all viewers.
pub(super) const LATE_LATENCY: Time = SECOND;
/// The design's latency goal for the worst cohort.
const VERY_LATE_LATENCY: Time = 1500 * MILLISECOND;
/// The time that one row covers.
pub(super) const PERIOD_SECONDS: Time = 2;

pub(super) struct PlaySample {
    pub offer_time: Time,
    /// The part was offered before the session's first play.
    pub is_joining: bool,
    pub is_raider: bool,
    pub channel: ChannelRank,
    pub site: SiteIndex,
    pub hop_count: u8,
    pub malicious_count: u8,
    pub latency: Time,
    /// The number of viewers that the session stands for.
    pub weight: u8,
    pub cause_times: CauseTimes,
    /// Present if the latency exceeds [`LATE_LATENCY`].
    pub stage_times: Option<StageTimes>,
}

#[derive(Default)]
pub(in crate::simulator) struct Summary {
    plays: FxHashMap<Group, Tally>,
    shares: Shares,
    raider_shares: Shares,
    pub relay_samples: Vec<RelaySample>,
}

/// A row of the latency table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Group {
    Audience {
        is_raider: bool,
        is_joining: bool,
    },
    Period {
        is_joining: bool,
        index: i32,
    },
    /// The base-10 logarithm of the channel's rank.
    Ranks(u32),
    Site(SiteIndex),
    Hops(u8),
    MaliciousHops(u8),
}

#[derive(Default)]
struct Tally {
    play_count: u64,
    total_latency: Time,
    very_late_count: u64,
    /// For each stage, the late parts that spent more time in it than in any other.
    late_counts: [u64; STAGE_NAMES.len()],
    /// Summed over the late parts.
    stage_times: StageTimes,
}

pub(super) fn find_longest_stage(times: &StageTimes) -> usize {
    (0..times.len())
        .max_by_key(|&stage| times[stage])
        .unwrap_or_default()
}

impl Summary {
    pub(super) fn add_play(&mut self, sample: &PlaySample) {
        let PlaySample {
            is_joining,
            is_raider,
            ..
        } = *sample;
        self.shares.add_play(&sample.cause_times, sample.weight);
        if is_raider {
            self.raider_shares
                .add_play(&sample.cause_times, sample.weight);
        }
        for group in [
            Group::Audience {
                is_raider,
                is_joining,
            },
            Group::Period {
                is_joining,
                index: (sample.offer_time / (PERIOD_SECONDS * SECOND)) as i32,
            },
            Group::Ranks(sample.channel.ilog10()),
            Group::Site(sample.site),
            Group::Hops(sample.hop_count),
            Group::MaliciousHops(sample.malicious_count),
        ] {
            let tally = self.plays.entry(group).or_default();
            tally.play_count += 1;
            tally.total_latency += sample.latency;
            if let Some(times) = &sample.stage_times {
                tally.very_late_count += u64::from(sample.latency > VERY_LATE_LATENCY);
                tally.late_counts[find_longest_stage(times)] += 1;
                add_elements(&mut tally.stage_times, times);
            }
        }
    }

    pub(super) fn merge(&mut self, mut other: Self) {
        for (group, added) in other.plays {
            let tally = self.plays.entry(group).or_default();
            tally.play_count += added.play_count;
            tally.total_latency += added.total_latency;
            tally.very_late_count += added.very_late_count;
            add_elements(&mut tally.late_counts, &added.late_counts);
            add_elements(&mut tally.stage_times, &added.stage_times);
        }
        self.shares.merge(other.shares);
        self.raider_shares.merge(other.raider_shares);
        self.relay_samples.append(&mut other.relay_samples);
    }

    pub(super) fn render(&self, plan: &Plan) -> String {
        [
            Shares::render_legend(),
            self.shares.render("viewers"),
            self.raider_shares.render("raiders"),
            self.render_latency(plan),
            render_load(plan, &self.relay_samples),
            render_activities(plan, &self.relay_samples),
        ]
        .concat()
    }

    fn render_latency(&self, plan: &Plan) -> String {
        let mut text = String::from(
            "LATENCY of played parts. Each stage has its mean time in ms over the parts later than 1 s, \
             and the percentage of those parts for which it was the longest stage.\n",
        );
        for (name, meaning) in STAGE_NAMES {
            _ = writeln!(text, "  {name:8}{meaning}");
        }
        _ = write!(
            text,
            "\n{:18}{:>10}{:>6}{:>7}{:>7}",
            "", "plays", "mean", ">1s%", ">1.5s%"
        );
        text.extend(STAGE_NAMES.map(|(name, _)| format!("{name:>8}")));
        for (group, tally) in self.plays.iter().collect::<BTreeMap<_, _>>() {
            let late_count: u64 = tally.late_counts.iter().sum();
            _ = write!(
                text,
                "\n{:18}{:>10}{:>6}{:>7.2}{:>7.2}",
                group.describe(plan),
                tally.play_count,
                tally.total_latency / tally.play_count as Time / MILLISECOND,
                100.0 * late_count as f64 / tally.play_count as f64,
                100.0 * tally.very_late_count as f64 / tally.play_count as f64,
            );
            for (time, count) in tally.stage_times.iter().zip(tally.late_counts) {
                let mean_ms = time / late_count.max(1) as Time / MILLISECOND;
                _ = write!(
                    text,
                    " {:>7}",
                    format!("{mean_ms}/{}", 100 * count / late_count.max(1))
                );
            }
        }
        text
    }
}

impl Group {
    fn describe(self, plan: &Plan) -> String {
        let name_phase = |is_joining| if is_joining { "joining" } else { "playing" };
        match self {
            Self::Audience {
                is_raider,
                is_joining,
            } => {
                format!(
                    "{} {}",
                    if is_raider { "raiders" } else { "others" },
                    name_phase(is_joining)
                )
            }
            Self::Period { is_joining, index } => {
                format!(
                    "{} at {} s",
                    name_phase(is_joining),
                    Time::from(index) * PERIOD_SECONDS
                )
            }
            Self::Ranks(exponent) => format!("ranks from {}", 10_u32.pow(exponent)),
            Self::Site(site) => format!("site {}", plan.scenario.network.sites[site as usize]),
            Self::Hops(count) => format!("{count} hops"),
            Self::MaliciousHops(count) => format!("{count} malicious hops"),
        }
    }
}

fn add_elements<T: Copy + std::ops::AddAssign>(sums: &mut [T], values: &[T]) {
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum += *value;
    }
}
