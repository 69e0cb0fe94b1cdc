//! The links on which publishers deliver one channel to this relay.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use gust_log::{Delegated, EncoderNotice, Position, SignedHeader, VerifiedHeader};
use gust_wire::{CLAIM_LIFETIME, ConnectionId, IngestMessage, Instant, LiveMessage};

use super::acknowledgements::{Acknowledgements, Run};
use crate::live::scope::Scope;

/// An encoder, its restarts and its rivals.
const MAX_PUBLISHER_COUNT: usize = 8;
/// Requests this close together are consecutive.
const REQUEST_INTERVAL: Duration = Duration::from_millis(600);

#[derive(Debug)]
struct Publisher {
    connection: ConnectionId,
    /// The serial of the key that the connection has proved, unless it is revoked.
    key_serial: Option<u64>,
    /// Whether its last unrequested message was a part rather than a header.
    is_pushing: bool,
    /// The highest header that it has delivered. A link has **standing** only once it has delivered one.
    head: Option<VerifiedHeader>,
    /// From its claim to start a broadcast until that claim expires.
    claim: Range<Instant>,
    /// From its first poll of the head until the latest one expires.
    polling: Range<Instant>,
    /// It delivers nothing, and only collects receipts.
    is_following: bool,
    /// It has been asked for long parts.
    is_coalescing: bool,
}

#[derive(Debug, Default)]
pub(super) struct Publishers {
    entries: Vec<Publisher>,
    /// Consecutive requests, and when the last was sent.
    request_count: u8,
    requested_at: Instant,
    acknowledgements: Acknowledgements,
}

impl Publishers {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn contains(&self, connection: ConnectionId) -> bool {
        self.iter_connections().any(|other| other == connection)
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.entries.iter().map(|publisher| publisher.connection)
    }

    /// Returns whether a link with an unrevoked key has asked for a further copy.
    pub fn has_follower(&self) -> bool {
        (self.entries.iter())
            .any(|publisher| publisher.is_following && publisher.key_serial.is_some())
    }

    /// Returns whether `connection` has proved an unrevoked key.
    pub fn is_authenticated(&self, connection: ConnectionId) -> bool {
        (self.entries.iter())
            .any(|entry| entry.connection == connection && entry.key_serial.is_some())
    }

    /// Returns whether any link delivers parts, or may start to.
    pub fn has_supplier(&self) -> bool {
        self.iter_suppliers().next().is_some()
    }

    /// Records a `Follow`, and returns false if `connection` is no link.
    pub fn record_follow(&mut self, connection: ConnectionId) -> bool {
        let mut entries = self.entries.iter_mut();
        let publisher = entries.find(|publisher| publisher.connection == connection);
        (publisher.map(|publisher| (publisher.is_following, publisher.head) = (true, None)))
            .is_some()
    }

    fn iter_suppliers(&self) -> impl Iterator<Item = &Publisher> + Clone {
        self.entries.iter().filter(|entry| !entry.is_following)
    }

    /// Returns the links that have standing.
    pub fn iter_standing(&self) -> impl Iterator<Item = ConnectionId> {
        self.entries
            .iter()
            .filter(|publisher| publisher.head.is_some())
            .map(|publisher| publisher.connection)
    }

    /// Returns the publishers that cannot have signed `header`. A rival within a publisher's own
    /// broadcast reaches it as a proof instead.
    pub fn iter_unaware(&self, header: &SignedHeader) -> impl Iterator<Item = ConnectionId> {
        let is_aware = |head: &VerifiedHeader| {
            header.position <= head.position && head.broadcast == header.broadcast
        };
        self.iter_suppliers()
            .filter(move |publisher| !publisher.head.as_ref().is_some_and(is_aware))
            .map(|publisher| publisher.connection)
    }

    /// Returns a publisher that has announced `position`, and whether it pushes to this relay.
    pub fn find_supplier(&self, position: Position) -> Option<(ConnectionId, bool)> {
        let suppliers = self.entries.iter().filter(|publisher| {
            publisher
                .head
                .as_ref()
                .is_some_and(|head| position <= head.position)
        });
        suppliers
            .max_by_key(|publisher| publisher.key_serial)
            .map(|publisher| (publisher.connection, publisher.is_pushing))
    }

    /// Returns the number of consecutive parts that have just had to be requested.
    pub fn count_recent_requests(&self, now: Instant) -> u8 {
        self.request_count * u8::from(now - self.requested_at < REQUEST_INTERVAL)
    }

    /// Adds a link. At the limit it returns the link with the oldest key, and then the lowest
    /// head. That is `connection` itself if every other link has proved a newer key.
    pub fn insert(
        &mut self,
        connection: ConnectionId,
        key_serial: Option<u64>,
    ) -> Option<ConnectionId> {
        if self.contains(connection) {
            return None;
        }
        let evicted = (self.entries.iter())
            .min_by_key(|publisher| {
                (
                    publisher.key_serial,
                    publisher.head.as_ref().map(|head| head.position),
                )
            })
            .filter(|_| self.entries.len() >= MAX_PUBLISHER_COUNT)
            .map(|weakest| match weakest.key_serial > key_serial {
                true => connection,
                false => weakest.connection,
            });
        self.entries.push(Publisher {
            connection,
            key_serial,
            is_pushing: false,
            head: None,
            claim: Range::default(),
            polling: Range::default(),
            is_following: false,
            is_coalescing: false,
        });
        self.entries
            .retain(|publisher| Some(publisher.connection) != evicted);
        evicted
    }

    /// Records a repeated `Publish`, and returns false if `connection` has sent none before.
    pub fn record_poll(&mut self, now: Instant, connection: ConnectionId) -> bool {
        let mut entries = self.entries.iter_mut();
        let publisher = entries.find(|publisher| publisher.connection == connection);
        publisher.is_some_and(|publisher| {
            publisher.is_following = false;
            renew_interval(&mut publisher.polling, now);
            true
        })
    }

    /// Returns for how long a link with an unrevoked key has been polling the head, if one is.
    pub fn measure_polling(&self, now: Instant) -> Option<Duration> {
        (self.entries.iter())
            .filter(|publisher| publisher.key_serial.is_some() && publisher.polling.contains(&now))
            .map(|publisher| now - publisher.polling.start)
            .max()
    }

    /// Records or renews the claim of `connection`, and tells it how many claims are older. Only links
    /// with an unrevoked key count.
    pub fn handle_claim(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let mut entries = self.entries.iter_mut();
        if let Some(entry) = entries.find(|entry| entry.connection == connection) {
            renew_interval(&mut entry.claim, scope.now);
        }
        self.send_claim_count(scope, connection);
    }

    /// Tells `connection` how many claims are older than its own, or than now if it has none.
    pub fn send_claim_count(&self, scope: &mut Scope, connection: ConnectionId) {
        let (now, channel) = (scope.now, scope.channel);
        let mut entries = self.entries.iter();
        let Some(Publisher { claim, .. }) = entries.find(|entry| entry.connection == connection)
        else {
            return;
        };
        let claimed_at = if claim.contains(&now) {
            claim.start
        } else {
            now
        };
        let authenticated = self
            .iter_suppliers()
            .filter(|other| other.key_serial.is_some());
        let older = authenticated.clone().filter(|other| {
            other.claim.contains(&now)
                && (other.claim.start, other.connection) < (claimed_at, connection)
        });
        let without_claim = authenticated.filter(|other| !other.claim.contains(&now));
        let answer = IngestMessage::Claimed {
            channel,
            index: older.count() as u8,
            other_link_count: without_claim.count() as u8,
        };
        scope.send_control(connection, answer);
    }

    /// Passes `notice` on to the other links, if `sender` is one with an unrevoked key. An invalid one is dropped, since
    /// its recipients would blame this relay.
    pub fn forward_standby(
        &self,
        scope: &mut Scope,
        sender: ConnectionId,
        notice: &Delegated<EncoderNotice>,
    ) {
        let authenticated = (self.iter_suppliers()).filter(|link| link.key_serial.is_some());
        let connections = authenticated.map(|link| link.connection);
        if connections.clone().any(|connection| connection == sender)
            && (notice.verify_notice(scope.channel, scope.context.control.network_id())).is_ok()
        {
            for connection in connections.filter(|&connection| connection != sender) {
                scope.send_control(connection, IngestMessage::Standby(Box::new(notice.clone())));
            }
        }
    }

    /// Asks the links with standing for long parts while the relay is short of CPU time.
    pub fn update_coalescing(&mut self, scope: &mut Scope) {
        let (channel, is_enabled) = (scope.channel, scope.load.is_cpu_scarce());
        for publisher in self.entries.iter_mut().filter(|entry| entry.head.is_some()) {
            if std::mem::replace(&mut publisher.is_coalescing, is_enabled) != is_enabled {
                scope.send_control(
                    publisher.connection,
                    LiveMessage::Coalesce {
                        channel,
                        is_enabled,
                    },
                );
            }
        }
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        self.entries
            .retain(|publisher| publisher.connection != connection);
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        for publisher in &mut self.entries {
            publisher.key_serial.take_if(|serial| *serial < floor);
            publisher.head.take_if(|head| head.serial() < floor);
        }
    }

    /// Records an accepted `header`, and returns whether it gave `sender` standing, which it does
    /// only if `can_gain_standing`. `is_pushing` is `None` for a requested part.
    pub fn record_header(
        &mut self,
        sender: ConnectionId,
        header: &VerifiedHeader,
        is_pushing: Option<bool>,
        can_gain_standing: bool,
    ) -> bool {
        let publisher = self
            .entries
            .iter_mut()
            .find(|publisher| publisher.connection == sender);
        let Some(publisher) =
            publisher.filter(|publisher| can_gain_standing || publisher.head.is_some())
        else {
            return false;
        };
        let previous = publisher.head.as_ref().map(|head| head.position);
        if previous < Some(header.position) {
            publisher.head = Some(header.clone());
        }
        publisher.is_pushing = is_pushing.unwrap_or(publisher.is_pushing);
        previous.is_none()
    }

    pub fn request_parts(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        positions: RangeInclusive<Position>,
    ) {
        self.request_count = self.count_recent_requests(scope.now).saturating_add(1);
        self.requested_at = scope.now;
        let (channel, (first, last)) = (scope.channel, positions.into_inner());
        scope.send_control(
            connection,
            LiveMessage::GetParts {
                channel,
                first,
                last,
            },
        );
    }

    /// Acknowledges the newly held part of `header`, which `sender` supplied, now or with the next ones.
    pub fn acknowledge_part(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        header: &SignedHeader,
    ) {
        let is_awaited = self.iter_suppliers().any(|publisher| {
            publisher.connection == sender
                || (publisher.head.as_ref()).is_some_and(|head| head.position == header.position)
        });
        for run in (self.acknowledgements).record_part(scope.now, header, is_awaited) {
            self.send_acknowledgement(scope, run, None);
        }
    }

    /// Answers the header of a held part, unless `sender` is a publisher that has just been told of that part.
    pub fn acknowledge_header(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        position: Position,
    ) {
        if !self.contains(sender) {
            return;
        }
        self.flush_acknowledgements(scope);
        let has_standing = self.iter_standing().any(|connection| connection == sender);
        if !(has_standing && self.acknowledgements.is_latest(position)) {
            self.send_acknowledgement(scope, (position, position), Some(sender));
        }
    }

    /// Answers a second copy of a part, if `sender` is a publisher.
    pub fn acknowledge_duplicate(
        &mut self,
        scope: &mut Scope,
        sender: ConnectionId,
        position: Position,
    ) {
        if self.contains(sender) {
            self.flush_acknowledgements(scope);
            self.send_acknowledgement(scope, (position, position), Some(sender));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.acknowledgements.poll_timeout()
    }

    pub fn handle_timeout(&mut self, scope: &mut Scope) {
        if self
            .poll_timeout()
            .is_some_and(|due_at| due_at <= scope.now)
        {
            self.flush_acknowledgements(scope);
        }
    }

    fn flush_acknowledgements(&mut self, scope: &mut Scope) {
        if let Some(run) = self.acknowledgements.take_run() {
            self.send_acknowledgement(scope, run, None);
        }
    }

    /// Tells `recipient`, or else every publisher, that a run of parts is held.
    fn send_acknowledgement(
        &self,
        scope: &mut Scope,
        (first, last): Run,
        recipient: Option<ConnectionId>,
    ) {
        let channel = scope.channel;
        for &Publisher { connection, .. } in self.iter_suppliers() {
            if recipient.is_none_or(|recipient| recipient == connection) {
                scope.send_control(
                    connection,
                    IngestMessage::Received {
                        channel,
                        first,
                        last,
                    },
                );
            }
        }
    }
}

/// Extends `interval` by [`CLAIM_LIFETIME`] from `now`, or restarts it if it has expired.
fn renew_interval(interval: &mut Range<Instant>, now: Instant) {
    if !interval.contains(&now) {
        interval.start = now;
    }
    interval.end = now + CLAIM_LIFETIME;
}
