//! P4 for a rewind, which fetches one saved segment after another.

use super::playback::Playback;
use super::summary::Summary;
use super::{Context, format_time, storage};
use crate::interval::IntervalSet;
use crate::{Check, Property, SessionLog};

/// Checks that a session that rewinds to `first_sequence` never waits longer for a part, while it
/// has `path`, than a fetch may take. A revoked segment is due only if a vouch for it has spread.
pub fn check_rewind(
    context: &Context,
    session: &SessionLog,
    playback: &Playback,
    first_sequence: u64,
    path: &IntervalSet,
    summary: &mut Summary,
) {
    let (channel, info) = (context.channel, &session.info);
    let bound = context.convert_bound(context.setup.criteria.fetch_max_s);
    let plays = playback.plays.iter().map(|&(index, time)| {
        let (_, sign) = &channel.signs[index];
        (time, sign.part.position.sequence + u64::from(sign.is_last))
    });
    let mut waits: Vec<_> = plays.chain([(info.join_time, first_sequence)]).collect();
    waits.sort_unstable();
    let has_path = path.covers(info.join_time..info.join_time + bound);
    summary.mark_exercised(Check::Rewind, has_path);
    if has_path {
        summary
            .rewind_start
            .record(waits.get(1).map(|&(time, _)| time - info.join_time));
    }
    for (index, &(start_time, sequence)) in waits.iter().enumerate() {
        let window = start_time..start_time + bound;
        let is_late = waits
            .get(index + 1)
            .is_none_or(|&(time, _)| time > window.end);
        if is_late
            && path.covers(window.clone())
            && storage::is_play_promised(context, info, sequence, window)
        {
            let message = format!(
                "rewound but played nothing of segment {sequence} within {}",
                format_time(bound)
            );
            summary.add_violation(context.build_viewer_violation(
                Property::P4,
                start_time,
                session,
                &message,
            ));
        }
    }
}
