//! Ranks the branches of one sequence and chooses one, by the rule in `docs/storage.md`.
//! The result does not depend on the order in which the branches arrived.

use std::cmp::Reverse;

use gust_log::{ChannelControl, SAVED_DOMAIN_COUNT, SignedHeader, is_conflict};

use super::{FetchConfig, FetchedSegment, is_link_broken};

/// The relays that claim to have received a segment from a publisher, and not by repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Votes {
    pub domain_count: usize,
    pub home_count: usize,
}

#[derive(Debug)]
pub(super) struct Candidate {
    pub segment: FetchedSegment,
    pub votes: Votes,
}

/// The last headers of the preceding sequence.
#[derive(Debug, Default)]
pub(super) struct ChainEnds {
    /// Of the segment that was released.
    pub released: Option<SignedHeader>,
    /// Of the segment that a fetch without `prefers_rival` released.
    majority: Option<SignedHeader>,
}

impl ChainEnds {
    pub fn from_header(header: SignedHeader) -> Self {
        Self {
            released: Some(header.clone()),
            majority: Some(header),
        }
    }
}

/// Returns one of `candidates` with the others as its rivals, and the ends for the next sequence.
pub(super) fn choose_branch(
    mut candidates: Vec<Candidate>,
    ends: &ChainEnds,
    control: &ChannelControl,
    config: &FetchConfig,
) -> Option<(FetchedSegment, ChainEnds)> {
    candidates.sort_by_key(|candidate| Reverse(candidate.compute_rank(&ends.majority, control)));
    let majority = Some(candidates.first()?.segment.last_header().clone());
    let index = find_rival(&candidates, &ends.released, control, config).unwrap_or(0);
    let mut segment = candidates.remove(index).segment;
    segment.rivals = candidates.into_iter().map(|rival| rival.segment).collect();
    for rival in &mut segment.rivals {
        rival.is_link_broken = breaks_link(&ends.released, rival);
    }
    segment.is_link_broken = breaks_link(&ends.released, &segment);
    segment.is_disputed = is_disputed(&segment, control);
    let released = Some(segment.last_header().clone());
    Some((segment, ChainEnds { released, majority }))
}

pub(super) fn breaks_link(previous: &Option<SignedHeader>, segment: &FetchedSegment) -> bool {
    previous
        .as_ref()
        .is_some_and(|previous| is_link_broken(previous, segment.first_header()))
}

impl Candidate {
    fn compute_rank(
        &self,
        previous: &Option<SignedHeader>,
        control: &ChannelControl,
    ) -> impl Ord + use<> {
        let id = self.segment.id;
        (
            !control.is_revoked(id.serial),
            id.is_complete,
            !self.segment.is_truncated,
            self.has_quorum(),
            !breaks_link(previous, &self.segment),
            self.votes,
            id,
        )
    }

    fn has_quorum(&self) -> bool {
        self.votes.domain_count >= SAVED_DOMAIN_COUNT
    }
}

/// Returns the index in `ranked` of the rival that `config` requests, if there is one.
fn find_rival(
    ranked: &[Candidate],
    previous: &Option<SignedHeader>,
    control: &ChannelControl,
    config: &FetchConfig,
) -> Option<usize> {
    if !config.prefers_rival {
        return None;
    }
    let is_avoided = |candidate: &Candidate| {
        config
            .avoided_headers
            .contains(&candidate.segment.id.last_hash)
    };
    let has_avoided = ranked.iter().any(is_avoided);
    let majority = &ranked[0].segment;
    let is_on_majority = match previous {
        Some(previous) => links_to(majority, previous),
        None => majority.id.sequence < *config.sequences.end(),
    };
    let is_eligible = |&(index, candidate): &(usize, &Candidate)| {
        if has_avoided {
            return !is_avoided(candidate);
        }
        // An unsaved fragment does not justify breaking the recording's chain.
        index > 0 && (!is_on_majority || candidate.segment.id.is_complete || candidate.has_quorum())
    };
    let eligible = ranked.iter().enumerate().filter(is_eligible);
    let best = eligible.max_by_key(|(_, candidate)| candidate.compute_rank(previous, control));
    best.map(|(index, _)| index)
}

/// A revoked key disputes nothing that an unrevoked key signed. A channel keeps only one proof, so
/// while it is compromised, a listed branch disputes a segment even if nobody supplies it.
fn is_disputed(segment: &FetchedSegment, control: &ChannelControl) -> bool {
    let proven_serials = control
        .proof()
        .into_iter()
        .flat_map(|proof| [&proof.first, &proof.second])
        .filter(|header| {
            segment
                .parts
                .iter()
                .any(|part| is_conflict(&part.header, header))
        })
        .map(|header| header.serial());
    let rival_serials = segment.rivals.iter().map(|rival| rival.id.serial);
    rival_serials
        .chain(proven_serials)
        .any(|serial| !control.is_revoked(serial) || control.is_revoked(segment.id.serial))
        || segment.has_unsupplied_claim && control.is_compromised()
}

pub(super) fn links_to(segment: &FetchedSegment, previous: &SignedHeader) -> bool {
    segment.first_header().previous == Some(previous.link())
}
