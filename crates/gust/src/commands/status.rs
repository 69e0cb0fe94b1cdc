//! `gust status`: a channel's verified state.

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use gust_log::{ChannelId, MAX_SEQUENCE, SAVED_DOMAIN_COUNT};
use gust_net::client::{exchange_statements, query_status};
use gust_viewer::fetch::{FetchConfig, StatementExchange};
use gust_viewer::{ChannelState, ChannelStatus, StallReason, ViewerConfig};
use serde_json::json;

use crate::options::{ViewerOptions, get_unix_ms};
use crate::output_file::{OutputKind, check_replaceable};
use crate::silent_relays::append_silent_relays;

/// Each query that says offline takes 2 s, and relays resume a stream within 5 s.
const MAX_QUERY_COUNT: usize = 3;
/// A lost packet delays a handshake by a second.
const MAX_SEARCH_DURATION: Duration = Duration::from_millis(900);
/// A live channel has stored a segment of at most this age in seconds.
const RECENT_SEQUENCE_COUNT: u64 = 5;

#[derive(Args, Debug)]
pub struct StatusArgs {
    #[command(flatten)]
    viewer: ViewerOptions,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Save the channel's conflict proof, for `gust verify`
    #[arg(long, value_name = "FILE")]
    proof_output: Option<PathBuf>,
}

pub async fn run_status(args: StatusArgs) -> anyhow::Result<()> {
    if let Some(path) = &args.proof_output {
        check_replaceable(path, OutputKind::Proof)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let (link, config) = args.viewer.resolve_config().await?;
    let status = query_confirmed_status(config, link.channel).await?;
    let head_sequence = status.head.as_ref().map(|head| head.position.sequence);
    let first_sequence = status.available_range.map(|range| range.first_sequence);
    let conflict_sequence = status
        .proof
        .as_ref()
        .map(|proof| proof.first.position.sequence);
    let renditions: Vec<_> = status
        .renditions
        .iter()
        .map(|rendition| &*rendition.name)
        .collect();
    let mut stdout = std::io::stdout();
    if args.json {
        let report = json!({
                   "channel": link.channel,
                   "state": status.state.as_str(),
                   "reason": status.reason.map(StallReason::as_str),
                   "name": status.profile.name(),
        "title": status.profile.title(),
                   "renditions": renditions,
            "first_sequence": first_sequence,
                   "head_sequence": head_sequence,
                   "key_serial": status.head.as_ref().map(|head| head.serial()),
                   "revocation_floor": status.revocation_floor,
                   "conflict_sequence": conflict_sequence,
               });
        writeln!(stdout, "{report}")?;
    } else {
        writeln!(stdout, "state: {}", status.state.as_str())?;
        if let Some(reason) = status.reason {
            writeln!(stdout, "reason: {reason}")?;
        }
        for (name, text) in [
            ("name", status.profile.name()),
            ("title", status.profile.title()),
        ] {
            if let Some(text) = text {
                writeln!(stdout, "{name}: {text}")?;
            }
        }
        if !renditions.is_empty() {
            writeln!(stdout, "renditions: {}", renditions.join(", "))?;
        }
        let floor = Some(status.revocation_floor).filter(|&floor| floor > 0);
        let fields = [
            ("first sequence", first_sequence),
            ("head sequence", head_sequence),
            ("revocation floor", floor),
            ("conflict at sequence", conflict_sequence),
        ];
        for (name, value) in fields {
            if let Some(value) = value {
                writeln!(stdout, "{name}: {value}")?;
            }
        }
    }
    if let Some(path) = args.proof_output {
        let proof = status.proof.context("the channel has no conflict proof")?;
        std::fs::write(&path, proof.to_file_bytes())
            .with_context(|| format!("cannot write the proof to {}", path.display()))?;
    }
    Ok(())
}

/// Fails if `channel` seems offline while its broadcast may run on relays that do not answer.
async fn query_confirmed_status(
    config: ViewerConfig,
    channel: ChannelId,
) -> anyhow::Result<ChannelStatus> {
    let fetch_config = FetchConfig::new(&config, channel, MAX_SEQUENCE..=MAX_SEQUENCE);
    let query = async || Ok(query_status(config.clone(), channel).await?);
    let count_domains_holding = async |sequence| {
        let config = fetch_config.clone();
        let driver = exchange_statements(config, Vec::new(), StatementExchange::has_quorum).await?;
        ensure!(
            driver.node().has_quorum(),
            append_silent_relays(
                "cannot tell whether the channel is live: no relay that answered has live video, but too many of its relays are unreachable",
                &driver.node().list_silent_relays()
            )
        );
        Ok(driver.node().count_domains_holding(sequence))
    };
    confirm_status(query, count_domains_holding).await
}

/// Repeats a `query` that says offline while the search for a quorum suggests that a partition has just
/// healed: it took long, or a relay has stored a recent segment beyond the head. Also repeats it while the
/// head of an unfinished broadcast is as recent as that of a live one.
async fn confirm_status(
    query: impl AsyncFn() -> anyhow::Result<ChannelStatus>,
    count_domains_holding: impl AsyncFn(u64) -> anyhow::Result<usize>,
) -> anyhow::Result<ChannelStatus> {
    for query_count in 1..=MAX_QUERY_COUNT {
        let status = query().await?;
        if status.state != ChannelState::Offline || status.reason == Some(StallReason::Retired) {
            return Ok(status);
        }
        let next_sequence = (status.head.as_ref()).map_or(0, |head| head.position.sequence + 1);
        let recent_sequence = (get_unix_ms() / 1000).saturating_sub(RECENT_SEQUENCE_COUNT);
        let searched_at = Instant::now();
        let domain_count = count_domains_holding(next_sequence.max(recent_sequence)).await?;
        let has_flowing_headers = matches!(
            status.reason,
            Some(StallReason::Delayed | StallReason::EncoderStopped)
        );
        let is_interrupted =
            status.reason == Some(StallReason::StreamerOffline) && next_sequence > recent_sequence;
        if is_interrupted && query_count < MAX_QUERY_COUNT {
            continue;
        }
        // Claims are unsigned, so those of a minority only cost time.
        if has_flowing_headers
            || domain_count == 0 && (query_count > 1 || searched_at.elapsed() < MAX_SEARCH_DURATION)
            || domain_count < SAVED_DOMAIN_COUNT && query_count == MAX_QUERY_COUNT
        {
            return Ok(status);
        }
    }
    bail!(
        "cannot tell whether the channel is live: relays store new segments, but none shows live video"
    )
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use gust_log::fixtures::{create_session_key, create_stream, derive_key};
    use gust_log::{ChannelVerifier, VerifiedHeader};

    use super::*;

    /// Returns the state of a channel whose first `offline_count` queries say offline.
    async fn confirm_state(
        offline_count: usize,
        search_duration: Duration,
        domain_count: usize,
    ) -> Option<ChannelState> {
        confirm_state_with_head(offline_count, search_duration, domain_count, None).await
    }

    async fn confirm_state_with_head(
        offline_count: usize,
        search_duration: Duration,
        domain_count: usize,
        head: Option<VerifiedHeader>,
    ) -> Option<ChannelState> {
        let query_count = Cell::new(0);
        let query = async || {
            let is_offline = query_count.replace(query_count.get() + 1) < offline_count;
            Ok(ChannelStatus {
                state: if is_offline {
                    ChannelState::Offline
                } else {
                    ChannelState::Live
                },
                reason: is_offline.then_some(StallReason::StreamerOffline),
                available_range: None,
                head: head.clone(),
                profile: Default::default(),
                renditions: Vec::new(),
                revocation_floor: 0,
                proof: None,
            })
        };
        let search = async |_| {
            tokio::time::sleep(search_duration).await;
            Ok(domain_count)
        };
        Some(confirm_status(query, search).await.ok()?.state)
    }

    #[tokio::test]
    async fn interruption_of_under_five_seconds_is_not_offline() {
        for (age_seconds, offline_count, expected) in [
            (2, 2, ChannelState::Live),
            (2, 3, ChannelState::Offline),
            (7, 1, ChannelState::Offline),
        ] {
            let sequence = get_unix_ms() / 1000 - age_seconds;
            let key = create_session_key(&derive_key("channel", 0), 1, sequence..=sequence);
            let header = create_stream(&key, sequence..=sequence, 0).remove(0).header;
            let head = ChannelVerifier::new(header.channel)
                .verify_header(header)
                .unwrap();
            let state = confirm_state_with_head(offline_count, Duration::ZERO, 0, Some(head));
            assert_eq!(state.await, Some(expected));
        }
    }

    #[tokio::test]
    async fn answer_from_before_the_end_of_a_partition_is_not_confirmed() {
        let (live, offline) = (Some(ChannelState::Live), Some(ChannelState::Offline));
        assert_eq!(confirm_state(1, MAX_SEARCH_DURATION, 0).await, live);
        assert_eq!(confirm_state(2, Duration::ZERO, 1).await, live);
        for (domain_count, expected) in [(0, offline), (2, offline), (3, None)] {
            assert_eq!(
                confirm_state(9, Duration::ZERO, domain_count).await,
                expected
            );
        }
    }
}
