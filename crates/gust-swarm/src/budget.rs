//! What a relay may spend beyond control records, established delivery and current saves.
//!
//! Those three are never limited here. Every other kind of work is granted from spare CPU, in one
//! order, and every reaction to a failure from one retry budget. See `journal/bounded-work.md`.

use std::time::Duration;

use gust_wire::{Instant, LocalHealth, RetryBudget, TokenBucket};

/// Operations a second that a class gets from an idle relay: about a tenth of a core.
const MAX_OPERATION_RATE: u64 = 2000;
/// The same for backlogs and repair's downloads, which make copies against a deadline and check a signature for each part.
const MAX_DOWNLOAD_OPERATION_RATE: u64 = 12_000;
/// Operations a second that a class always gets, so that none starves.
const MIN_OPERATION_RATE: u64 = 50;
/// The same for fork comparison, which has a deadline: the checkpoints of 2,000 control links.
const MIN_FORK_COMPARISON_RATE: u64 = 400;
/// What an operation hashes or copies.
const BYTES_PER_OPERATION: u64 = 50_000;
/// What an operation of a download brings in, on average.
const DOWNLOAD_BYTES_PER_OPERATION: u64 = 25_000;
/// 10 Gbit/s, the limit on repair's downloads while the spare downlink is unknown.
const MAX_DOWNLOAD_BYTES_PER_SECOND: u64 = 1_250_000_000;
/// A class's rate falls from the maximum to the minimum over this many points of CPU load.
const RAMP_PERCENT: u64 = 30;
/// Retries a second for each carried channel: a fifth of the messages of one healthy upstream.
const RETRY_RATE_PER_CHANNEL: u64 = 1;
/// Retries a second on top of those, with which a relay of one channel searches at full speed.
const MIN_RETRY_RATE: u64 = 24;
/// Unused retries are saved for this long, which pays for replacing every upstream once.
const RETRY_BURST: Duration = Duration::from_secs(4);
/// The CPU load from which a relay makes no speculative retry. Each further upstream sends headers once an outage
/// ends, which keeps a busy relay behind.
const MAX_SPECULATION_PERCENT: u8 = 70;

/// Longest pause of a publisher's backlog. It then costs a quarter of its live stream, and a pause that an
/// overload has caused ends soon after it.
const MAX_BACKLOG_PAUSE: Duration = Duration::from_secs(4);

/// A late relay extends a timeout by at most this much, since the peer may really be dead.
const MAX_EXTENSION: Duration = Duration::from_secs(3);

/// A relay recovers for as long as it was late, up to this.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// After a pause, media resumes within 2 s, and the relay then recovers.
const CATCH_UP_DURATION: Duration = Duration::from_secs(2 + MAX_RECOVERY_DURATION.as_secs());

/// Work that yields to established delivery, highest priority first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// Starting to carry another channel.
    Join,
    /// Rewind and fetch.
    Read,
    /// Saving segments that are no longer live.
    Backlog,
    /// Restoring lost copies.
    Repair,
    /// Verifying and storing the segments that repair downloads.
    RepairDownload,
    /// Comparing headers with those of other relays.
    ForkComparison,
    /// Exchanging broadcast records with neighbours.
    Broadcasts,
}

impl WorkClass {
    const ALL: [Self; 7] = [
        Self::Join,
        Self::Read,
        Self::Backlog,
        Self::Repair,
        Self::RepairDownload,
        Self::ForkComparison,
        Self::Broadcasts,
    ];

    fn get_max_rate(self) -> u64 {
        match self {
            Self::Backlog | Self::RepairDownload => MAX_DOWNLOAD_OPERATION_RATE,
            _ => MAX_OPERATION_RATE,
        }
    }

    /// Returns the CPU load from which the class gets only its minimum.
    fn get_cutoff_percent(self) -> u64 {
        match self {
            Self::Join => 95,
            Self::Read => 90,
            Self::Backlog
            | Self::Repair
            | Self::RepairDownload
            | Self::ForkComparison
            | Self::Broadcasts => 85,
        }
    }
}

/// A relay's own lateness, its retry budget, and the rate of each [`WorkClass`].
#[derive(Debug)]
pub struct Budgets {
    health: LocalHealth,
    /// When the relay last resumed from a pause.
    resumed_at: Instant,
    catching_up_until: Instant,
    /// When the current or last period of lateness began.
    late_since: Instant,
    retries: RetryBudget,
    /// Indexed by [`WorkClass`]. Each holds one second of its current rate.
    buckets: [TokenBucket; WorkClass::ALL.len()],
    cpu_percent: u8,
    /// The operations a second for which the downlink has room.
    download_rate: u64,
    /// The bytes of repair's downloads, at [`Self::get_background_downlink`].
    repair_downlink: TokenBucket,
    /// When the rate of [`WorkClass::Backlog`] will have paid for the uploads so far.
    backlog_paid_at: Instant,
}

impl Default for Budgets {
    fn default() -> Self {
        Self {
            health: LocalHealth::default(),
            resumed_at: Instant::default(),
            catching_up_until: Instant::default(),
            late_since: Instant::default(),
            retries: RetryBudget::new(MIN_RETRY_RATE, MIN_RETRY_RATE * RETRY_BURST.as_secs()),
            buckets: WorkClass::ALL
                .map(|class| TokenBucket::new(class.get_max_rate(), class.get_max_rate())),
            backlog_paid_at: Instant::default(),
            cpu_percent: 0,
            download_rate: u64::MAX,
            repair_downlink: TokenBucket::new(
                MAX_DOWNLOAD_BYTES_PER_SECOND,
                MAX_DOWNLOAD_BYTES_PER_SECOND,
            ),
        }
    }
}

impl Budgets {
    /// Records that the relay ran at `now` for work that was due at `due_at`.
    pub fn record_wakeup(&mut self, now: Instant, due_at: Instant) {
        let was_recovering = self.is_recovering(due_at);
        self.health.record_wakeup(now, due_at);
        if !was_recovering && self.is_late(now) {
            self.late_since = due_at;
        }
        if now - due_at >= MAX_EXTENSION / 2 {
            self.resumed_at = now;
            // A relay that keeps stalling is overloaded, and must learn so.
            if now >= self.catching_up_until + CATCH_UP_DURATION {
                self.catching_up_until = now + CATCH_UP_DURATION;
            }
        }
    }

    /// Makes the relay late for a moment, because its input is delayed by something other than its CPU.
    pub fn record_congestion(&mut self, now: Instant) {
        self.record_wakeup(now, now - MAX_EXTENSION / 3);
    }

    /// Records the share of the CPU that the relay's established connections use.
    pub fn record_cpu_load(&mut self, percent: u8) {
        self.cpu_percent = percent;
    }

    /// Records the bytes a second that live delivery leaves of the downlink, which has no priorities.
    pub fn set_spare_downlink(&mut self, bytes_per_second: u64) {
        self.download_rate = bytes_per_second / DOWNLOAD_BYTES_PER_OPERATION;
    }

    /// Returns the bytes a second that backlogs and repair may download: half of the spare downlink.
    pub fn get_background_downlink(&self) -> u64 {
        (self.download_rate / 2).saturating_mul(DOWNLOAD_BYTES_PER_OPERATION)
    }

    /// Scales the retry budget to the number of carried channels.
    pub fn set_channel_count(&mut self, channel_count: usize) {
        self.retries
            .set_rate(MIN_RETRY_RATE + RETRY_RATE_PER_CHANNEL * channel_count as u64);
    }

    /// Returns whether the relay is itself late, so that a peer's silence is no evidence.
    pub fn is_late(&self, now: Instant) -> bool {
        self.health.is_late(now)
    }

    /// Returns whether the relay has just resumed from a pause, and works off what has waited for it.
    pub fn is_catching_up(&self, now: Instant) -> bool {
        now < self.catching_up_until
    }

    /// Returns the record of the relay's own lateness.
    pub fn health(&self) -> &LocalHealth {
        &self.health
    }

    /// Returns whether the relay is late or was so recently that its peers are probably still searching.
    pub fn is_recovering(&self, now: Instant) -> bool {
        now < self.health.late_until() + self.get_recovery_duration()
    }

    /// Returns when a timeout at `deadline` counts against a peer.
    pub fn extend_deadline(&self, deadline: Instant) -> Instant {
        let limit = deadline.max(self.resumed_at) + MAX_EXTENSION;
        deadline.max(self.health.late_until().min(limit))
    }

    /// Returns the share of the CPU that the relay's established connections use.
    pub fn cpu_percent(&self) -> u8 {
        self.cpu_percent
    }

    /// Charges one redial, extra subscription or repeated request, and returns whether it may be sent.
    pub fn try_retry(&mut self, now: Instant) -> bool {
        self.retries.try_acquire(now)
    }

    /// The same for a retry that is a guess. It leaves half of the budget to the others, and needs spare CPU time.
    pub fn try_speculative_retry(&mut self, now: Instant) -> bool {
        self.cpu_percent < MAX_SPECULATION_PERCENT
            && self.retries.available_at() + RETRY_BURST / 2 <= now
            && self.try_retry(now)
    }

    /// Returns whether so much has failed lately that no retry is left.
    pub fn is_retry_exhausted(&self, now: Instant) -> bool {
        self.retries.available_at() > now
    }

    /// Returns the retry budget itself, for a scheduler.
    pub fn retries_mut(&mut self) -> &mut RetryBudget {
        &mut self.retries
    }

    /// Returns the number of retries charged since the start.
    pub fn retry_count(&self) -> u64 {
        self.retries.retry_count()
    }

    /// Charges `operation_count` to `class`, and returns whether the work may run now.
    ///
    /// An operation is about 50 µs: a signature check, a message sent, or 50 KB hashed or copied.
    /// A count above one second of the class's rate is charged as that second.
    pub fn try_acquire(&mut self, now: Instant, class: WorkClass, operation_count: u64) -> bool {
        let limit = match class {
            WorkClass::Repair => (self.download_rate / 2).max(1),
            _ => u64::MAX,
        };
        let rate = self.compute_rate(now, class).min(limit);
        let bucket = &mut self.buckets[class as usize];
        bucket.set_rate(rate);
        bucket.try_acquire(now, operation_count.min(rate))
    }

    /// Charges an uploaded segment to the spare CPU time and downlink, and returns for how long its publisher must
    /// pause its backlog. The pauses are turns in one queue, so together the publishers use the whole rate.
    pub fn charge_backlog(&mut self, now: Instant, part_count: u64, byte_count: u64) -> Duration {
        let rate = self.compute_rate(now, WorkClass::Backlog);
        let bytes_per_second = (self.get_background_downlink()).max(DOWNLOAD_BYTES_PER_OPERATION);
        let to_duration = |count: u64, rate: u64| Duration::from_micros(count * 1_000_000 / rate);
        let duration = to_duration(part_count + byte_count / BYTES_PER_OPERATION, rate)
            .max(to_duration(byte_count, bytes_per_second));
        let burst = to_duration(MAX_OPERATION_RATE.min(rate), rate);
        self.backlog_paid_at =
            (self.backlog_paid_at.max(now) + duration).min(now + burst + MAX_BACKLOG_PAUSE);
        self.backlog_paid_at - (now + burst)
    }

    /// Like [`Self::try_acquire`], for a download of `byte_count` whose parts take `operation_count` to verify.
    pub fn try_acquire_download(
        &mut self,
        now: Instant,
        operation_count: u64,
        byte_count: u64,
    ) -> bool {
        let rate = (self.get_background_downlink())
            .clamp(DOWNLOAD_BYTES_PER_OPERATION, MAX_DOWNLOAD_BYTES_PER_SECOND);
        self.repair_downlink.set_rate(rate);
        let mut downlink = self.repair_downlink.clone();
        let is_granted = downlink.try_acquire(now, byte_count.min(rate))
            && self.try_acquire(
                now,
                WorkClass::RepairDownload,
                operation_count + byte_count / BYTES_PER_OPERATION,
            );
        if is_granted {
            self.repair_downlink = downlink;
        }
        is_granted
    }

    fn get_recovery_duration(&self) -> Duration {
        (self.health.late_until() - self.late_since).min(MAX_RECOVERY_DURATION)
    }

    fn compute_rate(&self, now: Instant, class: WorkClass) -> u64 {
        let min_rate = match class {
            WorkClass::ForkComparison => MIN_FORK_COMPARISON_RATE,
            // Five typical segments a second.
            WorkClass::RepairDownload => 3 * MIN_OPERATION_RATE,
            _ => MIN_OPERATION_RATE,
        };
        // These have deadlines, and add no lasting work.
        let has_deadline = matches!(class, WorkClass::ForkComparison | WorkClass::Backlog);
        if self.is_late(now) || self.is_recovering(now) && !has_deadline {
            return min_rate;
        }
        let spare_percent = class
            .get_cutoff_percent()
            .saturating_sub(self.cpu_percent.into());
        (class.get_max_rate() * spare_percent / RAMP_PERCENT).clamp(min_rate, class.get_max_rate())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant::from_micros(60_000_000);

    fn count_grants(budgets: &mut Budgets, class: WorkClass) -> u64 {
        (0..10_000)
            .map(|_| u64::from(budgets.try_acquire(START, class, 1)))
            .sum()
    }

    #[test]
    fn lower_classes_yield_first_and_keep_a_floor() {
        for (percent, expected) in [(10, [2000, 2000]), (80, [1000, 333]), (100, [50, 50])] {
            let mut budgets = Budgets::default();
            budgets.record_cpu_load(percent);
            let counts =
                [WorkClass::Join, WorkClass::Repair].map(|class| count_grants(&mut budgets, class));
            assert_eq!(counts, expected);
        }
    }

    #[test]
    fn a_late_relay_grants_only_the_floor() {
        let mut budgets = Budgets::default();
        budgets.record_wakeup(START, START - Duration::from_secs(10));
        assert_eq!(count_grants(&mut budgets, WorkClass::Backlog), 50);
    }

    /// Returns the segments a second that 500 publishers upload from 5 s after a pause, as their pauses allow.
    fn measure_backlog_rate(cpu_percent: u8) -> u64 {
        let mut budgets = Budgets::default();
        budgets.record_cpu_load(cpu_percent);
        budgets.record_wakeup(
            START - Duration::from_secs(7),
            START - Duration::from_secs(40),
        );
        let (mut due_times, mut segment_count) = ([Instant::default(); 500], 0);
        for step in 0..2200 {
            let now = START - Duration::from_secs(7) + Duration::from_millis(10 * step);
            for due_at in due_times.iter_mut().filter(|due_at| **due_at <= now) {
                *due_at = now + budgets.charge_backlog(now, 20, 12_500);
                segment_count += u64::from(step >= 1200);
            }
        }
        segment_count / 10
    }

    #[test]
    fn backlogs_take_the_spare_cpu_time_soon_after_an_outage() {
        let rates = [10, 100].map(measure_backlog_rate);
        assert!(
            (550..=650).contains(&rates[0]) && rates[1] <= 150,
            "{rates:?}"
        );
    }

    #[test]
    fn a_busy_relay_makes_only_required_retries() {
        let mut budgets = Budgets::default();
        assert!(budgets.try_speculative_retry(START));
        budgets.record_cpu_load(MAX_SPECULATION_PERCENT);
        assert!(!budgets.try_speculative_retry(START) && budgets.try_retry(START));
    }

    #[test]
    fn repeated_stalls_do_not_prolong_the_catch_up() {
        let mut budgets = Budgets::default();
        let states = [0, 6, 8, 13, 14].map(|seconds| {
            let now = START + Duration::from_secs(seconds);
            budgets.record_wakeup(now, now - MAX_EXTENSION);
            budgets.is_catching_up(now)
        });
        assert_eq!(states, [true, true, false, false, true]);
    }

    #[test]
    fn work_larger_than_the_floor_is_not_starved() {
        let mut budgets = Budgets::default();
        budgets.record_cpu_load(100);
        assert!(budgets.try_acquire(START, WorkClass::Read, 5000));
        assert!(!budgets.try_acquire(START, WorkClass::Read, 1));
    }
}
