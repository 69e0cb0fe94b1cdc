//! The C2PA manifest of an exported clip. A fresh key signs it. That key's certificate is issued by
//! the channel's identity key if the streamer exports, and otherwise by another fresh key.

use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context as _, ensure};
use c2pa::{Builder, Context, Reader, SigningAlg, ValidationState};
use ed25519_dalek::{Signature, VerifyingKey};
use gust_log::{ChannelId, SecretKey};
use gust_media::clip::{Clip, MANIFEST_OFFSET};
use gust_viewer::fetch::RecordingContents;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose, PKCS_ED25519,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::exit::VerificationError;

const FORMAT: &str = "video/mp4";
const ASSERTION_LABEL: &str = "org.gust.recording";
/// The media is hashed in blocks of this size. The library reads a single hash's data 256 MiB at a time.
const BLOCK_SIZE: u64 = 4 << 20;
/// Space for a manifest, and for each block's hash in it.
const MANIFEST_SIZE: u64 = 16 << 10;
const BLOCK_HASH_SIZE: u64 = 40;
/// A PKCS #8 document for Ed25519 is this prefix and the seed (RFC 8410 section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Who made the MP4 file. The video is the streamer's either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exporter {
    Streamer,
    Other,
}

impl fmt::Display for Exporter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Streamer => "exported by the streamer",
            Self::Other => {
                "exported by someone other than the streamer, or without the identity key"
            }
        })
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RecordingAssertion {
    channel: String,
    first_sequence: u64,
    last_sequence: u64,
    exported_by: Exporter,
}

impl RecordingAssertion {
    fn new(contents: &RecordingContents, exported_by: Exporter) -> Self {
        let (first_sequence, last_sequence) = contents.sequences().unwrap_or(0..=0).into_inner();
        Self {
            channel: contents.control.channel().to_string(),
            first_sequence,
            last_sequence,
            exported_by,
        }
    }
}

/// Returns zeros with room for the manifest of a clip that has at most `media_size` bytes of media.
pub fn reserve_manifest(media_size: u64) -> Vec<u8> {
    let size = MANIFEST_SIZE + BLOCK_HASH_SIZE * media_size.div_ceil(BLOCK_SIZE);
    vec![0; size as usize]
}

/// Writes the box `bytes`, extended to `size` with zeros, which readers ignore after a manifest store.
fn write_manifest(file: &File, mut bytes: Vec<u8>, size: usize) -> anyhow::Result<()> {
    ensure!(
        bytes.len() <= size,
        "the manifest has {} bytes; expected at most {size}",
        bytes.len()
    );
    bytes.resize(size, 0);
    bytes[..4].copy_from_slice(&(size as u32).to_be_bytes());
    Ok(file.write_all_at(&bytes, MANIFEST_OFFSET)?)
}

/// Writes a signed manifest into the `reserved_size` bytes that `file`, which holds `clip`, has for it.
pub fn add_credentials(
    mut file: &File,
    clip: &Clip,
    reserved_size: usize,
    identity: Option<&SecretKey>,
) -> anyhow::Result<Exporter> {
    let contents = &clip.contents;
    let channel = contents.control.channel();
    let exporter = if identity.is_some() {
        Exporter::Streamer
    } else {
        Exporter::Other
    };
    let (chain, key) = issue_certificates(channel, identity)?;
    let signer = c2pa::create_signer::from_keys(
        chain.as_bytes(),
        key.serialize_pem().as_bytes(),
        SigningAlg::Ed25519,
        None,
    )?;
    let mut builder = Builder::from_context(Context::new().with_signer(signer)).with_definition(json!({
        "format": FORMAT,
        "title": format!("Broadcast of {channel}"),
        "claim_generator_info": [{"name": "Gust", "version": env!("CARGO_PKG_VERSION")}],
        "assertions": [
            {"label": "c2pa.actions.v2", "data": {"actions": [{
                "action": "c2pa.created",
                // Gust cannot know whether the encoder's input was a camera, a screen or a model.
                "digitalSourceType": "http://cv.iptc.org/newscodes/digitalsourcetype/composite",
                "description": format!("Recording of a live stream signed by {channel}, {exporter}"),
            }]}},
            {"label": ASSERTION_LABEL, "data": RecordingAssertion::new(contents, exporter)},
        ],
    }))?;
    write_manifest(file, builder.placeholder(FORMAT)?, reserved_size)?;
    builder.set_bmff_hash_fixed_leaf_size((BLOCK_SIZE >> 10) as usize);
    let mut block = Vec::new();
    for offset in clip.media.clone().step_by(BLOCK_SIZE as usize) {
        block.resize(BLOCK_SIZE.min(clip.media.end - offset) as usize, 0);
        file.read_exact_at(&mut block, offset)?;
        builder.hash_bmff_mdat_bytes(0, &block, true)?;
    }
    builder.update_hash_from_stream(FORMAT, &mut file)?;
    write_manifest(file, builder.sign_embeddable(FORMAT)?, reserved_size)?;
    Ok(exporter)
}

/// Validates the manifest of a clip that holds `contents`. Returns `None` if it has none.
pub fn check_credentials(
    clip: &mut File,
    contents: &RecordingContents,
) -> Result<Option<Exporter>, VerificationError> {
    let reject = |reason: String| {
        VerificationError(format!(
            "the C2PA content credentials are invalid: {reason}"
        ))
    };
    let reader = match Reader::from_context(Context::new()).with_stream(FORMAT, clip) {
        Err(c2pa::Error::JumbfNotFound) => return Ok(None),
        result => result.map_err(|error| reject(error.to_string()))?,
    };
    let Some(manifest) = reader
        .active_manifest()
        .filter(|_| reader.validation_state() != ValidationState::Invalid)
    else {
        let codes = reader
            .validation_status()
            .unwrap_or_default()
            .iter()
            .map(|status| status.code().escape_debug().to_string());
        return Err(reject(codes.collect::<Vec<_>>().join(", ")));
    };
    let chain = manifest
        .signature_info()
        .map_or("", |signature| signature.cert_chain());
    let exporter = match is_issued_by(chain, contents.control.channel()) {
        Ok(true) => Exporter::Streamer,
        _ => Exporter::Other,
    };
    match manifest.find_assertion::<RecordingAssertion>(ASSERTION_LABEL) {
        Ok(claimed) if claimed != RecordingAssertion::new(contents, exporter) => Err(reject(
            "they name another channel, range or exporter than the signatures prove".into(),
        )),
        _ => Ok(Some(exporter)),
    }
}

/// Returns a PEM certificate chain and the key of its first certificate.
fn issue_certificates(
    channel: ChannelId,
    identity: Option<&SecretKey>,
) -> anyhow::Result<(String, KeyPair)> {
    let (issuer_key, name) = match identity {
        Some(key) => (
            KeyPair::try_from([PKCS8_PREFIX, &key.to_seed()].concat())?,
            channel.to_string(),
        ),
        None => (
            KeyPair::generate_for(&PKCS_ED25519)?,
            "Anonymous exporter".into(),
        ),
    };
    let create_parameters = |common_name: &str, usage| {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = DistinguishedName::new();
        parameters
            .distinguished_name
            .push(DnType::OrganizationName, &name);
        parameters
            .distinguished_name
            .push(DnType::CommonName, common_name);
        parameters.key_usages = vec![usage];
        parameters
    };
    let mut parameters = create_parameters(&name, KeyUsagePurpose::KeyCertSign);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let issuer = CertifiedIssuer::self_signed(parameters, issuer_key)?;
    let mut parameters = create_parameters("gust export", KeyUsagePurpose::DigitalSignature);
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.use_authority_key_identifier_extension = true;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::EmailProtection];
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    Ok((
        parameters.signed_by(&key, &issuer)?.pem() + &issuer.pem(),
        key,
    ))
}

/// Returns whether the identity key of `channel` signed the first certificate of the PEM `chain`.
fn is_issued_by(chain: &str, channel: ChannelId) -> anyhow::Result<bool> {
    let block = x509_parser::pem::Pem::iter_from_buffer(chain.as_bytes())
        .next()
        .context("no certificate")??;
    let certificate = block.parse_x509()?;
    let signature = Signature::from_slice(&certificate.signature_value.data)?;
    Ok(VerifyingKey::from_bytes(&channel.0)?
        .verify_strict(certificate.tbs_certificate.as_ref(), &signature)
        .is_ok())
}
