//! Segment identifiers, and verification of a segment that arrives part by part.

use gust_log::{
    ChannelVerifier, Continuity, Hash, Link, Part, Position, Rejection, RenditionSet, SignedHeader,
    VerifiedPart,
};
use serde::{Deserialize, Serialize};

/// Identifies a chain of parts from part 0 of one sequence. A sequence has several if the channel
/// forked or a segment was cut short; the greatest is the best one to play.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The sequence.
    pub sequence: u64,
    /// Serial of the signer's delegation.
    pub serial: u64,
    /// Whether the highest part is flagged as the last. If not, the segment was cut short.
    pub is_complete: bool,
    /// Index of the highest part.
    pub last_part: u16,
    /// Header hash of the highest part, which commits to the others.
    pub last_hash: Hash,
}

impl SegmentId {
    /// Returns the ID of the segment whose highest part has `header`.
    pub fn from_last_header(header: &SignedHeader) -> Self {
        Self {
            sequence: header.position.sequence,
            serial: header.serial(),
            is_complete: header.flags.is_last,
            last_part: header.position.part,
            last_hash: header.hash(),
        }
    }

    /// Returns the link to the highest part, as a receipt names it.
    pub fn link(&self) -> Link {
        Link {
            position: Position::new(self.sequence, self.last_part),
            hash: self.last_hash,
        }
    }
}

/// Collects the parts of one requested segment, verifying each byte and link.
#[derive(Debug)]
pub struct SegmentDownload {
    id: SegmentId,
    renditions: RenditionSet,
    parts: Vec<VerifiedPart>,
}

impl SegmentDownload {
    /// Starts the download of segment `id`.
    pub fn new(id: SegmentId) -> Self {
        Self::with_renditions(id, RenditionSet::ALL)
    }

    /// The same for a download that needs only `renditions`.
    pub fn with_renditions(id: SegmentId, renditions: RenditionSet) -> Self {
        Self {
            id,
            renditions,
            parts: Vec::new(),
        }
    }

    /// Returns the requested segment.
    pub fn id(&self) -> SegmentId {
        self.id
    }

    /// Adds the next part, and returns all parts once the segment is whole. After an error, the
    /// sender is known not to be supplying the requested segment.
    pub fn push_part(
        &mut self,
        verifier: &mut ChannelVerifier,
        part: Part,
    ) -> Result<Option<Vec<VerifiedPart>>, Rejection> {
        let part = verifier.verify_partial_part(part)?;
        if !part.renditions().is_superset(self.renditions) {
            return Err(Rejection::AlteredPayload);
        }
        let header = &part.header;
        if header.position != Position::new(self.id.sequence, self.parts.len() as u16) {
            return Err(Rejection::Replayed);
        }
        let is_linked = self
            .parts
            .last()
            .is_none_or(|previous| previous.header.check_continuity(header) == Continuity::Linked);
        let is_final = header.flags.is_last || header.position.part == self.id.last_part;
        if !is_linked || (is_final && SegmentId::from_last_header(header) != self.id) {
            return Err(Rejection::BrokenLink);
        }
        self.parts.push(part);
        Ok(is_final.then(|| std::mem::take(&mut self.parts)))
    }
}
