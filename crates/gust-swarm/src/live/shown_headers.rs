//! Decides which shown headers are reported whole, whether or not the relay carries their channel.

use gust_log::{ChannelId, HOME_COUNT, SignedHeader};
use gust_wire::{RelayTag, TokenBucket, is_checkpoint};

use super::Live;
use super::claim_routes::MAX_FULLY_LINKED_ROSTER_SIZE;
use super::subscribers::Peer;
use crate::relay::Context;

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
        let id = header.channel;
        self.request_chain_end(context, peer.connection, &header);
        self.share_unstored_header(context, &header);
        if peer.relay.is_some() || self.is_carrying(id) || self.needs_report(context, &header) {
            let result = self.update_channel(context, id, |channel, context| {
                channel
                    .start_carrying(context)
                    .handle_witness(peer.connection, header)
            });
            context.record_result(peer.connection, result);
        }
    }

    fn needs_report(&mut self, context: &mut Context, header: &SignedHeader) -> bool {
        let id = header.channel;
        let feed = self.get_feed(id);
        if context.header_history.is_claimed(header)
            || feed.is_some_and(|feed| feed.witnessed.contains(header))
            || !context.can_improve_proof(header)
        {
            return false;
        }
        self.is_home(context, id, context.get_own_tag()) || self.admit_report(context, header)
    }

    /// Returns whether the relay with `tag` is a home of channel `id`.
    pub(super) fn is_home(&mut self, context: &mut Context, id: ChannelId, tag: RelayTag) -> bool {
        self.update_channel(context, id, |channel, context| {
            channel.placement.update(&context.control, id, HOME_COUNT);
            let roster = context.control.records().roster();
            let mut homes = channel.placement.get_relays(roster, 0..HOME_COUNT);
            homes.any(|home| RelayTag::from_relay(home) == tag)
        })
    }

    fn is_carrying(&self, id: ChannelId) -> bool {
        let feed = self.get_feed(id);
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
