//! A set of bounded size that evicts its oldest entries.

use std::hash::Hash;

use rustc_hash::FxHashSet;

/// Keeps at least its newest `COUNT` entries, and at most twice as many.
#[derive(Debug)]
pub(crate) struct RecentSet<T, const COUNT: usize>([FxHashSet<T>; 2]);

impl<T, const COUNT: usize> Default for RecentSet<T, COUNT> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T: Eq + Hash, const COUNT: usize> RecentSet<T, COUNT> {
    pub fn insert(&mut self, value: T) {
        if self.0[0].len() == COUNT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(value);
    }

    pub fn contains(&self, value: &T) -> bool {
        self.0.iter().any(|set| set.contains(value))
    }
}
