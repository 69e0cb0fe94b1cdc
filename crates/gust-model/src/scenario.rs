//! What a seed does, as data.

use gust_testnet::{Behaviour, NetworkConfig};

/// This seed and all later ones are of [`Family::Volunteers`].
const FIRST_VOLUNTEERS_SEED: u64 = 1_000_000_000;

/// A kind of scenario. The seed's remainder selects it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Family {
    /// A random mix of every fault, for safety.
    Faults,
    /// Partitions, shutdowns and departures that outlast the leases, for safety.
    Leases,
    /// A fifth of the relays absent, for availability.
    Absent,
    /// A fifth of the relays colluding and 5% absent, for availability.
    Colluding,
    /// Hours of churn among 200 relays, of which a fifth collude. A seed takes minutes.
    Volunteers,
}

impl Family {
    /// Returns the family of `seed`.
    pub fn from_seed(seed: u64) -> Self {
        match seed % 10 {
            _ if seed >= FIRST_VOLUNTEERS_SEED => Self::Volunteers,
            0 => Self::Absent,
            1 => Self::Colluding,
            2 | 3 => Self::Leases,
            _ => Self::Faults,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub family: Family,
    pub network: NetworkConfig,
    /// The key with which each channel's streamer publishes.
    pub channel_keys: Vec<KeyKind>,
    /// `None` stands for the default, which no such scenario outlasts.
    pub lease_seconds: Option<u64>,
    /// The `--part-duration` of every publisher.
    pub part_duration_ms: u64,
    /// In order of their times, which are milliseconds after the relays are ready.
    pub steps: Vec<(u64, Action)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    Identity,
    Exported,
}

/// Where a host is while the network is partitioned. Either side can be the larger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Main,
    Other,
}

/// Who runs a publisher.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Streamer,
    /// A second encoder of the streamer, with a state directory of its own.
    Standby,
    /// Someone with a stolen exported key.
    Thief,
}

/// The state directory with which a publisher starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpoolSource {
    Previous,
    Backup,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Finish,
    Kill,
    PowerLoss,
}

/// A relay, as the scenario names it before the ranks are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Index(usize),
    /// In the first channel's storage order at the start.
    Rank(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayFault {
    Kill,
    PowerLoss,
    Pause,
    Firewall,
    SlowDisk,
    /// It restarts at once with an empty disk.
    WipeDisk,
    /// It restarts at once with its backup.
    RestoreDisk,
    /// It never returns.
    Depart,
    /// Its operator runs `gust relay leave`. Its recovery is a restart.
    Leave,
}

/// Which packets a partition loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Both,
    FromOther,
    FromMain,
    /// Like `Both`, but colluders reach every host.
    SpannedByColluders,
}

/// A command that reads a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKind {
    DefaultFetch,
    ShowFetch,
    RangeFetch,
    Status,
    Shows,
    /// With `--only-relay`.
    PinnedStatus,
    Rewind,
    File,
    Pipe,
}

/// What a read may expect of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Nothing: it may fail.
    Faults,
    /// Every relay that has not departed is back, so it must succeed.
    Recovered,
    /// It counts toward the availability.
    Measured,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// Starts a run, and kills any earlier one of that channel and role.
    Publish {
        channel: usize,
        role: Role,
        side: Side,
        spool: SpoolSource,
    },
    EndRun {
        channel: usize,
        role: Role,
        ending: Ending,
    },
    /// The following actions of a streamer concern the first channel.
    BackUpSpool,
    PauseStreamer {
        duration_ms: u64,
    },
    /// Cuts the streamer off from every relay.
    IsolateStreamer {
        duration_ms: u64,
    },
    /// Delays the uploads of the streamer's backlog, as a full uplink does, until the network recovers.
    DelayUploads {
        delay_ms: u64,
    },
    /// Runs `gust key revoke` for every key so far.
    Revoke,
    /// Runs `gust key vouch` for the streamer's state directory.
    Vouch,
    Raid,
    Read {
        channel: usize,
        kind: ReadKind,
        side: Side,
        phase: Phase,
    },
    /// Cuts every running viewer off from every relay.
    IsolateViewers {
        duration_ms: u64,
    },
    Fail {
        targets: Vec<Target>,
        fault: RelayFault,
    },
    /// Ends the temporary faults of these relays.
    Recover {
        targets: Vec<Target>,
    },
    /// Makes the clocks of these relays wrong by `offset_ms` until they recover.
    StepClock {
        targets: Vec<Target>,
        offset_ms: i64,
    },
    BackUpRelays,
    /// New relays, with weights that give them the first ranks if `is_heavy`.
    Join {
        count: usize,
        side: Side,
        is_heavy: bool,
    },
    Collude {
        targets: Vec<Target>,
        behaviours: Vec<Behaviour>,
    },
    /// Puts `targets` on [`Side::Other`].
    Partition {
        targets: Vec<Target>,
        cut: Cut,
    },
    Heal,
    /// Ends every temporary fault, for good.
    RecoverAll,
    /// Stops the viewers and publishers, and waits for the other commands.
    Stop,
}
