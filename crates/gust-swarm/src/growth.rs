//! Growth in small steps, for the sequences of which a relay holds thousands. Doubling leaves a
//! quarter of their memory unused, and starts each with room for four items.

use std::collections::VecDeque;

pub(crate) trait ReserveOne {
    /// Makes room for one more item. A full sequence grows by an eighth.
    fn reserve_one(&mut self);
}

impl<T> ReserveOne for Vec<T> {
    fn reserve_one(&mut self) {
        if self.len() == self.capacity() {
            self.reserve_exact(self.len() / 8 + 1);
        }
    }
}

impl<T> ReserveOne for VecDeque<T> {
    fn reserve_one(&mut self) {
        if self.len() == self.capacity() {
            self.reserve_exact(self.len() / 8 + 1);
        }
    }
}
