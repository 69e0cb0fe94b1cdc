//! Sends the last header of a stored chain back to the viewers that show later ones. If the
//! streamer stopped just after a fork, no shown header has a rival, but that one does.

use gust_log::{Rejection, SignedHeader};
use gust_wire::{ConnectionId, LiveMessage, Priority};

use crate::relay::Context;

/// A stored chain has ended if its last sequence is this old. A running one trails by two.
const MIN_ENDED_AGE: u64 = 4;

impl Context {
    /// Answers a shown `header` that follows the end of a stored chain with that end.
    pub(super) fn send_chain_end(&mut self, sender: ConnectionId, header: &SignedHeader) {
        if let Some(end) = self.archive.find_preceding_end(header)
            && end.sequence + MIN_ENDED_AGE <= self.now.unix_ms / 1000
            && !self.links.contains(sender)
            && self.can_improve_proof(header)
        {
            self.archive.request_header(sender, header.channel, end);
        }
    }

    /// Remembers a `sender` that dialled this relay and shows `header`. A header from a relay that
    /// this one dialled is an answer, and goes once to each remembered sender.
    pub(super) fn route_chain_end(
        &mut self,
        sender: ConnectionId,
        header: &SignedHeader,
    ) -> Result<(), Rejection> {
        if self.links.contains(sender) {
            header.verify(header.channel)?;
            let witnesses = self.header_history.take_witnesses(header.channel);
            let message = LiveMessage::Witness(header.clone());
            self.outbox
                .broadcast(witnesses.into(), message, Priority::Control);
        } else {
            self.header_history.add_witness(header.channel, sender);
        }
        Ok(())
    }
}
