//! The route of one copy of a part, and the stages in which it spent its time.

use std::fmt::Write;
use std::sync::Arc;

use gust_check::{MILLISECOND, Time};

use super::shares::{Cause, CauseTimes};
use crate::simulator::World;
use crate::simulator::topology::HostId;

/// One transmission of a part. The sender's transport fills in the times. The first entry of a
/// route, with `count` 0, stands for capturing and signing.
#[derive(Clone, Default)]
pub(in crate::simulator) struct Hop {
    previous: Option<Arc<Hop>>,
    /// Transmissions up to and including this one.
    pub count: u8,
    /// Malicious senders among them.
    pub malicious_count: u8,
    sender: HostId,
    pub capture_time: Time,
    pub queued_time: Time,
    /// The part of `queued_time..sent_time` in which other connections or the CPU held the uplink.
    pub uplink_wait: Time,
    /// When the last byte left.
    pub sent_time: Time,
    pub arrival_time: Time,
    /// When it had passed the receiver's downlink, and after [`Self::record_input`] when the receiver handled it.
    pub delivery_time: Time,
    /// The part of `queued_time..delivery_time` in which it waited for the sender's or the receiver's CPU.
    pub cpu_wait: Time,
    /// The time of its own bytes at the path's rate.
    pub transmit_duration: Time,
}

/// Where a part can spend time. [`STAGE_NAMES`] explains each.
#[derive(Clone, Copy)]
enum Stage {
    Capture,
    PublisherHold,
    PublisherSend,
    Wire,
    MaliciousHold,
    RelayHold,
    RelayUplink,
    RelayConnection,
    RelayDownlink,
    LastHold,
    LastUplink,
    LastConnection,
    ViewerWait,
}

/// The column name and the meaning of each stage.
pub(super) const STAGE_NAMES: [(&str, &str); 13] = [
    ("capture", "first byte captured to part signed"),
    (
        "p-hold",
        "the publisher held the part before it sent it on this route",
    ),
    ("p-send", "the publisher's uplink and slow start"),
    ("wire", "propagation, jitter and loss, over all hops"),
    ("m-hold", "a malicious relay held the part"),
    (
        "r-hold",
        "an honest relay held the part until the next relay asked for it",
    ),
    (
        "r-up",
        "a relay's uplink or CPU was busy, before a hop to a relay",
    ),
    (
        "r-conn",
        "slow start, earlier frames and transmission on a connection between relays",
    ),
    (
        "r-down",
        "a relay's downlink, or its CPU before it read the part",
    ),
    (
        "v-hold",
        "the last relay held the part until the viewer asked for it",
    ),
    ("v-up", "the last relay's uplink or CPU was busy"),
    (
        "v-conn",
        "slow start, earlier frames such as a join backlog, and the viewer's downlink",
    ),
    (
        "v-wait",
        "received, but waiting in the viewer, mostly for an earlier part",
    ),
];

pub(super) type StageTimes = [Time; STAGE_NAMES.len()];

impl Hop {
    pub(super) fn from_capture(capture_time: Time, sign_time: Time) -> Self {
        Self {
            capture_time,
            delivery_time: sign_time,
            ..Self::default()
        }
    }

    /// Starts the hop after `previous`, which `sender` queues at `now`.
    pub fn new(previous: Arc<Self>, sender: HostId, is_malicious: bool, now: Time) -> Self {
        Self {
            count: previous.count.saturating_add(1),
            malicious_count: previous.malicious_count.saturating_add(is_malicious.into()),
            sender,
            capture_time: previous.capture_time,
            queued_time: now,
            previous: Some(previous),
            ..Self::default()
        }
    }

    /// Records that the receiver handles the part at `now`.
    pub(super) fn record_input(&mut self, now: Time) {
        self.cpu_wait += now - std::mem::replace(&mut self.delivery_time, now);
    }

    /// Like [`Self::split_latency`], but by resource instead of by sender.
    pub(super) fn attribute_latency(&self, play_time: Time) -> CauseTimes {
        let mut times = CauseTimes::default();
        let mut add_time = |cause: Cause, time| times[cause as usize] += time;
        add_time(Cause::Order, play_time - self.delivery_time);
        for (hop, previous) in self.iter_backward() {
            let [hold, uplink, connection, wire, downlink] = hop.list_times(previous);
            if hop.count == 1 {
                add_time(Cause::Capture, previous.delivery_time - hop.capture_time);
            }
            match hop.malicious_count > previous.malicious_count {
                true => add_time(Cause::Malicious, hold),
                false => add_time(Cause::Request, hold),
            }
            add_time(Cause::Propagation, wire);
            add_time(Cause::Serialization, hop.transmit_duration);
            add_time(Cause::Cpu, hop.cpu_wait);
            let attributed = hop.transmit_duration + hop.cpu_wait;
            add_time(Cause::Queues, uplink + connection + downlink - attributed);
        }
        times
    }

    /// Divides the time from capture to `play_time`, for a route that ends with this hop.
    pub(super) fn split_latency(&self, play_time: Time) -> StageTimes {
        use Stage::*;
        let mut times = StageTimes::default();
        let mut add_time = |stage: Stage, time| times[stage as usize] += time;
        add_time(ViewerWait, play_time - self.delivery_time);
        for (hop, previous) in self.iter_backward() {
            let [hold, uplink, connection, downlink] = if hop.count == 1 {
                add_time(Capture, previous.delivery_time - hop.capture_time);
                [PublisherHold, PublisherSend, PublisherSend, RelayDownlink]
            } else if hop.count == self.count {
                [LastHold, LastUplink, LastConnection, LastConnection]
            } else {
                [RelayHold, RelayUplink, RelayConnection, RelayDownlink]
            };
            let hold = if hop.malicious_count > previous.malicious_count {
                MaliciousHold
            } else {
                hold
            };
            for (stage, time) in [hold, uplink, connection, Wire, downlink]
                .into_iter()
                .zip(hop.list_times(previous))
            {
                add_time(stage, time);
            }
        }
        times
    }

    /// Lists each sender with its hold, uplink, connection, wire and downlink time in milliseconds.
    pub(super) fn describe_route(&self, world: &World, play_time: Time) -> String {
        let mut text = String::new();
        for (hop, previous) in self.iter_backward().collect::<Vec<_>>().into_iter().rev() {
            let [hold, uplink, connection, wire, downlink] =
                hop.list_times(previous).map(|time| time / MILLISECOND);
            let marker = if hop.malicious_count > previous.malicious_count {
                "!"
            } else {
                ""
            };
            let sender = describe_host(world, hop.sender);
            _ = write!(
                text,
                "{sender}{marker} {hold}/{uplink}/{connection}/{wire}/{downlink} > "
            );
        }
        text + &format!("wait {}", (play_time - self.delivery_time) / MILLISECOND)
    }

    fn list_times(&self, previous: &Self) -> [Time; 5] {
        [
            self.queued_time - previous.delivery_time,
            self.uplink_wait,
            self.sent_time - self.queued_time - self.uplink_wait,
            self.arrival_time - self.sent_time,
            self.delivery_time - self.arrival_time,
        ]
    }

    /// Returns each transmission with the entry before it, the last one first.
    fn iter_backward(&self) -> impl Iterator<Item = (&Self, &Self)> {
        std::iter::successors(Some(self), |hop| hop.previous.as_deref())
            .filter_map(|hop| Some((hop, hop.previous.as_deref()?)))
    }
}

/// Names a host, with the group of a relay.
pub(super) fn describe_host(world: &World, host: HostId) -> String {
    let plan = &world.environment.plan;
    match plan.relays.get(host as usize) {
        Some(relay) => format!("Relay({host},{})", plan.scenario.relays[relay.group].group),
        None => format!("{:?}", world.topology.get_party(host)),
    }
}
