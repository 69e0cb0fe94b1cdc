//! What the records of 30,000 two-hour shows cost a relay, and whether they delay a revocation.
//!
//! Each relay has a slow uplink and downlink without priorities, so any queue of records is ahead of a revocation.

use std::cell::RefCell;
use std::rc::Rc;

use gust_log::fixtures::elide_signing_on_this_thread;
use gust_log::{
    BroadcastRecord, ControlRecord, RelayId, Revocation, Signed, VerifiedBroadcastRecord,
};
use gust_swarm::broadcasts::StoredBroadcasts;
use gust_testnet::{Host, RelayDisk};
use gust_wire::{ControlMessage, Instant, RecordId, measure_frame};

use crate::*;

/// Enough for the overlay's full degree of 16, on which alone the cost depends.
const RELAY_COUNT: usize = 40;
/// 30,000 shows in 7,200 s, each with five versions: open, two holder changes, a renewal and the close.
const VERSION_INTERVAL: Duration = Duration::from_micros(48_000);
/// A TLS record, IPv6 and TCP headers with timestamps, and the acknowledgement in the other direction.
const PACKET_OVERHEAD: usize = 22 + 72 + 72;
const PACKET_LENGTH: usize = 1400;
const LINK_BITS_PER_SECOND: f64 = 10e6;

#[derive(Default)]
struct Links {
    now: Instant,
    /// When each relay's uplink and downlink are idle.
    idle_at: Vec<[Instant; 2]>,
    /// The bytes of messages about records that each relay has sent and received.
    byte_counts: Vec<[usize; 2]>,
}

struct Bench {
    network: TestNetwork,
    links: Rc<RefCell<Links>>,
    rng: fastrand::Rng,
    /// The last version of each show.
    shows: Vec<(SessionKey, BroadcastRecord)>,
    floor: u64,
}

impl Links {
    fn transmit_message(&mut self, sender: usize, receiver: usize, message: &Message) -> Duration {
        let length = measure_frame(message);
        let length = length + length.div_ceil(PACKET_LENGTH) * PACKET_OVERHEAD;
        let mut done_at = self.now;
        for (direction, index) in [sender, receiver].into_iter().enumerate() {
            let idle_at = &mut self.idle_at[index][direction];
            *idle_at = self.now.max(*idle_at)
                + Duration::from_secs_f64(8.0 * length as f64 / LINK_BITS_PER_SECOND);
            done_at = done_at.max(*idle_at);
            self.byte_counts[index][direction] +=
                length * usize::from(matches!(message, Message::Broadcast(_)));
        }
        done_at - self.now
    }
}

impl Bench {
    /// Starts relays that have `show_count` records on their disks.
    fn start(show_count: u64) -> Self {
        elide_signing_on_this_thread();
        let mut network = start_network(RELAY_COUNT);
        let shows = Vec::from_iter((1..=show_count).map(|index| {
            let key = SessionKey::from_identity(&create_channel(index).0);
            let record = BroadcastRecord {
                holders: (0..5).map(|byte| RelayId([byte; 32])).collect(),
                former_holders: vec![RelayId([5; 32])],
                title: "A title of forty characters, as is usual".into(),
                ..sign_record(&network, &key, 100 + index % 10_000, BroadcastState::Open)
                    .content()
                    .clone()
            };
            (key, record)
        }));
        let mut stored = StoredBroadcasts::default();
        for (key, content) in &shows {
            let record =
                VerifiedBroadcastRecord::from_own_storage(key.sign_record(content.clone()));
            stored
                .records
                .insert(RecordId::from_record(&record), record);
        }
        let links = Rc::new(RefCell::new(Links {
            idle_at: vec![Default::default(); RELAY_COUNT],
            byte_counts: vec![[0; 2]; RELAY_COUNT],
            ..Links::default()
        }));
        for index in 0..RELAY_COUNT {
            network.kill_process(index);
        }
        for index in 0..RELAY_COUNT {
            network.update_relay(index, |host, _| host.disk.broadcasts = stored.clone());
            network.start_relay(index);
            let links = links.clone();
            network.set_message_filter(index, move |receiver, message| match receiver {
                Host::Relay(receiver) => Some(
                    links
                        .borrow_mut()
                        .transmit_message(index, receiver, message),
                ),
                _ => Some(Duration::ZERO),
            });
        }
        let mut bench = Self {
            network,
            links,
            rng: fastrand::Rng::with_seed(1),
            shows,
            floor: 0,
        };
        bench.run_for(30 * SECOND);
        wait_for_catch_up(&mut bench.network, 0..RELAY_COUNT);
        bench
    }

    /// Filters have no clock, so time advances in steps that tell them.
    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() {
            self.links.borrow_mut().now = self.network.now().instant;
            self.network.run_for(Duration::from_millis(1));
        }
    }

    /// Sends `message` to a relay other than the last, on a connection of its own.
    fn submit_message(&mut self, message: impl Into<Message>) {
        let message = message.into();
        let index = self.rng.usize(..RELAY_COUNT - 1);
        self.network.update_relay(index, |host, now| {
            use gust_wire::{CloseReason, ConnectionId, Input, Node};
            let (connection, reason) = (ConnectionId(u64::MAX), CloseReason::Disconnected);
            host.handle_input(
                now,
                Input::Accepted {
                    connection,
                    peer: None,
                },
            );
            host.handle_input(
                now,
                Input::Message {
                    connection,
                    message,
                },
            );
            host.handle_input(now, Input::Closed { connection, reason });
        });
    }

    fn register_version(&mut self) {
        let index = self.rng.usize(..self.shows.len());
        let (key, content) = &mut self.shows[index];
        content.signed_at_ms = self.network.now().unix_ms;
        let (channel, records) = (content.channel, vec![key.sign_record(content.clone())]);
        self.submit_message(BroadcastMessage::Register { channel, records });
    }

    /// Runs with a revocation every two seconds, and returns the longest time that one took to reach every relay.
    fn run_load(&mut self, duration: Duration, has_versions: bool) -> Duration {
        let (identity, channel) = create_channel(0);
        let (started_at, mut max_delay) = (self.network.now().instant, Duration::ZERO);
        let mut next_version_at = started_at;
        while self.network.now().instant - started_at < duration {
            self.floor += 1;
            let revocation = Signed::sign(
                Revocation {
                    channel,
                    floor: self.floor,
                },
                &identity,
            );
            self.submit_message(ControlMessage::Submit(ControlRecord::Revocation(
                revocation,
            )));
            let mut delay = Duration::ZERO;
            for _ in 0..2000 {
                if has_versions && self.network.now().instant >= next_version_at {
                    next_version_at += VERSION_INTERVAL;
                    self.register_version();
                }
                let is_pending =
                    |index| self.network.get_relay(index).records().floor(channel) < self.floor;
                delay += Duration::from_millis((0..RELAY_COUNT).any(is_pending).into());
                self.run_for(Duration::from_millis(1));
            }
            max_delay = max_delay.max(delay);
        }
        max_delay
    }

    /// Returns the mean and the highest rate of a relay, sent and received together, in kbit/s.
    fn measure_rates(&mut self, duration: Duration) -> ([f64; 2], Duration) {
        self.links.borrow_mut().byte_counts.fill([0; 2]);
        let delay = self.run_load(duration, true);
        let to_rate = |counts: &[usize; 2]| {
            8e-3 * counts.iter().sum::<usize>() as f64 / duration.as_secs_f64()
        };
        let rates = Vec::from_iter(self.links.borrow().byte_counts.iter().map(to_rate));
        let mean = rates.iter().sum::<f64>() / RELAY_COUNT as f64;
        ([mean, rates.into_iter().fold(0.0, f64::max)], delay)
    }
}

fn check_flood(show_count: u64, duration: Duration) {
    let mut bench = Bench::start(show_count);
    let idle_delay = bench.run_load(duration / 2, false);
    let ([mean_rate, max_rate], flood_delay) = bench.measure_rates(duration);
    println!(
        "kbit/s of a relay, both directions together: mean {mean_rate:.0}, highest {max_rate:.0}"
    );

    let last = RELAY_COUNT - 1;
    bench.network.replace_disk(last, RelayDisk::default());
    bench.network.start_relay(last);
    let started_at = bench.network.now().instant;
    bench.run_load(4 * SECOND, true);
    assert!(bench.network.get_relay(last).is_ready(bench.network.now()));
    let mut catch_up_delay = Duration::ZERO;
    while !bench
        .network
        .get_relay(last)
        .stats()
        .has_all_broadcast_records
    {
        catch_up_delay = catch_up_delay.max(bench.run_load(2 * SECOND, true));
    }
    println!(
        "catch-up from an empty disk: {:?}",
        bench.network.now().instant - started_at
    );
    println!(
        "slowest revocation: {idle_delay:?} idle, {flood_delay:?} in the flood, {catch_up_delay:?} in the catch-up"
    );
    assert_eq!(
        bench.network.get_relay(last).stats().broadcast_record_count as u64,
        show_count
    );
    assert!(max_rate <= 300.0);
    assert!(flood_delay <= idle_delay + Duration::from_millis(20));
    assert!(!catch_up_delay.is_zero() && catch_up_delay <= idle_delay + Duration::from_millis(150));
}

#[test]
fn the_flood_at_the_target_rate_stays_within_its_bandwidth_and_delays_no_revocation() {
    check_flood(9_000, 30 * SECOND);
}

/// 90,000 records are those of 30,000 two-hour shows, kept for four hours after their end.
#[test]
#[ignore = "a measurement of about a minute; docs/performance.md has its results"]
fn measure_the_flood_with_every_retained_record() {
    check_flood(90_000, 600 * SECOND);
}
