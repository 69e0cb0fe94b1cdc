//! Input that has been read and waits for the node's time.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use gust_wire::{
    ArchiveMessage, CloseReason, ConnectionId, Input, Instant, LiveMessage, Message,
    SessionMessage, estimate_memory,
};
use rustc_hash::FxHashMap;

use super::CpuClass;

/// The queued bytes from which the driver must stop reading: about 300 full-size parts.
pub const MAX_INPUT_BYTES: usize = 16 << 20;
/// Charged per message on top of its frame.
const MESSAGE_OVERHEAD: usize = size_of::<Item>();
/// A live part that waited this long cannot be played within the 5 s lag bound.
const MAX_MEDIA_AGE: Duration = Duration::from_secs(3);
/// Slots that an empty class keeps allocated.
const IDLE_CAPACITY: usize = 64;

/// The messages of one connection and lane stay in order. The protocols of different lanes are
/// independent, except that a control record must never be late, and that nothing overtakes a `Hello`.
#[derive(Clone, Copy)]
enum Lane {
    Control,
    Delivery,
    Storage,
}

/// The result of [`InputQueue::pop`].
#[derive(Debug)]
pub enum QueuedInput {
    /// Input for the node.
    Ready(Input),
    /// A message was dropped: it is too old, or nobody is left to receive its answer.
    Expired,
}

/// One queue for each [`CpuClass`]. Inputs that open a connection bypass it.
#[derive(Default)]
pub struct InputQueue {
    classes: [ClassQueue; CpuClass::ALL.len()],
    /// Holds only the connections that have a queued message.
    backlogs: FxHashMap<ConnectionId, Backlog>,
    /// Replaces [`MAX_INPUT_BYTES`].
    byte_limit: Option<usize>,
}

#[derive(Default)]
struct ClassQueue {
    items: VecDeque<Item>,
    byte_count: usize,
}

struct Item {
    connection: ConnectionId,
    content: Result<(Message, Lane), CloseReason>,
    cost: usize,
    arrival: Instant,
}

#[derive(Default)]
struct Backlog {
    /// For each lane, the class that holds its messages, and their number.
    lanes: [Option<(CpuClass, usize)>; 3],
    close_reason: Option<CloseReason>,
    /// A `Hello` is queued. Until it is handled, the node takes the sender for a client.
    has_hello: bool,
}

impl InputQueue {
    /// Sets the queued bytes from which the driver must stop reading.
    pub fn set_byte_limit(&mut self, byte_limit: usize) {
        self.byte_limit = Some(byte_limit);
    }

    /// Queues `message`. `is_newcomer` is true for a client that is joining and gets no media.
    pub fn push_message(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        message: Message,
        is_newcomer: bool,
    ) {
        let (lane, class) = classify_message(&message, is_newcomer);
        let backlog = self.backlogs.entry(connection).or_default();
        backlog.has_hello |= is_hello(&message);
        let class = if backlog.has_hello {
            CpuClass::Control
        } else {
            class
        };
        let (class, count) = backlog.lanes[lane as usize].get_or_insert((class, 0));
        *count += 1;
        let item = Item {
            connection,
            cost: estimate_memory(&message) + MESSAGE_OVERHEAD,
            content: Ok((message, lane)),
            arrival: now,
        };
        self.classes[*class as usize].push(item);
    }

    /// Queues the end of `connection`, which follows its last message.
    pub fn push_closure(&mut self, now: Instant, connection: ConnectionId, reason: CloseReason) {
        match self.backlogs.get_mut(&connection) {
            Some(backlog) => backlog.close_reason = Some(reason),
            None => self.classes[CpuClass::Live as usize].push(Item {
                connection,
                content: Err(reason),
                cost: MESSAGE_OVERHEAD,
                arrival: now,
            }),
        }
    }

    /// Removes the oldest input of `class`, or control input if some must precede that.
    pub fn pop(&mut self, now: Instant, mut class: CpuClass) -> Option<QueuedInput> {
        // The classes share the CPU by weight, but a client may close at the answer to its last request.
        let next = self.classes[class as usize].items.front()?;
        if let Some(control) = self.classes[CpuClass::Control as usize].items.front()
            && control.arrival <= next.arrival
            && (self.backlogs.get(&next.connection))
                .is_some_and(|backlog| backlog.lanes[Lane::Control as usize].is_some())
        {
            class = CpuClass::Control;
        }
        let item = self.classes[class as usize].pop()?;
        let connection = item.connection;
        let (message, lane) = match item.content {
            Ok(content) => content,
            Err(reason) => return Some(QueuedInput::Ready(Input::Closed { connection, reason })),
        };
        if is_hello(&message) {
            (self.backlogs.entry(connection)).and_modify(|backlog| backlog.has_hello = false);
        }
        let is_closed = self.release_message(now, connection, lane);
        let is_expired = is_closed && is_request(&message)
            || now - item.arrival > MAX_MEDIA_AGE && is_live_media(&message);
        Some(match is_expired {
            true => QueuedInput::Expired,
            false => QueuedInput::Ready(Input::Message {
                connection,
                message,
            }),
        })
    }

    /// Returns whether `class` has input.
    pub fn has_input(&self, class: CpuClass) -> bool {
        !self.classes[class as usize].items.is_empty()
    }

    /// Returns how long the oldest input of a class that cannot be deferred has waited.
    pub fn measure_delay(&self, now: Instant) -> Duration {
        [CpuClass::Control, CpuClass::Live]
            .into_iter()
            .filter_map(|class| self.classes[class as usize].items.front())
            .map(|item| now - item.arrival)
            .max()
            .unwrap_or_default()
    }

    /// Returns the longest class if the queue is full. The driver then serves it instead of reading.
    pub fn find_overfull_class(&self) -> Option<CpuClass> {
        let get_byte_count = |class: &CpuClass| self.classes[*class as usize].byte_count;
        let is_full = CpuClass::ALL.iter().map(get_byte_count).sum::<usize>()
            > self.byte_limit.unwrap_or(MAX_INPUT_BYTES);
        is_full.then(|| CpuClass::ALL.into_iter().max_by_key(get_byte_count))?
    }

    /// Returns whether `connection` has ended, and queues the end after its last message.
    fn release_message(&mut self, now: Instant, connection: ConnectionId, lane: Lane) -> bool {
        let Entry::Occupied(mut entry) = self.backlogs.entry(connection) else {
            return false;
        };
        let backlog = entry.get_mut();
        backlog.lanes[lane as usize].take_if(|(_, count)| {
            *count -= 1;
            *count == 0
        });
        let close_reason = backlog.close_reason;
        if backlog.lanes.iter().all(Option::is_none) {
            entry.remove();
            if let Some(reason) = close_reason {
                self.push_closure(now, connection, reason);
            }
        }
        close_reason.is_some()
    }
}

impl ClassQueue {
    fn push(&mut self, item: Item) {
        self.byte_count += item.cost;
        self.items.push_back(item);
    }

    fn pop(&mut self) -> Option<Item> {
        let item = self.items.pop_front()?;
        self.byte_count -= item.cost;
        if self.items.is_empty() {
            self.items.shrink_to(IDLE_CAPACITY);
        }
        Some(item)
    }
}

fn classify_message(message: &Message, is_newcomer: bool) -> (Lane, CpuClass) {
    match message {
        Message::Control(_) | Message::Session(SessionMessage::Hello(_)) => {
            (Lane::Control, CpuClass::Control)
        }
        Message::Shard(
            gust_wire::ShardMessage::Get { .. } | gust_wire::ShardMessage::Data { .. },
        ) => (Lane::Storage, CpuClass::Bulk),
        Message::Archive(
            ArchiveMessage::Store { .. }
            | ArchiveMessage::Offer(_)
            | ArchiveMessage::SupplementaryOffer(_),
        )
        | Message::Shard(_)
        | Message::Checkpoint(_)
        | Message::Unknown => (Lane::Storage, CpuClass::Background),
        Message::Broadcast(
            gust_wire::BroadcastMessage::Register { .. }
            | gust_wire::BroadcastMessage::GetRecords(_),
        ) => (Lane::Delivery, CpuClass::Join),
        Message::Broadcast(_) => (Lane::Storage, CpuClass::Background),
        Message::Archive(_) | Message::Directory(_) => (Lane::Storage, CpuClass::Bulk),
        _ if is_newcomer => (Lane::Delivery, CpuClass::Join),
        _ => (Lane::Delivery, CpuClass::Live),
    }
}

fn is_hello(message: &Message) -> bool {
    matches!(message, Message::Session(SessionMessage::Hello(_)))
}

fn is_live_media(message: &Message) -> bool {
    matches!(
        message,
        Message::Live(LiveMessage::Part(_) | LiveMessage::Header(_))
    )
}

/// Returns whether the only use of `message` is its answer.
fn is_request(message: &Message) -> bool {
    matches!(
        message,
        Message::Live(
            LiveMessage::Subscribe(_)
                | LiveMessage::GetParts { .. }
                | LiveMessage::Challenge { .. }
        ) | Message::Session(SessionMessage::GetRelays { .. })
            | Message::Archive(ArchiveMessage::List { .. } | ArchiveMessage::Get { .. })
    )
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures;
    use gust_wire::{ControlMessage, RelayQuery};

    use super::*;

    const START: Instant = Instant::from_micros(1_000_000);
    const CONNECTION: ConnectionId = ConnectionId(1);
    const PING: Message = Message::Session(SessionMessage::Ping);

    fn create_part(payload_length: usize) -> gust_log::Part {
        let key = fixtures::create_session_key(&fixtures::derive_key("identity", 0), 1, 1..=1);
        let mut part = fixtures::create_stream(&key, 1..=1, 0).remove(0);
        part.payload = gust_log::Payload::new(vec![0; payload_length]);
        part
    }

    /// Pops everything in strict priority order, and names it.
    fn drain_names(queue: &mut InputQueue, now: Instant) -> Vec<&'static str> {
        let pop = || {
            CpuClass::ALL
                .iter()
                .find_map(|&class| queue.pop(now, class))
        };
        let get_name = |input| match input {
            QueuedInput::Ready(Input::Message { message, .. }) => message.message_type().name(),
            QueuedInput::Ready(_) => "closed",
            QueuedInput::Expired => "expired",
        };
        std::iter::from_fn(pop).map(get_name).collect()
    }

    #[test]
    fn no_class_overtakes_a_control_message_of_the_same_connection() {
        let mut queue = InputQueue::default();
        queue.push_message(
            START,
            CONNECTION,
            ControlMessage::GetRelayDenials.into(),
            true,
        );
        queue.push_message(START, CONNECTION, PING, true);
        for expected in [ControlMessage::GetRelayDenials.into(), PING] {
            let input = queue.pop(START, CpuClass::Join);
            assert!(
                matches!(input, Some(QueuedInput::Ready(Input::Message { message, .. })) if message == expected)
            );
        }
    }

    #[test]
    fn only_other_lanes_overtake_a_message_of_the_same_connection() {
        let mut queue = InputQueue::default();
        let messages = [
            (ArchiveMessage::NotHeld { request: 0 }.into(), false),
            (PING, true),
            (LiveMessage::Part(create_part(1)).into(), false),
            (ControlMessage::GetRelayDenials.into(), true),
        ];
        for (message, is_newcomer) in messages {
            queue.push_message(START, CONNECTION, message, is_newcomer);
        }
        queue.push_closure(START, CONNECTION, CloseReason::Disconnected);
        queue.push_message(
            START,
            ConnectionId(3),
            SessionMessage::Draining.into(),
            false,
        );
        assert_eq!(
            drain_names(&mut queue, START),
            [
                "GetRelayDenials",
                "Draining",
                "Ping",
                "Part",
                "NotHeld",
                "closed"
            ]
        );
        assert!(queue.backlogs.is_empty());
    }

    #[test]
    fn nothing_overtakes_the_hello_of_its_connection() {
        let (_, relay) = fixtures::create_relay(&fixtures::derive_key("authority", 0), 0, "a", 100);
        let mut queue = InputQueue::default();
        for message in [SessionMessage::Hello(relay).into(), PING, Message::Unknown] {
            queue.push_message(START, CONNECTION, message, false);
        }
        assert!(!queue.has_input(CpuClass::Live) && !queue.has_input(CpuClass::Background));
        assert_eq!(drain_names(&mut queue, START)[..2], ["Hello", "Ping"]);
        queue.push_message(START, CONNECTION, PING, false);
        assert!(queue.has_input(CpuClass::Live));
    }

    #[test]
    fn stale_media_and_requests_of_closed_connections_expire() {
        let mut queue = InputQueue::default();
        let request = SessionMessage::GetRelays {
            query: RelayQuery::Random,
            count: 1,
        };
        for connection in [CONNECTION, ConnectionId(3)] {
            queue.push_message(START, connection, request.clone().into(), true);
        }
        queue.push_closure(START, CONNECTION, CloseReason::Disconnected);
        let now = START + 2 * MAX_MEDIA_AGE;
        for time in [START, now] {
            let part = LiveMessage::Part(create_part(1)).into();
            queue.push_message(time, ConnectionId(5), part, false);
        }
        assert_eq!(queue.measure_delay(now), 2 * MAX_MEDIA_AGE);
        assert_eq!(
            drain_names(&mut queue, now),
            ["expired", "Part", "expired", "closed", "GetRelays"]
        );
    }

    #[test]
    fn full_queue_names_its_longest_class() {
        let mut queue = InputQueue::default();
        queue.push_message(START, CONNECTION, PING, false);
        let part = create_part(65_536);
        for _ in 0..MAX_INPUT_BYTES / 65_536 {
            let (request, part) = (0, part.clone());
            let message = ArchiveMessage::Data { request, part }.into();
            queue.push_message(START, CONNECTION, message, false);
        }
        assert_eq!(queue.find_overfull_class(), Some(CpuClass::Bulk));
        (0..8).for_each(|_| drop(queue.pop(START, CpuClass::Bulk)));
        assert_eq!(queue.find_overfull_class(), None);
    }
}
