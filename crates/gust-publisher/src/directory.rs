//! The part of the roster that a publisher knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use gust_log::{
    Advertisement, ChannelId, ControlRecord, Denial, LeaseStanding, PublicKey, Rejection, RelayId,
    RelayLease, Signed, count_domains,
};
use gust_wire::{StorageOrder, merge_relays};

/// Entries kept of the random sample.
const MAX_SAMPLE_LENGTH: usize = 24;
/// After this many answers in a row omit a relay, its lease is requested. One liar causes no request.
const MIN_OMISSION_COUNT: u32 = 2;

/// Verified roster entries, merged from several relays. A relay can omit entries but cannot forge
/// a rank, so one honest answer yields the true order.
#[derive(Debug)]
pub(crate) struct Directory {
    authorities: Arc<[PublicKey]>,
    order: StorageOrder,
    sample: Vec<Advertisement>,
    denials: BTreeMap<PublicKey, Signed<Denial>>,
    /// The relays that the latest answers have omitted, each with the number of those answers.
    omission_counts: BTreeMap<RelayId, u32>,
}

impl Directory {
    pub fn new(channel: ChannelId, authorities: Arc<[PublicKey]>) -> Self {
        Self {
            order: StorageOrder::new(channel, authorities.clone()),
            authorities,
            sample: Vec::new(),
            denials: BTreeMap::new(),
            omission_counts: BTreeMap::new(),
        }
    }

    pub fn authorities(&self) -> &[PublicKey] {
        &self.authorities
    }

    /// Returns the start of the channel's storage order.
    pub fn order(&self) -> &[Advertisement] {
        &self.order
    }

    /// See [`StorageOrder::iter_undisputed`].
    pub fn iter_undisputed(&self) -> impl Iterator<Item = &Advertisement> {
        self.order.iter_undisputed()
    }

    /// Returns relays that other relays drew at random.
    pub fn sample(&self) -> &[Advertisement] {
        &self.sample
    }

    pub fn domain_count(&self) -> usize {
        count_domains(self.order.iter().map(|relay| relay.domain()))
    }

    /// Verifies `relays` and ranks them in the storage order.
    pub fn extend_order(&mut self, relays: Vec<Advertisement>) -> Result<(), Rejection> {
        self.order.add_relays(self.remove_denied(relays))
    }

    /// Counts the relays that `answer` omits, among as many of the first ranks, or among all unless it `is_truncated`.
    pub fn record_omissions(&mut self, answer: &[Advertisement], is_truncated: bool) {
        let rank_count = if is_truncated {
            answer.len()
        } else {
            usize::MAX
        };
        for id in self.order.iter().take(rank_count).map(|relay| relay.id()) {
            *self.omission_counts.entry(id).or_default() += 1;
        }
        let has_id = |relays: &[Advertisement], id| relays.iter().any(|relay| relay.id() == id);
        (self.omission_counts).retain(|&id, _| has_id(&self.order, id) && !has_id(answer, id));
    }

    /// Returns the relays that may have departed, and restarts their counts.
    pub fn take_omitted(&mut self) -> Vec<RelayId> {
        let counts = self.omission_counts.iter_mut();
        let omitted = counts.filter(|(_, count)| **count >= MIN_OMISSION_COUNT);
        Vec::from_iter(omitted.map(|(&id, count)| {
            *count = 0;
            id
        }))
    }

    /// Forgets an omitted relay if `lease` is its departure. Omissions alone could be lies, and take minutes to count.
    /// Returns whether it did.
    pub fn apply_lease(&mut self, lease: &Signed<RelayLease>) -> Result<bool, Rejection> {
        if lease.standing == LeaseStanding::Departed
            && self.omission_counts.contains_key(&lease.relay)
        {
            lease.verify_signature(lease.relay)?;
            self.omission_counts.remove(&lease.relay);
            self.order.remove_relay(lease.relay);
            self.sample.retain(|relay| relay.id() != lease.relay);
            return Ok(true);
        }
        Ok(false)
    }

    /// Verifies `relays` and adds them to the sample, displacing its oldest entries.
    pub fn extend_sample(&mut self, relays: Vec<Advertisement>) -> Result<(), Rejection> {
        let relays = self.remove_denied(relays);
        merge_relays(&mut self.sample, relays, &self.authorities)?;
        self.sample
            .drain(..self.sample.len().saturating_sub(MAX_SAMPLE_LENGTH));
        Ok(())
    }

    /// Verifies and stores a deny-list entry. Returns whether it newly expels its subject.
    pub fn apply_denial(&mut self, denial: &Signed<Denial>) -> Result<bool, Rejection> {
        // Honest relays may know an authority that the client does not.
        if !self.authorities.contains(&denial.authority)
            || self
                .denials
                .get(&denial.subject)
                .is_some_and(|known| known.serial >= denial.serial)
        {
            return Ok(false);
        }
        ControlRecord::Denial(denial.clone()).verify(&self.authorities)?;
        self.denials.insert(denial.subject, denial.clone());
        if denial.is_denied {
            self.order.remove_relay(denial.subject.into());
            self.sample
                .retain(|relay| relay.id() != denial.subject.into());
        }
        Ok(denial.is_denied)
    }

    pub fn is_denied(&self, relay: RelayId) -> bool {
        (self.denials.get(&relay.into())).is_some_and(|denial| denial.is_denied)
    }

    fn remove_denied(&self, mut relays: Vec<Advertisement>) -> Vec<Advertisement> {
        relays.retain(|relay| !self.is_denied(relay.id()));
        relays
    }
}
