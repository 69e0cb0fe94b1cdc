//! Proofs that a revocation has cleared, pulled during a catch-up and verified after it.
//!
//! Such a proof marks nothing, but has three or four signatures. It joins the record set, and is
//! stored or sent, only once it has been verified. See `journal/control-overlay.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ChannelId, ControlRecord, RecordKind};
use gust_wire::{ConnectionId, Instant, Now, Outbox};

use super::flood::Arrival;
use super::tree::RecordTree;
use super::{ControlPlane, RecordSet, TICK_INTERVAL};

/// Proofs verified at once, which delays other work by about 1 ms.
const BATCH_SIZE: usize = 8;
/// Interval between batches: a quarter of a core, and about 20 s for 30,000 proofs.
const BATCH_INTERVAL: Duration = Duration::from_millis(5);

/// It holds at most one proof for each floor in the record set.
#[derive(Debug)]
pub(super) struct PostponedProofs {
    /// The record set and the proofs. Reconciliation uses it, so that no proof is pulled twice.
    pub tree: RecordTree,
    /// Each with its sender.
    proofs: BTreeMap<ChannelId, (ConnectionId, ControlRecord)>,
    pub next_batch_at: Instant,
}

/// Returns the tree of every record that the relay has pulled, verified or not.
pub(super) fn get_pulled_tree<'a>(
    postponed: Option<&'a PostponedProofs>,
    records: &'a RecordSet,
) -> &'a RecordTree {
    postponed.map_or(&records.tree, |postponed| &postponed.tree)
}

impl ControlPlane {
    /// Returns the records of `channel` in the registers `kinds`, of which `Conflict` is the last,
    /// and then its attributes.
    pub(super) fn collect_records(
        &self,
        channel: ChannelId,
        kinds: &[RecordKind],
    ) -> Vec<ControlRecord> {
        let mut records = self.records.collect_registers(channel, kinds);
        if let Some(postponed) = &self.postponed
            && let Some((_, proof)) = postponed.proofs.get(&channel)
            && self.records.is_improved_by(proof)
            && proof.verify(&[]).is_ok()
        {
            records.retain(|record| record.key() != proof.key());
            records.push(proof.clone());
        }
        records.extend(self.records.iter_channel_attributes(channel).cloned());
        records
    }

    /// Keeps `record` for later if it is a cleared proof, and returns whether it did.
    pub(super) fn postpone_proof(
        &mut self,
        now: Instant,
        sender: ConnectionId,
        record: &ControlRecord,
    ) -> bool {
        let ControlRecord::Conflict(proof) = record else {
            return false;
        };
        let channel = proof.channel();
        if self.catch_up.is_none() || record.version() >= self.records.floor(channel) {
            return false;
        }
        let postponed = self.postponed.get_or_insert_with(|| PostponedProofs {
            tree: self.records.tree.clone(),
            proofs: BTreeMap::new(),
            next_batch_at: now + TICK_INTERVAL,
        });
        // A second proof is verified at once, so an invalid one neither replaces nor blocks it.
        let is_first = !postponed.proofs.contains_key(&channel);
        if is_first {
            postponed.proofs.insert(channel, (sender, record.clone()));
            postponed.tree.insert(record.clone());
        }
        is_first
    }

    /// Verifies a batch if one is due.
    pub(super) fn verify_postponed_proofs(&mut self, now: Now, outbox: &mut Outbox) {
        let is_due = |postponed: &&mut PostponedProofs| postponed.next_batch_at <= now.instant;
        let Some(postponed) = self.postponed.as_mut().filter(is_due) else {
            return;
        };
        let interval = if self.catch_up.is_some() {
            TICK_INTERVAL
        } else {
            BATCH_INTERVAL
        };
        postponed.next_batch_at = now.instant + interval;
        let proofs = std::iter::from_fn(|| postponed.proofs.pop_first());
        let batch: Vec<_> = proofs.take(BATCH_SIZE).collect();
        self.postponed
            .take_if(|postponed| postponed.proofs.is_empty());
        for (_, (sender, proof)) in batch {
            if self.records.is_improved_by(&proof) {
                match proof.verify(&[]) {
                    Ok(()) => {
                        self.accept_record(now, outbox, proof, Some(sender), Arrival::Reconciled)
                    }
                    Err(reason) => self.reject_peer(now, outbox, sender, reason),
                }
            }
        }
    }
}
