//! The control records of a network that has been running since long before a simulation starts.

use gust_check::SECOND;
use gust_log::{ControlRecord, LeaseHorizon, LeaseStanding, RelayLease, Signed};
use gust_swarm::control::RecordSet;
use rand::prelude::*;

use super::RELAY_LEAD_TIME;
use super::host::LOAD_START_UNIX_TIME;
use crate::actors::{Environment, derive_key};
use crate::workload::{Party, derive_rng};

/// Returns the advertisement and the lease of each relay that runs from the start. Their renewals fall
/// due at an even rate.
pub(super) fn create_initial_records(environment: &Environment) -> RecordSet {
    let plan = &environment.plan;
    let duration = environment.build_network(Party::Relay(0)).lease;
    let start_seconds = ((LOAD_START_UNIX_TIME - RELAY_LEAD_TIME) / SECOND) as u64;
    let mut rng = derive_rng(plan.scenario.seed, "lease", 0);
    let relays = (0..).zip(plan.relays.iter().zip(&environment.advertisements));
    relays
        .filter(|(_, (relay, _))| relay.start_time == 0)
        .flat_map(|(index, (_, advertisement))| {
            let age_seconds = rng.random_range(0..duration.get_renewal_interval().as_secs());
            let signed_at_seconds = start_seconds - age_seconds;
            let lease = RelayLease {
                relay: advertisement.id(),
                signed_at_seconds,
                standing: LeaseStanding::Member,
                ranked_since_seconds: 0,
                horizon: LeaseHorizon {
                    lapsed_before_seconds: signed_at_seconds - duration.get_lifetime().as_secs(),
                    settled_before_seconds: 0,
                },
            };
            let lease = Signed::sign(lease, &derive_key(plan, Party::Relay(index)));
            [
                ControlRecord::Advertisement(advertisement.clone()),
                ControlRecord::Lease(lease),
            ]
        })
        .collect()
}
