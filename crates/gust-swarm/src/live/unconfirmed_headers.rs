//! Passes headers that no home may have compared to the nodes that could hold their rivals.
//!
//! Substitutes hold only checkpoints. The rival of any other header may exist only in the memory of
//! a viewer, or of a relay outside the group.

use std::cmp::Reverse;
use std::time::Duration;

use gust_log::{ChannelId, HOME_COUNT, SignedHeader};
use gust_wire::{ConnectionId, Instant, LiveMessage, Now, Priority, RelayTag, is_checkpoint};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Live;
use super::reports::REPORT_LIFETIME;
use super::subscribers::Role;
use super::substitutes::UndeliveredHeader;
use crate::relay::Context;

/// Over three times the channels whose homes are in one group at the target scale.
const MAX_CHANNEL_COUNT: usize = 4096;
/// Headers of one channel. The oldest half and the newest half bracket a branch.
const MAX_HEADER_COUNT: usize = 16;
/// How long a header stays listed, unless it was shared and one of its homes is still unreachable.
const HEADER_LIFETIME: Duration = Duration::from_secs(30);
/// A checkpoint within this many sequences of the clock is being claimed by whoever holds a rival.
const MAX_CURRENT_CHECKPOINT_AGE: u64 = 4;
/// Viewers are sent a header once this many of its homes are unreachable. One often is, and every
/// viewer would verify and show each other viewer's last header before a stall.
const MIN_OUTAGE_COUNT: usize = 2;
/// Viewers of one channel that are sent its headers.
const MAX_VIEWER_COUNT: usize = 32;
/// Claimants of one channel that are sent its headers: all of a contact's at the target scale.
const MAX_CLAIMANT_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct UnconfirmedHeaders(FxHashMap<ChannelId, HeaderList>);

#[derive(Debug, Default)]
struct HeaderList {
    /// The nearest to the clock last, so that replays neither delay nor evict a recent header.
    entries: Vec<Entry>,
    unreachable_homes: SmallVec<[RelayTag; HOME_COUNT]>,
    /// The relays whose claims this one could not deliver, the newest last.
    claimants: Vec<ConnectionId>,
}

#[derive(Debug)]
struct Entry {
    /// It is verified.
    header: SignedHeader,
    listed_at: Instant,
    is_shared: bool,
    /// The other groups in which a home is unreachable.
    groups: SmallVec<[u32; MIN_OUTAGE_COUNT]>,
    /// The current recipients that have been sent the header. `None` for a current checkpoint.
    recipients: Option<Vec<ConnectionId>>,
}

impl Live {
    /// Sends each channel's recipients the newest header that one of them lacks. Call it each tick.
    pub(super) fn send_unconfirmed_headers(&self, context: &mut Context) {
        let mut lists = std::mem::take(&mut context.unconfirmed_headers.0);
        lists.retain(|id, list| {
            list.expire_entries(context);
            if list.entries.iter().any(|entry| entry.recipients.is_some()) {
                let subscribers = self
                    .channels
                    .get(id)
                    .into_iter()
                    .flat_map(|channel| channel.subscribers.iter());
                let viewers = subscribers
                    .filter(|(_, subscriber)| subscriber.role == Role::Viewer)
                    .map(|(connection, _)| connection);
                list.send_next_header(context, viewers.take(MAX_VIEWER_COUNT).collect());
            }
            !list.entries.is_empty()
        });
        context.unconfirmed_headers.0 = lists;
    }
}

impl Context {
    /// Lists a verified `header` for the recipients of its channel. `group` is another group in
    /// which it did not reach a home.
    pub(super) fn list_header(&mut self, header: &SignedHeader, group: Option<u32>) {
        let lists = &self.unconfirmed_headers.0;
        let has_room = lists.len() < MAX_CHANNEL_COUNT || lists.contains_key(&header.channel);
        if !has_room || !self.can_mark_channel(header) {
            return;
        }
        let list = self
            .unconfirmed_headers
            .0
            .entry(header.channel)
            .or_default();
        if !list.insert_header(self.now, header, group) {
            return;
        }
        // This relay's branch may end just before `header`, and only the homes were shown that end.
        if let Some(end) = self.header_history.take_unlinked_end(header)
            && end.verify(end.channel).is_ok()
            && list.insert_header(self.now, &end, None)
        {
            self.repeat_claim(end);
        }
    }
}

impl UnconfirmedHeaders {
    pub(super) fn awaits_home(&self, channel: ChannelId, home: RelayTag) -> bool {
        let list = self.0.get(&channel);
        list.is_some_and(|list| list.unreachable_homes.contains(&home))
    }

    pub(super) fn awaits_any_home(&self) -> bool {
        self.0
            .values()
            .any(|list| !list.unreachable_homes.is_empty())
    }

    /// Records the claimant of `undelivered`, and its home if that `is_awaited`. Returns false if
    /// the header was shared before.
    pub(super) fn mark_shared(
        &mut self,
        undelivered: &UndeliveredHeader,
        is_awaited: bool,
    ) -> bool {
        let Some(list) = self.0.get_mut(&undelivered.header.channel) else {
            return true;
        };
        if is_awaited && !list.unreachable_homes.contains(&undelivered.recipient) {
            list.unreachable_homes.push(undelivered.recipient);
        }
        if let Some(claimant) = undelivered.claimant {
            list.claimants.retain(|&known| known != claimant);
            if list.claimants.len() == MAX_CLAIMANT_COUNT {
                list.claimants.remove(0);
            }
            list.claimants.push(claimant);
        }
        let mut entries = list.entries.iter_mut();
        let entry = entries.find(|entry| entry.header == undelivered.header);
        entry.is_none_or(|entry| !std::mem::replace(&mut entry.is_shared, true))
    }

    /// Stops waiting for `member`, and returns the shared headers.
    pub(super) fn handle_recovery(&mut self, member: RelayTag) -> Vec<SignedHeader> {
        let mut headers = Vec::new();
        for list in self.0.values_mut() {
            list.unreachable_homes.retain(|home| *home != member);
            let shared = list.entries.iter().filter(|entry| entry.is_shared);
            headers.extend(shared.map(|entry| entry.header.clone()));
        }
        headers
    }
}

impl HeaderList {
    /// Returns whether `header` is new.
    fn insert_header(&mut self, now: Now, header: &SignedHeader, group: Option<u32>) -> bool {
        let mut entries = self.entries.iter_mut();
        if let Some(Entry { groups, .. }) = entries.find(|entry| entry.header == *header) {
            let is_new = |group: &u32| groups.len() < MIN_OUTAGE_COUNT && !groups.contains(group);
            groups.extend(group.filter(is_new));
            return false;
        }
        if self.entries.len() == MAX_HEADER_COUNT {
            // A later checkpoint stands for an earlier one, but nothing stands for a chain's end.
            let middle = MAX_HEADER_COUNT / 2;
            let index = (1..=middle).rfind(|&index| self.entries[index].recipients.is_none());
            self.entries.remove(index.unwrap_or(middle));
        }
        let get_age =
            |header: &SignedHeader| (now.unix_ms / 1000).abs_diff(header.position.sequence);
        let is_current = is_checkpoint(header) && get_age(header) <= MAX_CURRENT_CHECKPOINT_AGE;
        self.entries.push(Entry {
            header: header.clone(),
            listed_at: now.instant,
            is_shared: false,
            groups: SmallVec::from_iter(group),
            recipients: (!is_current).then(Vec::new),
        });
        self.entries
            .sort_by_key(|entry| (Reverse(get_age(&entry.header)), entry.header.position));
        true
    }

    fn expire_entries(&mut self, context: &Context) {
        let awaits_home = !self.unreachable_homes.is_empty();
        self.entries.retain(|entry| {
            let lifetime = if awaits_home && entry.is_shared {
                REPORT_LIFETIME
            } else {
                HEADER_LIFETIME
            };
            context.now.instant - entry.listed_at < lifetime
        });
    }

    fn send_next_header(&mut self, context: &mut Context, viewers: Vec<ConnectionId>) {
        let [claimants, everyone] = [Vec::new(), viewers].map(|mut recipients| {
            recipients.extend(&self.claimants);
            recipients.sort_unstable();
            recipients
        });
        for entry in self.entries.iter_mut().rev() {
            let outage_count = self.unreachable_homes.len() + entry.groups.len();
            let recipients = if outage_count < MIN_OUTAGE_COUNT {
                &claimants
            } else {
                &everyone
            };
            let Some(sent) = entry.recipients.as_mut().filter(|sent| *sent != recipients) else {
                continue;
            };
            let mut missing = recipients.clone();
            missing.retain(|connection| sent.binary_search(connection).is_err());
            sent.clone_from(recipients);
            if !missing.is_empty() && context.can_mark_channel(&entry.header) {
                let message = LiveMessage::Witness(entry.header.clone());
                return context
                    .outbox
                    .broadcast(missing.into(), message, Priority::Control);
            }
        }
    }
}
