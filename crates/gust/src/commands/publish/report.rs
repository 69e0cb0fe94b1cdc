//! What `gust publish` shows: the events file, warnings and the status line.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use gust_log::{BroadcastId, ControlRecord};
use gust_publisher::{
    Publisher, PublisherEvent, PublisherPhase, PublisherStatus, PublisherWarning, Receipt,
};
use gust_wire::ShareLink;
use indicatif::{DecimalBytes, HumanDuration, ProgressBar, ProgressStyle};
use serde_json::{Value, json};

use super::audience::Audience;
use super::dashboard::warnings::record_warning;
use crate::commands::list::format_audience;
use crate::events::EventWriter;
use crate::options::get_unix_ms;

/// The bitrate is averaged over two keyframe intervals of a typical stream.
const BITRATE_WINDOW: Duration = Duration::from_secs(4);
/// Interval between status lines when standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// The open segment and its predecessor are normally unsaved.
const NORMAL_UNSAVED_COUNT: usize = 2;

pub struct Reporter {
    events: EventWriter,
    status_line: ProgressBar,
    /// Totals of published bytes within the bitrate window.
    byte_counts: VecDeque<(Instant, u64)>,
    logged_at: Instant,
    show: ShowState,
    audience: Audience,
    bits_per_second: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ShowState {
    NotStarted,
    Unregistered(BroadcastId),
    Registered,
}

impl Reporter {
    pub fn new(events: EventWriter) -> anyhow::Result<Self> {
        let status_line = crate::diagnostics::create_progress_bar(None)
            .with_style(ProgressStyle::with_template("{wide_msg}")?);
        Ok(Self {
            events,
            status_line,
            byte_counts: VecDeque::new(),
            logged_at: Instant::now(),
            show: ShowState::NotStarted,
            audience: Audience::default(),
            bits_per_second: 0.0,
        })
    }

    pub fn report_event(&mut self, event: PublisherEvent, publisher: &Publisher) {
        let (name, fields) = match event {
            PublisherEvent::Published(part) => {
                let position = part.header.position;
                if self.show == ShowState::NotStarted {
                    self.show = ShowState::Unregistered(part.header.broadcast);
                }
                if part.header.is_broadcast_start() {
                    self.print_line(&format!("Live from sequence {}", position.sequence));
                }
                (
                    "published",
                    json!({"sequence": position.sequence, "part": position.part, "length": part.payload.len()}),
                )
            }
            PublisherEvent::Saved { last, receipts } => {
                let to_json = |receipt: &Receipt| json!({"relay": receipt.record.relay, "domain": receipt.domain});
                let receipts: Vec<_> = receipts.iter().map(to_json).collect();
                let sequence = last.position.sequence;
                (
                    "saved",
                    json!({"sequence": sequence, "receipts": receipts, "registered": publisher.is_registered(sequence)}),
                )
            }
            PublisherEvent::Registered(record)
                if self.show == ShowState::Unregistered(record.show) =>
            {
                self.show = ShowState::Registered;
                self.print_line(&format!("Registered as show {}", record.show));
                ("registered", json!({"show": record.show.to_string()}))
            }
            PublisherEvent::Registered(_) | PublisherEvent::Recorded(_) => return,
            PublisherEvent::Spread { sequences, holders } => (
                "spread",
                json!({"sequences": sequences, "receipt_count": holders.len()}),
            ),
            PublisherEvent::KeyChanged(delegation) => (
                "key",
                json!({"serial": delegation.serial, "first_sequence": delegation.first_sequence, "last_sequence": delegation.last_sequence}),
            ),
            PublisherEvent::Stated(statement) if !statement.is_vouch() => return,
            PublisherEvent::Stated(vouch) => (
                "vouch",
                json!({"serial": vouch.serial(), "first_sequence": vouch.sequences().start(), "last_sequence": vouch.sequences().end()}),
            ),
            PublisherEvent::PushHomeChanged(relay) => ("push_home", json!({"relay": relay})),
            PublisherEvent::Abandoned { sequence, reason } => {
                let is_confirmed = reason != gust_publisher::AbandonReason::Unconfirmed;
                let state = if is_confirmed { "is not" } else { "may not be" };
                self.status_line
                    .suspend(|| tracing::warn!("segment {sequence} {state} saved: {reason}"));
                (
                    "abandoned",
                    json!({"sequence": sequence, "confirmed": is_confirmed, "message": reason.to_string()}),
                )
            }
            PublisherEvent::Warning(warning) => return self.report_warning(warning),
            PublisherEvent::Revocation(record) => {
                self.print_line(&format!(
                    "Keys with a serial below {} are revoked",
                    record.version()
                ));
                return self.events.write_record(&record);
            }
            PublisherEvent::Conflict(proof) => {
                return self.events.write_record(&ControlRecord::Conflict(proof));
            }
            PublisherEvent::Receipt(_) | PublisherEvent::Stopped(_) => return,
        };
        self.events.write_event(name, fields)
    }

    /// Reports an estimate of the audience, or that it is unknown.
    pub fn report_audience(&mut self, audience: Audience) {
        self.audience = audience;
        self.events.write_event("audience", json!(audience))
    }

    /// See [`EventWriter::close`].
    pub fn close_events(&mut self) -> anyhow::Result<()> {
        self.events.close()
    }

    /// Prints a line above the status line.
    pub fn print_line(&self, line: &str) {
        self.status_line.suspend(|| eprintln!("{line}"));
        if let Some(warning) = line.strip_prefix("warning: ") {
            record_warning(warning.into());
        }
    }

    /// Updates the status line. `detail` describes the source.
    pub fn show_status(&mut self, status: &PublisherStatus, detail: &str) {
        self.bits_per_second = self.measure_bitrate(status.published_bytes);
        let line = format_status(status, self.bits_per_second, self.audience, detail);
        if !self.status_line.is_hidden() {
            self.status_line.set_message(line);
        } else if self.logged_at.elapsed() >= LOG_INTERVAL {
            self.logged_at = Instant::now();
            tracing::info!("{line}");
        }
    }

    /// Returns what the status line shows and more, for the dashboard.
    pub fn describe_status(
        &self,
        publisher: &Publisher,
        detail: &str,
        link: Option<&ShareLink>,
    ) -> Value {
        let (status, profile) = (publisher.status(), publisher.profile());
        json!({
            "phase": format_phase(&status),
            "has_other_encoder": status.has_other_encoder,
            "bits_per_second": self.bits_per_second,
            "relay_count": status.home_count,
            "viewer_count": self.audience.viewer_count,
            "viewer_bound": self.audience.viewer_bound,
            "has_saved": status.saved_through.is_some(),
            "late_segment_count": status.unsaved_segment_count.saturating_sub(NORMAL_UNSAVED_COUNT),
            "abandoned_segment_count": status.abandoned_segment_count,
            "is_registered": self.show == ShowState::Registered
                && (status.saved_through).is_none_or(|sequence| publisher.is_registered(sequence)),
            "detail": detail,
            "link": link.map(ShareLink::to_string),
            "share_link": link.map(|link| link.to_player_url().unwrap_or_else(|| link.to_string())),
            "name": profile.name(),
            "title": profile.title(),
        })
    }

    fn report_warning(&mut self, warning: PublisherWarning) {
        self.print_line(&format!("warning: {warning}"));
        self.events
            .write_event("warning", json!({"message": warning.to_string()}))
    }

    fn measure_bitrate(&mut self, byte_count: u64) -> f64 {
        let now = Instant::now();
        self.byte_counts
            .retain(|&(instant, _)| now - instant <= BITRATE_WINDOW);
        let oldest = self.byte_counts.front().copied();
        self.byte_counts.push_back((now, byte_count));
        oldest.map_or(0.0, |(instant, old_count)| {
            (byte_count - old_count) as f64 * 8.0 / (now - instant).as_secs_f64()
        })
    }
}

fn format_status(
    status: &PublisherStatus,
    bits_per_second: f64,
    audience: Audience,
    detail: &str,
) -> String {
    let phase = format_phase(status);
    let unsaved_count = status.unsaved_segment_count;
    let fields = [
        Some(format!(
            "{phase} | {:.2} Mbit/s | {} relays",
            bits_per_second / 1e6,
            status.home_count
        )),
        format_audience(audience.viewer_count, audience.viewer_bound)
            .map(|text| text + " watching"),
        status
            .saved_through
            .map(|sequence| format!("saved through {sequence}")),
        (unsaved_count > NORMAL_UNSAVED_COUNT).then(|| {
            format!(
                "{unsaved_count} segments not saved ({})",
                DecimalBytes(status.spool_bytes)
            )
        }),
        (status.abandoned_segment_count > 0)
            .then(|| format!("{} segments abandoned", status.abandoned_segment_count)),
        (!detail.is_empty()).then(|| detail.to_owned()),
        status.key_last_sequence.map(|sequence| {
            let remaining = Duration::from_secs(sequence.saturating_sub(get_unix_ms() / 1000));
            format!("key expires in {:#}", HumanDuration(remaining))
        }),
    ];
    fields.into_iter().flatten().collect::<Vec<_>>().join(" | ")
}

fn format_phase(status: &PublisherStatus) -> &'static str {
    match status.phase {
        PublisherPhase::Starting => "starting",
        PublisherPhase::Live if status.home_count == 0 => "offline",
        PublisherPhase::Live => "live",
        PublisherPhase::Saving | PublisherPhase::Stopped => "saving",
    }
}
