//! The state of every relay of a network, for which a client needs no key.

use std::collections::BTreeMap;

use gust_log::{Advertisement, ChannelId, ControlRecord, LeaseStanding, RecordKey, RecordKind};
use gust_transport::{Clock, SystemClock};
use gust_wire::{Contact, Network, RelayHealth};

use super::health_survey::{HealthAnswer, survey_health};
use super::records::query_roster;
use super::submit::{DeliveryError, query_network_time};

/// One relay of [`query_network_status`].
#[derive(Clone, Debug)]
pub struct RelayStatus {
    /// Its verified roster entry.
    pub advertisement: Advertisement,
    /// What its signed records and a dial show.
    pub state: RelayState,
    /// The Unix time of its latest lease.
    pub renewed_at_seconds: Option<u64>,
    /// Labels such as `storage_full`, from the relay or from its records.
    pub problems: Vec<String>,
    /// Its own figures, if it is up and was not too busy. Their `problems` have moved to the field above.
    pub health: Option<RelayHealth>,
}

/// Whether a relay takes part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RelayState {
    /// Its lease is current, and it answered.
    Up,
    /// Its lease is current and it did not answer, or it says that other relays cannot dial it.
    Unreachable,
    /// Its lease or certificate has run out, or it has left. It is not dialled.
    Lapsed,
    /// The authority has expelled it. It is not dialled.
    Denied,
}

impl RelayState {
    /// In the order of declaration.
    pub const ALL: [Self; 4] = [Self::Up, Self::Unreachable, Self::Lapsed, Self::Denied];

    /// Returns the name in reports.
    pub fn as_label(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Unreachable => "unreachable",
            Self::Lapsed => "lapsed",
            Self::Denied => "denied",
        }
    }
}

/// Reads the roster from some of the bootstrap relays of `network`, and dials each relay whose lease is current.
/// The result is sorted by ID.
pub async fn query_network_status(network: &Network) -> Result<Vec<RelayStatus>, DeliveryError> {
    let time_query = query_network_time(network, ChannelId(network.id().0));
    let (records, unix_ms) = futures_util::future::join(query_roster(network), time_query).await;
    let (records, unix_ms) = (records?, unix_ms.ok().flatten());
    let unix_ms = unix_ms.unwrap_or_else(|| SystemClock.now().unix_ms);
    let mut relays = Vec::from_iter(records.values().filter_map(|record| match record {
        ControlRecord::Advertisement(relay) => {
            Some(judge_records(relay, &records, network, unix_ms))
        }
        _ => None,
    }));
    let is_leased = |relay: &&mut RelayStatus| relay.state == RelayState::Up;
    let leased = Vec::from_iter(relays.iter_mut().filter(is_leased));
    let contacts = (leased.iter()).map(|relay| Contact::from_relay(&relay.advertisement));
    let answers = survey_health(contacts.collect()).await;
    for (relay, answer) in leased.into_iter().zip(answers) {
        match answer {
            HealthAnswer::Health(mut health) => {
                relay.problems = std::mem::take(&mut health.problems);
                relay.health = Some(health);
            }
            HealthAnswer::Busy => relay.problems.push("at_capacity".into()),
            HealthAnswer::None => relay.state = RelayState::Unreachable,
        }
    }
    Ok(relays)
}

/// Returns the status that `records` alone give `relay`, which is `Up` if it is to be dialled.
fn judge_records(
    relay: &Advertisement,
    records: &BTreeMap<RecordKey, ControlRecord>,
    network: &Network,
    unix_ms: u64,
) -> RelayStatus {
    let subject = relay.id().into();
    let get_record = |kind| records.get(&RecordKey { subject, kind });
    let lease = match get_record(RecordKind::Lease) {
        Some(ControlRecord::Lease(lease)) => Some(lease),
        _ => None,
    };
    let is_denied = matches!(get_record(RecordKind::Denial), Some(ControlRecord::Denial(denial)) if denial.is_denied);
    // A relay that has yet to sign a lease is as old as its advertisement.
    let seen_at_seconds = lease.map_or(relay.serial / 1000, |lease| lease.signed_at_seconds);
    let age_seconds = (unix_ms / 1000).saturating_sub(seen_at_seconds);
    let (state, problem) = match lease.map(|lease| lease.standing) {
        _ if is_denied => (RelayState::Denied, Some("denied")),
        _ if relay.certificate.is_expired(unix_ms) => (RelayState::Lapsed, Some("expired")),
        Some(LeaseStanding::Departed) => (RelayState::Lapsed, Some("departed")),
        Some(LeaseStanding::Unreachable) => (RelayState::Unreachable, Some("unreachable")),
        _ if age_seconds > network.lease.get_lifetime().as_secs() => (RelayState::Lapsed, None),
        _ => (RelayState::Up, None),
    };
    RelayStatus {
        advertisement: relay.clone(),
        state,
        renewed_at_seconds: lease.map(|lease| lease.signed_at_seconds),
        problems: Vec::from_iter(problem.map(String::from)),
        health: None,
    }
}
