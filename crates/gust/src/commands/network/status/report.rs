//! The figures of `gust network status`, in the shape of its JSON.

use std::collections::{BTreeMap, BTreeSet};

use gust_log::RelayId;
use gust_net::client::{ProbeVerdict, RelayState, RelayStatus};
use gust_wire::RelayHealth;
use serde::Serialize;

/// No relay has more, so that one that lies cannot move the totals far.
const MAX_VIEWERS_PER_MBIT: u64 = 20;
const MAX_DISK_BYTES: u64 = 100_000_000_000_000;

#[derive(Serialize)]
pub struct Report {
    pub time_seconds: u64,
    pub summary: Summary,
    pub relays: Vec<RelayRow>,
}

/// All but `states` cover the relays that are up.
#[derive(Default, Serialize)]
pub struct Summary {
    pub states: BTreeMap<&'static str, u64>,
    pub versions: BTreeMap<String, u64>,
    pub problems: BTreeMap<String, u64>,
    pub probes: BTreeMap<&'static str, u64>,
    pub domain_count: usize,
    pub capacity_mbit: f64,
    pub browser_capacity_mbit: f64,
    /// The part of that which Safari and browsers without UDP can reach.
    pub websocket_capacity_mbit: f64,
    pub sent_mbit: f64,
    pub viewer_count: u64,
    pub stored_bytes: u64,
    pub disk_limit_bytes: u64,
}

#[derive(Serialize)]
pub struct RelayRow {
    pub id: String,
    pub domain: String,
    pub state: &'static str,
    pub version: Option<String>,
    pub problems: Vec<String>,
    pub probe: Option<&'static str>,
    pub address: String,
    pub browser_url: Option<String>,
    pub webtransport_address: Option<String>,
    /// The certified weight, or the lower capacity that the relay advertises.
    pub weight_mbit: u32,
    pub has_storage: bool,
    pub renewed_at_seconds: Option<u64>,
    pub expires_at_seconds: u64,
    pub load: Option<Load>,
}

/// A relay's own figures, within what its certificate allows.
#[derive(Serialize)]
pub struct Load {
    pub capacity_mbit: f64,
    pub sent_mbit: f64,
    pub cpu_percent: u8,
    pub viewer_count: u64,
    pub channel_count: u64,
    pub stored_bytes: u64,
    pub disk_limit_bytes: u64,
}

impl Report {
    pub fn new(
        time_seconds: u64,
        relays: &[RelayStatus],
        verdicts: &BTreeMap<RelayId, ProbeVerdict>,
    ) -> Self {
        let create_row =
            |relay: &RelayStatus| RelayRow::new(relay, verdicts.get(&relay.advertisement.id()));
        let relays = Vec::from_iter(relays.iter().map(create_row));
        Self {
            time_seconds,
            summary: Summary::new(&relays),
            relays,
        }
    }
}

impl Summary {
    fn new(relays: &[RelayRow]) -> Self {
        let mut summary = Self {
            states: RelayState::ALL.map(|state| (state.as_label(), 0)).into(),
            ..Self::default()
        };
        let mut domains = BTreeSet::new();
        for relay in relays {
            *summary.states.entry(relay.state).or_default() += 1;
            if relay.is_up() {
                domains.insert(&relay.domain);
                summary.add_relay(relay);
            }
        }
        summary.domain_count = domains.len();
        summary
    }

    fn add_relay(&mut self, relay: &RelayRow) {
        *self.versions.entry(relay.get_version().into()).or_default() += 1;
        for problem in &relay.problems {
            *self.problems.entry(problem.clone()).or_default() += 1;
        }
        if let Some(verdict) = relay.probe {
            *self.probes.entry(verdict).or_default() += 1;
        }
        let load = relay.load.as_ref();
        let capacity_mbit = load.map_or(relay.weight_mbit.into(), |load| load.capacity_mbit);
        self.capacity_mbit += capacity_mbit;
        if relay.browser_url.is_some() {
            self.websocket_capacity_mbit += capacity_mbit;
        }
        if relay.browser_url.is_some() || relay.webtransport_address.is_some() {
            self.browser_capacity_mbit += capacity_mbit;
        }
        if let Some(load) = load {
            self.sent_mbit += load.sent_mbit;
            self.viewer_count += load.viewer_count;
            self.stored_bytes += load.stored_bytes;
            self.disk_limit_bytes += load.disk_limit_bytes;
        }
    }
}

impl RelayRow {
    fn new(status: &RelayStatus, verdict: Option<&ProbeVerdict>) -> Self {
        let mut problems = BTreeSet::from_iter(status.problems.iter().cloned());
        if let Some(ProbeVerdict::Failed(findings)) = verdict {
            problems.extend(findings.iter().map(|finding| finding.as_label().into()));
        }
        let relay = &status.advertisement;
        let weight_mbit = relay.weight_mbit();
        Self {
            id: relay.id().to_string(),
            domain: relay.domain().to_string(),
            state: status.state.as_label(),
            version: relay.software_version().map(|version| version.to_string()),
            problems: Vec::from_iter(problems),
            probe: verdict.map(ProbeVerdict::as_label),
            address: relay.address.to_string(),
            browser_url: relay.browser_url.as_deref().map(String::from),
            webtransport_address: (relay.webtransport_key())
                .map(|key| gust_wire::format_webtransport_address(&relay.address, key).to_string()),
            weight_mbit,
            has_storage: relay.has_storage(),
            renewed_at_seconds: status.renewed_at_seconds,
            expires_at_seconds: relay.certificate.expires_at_seconds,
            load: (status.health.as_ref()).map(|health| Load::new(health, weight_mbit)),
        }
    }

    pub fn is_up(&self) -> bool {
        self.state == RelayState::Up.as_label()
    }

    pub fn get_version(&self) -> &str {
        self.version.as_deref().unwrap_or("unknown")
    }
}

impl Load {
    fn new(health: &RelayHealth, weight_mbit: u32) -> Self {
        let convert_rate =
            |bytes_per_second: u64| (bytes_per_second as f64 / 125_000.0).min(weight_mbit.into());
        let disk_limit_bytes = health.disk_limit_bytes.min(MAX_DISK_BYTES);
        Self {
            capacity_mbit: convert_rate(health.capacity_bytes_per_second),
            sent_mbit: convert_rate(health.sent_bytes_per_second),
            cpu_percent: health.cpu_percent.min(100),
            viewer_count: (health.viewer_count).min(u64::from(weight_mbit) * MAX_VIEWERS_PER_MBIT),
            channel_count: health.channel_count,
            stored_bytes: health.stored_bytes.min(MAX_DISK_BYTES),
            disk_limit_bytes,
        }
    }
}
