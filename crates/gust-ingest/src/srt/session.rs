//! Receives one SRT connection.
//!
//! A receiver normally holds every packet for the negotiated latency, to play it at an even pace. Viewers have
//! their own buffers, so this one passes a packet on once its predecessors have arrived. The latency only limits
//! the wait for a retransmission, and can therefore be long.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use srt_protocol::connection::{Connection, DuplexConnection};
use srt_protocol::packet::{
    ControlPacket, ControlTypes, DataEncryption, DataPacket, MsgNumber, Packet, SeqNumber,
    TimeStamp,
};

use super::encode_packet;
use crate::datagram::Datagram;
use crate::event::ConnectionError;
use crate::mpegts::TransportDemuxer;
use crate::queue::FrameSender;

/// The wait for a lost packet, unless the encoder asks for a longer latency.
pub(super) const MIN_RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);
/// An encoder sends a keep-alive packet each second.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The packets that can wait behind a lost one: 43 MB, or 7 s at the publisher's highest rate.
pub(super) const BUFFER_PACKET_COUNT: u32 = 32_768;
/// Exceeds the range of SRT's timestamps around the present, so every packet is due by then.
const RELEASE_HORIZON: Duration = Duration::from_secs(7200);
/// The period of acknowledgements.
const TIMER_INTERVAL: Duration = Duration::from_millis(10);
/// That of the other timers, between frames.
const IDLE_TIMER_INTERVAL: Duration = Duration::from_millis(100);
/// The seven transport packets of a full datagram.
const FULL_PAYLOAD_SIZE: usize = 1316;

pub(super) struct Session {
    connection: DuplexConnection,
    recovery_timeout: Duration,
    /// One past the highest sequence number that has arrived.
    next_number: SeqNumber,
    /// The packets that have not been acknowledged, and when to give up those that are missing. Each range ends with
    /// one that has arrived, which the library may have failed to decrypt. Oldest first.
    unacknowledged: VecDeque<(RangeInclusive<SeqNumber>, Instant)>,
    /// The number of packets that have been given up, as last reported to the demultiplexer.
    dropped_count: u64,
    /// Since when no new packet could be decrypted.
    undecryptable_since: Option<Instant>,
    last_payload_size: usize,
    received_at: Instant,
    demuxer: TransportDemuxer,
    frames: FrameSender,
    /// How the stream has ended.
    result: Option<Result<(), ConnectionError>>,
}

impl Session {
    pub fn new(mut connection: Connection, frames: FrameSender, now: Instant) -> Self {
        let settings = &mut connection.settings;
        let recovery_timeout =
            std::mem::replace(&mut settings.recv_tsbpd_latency, MIN_RECOVERY_TIMEOUT);
        // The library would drop by the time that it is given, and received packets along with the lost ones.
        settings.too_late_packet_drop = false;
        let mut session = Self {
            recovery_timeout,
            next_number: settings.init_seq_num,
            connection: DuplexConnection::new(connection),
            unacknowledged: VecDeque::new(),
            dropped_count: 0,
            undecryptable_since: None,
            last_payload_size: 0,
            received_at: now,
            demuxer: TransportDemuxer::default(),
            frames,
            result: None,
        };
        // The library releases nothing until three control packets have shown the encoder's clock.
        (0..3).for_each(|_| session.inject_control(ControlTypes::KeepAlive, now));
        session
    }

    /// A repeated handshake is addressed to no socket, and names the caller's.
    pub fn is_recipient(&self, source: SocketAddr, packet: &Packet) -> bool {
        let settings = self.connection.settings();
        source == settings.remote
            && match packet.control().map(|control| &control.control_type) {
                Some(ControlTypes::Handshake(handshake)) => {
                    handshake.socket_id == settings.remote_sockid
                }
                _ => packet.dest_sockid() == settings.local_sockid,
            }
    }

    pub fn handle_packet(&mut self, mut packet: Packet, now: Instant) {
        self.received_at = now;
        let settings = self.connection.settings();
        let (source, is_encrypted) = (settings.remote, settings.cipher.is_some());
        match &mut packet {
            // The library accepts plain data on an encrypted connection.
            Packet::Data(data) if is_encrypted && data.encryption == DataEncryption::None => return,
            Packet::Data(data) => self.record_arrival(data, now),
            Packet::Control(control) => match control.control_type {
                // Nothing will be sent again.
                ControlTypes::Shutdown => return self.end_stream(Ok(())),
                ControlTypes::Handshake(_) => control.dest_sockid = settings.local_sockid,
                ControlTypes::Ack2(_)
                | ControlTypes::KeepAlive
                | ControlTypes::DropRequest { .. }
                | ControlTypes::Srt(_) => {}
                // The others concern a sender.
                _ => return,
            },
        }
        let count_decryptions = |connection: &DuplexConnection| {
            let statistics = connection.statistics();
            (statistics.rx_decrypted_data, statistics.rx_decrypt_errors)
        };
        let (success_count, error_count) = count_decryptions(&self.connection);
        self.connection
            .handle_packet_input(now, Ok((packet, source)));
        match count_decryptions(&self.connection) {
            (count, _) if count > success_count => self.undecryptable_since = None,
            (_, count) if count > error_count => self.handle_decryption_error(now),
            _ => {}
        }
        self.forward_data(now);
    }

    /// The encoder repeats the announcement of a key only a few times, and never learns that all were lost.
    fn handle_decryption_error(&mut self, now: Instant) {
        if now >= *self.undecryptable_since.get_or_insert(now) + self.recovery_timeout {
            let message =
                "the SRT packets cannot be decrypted, since the announcement of their key was lost";
            self.end_stream(Err(ConnectionError::from_protocol(message)));
        }
    }

    /// Appends the datagrams to send. Returns when to call it again, or `None` once the stream has ended.
    pub fn poll_output(&mut self, output: &mut Vec<Datagram>, now: Instant) -> Option<Instant> {
        if now >= self.received_at + IDLE_TIMEOUT {
            let message = format!("no SRT packet arrived for {IDLE_TIMEOUT:?}");
            self.end_stream(Err(std::io::Error::new(ErrorKind::TimedOut, message).into()));
        }
        let is_ended = self.result.is_some() || self.frames.is_closed();
        while let Some((range, _)) = self
            .unacknowledged
            .pop_front_if(|(_, deadline)| is_ended || *deadline <= now)
        {
            self.inject_control(
                ControlTypes::DropRequest {
                    msg_to_drop: MsgNumber(0),
                    range,
                },
                now,
            );
            self.forward_data(now);
        }
        self.connection.check_timers(now);
        while let Some((packet, destination)) = self.connection.next_packet(now) {
            if let Some(ControlTypes::Ack(ack)) =
                packet.control().map(|control| &control.control_type)
            {
                while (self.unacknowledged)
                    .pop_front_if(|(range, _)| *range.end() < ack.ack_number())
                    .is_some()
                {}
            }
            output.push(encode_packet((packet, destination)));
        }
        let interval = if self.unacknowledged.is_empty() {
            IDLE_TIMER_INTERVAL
        } else {
            TIMER_INTERVAL
        };
        (!is_ended).then_some(now + interval)
    }

    /// Ends the stream of frames, and tells the encoder.
    pub fn finish(mut self, output: &mut Vec<Datagram>) {
        let shutdown = ControlPacket {
            timestamp: TimeStamp::from_micros(0),
            dest_sockid: self.connection.settings().remote_sockid,
            control_type: ControlTypes::Shutdown,
        };
        output.push(encode_packet((
            shutdown.into(),
            self.connection.settings().remote,
        )));
        // By default libsrt discards what it has not sent when it is closed.
        let may_be_truncated =
            !matches!(self.result, Some(Ok(()))) || self.last_payload_size >= FULL_PAYLOAD_SIZE;
        let mut inputs = Vec::new();
        let result = self.demuxer.finish(may_be_truncated, &mut inputs);
        inputs
            .into_iter()
            .for_each(|input| self.frames.send_input(input));
        self.frames.finish(
            self.result
                .unwrap_or(Ok(()))
                .and(result.map_err(ConnectionError::from_protocol)),
        );
    }

    pub fn end_stream(&mut self, result: Result<(), ConnectionError>) {
        self.result.get_or_insert(result);
    }

    fn record_arrival(&mut self, data: &DataPacket, now: Instant) {
        if data.seq_number < self.next_number {
            return;
        }
        let first_number = self
            .unacknowledged
            .front()
            .map_or(self.next_number, |(range, _)| *range.start());
        if data.seq_number - first_number >= BUFFER_PACKET_COUNT {
            let message = format!(
                "over {BUFFER_PACKET_COUNT} SRT packets are missing or wait for a missing one"
            );
            return self.end_stream(Err(ConnectionError::from_protocol(message)));
        }
        (self.unacknowledged).push_back((
            self.next_number..=data.seq_number,
            now + self.recovery_timeout,
        ));
        self.next_number = data.seq_number + 1;
    }

    /// Gives the library a control packet as if the encoder had sent it.
    fn inject_control(&mut self, control_type: ControlTypes, now: Instant) {
        let settings = self.connection.settings();
        let (source, dest_sockid) = (settings.remote, settings.local_sockid);
        let packet = ControlPacket {
            timestamp: TimeStamp::from_micros(0),
            dest_sockid,
            control_type,
        };
        self.connection
            .handle_packet_input(now, Ok((packet.into(), source)));
    }

    fn forward_data(&mut self, now: Instant) {
        let dropped_count = self.connection.statistics().rx_dropped_data;
        let mut inputs = Vec::new();
        if std::mem::replace(&mut self.dropped_count, dropped_count) < dropped_count {
            self.demuxer.record_loss(&mut inputs);
        }
        while let Some((_, payload)) = self.connection.next_data(now + RELEASE_HORIZON) {
            self.last_payload_size = payload.len();
            self.frames.add_link_bytes(payload.len());
            if let Err(error) = self.demuxer.push_bytes(&payload, &mut inputs) {
                self.end_stream(Err(ConnectionError::from_protocol(error)));
                break;
            }
        }
        inputs
            .into_iter()
            .for_each(|input| self.frames.send_input(input));
    }
}
