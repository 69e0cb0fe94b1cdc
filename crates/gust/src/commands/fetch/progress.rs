//! The progress bar of a fetch, and what it prints at its end.

use std::path::Path;
use std::time::Duration;

use gust_net::client::{Fetch, FetchSummary};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};

/// Longest wait for an item before [`Progress::report_delay`].
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Progress {
    bar: ProgressBar,
    has_reported_busy: bool,
}

impl Progress {
    pub fn new() -> anyhow::Result<Self> {
        let style =
            ProgressStyle::with_template("{bar:30} {pos}/{len} segments, {msg}, {eta} left")?;
        let bar = crate::diagnostics::create_progress_bar(None)
            .with_style(style)
            .with_message("finding holders");
        bar.tick();
        Ok(Self {
            bar,
            has_reported_busy: false,
        })
    }

    pub fn update_bar(&self, summary: &FetchSummary) {
        let (fetched_count, expected_count) = summary.count_sequences();
        let payload_bytes = summary.count_payload_bytes();
        let bytes_per_second = payload_bytes as f64 / self.bar.elapsed().as_secs_f64();
        self.bar.set_length(expected_count);
        self.bar.set_position(fetched_count);
        self.bar.set_message(format!(
            "{} at {}/s",
            DecimalBytes(payload_bytes),
            DecimalBytes(bytes_per_second as u64)
        ));
    }

    /// Says once if busy relays delay `fetch`.
    pub fn report_delay(&mut self, fetch: &Fetch) {
        if fetch.is_busy() && !std::mem::replace(&mut self.has_reported_busy, true) {
            self.print_lines(["note: the relays or this link are busy; the fetch keeps trying"]);
        }
    }

    pub fn print_lines(&self, lines: impl IntoIterator<Item = impl AsRef<str>>) {
        for line in lines {
            self.bar.suspend(|| eprintln!("{}", line.as_ref()));
        }
    }

    pub fn print_results(&self, summary: &FetchSummary, fetch: &Fetch, output: &Path) {
        self.bar.finish_and_clear();
        eprintln!(
            "saved {} segments ({}) to {}",
            summary.count_segments(),
            DecimalBytes(summary.count_payload_bytes()),
            output.display()
        );
        self.print_lines(summary.list_notes(fetch.control()));
    }
}
