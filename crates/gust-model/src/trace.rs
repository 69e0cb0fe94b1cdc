//! A history as text, in order of time.

use std::fmt::Write;

use gust_publisher::PublisherEvent;
use gust_testnet::{START_SECONDS, WatchOutcome};
use gust_viewer::ViewerEvent;

use crate::finding::Verdict;
use crate::history::{History, Outcome, Read, Run};

/// Longest description of an event.
const MAX_EVENT_LENGTH: usize = 160;

type Line = (u64, String);

/// Times are seconds since the start, and sequences are written as `#` and their second.
pub fn describe_history(history: &History, verdict: &Verdict) -> String {
    let mut lines = history.actions.clone();
    for run in &history.runs {
        let prefix = format!(
            "{} {:?} of channel {}",
            run.machine.host, run.role, run.channel
        );
        let own = describe_run(history, run).into_iter();
        lines.extend(own.map(|(time_ms, text)| (time_ms, format!("{prefix}: {text}"))));
    }
    for read in &history.reads {
        let prefix = format!(
            "{} {:?} of channel {}",
            read.machine.host, read.kind, read.channel
        );
        lines.extend(
            describe_read(read)
                .into_iter()
                .map(|(time_ms, text)| (time_ms, format!("{prefix}: {text}"))),
        );
    }
    for revocation in &history.revocations {
        lines.extend(
            revocation
                .confirmed_ms
                .map(|time_ms| (time_ms, "Relays confirm a revocation".into())),
        );
    }
    lines.extend(
        history
            .vouch_times
            .iter()
            .map(|&time_ms| (time_ms, "Relays confirm a vouch".into())),
    );
    lines.sort_by_key(|(time_ms, _)| *time_ms);
    let scenario = &history.scenario;
    let mut text = format!(
        "{:?}, parts of {} ms, {:?}\nStorage order {:?}\n",
        scenario.family, scenario.part_duration_ms, scenario.network, history.relays.storage_order
    );
    for (time_ms, line) in lines {
        let _ = writeln!(
            text,
            "{:9.3} {line}",
            (time_ms - START_SECONDS * 1000) as f64 / 1e3
        );
    }
    for violation in &verdict.violations {
        let _ = writeln!(
            text,
            "{:?}: {}",
            violation.to_finding(),
            violation.description
        );
    }
    shorten_sequences(&text)
}

fn shorten_sequences(text: &str) -> String {
    let words = text.split_inclusive(|character: char| !character.is_ascii_digit());
    let words = words.map(|word| {
        let (digits, rest) = word.split_at(
            word.trim_end_matches(|character: char| !character.is_ascii_digit())
                .len(),
        );
        match digits
            .parse::<i64>()
            .map(|number| number - START_SECONDS as i64)
        {
            Ok(second @ -100..1_000_000) => format!("#{second}{rest}"),
            _ => word.into(),
        }
    });
    words.collect()
}

fn describe_run(history: &History, run: &Run) -> Vec<Line> {
    let start = format!(
        "starts on {:?} with key {:?} and spool {:?}",
        run.machine.side, run.key_kind, run.spool
    );
    let mut lines = vec![(run.machine.started_ms, start)];
    for (time_ms, event) in &run.events {
        let text = match event {
            PublisherEvent::Published(part) if part.header.is_broadcast_start() => {
                format!("begins a broadcast at {}", part.header.position)
            }
            PublisherEvent::Published(part) if part.header.flags.is_end => {
                format!("signs the end at {}", part.header.position)
            }
            PublisherEvent::Saved { last, receipts } => {
                let relays = receipts.iter().filter_map(|receipt| {
                    history
                        .relays
                        .ids
                        .iter()
                        .position(|&id| id == receipt.record.relay)
                });
                format!("saves {} on {:?}", last.position, Vec::from_iter(relays))
            }
            PublisherEvent::Warning(_)
            | PublisherEvent::Abandoned { .. }
            | PublisherEvent::Stopped(_) => format!("{event:?}"),
            PublisherEvent::Registered(record) => format!(
                "registers {} as {:?}",
                record.broadcast.first_sequence, record.state
            ),
            PublisherEvent::Revocation(_) => "learns of a revocation".into(),
            PublisherEvent::Conflict(_) => "learns of a conflict".into(),
            _ => continue,
        };
        lines.push((*time_ms, text));
    }
    let last = run
        .events
        .iter()
        .rev()
        .find_map(|(time_ms, event)| match event {
            PublisherEvent::Published(part) => Some((
                *time_ms,
                format!("signs its last part, {}", part.header.position),
            )),
            _ => None,
        });
    lines.extend(last);
    lines
}

fn describe_read(read: &Read) -> Vec<Line> {
    let start = format!(
        "starts {:?} on {:?} with contacts {:?}",
        read.request, read.machine.side, read.contacts
    );
    let mut lines = vec![(read.machine.started_ms, start)];
    let end = match &read.outcome {
        Outcome::Fetch(outcome) => {
            let mut ranges: Vec<std::ops::RangeInclusive<u64>> = Vec::new();
            for sequence in outcome.segments.iter().map(|segment| segment.id.sequence) {
                match ranges.last_mut() {
                    Some(range) if range.end() + 1 == sequence => {
                        *range = *range.start()..=sequence
                    }
                    _ => ranges.push(sequence..=sequence),
                }
            }
            let messages = Vec::from_iter(
                outcome
                    .messages
                    .iter()
                    .filter_map(|message| message.lines().next()),
            );
            format!("exits {} with {ranges:?} {messages:?}", outcome.exit_code)
        }
        Outcome::Status(Ok(status)) => {
            let head = status.head.as_ref().map(|head| head.position.to_string());
            format!(
                "says {:?} {:?} at head {head:?}, {:?}",
                status.state, status.reason, status.confirmation
            )
        }
        Outcome::Shows(Ok(listing)) => {
            let shows = listing.shows.iter().map(|show| {
                (
                    show.id().first_sequence,
                    show.last_sequence(),
                    show.is_closed(),
                )
            });
            format!(
                "lists {:?} with confirmation {:?}",
                Vec::from_iter(shows),
                listing.confirmation
            )
        }
        Outcome::Status(Err(error)) | Outcome::Shows(Err(error)) => format!("fails: {error}"),
        Outcome::Watch(outcome) => {
            lines.extend(describe_viewer_events(outcome));
            format!("stops with exit code {:?}", outcome.exit_code)
        }
        Outcome::Timeout => return lines,
    };
    lines.push((read.ended_ms, end));
    lines
}

/// Consecutive plays take one line.
fn describe_viewer_events(outcome: &WatchOutcome) -> Vec<Line> {
    let events = outcome.events.iter().filter(|(_, event)| {
        !matches!(
            event,
            ViewerEvent::Rejected { .. } | ViewerEvent::Profile(_)
        )
    });
    let events = Vec::from_iter(events);
    let chunks = events.chunk_by(|(_, first), (_, second)| {
        matches!(
            (first, second),
            (ViewerEvent::Play(_), ViewerEvent::Play(_))
        )
    });
    let lines = chunks.map(|chunk| {
        let text = match (&chunk[0].1, &chunk[chunk.len() - 1].1) {
            (ViewerEvent::Play(first), ViewerEvent::Play(last)) => format!(
                "plays {} to {}",
                first.part.header.position, last.part.header.position
            ),
            (ViewerEvent::Gap(gap), _) => {
                format!("gap {} to {}: {:?}", gap.first, gap.last, gap.reason)
            }
            (ViewerEvent::Revocation(_), _) => "learns of a revocation".into(),
            (ViewerEvent::Conflict(_), _) => "learns of a conflict".into(),
            (event, _) => format!("{:.MAX_EVENT_LENGTH$}", format!("{event:?}")),
        };
        (chunk[0].0.unix_ms, text)
    });
    lines.collect()
}
