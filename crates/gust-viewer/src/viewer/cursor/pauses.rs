//! Checks the times between broadcasts that a session has passed before any record could confirm them.
//!
//! That needs a read quorum, since a session's control relays may all lie on one side of a partition. A large audience of
//! pipes would overload the registrars, so a pipe asks them only if it has a link to one, which their capacity bounds.

use std::ops::Range;
use std::time::Duration;

use gust_log::{ChannelControl, SegmentStatus};
use gust_wire::{Input, Instant};

use super::catalog::{Catalog, RETENTION};
use super::flood_read::FloodRead;
use super::wait::{CLOSE_TIMEOUT, SETTLED_SECONDS};
use crate::viewer::context::Context;
use crate::viewer::pool::Pool;
use crate::{Playback, RecordQuery};

/// Pauses that await a check. Beyond that, the output is unconfirmed unless the oldest have expired.
const MAX_PAUSE_COUNT: usize = 1024;
/// Time for registrars that are busy with the show's other files.
const QUORUM_RETRY_DURATION: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub struct Pauses {
    unchecked: Vec<Range<u64>>,
    check: Option<Box<Check>>,
    /// One may hold video that exists.
    has_failed: bool,
}

#[derive(Debug)]
struct Check {
    pauses: Vec<Range<u64>>,
    started_at: Instant,
    quorum: QuorumRead,
}

#[derive(Debug)]
enum QuorumRead {
    /// A pipe first learns from its control relays who the registrars are.
    Undecided,
    Due,
    Running(Box<RecordQuery>),
    /// It has ended, or is not needed.
    Finished,
}

impl Check {
    fn get_query_mut(&mut self) -> Option<&mut RecordQuery> {
        match &mut self.quorum {
            QuorumRead::Running(query) => Some(query),
            _ => None,
        }
    }
}

impl Pauses {
    pub fn add_pause(&mut self, sequences: Range<u64>) {
        if self.unchecked.len() == MAX_PAUSE_COUNT {
            let age = sequences.end.saturating_sub(self.unchecked.remove(0).end);
            self.has_failed |= age < RETENTION.as_secs();
        }
        (self.unchecked).extend(Some(sequences).filter(|sequences| !sequences.is_empty()));
    }

    /// Returns whether every pause has been checked.
    pub fn is_empty(&self) -> bool {
        self.unchecked.is_empty() && self.check.is_none()
    }

    pub fn take_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_failed)
    }

    /// Returns when the running check began.
    pub fn checking_since(&self) -> Option<Instant> {
        Some(self.check.as_ref()?.started_at)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match &self.check.as_ref()?.quorum {
            QuorumRead::Running(query) => query.poll_timeout(),
            _ => None,
        }
    }

    /// Starts to check the pauses so far, unless a check is running.
    pub fn start_check(&mut self, now: Instant, pool: &Pool) {
        if self.check.is_none() && !self.unchecked.is_empty() {
            let quorum = match pool.config.playback {
                _ if pool.config.is_pinned => QuorumRead::Finished,
                Playback::Lossless => QuorumRead::Due,
                _ => QuorumRead::Undecided,
            };
            self.check = Some(Box::new(Check {
                pauses: std::mem::take(&mut self.unchecked),
                started_at: now,
                quorum,
            }));
        }
    }

    /// Returns `input` if it is not for the check.
    pub fn handle_input(&mut self, now: Instant, input: Input, pool: &mut Pool) -> Option<Input> {
        match self.check.as_mut().and_then(|check| check.get_query_mut()) {
            Some(query) => query.handle_input(now, input, &mut pool.outbox),
            None => Some(input),
        }
    }

    /// Ends the check once the records confirm its pauses, or have had their time.
    pub fn advance_check(
        &mut self,
        context: &mut Context,
        catalog: &mut Catalog,
        (control, flood): (&ChannelControl, &FloodRead),
    ) {
        let (now, Some(check)) = (context.now.instant, &mut self.check) else {
            return;
        };
        if matches!(check.quorum, QuorumRead::Undecided) {
            if !flood.has_read_since(check.started_at) && now - check.started_at < CLOSE_TIMEOUT {
                return;
            }
            check.quorum = match flood.lacks_registrar_link(check.started_at) {
                true => QuorumRead::Finished,
                false => QuorumRead::Due,
            };
        }
        if matches!(check.quorum, QuorumRead::Due) {
            let (config, rng) = (context.pool.build_current_config(), context.pool.rng.fork());
            let query = RecordQuery::new(now, &config, control.channel(), rng);
            check.quorum =
                QuorumRead::Running(Box::new(query.with_retry_duration(QUORUM_RETRY_DURATION)));
        }
        if let Some(query) = check.get_query_mut() {
            let Some(result) = query.advance_query(now, &mut context.pool.outbox) else {
                return;
            };
            let records = query.round().records().iter_records();
            self.has_failed |= catalog.insert_records(records).is_err() || result.is_err();
            check.quorum = QuorumRead::Finished;
        }
        let unix_seconds = context.estimate_unix_ms() / 1000;
        let may_hold_video = |status| {
            use SegmentStatus::{Forked, Published, Unknown};
            matches!(status, Published(_) | Forked | Unknown)
        };
        let open_pause = check.pauses.iter().rfind(|&pause| {
            let statuses = catalog.list_statuses(pause.clone(), control, unix_seconds);
            statuses.into_iter().any(may_hold_video)
        });
        let may_get_record = !flood.has_read_since(check.started_at)
            || open_pause.is_some_and(|pause| unix_seconds < pause.end + SETTLED_SECONDS);
        if !may_get_record || now - check.started_at >= CLOSE_TIMEOUT {
            self.has_failed |= open_pause.is_some();
            self.check = None;
        }
    }

    pub fn close_connections(&mut self, pool: &mut Pool) {
        if let Some(check) = self.check.take()
            && let QuorumRead::Running(mut query) = check.quorum
        {
            query.close_connections(check.started_at, &mut pool.outbox);
        }
    }
}
