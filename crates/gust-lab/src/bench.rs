//! `gust-lab bench`: a fault-free scenario on real processes and plain loopback.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use gust_check::Report;
use gust_check::report::format_figure;

use crate::report::{check_run, write_report};
use crate::scenario::Scenario;
use crate::workload::Plan;

/// Viewers arrive during this time, before the measurement.
const WARMUP_S: f64 = 5.0;

/// The options of `gust-lab bench`.
#[derive(Debug, clap::Args)]
pub struct BenchOptions {
    /// Relay processes, spread over five failure domains.
    #[arg(long, default_value_t = 10)]
    relays: u32,
    /// Live channels, with Zipf popularity.
    #[arg(long, default_value_t = 30)]
    channels: u32,
    /// Concurrent viewers. Each verifies every byte.
    #[arg(long, default_value_t = 2000)]
    viewers: u32,
    /// Mean size of a one-second segment.
    #[arg(long, default_value_t = 250)]
    segment_kb: u32,
    /// Length of a part.
    #[arg(long, default_value_t = 200)]
    part_ms: u32,
    /// Length of the measurement.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Seed of the workload.
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// Receives the report and the relay logs, and holds the relays' data during the run
    /// [default: a temporary directory].
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
}

/// Runs the benchmark. Its history is checked like that of any scenario.
pub fn run_bench(options: &BenchOptions) -> anyhow::Result<Report> {
    let plan = Arc::new(Plan::new(Scenario::parse(&build_scenario(options))?));
    let temporary_directory = tempfile::tempdir()?;
    let output_directory = options
        .output
        .as_deref()
        .unwrap_or(temporary_directory.path());
    let recording = crate::process::run_locally(&plan, false, output_directory)?;
    let report = check_run(&plan, "process", 0, recording.history);
    write_report(&report, output_directory)?;
    Ok(report)
}

/// Formats the benchmark's figures, one per line.
pub fn format_figures(report: &Report) -> String {
    let figures = &report.figures;
    let lines = [
        (
            "capture-to-verified p50",
            format_figure(figures.latency_p50_ms, 1, " ms"),
        ),
        (
            "capture-to-verified p99",
            format_figure(figures.latency_p99_ms, 1, " ms"),
        ),
        ("join p99", format_figure(figures.join_p99_ms, 1, " ms")),
        (
            "last-part-to-saved p99",
            format_figure(figures.save_p99_ms, 1, " ms"),
        ),
        (
            "relay CPU",
            format_figure(figures.relay_cpu_seconds_per_gb, 3, " s/GB"),
        ),
    ];
    lines
        .map(|(label, value)| format!("{label}: {value}"))
        .join("\n")
}

fn build_scenario(options: &BenchOptions) -> String {
    let BenchOptions {
        channels,
        viewers,
        segment_kb,
        part_ms,
        seed,
        ..
    } = options;
    let duration_s = WARMUP_S + options.duration.as_secs_f64();
    let describe_relay = |index| {
        format!(
            r#"{{ group = "all", count = 1, site = "local", domain = "d{}", mbit_s = 10000, disk_mib = 100000 }}"#,
            index % 5
        )
    };
    let relays = (0..options.relays)
        .map(describe_relay)
        .collect::<Vec<_>>()
        .join(", ");
    // Input that merely stops leaves its last segment open until an idle part closes it, 400 ms or
    // more later. That wait is no part of a save.
    let describe_end = |rank| {
        format!(
            r#"{{ at_s = {duration_s}, kind = "stream_stop", mode = "end", channel = {rank} }}"#
        )
    };
    let events = (1..=*channels)
        .map(describe_end)
        .collect::<Vec<_>>()
        .join(", ");
    format!(
        r#"
        name = "bench"
        seed = {seed}
        duration_s = {duration_s}
        warmup_s = {WARMUP_S}
        drain_s = 1
        relays = [{relays}]
        events = [{events}]
        network = {{ sites = ["local"], rtt_ms = [[0]] }}

        [channels]
        count = {channels}
        zipf_s = 0.9
        site_weights = [1]
        part_ms = {part_ms}
        size_kb = [{segment_kb}]
        size_weights = [1]
        size_sigma = 0.25

        [viewers]
        count = {viewers}
        site_weights = [1]
        stay_median_s = 60
        stay_sigma = 1
        switch_share = 0.5
        link_mbit_s = [10000]
        link_rtt_ms = [0]
        link_weights = [1]
        "#
    )
}
