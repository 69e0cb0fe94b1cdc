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
/// Measurements, one each half second, that a window spans, and that the long-term mean does.
const WINDOW_SAMPLE_COUNT: u64 = 20;
const MAX_SAMPLE_COUNT: u64 = 120;

#[derive(Debug)]
pub(in crate::live) struct Rates {
    total: u64,
    /// The mean of the measurements of about the last minute, and their number.
    long_term_mean: u64,
    sample_count: u64,
    /// A slowly falling maximum of the excess of the recent rate, in thousandths.
    deviation_permille: u64,

    /// Empty for a stream with one rendition.
    renditions: Vec<u64>,
}

impl Rates {
    pub const ASSUMED: Self = Self {
        total: DEFAULT_BYTES_PER_SECOND,
        long_term_mean: 0,
        sample_count: 0,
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
        match self.is_measured() || is_home {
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
        self.sample_count > 0
    }

    /// A channel counts with its long-term mean, since a relay would otherwise fill up whenever the window's
    /// rate is low by chance. It counts with at least three quarters of its recent rate, so that a rise
    /// takes effect at once and ordinary variation does not.
    pub(super) fn measure_window(&mut self, window: &Window) {
        let measure = |renditions| window.measure_rate(renditions, u64::MAX);
        let Some((window_rate, head)) = measure(RenditionSet::ALL).zip(window.head()) else {
            return;
        };
        let recent_rate = window
            .measure_rate(RenditionSet::ALL, RECENT_SPAN_MS)
            .unwrap_or(window_rate);
        self.update_mean(window_rate, recent_rate);
        let total = self.long_term_mean.max(recent_rate * 3 / 4);
        self.total = total;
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
            for rate in &mut self.renditions {
                *rate = *rate * total / window_rate.max(1);
            }
        }
    }

    /// The mean stays near `window_rate`, so that it follows a change of the encoder's setting.
    fn update_mean(&mut self, window_rate: u64, recent_rate: u64) {
        self.sample_count = (self.sample_count + 1).min(MAX_SAMPLE_COUNT);
        self.long_term_mean = if self.sample_count <= WINDOW_SAMPLE_COUNT {
            window_rate
        } else {
            ((self.long_term_mean * (self.sample_count - 1) + recent_rate) / self.sample_count)
                .clamp(window_rate * 7 / 8, window_rate * 5 / 4)
        };
    }
}
