//! Authenticates relays by their Ed25519 keys, sent as raw public keys (RFC 7250).

use std::sync::Arc;

use gust_log::{ChannelId, RelayId, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::aws_lc_rs::sign::any_eddsa_type;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, AlwaysResolvesServerRawPublicKeys};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use super::{build_provider, build_server_config, create_client_builder};

/// Names the wire protocol so that incompatible peers fail in the handshake.
const ALPN_PROTOCOL: &[u8] = gust_wire::PROTOCOL_NAME.as_bytes();
/// The same protocol for relays, publishers and submitters. Only its name tells them from viewers
/// before a busy relay spends CPU time on the handshake.
const PRIORITY_ALPN_PROTOCOL: &[u8] = gust_wire::PRIORITY_PROTOCOL_NAME.as_bytes();
/// Starts an entry of the protocol list that is never selected. The rest of it names the channel whose records
/// a refusal should carry.
const RECORD_REQUEST_TAG: &[u8] = b"gust-records/";
/// Bytes of the channel ID in that entry: too few for an observer to watch it, and too many to guess or match.
const CHANNEL_PREFIX_LENGTH: usize = 16;

/// DER of an Ed25519 `SubjectPublicKeyInfo`, up to the key (RFC 8410 section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// DER of an Ed25519 PKCS #8 private key, up to the seed (RFC 8410 section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Builds the configuration for dialling relays. With `key`, the client proves that it holds it.
pub fn build_client_config(key: Option<&SecretKey>, has_priority: bool) -> Arc<ClientConfig> {
    let mut config = create_client_builder()
        .dangerous()
        .with_custom_certificate_verifier(KeyVerifier::new())
        .with_client_cert_resolver(Arc::new(OptionalClientKey(key.map(convert_key))));
    let protocol = if has_priority {
        PRIORITY_ALPN_PROTOCOL
    } else {
        ALPN_PROTOCOL
    };
    config.alpn_protocols = vec![protocol.to_vec()];
    config.resumption = Resumption::disabled();
    config.enable_secret_extraction = cfg!(test);
    Arc::new(config)
}

/// Returns whether the first bytes of a connection are a `ClientHello` that asks for the priority
/// protocol. The claim is unauthenticated, and affects only scheduling.
pub fn claims_priority(client_hello: &[u8]) -> bool {
    find_protocol(client_hello, |name| {
        (name == PRIORITY_ALPN_PROTOCOL).then_some(())
    })
    .is_some()
}

/// Returns `config` with a request for the records of `channel`, in case the relay refuses the connection.
pub fn add_record_request(config: &ClientConfig, channel: ChannelId) -> Arc<ClientConfig> {
    let mut config = config.clone();
    let prefix = &channel.0[..CHANNEL_PREFIX_LENGTH];
    (config.alpn_protocols).push([RECORD_REQUEST_TAG, prefix].concat());
    Arc::new(config)
}

/// Returns the start of the channel ID that [`add_record_request`] has put in `client_hello`.
pub fn find_record_request(client_hello: &[u8]) -> Option<[u8; CHANNEL_PREFIX_LENGTH]> {
    find_protocol(client_hello, |name| {
        name.strip_prefix(RECORD_REQUEST_TAG)?.try_into().ok()
    })
}

fn find_protocol<T>(mut client_hello: &[u8], parse: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
    let mut acceptor = Acceptor::default();
    acceptor.read_tls(&mut client_hello).ok()?;
    let accepted = acceptor.accept().ok()??;
    accepted.client_hello().alpn()?.find_map(parse)
}

/// Builds the configuration of a relay's native listener. Client authentication is optional.
pub fn build_relay_server_config(key: &SecretKey) -> Arc<ServerConfig> {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(convert_key(key));
    build_server_config(
        Arc::new(resolver),
        KeyVerifier::new(),
        &[ALPN_PROTOCOL, PRIORITY_ALPN_PROTOCOL],
    )
}

/// Extracts the relay ID from a DER `SubjectPublicKeyInfo`.
pub(super) fn parse_relay_id(public_key: &[u8]) -> Result<RelayId, Error> {
    public_key
        .strip_prefix(PUBLIC_KEY_PREFIX)
        .and_then(|key| key.try_into().ok())
        .map(RelayId)
        .ok_or(CertificateError::BadEncoding.into())
}

fn convert_key(key: &SecretKey) -> Arc<CertifiedKey> {
    let private_key = [PRIVATE_KEY_PREFIX, &key.to_seed()].concat();
    let signer = any_eddsa_type(&private_key.into()).expect("any 32 bytes are an Ed25519 seed");
    let public_key = [PUBLIC_KEY_PREFIX, &key.public_key().0].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signer))
}

/// Negotiates raw public keys even without a key, since the server accepts no other type.
#[derive(Debug)]
struct OptionalClientKey(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OptionalClientKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

/// Verifies that the peer holds the Ed25519 key that it presents.
///
/// `Connection` compares that key with the dialled relay's before any message passes in either
/// direction, which lets all connections share one configuration.
#[derive(Debug)]
struct KeyVerifier(WebPkiSupportedAlgorithms);

impl KeyVerifier {
    fn new() -> Arc<Self> {
        Arc::new(Self(build_provider().signature_verification_algorithms))
    }
}

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_relay_id(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for KeyVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_relay_id(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}

#[cfg(test)]
mod tests {
    use super::super::Handshake;
    use super::*;

    #[test]
    fn both_sides_report_another_protocol_version() {
        let mut config = Arc::unwrap_or_clone(build_client_config(None, true));
        config.alpn_protocols = vec![b"gust.3".to_vec(), b"gust.3-priority".to_vec()];
        let mut hello = Vec::new();
        let mut client = Handshake::connect(config.into(), &mut hello).unwrap();
        let key = gust_log::fixtures::derive_key("relay", 0);
        let mut server = Handshake::accept(build_relay_server_config(&key)).unwrap();
        for result in [
            server.handle_record(&hello, &mut Vec::new()),
            client.handle_record(&server.take_alert().unwrap(), &mut Vec::new()),
        ] {
            assert!(
                result.is_err_and(|error| error.to_string().contains("upgrade the older side"))
            );
        }
    }

    #[test]
    fn priority_shows_in_a_short_client_hello() {
        for has_priority in [false, true] {
            let mut hello = Vec::new();
            Handshake::connect(build_client_config(None, has_priority), &mut hello).unwrap();
            assert!(hello.len() < 512);
            assert_eq!(claims_priority(&hello), has_priority);
        }
    }
}
