//! Headers that peers show to a relay, whether or not it carries their channel.

use gust_log::{ChannelId, Rejection, SignedHeader};
use gust_wire::{TokenBucket, is_checkpoint};

use super::Live;
use super::claim_routes::MAX_FULLY_LINKED_ROSTER_SIZE;
use super::subscribers::Peer;
use crate::relay::Context;

/// One in this many new headers from clients is verified at once, which disconnects a client that
/// sends invalid ones. The others are verified only if they conflict or a home lacks them.
const VERIFICATION_SAMPLE_PERIOD: u32 = 16;

/// Limits the headers that a relay of a large network reports by dialling the homes.
#[derive(Debug)]
pub(super) struct WitnessBudget(TokenBucket);

impl Default for WitnessBudget {
    fn default() -> Self {
        Self(TokenBucket::new(1, 8))
    }
}

impl Live {
    pub(super) fn handle_witness(
        &mut self,
        context: &mut Context,
        peer: Peer,
        header: SignedHeader,
    ) {
        let result = self.process_witness(context, peer, header);
        context.record_result(peer.connection, result);
    }

    fn process_witness(
        &mut self,
        context: &mut Context,
        peer: Peer,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        let id = header.channel;
        if peer.relay.is_none() {
            let (is_new, is_home) = self.update_channel(context, id, |channel, context| {
                let is_new = context.check_header(&mut channel.placement, &header)?;
                Ok::<_, Rejection>((is_new, channel.placement.is_home()))
            })?;
            if is_new && context.rng.u32(..VERIFICATION_SAMPLE_PERIOD) == 0 {
                header.verify(id)?;
            }
            if !(is_home || self.is_carrying(id) || is_new && self.admit_report(context, &header)) {
                return Ok(());
            }
        }
        self.update_channel(context, id, |channel, context| {
            channel
                .start_carrying(context)
                .handle_witness(peer.connection, header)
        })
    }

    fn is_carrying(&self, id: ChannelId) -> bool {
        let feed = self
            .channels
            .get(&id)
            .and_then(|channel| channel.feed.as_ref());
        feed.is_some_and(|feed| feed.is_attached() || !feed.publishers.is_empty())
    }

    /// A viewer shows a header between checkpoints only where its chain breaks, and no later claim
    /// covers it. A report reaches the homes sooner than the claim, and is retried for two hours.
    fn admit_report(&mut self, context: &Context, header: &SignedHeader) -> bool {
        !is_checkpoint(header)
            && (context.control.records().roster().len() <= MAX_FULLY_LINKED_ROSTER_SIZE
                || self.witness_budget.0.try_acquire(context.now.instant, 1))
    }
}
