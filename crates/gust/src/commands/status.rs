//! `gust status`: a channel's verified state.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;

use gust_net::client::{AudienceQuery, StatusError, query_status};
use gust_viewer::{ChannelState, StallReason};
use gust_wire::{Network, Transport};
use serde_json::json;

use crate::exit::UnconfirmedError;
use crate::options::ViewerOptions;
use crate::output_file::{OutputKind, check_replaceable};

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
    let status = match query_status(config.clone(), link.channel).await {
        Err(StatusError::UnconfirmedOffline { status, .. }) => *status,
        result => result?,
    };
    let (mut viewer_count, mut viewer_bound) = (None, None);
    if status.state == ChannelState::Live && !config.is_pinned {
        let mut rng = fastrand::Rng::new();
        let network = Network {
            bootstrap: (config.known_peers).order_contacts(
                &config.bootstrap,
                Transport::Tls,
                &mut rng,
            ),
            ..link.network
        };
        let mut query = AudienceQuery::new(network, link.channel);
        viewer_count = query.estimate_viewer_count().await;
        viewer_bound = query.viewer_bound();
    }
    let head_sequence = status.find_head_sequence();
    let show = status.show.as_ref();
    let show_id = show.map(|show| show.id().to_string());
    let title = status.profile.title();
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
            "confirmed": status.confirmation.is_ok(),
            "reason": status.reason.map(StallReason::as_str),
            "name": status.profile.name(),
            "title": title,
            "show": show_id,
            "viewer_count": viewer_count,
            "viewer_bound": viewer_bound,
            "renditions": renditions,
            "first_sequence": first_sequence,
            "head_sequence": head_sequence,
            "key_serial": status.head.as_ref().map(|head| head.serial()),
            "revocation_floor": status.revocation_floor,
            "conflict_sequence": conflict_sequence,
        });
        writeln!(stdout, "{report}")?;
    } else {
        let suffix = status.confirmation.map_or(" (unconfirmed)", |()| "");
        writeln!(stdout, "state: {}{suffix}", status.state.as_str())?;
        if let Some(reason) = status.reason {
            writeln!(stdout, "reason: {reason}")?;
        }
        for (name, text) in [
            ("name", status.profile.name()),
            ("title", title),
            ("show", show_id.as_deref()),
        ] {
            if let Some(text) = text {
                writeln!(stdout, "{name}: {text}")?;
            }
        }
        if !renditions.is_empty() {
            writeln!(stdout, "renditions: {}", renditions.join(", "))?;
        }
        if let Some(text) = super::list::format_audience(viewer_count, viewer_bound) {
            writeln!(stdout, "viewers (estimate): {text}")?;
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
    (status.confirmation)
        .map_err(|doubt| UnconfirmedError(format!("no relay shows live video, but {doubt}")).into())
}
