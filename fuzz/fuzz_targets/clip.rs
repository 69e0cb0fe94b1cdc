//! Exported clips. The recording inside is never longer than the file.
#![no_main]

use std::io::{Cursor, Read};

use gust_fuzz::FIXTURE;
use gust_media::clip::{open_recording, verify_clip};
use gust_viewer::fetch::RecordingWriter;

gust_fuzz::define_target!([0, 100].map(create_seed), check_input);

fn check_input(input: &[u8]) -> bool {
    // The fixture's payloads are not video.
    assert!(verify_clip(&mut Cursor::new(input), FIXTURE.channel).is_err());
    let Ok(mut recording) = open_recording(Cursor::new(input)) else {
        return false;
    };
    let result = recording.read_to_end(&mut Vec::new());
    result.inspect(|&size| assert!(size <= input.len())).is_ok()
}

/// Returns a clip whose `mdat` holds the last `media_size` bytes of a recording.
fn create_seed(media_size: usize) -> Vec<u8> {
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    writer.write_part(&FIXTURE.parts[0]).unwrap();
    let recording = writer.finish(Vec::new()).unwrap();
    let (remainder, media) = recording.split_at(recording.len() - media_size);
    let encode_box = |kind: &[u8], body: &[u8]| {
        [
            b"\0\0\0\x01",
            kind,
            &(body.len() as u64 + 16).to_be_bytes(),
            body,
        ]
        .concat()
    };
    let chain = [
        &b"GUSTCLIP\x9d\x41\x5e\x0b\xc3\x72\xa8\x16\x01"[..],
        &(remainder.len() as u64).to_be_bytes(),
        &(media_size as u32).to_be_bytes(),
        remainder,
    ];
    let boxes = [
        encode_box(b"mdat", media),
        encode_box(b"moov", &[]),
        encode_box(b"uuid", &chain.concat()),
    ];
    [
        b"\0\0\0\x18ftypisom\0\0\0\0isommp41".to_vec(),
        boxes.concat(),
    ]
    .concat()
}
