//! Selects and formats the lines of `--trace`.

use std::str::FromStr;

use gust_check::{ChannelRank, SessionIndex};
use gust_log::{Advertisement, ChannelId};
use gust_malicious::inspect::get_header;
use gust_wire::{
    Command, ConnectionId, ControlMessage, Input, LiveMessage, Message, SessionMessage,
    encode_frame,
};

use crate::actors::Environment;
use crate::workload::{Party, Plan};

/// Longest description of a message that has no short form.
const MAX_DESCRIPTION_LENGTH: usize = 240;

/// What to trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TraceFilter {
    /// Everything that one party sends, receives and reports.
    Party(Party),
    /// The same for the client of one viewer session.
    Session(SessionIndex),
    /// Every received message that names one channel, and the channel's streamer.
    Channel(ChannelRank),
}

/// Text that is not a [`TraceFilter`].
#[derive(Debug, thiserror::Error)]
#[error("expected KIND:NUMBER, where KIND is relay, streamer, session, event, auditor or channel")]
pub struct TraceFilterError;

impl FromStr for TraceFilter {
    type Err = TraceFilterError;

    fn from_str(text: &str) -> Result<Self, TraceFilterError> {
        let (kind, number) = text.split_once(':').ok_or(TraceFilterError)?;
        let number = number.parse().map_err(|_| TraceFilterError)?;
        Ok(match kind {
            "relay" => Self::Party(Party::Relay(number)),
            "streamer" => Self::Party(Party::Streamer(number)),
            "event" => Self::Party(Party::EventClient(number)),
            "auditor" => Self::Party(Party::Auditor(number)),
            "session" => Self::Session(number),
            "channel" => Self::Channel(number),
            _ => return Err(TraceFilterError),
        })
    }
}

impl TraceFilter {
    pub(super) fn matches_party(self, plan: &Plan, party: Party) -> bool {
        match self {
            Self::Party(traced) => party == traced,
            Self::Session(index) => plan
                .sessions
                .get(index as usize)
                .is_some_and(|session| party == Party::Viewer(session.client)),
            Self::Channel(rank) => party == Party::Streamer(rank),
        }
    }

    pub(super) fn matches_message(self, environment: &Environment, message: &Message) -> bool {
        let Self::Channel(rank) = self else {
            return false;
        };
        if !(1..=environment.plan.channels.len()).contains(&(rank as usize)) {
            return false;
        }
        let channel = environment.get_channel_id(rank);
        match get_header(message) {
            Some(header) => header.channel == channel,
            None => encode_frame(message)
                .windows(32)
                .any(|bytes| bytes == channel.0),
        }
    }
}

pub(super) fn describe_input(environment: &Environment, input: &Input) -> String {
    match input {
        Input::Message { message, .. } => describe_message(environment, message),
        Input::Connected { .. } => "Connected".into(),
        Input::Accepted { .. } => "Accepted".into(),
        Input::Overflowed { .. } => "Overflowed".into(),
        Input::Closed { reason, .. } => format!("Closed {reason:?}"),
    }
}

pub(super) fn describe_command(environment: &Environment, command: &Command) -> String {
    match command {
        Command::Connect {
            connection,
            contact,
        } => format!("Connect {} as #{}", contact.address, connection.0),
        Command::Send { message, .. } | Command::Broadcast { message, .. } => {
            describe_message(environment, message)
        }
        Command::Close { .. } => "Close".into(),
    }
}

pub(super) fn list_connections(command: &Command) -> &[ConnectionId] {
    match command {
        Command::Connect { connection, .. }
        | Command::Send { connection, .. }
        | Command::Close { connection } => std::slice::from_ref(connection),
        Command::Broadcast { connections, .. } => connections,
    }
}

/// Describes a message in one short line, with ranks and indices in place of keys.
fn describe_message(environment: &Environment, message: &Message) -> String {
    let list_relays = |relays: &[Advertisement]| -> Vec<_> {
        relays
            .iter()
            .filter_map(|relay| environment.find_relay(relay.id()))
            .collect()
    };
    let mut text = match message {
        Message::Session(SessionMessage::Welcome(_)) => "Welcome".into(),
        Message::Session(SessionMessage::Hello(_)) => "Hello".into(),
        Message::Session(SessionMessage::Relays { query, relays, .. }) => {
            format!("Relays {query:?} {:?}", list_relays(relays))
        }
        Message::Live(LiveMessage::Referral {
            channel,
            reason,
            relays,
            ..
        }) => {
            format!("Referral {channel} {reason:?} {:?}", list_relays(relays))
        }
        Message::Live(LiveMessage::Challenge { channel, nonce }) => {
            format!("Challenge {channel} {nonce:.8}")
        }
        Message::Live(LiveMessage::Freshness {
            nonce, statement, ..
        }) => {
            format!(
                "Freshness {} {nonce:.8} head {}",
                statement.channel, statement.head.position
            )
        }
        Message::Control(ControlMessage::Records(records)) => {
            let records = records
                .iter()
                .map(|record| (record.key().kind, record.channel(), record.version()));
            format!("Records {:?}", records.collect::<Vec<_>>())
        }
        _ => format!("{message:?}"),
    };
    if let Some(header) = get_header(message) {
        let prefix_length = ["Part { header", "Delegated {"]
            .iter()
            .filter_map(|start| text.find(start))
            .min();
        text.truncate(prefix_length.unwrap_or(0));
        text += &format!(
            "{} {} #{:.8} key {})",
            header.channel,
            header.position,
            header.hash(),
            header.serial()
        );
    }
    let words = text.split_inclusive([' ', ',', ')']).map(|word| {
        let name = word
            .trim_start_matches("Some(")
            .trim_end_matches([' ', ',', ')']);
        let name = name.find("did:key:").map_or("", |start| &name[start..]);
        match name
            .parse::<ChannelId>()
            .ok()
            .and_then(|channel| environment.find_channel(channel))
        {
            Some(rank) => word.replace(name, &format!("channel:{rank}")),
            None => word.to_owned(),
        }
    });
    words
        .collect::<String>()
        .chars()
        .take(MAX_DESCRIPTION_LENGTH)
        .collect()
}
