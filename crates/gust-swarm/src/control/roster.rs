//! The relays that are certified, unexpired and not denied.

use gust_log::{
    Advertisement, ChannelId, RankKey, RelayId, TierShape, compute_rank_order,
    compute_sample_order, compute_storage_order,
};

/// The current members of the network, sorted by ID. It says nothing about liveness.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    // Parallel vectors: look-ups and rankings scan packed keys without following pointers.
    ids: Vec<RelayId>,
    rank_keys: Vec<RankKey>,
    relays: Vec<Advertisement>,
    tier_shape: TierShape,
    generation: u64,
}

impl Roster {
    /// Returns the number of relays.
    pub fn len(&self) -> usize {
        self.relays.len()
    }

    /// Returns whether there are no relays.
    pub fn is_empty(&self) -> bool {
        self.relays.is_empty()
    }

    /// Returns a counter that rises with every change, for invalidating cached rankings.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Returns how rank orders are divided into tiers.
    pub fn tier_shape(&self) -> TierShape {
        self.tier_shape
    }

    pub(super) fn set_tier_shape(&mut self, shape: TierShape) {
        self.tier_shape = shape;
        self.generation += 1;
    }

    /// Returns the entry of relay `id`.
    pub fn get(&self, id: RelayId) -> Option<&Advertisement> {
        self.ids
            .binary_search(&id)
            .ok()
            .map(|index| &self.relays[index])
    }

    /// Returns every entry, sorted by ID.
    pub fn relays(&self) -> &[Advertisement] {
        &self.relays
    }

    /// Returns the first `count` ranks of `channel`, the homes first.
    pub fn rank_order(&self, channel: ChannelId, count: usize) -> Vec<Advertisement> {
        self.collect_relays(compute_rank_order(channel, &self.rank_keys, count))
    }

    /// Returns the first `count` ranks of `channel` as indices into [`Self::relays`].
    pub(crate) fn rank_indices(&self, channel: ChannelId, count: usize) -> Vec<usize> {
        compute_rank_order(channel, &self.rank_keys, count)
    }

    /// Returns the relays whose rank salts have the value `group` in the bits of `mask`.
    pub(crate) fn iter_group(&self, mask: u32, group: u32) -> impl Iterator<Item = &Advertisement> {
        let entries = self.rank_keys.iter().zip(&self.relays);
        entries
            .filter(move |(key, _)| key.salt() as u32 & mask == group)
            .map(|(_, relay)| relay)
    }

    /// Returns the index of relay `id` in [`Self::relays`].
    pub(crate) fn find_index(&self, id: RelayId) -> Option<usize> {
        self.ids.binary_search(&id).ok()
    }

    /// Returns the first `count` storage candidates of `channel`, the homes first.
    pub fn storage_order(&self, channel: ChannelId, count: usize) -> Vec<Advertisement> {
        self.collect_relays(compute_storage_order(channel, &self.rank_keys, count))
    }

    /// Returns the first `count` relays in the uniform order of `key`.
    pub(super) fn sample_order(
        &self,
        key: u64,
        count: usize,
        is_browser: bool,
    ) -> Vec<Advertisement> {
        let is_eligible = |index: usize| !is_browser || self.relays[index].browser_url.is_some();
        self.collect_relays(compute_sample_order(
            key,
            &self.rank_keys,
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
            .map(|step| &self.relays[((start + step * stride) % length) as usize])
            .filter(|relay| is_eligible(relay))
            .take(count)
            .cloned()
            .collect()
    }

    /// Ranks the other relays for `own_id` without weights or domain limits, so that every relay
    /// is chosen equally often.
    pub(super) fn choose_neighbours(&self, own_id: RelayId, count: usize) -> Vec<Advertisement> {
        let rank_keys: Vec<RankKey> = self.rank_keys.iter().map(RankKey::to_uniform).collect();
        let mut indices = compute_rank_order(ChannelId(own_id.0), &rank_keys, count + 1);
        indices.retain(|&index| self.ids[index] != own_id);
        indices.truncate(count);
        self.collect_relays(indices)
    }

    pub(super) fn insert(&mut self, relay: Advertisement) {
        let rank_key = RankKey::from(relay.certificate.content());
        match self.ids.binary_search(&relay.id()) {
            Ok(index) => (self.rank_keys[index], self.relays[index]) = (rank_key, relay),
            Err(index) => {
                self.ids.insert(index, relay.id());
                self.rank_keys.insert(index, rank_key);
                self.relays.insert(index, relay);
            }
        }
        self.generation += 1;
    }

    pub(super) fn remove(&mut self, id: RelayId) {
        if let Ok(index) = self.ids.binary_search(&id) {
            self.ids.remove(index);
            self.rank_keys.remove(index);
            self.relays.remove(index);
            self.generation += 1;
        }
    }

    fn collect_relays(&self, indices: Vec<usize>) -> Vec<Advertisement> {
        indices
            .into_iter()
            .map(|index| self.relays[index].clone())
            .collect()
    }
}
