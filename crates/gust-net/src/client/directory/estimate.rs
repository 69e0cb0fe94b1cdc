//! Estimates an audience from the unsigned counts of a channel's first ranks. See `journal/audience-estimates.md`.
//!
//! The sum of the pushes is exact among honest relays, but one home may rightly serve nearly all viewers, so no
//! relay's count can be checked against another's. Subscriptions are spread evenly, so they can. They bound the sum.

use gust_log::MAX_SAMPLE_WEIGHT_MBIT;

/// Random relays to which each viewer subscribes for control records.
const SUBSCRIPTIONS_PER_VIEWER: f64 = 5.0;
/// Standard deviations that pass as chance, of one relay's count and of their sum.
const RELAY_DEVIATION_COUNT: f64 = 1.5;
const TOTAL_DEVIATION_COUNT: f64 = 2.0;
/// The share by which one relay's count may differ beyond chance, and by which all together may.
const RELAY_TOLERANCE: f64 = 0.25;
const TOTAL_TOLERANCE: f64 = 0.1;
/// A sample without any subscription is still likely if this many were expected.
const UNSEEN_COUNT: f64 = 3.0;
/// Subscribers without a push, such as status queries, raise an estimate only from this many on.
const MIN_RAISED_COUNT: f64 = 5.0;
/// The sum rises by a tenth or more in each round while most counts are above it, and so reaches any audience.
const MAX_ROUND_COUNT: usize = 200;
/// An audience that may have this size needs more ranks. Colluders cannot make 20 viewers look so few.
const WIDE_VIEWER_COUNT: f64 = 8.0;
/// From this many estimated viewers for each relay on, a fifth of the relays move an estimate by under a factor of two.
const RELIABLE_VIEWERS_PER_RELAY: f64 = 2.5;
/// Below that, they can hide half of the viewers, and this many more for each relay.
const HIDDEN_VIEWERS_PER_RELAY: f64 = 0.2;

/// What one relay claims about a channel, and its certified weight.
#[derive(Clone, Copy, Debug)]
pub struct RelayCounts {
    /// See [`gust_wire::ChannelReport::pushed_count`].
    pub pushed_count: u32,
    /// See [`gust_wire::ChannelReport::subscriber_count`].
    pub subscriber_count: u32,
    /// The weight in its certificate.
    pub weight_mbit: u32,
    /// See [`gust_wire::DirectoryMessage::Reports`].
    pub roster_weight: u32,
}

/// Returns the number of viewers that the `counts` of a channel's first ranks imply, unless under half of them answered.
pub fn estimate_audience(counts: &[Option<RelayCounts>]) -> Option<u64> {
    let answers = Vec::from_iter(counts.iter().flatten());
    if answers.is_empty() || answers.len() * 2 < counts.len() {
        return None;
    }
    let (answered_weight, coverage) = compute_coverage(&answers);
    let shares = (answers.iter()).map(|it| {
        (
            f64::from(it.subscriber_count),
            get_weight(it) / answered_weight,
        )
    });
    let total = sum_plausible_counts(&Vec::from_iter(shares));

    let margin =
        TOTAL_TOLERANCE * total + TOTAL_DEVIATION_COUNT * (total * (1.0 - coverage)).sqrt();
    let to_viewers = |count: f64| count.max(0.0) / (SUBSCRIPTIONS_PER_VIEWER * coverage);
    let pushed_count: f64 = answers.iter().map(|it| f64::from(it.pushed_count)).sum();
    let last_ranks = &answers[answers.len() * 3 / 4..];
    let has_later_carriers = coverage < 0.5
        && last_ranks.iter().filter(|it| it.pushed_count > 0).count() * 2 > last_ranks.len();
    let min_count = match has_later_carriers {
        true => total,
        false => total - margin - UNSEEN_COUNT,
    };
    let lowest = Some(to_viewers(min_count)).filter(|&count| count >= MIN_RAISED_COUNT);
    let highest = to_viewers(total + margin + UNSEEN_COUNT);
    Some(pushed_count.clamp(lowest.unwrap_or(0.0), highest).round() as u64)
}

/// Returns a bound on the audience if the sample is so thin that lying relays could move [`estimate_audience`] by
/// over a factor of two. People are then shown this bound, and not the estimate.
pub fn bound_audience(counts: &[Option<RelayCounts>]) -> Option<u64> {
    let viewer_count = estimate_audience(counts)? as f64;
    let answers = Vec::from_iter(counts.iter().flatten());
    let relay_count = answers.len() as f64 / compute_coverage(&answers).1;
    (viewer_count < RELIABLE_VIEWERS_PER_RELAY * relay_count)
        .then_some((2.0 * viewer_count + HIDDEN_VIEWERS_PER_RELAY * relay_count).ceil() as u64)
}

/// Returns the weight of `answers`, which is not empty, and its share of the roster's.
fn compute_coverage(answers: &[&RelayCounts]) -> (f64, f64) {
    let answered_weight: f64 = answers.iter().map(|it| get_weight(it)).sum();
    let mut roster_weights = Vec::from_iter(answers.iter().map(|it| it.roster_weight));
    roster_weights.sort_unstable();
    let roster_weight = f64::from(roster_weights[answers.len() / 2]);
    (answered_weight, (answered_weight / roster_weight).min(1.0))
}

/// Returns whether the plain sum of either count implies an audience that needs the counts of more ranks.
pub(super) fn is_wide_audience(counts: &[Option<RelayCounts>]) -> bool {
    let answers = counts.iter().flatten();
    let scale_subscribers = |it: &RelayCounts| {
        f64::from(it.subscriber_count) * f64::from(it.roster_weight)
            / (get_weight(it) * SUBSCRIPTIONS_PER_VIEWER * counts.len() as f64)
    };
    let pushed_count: f64 = answers.clone().map(|it| f64::from(it.pushed_count)).sum();
    pushed_count.max(answers.map(scale_subscribers).sum()) >= WIDE_VIEWER_COUNT
}

fn get_weight(counts: &RelayCounts) -> f64 {
    f64::from(counts.weight_mbit.clamp(1, MAX_SAMPLE_WEIGHT_MBIT))
}

/// Sums counts, each of which is expected to be its share of that sum, and is limited to what chance explains.
/// It is the lowest sum that is consistent in this way.
fn sum_plausible_counts(counts_and_shares: &[(f64, f64)]) -> f64 {
    let mut total = 0.0;
    for _ in 0..MAX_ROUND_COUNT {
        let limit_count = |&(count, share): &(f64, f64)| {
            let expected: f64 = total * share;
            let margin = RELAY_TOLERANCE * expected + RELAY_DEVIATION_COUNT * expected.sqrt();
            count.clamp(expected - margin, (expected + margin).max(1.0))
        };
        let next_total: f64 = counts_and_shares.iter().map(limit_count).sum();
        if (next_total - std::mem::replace(&mut total, next_total)).abs() < 0.01 {
            break;
        }
    }
    total
}
