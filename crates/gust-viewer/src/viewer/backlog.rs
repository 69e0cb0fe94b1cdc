//! The segments that the publisher says it is still uploading or vouching for.
//!
//! No search can show that those are lost or revoked.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{BACKLOG_NOTICE_SECONDS, BacklogNotice, Delegated};
use gust_wire::Instant;

/// Notices that are kept. An honest publisher signs at most one a second.
const MAX_NOTICE_COUNT: usize = BACKLOG_NOTICE_SECONDS as usize;
/// Time for a notice to follow the first header after an outage.
const RENEWAL_SECONDS: u64 = 3;

#[derive(Debug, Default)]
pub(super) struct PublisherBacklog {
    /// Each with its expiry, once it has one. A newer one does not cancel them, since a search that began
    /// before an upload may end after it.
    notices: Vec<(Delegated<BacklogNotice>, Option<Instant>)>,
}

impl PublisherBacklog {
    /// Returns whether `notice` is later than those of its key.
    pub fn is_new(&self, notice: &Delegated<BacklogNotice>) -> bool {
        self.notices.iter().all(|(known, _)| {
            known.serial() != notice.serial() || known.unix_seconds < notice.unix_seconds
        })
    }

    /// Stores a verified `notice` that [`Self::is_new`].
    pub fn insert_notice(&mut self, notice: Delegated<BacklogNotice>) {
        if self.notices.len() == MAX_NOTICE_COUNT {
            self.notices.remove(0);
        }
        self.notices.push((notice, None));
    }

    /// Drops the notices that `head_sequence` or a later notice has outdated. A publisher's silence
    /// outdates none, since it may be cut off.
    pub fn expire_notices(&mut self, now: Instant, head_sequence: u64) {
        let times = self.notices.iter().map(|(notice, _)| notice.unix_seconds);
        let newest_seconds = times.max().unwrap_or(0);
        self.notices.retain_mut(|(notice, expires_at)| {
            if notice.unix_seconds + BACKLOG_NOTICE_SECONDS <= head_sequence + RENEWAL_SECONDS {
                expires_at.get_or_insert(now + Duration::from_secs(RENEWAL_SECONDS));
            } else if notice.unix_seconds < newest_seconds {
                let remaining_seconds = BACKLOG_NOTICE_SECONDS - RENEWAL_SECONDS;
                expires_at.get_or_insert(now + Duration::from_secs(remaining_seconds));
            }
            expires_at.is_none_or(|expires_at| now < expires_at)
        });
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
