//! Makes a lossless session return to revoked segments that it skipped, because their vouch may follow.
//!
//! A gap is declared only with the next played part, so until then a skip can be undone.

use std::time::Duration;

use gust_log::Position;
use gust_wire::Instant;

/// A verdict that is older than this is not the basis of a gap.
const MAX_VERDICT_AGE: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct RevokedRange {
    /// The first position that the current pass skipped, and the time of its latest skip.
    pass: Option<(Position, Instant)>,
    /// The start of the range and when it was first skipped.
    origin: Option<(Position, Instant)>,
    /// Whether the item that caused the current pass had a successor, and its sequence. Only a later item
    /// causes another pass.
    trigger: Option<(bool, u64)>,
    /// A segment has been found after the range.
    has_segment: bool,
}

impl RevokedRange {
    pub fn record_skip(&mut self, now: Instant, position: Position) {
        let first = self.pass.map_or(position, |(first, _)| first);
        self.pass = Some((first, now));
        if self.origin.is_none_or(|(origin, _)| origin != first) {
            self.origin = Some((first, now));
            (self.trigger, self.has_segment) = (None, false);
        }
    }

    /// Takes an item after the range that ends at `sequence`, and returns where to search again first.
    /// While no later video exists (`has_successor`), passes become rarer, since each is a download.
    /// With `needs_recheck`, even a recent verdict is not the basis of a gap.
    pub fn poll_return(
        &mut self,
        now: Instant,
        sequence: u64,
        has_successor: bool,
        needs_recheck: bool,
    ) -> Option<Position> {
        let (_, started_at) = self.origin?;
        let delay = MAX_VERDICT_AGE.max((now - started_at) / 4 * u32::from(!has_successor));
        let is_new = self.trigger < Some((has_successor, sequence));
        let (first, _) = self
            .pass
            .take_if(|(_, skipped_at)| is_new && (needs_recheck || now - *skipped_at >= delay))?;
        self.trigger = Some((has_successor, sequence));
        Some(first)
    }

    /// Makes the first segment after the range a new item, even if it fills a hole that has caused a pass.
    pub fn record_segment(&mut self) {
        if !std::mem::replace(&mut self.has_segment, true) {
            self.trigger = None;
        }
    }

    /// Records that a part after the range is played, which makes its gap final.
    pub fn record_play(&mut self) {
        self.pass = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_searched_once_more_when_later_video_appears() {
        let (mut range, first) = (RevokedRange::default(), Position::new(10, 0));
        let mut now = Instant::default();
        for (sequence, has_successor, expected) in [
            (20, false, Some(first)),
            (20, true, Some(first)),
            (21, true, Some(first)),
            (20, true, None),
        ] {
            range.record_skip(now, first);
            now += MAX_VERDICT_AGE;
            assert_eq!(
                range.poll_return(now, sequence, has_successor, has_successor),
                expected
            );
        }
    }
}
