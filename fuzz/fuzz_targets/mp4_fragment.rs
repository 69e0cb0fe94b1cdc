//! Fragmented MP4 files, as a malicious streamer could sign them.
#![no_main]

use gust_fuzz::media::{encode_clip, read_tags, transmux_tags};
use gust_media::hls::HlsGateway;
use gust_media::transmux::TrackKind;
use gust_media::{CaptionDecoder, FragmentAssembler, OutputAssembler, PlayedPart, PlayerAdapter};

/// Shorter than a fragment, so that fragments span parts.
const PART_LENGTH: usize = 150;
/// An SEI unit with its length. It rolls up two rows of captions, and writes two letters.
const CAPTION_UNIT: &[u8] =
    b"\0\0\0\x18\x06\x04\x14\xb5\0\x31GA94\x03\x43\xff\xfc\x94\x25\xfc\x94\xad\xfc\xc1\xc2\xff\x80";

gust_fuzz::define_target!(["-f flv", "-vn -f flv"].map(create_seed), check_input);

fn check_input(input: &[u8]) -> bool {
    let moof_offset = input
        .windows(8)
        .position(|header| header.ends_with(b"moof"));
    let (init, fragments) = input.split_at(moof_offset.unwrap_or(0));
    let mut gateway = HlsGateway::default();
    let (mut output, mut assembler) = (
        OutputAssembler::with_placeholder(),
        FragmentAssembler::default(),
    );
    let mut adapter = PlayerAdapter::for_browser(true);
    let (mut frame_adapter, mut captions) =
        (PlayerAdapter::for_decoders(), CaptionDecoder::default());
    fragments
        .chunks(PART_LENGTH)
        .enumerate()
        .all(|(index, payload)| {
            let part = PlayedPart {
                payload: payload.to_vec().into(),
                is_keyframe: index == 0,
                needs_init: true,
                init: Some(init.to_vec().into()),
                ..PlayedPart::default()
            };
            output.push_part(part.clone());
            for fragment in assembler.push_part(part.clone()).unwrap_or_default() {
                captions.push_fragment(&fragment);
                frame_adapter
                    .adapt_fragment(fragment.clone())
                    .map(|fragment| fragment.split_frames());
                adapter
                    .adapt_fragment(fragment)
                    .map(|fragment| fragment.encode_boxes());
            }
            gateway.push_part(part).is_ok()
        })
}

fn create_seed(options: &str) -> Vec<u8> {
    let mut tags = read_tags(&encode_clip(options));
    for tag in &mut tags {
        if tag.kind == TrackKind::Video && tag.body[1] == 1 {
            tag.body = [&tag.body[..5], CAPTION_UNIT, &tag.body[5..]]
                .concat()
                .into();
        }
    }
    transmux_tags(tags)
}
