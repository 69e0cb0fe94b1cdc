//! The CPU cost of a host's work. Work delays what the host sends next.

use gust_check::{MILLISECOND, Time};
use gust_wire::{CheckpointMessage, ControlMessage, LiveMessage, Message, is_checkpoint};

use super::Frame;

/// Costs in microseconds, measured on one core of an AMD EPYC with rustls and ed25519-dalek.
const WRITE_COST: f32 = 12.0;
const READ_COST: f32 = 5.0;
const SIGNATURE_COST: f32 = 48.0;
const HANDSHAKE_COST: f32 = 300.0;
/// Copying and sealing a sent byte, or opening and hashing a received one.
const BYTE_COST: f32 = 0.000_27;
/// Scoring one roster entry for a channel's rank order, and sorting one that is shortlisted.
const SCAN_COST: f32 = 0.0022;
const SORT_COST: f32 = 0.045;
/// The real server's sampling interval and time constant for the utilization that it reports.
const LOAD_SAMPLE_INTERVAL: Time = 50 * MILLISECOND;
const LOAD_TIME_CONSTANT: Time = 600 * MILLISECOND;
/// An operator provides one core for each 2 Gbit/s of capacity, and at least one.
const BYTES_PER_MICRO_PER_CORE: f32 = 250.0;

pub(in crate::simulator) struct Cpu {
    core_count: f32,
    idle_time: Time,
    /// The real server gives handshakes their own time slices, so they queue apart from media.
    handshake_idle_time: Time,
    used_time: Time,
    /// The smoothed share of the time spent on work other than handshakes.
    load: f32,
    load_sample_time: Time,
    /// The duration of that work since `load_sample_time`.
    busy_time: Time,
}

impl Cpu {
    pub fn new(bytes_per_micro: f32) -> Self {
        Self {
            core_count: (bytes_per_micro / BYTES_PER_MICRO_PER_CORE).ceil(),
            idle_time: Time::MIN,
            handshake_idle_time: Time::MIN,
            used_time: 0,
            load: 0.0,
            load_sample_time: Time::MIN,
            busy_time: 0,
        }
    }

    pub fn get_idle_time(&self) -> Time {
        self.idle_time
    }

    pub fn take_used_time(&mut self) -> Time {
        std::mem::take(&mut self.used_time)
    }

    pub fn measure_load_percent(&mut self, now: Time) -> u8 {
        let elapsed = now.saturating_sub(self.load_sample_time);
        if elapsed >= LOAD_SAMPLE_INTERVAL {
            let share = (std::mem::take(&mut self.busy_time) as f32 / elapsed as f32).min(1.0);
            self.load +=
                (share - self.load) * (elapsed as f32 / LOAD_TIME_CONSTANT as f32).min(1.0);
            self.load_sample_time = now;
        }
        (self.load * 100.0) as u8
    }

    /// Returns when the handshake's computation is finished.
    pub fn charge_handshake(&mut self, now: Time) -> Time {
        self.handshake_idle_time =
            self.handshake_idle_time.max(now) + self.use_time(HANDSHAKE_COST);
        self.handshake_idle_time
    }

    pub fn charge_write(&mut self, now: Time, frame: &Frame) {
        self.charge_work(now, WRITE_COST + frame.length as f32 * BYTE_COST);
    }

    pub fn charge_read(&mut self, now: Time, frame: &Frame) {
        let cost = READ_COST
            + frame.length as f32 * BYTE_COST
            + count_signatures(&frame.message) as f32 * SIGNATURE_COST;
        self.charge_work(now, cost);
    }

    /// Charges the rank orders that this thread has computed since the previous call.
    pub fn charge_ranking(&mut self, now: Time) {
        let [scanned_count, shortlisted_count] = gust_log::fixtures::take_ranking_work();
        if scanned_count > 0 {
            self.charge_work(
                now,
                scanned_count as f32 * SCAN_COST + shortlisted_count as f32 * SORT_COST,
            );
        }
    }

    fn charge_work(&mut self, now: Time, cost: f32) {
        let duration = self.use_time(cost);
        self.idle_time = self.idle_time.max(now) + duration;
        self.busy_time += duration;
    }

    fn use_time(&mut self, cost: f32) -> Time {
        self.used_time += cost as Time;
        (cost / self.core_count) as Time
    }
}

/// An upper bound: a relay skips the signatures that it has already checked.
fn count_signatures(message: &Message) -> usize {
    match message {
        // A relay verifies a sample of one in 16.
        Message::Live(LiveMessage::Witness(header)) if is_checkpoint(header) => {
            (header.hash().0[0] < 16).into()
        }
        Message::Live(
            LiveMessage::Part(_)
            | LiveMessage::Header(_)
            | LiveMessage::Witness(_)
            | LiveMessage::Freshness { .. },
        )
        | Message::Checkpoint(CheckpointMessage::Show { .. })
        | Message::Control(ControlMessage::Submit(_)) => 1,
        Message::Control(ControlMessage::Records(records)) => records.len(),
        _ => 0,
    }
}
