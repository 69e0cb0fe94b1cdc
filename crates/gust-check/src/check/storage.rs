//! P4: segments are saved in three true domains, in time, and stay fetchable.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::copies::CopyDuty;
use super::summary::{Counter, Summary};
use super::{Context, format_time};
use crate::channel_log::SegmentLog;
use crate::interval::IntervalSet;
use crate::topology::SAVE_DOMAIN_COUNT;
use crate::{
    Author, Check, CrashMode, Digest, Fetch, FetchWarning, Position, Property, RelayIndex, SECOND,
    SessionInfo, Sign, SiteIndex, Time,
};

/// Saved segments survive the loss of this many relays at once.
const TOLERATED_LOSS_COUNT: usize = 2;
/// Shards that restore a segment.
const DATA_SHARD_COUNT: usize = 8;
/// Lost copies are rebuilt within this time, after which more relays may be lost.
const REPAIR_TIME: Time = 30 * SECOND;

/// `quorum` is when the streamer is connected to three domains.
pub fn check_storage(context: &Context, quorum: &IntervalSet, summary: &mut Summary) {
    let channel = context.channel;
    summary.add_count(
        Counter::OfferedBytes,
        channel
            .offers
            .iter()
            .map(|&(_, length)| u64::from(length))
            .sum(),
    );
    let is_named = |relay, time: Time| {
        (channel.holder_times.get(&relay)).is_some_and(|&named_time| named_time <= time)
    };
    let duty = CopyDuty::new(context, quorum);
    for (&sequence, segment) in &channel.segments {
        duty.check_segment(sequence, segment, summary);
        let Some(time) = segment.saved_time else {
            continue;
        };
        summary.add_count(Counter::Checks(Property::P4), 1);
        if find_saved_header(context, sequence, segment).is_none() {
            let ackers = segment
                .acks
                .iter()
                .filter(|&&(ack_time, ..)| ack_time <= time)
                .map(|&(_, relay, _)| relay);
            let message = format!(
                "segment {sequence} was called saved without matching acks from three domains; ackers [{}]",
                context.describe_relays(ackers, time)
            );
            summary.add_violation(context.build_violation(Property::P4, time, message));
        } else if find_acknowledged_header(context, sequence, segment, is_named).is_none() {
            let message =
                format!("segment {sequence} was called saved on relays that no record names");
            summary.add_violation(context.build_violation(Property::P4, time, message));
        }
    }
    check_save_times(context, quorum, summary);
    for (end_time, fetch) in &channel.fetches {
        check_fetch(context, &duty, *end_time, fetch, summary);
    }
}

/// Returns the signed header that relays in three true domains had acknowledged at the save.
fn find_saved_header(context: &Context, sequence: u64, segment: &SegmentLog) -> Option<Digest> {
    find_acknowledged_header(context, sequence, segment, |_, _| true)
}

/// The same among the acks whose relay and time are `is_counted`.
fn find_acknowledged_header(
    context: &Context,
    sequence: u64,
    segment: &SegmentLog,
    is_counted: impl Fn(RelayIndex, Time) -> bool,
) -> Option<Digest> {
    let saved_time = segment.saved_time?;
    let mut domains = BTreeMap::<Digest, BTreeSet<&str>>::new();
    for &(_, relay, header) in segment
        .acks
        .iter()
        .filter(|&&(time, relay, _)| time <= saved_time && is_counted(relay, time))
    {
        domains
            .entry(header)
            .or_default()
            .insert(&context.setup.relays[relay as usize].domain);
    }
    let is_signed = |header| {
        context
            .channel
            .find_sign(header)
            .is_some_and(|(_, sign)| sign.part.position.sequence == sequence)
    };
    domains
        .into_iter()
        .find(|(header, domains)| domains.len() >= SAVE_DOMAIN_COUNT && is_signed(*header))
        .map(|(header, _)| header)
}

/// Judges each segment whose streamer stayed connected until the save or its deadline.
fn check_save_times(context: &Context, quorum: &IntervalSet, summary: &mut Summary) {
    let (setup, channel) = (context.setup, context.channel);
    let bound = context.convert_bound(setup.criteria.save_max_s);
    let excused = context.compute_excused(context.streamer_site, &IntervalSet::all());
    let judged = quorum
        .subtract(&channel.stopped)
        .subtract(&excused)
        .clip(setup.warmup_end_time..setup.end_time);
    // Offers that were never signed have no sequence. Each second of them counts as one segment.
    let mut offer_times = BTreeMap::<Result<u64, Time>, Time>::new();
    for &(capture_time, sign_index) in &channel.media {
        let segment = sign_index
            .map(|index| channel.signs[index].1.part.position.sequence)
            .ok_or(capture_time / SECOND);
        offer_times.insert(segment, capture_time + setup.offer_duration);
        if let Some((_, sign)) = sign_index.map(|index| &channel.signs[index])
            && let Some(time) = channel
                .segments
                .get(&sign.part.position.sequence)
                .and_then(|segment| segment.saved_time)
            && time - capture_time <= bound
            && sign.capture_time == capture_time
        {
            summary.get_bucket(time).timely_bytes += u64::from(sign.length);
        }
    }
    for (segment, offer_time) in offer_times {
        let saved_time = segment
            .ok()
            .and_then(|sequence| channel.segments.get(&sequence)?.saved_time);
        let delay = saved_time.map(|time| time - offer_time);
        if channel.stopped.is_empty()
            && channel.attacks.is_empty()
            && channel.revocations.is_empty()
        {
            summary.add_count(Counter::OfferedSegments, 1);
            summary.add_count(Counter::UnsavedSegments, delay.is_none().into());
        }
        if !judged.covers(offer_time..offer_time + delay.unwrap_or(bound).min(bound)) {
            continue;
        }
        summary.save.record(delay);
        summary.get_bucket(offer_time).save.record(delay);
        if delay.is_none_or(|delay| delay > bound) {
            let message = match segment {
                Ok(sequence) => format!(
                    "segment {sequence} was saved {}",
                    super::spread::describe_delay(delay)
                ),
                Err(_) => "offered media was never signed".to_owned(),
            };
            summary.add_miss(
                Counter::SlowSaves,
                context.build_violation(Property::P4, offer_time, message),
            );
        }
    }
}

fn check_fetch(
    context: &Context,
    duty: &CopyDuty,
    end_time: Time,
    fetch: &Fetch,
    summary: &mut Summary,
) {
    let Fetch {
        sequence,
        start_time,
        ..
    } = *fetch;
    let is_retained = |segment: &&SegmentLog| {
        segment
            .saved_time
            .is_some_and(|time| start_time <= time + context.setup.retention)
    };
    let Some(segment) = context.channel.segments.get(&sequence).filter(is_retained) else {
        return;
    };
    let window = start_time..start_time + context.convert_bound(context.setup.criteria.fetch_max_s);
    let saved_header = find_saved_header(context, sequence, segment);
    let ackers = list_ackers(segment, start_time);
    let is_vouch_due =
        is_vouch_promised(context, fetch.site, saved_header, &ackers, window.clone());
    let is_lost = |(&relay, &time): (&RelayIndex, &Time)| {
        let status = context.topology.get_relay(relay);
        status.is_honest
            && !(status.listening.covers(window.clone())
                && has_copy(context, relay, time..window.end))
    };
    summary.mark_exercised(Check::Fetch, true);
    summary.mark_exercised(Check::FetchAfterLoss, ackers.iter().any(is_lost));
    let relays = &[&fetch.bootstrap_relays[..], &context.setup.seed_relays].concat();
    let has_copies = is_fetch_promised(context, fetch.site, relays, &ackers, window.clone());
    let has_shards = is_rebuild_promised(context, fetch.site, relays, segment, window.clone());
    summary.mark_exercised(Check::FetchFromShards, has_shards && !has_copies);
    let contains_sign = |payloads: Option<&Vec<Digest>>, predicate: &dyn Fn(&Sign) -> bool| {
        payloads.is_some_and(|payloads| {
            list_matching_chains(context, sequence, payloads)
                .into_iter()
                .flatten()
                .any(predicate)
        })
    };
    // A segment that a crash cut short may come back with further parts of the same chain.
    let is_saved = |sign: &Sign| saved_header.is_none_or(|header| sign.part.header == header);
    let payloads = fetch.result.as_ref().ok();
    // Without a vouch, a cold client cannot tell which of two signed branches was saved, so it
    // reports a dispute and offers both.
    let is_ambiguous = !is_vouch_due
        && fetch.warning == FetchWarning::Disputed
        && !contains_sign(payloads, &is_saved)
        && contains_sign(payloads, &|sign| sign.author != Author::Streamer)
        && fetch
            .rival_results
            .iter()
            .any(|rival| contains_sign(Some(rival), &is_saved));
    let are_rivals_signed = fetch
        .rival_results
        .iter()
        .all(|rival| contains_sign(Some(rival), &|_| true));
    let is_exact = are_rivals_signed && (is_ambiguous || contains_sign(payloads, &is_saved));
    summary.add_count(Counter::AmbiguousFetches, is_ambiguous.into());
    summary.add_count(Counter::Checks(Property::P4), 1);
    summary
        .fetch
        .record(is_exact.then_some(end_time - start_time));
    let problem = match &fetch.result {
        Ok(_) if !is_exact => "returned other bytes than were saved".to_owned(),
        Ok(_) if end_time > window.end => format!("took {}", format_time(end_time - start_time)),
        Ok(_) if is_vouch_due && fetch.warning != FetchWarning::None => {
            "distrusted it although the streamer had vouched for it".to_owned()
        }
        Ok(_) => return,
        Err(error) => format!("failed ({error})"),
    };
    summary.add_count(Counter::LostSegments, 1);
    let message = format!(
        "the fetch of saved segment {sequence} {problem}; ackers [{}], bootstrap relays [{}]",
        context.describe_relays(ackers.keys().copied(), start_time),
        context.describe_relays(fetch.bootstrap_relays.iter().copied(), start_time),
    );
    let violation = context.build_violation(Property::P4, start_time, message);
    let has_honest_copy = ackers.iter().any(|(&relay, &time)| {
        context.topology.get_relay(relay).is_honest && has_copy(context, relay, time..window.end)
    });
    // Once the saved branch is lost, a thief's is all that a client can find. With a warning, that is a loss.
    let is_remaining_rival = (fetch.warning == FetchWarning::Disputed
        || fetch.warning == FetchWarning::UntrustedKey && !has_honest_copy)
        && are_rivals_signed
        && contains_sign(payloads, &|sign| sign.author != Author::Streamer)
        && !fetch
            .rival_results
            .iter()
            .any(|rival| contains_sign(Some(rival), &is_saved));
    let is_wrong = fetch.result.is_ok() && !is_exact && !is_remaining_rival;
    // A segment that is spread outlasts its liars and the tolerated losses.
    let is_spread_due = (duty.find_spread_deadline(segment)).is_some_and(|time| time <= start_time)
        && can_bootstrap(context, fetch.site, relays, &window)
        && is_within_fault_budget(context, fetch.site, &list_honest(context, &ackers), window);
    if is_wrong || has_copies || has_shards || is_spread_due {
        summary.add_violation(violation);
    } else {
        summary.add_miss(Counter::UnpromisedLosses, violation.clone());
        summary
            .notes
            .push(format!("Lost outside the promise: {violation}"));
    }
}

/// Returns the signed chains, last part first, whose payloads in `sequence` are `payloads`.
fn list_matching_chains<'a>(
    context: &Context<'a>,
    sequence: u64,
    payloads: &[Digest],
) -> Vec<Vec<&'a Sign>> {
    let channel = context.channel;
    let Some(part) = (payloads.len() as u32).checked_sub(1) else {
        return Vec::new();
    };
    let last_position = Position { sequence, part };
    let collect_chain = |(_, last): &(Time, Sign)| -> Vec<_> {
        channel
            .iter_chain(last.part.header)
            .take(payloads.len())
            .map(|index| &channel.signs[index].1)
            .collect()
    };
    channel
        .get_signs_between(last_position, last_position)
        .iter()
        .map(collect_chain)
        .filter(|chain| {
            chain
                .iter()
                .map(|sign| &sign.part.payload)
                .eq(payloads.iter().rev())
        })
        .collect()
}

/// Returns the relays that had acknowledged `segment` by `time`, and when.
fn list_ackers(segment: &SegmentLog, time: Time) -> BTreeMap<RelayIndex, Time> {
    let acks = segment
        .acks
        .iter()
        .filter(|&&(ack_time, ..)| ack_time <= time);
    acks.map(|&(time, relay, _)| (relay, time)).collect()
}

/// Returns whether `sequence` was saved before `window`, and a viewer must be able to play it.
pub fn is_play_promised(
    context: &Context,
    viewer: &SessionInfo,
    sequence: u64,
    window: Range<Time>,
) -> bool {
    let channel = context.channel;
    let Some(segment) = channel.segments.get(&sequence) else {
        return false;
    };
    let retained = window.end - context.setup.retention..=window.start;
    let (header, ackers) = (
        find_saved_header(context, sequence, segment),
        list_ackers(segment, window.start),
    );
    let sign = header.and_then(|header| channel.find_sign(header));
    let is_unrevoked =
        sign.is_some_and(|(_, sign)| sign.part.key >= channel.find_floor(window.end));
    segment
        .saved_time
        .is_some_and(|time| retained.contains(&time))
        && (is_unrevoked
            || is_vouch_promised(context, viewer.site, header, &ackers, window.clone()))
        && (is_fetch_promised(
            context,
            viewer.site,
            &viewer.bootstrap_relays,
            &ackers,
            window.clone(),
        ) || is_rebuild_promised(
            context,
            viewer.site,
            &viewer.bootstrap_relays,
            segment,
            window,
        ))
}

/// Returns whether enough honest holders of the segment's shards kept their disks and are reachable.
fn is_rebuild_promised(
    context: &Context,
    site: SiteIndex,
    bootstrap_relays: &[RelayIndex],
    segment: &SegmentLog,
    window: Range<Time>,
) -> bool {
    let Some((time, holders)) = segment
        .spread
        .as_ref()
        .filter(|(time, _)| *time <= window.start)
    else {
        return false;
    };
    let is_reachable = |relay| {
        context
            .topology
            .compute_reachability(site, relay)
            .covers(window.clone())
    };
    // A receipt can precede the end of spreading by the streamer's attempts.
    let period = segment.saved_time.unwrap_or(*time)..window.end;
    let usable = holders
        .iter()
        .filter(|&&relay| is_reachable(relay) && has_copy(context, relay, period.clone()));
    can_bootstrap(context, site, bootstrap_relays, &window) && usable.count() >= DATA_SHARD_COUNT
}

/// Returns whether an unrevoked vouch for the segment that ends in `header` has had the time of a
/// save to get to an honest acker, which is reachable from `site` throughout `window`.
fn is_vouch_promised(
    context: &Context,
    site: SiteIndex,
    header: Option<Digest>,
    ackers: &BTreeMap<RelayIndex, Time>,
    window: Range<Time>,
) -> bool {
    let (channel, topology) = (context.channel, context.topology);
    let bound = context.convert_bound(context.setup.criteria.save_max_s);
    let is_held = |delivery: Range<Time>, relay, ack_time| {
        let reachable = topology.compute_reachability(context.streamer_site, relay);
        let usable = reachable
            .subtract(&topology.get_relay(relay).disk_full)
            .subtract(&channel.stopped);
        usable.covers(delivery)
            && has_copy(context, relay, ack_time..window.end)
            && topology
                .compute_reachability(site, relay)
                .covers(window.clone())
    };
    let vouches = header.and_then(|header| channel.vouches.get(&header));
    vouches.into_iter().flatten().any(|&(time, key)| {
        key >= channel.find_floor(window.end)
            && time + bound <= window.start
            && ackers
                .iter()
                .any(|(&relay, &ack_time)| is_held(time..time + bound, relay, ack_time))
    })
}

/// Returns whether an honest acker was reachable, or three of them suffered only tolerated losses.
fn is_fetch_promised(
    context: &Context,
    site: SiteIndex,
    bootstrap_relays: &[RelayIndex],
    ackers: &BTreeMap<RelayIndex, Time>,
    window: Range<Time>,
) -> bool {
    let topology = context.topology;
    let is_reachable = |relay| {
        topology
            .compute_reachability(site, relay)
            .covers(window.clone())
    };
    let honest = list_honest(context, ackers);
    can_bootstrap(context, site, bootstrap_relays, &window)
        && (honest.iter().any(|&(relay, time)| {
            is_reachable(relay) && has_copy(context, relay, time..window.end)
        }) || honest.len() >= SAVE_DOMAIN_COUNT
            && is_within_fault_budget(context, site, &honest, window.clone()))
}

fn list_honest(context: &Context, ackers: &BTreeMap<RelayIndex, Time>) -> Vec<(RelayIndex, Time)> {
    let ackers = ackers.iter().map(|(&relay, &time)| (relay, time));
    (ackers.filter(|&(relay, _)| context.topology.get_relay(relay).is_honest)).collect()
}

/// Returns whether a client at `site` reaches an honest relay that it was given throughout `window`.
fn can_bootstrap(
    context: &Context,
    site: SiteIndex,
    bootstrap_relays: &[RelayIndex],
    window: &Range<Time>,
) -> bool {
    bootstrap_relays.iter().any(|&relay| {
        (context.topology.compute_listed_reachability(site, relay)).covers(window.clone())
    })
}

/// Returns whether `relay` kept its disk through `period`, which starts at its ack.
fn has_copy(context: &Context, relay: RelayIndex, period: Range<Time>) -> bool {
    let mut crashes = context.topology.get_relay(relay).crashes.iter();
    !crashes.any(|&(time, mode)| {
        mode == CrashMode::Destroy && (period.start - SECOND..period.end).contains(&time)
    })
}

/// Returns whether copies were lost no faster than repair must keep up with. Any relay may hold a
/// repaired copy, so from the first loss of one of the `ackers` on, every relay counts that is
/// down, cut off from `site` or without its old disk at some time in `window`.
fn is_within_fault_budget(
    context: &Context,
    site: SiteIndex,
    ackers: &[(RelayIndex, Time)],
    window: Range<Time>,
) -> bool {
    let find_loss_time = |relay: RelayIndex, since: Time| {
        let status = context.topology.get_relay(relay);
        let reachable = status
            .listening
            .intersect(context.topology.get_link(site, status.site));
        let outages = IntervalSet::all().subtract(&reachable);
        let outage = outages
            .iter()
            .find(|outage| outage.start >= since && outage.end > window.start);
        let destructions = status
            .crashes
            .iter()
            .filter(|&&(time, mode)| mode == CrashMode::Destroy && time >= since);
        let times = destructions
            .map(|&(time, _)| time)
            .chain(outage.map(|outage| outage.start));
        times.filter(|&time| time < window.end).min()
    };
    let ack_time = ackers.iter().map(|&(_, time)| time).min().unwrap_or(0);
    // An acker without a later loss was already cut off from `site` when it acknowledged.
    let acker_loss_times = ackers
        .iter()
        .map(|&(relay, _)| find_loss_time(relay, ack_time - SECOND).unwrap_or(ack_time));
    let since = acker_loss_times.min().unwrap_or(0);
    let relays = 0..context.topology.relays.len() as RelayIndex;
    let mut loss_times: Vec<Time> = relays
        .filter_map(|relay| {
            find_loss_time(relay, since)
                .or(ackers.iter().any(|acker| acker.0 == relay).then_some(since))
        })
        .collect();
    loss_times.sort_unstable();
    loss_times
        .windows(TOLERATED_LOSS_COUNT + 1)
        .all(|times| times[TOLERATED_LOSS_COUNT] - times[0] >= REPAIR_TIME)
}
