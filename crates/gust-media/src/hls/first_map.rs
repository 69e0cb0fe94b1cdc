//! Serves ffmpeg, and players that are built on it, after a change of the AAC format. They ignore every `EXT-X-MAP`
//! but their first, so each map declares that format, and each frame names its own in an ADTS header. No other
//! player accepts that. A cookie states with which map a player has started.

use axum::http::{HeaderMap, HeaderValue, header};
use bytes::Bytes;

use crate::InitSegment;
use crate::mp4::boxes::BoxBody;
use crate::mp4::{Codec, Track, decode_fragment, encode_fragment};
use crate::output::convert_run;

/// The starts of their `User-Agent` headers.
const USER_AGENTS: [&str; 3] = ["Lavf", "libmpv", "mpv"];

/// The AAC format of a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct AacVersion {
    /// In the distinct formats of its playlist.
    pub format_index: usize,
    pub change_count: u64,
}

impl AacVersion {
    /// Returns that of the first map that the player has received of the variant `variant_index`.
    pub fn from_cookie(headers: &HeaderMap, variant_index: usize) -> Option<Self> {
        let prefix = format!("aac{variant_index}=");
        let mut cookies = headers.get(header::COOKIE)?.to_str().ok()?.split(';');
        let value = cookies.find_map(|cookie| cookie.trim().strip_prefix(&prefix))?;
        let (format_index, change_count) = value.split_once('-')?;
        Some(Self {
            format_index: format_index.parse().ok()?,
            change_count: change_count.parse().ok()?,
        })
    }

    pub fn format_cookie(self, variant_index: usize) -> Option<HeaderValue> {
        let Self {
            format_index,
            change_count,
        } = self;
        format!("aac{variant_index}={format_index}-{change_count}; Path=/")
            .parse()
            .ok()
    }
}

pub(super) fn keeps_first_map(headers: &HeaderMap) -> bool {
    (headers.get(header::USER_AGENT)).is_some_and(|user_agent| {
        (USER_AGENTS.iter()).any(|name| user_agent.as_bytes().starts_with(name.as_bytes()))
    })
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
