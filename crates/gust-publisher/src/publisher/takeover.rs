//! What happens to the parts that were signed while the [`super::release_gate`] was closed.

use gust_log::{BroadcastId, SignedHeader};
use gust_wire::Instant;

use super::broadcast::Broadcast;
use super::startup::MAX_SEQUENCE_LAG;
use super::{Phase, Publisher};
use crate::PublisherWarning;

impl Publisher {
    /// Records a signed `header`. Records count its segment only once it may be released.
    pub(super) fn record_header(&mut self, now: Instant, header: &SignedHeader) {
        if self.gate.is_open() {
            self.fencing.record_release(header.position.sequence);
            return self.registration.add_part(now, header);
        }
        // A segment's newest header stands for its earlier ones.
        self.withheld_headers.pop_if(|previous| {
            previous.position.sequence == header.position.sequence && !previous.is_broadcast_start()
        });
        self.withheld_headers.push(header.clone());
    }

    /// Releases the withheld parts once the gate opens, except those whose sequences another encoder has taken over.
    pub(super) fn advance_gate(&mut self, now: Instant) {
        if self.lacks_lease(now) {
            return self.gate.close();
        }
        let (phase, outbox) = (self.get_phase(), &mut self.output.outbox);
        let create_request = || self.known_broadcasts.create_request();
        if !(self.gate).advance_check(now, phase, &mut self.homes, create_request, outbox) {
            return;
        }
        let successor = self.find_successor(now);
        if successor.is_some() {
            self.interrupt_broadcast(now, now);
        }
        self.gate.open(now);
        let end_sequence = successor.map_or(u64::MAX, |successor| successor.first_sequence);
        for header in std::mem::take(&mut self.withheld_headers) {
            if header.position.sequence < end_sequence {
                self.fencing.record_release(header.position.sequence);
                self.registration.add_part(now, &header);
            }
        }
        if let Some(successor) = successor {
            self.yield_to(now, successor);
        }
        self.spool.release_withheld(&mut self.output);
        self.request_tick(now);
    }

    /// Returns the first broadcast of another encoder that began within the withheld part of one of this encoder's.
    /// An earlier one has already forked the channel, and withholding more would only hide that.
    fn find_successor(&self, now: Instant) -> Option<BroadcastId> {
        let mut withheld = Vec::from_iter(self.spool.iter_withheld(self.state.broadcast));
        if let Phase::Live(Broadcast { clock, writer }) = &self.phase {
            let upcoming = [
                writer.next_position().sequence,
                clock.to_sequence(now) + MAX_SEQUENCE_LAG,
            ];
            withheld.extend(upcoming.map(|sequence| (sequence, writer.broadcast())));
        }
        let first_withheld = withheld.iter().map(|(sequence, _)| *sequence).min()?;
        let overlaps = |other: &BroadcastId| {
            (withheld.iter()).any(|(sequence, own)| {
                (own.first_sequence + 1..=*sequence).contains(&other.first_sequence)
            })
        };
        let floor = self.control.floor();
        (self.known_broadcasts.iter_ids(floor))
            .chain(self.fencing.iter_takeovers(floor))
            .filter(|other| other.first_sequence >= first_withheld && overlaps(other))
            .min()
    }

    /// Ends the show if another encoder has published during its pause, so that shows never interleave.
    pub(super) fn end_overtaken_show(&mut self, now: Instant) {
        let Some(head) = &self.head else {
            return;
        };
        let others = self.known_broadcasts.iter_ids(self.control.floor());
        if let Some(successor) = others
            .filter(|other| other.first_sequence > head.position.sequence)
            .min()
        {
            self.abort_show(now, successor);
        }
    }

    /// Ends the show before `successor`. The next one has this run's profile again, which a newer key restores in the first kind.
    fn abort_show(&mut self, now: Instant, successor: BroadcastId) {
        self.registration.abort_show(now, successor);
        self.profile.start_show();
        if self.profile.is_replaced(&self.control) {
            self.keys.request_rotation();
        }
    }

    fn yield_to(&mut self, now: Instant, successor: BroadcastId) {
        let first_sequence = successor.first_sequence;
        self.queue = Default::default();
        self.abort_show(now, successor);
        self.recovered_head
            .take_if(|head| head.position.sequence >= first_sequence);
        self.has_yielded = true;
        let segment_count = self.spool.set_aside(first_sequence, &mut self.output);
        self.output.emit_warning(PublisherWarning::TakenOver {
            first_sequence,
            segment_count,
        });
    }
}
