//! The part of the roster that a publisher knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use gust_log::{
    Advertisement, ChannelId, ControlRecord, Denial, PublicKey, RankKey, Rejection, Signed,
    compute_storage_order, count_domains,
};
use gust_wire::MAX_RELAYS_PER_MESSAGE;

/// Entries kept of the storage order.
pub(crate) const MAX_ORDER_LENGTH: usize = MAX_RELAYS_PER_MESSAGE;
/// Entries kept of the random sample.
const MAX_SAMPLE_LENGTH: usize = 24;

/// Verified roster entries, merged from several relays. A relay can omit entries but cannot forge
/// a rank, so one honest answer yields the true order.
#[derive(Debug)]
pub(crate) struct Directory {
    channel: ChannelId,
    authorities: Arc<[PublicKey]>,
    order: Vec<Advertisement>,
    sample: Vec<Advertisement>,
    denials: BTreeMap<PublicKey, Signed<Denial>>,
}

impl Directory {
    pub fn new(channel: ChannelId, authorities: Arc<[PublicKey]>) -> Self {
        Self {
            channel,
            authorities,
            order: Vec::new(),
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

    /// Returns relays that other relays drew at random.
    pub fn sample(&self) -> &[Advertisement] {
        &self.sample
    }

    pub fn domain_count(&self) -> usize {
        count_domains(self.order.iter().map(|relay| relay.domain()))
    }

    /// Verifies `relays` and ranks them in the storage order.
    pub fn extend_order(&mut self, relays: Vec<Advertisement>) -> Result<(), Rejection> {
        let relays = self.verify_new(relays, &self.order)?;
        if !relays.is_empty() {
            merge_relays(&mut self.order, relays);
            let keys: Vec<_> = self
                .order
                .iter()
                .map(|relay| RankKey::from(relay.certificate.content()))
                .collect();
            let indices = compute_storage_order(self.channel, &keys, MAX_ORDER_LENGTH);
            self.order = indices
                .iter()
                .map(|&index| self.order[index].clone())
                .collect();
        }
        Ok(())
    }

    /// Verifies `relays` and adds them to the sample, displacing its oldest entries.
    pub fn extend_sample(&mut self, relays: Vec<Advertisement>) -> Result<(), Rejection> {
        let relays = self.verify_new(relays, &self.sample)?;
        merge_relays(&mut self.sample, relays);
        self.sample
            .drain(..self.sample.len().saturating_sub(MAX_SAMPLE_LENGTH));
        Ok(())
    }

    /// Verifies and stores a deny-list entry. Returns whether it newly expels its subject.
    pub fn apply_denial(&mut self, denial: &Signed<Denial>) -> Result<bool, Rejection> {
        if self
            .denials
            .get(&denial.subject)
            .is_some_and(|known| known.serial >= denial.serial)
        {
            return Ok(false);
        }
        ControlRecord::Denial(denial.clone()).verify(&self.authorities)?;
        self.denials.insert(denial.subject, denial.clone());
        for relays in [&mut self.order, &mut self.sample] {
            relays.retain(|relay| !denial.is_denied || relay.id() != denial.subject.into());
        }
        Ok(denial.is_denied)
    }

    /// Returns the entries of `relays` that are not denied and are newer than those in `known`.
    fn verify_new(
        &self,
        mut relays: Vec<Advertisement>,
        known: &[Advertisement],
    ) -> Result<Vec<Advertisement>, Rejection> {
        relays.truncate(MAX_RELAYS_PER_MESSAGE);
        relays.retain(|relay| {
            self.denials
                .get(&relay.id().into())
                .is_none_or(|denial| !denial.is_denied)
                && !known
                    .iter()
                    .any(|entry| entry.id() == relay.id() && entry.serial >= relay.serial)
        });
        relays
            .iter()
            .try_for_each(|relay| relay.verify(&self.authorities))?;
        Ok(relays)
    }
}

fn merge_relays(known: &mut Vec<Advertisement>, relays: Vec<Advertisement>) {
    for relay in relays {
        known.retain(|entry| entry.id() != relay.id());
        known.push(relay);
    }
}
