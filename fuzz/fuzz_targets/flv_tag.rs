//! FLV files. Whatever the transmuxer emits must reassemble.
#![no_main]

use std::time::{Duration, Instant};

use gust_fuzz::media::{encode_clip, read_tags};
use gust_log::Manifest;
use gust_media::transmux::Transmuxer;
use gust_media::{Fragment, FragmentAssembler, PlayedPart};

gust_fuzz::define_target!(create_seeds(), check_input);

/// ffmpeg 5 cannot write Enhanced RTMP, so those seeds have a raw keyframe in a tag.
fn create_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::from(["-f flv", "-an -f flv", "-vn -f flv"].map(encode_clip));
    for (four_cc, options) in [
        (
            b"hvc1",
            "-c:v libx265 -x265-params info=0:log-level=none -f hevc",
        ),
        (b"av01", "-c:v libaom-av1 -f obu"),
    ] {
        let frame = encode_clip(&format!(
            "-an -bsf:v null -frames:v 1 -s 64x64 -color_trc smpte2084 {options}"
        ));
        let metadata = b"\x02\0\x09colorInfo\x03\0\x06maxCLL\0\x40\x8f\x40\0\0\0\0\0\0\0\x09";
        let mut file = seeds[0][..13].to_vec();
        for (tag_type, body) in [
            (9, [&[0xd4], &four_cc[..], metadata].concat()),
            (8, b"\x90Opus".to_vec()),
            (8, b"\x94Opus\x02\x03\x01\x02\0".to_vec()),
            (9, [&[0x93], &four_cc[..], &frame].concat()),
            (8, b"\x91Opus\xf8\xff\xfe".to_vec()),
        ] {
            let header = (tag_type << 24 | body.len() as u32).to_be_bytes();
            file.extend([&header[..], &[0; 7], &body, &[0; 4]].concat());
        }
        seeds.push(file);
    }
    seeds
}

fn check_input(input: &[u8]) -> bool {
    let mut transmuxer = Transmuxer::new(Duration::from_millis(50));
    let result = read_tags(input)
        .into_iter()
        .try_for_each(|tag| transmuxer.push_tag(tag, Instant::now()));
    transmuxer.flush();
    let mut assemblers: Vec<FragmentAssembler> = Vec::new();
    let (mut init, mut group_count) = (None, 0);
    while let Some(chunk) = transmuxer.poll_chunk() {
        let has_new_init = init.replace(chunk.init.clone()) != init;
        // Each rendition must reassemble, although one may have nothing in a chunk.
        let renditions = match Manifest::from_init(&chunk.init).unwrap() {
            Some(manifest) => Vec::from_iter(
                (manifest.renditions.into_iter().zip(&chunk.renditions))
                    .map(|(entry, slice)| (slice.data.clone(), slice.is_keyframe, entry.init)),
            ),
            None => vec![(chunk.data.clone(), chunk.is_keyframe, chunk.init)],
        };
        assemblers.truncate(usize::from(!has_new_init || renditions.len() == 1) * renditions.len());
        assemblers.resize_with(renditions.len(), Default::default);
        let mut fragments = Vec::new();
        for (assembler, (payload, is_keyframe, init)) in assemblers.iter_mut().zip(renditions) {
            let part = PlayedPart {
                payload,
                is_keyframe,
                init: Some(init),
                ..PlayedPart::default()
            };
            fragments = assembler.push_part(part).unwrap();
            assert!(fragments.len() <= 1);
        }
        // A format can start with audio alone, before its first group of pictures.
        let is_group_start = chunk.is_keyframe && fragments.iter().all(Fragment::has_video);
        group_count = if has_new_init { 0 } else { group_count } + usize::from(is_group_start);
        // Only pictures that are presented before the first keyframe of a format are undecodable.
        if chunk.renditions.is_empty() && (group_count > 1 || has_audio_run(&chunk.data)) {
            assert_eq!(fragments.len(), 1);
        }
    }
    result.is_ok()
}

fn has_audio_run(fragment: &[u8]) -> bool {
    let moof_size = u32::from_be_bytes(*fragment.first_chunk().unwrap()) as usize;
    let mut windows = fragment[..moof_size].windows(12);
    windows.any(|window| window.starts_with(b"tfhd") && window.ends_with(&[0, 0, 0, 2]))
}
