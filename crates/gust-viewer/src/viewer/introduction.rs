//! Checks the relays that a viewer contacts first against an unbiased sample of the roster.
//!
//! A page of a seed list predicts that sample, so its relays stay unless five answers refute it. Other
//! introducers are shared by a crowd, and one answer is enough to leave them. One that has not answered may
//! be the only honest one, so it or another is asked later. See `journal/first-contact.md`.

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, PublicKey, Rejection, SampleKey};
use gust_wire::{
    Contact, Instant, KnownPeers, Lookup, MAX_CONTACT_COUNT, Now, RelayQuery, SEARCH_STEP_DURATION,
    SessionMessage,
};

use super::candidates::{Candidate, Candidates, Origin};
use super::link::AddressKey;
use crate::ViewerConfig;

/// Introducers that are dialled at once if a link has only a few. The others follow their first
/// answer, unless it says that a crowd is joining, or [`SEARCH_STEP_DURATION`] without one.
const FIRST_INTRODUCER_COUNT: usize = 3;
/// From the first answer to the move, which leaves time for the other answers and for the join.
const MOVE_DELAY_MS: Range<u64> = 1500..3000;
/// Between the dials of later introducers. One that returns is then heard within 10 s.
const RETRY_DELAY_MS: Range<u64> = 2000..6000;
/// Once a relay was busy, each confirmation multiplies that delay by this much. Viewers without an answer go first.
const BUSY_DELAY_FACTOR: u32 = 3;
/// Confirmations beyond the required answers that a starved viewer asks for, since all those may collude.
const EXTRA_ANSWER_COUNT: usize = 2;

#[derive(Debug)]
pub(super) struct Introduction {
    lookup: Lookup,
    /// The number of addresses among which every holder of the link chooses.
    candidate_count: u16,
    has_page: bool,
    has_few: bool,
    /// The answers that a viewer with media is content with.
    required_count: usize,
    answer_count: usize,
    /// An introducer has said that many viewers are joining.
    is_crowded: bool,
    /// Some relay has refused a dial.
    is_busy: bool,
    started_at: Option<Instant>,
    has_moved: bool,
    move_at: Option<Instant>,
    /// The latest answer or later dial, and the delay from it to the next dial.
    asked_at: Instant,
    retry_delay: Duration,
    /// Dials that a starved viewer has made without that delay.
    urgent_dial_count: usize,
}

impl Introduction {
    /// Returns `None` if no relay of `config.bootstrap` is shared with other viewers.
    pub fn begin(
        key: SampleKey,
        config: &ViewerConfig,
        peers: &KnownPeers,
        candidates: &Candidates,
    ) -> Option<Box<Self>> {
        if config.is_pinned || (candidates.iter()).all(|entry| entry.origin == Origin::Cache) {
            return None;
        }
        // A whole page stands for the roster, whatever its own size.
        let seeded_count = (peers.seeded.iter())
            .map(|list| list.len() << list.get_page_bits().map_or(0, |bits| bits + 1))
            .sum();
        let is_listed = |entry: &&Candidate| entry.origin == Origin::Link;
        let candidate_count = match seeded_count {
            0 => candidates.iter().filter(is_listed).count(),
            count => count,
        };
        Some(Box::new(Self {
            lookup: Lookup::new(key, config.transport),
            candidate_count: candidate_count.try_into().unwrap_or(u16::MAX),
            has_few: candidate_count <= MAX_CONTACT_COUNT
                && (candidates.iter())
                    .all(|entry| matches!(entry.origin, Origin::Seed | Origin::Link)),
            has_page: candidates.iter().any(|entry| entry.origin == Origin::Page),
            required_count: usize::from(config.control_relay_count)
                .clamp(1, config.bootstrap.len()),
            answer_count: 0,
            is_crowded: false,
            is_busy: false,
            started_at: None,
            has_moved: false,
            move_at: None,
            asked_at: Instant::default(),
            retry_delay: Duration::ZERO,
            urgent_dial_count: 0,
        }))
    }

    pub fn has_moved(&self) -> bool {
        self.has_moved
    }

    /// Returns whether no further introducer will be asked.
    pub fn is_complete(&self, candidates: &Candidates) -> bool {
        let is_asked = |entry: &Candidate| entry.has_introduced || entry.origin == Origin::Relay;
        self.has_moved
            && self.move_at.is_none()
            && (self.lookup.count_confirmations() >= self.required_count + EXTRA_ANSWER_COUNT
                || candidates.iter().all(is_asked))
    }

    pub fn count_answers(&self) -> usize {
        self.answer_count
    }

    pub fn has_enough_answers(&self) -> bool {
        self.answer_count >= self.required_count && self.lookup.count_confirmations() > 0
    }

    pub fn to_sample(&self) -> Vec<Contact> {
        self.lookup.to_contacts()
    }

    /// Returns how many of the `target` control links to dial before the move.
    pub fn limit_links(&mut self, now: Instant, target: usize) -> usize {
        let is_waiting = match self.answer_count {
            0 => now - *self.started_at.get_or_insert(now) < SEARCH_STEP_DURATION,
            _ => self.is_crowded,
        };
        match self.has_few && is_waiting && !self.has_moved {
            true => target.min(FIRST_INTRODUCER_COUNT),
            false => target,
        }
    }

    /// Returns the first messages for `candidate`, if it is an introducer that has not answered.
    pub fn create_requests(&self, candidate: &Candidate) -> impl Iterator<Item = SessionMessage> {
        let candidate_count = self.candidate_count;
        let is_asked = candidate.origin != Origin::Relay && !candidate.has_introduced;
        let notice = (is_asked && candidate.origin != Origin::Cache)
            .then_some(SessionMessage::Introduced { candidate_count });
        (notice.into_iter()).chain(is_asked.then(|| self.lookup.create_request()))
    }

    /// Merges the answer of the relay at `address` to `query`, if it was awaited.
    pub fn add_answer(
        &mut self,
        now: Now,
        (candidates, address): (&mut Candidates, AddressKey),
        (query, relays): (RelayQuery, &[Advertisement]),
        authorities: &[PublicKey],
        rng: &mut fastrand::Rng,
    ) -> Result<(), Rejection> {
        let is_awaited = |entry: &&mut Candidate| {
            query == self.lookup.query() && self.create_requests(entry).next().is_some()
        };
        let Some(candidate) = candidates.find_mut(address).filter(is_awaited) else {
            return Ok(());
        };
        self.lookup.add_relays(relays, authorities, now.unix_ms)?;
        candidate.has_introduced = true;
        candidates.add_votes(relays);
        self.answer_count += 1;
        self.schedule_dial(now.instant, rng);
        // A slow answer shows that the introducers are overloaded.
        let is_slow =
            now.instant - self.started_at.unwrap_or(now.instant) >= SEARCH_STEP_DURATION * 2;
        let move_at = match (self.has_moved, self.has_page) {
            (false, true) => self.has_enough_answers().then_some(now.instant),
            (false, false) if !is_slow => {
                Some(now.instant + Duration::from_millis(rng.u64(MOVE_DELAY_MS)))
            }
            _ => Some(now.instant),
        };
        self.move_at = self.move_at.into_iter().chain(move_at).min();
        Ok(())
    }

    pub fn record_refusal(&mut self) {
        self.is_busy = true;
    }

    pub fn record_crowd(&mut self) {
        self.is_crowded = true;
    }

    /// Returns the new bootstrap relays if a move is due. A busy relay ends its delay.
    pub fn poll_move(&mut self, now: Instant, candidates: &Candidates) -> Option<Vec<Contact>> {
        self.move_at
            .take_if(|move_at| *move_at <= now || self.is_busy)?;
        self.has_moved = true;
        let answered = candidates.iter().filter(|entry| entry.has_introduced);
        // One colluder can fill the sample with lapsed relays, so a majority confirms a page's relay.
        let kept = answered.clone().filter(|entry| {
            entry.origin == Origin::Cache
                || entry.origin == Origin::Page
                    && usize::from(entry.vote_count) * 2 > self.answer_count
        });
        let mut contacts: Vec<_> = kept.map(|entry| entry.contact.clone()).collect();
        // A small roster may not fill the slots.
        let sample = self.to_sample();
        let length = (contacts.len() + sample.len()).max(self.required_count);
        for contact in (sample.into_iter()).chain(answered.map(|entry| entry.contact.clone())) {
            if contacts.len() < length
                && (contacts.iter()).all(|known| known.address != contact.address)
            {
                contacts.push(contact);
            }
        }
        Some(contacts)
    }

    /// Returns whether further introducers may be asked: after the move, or if `subscribed_count` relays have
    /// answered their subscriptions, which follow the lookup, without causing one.
    pub fn may_ask_further(&self, subscribed_count: usize) -> bool {
        self.has_moved || self.move_at.is_none() && subscribed_count >= self.required_count
    }

    /// Returns the further introducer to ask, among those that are `available`. A viewer that has been
    /// starved since `starved_at` asks sooner, the less its sample is confirmed.
    pub fn select_introducer<'a>(
        &self,
        now: Instant,
        starved_at: Option<Instant>,
        candidates: &'a Candidates,
        is_available: impl Fn(&Contact) -> bool,
    ) -> Option<&'a Candidate> {
        let urgent_delay =
            SEARCH_STEP_DURATION * (self.lookup.count_confirmations() as u32 + 1) / 2;
        let is_urgent = self.urgent_dial_count < MAX_CONTACT_COUNT
            && starved_at.is_some_and(|starved_at| {
                now - starved_at >= urgent_delay * 2 && now - self.asked_at >= urgent_delay
            });
        let is_due = !self.has_enough_answers() && now - self.asked_at >= self.retry_delay;
        // The link's relays follow two dials of each other introducer.
        let count_dials = |entry: &&Candidate| {
            usize::from(entry.dial_count) + 2 * usize::from(entry.origin == Origin::Link)
        };
        (candidates.iter())
            .filter(|_| is_urgent || is_due && self.has_moved)
            .filter(|entry| entry.origin != Origin::Relay && !entry.has_introduced)
            .filter(|entry| entry.origin != Origin::Link || !self.has_enough_answers())
            .filter(|entry| is_available(&entry.contact))
            .min_by_key(count_dials)
    }

    pub fn record_dial(&mut self, now: Instant, rng: &mut fastrand::Rng) {
        self.urgent_dial_count +=
            usize::from(self.has_enough_answers() || now - self.asked_at < self.retry_delay);
        self.schedule_dial(now, rng);
    }

    fn schedule_dial(&mut self, now: Instant, rng: &mut fastrand::Rng) {
        self.asked_at = now;
        let factor =
            BUSY_DELAY_FACTOR * self.lookup.count_confirmations() as u32 * u32::from(self.is_busy);
        self.retry_delay = Duration::from_millis(rng.u64(RETRY_DELAY_MS)) * factor.max(1);
    }
}
