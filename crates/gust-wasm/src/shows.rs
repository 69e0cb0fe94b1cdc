//! Turns a channel's signed broadcast records into the shows that the player offers.

use gust_log::{BroadcastState, MergedBroadcast, SaveState, Show};
use gust_viewer::MAX_RESTART_SECONDS;

use crate::output::{Range, ShowSpan};

/// The relays' default retention, assumed unless one reports its oldest segment.
const RETENTION_SECONDS: u64 = 7200;

/// Most titles that are remembered. The oldest makes room.
const MAX_TITLE_COUNT: usize = 64;

/// The shows of one channel.
#[derive(Default)]
pub struct ShowList {
    /// Oldest first.
    shows: Vec<Show>,
    /// The titles of the profiles, in the order seen. A show's record keeps the title with which it began.
    titles: Vec<Title>,
}

struct Title {
    serial: u64,
    sequence: u64,
    text: Option<String>,
}

/// One run of a publisher, or the newest broadcast if that has no record yet.
struct Run {
    span: ShowSpan,
    /// No later segment can belong to it.
    is_closed: bool,
    has_end_marker: bool,
}

impl ShowList {
    /// `shows` are newest first.
    pub fn replace_shows(&mut self, mut shows: Vec<Show>) {
        shows.reverse();
        self.shows = shows;
    }

    /// Records the title of the profile that the key with `serial` signed at `sequence`.
    pub fn record_title(&mut self, serial: u64, sequence: u64, text: Option<&str>) {
        self.titles.retain(|title| title.sequence != sequence);
        if self.titles.len() == MAX_TITLE_COUNT {
            self.titles.remove(0);
        }
        let text = text.map(Into::into);
        self.titles.push(Title {
            serial,
            sequence,
            text,
        });
    }

    /// Forgets the titles of the keys below `floor`.
    pub fn revoke_titles(&mut self, floor: u64) {
        self.titles.retain(|title| title.serial >= floor);
    }

    /// Returns whether a record states the broadcast of the newest header. Those of earlier shows come with it.
    pub fn has_head(&self, range: Range) -> bool {
        self.shows.iter().any(|show| has_head(show, range))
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
        let spans = runs.into_iter().map(|Run { span, .. }| {
            let is_within = |title: &&Title| (span.first..=span.last).contains(&title.sequence);
            let newest = (self.titles.iter().filter(is_within)).max_by_key(|title| title.sequence);
            ShowSpan {
                first: span.first.max(oldest),
                title: newest.map_or(span.title, |title| title.text.clone()),
                ..span
            }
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
        self.shows.iter().flat_map(Show::broadcasts)
    }

    fn list_runs(&self, range: Option<Range>, title: Option<&str>) -> Vec<Run> {
        let mut runs = Vec::from_iter(self.shows.iter().map(|show| {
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
        if let Some(index) = self.shows.iter().position(|show| has_head(show, range)) {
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

fn has_head(show: &Show, range: Range) -> bool {
    (show.broadcasts().iter()).any(|known| known.id().first_sequence == range.broadcast_start)
}
