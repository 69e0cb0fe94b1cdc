//! Signing of a hash-chained broadcast.

use crate::header::Takeover;
use crate::rejection::ensure;
use crate::{
    AddedFields, BroadcastId, Delegated, Link, MAX_INIT_LENGTH, Part, PartFlags, PartHeader,
    Payload, Position, Rejection, SessionKey, SessionRecord, Signed,
};

/// The input for one part.
#[derive(Clone, Debug, Default)]
pub struct PartDraft {
    /// The media bytes, at most [`crate::MAX_PART_LENGTH`].
    pub payload: Payload,
    /// The codec init in force, at most [`MAX_INIT_LENGTH`].
    pub init: Option<Payload>,
    /// Properties of the part.
    pub flags: PartFlags,
    /// Capture time of the first byte, in Unix milliseconds.
    pub capture_time_ms: u64,
}

/// Assigns positions and backlinks to the parts of one broadcast, and signs them.
#[derive(Clone, Debug)]
pub struct LogWriter {
    broadcast: BroadcastId,
    next_position: Position,
    head: Option<Link>,
    keyframe: Option<Position>,
    /// The next part is the first, and gets the field [`Takeover`].
    is_takeover: bool,
}

impl LogWriter {
    /// Starts `broadcast`. `previous` is the channel's newest earlier header, if known.
    pub fn new(broadcast: BroadcastId, previous: Option<Link>) -> Self {
        Self {
            broadcast,
            next_position: Position::new(broadcast.first_sequence, 0),
            head: previous,
            keyframe: None,
            is_takeover: false,
        }
    }

    /// Sets whether the first part [`Signed::is_takeover`].
    #[must_use]
    pub fn with_takeover(self, is_takeover: bool) -> Self {
        Self {
            is_takeover,
            ..self
        }
    }

    /// Continues the broadcast of `head` at the next position.
    pub fn from_head(head: &Signed<PartHeader>) -> Self {
        Self {
            broadcast: head.broadcast,
            next_position: head.next_position(),
            head: Some(head.link()),
            keyframe: head.keyframe,
            is_takeover: false,
        }
    }

    /// Returns the broadcast.
    pub fn broadcast(&self) -> BroadcastId {
        self.broadcast
    }

    /// Returns the position of the next part.
    pub fn next_position(&self) -> Position {
        self.next_position
    }

    /// Returns the header that the next part will link to.
    pub fn head(&self) -> Option<Link> {
        self.head
    }

    /// Signs `draft` at the next position. A draft that verifiers would reject is an error and
    /// consumes no position.
    pub fn append_part(&mut self, key: &SessionKey, draft: PartDraft) -> Result<Part, Rejection> {
        let PartDraft {
            payload,
            init,
            flags,
            capture_time_ms,
        } = draft;
        let position = self.next_position;
        ensure(
            key.delegation.covers_sequence(position.sequence),
            Rejection::OutsideDelegation,
        )?;
        ensure(
            init.as_ref()
                .is_none_or(|init| init.len() <= MAX_INIT_LENGTH),
            Rejection::Oversized,
        )?;
        let header = PartHeader {
            channel: key.delegation.channel,
            broadcast: self.broadcast,
            delegation_hash: key.delegation.hash(),
            position,
            flags,
            capture_time_ms,
            length: payload.len().try_into().map_err(|_| Rejection::Oversized)?,
            payload_hash: payload.hash(),
            previous: self.head,
            keyframe: flags.is_keyframe.then_some(position).or(self.keyframe),
            init_hash: init.as_ref().map(Payload::hash),
        };
        header.check_fields()?;
        let mut fields = AddedFields::default();
        if let Some(slices) = payload.slices() {
            slices.check_fields(&header)?;
            fields = fields.with_field(slices);
        }
        if self.is_takeover {
            fields = fields.with_field(&Takeover);
        }
        let header = Delegated {
            record: Signed::sign_with_fields(header, fields, &key.secret_key),
            delegation: key.delegation.clone(),
        };
        *self = Self::from_head(&header);
        Ok(Part {
            init: init.filter(|_| header.carries_init()),
            header,
            payload,
        })
    }
}
