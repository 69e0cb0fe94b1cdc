//! The share of viewers that are live over time, and the recovery time that follows from it.

use std::ops::Range;

use crate::interval::IntervalSet;
use crate::{Fault, FaultKind, MILLISECOND, Setup, Time};

/// The resolution of the recovery time.
const STEP: Time = 100 * MILLISECOND;
/// A network has recovered once this share of viewers is live and stays so.
const RECOVERED_SHARE: f64 = 0.99;

/// For each step, the change in the number of viewers with an honest path, and of the live ones.
#[derive(Default)]
pub struct Audience(Vec<[i32; 2]>);

impl Audience {
    /// Adds a viewer that has an honest path during `present`, and is live during `live`.
    pub fn add_viewer(&mut self, present: &IntervalSet, live: &IntervalSet) {
        for (column, times) in [present, &live.intersect(present)].into_iter().enumerate() {
            for Range { start, end } in times.iter() {
                self.get_change(convert_to_step(start))[column] += 1;
                self.get_change(convert_to_step(end))[column] -= 1;
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (step, [present, live]) in other.0.into_iter().enumerate() {
            let change = self.get_change(step);
            *change = [change[0] + present, change[1] + live];
        }
    }

    /// Returns the seconds from the end of the last timed event, or else from the last crash, to the recovery. It is
    /// infinite if the load ends first, and `None` if the load has neither.
    pub fn measure_recovery(&self, setup: &Setup, faults: &[(Time, Fault)]) -> Option<f64> {
        let end_times = faults.iter().filter_map(|(_, fault)| fault.end_time);
        let crashes = faults.iter().filter(|(_, fault)| {
            fault.end_time.is_none() && matches!(fault.kind, FaultKind::Crash { .. })
        });
        let is_in_load = |&time: &Time| time < setup.load_end_time;
        let event_end_time = (end_times.filter(is_in_load).max())
            .or(crashes.map(|&(time, _)| time).filter(is_in_load).max())?;
        let counts = self.0.iter().scan([0, 0], |total, [present, live]| {
            *total = [total[0] + present, total[1] + live];
            Some(*total)
        });
        let verdicts: Vec<_> = (0..)
            .zip(counts)
            .skip(convert_to_step(event_end_time))
            .filter(|(_, [present, _])| *present > 0)
            .map(|(step, [present, live])| {
                (
                    step,
                    f64::from(live) >= RECOVERED_SHARE * f64::from(present),
                )
            })
            .collect();
        Some(match verdicts.iter().rfind(|(_, is_live)| !is_live) {
            _ if !verdicts.last()?.1 => f64::INFINITY,
            Some((step, _)) => crate::to_seconds((step + 1) * STEP - event_end_time),
            None => 0.0,
        })
    }

    fn get_change(&mut self, step: usize) -> &mut [i32; 2] {
        if self.0.len() <= step {
            self.0.resize(step + 1, [0; 2]);
        }
        &mut self.0[step]
    }
}

/// Returns the first step at or after `time`.
fn convert_to_step(time: Time) -> usize {
    (time.max(0) as usize).div_ceil(STEP as usize)
}
