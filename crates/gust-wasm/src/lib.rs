//! [`gust_viewer::Viewer`] for browsers. `web/src/session.ts` does its I/O.

mod output;
mod peer_cache;
mod record_store;

use std::collections::VecDeque;

use gust_log::{ChannelId, ControlRecord, Rejection, VerifiedPart};
use gust_media::{FragmentAssembler, PlayedPart, PlayerAdapter};
use gust_viewer::{Playback, StartAt, Viewer, ViewerConfig, ViewerEvent};
use gust_wire::{
    CloseReason, Command, ConnectionId, FrameError, Input, Instant, KnownPeers, Message, Node, Now,
    PROTOCOL_NAME, ShareLink, Transport, decode_frame, encode_frame, parse_seed_list,
};
use wasm_bindgen::prelude::*;

use output::{Fragment, Output};

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn get_monotonic_ms() -> f64;
    #[wasm_bindgen(js_namespace = Date, js_name = now)]
    fn get_unix_ms() -> f64;
}

/// A verifying viewer. After each call, call `pollOutput` until it returns `undefined`.
#[wasm_bindgen]
pub struct BrowserViewer {
    link: ShareLink,
    viewer: Viewer,
    assembler: FragmentAssembler,
    adapter: PlayerAdapter,
    head_capture_time_ms: u64,
    outputs: VecDeque<Output>,
}

#[wasm_bindgen]
impl BrowserViewer {
    /// Starts watching a share link live. `seed` is 32 secret random bytes. With `only_relay`, no
    /// other relay is contacted. `seed_lists` are the texts of seed lists.
    #[wasm_bindgen(constructor)]
    pub fn new(
        link: &str,
        only_relay: Option<String>,
        seed: &[u8],
        seed_lists: Vec<String>,
    ) -> Result<Self, JsError> {
        let link: ShareLink = link.parse()?;
        let mut config = ViewerConfig::new(&link.network);
        let seeded = seed_lists
            .iter()
            .map(|text| parse_seed_list(config.network_id, text).into());
        config.known_peers = KnownPeers {
            cached: peer_cache::load_peers(config.network_id),
            seeded: seeded.collect(),
        };
        if let Some(relay) = only_relay {
            config = config.with_only_relay(relay.parse()?);
        }
        config.transport = Transport::WebSocket;
        config.playback = Playback::Reported;
        config.reports_headers = true;
        let KnownPeers { cached, seeded } = &config.known_peers;
        if !(seeded.iter().flat_map(|list| list.iter()))
            .chain(cached)
            .chain(&config.bootstrap)
            .any(|relay| relay.transport() == config.transport)
        {
            return Err(JsError::new(
                "neither the link nor a seed list names a relay with a ws:// or wss:// URL; use `gust watch`",
            ));
        }
        let mut viewer = Viewer::new(config, seed.try_into()?);
        start_session(&mut viewer, link.channel, StartAt::Live)?;
        Ok(Self {
            link,
            viewer,
            assembler: FragmentAssembler::default(),
            adapter: PlayerAdapter::for_browser(),
            head_capture_time_ms: 0,
            outputs: VecDeque::new(),
        })
    }

    /// Switches to `channel` at `sequence`, or live. Connections and revocations are kept.
    #[wasm_bindgen(js_name = watchChannel)]
    pub fn watch_channel(&mut self, channel: &str, sequence: Option<f64>) -> Result<(), JsError> {
        self.link.channel = channel.parse()?;
        // Undelivered media of the previous session must not play in this one.
        while self.viewer.poll_event().is_some() {}
        self.outputs
            .retain(|output| !matches!(output, Output::Fragment { .. }));
        self.reset_media();
        let start = sequence.map_or(StartAt::Live, |sequence| StartAt::Sequence(sequence as u64));
        Ok(start_session(&mut self.viewer, self.link.channel, start)?)
    }

    /// Reports that a WebSocket opened.
    #[wasm_bindgen(js_name = handleOpen)]
    pub fn handle_open(&mut self, id: u32) {
        let connection = ConnectionId(id.into());
        self.viewer.handle_input(
            read_clocks(),
            Input::Connected {
                connection,
                peer: None,
            },
        );
    }

    /// Processes a WebSocket message, which must be exactly one frame.
    #[wasm_bindgen(js_name = handleMessage)]
    pub fn handle_message(&mut self, id: u32, data: &[u8]) {
        let connection = ConnectionId(id.into());
        let input = match decode_frame(data) {
            Ok(Some((Message::Unknown, _))) => return,
            Ok(Some((message, length))) if length == data.len() => Input::Message {
                connection,
                message,
            },
            result => {
                self.outputs.push_back(Output::Close { connection: id });
                let error = result.err().unwrap_or(FrameError::Malformed);
                Input::Closed {
                    connection,
                    reason: CloseReason::InvalidFrame(error.into()),
                }
            }
        };
        self.viewer.handle_input(read_clocks(), input);
    }

    /// Reports that a WebSocket closed or failed to open.
    #[wasm_bindgen(js_name = handleClose)]
    pub fn handle_close(&mut self, id: u32, was_open: bool) {
        let connection = ConnectionId(id.into());
        let reason = if was_open {
            CloseReason::Disconnected
        } else {
            CloseReason::ConnectFailed
        };
        self.viewer
            .handle_input(read_clocks(), Input::Closed { connection, reason });
    }

    /// Runs the timers that are due.
    #[wasm_bindgen(js_name = handleTimeout)]
    pub fn handle_timeout(&mut self) {
        if let Some(contacts) = self.viewer.take_peer_sample() {
            peer_cache::save_peers(self.link.network.id(), &contacts);
        }
        let now = read_clocks();
        if self
            .viewer
            .poll_timeout()
            .is_some_and(|deadline| deadline <= now.instant)
        {
            self.viewer.handle_timeout(now);
        }
    }

    /// Reports the capture time of the frame on display.
    #[wasm_bindgen(js_name = handleDisplayed)]
    pub fn handle_displayed(&mut self, capture_time_ms: f64) {
        self.viewer
            .handle_displayed(read_clocks(), capture_time_ms as u64);
    }

    /// Stops or resumes the output of fragments. Revocations keep arriving.
    #[wasm_bindgen(js_name = setPaused)]
    pub fn set_paused(&mut self, is_paused: bool) {
        self.viewer.set_paused(read_clocks(), is_paused);
    }

    /// Returns the next command or event.
    #[wasm_bindgen(js_name = pollOutput, unchecked_return_type = "Output | undefined")]
    pub fn poll_output(&mut self) -> Result<JsValue, serde_wasm_bindgen::Error> {
        while self.outputs.is_empty() {
            if let Some(event) = self.viewer.poll_event() {
                self.convert_event(event);
            } else if let Some(command) = self.viewer.poll_command() {
                self.convert_command(command);
            } else {
                break;
            }
        }
        serde_wasm_bindgen::to_value(&self.outputs.pop_front())
    }

    /// The viewer state, named as in event files.
    #[wasm_bindgen(getter)]
    pub fn state(&self) -> String {
        self.viewer.state().as_str().into()
    }

    /// The age of the frame on display.
    #[wasm_bindgen(getter, js_name = lagMs)]
    pub fn lag_ms(&self) -> Option<f64> {
        self.viewer
            .lag_ms(read_clocks())
            .map(|lag_ms| lag_ms as f64)
    }

    /// The `did:key` of the current channel.
    #[wasm_bindgen(getter)]
    pub fn channel(&self) -> String {
        self.link.channel.to_string()
    }

    /// The share link of the current channel.
    #[wasm_bindgen(getter)]
    pub fn link(&self) -> String {
        self.link.to_string()
    }
}

impl BrowserViewer {
    fn reset_media(&mut self) {
        self.assembler = FragmentAssembler::default();
        self.adapter = PlayerAdapter::for_browser();
        self.head_capture_time_ms = 0;
    }

    fn convert_command(&mut self, command: Command) {
        match command {
            Command::Connect {
                connection,
                contact,
            } => self.outputs.push_back(Output::Connect {
                connection: connection.0 as u32,
                url: contact.address.to_string(),
                protocol: PROTOCOL_NAME,
            }),
            Command::Send {
                connection,
                message,
                ..
            } => self.queue_message(&[connection], &message),
            Command::Broadcast {
                connections,
                message,
                ..
            } => self.queue_message(&connections, &message),
            Command::Close { connection } => {
                self.outputs.push_back(Output::Close {
                    connection: connection.0 as u32,
                });
            }
        }
    }

    fn queue_message(&mut self, connections: &[ConnectionId], message: &Message) {
        self.outputs
            .extend(connections.iter().map(|connection| Output::Send {
                connection: connection.0 as u32,
                frame: encode_frame(message).into(),
            }));
    }

    fn convert_event(&mut self, event: ViewerEvent) {
        let output = match event {
            ViewerEvent::Play(play) => match self.assemble_part(&play.part) {
                Ok(()) => return,
                Err(error) => Output::Warning {
                    message: format!("the stream is not playable video ({error})"),
                },
            },
            ViewerEvent::Gap(gap) => {
                self.assembler.handle_gap();
                let seconds = gap.last.sequence.saturating_sub(gap.first.sequence).max(1);
                Output::Gap {
                    seconds,
                    reason: gap.reason.as_str(),
                }
            }
            ViewerEvent::Flush => {
                self.reset_media();
                Output::Flush
            }
            ViewerEvent::Revocation(record) => {
                return record_store::save_record(self.link.channel, &record);
            }
            ViewerEvent::Conflict(proof) => {
                let file = proof.to_file_bytes();
                record_store::save_record(self.link.channel, &ControlRecord::Conflict(proof));
                Output::Conflict { proof: file.into() }
            }
            ViewerEvent::Rejected { reason, .. } => Output::Rejected {
                reason: reason.to_string(),
            },
            ViewerEvent::Raid { target } => Output::Raid {
                channel: target.to_string(),
            },
            ViewerEvent::Warning(warning) => Output::Warning {
                message: warning.to_string(),
            },
            ViewerEvent::Header(header) if header.length > 0 => {
                self.head_capture_time_ms = self.head_capture_time_ms.max(header.capture_time_ms);
                return;
            }
            // The player polls the state.
            _ => return,
        };
        self.outputs.push_back(output);
    }

    fn assemble_part(&mut self, part: &VerifiedPart) -> Result<(), gust_media::Mp4Error> {
        for fragment in self.assembler.push_part(PlayedPart::from(part))? {
            let Some(fragment) = self.adapter.adapt_fragment(fragment) else {
                continue;
            };
            let fragment = Fragment {
                data: fragment.encode_boxes(),
                has_video: fragment.has_video(),
                init: fragment.is_keyframe.then(|| fragment.init.data.clone()),
                has_new_init: fragment.has_new_init,
                mime_type: fragment.init.mime_type.clone(),
                start_seconds: fragment.time.start.as_secs_f64(),
                end_seconds: fragment.time.end.as_secs_f64(),
                capture_time_ms: part.header.capture_time_ms as f64,
                backlog_ms: self
                    .head_capture_time_ms
                    .saturating_sub(part.header.capture_time_ms),
                first_sequence: part.header.broadcast.first_sequence,
            };
            self.outputs.push_back(Output::Fragment { fragment });
        }
        Ok(())
    }
}

fn start_session(viewer: &mut Viewer, channel: ChannelId, start: StartAt) -> Result<(), Rejection> {
    for record in record_store::load_control(channel).to_records() {
        viewer.restore_record(&record)?;
    }
    viewer.watch(read_clocks(), channel, start);
    Ok(())
}

fn read_clocks() -> Now {
    Now {
        instant: Instant::from_micros((get_monotonic_ms() * 1000.0) as u64),
        unix_ms: get_unix_ms() as u64,
    }
}
