//! Assembly of segments from live parts, which may be reordered, duplicated or forked.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ChannelId, Continuity, MAX_PARTS_PER_SEGMENT, Part};
use gust_wire::Instant;

use super::disk::measure_part;

/// A segment with no new part for this long was cut short, and is stored as far as it goes.
const CUT_SHORT_TIMEOUT: Duration = Duration::from_secs(3);
/// Its parts stay this long, in case the publisher was only paused.
pub(super) const DISCARD_TIMEOUT: Duration = Duration::from_secs(15);
/// Twice the sequences that an honest publisher starts within [`DISCARD_TIMEOUT`].
const MAX_SEQUENCES_PER_CHANNEL: usize = 32;
/// Both branches of a fork.
const MAX_PARTS_PER_SEQUENCE: usize = 2 * MAX_PARTS_PER_SEGMENT as usize;

#[derive(Debug, Default)]
pub(super) struct Assembler {
    sequences: BTreeMap<(ChannelId, u64), PendingSequence>,
    buffered_bytes: u64,
}

#[derive(Debug, Default)]
struct PendingSequence {
    parts: Vec<Part>,
    updated_at: Instant,
    is_flushed: bool,
}

impl Assembler {
    pub fn is_empty(&self) -> bool {
        self.sequences.is_empty()
    }

    /// Adds a verified part, and returns the segment that it completes. Past a limit the part is
    /// dropped, and the publisher offers the segment again.
    pub fn insert_part(&mut self, now: Instant, part: &Part, max_bytes: u64) -> Option<Vec<Part>> {
        let channel = part.header.channel;
        let key = (channel, part.header.position.sequence);
        let has_capacity = self.sequences.contains_key(&key)
            || self
                .sequences
                .range((channel, 0)..=(channel, u64::MAX))
                .count()
                < MAX_SEQUENCES_PER_CHANNEL;
        if !has_capacity || self.buffered_bytes >= max_bytes {
            return None;
        }
        let pending = self.sequences.entry(key).or_default();
        if pending.parts.len() >= MAX_PARTS_PER_SEQUENCE
            || pending
                .parts
                .iter()
                .any(|held| held.header.record == part.header.record)
        {
            return None;
        }
        pending.parts.push(part.clone());
        (pending.updated_at, pending.is_flushed) = (now, false);
        self.buffered_bytes += measure_part(part);

        let mut last_parts = pending
            .parts
            .iter()
            .filter(|part| part.header.flags.is_last);
        let chain = last_parts.find_map(|last| {
            pending.collect_chain(last).filter(|chain| {
                chain
                    .iter()
                    .any(|member| member.header.record == part.header.record)
            })
        })?;
        // The parts of a fork stay, because the other branch may share a prefix with this one.
        if chain.len() == pending.parts.len() {
            self.buffered_bytes -= chain.iter().map(measure_part).sum::<u64>();
            self.sequences.remove(&key);
        }
        Some(chain)
    }

    /// Returns the segments that were cut short, and discards old parts.
    pub fn flush_idle(&mut self, now: Instant) -> Vec<Vec<Part>> {
        let mut segments = Vec::new();
        self.sequences.retain(|_, pending| {
            let idle_time = now - pending.updated_at;
            if idle_time >= CUT_SHORT_TIMEOUT && !pending.is_flushed {
                pending.is_flushed = true;
                let tips = pending
                    .parts
                    .iter()
                    .filter(|part| !pending.parts.iter().any(|next| is_linked(part, next)));
                segments.extend(
                    tips.filter(|tip| !tip.header.flags.is_last)
                        .filter_map(|tip| pending.collect_chain(tip))
                        .take(2),
                );
            }
            if idle_time >= DISCARD_TIMEOUT {
                self.buffered_bytes -= pending.parts.iter().map(measure_part).sum::<u64>();
            }
            idle_time < DISCARD_TIMEOUT
        });
        segments
    }
}

impl PendingSequence {
    /// Returns the parts from part 0 to `last`, if all are present.
    fn collect_chain(&self, last: &Part) -> Option<Vec<Part>> {
        let mut chain = vec![last];
        for _ in 0..last.header.position.part {
            let next = chain[chain.len() - 1];
            chain.push(self.parts.iter().find(|part| is_linked(part, next))?);
        }
        Some(chain.into_iter().rev().cloned().collect())
    }
}

pub(super) fn is_linked(part: &Part, next: &Part) -> bool {
    part.header.check_continuity(&next.header) == Continuity::Linked
}
