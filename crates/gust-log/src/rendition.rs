//! Several qualities of one stream, under one chain of headers.
//!
//! The header of such a part commits to one slice for each rendition. Its payload is a
//! [`RenditionSet`] byte followed by the slices in that set, so a relay can pass on any subset and
//! the receiver still verifies every byte. Order, forks and revocation concern the header alone.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{Field, Hash, MAX_PART_LENGTH, Part, PartHeader, Payload, Rejection, Signed};

/// Most renditions of one stream.
pub const MAX_RENDITION_COUNT: usize = u8::BITS as usize;
/// Media bytes of a full part. The rest is for the set byte, and for rounding each slice up.
const MAX_MEDIA_LENGTH: usize = MAX_PART_LENGTH - 1 - MAX_RENDITION_COUNT;

/// Indices into a stream's [`crate::Manifest`]. Indices beyond its length are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RenditionSet(u8);

/// One rendition's share of a chunk of input.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RenditionChunk {
    /// The media bytes.
    pub data: Bytes,
    /// Decoding of this rendition can start at the first byte.
    pub is_keyframe: bool,
}

/// The added field of a header that has renditions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slices(Vec<Slice>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Slice {
    length: u16,
    is_keyframe: bool,
    hash: Hash,
}

impl Field for Slices {
    type Record = PartHeader;
    const NUMBER: u8 = 0;
}

impl RenditionSet {
    /// No rendition.
    pub const EMPTY: Self = Self(0);
    /// Every rendition, and the whole of a stream that has only one.
    pub const ALL: Self = Self(u8::MAX);

    /// Returns the set of `index` alone, which is empty from [`MAX_RENDITION_COUNT`] on.
    pub fn from_index(index: usize) -> Self {
        Self(if index < MAX_RENDITION_COUNT {
            1 << index
        } else {
            0
        })
    }

    /// Returns whether `index` is in the set.
    pub fn contains(self, index: usize) -> bool {
        self.0 & Self::from_index(index).0 != 0
    }

    /// Returns whether every index of `other` is in the set.
    pub fn is_superset(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Returns the indices that are in either set.
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Adds the indices from `count` on, so that each subset of a stream has one encoding.
    #[must_use]
    pub fn fill_beyond(self, count: usize) -> Self {
        Self(self.0 | (u32::MAX << count.min(MAX_RENDITION_COUNT)) as u8)
    }
}

impl Default for RenditionSet {
    fn default() -> Self {
        Self::ALL
    }
}

impl Slices {
    /// Checks the rules between the slices and `header`.
    pub(crate) fn check_fields(&self, header: &PartHeader) -> Result<(), Rejection> {
        ensure(
            (1..=MAX_RENDITION_COUNT).contains(&self.0.len())
                && self.measure_payload(RenditionSet::ALL) == header.length
                && (!header.flags.is_keyframe || self.0.iter().all(|slice| slice.is_keyframe)),
            Rejection::Malformed("the rendition slices contradict the header"),
        )
    }

    /// Returns whether `payload` consists of exactly the slices that it names.
    pub(crate) fn matches_payload(&self, payload: &Bytes) -> bool {
        payload
            .first()
            .map(|&set| RenditionSet(set))
            .is_some_and(|set| {
                set == set.fill_beyond(self.0.len())
                    && self.measure_payload(set) as usize == payload.len()
                    && self
                        .iter_media(payload)
                        .all(|(index, data)| Hash::compute(&data) == self.0[index].hash)
            })
    }

    fn measure_payload(&self, set: RenditionSet) -> u32 {
        let slices = self
            .0
            .iter()
            .enumerate()
            .filter(|slice| set.contains(slice.0));
        1 + slices
            .map(|(_, slice)| u32::from(slice.length))
            .sum::<u32>()
    }

    /// Returns the slices in `payload` with their indices. It stops where `payload` is too short.
    fn iter_media(&self, payload: &Bytes) -> impl Iterator<Item = (usize, Bytes)> {
        let (set, mut end) = (RenditionSet(payload.first().map_or(0, |&set| set)), 1);
        let slices = self
            .0
            .iter()
            .enumerate()
            .filter(move |slice| set.contains(slice.0));
        slices.map_while(move |(index, slice)| {
            let start = end;
            end += usize::from(slice.length);
            (end <= payload.len()).then(|| (index, payload.slice(start..end)))
        })
    }
}

impl Payload {
    /// Removes the payload of one part from the front of `chunks`, which holds one entry for each
    /// rendition. If they exceed a part, each gives the same share. A [`crate::LogWriter`] commits
    /// to the slices of such a payload.
    pub fn take_renditions(chunks: &mut [RenditionChunk]) -> Self {
        Self::take_renditions_up_to(chunks, MAX_MEDIA_LENGTH)
    }

    /// The same with at most `max_length` bytes of media, apart from rounding.
    pub fn take_renditions_up_to(chunks: &mut [RenditionChunk], max_length: usize) -> Self {
        let total_length: usize = chunks.iter().map(|chunk| chunk.data.len()).sum();
        // Each share is rounded up, so that a keyframe's slice is never empty.
        let capacity = total_length.min(max_length).min(MAX_MEDIA_LENGTH) as u64;
        let mut bytes = vec![RenditionSet::ALL.0];
        let slices = chunks.iter_mut().map(|chunk| {
            let length = (chunk.data.len() as u64 * capacity).div_ceil(total_length.max(1) as u64);
            let data = chunk.data.split_to(length as usize);
            bytes.extend_from_slice(&data);
            Slice {
                length: length as u16,
                is_keyframe: std::mem::take(&mut chunk.is_keyframe),
                hash: Hash::compute(&data),
            }
        });
        let slices = Slices(slices.collect());
        Self::with_slices(bytes.into(), slices)
    }
}

impl Signed<PartHeader> {
    /// Returns the length of the payload that carries `renditions`.
    pub fn measure_payload(&self, renditions: RenditionSet) -> u32 {
        self.get_slices()
            .map_or(self.length, |slices| slices.measure_payload(renditions))
    }

    /// Returns the number of slices, which is 0 in a stream with one rendition.
    pub fn rendition_count(&self) -> usize {
        self.get_slices().map_or(0, |slices| slices.0.len())
    }

    /// Returns whether rendition `index` has a slice without bytes.
    pub fn has_empty_slice(&self, index: usize) -> bool {
        (self.get_slices())
            .is_some_and(|slices| slices.0.get(index).is_some_and(|slice| slice.length == 0))
    }

    /// Returns whether decoding of rendition `index` can start at this part. A rendition may have
    /// more keyframes than the stream.
    pub fn is_rendition_keyframe(&self, index: usize) -> bool {
        let slice = self
            .get_slices()
            .and_then(|slices| slices.0.get(index).copied());
        slice.map_or(self.flags.is_keyframe, |slice| slice.is_keyframe)
    }

    /// Returns whether decoding of every one of `renditions` can start at this part.
    pub fn is_keyframe_of(&self, renditions: RenditionSet) -> bool {
        (self.get_slices()).map_or(self.flags.is_keyframe, |slices| {
            let mut slices = slices.0.iter().enumerate();
            slices.all(|(index, slice)| slice.is_keyframe || !renditions.contains(index))
        })
    }

    /// Returns whether the slices fill the part. Their chunk then usually continues in the next one.
    pub fn has_full_slices(&self) -> bool {
        self.length as usize > MAX_MEDIA_LENGTH && self.get_slices().is_some()
    }

    fn get_slices(&self) -> Option<Slices> {
        self.get_field().ok()?
    }
}

impl Part {
    /// Returns the renditions in the payload. A part without slices has all of them.
    pub fn renditions(&self) -> RenditionSet {
        let set = self
            .header
            .get_slices()
            .map(|_| self.payload.first().map_or(0, |&set| set));
        set.map_or(RenditionSet::ALL, RenditionSet)
    }

    /// Returns the media bytes of rendition `index`, or the whole payload of a part without slices.
    pub fn get_media(&self, index: usize) -> Option<Bytes> {
        let payload = self.payload.bytes();
        let Some(slices) = self.header.get_slices() else {
            return Some(payload.clone());
        };
        let found = slices.iter_media(payload).find(|media| media.0 == index);
        found.map(|(_, data)| data)
    }

    /// Returns the part with only `renditions`, or `None` if it lacks one of them.
    pub fn select_renditions(&self, renditions: RenditionSet) -> Option<Self> {
        let Some(slices) = self.header.get_slices() else {
            return Some(self.clone());
        };
        let (held, set) = (self.renditions(), renditions.fill_beyond(slices.0.len()));
        if held == set {
            return Some(self.clone());
        }
        held.is_superset(set).then(|| {
            let mut bytes = Vec::with_capacity(slices.measure_payload(set) as usize);
            bytes.push(set.0);
            for (_, data) in slices
                .iter_media(self.payload.bytes())
                .filter(|media| set.contains(media.0))
            {
                bytes.extend_from_slice(&data);
            }
            Self {
                payload: Payload::new(bytes),
                ..self.clone()
            }
        })
    }
}
