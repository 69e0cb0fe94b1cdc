//! Where the authority's key and ledger are.

use std::path::{Path, PathBuf};

use clap::Args;
use gust_net::files::TomlFile;

use super::ledger::Ledger;
use crate::authority::Authority;
use crate::options::resolve_config_path;

pub const AUTHORITY_FILE_NAME: &str = "authority.key";

#[derive(Args)]
pub struct AuthorityOptions {
    /// Authority key file [default: ~/.config/gust/authority.key]
    #[arg(long, env = "GUST_AUTHORITY", value_name = "FILE")]
    authority: Option<PathBuf>,
    /// Record of what the authority has issued [default: beside the key, ending in .ledger]
    #[arg(long, env = "GUST_LEDGER", value_name = "FILE")]
    ledger: Option<PathBuf>,
}

impl AuthorityOptions {
    pub fn open_authority(&self) -> anyhow::Result<(Authority, Ledger)> {
        Ok((
            Authority::read_file(&self.resolve_key_path()?)?,
            self.open_ledger()?,
        ))
    }

    /// Does not read the key, which may be offline.
    pub fn open_ledger(&self) -> anyhow::Result<Ledger> {
        match &self.ledger {
            Some(path) => Ledger::open(path),
            None => Ledger::open(&derive_ledger_path(&self.resolve_key_path()?)),
        }
    }

    fn resolve_key_path(&self) -> anyhow::Result<PathBuf> {
        resolve_config_path(
            self.authority.clone(),
            AUTHORITY_FILE_NAME,
            "--authority FILE",
        )
    }
}

pub fn derive_ledger_path(key_path: &Path) -> PathBuf {
    key_path.with_extension("ledger")
}
