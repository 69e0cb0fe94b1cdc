//! Batches nonces into Merkle roots on the way to the publisher, and extends the returning paths.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{
    Delegated, FreshnessStatement, Hash, MAX_PATH_LENGTH, NonceTree, PathStep, Rejection,
};
use gust_wire::{ConnectionId, Instant, LiveMessage};

use super::feed::Carrier;
use super::load::get_rate;
use super::subscribers::Role;
use super::upstream::Upstream;

/// Shortest interval between a channel's roots.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The same toward the publisher, which then signs at most 20 roots a second for five homes.
const MIN_PUBLISHER_INTERVAL_MS: u64 = 250;
/// The interval grows to this on a low-rate channel.
const MAX_PUBLISHER_INTERVAL_MS: u64 = 800;
/// Media bytes between roots, so that five answers cost the publisher a quarter as much.
const MEDIA_BYTES_PER_ROOT: u64 = 12_000;
/// The interval is at least the age of the oldest unanswered batch divided by this, so roots become
/// rarer as answers become slower.
const BACKOFF_DIVISOR: u32 = 4;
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
}

#[derive(Debug)]
struct Batch {
    tree: NonceTree,
    challengers: Vec<(ConnectionId, Hash)>,
    /// Nonces of passive subscribers go only to a publisher, or they would circle among the homes.
    is_for_upstreams: bool,
    /// The upstreams that were sent the root.
    targets: Vec<ConnectionId>,
    sent_at: Instant,
    /// Length of the shortest path that was forwarded.
    answer_length: Option<usize>,
}

impl Challenges {
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.unanswered_since
            .is_some_and(|since| now - since >= ANSWER_TIMEOUT)
    }
}

impl Carrier<'_> {
    pub fn handle_challenge(&mut self, sender: ConnectionId, nonce: Hash) {
        let challenges = &mut self.feed.challenges;
        if let Some(subscriber) = self
            .subscribers
            .get(sender)
            .filter(|subscriber| subscriber.receives_media())
            && challenges.pending.len() < MAX_BATCH_SIZE
        {
            challenges.pending.push((sender, nonce));
            challenges.is_pending_active |= subscriber.role != Role::Passive;
            self.flush_challenges();
        }
    }

    /// Sends the root of the pending nonces on every upstream link, if a batch is due.
    pub fn flush_challenges(&mut self) {
        let interval = if self.feed.has_publisher() {
            let interval_ms = MEDIA_BYTES_PER_ROOT * 1000 / get_rate(Some(self.feed)).max(1);
            Duration::from_millis(
                interval_ms.clamp(MIN_PUBLISHER_INTERVAL_MS, MAX_PUBLISHER_INTERVAL_MS),
            )
        } else {
            BATCH_INTERVAL
        };
        let (now, challenges) = (self.now, &mut self.feed.challenges);
        while challenges
            .batches
            .pop_front_if(|batch| now - batch.sent_at >= BATCH_LIFETIME)
            .is_some()
        {}
        if challenges.batches.is_empty() {
            challenges.unanswered_since = None;
        }
        if now < challenges.next_batch_at {
            let deadline = challenges.next_batch_at;
            if !challenges.pending.is_empty() {
                self.feed.wake_by(deadline);
            }
            return;
        }
        let challengers = std::mem::take(&mut challenges.pending);
        let Some(tree) = NonceTree::new(challengers.iter().map(|&(_, nonce)| nonce).collect())
        else {
            return;
        };
        let is_active = std::mem::take(&mut challenges.is_pending_active);
        // A connection that only replays the publisher's headers cannot answer.
        let is_publisher_answering = !challenges.is_overdue(now)
            && self
                .feed
                .publishers
                .iter()
                .any(|publisher| publisher.has_answered);
        let is_for_upstreams = is_active && !is_publisher_answering;
        let message = LiveMessage::Challenge {
            channel: self.channel,
            nonce: tree.root(),
        };
        let upstreams = self.feed.upstreams.iter().filter(|upstream| {
            is_for_upstreams
                && upstream.is_challengeable()
                && self.context.links.round_trip(upstream.connection).is_some()
        });
        let upstreams = Vec::from_iter(upstreams.map(|upstream| upstream.connection));
        let publishers = self
            .feed
            .publishers
            .iter()
            .filter(|publisher| publisher.has_standing());
        for connection in upstreams
            .iter()
            .copied()
            .chain(publishers.map(|publisher| publisher.connection))
        {
            self.context
                .outbox
                .send_control(connection, message.clone());
        }
        if is_active {
            challenges.unanswered_since.get_or_insert(now);
        }
        let wait = now - challenges.unanswered_since.unwrap_or(now);
        challenges.next_batch_at = now + interval.max(wait.min(BATCH_LIFETIME) / BACKOFF_DIVISOR);
        challenges.batches.push_back(Batch {
            tree,
            challengers,
            is_for_upstreams,
            targets: upstreams,
            sent_at: now,
            answer_length: None,
        });
    }

    /// Sends the newest unanswered nonces to a new publisher as one root, since it limits their rate.
    pub fn rebatch_challenges(&mut self) {
        let challenges = &mut self.feed.challenges;
        let unanswered = challenges
            .batches
            .iter()
            .rev()
            .filter(|batch| batch.answer_length.is_none());
        let free_count = MAX_BATCH_SIZE - challenges.pending.len();
        challenges.pending.extend(
            unanswered
                .flat_map(|batch| &batch.challengers)
                .take(free_count),
        );
        challenges.next_batch_at = self.now;
        self.flush_challenges();
    }

    /// Sends the unanswered roots to a new upstream.
    pub fn resend_challenges(&mut self, connection: ConnectionId) {
        let is_challengeable = self
            .feed
            .get_upstream(connection)
            .is_some_and(Upstream::is_challengeable);
        for batch in &mut self.feed.challenges.batches {
            if batch.answer_length.is_none() && batch.is_for_upstreams && is_challengeable {
                batch.targets.push(connection);
                self.context.outbox.send_control(
                    connection,
                    LiveMessage::Challenge {
                        channel: self.channel,
                        nonce: batch.tree.root(),
                    },
                );
            }
        }
    }

    /// Verifies an answer, and passes it on to each challenger of its batch.
    pub fn handle_freshness(
        &mut self,
        sender: ConnectionId,
        root: Hash,
        path: &[PathStep],
        statement: &Delegated<FreshnessStatement>,
    ) -> Result<(), Rejection> {
        let feed = &mut *self.feed;
        if let Some(upstream) = feed.find_upstream(sender) {
            upstream.missed_challenge_count = 0;
        }
        // A single nonce is its own root, so one that arrives by two routes can root two batches.
        for batch in feed
            .challenges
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
            statement.verify_nonce(self.channel, root, path)?;
            if statement.serial() < feed.floor {
                return Err(Rejection::Revoked);
            }
            batch.answer_length = Some(path.len());
            feed.challenges.unanswered_since = None;
            feed.health
                .record_statement(self.now, batch.sent_at, statement);
            for upstream in feed.upstreams.iter_mut().filter(|upstream| {
                batch.targets.contains(&upstream.connection) && upstream.connection != sender
            }) {
                upstream.missed_challenge_count = upstream.missed_challenge_count.saturating_add(1);
            }
            for publisher in &mut feed.publishers {
                publisher.has_answered = publisher.connection == sender;
            }
            for (index, &(connection, nonce)) in batch.challengers.iter().enumerate() {
                let path: Vec<_> = batch.tree.path(index).chain(path.iter().copied()).collect();
                if path.len() <= MAX_PATH_LENGTH {
                    self.context.outbox.send_control(
                        connection,
                        LiveMessage::Freshness {
                            nonce,
                            path,
                            statement: statement.clone(),
                        },
                    );
                }
            }
        }
        Ok(())
    }
}
