//! `gust raid`: sends a channel's viewers to another channel.

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use gust_log::{NetworkId, RaidNotice, SessionKey, VerifiedHeader, delegate_key, restrict_key};
use gust_net::DriverOptions;
use gust_net::client::{StatusError, query_status, send_raid_notice};
use gust_net::files::generate_secret_key;
use gust_publisher::{Credentials, PublishError};
use gust_viewer::{ChannelState, StallReason};

use crate::credentials::CredentialOptions;
use crate::exit::UsageError;
use crate::options::{ChannelOptions, add_known_peers, configure_viewer};

#[derive(Args)]
pub struct RaidArgs {
    #[command(flatten)]
    target: ChannelOptions,
    #[command(flatten)]
    credentials: CredentialOptions,
    /// Raid CHANNEL even if it is not live or the relays do not admit it
    #[arg(long)]
    force: bool,
}

pub async fn run_raid(args: RaidArgs) -> anyhow::Result<()> {
    let credentials = args.credentials.read_credentials()?;
    let channel = credentials.channel();
    let mut link = args.target.resolve_link()?;
    link.network = add_known_peers(link.network).await?;
    let target = link.channel;
    ensure!(
        target != channel,
        UsageError(
            "CHANNEL is your own channel; name the one that your viewers should move to".into()
        )
    );
    if !args.force {
        let status = query_status(configure_viewer(&link.network, target), target).await;
        let result = status
            .map_err(anyhow::Error::from)
            .and_then(|status| match status.state {
                ChannelState::Live => Ok(()),
                state => Err(anyhow!("it is {}", state.as_str())),
            });
        result.map_err(|error| {
            anyhow!(
                "your viewers could not watch {target}: {error}. Pass --force to raid it anyway"
            )
        })?;
    }
    let status = match query_status(configure_viewer(&link.network, channel), channel).await {
        Err(StatusError::UnconfirmedOffline { status, .. }) => *status,
        result => result?,
    };
    // A broadcast runs on, and keeps its viewers, while its encoder is disconnected.
    let is_broadcasting = status.state == ChannelState::Live
        || matches!(
            status.reason,
            Some(StallReason::EncoderStopped | StallReason::Unconfirmed)
        );
    let head = status.head.filter(|_| is_broadcasting);
    let head = head.with_context(|| {
        format!("your channel {channel} is not live; raid before you stop publishing")
    })?;
    let key = select_key(
        credentials,
        &head,
        status.revocation_floor,
        link.network.id(),
    )?;
    let notice = key.sign_record(RaidNotice {
        channel,
        delegation_hash: key.delegation.hash(),
        sequence: head.position.sequence,
        target,
    });
    let relay_count = send_raid_notice(&link.network, notice, DriverOptions::default()).await?;
    eprintln!("Sent the raid notice for {target} to {relay_count} relays");
    Ok(())
}

fn select_key(
    credentials: Credentials,
    head: &VerifiedHeader,
    floor: u64,
    network: NetworkId,
) -> anyhow::Result<SessionKey> {
    let sequence = head.position.sequence;
    match credentials {
        // It shares the live key's serial, so that any revocation treats both alike.
        Credentials::Identity(identity) => {
            let key = delegate_key(
                &identity,
                generate_secret_key()?,
                sequence..=sequence,
                head.serial(),
                floor,
            );
            Ok(restrict_key(key, &identity, &network))
        }
        Credentials::Session(key) => {
            ensure!(key.delegation.serial >= floor, PublishError::KeyRevoked);
            ensure!(
                key.delegation.covers_sequence(sequence),
                PublishError::KeyExpired
            );
            Ok(key)
        }
    }
}
