//! Keeps the control links an unbiased sample while relays leave and join.
//!
//! Colluders never leave, so replacing only lost links would end with nothing else. A viewer instead keeps the
//! relays that rank first for its key in the present roster, which one honest answer reveals. See
//! `journal/link-renewal.md`.

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, SampleKey};
use gust_wire::{ConnectionId, Contact, Instant, LOOKUP_LENGTH, Now, RelayQuery, SessionMessage};

use super::{ControlLinks, MAX_PROBE_COUNT};
use crate::viewer::candidates::{Candidate, Origin};
use crate::viewer::link::{AddressKey, Link, REPLY_TIMEOUT, Trust};
use crate::viewer::pool::{Pool, is_certified};

/// The control links, and reserves for the relays that have left but are still in the roster.
const SAMPLE_LENGTH: usize = 16;
/// From the replacement of a lost link to the round. It spreads the requests of that relay's viewers.
const LOSS_DELAY_MS: Range<u64> = 500..2000;
/// The least such delay after an outage or an overload, from which all viewers recover together.
const OUTAGE_DELAY: Duration = Duration::from_secs(30);
/// Without a loss all links may collude, so a round after one to two such intervals also asks a relay that is no link.
const MIN_INTERVAL: Duration = Duration::from_secs(1800);
/// Limit on a round, and the time for which a relay that has failed is passed over.
const ROUND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the relays that were missing from a round are dialled again. It covers a reboot.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(300);
/// Failed dials, over more than a minute, after which a round forgets an earlier source.
const MAX_SOURCE_DIAL_COUNT: u8 = 16;

#[derive(Debug)]
pub(super) struct Renewal {
    /// That of the introduction, so that a round changes no link unless the roster has changed.
    key: SampleKey,
    /// The bootstrap links that have closed since the last round, and the others that their relays closed.
    lost: Vec<AddressKey>,
    /// When those cause a round, and when one is due without them.
    loss_due_at: Option<Instant>,
    due_at: Option<Instant>,
    /// The failed bootstrap relays, if a round had to do with fewer than five. The others may all collude, so
    /// each is dialled until the given time, and its return causes another round.
    absent: Vec<(AddressKey, Instant)>,
    round: Option<Box<Round>>,
}

#[derive(Debug)]
struct Round {
    started_at: Instant,
    awaited: Vec<ConnectionId>,
    /// All answers in order of rank, so that no answer can displace another by naming relays that have left.
    relays: Vec<(u64, Contact)>,
}

impl Renewal {
    pub fn new(key: SampleKey) -> Self {
        Self {
            key,
            lost: Vec::new(),
            loss_due_at: None,
            due_at: None,
            absent: Vec::new(),
            round: None,
        }
    }

    /// Returns one to two times `duration`, by this viewer's random key.
    fn extend_by_jitter(&self, duration: Duration) -> Duration {
        duration + Duration::from_secs((self.key.value >> 8) % duration.as_secs())
    }

    pub fn iter_absent(&self) -> impl Iterator<Item = AddressKey> {
        self.absent.iter().map(|entry| entry.0)
    }

    /// Returns whether `link` owes an answer to the round, or is about to be asked.
    pub fn is_awaited(&self, link: &Link) -> bool {
        (self.round.iter()).any(|round| round.awaited.contains(&link.connection))
            || self.iter_absent().any(|address| address == link.address)
    }

    pub fn handle_closed(&mut self, link: &Link) {
        if let Some(round) = &mut self.round {
            round.awaited.retain(|&awaited| awaited != link.connection);
        }
        if link.trust == Trust::Bootstrap {
            self.record_loss(link);
        }
    }

    /// Any relay that leaves may be one of many, which would take the reserves with them.
    pub fn record_loss(&mut self, link: &Link) {
        if link.subscription.has_answered() && !self.lost.contains(&link.address) {
            self.lost.push(link.address);
        }
    }
}

impl Pool {
    /// Starts a round if one is due, and moves the links to its sample.
    pub(super) fn renew_links(&mut self, now: Now) {
        let (instant, state) = (now.instant, &*self.control_links);
        if self.config.is_pinned || state.introduction().is_some_and(|it| !it.has_moved()) {
            return;
        }
        let is_failing = state.is_cut_off || self.is_overloaded() || self.is_isolated(instant);
        if let Some(round) = self.control_links.renewal.round.take() {
            let elapsed = instant - round.started_at;
            let is_running = !is_failing
                && elapsed < ROUND_TIMEOUT
                && (!round.awaited.is_empty() && elapsed < REPLY_TIMEOUT
                    || self.apply_sample(instant, &round));
            self.control_links.renewal.round = is_running.then_some(round);
        } else if is_failing {
            let renewal = &mut self.control_links.renewal;
            if !renewal.lost.is_empty() {
                renewal.loss_due_at = Some(instant + renewal.extend_by_jitter(OUTAGE_DELAY));
            }
        } else {
            let renewal = &mut self.control_links.renewal;
            let interval = renewal.extend_by_jitter(MIN_INTERVAL);
            let due_at = *renewal.due_at.get_or_insert(instant + interval);
            let is_back = |address| {
                (self.links.iter()).any(|link| link.address == address && link.is_connected())
            };
            let has_returned = renewal.iter_absent().any(is_back);
            (renewal.absent).retain(|&(address, until)| instant < until && !is_back(address));
            if instant >= due_at || has_returned || self.poll_loss(instant) {
                self.start_round(now, instant >= due_at);
            }
        }
    }

    /// Returns whether too few control links of the sample work. Colluders choose the referred links, so those do not count.
    fn lacks_sampled_links(&self, now: Instant) -> bool {
        self.count_working(now, Trust::Bootstrap, false) < self.control_link_target()
    }

    /// Returns whether a lost link causes a round now. A reserve replaces it first, since the others may all
    /// collude.
    fn poll_loss(&mut self, now: Instant) -> bool {
        if self.control_links.renewal.lost.is_empty() {
            return false;
        }
        let has_reserve = self.control_links.candidates.iter().any(|entry| {
            entry.trust == Trust::Bootstrap
                && entry.dial_count == 0
                && self.is_dialable(now, &entry.contact)
        });
        if has_reserve && self.lacks_sampled_links(now) {
            return false;
        }
        let renewal = &mut self.control_links.renewal;
        (renewal.lost).retain(|&address| self.links.iter().all(|link| link.address != address));
        renewal.loss_due_at = (!renewal.lost.is_empty()).then(|| {
            (renewal.loss_due_at)
                .unwrap_or_else(|| now + Duration::from_millis(self.rng.u64(LOSS_DELAY_MS)))
        });
        renewal.loss_due_at.is_some_and(|due_at| now >= due_at)
    }

    fn start_round(&mut self, now: Now, needs_outsider: bool) {
        if needs_outsider {
            self.dial_outsider(now);
        }
        let (key, transport) = (self.control_links.renewal.key, self.config.transport);
        let awaited = Vec::from_iter(self.links.iter().map(|link| link.connection));
        for &connection in &awaited {
            let (query, count) = (RelayQuery::Sample { key, transport }, SAMPLE_LENGTH as u16);
            (self.outbox).send_control(connection, SessionMessage::GetRelays { query, count });
        }
        let is_short = self.lacks_sampled_links(now.instant);
        let ControlLinks {
            candidates,
            renewal,
            ..
        } = &mut *self.control_links;
        let absent = candidates.iter().filter(|entry| {
            is_short
                && entry.trust == Trust::Bootstrap
                && (self.links.iter())
                    .all(|link| link.address != entry.address || !link.is_connected())
        });
        (renewal.absent).splice(
            ..0,
            absent.map(|entry| (entry.address, now.instant + ABSENCE_TIMEOUT)),
        );
        renewal.absent.truncate(LOOKUP_LENGTH);
        (renewal.lost, renewal.loss_due_at, renewal.due_at) = (Vec::new(), None, None);
        renewal.round = Some(Box::new(Round {
            started_at: now.instant,
            awaited,
            relays: Vec::new(),
        }));
        self.prune_candidates(now.instant);
    }

    /// Dials a relay that is no link, and if possible one that the links have not named.
    fn dial_outsider(&mut self, now: Now) {
        (self.control_links.candidates).draw_seeded(Trust::Independent, &mut self.rng);
        let list_addresses = |trust| {
            let entries = self.control_links.candidates.iter().filter(|entry| {
                entry.trust == trust
                    && entry.dial_count == 0
                    && !entry.is_shared()
                    && self.is_dialable(now.instant, &entry.contact)
            });
            Vec::from_iter(entries.map(|entry| entry.address))
        };
        let mut addresses = list_addresses(Trust::Independent);
        if addresses.is_empty() {
            addresses = list_addresses(Trust::Bootstrap);
        }
        if let Some(address) = self.rng.choice(addresses) {
            self.dial_candidate(now, address);
            for link in self.links.iter_mut().filter(|link| link.address == address) {
                link.trust = Trust::Independent;
            }
        }
    }

    /// Forgets the relays that failed some time ago, and bounds the earlier reserves.
    fn prune_candidates(&mut self, now: Instant) {
        let ControlLinks {
            candidates,
            sources,
            ..
        } = &mut *self.control_links;
        sources.retain(|&address| {
            self.links
                .iter()
                .any(|link| link.address == address && link.is_connected())
                || (candidates.find(address))
                    .is_some_and(|entry| entry.dial_count < MAX_SOURCE_DIAL_COUNT)
        });
        let mut reserve_count = 0;
        candidates.retain(|entry| {
            let is_reserve = entry.origin == Origin::Relay
                && self.links.iter().all(|link| link.address != entry.address);
            reserve_count += usize::from(is_reserve);
            !is_reserve
                || entry.trust == Trust::Bootstrap
                || reserve_count <= SAMPLE_LENGTH + MAX_PROBE_COUNT
                    && (entry.dial_count == 0 || !entry.is_due(now, ROUND_TIMEOUT))
        });
    }

    /// Merges the answer of the link at `index`, and returns whether the round awaited it.
    pub(super) fn add_renewal_answer(
        &mut self,
        now: Now,
        index: usize,
        relays: &[Advertisement],
    ) -> bool {
        let (connection, state) = (self.links[index].connection, &mut *self.control_links);
        let Some(round) =
            (state.renewal.round.as_mut()).filter(|it| it.awaited.contains(&connection))
        else {
            return false;
        };
        round.awaited.retain(|&awaited| awaited != connection);
        for relay in relays.iter().take(SAMPLE_LENGTH) {
            if let Some(contact) = Contact::from_advertisement(relay, self.config.transport)
                && (round.relays.iter()).all(|(_, known)| *known != contact)
                && is_certified(now, relay, &self.config)
            {
                let address = AddressKey::new(&contact.address);
                if let Some(entry) = state.candidates.find_mut(address)
                    && entry.is_due(now.instant, ROUND_TIMEOUT)
                    && self.links.iter().all(|link| link.address != address)
                {
                    entry.dial_count = 0;
                }
                let rank = (state.renewal.key)
                    .compute_rank(relay.certificate.rank_salt, relay.weight_mbit());
                let position = round.relays.partition_point(|entry| entry.0 <= rank);
                round.relays.insert(position, (rank, contact));
            }
        }
        true
    }

    /// Makes the first relays of `round` that have not failed the bootstrap relays, and returns whether some of the
    /// first five have yet to connect. The other links lose their trust, and close as those start to work.
    fn apply_sample(&mut self, now: Instant, round: &Round) -> bool {
        let (target, mut sample) = (self.control_link_target(), Vec::<Contact>::new());
        for (_, contact) in &round.relays {
            // A relay can sign entries with several addresses.
            let is_repeat =
                |known: &Contact| known.id == contact.id || known.address == contact.address;
            if sample.len() < SAMPLE_LENGTH
                && !sample.iter().any(is_repeat)
                && self.may_work(now, contact)
            {
                sample.push(contact.clone());
            }
        }
        if sample.len() < target {
            return false;
        }
        // A further answer to the introduction would bring back its older sample.
        self.control_links.introduction = None;
        self.control_links.candidates.renew_bootstrap(&sample);
        for link in self.links.iter_mut().filter(|link| link.is_control()) {
            let is_first = (sample[..target].iter())
                .any(|contact| AddressKey::new(&contact.address) == link.address);
            link.trust = match is_first {
                true => Trust::Bootstrap,
                false => link.trust.min(Trust::Independent),
            };
        }
        let is_moving = self.count_working(now, Trust::Bootstrap, false) < target;
        if !is_moving {
            sample.truncate(LOOKUP_LENGTH);
            self.config.bootstrap.clone_from(&sample);
            self.control_links.unsaved_sample = Some(sample);
            self.close_replaced_links(now);
        }
        is_moving
    }

    /// A starved viewer drops no surplus link, so those of each round would add up.
    fn close_replaced_links(&mut self, now: Instant) {
        let is_starved = self.control_links.starved_at.is_some();
        while let Some(index) = self.links.iter().position(|link| {
            is_starved
                && link.is_control()
                && link.trust != Trust::Bootstrap
                && !link.is_source()
                && !self.control_links.is_kept_source(link.address)
        }) {
            self.close_link(now, index, Duration::ZERO);
        }
    }

    /// Returns whether `contact` has a control link that is not overdue, or may be dialled for the first time.
    fn may_work(&self, now: Instant, contact: &Contact) -> bool {
        let address = AddressKey::new(&contact.address);
        let is_untried = |entry: &Candidate| entry.dial_count == 0;
        match self.links.iter().find(|link| link.address == address) {
            Some(link) => link.is_control() && !self.is_overdue(now, link),
            None => {
                (self.control_links.candidates.find(address)).is_none_or(is_untried)
                    && self.is_dialable(now, contact)
            }
        }
    }
}
