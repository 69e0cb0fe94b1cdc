//! [`gust_viewer::Viewer`] for browsers. `web/src/session.ts` does its I/O.

mod file;
mod listing;
mod media;
mod output;
mod peer_cache;
mod progress;
mod record_store;
mod relay_sources;
mod remote_recording;
mod seek;
mod shows;

use std::collections::VecDeque;

use gust_log::{ChannelId, ControlRecord, Rejection};
use gust_media::{InitSegment, PlayedPart};
use gust_viewer::{
    GapReason, Play, Playback, PlayedRendition, RenditionChoice, StallReason, StartAt, Viewer,
    ViewerConfig, ViewerEvent, ViewerState,
};
use gust_wire::{
    CloseReason, Command, ConnectionId, DeltaContext, FrameError, Input, Instant, KnownPeers,
    LinkError, Message, Node, Now, PROTOCOL_NAME, ShareLink, Transport, encode_frame,
};
use wasm_bindgen::prelude::*;

use media::{Decoding, MediaStream};
use output::{Gap, Output, Range, SessionStatus};
use relay_sources::RelaySources;
use seek::{MAX_DISTANCE_MS, Seek, SeekStep};
use shows::ShowList;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn get_monotonic_ms() -> f64;
    #[wasm_bindgen(js_namespace = Date, js_name = now)]
    fn get_unix_ms() -> f64;
}

/// Returns the `gust://` form of a share link in any form.
#[wasm_bindgen(js_name = normalizeLink)]
pub fn normalize_link(text: &str) -> Result<String, JsError> {
    match text.parse::<ShareLink>() {
        Ok(link) => Ok(link.to_string()),
        // The usual messages advise on shell quoting.
        Err(LinkError::MissingParameter(_)) => Err(JsError::new("the end of the link is missing")),
        Err(LinkError::MissingFragment) => Err(JsError::new("the URL has no \"#gust://\" part")),
        Err(error) => Err(error.into()),
    }
}

/// A verifying viewer. After each call, call `pollOutput` until it returns `undefined`.
#[wasm_bindgen]
pub struct BrowserViewer {
    link: ShareLink,
    viewer: Viewer,
    /// `None` if the viewer is restricted to one relay.
    relay_sources: Option<RelaySources>,
    media: MediaStream,
    /// That of the live edge. Replays use Media Source Extensions.
    live_decoding: Decoding,
    seek: Option<Seek>,
    /// The target of a seek that has given no fragment at or after it.
    landing_ms: Option<u64>,
    shows: ShowList,
    /// The highest sequence that the session has played or skipped, and whether it had an end marker.
    passed: Option<(u64, bool)>,
    /// The viewer forgets the qualities too.
    rendition_names: Vec<String>,
    /// The viewer forgets the range for a round trip at each seek.
    range: Option<Range>,
    /// The sequence of the last end marker up to which gaps have been reported.
    reported_end_sequence: Option<u64>,
    rendition: Option<PlayedRendition>,
    /// The key that signed the last raid, whose offer outlasts a seek.
    raid_serial: Option<u64>,
    is_video: bool,
    is_audio_removed: bool,
    /// One for each connection that has delivered a frame.
    delta_contexts: Vec<(u32, DeltaContext)>,
    outputs: VecDeque<Output>,
}

#[wasm_bindgen]
impl BrowserViewer {
    /// Starts watching a share link live. `seed` is 32 secret random bytes. With `only_relay`, no
    /// other relay is contacted. `seed_lists` are the texts of seed lists, or of their pages for `page_key`.
    #[wasm_bindgen(constructor)]
    pub fn new(
        link: &str,
        only_relay: Option<String>,
        seed: &[u8],
        seed_lists: Vec<String>,
        page_key: u8,
        has_webtransport: bool,
    ) -> Result<Self, JsError> {
        let link: ShareLink = link.parse()?;
        let mut config = ViewerConfig::new(&link.network);
        let relay_sources = RelaySources {
            network: link.network.clone(),
            seed_lists,
            page_key,
        };
        if let Some(relay) = only_relay {
            config = config.with_only_relay(relay.parse()?);
        }
        config.transport = match has_webtransport {
            true => Transport::WebTransport,
            false => Transport::WebSocket,
        };
        config.playback = Playback::Reported;
        config.reports_headers = true;
        let is_dialable = |relay| config.transport.can_dial(relay);
        let peers = match config.is_pinned {
            true => (config.bootstrap.iter().any(is_dialable)).then(KnownPeers::default),
            false => relay_sources.load_peers(config.transport),
        };
        config.known_peers = peers.ok_or_else(|| {
            JsError::new("neither the link nor a seed list names a relay that this browser can reach; use another browser or `gust watch`")
        })?;
        let relay_sources = (!config.is_pinned).then_some(relay_sources);
        let mut viewer = Viewer::new(config, seed.try_into()?);
        start_session(&mut viewer, link.channel, StartAt::Live)?;
        Ok(Self {
            link,
            viewer,
            relay_sources,
            media: MediaStream::new(Decoding::MediaSource),
            live_decoding: Decoding::MediaSource,
            seek: None,
            landing_ms: None,
            shows: ShowList::default(),
            passed: None,
            rendition_names: Vec::new(),
            range: None,
            reported_end_sequence: None,
            rendition: None,
            raid_serial: None,
            is_video: true,
            is_audio_removed: false,
            delta_contexts: Vec::new(),
            outputs: VecDeque::new(),
        })
    }

    /// Switches to the live edge of `channel`. Connections and revocations are kept.
    #[wasm_bindgen(js_name = watchChannel)]
    pub fn watch_channel(&mut self, channel: &str) -> Result<(), JsError> {
        let channel = channel.parse()?;
        if std::mem::replace(&mut self.link.channel, channel) != channel {
            (self.range, self.is_video, self.is_audio_removed) = (None, true, false);
            (self.shows, self.rendition_names) = Default::default();
        }
        self.seek = None;
        Ok(self.restart_session(StartAt::Live)?)
    }

    /// Plays from Unix time `seconds`. In an outage, it moves to the video before it if that follows `lower_bound`.
    #[wasm_bindgen(js_name = seekTo)]
    pub fn seek_to(&mut self, seconds: f64, lower_bound: Option<f64>) -> Result<(), JsError> {
        let lower_bound = lower_bound.map(|seconds| seconds as u64);
        self.seek = Some(Seek::new((seconds * 1000.0).round() as u64, lower_bound));
        Ok(self.restart_session(StartAt::Sequence(seconds as u64))?)
    }

    /// Selects a quality by name, or `auto`, which stays below the quality `undecodable_name`.
    #[wasm_bindgen(js_name = selectRendition)]
    pub fn select_rendition(&mut self, name: &str, undecodable_name: Option<String>) {
        let choice = match (name.into(), undecodable_name) {
            (RenditionChoice::Auto, Some(name)) => RenditionChoice::AutoBelow(name),
            (choice, _) => choice,
        };
        self.viewer.set_rendition(read_clocks(), choice);
    }

    /// Selects WebCodecs or Media Source Extensions for live video. After the first fragment it takes
    /// effect with `watchChannel`.
    #[wasm_bindgen(js_name = selectLiveDecoding)]
    pub fn select_live_decoding(&mut self, uses_web_codecs: bool) {
        self.live_decoding = match uses_web_codecs {
            true => Decoding::WebCodecs,
            false => Decoding::MediaSource,
        };
        if self.passed.is_none() && self.landing_ms.is_none() {
            self.media = MediaStream::new(self.live_decoding);
        }
    }

    /// Omits the audio from the next keyframe on.
    #[wasm_bindgen(js_name = removeAudio)]
    pub fn remove_audio(&mut self) {
        self.is_audio_removed = true;
    }

    /// Turns to the relays that have WebSocket, because UDP seems blocked. Returns false if none is known.
    #[wasm_bindgen(js_name = fallBackToWebSocket)]
    pub fn fall_back_to_websocket(&mut self) -> bool {
        self.restart_first_contact(Transport::WebSocket).is_some()
    }

    /// Undoes that. A viewer that `is_isolated` also dials new relays at once.
    #[wasm_bindgen(js_name = resumeWebTransport)]
    pub fn resume_webtransport(&mut self, is_isolated: bool) {
        self.viewer.set_transport(Transport::WebTransport);
        if is_isolated {
            self.restart_first_contact(Transport::WebTransport);
        }
    }

    /// Reports that a connection opened.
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

    /// Processes a message, which must be exactly one frame.
    #[wasm_bindgen(js_name = handleMessage)]
    pub fn handle_message(&mut self, id: u32, data: &[u8]) {
        let connection = ConnectionId(id.into());
        let mut context = self.take_delta_context(id);
        let decoded = context.decode_frame(data);
        self.delta_contexts.push((id, context));
        let input = match decoded {
            Ok(Some((Message::Unknown, _))) => return,
            Ok(Some((message, length))) if length == data.len() => Input::Message {
                connection,
                message,
            },
            result => {
                self.close_connection(id);
                let error = result.err().unwrap_or(FrameError::Malformed);
                Input::Closed {
                    connection,
                    reason: CloseReason::InvalidFrame(error.into()),
                }
            }
        };
        self.viewer.handle_input(read_clocks(), input);
    }

    /// Reports that a connection closed or failed to open.
    #[wasm_bindgen(js_name = handleClose)]
    pub fn handle_close(&mut self, id: u32, was_open: bool) {
        self.take_delta_context(id);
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
        self.media.handle_displayed();
        self.viewer
            .handle_displayed(read_clocks(), capture_time_ms as u64);
    }

    /// Returns the video that is missing after the last fragment, once. Call it at the end of a show.
    #[wasm_bindgen(js_name = takeFinalGap, unchecked_return_type = "FinalGap | undefined")]
    pub fn take_final_gap(&mut self) -> Result<JsValue, serde_wasm_bindgen::Error> {
        // A live viewer that learns of the end marker seconds late neither plays nor skips the rest.
        if let Some(Range { last, .. }) = self.range.filter(|range| range.has_ended)
            && self.reported_end_sequence.replace(last) != Some(last)
            && self.viewer.state() != ViewerState::Ended
            && self.passed != Some((last, true))
        {
            self.media.handle_gap_until(GapReason::Unavailable, last);
        }
        serde_wasm_bindgen::to_value(&self.media.take_final_gap())
    }

    /// Stops or resumes the output of fragments. Revocations keep arriving.
    #[wasm_bindgen(js_name = setPaused)]
    pub fn set_paused(&mut self, is_paused: bool) {
        self.viewer.set_paused(read_clocks(), is_paused);
    }

    /// Returns the next command or event.
    #[wasm_bindgen(js_name = pollOutput, unchecked_return_type = "Output | undefined")]
    pub fn poll_output(&mut self) -> Result<JsValue, JsError> {
        while self.outputs.is_empty() {
            if let Some(event) = self.viewer.poll_event() {
                self.convert_event(event)?;
            } else if let Some(command) = self.viewer.poll_command() {
                self.convert_command(command);
            } else {
                break;
            }
        }
        Ok(serde_wasm_bindgen::to_value(&self.outputs.pop_front())?)
    }

    /// Returns the state of the session.
    #[wasm_bindgen(js_name = getStatus, unchecked_return_type = "SessionStatus")]
    pub fn get_status(&mut self) -> Result<JsValue, serde_wasm_bindgen::Error> {
        let range = self.viewer.available_range().map(|range| Range {
            first: range.first_sequence,
            last: range.last_sequence,
            broadcast_start: range.broadcast_sequence,
            has_ended: range.has_ended,
        });
        // An end marker closes its show before the record does.
        let get_head = |range: Range| (range.broadcast_start, range.has_ended);
        if range.is_some() && range.map(get_head) != self.range.map(get_head) {
            self.update_shows();
        }
        self.range = range.or(self.range);
        let reason = match (self.viewer.state(), self.viewer.stall_reason()) {
            // The viewer knows only that no frame is displayed.
            (
                ViewerState::Stalled,
                None
                | Some(StallReason::Delayed | StallReason::SlowConnection | StallReason::RelaysBusy),
            ) if self.media.is_awaiting_keyframe() => Some(StallReason::AwaitingKeyframe),
            (_, reason) => reason,
        };
        match self.viewer.manifest() {
            Some(manifest) => {
                let names = manifest
                    .renditions
                    .iter()
                    .map(|rendition| rendition.name.clone());
                self.rendition_names = names.collect();
            }
            None if self.passed.is_some() => self.rendition_names.clear(),
            None => {}
        }
        // A replay that has played the channel's newest header, an end marker, needs no relay to confirm that.
        let is_at_end = |range: Range| range.has_ended && self.passed == Some((range.last, true));
        let state = match self.viewer.state() {
            ViewerState::Rewind | ViewerState::Stalled if self.range.is_some_and(is_at_end) => {
                ViewerState::Ended
            }
            state => state,
        };
        let profile = self.viewer.profile();
        if let Some((serial, sequence)) = self.viewer.get_profile_origin() {
            self.shows.record_title(serial, sequence, profile.title());
        }
        serde_wasm_bindgen::to_value(&SessionStatus {
            state: state.as_str(),
            reason: if self.is_video {
                reason.map(|reason| reason.as_str())
            } else {
                Some("not_video")
            },
            channel: self.link.channel.to_string(),
            name: profile.name().map(Into::into),
            title: profile.title().map(Into::into),
            lag_ms: self.viewer.lag_ms(read_clocks()),
            round_trip_ms: (self.viewer.source_round_trip()).map(|time| time.as_millis() as u64),
            range: self.range,
            shows: self.shows.list_spans(self.range, profile.title()),
            has_show_records: self.range.is_some_and(|range| self.shows.has_head(range)),
            passed_sequence: self.passed.map(|(sequence, _)| sequence),
            renditions: self.rendition_names.clone(),
            is_seeking: self.seek.is_some(),
        })
    }

    /// The share link of the current channel.
    #[wasm_bindgen(getter)]
    pub fn link(&self) -> String {
        self.link.to_string()
    }
}

impl BrowserViewer {
    fn restart_first_contact(&mut self, transport: Transport) -> Option<()> {
        let sources = self.relay_sources.as_ref()?;
        let peers = sources.load_peers(transport)?;
        self.viewer.set_transport(transport);
        (self.viewer).restart_first_contact(
            read_clocks(),
            sources.network.bootstrap.clone(),
            peers,
        );
        Some(())
    }

    fn restart_session(&mut self, start: StartAt) -> Result<(), Rejection> {
        // Undelivered media of the previous session must not play in this one.
        while self.viewer.poll_event().is_some() {}
        self.outputs
            .retain(|output| !matches!(output, Output::Fragment { .. }));
        self.outputs.push_back(Output::Flush { reason: None });
        self.media = MediaStream::new(match start {
            StartAt::Live => self.live_decoding,
            _ => Decoding::MediaSource,
        });
        (self.landing_ms, self.passed) = (self.seek.as_ref().map(Seek::target_ms), None);
        start_session(&mut self.viewer, self.link.channel, start)?;
        self.update_shows();
        Ok(())
    }

    fn update_shows(&mut self) {
        if let Some(shows) = self.viewer.list_shows() {
            self.shows.replace_shows(shows);
        }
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
            Command::Close { connection } => self.close_connection(connection.0 as u32),
        }
    }

    fn close_connection(&mut self, id: u32) {
        self.take_delta_context(id);
        self.outputs.push_back(Output::Close { connection: id });
    }

    fn take_delta_context(&mut self, id: u32) -> DeltaContext {
        let index = self.delta_contexts.iter().position(|entry| entry.0 == id);
        index.map_or_else(Default::default, |index| {
            self.delta_contexts.swap_remove(index).1
        })
    }

    fn queue_message(&mut self, connections: &[ConnectionId], message: &Message) {
        self.outputs
            .extend(connections.iter().map(|connection| Output::Send {
                connection: connection.0 as u32,
                frame: encode_frame(message).into(),
            }));
    }

    fn convert_event(&mut self, event: ViewerEvent) -> Result<(), Rejection> {
        match event {
            ViewerEvent::Play(play) => self.handle_play(&play)?,
            ViewerEvent::Gap(gap) => {
                self.passed = self.passed.max(Some((gap.last.sequence, false)));
                self.media.handle_gap_until(gap.reason, gap.last.sequence)
            }
            ViewerEvent::Shows => self.update_shows(),
            ViewerEvent::Flush => {
                self.media = MediaStream::new(self.media.decoding());
                let reason = Some(match self.viewer.state() {
                    ViewerState::Compromised => "compromised",
                    _ => "revoked",
                });
                self.outputs.push_back(Output::Flush { reason });
            }
            ViewerEvent::State(ViewerState::Compromised) => self.withdraw_raid(u64::MAX),
            ViewerEvent::Revocation(record) => {
                self.withdraw_raid(record.version());
                self.shows.revoke_titles(record.version());
                self.update_shows();
                record_store::save_record(self.link.channel, &record)
            }
            ViewerEvent::Conflict(proof) => {
                let file = proof.to_file_bytes();
                record_store::save_record(self.link.channel, &ControlRecord::Conflict(proof));
                self.outputs
                    .push_back(Output::Conflict { proof: file.into() });
            }
            ViewerEvent::Rejected { reason, .. } => self.outputs.push_back(Output::Rejected {
                reason: reason.to_string(),
            }),
            ViewerEvent::Raid { target } => {
                self.raid_serial = self.viewer.get_raid_serial();
                self.outputs.push_back(Output::Raid {
                    channel: target.to_string(),
                })
            }
            ViewerEvent::Header(header) if header.length > 0 => {
                self.media.handle_header(header.capture_time_ms)
            }
            // The player polls the state.
            _ => {}
        }
        Ok(())
    }

    /// Withdraws the last raid if its key is below `floor`.
    fn withdraw_raid(&mut self, floor: u64) {
        if self.raid_serial.take_if(|serial| *serial < floor).is_some() {
            self.outputs.push_back(Output::RaidWithdrawn);
        }
    }

    fn handle_play(&mut self, play: &Play) -> Result<(), Rejection> {
        let (header, part) = (&play.part.header, PlayedPart::from(play));
        let previous = std::mem::replace(&mut self.rendition, play.rendition.clone());
        if let Some(PlayedRendition { manifest, .. }) = &play.rendition
            && previous.is_none_or(|previous| previous.manifest != *manifest)
        {
            let types = manifest.renditions.iter().filter_map(|rendition| {
                let init = InitSegment::parse(rendition.init.clone()).ok()?;
                Some((rendition.name.clone(), init.mime_type))
            });
            self.outputs.push_back(Output::Renditions {
                types: types.collect(),
            });
        }
        self.passed = Some((header.position.sequence, header.flags.is_end));
        let has_media = !part.payload.is_empty();
        match self
            .seek
            .as_mut()
            .map(|seek| seek.handle_part(header, has_media, &self.shows))
        {
            Some(SeekStep::Restart(sequence)) => {
                return self.restart_session(StartAt::Sequence(sequence));
            }
            Some(SeekStep::Done) => self.seek = None,
            Some(SeekStep::Preroll) | None => {}
        }
        let skip_reason = self.media.gap_reason();
        match self
            .media
            .push_part(part, header.capture_time_ms, self.is_audio_removed)
        {
            Ok(fragments) => {
                for mut fragment in fragments {
                    fragment.is_preroll = self.seek.is_some();
                    fragment.sequence = header.position.sequence;
                    // No earlier fragment marks the start of a gap in which a seek lands.
                    if let Some(target_ms) = self.landing_ms.take_if(|_| !fragment.is_preroll)
                        && let Some(reason) = skip_reason
                        && header.capture_time_ms > target_ms + MAX_DISTANCE_MS
                    {
                        let seconds = (header.capture_time_ms - target_ms) as f64 / 1000.0;
                        fragment.gap.get_or_insert(Gap { seconds, reason });
                    }
                    fragment.rendition = (play.rendition.as_ref())
                        .map(|played| played.get_description().name.clone());
                    self.is_video = true;
                    self.outputs.push_back(Output::Fragment {
                        fragment: Box::new(fragment),
                    });
                }
            }
            Err(_) => self.is_video = false,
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
