//! The decisions of `gust fetch`: which range it fetches, which segments it keeps, and how it ends.

mod error;
mod interrupted_shows;
mod omission;
mod summary;

use std::time::Duration;

use gust_log::{BroadcastId, ChannelId, VerifiedBroadcastRecord};
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{
    Action, Bound, FetchConfig, FetchItem, FetchedSegment, MissingRange, MissingReason, OutputKind,
    select_reaction,
};

pub use self::error::FetchError;
use self::error::check_range;
use self::interrupted_shows::describe_interrupted_shows;
use self::omission::list_records;
pub use self::summary::FetchSummary;
use super::Fetch;

/// How long unreachable segments are retried. It outlasts the restart of a relay.
const RETRY_DURATION: Duration = Duration::from_secs(15);
/// Fetches of one range. Each further one follows a late upload, a revocation or a fork.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Returns the settings of `gust fetch` with these values of `--from` and `--to`.
pub fn configure_recording(
    viewer: &ViewerConfig,
    channel: ChannelId,
    from: Bound,
    to: Option<Bound>,
) -> Result<FetchConfig, FetchError> {
    let to = to.unwrap_or(match from {
        Bound::LastBroadcast | Bound::Show(_) => from,
        _ => Bound::SecondsAgo(0),
    });
    let (sequences, bounds) = match [from, to] {
        [Bound::Sequence(first), Bound::Sequence(last)] => (first..=last, None),
        bounds => (0..=0, Some(bounds)),
    };
    check_range(*sequences.start(), *sequences.end())?;
    Ok(FetchConfig {
        bounds,
        requires_confirmation: true,
        retry_duration: RETRY_DURATION,
        ..FetchConfig::new(viewer, channel, sequences)
    })
}

/// Fetches the segments of one recording, and starts again if new control records concern them.
pub struct RecordingFetch {
    config: FetchConfig,
    fetch: Fetch,
    summary: FetchSummary,
    attempt_count: usize,
}

/// An output of [`RecordingFetch::next_event`].
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum RecordingEvent {
    /// The next segment. With `omission`, it links to segments that the recording omits, as those records allow.
    Segment {
        segment: FetchedSegment,
        omission: Option<Vec<VerifiedBroadcastRecord>>,
    },
    /// Discard the segments so far. The `notes` are for the user.
    Restarted { notes: Vec<String> },
    /// The last event. [`FetchSummary::check_confirmed`] then decides between the exit codes 0 and 4.
    Finished,
}

impl RecordingFetch {
    /// Starts a fetch with the `config` of [`configure_recording`].
    pub fn start(config: FetchConfig) -> Result<Self, FetchError> {
        Ok(Self {
            fetch: Fetch::start(config.clone(), Default::default())?,
            summary: FetchSummary::new(&config),
            config,
            attempt_count: 1,
        })
    }

    /// Returns the next event. An error is final. Cancel-safe.
    pub async fn next_event(&mut self) -> Result<RecordingEvent, FetchError> {
        while let Some(item) = self.summary.receive_item(&mut self.fetch).await? {
            if self.fetch.fetcher().is_outdated() || self.summary.get_expired_gap().is_some() {
                break;
            }
            let event = match self.accept_item(item) {
                Err(FetchError::Omission(..)) if self.attempt_count < MAX_ATTEMPT_COUNT => {
                    return self.restart_fetch(Vec::new());
                }
                result => result?,
            };
            self.summary.check_available(&self.fetch)?;
            if let Some(event) = event {
                return Ok(event);
            }
        }
        self.finish_attempt()
    }

    /// Returns the current attempt, for its control records and its range.
    pub fn get_fetch(&self) -> &Fetch {
        &self.fetch
    }

    /// Returns what the current attempt has found.
    pub fn get_summary(&self) -> &FetchSummary {
        &self.summary
    }

    /// Returns the fetched show with its newest records, for [`gust_viewer::fetch::RecordingWriter::write_show_end`].
    pub fn find_show_end(&self) -> Option<(BroadcastId, Vec<VerifiedBroadcastRecord>)> {
        let range = self.fetch.fetcher().range();
        let id = range.show()?;
        Some((id, list_records(range, |record| record.show == id)))
    }

    /// Returns a note if the default show is only the last part of an event whose publisher was interrupted.
    pub fn describe_earlier_parts(&self) -> Option<String> {
        let fetcher = self.fetch.fetcher();
        let id = (fetcher.range().show())
            .filter(|_| self.config.bounds == Some([Bound::LastBroadcast; 2]))?;
        let shows = (fetcher.range().broadcasts()).list_shows(self.fetch.control().floor());
        describe_interrupted_shows(&shows, id, *fetcher.sequences()?.end())
    }

    fn accept_item(&mut self, item: FetchItem) -> Result<Option<RecordingEvent>, FetchError> {
        let (defect, last_sequence) = (item.get_defect(), item.get_last_sequence());
        match (item, defect) {
            (FetchItem::Segment(segment), _)
                if select_reaction(defect, OutputKind::Fetch).action == Action::Play =>
            {
                return (self.summary).accept_segment(segment, self.fetch.fetcher().range());
            }
            (FetchItem::Missing(range), _) => self.summary.add_missing(range),
            (_, Some(reason)) => {
                (self.summary).add_missing(MissingRange::from_sequence(last_sequence, reason))
            }
            (_, None) => {}
        }
        Ok(None)
    }

    fn finish_attempt(&mut self) -> Result<RecordingEvent, FetchError> {
        let config = &mut self.config;
        config.records = self.fetch.control().to_records();
        config.broadcasts = Some(self.fetch.fetcher().range().broadcasts().clone());
        if let Some((gap, sequences)) = self
            .summary
            .get_expired_gap()
            .zip(self.fetch.fetcher().sequences())
        {
            let (first, last, sequence) = (sequences.start(), gap.start() - 1, gap.end() + 1);
            let expired = MissingRange {
                first_sequence: *gap.start(),
                last_sequence: sequence - 1,
                reason: MissingReason::Expired,
            };
            config.sequences = sequence..=*sequences.end();
            config.bounds = (config.bounds).map(|[_, last]| [Bound::Sequence(sequence), last]);
            // The range has shrunk, so this is the first attempt at another one.
            self.attempt_count = 0;
            return self.restart_fetch(vec![
                format!(
                    "note: sequences {first} to {last} are left out, because a recording cannot span the expired ones after them; --from {first} --to {last} fetches those that remain"
                ),
                format!("note: {expired}"),
            ]);
        }
        if self.fetch.fetcher().is_outdated() {
            return self.restart_fetch(Vec::new());
        }
        self.summary.check_not_empty(&self.fetch)?;
        self.summary.check_has_media(&self.fetch)?;
        Ok(RecordingEvent::Finished)
    }

    fn restart_fetch(&mut self, notes: Vec<String>) -> Result<RecordingEvent, FetchError> {
        if self.attempt_count == MAX_ATTEMPT_COUNT {
            return Err(FetchError::Unavailable(format!(
                "segments were uploaded late, revoked or disputed during each of {MAX_ATTEMPT_COUNT} attempts"
            )));
        }
        *self = Self {
            attempt_count: self.attempt_count + 1,
            ..Self::start(self.config.clone())?
        };
        Ok(RecordingEvent::Restarted { notes })
    }
}
