//! The subscribers of one channel, and the audience that their number implies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Position, RelayId, RenditionSet};
use gust_wire::{ConnectionId, Instant, Priority, SubscriptionMode};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// Arrivals are counted over this period.
const SURGE_PERIOD: Duration = Duration::from_secs(2);
/// Arrivals in one period that are no sign of a surge, beside a sixteenth of the subscribers.
const ORDINARY_ARRIVAL_COUNT: usize = 2;
/// Each arrival in a surge stands for this many viewers. A raid lasts about five periods, and joins
/// are fastest if it spreads over three times the usual width.
const SURGE_FACTOR: usize = 15;
/// An audience has shrunk once it is this many times smaller than its peak.
const SHRINK_FACTOR: u32 = 3;

pub(super) type Recipients = Arc<[ConnectionId]>;

/// The sender of a message on an accepted connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peer {
    pub connection: ConnectionId,
    /// Present if the peer is an authenticated member of the roster.
    pub relay: Option<RelayId>,
    /// A viewer that came through a link or a seed, beyond this relay's share of a random choice.
    pub is_surplus: bool,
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
    /// The viewer chose this relay at random, or as an introducer, which it keeps only if its sample has it.
    pub is_unreferred: bool,
    pub transport: gust_wire::Transport,
    /// It and this relay are both homes of the channel.
    pub is_home: bool,
    /// A standby that has asked for one header a segment.
    pub is_thinned: bool,
    pub is_coalescing_requested: bool,
    /// The lowest position that the subscription covers. `None` if it starts at a keyframe, and the feed knew none.
    pub start: Option<Position>,
    pub renditions: RenditionSet,
}

/// Subscribers that are sent the same kind of message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Group {
    PushRelays,
    StandbyRelays,
    ThinnedRelays,
    /// Relays that ask for headers only if the channel enters the swarm here.
    PassiveRelays,
    StandbyHomes,
    ThinnedHomes,
    StandbyViewers,
    ThinnedViewers,
    PushViewers,
}

/// The recipients of one broadcast. It is never empty.
#[derive(Debug)]
struct Audience {
    group: Group,
    renditions: RenditionSet,
    size: u32,
    /// Rebuilt on first use after a change, so that a burst of joins costs one scan per part.
    connections: Option<Recipients>,
    /// The same, as [`Subscribers::partition_viewers`] returns them.
    partition: Option<[Recipients; 2]>,
}

#[derive(Debug, Default)]
pub(super) struct Subscribers {
    entries: FxHashMap<ConnectionId, Subscriber>,
    /// The selections that have preceded their subscription.
    early_selections: FxHashMap<ConnectionId, RenditionSet>,
    audiences: Vec<Audience>,
    viewer_count: u32,
    /// The sum of [`ConnectionId::get_weight`] over the sampled viewers.
    sample_weight: u32,
    peak_viewer_count: u32,
    unreferred_count: u32,
    demand_count: u32,
    pushed_home_count: u32,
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
    pub fn group(self) -> Option<Group> {
        match (self.mode, self.role) {
            (SubscriptionMode::Control, _) => None,
            (SubscriptionMode::Headers, Role::Viewer) if self.is_thinned => {
                Some(Group::ThinnedViewers)
            }
            (SubscriptionMode::Headers, Role::Viewer) => Some(Group::StandbyViewers),
            (SubscriptionMode::Headers, _) if self.is_home && self.is_thinned => {
                Some(Group::ThinnedHomes)
            }
            (SubscriptionMode::Headers, _) if self.is_home => Some(Group::StandbyHomes),
            (SubscriptionMode::Headers, Role::Child) if self.is_thinned => {
                Some(Group::ThinnedRelays)
            }
            (SubscriptionMode::Headers, Role::Child) => Some(Group::StandbyRelays),
            (SubscriptionMode::Headers, Role::Passive) => Some(Group::PassiveRelays),
            (SubscriptionMode::Push, Role::Viewer) => Some(Group::PushViewers),
            (SubscriptionMode::Push, _) => Some(Group::PushRelays),
        }
    }

    fn is_member(self, group: Group, renditions: RenditionSet) -> bool {
        self.group() == Some(group) && self.renditions == renditions
    }

    /// Returns whether the subscription covers `position`. Homes exchange every part, since they save them.
    pub fn covers_position(self, position: Position, first_keyframe: Option<Position>) -> bool {
        self.is_home || Some(position) >= self.start.or(first_keyframe)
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
        self.entries.is_empty() && self.early_selections.is_empty()
    }

    pub fn get(&self, connection: ConnectionId) -> Option<Subscriber> {
        self.entries.get(&connection).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, Subscriber)> {
        self.entries
            .iter()
            .map(|(&connection, &subscriber)| (connection, subscriber))
    }

    pub fn receives_media(&self, connection: ConnectionId) -> bool {
        self.get(connection).is_some_and(Subscriber::receives_media)
    }

    /// Returns whether any subscriber needs this relay to fetch the channel.
    pub fn has_demand(&self) -> bool {
        self.demand_count > 0
    }

    /// Returns whether a viewer does.
    pub fn has_viewer_demand(&self) -> bool {
        [
            Group::PushViewers,
            Group::StandbyViewers,
            Group::ThinnedViewers,
        ]
        .into_iter()
        .any(|group| self.group_size(group) > 0)
    }

    pub fn has_pushed_home(&self) -> bool {
        self.pushed_home_count > 0
    }

    pub fn group_size(&self, group: Group) -> usize {
        self.sum_rates(group, |_| 1) as usize
    }

    /// Returns the sum of `get_rate` over the selections of the members of `group`.
    pub fn sum_rates(&self, group: Group, get_rate: impl Fn(RenditionSet) -> u64) -> u64 {
        self.iter_audiences(group)
            .map(|audience| u64::from(audience.size) * get_rate(audience.renditions))
            .sum()
    }

    /// Returns the groups that have members.
    pub fn list_groups(&self) -> BTreeSet<Group> {
        self.audiences
            .iter()
            .map(|audience| audience.group)
            .collect()
    }

    /// Returns the distinct selections in `group`.
    pub fn list_selections(&self, group: Group) -> SmallVec<[RenditionSet; 8]> {
        self.iter_audiences(group)
            .map(|audience| audience.renditions)
            .collect()
    }

    /// Returns the renditions that any subscriber of parts or headers has selected.
    pub fn unite_selections(&self) -> Option<RenditionSet> {
        let audiences = self.audiences.iter().filter(|audience| {
            !matches!(
                audience.group,
                Group::PassiveRelays | Group::StandbyHomes | Group::ThinnedHomes
            )
        });
        audiences
            .map(|audience| audience.renditions)
            .reduce(RenditionSet::union)
    }

    pub fn get_selection(&self, connection: ConnectionId) -> RenditionSet {
        let selection = self.get(connection).map(|subscriber| subscriber.renditions);
        selection
            .or_else(|| self.early_selections.get(&connection).copied())
            .unwrap_or_default()
    }

    pub fn set_selection(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        renditions: RenditionSet,
    ) {
        match self.get(connection) {
            Some(subscriber) => self.insert(
                now,
                connection,
                Subscriber {
                    renditions,
                    ..subscriber
                },
            ),
            None => drop(self.early_selections.insert(connection, renditions)),
        }
    }

    /// Sets [`Subscriber::is_thinned`], and returns whether that changed its group.
    pub fn set_thinned(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        is_thinned: bool,
    ) -> bool {
        let Some(previous) = self.get(connection) else {
            return false;
        };
        let subscriber = Subscriber {
            is_thinned,
            ..previous
        };
        self.insert(now, connection, subscriber);
        subscriber.group() != previous.group()
    }

    /// Returns the viewers that are [`Subscriber::is_unreferred`], in any mode.
    pub fn count_unreferred(&self) -> u32 {
        self.unreferred_count
    }

    /// Sets [`Subscriber::is_coalescing_requested`].
    pub fn set_coalescing(&mut self, now: Instant, connection: ConnectionId, is_requested: bool) {
        if let Some(mut subscriber) = self.get(connection) {
            subscriber.is_coalescing_requested = is_requested;
            self.insert(now, connection, subscriber);
        }
    }

    /// Returns the sampled viewers in any mode, plus those that a surge will add.
    pub fn project_viewer_count(&mut self, now: Instant) -> usize {
        self.advance_period(now);
        let count = self.viewer_count as usize + self.count_surge_arrivals() * SURGE_FACTOR;
        // The first viewer is no evidence of an audience, whatever its weight.
        let weighted_count = count.saturating_sub(1) * self.sample_weight as usize;
        count.min(1) + weighted_count / self.viewer_count.max(1) as usize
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
        self.early_selections.remove(&connection);
        match self.entries.insert(connection, subscriber) {
            Some(previous) if previous == subscriber => return,
            Some(previous) => self.update_counts(connection, previous, -1),
            None if subscriber.is_sampled => {
                self.advance_period(now);
                self.arrival_counts[1] += 1;
            }
            None => {}
        }
        self.update_counts(connection, subscriber, 1);
        self.peak_viewer_count = self.peak_viewer_count.max(self.viewer_count);
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        self.early_selections.remove(&connection);
        if let Some(previous) = self.entries.remove(&connection) {
            self.update_counts(connection, previous, -1);
            // Otherwise one client could fake a surge by subscribing repeatedly.
            self.arrival_counts = self
                .arrival_counts
                .map(|count| count.min(self.viewer_count));
            if self.entries.len() * 8 < self.entries.capacity() {
                self.entries.shrink_to_fit();
            }
        }
    }

    /// Returns the members of `group` that have selected `renditions`.
    pub fn get_connections(&mut self, group: Group, renditions: RenditionSet) -> Recipients {
        let Some(index) = self.find_audience(group, renditions) else {
            return Recipients::default();
        };
        let members = self
            .entries
            .iter()
            .filter(|(_, subscriber)| subscriber.is_member(group, renditions));
        let cached = &mut self.audiences[index].connections;
        cached
            .get_or_insert_with(|| members.map(|(&connection, _)| connection).collect())
            .clone()
    }

    /// Returns the push viewers of `renditions` that have not requested coalescing, and those that have.
    pub fn partition_viewers(&mut self, renditions: RenditionSet) -> [Recipients; 2] {
        let Some(index) = self.find_audience(Group::PushViewers, renditions) else {
            return Default::default();
        };
        let collect_viewers = |is_requested| {
            let members = self.entries.iter().filter(|(_, subscriber)| {
                subscriber.is_member(Group::PushViewers, renditions)
                    && subscriber.is_coalescing_requested == is_requested
            });
            members.map(|(&connection, _)| connection).collect()
        };
        let cached = &mut self.audiences[index].partition;
        cached
            .get_or_insert_with(|| [false, true].map(collect_viewers))
            .clone()
    }

    /// Returns the members of `group` that have selected `renditions` and satisfy `predicate`.
    pub fn filter_connections(
        &self,
        group: Group,
        renditions: RenditionSet,
        predicate: impl Fn(Subscriber) -> bool,
    ) -> Recipients {
        let members = self.iter().filter(|&(_, subscriber)| {
            subscriber.is_member(group, renditions) && predicate(subscriber)
        });
        members.map(|(connection, _)| connection).collect()
    }

    fn iter_audiences(&self, group: Group) -> impl Iterator<Item = &Audience> {
        self.audiences
            .iter()
            .filter(move |audience| audience.group == group)
    }

    fn find_audience(&self, group: Group, renditions: RenditionSet) -> Option<usize> {
        self.audiences
            .iter()
            .position(|audience| audience.group == group && audience.renditions == renditions)
    }

    fn count_surge_arrivals(&self) -> usize {
        let arrival_count = self.arrival_counts[0].max(self.arrival_counts[1]) as usize;
        arrival_count.saturating_sub(ORDINARY_ARRIVAL_COUNT + self.viewer_count as usize / 16)
    }

    fn update_counts(&mut self, connection: ConnectionId, subscriber: Subscriber, change: i32) {
        let apply = |count: &mut u32| *count = count.saturating_add_signed(change);
        let weight = change * connection.get_weight() as i32;
        let apply_weight = |sum: &mut u32| *sum = sum.saturating_add_signed(weight);
        if subscriber.is_sampled {
            apply(&mut self.viewer_count);
            apply_weight(&mut self.sample_weight);
        }
        if subscriber.is_unreferred {
            apply_weight(&mut self.unreferred_count);
        }
        if subscriber.is_home && subscriber.mode == SubscriptionMode::Push {
            apply(&mut self.pushed_home_count);
        }
        let (Some(group), renditions) = (subscriber.group(), subscriber.renditions) else {
            return;
        };
        if subscriber.role != Role::Passive {
            apply(&mut self.demand_count);
        }
        let index = self.find_audience(group, renditions).unwrap_or_else(|| {
            self.audiences.push(Audience {
                group,
                renditions,
                size: 0,
                connections: None,
                partition: None,
            });
            self.audiences.len() - 1
        });
        apply_weight(&mut self.audiences[index].size);
        self.audiences[index].connections = None;
        self.audiences[index].partition = None;
        self.audiences.retain(|audience| audience.size > 0);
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
