//! The certificate of an RTMPS listener.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// A certificate chain and its private key.
#[derive(Clone)]
pub struct TlsIdentity(pub(super) TlsAcceptor);

/// Why PEM text is no usable identity.
#[derive(Debug, thiserror::Error)]
pub enum TlsIdentityError {
    /// The named item is missing or malformed.
    #[error("no valid {0} in PEM format was found")]
    Pem(&'static str),
    /// The key is of an unsupported type, or not that of the certificate.
    #[error("the private key does not fit the certificate: {0}")]
    Rejected(#[from] rustls::Error),
}

impl TlsIdentity {
    /// Both may be the same text. TLS 1.2 is accepted too, since the library in OBS may have nothing newer.
    pub fn from_pem(chain: &[u8], private_key: &[u8]) -> Result<Self, TlsIdentityError> {
        let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<Vec<_>, _>>();
        let chain = (chain.ok().filter(|chain| !chain.is_empty()))
            .ok_or(TlsIdentityError::Pem("certificate"))?;
        let private_key = PrivateKeyDer::from_pem_slice(private_key)
            .map_err(|_| TlsIdentityError::Pem("unencrypted private key"))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, private_key)?;
        // No encoder resumes a session.
        config.send_tls13_tickets = 0;
        Ok(Self(Arc::new(config).into()))
    }
}
