//! Withdraws segments after a revocation or a conflict.
//!
//! A rewind withholds the segments that its players have yet to request, and serves each again once
//! the viewer has played the same parts under the new records.

use gust_log::{ChannelId, Link, Position};

use super::{ChannelKey, Ordering, Playlist, SegmentInfo};

impl SegmentInfo {
    fn get_first_position(&self, channel: ChannelId) -> Option<Position> {
        self.key.filter(|&(signer, _)| signer == channel)?;
        Some(self.links.first()?.position)
    }

    fn get_withheld_link(&self) -> Option<Link> {
        self.links
            .get(self.links.len() - self.withheld_count)
            .copied()
    }

    fn is_revoked(&self, channel: ChannelId, floor: u64) -> bool {
        !self.links.is_empty()
            && self
                .key
                .is_some_and(|(signer, serial)| signer == channel && serial < floor)
    }
}

impl Playlist {
    pub fn discard_segments(&mut self) {
        self.close_segment();
        self.segments.clear();
    }

    /// Drops the segments up to the last one that depends on a key of `channel` below `floor`.
    pub fn remove_revoked(&mut self, channel: ChannelId, floor: u64) {
        self.remove_through(|info| info.is_revoked(channel, floor));
    }

    /// Returns whether a segment depends on a key of `channel` below `floor`.
    pub fn has_revoked(&self, channel: ChannelId, floor: u64) -> bool {
        self.iter_infos()
            .any(|info| info.is_revoked(channel, floor))
    }

    /// Returns the start of the first segment of `channel` that no player has reached.
    pub fn find_unrequested_position(&self, channel: ChannelId) -> Option<Position> {
        let next_number = self.next_requested_number.load(Ordering::Relaxed);
        self.iter_infos()
            .filter(|info| info.number >= next_number)
            .find_map(|info| info.get_first_position(channel))
    }

    /// Returns the start of the first retained segment after `number`, which may be the open one.
    pub fn find_position_after(&self, number: u64) -> Option<Position> {
        self.iter_infos()
            .filter(|info| info.number > number)
            .find_map(|info| Some(info.links.first()?.position))
    }

    /// Withholds the segments of `channel` from `start` on, and drops its earlier ones.
    pub fn withhold_segments(&mut self, channel: ChannelId, start: Position) {
        self.remove_through(|info| {
            info.get_first_position(channel)
                .is_some_and(|first| first < start)
        });
        for info in self.iter_infos_mut() {
            if info.get_first_position(channel).is_some() {
                (info.withheld_count, info.key) = (info.links.len(), Some((channel, u64::MAX)));
            }
        }
    }

    /// Returns the next part that must be played again.
    pub fn find_withheld_link(&self) -> Option<Link> {
        self.iter_infos().find_map(SegmentInfo::get_withheld_link)
    }

    pub fn is_withheld(&self, number: u64) -> bool {
        self.iter_infos()
            .any(|info| info.number == number && info.withheld_count > 0)
    }

    /// Records that the part `link` was played again, and now depends on `key`.
    pub fn confirm_part(&mut self, key: ChannelKey, link: Link) {
        for info in self.iter_infos_mut() {
            if info.get_withheld_link() == Some(link) {
                info.withheld_count -= 1;
                info.key = info.key.min(Some(key));
            }
        }
    }

    /// Drops the withheld segments. The next ones take their numbers, for which players are waiting.
    pub fn discard_withheld(&mut self) {
        let Some(first) = self.iter_infos().find(|info| info.withheld_count > 0) else {
            return;
        };
        let number = first.number;
        self.segments.retain(|(info, _)| info.number < number);
        self.open_data.clear();
        self.last_picture = None;
        self.is_ended = false;
        let last = self
            .segments
            .back()
            .map_or(&self.open_info, |(info, _)| info);
        self.open_info = SegmentInfo {
            number,
            discontinuity_number: last.discontinuity_number,
            init_number: self.open_info.init_number,
            ..SegmentInfo::default()
        };
    }

    fn remove_through(&mut self, is_removed: impl Fn(&SegmentInfo) -> bool) {
        if is_removed(&self.open_info) {
            self.close_segment();
        }
        if let Some(index) = self.segments.iter().rposition(|(info, _)| is_removed(info)) {
            self.segments.drain(..=index);
        }
    }

    fn iter_infos(&self) -> impl Iterator<Item = &SegmentInfo> {
        self.segments
            .iter()
            .map(|(info, _)| info)
            .chain([&self.open_info])
    }

    fn iter_infos_mut(&mut self) -> impl Iterator<Item = &mut SegmentInfo> {
        self.segments
            .iter_mut()
            .map(|(info, _)| info)
            .chain([&mut self.open_info])
    }
}
