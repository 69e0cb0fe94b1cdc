//! The division of a rank order into the tiers of a swarm, and its change on a running network.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{AttributeValue, HOME_COUNT, NetworkAttribute, PublicKey};

/// The sizes of the tiers below the homes. All relays of a network must use the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierShape {
    first_size: u16,
    factor: u16,
}

impl AttributeValue for TierShape {
    type Record = NetworkAttribute;
    const KIND: u8 = 0;
}

impl Default for TierShape {
    /// Four relays for each home, since more would overload small homes. Each later tier is so much
    /// larger that a child can avoid small parents.
    fn default() -> Self {
        Self {
            first_size: 4 * HOME_COUNT as u16,
            factor: 16,
        }
    }
}

impl std::fmt::Display for TierShape {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "first size {} and factor {}",
            self.first_size, self.factor
        )
    }
}

impl TierShape {
    /// Valid numbers of relays in tier 1.
    pub const FIRST_SIZES: RangeInclusive<u16> = HOME_COUNT as u16..=320;
    /// Valid ratios between a later tier and the preceding one.
    pub const FACTORS: RangeInclusive<u16> = 2..=64;

    /// Returns the shape, if both numbers are in their ranges.
    pub fn new(first_size: u16, factor: u16) -> Option<Self> {
        (Self::FIRST_SIZES.contains(&first_size) && Self::FACTORS.contains(&factor))
            .then_some(Self { first_size, factor })
    }

    /// Returns the subject of the attribute that takes effect at `unix_seconds`. Each change has its
    /// own, so the shape in force stays on every relay while the next one is pending.
    pub fn create_subject(unix_seconds: u64) -> PublicKey {
        let mut subject = NetworkAttribute::WHOLE_NETWORK;
        subject.0[24..].copy_from_slice(&unix_seconds.to_be_bytes());
        subject
    }

    /// Returns the time for which [`Self::create_subject`] returns `subject`, if there is one.
    pub fn parse_subject(subject: PublicKey) -> Option<u64> {
        let unix_seconds = u64::from_be_bytes(subject.0.as_chunks().0[3]);
        (Self::create_subject(unix_seconds) == subject).then_some(unix_seconds)
    }

    /// Returns the valid shape in `attribute`, if it has one.
    pub fn from_attribute(attribute: &NetworkAttribute) -> Option<Self> {
        let Self { first_size, factor } = attribute.decode_value()?;
        Self::new(first_size, factor)
    }

    /// Returns the tier of `rank`. Tier 0 holds the homes.
    pub fn get_tier(self, rank: usize) -> usize {
        let (first_size, factor) = (usize::from(self.first_size), usize::from(self.factor));
        rank.checked_sub(HOME_COUNT).map_or(0, |offset| {
            (offset / first_size * (factor - 1) + 1).ilog(factor) as usize + 1
        })
    }

    /// Returns the ranks of `tier`.
    pub fn get_ranks(self, tier: usize) -> Range<usize> {
        let (first_size, factor) = (usize::from(self.first_size), usize::from(self.factor));
        tier.checked_sub(1).map_or(0..HOME_COUNT, |exponent| {
            let size = first_size * factor.pow(exponent as u32);
            let start = HOME_COUNT + (size - first_size) / (factor - 1);
            start..start + size
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiers_partition_the_ranks() {
        assert_eq!(
            [0, 1, 2].map(|tier| TierShape::default().get_ranks(tier)),
            [0..5, 5..25, 25..345]
        );
        for shape in [(20, 16), (5, 2), (320, 64), (7, 3)]
            .map(|(size, factor)| TierShape::new(size, factor).unwrap())
        {
            assert!((0..10_000).all(|rank| shape.get_ranks(shape.get_tier(rank)).contains(&rank)));
        }
    }
}
