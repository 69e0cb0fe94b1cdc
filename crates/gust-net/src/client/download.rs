//! Blocking downloads of small text files.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// The system's trust store. A container may have none, and then gets the public web roots.
static ROOT_CERTIFICATES: LazyLock<RootCerts> =
    LazyLock::new(
        || match &rustls_native_certs::load_native_certs().certs[..] {
            [] => RootCerts::WebPki,
            certificates => (certificates
                .iter()
                .map(|der| Certificate::from_der(der).to_owned()))
            .into(),
        },
    );

/// Returns the body at `url`, of at most `max_length` bytes. A redirect never leads from HTTPS to HTTP.
pub fn download_text(url: &str, max_length: u64, timeout: Duration) -> io::Result<String> {
    let is_https = url
        .get(..6)
        .is_some_and(|scheme| scheme.eq_ignore_ascii_case("https:"));
    let agent = configure_agent(timeout)
        .https_only(is_https)
        .build()
        .new_agent();
    let download = || {
        agent
            .get(url)
            .call()?
            .into_body()
            .into_with_config()
            .limit(max_length)
            .lossy_utf8(true)
            .read_to_string()
    };
    download().map_err(ureq::Error::into_io)
}

pub(super) fn configure_agent(
    timeout: Duration,
) -> ureq::config::ConfigBuilder<ureq::typestate::AgentScope> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls_config = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(provider)
        .root_certs(ROOT_CERTIFICATES.clone())
        .build();
    ureq::Agent::config_builder()
        .timeout_global(Some(timeout))
        .tls_config(tls_config)
}
