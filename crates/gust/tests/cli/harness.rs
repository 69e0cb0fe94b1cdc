//! Starts clusters and client processes, and reads their events.

use std::fs::{self, File};
use std::io::Write;
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, Output, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
pub use rustix::process::Signal;
use rustix::process::{Pid, PidfdFlags, kill_process, pidfd_open, pidfd_send_signal};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

/// Bounds waits that no promise bounds, generously enough for a busy two-core machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Revokes every key of a [`Cluster`]'s channel.
pub const REVOKE: &[&str] = &[
    "key",
    "revoke",
    "--identity",
    "identity.key",
    "--network",
    "network.toml",
];

pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gust"));
    command.args(arguments).stdin(Stdio::null());
    command
}

/// Creates a command that runs in `directory` and has its XDG directories there.
pub fn create_command_in(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = create_command(arguments);
    command
        .current_dir(directory)
        .env("XDG_CONFIG_HOME", directory.join("config"))
        .env("XDG_STATE_HOME", directory.join("state"));
    command
}

/// Asserts success and returns the trimmed standard output.
#[track_caller]
pub fn assert_success(output: Output) -> String {
    assert!(
        output.status.success(),
        "{}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Asserts the exit code and that standard error contains `expected`.
#[track_caller]
pub fn assert_failure(output: Output, exit_code: i32, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(exit_code), "{stderr}");
    assert!(stderr.contains(expected), "{stderr}");
}

#[track_caller]
pub fn wait_until(description: &str, timeout: Duration, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(
            start.elapsed() < timeout,
            "timeout after {timeout:?}: {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
    report_duration(description, start.elapsed(), timeout);
}

/// Asserts a promised bound.
#[track_caller]
pub fn assert_duration(description: &str, duration: Duration, limit: Duration) {
    assert!(
        duration < limit,
        "{description} took {duration:?}; the limit is {limit:?}"
    );
    report_duration(description, duration, limit);
}

/// Prints a duration that came near its limit, so that a passing run shows which margins are thin.
#[track_caller]
pub fn report_duration(description: &str, duration: Duration, limit: Duration) {
    if duration > limit / 3 && !limit.is_zero() {
        let location = std::panic::Location::caller();
        eprintln!("margin: {duration:.1?} of {limit:.1?} at {location}: {description}");
    }
}

pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

pub fn read_memory_kb(pid: u32, field: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn open_pidfd(pid: u32) -> OwnedFd {
    pidfd_open(Pid::from_raw(pid as i32).unwrap(), PidfdFlags::empty()).unwrap()
}

/// Returns the last `count` lines of the file at `path`, cut to a readable width.
fn read_tail(path: &Path, count: usize) -> String {
    let text = fs::read_to_string(path).unwrap_or_default();
    let lines = Vec::from_iter(text.lines());
    let tail = lines[lines.len().saturating_sub(count)..].iter();
    tail.map(|line| format!("{line:.250}\n")).collect()
}

/// Kills `child`. In a failing test it first prints how the process exited, or where each thread waits.
fn stop_child(child: &mut Child, name: &str) {
    if std::thread::panicking() {
        let state = match child.try_wait().unwrap() {
            Some(status) => status.to_string(),
            None => {
                let threads = fs::read_dir(format!("/proc/{}/task", child.id())).unwrap();
                let functions = threads.flatten().map(|thread| {
                    fs::read_to_string(thread.path().join("wchan")).unwrap_or_default()
                });
                format!("running, in {:?}", Vec::from_iter(functions))
            }
        };
        eprintln!("--- {name}: {state} ---");
    }
    let _ = child.kill();
    let _ = child.wait();
}

/// `pid` must be that of a child that has not been waited for, since the kernel reuses others.
pub fn send_signal(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}

/// Ends a viewer with SIGTERM. Until it has exited, a `play` event can precede its bytes.
pub fn terminate_viewer(child: &mut Child) {
    if child.try_wait().unwrap().is_none() {
        send_signal(child.id(), Signal::TERM);
        wait_until("viewer exit", TIMEOUT, || {
            child.try_wait().unwrap().is_some()
        });
    }
}

/// A process without log files of its own, killed on drop.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        stop_child(&mut self.0, "a child process");
    }
}

/// A background process, killed on drop. The ends of its log and events are printed if the test fails.
pub struct Process {
    pub child: Child,
    /// `DIRECTORY/NAME`, to which `.log`, `.out` and `.jsonl` are appended.
    path_stem: PathBuf,
}

impl Process {
    /// Starts `gust` with piped standard input, and standard output in `NAME.out`.
    pub fn spawn(directory: &Path, name: &str, arguments: &[&str]) -> Self {
        Self::spawn_command(create_command_in(directory, arguments), directory, name)
    }

    pub fn spawn_command(mut command: Command, directory: &Path, name: &str) -> Self {
        let path_stem = directory.join(name);
        let [stdout, stderr] = ["out", "log"]
            .map(|extension| File::create(path_stem.with_extension(extension)).unwrap());
        let child = command
            .stdin(Stdio::piped())
            .stdout(stdout)
            .stderr(stderr)
            .spawn()
            .unwrap();
        Self { child, path_stem }
    }

    pub fn take_stdin(&mut self) -> ChildStdin {
        self.child.stdin.take().unwrap()
    }

    /// Writes `bytes` to standard input at `bytes_per_second` on a thread, then closes it.
    /// It makes up for delays, as a capture does. The publisher would otherwise count them as input age.
    pub fn feed_stdin(&mut self, bytes: &[u8], bytes_per_second: usize) {
        let (mut stdin, bytes) = (self.take_stdin(), bytes.to_vec());
        std::thread::spawn(move || {
            let mut due_at = Instant::now();
            bytes
                .chunks(bytes_per_second.div_ceil(20))
                .try_for_each(|chunk| {
                    due_at += Duration::from_millis(50);
                    std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
                    stdin.write_all(chunk)
                })
        });
    }

    pub fn read_stdout(&self) -> Vec<u8> {
        fs::read(self.path_stem.with_extension("out")).unwrap()
    }

    pub fn read_stderr(&self) -> String {
        fs::read_to_string(self.path_stem.with_extension("log")).unwrap_or_default()
    }

    /// Returns the events named `name` that have been written so far.
    pub fn read_events(&self, name: &str) -> Vec<Value> {
        // Tests poll this, and parsing every line would take CPU from the processes that they time.
        self.parse_events(&format!("\"event\":\"{name}\""))
    }

    pub fn read_all_events(&self) -> Vec<Value> {
        self.parse_events("")
    }

    /// Parses the complete lines that contain `pattern`.
    fn parse_events(&self, pattern: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.path_stem.with_extension("jsonl")).unwrap_or_default();
        let lines = text
            .split_inclusive('\n')
            .filter(|line| line.ends_with('\n') && line.contains(pattern));
        lines
            .map(|line| serde_json::from_str::<Value>(line).unwrap())
            .collect()
    }

    /// Waits for `count` events named `name`, and returns the newest.
    #[track_caller]
    pub fn wait_for_events(&self, name: &str, count: usize) -> Value {
        wait_until(&format!("{count} {name} events"), TIMEOUT, || {
            self.read_events(name).len() >= count
        });
        self.read_events(name).pop().unwrap()
    }

    /// Returns whether the viewer's newest state is `state`.
    pub fn has_state(&self, state: &str) -> bool {
        (self.read_events("state").last()).is_some_and(|event| event["state"] == state)
    }

    /// Waits until the viewer's newest state is `state`.
    #[track_caller]
    pub fn wait_for_state(&self, state: &str, timeout: Duration) {
        wait_until(&format!("state {state}"), timeout, || self.has_state(state));
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until("process exit", TIMEOUT, || {
            self.child.try_wait().unwrap().is_some()
        });
        self.child.wait().unwrap().code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        stop_child(&mut self.child, &self.path_stem.to_string_lossy());
        if std::thread::panicking() {
            for (extension, count) in [("log", 12), ("jsonl", 3)] {
                eprint!(
                    "{}",
                    read_tail(&self.path_stem.with_extension(extension), count)
                );
            }
        }
    }
}

/// One entry of `cluster.json`.
#[derive(Clone, Deserialize)]
pub struct RelayEntry {
    pub id: String,
    pub domain: String,
    pub address: String,
    pub admin_address: String,
    pub pid: u32,
    pub config: String,
    pub data_directory: PathBuf,
}

/// `gust cluster up` in a temporary directory that also holds `network.toml` and `identity.key`.
/// Commands run in that directory, so arguments can be relative paths.
pub struct Cluster {
    pub relays: Vec<RelayEntry>,
    /// The channel ID of `identity.key`.
    pub channel: String,
    supervisor: Process,
    /// Unlike a PID, each names no other process after its relay has exited.
    relay_pidfds: Vec<OwnedFd>,
    restarted_relays: Vec<Process>,
    directory: TempDir,
    _permit: CorePermit,
}

impl Cluster {
    pub fn start(relay_count: usize, domain_count: usize) -> Self {
        Self::start_with_lease(relay_count, domain_count, "30m")
    }

    pub fn start_with_lease(relay_count: usize, domain_count: usize, lease: &str) -> Self {
        Self::start_with_options(relay_count, domain_count, &format!("--lease {lease}"))
    }

    pub fn start_with_options(relay_count: usize, domain_count: usize, options: &str) -> Self {
        let _permit = CorePermit::acquire(1 + relay_count / 10);
        let directory = TempDir::new().unwrap();
        let line = format!(
            "cluster up --relays {relay_count} --domains {domain_count} --directory . {options}"
        );
        let arguments = Vec::from_iter(line.split(' '));
        let supervisor = Process::spawn(directory.path(), "cluster", &arguments);
        let mut cluster = Self {
            relays: Vec::new(),
            channel: String::new(),
            supervisor,
            relay_pidfds: Vec::new(),
            restarted_relays: Vec::new(),
            directory,
            _permit,
        };
        cluster.read_manifest();
        cluster.channel =
            assert_success(cluster.run(&["key", "generate", "--output", "identity.key"]));
        cluster
    }

    /// Stops the cluster, and runs `gust cluster up` with `relay_count` relays in its directory.
    pub fn restart_cluster(&mut self, relay_count: usize, domain_count: usize) {
        send_signal(self.supervisor.child.id(), Signal::TERM);
        assert_eq!(self.supervisor.wait_for_exit(), Some(0));
        fs::remove_file(self.path("cluster.json")).unwrap();
        let line =
            format!("cluster up --relays {relay_count} --domains {domain_count} --directory .");
        let arguments = Vec::from_iter(line.split(' '));
        self.supervisor = Process::spawn(self.directory.path(), "cluster", &arguments);
        self.read_manifest();
    }

    fn read_manifest(&mut self) {
        wait_until("cluster.json", TIMEOUT, || {
            assert_eq!(self.supervisor.child.try_wait().unwrap(), None);
            self.path("cluster.json").exists()
        });
        let mut manifest: Value =
            serde_json::from_slice(&fs::read(self.path("cluster.json")).unwrap()).unwrap();
        self.relays = serde_json::from_value(manifest["relays"].take()).unwrap();
        self.relay_pidfds = Vec::from_iter(self.relays.iter().map(|relay| open_pidfd(relay.pid)));
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs `gust` to completion.
    pub fn run(&self, arguments: &[&str]) -> Output {
        create_command_in(self.directory.path(), arguments)
            .output()
            .unwrap()
    }

    /// Starts `gust ARGUMENTS --network network.toml --events NAME.jsonl`.
    pub fn spawn_client(&self, name: &str, arguments: &[&str]) -> Process {
        let events = format!("{name}.jsonl");
        Process::spawn(
            self.directory.path(),
            name,
            &[
                arguments,
                &["--network", "network.toml", "--events", &events],
            ]
            .concat(),
        )
    }

    /// Starts `gust publish --identity identity.key ARGUMENTS`.
    pub fn spawn_publisher(&self, name: &str, arguments: &[&str]) -> Process {
        self.spawn_client(
            name,
            &[&["publish", "--identity", "identity.key"], arguments].concat(),
        )
    }

    /// Starts `gust watch CHANNEL --output - ARGUMENTS`. It returns once the session has begun, since
    /// a viewer is owed only what is published from then on.
    pub fn spawn_viewer(&self, name: &str, arguments: &[&str]) -> Process {
        let viewer = self.spawn_client(
            name,
            &[&["watch", &self.channel, "--output", "-"], arguments].concat(),
        );
        viewer.wait_for_events("state", 1);
        viewer
    }

    /// Returns the index of the relay with this ID or address.
    pub fn find_relay(&self, id_or_address: &Value) -> usize {
        self.relays
            .iter()
            .position(|relay| *id_or_address == relay.id || *id_or_address == relay.address)
            .unwrap()
    }

    /// Has no effect on a relay that has exited.
    pub fn signal_relay(&self, index: usize, signal: Signal) {
        let _ = pidfd_send_signal(&self.relay_pidfds[index], signal);
    }

    /// Kills a relay and waits for its exit.
    pub fn kill_relay(&self, index: usize) {
        self.signal_relay(index, Signal::KILL);
        self.wait_for_relay_exit(index);
    }

    /// Waits until every thread of a relay has exited, which releases its ports and its store's lock.
    pub fn wait_for_relay_exit(&self, index: usize) {
        wait_until("relay exit", TIMEOUT, || {
            let pidfd = PollFd::new(&self.relay_pidfds[index], PollFlags::IN);
            poll(&mut [pidfd], Some(&Timespec::default())) == Ok(1)
        });
    }

    /// Starts a killed relay from its config, without waiting for readiness.
    pub fn restart_relay(&mut self, index: usize) {
        let name = format!("restart-{}", self.restarted_relays.len());
        let process = Process::spawn(
            self.directory.path(),
            &name,
            &["relay", "run", "--config", &self.relays[index].config],
        );
        self.relays[index].pid = process.child.id();
        self.relay_pidfds[index] = open_pidfd(process.child.id());
        self.restarted_relays.push(process);
    }

    /// Waits until a relay accepts connections, whether or not it is ready.
    pub fn wait_until_listening(&self, index: usize) {
        wait_until("relay start", TIMEOUT, || {
            self.request_admin(index, "/healthz").is_ok()
        });
    }

    pub fn wait_until_ready(&self, index: usize) {
        wait_until("relay readiness", TIMEOUT, || {
            self.request_admin(index, "/readyz")
                .is_ok_and(|response| response.contains(" 200 "))
        });
    }

    /// Returns the HTTP response, headers included, from a relay's admin address.
    pub fn request_admin(&self, index: usize, path: &str) -> std::io::Result<String> {
        request_path(&self.relays[index].admin_address, path)
    }
}

/// Returns the HTTP response for `path` of the server at `address`.
pub fn request_path(address: &str, path: &str) -> std::io::Result<String> {
    let mut stream = std::net::TcpStream::connect(address)?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes())?;
    std::io::read_to_string(stream)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("--- every log is kept in {} ---", self.path("").display());
        }
        if let Ok(None) = self.supervisor.child.try_wait() {
            send_signal(self.supervisor.child.id(), Signal::TERM);
            let _ = self.supervisor.child.wait();
        }
    }
}

/// Fetches `sequences` into the file `recording`.
pub fn run_fetch(
    cluster: &Cluster,
    channel: &str,
    sequences: &RangeInclusive<u64>,
    arguments: &[&str],
) -> Output {
    let [from, to] = [sequences.start(), sequences.end()].map(u64::to_string);
    let command = [
        "fetch",
        channel,
        "--network",
        "network.toml",
        "--from",
        &from,
        "--to",
        &to,
        "--output",
        "recording",
    ];
    cluster.run(&[&command, arguments].concat())
}

/// Verifies the file `recording`, and extracts it into the file `payload`.
pub fn run_verify(cluster: &Cluster, channel: &str, arguments: &[&str]) -> Output {
    cluster.run(
        &[
            &[
                "verify",
                "recording",
                "--channel",
                channel,
                "--output",
                "payload",
            ],
            arguments,
        ]
        .concat(),
    )
}

/// Reserves cores, so that concurrent clusters do not starve each other.
struct CorePermit(usize);

static RESERVED_CORE_COUNT: Mutex<usize> = Mutex::new(0);
static CORES_RELEASED: Condvar = Condvar::new();

impl CorePermit {
    fn acquire(core_count: usize) -> Self {
        let total_count = std::thread::available_parallelism().unwrap().get();
        let is_full = |reserved_count: &mut usize| {
            *reserved_count > 0 && *reserved_count + core_count > total_count
        };
        *CORES_RELEASED
            .wait_while(RESERVED_CORE_COUNT.lock().unwrap(), is_full)
            .unwrap() += core_count;
        Self(core_count)
    }
}

impl Drop for CorePermit {
    fn drop(&mut self) {
        *RESERVED_CORE_COUNT.lock().unwrap() -= self.0;
        CORES_RELEASED.notify_all();
    }
}
