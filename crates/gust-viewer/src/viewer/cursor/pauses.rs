//! Checks the times between broadcasts that a session has passed before any record could confirm them.
//!
//! That needs a read quorum, since a session's control relays may all lie on one side of a partition. A large audience would
//! overload the registrars, so each session reads at a random time after its pause. If the output ends before that, a
//! pipe reads only if it has a link to a registrar, which their capacity bounds, and is otherwise unconfirmed.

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
/// The seconds from a pause to the read of the registrars. An audience of 150,000 makes about 500 reads a second.
const READ_DELAY_SECONDS: Range<u64> = 10..300;

#[derive(Debug, Default)]
pub struct Pauses {
    unchecked: Vec<Range<u64>>,
    /// When the registrars are read for `unchecked`, unless a check begins before.
    read_at: Option<Instant>,
    /// That read while it runs, and the end of the last pause before it.
    early_read: Option<(Box<RecordQuery>, u64)>,
    /// A quorum has answered after the pauses that end by this sequence.
    read_sequence: u64,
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

fn create_query(context: &mut Context, control: &ChannelControl) -> Box<RecordQuery> {
    let (config, rng) = (context.pool.build_current_config(), context.pool.rng.fork());
    let query = RecordQuery::new(context.now.instant, &config, control.channel(), rng);
    Box::new(query.with_retry_duration(QUORUM_RETRY_DURATION))
}

/// Returns whether a quorum has answered, once `query` has ended. `catalog` then has its records.
fn advance_query(
    query: &mut RecordQuery,
    context: &mut Context,
    catalog: &mut Catalog,
) -> Option<bool> {
    let result = query.advance_query(context.now.instant, &mut context.pool.outbox)?;
    let records = query.round().records().iter_records();
    Some(catalog.insert_records(records).is_ok() && result.is_ok())
}

impl Pauses {
    /// Adds the time before a file's first part. Few files start just before their show, so those read at once, and do
    /// not depend on a quorum at their end.
    pub fn add_lead_in(&mut self, context: &mut Context, sequences: Range<u64>) {
        if !sequences.is_empty() && sequences.end - sequences.start < READ_DELAY_SECONDS.start {
            self.read_at = Some(context.now.instant);
        }
        self.add_pause(context, sequences);
    }

    pub fn add_pause(&mut self, context: &mut Context, sequences: Range<u64>) {
        if sequences.is_empty() {
            return;
        }
        self.read_at.get_or_insert_with(|| {
            let Range { start, end } = READ_DELAY_SECONDS;
            context.now.instant
                + Duration::from_millis(context.pool.rng.u64(start * 1000..end * 1000))
        });
        self.push_unchecked(sequences);
    }

    fn push_unchecked(&mut self, sequences: Range<u64>) {
        if self.unchecked.len() == MAX_PAUSE_COUNT {
            let age = sequences.end.saturating_sub(self.unchecked.remove(0).end);
            self.has_failed |= age < RETENTION.as_secs();
        }
        self.unchecked.push(sequences);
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
        if let Some((query, _)) = &self.early_read {
            return query.poll_timeout();
        }
        match &self.check.as_ref()?.quorum {
            QuorumRead::Running(query) => query.poll_timeout(),
            _ => None,
        }
    }

    /// Starts to check the pauses so far, unless a check is running.
    pub fn start_check(&mut self, now: Instant, pool: &mut Pool) {
        if self.check.is_none() && !self.unchecked.is_empty() {
            self.cancel_early_read(now, pool);
            let is_read = (self.unchecked.iter()).all(|pause| pause.end <= self.read_sequence);
            let quorum = match pool.config.playback {
                _ if pool.config.is_pinned || is_read => QuorumRead::Finished,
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

    fn cancel_early_read(&mut self, now: Instant, pool: &mut Pool) {
        self.read_at = None;
        if let Some((mut query, _)) = self.early_read.take() {
            query.close_connections(now, &mut pool.outbox);
        }
    }

    /// Reads the registrars once that is due. After a failure, the check does so again.
    fn advance_early_read(
        &mut self,
        context: &mut Context,
        catalog: &mut Catalog,
        control: &ChannelControl,
    ) {
        if self.early_read.is_none()
            && !context.pool.config.is_pinned
            && (self
                .read_at
                .take_if(|read_at| *read_at <= context.now.instant))
            .is_some()
            && let Some(end) = self.unchecked.iter().map(|pause| pause.end).max()
        {
            self.early_read = Some((create_query(context, control), end));
        }
        if let Some((query, end)) = &mut self.early_read
            && let Some(has_quorum) = advance_query(query, context, catalog)
        {
            if has_quorum {
                self.read_sequence = *end;
            }
            self.early_read = None;
        }
    }

    /// Returns `input` if it is not for the check.
    pub fn handle_input(&mut self, now: Instant, input: Input, pool: &mut Pool) -> Option<Input> {
        let early_query = self.early_read.as_mut().map(|(query, _)| &mut **query);
        match early_query.or(self.check.as_mut().and_then(|check| check.get_query_mut())) {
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
            return self.advance_early_read(context, catalog, control);
        };
        if matches!(check.quorum, QuorumRead::Undecided) {
            if !flood.has_read_since(check.started_at) && now - check.started_at < CLOSE_TIMEOUT {
                return;
            }
            let lacks_link = flood.lacks_registrar_link(check.started_at);
            self.has_failed |= lacks_link;
            check.quorum = match lacks_link {
                true => QuorumRead::Finished,
                false => QuorumRead::Due,
            };
        }
        if matches!(check.quorum, QuorumRead::Due) {
            check.quorum = QuorumRead::Running(create_query(context, control));
        }
        if let Some(query) = check.get_query_mut() {
            let Some(has_quorum) = advance_query(query, context, catalog) else {
                return;
            };
            self.has_failed |= !has_quorum;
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
            // A pinned session has no quorum, so its relay must at least have caught up and be in the majority.
            let is_refused =
                context.pool.config.is_pinned && flood.confirmed_at() < Some(check.started_at);
            self.has_failed |= open_pause.is_some() || is_refused;
            self.check = None;
        }
    }

    pub fn close_connections(&mut self, pool: &mut Pool) {
        self.cancel_early_read(Instant::default(), pool);
        if let Some(check) = self.check.take()
            && let QuorumRead::Running(mut query) = check.quorum
        {
            query.close_connections(check.started_at, &mut pool.outbox);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_beyond_the_limit_is_dropped_and_fails_the_check_unless_it_has_expired() {
        for (interval_seconds, has_failed) in [(2, true), (10, false)] {
            let mut pauses = Pauses::default();
            for index in 0..=MAX_PAUSE_COUNT as u64 {
                assert!(!pauses.take_failure());
                pauses.push_unchecked(index * interval_seconds..index * interval_seconds + 1);
            }
            assert_eq!(pauses.unchecked.len(), MAX_PAUSE_COUNT);
            assert_eq!(pauses.take_failure(), has_failed);
        }
    }
}
