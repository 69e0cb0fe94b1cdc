//! The viewer's connections: dialling, discovery, timeouts and bans.

use std::time::Duration;

use gust_log::{Advertisement, Rejection, RelayId};
use gust_wire::{
    ConnectionId, Contact, Instant, Message, Now, Outbox, RelayQuery, SessionMessage, Transport,
    Welcome,
};

use super::link::{AddressKey, Link};
use crate::ViewerConfig;

/// Most connections beyond the control links, reached only while delivery is failing.
const MAX_EXTRA_LINK_COUNT: usize = 11;
/// A short timeout notices soon that a partition has healed.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The timeout for one dial in four, so that very slow paths connect too.
const LONG_CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
/// After this many timeouts, only one link is replaced per `TIMEOUT_INTERVAL`.
const TIMEOUT_BURST: u32 = 12;
const TIMEOUT_INTERVAL: Duration = Duration::from_millis(1500);
/// Time for any message to arrive after a request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
/// An idle link is pinged at this interval, which also keeps NAT mappings open.
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// The same on a compromised channel, where no missing media reveals that the links are dead.
const URGENT_PING_INTERVAL: Duration = Duration::from_secs(2);
/// Delay before a relay whose connection failed is dialled again.
pub(super) const REDIAL_DELAY: Duration = Duration::from_millis(500);
/// How long a relay is avoided after it sent an invalid message.
const BAN_DURATION: Duration = Duration::from_secs(600);
/// Shortest interval between requests for more relays.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(500);
/// Limits on remembered relays. The oldest entry makes room.
const MAX_DISCOVERED_COUNT: usize = 8;
const MAX_FORMER_SOURCE_COUNT: usize = 6;
const MAX_BACKOFF_COUNT: usize = 64;

/// The open links, and the relays that can replace them.
#[derive(Debug)]
pub(super) struct Pool {
    pub config: ViewerConfig,
    pub outbox: Outbox,
    pub links: Vec<Link>,
    pub rng: fastrand::Rng,
    /// Bootstrap relays dialled so far. The next index is this count modulo their number.
    bootstrap_dial_count: usize,
    /// Unverified entries from the relays' random samples.
    discovered: Vec<Advertisement>,
    /// Disconnected relays that once delivered parts, the oldest first.
    former_sources: Vec<Advertisement>,
    /// The link that was asked for a sample, and the number of entries requested.
    discovery: Option<(ConnectionId, usize)>,
    next_discovery_at: Instant,
    /// When the whole burst of timeouts is available again.
    timeouts_repaid_at: Instant,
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
            config,
            outbox: Outbox::default(),
            links: Vec::new(),
            rng,
            bootstrap_dial_count: 0,
            discovered: Vec::new(),
            former_sources: Vec::new(),
            discovery: None,
            next_discovery_at: Instant::default(),
            timeouts_repaid_at: Instant::default(),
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

    pub fn control_link_target(&self) -> usize {
        let count = usize::from(self.config.control_relay_count).max(1);
        if self.config.is_pinned {
            count.min(self.config.bootstrap.len())
        } else {
            count
        }
    }

    /// Returns whether a request for more relays is unanswered.
    pub fn is_discovering(&self) -> bool {
        self.discovery.is_some()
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

    /// Closes unresponsive links, pings idle ones and replaces lost control links.
    pub fn maintain_links(&mut self, now: Now, is_awaiting_record: bool) {
        let ping_interval = if is_awaiting_record {
            URGENT_PING_INTERVAL
        } else {
            PING_INTERVAL
        };
        self.close_overdue_links(now.instant);
        for index in 0..self.links.len() {
            let link = &self.links[index];
            if link.deadline.is_none() && now.instant - link.active_at >= ping_interval {
                self.outbox
                    .send_control(link.connection, SessionMessage::Ping);
                self.expect_reply(now.instant, index);
            }
        }
        if is_awaiting_record
            && self.count_links(|link| link.is_connected) < self.control_link_target()
        {
            self.dial_former_sources(now);
        }
        while self.count_links(Link::is_control) < self.control_link_target()
            && self.add_control_link(now)
        {}
    }

    /// Closes links that have timed out, the oldest first, at a limited rate. If everything times out,
    /// the cause may be overload, which more handshakes would only prolong.
    fn close_overdue_links(&mut self, now: Instant) {
        while self.timeouts_repaid_at - now < TIMEOUT_INTERVAL * TIMEOUT_BURST
            && let Some((index, _)) = self
                .filter_links(|link| link.deadline.is_some_and(|deadline| deadline <= now))
                .min_by_key(|(_, link)| link.active_at)
        {
            self.timeouts_repaid_at = self.timeouts_repaid_at.max(now) + TIMEOUT_INTERVAL;
            self.close_link(now, index, Duration::ZERO);
        }
    }

    /// A prompt handshake permits two more timeouts, so that the pool recovers quickly from an outage.
    pub fn handle_connected(&mut self, now: Instant, index: usize, peer: Option<RelayId>) {
        self.handshake_duration = (now - self.links[index].active_at).min(LONG_CONNECT_TIMEOUT);
        if self.handshake_duration < CONNECT_TIMEOUT {
            self.timeouts_repaid_at = self.timeouts_repaid_at - TIMEOUT_INTERVAL * 2;
        }
        self.links[index].handle_connected(now, peer);
    }

    /// Dials an independently chosen relay, and returns whether one was available.
    pub fn add_control_link(&mut self, now: Now) -> bool {
        let has_untried = self.bootstrap_dial_count < self.config.bootstrap.len();
        if has_untried && self.dial_bootstrap(now.instant) {
            return true;
        }
        while let Some(relay) = self.discovered.pop() {
            if self.dial_relay(now, &relay, None) {
                return true;
            }
        }
        // While a sample is on its way, a failed bootstrap relay must not take the free slot.
        !self.request_relays(now.instant) && self.dial_bootstrap(now.instant)
    }

    /// Dials the next bootstrap relay that is neither connected nor backed off.
    pub fn dial_bootstrap(&mut self, now: Instant) -> bool {
        (0..self.config.bootstrap.len()).any(|_| {
            let index = self.bootstrap_dial_count % self.config.bootstrap.len();
            self.bootstrap_dial_count += 1;
            let contact = self.config.bootstrap[index].clone();
            let is_available = self.is_available(now, &contact);
            if is_available {
                self.open_link(now, contact, None).is_bootstrap = true;
            }
            is_available
        })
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

    fn is_available(&self, now: Instant, contact: &Contact) -> bool {
        let address = AddressKey::new(&contact.address);
        !self.is_full()
            && self.links.iter().all(|link| link.address != address)
            && self
                .backoffs
                .iter()
                .all(|&(key, until)| key != address || until <= now)
    }

    fn open_link(
        &mut self,
        now: Instant,
        contact: Contact,
        origin: Option<ConnectionId>,
    ) -> &mut Link {
        let address = AddressKey::new(&contact.address);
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

    /// Asks a random control link for a sample. Returns whether an answer is expected soon.
    fn request_relays(&mut self, now: Instant) -> bool {
        if now < self.next_discovery_at {
            return self.is_discovering();
        }
        self.discovery = None;
        let is_askable = |link: &Link| link.is_control() && link.is_connected;
        let askable_count = self.count_links(is_askable);
        if self.config.is_pinned || askable_count == 0 {
            return false;
        }
        let choice = self.rng.usize(..askable_count);
        let Some((_, link)) = self.filter_links(is_askable).nth(choice) else {
            return false;
        };
        // One relay supplies few entries if others can be asked, since it may name only colluders.
        let count = if askable_count > 2 {
            3
        } else {
            MAX_DISCOVERED_COUNT
        };
        let query = match self.config.transport {
            Transport::Tls => RelayQuery::Random,
            Transport::WebSocket => RelayQuery::RandomBrowser,
        };
        let connection = link.connection;
        let request = SessionMessage::GetRelays {
            query,
            count: count as u16,
        };
        self.outbox.send_control(connection, request);
        self.discovery = Some((connection, count));
        self.next_discovery_at = now + DISCOVERY_INTERVAL * askable_count as u32;
        true
    }

    /// Stores a requested sample. Entries are verified only when they are dialled.
    pub fn handle_relays(&mut self, connection: ConnectionId, relays: Vec<Advertisement>) {
        if let Some((_, count)) = self.discovery.take_if(|(asked, _)| *asked == connection) {
            self.discovered = relays.into_iter().take(count).collect();
            self.discovered.shrink_to_fit();
        }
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
            self.close_link(now, index, PING_INTERVAL);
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
        self.close_link(now, index, duration);
    }

    /// Closes the link at `index`, and does not dial its relay for `backoff`.
    pub fn close_link(&mut self, now: Instant, index: usize, backoff: Duration) {
        let link = self.links.remove(index);
        self.outbox.close(link.connection);
        self.discovery
            .take_if(|(asked, _)| *asked == link.connection);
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
        self.discovery = None;
        self.bootstrap_dial_count = 0;
    }
}
