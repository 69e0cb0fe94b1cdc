//! Whether the relay may lack segments that it should hold, for its listings and its health.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::ChannelId;
use gust_wire::{Instant, Now};

use super::settings::ROUND_INTERVAL;

/// A relay with an old or emptied disk cannot tell what it lacks until every holder has sent an offer.
const FIRST_OFFER_TIMEOUT: Duration = Duration::from_secs(ROUND_INTERVAL.as_secs() + 2);
/// An offer is unverified, so a channel counts as incomplete only for this long after a download.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct RebuildStatus {
    started_at_sequence: u64,
    /// The highest sequence that the disk may have lost, until the relay has caught up.
    lost_through_sequence: Option<u64>,
    /// When the first offers will have arrived, or `None` after that.
    offer_deadline: Option<Instant>,
    channels: BTreeMap<ChannelId, ChannelStatus>,
}

#[derive(Debug, Default)]
struct ChannelStatus {
    downloaded_at: Instant,
    missing_count: u64,
    last_missing_sequence: Option<u64>,
}

impl RebuildStatus {
    /// `incomplete_through_seconds` is what the store [`super::Recovered`].
    pub fn new(now: Now, incomplete_through_seconds: Option<u64>) -> Self {
        let sequence = incomplete_through_seconds.unwrap_or(now.unix_ms / 1000);
        Self {
            lost_through_sequence: (sequence > 0).then_some(sequence),
            started_at_sequence: now.unix_ms / 1000,
            offer_deadline: Some(now.instant + FIRST_OFFER_TIMEOUT),
            channels: BTreeMap::new(),
        }
    }

    pub fn started_at_sequence(&self) -> u64 {
        self.started_at_sequence
    }

    /// Returns the highest sequence of `channel` that the relay may lack.
    pub fn find_last_incomplete(&self, channel: ChannelId) -> Option<u64> {
        let missing = self
            .channels
            .get(&channel)
            .and_then(|status| status.last_missing_sequence);
        missing.max(self.offer_deadline.and(self.lost_through_sequence))
    }

    /// Returns true once, when a relay that may have lost segments has all that were offered to it.
    pub fn poll_caught_up(&mut self) -> bool {
        self.offer_deadline.is_none()
            && self.count_missing() == 0
            && self.lost_through_sequence.take().is_some()
    }

    pub fn count_missing(&self) -> u64 {
        self.channels
            .values()
            .map(|status| status.missing_count)
            .sum()
    }

    pub fn record_download(&mut self, now: Instant, channel: ChannelId) {
        self.channels.entry(channel).or_default().downloaded_at = now;
    }

    /// `missing` has a count of sequences and the highest of them, for each source of each channel.
    /// A relay takes offers only once it `is_synchronized`.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        is_synchronized: bool,
        missing: impl Iterator<Item = (ChannelId, (u64, u64))>,
    ) {
        if let Some(deadline) = self.offer_deadline.as_mut().filter(|_| !is_synchronized) {
            *deadline = now + FIRST_OFFER_TIMEOUT;
        }
        self.offer_deadline.take_if(|deadline| now >= *deadline);
        self.channels.retain(|_, status| {
            (status.missing_count, status.last_missing_sequence) = (0, None);
            now - status.downloaded_at < PROGRESS_TIMEOUT
        });
        for (channel, (count, last_sequence)) in missing {
            if let Some(status) = self.channels.get_mut(&channel) {
                status.missing_count = status.missing_count.max(count);
                status.last_missing_sequence =
                    status.last_missing_sequence.max(Some(last_sequence));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_that_may_have_lost_segments_waits_for_the_first_offers() {
        let now = Now {
            instant: Instant::default(),
            unix_ms: 900_000,
        };
        for (recovered, expected) in [(None, Some(900)), (Some(800), Some(800)), (Some(0), None)] {
            let mut status = RebuildStatus::new(now, recovered);
            assert_eq!(status.find_last_incomplete(ChannelId([0; 32])), expected);
            assert!(!status.poll_caught_up());
            status.handle_tick(now.instant + FIRST_OFFER_TIMEOUT, true, std::iter::empty());
            assert_eq!(status.poll_caught_up(), expected.is_some());
        }
    }
}
