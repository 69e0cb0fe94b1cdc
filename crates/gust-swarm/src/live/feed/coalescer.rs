//! Holds short parts back from viewers, so that one write carries several. See `journal/coalescing.md`.

use std::time::Duration;

use gust_log::{MAX_PART_LENGTH, Part, RenditionSet, SignedHeader};
use gust_wire::{CADENCE_INTERVAL, Cadence, ConnectionId, Instant, LiveMessage, Priority};

use crate::live::scope::Scope;
use crate::live::subscribers::{Group, Recipients, Subscriber};

/// The CPU load from which every viewer is coalesced. It is below that of any refusal or limit on quality.
const BUSY_CPU_PERCENT: u64 = 70;
/// Coalescing about halves the load, so it ends below half of that.
const CALM_CPU_PERCENT: u64 = BUSY_CPU_PERCENT / 2;
/// Time for which coalescing outlasts a busy CPU. It bounds the rate of changes.
const BUSY_DURATION: Duration = Duration::from_secs(10);
/// Writes that coalescing must save in a segment, for the viewers to be told of it.
const MIN_SAVED_WRITE_COUNT: u16 = 4;

/// The viewers whose parts are coalesced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Mode {
    /// The parts are too long for any gain.
    #[default]
    Off,
    OnRequest,
    /// All, at least until this time.
    Busy(Instant),
}

#[derive(Debug, Default)]
pub(super) struct Coalescer {
    mode: Mode,
    cadence: Cadence,
    /// The parts of the current segment that end no burst.
    saved_write_count: u16,
    held_parts: Vec<(Recipients, Part)>,
    due_at: Option<Instant>,
}

impl Mode {
    fn includes(self, subscriber: Subscriber) -> bool {
        subscriber.group() == Some(Group::PushViewers)
            && match self {
                Self::Off => false,
                Self::OnRequest => subscriber.is_coalescing_requested,
                Self::Busy(_) => true,
            }
    }
}

impl Coalescer {
    /// Sends the newest `part` to the viewers of `renditions`, or holds it until [`Self::finish_part`].
    pub fn push_part(&mut self, scope: &mut Scope, renditions: RenditionSet, part: Part) {
        let [immediate, coalesced] = match self.mode {
            Mode::OnRequest => scope.subscribers.partition_viewers(renditions),
            mode => {
                let mut sets = [Recipients::default(), Recipients::default()];
                sets[usize::from(mode != Mode::Off)] =
                    (scope.subscribers).get_connections(Group::PushViewers, renditions);
                sets
            }
        };
        if !coalesced.is_empty() {
            self.due_at.get_or_insert(scope.now + CADENCE_INTERVAL);
            self.held_parts.push((coalesced, part.clone()));
        }
        (scope.context.outbox).broadcast(immediate, LiveMessage::Part(part), Priority::Viewer);
    }

    /// Sends the held parts if `header` ends a burst, and chooses the viewers of the next one.
    pub fn finish_part(&mut self, scope: &mut Scope, header: &SignedHeader) {
        let is_large = header.length as usize >= MAX_PART_LENGTH / 2;
        if !self.cadence.advance(header) && !is_large {
            self.saved_write_count += 1;
            return;
        }
        self.flush_parts(scope);
        let has_gain = match header.position.part {
            0 => std::mem::take(&mut self.saved_write_count) >= MIN_SAVED_WRITE_COUNT,
            _ => self.mode != Mode::Off,
        };
        let cpu_percent = scope.load.forecast_cpu_percent();
        let mode = match self.mode {
            _ if !has_gain => Mode::Off,
            _ if cpu_percent >= BUSY_CPU_PERCENT => Mode::Busy(scope.now + BUSY_DURATION),
            Mode::Busy(until) if scope.now < until || cpu_percent >= CALM_CPU_PERCENT => self.mode,
            _ => Mode::OnRequest,
        };
        let previous = std::mem::replace(&mut self.mode, mode);
        if std::mem::discriminant(&previous) == std::mem::discriminant(&mode) {
            return;
        }
        for is_enabled in [false, true] {
            let changed = scope.subscribers.iter().filter(|&(_, subscriber)| {
                mode.includes(subscriber) == is_enabled
                    && previous.includes(subscriber) != is_enabled
            });
            let (connections, channel) = (
                changed.map(|(connection, _)| connection).collect(),
                scope.channel,
            );
            let notice = LiveMessage::Coalesce {
                channel,
                is_enabled,
            };
            (scope.context.outbox).broadcast(connections, notice, Priority::Control);
        }
    }

    /// Applies and answers a viewer's `Coalesce`.
    pub fn handle_request(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        is_requested: bool,
    ) {
        let was_enabled = self.is_enabled(scope, connection);
        (scope.subscribers).set_coalescing(scope.now, connection, is_requested);
        if self.is_enabled(scope, connection) != was_enabled {
            self.release_parts(scope, connection);
            send_notice(scope, connection, !was_enabled);
        }
    }

    /// Tells the viewer of a new push subscription if it is coalesced. Call it before the backlog is sent.
    pub fn start_push(&mut self, scope: &mut Scope, connection: ConnectionId) {
        self.release_parts(scope, connection);
        if self.is_enabled(scope, connection) {
            send_notice(scope, connection, true);
        }
    }

    /// Sends `connection` its held parts now, so that they precede the answer to its request.
    pub fn release_parts(&mut self, scope: &mut Scope, connection: ConnectionId) {
        for (recipients, part) in &mut self.held_parts {
            if recipients.contains(&connection) {
                *recipients = (recipients.iter().copied())
                    .filter(|&other| other != connection)
                    .collect();
                (scope.context.outbox).send(
                    connection,
                    LiveMessage::Part(part.clone()),
                    Priority::Viewer,
                );
            }
        }
    }

    /// Drops the held parts of the keys below `floor`.
    pub fn remove_revoked(&mut self, floor: u64) {
        self.held_parts
            .retain(|(_, part)| part.header.serial() >= floor);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.due_at
    }

    pub fn handle_timeout(&mut self, scope: &mut Scope) {
        if self.due_at.is_some_and(|due_at| due_at <= scope.now) {
            self.flush_parts(scope);
        }
    }

    /// Sends the held parts. The driver writes what is queued for a connection together.
    pub fn flush_parts(&mut self, scope: &mut Scope) {
        self.due_at = None;
        for (recipients, part) in self.held_parts.drain(..) {
            (scope.context.outbox).broadcast(recipients, LiveMessage::Part(part), Priority::Viewer);
        }
    }

    fn is_enabled(&self, scope: &Scope, connection: ConnectionId) -> bool {
        (scope.subscribers.get(connection)).is_some_and(|subscriber| self.mode.includes(subscriber))
    }
}

fn send_notice(scope: &mut Scope, connection: ConnectionId, is_enabled: bool) {
    let channel = scope.channel;
    scope.send_control(
        connection,
        LiveMessage::Coalesce {
            channel,
            is_enabled,
        },
    );
}
