//! `gust-lab run`.

use std::path::PathBuf;
use std::sync::Arc;

use gust_check::Report;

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
    #[command(flatten)]
    simulator: SimulatorOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Backend {
    /// The product's state machines in virtual time.
    Simulator,
}

/// Runs and checks a scenario, and writes its report.
pub fn run_scenario(options: &RunOptions) -> anyhow::Result<Report> {
    let mut scenario = Scenario::load(&options.scenario)?;
    scenario.seed = options.seed.map_or(scenario.seed, u64::from);
    let plan = Arc::new(Plan::new(scenario));
    let report = match options.backend {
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
