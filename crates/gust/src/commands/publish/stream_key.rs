//! The secret that an encoder presents.

use std::path::Path;

use anyhow::{Context, ensure};
use gust_log::ChannelId;
use gust_net::files::TomlFile;
use serde::{Deserialize, Serialize};

const MAX_STREAM_KEY_LENGTH: usize = 256;

/// The generated stream key. It is saved so that the encoder's settings survive a restart.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StreamKeyFile {
    stream_key: String,
}

impl TomlFile for StreamKeyFile {
    const FORMAT: &'static str = "gust-stream-key";
    const IS_SECRET: bool = true;
}

/// Returns the channel's saved stream key, generating it on first use.
pub fn load_stream_key(state_directory: &Path, channel: ChannelId) -> anyhow::Result<String> {
    let name = channel.to_string().replace("did:key:", "");
    let path = state_directory.join(format!("stream-keys/{name}.toml"));
    match StreamKeyFile::read_file(&path) {
        Err(error) if error.is_not_found() => {
            let stream_key = generate_stream_key()?;
            let file = StreamKeyFile { stream_key };
            file.create_file(&path)?;
            Ok(file.stream_key)
        }
        file => parse_stream_key(&file?.stream_key).with_context(|| path.display().to_string()),
    }
}

pub fn generate_stream_key() -> anyhow::Result<String> {
    Ok(format!(
        "{:016x}{:016x}",
        getrandom::u64()?,
        getrandom::u64()?
    ))
}

/// Accepts only characters that every encoder passes through an RTMP URL unchanged.
pub fn parse_stream_key(text: &str) -> anyhow::Result<String> {
    let key = text.trim();
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    ensure!(
        (1..=MAX_STREAM_KEY_LENGTH).contains(&key.len()) && key.bytes().all(is_allowed),
        "a stream key consists of 1 to {MAX_STREAM_KEY_LENGTH} letters, digits, '-' and '_'"
    );
    Ok(key.to_owned())
}
