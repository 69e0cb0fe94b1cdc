//! Holds the frames from a step in one track's timestamps on, until the other track shows whether it steps too.
//! Only a step of both is a reset of the clock, and only the first frames of both show an offset that suits them.

use std::collections::VecDeque;
use std::time::Instant;

use super::Arrival;
use super::frame::TrackKind;
use super::timeline::{MAX_JITTER_MS, MAX_SKEW_MS, Timeline, is_jump, measure_ms, measure_step};

/// Bounds the held frames if their timestamps do not advance.
const MAX_HELD_COUNT: usize = 2048;
const MAX_HELD_SIZE: usize = 64 << 20;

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
        if self.search.is_none()
            && is_timed(first)
            && timeline.is_ambiguous(kind, timestamp_ms, first.received_at)
        {
            self.search = Some(Search {
                kind,
                timestamp_ms,
                received_at: first.received_at,
                examined_count: 0,
                spans_ms: [None; 2],
            });
        }
        if let Some(search) = &mut self.search {
            let examined_count = std::mem::replace(&mut search.examined_count, self.arrivals.len());
            let mut timed = (self.arrivals.range(examined_count..)).filter(|it| is_timed(it));
            let is_over = timed.any(|arrival| search.examine_arrival(arrival, timeline))
                || now.is_none_or(|now| measure_ms(search.received_at, now) >= MAX_SKEW_MS)
                || self.arrivals.len() >= MAX_HELD_COUNT
                || self.size >= MAX_HELD_SIZE;
            self.search.take_if(|_| is_over)?;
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
            if is_continuous() && measure_step(self.timestamp_ms, timestamp_ms) < 0 {
                timeline.plan_outlier(kind, self.timestamp_ms);
            }
            return true;
        }
        if is_step && (!is_continuous() || timeline.is_joining(kind, timestamp_ms)) {
            let (mut timestamps_ms, mut last_timestamps_ms) = ([self.timestamp_ms; 2], [None; 2]);
            timestamps_ms[kind as usize] = timestamp_ms;
            last_timestamps_ms[kind as usize] = span_ms.map(|(_, last_ms)| last_ms);
            timeline.plan_reset(timestamps_ms, last_timestamps_ms, self.received_at);
            return true;
        }
        let first_ms = span_ms.map_or(timestamp_ms, |(first_ms, _)| first_ms);
        self.spans_ms[kind as usize] = Some((first_ms, timestamp_ms));
        // A first frame is most often late because its track lags, and the other then continues at once.
        let is_lagging = kind != self.kind && !timeline.has_track(self.kind);
        measure_step(first_ms, timestamp_ms)
            >= if is_lagging {
                MAX_JITTER_MS
            } else {
                MAX_SKEW_MS
            }
    }
}
