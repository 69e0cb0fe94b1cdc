//! Turns a channel's signed broadcast records into the shows that the player offers.

use gust_log::{BroadcastState, MergedBroadcast, SaveState, Show};
use gust_viewer::MAX_RESTART_SECONDS;

use crate::output::{Range, ShowSpan};

/// The relays' default retention, assumed unless one reports its oldest segment.
const RETENTION_SECONDS: u64 = 7200;

/// The shows of one channel, oldest first.
#[derive(Default)]
pub struct ShowList(Vec<Show>);

/// One run of a publisher, or the newest broadcast if that has no record yet.
struct Run {
    span: ShowSpan,
    /// No later segment can belong to it.
    is_closed: bool,
    has_end_marker: bool,
}

impl ShowList {
    /// `shows` are newest first.
    pub fn new(mut shows: Vec<Show>) -> Self {
        shows.reverse();
        Self(shows)
    }

    /// Returns the retained shows, oldest first. `range` has the newest header, and `title` is the profile's.
    ///
    /// For a viewer, a run that replaces a crashed or revoked one under the same title is the same show.
    pub fn list_spans(&self, range: Option<Range>, title: Option<&str>) -> Vec<ShowSpan> {
        let mut runs: Vec<Run> = Vec::new();
        for run in self.list_runs(range, title) {
            let Some(previous) = runs.last_mut() else {
                runs.push(run);
                continue;
            };
            if !previous.is_closed {
                previous.span.last = run.span.first.saturating_sub(1).max(previous.span.last);
            }
            if previous.has_end_marker
                || run.span.first > previous.span.last + MAX_RESTART_SECONDS
                || previous.span.title != run.span.title && !previous.span.is_revoked
            {
                runs.push(run);
                continue;
            }
            let span = ShowSpan {
                first: previous.span.first,
                last: previous.span.last.max(run.span.last),
                ..run.span
            };
            *previous = Run { span, ..run };
        }
        let newest = runs.last().map_or(0, |run| run.span.last);
        // Without a relay's report, `first` is only the start of the newest broadcast.
        let oldest = (range.filter(|range| range.first != range.broadcast_start))
            .map_or(newest.saturating_sub(RETENTION_SECONDS), |range| {
                range.first
            });
        let spans = runs.into_iter().map(|run| ShowSpan {
            first: run.span.first.max(oldest),
            ..run.span
        });
        spans.filter(|span| span.first <= span.last).collect()
    }

    /// Returns where the video before the interruption at `sequence` ends. It passes over revoked video only if
    /// `sequence` is in it, since that may be vouched for.
    pub fn find_previous_end(&self, sequence: u64) -> Option<u64> {
        let ends = self.iter_broadcasts().flat_map(|broadcast| {
            let runs = broadcast.progress.iter_runs();
            runs.filter(|(_, state)| *state != SaveState::Abandoned)
                .map(|(offsets, _)| broadcast.id().first_sequence + offsets.end)
        });
        ends.filter(|&end| end <= sequence).max()
    }

    fn iter_broadcasts(&self) -> impl Iterator<Item = &MergedBroadcast> {
        self.0.iter().flat_map(Show::broadcasts)
    }

    fn list_runs(&self, range: Option<Range>, title: Option<&str>) -> Vec<Run> {
        let mut runs = Vec::from_iter(self.0.iter().map(|show| {
            let first = show.id().first_sequence;
            let mut broadcasts = show.broadcasts().iter();
            Run {
                span: ShowSpan {
                    first,
                    last: show.last_sequence().unwrap_or(first),
                    title: show.title().map(Into::into),
                    is_revoked: show.is_revoked(),
                },
                is_closed: show.is_closed(),
                has_end_marker: broadcasts.any(|known| known.state == BroadcastState::Ended),
            }
        }));
        let Some(range) = range else {
            return runs;
        };
        let has_head = |show: &Show| {
            let mut starts = show
                .broadcasts()
                .iter()
                .map(|known| known.id().first_sequence);
            starts.any(|first| first == range.broadcast_start)
        };
        if let Some(index) = self.0.iter().position(has_head) {
            runs[index].span.last = runs[index].span.last.max(range.last);
        } else if (runs.last()).is_none_or(|run| run.span.first < range.broadcast_start) {
            let span = ShowSpan {
                first: range.broadcast_start,
                last: range.last,
                title: title.map(Into::into),
                is_revoked: false,
            };
            let (is_closed, has_end_marker) = (range.has_ended, range.has_ended);
            runs.push(Run {
                span,
                is_closed,
                has_end_marker,
            });
        }
        runs
    }
}
