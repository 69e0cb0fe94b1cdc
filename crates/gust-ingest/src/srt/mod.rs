//! An SRT listener for MPEG-TS (draft-sharabayko-srt), on the state machines of `srt-protocol`.

mod extensions;
mod session;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use gust_platform::catch_panic;
use srt_protocol::connection::Connection;
use srt_protocol::options::{KeySize, PacketCount, SocketOptions};
use srt_protocol::packet::{
    ControlTypes, CoreRejectReason, HandshakeVsInfo, Packet, RejectReason, ServerRejectReason,
    SrtControlPacket,
};
use srt_protocol::protocol::handshake::Handshake;
use srt_protocol::protocol::pending_connection::listen::Listen;
use srt_protocol::protocol::pending_connection::{
    AccessControlResponse, ConnectionReject, ConnectionResult,
};
use srt_protocol::settings::{ConnInitSettings, KeySettings};
use tokio::net::UdpSocket;
use tokio::sync::Notify;

use crate::datagram::{Datagram, DatagramServer, serve_datagrams};
use crate::event::ConnectionError;
use crate::queue::create_queue;
use crate::source::{Admission, is_stream_key};
use extensions::check_extensions;
use session::{BUFFER_PACKET_COUNT, MIN_RECOVERY_TIMEOUT, Session};

/// Handshakes in progress. Past it the oldest is forgotten. One takes a round trip.
const MAX_HANDSHAKE_COUNT: usize = 256;

/// A secret of 10 to 79 bytes, with which the encoder must encrypt.
#[derive(Clone)]
pub struct SrtPassphrase(srt_protocol::options::Passphrase);

impl SrtPassphrase {
    /// Returns `None` if `text` has another length.
    pub fn new(text: &str) -> Option<Self> {
        text.to_owned().try_into().ok().map(Self)
    }

    /// Returns the secret.
    pub fn as_str(&self) -> &str {
        std::str::from_utf8(self.0.as_bytes()).unwrap_or_default()
    }
}

/// Admits the encoders that call `socket`, until the server stops.
pub(crate) async fn serve_srt(
    socket: UdpSocket,
    passphrase: Option<SrtPassphrase>,
    admission: Admission,
) {
    let server = SrtServer::new(passphrase, admission.clone());
    let waker = server.waker.clone();
    serve_datagrams(socket, &Mutex::new(server), waker, admission).await;
}

struct SrtServer {
    settings: ConnInitSettings,
    admission: Admission,
    waker: Arc<Notify>,
    /// By the address and socket ID of the caller, oldest first.
    handshakes: VecDeque<((SocketAddr, u32), Listen)>,
    /// Each is the encoder, or waits in the server's bounded queue to become it.
    sessions: Vec<Session>,
    replies: Vec<Datagram>,
}

impl DatagramServer for SrtServer {
    fn handle_datagram(&mut self, source: SocketAddr, mut bytes: &[u8], now: Instant) {
        if let Some(rejection) = check_extensions(bytes) {
            let caller = (source, rejection.socket_id);
            if self.handshakes.iter().any(|(other, _)| *other == caller) {
                let error = ConnectionError::from_protocol(rejection.cause);
                self.admission.report_refusal(source, error);
                self.replies.push((source, rejection.reply));
            }
            return;
        }
        let Ok(packet) = Packet::parse(&mut bytes, source.is_ipv6()) else {
            return;
        };
        match self
            .sessions
            .iter_mut()
            .find(|session| session.is_recipient(source, &packet))
        {
            Some(session) => session.handle_packet(packet, now),
            None => self.advance_handshake(source, packet, now),
        }
    }

    fn poll_sessions(&mut self, output: &mut Vec<Datagram>, now: Instant) -> Option<Instant> {
        output.append(&mut self.replies);
        let mut deadlines = Vec::new();
        for mut session in std::mem::take(&mut self.sessions) {
            match catch_panic(|| session.poll_output(output, now)) {
                Ok(Some(deadline)) => {
                    deadlines.push(deadline);
                    self.sessions.push(session);
                }
                Ok(None) => session.finish(output),
                Err(error) => {
                    session.end_stream(Err(error.into()));
                    session.finish(output);
                }
            }
        }
        deadlines.into_iter().min()
    }
}

impl SrtServer {
    fn new(passphrase: Option<SrtPassphrase>, admission: Admission) -> Self {
        Self {
            settings: ConnInitSettings {
                key_settings: passphrase.map(|passphrase| KeySettings {
                    key_size: KeySize::Unspecified,
                    passphrase: passphrase.0,
                }),
                recv_buffer_size: PacketCount(BUFFER_PACKET_COUNT.into()),
                ..SocketOptions::default().into()
            },
            admission,
            waker: Arc::default(),
            handshakes: VecDeque::new(),
            sessions: Vec::new(),
            replies: Vec::new(),
        }
    }

    fn advance_handshake(&mut self, source: SocketAddr, packet: Packet, now: Instant) {
        let Some(ControlTypes::Handshake(handshake)) =
            packet.control().map(|control| &control.control_type)
        else {
            return;
        };
        let stream_id = match &handshake.info {
            HandshakeVsInfo::V5(info) => info.sid.clone().unwrap_or_default(),
            HandshakeVsInfo::V4(_) => String::new(),
        };
        let caller = (source, handshake.socket_id.0);
        let mut listen = match self
            .handshakes
            .iter()
            .position(|(other, _)| *other == caller)
        {
            Some(index) => self.handshakes.remove(index).map(|(_, listen)| listen),
            None => None,
        }
        .unwrap_or_else(|| Listen::new(self.settings.copy_randomize(), true));
        let mut result = listen.handle_packet(now, Ok((packet, source)));
        if let ConnectionResult::RequestAccess(_) = result {
            result = listen.handle_access_control_response(now, self.check_access(&stream_id));
        }
        let reply = match result {
            ConnectionResult::SendPacket(reply) => Some(reply),
            ConnectionResult::Reject(mut reply, reason) => {
                reply
                    .iter_mut()
                    .for_each(|(packet, _)| remove_extensions(packet));
                self.admission.report_refusal(
                    source,
                    ConnectionError::from_protocol(self.explain_rejection(reason)),
                );
                reply
            }
            ConnectionResult::Connected(mut reply, mut connection) => {
                negotiate_latency(&mut connection, reply.as_mut().map(|(packet, _)| packet));
                self.replies.extend(reply.map(encode_packet));
                return self.start_session(source, connection, now);
            }
            _ => return,
        };
        self.replies.extend(reply.map(encode_packet));
        if self.handshakes.len() == MAX_HANDSHAKE_COUNT {
            self.handshakes.pop_front();
        }
        self.handshakes.push_back((caller, listen));
    }

    fn check_access(&self, stream_id: &str) -> AccessControlResponse {
        let (key, mode) = parse_stream_id(stream_id);
        AccessControlResponse::Rejected(RejectReason::Server(match mode {
            _ if !is_stream_key(key.as_bytes(), &self.admission.stream_key) => {
                ServerRejectReason::Unauthorized
            }
            None | Some("publish") => return AccessControlResponse::Accepted(None),
            Some(_) => ServerRejectReason::BadMode,
        }))
    }

    fn explain_rejection(&self, rejection: ConnectionReject) -> String {
        let (ConnectionReject::Rejecting(reason) | ConnectionReject::Rejected(reason)) = rejection;
        match (reason, self.settings.key_settings.is_some()) {
            (RejectReason::Server(ServerRejectReason::Unauthorized), _) => {
                "wrong stream key in the SRT stream ID"
            }
            (RejectReason::Server(ServerRejectReason::BadMode), _) => {
                "SRT playback is not available; use `gust watch`"
            }
            (RejectReason::Core(CoreRejectReason::BadSecret), _) => "wrong SRT passphrase",
            (RejectReason::Core(CoreRejectReason::Unsecure), true) => {
                "the encoder has no SRT passphrase"
            }
            (RejectReason::Core(CoreRejectReason::Unsecure), false) => {
                "the encoder has an SRT passphrase, but this listener has none"
            }
            _ => return format!("the SRT handshake failed: {reason}"),
        }
        .into()
    }

    /// If the server has no room for it, the session finds its queue closed and shuts down.
    fn start_session(&mut self, source: SocketAddr, connection: Connection, now: Instant) {
        let (frames, queue) = create_queue(self.waker.clone());
        let _ = self.admission.encoders.try_send((source, Box::new(queue)));
        self.sessions.push(Session::new(connection, frames, now));
    }
}

/// Sets the longer of [`MIN_RECOVERY_TIMEOUT`] and the encoder's latency in `connection`, in its `reply`, and in the
/// copy that answers a repeated request. The encoder keeps a packet only for the latency of that reply.
///
/// The library replies with its own settings instead of the negotiated value, and swaps the two directions.
fn negotiate_latency(connection: &mut Connection, reply: Option<&mut Packet>) {
    let settings = &mut connection.settings;
    let latency = MIN_RECOVERY_TIMEOUT
        .max(settings.recv_tsbpd_latency)
        .max(settings.send_tsbpd_latency);
    settings.recv_tsbpd_latency = latency;
    let set_latency = |control_type: &mut ControlTypes| {
        if let ControlTypes::Handshake(handshake) = control_type
            && let HandshakeVsInfo::V5(info) = &mut handshake.info
            && let Some(SrtControlPacket::HandshakeResponse(response)) = &mut info.ext_hs
        {
            (response.send_latency, response.recv_latency) = (latency, latency);
        }
    };
    if let Some(Packet::Control(control)) = reply {
        set_latency(&mut control.control_type);
    }
    if let Handshake::Listener(control_type) = &mut connection.handshake {
        set_latency(control_type);
    }
}

/// The library's rejection repeats the caller's extensions, and it cannot encode all that it can parse.
fn remove_extensions(packet: &mut Packet) {
    if let Packet::Control(control) = packet
        && let ControlTypes::Handshake(handshake) = &mut control.control_type
        && let HandshakeVsInfo::V5(info) = &mut handshake.info
    {
        *info = Default::default();
    }
}

/// Returns the key and the mode of `KEY`, `live/KEY`, or `#!::r=KEY,m=publish` of SRT's access control syntax.
fn parse_stream_id(stream_id: &str) -> (&str, Option<&str>) {
    let find_value = |name: &str| {
        stream_id
            .strip_prefix("#!::")?
            .split(',')
            .find_map(|pair| pair.strip_prefix(name))
    };
    // Some devices state the key as the user name, or append options to it.
    let path = (find_value("r=").or_else(|| find_value("u="))).unwrap_or(stream_id);
    let path = path.split('#').next().unwrap_or_default();
    (
        path.rsplit('/').next().unwrap_or_default().trim(),
        find_value("m="),
    )
}

fn encode_packet((packet, destination): (Packet, SocketAddr)) -> Datagram {
    let mut bytes = Vec::new();
    packet.serialize(&mut bytes);
    (destination, bytes)
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    /// The word of a handshake that has the receiver's delay in its upper half, and the sender's in its lower.
    const DELAY_INDEX: usize = 19;
    const COOKIE_INDEX: usize = 11;

    fn exchange_words(server: &mut SrtServer, words: &[u32]) -> Vec<u32> {
        let request = Vec::from_iter(words.iter().flat_map(|word| word.to_be_bytes()));
        let (mut output, now) = (Vec::new(), Instant::now());
        server.handle_datagram(([127, 0, 0, 1], 9).into(), &request, now);
        server.poll_sessions(&mut output, now);
        let mut replies = output.iter().map(|(_, bytes)| bytes.as_chunks().0);
        let reply = replies.find(|words| words[0] == [0x80, 0, 0, 0]).unwrap();
        reply.iter().map(|&word| u32::from_be_bytes(word)).collect()
    }

    /// Returns a server that has answered an induction, its queue of encoders, and a conclusion without extensions.
    fn start_handshake() -> (SrtServer, impl Sized, Vec<u32>) {
        let ((encoders, receiver), events) = (mpsc::channel(1), mpsc::channel(1).0);
        let admission = Admission {
            stream_key: "key".into(),
            encoders,
            events: events.downgrade(),
        };
        let mut server = SrtServer::new(None, admission);
        let induction = [1 << 31, 0, 0, 0, 4, 2, 100, 1500, 8192, 1, 7, 0, 0, 0, 0, 0];
        let mut conclusion = induction.to_vec();
        conclusion[COOKIE_INDEX] = exchange_words(&mut server, &induction)[COOKIE_INDEX];
        (conclusion[4], conclusion[5], conclusion[9]) = (5, 5, u32::MAX);
        (server, receiver, conclusion)
    }

    #[test]
    fn key_material_that_names_no_key_is_rejected() {
        let (mut server, _encoders, mut conclusion) = start_handshake();
        conclusion[5] = 2 << 16 | 7;
        conclusion.extend([0x1_0003, 0x1_0500, 0x3f, 120 << 16]);
        conclusion.extend([
            0x3_000a,
            0x1220_2900,
            0,
            0x0200_0200,
            0x404,
            0,
            0,
            0,
            0,
            0,
            0,
        ]);
        conclusion.extend([0x5_0001, u32::from_le_bytes(*b"none")]);
        // The handshake type of a rejection is 1000 plus its reason, which is 1401 for "unauthorized".
        assert_eq!(exchange_words(&mut server, &conclusion)[9], 2401);
    }

    #[test]
    fn a_caller_with_forward_error_correction_is_rejected() {
        let (mut server, _encoders, mut conclusion) = start_handshake();
        conclusion.extend([0x1_0003, 0x1_0500, 0xbf, 120 << 16]);
        conclusion.extend([0x7_0001, u32::from_le_bytes(*b"fec\0")]);
        let reply = exchange_words(&mut server, &conclusion);
        assert_eq!((reply[3], reply[9]), (7, 1014));
    }

    #[test]
    fn each_handshake_response_tells_the_encoder_how_long_to_keep_a_packet() {
        for (requested, expected_ms) in [(120 << 16, 3000), (120 << 16 | 8000, 8000)] {
            let (mut server, _encoders, mut conclusion) = start_handshake();
            let stream_id = u32::from_le_bytes(*b"key\0");
            conclusion.extend([0x1_0003, 0x1_0500, 0x3f, requested, 0x5_0001, stream_id]);
            for _ in 0..2 {
                let delays = exchange_words(&mut server, &conclusion)[DELAY_INDEX];
                assert_eq!(delays >> 16, expected_ms);
            }
        }
    }
}
