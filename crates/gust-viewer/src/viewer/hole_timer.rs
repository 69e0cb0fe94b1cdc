//! Decides when a lossless session stops waiting for its next part.
//!
//! Only time in which the part could have been found counts: the viewer runs, enough relays answer,
//! and later video exists.

use std::time::Duration;

use gust_wire::{Instant, Now};

use super::timeline::{HOLE_TIMEOUT, Timeline};

/// Time for a publisher that was cut off to upload the next segment, from when its stream resumes.
/// Meanwhile one fetch polls on open connections. After twice as long the segment becomes a gap, and an
/// idle fetch is closed. A rewind starts behind its lost first segments after this time.
pub(super) const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Time without progress after which the rest of a broadcast is given up for a later one. It covers
/// the upload of a restarted publisher's spool, and leaves time to be live within 5 s.
const TAIL_TIMEOUT: Duration = Duration::from_millis(3300);
/// A fetch keeps its connections through a silence of this length, so that they are ready when the
/// stream resumes. Beyond it the broadcast has probably stopped.
pub(super) const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(60);
/// How long relays that neither supply nor deny a segment can hold up later video that is available.
/// Malicious ones could otherwise do so without limit.
pub(super) const MAX_INCONCLUSIVE_DURATION: Duration = Duration::from_secs(300);
/// After a signed end that no known video follows, such relays are reported at this interval.
const END_WARNING_INTERVAL: Duration = Duration::from_secs(40);

#[derive(Debug, Default)]
pub(super) struct HoleTimer {
    /// No header of a running broadcast arrives.
    is_outage: bool,
    /// The viewer has just been stopped, or is cut off.
    is_interrupted: bool,
    updated_at: Option<Instant>,
    /// When the part last could not have been found.
    restarted_at: Option<Instant>,
    /// Since when every search has been inconclusive while later video was available.
    inconclusive_since: Option<Instant>,
}

impl HoleTimer {
    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted
    }

    /// Restarts the timeouts after an outage of the viewer or of the stream. Returns whether headers have
    /// just resumed. Call it at each maintenance.
    pub fn detect_outage(&mut self, now: Instant, timeline: &Timeline, is_isolated: bool) -> bool {
        let was_stopped =
            (self.updated_at.replace(now)).is_some_and(|time| now - time >= HOLE_TIMEOUT);
        let is_silent = (timeline.find_edge(now)).is_some_and(|edge| {
            !edge.header.flags.is_end
                && now - edge.seen_at >= HOLE_TIMEOUT
                && (!timeline.is_rewinding() || timeline.is_near(edge.position))
        });
        let has_resumed = std::mem::replace(&mut self.is_outage, is_silent) && !is_silent;
        let is_cut_off = is_isolated && now - timeline.started_at() >= HOLE_TIMEOUT;
        self.is_interrupted = was_stopped || is_cut_off;
        if has_resumed || self.is_interrupted {
            self.restarted_at = Some(now);
        }
        if self.is_interrupted {
            self.inconclusive_since = None;
        }
        has_resumed
    }

    /// Restarts the timeouts after a search that did not show the part to be lost. Returns whether such
    /// searches have held up later video for `MAX_INCONCLUSIVE_DURATION`.
    pub fn record_inconclusive_search(
        &mut self,
        now: Instant,
        timeline: &Timeline,
        has_later_video: bool,
    ) -> bool {
        self.restarted_at = Some(now);
        let since = (self.inconclusive_since.unwrap_or(now)).max(timeline.released_at());
        self.inconclusive_since = has_later_video.then_some(since);
        has_later_video && now - since >= MAX_INCONCLUSIVE_DURATION
    }

    /// The same for a search beyond a signed end. Returns true once in each `END_WARNING_INTERVAL`.
    pub fn record_inconclusive_end(&mut self, now: Instant, timeline: &Timeline) -> bool {
        self.record_inconclusive_search(now, timeline, true);
        self.inconclusive_since
            .take_if(|since| now - *since >= END_WARNING_INTERVAL)
            .is_some()
    }

    /// Returns until when the publisher is expected to upload the next segment, and when that is given up.
    pub fn get_deadlines(&self, now: Now, timeline: &Timeline) -> (Instant, Option<Instant>) {
        let progress_at = (timeline.released_at()).max(self.restarted_at.unwrap_or_default());
        // The publisher may be cut off, with the segment in its spool.
        if self.is_outage || timeline.is_rewinding() {
            let timeout = if self.is_outage {
                MAX_OUTAGE_DURATION
            } else if timeline.has_released() || self.restarted_at.is_some() {
                UPLOAD_TIMEOUT * 2
            } else {
                UPLOAD_TIMEOUT
            };
            return (Instant::default(), Some(progress_at + timeout));
        }
        if let Some(replaced_at) = timeline.find_replacement_time(now.instant) {
            // A backlog shares the uplink with the new broadcast, so one segment can take seconds.
            let timeout = match timeline.has_linked_backlog(now.instant) {
                true => UPLOAD_TIMEOUT * 2,
                false => TAIL_TIMEOUT,
            };
            let deadline = progress_at.max(replaced_at) + timeout;
            return (deadline, Some(deadline));
        }
        // A broadcast that continues has completed each earlier segment.
        let Some(awaited) = timeline.find_awaited(now) else {
            let is_stopped = timeline.find_running_head(now.instant).is_none();
            let give_up_at = is_stopped.then(|| progress_at + UPLOAD_TIMEOUT * 2);
            return (Instant::default(), give_up_at);
        };
        let awaited_at = awaited.seen_at.max(progress_at);
        let upload_deadline = timeline.last_header().map(|_| awaited_at + UPLOAD_TIMEOUT);
        (
            upload_deadline.unwrap_or_default(),
            Some(awaited_at + UPLOAD_TIMEOUT * 2),
        )
    }
}
