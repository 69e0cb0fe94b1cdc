//! Headers that peers show to a relay, whether or not it carries their channel.

use gust_log::{ChannelId, SignedHeader};

use super::Live;
use super::subscribers::Peer;
use crate::relay::Context;

/// Up to this roster size, the links on which headers are reported to homes stay open and are reused.
const MAX_FULLY_LINKED_ROSTER_SIZE: usize = 256;

impl Live {
    pub(super) fn handle_witness(
        &mut self,
        context: &mut Context,
        peer: Peer,
        header: SignedHeader,
    ) {
        let id = header.channel;
        if peer.relay.is_none() && !self.admit_witness(context, id) {
            return;
        }
        let result = self.update_channel(context, id, |channel, context| {
            channel
                .start_carrying(context)
                .handle_witness(peer.connection, header)
        });
        context.record_result(peer.connection, result);
    }

    /// Returns whether to compare a header from a client. In a large network, one of a channel that
    /// this relay does not carry costs a dial to each home, so those are sampled.
    fn admit_witness(&mut self, context: &Context, id: ChannelId) -> bool {
        let feed = self
            .channels
            .get(&id)
            .and_then(|channel| channel.feed.as_ref());
        feed.is_some_and(|feed| feed.is_attached() || !feed.publishers.is_empty())
            || context.control.records().roster().len() <= MAX_FULLY_LINKED_ROSTER_SIZE
            || self.witness_budget.0.try_acquire(context.now.instant, 1)
    }
}

/// Limits the headers of other channels that a relay of a large network reports: 10 dials a second.
#[derive(Debug)]
pub(super) struct WitnessBudget(gust_wire::TokenBucket);

impl Default for WitnessBudget {
    fn default() -> Self {
        Self(gust_wire::TokenBucket::new(2, 8))
    }
}
