//! Judges the shares, and turns a summary into a report.

use std::collections::BTreeSet;

use super::text::{describe_cohort, describe_fault};
use super::{
    CohortResult, ExcusedTime, FaultMark, Figures, GoalResult, PropertyResult, Report,
    TimelinePoint, ViewerFigures, Violation, WorkResult,
};
use crate::check::summary::{Bucket, Cohort, Counter, Experience, RelayUsage, Summary};
use crate::check::work::WorkLedger;
use crate::{Check, Fault, FaultKind, Property, RelayIndex, SECOND, Setup, Time, to_seconds};

/// A run whose load generator is later than this at p99 is void.
const MAX_GENERATOR_LATENESS_MS: f64 = 100.0;
/// A rate counts as sustained over this time.
const SUSTAINED_TIME: Time = 10 * SECOND;

impl Report {
    pub(crate) fn new(
        setup: &Setup,
        faults: &[(Time, Fault)],
        ledger: &WorkLedger,
        mut summary: Summary,
    ) -> Self {
        let work = ledger.summarize_roles(setup, faults);
        let figures = build_figures(setup, faults, &summary, &work);
        judge_live_shares(setup, &mut summary);
        judge_isolation(setup, &figures, &mut summary);
        judge_resilience(setup, &figures, &mut summary);
        let join_count = summary.get_count(Counter::Checks(Property::P8));
        judge_misses(
            &mut summary,
            Counter::SlowJoins,
            join_count,
            setup.criteria.live_share_min,
        );
        let save_count = summary.save.count_values();
        judge_misses(
            &mut summary,
            Counter::SlowSaves,
            save_count,
            setup.criteria.saved_share_min,
        );
        judge_misses(
            &mut summary,
            Counter::UnpromisedLosses,
            figures.fetch_count,
            1.0 - setup.criteria.saved_lost_share_max,
        );
        if let Some(lateness) = figures
            .generator_lateness_p99_ms
            .filter(|&lateness| lateness > MAX_GENERATOR_LATENESS_MS)
        {
            summary.void_reasons.push(format!("the load generator's p99 lateness is {lateness:.0} ms; the limit is {MAX_GENERATOR_LATENESS_MS} ms"));
        }
        if summary.get_count(Counter::OfferedBytes) == 0 {
            summary.void_reasons.push("no media was offered".to_owned());
        }

        let is_judged = |property| {
            matches!(property, Property::Stability | Property::Resilience)
                || setup.criteria.properties.contains(&property)
        };
        let properties = Property::ALL.map(|property| PropertyResult {
            property,
            is_judged: is_judged(property),
            check_count: if property == Property::Stability {
                setup.relays.len() as u64
            } else {
                summary.get_count(Counter::Checks(property))
            },
            violation_count: summary.get_count(Counter::Violations(property)),
        });
        let cohorts = summary
            .cohorts
            .iter()
            .map(|(&cohort, experience)| CohortResult {
                name: describe_cohort(setup, cohort),
                judged_viewer_s: to_seconds(experience.judged_time),
                figures: experience.into(),
            });
        let faults = faults.iter().map(|(time, fault)| FaultMark {
            start_s: to_seconds(*time),
            end_s: fault.end_time.map(to_seconds),
            description: describe_fault(setup, &fault.kind),
        });
        let violations: Vec<_> = summary
            .violations
            .values()
            .flatten()
            .filter(|violation| is_judged(violation.property))
            .cloned()
            .collect();
        Self {
            scenario: setup.name.clone(),
            backend: setup.backend.clone(),
            seed: setup.seed,
            passed: violations.is_empty() && summary.void_reasons.is_empty(),
            properties: properties.into(),
            not_exercised: Check::ALL
                .into_iter()
                .filter(|&check| summary.get_count(Counter::Exercised(check)) == 0)
                .collect(),
            excused: list_excused_times(&summary),
            violations,
            goals: judge_goals(setup, &figures),
            figures,
            cohorts: cohorts.collect(),
            tails: super::tails::list_tails(&summary),
            faults: faults.collect(),
            timeline: build_timeline(&summary, ledger),
            work,
            worst_outages: summary.worst_outages.0,
            worst_joins: summary.worst_joins.0,
            worst_latencies: summary.worst_latencies.0,
            void_reasons: BTreeSet::from_iter(summary.void_reasons)
                .into_iter()
                .collect(),
            notes: BTreeSet::from_iter(summary.notes).into_iter().collect(),
        }
    }
}

impl From<&Experience> for ViewerFigures {
    fn from(experience: &Experience) -> Self {
        Self {
            latency_p50_ms: experience.latency.get_quantile_ms(0.5),
            latency_p99_ms: experience.latency.get_quantile_ms(0.99),
            join_p50_ms: experience.join.get_quantile_ms(0.5),
            join_p99_ms: experience.join.get_quantile_ms(0.99),
            live_share: compute_ratio(
                (experience.judged_time - experience.outage_time) as u64,
                experience.judged_time as u64,
            ),
        }
    }
}

fn build_figures(
    setup: &Setup,
    faults: &[(Time, Fault)],
    summary: &Summary,
    work: &[WorkResult],
) -> Figures {
    let (goodput_peak_mbit_s, goodput_share) = measure_goodput(setup, faults, summary);
    let all = summary
        .cohorts
        .get(&Cohort::All)
        .cloned()
        .unwrap_or_default();
    let ViewerFigures {
        latency_p50_ms,
        latency_p99_ms,
        join_p50_ms,
        join_p99_ms,
        live_share,
    } = (&all).into();
    let usage = sum_honest_usage(faults, summary);
    let rendition_play_count: u64 = summary.rendition_play_counts.values().sum();
    let played_bytes = summary
        .buckets
        .iter()
        .map(|bucket| bucket.played_bytes)
        .sum();
    let (save_count, fetch_count) = (summary.save.count_values(), summary.fetch.count_values());
    Figures {
        relay_count: setup.relays.len(),
        channel_count: setup.channels.len(),
        peak_viewer_count: summary
            .buckets
            .iter()
            .map(|bucket| bucket.viewer_count)
            .max()
            .unwrap_or(0),
        session_count: summary.get_count(Counter::Sessions),
        sessions_without_honest_relay: summary.get_count(Counter::SessionsWithoutHonestRelay),
        latency_p50_ms,
        latency_p99_ms,
        worst_cohort_latency_p99_ms: summary
            .cohorts
            .values()
            .filter_map(|cohort| cohort.latency.get_quantile_ms(0.99))
            .reduce(f64::max),
        steady_latency_p99_ms: summary.steady_latency.get_quantile_ms(0.99),
        unexcused_latency_p99_ms: summary.unexcused_latency.get_quantile_ms(0.99),
        isolated_viewer_share: compute_ratio(
            summary.get_count(Counter::IsolatedSessions),
            summary.get_count(Counter::ContestedSessions),
        ),
        missing_part_share: compute_ratio(all.latency.count_infinite(), all.latency.count_values()),
        missing_at_join_share: compute_ratio(
            summary.get_count(Counter::PartsBeforeFirstPlay),
            all.latency.count_values(),
        ),
        join_p50_ms,
        join_p99_ms,
        live_share,
        established_live_share: ViewerFigures::from(&summary.established).live_share,
        recovery_s: summary.audience.measure_recovery(setup, faults),
        goodput_peak_mbit_s,
        goodput_share,
        work_ratio: work
            .iter()
            .flat_map(WorkResult::list_ratios)
            .map(|(_, worst)| worst.ratio)
            .reduce(f64::max),
        frozen_share: compute_ratio(
            summary.get_count(Counter::FrozenTime),
            all.judged_time as u64,
        ),
        gap_count: summary.get_count(Counter::Gaps),
        best_rendition_share: compute_ratio(
            summary.get_count(Counter::BestRenditionPlays),
            rendition_play_count,
        ),
        rendition_shares: (summary.rendition_play_counts.iter())
            .map(|(&rendition, &count)| (rendition, count as f64 / rendition_play_count as f64))
            .collect(),
        revocation_max_ms: summary.revocation.get_quantile_ms(1.0),
        proof_max_ms: summary.proof.get_quantile_ms(1.0),
        fork_detect_max_ms: summary.fork_detection.get_quantile_ms(1.0),
        rival_played_max_s: to_seconds(summary.max_rival_play_time),
        save_p99_ms: summary.save.get_quantile_ms(0.99),
        saved_share: compute_ratio(
            save_count - summary.get_count(Counter::SlowSaves),
            save_count,
        ),
        unsaved_share: compute_ratio(
            summary.get_count(Counter::UnsavedSegments),
            summary.get_count(Counter::OfferedSegments),
        ),
        fetch_count,
        rival_fetch_count: summary.get_count(Counter::AmbiguousFetches),
        rewind_start_p50_ms: summary.rewind_start.get_quantile_ms(0.5),
        rewind_start_p99_ms: summary.rewind_start.get_quantile_ms(0.99),
        fetch_p99_ms: summary.fetch.get_quantile_ms(0.99),
        saved_lost_share: compute_ratio(summary.get_count(Counter::LostSegments), fetch_count),
        played_bytes,
        relay_sent_bytes: usage.sent_bytes,
        overhead: compute_ratio(
            usage.sent_bytes,
            played_bytes + 3 * summary.get_count(Counter::OfferedBytes),
        ),
        payload_copies_per_relay: compute_ratio(usage.payload_bytes, usage.distinct_payload_bytes),
        streamer_growth: summary.streamer_growths.iter().copied().reduce(f64::max),
        relay_cpu_seconds_per_gb: (usage.cpu_time > 0)
            .then(|| to_seconds(usage.cpu_time) / (played_bytes as f64 / 1e9)),
        generator_lateness_p99_ms: summary.lateness.get_quantile_ms(0.99),
    }
}

/// Returns the best sustained goodput, and the share of it that remains in the second half of a
/// raid or `go_live` event, which is long enough for that. The worst such event counts.
fn measure_goodput(
    setup: &Setup,
    faults: &[(Time, Fault)],
    summary: &Summary,
) -> (f64, Option<f64>) {
    let width = summary.bucket_width;
    let compute_mbit_s = |buckets: &[Bucket]| {
        let byte_count: u64 = buckets.iter().map(|bucket| bucket.timely_bytes).sum();
        byte_count as f64 * 8.0 / (buckets.len() as Time * width) as f64
    };
    let windows = summary
        .buckets
        .windows((SUSTAINED_TIME / width).max(1) as usize);
    let peak_mbit_s = windows.map(compute_mbit_s).fold(0.0, f64::max);
    let shares = faults.iter().filter_map(|(start, fault)| {
        let end = fault.end_time.unwrap_or(Time::MAX).min(setup.load_end_time);
        let is_overload = matches!(
            fault.kind,
            FaultKind::Raid { .. } | FaultKind::GoLive { .. }
        );
        let buckets = summary
            .buckets
            .get((start.midpoint(end) / width) as usize..(end / width) as usize)?;
        (is_overload && end - start >= 2 * SUSTAINED_TIME && !buckets.is_empty())
            .then(|| compute_mbit_s(buckets) / peak_mbit_s)
    });
    (peak_mbit_s, shares.reduce(f64::min))
}

fn list_excused_times(summary: &Summary) -> Vec<ExcusedTime> {
    let experiences = summary
        .excuses
        .values()
        .chain(summary.cohorts.get(&Cohort::All));
    let total_time: Time = experiences.map(|experience| experience.judged_time).sum();
    let excuses = summary
        .excuses
        .iter()
        .filter(|(_, experience)| experience.judged_time > 0);
    excuses
        .map(|(&reason, experience)| ExcusedTime {
            reason,
            viewer_s: to_seconds(experience.judged_time),
            share: experience.judged_time as f64 / total_time as f64,
            live_share: ViewerFigures::from(experience).live_share,
        })
        .collect()
}

fn sum_honest_usage(faults: &[(Time, Fault)], summary: &Summary) -> RelayUsage {
    let mut malicious = BTreeSet::<RelayIndex>::new();
    for (_, fault) in faults {
        if let FaultKind::Malicious { relays } = &fault.kind {
            malicious.extend(relays);
        }
    }
    let mut total = RelayUsage::default();
    for (_, usage) in summary
        .relay_usage
        .iter()
        .filter(|(relay, _)| !malicious.contains(relay))
    {
        total.sent_bytes += usage.sent_bytes;
        total.payload_bytes += usage.payload_bytes;
        total.distinct_payload_bytes += usage.distinct_payload_bytes;
        total.cpu_time += usage.cpu_time;
    }
    total
}

fn judge_live_shares(setup: &Setup, summary: &mut Summary) {
    let shares: Vec<_> = summary
        .cohorts
        .iter()
        .map(|(&cohort, experience)| (cohort, ViewerFigures::from(experience).live_share))
        .collect();
    for (cohort, share) in shares {
        let minimum = if cohort == Cohort::All {
            setup.criteria.live_share_min
        } else {
            setup.criteria.cohort_live_share_min
        };
        if let Some(share) = share.filter(|&share| share < minimum) {
            let message = format!(
                "the live share of {} is {share:.5}, expected at least {minimum}",
                describe_cohort(setup, cohort)
            );
            summary.add_violation(Violation::new(
                Property::P5b,
                setup.warmup_end_time,
                message,
            ));
        }
    }
}

fn judge_isolation(setup: &Setup, figures: &Figures, summary: &mut Summary) {
    let maximum = setup.criteria.isolated_viewer_share_max;
    if let Some(share) = (figures.isolated_viewer_share).filter(|&share| share > maximum) {
        let message = format!("isolated_viewer_share is {share:.5}, expected at most {maximum}");
        summary.add_violation(Violation::new(Property::P6, setup.load_end_time, message));
    }
}

/// Judges the bounds that the scenario states. One whose figure does not apply voids the run.
fn judge_resilience(setup: &Setup, figures: &Figures, summary: &mut Summary) {
    let criteria = &setup.criteria;
    let at_most = |limit: Option<f64>| limit.map(|limit| 0.0..=limit);
    let at_least = |limit: Option<f64>| limit.map(|limit| limit..=f64::INFINITY);
    let bounds = [
        (
            "recovery_s",
            figures.recovery_s,
            at_most(criteria.recovery_max_s),
        ),
        (
            "unsaved_share",
            figures.unsaved_share,
            at_most(criteria.unsaved_share_max),
        ),
        (
            "work_ratio",
            figures.work_ratio,
            at_most(criteria.work_ratio_max),
        ),
        (
            "goodput_share",
            figures.goodput_share,
            at_least(criteria.goodput_share_min),
        ),
        (
            "established_live_share",
            figures.established_live_share,
            at_least(criteria.established_live_share_min),
        ),
        (
            "best_rendition_share",
            figures.best_rendition_share,
            at_least(criteria.best_rendition_share_min),
        ),
    ];
    for (name, figure, range) in bounds {
        let Some(range) = range else { continue };
        let Some(figure) = figure else {
            summary.void_reasons.push(format!(
                "`pass` bounds {name}, which this run does not measure"
            ));
            continue;
        };
        summary.add_count(Counter::Checks(Property::Resilience), 1);
        if !range.contains(&figure) {
            let message = format!(
                "{name} is {figure:.4}, expected {} to {}",
                range.start(),
                range.end()
            );
            summary.add_violation(Violation::new(
                Property::Resilience,
                setup.load_end_time,
                message,
            ));
        }
    }
}

/// Turns the misses under `counter` into violations if too few of `total` succeeded.
fn judge_misses(summary: &mut Summary, counter: Counter, total: u64, minimum_share: f64) {
    let miss_count = summary.get_count(counter);
    if compute_ratio(total - miss_count, total).is_some_and(|share| share < minimum_share)
        && let Some(misses) = summary.misses.remove(&counter)
    {
        summary.add_count(
            Counter::Violations(misses[0].property),
            miss_count - misses.len() as u64,
        );
        misses
            .into_iter()
            .for_each(|miss| summary.add_violation(miss));
    }
}

fn judge_goals(setup: &Setup, figures: &Figures) -> Vec<GoalResult> {
    let goals = [
        (
            "latency_p99_ms",
            setup.goals.latency_p99_ms,
            figures.latency_p99_ms,
        ),
        ("join_p99_ms", setup.goals.join_p99_ms, figures.join_p99_ms),
        ("overhead", setup.goals.overhead_max, figures.overhead),
        (
            "saved_lost_share",
            setup.goals.saved_lost_share_max,
            figures.saved_lost_share,
        ),
    ];
    goals
        .into_iter()
        .filter_map(|(figure, limit, value)| {
            limit.map(|limit| GoalResult {
                figure,
                limit,
                value,
                is_met: value.map(|value| value <= limit),
            })
        })
        .collect()
}

fn build_timeline(summary: &Summary, ledger: &WorkLedger) -> Vec<TimelinePoint> {
    let convert_to_mbit_s = |bytes: u64| bytes as f64 * 8.0 / summary.bucket_width as f64;
    let step_seconds = summary.bucket_width / SECOND;
    let points = (0..)
        .zip(&summary.buckets)
        .map(|(index, bucket)| TimelinePoint {
            time_s: to_seconds(index * summary.bucket_width),
            viewer_count: bucket.viewer_count,
            sent_mbit_s: convert_to_mbit_s(bucket.sent_bytes),
            played_mbit_s: convert_to_mbit_s(bucket.played_bytes),
            goodput_mbit_s: convert_to_mbit_s(bucket.timely_bytes),
            relay_received_messages: ledger
                .sum_relay_inputs(index * step_seconds..(index + 1) * step_seconds),
            relay_cores: bucket.relay_cpu_time as f64 / summary.bucket_width as f64,
            save_p50_ms: bucket.save.get_quantile_ms(0.5),
            save_p99_ms: bucket.save.get_quantile_ms(0.99),
            figures: (&bucket.experience).into(),
        });
    points.collect()
}

fn compute_ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}
