//! Runs the commands that read a channel.

use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{BroadcastId, ChannelId};
use gust_net::client::{StatusError, query_shows, query_status};
use gust_net::{Clock, SystemClock};
use gust_testnet::{run_fetch, run_watch};
use gust_viewer::fetch::Bound;
use gust_viewer::{Playback, StartAt, ViewerConfig};

use crate::history::{Outcome, Request};
use crate::scenario::ReadKind;

/// A range or rewind starts up to this many sequences before the first show.
const MAX_LEAD_SEQUENCES: u64 = 5;

/// Chooses the arguments of a read at `sequence`. Returns `None` if it needs one of `shows`, and there is none.
pub fn draw_request(
    rng: &mut Rng,
    kind: ReadKind,
    shows: &[(usize, BroadcastId, RangeInclusive<u64>)],
    sequence: u64,
) -> Option<Request> {
    let first_sequence = shows
        .first()
        .map_or(sequence, |(_, _, sequences)| *sequences.start());
    let start = match rng.bool() {
        true => first_sequence - rng.u64(..=MAX_LEAD_SEQUENCES),
        false => rng.u64(
            first_sequence.min(sequence)
                ..=shows
                    .last()
                    .map_or(sequence, |(_, _, show)| *show.end())
                    .max(first_sequence),
        ),
    };
    Some(match kind {
        ReadKind::DefaultFetch => Request::NewestShow,
        ReadKind::ShowFetch => {
            let &(run, id, _) = rng.choice(shows)?;
            Request::Show(run, id)
        }
        ReadKind::RangeFetch => Request::Range(start..=rng.u64(start..=*shows.last()?.2.end())),
        ReadKind::Status | ReadKind::PinnedStatus => Request::Status,
        ReadKind::Shows => Request::Shows,
        ReadKind::Rewind => Request::Watch(StartAt::Sequence(start)),
        ReadKind::File | ReadKind::Pipe => Request::Watch(StartAt::Live),
    })
}

/// Runs a command, and returns when it ended. A viewer runs for at most `timeout`.
pub async fn run_read(
    mut config: ViewerConfig,
    channel: ChannelId,
    (kind, request): (ReadKind, Request),
    timeout: Duration,
) -> (u64, Outcome) {
    let outcome = match request {
        Request::NewestShow => {
            Outcome::Fetch(run_fetch(config, channel, Bound::LastBroadcast, None).await)
        }
        Request::Show(_, id) => {
            Outcome::Fetch(run_fetch(config, channel, Bound::Show(id), None).await)
        }
        Request::Range(sequences) => {
            let [from, to] = [*sequences.start(), *sequences.end()].map(Bound::Sequence);
            Outcome::Fetch(run_fetch(config, channel, from, Some(to)).await)
        }
        Request::Status => Outcome::Status(match query_status(config, channel).await {
            Err(StatusError::UnconfirmedOffline { status, .. }) => Ok(*status),
            result => result.map_err(|error| error.to_string()),
        }),
        Request::Shows => Outcome::Shows(
            query_shows(&config, channel)
                .await
                .map_err(|error| error.to_string()),
        ),
        Request::Watch(start) => {
            if kind == ReadKind::Pipe {
                config.playback = Playback::Streamed;
            }
            Outcome::Watch(run_watch(config, channel, start, timeout).await)
        }
    };
    (SystemClock.now().unix_ms, outcome)
}
