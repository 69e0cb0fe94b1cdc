//! The replication queue: which recent part is uploaded to which home next.
//!
//! Every transfer has a deadline: first for its acknowledgement, then for another home to get the
//! part from the recipient. A part needs one transfer within its deadline, and more as it ages. The
//! oldest part that lacks one goes to the best-scored home without it, and all copies beyond the
//! first share one [`CopyBudget`]. A missed deadline raises the recipient's score, so failover is no
//! separate mechanism. `journal/replication-queue.md` and `journal/publisher-deadlines.md` have the
//! measurements.

mod backup;
mod budget;
mod entry;
mod lateness;
mod message_budget;
mod uplink;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{HOME_COUNT, Link, Part, Position, RelayId, SignedHeader};
use gust_wire::{CADENCE_INTERVAL, Cadence, ConnectionId, Instant, Outbox};
use smallvec::SmallVec;

pub(super) use self::budget::{CopyBudget, CopyClass};
use self::entry::{Entry, Transfer};
use self::lateness::Lateness;
use self::message_budget::MessageBudget;
use self::uplink::UploadRate;
use super::homes::{Home, Homes};
use crate::disk::measure_part;

/// Older parts can no longer play live. They reach the relays from the spool instead.
const PART_LIFETIME: Duration = Duration::from_secs(5);
/// Time beyond the round trips for a forwarding, and for an acknowledgement on an unmeasured path. Homes wait
/// as long for each other.
const STEP_TIMEOUT: Duration = Duration::from_millis(300);
/// A difference in delay that is worth acting on.
const SIGNIFICANT_DELAY: Duration = Duration::from_millis(100);
/// Further round trips on a connection that has carried no payload lately, for TCP slow start.
const SLOW_START_ROUND_TRIP_COUNT: u32 = 2;
/// A delay beyond that of one failover. It is the most by which slow forwarding extends a deadline.
const MAX_DELAY: Duration = Duration::from_millis(1000);
/// With a fifth of the relays malicious, three recipients include an honest one 99% of the time.
const MAX_ACTIVE_COUNT: usize = 3;
/// TCP notices a lost packet at the end of a part only when the next part is acknowledged.
const MIN_RETRANSMISSION_TIME: Duration = crate::DEFAULT_PART_DURATION;
/// Least time between two rounds of pings, while no deadline has passed.
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Above its base, the window is what the link acknowledged in this time. On a long path it is two round trips,
/// or the window could never grow.
const WINDOW_DURATION: Duration = Duration::from_millis(400);

/// The recent parts, and who holds them.
#[derive(Debug, Default)]
pub(super) struct ReplicationQueue {
    entries: VecDeque<Entry>,
    progress: BTreeMap<ConnectionId, Progress>,
    /// The home that gets each new part, and since when.
    primary: Option<(ConnectionId, Instant)>,
    /// The primary replaces another, and has yet to forward a new part. Other homes get [`backup`] copies.
    is_primary_unproven: bool,
    budget: CopyBudget,
    messages: MessageBudget,
    rate: UploadRate,
    cadence: Cadence,
    /// The payload bytes since the cadence last selected a part.
    cadence_bytes: usize,
    lateness: Lateness,
    /// The same for the time from the primary to another home.
    forwarding_lateness: Lateness,
    /// When an acknowledgement next becomes overdue, or misses its deadline.
    next_check_at: Option<Instant>,
    /// How long the latest part took to reach a second home. If all homes are overloaded, the next
    /// is as slow as the last, and must not be replaced for that.
    forwarding_time: Duration,
    /// How much longer than a round trip the latest upload to the primary took.
    upload_time: Duration,
    /// Since when that has been long without the primary catching up, and the capture time then.
    backlog: Option<(Instant, u64)>,
    /// The latest sample of the primary's delay.
    latest_delay: Duration,
    /// Uploads that missed their deadline in a row. Each doubles it, in case the uplink is the cause.
    stall_count: u32,
    /// When the latest of them missed it.
    stalled_at: Instant,
    /// A part expired that no home held, and none has been acknowledged since.
    has_gap: bool,
    /// Live delivery last resumed at this sequence, and left the earlier ones to the spool.
    resumed_sequence: u64,
    is_window_full: bool,
}

/// When one link last did something with a part.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    acknowledged_at: Instant,
    forwarded_at: Instant,
    /// It got a part from another home.
    supplied_at: Instant,
    /// It missed a deadline. Its earlier transfers no longer count.
    missed_at: Instant,
    /// The highest part that it has acknowledged.
    head: Position,
    /// The bytes of the copies that last opened its congestion window.
    burst_bytes: u64,
    /// The substitute that it was last told to fetch from.
    substitute: Option<ConnectionId>,
}

impl ReplicationQueue {
    /// Queues `part`. Without `homes`, its header is withheld.
    pub fn add_part(
        &mut self,
        now: Instant,
        part: Part,
        is_stale: bool,
        homes: Option<&Homes>,
        outbox: &mut Outbox,
    ) {
        self.cadence_bytes += part.payload.len();
        let is_selected = self.cadence.advance(&part.header) || part.header.flags.is_last;
        let cadence_bytes = is_selected.then(|| std::mem::take(&mut self.cadence_bytes));
        let entry = Entry::new(now, part.clone(), is_stale, cadence_bytes);
        let byte_count = measure_part(&part);
        if let Some(homes) = homes.filter(|_| part.header.position.part == 0) {
            // A small payload would otherwise overtake the header, through the other homes.
            let substitutes = homes
                .iter_responsive(now)
                .filter(|home| home.lacks_standing());
            for home in substitutes {
                entry.send_header(home, outbox);
                self.messages.charge_message(now);
            }
        }
        self.entries.push_back(entry);
        let queued_bytes: u64 = self
            .entries
            .iter()
            .map(|entry| measure_part(&entry.part))
            .sum();
        let queued_ms = (now - self.entries[0].signed_at).as_millis() as u64;
        self.budget.refill(
            byte_count * u64::from(!is_stale),
            queued_bytes * 1000 / queued_ms.max(1000),
        );
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        self.entries
            .retain(|entry| entry.part.header.serial() >= floor);
    }

    /// Forgets the parts that were sent, so that no home is blamed for dropping them.
    pub fn remove_sent(&mut self) {
        self.entries.retain(|entry| entry.transfers().is_empty());
    }

    pub fn primary(&self) -> Option<ConnectionId> {
        self.primary.map(|(connection, _)| connection)
    }

    /// Returns when [`Self::send_parts`] is next due, apart from the publisher's tick.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_check_at
    }

    pub fn resumed_sequence(&self) -> u64 {
        self.resumed_sequence
    }

    pub fn budget_mut(&mut self) -> &mut CopyBudget {
        &mut self.budget
    }

    /// Counts a message that is sent for another purpose, so that it displaces an optional header.
    pub fn charge_message(&mut self, now: Instant) {
        self.messages.charge_message(now);
    }

    /// Returns the greatest length of the next payload, or `None` if it should wait. In an outage it does
    /// not: it goes to the spool.
    pub fn compute_part_limit(&self, queued_bytes: usize) -> Option<usize> {
        (!self.is_window_full).then(|| self.rate.compute_part_limit(queued_bytes))
    }

    /// Returns whether live parts are late, so that other traffic should yield.
    pub fn is_behind(&self, now: Instant) -> bool {
        let is_late = |entry: &Entry| !entry.is_held() && now - entry.signed_at >= WINDOW_DURATION;
        self.upload_time >= SIGNIFICANT_DELAY || self.has_gap || self.entries.iter().any(is_late)
    }

    /// Returns whether parts reach a home so late that any further connection would harm them.
    pub fn is_saturated(&self) -> bool {
        // A window also fills if its home ignores the parts.
        let is_acknowledging =
            |primary| self.get_progress(primary).acknowledged_at > self.stalled_at;
        self.upload_time >= 2 * STEP_TIMEOUT
            || self.is_window_full && self.primary().is_some_and(is_acknowledging)
    }

    /// Returns whether the other homes may still be moving their subscriptions to the primary.
    pub fn is_in_handover(&self, now: Instant, homes: &Homes) -> bool {
        let primary = self.primary().and_then(|primary| homes.get(primary));
        primary.is_some_and(|home| !self.is_established(home, now))
    }

    pub fn find_header(&self, position: Position) -> Option<&SignedHeader> {
        Some(&self.entries[self.find_index(position)?].part.header)
    }

    pub fn oldest_position(&self) -> Option<Position> {
        self.entries.front().map(|entry| entry.part.header.position)
    }

    /// Returns when the header `link` was signed, if it is a recent one of this publisher.
    pub fn find_signing_time(&self, link: Link) -> Option<Instant> {
        self.find_entry(link).map(|entry| entry.signed_at)
    }

    /// Returns whether `home` has yet to acknowledge the recent part `link`, which an honest relay
    /// does before it stores the part.
    pub fn is_unacknowledged(&self, home: &Home, link: Link) -> bool {
        self.find_entry(link).is_some_and(|entry| {
            home.accepted_at() <= Some(entry.signed_at) && !entry.is_held_by(home.connection)
        })
    }

    /// Queues the parts in `range` for `home`, at most once each.
    pub fn handle_request(
        &mut self,
        now: Instant,
        home: &Home,
        range: RangeInclusive<Position>,
        homes: &Homes,
    ) {
        for entry in &mut self.entries {
            // A new home's backlog comes from the swarm, or from the spool if it stays unsaved.
            // The swarm may lack a part whose holders have all failed.
            let is_backlog = home.is_joining(entry.signed_at)
                && !entry.is_under_replicated()
                && entry.has_responsive_holder(now, homes);
            if range.contains(&entry.part.header.position) && !is_backlog {
                entry.add_requester(home.connection);
            }
        }
    }

    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        positions: RangeInclusive<Position>,
        homes: &mut Homes,
    ) {
        let (first, last) = positions.into_inner();
        // The earlier parts waited for this acknowledgement, so they are no samples of a delay.
        let is_earlier = |entry: &&mut Entry| (first..last).contains(&entry.part.header.position);
        for entry in self.entries.iter_mut().filter(is_earlier) {
            entry.add_holder(now, connection);
        }
        // A home acknowledges in the order of arrival, so it has been sent later parts but not these.
        if let Some(home) = homes.get(connection) {
            let head = self.get_progress(connection).head;
            for entry in &mut self.entries {
                let position = entry.part.header.position;
                if head < position && position < first && !home.is_joining(entry.signed_at) {
                    entry.add_requester(connection);
                }
            }
        }
        let (Some(index), Some(home)) = (self.find_index(last), homes.get(connection)) else {
            return;
        };
        let (round_trip, is_primary) = (home.round_trip(), self.primary() == Some(connection));
        // A later home fetches its backlog at a time of its own.
        let is_joining = home.accepted_at() > Some(self.entries[index].signed_at);
        if !is_primary && !self.entries[index].is_held_by(connection) {
            self.check_proof(now, index, round_trip, homes);
        }
        let entry = &mut self.entries[index];
        let progress = self.progress.entry(connection).or_default();
        progress.head = progress.head.max(last);
        match entry.find_transfer(connection) {
            _ if entry.is_held_by(connection) => {}
            None => progress.supplied_at = now,
            Some(transfer) => {
                let interval = now - std::mem::replace(&mut progress.acknowledged_at, now);
                let upload_time = now - (transfer.sent_at + round_trip);
                if upload_time < SIGNIFICANT_DELAY {
                    (self.budget).record_departure(now - round_trip, transfer.end_offset);
                }
                if entry.transfers()[0].connection == connection {
                    self.lateness.add_sample(now, upload_time.min(interval));
                }
                if !entry.is_held() {
                    (self.rate).record_upload(now, entry.part.payload.len(), upload_time);
                }
                if entry.transfers().len() == 1 {
                    self.budget
                        .record_upload(measure_part(&entry.part), upload_time.min(interval));
                }
                if is_primary {
                    self.upload_time = upload_time;
                    let capture_ms = entry.part.header.capture_time_ms;
                    self.backlog.take_if(|&mut (since, since_ms)| {
                        // A backlog that shrinks is no fault, and the next home would begin in slow start.
                        let progress = Duration::from_millis(capture_ms.saturating_sub(since_ms));
                        upload_time < STEP_TIMEOUT
                            || progress >= now - since + SIGNIFICANT_DELAY * 2
                    });
                    if upload_time >= STEP_TIMEOUT {
                        self.backlog.get_or_insert((now, capture_ms));
                    }
                }
            }
        }
        self.has_gap = false;
        // Once most homes have a part, only one that had to ask for it shows that they withhold it.
        let is_evidence = entry.is_under_replicated() || entry.requesters().contains(&connection);
        let is_timely = entry.cadence_bytes.is_some() || entry.find_transfer(connection).is_some();
        if entry.add_holder(now, connection) && is_evidence && is_timely {
            // Any of several recipients may have forwarded it.
            let is_ambiguous = self.is_primary_unproven
                && self.iter_active(now, &self.entries[index], homes).count() > 1;
            if !is_ambiguous && !is_joining {
                self.score_recipients(now, index, connection, round_trip, homes);
            }
        }
    }

    /// Lets the parts age as in an outage, and sends nothing.
    pub fn withhold_parts(&mut self, now: Instant) {
        (self.primary, self.is_window_full, self.next_check_at) = (None, false, None);
        self.expire_entries(now);
    }

    /// Sends whatever is due, and returns the primary if it changed. While the publisher `is_late`
    /// itself, no deadline counts as missed.
    pub fn send_parts(
        &mut self,
        now: Instant,
        is_late: bool,
        homes: &mut Homes,
        outbox: &mut Outbox,
    ) -> Option<RelayId> {
        self.expire_entries(now);
        self.progress
            .retain(|connection, _| homes.get(*connection).is_some());
        (self.is_window_full, self.next_check_at) = (false, None);
        if self.entries.is_empty() {
            return None;
        }
        if !is_late {
            self.check_deadlines(now, homes, outbox);
        }
        let new_primary = self.select_primary(now, homes);
        homes.get_mut(self.primary()?)?.mark_needed(now);
        self.announce_substitute(now, homes, outbox);
        let mut is_queued = false;
        for index in 0..self.entries.len() {
            let byte_count = measure_part(&self.entries[index].part);
            while let Some((connection, class)) =
                self.select_recipient(now, &self.entries[index], homes)
                && self.has_window(now, connection, homes)
                && class
                    .is_none_or(|class| !is_late && self.budget.try_acquire(now, class, byte_count))
                && let Some(home) = homes.get_mut(connection)
            {
                let end_offset = self.budget.record_live_part(now, byte_count);
                self.entries[index].send_payload(now, end_offset, home, outbox);
                if self.entries[index].transfers().len() > 1 {
                    self.messages.charge_message(now);
                }
            }
            // A header starts each home's failover timer. It is therefore held back while its payload
            // queues behind others, or every burst would make four homes request a copy.
            let entry = &mut self.entries[index];
            let is_due = |first: &Transfer| !is_queued || now - first.sent_at >= WINDOW_DURATION;
            if !entry.is_announced() && entry.transfers().first().is_some_and(is_due) {
                entry.send_headers(now, &mut self.messages, homes, outbox);
            }
            is_queued = !entry.is_held() || !entry.is_announced();
        }
        if !is_late {
            self.open_backup_windows(now, homes, outbox);
        }
        self.is_window_full |= !self.has_window(now, self.primary()?, homes);
        new_primary
    }

    /// After a gap viewers restart at a keyframe, so the queue skips to the newest one.
    fn expire_entries(&mut self, now: Instant) {
        let is_expired = |entry: &mut Entry| now - entry.signed_at >= PART_LIFETIME;
        while let Some(entry) = self.entries.pop_front_if(is_expired) {
            self.has_gap |= !entry.is_held() && self.primary.is_none();
        }
        if self.has_gap
            && self.primary.is_none()
            && let Some(newest) = self.entries.back().map(|entry| entry.part.header.clone())
        {
            let start = newest.keyframe.unwrap_or(newest.position).sequence;
            self.resumed_sequence = start;
            self.entries
                .retain(|entry| entry.part.header.position.sequence >= start);
        }
    }

    fn check_deadlines(&mut self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        let (mut silent_since, mut has_passed_deadline) = (None, false);
        let (mut misses, mut next_check_at) = (BTreeMap::new(), None);
        for entry in self
            .entries
            .iter()
            .filter(|entry| entry.awaits_forwarding())
        {
            for (transfer, home) in self.iter_active(now, entry, homes) {
                let is_missed = if transfer.acknowledged_at.is_some() {
                    let expected_at = self.estimate_forwarding_time(now, entry, transfer, homes);
                    let is_established = self.is_established(home, transfer.sent_at);
                    let timeout = match is_established && !entry.is_forwarded() {
                        true => self.compute_forwarding_timeout(home),
                        false => STEP_TIMEOUT,
                    };
                    let deadline = expected_at.map(|expected_at| expected_at + timeout);
                    let later =
                        deadline.filter(|&deadline| deadline > now && timeout < STEP_TIMEOUT);
                    next_check_at = later.into_iter().chain(next_check_at).min();
                    deadline.is_some_and(|deadline| now >= deadline)
                        || is_established && self.is_skipped(entry, homes)
                } else {
                    let expected_at = self.estimate_acknowledgement_time(transfer, home);
                    let [overdue_at, deadline] = self
                        .compute_timeouts(entry, transfer, home)
                        .map(|timeout| expected_at + timeout);
                    if now >= overdue_at {
                        silent_since.get_or_insert(expected_at);
                    }
                    let later = [overdue_at, deadline]
                        .into_iter()
                        .filter(|&instant| instant > now);
                    next_check_at = later.chain(next_check_at).min();
                    has_passed_deadline |= now >= deadline;
                    // While every home is silent, the fault is the uplink's or everyone's.
                    now >= deadline
                        && homes.iter_responsive(now).any(|peer| {
                            peer.connection != home.connection
                                && peer.has_answered_since(expected_at)
                        })
                };
                if is_missed {
                    misses
                        .entry(home.connection)
                        .or_insert(transfer.acknowledged_at.is_some());
                }
            }
        }
        self.next_check_at = next_check_at;
        // A failover then chooses among the running homes. Their acknowledgements do not tell, since
        // the most distant home's arrive last.
        if let Some(silent_since) = silent_since {
            let pause = match homes.is_recovering(now) {
                true => MAX_DELAY,
                false => PING_INTERVAL * u32::from(!has_passed_deadline),
            };
            let homes = homes.iter_accepted_mut();
            homes.for_each(|home| home.send_ping(now, silent_since.min(now - pause), outbox));
        }
        for &connection in misses.keys() {
            self.progress.entry(connection).or_default().missed_at = now;
            let failed = self.primary.take_if(|(primary, _)| *primary == connection);
            self.is_primary_unproven |= failed.is_some();
        }
        self.check_proof_deadline(now, homes);
        // The parts that are queued for a slow primary stay there, in case the uplink is the cause.
        let timeout = MAX_DELAY * (1 << self.stall_count.min(4));
        if self
            .backlog
            .take_if(|(since, _)| now - *since >= timeout)
            .is_some()
        {
            misses.extend(self.primary().map(|primary| (primary, false)));
        }
        for (connection, is_withholding) in misses {
            if !is_withholding {
                (self.stall_count, self.stalled_at) = (self.stall_count + 1, now);
            }
            if let Some(Home { reputation, .. }) = homes.get_mut(connection) {
                reputation.set_delay(now, reputation.delay() + STEP_TIMEOUT);
                if is_withholding {
                    reputation.record_suspicion(now);
                }
            }
        }
    }

    /// Returns how late the forwarding by the established primary `home` is when it misses its deadline.
    fn compute_forwarding_timeout(&self, home: &Home) -> Duration {
        if self.forwarding_time >= STEP_TIMEOUT {
            return STEP_TIMEOUT;
        }
        let retransmission_time = home.round_trip().max(MIN_RETRANSMISSION_TIME);
        (self.forwarding_lateness.get_tolerance() + retransmission_time)
            .clamp(SIGNIFICANT_DELAY, STEP_TIMEOUT)
    }

    /// Returns whether most homes lack `entry`, although they have later parts. A home passes parts on in
    /// order, and two colluders cannot feign this.
    fn is_skipped(&self, entry: &Entry, homes: &Homes) -> bool {
        // A substitute may take its parts from any home.
        let is_witness = |home: &Home| {
            !(home.is_joining(entry.signed_at) || home.is_substitute() && entry.is_forwarded())
        };
        let has_skipped = |&(&connection, progress): &(&ConnectionId, &Progress)| {
            progress.head > entry.part.header.position
                && !entry.has_reached(connection)
                && homes.get(connection).is_some_and(is_witness)
        };
        self.progress.iter().filter(has_skipped).count() > HOME_COUNT / 2
    }

    /// Returns how late the acknowledgement of `transfer` is when it is overdue, and when it misses its deadline.
    fn compute_timeouts(&self, entry: &Entry, transfer: &Transfer, home: &Home) -> [Duration; 2] {
        // It may share the uplink with the queue of the previous primary.
        let upload_time = self.rate.estimate_duration(entry.part.payload.len());
        let (tolerance, timeout) = match self.is_established(home, transfer.sent_at) {
            // A lost packet arrives a round trip late.
            true => {
                let tolerance = self.lateness.get_tolerance();
                (
                    tolerance,
                    tolerance + home.round_trip().max(MIN_RETRANSMISSION_TIME),
                )
            }
            false => (SIGNIFICANT_DELAY, STEP_TIMEOUT),
        };
        let timeout = match self.stall_count {
            0 => timeout,
            count => timeout.max(STEP_TIMEOUT * (1 << count.min(2))),
        };
        [
            tolerance.min(SIGNIFICANT_DELAY),
            timeout.max(3 * upload_time),
        ]
    }

    fn estimate_acknowledgement_time(&self, transfer: &Transfer, home: &Home) -> Instant {
        let previous_at = self.get_progress(home.connection).acknowledged_at;
        if self.is_established(home, transfer.sent_at) {
            return previous_at.max(transfer.sent_at + home.round_trip());
        }
        let is_in_slow_start = home.heard_at() > transfer.sent_at;
        let round_trip_count = 1 + SLOW_START_ROUND_TRIP_COUNT * u32::from(is_in_slow_start);
        transfer.sent_at.max(previous_at) + home.round_trip() * round_trip_count
    }

    /// Returns when another home should have acknowledged `entry`, if one could get it from `transfer`'s recipient.
    fn estimate_forwarding_time(
        &self,
        now: Instant,
        entry: &Entry,
        transfer: &Transfer,
        homes: &Homes,
    ) -> Option<Instant> {
        let (home, held_since) = homes
            .get(transfer.connection)
            .zip(transfer.acknowledged_at)?;
        let peers = homes.iter_responsive(now).filter(|peer| {
            !entry.has_reached(peer.connection)
                && peer.accepted_at() < Some(held_since)
                && !peer.is_ping_pending()
        });
        let round_trip = peers.map(Home::round_trip).min()?.max(home.round_trip());
        let has_subscribers = self.is_established(home, transfer.sent_at) && !entry.is_forwarded();
        let expected = match has_subscribers {
            true => round_trip,
            false => STEP_TIMEOUT + round_trip * SLOW_START_ROUND_TRIP_COUNT,
        };
        // A backlog leaves one part after another.
        let idle_since = held_since.max(self.get_progress(home.connection).forwarded_at);
        let cadence_delay = CADENCE_INTERVAL * u32::from(entry.cadence_bytes.is_none());
        Some(idle_since + expected.max(self.forwarding_time) + cadence_delay)
    }

    /// Records that `peer` got the entry at `index` from another home. That is most likely the latest
    /// recipient that has had a round trip for it, and the earlier ones are at least this slow.
    fn score_recipients(
        &mut self,
        now: Instant,
        index: usize,
        peer: ConnectionId,
        peer_round_trip: Duration,
        homes: &mut Homes,
    ) {
        let mut transfers = self.entries[index].transfers().to_vec();
        transfers.retain(|transfer| transfer.connection != peer);
        let is_plausible = |transfer: &Transfer| {
            let home = homes.get(transfer.connection);
            let is_held = transfer.acknowledged_at.is_some();
            home.is_some_and(|home| {
                now - transfer.sent_at
                    >= (home.round_trip() + peer_round_trip) / 2
                        + SIGNIFICANT_DELAY * u32::from(!is_held)
            })
        };
        let forwarder_index = transfers.iter().rposition(is_plausible).unwrap_or(0);
        for (index, transfer) in transfers.iter().enumerate().take(forwarder_index + 1) {
            let Some(home) = homes.get_mut(transfer.connection) else {
                continue;
            };
            let held_since = transfer.acknowledged_at.unwrap_or(now);
            if index == 0 {
                // One withheld part must not extend the deadlines as lasting overload does.
                let limit = MAX_DELAY.min(self.forwarding_time + STEP_TIMEOUT / 2);
                self.forwarding_time = limit.min(now - held_since);
            }
            // The two homes are assumed to be as far apart as the more distant one is from here.
            let round_trip = home.round_trip();
            let distance = (round_trip.max(peer_round_trip) + peer_round_trip - round_trip) / 2;
            let delay = now - (held_since + distance);
            let is_established = self.is_established(home, transfer.sent_at);
            let reputation = &mut home.reputation;
            if index < forwarder_index {
                let base = reputation.delay() * u32::from(is_established);
                reputation.set_delay(now, reputation.delay().max(base + delay));
                continue;
            }
            if !is_established {
                reputation.record_forwarding(now);
            }
            if transfers.len() == 1 {
                self.progress
                    .entry(home.connection)
                    .or_default()
                    .forwarded_at = now;
                // A primary that works is not given up for what it was blamed for during its handover.
                if self.primary() == Some(home.connection) && !is_established {
                    reputation.set_delay(now, Duration::ZERO);
                }
            }
            if is_established {
                self.stall_count *= u32::from(self.backlog.is_some());
                self.latest_delay = delay;
                self.forwarding_lateness.add_sample(now, delay);
                reputation.add_delay_sample(now, delay);
            }
        }
    }

    /// Keeps the primary unless another home is significantly better, since a handover costs time.
    fn select_primary(&mut self, now: Instant, homes: &mut Homes) -> Option<RelayId> {
        let current = self.primary().and_then(|primary| homes.get(primary));
        let current = current.filter(|home| home.is_responsive(now));
        let best = homes
            .iter_responsive(now)
            .min_by_key(|home| rank_home(now, home));
        if let Some((current, best)) = current.zip(best)
            // The score of a home that missed a deadline is only a lower bound, and in an overload all are slow.
            && let min_gain = if self.forwarding_time >= STEP_TIMEOUT {
                STEP_TIMEOUT + SIGNIFICANT_DELAY
            } else if self.is_established(current, now) {
                SIGNIFICANT_DELAY
            } else {
                STEP_TIMEOUT
            }
            && (best.is_ping_pending()
                || best.compute_score() + min_gain >= current.compute_score())
        {
            return None;
        }
        self.is_primary_unproven |= self.primary.is_some();
        let (current, best) = (
            current.map(|home| home.connection),
            best.map(|home| (home.connection, home.relay.id())),
        );
        // The average lags, and would soon make the same home look better again.
        if let Some(Home { reputation, .. }) = current.and_then(|current| homes.get_mut(current)) {
            reputation.set_delay(now, reputation.delay().max(self.latest_delay));
        }
        self.primary = best.map(|(connection, _)| (connection, now));
        (self.backlog, self.latest_delay) = (None, Duration::ZERO);
        best.map(|(_, relay)| relay)
    }

    /// Returns the home that gets `entry` next, and the budget's class unless that is its first copy.
    fn select_recipient(
        &self,
        now: Instant,
        entry: &Entry,
        homes: &Homes,
    ) -> Option<(ConnectionId, Option<CopyClass>)> {
        if !entry.awaits_forwarding() && entry.requesters().is_empty()
            || entry.is_stale && entry.is_held()
        {
            return None;
        }
        let select_home = |is_eligible: &dyn Fn(&Home) -> bool| {
            let homes = homes.iter_responsive(now);
            homes
                .filter(|home| !entry.has_reached(home.connection) && is_eligible(home))
                .min_by_key(|home| {
                    (
                        Some(home.connection) != self.primary(),
                        rank_home(now, home),
                    )
                })
                .map(|home| home.connection)
        };
        let is_running = |home: &Home| !entry.is_held() || !home.is_ping_overdue(now);
        let is_requester = |home: &Home| entry.requesters().contains(&home.connection);
        // The homes swap one copy among themselves before another is sent.
        let has_settled = |acknowledged_at: Option<Instant>| {
            acknowledged_at.is_some_and(|instant| {
                now - instant >= self.forwarding_time + 2 * SIGNIFICANT_DELAY
            })
        };
        let active: SmallVec<[_; MAX_ACTIVE_COUNT]> = self
            .iter_active(now, entry, homes)
            .map(|(transfer, _)| transfer)
            .collect();
        if active.len() < MAX_ACTIVE_COUNT
            && (!active.is_empty() || !entry.awaits_forwarding())
            && self.is_backup_due(now, entry, homes)
            && let Some(connection) = select_home(&|home| {
                (entry.awaits_forwarding() || is_requester(home))
                    && (self.primary() == Some(home.connection) || self.can_back_up(home))
            })
        {
            return Some((connection, Some(CopyClass::Backup)));
        }
        if !entry.awaits_forwarding() {
            let is_due = has_settled(entry.acknowledged_at())
                && active
                    .iter()
                    .all(|transfer| transfer.acknowledged_at.is_some());
            let connection = select_home(&|home| {
                let progress = self.get_progress(home.connection);
                let is_supplied = now - progress.supplied_at < WINDOW_DURATION;
                is_due
                    && is_requester(home)
                    && now - progress.missed_at >= PART_LIFETIME
                    && (entry.is_under_replicated() || !is_supplied)
            });
            return Some((connection?, Some(CopyClass::Requested)));
        }
        let Some((first, latest)) = entry.transfers().first().zip(active.last()) else {
            return Some((
                select_home(&is_running)?,
                entry.is_held().then_some(CopyClass::Failover),
            ));
        };
        let changed_at = latest
            .sent_at
            .max(first.acknowledged_at.unwrap_or_default());
        // A further upload cannot help while a backlog or an overload is what delays the first.
        let is_queued = !entry.is_held() && self.backlog.is_some();
        if is_queued
            || homes.is_recovering(now)
            || now - changed_at < STEP_TIMEOUT
            || active.len() >= MAX_ACTIVE_COUNT
        {
            return None;
        }
        // Before that age each requester gets one part, so that all are tested at once.
        let is_late = now - first.sent_at >= MAX_DELAY;
        let connection = select_home(&|home| {
            let is_trial = has_settled(latest.acknowledged_at)
                && is_requester(home)
                && !home.reputation.is_suspected();
            is_running(home) && (is_late || is_trial && !self.has_unforwarded_part(home))
        });
        Some((connection?, Some(CopyClass::Hedge)))
    }

    fn has_unforwarded_part(&self, home: &Home) -> bool {
        let mut entries = self.entries.iter();
        entries.any(|entry| !entry.is_forwarded() && entry.find_transfer(home.connection).is_some())
    }

    /// Returns the transfers of `entry` whose recipients answer and have missed no deadline since.
    fn iter_active<'a>(
        &'a self,
        now: Instant,
        entry: &'a Entry,
        homes: &'a Homes,
    ) -> impl Iterator<Item = (&'a Transfer, &'a Home)> {
        entry.transfers().iter().filter_map(move |transfer| {
            let home = homes.get(transfer.connection)?;
            let is_active = transfer.sent_at >= self.get_progress(home.connection).missed_at;
            (is_active && home.is_responsive(now)).then_some((transfer, home))
        })
    }

    /// A full window keeps a backlog in the input queue instead of in a socket.
    fn has_window(&self, now: Instant, connection: ConnectionId, homes: &Homes) -> bool {
        let round_trip = homes
            .get(connection)
            .map_or(Duration::ZERO, Home::round_trip);
        let duration = WINDOW_DURATION.max(2 * round_trip);
        let (mut unacknowledged_bytes, mut acknowledged_bytes) = (0, 0);
        for entry in &self.entries {
            match entry
                .find_transfer(connection)
                .map(|transfer| transfer.acknowledged_at)
            {
                Some(None) => unacknowledged_bytes += entry.part.payload.len(),
                Some(Some(instant)) if now - instant < duration => {
                    acknowledged_bytes += entry.part.payload.len()
                }
                _ => {}
            }
        }
        // A home that replaces a slow one shares the uplink with what that one has queued.
        let is_probing = self.upload_time >= 2 * STEP_TIMEOUT
            || self.get_progress(connection).acknowledged_at < self.stalled_at;
        let min_bytes = self.rate.compute_base_window(is_probing);
        unacknowledged_bytes < min_bytes.max(acknowledged_bytes)
    }

    /// Returns whether `home` had been the primary at `instant` for as long as the other homes take
    /// to notice, to subscribe to it, and to leave slow start on both hops.
    fn is_established(&self, home: &Home, instant: Instant) -> bool {
        let duration = 2 * STEP_TIMEOUT + home.round_trip() * (1 + 2 * SLOW_START_ROUND_TRIP_COUNT);
        self.primary.is_some_and(|(primary, since)| {
            primary == home.connection && instant - since >= duration
        })
    }

    fn get_progress(&self, connection: ConnectionId) -> Progress {
        self.progress.get(&connection).copied().unwrap_or_default()
    }

    fn find_entry(&self, link: Link) -> Option<&Entry> {
        Some(&self.entries[self.find_index(link.position)?])
            .filter(|entry| entry.part.header.link() == link)
    }

    fn find_index(&self, position: Position) -> Option<usize> {
        self.entries
            .binary_search_by_key(&position, |entry| entry.part.header.position)
            .ok()
    }
}

/// Orders the homes for a payload. Scores within a few milliseconds are equal, and the rank decides.
fn rank_home(now: Instant, home: &Home) -> impl Ord + use<> {
    let score = home.compute_score().as_millis() / 16;
    (
        // Copies can delay a `Ping` on the uplink, which is no reason to return to a withholding home.
        home.is_ping_lost(now),
        home.reputation.is_suspected(),
        home.is_ping_overdue(now),
        home.is_ping_pending(),
        score,
        home.rank(),
    )
}
