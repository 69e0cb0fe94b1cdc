//! A streamer's key files, and the options that name them.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use gust_log::{ChannelId, SecretKey, SessionKey};
use gust_net::files::{TomlFile, generate_secret_key};
use gust_publisher::Credentials;
use serde::{Deserialize, Serialize};

use crate::exit::UsageError;
use crate::options::resolve_config_path;

/// A channel's identity key. The public key shows a damaged file, which would otherwise silently
/// become another channel.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct IdentityFile {
    public_key: gust_log::PublicKey,
    secret_key: SecretKey,
}

impl TomlFile for IdentityFile {
    const FORMAT: &'static str = "gust-identity-key";
    const IS_SECRET: bool = true;
}

/// The `--identity` option.
#[derive(Args, Clone, Debug)]
pub struct IdentityOption {
    /// Identity key file [default: ~/.config/gust/identity.key]
    #[arg(long, env = "GUST_IDENTITY", value_name = "FILE")]
    identity: Option<PathBuf>,
}

impl IdentityOption {
    /// Reads the given identity key, or the default one.
    pub fn read_identity(&self) -> anyhow::Result<SecretKey> {
        let path = resolve_config_path(self.identity.clone(), "identity.key", "--identity FILE")?;
        read_identity_file(&path)
    }

    fn is_from_command_line(&self) -> bool {
        self.identity != std::env::var_os("GUST_IDENTITY").map(PathBuf::from)
    }
}

/// Reads an identity key, and checks it against the public key in its file.
pub fn read_identity_file(path: &Path) -> anyhow::Result<SecretKey> {
    let IdentityFile {
        public_key,
        secret_key,
    } = IdentityFile::read_file(path)?;
    ensure!(
        secret_key.public_key() == public_key,
        "{} is damaged: secret_key does not match public_key",
        path.display()
    );
    Ok(secret_key)
}

/// `--identity` or `--session-key`.
#[derive(Args, Clone, Debug)]
pub struct CredentialOptions {
    #[command(flatten)]
    identity: IdentityOption,
    /// Session key file from `gust key delegate`, used instead of the identity key
    #[arg(long, value_name = "FILE")]
    session_key: Option<PathBuf>,
}

impl CredentialOptions {
    /// Reads the key. `--session-key` overrides `GUST_IDENTITY`, which clap would report as a conflict.
    pub fn read_credentials(&self) -> anyhow::Result<Credentials> {
        match &self.session_key {
            Some(_) if self.identity.is_from_command_line() => {
                Err(UsageError("pass either --identity or --session-key, not both".into()).into())
            }
            Some(path) => read_session_key(path).map(Credentials::Session),
            None => self.identity.read_identity().map(Credentials::Identity),
        }
    }

    /// Returns the option that selects the same key for another command.
    pub fn to_arguments(&self) -> Vec<std::ffi::OsString> {
        match (&self.session_key, &self.identity.identity) {
            (Some(path), _) => vec!["--session-key".into(), path.into()],
            (None, Some(path)) => vec!["--identity".into(), path.into()],
            (None, None) => Vec::new(),
        }
    }

    /// Returns whether no key is given, and the default one does not exist.
    pub fn is_missing(&self) -> bool {
        self.session_key.is_none()
            && resolve_config_path(self.identity.identity.clone(), "identity.key", "").is_err()
    }
}

/// Creates the default identity key of a first-time streamer. One whose `state_directories` show a channel has
/// probably forgotten an option, and must not go live on another.
pub fn create_first_identity(state_directories: &[PathBuf]) -> anyhow::Result<()> {
    let entries = state_directories
        .iter()
        .flat_map(std::fs::read_dir)
        .flatten()
        .flatten();
    let mut channels = entries.filter_map(|entry| {
        format!("did:key:{}", entry.file_name().to_str()?)
            .parse::<ChannelId>()
            .ok()
    });
    if let Some(channel) = channels.next() {
        bail!(UsageError(format!(
            "pass --identity FILE: this machine has used the channel {channel}. For a new channel, first run `gust key generate`"
        )));
    }
    let path = (xdg::BaseDirectories::with_prefix("gust").get_config_file("identity.key"))
        .context(UsageError(
            "cannot find a home directory; pass --identity FILE".into(),
        ))?;
    let identity = generate_secret_key()?;
    let channel = ChannelId::from(identity.public_key());
    create_identity_file(&path, identity)?;
    eprintln!(
        "Created the channel {channel}\n  Its key is {}\n  \
         Back it up: copy that file to a private place off this machine. It cannot be replaced, and whoever has it can \
         stream as you.",
        path.display()
    );
    Ok(())
}

/// Writes a new identity key file. It never overwrites.
pub fn create_identity_file(path: &Path, secret_key: SecretKey) -> anyhow::Result<()> {
    Ok(IdentityFile {
        public_key: secret_key.public_key(),
        secret_key,
    }
    .create_file(path)?)
}

/// Writes a session key file. It replaces an older session key, but no other kind of file.
pub fn write_session_key(path: &Path, key: SessionKey) -> anyhow::Result<()> {
    let is_renewal = SessionKey::read_file(path)
        .is_ok_and(|old| old.delegation.channel == key.delegation.channel);
    Ok(if is_renewal {
        key.write_file(path)
    } else {
        key.create_file(path)
    }?)
}

/// Reads a session key and verifies its delegation.
pub fn read_session_key(path: &Path) -> anyhow::Result<SessionKey> {
    let SessionKey {
        secret_key,
        delegation,
    } = SessionKey::read_file(path)?;
    delegation
        .verify(delegation.channel)
        .with_context(|| format!("{} is damaged: its delegation is invalid", path.display()))?;
    ensure!(
        secret_key.public_key() == delegation.session_key,
        "{} is damaged: secret_key does not match the delegation",
        path.display()
    );
    Ok(SessionKey {
        secret_key,
        delegation,
    })
}
