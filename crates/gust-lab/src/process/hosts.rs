//! The host list, and the placement of relays and clients on hosts.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use gust_check::{MILLISECOND, SiteIndex, Time};
use serde::{Deserialize, Serialize};

use crate::scenario::{ChurnKind, EventKind, Scenario};
use crate::workload::{Party, Plan};

/// The properties allow no more slack than this.
const MAX_CLOCK_UNCERTAINTY_MS: u32 = 100;

/// The file given to `gust-lab run --hosts`.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostList {
    /// The address on which the coordinator waits for the hosts.
    pub listen: String,
    /// The `host:port` of each relay, in scenario order.
    pub relays: Vec<String>,
    /// The site of each load host.
    pub load_sites: Option<Vec<String>>,
    /// The number of load hosts, if each may run clients of any site.
    pub load_count: Option<u16>,
    /// Emulate the scenario's links. Turn it off if the real network provides them.
    pub emulate_links: bool,
    /// How far the wall clocks of two hosts may differ.
    pub clock_uncertainty_ms: u32,
}

impl Default for HostList {
    fn default() -> Self {
        Self {
            listen: "127.0.0.1:4000".into(),
            relays: Vec::new(),
            load_sites: None,
            load_count: None,
            emulate_links: true,
            clock_uncertainty_ms: MAX_CLOCK_UNCERTAINTY_MS,
        }
    }
}

impl HostList {
    /// Reads the host list at `path`.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the host list {path:?}"))?;
        toml::from_str(&text).with_context(|| format!("invalid host list {path:?}"))
    }

    /// Returns each load host's site. By default `cluster.load_nodes` are spread by the viewers' weights.
    pub(super) fn resolve_load_sites(
        &self,
        scenario: &Scenario,
    ) -> anyhow::Result<Vec<Option<SiteIndex>>> {
        match (&self.load_sites, self.load_count, &scenario.cluster) {
            (Some(names), None, _) => names
                .iter()
                .map(|name| {
                    scenario
                        .find_site(name)
                        .map(Some)
                        .with_context(|| format!("load_sites names the unknown site {name:?}"))
                })
                .collect(),
            (None, Some(count), _) => Ok(vec![None; count.into()]),
            (None, None, Some(cluster)) => {
                let weights = &scenario.viewers.site_weights;
                let (mut sites, mut share) = (Vec::new(), 0.0);
                for (site, weight) in (0..).zip(weights) {
                    share += weight / weights.iter().sum::<f64>();
                    sites.resize(
                        (share * f64::from(cluster.load_nodes)).round() as usize,
                        Some(site),
                    );
                }
                Ok(sites)
            }
            _ => bail!("the host list needs exactly one of load_sites and load_count"),
        }
    }
}

/// Where everything runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub relay_addresses: Vec<String>,
    /// The site of each load host; `None` is any site.
    pub load_sites: Vec<Option<SiteIndex>>,
    pub emulates_links: bool,
    pub clock_uncertainty: Time,
}

impl Layout {
    pub fn validate(&self, plan: &Plan) -> anyhow::Result<()> {
        let (address_count, relay_count) = (self.relay_addresses.len(), plan.relays.len());
        ensure!(
            address_count == relay_count,
            "the host list has {address_count} relays, and the scenario has {relay_count}"
        );
        ensure!(
            !self.load_sites.is_empty(),
            "the host list has no load host"
        );
        ensure!(
            self.clock_uncertainty <= Time::from(MAX_CLOCK_UNCERTAINTY_MS) * MILLISECOND,
            "clock_uncertainty_ms exceeds {MAX_CLOCK_UNCERTAINTY_MS}"
        );
        let changes_links = |kind: &EventKind| {
            matches!(
                kind,
                EventKind::Partition { .. } | EventKind::Eclipse { .. } | EventKind::Degrade { .. }
            )
        };
        ensure!(
            self.emulates_links
                || !plan
                    .scenario
                    .events
                    .iter()
                    .any(|event| changes_links(&event.kind)),
            "partition, eclipse and degrade events need emulate_links = true"
        );
        ensure!(
            plan.scenario.viewers.weight <= Some(1),
            "viewers.weight needs --backend simulator"
        );
        let mut events = plan.scenario.events.iter().map(|event| &event.kind);
        let mut changes = plan.churn.iter().map(|change| change.kind);
        ensure!(
            !events.any(|kind| matches!(kind, EventKind::Move { .. } | EventKind::Firewall { .. }))
                && !changes.any(|kind| matches!(kind, ChurnKind::Move | ChurnKind::Firewall)),
            "move and firewall need --backend simulator"
        );
        Ok(())
    }

    /// Returns the index of the load host that runs `party`, preferring hosts at its `site`.
    pub fn select_load_host(&self, party: Party, site: SiteIndex) -> u32 {
        let local_hosts = || {
            (0..)
                .zip(&self.load_sites)
                .filter(move |(_, host_site)| **host_site == Some(site))
        };
        let local_host = party
            .to_index()
            .checked_rem(local_hosts().count() as u64)
            .and_then(|index| local_hosts().nth(index as usize));
        local_host.map_or(
            (party.to_index() % self.load_sites.len() as u64) as u32,
            |(host, _)| host,
        )
    }
}
