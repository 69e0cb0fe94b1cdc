//! The certificate and TLS client of the systems that are compared with Gust, and of browsers.

use std::net::SocketAddr;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, version};

use super::harness::Harness;

pub(super) const CERTIFICATE_FILE: &str = "certificate.pem";
pub(super) const KEY_FILE: &str = "key.pem";

/// Offers only the cipher suite and key exchange that Gust negotiates.
pub(super) fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

/// A server's address, and a client that trusts its certificate.
#[derive(Clone)]
pub(super) struct Endpoint {
    pub address: SocketAddr,
    connector: TlsConnector,
}

impl Endpoint {
    /// Chooses an address, and writes [`CERTIFICATE_FILE`] and [`KEY_FILE`] for it.
    pub fn create(harness: &Harness) -> anyhow::Result<Self> {
        let address = harness.reserve_address()?;
        let issued = rcgen::generate_simple_self_signed([address.ip().to_string()])?;
        std::fs::write(harness.resolve_path(CERTIFICATE_FILE), issued.cert.pem())?;
        std::fs::write(
            harness.resolve_path(KEY_FILE),
            issued.signing_key.serialize_pem(),
        )?;
        let mut roots = RootCertStore::empty();
        roots.add(issued.cert.into())?;
        let config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            address,
            connector: Arc::new(config).into(),
        })
    }

    pub async fn wait_for_listener(&self, harness: &Harness) -> anyhow::Result<()> {
        harness
            .wait_until("the server's listener", || {
                std::net::TcpStream::connect(self.address).is_ok()
            })
            .await
    }

    pub async fn connect_stream(&self) -> std::io::Result<TlsStream<TcpStream>> {
        let stream = gust_net::connect_stream(self.address.to_string()).await?;
        self.connector
            .connect(self.address.ip().into(), stream)
            .await
    }
}
