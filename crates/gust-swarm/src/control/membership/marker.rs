//! Detects a lost or restored data directory, which a relay could otherwise not tell from a new network.
//! See `journal/membership-marker.md`.

use gust_log::{Advertisement, LeaseStanding, PublicKey, RelayId};
use gust_wire::{Network, Now};
use serde::{Deserialize, Serialize};

use crate::control::RecordSet;

/// Between two leases, the marker is written again if its `relay_count` changes by more than one part in this many.
const RELAY_COUNT_PRECISION: usize = 16;

/// What a relay stores beside its key, outside its data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipMarker {
    /// The relay.
    pub relay: RelayId,
    /// The signer of its certificate. The roster of a replaced authority is dropped, and not lost.
    pub authority: PublicKey,
    /// The signing time of a lease of its own that the data directory holds durably.
    pub lease_seconds: u64,
    /// The relays that had ranks then, itself included, or had lapsed within the lifetime of a broadcast record.
    pub relay_count: usize,
}

/// What the data directory held at the relay's start, and what the relay has regained since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskState {
    /// The relay has never had a lease, or no relay is left that has its earlier state.
    New,
    /// It held the relay's latest lease, or the relay has recovered.
    Intact,
    /// It was older than the marker. The relay signs no lease, and counts toward no quorum.
    Lost,
    /// The same, but the roster has since come from a relay that kept it. So must the broadcast records.
    Recovering,
}

impl DiskState {
    /// Returns whether the data directory must stay older than the marker, so that a restart continues the recovery.
    pub fn is_incomplete(self) -> bool {
        matches!(self, Self::Lost | Self::Recovering)
    }
}

#[derive(Debug)]
pub(super) struct DiskRecovery {
    state: DiskState,
    /// The marker that was read or last written.
    marker: Option<MembershipMarker>,
    /// The relays that a marker of a replaced authority counts, until over half as many have ranks. The others
    /// may have a quorum among themselves meanwhile.
    awaited_relay_count: Option<usize>,
    /// The revision of the roster table at the last check.
    checked_revision: Option<u64>,
}

impl DiskRecovery {
    pub fn new(
        now: Now,
        own_id: RelayId,
        network: &Network,
        marker: Option<MembershipMarker>,
        records: &RecordSet,
    ) -> Self {
        let mut marker = marker.filter(|marker| marker.relay == own_id);
        let replaced = marker.take_if(|marker| !network.authorities.contains(&marker.authority));
        let stored_seconds = (records.get_lease(own_id)).map(|lease| lease.signed_at_seconds);
        let state = match (&mut marker, stored_seconds) {
            (Some(marker), _) if stored_seconds < Some(marker.lease_seconds) => {
                // No other relay holds a lease from a clock that was ahead.
                marker.lease_seconds = marker.lease_seconds.min(now.unix_ms / 1000);
                DiskState::Lost
            }
            (_, Some(_)) => DiskState::Intact,
            (_, None) => DiskState::New,
        };
        Self {
            state,
            marker,
            awaited_relay_count: replaced.map(|marker| marker.relay_count),
            checked_revision: None,
        }
    }

    pub fn state(&self) -> DiskState {
        self.state
    }

    /// Returns whether half or more of the relays have yet to follow a change of authority.
    pub fn awaits_relays(&self) -> bool {
        self.awaited_relay_count.is_some()
    }

    /// Checks whether `records` show that a lost state has been found, or that no relay has it.
    pub fn update_state(&mut self, records: &RecordSet) {
        (self.awaited_relay_count).take_if(|&mut count| 2 * records.roster().len() > count);
        let revision = Some(records.roster_table().revision());
        if let Some(marker) = &self.marker
            && self.state == DiskState::Lost
            && std::mem::replace(&mut self.checked_revision, revision) != revision
        {
            if marker.is_covered_by(records) {
                self.state = DiskState::Recovering;
            } else if marker.count_later_relays(records) >= marker.relay_count {
                self.state = DiskState::New;
            }
        }
    }

    /// Ends a recovery, since the relay has caught up on broadcast records.
    pub fn complete_recovery(&mut self) {
        if self.state == DiskState::Recovering {
            self.state = DiskState::Intact;
        }
    }

    /// Stops waiting for a relay that has the lost state.
    pub fn abandon_state(&mut self) {
        self.awaited_relay_count = None;
        if self.state.is_incomplete() {
            self.state = DiskState::New;
        }
    }

    /// Returns the marker to write, if it has changed. The lease of `own` in `records` must be durable.
    pub fn poll_marker(
        &mut self,
        own: &Advertisement,
        records: &RecordSet,
    ) -> Option<MembershipMarker> {
        let roster = records.roster();
        let marker = MembershipMarker {
            relay: own.id(),
            authority: own.certificate.authority,
            lease_seconds: records.get_lease(own.id())?.signed_at_seconds,
            relay_count: roster.len() + roster.unsettled_relays().relays().len(),
        };
        let is_current = self.marker.is_some_and(|written| {
            let change = written.relay_count.abs_diff(marker.relay_count);
            (written.authority, written.lease_seconds) == (marker.authority, marker.lease_seconds)
                && change <= written.relay_count / RELAY_COUNT_PRECISION
        });
        (!self.state.is_incomplete() && !self.awaits_relays() && !is_current)
            .then(|| *self.marker.insert(marker))
    }
}

impl MembershipMarker {
    /// Returns whether `records` have the marked lease, or a later one of a relay that was a member then.
    /// Relays that have lost their state sign none, so either comes from a disk that has outlasted the marker.
    fn is_covered_by(&self, records: &RecordSet) -> bool {
        let relays = records.roster().certified_relays().iter();
        let mut leases = relays.filter_map(|relay| records.get_lease(relay.id()));
        leases.any(|lease| {
            lease.signed_at_seconds >= self.lease_seconds
                && (lease.relay == self.relay
                    || lease.standing == LeaseStanding::Member
                        && lease.ranked_since_seconds <= self.lease_seconds)
        })
    }

    /// Counts the relays that have signed an advertisement or a lease since the marked one.
    fn count_later_relays(&self, records: &RecordSet) -> usize {
        let is_later = |relay: &&Advertisement| {
            let lease = records.get_lease(relay.id());
            let lease_seconds = lease.map_or(0, |lease| lease.signed_at_seconds);
            lease_seconds.max(relay.serial / 1000) >= self.lease_seconds
        };
        let relays = records.roster().certified_relays().iter();
        relays.filter(is_later).count()
    }
}
