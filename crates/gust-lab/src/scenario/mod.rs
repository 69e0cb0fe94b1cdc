//! The scenario file. `docs/scenarios.md` defines every field.
#![allow(
    missing_docs,
    reason = "the fields mirror the file format, which docs/scenarios.md defines"
)]

mod churn;
mod event;
mod validate;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use gust_check::{ChannelRank, Criteria, Goals, SiteIndex, Time};
use serde::{Deserialize, Serialize};

pub use churn::{Churn, ChurnKind};
pub use event::{
    Behaviour, EquivocateMode, Event, EventKind, LeakMode, Pick, Role, StopMode, Target, Trigger,
    TriggerKind,
};
pub use gust_check::{CrashMode, convert_seconds};

/// Why a scenario cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read scenario {path:?}")]
    Read {
        path: PathBuf,
        source: std::io::Error,
    },
    #[error("invalid scenario: {0}")]
    Syntax(String),
    #[error("invalid scenario: `{field}` {problem}")]
    Invalid { field: String, problem: String },
}

/// A parsed scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    #[serde(default)]
    pub tier: Tier,
    #[serde(default)]
    pub min_cores: usize,
    pub duration_s: f64,
    #[serde(default)]
    pub warmup_s: f64,
    #[serde(default)]
    pub drain_s: f64,
    #[serde(default = "get_default::<7200, _>")]
    pub retention_s: f64,
    #[serde(default = "get_default::<600, _>")]
    pub key_lifetime_s: f64,
    /// `None` is the product's default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lease_s: Option<gust_log::LeaseDuration>,
    /// `None` is on, as in the product.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wide_storage: Option<bool>,
    #[serde(default)]
    pub clock_error_ms: f64,
    pub late_audit_age_s: Option<f64>,
    pub cluster: Option<Cluster>,
    pub network: Network,
    pub relays: Vec<RelayGroup>,
    pub channels: Channels,
    pub viewers: Viewers,
    #[serde(default)]
    pub events: Vec<Event>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub churn: Vec<Churn>,
    #[serde(default)]
    pub pass: Criteria,
    #[serde(default)]
    pub goals: Goals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tier {
    #[default]
    Machine,
    Cluster,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub relay_nodes: u32,
    pub load_nodes: u32,
    pub mtu: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub sites: Vec<String>,
    pub rtt_ms: Vec<Vec<f64>>,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_percent: f64,
    /// The relays that a DNS seed names. `None` is the list of `gust player export`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seed_count: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayGroup {
    pub group: String,
    pub count: u32,
    pub site: String,
    pub domain: String,
    /// The domain that the certificates name, if it is not the true one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certified_domain: Option<String>,
    pub mbit_s: f64,
    pub disk_mib: u64,
    /// `None` is one core per 2 Gbit/s, and at least one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cores: Option<f64>,
    #[serde(default)]
    pub start_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Channels {
    pub count: u32,
    pub zipf_s: f64,
    pub site_weights: Vec<f64>,
    #[serde(default = "get_default::<1000, _>")]
    pub segment_ms: u32,
    #[serde(default = "get_default::<DEFAULT_PART_MS, _>")]
    pub part_ms: u32,
    #[serde(default)]
    pub byte_stream: bool,
    pub size_kb: Vec<f64>,
    pub size_weights: Vec<f64>,
    /// The size of each rendition relative to `size_kb`. Empty is like `[1.0]`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renditions: Vec<f64>,
    #[serde(default)]
    pub size_sigma: f64,
    /// 0 means no bursts.
    #[serde(default)]
    pub burst_every: u32,
    #[serde(default = "get_default::<1, _>")]
    pub burst_factor: f64,
    /// Segments from one keyframe to the next.
    #[serde(default = "get_default::<1, _>")]
    pub keyframe_every: u32,
    /// The size of a keyframe's slice relative to the other slices.
    #[serde(default = "get_default::<1, _>")]
    pub keyframe_factor: f64,
    pub size_max_kb: Option<f64>,
    /// `None` leaves the streamer's link unlimited.
    pub uplink_factor: Option<f64>,
    #[serde(default)]
    pub pinned: Vec<PinnedChannel>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PinnedChannel {
    pub rank: ChannelRank,
    pub size_kb: Option<f64>,
    pub site: Option<String>,
    /// Its share of the audience, in place of the one that its rank gives.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub audience_share: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Viewers {
    pub count: u32,
    /// How many of them one simulated viewer stands for. `None` is 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weight: Option<u8>,
    pub site_weights: Vec<f64>,
    pub stay_median_s: f64,
    #[serde(default)]
    pub stay_sigma: f64,
    #[serde(default)]
    pub switch_share: f64,
    #[serde(default = "get_default::<5, _>")]
    pub bootstrap_relays: u32,
    #[serde(default)]
    pub bootstrap: Bootstrap,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub returning_share: Option<f64>,
    /// The audience of the warm-up has peer caches, as if it had arrived over hours.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub steady_start: bool,
    pub link_mbit_s: Vec<f64>,
    pub link_rtt_ms: Vec<f64>,
    pub link_weights: Vec<f64>,
    #[serde(default)]
    pub rewind_share: f64,
    #[serde(default)]
    pub lossless_share: f64,
    #[serde(default)]
    pub pinned_share: f64,
}

/// Where clients get their first addresses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Bootstrap {
    /// From the channel's one share link, or the network file, and the seeds that it names.
    #[default]
    Link,
    /// From a peer cache that holds an independent random draw.
    Random,
}

impl Channels {
    /// Returns the relative size of each rendition, the highest first. There is at least one.
    pub fn list_renditions(&self) -> Vec<f64> {
        let mut sizes = self.renditions.clone();
        sizes.sort_by(|left, right| right.total_cmp(left));
        sizes.resize(sizes.len().max(1), 1.0);
        sizes
    }

    /// Returns each channel's weight in the choice of a viewer, in rank order.
    pub fn list_popularities(&self) -> Vec<f64> {
        let ranks = 1..=self.count;
        let mut weights = Vec::from_iter(ranks.map(|rank| f64::from(rank).powf(-self.zipf_s)));
        let shares = (self.pinned.iter())
            .filter_map(|pinned| Some((pinned.rank as usize - 1, pinned.audience_share?)));
        shares.clone().for_each(|(index, _)| weights[index] = 0.0);
        let other_share = 1.0 - shares.clone().map(|(_, share)| share).sum::<f64>();
        let total_weight = weights.iter().sum::<f64>().max(f64::MIN_POSITIVE) / other_share;
        shares.for_each(|(index, share)| weights[index] = share * total_weight);
        weights
    }
}

impl Scenario {
    /// Reads, parses and validates a scenario file.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        let text = std::fs::read_to_string(path).map_err(|source| ScenarioError::Read {
            path: path.to_owned(),
            source,
        })?;
        Self::parse(&text)
    }

    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self =
            toml::from_str(text).map_err(|error| ScenarioError::Syntax(error.to_string()))?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Returns the index of the site called `name`. Every site that a validated scenario names exists.
    pub fn find_site(&self, name: &str) -> Option<SiteIndex> {
        self.network
            .sites
            .iter()
            .position(|site| site == name)
            .map(|index| index as SiteIndex)
    }

    /// Returns whether any `malicious` event has `behaviour`.
    pub fn has_behaviour(&self, behaviour: Behaviour) -> bool {
        self.events.iter().any(|event| matches!(&event.kind, EventKind::Malicious { behaviours, .. } if behaviours.contains(&behaviour)))
    }

    /// Returns the seconds during which `churn` acts.
    pub fn get_churn_period(&self, churn: &Churn) -> RangeInclusive<f64> {
        churn.start_s.unwrap_or(self.warmup_s)..=churn.end_s.unwrap_or(self.duration_s)
    }

    /// Returns the whole number of changes that `churn` makes.
    pub fn count_changes(&self, churn: &Churn) -> f64 {
        let (start_s, end_s) = self.get_churn_period(churn).into_inner();
        let groups = self.relays.iter().filter(|group| group.start_s == 0.0);
        let relay_count: f64 = groups.map(|group| f64::from(group.count)).sum();
        (relay_count * churn.share_per_hour * (end_s - start_s) / 3600.0).round()
    }

    /// Returns the index of the event whose `id` is `id`.
    pub fn find_event(&self, id: &str) -> Option<usize> {
        self.events
            .iter()
            .position(|event| event.id.as_deref() == Some(id))
    }
}

/// Converts the value of an `_ms` field.
pub fn convert_milliseconds(milliseconds: f64) -> Time {
    convert_seconds(milliseconds / 1000.0)
}

const DEFAULT_PART_MS: u32 = gust_publisher::DEFAULT_PART_DURATION.as_millis() as u32;

fn get_default<const VALUE: u32, T: From<u32>>() -> T {
    VALUE.into()
}
