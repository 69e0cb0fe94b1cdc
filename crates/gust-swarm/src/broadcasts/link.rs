//! The exchange of records with one neighbour: what each side has yet to fetch, and the outstanding request.

use std::time::Duration;

use gust_wire::{Comparison, Instant, MAX_LISTED_RECORD_COUNT, MAX_WANTED_RECORD_COUNT, RecordId};

use crate::sorted_set::{Keyed, SortedSet};

/// A request is given up after this long, since a full queue drops messages of its priority.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Most IDs that wait to be requested. A later comparison finds those beyond it.
const MAX_MISSING_COUNT: usize = 4 * MAX_LISTED_RECORD_COUNT;

#[derive(Debug)]
pub(super) struct Link {
    /// The IDs that the neighbour may lack. `None` until its first comparison is answered, which covers them.
    unoffered: Option<SortedSet<RecordId>>,
    offered_at: Instant,
    /// The IDs that the neighbour has, and that this relay lacked.
    missing: SortedSet<RecordId>,
    /// The ID up to which the current comparison has come.
    compared_through: RecordId,
    /// A whole comparison has ended, and its differences have been requested and answered.
    has_caught_up: bool,
    /// The neighbour answered the latest comparison from a part of the records.
    is_partial: bool,
    outstanding: Option<(Request, Instant)>,
    /// The neighbour's request, while it waits for the budget or for this relay's catch-up.
    pub inbound_request: Option<InboundRequest>,
    /// Until when the neighbour's requests count as part of its catch-up.
    pub neighbour_catch_up_until: Instant,
}

#[derive(Debug)]
enum Request {
    Compare,
    Want(Vec<RecordId>),
}

#[derive(Debug)]
pub(super) enum InboundRequest {
    Compare(Comparison),
    Want(Vec<RecordId>),
}

/// The request that a link would send next.
pub(super) enum NextRequest {
    Compare { after: RecordId },
    Want(Vec<RecordId>),
}

/// What this relay knows of an ID that a neighbour has named.
pub(super) enum Availability {
    /// It holds the record, or has just received and discarded it.
    Received,
    /// It has just requested the record from another neighbour.
    Requested,
    Missing,
}

impl Keyed for RecordId {
    type Key = Self;

    fn get_key(&self) -> Self {
        *self
    }
}

impl Default for Link {
    fn default() -> Self {
        Self {
            unoffered: None,
            offered_at: Instant::default(),
            missing: SortedSet::default(),
            compared_through: RecordId::MIN,
            has_caught_up: false,
            is_partial: false,
            outstanding: None,
            inbound_request: None,
            neighbour_catch_up_until: Instant::default(),
        }
    }
}

impl Link {
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    /// Starts another comparison, unless one is in progress.
    pub fn repeat_comparison(&mut self) {
        if self.compared_through == RecordId::MAX {
            self.compared_through = RecordId::MIN;
        }
    }

    pub fn begin_offers(&mut self) {
        self.unoffered.get_or_insert_default();
    }

    /// Notes that this relay has accepted `id`.
    pub fn add_record(&mut self, id: RecordId) {
        if !self.missing.remove(id)
            && let Some(unoffered) = &mut self.unoffered
            && unoffered.len() < MAX_LISTED_RECORD_COUNT
        {
            unoffered.insert(id);
        }
    }

    /// Notes that the neighbour has `ids`.
    pub fn add_offer(&mut self, ids: &[RecordId], is_held: impl Fn(RecordId) -> bool) {
        for &id in ids.iter().take(MAX_LISTED_RECORD_COUNT) {
            if let Some(unoffered) = &mut self.unoffered {
                unoffered.remove(id);
            }
            if self.missing.len() < MAX_MISSING_COUNT && !is_held(id) {
                self.missing.insert(id);
            }
        }
    }

    /// Returns when the last offer was sent, if there is something to offer.
    pub fn get_offer_turn(&self) -> Option<Instant> {
        (self.unoffered.as_ref().filter(|ids| !ids.is_empty())).map(|_| self.offered_at)
    }

    pub fn take_offer(&mut self, now: Instant) -> Vec<RecordId> {
        self.offered_at = now;
        let ids = self.unoffered.as_mut().map(std::mem::take);
        ids.unwrap_or_default().iter().copied().collect()
    }

    /// Returns the request to send, unless one is outstanding. A comparison continues only once its last page is fetched.
    pub fn select_request(
        &mut self,
        now: Instant,
        get_availability: impl Fn(RecordId) -> Availability,
    ) -> Option<NextRequest> {
        if let Some((_, sent_at)) = self.outstanding
            && now < sent_at + REQUEST_TIMEOUT
        {
            return None;
        }
        self.outstanding = None;
        let (mut ids, mut received) = (Vec::new(), Vec::new());
        for &id in self.missing.iter() {
            match get_availability(id) {
                _ if ids.len() == MAX_WANTED_RECORD_COUNT => break,
                Availability::Received => received.push(id),
                Availability::Requested => {}
                Availability::Missing => ids.push(id),
            }
        }
        for id in received {
            self.missing.remove(id);
        }
        let after = self.compared_through;
        self.has_caught_up |= after == RecordId::MAX && self.missing.is_empty();
        if !ids.is_empty() {
            return Some(NextRequest::Want(ids));
        }
        (after != RecordId::MAX && self.missing.len() < MAX_LISTED_RECORD_COUNT)
            .then_some(NextRequest::Compare { after })
    }

    pub fn record_request(&mut self, now: Instant, request: &NextRequest) {
        let request = match request {
            NextRequest::Compare { .. } => Request::Compare,
            NextRequest::Want(ids) => Request::Want(ids.clone()),
        };
        self.outstanding = Some((request, now));
    }

    /// Ends the outstanding comparison of the IDs above `after`, and returns whether there was one.
    pub fn complete_comparison(
        &mut self,
        after: RecordId,
        last: RecordId,
        is_partial: bool,
    ) -> bool {
        let is_expected = after == self.compared_through && last > after;
        let request = (self.outstanding)
            .take_if(|(request, _)| is_expected && matches!(request, Request::Compare));
        if request.is_some() {
            self.compared_through = last;
            if after == RecordId::MIN && self.is_partial && !is_partial {
                (self.has_caught_up, self.is_partial) = (false, false);
            }
            self.is_partial |= is_partial;
        }
        request.is_some()
    }

    /// Ends the outstanding `Want`, and returns its IDs.
    pub fn complete_want(&mut self) -> Vec<RecordId> {
        match self
            .outstanding
            .take_if(|(request, _)| matches!(request, Request::Want(_)))
        {
            Some((Request::Want(ids), _)) => {
                for &id in &ids {
                    self.missing.remove(id);
                }
                ids
            }
            _ => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ids(batch: u8) -> Vec<RecordId> {
        let create_id = |index: u32| {
            RecordId(
                *[[batch; 4], index.to_be_bytes(), [0; 4]]
                    .concat()
                    .as_array()
                    .unwrap(),
            )
        };
        (0..=MAX_LISTED_RECORD_COUNT as u32)
            .map(create_id)
            .collect()
    }

    #[test]
    fn offers_in_both_directions_are_limited() {
        let mut link = Link::default();
        link.begin_offers();
        link.add_offer(&create_ids(0), |_| false);
        assert_eq!(link.missing.len(), MAX_LISTED_RECORD_COUNT);
        (1..10).for_each(|batch| link.add_offer(&create_ids(batch), |_| false));
        assert_eq!(link.missing.len(), MAX_MISSING_COUNT);
        (create_ids(10).into_iter()).for_each(|id| link.add_record(id));
        let offer = link.take_offer(Instant::default());
        assert_eq!(offer.len(), MAX_LISTED_RECORD_COUNT);
    }
}
