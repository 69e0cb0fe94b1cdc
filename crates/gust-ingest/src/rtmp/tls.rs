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
    /// The key is not that of the first certificate.
    #[error("the private key does not fit the certificate, which must be the first of its chain")]
    KeyMismatch,
    /// The first certificate is malformed, or of an old version.
    #[error(
        "the certificate is not valid X.509 version 3; with `openssl x509 -req`, add an -extfile with a subjectAltName"
    )]
    Certificate,
    /// The key is of an unsupported type or size.
    #[error("the private key must be RSA of at least 2048 bits, ECDSA or Ed25519: {0}")]
    Rejected(rustls::Error),
}

impl From<rustls::Error> for TlsIdentityError {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::InconsistentKeys(_) => Self::KeyMismatch,
            rustls::Error::InvalidCertificate(_) => Self::Certificate,
            error => Self::Rejected(error),
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_that_cannot_be_parsed_does_not_blame_the_key() {
        let key = rcgen::KeyPair::generate().unwrap().serialize_pem();
        let chain = b"-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----\n";
        let result = TlsIdentity::from_pem(chain, key.as_bytes());
        assert!(matches!(result, Err(TlsIdentityError::Certificate)));
    }
}
