//! Recordings. The reader yields only signed parts, in rising order.
#![no_main]

use gust_fuzz::FIXTURE;
use gust_log::ControlRecord;
use gust_viewer::fetch::{
    RecordingContents, RecordingError, RecordingReader, RecordingStream, RecordingWriter,
    find_part, read_tail,
};

gust_fuzz::define_target!([0, 1, 7].map(create_seed), |input| read_recording(input)
    .is_ok());

fn read_recording(input: &[u8]) -> Result<(), RecordingError> {
    let _ = stream_recording(input);
    let mut reader = RecordingReader::new(input, FIXTURE.channel)?;
    let mut signed_parts = FIXTURE.parts.iter();
    while let Some(part) = reader.read_part()? {
        assert!(signed_parts.any(|signed| *signed == *part));
    }
    Ok(())
}

fn stream_recording(input: &[u8]) -> Option<()> {
    let mut known = RecordingContents::new(FIXTURE.channel);
    let _ = read_tail(input, true, &mut known);
    let (offset, _) = find_part(input, FIXTURE.channel)?;
    let (mut stream, mut signed_parts) =
        (RecordingStream::new(&known, 0).ok()?, FIXTURE.parts.iter());
    for bytes in input[offset..].chunks(300) {
        stream.push_bytes(bytes).ok()?;
        while let Some(part) = stream.poll_part(false).ok()? {
            assert!(signed_parts.any(|signed| *signed == *part));
        }
    }
    Some(())
}

fn create_seed(part_count: usize) -> Vec<u8> {
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    for part in &FIXTURE.parts[..part_count] {
        writer.write_part(part).unwrap();
    }
    let proof = ControlRecord::Conflict(FIXTURE.proof.clone());
    writer
        .finish(vec![FIXTURE.sign_revocation(1), proof])
        .unwrap()
}
