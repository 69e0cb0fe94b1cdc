//! The listed channels in the order of their latest changes, so that one query both lists and follows them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use gust_log::{
    BroadcastState, ChannelId, ControlRecord, LISTING_LIFETIME, ListedChannel, PROFILE_KINDS,
    RecordKey, RecordKind, VerifiedBroadcastRecord,
};
use gust_wire::{Instant, ListingPage, MAX_LISTING_CHANGE_COUNT, Now};
use rustc_hash::FxHashMap;

use crate::broadcasts::Broadcasts;
use crate::control::ControlPlane;

/// A withdrawal outlasts the show's last head, with which a colluder could otherwise keep it in a new client's list.
const WITHDRAWAL_LIFETIME: Duration = Duration::from_secs(120);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);

/// It has at most one entry for each channel with a broadcast record.
#[derive(Debug, Default)]
pub(super) struct Listings {
    entries: BTreeMap<u64, Entry>,
    /// The key of each channel in `entries`.
    numbers: FxHashMap<ChannelId, u64>,
    latest_number: u64,
    next_expiry_at: Instant,
}

#[derive(Debug)]
struct Entry {
    channel: ChannelId,
    digest: Option<u64>,
    is_withdrawn: bool,
    expires_at_ms: u64,
}

impl Listings {
    pub fn update_channel(
        &mut self,
        now: Now,
        control: &ControlPlane,
        broadcasts: &Broadcasts,
        channel: ChannelId,
    ) {
        let Some(listed) = find_listed(control, broadcasts, channel) else {
            return;
        };
        let (record, records) = (&listed.record, control.records());
        let floor = records.floor(channel);
        let is_admitted = control.is_admitted(channel);
        let listed_until_ms = record.signed_at_ms + LISTING_LIFETIME.as_millis() as u64;
        let is_withdrawn = !is_admitted
            || record.state > BroadcastState::Interrupted
            || record.serial() < floor
            || records.is_compromised(channel)
            || listed_until_ms < now.unix_ms
            || (broadcasts.iter_records(channel))
                .any(|other| other.serial() >= floor && other.broadcast > record.broadcast);
        let digest = is_admitted.then(|| listed.compute_digest());
        let previous = (self.numbers.get(&channel)).and_then(|number| self.entries.get(number));
        if previous.map_or(is_withdrawn, |entry| {
            (entry.digest, entry.is_withdrawn) == (digest, is_withdrawn)
        }) {
            return;
        }
        self.latest_number += 1;
        if let Some(number) = self.numbers.insert(channel, self.latest_number) {
            self.entries.remove(&number);
        }
        let entry = Entry {
            channel,
            digest,
            is_withdrawn,
            expires_at_ms: match is_withdrawn {
                true => now.unix_ms + WITHDRAWAL_LIFETIME.as_millis() as u64,
                false => listed_until_ms,
            },
        };
        self.entries.insert(self.latest_number, entry);
    }

    pub fn remove_expired(&mut self, now: Now) {
        if now.instant >= self.next_expiry_at {
            self.next_expiry_at = now.instant + EXPIRY_INTERVAL;
            let is_expired = |_: &u64, entry: &mut Entry| entry.expires_at_ms < now.unix_ms;
            for (_, entry) in self.entries.extract_if(.., is_expired) {
                self.numbers.remove(&entry.channel);
            }
        }
    }

    pub fn create_page(&self, after: u64, is_synchronized: bool) -> ListingPage {
        let mut entries = (self.entries).range((Bound::Excluded(after), Bound::Unbounded));
        let page = entries.by_ref().take(MAX_LISTING_CHANGE_COUNT);
        let changes = page.map(|(_, it)| (it.channel, it.digest)).collect();
        let next_number = entries.next().map(|(&number, _)| number);
        ListingPage {
            changes,
            next: next_number.map_or(self.latest_number, |number| number - 1),
            is_last: next_number.is_none(),
            is_synchronized,
        }
    }
}

/// Returns the newest record of `channel` that has a listing, and an unrevoked one before any other.
pub(super) fn find_listed(
    control: &ControlPlane,
    broadcasts: &Broadcasts,
    channel: ChannelId,
) -> Option<ListedChannel> {
    let listed = (broadcasts.iter_records(channel)).filter(|record| record.listing.is_some());
    let get_order = |record: &&VerifiedBroadcastRecord| {
        let is_unrevoked = record.serial() >= control.records().floor(channel);
        (is_unrevoked, record.broadcast, record.get_retention_order())
    };
    let record = listed.max_by_key(get_order)?.to_signed();
    let kinds = [RecordKind::Floor, RecordKind::Conflict];
    let subject = channel.into();
    let find_record = |kind| control.records().get(RecordKey { subject, kind }).cloned();
    let profile = (control.records().iter_channel_attributes(channel))
        .filter_map(|record| match record {
            ControlRecord::ChannelAttribute(attribute) => Some(attribute),
            _ => None,
        })
        .filter(|attribute| PROFILE_KINDS.contains(&attribute.kind()))
        .max_by_key(|attribute| attribute.get_profile_order(control.records().floor(channel)))
        .map(|attribute| ControlRecord::ChannelAttribute(attribute.clone()));
    Some(ListedChannel {
        record,
        control_records: kinds
            .into_iter()
            .filter_map(find_record)
            .chain(profile)
            .collect(),
    })
}
