//! `gust profile`: changes a channel's name or title, also during a show.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::{ArgGroup, Args};
use gust_log::{
    ChannelControl, ChannelId, ChannelProfile, IdentityFreshness, NetworkId, SecretKey, SessionKey,
    SessionRecord, delegate_key, restrict_key,
};
use gust_net::client::{query_network_time, query_records, query_shows};
use gust_net::files::generate_secret_key;
use gust_publisher::{Credentials, PublishError};
use gust_viewer::ViewerConfig;
use gust_wire::Network;

use crate::credentials::CredentialOptions;
use crate::exit::UsageError;
use crate::options::{NetworkOption, get_unix_ms};
use crate::submit::submit_with_progress;

#[derive(Args)]
#[command(group = ArgGroup::new("text").required(true).multiple(true))]
pub struct ProfileArgs {
    #[command(flatten)]
    network: NetworkOption,
    #[command(flatten)]
    credentials: CredentialOptions,
    /// New name, up to 64 characters [default: unchanged]
    #[arg(long, group = "text")]
    name: Option<String>,
    /// New title, up to 140 characters [default: unchanged]
    #[arg(long, group = "text")]
    title: Option<String>,
}

/// A change that is concurrent with another, or with a show's start, can lose to it and is then repeated.
const MAX_ATTEMPT_COUNT: usize = 3;

impl ProfileArgs {
    /// Returns `current` with the given texts.
    fn create_profile(&self, current: &ChannelProfile) -> Result<ChannelProfile, UsageError> {
        let name = self.name.as_deref().or(current.name());
        let title = self.title.as_deref().or(current.title());
        ChannelProfile::new(name.unwrap_or_default(), title.unwrap_or_default())
            .map_err(|error| UsageError(error.to_string()))
    }
}

pub async fn run_profile(args: ProfileArgs) -> anyhow::Result<()> {
    args.create_profile(&ChannelProfile::default())?;
    let credentials = args.credentials.read_credentials()?;
    let network = args.network.discover_network().await?;
    let channel = credentials.channel();
    let mut control = query_control(&network, channel).await?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        submit_profile(&args, &credentials, &network, control).await?;
        control = query_control(&network, channel).await?;
        if args.create_profile(&control.profile())? == control.profile() {
            return Ok(());
        }
    }
    bail!("other changes of the profile have replaced this one {MAX_ATTEMPT_COUNT} times")
}

async fn query_control(network: &Network, channel: ChannelId) -> anyhow::Result<ChannelControl> {
    let mut control = ChannelControl::new(channel).with_network(network.id());
    for record in query_records(network, &[channel.into()]).await?.values() {
        match record.channel() {
            Some(_) => control.apply_record(record)?,
            None => control.apply_profile(record)?,
        };
    }
    Ok(control)
}

async fn submit_profile(
    args: &ProfileArgs,
    credentials: &Credentials,
    network: &Network,
    mut control: ChannelControl,
) -> anyhow::Result<()> {
    let (channel, mut current_profile) = (control.channel(), control.profile());
    // The stored title may be an earlier show's, which viewers no longer see.
    if args.title.is_none() {
        let listing = query_shows(&ViewerConfig::new(network), channel).await?;
        if let Some(show) = listing.shows.iter().find(|show| !show.is_revoked()) {
            current_profile = control.get_show_profile(show.id(), show.title().unwrap_or_default());
        }
    }
    let unix_ms = query_network_time(network, channel).await?;
    let mut sequence = unix_ms.unwrap_or_else(get_unix_ms) / 1000;
    // One key signs one version a second.
    if (control.profile_record()).is_some_and(|current| current.sequence() >= sequence) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        sequence += 1;
    }
    let key = match credentials {
        Credentials::Identity(identity) => issue_key(identity, &control, sequence, network.id())?,
        Credentials::Session(key) => key.clone(),
    };
    (key.delegation.check_network(network.id())).context("the key is for another network")?;
    ensure!(
        !control.is_revoked(key.delegation.serial),
        PublishError::KeyRevoked
    );
    ensure!(
        key.delegation.covers_sequence(sequence),
        PublishError::KeyExpired
    );
    let record = (control.sign_profile(&key, sequence, &args.create_profile(&current_profile)?))
        .context("another key's profile outranks this one; use --identity, or revoke that key")?;
    submit_with_progress(network, record).await
}

/// Returns a key whose profile at `sequence` is the next version after the current one. A newer serial would
/// displace the encoder's exported key to a further kind. Its restriction tells an encoder that it was never exported.
fn issue_key(
    identity: &SecretKey,
    control: &ChannelControl,
    sequence: u64,
    network: NetworkId,
) -> anyhow::Result<SessionKey> {
    let floor = control.floor();
    ensure!(floor < u64::MAX, "the channel is retired");
    let current = (control.get_profile_records().iter())
        .filter(|current| current.serial() >= floor)
        .max_by_key(|current| current.version());
    let (serial, offset) = current.map_or((floor, 0), |current| {
        let offset = current.sequence() - current.delegation.first_sequence;
        (current.serial(), offset + 1)
    });
    let sequences = sequence.saturating_sub(offset)..=sequence;
    let key = delegate_key(identity, generate_secret_key()?, sequences, serial, floor);
    let key = restrict_key(key, identity, &network);
    Ok(restrict_key(key, identity, &IdentityFreshness))
}
