//! The part of the roster that a publisher knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use gust_log::{
    Advertisement, ChannelId, ControlRecord, Denial, PublicKey, Rejection, RelayId, Signed,
    count_domains,
};
use gust_wire::{StorageOrder, merge_relays};

/// Entries kept of the random sample.
const MAX_SAMPLE_LENGTH: usize = 24;

/// Verified roster entries, merged from several relays. A relay can omit entries but cannot forge
/// a rank, so one honest answer yields the true order.
#[derive(Debug)]
pub(crate) struct Directory {
    authorities: Arc<[PublicKey]>,
    order: StorageOrder,
    sample: Vec<Advertisement>,
    denials: BTreeMap<PublicKey, Signed<Denial>>,
}

impl Directory {
    pub fn new(channel: ChannelId, authorities: Arc<[PublicKey]>) -> Self {
        Self {
            order: StorageOrder::new(channel, authorities.clone()),
            authorities,
            sample: Vec::new(),
            denials: BTreeMap::new(),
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
