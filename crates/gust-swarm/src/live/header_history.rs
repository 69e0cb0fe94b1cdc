//! Headers that have left their channel's window, or that clients have shown. They expose a rival
//! while the homes are unreachable, whether or not the relay carries the channel.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelId, ConflictProof, Rejection, SignedHeader, VerifiedHeader, is_conflict};
use gust_wire::Instant;
use rustc_hash::FxHashMap;

use crate::relay::Context;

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
    /// In position order. Those from clients may be unverified.
    headers: VecDeque<SignedHeader>,
    updated_at: Instant,
}

impl Context {
    /// Adds `header` to the history, submits the proof of any conflict, and returns whether it is new.
    /// It is verified only if it disputes a held header, so an invalid one displaces no valid one.
    pub(super) fn record_header(&mut self, header: &SignedHeader) -> Result<bool, Rejection> {
        let mut is_disputed = false;
        for held in self.header_history.iter_neighbours(header) {
            if is_identical(held, header) {
                return Ok(false);
            }
            is_disputed |= held.position == header.position || is_conflict(held, header);
        }
        if is_disputed {
            header.verify(header.channel)?;
            self.compare_with_history(header);
        }
        self.header_history
            .insert_header(self.now.instant, header.clone());
        Ok(true)
    }

    /// Submits a proof for each rival of `header`. The control plane verifies the proofs.
    pub(super) fn compare_with_history(&mut self, header: &SignedHeader) {
        for rival in self.header_history.find_rivals(header) {
            self.submit_proof(ConflictProof {
                first: rival,
                second: header.clone(),
            });
        }
    }
}

impl HeaderHistory {
    pub(super) fn insert_headers(
        &mut self,
        now: Instant,
        headers: impl Iterator<Item = VerifiedHeader>,
    ) {
        for header in headers {
            self.insert_header(now, header.to_signed());
        }
    }

    /// Returns the held headers that conflict with `header`.
    fn find_rivals(&self, header: &SignedHeader) -> Vec<SignedHeader> {
        self.iter_neighbours(header)
            .filter(|held| is_conflict(held, header))
            .cloned()
            .collect()
    }

    /// Replaces any header at the same position.
    fn insert_header(&mut self, now: Instant, header: SignedHeader) {
        let history = self.channels.entry(header.channel).or_default();
        history.updated_at = now;
        match history.find_index(&header) {
            Ok(index) => history.headers[index] = header,
            Err(index) => {
                history.headers.insert(index, header);
                self.header_count += 1;
            }
        }
        if self.header_count > MAX_HEADER_COUNT {
            self.evict_headers(now);
        }
    }

    /// Returns the last held header before the position of `header`, and the next.
    fn iter_neighbours(&self, header: &SignedHeader) -> impl Iterator<Item = &SignedHeader> {
        self.channels
            .get(&header.channel)
            .into_iter()
            .flat_map(|history| {
                let (Ok(index) | Err(index)) = history.find_index(header);
                history.headers.range(index.saturating_sub(1)..).take(2)
            })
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
    fn find_index(&self, header: &SignedHeader) -> Result<usize, usize> {
        match self.headers.back() {
            Some(last) if last.position >= header.position => self
                .headers
                .binary_search_by_key(&header.position, |held| held.position),
            _ => Err(self.headers.len()),
        }
    }
}

/// Unlike `==`, compares the signatures too.
fn is_identical(first: &SignedHeader, second: &SignedHeader) -> bool {
    first == second
        && first.record.signature() == second.record.signature()
        && first.delegation.signature() == second.delegation.signature()
}
