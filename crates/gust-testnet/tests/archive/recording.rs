//! The recording format detects every change.

use gust_log::fixtures::{create_broadcast_record, create_session_key, create_stream, derive_key};
use gust_log::{
    BroadcastState, ChannelId, Hash, NetworkId, Part, Progress, Rejection, SaveState, SessionKey,
    Statement, VerifiedBroadcastRecord,
};
use gust_viewer::fetch::{
    RecordingContents, RecordingError, RecordingReader, RecordingWriter, append_statements,
    cut_recording,
};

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

/// Returns three segments with an end marker, and the identity key's record that closes them.
fn sign_show() -> (Vec<Part>, VerifiedBroadcastRecord) {
    let key = create_session_key(&derive_key("channel", 0), 1, START..=START + 2);
    let mut parts = create_stream(&key, START..=START + 2, 0);
    let mut last = parts[14].header.content().clone();
    last.flags.is_end = true;
    parts[14].header = key.sign_record(last);
    let identity = SessionKey::from_identity(&derive_key("channel", 0));
    (
        parts,
        sign_record(&identity, &[SaveState::Saved; 3], BroadcastState::Ended),
    )
}

fn sign_record(
    key: &SessionKey,
    states: &[SaveState],
    state: BroadcastState,
) -> VerifiedBroadcastRecord {
    let network = NetworkId([1; 32]);
    let mut record = create_broadcast_record(key, network, START, states.len() as u64, state);
    record.progress = Progress::default();
    (0..)
        .zip(states)
        .for_each(|(offset, &state)| record.progress.raise_state(offset, state));
    VerifiedBroadcastRecord::verify(key.sign_record(record), network).unwrap()
}

fn read_contents(bytes: &[u8]) -> Result<RecordingContents, RecordingError> {
    let mut reader = RecordingReader::new(bytes, get_channel())?;
    while reader.read_part()?.is_some() {}
    Ok(reader.into_contents())
}

/// Returns the entries of a recording with their length prefixes, without the end entry.
fn split_entries(bytes: &[u8]) -> Vec<&[u8]> {
    let (mut rest, mut entries) = (&bytes[9..], Vec::new());
    while let Some(prefix) = rest.first_chunk() {
        let entry;
        (entry, rest) = rest.split_at(4 + u32::from_le_bytes(*prefix) as usize);
        entries.push(entry);
    }
    entries.pop();
    entries
}

/// Returns a file of `version` with `parts`, then `entries`, and the digest that `docs/storage-formats.md` specifies.
fn forge_recording(version: u8, parts: &[Part], entries: &[&[u8]]) -> Vec<u8> {
    let hashes = (parts.iter().map(|part| part.header.hash()))
        .chain(entries.iter().map(|entry| Hash::compute(entry)));
    let initial = if version == 3 {
        Hash::compute(&[3])
    } else {
        Hash::default()
    };
    let digest = hashes.fold(initial, |digest, hash| {
        Hash::compute([digest.0, hash.0].as_flattened())
    });
    let written = write_recording(parts);
    let part_entries = split_entries(&written)[..parts.len()].concat();
    [
        &b"GUSTRECD"[..],
        &[version],
        &part_entries,
        &entries.concat(),
        &[33, 0, 0, 0, 2],
        &digest.0,
    ]
    .concat()
}

fn write_show(parts: &[Part], record: &VerifiedBroadcastRecord) -> Option<Vec<u8>> {
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    (parts.iter()).for_each(|part| writer.write_part(part).unwrap());
    let is_whole = writer
        .write_show_end(record.show, std::slice::from_ref(record))
        .unwrap();
    is_whole.then(|| writer.finish(Vec::new()).unwrap())
}

#[test]
fn closed_record_exposes_a_shortened_show() {
    let (parts, record) = sign_show();
    let bytes = write_show(&parts, &record).unwrap();
    assert_eq!(
        read_contents(&bytes).unwrap().find_whole_show(),
        Some(record.show)
    );
    let show_end = &split_entries(&bytes)[parts.len()..];
    assert_eq!(forge_recording(3, &parts, show_end), bytes);
    for shortened in [&parts[..10], &parts[..14], &parts[5..]] {
        assert!(write_show(shortened, &record).is_none());
        let result = read_contents(&forge_recording(3, shortened, show_end));
        assert!(
            matches!(result, Err(RecordingError::Shortened(..))),
            "{result:?}"
        );
        let excerpt = read_contents(&forge_recording(3, shortened, &[])).unwrap();
        assert_eq!(excerpt.find_whole_show(), None);
    }
    assert!(read_contents(&forge_recording(2, &parts, show_end)).is_err());
}

#[test]
fn close_of_an_older_or_revoked_key_signs_no_end() {
    let (parts, _) = sign_show();
    let [older, own] = [0, 1].map(|serial| {
        let key = create_session_key(&derive_key("channel", 0), serial, START..=START + 2);
        sign_record(&key, &[SaveState::Saved; 2], BroadcastState::Aborted)
    });
    assert!(write_show(&parts[..10], &older).is_none());
    let mut contents = read_contents(&write_show(&parts[..10], &own).unwrap()).unwrap();
    assert!(contents.find_whole_show().is_some());
    contents.floor = 2;
    assert!(contents.find_whole_show().is_none());
}

#[test]
fn only_a_segment_that_is_not_stated_as_saved_can_be_omitted() {
    let ((parts, _), identity) = (
        sign_show(),
        SessionKey::from_identity(&derive_key("channel", 0)),
    );
    // Whether the recording has a pending omission and a signed end, if it is valid.
    for (state, expected) in [
        (SaveState::Abandoned, Some((false, true))),
        (SaveState::Pending, Some((true, false))),
        (SaveState::Saved, None),
    ] {
        let records = [sign_record(
            &identity,
            &[SaveState::Saved, state, SaveState::Saved],
            BroadcastState::Ended,
        )];
        let mut writer = RecordingWriter::new(Vec::new()).unwrap();
        (parts[..5].iter()).for_each(|part| writer.write_part(part).unwrap());
        writer.write_omission(&records).unwrap();
        (parts[10..].iter()).for_each(|part| writer.write_part(part).unwrap());
        writer.write_show_end(records[0].show, &records).unwrap();
        let contents = read_contents(&writer.finish(Vec::new()).unwrap()).ok();
        assert_eq!(
            contents.map(|contents| (
                contents.has_pending_omission,
                contents.find_whole_show().is_some()
            )),
            expected
        );
    }
}

#[test]
fn earlier_versions_and_their_unfinished_files_still_open() {
    let (parts, _) = sign_show();
    let unfinished = forge_recording(4, &parts, &[]);
    for bytes in [
        forge_recording(1, &parts, &[]),
        forge_recording(2, &parts, &[]),
        unfinished[..unfinished.len() - 37].to_vec(),
        unfinished,
    ] {
        assert_eq!(read_recording(&bytes, get_channel()).unwrap().0, parts);
        let mut vouched = Vec::new();
        let key = SessionKey::from_identity(&derive_key("channel", 0));
        let sign_vouch =
            |_: &RecordingContents| Statement::sign_vouches(&key, &[parts[4].header.link()]);
        append_statements(
            std::io::Cursor::new(&bytes),
            &mut vouched,
            get_channel(),
            sign_vouch,
        )
        .unwrap();
        assert_eq!(read_contents(&vouched).unwrap().statements.len(), 1);
    }
}

/// Returns the recording that `sequences` of `bytes` give, unless it has none of them.
fn cut_sequences(bytes: &[u8], sequences: std::ops::RangeInclusive<u64>) -> Option<Vec<u8>> {
    let (input, mut output) = (std::io::Cursor::new(bytes), Vec::new());
    let result = cut_recording(input, &mut output, get_channel(), |_| sequences);
    result.unwrap().map(|_| output)
}

#[test]
fn a_cut_keeps_the_revocations_and_vouches_that_lie_outside_it() {
    let identity = derive_key("channel", 0);
    let later_key =
        gust_log::delegate_key(&identity, derive_key("later", 0), START..=START + 9, 2, 2);
    let revoked = sign_stream(1, START..=START + 2, 0);
    let parts = [
        &revoked[..],
        &create_stream(&later_key, START + 9..=START + 9, 0),
    ]
    .concat();
    let vouch = later_key.sign_record(gust_log::Vouch {
        channel: get_channel(),
        delegation_hash: later_key.delegation.hash(),
        delegated_sequence: START,
        first_sequence: START,
        last_hashes: vec![parts[4].header.hash(), parts[9].header.hash()],
    });
    let mut bytes = Vec::new();
    let input = std::io::Cursor::new(write_recording(&parts));
    append_statements(input, &mut bytes, get_channel(), |_| {
        vec![Statement::Vouch(vouch)]
    })
    .unwrap();

    let vouched = cut_sequences(&bytes, START + 1..=START + 1).unwrap();
    assert_eq!(
        read_recording(&vouched, get_channel()).unwrap(),
        (parts[5..10].to_vec(), 2)
    );
    assert_eq!(read_contents(&vouched).unwrap().check_trust(), Ok(()));
    let unvouched = cut_sequences(&bytes, START + 2..=START + 5).unwrap();
    assert!(read_contents(&unvouched).unwrap().check_trust().is_err());
    assert_eq!(cut_sequences(&bytes, START + 3..=START + 8), None);
}

#[test]
fn a_cut_keeps_its_declared_gaps_and_never_claims_the_whole_show() {
    let (parts, record) = sign_show();
    let whole = write_show(&parts, &record).unwrap();
    let cut = read_contents(&cut_sequences(&whole, START..=START + 1).unwrap()).unwrap();
    assert_eq!(
        (cut.sequences(), cut.find_whole_show()),
        (Some(START..=START + 1), None)
    );

    let identity = SessionKey::from_identity(&derive_key("channel", 0));
    let states = [SaveState::Saved, SaveState::Abandoned, SaveState::Saved];
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    (parts[..5].iter()).for_each(|part| writer.write_part(part).unwrap());
    (writer.write_omission(&[sign_record(&identity, &states, BroadcastState::Ended)])).unwrap();
    (parts[10..].iter()).for_each(|part| writer.write_part(part).unwrap());
    let bytes = writer.finish(Vec::new()).unwrap();
    for (sequences, segment_count, omission_count) in [
        (START..=START + 2, 2, 1),
        (START..=START + 1, 1, 0),
        (START + 1..=u64::MAX, 1, 0),
    ] {
        let cut = read_contents(&cut_sequences(&bytes, sequences).unwrap()).unwrap();
        assert_eq!(
            (cut.segments.len(), cut.omissions.len()),
            (segment_count, omission_count)
        );
    }
}

/// Returns the parts that a player gets from the first part after `offset`, in reads of 100 bytes.
fn stream_from(bytes: &[u8], offset: usize) -> Result<Vec<Part>, String> {
    use gust_viewer::fetch::{RecordingStream, find_part, read_tail};
    let mut known = RecordingContents::new(get_channel());
    let is_finished = gust_viewer::fetch::is_finished(bytes, get_channel()).unwrap();
    read_tail(
        &bytes[bytes.len().saturating_sub(2000)..],
        is_finished,
        &mut known,
    )
    .map_err(|error| error.to_string())?
    .unwrap();
    let offset = offset + find_part(&bytes[offset..], get_channel()).unwrap().0;
    let (mut stream, mut parts) = (RecordingStream::new(&known, 0).unwrap(), Vec::new());
    for chunk in bytes[offset..].chunks(100).chain([&[][..]]) {
        stream
            .push_bytes(chunk)
            .map_err(|error| error.to_string())?;
        while let Some(part) =
            (stream.poll_part(chunk.is_empty())).map_err(|error| error.to_string())?
        {
            parts.push(part.to_part());
        }
    }
    if is_finished {
        stream.check_end().map_err(|error| error.to_string())?;
    }
    Ok(parts)
}

#[test]
fn a_finished_recording_that_is_cut_or_has_a_damaged_length_is_refused_by_ranges() {
    let (parts, record) = sign_show();
    let bytes = write_show(&parts, &record).unwrap();
    for length in [bytes.len() * 3 / 5, bytes.len() - 1] {
        assert!(
            stream_from(&bytes[..length], 0)
                .unwrap_err()
                .contains("cut or damaged")
        );
        let mut unfinished = bytes[..length].to_vec();
        unfinished[8] = 8;
        assert!(parts.starts_with(&stream_from(&unfinished, 0).unwrap()));
    }
    let mut damaged = bytes.clone();
    let offset = 100
        + gust_viewer::fetch::find_part(&bytes[100..], get_channel())
            .unwrap()
            .0;
    damaged[offset + 1] = 0xff;
    assert!(stream_from(&damaged, 0).unwrap_err().contains("truncated"));
}

#[test]
fn a_stream_starts_at_the_next_segment_from_any_offset_and_rejects_altered_or_missing_parts() {
    let (parts, record) = sign_show();
    let bytes = write_show(&parts, &record).unwrap();
    let mut lengths = Vec::from_iter((0..bytes.len() / 2).step_by(97).map(|offset| {
        let streamed = stream_from(&bytes, offset).unwrap();
        assert!(parts.ends_with(&streamed));
        streamed.len()
    }));
    lengths.dedup();
    assert_eq!(lengths, [15, 10, 5]);
    let mut altered = bytes.clone();
    let payload = &parts[7].payload[..];
    altered[bytes
        .windows(payload.len())
        .position(|it| it == payload)
        .unwrap()] ^= 1;
    assert!(stream_from(&altered, 0).unwrap_err().contains("is invalid"));
    let shortened = write_recording(&[&parts[..5], &parts[10..]].concat());
    assert!(
        stream_from(&shortened, 0)
            .unwrap_err()
            .contains("are missing")
    );
}

#[test]
fn a_stream_applies_the_revocation_and_the_vouches_at_the_end_of_its_file() {
    let parts = sign_stream(1, START..=START + 2, 0);
    let identity = SessionKey::from_identity(&derive_key("channel", 0));
    for vouched_count in [2, 3] {
        let vouch = identity.sign_record(gust_log::Vouch {
            channel: get_channel(),
            delegation_hash: identity.delegation.hash(),
            delegated_sequence: 0,
            first_sequence: START,
            last_hashes: (parts
                .chunks(5)
                .take(vouched_count)
                .map(|it| it[4].header.hash()))
            .collect(),
        });
        let mut writer = RecordingWriter::new(Vec::new()).unwrap();
        (parts.iter()).for_each(|part| writer.write_part(part).unwrap());
        writer.write_statements(&[Statement::Vouch(vouch)]).unwrap();
        let result = stream_from(&writer.finish(vec![sign_revocation(2)]).unwrap(), 0);
        match vouched_count {
            2 => assert!(result.unwrap_err().contains("has not vouched")),
            _ => assert_eq!(result.unwrap(), parts),
        }
    }
}

#[test]
fn own_broadcast_resumes_in_a_recording_only_after_an_explicitly_vouched_rival() {
    let identity = derive_key("channel", 0);
    let exported_key = create_session_key(&identity, 2, START..=START + 9);
    let own_key = gust_log::restrict_key(
        exported_key.clone(),
        &identity,
        &gust_log::IdentityFreshness,
    );
    let rival = sign_stream(1, START + 1..=START + 1, 1);
    let explicit_key = SessionKey::derive_explicit_voucher(&identity);
    for (key, voucher, expected) in [
        (&own_key, &explicit_key, true),
        (&exported_key, &explicit_key, false),
        (&own_key, &SessionKey::from_identity(&identity), false),
    ] {
        let own = create_stream(key, START..=START + 2, 0);
        let mut writer = RecordingWriter::new(Vec::new()).unwrap();
        let vouches = Statement::sign_vouches(voucher, &[rival[4].header.link()]);
        writer.write_statements(&vouches).unwrap();
        for part in [&own[..5], &rival, &own[10..]].concat() {
            writer.write_part(&part).unwrap();
        }
        let bytes = writer.finish(Vec::new()).unwrap();
        assert_eq!(read_recording(&bytes, get_channel()).is_ok(), expected);
    }
}

#[test]
fn a_conflict_proof_discredits_only_its_own_keys() {
    let [first, second] = [(2, 0), (4, 1)]
        .map(|(serial, variant)| sign_stream(serial, START + 9..=START + 9, variant).remove(0));
    let proof = gust_log::ConflictProof {
        first: first.header,
        second: second.header,
    };
    for (serial, is_trusted) in [(1, true), (2, false), (3, true), (4, false), (5, true)] {
        let bytes = write_recording(&sign_stream(serial, START..=START + 2, 0));
        let mut contents = read_contents(&bytes).unwrap();
        let record = gust_log::ControlRecord::Conflict(proof.clone());
        assert_eq!(contents.control.apply_record(&record), Ok(true));
        assert_eq!(
            contents.check_trust().is_ok(),
            is_trusted,
            "serial {serial}"
        );
    }
}
