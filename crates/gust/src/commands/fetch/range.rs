//! The `--from` and `--to` options: sequences, times, and the last broadcast.

use std::ops::RangeInclusive;
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use gust_log::{CLOCK_TOLERANCE_SECONDS, MAX_SEQUENCE};
use gust_net::client::{Fetch, exchange_statements};
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchMode};

use crate::exit::UsageError;
use crate::options::get_unix_ms;

/// Searches for an earlier broadcast, each behind one that only a revoked key signed.
const MAX_SEARCH_COUNT: usize = 16;

/// One end of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    Sequence(u64),
    SecondsAgo(u64),
    /// The start or end of the newest stored broadcast.
    LastBroadcast,
}

impl FromStr for Bound {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let text = text.trim();
        if text.eq_ignore_ascii_case("last") {
            return Ok(Self::LastBroadcast);
        }
        if text.eq_ignore_ascii_case("now") {
            return Ok(Self::SecondsAgo(0));
        }
        if let Some(duration) = text.strip_prefix('-') {
            return Ok(Self::SecondsAgo(
                humantime::parse_duration(duration)?.as_secs(),
            ));
        }
        if let Ok(sequence) = text.parse() {
            return Ok(Self::Sequence(sequence));
        }
        let time: jiff::Timestamp = text.parse().ok().context(
            "expected a sequence, a time with its zone such as 2027-01-08T19:00Z or 2027-01-08T20:00+01:00, an age such as -10m, `now` or `last`",
        )?;
        Ok(Self::Sequence(time.as_second().max(0) as u64))
    }
}

/// Returns the sequences from `from` to `to`. Without `to` they end now, or with the last broadcast.
pub async fn resolve_range(
    config: &FetchConfig,
    from: Bound,
    to: Option<Bound>,
) -> anyhow::Result<RangeInclusive<u64>> {
    let to = to.unwrap_or(match from {
        Bound::LastBroadcast => from,
        _ => Bound::SecondsAgo(0),
    });
    let now_seconds = get_unix_ms() / 1000;
    let mut broadcast = 0..=0;
    if [from, to].contains(&Bound::LastBroadcast) {
        broadcast = find_last_broadcast(config, now_seconds).await?;
    }
    let [first, last] =
        [(from, broadcast.start()), (to, broadcast.end())].map(|(bound, &sequence)| match bound {
            Bound::Sequence(sequence) => sequence,
            Bound::SecondsAgo(seconds) => now_seconds.saturating_sub(seconds),
            Bound::LastBroadcast => sequence,
        });
    check_range(first, last)?;
    Ok(first..=last)
}

pub fn check_range(first: u64, last: u64) -> anyhow::Result<()> {
    ensure!(
        first <= MAX_SEQUENCE,
        UsageError(format!(
            "--from {first} is above the highest sequence, {MAX_SEQUENCE}"
        ))
    );
    ensure!(
        first <= last,
        UsageError(format!("--from {first} is greater than --to {last}"))
    );
    Ok(())
}

/// The relays only claim their newest sequences, so each is fetched until one has a valid segment.
async fn find_last_broadcast(
    config: &FetchConfig,
    now_seconds: u64,
) -> anyhow::Result<RangeInclusive<u64>> {
    let configure_fetch = |sequence| FetchConfig {
        sequences: sequence..=sequence,
        mode: FetchMode::Playback,
        retry_duration: Default::default(),
        ..config.clone()
    };
    let mut end_sequence = now_seconds + CLOCK_TOLERANCE_SECONDS;
    for _ in 0..MAX_SEARCH_COUNT {
        let driver =
            exchange_statements(configure_fetch(end_sequence), Vec::new(), |_| false).await?;
        let previous_end = end_sequence;
        for sequence in driver.node().list_previous_sequences().into_iter().rev() {
            let mut fetch = Fetch::start(configure_fetch(sequence), Default::default())?;
            if let Some(FetchItem::Segment(segment)) = fetch.next_item().await {
                let first_sequence = segment.first_header().broadcast.first_sequence;
                if !segment.is_revoked {
                    return Ok(first_sequence..=sequence);
                }
                // The streamer's last segments may lack a vouch that earlier ones have.
                let vouched_end = find_vouched_end(config, first_sequence..=sequence).await?;
                end_sequence = vouched_end.map_or(first_sequence, |sequence| sequence + 1);
                break;
            }
        }
        if end_sequence == previous_end {
            break;
        }
    }
    bail!("no relay that answered holds a valid segment of this channel; pass --from and --to")
}

/// Returns the highest of `sequences`, other than the last, that a vouch names.
async fn find_vouched_end(
    config: &FetchConfig,
    sequences: RangeInclusive<u64>,
) -> anyhow::Result<Option<u64>> {
    let config = FetchConfig {
        sequences: sequences.clone(),
        ..config.clone()
    };
    let driver = exchange_statements(config, Vec::new(), |_| false).await?;
    let statements = driver.node().statements().iter_range(sequences.clone());
    let ends = statements.map(|statement| *statement.sequences().end());
    Ok(ends.filter(|end| end < sequences.end()).max())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_are_sequences_times_or_ages() {
        for (text, expected) in [
            ("1800000000", Bound::Sequence(1_800_000_000)),
            ("2027-01-15T08:00:00Z", Bound::Sequence(1_800_000_000)),
            (" 2027-01-15 09:00+01:00 ", Bound::Sequence(1_800_000_000)),
            ("2027-01-15t08:00:00.9z", Bound::Sequence(1_800_000_000)),
            ("-10m", Bound::SecondsAgo(600)),
            ("-1h 30s", Bound::SecondsAgo(3630)),
            ("now", Bound::SecondsAgo(0)),
            ("Last", Bound::LastBroadcast),
        ] {
            assert_eq!(text.parse::<Bound>().unwrap(), expected, "{text}");
        }
        for text in ["2027-01-15T08:00:00", "10m", "-10", ""] {
            assert!(text.parse::<Bound>().is_err(), "{text}");
        }
    }
}
