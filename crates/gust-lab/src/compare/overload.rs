//! A raid on relays that lack the CPU time for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use gust_log::{ChannelId, ControlRecord, Revocation, SecretKey, Signed};
use gust_net::DriverOptions;
use gust_net::client::{Watcher, submit_record};
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent};
use gust_wire::Network;
use tokio::time::sleep;

use super::Load;
use super::harness::Harness;
use super::report::Figures;

/// The relays run for this long between two stops.
const RUN_TIME: Duration = Duration::from_millis(1);
const ARRIVAL_TIME: Duration = Duration::from_secs(2);
const RAID_DURATION: Duration = Duration::from_secs(20);
/// A part counts as delivered if it is played within this time of its capture.
const MAX_LAG_MS: u64 = 1500;

/// An audience that grows beyond what the relays can serve.
#[derive(Clone, Copy)]
pub(super) struct Raid {
    pub established_count: usize,
    pub raider_count: usize,
    /// The relays run for one part in this many of the time.
    pub slowdown: u32,
}

/// What a group of viewers has done.
#[derive(Default)]
struct Cohort {
    dial_count: AtomicU64,
    join_count: AtomicU64,
    part_count: AtomicU64,
    revocation_count: AtomicU64,
}

/// Raids the channel of `identity` and revokes an old key at the peak.
pub(super) async fn measure_raid(
    harness: &Harness,
    network: &Network,
    identity: &SecretKey,
    load: Load,
    raid: Raid,
) -> anyhow::Result<Figures> {
    let channel = identity.public_key().into();
    let [established, raiders]: [Arc<Cohort>; 2] = Default::default();
    let established_count = raid.established_count as u64;
    let spawn_viewers = |cohort: &Arc<Cohort>, count: u32| {
        for index in 0..count {
            let viewer = run_viewer(ViewerConfig::new(network), channel, Arc::clone(cohort));
            harness.spawn_task(async move {
                sleep(ARRIVAL_TIME * index / count).await;
                viewer.await
            });
        }
    };
    spawn_viewers(&established, established_count as u32);
    harness
        .wait_until("viewers", || {
            established.join_count.load(Relaxed) == established_count
        })
        .await?;
    let _throttle = (raid.slowdown > 1)
        .then(|| harness.throttle_servers(RUN_TIME, RUN_TIME * (raid.slowdown - 1)));
    sleep(ARRIVAL_TIME).await;

    let end = Instant::now() + RAID_DURATION;
    established.part_count.store(0, Relaxed);
    spawn_viewers(&raiders, raid.raider_count as u32);
    sleep(ARRIVAL_TIME).await;
    let revoked_at = Instant::now();
    harness.spawn_task(revoke_old_keys(network.clone(), identity.clone()));
    let mut revocation_ms = f64::INFINITY;
    let count_parts = || established.part_count.load(Relaxed) + raiders.part_count.load(Relaxed);
    let mut early_part_count = 0;
    while Instant::now() < end {
        if Instant::now() + RAID_DURATION / 2 < end {
            early_part_count = count_parts();
        }
        if established.revocation_count.load(Relaxed) >= established_count {
            revocation_ms = revocation_ms.min(revoked_at.elapsed().as_secs_f64() * 1e3);
        }
        sleep(Duration::from_millis(10)).await;
    }
    harness.check_failures()?;

    let offered_parts = RAID_DURATION.div_duration_f64(load.part_interval());
    let divide = |counter: &AtomicU64, divisor: f64| counter.load(Relaxed) as f64 / divisor;
    let raider_count = raid.raider_count as f64;
    let late_part_count = (count_parts() - early_part_count) as f64;
    let mean_stream_count = late_part_count / (offered_parts / 2.0);
    Ok(vec![
        (
            "goodput_gbit_s",
            mean_stream_count * load.bytes_per_second as f64 * 8e-9,
        ),
        (
            "established_delivered_share",
            divide(
                &established.part_count,
                offered_parts * established_count as f64,
            ),
        ),
        (
            "raider_delivered_share",
            divide(&raiders.part_count, offered_parts * raider_count),
        ),
        (
            "dials_per_raider",
            divide(&raiders.dial_count, raider_count),
        ),
        ("revocation_ms", revocation_ms),
    ])
}

async fn revoke_old_keys(network: Network, identity: SecretKey) -> anyhow::Result<()> {
    let channel = identity.public_key().into();
    let record =
        ControlRecord::Revocation(Signed::sign(Revocation { channel, floor: 1 }, &identity));
    // A failure shows as an infinite revocation time.
    let _ = submit_record(&network, record, DriverOptions::default(), drop).await;
    Ok(())
}

async fn run_viewer(
    config: ViewerConfig,
    channel: ChannelId,
    cohort: Arc<Cohort>,
) -> anyhow::Result<()> {
    let DriverOptions { clock, dialer } = DriverOptions::default();
    let dialling_cohort = Arc::clone(&cohort);
    let options = DriverOptions {
        clock: Arc::clone(&clock),
        dialer: Arc::new(move |address| {
            dialling_cohort.dial_count.fetch_add(1, Relaxed);
            dialer(address)
        }),
    };
    let mut watcher = Watcher::with_options(config, options)?;
    watcher.watch(channel, StartAt::Live);
    let mut has_joined = false;
    loop {
        let counter = match watcher.next_event().await {
            ViewerEvent::Play(_) if !std::mem::replace(&mut has_joined, true) => &cohort.join_count,
            ViewerEvent::Play(play)
                if clock.now().unix_ms <= play.part.header.capture_time_ms + MAX_LAG_MS =>
            {
                &cohort.part_count
            }
            ViewerEvent::Revocation(_) => &cohort.revocation_count,
            _ => continue,
        };
        counter.fetch_add(1, Relaxed);
    }
}
