//! Checks a finished run and writes its report files.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use anyhow::Context;
use gust_check::{ChannelInfo, History, RelayIndex, RelayInfo, Report, Setup, Time};
use gust_log::{ChannelId, HOME_COUNT, RankKey, compute_storage_order};
use rayon::prelude::*;

use crate::actors::{derive_certificate, derive_key};
use crate::scenario::{convert_milliseconds, convert_seconds};
use crate::workload::{Party, Plan};

/// Checks the `history` that `backend` recorded for `plan`. `clock_uncertainty` is the
/// disagreement between the clocks of the hosts, and 0 on one machine.
pub fn check_run(
    plan: &Plan,
    backend: &str,
    clock_uncertainty: Time,
    mut history: History,
) -> Report {
    let scenario = &plan.scenario;
    if scenario.wide_storage == Some(false) {
        let text = "The scenario turns wide storage off, which the product has on.".into();
        history.record(0, gust_check::Record::Note { text });
    }
    if let Some(weight @ 2..) = scenario.viewers.weight {
        let text = format!(
            "Each simulated viewer, except those of unweighted raids, stands for {weight} that use the same relays. Bytes, CPU time, \
            connections and all figures count them {weight} times. Each relay sees the viewers of fewer channels, so it \
            has fewer feeds and less fork comparison than it should, and a large run's figures are too good."
        );
        history.record(0, gust_check::Record::Note { text });
    }
    let relays = plan.relays.iter().map(|relay| RelayInfo {
        site: relay.site,
        domain: relay.domain.clone(),
        cores: relay.cores,
        start_time: relay.start_time,
    });
    let rank_keys: Vec<_> = (0..plan.relays.len() as RelayIndex)
        .map(|index| RankKey::from(derive_certificate(plan, index).content()))
        .collect();
    let channels = plan.channels.par_iter().map(|channel| {
        let id = derive_key(plan, Party::Streamer(channel.rank))
            .public_key()
            .into();
        ChannelInfo {
            site: channel.site,
            mbit_s: channel.mbit_s,
            witnesses: if channel.is_contested {
                list_witnesses(plan, &rank_keys, id)
            } else {
                Vec::new()
            },
            storage_relays: list_storage_relays(plan, &rank_keys, id),
        }
    });
    let sizes = scenario.channels.list_renditions();
    let setup = Setup {
        name: scenario.name.clone(),
        backend: backend.to_owned(),
        seed: scenario.seed,
        criteria: scenario.pass.clone(),
        goals: scenario.goals.clone(),
        warmup_end_time: convert_seconds(scenario.warmup_s),
        load_end_time: plan.get_load_end_time(),
        end_time: plan.get_end_time(),
        retention: convert_seconds(scenario.retention_s),
        uses_wide_storage: scenario.wide_storage.unwrap_or(true),
        offer_duration: convert_milliseconds(
            scenario
                .channels
                .part_ms
                .min(scenario.channels.segment_ms)
                .into(),
        ),
        clock_error: convert_milliseconds(scenario.clock_error_ms),
        clock_uncertainty,
        sites: scenario.network.sites.clone(),
        relays: relays.collect(),
        seed_relays: plan.get_seed_relays().to_vec(),
        channels: channels.collect(),
        watched_channel_count: scenario.channels.count as usize,
        session_weights: plan.sessions.iter().map(|session| session.weight).collect(),
        link_mbit_s: scenario.viewers.link_mbit_s.clone(),
        rendition_factors: (sizes.iter().map(|size| size / sizes[sizes.len() - 1])).collect(),
    };
    gust_check::check_history(&setup, history)
}

/// Returns the relays that are homes of a channel both at the start and once every relay has joined.
fn list_witnesses(plan: &Plan, rank_keys: &[RankKey], channel: ChannelId) -> Vec<RelayIndex> {
    let [mut initial, last] =
        [0, Time::MAX].map(|time| list_first_ranks(plan, rank_keys, channel, HOME_COUNT, time));
    initial.retain(|relay| last.contains(relay));
    initial
}

/// The ranks of a channel that take its uploads.
const STORAGE_RANK_COUNT: usize = 60;

/// Returns the relays that have a storage rank of a channel, each with the period in which it has one.
fn list_storage_relays(
    plan: &Plan,
    rank_keys: &[RankKey],
    channel: ChannelId,
) -> Vec<(RelayIndex, Range<Time>)> {
    let start_times = plan.relays.iter().map(|relay| relay.start_time);
    let end_times = BTreeSet::from_iter(start_times.filter(|&time| time > 0).chain([Time::MAX]));
    let (mut periods, mut start_time) = (Vec::<(RelayIndex, Range<Time>)>::new(), Time::MIN);
    for end_time in end_times {
        let relays = list_first_ranks(plan, rank_keys, channel, STORAGE_RANK_COUNT, end_time - 1);
        for relay in relays {
            let mut entries = periods.iter_mut();
            match entries.find(|(other, period)| *other == relay && period.end == start_time) {
                Some((_, period)) => period.end = end_time,
                None => periods.push((relay, start_time..end_time)),
            }
        }
        start_time = end_time;
    }
    periods
}

/// Returns the relays that have the first `count` ranks of a channel at `time`.
fn list_first_ranks(
    plan: &Plan,
    rank_keys: &[RankKey],
    channel: ChannelId,
    count: usize,
    time: Time,
) -> Vec<RelayIndex> {
    let (relays, keys): (Vec<RelayIndex>, Vec<RankKey>) = (0..)
        .zip(&plan.relays)
        .filter(|(_, relay)| relay.start_time <= time)
        .map(|(index, _)| (index, rank_keys[index as usize]))
        .unzip();
    let order = compute_storage_order(channel, &keys, count);
    order.into_iter().map(|index| relays[index]).collect()
}

/// Writes `report.json` and `report.html` into `output_directory`, creating it if needed.
pub fn write_report(report: &Report, output_directory: &Path) -> anyhow::Result<()> {
    let write_files = || {
        std::fs::create_dir_all(output_directory)?;
        std::fs::write(
            output_directory.join("report.json"),
            serde_json::to_vec_pretty(report)?,
        )?;
        std::fs::write(output_directory.join("report.html"), report.render_html())
    };
    write_files().with_context(|| format!("cannot write the report to {output_directory:?}"))
}
