//! The thumbnails that publishers have left with this relay.

use gust_log::{ChannelId, Delegated, Thumbnail};
use gust_wire::ConnectionId;
use rustc_hash::FxHashMap;

/// 24 MiB at most, and 20 times the channels of an average home at the target. Further ones are dropped.
const MAX_THUMBNAIL_COUNT: usize = 512;

/// One for each publisher's link, so that no key displaces another's.
#[derive(Debug, Default)]
pub(super) struct Thumbnails(FxHashMap<ConnectionId, Delegated<Thumbnail>>);

impl Thumbnails {
    pub fn insert(&mut self, connection: ConnectionId, thumbnail: Delegated<Thumbnail>) {
        if self.0.len() < MAX_THUMBNAIL_COUNT || self.0.contains_key(&connection) {
            self.0.insert(connection, thumbnail);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }

    /// Returns the newest one of `channel` whose key is at or above `floor`.
    pub fn find(&self, channel: ChannelId, floor: u64) -> Option<Delegated<Thumbnail>> {
        (self.0.values())
            .filter(|thumbnail| thumbnail.channel == channel && thumbnail.serial() >= floor)
            .max_by_key(|thumbnail| (thumbnail.sequence, thumbnail.hash()))
            .cloned()
    }
}
