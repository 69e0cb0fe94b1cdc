//! P4: the publisher gives each saved segment its copies in time, and keeps the file until it is spread.

use std::collections::BTreeSet;

use super::summary::Summary;
use super::{Context, format_time};
use crate::channel_log::SegmentLog;
use crate::interval::IntervalSet;
use crate::topology::SAVE_DOMAIN_COUNT;
use crate::{Check, Property, Time};

/// Plain copies beside shards.
const HOME_COUNT: usize = 5;
/// Most plain copies.
const MAX_COPY_COUNT: usize = 12;

/// What one channel's publisher owes its saved segments.
pub struct CopyDuty<'a> {
    context: &'a Context<'a>,
    /// The plain copies that make a segment without shards spread.
    copy_count: usize,
    /// When the publisher runs, and reaches three domains and `copy_count` honest relays with disk space.
    due_times: IntervalSet,
}

impl<'a> CopyDuty<'a> {
    /// `quorum` is when the streamer is connected to three domains.
    pub fn new(context: &'a Context<'a>, quorum: &IntervalSet) -> Self {
        let (setup, topology, channel) = (context.setup, context.topology, context.channel);
        let relay_count = topology.permanent_relay_count;
        let max_count = match setup.uses_wide_storage {
            true => MAX_COPY_COUNT,
            false => HOME_COUNT,
        };
        let copy_count = (relay_count / 5 + SAVE_DOMAIN_COUNT).min(max_count);
        let due_times = topology
            .compute_storage_access(setup.get_channel(channel.rank), copy_count)
            .intersect(quorum)
            .subtract(&channel.stopped)
            .subtract(&context.compute_excused(context.streamer_site, &IntervalSet::all()));
        Self {
            context,
            copy_count,
            due_times,
        }
    }

    /// Returns when `segment` must be spread. `None` if its publisher never had that long in reach of enough relays.
    pub fn find_spread_deadline(&self, segment: &SegmentLog) -> Option<Time> {
        self.find_deadline(segment, self.context.setup.criteria.spread_max_s)
    }

    pub fn check_segment(&self, sequence: u64, segment: &SegmentLog, summary: &mut Summary) {
        let (context, setup) = (self.context, self.context.setup);
        let Some(saved_time) = segment.saved_time else {
            return;
        };
        let copy_deadline = self.find_deadline(segment, setup.criteria.copy_max_s);
        let spread_deadline = self.find_spread_deadline(segment);
        let removed_time =
            (segment.removed_time).filter(|&time| time < saved_time + setup.retention);
        summary.mark_exercised(Check::CopyDeadline, copy_deadline.is_some());
        summary.mark_exercised(Check::SpreadDeadline, spread_deadline.is_some());
        let is_unspread = |&time: &Time| !self.is_spread(segment, time);
        let (time, problem) = if let Some(time) = removed_time.filter(is_unspread) {
            (time, "was deleted from the spool before it was spread")
        } else if let Some(time) = copy_deadline.filter(|&time| !self.has_copies(segment, time)) {
            (time, "lacked its plain copies")
        } else if let Some(time) = spread_deadline.filter(is_unspread) {
            (time, "was not spread")
        } else {
            return;
        };
        let message = format!(
            "saved segment {sequence} {problem}, {} after its save; ackers [{}]",
            format_time(time - saved_time),
            context.describe_relays(list_ackers(segment, time), time),
        );
        summary.add_violation(context.build_violation(Property::P4, time, message));
    }

    /// Returns the end of the first `bound_s` of uninterrupted duty after the save of `segment`.
    fn find_deadline(&self, segment: &SegmentLog, bound_s: f64) -> Option<Time> {
        let (setup, saved_time) = (self.context.setup, segment.saved_time?);
        let bound = self.context.convert_bound(bound_s);
        let mut periods = (self.due_times)
            .iter_within(saved_time..setup.end_time.min(saved_time + setup.retention));
        let period = periods.find(|period| period.end - period.start >= bound)?;
        Some(period.start + bound)
    }

    fn has_copies(&self, segment: &SegmentLog, time: Time) -> bool {
        list_ackers(segment, time).len() >= self.copy_count.min(HOME_COUNT)
    }

    fn is_spread(&self, segment: &SegmentLog, time: Time) -> bool {
        let has_shards =
            (segment.spread.as_ref()).is_some_and(|&(spread_time, _)| spread_time <= time);
        has_shards && self.has_copies(segment, time)
            || list_ackers(segment, time).len() >= self.copy_count
    }
}

fn list_ackers(segment: &SegmentLog, time: Time) -> BTreeSet<crate::RelayIndex> {
    let acks = segment.acks.iter().filter(|ack| ack.0 <= time);
    acks.map(|&(_, relay, _)| relay).collect()
}
