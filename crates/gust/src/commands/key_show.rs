//! `gust key show`: says what a key file is, without printing its secret.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail};
use gust_log::{ChannelId, RelayId};
use gust_net::files::{FileError, FileErrorKind, RelayKeyFile, TomlFile};

use crate::authority::Authority;
use crate::credentials::{read_identity_file, read_session_key};
use crate::options::get_unix_ms;

/// The end of the year 9999, which is the last time that RFC 3339 can state.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

type Describer = fn(&Path) -> anyhow::Result<String>;

pub fn run_key_show(path: &Path) -> anyhow::Result<()> {
    std::fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    let describers: [Describer; 4] = [
        describe_identity,
        describe_session_key,
        describe_relay_key,
        describe_authority,
    ];
    let mut format = String::new();
    for describe_file in describers {
        let error = match describe_file(path) {
            Ok(text) => return Ok(writeln!(std::io::stdout(), "{text}")?),
            Err(error) => error,
        };
        match error.downcast_ref::<FileError>().map(|error| &error.kind) {
            Some(FileErrorKind::WrongFormat(name)) => format.clone_from(name),
            _ => return Err(error),
        }
    }
    bail!("{} is no key: it is a {format} file", path.display())
}

fn describe_identity(path: &Path) -> anyhow::Result<String> {
    let channel = ChannelId::from(read_identity_file(path)?.public_key());
    Ok(format!("kind: identity key\nchannel: {channel}"))
}

fn describe_session_key(path: &Path) -> anyhow::Result<String> {
    let delegation = read_session_key(path)?.delegation;
    let expiry = UNIX_EPOCH + Duration::from_secs(delegation.last_sequence.min(MAX_UNIX_SECONDS));
    let label = if delegation.last_sequence < get_unix_ms() / 1000 {
        "expired"
    } else {
        "expires"
    };
    Ok(format!(
        "kind: session key\nchannel: {}\nserial: {}\n{label}: {}",
        delegation.channel,
        delegation.serial,
        humantime::format_rfc3339_seconds(expiry)
    ))
}

fn describe_relay_key(path: &Path) -> anyhow::Result<String> {
    let relay = RelayId::from(RelayKeyFile::read_file(path)?.secret_key.public_key());
    Ok(format!("kind: relay key\nrelay: {relay}"))
}

fn describe_authority(path: &Path) -> anyhow::Result<String> {
    Ok(format!(
        "kind: authority key\nauthority: {}",
        Authority::read_file(path)?.public_key()
    ))
}
