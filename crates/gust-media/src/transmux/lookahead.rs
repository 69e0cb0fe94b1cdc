//! Holds the frames from a step in one track's timestamps on, until the other track shows whether it steps too.
//! Only a step of both is a reset of the clock, and only the first frames of both show an offset that suits them.
//! If both continue and only one has stepped, that step is removed.

use std::collections::VecDeque;
use std::time::Instant;

use super::Arrival;
use super::frame::TrackKind;
use super::timeline::{
    MAX_INTERLEAVING_MS, MAX_JITTER_MS, MAX_SKEW_MS, Timeline, is_jump, measure_ms, measure_step,
};

/// Bounds the held frames if their timestamps do not advance.
const MAX_HELD_COUNT: usize = 2048;
const MAX_HELD_SIZE: usize = 64 << 20;
/// Two runs of frames of each track show that both continue. Frames that were held through a pause come in one run.
const MIN_RUN_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Lookahead {
    arrivals: VecDeque<Arrival>,
    size: usize,
    /// The search that starts at the first arrival.
    search: Option<Search>,
}

#[derive(Debug)]
struct Search {
    kind: TrackKind,
    timestamp_ms: u32,
    received_at: Instant,
    /// The step is a reset if the other track steps too. A smaller one is then a pause of both.
    may_reset: bool,
    /// The step is no pause, unless the other track pauses too.
    is_unexplained: bool,
    /// The runs of consecutive frames of one track.
    run_count: usize,
    examined_count: usize,
    /// By [`TrackKind`]: the first and the last timestamp that was examined.
    spans_ms: [Option<(u32, u32)>; 2],
}

impl Lookahead {
    pub fn push_arrival(&mut self, arrival: Arrival) {
        self.size += arrival.frame.data.len();
        self.arrivals.push_back(arrival);
    }

    pub fn get_oldest_arrival(&self) -> Option<&Arrival> {
        self.arrivals.front()
    }

    /// Returns the oldest arrival, unless it waits. Without `now` the stream has ended. `track_ids` are those of the
    /// main tracks.
    pub fn poll_arrival(
        &mut self,
        timeline: &mut Timeline,
        track_ids: [Option<u8>; 2],
        now: Option<Instant>,
    ) -> Option<Arrival> {
        let is_timed = |Arrival { frame, .. }: &Arrival| {
            frame.content.is_coded()
                && frame.has_timestamp
                && track_ids[frame.kind as usize].is_none_or(|id| id == frame.track_id)
        };
        let first = self.arrivals.front()?;
        let (kind, timestamp_ms) = (first.frame.kind, first.frame.timestamp_ms);
        if self.search.is_none() && is_timed(first) {
            let may_reset = timeline.is_ambiguous(kind, timestamp_ms, first.received_at);
            let is_unexplained =
                timeline.is_unexplained_step(kind, timestamp_ms, first.received_at);
            self.search = (may_reset || is_unexplained).then_some(Search {
                kind,
                timestamp_ms,
                received_at: first.received_at,
                may_reset,
                is_unexplained,
                run_count: 0,
                examined_count: 0,
                spans_ms: [None; 2],
            });
        }
        if let Some(search) = &mut self.search {
            let examined_count = std::mem::replace(&mut search.examined_count, self.arrivals.len());
            let mut timed = (self.arrivals.range(examined_count..)).filter(|it| is_timed(it));
            if !timed.any(|arrival| search.examine_arrival(arrival, timeline)) {
                let is_overdue = now.map(|now| measure_ms(search.received_at, now) >= MAX_SKEW_MS);
                let is_full = self.arrivals.len() >= MAX_HELD_COUNT || self.size >= MAX_HELD_SIZE;
                match is_overdue {
                    Some(false) if !is_full => return None,
                    Some(true) => search.remove_unexplained_step(timeline),
                    _ if search.has_other_passed(timeline) => {
                        search.remove_unexplained_step(timeline)
                    }
                    _ => {}
                }
            }
            self.search = None;
        }
        let arrival = self.arrivals.pop_front()?;
        self.size -= arrival.frame.data.len();
        Some(arrival)
    }
}

impl Search {
    /// Returns whether `arrival` ends the search, and plans in `timeline` what it shows.
    fn examine_arrival(&mut self, arrival: &Arrival, timeline: &mut Timeline) -> bool {
        let (kind, timestamp_ms) = (arrival.frame.kind, arrival.frame.timestamp_ms);
        timeline.record_presentation(&arrival.frame);
        let span_ms = self.spans_ms[kind as usize];
        let is_continuous = || !timeline.is_discontinuous(kind, timestamp_ms, arrival.received_at);
        let is_step = span_ms.map_or(kind != self.kind, |(_, last_ms)| {
            is_jump(last_ms, timestamp_ms)
        });
        if is_step && kind == self.kind {
            let is_backward = measure_step(self.timestamp_ms, timestamp_ms) < 0;
            // While the other track is silent, a pause and a later reset could cancel by chance.
            let is_brief = span_ms
                .is_some_and(|(first_ms, last_ms)| measure_step(first_ms, last_ms) < MAX_SKEW_MS);
            if is_continuous()
                && (is_backward || self.is_unexplained)
                && (is_brief || self.run_count >= MIN_RUN_COUNT)
            {
                timeline.plan_separate_offset(kind, self.timestamp_ms, self.received_at);
            } else if self.has_other_passed(timeline) {
                self.remove_unexplained_step(timeline);
            }
            return true;
        }
        if is_step
            && self.may_reset
            && (!is_continuous() || timeline.is_joining(kind, timestamp_ms))
        {
            let (mut timestamps_ms, mut last_timestamps_ms) = ([self.timestamp_ms; 2], [None; 2]);
            timestamps_ms[kind as usize] = timestamp_ms;
            last_timestamps_ms[kind as usize] = span_ms.map(|(_, last_ms)| last_ms);
            timeline.plan_reset(timestamps_ms, last_timestamps_ms, self.received_at);
            return true;
        }
        let last_ms = span_ms.map(|(_, last_ms)| last_ms);
        self.is_unexplained &=
            kind == self.kind || timeline.is_contiguous(kind, last_ms, timestamp_ms);
        let first_ms = span_ms.map_or(timestamp_ms, |(first_ms, _)| first_ms);
        self.spans_ms[kind as usize] = Some((first_ms, timestamp_ms));
        let duration_ms = measure_step(first_ms, timestamp_ms);
        if !self.is_unexplained && !self.may_reset {
            return true;
        }
        if self.is_unexplained {
            let is_new_run = (kind == self.kind) == self.run_count.is_multiple_of(2);
            self.run_count += usize::from(is_new_run);
            let is_decided = self.run_count >= MIN_RUN_COUNT && self.has_other_passed(timeline);
            if is_decided {
                self.remove_unexplained_step(timeline);
            }
            return is_decided || duration_ms >= MAX_INTERLEAVING_MS;
        }
        // A first frame is most often late because its track lags, and the other then continues at once.
        let is_lagging = kind != self.kind && !timeline.has_track(self.kind);
        duration_ms
            >= if is_lagging {
                MAX_JITTER_MS
            } else {
                MAX_SKEW_MS
            }
    }

    /// Returns whether the other track has passed the time of the step. One that lags makes the same step only there.
    fn has_other_passed(&self, timeline: &Timeline) -> bool {
        let kind = match self.kind {
            TrackKind::Audio => TrackKind::Video,
            TrackKind::Video => TrackKind::Audio,
        };
        self.spans_ms[kind as usize]
            .is_some_and(|(_, last_ms)| timeline.measure_lead_ms(kind, last_ms) >= MAX_SKEW_MS)
    }

    /// Plans the removal of the step, if both tracks have continued side by side.
    fn remove_unexplained_step(&self, timeline: &mut Timeline) {
        if self.is_unexplained && self.run_count >= MIN_RUN_COUNT {
            timeline.plan_separate_offset(self.kind, self.timestamp_ms, self.received_at);
        }
    }
}
