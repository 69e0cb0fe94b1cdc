//! The subscribers of one channel, and the audience that their number implies.

use std::sync::Arc;
use std::time::Duration;

use gust_log::{Position, RelayId};
use gust_wire::{ConnectionId, Instant, Priority, SubscriptionMode};
use rustc_hash::FxHashMap;

/// Arrivals are counted over this period.
const SURGE_PERIOD: Duration = Duration::from_secs(2);
/// Arrivals in one period that are no sign of a surge, beside a sixteenth of the subscribers.
const ORDINARY_ARRIVAL_COUNT: usize = 2;
/// Each arrival in a surge stands for this many viewers. A raid lasts about five periods, and joins
/// are fastest if it spreads over three times the usual width.
const SURGE_FACTOR: usize = 15;
/// An audience has shrunk once it is this many times smaller than its peak.
const SHRINK_FACTOR: u32 = 3;

type Recipients = Arc<[ConnectionId]>;

/// The sender of a message on an accepted connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peer {
    pub connection: ConnectionId,
    /// Present if the peer is an authenticated member of the roster.
    pub relay: Option<RelayId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Viewer,
    /// A relay for which this one fetches the channel.
    Child,
    /// A relay that takes only what this one carries for other reasons.
    Passive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Subscriber {
    pub role: Role,
    pub mode: SubscriptionMode,
    /// The viewer chose this relay at random. One that was referred says nothing about the audience.
    pub is_sampled: bool,
    pub is_browser: bool,
    /// The lowest position that the subscription covers, or the default.
    pub start: Position,
}

/// The recipients of one broadcast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Group {
    PushRelays,
    StandbyRelays,
    /// Relays that ask for headers only if the channel enters the swarm here.
    PassiveRelays,
    StandbyViewers,
    PushViewers,
}

#[derive(Debug, Default)]
pub(super) struct Subscribers {
    entries: FxHashMap<ConnectionId, Subscriber>,
    /// Rebuilt on first use after a change, so that a burst of joins costs one scan per part.
    cached_groups: Option<Box<[Option<Recipients>; 5]>>,
    group_sizes: [u32; 5],
    viewer_count: u32,
    peak_viewer_count: u32,
    demand_count: u32,
    /// Viewer arrivals in the previous and the current surge period.
    arrival_counts: [u32; 2],
    period_started_at: Instant,
}

impl Peer {
    pub fn media_priority(self) -> Priority {
        if self.relay.is_some() {
            Priority::Relay
        } else {
            Priority::Viewer
        }
    }
}

impl Subscriber {
    fn group(self) -> Option<Group> {
        match (self.mode, self.role) {
            (SubscriptionMode::Control, _) => None,
            (SubscriptionMode::Headers, Role::Viewer) => Some(Group::StandbyViewers),
            (SubscriptionMode::Headers, Role::Child) => Some(Group::StandbyRelays),
            (SubscriptionMode::Headers, Role::Passive) => Some(Group::PassiveRelays),
            (SubscriptionMode::Push, Role::Viewer) => Some(Group::PushViewers),
            (SubscriptionMode::Push, _) => Some(Group::PushRelays),
        }
    }

    /// Returns whether a part at `position` that arrives out of order is sent without a request.
    pub fn is_pushed(self, position: Position) -> bool {
        self.mode == SubscriptionMode::Push && (self.role != Role::Viewer || position >= self.start)
    }

    pub fn receives_media(self) -> bool {
        self.mode != SubscriptionMode::Control
    }
}

impl Subscribers {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get(&self, connection: ConnectionId) -> Option<Subscriber> {
        self.entries.get(&connection).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, Subscriber)> {
        self.entries
            .iter()
            .map(|(&connection, &subscriber)| (connection, subscriber))
    }

    /// Returns whether any subscriber needs this relay to fetch the channel.
    pub fn has_demand(&self) -> bool {
        self.demand_count > 0
    }

    pub fn group_size(&self, group: Group) -> usize {
        self.group_sizes[group as usize] as usize
    }

    /// Returns the sampled viewers in any mode, plus those that a surge will add.
    pub fn project_viewer_count(&mut self, now: Instant) -> usize {
        self.advance_period(now);
        self.viewer_count as usize + self.count_surge_arrivals() * SURGE_FACTOR
    }

    /// Returns whether arrivals exceeded the usual rate when they were last counted.
    pub fn is_surging(&self) -> bool {
        self.count_surge_arrivals() > 0
    }

    /// Returns whether the sample has fallen too far from its peak for chance.
    pub fn has_shrunk(&self) -> bool {
        (self.viewer_count + 2) * SHRINK_FACTOR <= self.peak_viewer_count
    }

    /// Creates or replaces a subscription.
    pub fn insert(&mut self, now: Instant, connection: ConnectionId, subscriber: Subscriber) {
        match self.entries.insert(connection, subscriber) {
            Some(previous) if previous == subscriber => return,
            Some(previous) => self.update_counts(previous, -1),
            None if subscriber.is_sampled => {
                self.advance_period(now);
                self.arrival_counts[1] += 1;
            }
            None => {}
        }
        self.update_counts(subscriber, 1);
        self.peak_viewer_count = self.peak_viewer_count.max(self.viewer_count);
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        if let Some(previous) = self.entries.remove(&connection) {
            self.update_counts(previous, -1);
            // Otherwise one client could fake a surge by subscribing repeatedly.
            self.arrival_counts = self
                .arrival_counts
                .map(|count| count.min(self.viewer_count));
            if self.entries.len() * 8 < self.entries.capacity() {
                self.entries.shrink_to_fit();
            }
        }
    }

    /// Returns the connections of `group`, unless it is empty.
    pub fn get_group(&mut self, group: Group) -> Option<Recipients> {
        if self.group_size(group) == 0 {
            return None;
        }
        let cached = &mut self.cached_groups.get_or_insert_default()[group as usize];
        let members = self
            .entries
            .iter()
            .filter(|(_, subscriber)| subscriber.group() == Some(group));
        Some(
            cached
                .get_or_insert_with(|| members.map(|(&connection, _)| connection).collect())
                .clone(),
        )
    }

    /// Returns the viewers whose push covers `position`, unless there is none.
    pub fn find_viewers_of(&self, position: Position) -> Option<Recipients> {
        let members = self.iter().filter(|(_, subscriber)| {
            subscriber.group() == Some(Group::PushViewers) && subscriber.is_pushed(position)
        });
        let connections: Recipients = members.map(|(connection, _)| connection).collect();
        (!connections.is_empty()).then_some(connections)
    }

    fn count_surge_arrivals(&self) -> usize {
        let arrival_count = self.arrival_counts[0].max(self.arrival_counts[1]) as usize;
        arrival_count.saturating_sub(ORDINARY_ARRIVAL_COUNT + self.viewer_count as usize / 16)
    }

    fn update_counts(&mut self, subscriber: Subscriber, change: i32) {
        let apply = |count: &mut u32| *count = count.saturating_add_signed(change);
        if subscriber.is_sampled {
            apply(&mut self.viewer_count);
        }
        let Some(group) = subscriber.group() else {
            return;
        };
        apply(&mut self.group_sizes[group as usize]);
        if subscriber.role != Role::Passive {
            apply(&mut self.demand_count);
        }
        if let Some(cached_groups) = &mut self.cached_groups {
            cached_groups[group as usize] = None;
        }
    }

    fn advance_period(&mut self, now: Instant) {
        let elapsed = now - self.period_started_at;
        if elapsed >= SURGE_PERIOD {
            let previous_count = if elapsed < SURGE_PERIOD * 2 {
                self.arrival_counts[1]
            } else {
                0
            };
            self.arrival_counts = [previous_count, 0];
            self.period_started_at = now;
        }
    }
}
