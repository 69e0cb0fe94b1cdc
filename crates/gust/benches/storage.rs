//! Times saving (`-- save`), a relay that opens 180,000 segments (`-- index`), and `gust fetch`
//! and rewinds of up to 1 GB (`-- fetch`).

#[allow(dead_code, reason = "the benchmark uses part of the test harness")]
#[path = "../tests/cli/harness.rs"]
mod harness;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::process::Output;
use std::sync::mpsc;
use std::time::{Instant, UNIX_EPOCH};

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{BroadcastId, ChannelId, LogWriter, Part, PartDraft, PartFlags, Payload};
use gust_store::{SegmentStore, StoreOptions};
use gust_swarm::archive::{DiskRequest, DiskResponse};
use harness::{Cluster, assert_success, run_fetch};

const RUN_COUNT: usize = 3;
/// Sequences per file, as with the default retention.
const FILE_SEQUENCE_COUNT: u64 = 60;

fn main() -> anyhow::Result<()> {
    let names: Vec<_> = std::env::args()
        .skip(1)
        .filter(|argument| !argument.starts_with('-'))
        .collect();
    let is_selected =
        |name: &str| names.is_empty() || names.iter().any(|selected| selected == name);
    if is_selected("save") {
        time_saves();
    }
    let now_seconds = UNIX_EPOCH.elapsed()?.as_secs();
    if is_selected("index") {
        time_index(now_seconds - 7199..=now_seconds)?;
    }
    if is_selected("fetch") {
        time_fetch(now_seconds - 4099..=now_seconds - 100)?;
    }
    Ok(())
}

/// Uses the publishers' events: from a sequence's last `published` to its `saved`.
fn time_saves() {
    let cluster = Cluster::start(5, 5);
    let spawn_publisher = |index| {
        let identity = format!("{index}.key");
        assert_success(cluster.run(&["key", "generate", "--output", &identity]));
        cluster.spawn_client(
            &format!("publisher-{index}"),
            &[
                "publish",
                "--identity",
                &identity,
                "--synthetic",
                "--duration",
                "20s",
            ],
        )
    };
    let mut delays_ms = Vec::new();
    for mut publisher in (0..25).map(spawn_publisher).collect::<Vec<_>>() {
        assert_eq!(publisher.wait_for_exit(), Some(0));
        let [published, saved] = ["published", "saved"].map(|name| {
            let events = publisher.read_events(name).into_iter();
            events
                .filter_map(|event| event["sequence"].as_u64().zip(event["time_ms"].as_u64()))
                .collect::<BTreeMap<_, _>>()
        });
        delays_ms.extend(
            published
                .iter()
                .map(|(sequence, time_ms)| saved[sequence].saturating_sub(*time_ms)),
        );
    }
    delays_ms.sort_unstable();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| delays_ms[(delays_ms.len() * percent).div_ceil(100) - 1]);
    println!(
        "{} segments: last part to saved p50 {p50} ms, p99 {p99} ms, max {max} ms",
        delays_ms.len()
    );
}

/// The segments are small, since opening reads only the index files.
fn time_index(sequences: RangeInclusive<u64>) -> anyhow::Result<()> {
    let mut cluster = Cluster::start(3, 3);
    cluster.kill_relay(0);
    fill_store(&cluster.relays[0].data_directory, 25, sequences, 20)?;
    for _ in 0..RUN_COUNT {
        let start = Instant::now();
        cluster.restart_relay(0);
        cluster.wait_until_ready(0);
        let elapsed = start.elapsed();
        anyhow::ensure!(
            cluster
                .request_admin(0, "/metrics")?
                .contains("gust_stored_segments 180000\n")
        );
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.relays[0].pid))?;
        let peak_memory = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:"))
            .unwrap_or_default();
        println!(
            "180,000 segments: process start to ready {elapsed:.2?}, peak resident memory {}",
            peak_memory.trim()
        );
        cluster.kill_relay(0);
    }
    Ok(())
}

fn time_fetch(sequences: RangeInclusive<u64>) -> anyhow::Result<()> {
    let mut cluster = Cluster::start(5, 5);
    (0..5).for_each(|index| cluster.kill_relay(index));
    fill_store(
        &cluster.relays[0].data_directory,
        1,
        sequences.clone(),
        50_000,
    )?;
    for entry in std::fs::read_dir(cluster.relays[0].data_directory.join("segments"))? {
        let entry = entry?;
        for relay in &cluster.relays[1..] {
            std::fs::hard_link(
                entry.path(),
                relay
                    .data_directory
                    .join("segments")
                    .join(entry.file_name()),
            )?;
        }
    }
    (0..5).for_each(|index| cluster.restart_relay(index));
    (0..5).for_each(|index| cluster.wait_until_ready(index));

    let channel = ChannelId::from(derive_key("identity", 0).public_key()).to_string();
    let measure_ms = |run_command: &dyn Fn() -> Output| {
        let start = Instant::now();
        assert_success(run_command());
        start.elapsed().as_millis()
    };
    for segment_count in [1, 60, 4000] {
        let range = sequences.end() + 1 - segment_count..=*sequences.end();
        let first = range.start().to_string();
        let rewind = [
            "watch",
            &channel,
            "--network",
            "network.toml",
            "--from",
            &first,
            "--output",
            "payload",
        ];
        for _ in 0..RUN_COUNT {
            let fetch_ms = measure_ms(&|| run_fetch(&cluster, &channel, &range, &[]));
            let verify_ms =
                measure_ms(&|| cluster.run(&["verify", "recording", "--channel", &channel]));
            let rewind_ms = measure_ms(&|| cluster.run(&rewind));
            for name in ["recording", "payload"] {
                anyhow::ensure!(cluster.path(name).metadata()?.len() >= segment_count * 250_000);
                std::fs::remove_file(cluster.path(name))?;
            }
            println!(
                "{segment_count} segments of 250 KB: fetch {fetch_ms} ms, verify {verify_ms} ms, rewind {rewind_ms} ms"
            );
        }
    }
    Ok(())
}

fn fill_store(
    data_directory: &Path,
    channel_count: u64,
    sequences: RangeInclusive<u64>,
    part_length: usize,
) -> anyhow::Result<()> {
    let (sender, responses) = mpsc::channel();
    let (store, _) = SegmentStore::open(
        data_directory,
        StoreOptions::new(u64::MAX),
        move |response| drop(sender.send(response)),
    )?;
    let mut streams: Vec<_> = (0..channel_count)
        .map(|index| generate_segments(index, sequences.clone(), part_length))
        .collect();
    for _ in sequences.step_by(FILE_SEQUENCE_COUNT as usize) {
        let segments = streams
            .iter_mut()
            .flat_map(|stream| stream.take(FILE_SEQUENCE_COUNT as usize));
        let mut write_count = 0;
        for parts in segments {
            store.submit(DiskRequest::Write {
                token: 0,
                clock_seconds: 0,
                parts,
                options: Default::default(),
            });
            write_count += 1;
        }
        for response in responses.iter().take(write_count) {
            anyhow::ensure!(
                matches!(response, DiskResponse::Written { result: Ok(_), .. }),
                "{response:?}"
            );
        }
        store.submit(DiskRequest::Expire {
            clock_seconds: 0,
            cutoff_seconds: 0,
        });
    }
    Ok(())
}

/// Signs segments of five random parts.
fn generate_segments(
    channel_index: u64,
    sequences: RangeInclusive<u64>,
    part_length: usize,
) -> impl Iterator<Item = Vec<Part>> {
    let key = create_session_key(&derive_key("identity", channel_index), 1, sequences.clone());
    let mut writer = LogWriter::new(
        BroadcastId {
            first_sequence: *sequences.start(),
            nonce: 0,
        },
        None,
    );
    let last_sequence = *sequences.end();
    sequences.map(move |sequence| {
        let drafts = (0..5).map(|part| PartDraft {
            payload: Payload::new(harness::generate_bytes(sequence * 5 + part, part_length)),
            flags: PartFlags {
                is_last: part == 4,
                is_end: part == 4 && sequence == last_sequence,
                is_keyframe: true,
                ..Default::default()
            },
            capture_time_ms: sequence * 1000 + part * 200,
            ..Default::default()
        });
        drafts
            .map(|draft| {
                writer
                    .append_part(&key, draft)
                    .expect("the key covers the sequences")
            })
            .collect()
    })
}
