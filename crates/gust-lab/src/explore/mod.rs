//! `gust-lab explore`: simulates a range of seeds, optionally beside another build.

mod diverse;
mod figures;
mod generate;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{fmt, fs};

use anyhow::Context;
use gust_check::{Digest, Report};
use indicatif::ProgressBar;

use self::figures::{Comparison, RunFigures};
pub use self::generate::generate_scenario;
use crate::report::{check_run, write_report};
use crate::scenario::{Bootstrap, Scenario};
use crate::simulator::{self, SimulatorOptions};
use crate::workload::Plan;

/// The options of `gust-lab explore`.
#[derive(Debug, clap::Args)]
pub struct ExploreOptions {
    /// The number of scenarios.
    #[arg(long, default_value_t = 1000)]
    count: u32,
    /// The seed of the first scenario.
    #[arg(long, default_value_t = 0)]
    first_seed: u32,
    /// The scenarios to generate.
    #[arg(long, default_value = "faults")]
    kind: ScenarioKind,
    /// Multiplies the relays, channels and viewers of every kind but `faults`.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    scale: u32,
    /// Where the clients of generated scenarios get their first addresses.
    #[arg(long, default_value = "random")]
    bootstrap: Bootstrap,
    /// Run this scenario with each seed, instead of generated ones.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["kind", "scale", "bootstrap"])]
    scenario: Option<PathBuf>,
    /// With `faults`, also judge the 5 s limits of P5b and P8, and P7. Random faults may leave too
    /// little capacity for them.
    #[arg(long)]
    all_properties: bool,
    /// Also run each scenario with this gust-lab program, and compare. Its reports are kept in
    /// PROGRAM.reports for later sweeps.
    #[arg(long, value_name = "PROGRAM")]
    baseline: Option<PathBuf>,
    /// Receives figures.jsonl, and the scenario and the report of each seed with a violation.
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Keep the scenario and the report of every seed.
    #[arg(long)]
    keep_all: bool,
}

/// What `explore` generates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ScenarioKind {
    /// Small networks with many overlapping faults of every kind.
    Faults,
    /// Unequal networks in five regions, with a raid and one of the faults below.
    Diverse,
    /// The same with no fault but colluders.
    Raid,
    /// The raided channel's busiest relays crash, pause or turn malicious.
    Busiest,
    /// The streamer's first relay is lost as well.
    Ingest,
    /// A region is cut off, mostly in one direction.
    Partition,
    /// Wall clocks step by two minutes.
    Clock,
}

/// The outcome of an exploration.
#[derive(Debug, Default)]
pub struct Summary {
    comparison: Comparison,
    /// Scenarios in which a target or trigger found nothing. Their other events are still judged.
    incomplete_count: usize,
    check_count: u64,
}

/// Simulates and checks the scenario in `text`.
pub fn simulate_scenario(text: &str, options: &SimulatorOptions) -> anyhow::Result<Report> {
    let plan = Arc::new(Plan::new(Scenario::parse(text)?));
    Ok(check_run(
        &plan,
        "simulator",
        0,
        simulator::run(&plan, options)?,
    ))
}

/// Runs one scenario per core at a time, and prints each seed's first violation of each property.
pub fn explore_seeds(options: &ExploreOptions) -> anyhow::Result<Summary> {
    fs::create_dir_all(&options.output)
        .with_context(|| format!("cannot create {:?}", options.output))?;
    let progress = ProgressBar::new(options.count.into());
    let started_count = AtomicU32::new(0);
    let run_worker = || -> anyhow::Result<Vec<_>> {
        std::iter::repeat_with(|| started_count.fetch_add(1, Ordering::Relaxed))
            .take_while(|index| *index < options.count)
            .map(|index| options.first_seed.wrapping_add(index))
            .map(|seed| {
                explore_seed(seed, options, &progress).with_context(|| format!("seed {seed}"))
            })
            .collect()
    };
    // Not rayon's workers: one that waits for a simulation's own pool would start further seeds.
    let results = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..rayon::current_num_threads())
            .map(|_| scope.spawn(run_worker))
            .collect();
        let results = workers.into_iter().map(|worker| {
            worker
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        results.collect::<anyhow::Result<Vec<_>>>()
    })?;
    let mut results: Vec<_> = results.into_iter().flatten().collect();
    results.sort_by_key(|(report, _)| report.seed);
    let (mut summary, mut lines) = (Summary::default(), String::new());
    for (report, baseline) in results {
        let figures = RunFigures::from_report(&serde_json::to_value(&report)?);
        let mut line = serde_json::to_value(&figures)?;
        line["baseline"] = serde_json::to_value(&baseline)?;
        lines += &format!("{line}\n");
        summary.add_run(&report, figures, baseline);
    }
    fs::write(options.output.join("figures.jsonl"), lines)?;
    Ok(summary)
}

fn explore_seed(
    seed: u32,
    options: &ExploreOptions,
    progress: &ProgressBar,
) -> anyhow::Result<(Report, Option<RunFigures>)> {
    let mut scenario = match (&options.scenario, options.kind) {
        (Some(path), _) => Scenario::load(path)?,
        (None, ScenarioKind::Faults) => {
            Scenario::parse(&generate_scenario(seed, options.all_properties))?
        }
        (None, kind) => Scenario::parse(&diverse::generate_scenario(seed, kind, options.scale))?,
    };
    scenario.seed = seed.into();
    if options.scenario.is_none() {
        scenario.viewers.bootstrap = options.bootstrap;
    }
    let text = toml::to_string(&scenario)?;
    let simulator_options = SimulatorOptions {
        threads: Some(std::num::NonZeroUsize::MIN),
        ..SimulatorOptions::default()
    };
    let report = simulate_scenario(&text, &simulator_options)?;
    if options.keep_all || !report.violations.is_empty() {
        let directory = options.output.join(seed.to_string());
        write_report(&report, &directory)?;
        fs::write(directory.join("scenario.toml"), &text)?;
    }
    for result in &report.properties {
        let mut violations = report.violations.iter();
        if let Some(violation) = violations.find(|violation| violation.property == result.property)
        {
            progress.suspend(|| println!("seed {seed}: {:?} {violation}", violation.property));
        }
    }
    let baseline = options.baseline.as_ref().map(|program| {
        run_baseline(program, &text).with_context(|| format!("cannot run the baseline {program:?}"))
    });
    progress.inc(1);
    Ok((report, baseline.transpose()?))
}

/// Returns the figures of `program` for the scenario in `text`, from an earlier run if there is one.
fn run_baseline(program: &Path, text: &str) -> anyhow::Result<RunFigures> {
    let key = format!("{:?} {text}", program.metadata()?.modified()?);
    let cache_directory = program.with_added_extension("reports");
    let path = cache_directory.join(format!(
        "{:016x}.json",
        Digest::from_bytes(key.as_bytes()).0
    ));
    if !path.exists() {
        fs::create_dir_all(&cache_directory)?;
        let directory = tempfile::tempdir_in(&cache_directory)?;
        fs::write(directory.path().join("scenario.toml"), text)?;
        let output = Command::new(std::path::absolute(program)?)
            .args([
                "run",
                "scenario.toml",
                "--backend",
                "simulator",
                "--threads",
                "1",
                "--output",
                ".",
            ])
            .env("RAYON_NUM_THREADS", "1")
            .current_dir(&directory)
            .output()?;
        fs::rename(directory.path().join("report.json"), &path)
            .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?;
    }
    Ok(RunFigures::from_report(&serde_json::from_slice(
        &fs::read(path)?,
    )?))
}

impl Summary {
    /// Returns the number of scenarios with a violation of a judged property.
    pub fn count_failures(&self) -> usize {
        let runs = self.comparison.runs.iter();
        runs.filter(|run| run.has_violation).count()
    }

    /// Returns the table of the sweep's figures.
    pub fn format_figures(&self) -> String {
        self.comparison.to_string()
    }

    fn add_run(&mut self, report: &Report, figures: RunFigures, baseline: Option<RunFigures>) {
        self.incomplete_count += usize::from(!report.void_reasons.is_empty());
        let judged = report.properties.iter().filter(|result| result.is_judged);
        self.check_count += judged.map(|result| result.check_count).sum::<u64>();
        self.comparison.runs.push(figures);
        self.comparison.baseline.extend(baseline);
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} of {} scenarios have a violation ({} checks; {} scenarios skipped an event that found no target or trigger)",
            self.count_failures(),
            self.comparison.runs.len(),
            self.check_count,
            self.incomplete_count
        )
    }
}
