//! One end of a TCP connection: pacing, slow start, loss and retransmission backoff.

use gust_check::{MILLISECOND, SECOND, Time};
use gust_relay::schedule::CpuClass;
use gust_transport::SendQueue;
use gust_wire::ConnectionId;

use super::Frame;
use super::egress::PRIORITIES;
use super::packed_time::PackedTime;
use crate::simulator::event::Scheduler;
use crate::simulator::topology::{HostId, Path, Reachability};

/// Payload of one packet at an MTU of 1,500 bytes.
pub(super) const PACKET_LENGTH: u32 = 1448;
/// Linux's initial congestion window.
const INITIAL_WINDOW: u32 = 10 * PACKET_LENGTH;
/// Linux's largest send buffer.
const MAX_WINDOW: u32 = 4 << 20;
/// What socket buffers absorb while the receiver neither reads nor acknowledges.
const UNACKNOWLEDGED_LIMIT: u32 = 256 * 1024;
/// The real server puts this much of a connection's queue into one write call.
const WRITE_BATCH_LENGTH: u32 = 64 * 1024;
/// To the real server, a client that gets no media and sends again within this time is joining.
const NEWCOMER_INTERVAL: Time = 3 * SECOND;
/// Linux's lowest retransmission timeout. It doubles with each attempt.
const MIN_RETRANSMISSION_TIMEOUT: Time = 200 * MILLISECOND;
/// The real sockets' `TCP_USER_TIMEOUT`.
const USER_TIMEOUT: Time = 60 * SECOND;

/// The other end of a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Remote {
    pub host: HostId,
    pub connection: ConnectionId,
    /// Chosen by the dialler. It tells this connection from one with the same ID before a restart.
    pub token: u32,
}

pub(super) struct Connection {
    pub remote: Remote,
    pub is_established: bool,
    /// A `ConnectionReady` event is scheduled.
    pub is_waiting: bool,
    /// When the next frame may start.
    pub ready_time: PackedTime,
    /// When the newest sent packet arrives. Later ones never arrive before it.
    pub last_arrival_time: PackedTime,
    /// The peer's downlink is congested until this time.
    pub throttled_until: PackedTime,
    pub is_peer_throttled: bool,
    /// Received packets that wait for this host's downlink.
    pub waiting_packet_count: u32,
    pub queue: Option<Box<SendQueue<Frame>>>,
    /// How long frames with a hop have waited for the uplink while this connection was ready.
    pub uplink_wait: PackedTime,
    last_read_time: PackedTime,
    /// The first and the latest write of the current run of media for a viewer.
    media_times: [PackedTime; 2],
    /// When the newest write call began, the frames that waited for it, and the room left in it.
    write_time: PackedTime,
    batched_frame_count: u32,
    batch_room: u32,
    /// When the first failed transmission was attempted, or `Time::MAX`.
    blocked_since: PackedTime,
    unacknowledged_bytes: u32,
    window: u32,
    round_start: PackedTime,
    round_bytes: u32,
}

/// Whether a connection can transmit.
pub(super) enum Readiness {
    Ready,
    WaitUntil(Time),
    TimedOut,
}

impl Connection {
    pub fn new(now: Time, remote: Remote) -> Self {
        Self {
            remote,
            is_established: false,
            is_waiting: false,
            ready_time: now.into(),
            last_arrival_time: now.into(),
            throttled_until: now.into(),
            is_peer_throttled: false,
            waiting_packet_count: 0,
            queue: None,
            uplink_wait: 0.into(),
            last_read_time: now.into(),
            media_times: [Time::MIN.into(); 2],
            write_time: Time::MIN.into(),
            batched_frame_count: 0,
            batch_room: 0,
            blocked_since: Time::MAX.into(),
            unacknowledged_bytes: 0,
            window: INITIAL_WINDOW,
            round_start: now.into(),
            round_bytes: 0,
        }
    }

    /// Returns when both pacing and the peer let the next frame start.
    pub fn get_ready_time(&self) -> Time {
        self.ready_time.get().max(self.throttled_until.get())
    }

    /// A frame may be committed if it can start by `horizon`.
    pub fn check_readiness(&mut self, now: Time, horizon: Time, path: &Path) -> Readiness {
        let retry_time = now + MIN_RETRANSMISSION_TIMEOUT + 2 * path.delay;
        match path.reachability {
            Reachability::Open => {
                self.blocked_since = Time::MAX.into();
                self.unacknowledged_bytes = 0;
            }
            Reachability::Unacknowledged if self.unacknowledged_bytes < UNACKNOWLEDGED_LIMIT => {}
            reachability => {
                self.blocked_since = self.blocked_since.get().min(now).into();
                return match now - self.blocked_since.get() {
                    USER_TIMEOUT.. => Readiness::TimedOut,
                    elapsed if reachability == Reachability::Blocked => {
                        Readiness::WaitUntil(retry_time + elapsed)
                    }
                    _ => Readiness::WaitUntil(retry_time),
                };
            }
        }
        let ready_time = self.get_ready_time();
        if ready_time > horizon {
            Readiness::WaitUntil(ready_time)
        } else {
            Readiness::Ready
        }
    }

    /// Returns the class in which a relay reads what has just arrived.
    pub fn classify_read(&mut self, scheduler: &Scheduler) -> CpuClass {
        let (now, peer) = (scheduler.now, self.remote.host);
        let is_recent = |time: PackedTime| now - time.get() < NEWCOMER_INTERVAL;
        let is_joining = is_recent(std::mem::replace(&mut self.last_read_time, now.into()))
            && !is_recent(self.media_times[1]);
        if scheduler.topology.is_relay(peer) {
            CpuClass::Control
        } else if is_joining && !scheduler.topology.has_priority(peer) {
            CpuClass::Join
        } else {
            CpuClass::Live
        }
    }

    pub fn record_media_write(&mut self, now: Time) {
        self.media_times = [self.get_media_start(now), now].map(PackedTime::from);
    }

    /// Returns since when the peer has been sent media without interruption.
    pub fn get_media_start(&self, now: Time) -> Time {
        match self.media_times.map(PackedTime::get) {
            [first, latest] if now.saturating_sub(latest) < NEWCOMER_INTERVAL => first,
            _ => now,
        }
    }

    /// Returns whether a frame of `length` bytes needs a write call of its own. It shares one with
    /// the frames of the same instant, and with those that it was queued with.
    pub fn begin_write(&mut self, now: Time, length: u32) -> bool {
        let is_batched =
            self.batch_room > 0 && (self.write_time.get() == now || self.batched_frame_count > 0);
        self.batched_frame_count = self.batched_frame_count.saturating_sub(1);
        if !is_batched {
            let counts = self
                .queue
                .iter()
                .flat_map(|queue| PRIORITIES.map(|priority| queue.count_frames(priority)));
            self.batched_frame_count = counts.sum::<usize>() as u32;
            (self.write_time, self.batch_room) = (now.into(), WRITE_BATCH_LENGTH);
        }
        self.batch_room = self.batch_room.saturating_sub(length);
        !is_batched
    }

    /// Returns when the last of `length` bytes leaves, if the first is available at `start`.
    pub fn pace_bytes(&mut self, start: Time, length: u32, path: &Path) -> Time {
        let start = start.max(self.ready_time.get());
        let mut round_start = self.round_start.get();
        let round_trip = 2 * path.delay;
        if start >= round_start + round_trip {
            self.window = self.window.max(2 * self.round_bytes).min(MAX_WINDOW);
            (round_start, self.round_bytes) = (start, 0);
        }
        self.round_bytes += length;
        while self.round_bytes > self.window {
            self.round_bytes -= self.window;
            round_start += round_trip;
            self.window = (2 * self.window).min(MAX_WINDOW);
        }
        let transmit = |byte_count: u32| (byte_count as f32 / path.bytes_per_micro) as Time;
        self.unacknowledged_bytes += length;
        self.round_start = round_start.into();
        (self.ready_time)
            .advance_to((start + transmit(length)).max(round_start + transmit(self.round_bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATH: Path = Path {
        delay: 50 * MILLISECOND,
        bytes_per_micro: 125.0,
        loss: 0.0,
        reachability: Reachability::Open,
    };

    fn create_connection() -> Connection {
        Connection::new(
            -SECOND,
            Remote {
                host: 0,
                connection: ConnectionId(0),
                token: 0,
            },
        )
    }

    #[test]
    fn slow_start_delays_only_the_first_part() {
        let mut connection = create_connection();
        // 14.5 KB, then 29 KB, then the rest: two extra round trips.
        assert_eq!(connection.pace_bytes(0, 50_000, &PATH) / MILLISECOND, 200);
        assert_eq!(connection.pace_bytes(SECOND, 50_000, &PATH), SECOND + 400);
    }

    #[test]
    fn retransmission_backs_off_until_the_user_timeout() {
        let path = Path {
            reachability: Reachability::Blocked,
            ..PATH
        };
        let mut connection = create_connection();
        let (mut now, mut attempts_ms) = (0, Vec::new());
        while let Readiness::WaitUntil(time) = connection.check_readiness(now, now, &path) {
            now = time;
            attempts_ms.push(now / MILLISECOND);
        }
        assert_eq!(
            attempts_ms,
            [300, 900, 2100, 4500, 9300, 18_900, 38_100, 76_500]
        );
    }
}
