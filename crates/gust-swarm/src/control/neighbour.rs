//! The protocol on one overlay link: authentication, digests and reconciliation.

use gust_log::{Advertisement, ChannelId, ControlRecord, RecordKind, Rejection, RelayId};
use gust_wire::{ConnectionId, ControlMessage, Digest, Now, Outbox, RecordAnswer, RecordQuery};

use super::flood::Arrival;
use super::postponed::get_pulled_tree;
use super::reconcile::{Reconciliation, answer_query};
use super::{ControlEvent, ControlPlane};

impl ControlPlane {
    pub(super) fn handle_connected(
        &mut self,
        outbox: &mut Outbox,
        connection: ConnectionId,
        peer: Option<RelayId>,
    ) {
        let Some(link) = self.overlay.links.get_mut(&connection) else {
            return;
        };
        link.contact.id = peer;
        if peer == Some(self.advertisement.id()) {
            let address = link.contact.address.clone();
            self.overlay.remove_bootstrap(&address);
            self.close_link(outbox, connection);
        } else if peer.is_some_and(|peer| self.overlay.is_banned(peer)) {
            // A bootstrap address does not name its relay.
            self.close_link(outbox, connection);
        }
    }

    pub(super) fn handle_join(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        relay: Advertisement,
    ) {
        if self.authenticated_peers.remove(&connection) != Some(relay.id()) {
            self.reject_peer(now, outbox, connection, Rejection::WrongRelay);
        } else if self.overlay.accept_link(now.instant, connection, &relay) {
            self.establish_link(now, outbox, connection, relay);
        } else {
            self.close_link(outbox, connection);
        }
    }

    /// Checks the neighbour's membership, then starts pulling its records.
    pub(super) fn establish_link(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        relay: Advertisement,
    ) {
        let Some(link) = self
            .overlay
            .links
            .get(&connection)
            .filter(|link| !link.is_established())
        else {
            return;
        };
        if link.contact.id != Some(relay.id()) {
            return self.reject_peer(now, outbox, connection, Rejection::WrongRelay);
        }
        self.receive_records(
            now,
            outbox,
            connection,
            &[ControlRecord::Advertisement(relay.clone())],
            Arrival::Pushed,
        );
        let Some(link) = self.overlay.links.get_mut(&connection) else {
            return;
        };
        let Some(member) = self.records.roster().get(relay.id()) else {
            // A relay that was denied while it was away has no other way to learn why.
            let denials = self.collect_records(ChannelId(relay.id().0), &[RecordKind::Denial]);
            outbox.send_control(connection, ControlMessage::Records(denials));
            return self.close_link(outbox, connection);
        };
        if member.certificate.supersedes(&relay.certificate) {
            let record = ControlRecord::Advertisement(member.clone());
            outbox.send_control(connection, ControlMessage::Records(vec![record]));
        }
        link.domain = Some(member.domain().clone());
        link.record_message(now.instant);
        self.membership.report_peer_address(outbox, connection);
        self.send_ungranted_floors(outbox, connection);
        if self.is_isolated {
            return self.begin_catch_up(now, outbox);
        }
        for channel in self
            .catch_up
            .iter()
            .flat_map(|catch_up| catch_up.iter_fetched_channels())
        {
            outbox.send_control(connection, ControlMessage::GetChannel(channel));
        }
        self.pull_everything(now, outbox, connection);
    }

    /// Starts a pass over a neighbour's roster, and one over its other records.
    pub(super) fn pull_everything(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
    ) {
        (self.roster_exchange).compare_tables(outbox, self.records.roster_table(), connection);
        self.begin_reconciliation(now, outbox, connection);
    }

    /// Handles a message of the roster exchange.
    pub(super) fn handle_roster_message(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        message: ControlMessage,
    ) {
        if !self.is_overlay_connection(connection) {
            return;
        }
        let (exchange, table) = (&mut self.roster_exchange, self.records.roster_table());
        // A control message can overtake the `Welcome` that establishes its link.
        exchange.add_neighbour(connection);
        let was_comparing = exchange.is_comparing(connection);
        match message {
            ControlMessage::CompareRoster { session, digests } => {
                exchange.handle_comparison(connection, session, digests);
                return exchange.answer_requests(now.instant, outbox, table);
            }
            ControlMessage::GetRosterEntries(known) => {
                exchange.handle_request(connection, &known);
                return exchange.answer_requests(now.instant, outbox, table);
            }
            ControlMessage::RosterChanges(versions) => {
                exchange.handle_changes(table, connection, &versions);
            }
            ControlMessage::RosterPage {
                session,
                versions,
                next_bucket,
            } => exchange.handle_page(table, connection, session, &versions, next_bucket.into()),
            ControlMessage::RosterEntries(records) => {
                if self.receive_records(now, outbox, connection, &records, Arrival::Reconciled)
                    && was_comparing
                {
                    self.record_progress(now, outbox);
                }
                (self.roster_exchange).complete_request(self.records.roster_table(), connection);
            }
            _ => {}
        }
        let table = self.records.roster_table();
        (self.roster_exchange).pull_offers(now.instant, outbox, table, connection);
        if self.catch_up.is_some() {
            for connection in self.overlay.responsive_connections().collect::<Vec<_>>() {
                self.complete_reconciliation(now, connection);
            }
        }
    }

    pub(super) fn handle_digest(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        digest: Digest,
    ) {
        let own_digest = self.get_pulled_digest();
        let link = self.overlay.links.get_mut(&connection);
        let Some(link) = link.filter(|link| link.is_established()) else {
            return;
        };
        if link.heartbeat.try_answer(now.instant, digest, own_digest) {
            outbox.send_control(connection, ControlMessage::Digest(own_digest));
        }
        if link.reconciliation.is_none() && digest != self.records.digest() {
            self.begin_reconciliation(now, outbox, connection);
        }
    }

    pub(super) fn handle_query(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        session: u32,
        query: &RecordQuery,
    ) {
        let Some(link) = self.overlay.links.get_mut(&connection) else {
            return;
        };
        let Some(mut answer) = answer_query(&self.records.tree, query, self.catch_up.is_none())
        else {
            return self.reject_peer(
                now,
                outbox,
                connection,
                Rejection::Malformed("the branch index exceeds 63"),
            );
        };
        let cost = match &answer {
            RecordAnswer::Records { records, .. } => records.len().max(1) as u64,
            _ => 2,
        };
        if !link.answer_budget.try_acquire(now.instant, cost)
            && !self.shared_answer_budget.try_acquire(now.instant, cost)
        {
            answer = RecordAnswer::Busy;
        }
        outbox.send_control(connection, ControlMessage::Answer { session, answer });
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        session: u32,
        answer: &RecordAnswer,
    ) {
        let reconciliation = self
            .overlay
            .links
            .get_mut(&connection)
            .and_then(|link| link.reconciliation.as_mut());
        let Some(reconciliation) =
            reconciliation.filter(|reconciliation| reconciliation.session == session)
        else {
            return;
        };
        if reconciliation.handle_answer(answer, &mut self.rng).is_err() {
            return self.reject_peer(
                now,
                outbox,
                connection,
                Rejection::Malformed("the answer does not fit the query"),
            );
        }
        if let RecordAnswer::Records { records, .. } = answer
            && self.receive_records(now, outbox, connection, records, Arrival::Reconciled)
        {
            self.record_progress(now, outbox);
        }
        // After `Busy`, the next tick continues.
        if !matches!(answer, RecordAnswer::Busy) {
            self.advance_reconciliation(now, outbox, connection);
        }
    }

    pub(super) fn handle_channel_answer(
        &mut self,
        now: Now,
        connection: ConnectionId,
        channel: ChannelId,
        is_peer_synchronized: bool,
    ) {
        if let Some(domain) = self
            .overlay
            .links
            .get(&connection)
            .and_then(|link| link.domain.clone())
            && let Some(catch_up) = &mut self.catch_up
            && let Some(quorum) = catch_up.requested_channels.get_mut(&channel)
        {
            quorum.add_answer(now.instant, connection, domain, is_peer_synchronized);
            if quorum.is_reached(now.instant, &self.overlay) {
                self.complete_channels(now);
            }
        }
    }

    pub(super) fn begin_reconciliation(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
    ) {
        if let Some(link) = self.overlay.links.get_mut(&connection) {
            link.reconciliation = Some(Reconciliation::new(self.rng.u32(..)));
            self.advance_reconciliation(now, outbox, connection);
        }
    }

    pub(super) fn advance_reconciliation(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
    ) {
        let Some(link) = self.overlay.links.get_mut(&connection) else {
            return;
        };
        let Some(reconciliation) = &mut link.reconciliation else {
            return;
        };
        let tree = get_pulled_tree(self.postponed.as_ref(), &self.records);
        while let Some(query) = reconciliation.poll_query(tree) {
            outbox.send_control(
                connection,
                ControlMessage::Query {
                    session: reconciliation.session,
                    query,
                },
            );
        }
        self.complete_reconciliation(now, connection);
    }

    /// Ends a pass that has nothing left to pull. In a catch-up, that includes the roster.
    fn complete_reconciliation(&mut self, now: Now, connection: ConnectionId) {
        let awaits_roster =
            self.catch_up.is_some() && self.roster_exchange.is_comparing(connection);
        if let Some(link) = self.overlay.links.get_mut(&connection)
            && let Some(completed) = (link.reconciliation)
                .take_if(|reconciliation| reconciliation.is_complete() && !awaits_roster)
            && let (Some(catch_up), Some(domain)) = (&mut self.catch_up, link.domain.clone())
        {
            catch_up.whole_set.add_answer(
                now.instant,
                connection,
                domain,
                completed.is_peer_synchronized,
            );
            self.schedule_update(now);
        }
    }

    /// Reports misbehaviour. An overlay neighbour is also disconnected and banned.
    pub(crate) fn reject_peer(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        reason: Rejection,
    ) {
        self.events
            .push_back(ControlEvent::Rejected { connection, reason });
        for connection in self.overlay.ban_neighbour(now.instant, connection) {
            self.close_link(outbox, connection);
        }
    }

    pub(super) fn close_link(&mut self, outbox: &mut Outbox, connection: ConnectionId) {
        outbox.close(connection);
        if !self.is_dialled(connection) {
            self.events
                .push_back(ControlEvent::ConnectionClosed(connection));
        }
        self.remove_connection(connection);
    }
}
