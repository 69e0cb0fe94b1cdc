//! `gust-lab explore`: simulates many random fault scenarios.

mod generate;

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Context;
use gust_check::Report;
use indicatif::ProgressBar;

pub use self::generate::generate_scenario;
use crate::report::{check_run, write_report};
use crate::scenario::Scenario;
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
    /// Also judge the 5 s limits of P5b and P8, and P7. Random faults may leave too little capacity for them.
    #[arg(long)]
    all_properties: bool,
    /// Receives the scenario and the report of each seed with a violation.
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
}

/// The outcome of an exploration.
#[derive(Debug, Default)]
pub struct Summary {
    /// The seeds with a violation of a judged property.
    pub failed_seeds: Vec<u64>,
    scenario_count: usize,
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
    let progress = ProgressBar::new(options.count.into());
    let started_count = AtomicU32::new(0);
    let run_worker = || -> anyhow::Result<Vec<Report>> {
        std::iter::repeat_with(|| started_count.fetch_add(1, Ordering::Relaxed))
            .take_while(|index| *index < options.count)
            .map(|index| explore_seed(options.first_seed.wrapping_add(index), options, &progress))
            .collect()
    };
    // Not rayon's workers: one that waits for a simulation's own pool would start further seeds.
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..rayon::current_num_threads())
            .map(|_| scope.spawn(run_worker))
            .collect();
        let mut summary = Summary::default();
        for worker in workers {
            let reports = worker
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            reports.iter().for_each(|report| summary.add_report(report));
        }
        summary.failed_seeds.sort_unstable();
        Ok(summary)
    })
}

fn explore_seed(
    seed: u32,
    options: &ExploreOptions,
    progress: &ProgressBar,
) -> anyhow::Result<Report> {
    let text = generate_scenario(seed, options.all_properties);
    let report = simulate_scenario(&text, &SimulatorOptions::default())
        .with_context(|| format!("seed {seed}"))?;
    if !report.violations.is_empty() {
        let directory = options.output.join(seed.to_string());
        write_report(&report, &directory)?;
        std::fs::write(directory.join("scenario.toml"), text)?;
    }
    for result in &report.properties {
        let mut violations = report.violations.iter();
        if let Some(violation) = violations.find(|violation| violation.property == result.property)
        {
            progress.suspend(|| println!("seed {seed}: {:?} {violation}", violation.property));
        }
    }
    progress.inc(1);
    Ok(report)
}

impl Summary {
    fn add_report(&mut self, report: &Report) {
        self.scenario_count += 1;
        self.incomplete_count += usize::from(!report.void_reasons.is_empty());
        let judged = report.properties.iter().filter(|result| result.is_judged);
        self.check_count += judged.map(|result| result.check_count).sum::<u64>();
        if !report.violations.is_empty() {
            self.failed_seeds.push(report.seed);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            failed_seeds,
            scenario_count,
            incomplete_count,
            check_count,
        } = self;
        write!(
            formatter,
            "{} of {scenario_count} scenarios have a violation ({check_count} checks; \
             {incomplete_count} scenarios skipped an event that found no target or trigger)",
            failed_seeds.len()
        )
    }
}
