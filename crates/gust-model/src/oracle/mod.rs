//! Judges a history. The truth is what the publishers signed and reported, and which faults the scenario caused.

mod duty;
mod fetch;
mod log;
mod publisher;
mod read;
mod shows;
mod status;
mod watch;

use gust_publisher::{AbandonReason, PublisherEvent};

use self::log::ChannelLog;
use self::read::ReadCheck;
pub use self::watch::PENDING_TIMEOUT_MS;
use crate::finding::{Class, Verdict};
use crate::history::{History, Outcome};
use crate::scenario::Role;

pub fn judge_history(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    for channel in 0..history.scenario.channel_keys.len() {
        let log = ChannelLog::new(history, channel);
        publisher::check_publishers(&log, &mut verdict);
        duty::check_duties(&log, &mut verdict);
        for read in history.reads.iter().filter(|read| read.channel == channel) {
            let check = &mut ReadCheck {
                log: &log,
                read,
                verdict: &mut verdict,
            };
            match &read.outcome {
                Outcome::Fetch(outcome) => fetch::check_fetch(check, outcome),
                Outcome::Status(result) => status::check_status(check, result),
                Outcome::Shows(result) => shows::check_shows(check, result),
                Outcome::Watch(outcome) => watch::check_watch(check, outcome),
                Outcome::Timeout => check.report(Class::CommandTimeout, None, "never ends"),
            }
        }
    }
    let confirmed = history
        .revocations
        .iter()
        .filter(|revocation| revocation.confirmed_ms.is_some());
    verdict.add_coverage("revocations", confirmed.count());
    verdict.add_coverage("lost disks", history.relays.disk_losses.len());
    verdict
}

/// Returns whether the streamer signed a segment that nobody has saved or stated as abandoned.
pub fn has_pending_video(history: &History) -> bool {
    let events = history.runs.iter().flat_map(|run| &run.events);
    let is_abandoned = |expected: u64| {
        events.clone().any(|(_, event)| {
            matches!(event, PublisherEvent::Abandoned { sequence, reason }
                if *sequence == expected && *reason != AbandonReason::Unconfirmed)
        })
    };
    let log = ChannelLog::new(history, 0);
    (log.segments.iter())
        .filter(|segment| log.get_run(segment.run_index).role != Role::Thief)
        .any(|segment| segment.save.is_none() && !is_abandoned(segment.sequence))
}
