//! The AEAD of the record layer, from whichever library is faster on this CPU.
//!
//! Encryption is up to a third of a relay's CPU time. AWS-LC uses the vector AES instructions only
//! together with AVX-512, and ring only with AVX2. See `journal/relay-io.md`.

use ::ring::aead as ring;
use aws_lc_rs::aead as aws_lc;
use rustls::crypto::cipher::{Iv, NONCE_LEN};
use rustls::{ConnectionTrafficSecrets, Error};

#[derive(Clone, Copy)]
pub(super) enum Library {
    AwsLc,
    Ring,
}

impl Library {
    /// Selects ring on CPUs such as AMD Zen 3, where it takes a third less time.
    pub fn select_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512vl") {
            return Self::Ring;
        }
        Self::AwsLc
    }
}

pub(super) enum Cipher {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

impl Cipher {
    pub fn new(secrets: ConnectionTrafficSecrets, library: Library) -> Result<(Self, Iv), Error> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let (aws_lc_algorithm, ring_algorithm, key, iv) = match secrets {
            Aes128Gcm { key, iv } => (&aws_lc::AES_128_GCM, &ring::AES_128_GCM, key, iv),
            Aes256Gcm { key, iv } => (&aws_lc::AES_256_GCM, &ring::AES_256_GCM, key, iv),
            Chacha20Poly1305 { key, iv } => (
                &aws_lc::CHACHA20_POLY1305,
                &ring::CHACHA20_POLY1305,
                key,
                iv,
            ),
            _ => return Err(Error::General("unsupported cipher suite".into())),
        };
        let cipher = match library {
            Library::AwsLc => aws_lc::UnboundKey::new(aws_lc_algorithm, key.as_ref())
                .ok()
                .map(|key| Self::AwsLc(aws_lc::LessSafeKey::new(key))),
            Library::Ring => ring::UnboundKey::new(ring_algorithm, key.as_ref())
                .ok()
                .map(|key| Self::Ring(Box::new(ring::LessSafeKey::new(key)))),
        };
        Ok((cipher.ok_or(Error::EncryptError)?, iv))
    }

    /// Appends the ciphertext of `content` and `content_type`, and then the tag, to `output`.
    pub fn seal(
        &self,
        nonce: [u8; NONCE_LEN],
        header: &[u8],
        content: &[u8],
        content_type: u8,
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let aad = aws_lc::Aad::from(header);
                key.seal_out_of_place_append(nonce, aad, content, &[content_type], output)
                    .map_err(|_| Error::EncryptError)
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                let start = output.len();
                output.extend_from_slice(content);
                output.push(content_type);
                key.seal_in_place_separate_tag(nonce, ring::Aad::from(header), &mut output[start..])
                    .map(|tag| output.extend_from_slice(tag.as_ref()))
                    .map_err(|_| Error::EncryptError)
            }
        }
    }

    /// Decrypts `ciphertext`, which ends with the tag, in place.
    pub fn open<'a>(
        &self,
        nonce: [u8; NONCE_LEN],
        header: &[u8],
        ciphertext: &'a mut [u8],
    ) -> Result<&'a mut [u8], Error> {
        let plaintext = match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, aws_lc::Aad::from(header), ciphertext)
                    .ok()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, ring::Aad::from(header), ciphertext)
                    .ok()
            }
        };
        plaintext.ok_or(Error::DecryptError)
    }
}
