//! The data that the director exchanges with actors. It is serializable, because a backend may
//! run them in different processes.

use gust_check::{ChannelRank, FaultKind, KeySerial, RelayIndex, SessionIndex, SiteIndex, Time};
use gust_log::{Part, SessionKey, SignedHeader};
use serde::{Deserialize, Serialize};

use crate::workload::Party;

/// An event's index in the scenario. The changes of its churn follow the events.
pub type EventIndex = u32;

/// What an actor tells the director.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Observation {
    /// A streamer signed the last part of a segment. Only for channels that an event names.
    Signed { channel: ChannelRank },
    /// A streamer reported a segment as saved. `ackers` is in order of arrival.
    Saved {
        channel: ChannelRank,
        sequence: u64,
        ackers: Vec<RelayIndex>,
    },
    /// A streamer started to use a session key. Only for channels that an event names.
    KeyUsed {
        channel: ChannelRank,
        serial: KeySerial,
    },
    /// A streamer started to use `key`, and the scenario has `backdate_freshness`.
    KeyLeaked {
        channel: ChannelRank,
        key: Box<SessionKey>,
    },
    /// A relay wrote a segment to its disk. Only for channels that an event names.
    Stored {
        relay: RelayIndex,
        channel: ChannelRank,
        sequence: u64,
    },
    /// Bytes transferred since the previous such observation.
    Traffic {
        relay: RelayIndex,
        flow: Flow,
        byte_count: u64,
    },
    /// Answers [`ClientAction::ExportKey`].
    KeyExported {
        event: EventIndex,
        export: Option<Box<KeyExport>>,
    },
    /// The streamer signed a part that the `prev_only` encoder of `event` must copy.
    PartExported { event: EventIndex, part: Part },
}

/// The traffic that a `busiest` or `ingest` pick compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Flow {
    /// Sent by the relay, for one channel or for all.
    Egress(Option<ChannelRank>),
    /// Sent to the relay by a channel's streamer.
    Ingest(ChannelRank),
}

/// What a thief or second encoder takes from the streamer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyExport {
    /// The key to sign with.
    pub key: SessionKey,
    /// The streamer's newest header.
    pub head: SignedHeader,
    /// The first sequence to sign.
    pub first_sequence: u64,
    /// The streamer's header from which the rival chain continues, if there is one.
    pub fork_point: Option<SignedHeader>,
}

/// What the director asks of the backend.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Action {
    /// Applies a fault of the network, or of a host's power, address, CPU, disk or clock.
    StartFault { event: EventIndex, fault: FaultKind },
    /// Undoes the `StartFault` of `event`.
    EndFault { event: EventIndex, fault: FaultKind },
    /// Passes `action` to a relay's actor. The backend repeats the newest one after a restart.
    Relay {
        relay: RelayIndex,
        action: RelayAction,
    },
    /// Passes `action` to a client's actor, unless that has finished.
    Client { party: Party, action: ClientAction },
    /// Starts a cold client with an unlimited link at `site`.
    Spawn {
        party: Party,
        site: SiteIndex,
        task: Box<ClientTask>,
    },
}

/// An instruction for [`crate::actors::RelayActor`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum RelayAction {
    /// Starts the behaviours of the `malicious` event `event`, in place of any earlier ones.
    StartAttack {
        event: EventIndex,
        colluders: Vec<RelayIndex>,
        leaked_keys: Vec<SessionKey>,
    },
    /// Returns to honest behaviour.
    StopAttack,
}

/// An instruction for [`crate::actors::ClientActor`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ClientAction {
    /// A streamer or viewer loses its memory and its connections.
    Crash,
    /// A crashed streamer or viewer starts again.
    Restart,
    /// A streamer ends its broadcast.
    EndStream,
    /// A streamer moves to a new session key.
    RotateKey,
    /// A streamer answers with [`Observation::KeyExported`].
    ExportKey { event: EventIndex },
    /// A `prev_only` encoder signs this part again with another backlink.
    CopyPart(Part),
    /// A rewind session starts at `sequence`, or at the live edge if nothing is saved.
    Rewind {
        session: SessionIndex,
        sequence: Option<u64>,
    },
}

/// The job of a client that an event starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ClientTask {
    /// The thief or second encoder of `event` publishes through `relays`.
    PublishRival {
        event: EventIndex,
        relays: Vec<RelayIndex>,
        export: Box<KeyExport>,
    },
    /// The owner revokes every key below `floor`.
    Revoke {
        channel: ChannelRank,
        floor: KeySerial,
    },
    /// The owner of the first of `channels` sends its viewers to the second. `serial` and
    /// `sequence` are those of its broadcast.
    AnnounceRaid {
        channels: [ChannelRank; 2],
        serial: KeySerial,
        sequence: u64,
    },
    /// An auditor at `site` fetches one saved segment.
    Fetch {
        channel: ChannelRank,
        sequence: u64,
        site: SiteIndex,
        start_time: Time,
    },
}
