//! Serves ffmpeg, and players that are built on it, after a change of the AAC format. They ignore every `EXT-X-MAP`
//! but the first, so each map declares the first format, and each frame names its own in an ADTS header. No other
//! player accepts that.

use bytes::Bytes;

use crate::InitSegment;
use crate::mp4::boxes::BoxBody;
use crate::mp4::{Codec, Track, decode_fragment, encode_fragment};
use crate::output::convert_run;

/// The starts of their `User-Agent` headers.
const USER_AGENTS: [&str; 3] = ["Lavf", "libmpv", "mpv"];

pub(super) fn keeps_first_map(user_agent: &[u8]) -> bool {
    (USER_AGENTS.iter()).any(|name| user_agent.starts_with(name.as_bytes()))
}

/// Returns the map `init` with the AAC track `first`.
pub(super) fn convert_map(init: &Bytes, first: &Track) -> Option<Bytes> {
    let init = InitSegment::parse(init.clone()).ok()?;
    matches!(init.audio?.codec, Codec::Aac(..))
        .then(|| InitSegment::from_tracks(init.video, Some(first.clone())).data)
}

/// Returns the segment `data`, whose map is `init`, for a map with the AAC track `first`.
pub(super) fn convert_segment(data: &Bytes, init: &Bytes, first: &Track) -> Option<Bytes> {
    let source = InitSegment::parse(init.clone()).ok()?.audio?;
    let Codec::Aac(config, _) = &source.codec else {
        return None;
    };
    let (mut rest, mut output) = (BoxBody(data), Vec::new());
    while !rest.0.is_empty() {
        let (sequence_number, mut runs) = decode_fragment(&data.slice_ref(rest.0)).ok()?;
        // The `moof` and its `mdat`.
        rest.next_child().and(rest.next_child())?;
        let mut audio = runs.pop_if(|run| run.track_id == source.id);
        convert_run(&mut audio, Some(&source), Some(first)).ok()?;
        for sample in audio.iter_mut().flat_map(|run| &mut run.samples) {
            sample.data = config.wrap_in_adts(&sample.data)?.into();
        }
        runs.extend(audio);
        output.extend(encode_fragment(sequence_number, &runs));
    }
    Some(output.into())
}
