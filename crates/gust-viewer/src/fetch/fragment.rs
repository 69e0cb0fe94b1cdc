//! Decides whether a fragment, a segment without its last part, is all that was saved of its branch.
//!
//! A killed publisher leaves a fragment, but so does a home that loses its publisher in mid-segment,
//! while other relays save the whole. A fragment is therefore truncated unless evidence shows otherwise.

use gust_log::SAVED_DOMAIN_COUNT;
use gust_wire::SegmentId;

use super::choice::links_to;
use super::{FetchMode, FetchedSegment, RangeFetcher};

impl RangeFetcher {
    /// Returns whether `branch`, of the sequence at the cursor, may be a prefix of a saved segment.
    pub(super) fn is_truncated(&self, branch: &FetchedSegment) -> bool {
        if branch.id.is_complete || self.is_endorsed(branch) {
            return false;
        }
        // A viewer reports the parts that it lacks as a gap, so it needs no evidence of absence.
        if self.search.config.mode == FetchMode::Playback {
            return self.has_published_extension(branch);
        }
        self.has_published_extension(branch)
            || self.may_have_saved_extension(branch)
            || !self.may_have_receipts(branch)
    }

    /// Returns whether the publisher has signed that its segment ends within `fragment`. The
    /// endorsing key must be as new as the segment's, or a long-revoked one could shorten it.
    pub(super) fn is_endorsed(&self, fragment: &FetchedSegment) -> bool {
        fragment.parts.iter().any(|part| {
            let (link, mut holders) = (part.header.link(), self.search.holders.iter());
            holders.any(|holder| holder.find_endorser_serial(link) >= Some(fragment.id.serial))
        })
    }

    /// Returns whether the next stored sequence shows that further parts followed `fragment`.
    fn has_published_extension(&self, fragment: &FetchedSegment) -> bool {
        let (branches, last) = (self.get_branches(self.cursor), fragment.last_header());
        let skips_parts = |next: &FetchedSegment| {
            let header = next.first_header();
            let Some(link) = header.previous.filter(|link| link.position > last.position) else {
                return header.broadcast == last.broadcast;
            };
            // A new broadcast may link to a header whose payload the killed publisher never sent.
            header.broadcast == last.broadcast
                || link.position.sequence > self.cursor && header.is_broadcast_start()
                || link.position.sequence == self.cursor
                    && self.search.count_votes(fragment.id).domain_count < SAVED_DOMAIN_COUNT
        };
        let continues_branch = |next: &FetchedSegment| {
            let mut headers = branches.iter().map(FetchedSegment::last_header);
            headers.any(|header| links_to(next, header))
        };
        !self.has_linked_successor(fragment)
            && self
                .get_successors()
                .iter()
                .any(|next| !continues_branch(next) && skips_parts(next))
    }

    /// Returns whether the relays' answers leave room for a longer segment with three receipts.
    ///
    /// A broadcast that links to `fragment` does not rule that out, since an encoder links to the
    /// head that it finds. Like copies in three domains, it only excuses the relays that are
    /// reachable and send no listing.
    fn may_have_saved_extension(&self, fragment: &FetchedSegment) -> bool {
        let (id, branches) = (fragment.id, self.get_branches(self.cursor));
        let holders = self.search.holders.iter();
        let mut claims = holders.flat_map(|holder| holder.get_claims(id.sequence));
        let may_extend = |claim: SegmentId| {
            claim.serial == id.serial
                && claim.last_part > id.last_part
                && !branches.iter().any(|branch| branch.has_prefix(claim))
        };
        let is_corroborated = self.has_linked_successor(fragment)
            || self.search.count_votes(id).domain_count >= SAVED_DOMAIN_COUNT;
        claims.any(may_extend)
            || self.search.may_conceal_save(|holder| {
                holder.is_unreachable() || !is_corroborated && holder.owes_listing(id.sequence)
            })
    }

    /// Returns whether three domains may have received `fragment`, or a prefix, from a publisher.
    /// Repair also spreads the prefix that one home kept of a segment whose ackers lost their disks.
    /// A branch of a fork is evidence even if it has no receipts.
    fn may_have_receipts(&self, fragment: &FetchedSegment) -> bool {
        let sequence = fragment.id.sequence;
        let domain_count = self.search.count_domains_where(|holder| {
            holder.owes_listing(sequence)
                || holder
                    .get_claims(sequence)
                    .any(|claim| fragment.has_prefix(claim) && holder.has_vote(claim))
        });
        let known_count = self.search.count_domains_where(|_| true);
        domain_count >= SAVED_DOMAIN_COUNT.min(known_count) || self.get_branches(sequence).len() > 1
    }

    fn has_linked_successor(&self, fragment: &FetchedSegment) -> bool {
        let mut successors = self.get_successors().iter();
        successors.any(|next| links_to(next, fragment.last_header()))
    }
}
