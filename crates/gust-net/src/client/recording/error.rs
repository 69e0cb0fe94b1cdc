//! Why a fetch yields no recording.

use std::io;

use gust_log::MAX_SEQUENCE;

/// Why a [`super::RecordingFetch`] does not exit with code 0.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// The bounds give no valid range.
    #[error("{0}")]
    InvalidRange(String),
    /// The range is forked, or only a revoked key signed it.
    #[error("{0}")]
    Untrusted(String),
    /// The range is empty, or relays did not supply all of it.
    #[error("{0}")]
    Unavailable(String),
    /// A broadcast continues after these sequences, which were released as missing. Its publisher may
    /// have uploaded them since.
    #[error("sequences {0} to {1} were published, but no valid segment of them was found")]
    Omission(u64, u64),
    /// The recording is valid, but is not confirmed as complete or as the newest.
    #[error("unconfirmed: {0}")]
    Unconfirmed(String),
    /// The system's random source failed.
    #[error("cannot read the system's random source")]
    Random(#[from] io::Error),
}

impl FetchError {
    /// Returns the exit code of `gust fetch`.
    pub fn get_exit_code(&self) -> i32 {
        match self {
            Self::InvalidRange(_) => 2,
            Self::Untrusted(_) => 3,
            Self::Unconfirmed(_) => 4,
            Self::Unavailable(_) | Self::Omission(..) | Self::Random(_) => 1,
        }
    }
}

pub(super) fn check_range(first: u64, last: u64) -> Result<(), FetchError> {
    let message = if first > MAX_SEQUENCE {
        format!("--from {first} is above the highest sequence, {MAX_SEQUENCE}")
    } else if first > last {
        format!("--from {first} is greater than --to {last}")
    } else {
        return Ok(());
    };
    Err(FetchError::InvalidRange(message))
}
