//! Fork detection: compares headers, and shows them to relays that may hold another branch.
//!
//! Headers are shown in rounds of one message per link, so a failure that leaves many chain ends and
//! opens many links causes hardly more messages than the checkpoints of a healthy stream.

use std::time::Duration;

use gust_log::{ConflictProof, Position, SignedHeader, VerifiedHeader};
use gust_wire::{
    CHECKPOINT_INTERVAL, ChainEnds, ConnectionId, Instant, LiveMessage, MAX_CHAIN_END_COUNT, Now,
    is_checkpoint,
};

use super::delivery::Delivery;
use super::header_history::HeaderHistory;
use super::link::Link;
use super::pool::Pool;
use super::timeline::Timeline;

/// The least time between two rounds. A round that a chain end began thus drifts back to the checkpoints.
const ROUND_INTERVAL: Duration = Duration::from_secs(CHECKPOINT_INTERVAL - 1);

/// How likely the viewer is to play a header. Replays must not displace the played chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Relevance {
    /// A relay showed it for comparison, and it is never shown back.
    Tip,
    Unplayable,
    Live,
    /// It is played from the archive now.
    Saved,
}

#[derive(Debug)]
pub(super) struct Witness {
    /// `None` unless [`crate::ViewerConfig::keeps_headers`].
    history: Option<HeaderHistory>,
    waiting: ChainEnds<Relevance>,
    /// The newest headers that were shown together, and the links that have been shown them.
    last_shown: Vec<SignedHeader>,
    shown_links: Vec<ConnectionId>,
    next_round_at: Instant,
}

impl Witness {
    pub fn new(keeps_headers: bool) -> Self {
        Self {
            history: keeps_headers.then(HeaderHistory::default),
            waiting: ChainEnds::default(),
            last_shown: Vec::new(),
            next_round_at: Instant::default(),
            shown_links: Vec::new(),
        }
    }

    /// Returns the earlier headers that could equal, or conflict with, one at `position`.
    pub fn iter_neighbours<'a>(
        &'a self,
        position: Position,
        timeline: &'a Timeline,
    ) -> impl Iterator<Item = &'a VerifiedHeader> {
        let history = self.history.iter();
        (timeline.window.iter_neighbours(position))
            .chain(history.flat_map(move |history| history.iter_neighbours(position)))
    }

    /// Returns the proof of a conflict between `header` and an earlier one that is revoked last.
    pub fn find_conflict(
        &self,
        header: &VerifiedHeader,
        timeline: &Timeline,
    ) -> Option<ConflictProof> {
        self.iter_neighbours(header.position, timeline)
            .filter_map(|known| ConflictProof::from_headers(known, header))
            .max_by_key(ConflictProof::lower_serial)
    }

    /// Records an unrevoked header.
    pub fn insert_header(
        &mut self,
        now: Now,
        header: &VerifiedHeader,
        relevance: Relevance,
        timeline: &Timeline,
    ) {
        let next = (timeline.window.iter_from(header.position).next()).map(|slot| &slot.header);
        if next == Some(header) || self.last_shown.contains(header) {
            return;
        }
        if let Some(history) = &mut self.history {
            // Several relays can replay one header, and its first copy was recorded.
            if relevance == Relevance::Unplayable && history.contains(header) {
                return;
            }
            history.insert_header(now, header);
        }
        if relevance == Relevance::Tip {
            return;
        }
        // A rival broadcast may be short, and an outage starts at most one.
        if header.is_broadcast_start() {
            self.next_round_at = now.instant;
        }
        let has_successor = next.is_some_and(|next| next.previous == Some(header.link()));
        self.waiting
            .insert_header(now.instant, header, relevance, has_successor);
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        if let Some(history) = &mut self.history {
            history.remove_revoked(floor);
        }
    }

    /// Runs a round if one is due, so that a fork which only this viewer's media links carry still meets
    /// its rival. A new link also gets the previous round: no honest relay may have been reachable then.
    pub fn show_due_headers(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        delivery: &Delivery,
        timeline: &Timeline,
    ) {
        let is_new =
            |link: &Link| is_recipient(link) && !self.shown_links.contains(&link.connection);
        if now < self.next_round_at
            || !self.waiting.has_due(now)
                && (self.last_shown.is_empty() || pool.count_links(is_new) == 0)
        {
            return;
        }
        // A round for new links alone neither delays the next checkpoint nor takes the live edge for an end.
        let mut due = Vec::new();
        if self.waiting.has_due(now) {
            self.next_round_at = now + ROUND_INTERVAL;
            // An end that is nearly due would otherwise wait for a whole interval.
            due.extend(std::iter::from_fn(|| {
                self.waiting.poll_due(now + ROUND_INTERVAL / 2)
            }));
        }
        for link in pool.links.iter().filter(|link| is_recipient(link)) {
            let is_announcing = delivery
                .find_peer(link)
                .is_some_and(|peer| peer.is_announcing(now));
            let is_needed = |header: &&SignedHeader| {
                !(is_announcing && is_checkpoint(header) && !timeline.is_forgotten(header.position))
            };
            let previous = self.last_shown.iter().filter(|_| is_new(link));
            let headers = due
                .iter()
                .chain(previous)
                .filter(is_needed)
                .take(MAX_CHAIN_END_COUNT);
            if let Some(message) = create_show(headers.cloned().collect()) {
                pool.outbox.send_control(link.connection, message);
            }
        }
        self.shown_links = pool
            .filter_links(is_recipient)
            .map(|(_, link)| link.connection)
            .collect();
        if !due.is_empty() {
            self.last_shown = due;
            pool.ping_with_checkpoints(now);
        }
    }
}

/// Shows both sides of the broken backlink of `header`, so that a relay can turn it into a proof.
pub(super) fn show_broken_link(header: &VerifiedHeader, pool: &mut Pool, timeline: &Timeline) {
    let headers = timeline.last_header().into_iter().chain([header]);
    let message = create_show(headers.map(|header| SignedHeader::clone(header)).collect());
    for link in pool
        .links
        .iter()
        .filter(|link| link.advertisement.is_some())
    {
        if let Some(message) = message.clone() {
            pool.outbox.send_control(link.connection, message);
        }
    }
}

/// Colluders can choose the relays that referrals name, so the guarantee rests on the others.
fn is_recipient(link: &Link) -> bool {
    link.subscription.has_answered() && (link.is_control() || link.has_served)
}

fn create_show(mut headers: Vec<SignedHeader>) -> Option<LiveMessage> {
    let channel = headers.first()?.channel;
    Some(match headers.len() {
        1 => LiveMessage::Show(headers.pop()?),
        _ => LiveMessage::ShowBatch { channel, headers },
    })
}
