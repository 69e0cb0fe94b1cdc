//! Decides when a session gives up a hole. The reason of the hole, which is signed or denied, never depends on it.

use std::time::Duration;

use gust_wire::Instant;

use super::archive::Hole;
use super::catalog::Catalog;
use crate::GapReason;
use crate::fetch::MissingReason;

/// Time for a vouch to follow the revocation that makes it necessary.
pub const VOUCH_TIMEOUT: Duration = Duration::from_secs(2);
/// Time for the record that closes a broadcast to follow the next one's start. It leaves time to be live within 5 s.
pub const CLOSE_TIMEOUT: Duration = Duration::from_millis(3300);
/// Time for a publisher or a repair to store a segment that nobody is known to have.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Time for silent relays to tell whether anything was published.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(40);
/// After this many seconds, a record that was to follow a broadcast's start has reached every relay.
pub const SETTLED_SECONDS: u64 = 60;

/// The wait for the video at the playback position.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub hole: Hole,
    /// Since when something that could be played has followed the hole. Without that, nothing is gained by giving up.
    blocking_since: Option<Instant>,
    /// The timeout that applies, and since when it has.
    timeout: (Duration, Instant),
    started_at: Instant,
}

/// What decides the timeout of a hole, beside its reason.
pub struct Circumstances<'a> {
    pub catalog: &'a Catalog,
    /// The relays' time.
    pub unix_seconds: u64,
    /// A relay that may hold the video is silent or busy.
    pub has_silent_holder: bool,
    /// The hole's broadcast has completed a later segment. A crash leaves less unsent.
    pub has_backlog: bool,
    /// The session has waited for neither records nor vouches since the hole's time.
    pub is_rewinding: bool,
    /// Nobody watches the output, so a wait costs less than a gap.
    pub is_file: bool,
    pub max_timeout: Duration,
}

impl Wait {
    /// Continues the `previous` wait at `hole`, unless that began before `restarted_at`.
    pub fn update(
        previous: Option<Self>,
        now: Instant,
        restarted_at: Instant,
        hole: Hole,
        timeout: Option<Duration>,
    ) -> Self {
        let previous = previous.filter(|wait| wait.started_at >= restarted_at);
        let is_unchanged = |wait: &Self| {
            wait.blocking_since.is_some()
                && (wait.hole.reason, Some(wait.timeout.0)) == (hole.reason, timeout)
        };
        Self {
            hole,
            blocking_since: timeout
                .map(|_| previous.and_then(|wait| wait.blocking_since).unwrap_or(now)),
            timeout: (previous.filter(is_unchanged))
                .map_or((timeout.unwrap_or_default(), now), |wait| wait.timeout),
            started_at: previous.map_or(now, |wait| wait.started_at),
        }
    }

    pub fn is_blocking(&self) -> bool {
        self.blocking_since.is_some()
    }

    /// Returns the time from which records can change the outcome.
    pub fn get_start(&self) -> Instant {
        self.blocking_since.unwrap_or(self.started_at)
    }

    /// Returns whether the hole is given up. Relays that keep changing their answers get only `max_timeout` in all.
    pub fn is_over(&self, now: Instant, max_timeout: Duration) -> bool {
        let (timeout, since) = self.timeout;
        (self.blocking_since)
            .is_some_and(|start| now - since >= timeout || now - start >= max_timeout)
    }
}

/// Returns how long a `hole` that the table says to wait for can hold up later video.
pub fn compute_timeout(hole: Hole, circumstances: &Circumstances) -> Duration {
    let Circumstances {
        catalog,
        unix_seconds,
        max_timeout,
        ..
    } = *circumstances;
    let get_age = |sequence| Duration::from_secs(unix_seconds.saturating_sub(sequence));
    let takeover = catalog.find_takeover(hole.start);
    // A file waits for an encoder that had a backlog, even if another show follows.
    let is_replaced = takeover.is_some_and(|(sequence, is_other_directory)| {
        !circumstances.is_file
            || is_other_directory && !catalog.is_closed_at(hole.start) && !circumstances.has_backlog
            || get_age(sequence) >= max_timeout
    });
    let is_settled = takeover.is_some_and(|(sequence, is_other_directory)| {
        // A file that has waited for a backlog loses little by also waiting for the record that follows it.
        let is_behind = circumstances.is_file && get_age(sequence) >= UPLOAD_TIMEOUT;
        is_other_directory && !is_behind
            || circumstances.is_rewinding && get_age(sequence).as_secs() >= SETTLED_SECONDS
    });
    let is_publisher_gone =
        (catalog.find_last_activity()).is_none_or(|sequence| get_age(sequence) >= max_timeout);
    let timeout = match hole.reason {
        MissingReason::Pending if is_replaced && is_settled => Duration::ZERO,
        MissingReason::Pending if is_replaced || is_publisher_gone => UPLOAD_TIMEOUT,
        MissingReason::Unreachable if !circumstances.has_silent_holder => UPLOAD_TIMEOUT,
        // The record that closes a broadcast makes its revoked rest pending, until the vouches have arrived.
        MissingReason::Revoked if !catalog.is_open_at(hole.start) => Duration::ZERO,
        // The record that closes a broadcast arrives no earlier than the first one of its successor.
        MissingReason::Unclosed
            if circumstances.is_file
                && !circumstances.is_rewinding
                && catalog.is_open_at(hole.start)
                && catalog.has_unrecorded_successor(hole.start) =>
        {
            max_timeout
        }
        MissingReason::Unclosed | MissingReason::BeyondHead | MissingReason::Revoked
            if is_settled =>
        {
            Duration::ZERO
        }
        MissingReason::Unclosed | MissingReason::BeyondHead | MissingReason::Revoked => {
            CLOSE_TIMEOUT
        }
        MissingReason::Unconfirmed if !is_published(hole, catalog) => ANSWER_TIMEOUT,
        _ => max_timeout,
    };
    timeout.min(max_timeout)
}

/// Returns the reason with which `hole` is declared.
pub fn get_gap_reason(hole: Hole, catalog: &Catalog) -> GapReason {
    match hole.reason {
        MissingReason::NeverPublished | MissingReason::BeyondHead => GapReason::Restart,
        MissingReason::Expired => GapReason::Expired,
        MissingReason::Revoked => GapReason::Revoked,
        MissingReason::Superseded | MissingReason::Forked => GapReason::BrokenLink,
        MissingReason::Abandoned => GapReason::Abandoned,
        MissingReason::Pending | MissingReason::Unreachable => GapReason::Unavailable,
        MissingReason::Unconfirmed if is_published(hole, catalog) => GapReason::Unavailable,
        MissingReason::Unclosed | MissingReason::Unconfirmed | MissingReason::UnconfirmedKey => {
            GapReason::Unknown
        }
    }
}

fn is_published(hole: Hole, catalog: &Catalog) -> bool {
    catalog.find_published(hole.start) == Some(hole.start)
}
