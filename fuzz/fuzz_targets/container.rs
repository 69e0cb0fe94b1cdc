//! MPEG-TS and FLV from a pipe. The frames must not depend on how reads split the input.
#![no_main]

use std::time::{Duration, Instant};

use gust_fuzz::media::encode_clip;
use gust_ingest::{ContainerDemuxer, Input};
use gust_media::transmux::Transmuxer;

gust_fuzz::define_target!(create_seeds(), check_input);

fn create_seeds() -> [Vec<u8>; 4] {
    [
        "-f flv",
        "-f mpegts",
        "-r 50 -c:a libopus -omit_video_pes_length 0 -output_ts_offset 95442.2 -f mpegts",
        "-bsf:v null -s 64x64 -c:v libx265 -x265-params info=0:log-level=none -f mpegts",
    ]
    .map(encode_clip)
}

fn check_input(input: &[u8]) -> bool {
    let input = repair_checksums(input);
    let (inputs, is_valid) = demultiplex_input(&input, usize::MAX);
    let (split_inputs, is_split_valid) = demultiplex_input(&input, 61);
    assert_eq!((&split_inputs, is_split_valid), (&inputs, is_valid));
    let mut transmuxer = Transmuxer::new(Duration::from_millis(50));
    for input in inputs {
        match input {
            Input::Frame(frame) => drop(transmuxer.push_frame(frame, Instant::now())),
            Input::SharedClock => transmuxer.declare_shared_clock(),
            Input::Join => drop(transmuxer.declare_join()),
            Input::Warning(_) => {}
        }
    }
    transmuxer.flush();
    is_valid && transmuxer.poll_chunk().is_some()
}

fn demultiplex_input(input: &[u8], read_length: usize) -> (Vec<Input>, bool) {
    let (mut demuxer, mut inputs) = (ContainerDemuxer::default(), Vec::new());
    let result =
        (input.chunks(read_length)).try_for_each(|bytes| demuxer.push_bytes(bytes, &mut inputs));
    let is_valid = result
        .and_then(|()| demuxer.finish(false, &mut inputs))
        .is_ok();
    (inputs, is_valid)
}

/// Lets a mutated table of one packet reach its parser.
fn repair_checksums(input: &[u8]) -> Vec<u8> {
    let mut output = input.to_vec();
    for packet in output.as_chunks_mut::<188>().0 {
        if let [
            0x47,
            0x40 | 0x50,
            0,
            _,
            0,
            0 | 2,
            0xb0,
            length @ 9..=180,
            ..,
        ] = *packet
        {
            let (section, checksum) = packet[5..].split_at_mut(usize::from(length) - 1);
            let value = crc::Crc::<u32>::new(&crc::CRC_32_MPEG_2).checksum(section);
            checksum[..4].copy_from_slice(&value.to_be_bytes());
        }
    }
    output
}
