//! Sends a feed's parts and headers to its subscribers: pushed, as a backlog, or on request.

use std::ops::RangeInclusive;

use gust_log::{Position, RenditionSet, SignedHeader};
use gust_wire::{
    CADENCE_INTERVAL, Cadence, ConnectionId, Instant, LiveMessage, PartRange, Priority,
    StandbyCadence, Start, SubscriptionMode, is_segment_boundary,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::coalescer::Coalescer;
use super::request_budget::RequestBudget;
use super::window::{REQUEST_LIFETIME, Window};
use crate::WorkClass;
use crate::live::scope::Scope;
use crate::live::subscribers::{Group, Peer};

/// Waiting requests of one channel. Beyond it a requester asks again.
const MAX_WAITING_COUNT: usize = 8192;
/// The load, bursts included, up to which parts before the newest keyframe are sent.
const MAX_BURST_PERCENT: u8 = 125;
/// Above this CPU load, standby viewers get one header a segment. A header costs nearly as much
/// CPU as a small part. See `journal/cpu-overload.md`.
const MAX_ANNOUNCING_CPU_PERCENT: u64 = 50;

#[derive(Debug, Default)]
pub(super) struct Fanout {
    /// The highest position announced to the subscribers of headers.
    announced: Option<Position>,
    /// The newest keyframe at the first push, where the subscriptions start that preceded it.
    first_keyframe: Option<Position>,
    /// The highest position at which a push has started, if that can exist yet.
    latest_start: Position,
    cadence: Cadence,
    viewer_cadence: StandbyCadence,
    /// When it arrived, if the cadence left it out.
    omitted_at: Option<Instant>,
    /// Whether the publisher sent its part here.
    is_first: bool,
    /// The end marker that was announced without its part.
    late_end: Option<Position>,
    waiting_requests: Vec<WaitingRequest>,
    /// The subscribers whose requests have lately been admitted, and when first.
    requesters: FxHashMap<ConnectionId, Instant>,
    pub budget: RequestBudget,
    pub coalescer: Coalescer,
}

/// A request for parts that the relay did not hold yet.
#[derive(Debug)]
struct WaitingRequest {
    peer: Peer,
    positions: RangeInclusive<Position>,
    expires_at: Instant,
}

impl Fanout {
    pub fn announced(&self) -> Option<Position> {
        self.announced
    }

    pub fn reset_announced(&mut self, position: Option<Position>) {
        self.announced = position;
    }

    pub fn has_waiting_requests(&self) -> bool {
        !self.waiting_requests.is_empty()
    }

    pub fn is_requester(&self, connection: ConnectionId) -> bool {
        self.requesters.contains_key(&connection)
    }

    /// Returns whether some push may have started after `position`.
    fn is_backlog(&self, window: &Window, position: Position) -> bool {
        window.is_behind_latest(position) || position < self.latest_start
    }

    /// Pushes the part at `position`, which replaces one with the `previous` renditions if that is
    /// given. Child relays come first, since each stands for many viewers.
    pub fn push_part(
        &mut self,
        scope: &mut Scope,
        window: &mut Window,
        position: Position,
        previous: Option<RenditionSet>,
    ) {
        self.first_keyframe = self.first_keyframe.or(window.keyframe());
        let (first_keyframe, is_backlog) = (self.first_keyframe, self.is_backlog(window, position));
        for (group, priority) in [
            (Group::PushRelays, Priority::Relay),
            (Group::PushViewers, Priority::Viewer),
        ] {
            for renditions in scope.subscribers.list_selections(group) {
                let part = match (group, previous) {
                    // A child takes what there is, and requests the rest.
                    (Group::PushRelays, None) => window
                        .select_part(position, renditions)
                        .or_else(|| Some(window.get(position)?.part()?.to_part())),
                    (Group::PushRelays, Some(_)) => None,
                    (_, Some(previous)) if previous.is_superset(renditions) => None,
                    _ => window.select_part(position, renditions),
                };
                let Some(part) = part else {
                    continue;
                };
                let connections = match group {
                    // A backlog that is fetched for one subscriber would fill the links of the whole subtree.
                    _ if is_backlog => {
                        scope
                            .subscribers
                            .filter_connections(group, renditions, |subscriber| {
                                subscriber.covers_position(position, first_keyframe)
                            })
                    }
                    Group::PushViewers => {
                        self.coalescer.push_part(scope, renditions, part);
                        continue;
                    }
                    _ => scope.subscribers.get_connections(group, renditions),
                };
                scope
                    .context
                    .outbox
                    .broadcast(connections, LiveMessage::Part(part), priority);
            }
        }
        if let Some(latest) = window
            .latest()
            .filter(|latest| previous.is_none() && latest.position == position)
        {
            self.coalescer.finish_part(scope, latest);
        }
    }

    /// Announces `header`. If `is_first` the publisher has sent its part here, and the other homes need it.
    ///
    /// A child relay may fetch no parts, and fork detection then needs its chain of headers unbroken.
    pub fn announce_header(
        &mut self,
        scope: &mut Scope,
        header: &SignedHeader,
        is_root: bool,
        is_first: bool,
    ) {
        if self.announced >= Some(header.position) {
            return;
        }
        self.announced = Some(header.position);
        let is_boundary = is_segment_boundary(header);
        let is_busy = scope.load.forecast_cpu_percent() > MAX_ANNOUNCING_CPU_PERCENT;
        let is_for_viewers = self.viewer_cadence.advance(header) && (is_boundary || !is_busy);
        let is_selected = self.cadence.advance(header);
        let is_takeover = !std::mem::replace(&mut self.is_first, is_first) && is_first;
        self.omitted_at = (!(is_selected && is_for_viewers)).then_some(scope.now);
        let groups = [
            (Group::StandbyRelays, true),
            (Group::ThinnedRelays, is_boundary),
            (Group::PassiveRelays, is_root),
            (Group::StandbyHomes, is_selected || is_takeover),
            (
                Group::ThinnedHomes,
                is_boundary || is_selected && is_first || is_takeover,
            ),
            (Group::StandbyViewers, is_for_viewers),
            (Group::ThinnedViewers, is_boundary),
        ];
        let groups = groups.into_iter().filter(|&(_, is_announced)| is_announced);
        broadcast_header(scope, groups.map(|(group, _)| group), header);
    }

    /// Announces the newest header to those that the cadence left out, if no other has followed it.
    pub fn announce_omitted_header(&mut self, scope: &mut Scope, window: &Window) {
        if (self
            .omitted_at
            .take_if(|omitted_at| scope.now - *omitted_at >= CADENCE_INTERVAL))
        .is_some()
            && let Some(slot) = self.announced.and_then(|position| window.get(position))
        {
            broadcast_header(
                scope,
                [Group::StandbyHomes, Group::StandbyViewers],
                slot.header(),
            );
        }
    }

    /// Returns whether the cadence has left the newest header out.
    pub fn has_omitted_header(&self) -> bool {
        self.omitted_at.is_some()
    }

    /// Announces `end` once to every subscriber of media, unless its part was forwarded.
    pub fn announce_late_end(&mut self, scope: &mut Scope, end: SignedHeader) {
        if self.announced < Some(end.position)
            && self.late_end.replace(end.position) != Some(end.position)
        {
            broadcast_header(scope, scope.subscribers.list_groups(), &end);
        }
    }

    /// Sends the parts with which a push subscription starts, and returns the first position.
    pub fn send_backlog(
        &mut self,
        scope: &mut Scope,
        window: &mut Window,
        peer: Peer,
        start: Start,
    ) -> Option<Position> {
        let first = match start {
            Start::Position(position) => skip_unaffordable(scope, window, peer, position),
            Start::KeyframeFrom(position) => {
                let renditions = scope.subscribers.get_selection(peer.connection);
                let mut position = skip_unaffordable(scope, window, peer, position);
                while let Some(slot) = window.get(position)
                    && !slot.header().is_keyframe_of(renditions)
                {
                    position = slot.header().next_position();
                }
                position
            }
            Start::Keyframe => prepare_entry(scope, window, peer)?,
        };
        if first.sequence <= scope.context.now.unix_ms / 1000 {
            self.latest_start = self.latest_start.max(first);
        }
        if window.is_evicted(first) {
            send_unavailable(scope, peer, first, window.oldest_position());
        }
        self.send_parts(scope, window, peer, first..=Position::new(u64::MAX, 0));
        Some(first)
    }

    /// Sends the held parts of `positions`, and keeps the request for the others. Returns the first
    /// position that is served.
    pub fn serve_request(
        &mut self,
        scope: &mut Scope,
        window: &mut Window,
        peer: Peer,
        positions: RangeInclusive<Position>,
    ) -> Position {
        let first = skip_unaffordable(scope, window, peer, *positions.start());
        let (positions, renditions) = (
            first..=*positions.end(),
            scope.subscribers.get_selection(peer.connection),
        );
        if positions.is_empty() {
            return first;
        }
        // A relay takes `Unavailable` as final, so it is not told of a part that may still come.
        if window.get(first).is_none_or(|slot| slot.part().is_none())
            && (peer.relay.is_none() || window.is_evicted(first))
        {
            send_unavailable(scope, peer, first, window.oldest_position());
        }
        if !window.has_parts(&positions, renditions)
            && self.waiting_requests.len() < MAX_WAITING_COUNT
        {
            let (positions, expires_at) = (positions.clone(), scope.now + REQUEST_LIFETIME);
            self.waiting_requests.push(WaitingRequest {
                peer,
                positions,
                expires_at,
            });
        }
        self.send_parts(scope, window, peer, positions);
        if scope.subscribers.receives_media(peer.connection) {
            self.requesters.entry(peer.connection).or_insert(scope.now);
        }
        first
    }

    /// Sends the part at `position` to those that asked for it too early. `previous` is as in
    /// [`Self::push_part`], and `was_pushed` says whether that was called.
    pub fn serve_waiting_requests(
        &mut self,
        scope: &mut Scope,
        window: &mut Window,
        position: Position,
        previous: Option<RenditionSet>,
        was_pushed: bool,
    ) {
        let mut served = FxHashSet::default();
        let requests = self
            .waiting_requests
            .iter()
            .filter(|request| request.positions.contains(&position));
        for peer in Vec::from_iter(requests.map(|request| request.peer)) {
            let Some(subscriber) = scope.subscribers.get(peer.connection) else {
                continue;
            };
            let has_copy = previous
                .is_some_and(|previous| previous.is_superset(subscriber.renditions))
                || was_pushed
                    && subscriber.mode == SubscriptionMode::Push
                    && (peer.relay.is_none() || previous.is_none())
                    && (subscriber.covers_position(position, self.first_keyframe)
                        || !self.is_backlog(window, position));
            if subscriber.receives_media() && !has_copy && served.insert(peer.connection) {
                self.send_parts(scope, window, peer, position..=position);
            }
        }
    }

    fn send_parts(
        &mut self,
        scope: &mut Scope,
        window: &mut Window,
        peer: Peer,
        positions: RangeInclusive<Position>,
    ) {
        let renditions = scope.subscribers.get_selection(peer.connection);
        for index in window.find_indices(&positions) {
            if let Some(part) = window.select_part(window.slot(index).header().position, renditions)
            {
                scope
                    .load
                    .record_burst((part.payload.len() * peer.connection.get_weight()) as u64);
                self.budget
                    .record_bytes(peer.connection, part.payload.len() as u64);
                scope.context.outbox.send(
                    peer.connection,
                    LiveMessage::Part(part),
                    peer.media_priority(),
                );
            }
        }
    }

    /// Removes the requests of `sender` within `range`, and has its queued parts removed.
    pub fn cancel_requests(&mut self, scope: &mut Scope, sender: ConnectionId, range: PartRange) {
        self.waiting_requests.retain(|request| {
            request.peer.connection != sender
                || *request.positions.start() < range.first
                || *request.positions.end() > range.last
        });
        self.coalescer.release_parts(scope, sender);
        scope.send_control(sender, LiveMessage::Cancelled(range));
    }

    /// Removes the requests that have expired or been served.
    pub fn remove_finished_requests(&mut self, scope: &Scope, window: &Window) {
        self.requesters
            .retain(|_, admitted_at| scope.now - *admitted_at < REQUEST_LIFETIME);
        self.waiting_requests.retain(|request| {
            scope.now < request.expires_at
                && !window.has_parts(
                    &request.positions,
                    scope.subscribers.get_selection(request.peer.connection),
                )
        });
    }
}

fn broadcast_header(
    scope: &mut Scope,
    groups: impl IntoIterator<Item = Group>,
    header: &SignedHeader,
) {
    for group in groups {
        for renditions in scope.subscribers.list_selections(group) {
            let connections = scope.subscribers.get_connections(group, renditions);
            let message = LiveMessage::Header(header.clone());
            (scope.context.outbox).broadcast(connections, message, Priority::Relay);
        }
    }
}

/// Returns the newest position at which `peer` can start to decode, and sends the manifest if the part
/// there may lack it. A child relay starts at a keyframe of every rendition.
fn prepare_entry(scope: &mut Scope, window: &Window, peer: Peer) -> Option<Position> {
    let (channel, renditions) = (
        scope.channel,
        scope.subscribers.get_selection(peer.connection),
    );
    match window.find_rendition_keyframe(renditions) {
        Some((position, init)) if peer.relay.is_none() => {
            scope.send_control(peer.connection, LiveMessage::Manifest { channel, init });
            Some(position)
        }
        _ => window.keyframe(),
    }
}

/// Returns `first`, or the newest keyframe if the relay has no spare capacity for what precedes it.
fn skip_unaffordable(scope: &mut Scope, window: &Window, peer: Peer, first: Position) -> Position {
    let Some(keyframe) = window.keyframe().filter(|&keyframe| first < keyframe) else {
        return first;
    };
    let part_count =
        (window.find_indices(&(first..=keyframe)).len() * peer.connection.get_weight()) as u64;
    let (is_recent, budgets) = (
        first.sequence + 1 >= keyframe.sequence,
        &mut scope.context.budgets,
    );
    if scope.load.compute_percent() <= MAX_BURST_PERCENT
        && (is_recent || budgets.try_acquire(scope.now, WorkClass::Read, part_count))
    {
        return first;
    }
    send_unavailable(scope, peer, first, Some(keyframe));
    keyframe
}

fn send_unavailable(scope: &mut Scope, peer: Peer, position: Position, oldest: Option<Position>) {
    let channel = scope.channel;
    scope.send_control(
        peer.connection,
        LiveMessage::Unavailable {
            channel,
            position,
            oldest,
        },
    );
}
