//! Keeps five relays connected for revocations and proofs.
//!
//! Colluders name only each other, so a link never stands in for a candidate of higher [`Trust`]. One rule
//! follows: a candidate is dialled while fewer than five links of at least its trust work. Only its pace
//! varies. See `journal/control-links.md`.

mod renewal;

use std::time::Duration;

use gust_log::{Advertisement, Rejection};
use gust_wire::{
    ConnectionId, Contact, Instant, KnownPeers, LOOKUP_LENGTH, Now, RelayQuery, SessionMessage,
    Transport,
};

use self::renewal::Renewal;
use super::candidates::{Candidate, Candidates, Origin};
use super::introduction::Introduction;
use super::link::{AddressKey, Link, REPLY_TIMEOUT, Trust};
use super::pool::{Pool, REJECTION_BACKOFF, is_certified};
use super::source_check::SourceCheck;
use crate::ViewerConfig;

/// One quiet link is pinged this often, and the others if it does not answer. A partition then shows within
/// 8 s, even while a colluder supplies media.
const PING_INTERVAL: Duration = Duration::from_secs(5);
/// A ping that went with checkpoints waits this much longer for the next ones. Any other comes this much
/// sooner, and so drifts towards them.
const CHECKPOINT_JITTER: Duration = Duration::from_millis(300);
/// Each link is pinged this often while no checkpoints are sent, which would reveal a restarted relay.
const STARVED_PING_PERIOD: Duration = Duration::from_secs(7);
/// The same on a compromised channel, where no missing media reveals that the links are dead.
const URGENT_PING_PERIOD: Duration = Duration::from_secs(2);
/// A relay that has failed is dialled at most this often, which leaves time to hear it within 10 s of its return.
const REDIAL_PERIOD: Duration = Duration::from_secs(4);
/// Mean interval between those dials, of all relays together.
const REDIAL_INTERVAL: Duration = Duration::from_millis(1400);
/// Mean interval between the first dials of each candidate while most relays are silent.
const PROBE_INTERVAL: Duration = Duration::from_millis(125);
/// Only those that reach a host use the retry budget. With a sixth of the relays reachable, 0.02% of the viewers find none.
const MAX_PROBE_COUNT: usize = 48;
/// They are allowed again this long after the partition.
const PROBE_RESET_DELAY: Duration = Duration::from_secs(30);
/// Refusals from which the network, and not one relay, is busy. Dials then go one at a time.
const OVERLOAD_REFUSAL_COUNT: usize = 2;
/// Earlier sources that stay connected while the control links work. One may be the only honest relay.
const KEPT_SOURCE_COUNT: usize = 2;
/// Earlier sources that are remembered. The first ones stay, since colluders could otherwise displace them.
const MAX_SOURCE_COUNT: usize = 7;
/// Shortest interval between requests for more relays.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(500);
/// Each sample that names no new relay doubles that interval, up to this many times.
const MAX_DISCOVERY_DOUBLINGS: u8 = 6;
/// Further control links while every relay blocks the channel, and how long each that does too is avoided.
const TRIAL_LINK_COUNT: usize = 3;
const BLOCKED_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct ControlLinks {
    candidates: Candidates,
    /// Present while further introducers may be asked.
    introduction: Option<Box<Introduction>>,
    /// Present while some source of relays has yet to be heard.
    source_check: Option<Box<SourceCheck>>,
    renewal: Renewal,
    /// The relays that have delivered parts of this session.
    sources: Vec<AddressKey>,
    starved_at: Option<Instant>,
    /// The search should start again, since it has followed a false sample.
    has_rejoined: bool,
    /// A sample that the application has yet to put in its peer cache.
    unsaved_sample: Option<Vec<Contact>>,
    /// Most links have fallen silent, and too few independent ones have replaced them.
    is_cut_off: bool,
    /// The dials beyond the retry budget, and when the viewer was last cut off.
    probe_count: usize,
    cut_off_at: Instant,
    /// When no relay was last responsive.
    isolated_at: Instant,
    /// The earliest time of a probe, or of any dial in an overload.
    next_dial_at: Instant,
    next_redial_at: Instant,
    redial_count: usize,
    next_ping_at: Instant,
    pinged_link: Option<ConnectionId>,
    /// The link that was asked for a random sample, and the trust that its relays get.
    discovery: Option<(ConnectionId, Trust)>,
    next_discovery_at: Instant,
    discovery_count: usize,
    discovery_doublings: u8,
    /// The samples that are still to be collected for a partition.
    missing_reserve_count: u8,
    /// The control links that were banned in this session, and have not been replaced.
    banned_count: u8,
}

impl ControlLinks {
    /// Makes `config.bootstrap` the relays to contact, in order, from every source that it names.
    pub fn new(config: &mut ViewerConfig, rng: &mut fastrand::Rng) -> Self {
        let (peers, transport) = (std::mem::take(&mut config.known_peers), config.transport);
        let key = peers.draw_sample_key(rng);
        let ordered = peers.order_contacts_by_key(key, &config.bootstrap, transport, rng);
        let listed = std::mem::replace(&mut config.bootstrap, ordered);
        let lists = peers.seeded.iter().map(|list| &list[..]);
        let lists: Vec<_> = lists.chain([&listed[..]]).collect();
        let candidates = Candidates::new(&config.bootstrap, &peers, transport);
        let introduction = Introduction::begin(key, config, &peers, &candidates);
        let needs_reserve = introduction.is_some()
            && candidates.count_known() < MAX_PROBE_COUNT
            && candidates.iter().all(|entry| entry.origin != Origin::Page);
        Self {
            source_check: SourceCheck::begin(&lists, config, &mut rng.clone()),
            missing_reserve_count: config.control_relay_count * u8::from(needs_reserve),
            candidates,
            introduction,
            renewal: Renewal::new(key),
            sources: Vec::new(),
            starved_at: None,
            has_rejoined: false,
            unsaved_sample: None,
            is_cut_off: false,
            probe_count: 0,
            cut_off_at: Instant::default(),
            isolated_at: Instant::default(),
            next_dial_at: Instant::default(),
            next_redial_at: Instant::default(),
            redial_count: 0,
            next_ping_at: Instant::default(),
            pinged_link: None,
            discovery: None,
            next_discovery_at: Instant::default(),
            discovery_count: 0,
            discovery_doublings: 0,
            banned_count: 0,
        }
    }

    pub fn introduction(&self) -> Option<&Introduction> {
        self.introduction.as_deref()
    }

    pub fn has_source_check(&self) -> bool {
        self.source_check.is_some()
    }

    /// Returns whether most relays have fallen silent, as in a partition. Busy or restarted relays answer.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Returns whether the link to `address` stays open when it no longer supplies media.
    pub fn is_kept_source(&self, address: AddressKey) -> bool {
        self.iter_sources()
            .take(KEPT_SOURCE_COUNT)
            .any(|source| source == address)
    }

    fn iter_sources(&self) -> impl Iterator<Item = AddressKey> {
        let sources = self.sources.iter().copied();
        sources.filter(|&address| self.candidates.get_trust(address) != Trust::Bootstrap)
    }

    pub fn handle_crowded(&mut self) {
        (self.introduction.iter_mut()).for_each(|introduction| introduction.record_crowd());
    }

    /// Allows the next paced dial at `instant`, unless it is due earlier.
    pub fn advance_next_dial(&mut self, instant: Instant) {
        self.next_dial_at = self.next_dial_at.min(instant);
    }

    pub fn take_rejoin(&mut self) -> bool {
        std::mem::take(&mut self.has_rejoined)
    }

    pub fn take_sample(&mut self) -> Option<Vec<Contact>> {
        self.unsaved_sample.take()
    }

    pub fn handle_closed(&mut self, now: Instant, link: &Link) {
        self.renewal.handle_closed(link);
        self.discovery
            .take_if(|(asked, _)| *asked == link.connection);
        if link.is_connected() && std::mem::take(&mut self.discovery_doublings) > 0 {
            self.next_discovery_at = Instant::default();
        }
        if let Some(candidate) = self.candidates.find_mut(link.address)
            && link.subscription.has_answered()
            && link.is_idle()
            && now - link.dialled_at() >= REDIAL_PERIOD
        {
            candidate.dial_count = 0;
        }
    }

    /// Records that the relay of `link` has closed it.
    pub fn record_loss(&mut self, link: &Link) {
        self.renewal.record_loss(link);
    }

    /// Also discards the undialled substitutes, which may come from that relay.
    pub fn handle_banned(&mut self, link: &Link) {
        self.sources.retain(|&source| source != link.address);
        if link.is_control() {
            self.banned_count = self.banned_count.saturating_add(1);
            (self.candidates)
                .retain(|entry| entry.trust != Trust::Substitute || entry.unverified.is_none());
        }
    }

    pub fn end_session(&mut self) {
        (self.sources, self.banned_count) = (Vec::new(), 0);
    }

    pub fn restart(&mut self) {
        self.candidates.clear_failures();
        (self.discovery, self.is_cut_off) = (None, false);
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
            let kept = (self.control_links.candidates.iter())
                .filter(|entry| entry.trust == Trust::Bootstrap || entry.origin == Origin::Link);
            let kept = kept
                .take(MAX_PROBE_COUNT)
                .map(|entry| entry.contact.clone());
            (self.config.bootstrap, self.config.known_peers) = (kept.collect(), peers);
            let source_check = self.control_links.source_check.take();
            *self.control_links = ControlLinks::new(&mut self.config, &mut self.rng);
            self.control_links.source_check = source_check;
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

    /// Returns whether the viewer is pinned, or knows of no second relay.
    pub fn has_single_relay(&self) -> bool {
        self.config.is_pinned || self.control_links.candidates.count_known() <= 1
    }

    /// Returns whether a request for more relays is unanswered.
    pub fn is_discovering(&self) -> bool {
        self.control_links.discovery.is_some()
    }

    /// Records that `relay` supplied a saved segment. The connections of a fetch carry no later records.
    pub fn add_archive_source(&mut self, relay: &Advertisement) {
        self.insert_source(relay);
    }

    fn insert_source(&mut self, relay: &Advertisement) {
        let state = &mut *self.control_links;
        if let Some(contact) = Contact::from_advertisement(relay, self.config.transport)
            && state.sources.len() < MAX_SOURCE_COUNT
            && !self.config.is_pinned
        {
            let entry = (state.candidates).insert(contact, Origin::Relay, Trust::Substitute);
            if !state.sources.contains(&entry.address) {
                state.sources.push(entry.address);
            }
        }
    }

    /// Records that the link at `index` has delivered a needed part.
    pub fn record_delivery(&mut self, index: usize) {
        let link = &mut self.links[index];
        link.has_served = true;
        if !std::mem::replace(&mut link.has_delivered, true)
            && let Some(relay) = link.advertisement.clone()
        {
            self.insert_source(&relay);
        }
    }

    /// Closes unresponsive links, pings idle ones and replaces lost control links.
    pub fn maintain_links(&mut self, now: Now, is_awaiting_record: bool, is_starved: bool) {
        let starved_at = self.control_links.starved_at.or(Some(now.instant));
        self.control_links.starved_at = starved_at.filter(|_| is_starved);
        self.close_overdue_links(now.instant);
        if self.is_isolated(now.instant) {
            self.control_links.isolated_at = now.instant;
        }
        self.ping_quiet_links(now.instant, is_awaiting_record);
        let mut target = self.control_link_target();
        if let Some(mut introduction) = self.control_links.introduction.take() {
            self.advance_introduction(now, &mut introduction);
            let state = &mut *self.control_links;
            target = introduction.limit_links(now.instant, target);
            state.introduction = Some(introduction).filter(|it| !it.is_complete(&state.candidates));
        }
        let trial_count = self.replace_blocking_links(now.instant);
        self.detect_partition(now.instant);
        // Relays that resume together need their CPU time for other work than these handshakes.
        if self.count_resumed(now.instant) * 2 > target {
            return self.cancel_dials(now.instant, now.instant);
        }
        self.renew_links(now);
        self.redial_busy_relay(now);
        while let Some(address) = self.select_untried(now.instant, target, trial_count) {
            self.dial_candidate(now, address);
        }
        self.redial_failed(now, target);
        self.request_relays(now.instant, target + trial_count);
        self.close_introducers(now.instant);
    }

    /// Counts the control links of at least `trust` that answer, or whose dial is not yet overdue if `has_dials`.
    fn count_working(&self, now: Instant, trust: Trust, has_dials: bool) -> usize {
        self.count_links(|link| {
            link.is_control()
                && link.trust >= trust
                && (has_dials || link.is_connected())
                && !self.is_overdue(now, link)
        })
    }

    /// Counts the independent control links that have outlasted a recent outage of every relay, and answer again.
    fn count_resumed(&self, now: Instant) -> usize {
        self.get_resumption_time(now).map_or(0, |resumed_at| {
            self.count_links(|link| {
                link.is_control()
                    && link.trust >= Trust::Independent
                    && link.is_connected()
                    && link.dialled_at() + REPLY_TIMEOUT < resumed_at
                    && !self.is_overdue(now, link)
            })
        })
    }

    /// Media may delay the replies to a viewer that is not starved.
    fn is_overdue(&self, now: Instant, link: &Link) -> bool {
        link.is_silent_for(now, self.get_hedge_delay())
            || self.control_links.starved_at.is_some() && link.is_unresponsive(now)
    }

    /// Returns whether several relays have lately refused a dial.
    fn is_overloaded(&self) -> bool {
        self.count_busy_relays() >= OVERLOAD_REFUSAL_COUNT
    }

    fn detect_partition(&mut self, now: Instant) {
        let target = self.control_link_target();
        let overdue_count =
            self.count_links(|link| link.is_control() && self.is_overdue(now, link));
        let working_count = self.count_working(now, Trust::Independent, false);
        let is_busy = self.count_busy_relays() > overdue_count.max(1);
        let state = &mut *self.control_links;
        let has_untried = state.probe_count < MAX_PROBE_COUNT
            && (state.candidates.iter()).any(|entry| entry.dial_count == 0);
        state.is_cut_off = (state.is_cut_off || overdue_count * 2 > target)
            && !is_busy
            && (working_count * 2 <= target || working_count < target && has_untried);
        if state.is_cut_off {
            state.cut_off_at = now;
        } else if state.probe_count > 0 && now - state.cut_off_at >= PROBE_RESET_DELAY {
            state.probe_count = 0;
            state.candidates.clear_failures();
        }
        if self.count_working(now, Trust::Bootstrap, false) >= target
            && self.control_links.cut_off_at > Instant::default()
        {
            self.cancel_dials(now, self.control_links.cut_off_at);
        }
    }

    /// Closes the control links that were dialled by `latest` and have not connected.
    fn cancel_dials(&mut self, now: Instant, latest: Instant) {
        let is_pending =
            |link: &Link| link.is_control() && !link.is_connected() && link.dialled_at() <= latest;
        while let Some(index) = self.links.iter().position(is_pending) {
            self.close_link(now, index, Duration::ZERO);
        }
    }

    /// Returns whether `entry` would be a better control link than some of those that work. A crowd must not
    /// return to the few relays that introduced it unless most others have failed.
    fn is_needed(&self, now: Instant, entry: &Candidate, target: usize) -> bool {
        let state = &self.control_links;
        // In a partition most dials fail.
        let working_count = self.count_working(now, entry.trust, !state.is_cut_off);
        working_count < target
            && (!entry.is_shared()
                || !self.is_overloaded()
                    && (state.is_cut_off || working_count * 2 <= self.control_link_target()))
    }

    /// Returns the candidate to dial now among those that have not failed.
    fn select_untried(
        &mut self,
        now: Instant,
        target: usize,
        trial_count: usize,
    ) -> Option<AddressKey> {
        if self.count_working(now, Trust::Bootstrap, !self.control_links.is_cut_off)
            >= target + trial_count
        {
            return None;
        }
        let is_introducing = (self.control_links.introduction()).is_some_and(|it| !it.has_moved());
        let trust = [Trust::Independent, Trust::Bootstrap][usize::from(is_introducing)];
        self.control_links
            .candidates
            .draw_seeded(trust, &mut self.rng);
        let state = &self.control_links;
        // After an outage of every relay, those that failed in it are probably back.
        let is_back = |entry: &Candidate| {
            entry.trust == Trust::Bootstrap
                && entry.dialled_at <= state.isolated_at
                && state.isolated_at < now
        };
        let may_dial = match state.is_cut_off {
            true => {
                state.probe_count < MAX_PROBE_COUNT
                    && now >= state.next_dial_at
                    && self.has_spare_probe(now)
            }
            false if self.is_overloaded() => now >= state.next_dial_at,
            false => self.has_spare_retry(now) && self.has_spare_dial(now),
        };
        let untried = state.candidates.iter().filter(|entry| {
            may_dial
                && self.has_join_dial(now)
                && (entry.dial_count == 0 || is_back(entry))
                && self.is_needed(now, entry, target + trial_count)
                && self.count_links(|link| link.address == entry.address) == 0
                && self.is_dialable(now, &entry.contact)
        });
        let best = untried.min_by_key(|entry| {
            (
                entry.dial_count > 0,
                std::cmp::Reverse(entry.trust),
                entry.origin == Origin::Link && entry.is_shared(),
            )
        });
        best.map(|entry| entry.address)
    }

    /// Dials the relay that last refused, if no other has answered since. Its next refusal has the channel's records.
    fn redial_busy_relay(&mut self, now: Now) {
        let (state, instant) = (&self.control_links, now.instant);
        if let Some(address) = self.find_last_busy_relay(instant, REDIAL_PERIOD)
            && instant >= state.next_dial_at
            && self.is_isolated(instant)
            && (state.candidates.iter()).any(|entry| {
                entry.address == address
                    && entry.is_due(instant, REDIAL_PERIOD)
                    && self.is_available(instant, &entry.contact)
            })
        {
            self.dial_candidate(now, address);
        }
    }

    /// Dials the bootstrap relay or earlier source that has waited longest. In a partition, every third dial
    /// goes to any other candidate.
    fn redial_failed(&mut self, now: Now, target: usize) {
        let (state, instant) = (&self.control_links, now.instant);
        if instant < state.next_redial_at || self.is_overloaded() && instant < state.next_dial_at {
            return;
        }
        let missing_count =
            target.saturating_sub(self.count_working(instant, Trust::Bootstrap, true));
        let source_count = match state.starved_at {
            Some(_) => MAX_SOURCE_COUNT,
            None => KEPT_SOURCE_COUNT + missing_count,
        };
        let sources = state.iter_sources().take(source_count);
        let sources: Vec<_> = sources.chain(state.renewal.iter_absent()).collect();
        let is_preferred = |entry: &Candidate| {
            entry.trust == Trust::Bootstrap && missing_count > 0 || sources.contains(&entry.address)
        };
        let is_lost = state.is_cut_off || self.is_isolated(instant);
        if missing_count == 0 && sources.is_empty() {
            return;
        }
        let is_others_turn = state.redial_count % 3 == 2;
        let due = state.candidates.iter().filter(|entry| {
            (is_preferred(entry) || is_lost && self.is_needed(instant, entry, target))
                && (entry.is_due(instant, REDIAL_PERIOD) || self.is_isolated(instant))
                && self.count_links(|link| {
                    link.address == entry.address && !self.is_overdue(instant, link)
                }) == 0
                && self.is_available(instant, &entry.contact)
        });
        let chosen =
            due.min_by_key(|entry| (is_preferred(entry) == is_others_turn, entry.dialled_at));
        if let Some(address) = chosen.map(|entry| entry.address) {
            self.control_links.redial_count += 1;
            self.control_links.next_redial_at =
                instant + REDIAL_INTERVAL.mul_f64(0.6 + 0.8 * self.rng.f64());
            self.dial_candidate(now, address);
        }
    }

    /// Dials the candidate at `address`, or removes it if its roster entry is invalid.
    fn dial_candidate(&mut self, now: Now, address: AddressKey) {
        let delay = match self.is_overloaded() {
            true => self.draw_overload_delay(now.instant),
            false => PROBE_INTERVAL.mul_f64(0.6 + 0.8 * self.rng.f64()),
        };
        let state = &mut *self.control_links;
        let Some(entry) = state.candidates.find_mut(address) else {
            return;
        };
        if (entry.unverified.take()).is_some_and(|relay| !is_certified(now, &relay, &self.config)) {
            return state.candidates.retain(|entry| entry.address != address);
        }
        let is_probe =
            state.is_cut_off && entry.dial_count == 0 && state.probe_count < MAX_PROBE_COUNT;
        state.probe_count += usize::from(is_probe);
        (entry.dial_count, entry.dialled_at) = (entry.dial_count.saturating_add(1), now.instant);
        state.next_dial_at = now.instant + delay;
        let (contact, trust) = (entry.contact.clone(), entry.trust);
        let has_served = state.sources.contains(&address);
        let replaces_banned = state.banned_count > 0;
        state.banned_count -= u8::from(replaces_banned);
        let dialled_count = state
            .candidates
            .iter()
            .filter(|entry| entry.dial_count > 0)
            .count();
        if !is_probe && dialled_count > usize::from(self.config.control_relay_count) {
            self.charge_join_dial(now.instant);
        }
        let link = match is_probe {
            true => self.open_probe(now.instant, contact),
            false => self.open_link(now.instant, contact, None),
        };
        (link.trust, link.has_served, link.replaces_banned) = (trust, has_served, replaces_banned);
    }

    /// Returns the time between dials in an overload. Refusals take the CPU time that handshakes need, and a
    /// viewer with fewer links goes first.
    fn draw_overload_delay(&mut self, now: Instant) -> Duration {
        let working_count = self.count_working(now, Trust::Independent, false) as u32;
        (Duration::from_millis(500) * (3 + working_count)).mul_f64(1.0 + self.rng.f64())
    }

    /// Delays the next dial after a refusal.
    pub fn handle_refusal(&mut self, now: Instant) {
        if self.count_busy_relays() == OVERLOAD_REFUSAL_COUNT {
            self.control_links.next_dial_at = now + self.draw_overload_delay(now);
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
        let blocked = self.filter_links(|link| link.subscription.is_blocked());
        if blocked_count > target
            && let Some((index, _)) = blocked.min_by_key(|(_, link)| link.trust)
        {
            self.close_link(now, index, BLOCKED_BACKOFF);
        }
        TRIAL_LINK_COUNT
    }

    fn ping_quiet_links(&mut self, now: Instant, is_awaiting_record: bool) {
        let is_quiet = |link: &Link, period| link.is_idle() && now - link.active_at() >= period;
        let (is_overloaded, state) = (self.is_overloaded(), &mut *self.control_links);
        let has_missed = (state.pinged_link.take_if(|pinged| {
            (self.links.iter()).any(|link| link.connection == *pinged && link.is_unresponsive(now))
        }))
        .is_some();
        let period = match state.starved_at {
            _ if is_awaiting_record || has_missed && !is_overloaded => URGENT_PING_PERIOD,
            Some(_) if !is_overloaded => STARVED_PING_PERIOD,
            _ => Duration::MAX,
        };
        while let Some(index) = self.links.iter().position(|link| is_quiet(link, period)) {
            self.ping_link(now, index);
        }
        if now >= self.control_links.next_ping_at {
            self.ping_quietest_link(now, PING_INTERVAL - CHECKPOINT_JITTER);
        }
    }

    /// Sends the periodic ping with a round of checkpoints, which has the same period. Its relay then reads both at once.
    pub fn ping_with_checkpoints(&mut self, now: Instant) {
        if now + PING_INTERVAL / 2 >= self.control_links.next_ping_at {
            self.ping_quietest_link(now, PING_INTERVAL + CHECKPOINT_JITTER);
        }
    }

    fn ping_quietest_link(&mut self, now: Instant, next_delay: Duration) {
        let quiet =
            self.filter_links(|link| link.is_idle() && now - link.active_at() >= PING_INTERVAL);
        if let Some((index, link)) = quiet.min_by_key(|(_, link)| link.active_at()) {
            self.control_links.pinged_link = Some(link.connection);
            self.control_links.next_ping_at = now + next_delay;
            self.ping_link(now, index);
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

    /// Asks the most trusted links in turn for a random sample: for substitutes if no candidate is left, or
    /// for a partition while the bootstrap relays work.
    fn request_relays(&mut self, now: Instant, target: usize) {
        let state = &self.control_links;
        let has_moved = state.introduction().is_none_or(Introduction::has_moved);
        if now < state.next_discovery_at || self.config.is_pinned || self.is_overloaded() {
            return;
        }
        let is_untried = |entry: &Candidate| {
            entry.dial_count == 0 && !entry.is_shared() && self.is_dialable(now, &entry.contact)
        };
        let trust = if self.count_working(now, Trust::Substitute, true) < target && has_moved {
            Some(Trust::Substitute).filter(|_| !state.candidates.iter().any(is_untried))
        } else {
            let has_majority = self.count_working(now, Trust::Bootstrap, false) * 2 > target;
            (state.missing_reserve_count > 0
                && has_moved
                && has_majority
                && state.starved_at.is_none())
            .then_some(Trust::Independent)
        };
        let is_askable = |link: &Link| link.is_control() && link.is_responsive(now);
        let best_trust = self
            .filter_links(is_askable)
            .map(|(_, link)| link.trust)
            .max();
        let askable = self.filter_links(|link| is_askable(link) && Some(link.trust) == best_trust);
        let Some(trust) = trust else { return };
        let askable: Vec<_> = askable.map(|(_, link)| link.connection).collect();
        let state = &mut *self.control_links;
        let Some(&connection) = askable.get(state.discovery_count % askable.len().max(1)) else {
            return;
        };
        state.discovery_count += 1;
        state.missing_reserve_count -= u8::from(trust == Trust::Independent);
        let is_repeat =
            (state.discovery.replace((connection, trust))).is_some_and(|it| it.0 == connection);
        state.next_discovery_at = now
            + DISCOVERY_INTERVAL * (1 << state.discovery_doublings)
            + REPLY_TIMEOUT / 2 * u32::from(is_repeat);
        let query = match self.config.transport {
            Transport::Tls => RelayQuery::Random,
            transport => RelayQuery::RandomReachable(transport),
        };
        let count = LOOKUP_LENGTH as u16;
        (self.outbox).send_control(connection, SessionMessage::GetRelays { query, count });
    }

    /// Sends the lookup to the link at `index`, if it is an introducer.
    pub fn request_introduction(&mut self, index: usize) {
        let (link, state) = (&self.links[index], &self.control_links);
        if let Some(introduction) = &state.introduction
            && let Some(entry) = state
                .candidates
                .find(link.address)
                .filter(|_| link.is_control())
        {
            for request in introduction.create_requests(entry) {
                self.outbox.send_control(link.connection, request);
            }
        }
    }

    /// Moves to the sample, and asks the introducers that are still needed. The earlier links close as the
    /// new ones start to work.
    fn advance_introduction(&mut self, now: Now, introduction: &mut Introduction) {
        let (instant, had_moved) = (now.instant, introduction.has_moved());
        if self.count_busy_relays() > 0 {
            introduction.record_refusal();
        }
        if let Some(contacts) = introduction.poll_move(instant, &self.control_links.candidates) {
            let state = &mut *self.control_links;
            state.candidates.replace_bootstrap(&contacts);
            state.unsaved_sample = Some(introduction.to_sample());
            for link in self.links.iter_mut().filter(|link| link.is_control()) {
                link.trust = state.candidates.get_trust(link.address);
            }
            let old = std::mem::replace(&mut self.config.bootstrap, contacts);
            let is_kept = |old: &&Contact| {
                (self.config.bootstrap.iter()).any(|new| new.address == old.address)
            };
            let was_false = had_moved && old.iter().filter(is_kept).count() * 2 < old.len();
            if was_false
                || !had_moved && self.count_links(|link| link.trust == Trust::Bootstrap) < 2
            {
                self.rejoin(instant, was_false);
            }
        }
        let state = &self.control_links;
        // Once the sample is confirmed, the silence of all its relays shows an outage, and not colluders.
        let starved_at = (state.starved_at)
            .filter(|_| !self.is_isolated(instant) || !introduction.has_enough_answers());
        let is_available = |contact: &Contact| self.is_dialable(instant, contact);
        let entry =
            introduction.select_introducer(instant, starved_at, &state.candidates, is_available);
        let is_subscribed = |link: &Link| link.is_control() && link.subscription.has_answered();
        if let Some(address) = entry.map(|entry| entry.address)
            && introduction.may_ask_further(self.count_links(is_subscribed))
            && (!self.is_overloaded() || instant >= state.next_dial_at)
        {
            introduction.record_dial(instant, &mut self.rng);
            self.dial_candidate(now, address);
            (self.control_links.candidates).draw_seeded(Trust::Independent, &mut self.rng);
        }
    }

    /// Restores the retry budget for a new sample, whose relays are not those that were busy. If the earlier one
    /// `was_false`, the links that it led to and that have delivered nothing are closed, since they would fill
    /// the pool and hold up the search.
    fn rejoin(&mut self, now: Instant, was_false: bool) {
        self.begin_session(now);
        self.forget_refusals();
        let state = &mut *self.control_links;
        state.has_rejoined |= was_false;
        state.is_cut_off = false;
        let is_useless =
            |link: &Link| was_false && !link.has_served && link.trust == Trust::Substitute;
        while let Some(index) = self.links.iter().position(is_useless) {
            self.close_link(now, index, REJECTION_BACKOFF);
        }
        if was_false {
            self.remove_substitutes();
        }
    }

    fn remove_substitutes(&mut self) {
        let ControlLinks {
            candidates,
            sources,
            ..
        } = &mut *self.control_links;
        candidates.retain(|entry| {
            entry.trust != Trust::Substitute
                || sources.contains(&entry.address)
                || self.links.iter().any(|link| link.address == entry.address)
        });
    }

    /// Once most bootstrap relays answer, leaves the shared introducers that supply no media. A starved viewer
    /// does so too, since their overload may be what starves it.
    fn close_introducers(&mut self, now: Instant) {
        let target = self.control_link_target();
        let working_count = self.count_links(|link| {
            link.trust == Trust::Bootstrap
                && link.subscription.has_answered()
                && link.is_responsive(now)
        });
        let find_needless = |pool: &Self| {
            pool.links.iter().position(|link| {
                let entry = || pool.control_links.candidates.find(link.address);
                working_count * 2 > target
                    && link.is_control()
                    && !link.is_known()
                    && link.subscription.has_answered()
                    && !link.is_carrying()
                    && entry().is_some_and(|entry| entry.has_introduced && entry.is_shared())
            })
        };
        while let Some(index) = find_needless(self) {
            self.close_link(now, index, REJECTION_BACKOFF);
        }
    }

    /// Handles the answer to `query` from the link at `index`.
    pub fn handle_relays(
        &mut self,
        now: Now,
        index: usize,
        query: RelayQuery,
        mut relays: Vec<Advertisement>,
    ) -> Result<(), Rejection> {
        let is_sample = matches!(query, RelayQuery::Sample { .. });
        if is_sample && self.add_renewal_answer(now, index, &relays) {
            return Ok(());
        }
        let (link, state) = (&self.links[index], &mut *self.control_links);
        if is_sample {
            if let Some(introduction) = &mut state.introduction {
                let sender = (&mut state.candidates, link.address);
                let authorities = &self.config.authorities;
                introduction.add_answer(
                    now,
                    sender,
                    (query, &relays),
                    authorities,
                    &mut self.rng,
                )?;
                // A session may end before the move.
                if introduction.has_enough_answers() {
                    state.unsaved_sample = Some(introduction.to_sample());
                }
            }
        } else if let Some((_, trust)) = state.discovery.take_if(|it| it.0 == link.connection) {
            relays.truncate(LOOKUP_LENGTH);
            let is_new = |relay: &Advertisement| {
                Contact::from_advertisement(relay, self.config.transport).is_some_and(|contact| {
                    state
                        .candidates
                        .find(AddressKey::new(&contact.address))
                        .is_none()
                })
            };
            state.discovery_doublings = match relays.iter().any(is_new) {
                true => 0,
                false => (state.discovery_doublings + 1).min(MAX_DISCOVERY_DOUBLINGS),
            };
            self.remove_substitutes();
            self.control_links.candidates.insert_sample(relays, trust);
        }
        Ok(())
    }

    /// Closes the least trusted control link above the target.
    pub fn drop_surplus_control_link(&mut self, now: Instant) {
        let is_working =
            |link: &Link| link.is_control() && link.subscription.has_answered() && link.is_idle();
        let target = self.control_link_target();
        if self.count_links(is_working) <= target {
            return;
        }
        let surplus = self.filter_links(|link| {
            is_working(link)
                && !link.is_media()
                && !self.control_links.renewal.is_awaited(link)
                && self.count_links(|other| is_working(other) && other.trust >= link.trust) > target
                && !self.control_links.is_kept_source(link.address)
        });
        if let Some((index, _)) = surplus.min_by_key(|(_, link)| (link.trust, link.has_served)) {
            self.close_link(now, index, Duration::ZERO);
        }
    }
}
