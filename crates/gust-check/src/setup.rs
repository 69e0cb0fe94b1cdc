//! What the checker must know about a run besides its history.

use std::ops::Range;

use crate::{ChannelRank, Criteria, Goals, RelayIndex, SessionIndex, SiteIndex, Time};

/// The fixed facts of a run.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The scenario's name.
    pub name: String,
    /// The backend's name.
    pub backend: String,
    /// The scenario's seed.
    pub seed: u64,
    /// The bounds that decide the run.
    pub criteria: Criteria,
    /// The bounds that are only reported.
    pub goals: Goals,
    /// Before this time only safety is judged.
    pub warmup_end_time: Time,
    /// The end of load.
    pub load_end_time: Time,
    /// The end of the drain period.
    pub end_time: Time,
    /// How long a saved segment must stay fetchable.
    pub retention: Time,
    /// Whether publishers make shards, and more than five plain copies.
    pub uses_wide_storage: bool,
    /// The media duration of one offer.
    pub offer_duration: Time,
    /// The largest error that the scenario gives a party's wall clock.
    pub clock_error: Time,
    /// The disagreement between the harness's own clocks. It is the only slack on a deadline.
    pub clock_uncertainty: Time,
    /// Site names, by [`SiteIndex`].
    pub sites: Vec<String>,
    /// Relays, by index.
    pub relays: Vec<RelayInfo>,
    /// The relays that the network's seeds name.
    pub seed_relays: Vec<RelayIndex>,
    /// Channels, in rank order.
    pub channels: Vec<ChannelInfo>,
    /// The number of channels that can have viewers. Those after them belong to `go_live` events.
    pub watched_channel_count: usize,
    /// The capacity of each class of last mile.
    pub link_mbit_s: Vec<f64>,
    /// Each rendition's rate over that of the lowest, the highest first.
    pub rendition_factors: Vec<f64>,
    /// The number of viewers that each session stands for. It is 1 for those not listed.
    pub session_weights: Vec<u8>,
}

/// One relay of a [`Setup`].
#[derive(Clone, Debug)]
pub struct RelayInfo {
    /// Its site.
    pub site: SiteIndex,
    /// Its true failure domain.
    pub domain: String,
    /// Its CPU capacity.
    pub cores: f64,
    /// When it first starts.
    pub start_time: Time,
}

/// One channel of a [`Setup`].
#[derive(Clone, Debug)]
pub struct ChannelInfo {
    /// Its streamer's site.
    pub site: SiteIndex,
    /// The mean media rate of its lowest rendition.
    pub mbit_s: f64,
    /// The relays through which its forks must meet. Only needed for a leak or an equivocation.
    pub witnesses: Vec<RelayIndex>,
    /// The relays whose rank lets them save its segments, and when.
    pub storage_relays: Vec<(RelayIndex, Range<Time>)>,
}

impl Setup {
    pub(crate) fn get_session_weight(&self, session: SessionIndex) -> usize {
        let weight = self.session_weights.get(session as usize);
        weight.map_or(1, |&weight| weight.into())
    }

    pub(crate) fn get_channel(&self, rank: ChannelRank) -> &ChannelInfo {
        &self.channels[rank as usize - 1]
    }
}
