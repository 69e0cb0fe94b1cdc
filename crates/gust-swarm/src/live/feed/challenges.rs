//! Batches nonces into Merkle roots on the way to the publisher, and extends the returning paths.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{
    Delegated, FreshnessStatement, Hash, MAX_PATH_LENGTH, NonceTree, PathStep, Rejection,
};
use gust_wire::{ConnectionId, Instant, LiveMessage};

use super::publishers::Publishers;
use super::upstreams::Upstreams;
use crate::live::scope::Scope;
use crate::live::subscribers::Role;

/// Shortest interval between a channel's roots.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The same toward the publisher, which then signs at most 20 roots a second for five homes. It is
/// up to three times as long on a low-rate channel.
const PUBLISHER_INTERVAL: Duration = Duration::from_millis(250);
/// Media bytes between roots, so that five answers cost the publisher a quarter as much.
const MEDIA_BYTES_PER_ROOT: u64 = 12_000;
/// Most nonces in one batch: 80,000 a second. Viewers repeat a challenge that is dropped.
const MAX_BATCH_SIZE: usize = 4096;
/// An answer after this long proves nothing, since a viewer may lag only 5 s.
const BATCH_LIFETIME: Duration = Duration::from_secs(5);
/// A feed whose challenges go unanswered for this long looks for more upstreams.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(super) struct Challenges {
    pending: Vec<(ConnectionId, Hash)>,
    /// Whether a pending nonce came from a subscriber that is not passive.
    is_pending_active: bool,
    batches: VecDeque<Batch>,
    next_batch_at: Instant,
    /// When the oldest batch since the last answer was sent.
    unanswered_since: Option<Instant>,
    last_answerer: Option<ConnectionId>,
}

#[derive(Debug)]
struct Batch {
    tree: NonceTree,
    challengers: Vec<(ConnectionId, Hash)>,
    /// The upstreams that were sent the root. `None` if it is for a publisher alone, as the nonces
    /// of passive subscribers are: they would circle among the homes.
    targets: Option<Vec<ConnectionId>>,
    sent_at: Instant,
    /// Length of the shortest path that was forwarded.
    answer_length: Option<usize>,
}

impl Challenges {
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.unanswered_since
            .is_some_and(|since| now - since >= ANSWER_TIMEOUT)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.pending.is_empty()).then_some(self.next_batch_at)
    }

    pub fn push_nonce(&mut self, scope: &Scope, sender: ConnectionId, nonce: Hash) {
        if let Some(subscriber) = scope
            .subscribers
            .get(sender)
            .filter(|subscriber| subscriber.receives_media())
            && self.pending.len() < MAX_BATCH_SIZE
        {
            self.pending.push((sender, nonce));
            self.is_pending_active |= subscriber.role != Role::Passive;
        }
    }

    /// Sends the root of the pending nonces toward the publisher, if a batch is due. Roots become
    /// rarer as answers become slower, so a failure does not add to the work.
    pub fn send_batch(
        &mut self,
        scope: &mut Scope,
        upstreams: &Upstreams,
        publishers: &Publishers,
        bytes_per_second: u64,
    ) {
        let now = scope.now;
        self.batches
            .retain(|batch| now - batch.sent_at < BATCH_LIFETIME);
        self.unanswered_since.take_if(|_| self.batches.is_empty());
        if now < self.next_batch_at {
            return;
        }
        let challengers = std::mem::take(&mut self.pending);
        let Some(tree) = NonceTree::new(challengers.iter().map(|&(_, nonce)| nonce).collect())
        else {
            return;
        };
        let is_active = std::mem::take(&mut self.is_pending_active);
        // A connection that only replays the publisher's headers cannot answer.
        let is_publisher_answering = !self.is_overdue(now)
            && self
                .last_answerer
                .is_some_and(|answerer| publishers.contains(answerer));
        let targets =
            (is_active && !is_publisher_answering).then(|| upstreams.list_challengeable());
        let (channel, nonce) = (scope.channel, tree.root());
        for connection in targets
            .iter()
            .flatten()
            .copied()
            .chain(publishers.iter_standing())
        {
            scope.send_control(connection, LiveMessage::Challenge { channel, nonce });
        }
        if is_active {
            self.unanswered_since.get_or_insert(now);
        }
        let interval = match publishers.iter_standing().next() {
            Some(_) => Duration::from_millis(MEDIA_BYTES_PER_ROOT * 1000 / bytes_per_second.max(1))
                .clamp(PUBLISHER_INTERVAL, PUBLISHER_INTERVAL * 3),
            None => BATCH_INTERVAL,
        };
        let wait = (now - self.unanswered_since.unwrap_or(now)).min(BATCH_LIFETIME);
        self.next_batch_at = now + interval.max(wait / 4);
        self.batches.push_back(Batch {
            tree,
            challengers,
            targets,
            sent_at: now,
            answer_length: None,
        });
    }

    /// Makes the newest unanswered nonces due as one root, for a new publisher, which limits their rate.
    pub fn requeue_unanswered(&mut self, now: Instant) {
        let unanswered = self
            .batches
            .iter()
            .rev()
            .filter(|batch| batch.answer_length.is_none());
        let free_count = MAX_BATCH_SIZE - self.pending.len();
        self.pending.extend(
            unanswered
                .flat_map(|batch| &batch.challengers)
                .take(free_count),
        );
        self.next_batch_at = now;
    }

    /// Sends the unanswered roots to a new upstream.
    pub fn resend_roots(&mut self, scope: &mut Scope, connection: ConnectionId) {
        for batch in self
            .batches
            .iter_mut()
            .filter(|batch| batch.answer_length.is_none())
        {
            if let Some(targets) = &mut batch.targets {
                targets.push(connection);
                let (channel, nonce) = (scope.channel, batch.tree.root());
                scope.send_control(connection, LiveMessage::Challenge { channel, nonce });
            }
        }
    }

    /// Verifies an answer, and passes it on to each challenger of its batch. Returns when that batch
    /// was sent, unless the answer adds nothing.
    pub fn forward_answer(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        sender: ConnectionId,
        root: Hash,
        path: &[PathStep],
        statement: &Delegated<FreshnessStatement>,
    ) -> Result<Option<Instant>, Rejection> {
        upstreams.record_answer(sender, &[]);
        let mut sent_at = None;
        // A single nonce is its own root, so one that arrives by two routes can root two batches.
        for batch in self
            .batches
            .iter_mut()
            .filter(|batch| batch.tree.root() == root)
        {
            // A padded path may exceed the limit further down, so a shorter one is forwarded too.
            if batch
                .answer_length
                .is_some_and(|length| length <= path.len().max(MAX_PATH_LENGTH / 2))
            {
                continue;
            }
            statement.verify_nonce(scope.channel, root, path)?;
            if statement.serial() < scope.context.control.records().floor(scope.channel) {
                return Err(Rejection::Revoked);
            }
            batch.answer_length = Some(path.len());
            (self.unanswered_since, self.last_answerer) = (None, Some(sender));
            sent_at.get_or_insert(batch.sent_at);
            upstreams.record_answer(sender, batch.targets.as_deref().unwrap_or_default());
            for (index, &(connection, nonce)) in batch.challengers.iter().enumerate() {
                let path: Vec<_> = batch.tree.path(index).chain(path.iter().copied()).collect();
                if path.len() <= MAX_PATH_LENGTH {
                    let statement = statement.clone();
                    scope.send_control(
                        connection,
                        LiveMessage::Freshness {
                            nonce,
                            path,
                            statement,
                        },
                    );
                }
            }
        }
        Ok(sent_at)
    }
}
