//! The command of the model test.

use std::ops::Range;
use std::process::ExitCode;

use clap::Parser;
use gust_model::{Family, MessageTrace, PartLength, replay_seed, run_seeds_with};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real nodes under seeded faults, and judges what each command gives its user
#[derive(Parser)]
enum Command {
    /// Run a range of seeds on all cores. Exits 1 at any violation or missed availability target
    Run {
        /// Such as 1000..21000, without the end
        #[arg(value_parser = parse_range)]
        seeds: Range<u64>,
        /// Run only the seeds of this family
        #[arg(long)]
        family: Option<Family>,
        /// The length of the publishers' parts
        #[arg(long, value_enum, default_value_t)]
        part_length: PartLength,
        /// Print every violation
        #[arg(long)]
        verbose: bool,
    },
    /// Print the history and the findings of one seed
    Replay {
        /// The seed
        seed: u64,
        /// The length of the publishers' parts
        #[arg(long, value_enum, default_value_t)]
        part_length: PartLength,
        /// Also print each message to or from this host, such as relay-3 or client-7
        #[arg(long)]
        host: Option<String>,
        /// Print those messages only in these seconds
        #[arg(long, default_value = "0..1000000", value_parser = parse_range, requires = "host")]
        seconds: Range<u64>,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Run {
            seeds,
            family,
            part_length,
            verbose,
        } => {
            let report = run_seeds_with(seeds, family, part_length);
            if verbose {
                report
                    .describe_violations()
                    .iter()
                    .for_each(|line| println!("{line}"));
            }
            print!("{report}");
            match report.is_passed() {
                true => ExitCode::SUCCESS,
                false => ExitCode::FAILURE,
            }
        }
        Command::Replay {
            seed,
            part_length,
            host,
            seconds,
        } => {
            print!(
                "{}",
                replay_seed(
                    seed,
                    part_length,
                    host.map(|host| MessageTrace { host, seconds })
                )
            );
            ExitCode::SUCCESS
        }
    }
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let bounds = text.split_once("..");
    let range = bounds.and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    (range.filter(|range| !range.is_empty()))
        .ok_or_else(|| format!("expected START..END with START below END, not {text:?}"))
}
