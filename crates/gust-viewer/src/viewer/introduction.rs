//! Replaces the relays that every holder of a link contacts first by a sample of the whole roster.
//!
//! The introducers refer the viewer to media at once, and one answer is enough to leave them. An
//! introducer that has not answered may be the only honest one, so it or another is asked later. In a
//! crowd their CPU is the bottleneck, and goes first to viewers without media.
//! See `journal/first-contact.md`.

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, PublicKey, Rejection};
use gust_wire::{
    ConnectionId, Contact, ContactQueue, Instant, KnownPeers, Lookup, MAX_CONTACT_COUNT, Now,
    QueuedContact, RelayQuery, SEARCH_STEP_DURATION, SessionMessage,
};

use super::link::{AddressKey, REPLY_TIMEOUT};
use crate::ViewerConfig;

/// Introducers that are dialled at once if a link names only a few. The others follow their first
/// answer, unless it says that a crowd is joining, or [`SEARCH_STEP_DURATION`] without one. It also
/// limits the dials in flight once an introducer was busy.
const FIRST_INTRODUCER_COUNT: usize = 3;
/// Dials that a starved viewer makes after its move without waiting for the retry budget, which
/// colluders may have led it to spend.
const MAX_URGENT_DIAL_COUNT: usize = MAX_CONTACT_COUNT;
/// An overloaded relay answers or refuses a dial within this time, so a longer silence shows an outage.
const HEDGE_DELAY: Duration = Duration::from_millis(1600);
/// From the first answer to the move, which leaves time for the other answers and for the join.
const MOVE_DELAY_MS: Range<u64> = 1500..3000;
/// If even the first answer takes this long, the sample probably has a nearer relay, which refers to
/// nearer carriers. The viewer then moves as soon as two answers agree.
const DISTANT_ANSWER_DURATION: Duration = Duration::from_millis(400);
/// Between the dials of later introducers. One that returns is then heard within 10 s.
const RETRY_DELAY_MS: Range<u64> = 2000..6000;
/// Once an introducer was busy, each answer multiplies that delay by this much.
const BUSY_DELAY_FACTOR: u32 = 3;
/// Confirmations beyond the required answers that a starved viewer asks for, since all those may collude.
const EXTRA_ANSWER_COUNT: usize = 2;
/// Addresses after which no more are drawn from the seeds.
const MAX_INTRODUCER_COUNT: usize = 256;

#[derive(Debug)]
pub(super) struct Introduction {
    lookup: Lookup,
    introducers: ContactQueue,
    /// Relays from the peer cache. They are this viewer's own sample already.
    cached: Vec<Contact>,
    /// The seeds' addresses, of which only a few are drawn at a time.
    seeds: KnownPeers,
    /// The link's relays, if there are seeds. All viewers share them, so they are the last resort.
    fallback: Vec<Contact>,
    /// The number of addresses among which every holder of the link chooses.
    candidate_count: u16,
    /// The answers that a viewer with media is content with.
    required_count: usize,
    started_at: Option<Instant>,
    /// An introducer has said that many viewers are joining.
    is_crowded: bool,
    last_answerer: Option<AddressKey>,
    first_answer_duration: Option<Duration>,
    has_moved: bool,
    move_at: Option<Instant>,
    /// Before the move, when an introducer may be dialled again. After it, when the next one is due.
    next_dial_at: Instant,
    /// How long the viewer has been starved since the latest answer.
    starved_duration: Duration,
    is_starved: bool,
    urgent_dial_count: usize,
    polled_at: Instant,
}

/// The result of a move to a new sample.
pub(super) struct Move {
    /// The earlier contacts that are worth a dial in a lasting outage.
    pub last_resorts: Vec<Contact>,
    /// The viewer's search so far went to dead introducers, or followed a sample that was false.
    pub is_rejoin: bool,
}

impl Introduction {
    /// Makes `config.bootstrap` the relays to contact, in order, from every source that it names.
    /// Returns `None` if none of them is shared with other viewers.
    pub fn begin(config: &mut ViewerConfig, rng: &mut fastrand::Rng) -> Option<Box<Self>> {
        let (mut seeds, transport) = (std::mem::take(&mut config.known_peers), config.transport);
        let key = seeds.draw_sample_key(rng);
        let ordered = seeds.order_contacts_by_key(key, &config.bootstrap, transport, rng);
        let listed = std::mem::replace(&mut config.bootstrap, ordered);
        let cached = std::mem::take(&mut seeds.cached);
        let contacts = &config.bootstrap;
        if config.is_pinned || contacts.iter().all(|contact| cached.contains(contact)) {
            return None;
        }
        let count_usable = |list: &[Contact]| {
            list.iter()
                .filter(|contact| contact.transport() == transport)
                .count()
        };
        // A whole page stands for the roster, whatever its own size.
        let seeded_count: usize = (seeds.seeded.iter())
            .map(|list| count_usable(list) << list.get_page_bits().map_or(0, |bits| bits + 1))
            .sum();
        let (candidate_count, mut fallback) = match seeded_count {
            0 => (count_usable(&listed), Vec::new()),
            count => (count, listed),
        };
        let required_count = usize::from(config.control_relay_count).clamp(1, contacts.len());
        fallback.retain(|contact| !contacts[..required_count].contains(contact));
        Some(Box::new(Self {
            lookup: Lookup::new(key, transport),
            introducers: ContactQueue::new(contacts.iter().cloned(), HEDGE_DELAY),
            cached,
            seeds,
            fallback,
            candidate_count: candidate_count.try_into().unwrap_or(u16::MAX),
            required_count,
            started_at: None,
            is_crowded: false,
            last_answerer: None,
            first_answer_duration: None,
            has_moved: false,
            move_at: None,
            next_dial_at: Instant::default(),
            starved_duration: Duration::ZERO,
            is_starved: false,
            urgent_dial_count: 0,
            polled_at: Instant::default(),
        }))
    }

    /// Returns whether the viewer has left the introducers for its sample. Until then it dials no other
    /// control link.
    pub fn has_moved(&self) -> bool {
        self.has_moved
    }

    /// Returns whether no further introducer will be asked.
    pub fn is_complete(&self) -> bool {
        let is_asked = |entry: &QueuedContact| entry.has_answered() || self.is_fallback(entry);
        self.has_moved
            && self.move_at.is_none()
            && (self.lookup.count_confirmations() >= self.required_count + EXTRA_ANSWER_COUNT
                || self.has_enough_answers() && self.urgent_dial_count == MAX_URGENT_DIAL_COUNT
                || self.introducers.iter().all(is_asked))
    }

    pub fn count_answers(&self) -> usize {
        self.introducers.count_answers()
    }

    pub fn has_busy_introducer(&self) -> bool {
        self.introducers.has_busy_relay()
    }

    pub fn has_enough_answers(&self) -> bool {
        self.introducers.count_answers() >= self.required_count
            && self.lookup.count_confirmations() > 0
    }

    /// Returns whether `address` is the introducer that answered last, or one that has yet to answer.
    pub fn is_unrefuted(&self, address: AddressKey) -> bool {
        self.last_answerer == Some(address) || self.find_introducer(address).is_some()
    }

    pub fn to_sample(&self) -> Vec<Contact> {
        self.lookup.to_contacts()
    }

    /// Returns the first messages for the relay at `address`, if it is an introducer that has not answered.
    pub fn create_requests(&self, address: AddressKey) -> Vec<SessionMessage> {
        let Some(index) = self.find_introducer(address) else {
            return Vec::new();
        };
        let candidate_count = self.candidate_count;
        let notice = (!self.cached.contains(self.introducers[index].contact()))
            .then_some(SessionMessage::Introduced { candidate_count });
        notice
            .into_iter()
            .chain([self.lookup.create_request()])
            .collect()
    }

    /// Merges the answer to `query` from the relay at `address`, and returns whether it was awaited.
    pub fn add_answer(
        &mut self,
        now: Now,
        address: AddressKey,
        (query, relays): (RelayQuery, &[Advertisement]),
        authorities: &[PublicKey],
        rng: &mut fastrand::Rng,
    ) -> Result<bool, Rejection> {
        let index = self.find_introducer(address);
        let Some(index) = index.filter(|_| query == self.lookup.query()) else {
            return Ok(false);
        };
        self.lookup.add_relays(relays, authorities, now.unix_ms)?;
        let is_slow = !self.introducers[index].is_pending(now.instant, HEDGE_DELAY);
        self.introducers.record_answer(index);
        self.last_answerer = Some(address);
        self.starved_duration = Duration::ZERO;
        let elapsed = now.instant - self.started_at.unwrap_or(now.instant);
        let is_distant = *self.first_answer_duration.get_or_insert(elapsed)
            >= DISTANT_ANSWER_DURATION
            && self.lookup.count_confirmations() > 1;
        let move_at =
            match self.has_moved || is_slow || is_distant || self.introducers.has_busy_relay() {
                true => now.instant,
                false => now.instant + Duration::from_millis(rng.u64(MOVE_DELAY_MS)),
            };
        self.move_at = Some(self.move_at.map_or(move_at, |earlier| earlier.min(move_at)));
        Ok(true)
    }

    /// Records that the relay at `address` was busy. If it is an introducer, all probably are.
    pub fn record_refusal(&mut self, now: Instant, address: AddressKey) {
        if self.find_introducer(address).is_some() {
            self.introducers.record_busy_relay();
            self.move_at = self.move_at.map(|_| now);
        }
    }

    pub fn record_crowd(&mut self) {
        self.is_crowded = true;
    }

    pub fn record_closure(&mut self, connection: ConnectionId) {
        if let Some(index) = self.introducers.find_index(connection) {
            self.introducers.record_failure(index, Instant::default());
        }
    }

    /// Makes the sample `config.bootstrap` if a move is due.
    pub fn poll_move(
        &mut self,
        now: Instant,
        config: &mut ViewerConfig,
        rng: &mut fastrand::Rng,
    ) -> Option<Move> {
        self.move_at.take_if(|move_at| *move_at <= now)?;
        let answered = (self.introducers.iter())
            .filter(|entry| entry.has_answered())
            .map(QueuedContact::contact);
        let mut contacts: Vec<_> = (answered.clone())
            .filter(|contact| self.cached.contains(contact))
            .cloned()
            .collect();
        // A small roster may not fill the slots.
        let sample = self.to_sample();
        let length = (contacts.len() + sample.len()).max(self.required_count);
        for contact in sample.into_iter().chain(answered.cloned()) {
            if contacts.len() < length
                && contacts
                    .iter()
                    .all(|known| known.address != contact.address)
            {
                contacts.push(contact);
            }
        }
        let replaced = std::mem::replace(&mut config.bootstrap, contacts);
        self.schedule_dial(now, rng);
        if std::mem::replace(&mut self.has_moved, true) {
            let kept = (replaced.iter()).filter(|contact| config.bootstrap.contains(contact));
            return Some(Move {
                last_resorts: Vec::new(),
                is_rejoin: kept.count() * 2 < replaced.len(),
            });
        }
        let dial_counts = self.introducers.iter().map(QueuedContact::dial_count);
        Some(Move {
            last_resorts: self
                .introducers
                .iter()
                .map(|entry| entry.contact().clone())
                .collect(),
            is_rejoin: dial_counts.map(usize::from).sum::<usize>() > self.required_count * 2,
        })
    }

    /// Advances the timers, and draws more of the seeds' addresses if those drawn are used up.
    pub fn observe_time(&mut self, now: Instant, is_starved: bool, rng: &mut fastrand::Rng) {
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        if is_starved && self.started_at.is_some() {
            self.starved_duration += elapsed.min(SEARCH_STEP_DURATION / 4);
        }
        self.is_starved = is_starved;
        self.started_at.get_or_insert(now);
        for index in 0..self.introducers.len() {
            // A second dial may overtake one that TCP's backoff holds.
            let entry = &self.introducers[index];
            if entry.connection().is_some() && !entry.is_pending(now, REPLY_TIMEOUT / 2) {
                self.introducers.record_failure(index, now);
            }
        }
        if self.move_at.is_none()
            && (!self.has_moved || self.is_dial_urgent(now))
            && self.introducers.len() < MAX_INTRODUCER_COUNT
            && (self.introducers.iter())
                .all(|entry| entry.dial_count() > 0 || self.is_fallback(entry))
        {
            let transport = self.lookup.transport();
            for contact in self.seeds.order_contacts(&[], transport, rng) {
                self.introducers.insert_contact(contact);
            }
        }
    }

    /// Returns the index and contact of the introducer to dial now, among those that are available.
    pub fn select_introducer(
        &self,
        now: Instant,
        is_available: impl Fn(&Contact) -> bool,
    ) -> Option<(usize, Contact)> {
        let is_cut_off =
            self.introducers.count_answers() == 0 && !self.introducers.has_busy_relay();
        // The only seeds that answer may be colluders.
        let have_seeds_failed = (self.introducers.iter())
            .all(|entry| entry.has_answered() || entry.dial_count() > 1 || self.is_fallback(entry))
            && !self.has_enough_answers();
        let is_eligible = |entry: &QueuedContact| {
            (is_cut_off || have_seeds_failed || !self.is_fallback(entry))
                && (self.has_moved || entry.dial_count() == 0 || now >= self.next_dial_at)
                && is_available(entry.contact())
        };
        let index = if !self.has_moved {
            (self.introducers).select_missing(now, self.count_missing_answers(now), is_eligible)?
        } else if self.is_dial_urgent(now) || now >= self.next_dial_at && !self.has_enough_answers()
        {
            self.introducers.select_next(now, is_eligible)?
        } else {
            return None;
        };
        Some((index, self.introducers[index].contact().clone()))
    }

    pub fn record_dial(
        &mut self,
        now: Instant,
        index: usize,
        connection: ConnectionId,
        rng: &mut fastrand::Rng,
    ) {
        self.urgent_dial_count += usize::from(self.is_dial_urgent(now));
        self.introducers.record_dial(now, index, connection);
        if self.has_moved {
            self.schedule_dial(now, rng);
        } else {
            self.next_dial_at = now + SEARCH_STEP_DURATION.mul_f64(0.5 + rng.f64());
        }
    }

    /// Returns how many more answers to ask for at once, before the move.
    fn count_missing_answers(&self, now: Instant) -> usize {
        let answer_count = self.introducers.count_answers();
        let is_waiting = match answer_count {
            0 => now - self.started_at.unwrap_or(now) < SEARCH_STEP_DURATION,
            _ => self.is_crowded,
        };
        let has_few =
            self.cached.is_empty() && usize::from(self.candidate_count) <= MAX_CONTACT_COUNT;
        let limit = if self.introducers.has_busy_relay() || has_few && is_waiting {
            FIRST_INTRODUCER_COUNT
        } else {
            usize::MAX
        };
        self.required_count.min(limit).saturating_sub(answer_count)
    }

    /// Returns whether a starved viewer should ask another introducer now, since its sample may be all
    /// colluders. Each answer that confirms the sample makes that less likely.
    pub fn is_dial_urgent(&self, now: Instant) -> bool {
        let confirmation_count = self.lookup.count_confirmations();
        let (step_count, width) = match confirmation_count {
            0 => (0, FIRST_INTRODUCER_COUNT),
            1 => (2, FIRST_INTRODUCER_COUNT - 1),
            count => (count as u32 + 1, 1),
        };
        let pending = (self.introducers.iter()).filter(|entry| entry.is_pending(now, HEDGE_DELAY));
        self.has_moved
            && self.is_starved
            && self.urgent_dial_count < MAX_URGENT_DIAL_COUNT
            && self.starved_duration >= SEARCH_STEP_DURATION * step_count
            && pending.count() < width
    }

    fn schedule_dial(&mut self, now: Instant, rng: &mut fastrand::Rng) {
        let factor = match self.introducers.has_busy_relay()
            && self.urgent_dial_count < MAX_URGENT_DIAL_COUNT
        {
            true => (BUSY_DELAY_FACTOR * self.lookup.count_confirmations() as u32).max(1),
            false => 1,
        };
        self.next_dial_at = now + Duration::from_millis(rng.u64(RETRY_DELAY_MS)) * factor;
    }

    fn find_introducer(&self, address: AddressKey) -> Option<usize> {
        self.introducers.iter().position(|entry| {
            entry.dial_count() > 0
                && !entry.has_answered()
                && AddressKey::new(&entry.contact().address) == address
        })
    }

    fn is_fallback(&self, entry: &QueuedContact) -> bool {
        self.fallback.contains(entry.contact())
    }
}
