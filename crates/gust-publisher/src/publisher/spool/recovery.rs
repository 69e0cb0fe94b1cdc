//! Takes over the segments that an earlier run left in the spool.
//!
//! A statement cannot be withdrawn, and a file may lack parts that relays hold. An open segment is therefore
//! stated only if neither the disk nor the homes show a later part. One without a whole file is downloaded if the
//! streamer has stated its hash, and is abandoned only if all holders deny it. Otherwise it stays pending.

use gust_log::{
    Advertisement, ChannelVerifier, Part, Rejection, RelayId, RelayLease, RenditionSet, SaveState,
    Signed, SignedHeader, VerifiedBroadcastRecord,
};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Listing, SegmentId};

use super::holder_check::{Findings, HolderCheck};
use super::segment::RETENTION;
use super::{Segment, Spool};
use crate::publisher::homes::{Home, Homes};
use crate::publisher::output::Output;
use crate::{
    AbandonReason, DiskRequest, PublisherEvent, PublisherWarning, SpooledSegment, StoredState,
};

/// Segments requested for one listing. A power loss takes about three seconds of the spool.
const MAX_REQUESTED_COUNT: usize = 4;

/// What remains of a segment whose file is missing or torn.
#[derive(Debug, Default)]
pub(super) struct Loss {
    /// The journal has it, so it was not withheld.
    pub is_released: bool,
    pub prefix: Option<SpooledSegment>,
    /// The earlier run had not removed its file, so it may not be spread.
    pub has_file: bool,
    /// Reading its file failed, so a later run may find it whole.
    pub has_read_failed: bool,
}

impl Spool {
    pub(super) fn recover_segments(
        &mut self,
        now: Instant,
        stored: &StoredState,
        output: &mut Output,
    ) {
        let is_released = |sequence| stored.journal.find_segment(sequence).is_some();
        for &sequence in &stored.unreadable_sequences {
            let loss = self.lost.entry(sequence).or_default();
            (loss.is_released, loss.has_file) = (is_released(sequence), true);
        }
        for &sequence in &stored.failed_sequences {
            self.lost.entry(sequence).or_default().has_read_failed = true;
        }
        let mut contents = stored.segments.clone();
        contents.sort_by_key(|content| content.last.position);
        for content in contents {
            let sequence = content.last.position.sequence;
            if is_torn(&content, stored) {
                let loss = Loss {
                    is_released: is_released(sequence),
                    prefix: Some(content),
                    has_file: true,
                    has_read_failed: false,
                };
                self.lost.insert(sequence, loss);
            } else if is_released(sequence) || content.has_last_part {
                self.insert_recovered(now, content, !is_released(sequence), output);
            } else {
                self.unchecked.push(content);
            }
        }
    }

    /// Returns the result of [`Self::check_recovered`], once.
    pub fn take_findings(&mut self) -> Option<Findings> {
        (self.holder_check.take_if(|check| check.is_complete())).map(HolderCheck::into_findings)
    }

    /// Returns the holders of an earlier run's broadcasts whose answers are needed to close them.
    pub fn get_awaited_holders(&self) -> &[RelayId] {
        (self
            .holder_check
            .as_ref()
            .filter(|check| !check.is_complete()))
        .map_or(&[], HolderCheck::awaited_holders)
    }

    /// Returns whether an earlier run's broadcasts still wait for their holders.
    pub fn is_recovering(&self) -> bool {
        self.holder_check.is_some()
    }

    /// Returns whether the check of a copied state waits for [`Self::add_whole_order`].
    pub fn needs_whole_order(&self) -> bool {
        (self.holder_check.as_ref()).is_some_and(HolderCheck::needs_whole_order)
    }

    /// See [`HolderCheck::add_whole_order`].
    pub fn add_whole_order(&mut self, order: &[Advertisement]) {
        if let Some(check) = &mut self.holder_check {
            check.add_whole_order(order);
        }
    }

    /// See [`HolderCheck::apply_lease`].
    pub fn apply_lease(&mut self, lease: &Signed<RelayLease>) -> Result<(), Rejection> {
        (self.holder_check.as_mut()).map_or(Ok(()), |check| check.apply_lease(lease))
    }

    /// Notes the verified `head` of a home.
    pub fn add_head(&mut self, head: &SignedHeader) {
        if let Some(check) = &mut self.holder_check {
            check.add_head(head);
        }
    }

    /// Returns whether the listed segment `id` is longer than an unchecked one, or would restore a lost one.
    fn needs_download(&self, check: &HolderCheck, id: &SegmentId) -> bool {
        let is_prefix = |content: &SpooledSegment| {
            let last = content.last.position;
            last.sequence == id.sequence && last < id.link().position
        };
        self.unchecked.iter().any(is_prefix)
            || (self.lost.get(&id.sequence)).is_some_and(|loss| !loss.has_read_failed)
                && check.needs_download(id)
    }

    /// Requests the segments that differ from the spool, since only signed parts show that they do.
    pub fn handle_listing(
        &mut self,
        home: &Home,
        listing: &Listing,
        output: &mut Output,
    ) -> Result<(), Rejection> {
        if let Some(check) = &mut self.holder_check
            && check.add_listing(home, listing, self.floor)?
            && let Some(check) = &self.holder_check
        {
            let ids = (listing.segments.iter().rev()).filter(|id| self.needs_download(check, id));
            for id in ids.take(MAX_REQUESTED_COUNT) {
                let request = ArchiveMessage::Get {
                    request: 0,
                    channel: self.channel,
                    sequence: id.sequence,
                    last_hash: id.last_hash,
                    renditions: RenditionSet::ALL,
                };
                output.outbox.send_control(home.connection, request);
            }
        }
        Ok(())
    }

    /// Processes a stored `part`, whose key may be revoked.
    pub fn handle_stored_part(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        part: Part,
        output: &mut Output,
    ) -> Result<(), Rejection> {
        let Some(check) = self
            .holder_check
            .as_mut()
            .filter(|check| !check.is_complete())
        else {
            return Ok(());
        };
        let part = ChannelVerifier::new(self.channel)
            .verify_part(part)?
            .to_part();
        let (position, previous) = (part.header.position, part.header.previous);
        let is_saved = check.is_stated_saved(position.sequence);
        let parts = check.add_part(connection, part).unwrap_or_default();
        self.mark_torn(|content| position.part > 0 && previous == Some(content.last));
        let Some((content, loss)) =
            SpooledSegment::from_parts(&parts).zip(self.lost.get(&position.sequence))
        else {
            return Ok(());
        };
        let kept_count = loss.prefix.map_or(Some(0), |prefix| {
            Some(
                parts
                    .iter()
                    .position(|part| part.header.link() == prefix.last)?
                    + 1,
            )
        });
        if let Some(kept_count) = kept_count {
            for part in &parts[kept_count..] {
                output.request_disk(DiskRequest::AppendPart(part.clone()));
            }
            self.lost.remove(&position.sequence);
            self.insert_recovered(now, content, false, output);
            if let Some(segment) = self.segments.get_mut(&position.sequence) {
                segment.earlier_save_ms = is_saved.then_some(u64::MAX);
            }
        }
        Ok(())
    }

    /// Moves the unchecked segments for which `is_torn` holds to the lost ones.
    fn mark_torn(&mut self, is_torn: impl Fn(&SpooledSegment) -> bool) {
        for content in self.unchecked.extract_if(.., |content| is_torn(content)) {
            let loss = self.lost.entry(content.last.position.sequence);
            loss.or_default().prefix = Some(content);
        }
    }

    /// Asks the homes for their listings. With those and the channel's `records`, it then resolves the unchecked and
    /// the lost segments. `has_left` tells whether a relay is no longer in the roster.
    pub fn check_recovered<'a>(
        &mut self,
        now: Instant,
        records: impl Iterator<Item = &'a VerifiedBroadcastRecord>,
        has_left: impl Fn(RelayId) -> bool,
        homes: &Homes,
        output: &mut Output,
    ) {
        let Some(mut check) = self.holder_check.take_if(|check| !check.is_complete()) else {
            return;
        };
        records.for_each(|record| check.add_record(record));
        self.mark_torn(|content| check.shows_later_part(content));
        let is_disputed = check
            .iter_listed()
            .any(|id| self.needs_download(&check, id));
        let unchecked = (self.unchecked.iter()).map(|content| content.last.position.sequence);
        let doubtful = (self.lost.keys().copied().chain(unchecked)).chain(check.find_open_head());
        check.update_awaited_holders(doubtful, has_left, self.expiry_time_ms);
        let has_loss = !self.lost.is_empty() || check.find_open_head().is_some();
        if check.advance_check(now, homes, is_disputed, has_loss, &mut output.outbox) {
            for (broadcast, progress) in check.iter_progress() {
                self.indexes.merge_progress(broadcast, &progress);
            }
            for content in std::mem::take(&mut self.unchecked) {
                self.vouches.add_segment(&content, output);
                self.vouches.request_vouch();
                self.insert_recovered(now, content, false, output);
            }
            self.resolve_lost(now, &mut check, output);
        }
        self.holder_check = Some(check);
    }

    fn resolve_lost(&mut self, now: Instant, check: &mut HolderCheck, output: &mut Output) {
        if let Some(sequence) = check.find_open_head() {
            self.lost.entry(sequence).or_default();
        }
        for (sequence, loss) in std::mem::take(&mut self.lost) {
            let is_saved = check.confirm_save(sequence);
            // Until now an empty file was the only record of the loss.
            if !loss.has_read_failed && (is_saved || loss.prefix.is_none()) {
                output.request_disk(DiskRequest::RemoveSegment(sequence));
            }
            if is_saved {
                let is_retained = sequence + RETENTION.as_secs() > self.expiry_time_ms / 1000;
                match loss.has_read_failed {
                    true => self.unread_count += usize::from(is_retained),
                    false => self.dropped_count += usize::from(is_retained && loss.has_file),
                }
                continue;
            }
            let is_unsaved = !loss.has_read_failed && check.is_known_unsaved(sequence);
            if let Some(content) = loss.prefix {
                if is_unsaved {
                    self.indexes.resolve_segment(&content, SaveState::Abandoned);
                }
                self.insert_segment(Segment {
                    is_torn: true,
                    ..Segment::new(content, None, Some(now))
                });
            }
            self.lost_count += 1;
            let reason = if is_unsaved {
                AbandonReason::Unreadable
            } else {
                check.keep_pending(sequence);
                AbandonReason::Unconfirmed
            };
            output.emit_event(PublisherEvent::Abandoned { sequence, reason });
        }
    }

    /// Adds the whole segment `content`.
    fn insert_recovered(
        &mut self,
        now: Instant,
        content: SpooledSegment,
        is_withheld: bool,
        output: &mut Output,
    ) {
        if !self.indexes.can_state_end(&content) {
            self.lost_count += 1;
            let sequence = content.last.position.sequence;
            return output.emit_warning(PublisherWarning::NeedsNewerKey { sequence });
        }
        if !is_withheld {
            self.indexes.add_segment(&content);
        }
        self.insert_segment(Segment {
            is_withheld,
            ..Segment::new(content, None, Some(now))
        });
    }

    pub(super) fn insert_segment(&mut self, segment: Segment) {
        self.byte_count += segment.content.byte_count;
        (self.segments).insert(segment.content.last.position.sequence, segment);
    }
}

/// Returns whether an earlier run signed, or may have signed, more of a segment than its file holds.
fn is_torn(content: &SpooledSegment, stored: &StoredState) -> bool {
    let sequence = content.last.position.sequence;
    if let Some(signed) = stored.journal.find_segment(sequence) {
        return signed.last != content.last;
    }
    let is_next = |other: &SpooledSegment| other.last.position.sequence == sequence + 1;
    let is_newest_broadcast = stored
        .state
        .broadcast
        .is_none_or(|broadcast| broadcast.first_sequence <= sequence);
    !content.has_last_part
        && (stored.state.completed_sequence == sequence
            || is_newest_broadcast && stored.state.high_water_sequence > sequence + 1
            || stored.segments.iter().any(is_next))
}
