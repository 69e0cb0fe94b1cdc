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
    let answered_weight: f64 = answers.iter().map(|it| get_weight(it)).sum();
    let mut roster_weights = Vec::from_iter(answers.iter().map(|it| it.roster_weight));
    roster_weights.sort_unstable();
    let roster_weight = f64::from(roster_weights[answers.len() / 2]);
    let coverage = (answered_weight / roster_weight).min(1.0);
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
