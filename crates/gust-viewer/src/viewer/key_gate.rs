//! Decides whether enough relays have sent a channel's records for a key that is not known to be revoked to be
//! used: for parts, raids and the profile alike. See `journal/key-gate.md`.

use std::time::Duration;

use gust_log::{Delegation, Signed};
use gust_wire::{Instant, ReferralReason};

use super::link::Link;
use super::pool::Pool;
use super::record_quorum::RecordQuorum;
use super::timeline::Timeline;

/// Wait for the records of control links that can still answer in time: without it, the nearest relay could
/// play a revoked key before a more distant one reports the revocation.
pub(super) const RECORDS_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same once most control links have answered.
const MAJORITY_RECORDS_TIMEOUT: Duration = Duration::from_millis(900);
/// The same for any control link. It covers a lost packet on a long path, and leaves time to become `Live` within 5 s.
pub(crate) const SLOW_LINK_TIMEOUT: Duration = Duration::from_millis(2500);
/// Control links that the identity key need not wait for, once all the others have answered.
pub(super) const TOLERATED_SLOW_COUNT: usize = 1;

/// What the relays' answers have established in one session.
#[derive(Debug, Default)]
pub(super) struct KeyGate {
    /// Present until `has_second_answer`.
    quorum: Option<Box<RecordQuorum>>,
    /// Some control link has sent the records, and the others have missed their usual time. Only a read
    /// quorum allows a key at this point.
    has_answer: bool,
    /// The control links have sent the records, or have had time to. That suffices for the identity key.
    has_records: bool,
    /// The serial of an automatic key that signs a broadcast which the identity key proves to be running. Its publisher
    /// would have ended that at a revocation, so this allows any higher serial, and the automatic keys before it.
    proven_serial: Option<u64>,
    /// No slower control link is awaited.
    has_waited: bool,
    /// The silent relays no longer outweigh those that answered. That suffices for an automatic key.
    has_quorum: bool,
    /// That quorum is not a single relay among several. An exported key needs this.
    has_second_answer: bool,
    /// The session has started a source check, and waits for it.
    is_checking_sources: bool,
    /// A rewind through relays that cannot catch up gets its records from the fetch. One holder may supply
    /// those, so an exported key waits for the subscriptions to the holders, or for a read quorum.
    relies_on_fetch: bool,
}

impl KeyGate {
    /// Creates the gate of a session. A raid `has_records` from the start.
    pub fn new(has_records: bool) -> Self {
        Self {
            has_answer: has_records,
            has_records,
            has_waited: has_records,
            has_quorum: has_records,
            has_second_answer: has_records,
            ..Self::default()
        }
    }

    pub fn has_answer(&self) -> bool {
        self.has_answer
    }

    pub fn has_records(&self) -> bool {
        self.has_records
    }

    /// Returns whether the usual wait is over, so that a key which may not be used lacks further relays.
    pub fn is_overdue(&self) -> bool {
        self.has_waited && !self.is_checking_sources
    }

    /// Returns whether some key may be used.
    pub fn allows_some_key(&self) -> bool {
        self.has_quorum || self.proven_serial.is_some()
    }

    /// Returns whether the key of `delegation` may be used.
    pub fn allows_key(&self, delegation: &Signed<Delegation>) -> bool {
        let has_answers = match delegation.may_sign_freshness() {
            true => self.has_second_answer,
            false => self.has_quorum,
        };
        self.is_proven(delegation) || has_answers && !self.is_checking_sources
    }

    /// The same for a segment from the archive.
    pub fn allows_saved_key(&self, delegation: &Signed<Delegation>) -> bool {
        self.allows_key(delegation)
            || self.relies_on_fetch && !self.is_checking_sources && !delegation.may_sign_freshness()
    }

    /// Returns whether the key of `delegation` may have leaked, and no proof rules out its revocation.
    pub fn needs_source_check(&self, delegation: &Signed<Delegation>) -> bool {
        delegation.may_sign_freshness() && !self.is_proven(delegation)
    }

    pub fn set_checking_sources(&mut self, is_checking_sources: bool) {
        self.is_checking_sources = is_checking_sources;
    }

    fn is_proven(&self, delegation: &Signed<Delegation>) -> bool {
        (self.proven_serial)
            .is_some_and(|serial| serial <= delegation.serial || !delegation.may_sign_freshness())
    }

    /// Counts the answers that `pool` has received.
    pub fn observe_links(&mut self, now: Instant, pool: &Pool, timeline: &Timeline) {
        if !self.has_second_answer {
            self.count_answers(now, pool, timeline);
        }
        if self.has_records
            && self.proven_serial.is_none()
            && let Some(edge) = timeline.find_edge(now)
            && !edge.header.delegation.may_sign_freshness()
            && timeline.clock.has_identity_proof(edge.header.broadcast)
        {
            self.proven_serial = Some(edge.header.serial());
        }
    }

    fn count_answers(&mut self, now: Instant, pool: &Pool, timeline: &Timeline) {
        let answered = pool.filter_links(|link| link.subscription.has_answered());
        let requested_at = answered
            .map(|(_, link)| link.subscription.first_requested_at())
            .min();
        let awaited_count = pool.count_links(|link| {
            link.is_control()
                && !link.has_sent_records()
                && !link.is_silent_for(now, SLOW_LINK_TIMEOUT)
                && (link.is_connected() || !link.has_switched)
        });
        let has_waited = awaited_count == 0
            || now >= requested_at.unwrap_or(timeline.started_at()) + SLOW_LINK_TIMEOUT;
        let answer_count = pool.count_links(|link| link.is_control() && link.has_sent_records());
        let has_enough_answers =
            awaited_count <= TOLERATED_SLOW_COUNT && answer_count * 2 > pool.control_link_target();
        self.has_answer = self.has_answer || have_records_arrived(now, pool, timeline);
        self.has_records |= self.has_answer && (has_waited || has_enough_answers);
        let quorum = self.quorum.get_or_insert_default();
        quorum.observe_links(now, pool);
        let has_waited = self.has_records && has_waited;
        self.has_waited |= has_waited;
        self.relies_on_fetch = has_waited
            && (self.relies_on_fetch
                || requested_at.is_none() && !quorum.has_answer() && timeline.is_rewinding());
        if has_waited && quorum.is_reached(now, pool) {
            self.has_quorum = true;
            self.has_second_answer = quorum.count_answers() > 1 || pool.has_single_relay();
            self.quorum.take_if(|_| self.has_second_answer);
        }
    }
}

fn have_records_arrived(now: Instant, pool: &Pool, timeline: &Timeline) -> bool {
    // Relays that cannot catch up still serve their archive, and the fetch brings their records.
    let is_unsynchronized =
        |link: &Link| link.subscription.refusal() == Some(ReferralReason::Unsynchronized);
    if timeline.is_rewinding()
        && now - timeline.started_at() >= RECORDS_TIMEOUT * 2
        && pool.links.iter().any(is_unsynchronized)
        && pool
            .links
            .iter()
            .all(|link| !link.subscription.has_answered())
    {
        return true;
    }
    let answer_count =
        pool.count_links(|link| link.is_control() && link.subscription.has_answered());
    let has_majority = answer_count * 2 > pool.control_link_target();
    let timeout = if has_majority {
        MAJORITY_RECORDS_TIMEOUT
    } else {
        RECORDS_TIMEOUT
    };
    let reports_reachable = pool.links.iter().any(|link| link.is_reachable);
    let is_awaited = |link: &Link| {
        let due_at = if link.replaces_banned {
            // The banned relay could have hidden a revocation unnoticed, so this wait would add no safety.
            now
        } else if link.is_connected() {
            link.subscription.first_requested_at() + compute_records_timeout(link)
        } else if link.has_switched {
            now
        } else if reports_reachable && !link.is_reachable {
            // An answer takes three round trips, so it cannot be in time if the first takes longer than this.
            link.dialled_at() + timeout / 3
        } else {
            link.dialled_at() + timeout
        };
        link.is_control() && !link.subscription.has_answered() && (!has_majority || now < due_at)
    };
    let is_complete =
        !pool.links.iter().any(is_awaited) && (has_majority || !pool.is_discovering());
    // The timeout runs from the first answered request, since the network may have been down.
    // No referral for this channel chose a link of the previous session, so its answer counts too.
    let answered =
        pool.filter_links(|link| !link.is_referred() && link.subscription.has_answered());
    let requested_at = answered
        .map(|(_, link)| link.subscription.first_requested_at())
        .min();
    requested_at.is_some_and(|requested_at| is_complete || now - requested_at >= timeout)
}

/// Returns how long a connected control link has to answer a subscription with its records.
pub(super) fn compute_records_timeout(link: &Link) -> Duration {
    link.round_trip() * 2 + Duration::from_millis(100)
}
