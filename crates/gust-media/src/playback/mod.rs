//! Turns the verified parts that a viewer plays into input for a video decoder.

mod boxes;
mod splice;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};

pub use boxes::{InitSegment, Mp4Error};
use splice::Splicer;

/// Above the largest fragment that the transmuxer emits: per track, 4 MiB and one 16 MiB frame.
const MAX_FRAGMENT_SIZE: usize = 48 << 20;

/// A verified part, in playback order.
#[derive(Debug, Clone, Default)]
pub struct PlayedPart {
    /// The part's payload.
    pub payload: Bytes,
    /// The payload starts with a keyframe.
    pub is_keyframe: bool,
    /// The source's timestamps restart at this part.
    pub is_discontinuity: bool,
    /// The payload needs a codec init, whether or not this part carries it.
    pub needs_init: bool,
    /// The codec init. `None` keeps the previous one.
    pub init: Option<Bytes>,
}

impl From<&gust_log::VerifiedPart> for PlayedPart {
    fn from(part: &gust_log::VerifiedPart) -> Self {
        Self {
            payload: part.payload.bytes().clone(),
            is_keyframe: part.header.flags.is_keyframe,
            is_discontinuity: part.header.flags.is_discontinuity,
            needs_init: part.header.init_hash.is_some(),
            init: part.init.as_ref().map(|init| init.bytes().clone()),
        }
    }
}

/// A complete fragment whose preceding frames, back to a keyframe, have all been emitted.
#[derive(Debug, Clone)]
pub struct Fragment {
    /// One `moof` and its `mdat`.
    pub data: Bytes,
    /// The initialization segment that decodes `data`.
    pub init: Arc<InitSegment>,
    /// `init` differs from that of the previous fragment.
    pub has_new_init: bool,
    /// The fragment starts with a keyframe.
    pub is_keyframe: bool,
    /// The fragment is the first, or follows a gap or an encoder restart.
    pub is_discontinuity: bool,
    /// The decode time that the fragment adds to the output timeline.
    pub time: Range<Duration>,
}

/// Joins parts into whole fragments on a continuous timeline that starts at zero. After a gap it
/// resumes at the next keyframe. Only decode times are rewritten, never samples.
#[derive(Debug, Default)]
pub struct FragmentAssembler {
    init: Option<Arc<InitSegment>>,
    has_new_init: bool,
    /// False until a keyframe part arrives, at the start and after a gap.
    is_synchronized: bool,
    buffer: BytesMut,
    is_keyframe_buffered: bool,
    splicer: Splicer,
}

impl FragmentAssembler {
    /// Adds a part and returns the fragments that it completes. An error acts like a gap.
    pub fn push_part(&mut self, part: PlayedPart) -> Result<Vec<Fragment>, Mp4Error> {
        self.append_part(part).inspect_err(|_| self.handle_gap())
    }

    /// Discards the incomplete fragment, and every part before the next keyframe.
    pub fn handle_gap(&mut self) {
        self.is_synchronized = false;
        self.buffer.clear();
        self.splicer.start_run();
    }

    fn append_part(&mut self, part: PlayedPart) -> Result<Vec<Fragment>, Mp4Error> {
        if part.is_discontinuity {
            self.splicer.start_run();
        }
        if part.is_keyframe && !part.payload.is_empty() {
            self.start_keyframe(part.init)?;
        }
        let Some(init) = self.init.clone().filter(|_| self.is_synchronized) else {
            return Ok(Vec::new());
        };
        if self.buffer.len() + part.payload.len() > MAX_FRAGMENT_SIZE {
            return Err(Mp4Error::Unsupported("a fragment exceeds 48 MiB"));
        }
        self.buffer.extend_from_slice(&part.payload);
        let mut fragments = Vec::new();
        while let Some(length) = boxes::find_fragment_length(&self.buffer)? {
            fragments.push(self.take_fragment(length, &init)?);
        }
        Ok(fragments)
    }

    fn start_keyframe(&mut self, init: Option<Bytes>) -> Result<(), Mp4Error> {
        if !self.buffer.is_empty() {
            // The publisher crashed between two parts of a fragment.
            self.handle_gap();
        }
        let current = self.init.as_ref().map(|init| &init.data);
        if let Some(data) = init.filter(|data| Some(data) != current) {
            self.init = Some(Arc::new(InitSegment::parse(data)?));
            self.has_new_init = true;
        }
        if self.init.is_none() {
            return Err(Mp4Error::Unsupported("the stream has no codec init"));
        }
        self.is_synchronized = true;
        self.is_keyframe_buffered = true;
        Ok(())
    }

    fn take_fragment(
        &mut self,
        length: usize,
        init: &Arc<InitSegment>,
    ) -> Result<Fragment, Mp4Error> {
        let mut data = self.buffer.split_to(length);
        let spans = init.read_track_spans(&data)?;
        let is_discontinuity = !self.splicer.is_continuous(&spans);
        if is_discontinuity {
            self.splicer.start_run();
        }
        Ok(Fragment {
            time: self.splicer.shift_fragment(&mut data, &spans),
            data: data.freeze(),
            init: init.clone(),
            has_new_init: std::mem::take(&mut self.has_new_init),
            is_keyframe: std::mem::take(&mut self.is_keyframe_buffered),
            is_discontinuity,
        })
    }
}

/// Produces the bytes for a file or pipe. Video becomes one playable fragmented MP4 stream; the
/// payloads of any other stream pass through unchanged.
#[derive(Debug, Default)]
pub struct OutputAssembler {
    assembler: FragmentAssembler,
    /// The stream has a codec init that is not MP4.
    has_foreign_init: bool,
}

impl OutputAssembler {
    /// Adds a part and returns the buffers to write, in order. Video starts at its first keyframe.
    pub fn push_part(&mut self, part: PlayedPart) -> Vec<Bytes> {
        if let Some(init) = part.init.clone() {
            self.has_foreign_init = InitSegment::parse(init).is_err();
        }
        if !part.needs_init || self.has_foreign_init {
            return vec![part.payload];
        }
        let fragments = self.assembler.push_part(part).unwrap_or_else(|error| {
            tracing::warn!(%error, "skipping to the next keyframe");
            Vec::new()
        });
        let buffers = fragments.into_iter().flat_map(|fragment| {
            [
                fragment.has_new_init.then(|| fragment.init.data.clone()),
                Some(fragment.data),
            ]
        });
        buffers.flatten().collect()
    }

    /// Reports that parts are missing before the next one.
    pub fn handle_gap(&mut self) {
        self.assembler.handle_gap();
    }
}
