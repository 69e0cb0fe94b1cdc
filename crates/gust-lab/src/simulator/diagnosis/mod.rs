//! `--diagnose`: explains the late parts and the outages of a run, without changing its result.

mod hop;
mod session;
mod shares;
mod summary;
mod usage;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gust_check::{Digest, Record, SECOND, Time};
use gust_log::Part;
use gust_malicious::inspect::get_part;
use gust_wire::{Command, Input};
use rustc_hash::FxHashMap;

pub(super) use self::hop::Hop;
use self::session::SessionProbe;
pub(super) use self::summary::Summary;
pub(super) use self::usage::RelaySample;
use super::World;
use super::topology::HostId;
use crate::actors::Output;
use crate::workload::{Party, Plan};

/// A sender remembers how a part reached it for at least this long.
const ROUTE_RETENTION: Time = 6 * SECOND;

/// In a larger run only a sample of the viewers keeps the messages before an incident, which take several KB.
const MAX_UNSAMPLED_SESSION_COUNT: usize = 250_000;

/// Text for one of the files that grow during the run.
pub(super) enum Finding {
    /// A row of `incidents.tsv`.
    Incident(String),
    /// A section of `sessions.log`.
    SessionTrace(String),
    /// A line of `late-parts.log`.
    LatePart(String),
}

/// What the probes of one shard have found.
#[derive(Default)]
pub(super) struct Diagnosis {
    pub findings: Vec<(Time, HostId, Finding)>,
    pub summary: Summary,
}

/// Observes one host.
pub(super) enum Probe {
    Sender(SenderProbe),
    Viewer(SessionProbe),
}

/// How each recent part reached a relay, or when a streamer signed it.
#[derive(Default)]
pub(super) struct SenderProbe {
    /// The current and the previous period of [`ROUTE_RETENTION`], by header digest.
    routes: [FxHashMap<Digest, Arc<Hop>>; 2],
    period: Time,
}

impl Probe {
    pub fn new(plan: &Plan, party: Party, host: HostId) -> Self {
        match party {
            Party::Viewer(client) => {
                let keeps_context = (client as usize).is_multiple_of(compute_context_stride(plan));
                Self::Viewer(SessionProbe::new(host, keeps_context))
            }
            _ => Self::Sender(SenderProbe::default()),
        }
    }

    /// `hop` is the one that carried the message of `input`, if that holds a part.
    pub fn observe_input(
        &mut self,
        time: Time,
        peer: Option<HostId>,
        input: &Input,
        hop: Option<Box<Hop>>,
    ) {
        let route = match (input, hop) {
            (Input::Message { message, .. }, Some(mut hop)) => {
                hop.record_input(time);
                get_part(message)
                    .filter(|part| part.payload.hash() == part.header.payload_hash)
                    .map(|part| (digest_header(part), hop))
            }
            _ => None,
        };
        match (self, route) {
            (Self::Viewer(probe), route) => probe.observe_input(time, peer, input, route),
            (Self::Sender(probe), Some((header, hop))) => probe.insert_route(time, header, *hop),
            (Self::Sender(_), None) => {}
        }
    }

    /// Returns the hop that brought the part which `command` sends.
    pub fn observe_command(
        &mut self,
        time: Time,
        peer: Option<HostId>,
        command: &Command,
    ) -> Option<Arc<Hop>> {
        match (self, command) {
            (Self::Viewer(probe), _) => {
                probe.observe_command(time, peer, command);
                None
            }
            (
                Self::Sender(probe),
                Command::Send { message, .. } | Command::Broadcast { message, .. },
            ) => probe.find_route(digest_header(get_part(message)?)).cloned(),
            (Self::Sender(_), _) => None,
        }
    }

    pub fn observe_output(
        &mut self,
        time: Time,
        world: &World,
        output: &Output,
        diagnosis: &mut Diagnosis,
    ) {
        match (self, output) {
            (Self::Viewer(probe), _) => probe.observe_output(time, world, output, diagnosis),
            (Self::Sender(probe), Output::Record(_, Record::Sign(sign))) => {
                probe.insert_route(
                    time,
                    sign.part.header,
                    Hop::from_capture(sign.capture_time, time),
                );
            }
            (Self::Sender(_), _) => {}
        }
    }
}

impl SenderProbe {
    fn find_route(&self, header: Digest) -> Option<&Arc<Hop>> {
        self.routes.iter().find_map(|routes| routes.get(&header))
    }

    fn insert_route(&mut self, time: Time, header: Digest, hop: Hop) {
        let period = time.div_euclid(ROUTE_RETENTION);
        if std::mem::replace(&mut self.period, period) != period {
            self.routes.swap(0, 1);
            self.routes[0].clear();
        }
        if self.find_route(header).is_none() {
            self.routes[0].insert(header, Arc::new(hop));
        }
    }
}

/// Returns the number of clients for each one that keeps the messages before an incident.
fn compute_context_stride(plan: &Plan) -> usize {
    match plan.sessions.len() {
        ..=MAX_UNSAMPLED_SESSION_COUNT => 1,
        count => count.div_ceil(session::SAMPLED_SESSION_COUNT),
    }
}

fn digest_header(part: &Part) -> Digest {
    Digest::from_bytes(&part.header.hash().0)
}

/// The files of a diagnosis.
pub(super) struct DiagnosisWriter {
    summary: Summary,
    summary_path: PathBuf,
    incidents: BufWriter<File>,
    session_traces: BufWriter<File>,
    late_parts: BufWriter<File>,
}

impl DiagnosisWriter {
    pub fn create(directory: &Path) -> std::io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let create_file = |name| File::create(directory.join(name)).map(BufWriter::new);
        let mut incidents = create_file("incidents.tsv")?;
        writeln!(incidents, "{}", session::INCIDENT_COLUMNS)?;
        Ok(Self {
            summary: Summary::default(),
            summary_path: directory.join("summary.txt"),
            incidents,
            session_traces: create_file("sessions.log")?,
            late_parts: create_file("late-parts.log")?,
        })
    }

    pub fn write_finding(&mut self, finding: Finding) -> std::io::Result<()> {
        match finding {
            Finding::Incident(text) => writeln!(self.incidents, "{text}"),
            Finding::SessionTrace(text) => writeln!(self.session_traces, "{text}"),
            Finding::LatePart(text) => writeln!(self.late_parts, "{text}"),
        }
    }

    /// Adds `summaries` and brings every file up to date, so that a run can be read before it ends.
    pub fn flush(
        &mut self,
        plan: &Plan,
        summaries: impl Iterator<Item = Summary>,
    ) -> std::io::Result<()> {
        summaries.for_each(|summary| self.summary.merge(summary));
        self.incidents.flush()?;
        self.session_traces.flush()?;
        self.late_parts.flush()?;
        std::fs::write(&self.summary_path, self.summary.render(plan))
    }
}
