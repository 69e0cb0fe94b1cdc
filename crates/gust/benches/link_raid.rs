//! Times 5,000 cold viewers that join through one link in 10 s, while the link's relays share one core.
//! The network has no seeds, so every viewer starts at those relays.

#[allow(dead_code, reason = "the benchmark uses part of the test harness")]
#[path = "../tests/cli/harness.rs"]
mod harness;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use gust_net::client::Watcher;
use gust_viewer::{Playback, StartAt, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::ShareLink;
use harness::{Cluster, TIMEOUT, wait_until};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

const RELAY_COUNT: usize = 40;
const PROCESS_COUNT: u32 = 10;
const VIEWERS_PER_PROCESS: u32 = 500;
const JOIN_PERIOD: Duration = Duration::from_secs(10);
const SETTLE_PERIOD: Duration = Duration::from_secs(30);
const MAX_JOIN_DURATION: Duration = Duration::from_secs(5);
/// Makes this program a process of viewers.
const LINK_VARIABLE: &str = "GUST_BENCH_LINK";

fn main() -> anyhow::Result<()> {
    if let Ok(link) = std::env::var(LINK_VARIABLE) {
        return run_viewers(link.parse()?);
    }
    let cluster = Cluster::start(RELAY_COUNT, 5);
    let publisher = cluster.spawn_publisher("publisher", &["--synthetic", "--bitrate", "500k"]);
    wait_until("the broadcast", TIMEOUT, || {
        !publisher.read_events("saved").is_empty()
    });
    let log = publisher.read_stderr();
    let link = log
        .split_whitespace()
        .find(|word| word.starts_with("gust://"))
        .context("no link")?;
    let named: Vec<_> = (0..RELAY_COUNT)
        .filter(|&index| link.contains(&cluster.relays[index].address))
        .collect();
    let mut one_core = CpuSet::new();
    one_core.set(sched_getcpu());
    for &index in &named {
        for task in std::fs::read_dir(format!("/proc/{}/task", cluster.relays[index].pid))? {
            sched_setaffinity(
                Pid::from_raw(task?.file_name().to_string_lossy().parse()?),
                &one_core,
            )?;
        }
    }

    let spawn_viewers = |_| {
        Command::new(std::env::current_exe()?)
            .env(LINK_VARIABLE, link)
            .stdout(Stdio::piped())
            .spawn()
    };
    let mut processes = (0..PROCESS_COUNT)
        .map(spawn_viewers)
        .collect::<Result<Vec<Child>, _>>()?;
    std::thread::sleep(JOIN_PERIOD + SETTLE_PERIOD);
    let counts = (0..RELAY_COUNT)
        .map(|index| count_connections(&cluster, index))
        .collect::<anyhow::Result<Vec<_>>>();
    for process in &mut processes {
        process.kill()?;
    }
    let (mut join_ms, mut stall_count) = (Vec::<u64>::new(), 0);
    for mut process in processes {
        for line in BufReader::new(process.stdout.take().context("no output")?).lines() {
            match line?.parse() {
                Ok(duration_ms) => join_ms.push(duration_ms),
                Err(_) => stall_count += 1,
            }
        }
        process.wait()?;
    }

    let (counts, live_count) = (counts?, join_ms.len());
    join_ms.resize((PROCESS_COUNT * VIEWERS_PER_PROCESS) as usize, u64::MAX);
    join_ms.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| join_ms[(join_ms.len() - 1) * percent / 100]);
    println!(
        "{live_count} viewers went live: p50 {p50} ms, p99 {p99} ms, max {max} ms; {stall_count} later stalls"
    );
    let mean = counts.iter().sum::<u64>() / RELAY_COUNT as u64;
    let named_counts: Vec<_> = named.iter().map(|&index| counts[index]).collect();
    println!("Connections of the link's relays: {named_counts:?}; mean of all relays: {mean}");
    ensure!(
        Duration::from_millis(max) <= MAX_JOIN_DURATION,
        "a join exceeded {MAX_JOIN_DURATION:?}"
    );
    ensure!(
        named_counts.iter().all(|&count| count <= 2 * mean),
        "a relay of the link has over twice the mean"
    );
    Ok(())
}

fn count_connections(cluster: &Cluster, index: usize) -> anyhow::Result<u64> {
    let metrics = cluster.request_admin(index, "/metrics")?;
    let value = metrics
        .lines()
        .find_map(|line| line.strip_prefix("gust_connections "));
    Ok(value.context("no gust_connections metric")?.parse()?)
}

/// Prints each viewer's milliseconds from its scheduled join to `live`, and a word for each later stall.
#[tokio::main(flavor = "current_thread")]
async fn run_viewers(link: ShareLink) -> anyhow::Result<()> {
    gust_relay::raise_connection_limit();
    let start = Instant::now();
    for index in 0..VIEWERS_PER_PROCESS {
        let join_at = start + JOIN_PERIOD * index / VIEWERS_PER_PROCESS;
        tokio::time::sleep_until(join_at.into()).await;
        let config = ViewerConfig {
            playback: Playback::Paced,
            ..ViewerConfig::new(&link.network)
        };
        let mut watcher = Watcher::new(config)?;
        watcher.watch(link.channel, StartAt::Live);
        tokio::spawn(async move {
            while watcher.next_event().await != ViewerEvent::State(ViewerState::Live) {}
            println!("{}", join_at.elapsed().as_millis());
            loop {
                if watcher.next_event().await == ViewerEvent::State(ViewerState::Stalled) {
                    println!("stalled");
                }
            }
        });
    }
    std::future::pending().await
}
