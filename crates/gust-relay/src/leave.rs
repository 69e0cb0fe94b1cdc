//! Takes a running relay out of its network.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use gust_log::{ChannelId, ControlRecord, PublicKey, RelayLease, Signed};
use gust_net::client::{DeliveryError, query_leased_relays, query_records, submit_record};
use gust_swarm::archive::Handover;
use gust_transport::DriverOptions;
use gust_wire::{Contact, MAX_CONTACT_COUNT, Network};
use tokio::time::Instant;

use super::doctor::probe::fetch_readiness;
use super::health::Problem;
use super::{RelayConfig, RelayError, RelayIdentity};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Time in which a departure that three domains hold reaches the relay itself.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(30);
/// Three rounds of offers. A relay also refuses for a moment while it starts, or its disk is behind.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);
/// The channels that a line of `/readyz` names.
const MAX_NAMED_CHANNEL_COUNT: usize = 3;
const PENDING_LABEL: &str = "handover_pending";
const REFUSED_LABEL: &str = "handover_refused";
const PROHIBITED_LABEL: &str = "handover_prohibited";

/// Why a relay has not left its network.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum LeaveError {
    #[error(transparent)]
    Relay(#[from] RelayError),
    #[error(
        "the relay does not answer at admin_listen = \"{address}\" ({error}); it must run to hand its video over"
    )]
    NotRunning {
        address: SocketAddr,
        error: io::Error,
    },
    #[error("the departure is not confirmed")]
    NotConfirmed(#[from] DeliveryError),
    #[error(
        "the relay is not leaving: it is cut off, or has restarted and joined again; repeat the command"
    )]
    NotLeaving,
    #[error(
        "the relay has left, but stopping it may lose saved video: {0}. It keeps trying while it runs, and the video expires within two hours; repeat the command to check"
    )]
    NotHandedOver(String),
}

/// What [`leave_network`] reports while it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaveProgress<'a> {
    /// Relays in three domains hold the departure.
    Confirmed,
    /// Describes the channels that remain, whenever they change.
    Waiting(&'a str),
}

/// Returns the lines of `/readyz` that describe `handover`.
pub(crate) fn format_handover(handover: &Handover) -> String {
    let lists = [
        (
            PENDING_LABEL,
            &handover.pending_channels,
            "other relays are downloading or have not answered",
        ),
        (
            REFUSED_LABEL,
            &handover.refused_channels,
            "too few relays accept a copy, since the others are full or block the channel",
        ),
        (
            PROHIBITED_LABEL,
            &handover.prohibited_channels,
            "too few other relays confirm that they hold a copy, and a denial of the channel or of this relay, a missing grant or channels.withhold_blocked forbids making one",
        ),
    ];
    let format_line = |(label, channels, cause): (&str, &Vec<ChannelId>, &str)| {
        let names = Vec::from_iter(
            channels
                .iter()
                .take(MAX_NAMED_CHANNEL_COUNT)
                .map(ChannelId::to_string),
        );
        let rest = match channels.len() - names.len() {
            0 => String::new(),
            count => format!(" and {count} more channels"),
        };
        format!("{label}: for {}{rest}, {cause}\n", names.join(", "))
    };
    let lists = lists
        .into_iter()
        .filter(|(_, channels, _)| !channels.is_empty());
    lists.map(format_line).collect()
}

/// Returns the text of the lines with one of `labels` in the `body` of `/readyz`.
fn find_lines(body: &str, labels: &[&str]) -> String {
    let lines = body.lines().filter_map(|line| line.split_once(": "));
    let texts = lines.filter_map(|(label, text)| labels.contains(&label).then_some(text));
    Vec::from_iter(texts).join("; ")
}

/// Returns whether the handover in `body` has failed: nothing is pending, and any refusal has lasted
/// `settled_duration`.
fn has_handover_failed(body: &str, settled_duration: Duration) -> bool {
    let has_line = |label| !find_lines(body, &[label]).is_empty();
    !has_line(PENDING_LABEL)
        && match has_line(REFUSED_LABEL) {
            true => settled_duration >= REFUSAL_TIMEOUT,
            false => has_line(PROHIBITED_LABEL),
        }
}

/// Returns random relays of the roster of the local relay at `address`, since the bootstrap relays may have left.
async fn sample_members(mut address: SocketAddr, identity: &RelayIdentity) -> Option<Vec<Contact>> {
    match address.ip() {
        IpAddr::V4(ip) if ip.is_unspecified() => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(ip) if ip.is_unspecified() => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    let own_contact = Contact {
        id: Some(identity.key.public_key().into()),
        address: address.to_string().into(),
    };
    let network = Network {
        bootstrap: vec![own_contact],
        ..identity.network.clone()
    };
    let members = query_leased_relays(&network).await.ok()?;
    let contacts = members.iter().map(|relay| Contact::from_relay(relay));
    Some(fastrand::choose_multiple(contacts, MAX_CONTACT_COUNT)).filter(|sample| !sample.is_empty())
}

/// Returns the latest lease of `relay`. A departure without it is valid, but omits when the relay had ranks.
async fn query_lease(network: &Network, relay: PublicKey) -> Option<Signed<RelayLease>> {
    let records = query_records(network, &[relay]).await.ok()?;
    records.into_values().find_map(|record| match record {
        ControlRecord::Lease(lease) => Some(lease),
        _ => None,
    })
}

/// Signs the departure of the running relay of `config`. Returns when the relay has handed its saved video
/// over, or all of it that other relays take.
pub async fn leave_network(
    config: &RelayConfig,
    mut on_progress: impl FnMut(LeaveProgress),
) -> Result<(), LeaveError> {
    config.validate()?;
    let mut identity = RelayIdentity::load(config)?;
    let address = config.admin_listen;
    let fetch_problems = async || {
        (fetch_readiness(address).await).map_err(|error| LeaveError::NotRunning { address, error })
    };
    fetch_problems().await?;
    if let Some(members) = sample_members(config.listen, &identity).await {
        identity.network.bootstrap = members;
    } else {
        let seeded_contacts = identity.resolve_seeds().await;
        identity.network.bootstrap.extend(seeded_contacts);
    }
    let options = DriverOptions::default();
    let previous = query_lease(&identity.network, identity.key.public_key()).await;
    let (key, duration) = (&identity.key, identity.network.lease);
    let now_ms = options.clock.now().unix_ms;
    let departure = RelayLease::sign_departure_after(previous.as_ref(), key, duration, now_ms);
    submit_record(
        &identity.network,
        ControlRecord::Lease(departure),
        options,
        drop,
    )
    .await?;
    on_progress(LeaveProgress::Confirmed);
    let (mut reported, mut changed_at) = (String::new(), Instant::now());
    let mut deadline = Instant::now() + PROPAGATION_TIMEOUT;
    loop {
        let problems = fetch_problems().await?;
        if Problem::Departed.is_listed_in(&problems) {
            return Ok(());
        } else if Problem::Leaving.is_listed_in(&problems) {
            deadline = Instant::now() + PROPAGATION_TIMEOUT;
            let remaining =
                find_lines(&problems, &[PENDING_LABEL, REFUSED_LABEL, PROHIBITED_LABEL]);
            let is_new = remaining != reported;
            if is_new {
                (reported, changed_at) = (remaining, Instant::now());
            }
            if has_handover_failed(&problems, changed_at.elapsed()) {
                return Err(LeaveError::NotHandedOver(reported));
            } else if is_new {
                on_progress(LeaveProgress::Waiting(&reported));
            }
        } else if Instant::now() >= deadline {
            return Err(LeaveError::NotLeaving);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handover_fails_only_once_nothing_is_pending_and_refusals_have_lasted() {
        let list_failures = |[pending_count, refused_count, prohibited_count]: [usize; 3]| {
            let body = format_handover(&Handover {
                pending_channels: vec![ChannelId([1; 32]); pending_count],
                refused_channels: vec![ChannelId([2; 32]); refused_count],
                prohibited_channels: vec![ChannelId([3; 32]); prohibited_count],
            });
            [Duration::ZERO, REFUSAL_TIMEOUT].map(|duration| has_handover_failed(&body, duration))
        };
        assert_eq!(list_failures([0, 0, 0]), [false, false]);
        assert_eq!(list_failures([9, 1, 1]), [false, false]);
        assert_eq!(list_failures([0, 1, 1]), [false, true]);
        assert_eq!(list_failures([0, 0, 1]), [true, true]);
    }
}
