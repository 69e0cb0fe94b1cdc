//! `gust-lab check`: judges a saved run again, with the faults that were injected from outside.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use gust_check::{
    CrashMode, Fault, FaultKind, Record, RelayIndex, Report, Targets, convert_seconds,
};
use serde::Deserialize;

use crate::process::{Recording, format_relay_host_name};
use crate::report::{check_run, write_report};
use crate::scenario::Scenario;
use crate::workload::Plan;

const HISTORY_FILE_NAME: &str = "history.bin";
/// Names the format and its version.
const HISTORY_MAGIC: &[u8] = b"gust-lab-history 1\n";

/// The options of `gust-lab check`.
#[derive(Debug, clap::Args)]
pub struct CheckOptions {
    /// The output directory of a run on processes. Its report is replaced.
    directory: PathBuf,
    /// A TOML file that declares the faults injected from outside the lab.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFile {
    faults: Vec<DeclaredFault>,
}

#[derive(Deserialize)]
struct DeclaredFault {
    start_unix_s: f64,
    end_unix_s: Option<f64>,
    #[serde(flatten)]
    kind: DeclaredKind,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
enum DeclaredKind {
    Crash {
        relays: Vec<RelayIndex>,
        mode: CrashMode,
    },
    Pause {
        relays: Vec<RelayIndex>,
    },
    Partition {
        side: Vec<String>,
        #[serde(default)]
        one_way: bool,
    },
}

/// Saves what [`check_saved_run`] needs into `output_directory`.
pub fn save_recording(
    scenario: &Scenario,
    recording: &Recording,
    output_directory: &Path,
) -> anyhow::Result<()> {
    let path = output_directory.join(HISTORY_FILE_NAME);
    let content = postcard::to_vec(&(toml::to_string(scenario)?, recording))?;
    std::fs::write(&path, [HISTORY_MAGIC, &content].concat())
        .with_context(|| format!("cannot write {path:?}"))
}

/// Checks a saved run and writes its report.
pub fn check_saved_run(options: &CheckOptions) -> anyhow::Result<Report> {
    let path = options.directory.join(HISTORY_FILE_NAME);
    let (scenario, mut recording) =
        load_recording(&path).with_context(|| format!("cannot read {path:?}"))?;
    let plan = Plan::new(Scenario::parse(&scenario)?);
    if let Some(path) = &options.faults {
        declare_faults(&plan, &mut recording, path)
            .with_context(|| format!("invalid fault file {path:?}"))?;
    }
    let report = check_run(
        &plan,
        "process",
        recording.clock_uncertainty,
        recording.history,
    );
    write_report(&report, &options.directory)?;
    Ok(report)
}

fn load_recording(path: &Path) -> anyhow::Result<(String, Recording)> {
    let content = std::fs::read(path)?;
    Ok(postcard::from_bytes(
        content
            .strip_prefix(HISTORY_MAGIC)
            .context("it is not a history of this version")?,
    )?)
}

fn declare_faults(plan: &Plan, recording: &mut Recording, path: &Path) -> anyhow::Result<()> {
    let FaultFile { faults } = toml::from_str(&std::fs::read_to_string(path)?)?;
    let Recording {
        start_unix_time,
        history,
        ..
    } = recording;
    let convert_time = |unix_s: f64| {
        let time = convert_seconds(unix_s).saturating_sub(*start_unix_time);
        ensure!(
            (0..=plan.get_shutdown_time()).contains(&time),
            "the Unix time {unix_s} lies outside the run"
        );
        Ok(time)
    };
    for fault in faults {
        let (start_time, end_time) = (
            convert_time(fault.start_unix_s)?,
            fault.end_unix_s.map(convert_time).transpose()?,
        );
        ensure!(
            end_time.is_none_or(|end_time| end_time >= start_time),
            "end_unix_s precedes start_unix_s = {}",
            fault.start_unix_s
        );
        let kind = convert_kind(plan, fault.kind)?;
        if let FaultKind::Crash { targets, .. } = &kind {
            // The loss of a host is noticed at some time after its crash. A relay process that
            // exits under a running supervisor is still unexpected.
            let names: Vec<_> = targets
                .relays
                .iter()
                .map(|&relay| format_relay_host_name(relay))
                .collect();
            history.records.retain(|(time, record)| !matches!(record, Record::UnexpectedExit { process, .. } if *time >= start_time && names.contains(process)));
        }
        history.record(
            start_time,
            Record::Fault(Box::new(Fault { kind, end_time })),
        );
    }
    history.record(
        0,
        Record::Note {
            text: "Some faults were injected from outside the lab and declared afterwards.".into(),
        },
    );
    Ok(())
}

fn convert_kind(plan: &Plan, kind: DeclaredKind) -> anyhow::Result<FaultKind> {
    let convert_relays = |relays: Vec<RelayIndex>| {
        ensure!(
            relays
                .iter()
                .all(|&relay| (relay as usize) < plan.relays.len()),
            "relays = {relays:?} names a relay that the scenario lacks"
        );
        Ok(Targets {
            relays,
            sessions: Vec::new(),
        })
    };
    Ok(match kind {
        DeclaredKind::Crash { relays, mode } => FaultKind::Crash {
            targets: convert_relays(relays)?,
            mode,
        },
        DeclaredKind::Pause { relays } => FaultKind::Pause {
            targets: convert_relays(relays)?,
        },
        DeclaredKind::Partition { side, one_way } => {
            let find_site = |name: &String| {
                plan.scenario
                    .find_site(name)
                    .with_context(|| format!("side names the unknown site {name:?}"))
            };
            FaultKind::Partition {
                side: side.iter().map(find_site).collect::<Result<_, _>>()?,
                one_way,
            }
        }
    })
}
