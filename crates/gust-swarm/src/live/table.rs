//! Every channel that a peer has named, with their timers and their total load.

use std::collections::BTreeSet;

use gust_log::ChannelId;
use gust_wire::Instant;
use rustc_hash::FxHashMap;

use super::channel::Channel;
use super::feed::Feed;
use super::load::{Load, Usage};
use super::past_raids::PastRaids;
use super::peer_loads::PeerLoads;
use super::placement::Placement;
use super::scope::Scope;
use super::subscribers::Subscribers;
use crate::context::Context;

#[derive(Debug)]
pub(super) struct ChannelTable {
    /// Boxed, since up to half of a hash table is empty.
    entries: FxHashMap<ChannelId, Box<Entry>>,
    /// One for each feed.
    timers: BTreeSet<(Instant, ChannelId)>,
    past_raids: PastRaids,
    pub load: Load,
    pub peer_loads: PeerLoads,
}

#[derive(Debug, Default)]
pub(super) struct Entry {
    pub channel: Channel,
    pub subscribers: Subscribers,
    pub placement: Placement,
    /// Its share of the total load.
    pub usage: Usage,
    timer_at: Option<Instant>,
}

impl ChannelTable {
    pub fn new(load: Load) -> Self {
        Self {
            entries: FxHashMap::default(),
            timers: BTreeSet::new(),
            past_raids: PastRaids::default(),
            load,
            peer_loads: PeerLoads::default(),
        }
    }

    pub fn get(&self, id: ChannelId) -> Option<&Entry> {
        self.entries.get(&id).map(Box::as_ref)
    }

    pub fn get_feed(&self, id: ChannelId) -> Option<&Feed> {
        self.get(id)?.channel.feed()
    }

    pub fn list_ids(&self) -> Vec<ChannelId> {
        self.entries.keys().copied().collect()
    }

    /// Returns the channels that have a feed.
    pub fn iter_carried(&self) -> impl Iterator<Item = (ChannelId, &Entry, &Feed)> {
        self.timers
            .iter()
            .filter_map(|&(_, id)| Some((id, self.get(id)?, self.get_feed(id)?)))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|&(deadline, _)| deadline)
    }

    /// Runs `update` on a channel, then brings the load, the timers and the table up to date.
    pub fn update_channel<T>(
        &mut self,
        context: &mut Context,
        id: ChannelId,
        update: impl FnOnce(&mut Channel, &mut Scope) -> T,
    ) -> T {
        let (entry, now) = (self.entries.entry(id).or_default(), context.now.instant);
        let mut scope = Scope {
            now,
            channel: id,
            context,
            load: &mut self.load,
            past_raids: &mut self.past_raids,
            peer_loads: &mut self.peer_loads,
            placement: &mut entry.placement,
            subscribers: &mut entry.subscribers,
        };
        let result = update(&mut entry.channel, &mut scope);
        let usage = entry
            .channel
            .measure_usage(&entry.subscribers, entry.placement.is_home());
        self.load
            .replace_usage(std::mem::replace(&mut entry.usage, usage), usage);
        let earliest = Instant::from_micros(now.as_micros() + 1000);
        // A timer that is due stays so, or a busy channel could postpone it forever.
        let timer_at = entry.channel.feed().map(|feed| {
            feed.poll_timeout(&context.budgets)
                .max(entry.timer_at.unwrap_or(earliest).min(earliest))
        });
        if timer_at != entry.timer_at {
            if let Some(old) = std::mem::replace(&mut entry.timer_at, timer_at) {
                self.timers.remove(&(old, id));
            }
            self.timers.extend(timer_at.map(|time| (time, id)));
        }
        if timer_at.is_none() && entry.subscribers.is_empty() {
            self.entries.remove(&id);
        }
        result
    }

    /// Runs `update` on a channel's feed, if it has one.
    pub fn update_feed<T>(
        &mut self,
        context: &mut Context,
        id: ChannelId,
        update: impl FnOnce(&mut Feed, &mut Scope) -> T,
    ) -> Option<T> {
        self.update_channel(context, id, |channel, scope| {
            Some(update(channel.feed_mut()?, scope))
        })
    }

    /// Runs the timers of the channels that are due.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(&(deadline, id)) = self.timers.first()
            && deadline <= context.now.instant
        {
            self.timers.pop_first();
            self.entries.entry(id).or_default().timer_at = None;
            self.update_channel(context, id, Channel::handle_timeout);
        }
    }
}
