//! The headers that wait to be shown to relays.

use gust_log::{SignedHeader, VerifiedHeader};
use gust_wire::Instant;

#[derive(Debug, Default)]
pub(super) struct ChainEnds {
    waiting: gust_wire::ChainEnds<Relevance>,
    last_shown: Option<SignedHeader>,
}

/// How likely the viewer is to play a header. Replays must not displace the played chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Relevance {
    Unplayable,
    Live,
    /// It is played from the archive now.
    Saved,
}

impl ChainEnds {
    /// Records a header's first copy. `has_successor` says that a recorded header links to it.
    pub fn insert_header(
        &mut self,
        now: Instant,
        header: &VerifiedHeader,
        relevance: Relevance,
        has_successor: bool,
    ) {
        if self.last_shown.as_ref() != Some(header) {
            self.waiting
                .insert_header(now, header, relevance, has_successor);
        }
    }

    /// Returns the due header of highest priority.
    pub fn poll_due(&mut self, now: Instant) -> Option<SignedHeader> {
        let header = self.waiting.poll_due(now)?;
        Some(self.last_shown.insert(header).clone())
    }

    pub fn last_shown(&self) -> Option<&SignedHeader> {
        self.last_shown.as_ref()
    }
}
