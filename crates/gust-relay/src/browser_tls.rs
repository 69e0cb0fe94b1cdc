//! Browser-trusted certificates, from PEM files or by ACME.
//!
//! A certificate is chosen at each handshake, so replacing it drops no connection.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoClientAuth, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use rustls_acme::AcmeConfig;
use rustls_acme::acme::{ACME_TLS_ALPN_NAME, LETS_ENCRYPT_PRODUCTION_DIRECTORY};
use rustls_acme::caches::DirCache;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use super::acme_cache::AcmeCache;
use super::{RelayConfig, RelayError};
use gust_transport::tls;

/// Period at which certificate files are read again.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// When the browser certificate in use expires, in Unix seconds. Clones share the value.
#[derive(Clone)]
pub(super) struct CertificateExpiry(Arc<AtomicI64>);

impl Default for CertificateExpiry {
    fn default() -> Self {
        Self(Arc::new(i64::MAX.into()))
    }
}

impl CertificateExpiry {
    pub fn record_chain(&self, chain: &[CertificateDer]) {
        self.0.store(parse_expiry(chain).unwrap_or(0), Relaxed);
    }

    /// Returns the time that is left at `unix_ms`.
    pub fn get_lifetime(&self, unix_ms: u64) -> Duration {
        Duration::from_secs(self.0.load(Relaxed).max(0) as u64)
            .saturating_sub(Duration::from_millis(unix_ms))
    }
}

/// Returns when the first certificate of `chain` expires, in Unix seconds.
pub(super) fn parse_expiry(chain: &[CertificateDer]) -> Option<i64> {
    let (_, certificate) = x509_parser::parse_x509_certificate(chain.first()?).ok()?;
    Some(certificate.validity().not_after.timestamp())
}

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
            start_acme(config, domain, expiry, tasks)?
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
        let key = PrivateKeyDer::from_pem_file(&self.key)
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

/// Orders and renews a certificate with the TLS-ALPN-01 challenge, on the browser listener itself.
fn start_acme(
    config: &RelayConfig,
    domain: &str,
    expiry: CertificateExpiry,
    tasks: &mut JoinSet<()>,
) -> Result<Arc<dyn ResolvesServerCert>, RelayError> {
    let browser = &config.browser;
    // The cache holds the account key and the certificate's key.
    let cache_directory = config.data_directory.join("acme");
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&cache_directory)
        .map_err(RelayError::wrap_io(format!(
            "cannot create {}",
            cache_directory.display()
        )))?;
    let client_config = build_web_client_config(browser.acme_root_certificate.as_deref())?;
    let mut state =
        AcmeConfig::new_with_client_config([domain.trim().to_ascii_lowercase()], client_config)
            .directory(
                browser
                    .acme_directory
                    .as_deref()
                    .unwrap_or(LETS_ENCRYPT_PRODUCTION_DIRECTORY)
                    .trim(),
            )
            .contact(
                browser
                    .acme_email
                    .iter()
                    .map(|email| format!("mailto:{}", email.trim())),
            )
            .cache(AcmeCache {
                files: DirCache::new(cache_directory),
                expiry,
            })
            .state();
    let resolver = state.resolver();
    tasks.spawn(async move {
        while let Some(result) = state.next().await {
            match result {
                Ok(event) => tracing::info!(?event, "ACME"),
                Err(error) => {
                    tracing::warn!(error = ?error.to_string(), "ACME failed and will be retried")
                }
            }
        }
    });
    Ok(resolver)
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
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| describe_pem_error(path, error))
}

fn describe_pem_error(path: &Path, error: impl std::error::Error) -> RelayError {
    RelayError::Pem {
        path: path.to_owned(),
        problem: error.to_string(),
    }
}
