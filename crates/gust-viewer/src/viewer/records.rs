//! Holds play back until the control links have sent the channel's records, and passes those on to the
//! relays that lack them. The viewer may be the only honest node on their side of a partition.

use std::time::Duration;

use gust_log::{ChannelControl, ConflictProof, ControlRecord};
use gust_wire::{ConnectionId, ControlMessage, Instant, ReferralReason};

use super::link::Link;
use super::pool::Pool;
use super::record_quorum::RecordQuorum;
use super::timeline::Timeline;

/// Longest wait for the control links' records before the first part plays: without it, the nearest
/// relay could play a revoked key before a more distant one reports the revocation.
const RECORDS_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same once most control links have answered.
const MAJORITY_RECORDS_TIMEOUT: Duration = Duration::from_millis(900);
/// The same for the last control link, unless the identity key proves the broadcast. It covers a lost
/// packet on a long path, and leaves time to become `Live` within 5 s.
pub(super) const SLOW_LINK_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Debug, Default)]
pub(super) struct RecordExchange {
    /// Present until parts may play.
    quorum: Option<Box<RecordQuorum>>,
    is_awaiting_quorum: bool,
    /// The control links have sent the channel's records, or have had time to.
    has_records: bool,
    /// No slower control link is awaited either.
    may_play: bool,
    /// When the floor or the proof last improved.
    applied_at: Instant,
    /// The links that have sent or been sent the current floor (`false`) or proof (`true`).
    holders: Vec<(ConnectionId, bool)>,
}

impl RecordExchange {
    /// Creates the exchange of a session. A raid `has_records` from the start.
    pub fn new(has_records: bool) -> Self {
        Self {
            has_records,
            may_play: has_records,
            ..Self::default()
        }
    }

    pub fn has_records(&self) -> bool {
        self.has_records
    }

    /// Returns whether play waits for further relays, although some have sent the records.
    pub fn is_awaiting_quorum(&self) -> bool {
        self.is_awaiting_quorum
    }

    /// Returns whether parts may play. A publisher with the identity key ends its broadcast at a
    /// revocation, so that key's freshness proof ends the wait for a slow link.
    pub fn check_play_allowed(&mut self, now: Instant, pool: &Pool, timeline: &Timeline) -> bool {
        if self.may_play {
            return true;
        }
        self.has_records = self.has_records || have_records_arrived(now, pool, timeline);
        let answered = pool.filter_links(|link| link.subscription.has_answered());
        let requested_at = answered
            .map(|(_, link)| link.subscription.first_requested_at())
            .min();
        let is_proven = (timeline.find_edge(now))
            .is_some_and(|edge| timeline.clock.has_identity_proof(edge.header.broadcast));
        let is_awaited = |link: &Link| {
            link.is_control()
                && !link.subscription.has_answered()
                && !link.is_silent_for(now, SLOW_LINK_TIMEOUT)
                && (link.is_connected() || !link.has_switched)
        };
        let has_waited = now >= requested_at.unwrap_or(timeline.started_at()) + SLOW_LINK_TIMEOUT
            || !pool.links.iter().any(is_awaited);
        let quorum = self.quorum.get_or_insert_default();
        quorum.observe_links(now, pool);
        // A rewind through relays that cannot catch up gets its records from the fetch.
        let has_quorum = requested_at.is_none() && !quorum.has_answer() && timeline.is_rewinding()
            || quorum.is_reached(now, pool);
        self.may_play = self.has_records && (is_proven || has_waited && has_quorum);
        if self.may_play {
            self.quorum = None;
        }
        self.is_awaiting_quorum = self.has_records && has_waited && !self.may_play;
        self.may_play
    }

    /// Records that `record` has replaced the version that the relays had.
    pub fn record_update(&mut self, now: Instant, record: &ControlRecord) {
        self.holders.retain(|&(_, kind)| kind != is_proof(record));
        self.applied_at = now;
    }

    /// Records that the relay on `connection` sent `record`, unless `control` holds a higher version.
    pub fn record_holder(
        &mut self,
        connection: ConnectionId,
        record: &ControlRecord,
        control: &ChannelControl,
    ) {
        let version = match record {
            ControlRecord::Conflict(_) => control.proof().map(ConflictProof::lower_serial),
            _ => Some(control.floor()),
        };
        if Some(record.version()) >= version {
            self.insert_holder(connection, record);
        }
    }

    /// Sends the records of `control` to the relays that lack them, and should have had them by now.
    pub fn send_overdue_records(
        &mut self,
        now: Instant,
        control: &ChannelControl,
        pool: &mut Pool,
    ) {
        let applied_at = self.applied_at;
        self.send_records(control, pool, |link| {
            now - link.subscription.first_requested_at().max(applied_at) >= RECORDS_TIMEOUT
        });
    }

    /// Sends the records of `control` to the relays that lack them and match `predicate`.
    pub fn send_records(
        &mut self,
        control: &ChannelControl,
        pool: &mut Pool,
        predicate: impl Fn(&Link) -> bool,
    ) {
        self.holders
            .retain(|&(connection, _)| pool.find_index(connection).is_some());
        for record in control.to_records() {
            for link in pool
                .links
                .iter()
                .filter(|link| link.is_connected() && predicate(link))
            {
                if self.insert_holder(link.connection, &record) {
                    pool.outbox.send_control(
                        link.connection,
                        ControlMessage::Records(vec![record.clone()]),
                    );
                }
            }
        }
    }

    fn insert_holder(&mut self, connection: ConnectionId, record: &ControlRecord) -> bool {
        let holder = (connection, is_proof(record));
        let is_new = !self.holders.contains(&holder);
        self.holders.extend(is_new.then_some(holder));
        is_new
    }
}

fn is_proof(record: &ControlRecord) -> bool {
    matches!(record, ControlRecord::Conflict(_))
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
