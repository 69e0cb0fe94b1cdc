//! Fork detection: compares headers, and shows them to relays that may hold another branch.

use gust_log::{ConflictProof, SignedHeader, VerifiedHeader};
use gust_wire::{ChainEnds, ConnectionId, Instant, LiveMessage, Now, is_checkpoint};

use super::delivery::Delivery;
use super::header_history::HeaderHistory;
use super::link::Link;
use super::pool::Pool;
use super::timeline::Timeline;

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
    last_shown: Option<SignedHeader>,
    /// The links that were open when a header was last shown.
    shown_links: Vec<ConnectionId>,
}

impl Witness {
    pub fn new(keeps_headers: bool) -> Self {
        Self {
            history: keeps_headers.then(HeaderHistory::default),
            waiting: ChainEnds::default(),
            last_shown: None,
            shown_links: Vec::new(),
        }
    }

    /// Returns the proof of a conflict between `header` and an earlier one that is revoked last.
    pub fn find_conflict(
        &self,
        header: &VerifiedHeader,
        timeline: &Timeline,
    ) -> Option<ConflictProof> {
        let history = self.history.iter();
        (timeline.window.iter_neighbours(header.position))
            .chain(history.flat_map(|history| history.iter_neighbours(header.position)))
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
        if next == Some(header) || self.last_shown.as_ref() == Some(header) {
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
        let has_successor = next.is_some_and(|next| next.previous == Some(header.link()));
        self.waiting
            .insert_header(now.instant, header, relevance, has_successor);
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        if let Some(history) = &mut self.history {
            history.remove_revoked(floor);
        }
    }

    /// Shows each due header to the relays that will not announce it themselves, so that a fork which
    /// only this viewer's media links carry still meets its rival.
    pub fn show_due_headers(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        delivery: &Delivery,
        timeline: &Timeline,
    ) {
        while let Some(header) = self.waiting.poll_due(now) {
            pool.handle_header_shown(now);
            let is_current = is_checkpoint(&header) && !timeline.is_forgotten(header.position);
            self.shown_links = show_header(pool, &header, |link| {
                !(is_current
                    && delivery
                        .find_peer(link)
                        .is_some_and(|peer| peer.is_announcing(now)))
            });
            self.last_shown = Some(header);
        }
    }

    /// Shows the last header to the relays that have connected since. The viewer may have reached no
    /// honest relay when it was due.
    pub fn show_to_new_links(&mut self, pool: &mut Pool) {
        if let Some(header) = &self.last_shown {
            self.shown_links = show_header(pool, header, |link| {
                !self.shown_links.contains(&link.connection)
            });
        }
    }
}

/// Shows both sides of the broken backlink of `header`, so that a relay can turn it into a proof.
pub(super) fn show_broken_link(header: &VerifiedHeader, pool: &mut Pool, timeline: &Timeline) {
    for header in timeline.last_header().into_iter().chain([header]) {
        show_header(pool, header, |_| true);
    }
}

/// Sends `header` on the open links that match `predicate`, and returns every open link.
fn show_header(
    pool: &mut Pool,
    header: &SignedHeader,
    predicate: impl Fn(&Link) -> bool,
) -> Vec<ConnectionId> {
    let links = pool
        .links
        .iter()
        .filter(|link| link.advertisement.is_some());
    for link in links.clone().filter(|link| predicate(link)) {
        pool.outbox
            .send_control(link.connection, LiveMessage::Show(header.clone()));
    }
    links.map(|link| link.connection).collect()
}
