//! The findings of many seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::finding::{Class, Finding, Metric, Verdict};
use crate::scenario::Family;

/// Seeds that the report names for each finding.
const EXAMPLE_COUNT: usize = 5;

/// The findings of many seeds. Its `Display` form is a set of tables.
pub struct Report {
    verdicts: Vec<(u64, Verdict)>,
}

/// How a measured availability is compared with its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tolerance {
    /// As it is.
    Exact,
    /// With three standard deviations to spare, for a sample that is too small to show the target.
    Statistical,
}

impl Report {
    pub(crate) fn from_verdicts(verdicts: Vec<(u64, Verdict)>) -> Self {
        Self { verdicts }
    }

    /// Returns whether there is no violation, known or not, and every availability target is met.
    pub fn is_passed(&self) -> bool {
        self.list_seeds_by_class().is_empty()
            && self.list_missed_targets(Tolerance::Exact).is_empty()
    }

    /// Returns the seeds with a violation of each class that no accepted limit explains.
    pub fn list_seeds_by_class(&self) -> BTreeMap<Class, BTreeSet<u64>> {
        let findings = self.list_seeds_by_finding().into_iter();
        let classes = findings.filter_map(|(finding, seeds)| match finding {
            Finding::Violation(class) => Some((class, seeds)),
            Finding::Limit(_) => None,
        });
        classes.collect()
    }

    /// Describes each availability that is below its target, and each accepted limit that occurs in too many seeds.
    pub fn list_missed_targets(&self, tolerance: Tolerance) -> Vec<String> {
        let samples = self.count_samples().into_iter();
        let missed = samples.filter(|&((_, metric), (failure_count, count))| {
            let allowed_count = metric.get_max_failure_share() * count as f64;
            failure_count as f64
                > match tolerance {
                    Tolerance::Exact => allowed_count,
                    Tolerance::Statistical => add_margin(allowed_count),
                }
        });
        let lines = missed.map(|((family, metric), (failure_count, count))| {
            format!("{family:?}: {failure_count} of {count} of {metric:?} failed")
        });
        lines.chain(self.list_exceeded_limits()).collect()
    }

    fn list_exceeded_limits(&self) -> Vec<String> {
        let families = self
            .verdicts
            .iter()
            .map(|(seed, _)| Family::from_seed(*seed));
        let seed_count = families
            .filter(|family| matches!(family, Family::Faults | Family::Leases))
            .count();
        let findings = self.list_seeds_by_finding().into_iter();
        let lines = findings.filter_map(|(finding, seeds)| {
            let Finding::Limit(limit) = finding else {
                return None;
            };
            let max_count = add_margin(limit.get_max_seed_share() * seed_count as f64);
            (seeds.len() as f64 > max_count).then(|| {
                format!(
                    "{limit:?} in {} seeds, expected at most {max_count}",
                    seeds.len()
                )
            })
        });
        lines.collect()
    }

    /// Returns how often each situation arose that a check needs.
    pub fn sum_coverage(&self) -> BTreeMap<&'static str, u64> {
        let mut sums = BTreeMap::new();
        for (&situation, count) in self
            .verdicts
            .iter()
            .flat_map(|(_, verdict)| &verdict.coverage)
        {
            *sums.entry(situation).or_default() += count;
        }
        sums
    }

    /// Returns one line for each violation that no accepted limit explains.
    pub fn describe_violations(&self) -> Vec<String> {
        let lines = self.verdicts.iter().flat_map(|(seed, verdict)| {
            let violations = verdict
                .violations
                .iter()
                .filter(|violation| violation.limit.is_none());
            violations.map(move |violation| {
                format!(
                    "seed {seed}: {:?}: {}",
                    violation.class, violation.description
                )
            })
        });
        lines.collect()
    }

    fn list_seeds_by_finding(&self) -> BTreeMap<Finding, BTreeSet<u64>> {
        let mut seeds = BTreeMap::<_, BTreeSet<_>>::new();
        for (seed, verdict) in &self.verdicts {
            for violation in &verdict.violations {
                seeds
                    .entry(violation.to_finding())
                    .or_default()
                    .insert(*seed);
            }
        }
        seeds
    }

    /// Returns the number of failures, and of all samples.
    fn count_samples(&self) -> BTreeMap<(Family, Metric), (u64, u64)> {
        let mut counts = BTreeMap::<_, (u64, u64)>::new();
        for (seed, verdict) in &self.verdicts {
            for &(metric, is_success) in &verdict.samples {
                let (failure_count, count) = counts
                    .entry((Family::from_seed(*seed), metric))
                    .or_default();
                *count += 1;
                if !is_success {
                    *failure_count += 1;
                }
            }
        }
        counts
    }
}

/// Returns `expected_count` plus three standard deviations.
fn add_margin(expected_count: f64) -> f64 {
    (expected_count + 3.0 * expected_count.sqrt()).ceil()
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seed_count = self.verdicts.len();
        writeln!(formatter, "Findings in {seed_count} seeds")?;
        for (finding, seeds) in self.list_seeds_by_finding() {
            let (kind, name) = match finding {
                Finding::Violation(class) => (
                    format!("{:?}", class.get_expectation()),
                    format!("{class:?}"),
                ),
                Finding::Limit(limit) => ("Limit".into(), format!("{limit:?}")),
            };
            let percent = 100.0 * seeds.len() as f64 / seed_count as f64;
            let examples = Vec::from_iter(seeds.iter().take(EXAMPLE_COUNT));
            writeln!(
                formatter,
                "  {kind:9}{name:30}{:6} {percent:6.2}%  {examples:?}",
                seeds.len()
            )?;
        }
        for line in self.list_exceeded_limits() {
            writeln!(formatter, "  {line}")?;
        }
        writeln!(formatter, "Availability")?;
        for ((family, metric), (failure_count, count)) in self.count_samples() {
            let percent = 100.0 * (count - failure_count) as f64 / count as f64;
            let target_percent = 100.0 * (1.0 - metric.get_max_failure_share());
            let name = format!("{family:?} {metric:?}");
            writeln!(
                formatter,
                "  {name:39}{count:6} {percent:6.2}%  target {target_percent:.1}%"
            )?;
        }
        writeln!(formatter, "Coverage")?;
        for (situation, count) in self.sum_coverage() {
            writeln!(formatter, "  {situation:37}{count:8}")?;
        }
        Ok(())
    }
}
