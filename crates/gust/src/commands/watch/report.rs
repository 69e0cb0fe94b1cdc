//! Reports viewer events: to the events file, the log and a status line.

use std::path::Path;
use std::time::{Duration, Instant};

use gust_log::ControlRecord;
use gust_net::client::Watcher;
use gust_viewer::{Gap, Play, ViewerEvent, ViewerState, ViewerWarning};
use indicatif::{DecimalBytes, ProgressBar};
use serde_json::json;

use crate::events::EventWriter;
use crate::exit::UnconfirmedError;

/// It is an error if `--only-relay` refuses the connection or the channel within this time of the start. Later
/// it is an outage, and so are silence and the refusal of a whole network, which may be restarting.
const STARTUP_DURATION: Duration = Duration::from_secs(6);

pub struct Reporter {
    events: EventWriter,
    /// Hidden unless standard error is a terminal.
    status_line: ProgressBar,
    started_at: Instant,
    /// `--only-relay` was given.
    is_pinned: bool,
    /// The output may lack saved video.
    is_unconfirmed: bool,
    played_bytes: Option<u64>,
}

impl Reporter {
    pub fn new(events_path: Option<&Path>, is_pinned: bool) -> anyhow::Result<Self> {
        Ok(Self {
            events: EventWriter::create(events_path)?,
            status_line: crate::diagnostics::create_progress_bar(None),
            started_at: Instant::now(),
            is_pinned,
            is_unconfirmed: false,
            played_bytes: None,
        })
    }

    pub fn report_event(&mut self, event: &ViewerEvent, watcher: &Watcher) -> anyhow::Result<()> {
        match event {
            ViewerEvent::Play(play) => self.report_play(play, watcher.state()),
            ViewerEvent::Gap(gap) => self.report_gap(gap, false),
            ViewerEvent::Flush => self.events.write_event("flush", json!({})),
            ViewerEvent::State(state) => {
                self.log_message(describe_state(*state));
                self.status_line.set_message(state.as_str());
                self.events
                    .write_event("state", json!({"state": state.as_str()}))
            }
            ViewerEvent::Profile(profile) => {
                let fields = json!({"name": profile.name(), "title": profile.title()});
                self.events.write_event("profile", fields)
            }
            ViewerEvent::Stall(reason) => {
                self.log_message(&reason.to_string());
                self.status_line.set_message(reason.to_string());
                self.events
                    .write_event("stall", json!({"reason": reason.as_str()}))
            }
            ViewerEvent::Rejected { relay, reason } => {
                tracing::debug!(?relay, %reason, "rejected a message");
                self.events.write_event(
                    "rejected",
                    json!({"relay": relay, "reason": reason.as_str()}),
                )
            }
            ViewerEvent::Revocation(record) => self.events.write_record(record),
            ViewerEvent::Conflict(proof) => self
                .events
                .write_record(&ControlRecord::Conflict(proof.clone())),
            ViewerEvent::Raid { target } => {
                self.log_message(&format!("the streamer raids {target}"));
                self.events.write_event("raid", json!({"target": target}))
            }
            ViewerEvent::Warning(ViewerWarning::Unconfirmed) => self.report_unconfirmed(),
            ViewerEvent::Warning(warning) => self.report_warning(*warning, watcher)?,
            ViewerEvent::Header(_) | ViewerEvent::Shows => {}
        }
        Ok(())
    }

    /// Reports that the output may lack saved video.
    pub fn report_unconfirmed(&mut self) {
        self.is_unconfirmed = true;
        self.events.write_event("unconfirmed", json!({}));
    }

    /// Closes the events file, and fails if the output is unconfirmed.
    pub fn finish_report(&mut self) -> anyhow::Result<()> {
        self.events.close()?;
        match self.is_unconfirmed {
            true => Err(UnconfirmedError(ViewerWarning::Unconfirmed.to_string()).into()),
            false => Ok(()),
        }
    }

    fn report_play(&mut self, play: &Play, state: ViewerState) {
        let Play {
            part,
            relay,
            lag_ms,
            rendition,
            ..
        } = play;
        let position = part.header.position;
        let media = part.get_media(rendition.as_ref().map_or(0, |rendition| rendition.index));
        let length = media.map_or(0, |media| media.len() as u64);
        let played_bytes = self.played_bytes.get_or_insert(0);
        *played_bytes += length;
        self.status_line.set_message(format!(
            "{}, {lag_ms} ms behind, sequence {}, {} verified",
            state.as_str(),
            position.sequence,
            DecimalBytes(*played_bytes)
        ));
        let fields = json!({
                   "sequence": position.sequence,
                   "part": position.part,
                   "length": length,
                   "lag_ms": lag_ms,
                   "relay": relay,
        "rendition": rendition.as_ref().map(|rendition| &rendition.get_description().name),
               });
        self.events.write_event("play", fields)
    }

    /// Reports a gap of every output, or one that `is_hls_only`.
    pub fn report_gap(
        &mut self,
        &Gap {
            first,
            last,
            reason,
            superseded_from,
        }: &Gap,
        is_hls_only: bool,
    ) {
        let reason = reason.as_str();
        let scope = if is_hls_only {
            ", only for the HLS player"
        } else {
            ""
        };
        self.log_message(&format!(
            "gap in sequences {} to {}: {reason}{scope}",
            first.sequence, last.sequence
        ));
        let mut fields = json!({
            "first_sequence": first.sequence,
            "last_sequence": last.sequence,
            "reason": reason,
        });
        if is_hls_only {
            fields["output"] = "hls".into();
        }
        if first.part > 0 {
            fields["first_part"] = first.part.into();
        }
        if last.part != Gap::END_OF_SEGMENT {
            fields["last_part"] = last.part.into();
        }
        if let Some(sequence) = superseded_from {
            fields["superseded_from_sequence"] = sequence.into();
        }
        self.events.write_event("gap", fields)
    }

    fn report_warning(&self, warning: ViewerWarning, watcher: &Watcher) -> anyhow::Result<()> {
        let message = match (warning, watcher.last_failure()) {
            (ViewerWarning::Unreachable, Some(failure)) => {
                format!("{warning}; the last failure was {failure}")
            }
            (ViewerWarning::UnknownRendition, _) if let Some(manifest) = watcher.manifest() => {
                let names: Vec<_> = manifest
                    .renditions
                    .iter()
                    .map(|rendition| &*rendition.name)
                    .collect();
                format!("{warning}; it has {}", names.join(", "))
            }
            _ => warning.to_string(),
        };
        let is_startup =
            self.played_bytes.is_none() && self.started_at.elapsed() < STARTUP_DURATION;
        let is_final = match warning {
            ViewerWarning::Unreachable => {
                watcher.last_failure().is_some() && !watcher.has_silent_relay()
            }
            warning => warning == ViewerWarning::NotAdmitted,
        };
        if self.is_pinned && is_startup && is_final {
            anyhow::bail!(message);
        }
        self.status_line.suspend(|| tracing::warn!("{message}"));
        Ok(())
    }

    fn log_message(&self, message: &str) {
        self.status_line.suspend(|| tracing::info!("{message}"));
    }
}

fn describe_state(state: ViewerState) -> &'static str {
    match state {
        ViewerState::Rewind => "rewind: playing saved segments",
        ViewerState::Stalled => "stalled: no provably live video",
        state => state.as_str(),
    }
}
