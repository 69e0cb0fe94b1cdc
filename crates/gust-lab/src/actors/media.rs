//! The media that a streamer offers, and how the harness identifies its renditions.

use bytes::Bytes;
use gust_check::{Digest, Slice};
use gust_log::{MAX_RENDITION_COUNT, Manifest, Part, Rendition, RenditionChunk};
use gust_publisher::{Chunk, SegmentHint};

use super::{Environment, convert_to_instant};
use crate::workload::Offer;

/// Stands for the codec init of a video, which is about this long.
const CODEC_INIT: Bytes = Bytes::from_static(&[0x5a; 1200]);
/// A transcoded rendition has a keyframe at this interval of slices, as well as at the source's.
const TRANSCODED_KEYFRAME_INTERVAL: u32 = 2;

pub(super) fn build_chunk(environment: &Environment, offer: &Offer) -> Chunk {
    let settings = &environment.plan.scenario.channels;
    let (mut data, captured_at) = (
        environment.generate_payload(offer),
        convert_to_instant(offer.capture_time),
    );
    let segment_hint = if offer.is_last {
        SegmentHint::Ends
    } else {
        SegmentHint::Continues
    };
    if settings.renditions.len() < 2 {
        return Chunk {
            is_keyframe: offer.is_keyframe,
            init: (!settings.byte_stream).then_some(CODEC_INIT),
            segment_hint,
            ..Chunk::from_bytes(data, captured_at)
        };
    }
    let sizes = settings.list_renditions();
    let renditions = (0..sizes.len()).map(|index| {
        let share = sizes[index] / sizes[index..].iter().sum::<f64>();
        RenditionChunk {
            data: data.split_to((data.len() as f64 * share) as usize),
            is_keyframe: offer.is_keyframe
                || index > 0
                    && offer
                        .slice_index
                        .is_multiple_of(TRANSCODED_KEYFRAME_INTERVAL),
        }
    });
    let init = build_manifest(sizes.len()).to_init();
    Chunk {
        segment_hint,
        ..Chunk::from_renditions(renditions.collect(), init, captured_at)
    }
}

/// Describes each rendition of a complete `part`. The list is empty if it has no slices.
pub(super) fn list_slices(part: &Part) -> Vec<Slice> {
    let manifest = part
        .init
        .as_ref()
        .and_then(|init| Manifest::from_init(init).ok()?);
    let has_slices = part.get_media(MAX_RENDITION_COUNT).is_none();
    let slices = (0..).map_while(|index| {
        let media = part.get_media(index).filter(|_| has_slices)?;
        let init = manifest
            .as_ref()
            .and_then(|manifest| manifest.renditions.get(index));
        Some(Slice {
            payload: digest_rendition(&media, init.map(|rendition| &rendition.init[..])),
            length: media.len() as u32,
            is_keyframe: part.header.is_rendition_keyframe(index),
        })
    });
    slices.collect()
}

/// Returns the index and the digest of the rendition that `play` releases, if the part has slices.
pub(super) fn describe_rendition(play: &gust_viewer::Play) -> Option<(u8, Digest)> {
    let part: &Part = &play.part;
    part.get_media(MAX_RENDITION_COUNT)
        .is_none()
        .then_some(())?;
    let index = play.rendition.as_ref()?.index;
    let media = part.get_media(index)?;
    let manifest = part
        .init
        .as_ref()
        .and_then(|init| Manifest::from_init(init).ok()?);
    let init = manifest
        .as_ref()
        .and_then(|manifest| manifest.renditions.get(index));
    Some((
        index as u8,
        digest_rendition(&media, init.map(|rendition| &rendition.init[..])),
    ))
}

fn digest_rendition(media: &[u8], init: Option<&[u8]>) -> Digest {
    Digest(Digest::from_bytes(media).0 ^ init.map_or(0, |init| Digest::from_bytes(init).0))
}

fn build_manifest(rendition_count: usize) -> Manifest {
    let renditions = (0..rendition_count).map(|index| Rendition {
        name: format!("{}p", 1080 >> index),
        width: 1920 >> index,
        height: 1080 >> index,
        init: CODEC_INIT.slice(index..),
    });
    Manifest {
        renditions: renditions.collect(),
    }
}
