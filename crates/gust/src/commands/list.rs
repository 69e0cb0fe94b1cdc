//! `gust list`: the listed channels that are live.

use std::io::{BufWriter, Write};

use anyhow::ensure;
use clap::Args;
use gust_net::client::{LiveChannel, list_channels};
use serde_json::{Value, json};

use crate::exit::UnconfirmedError;
use crate::options::NetworkOption;

#[derive(Args, Debug)]
pub struct ListArgs {
    #[command(flatten)]
    network: NetworkOption,
    /// Print one JSON array
    #[arg(long)]
    json: bool,
}

pub async fn run_list(args: ListArgs) -> anyhow::Result<()> {
    let list = list_channels(&args.network.discover_network().await?).await?;
    let mut stdout = BufWriter::new(std::io::stdout());
    if args.json {
        let channels = Value::from_iter(list.channels.iter().map(describe_channel));
        writeln!(stdout, "{channels}")?;
    } else if list.channels.is_empty() {
        eprintln!("No listed channel is live");
    } else {
        writeln!(stdout, "{:<56}  VIEWERS (ESTIMATE)  SHOW", "CHANNEL")?;
        for live in &list.channels {
            let (channel, show) = (live.channel().to_string(), format_show(live));
            let viewer_count = format_audience(live.viewer_count(), live.viewer_bound());
            let viewer_count = viewer_count.unwrap_or("unknown".into());
            writeln!(stdout, "{channel:<56}  {viewer_count:>18}  {show}")?;
        }
    }
    stdout.flush()?;
    ensure!(
        list.is_confirmed,
        UnconfirmedError("too few relays answered, so channels may be missing".into())
    );
    Ok(())
}

/// Returns the fields that `gust list --json` and a directory's API have in common.
pub fn describe_channel(live: &LiveChannel) -> Value {
    json!({
        "channel": live.channel(),
        "name": live.name(),
        "title": live.title(),
        "category": live.category(),
        "language": live.language(),
        "viewer_count": live.viewer_count(),
        "viewer_bound": live.viewer_bound(),
        "started_at": live.show().first_sequence,
        "show": live.show().to_string(),
    })
}

/// Returns the estimate `viewer_count`, or `viewer_bound` where there is one.
pub fn format_audience(viewer_count: Option<u64>, viewer_bound: Option<u64>) -> Option<String> {
    (viewer_bound.map(|bound| format!("up to {bound}")))
        .or(viewer_count.map(|count| format!("about {count}")))
}

fn format_show(live: &LiveChannel) -> String {
    let text = Vec::from_iter(live.name().into_iter().chain(live.title())).join(": ");
    let tags = (live.category().into_iter().chain(live.language())).map(|tag| format!(" [{tag}]"));
    (text + &String::from_iter(tags)).trim_start().into()
}
