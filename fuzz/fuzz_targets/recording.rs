//! Recordings. The reader yields only signed parts, in rising order.
#![no_main]

use gust_fuzz::FIXTURE;
use gust_log::ControlRecord;
use gust_viewer::fetch::{RecordingError, RecordingReader, RecordingWriter};

gust_fuzz::define_target!([0, 1, 7].map(create_seed), |input| read_recording(input)
    .is_ok());

fn read_recording(input: &[u8]) -> Result<(), RecordingError> {
    let mut reader = RecordingReader::new(input, FIXTURE.channel)?;
    let mut signed_parts = FIXTURE.parts.iter();
    while let Some(part) = reader.read_part()? {
        assert!(signed_parts.any(|signed| *signed == *part));
    }
    Ok(())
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
