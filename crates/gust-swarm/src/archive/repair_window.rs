//! How many downloads repair has in progress. Each source has a window that follows its speed, so that neither
//! small segments nor a long round trip limit the rate.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::RelayId;
use gust_wire::{Instant, MAX_PENDING_GETS, SegmentId};
use rustc_hash::FxHashMap;

/// Downloads that may be in progress whatever their length, and the limit on those of unknown length.
pub(super) const BASE_DOWNLOAD_COUNT: usize = 16;
/// The smallest window of a source that has not failed.
const MIN_WINDOW_LENGTH: usize = BASE_DOWNLOAD_COUNT / 4;
/// One source gets a quarter of each limit, so that a slow one cannot occupy every slot.
const MAX_DOWNLOAD_COUNT: usize = 4 * MAX_PENDING_GETS;
/// A quarter of this is 640 Mbit/s at a round trip of 100 ms.
const MAX_DOWNLOAD_BYTES: u64 = 32 << 20;
/// A download that takes less than this widens its source's window, and any other narrows it.
const TARGET_DURATION: Duration = Duration::from_secs(1);
/// A source that has sent neither a part nor `Busy` for this long has stopped. A slow one shares its uplink
/// among its receivers, and a part then takes many seconds.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// The window and the latest activity of each source.
#[derive(Debug, Default)]
pub(super) struct SourceWindows(BTreeMap<RelayId, (usize, Instant)>);

/// The downloads in progress, counted for one pass over the jobs.
#[derive(Debug, Default)]
pub(super) struct DownloadLoad {
    /// The number and the expected bytes of each source's downloads.
    sources: FxHashMap<RelayId, (usize, u64)>,
    /// The same for all sources that have not failed.
    total: (usize, u64),
    unknown_length_count: usize,
    /// Whether a source that has not failed is sending each segment.
    segments: FxHashMap<SegmentId, bool>,
    max_bytes: u64,
}

impl SourceWindows {
    pub fn get_length(&self, source: RelayId) -> usize {
        (self.0.get(&source)).map_or(MIN_WINDOW_LENGTH, |&(length, _)| length)
    }

    pub fn record_activity(&mut self, now: Instant, source: RelayId) {
        self.0.entry(source).or_insert((MIN_WINDOW_LENGTH, now)).1 = now;
    }

    pub fn record_download(&mut self, source: RelayId, duration: Duration) {
        if let Some((length, _)) = self.0.get_mut(&source) {
            *length = match duration < TARGET_DURATION {
                true => (*length + 1).min(MAX_DOWNLOAD_COUNT / 4),
                false => (*length - 1).max(MIN_WINDOW_LENGTH),
            };
        }
    }

    pub fn reset_window(&mut self, source: RelayId) {
        (self.0.entry(source)).and_modify(|(length, _)| *length = MIN_WINDOW_LENGTH);
    }

    pub fn remove_silent(&mut self, now: Instant) {
        (self.0).retain(|_, (_, active_at)| now - *active_at < SILENCE_TIMEOUT);
    }

    pub fn is_active(&self, source: RelayId) -> bool {
        self.0.contains_key(&source)
    }
}

impl DownloadLoad {
    /// `max_buffered_bytes` is the relay's limit on each kind of buffered media.
    pub fn new(max_buffered_bytes: u64) -> Self {
        Self {
            max_bytes: MAX_DOWNLOAD_BYTES.min(max_buffered_bytes / 4),
            ..Self::default()
        }
    }

    /// `byte_count` is 0 if the length is unknown. A suspect's download occupies no shared slot.
    pub fn add_download(
        &mut self,
        source: RelayId,
        id: SegmentId,
        byte_count: u64,
        is_suspect: bool,
    ) {
        let own = self.sources.entry(source).or_default();
        *own = (own.0 + 1, own.1 + byte_count);
        *self.segments.entry(id).or_default() |= !is_suspect;
        if !is_suspect {
            self.total = (self.total.0 + 1, self.total.1 + byte_count);
            self.unknown_length_count += usize::from(byte_count == 0);
        }
    }

    pub fn is_full(&self) -> bool {
        let (count, byte_count) = self.total;
        count >= MAX_DOWNLOAD_COUNT || count >= BASE_DOWNLOAD_COUNT && byte_count >= self.max_bytes
    }

    pub fn has_unknown_length_slot(&self) -> bool {
        self.unknown_length_count < BASE_DOWNLOAD_COUNT
    }

    pub fn is_source_full(&self, source: RelayId, window_length: usize) -> bool {
        let (count, byte_count) = self.sources.get(&source).copied().unwrap_or_default();
        count >= window_length || count >= MIN_WINDOW_LENGTH && byte_count >= self.max_bytes / 4
    }

    /// Returns whether a source that has not failed is sending segment `id`, or with `includes_suspects` any.
    pub fn is_downloading(&self, id: SegmentId, includes_suspects: bool) -> bool {
        (self.segments.get(&id)).is_some_and(|&is_trusted| is_trusted || includes_suspects)
    }
}
