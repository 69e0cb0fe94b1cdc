//! Exit codes: 0 success, 1 operational failure, 2 usage, 3 verification failure, 4 unconfirmed output.

use gust_net::client::FetchError;

/// An error in the command line. Exit code 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// Data that failed verification. Exit code 3.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct VerificationError(pub String);

/// The output is valid, but is not confirmed as the newest or as complete. Exit code 4.
#[derive(Debug, thiserror::Error)]
#[error("unconfirmed: {0}")]
pub struct UnconfirmedError(pub String);

/// Prints an error as one line, and returns the exit code.
pub fn report_result(result: anyhow::Result<()>) -> i32 {
    let Err(error) = result else { return 0 };
    eprintln!("error: {error:#}");
    if let Some(error) = error.downcast_ref::<FetchError>() {
        error.get_exit_code()
    } else if error.is::<UsageError>() {
        2
    } else if error.is::<VerificationError>() {
        3
    } else if error.is::<UnconfirmedError>() {
        4
    } else {
        1
    }
}
