//! Headers that have left their channel's window. They expose a rival while the homes are
//! unreachable, also after the relay has stopped carrying the channel.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelId, VerifiedHeader, is_conflict};
use gust_wire::Instant;
use rustc_hash::FxHashMap;

/// Headers of all channels, about 25 MB.
const MAX_HEADER_COUNT: usize = 32_768;
/// At the limit, a channel that has added no header for this long loses all of them.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct HeaderHistory {
    channels: FxHashMap<ChannelId, ChannelHistory>,
    header_count: usize,
}

#[derive(Debug, Default)]
struct ChannelHistory {
    /// In position order.
    headers: VecDeque<VerifiedHeader>,
    updated_at: Instant,
}

impl HeaderHistory {
    pub(super) fn insert_headers(
        &mut self,
        now: Instant,
        headers: impl Iterator<Item = VerifiedHeader>,
    ) {
        for header in headers {
            let history = self.channels.entry(header.channel).or_default();
            history.updated_at = now;
            if let Err(index) = history.find_index(&header) {
                history.headers.insert(index, header);
                self.header_count += 1;
            }
            if self.header_count > MAX_HEADER_COUNT {
                self.evict_headers(now);
            }
        }
    }

    /// Returns a held header that conflicts with `header`.
    pub(super) fn find_rival(&self, header: &VerifiedHeader) -> Option<&VerifiedHeader> {
        let history = self.channels.get(&header.channel)?;
        let (Ok(index) | Err(index)) = history.find_index(header);
        let mut neighbours = history.headers.range(index.saturating_sub(1)..).take(2);
        neighbours.find(|held| is_conflict(held, header))
    }

    /// Drops the older half of each channel that has at least half the mean count. That frees a
    /// quarter of the limit or more, and a channel with many parts cannot displace the others.
    fn evict_headers(&mut self, now: Instant) {
        let mean_count = self.header_count / self.channels.len();
        self.header_count = 0;
        self.channels.retain(|_, history| {
            let headers = &mut history.headers;
            if now - history.updated_at >= IDLE_TIMEOUT {
                return false;
            }
            if headers.len() * 2 >= mean_count {
                headers.drain(..headers.len().div_ceil(2));
                headers.shrink_to_fit();
            }
            self.header_count += headers.len();
            !headers.is_empty()
        });
    }
}

impl ChannelHistory {
    /// Almost every header is above the last, and needs no search.
    fn find_index(&self, header: &VerifiedHeader) -> Result<usize, usize> {
        match self.headers.back() {
            Some(last) if last.position >= header.position => self
                .headers
                .binary_search_by_key(&header.position, |held| held.position),
            _ => Err(self.headers.len()),
        }
    }
}
