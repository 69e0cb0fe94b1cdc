//! Runs real nodes under seeded faults, and judges what each command gives its user against the publisher's own log.
//! `docs/model-test.md` is the manual.

mod execute;
mod finding;
mod generate;
mod history;
mod oracle;
mod report;
mod scenario;
mod trace;

use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;

pub use self::execute::MessageTrace;
pub use self::finding::{Class, Expectation, Finding, Limit, Verdict, Violation};
use self::history::{History, Outcome};
pub use self::report::{Report, Tolerance};
pub use self::scenario::Family;
use self::scenario::ReadKind;

/// The length of the publishers' parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum PartLength {
    /// That of `gust publish`
    #[default]
    Default,
    /// Mostly 200 ms, which is faster, and some of 50 ms and 1 s
    Mixed,
}

/// Runs `seeds` on all cores with [`PartLength::Mixed`]. With `family`, it skips the seeds of the others.
pub fn run_seeds(seeds: Range<u64>, family: Option<Family>) -> Report {
    run_seeds_with(seeds, family, PartLength::Mixed)
}

/// The same with `part_length`.
pub fn run_seeds_with(
    seeds: Range<u64>,
    family: Option<Family>,
    part_length: PartLength,
) -> Report {
    let seeds = seeds.filter(|&seed| family.is_none_or(|family| Family::from_seed(seed) == family));
    let verdicts = Vec::from_iter(seeds)
        .into_par_iter()
        .with_max_len(1)
        .map(|seed| {
            let verdict = catch_unwind(|| judge_seed(seed, part_length, None).1);
            (seed, verdict.unwrap_or_else(|_| Verdict::from_panic()))
        });
    Report::from_verdicts(verdicts.collect())
}

/// Runs one seed, and returns its history and findings as text. It prints the messages that `trace` selects.
pub fn replay_seed(seed: u64, part_length: PartLength, trace: Option<MessageTrace>) -> String {
    let (history, verdict) = judge_seed(seed, part_length, trace);
    trace::describe_history(&history, &verdict)
}

/// A file waits for pending video for longer than a scenario lasts. If one may still be doing so at the end, the seed
/// runs again with that much more time.
fn judge_seed(
    seed: u64,
    part_length: PartLength,
    trace: Option<MessageTrace>,
) -> (History, Verdict) {
    let mut scenario = generate::generate_scenario(seed);
    if part_length == PartLength::Default {
        scenario.part_duration_ms = gust_publisher::DEFAULT_PART_DURATION.as_millis() as u64;
    }
    let history = execute::run_scenario(scenario.clone(), trace);
    let verdict = oracle::judge_history(&history);
    let is_waiting = |violation: &Violation| {
        history.reads.iter().any(|read| {
            let prefix = format!("{} ", read.machine.host);
            read.kind != ReadKind::Pipe
                && matches!(&read.outcome, Outcome::Watch(outcome) if outcome.exit_code.is_none())
                && violation.description.starts_with(&prefix)
        })
    };
    let failures = Vec::from_iter(
        (verdict.violations.iter())
            .filter(|violation| violation.class == Class::ViewerFailsAfterRecovery),
    );
    if failures.is_empty()
        || !failures.into_iter().all(is_waiting)
        || !oracle::has_pending_video(&history)
    {
        return (history, verdict);
    }
    if let Some((stop_ms, _)) = scenario.steps.last_mut() {
        *stop_ms += oracle::PENDING_TIMEOUT_MS;
    }
    let history = execute::run_scenario(scenario, None);
    let verdict = oracle::judge_history(&history);
    (history, verdict)
}
