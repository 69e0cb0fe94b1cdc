//! Decides when a relay that started or resumed has heard enough to serve.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gust_log::{ChannelId, SAVED_DOMAIN_COUNT};
use gust_wire::{ConnectionId, Instant};

use super::overlay::Overlay;

/// Wait for the remaining neighbours once three domains have answered. A relay that withholds
/// records answers first, so the first answers alone never suffice.
const SHORT_GRACE: Duration = Duration::from_secs(1);
/// Wait if fewer domains have answered: longer than a dial timeout.
const LONG_GRACE: Duration = Duration::from_millis(2500);
/// A neighbour that keeps supplying new records can extend a catch-up only this long.
const MAX_PROGRESS_EXTENSION: Duration = Duration::from_secs(60);
/// A relay that was already serving without neighbours goes back to that if it finds none in this
/// time, which exceeds a dial timeout.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(2500);
/// Most channels fetched ahead of the whole set. Further ones wait for it.
pub(super) const MAX_REQUESTED_CHANNELS: usize = 4096;

/// The state of an unsynchronized relay.
#[derive(Debug)]
pub(super) struct CatchUp {
    started_at: Instant,
    pub was_isolated: bool,
    /// The neighbours whose whole set has been pulled.
    pub whole_set: Quorum,
    pub requested_channels: BTreeMap<ChannelId, Quorum>,
    pub synchronized_channels: BTreeSet<ChannelId>,
}

/// The answers to one question that was put to every neighbour.
#[derive(Debug, Default)]
pub(super) struct Quorum {
    connections: BTreeSet<ConnectionId>,
    domains: BTreeSet<Arc<str>>,
    has_synchronized_peer: bool,
    grace_started_at: Option<Instant>,
}

impl CatchUp {
    pub fn new(now: Instant, was_isolated: bool) -> Self {
        Self {
            started_at: now,
            was_isolated,
            whole_set: Quorum::default(),
            requested_channels: BTreeMap::new(),
            synchronized_channels: BTreeSet::new(),
        }
    }

    pub fn is_still_isolated(&self, now: Instant, overlay: &Overlay) -> bool {
        self.was_isolated
            && now - self.started_at >= ISOLATION_TIMEOUT
            && overlay.established_connections().next().is_none()
    }

    /// Restarts the grace period, since a neighbour is still supplying new records.
    pub fn record_progress(&mut self, now: Instant) {
        if let Some(grace_started_at) = &mut self.whole_set.grace_started_at
            && now - self.started_at < MAX_PROGRESS_EXTENSION
        {
            *grace_started_at = now;
        }
    }
}

impl Quorum {
    pub fn add_answer(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        domain: Arc<str>,
        is_peer_synchronized: bool,
    ) {
        self.connections.insert(connection);
        self.domains.insert(domain);
        self.has_synchronized_peer |= is_peer_synchronized;
        self.grace_started_at.get_or_insert(now);
    }

    /// Waits only for dialled neighbours, since an adversary chooses who dials in.
    pub fn is_reached(&self, now: Instant, overlay: &Overlay) -> bool {
        let Some(grace_started_at) = self.grace_started_at else {
            return false;
        };
        let is_unanimous = overlay
            .links
            .iter()
            .all(|(connection, link)| !link.is_outbound() || self.connections.contains(connection));
        let grace = if is_unanimous && self.has_synchronized_peer {
            Duration::ZERO
        } else if is_unanimous || self.domains.len() >= SAVED_DOMAIN_COUNT {
            SHORT_GRACE
        } else {
            LONG_GRACE
        };
        now - grace_started_at >= grace
    }
}
