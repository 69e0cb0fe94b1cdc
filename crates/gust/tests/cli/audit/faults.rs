//! Crashed, paused, emptied, corrupted and malicious relays.

use std::fs;

use super::record::*;
use super::*;

const BEHAVIOURS: &str = "forge alter replay cross_stream reorder withhold drip delay stale_head \
    drop_control forge_control ack_and_drop lie_domain lure malformed flood";

#[test]
fn status_exits_when_the_only_running_relay_cannot_synchronize() {
    let mut cluster = Cluster::start(3, 3);
    let mut broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 2);
    assert_eq!(broadcast.process.wait_for_exit(), Some(0));
    (0..3).for_each(|index| cluster.kill_relay(index));
    cluster.restart_relay(2);
    cluster.wait_until_listening(2);
    broadcast.check_saved(&cluster, &cluster.channel);
    let arguments = ["status", &cluster.channel, "--network", "network.toml"];
    let exit_code = Process::spawn(&cluster.path(""), "status", &arguments).wait_for_exit();
    assert!(matches!(exit_code, Some(0 | 1)), "{exit_code:?}");
}

#[test]
fn the_last_running_relay_delivers_again_after_a_pause() {
    let cluster = Cluster::start(3, 3);
    let mut viewer = start_viewer(&cluster, "viewer", "");
    let broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 15);
    viewer.wait_for_state("live", TIMEOUT);
    (0..2).for_each(|index| cluster.kill_relay(index));
    sleep_seconds(5);
    cluster.signal_relay(2, Signal::STOP);
    sleep_seconds(2);
    cluster.signal_relay(2, Signal::CONT);
    assert_eq!(viewer.wait_for_exit(), Some(0));
    ViewerRecord::read(&cluster, "viewer")
        .check_safety(&[&broadcast])
        .check_output(&broadcast.input);
}

#[test]
#[ignore = "takes 30 s"]
fn pinned_viewers_lose_nothing_when_every_relay_restarts() {
    let mut cluster = Cluster::start(8, 4);
    let mut viewers = start_pinned_viewers(&cluster);
    let mut broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 25);
    broadcast.process.wait_for_events("saved", 4);
    (0..8).for_each(|index| cluster.kill_relay(index));
    sleep_seconds(7);
    (0..8).for_each(|index| cluster.restart_relay(index));
    (0..8).for_each(|index| cluster.wait_until_ready(index));
    wait_for_every_state(&viewers, "live", LIVE_TIMEOUT);
    broadcast.check_saved(&cluster, &cluster.channel);
    for (name, viewer) in &mut viewers {
        assert_eq!(viewer.wait_for_exit(), Some(0));
        ViewerRecord::read(&cluster, name)
            .check_safety(&[&broadcast])
            .check_output(&broadcast.input);
    }
}

/// Starts one viewer per relay, and returns each with its name.
fn start_pinned_viewers(cluster: &Cluster) -> Vec<(String, Process)> {
    (0..cluster.relays.len())
        .map(|index| start_pinned_viewer(cluster, index))
        .collect()
}

#[test]
#[ignore = "needs gust-lab"]
fn no_malicious_behaviour_deceives_a_pinned_viewer_or_stalls_an_honest_relay() {
    let cluster = Cluster::start(40, 8);
    let malicious_relays: Vec<_> = BEHAVIOURS
        .split(' ')
        .enumerate()
        .map(|(index, behaviour)| replace_with_malicious_relay(&cluster, index, behaviour))
        .collect();
    let viewers = start_pinned_viewers(&cluster);
    let mut broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 20);
    broadcast.check_saved(&cluster, &cluster.channel);
    for (index, (name, mut viewer)) in viewers.into_iter().enumerate() {
        if index >= malicious_relays.len() {
            assert_eq!(viewer.wait_for_exit(), Some(0));
            ViewerRecord::read(&cluster, &name)
                .check_output(&broadcast.input)
                .check_always_live();
        }
        terminate_viewer(&mut viewer.child);
        ViewerRecord::read(&cluster, &name).check_safety(&[&broadcast]);
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Terminate,
    EmptyDisk,
    CorruptDisk,
    TurnMalicious,
}

/// Four of these can each destroy a copy, which is the most that five copies survive.
const FAULTS: [Fault; 12] = {
    use Fault::*;
    [
        Kill,
        Kill,
        Kill,
        Pause,
        Pause,
        Pause,
        Terminate,
        Terminate,
        EmptyDisk,
        CorruptDisk,
        TurnMalicious,
        TurnMalicious,
    ]
};

/// One channel of the load.
struct LoadChannel {
    id: String,
    broadcast: Broadcast,
    viewers: Vec<(String, Process)>,
}

impl LoadChannel {
    const INITIAL_VIEWER_COUNT: usize = 4;

    fn start(cluster: &Cluster, index: usize) -> Self {
        let id = run_gust(cluster, &format!("key generate --output {index}.key"));
        let viewers = (0..Self::INITIAL_VIEWER_COUNT)
            .map(|viewer_index| {
                Self::start_viewer(cluster, &id, format!("viewer-{index}-{viewer_index}"))
            })
            .collect();
        let options = format!("--identity {index}.key --key-lifetime 7s");
        let broadcast = Broadcast::start(cluster, &format!("publisher-{index}"), &options, 60);
        Self {
            id,
            broadcast,
            viewers,
        }
    }

    fn start_viewer(cluster: &Cluster, channel: &str, name: String) -> (String, Process) {
        let viewer = cluster.spawn_client(&name, &["watch", channel, "--output", "-"]);
        (name, viewer)
    }

    /// Returns the index of a viewer's source, the push home or the first acker of a segment.
    fn pick_busy_relay(&self, cluster: &Cluster, rng: &mut fastrand::Rng) -> usize {
        let publisher = &self.broadcast.process;
        let event = match rng.usize(..3) {
            0 => self.viewers[0].1.wait_for_events("play", 1),
            1 => publisher.wait_for_events("push_home", 1),
            _ => publisher.wait_for_events("saved", 1)["receipts"][0].take(),
        };
        cluster.find_relay(&event["relay"])
    }

    fn check_record(mut self, cluster: &Cluster) {
        self.broadcast.check_saved(cluster, &self.id);
        for (index, (name, viewer)) in self.viewers.iter_mut().enumerate() {
            assert_eq!(viewer.wait_for_exit(), Some(0));
            let record = ViewerRecord::read(cluster, name);
            record.check_safety(&[&self.broadcast]).check_always_live();
            let input = &self.broadcast.input;
            let start = if index < Self::INITIAL_VIEWER_COUNT {
                0
            } else {
                input.len() - record.output.len()
            };
            record.check_output(&input[start..]);
        }
    }
}

/// Inverts one byte in every 20,000 of each file under `directory`.
fn corrupt_files(directory: &Path, rng: &mut fastrand::Rng) {
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            corrupt_files(&path, rng);
        } else {
            let mut bytes = fs::read(&path).unwrap();
            for chunk in bytes.chunks_mut(20_000) {
                chunk[rng.usize(..chunk.len())] ^= 0xff;
            }
            fs::write(path, bytes).unwrap();
        }
    }
}

/// Applies `fault` to an honest relay for 4 s. Returns the process that replaces it for good.
fn inject_fault(
    cluster: &mut Cluster,
    index: usize,
    fault: Fault,
    rng: &mut fastrand::Rng,
) -> Option<ChildGuard> {
    let signal = match fault {
        Fault::TurnMalicious => {
            let behaviour = rng.choice(split_arguments(BEHAVIOURS)).unwrap();
            eprintln!("behaviour: {behaviour}");
            return Some(replace_with_malicious_relay(cluster, index, behaviour));
        }
        Fault::Pause => Signal::STOP,
        Fault::Terminate => Signal::TERM,
        Fault::Kill | Fault::EmptyDisk | Fault::CorruptDisk => Signal::KILL,
    };
    cluster.signal_relay(index, signal);
    sleep_seconds(4);
    if signal == Signal::STOP {
        cluster.signal_relay(index, Signal::CONT);
    } else {
        cluster.kill_relay(index);
        let directory = cluster.path("").join(&cluster.relays[index].data_directory);
        match fault {
            Fault::EmptyDisk => fs::remove_dir_all(directory).unwrap(),
            Fault::CorruptDisk => corrupt_files(&directory, rng),
            _ => {}
        }
        cluster.restart_relay(index);
    }
    cluster.wait_until_ready(index);
    None
}

fn check_fault_sequence(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut cluster = Cluster::start(12, 4);
    let mut channels: Vec<_> = (0..4)
        .map(|index| LoadChannel::start(&cluster, index))
        .collect();
    let (mut faults, mut malicious_relays) = (FAULTS, std::collections::BTreeMap::new());
    rng.shuffle(&mut faults);
    for (step, fault) in faults.into_iter().enumerate() {
        let channel = rng.choice(&mut channels).unwrap();
        let mut index = channel.pick_busy_relay(&cluster, &mut rng);
        while malicious_relays.contains_key(&index) {
            index = (index + 1) % cluster.relays.len();
        }
        eprintln!("step {step}: {fault:?} on relay {index}");
        channel.viewers.push(LoadChannel::start_viewer(
            &cluster,
            &channel.id,
            format!("late-{step}"),
        ));
        if let Some(process) = inject_fault(&mut cluster, index, fault, &mut rng) {
            malicious_relays.insert(index, process);
        }
    }
    for channel in channels {
        channel.check_record(&cluster);
    }
}

#[test]
#[ignore = "takes 70 s and needs gust-lab"]
fn every_promise_holds_through_fault_sequences_under_load() {
    std::thread::scope(|scope| {
        for seed in 1..=3 {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread
                .spawn_scoped(scope, move || check_fault_sequence(seed))
                .unwrap();
        }
    });
}

#[test]
fn status_is_never_offline_while_the_relays_are_full() {
    let mut cluster = Cluster::start(3, 3);
    for index in 0..cluster.relays.len() {
        cluster.kill_relay(index);
        let path = &cluster.relays[index].config;
        let config = std::fs::read_to_string(path).unwrap();
        let config = config.replace("[limits]\n", "[limits]\nbandwidth_mbit = 1\n");
        std::fs::write(path, config).unwrap();
        cluster.restart_relay(index);
    }
    let broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 120);
    broadcast.process.wait_for_events("published", 80);
    let _viewers = [0, 1, 2].map(|index| start_pinned_viewer(&cluster, index));
    broadcast.process.wait_for_events("published", 160);
    let line = format!("status {} --network network.toml --json", cluster.channel);
    let output = cluster.run(&split_arguments(&line));
    match serde_json::from_slice::<Value>(&output.stdout) {
        Ok(status) => assert_eq!(status["state"], "live", "{status}"),
        Err(_) => assert_failure(output, 1, "busy"),
    }
}
