//! The accuracy of audience estimates, and how far lying relays move them.

use std::time::Duration;

use gust_net::client::{
    AudienceQuery, RelayCounts, bound_audience, estimate_audience, list_channels,
};
use gust_testnet::{Client, Task, TestNetwork, WatchOutcome, create_channel, run_watch};
use gust_viewer::StartAt;
use gust_wire::{DirectoryMessage, Message};

use crate::{SECOND, send_requests, start_listed, start_network};

const WIDE_RANK_COUNT: usize = 64;

/// What colluders claim: pushes, subscribers and the roster's weight, or with `None` nothing at all.
type Lie = Option<[u32; 3]>;
const LIES: [Lie; 5] = [
    Some([1_000_000, 1_000_000, u32::MAX]),
    Some([0, 0, 1]),
    Some([1_000_000, 0, 1]),
    Some([0, 1_000_000, u32::MAX]),
    None,
];

/// They arrive over some seconds, and then settle on their relays.
fn add_viewers(
    network: &mut TestNetwork,
    index: u64,
    count: usize,
) -> Vec<Client<Task<WatchOutcome>>> {
    let add_viewer = |_| {
        let (config, channel) = (network.configure_viewer(), create_channel(index).1);
        network.run_for(Duration::from_millis(100));
        network.spawn_task(run_watch(config, channel, StartAt::Live, 3600 * SECOND))
    };
    let viewers = (0..count).map(add_viewer).collect();
    network.run_for_seconds(10);
    viewers
}

/// Returns the estimates of `gust status` and of `gust list` for the first channel.
fn query_estimates(network: &mut TestNetwork) -> [Option<u64>; 2] {
    let config = network.get_network().clone();
    network.run_task(async move {
        let mut query = AudienceQuery::new(config.clone(), create_channel(0).1);
        let channels = list_channels(&config).await.unwrap().channels;
        [
            query.estimate_viewer_count().await,
            channels[0].viewer_count(),
        ]
    })
}

/// Returns the true counts of the first ranks of the channel with `index`.
fn read_counts(network: &mut TestNetwork, index: u64) -> Vec<Option<RelayCounts>> {
    let channel = create_channel(index).1;
    let mut ranks = network.get_storage_order(0, channel);
    ranks.truncate(WIDE_RANK_COUNT);
    let request = DirectoryMessage::Survey {
        request_id: 0,
        channels: vec![(channel, false)],
    };
    let to_counts = |answer| match answer {
        DirectoryMessage::Reports {
            roster_weight,
            reports,
            ..
        } => Some(RelayCounts {
            pushed_count: reports[0].pushed_count,
            subscriber_count: reports[0].subscriber_count,
            weight_mbit: 1000,
            roster_weight: roster_weight as u32,
        }),
        other => panic!("{other:?}"),
    };
    (send_requests(network, &ranks, &request)
        .into_iter()
        .map(to_counts))
    .collect()
}

/// Returns `counts` after each of [`LIES`] by a random fifth of `relay_count` relays.
fn apply_lies(
    counts: &[Option<RelayCounts>],
    relay_count: usize,
    seed: u64,
) -> [Vec<Option<RelayCounts>>; LIES.len()] {
    let colluders = fastrand::Rng::with_seed(seed).choose_multiple(0..relay_count, relay_count / 5);
    LIES.map(|lie| {
        let mut counts = counts.to_vec();
        for &rank in colluders.iter().filter(|&&rank| rank < WIDE_RANK_COUNT) {
            counts[rank] = lie.map(
                |[pushed_count, subscriber_count, roster_weight]| RelayCounts {
                    pushed_count,
                    subscriber_count,
                    weight_mbit: 1000,
                    roster_weight,
                },
            );
        }
        counts
    })
}

/// Returns the lowest and the highest estimate that any of [`LIES`] gives, for each of `draw_count` random
/// fifths of `relay_count` relays.
fn list_extremes(
    counts: &[Option<RelayCounts>],
    relay_count: usize,
    draw_count: u64,
) -> Vec<[u64; 2]> {
    let find_extremes = |seed| {
        let estimates =
            apply_lies(counts, relay_count, seed).map(|it| estimate_audience(&it).unwrap());
        [estimates.iter().min(), estimates.iter().max()].map(|it| *it.unwrap())
    };
    (0..draw_count).map(find_extremes).collect()
}

/// Returns in how many of `draw_count` draws a lie makes a bound false, or moves an estimate without one by over a factor of two.
fn count_wrong_audiences(
    counts: &[Option<RelayCounts>],
    relay_count: usize,
    viewer_count: u64,
    draw_count: u64,
) -> usize {
    let is_wrong = |counts: &Vec<_>| match bound_audience(counts) {
        Some(bound) => bound < viewer_count,
        None => {
            !(viewer_count / 2..=viewer_count * 2).contains(&estimate_audience(counts).unwrap())
        }
    };
    (0..draw_count)
        .filter(|&seed| apply_lies(counts, relay_count, seed).iter().any(is_wrong))
        .count()
}

#[test]
fn estimates_follow_an_audience_within_30_percent_and_colluders_move_them_by_under_a_factor_of_two()
{
    const RELAY_COUNT: usize = 40;
    let mut network = start_network(RELAY_COUNT, 0);
    start_listed(&mut network, 0);
    network.run_for_seconds(10);
    assert_eq!(query_estimates(&mut network), [Some(0); 2]);
    add_viewers(&mut network, 0, 20);
    let leavers = add_viewers(&mut network, 0, 40);
    for estimate in query_estimates(&mut network) {
        assert!((42..=78).contains(&estimate.unwrap()), "{estimate:?}");
    }
    leavers
        .into_iter()
        .for_each(|viewer| network.kill_process(viewer));
    network.run_for_seconds(2);
    for estimate in query_estimates(&mut network) {
        assert!((14..=26).contains(&estimate.unwrap()), "{estimate:?}");
    }

    let counts = read_counts(&mut network, 0);
    for [lowest, highest] in list_extremes(&counts, RELAY_COUNT, 200) {
        assert!(lowest >= 10 && highest <= 40, "{lowest} to {highest}");
    }
    // The colluders are the first ranks, and so all of the homes.
    let ranks = network.get_storage_order(0, create_channel(0).1);
    for [pushed_count, subscriber_count, _] in LIES.into_iter().flatten() {
        for &index in &ranks[..RELAY_COUNT / 5] {
            network.set_message_filter(index, move |_, message| {
                if let Message::Directory(DirectoryMessage::Reports { reports, .. }) = message {
                    (reports[0].pushed_count, reports[0].subscriber_count) =
                        (pushed_count, subscriber_count);
                }
                Some(Duration::ZERO)
            });
        }
        for estimate in query_estimates(&mut network) {
            assert!((10..=40).contains(&estimate.unwrap()), "{estimate:?}");
        }
    }
}

#[test]
fn an_audience_is_unknown_unless_half_of_the_ranks_answer() {
    let mut network = start_network(20, 0);
    let config = network.get_network().clone();
    (9..20).for_each(|index| network.cut_power(index));
    let mut query = AudienceQuery::new(config, create_channel(0).1);
    assert_eq!(
        network.run_task(async move { query.estimate_viewer_count().await }),
        None
    );
}

fn print_row(relay_count: usize, viewer_count: usize, samples: &[Vec<Option<RelayCounts>>]) {
    let to_ratio = |estimate: u64| estimate as f64 / viewer_count as f64;
    let mut honest = Vec::from_iter(
        samples
            .iter()
            .map(|it| to_ratio(estimate_audience(it).unwrap())),
    );
    honest.sort_by(f64::total_cmp);
    let draw_count = 2000 / samples.len() as u64;
    let extremes = Vec::from_iter(
        samples
            .iter()
            .flat_map(|it| list_extremes(it, relay_count, draw_count)),
    );
    let count_share = |count: usize, total: usize| 100.0 * count as f64 / total as f64;
    let is_moved = |it: &&[u64; 2]| to_ratio(it[0]) < 0.5 || to_ratio(it[1]) > 2.0;
    println!(
        "| {relay_count} | {viewer_count} | {:.2} to {:.2}, {:.1}% beyond 30% | {:.2} to {:.2} | {:.1}% | {:.2}% shown wrongly |",
        honest[0],
        honest[honest.len() - 1],
        count_share(
            honest.iter().filter(|it| (*it - 1.0).abs() > 0.3).count(),
            honest.len()
        ),
        to_ratio(extremes.iter().map(|it| it[0]).min().unwrap()),
        to_ratio(extremes.iter().map(|it| it[1]).max().unwrap()),
        count_share(extremes.iter().filter(is_moved).count(), extremes.len()),
        count_share(
            samples
                .iter()
                .map(|it| count_wrong_audiences(it, relay_count, viewer_count as u64, draw_count))
                .sum(),
            extremes.len()
        ),
    );
}

/// Prints the simulated rows of `docs/directory.md`.
#[test]
#[ignore = "a measurement"]
fn measure_simulated_estimates() {
    for relay_count in [8, 20, 60, 300] {
        let mut network = start_network(relay_count, 7);
        let channels = 700..705;
        channels
            .clone()
            .for_each(|index| _ = start_listed(&mut network, index));
        let mut previous_count = 0;
        for viewer_count in [20, 100, 400] {
            let added_count = viewer_count - std::mem::replace(&mut previous_count, viewer_count);
            let sample_channel = |index| {
                add_viewers(&mut network, index, added_count);
                read_counts(&mut network, index)
            };
            let samples = Vec::from_iter(channels.clone().map(sample_channel));
            print_row(relay_count, viewer_count, &samples);
        }
    }
}

/// Returns the counts of a model in which viewers subscribe to five random relays, and one rank carries 100 of them.
fn draw_counts(relay_count: usize, viewer_count: usize, seed: u64) -> Vec<Option<RelayCounts>> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let carrier_count = 5 + viewer_count.saturating_sub(150).div_ceil(100);
    let mut counts = vec![[0; 2]; relay_count];
    for _ in 0..viewer_count {
        counts[rng.usize(..carrier_count)][0] += 1;
        (0..5).for_each(|_| counts[rng.usize(..relay_count)][1] += 1);
    }
    let to_counts = |&[pushed_count, subscriber_count]: &[u32; 2]| {
        Some(RelayCounts {
            pushed_count,
            subscriber_count,
            weight_mbit: 1000,
            roster_weight: 100 * relay_count as u32,
        })
    };
    counts[..WIDE_RANK_COUNT].iter().map(to_counts).collect()
}

#[test]
fn an_audience_whose_swarm_is_wider_than_the_asked_ranks_is_estimated_from_the_sample() {
    let counts = draw_counts(6000, 150_000, 0);
    assert!((105_000..=195_000).contains(&estimate_audience(&counts).unwrap()));
    for [lowest, highest] in list_extremes(&counts, 6000, 50) {
        assert!(
            lowest >= 75_000 && highest <= 300_000,
            "{lowest} to {highest}"
        );
    }
}

#[test]
fn an_audience_that_colluders_can_move_by_over_a_factor_of_two_is_shown_as_a_true_bound() {
    for viewer_count in [20, 400, 1000, 2000, 5000, 7000, 10_000, 20_000, 150_000] {
        let counts = draw_counts(6000, viewer_count, 0);
        assert_eq!(
            count_wrong_audiences(&counts, 6000, viewer_count as u64, 50),
            0,
            "{viewer_count} viewers"
        );
    }
    assert_eq!(bound_audience(&draw_counts(6000, 30_000, 0)), None);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_colluders_move_a_small_audiences_estimate_by_over_a_factor_of_two() {
    for [lowest, highest] in list_extremes(&draw_counts(6000, 20, 0), 6000, 50) {
        assert!(
            lowest >= 10 && highest <= 40,
            "known issue: {lowest} to {highest}"
        );
    }
}

/// Prints the extrapolated rows.
#[test]
#[ignore = "a measurement"]
fn measure_extrapolated_estimates() {
    for viewer_count in [20, 400, 1000, 2000, 4000, 10_000, 150_000] {
        let samples = (0..200).map(|seed| draw_counts(6000, viewer_count, seed));
        print_row(6000, viewer_count, &Vec::from_iter(samples));
    }
}
