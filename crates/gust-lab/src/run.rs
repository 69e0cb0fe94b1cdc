//! `gust-lab run`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail};
use gust_check::Report;

use crate::process::{self, HostList};
use crate::recheck::save_recording;
use crate::report::{check_run, write_report};
use crate::scenario::Scenario;
use crate::simulator::{self, SimulatorOptions};
use crate::workload::Plan;

/// The options of `gust-lab run`.
#[derive(Debug, clap::Args)]
pub struct RunOptions {
    /// The scenario file.
    scenario: PathBuf,
    /// Where the scenario runs.
    #[arg(long)]
    backend: Backend,
    /// Receives report.json and report.html.
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Use this seed instead of the scenario's.
    #[arg(long)]
    seed: Option<u32>,
    /// Let one simulated viewer stand for this many, up to 4. Raiders stay single.
    #[arg(long, value_name = "COUNT")]
    viewer_weight: Option<u8>,
    /// Run on the hosts that this file lists, each started with `gust-lab host`.
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    #[command(flatten)]
    simulator: SimulatorOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Backend {
    /// Real processes, sockets and disks.
    Process,
    /// The product's state machines in virtual time.
    Simulator,
}

/// Runs and checks a scenario, and writes its report.
pub fn run_scenario(options: &RunOptions) -> anyhow::Result<Report> {
    let mut scenario = Scenario::load(&options.scenario)?;
    scenario.seed = options.seed.map_or(scenario.seed, u64::from);
    scenario.viewers.weight = options.viewer_weight.or(scenario.viewers.weight);
    scenario.validate()?;
    let plan = Arc::new(Plan::new(scenario));
    std::fs::create_dir_all(&options.output)
        .with_context(|| format!("cannot create {:?}", options.output))?;
    let report = match options.backend {
        Backend::Process => {
            let recording = match &options.hosts {
                Some(path) => process::run_on_hosts(&plan, &HostList::load(path)?)?,
                None => process::run_locally(&plan, true, &options.output)?,
            };
            save_recording(&plan.scenario, &recording, &options.output)?;
            check_run(
                &plan,
                "process",
                recording.clock_uncertainty,
                recording.history,
            )
        }
        Backend::Simulator if options.hosts.is_some() => bail!("--hosts needs --backend process"),
        Backend::Simulator => check_run(
            &plan,
            "simulator",
            0,
            simulator::run(&plan, &options.simulator)?,
        ),
    };
    write_report(&report, &options.output)?;
    Ok(report)
}
