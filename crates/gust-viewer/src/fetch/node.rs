//! A fetch that runs by itself, outside a viewer: it selects the range, and decides how long to wait.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Advertisement, BroadcastId, ChannelId, ControlRecord, Rejection, RelayId, Show};
use gust_wire::{Command, ConnectionId, Input, Instant, Node, Now, Outbox, QuorumError};

use super::confirmation::ReleaseHistory;
use super::range::RangeFetcher;
use super::reaction::{Action, MissingReason, OutputKind, WaitFor, select_reaction};
use super::selection::Selector;
use super::types::{Bound, FetchConfig, FetchItem, FetchMode};
use super::window::LIVE_SEQUENCE_COUNT;
use crate::shared_connections::SharedConnections;

/// A fetch of an exported key's video that lasts longer reads the revocations again at its end.
const MAX_READ_AGE: Duration = Duration::from_secs(2);

/// A [`RangeFetcher`] as a [`Node`] of its own. It closes its connections after the last item.
#[derive(Debug)]
pub struct Fetcher {
    range: RangeFetcher,
    outbox: Outbox,
    shared_connections: SharedConnections,
    phase: Phase,
    sequences: Option<RangeInclusive<u64>>,
    history: ReleaseHistory,
    /// Items that wait until the show that is being tried has media, or has turned out to have none.
    pending_items: VecDeque<FetchItem>,
    silent_relays: Vec<Advertisement>,
    /// The result rests on a read quorum, if it has one.
    needs_quorum: bool,
    /// The newest show, if that was chosen without a read quorum.
    unconfirmed_show: Option<BroadcastId>,
    /// A wait for relays has timed out, so what they could only confirm is not waited for again.
    has_timed_out: bool,
    /// The range has been shortened by a last segment that was still open.
    has_open_end: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Selecting([Bound; 2]),
    /// Fetching the newest show so far, which has yielded no media.
    Trying(BroadcastId),
    Fetching,
    /// Waiting for the last read of the revocations.
    Confirming,
    Finished,
}

impl Fetcher {
    /// Starts the fetch that `config` describes.
    pub fn new(now: Now, mut config: FetchConfig, seed: u64) -> Self {
        let mut outbox = Outbox::default();
        let phase = config.bounds.map_or(Phase::Fetching, Phase::Selecting);
        let sequences = config.bounds.is_none().then(|| config.sequences.clone());
        config.sequences = sequences.clone().unwrap_or(RangeInclusive::new(1, 0));
        let range = RangeFetcher::new(now, config, seed, &mut outbox);
        Self {
            range,
            outbox,
            shared_connections: SharedConnections::default(),
            phase,
            sequences,
            history: ReleaseHistory::default(),
            pending_items: VecDeque::new(),
            silent_relays: Vec::new(),
            needs_quorum: false,
            unconfirmed_show: None,
            has_timed_out: false,
            has_open_end: false,
        }
    }

    /// Returns the next item, once the wait that [`select_reaction`] names for it has timed out.
    pub fn poll_item(&mut self, now: Now) -> Option<FetchItem> {
        loop {
            let (phase, sequences) = (self.phase, self.sequences.clone());
            if !matches!(phase, Phase::Trying(_)) && !self.pending_items.is_empty() {
                return self.pending_items.pop_front();
            }
            let mut item = None;
            match phase {
                Phase::Selecting(bounds) => self.select_range(now, bounds),
                Phase::Trying(_) | Phase::Fetching if self.range.is_finished() => {
                    self.finish_range(now)
                }
                Phase::Trying(_) | Phase::Fetching => item = self.take_item(now),
                Phase::Confirming if self.is_read_over(now) => self.phase = Phase::Finished,
                Phase::Confirming => {}
                Phase::Finished => self.range.close(&mut self.outbox),
            }
            match item {
                Some(item) if matches!(phase, Phase::Trying(_)) => {
                    self.pending_items.push_back(item)
                }
                None if (phase, &sequences) != (self.phase, &self.sequences) => {}
                item => return item,
            }
        }
    }

    /// See [`RangeFetcher::poll_rejection`].
    pub fn poll_rejection(&mut self) -> Option<(Option<RelayId>, Rejection)> {
        self.range.poll_rejection()
    }

    /// Returns whether [`Self::poll_item`] has no further item.
    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished && self.pending_items.is_empty()
    }

    /// Returns what the relays have answered.
    pub fn range(&self) -> &RangeFetcher {
        &self.range
    }

    /// Returns the range, once its bounds are resolved. A finished fetch without one found no record of its show.
    pub fn sequences(&self) -> Option<RangeInclusive<u64>> {
        self.sequences.clone()
    }

    /// Returns the holders that had not answered for the latest item that was unreachable or unconfirmed.
    pub fn silent_relays(&self) -> &[Advertisement] {
        &self.silent_relays
    }

    /// Returns why there was no read quorum, if the choice of the show, a gap or the validity of a segment needs one.
    pub fn find_quorum_error(&self) -> Option<QuorumError> {
        (self.range.quorum().error())
            .filter(|_| self.needs_quorum || self.history.has_revocable_segment())
    }

    /// Returns whether a revocation, proof or fork has become known after a segment that it may concern, or a newer show
    /// after a choice without a read quorum. A new fetch
    /// with [`FetchConfig::records`] and [`FetchConfig::broadcasts`] judges those again.
    pub fn is_outdated(&self) -> bool {
        let is_replaced = |id| self.create_selector().shows.first().map(Show::id) != Some(id);
        self.history.is_outdated(self.range.evidence())
            || self.unconfirmed_show.is_some_and(is_replaced)
    }

    fn create_selector(&self) -> Selector {
        Selector {
            shows: (self.range.broadcasts()).list_shows(self.range.control().floor()),
            start_sequences: self.range.estimate_start_sequences(),
            // An end marker or a pause closes a segment before its second is over.
            unsaved_sequence: self.range.estimate_last_sequence() + 1,
        }
    }

    fn select_range(&mut self, now: Now, bounds: [Bound; 2]) {
        let selector = self.create_selector();
        let is_final = matches!(bounds, [Bound::Show(id), Bound::Show(_)]
            if selector.find_show(id).is_some_and(|show| show.is_final()));
        if !is_final {
            if !self.range.quorum().is_requested() && self.range.has_records_answer() {
                self.range.request_quorum(now, &mut self.outbox);
            }
            if !self.range.has_records_answer() || !self.is_read_over(now) {
                return;
            }
        }
        self.needs_quorum = !is_final && self.range.config().has_show_bound();
        if bounds.contains(&Bound::LastBroadcast) && !self.range.has_read_quorum() {
            self.unconfirmed_show = selector.shows.first().map(Show::id);
        }
        let is_evidence = self.range.config().mode == FetchMode::Evidence;
        let (phase, show) = match bounds {
            [Bound::LastBroadcast, Bound::LastBroadcast] if is_evidence => {
                let newest = selector.shows.iter().find(|show| !show.is_revoked());
                let first_sequence = newest.map_or(0, |show| show.id().first_sequence);
                let last_sequence = (selector
                    .shows
                    .iter()
                    .filter_map(|show| show.last_sequence()))
                .fold(selector.unsaved_sequence.saturating_sub(1), u64::max);
                return self.start_range(
                    now,
                    Phase::Fetching,
                    first_sequence..=last_sequence,
                    None,
                );
            }
            [Bound::LastBroadcast, Bound::LastBroadcast] => match selector.shows.first() {
                Some(show) => (Phase::Trying(show.id()), Some(show.id())),
                None => (Phase::Finished, None),
            },
            [Bound::Show(id), Bound::Show(_)] if !is_evidence => (Phase::Fetching, Some(id)),
            _ => (Phase::Fetching, None),
        };
        match selector.resolve_bounds(show.map_or(bounds, |id| [Bound::Show(id); 2])) {
            Some(sequences) => self.start_range(now, phase, sequences, show),
            None => self.phase = Phase::Finished,
        }
    }

    fn start_range(
        &mut self,
        now: Now,
        phase: Phase,
        sequences: RangeInclusive<u64>,
        show: Option<BroadcastId>,
    ) {
        (self.range).set_range(now, &mut self.outbox, &sequences, show);
        (self.phase, self.sequences) = (phase, Some(sequences));
    }

    /// Indexes may have lengthened the show. One without playable media gives way to its predecessor.
    fn finish_range(&mut self, now: Now) {
        let selector = self.create_selector();
        if let Some((show, sequences)) = (self.range.show())
            .and_then(|id| selector.find_show(id))
            .zip(self.sequences.clone())
            && let last_sequence =
                (selector.unsaved_sequence - 1).min(*selector.compute_range(show).end())
            && last_sequence > *sequences.end()
            && !self.has_open_end
        {
            self.range.extend_to(now, &mut self.outbox, last_sequence);
            self.sequences = Some(*sequences.start()..=last_sequence);
        } else if let Phase::Trying(id) = self.phase
            && let Some(show) = selector.find_previous_show(id)
        {
            let (id, sequences) = (show.id(), selector.compute_range(show));
            self.pending_items.retain(|item| {
                select_reaction(item.get_defect(), OutputKind::Fetch).action != Action::Play
            });
            self.start_range(now, Phase::Trying(id), sequences, Some(id));
        } else if self.history.has_revocable_segment()
            && (self.range.quorum().confirmed_at())
                .is_some_and(|time| now.instant - time > MAX_READ_AGE)
        {
            self.range.request_quorum(now, &mut self.outbox);
            self.phase = Phase::Confirming;
        } else {
            self.phase = Phase::Finished;
        }
    }

    fn take_item(&mut self, now: Now) -> Option<FetchItem> {
        let defect = self.range.peek_item(now, &mut self.outbox)?.get_defect();
        // The second in which the fetch began belongs to an open show only if its segment is already closed.
        let cursor = self.range.get_cursor();
        if defect == Some(MissingReason::Unclosed)
            && cursor >= self.range.estimate_last_sequence()
            && matches!(
                self.range.config().bounds,
                Some([_, Bound::LastBroadcast | Bound::Show(_)])
            )
            && let Some(sequences) =
                (self.sequences.as_mut()).filter(|range| *range.start() < cursor)
        {
            *sequences = *sequences.start()..=cursor - 1;
            self.range.take_item(now, &mut self.outbox);
            self.has_open_end = true;
            return None;
        }
        let reaction = select_reaction(defect, OutputKind::Fetch);
        if let Some((wait, reason)) = reaction.wait.zip(defect) {
            let awaits_relays = wait == WaitFor::Relays
                && (reason == MissingReason::Unreachable || !self.has_timed_out)
                && self.range.has_awaited_relay(reason);
            if self.is_publisher_expected(now.instant, reason)
                || awaits_relays && now.instant < self.compute_retry_deadline(now.instant)
            {
                return None;
            }
            self.has_timed_out |= awaits_relays;
        }
        self.needs_quorum |= defect == Some(MissingReason::Unconfirmed);
        if defect.is_some_and(|reason| {
            reason == MissingReason::Unreachable || reason == MissingReason::Unconfirmed
        }) {
            self.silent_relays = self.range.list_silent_relays();
        }
        let item = self.range.take_item(now, &mut self.outbox)?;
        // A publisher that waits for its encoder signs empty segments.
        let has_media = matches!(&item, FetchItem::Segment(segment)
            if segment.parts.iter().any(|part| part.header.length > 0));
        if reaction.action == Action::Exit || reaction.action == Action::Play && has_media {
            self.phase = Phase::Fetching;
        }
        if let FetchItem::Segment(segment) = &item
            && reaction.action == Action::Play
            && self.range.config().requires_confirmation
        {
            self.history.record_segment(segment, self.range.evidence());
        }
        Some(item)
    }

    fn dispatch_shared_inputs(&mut self, now: Now) {
        while let Some(input) = self.shared_connections.poll_input() {
            self.range.handle_input(now, &mut self.outbox, input);
        }
    }

    /// Returns whether the sequence at the cursor may still be on its way to the relays.
    fn is_publisher_expected(&self, now: Instant, reason: MissingReason) -> bool {
        let (start_sequence, range) = (self.range.estimate_start_sequences().1, &self.range);
        let is_recent = range.get_cursor().abs_diff(start_sequence) <= LIVE_SEQUENCE_COUNT;
        let retry_seconds = range.config().retry_duration.as_secs();
        let may_upload = reason == MissingReason::Pending
            && (range.find_last_activity())
                .is_some_and(|sequence| sequence + retry_seconds >= start_sequence);
        // A broadcast has no record in its first second.
        let may_begin = self
            .sequences
            .as_ref()
            .is_some_and(|sequences| *sequences.start() == range.get_cursor());
        (reason != MissingReason::BeyondHead || may_begin)
            && reason != MissingReason::UnconfirmedKey
            && (is_recent || may_upload)
            && now < range.progressed_at() + Duration::from_secs(LIVE_SEQUENCE_COUNT)
    }

    /// Returns whether the read has a quorum, or its retries have timed out.
    fn is_read_over(&mut self, now: Now) -> bool {
        let quorum = self.range.quorum();
        if quorum.is_awaited() || !quorum.can_retry() {
            return quorum.is_requested() && !quorum.is_awaited();
        }
        self.has_timed_out |= now.instant >= self.compute_retry_deadline(now.instant);
        self.has_timed_out
    }

    /// Relays that say they are busy are waited for longer than silent ones.
    fn compute_retry_deadline(&self, now: Instant) -> Instant {
        let (duration, progressed_at) = (
            self.range.config().retry_duration,
            self.range.progressed_at(),
        );
        let busy_deadline = self.range.compute_busy_deadline();
        match self.range.is_busy(now) {
            true => busy_deadline,
            false => busy_deadline.min(progressed_at.max(self.range.busy_at()) + duration),
        }
    }
}

impl Node for Fetcher {
    fn handle_input(&mut self, now: Now, input: Input) {
        let outbox = &mut self.outbox;
        if let Some(input) =
            (self.shared_connections).route_input(now.instant, input, outbox, |_| None)
        {
            self.range.handle_input(now, outbox, input);
        }
        self.dispatch_shared_inputs(now);
    }

    fn handle_partial_frame(&mut self, now: Now, connection: ConnectionId, byte_count: usize) {
        self.range.handle_partial_frame(now, connection, byte_count);
    }

    fn get_refusal_channel(&self) -> Option<ChannelId> {
        Some(self.range.config().channel)
    }

    fn handle_refusal_records(&mut self, _: Now, records: &[ControlRecord]) {
        let mut control = self.range.control().clone();
        let records = records.iter().take(2);
        if records
            .filter(|record| control.apply_record(record) == Ok(true))
            .count()
            > 0
        {
            self.range.add_records(&mut self.outbox, &control);
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        self.dispatch_shared_inputs(now);
        self.range.handle_timeout(now, &mut self.outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.range.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        (self.shared_connections).poll_command(&mut self.outbox, |_| false)
    }
}
