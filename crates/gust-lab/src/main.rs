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
use gust_lab::{bench, process, recheck};
use gust_log::{
    ChannelId, REGISTRAR_COUNT, RankKey, RelayCertificate, Signed, compute_storage_order,
};
use gust_net::files::TomlFile;
use tracing_subscriber::EnvFilter;

#[cfg(not(feature = "heap-profile"))]
#[global_allocator]
static ALLOCATOR: gust_lab::allocator::Allocator = gust_lab::allocator::Allocator;

#[cfg(feature = "heap-profile")]
#[global_allocator]
static ALLOCATOR: gust_lab::heap_profile::SamplingAllocator =
    gust_lab::heap_profile::SamplingAllocator;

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
    /// Simulate a range of seeds, alone or beside another build. Exits 0 only if none has a violation.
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
    /// Measure latency, join time, save time and relay CPU on real processes.
    Bench(bench::BenchOptions),
    /// Take part in a run on several hosts, as a relay or as load.
    Host(process::HostOptions),
    /// Check a finished run on processes again, with faults that came from outside.
    Check(recheck::CheckOptions),
    #[command(hide = true)]
    RelayProcess { index: u32, directory: PathBuf },
    /// Print the certificates of a channel's registrars, one path on each line.
    #[command(hide = true)]
    Registrars {
        channel: ChannelId,
        /// The certificate of every relay.
        certificates: Vec<PathBuf>,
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
        Command::Bench(options) => {
            let report = bench::run_bench(&options)?;
            let exit_code = print_report(&report);
            println!("\n{}", bench::format_figures(&report));
            return Ok(exit_code);
        }
        Command::Host(options) => process::run_host(options)?,
        Command::Check(options) => return Ok(print_report(&recheck::check_saved_run(&options)?)),
        Command::RelayProcess { index, directory } => {
            process::run_relay_process(index, &directory)?
        }
        Command::Run(options) => return Ok(print_report(&run_scenario(&options)?)),
        Command::Explore(options) => {
            let summary = explore_seeds(&options)?;
            println!("{}", summary.format_figures());
            anyhow::ensure!(summary.count_failures() == 0, "{summary}");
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
        Command::Registrars {
            channel,
            certificates,
        } => print_registrars(channel, &certificates)?,
        Command::Validate { scenario } => println!("{}", Plan::new(Scenario::load(&scenario)?)),
    }
    Ok(ExitCode::SUCCESS)
}

fn print_registrars(channel: ChannelId, certificates: &[PathBuf]) -> anyhow::Result<()> {
    let mut keys = Vec::new();
    for path in certificates {
        let certificate = Signed::<RelayCertificate>::read_file(path)?;
        keys.push(RankKey::from(certificate.content()));
    }
    for index in compute_storage_order(channel, &keys, REGISTRAR_COUNT) {
        println!("{}", certificates[index].display());
    }
    Ok(())
}

fn print_report(report: &Report) -> ExitCode {
    println!("{report}");
    if report.passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
