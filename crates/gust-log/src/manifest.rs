//! The list of a stream's renditions. It travels as the codec init, so every header commits to it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{MAX_RENDITION_COUNT, PartHeader, Rejection, RenditionSet, Signed};

/// The first bytes of a manifest. No MP4 init starts with them. The format version follows.
const MAGIC: &[u8; 8] = b"GUSTREND";
const VERSION: u8 = 1;
const MAX_NAME_LENGTH: usize = 16;

/// The renditions of a stream, from the highest quality to the lowest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// A rendition's index here is its index in every part.
    pub renditions: Vec<Rendition>,
}

/// One quality of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rendition {
    /// Such as `720p` or `audio`: 1 to 16 ASCII letters, digits and hyphens.
    pub name: String,
    /// As displayed, in square pixels, or 0 without video.
    pub width: u16,
    /// As displayed, in square pixels, or 0 without video.
    pub height: u16,
    /// The rendition's own codec init.
    pub init: Bytes,
}

impl Manifest {
    /// Encodes the manifest as a codec init.
    pub fn to_init(&self) -> Bytes {
        let bytes = postcard::to_vec(&(MAGIC, VERSION, self));
        bytes
            .expect("manifests contain only types that postcard encodes")
            .into()
    }

    /// Decodes a codec init. Returns `None` for the init of a stream without renditions.
    pub fn from_init(init: &[u8]) -> Result<Option<Self>, Rejection> {
        let Some(body) = init.strip_prefix(MAGIC) else {
            return Ok(None);
        };
        let body = body
            .strip_prefix(&[VERSION])
            .ok_or(Rejection::UnknownField)?;
        let manifest = postcard::from_bytes_exact(body).ok().filter(Self::is_valid);
        ensure(
            manifest.is_some(),
            Rejection::Malformed("the rendition manifest is invalid"),
        )?;
        Ok(manifest)
    }

    /// Returns whether the publisher has left out video rendition `index` in the part of `header`. It marks
    /// that by an empty slice with the keyframe flag.
    pub fn is_omitted(&self, index: usize, header: &Signed<PartHeader>) -> bool {
        self.renditions
            .get(index)
            .is_some_and(|rendition| rendition.height > 0)
            && header.is_rendition_keyframe(index)
            && header.has_empty_slice(index)
    }

    /// Returns whether video rendition `index` has at most the audio in the part of `header`.
    pub fn lacks_picture(&self, index: usize, header: &Signed<PartHeader>) -> bool {
        let measure_slice = |index| header.measure_payload(RenditionSet::from_index(index));
        let audio_index = self.find_lowest_video() + 1;
        self.is_omitted(index, header)
            || index < audio_index
                && audio_index < header.rendition_count()
                && measure_slice(index) == measure_slice(audio_index)
    }

    /// Returns the index of the rendition called `name`, in any letter case.
    pub fn find_index(&self, name: &str) -> Option<usize> {
        let mut renditions = self.renditions.iter();
        renditions.position(|rendition| rendition.name.eq_ignore_ascii_case(name))
    }

    /// Returns the index of the last rendition with video, or else of the last.
    pub fn find_lowest_video(&self) -> usize {
        let video = (self.renditions.iter()).rposition(|rendition| rendition.height > 0);
        video.unwrap_or(self.renditions.len() - 1)
    }

    fn is_valid(&self) -> bool {
        (1..=MAX_RENDITION_COUNT).contains(&self.renditions.len())
            && self
                .renditions
                .iter()
                .enumerate()
                .all(|(index, Rendition { name, .. })| {
                    (1..=MAX_NAME_LENGTH).contains(&name.len())
                        && name
                            .bytes()
                            .all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
                        && self.find_index(name) == Some(index)
                })
    }
}
