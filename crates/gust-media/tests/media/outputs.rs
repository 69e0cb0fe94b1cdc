//! Files and pipes whose tracks start late, or change their format.

use std::io::Read;
use std::os::fd::OwnedFd;

use gust_media::OutputWriter;
use gust_media::transmux::{MediaChunk, TrackKind};

use crate::support::*;

/// Writes `chunks` to a pipe. Returns what its reader gets.
fn write_pipe(chunks: &[MediaChunk]) -> Vec<u8> {
    let (mut reader, writer) = std::io::pipe().unwrap();
    let parts = split_into_parts(chunks);
    let write = std::thread::spawn(move || {
        let mut writer = OutputWriter::new(OwnedFd::from(writer).into());
        parts
            .into_iter()
            .for_each(|part| writer.write_part(part).unwrap());
        writer.finish_output().unwrap();
    });
    let mut output = Vec::new();
    reader.read_to_end(&mut output).unwrap();
    write.join().unwrap();
    output
}

/// Returns the size and hash of each packet of the `stream` (`a` or `v`) in the file at `input`.
fn list_packets(input: &str, stdin: &[u8], stream: &str) -> Vec<String> {
    let output = run_ffmpeg(
        &format!("-i {input} -map 0:{stream} -c copy -f framemd5 -"),
        stdin,
    );
    let listing = String::from_utf8(output.stdout).unwrap();
    let packets = listing.lines().filter(|line| !line.starts_with('#'));
    packets
        .map(|line| line.split(',').skip(4).take(2).collect())
        .collect()
}

fn transmux_clips(options: &[&str]) -> Vec<MediaChunk> {
    options
        .iter()
        .flat_map(|options| transmux_tags(read_tags(&encode_clip(options))))
        .collect()
}

#[test]
fn a_finished_file_has_a_sample_entry_for_each_aac_format_and_no_adts() {
    let options = [
        "-t 2",
        "-t 2 -ar 48000 -ac 2",
        "-t 2 -af aformat=channel_layouts=5.1(side)",
        "-t 2",
    ];
    let (content, result) = write_file(&split_into_parts(&transmux_clips(&options)));
    assert_eq!(result, Ok(()));
    let file = save_file(&content);
    let (path, clips) = (file.path().to_str().unwrap(), options.map(encode_clip));
    let expected = clips.each_ref().map(|clip| list_packets("-", clip, "a"));
    assert_eq!(list_packets(path, &[], "a"), expected.concat());
    let frames = decode_input(&format!("-i {path}"), &[]);
    assert_eq!(
        frames.video,
        clips.map(|clip| decode_frames(&clip).video).concat()
    );
    assert_eq!(frames.audio.len(), expected.concat().len());
    let moov_offset = content
        .windows(4)
        .rposition(|kind| kind == b"moov")
        .unwrap();
    assert_eq!(
        content[moov_offset..]
            .windows(4)
            .filter(|kind| kind == b"mp4a")
            .count(),
        3
    );
}

#[test]
fn a_pipe_plays_on_after_a_change_of_the_aac_format() {
    let options = ["-t 2", "-t 2 -ar 48000 -ac 2"];
    let frames = decode_frames(&write_pipe(&transmux_clips(&options)));
    let expected = options.map(|options| decode_frames(&encode_clip(options)).audio);
    // ffmpeg resamples the second format to the first, which can add a frame.
    assert!(frames.audio.len().abs_diff(expected.concat().len()) <= 1);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_changed_audio_format_adds_adts_headers_to_a_pipe() {
    let [first, second] =
        ["-t 2 -vn", "-t 2 -vn -ar 48000 -ac 2"].map(|options| transmux_clips(&[options]));
    let fragment = second.last().unwrap().data.clone();
    let mdat_offset = fragment.windows(4).position(|kind| kind == b"mdat");
    let samples = &fragment[mdat_offset.unwrap() + 4..];
    let has_signed_samples = |chunks: &[_]| {
        write_pipe(chunks)
            .windows(samples.len())
            .any(|bytes| bytes == samples)
    };
    assert!(has_signed_samples(&second));
    assert!(
        has_signed_samples(&[first, second].concat()),
        "known issue: the samples are not raw AAC frames"
    );
}

#[test]
fn a_pipe_carries_a_track_that_starts_late() {
    for (kind, options) in [
        (TrackKind::Audio, "-ar 48000 -ac 2"),
        (TrackKind::Audio, ""),
        (TrackKind::Video, ""),
    ] {
        let mut tags = read_tags(&encode_clip(&format!("-t 10 {options}")));
        let header = tags.iter_mut().find(|tag| tag.kind == kind).unwrap();
        header.timestamp_ms = 6990;
        tags.retain(|tag| tag.kind != kind || tag.timestamp_ms >= 6990);
        tags.sort_by_key(|tag| tag.timestamp_ms);
        let chunks = transmux_tags(tags);
        let file = write_file(&split_into_parts(&chunks)).0;
        let [piped, saved] =
            [write_pipe(&chunks), file].map(|output| decode_timed_frames("-i -", &output));
        let index = usize::from(kind == TrackKind::Audio);
        assert_eq!(piped[1 - index], saved[1 - index]);
        let (filler, late) = piped[index].split_at(piped[index].len() - saved[index].len());
        assert!(
            filler[0].0 == 0 && filler.last().unwrap().0 > 6500,
            "{filler:?}"
        );
        assert!(
            late.len() > 80 && (late.last().unwrap().0 - saved[index].last().unwrap().0).abs() < 30
        );
        if kind == TrackKind::Video {
            assert_eq!(late, saved[index]);
        }
    }
}

#[test]
fn a_pipe_carries_a_track_that_a_reconnected_encoder_adds() {
    let both = "-t 2 -ar 48000 -ac 2";
    for (first, stream) in [("-t 2 -an", "a"), ("-t 2 -vn -ar 48000 -ac 2", "v")] {
        let piped = write_pipe(&transmux_clips(&[first, both]));
        let expected = write_pipe(&transmux_clips(&[both]));
        assert!(list_packets("-", &piped, stream).ends_with(&list_packets("-", &expected, stream)));
        assert!(
            decode_frames(&piped)
                .video
                .ends_with(&decode_frames(&expected).video)
        );
    }
}

#[test]
fn the_placeholders_of_a_pipe_are_black_and_silent() {
    for (options, arguments, expected) in [
        ("-t 1 -vn", "-an -pix_fmt gray -f rawvideo", 0),
        ("-t 1 -an", "-vn -f u8", 128),
    ] {
        let output = run_ffmpeg(
            &format!("-xerror -i - {arguments} -"),
            &write_pipe(&transmux_clips(&[options])),
        );
        assert!(output.status.success() && output.stdout.len() > 80_000);
        assert!(output.stdout.iter().all(|&value| value == expected));
    }
}
