//! The behaviours of a malicious relay.

use serde::{Deserialize, Serialize};

/// One way to misbehave.
#[allow(missing_docs, reason = "docs/scenarios.md describes the variants")]
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Behaviour {
    Forge,
    Alter,
    Replay,
    CrossStream,
    Reorder,
    Withhold,
    Drip,
    Delay,
    StaleHead,
    DropControl,
    ForgeControl,
    AckAndDrop,
    LieDomain,
    Lure,
    Malformed,
    Flood,
    SplitView,
    BackdateFreshness,
    WithholdLater,
    ForceLowQuality,
    SwapRenditions,
    Throttle,
    HideSegments,
    IgnoreControl,
}
