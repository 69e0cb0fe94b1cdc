//! Replaces the relays that every holder of a link contacts first by a sample of the whole roster.
//!
//! The introducers refer the viewer to media at once, and one answer is enough to leave them. An
//! introducer that has not answered may be the only honest one, so it or another is asked later.
//! See `journal/first-contact.md`.

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, PublicKey, Rejection};
use gust_wire::{
    Contact, Instant, KnownPeers, Lookup, MAX_CONTACT_COUNT, Now, RelayQuery, SEARCH_STEP_DURATION,
    SessionMessage,
};

use super::link::AddressKey;
use crate::ViewerConfig;

/// Introducers that are dialled at once if a link names only a few. The others follow their first
/// answer, unless it says that a crowd is joining, or [`SEARCH_STEP_DURATION`] without one.
const FIRST_INTRODUCER_COUNT: usize = 3;
/// From the first answer to the move, which leaves time for the other answers and for the join.
const MOVE_DELAY_MS: Range<u64> = 1500..3000;
/// Between the dials of later introducers. One that returns is then heard within 10 s.
const RETRY_DELAY_MS: Range<u64> = 2000..6000;
/// The same once an introducer was busy and [`FIRST_INTRODUCER_COUNT`] have answered. A crowd then
/// takes as long as the introducers need.
const BUSY_RETRY_DELAY_MS: Range<u64> = 5000..45_000;
/// While the viewer is starved its sample may be all colluders, so it waits only this long for each
/// answer that it has and each dial that has failed since.
const STARVED_RETRY_INTERVAL: Duration = SEARCH_STEP_DURATION;
/// An answer that comes later than this after its dial shows a busy introducer.
const SLOW_ANSWER_DURATION: Duration = Duration::from_millis(1500);
/// Addresses after which no more are drawn from the seeds.
const MAX_INTRODUCER_COUNT: usize = 256;

#[derive(Debug)]
pub(super) struct Introduction {
    lookup: Lookup,
    /// Relays from the peer cache. They are this viewer's own sample already.
    cached: Vec<AddressKey>,
    /// The seeds' addresses, of which only a few are drawn at a time.
    seeds: KnownPeers,
    /// The link's relays, if there are seeds. All viewers share them, so they are the last resort.
    fallback: Vec<AddressKey>,
    /// The number of addresses among which every holder of the link chooses.
    candidate_count: u16,
    /// The answers that end the lookup.
    required_count: usize,
    answered: Vec<Contact>,
    /// After the move, the introducers that may yet be asked, in turn.
    remaining: Option<Vec<Contact>>,
    started_at: Option<Instant>,
    /// An introducer has said that many viewers are joining.
    is_crowded: bool,
    /// An introducer has refused, or answered late.
    is_congested: bool,
    move_at: Option<Instant>,
    next_dial_at: Instant,
    /// When the latest dial was scheduled.
    scheduled_at: Instant,
    /// Introducers dialled since the latest answer.
    late_dial_count: usize,
}

impl Introduction {
    /// Makes `config.bootstrap` the relays to contact, in order, from every source that it names.
    /// Returns `None` if none of them is shared with other viewers.
    pub fn begin(config: &mut ViewerConfig, rng: &mut fastrand::Rng) -> Option<Box<Self>> {
        let (mut seeds, transport) = (std::mem::take(&mut config.known_peers), config.transport);
        let ordered = seeds.order_contacts(&config.bootstrap, transport, rng);
        let listed = std::mem::replace(&mut config.bootstrap, ordered);
        let cached = std::mem::take(&mut seeds.cached);
        if config.is_pinned
            || config
                .bootstrap
                .iter()
                .all(|contact| cached.contains(contact))
        {
            return None;
        }
        let count_usable = |list: &[Contact]| {
            list.iter()
                .filter(|contact| contact.transport() == transport)
                .count()
        };
        let seeded_count: usize = seeds.seeded.iter().map(|list| count_usable(list)).sum();
        let (candidate_count, fallback) = match seeded_count {
            0 => (count_usable(&listed), Vec::new()),
            count => (count, listed.iter().map(get_address).collect()),
        };
        Some(Box::new(Self {
            lookup: Lookup::new(rng.u64(..), transport),
            cached: cached.iter().map(get_address).collect(),
            seeds,
            fallback,
            candidate_count: candidate_count.try_into().unwrap_or(u16::MAX),
            required_count: usize::from(config.control_relay_count)
                .clamp(1, config.bootstrap.len()),
            answered: Vec::new(),
            remaining: None,
            started_at: None,
            is_crowded: false,
            is_congested: false,
            move_at: None,
            next_dial_at: Instant::default(),
            scheduled_at: Instant::default(),
            late_dial_count: 0,
        }))
    }

    /// Appends more of the seeds' addresses to `config.bootstrap`, as long as no relay has answered.
    pub fn extend_contacts(&self, config: &mut ViewerConfig, rng: &mut fastrand::Rng) {
        let contacts = &mut config.bootstrap;
        if self.answered.is_empty() && contacts.len() < MAX_INTRODUCER_COUNT {
            let mut drawn = self.seeds.order_contacts(&[], config.transport, rng);
            drawn.retain(|contact| {
                contacts
                    .iter()
                    .all(|known| known.address != contact.address)
            });
            contacts.append(&mut drawn);
        }
    }

    /// Returns the contact of `address`, if it is an introducer that has not answered.
    pub fn find_introducer<'a>(
        &'a self,
        address: AddressKey,
        config: &'a ViewerConfig,
    ) -> Option<&'a Contact> {
        let contacts = self.remaining.as_ref().unwrap_or(&config.bootstrap);
        contacts
            .iter()
            .find(|contact| get_address(contact) == address && !self.answered.contains(contact))
    }

    /// Returns the first messages for the introducer at `address`.
    pub fn create_requests(
        &self,
        address: AddressKey,
    ) -> impl Iterator<Item = SessionMessage> + use<> {
        let candidate_count = self.candidate_count;
        let notice = (!self.cached.contains(&address))
            .then_some(SessionMessage::Introduced { candidate_count });
        notice.into_iter().chain([self.lookup.create_request()])
    }

    pub fn is_own_query(&self, query: RelayQuery) -> bool {
        query == self.lookup.query()
    }

    /// Merges the answer of `introducer`, which took `duration` from its dial.
    pub fn add_answer(
        &mut self,
        now: Now,
        (introducer, duration): (Contact, Duration),
        relays: &[Advertisement],
        authorities: &[PublicKey],
        rng: &mut fastrand::Rng,
    ) -> Result<(), Rejection> {
        self.lookup.add_relays(relays, authorities, now.unix_ms)?;
        self.answered.push(introducer);
        self.late_dial_count = 0;
        self.is_congested |= duration >= SLOW_ANSWER_DURATION;
        let delay = if self.remaining.is_some() {
            Duration::ZERO
        } else {
            draw_delay(MOVE_DELAY_MS, rng)
        };
        self.move_at.get_or_insert(now.instant + delay);
        Ok(())
    }

    /// Records that an introducer was busy, and dials no other for `backoff`. That is capped, since
    /// the introducer may be keeping the viewer from an honest one.
    pub fn record_refusal(&mut self, now: Instant, backoff: Duration) {
        let retry_at = now + backoff.min(SEARCH_STEP_DURATION * 2);
        self.is_congested = true;
        self.next_dial_at = self.next_dial_at.max(retry_at);
    }

    pub fn record_crowd(&mut self) {
        self.is_crowded = true;
    }

    /// Returns the most control links to dial for now, since only introducers could supply more.
    /// While there is a limit, lost relays are not redialled either.
    pub fn limit_links(&mut self, now: Instant) -> Option<usize> {
        if self.remaining.is_some() {
            return None;
        }
        if now < self.next_dial_at {
            return Some(0);
        }
        let elapsed = now - *self.started_at.get_or_insert(now);
        let is_waiting = if self.answered.is_empty() {
            elapsed < SEARCH_STEP_DURATION
        } else {
            self.is_crowded
        };
        let has_few =
            self.cached.is_empty() && usize::from(self.candidate_count) <= MAX_CONTACT_COUNT;
        if has_few && is_waiting {
            return Some(FIRST_INTRODUCER_COUNT);
        }
        // A dial beyond the first ones would send every viewer to the link's relays.
        (elapsed < SEARCH_STEP_DURATION * 2 || !self.answered.is_empty()).then_some(usize::MAX)
    }

    pub fn is_complete(&self) -> bool {
        self.answered.len() >= self.required_count
            || self.remaining.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn to_sample(&self) -> Vec<Contact> {
        self.lookup.to_contacts()
    }

    /// Makes the sample `config.bootstrap` if a move is due, and returns the contacts that it replaced.
    pub fn poll_move(
        &mut self,
        now: Instant,
        config: &mut ViewerConfig,
        rng: &mut fastrand::Rng,
    ) -> Option<Vec<Contact>> {
        self.move_at
            .take_if(|move_at| *move_at <= now || self.is_congested)?;
        let is_cached = |contact: &&Contact| self.cached.contains(&get_address(contact));
        let mut contacts: Vec<_> = self.answered.iter().filter(is_cached).cloned().collect();
        // A small roster may not fill the slots.
        let sample = self.to_sample();
        let length = (contacts.len() + sample.len()).max(self.required_count);
        for contact in sample.into_iter().chain(self.answered.iter().cloned()) {
            if contacts.len() < length
                && contacts
                    .iter()
                    .all(|known| known.address != contact.address)
            {
                contacts.push(contact);
            }
        }
        let replaced = std::mem::replace(&mut config.bootstrap, contacts);
        let is_first_move = self.remaining.is_none();
        (self.remaining.get_or_insert_with(|| replaced.clone())).retain(|contact| {
            !self.answered.contains(contact) && !self.fallback.contains(&get_address(contact))
        });
        self.schedule_dial(now, rng);
        Some(if is_first_move {
            self.list_last_resorts(replaced)
        } else {
            Vec::new()
        })
    }

    /// Returns the next introducer to dial after the move, if one is due.
    pub fn poll_introducer(
        &mut self,
        now: Instant,
        is_starved: bool,
        rng: &mut fastrand::Rng,
    ) -> Option<Contact> {
        let interval = STARVED_RETRY_INTERVAL * (self.answered.len() + self.late_dial_count) as u32;
        let is_due = now >= self.next_dial_at || is_starved && now - self.scheduled_at >= interval;
        let remaining = self.remaining.as_mut().filter(|_| is_due)?;
        let contact = remaining.first()?.clone();
        remaining.rotate_left(1);
        self.late_dial_count += 1;
        self.schedule_dial(now, rng);
        Some(contact)
    }

    /// Keeps the first contacts, and those that the user supplied.
    fn list_last_resorts(&self, contacts: Vec<Contact>) -> Vec<Contact> {
        let is_kept = |(index, contact): &(usize, Contact)| {
            *index < self.required_count
                || self.seeds.seeded.is_empty()
                || self.fallback.contains(&get_address(contact))
        };
        contacts
            .into_iter()
            .enumerate()
            .filter(is_kept)
            .map(|(_, contact)| contact)
            .collect()
    }

    fn schedule_dial(&mut self, now: Instant, rng: &mut fastrand::Rng) {
        self.scheduled_at = now;
        let range = if self.is_congested && self.answered.len() >= FIRST_INTRODUCER_COUNT {
            BUSY_RETRY_DELAY_MS
        } else {
            RETRY_DELAY_MS
        };
        self.next_dial_at = now + draw_delay(range, rng);
    }
}

fn draw_delay(range_ms: Range<u64>, rng: &mut fastrand::Rng) -> Duration {
    Duration::from_millis(rng.u64(range_ms))
}

fn get_address(contact: &Contact) -> AddressKey {
    AddressKey::new(&contact.address)
}
