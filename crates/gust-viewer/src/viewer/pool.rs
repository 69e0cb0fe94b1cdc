//! The viewer's connections: dialling, discovery, timeouts and bans.

use std::time::Duration;

use gust_log::{Advertisement, Rejection, RelayId};
use gust_wire::{ConnectionId, Contact, Instant, Message, Now, Outbox, Welcome};

use super::control_links::ControlLinks;
use super::dial_budget::DialBudget;
use super::link::{AddressKey, Link, REPLY_TIMEOUT};
use crate::ViewerConfig;

/// Most connections beyond the control links, reached only while delivery is failing.
const MAX_EXTRA_LINK_COUNT: usize = 11;
/// TCP may repeat a SYN only after 1 s and 3 s. A new dial in between notices sooner that a partition has
/// healed, and still leaves a handshake two round trips of nearly 1 s.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout for one dial in four, so that very slow paths connect too. A longer one would send
/// nothing from 3 s to 7 s. Dials last longer still once their budget is spent.
const LONG_CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// Sustained intervals between dials that time out: to known relays, and to all others.
const KNOWN_DIAL_INTERVAL: Duration = CONNECT_TIMEOUT;
const LEARNED_DIAL_INTERVAL: Duration = Duration::from_secs(3);
/// Delay before a relay whose connection failed is dialled again.
pub(super) const REDIAL_DELAY: Duration = Duration::from_millis(500);
/// How long a relay is avoided after it sent an invalid message.
const BAN_DURATION: Duration = Duration::from_secs(600);
/// How long a second address of a connected relay is not dialled.
const DUPLICATE_BACKOFF: Duration = Duration::from_secs(20);
/// Limits on remembered relays. The oldest entry makes room.
const MAX_FORMER_SOURCE_COUNT: usize = 6;
const MAX_BACKOFF_COUNT: usize = 64;

/// The open links, and the relays that can replace them.
#[derive(Debug)]
pub(super) struct Pool {
    pub config: ViewerConfig,
    pub outbox: Outbox,
    pub links: Vec<Link>,
    pub rng: fastrand::Rng,
    bootstrap_addresses: Box<[AddressKey]>,
    pub control_links: Box<ControlLinks>,
    /// Disconnected relays that once delivered parts, the oldest first.
    former_sources: Vec<Advertisement>,
    /// For bootstrap relays and former sources. Colluders can name any number of unreachable relays,
    /// and must not be able to spend it.
    known_budget: DialBudget,
    learned_budget: DialBudget,
    /// Duration of the latest successful handshake. A dial gets at least twice as long.
    handshake_duration: Duration,
    /// Relays that are not dialled before the given instant.
    backoffs: Vec<(AddressKey, Instant)>,
}

impl Pool {
    pub fn new(mut config: ViewerConfig, mut rng: fastrand::Rng) -> Self {
        let transport = config.transport;
        config
            .bootstrap
            .retain(|contact| contact.transport() == transport);
        rng.shuffle(&mut config.bootstrap);
        Self {
            bootstrap_addresses: config
                .bootstrap
                .iter()
                .map(|contact| AddressKey::new(&contact.address))
                .collect(),
            config,
            outbox: Outbox::default(),
            links: Vec::new(),
            rng,
            control_links: Box::default(),
            former_sources: Vec::new(),
            known_budget: DialBudget::new(KNOWN_DIAL_INTERVAL),
            learned_budget: DialBudget::new(LEARNED_DIAL_INTERVAL),
            handshake_duration: Duration::ZERO,
            backoffs: Vec::new(),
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
            return self.config.clone();
        }
        ViewerConfig {
            bootstrap,
            ..self.config.clone()
        }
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
        self.links.len() >= self.control_link_target() + MAX_EXTRA_LINK_COUNT
    }

    pub fn send_to_all(&mut self, message: impl Into<Message>) {
        let message = message.into();
        for link in self.links.iter().filter(|link| link.is_connected) {
            self.outbox.send_control(link.connection, message.clone());
        }
    }

    /// Closes the link at `index` unless some message arrives soon.
    pub fn expect_reply(&mut self, now: Instant, index: usize) {
        self.links[index]
            .deadline
            .get_or_insert(now + REPLY_TIMEOUT);
    }

    /// Closes links that have timed out, the oldest first, as far as dials can replace them.
    pub fn close_overdue_links(&mut self, now: Instant) {
        for dial_count in 1.. {
            let overdue = self.filter_links(|link| {
                link.deadline.is_some_and(|deadline| deadline <= now)
                    && self.get_budget(link.address).has_room(now, dial_count)
            });
            let Some((index, _)) = overdue.min_by_key(|(_, link)| link.active_at) else {
                break;
            };
            self.close_link(now, index, Duration::ZERO);
        }
    }

    fn refund_prompt_dial(&mut self, now: Instant, index: usize) {
        let link = &self.links[index];
        if now - link.dialled_at < CONNECT_TIMEOUT {
            self.get_budget_mut(link.address).refund_dial();
        }
    }

    fn get_budget(&self, address: AddressKey) -> &DialBudget {
        if self.is_known(address) {
            &self.known_budget
        } else {
            &self.learned_budget
        }
    }

    fn get_budget_mut(&mut self, address: AddressKey) -> &mut DialBudget {
        if self.is_known(address) {
            &mut self.known_budget
        } else {
            &mut self.learned_budget
        }
    }

    fn is_known(&self, address: AddressKey) -> bool {
        let former = self
            .former_sources
            .iter()
            .filter_map(|relay| Contact::from_advertisement(relay, self.config.transport));
        self.bootstrap_addresses.contains(&address)
            || former
                .map(|contact| AddressKey::new(&contact.address))
                .any(|former| former == address)
    }

    pub fn has_referral_budget(&self, now: Instant) -> bool {
        self.learned_budget.has_room(now, 1)
    }

    pub fn can_dial_referral(&self, now: Instant) -> bool {
        !self.is_full() && self.has_referral_budget(now)
    }

    pub fn handle_connected(&mut self, now: Instant, index: usize, peer: Option<RelayId>) {
        self.handshake_duration = (now - self.links[index].dialled_at).min(LONG_CONNECT_TIMEOUT);
        self.refund_prompt_dial(now, index);
        self.links[index].handle_connected(now, peer);
    }

    /// Dials the relays that once delivered parts: the bootstrap relays may all be malicious.
    pub fn dial_former_sources(&mut self, now: Now) {
        for relay in self.former_sources.clone() {
            self.dial_relay(now, &relay, None);
        }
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
                .all(|link| link.relay() != Some(relay.id()))
            && self.is_available(now.instant, &contact)
            && !relay.certificate.is_expired(now.unix_ms)
            && relay.verify(&self.config.authorities).is_ok();
        if is_usable {
            self.open_link(now.instant, contact, origin).has_served =
                self.former_sources.contains(relay);
        }
        is_usable
    }

    pub fn is_available(&self, now: Instant, contact: &Contact) -> bool {
        let address = AddressKey::new(&contact.address);
        self.links.iter().all(|link| link.address != address)
            && (!self.is_full() || self.is_known(address))
            && self.get_budget(address).has_room(now, 1)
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
        let address = AddressKey::new(&contact.address);
        self.get_budget_mut(address).charge_dial(now);
        let connection = self.outbox.connect(contact);
        let is_long = self.rng.u8(..4) == 0;
        let timeout = if is_long {
            LONG_CONNECT_TIMEOUT
        } else {
            CONNECT_TIMEOUT
        };
        let timeout = timeout.max(self.handshake_duration * 2);
        let origin = origin.unwrap_or(connection);
        self.links.reserve_exact(1);
        self.links
            .push_mut(Link::new(now, connection, address, origin, timeout))
    }

    /// Checks the relay's certificate. A second link to one relay is closed.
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
        let relay = Some(welcome.advertisement.id());
        if self.links.iter().any(|link| link.relay() == relay) {
            self.close_link(now, index, DUPLICATE_BACKOFF);
        } else {
            self.links[index].advertisement = Some(welcome.advertisement);
        }
        Ok(())
    }

    /// Closes the link to a relay that misbehaved. A viewer's last relay is only backed off.
    pub fn ban_link(&mut self, now: Instant, index: usize) {
        let has_alternative = self.count_links(|link| link.is_connected) > 1;
        let duration = if has_alternative {
            BAN_DURATION
        } else {
            REDIAL_DELAY
        };
        self.links[index].has_served = false;
        self.control_links.handle_banned(&self.links[index]);
        self.close_link(now, index, duration);
    }

    /// Closes the link at `index`, and does not dial its relay for `backoff`.
    pub fn close_link(&mut self, now: Instant, index: usize, backoff: Duration) {
        if !self.links[index].is_connected {
            self.refund_prompt_dial(now, index);
        }
        let link = self.links.remove(index);
        self.outbox.close(link.connection);
        let target = self.control_link_target();
        self.control_links.handle_closed(&link, target);
        if let Some(relay) = link.advertisement.filter(|_| link.has_served) {
            self.former_sources
                .retain(|former| former.id() != relay.id());
            if self.former_sources.len() == MAX_FORMER_SOURCE_COUNT {
                // The oldest ones stay, since colluders could otherwise displace them all.
                self.former_sources.remove(MAX_FORMER_SOURCE_COUNT / 2);
            }
            self.former_sources.push(relay);
        }
        self.backoffs.retain(|&(_, until)| until > now);
        if self.backoffs.len() == MAX_BACKOFF_COUNT {
            self.backoffs.remove(0);
        }
        if !backoff.is_zero() {
            self.backoffs.push((link.address, now + backoff));
        }
    }

    pub fn close_all_links(&mut self) {
        for link in std::mem::take(&mut self.links) {
            self.outbox.close(link.connection);
        }
        self.control_links.restart();
    }
}
