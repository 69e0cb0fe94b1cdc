//! Counts what a node sends, receives, checks and dials.

use gust_check::{MessageCount, NodeRole, Record, SECOND, Time, WorkLog, WorkSample};
use gust_log::fixtures::count_signature_work;
use gust_malicious::inspect::is_background_protocol;
use gust_wire::{Command, ConnectionId, Input, MessageType, Priority};

pub(super) struct WorkMeter {
    role: NodeRole,
    index: u32,
    /// The second of the first of `samples`.
    first_second: i64,
    /// Encoded one after another, which takes a quarter of the memory.
    samples: Vec<u8>,
    current: WorkSample,
    /// The end of the second that `current` covers.
    current_end_time: Time,
    /// The numbers sent and received. A node uses few types, most of all those listed first.
    messages: Vec<(MessageType, [u32; 2])>,
}

/// The state of a meter before a call of its node.
pub(super) struct Call {
    check_count: u64,
    is_background: bool,
    weight: u32,
}

impl WorkMeter {
    pub fn new(role: NodeRole, index: u32, time: Time) -> Self {
        let first_second = time.div_euclid(SECOND);
        Self {
            role,
            index,
            first_second,
            samples: Vec::new(),
            current: WorkSample::default(),
            current_end_time: (first_second + 1) * SECOND,
            messages: Vec::new(),
        }
    }

    /// Precedes a call that handles `input`, or else a timeout.
    pub fn begin_call(&mut self, time: Time, input: Option<&Input>) -> Call {
        while time >= self.current_end_time {
            self.finish_second();
        }
        let mut is_background = false;
        let weight = input.map_or(1, |input| input.connection().get_weight() as u32);
        if let Some(Input::Message { message, .. }) = input {
            self.get_counts(message.message_type())[1] += weight;
            is_background = is_background_protocol(message);
        }
        Call {
            check_count: count_signature_work()[0],
            is_background,
            weight,
        }
    }

    pub fn end_call(&mut self, call: Call) {
        let check_count = (count_signature_work()[0] - call.check_count) as u32 * call.weight;
        match call.is_background {
            true => self.current.background_counts[1] += check_count,
            false => self.current.signature_count += check_count,
        }
    }

    pub fn count_command(&mut self, command: &Command) {
        let (message, priority, copy_count) = match command {
            Command::Send {
                connection,
                message,
                priority,
            } => (message, *priority, connection.get_weight() as u32),
            Command::Broadcast {
                connections,
                message,
                priority,
            } => (message, *priority, sum_weights(connections) as u32),
            Command::Connect { .. } => return self.current.dial_count += 1,
            Command::Close { .. } => return,
        };
        let message_type = message.message_type();
        self.get_counts(message_type)[0] += copy_count;
        if priority == Priority::Bulk || is_background_protocol(message) {
            self.current.background_counts[0] += copy_count;
        } else if !matches!(message_type.name(), "Referral" | "Refused" | "Unavailable") {
            self.current.message_count += copy_count;
        }
    }

    /// Returns the record of the finished seconds, in which a relay had admitted `load`.
    pub fn take_record(&mut self, load: u32) -> Record {
        let (mut samples, mut remaining) = (Vec::new(), &self.samples[..]);
        while let Ok((sample, rest)) = postcard::take_from_bytes(remaining) {
            samples.push(WorkSample { load, ..sample });
            remaining = rest;
        }
        self.samples.clear();
        let first_second = self.first_second;
        self.first_second += samples.len() as i64;
        let messages = self
            .messages
            .drain(..)
            .map(|(message_type, [sent, received])| MessageCount {
                name: [
                    message_type.protocol_name().into(),
                    message_type.name().into(),
                ],
                sent,
                received,
            });
        Record::Work(Box::new(WorkLog {
            role: self.role,
            index: self.index,
            first_second,
            samples,
            messages: messages.collect(),
        }))
    }

    /// Returns the record of a client that has ended.
    pub fn finish(mut self) -> Record {
        self.finish_second();
        self.take_record(0)
    }

    fn finish_second(&mut self) {
        postcard::to_extend(&std::mem::take(&mut self.current), &mut self.samples)
            .expect("a sample has only integers");
        self.current_end_time += SECOND;
    }

    fn get_counts(&mut self, message_type: MessageType) -> &mut [u32; 2] {
        let index = self
            .messages
            .iter()
            .position(|(other, _)| *other == message_type);
        let index = index.unwrap_or_else(|| {
            self.messages.reserve_exact(1);
            self.messages.push((message_type, [0; 2]));
            self.messages.len() - 1
        });
        self.messages.swap(index, index / 2);
        &mut self.messages[index / 2].1
    }
}

/// Returns the number of connections that `connections` stand for.
pub(super) fn sum_weights(connections: &[ConnectionId]) -> usize {
    connections.iter().map(|id| id.get_weight()).sum()
}
