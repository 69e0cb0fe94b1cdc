//! One channel's true content: what its publishers signed, and what they reported as saved.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use gust_log::{BroadcastId, Hash, Part, Position, SignedHeader};
use gust_publisher::PublisherEvent;

use crate::history::{History, Run};
use crate::scenario::{KeyKind, Role};

/// The promised time in which a revocation or a vouch reaches every node.
pub const SPREAD_MS: u64 = 10_000;

/// One run's parts of one sequence.
pub struct Segment<'a> {
    pub run_index: usize,
    pub show: BroadcastId,
    pub sequence: u64,
    /// With the times of their signatures.
    pub parts: Vec<(u64, &'a Part)>,
    pub save: Option<Save>,
    /// When each relay's receipt arrived, and the highest part that it covers.
    pub receipts: Vec<(u64, usize, Position)>,
    /// When its block first had enough receipts for shards.
    pub sharded_ms: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Save {
    pub time_ms: u64,
    /// The highest saved part.
    pub last: Position,
    /// The run that reported it, which may be a later one.
    pub run_index: usize,
}

pub struct ChannelLog<'a> {
    pub history: &'a History,
    pub channel: usize,
    /// In the order of their runs, and then of their sequences.
    pub segments: Vec<Segment<'a>>,
    /// The index in `segments` of each header.
    segment_indices: BTreeMap<Hash, usize>,
    forks: BTreeMap<[usize; 2], u64>,
    /// When a publisher first reported each show as registered.
    registration_times: BTreeMap<BroadcastId, u64>,
}

impl Segment<'_> {
    pub fn is_saved_by(&self, time_ms: u64) -> bool {
        self.save.is_some_and(|save| save.time_ms <= time_ms)
    }

    pub fn get_serial(&self) -> u64 {
        self.parts[0].1.header.serial()
    }

    pub fn get_signed_ms(&self) -> u64 {
        self.parts[0].0
    }

    /// Returns the saved parts.
    pub fn iter_saved_parts(&self) -> impl Iterator<Item = &Part> {
        let parts = self.parts.iter().map(|(_, part)| *part);
        parts.filter(|part| {
            self.save
                .is_some_and(|save| part.header.position <= save.last)
        })
    }
}

impl<'a> ChannelLog<'a> {
    pub fn new(history: &'a History, channel: usize) -> Self {
        let mut log = Self {
            history,
            channel,
            segments: Vec::new(),
            segment_indices: BTreeMap::new(),
            forks: BTreeMap::new(),
            registration_times: BTreeMap::new(),
        };
        for (run_index, run) in history
            .runs
            .iter()
            .enumerate()
            .filter(|(_, run)| run.channel == channel)
        {
            for (time_ms, event) in &run.events {
                log.add_event(run_index, *time_ms, event);
            }
        }
        log
    }

    fn add_event(
        &mut self,
        run_index: usize,
        time_ms: u64,
        event: &'a PublisherEvent,
    ) -> Option<()> {
        match event {
            PublisherEvent::Published(part) => {
                let sequence = part.header.position.sequence;
                let last = self.segments.last();
                if last.is_none_or(|last| (last.run_index, last.sequence) != (run_index, sequence))
                {
                    for rival in self
                        .segments
                        .iter()
                        .filter(|other| other.sequence == sequence)
                    {
                        self.forks
                            .entry([rival.run_index, run_index])
                            .or_insert(sequence);
                    }
                    let (parts, receipts) = (Vec::new(), Vec::new());
                    let show = self.find_show(run_index, part.header.broadcast);
                    self.segments.push(Segment {
                        run_index,
                        show,
                        sequence,
                        parts,
                        save: None,
                        receipts,
                        sharded_ms: None,
                    });
                }
                self.segments.last_mut()?.parts.push((time_ms, part));
                self.segment_indices
                    .insert(part.header.hash(), self.segments.len() - 1);
            }
            PublisherEvent::Registered(record) => {
                let registered_ms = self
                    .registration_times
                    .entry(record.show)
                    .or_insert(time_ms);
                *registered_ms = time_ms.min(*registered_ms);
            }
            PublisherEvent::Receipt(receipt) => {
                let relay = self
                    .history
                    .relays
                    .ids
                    .iter()
                    .position(|&id| id == receipt.record.relay)?;
                let index = *self.segment_indices.get(&receipt.record.last.hash)?;
                self.segments[index]
                    .receipts
                    .push((time_ms, relay, receipt.record.last.position));
            }
            PublisherEvent::Saved { last, .. } => {
                let (index, last) = (*self.segment_indices.get(&last.hash)?, last.position);
                self.segments[index].save.get_or_insert(Save {
                    time_ms,
                    last,
                    run_index,
                });
            }
            PublisherEvent::Spread { sequences, .. } => {
                let (runs, segments) = (&self.history.runs, self.segments.iter_mut());
                for segment in segments.filter(|segment| {
                    sequences.contains(&segment.sequence)
                        && runs[segment.run_index].role == runs[run_index].role
                }) {
                    segment.sharded_ms.get_or_insert(time_ms);
                }
            }
            _ => {}
        }
        Some(())
    }

    /// Returns the show of the run's next segment, which is in `broadcast`. A run may begin another only after another
    /// run has begun a broadcast within its show.
    fn find_show(&self, run_index: usize, broadcast: BroadcastId) -> BroadcastId {
        let Some(last) = (self.segments.last()).filter(|last| last.run_index == run_index) else {
            return broadcast;
        };
        let is_declared = (self.get_run(run_index).events.iter()).any(|(_, event)| {
            matches!(event, PublisherEvent::Recorded(record) if record.show == broadcast)
        });
        let mut other_starts = (self.iter_runs().filter(|&(index, _)| index != run_index))
            .flat_map(|(_, run)| &run.events)
            .filter_map(|(_, event)| match event {
                PublisherEvent::Published(part) => Some(part.header.broadcast),
                _ => None,
            });
        match is_declared && other_starts.any(|other| last.show < other && other < broadcast) {
            true => broadcast,
            false => last.show,
        }
    }

    /// Returns the first segment of each show.
    pub fn iter_show_starts(&self) -> impl Iterator<Item = &Segment<'a>> {
        (self.segments.iter()).filter(|segment| {
            segment.parts[0].1.header.broadcast == segment.show
                && segment.sequence == segment.show.first_sequence
        })
    }

    pub fn get_run(&self, index: usize) -> &'a Run {
        &self.history.runs[index]
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = (usize, &'a Run)> {
        (self.history.runs.iter().enumerate()).filter(|(_, run)| run.channel == self.channel)
    }

    /// Returns the segment of the header with `hash`.
    pub fn find_segment(&self, hash: Hash) -> Option<&Segment<'a>> {
        Some(&self.segments[*self.segment_indices.get(&hash)?])
    }

    /// Returns the segment of `part`, if a publisher signed exactly those bytes.
    pub fn find_signed(&self, part: &Part) -> Option<&Segment<'a>> {
        let segment = self.find_segment(part.header.hash())?;
        let is_equal = |(_, signed): &(u64, &Part)| {
            signed.header.content() == part.header.content()
                && signed.payload[..] == part.payload[..]
        };
        segment.parts.iter().any(is_equal).then_some(segment)
    }

    pub fn has_fork(&self) -> bool {
        !self.forks.is_empty()
    }

    /// Returns the pairs of runs that signed the same sequence, with the lowest such sequence.
    pub fn get_forks(&self) -> &BTreeMap<[usize; 2], u64> {
        &self.forks
    }

    /// Returns the runs that signed some sequence of the run at `run_index`.
    pub fn iter_rivals(&self, run_index: usize) -> impl Iterator<Item = usize> {
        let pairs = self
            .forks
            .keys()
            .filter(move |pair| pair.contains(&run_index));
        pairs.map(move |[first, second]| first + second - run_index)
    }

    /// Returns whether a revocation of the segment's key was submitted by `time_ms`.
    pub fn may_be_revoked(&self, segment: &Segment, time_ms: u64) -> bool {
        (self.history.revocations.iter()).any(|revocation| {
            revocation.submitted_ms <= time_ms && revocation.floor > segment.get_serial()
        })
    }

    /// Returns when relays confirmed a revocation of the segment's key.
    pub fn find_revocation_ms(&self, segment: &Segment) -> Option<u64> {
        let revocations = self.history.revocations.iter();
        let covering = revocations.filter(|revocation| revocation.floor > segment.get_serial());
        covering
            .filter_map(|revocation| revocation.confirmed_ms)
            .min()
    }

    /// Returns whether a read at `times` owes its user `segment`, once that is saved: it is the streamer's, no
    /// revocation voids it, and no other branch disputes it.
    pub fn is_trusted(&self, segment: &Segment, times: &RangeInclusive<u64>) -> bool {
        let run = self.get_run(segment.run_index);
        let has_identity = run.key_kind == KeyKind::Identity;
        if run.role == Role::Thief || !has_identity && self.may_be_revoked(segment, *times.end()) {
            return false;
        }
        let mut rivals = self.iter_rivals(segment.run_index);
        rivals.all(|rival| has_identity && self.is_revoked_thief(rival, *times.start()))
    }

    /// Returns the run that a vouch covers: the streamer's last.
    pub fn find_vouched_run(&self) -> Option<usize> {
        let streamers = self
            .iter_runs()
            .filter(|(_, run)| run.role == Role::Streamer);
        Some(streamers.last()?.0)
    }

    /// Returns whether `segment` outlasts a vouch for the run at `winner_index`: the identity key's encoder signed it after
    /// all that the winner saved, in a broadcast that began before the winner's overlapping one or against an exported key.
    pub fn is_kept_tail(&self, segment: &Segment, winner_index: usize) -> bool {
        let get_start = |segment: &Segment| segment.parts[0].1.header.broadcast.first_sequence;
        let is_exported = self.get_run(winner_index).key_kind != KeyKind::Identity;
        let mut vouched = (self.segments.iter())
            .filter(|own| own.run_index == winner_index && own.save.is_some())
            .peekable();
        self.get_run(segment.run_index).key_kind == KeyKind::Identity
            && vouched.peek().is_some()
            && vouched.all(|own| {
                own.sequence < segment.sequence
                    && (is_exported
                        || get_start(segment) < get_start(own)
                        || own.sequence < get_start(segment))
            })
    }

    /// Returns whether `next` starts such a tail after `previous`, which is vouched for by `time_ms`, and so cannot link to it.
    pub fn is_vouched_junction(
        &self,
        previous: &SignedHeader,
        next: &SignedHeader,
        time_ms: u64,
    ) -> bool {
        let [winner, tail] = [previous, next]
            .map(|header| Some(&self.segments[*self.segment_indices.get(&header.hash())?]));
        winner.zip(tail).is_some_and(|(winner, tail)| {
            (self.history.vouch_times.iter())
                .any(|&vouch_ms| winner.get_signed_ms() <= vouch_ms && vouch_ms <= time_ms)
                && self.find_vouched_run() == Some(winner.run_index)
                && next.position.part == 0
                && self.is_kept_tail(tail, winner.run_index)
        })
    }

    /// Returns when a publisher first reported `show` as registered.
    pub fn find_registration_ms(&self, show: BroadcastId) -> Option<u64> {
        self.registration_times.get(&show).copied()
    }

    /// Returns whether the run is a thief's whose key every node knows to be revoked at `time_ms`.
    pub fn is_revoked_thief(&self, run_index: usize, time_ms: u64) -> bool {
        let segment = self
            .segments
            .iter()
            .find(|segment| segment.run_index == run_index);
        let revocation_ms = segment.and_then(|segment| self.find_revocation_ms(segment));
        self.get_run(run_index).role == Role::Thief
            && revocation_ms.is_some_and(|revoked_ms| revoked_ms + SPREAD_MS <= time_ms)
    }

    pub fn is_registered_by(&self, run_index: usize, time_ms: u64) -> bool {
        let show = self.get_run(run_index).find_show_id();
        show.is_some_and(|show| self.is_show_registered_by(show, time_ms))
    }

    pub fn is_show_registered_by(&self, show: BroadcastId, time_ms: u64) -> bool {
        (self.registration_times.get(&show)).is_some_and(|&registered_ms| registered_ms <= time_ms)
    }

    /// Returns whether the run had signed its end and saved every segment, well before `time_ms`.
    pub fn is_closed_by(&self, run_index: usize, time_ms: u64) -> bool {
        let mut segments = self
            .segments
            .iter()
            .filter(|segment| segment.run_index == run_index);
        let last_part = segments
            .clone()
            .next_back()
            .and_then(|segment| segment.parts.last());
        last_part.is_some_and(|(_, part)| part.header.flags.is_end)
            && segments.all(|segment| segment.is_saved_by(time_ms - SPREAD_MS))
    }

    /// Returns the first saved segment of the streamer's newest show that was registered by `time_ms`.
    pub fn find_newest_show(&self, time_ms: u64) -> Option<&Segment<'a>> {
        let starts = self.iter_show_starts().filter_map(|first| {
            let is_start =
                |segment: &&Segment| segment.show == first.show && segment.is_saved_by(time_ms);
            let start = self.segments.iter().find(is_start)?;
            (self.get_run(first.run_index).role != Role::Thief
                && self.is_show_registered_by(first.show, time_ms))
            .then_some(start)
        });
        starts.max_by_key(|segment| segment.sequence)
    }

    /// Returns whether the segment is saved, and no honest relay has it at the end.
    pub fn is_lost(&self, segment: &Segment) -> bool {
        segment.save.is_some()
            && !self.history.stored_sequences[self.channel].contains(&segment.sequence)
    }
}
