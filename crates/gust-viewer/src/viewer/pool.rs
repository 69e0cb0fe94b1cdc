//! The viewer's connections: dialling, timeouts, bans and the retry budget.

use std::time::Duration;

use gust_log::{Advertisement, Rejection, RelayId};
use gust_wire::{ConnectionId, Contact, Instant, LocalHealth, Now, Outbox, RetryBudget, Welcome};

use super::control_links::ControlLinks;
use super::link::{AddressKey, Link, REPLY_TIMEOUT};
use crate::ViewerConfig;

/// Most connections beyond the control links, reached only while delivery is failing.
const MAX_EXTRA_LINK_COUNT: usize = 11;
/// Sustained dials, repeated subscriptions, challenges and hedges a second: about what a live viewer
/// sends. The burst covers one join.
const RETRY_RATE: u64 = 1;
const RETRY_BURST: u64 = 32;
/// Dials of one rejoin. A handshake costs a relay far more than a message, so only a join may spend the
/// whole burst on them.
const DIAL_BURST: u64 = 13;
/// Dials that probes leave.
const PROBE_RESERVE: u64 = 7;
/// Retries that a search leaves for hedges, challenges and known relays.
const RETRY_RESERVE: u64 = 4;
/// Delay before a relay whose connection failed is dialled again.
pub(super) const REDIAL_DELAY: Duration = Duration::from_millis(500);
/// How long a referred relay is not dialled after it declined or performed badly.
pub(super) const REJECTION_BACKOFF: Duration = Duration::from_secs(3);
/// How long after a refusal a relay's silence is taken for its overload.
const BUSY_DURATION: Duration = Duration::from_secs(30);
/// An overloaded relay answers or refuses a dial within this time, so a longer silence shows an outage.
const HEDGE_DELAY: Duration = Duration::from_millis(1600);
/// How long a relay is avoided after it sent an invalid message.
const BAN_DURATION: Duration = Duration::from_secs(600);
/// How long a second address of a connected relay is not dialled.
const DUPLICATE_BACKOFF: Duration = Duration::from_secs(20);
/// Limit on the relays with a backoff. The oldest entry makes room.
const MAX_BACKOFF_COUNT: usize = 64;

/// Returns whether `relay` is a current member of the network, and so may be dialled.
pub(super) fn is_certified(now: Now, relay: &Advertisement, config: &ViewerConfig) -> bool {
    !relay.certificate.is_expired(now.unix_ms) && relay.verify(&config.authorities).is_ok()
}

/// The open links, and the relays that can replace them.
#[derive(Debug)]
pub(super) struct Pool {
    pub config: Box<ViewerConfig>,
    pub outbox: Outbox,
    pub links: Vec<Link>,
    pub rng: fastrand::Rng,
    pub control_links: Box<ControlLinks>,
    budget: RetryBudget,
    /// The share of `budget` for dials, which applies from `joined_at` on.
    dial_budget: RetryBudget,
    joined_at: Instant,
    local_health: LocalHealth,
    /// Since when no relay has been responsive.
    isolated_since: Option<Instant>,
    /// When the latest outage of every relay ended.
    resumed_at: Instant,
    /// Duration of the latest successful handshake. A dial gets at least twice as long.
    handshake_duration: Duration,
    /// Relays that are not dialled before the given instant.
    backoffs: Vec<(AddressKey, Instant)>,
    /// The relays whose latest answer to a dial was a recent refusal, and its time.
    busy_relays: Vec<(AddressKey, Instant)>,
}

impl Pool {
    pub fn new(mut config: ViewerConfig, mut rng: fastrand::Rng) -> Self {
        let control_links = Box::new(ControlLinks::new(&mut config, &mut rng));
        Self {
            config: Box::new(config),
            outbox: Outbox::default(),
            links: Vec::new(),
            rng,
            control_links,
            budget: RetryBudget::new(RETRY_RATE, RETRY_BURST),
            dial_budget: RetryBudget::new(RETRY_RATE, DIAL_BURST),
            joined_at: Instant::default(),
            local_health: LocalHealth::default(),
            isolated_since: None,
            resumed_at: Instant::default(),
            handshake_duration: Duration::ZERO,
            backoffs: Vec::new(),
            busy_relays: Vec::new(),
        }
    }

    /// Returns the settings with the connected control relays as bootstrap relays, if there are
    /// enough: in a long session the original ones may all have gone.
    pub fn build_current_config(&self) -> ViewerConfig {
        let relays = self
            .filter_links(Link::is_control)
            .filter_map(|(_, link)| link.advertisement.as_ref());
        let bootstrap: Vec<_> = relays
            .filter_map(|relay| Contact::from_advertisement(relay, self.config.transport))
            .collect();
        if self.config.is_pinned || bootstrap.len() < self.control_link_target() {
            return (*self.config).clone();
        }
        ViewerConfig {
            bootstrap,
            ..(*self.config).clone()
        }
    }

    /// Returns by how much the relay clock that is nearest to the wall clock is ahead of it.
    pub fn find_nearest_offset_ms(&self, now: Now) -> Option<i64> {
        let offsets = (self.links.iter()).filter_map(|link| link.get_clock_offset_ms(now));
        offsets.min_by_key(|offset| offset.unsigned_abs())
    }

    pub fn find_index(&self, connection: ConnectionId) -> Option<usize> {
        self.links
            .iter()
            .position(|link| link.connection == connection)
    }

    pub fn find_source(&self) -> Option<usize> {
        self.links.iter().position(Link::is_source)
    }

    /// Returns the indices and links for which `predicate` holds.
    pub fn filter_links(
        &self,
        predicate: impl Fn(&Link) -> bool,
    ) -> impl Iterator<Item = (usize, &Link)> {
        self.links
            .iter()
            .enumerate()
            .filter(move |(_, link)| predicate(link))
    }

    pub fn count_links(&self, predicate: impl Fn(&Link) -> bool) -> usize {
        self.filter_links(predicate).count()
    }

    pub fn is_full(&self) -> bool {
        let is_counted = |link: &Link| link.is_connected() || !link.is_control();
        self.count_links(is_counted) >= self.control_link_target() + MAX_EXTRA_LINK_COUNT
    }

    /// Restores the budget for a join that the application asked for.
    pub fn begin_session(&mut self, now: Instant) {
        self.joined_at = now + REPLY_TIMEOUT;
        self.budget = RetryBudget::new(RETRY_RATE, RETRY_BURST);
        self.dial_budget = RetryBudget::new(RETRY_RATE, DIAL_BURST);
    }

    /// Charges one retry if the budget allows it, and returns whether it did.
    pub fn try_retry(&mut self, now: Instant) -> bool {
        self.budget.try_acquire(now)
    }

    /// Returns the links and the retry budget, for a caller that needs both.
    pub fn split_budget(&mut self) -> (&[Link], &mut RetryBudget) {
        (&self.links, &mut self.budget)
    }

    /// Returns until when a timeout says nothing about a relay, because the viewer itself was late.
    pub fn late_until(&self) -> Instant {
        self.local_health.late_until()
    }

    /// Returns whether a retry would leave the reserve untouched.
    pub fn has_spare_retry(&self, now: Instant) -> bool {
        self.budget.has_capacity(now, RETRY_RESERVE + 1)
    }

    /// Returns whether a retry would leave one for a hedge. Insisting may use the rest of the reserve:
    /// it is the last resort, and goes to a relay that answers.
    pub fn may_insist(&self, now: Instant) -> bool {
        self.budget.has_capacity(now, 2)
    }

    /// Returns the jittered delay before a relay is asked again. Its advice is capped, since it may lie.
    pub fn draw_retry_delay(&mut self, retry_after: Duration) -> Duration {
        let delay = retry_after.clamp(REDIAL_DELAY, REJECTION_BACKOFF);
        delay.mul_f64(1.0 + self.rng.f64())
    }

    /// Records that the viewer ran at `now`, with its timer set to `due_at`.
    pub fn record_wakeup(&mut self, now: Instant, due_at: Instant) {
        self.local_health.record_wakeup(now, due_at);
    }

    /// Returns whether no relay is responsive. The fault is then probably not any one relay's.
    pub fn is_isolated(&self, now: Instant) -> bool {
        !self.links.iter().any(|link| link.is_responsive(now))
    }

    /// Returns when a lasting outage of every relay ended, if that was recently, or the latest time in one.
    pub fn get_resumption_time(&self, now: Instant) -> Option<Instant> {
        (now - self.resumed_at < REPLY_TIMEOUT && self.resumed_at > Instant::default())
            .then_some(self.resumed_at)
    }

    /// Returns whether every relay is silent, or was a moment ago. The others may be about to answer.
    pub fn is_resuming(&self, now: Instant) -> bool {
        self.get_resumption_time(now)
            .is_some_and(|resumed_at| now - resumed_at < REPLY_TIMEOUT / 4)
            || self.is_isolated(now)
    }

    /// Closes the links that are silent while others reply. During an outage of every relay, or of the
    /// viewer itself, only dials time out: the connections may all resume.
    pub fn close_overdue_links(&mut self, now: Instant) {
        self.busy_relays
            .retain(|&(_, refused_at)| now - refused_at < BUSY_DURATION);
        let is_isolated = self.is_isolated(now);
        if !is_isolated {
            self.isolated_since = None;
        } else if now - *self.isolated_since.get_or_insert(now) >= REPLY_TIMEOUT / 4
            && self.handshake_duration > Duration::ZERO
        {
            self.resumed_at = now;
        }
        let is_excused = is_isolated || self.local_health.is_late(now);
        let timeout =
            (REPLY_TIMEOUT * (1 + u32::from(is_excused))).max(self.handshake_duration * 2);
        // Repeated SYNs of dozens of probes would all arrive at the end of an outage.
        let probe_timeout = if is_isolated {
            self.get_hedge_delay()
        } else {
            timeout
        };
        // An overloaded relay still passes revocations on, and may accept no new connection.
        let responsive_count =
            self.count_links(|link| link.is_control() && link.is_responsive(now));
        let keeps_silent = responsive_count * 2 <= self.control_link_target() && !self.is_full();
        let is_needed = |link: &Link| keeps_silent && link.is_control() && !link.is_media();
        let is_overdue = |link: &Link| {
            let timeout = if link.is_probe {
                probe_timeout
            } else {
                timeout
            };
            link.is_silent_for(now, timeout)
                && (!link.is_connected()
                    || !is_isolated
                        && !is_needed(link)
                        && now - self.resumed_at >= REPLY_TIMEOUT / 2)
        };
        // A second dial is redundant once the connection that it was to overtake has answered.
        let is_redundant = |link: &Link| {
            self.links.iter().any(|other| {
                other.address == link.address
                    && other.is_idle()
                    && (!other.is_source(), other.dialled_at())
                        < (!link.is_source(), link.dialled_at())
            })
        };
        let overdue: Vec<_> = self
            .filter_links(|link| is_overdue(link) || is_redundant(link))
            .map(|(index, link)| (index, is_overdue(link)))
            .collect();
        for (index, is_timeout) in overdue.into_iter().rev() {
            let backoff = match is_timeout && self.is_busy(self.links[index].address) {
                true => self.draw_retry_delay(REPLY_TIMEOUT / 2),
                false => Duration::ZERO,
            };
            self.close_link(now, index, backoff);
        }
    }

    pub fn handle_connected(&mut self, now: Instant, index: usize, peer: Option<RelayId>) {
        self.handshake_duration = (now - self.links[index].dialled_at()).min(REPLY_TIMEOUT);
        self.busy_relays
            .retain(|busy| busy.0 != self.links[index].address);
        self.charge_probe(now, index);
        self.links[index].handle_connected(now, peer);
        self.request_introduction(index);
    }

    /// Returns how long a relay may be silent before another is dialled in its place.
    pub fn get_hedge_delay(&self) -> Duration {
        HEDGE_DELAY.max(self.handshake_duration * 2)
    }

    /// Verifies and dials `relay`: as a control link, or for media if it has an `origin`.
    pub fn dial_relay(
        &mut self,
        now: Now,
        relay: &Advertisement,
        origin: Option<ConnectionId>,
    ) -> bool {
        let Some(contact) = Contact::from_advertisement(relay, self.config.transport) else {
            return false;
        };
        let is_usable = !self.config.is_pinned
            && self
                .links
                .iter()
                .all(|link| link.relay() != Some(relay.id()) || link.is_replaceable(now.instant))
            && self.is_available(now.instant, &contact)
            && is_certified(now, relay, &self.config);
        if is_usable {
            self.open_link(now.instant, contact, origin);
        }
        is_usable
    }

    /// Returns whether `contact` may be dialled. A silent link to it stays open meanwhile.
    pub fn is_available(&self, now: Instant, contact: &Contact) -> bool {
        self.budget.has_capacity(now, 1) && self.has_dials(now, 1) && self.is_dialable(now, contact)
    }

    /// Returns whether a dial would leave the reserve for known relays untouched.
    pub fn has_spare_dial(&self, now: Instant) -> bool {
        self.has_dials(now, RETRY_RESERVE)
    }

    pub fn is_joining(&self, now: Instant) -> bool {
        now < self.joined_at
    }

    fn has_dials(&self, now: Instant, count: u64) -> bool {
        self.is_joining(now) || self.dial_budget.has_capacity(now, count)
    }

    /// Returns whether `contact` has neither a working link nor a backoff.
    pub fn is_dialable(&self, now: Instant, contact: &Contact) -> bool {
        let address = AddressKey::new(&contact.address);
        let is_blocking = |link: &Link| {
            link.address == address
                && !(link.is_replaceable(now)
                    && (link.is_connected() || self.is_resuming(now) && !self.is_busy(address)))
        };
        !self.links.iter().any(is_blocking)
            && self
                .backoffs
                .iter()
                .all(|&(key, until)| key != address || until <= now)
    }

    pub fn open_link(
        &mut self,
        now: Instant,
        contact: Contact,
        origin: Option<ConnectionId>,
    ) -> &mut Link {
        self.charge_dial(now);
        self.push_link(now, contact, origin)
    }

    /// Dials a control link in a partition. A dial that reaches no host costs no relay anything.
    pub fn open_probe(&mut self, now: Instant, contact: Contact) -> &mut Link {
        let link = self.push_link(now, contact, None);
        link.is_probe = true;
        link
    }

    /// Charges the dial at `index`, which has reached its host, if it was a probe.
    pub fn charge_probe(&mut self, now: Instant, index: usize) {
        if std::mem::take(&mut self.links[index].is_probe) {
            self.charge_dial(now);
            self.charge_join_dial(now);
        }
    }

    /// Charges a dial that replaces a control link, from which a join is not exempt.
    pub fn charge_join_dial(&mut self, now: Instant) {
        if self.is_joining(now) {
            self.dial_budget.try_acquire(now);
        }
    }

    /// Returns whether a join has a dial left for that.
    pub fn has_join_dial(&self, now: Instant) -> bool {
        self.dial_budget.has_capacity(now, 1)
    }

    /// Returns whether a probe would leave enough dials to find media.
    pub fn has_spare_probe(&self, now: Instant) -> bool {
        self.has_dials(now, PROBE_RESERVE + 1)
    }

    fn charge_dial(&mut self, now: Instant) {
        // Redials of dead relays must not take the reserve, with which the viewer insists on a live one.
        if self.is_joining(now) || self.has_spare_retry(now) {
            self.try_retry(now);
        }
        if !self.is_joining(now) {
            self.dial_budget.try_acquire(now);
        }
    }

    fn push_link(
        &mut self,
        now: Instant,
        contact: Contact,
        origin: Option<ConnectionId>,
    ) -> &mut Link {
        let address = AddressKey::new(&contact.address);
        let connection = self.outbox.connect(contact);
        let origin = origin.unwrap_or(connection);
        self.links.reserve_exact(1);
        self.links
            .push_mut(Link::new(now, connection, address, origin))
    }

    /// Checks the relay's certificate. A link to a second address of one relay is closed.
    pub fn handle_welcome(
        &mut self,
        now: Instant,
        index: usize,
        welcome: Welcome,
    ) -> Result<(), Rejection> {
        let link = &mut self.links[index];
        if link.advertisement.is_some() {
            return Err(Rejection::Malformed("the relay sent a second Welcome"));
        }
        welcome.verify(&self.config.authorities, link.peer.take().map(|peer| *peer))?;
        let (relay, address) = (Some(welcome.advertisement.id()), link.address);
        let is_alias = |link: &Link| link.relay() == relay && link.address != address;
        if self.links.iter().any(is_alias) {
            self.close_link(now, index, DUPLICATE_BACKOFF);
        } else {
            self.links[index].advertisement = Some(welcome.advertisement);
        }
        Ok(())
    }

    /// Closes the link to a relay that misbehaved. A viewer's last relay is only backed off.
    pub fn ban_link(&mut self, now: Instant, index: usize) {
        let has_alternative = self.count_links(|link| link.is_connected()) > 1;
        let duration = if has_alternative {
            BAN_DURATION
        } else {
            REDIAL_DELAY
        };
        self.links[index].has_served = false;
        self.control_links.handle_banned(&self.links[index]);
        self.close_link(now, index, duration);
    }

    /// Closes the dial at `index`, which its relay refused as busy.
    pub fn close_refused_link(&mut self, now: Instant, index: usize, retry_after: Duration) {
        // A relay that was silent for so long has only just resumed, and refuses the dial for its age.
        if self.links[index].is_silent_for(now, HEDGE_DELAY) {
            self.control_links
                .advance_next_dial(now + REDIAL_DELAY.mul_f64(self.rng.f64()));
            return self.close_link(now, index, REDIAL_DELAY);
        }
        let address = self.links[index].address;
        self.busy_relays.retain(|&(other, _)| other != address);
        self.busy_relays.push((address, now));
        self.handle_refusal(now);
        let backoff = self.draw_retry_delay(retry_after);
        self.close_link(now, index, backoff);
    }

    /// Returns the relay that last refused a dial, if that was at least `age` ago.
    pub fn find_last_busy_relay(&self, now: Instant, age: Duration) -> Option<AddressKey> {
        let &(address, refused_at) = self.busy_relays.last()?;
        (now - refused_at >= age).then_some(address)
    }

    pub fn count_busy_relays(&self) -> usize {
        self.busy_relays.len()
    }

    fn is_busy(&self, address: AddressKey) -> bool {
        self.busy_relays.iter().any(|busy| busy.0 == address)
    }

    /// Returns the relays whose latest answer to a dial was a recent refusal.
    pub fn iter_busy_relays(&self) -> impl Iterator<Item = AddressKey> {
        self.busy_relays.iter().map(|busy| busy.0)
    }

    pub fn forget_refusals(&mut self) {
        self.busy_relays.clear();
    }

    /// Closes the link at `index`, and does not dial its relay for `backoff`.
    pub fn close_link(&mut self, now: Instant, index: usize, backoff: Duration) {
        let link = self.links.remove(index);
        self.links.shrink_to_fit();
        self.outbox.close(link.connection);
        self.control_links.handle_closed(now, &link);
        self.backoffs.retain(|&(_, until)| until > now);
        if self.backoffs.len() == MAX_BACKOFF_COUNT {
            self.backoffs.remove(0);
        }
        if !backoff.is_zero() {
            self.backoffs.push((link.address, now + backoff));
        }
    }

    /// Replaces the connection at `index`, which discards its bytes in flight.
    pub fn reconnect_link(&mut self, now: Now, index: usize) {
        let link = &self.links[index];
        if let Some(relay) = link.advertisement.clone()
            && !self.config.is_pinned
        {
            let origin = (!link.is_control()).then_some(link.origin);
            self.close_link(now.instant, index, Duration::ZERO);
            self.dial_relay(now, &relay, origin);
        }
    }

    pub fn close_all_links(&mut self) {
        for link in std::mem::take(&mut self.links) {
            self.outbox.close(link.connection);
        }
        self.control_links.restart();
    }
}
