//! Sets of time, as sorted half-open intervals.

use std::ops::Range;

use crate::Time;

/// A time after every run. Adding a duration to it does not overflow.
pub const END_OF_TIME: Time = Time::MAX / 4;

/// Non-empty intervals in ascending order, none of which touches another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IntervalSet(Vec<Range<Time>>);

impl IntervalSet {
    pub fn all() -> Self {
        (-END_OF_TIME..END_OF_TIME).into()
    }

    /// Adds `interval`. It takes constant time if intervals are added in ascending order.
    pub fn insert(&mut self, interval: Range<Time>) {
        if interval.is_empty() {
            return;
        }
        match self.0.last_mut() {
            Some(last) if interval.start < last.start => self.insert_out_of_order(interval),
            Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
            _ => self.0.push(interval),
        }
    }

    fn insert_out_of_order(&mut self, interval: Range<Time>) {
        let first = self.0.partition_point(|other| other.end < interval.start);
        let end = self.0.partition_point(|other| other.start <= interval.end);
        let merged = self.0[first..end].iter().fold(interval, |merged, other| {
            merged.start.min(other.start)..merged.end.max(other.end)
        });
        self.0.splice(first..end, [merged]);
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<Time>> {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the pieces of this set that lie within `bounds`.
    pub fn iter_within(&self, bounds: Range<Time>) -> impl Iterator<Item = Range<Time>> {
        let first = self
            .0
            .partition_point(|interval| interval.end <= bounds.start);
        self.0[first..]
            .iter()
            .map(move |interval| interval.start.max(bounds.start)..interval.end.min(bounds.end))
            .take_while(|interval| !interval.is_empty())
    }

    pub fn clip(&self, bounds: Range<Time>) -> Self {
        Self(self.iter_within(bounds).collect())
    }

    pub fn intersect(&self, other: &Self) -> Self {
        Self(
            other
                .iter()
                .flat_map(|bounds| self.iter_within(bounds))
                .collect(),
        )
    }

    pub fn subtract(&self, other: &Self) -> Self {
        let starts = [-END_OF_TIME]
            .into_iter()
            .chain(other.iter().map(|interval| interval.end));
        let ends = other
            .iter()
            .map(|interval| interval.start)
            .chain([END_OF_TIME]);
        Self(
            starts
                .zip(ends)
                .flat_map(|(start, end)| self.iter_within(start..end))
                .collect(),
        )
    }

    /// Removes the first `head` and the last `tail` of every interval.
    pub fn trim(&self, head: Time, tail: Time) -> Self {
        self.iter()
            .map(|interval| interval.start + head..interval.end - tail)
            .collect()
    }

    /// Returns the interval that contains `time`.
    pub fn find_interval(&self, time: Time) -> Option<Range<Time>> {
        let index = self.0.partition_point(|interval| interval.end <= time);
        self.0
            .get(index)
            .filter(|interval| interval.start <= time)
            .cloned()
    }

    pub fn contains(&self, time: Time) -> bool {
        self.find_interval(time).is_some()
    }

    pub fn covers(&self, bounds: Range<Time>) -> bool {
        self.find_interval(bounds.start)
            .is_some_and(|interval| bounds.end <= interval.end)
    }

    pub fn sum_durations(&self) -> Time {
        self.iter()
            .map(|interval| interval.end - interval.start)
            .sum()
    }
}

impl From<Range<Time>> for IntervalSet {
    fn from(interval: Range<Time>) -> Self {
        Self::from_iter([interval])
    }
}

impl Extend<Range<Time>> for IntervalSet {
    fn extend<I: IntoIterator<Item = Range<Time>>>(&mut self, intervals: I) {
        intervals
            .into_iter()
            .for_each(|interval| self.insert(interval));
    }
}

impl FromIterator<Range<Time>> for IntervalSet {
    fn from_iter<I: IntoIterator<Item = Range<Time>>>(intervals: I) -> Self {
        let mut set = Self::default();
        set.extend(intervals);
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDTH: Time = 7;

    /// Builds the set whose members are the bits of `mask`, inserting them out of order.
    fn build_set(mask: u32) -> IntervalSet {
        (0..WIDTH)
            .map(|index| index * 3 % WIDTH)
            .filter(|time| mask >> time & 1 == 1)
            .map(|time| time..time + 1)
            .collect()
    }

    #[test]
    fn operations_match_bit_masks() {
        for left in 0..1 << WIDTH {
            assert!(
                (0..WIDTH).all(|time| build_set(left).contains(time) == (left >> time & 1 == 1))
            );
            for right in 0..1 << WIDTH {
                let (mut set, other) = (build_set(left), build_set(right));
                assert_eq!(set.intersect(&other), build_set(left & right));
                assert_eq!(set.subtract(&other), build_set(left & !right));
                set.extend(other.iter());
                assert_eq!(set, build_set(left | right));
            }
        }
    }
}
