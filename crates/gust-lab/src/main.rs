//! The `gust-lab` command line.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use gust_check::Report;
use gust_lab::compare;
use gust_lab::explore::{ExploreOptions, explore_seeds};
use gust_lab::malicious::{EquivocateOptions, RelayOptions, run_equivocate, run_relay};
use gust_lab::run::{RunOptions, run_scenario};
use gust_lab::scenario::Scenario;
use gust_lab::workload::Plan;
use tracing_subscriber::EnvFilter;

/// The simulator frees most allocations on another thread than the one that made them.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Gust under load, faults and malicious relays, and checks its properties.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a scenario and check its properties. Exits 0 only if it passes.
    Run(RunOptions),
    /// Simulate randomly generated fault scenarios. Exits 0 only if none has a violation.
    Explore(ExploreOptions),
    /// Run a malicious relay, to test a cluster of your own.
    Relay(RelayOptions),
    /// Act as a duplicated encoder: sign a rival to the current segment and hand it to one relay.
    Equivocate(EquivocateOptions),
    /// Measure one relay's cost beside nginx, moq-relay and a bare write loop.
    Compare(compare::CompareOptions),
    /// The write-loop server that `compare` starts.
    #[command(hide = true)]
    WriteLoop {
        address: std::net::SocketAddr,
        part_ms: u32,
        directory: PathBuf,
    },
    /// Validate a scenario file and print the size of its workload.
    Validate {
        /// The scenario file.
        scenario: PathBuf,
    },
}

fn main() -> ExitCode {
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::from_default_env())
        .with_writer(std::io::stderr)
        .init();
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(options) => return Ok(print_report(&run_scenario(&options)?)),
        Command::Explore(options) => {
            let summary = explore_seeds(&options)?;
            anyhow::ensure!(summary.failed_seeds.is_empty(), "{summary}");
            println!("{summary}");
        }
        Command::Relay(options) => run_relay(options)?,
        Command::Equivocate(options) => run_equivocate(options)?,
        Command::Compare(options) => compare::run_comparison(&options)?,
        Command::WriteLoop {
            address,
            part_ms,
            directory,
        } => compare::serve_write_loop(address, part_ms, &directory)?,
        Command::Validate { scenario } => println!("{}", Plan::new(Scenario::load(&scenario)?)),
    }
    Ok(ExitCode::SUCCESS)
}

fn print_report(report: &Report) -> ExitCode {
    println!("{report}");
    if report.passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
