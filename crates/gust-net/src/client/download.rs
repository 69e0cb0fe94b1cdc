//! Blocking downloads of small text files.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ureq::tls::TlsConfig;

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
        .build();
    ureq::Agent::config_builder()
        .timeout_global(Some(timeout))
        .tls_config(tls_config)
}
