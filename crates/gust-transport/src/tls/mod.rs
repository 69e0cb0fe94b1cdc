//! TLS 1.3. A dialled connection is rustls's alone. On an accepted one rustls performs the handshake, and
//! [`RecordLayer`] protects the traffic.

mod cipher;
mod client;
mod handshake;
mod identity;
mod record;

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ResolvesServerCert};
use rustls::{ClientConfig, ConfigBuilder, ServerConfig, WantsVerifier, version};

pub(crate) use client::ClientSession;
pub(crate) use handshake::Handshake;
pub use identity::{
    add_record_request, build_client_config, build_relay_server_config, claims_priority,
    find_record_request,
};
pub(crate) use record::{RecordLayer, measure_record};

/// Returns the only crypto provider in use. Key exchange is classical: streams are public, and a
/// post-quantum hybrid would add CPU time and a second packet to every join.
pub fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            cipher_suite::TLS13_AES_256_GCM_SHA384,
        ],
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..aws_lc_rs::default_provider()
    })
}

/// Starts a TLS 1.3 client configuration.
pub fn create_client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
}

/// Builds a server configuration whose connections [`RecordLayer`] can take over.
pub fn build_server_config(
    certificates: Arc<dyn ResolvesServerCert>,
    client_verifier: Arc<dyn ClientCertVerifier>,
    alpn_protocols: &[&[u8]],
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(client_verifier)
        .with_cert_resolver(certificates);
    config.alpn_protocols = alpn_protocols
        .iter()
        .map(|protocol| protocol.to_vec())
        .collect();
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.enable_secret_extraction = true;
    Arc::new(config)
}
