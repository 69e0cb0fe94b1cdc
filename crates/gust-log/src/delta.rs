//! A short encoding for a part whose predecessor in its segment the reader already has.

use serde::{Deserialize, Serialize};

use crate::{
    AddedFields, Hash, Part, PartFlags, PartHeader, Payload, Position, RenditionSet, Signed,
    SignedHeader,
};

const LAST_FLAG: u8 = 1;
const KEYFRAME_FLAG: u8 = 2;
const END_FLAG: u8 = 4;

/// A part without the fields that it shares with, or that follow from, the preceding header. It
/// proves nothing: [`Self::expand_part`] returns an unverified part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartDelta {
    flags: u8,
    capture_time_ms: u64,
    /// The header's `length` and `payload_hash`, unless they are those of `payload`.
    digest: Option<(u32, Hash)>,
    fields: AddedFields,
    /// `R` and `S`.
    signature: [Hash; 2],
    init: Option<Payload>,
    payload: Payload,
}

impl PartDelta {
    /// Abbreviates `part`. This loses nothing for a predecessor that [`Self::is_expandable`] accepts.
    pub fn from_part(part: &Part) -> Self {
        let header = &part.header.record;
        let (halves, _) = header.signature().as_chunks::<32>();
        Self {
            flags: (u8::from(header.flags.is_last) * LAST_FLAG)
                | (u8::from(header.flags.is_keyframe) * KEYFRAME_FLAG)
                | (u8::from(header.flags.is_end) * END_FLAG),
            capture_time_ms: header.capture_time_ms,
            digest: Some((header.length, header.payload_hash)),
            fields: header.added_fields().clone(),
            signature: [Hash(halves[0]), Hash(halves[1])],
            init: part.init.clone(),
            payload: part.payload.clone(),
        }
    }

    /// Like [`Self::from_part`], but omits the payload's hash if the reader can compute it.
    pub fn from_part_without_digest(part: &Part) -> Self {
        let mut delta = Self::from_part(part);
        delta.digest.take_if(|digest| {
            part.renditions() == RenditionSet::ALL && *digest == compute_digest(&part.payload)
        });
        delta
    }

    /// Returns whether the delta of a part with `header` expands to that very part after `previous`.
    pub fn is_expandable(header: &SignedHeader, previous: &SignedHeader) -> bool {
        let digest = (header.length, header.payload_hash);
        let flags = PartFlags {
            is_discontinuity: false,
            ..header.flags
        };
        derive_header(previous, flags, header.capture_time_ms, digest) == *header.record.content()
            && header.delegation == previous.delegation
            && header.delegation.signature() == previous.delegation.signature()
    }

    /// Returns the part that follows `previous` in its segment.
    pub fn expand_part(self, previous: &SignedHeader) -> Part {
        let flags = PartFlags {
            is_last: self.flags & LAST_FLAG != 0,
            is_keyframe: self.flags & KEYFRAME_FLAG != 0,
            is_discontinuity: false,
            is_end: self.flags & END_FLAG != 0,
        };
        let digest = (self.digest).unwrap_or_else(|| compute_digest(&self.payload));
        let content = derive_header(previous, flags, self.capture_time_ms, digest);
        let [r, s] = self.signature;
        let signature = ed25519_dalek::Signature::from_components(r.0, s.0).to_bytes();
        Part {
            header: SignedHeader {
                record: Signed::from_envelope(content, self.fields, signature),
                delegation: previous.delegation.clone(),
            },
            init: self.init,
            payload: self.payload,
        }
    }
}

fn compute_digest(payload: &Payload) -> (u32, Hash) {
    (payload.len() as u32, payload.hash())
}

fn derive_header(
    previous: &SignedHeader,
    flags: PartFlags,
    capture_time_ms: u64,
    (length, payload_hash): (u32, Hash),
) -> PartHeader {
    let Position { sequence, part } = previous.position;
    let position = Position::new(sequence, part.saturating_add(1));
    PartHeader {
        position,
        flags,
        capture_time_ms,
        length,
        payload_hash,
        previous: Some(previous.link()),
        keyframe: flags.is_keyframe.then_some(position).or(previous.keyframe),
        ..*previous.record.content()
    }
}
