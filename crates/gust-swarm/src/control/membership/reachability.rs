//! Asks neighbours to dial this relay's advertised address.
//!
//! Only a connection that arrives counts as a success, so no neighbour can vouch for a relay behind a firewall.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Advertisement, LeaseDuration, RelayId};
use gust_wire::{Backoff, ConnectionId, ControlMessage, DialBackOutcome, Instant, Outbox};

use super::dial_back::DIAL_BACK_TIMEOUT;
use crate::control::overlay::Overlay;

/// Neighbours that must arrive, if the relay has that many. One may share its private network.
const REQUIRED_COUNT: usize = 2;
/// Neighbours asked at first, and in all: the 8 that the relay dialled, and 8 that dialled it.
const FIRST_ASKED_COUNT: usize = REQUIRED_COUNT + 1;
const MAX_ASKED_COUNT: usize = 16;
/// Time after which the others are asked: a request and a handshake on a 300 ms path.
const WIDENING_DELAY: Duration = Duration::from_secs(1);
const ROUND_TIMEOUT: Duration = DIAL_BACK_TIMEOUT.saturating_add(WIDENING_DELAY.saturating_mul(2));
/// Shortest interval between rounds. A lease's version counts seconds.
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Failed rounds in a row after which the relay is unreachable.
const MAX_FAILURE_COUNT: u32 = 2;

#[derive(Debug)]
pub(super) struct ReachabilityCheck {
    round: Option<Round>,
    /// Whether the current address awaits its first success, or has failed since its last.
    is_unconfirmed: bool,
    failure_count: u32,
    /// Rounds since the last success or failure whose dials reached another process with this relay's key.
    diverted_count: u32,
    next_round_at: Instant,
    backoff: Backoff,
    rng: fastrand::Rng,
}

#[derive(Debug)]
struct Round {
    address: Arc<str>,
    started_at: Instant,
    required_count: usize,
    /// `None` until the neighbour has arrived or reported.
    outcomes: BTreeMap<RelayId, Option<DialBackOutcome>>,
    /// The asked neighbours that report having authenticated this relay's key at `address`.
    successful_diallers: BTreeSet<RelayId>,
    unasked: Vec<(RelayId, ConnectionId)>,
}

impl ReachabilityCheck {
    pub fn new(duration: LeaseDuration, rng: fastrand::Rng) -> Self {
        Self {
            round: None,
            is_unconfirmed: true,
            failure_count: 0,
            diverted_count: 0,
            next_round_at: Instant::default(),
            backoff: Backoff::new(MIN_ROUND_INTERVAL, duration.get_renewal_interval() / 10),
            rng,
        }
    }

    pub fn is_unreachable(&self) -> bool {
        self.failure_count >= MAX_FAILURE_COUNT
    }

    /// Returns whether most neighbours keep finding this relay's key at its address, while no dial arrives here.
    pub fn is_address_taken(&self) -> bool {
        self.diverted_count >= MAX_FAILURE_COUNT
    }

    /// Makes a round due, because the address may no longer work.
    pub fn doubt_address(&mut self) {
        self.is_unconfirmed = true;
    }

    /// Abandons what was learned about the previous address, except that the relay was unreachable.
    pub fn handle_address_change(&mut self) {
        (self.round, self.is_unconfirmed) = (None, true);
    }

    /// Starts a round if one is due, or if `is_required`, as far as the backoff allows.
    pub fn start_round(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        overlay: &Overlay,
        own: &Advertisement,
        is_required: bool,
    ) {
        if self.round.is_some() || now < self.next_round_at || !(is_required || self.is_unconfirmed)
        {
            return;
        }
        let mut links: Vec<_> = overlay.links.iter().collect();
        self.rng.shuffle(&mut links);
        // An adversary chooses who dials in.
        links.sort_by_key(|(_, link)| !link.is_outbound());
        let mut unasked: Vec<(RelayId, ConnectionId)> = Vec::new();
        for (&connection, link) in links.into_iter().filter(|(_, link)| link.is_responsive()) {
            if let Some(id) = link.contact.id
                && unasked.len() < MAX_ASKED_COUNT
                && unasked.iter().all(|&(other, _)| other != id)
            {
                unasked.push((id, connection));
            }
        }
        if !unasked.is_empty() {
            let round = self.round.insert(Round {
                address: own.address.clone(),
                started_at: now,
                required_count: unasked.len().min(REQUIRED_COUNT),
                outcomes: BTreeMap::new(),
                successful_diallers: BTreeSet::new(),
                unasked,
            });
            round.ask_neighbours(outbox, own.id(), FIRST_ASKED_COUNT);
        }
    }

    /// Records the `outcome` of the dial that `neighbour` made to `address`. A success is final.
    pub fn record_outcome(&mut self, neighbour: RelayId, address: &str, outcome: DialBackOutcome) {
        if let Some(round) = &mut self.round
            && let Some(held) = round.outcomes.get_mut(&neighbour)
            && *held != Some(DialBackOutcome::Reached)
        {
            let is_current = *round.address == *address;
            *held = Some(if is_current {
                outcome
            } else {
                DialBackOutcome::Declined
            });
        }
    }

    /// Records that `neighbour` reports a successful dial to `address`, which confirms nothing.
    pub fn record_reported_success(&mut self, neighbour: RelayId, address: &str) {
        if let Some(round) = &mut self.round
            && round.outcomes.contains_key(&neighbour)
            && *round.address == *address
        {
            round.successful_diallers.insert(neighbour);
        }
    }

    /// Continues the round, and returns its outcome once it has ended. A relay that `is_late` may
    /// have failed to accept in time, which says nothing about its address.
    pub fn advance_round(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        own_id: RelayId,
        is_late: bool,
    ) -> Option<DialBackOutcome> {
        let round = self.round.as_mut()?;
        let elapsed = now - round.started_at;
        if round.count_outcomes(Some(DialBackOutcome::Reached)) >= round.required_count {
            (self.round, self.is_unconfirmed, self.failure_count) = (None, false, 0);
            self.diverted_count = 0;
            self.next_round_at = now + MIN_ROUND_INTERVAL;
            self.backoff.reset();
            return Some(DialBackOutcome::Reached);
        }
        if elapsed >= WIDENING_DELAY || round.count_outcomes(None) == 0 {
            round.ask_neighbours(outbox, own_id, MAX_ASKED_COUNT);
        }
        if elapsed < ROUND_TIMEOUT && round.count_outcomes(None) > 0 {
            return None;
        }
        let failed_count = round.count_outcomes(Some(DialBackOutcome::Failed));
        let has_failed = !is_late && 2 * failed_count >= round.outcomes.len();
        let is_diverted = !is_late
            && round.count_outcomes(Some(DialBackOutcome::Reached)) == 0
            && 2 * round.successful_diallers.len() > round.outcomes.len();
        self.diverted_count = match has_failed {
            true => 0,
            false => self.diverted_count.saturating_add(is_diverted.into()),
        };
        (self.round, self.is_unconfirmed) = (None, true);
        self.failure_count = self.failure_count.saturating_add(has_failed.into());
        self.next_round_at = now + MIN_ROUND_INTERVAL + self.backoff.draw_delay(&mut self.rng);
        Some(if has_failed {
            DialBackOutcome::Failed
        } else {
            DialBackOutcome::Declined
        })
    }
}

impl Round {
    fn ask_neighbours(&mut self, outbox: &mut Outbox, own_id: RelayId, count: usize) {
        for (neighbour, connection) in self.unasked.drain(..count.min(self.unasked.len())) {
            self.outcomes.insert(neighbour, None);
            outbox.send_control(connection, ControlMessage::RequestDialBack(own_id));
        }
    }

    fn count_outcomes(&self, outcome: Option<DialBackOutcome>) -> usize {
        let outcomes = self.outcomes.values();
        outcomes.filter(|&&held| held == outcome).count()
    }
}
