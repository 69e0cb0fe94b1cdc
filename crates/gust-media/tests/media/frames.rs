//! What the player gives to WebCodecs, and the captions that it reads from the pictures.

use gust_media::transmux::{Tag, TrackKind};
use gust_media::{
    CaptionDecoder, Fragment, FragmentAssembler, FrameFormat, PlayerAdapter, TrackFrames,
};

use crate::support::*;

/// The FLV fields before the data of a frame: the codec, the packet type and, for video, its offset.
const VIDEO_HEADER_SIZE: usize = 5;
const AUDIO_HEADER_SIZE: usize = 2;

fn assemble_fragments(tags: Vec<Tag>) -> Vec<Fragment> {
    let mut assembler = FragmentAssembler::default();
    let parts = split_into_parts(&transmux_tags(tags));
    let fragments = parts
        .into_iter()
        .flat_map(|part| assembler.push_part(part).unwrap());
    fragments.collect()
}

fn is_picture(tag: &Tag) -> bool {
    tag.kind == TrackKind::Video && tag.body[1] == 1
}

fn read_presentation_ms(tag: &Tag) -> u32 {
    tag.timestamp_ms + u32::from_be_bytes([0, tag.body[2], tag.body[3], tag.body[4]])
}

#[test]
fn decoders_get_exactly_the_encoders_frames_and_times() {
    // Media Source Extensions would get repeated pictures and silence in the holes.
    let tags = read_tags(&encode_clip(
        "-vf setsar=2,select='not(between(t,1,2.5))' -vsync vfr -af aselect='not(between(t,2,3))'",
    ));
    let mut adapter = PlayerAdapter::for_decoders();
    let mut tracks: [Vec<TrackFrames>; 2] = Default::default();
    for fragment in assemble_fragments(tags.clone()) {
        let frames = adapter
            .adapt_fragment(fragment)
            .map(|fragment| fragment.split_frames());
        for (list, track) in tracks.iter_mut().zip(frames.unwrap_or_default()) {
            list.extend(track);
        }
    }
    let [video, audio] = tracks;
    let select_bodies = |kind, packet_type, header_size| {
        let selected = tags
            .iter()
            .filter(|tag| tag.kind == kind && tag.body[1] == packet_type);
        selected
            .map(|tag| tag.body.slice(header_size..))
            .collect::<Vec<_>>()
    };
    let records = [
        (
            &video,
            select_bodies(TrackKind::Video, 0, VIDEO_HEADER_SIZE),
        ),
        (
            &audio,
            select_bodies(TrackKind::Audio, 0, AUDIO_HEADER_SIZE),
        ),
    ];
    for (track, expected) in records {
        assert!(
            track[0]
                .description
                .as_ref()
                .unwrap()
                .starts_with(&expected[0][..4])
        );
    }
    assert_eq!(
        video[0].format,
        FrameFormat::Video {
            coded_size: (160, 90),
            pixel_aspect: (2, 1)
        }
    );
    assert_eq!(
        audio[0].format,
        FrameFormat::Audio {
            sample_rate: 44_100,
            channel_count: 1
        }
    );

    let pictures: Vec<_> = video.iter().flat_map(|track| &track.frames).collect();
    let expected: Vec<_> = tags.iter().filter(|tag| is_picture(tag)).collect();
    assert_eq!(pictures.len(), expected.len());
    for (picture, tag) in pictures.iter().zip(&expected) {
        assert!(picture.data.ends_with(&tag.body[tag.body.len() - 8..]));
        assert_eq!(picture.is_key, tag.body[0] >> 4 == 1);
        let expected_ms = read_presentation_ms(tag) - read_presentation_ms(expected[0]);
        let error_us = picture.time_us - pictures[0].time_us - i64::from(expected_ms) * 1000;
        assert!(error_us.abs() <= 1000, "{error_us} us at {expected_ms} ms");
    }
    let sounds = audio.iter().flat_map(|track| &track.frames);
    let expected = select_bodies(TrackKind::Audio, 1, AUDIO_HEADER_SIZE);
    assert!(sounds.map(|frame| &frame.data).eq(&expected));
}

/// Returns the texts that are on screen after the fragments of a clip with B-frames, without repeats. The
/// clip's pictures carry one pair of `script` each, in presentation order. Spaces separate its items:
/// `#` and two bytes in hexadecimal are a control code, which is sent twice, `~` is half a second without
/// data, and `_` is a space.
fn decode_captions(script: &str) -> Vec<Option<String>> {
    decode_captions_before(script, &[])
}

fn decode_captions_before(script: &str, further_fragments: &[Fragment]) -> Vec<Option<String>> {
    let pairs: Vec<[u8; 2]> = (script.split_whitespace())
        .flat_map(|item| match item.strip_prefix('#') {
            Some(code) => vec![u16::from_str_radix(code, 16).unwrap().to_be_bytes(); 2],
            None if item == "~" => vec![[0, 0]; 15],
            None => (item.replace('_', " ").as_bytes().chunks(2))
                .map(|pair| [pair[0], pair.get(1).copied().unwrap_or(0)])
                .collect(),
        })
        .collect();
    let mut tags = read_tags(&encode_clip("-t 8 -bf 3 -x264-params b-adapt=0"));
    let mut pictures: Vec<_> = tags.iter_mut().filter(|tag| is_picture(tag)).collect();
    pictures.sort_by_key(|tag| read_presentation_ms(tag));
    for (tag, pair) in pictures.into_iter().zip(pairs) {
        let [first, second] = pair.map(|byte| byte | (u8::from(byte.count_ones() % 2 == 0) << 7));
        // An unrelated message comes first, and the second field has other text.
        let unit = [
            b"\x06\x05\x10sixteen byte tag\x04\x11\xb5\x00\x31GA94\x03\x42\xff\xfd\xc1\xc2",
            &[0xfc, first, second, 0xff, 0x80][..],
        ]
        .concat();
        let (header, units) = tag.body.split_at(VIDEO_HEADER_SIZE);
        tag.body = [header, &(unit.len() as u32).to_be_bytes(), &unit, units]
            .concat()
            .into();
    }
    let mut decoder = CaptionDecoder::default();
    let mut texts: Vec<_> = (assemble_fragments(tags).iter().chain(further_fragments))
        .map(|fragment| decoder.push_fragment(fragment))
        .collect();
    texts.dedup();
    texts
}

#[test]
fn pop_on_captions_appear_whole_and_only_from_the_first_channel() {
    let texts = decode_captions(
        "lost #1420 #1450 Hello,_wor #1421 rld #1470 #1137 _U #1224 ber_caf\\ #1c20 other #142f ~ \
         #1420 #142e #1152 #1722 Second #1120 line #142f ~ #142c",
    );
    let expected = [
        None,
        Some("Hello, world\n♪ Über café"),
        Some("Second line"),
        Some(""),
    ];
    assert_eq!(
        texts.iter().map(Option::as_deref).collect::<Vec<_>>(),
        expected
    );
}

#[test]
fn a_switch_to_audio_erases_the_caption() {
    let audio = assemble_fragments(read_tags(&encode_clip("-vn")));
    let continuation = audio.last().filter(|last| !last.is_discontinuity).unwrap();
    let texts =
        decode_captions_before("#1420 #1470 last #142f", std::slice::from_ref(continuation));
    assert_eq!(texts, [None, Some("last".into()), Some(String::new())]);
}

#[test]
fn roll_up_captions_keep_their_last_rows() {
    let texts = decode_captions(
        "#1425 #142d #1470 one #142d #1470 two ~ #142d #1340 three ~ #142d \
         a_row_that_is_longer_than_32_columns! ~ #142a text_service",
    );
    let texts: Vec<_> = texts.into_iter().flatten().collect();
    assert!(texts.contains(&"one\ntwo".into()), "{texts:?}");
    assert!(texts.contains(&"two\nthree".into()), "{texts:?}");
    assert_eq!(
        texts.last().unwrap(),
        "three\na row that is longer than 32 co!"
    );
}

#[test]
fn captions_continue_after_data_of_the_text_service() {
    for (script, expected) in [
        (
            "#1426 #142d #1470 one #142d two, #142b #1150 news #142d #1426 _goes_on",
            "one\ntwo, goes on",
        ),
        ("#1470 without_a_command #142f", "without a command"),
    ] {
        assert_eq!(decode_captions(script).pop().flatten().unwrap(), expected);
    }
}
