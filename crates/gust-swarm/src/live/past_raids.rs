//! The newest raid notice of each channel. It outlasts the feed, since a streamer usually stops after a raid.

use gust_log::{ChannelId, Delegated, RaidNotice};
use rustc_hash::FxHashMap;

/// About 2 MB. Beyond it the oldest notice is dropped.
const MAX_NOTICE_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct PastRaids(FxHashMap<ChannelId, Delegated<RaidNotice>>);

impl PastRaids {
    /// Returns the notice of `channel`, unless its key is below `floor`.
    pub fn find_notice(&self, channel: ChannelId, floor: u64) -> Option<&Delegated<RaidNotice>> {
        self.0
            .get(&channel)
            .filter(|notice| notice.serial() >= floor)
    }

    /// Stores a verified `notice`, unless a later one of a key at or above `floor` is known.
    pub fn insert_notice(&mut self, notice: Delegated<RaidNotice>, floor: u64) {
        if (self.find_notice(notice.channel, floor))
            .is_none_or(|known| known.sequence < notice.sequence)
        {
            self.0.insert(notice.channel, notice);
        }
        if self.0.len() > MAX_NOTICE_COUNT
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, notice)| notice.sequence)
        {
            self.0.remove(&oldest);
        }
    }
}
