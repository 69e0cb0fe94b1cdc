//! Chooses the relays that stay connected for revocations and proofs, and replaces dead ones.
//!
//! Colluders name only each other, so a relay from a sample is only a substitute. A bootstrap relay
//! or an earlier source may be the only honest one that the viewer knows, and is always redialled.

mod reserve;

use std::time::Duration;

use gust_log::{Advertisement, Rejection};
use gust_wire::{
    CHECKPOINT_INTERVAL, ConnectionId, Contact, Instant, KnownPeers, Now, RelayQuery, SeedList,
    SessionMessage, Transport,
};

use self::reserve::Reserve;
use super::introduction::Introduction;
use super::link::{AddressKey, Link, REPLY_TIMEOUT};
use super::pool::{DIAL_BURST, Pool, REDIAL_DELAY, REJECTION_BACKOFF};
use super::source_check::SourceCheck;
use crate::ViewerConfig;

/// An idle link is pinged with every third checkpoint. The two in between reveal a restarted relay.
const PING_INTERVAL: Duration = Duration::from_secs(3 * CHECKPOINT_INTERVAL - 2);
/// The same while the channel has no checkpoints.
const QUIET_PING_INTERVAL: Duration = Duration::from_secs(CHECKPOINT_INTERVAL + 1);
/// The same on a compromised channel, where no missing media reveals that the links are dead.
const URGENT_PING_INTERVAL: Duration = Duration::from_secs(2);
/// Each lost bootstrap relay or source is dialled about this often, which leaves time to hear it within
/// 10 s of its return. They take turns, within the retry budget.
const RECONNECT_PERIOD: Duration = Duration::from_secs(5);
/// Mean interval between those dials while the viewer is starved.
const URGENT_RECONNECT_INTERVAL: Duration = Duration::from_millis(1600);
/// Links to earlier sources beyond the target. Further ones take the slots of lost bootstrap relays.
const EXTRA_SOURCE_LINK_COUNT: usize = 2;
/// Mean interval between the first dials of each known relay in a partition.
const PROBE_INTERVAL: Duration = Duration::from_millis(125);
/// Those dials may exceed the retry budget, and again only this long after the partition.
const PROBE_RESET_DELAY: Duration = Duration::from_secs(30);
/// Addresses that are drawn from the seeds for them, beyond the introducers.
const EXTRA_SEEDED_COUNT: usize = 20;
/// Relays whose turn to be redialled is remembered.
const MAX_REDIALLED_COUNT: usize = 128;
/// Shortest interval between requests for more relays.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(500);
/// Each sample that names no new relay doubles that interval, up to this many times.
const MAX_DISCOVERY_DOUBLINGS: u8 = 6;
/// Entries requested from a relay that is the only one to ask.
const MAX_DISCOVERED_COUNT: usize = 8;
/// Further control links while every relay blocks the channel, and how long each that does too is avoided.
const TRIAL_LINK_COUNT: usize = 3;
const BLOCKED_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct ControlLinks {
    /// Present while further introducers may be asked.
    introduction: Option<Box<Introduction>>,
    /// Present while some source of relays has yet to be heard.
    source_check: Option<Box<SourceCheck>>,
    /// The replaced bootstrap relays. They are dialled again only in a partition or an outage.
    introducers: Vec<Contact>,
    /// The seeds' addresses, until the first partition adds some to `introducers`.
    seeded: Vec<SeedList>,
    reserve: Reserve,
    /// Links to bootstrap relays that have timed out since most of them last answered.
    timeout_count: usize,
    /// Since when the viewer has been starved or has awaited a record.
    urgent_since: Option<Instant>,
    /// The search should start again, since it has followed a false sample.
    has_rejoined: bool,
    /// A sample that the application has yet to put in its peer cache.
    unsaved_sample: Option<Vec<Contact>>,
    /// Bootstrap relays dialled so far. The next index is this count modulo their number.
    bootstrap_dial_count: usize,
    /// Unverified entries from the relays' random samples.
    discovered: Vec<Advertisement>,
    /// The link that was asked for a sample, and the number of entries requested.
    discovery: Option<(ConnectionId, usize)>,
    next_discovery_at: Instant,
    discovery_count: usize,
    discovery_doublings: u8,
    /// The first disconnected relays that delivered parts of this session, bootstrap relays aside.
    past_sources: Vec<Advertisement>,
    next_reconnect_at: Instant,
    /// The relays that those dials went to, the least recently first.
    redialled: Vec<AddressKey>,
    /// Those dials since the viewer was cut off.
    probe_count: usize,
    /// When the viewer was last cut off.
    cut_off_at: Option<Instant>,
    /// When the idle links were last shown a header.
    shown_at: Instant,
}

impl ControlLinks {
    pub fn new(config: &mut ViewerConfig, rng: &mut fastrand::Rng) -> Self {
        let (listed, seeded) = (config.bootstrap.clone(), config.known_peers.seeded.clone());
        let sources: Vec<_> = seeded
            .iter()
            .map(|list| &list[..])
            .chain([&listed[..]])
            .collect();
        Self {
            introduction: Introduction::begin(config, rng),
            source_check: SourceCheck::begin(&sources, config, &mut rng.clone()),
            seeded,
            ..Self::default()
        }
    }

    pub fn introduction(&self) -> Option<&Introduction> {
        self.introduction.as_deref()
    }

    pub fn handle_crowded(&mut self) {
        self.introduction
            .iter_mut()
            .for_each(|introduction| introduction.record_crowd());
    }

    pub fn take_rejoin(&mut self) -> bool {
        std::mem::take(&mut self.has_rejoined)
    }

    pub fn take_sample(&mut self) -> Option<Vec<Contact>> {
        self.unsaved_sample.take()
    }

    pub fn handle_closed(&mut self, link: &Link, target: usize) {
        if let Some(introduction) = &mut self.introduction {
            introduction.record_closure(link.connection);
        }
        self.discovery
            .take_if(|(asked, _)| *asked == link.connection);
        if link.is_connected() && std::mem::take(&mut self.discovery_doublings) > 0 {
            self.next_discovery_at = Instant::default();
        }
        self.record_source(link, target);
    }

    fn record_source(&mut self, link: &Link, target: usize) {
        if link.has_served
            && link.has_delivered
            && !link.is_bootstrap
            && let Some(relay) = &link.advertisement
        {
            self.add_past_source(relay, target);
        }
    }

    fn add_past_source(&mut self, relay: &Advertisement, target: usize) {
        if self.past_sources.len() < target + EXTRA_SOURCE_LINK_COUNT
            && self
                .past_sources
                .iter()
                .all(|known| known.id() != relay.id())
        {
            self.past_sources.push(relay.clone());
        }
    }

    /// Also discards the rest of the sample, which may come from a colluder.
    pub fn handle_banned(&mut self, link: &Link) {
        self.past_sources
            .retain(|relay| Some(relay.id()) != link.relay());
        if link.is_control() {
            self.discovered = Vec::new();
        }
    }

    pub fn end_session(&mut self) {
        self.past_sources = Vec::new();
    }

    fn record_redial(&mut self, address: AddressKey) {
        self.redialled.retain(|&other| other != address);
        if self.redialled.len() == MAX_REDIALLED_COUNT {
            self.redialled.remove(0);
        }
        self.redialled.push(address);
    }

    fn reset_probes(&mut self, now: Instant) {
        self.probe_count = 0;
        if (self
            .cut_off_at
            .take_if(|time| now - *time >= PROBE_RESET_DELAY))
        .is_some()
        {
            self.redialled = Vec::new();
        }
    }

    /// Records that `link` is closed for its silence.
    pub fn record_timeout(&mut self, link: &Link) {
        self.timeout_count += usize::from(link.is_bootstrap);
        if link.is_known() {
            self.record_redial(link.address);
        }
    }

    fn is_past_source(&self, link: &Link) -> bool {
        self.past_sources
            .iter()
            .any(|relay| Some(relay.id()) == link.relay())
    }

    pub fn restart(&mut self) {
        self.discovery = None;
        self.timeout_count = 0;
        self.bootstrap_dial_count = 0;
        self.next_reconnect_at = Instant::default();
    }
}

impl Pool {
    /// Advances the [`SourceCheck`], and returns whether play must wait for it.
    pub fn poll_source_check(&mut self, now: Instant) -> bool {
        let Some(mut check) = self.control_links.source_check.take() else {
            return false;
        };
        let is_waiting = check.poll_answers(now, self);
        self.control_links.source_check = Some(check).filter(|check| !check.is_finished());
        is_waiting
    }

    /// Asks the relays of `peers` for an introduction, and after them the present ones.
    pub fn restart_introduction(&mut self, peers: KnownPeers) {
        if !self.config.is_pinned && peers != KnownPeers::default() {
            self.config
                .bootstrap
                .append(&mut self.control_links.introducers);
            self.config.bootstrap.truncate(MAX_REDIALLED_COUNT);
            self.control_links.seeded = peers.seeded.clone();
            self.config.known_peers = peers;
            self.control_links.introduction = Introduction::begin(&mut self.config, &mut self.rng);
        }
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
        self.control_links.discovery.is_some()
    }

    /// Records that `relay` supplied a saved segment. The connections of a fetch carry no later records.
    pub fn add_archive_source(&mut self, relay: &Advertisement) {
        if !self.is_bootstrap(relay) {
            let target = self.control_link_target();
            self.control_links.add_past_source(relay, target);
        }
    }

    fn is_bootstrap(&self, relay: &Advertisement) -> bool {
        Contact::from_advertisement(relay, self.config.transport).is_some_and(|contact| {
            let mut bootstrap = self.config.bootstrap.iter();
            bootstrap.any(|known| known.address == contact.address)
        })
    }

    /// Closes unresponsive links, pings idle ones and replaces lost control links.
    pub fn maintain_links(&mut self, now: Now, is_awaiting_record: bool, is_starved: bool) {
        self.close_overdue_links(now.instant);
        self.advance_introduction(now.instant, is_starved);
        self.close_introducers(now.instant);
        let is_urgent = is_starved || is_awaiting_record;
        // The next dial was timed for a viewer with media.
        if is_urgent && self.control_links.urgent_since.is_none() {
            let due_at = now.instant + REDIAL_DELAY.mul_f64(self.rng.f64());
            self.control_links.next_reconnect_at = self.control_links.next_reconnect_at.min(due_at);
        }
        let urgent_since = self.control_links.urgent_since.or(Some(now.instant));
        self.control_links.urgent_since = urgent_since.filter(|_| is_urgent);
        if is_awaiting_record {
            self.ping_idle_links(now.instant, URGENT_PING_INTERVAL);
        } else if now.instant - self.control_links.shown_at >= QUIET_PING_INTERVAL {
            self.ping_idle_links(now.instant, QUIET_PING_INTERVAL);
        }
        if (self.control_links.introduction.as_ref()).is_some_and(|state| !state.has_moved()) {
            return;
        }
        let target = self.control_link_target();
        let trial_count = self.replace_blocking_links(now.instant);
        // While no relay answers, one dial at a time tests whether the network is back.
        let has_untried = self.control_links.bootstrap_dial_count < self.config.bootstrap.len();
        let is_resuming = self.is_resuming(now.instant);
        let is_usable = |link: &Link| {
            let is_lost =
                link.is_replaceable(now.instant) || is_starved && link.is_unresponsive(now.instant);
            link.is_control() && (!is_lost || is_resuming && link.is_connected())
        };
        while (has_untried || !self.is_isolated(now.instant))
            && self.count_links(is_usable) < target + trial_count
            && self.has_spare_retry(now.instant)
            && self.has_spare_dial(now.instant)
            && self.add_control_link(now)
        {}
        let bootstrap_count =
            self.count_links(|link| link.is_bootstrap && link.is_responsive(now.instant));
        if bootstrap_count * 2 > target.min(self.config.bootstrap.len()) {
            self.control_links.timeout_count = 0;
        }
        let is_cut_off = self.is_cut_off(now.instant);
        if is_cut_off {
            self.control_links.cut_off_at = Some(now.instant);
            self.add_seeded_introducers();
        } else {
            self.control_links.reset_probes(now.instant);
        }
        if !is_urgent && bootstrap_count * 2 > target && self.count_busy_relays() == 0 {
            self.request_reserve(now.instant);
        }
        if now.instant >= self.control_links.next_reconnect_at
            || is_cut_off && self.control_links.probe_count == 0
        {
            self.reconnect_known_relay(now, is_urgent, is_cut_off);
        }
    }

    /// If every relay that has answered blocks the channel, closes one beyond the target and returns how many
    /// further ones to try. Their referrals name only the homes, which may block it too.
    fn replace_blocking_links(&mut self, now: Instant) -> usize {
        let blocked_count = self.count_links(|link| link.subscription.is_blocked());
        let answer_count = self.count_links(|link| link.subscription.has_answered());
        let target = self.control_link_target();
        if blocked_count < answer_count || blocked_count * 2 <= target || self.config.is_pinned {
            return 0;
        }
        let is_substitute = |link: &Link| link.subscription.is_blocked() && !link.is_bootstrap;
        if blocked_count > target
            && let Some(index) = self.links.iter().position(is_substitute)
        {
            self.close_link(now, index, BLOCKED_BACKOFF);
        }
        TRIAL_LINK_COUNT
    }

    /// Asks the next bootstrap relay for its share of the reserve, if the viewer came through introducers.
    fn request_reserve(&mut self, now: Instant) {
        let state = &self.control_links;
        let asked = (self.links.iter())
            .filter(|link| link.is_bootstrap && link.is_responsive(now))
            .take(self.control_link_target())
            .nth(state.reserve.request_count());
        if let Some(link) =
            asked.filter(|_| !state.introducers.is_empty() && state.discovery.is_none())
        {
            let connection = link.connection;
            self.send_sample_request(connection, MAX_DISCOVERED_COUNT);
            self.control_links.reserve.record_request(connection);
        }
    }

    /// Draws more of the seeds' addresses, since any one may be the only honest relay within reach.
    fn add_seeded_introducers(&mut self) {
        let seeded = std::mem::take(&mut self.control_links.seeded);
        for list in seeded.iter().filter(|_| !self.config.is_pinned) {
            let introducers = &mut self.control_links.introducers;
            let unknown = list.iter().filter(|contact| {
                contact.transport() == self.config.transport && !introducers.contains(contact)
            });
            let count = EXTRA_SEEDED_COUNT.div_ceil(seeded.len());
            let drawn = self.rng.choose_multiple(unknown.cloned(), count);
            introducers.extend(drawn);
        }
    }

    /// Sends the pings that are due with a header that was just shown, so that they share its packet.
    pub fn handle_header_shown(&mut self, now: Instant) {
        self.control_links.shown_at = now;
        self.ping_idle_links(now, PING_INTERVAL);
    }

    fn ping_idle_links(&mut self, now: Instant, ping_interval: Duration) {
        for index in 0..self.links.len() {
            if now - self.links[index].active_at() >= ping_interval {
                self.ping_link(now, index);
            }
        }
    }

    /// Pings the link at `index`, unless it already owes a reply.
    pub fn ping_link(&mut self, now: Instant, index: usize) {
        let link = &self.links[index];
        if link.is_idle() {
            self.outbox
                .send_control(link.connection, SessionMessage::Ping);
            self.links[index].record_request(now);
        }
    }

    /// Dials the known relay without a responsive link that was redialled least recently. Among those
    /// that never were, one with a silent link comes last.
    fn reconnect_known_relay(&mut self, now: Now, is_urgent: bool, is_cut_off: bool) {
        let mut contacts = self.list_lost_relays(now.instant, is_urgent, is_cut_off);
        let is_partial = is_cut_off && !self.is_isolated(now.instant);
        // In an outage of every relay, the reserve would only add handshakes to the recovery.
        let probe_limit = match is_cut_off
            && (1..=self.control_link_target() / 2)
                .contains(&self.count_independent_links(now.instant))
        {
            true => usize::MAX,
            false => contacts.len().max(DIAL_BURST as usize),
        };
        let verified_count = contacts.len();
        if is_cut_off {
            let reserve = self
                .control_links
                .reserve
                .iter_contacts(self.config.transport);
            // One dial each, so that the relays that have worked keep their turns.
            let redialled = &self.control_links.redialled;
            let reserve =
                reserve.filter(|contact| !redialled.contains(&AddressKey::new(&contact.address)));
            self.append_unlinked(now.instant, reserve, &mut contacts);
        }
        // A partition may have left only relays that have no link, so each gets an early first dial.
        let is_probe =
            is_cut_off && self.control_links.probe_count < contacts.len().min(probe_limit);
        self.control_links.probe_count += usize::from(is_cut_off);
        // The introducers then get one turn in three, in addition to those of the viewer's own relays.
        if is_partial && !is_probe && !self.control_links.probe_count.is_multiple_of(3) {
            contacts = self.list_lost_relays(now.instant, is_urgent, false);
        }
        let redialled = &self.control_links.redialled;
        let chosen = (contacts.iter())
            .filter(|contact| {
                match is_probe && !redialled.contains(&AddressKey::new(&contact.address)) {
                    true => self.is_dialable(now.instant, contact),
                    false => self.is_available(now.instant, contact),
                }
            })
            .min_by_key(|contact| {
                let address = AddressKey::new(&contact.address);
                let turn = redialled.iter().position(|&other| other == address);
                (turn, self.count_links(|link| link.address == address))
            });
        let mut interval = REDIAL_DELAY;
        if let Some(contact) = chosen.filter(|contact| {
            contacts
                .iter()
                .skip(verified_count)
                .any(|other| other == *contact)
        }) && !(self.control_links.reserve).verify_contact(now, contact, &self.config)
        {
            interval = Duration::ZERO;
        } else if let Some(contact) = chosen.cloned() {
            self.control_links
                .record_redial(AddressKey::new(&contact.address));
            let is_bootstrap = self.config.bootstrap.contains(&contact);
            let link = self.open_link(now.instant, contact, None);
            (link.is_bootstrap, link.has_served) = (is_bootstrap, !is_bootstrap);
            interval = if is_probe {
                PROBE_INTERVAL
            } else if is_partial {
                URGENT_RECONNECT_INTERVAL * 2 / 3
            } else if is_urgent {
                URGENT_RECONNECT_INTERVAL
            } else {
                (RECONNECT_PERIOD / contacts.len() as u32).max(URGENT_RECONNECT_INTERVAL)
            };
        }
        self.control_links.next_reconnect_at =
            now.instant + interval.mul_f64(0.6 + 0.8 * self.rng.f64());
    }

    /// Returns whether most relays have fallen silent, as in a partition, and too few independently
    /// chosen ones have replaced them. Busy or restarted relays answer.
    pub fn is_cut_off(&self, now: Instant) -> bool {
        let (state, target) = (&self.control_links, self.control_link_target());
        // Media may delay the replies to a viewer that is not starved.
        let late_count =
            self.count_links(|link| state.urgent_since.is_some() && link.is_unresponsive(now));
        (state.timeout_count + late_count) * 2 > target
            && self.count_independent_links(now) < target
    }

    /// Counts the responsive links that no single relay has chosen.
    fn count_independent_links(&self, now: Instant) -> usize {
        let state = &self.control_links;
        let introducers: Vec<_> = (state.introducers.iter().cloned())
            .chain(state.reserve.iter_contacts(self.config.transport))
            .map(|contact| AddressKey::new(&contact.address))
            .collect();
        let is_independent = |link: &Link| link.is_bootstrap || introducers.contains(&link.address);
        self.count_links(|link| is_independent(link) && link.is_responsive(now))
    }

    /// Returns the bootstrap relays and earlier sources to reconnect to. If `is_urgent`, they include
    /// every relay that is known to have worked.
    fn list_lost_relays(&self, now: Instant, is_urgent: bool, is_cut_off: bool) -> Vec<Contact> {
        let target = self.control_link_target();
        let bootstrap_count = self.count_links(|link| link.is_bootstrap && link.is_responsive(now));
        let bootstrap = (self.config.bootstrap.iter())
            .filter(|_| bootstrap_count < target * (1 + usize::from(is_urgent)));
        let source_count = target.saturating_sub(bootstrap_count) + EXTRA_SOURCE_LINK_COUNT;
        let linked = self
            .links
            .iter()
            .filter_map(|link| link.advertisement.as_ref());
        let others = self
            .former_sources()
            .iter()
            .chain(linked)
            .filter(|_| is_urgent);
        let relays = (self.control_links.past_sources.iter().take(source_count))
            .chain(others)
            .filter(|_| !self.config.is_pinned)
            .filter_map(|relay| Contact::from_advertisement(relay, self.config.transport));
        let is_lasting =
            (self.control_links.urgent_since).is_some_and(|since| now - since >= RECONNECT_PERIOD);
        // A crowd that is only starved must not return to the few relays that introduced it.
        let is_cut_off = is_cut_off || is_lasting && self.is_isolated(now);
        let introducers = self.control_links.introducers.iter().filter(|_| is_cut_off);
        let candidates = bootstrap.cloned().chain(relays).chain(introducers.cloned());
        let mut contacts = Vec::new();
        self.append_unlinked(now, candidates, &mut contacts);
        contacts
    }

    /// Appends to `contacts` the new `candidates` that have no responsive link.
    fn append_unlinked(
        &self,
        now: Instant,
        candidates: impl Iterator<Item = Contact>,
        contacts: &mut Vec<Contact>,
    ) {
        for contact in candidates {
            let address = AddressKey::new(&contact.address);
            if self.count_links(|link| link.address == address && link.is_responsive(now)) == 0
                && contacts
                    .iter()
                    .all(|known| known.address != contact.address)
            {
                contacts.push(contact);
            }
        }
    }

    /// Dials an independently chosen relay, and returns whether one was available.
    fn add_control_link(&mut self, now: Now) -> bool {
        let has_untried = self.control_links.bootstrap_dial_count < self.config.bootstrap.len();
        if (has_untried || self.is_resuming(now.instant)) && self.dial_bootstrap(now.instant) {
            return true;
        }
        while let Some(relay) = self.control_links.discovered.pop() {
            if !self.is_bootstrap(&relay) && self.dial_relay(now, &relay, None) {
                return true;
            }
        }
        self.request_relays(now.instant);
        false
    }

    /// Dials the next bootstrap relay that is neither connected nor backed off.
    fn dial_bootstrap(&mut self, now: Instant) -> bool {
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

    /// Asks the bootstrap relays in turn for a sample, or the other control links if none
    /// responds.
    fn request_relays(&mut self, now: Instant) {
        if now < self.control_links.next_discovery_at {
            return;
        }
        let unanswered = self.control_links.discovery.take();
        let is_responsive = |link: &Link| link.is_responsive(now);
        let has_bootstrap = self.count_links(|link| link.is_bootstrap && is_responsive(link)) > 0;
        let is_askable = |link: &Link| {
            link.is_control() && is_responsive(link) && link.is_bootstrap == has_bootstrap
        };
        let askable_count = self.count_links(is_askable);
        if self.config.is_pinned || askable_count == 0 {
            return;
        }
        self.control_links.discovery_count += 1;
        let choice = self.control_links.discovery_count % askable_count;
        let Some((_, link)) = self.filter_links(is_askable).nth(choice) else {
            return;
        };
        let is_repeat = unanswered.is_some_and(|(asked, _)| asked == link.connection);
        // One relay supplies few entries if others can be asked, since it may name only colluders.
        let count = if askable_count > 2 {
            3
        } else {
            MAX_DISCOVERED_COUNT
        };
        let connection = link.connection;
        self.send_sample_request(connection, count);
        self.control_links.discovery = Some((connection, count));
        // Answers take the same CPU time as handshakes, and name relays that are probably busy too.
        self.control_links.next_discovery_at = now
            + REPLY_TIMEOUT / 2 * self.count_busy_relays().min(MAX_DISCOVERED_COUNT) as u32
            + DISCOVERY_INTERVAL
                * (askable_count as u32).max(1 << self.control_links.discovery_doublings)
            + REPLY_TIMEOUT / 2 * u32::from(is_repeat);
    }

    fn send_sample_request(&mut self, connection: ConnectionId, count: usize) {
        let query = match self.config.transport {
            Transport::Tls => RelayQuery::Random,
            Transport::WebSocket => RelayQuery::RandomBrowser,
        };
        let request = SessionMessage::GetRelays {
            query,
            count: count as u16,
        };
        self.outbox.send_control(connection, request);
    }

    /// Sends the lookup to the link at `index`, if it is an introducer.
    pub fn request_introduction(&mut self, index: usize) {
        let link = &self.links[index];
        if let Some(introduction) = &self.control_links.introduction
            && link.is_control()
        {
            for request in introduction.create_requests(link.address) {
                self.outbox.send_control(link.connection, request);
            }
        }
    }

    /// Records that the relay at `index` has refused a dial.
    pub fn handle_busy_introducer(&mut self, now: Instant, index: usize) {
        if let Some(introduction) = &mut self.control_links.introduction {
            introduction.record_refusal(now, self.links[index].address);
        }
    }

    /// Moves to the sample, and asks the introducers that are still needed. The earlier links become
    /// substitutes, which close as the new ones start to work.
    fn advance_introduction(&mut self, now: Instant, is_starved: bool) {
        let Some(mut introduction) = self.control_links.introduction.take() else {
            return;
        };
        // Once the sample is confirmed, the silence of all its relays shows an outage, and not colluders.
        let is_outage = self.is_isolated(now) && introduction.has_enough_answers();
        introduction.observe_time(now, is_starved && !is_outage, &mut self.rng);
        let has_moved = introduction.has_moved();
        if let Some(change) = introduction.poll_move(now, &mut self.config, &mut self.rng) {
            self.control_links.introducers.extend(change.last_resorts);
            self.control_links.unsaved_sample = Some(introduction.to_sample());
            self.control_links.timeout_count *= usize::from(has_moved);
            if change.is_rejoin {
                self.rejoin(now, has_moved, &introduction);
            }
            self.dial_sample(now);
        }
        while let Some((index, contact)) =
            introduction.select_introducer(now, |contact| match introduction.is_dial_urgent(now) {
                true => self.is_dialable(now, contact),
                false => self.is_available(now, contact),
            })
        {
            let link = self.open_link(now, contact, None);
            link.is_bootstrap = !introduction.has_moved();
            introduction.record_dial(now, index, link.connection, &mut self.rng);
        }
        self.control_links.introduction = Some(introduction).filter(|state| !state.is_complete());
    }

    /// Restores the retry budget. If an earlier sample `was_false`, the links that it led to and that have
    /// delivered nothing are closed, since they would fill the pool and hold up the search.
    fn rejoin(&mut self, now: Instant, was_false: bool, introduction: &Introduction) {
        self.begin_session(now);
        self.control_links.has_rejoined |= was_false;
        self.control_links.discovered = Vec::new();
        let is_useless =
            |link: &Link| was_false && !link.has_served && !introduction.is_unrefuted(link.address);
        while let Some(index) = self.links.iter().position(is_useless) {
            self.close_link(now, index, Duration::ZERO);
        }
    }

    /// Leaves the introducers that supply no media, once most of the sample answers. A starved viewer
    /// does so too, since their overload may be what starves it.
    fn close_introducers(&mut self, now: Instant) {
        let is_replacement = |link: &Link| {
            link.is_bootstrap && link.subscription.has_answered() && link.is_responsive(now)
        };
        if self.count_links(is_replacement) * 2 <= self.control_link_target() {
            return;
        }
        let is_needless = |link: &Link| {
            link.has_introduced
                && link.subscription.has_answered()
                && !link.is_known()
                && !link.is_carrying()
        };
        while let Some(index) = self.links.iter().position(is_needless) {
            self.close_link(now, index, REJECTION_BACKOFF);
        }
    }

    /// Connects to the first of the new bootstrap relays. A later honest answer displaces colluders.
    fn dial_sample(&mut self, now: Instant) {
        let target = self.control_link_target();
        let bootstrap = self.config.bootstrap.iter().take(target);
        let addresses: Vec<_> = bootstrap
            .map(|contact| AddressKey::new(&contact.address))
            .collect();
        for link in self.links.iter_mut().filter(|link| link.is_control()) {
            link.is_bootstrap = addresses.contains(&link.address);
        }
        self.control_links.bootstrap_dial_count = 0;
        // Colluders may have led the search to spend all but the reserve of the retry budget.
        while self.count_links(|link| link.is_bootstrap) < addresses.len()
            && self.dial_bootstrap(now)
        {}
    }

    /// Handles the answer to `query` from the link at `index`.
    pub fn handle_relays(
        &mut self,
        now: Now,
        index: usize,
        query: RelayQuery,
        relays: Vec<Advertisement>,
    ) -> Result<(), Rejection> {
        let link = &self.links[index];
        if !matches!(query, RelayQuery::Sample { .. }) {
            self.store_substitutes(link.connection, relays);
        } else if let Some(introduction) = &mut self.control_links.introduction
            && introduction.add_answer(
                now,
                link.address,
                (query, &relays),
                &self.config.authorities,
                &mut self.rng,
            )?
        {
            self.links[index].has_introduced = true;
            // A session may end before the move.
            if introduction.has_enough_answers() {
                self.control_links.unsaved_sample = Some(introduction.to_sample());
            }
        }
        Ok(())
    }

    /// Stores a requested sample. Entries are verified only when they are dialled.
    fn store_substitutes(&mut self, connection: ConnectionId, relays: Vec<Advertisement>) {
        if self.control_links.reserve.take_request(connection) {
            let relays = relays.into_iter().take(MAX_DISCOVERED_COUNT);
            self.control_links
                .reserve
                .insert_relays(relays, &mut self.rng);
        } else if let Some((_, count)) = self
            .control_links
            .discovery
            .take_if(|(asked, _)| *asked == connection)
        {
            let is_linked = |relay: &Advertisement| {
                self.links
                    .iter()
                    .any(|link| link.relay() == Some(relay.id()))
                    || self.is_bootstrap(relay)
            };
            self.control_links.discovery_doublings = if relays.iter().all(is_linked) {
                (self.control_links.discovery_doublings + 1).min(MAX_DISCOVERY_DOUBLINGS)
            } else {
                0
            };
            self.control_links.discovered = relays.into_iter().take(count).collect();
            self.control_links.discovered.shrink_to_fit();
        }
    }

    /// Closes one control link above the target: a substitute, or a bootstrap relay if there are
    /// enough others.
    pub fn drop_surplus_control_link(&mut self, now: Instant) {
        let is_working =
            |link: &Link| link.is_control() && link.subscription.has_answered() && link.is_idle();
        let target = self.control_link_target();
        if self.count_links(is_working) <= target {
            return;
        }
        let has_surplus_bootstrap =
            self.count_links(|link| is_working(link) && link.is_bootstrap) > target;
        let surplus = self.filter_links(|link| {
            is_working(link)
                && !link.is_media()
                && (has_surplus_bootstrap || !link.is_bootstrap)
                && !self.control_links.is_past_source(link)
        });
        if let Some((index, _)) =
            surplus.max_by_key(|(_, link)| (!link.is_bootstrap, !link.has_served))
        {
            // An earlier source would be redialled at once.
            self.control_links.record_source(&self.links[index], target);
            if !self.control_links.is_past_source(&self.links[index]) {
                self.close_link(now, index, Duration::ZERO);
            }
        }
    }
}
