//! The segments that the publisher says it is still uploading or vouching for.
//!
//! No search can show that those are lost or revoked.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{BACKLOG_NOTICE_SECONDS, BacklogNotice, Delegated};
use gust_wire::Instant;

/// Notices that are kept. An honest publisher signs at most one a second.
const MAX_NOTICE_COUNT: usize = BACKLOG_NOTICE_SECONDS as usize;
const NOTICE_DURATION: Duration = Duration::from_secs(BACKLOG_NOTICE_SECONDS);

#[derive(Debug, Default)]
pub(super) struct PublisherBacklog {
    /// Each with its expiry. A newer one does not cancel them, since a search that began before an upload
    /// may end after it.
    notices: Vec<(Delegated<BacklogNotice>, Instant)>,
    newest_version: (u64, u64),
}

impl PublisherBacklog {
    pub fn is_new(&self, notice: &Delegated<BacklogNotice>) -> bool {
        self.newest_version < notice.get_version()
    }

    /// Stores a verified `notice` that [`Self::is_new`].
    pub fn insert_notice(&mut self, now: Instant, notice: Delegated<BacklogNotice>) {
        if self.notices.len() == MAX_NOTICE_COUNT {
            self.notices.remove(0);
        }
        self.newest_version = notice.get_version();
        self.notices.push((notice, now + NOTICE_DURATION));
    }

    /// Drops the expired notices. While `is_outage`, no newer one could arrive, so all are renewed.
    pub fn expire_notices(&mut self, now: Instant, is_outage: bool) {
        for (_, expires_at) in self.notices.iter_mut().filter(|_| is_outage) {
            *expires_at = now + NOTICE_DURATION;
        }
        self.notices.retain(|&(_, expires_at)| now < expires_at);
        self.notices.shrink_to_fit();
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        self.notices.retain(|(notice, _)| notice.serial() >= floor);
    }

    /// Returns whether a notice names one of `sequences`.
    pub fn overlaps_range(&self, sequences: RangeInclusive<u64>) -> bool {
        (self.notices.iter().flat_map(|(notice, _)| &notice.ranges))
            .any(|(first, last)| first.max(sequences.start()) <= last.min(sequences.end()))
    }
}
