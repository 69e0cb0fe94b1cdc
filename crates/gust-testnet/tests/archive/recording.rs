//! The recording format detects every change.

use gust_log::fixtures::derive_key;
use gust_log::{ChannelId, Part, Rejection};
use gust_viewer::fetch::{RecordingError, RecordingReader, RecordingWriter};

use super::streams::{START, get_channel, sign_revocation, sign_stream};

fn write_recording(parts: &[Part]) -> Vec<u8> {
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    parts
        .iter()
        .for_each(|part| writer.write_part(part).unwrap());
    writer.finish(vec![sign_revocation(1)]).unwrap()
}

/// Returns the parts and the revocation floor.
fn read_recording(bytes: &[u8], channel: ChannelId) -> Result<(Vec<Part>, u64), RecordingError> {
    let (mut reader, mut parts) = (RecordingReader::new(bytes, channel)?, Vec::new());
    while let Some(part) = reader.read_part()? {
        parts.push(part.to_part());
    }
    Ok((parts, reader.into_contents().control.floor()))
}

#[test]
fn recording_of_a_crashed_and_a_later_broadcast_round_trips() {
    let parts = [
        &sign_stream(1, START..=START + 1, 0)[..8],
        &sign_stream(2, START + 9..=START + 9, 0),
    ]
    .concat();
    let bytes = write_recording(&parts);
    assert_eq!(read_recording(&bytes, get_channel()).unwrap(), (parts, 1));
    let result = read_recording(&bytes, derive_key("channel", 1).public_key().into());
    assert!(matches!(
        result,
        Err(RecordingError::InvalidEntry {
            reason: Rejection::WrongChannel,
            ..
        })
    ));
}

#[test]
fn every_altered_byte_truncation_and_extension_is_rejected() {
    let bytes = write_recording(&sign_stream(1, START..=START, 0)[..3]);
    for offset in 0..bytes.len() {
        assert!(
            read_recording(&bytes[..offset], get_channel()).is_err(),
            "length {offset}"
        );
        for mask in [0x01, 0x80] {
            let mut altered = bytes.clone();
            altered[offset] ^= mask;
            assert!(
                read_recording(&altered, get_channel()).is_err(),
                "offset {offset}, mask {mask}"
            );
        }
    }
    assert!(read_recording(&[&bytes[..], &[0]].concat(), get_channel()).is_err());
}

#[test]
fn rewritten_recordings_with_valid_signatures_are_rejected() {
    let [parts, rival] = [0, 1].map(|variant| sign_stream(1, START..=START + 2, variant));
    let edits = [
        ("first part removed", parts[1..].to_vec()),
        ("part removed", [&parts[..6], &parts[7..]].concat()),
        (
            "last part of a segment removed",
            [&parts[..4], &parts[5..]].concat(),
        ),
        ("segment removed", [&parts[..5], &parts[10..]].concat()),
        (
            "segment and part removed",
            [&parts[..5], &parts[11..]].concat(),
        ),
        ("segment repeated", [&parts[..5], &parts[..]].concat()),
        ("segments swapped", [&parts[5..10], &parts[..5]].concat()),
        ("fork spliced", [&parts[..5], &rival[5..]].concat()),
    ];
    for (name, edited) in edits {
        assert!(
            read_recording(&write_recording(&edited), get_channel()).is_err(),
            "{name}"
        );
    }
}
