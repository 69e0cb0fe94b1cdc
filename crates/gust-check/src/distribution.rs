//! A mergeable distribution of durations in which a failure counts as infinite.

use hdrhistogram::Histogram;

use crate::{MILLISECOND, Time};

/// Values are rounded up by less than 1%.
const SIGNIFICANT_DIGITS: u8 = 2;

#[derive(Clone, Debug)]
pub struct Distribution {
    finite: Histogram<u64>,
    infinite_count: u64,
}

impl Default for Distribution {
    fn default() -> Self {
        Self {
            finite: Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"),
            infinite_count: 0,
        }
    }
}

impl Distribution {
    /// Adds one duration; `None` is infinite.
    pub fn record(&mut self, duration: Option<Time>) {
        match duration {
            Some(duration) => self.finite += duration.max(0) as u64,
            None => self.infinite_count += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.finite += &other.finite;
        self.infinite_count += other.infinite_count;
    }

    pub fn count_values(&self) -> u64 {
        self.finite.len() + self.infinite_count
    }

    pub fn count_infinite(&self) -> u64 {
        self.infinite_count
    }

    pub fn get_finite_max_ms(&self) -> Option<f64> {
        (!self.finite.is_empty()).then(|| self.finite.max() as f64 / MILLISECOND as f64)
    }

    /// Returns the quantile in milliseconds, which may be infinite, or `None` without values.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.count_values() as f64).ceil() as u64;
        let mut count = 0;
        for bucket in self.finite.iter_recorded() {
            count += bucket.count_at_value();
            if count >= rank {
                return Some(bucket.value_iterated_to() as f64 / MILLISECOND as f64);
            }
        }
        (self.infinite_count > 0).then_some(f64::INFINITY)
    }
}
