//! Gives thieves and second encoders the streamer's keys and a point in its chain.

use std::ops::Range;

use gust_check::ChannelRank;
use gust_log::{Part, SessionKey, delegate_key};
use gust_wire::Now;

use super::streamer::describe_delegation;
use super::{Recorder, convert_to_time, derive_key};
use crate::director::{EventIndex, KeyExport, Observation};
use crate::scenario::{EquivocateMode, EventKind, LeakMode};
use crate::workload::Party;

/// A thief whose sequence is past its key's range starts this many before the end of that range,
/// since no node would accept a signature outside it.
const THIEF_MIN_SEGMENTS: u64 = 5;

/// Everything that the streamer of a contested channel has signed, and with which keys.
#[derive(Default)]
pub(super) struct KeyExporter {
    parts: Vec<Part>,
    keys: Vec<SessionKey>,
    stolen_key: Option<SessionKey>,
    /// The sequences that each `prev_only` encoder copies.
    copied_ranges: Vec<(EventIndex, Range<u64>)>,
}

impl KeyExporter {
    pub fn add_part(&mut self, part: Part, key: Option<&SessionKey>, recorder: &mut Recorder) {
        let new_key = key.filter(|key| {
            self.keys
                .last()
                .is_none_or(|last| last.delegation != key.delegation)
        });
        self.keys.extend(new_key.cloned());
        for (event, sequences) in &self.copied_ranges {
            export_part(&part, *event, sequences, recorder);
        }
        self.parts.push(part);
    }

    pub fn export_key(
        &mut self,
        now: Now,
        channel: ChannelRank,
        event: EventIndex,
        recorder: &mut Recorder,
    ) {
        let mut copied_count = 0;
        let export = match recorder.environment.plan.scenario.events[event as usize].kind {
            EventKind::LeakKey {
                mode, seq_offset, ..
            } => self.steal_key(mode, seq_offset),
            EventKind::Equivocate {
                mode,
                segments,
                seq_offset,
                ..
            } => self.duplicate_key(seq_offset).map(|mut export| {
                match mode {
                    EquivocateMode::SameKey => {}
                    EquivocateMode::PrevOnly => copied_count = segments.into(),
                    EquivocateMode::SecondKey => {
                        export.key =
                            delegate_second_key(channel, event, &export, segments, recorder);
                        let record = describe_delegation(now, channel, &export.key.delegation);
                        recorder.record(convert_to_time(now.instant), record);
                    }
                }
                export
            }),
            _ => None,
        };
        let first_sequence = export.as_ref().map_or(0, |export| export.first_sequence);
        recorder.observe(Observation::KeyExported {
            event,
            export: export.map(Box::new),
        });
        let sequences = first_sequence..first_sequence + copied_count;
        for part in &self.parts {
            export_part(part, event, &sequences, recorder);
        }
        self.copied_ranges.push((event, sequences));
    }

    fn steal_key(&mut self, mode: LeakMode, seq_offset: i64) -> Option<KeyExport> {
        let head = self.parts.last()?.header.clone();
        let key = self
            .stolen_key
            .get_or_insert(self.keys.last()?.clone())
            .clone();
        let next_sequence = head.next_position().sequence;
        if mode == LeakMode::Continue
            && !head.flags.is_end
            && key.delegation.covers_sequence(next_sequence)
        {
            return Some(KeyExport {
                key,
                first_sequence: next_sequence,
                fork_point: Some(head.clone()),
                head,
            });
        }
        let first_sequence = (head.position.sequence)
            .saturating_add_signed(if mode == LeakMode::Continue {
                1
            } else {
                seq_offset
            })
            .min(
                key.delegation
                    .last_sequence
                    .saturating_sub(THIEF_MIN_SEGMENTS),
            )
            .max(key.delegation.first_sequence);
        Some(KeyExport {
            key,
            head,
            first_sequence,
            fork_point: None,
        })
    }

    /// Returns the key that signed the chosen sequence, or the newest one for a future sequence.
    fn duplicate_key(&self, seq_offset: i64) -> Option<KeyExport> {
        let head = self.parts.last()?.header.clone();
        let requested_sequence = head.position.sequence.saturating_add_signed(seq_offset);
        let index = self
            .parts
            .partition_point(|part| part.header.position.sequence < requested_sequence);
        let original = self.parts.get(index).map(|part| &part.header);
        let delegation = &original.unwrap_or(&head).delegation;
        Some(KeyExport {
            key: self
                .keys
                .iter()
                .find(|key| key.delegation == *delegation)?
                .clone(),
            first_sequence: original.map_or(requested_sequence, |header| header.position.sequence),
            fork_point: original
                .filter(|header| !header.is_broadcast_start())
                .map(|_| self.parts[index - 1].header.clone()),
            head,
        })
    }
}

fn export_part(part: &Part, event: EventIndex, sequences: &Range<u64>, recorder: &mut Recorder) {
    if sequences.contains(&part.header.position.sequence) {
        recorder.observe(Observation::PartExported {
            event,
            part: part.clone(),
        });
    }
}

fn delegate_second_key(
    channel: ChannelRank,
    event: EventIndex,
    export: &KeyExport,
    segments: u32,
    recorder: &Recorder,
) -> SessionKey {
    let plan = &recorder.environment.plan;
    delegate_key(
        &derive_key(plan, Party::Streamer(channel)),
        derive_key(plan, Party::EventClient(event)),
        export.first_sequence..=export.first_sequence + u64::from(segments),
        export.head.serial() + 1,
        export.head.delegation.revocation_floor,
    )
}
