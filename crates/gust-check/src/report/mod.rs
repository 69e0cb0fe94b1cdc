//! The verdict and figures of a run. It serializes to `report.json`, in which an infinite figure
//! is `null`, like one that does not apply.

mod build;
mod html;
mod plot;
mod tails;
mod text;

use std::collections::BTreeMap;

use serde::Serialize;

pub use tails::Tail;
pub use text::format_figure;

use crate::{
    ChannelRank, Check, Excuse, NodeRole, Property, RelayIndex, SessionIndex, Time, to_seconds,
};

/// The result of [`crate::check_history`].
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// The backend's name.
    pub backend: String,
    /// The scenario's seed.
    pub seed: u64,
    /// The run is not void, and no judged property was violated.
    pub passed: bool,
    /// Why the run is void, if it is.
    pub void_reasons: Vec<String>,
    /// The figures.
    #[serde(flatten)]
    pub figures: Figures,
    /// The verdict on each property.
    pub properties: Vec<PropertyResult>,
    /// The checks that had no chance to fail in this run.
    pub not_exercised: Vec<Check>,
    /// The time of live sessions to which P5b was not applied.
    pub excused: Vec<ExcusedTime>,
    /// The earliest violations of each judged property.
    pub violations: Vec<Violation>,
    /// The scenario's goals. They do not decide the run.
    pub goals: Vec<GoalResult>,
    /// Figures for all viewers, and then for each cohort.
    pub cohorts: Vec<CohortResult>,
    /// The distribution of each kind of wait.
    pub tails: Vec<Tail>,
    /// What each kind of node sent and computed.
    pub work: Vec<WorkResult>,
    /// The longest breaches of P5b.
    pub worst_outages: Vec<WorstCase>,
    /// The longest waits from join to first play.
    pub worst_joins: Vec<WorstCase>,
    /// The sessions with the longest finite time from a capture to its release.
    pub worst_latencies: Vec<WorstCase>,
    /// The scenario's events as they happened.
    pub faults: Vec<FaultMark>,
    /// Limitations of the backend, and losses that no property covers.
    pub notes: Vec<String>,
    /// Figures over time.
    pub timeline: Vec<TimelinePoint>,
}

/// The figures of a run. `None` means that a figure does not apply.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "docs/lab.md defines each figure")]
pub struct Figures {
    pub relay_count: usize,
    pub channel_count: usize,
    pub peak_viewer_count: u64,
    pub session_count: u64,
    pub sessions_without_honest_relay: u64,
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    pub worst_cohort_latency_p99_ms: Option<f64>,
    pub steady_latency_p99_ms: Option<f64>,
    pub unexcused_latency_p99_ms: Option<f64>,
    pub missing_part_share: Option<f64>,
    pub missing_at_join_share: Option<f64>,
    pub join_p50_ms: Option<f64>,
    pub join_p99_ms: Option<f64>,
    pub live_share: Option<f64>,
    pub established_live_share: Option<f64>,
    pub recovery_s: Option<f64>,
    pub goodput_peak_mbit_s: f64,
    pub goodput_share: Option<f64>,
    pub work_ratio: Option<f64>,
    pub frozen_share: Option<f64>,
    pub gap_count: u64,
    pub best_rendition_share: Option<f64>,
    pub rendition_shares: BTreeMap<u8, f64>,
    pub revocation_max_ms: Option<f64>,
    pub proof_max_ms: Option<f64>,
    pub fork_detect_max_ms: Option<f64>,
    pub rival_played_max_s: f64,
    pub isolated_viewer_share: Option<f64>,
    pub save_p99_ms: Option<f64>,
    pub saved_share: Option<f64>,
    pub unsaved_share: Option<f64>,
    pub fetch_count: u64,
    pub rival_fetch_count: u64,
    pub fetch_p99_ms: Option<f64>,
    /// From the join of a rewind to its first part.
    pub rewind_start_p50_ms: Option<f64>,
    /// The same at the 99th percentile.
    pub rewind_start_p99_ms: Option<f64>,
    pub saved_lost_share: Option<f64>,
    pub played_bytes: u64,
    pub relay_sent_bytes: u64,
    pub overhead: Option<f64>,
    pub payload_copies_per_relay: Option<f64>,
    pub streamer_growth: Option<f64>,
    pub relay_cpu_seconds_per_gb: Option<f64>,
    pub generator_lateness_p99_ms: Option<f64>,
}

/// The verdict on one property.
#[derive(Clone, Debug, Serialize)]
pub struct PropertyResult {
    /// The property.
    pub property: Property,
    /// It decides the run.
    pub is_judged: bool,
    /// The plays, sessions, nodes or segments that were examined. With 0 the run did not test it.
    pub check_count: u64,
    /// All violations, listed or not.
    pub violation_count: u64,
}

/// The viewer time that one excuse covers.
#[derive(Clone, Debug, Serialize)]
pub struct ExcusedTime {
    /// The excuse.
    pub reason: Excuse,
    /// The time.
    pub viewer_s: f64,
    /// Its share of the time of all live sessions.
    pub share: f64,
    /// The share of it in which viewers were live anyway.
    pub live_share: Option<f64>,
}

/// One breach of a property.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The property.
    pub property: Property,
    /// Seconds since the start of load.
    pub time_s: f64,
    /// The channel concerned.
    pub channel: Option<ChannelRank>,
    /// The viewer session concerned.
    pub viewer: Option<SessionIndex>,
    /// The relay concerned.
    pub relay: Option<RelayIndex>,
    /// What happened.
    pub message: String,
}

/// One goal and the figure that it bounds.
#[derive(Clone, Debug, Serialize)]
pub struct GoalResult {
    /// The figure's name.
    pub figure: &'static str,
    /// The goal.
    pub limit: f64,
    /// The measured value.
    pub value: Option<f64>,
    /// The value is within the goal; `None` if it does not apply.
    pub is_met: Option<bool>,
}

/// What a group of viewers experienced.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "docs/lab.md defines each figure")]
pub struct ViewerFigures {
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    pub join_p50_ms: Option<f64>,
    pub join_p99_ms: Option<f64>,
    pub live_share: Option<f64>,
}

/// The figures of one cohort.
#[derive(Clone, Debug, Serialize)]
pub struct CohortResult {
    /// The cohort's name.
    pub name: String,
    /// The viewer time to which P5b applies.
    pub judged_viewer_s: f64,
    /// Its figures.
    #[serde(flatten)]
    pub figures: ViewerFigures,
}

/// An outage, join or latency of a viewer with an honest path.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct WorstCase {
    /// The viewer session.
    pub viewer: SessionIndex,
    /// Its channel.
    pub channel: ChannelRank,
    /// Seconds since the start of load.
    pub start_s: f64,
    /// How long it lasted.
    pub duration_s: f64,
    /// The viewer's site and relays.
    pub detail: String,
}

/// The work of all nodes of one kind.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "docs/lab.md defines each figure")]
pub struct WorkResult {
    pub role: NodeRole,
    pub node_count: usize,
    pub signature_check_count: u64,
    pub dial_count: u64,
    pub message_ratio: Option<WorkRatio>,
    pub signature_ratio: Option<WorkRatio>,
    pub dial_ratio: Option<WorkRatio>,
    pub messages: BTreeMap<String, MessageResult>,
}

/// The node and the 10 s that are highest relative to a bound on work.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct WorkRatio {
    /// `count` over `bound`.
    pub ratio: f64,
    /// The relay's index, the viewer's first session, or the streamer's rank.
    pub node: u32,
    /// The start of the 10 s.
    pub start_s: i64,
    /// What the node did.
    pub count: f64,
    /// What it was allowed.
    pub bound: f64,
}

/// The messages of one type.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MessageResult {
    /// The number sent, with each copy of a broadcast.
    pub sent: u64,
    /// The number received.
    pub received: u64,
}

impl WorkResult {
    /// Returns the name and the worst case of each quantity that was judged.
    pub fn list_ratios(&self) -> impl Iterator<Item = (&'static str, WorkRatio)> {
        let ratios = [
            ("messages", self.message_ratio),
            ("signature checks", self.signature_ratio),
            ("dials", self.dial_ratio),
        ];
        ratios
            .into_iter()
            .filter_map(|(name, ratio)| Some((name, ratio?)))
    }
}

/// One scenario event.
#[derive(Clone, Debug, Serialize)]
pub struct FaultMark {
    /// When it started.
    pub start_s: f64,
    /// When it was undone or complete.
    pub end_s: Option<f64>,
    /// What was done, and to whom.
    pub description: String,
}

/// The figures of one step of time.
#[derive(Clone, Debug, Serialize)]
pub struct TimelinePoint {
    /// The start of the step.
    pub time_s: f64,
    /// Sessions in progress at that time.
    pub viewer_count: u64,
    /// Bytes sent by all relays.
    pub sent_mbit_s: f64,
    /// Payload bytes played by all viewers.
    pub played_mbit_s: f64,
    /// Payload that was played live, or saved, within the bound.
    pub goodput_mbit_s: f64,
    /// The messages that all relays received, by type.
    pub relay_received_messages: BTreeMap<String, u64>,
    /// The CPU time of all relays per second.
    pub relay_cores: f64,
    /// The median time to save a segment that was completed in this step.
    pub save_p50_ms: Option<f64>,
    /// The same at p99.
    pub save_p99_ms: Option<f64>,
    /// Figures for the parts offered and the sessions started in this step.
    #[serde(flatten)]
    pub figures: ViewerFigures,
}

impl Violation {
    pub(crate) fn new(property: Property, time: Time, message: String) -> Self {
        Self {
            property,
            time_s: to_seconds(time),
            channel: None,
            viewer: None,
            relay: None,
            message,
        }
    }
}
