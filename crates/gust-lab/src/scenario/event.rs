//! The entries of a scenario's `events` list.

use gust_check::{ChannelRank, CrashMode};
pub use gust_malicious::Behaviour;
use serde::{Deserialize, Serialize};

/// One scheduled event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "EventTable", into = "EventTable")]
pub struct Event {
    pub at_s: f64,
    pub for_s: Option<f64>,
    pub id: Option<String>,
    /// The file's `when` and `channel`.
    pub trigger: Option<Trigger>,
    pub kind: EventKind,
}

/// Delays an event to the next saved or signed segment of `channel`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trigger {
    pub kind: TriggerKind,
    pub channel: ChannelRank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TriggerKind {
    Saved,
    Signed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum EventKind {
    Raid {
        from_channel: Option<ChannelRank>,
        channel: ChannelRank,
        #[serde(default)]
        moved: u32,
        #[serde(default)]
        new: u32,
        over_s: f64,
        /// `None` spreads the arrivals evenly.
        front_share: Option<f64>,
        /// The moved viewers follow a signed notice.
        #[serde(default)]
        announced: bool,
        /// The new viewers have `viewers.weight`, like the steady audience.
        #[serde(default)]
        weighted: bool,
    },
    Malicious {
        #[serde(default)]
        target: Target,
        behaviours: Vec<Behaviour>,
        #[serde(default = "super::get_default::<1, _>")]
        share: f64,
        delay_s: Option<f64>,
        rate_per_s: Option<f64>,
    },
    Eclipse {
        target: Target,
        by: String,
        #[serde(default)]
        honest_relays: u32,
    },
    Crash {
        #[serde(default)]
        target: Target,
        mode: CrashMode,
    },
    Pause {
        #[serde(default)]
        target: Target,
    },
    Sleep {
        #[serde(default)]
        target: Target,
    },
    Move {
        #[serde(default)]
        target: Target,
    },
    Firewall {
        #[serde(default)]
        target: Target,
    },
    Partition {
        side: Vec<String>,
        #[serde(default)]
        one_way: bool,
    },
    Degrade {
        #[serde(default)]
        target: Target,
        mbit_s: Option<f64>,
        #[serde(default)]
        delay_ms: f64,
    },
    Starve {
        #[serde(default)]
        target: Target,
        share: f64,
    },
    GoLive {
        count: u32,
    },
    DiskFull {
        #[serde(default)]
        target: Target,
    },
    ClockStep {
        #[serde(default)]
        target: Target,
        offset_ms: f64,
    },
    StreamStop {
        channel: ChannelRank,
        mode: StopMode,
    },
    RotateKey {
        channel: ChannelRank,
    },
    LeakKey {
        channel: ChannelRank,
        #[serde(default)]
        target: Target,
        mode: LeakMode,
        #[serde(default)]
        seq_offset: i64,
    },
    RevokeKey {
        channel: ChannelRank,
        /// `None` is the streamer's site.
        site: Option<String>,
    },
    Equivocate {
        channel: ChannelRank,
        #[serde(default)]
        target: Target,
        mode: EquivocateMode,
        #[serde(default = "super::get_default::<1, _>")]
        segments: u32,
        #[serde(default)]
        seq_offset: i64,
    },
    Audit {
        #[serde(default)]
        sample: u32,
        #[serde(default)]
        over_s: f64,
    },
}

/// Selects the nodes that an event acts on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Target {
    pub role: Role,
    pub group: Option<String>,
    pub site: Option<String>,
    pub domain: Option<String>,
    pub channel: Option<ChannelRank>,
    /// `None` takes every match.
    pub count: Option<u32>,
    pub of: Option<String>,
    pub pick: Pick,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[default]
    Relay,
    Viewer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    #[default]
    Random,
    Busiest,
    Ingest,
    Holders,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StopMode {
    Crash,
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeakMode {
    Continue,
    Jump,
    Backdate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EquivocateMode {
    SameKey,
    SecondKey,
    PrevOnly,
}

impl EventKind {
    /// Returns the event's `target`, if its kind has one.
    pub fn get_target(&self) -> Option<&Target> {
        match self {
            Self::Malicious { target, .. }
            | Self::Eclipse { target, .. }
            | Self::Crash { target, .. }
            | Self::Pause { target }
            | Self::Sleep { target }
            | Self::Move { target }
            | Self::Firewall { target }
            | Self::Degrade { target, .. }
            | Self::Starve { target, .. }
            | Self::DiskFull { target }
            | Self::ClockStep { target, .. }
            | Self::LeakKey { target, .. }
            | Self::Equivocate { target, .. } => Some(target),
            _ => None,
        }
    }

    /// Returns the channel that the event acts on, if its kind has one.
    pub fn get_channel(&self) -> Option<ChannelRank> {
        match self {
            Self::Raid { channel, .. }
            | Self::StreamStop { channel, .. }
            | Self::RotateKey { channel }
            | Self::LeakKey { channel, .. }
            | Self::RevokeKey { channel, .. }
            | Self::Equivocate { channel, .. } => Some(*channel),
            _ => None,
        }
    }
}

/// An event as the file spells it: `channel` belongs to the kind, to `when`, or to both.
#[derive(Serialize, Deserialize)]
struct EventTable {
    at_s: f64,
    for_s: Option<f64>,
    id: Option<String>,
    when: Option<TriggerKind>,
    #[serde(flatten)]
    fields: toml::Table,
}

const KINDS_WITH_CHANNEL: [&str; 6] = [
    "raid",
    "stream_stop",
    "rotate_key",
    "leak_key",
    "revoke_key",
    "equivocate",
];

impl TryFrom<EventTable> for Event {
    type Error = String;

    fn try_from(table: EventTable) -> Result<Self, String> {
        let EventTable {
            at_s,
            for_s,
            id,
            when,
            mut fields,
        } = table;
        let mut trigger = None;
        if let Some(kind) = when {
            let channel = fields
                .get("channel")
                .and_then(|value| value.as_integer()?.try_into().ok());
            trigger = Some(Trigger {
                kind,
                channel: channel.ok_or("`when` requires a `channel` rank")?,
            });
            let kind_name = fields
                .get("kind")
                .and_then(toml::Value::as_str)
                .unwrap_or_default();
            if !KINDS_WITH_CHANNEL.contains(&kind_name) {
                fields.remove("channel");
            }
        }
        let mut kind: EventKind = fields
            .try_into()
            .map_err(|error| error.message().to_owned())?;
        if let EventKind::Eclipse { target, .. } = &mut kind {
            target.role = Role::Viewer;
        }
        Ok(Self {
            at_s,
            for_s,
            id,
            trigger,
            kind,
        })
    }
}

impl From<Event> for EventTable {
    fn from(event: Event) -> Self {
        let Event {
            at_s,
            for_s,
            id,
            trigger,
            kind,
        } = event;
        let mut fields = toml::Table::try_from(kind).expect("every EventKind variant is a table");
        if let Some(trigger) = trigger {
            fields.insert("channel".into(), trigger.channel.into());
        }
        Self {
            at_s,
            for_s,
            id,
            when: trigger.map(|trigger| trigger.kind),
            fields,
        }
    }
}
