use std::process::Command;
use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_publisher::{JournalEntry, SignedSegment};

use super::*;

fn create_parts() -> Vec<Part> {
    create_stream(
        &create_session_key(&derive_key("identity", 0), 1, 5..=5),
        5..=5,
        0,
    )
}

fn open_directory(root: &Path, network_index: u8) -> (StateDirectory, StoredState) {
    let network = Network {
        id: Some(NetworkId([network_index; 32])),
        ..Network::default()
    };
    StateDirectory::open(
        root,
        derive_key("identity", 0).public_key().into(),
        &network,
    )
    .unwrap()
}

fn create_journal_request() -> DiskRequest {
    DiskRequest::AppendJournal(JournalEntry::Signed(SignedSegment {
        last: create_parts().last().unwrap().header.link(),
        has_last_part: true,
        key_serial: 1,
        has_identity: true,
    }))
}

#[test]
fn parts_are_written_while_a_sync_hangs() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    // Opening a named pipe to sync it blocks until it has a writer.
    let pipe_path = directory.get_segment_path(4);
    assert!(
        Command::new("mkfifo")
            .arg(&pipe_path)
            .status()
            .unwrap()
            .success()
    );
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        directory.execute_request(DiskRequest::SyncSegment(4));
        for part in create_parts() {
            directory.execute_request(DiskRequest::AppendPart(part));
        }
        sender.send(directory.read_segment(5).unwrap()).unwrap();
    });
    assert!(receiver.recv_timeout(Duration::from_secs(30)) == Ok(create_parts()));
    File::create(pipe_path).unwrap();
}

#[test]
fn an_unreadable_file_is_not_taken_for_a_damaged_one_and_does_not_prevent_a_start() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    let path = directory.get_segment_path(5);
    fs::create_dir(&path).unwrap();
    for (sequence, expected) in [(5, true), (6, false)] {
        let response = directory.execute_request(DiskRequest::ReadSegment(sequence));
        assert_eq!(response.unwrap().has_failed, expected);
    }
    // A new channel directory has its own lock, which no forked test process shares.
    let copy = get_spool_directory(
        &root.path().join("copy"),
        directory.channel,
        NetworkId([0; 32]),
    )
    .join("5.segment");
    fs::create_dir_all(&copy).unwrap();
    assert_eq!(
        open_directory(&root.path().join("copy"), 0)
            .1
            .failed_sequences,
        [5]
    );
    assert!(copy.exists());
}

#[test]
fn a_journal_is_read_only_for_its_network_also_if_version_0_5_0_wrote_it() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    let channel = directory.channel;
    directory.execute_request(create_journal_request());
    directory.close();
    let count_unvouched = |index| {
        read_journal(root.path(), channel, NetworkId([index; 32]))
            .unwrap()
            .get_unvouched()
            .len()
    };
    assert_eq!([0, 1].map(count_unvouched), [1, 0]);
    let path = get_channel_directory(root.path(), channel);
    let name = format!("journal-{:.16}", NetworkId([0; 32]));
    fs::rename(path.join(name), path.join("journal")).unwrap();
    assert_eq!([0, 1].map(count_unvouched), [1, 0]);
}

#[test]
fn a_flipped_bit_in_the_journal_costs_at_most_one_entry() {
    let root = tempfile::tempdir().unwrap();
    let (channel, network) = (create_parts()[0].header.channel, NetworkId([0; 32]));
    let (mut writer, mut paths) = (
        JournalWriter::new(root.path(), channel, network),
        Vec::new(),
    );
    for sequence in 0..4 {
        let DiskRequest::AppendJournal(JournalEntry::Signed(mut segment)) =
            create_journal_request()
        else {
            unreachable!()
        };
        segment.last.position.sequence = sequence;
        paths = writer.append_entry(&JournalEntry::Signed(segment)).unwrap();
    }
    let intact = fs::read(&paths[0]).unwrap();
    // Byte 8 is the version.
    for offset in (0..intact.len()).filter(|&offset| offset != 8) {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1;
        fs::write(&paths[0], bytes).unwrap();
        let journal = read_journal(root.path(), channel, network).unwrap();
        assert!(journal.segments().len() >= 3, "offset {offset}");
    }
}

#[test]
fn a_high_water_mark_that_contradicts_the_rest_of_the_state_is_discarded() {
    let root = tempfile::tempdir().unwrap();
    let (directory, _) = open_directory(root.path(), 0);
    for (high_water_sequence, expected) in [(12, 12), (2012, 0)] {
        let state = PublisherState {
            high_water_sequence,
            completed_sequence: 10,
            ..PublisherState::default()
        };
        state.write_file(&directory.state_path).unwrap();
        assert_eq!(
            directory.read_state().unwrap().0.high_water_sequence,
            expected
        );
    }
}

#[test]
fn a_journal_entry_that_cannot_be_written_is_repeated_by_the_next_one_or_at_the_close() {
    for is_closed in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let (mut directory, _) = open_directory(root.path(), 0);
        let (channel, network) = (directory.channel, NetworkId([0; 32]));
        let path = (directory.state_path).with_file_name(format!("journal-{network:.16}"));
        fs::write(&path, "a file in place of the directory").unwrap();
        directory.execute_request(create_journal_request());
        fs::remove_file(path).unwrap();
        if is_closed {
            directory.close();
        } else {
            directory.execute_request(DiskRequest::AppendJournal(JournalEntry::VouchedThrough(0)));
        }
        let journal = read_journal(root.path(), channel, network).unwrap();
        assert_eq!(journal.segments().len(), 1);
    }
}

#[test]
fn only_a_missing_or_damaged_state_file_counts_as_a_first_run() {
    let root = tempfile::tempdir().unwrap();
    let (directory, _) = open_directory(root.path(), 0);
    let path = &directory.state_path;
    PublisherState::default().write_file(path).unwrap();
    let newer = (fs::read_to_string(path).unwrap()).replace("version = 1", "version = 2");
    for (bytes, is_ok) in [
        (newer.as_bytes(), false),
        (b"", true),
        (b"\0\0", true),
        (b"\xff", true),
    ] {
        fs::write(path, bytes).unwrap();
        assert_eq!(directory.read_state().is_ok(), is_ok, "{bytes:?}");
    }
    fs::remove_file(path).unwrap();
    assert!(directory.read_state().is_ok());
    fs::create_dir(path).unwrap();
    assert!(directory.read_state().is_err());
}

#[test]
fn parts_that_are_appended_to_a_torn_file_are_readable() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    let parts = create_parts();
    for part in &parts[..2] {
        directory.execute_request(DiskRequest::AppendPart(part.clone()));
    }
    let file = File::options()
        .write(true)
        .open(directory.get_segment_path(5))
        .unwrap();
    file.set_len(file.metadata().unwrap().len() - 10).unwrap();
    assert_eq!(directory.scan_spool().unwrap().segments.len(), 1);
    for part in &parts[1..] {
        directory.execute_request(DiskRequest::AppendPart(part.clone()));
    }
    assert!(directory.read_segment(5).unwrap() == parts);
}

#[test]
fn a_spool_file_stays_until_its_journal_entry_is_written() {
    for is_repaired in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let (mut directory, _) = open_directory(root.path(), 0);
        let name = format!("journal-{:.16}", NetworkId([0; 32]));
        let journal_path = directory.state_path.with_file_name(name);
        fs::write(&journal_path, "a file in place of the directory").unwrap();
        for part in create_parts() {
            directory.execute_request(DiskRequest::AppendPart(part));
        }
        directory.execute_request(create_journal_request());
        directory.execute_request(DiskRequest::RemoveSegment(5));
        if is_repaired {
            fs::remove_file(journal_path).unwrap();
        }
        let segment_path = directory.get_segment_path(5);
        directory.close();
        assert_eq!(segment_path.exists(), !is_repaired);
    }
}

#[test]
fn a_spool_file_stays_while_the_journal_cannot_be_synced() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("5.segment");
    fs::write(&path, "").unwrap();
    let thread = SyncThread::spawn(root.path().join("state.toml"));
    thread.submit_request(SyncRequest::SyncJournal(vec![path.join("not-a-directory")]));
    thread.submit_request(SyncRequest::RemoveFile(path.clone()));
    thread.finish_requests();
    assert!(path.exists());
}

#[test]
fn a_file_without_a_valid_part_outlasts_a_start_and_takes_a_download() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    fs::write(directory.get_segment_path(5), b"GUSTSPOL\x01\0").unwrap();
    for _ in 0..2 {
        assert_eq!(directory.scan_spool().unwrap().unreadable_sequences, [5]);
    }
    for part in create_parts() {
        directory.execute_request(DiskRequest::AppendPart(part));
    }
    assert!(directory.read_segment(5).unwrap() == create_parts());
}

#[test]
fn a_spread_file_outlasts_its_segment_and_a_restart_until_it_is_removed() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    for part in create_parts() {
        directory.execute_request(DiskRequest::AppendPart(part));
    }
    let file = SpreadFile {
        sequence: 5,
        saved_at_seconds: 7,
        byte_count: 9,
    };
    directory.execute_request(DiskRequest::KeepSpread(file));
    directory.execute_request(DiskRequest::RemoveSegment(5));
    directory.close();
    let (mut directory, stored) = open_directory(root.path(), 0);
    assert_eq!((stored.segments, stored.spread_files), (vec![], vec![file]));
    let response = directory.execute_request(DiskRequest::ReadSpread(file));
    assert_eq!(response.unwrap().parts, create_parts());
    directory.execute_request(DiskRequest::RemoveSpread(file));
    let response = directory.execute_request(DiskRequest::ReadSpread(file));
    assert!(response.is_some_and(|response| response.parts.is_empty() && !response.has_failed));
}

#[test]
fn a_copy_or_a_snapshot_of_the_state_file_is_recognized() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    let (path, relay) = (directory.state_path.clone(), gust_log::RelayId([1; 32]));
    let key = create_session_key(&derive_key("identity", 0), 1, 5..=5);
    let broadcast = create_parts()[0].header.broadcast;
    let record = gust_log::BroadcastRecord {
        channel: directory.channel,
        delegation_hash: key.delegation.hash(),
        delegated_sequence: 5,
        network: NetworkId([0; 32]),
        broadcast,
        show: broadcast,
        previous: None,
        signed_at_ms: 5000,
        state: gust_log::BroadcastState::Open,
        progress: Default::default(),
        holders: Vec::new(),
        former_holders: Vec::new(),
        title: String::new(),
        listing: None,
    };
    let request = DiskRequest::WriteState(PublisherState {
        relays: vec![gust_wire::Contact {
            id: Some(relay),
            address: "relay.example:4100".into(),
        }],
        unsettled_broadcasts: vec![record],
        ..PublisherState::default()
    });
    directory.execute_request(request.clone());
    directory.close();
    let (mut directory, stored) = open_directory(root.path(), 0);
    assert_eq!(stored.state.possible_holders, []);

    // Like a snapshot, a hard link preserves the inode and its times.
    let (snapshot_path, copy_path) = (path.with_extension("snapshot"), path.with_extension("copy"));
    fs::hard_link(&path, &snapshot_path).unwrap();
    fs::copy(&path, &copy_path).unwrap();
    directory.execute_request(request);
    directory.close();
    let (mut directory, stored) = open_directory(root.path(), 0);
    assert_eq!(stored.state.possible_holders, []);
    let newest_path = path.with_extension("newest");
    fs::rename(&path, &newest_path).unwrap();
    for restored_path in [snapshot_path, copy_path] {
        fs::rename(restored_path, &path).unwrap();
        assert_eq!(directory.read_state().unwrap().0.possible_holders, [relay]);
    }

    // A state without unsettled broadcasts removes the marker.
    fs::hard_link(&newest_path, path.with_extension("link")).unwrap();
    fs::rename(path.with_extension("link"), &path).unwrap();
    directory.execute_request(DiskRequest::WriteState(PublisherState::default()));
    directory.close();
    assert!(!is_newest_state(&newest_path).unwrap() && !is_newest_state(&path).unwrap());
}

#[test]
fn each_network_keeps_its_relays_and_the_sequence_after_which_it_has_spread_files() {
    let root = tempfile::tempdir().unwrap();
    let create_state = |byte: u8| PublisherState {
        high_water_sequence: byte.into(),
        broadcast: Some(create_parts()[0].header.broadcast),
        relays: vec![Contact {
            id: Some(gust_log::RelayId([byte; 32])),
            address: "relay.example:4100".into(),
        }],
        ..PublisherState::default()
    };
    // A release without spread files wrote only the state.
    let (directory, _) = open_directory(root.path(), 0);
    create_state(10).write_file(&directory.state_path).unwrap();
    directory.close();
    for (network_index, known, last_unkept_sequence, written) in [
        (0, Some(10), 10, 20),
        (1, None, 20, 30),
        (0, Some(20), 10, 40),
        (1, Some(30), 20, 50),
    ] {
        let (mut directory, stored) = open_directory(root.path(), network_index);
        let expected = known.map_or(Vec::new(), |byte| create_state(byte).relays);
        assert_eq!(
            (stored.state.relays, stored.last_unkept_sequence),
            (expected, last_unkept_sequence)
        );
        directory.execute_request(DiskRequest::WriteState(create_state(written)));
        directory.close();
    }
}

#[test]
fn a_queued_removal_spares_a_segment_that_has_returned_to_the_spool() {
    let root = tempfile::tempdir().unwrap();
    let (mut directory, _) = open_directory(root.path(), 0);
    // Opening a named pipe to sync it blocks until it has a writer.
    let pipe_path = directory.get_segment_path(4);
    let status = Command::new("mkfifo").arg(&pipe_path).status();
    assert!(status.unwrap().success());
    directory.execute_request(DiskRequest::SyncSegment(4));
    for is_removed in [true, false] {
        for part in create_parts() {
            directory.execute_request(DiskRequest::AppendPart(part));
        }
        if is_removed {
            directory.execute_request(DiskRequest::RemoveSegment(5));
        }
    }
    File::options().write(true).open(&pipe_path).unwrap();
    fs::remove_file(pipe_path).unwrap();
    directory.close();
    let (directory, _) = open_directory(root.path(), 0);
    assert_eq!(directory.read_segment(5).unwrap(), create_parts());
}
