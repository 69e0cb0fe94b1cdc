//! Which branch `gust fetch` saves where a channel forked.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{
    ControlRecord, Part, PublicKey, Revocation, SecretKey, SessionKey, Signed, Statement,
};
use gust_net::Driver;
use gust_net::client::submit_record;
use gust_net::files::TomlFile;
use gust_viewer::fetch::{RecordingReader, RecordingWriter};
use gust_wire::{
    ArchiveMessage, Command, IngestMessage, Input, Instant, Message, Network, Node, Now, Outbox,
};

use crate::harness::{
    Cluster, TIMEOUT, assert_failure, assert_success, run_fetch, run_verify, wait_until,
};
use crate::storage::read_metric;

struct Uploader {
    key: SessionKey,
    outbox: Outbox,
    messages: Vec<ArchiveMessage>,
    reply_count: usize,
}

impl Node for Uploader {
    fn handle_input(&mut self, _: Now, input: Input) {
        if let Input::Connected { connection, peer } = input {
            let proof = self.key.sign_publisher_proof(peer.unwrap());
            self.outbox
                .send_control(connection, IngestMessage::Authenticate(proof));
            for message in &self.messages {
                self.outbox.send_control(connection, message.clone());
            }
        } else if let Input::Message {
            message:
                Message::Archive(ArchiveMessage::Receipt(_) | ArchiveMessage::StatementStored { .. }),
            ..
        } = input
        {
            self.reply_count += 1;
        }
    }

    fn handle_timeout(&mut self, _: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}

/// Stores `parts` on the first `relay_count` relays, sealed where they end.
pub fn store_parts(cluster: &Cluster, relay_count: usize, parts: &[Part]) {
    store_parts_with_key(cluster, relay_count, create_upload_key(), parts);
}

/// Returns a key of the fixtures' channel that no test revokes.
fn create_upload_key() -> SessionKey {
    create_key(1000, 0)
}

/// Like [`store_parts`], on connections that prove `key`.
pub fn store_parts_with_key(
    cluster: &Cluster,
    relay_count: usize,
    key: SessionKey,
    parts: &[Part],
) {
    let last = &parts[parts.len() - 1].header;
    let seal = ArchiveMessage::Statement(Statement::sign_seal(
        &create_key(1, last.position.sequence),
        last.link(),
    ));
    let uploads = parts.iter().map(|part| ArchiveMessage::Store {
        part: part.clone(),
        is_final: part.header == *last,
    });
    let seal = (!last.flags.is_last).then_some(seal);
    let reply_count = usize::from(seal.is_some()) + parts.len().div_ceil(5);
    let messages = seal.into_iter().chain(uploads);
    send_with_key(cluster, relay_count, key, messages, reply_count);
}

/// Sends `messages` to the first `relay_count` relays, and awaits `reply_count` acknowledgements from each.
fn send_messages(
    cluster: &Cluster,
    relay_count: usize,
    messages: impl Iterator<Item = ArchiveMessage>,
    reply_count: usize,
) {
    send_with_key(
        cluster,
        relay_count,
        create_upload_key(),
        messages,
        reply_count,
    );
}

#[tokio::main]
async fn send_with_key(
    cluster: &Cluster,
    relay_count: usize,
    key: SessionKey,
    messages: impl Iterator<Item = ArchiveMessage>,
    reply_count: usize,
) {
    let mut uploader = Uploader {
        key,
        messages: messages.collect(),
        outbox: Outbox::default(),
        reply_count: 0,
    };
    for relay in &cluster.relays[..relay_count] {
        uploader.outbox.connect(relay.address.parse().unwrap());
    }
    let mut driver = Driver::new(uploader, Default::default());
    while driver.node().reply_count < relay_count * reply_count {
        tokio::time::timeout(TIMEOUT, driver.step()).await.unwrap();
    }
}

/// Two branches of three sequences that one key signed.
struct Fork {
    cluster: Cluster,
    sequence: u64,
    parts: Vec<Part>,
    rival: Vec<Part>,
}

impl Fork {
    fn start(holder_count: usize, rival_holder_count: usize) -> Self {
        let cluster = Cluster::start(5, 5);
        let sequence = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap()
            .as_secs()
            - 100;
        let [parts, rival] = [0, 1].map(|variant| {
            create_stream(&create_key(1, sequence), sequence..=sequence + 2, variant)
        });
        store_parts(&cluster, holder_count, &parts);
        store_parts(&cluster, rival_holder_count, &rival);
        Self {
            cluster,
            sequence,
            parts,
            rival,
        }
    }

    fn run_fetch(&self, arguments: &[&str]) -> std::process::Output {
        let channel = self.parts[0].header.channel.to_string();
        run_fetch(
            &self.cluster,
            &channel,
            &(self.sequence..=self.sequence + 1),
            arguments,
        )
    }

    #[track_caller]
    fn fetch_parts(&self, arguments: &[&str]) -> Vec<Part> {
        assert_success(self.run_fetch(arguments));
        let bytes = fs::read(self.cluster.path("recording")).unwrap();
        let mut reader = RecordingReader::new(&bytes[..], self.parts[0].header.channel).unwrap();
        std::iter::from_fn(|| Some(reader.read_part().unwrap()?.to_part())).collect()
    }
}

fn create_key(serial: u64, first_sequence: u64) -> SessionKey {
    create_session_key(
        &derive_key("channel", 0),
        serial,
        first_sequence..=first_sequence + 2,
    )
}

#[test]
fn neither_branch_is_fetched_until_a_later_key_vouches_for_one() {
    let fork = Fork::start(1, 5);
    assert_failure(fork.run_fetch(&[]), 3, "nothing shows which branch");
    assert!(!fork.cluster.path("recording").exists());
    let links = fork.parts.chunks(5).map(|parts| parts[4].header.link());
    let vouches = Statement::sign_vouches(
        &create_key(2, fork.sequence + 200),
        &links.collect::<Vec<_>>(),
    );
    send_messages(
        &fork.cluster,
        1,
        vouches.into_iter().map(ArchiveMessage::Statement),
        1,
    );
    assert_eq!(fork.fetch_parts(&[]), fork.parts[..10]);
}

#[derive(serde::Serialize, serde::Deserialize)]
struct IdentityFile {
    public_key: PublicKey,
    secret_key: SecretKey,
}

impl TomlFile for IdentityFile {
    const FORMAT: &'static str = "gust-identity-key";
    const IS_SECRET: bool = true;
}

/// Returns whether `gust key vouch` decides a fork in which two encoders with the identity key have each
/// vouched automatically for `segment_count` segments.
fn decide_identity_fork(segment_count: u64) -> bool {
    let (cluster, secret_key) = (Cluster::start(3, 3), derive_key("channel", 0));
    let sequence = (UNIX_EPOCH.elapsed().unwrap().as_secs() - 100) / 64 * 64;
    let sequences = sequence..=sequence + segment_count - 1;
    let [parts, rival] = [1, 2].map(|serial| {
        let key = create_session_key(&secret_key, serial, sequences.clone());
        let parts = create_stream(&key, sequences.clone(), serial as u32);
        store_parts(&cluster, 3, &parts[..15]);
        for parts in parts.chunks(5 * 16) {
            let vouches = parts.chunks(5).flat_map(|parts| {
                Statement::sign_vouches(
                    &SessionKey::from_identity(&secret_key),
                    &[parts[4].header.link()],
                )
            });
            send_messages(
                &cluster,
                3,
                vouches.map(ArchiveMessage::Statement),
                parts.len() / 5,
            );
        }
        parts
    });
    let fork = Fork {
        cluster,
        sequence,
        parts,
        rival,
    };
    assert_failure(fork.run_fetch(&[]), 3, "nothing shows which branch");

    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    (fork.parts.iter()).for_each(|part| writer.write_part(part).unwrap());
    fs::write(fork.cluster.path("own"), writer.finish(Vec::new()).unwrap()).unwrap();
    let identity = IdentityFile {
        public_key: secret_key.public_key(),
        secret_key,
    };
    identity
        .write_file(&fork.cluster.path("channel.key"))
        .unwrap();
    let command = "key vouch --identity channel.key --network network.toml --recording own";
    fork.cluster
        .run(&Vec::from_iter(command.split(' ')))
        .status
        .success()
        && fork.fetch_parts(&[]) == fork.parts[..10]
}

#[test]
fn vouch_decides_a_fork_of_two_encoders_with_the_identity_key() {
    // Their automatic vouches then fill a relay's quota for one inventory block.
    assert!(decide_identity_fork(64));
}

#[test]
fn rewinds_play_only_the_branch_that_a_vouch_decides_for() {
    // With floor 2 only the revoked branch has a vouch. With floor 3 both are revoked, and both have one.
    for floor in [2, 3] {
        let mut cluster = Cluster::start(5, 5);
        let sequence = UNIX_EPOCH.elapsed().unwrap().as_secs() - 100;
        let branches = [1, 2].map(|serial| {
            let key = create_key(serial, sequence);
            let mut parts = create_stream(&key, sequence..=sequence + 2, serial as u32);
            let mut last = parts[14].header.content().clone();
            last.flags.is_end = true;
            parts[14].header = key.sign_record(last);
            parts
        });
        (branches.iter()).for_each(|parts| store_parts(&cluster, 5, parts));
        let (channel, identity) = (branches[0][0].header.channel, derive_key("channel", 0));
        let revocation = Signed::sign(Revocation { channel, floor }, &identity);
        submit_revocation(&cluster, ControlRecord::Revocation(revocation));
        for parts in &branches[..floor as usize - 1] {
            let links = Vec::from_iter(parts.chunks(5).map(|parts| parts[4].header.link()));
            let vouches = Statement::sign_vouches(&SessionKey::from_identity(&identity), &links);
            send_messages(
                &cluster,
                5,
                vouches.into_iter().map(ArchiveMessage::Statement),
                1,
            );
        }
        cluster.channel = channel.to_string();
        let mut viewers = Vec::from_iter((0..10).map(|index| {
            let first_sequence = (sequence + index % 3).to_string();
            cluster.spawn_viewer(&format!("viewer-{index}"), &["--from", &first_sequence])
        }));
        for (index, viewer) in viewers.iter_mut().enumerate() {
            let mut expected = Vec::new();
            if floor == 2 {
                (branches[0][5 * (index % 3)..].iter())
                    .for_each(|part| expected.extend_from_slice(&part.payload));
            } else {
                viewer.wait_for_events("gap", 1);
            }
            assert_eq!(viewer.wait_for_exit(), Some(if floor == 2 { 0 } else { 4 }));
            assert_eq!(viewer.read_stdout(), expected);
        }
    }
}

#[test]
fn fetch_succeeds_if_the_rest_of_a_partial_segment_is_uploaded_meanwhile() {
    let cluster = Cluster::start(3, 3);
    // The fetch passes the fragment, which is 5 s old, and then waits for the next sequence.
    let start_time = Duration::from_secs(UNIX_EPOCH.elapsed().unwrap().as_secs() + 2);
    let sequence = start_time.as_secs() - 6;
    let sequences = sequence..=sequence + 2;
    let parts = create_stream(&create_key(1, sequence), sequences.clone(), 0);
    let uploads = [5, 0, 1, 2, 3, 4].map(|index| ArchiveMessage::Store {
        part: parts[index].clone(),
        is_final: index == 5,
    });
    send_messages(&cluster, 3, uploads.into_iter(), 1);
    let channel = parts[0].header.channel;
    let delay = start_time.saturating_sub(UNIX_EPOCH.elapsed().unwrap());
    std::thread::sleep(delay + Duration::from_millis(100));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(1));
            store_parts(&cluster, 3, &parts[5..]);
        });
        assert_success(run_fetch(&cluster, &channel.to_string(), &sequences, &[]));
    });
}

#[test]
fn every_branch_is_saved_as_a_recording_of_its_own() {
    let fork = Fork::start(3, 5);
    let third = create_stream(
        &create_key(1, fork.sequence),
        fork.sequence..=fork.sequence,
        2,
    );
    store_parts(&fork.cluster, 3, &third[..2]);
    assert_success(fork.run_fetch(&["--all-branches"]));
    let read_parts = |entry: std::io::Result<fs::DirEntry>| {
        let bytes = fs::read(entry.unwrap().path()).unwrap();
        let mut reader = RecordingReader::new(&bytes[..], third[0].header.channel).unwrap();
        std::iter::from_fn(|| Some(reader.read_part().unwrap()?.to_part())).collect()
    };
    assert_failure(
        fork.run_fetch(&["--all-branches"]),
        2,
        "new or empty directory",
    );
    let entries = fs::read_dir(fork.cluster.path("recording")).unwrap();
    let recordings: Vec<Vec<Part>> = entries.map(read_parts).collect();
    assert_eq!(recordings.len(), 3);
    for expected in [&fork.parts[..10], &fork.rival[..10], &third[..2]] {
        assert!(recordings.iter().any(|parts| parts == expected));
    }
}

#[test]
fn existing_output_directory_is_filled_and_not_replaced() {
    use std::os::unix::fs::MetadataExt;

    let fork = Fork::start(3, 5);
    let output_directory = fork.cluster.path("recording");
    fs::create_dir(&output_directory).unwrap();
    let inode = fs::metadata(&output_directory).unwrap().ino();
    assert_success(fork.run_fetch(&["--all-branches"]));
    assert_eq!(fs::metadata(&output_directory).unwrap().ino(), inode);
    assert_eq!(fs::read_dir(&output_directory).unwrap().count(), 2);
}

#[test]
fn revoked_segments_do_not_hide_that_the_streamers_own_may_be_unreachable() {
    let cluster = Cluster::start(5, 5);
    let sequence = UNIX_EPOCH.elapsed().unwrap().as_secs() - 100;
    let parts = create_stream(&create_key(2, sequence), sequence..=sequence, 0);
    store_parts(&cluster, 5, &parts);
    store_parts(
        &cluster,
        5,
        &create_stream(&create_key(1, sequence), sequence + 1..=sequence + 2, 1),
    );
    let (channel, floor) = (parts[0].header.channel, 2);
    let revocation = Signed::sign(Revocation { channel, floor }, &derive_key("channel", 0));
    submit_revocation(&cluster, ControlRecord::Revocation(revocation));
    let fetch_range = || {
        run_fetch(
            &cluster,
            &channel.to_string(),
            &(sequence..=sequence + 2),
            &[],
        )
    };
    assert_failure(fetch_range(), 0, "revoked key");
    (0..3).for_each(|index| cluster.kill_relay(index));
    assert_failure(fetch_range(), 4, "unreachable");
}

#[tokio::main]
async fn submit_revocation(cluster: &Cluster, record: ControlRecord) {
    let network = Network::read_file(&cluster.path("network.toml")).unwrap();
    submit_record(&network, record, Default::default(), drop)
        .await
        .unwrap();
}

#[test]
fn unvouched_segments_inside_a_broadcast_are_omitted_and_named() {
    let cluster = Cluster::start(3, 3);
    let sequence = UNIX_EPOCH.elapsed().unwrap().as_secs() - 100;
    let parts = create_stream(&create_key(1, sequence), sequence..=sequence + 2, 0);
    store_parts(&cluster, 3, &parts);
    let links = [4, 14].map(|index| parts[index].header.link());
    let vouches = Statement::sign_vouches(&create_key(2, sequence + 200), &links);
    send_messages(
        &cluster,
        3,
        vouches.into_iter().map(ArchiveMessage::Statement),
        2,
    );
    let (channel, floor) = (parts[0].header.channel, 2);
    let revocation = Signed::sign(Revocation { channel, floor }, &derive_key("channel", 0));
    submit_revocation(&cluster, ControlRecord::Revocation(revocation));
    let output = run_fetch(
        &cluster,
        &channel.to_string(),
        &(sequence..=sequence + 2),
        &[],
    );
    assert_failure(output, 0, "revoked key");
    assert_failure(
        run_verify(&cluster, &channel.to_string(), &[]),
        0,
        "omits signed segments",
    );

    let mut unrevoked = RecordingWriter::new(Vec::new()).unwrap();
    for part in [&parts[..5], &parts[10..]].concat() {
        unrevoked.write_omission(&[]).unwrap();
        unrevoked.write_part(&part).unwrap();
    }
    fs::write(
        cluster.path("recording"),
        unrevoked.finish(Vec::new()).unwrap(),
    )
    .unwrap();
    assert_failure(
        run_verify(&cluster, &channel.to_string(), &[]),
        3,
        "parts are missing",
    );
}

#[test]
fn failure_for_vouched_segments_that_no_relay_has_names_the_remedy() {
    let cluster = Cluster::start(3, 3);
    let (sequence, identity) = (
        UNIX_EPOCH.elapsed().unwrap().as_secs() - 100,
        derive_key("channel", 0),
    );
    let sequences = sequence..=sequence + 6;
    let parts = create_stream(
        &create_session_key(&identity, 1, sequences.clone()),
        sequences.clone(),
        0,
    );
    store_parts(&cluster, 3, &parts[..5]);
    let links = Vec::from_iter(parts.chunks(5).map(|parts| parts[4].header.link()));
    let vouches = Statement::sign_vouches(&SessionKey::from_identity(&identity), &links);
    send_messages(
        &cluster,
        3,
        vouches.into_iter().map(ArchiveMessage::Statement),
        1,
    );
    let output = run_fetch(
        &cluster,
        &parts[0].header.channel.to_string(),
        &sequences,
        &[],
    );
    assert_failure(output, 4, "`gust publish` with its state directory");
}

#[test]
fn status_fails_while_three_domains_are_silent() {
    let cluster = Cluster::start(5, 5);
    let run_status = || cluster.run(&["status", &cluster.channel, "--network", "network.toml"]);
    // A relay is ready before it has caught up on records, and confirms no read until then.
    wait_until("the catch-up on records", TIMEOUT, || {
        (0..5)
            .all(|index| read_metric(&cluster, index, "broadcast_records_synchronized") == Some(1))
    });
    (0..2).for_each(|index| cluster.kill_relay(index));
    assert!(assert_success(run_status()).contains("offline"));
    cluster.kill_relay(2);
    assert_failure(run_status(), 4, "a newer show may exist");
}

#[test]
fn recording_starts_after_an_expired_range_inside_a_broadcast() {
    let cluster = Cluster::start(3, 3);
    let sequence = UNIX_EPOCH.elapsed().unwrap().as_secs() - 8000;
    let parts = create_stream(&create_key(1, sequence), sequence..=sequence + 2, 0);
    store_parts(&cluster, 3, &[&parts[..5], &parts[10..]].concat());
    let channel = parts[0].header.channel.to_string();
    let output = run_fetch(&cluster, &channel, &(sequence..=sequence + 2), &[]);
    assert_failure(
        output,
        0,
        &format!(
            "--from {sequence} --to {sequence} fetches those that remain\nnote: sequences {0} to {0} have expired",
            sequence + 1
        ),
    );
    assert_failure(
        run_verify(&cluster, &channel, &[]),
        0,
        &format!("sequences {}", sequence + 2),
    );
}

#[test]
fn recording_starts_after_the_last_of_many_expired_ranges() {
    let cluster = Cluster::start(3, 3);
    let sequence = UNIX_EPOCH.elapsed().unwrap().as_secs() - 8000;
    let sequences = sequence..=sequence + 12;
    let key = create_session_key(&derive_key("channel", 0), 1, sequences.clone());
    let parts = create_stream(&key, sequences.clone(), 0);
    store_parts(
        &cluster,
        3,
        &Vec::from_iter(parts.chunks(5).step_by(2)).concat(),
    );
    let channel = parts[0].header.channel.to_string();
    let output = run_fetch(&cluster, &channel, &sequences, &[]);
    let note = format!("sequences {0} to {0} have expired", sequence + 11);
    assert_failure(output, 0, &note);
}

#[test]
fn status_has_the_first_sequence_although_the_last_revoked_segment_has_no_vouch() {
    let cluster = Cluster::start(3, 3);
    let sequence = UNIX_EPOCH.elapsed().unwrap().as_secs() - 10;
    let parts = create_stream(&create_key(1, sequence), sequence..=sequence + 1, 0);
    store_parts(&cluster, 3, &parts);
    let identity = derive_key("channel", 0);
    let vouches = Statement::sign_vouches(
        &SessionKey::from_identity(&identity),
        &[parts[4].header.link()],
    );
    send_messages(
        &cluster,
        3,
        vouches.into_iter().map(ArchiveMessage::Statement),
        1,
    );
    let channel = parts[0].header.channel;
    let revocation = Signed::sign(Revocation { channel, floor: 2 }, &identity);
    submit_revocation(&cluster, ControlRecord::Revocation(revocation));
    let channel = channel.to_string();
    let status = assert_success(cluster.run(&["status", &channel, "--network", "network.toml"]));
    assert!(
        status.contains(&format!("first sequence: {sequence}")),
        "{status}"
    );
}
