//! Mergeable results of the checks. Its size does not depend on the number of viewers.

use std::collections::BTreeMap;

use super::recovery::Audience;
use crate::distribution::Distribution;
use crate::interval::IntervalSet;
use crate::report::{Violation, WorstCase};
use crate::{Check, Excuse, Property, RelayIndex, SECOND, Setup, SiteIndex, Time};

/// The report lists the earliest violations of each property, and counts the rest.
const MAX_LISTED_VIOLATIONS: usize = 20;
/// The report lists this many of the longest outages, joins and latencies.
const MAX_WORST_CASES: usize = 20;
/// Enough points for a plot. Longer runs get wider buckets.
const MAX_BUCKET_COUNT: Time = 300;

/// A group of viewers that is also judged by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cohort {
    All,
    Raiders,
    EarlierViewers,
    UnpopularChannels,
    Site(SiteIndex),
    LinkClass(u8),
    Eclipsed,
}

/// What a group of viewers experienced.
#[derive(Clone, Default)]
pub struct Experience {
    pub latency: Distribution,
    pub join: Distribution,
    /// Viewer time to which P5b applies.
    pub judged_time: Time,
    /// The part of `judged_time` that breaches P5b.
    pub outage_time: Time,
}

/// One step of the plots.
#[derive(Clone, Default)]
pub struct Bucket {
    pub experience: Experience,
    pub save: Distribution,
    /// Sessions in progress at the bucket's start.
    pub viewer_count: u64,
    pub sent_bytes: u64,
    pub played_bytes: u64,
    /// Payload that was played live, or saved, within the bound.
    pub timely_bytes: u64,
    pub relay_cpu_time: Time,
}

/// The longest durations of one kind, in descending order.
#[derive(Default)]
pub struct WorstCases(pub Vec<WorstCase>);

#[derive(Clone, Copy, Default)]
pub struct RelayUsage {
    pub sent_bytes: u64,
    pub payload_bytes: u64,
    pub distinct_payload_bytes: u64,
    pub cpu_time: Time,
    pub max_second_cpu_time: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    /// Opportunities to violate the property that were examined.
    Checks(Property),
    Violations(Property),
    /// Opportunities for the check to fail.
    Exercised(Check),
    /// Sessions on a channel with a fork or a revocation, and those that reached no honest relay for
    /// as long as a revocation may take.
    ContestedSessions,
    IsolatedSessions,
    Sessions,
    SessionsWithoutHonestRelay,
    OfferedBytes,
    PartsBeforeFirstPlay,
    /// Plays after the warm-up of a rendition above which the viewer's link carries none.
    BestRenditionPlays,
    Gaps,
    FrozenTime,
    SlowJoins,
    SlowSaves,
    /// Segments of undisturbed streamers, whatever the state of the relays, and those never saved.
    OfferedSegments,
    UnsavedSegments,
    LostSegments,
    /// Those of `LostSegments` that no promise covers.
    UnpromisedLosses,
    AmbiguousFetches,
}

#[derive(Default)]
pub struct Summary {
    pub violations: BTreeMap<Property, Vec<Violation>>,
    /// Misses that become violations only if their share exceeds the scenario's allowance.
    pub misses: BTreeMap<Counter, Vec<Violation>>,
    pub worst_outages: WorstCases,
    pub worst_joins: WorstCases,
    pub worst_latencies: WorstCases,
    pub cohorts: BTreeMap<Cohort, Experience>,
    pub bucket_width: Time,
    pub buckets: Vec<Bucket>,
    pub audience: Audience,
    /// What viewers experienced after they were first live.
    pub established: Experience,
    pub steady_latency: Distribution,
    /// For each session, the highest latency of a part that it played.
    pub slowest_latency: Distribution,
    /// The joins that the warm-up excuses.
    pub warmup_join: Distribution,
    /// By rendition, the parts with several renditions that were played after the warm-up.
    pub rendition_play_counts: BTreeMap<u8, u64>,
    /// The time that each excuse covers, and the part of it that was not live.
    pub excuses: BTreeMap<Excuse, Experience>,
    /// The latency on honest paths, with the time that a leak or fork excuses.
    pub unexcused_latency: Distribution,
    pub save: Distribution,
    pub fetch: Distribution,
    pub rewind_start: Distribution,
    pub revocation: Distribution,
    pub proof: Distribution,
    pub fork_detection: Distribution,
    pub lateness: Distribution,
    pub streamer_growths: Vec<f64>,
    /// The most media by a thief or second encoder that one session played.
    pub max_rival_play_time: Time,
    pub relay_usage: BTreeMap<RelayIndex, RelayUsage>,
    pub void_reasons: Vec<String>,
    pub notes: Vec<String>,
    counters: BTreeMap<Counter, u64>,
}

impl Summary {
    pub fn new(setup: &Setup) -> Self {
        let bucket_width = (setup.end_time / SECOND / MAX_BUCKET_COUNT + 1) * SECOND;
        let bucket_count = (setup.end_time + bucket_width - 1) / bucket_width;
        Self {
            bucket_width,
            buckets: vec![Bucket::default(); bucket_count as usize],
            ..Self::default()
        }
    }

    pub fn add_count(&mut self, counter: Counter, amount: u64) {
        *self.counters.entry(counter).or_default() += amount;
    }

    pub fn mark_exercised(&mut self, check: Check, is_exercised: bool) {
        if is_exercised {
            self.add_count(Counter::Exercised(check), 1);
        }
    }

    pub fn get_count(&self, counter: Counter) -> u64 {
        self.counters.get(&counter).copied().unwrap_or(0)
    }

    pub fn add_violation(&mut self, violation: Violation) {
        self.add_count(Counter::Violations(violation.property), 1);
        keep_earliest(
            self.violations.entry(violation.property).or_default(),
            [violation],
        );
    }

    pub fn add_miss(&mut self, counter: Counter, miss: Violation) {
        self.add_count(counter, 1);
        keep_earliest(self.misses.entry(counter).or_default(), [miss]);
    }

    /// Returns the bucket that contains `time`, or the nearest one.
    pub fn get_bucket(&mut self, time: Time) -> &mut Bucket {
        let index = (time / self.bucket_width).clamp(0, self.buckets.len() as Time - 1);
        &mut self.buckets[index as usize]
    }

    /// Calls `update` with each bucket that overlaps `times`, and the duration of the overlap.
    pub fn update_buckets(&mut self, times: &IntervalSet, update: impl Fn(&mut Bucket, Time)) {
        for interval in times.iter() {
            let mut time = interval.start;
            while time < interval.end {
                let end = interval
                    .end
                    .min((time.div_euclid(self.bucket_width) + 1) * self.bucket_width);
                update(self.get_bucket(time), end - time);
                time = end;
            }
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (property, violations) in other.violations {
            keep_earliest(self.violations.entry(property).or_default(), violations);
        }
        for (counter, misses) in other.misses {
            keep_earliest(self.misses.entry(counter).or_default(), misses);
        }
        for (cohort, experience) in &other.cohorts {
            self.cohorts.entry(*cohort).or_default().merge(experience);
        }
        for (bucket, other) in self.buckets.iter_mut().zip(&other.buckets) {
            bucket.experience.merge(&other.experience);
            bucket.save.merge(&other.save);
            bucket.viewer_count += other.viewer_count;
            bucket.sent_bytes += other.sent_bytes;
            bucket.played_bytes += other.played_bytes;
            bucket.relay_cpu_time += other.relay_cpu_time;
            bucket.timely_bytes += other.timely_bytes;
        }
        for (counter, amount) in other.counters {
            self.add_count(counter, amount);
        }
        self.worst_outages.merge(other.worst_outages);
        self.worst_joins.merge(other.worst_joins);
        self.worst_latencies.merge(other.worst_latencies);
        self.audience.merge(other.audience);
        self.established.merge(&other.established);
        self.steady_latency.merge(&other.steady_latency);
        self.slowest_latency.merge(&other.slowest_latency);
        self.warmup_join.merge(&other.warmup_join);
        self.unexcused_latency.merge(&other.unexcused_latency);
        for (excuse, experience) in &other.excuses {
            self.excuses.entry(*excuse).or_default().merge(experience);
        }
        for (rendition, count) in other.rendition_play_counts {
            *self.rendition_play_counts.entry(rendition).or_default() += count;
        }
        self.save.merge(&other.save);
        self.fetch.merge(&other.fetch);
        self.rewind_start.merge(&other.rewind_start);
        self.revocation.merge(&other.revocation);
        self.proof.merge(&other.proof);
        self.fork_detection.merge(&other.fork_detection);
        self.lateness.merge(&other.lateness);
        self.streamer_growths.extend(other.streamer_growths);
        self.max_rival_play_time = self.max_rival_play_time.max(other.max_rival_play_time);
        self.relay_usage.extend(other.relay_usage);
        self.void_reasons.extend(other.void_reasons);
        self.notes.extend(other.notes);
        self
    }
}

impl WorstCases {
    /// Adds the case that `describe` builds, unless `duration` is too short to be listed.
    pub fn add_case(&mut self, duration: Time, describe: impl FnOnce() -> WorstCase) {
        if self
            .0
            .get(MAX_WORST_CASES - 1)
            .is_none_or(|last| crate::to_seconds(duration) >= last.duration_s)
        {
            self.merge(Self(vec![describe()]));
        }
    }

    fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by(|left, right| {
            right
                .duration_s
                .total_cmp(&left.duration_s)
                .then(left.viewer.cmp(&right.viewer))
        });
        self.0.dedup();
        self.0.truncate(MAX_WORST_CASES);
    }
}

impl Experience {
    fn merge(&mut self, other: &Self) {
        self.latency.merge(&other.latency);
        self.join.merge(&other.join);
        self.judged_time += other.judged_time;
        self.outage_time += other.outage_time;
    }
}

fn keep_earliest(kept: &mut Vec<Violation>, added: impl IntoIterator<Item = Violation>) {
    kept.extend(added);
    kept.sort_by(|left, right| {
        left.time_s
            .total_cmp(&right.time_s)
            .then_with(|| left.message.cmp(&right.message))
    });
    // The copies of a weighted session are listed once.
    kept.dedup_by(|left, right| left.viewer.is_some() && left == right);
    kept.truncate(MAX_LISTED_VIOLATIONS);
}
