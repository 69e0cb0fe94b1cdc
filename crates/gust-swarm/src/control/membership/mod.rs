//! Keeps this relay's own lease and address current, and lets the leases of others lapse.
//! See `docs/membership.md`.

mod address;
mod dial_back;
mod majority;
mod marker;
mod reachability;

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Advertisement, DEPARTURE_LEAD_SECONDS, LeaseDuration, LeaseStanding, RelayId, RelayLease,
};
use gust_wire::{ConnectionId, ControlMessage, DialBackOutcome, Input, Instant, Now, Outbox};
use rustc_hash::FxHashMap;

use address::AddressLearner;
pub use address::UNKNOWN_ADDRESS;
use dial_back::{DialBackService, Requester};
use majority::Majority;
use marker::DiskRecovery;
pub(crate) use marker::DiskState;
pub use marker::MembershipMarker;
use reachability::ReachabilityCheck;

use super::overlay::Overlay;
use super::{ControlConfig, QuorumObstacle, RecordSet};

/// A renewal is due after a random share of the interval between these, so that relays drift apart.
const RENEWAL_PERCENT: std::ops::RangeInclusive<u32> = 75..=100;

#[derive(Debug)]
pub(super) struct Membership {
    duration: LeaseDuration,
    started_at: Instant,
    /// The version of the relay's own lease on its disk at the start.
    stored_version: Option<u64>,
    /// The relay's latest lease is a departure that the operator has signed during this run.
    has_departed: bool,
    was_synchronized: bool,
    /// The wall clock at the last call of [`Self::redate_future_leases`].
    clock_seconds: u64,
    majority: Majority,
    recovery: DiskRecovery,
    check: ReachabilityCheck,
    dial_backs: DialBackService,
    /// `None` if the operator has configured the address.
    learner: Option<AddressLearner>,
    /// The source addresses of the accepted connections of relays.
    peer_addresses: FxHashMap<ConnectionId, IpAddr>,
    /// The age at which the current lease is renewed.
    renewal_age: Duration,
    rng: fastrand::Rng,
}

/// What [`Membership`] borrows during a call.
pub(super) struct Environment<'a> {
    pub now: Now,
    pub outbox: &'a mut Outbox,
    pub own: &'a Advertisement,
    pub overlay: &'a Overlay,
    pub records: &'a RecordSet,
}

/// A record that the relay must sign and publish.
pub(super) enum Change {
    Lease(RelayLease),
    Address(Arc<str>),
}

impl Membership {
    pub fn new(
        now: Now,
        config: &ControlConfig,
        records: &mut RecordSet,
        mut rng: fastrand::Rng,
    ) -> Self {
        let (duration, own_id) = (config.network.lease, config.advertisement.id());
        Self {
            duration,
            started_at: now.instant,
            stored_version: (records.get_lease(own_id)).map(|lease| lease.signed_at_seconds),
            has_departed: false,
            was_synchronized: false,
            clock_seconds: u64::MAX,
            majority: Majority::new(now, duration, own_id, records),
            recovery: DiskRecovery::new(now, own_id, &config.network, config.marker, records),
            check: ReachabilityCheck::new(duration, rng.fork()),
            dial_backs: DialBackService::new(duration),
            learner: config.learned_port.map(AddressLearner::new),
            peer_addresses: FxHashMap::default(),
            renewal_age: duration.get_renewal_interval(),
            rng,
        }
    }

    pub fn duration(&self) -> LeaseDuration {
        self.duration
    }

    /// Returns why the relay is not in the majority, if it is not.
    pub fn find_obstacle(&self) -> Option<QuorumObstacle> {
        if self.disk_state() == DiskState::Lost {
            Some(QuorumObstacle::StateLost)
        } else if !self.majority.is_in_majority() {
            Some(QuorumObstacle::Minority {
                heard_count: self.majority.heard_count,
                member_count: self.majority.member_count,
            })
        } else {
            (self.recovery.awaits_relays()).then_some(QuorumObstacle::AuthorityChange)
        }
    }

    pub fn is_in_majority(&self) -> bool {
        self.find_obstacle().is_none()
    }

    pub fn disk_state(&self) -> DiskState {
        self.recovery.state()
    }

    /// See [`DiskRecovery::complete_recovery`].
    pub fn complete_recovery(&mut self) {
        self.recovery.complete_recovery();
    }

    /// See [`DiskRecovery::poll_marker`].
    pub fn poll_marker(
        &mut self,
        own: &Advertisement,
        records: &RecordSet,
    ) -> Option<MembershipMarker> {
        self.recovery.poll_marker(own, records)
    }

    pub fn has_joined_running_network(&self, now: Now, records: &RecordSet) -> bool {
        self.majority.has_joined_running_network(now, records)
    }

    pub fn is_unreachable(&self) -> bool {
        self.check.is_unreachable()
    }

    /// See [`ReachabilityCheck::is_address_taken`].
    pub fn is_address_taken(&self) -> bool {
        self.check.is_address_taken()
    }

    pub fn has_departed(&self) -> bool {
        self.has_departed
    }

    /// Records a new lease of this relay. It obeys no departure from before its start, and so joins again.
    pub fn record_own_lease(&mut self, now: Now, lease: &RelayLease) {
        // The wall clock may have stepped since the start.
        let uptime_ms = (now.instant - self.started_at).as_millis() as u64;
        let start_seconds = now.unix_ms.saturating_sub(uptime_ms) / 1000;
        // An earlier run's departure from the same second arrives with the first catch-up.
        let first_version =
            start_seconds + DEPARTURE_LEAD_SECONDS + u64::from(!self.was_synchronized);
        self.has_departed = lease.standing == LeaseStanding::Departed
            && lease.signed_at_seconds >= first_version
            && Some(lease.signed_at_seconds) != self.stored_version;
    }

    /// Redates the leases from the future after a start or a step back of the clock. Returns whether there were any.
    pub fn redate_future_leases(&mut self, now: Now, records: &mut RecordSet) -> bool {
        let now_seconds = now.unix_ms / 1000;
        now_seconds < std::mem::replace(&mut self.clock_seconds, now_seconds)
            && records.redate_future_leases(self.duration, now.unix_ms)
    }

    /// Returns what a relay that learns its address advertises instead of the configured one.
    pub fn restore_address(&self, previous: &str) -> Option<Arc<str>> {
        self.learner.as_ref()?.restore_address(previous)
    }

    pub fn handle_address_change(&mut self) {
        self.check.handle_address_change();
    }

    /// Checks whether `records` have the state that the relay has lost. Like a minority, it waits 48 leases at most.
    pub fn update_disk_state(&mut self, records: &RecordSet) {
        self.recovery.update_state(records);
        if self.majority.running_time() >= self.duration.get_minority_timeout() {
            self.recovery.abandon_state();
        }
    }

    /// See [`Majority::update`].
    pub fn update_majority(&mut self, now: Now, records: &mut RecordSet, is_synchronized: bool) {
        self.was_synchronized |= is_synchronized;
        let has_roster = is_synchronized && self.disk_state() != DiskState::Lost;
        self.majority.update(now, records, has_roster);
    }

    pub fn record_peer_address(&mut self, connection: ConnectionId, ip: IpAddr) {
        self.peer_addresses.insert(connection, ip);
    }

    /// Tells a neighbour that has dialled this relay from which address it did.
    pub fn report_peer_address(&mut self, outbox: &mut Outbox, connection: ConnectionId) {
        if let Some(ip) = self.peer_addresses.remove(&connection) {
            let ip = match ip {
                IpAddr::V4(ip) => ip.to_ipv6_mapped(),
                IpAddr::V6(ip) => ip,
            };
            outbox.send_control(connection, ControlMessage::ObservedAddress(ip.octets()));
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.peer_addresses.remove(&connection);
        if let Some(learner) = &mut self.learner {
            learner.remove_connection(connection);
        }
    }

    /// Returns whether `input` belongs to a connection that this relay opened to dial another back.
    pub fn handle_input(&mut self, outbox: &mut Outbox, input: &Input) -> bool {
        self.dial_backs.handle_input(outbox, input)
    }

    /// Handles `DialBack` on a connection that TLS authenticated as that of `neighbour`.
    pub fn handle_arrival(&mut self, neighbour: RelayId, address: &str) {
        (self.check).record_outcome(neighbour, address, DialBackOutcome::Reached);
    }

    /// Handles `RequestDialBack`, `DialBackResult` and `ObservedAddress`.
    pub fn handle_message(
        &mut self,
        environment: Environment,
        connection: ConnectionId,
        message: ControlMessage,
    ) {
        let link = environment.overlay.links.get(&connection);
        let neighbour = link
            .filter(|link| link.is_established())
            .and_then(|link| link.contact.id);
        match (message, neighbour) {
            (ControlMessage::RequestDialBack(subject), _) => {
                let requester = if neighbour == Some(subject) {
                    Requester::Subject
                } else {
                    Requester::Client
                };
                let relay = (environment.records.roster().get(subject))
                    .filter(|relay| relay.id() != environment.own.id());
                let (now, outbox) = (environment.now.instant, environment.outbox);
                (self.dial_backs).handle_request(now, outbox, connection, requester, relay);
            }
            (ControlMessage::DialBackResult { address, outcome }, Some(neighbour)) => match outcome
            {
                DialBackOutcome::Reached => self.check.record_reported_success(neighbour, &address),
                _ => self.check.record_outcome(neighbour, &address, outcome),
            },
            (ControlMessage::ObservedAddress(octets), _) => {
                let ip = Ipv6Addr::from(octets).to_canonical();
                if let Some(learner) = &mut self.learner
                    && link.is_some_and(|link| link.is_outbound())
                    && learner.record_report(connection, ip, &environment.own.address)
                {
                    self.check.doubt_address();
                }
            }
            _ => {}
        }
    }

    /// Ends the dial-backs to other relays that have timed out.
    pub fn expire_dial_backs(&mut self, now: Instant, outbox: &mut Outbox, is_late: bool) {
        self.dial_backs.expire_dials(now, outbox, is_late);
    }

    /// Advances the renewal of a synchronized member's lease.
    pub fn renew_lease(&mut self, environment: Environment, is_late: bool) -> Option<Change> {
        let Environment {
            now,
            outbox,
            own,
            overlay,
            records,
        } = environment;
        let choose_address = |learner: &Option<AddressLearner>| {
            let address = learner.as_ref()?.choose_address(overlay, &own.address)?;
            Some(Change::Address(address))
        };
        if self.has_departed {
            return None;
        }
        if *own.address == *UNKNOWN_ADDRESS {
            return choose_address(&self.learner);
        }
        let held = records.get_lease(own.id());
        let current = held.filter(|_| records.roster().is_ranked(own.id()));
        let standing = match current.map(|lease| lease.standing) {
            Some(LeaseStanding::Member) => LeaseStanding::Member,
            _ if self.majority.is_in_majority() => LeaseStanding::Member,
            _ => LeaseStanding::Provisional,
        };
        let version = RelayLease::compute_next_version(held, self.duration, now.unix_ms);
        let can_sign = self.disk_state() != DiskState::Lost
            && !self.duration.is_in_future(version, now.unix_ms);
        let is_redated = records
            .roster_table()
            .get_version(own.id().into())
            .lease
            .is_none();
        let is_due = can_sign
            && current.is_none_or(|lease| {
                let age_ms = now
                    .unix_ms
                    .abs_diff(lease.signed_at_seconds.saturating_mul(1000));
                lease.standing != standing
                    || Duration::from_millis(age_ms) >= self.renewal_age
                    || is_redated
                    || self.is_renewal_awaited(lease, overlay, records)
            });
        self.check
            .start_round(now.instant, outbox, overlay, own, is_due);
        let is_alone = || {
            overlay.responsive_connections().next().is_none()
                && records.roster().ranks_no_other(own.id())
        };
        let standing = match self
            .check
            .advance_round(now.instant, outbox, own.id(), is_late)
        {
            Some(DialBackOutcome::Reached) if is_due => standing,
            Some(DialBackOutcome::Failed) => {
                if let Some(change) = choose_address(&self.learner) {
                    return Some(change);
                }
                // A current lease runs out by itself, since the fault may be brief.
                let is_stated = held.is_some_and(|lease| !lease.standing.is_ranked());
                (can_sign && self.is_unreachable() && current.is_none() && !is_stated)
                    .then_some(LeaseStanding::Unreachable)?
            }
            None if is_due && is_alone() => standing,
            _ => return None,
        };
        self.renewal_age =
            self.duration.get_renewal_interval() * self.rng.u32(RENEWAL_PERCENT) / 100;
        let now_seconds = now.unix_ms / 1000;
        Some(Change::Lease(RelayLease {
            relay: own.id(),
            signed_at_seconds: version,
            standing,
            ranked_since_seconds: current
                .map_or(now_seconds, |lease| lease.ranked_since_seconds.min(version)),
            horizon: records.horizon(),
        }))
    }

    /// Returns whether `lease` is the stored one, and a neighbour has signed an advertisement since. That
    /// neighbour may have lost its state, with a lease that this relay missed, and then waits for a later one of this relay.
    fn is_renewal_awaited(
        &self,
        lease: &RelayLease,
        overlay: &Overlay,
        records: &RecordSet,
    ) -> bool {
        let ids = overlay.links.values().filter_map(|link| link.contact.id);
        let mut neighbours = ids.filter_map(|id| records.roster().get(id));
        self.stored_version == Some(lease.signed_at_seconds)
            && neighbours.any(|relay| relay.serial / 1000 > lease.signed_at_seconds)
    }
}
