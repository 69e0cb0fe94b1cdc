//! P5 and P8 for one session, and its latency and join time.

use std::ops::Range;

use super::playback::{Playback, ROUNDING_TOLERANCE};
use super::summary::{Cohort, Counter, Summary, WorstCases};
use super::{Context, format_time, rewind};
use crate::interval::{END_OF_TIME, IntervalSet};
use crate::report::WorstCase;
use crate::{Excuse, MAX_RESUME_DELAY, Property, SessionLog, Time, to_seconds};

pub fn check_liveness(
    context: &Context,
    session: &SessionLog,
    playback: &Playback,
    summary: &mut Summary,
) {
    let period = context.get_session_period(session);
    let access = context.topology.compute_access(session, period.clone());
    summary.add_count(Counter::Sessions, 1);
    summary.add_count(
        Counter::SessionsWithoutHonestRelay,
        access.is_empty().into(),
    );
    let width = summary.bucket_width;
    for time in ((period.start + width - 1) / width * width..period.end.min(context.setup.end_time))
        .step_by(width as usize)
    {
        summary.get_bucket(time).viewer_count += 1;
    }

    let honest_path = compute_honest_path(context, session, &access);
    let stepped = &context
        .topology
        .get_viewer_faults(session.info.session)
        .clock_stepped;
    let path = honest_path.subtract(stepped);
    let excused = context.compute_excused(session.info.site, &access);
    let max_lag = context.convert_bound(context.setup.criteria.live_lag_max_s);
    let exempt: IntervalSet = (context.setup.criteria.live_exempt_s.iter())
        .map(|&[start, end]| crate::convert_seconds(start)..crate::convert_seconds(end))
        .collect();
    let check = SessionCheck {
        context,
        session,
        playback,
        period,
        path: path.subtract(&excused),
        judged: path
            .trim(max_lag, 0)
            .subtract(&excused)
            .subtract(&exempt)
            .clip(context.setup.warmup_end_time..END_OF_TIME),
        cohorts: list_cohorts(context, session),
        max_lag,
    };
    let fresh = check.compute_fresh();
    check.check_reported_state(&fresh, summary);
    if let Some(sequence) = session.info.rewind_sequence {
        return rewind::check_rewind(context, session, playback, sequence, &check.path, summary);
    }
    let live = playback.live.intersect(&fresh).subtract(&playback.skipped);
    check.check_outages(&live, summary);
    check.check_join(summary);
    check.measure_latency(&path, summary);
    let excuses = [
        (
            Excuse::Warmup,
            (-END_OF_TIME..context.setup.warmup_end_time).into(),
        ),
        (
            Excuse::NoHonestPath,
            IntervalSet::all().subtract(&honest_path),
        ),
        (Excuse::SteppedClock, stepped.clone()),
        (Excuse::LeakOrFork, excused),
        (Excuse::Exempt, exempt),
        (Excuse::NewPath, IntervalSet::all()),
    ];
    let mut unjudged = IntervalSet::from(check.period).subtract(&check.judged);
    for (excuse, times) in excuses {
        let covered = unjudged.intersect(&times);
        let experience = summary.excuses.entry(excuse).or_default();
        experience.judged_time += covered.sum_durations();
        experience.outage_time += covered.subtract(&live).sum_durations();
        unjudged = unjudged.subtract(&times);
    }
}

/// Returns when the viewer has an honest path.
fn compute_honest_path(
    context: &Context,
    session: &SessionLog,
    access: &IntervalSet,
) -> IntervalSet {
    let Context {
        setup,
        topology,
        channel,
        ..
    } = context;
    let info = &session.info;
    let faults = topology.get_viewer_faults(info.session);
    let first_offer_time = channel
        .offers
        .first()
        .map_or(END_OF_TIME, |&(time, _)| time + setup.offer_duration);
    access
        .intersect(topology.get_link(info.site, context.streamer_site))
        .clip(first_offer_time..setup.load_end_time)
        .subtract(&channel.stopped)
        .subtract(&faults.compute_slow_link(
            setup.link_mbit_s[info.link_class as usize],
            setup.get_channel(channel.rank).mbit_s,
        ))
}

fn list_cohorts(context: &Context, session: &SessionLog) -> Vec<Cohort> {
    let info = &session.info;
    let period = context.get_session_period(session);
    let eclipses = &context.topology.get_viewer_faults(info.session).eclipses;
    let memberships = [
        (Cohort::All, true),
        (Cohort::Raiders, info.is_raider),
        (
            Cohort::EarlierViewers,
            !info.is_raider
                && context
                    .channel
                    .raids
                    .iter()
                    .any(|(time, _)| period.contains(time)),
        ),
        (
            Cohort::UnpopularChannels,
            info.channel as usize > context.setup.watched_channel_count / 2,
        ),
        (Cohort::Site(info.site), true),
        (Cohort::LinkClass(info.link_class), true),
        (
            Cohort::Eclipsed,
            eclipses
                .iter()
                .any(|(_, honest_relays)| !honest_relays.is_empty()),
        ),
    ];
    memberships
        .into_iter()
        .filter_map(|(cohort, is_member)| is_member.then_some(cohort))
        .collect()
}

struct SessionCheck<'a> {
    context: &'a Context<'a>,
    session: &'a SessionLog,
    playback: &'a Playback,
    period: Range<Time>,
    /// When the viewer has an honest path, and no leak or fork excuses the channel.
    path: IntervalSet,
    /// When P5b applies.
    judged: IntervalSet,
    cohorts: Vec<Cohort>,
    max_lag: Time,
}

impl SessionCheck<'_> {
    /// Returns when the media on display is at most `max_lag` old. A part plays for its
    /// duration at constant lag, and then its last frame ages.
    fn compute_fresh(&self) -> IntervalSet {
        let displayed = &self.playback.displayed;
        let end_times = displayed
            .iter()
            .skip(1)
            .map(|part| part.display_time)
            .chain([END_OF_TIME]);
        displayed
            .iter()
            .zip(end_times)
            .filter(|(part, _)| part.display_time - part.capture_time <= self.max_lag)
            .map(|(part, end_time)| {
                part.display_time..end_time.min(part.capture_time + part.duration + self.max_lag)
            })
            .collect()
    }

    /// P5a. A stopped viewer reports nothing, so that time is not judged.
    fn check_reported_state(&self, fresh: &IntervalSet, summary: &mut Summary) {
        summary.add_count(Counter::Checks(Property::P5a), 1);
        let stopped = &self
            .context
            .topology
            .get_viewer_faults(self.session.info.session)
            .stopped;
        let unobserved = stopped.trim(0, -MAX_RESUME_DELAY);
        let stale = self.playback.live.subtract(fresh).subtract(&unobserved);
        for Range { start, end } in stale
            .iter()
            .filter(|interval| interval.end - interval.start > ROUNDING_TOLERANCE)
        {
            let message = format!(
                "reported `live` for {} with a lag above {}",
                format_time(end - start),
                format_time(self.max_lag)
            );
            summary.add_violation(self.context.build_viewer_violation(
                Property::P5a,
                start,
                self.session,
                &message,
            ));
        }
        let starting = IntervalSet::from(
            self.period.start..self.playback.started_time.unwrap_or(self.period.end),
        );
        let duration = starting.subtract(stopped).sum_durations();
        if duration > self.max_lag && self.session.info.rewind_sequence.is_none() {
            let message = format!("reported `starting` for {}", format_time(duration));
            summary.add_violation(self.context.build_viewer_violation(
                Property::P5a,
                self.period.start + self.max_lag,
                self.session,
                &message,
            ));
        }
    }

    /// P5b.
    fn check_outages(&self, live: &IntervalSet, summary: &mut Summary) {
        let (setup, judged) = (self.context.setup, &self.judged);
        let outages = judged.subtract(live);
        // Recovery gets no grace after the path returns, but a joiner gets its time to start.
        let present = self
            .path
            .clip(self.period.start + self.max_lag..END_OF_TIME);
        summary.audience.add_viewer(&present, live);
        if let Some(first) = live.iter().next() {
            let established = first.start..END_OF_TIME;
            summary.established.judged_time += judged.clip(established.clone()).sum_durations();
            summary.established.outage_time += outages.clip(established).sum_durations();
        }
        let advancing = self
            .playback
            .displayed
            .iter()
            .map(|part| part.display_time..part.display_time + part.duration);
        summary.add_count(
            Counter::FrozenTime,
            judged.subtract(&advancing.collect()).sum_durations() as u64,
        );
        summary.add_count(Counter::Checks(Property::P5b), (!judged.is_empty()).into());
        summary.update_buckets(judged, |bucket, duration| {
            bucket.experience.judged_time += duration
        });
        summary.update_buckets(&outages, |bucket, duration| {
            bucket.experience.outage_time += duration
        });
        for &cohort in &self.cohorts {
            let experience = summary.cohorts.entry(cohort).or_default();
            experience.judged_time += judged.sum_durations();
            experience.outage_time += outages.sum_durations();
        }
        for Range { start, end } in outages.iter() {
            self.add_worst_case(&mut summary.worst_outages, start..end);
            if end - start > self.context.convert_bound(setup.criteria.outage_max_s) {
                let message = format!(
                    "was not live for {} despite an honest path",
                    format_time(end - start)
                );
                summary.add_violation(self.context.build_viewer_violation(
                    Property::P5b,
                    start,
                    self.session,
                    &message,
                ));
            }
        }
    }

    /// P8 and the join time. A join is judged if the path lasts until the first play or the bound.
    fn check_join(&self, summary: &mut Summary) {
        let (setup, join_time) = (self.context.setup, self.period.start);
        let delay = self.playback.first_play_time.map(|time| time - join_time);
        if !self
            .path
            .covers(join_time..join_time + delay.unwrap_or(END_OF_TIME).min(self.max_lag))
        {
            return;
        }
        if join_time < setup.warmup_end_time {
            return summary.warmup_join.record(delay);
        }
        summary.add_count(Counter::Checks(Property::P8), 1);
        self.add_worst_case(
            &mut summary.worst_joins,
            join_time..self.playback.first_play_time.unwrap_or(self.period.end),
        );
        summary.get_bucket(join_time).experience.join.record(delay);
        for &cohort in &self.cohorts {
            summary
                .cohorts
                .entry(cohort)
                .or_default()
                .join
                .record(delay);
        }
        if self.has_waited(self.max_lag) {
            let outcome = delay.map_or("never played".into(), |delay| {
                format!("first played after {}", format_time(delay))
            });
            let miss = self.context.build_viewer_violation(
                Property::P8,
                join_time,
                self.session,
                &format!("was given an honest relay but {outcome}"),
            );
            if self.has_waited(self.max_lag + crate::convert_seconds(setup.criteria.outage_max_s)) {
                summary.add_violation(miss);
            } else {
                summary.add_miss(Counter::SlowJoins, miss);
            }
        }
    }

    /// Returns whether the viewer spent its first `duration` on an honest path without a play.
    fn has_waited(&self, duration: Time) -> bool {
        let deadline = self.period.start + duration;
        self.path.covers(self.period.start..deadline)
            && self
                .playback
                .first_play_time
                .is_none_or(|time| time > deadline)
    }

    fn add_worst_case(&self, cases: &mut WorstCases, Range { start, end }: Range<Time>) {
        cases.add_case(end - start, || WorstCase {
            viewer: self.session.info.session,
            channel: self.session.info.channel,
            start_s: to_seconds(start),
            duration_s: to_seconds(end - start),
            detail: self.context.describe_viewer(self.session, start),
        });
    }

    /// Measures every part that is offered on an honest path that lasts another `max_lag`.
    /// `unexcused_path` also has the time that a leak or fork excuses.
    fn measure_latency(&self, unexcused_path: &IntervalSet, summary: &mut Summary) {
        let (setup, media) = (self.context.setup, &self.context.channel.media);
        let plays = &self.playback.plays;
        let first_play_time = self.playback.first_play_time.unwrap_or(END_OF_TIME);
        let mut latencies = Vec::new();
        let mut slowest = None;
        let measured = self.path.trim(0, self.max_lag);
        for window in unexcused_path
            .trim(0, self.max_lag)
            .iter_within(setup.warmup_end_time..END_OF_TIME)
        {
            let [first, end] = [window.start, window.end].map(|bound| {
                media.partition_point(|&(time, _)| time + setup.offer_duration < bound)
            });
            for &(capture_time, sign_index) in &media[first..end] {
                let play_index = sign_index
                    .and_then(|index| plays.binary_search_by_key(&index, |&(index, _)| index).ok());
                let latency = play_index.map(|index| plays[index].1 - capture_time);
                let offer_time = capture_time + setup.offer_duration;
                summary.unexcused_latency.record(latency);
                if !measured.contains(offer_time) {
                    continue;
                }
                summary
                    .get_bucket(offer_time)
                    .experience
                    .latency
                    .record(latency);
                if offer_time >= first_play_time {
                    summary.steady_latency.record(latency);
                } else if latency.is_none() {
                    summary.add_count(Counter::PartsBeforeFirstPlay, 1);
                }
                latencies.push(latency);
                slowest = slowest.max(latency.map(|latency| (latency, capture_time)));
            }
        }
        if let Some((latency, capture_time)) = slowest {
            summary.slowest_latency.record(Some(latency));
            self.add_worst_case(
                &mut summary.worst_latencies,
                capture_time..capture_time + latency,
            );
        }
        for &cohort in &self.cohorts {
            let distribution = &mut summary.cohorts.entry(cohort).or_default().latency;
            latencies
                .iter()
                .for_each(|&latency| distribution.record(latency));
        }
    }
}
