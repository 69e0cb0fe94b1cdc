//! The measured media rate of a channel and of each of its renditions.

use std::time::Duration;

use gust_log::{MAX_RENDITION_COUNT, RenditionSet};

use super::window::Window;

/// The rate that is assumed until a channel's own is measured: 2 Mbit/s.
const DEFAULT_BYTES_PER_SECOND: u64 = 250_000;
/// Limit on the headroom for peaks, and its value for a new feed. Queues absorb the rest.
const MAX_DEVIATION_PERMILLE: u64 = 220;
/// The recent rate covers the usual keyframe interval.
const RECENT_SPAN_MS: u64 = 2000;

#[derive(Debug)]
pub(in crate::live) struct Rates {
    total: u64,
    is_measured: bool,
    /// A slowly falling maximum of the excess of the recent rate, in thousandths.
    deviation_permille: u64,

    /// Empty for a stream with one rendition.
    renditions: Vec<u64>,
}

impl Rates {
    pub const ASSUMED: Self = Self {
        total: DEFAULT_BYTES_PER_SECOND,
        is_measured: false,
        deviation_permille: MAX_DEVIATION_PERMILLE,

        renditions: Vec::new(),
    };

    /// Returns the bytes a second of `renditions`.
    pub fn get_rate(&self, renditions: RenditionSet) -> u64 {
        if self.renditions.is_empty() || renditions == RenditionSet::ALL {
            return self.total;
        }
        let rates = self.renditions.iter().enumerate();
        rates
            .filter(|&(index, _)| renditions.contains(index))
            .map(|(_, rate)| rate)
            .sum()
    }

    /// Returns the egress to set aside for subscribers that take `rate`. Nobody who has been admitted
    /// is dropped, so an assumed rate needs a margin, except at a home, whose channel may be offline.
    pub fn compute_reservation(&self, rate: u64, is_home: bool) -> u64 {
        match self.is_measured || is_home {
            true => rate,
            false => rate * 5 / 2,
        }
    }

    /// Returns how long `length` bytes of `renditions` last.
    pub fn compute_duration(&self, renditions: RenditionSet, length: u32) -> Duration {
        Duration::from_millis(
            (u64::from(length) * 1000 / self.get_rate(renditions).max(1)).min(1000),
        )
    }

    /// Returns by how much subscribers that take `rate` together exceed it at a peak.
    pub fn compute_deviation(&self, rate: u64) -> u64 {
        rate * self.deviation_permille / 1000
    }

    /// Returns the index of the next lower quality than `renditions`. The last of three or more is
    /// usually audio alone, and is never advised.
    pub fn find_lower_index(&self, renditions: RenditionSet) -> Option<usize> {
        let count = self.renditions.len() - usize::from(self.renditions.len() > 2);
        let index = (0..count).find(|&index| renditions.contains(index))? + 1;
        (index < count).then_some(index)
    }

    /// Returns the index of the highest quality whose rate satisfies `fits`, or else of the lowest.
    pub fn find_fitting_index(&self, fits: impl Fn(u64) -> bool) -> usize {
        let index = self.renditions.iter().position(|&rate| fits(rate));
        index.unwrap_or(self.renditions.len().saturating_sub(1))
    }

    pub fn is_measured(&self) -> bool {
        self.is_measured
    }

    /// A channel counts with at least three quarters of its recent rate, so that a rise takes effect
    /// at once and ordinary variation does not.
    pub(super) fn measure_window(&mut self, window: &Window) {
        let measure = |renditions| {
            let recent_rate = window
                .measure_rate(renditions, RECENT_SPAN_MS)
                .map(|rate| rate * 3 / 4);
            window.measure_rate(renditions, u64::MAX).max(recent_rate)
        };
        let Some((total, head)) = measure(RenditionSet::ALL).zip(window.head()) else {
            return;
        };
        (self.total, self.is_measured) = (total, true);
        let recent_rate = window
            .measure_rate(RenditionSet::ALL, RECENT_SPAN_MS)
            .unwrap_or(total);
        let deviation_permille = recent_rate.abs_diff(total) * 1000 / total.max(1);
        self.deviation_permille =
            deviation_permille.clamp(self.deviation_permille * 49 / 50, MAX_DEVIATION_PERMILLE);
        self.renditions.clear();
        if head.measure_payload(RenditionSet::EMPTY) < head.length {
            let rates = (0..MAX_RENDITION_COUNT)
                .filter_map(|index| measure(RenditionSet::from_index(index)));
            self.renditions.extend(rates);
            // An index beyond the stream's last selects only the payload's first byte.
            let empty_rate = measure(RenditionSet::EMPTY);
            while self
                .renditions
                .pop_if(|rate| Some(*rate) == empty_rate)
                .is_some()
            {}
        }
    }
}
