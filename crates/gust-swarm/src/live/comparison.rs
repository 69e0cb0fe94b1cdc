//! The comparison that every received header passes, whatever became of its message: deferred,
//! refused, rate-limited, revoked, or addressed to the archive or to another relay.

use gust_log::{Rejection, SignedHeader};
use gust_wire::{CheckpointMessage, ConnectionId, LiveMessage, Message, TokenBucket};

use super::Live;
use super::fair_queue::{FairQueue, Source};
use crate::relay::Context;

/// One in this many new headers is verified at once, which disconnects a peer that sends invalid
/// ones. The others are verified only if they conflict or a home lacks them.
const VERIFICATION_SAMPLE_PERIOD: u32 = 16;
/// Stored segments read a second for comparison, about 50 MB/s. The burst is the same.
const ARCHIVE_READ_RATE: u64 = 200;

/// The header of a received message, which may be unverified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ReceivedHeader {
    pub(super) header: SignedHeader,
    pub(super) purpose: Purpose,
}

/// Why a header was sent, which decides whether this relay claims it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Always claimed.
    Comparison,
    /// Claimed unless the window or the archive accepted it. Checkpoints and repair cover those.
    Delivery,
    /// Never claimed: it answers another relay's claim.
    Forwarding,
}

/// Headers that wait for a read of their stored segment.
#[derive(Debug)]
pub(crate) struct ArchiveComparisons {
    waiting: FairQueue<SignedHeader>,
    budget: TokenBucket,
}

impl Default for ArchiveComparisons {
    fn default() -> Self {
        Self {
            waiting: FairQueue::default(),
            budget: TokenBucket::new(ARCHIVE_READ_RATE, ARCHIVE_READ_RATE),
        }
    }
}

impl ArchiveComparisons {
    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.waiting.remove_connection(connection);
    }
}

impl ReceivedHeader {
    pub fn from_message(message: &Message) -> Option<Self> {
        let purpose = match message {
            Message::Live(LiveMessage::Witness(_)) => Purpose::Comparison,
            Message::Checkpoint(CheckpointMessage::Show { .. }) => Purpose::Forwarding,
            _ => Purpose::Delivery,
        };
        let header = message.header()?.clone();
        Some(Self { header, purpose })
    }
}

impl Live {
    /// Compares a header with the window, the history and the archive, holds it for later rivals,
    /// and claims it. Call it after its message has been handled. A header is verified at once
    /// unless `is_sampled`.
    pub fn compare_header(
        &mut self,
        context: &mut Context,
        sender: ConnectionId,
        received: ReceivedHeader,
        is_sampled: bool,
    ) -> Result<(), Rejection> {
        let (header, id) = (&received.header, received.header.channel);
        // The window has compared every header that it accepted. This is the data path.
        if received.purpose == Purpose::Delivery && self.is_in_window(header)
            || !context.can_improve_proof(header)
        {
            return Ok(());
        }
        if !context.header_history.contains(header) {
            if !is_sampled || context.rng.u32(..VERIFICATION_SAMPLE_PERIOD) == 0 {
                header.verify(id)?;
            }
            let feed = self.get_feed(id);
            if let Some(rival) = feed.and_then(|feed| feed.window.find_rival(header)) {
                header.verify(id)?;
                context.submit_rivals(rival.to_signed(), header.clone());
            }
            context.record_header(header)?;
        }
        if received.purpose != Purpose::Delivery && context.links.contains(sender) {
            context.route_chain_end(sender, header)?;
        }
        let source = Source::Connection(sender);
        context.compare_with_archive(source, header);
        if received.purpose != Purpose::Forwarding && !context.header_history.is_claimed(header) {
            self.update_channel(context, id, |channel, context| {
                context.request_claim(&mut channel.placement, source, received)
            });
        }
        Ok(())
    }

    pub(super) fn is_in_window(&self, header: &SignedHeader) -> bool {
        self.get_feed(header.channel)
            .and_then(|feed| feed.window.get(header.position))
            .is_some_and(|slot| slot.header.record == header.record)
    }
}

impl Context {
    /// Returns whether a proof that contains `header` could change the record set.
    pub(super) fn can_improve_proof(&self, header: &SignedHeader) -> bool {
        let (control, id) = (&self.control, header.channel);
        control.records().proof_serial(id) < Some(header.serial())
            && (control.is_admitted(id) || !control.is_channel_synchronized(self.now, id))
    }

    /// Returns whether such a proof would also mark the channel as compromised.
    pub(super) fn can_mark_channel(&self, header: &SignedHeader) -> bool {
        self.can_improve_proof(header)
            && header.serial() >= self.control.records().floor(header.channel)
    }

    /// Compares `header` with the stored segments of its sequence, now or in the turn of `source`.
    pub(super) fn compare_with_archive(&mut self, source: Source, header: &SignedHeader) {
        if self.archive.needs_comparison(header)
            && !(self.archive_comparisons.waiting.is_empty() && self.try_read_rivals(header))
        {
            let waiting = &mut self.archive_comparisons.waiting;
            waiting.push_item(source, header.clone());
        }
    }

    pub(super) fn serve_archive_comparisons(&mut self) {
        let mut waiting = std::mem::take(&mut self.archive_comparisons.waiting);
        waiting.serve_items(|header| {
            !(self.archive.needs_comparison(header) && self.can_improve_proof(header))
                || self.try_read_rivals(header)
        });
        self.archive_comparisons.waiting = waiting;
    }

    /// Returns false if the comparison of `header` must wait.
    fn try_read_rivals(&mut self, header: &SignedHeader) -> bool {
        let budget = &mut self.archive_comparisons.budget;
        budget.try_acquire(self.now.instant, 1)
            && (header.verify(header.channel).is_err() || self.archive.compare_header(header))
    }
}
