//! The ACME account and certificate on disk.

use std::io;
use std::path::PathBuf;

use async_trait::async_trait;
use rustls::crypto::aws_lc_rs::sign::any_ecdsa_type;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls_acme::caches::DirCache;
use rustls_acme::{AccountCache, CertCache, CertType};

use super::certificate_expiry::CertificateExpiry;

/// Replaces a damaged account key, and records the expiry of each certificate that passes through.
pub(super) struct AcmeCache {
    pub files: DirCache<PathBuf>,
    pub expiry: CertificateExpiry,
}

impl AcmeCache {
    fn record_expiry(&self, pem: &[u8]) {
        if let Ok(certificate) = CertificateDer::from_pem_slice(pem) {
            self.expiry.record_chain(&[certificate]);
        }
    }
}

#[async_trait]
impl CertCache for AcmeCache {
    type EC = io::Error;

    async fn load_cert(
        &self,
        domains: &[String],
        url: &str,
        kind: &CertType,
    ) -> io::Result<Option<Vec<u8>>> {
        let pem = self.files.load_cert(domains, url, kind).await?;
        Ok(pem.inspect(|pem| self.record_expiry(pem)))
    }

    async fn store_cert(
        &self,
        domains: &[String],
        url: &str,
        kind: &CertType,
        pem: &[u8],
    ) -> io::Result<()> {
        self.record_expiry(pem);
        self.files.store_cert(domains, url, kind, pem).await
    }
}

#[async_trait]
impl AccountCache for AcmeCache {
    type EA = io::Error;

    async fn load_account(&self, contact: &[String], url: &str) -> io::Result<Option<Vec<u8>>> {
        let key = self.files.load_account(contact, url).await?;
        Ok(key.filter(|key| any_ecdsa_type(&PrivateKeyDer::Pkcs8(key.as_slice().into())).is_ok()))
    }

    async fn store_account(&self, contact: &[String], url: &str, key: &[u8]) -> io::Result<()> {
        self.files.store_account(contact, url, key).await
    }
}
