//! Repeatable seeds for tests. They are not secret.

use std::cell::RefCell;

type SeedSource = Box<dyn FnMut() -> [u8; 32]>;

thread_local! {
    static SEED_SOURCE: RefCell<Option<SeedSource>> = const { RefCell::new(None) };
}

/// Calls `function` with `source` in place of the system's random source.
pub fn run_with_seeds<T>(source: SeedSource, function: impl FnOnce() -> T) -> T {
    let previous_source = SEED_SOURCE.replace(Some(source));
    let result = function();
    SEED_SOURCE.set(previous_source);
    result
}

pub(crate) fn take_seed() -> Option<[u8; 32]> {
    SEED_SOURCE.with_borrow_mut(|source| Some(source.as_mut()?()))
}
