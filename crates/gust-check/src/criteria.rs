//! The bounds that decide a run, and the goals that are only reported.

use serde::{Deserialize, Serialize};

/// A checked property. `docs/properties.md` defines each one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Property {
    /// Authenticity.
    P1,
    /// Order and gaps.
    P2,
    /// Conflicting signatures.
    P3,
    /// Saved segments.
    P4,
    /// Stale video is never reported as live.
    P5a,
    /// A viewer with an honest path is live.
    P5b,
    /// Revocation spreads.
    P6,
    /// A raid does not reach the streamer.
    P7,
    /// Any one honest relay is enough.
    P8,
    /// No honest process exits unless an event tells it to. Always judged.
    Stability,
    /// The bounds on recovery and overload that the scenario states. Always judged.
    Resilience,
}

impl Property {
    /// Every property, in report order.
    pub const ALL: [Self; 11] = [
        Self::P1,
        Self::P2,
        Self::P3,
        Self::P4,
        Self::P5a,
        Self::P5b,
        Self::P6,
        Self::P7,
        Self::P8,
        Self::Stability,
        Self::Resilience,
    ];
}

/// A scenario's `[pass]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Criteria {
    /// The properties that decide the run.
    pub properties: Vec<Property>,
    /// The largest lag that may be called live (P5).
    pub live_lag_max_s: f64,
    /// The share of honest-path viewer time that must be live (P5b).
    pub live_share_min: f64,
    /// The same share within each cohort.
    pub cohort_live_share_min: f64,
    /// Any one viewer's longest breach of P5b.
    pub outage_max_s: f64,
    /// The start and end of a period in which the relays lack the capacity for P5b.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub live_exempt_s: Option<[f64; 2]>,
    /// From the first honest holder of two rivals to the last node's proof (P3).
    pub proof_max_s: f64,
    /// From two nodes holding one branch each, and reaching one honest witness or under three of any kind, to one node holding both (P3).
    pub fork_detect_max_s: f64,
    /// The same, from the time at which a witness becomes reachable if none was at first.
    /// The default is three times `fork_detect_max_s`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fork_rejoin_max_s: Option<f64>,
    /// From the request to the last node's revocation (P6).
    pub revocation_max_s: f64,
    /// The share of a contested channel's viewers that only malicious relays can inform (P6).
    pub isolated_viewer_share_max: f64,
    /// From a segment's last offer to `saved` (P4).
    pub save_max_s: f64,
    /// The share of segments that must meet `save_max_s`.
    pub saved_share_min: f64,
    /// From `saved` to five plain copies, or fewer in a network that needs fewer, while the streamer runs and reaches enough honest relays (P4).
    pub copy_max_s: f64,
    /// The same until the segment is spread.
    pub spread_max_s: f64,
    /// The share of the fetches of saved segments that may fail where no promise covers them (P4).
    pub saved_lost_share_max: f64,
    /// The time that a cold client gets to fetch a saved segment (P4).
    pub fetch_max_s: f64,
    /// The streamer's traffic per byte offered in a raid, relative to before it (P7).
    pub streamer_growth_max: f64,
    /// From the end of the last timed event until 99% of viewers are live and stay so.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovery_max_s: Option<f64>,
    /// The live share of viewers that have been live before in their session.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub established_live_share_min: Option<f64>,
    /// Goodput in the second half of a raid or `go_live` event, relative to the run's best.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub goodput_share_min: Option<f64>,
    /// The share of parts that play at the highest rendition that the viewer's link carries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub best_rendition_share_min: Option<f64>,
    /// Any node's messages, signature checks or dials in 10 s, relative to the bound on work.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub work_ratio_max: Option<f64>,
    /// The share of segments that are still unsaved at the end, those offered in an outage included.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsaved_share_max: Option<f64>,
}

impl Default for Criteria {
    /// The bounds that Gust promises, with a share of 0.1% for noise.
    fn default() -> Self {
        Self {
            properties: Property::ALL.to_vec(),
            live_lag_max_s: 5.0,
            live_share_min: 0.999,
            cohort_live_share_min: 0.99,
            outage_max_s: 5.0,
            live_exempt_s: None,
            proof_max_s: 10.0,
            fork_detect_max_s: 10.0,
            fork_rejoin_max_s: None,
            revocation_max_s: 10.0,
            isolated_viewer_share_max: 0.0005,
            save_max_s: 10.0,
            saved_share_min: 0.999,
            copy_max_s: 30.0,
            spread_max_s: 120.0,
            saved_lost_share_max: 0.0,
            fetch_max_s: 10.0,
            streamer_growth_max: 1.5,
            recovery_max_s: None,
            unsaved_share_max: None,
            goodput_share_min: None,
            best_rendition_share_min: None,
            work_ratio_max: None,
            established_live_share_min: None,
        }
    }
}

/// A scenario's `[goals]` table: upper bounds on report figures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Goals {
    /// Bound on `latency_p99_ms`.
    pub latency_p99_ms: Option<f64>,
    /// Bound on `join_p99_ms`.
    pub join_p99_ms: Option<f64>,
    /// Bound on `overhead`.
    pub overhead_max: Option<f64>,
    /// Bound on `saved_lost_share`.
    pub saved_lost_share_max: Option<f64>,
}
