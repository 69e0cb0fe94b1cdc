//! The entries of a scenario's `churn` list.

use serde::{Deserialize, Serialize};

/// One kind of change that affects honest relays at a constant rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Churn {
    pub kind: ChurnKind,
    /// The changes in an hour, as a share of the relays that run from the start.
    pub share_per_hour: f64,
    /// `None` is the end of the warm-up.
    pub start_s: Option<f64>,
    /// `None` is the end of load.
    pub end_s: Option<f64>,
    /// The length of a sleep or a firewall, or the time until a replacement starts.
    pub for_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChurnKind {
    /// A relay loses its power and its disk for good, and one with a new key joins its group.
    Replace,
    Sleep,
    Move,
    Firewall,
}
