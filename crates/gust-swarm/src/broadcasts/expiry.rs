//! The age of records in running time.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::RECORD_LIFETIME;

/// Running time between two readings.
pub(super) const READING_INTERVAL: Duration = Duration::from_secs(60);
const INTERVAL_MS: u64 = READING_INTERVAL.as_millis() as u64;
const LIFETIME_MS: u64 = RECORD_LIFETIME.as_millis() as u64;
/// The readings that span a lifetime.
const READING_COUNT: usize = (LIFETIME_MS / INTERVAL_MS) as usize + 1;

/// What the wall clock read in each of the relay's latest running minutes, oldest first, in Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClockReadings(VecDeque<u64>);

impl ClockReadings {
    /// Returns the readings, for storage.
    pub fn to_vec(&self) -> Vec<u64> {
        self.0.iter().copied().collect()
    }

    /// Adds the reading that follows a further [`READING_INTERVAL`] of running time.
    pub(super) fn add_reading(&mut self, unix_ms: u64) {
        self.0.push_back(unix_ms);
        self.0.drain(..self.0.len().saturating_sub(READING_COUNT));
    }

    /// Returns the signing time below which records have expired: what the clock read a lifetime of running time ago.
    /// Each reading bounds it, so that only a clock that was ahead throughout can make it too high.
    pub(super) fn compute_horizon_ms(&self) -> u64 {
        let bounds = (0..)
            .zip(&self.0)
            .map(|(index, unix_ms)| unix_ms.saturating_sub(index * INTERVAL_MS));
        bounds
            .min()
            .filter(|_| self.0.len() >= READING_COUNT)
            .unwrap_or(0)
    }
}

impl From<Vec<u64>> for ClockReadings {
    fn from(readings: Vec<u64>) -> Self {
        Self(readings.into())
    }
}

/// Returns the signing time below which a record has outlived its lifetime if no relay was ever off.
pub(super) fn compute_nominal_horizon_ms(unix_ms: u64) -> u64 {
    unix_ms.saturating_sub(LIFETIME_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    fn add_readings(readings: &mut ClockReadings, first_ms: u64, count: u64) {
        (0..count).for_each(|index| readings.add_reading(first_ms + index * INTERVAL_MS));
    }

    #[test]
    fn downtime_does_not_count() {
        let mut readings = ClockReadings::default();
        add_readings(&mut readings, START_MS, 240);
        assert_eq!(readings.compute_horizon_ms(), 0);
        add_readings(&mut readings, START_MS + DAY_MS, 11);
        assert_eq!(readings.compute_horizon_ms(), START_MS + 10 * INTERVAL_MS);
        add_readings(&mut readings, START_MS + DAY_MS + 11 * INTERVAL_MS, 230);
        assert_eq!(readings.compute_horizon_ms(), START_MS + DAY_MS);
    }

    #[test]
    fn a_clock_that_is_ahead_for_a_while_expires_nothing() {
        let mut readings = ClockReadings::default();
        for minute in 0..1000 {
            let unix_ms = START_MS + minute * INTERVAL_MS;
            let error_ms = if (300..500).contains(&minute) {
                3000 * DAY_MS
            } else {
                0
            };
            readings.add_reading(unix_ms + error_ms);
            assert!(readings.compute_horizon_ms() <= compute_nominal_horizon_ms(unix_ms));
        }
    }
}
