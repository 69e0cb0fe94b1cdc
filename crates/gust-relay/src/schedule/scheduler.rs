//! Divides one thread's time among the classes of work, by start-time fair queueing.

use std::time::Duration;

/// Limit on one charge. A longer turn was interrupted, and must not cost its class later turns.
const MAX_CHARGE: Duration = Duration::from_millis(20);

/// A kind of work, highest priority first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CpuClass {
    /// Revocations, proofs and membership, and short replies to established peers.
    Control,
    /// Established live delivery, which includes saving the current segments.
    Live,
    /// Handshakes, and the requests of clients that get no media yet.
    Join,
    /// Rewind and fetch.
    Bulk,
    /// Backlogs, repair and fork comparison.
    Background,
}

impl CpuClass {
    /// Every class, highest priority first.
    pub const ALL: [Self; 5] = [
        Self::Control,
        Self::Live,
        Self::Join,
        Self::Bulk,
        Self::Background,
    ];

    /// Returns whether the work takes only spare time beyond its floor, and so is not load.
    pub fn is_deferrable(self) -> bool {
        !matches!(self, Self::Control | Self::Live)
    }

    /// Returns the percentage of the time left by `Control` that the class gets when all have work.
    /// `Live` gets more than admission lets it use, so the weights after it act as floors.
    fn get_weight(self) -> u64 {
        match self {
            Self::Control => 100,
            Self::Live => 86,
            Self::Join => 11,
            Self::Bulk => 2,
            Self::Background => 1,
        }
    }
}

/// Chooses the class whose turn is next. A class without work accumulates no credit.
#[derive(Debug, Default)]
pub struct CpuScheduler {
    virtual_time: u64,
    /// The virtual time at which each class has paid for its last turn.
    finish_times: [u64; CpuClass::ALL.len()],
}

impl CpuScheduler {
    /// Returns the next class among those for which `has_work` is true.
    pub fn select_class(&mut self, has_work: impl Fn(CpuClass) -> bool) -> Option<CpuClass> {
        let get_start_time =
            |class: &CpuClass| self.finish_times[*class as usize].max(self.virtual_time);
        let class = CpuClass::ALL
            .into_iter()
            .filter(|&class| has_work(class))
            .min_by_key(get_start_time)?;
        self.virtual_time = get_start_time(&class);
        Some(class)
    }

    /// Records that the selected `class` ran for `duration`.
    pub fn charge_time(&mut self, class: CpuClass, duration: Duration) {
        let cost = duration.min(MAX_CHARGE).as_nanos() as u64 / class.get_weight();
        self.finish_times[class as usize] = self.virtual_time + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_micros(500);

    fn measure_percentages(
        scheduler: &mut CpuScheduler,
        has_work: impl Fn(CpuClass) -> bool,
    ) -> [u64; 5] {
        let mut turn_counts = [0; 5];
        for _ in 0..10_000 {
            let class = scheduler.select_class(&has_work).unwrap();
            scheduler.charge_time(class, TURN);
            turn_counts[class as usize] += 1;
        }
        turn_counts.map(|count| (count + 50) / 100)
    }

    #[test]
    fn every_class_keeps_its_floor_and_spare_time_is_used() {
        let mut scheduler = CpuScheduler::default();
        let only_background = |class| class == CpuClass::Background;
        assert_eq!(
            measure_percentages(&mut scheduler, only_background),
            [0, 0, 0, 0, 100]
        );
        assert_eq!(
            measure_percentages(&mut scheduler, |class| class != CpuClass::Control),
            [0, 86, 11, 2, 1]
        );
        assert_eq!(scheduler.select_class(|_| true), Some(CpuClass::Control));
        assert_eq!(scheduler.select_class(|_| false), None);
    }

    #[test]
    fn pause_during_a_turn_does_not_starve_its_class() {
        let mut scheduler = CpuScheduler::default();
        scheduler.charge_time(CpuClass::Live, Duration::from_secs(60));
        let percentages = measure_percentages(&mut scheduler, |class| class != CpuClass::Control);
        assert_eq!(percentages, [0, 86, 11, 2, 1]);
    }
}
