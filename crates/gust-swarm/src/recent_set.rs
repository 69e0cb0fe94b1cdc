//! A set of bounded size that evicts its oldest entries.

use crate::sorted_set::{Keyed, SortedSet};

/// Keeps at least its newest `COUNT` entries, and at most twice as many, unless a generation is started early.
#[derive(Debug)]
pub(crate) struct RecentSet<T: Copy + Ord, const COUNT: usize>([SortedSet<Entry<T>>; 2]);

#[derive(Clone, Debug)]
struct Entry<T>(T);

impl<T: Copy + Ord> Keyed for Entry<T> {
    type Key = T;

    fn get_key(&self) -> T {
        self.0
    }
}

impl<T: Copy + Ord, const COUNT: usize> Default for RecentSet<T, COUNT> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T: Copy + Ord, const COUNT: usize> RecentSet<T, COUNT> {
    pub fn insert(&mut self, value: T) {
        if self.0[0].len() == COUNT {
            self.start_generation();
        }
        self.0[0].insert(Entry(value));
    }

    /// Drops the older generation, and starts a new one.
    pub fn start_generation(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }

    pub fn contains(&self, value: &T) -> bool {
        self.0.iter().any(|set| set.get(*value).is_some())
    }
}
