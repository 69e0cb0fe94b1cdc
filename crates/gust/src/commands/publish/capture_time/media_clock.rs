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
/// A source is live if it sends this much media without getting a quarter of it ahead of real time.
const PACE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds the memory of a window in which a file arrives at once.
const MAX_WINDOW_FRAME_COUNT: usize = 1024;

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
    /// The size of the input up to the frame's end. `None` if no link lies between the source and its reader.
    pub byte_count: Option<u64>,
}

#[derive(Debug)]
struct Window {
    promptest: Arrival,
    frames: Vec<Arrival>,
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
                byte_count: None,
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
            Some(window) if frame.instant - window.frames[0].instant < DELAY_WINDOW => {
                window.promptest = frame.select_promptest(Some(window.promptest));
                if window.frames.len() < MAX_WINDOW_FRAME_COUNT {
                    window.frames.push(frame);
                }
            }
            _ => {
                self.move_reference();
                self.windows.push_back(Window {
                    promptest: frame,
                    frames: vec![frame],
                });
            }
        }
        let reference = frame.select_promptest(self.reference);
        self.reference = Some(reference);
        frame.instant - frame.measure_excess_delay(reference)
    }

    /// Forgets a delay that is no backlog, at the end of a window: clock drift, or a pause of the source that its
    /// timestamps do not show.
    fn move_reference(&mut self) {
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
        let frames = self.windows.iter().flat_map(|window| &window.frames);
        let delay = promptest.measure_excess_delay(*reference);
        if is_steady && is_paced_by_timestamps(&Vec::from_iter(frames)) {
            *reference = promptest;
        } else if is_steady && delay < DELAY_WINDOW {
            // Drift starts from no delay, so a backlog that matters is never reduced by this.
            reference.instant += delay.min(DELAY_WINDOW / DRIFT_DIVISOR);
        }
        self.windows.pop_front();
    }
}

/// Returns whether the timestamps of `frames` predict their arrivals clearly better than their sizes do. Behind a
/// backlog, a frame arrives when the link has carried its bytes.
fn is_paced_by_timestamps(frames: &[&Arrival]) -> bool {
    let (first, last) = (frames[0], frames[frames.len() - 1]);
    let count_bytes = |start: &Arrival, end: &Arrival| {
        Some(end.byte_count?.saturating_sub(start.byte_count?) as f64)
    };
    let Some(byte_count) = count_bytes(first, last) else {
        return true;
    };
    let seconds_per_byte = (last.instant - first.instant).as_secs_f64() / byte_count.max(1.0);
    let (mut timestamp_error, mut size_error) = (0.0, 0.0);
    for &[previous, frame] in frames.array_windows() {
        let seconds = (frame.instant - previous.instant).as_secs_f64();
        let media_seconds = frame.media_time.as_secs_f64() - previous.media_time.as_secs_f64();
        let size = count_bytes(previous, frame).unwrap_or_default();
        timestamp_error += (seconds - media_seconds).powi(2);
        size_error += (seconds - size * seconds_per_byte).powi(2);
    }
    2.0 * timestamp_error < size_error
}

/// Tells a live source from a file that is sent as fast as it is taken.
#[derive(Debug, Default)]
pub struct PaceDetector {
    start: Option<Arrival>,
    is_live: bool,
}

impl PaceDetector {
    /// Returns whether the source has ever kept to real time, although the publisher was not blocking it.
    pub fn record_frame(&mut self, frame: Arrival, is_blocking: bool) -> bool {
        self.start
            .take_if(|start| is_blocking || start.measure_excess_delay(frame) > PACE_PERIOD / 4);
        let start = self.start.get_or_insert(frame);
        self.is_live |= frame.media_time >= start.media_time + PACE_PERIOD;
        self.is_live
    }
}
