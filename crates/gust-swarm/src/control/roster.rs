//! The relays that are certified, unexpired and not denied, and which of them have ranks.

use std::collections::VecDeque;

use gust_log::{
    Advertisement, ChannelId, RankKey, RelayId, SampleKey, TierShape, compute_rank_order,
    compute_sample_order, compute_storage_order,
};

use crate::growth::ReserveOne;

/// Changes of the ranks that are remembered: ten minutes of a volunteer network of 6,000 relays.
const MAX_CHANGE_COUNT: usize = 256;

/// The members of the network. Every order, sample and count covers the ranked relays, which are
/// those whose lease is current. [`Self::get`] also finds the others.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    ranked: RelayList,
    unsettled: RelayList,
    certified: RelayList,
    tier_shape: TierShape,
    generation: u64,
    /// The changes of `ranked` that led to the latest generations.
    changes: VecDeque<RankChange>,
    revision: u64,
}

/// One step from a generation to the next.
#[derive(Clone, Copy, Debug)]
pub(super) struct RankChange {
    pub kind: ChangeKind,
    /// The index in [`Roster::relays`] at which it happened.
    pub index: u32,
    pub key: RankKey,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum ChangeKind {
    Insertion,
    Removal,
}

/// What a relay's lease makes of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RankState {
    Ranked,
    /// It has lapsed so recently that it may know of a broadcast that no other relay does.
    Unsettled,
    Unranked,
}

/// Relays sorted by ID.
#[derive(Clone, Debug, Default)]
pub(super) struct RelayList {
    // Parallel vectors: look-ups and rankings scan packed keys without following pointers.
    ids: Vec<RelayId>,
    rank_keys: Vec<RankKey>,
    relays: Vec<Advertisement>,
}

impl Roster {
    /// Returns the number of ranked relays.
    pub fn len(&self) -> usize {
        self.ranked.relays.len()
    }

    /// Returns whether no relay has ranks.
    pub fn is_empty(&self) -> bool {
        self.ranked.relays.is_empty()
    }

    /// Returns a counter that rises whenever an order can change.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Returns the changes since `generation`, unless some are forgotten.
    pub(super) fn iter_changes(
        &self,
        generation: u64,
    ) -> Option<impl Iterator<Item = &RankChange>> {
        let count = usize::try_from(self.generation - generation).ok()?;
        Some(self.changes.range(self.changes.len().checked_sub(count)?..))
    }

    /// Returns a counter that rises with every change, such as a new address.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Returns how rank orders are divided into tiers.
    pub fn tier_shape(&self) -> TierShape {
        self.tier_shape
    }

    pub(super) fn set_tier_shape(&mut self, shape: TierShape) {
        self.tier_shape = shape;
        self.revision += 1;
        self.generation += 1;
        self.changes.clear();
    }

    /// Returns the entry of relay `id`, even if it has no ranks.
    pub fn get(&self, id: RelayId) -> Option<&Advertisement> {
        self.certified.get(id)
    }

    /// Returns whether relay `id` has ranks.
    pub fn is_ranked(&self, id: RelayId) -> bool {
        self.ranked.get(id).is_some()
    }

    pub(super) fn ranks_no_other(&self, id: RelayId) -> bool {
        self.ranked.ids.iter().all(|&other| other == id)
    }

    /// Returns every entry, with or without ranks, sorted by ID.
    pub fn certified_relays(&self) -> &[Advertisement] {
        &self.certified.relays
    }

    /// Returns the ranked relays, sorted by ID.
    pub fn relays(&self) -> &[Advertisement] {
        &self.ranked.relays
    }

    /// Returns the first `count` ranks of `channel`, the homes first.
    pub fn rank_order(&self, channel: ChannelId, count: usize) -> Vec<Advertisement> {
        self.collect_relays(compute_rank_order(channel, &self.ranked.rank_keys, count))
    }

    /// Returns the key of each of [`Self::relays`].
    pub(super) fn rank_keys(&self) -> &[RankKey] {
        &self.ranked.rank_keys
    }

    /// Returns the relays whose rank salts have the value `group` in the bits of `mask`.
    pub(crate) fn iter_group(&self, mask: u32, group: u32) -> impl Iterator<Item = &Advertisement> {
        let entries = self.ranked.rank_keys.iter().zip(&self.ranked.relays);
        entries
            .filter(move |(key, _)| key.salt() as u32 & mask == group)
            .map(|(_, relay)| relay)
    }

    /// Returns the index of relay `id` in [`Self::relays`].
    pub(crate) fn find_index(&self, id: RelayId) -> Option<usize> {
        self.ranked.ids.binary_search(&id).ok()
    }

    /// Returns the first `count` storage candidates of `channel`, the homes first.
    pub fn storage_order(&self, channel: ChannelId, count: usize) -> Vec<Advertisement> {
        self.collect_relays(compute_storage_order(
            channel,
            &self.ranked.rank_keys,
            count,
        ))
    }

    /// Returns the first `count` relays in the order of `key`.
    pub(super) fn sample_order(
        &self,
        key: SampleKey,
        count: usize,
        transport: gust_wire::Transport,
    ) -> Vec<Advertisement> {
        let is_eligible = |index: usize| transport.can_reach(&self.ranked.relays[index]);
        self.collect_relays(compute_sample_order(
            key,
            &self.ranked.rank_keys,
            count,
            is_eligible,
        ))
    }

    /// Returns up to `count` distinct random entries that satisfy `is_eligible`.
    pub fn sample_relays(
        &self,
        rng: &mut fastrand::Rng,
        count: usize,
        is_eligible: impl Fn(&Advertisement) -> bool,
    ) -> Vec<Advertisement> {
        if self.is_empty() {
            return Vec::new();
        }
        // A prime stride above the length visits each index once, with no shuffle to allocate.
        const STRIDES: [u64; 6] = [
            2_147_483_647,
            1_000_000_007,
            998_244_353,
            1_610_612_741,
            805_306_457,
            402_653_189,
        ];
        let length = self.len() as u64;
        let (start, stride) = (rng.u64(..length), STRIDES[rng.usize(..STRIDES.len())]);
        (0..length)
            .map(|step| &self.ranked.relays[((start + step * stride) % length) as usize])
            .filter(|relay| is_eligible(relay))
            .take(count)
            .cloned()
            .collect()
    }

    /// Ranks the other relays for `own_id` without weights or domain limits, so that every relay
    /// is chosen equally often.
    pub(super) fn choose_neighbours(&self, own_id: RelayId, count: usize) -> Vec<Advertisement> {
        let rank_keys: Vec<RankKey> = self
            .ranked
            .rank_keys
            .iter()
            .map(RankKey::to_uniform)
            .collect();
        let mut indices = compute_rank_order(ChannelId(own_id.0), &rank_keys, count + 1);
        indices.retain(|&index| self.ranked.ids[index] != own_id);
        indices.truncate(count);
        self.collect_relays(indices)
    }

    /// Returns the state of relay `id`, if it is certified.
    pub(super) fn get_state(&self, id: RelayId) -> Option<RankState> {
        Some(if self.is_ranked(id) {
            RankState::Ranked
        } else if self.unsettled.get(id).is_some() {
            RankState::Unsettled
        } else {
            self.certified.get(id).map(|_| RankState::Unranked)?
        })
    }

    pub(super) fn unsettled_relays(&self) -> &RelayList {
        &self.unsettled
    }

    /// Adds or replaces the entry of `relay`.
    pub(super) fn insert(&mut self, relay: &Advertisement, state: RankState) {
        let id = relay.id();
        self.certified.update(id, Some(relay));
        (self.unsettled).update(id, (state == RankState::Unsettled).then_some(relay));
        self.update_ranked(id, (state == RankState::Ranked).then_some(relay));
    }

    pub(super) fn remove(&mut self, id: RelayId) {
        self.certified.update(id, None);
        self.unsettled.update(id, None);
        self.update_ranked(id, None);
    }

    /// Sets the state of each of [`Self::certified_relays`] at once, in linear time.
    pub(super) fn set_states(&mut self, states: &[RankState]) {
        let ranked = self.certified.select(states, RankState::Ranked);
        let (previous, mut previous_index) = (std::mem::replace(&mut self.ranked, ranked), 0);
        let mut index = 0;
        for (certified_index, &state) in states.iter().enumerate() {
            let was_ranked =
                previous.ids.get(previous_index) == Some(&self.certified.ids[certified_index]);
            let key = self.certified.rank_keys[certified_index];
            match (was_ranked, state == RankState::Ranked) {
                (true, false) => self.record_change(ChangeKind::Removal, index, key),
                (false, true) => self.record_change(ChangeKind::Insertion, index, key),
                _ => {}
            }
            previous_index += usize::from(was_ranked);
            index += usize::from(state == RankState::Ranked);
        }
        self.revision += 1;
        self.unsettled = self.certified.select(states, RankState::Unsettled);
    }

    fn update_ranked(&mut self, id: RelayId, relay: Option<&Advertisement>) {
        self.revision += 1;
        let (index, [previous, current]) = self.ranked.update(id, relay);
        if previous != current {
            for (kind, key) in [
                (ChangeKind::Removal, previous),
                (ChangeKind::Insertion, current),
            ] {
                if let Some(key) = key {
                    self.record_change(kind, index, key);
                }
            }
        }
    }

    fn record_change(&mut self, kind: ChangeKind, index: usize, key: RankKey) {
        if self.changes.len() == MAX_CHANGE_COUNT {
            self.changes.pop_front();
        }
        let index = index as u32;
        self.changes.push_back(RankChange { kind, index, key });
        self.generation += 1;
    }

    fn collect_relays(&self, indices: Vec<usize>) -> Vec<Advertisement> {
        self.ranked.collect_relays(indices)
    }
}

impl RelayList {
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    pub fn rank_keys(&self) -> &[RankKey] {
        &self.rank_keys
    }

    pub fn relays(&self) -> &[Advertisement] {
        &self.relays
    }

    fn get(&self, id: RelayId) -> Option<&Advertisement> {
        Some(&self.relays[self.ids.binary_search(&id).ok()?])
    }

    /// Adds, replaces or removes the entry of `id`. Returns its index, and its keys before and after.
    fn update(
        &mut self,
        id: RelayId,
        relay: Option<&Advertisement>,
    ) -> (usize, [Option<RankKey>; 2]) {
        let key = relay.map(RankKey::from);
        let result @ (Ok(index) | Err(index)) = self.ids.binary_search(&id);
        let previous_key = result.ok().map(|index| self.rank_keys[index]);
        match (result, key.zip(relay.cloned())) {
            (Ok(_), Some((key, relay))) => {
                (self.rank_keys[index], self.relays[index]) = (key, relay)
            }
            (Ok(_), None) => {
                self.ids.remove(index);
                self.rank_keys.remove(index);
                self.relays.remove(index);
            }
            (Err(_), Some((key, relay))) => {
                self.ids.reserve_one();
                self.rank_keys.reserve_one();
                self.relays.reserve_one();
                self.ids.insert(index, id);
                self.rank_keys.insert(index, key);
                self.relays.insert(index, relay);
            }
            (Err(_), None) => {}
        }
        (index, [previous_key, key])
    }

    fn select(&self, states: &[RankState], selected: RankState) -> Self {
        let indices = || (0..states.len()).filter(|&index| states[index] == selected);
        Self {
            ids: indices().map(|index| self.ids[index]).collect(),
            rank_keys: indices().map(|index| self.rank_keys[index]).collect(),
            relays: self.collect_relays(indices().collect()),
        }
    }

    fn collect_relays(&self, indices: Vec<usize>) -> Vec<Advertisement> {
        indices
            .into_iter()
            .map(|index| self.relays[index].clone())
            .collect()
    }
}
