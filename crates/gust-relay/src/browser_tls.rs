//! Browser-trusted certificates, from PEM files or by ACME.
//!
//! A certificate is chosen at each handshake, so replacing it drops no connection.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoClientAuth, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use rustls_acme::acme::ACME_TLS_ALPN_NAME;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use super::acme::AcmeClient;
use super::certificate_expiry::CertificateExpiry;
use super::{RelayConfig, RelayError};
use gust_transport::tls;

/// Period at which certificate files are read again.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the listener's TLS configuration, or `None` if it is unencrypted. Spawns the task that
/// keeps the certificate current on `tasks`.
pub(super) fn start_browser_tls(
    config: &RelayConfig,
    expiry: CertificateExpiry,
    tasks: &mut JoinSet<()>,
) -> Result<Option<Arc<ServerConfig>>, RelayError> {
    let resolver: Arc<dyn ResolvesServerCert> =
        if let Some(files) = CertificateFiles::from_config(config) {
            let (sender, receiver) = watch::channel(files.load_certificate()?);
            expiry.record_chain(&sender.borrow().cert);
            tasks.spawn(reload_files(files, sender, expiry));
            Arc::new(LatestCertificate(receiver))
        } else if let Some(domain) = &config.browser.acme_domain {
            let roots = config.browser.acme_root_certificate.as_deref();
            let client = AcmeClient::new(config, domain, build_web_client_config(roots)?, expiry)
                .map_err(RelayError::wrap_io(format!(
                "cannot create the ACME cache in {}",
                config.data_directory.display()
            )))?;
            let resolver = client.create_resolver();
            tasks.spawn(client.maintain_certificate());
            resolver
        } else {
            return Ok(None);
        };
    Ok(Some(tls::build_server_config(
        resolver,
        Arc::new(NoClientAuth),
        &[b"http/1.1", ACME_TLS_ALPN_NAME],
    )))
}

#[derive(Clone)]
pub(super) struct CertificateFiles {
    chain: PathBuf,
    key: PathBuf,
}

impl CertificateFiles {
    pub fn from_config(config: &RelayConfig) -> Option<Self> {
        Some(Self {
            chain: config.browser.certificate_chain.clone()?,
            key: config.browser.private_key.clone()?,
        })
    }

    /// Reads both files, and checks that the key matches the certificate.
    pub fn load_certificate(&self) -> Result<Arc<CertifiedKey>, RelayError> {
        let chain = read_certificates(&self.chain)?;
        let key = PrivateKeyDer::from_pem_slice(&read_pem(&self.key)?)
            .map_err(|error| describe_pem_error(&self.key, error))?;
        CertifiedKey::from_der(chain, key, &tls::build_provider())
            .map(Arc::new)
            .map_err(|error| describe_pem_error(&self.chain, error))
    }
}

async fn reload_files(
    files: CertificateFiles,
    latest: watch::Sender<Arc<CertifiedKey>>,
    expiry: CertificateExpiry,
) {
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let files = files.clone();
        match spawn_blocking(move || files.load_certificate()).await {
            Ok(Ok(certificate)) if certificate.cert != latest.borrow().cert => {
                expiry.record_chain(&certificate.cert);
                latest.send_replace(certificate);
                tracing::info!("reloaded the browser certificate");
            }
            // A renewal replaces two files, so they may briefly not match.
            Ok(Err(error)) => tracing::warn!(%error, "keeping the previous browser certificate"),
            _ => {}
        }
    }
}

#[derive(Debug)]
struct LatestCertificate(watch::Receiver<Arc<CertifiedKey>>);

impl ResolvesServerCert for LatestCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.0.borrow()))
    }
}

/// Builds a client that trusts the public web roots and the certificates in `extra_roots`.
pub(super) fn build_web_client_config(
    extra_roots: Option<&Path>,
) -> Result<Arc<ClientConfig>, RelayError> {
    let mut roots: RootCertStore = webpki_roots::TLS_SERVER_ROOTS.iter().cloned().collect();
    if let Some(path) = extra_roots {
        for certificate in read_certificates(path)? {
            roots
                .add(certificate)
                .map_err(|error| describe_pem_error(path, error))?;
        }
    }
    Ok(Arc::new(
        tls::create_client_builder()
            .with_root_certificates(roots)
            .with_no_client_auth(),
    ))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, RelayError> {
    CertificateDer::pem_slice_iter(&read_pem(path)?)
        .collect::<Result<_, _>>()
        .map_err(|error| describe_pem_error(path, error))
}

/// A byte-order mark would hide the section that follows it. Joined files may have several.
fn read_pem(path: &Path) -> Result<Vec<u8>, RelayError> {
    let bytes = std::fs::read(path).map_err(|error| describe_pem_error(path, error))?;
    Ok(String::from_utf8_lossy(&bytes)
        .replace('\u{feff}', "")
        .into())
}

fn describe_pem_error(path: &Path, error: impl std::error::Error) -> RelayError {
    RelayError::Pem {
        path: path.to_owned(),
        problem: error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_with_a_byte_order_mark_are_read_like_clean_ones() {
        let issued = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let [chain, key] = ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
        std::fs::write(&chain, format!("\u{feff}{}", issued.cert.pem()).repeat(2)).unwrap();
        std::fs::write(
            &key,
            format!("\u{feff}{}", issued.signing_key.serialize_pem()),
        )
        .unwrap();
        let certificate = CertificateFiles { chain, key }.load_certificate().unwrap();
        assert_eq!(certificate.cert.len(), 2);
    }
}
