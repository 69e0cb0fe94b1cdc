//! An operator's routine actions and clock errors, one after another. Most members keep running, so
//! the network must have a quorum afterwards.

use super::Builder;
use super::faults::draw_side;
use super::leases::{DAY_MS, LEASE_MS, add_reads, add_show};
use crate::scenario::{Action, Cut, RelayFault, Side, Target};

/// A relay that stops has lapsed after this time.
const LAPSE_MS: u64 = LEASE_MS * 3 / 2;
/// The time for a join, a handover or the recovery from a clock error.
const SETTLE_MS: u64 = LEASE_MS / 2;
/// Fewer relays could not save video while one of them is absent.
const MIN_RUNNING_COUNT: usize = 4;

struct Administration<'a> {
    builder: &'a mut Builder,
    time_ms: u64,
    relay_count: usize,
    /// The relays that have not left for good.
    running: Vec<Target>,
}

/// Returns when the last action ends.
pub fn add_administration(builder: &mut Builder, relay_count: usize, start_ms: u64) -> u64 {
    let mut plan = Administration {
        builder,
        time_ms: start_ms,
        relay_count,
        running: Vec::from_iter((0..relay_count).map(Target::Index)),
    };
    if plan.builder.draw_chance(60) {
        plan.add_lapse();
    }
    for _ in 0..plan.builder.rng.usize(1..=3) {
        let start_ms = plan.time_ms;
        match plan.builder.rng.u8(..5) {
            0 => plan.add_migration(),
            1 => plan.add_rejoins(),
            2 => plan.add_partition(),
            _ => plan.add_clock_error(),
        }
        plan.time_ms += SETTLE_MS;
        add_reads(plan.builder, start_ms, plan.time_ms);
        if plan.builder.draw_chance(40) {
            plan.time_ms = add_show(plan.builder, plan.time_ms, Side::Main);
        }
    }
    plan.time_ms
}

impl Administration<'_> {
    /// Adds `action` at the present time, and advances that by `duration_ms`.
    fn add_step(&mut self, action: Action, duration_ms: u64) {
        self.builder.add_step(self.time_ms, action);
        self.time_ms += duration_ms;
    }

    fn add_fault(&mut self, targets: &[Target], fault: RelayFault, duration_ms: u64) {
        let targets = targets.to_vec();
        self.add_step(Action::Fail { targets, fault }, duration_ms);
    }

    fn add_recovery(&mut self, targets: &[Target], duration_ms: u64) {
        let targets = targets.to_vec();
        self.add_step(Action::Recover { targets }, duration_ms);
    }

    /// Returns all running relays, or as often some of them.
    fn draw_running(&mut self) -> Vec<Target> {
        self.builder.rng.shuffle(&mut self.running);
        let any_count = self.builder.rng.usize(1..=self.running.len());
        self.running[..self.builder.draw_item(&[any_count, self.running.len()])].to_vec()
    }

    /// One or two relays stop for good, without a departure.
    fn add_lapse(&mut self) {
        let count = self.builder.rng.usize(1..=2);
        self.builder.rng.shuffle(&mut self.running);
        let kept_count = (self.running.len() - count).max(MIN_RUNNING_COUNT);
        let stopped = (self.running).split_off(kept_count.min(self.running.len()));
        self.add_fault(&stopped, RelayFault::Depart, LAPSE_MS);
    }

    /// New relays join, and as many old ones leave.
    fn add_migration(&mut self) {
        let replaced = self.draw_running();
        let (count, side, is_heavy) = (replaced.len(), Side::Main, false);
        let join = Action::Join {
            count,
            side,
            is_heavy,
        };
        self.add_step(join, SETTLE_MS);
        self.running.drain(..count);
        (self.running).extend((self.relay_count..self.relay_count + count).map(Target::Index));
        self.relay_count += count;
        for targets in replaced.chunks(count.div_ceil(4)) {
            self.add_fault(targets, RelayFault::Leave, SETTLE_MS);
            self.add_fault(targets, RelayFault::Depart, 0);
        }
    }

    /// Relays leave or lapse in turn, and start again.
    fn add_rejoins(&mut self) {
        let targets = self.draw_running();
        for targets in targets.chunks((self.running.len() / 4).max(1)) {
            let (fault, duration_ms) = self.builder.draw_item(&[
                (RelayFault::Leave, 600),
                (RelayFault::Leave, SETTLE_MS),
                (RelayFault::Kill, LAPSE_MS),
            ]);
            self.add_fault(targets, fault, duration_ms);
            self.add_recovery(targets, SETTLE_MS / 2);
        }
    }

    /// The clocks are corrected at once or a few seconds apart, and some relays restart then.
    fn add_clock_error(&mut self) {
        let targets = self.draw_running();
        let error_ms = (self.builder).draw_item(&[LEASE_MS / 3, LEASE_MS, 3 * LEASE_MS, DAY_MS]);
        let step = Action::StepClock {
            targets: targets.clone(),
            offset_ms: error_ms as i64 * self.builder.draw_item(&[1, 1, -1]),
        };
        let duration_ms = self
            .builder
            .draw_item(&[8_000, 8_000, LEASE_MS, 3 * LEASE_MS]);
        self.add_step(step, duration_ms);
        let interval_ms = self
            .builder
            .draw_item(&[0, SETTLE_MS / targets.len() as u64]);
        for target in targets {
            if self.builder.draw_chance(20) {
                self.add_fault(&[target], RelayFault::Kill, 0);
            }
            self.add_recovery(&[target], interval_ms);
        }
    }

    /// A show runs on one side of a partition. No clock error or rejoin may give the other side a quorum.
    fn add_partition(&mut self) {
        self.builder.rng.shuffle(&mut self.running);
        let count = self.builder.rng.usize(1..=self.running.len() / 2);
        let (targets, cut) = (self.running[..count].to_vec(), Cut::Both);
        let duration_ms = self.builder.rng.u64(..2 * LEASE_MS);
        self.add_step(Action::Partition { targets, cut }, duration_ms);
        let side = draw_side(self.builder);
        self.time_ms = add_show(self.builder, self.time_ms, side);
        let start_ms = self.time_ms;
        match self.builder.draw_chance(50) {
            true => self.add_clock_error(),
            false => self.add_rejoins(),
        }
        self.time_ms += LEASE_MS;
        add_reads(self.builder, start_ms, self.time_ms);
        add_reads(self.builder, self.time_ms - LEASE_MS, self.time_ms);
        self.add_step(Action::Heal, SETTLE_MS);
    }
}
