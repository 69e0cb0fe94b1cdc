//! The framings and timings that encoders produce. Each must yield the frames of the clean clip, at
//! its times.

use std::time::{Duration, Instant};

use bytes::Bytes;
use gust_media::transmux::TrackKind::{Audio, Video};
use gust_media::transmux::{Tag, TrackKind, TransmuxWarning, Transmuxer};
use gust_media::{OutputAssembler, PlayedPart};

use crate::support::*;

/// Two frames: a track whose clock is reset continues one frame after its last.
const MAX_TIME_ERROR_MS: i64 = 70;
const SEI: &[u8] = b"\x06\x05\x11AAAAAAAAAAAAAAAAA\x80";

/// Asserts that the edited clip is carried whole and in sync. Returns the warnings.
fn assert_carried(options: &str, edit_tags: impl FnOnce(Vec<Tag>) -> Vec<Tag>) -> String {
    let clip = encode_clip(options);
    let (chunks, warnings) = transmux_with_warnings(edit_tags(read_tags(&clip)));
    let (file, result) = write_file(&split_into_parts(&chunks));
    assert_eq!(result, Ok(()));
    let [expected, actual] = [&clip[..], &file].map(|input| decode_timed_frames("-i -", input));
    assert_eq!(
        actual.each_ref().map(Vec::len),
        expected.each_ref().map(Vec::len),
        "{options}"
    );
    let mut offsets_ms = Vec::new();
    for (expected, actual) in expected.iter().flatten().zip(actual.iter().flatten()) {
        assert_eq!(actual.1, expected.1, "the frame at {} ms", expected.0);
        offsets_ms.push(actual.0 - expected.0);
    }
    let spread_ms = offsets_ms.iter().max().unwrap() - offsets_ms.iter().min().unwrap();
    assert!(spread_ms <= MAX_TIME_ERROR_MS, "{options}: {offsets_ms:?}");
    warnings
}

fn is_frame(tag: &Tag, kind: TrackKind) -> bool {
    tag.kind == kind && tag.body[1] == 1
}

fn is_config(tag: &Tag, kind: TrackKind) -> bool {
    tag.kind == kind && tag.body[1] == 0
}

fn replace_body(tag: &Tag, parts: &[&[u8]]) -> Tag {
    Tag {
        body: parts.concat().into(),
        ..*tag
    }
}

/// Returns the NAL units of a frame, or the two parameter sets of a sequence header.
fn list_units(tag: &Tag) -> Vec<Vec<u8>> {
    let (mut rest, length_size) = if tag.body[1] == 0 {
        (&tag.body[11..], 2)
    } else {
        (&tag.body[5..], 4)
    };
    let mut units = Vec::new();
    while !rest.is_empty() && (length_size == 4 || units.len() < 2) {
        let length = bytes::Buf::get_uint(&mut rest, length_size) as usize;
        units.push(rest.split_off(..length).unwrap().to_vec());
        rest = rest
            .get(usize::from(length_size == 2)..)
            .unwrap_or_default();
    }
    units
}

fn join_units(units: &[Vec<u8>], length_size: usize) -> Vec<u8> {
    let frame_unit = |unit: &Vec<u8>| [&unit.len().to_be_bytes()[8 - length_size..], unit].concat();
    units.iter().flat_map(frame_unit).collect()
}

fn join_with_start_codes(units: &[Vec<u8>]) -> Vec<u8> {
    units
        .iter()
        .flat_map(|unit| [&[0, 0, 0, 1], &unit[..]].concat())
        .collect()
}

fn create_frame(tag: &Tag, units: &[Vec<u8>]) -> Tag {
    replace_body(tag, &[&tag.body[..5], &join_units(units, 4)])
}

fn map_frames(
    tags: Vec<Tag>,
    kind: TrackKind,
    mut convert: impl FnMut(Tag) -> Vec<Tag>,
) -> Vec<Tag> {
    let convert_tag = |tag: Tag| {
        if is_frame(&tag, kind) {
            convert(tag)
        } else {
            vec![tag]
        }
    };
    tags.into_iter().flat_map(convert_tag).collect()
}

/// Removes the sequence header of `kind`, and returns it.
fn remove_config(tags: &mut Vec<Tag>, kind: TrackKind) -> Tag {
    tags.remove(tags.iter().position(|tag| is_config(tag, kind)).unwrap())
}

fn shift_timestamps(mut tags: Vec<Tag>, mut get_shift_ms: impl FnMut(&Tag) -> i32) -> Vec<Tag> {
    for tag in &mut tags {
        tag.timestamp_ms = tag.timestamp_ms.wrapping_add_signed(get_shift_ms(tag));
    }
    tags
}

/// 44.1 kHz mono AAC-LC.
fn wrap_in_adts(tag: &Tag) -> Vec<u8> {
    let header = 0xff_f150_4000_1ffc_u64 | (tag.body.len() as u64 + 5) << 13;
    [&header.to_be_bytes()[1..], &tag.body[2..]].concat()
}

#[test]
fn messages_without_a_picture_take_no_time() {
    for unit in [SEI, b"\x09\xf0", b"\x0c\xff\x80", b""] {
        for (index, timestamp_ms) in [(0, None), (1, None), (0, Some(0))] {
            let warnings = assert_carried("", |tags| {
                map_frames(tags, Video, |tag| {
                    let mut extra = create_frame(&tag, &[unit.to_vec()]);
                    extra.timestamp_ms = timestamp_ms.unwrap_or(tag.timestamp_ms);
                    let mut tags = vec![tag];
                    tags.insert(index, extra);
                    tags
                })
            });
            assert_eq!(warnings, "");
        }
    }
}

#[test]
fn each_nal_unit_may_have_its_own_message() {
    assert_carried("-x264-params slices=3:repeat-headers=1:aud=1", |tags| {
        map_frames(tags, Video, |tag| {
            list_units(&tag)
                .into_iter()
                .map(|unit| create_frame(&tag, &[unit]))
                .collect()
        })
    });
}

#[test]
fn every_nal_unit_framing_is_accepted() {
    type Join = fn(&[Vec<u8>]) -> Vec<u8>;
    let framings: [(u8, Join); 5] = [
        (4, join_with_start_codes),
        (4, |units| {
            join_units(&[join_with_start_codes(units)[4..].to_vec()], 4)
        }),
        (4, |units| [join_units(units, 4), vec![0; 7]].concat()),
        (2, |units| join_units(units, 2)),
        (1, |units| join_units(units, 4)),
    ];
    for (declared_size, join) in framings {
        assert_carried("-x264-params slices=2", |mut tags| {
            let config = remove_config(&mut tags, Video);
            tags.insert(
                0,
                replace_body(
                    &config,
                    &[
                        &config.body[..9],
                        &[0xfb + declared_size],
                        &config.body[10..],
                    ],
                ),
            );
            map_frames(tags, Video, |tag| {
                vec![replace_body(
                    &tag,
                    &[&tag.body[..5], &join(&list_units(&tag))],
                )]
            })
        });
    }
}

#[test]
fn parameter_sets_are_found_wherever_they_are() {
    type Edit = fn(&mut Vec<Tag>, Tag);
    let edits: [Edit; 7] = [
        |tags, config| tags.insert(0, replace_body(&config, &[b"\x17\x01", &config.body[2..]])),
        |tags, config| {
            tags.insert(
                0,
                replace_body(&config, &[b"\x17\0\0\0\0\0", &config.body[6..]]),
            )
        },
        |tags, config| tags.insert(20, config),
        |tags, config| {
            tags.insert(
                0,
                replace_body(
                    &config,
                    &[
                        &config.body[..5],
                        &join_with_start_codes(&list_units(&config)),
                    ],
                ),
            )
        },
        |tags, config| {
            tags.insert(
                0,
                replace_body(
                    &config,
                    &[b"\x17\x01\0\0\0", &join_units(&list_units(&config), 4)],
                ),
            )
        },
        |tags, config| {
            let first = tags.iter_mut().find(|tag| is_frame(tag, Video)).unwrap();
            *first = create_frame(first, &[list_units(&config), list_units(first)].concat());
            tags.insert(0, replace_body(&config, &[&config.body[..10], b"\xe0\0"]));
        },
        |tags, config| *tags = map_frames(tags.clone(), Video, |tag| vec![config.clone(), tag]),
    ];
    for edit in edits {
        let warnings = assert_carried("", |mut tags| {
            let config = remove_config(&mut tags, Video);
            edit(&mut tags, config);
            tags
        });
        assert_eq!(warnings, "");
    }
}

#[test]
fn the_end_of_a_sequence_parameter_set_may_be_malformed() {
    let edits: [fn(&mut Vec<u8>); 2] = [|set| set.push(4), |set| set.truncate(set.len() - 2)];
    for edit in edits {
        let clip = encode_clip("-bf 0 -s 162x94 -x264-params cqm=jvt");
        let mut tags = read_tags(&clip);
        let config = remove_config(&mut tags, Video);
        let mut sets = list_units(&config);
        edit(&mut sets[0]);
        tags.insert(
            0,
            replace_body(
                &config,
                &[
                    &config.body[..11],
                    &join_units(&sets[..1], 2),
                    &[1],
                    &join_units(&sets[1..], 2),
                ],
            ),
        );
        let (file, _) = write_file(&split_into_parts(&transmux_tags(tags)));
        assert_eq!(decode_input("-v quiet -i -", &file), decode_frames(&clip));
        assert!(file.windows(4).any(|window| window == [0, 162, 0, 94]));
    }
}

#[test]
fn keyframes_follow_the_bitstream_and_not_the_flv_flag() {
    for first_byte in [0x17, 0x27] {
        let tags = map_frames(read_tags(&encode_clip("")), Video, |tag| {
            vec![replace_body(&tag, &[&[first_byte], &tag.body[1..]])]
        });
        assert_eq!(
            transmux_tags(tags)
                .iter()
                .filter(|chunk| chunk.is_keyframe)
                .count(),
            4
        );
    }
}

#[test]
fn aac_is_carried_in_adts_and_without_a_sequence_header() {
    for (has_config, frames_per_tag) in [(true, 1), (false, 1), (false, 5)] {
        assert_carried("", |mut tags| {
            tags.retain(|tag| has_config || !is_config(tag, Audio));
            let frames: Vec<_> = tags
                .iter()
                .filter(|tag| is_frame(tag, Audio))
                .map(wrap_in_adts)
                .collect();
            let (mut groups, mut indexes) = (frames.chunks(frames_per_tag), 0..);
            map_frames(tags, Audio, |tag| {
                match indexes.next().unwrap() % frames_per_tag {
                    0 => vec![replace_body(
                        &tag,
                        &[&tag.body[..2], &groups.next().unwrap().concat()],
                    )],
                    _ => Vec::new(),
                }
            })
        });
    }
    assert_carried("", |mut tags| {
        let config = remove_config(&mut tags, Audio);
        tags.insert(0, replace_body(&config, &[b"\xaf\0\0\0"]));
        tags.insert(30, config);
        tags
    });
    let warnings = assert_carried("-ar 48000 -ac 2", |mut tags| {
        remove_config(&mut tags, Audio);
        tags
    });
    assert!(
        warnings.contains("assuming 48000 Hz and 2 channels"),
        "{warnings}"
    );
}

#[test]
fn tracks_with_different_time_bases_are_aligned() {
    for (kind, base_ms) in [
        (Audio, 4000),
        (Audio, 1500),
        (Video, 2500),
        (Video, -86_400_000),
    ] {
        let warnings = assert_carried("-bf 0", |tags| {
            shift_timestamps(tags, |tag| i32::from(tag.kind == kind) * base_ms)
        });
        assert!(warnings.contains("different bases"), "{warnings}");
    }
}

#[test]
fn clock_resets_and_outliers_keep_the_tracks_in_sync() {
    let shifts: [fn(&Tag) -> i32; 6] = [
        |tag| -2000 * i32::from(tag.timestamp_ms >= 2000),
        |tag| 5000 * i32::from(tag.timestamp_ms >= 2000),
        |tag| 90_000 * i32::from(tag.timestamp_ms >= 2000 && tag.kind == Audio),
        |tag| -90_000 * i32::from(tag.timestamp_ms >= 2000 && tag.kind == Video),
        |tag| 1_000_000 * i32::from(tag.timestamp_ms % 500 < 20 && tag.timestamp_ms > 100),
        |tag| i32::from(tag.kind == Audio) * -(tag.timestamp_ms as i32 % 50),
    ];
    for shift in shifts {
        assert_carried("", |tags| shift_timestamps(tags, shift));
    }
}

#[test]
fn one_track_may_be_sent_seconds_after_the_other() {
    for kind in [Audio, Video] {
        let warnings = assert_carried("-t 8", |mut tags| {
            tags.sort_by_key(|tag| tag.timestamp_ms + 4000 * u32::from(tag.kind == kind));
            tags
        });
        let name = if kind == Video { "video" } else { "audio" };
        assert_eq!(
            warnings,
            format!("{}\n", TransmuxWarning::LaggingTrack(name))
        );
    }
}

#[test]
fn presentation_times_may_replace_decode_times() {
    for options in ["b-pyramid=0", "b-adapt=0:open-gop=1"] {
        assert_carried(&format!("-x264-params {options}"), |tags| {
            map_frames(tags, Video, |mut tag| {
                tag.timestamp_ms += u32::from(u16::from_be_bytes([tag.body[3], tag.body[4]]));
                vec![replace_body(
                    &tag,
                    &[&tag.body[..2], &[0; 3], &tag.body[5..]],
                )]
            })
        });
    }
}

#[test]
fn a_track_may_start_late_pause_or_stop() {
    for filter in [
        "-af asetpts=PTS+0.4/TB",
        "-af asetpts=PTS+2.5/TB",
        "-vf setpts=PTS+2/TB",
        "-vf setpts=PTS+5.5/TB",
        "-af atrim=end=2",
        "-vf trim=end=2",
        "-af aselect='not(between(t,1,6))'",
        "-vf select='not(between(t,1,6))'",
    ] {
        for is_config_late in [false, true] {
            let warnings = assert_carried(&format!("-t 8 -vsync vfr {filter}"), |mut tags| {
                for kind in [Audio, Video].into_iter().filter(|_| is_config_late) {
                    let config = remove_config(&mut tags, kind);
                    tags.insert(
                        tags.iter().position(|tag| is_frame(tag, kind)).unwrap(),
                        config,
                    );
                }
                tags
            });
            assert_eq!(warnings, "", "{filter}");
        }
    }
}

#[test]
fn the_streamer_is_told_what_some_browsers_cannot_play() {
    for (options, expected) in [
        ("-bf 0 -intra-refresh 1", "intra refresh"),
        (
            "-af aformat=channel_layouts=5.1(side)",
            "nonstandard layout of 6 channels",
        ),
        ("-pix_fmt yuv444p", "-pix_fmt yuv420p"),
        ("-profile:a aac_main", "AAC-LC"),
    ] {
        let warnings = assert_carried(options, |tags| tags);
        assert!(warnings.contains(expected), "{warnings}");
    }
}

#[test]
fn the_streamer_is_told_what_is_skipped() {
    let tags = read_tags(&encode_clip("-g 90"));
    let add_tag = |body: &'static [u8]| {
        [
            &tags[..],
            &[Tag {
                kind: Video,
                timestamp_ms: 4000,
                body: body.into(),
            }],
        ]
        .concat()
    };
    let remove_tag = |index: usize| [&tags[..index], &tags[index + 1..]].concat();
    for (tags, expected) in [
        (remove_tag(0), "video has no sequence header"),
        (
            remove_tag(tags.iter().position(|tag| is_frame(tag, Video)).unwrap()),
            "does not start with a keyframe",
        ),
        (
            add_tag(b"\x27\x01\0\0\0\0\0\x10\0\x41"),
            "malformed video message",
        ),
    ] {
        let (chunks, warnings) = transmux_with_warnings(tags);
        assert!(warnings.contains(expected), "{warnings}");
        assert_eq!(decode_chunks(&chunks).audio.len(), 174);
    }
}

#[test]
fn a_file_survives_a_change_of_the_audio_format() {
    let clips = ["-t 2", "-t 2 -ar 48000 -ac 2", "-t 2"].map(encode_clip);
    let chunks = clips
        .each_ref()
        .map(|clip| transmux_tags(read_tags(clip)))
        .concat();
    let (file, result) = write_file(&split_into_parts(&chunks));
    assert_eq!(result, Ok(()));
    let file = save_file(&file);
    let [video, audio] = decode_timed_frames(&format!("-i {}", file.path().display()), &[]);
    assert_eq!(video.len(), 180);
    let audio_counts = clips.iter().map(|clip| decode_frames(clip).audio.len());
    assert_eq!(audio.len(), audio_counts.sum::<usize>());
    assert!((audio.last().unwrap().0 - video[179].0).abs() <= MAX_TIME_ERROR_MS);
    assert!(audio.is_sorted_by(|first, second| second.0 - first.0 < 150));
}

#[test]
fn an_output_that_lacks_media_is_an_error() {
    let chunks =
        ["-t 2 -an", "-t 2"].map(|options| transmux_tags(read_tags(&encode_clip(options))));
    let parts = split_into_parts(&chunks.concat());
    assert!(
        write_file(&parts[1..4])
            .1
            .unwrap_err()
            .contains("no keyframe")
    );
    let mut malformed = parts.clone();
    malformed[0].payload = Bytes::from_static(b"\0\0\0\x08moof\0\0\0\x08mdat");
    assert!(write_file(&malformed).1.unwrap_err().contains("malformed"));
    // Without a placeholder a pipe stays readable, and a file gets the added track.
    let piped = decode_frames(&write_parts(&mut OutputAssembler::default(), &parts));
    assert_eq!((piped.video.len(), piped.audio.len()), (120, 0));
    assert_eq!(decode_frames(&write_file(&parts).0).audio.len(), 88);
}

#[test]
fn a_file_is_readable_or_an_error() {
    let tags = read_tags(&encode_clip(""));
    let select_parts = |is_kept: &dyn Fn(&Tag) -> bool| {
        split_into_parts(&transmux_tags(
            tags.iter().filter(|tag| is_kept(tag)).cloned().collect(),
        ))
    };
    // Each track is declared, and one has no frame.
    for (kind, expected) in [(Video, (0, 174)), (Audio, (120, 0))] {
        let (file, result) = write_file(&select_parts(&|tag| !is_frame(tag, kind)));
        assert_eq!(result, Ok(()));
        let frames = decode_frames(&file);
        assert_eq!((frames.video.len(), frames.audio.len()), expected);
    }
    let video = select_parts(&|_| true);
    let empty = PlayedPart {
        payload: Bytes::new(),
        ..video[0].clone()
    };
    assert!(write_file(&[empty]).1.unwrap_err().contains("no keyframe"));
    let text = vec![PlayedPart {
        payload: "text".into(),
        ..PlayedPart::default()
    }];
    for parts in [[&text[..], &video].concat(), [&video[..], &text].concat()] {
        assert!(write_file(&parts).1.unwrap_err().contains("byte stream"));
    }
}

#[test]
fn a_join_in_an_open_group_of_pictures_decodes_cleanly() {
    let clip = encode_clip("-x264-params open-gop=1:b-adapt=0 -g 32");
    let parts = split_into_parts(&transmux_tags(read_tags(&clip)));
    let index = 1 + parts[1..].iter().position(|part| part.is_keyframe).unwrap();
    let file = write_file(&parts[index..]).0;
    let packet_count =
        String::from_utf8(run_ffmpeg("-i - -an -c copy -f framecrc -", &file).stdout)
            .unwrap()
            .lines()
            .filter(|line| line.starts_with('0'))
            .count();
    assert_eq!(
        decode_input("-v quiet -i -", &file).video,
        decode_frames(&clip).video[32..]
    );
    assert_eq!(packet_count, 88);
}

#[test]
fn every_encoder_setting_is_carried() {
    for options in [
        "-r 120 -ar 96000",
        "-r 1 -ar 8000",
        "-r 0.5 -t 12 -x264-params b-adapt=0 -max_interleave_delta 0",
        "-r 24000/1001 -ar 22050 -ac 6",
        "-r 7.5 -ar 11025 -ac 8",
        "-profile:v baseline -af aformat=channel_layouts=quad",
        "-x264-params interlaced=1:slices=2 -s 160x96 -af aformat=channel_layouts=2.1",
        "-x264-params sps-id=7:repeat-headers=1:nal-hrd=vbr:pic-struct=1 -maxrate 1M -bufsize 1M",
        "-x264-params bframes=16:b-adapt=0:ref=16:open-gop=1",
        "-x264-params slice-max-size=100:bluray-compat=1",
        "-g 1",
        "-qp 0",
        "-vf select='lt(mod(n*n,17),7)' -vsync vfr",
        "-output_ts_offset 16775",
    ] {
        assert_carried(options, |tags| tags);
    }
}

#[test]
fn timestamps_may_be_coarse_or_jitter() {
    type Convert = fn(u32) -> u32;
    let conversions: [Convert; 5] = [
        |time_ms| time_ms / 40 * 40,
        |time_ms| (time_ms + 30) / 50 * 50,
        |time_ms| time_ms + time_ms * time_ms % 41,
        |time_ms| time_ms.wrapping_sub(2000),
        |time_ms| time_ms + (1 << 31) - 2000,
    ];
    for convert in conversions {
        for options in ["-r 60 -bf 0", "-r 100 -bf 0", "-bf 0"] {
            assert_carried(options, |tags| {
                shift_timestamps(tags, |tag| {
                    convert(tag.timestamp_ms).wrapping_sub(tag.timestamp_ms) as i32
                })
            });
        }
    }
    let tags = shift_timestamps(read_tags(&encode_clip("")), |tag| {
        -(tag.timestamp_ms as i32)
    });
    let (chunks, warnings) = transmux_with_warnings(tags);
    assert!(warnings.contains("timestamps do not advance"), "{warnings}");
    assert_eq!(decode_chunks(&chunks).video.len(), 120);
}

#[test]
fn audio_needs_no_timestamps() {
    for step_ms in [1000, u32::MAX] {
        assert_carried("-bf 0", |tags| {
            shift_timestamps(tags, |tag| {
                i32::from(tag.kind == Audio) * -((tag.timestamp_ms % step_ms) as i32)
            })
        });
    }
}

/// Joins each `frame_count` consecutive frames of `kind` into the message of the first.
fn join_frames(tags: Vec<Tag>, kind: TrackKind, frame_count: usize) -> Vec<Tag> {
    let header_size = if kind == Video { 5 } else { 2 };
    let frames = tags.iter().filter(|tag| is_frame(tag, kind));
    let frames = Vec::from_iter(frames.map(|tag| tag.body.slice(header_size..)));
    let (mut groups, mut indexes) = (frames.chunks(frame_count), 0..);
    map_frames(tags, kind, |tag| {
        match indexes.next().unwrap() % frame_count {
            0 => vec![replace_body(
                &tag,
                &[&tag.body[..header_size], &groups.next().unwrap().concat()],
            )],
            _ => Vec::new(),
        }
    })
}

#[test]
fn several_pictures_in_one_message_are_all_carried() {
    for options in [
        "",
        "-bf 0",
        "-g 1",
        "-r 60 -g 25 -x264-params bframes=3:b-adapt=0:slices=2:repeat-headers=1",
        "-r 10 -g 13 -x264-params open-gop=1:b-adapt=0",
        "-s 160x96 -x264-params interlaced=1",
    ] {
        for frame_count in [2, 7] {
            let warnings = assert_carried(options, |tags| join_frames(tags, Video, frame_count));
            assert_eq!(warnings, "");
        }
    }
}

#[test]
fn several_raw_aac_frames_in_one_message_are_all_carried() {
    // Bursts of noise need short windows, noise shaping and every codebook.
    let noise = "aeval='val(0)+random(0)*pow(mod(t*3,1),6)|val(0)*sin(t*t*999)+random(1)*lt(mod(t,0.7),0.1)',aformat=channel_layouts=stereo";
    let rates = [8, 12, 16, 24, 32, 48, 64, 96].map(|khz| format!("-ar {khz}000"));
    let others = [
        "-ac 1",
        "-ac 6",
        "-channel_layout quad",
        "-b:a 24k",
        "-b:a 500k",
    ];
    for options in rates.iter().map(String::as_str).chain(others) {
        let warnings = assert_carried(&format!("-af {noise} {options}"), |tags| {
            join_frames(tags, Audio, 6)
        });
        assert!(!warnings.contains("one AAC frame"), "{options}");
        let tags = read_tags(&encode_clip(&format!("-vn -af {noise} {options}")));
        let [expected, actual] = [tags.clone(), join_frames(tags, Audio, 2)]
            .map(|tags| write_file(&split_into_parts(&transmux_tags(tags))));
        assert!(actual == expected, "{options}");
    }
}

#[test]
fn the_streamer_is_told_of_aac_frames_that_cannot_be_split() {
    let tags = join_frames(read_tags(&encode_clip("-profile:a aac_main")), Audio, 2);
    let (_, warnings) = transmux_with_warnings(tags);
    assert!(warnings.contains("one AAC frame"), "{warnings}");
}

#[test]
fn video_needs_no_timestamps() {
    for options in ["", "-bf 0", "-r 60", "-r 15 -bf 0", "-r 24"] {
        let warnings = assert_carried(&format!("-t 10 {options}"), |tags| {
            shift_timestamps(tags, |tag| {
                i32::from(tag.kind == Video) * -(tag.timestamp_ms as i32)
            })
        });
        assert!(warnings.contains("timestamps do not advance"), "{warnings}");
    }
    let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    for tag in read_tags(&encode_clip("-an -r 50")) {
        let now = start + Duration::from_millis(tag.timestamp_ms.into());
        transmuxer
            .push_tag(
                Tag {
                    timestamp_ms: 0,
                    ..tag
                },
                now,
            )
            .unwrap();
    }
    let last = std::iter::from_fn(|| transmuxer.poll_chunk())
        .last()
        .unwrap();
    let error = (last.captured_at - start).abs_diff(last.media_time);
    assert!(error.as_millis() as i64 <= MAX_TIME_ERROR_MS, "{error:?}");
}

#[test]
fn a_start_code_is_not_taken_for_a_length() {
    assert_carried("-b:v 20k", |tags| {
        map_frames(tags, Video, |tag| {
            let mut data = join_with_start_codes(&list_units(&tag)).split_off(1);
            // Trailing zeros give the message the size that its first four bytes state.
            data.resize(data.len().max(4 + 256 + usize::from(data[3])), 0);
            vec![replace_body(&tag, &[&tag.body[..5], &data])]
        })
    });
}

#[test]
fn the_only_track_may_pause() {
    for options in [
        "-an -vf select='not(between(t,1,9))' -bf 0",
        "-an -vf select='not(between(t,1,9))'",
        "-an -vf select='not(mod(n,150))' -bf 0",
        "-vn -af aselect='not(between(t,1,9))'",
    ] {
        assert_carried(&format!("-t 11 -vsync vfr {options}"), |tags| tags);
    }
}

#[test]
fn a_picture_that_is_sent_before_its_time_is_dated_by_its_successor() {
    let clip = encode_clip("-t 11 -vsync vfr -an -bf 0 -vf select='not(between(t,2,9))'");
    let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    // ffmpeg sends each picture at the time of the previous one.
    let mut now = start;
    for tag in read_tags(&clip) {
        let next = start + Duration::from_millis(tag.timestamp_ms.into());
        transmuxer.handle_timeout(now);
        transmuxer.push_tag(tag, now).unwrap();
        now = now.max(next);
    }
    let chunks: Vec<_> = std::iter::from_fn(|| transmuxer.poll_chunk()).collect();
    assert!(chunks.last().unwrap().media_time > Duration::from_secs(10));
    for chunk in chunks {
        assert!((chunk.captured_at - start).abs_diff(chunk.media_time) < FRAGMENT_DURATION);
    }
}

#[test]
fn the_streamer_is_told_that_the_encoder_withholds_a_track() {
    for (options, is_warned) in [("-vf select='not(between(t,1,6))'", true), ("", false)] {
        let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
        for tag in read_tags(&encode_clip(&format!("-t 8 -bf 0 -vsync vfr {options}"))) {
            let arrival_ms = match tag.timestamp_ms {
                1000..6000 => 6000,
                time_ms => time_ms,
            };
            let now = start + Duration::from_millis(arrival_ms.into());
            transmuxer.push_tag(tag, now).unwrap();
        }
        let expected = is_warned.then_some(TransmuxWarning::WithheldTrack);
        assert_eq!(transmuxer.poll_warning(), expected);
    }
}

#[test]
fn mvex_follows_the_last_track() {
    let init = transmux_tags(read_tags(&encode_clip("-t 0.2")))
        .remove(0)
        .init;
    let find_box = |kind: &[u8]| init.windows(4).rposition(|window| window == kind).unwrap();
    assert!(find_box(b"trak") < find_box(b"mvex"));
}

#[test]
fn the_clock_may_jump_after_the_first_picture() {
    for options in [
        "",
        "-an",
        "-r 60",
        "-r 24",
        "-x264-params bframes=3:b-adapt=0",
    ] {
        assert_carried(options, |tags| {
            shift_timestamps(tags, |tag| 86_400_000 * i32::from(tag.timestamp_ms > 0))
        });
    }
}
