//! Delays the bytes of one stream as TCP over the emulated path would.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, ready};

use gust_check::{MILLISECOND, Time};
use rand::prelude::*;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::{Endpoint, MAX_CHUNK_BYTES, RETRANSMISSION_TIMEOUT};
use crate::simulator::topology::{HostId, Path, Reachability};
use crate::workload::{SeededRng, derive_rng};

/// TCP payload bytes in a packet of 1,500 bytes.
const PACKET_BYTES: usize = 1448;
/// The initial congestion window of RFC 6928.
const INITIAL_WINDOW: usize = 10 * PACKET_BYTES;
/// Connections that share a link take turns of this length.
const TURN_DURATION: Time = 5 * MILLISECOND;

/// One direction of one connection.
pub(super) struct Pipe<'a> {
    endpoint: &'a Endpoint,
    peer: Option<HostId>,
    is_inbound: bool,
    rng: SeededRng,
    /// Chunks with their arrival times. An empty one is the end of the stream.
    in_flight: VecDeque<(Time, Vec<u8>)>,
    /// When the acknowledgement of each chunk returns, and its length.
    acknowledgements: VecDeque<(Time, usize)>,
    unacknowledged_bytes: usize,
    peak_unacknowledged_bytes: usize,
    window: usize,
    /// When this pipe's next turn on the link may be queued.
    next_turn_time: Time,
}

impl<'a> Pipe<'a> {
    pub fn new(endpoint: &'a Endpoint, peer: Option<HostId>, is_inbound: bool) -> Self {
        let index = u64::from(endpoint.host) << 32 | endpoint.pipe_count.fetch_add(1, Relaxed);
        Self {
            endpoint,
            peer,
            is_inbound,
            rng: derive_rng(endpoint.network.seed, "pipe", index),
            in_flight: VecDeque::new(),
            acknowledgements: VecDeque::new(),
            unacknowledged_bytes: 0,
            peak_unacknowledged_bytes: 0,
            window: if peer.is_some() {
                INITIAL_WINDOW
            } else {
                usize::MAX / 2
            },
            next_turn_time: Time::MIN,
        }
    }

    pub async fn run_to_end(
        mut self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let network = &self.endpoint.network;
        let mut is_reading = true;
        loop {
            let (read_time, read_limit) = self.plan_read();
            let arrival_time = self.in_flight.front().map(|&(time, _)| time);
            let read = async {
                network.clock.sleep_until(read_time).await;
                if read_limit == 0 {
                    None
                } else {
                    Some(
                        read_chunk(&mut reader, read_limit)
                            .await
                            .unwrap_or_default(),
                    )
                }
            };
            tokio::select! {
                chunk = read, if is_reading => if let Some(chunk) = chunk {
                    is_reading = !chunk.is_empty();
                    self.send_chunk(chunk);
                },
                () = network.clock.sleep_until(arrival_time.unwrap_or_default()), if arrival_time.is_some() => {
                    let timeout = RETRANSMISSION_TIMEOUT + 2 * self.get_path().delay;
                    network.wait_until_open(timeout, || self.get_path().reachability == Reachability::Blocked).await;
                    match self.in_flight.pop_front() {
                        Some((_, chunk)) if !chunk.is_empty() => writer.write_all(&chunk).await?,
                        _ => return writer.shutdown().await,
                    }
                }
            }
        }
    }

    fn get_path(&self) -> Path {
        let (topology, host) = (self.endpoint.network.read_topology(), self.endpoint.host);
        match self.peer {
            Some(peer) if self.is_inbound => topology.get_path(peer, host),
            Some(peer) => topology.get_path(host, peer),
            None => Path {
                delay: 0,
                ..topology.get_path(host, host)
            },
        }
    }

    /// Returns when to read next and how much. With a full window that is nothing, at the next ack.
    fn plan_read(&mut self) -> (Time, usize) {
        self.receive_acknowledgements();
        let turn_bytes = (self.get_path().bytes_per_micro * TURN_DURATION as f32) as usize;
        match (
            self.window - self.unacknowledged_bytes,
            self.acknowledgements.front(),
        ) {
            (0, Some(&(time, _))) => (time, 0),
            (available, _) => (
                self.next_turn_time,
                available.min(turn_bytes.clamp(PACKET_BYTES, MAX_CHUNK_BYTES)),
            ),
        }
    }

    /// Slow start: the window grows by the bytes acknowledged, up to twice what has been used.
    fn receive_acknowledgements(&mut self) {
        let now = self.endpoint.network.clock.read_time();
        while let Some((_, length)) = self.acknowledgements.pop_front_if(|(time, _)| *time <= now) {
            self.unacknowledged_bytes -= length;
            self.window = self
                .window
                .max((self.window + length).min(2 * self.peak_unacknowledged_bytes));
        }
    }

    fn send_chunk(&mut self, chunk: Vec<u8>) {
        self.receive_acknowledgements();
        let (network, path) = (&self.endpoint.network, self.get_path());
        let now = network.clock.read_time();
        let (link_rate, jitter) = {
            let topology = network.read_topology();
            (
                topology.get_link(self.endpoint.host).bytes_per_micro,
                if self.peer.is_some() {
                    topology.jitter
                } else {
                    0
                },
            )
        };
        let [link_duration, path_duration] =
            [link_rate, path.bytes_per_micro].map(|rate| (chunk.len() as f32 / rate) as Time);
        let busy_time = &self.endpoint.busy_times[usize::from(self.is_inbound)];
        busy_time.fetch_max(now, Relaxed);
        let link_end_time = busy_time.fetch_add(link_duration, Relaxed) + link_duration;
        let end_time =
            link_end_time.max(now.max(self.next_turn_time + TURN_DURATION) + path_duration);
        // Queueing one turn ahead keeps the link busy although timers are late.
        self.next_turn_time = end_time - TURN_DURATION;

        let is_lost = self.rng.random::<f32>()
            >= (1.0 - path.loss).powi(chunk.len().div_ceil(PACKET_BYTES) as i32);
        let arrival_time = end_time
            + path.delay
            + self.rng.random_range(0..=jitter)
            + if is_lost { 2 * path.delay } else { 0 };
        self.unacknowledged_bytes += chunk.len();
        self.peak_unacknowledged_bytes = self
            .peak_unacknowledged_bytes
            .max(self.unacknowledged_bytes);
        self.acknowledgements
            .push_back((arrival_time + path.delay, chunk.len()));
        self.in_flight.push_back((arrival_time, chunk));
    }
}

/// Reads at most `limit` bytes without holding a buffer while the stream is idle. Cancel-safe.
async fn read_chunk(reader: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Vec<u8>> {
    std::future::poll_fn(|context| {
        let mut storage = [const { std::mem::MaybeUninit::uninit() }; MAX_CHUNK_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage[..limit]);
        ready!(std::pin::Pin::new(&mut *reader).poll_read(context, &mut buffer))?;
        Poll::Ready(Ok(buffer.filled().to_vec()))
    })
    .await
}
