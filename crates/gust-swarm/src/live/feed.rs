//! The state of a channel that this relay carries, and its timers.

use std::time::Duration;

use gust_log::{ChannelId, ChannelVerifier, Position, RelayId, VerifiedHeader};
use gust_wire::{ConnectionId, Instant};
use rustc_hash::FxHashMap;

use super::backlog::WaitingRequest;
use super::balance::Advice;
use super::congestion::Backoff;
use super::freshness::Challenges;
use super::health::Health;
use super::ingest::Publisher;
use super::load::get_rate;
use super::placement::Placement;
use super::source::Source;
use super::subscribers::{Group, Subscribers};
use super::topology::Search;
use super::upstream::Upstream;
use super::window::Window;
use crate::relay::Context;

/// A feed outlives its last subscriber by this long, to bridge a viewer's change of mode or relay.
const LINGER_DURATION: Duration = Duration::from_secs(2);
/// Payloads are fetched for this long after the last request for them.
const PAYLOAD_LINGER_DURATION: Duration = Duration::from_millis(900);
/// Period of eviction, rate measurement and the review of upstreams.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// Time for a publisher to start and for its rate to be measured.
const START_DURATION: Duration = Duration::from_secs(3);
/// The recent rate covers the usual keyframe interval.
const RECENT_SPAN_MS: u64 = 2000;
/// A channel counts with at least this share of its recent rate, so that a rise takes effect at
/// once and ordinary variation does not.
const RECENT_RATE_PERCENT: u64 = 75;

#[derive(Debug)]
pub(super) struct Feed {
    pub verifier: ChannelVerifier,
    pub window: Window,
    pub upstreams: Vec<Upstream>,
    pub publishers: Vec<Publisher>,
    pub waiting_requests: Vec<WaitingRequest>,
    /// The standby viewers whose requests have lately been admitted, and when first.
    pub requesters: FxHashMap<ConnectionId, Instant>,
    pub source: Source,
    pub backoff: Backoff,
    pub health: Health,
    pub search: Search,
    pub challenges: Challenges,
    /// The revocation floor that the state above reflects.
    pub floor: u64,
    /// Sequence of the newest forwarded raid notice.
    pub raid_sequence: Option<u64>,
    /// Viewers that a raid notice announced, and when they should have arrived.
    pub expected_viewers: Option<(usize, Instant)>,
    /// Since when payloads are fetched. Without it, the feed only passes headers on.
    pub fetching_since: Option<Instant>,
    /// The highest position announced to the subscribers of headers.
    pub announced: Option<Position>,
    /// The measured media rate.
    pub bytes_per_second: Option<u64>,
    pub advice: Advice,
    pub created_at: Instant,
    /// The feed is so new that its load cannot be measured, and is assumed.
    pub is_starting: bool,
    /// When the timers next run.
    pub wake_at: Instant,
    reviewed_at: Instant,
    needed_at: Instant,
    payloads_needed_at: Instant,
}

/// A carried channel with everything that its logic reads and writes.
pub(super) struct Carrier<'a> {
    pub channel: ChannelId,
    pub now: Instant,
    pub feed: &'a mut Feed,
    pub subscribers: &'a mut Subscribers,
    pub placement: &'a mut Placement,
    pub context: &'a mut Context,
}

impl Feed {
    pub fn new(now: Instant, channel: ChannelId, floor: u64) -> Self {
        Self {
            verifier: ChannelVerifier::new(channel),
            window: Window::default(),
            upstreams: Vec::new(),
            publishers: Vec::new(),
            waiting_requests: Vec::new(),
            requesters: FxHashMap::default(),
            source: Source::default(),
            backoff: Backoff::default(),
            health: Health::default(),
            search: Search::default(),
            challenges: Challenges::default(),
            floor,
            raid_sequence: None,
            expected_viewers: None,
            bytes_per_second: None,
            wake_at: now + REVIEW_INTERVAL,
            advice: Advice::new(now),
            created_at: now,
            is_starting: true,
            reviewed_at: now,
            needed_at: now,
            payloads_needed_at: now,
            fetching_since: None,
            announced: None,
        }
    }

    /// Returns whether parts arrive, or would if the channel were live.
    pub fn is_attached(&self) -> bool {
        !self.upstreams.is_empty() || self.has_publisher()
    }

    /// Returns whether a publisher has delivered a current header.
    pub fn has_publisher(&self) -> bool {
        self.publishers.iter().any(Publisher::has_standing)
    }

    /// Returns whether `relay` has accepted a subscription and lags while another upstream is prompt.
    pub fn is_failing_upstream(&self, now: Instant, relay: RelayId) -> bool {
        self.upstreams.iter().any(|upstream| {
            upstream.relay.id() == relay
                && upstream.answered_at.is_some()
                && !upstream.is_prompt(now)
        }) && self
            .upstreams
            .iter()
            .any(|upstream| upstream.is_prompt(now))
    }

    pub fn get_upstream(&self, connection: ConnectionId) -> Option<&Upstream> {
        self.upstreams
            .iter()
            .find(|upstream| upstream.connection == connection)
    }

    pub fn find_upstream(&mut self, connection: ConnectionId) -> Option<&mut Upstream> {
        self.upstreams
            .iter_mut()
            .find(|upstream| upstream.connection == connection)
    }

    pub fn find_publisher(&mut self, connection: ConnectionId) -> Option<&mut Publisher> {
        self.publishers
            .iter_mut()
            .find(|publisher| publisher.connection == connection)
    }

    pub fn head_position(&self) -> Option<Position> {
        self.window.head().map(|head| head.position)
    }

    /// Returns the highest header whose part the relay holds or can fetch.
    pub fn offered_head(&self) -> Option<&VerifiedHeader> {
        let announced = self
            .announced
            .and_then(|position| self.window.get(position));
        announced.map(|slot| &slot.header).or(self.window.latest())
    }

    /// Makes the timers run at `deadline` or earlier.
    pub fn wake_by(&mut self, deadline: Instant) {
        self.wake_at = self.wake_at.min(deadline);
    }
}

impl Carrier<'_> {
    /// Returns whether the relay should fetch the channel.
    pub fn is_needed(&self) -> bool {
        self.subscribers.has_demand()
            || self.feed.has_publisher()
            || self.feed.expected_viewers.is_some()
            || self.placement.is_home() && !self.feed.publishers.is_empty()
    }

    /// Starts or prolongs the fetching of payloads. Those before `start` are left out.
    pub fn fetch_payloads(&mut self, start: Option<Position>) {
        self.feed.payloads_needed_at = self.now;
        if self.feed.fetching_since.is_none() {
            self.feed.fetching_since = Some(self.now);
            self.feed.window.skip_held_headers();
        }
        if let Some(start) = start {
            self.feed.window.request_start(start);
        }
        self.appoint_source();
        self.repair_window();
    }

    /// Most standbys never become a source, so headers alone are fetched for them.
    fn review_fetching(&mut self) {
        self.remove_finished_requests();
        let push_count = self.subscribers.group_size(Group::PushViewers)
            + self.subscribers.group_size(Group::PushRelays);
        if push_count > 0 || self.is_root() || self.feed.expected_viewers.is_some() {
            self.fetch_payloads(None);
        } else if self.now - self.feed.payloads_needed_at >= PAYLOAD_LINGER_DURATION
            && self.feed.waiting_requests.is_empty()
        {
            self.feed.fetching_since = None;
            self.demote_source();
        }
    }

    /// Runs the timers, and returns whether the feed is still in use.
    pub fn handle_timeout(&mut self) -> bool {
        let now = self.now;
        let is_review_due = now - self.feed.reviewed_at >= REVIEW_INTERVAL;
        if is_review_due {
            self.review_feed();
        }
        self.feed.wake_at = self.feed.reviewed_at + REVIEW_INTERVAL;
        if self.is_needed() {
            self.feed.needed_at = now;
        } else if now - self.feed.needed_at >= LINGER_DURATION {
            self.leave_swarm();
            return !self.feed.publishers.is_empty();
        }
        self.repair_window();
        if is_review_due {
            self.review_fetching();
            self.attach_upstreams();
            self.replace_slow_source();
        }
        self.adjust_upstreams();
        self.flush_challenges();
        true
    }

    /// Empties the window, whose head would be stale by the time that another subscriber arrives.
    fn leave_swarm(&mut self) {
        if self.feed.is_attached() {
            self.feed.window = Window::default();
            (self.feed.fetching_since, self.feed.announced) = (None, None);
        }
        self.detach_upstreams();
    }

    fn review_feed(&mut self) {
        let (now, feed) = (self.now, &mut *self.feed);
        for upstream in &mut feed.upstreams {
            upstream.decay_penalty(now - feed.reviewed_at);
            if upstream.is_prompt(now) {
                let factor = self.context.links.weigh_proximity(&upstream.relay);
                self.context
                    .peer_loads
                    .record_service(now, &upstream.relay, factor);
            }
        }
        feed.reviewed_at = now;
        feed.is_starting &= now - feed.created_at < START_DURATION;
        feed.expected_viewers
            .take_if(|(_, deadline)| now >= *deadline);
        let recent_rate = feed
            .window
            .measure_rate(RECENT_SPAN_MS)
            .map(|rate| rate * RECENT_RATE_PERCENT / 100);
        feed.bytes_per_second = feed
            .window
            .measure_rate(u64::MAX)
            .max(recent_rate)
            .or(feed.bytes_per_second);
        self.evict_slots();
    }

    pub fn evict_slots(&mut self) {
        let byte_limit = self
            .context
            .load
            .window_byte_limit(get_rate(Some(self.feed)));
        self.feed.window.evict_slots(self.now, byte_limit);
    }

    /// Applies the current revocation floor.
    pub fn update_floor(&mut self) {
        let (floor, feed) = (
            self.context.control.records().floor(self.channel),
            &mut *self.feed,
        );
        if floor == feed.floor {
            return;
        }
        feed.floor = floor;
        feed.window.remove_revoked(floor);
        feed.health.reset(self.now);
        feed.raid_sequence = None;
        feed.announced = feed.window.latest().map(|latest| latest.position);
        let head = feed.head_position();
        for upstream in &mut feed.upstreams {
            (upstream.head, upstream.oldest) = (upstream.head.min(head), Position::default());
        }
        for publisher in &mut feed.publishers {
            publisher.remove_revoked(floor);
        }
    }
}
