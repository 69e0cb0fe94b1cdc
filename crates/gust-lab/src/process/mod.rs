//! The process backend: real relay processes, sockets and disks, on one machine or on many.
//!
//! ```text
//!  coordinator (the director, and the merged history)
//!     ▲ records and observations, ▼ the scenario and its resolved events
//!     ├── relay host: a supervisor, and the relay process that it kills, pauses and restarts
//!     └── load host: streamers, viewers and auditors, each on the product's client driver
//! ```
//!
//! Hosts dial the coordinator and accept no connection but the relay's own. On one machine the
//! supervisors are tasks of the coordinator, and the load hosts are its child processes.

mod clock;
mod coordinator;
mod cpu;
mod disk;
mod hosts;
mod link;
mod load;
mod protocol;
mod relay;
mod supervisor;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use gust_check::{History, Record, RelayIndex, Time};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

pub use self::hosts::HostList;
use self::hosts::Layout;
use self::protocol::HostRole;
pub use self::relay::run_relay_process;
use crate::scenario::{EventKind, convert_milliseconds};
use crate::workload::Plan;

/// A viewer has about ten sockets, so a load process stays far below a limit of 20,000 files.
const VIEWERS_PER_LOAD_PROCESS: u32 = 700;

/// What a run on processes recorded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Recording {
    /// The Unix time of the start of load, in microseconds.
    pub start_unix_time: Time,
    /// The disagreement between the hosts' clocks.
    pub clock_uncertainty: Time,
    /// The merged history.
    pub history: History,
}

/// The options of `gust-lab host`.
#[derive(Debug, clap::Args)]
pub struct HostOptions {
    /// The address of the `gust-lab run --hosts` process.
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: String,
    /// Run the relay with this index in the host list, counted from 0.
    #[arg(
        long,
        value_name = "INDEX",
        requires = "directory",
        required_unless_present = "load"
    )]
    relay: Option<RelayIndex>,
    /// Holds the relay's configuration, log and data.
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Run the load host with this index, counted from 0.
    #[arg(long, value_name = "INDEX", conflicts_with = "relay")]
    load: Option<u32>,
}

/// Runs `plan` on this machine. Relay logs go to `output_directory`; their data is deleted afterwards.
pub fn run_locally(
    plan: &Arc<Plan>,
    emulates_links: bool,
    output_directory: &Path,
) -> anyhow::Result<Recording> {
    let relay_directory = output_directory.join("relays");
    let result = block_on(coordinate_local_hosts(
        plan,
        emulates_links,
        &relay_directory,
    ));
    for relay in 0..plan.relays.len() {
        disk::destroy_disk(&relay_directory.join(relay.to_string()))?;
    }
    let mut recording = result?;
    let (core_count, min_cores) = (
        std::thread::available_parallelism()?.get(),
        plan.scenario.min_cores,
    );
    if core_count < min_cores {
        recording.history.record(
            0,
            Record::Void {
                reason: format!("min_cores is {min_cores}, and {core_count} cores are available"),
            },
        );
    }
    Ok(recording)
}

/// Coordinates a run of `plan` on hosts that are started by hand with `gust-lab host`.
pub fn run_on_hosts(plan: &Arc<Plan>, hosts: &HostList) -> anyhow::Result<Recording> {
    let layout = Layout {
        relay_addresses: hosts.relays.clone(),
        load_sites: hosts.resolve_load_sites(&plan.scenario)?,
        emulates_links: hosts.emulate_links,
        clock_uncertainty: convert_milliseconds(hosts.clock_uncertainty_ms.into()),
    };
    block_on(async {
        let listener = TcpListener::bind(&hosts.listen)
            .await
            .with_context(|| format!("cannot listen on {:?}", hosts.listen))?;
        eprintln!(
            "waiting on {} for {} relay hosts and {} load hosts",
            listener.local_addr()?,
            layout.relay_addresses.len(),
            layout.load_sites.len()
        );
        coordinator::coordinate_run(plan, layout, listener).await
    })
}

/// Runs one host until its run ends.
pub fn run_host(options: HostOptions) -> anyhow::Result<()> {
    match options {
        HostOptions {
            coordinator,
            load: Some(index),
            ..
        } => block_on(load::run_load(coordinator, index)),
        HostOptions {
            coordinator,
            relay: Some(index),
            directory: Some(directory),
            ..
        } => block_on(supervisor::supervise_relay(coordinator, index, directory)),
        _ => bail!("expected --load, or --relay with --directory"),
    }
}

/// Returns the name under which the loss of a relay's host is recorded.
pub(crate) fn format_relay_host_name(relay: RelayIndex) -> String {
    format!("the host of {}", HostRole::Relay(relay))
}

async fn coordinate_local_hosts(
    plan: &Arc<Plan>,
    emulates_links: bool,
    relay_directory: &Path,
) -> anyhow::Result<Recording> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?.to_string();
    let mut hosts = JoinSet::new();
    let (mut reserved_ports, mut relay_addresses) = (Vec::new(), Vec::new());
    for relay in 0..plan.relays.len() as RelayIndex {
        let socket = reserve_port()?;
        relay_addresses.push(socket.local_addr()?.to_string());
        reserved_ports.push(socket);
        hosts.spawn(supervisor::supervise_relay(
            address.clone(),
            relay,
            relay_directory.join(relay.to_string()),
        ));
    }
    let load_count = count_load_processes(plan);
    for index in 0..load_count {
        hosts.spawn(run_load_process(address.clone(), index, load_count));
    }
    let layout = Layout {
        relay_addresses,
        load_sites: vec![None; load_count as usize],
        emulates_links,
        clock_uncertainty: 0,
    };
    let mut run = std::pin::pin!(coordinator::coordinate_run(plan, layout, listener));
    loop {
        tokio::select! {
            recording = &mut run => return recording,
            Some(result) = hosts.join_next() => result??,
        }
    }
}

/// Binds a free loopback port without listening. That keeps the port for a relay, also while it is down.
pub fn reserve_port() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

fn count_load_processes(plan: &Plan) -> u32 {
    let raider_counts = plan.scenario.events.iter().map(|event| match event.kind {
        EventKind::Raid { moved, new, .. } => moved + new,
        _ => 0,
    });
    (plan.scenario.viewers.count + plan.channels.len() as u32 + raider_counts.sum::<u32>())
        .div_ceil(VIEWERS_PER_LOAD_PROCESS)
}

async fn run_load_process(coordinator: String, index: u32, load_count: u32) -> anyhow::Result<()> {
    let thread_count = std::thread::available_parallelism()?
        .get()
        .div_ceil(2 * load_count as usize);
    let status = tokio::process::Command::new(locate_executable())
        .args([
            "host",
            "--coordinator",
            &coordinator,
            "--load",
            &index.to_string(),
        ])
        .env("TOKIO_WORKER_THREADS", thread_count.to_string())
        .arg0("gust-lab")
        .kill_on_drop(true)
        .status()
        .await?;
    ensure!(status.success(), "load process {index} ended with {status}");
    Ok(())
}

/// Returns a path to this program that stays valid if the file is rebuilt during a run.
fn locate_executable() -> &'static str {
    "/proc/self/exe"
}

/// Runs `task` with the highest permitted open-file limit, until it ends or is interrupted.
fn block_on<T>(task: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;
    tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            result = task => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })
}
