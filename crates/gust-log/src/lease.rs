//! The leases by which certified relays keep their ranks. See `docs/membership.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AddedFields, Field, Record, RelayId, SecretKey, Signed};

/// A departure is dated this far ahead, so that it replaces a renewal that the relay signs meanwhile.
/// Every [`LeaseDuration`] tolerates it.
pub const DEPARTURE_LEAD_SECONDS: u64 = 2;
/// Most periods in [`EarlierRanks`].
const MAX_EARLIER_PERIOD_COUNT: usize = 16;

/// A relay's statement of its own standing. Signed by the relay. All times are Unix seconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayLease {
    /// The signer.
    pub relay: RelayId,
    /// The time of signing, which is also the version.
    pub signed_at_seconds: u64,
    /// What the relay claims.
    pub standing: LeaseStanding,
    /// Since when the relay has had ranks without interruption.
    pub ranked_since_seconds: u64,
    /// The signer's view of the network, from which a relay that starts takes its own.
    pub horizon: LeaseHorizon,
}

impl Record for RelayLease {
    const DOMAIN_TAG: &'static str = "gust/relay-lease";
}

/// The periods in which a relay had ranks before it lapsed or departed, in Unix seconds and oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
struct EarlierRanks(Vec<RangeInclusive<u64>>);

impl Field for EarlierRanks {
    type Record = RelayLease;
    const NUMBER: u8 = 0;
}

impl RelayLease {
    /// Signs the departure of the relay that has `key`, whose previous lease is unknown.
    pub fn sign_departure(key: &SecretKey, now_ms: u64) -> Signed<Self> {
        Self::sign_departure_after(None, key, LeaseDuration::default(), now_ms)
    }

    /// Signs the departure that replaces the `previous` lease of the relay that has `key`.
    pub fn sign_departure_after(
        previous: Option<&Signed<Self>>,
        key: &SecretKey,
        duration: LeaseDuration,
        now_ms: u64,
    ) -> Signed<Self> {
        let lease = Self {
            relay: key.public_key().into(),
            signed_at_seconds: (now_ms / 1000 + DEPARTURE_LEAD_SECONDS)
                .max(Self::compute_next_version(previous, duration, now_ms)),
            standing: LeaseStanding::Departed,
            ranked_since_seconds: 0,
            horizon: previous.map_or_else(LeaseHorizon::default, |lease| lease.horizon),
        };
        lease.sign_after(previous, key, duration, now_ms)
    }

    /// Returns the `signed_at_seconds` of a lease that replaces `previous` at `now_ms`. It need not exceed
    /// a lease from the future, which no relay counts as a version.
    pub fn compute_next_version(
        previous: Option<&Signed<Self>>,
        duration: LeaseDuration,
        now_ms: u64,
    ) -> u64 {
        let previous =
            previous.filter(|lease| !duration.is_in_future(lease.signed_at_seconds, now_ms));
        (now_ms / 1000).max(previous.map_or(0, |lease| lease.signed_at_seconds + 1))
    }

    /// Signs this lease with the unsettled periods in which the relay had ranks according to `previous`.
    pub fn sign_after(
        self,
        previous: Option<&Signed<Self>>,
        key: &SecretKey,
        duration: LeaseDuration,
        now_ms: u64,
    ) -> Signed<Self> {
        let mut periods = previous.map_or(Vec::new(), Signed::list_earlier_periods);
        if let Some(previous) = previous.filter(|lease| lease.standing.is_ranked())
            && (!self.standing.is_ranked()
                || self.ranked_since_seconds > previous.ranked_since_seconds)
        {
            let lapse_seconds = previous.signed_at_seconds.saturating_add(duration.seconds);
            periods.push(previous.ranked_since_seconds..=lapse_seconds.min(now_ms / 1000));
        }
        periods.retain(|period| *period.end() >= self.horizon.settled_before_seconds);
        periods.drain(..periods.len().saturating_sub(MAX_EARLIER_PERIOD_COUNT));
        let fields = match periods.is_empty() {
            true => AddedFields::default(),
            false => AddedFields::default().with_field(&EarlierRanks(periods)),
        };
        Signed::sign_with_fields(self, fields, key)
    }
}

impl Signed<RelayLease> {
    /// Returns the periods, in Unix seconds, in which the relay had ranks before it last lapsed or departed.
    pub fn list_earlier_periods(&self) -> Vec<RangeInclusive<u64>> {
        let field = self.get_field::<EarlierRanks>().ok().flatten();
        field.unwrap_or_default().0
    }
}

/// What a [`RelayLease`] claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseStanding {
    /// Other relays have dialled it back. It has ranks, and counts toward the majority.
    Member,
    /// The same, but it joined a minority. It has ranks, and does not count toward the majority.
    Provisional,
    /// Other relays have failed to dial it back. It has no ranks.
    Unreachable,
    /// Its operator has taken it out of the network. It has no ranks.
    Departed,
}

impl LeaseStanding {
    /// Returns whether a relay with this standing has ranks until its lease lapses.
    pub fn is_ranked(self) -> bool {
        matches!(self, Self::Member | Self::Provisional)
    }
}

/// How far leases have lapsed, in Unix seconds. It advances only while a majority of the relays runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseHorizon {
    /// Leases signed before this time have lapsed. It is 0 until a network has run for one lease.
    pub lapsed_before_seconds: u64,
    /// Leases signed before this time lapsed so long ago that what only their relays held has expired.
    pub settled_before_seconds: u64,
}

/// The duration of a network's leases, from which its other membership timers derive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct LeaseDuration {
    seconds: u64,
}

/// A number of seconds that is not a [`LeaseDuration`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a lease of {0} s is out of range; expected {min} to {max} s",
    min = LeaseDuration::MIN_SECONDS,
    max = LeaseDuration::MAX_SECONDS
)]
pub struct LeaseDurationError(u64);

impl LeaseDuration {
    /// Leaves 2 s for a renewal to be confirmed and to reach every relay.
    pub const MIN_SECONDS: u64 = 12;
    /// One day.
    pub const MAX_SECONDS: u64 = 86_400;

    /// Returns whether this is the default of 30 minutes.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the running time after which a lease that was not renewed lapses.
    pub fn get_lifetime(self) -> Duration {
        Duration::from_secs(self.seconds)
    }

    /// Returns the longest interval between the renewals of a reachable relay.
    pub fn get_renewal_interval(self) -> Duration {
        self.get_lifetime() / 3
    }

    /// Returns the time within which a relay must hear renewals from a majority. A minority thus stops
    /// before the last renewals from the other side of a partition lapse.
    pub fn get_majority_window(self) -> Duration {
        self.get_lifetime() / 2
    }

    /// Returns the sum of clock error and renewal delay that changes nothing.
    pub fn get_tolerance(self) -> Duration {
        self.get_majority_window() - self.get_renewal_interval()
    }

    /// Returns whether a lease signed at `signed_at_seconds` is too far ahead of `now_ms` to count.
    pub fn is_in_future(self, signed_at_seconds: u64, now_ms: u64) -> bool {
        signed_at_seconds > now_ms / 1000 + self.get_tolerance().as_secs()
    }

    /// Returns the running time after which a minority forms a network of its own.
    pub fn get_minority_timeout(self) -> Duration {
        self.get_lifetime() * 48
    }

    /// Returns the step in which leases lapse, so that all relays change their ranks together.
    pub fn get_step_seconds(self) -> u64 {
        self.seconds.div_ceil(180)
    }
}

impl Default for LeaseDuration {
    fn default() -> Self {
        Self { seconds: 1800 }
    }
}

impl TryFrom<u64> for LeaseDuration {
    type Error = LeaseDurationError;

    fn try_from(seconds: u64) -> Result<Self, LeaseDurationError> {
        ((Self::MIN_SECONDS..=Self::MAX_SECONDS).contains(&seconds))
            .then_some(Self { seconds })
            .ok_or(LeaseDurationError(seconds))
    }
}

impl From<LeaseDuration> for u64 {
    fn from(duration: LeaseDuration) -> Self {
        duration.seconds
    }
}
