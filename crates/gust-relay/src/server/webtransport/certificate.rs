//! The certificates that browsers accept by their hash.
//!
//! Browsers limit such a certificate to 14 days, and check no signature in it. Each one here follows from the
//! relay's [`WebTransportKey`] and the week, so the player computes its hash, and an address never expires.
//! `web/src/transport/certificate-hashes.ts` must build the same bytes.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use gust_log::{Hash, SecretKey, WebTransportKey};
use gust_transport::{Clock, tls};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SigningKey};

const PERIOD_SECONDS: u64 = 7 * 86_400;
/// A certificate is valid for this long before and after its period, for a browser whose clock is wrong.
const MARGIN_SECONDS: u64 = 3 * 86_400;
/// The object identifier `prime256v1`.
const CURVE: &[u8] = b"\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";
/// `ecdsa-with-SHA256`.
const SIGNATURE_ALGORITHM: &[u8] = b"\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x02";
/// `CN=gust`.
const NAME: &[u8] = b"\x30\x0f\x31\x0d\x30\x0b\x06\x03\x55\x04\x03\x0c\x04gust";
/// The alternative name `gust`. Chromium rejects a certificate without extensions.
const EXTENSIONS: &[u8] =
    b"\xa3\x13\x30\x11\x30\x0f\x06\x03\x55\x1d\x11\x04\x08\x30\x06\x82\x04gust";
/// r = 1 and s = 1.
const SIGNATURE: &[u8] = b"\x03\x09\x00\x30\x06\x02\x01\x01\x02\x01\x01";
/// The length of the `SubjectPublicKeyInfo` of an uncompressed P-256 point, which ends with x and y.
const KEY_INFO_LENGTH: usize = 91;

/// A relay's P-256 key. It follows from the relay's own key, so it survives the loss of the data directory.
#[derive(Debug)]
pub(super) struct CertificateKey {
    signing_key: Arc<dyn SigningKey>,
    key_info: [u8; KEY_INFO_LENGTH],
}

/// Returns the public key of the WebTransport listener of the relay that has `relay_key`.
pub fn derive_webtransport_key(relay_key: &SecretKey) -> WebTransportKey {
    CertificateKey::derive(relay_key).to_public_key()
}

/// Returns the certificate that this listener presents at `unix_seconds`.
pub fn build_webtransport_certificate(
    relay_key: &SecretKey,
    unix_seconds: u64,
) -> CertificateDer<'static> {
    CertificateKey::derive(relay_key).build_certificate(unix_seconds)
}

/// Returns the secret of the relay that has `relay_key` for one `purpose`.
pub(super) fn derive_secret(relay_key: &SecretKey, purpose: &str) -> [u8; 32] {
    Hash::compute(
        &[
            b"gust/webtransport/",
            purpose.as_bytes(),
            &relay_key.to_seed(),
        ]
        .concat(),
    )
    .0
}

impl CertificateKey {
    pub fn derive(relay_key: &SecretKey) -> Self {
        let load_candidate = |index: u32| {
            let scalar = derive_secret(relay_key, &format!("certificate/{index}"));
            // An `ECPrivateKey` of RFC 5915.
            let der = [
                b"\x30\x31\x02\x01\x01\x04\x20",
                &scalar[..],
                b"\xa0\x0a",
                CURVE,
            ]
            .concat();
            let provider = tls::build_provider().key_provider;
            let signing_key = provider
                .load_private_key(PrivateKeyDer::Sec1(der.into()))
                .ok()?;
            let key_info = signing_key.public_key()?.as_ref().try_into().ok()?;
            Some(Self {
                signing_key,
                key_info,
            })
        };
        let mut candidates = (0..256).filter_map(load_candidate);
        (candidates.find(|key| key.key_info[KEY_INFO_LENGTH - 1].is_multiple_of(2)))
            .expect("half of all P-256 keys have an even y")
    }

    pub fn to_public_key(&self) -> WebTransportKey {
        WebTransportKey(self.key_info.as_rchunks().1[0])
    }

    /// Returns the X.509 certificate of the period that contains `unix_seconds`.
    pub fn build_certificate(&self, unix_seconds: u64) -> CertificateDer<'static> {
        let period = unix_seconds / PERIOD_SECONDS;
        let start = period * PERIOD_SECONDS;
        let parts = [
            // The two enclosing sequences, version 3, and a serial number that no other certificate has.
            b"\x30\x81\xf2\x30\x81\xd8\xa0\x03\x02\x01\x02\x02\x0f\x01",
            &self.to_public_key().0[..12],
            &(period as u16).to_be_bytes(),
            SIGNATURE_ALGORITHM,
            NAME,
            b"\x30\x22",
            &encode_time(start.saturating_sub(MARGIN_SECONDS)),
            &encode_time(start + PERIOD_SECONDS + MARGIN_SECONDS),
            NAME,
            &self.key_info,
            EXTENSIONS,
            SIGNATURE_ALGORITHM,
            SIGNATURE,
        ];
        parts.concat().into()
    }
}

/// Returns a DER `GeneralizedTime`.
fn encode_time(unix_seconds: u64) -> Vec<u8> {
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds);
    let text = humantime::format_rfc3339_seconds(time).to_string();
    [b"\x18\x0f", text.replace(['-', ':', 'T'], "").as_bytes()].concat()
}

/// Presents the certificate of the current period.
pub(super) struct CertificateResolver {
    pub key: CertificateKey,
    pub clock: Arc<dyn Clock>,
}

impl std::fmt::Debug for CertificateResolver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.key.to_public_key().fmt(formatter)
    }
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let chain = vec![self.key.build_certificate(self.clock.now().unix_ms / 1000)];
        Some(Arc::new(CertifiedKey::new(
            chain,
            Arc::clone(&self.key.signing_key),
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::certificate_expiry::parse_validity;

    /// Links hold the key, and `web/test/webtransport.test.ts` expects the same hash.
    #[test]
    fn key_and_certificate_never_change() {
        let key = CertificateKey::derive(&SecretKey::from_seed([7; 32]));
        let address = gust_wire::format_webtransport_address("a:1", key.to_public_key());
        let certificate = key.build_certificate(1_800_000_000);
        let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &certificate);
        assert_eq!(
            format!("{address} {digest:?}"),
            "wt://a:1/ryjvg2oambj5pxqiavb5z432arcc5x6ivszwsukwbvldaoxrcjbq SHA256:9c5193b9fb74c566c38c95fc7703dfd0df847239cbcae198f70e2589f279ea77"
        );
    }

    #[test]
    fn certificate_covers_a_clock_error_and_lasts_under_14_days() {
        let key = CertificateKey::derive(&SecretKey::from_seed([7; 32]));
        for unix_seconds in [
            3000 * PERIOD_SECONDS - 1,
            3000 * PERIOD_SECONDS,
            4_000_000_000,
        ] {
            let validity = parse_validity(&[key.build_certificate(unix_seconds)]).unwrap();
            assert!(validity.start <= (unix_seconds - MARGIN_SECONDS) as i64);
            assert!(validity.end >= (unix_seconds + MARGIN_SECONDS) as i64);
            assert!(validity.end - validity.start < 14 * 86_400);
        }
    }
}
