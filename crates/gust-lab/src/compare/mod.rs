//! `gust-lab compare`: the cost of one relay beside nginx, moq-relay and a bare write loop.
//!
//! Each system serves the same paced 2 Mbit/s stream over TLS 1.3 on loopback, from one pinned
//! core. Runs alternate, and each starts fresh processes. `docs/compare.md` describes the method.

mod browser;
mod gust;
mod harness;
#[cfg(feature = "moq")]
mod moq;
mod nginx;
mod overload;
mod report;
mod subscriber;
mod tls;
mod write_loop;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

use harness::Harness;
use overload::Raid;
use report::{Figures, Report};
pub use write_loop::serve_write_loop;

/// 2 Mbit/s.
const STREAM_BYTES_PER_SECOND: usize = 250_000;
const SEGMENT_MS: u32 = 1000;
/// More than the five that a viewer dials at first.
const OVERLOADED_RELAY_COUNT: u64 = 8;

/// The options of `gust-lab compare`.
#[derive(Args, Clone, Debug)]
pub struct CompareOptions {
    /// Directory for compare.json and temporary data.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Cases to run [default: all whose programs are installed].
    #[arg(long, value_delimiter = ',')]
    cases: Vec<Case>,
    /// Viewers of each system. moq-relay gets a fifth as many, to stay below saturation.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(5..))]
    viewers: u32,
    /// Duration of a part in milliseconds.
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(20..=1000))]
    part_ms: u32,
    /// Runs of each case.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    runs: u32,
    /// Measured seconds of each run.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u64).range(1..))]
    seconds: u64,
    /// The gust executable [default: beside gust-lab].
    #[arg(long, value_name = "FILE")]
    gust: Option<PathBuf>,
    /// The nginx executable. Use a build with OpenSSL 3.5 or later: older ones are slower.
    #[arg(long, value_name = "FILE", default_value = "nginx")]
    nginx: PathBuf,
    /// The moq-relay executable. Needs gust-lab built with `--features moq`.
    #[arg(long, value_name = "FILE", default_value = "moq-relay")]
    moq_relay: PathBuf,
}

/// A system and its workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Case {
    /// One relay, one channel, and verifying viewers with one connection each.
    Gust,
    /// A blocking rustls write loop with no protocol.
    WriteLoop,
    /// A playlist request and a media request per part.
    Nginx,
    /// A playlist request and a media request per one-second segment.
    NginxSegments,
    /// One group per second and one frame per part, over WebTransport.
    MoqRelay,
    /// Five relays on the one core, so each viewer's standby and control connections count.
    GustAllConnections,
    /// The same with viewers on encrypted WebSockets.
    GustBrowser,
    /// The same with native viewers that ask for coalesced writes.
    GustCoalesced,
    /// One relay that ingests, stores and serves 100 channels of Zipf popularity.
    GustSkewedChannels,
    /// Memory of idle subscribed connections.
    GustIdle,
    /// Repeated cold joins: handshake, subscription, challenge, backlog and close.
    GustJoins,
    /// Throughput of one core under more load than it can serve.
    GustSaturated,
    /// The same on eight cores. Needs sixteen.
    GustSaturatedEightCores,
    /// A raid on eight relays that each have a twentieth of a core. Needs sixteen.
    GustOverload,
    /// The same with a sixtieth of a core and a tenth of the rate, so that handshakes dominate.
    GustOverloadSmallParts,
    /// Five relays on the one core, at five times the rate, and a raid that brings 3 times `--viewers`.
    GustOverloadSharedCore,
}

/// Runs the comparison, prints its table and writes `compare.json`.
pub fn run_comparison(options: &CompareOptions) -> anyhow::Result<()> {
    std::fs::create_dir_all(&options.output)
        .with_context(|| format!("cannot create {}", options.output.display()))?;
    let cases = select_cases(options)?;
    let mut report = Report::new(nginx::describe_version(&options.nginx).ok());
    for run in 1..=options.runs {
        for &case in &cases {
            eprintln!("run {run} of {}: {case}", options.runs);
            let harness = Harness::new(options, case.core_set_count(), case.core_count())?;
            let result = harness
                .create_runtime()?
                .block_on(abort_on_signal(measure_case(case, options, &harness)));
            let (load, figures) = result.with_context(|| format!("case {case} failed"))?;
            report.add_run(case, load, &figures);
        }
    }
    std::fs::write(
        options.output.join("compare.json"),
        format!("{:#}\n", report.to_json()),
    )?;
    print!("{report}");
    Ok(())
}

/// A case that cannot run is an error if it was requested, and is skipped otherwise.
fn select_cases(options: &CompareOptions) -> anyhow::Result<Vec<Case>> {
    if !options.cases.is_empty() {
        options
            .cases
            .iter()
            .try_for_each(|case| case.check_requirements(options))?;
        return Ok(options.cases.clone());
    }
    let can_run = |case: &Case| {
        case.check_requirements(options)
            .inspect_err(|error| eprintln!("skipping {case}: {error:#}"))
            .is_ok()
    };
    Ok(Case::value_variants()
        .iter()
        .copied()
        .filter(can_run)
        .collect())
}

/// Turns SIGINT and SIGTERM into an error, so that the harness stops its servers.
async fn abort_on_signal<T>(run: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        sample = run => sample,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        _ = terminate.recv() => anyhow::bail!("terminated"),
    }
}

async fn measure_case(
    case: Case,
    options: &CompareOptions,
    harness: &Harness,
) -> anyhow::Result<(Load, Figures)> {
    let load = Load {
        viewer_count: options.viewers as usize,
        part_ms: options.part_ms,
        bytes_per_second: STREAM_BYTES_PER_SECOND,
    };
    let gust = options
        .gust
        .clone()
        .unwrap_or(std::env::current_exe()?.with_file_name("gust"));
    let start_relays = |relay_count| gust::Relays::start(harness, &gust, relay_count);
    let create_raid = |slowdown| Raid {
        established_count: (5 * load.viewer_count).div_ceil(32),
        raider_count: 5 * load.viewer_count / 2,
        slowdown,
    };
    let sample = match case {
        Case::Gust => start_relays(1)?.measure_viewers(load, 1).await,
        Case::WriteLoop => write_loop::measure_load(harness, load).await,
        Case::Nginx => nginx::measure_load(harness, &options.nginx, load).await,
        Case::NginxSegments => {
            nginx::measure_load(
                harness,
                &options.nginx,
                Load {
                    part_ms: SEGMENT_MS,
                    ..load
                },
            )
            .await
        }
        Case::MoqRelay => cfg_select! {
            feature = "moq" => moq::measure_load(harness, &options.moq_relay, load).await,
            _ => unreachable!("check_requirements refuses this case"),
        },
        Case::GustAllConnections => start_relays(5)?.measure_viewers(load, 1).await,
        Case::GustBrowser => start_relays(5)?.measure_browser_viewers(load).await,
        Case::GustCoalesced => {
            start_relays(5)?
                .with_coalescing()
                .measure_viewers(load, 1)
                .await
        }
        Case::GustSkewedChannels => start_relays(1)?.measure_viewers(load, 100).await,
        Case::GustIdle => start_relays(1)?.measure_idle_connections(load).await,
        Case::GustJoins => start_relays(1)?.measure_joins(load).await,
        Case::GustSaturated | Case::GustSaturatedEightCores => {
            start_relays(1)?.measure_saturation(case.core_count()).await
        }
        Case::GustOverload => {
            return start_relays(OVERLOADED_RELAY_COUNT)?
                .measure_raid(load, create_raid(20))
                .await;
        }
        Case::GustOverloadSmallParts => {
            let load = Load {
                bytes_per_second: STREAM_BYTES_PER_SECOND / 10,
                ..load
            };
            return start_relays(OVERLOADED_RELAY_COUNT)?
                .measure_raid(load, create_raid(60))
                .await;
        }
        Case::GustOverloadSharedCore => {
            // More parts for fewer viewers keeps the clients within common open-file limits.
            let load = Load {
                part_ms: load.part_ms / 5,
                bytes_per_second: 5 * load.bytes_per_second,
                ..load
            };
            let raid = Raid {
                established_count: load.viewer_count / 2,
                raider_count: 5 * load.viewer_count / 2,
                slowdown: 1,
            };
            return start_relays(5)?.measure_raid(load, raid).await;
        }
    }?;
    Ok((sample.load, report::compute_figures(case, &sample)))
}

impl Case {
    /// Servers that do not share their cores.
    fn core_set_count(self) -> usize {
        if matches!(self, Self::GustOverload | Self::GustOverloadSmallParts) {
            OVERLOADED_RELAY_COUNT as usize
        } else {
            1
        }
    }

    fn core_count(self) -> usize {
        if self == Self::GustSaturatedEightCores {
            8
        } else {
            1
        }
    }

    fn check_requirements(self, options: &CompareOptions) -> anyhow::Result<()> {
        let required_cores = 2 * self.core_set_count() * self.core_count();
        anyhow::ensure!(
            std::thread::available_parallelism()?.get() >= required_cores,
            "it needs {required_cores} cores"
        );
        match self {
            Self::Nginx | Self::NginxSegments => nginx::describe_version(&options.nginx).map(drop),
            Self::MoqRelay => {
                anyhow::ensure!(
                    cfg!(feature = "moq"),
                    "build gust-lab with `--features moq`"
                );
                harness::capture_output(&options.moq_relay, "--help").map(drop)
            }
            _ => Ok(()),
        }
    }
}

impl std::fmt::Display for Case {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.to_possible_value().ok_or(std::fmt::Error)?.get_name())
    }
}

/// A paced stream and its audience.
#[derive(Clone, Copy, Debug)]
struct Load {
    viewer_count: usize,
    part_ms: u32,
    bytes_per_second: usize,
}

impl Load {
    fn part_interval(self) -> Duration {
        Duration::from_millis(self.part_ms.into())
    }

    fn generate_part(self) -> Vec<u8> {
        let mut part = vec![0; self.bytes_per_second * self.part_ms as usize / 1000];
        rand::fill(&mut part[..]);
        part
    }
}
