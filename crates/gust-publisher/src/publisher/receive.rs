//! Handles what relays send to a publisher.

use std::time::Duration;

use gust_log::{
    ControlRecord, FreshnessStatement, Hash, Rejection, Signed, SignedHeader, StorageReceipt,
};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, CloseReason, ConnectionId, ControlMessage, IngestMessage,
    Input, Instant, LiveMessage, Message, Now, ReferralReason, SessionMessage, ShardMessage,
};

use super::broadcast::Broadcast;
use super::homes::{LinkFailure, Role};
use super::probe::PROBE_TIMEOUT;
use super::startup::{Signer, Startup};
use super::{Phase, Publisher};
use crate::{PublisherEvent, PublisherWarning};

impl Publisher {
    pub(super) fn route_input(&mut self, now: Now, input: Input) {
        let Some(input) = self.hold_acknowledgement(input) else {
            return;
        };
        let connection = input.connection();
        let is_lookup = self.discovery.has_connection(connection);
        let result = match input {
            Input::Message {
                message:
                    Message::Control(
                        ControlMessage::Records(records) | ControlMessage::Channel { records, .. },
                    ),
                ..
            } => records
                .iter()
                .try_for_each(|record| self.apply_record(now.instant, record)),
            input if self.spreading.has_connection(connection) => {
                return self
                    .spreading
                    .handle_input(now.instant, input, &mut self.output);
            }
            input if self.fencing.has_connection(connection) => {
                self.handle_lease_input(now.instant, input)
            }
            input if self.registration.has_connection(connection) => {
                return (self.registration).handle_input(now.instant, input, &mut self.output);
            }
            Input::Message {
                message:
                    Message::Broadcast(BroadcastMessage::Records {
                        request_id,
                        records,
                        ..
                    }),
                ..
            } if self.needs_records() => {
                let result = self.known_broadcasts.insert_records(records);
                if let Some(home) = self.homes.get(connection).filter(|_| result.is_ok()) {
                    self.gate.handle_records(now.instant, home, request_id);
                }
                self.request_tick(now.instant);
                result
            }
            input if is_lookup => {
                self.discovery
                    .handle_input(now.instant, input, &mut self.output.outbox);
                return self.request_tick(now.instant);
            }
            Input::Message {
                message: Message::Live(message),
                ..
            } if self.prober.has_connection(connection) => {
                self.handle_probe_message(now, connection, message)
            }
            Input::Message { message, .. } => self.handle_home_message(now, connection, message),
            Input::Closed { reason, .. } => {
                let failure = match reason {
                    CloseReason::InvalidFrame(_) => LinkFailure::InvalidMessage,
                    CloseReason::Busy { retry_after } => LinkFailure::Busy(retry_after),
                    _ => LinkFailure::Transient,
                };
                return self.fail_home(now.instant, connection, failure);
            }
            Input::Overflowed { .. } => {
                return self.fail_home(now.instant, connection, LinkFailure::Transient);
            }
            Input::Connected { .. } => {
                return self.homes.handle_connected(
                    now.instant,
                    connection,
                    &mut self.output.outbox,
                );
            }
            Input::Accepted { .. } => return,
        };
        // Each connection can cost at most one failed signature check.
        if let Err(rejection) = result {
            self.output.outbox.close(connection);
            self.route_input(
                now,
                Input::Closed {
                    connection,
                    reason: CloseReason::InvalidFrame(rejection),
                },
            );
        }
    }

    fn handle_home_message(
        &mut self,
        now: Now,
        connection: ConnectionId,
        message: Message,
    ) -> Result<(), Rejection> {
        let Some(home) = self.homes.get_holder_mut(connection) else {
            return Ok(());
        };
        if home.is_accepted() && !home.is_responsive(now.instant) {
            // The substitutes that are being dialled may no longer be needed.
            self.next_tick_at = self.next_tick_at.min(now.instant);
        }
        // These arrive even if nothing reaches the relay.
        let is_unsolicited = match message {
            Message::Live(LiveMessage::Challenge { .. } | LiveMessage::Coalesce { .. })
            | Message::Ingest(IngestMessage::Standby(_))
            | Message::Session(SessionMessage::Load { .. }) => true,
            // A silent home is sent no header, so it only repeats an old request.
            Message::Live(LiveMessage::GetParts { .. }) => !home.is_responsive(now.instant),
            _ => false,
        };
        if !is_unsolicited {
            home.handle_message(now.instant);
        }
        let role = home.role();
        match message {
            Message::Session(SessionMessage::Welcome(welcome)) if !home.is_accepted() => {
                if welcome.advertisement != home.relay {
                    let authorities = self.discovery.directory.authorities();
                    welcome.verify(authorities, Some(home.relay.id()))?;
                    (self.discovery.directory).extend_order(vec![welcome.advertisement.clone()])?;
                }
                self.discovery
                    .clock_check
                    .add_sample(now.instant, home.opened_at(), &welcome);
            }
            Message::Session(SessionMessage::Pong { .. }) => home.handle_pong(now.instant),
            Message::Session(SessionMessage::Draining) => home.handle_draining(),
            Message::Ingest(IngestMessage::Accepted { .. }) if role == Role::Storage => {
                (self.homes).handle_accepted(now.instant, connection, &mut self.output.outbox)
            }
            Message::Live(LiveMessage::GetParts { .. }) if role == Role::Storage => {}
            Message::Ingest(IngestMessage::Accepted { head, .. }) => {
                self.homes
                    .handle_accepted(now.instant, connection, &mut self.output.outbox);
                self.request_tick(now.instant);
                self.gate.handle_head(connection, &head);
                if let Phase::Starting(startup) = &mut self.phase {
                    (startup.answers).record_answer(connection, &head, &self.homes);
                }
                head.into_header()
                    .map_or(Ok(()), |head| self.inspect_header(now, head))?;
            }
            Message::Ingest(IngestMessage::Refused {
                reason: ReferralReason::NotAdmitted,
                ..
            }) => self.fail_home(now.instant, connection, LinkFailure::NotAdmitted),
            Message::Ingest(IngestMessage::Refused { retry_after_ms, .. }) => {
                let retry_after = Duration::from_millis(retry_after_ms.into());
                (self.homes).handle_busy(
                    now.instant,
                    connection,
                    retry_after,
                    &mut self.output.outbox,
                );
                self.request_tick(now.instant);
            }
            Message::Live(LiveMessage::Coalesce { is_enabled, .. }) => home.is_busy = is_enabled,
            _ if !home.is_accepted() => {}
            Message::Ingest(IngestMessage::Claimed {
                index,
                other_link_count,
                ..
            }) => {
                if let Phase::Starting(startup) = &mut self.phase {
                    let has_other_link = other_link_count > 0;
                    (startup.claims).handle_answer(now.instant, connection, index, has_other_link);
                } else if index > 0 {
                    self.gate.handle_claim(connection);
                }
            }
            Message::Ingest(IngestMessage::Standby(notice)) => {
                self.handle_standby_notice(now.instant, &notice)?
            }
            Message::Ingest(IngestMessage::Received { first, last, .. }) => self
                .queue
                .handle_acknowledgement(now.instant, connection, first..=last, &mut self.homes),
            // A relay that stores nothing can sign on the header alone, ahead of the honest homes.
            Message::Archive(ArchiveMessage::Receipt(receipt))
                if role == Role::Delivery
                    && self.queue.is_unacknowledged(home, receipt.last)
                    && !self.spool.is_overdue(receipt.last.position.sequence) =>
            {
                home.reputation.record_suspicion(now.instant)
            }
            Message::Archive(ArchiveMessage::Receipt(receipt)) => {
                self.count_receipt(now.instant, connection, receipt)?
            }
            Message::Archive(ArchiveMessage::StatementStored { hash, .. }) => {
                let domain_count = self.discovery.directory.domain_count();
                (self.spool).handle_statement_stored(home, hash, domain_count, &mut self.output);
                self.count_waiting_receipts(now.instant, Some(connection));
            }
            Message::Broadcast(BroadcastMessage::Kept(hash)) => {
                self.registration.handle_kept(connection, hash);
                self.count_waiting_receipts(now.instant, Some(connection));
            }
            Message::Archive(ArchiveMessage::Listing(listing)) => {
                (self.spool).handle_listing(home, &listing, &mut self.output)?
            }
            Message::Archive(ArchiveMessage::Data { part, .. }) => {
                self.spool
                    .handle_stored_part(now.instant, connection, part, &mut self.output)?
            }
            Message::Archive(ArchiveMessage::Sent { token }) => self
                .output
                .outbox
                .send_control(connection, ArchiveMessage::Received { token }),
            Message::Archive(ArchiveMessage::PauseBacklog { delay_ms }) => home
                .reputation
                .pause_backlog(now.instant + std::time::Duration::from_millis(delay_ms.into())),
            Message::Archive(ArchiveMessage::StoreRefused { sequence, .. }) => {
                self.spool.handle_refusal(now.instant, home, sequence)
            }
            Message::Shard(ShardMessage::Receipts { block, receipts }) => self
                .spreading
                .handle_receipts(now.instant, connection, block, &receipts),
            Message::Control(ControlMessage::Stored { key, version }) => {
                self.profile.handle_stored(connection, key, version)
            }
            Message::Live(message) => self.handle_home_request(now, connection, message)?,
            _ => {}
        }
        Ok(())
    }

    /// Counts the receipts of `only_connection`, or of all, whose relays now hold the required statements.
    pub(super) fn count_waiting_receipts(
        &mut self,
        now: Instant,
        only_connection: Option<ConnectionId>,
    ) {
        for (connection, receipt) in self.spool.list_waiting_receipts() {
            if only_connection.is_none_or(|only| only == connection)
                && self.count_receipt(now, connection, receipt).is_err()
            {
                self.fail_home(now, connection, LinkFailure::InvalidMessage);
            }
        }
    }

    fn count_receipt(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        receipt: Signed<StorageReceipt>,
    ) -> Result<(), Rejection> {
        let Some(home) = self.homes.get_holder_mut(connection) else {
            return Ok(());
        };
        let relay = home.relay.id();
        let has_record = |broadcast| self.registration.require_record(broadcast, home);
        let Some(receipt) =
            (self.spool).require_statements(now, home, receipt, has_record, &mut self.output)
        else {
            return Ok(());
        };
        home.handle_receipt(now);
        self.spool
            .handle_receipt(now, home, receipt, &mut self.output)?;
        self.homes.clear_failures(relay);
        self.start_offers(now);
        Ok(())
    }

    fn handle_home_request(
        &mut self,
        now: Now,
        connection: ConnectionId,
        message: LiveMessage,
    ) -> Result<(), Rejection> {
        let Some(home) = self.homes.get_holder_mut(connection) else {
            return Ok(());
        };
        match message {
            LiveMessage::GetParts {
                channel,
                first,
                last,
            } => {
                if let Some(home) = self.homes.get(connection) {
                    (self.queue).handle_request(now.instant, home, first..=last, &self.homes);
                }
                if self.queue.find_header(first).is_none() {
                    let oldest = self.queue.oldest_position();
                    self.output.outbox.send_control(
                        connection,
                        LiveMessage::Unavailable {
                            channel,
                            position: first,
                            oldest,
                        },
                    );
                }
            }
            LiveMessage::Challenge { nonce, .. } if home.admit_query(now.instant) => {
                self.answer_challenge(now.instant, connection, nonce);
            }
            LiveMessage::Compare(header) => self.inspect_header(now, header)?,
            _ => {}
        }
        Ok(())
    }

    fn handle_probe_message(
        &mut self,
        now: Now,
        connection: ConnectionId,
        message: LiveMessage,
    ) -> Result<(), Rejection> {
        let header = match message {
            LiveMessage::Subscribed { head, .. } => {
                self.prober.handle_subscribed();
                head.into_header()
            }
            LiveMessage::Header(header) | LiveMessage::Compare(header) => Some(header),
            _ => None,
        };
        let Some(header) = header else { return Ok(()) };
        let signed_at = self.queue.find_signing_time(header.link());
        if signed_at.is_some_and(|instant| now.instant - instant < PROBE_TIMEOUT) {
            self.prober
                .handle_own_header(now.instant, connection, &mut self.output.outbox);
        }
        self.inspect_header(now, header)
    }

    fn fail_home(&mut self, now: Instant, connection: ConnectionId, failure: LinkFailure) {
        self.homes
            .fail_link(now, connection, failure, &mut self.output.outbox);
        self.request_tick(now);
    }

    /// A relay that the order has lost no longer raises the required copies, so its own must not count either.
    fn remove_relay(&mut self, now: Instant, relay: gust_log::RelayId) {
        self.homes.remove_relay(now, relay, &mut self.output.outbox);
        self.spool.remove_receipts(relay);
    }

    fn apply_record(&mut self, now: Instant, record: &ControlRecord) -> Result<(), Rejection> {
        if let ControlRecord::Denial(denial) = record
            && self.discovery.directory.apply_denial(denial)?
        {
            self.remove_relay(now, denial.subject.into());
        }
        if let ControlRecord::Lease(lease) = record {
            self.spool.apply_lease(lease)?;
            if self.discovery.directory.apply_lease(lease)? {
                self.remove_relay(now, lease.relay);
            }
        }
        if let ControlRecord::Advertisement(relay) = record {
            self.discovery.directory.extend_order(vec![relay.clone()])?;
            self.request_tick(now);
        }
        self.control.apply_profile(record)?;
        if record.channel() != Some(self.channel()) || !self.control.apply_record(record)? {
            return Ok(());
        }
        if let ControlRecord::Conflict(proof) = record {
            self.output
                .emit_event(PublisherEvent::Conflict(proof.clone()));
            if self.control.is_compromised() {
                self.output.emit_warning(PublisherWarning::Compromised {
                    sequence: proof.first.position.sequence,
                });
            }
            return Ok(());
        }
        let floor = self.control.floor();
        self.output
            .emit_event(PublisherEvent::Revocation(record.clone()));
        self.queue.remove_revoked(floor);
        self.spool.apply_floor(now, floor, &mut self.output);
        if let Phase::Starting(startup) = &mut self.phase {
            startup.remove_revoked(floor);
        }
        self.interrupt_revoked_broadcast(now);
        Ok(())
    }

    /// Looks for another signer. A header that would change nothing is not verified.
    fn inspect_header(&mut self, now: Now, header: SignedHeader) -> Result<(), Rejection> {
        let (channel, serial) = (self.channel(), header.serial());
        if self.control.is_revoked(serial) {
            return Ok(());
        }
        if self.needs_records() {
            self.known_broadcasts.insert_header(&header)?;
        }
        let is_foreign = match &mut self.phase {
            Phase::Starting(_)
                if header.position.sequence
                    > Startup::compute_sequence_limit(now, &self.discovery) =>
            {
                true
            }
            Phase::Starting(startup) if startup.is_new_head(&header) => {
                header.delegation.check_network(self.keys.network())?;
                header.verify(channel)?;
                self.keys.observe_serial(serial);
                let own_head = self
                    .head
                    .as_ref()
                    .map(|head| head.link())
                    .or(self.recovered_head);
                let sequence = header.position.sequence;
                let is_own =
                    self.state.broadcast.is_some_and(|own| {
                        own == header.broadcast || sequence < own.first_sequence
                    }) && (sequence <= self.state.completed_sequence
                        || own_head.is_some_and(|own| header.position <= own.position));
                let is_reserved = self.state.broadcast == Some(header.broadcast)
                    && sequence <= self.state.high_water_sequence;
                let signer = match (is_own, is_reserved) {
                    (true, _) => Signer::Own,
                    (false, true) => Signer::Unknown,
                    (false, false) => Signer::Other,
                };
                startup.set_head(now.instant, header.clone(), signer);
                self.spool.add_head(&header);
                false
            }
            Phase::Live(Broadcast { writer, .. }) => {
                header.position.sequence >= writer.broadcast().first_sequence
                    && (header.broadcast != writer.broadcast()
                        || header.position >= writer.next_position()
                        || self
                            .queue
                            .find_header(header.position)
                            .is_some_and(|own| own.record != header.record))
            }
            _ => false,
        };
        if is_foreign && Some(serial) > self.reported_foreign_serial {
            header.delegation.check_network(self.keys.network())?;
            header.verify(channel)?;
            self.reported_foreign_serial = Some(serial);
            if matches!(self.phase, Phase::Live(_)) {
                self.record_other_encoder(now.instant);
            }
            self.output.emit_warning(PublisherWarning::ForeignHeader {
                serial,
                position: header.position,
            });
        }
        self.apply_record(now.instant, &ControlRecord::Delegation(header.delegation))
    }

    fn answer_challenge(&mut self, now: Instant, connection: ConnectionId, nonce: Hash) {
        let (Phase::Live(Broadcast { clock, .. })
        | Phase::Saving {
            clock: Some(clock), ..
        }) = self.phase
        else {
            return;
        };
        let (Some(head), Some(key)) = (&self.head, self.keys.freshness_key()) else {
            return;
        };
        if self.control.is_revoked(key.delegation.serial) || !self.gate.is_open() {
            return;
        }
        let statement = key.sign_record(FreshnessStatement {
            channel: head.channel,
            delegation_hash: key.delegation.hash(),
            broadcast: head.broadcast,
            root: nonce,
            time_ms: clock.to_unix_ms(now),
            head: head.link(),
        });
        self.output.outbox.send_control(
            connection,
            LiveMessage::Freshness {
                nonce,
                path: Vec::new(),
                statement,
            },
        );
    }
}
