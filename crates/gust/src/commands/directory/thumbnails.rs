//! Thumbnails, fetched from a channel's homes when a visitor first asks.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use gust_log::{BroadcastId, ChannelId, Delegated, Thumbnail};
use gust_net::client::LiveChannel;
use tokio::sync::{OnceCell, Semaphore};

/// 96 MiB at most, and 80 pages of channels. The oldest makes room.
const MAX_CACHED_COUNT: usize = 2048;
const MAX_FETCH_COUNT: usize = 64;
/// A publisher signs a thumbnail this often.
const THUMBNAIL_LIFETIME: Duration = Duration::from_secs(60);
/// A show gets its first one within seconds.
const ABSENCE_LIFETIME: Duration = Duration::from_secs(5);

/// A revocation or a new show makes the earlier thumbnail invalid.
type Key = (ChannelId, BroadcastId, u64);
/// The result of a fetch, and when it expires.
type Slot = OnceCell<(Option<Delegated<Thumbnail>>, Instant)>;

pub struct ThumbnailCache {
    slots: Mutex<HashMap<Key, Arc<Slot>>>,
    fetch_permits: Semaphore,
}

impl Default for ThumbnailCache {
    fn default() -> Self {
        Self {
            slots: Mutex::default(),
            fetch_permits: Semaphore::new(MAX_FETCH_COUNT),
        }
    }
}

impl ThumbnailCache {
    /// Returns the verified thumbnail of `live`. Concurrent requests share one fetch.
    pub async fn load_thumbnail(&self, live: &LiveChannel) -> Option<Delegated<Thumbnail>> {
        let fetch_thumbnail = async || {
            let _permit = self.fetch_permits.acquire().await;
            let thumbnail = live.fetch_thumbnail().await;
            let lifetime = (thumbnail.as_ref()).map_or(ABSENCE_LIFETIME, |_| THUMBNAIL_LIFETIME);
            (thumbnail, Instant::now() + lifetime)
        };
        let slot = self.get_slot((live.channel(), live.show(), live.floor()));
        slot.get_or_init(fetch_thumbnail).await.0.clone()
    }

    fn get_slot(&self, key: Key) -> Arc<Slot> {
        let mut slots = self.slots.lock().unwrap_or_else(PoisonError::into_inner);
        let get_expiry = |slot: &Slot| slot.get().map(|(_, expires_at)| *expires_at);
        let now = Instant::now();
        if let Some(slot) = slots.get(&key)
            && get_expiry(slot).is_none_or(|expires_at| now < expires_at)
        {
            return slot.clone();
        }
        if slots.len() >= MAX_CACHED_COUNT
            && let Some((&oldest, _)) = slots.iter().min_by_key(|(_, slot)| get_expiry(slot))
        {
            slots.remove(&oldest);
        }
        slots.entry(key).insert_entry(Arc::default()).get().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_cache_drops_the_entry_that_expires_first() {
        let cache = ThumbnailCache::default();
        let show = BroadcastId {
            first_sequence: 0,
            nonce: 0,
        };
        let get_slot = |index: usize| cache.get_slot((ChannelId([0; 32]), show, index as u64));
        for index in 0..=MAX_CACHED_COUNT {
            let expires_at = Instant::now() + Duration::from_secs(3600 + index as u64);
            get_slot(index).set((None, expires_at)).unwrap();
        }
        assert_eq!(cache.slots.lock().unwrap().len(), MAX_CACHED_COUNT);
        assert!(get_slot(1).initialized() && !get_slot(0).initialized());
    }
}
