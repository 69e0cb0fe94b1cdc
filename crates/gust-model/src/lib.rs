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
pub use self::report::{Report, Tolerance};
pub use self::scenario::Family;

/// Runs `seeds` on all cores. With `family`, it skips the seeds of the others.
pub fn run_seeds(seeds: Range<u64>, family: Option<Family>) -> Report {
    let seeds = seeds.filter(|&seed| family.is_none_or(|family| Family::from_seed(seed) == family));
    let verdicts = Vec::from_iter(seeds)
        .into_par_iter()
        .with_max_len(1)
        .map(|seed| {
            let verdict = catch_unwind(|| {
                oracle::judge_history(&execute::run_scenario(
                    generate::generate_scenario(seed),
                    None,
                ))
            });
            (seed, verdict.unwrap_or_else(|_| Verdict::from_panic()))
        });
    Report::from_verdicts(verdicts.collect())
}

/// Runs one seed, and returns its history and findings as text. It prints the messages that `trace` selects.
pub fn replay_seed(seed: u64, trace: Option<MessageTrace>) -> String {
    let history = execute::run_scenario(generate::generate_scenario(seed), trace);
    trace::describe_history(&history, &oracle::judge_history(&history))
}
