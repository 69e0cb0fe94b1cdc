//! P7: a raid does not reach the streamer.

use super::Context;
use super::summary::{Counter, Summary};
use crate::{Check, Property, SECOND, Time};

/// The length of the baseline before a raid, and of the tail after it.
const MARGIN: Time = 10 * SECOND;

pub fn check_raids(context: &Context, summary: &mut Summary) {
    let channel = context.channel;
    for &time in &channel.streamer_contacts {
        summary.add_violation(
            context.build_violation(
                Property::P7,
                time,
                "the streamer accepted a connection, or a viewer dialled a host that is no relay"
                    .to_owned(),
            ),
        );
    }
    for &(start, end) in &channel.raids {
        let costs = measure_cost(context, start - MARGIN, start).zip(measure_cost(
            context,
            start,
            end + MARGIN,
        ));
        let Some((before, during)) = costs else {
            summary.void_reasons.push(format!(
                "channel {} has no streamer traffic to compare before and during its raid",
                channel.rank
            ));
            continue;
        };
        let growth = during / before;
        summary.add_count(Counter::Checks(Property::P7), 1);
        summary.streamer_growths.push(growth);
        summary.mark_exercised(Check::StreamerGrowth, true);
        if growth > context.setup.criteria.streamer_growth_max {
            let message = format!(
                "the streamer's traffic per byte offered grew {growth:.2} times, from {before:.2} to {during:.2}"
            );
            summary.add_violation(context.build_violation(Property::P7, start, message));
        }
    }
}

/// Returns the streamer's bytes per byte offered, over the traffic samples taken from `start` to `end`.
fn measure_cost(context: &Context, start: Time, end: Time) -> Option<f64> {
    let samples = &context.channel.streamer_traffic;
    let [first, end] =
        [start, end].map(|bound| samples.partition_point(|&(time, _)| time <= bound));
    let covered_from = samples[..first].last().map_or(Time::MIN, |&(time, _)| time);
    let covered = covered_from..samples[first..end].last()?.0;
    let traffic: u64 = samples[first..end].iter().map(|&(_, bytes)| bytes).sum();
    let offers = context
        .channel
        .offers
        .iter()
        .filter(|(time, _)| covered.contains(&(time + context.setup.offer_duration)));
    let offered: u64 = offers.map(|&(_, length)| u64::from(length)).sum();
    (offered > 0 && traffic > 0).then(|| traffic as f64 / offered as f64)
}
