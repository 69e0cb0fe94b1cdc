//! `gust shows`: a channel's retained shows.

use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use clap::Args;
use gust_log::{MAX_CHANNEL_RECORD_COUNT, Show};
use gust_net::client::{ShowListing, query_shows};
use serde_json::{Value, json};

use crate::exit::UnconfirmedError;
use crate::options::ViewerOptions;

/// The last second that RFC 3339 can express.
const MAX_FORMATTED_SECONDS: u64 = 253_402_300_799;

#[derive(Args, Debug)]
pub struct ShowsArgs {
    #[command(flatten)]
    viewer: ViewerOptions,
    /// Print one JSON array
    #[arg(long)]
    json: bool,
}

pub async fn run_shows(args: ShowsArgs) -> anyhow::Result<()> {
    let (link, config) = args.viewer.resolve_config().await?;
    let listing = query_shows(&config, link.channel).await?;
    let mut stdout = std::io::stdout();
    if args.json {
        writeln!(
            stdout,
            "{}",
            Value::from_iter(listing.shows.iter().map(convert_to_json))
        )?;
    } else if !listing.shows.is_empty() {
        writeln!(
            stdout,
            "{:<19}  {:<7}  {:<20}  {:<8}  TITLE",
            "ID", "STATE", "START", "LENGTH"
        )?;
        for show in &listing.shows {
            writeln!(stdout, "{}", format_row(show).trim_end())?;
        }
    } else if listing.confirmation.is_ok() {
        eprintln!(
            "This channel has no registered show. `gust fetch` may still find video that an earlier release published, or that was never registered"
        );
    }
    Ok(check_listing(&listing)?)
}

/// Fails if `listing` may lack a registered show.
pub(super) fn check_listing(listing: &ShowListing) -> Result<(), UnconfirmedError> {
    if listing.is_truncated {
        let message = format!(
            "the list may lack shows: relays keep only {MAX_CHANNEL_RECORD_COUNT} broadcasts of a channel"
        );
        return Err(UnconfirmedError(message));
    }
    (listing.confirmation)
        .map_err(|error| UnconfirmedError(format!("the list may lack shows: {error}")))
}

fn get_state(show: &Show) -> &'static str {
    if show.is_closed() { "closed" } else { "open" }
}

fn convert_to_json(show: &Show) -> Value {
    json!({
        "id": show.id().to_string(),
        "state": get_state(show),
        "first_sequence": show.id().first_sequence,
        // The record of an open show does not say how far it has come.
        "last_sequence": show.last_sequence().filter(|_| show.is_closed()),
        "title": show.title(),
        "revoked": show.is_revoked(),
    })
}

fn format_row(show: &Show) -> String {
    let first_sequence = show.id().first_sequence;
    let start = UNIX_EPOCH + Duration::from_secs(first_sequence.min(MAX_FORMATTED_SECONDS));
    let length = show
        .last_sequence()
        .filter(|_| show.is_closed())
        .map_or_else(
            || "-".into(),
            |last_sequence| {
                let seconds = last_sequence + 1 - first_sequence;
                format!(
                    "{}:{:02}:{:02}",
                    seconds / 3600,
                    seconds / 60 % 60,
                    seconds % 60
                )
            },
        );
    format!(
        "{}  {:<7}  {}  {length:<8}  {}",
        show.id(),
        if show.is_revoked() {
            "revoked"
        } else {
            get_state(show)
        },
        humantime::format_rfc3339_seconds(start),
        show.title().unwrap_or_default()
    )
}
