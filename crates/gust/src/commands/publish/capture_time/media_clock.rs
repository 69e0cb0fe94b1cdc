//! Dates the frames of one source by their timestamps.

use std::collections::VecDeque;
use std::time::Duration;

use gust_wire::Instant;

/// Period over which the minimum delay of the frames is taken.
const DELAY_WINDOW: Duration = Duration::from_millis(1500);
/// A minimum delay that changes by less over [`WINDOW_COUNT`] windows is steady.
const MAX_DELAY_CHANGE: Duration = Duration::from_millis(40);
const WINDOW_COUNT: usize = 3;
/// A source's clock may be slow by one part in this many, as when it states 30 pictures a second for 29.97.
const DRIFT_DIVISOR: u32 = 1000;
/// A source keeps to real time if it gets ahead by no more than one part in this many of a window.
const PACE_TOLERANCE_DIVISOR: u32 = 15;
/// A live source may start with this much buffered media.
const MAX_START_LEAD: Duration = Duration::from_secs(12);

/// A frame is as old as its delay exceeds that of the promptest frame.
#[derive(Debug, Default)]
pub struct MediaClock {
    /// The promptest frame.
    reference: Option<Arrival>,
    /// Oldest first. The last is open.
    windows: VecDeque<Window>,
}

/// A frame at its arrival.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub instant: Instant,
    pub media_time: Duration,
    /// The frames up to this one show that no link has queued them.
    pub is_paced: bool,
}

#[derive(Debug)]
struct Window {
    promptest: Arrival,
    started_at: Instant,
}

impl Arrival {
    /// Returns by how much this frame's delay exceeds that of `other`.
    fn measure_excess_delay(self, other: Self) -> Duration {
        (self.instant + other.media_time) - (other.instant + self.media_time)
    }

    fn select_promptest(self, other: Option<Self>) -> Self {
        other
            .filter(|other| !self.measure_excess_delay(*other).is_zero())
            .unwrap_or(self)
    }
}

impl MediaClock {
    /// Creates a clock for which the frame at `media_time` was captured at `instant`.
    pub fn with_reference(instant: Instant, media_time: Duration) -> Self {
        Self {
            reference: Some(Arrival {
                instant,
                media_time,
                is_paced: false,
            }),
            windows: VecDeque::new(),
        }
    }

    /// Returns the capture time of `frame`. Nothing is learnt of the source while the publisher `is_blocking` it.
    pub fn record_frame(&mut self, frame: Arrival, is_blocking: bool) -> Instant {
        if is_blocking {
            self.windows.clear();
        }
        match self.windows.back_mut() {
            Some(window) if frame.instant - window.started_at < DELAY_WINDOW => {
                window.promptest = frame.select_promptest(Some(window.promptest));
            }
            _ => {
                self.move_reference(frame.is_paced);
                self.windows.push_back(Window {
                    promptest: frame,
                    started_at: frame.instant,
                });
            }
        }
        let reference = frame.select_promptest(self.reference);
        self.reference = Some(reference);
        frame.instant - frame.measure_excess_delay(reference)
    }

    /// Forgets a delay that is no backlog, at the end of a window: clock drift, or a pause of the source that its
    /// timestamps do not show.
    fn move_reference(&mut self, is_paced: bool) {
        let (Some(window), Some(reference)) =
            (self.windows.get(WINDOW_COUNT - 1), &mut self.reference)
        else {
            return;
        };
        let promptest = window.promptest;
        let is_steady = self.windows.iter().all(|window| {
            promptest.measure_excess_delay(window.promptest) < MAX_DELAY_CHANGE
                && window.promptest.measure_excess_delay(promptest) < MAX_DELAY_CHANGE
        });
        let delay = promptest.measure_excess_delay(*reference);
        if is_steady && is_paced {
            *reference = promptest;
        } else if is_steady && delay < DELAY_WINDOW {
            // Drift starts from no delay, so a backlog that matters is never reduced by this.
            reference.instant += delay.min(DELAY_WINDOW / DRIFT_DIVISOR);
        }
        self.windows.pop_front();
    }
}

/// Tells a live source from a file that is sent as fast as it is produced or taken.
#[derive(Debug, Default)]
pub struct PaceDetector {
    first: Option<Arrival>,
    start: Option<Arrival>,
    has_kept_pace: bool,
}

impl PaceDetector {
    /// Returns whether the source has kept to real time once, although the publisher was not blocking it, and is
    /// not far ahead of real time.
    pub fn record_frame(&mut self, frame: Arrival, is_blocking: bool) -> bool {
        self.start.take_if(|start| {
            is_blocking
                || start.measure_excess_delay(frame) > DELAY_WINDOW / PACE_TOLERANCE_DIVISOR
                || frame.measure_excess_delay(*start) > DELAY_WINDOW / 2
        });
        let (first, start) = (
            self.first.get_or_insert(frame),
            self.start.get_or_insert(frame),
        );
        self.has_kept_pace |= frame.media_time >= start.media_time + DELAY_WINDOW;
        let max_lead = MAX_START_LEAD + (frame.instant - first.instant) / DRIFT_DIVISOR;
        self.has_kept_pace && first.measure_excess_delay(frame) <= max_lead
    }
}
