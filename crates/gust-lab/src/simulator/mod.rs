//! The simulator backend: the product's state machines in seeded virtual time.
//!
//! Time advances in windows no longer than the shortest network delay. Shards run a window in
//! parallel; between windows the director acts. `docs/simulator.md` describes the model.

mod broadcast_log;
mod diagnosis;
mod disk;
mod event;
mod history_file;
mod host;
mod initial_records;
mod progress;
mod record_log;
mod shard;
mod shared_segments;
pub(crate) mod topology;
mod trace;
mod transport;

use std::io::{BufWriter, Write};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use gust_check::{FaultKind, History, Record, RelayIndex, SECOND, Time};
use gust_swarm::SharedChunks;
use gust_swarm::control::RecordSet;
use rand::prelude::*;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use self::broadcast_log::SharedRecords;
use self::diagnosis::DiagnosisWriter;
use self::event::{Event, EventKey, EventKind, HostControl};
use self::progress::Progress;
use self::shard::{Inbox, Shard};
use self::shared_segments::SharedSegments;
use self::topology::{HostId, Topology};
pub use self::trace::TraceFilter;
use crate::actors::Environment;
use crate::allocator::release_free_pages;
use crate::director::{Action, Director, EventIndex, RelayAction};

use crate::workload::{Party, Plan, STREAMER_LEAD_TIME, derive_rng};

/// Relays start within one second from this long before the load, and are ready before streamers.
const RELAY_LEAD_TIME: Time = STREAMER_LEAD_TIME + 4 * SECOND;
/// With fewer sessions than this per thread, synchronization costs more than the thread gains.
const SESSIONS_PER_THREAD: usize = 5_000;
/// Several shards per thread even out the work within a window.
const SHARDS_PER_THREAD: usize = 8;

const NOTE: &str = "Simulated in virtual time. Nodes share rosters and payload bytes, and each payload hash is \
    computed once for all of them. A record remembers its signing key in place of an Ed25519 signature. Messages \
    are measured but not encoded. Shards have their true sizes, but are not erasure-coded.";

/// How to run a simulation. No option changes its result.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SimulatorOptions {
    /// Threads of the simulator [default: by the size of the scenario].
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
    /// Print the simulated messages and events of relay:INDEX, streamer:RANK, session:INDEX,
    /// event:INDEX, auditor:INDEX or channel:RANK to stdout.
    #[arg(long, value_name = "KIND:NUMBER", value_delimiter = ',')]
    pub trace: Vec<TraceFilter>,
    /// Write where late parts lost their time, the load of relays, and the messages of viewers
    /// with a slow join or an outage.
    #[arg(long, value_name = "DIRECTORY")]
    pub diagnose: Option<PathBuf>,
}

/// Simulates `plan` and returns its history.
pub fn run(plan: &Arc<Plan>, options: &SimulatorOptions) -> anyhow::Result<History> {
    let useful_thread_count = plan.sessions.len() / SESSIONS_PER_THREAD + 1;
    let thread_count = match options.threads {
        Some(count) => count.get(),
        None => useful_thread_count.min(std::thread::available_parallelism()?.get()),
    };
    let shard_count = if thread_count == 1 {
        1
    } else {
        thread_count * SHARDS_PER_THREAD
    };
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .start_handler(|_| {
            gust_log::fixtures::elide_signing_on_this_thread();
            gust_wire::Block::elide_coding_on_this_thread();
        })
        .build()?;
    let diagnosis_writer = (options.diagnose.as_ref())
        .map(|directory| {
            DiagnosisWriter::create(directory)
                .with_context(|| format!("cannot write the diagnosis to {directory:?}"))
        })
        .transpose()?;
    pool.install(|| Simulation::new(plan, options, shard_count).run_to_end(diagnosis_writer))
}

/// What every shard reads during a window.
struct World {
    environment: Arc<Environment>,
    topology: Topology,
    window_length: Time,
    /// The roster on the disks of the relays that run from the start.
    initial_records: RecordSet,
    broadcast_records: SharedRecords,
    segments: SharedSegments,
    trace_filters: Vec<TraceFilter>,
    is_diagnosed: bool,
    /// The `malicious` event that each malicious relay follows.
    attacks: FxHashMap<RelayIndex, EventIndex>,
}

struct Simulation {
    world: World,
    director: Director,
    shards: Vec<Shard>,
    inboxes: Vec<Inbox>,
    control_count: u32,
    end_time: Time,
}

impl Simulation {
    fn new(plan: &Arc<Plan>, options: &SimulatorOptions, shard_count: usize) -> Self {
        let topology = Topology::new(plan.clone());
        let addresses: Vec<_> = (0..plan.relays.len() as HostId)
            .map(|host| topology.get_address(host).to_string())
            .collect();
        let environment = Environment::new(plan.clone(), &addresses).with_shared_payloads();
        let initial_records = initial_records::create_initial_records(&environment);
        let mut simulation = Self {
            world: World {
                environment: Arc::new(environment),
                window_length: topology.compute_window_length(),
                topology,
                initial_records,
                broadcast_records: SharedRecords::default(),
                segments: SharedSegments::default(),
                trace_filters: options.trace.clone(),
                is_diagnosed: options.diagnose.is_some(),
                attacks: FxHashMap::default(),
            },
            director: Director::new(plan.clone()),
            shards: (0..shard_count).map(|_| Shard::new(shard_count)).collect(),
            inboxes: (0..shard_count).map(|_| Inbox::default()).collect(),
            control_count: 0,
            end_time: plan.get_shutdown_time(),
        };
        simulation.schedule_starts(plan);
        simulation
    }

    fn schedule_starts(&mut self, plan: &Plan) {
        let mut rng = derive_rng(plan.scenario.seed, "start", 0);
        for (index, relay) in (0..).zip(&plan.relays) {
            let lead_time = RELAY_LEAD_TIME - rng.random_range(0..SECOND);
            let time = if relay.start_time == 0 {
                -lead_time
            } else {
                relay.start_time
            };
            self.control_party(Party::Relay(index), time, HostControl::Start);
        }
        for channel in &plan.channels {
            self.control_party(
                Party::Streamer(channel.rank),
                channel.start_time,
                HostControl::Start,
            );
        }
        for (_, session) in (0..)
            .zip(&plan.sessions)
            .filter(|(index, session)| session.client == *index)
        {
            self.control_party(
                Party::Viewer(session.client),
                session.join_time,
                HostControl::Start,
            );
        }
    }

    fn run_to_end(
        mut self,
        mut diagnosis_writer: Option<DiagnosisWriter>,
    ) -> anyhow::Result<History> {
        let window_length = self.world.window_length;
        let windows =
            (-RELAY_LEAD_TIME).div_euclid(window_length)..self.end_time / window_length + 1;
        let mut progress = Progress::new(self.end_time)?;
        let mut trace_output = BufWriter::new(std::io::stdout());
        for window in windows {
            let now = window * window_length;
            self.run_director(now);
            self.run_shards(window);
            for (_, _, line) in self.collect_results(|results| &mut results.trace_lines) {
                writeln!(trace_output, "{line}")?;
            }
            if now.rem_euclid(4 * SECOND) < window_length {
                self.world.segments.clear();
            }
            if now.rem_euclid(SECOND) < window_length {
                let event_count: u64 = self
                    .shards
                    .iter()
                    .map(|shard| shard.results.event_count)
                    .sum();
                progress.report_time(now, event_count);
                #[cfg(feature = "heap-profile")]
                if now > 0 && now / SECOND % 10 == 9 {
                    crate::heap_profile::print_profile(now / SECOND);
                }
                self.write_diagnosis(diagnosis_writer.as_mut())?;
                (self
                    .shards
                    .par_iter_mut()
                    .try_for_each(Shard::flush_history))
                .context("cannot write the history to a temporary file")?;
                self.share_chunks();
                release_free_pages();
            }
        }
        trace_output.flush()?;
        progress.finish();
        let (world, end_time) = (&self.world, self.end_time);
        self.shards
            .par_iter_mut()
            .for_each(|shard| shard.finish(world, end_time));
        self.write_diagnosis(diagnosis_writer.as_mut())?;
        release_free_pages();
        self.into_history()
    }

    /// Each thread runs its own shards first, so that most memory is freed by the thread that allocated it.
    /// It then takes the others' remaining ones from their ends.
    fn run_shards(&mut self, window: i64) {
        let (world, inboxes) = (&self.world, &self.inboxes);
        let mut shards = Vec::from_iter(self.shards.iter_mut().enumerate());
        let queues = (shards.chunks_mut(SHARDS_PER_THREAD)).map(|own| Mutex::new(own.iter_mut()));
        let queues = Vec::from_iter(queues);
        let run_queues = |thread_index: usize| {
            for offset in 0..queues.len() {
                let queue = &queues[(thread_index + offset) % queues.len()];
                let take_shard = || {
                    let mut queue = queue.lock().expect("no code panics while it holds a queue");
                    if offset == 0 {
                        queue.next()
                    } else {
                        queue.next_back()
                    }
                };
                while let Some((index, shard)) = take_shard() {
                    shard.run_window(world, inboxes, *index, window);
                }
            }
        };
        // A thread that gets no CPU time meanwhile delays nobody, since its job may run on another.
        (0..queues.len())
            .into_par_iter()
            .with_max_len(1)
            .for_each(|_| run_queues(rayon::current_thread_index().unwrap_or_default()));
    }

    fn share_chunks(&mut self) {
        let (world, shared) = (&self.world, SharedChunks::default());
        (self.shards.par_iter_mut()).for_each(|shard| shard.share_chunks(world, &shared));
    }

    fn write_diagnosis(&mut self, writer: Option<&mut DiagnosisWriter>) -> std::io::Result<()> {
        let Some(writer) = writer else {
            return Ok(());
        };
        for (_, _, finding) in self.collect_results(|results| &mut results.diagnosis.findings) {
            writer.write_finding(finding)?;
        }
        let summaries = (self.shards.iter_mut())
            .map(|shard| std::mem::take(&mut shard.results.diagnosis.summary));
        writer.flush(&self.world.environment.plan, summaries)
    }

    fn into_history(self) -> anyhow::Result<History> {
        let mut history = self.director.finish(self.end_time);
        history.record(0, Record::Note { text: NOTE.into() });
        for shard in self.shards {
            (shard.collect_history(&mut history))
                .context("cannot read the history from its temporary file")?;
        }
        Ok(history)
    }

    /// Takes entries from every shard, in an order that does not depend on the shard count.
    fn collect_results<T>(
        &mut self,
        select: impl Fn(&mut shard::Results) -> &mut Vec<(Time, HostId, T)>,
    ) -> Vec<(Time, HostId, T)> {
        let mut entries = Vec::new();
        for shard in &mut self.shards {
            entries.append(select(&mut shard.results));
        }
        entries.sort_by_key(|&(time, host, _)| (time, host));
        entries
    }

    fn run_director(&mut self, now: Time) {
        for (_, _, observation) in self.collect_results(|results| &mut results.observations) {
            self.director.handle_observation(now, observation);
        }
        self.director.handle_timeout(now);
        while let Some(action) = self.director.poll_action() {
            match action {
                Action::StartFault { event, fault } => {
                    self.control_targets(now, &fault, true);
                    self.world.topology.set_fault(event, Some(fault));
                }
                Action::EndFault { event, fault } => {
                    self.control_targets(now, &fault, false);
                    self.world.topology.set_fault(event, None);
                }
                Action::Relay { relay, action } => {
                    match &action {
                        RelayAction::StartAttack { event, .. } => {
                            self.world.attacks.insert(relay, *event)
                        }
                        RelayAction::StopAttack => self.world.attacks.remove(&relay),
                    };
                    self.control_host(relay, now, HostControl::Relay(action))
                }
                Action::Client { party, action } => {
                    self.control_party(party, now, HostControl::Client(action))
                }
                Action::Spawn { party, site, task } => {
                    self.world
                        .topology
                        .add_host(self.world.topology.get_host(party), site);
                    self.control_party(party, now, HostControl::Spawn(*task));
                }
            }
        }
    }

    /// Applies the part of a fault that changes hosts, as opposed to the network.
    fn control_targets(&mut self, now: Time, fault: &FaultKind, is_starting: bool) {
        let list_hosts = |targets| self.world.topology.list_hosts(targets);
        let (hosts, control) = match (fault, is_starting) {
            (FaultKind::Crash { targets, mode }, true) => {
                (list_hosts(targets), HostControl::Crash(*mode))
            }
            (FaultKind::Crash { targets, .. }, false) => (list_hosts(targets), HostControl::Start),
            (FaultKind::Pause { targets }, false) => (list_hosts(targets), HostControl::Resume),
            (FaultKind::Sleep { relays }, false) => (relays.clone(), HostControl::Resume),
            (FaultKind::Move { relays }, true) => (relays.clone(), HostControl::Move),
            (FaultKind::DiskFull { relays }, _) => {
                (relays.clone(), HostControl::SetDiskFull(is_starting))
            }
            (FaultKind::ClockStep { targets, offset }, true) => {
                (list_hosts(targets), HostControl::StepClock(*offset))
            }
            (FaultKind::ClockStep { targets, offset }, false) => {
                (list_hosts(targets), HostControl::StepClock(-offset))
            }
            _ => return,
        };
        for host in hosts {
            self.control_host(host, now, control.clone());
        }
    }

    fn control_party(&mut self, party: Party, time: Time, control: HostControl) {
        self.control_host(self.world.topology.get_host(party), time, control);
    }

    fn control_host(&mut self, host: HostId, time: Time, control: HostControl) {
        self.control_count += 1;
        let key = EventKey {
            time,
            source: HostId::MAX,
            sequence: self.control_count,
        };
        let event = Event {
            host,
            key,
            kind: EventKind::Control(Box::new(control)),
        };
        self.shards[host as usize % self.inboxes.len()].insert_event(&self.world, event);
    }
}
