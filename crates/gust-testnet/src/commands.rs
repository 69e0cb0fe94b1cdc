//! The viewer's commands, without their files and terminals. Pass them to [`crate::TestNetwork::spawn_task`] or
//! [`crate::TestNetwork::run_task`], like [`gust_net::client::query_status`] and the rest of the client library.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use gust_log::{ChannelId, Part};
use gust_net::client::{FetchError, RecordingEvent, RecordingFetch, Watcher, configure_recording};
use gust_transport::{Clock, SystemClock, sleep};
use gust_viewer::fetch::{Bound, FetchedSegment, MissingRange};
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent};
use gust_wire::Now;

/// What `gust fetch` gives its user.
#[derive(Debug, Default)]
pub struct FetchOutcome {
    /// The exit code.
    pub exit_code: i32,
    /// The recording. A failure leaves none.
    pub segments: Vec<FetchedSegment>,
    /// The ranges that the notes name.
    pub omissions: Vec<MissingRange>,
    /// The notes, warnings and error.
    pub messages: Vec<String>,
}

/// What `gust watch` gives its user.
#[derive(Debug, Default)]
pub struct WatchOutcome {
    /// `None` if it still ran at the timeout.
    pub exit_code: Option<i32>,
    /// Every event, with its time.
    pub events: Vec<(Now, ViewerEvent)>,
}

impl FetchOutcome {
    /// Returns the parts of the recording.
    pub fn list_parts(&self) -> Vec<Part> {
        let parts = self.segments.iter().flat_map(|segment| &segment.parts);
        parts.map(|part| part.to_part()).collect()
    }
}

impl WatchOutcome {
    /// Returns the parts of the output.
    pub fn list_parts(&self) -> Vec<Part> {
        let parts = self.events.iter().filter_map(|(_, event)| match event {
            ViewerEvent::Play(play) => Some(play.part.to_part()),
            _ => None,
        });
        parts.collect()
    }
}

/// Runs `gust fetch`. Its defaults are [`Bound::LastBroadcast`] for `from`, and `None` for `to`.
pub async fn run_fetch(
    viewer: ViewerConfig,
    channel: ChannelId,
    from: Bound,
    to: Option<Bound>,
) -> FetchOutcome {
    let result = async {
        let mut recording =
            RecordingFetch::start(configure_recording(&viewer, channel, from, to)?)?;
        let mut outcome = FetchOutcome::default();
        loop {
            match recording.next_event().await? {
                RecordingEvent::Segment { segment, .. } => outcome.segments.push(segment),
                RecordingEvent::Restarted { notes } => {
                    outcome.segments.clear();
                    outcome.messages.extend(notes);
                }
                RecordingEvent::Finished => break,
            }
        }
        let (summary, control) = (recording.get_summary(), recording.get_fetch().control());
        outcome.omissions = summary.list_omissions();
        outcome.messages.extend(summary.list_notes(control));
        outcome.messages.extend(summary.describe_fork(control));
        outcome.messages.extend(recording.describe_earlier_parts());
        if let Err(error) = summary.check_confirmed(recording.get_fetch()) {
            outcome.exit_code = error.get_exit_code();
            outcome.messages.push(format!("error: {error}"));
        }
        Ok(outcome)
    };
    (result.await).unwrap_or_else(|error: FetchError| FetchOutcome {
        exit_code: error.get_exit_code(),
        messages: vec![format!("error: {error}")],
        ..FetchOutcome::default()
    })
}

/// Runs `gust watch` for at most `timeout`. `config.playback` selects a file, which is the default, or a pipe.
pub async fn run_watch(
    config: ViewerConfig,
    channel: ChannelId,
    start: StartAt,
    timeout: Duration,
) -> WatchOutcome {
    let follows_raids = config.follows_raids;
    let mut watcher = Watcher::new(config).expect("a virtual host has seeds");
    watcher.watch(channel, start);
    let (mut outcome, mut timer) = (WatchOutcome::default(), pin!(sleep(timeout)));
    while outcome.exit_code.is_none() {
        let event = match select(timer.as_mut(), pin!(watcher.next_event())).await {
            Either::Left(_) => break,
            Either::Right((event, _)) => event,
        };
        if let ViewerEvent::Raid { target } = event
            && follows_raids
        {
            watcher.watch(target, StartAt::Live);
        }
        outcome.exit_code = event.get_exit_code();
        outcome.events.push((SystemClock.now(), event));
    }
    outcome
}
