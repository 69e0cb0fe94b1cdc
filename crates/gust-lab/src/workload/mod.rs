//! The seeded, open-loop workload of a scenario.
//!
//! A [`Plan`] is a pure function of the scenario, so every shard and host computes the same one
//! and takes its share. Sessions take 40 bytes each; offers, payloads, bootstrap lists and clock
//! offsets are computed on demand.

mod bootstrap;
mod channel;
mod churn;
mod session;

use gust_check::{ChannelRank, Digest, RelayIndex, SessionIndex, SessionInfo, SiteIndex, Time};
use rand::prelude::*;

pub use bootstrap::Contacts;
pub use channel::{ChannelPlan, Offer, STREAMER_LEAD_TIME};
pub use churn::ChurnPlan;
pub use session::SessionPlan;

use self::bootstrap::Directory;
use crate::scenario::{Scenario, convert_milliseconds, convert_seconds};

/// An operator provides one core for this much link capacity, unless the scenario says otherwise.
const MBIT_S_PER_CORE: f64 = 2000.0;

/// The generator behind every draw. Its output is the same on every platform.
pub type SeededRng = rand_xoshiro::Xoshiro256PlusPlus;

/// Returns the independent random stream number `index` for `purpose`.
pub fn derive_rng(seed: u64, purpose: &str, index: u64) -> SeededRng {
    let fields = [seed, Digest::from_bytes(purpose.as_bytes()).0, index];
    SeededRng::seed_from_u64(Digest::from_bytes(fields.map(u64::to_le_bytes).as_flattened()).0)
}

/// Anything that has a clock and a bootstrap list.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum Party {
    /// A relay.
    Relay(RelayIndex),
    /// A channel's encoder.
    Streamer(ChannelRank),
    /// A viewing client, by [`SessionPlan::client`].
    Viewer(u32),
    /// The thief, second encoder or revoker of the event with this index.
    EventClient(u32),
    /// The cold client of one fetch.
    Auditor(u32),
}

impl Party {
    /// Returns a number that no other party has, for use as the `index` of [`derive_rng`].
    pub fn to_index(self) -> u64 {
        let (kind, index) = match self {
            Self::Relay(index) => (0, index),
            Self::Streamer(index) => (1, index),
            Self::Viewer(index) => (2, index),
            Self::EventClient(index) => (3, index),
            Self::Auditor(index) => (4, index),
        };
        kind << 32 | u64::from(index)
    }
}

/// One relay of the scenario.
#[derive(Clone, Debug, PartialEq)]
pub struct RelayPlan {
    /// The index of its group in `scenario.relays`.
    pub group: usize,
    /// Its site.
    pub site: SiteIndex,
    /// Its true failure domain.
    pub domain: String,
    /// Its link capacity, each way.
    pub mbit_s: f64,
    /// Its CPU capacity.
    pub cores: f64,
    /// Its disk quota.
    pub disk_bytes: u64,
    /// When it first starts. With 0 it is ready before the load starts.
    pub start_time: Time,
    /// It joins in place of a relay that has left.
    pub is_replacement: bool,
}

/// Everything about a run that is fixed before it starts.
#[derive(Debug, PartialEq)]
pub struct Plan {
    /// The validated scenario.
    pub scenario: Scenario,
    /// Relays, by [`RelayIndex`].
    pub relays: Vec<RelayPlan>,
    /// Channels in rank order, then those of `go_live` events. See [`Plan::get_channel`].
    pub channels: Vec<ChannelPlan>,
    /// Viewer sessions, by [`SessionIndex`]; not in time order. Shard them by `client`.
    pub sessions: Vec<SessionPlan>,
    /// For each event, the sessions that its viewer target selects; empty for other events.
    pub viewer_targets: Vec<Vec<SessionIndex>>,
    /// The changes that `scenario.churn` makes.
    pub churn: Vec<ChurnPlan>,
    directory: Directory,
}

impl Plan {
    /// Draws the workload of a validated `scenario`.
    pub fn new(scenario: Scenario) -> Self {
        let mut relays = plan_relays(&scenario);
        let churn = churn::plan_churn(&scenario, &mut relays);
        let channels = channel::plan_channels(&scenario);
        let (sessions, viewer_targets) = session::plan_sessions(&scenario);
        Self {
            directory: Directory::new(&scenario, &relays, &sessions, &viewer_targets),
            scenario,
            relays,
            channels,
            sessions,
            viewer_targets,
            churn,
        }
    }

    /// Returns the channel with popularity `rank`, counted from 1.
    pub fn get_channel(&self, rank: ChannelRank) -> &ChannelPlan {
        &self.channels[rank as usize - 1]
    }

    /// Returns the end of load: the last offers are due and the last viewers leave.
    pub fn get_load_end_time(&self) -> Time {
        convert_seconds(self.scenario.duration_s)
    }

    /// Returns the end of the drain period.
    pub fn get_end_time(&self) -> Time {
        convert_seconds(self.scenario.duration_s + self.scenario.drain_s)
    }

    /// Returns when the relays stop: the end of the drain period, or of the late audit.
    pub fn get_shutdown_time(&self) -> Time {
        let scenario = &self.scenario;
        // A segment may be saved at the end of the drain period, and its fetch then gets its full time.
        let audit_s = scenario
            .late_audit_age_s
            .map(|age_s| age_s + scenario.pass.fetch_max_s + 1.0);
        self.get_end_time() + audit_s.map_or(0, convert_seconds)
    }

    /// Returns the addresses that `party` starts with.
    pub fn draw_contacts(&self, party: Party) -> Contacts {
        let Party::Viewer(client) = party else {
            // Any fixed list of relays may have gone by the time that a replacement starts.
            let has_network_file = match party {
                Party::Relay(index) => self.relays[index as usize].is_replacement,
                _ => true,
            };
            return self.directory.draw_contacts(party, has_network_file);
        };
        let session = &self.sessions[client as usize];
        let is_established = self.scenario.viewers.steady_start
            && !session.is_raider
            && session.join_time < convert_seconds(self.scenario.warmup_s).max(1);
        let returning_share = self.scenario.viewers.returning_share.unwrap_or(0.0);
        self.directory.draw_viewer_contacts(
            client,
            session.channel,
            self.is_pinned(party),
            is_established || self.is_in_share(party, "returning", returning_share),
        )
    }

    /// Returns the distinct relays that `party` is given, except those that a viewer's seeds name.
    pub fn draw_bootstrap_relays(&self, party: Party) -> Vec<RelayIndex> {
        self.draw_contacts(party).list_relays()
    }

    /// Returns the relays that the network's seeds name.
    pub fn get_seed_relays(&self) -> &[RelayIndex] {
        self.directory.get_seed_relays()
    }

    /// Returns whether `party` is a viewer that contacts one relay only.
    pub fn is_pinned(&self, party: Party) -> bool {
        self.is_in_share(party, "pinned", self.scenario.viewers.pinned_share)
    }

    /// Returns whether `party` is a viewer that writes every part to a file.
    pub fn is_lossless(&self, party: Party) -> bool {
        self.is_in_share(party, "lossless", self.scenario.viewers.lossless_share)
    }

    fn is_in_share(&self, party: Party, label: &str, share: f64) -> bool {
        matches!(party, Party::Viewer(_))
            && share > 0.0
            && derive_rng(self.scenario.seed, label, party.to_index()).random_bool(share)
    }

    /// Returns the error of the wall clock of `party`, before any `clock_step`.
    pub fn draw_clock_offset(&self, party: Party) -> Time {
        let bound = convert_milliseconds(self.scenario.clock_error_ms);
        derive_rng(self.scenario.seed, "clock", party.to_index()).random_range(-bound..=bound)
    }

    /// Returns the attributes with which the log of `session` starts.
    pub fn build_session_info(&self, session: SessionIndex) -> SessionInfo {
        let SessionPlan {
            client,
            channel,
            site,
            link_class,
            is_raider,
            join_time,
            ..
        } = self.sessions[session as usize];
        let contacts = self.draw_contacts(Party::Viewer(client));
        SessionInfo {
            session,
            client,
            channel,
            site,
            link_class,
            is_raider,
            rewind_sequence: None,
            is_lossless: self.is_lossless(Party::Viewer(client)),
            join_time,
            follows_link: contacts.follows_link,
            bootstrap_relays: contacts.list_relays(),
        }
    }
}

impl std::fmt::Display for Plan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Scenario {
            name,
            duration_s,
            events,
            ..
        } = &self.scenario;
        write!(
            formatter,
            "{name:?}: {} relays, {} channels, {} viewer sessions, {} events, {duration_s} s of load",
            self.relays.len(),
            self.channels.len(),
            self.sessions.len(),
            events.len(),
        )
    }
}

fn plan_relays(scenario: &Scenario) -> Vec<RelayPlan> {
    let groups = scenario.relays.iter().enumerate();
    groups
        .flat_map(|(index, group)| {
            let relay = RelayPlan {
                group: index,
                site: scenario
                    .find_site(&group.site)
                    .expect("the scenario is validated"),
                domain: group.domain.clone(),
                mbit_s: group.mbit_s,
                cores: group
                    .cores
                    .unwrap_or((group.mbit_s / MBIT_S_PER_CORE).ceil()),
                disk_bytes: group.disk_mib << 20,
                start_time: convert_seconds(group.start_s),
                is_replacement: false,
            };
            std::iter::repeat_n(relay, group.count as usize)
        })
        .collect()
}
