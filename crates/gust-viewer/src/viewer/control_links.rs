//! Chooses the relays that stay connected for revocations and proofs, and replaces dead ones.

use std::time::Duration;

use gust_log::Advertisement;
use gust_wire::{ConnectionId, Instant, Now, RelayQuery, SessionMessage, Transport};

use super::link::Link;
use super::pool::Pool;

/// An idle link is pinged at this interval, which also keeps NAT mappings open.
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// The same on a compromised channel, where no missing media reveals that the links are dead.
const URGENT_PING_INTERVAL: Duration = Duration::from_secs(2);
/// Shortest interval between requests for more relays.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(500);
/// Entries requested from a relay that is the only one to ask.
const MAX_DISCOVERED_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct ControlLinks {
    /// Bootstrap relays dialled so far. The next index is this count modulo their number.
    bootstrap_dial_count: usize,
    /// Unverified entries from the relays' random samples.
    discovered: Vec<Advertisement>,
    /// The link that was asked for a sample, and the number of entries requested.
    discovery: Option<(ConnectionId, usize)>,
    next_discovery_at: Instant,
}

impl ControlLinks {
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.discovery.take_if(|(asked, _)| *asked == connection);
    }

    pub fn restart(&mut self) {
        self.discovery = None;
        self.bootstrap_dial_count = 0;
    }
}

impl Pool {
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
        self.control_links.discovery.is_some()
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

    /// Dials an independently chosen relay, and returns whether one was available.
    pub fn add_control_link(&mut self, now: Now) -> bool {
        let has_untried = self.control_links.bootstrap_dial_count < self.config.bootstrap.len();
        if has_untried && self.dial_bootstrap(now.instant) {
            return true;
        }
        while let Some(relay) = self.control_links.discovered.pop() {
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
            let index = self.control_links.bootstrap_dial_count % self.config.bootstrap.len();
            self.control_links.bootstrap_dial_count += 1;
            let contact = self.config.bootstrap[index].clone();
            let is_available = self.is_available(now, &contact);
            if is_available {
                self.open_link(now, contact, None).is_bootstrap = true;
            }
            is_available
        })
    }

    /// Asks a random control link for a sample. Returns whether an answer is expected soon.
    fn request_relays(&mut self, now: Instant) -> bool {
        if now < self.control_links.next_discovery_at {
            return self.is_discovering();
        }
        self.control_links.discovery = None;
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
        self.control_links.discovery = Some((connection, count));
        self.control_links.next_discovery_at = now + DISCOVERY_INTERVAL * askable_count as u32;
        true
    }

    /// Stores a requested sample. Entries are verified only when they are dialled.
    pub fn handle_relays(&mut self, connection: ConnectionId, relays: Vec<Advertisement>) {
        if let Some((_, count)) = self
            .control_links
            .discovery
            .take_if(|(asked, _)| *asked == connection)
        {
            self.control_links.discovered = relays.into_iter().take(count).collect();
            self.control_links.discovered.shrink_to_fit();
        }
    }

    /// Closes one control link above the target.
    pub fn drop_surplus_control_link(&mut self, now: Instant) {
        let is_working = |link: &Link| link.is_control() && link.feed.has_answered;
        if self.count_links(is_working) > self.control_link_target()
            && let Some((index, _)) = self.filter_links(|link| !link.is_media()).last()
        {
            self.close_link(now, index, Duration::ZERO);
        }
    }
}
