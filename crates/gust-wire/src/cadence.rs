//! Selects the parts at which announcements and acknowledgements are sent, so that their rate does not
//! grow with the rate of parts. See `journal/announcement-cadence.md`.

use std::time::Duration;

use gust_log::{MAX_PART_LENGTH, SignedHeader};

/// The longest that a part waits for its announcement or acknowledgement while the stream runs.
pub const CADENCE_INTERVAL: Duration = Duration::from_millis(200);
/// The same for a viewer's standby, whose header is how the viewer notices a withheld part.
pub const STANDBY_INTERVAL: Duration = Duration::from_millis(100);

/// Selects about one header in each interval of capture time, by default [`CADENCE_INTERVAL`]. The choice
/// depends only on the headers and restarts with each segment, so all nodes select the same ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cadence<const INTERVAL_MS: u64 = { CADENCE_INTERVAL.as_millis() as u64 }> {
    capture_time_ms: Option<u64>,
}

/// A [`Cadence`] of [`STANDBY_INTERVAL`].
pub type StandbyCadence = Cadence<{ STANDBY_INTERVAL.as_millis() as u64 }>;

impl<const INTERVAL_MS: u64> Cadence<INTERVAL_MS> {
    /// Parts end at frames, so those as long as the interval are sometimes a little closer.
    const MIN_SPACING_MS: u64 = INTERVAL_MS * 4 / 5;

    /// Returns whether `header` is selected. Call it once for each header, in order.
    pub fn advance(&mut self, header: &SignedHeader) -> bool {
        // A full part usually continues in the next one, whose header stands for both.
        let is_full = header.length as usize == MAX_PART_LENGTH || header.has_full_slices();
        let is_due = self.capture_time_ms.is_none_or(|time_ms| {
            time_ms.abs_diff(header.capture_time_ms) >= Self::MIN_SPACING_MS << u8::from(is_full)
        });
        let is_boundary = is_segment_boundary(header);
        if is_due || is_boundary && !is_full {
            self.capture_time_ms = Some(header.capture_time_ms);
        }
        is_due || is_boundary
    }
}

/// Returns whether `header` starts a segment or ends a broadcast. Every subscriber is told of those.
pub fn is_segment_boundary(header: &SignedHeader) -> bool {
    header.position.part == 0 || header.flags.is_end
}
