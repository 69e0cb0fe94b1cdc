//! Times an emptied relay, pinned to one core, that catches up on 30,000 channels' records.

#[allow(dead_code, reason = "the benchmark uses part of the test harness")]
#[path = "../tests/cli/harness.rs"]
mod harness;

use std::time::Instant;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{ChannelGrant, ConflictProof, ControlRecord, Revocation, SecretKey, Signed};
use gust_store::ControlStore;
use harness::{Cluster, TIMEOUT, wait_until};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

const CHANNEL_COUNT: u64 = 30_000;
const RELAY_COUNT: usize = 9;
const FLOOR: u64 = 2;

fn main() -> anyhow::Result<()> {
    println!("Every proof is cleared by the revocation:");
    run_case(FLOOR - 1)?;
    println!("Every channel is compromised:");
    run_case(FLOOR)
}

/// The key with `serial` signs the proofs.
fn run_case(serial: u64) -> anyhow::Result<()> {
    let mut cluster = Cluster::start(RELAY_COUNT, 3);
    let key_file: toml::Table =
        std::fs::read_to_string(cluster.path("cluster-authority.key"))?.parse()?;
    let authority: SecretKey = key_file["secret_key"].clone().try_into()?;
    let records: Vec<ControlRecord> = (0..CHANNEL_COUNT)
        .flat_map(|index| create_records(&authority, index, serial))
        .collect();
    (0..RELAY_COUNT).for_each(|index| cluster.kill_relay(index));
    for index in 1..RELAY_COUNT {
        ControlStore::open(&cluster.relays[index].data_directory)?.write_records(&records)?;
        cluster.restart_relay(index);
    }
    (1..RELAY_COUNT).for_each(|index| cluster.wait_until_ready(index));
    let channel = gust_log::ChannelId::from(records[0].key().subject).to_string();
    (0..3).try_for_each(|_| time_catch_up(&mut cluster, &channel))
}

/// Returns the most records that one channel can have: a grant, a revocation and a proof.
fn create_records(authority: &SecretKey, index: u64, serial: u64) -> [ControlRecord; 3] {
    let identity = derive_key("identity", index);
    let channel = identity.public_key().into();
    let session_key = create_session_key(&identity, serial, 1..=1);
    let [first, second] =
        [0, 1].map(|variant| create_stream(&session_key, 1..=1, variant).remove(0).header);
    [
        ControlRecord::Grant(Signed::sign(
            ChannelGrant {
                authority: authority.public_key(),
                channel,
            },
            authority,
        )),
        ControlRecord::Revocation(Signed::sign(
            Revocation {
                channel,
                floor: FLOOR,
            },
            &identity,
        )),
        ControlRecord::Conflict(ConflictProof { first, second }),
    ]
}

fn time_catch_up(cluster: &mut Cluster, channel: &str) -> anyhow::Result<()> {
    std::fs::remove_dir_all(&cluster.relays[0].data_directory)?;
    let (all_cores, mut one_core) = (sched_getaffinity(None)?, CpuSet::new());
    one_core.set(sched_getcpu());
    let start = Instant::now();
    sched_setaffinity(None, &one_core)?;
    cluster.restart_relay(0);
    sched_setaffinity(None, &all_cores)?;

    let arguments = [
        "status",
        channel,
        "--network",
        "network.toml",
        "--json",
        "--only-relay",
        &cluster.relays[0].address,
    ];
    wait_until("the relay listens", TIMEOUT, || {
        cluster.request_admin(0, "/healthz").is_ok()
    });
    wait_until("the channel's floor", TIMEOUT, || {
        serde_json::from_slice::<serde_json::Value>(&cluster.run(&arguments).stdout)
            .is_ok_and(|status| status["revocation_floor"] == FLOOR)
    });
    let channel_duration = start.elapsed();
    cluster.wait_until_ready(0);
    let ready_duration = start.elapsed();
    let expected_line = format!(
        "control_records {}\n",
        3 * CHANNEL_COUNT as usize + RELAY_COUNT
    );
    wait_until("every record is verified", TIMEOUT, || {
        let metrics = cluster.request_admin(0, "/metrics");
        metrics.is_ok_and(|metrics| metrics.contains(&expected_line))
    });
    let resident_mb = harness::read_memory_kb(cluster.relays[0].pid, "VmRSS") / 1000;
    println!(
        "requested channel {channel_duration:.2?}, ready {ready_duration:.2?}, every record verified {:.2?}, resident {resident_mb} MB",
        start.elapsed()
    );
    cluster.kill_relay(0);
    Ok(())
}
