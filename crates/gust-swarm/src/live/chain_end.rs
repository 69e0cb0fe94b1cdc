//! Sends the last header of a stored chain back to the viewers that show later ones. If the
//! streamer stopped just after a fork, no shown header has a rival, but that one does.

use std::time::Duration;

use gust_log::{Position, Rejection, SignedHeader};
use gust_wire::{
    CHECKPOINT_INTERVAL, CheckpointMessage, Claim, ConnectionId, Digest, Instant, LiveMessage,
    Priority, compute_digest,
};
use rustc_hash::FxHashMap;

use super::Live;
use super::header_history::MAX_SENDER_ANSWER_COUNT;
use crate::relay::Context;

/// A stored chain has ended if its last sequence is this old. A running one trails by two.
const MIN_ENDED_AGE: u64 = 4;
/// A header waits this long for the chain before it to end or to reach it.
const REQUEST_LIFETIME: Duration = Duration::from_secs(10);
/// Such headers: in all, and of one channel.
const MAX_REQUEST_COUNT: usize = 1024;
const MAX_CHANNEL_REQUEST_COUNT: usize = 32;
/// The messages that each one answers later.
const MAX_REQUESTER_COUNT: usize = 64;

/// The shown headers that follow the end of a stored chain.
#[derive(Debug, Default)]
pub(crate) struct ChainEndRequests(FxHashMap<Digest, Request>);

#[derive(Debug)]
struct Request {
    header: SignedHeader,
    expires_at: Instant,
    /// The connections that showed the header, or that sent a claim of it.
    requesters: Vec<(ConnectionId, Option<Claim>)>,
}

impl ChainEndRequests {
    /// Remembers a requester, if the header with `digest` follows the end of a stored chain.
    pub(super) fn add_requester(
        &mut self,
        digest: &Digest,
        sender: ConnectionId,
        claim: Option<Claim>,
    ) {
        if let Some(Request { requesters, .. }) = self.0.get_mut(digest)
            && requesters.len() < MAX_REQUESTER_COUNT
            && !requesters.contains(&(sender, claim))
        {
            requesters.push((sender, claim));
        }
    }
}

impl Live {
    /// Answers a shown `header` that follows the end of a stored chain: now, or once that has ended.
    pub(super) fn request_chain_end(
        &self,
        context: &mut Context,
        sender: ConnectionId,
        header: &SignedHeader,
    ) {
        let Some(end) = self.find_preceding_end(context, header) else {
            return;
        };
        if context.links.contains(sender) || !context.can_improve_proof(header) {
            return;
        }
        let (digest, requests) = (compute_digest(header), &mut context.chain_end_requests.0);
        let similar = requests
            .values()
            .filter(|request| request.header.channel == header.channel);
        if !requests.contains_key(&digest)
            && requests.len() < MAX_REQUEST_COUNT
            && similar.count() < MAX_CHANNEL_REQUEST_COUNT
            && header.verify(header.channel).is_ok()
        {
            requests.insert(
                digest,
                Request {
                    header: header.clone(),
                    expires_at: context.now.instant + REQUEST_LIFETIME,
                    requesters: Vec::new(),
                },
            );
        }
        if context.has_chain_ended(end) {
            self.send_chain_ends(context, sender, header, end);
        } else {
            context
                .chain_end_requests
                .add_requester(&digest, sender, None);
        }
    }

    /// Answers the requests whose chain has ended. A claimant must first show the header, which
    /// sets up the route back.
    pub(super) fn serve_chain_end_requests(&self, context: &mut Context) {
        let mut requests = std::mem::take(&mut context.chain_end_requests.0);
        requests.retain(|_, request| {
            let Some(end) = self.find_preceding_end(context, &request.header) else {
                return false;
            };
            if context.has_chain_ended(end) {
                for (sender, claim) in request.requesters.drain(..) {
                    match claim {
                        Some(claim) => context
                            .outbox
                            .send_control(sender, CheckpointMessage::Unconfirmed(vec![claim])),
                        None => self.send_chain_ends(context, sender, &request.header, end),
                    }
                }
            }
            context.now.instant < request.expires_at
        });
        context.chain_end_requests.0 = requests;
    }

    fn find_preceding_end(&self, context: &Context, header: &SignedHeader) -> Option<Position> {
        if self.is_in_window(header) {
            return None;
        }
        context.archive.find_preceding_end(header)
    }

    /// Sends the stored header at `end`, and the last headers before `shown` whose parts were
    /// announced but never stored.
    fn send_chain_ends(
        &self,
        context: &mut Context,
        recipient: ConnectionId,
        shown: &SignedHeader,
        end: Position,
    ) {
        context
            .archive
            .request_header(recipient, shown.channel, end);
        let limit = shown
            .position
            .min(Position::new(end.sequence + CHECKPOINT_INTERVAL, 0));
        let head = self
            .get_feed(shown.channel)
            .and_then(|feed| feed.window.head());
        let history = context.header_history.iter_from(shown.channel, end);
        let held = history
            .take_while(|header| header.position < limit)
            .cloned();
        let mut held: Vec<_> = held.chain(head.map(|head| head.to_signed())).collect();
        held.retain(|header| end < header.position && header.position < limit);
        for header in held.into_iter().rev().take(MAX_SENDER_ANSWER_COUNT - 1) {
            if header.verify(shown.channel).is_ok() {
                context
                    .outbox
                    .send_control(recipient, LiveMessage::Witness(header));
            }
        }
    }
}

impl Context {
    fn has_chain_ended(&self, end: Position) -> bool {
        end.sequence + MIN_ENDED_AGE <= self.now.unix_ms / 1000
    }

    /// Passes an answer from a relay that this one dialled on to the remembered witnesses. Claimants
    /// get only those of this relay's group, so an answer takes at most two hops between relays.
    pub(super) fn route_chain_end(
        &mut self,
        sender: ConnectionId,
        header: &SignedHeader,
    ) -> Result<(), Rejection> {
        header.verify(header.channel)?;
        let other_group = self.find_other_group(sender);
        if other_group.is_some() {
            self.list_header(header, other_group);
        }
        let witnesses = self
            .header_history
            .admit_answer(sender, header, other_group.is_none());
        let message = LiveMessage::Witness(header.clone());
        self.outbox
            .broadcast(witnesses.into(), message, Priority::Control);
        Ok(())
    }
}
