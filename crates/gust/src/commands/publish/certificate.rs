//! The certificate of `--rtmps`: the streamer's own, or a self-signed one in the state directory.

use std::io::{ErrorKind, Read};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use gust_ingest::TlsIdentity;
use gust_net::files::{Overwrite, write_atomically};
use rcgen::{CertificateParams, DnType, KeyPair};

use crate::listener::list_reachable_addresses;

/// A chain of ten RSA certificates has about 20 kB. The rest of a file is not read.
const MAX_FILE_SIZE: u64 = 1 << 20;
const CERTIFICATE_MARKER: &str = "-----BEGIN CERTIFICATE-----";

pub fn read_identity(chain_path: &Path, key_path: &Path) -> anyhow::Result<TlsIdentity> {
    TlsIdentity::from_pem(
        read_pem(chain_path)?.as_bytes(),
        read_pem(key_path)?.as_bytes(),
    )
    .with_context(|| {
        format!(
            "cannot use the certificate {} with the key {}",
            chain_path.display(),
            key_path.display()
        )
    })
}

/// Returns the saved identity, generating it on first use, and the path of the certificate for encoders to trust.
pub fn load_self_signed(
    state_directory: &Path,
    bound_address: SocketAddr,
) -> anyhow::Result<(TlsIdentity, PathBuf)> {
    let [key_path, certificate_path] =
        ["key.pem", "certificate.pem"].map(|name| state_directory.join("rtmps").join(name));
    let describe_failure = |path: &Path| format!("cannot write {}", path.display());
    if !key_path.exists() {
        // The key's file also holds the certificate, so the two cannot disagree after a crash or a race.
        match write_atomically(
            &key_path,
            generate_pem(bound_address)?.as_bytes(),
            0o600,
            Overwrite::Refuse,
        ) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => result.with_context(|| describe_failure(&key_path))?,
        }
    }
    let (identity, text) = (read_identity(&key_path, &key_path)?, read_pem(&key_path)?);
    let (_, certificate) = text.split_once(CERTIFICATE_MARKER).unwrap_or_default();
    // Nothing that follows the certificate is copied, since it may be the key.
    let end = certificate.find("-----BEGIN").unwrap_or(certificate.len());
    let certificate = format!("{CERTIFICATE_MARKER}{}", &certificate[..end]);
    // Only encoders read this copy, so the listener works without it.
    if std::fs::read(&certificate_path).ok().as_deref() != Some(certificate.as_bytes())
        && let Err(error) = write_atomically(
            &certificate_path,
            certificate.as_bytes(),
            0o644,
            Overwrite::Allow,
        )
    {
        tracing::warn!("{}: {error}", describe_failure(&certificate_path));
    }
    Ok((identity, certificate_path))
}

/// Names all of this machine's addresses. The certificate is no authority, so trusting it trusts nothing else.
fn generate_pem(bound_address: SocketAddr) -> anyhow::Result<String> {
    let wildcards = [
        (Ipv4Addr::UNSPECIFIED, 0).into(),
        (Ipv6Addr::UNSPECIFIED, 0).into(),
    ];
    let addresses = [bound_address]
        .into_iter()
        .chain(wildcards)
        .flat_map(list_reachable_addresses);
    let mut names = Vec::from_iter(addresses.map(|address| address.ip().to_string()));
    let common_name = names[0].clone();
    names.push("localhost".into());
    names.sort();
    names.dedup();
    let (mut parameters, key) = (CertificateParams::new(names)?, KeyPair::generate()?);
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    Ok(key.serialize_pem() + &parameters.self_signed(&key)?.pem())
}

fn read_pem(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    (std::fs::File::open(path).and_then(|file| file.take(MAX_FILE_SIZE).read_to_end(&mut bytes)))
        .with_context(|| format!("cannot read {}", path.display()))?;
    // Joined files may have several byte-order marks.
    Ok(String::from_utf8_lossy(&bytes).replace('\u{feff}', ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_that_cannot_be_written_does_not_stop_the_listener() {
        let (directory, address) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 1).into());
        let (_, path) = load_self_signed(directory.path(), address).unwrap();
        std::fs::remove_file(&path).unwrap();
        std::fs::create_dir(&path).unwrap();
        assert!(load_self_signed(directory.path(), address).is_ok());
    }
}
