//! Passes the end of a chain back to the peers that hold later headers. If a branch ends before
//! its next checkpoint, only they can hold its rival.

use std::sync::Arc;
use std::time::Duration;

use gust_log::{ChannelId, Position, SignedHeader};
use gust_wire::{CHECKPOINT_INTERVAL, ConnectionId, Instant};
use rustc_hash::FxHashMap;

use crate::growth::ReserveOne;

/// Tips kept for one channel, and the most that it accepts in a checkpoint interval.
const MAX_TIP_COUNT: usize = 8;
/// Tips accepted from one source in a checkpoint interval, so that no source displaces another's.
const MAX_SOURCE_TIP_COUNT: usize = 2;
const SOURCE_PERIOD: Duration = Duration::from_secs(CHECKPOINT_INTERVAL);

#[derive(Debug, Default)]
pub(super) struct Tips(FxHashMap<ChannelId, ChannelTips>);

#[derive(Debug, Default)]
struct ChannelTips {
    /// The oldest first.
    tips: Vec<Tip>,
    /// Sorted by connection. Most channels have one or two.
    holders: Vec<Holder>,
}

/// The highest position that a peer has shown or offered. Each tip is passed once.
#[derive(Debug)]
struct Holder {
    connection: ConnectionId,
    // The fields of a `Position`, whose padding has room for the flag.
    sequence: u64,
    part: u16,
    /// The position has risen since the last [`Tips::remove_older`].
    has_advanced: bool,
}

impl Holder {
    fn new(connection: ConnectionId, Position { sequence, part }: Position) -> Self {
        Self {
            connection,
            sequence,
            part,
            has_advanced: true,
        }
    }

    fn get_position(&self) -> Position {
        Position::new(self.sequence, self.part)
    }
}

#[derive(Debug)]
struct Tip {
    header: SignedHeader,
    /// `None` for this relay.
    source: Option<ConnectionId>,
    added_at: Instant,
}

impl Tips {
    /// Records that `holder` has a header at `position`, and returns the tips that it has just passed.
    pub fn advance_holder(
        &mut self,
        holder: ConnectionId,
        channel: ChannelId,
        position: Position,
    ) -> impl Iterator<Item = &SignedHeader> {
        let ChannelTips { tips, holders } = self.0.entry(channel).or_default();
        let earliest = Position::new(position.sequence.saturating_sub(2 * CHECKPOINT_INTERVAL), 0);
        let index = holders.binary_search_by_key(&holder, |entry| entry.connection);
        let index = index.unwrap_or_else(|index| {
            holders.reserve_one();
            holders.insert(index, Holder::new(holder, earliest));
            index
        });
        let passed = holders[index].get_position().max(earliest)..position;
        if !passed.is_empty() {
            holders[index] = Holder::new(holder, position);
        }
        let headers = tips.iter().map(|tip| &tip.header);
        headers.filter(move |header| passed.contains(&header.position))
    }

    /// Keeps a verified `header`, and returns the peers that have already passed it.
    pub fn insert_tip(
        &mut self,
        now: Instant,
        source: Option<ConnectionId>,
        header: &SignedHeader,
    ) -> Arc<[ConnectionId]> {
        let ChannelTips { tips, holders } = self.0.entry(header.channel).or_default();
        let is_recent = |tip: &&Tip| tip.source == source && now - tip.added_at < SOURCE_PERIOD;
        if tips.iter().any(|tip| tip.header == *header)
            || tips.iter().filter(is_recent).count() >= MAX_SOURCE_TIP_COUNT
        {
            return Arc::default();
        }
        if tips.len() == MAX_TIP_COUNT {
            if now - tips[0].added_at < SOURCE_PERIOD {
                return Arc::default();
            }
            tips.remove(0);
        }
        tips.reserve_one();
        tips.push(Tip {
            header: header.clone(),
            source,
            added_at: now,
        });
        let passed = holders
            .iter()
            .filter(|entry| entry.get_position() > header.position);
        passed.map(|entry| entry.connection).collect()
    }

    /// Forgets the tips that were added before `cutoff`, and the peers that have not advanced since the previous call.
    pub fn remove_older(&mut self, cutoff: Instant) {
        self.0.retain(|_, ChannelTips { tips, holders }| {
            holders.retain_mut(|entry| std::mem::take(&mut entry.has_advanced));
            holders.shrink_to_fit();
            tips.retain(|tip| tip.added_at >= cutoff);
            !(holders.is_empty() && tips.is_empty())
        });
    }
}
