//! Reaches any relay in two hops, over a number of links that grows with the roster's square root.
//!
//! The low bits of their tags divide the relays into groups. A relay sends directly to its own
//! group, and to one or two contacts in each other group, which pass the claims on.

use std::time::Duration;

use gust_log::{Advertisement, RelayId};
use gust_wire::{
    CheckpointMessage, Claim, ConnectionId, Instant, MAX_CLAIMS_PER_MESSAGE, Priority, RelayTag,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::relay::Context;

/// Up to this roster size there is one group, and every claim goes directly to its home.
pub(super) const MAX_FULLY_LINKED_ROSTER_SIZE: usize = 64;
/// With up to this many groups, links are few enough for a second contact in each.
const MAX_DUPLICATED_GROUP_COUNT: u32 = 32;
/// A contact is chosen again after this many batches on average, since it may drop claims.
const MEAN_BATCHES_PER_CONTACT: u32 = 128;
/// A batch has failed if a dial or probe of its link is unanswered for this long: three round trips
/// on a long path. A false failure only adds claims.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Its duration covers the answers and the shown headers. Nothing else reveals a paused home, since
/// one that confirms a claim is silent too.
const FAST_PROBE: Probe = Probe {
    interval: Duration::from_secs(1),
    timeout: ANSWER_TIMEOUT,
    duration: Duration::from_secs(3),
};
/// Outside a partition, contacts fail independently and each claim takes several. Fast probes of
/// them all would add half to an idle relay's messages. The duration outlasts a partition's detection.
const SLOW_PROBE: Probe = Probe {
    interval: Duration::from_secs(10),
    timeout: Duration::MAX,
    duration: Duration::from_secs(6),
};

/// How the links of a sent batch are checked.
#[derive(Clone, Copy, Debug)]
struct Probe {
    /// Silence after which a `Ping` is sent.
    interval: Duration,
    /// Time for its answer, unless the link ends first.
    timeout: Duration,
    /// Time after the batch for which the checks go on.
    duration: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct ClaimRoutes {
    roster_generation: u64,
    /// The bits of a tag that name its group.
    group_mask: u32,
    /// The relays to which this one passes claims on. They span two groups, since a sender with
    /// another roster may use one bit fewer.
    members: FxHashMap<RelayTag, Advertisement>,
    /// By group, and by whether it is the second contact.
    contacts: FxHashMap<(u32, bool), Advertisement>,
    /// By next hop.
    batches: FxHashMap<Hop, Batch>,
    sent_batches: Vec<SentBatch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Hop {
    Home(RelayTag),
    Group(u32),
}

#[derive(Debug)]
struct Batch {
    /// The home of the first claim.
    home: Advertisement,
    claims: Vec<Claim>,
    /// It repeats claims of a failed batch.
    is_retry: bool,
}

/// A batch that may still fail.
#[derive(Debug)]
struct SentBatch {
    hop: Hop,
    batch: Batch,
    /// The links that carried it and have not failed.
    connections: SmallVec<[ConnectionId; 2]>,
    sent_at: Instant,
}

impl Context {
    pub(super) fn get_own_tag(&self) -> RelayTag {
        RelayTag::from_relay(self.control.advertisement())
    }

    /// Returns whether claims reach `home` without an intermediate relay.
    pub(super) fn is_direct(&mut self, home: RelayTag) -> bool {
        self.update_groups();
        (home.0 ^ self.get_own_tag().0) & self.claim_routes.group_mask == 0
    }

    /// Queues this relay's own `claim` for `home`.
    pub(super) fn route_claim(&mut self, home: &Advertisement, claim: Claim) {
        let hop = if self.is_direct(claim.home) {
            Hop::Home(claim.home)
        } else {
            Hop::Group(claim.home.0 & self.claim_routes.group_mask)
        };
        self.queue_claim(hop, home, claim);
    }

    /// Queues another relay's `claim`, if its home is in this relay's group.
    pub(super) fn forward_claim(&mut self, claim: Claim) {
        if let Some(home) = self.find_member(claim.home) {
            self.queue_claim(Hop::Home(claim.home), &home, claim);
        }
    }

    /// Returns the link to the relay with `tag`, if that is in this relay's group.
    pub(super) fn open_member_link(&mut self, tag: RelayTag) -> Option<ConnectionId> {
        let member = self.find_member(tag)?;
        self.open_route(&member)
    }

    /// Returns the group of the relay on `link`, unless that is this relay's own.
    pub(super) fn find_other_group(&mut self, link: ConnectionId) -> Option<u32> {
        let roster = self.control.records().roster();
        let tag = RelayTag::from_relay(roster.get(self.links.get_relay(link)?)?);
        (!self.is_direct(tag)).then_some(tag.0 & self.claim_routes.group_mask)
    }

    /// Returns the relays of this relay's group.
    pub(super) fn list_group_members(&mut self) -> Vec<Advertisement> {
        self.update_groups();
        let mut members: Vec<_> = self.claim_routes.members.values().cloned().collect();
        members.retain(|member| self.is_direct(RelayTag::from_relay(member)));
        members
    }

    /// Probes the links of recent batches, and handles the failed ones. Returns whether one failed.
    pub(super) fn check_sent_batches(&mut self) -> bool {
        let now = self.now.instant;
        let mut has_failures = false;
        for mut sent in std::mem::take(&mut self.claim_routes.sent_batches) {
            let probe = self.choose_probe(matches!(sent.hop, Hop::Group(_)));
            let mut is_unanswered = false;
            sent.connections.retain(|&mut connection| {
                let wait = self
                    .links
                    .probe_link(now, &mut self.outbox, connection, probe.interval);
                is_unanswered |= wait > Some(Duration::ZERO);
                wait.is_some_and(|wait| wait < probe.timeout)
            });
            if sent.connections.is_empty() {
                has_failures = true;
                self.handle_failed_batch(sent.hop, sent.batch);
            } else if is_unanswered || now - sent.sent_at < probe.duration {
                self.claim_routes.sent_batches.push(sent);
            }
        }
        has_failures
    }

    pub(super) fn flush_claims(&mut self) {
        for (hop, batch) in std::mem::take(&mut self.claim_routes.batches) {
            self.send_batch(hop, batch);
        }
    }

    /// Queues the claims again: for another contact, or for the substitutes of their home.
    fn handle_failed_batch(&mut self, hop: Hop, batch: Batch) {
        let Batch {
            home,
            mut claims,
            is_retry,
        } = batch;
        match hop {
            // It needs substitutes no more than a malicious home that was not detected.
            Hop::Home(_) if self.links.is_banned(self.now.instant, home.id()) => return,
            Hop::Home(tag) => self.substitutes.record_outage(self.now.instant, tag),
            Hop::Group(_) => claims.retain(|claim| self.claims.is_pending(&claim.digest)),
        }
        for claim in claims {
            if is_retry {
                self.show_to_neighbours(&claim.digest, claim.home.0 & self.claim_routes.group_mask);
            }
            self.queue_claim(hop, &home, claim);
        }
        if let Some(batch) = self.claim_routes.batches.get_mut(&hop) {
            batch.is_retry = matches!(hop, Hop::Group(_));
        }
    }

    fn queue_claim(&mut self, hop: Hop, home: &Advertisement, claim: Claim) {
        if matches!(hop, Hop::Home(tag) if self.substitutes.is_unreachable(tag)) {
            return self.handle_undelivered_claim(claim);
        }
        let batches = &mut self.claim_routes.batches;
        let batch = batches.entry(hop).or_insert_with(|| Batch {
            home: home.clone(),
            claims: Vec::new(),
            is_retry: false,
        });
        batch.claims.push(claim);
        if batch.claims.len() == MAX_CLAIMS_PER_MESSAGE
            && let Some(batch) = batches.remove(&hop)
        {
            self.send_batch(hop, batch);
        }
    }

    fn send_batch(&mut self, hop: Hop, mut batch: Batch) {
        let home = batch.home.clone();
        let relays = match hop {
            Hop::Home(_) => [Some(home), None],
            Hop::Group(group) => [
                self.find_contact(group, false).or(Some(home)),
                self.find_contact(group, true),
            ],
        };
        let connections: SmallVec<_> = relays
            .iter()
            .flatten()
            .filter_map(|relay| self.open_route(relay))
            .collect();
        self.outbox.broadcast(
            connections.as_slice().into(),
            CheckpointMessage::Claims(batch.claims.clone()),
            Priority::Control,
        );
        batch.claims.shrink_to_fit();
        self.claim_routes.sent_batches.push(SentBatch {
            hop,
            batch,
            connections,
            sent_at: self.now.instant,
        });
    }

    fn open_route(&mut self, relay: &Advertisement) -> Option<ConnectionId> {
        let now = self.now.instant;
        let connection = self
            .links
            .can_dial(now, relay.id())
            .then(|| self.open_link(relay))?;
        self.links.keep_open(now, connection);
        Some(connection)
    }

    pub(super) fn find_member(&mut self, tag: RelayTag) -> Option<Advertisement> {
        self.update_groups();
        self.claim_routes.members.get(&tag).cloned()
    }

    fn find_contact(&mut self, group: u32, is_second: bool) -> Option<Advertisement> {
        if is_second && self.claim_routes.group_mask >= MAX_DUPLICATED_GROUP_COUNT {
            return None;
        }
        if let Some(contact) = self.claim_routes.contacts.get(&(group, is_second))
            && self.is_usable_contact(contact.id())
            && self.rng.u32(..MEAN_BATCHES_PER_CONTACT) != 0
        {
            return Some(contact.clone());
        }
        let other = self.claim_routes.contacts.get(&(group, !is_second));
        let contact = self.choose_contact(group, other.map(|other| other.id()))?;
        self.claim_routes
            .contacts
            .insert((group, is_second), contact.clone());
        Some(contact)
    }

    fn is_usable_contact(&self, relay: RelayId) -> bool {
        !self.links.is_suspected(relay)
            && self.links.get_answer_wait(self.now.instant, relay) < self.choose_probe(true).timeout
    }

    fn choose_probe(&self, is_contact: bool) -> Probe {
        if is_contact && !self.claims.is_partitioned() {
            SLOW_PROBE
        } else {
            FAST_PROBE
        }
    }

    /// Prefers a relay that this one has dialled and just heard from. An adversary chooses who dials
    /// in. In a partition it next prefers the domains that the overlay still reaches.
    fn choose_contact(&mut self, group: u32, excluded: Option<RelayId>) -> Option<Advertisement> {
        let (roster, mut rng) = (self.control.records().roster(), self.rng.fork());
        let heard_from = if self.claims.is_partitioned() {
            self.now.instant - ANSWER_TIMEOUT
        } else {
            Instant::default()
        };
        roster
            .iter_group(self.claim_routes.group_mask, group)
            .filter(|relay| Some(relay.id()) != excluded && self.is_usable_contact(relay.id()))
            .max_by_key(|relay| {
                let is_linked = self.links.has_answered_since(relay.id(), heard_from);
                let is_domain_reached =
                    self.claims.is_partitioned() && self.control.is_domain_reached(relay.domain());
                (is_linked, is_domain_reached, rng.u32(..))
            })
            .cloned()
    }

    fn update_groups(&mut self) {
        let roster = self.control.records().roster();
        if self.claim_routes.roster_generation == roster.generation() {
            return;
        }
        let (mask, own_tag) = (compute_group_count(roster.len()) - 1, self.get_own_tag());
        let routes = &mut self.claim_routes;
        (routes.roster_generation, routes.group_mask) = (roster.generation(), mask);
        routes.members = roster
            .iter_group(mask >> 1, own_tag.0 & mask >> 1)
            .map(|relay| (RelayTag::from_relay(relay), relay.clone()))
            .collect();
        routes.contacts.retain(|&(group, _), contact| {
            roster.get(contact.id()) == Some(contact)
                && RelayTag::from_relay(contact).0 & mask == group
        });
    }
}

/// Rounds up, since most contacts are reached over links that media needs anyway.
fn compute_group_count(roster_size: usize) -> u32 {
    if roster_size <= MAX_FULLY_LINKED_ROSTER_SIZE {
        return 1;
    }
    roster_size.isqrt().next_power_of_two() as u32
}
