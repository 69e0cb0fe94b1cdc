//! Every relay's advertisement and lease, in copy-on-write buckets whose digests locate differences.

use std::sync::{Arc, OnceLock};

use gust_log::{Advertisement, LeaseDuration, RelayId, RelayLease, Signed};
use gust_wire::{ROSTER_BUCKET_COUNT, RelayPrefix, RosterVersion};

/// Includes the relays that are denied or expired. Clones share unchanged buckets.
#[derive(Clone, Debug)]
pub(super) struct RosterTable {
    buckets: Vec<Arc<Bucket>>,
    revision: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Bucket {
    /// Sorted by prefix.
    entries: Vec<RosterEntry>,
    digest: OnceLock<u64>,
}

impl PartialEq for Bucket {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct RosterEntry {
    prefix: RelayPrefix,
    pub advertisement: Advertisement,
    pub lease: Option<Signed<RelayLease>>,
    /// The time at which `lease` was found to lie in the future, because a clock was or is wrong. Such
    /// a lease has no version, is not heard, and ages from this time.
    pub redated_seconds: Option<u64>,
}

impl RosterEntry {
    pub fn get_version(&self) -> RosterVersion {
        RosterVersion {
            relay: self.prefix,
            advertisement: Some(self.advertisement.serial),
            lease: (self.lease.as_ref().map(|lease| lease.signed_at_seconds))
                .filter(|_| self.redated_seconds.is_none()),
        }
    }

    /// Returns the time from which the lease ages. A relay that never had one counts as silent from the start.
    pub fn get_renewal_seconds(&self) -> u64 {
        (self.redated_seconds.or(self.get_version().lease)).unwrap_or(0)
    }
}

impl Default for RosterTable {
    fn default() -> Self {
        Self {
            buckets: std::iter::repeat_n(Arc::default(), ROSTER_BUCKET_COUNT).collect(),
            revision: 0,
        }
    }
}

impl RosterTable {
    /// Returns a counter that rises with every change.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    #[cfg(feature = "fixtures")]
    pub fn share_chunks(&mut self, shared: &crate::SharedChunks) {
        let list_versions = |bucket: &Bucket| {
            let versions = bucket.entries.iter().map(RosterEntry::get_version);
            Vec::from_iter(
                versions.map(|version| (version.relay.0, version.advertisement, version.lease)),
            )
        };
        (self.buckets.iter_mut())
            .for_each(|bucket| shared.roster.share_chunk(bucket, list_versions));
    }

    pub fn get(&self, prefix: RelayPrefix) -> Option<&RosterEntry> {
        let entries = self.get_bucket(prefix.get_bucket_index());
        Some(&entries[find_index(entries, prefix).ok()?])
    }

    pub fn get_entry(&self, id: RelayId) -> Option<&RosterEntry> {
        (self.get(id.into())).filter(|entry| entry.advertisement.id() == id)
    }

    pub fn get_lease(&self, id: RelayId) -> Option<&Signed<RelayLease>> {
        self.get_entry(id)?.lease.as_ref()
    }

    /// Returns the versions held for `prefix`.
    pub fn get_version(&self, prefix: RelayPrefix) -> RosterVersion {
        let missing = RosterVersion {
            relay: prefix,
            advertisement: None,
            lease: None,
        };
        self.get(prefix).map_or(missing, RosterEntry::get_version)
    }

    /// Returns the entries of the relays whose IDs exceed `after`, in order.
    pub fn iter_after(&self, after: Option<RelayId>) -> impl Iterator<Item = &RosterEntry> {
        let first_bucket = after.map_or(0, |id| RelayPrefix::from(id).get_bucket_index());
        (first_bucket..ROSTER_BUCKET_COUNT)
            .flat_map(|index| self.get_bucket(index))
            .skip_while(move |entry| Some(entry.advertisement.id()) <= after)
    }

    pub fn get_bucket(&self, index: usize) -> &[RosterEntry] {
        &self.buckets[index].entries
    }

    pub fn compute_digest(&self, index: usize) -> u64 {
        *self.buckets[index].digest.get_or_init(|| {
            let mut hasher = blake3::Hasher::new();
            for version in self.get_bucket(index).iter().map(RosterEntry::get_version) {
                hasher.update(&version.relay.0);
                for number in [version.advertisement, version.lease] {
                    hasher.update(&number.unwrap_or_default().to_le_bytes());
                }
            }
            u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
        })
    }

    /// Of two relays with one prefix, the table keeps the first.
    pub fn insert_advertisement(&mut self, advertisement: Advertisement) {
        let prefix = RelayPrefix::from(advertisement.id());
        let entries = self.modify_bucket(prefix);
        match find_index(entries, prefix) {
            Ok(index) if entries[index].advertisement.id() == advertisement.id() => {
                entries[index].advertisement = advertisement;
            }
            Ok(_) => {}
            Err(index) => {
                let entry = RosterEntry {
                    prefix,
                    advertisement,
                    lease: None,
                    redated_seconds: None,
                };
                entries.insert(index, entry);
            }
        }
    }

    /// Replaces the lease of a relay that has an entry, whatever its version.
    pub fn insert_lease(&mut self, lease: Signed<RelayLease>) {
        let prefix = RelayPrefix::from(lease.relay);
        let entries = self.modify_bucket(prefix);
        if let Ok(index) = find_index(entries, prefix)
            && entries[index].advertisement.id() == lease.relay
        {
            (entries[index].lease, entries[index].redated_seconds) = (Some(lease), None);
        }
    }

    /// Dates each lease that lies in the future at `now_ms` instead, and returns whether there was one.
    pub fn redate_future_leases(&mut self, duration: LeaseDuration, now_ms: u64) -> bool {
        let future = (self.iter_after(None))
            .filter(|entry| duration.is_in_future(entry.get_renewal_seconds(), now_ms));
        let prefixes = Vec::from_iter(future.map(|entry| entry.prefix));
        for &prefix in &prefixes {
            let entries = self.modify_bucket(prefix);
            if let Ok(index) = find_index(entries, prefix) {
                entries[index].redated_seconds = Some(now_ms / 1000);
            }
        }
        !prefixes.is_empty()
    }

    fn modify_bucket(&mut self, prefix: RelayPrefix) -> &mut Vec<RosterEntry> {
        self.revision += 1;
        let bucket = Arc::make_mut(&mut self.buckets[prefix.get_bucket_index()]);
        bucket.digest.take();
        &mut bucket.entries
    }
}

fn find_index(entries: &[RosterEntry], prefix: RelayPrefix) -> Result<usize, usize> {
    entries.binary_search_by_key(&prefix, |entry| entry.prefix)
}
