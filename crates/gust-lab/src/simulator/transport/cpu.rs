//! A host's processor. Its work delays the host's input, timers and output alike.

use gust_check::{MILLISECOND, Time};
use gust_log::fixtures::{VerifiedRecords, count_signature_work, take_ranking_work};

// Costs in microseconds of one core, kernel included. `journal/simulated-cpu.md` has their source.
/// Leaving `poll` and returning to it, when the processor was idle.
const WAKEUP_COST: f32 = 25.0;
const WRITE_COST: f32 = 25.0;
const READ_COST: f32 = 6.0;
const ENCODING_COST: f32 = 1.0;
const DECODING_COST: f32 = 2.0;
/// The node's handling of one input, signatures aside.
const INPUT_COST: f32 = 4.0;
const TIMER_COST: f32 = 10.0;
const SIGNATURE_CHECK_COST: f32 = 35.0;
const SIGNING_COST: f32 = 15.0;
const HANDSHAKE_COST: f32 = 300.0;
/// Accepting a connection, answering that the relay is busy, and closing it.
const REFUSAL_COST: f32 = 60.0;
/// Copying and sealing a sent byte.
const SENT_BYTE_COST: f32 = 0.000_27;
/// Copying, opening and hashing a received byte.
const RECEIVED_BYTE_COST: f32 = 0.000_8;
/// Erasure coding and hashing a byte of a shard before it is sent. This one is an estimate.
const CODED_BYTE_COST: f32 = 0.000_8;
const DISK_REQUEST_COST: f32 = 60.0;
/// One group fsync, with the thread switches around it.
const DISK_BATCH_COST: f32 = 400.0;
/// Scoring one roster entry for a channel's rank order or an introduction, and sorting one that is shortlisted.
const SCAN_COST: f32 = 0.0022;
const SORT_COST: f32 = 0.045;

/// The real server's sampling interval and time constant for the utilization that it reports.
const LOAD_SAMPLE_INTERVAL: Time = 50 * MILLISECOND;
const LOAD_TIME_CONSTANT: Time = 600 * MILLISECOND;

/// What a processor spends its time on. A wakeup counts as the work that causes it.
#[derive(Clone, Copy)]
enum Activity {
    Computing,
    Sending,
    Receiving,
    Handshakes,
    Disk,
}

pub(in crate::simulator) const ACTIVITY_NAMES: [&str; 5] =
    ["computing", "sending", "receiving", "handshakes", "disk"];

/// Microseconds of one core, in the order of [`ACTIVITY_NAMES`].
pub(in crate::simulator) type ActivityTimes = [f32; ACTIVITY_NAMES.len()];

pub(in crate::simulator) struct Cpu {
    cores: f32,
    is_deferrable: bool,
    /// The number of connections that the work being charged is done for.
    weight: f32,
    /// When all accepted work is done. Fractions of a microsecond add up.
    idle_time: f64,
    /// When the node's own work is done. It runs on one thread, whatever the number of cores.
    node_idle_time: f64,
    used_times: ActivityTimes,
    /// The smoothed share of the time spent on work that cannot be deferred.
    load: f32,
    load_sample_time: Time,
    /// The duration of that work that no sample has counted yet.
    busy_time: f32,
    signature_work: [u64; 2],
    verified_records: VerifiedRecords,
}

impl Cpu {
    pub fn new(is_relay: bool) -> Self {
        Self {
            cores: 1.0,
            is_deferrable: false,
            weight: 1.0,
            idle_time: f64::MIN,
            node_idle_time: f64::MIN,
            used_times: ActivityTimes::default(),
            load: 0.0,
            load_sample_time: Time::MIN,
            busy_time: 0.0,
            signature_work: [0; 2],
            verified_records: VerifiedRecords::new(if is_relay { 8192 } else { 16 }),
        }
    }

    /// Starts an event on a host that now has `cores`.
    pub fn begin_event(&mut self, cores: f32) {
        (self.cores, self.is_deferrable, self.weight) = (cores, false, 1.0);
        self.signature_work = count_signature_work();
        self.verified_records.swap_with_thread();
    }

    pub fn end_event(&mut self) {
        self.verified_records.swap_with_thread();
    }

    /// Returns when the host can next read, write or run a timer.
    pub fn get_idle_time(&self) -> Time {
        self.idle_time.max(self.node_idle_time) as Time
    }

    /// Says whether the rest of this event takes only spare time, and so is not load.
    pub fn set_deferrable(&mut self, is_deferrable: bool) {
        self.is_deferrable = is_deferrable;
    }

    /// Multiplies the following charges by `weight`, that of the peer which causes them.
    pub fn set_weight(&mut self, weight: usize) {
        self.weight = weight as f32;
    }

    pub fn take_used_times(&mut self) -> ActivityTimes {
        std::mem::take(&mut self.used_times)
    }

    pub fn measure_load_percent(&mut self, now: Time) -> u8 {
        let elapsed = now.saturating_sub(self.load_sample_time);
        if elapsed >= LOAD_SAMPLE_INTERVAL {
            let counted_time = self.busy_time.min(elapsed as f32);
            self.busy_time -= counted_time;
            let weight = 1.0 - (-elapsed as f32 / LOAD_TIME_CONSTANT as f32).exp();
            self.load += (counted_time / elapsed as f32 - self.load) * weight;
            self.load_sample_time = now;
        }
        (self.load * 100.0) as u8
    }

    pub fn charge_handshake(&mut self, now: Time) {
        self.charge_work(now, Activity::Handshakes, HANDSHAKE_COST);
    }

    pub fn charge_refusal(&mut self, now: Time) {
        self.charge_work(now, Activity::Handshakes, REFUSAL_COST);
    }

    pub fn charge_read(&mut self, now: Time, length: u64) {
        self.charge_work(
            now,
            Activity::Receiving,
            READ_COST + length as f32 * RECEIVED_BYTE_COST,
        );
    }

    pub fn charge_decoding(&mut self, now: Time) {
        self.charge_work(now, Activity::Receiving, DECODING_COST);
    }

    /// Charges a frame of `length` bytes, and its write call unless it shares one.
    pub fn charge_frame(&mut self, now: Time, length: u32, is_own_write: bool, weight: usize) {
        let previous_weight = std::mem::replace(&mut self.weight, weight as f32);
        let write_cost = if is_own_write { WRITE_COST } else { 0.0 };
        self.charge_work(
            now,
            Activity::Sending,
            write_cost + ENCODING_COST + length as f32 * SENT_BYTE_COST,
        );
        self.weight = previous_weight;
    }

    pub fn charge_coding(&mut self, now: Time, length: u32) {
        self.charge_node(now, length as f32 * CODED_BYTE_COST);
    }

    pub fn charge_input(&mut self, now: Time) {
        self.charge_node(now, INPUT_COST);
    }

    pub fn charge_timer(&mut self, now: Time) {
        self.charge_node(now, TIMER_COST);
    }

    pub fn charge_disk_requests(&mut self, now: Time, request_count: usize) {
        if request_count > 0 {
            self.charge_work(
                now,
                Activity::Disk,
                request_count as f32 * DISK_REQUEST_COST,
            );
        }
    }

    pub fn charge_disk_batch(&mut self, now: Time) {
        self.charge_work(now, Activity::Disk, DISK_BATCH_COST);
    }

    /// Charges the signatures and rank orders that the node has computed since the previous call.
    pub fn charge_computation(&mut self, now: Time) {
        let [scanned_count, shortlisted_count] = take_ranking_work();
        let before = std::mem::replace(&mut self.signature_work, count_signature_work());
        let cost = (self.signature_work[0] - before[0]) as f32 * SIGNATURE_CHECK_COST
            + (self.signature_work[1] - before[1]) as f32 * SIGNING_COST
            + scanned_count as f32 * SCAN_COST
            + shortlisted_count as f32 * SORT_COST;
        if cost > 0.0 {
            self.charge_node(now, cost);
        }
    }

    fn charge_node(&mut self, now: Time, cost: f32) {
        self.charge_work(now, Activity::Computing, cost);
        self.node_idle_time = self.node_idle_time.max(now as f64) + f64::from(cost * self.weight);
    }

    /// Charges work that any core can do.
    fn charge_work(&mut self, now: Time, activity: Activity, mut cost: f32) {
        if self.idle_time < (now - 1) as f64 {
            self.idle_time = now as f64;
            cost += WAKEUP_COST;
        }
        cost *= self.weight;
        self.used_times[activity as usize] += cost;
        self.idle_time += f64::from(cost / self.cores);
        if !self.is_deferrable {
            self.busy_time += cost / self.cores;
        }
    }
}
