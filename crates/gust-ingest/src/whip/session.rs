//! Receives one WebRTC session with str0m.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use gust_media::transmux::{Codec, Frame, TrackKind, TransmuxWarning, convert_start_codes};
use str0m::format::{self, FormatParams};
use str0m::media::{Frequency, KeyframeRequestKind, MediaData, MediaKind, Mid, Rid};
use str0m::net::{Protocol, Receive};
use str0m::rtp::{Extension, ExtensionMap};
use str0m::{Candidate, Event, Output, Rtc, RtcConfig, RtcError};
use tokio::sync::Notify;

use super::clock::{FrameTimes, SessionClock};
use super::offer::{OfferError, ignores_loopback, negotiate_session};
use super::stun::add_priority;
use crate::datagram::Datagram;
use crate::event::ConnectionError;
use crate::queue::{FrameSender, QueuedSource, create_queue};
use crate::source::{Admission, Input};

/// Applies before the session connects too. A peer checks its consent to send every 5 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A DELETE request can overtake the last frames.
const DELETE_DELAY: Duration = Duration::from_millis(200);
/// Audio is not retransmitted, so it waits only for a packet that was overtaken.
const AUDIO_REORDERING_TIMEOUT: Duration = Duration::from_millis(60);
/// The frames that can wait for the retransmission of an earlier packet: 2 s at 60 frames per second.
const VIDEO_REORDERING_COUNT: usize = 120;
/// The one that browsers offer. The answer uses that of the offer.
const OPUS_PAYLOAD_TYPE: u8 = 111;

pub(super) struct Session {
    /// Its random ICE user name.
    pub id: String,
    /// That of the HTTP client.
    address: SocketAddr,
    rtc: Rtc,
    /// The first local candidate. The socket may be bound to a wildcard, so every datagram counts as sent to it.
    local_address: SocketAddr,
    received_at: Instant,
    deleted_at: Option<Instant>,
    /// Until ICE and DTLS have connected. An offer alone must not replace the encoder.
    unconnected_source: Option<QueuedSource>,
    frames: FrameSender,
    /// By [`TrackKind`]: the stream that is carried, which is the first to arrive.
    tracks: [Option<(Mid, Option<Rid>)>; 2],
    damaged_mid: Option<Mid>,
    clock: SessionClock,
    error: Option<ConnectionError>,
}

impl Session {
    /// Returns the session and its SDP answer. `local_addresses` is not empty.
    pub fn accept_offer(
        offer: &str,
        address: SocketAddr,
        local_addresses: &[SocketAddr],
        waker: Arc<Notify>,
    ) -> Result<(Self, String), OfferError> {
        if (local_addresses.iter()).all(|address| address.ip().is_loopback())
            && ignores_loopback(offer)
        {
            return Err(OfferError::LoopbackAddress(local_addresses[0].port()));
        }
        let now = Instant::now();
        let (mut rtc, answer) = negotiate_session(offer, || {
            let mut rtc = create_config().build(now);
            for &local_address in local_addresses {
                if let Ok(candidate) = Candidate::host(local_address, Protocol::Udp) {
                    rtc.add_local_candidate(candidate);
                }
            }
            rtc
        })?;
        let (mut frames, source) = create_queue(waker);
        frames.send_input(Input::SharedClock);
        let session = Self {
            id: rtc.direct_api().local_ice_credentials().ufrag,
            address,
            rtc,
            local_address: local_addresses[0],
            received_at: now,
            deleted_at: None,
            unconnected_source: Some(source),
            frames,
            tracks: [None; 2],
            damaged_mid: None,
            clock: SessionClock::default(),
            error: None,
        };
        Ok((session, answer))
    }

    pub fn is_connected(&self) -> bool {
        self.unconnected_source.is_none()
    }

    pub fn mark_deleted(&mut self, now: Instant) {
        self.deleted_at.get_or_insert(now);
    }

    /// Returns whether the datagram belongs to this session.
    pub fn handle_datagram(&mut self, source: SocketAddr, bytes: &[u8], now: Instant) -> bool {
        let parse_datagram = |bytes| Receive::new(Protocol::Udp, source, self.local_address, bytes);
        let mut completed = None;
        let Some(receive) = parse_datagram(bytes).ok().or_else(|| {
            let password = self.rtc.direct_api().local_ice_credentials().pass;
            parse_datagram(completed.insert(add_priority(bytes, &password)?)).ok()
        }) else {
            return false;
        };
        let input = str0m::Input::Receive(now, receive);
        let is_accepted = self.rtc.accepts(&input);
        if is_accepted {
            self.received_at = now;
            if let Err(error) = self.rtc.handle_input(input) {
                tracing::debug!(%error, "skipped a WebRTC datagram");
            }
        }
        is_accepted
    }

    /// Appends the datagrams to send. Returns when to call it again, or `None` once the session has ended.
    pub fn poll_output(
        &mut self,
        admission: &Admission,
        output: &mut Vec<Datagram>,
        now: Instant,
    ) -> Option<Instant> {
        let end = self
            .deleted_at
            .map_or(self.received_at + IDLE_TIMEOUT, |instant| {
                instant + DELETE_DELAY
            });
        if self.frames.take_keyframe_request() {
            self.request_keyframe();
        }
        if now >= end && self.deleted_at.is_none() {
            let message = format!(
                "no WebRTC packet arrived for {IDLE_TIMEOUT:?}; the encoder must reach UDP port {}",
                self.local_address.port(),
            );
            self.error = Some(std::io::Error::new(ErrorKind::TimedOut, message).into());
        }
        let is_ended = now >= end || self.frames.is_closed();
        let result = match is_ended {
            true => self.rtc.close(),
            false => self.rtc.handle_input(str0m::Input::Timeout(now)),
        };
        result.unwrap_or_else(|error| self.record_failure(&error));
        let deadline = self.drain_output(admission, output)?;
        (!is_ended && self.rtc.is_alive()).then_some(deadline.min(end))
    }

    /// Ends the stream of frames, or reports why it never started.
    pub fn finish(self, admission: &Admission) {
        match (self.unconnected_source, self.error) {
            (Some(_), Some(error)) => admission.report_refusal(self.address, error),
            (_, error) => self.frames.finish(error.map_or(Ok(()), Err)),
        }
    }

    /// str0m requires this after each input. Returns its next timeout, unless it has failed.
    pub fn drain_output(
        &mut self,
        admission: &Admission,
        output: &mut Vec<Datagram>,
    ) -> Option<Instant> {
        loop {
            match self.rtc.poll_output() {
                Ok(Output::Timeout(deadline)) => return Some(deadline),
                Ok(Output::Transmit(transmit)) => {
                    output.push((transmit.destination, transmit.contents.into()))
                }
                // If the server has no room for it, the session finds its queue closed and ends.
                Ok(Output::Event(Event::Connected)) => {
                    if let Some(source) = self.unconnected_source.take() {
                        let _ = admission
                            .encoders
                            .try_send((self.address, Box::new(source)));
                    }
                }
                Ok(Output::Event(Event::MediaData(media))) => self.forward_media(media),
                Ok(Output::Event(_)) => {}
                // A frame could not be depacketized.
                Err(RtcError::Packet(mid, ..)) => self.damaged_mid = Some(mid),
                Err(error) => {
                    self.record_failure(&error);
                    return None;
                }
            }
        }
    }

    fn record_failure(&mut self, error: &RtcError) {
        self.error
            .get_or_insert(ConnectionError::from_protocol(format!(
                "WebRTC failed: {error}"
            )));
        self.rtc.disconnect();
    }

    fn request_keyframe(&mut self) {
        let Some((mid, rid)) = self.tracks[TrackKind::Video as usize] else {
            return;
        };
        // An encoder may have negotiated neither.
        let _ = [KeyframeRequestKind::Pli, KeyframeRequestKind::Fir]
            .into_iter()
            .any(|kind| {
                self.rtc
                    .writer(mid)
                    .is_some_and(|mut writer| writer.request_keyframe(rid, kind).is_ok())
            });
    }

    fn forward_media(&mut self, media: MediaData) {
        let (kind, codec) = match media.params.spec().codec.kind() {
            MediaKind::Audio => (TrackKind::Audio, Codec::OPUS),
            MediaKind::Video => (TrackKind::Video, Codec::H264),
        };
        let track = &mut self.tracks[kind as usize];
        if track.is_none() && kind == TrackKind::Audio {
            // A stereo decoder also plays mono packets.
            self.frames
                .send_input(Input::Frame(Frame::from_opus_layout(2)));
        }
        if *track.get_or_insert((media.mid, media.rid)) != (media.mid, media.rid) {
            return self
                .frames
                .send_input(Input::Warning(TransmuxWarning::ExtraTrack(
                    kind.get_name(),
                    1,
                )));
        }
        let times = FrameTimes {
            media_seconds: media.time.as_seconds(),
            received_at: media.network_time,
            report: media.last_sender_info.map(|report| {
                // The report's timestamp may lack the wraps that the frame's has.
                let step =
                    (report.rtp_time.numer() as u32).wrapping_sub(media.time.numer() as u32) as i32;
                (
                    media.time.as_seconds() + f64::from(step) / f64::from(media.time.denom()),
                    report.ntp_time,
                )
            }),
        };
        if media.data.is_empty() {
            self.damaged_mid = (!media.contiguous)
                .then_some(media.mid)
                .or(self.damaged_mid);
            return;
        }
        let data = Bytes::from_owner(media.data);
        let data = match kind {
            TrackKind::Audio => data,
            TrackKind::Video => convert_start_codes(&data).unwrap_or_default(),
        };
        self.frames.send_input(Input::Frame(Frame {
            follows_loss: self.damaged_mid.take_if(|mid| *mid == media.mid).is_some()
                || !media.contiguous,
            ..Frame::new(kind, codec, self.clock.map_frame(kind, &times), data)
        }));
    }
}

pub(super) fn create_config() -> RtcConfig {
    // Without the orientation extension, a phone rotates its pictures before it encodes them.
    let mut extensions = ExtensionMap::empty();
    for (id, extension) in ExtensionMap::standard().iter() {
        if *extension != Extension::VideoOrientation {
            extensions.set(id, extension.clone());
        }
    }
    let mut config = Rtc::builder()
        .set_crypto_provider(Arc::new(str0m::crypto::from_feature_flags()))
        .set_ice_lite(true)
        .set_extension_map(extensions)
        .set_reordering_timeout_audio(Some(AUDIO_REORDERING_TIMEOUT))
        .set_reordering_size_video(VIDEO_REORDERING_COUNT)
        .clear_codecs()
        .enable_h264(true);
    // A browser mixes down to mono unless the answer asks for stereo.
    let parameters = FormatParams {
        stereo: Some(true),
        use_inband_fec: Some(true),
        ..FormatParams::default()
    };
    config.codec_config().add_config(
        OPUS_PAYLOAD_TYPE.into(),
        None,
        format::Codec::Opus,
        Frequency::FORTY_EIGHT_KHZ,
        Some(2),
        parameters,
    );
    config
}
