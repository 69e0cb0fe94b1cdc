//! `limits.monthly_traffic_gb`, as a token bucket that a file carries across restarts.
//!
//! A month's refill and a full bucket add up to the quota, so it holds whichever day a billing period starts
//! on. See `journal/traffic-quota.md`.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use gust_net::files::{FileError, TomlFile};
use gust_swarm::archive::DEFAULT_RETENTION;
use gust_wire::{Instant, Now};
use serde::{Deserialize, Serialize};

use crate::limits::BYTES_PER_MBIT;

/// The bucket of a smaller quota never pays for one stream.
pub(super) const MIN_QUOTA_GB: u32 = 50;
/// Period at which the file is written. Each write deducts in advance what can be spent until the next.
pub(super) const SAVE_INTERVAL: Duration = Duration::from_secs(60);

const MONTH_SECONDS: i64 = 31 * 86_400;
/// The bucket holds the refill of this time, so that quiet hours pay for busy ones.
const BUCKET_SECONDS: i64 = 2 * 86_400;
/// The relay sends at most at the rate that would empty the bucket in this time.
const SPENDING_SECONDS: i64 = DEFAULT_RETENTION.as_secs() as i64;
/// What a provider counts for 100 bytes of a socket, with headers, acknowledgements and retransmissions.
const BILLED_PERCENT: i64 = 110;
/// Credit is kept for sending each stored byte this often: once for repair, and once for a reader.
const RESERVED_COPY_COUNT: i64 = 2;

/// The rates that the quota allows now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Allowance {
    /// The rate that the relay can sustain, which it advertises.
    pub mean_mbit: u32,
    /// The capacity for live delivery. It is 0 while the quota is exhausted.
    pub live_mbit: u32,
    /// The cap on all egress.
    pub egress_bytes_per_second: u64,
    pub credit_bytes: u64,
}

impl Allowance {
    pub fn is_exhausted(&self) -> bool {
        self.live_mbit == 0
    }
}

/// The bytes that the sockets may still transfer in both directions, at one time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Credit {
    byte_count: i64,
    /// The Unix time up to which the refill is included. It never decreases, so no time is credited twice.
    time_seconds: u64,
}

impl TomlFile for Credit {
    const FORMAT: &'static str = "gust-traffic-credit";
}

pub(super) struct TrafficQuota {
    path: PathBuf,
    /// A bucket that has never been used is full, whatever its size.
    credit: Credit,
    /// The monotonic time of the last refill. The wall clock measures only the downtime before a start.
    refilled_at: Instant,
    uncredited_downtime_seconds: u64,
    /// What the sockets have transferred since the start, and what the store holds.
    transferred_bytes: u64,
    stored_bytes: u64,
    is_exhausted: bool,
}

impl TrafficQuota {
    /// Reads the file at `path`. A damaged one counts as an empty bucket.
    pub fn open(path: PathBuf, now: Now) -> Self {
        let time_seconds = now.unix_ms / 1000;
        let credit = Credit::read_file(&path).unwrap_or_else(|error| {
            let byte_count = if error.is_not_found() { i64::MAX } else { 0 };
            if byte_count == 0 {
                tracing::warn!("assuming that the traffic credit is spent: {error}");
            }
            Credit {
                byte_count,
                time_seconds,
            }
        });
        Self {
            path,
            credit,
            refilled_at: now.instant,
            uncredited_downtime_seconds: time_seconds.saturating_sub(credit.time_seconds),
            transferred_bytes: 0,
            stored_bytes: 0,
            is_exhausted: true,
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Refills the bucket until `now`, and charges the growth of `transferred_bytes`. Without a quota
    /// the bucket stays as it is.
    pub fn record_usage(
        &mut self,
        quota_gb: Option<NonZeroU32>,
        now: Now,
        transferred_bytes: u64,
        stored_bytes: u64,
    ) {
        let spent_bytes =
            transferred_bytes - std::mem::replace(&mut self.transferred_bytes, transferred_bytes);
        self.stored_bytes = stored_bytes;
        let Some(rate) = quota_gb.map(compute_refill_rate) else {
            return;
        };
        let running_seconds = (now.instant - self.refilled_at).as_secs();
        self.refilled_at += Duration::from_secs(running_seconds);
        let elapsed_seconds =
            running_seconds + std::mem::take(&mut self.uncredited_downtime_seconds);
        let refill_bytes = rate * elapsed_seconds.min(MONTH_SECONDS as u64) as i64;
        let refilled_bytes =
            (self.get_credit_bytes(rate) + refill_bytes).min(rate * BUCKET_SECONDS);
        self.credit = Credit {
            byte_count: refilled_bytes - spent_bytes as i64,
            time_seconds: (self.credit.time_seconds + elapsed_seconds).max(now.unix_ms / 1000),
        };
        self.is_exhausted =
            (self.compute_allowance(quota_gb)).is_some_and(|allowance| allowance.is_exhausted());
    }

    pub fn compute_allowance(&self, quota_gb: Option<NonZeroU32>) -> Option<Allowance> {
        let rate = compute_refill_rate(quota_gb?);
        let (credit_bytes, stored_bytes) = (self.get_credit_bytes(rate), self.stored_bytes as i64);
        let live_rate = (credit_bytes - RESERVED_COPY_COUNT * stored_bytes) / SPENDING_SECONDS;
        // Each change of this state changes the advertisement, and moves saved video.
        let min_live_rate =
            (rate / 4).max(BYTES_PER_MBIT as i64) * (1 + i64::from(self.is_exhausted));
        let convert_rate =
            |rate: i64| u32::try_from(rate / BYTES_PER_MBIT as i64).unwrap_or(u32::MAX);
        Some(Allowance {
            mean_mbit: convert_rate(rate).max(1),
            live_mbit: if live_rate < min_live_rate {
                0
            } else {
                convert_rate(live_rate)
            },
            egress_bytes_per_second: (credit_bytes.max(stored_bytes) / SPENDING_SECONDS)
                .max(rate / 2) as u64,
            credit_bytes: credit_bytes.max(0) as u64,
        })
    }

    /// Returns the credit that will remain until the next save, at the full rate in both directions.
    pub fn reserve_credit(&self) -> Credit {
        let interval_bytes =
            self.credit.byte_count.max(0) / SPENDING_SECONDS * SAVE_INTERVAL.as_secs() as i64;
        Credit {
            byte_count: self.credit.byte_count - 2 * interval_bytes,
            ..self.credit
        }
    }

    /// Records a failed write. Each restart would bring the old credit back, so the relay keeps to the mean rate.
    pub fn record_save_failure(&mut self, quota_gb: NonZeroU32, error: &FileError) {
        tracing::warn!("cannot record the traffic, so it is limited to the mean rate: {error}");
        let max_bytes = compute_refill_rate(quota_gb) * SPENDING_SECONDS;
        self.credit.byte_count = self.credit.byte_count.min(max_bytes);
    }

    /// A flood of unrequested input leaves a debt of at most one month.
    fn get_credit_bytes(&self, rate: i64) -> i64 {
        (self.credit.byte_count).clamp(-rate * MONTH_SECONDS, rate * BUCKET_SECONDS)
    }
}

/// Returns the sockets' bytes a second.
fn compute_refill_rate(quota_gb: NonZeroU32) -> i64 {
    i64::from(quota_gb.get()) * 1_000_000_000 / BILLED_PERCENT * 100
        / (MONTH_SECONDS + BUCKET_SECONDS)
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUOTA: Option<NonZeroU32> = NonZeroU32::new(2000);
    const STEP_SECONDS: u64 = 60;
    const DAY_STEP_COUNT: usize = 1440;

    fn create_time(running_seconds: u64, unix_seconds: u64) -> Now {
        Now {
            instant: Instant::default() + Duration::from_secs(running_seconds),
            unix_ms: unix_seconds * 1000,
        }
    }

    /// Runs a relay that fills its capacity while `is_busy` at a step, and receives and stores `received_percent`
    /// as much. Returns the billed bytes and the allowance of each step.
    fn simulate_relay(
        received_percent: u64,
        is_busy: impl Fn(usize) -> bool,
    ) -> Vec<(u64, Allowance)> {
        let mut quota = TrafficQuota::open("/nonexistent/credit".into(), create_time(0, 0));
        let (mut total_bytes, mut received) = (0, Vec::new());
        let run_step = |step: usize| {
            let stored_bytes = received.iter().rev().take(120).sum();
            let seconds = step as u64 * STEP_SECONDS;
            quota.record_usage(
                QUOTA,
                create_time(seconds, seconds),
                total_bytes,
                stored_bytes,
            );
            let allowance = quota.compute_allowance(QUOTA).unwrap();
            assert!(allowance.credit_bytes >= stored_bytes, "step {step}");
            let sent_bytes = u64::from(allowance.live_mbit)
                * BYTES_PER_MBIT
                * STEP_SECONDS
                * u64::from(is_busy(step));
            received.push(sent_bytes * received_percent / 100);
            total_bytes += sent_bytes + received[step];
            ((sent_bytes + received[step]) * 110 / 100, allowance)
        };
        (0..70 * DAY_STEP_COUNT).map(run_step).collect()
    }

    fn list_monthly_gb(steps: &[(u64, Allowance)]) -> Vec<u64> {
        let months = steps
            .windows(31 * DAY_STEP_COUNT)
            .step_by(DAY_STEP_COUNT / 2);
        months
            .map(|month| {
                month
                    .iter()
                    .map(|step| step.0)
                    .sum::<u64>()
                    .div_ceil(1_000_000_000)
            })
            .collect()
    }

    #[test]
    fn no_billing_period_exceeds_the_quota_and_constant_demand_uses_most_of_it() {
        for received_percent in [0, 20, 60] {
            let totals = list_monthly_gb(&simulate_relay(received_percent, |_| true));
            assert!(
                totals.iter().all(|gb| (1850..=2000).contains(gb)),
                "{totals:?}"
            );
            let totals = list_monthly_gb(&simulate_relay(received_percent, |step| {
                step > 20 * DAY_STEP_COUNT
            }));
            assert!(totals.iter().all(|&gb| gb <= 2000), "{totals:?}");
        }
    }

    #[test]
    fn quiet_hours_pay_for_the_evening() {
        let steps = simulate_relay(10, |step| step % DAY_STEP_COUNT < 240);
        let allowance = steps[40 * DAY_STEP_COUNT].1;
        assert_eq!(allowance.mean_mbit, 5);
        assert!(allowance.live_mbit >= 50, "{allowance:?}");
        assert!(steps.iter().all(|step| !step.1.is_exhausted()));
    }

    #[test]
    fn exhausted_relay_can_send_what_it_stores_and_resumes_with_a_margin() {
        let mut quota = TrafficQuota::open("/nonexistent/credit".into(), create_time(0, 0));
        let rate = compute_refill_rate(QUOTA.unwrap());
        let mut advance = |time_seconds: i64, stored_bytes| {
            quota.record_usage(
                QUOTA,
                create_time(time_seconds as u64, time_seconds as u64),
                (rate * BUCKET_SECONDS) as u64,
                stored_bytes,
            );
            quota.compute_allowance(QUOTA).unwrap()
        };
        let allowance = advance(0, 7_200_000_000);
        assert!(allowance.is_exhausted() && allowance.egress_bytes_per_second == 1_000_000);
        assert!(advance(SPENDING_SECONDS / 3, 0).is_exhausted());
        assert!(!advance(SPENDING_SECONDS * 2 / 3, 0).is_exhausted());
    }

    #[test]
    fn clock_steps_earn_no_credit_while_running_or_across_restarts() {
        const START_SECONDS: u64 = 1_800_000_000;
        const ERROR_SECONDS: u64 = 2 * 86_400;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("credit");
        let credit = Credit {
            byte_count: 0,
            time_seconds: START_SECONDS,
        };
        credit.write_file(&path).unwrap();
        // Each run lasts 100 s, and has these clock errors at its start and at its end.
        let [slow, fast] = [-1, 1].map(|sign| sign * ERROR_SECONDS as i64);
        let runs = [(slow, 0), (slow, slow), (0, slow), (0, 0), (0, fast)];
        for (index, (start_error, end_error)) in (0..).zip(runs) {
            let read_clock = |seconds: u64, error_seconds| {
                let unix_seconds = START_SECONDS + 100 * index + seconds;
                create_time(seconds, unix_seconds.strict_add_signed(error_seconds))
            };
            let mut quota = TrafficQuota::open(path.clone(), read_clock(0, start_error));
            quota.record_usage(QUOTA, read_clock(50, start_error), 0, 0);
            quota.record_usage(QUOTA, read_clock(100, end_error), 0, 0);
            let expected_bytes = compute_refill_rate(QUOTA.unwrap()) * 100 * (index as i64 + 1);
            assert_eq!(quota.credit.byte_count, expected_bytes, "run {index}");
            quota.credit.write_file(&path).unwrap();
        }
    }

    #[test]
    fn restart_never_gains_credit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("credit");
        let read_credit = |time_seconds| {
            let mut quota = TrafficQuota::open(path.clone(), create_time(0, time_seconds));
            quota.record_usage(QUOTA, create_time(0, time_seconds), 0, 0);
            (quota.compute_allowance(QUOTA).unwrap(), quota)
        };
        let (full, quota) = read_credit(1000);
        quota.reserve_credit().write_file(&path).unwrap();
        let spent_bytes = 2 * full.egress_bytes_per_second * SAVE_INTERVAL.as_secs();
        // The second clock has been set back.
        for time_seconds in [1000, 10] {
            assert_eq!(
                read_credit(time_seconds).0.credit_bytes,
                full.credit_bytes - spent_bytes
            );
        }
        std::fs::write(&path, "damaged").unwrap();
        assert!(read_credit(1000).0.is_exhausted());
    }
}
