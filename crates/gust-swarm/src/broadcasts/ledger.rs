//! Decides which records a relay keeps, and for how long.

use std::time::Duration;

use gust_log::{
    BroadcastState, CLOCK_TOLERANCE_SECONDS, ChannelId, IDENTITY_SERIAL, MAX_CHANNEL_RECORD_COUNT,
    VerifiedBroadcastRecord,
};
use gust_wire::{Instant, Now, RecordId, RegistrarRefusal};
use rustc_hash::FxHashMap;

use super::disk::{StoredBroadcasts, WriteQueue};
use super::expiry::{ClockReadings, READING_INTERVAL, compute_nominal_horizon_ms};
use super::table::{Placement, RecordTable};
use crate::control::ControlPlane;
use crate::network_clock::MAX_COMPENSATION_MS;

/// A channel can add one version in this time, after a burst.
const VERSION_INTERVAL: Duration = Duration::from_secs(10);
/// Versions in that burst, which covers a publisher that restarts every second for half a minute.
const VERSION_BURST: u32 = 64;
/// The same for the versions that close a broadcast, which nothing follows: one for each record of a channel.
const CLOSING_BURST: u32 = MAX_CHANNEL_RECORD_COUNT as u32;
/// Ungranted channels get no new record beyond this many, four times those of 30,000 two-hour shows.
const MAX_RECORD_COUNT: usize = 400_000;

/// The held records, with their limits, expiry and writes.
#[derive(Debug)]
pub(super) struct Ledger {
    table: RecordTable,
    writes: WriteQueue,
    readings: ClockReadings,
    horizon_ms: u64,
    next_reading_at: Instant,
    /// When each channel that has added a version lately has its whole burst again. The identity key has a
    /// budget of its own, which a stolen key cannot spend. So has each state, so that the broadcasts of a show
    /// cannot spend that of its end.
    version_budgets: FxHashMap<(ChannelId, bool, u8), Instant>,
    /// The channels that have gained a record since [`Self::take_changed_channels`].
    changed_channels: Vec<ChannelId>,
    next_pruning_at: Instant,
}

/// Why a record is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    /// It may be new to the network.
    Current,
    /// A new neighbour holds it. Its channel may be admitted later, after a denial or a change of authority, and no
    /// exchange follows that.
    NewLink,
    /// The relay is catching up, and takes what its neighbour accepted earlier, also for such a channel.
    CatchUp,
}

/// A record that the table has gained, and the one that it has lost for it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Insertion {
    pub id: RecordId,
    pub replaced: Option<RecordId>,
}

impl Ledger {
    pub fn new(stored: StoredBroadcasts, now: Instant) -> Self {
        let mut table = RecordTable::default();
        let mut changed_channels = Vec::new();
        for record in stored.records.into_values() {
            changed_channels.extend(record.listing.as_ref().map(|_| record.channel));
            table.insert(record);
        }
        Self {
            table,
            writes: WriteQueue::default(),
            horizon_ms: stored.readings.compute_horizon_ms(),
            readings: stored.readings,
            next_reading_at: now + READING_INTERVAL,
            version_budgets: FxHashMap::default(),
            changed_channels,
            next_pruning_at: now,
        }
    }

    #[cfg(feature = "fixtures")]
    pub fn share_chunks(&mut self, shared: &crate::SharedChunks) {
        self.table.share_chunks(shared);
    }

    pub fn table(&self) -> &RecordTable {
        &self.table
    }

    pub fn take_changed_channels(&mut self) -> Vec<ChannelId> {
        std::mem::take(&mut self.changed_channels)
    }

    pub fn writes_mut(&mut self) -> &mut WriteQueue {
        &mut self.writes
    }

    /// Returns the earliest signing time of a record that it accepts.
    pub fn compute_min_time_ms(&self, now: Now, arrival: Arrival) -> u64 {
        let nominal_horizon_ms = compute_nominal_horizon_ms(now.unix_ms);
        match arrival {
            Arrival::Current | Arrival::NewLink => nominal_horizon_ms,
            Arrival::CatchUp => nominal_horizon_ms.min(self.horizon_ms),
        }
    }

    /// Stores `record`, and returns the change to the table, if any. After `Ok`, the table has at least that version.
    pub fn insert_record(
        &mut self,
        now: Now,
        control: &ControlPlane,
        record: VerifiedBroadcastRecord,
        arrival: Arrival,
    ) -> Result<Option<Insertion>, RegistrarRefusal> {
        let (channel, records) = (record.channel, control.records());
        // The clock's offset is measured on the same new links, and no second exchange follows that.
        let clock_error_ms = MAX_COMPENSATION_MS as u64 * u64::from(arrival != Arrival::Current);
        let max_time_ms =
            (now.unix_ms).saturating_add(CLOCK_TOLERANCE_SECONDS * 1000 + clock_error_ms);
        if arrival == Arrival::Current && !control.is_admitted(channel) {
            return Err(RegistrarRefusal::NotAdmitted);
        } else if arrival != Arrival::CatchUp && record.serial() < records.floor(channel) {
            return Err(RegistrarRefusal::Revoked);
        } else if !(self.compute_min_time_ms(now, arrival)..=max_time_ms)
            .contains(&record.signed_at_ms)
        {
            return Err(RegistrarRefusal::WrongTime);
        }
        let replaced = match self.table.find_placement(&record) {
            Placement::Held => return Ok(None),
            Placement::Replaces(id) => Some(id),
            Placement::Added
                if self.table.len() < MAX_RECORD_COUNT || records.is_granted(channel) =>
            {
                None
            }
            Placement::Added | Placement::Excluded => return Err(RegistrarRefusal::Overloaded),
        };
        // A channel's first record is free, so that 30,000 channels that start together need no entries.
        if arrival != Arrival::CatchUp && self.table.iter_channel(channel).next().is_some() {
            self.charge_version(now.instant, &record)?;
        }
        Ok(Some(self.replace_record(replaced, record)))
    }

    /// Stores a record that [`Self::insert_record`] refused as `Overloaded`, unless its channel is full of higher
    /// records. Returns whether the table then has at least that version.
    pub fn insert_beyond_limits(&mut self, record: VerifiedBroadcastRecord) -> bool {
        match self.table.find_placement(&record) {
            Placement::Excluded => return false,
            Placement::Held => {}
            Placement::Replaces(id) => _ = self.replace_record(Some(id), record),
            Placement::Added => _ = self.replace_record(None, record),
        }
        true
    }

    fn replace_record(
        &mut self,
        replaced: Option<RecordId>,
        record: VerifiedBroadcastRecord,
    ) -> Insertion {
        if let Some(id) = replaced {
            self.table.remove(id);
            self.writes.push_record(id, None);
        }
        let id = RecordId::from_record(&record);
        self.changed_channels.push(record.channel);
        self.table.insert(record.clone());
        self.writes.push_record(id, Some(record));
        Insertion { id, replaced }
    }

    /// Ages the records. However long the relay was paused, that counts as one interval.
    pub fn expire_records(&mut self, now: Now) {
        if now.instant >= self.next_pruning_at {
            self.next_pruning_at = now.instant + VERSION_INTERVAL;
            self.version_budgets
                .retain(|_, full_at| *full_at > now.instant);
            self.version_budgets.shrink_to_fit();
        }
        if now.instant < self.next_reading_at {
            return;
        }
        self.next_reading_at = now.instant + READING_INTERVAL;
        self.readings.add_reading(now.unix_ms);
        self.writes.push_readings(self.readings.clone());
        self.horizon_ms = self.readings.compute_horizon_ms();
        if self.horizon_ms > 0 {
            for id in self.table.remove_expired(self.horizon_ms) {
                self.writes.push_record(id, None);
            }
        }
    }

    fn charge_version(
        &mut self,
        now: Instant,
        record: &VerifiedBroadcastRecord,
    ) -> Result<(), RegistrarRefusal> {
        let signer = (
            record.channel,
            record.serial() == IDENTITY_SERIAL,
            record.state as u8,
        );
        let burst = match record.state {
            BroadcastState::Open => VERSION_BURST,
            _ => CLOSING_BURST,
        };
        let full_at = self.version_budgets.entry(signer).or_insert(now);
        if *full_at - now > VERSION_INTERVAL * (burst - 1) {
            return Err(RegistrarRefusal::Overloaded);
        }
        *full_at = now.max(*full_at) + VERSION_INTERVAL;
        Ok(())
    }
}
