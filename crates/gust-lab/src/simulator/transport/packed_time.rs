//! A time in five bytes. A connection has ten, and the largest runs have 13 million connection ends.

use gust_check::Time;

const BYTE_COUNT: usize = 5;
const UNUSED_BITS: u32 = Time::BITS - 8 * BYTE_COUNT as u32;

/// Exact within six days of the start of load, and saturated beyond.
#[derive(Clone, Copy, Debug)]
pub(super) struct PackedTime([u8; BYTE_COUNT]);

impl PackedTime {
    pub fn get(self) -> Time {
        let mut bytes = [0; size_of::<Time>()];
        bytes[..BYTE_COUNT].copy_from_slice(&self.0);
        Time::from_le_bytes(bytes) << UNUSED_BITS >> UNUSED_BITS
    }

    /// Sets the later of the two times, and returns it.
    pub fn advance_to(&mut self, time: Time) -> Time {
        *self = time.max(self.get()).into();
        self.get()
    }
}

impl From<Time> for PackedTime {
    fn from(time: Time) -> Self {
        let time = time.clamp(Time::MIN >> UNUSED_BITS, Time::MAX >> UNUSED_BITS);
        Self(std::array::from_fn(|index| time.to_le_bytes()[index]))
    }
}

#[cfg(test)]
mod tests {
    use gust_check::SECOND;

    use super::*;

    #[test]
    fn times_are_exact_for_six_days_and_then_saturate() {
        let limit = 6 * 86_400 * SECOND;
        for time in [-limit, -1, 0, 1, limit] {
            assert_eq!(PackedTime::from(time).get(), time);
        }
        assert!(PackedTime::from(Time::MIN).get() < -limit);
        assert!(PackedTime::from(Time::MAX).get() > limit);
    }
}
