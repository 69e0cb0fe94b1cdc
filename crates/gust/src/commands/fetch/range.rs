//! The `--from` and `--to` options: sequences, times, and the last broadcast.

use anyhow::Context;
use gust_viewer::fetch::Bound;

pub fn parse_bound(text: &str) -> anyhow::Result<Bound> {
    let text = text.trim();
    if text.eq_ignore_ascii_case("last") {
        return Ok(Bound::LastBroadcast);
    }
    if text.eq_ignore_ascii_case("now") {
        return Ok(Bound::SecondsAgo(0));
    }
    if let Some(duration) = text.strip_prefix('-') {
        return Ok(Bound::SecondsAgo(
            humantime::parse_duration(duration)?.as_secs(),
        ));
    }
    if let Ok(sequence) = text.parse() {
        return Ok(Bound::Sequence(sequence));
    }
    let time: jiff::Timestamp = text.parse().ok().context(
            "expected a sequence, a time with its zone such as 2027-01-08T19:00Z or 2027-01-08T20:00+01:00, an age such as -10m, `now` or `last`",
        )?;
    Ok(Bound::Sequence(time.as_second().max(0) as u64))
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
            assert_eq!(parse_bound(text).unwrap(), expected, "{text}");
        }
        for text in ["2027-01-15T08:00:00", "10m", "-10", ""] {
            assert!(parse_bound(text).is_err(), "{text}");
        }
    }
}
