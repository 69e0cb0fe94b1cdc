//! The links to the channel's registrars, on which an encoder that knows of another renews its lease or takes over.
//!
//! The roster changes faster than lookups follow it, so each relay also sends its view: the registrars by its own roster.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    Advertisement, PublicKey, REGISTRAR_COUNT, Rejection, RelayId, SessionKey, compute_quorum_size,
};
use gust_wire::{
    BroadcastMessage, Capabilities, ConnectionId, Contact, ENCODER_LEASE_DURATION, IngestMessage,
    Instant, LeaseAction, LeaseRequest, Message, MessageType, Outbox, RecordRequest,
    RegistrarRefusal, RelayQuery, RetryBudget, SessionMessage, merge_relays,
};

use crate::discovery::REQUEST_TIMEOUT;

/// The holder counts a lease from its request. Of the rest, one second is for the segment in which
/// another encoder takes over, and one for the difference between their clocks.
pub(super) const USABLE_LEASE_DURATION: Duration =
    ENCODER_LEASE_DURATION.saturating_sub(Duration::from_secs(2));
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The interval of the requests that a start waits for.
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// A relay is dialled again after one to two times this, or while there is a quorum after `SPARE_REDIAL_DELAY`.
const REDIAL_DELAY: Duration = Duration::from_millis(500);
const SPARE_REDIAL_DELAY: Duration = Duration::from_secs(10);
/// An election waits this long for a dial.
const VOTE_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Dials a second. The burst reaches a quorum at once.
const DIAL_RATE: u64 = 10;
const DIAL_BURST: u64 = 14;

#[derive(Debug)]
pub(super) struct LeaseQuorum {
    /// The members, and the relays that only vote on who they are.
    registrars: Vec<Registrar>,
    /// The relays among which quorums are counted.
    member_ids: Vec<RelayId>,
    has_elected: bool,
    /// A quorum has reported another encoder's lease since the links were opened.
    has_seen_lease: bool,
    /// The newest verified entry of each relay in `registrars` or in a view.
    advertisements: Vec<Advertisement>,
    dial_budget: RetryBudget,
    rng: Rng,
}

#[derive(Debug)]
struct Registrar {
    relay: Advertisement,
    /// The registrars that it last listed, sorted by ID.
    view: Option<Vec<RelayId>>,
    link: Option<Link>,
    retry_at: Instant,
    /// When the latest renewal that it has answered was sent.
    renewed_at: Option<Instant>,
    /// When the latest request was sent, if its answer showed no other lease.
    unleased_at: Option<Instant>,
    /// When the latest request was sent whose answer showed one.
    leased_at: Option<Instant>,
    /// The first sequence of the latest takeover that it has stored, and when it said so.
    takeover: Option<(u64, Instant)>,
    round_trip: Duration,
}

#[derive(Debug)]
struct Link {
    connection: ConnectionId,
    /// When the latest request was sent, or else the dial.
    sent_at: Instant,
    is_connected: bool,
    /// The relay's release answers `Lease`.
    has_leases: bool,
    action: Option<LeaseAction>,
    /// The parts of the answer that have arrived, or were not requested.
    is_leased: Option<bool>,
    has_records: bool,
    view_requested_at: Option<Instant>,
    is_view_pending: bool,
    vote: Vote,
}

#[derive(Debug, PartialEq, Eq)]
enum Vote {
    Awaited,
    /// The relay is not synchronized, and may know only part of the roster.
    Abstained,
    Cast,
}

impl Link {
    fn is_answered(&self) -> bool {
        self.is_connected && self.is_leased.is_some() && self.has_records
    }
}

impl LeaseQuorum {
    pub fn new(rng: Rng) -> Self {
        Self {
            registrars: Vec::new(),
            member_ids: Vec::new(),
            has_elected: false,
            has_seen_lease: false,
            advertisements: Vec::new(),
            dial_budget: RetryBudget::new(DIAL_RATE, DIAL_BURST),
            rng,
        }
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        (self.registrars.iter().flat_map(|registrar| &registrar.link))
            .any(|link| link.connection == connection)
    }

    /// Returns whether a quorum has renewed the lease.
    pub fn is_renewed(&self, now: Instant) -> bool {
        self.has_quorum(|registrar| is_current(registrar.renewed_at, now))
    }

    /// Returns whether over two thirds have renewed it. Otherwise the rest may be a partition with a standby in it.
    pub fn is_widely_renewed(&self, now: Instant) -> bool {
        let renewed = self.iter_counted(|registrar| is_current(registrar.renewed_at, now));
        3 * renewed.count() > 2 * self.member_ids.len()
    }

    /// Returns whether a quorum has recently answered, whatever it said.
    pub fn is_reachable(&self, now: Instant) -> bool {
        self.has_quorum(|registrar| {
            (registrar.link.as_ref()).is_some_and(|link| {
                registrar.round_trip < REQUEST_TIMEOUT && is_current(Some(link.sent_at), now)
            })
        })
    }

    /// Returns the round trip to a quorum, if one knows of no other encoder's lease.
    pub fn measure_unleased(&self, now: Instant) -> Option<Duration> {
        let unleased = self.iter_counted(|registrar| is_current(registrar.unleased_at, now));
        let mut round_trips = Vec::from_iter(unleased.map(|registrar| registrar.round_trip));
        round_trips.sort_unstable();
        let index = compute_quorum_size(self.member_ids.len()) - 1;
        round_trips.get(index).copied()
    }

    /// Returns whether another encoder has held a lease, and so releases nothing without one, and that has expired.
    pub fn has_other_lease_expired(&self, now: Instant) -> bool {
        self.has_seen_lease && self.measure_unleased(now).is_some()
    }

    /// Returns whether a quorum had stored the takeover of `sequence` by `deadline`.
    pub fn is_takeover_stored(&self, sequence: u64, deadline: Instant) -> bool {
        self.has_quorum(|registrar| {
            (registrar.takeover)
                .is_some_and(|(stored, time)| stored == sequence && time <= deadline)
        })
    }

    /// Closes all links, and forgets the registrars.
    pub fn close_links(&mut self, outbox: &mut Outbox) {
        (self.member_ids, self.has_elected, self.advertisements) = Default::default();
        self.has_seen_lease = false;
        self.set_relays(Vec::new(), outbox);
    }

    /// Counts quorums among the relays that most views list, and until there are such views among `looked_up`.
    /// Those always vote, and so do `homes` while there is no quorum, since most registrars may have left.
    pub fn update_registrars<'a>(
        &mut self,
        now: Instant,
        looked_up: impl Iterator<Item = &'a Advertisement>,
        homes: impl Iterator<Item = &'a Advertisement>,
        outbox: &mut Outbox,
    ) {
        let mut voters = Vec::from_iter(looked_up.take(REGISTRAR_COUNT));
        if let Some(view) = self.elect_view(now) {
            (self.member_ids, self.has_elected) = (view.to_vec(), true);
        } else if !self.has_elected {
            self.member_ids = voters.iter().map(|relay| relay.id()).collect();
        }
        if !self.is_reachable(now) {
            voters.extend(homes);
        }
        for &voter in &voters {
            match (self.advertisements.iter_mut()).find(|relay| relay.id() == voter.id()) {
                Some(relay) if voter.replaces(relay) => *relay = voter.clone(),
                Some(_) => {}
                None => self.advertisements.push(voter.clone()),
            }
        }
        let is_linked =
            |id| self.member_ids.contains(&id) || voters.iter().any(|relay| relay.id() == id);
        let views = Vec::from_iter(self.registrars.iter().flat_map(|entry| &entry.view));
        (self.advertisements).retain(|relay| {
            is_linked(relay.id()) || views.iter().any(|view| view.contains(&relay.id()))
        });
        let linked = (self.advertisements.iter()).filter(|relay| is_linked(relay.id()));
        self.set_relays(linked.cloned().collect(), outbox);
    }

    /// Returns the view that most voters in reach have, unless they are so few that all may be colluders.
    fn elect_view(&self, now: Instant) -> Option<&[RelayId]> {
        let (mut views, mut awaited_count) = (Vec::new(), 0);
        for registrar in &self.registrars {
            match (&registrar.link, &registrar.view) {
                (Some(link), Some(view)) if link.vote == Vote::Cast => views.push(&view[..]),
                (Some(link), _) if link.vote == Vote::Abstained => {}
                // Otherwise the nearest relays would decide.
                (Some(link), _) if link.is_connected || now - link.sent_at < VOTE_DIAL_TIMEOUT => {
                    awaited_count += 1
                }
                _ => awaited_count += usize::from(registrar.retry_at == Instant::default()),
            }
        }
        views.iter().copied().find(|view| {
            let vote_count = views.iter().filter(|&other| other == view).count();
            2 * vote_count > views.len() + awaited_count && 5 * vote_count > self.member_ids.len()
        })
    }

    /// Closes the links to all but `relays`.
    fn set_relays(&mut self, relays: Vec<Advertisement>, outbox: &mut Outbox) {
        let mut previous = std::mem::take(&mut self.registrars);
        for relay in relays {
            let index = (previous.iter()).position(|other| other.relay.id() == relay.id());
            self.registrars.push(match index {
                Some(index) => Registrar {
                    relay,
                    ..previous.swap_remove(index)
                },
                None => Registrar {
                    relay,
                    view: None,
                    link: None,
                    retry_at: Instant::default(),
                    renewed_at: None,
                    unleased_at: None,
                    leased_at: None,
                    takeover: None,
                    round_trip: REQUEST_TIMEOUT,
                },
            });
        }
        for link in previous.into_iter().flat_map(|registrar| registrar.link) {
            outbox.close(link.connection);
        }
    }

    /// Closes the links that do not answer, and if `can_dial` replaces them.
    pub fn maintain_links(&mut self, now: Instant, can_dial: bool, outbox: &mut Outbox) {
        let links = self.registrars.iter().flat_map(|registrar| &registrar.link);
        let expired =
            links.filter(|link| !link.is_answered() && now - link.sent_at >= REQUEST_TIMEOUT);
        for connection in Vec::from_iter(expired.map(|link| link.connection)) {
            self.fail_link(now, connection, Duration::ZERO, outbox);
        }
        let spare_delay = SPARE_REDIAL_DELAY * u32::from(self.is_reachable(now));
        // Otherwise the first ranks could use up the budget.
        self.registrars.sort_by_key(|registrar| registrar.retry_at);
        for registrar in &mut self.registrars {
            let is_new = registrar.retry_at == Instant::default();
            if can_dial
                && registrar.link.is_none()
                && (is_new || now >= registrar.retry_at + spare_delay)
                && self.dial_budget.try_acquire(now)
            {
                registrar.link = Some(Link {
                    connection: outbox.connect(Contact::from_relay(&registrar.relay)),
                    sent_at: now,
                    is_connected: false,
                    has_leases: false,
                    action: None,
                    is_leased: Some(false),
                    has_records: true,
                    view_requested_at: None,
                    is_view_pending: false,
                    vote: Vote::Awaited,
                });
            }
        }
    }

    /// Sends `request` on each link on which it is due. After a lapse, `create_record_request` also reads the takeovers
    /// that a relay's restart has removed from its memory.
    pub fn send_requests(
        &mut self,
        now: Instant,
        request: LeaseRequest,
        create_record_request: impl Fn() -> RecordRequest,
        outbox: &mut Outbox,
    ) {
        let is_renewal = request.action == LeaseAction::Renew;
        let has_lapsed = is_renewal && !self.is_renewed(now);
        let interval = if is_renewal {
            RENEWAL_INTERVAL
        } else {
            QUERY_INTERVAL
        };
        let view_interval = if has_lapsed {
            RENEWAL_INTERVAL
        } else {
            USABLE_LEASE_DURATION
        };
        let view_request = SessionMessage::GetRelays {
            query: RelayQuery::Registrars(request.channel),
            count: REGISTRAR_COUNT as u16,
        };
        let action = Some(request.action.clone());
        let message = Message::from(IngestMessage::Lease(request));
        for registrar in &mut self.registrars {
            let Some(link) = registrar.link.as_mut().filter(|link| {
                link.is_answered() && (link.action != action || now - link.sent_at >= interval)
            }) else {
                continue;
            };
            // The view is requested first, because it decides whether the answer counts.
            if (link.view_requested_at).is_none_or(|instant| now - instant >= view_interval) {
                (link.view_requested_at, link.is_view_pending) = (Some(now), true);
                outbox.send_control(link.connection, view_request.clone());
            }
            // The answer of a relay without leases still shows on which side of a partition it is.
            let has_leases =
                Capabilities::from_relay(&registrar.relay).contains(MessageType::from(&message));
            (link.sent_at, link.action, link.has_leases) = (now, action.clone(), has_leases);
            (link.is_leased, link.has_records) = (Some(false), true);
            if has_leases {
                link.is_leased = None;
                outbox.send_control(link.connection, message.clone());
            }
            if has_lapsed || !has_leases {
                link.has_records = false;
                let request = BroadcastMessage::GetRecords(create_record_request());
                outbox.send_control(link.connection, request);
            }
        }
    }

    pub fn handle_connected(
        &mut self,
        connection: ConnectionId,
        key: &SessionKey,
        outbox: &mut Outbox,
    ) {
        if let Some(registrar) = self.find_registrar(connection)
            && let Some(link) = &mut registrar.link
        {
            link.is_connected = true;
            let proof = key.sign_publisher_proof(registrar.relay.id());
            outbox.send_control(connection, IngestMessage::Authenticate(proof));
        }
    }

    /// Verifies and records the view `relays`, if it was requested.
    pub fn handle_view(
        &mut self,
        connection: ConnectionId,
        mut relays: Vec<Advertisement>,
        is_synchronized: bool,
        authorities: &[PublicKey],
    ) -> Result<(), Rejection> {
        let Some(registrar) = self.find_registrar(connection) else {
            return Ok(());
        };
        let Some(link) = registrar.link.as_mut().filter(|link| link.is_view_pending) else {
            return Ok(());
        };
        relays.truncate(REGISTRAR_COUNT);
        // While a network changes its authority, honest relays know one that the client does not.
        relays.retain(|relay| authorities.contains(&relay.certificate.authority));
        let view = BTreeSet::from_iter(relays.iter().map(|relay| relay.id()));
        link.is_view_pending = false;
        link.vote = match is_synchronized && !view.is_empty() {
            true => Vote::Cast,
            false => Vote::Abstained,
        };
        registrar.view = (!view.is_empty()).then(|| Vec::from_iter(view));
        merge_relays(&mut self.advertisements, relays, authorities).map(|_| ())
    }

    /// Records the answer with the records. A relay without leases shows only by its `refusal` that it is in a minority.
    pub fn handle_records(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        refusal: Option<RegistrarRefusal>,
    ) {
        let link = (self.find_registrar(connection)).and_then(|registrar| registrar.link.as_ref());
        if refusal != Some(RegistrarRefusal::Unknown) || link.is_some_and(|link| link.has_leases) {
            self.handle_answer(now, connection, None);
        }
    }

    /// Records one part of an answer: `Leases` with its `is_leased`, or with `None` the records.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        is_leased: Option<bool>,
    ) {
        let Some(registrar) = self.find_registrar(connection) else {
            return;
        };
        let Some(link) = registrar.link.as_mut().filter(|link| !link.is_answered()) else {
            return;
        };
        link.is_leased = link.is_leased.or(is_leased);
        link.has_records |= is_leased.is_none();
        if !link.is_answered() {
            return;
        }
        registrar.round_trip = now - link.sent_at;
        registrar.unleased_at = (link.is_leased == Some(false)).then_some(link.sent_at);
        match &link.action {
            Some(LeaseAction::Renew) => registrar.renewed_at = Some(link.sent_at),
            Some(LeaseAction::TakeOver(notice)) if registrar.unleased_at.is_some() => {
                registrar.renewed_at = Some(link.sent_at);
                (registrar.takeover).take_if(|(sequence, _)| *sequence != notice.stated_sequence);
                registrar
                    .takeover
                    .get_or_insert((notice.stated_sequence, now));
            }
            _ => {}
        }
        if registrar.unleased_at.is_none() {
            registrar.leased_at = Some(link.sent_at);
            self.has_seen_lease =
                self.has_seen_lease || self.has_quorum(|entry| is_current(entry.leased_at, now));
        }
    }

    /// Closes `connection`, and dials its relay again after at least `min_delay`.
    pub fn fail_link(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        min_delay: Duration,
        outbox: &mut Outbox,
    ) {
        let delay = min_delay.min(SPARE_REDIAL_DELAY) + REDIAL_DELAY.mul_f64(1.0 + self.rng.f64());
        if let Some(registrar) = self.find_registrar(connection) {
            outbox.close(connection);
            (registrar.link, registrar.retry_at) = (None, now + delay);
            registrar.round_trip = REQUEST_TIMEOUT;
        }
    }

    fn find_registrar(&mut self, connection: ConnectionId) -> Option<&mut Registrar> {
        self.registrars.iter_mut().find(|registrar| {
            (registrar.link.as_ref()).is_some_and(|link| link.connection == connection)
        })
    }

    fn has_quorum(&self, predicate: impl Fn(&Registrar) -> bool) -> bool {
        self.iter_counted(predicate).count() >= compute_quorum_size(self.member_ids.len())
    }

    /// Returns the members that satisfy `predicate`, if a quorum of their own view does too. A majority of an earlier
    /// roster is thus no quorum, and a false view does no more than silence.
    fn iter_counted(
        &self,
        predicate: impl Fn(&Registrar) -> bool,
    ) -> impl Iterator<Item = &Registrar> {
        let matching = Vec::from_iter(self.registrars.iter().filter(|entry| predicate(entry)));
        let ids = BTreeSet::from_iter(matching.iter().map(|entry| entry.relay.id()));
        matching.into_iter().filter(move |entry| {
            self.member_ids.contains(&entry.relay.id())
                && entry.view.as_ref().is_none_or(|view| {
                    view.iter().filter(|id| ids.contains(id)).count()
                        >= compute_quorum_size(view.len())
                })
        })
    }
}

/// Returns whether the answer to a request from `sent_at` still holds.
fn is_current(sent_at: Option<Instant>, now: Instant) -> bool {
    sent_at.is_some_and(|sent_at| now - sent_at < USABLE_LEASE_DURATION)
}
