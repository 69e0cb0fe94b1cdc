//! An SRT listener for MPEG-TS (draft-sharabayko-srt), on the state machines of `srt-protocol`.

mod session;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use srt_protocol::connection::Connection;
use srt_protocol::options::{KeySize, PacketCount, SocketOptions};
use srt_protocol::packet::{
    ControlTypes, CoreRejectReason, HandshakeVsInfo, Packet, RejectReason, ServerRejectReason,
};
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
}

/// Admits the encoders that call `socket`, until the server stops.
pub(crate) async fn serve_srt(
    socket: UdpSocket,
    passphrase: Option<SrtPassphrase>,
    admission: Admission,
) {
    let mut options = SocketOptions::default();
    // The encoder keeps a packet for the latency that this side asks for.
    options.receiver.latency = MIN_RECOVERY_TIMEOUT;
    let waker = Arc::new(Notify::new());
    let server = SrtServer {
        settings: ConnInitSettings {
            key_settings: passphrase.map(|passphrase| KeySettings {
                key_size: KeySize::Unspecified,
                passphrase: passphrase.0,
            }),
            recv_buffer_size: PacketCount(BUFFER_PACKET_COUNT.into()),
            ..options.into()
        },
        admission: admission.clone(),
        waker: waker.clone(),
        handshakes: VecDeque::new(),
        sessions: Vec::new(),
        replies: Vec::new(),
    };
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
            match session.poll_output(output, now) {
                Some(deadline) => {
                    deadlines.push(deadline);
                    self.sessions.push(session);
                }
                None => session.finish(output),
            }
        }
        deadlines.into_iter().min()
    }
}

impl SrtServer {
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
            ConnectionResult::Reject(reply, reason) => {
                self.admission.report_refusal(
                    source,
                    ConnectionError::from_protocol(self.explain_rejection(reason)),
                );
                reply
            }
            ConnectionResult::Connected(reply, connection) => {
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

/// Returns the key and the mode of `KEY`, `live/KEY`, or `#!::r=KEY,m=publish` of SRT's access control syntax.
fn parse_stream_id(stream_id: &str) -> (&str, Option<&str>) {
    let find_value = |name: &str| {
        stream_id
            .strip_prefix("#!::")?
            .split(',')
            .find_map(|pair| pair.strip_prefix(name))
    };
    let path = find_value("r=").unwrap_or(stream_id);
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
