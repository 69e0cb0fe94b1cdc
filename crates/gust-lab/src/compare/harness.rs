//! One run: pinned server processes, client tasks on the other cores, and the measured window.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use gust_log::Part;
use gust_net::{Clock, SystemClock};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::runtime::{self, Runtime};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{CompareOptions, Load};

/// Limit on a server's start, and on the joining of all viewers.
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// Time between the last join and the window, for backlogs and slow start to finish.
const WARM_UP: Duration = Duration::from_secs(2);
/// Viewers that may be joining at once: within the write loop's listen backlog of 128.
const JOIN_CONCURRENCY: u64 = 120;

/// The measurements of one run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub load: Load,
    pub seconds: f64,
    /// User and system time of the server processes.
    pub cpu_seconds: f64,
    pub delivered_bytes: u64,
    pub join_count: u64,
    /// The mean time from capture to play, if the viewers know it.
    pub delay_ms: f64,
    /// Resident memory of the servers before the first viewer, and at the end.
    pub initial_resident_bytes: u64,
    pub resident_bytes: u64,
}

/// What the client tasks have received.
#[derive(Default)]
pub(super) struct Progress {
    delivered_bytes: AtomicU64,
    join_count: AtomicU64,
    play_count: AtomicU64,
    delay_sum_ms: AtomicU64,
}

impl Progress {
    pub fn record_payload(&self, length: usize) {
        self.delivered_bytes.fetch_add(length as u64, Relaxed);
    }

    pub fn record_play(&self, part: &Part) {
        self.record_payload(part.payload.len());
        let delay_ms = (SystemClock.now().unix_ms).saturating_sub(part.header.capture_time_ms);
        self.delay_sum_ms.fetch_add(delay_ms, Relaxed);
        self.play_count.fetch_add(1, Relaxed);
    }

    pub fn join_count(&self) -> u64 {
        self.join_count.load(Relaxed)
    }

    pub fn record_join(&self) {
        self.join_count.fetch_add(1, Relaxed);
    }
}

/// Dropping it kills the servers and deletes their data.
pub(super) struct Harness {
    servers: RefCell<Vec<Child>>,
    tasks: RefCell<JoinSet<anyhow::Result<()>>>,
    reserved_sockets: RefCell<Vec<TcpSocket>>,
    directory: TempDir,
    /// Servers take these sets in turn.
    server_cores: Vec<CpuSet>,
    client_cores: CpuSet,
    window: Duration,
}

impl Harness {
    /// Reserves the last cores for servers, as `set_count` sets of `core_count`.
    pub fn new(
        options: &CompareOptions,
        set_count: usize,
        core_count: usize,
    ) -> anyhow::Result<Self> {
        gust_relay::raise_connection_limit();
        let allowed = sched_getaffinity(None)?;
        let (mut server_cores, mut client_cores) = (vec![CpuSet::new(); set_count], allowed);
        for (index, core) in (0..CpuSet::MAX_CPU)
            .rev()
            .filter(|&core| allowed.is_set(core))
            .take(set_count * core_count)
            .enumerate()
        {
            server_cores[index / core_count].set(core);
            client_cores.unset(core);
        }
        Ok(Self {
            servers: RefCell::default(),
            tasks: RefCell::default(),
            reserved_sockets: RefCell::default(),
            directory: TempDir::new_in(&options.output)?,
            server_cores,
            client_cores,
            window: Duration::from_secs(options.seconds),
        })
    }

    pub fn create_runtime(&self) -> std::io::Result<Runtime> {
        let cores = self.client_cores;
        runtime::Builder::new_multi_thread()
            .worker_threads(cores.count() as usize)
            .on_thread_start(move || {
                sched_setaffinity(None, &cores).expect("the cores are allowed")
            })
            .enable_all()
            .build()
    }

    /// Returns the path of `name` in the servers' working directory.
    pub fn resolve_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns an address for a server. It stays bound, without listening, so that the kernel gives
    /// its port to no other socket before the server has started.
    pub fn reserve_address(&self) -> std::io::Result<SocketAddr> {
        let socket = crate::process::reserve_port()?;
        let address = socket.local_addr();
        self.reserved_sockets.borrow_mut().push(socket);
        address
    }

    /// Starts `command` on the server cores.
    pub fn spawn_server(&self, command: &mut Command) -> anyhow::Result<()> {
        // A child inherits the affinity of the thread that spawns it.
        let allowed = sched_getaffinity(None)?;
        let set_index = self.servers.borrow().len() % self.server_cores.len();
        sched_setaffinity(None, &self.server_cores[set_index])?;
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).spawn();
        sched_setaffinity(None, &allowed)?;
        self.servers
            .borrow_mut()
            .push(child.with_context(|| format!("cannot start {command:?}"))?);
        Ok(())
    }

    /// Runs `task` on the client cores. Its failure fails the run.
    pub fn spawn_task(&self, task: impl Future<Output = anyhow::Result<()>> + Send + 'static) {
        self.tasks.borrow_mut().spawn(task);
    }

    pub async fn wait_until(
        &self,
        description: &str,
        condition: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        let start = Instant::now();
        while !condition() {
            self.check_failures()?;
            ensure!(
                start.elapsed() < SETUP_TIMEOUT,
                "timeout while waiting for {description}"
            );
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Starts the viewers of `load`, waits until each has recorded a join, and measures the window.
    pub async fn measure_viewers<F>(
        &self,
        load: Load,
        run_viewer: impl Fn(usize, Arc<Progress>) -> F,
    ) -> anyhow::Result<Sample>
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let initial_resident_bytes = self.read_server_usage()?.resident_bytes;
        let progress = Arc::new(Progress::default());
        let has_joined = |count: u64| progress.join_count() >= count;
        for index in 0..load.viewer_count {
            self.wait_until("viewers", || {
                has_joined((index as u64).saturating_sub(JOIN_CONCURRENCY))
            })
            .await?;
            self.spawn_task(run_viewer(index, Arc::clone(&progress)));
        }
        self.wait_until("viewers", || has_joined(load.viewer_count as u64))
            .await?;
        sleep(WARM_UP).await;

        let (start, before) = (Instant::now(), self.read_server_usage()?);
        for counter in [
            &progress.delivered_bytes,
            &progress.join_count,
            &progress.play_count,
            &progress.delay_sum_ms,
        ] {
            counter.store(0, Relaxed);
        }
        sleep(self.window).await;
        let after = self.read_server_usage()?;
        self.check_failures()?;
        Ok(Sample {
            load,
            seconds: start.elapsed().as_secs_f64(),
            cpu_seconds: after.cpu_time.saturating_sub(before.cpu_time).as_secs_f64(),
            delivered_bytes: progress.delivered_bytes.load(Relaxed),
            join_count: progress.join_count(),
            delay_ms: progress.delay_sum_ms.load(Relaxed) as f64
                / progress.play_count.load(Relaxed).max(1) as f64,
            initial_resident_bytes,
            resident_bytes: after.resident_bytes,
        })
    }

    /// Stops and continues the servers in turn, as a busy hypervisor does, until the result drops.
    pub fn throttle_servers(&self, run_time: Duration, stop_time: Duration) -> Throttle {
        let processes: Vec<_> = self.servers.borrow().iter().map(Pid::from_child).collect();
        let is_active = Arc::new(AtomicBool::new(true));
        let is_still_active = Arc::clone(&is_active);
        let thread = thread::spawn(move || {
            while is_still_active.load(Relaxed) {
                for (signal, duration) in [(Signal::STOP, stop_time), (Signal::CONT, run_time)] {
                    for &process in &processes {
                        // `check_failures` reports a server that has exited.
                        let _ = kill_process(process, signal);
                    }
                    thread::sleep(duration);
                }
            }
        });
        Throttle {
            is_active,
            thread: Some(thread),
        }
    }

    pub fn check_failures(&self) -> anyhow::Result<()> {
        for server in self.servers.borrow_mut().iter_mut() {
            if let Some(status) = server.try_wait()? {
                anyhow::bail!("a server ended with {status}");
            }
        }
        self.tasks
            .borrow_mut()
            .try_join_next()
            .transpose()?
            .unwrap_or(Ok(()))
    }

    fn read_server_usage(&self) -> anyhow::Result<Usage> {
        let mut usage = Usage::default();
        for server in self.servers.borrow().iter() {
            let process = PathBuf::from(format!("/proc/{}", server.id()));
            usage.resident_bytes +=
                read_field(&process.join("statm"), 1)? * rustix::param::page_size() as u64;
            // `schedstat` counts nanoseconds, where `stat` counts 10 ms ticks.
            for thread in process.join("task").read_dir()? {
                usage.cpu_time +=
                    Duration::from_nanos(read_field(&thread?.path().join("schedstat"), 0)?);
            }
        }
        Ok(usage)
    }
}

impl Drop for Harness {
    fn drop(&mut self) {
        for server in self.servers.get_mut() {
            let _ = server.kill().and_then(|()| server.wait());
        }
    }
}

pub(super) struct Throttle {
    is_active: Arc<AtomicBool>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Drop for Throttle {
    fn drop(&mut self) {
        self.is_active.store(false, Relaxed);
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

#[derive(Default)]
struct Usage {
    cpu_time: Duration,
    resident_bytes: u64,
}

fn read_field(path: &Path, index: usize) -> anyhow::Result<u64> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text
        .split_whitespace()
        .nth(index)
        .unwrap_or_default()
        .parse()?)
}

/// Runs `program` with one argument and returns its standard error.
pub(super) fn capture_output(program: &Path, argument: &str) -> anyhow::Result<String> {
    let output = Command::new(program)
        .arg(argument)
        .output()
        .with_context(|| format!("cannot run {}", program.display()))?;
    Ok(String::from_utf8_lossy(&output.stderr).into())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::net::{Ipv4Addr, TcpListener, TcpStream};

    use clap::{Args, FromArgMatches};

    use super::*;

    /// With released ports, about 20 of the 2,000 sockets would receive a reserved one.
    #[test]
    fn reserved_ports_go_to_no_other_socket_and_their_servers_can_listen() {
        let directory = TempDir::new().unwrap();
        let command = CompareOptions::augment_args(clap::Command::new("compare"));
        let arguments = ["compare", "--output", directory.path().to_str().unwrap()];
        let options = CompareOptions::from_arg_matches(&command.get_matches_from(arguments));
        let harness = Harness::new(&options.unwrap(), 1, 1).unwrap();
        let reserved: HashSet<_> = (0..200)
            .map(|_| harness.reserve_address().unwrap())
            .collect();
        assert_eq!(reserved.len(), 200);
        for _ in 0..1000 {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
            let server_address = listener.local_addr().unwrap();
            let client = TcpStream::connect(server_address).unwrap();
            assert!(!reserved.contains(&server_address));
            assert!(!reserved.contains(&client.local_addr().unwrap()));
        }
        for address in reserved {
            TcpListener::bind(address).unwrap();
        }
    }
}
