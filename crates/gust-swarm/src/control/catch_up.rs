//! Decides when a relay that started or resumed has heard enough to serve.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gust_log::{ChannelId, SAVED_DOMAIN_COUNT};
use gust_wire::{ConnectionId, ControlMessage, Instant, Now, Outbox};

use super::overlay::Overlay;
use super::{ControlEvent, ControlPlane, DiskState};
use crate::Budgets;

/// A tick that is this late means that the process was paused and may have missed records.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);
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
const MAX_REQUESTED_CHANNELS: usize = 4096;
/// Answers with new records after which a catch-up is long, and channels are fetched ahead of it.
/// A short one, as after a pause, ends as soon as those requests would be answered.
const LONG_CATCH_UP_ANSWER_COUNT: usize = 16;

/// The state of an unsynchronized relay.
#[derive(Debug)]
pub(super) struct CatchUp {
    started_at: Instant,
    pub was_isolated: bool,
    /// Answers that have supplied new records.
    progress_count: usize,
    has_checked_roster: bool,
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

impl ControlPlane {
    /// Returns whether the relay has caught up since it last started or resumed.
    pub fn is_synchronized(&self, now: Now) -> bool {
        self.catch_up.is_none() && !self.was_paused(now)
    }

    /// Returns whether the relay is neither denied nor expired. Otherwise no neighbour exchanges records
    /// with it, so it confirms nothing.
    pub fn is_member(&self, now: Now) -> bool {
        !self.is_denied && !self.advertisement.certificate.is_expired(now.unix_ms)
    }

    /// Returns whether the relay is a member that has caught up on `channel`.
    pub fn is_channel_synchronized(&self, now: Now, channel: ChannelId) -> bool {
        self.catch_up
            .as_ref()
            .is_none_or(|catch_up| catch_up.synchronized_channels.contains(&channel))
            && !self.was_paused(now)
            && self.is_member(now)
    }

    /// Returns whether the relay has caught up, and has recent renewals from half or fewer of the members.
    pub fn is_in_minority(&self, now: Now) -> bool {
        self.is_synchronized(now) && !self.membership.is_in_majority()
    }

    /// Returns whether the relay has lost its data directory, and has found no relay that has the earlier state.
    pub fn has_lost_state(&self) -> bool {
        self.disk_state() == DiskState::Lost
    }

    /// Fetches the records of `channel` ahead of the rest, if the relay is catching up.
    pub fn request_channel(&mut self, now: Now, outbox: &mut Outbox, channel: ChannelId) {
        self.detect_pause(now, outbox);
        if let Some(catch_up) = &mut self.catch_up
            && catch_up.requested_channels.len() + catch_up.synchronized_channels.len()
                < MAX_REQUESTED_CHANNELS
            && !catch_up.synchronized_channels.contains(&channel)
            && !catch_up.requested_channels.contains_key(&channel)
        {
            catch_up
                .requested_channels
                .insert(channel, Quorum::default());
            if catch_up.is_long() {
                self.broadcast_message(outbox, ControlMessage::GetChannel(channel));
            }
        }
    }

    /// Records that a neighbour's answer supplied new records.
    pub(super) fn record_progress(&mut self, now: Now, outbox: &mut Outbox) {
        let Some(catch_up) = &mut self.catch_up else {
            return;
        };
        catch_up.record_progress(now.instant);
        if catch_up.progress_count == LONG_CATCH_UP_ANSWER_COUNT {
            for channel in catch_up.iter_fetched_channels().collect::<Vec<_>>() {
                self.broadcast_message(outbox, ControlMessage::GetChannel(channel));
            }
        }
    }

    fn was_paused(&self, now: Now) -> bool {
        now.instant >= self.next_tick_at + PAUSE_THRESHOLD
    }

    pub(super) fn detect_pause(&mut self, now: Now, outbox: &mut Outbox) {
        if self.was_paused(now) {
            self.next_tick_at = now.instant;
            // The neighbours were not silent: their messages are still in the socket buffers.
            for link in self.overlay.links.values_mut() {
                link.heartbeat.record_message(now.instant);
            }
            self.begin_catch_up(now, outbox);
        }
    }

    /// Only answers to queries sent from now on count, since buffered ones may predate a record.
    pub(super) fn begin_catch_up(&mut self, now: Now, outbox: &mut Outbox) {
        let was_isolated = std::mem::take(&mut self.is_isolated)
            || self
                .catch_up
                .as_ref()
                .is_some_and(|catch_up| catch_up.was_isolated);
        self.catch_up = Some(CatchUp::new(now.instant, was_isolated));
        (self.membership).update_majority(now, &mut self.records, false);
        self.overlay.reset_backoff();
        for connection in self.overlay.established_connections().collect::<Vec<_>>() {
            self.pull_everything(now, outbox, connection);
        }
        self.schedule_update(now);
    }

    /// Makes [`Self::update_catch_up`] run before the next tick.
    pub(super) fn schedule_update(&mut self, now: Now) {
        self.next_update_at.get_or_insert(now.instant);
    }

    /// Dials first, so that the quorum waits for neighbours that a grown roster has revealed.
    pub(super) fn update_catch_up(&mut self, now: Now, outbox: &mut Outbox, budgets: &mut Budgets) {
        let was_lost = self.disk_state() == DiskState::Lost;
        self.membership.update_disk_state(&self.records);
        // The relay that has the lost state was not among those with which this one has caught up.
        if was_lost && self.disk_state() == DiskState::Recovering && self.catch_up.is_none() {
            self.begin_catch_up(now, outbox);
        }
        self.next_update_at = None;
        let (own, roster) = (&self.advertisement, self.records.roster());
        if let Some(catch_up) = &mut self.catch_up
            && catch_up.take_roster_check(now.instant, &self.overlay)
            && self.overlay.follow_roster(now.instant, own.id(), roster)
        {
            catch_up.restart_grace(now.instant);
        }
        let is_busy = |connection| self.roster_exchange.is_comparing(connection);
        let surplus =
            (self.overlay).maintain_links(now.instant, outbox, budgets, own, roster, is_busy);
        for connection in surplus {
            self.close_link(outbox, connection);
        }
        let Some(catch_up) = &self.catch_up else {
            return;
        };
        self.is_isolated = catch_up.is_still_isolated(now.instant, &self.overlay);
        if self.is_isolated
            || self.is_only_relay() && catch_up.has_awaited_dials(now.instant)
            || catch_up.whole_set.is_reached(now.instant, &self.overlay)
        {
            self.catch_up = None;
            (self.membership).update_majority(now, &mut self.records, true);
            self.events.push_back(ControlEvent::Synchronized);
        } else {
            self.complete_channels(now);
        }
    }

    pub(super) fn complete_channels(&mut self, now: Now) {
        let Some(catch_up) = &mut self.catch_up else {
            return;
        };
        for (channel, _) in catch_up.requested_channels.extract_if(.., |_, quorum| {
            quorum.is_reached(now.instant, &self.overlay)
        }) {
            catch_up.synchronized_channels.insert(channel);
            self.events
                .push_back(ControlEvent::ChannelSynchronized(channel));
        }
    }
}

impl CatchUp {
    pub fn new(now: Instant, was_isolated: bool) -> Self {
        Self {
            started_at: now,
            was_isolated,
            progress_count: 0,
            has_checked_roster: false,
            whole_set: Quorum::default(),
            requested_channels: BTreeMap::new(),
            synchronized_channels: BTreeSet::new(),
        }
    }

    pub fn is_still_isolated(&self, now: Instant, overlay: &Overlay) -> bool {
        self.was_isolated
            && self.has_awaited_dials(now)
            && overlay.responsive_connections().next().is_none()
    }

    /// Returns whether other relays have had time to dial this one, which may have lost its roster.
    fn has_awaited_dials(&self, now: Instant) -> bool {
        now - self.started_at >= ISOLATION_TIMEOUT
    }

    /// Returns the channels for which every neighbour is asked.
    pub fn iter_fetched_channels(&self) -> impl Iterator<Item = ChannelId> {
        self.requested_channels
            .keys()
            .copied()
            .filter(|_| self.is_long())
    }

    /// Returns whether to choose the neighbours from the present roster: once a synchronized one has supplied
    /// it, and before the catch-up ends. Following each step of a growing roster would triple the dials.
    fn take_roster_check(&mut self, now: Instant, overlay: &Overlay) -> bool {
        self.whole_set.has_synchronized_peer
            && !std::mem::replace(&mut self.has_checked_roster, true)
            || self.whole_set.is_reached(now, overlay)
    }

    fn is_long(&self) -> bool {
        self.progress_count >= LONG_CATCH_UP_ANSWER_COUNT
    }

    /// Restarts the grace period, since a neighbour is still supplying new records.
    fn record_progress(&mut self, now: Instant) {
        self.progress_count += 1;
        self.restart_grace(now);
    }

    fn restart_grace(&mut self, now: Instant) {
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
        let is_unanimous = overlay.links.iter().all(|(connection, link)| {
            !link.is_outbound() || link.is_dormant || self.connections.contains(connection)
        });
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
