//! Orders and renews the browser certificate with the TLS-ALPN-01 challenge, on the browser
//! listener itself.
//!
//! `rustls_acme` sets no timeout on its requests. Its state is therefore dropped when an order is
//! overdue or fails, and a new one starts from the cache.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use gust_transport::{Clock, SystemClock};
use rustls::ClientConfig;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls_acme::acme::LETS_ENCRYPT_PRODUCTION_DIRECTORY;
use rustls_acme::caches::DirCache;
use rustls_acme::{
    AcmeConfig, AcmeState, CertEventError, CertEventOk, CertType, EventError, EventOk,
    ResolvesServerCertAcme, is_tls_alpn_challenge,
};
use tokio::sync::watch;

use crate::acme_cache::AcmeCache;
use crate::certificate_expiry::CertificateExpiry;
use crate::config::RelayConfig;
use crate::identity::parse_ip_address;

/// Limit on one order. Polling a challenge takes up to 31 s of it.
const ORDER_TIMEOUT: Duration = Duration::from_secs(180);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Let's Encrypt allows five failed validations an hour.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// The only profile with which Let's Encrypt certifies an IP address. It lasts 160 hours.
const IP_ADDRESS_PROFILE: &str = "shortlived";

/// Keeps the certificate of one domain or IP address current.
pub(crate) struct AcmeClient {
    domain: String,
    directory_url: String,
    contact: Option<String>,
    cache_directory: PathBuf,
    client_config: Arc<ClientConfig>,
    expiry: CertificateExpiry,
    resolvers: watch::Sender<Resolvers>,
    order_timeout: Duration,
}

#[derive(Debug, Default)]
struct Resolvers {
    /// Of the running state.
    challenge: Option<Arc<ResolvesServerCertAcme>>,
    /// Of the last state that deployed a certificate.
    certificate: Option<Arc<ResolvesServerCertAcme>>,
}

#[derive(Debug)]
struct CurrentResolver(watch::Receiver<Resolvers>);

impl ResolvesServerCert for CurrentResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let resolvers = self.0.borrow();
        if is_tls_alpn_challenge(&hello) {
            resolvers.challenge.as_ref()?.resolve(hello)
        } else {
            resolvers.certificate.as_ref()?.resolve(hello)
        }
    }
}

impl AcmeClient {
    /// Creates the cache directory, which holds the account key and the certificate's key.
    pub fn new(
        config: &RelayConfig,
        domain: &str,
        client_config: Arc<ClientConfig>,
        expiry: CertificateExpiry,
    ) -> io::Result<Self> {
        let browser = &config.browser;
        let cache_directory = config.data_directory.join("acme");
        gust_platform::create_directory(&cache_directory, 0o700)?;
        let directory_url = browser.acme_directory.as_deref();
        let email = browser.acme_email.as_ref();
        Ok(Self {
            domain: parse_ip_address(domain).map_or_else(
                || domain.trim().to_ascii_lowercase(),
                |address| address.to_string(),
            ),
            directory_url: directory_url
                .map_or(LETS_ENCRYPT_PRODUCTION_DIRECTORY, str::trim)
                .to_owned(),
            contact: email.map(|email| format!("mailto:{}", email.trim())),
            cache_directory,
            client_config,
            expiry,
            resolvers: watch::Sender::default(),
            order_timeout: ORDER_TIMEOUT,
        })
    }

    /// Returns the listener's source of certificates.
    pub fn create_resolver(&self) -> Arc<dyn ResolvesServerCert> {
        Arc::new(CurrentResolver(self.resolvers.subscribe()))
    }

    /// Orders and renews until the future is dropped.
    pub async fn maintain_certificate(self) {
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let error = self.run_until_failure(&mut retry_delay).await;
            tracing::warn!(?error, ?retry_delay, "ACME failed and will be retried");
            if self.resolvers.borrow().certificate.is_none() {
                self.expiry.record_absence();
            }
            tokio::time::sleep(retry_delay).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }
    }

    /// Returns why an order failed. Each new certificate resets `retry_delay`.
    async fn run_until_failure(&self, retry_delay: &mut Duration) -> String {
        let mut state = self.create_state();
        let resolver = state.resolver();
        self.resolvers
            .send_modify(|resolvers| resolvers.challenge = Some(Arc::clone(&resolver)));
        let mut renewal_delay = Duration::ZERO;
        loop {
            let timeout = renewal_delay + self.order_timeout;
            let Ok(Some(result)) = tokio::time::timeout(timeout, state.next()).await else {
                return format!(
                    "the order at {} did not finish in {:?}",
                    self.directory_url, self.order_timeout
                );
            };
            match &result {
                Ok(event) => tracing::info!(?event, "ACME"),
                Err(
                    error @ EventError::Cert(
                        _,
                        CertEventError::Order(_) | CertEventError::NewCertParse(_),
                    ),
                ) => {
                    return error.to_string();
                }
                Err(error) => tracing::warn!(error = ?error.to_string(), "ACME cache failed"),
            }
            if let Ok(EventOk::Cert(
                _,
                CertEventOk::DeployedCachedCert | CertEventOk::DeployedNewCert,
            )) = result
            {
                self.resolvers
                    .send_modify(|resolvers| resolvers.certificate = Some(Arc::clone(&resolver)));
            }
            if matches!(result, Ok(EventOk::Cert(_, CertEventOk::DeployedNewCert))) {
                *retry_delay = MIN_RETRY_DELAY;
            }
            if self.is_deployed(&resolver) {
                renewal_delay = self.expiry.get_renewal_delay(SystemClock.now().unix_ms);
            }
        }
    }

    fn is_deployed(&self, resolver: &Arc<ResolvesServerCertAcme>) -> bool {
        let resolvers = self.resolvers.borrow();
        let deployed = resolvers.certificate.as_ref();
        deployed.is_some_and(|deployed| Arc::ptr_eq(deployed, resolver))
    }

    fn create_state(&self) -> AcmeState<io::Error> {
        let certificate_type = match parse_ip_address(&self.domain) {
            Some(_) => CertType::default().with_profile(IP_ADDRESS_PROFILE),
            None => CertType::default(),
        };
        AcmeConfig::new_with_client_config([&self.domain], Arc::clone(&self.client_config))
            .directory(&self.directory_url)
            .certs([certificate_type])
            .contact(&self.contact)
            .cache(AcmeCache {
                files: DirCache::new(self.cache_directory.clone()),
                expiry: self.expiry.clone(),
            })
            .state()
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::browser_tls::build_web_client_config;

    #[tokio::test]
    async fn order_at_a_silent_server_is_retried_and_the_missing_certificate_reported() {
        let directory = tempfile::tempdir().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config = RelayConfig {
            data_directory: directory.path().into(),
            ..RelayConfig::default()
        };
        config.browser.acme_directory =
            Some(format!("https://{}/", listener.local_addr().unwrap()));
        let expiry = CertificateExpiry::default();
        let client_config = build_web_client_config(None).unwrap();
        let client = AcmeClient {
            order_timeout: Duration::from_millis(200),
            ..AcmeClient::new(&config, "localhost", client_config, expiry.clone()).unwrap()
        };
        assert!(!expiry.is_expiring(0));
        tokio::spawn(client.maintain_certificate());
        let accept = || tokio::time::timeout(Duration::from_secs(30), listener.accept());
        let _silent_connection = accept().await.expect("no order was placed");
        accept().await.expect("the order was not retried").unwrap();
        assert!(expiry.is_expiring(0));
    }
}
