//! The `--from` and `--to` options of `gust export`.

use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use gust_log::ChannelId;
use gust_media::clip::SegmentTimes;
use gust_viewer::fetch::{RecordingError, cut_recording};

use crate::exit::{UsageError, VerificationError};

/// Sequences are Unix seconds, and so above this. A lower number counts from the start.
const MIN_SEQUENCE: u64 = 1_000_000_000;

#[derive(Args, Debug)]
pub struct RangeOptions {
    /// Start of the clip: 1:30 or 90s as a player of the whole recording shows it, -5m before its end, a sequence, or a time with its zone
    #[arg(long, allow_hyphen_values = true, value_name = "TIME", value_parser = parse_time)]
    from: Option<Time>,
    /// End of the clip, in the same forms
    #[arg(long, allow_hyphen_values = true, value_name = "TIME", value_parser = parse_time)]
    to: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Time {
    SecondsAfterStart(u64),
    SecondsBeforeEnd(u64),
    Sequence(u64),
}

impl RangeOptions {
    /// Returns the selected part of the seekable `recording` in a file from `create_file`, or without options all of it.
    pub fn cut_recording(
        &self,
        mut recording: File,
        channel: ChannelId,
        create_file: impl FnOnce() -> anyhow::Result<File>,
    ) -> anyhow::Result<File> {
        if self.from.is_none() && self.to.is_none() {
            return Ok(recording);
        }
        recording.rewind()?;
        let times =
            SegmentTimes::read(BufReader::new(&recording), channel).map_err(classify_error)?;
        recording.rewind()?;
        let mut cut = create_file()?;
        let mut failure =
            anyhow::Error::from(VerificationError("the recording holds no segments".into()));
        let select_sequences = |whole: RangeInclusive<u64>| {
            let (start, end) = whole.into_inner();
            let find_sequence = |time: Time| time.find_sequence(&times).unwrap_or(end + 1);
            let first = self.from.map_or(start, find_sequence);
            let last = self.to.map_or(end, find_sequence);
            failure = UsageError(format!(
                "the recording has nothing from --from to --to; it plays for {} s, and has the sequences {start} to {end}",
                times.get_duration().as_secs()
            ))
            .into();
            first..=last
        };
        let (input, output) = (BufReader::new(recording), BufWriter::new(&cut));
        let sequences = cut_recording(input, output, channel, select_sequences)
            .map_err(classify_error)?
            .ok_or(failure)?;
        eprintln!("cut sequences {} to {}", sequences.start(), sequences.end());
        cut.rewind()?;
        Ok(cut)
    }
}

impl Time {
    /// Returns `None` for a time at or after the end of the media.
    fn find_sequence(self, times: &SegmentTimes) -> Option<u64> {
        match self {
            Self::SecondsAfterStart(seconds) => times.find_sequence(Duration::from_secs(seconds)),
            Self::SecondsBeforeEnd(seconds) => times
                .find_sequence((times.get_duration()).saturating_sub(Duration::from_secs(seconds))),
            Self::Sequence(sequence) => Some(sequence),
        }
    }
}

fn classify_error(error: RecordingError) -> anyhow::Error {
    match error {
        RecordingError::Io(error) => anyhow::Error::from(error).context("cannot cut the recording"),
        error => VerificationError(error.to_string()).into(),
    }
}

fn parse_time(text: &str) -> anyhow::Result<Time> {
    let text = text.trim();
    let time = match (text.strip_prefix('-'), text.parse::<jiff::Timestamp>()) {
        (Some(duration), _) => parse_seconds(duration).map(Time::SecondsBeforeEnd),
        (_, Ok(time)) => Some(Time::Sequence(time.as_second().max(0) as u64)),
        _ => parse_seconds(text).map(|seconds| match seconds < MIN_SEQUENCE {
            true => Time::SecondsAfterStart(seconds),
            false => Time::Sequence(seconds),
        }),
    };
    time.context("expected 1:30 or 90s from the start, -5m from the end, a sequence, or a time with its zone such as 2027-01-08T19:00Z")
}

/// Parses `[[HOURS:]MINUTES:]SECONDS`, or a duration with units.
fn parse_seconds(text: &str) -> Option<u64> {
    if let Ok(duration) = humantime::parse_duration(text) {
        return Some(duration.as_secs());
    }
    (text.splitn(3, ':').enumerate()).try_fold(0u64, |total, (index, field)| {
        let number = (field.parse().ok()).filter(|&number: &u64| index == 0 || number < 60)?;
        total.checked_mul(60)?.checked_add(number)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_count_from_the_start_or_the_end_or_are_absolute() {
        for (text, expected) in [
            ("0", Time::SecondsAfterStart(0)),
            ("90", Time::SecondsAfterStart(90)),
            (" 1m 30s ", Time::SecondsAfterStart(90)),
            ("1:30", Time::SecondsAfterStart(90)),
            ("1:02:03", Time::SecondsAfterStart(3723)),
            ("-5m", Time::SecondsBeforeEnd(300)),
            ("-0:10", Time::SecondsBeforeEnd(10)),
            ("1800000000", Time::Sequence(1_800_000_000)),
            ("2027-01-15T08:00:00Z", Time::Sequence(1_800_000_000)),
        ] {
            assert_eq!(parse_time(text).unwrap(), expected, "{text}");
        }
        for text in ["", "1:60", "1:2:3:4", "2027-01-15T08:00:00", "-", "now"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
