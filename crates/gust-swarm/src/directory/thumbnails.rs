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

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_session_key, derive_key};

    use super::*;

    #[test]
    fn a_full_relay_replaces_thumbnails_and_adds_one_only_after_a_link_has_closed() {
        let mut thumbnails = Thumbnails::default();
        let insert = |thumbnails: &mut Thumbnails, index: u64, sequence| {
            let key = create_session_key(&derive_key("channel", index), 1, 0..=9);
            let channel = key.delegation.channel;
            let thumbnail = key.sign_record(Thumbnail {
                channel,
                delegation_hash: key.delegation.hash(),
                sequence,
                image: Default::default(),
            });
            thumbnails.insert(ConnectionId(index), thumbnail.clone());
            assert_eq!(thumbnails.find(channel, 2), None);
            thumbnails.find(channel, 1) == Some(thumbnail)
        };
        let count = MAX_THUMBNAIL_COUNT as u64;
        assert!((0..count).all(|index| insert(&mut thumbnails, index, 0)));
        assert!(!insert(&mut thumbnails, count, 0));
        assert!(insert(&mut thumbnails, 0, 1));
        thumbnails.remove_connection(ConnectionId(0));
        assert!(insert(&mut thumbnails, count, 0));
    }
}
