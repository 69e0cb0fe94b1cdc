//! The message types that a relay understands, as its roster entry states them.

use gust_log::{AddedFields, Advertisement, Field, RelayAdvertisement, SoftwareVersion};
use serde::{Deserialize, Serialize};

use super::MessageType;

/// A set of message types: for each protocol number, one bit for each message number.
///
/// A relay ignores a type that it lacks. A sender checks this set only if it needs an answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities(Vec<Vec<u8>>);

impl Field for Capabilities {
    type Record = RelayAdvertisement;
    const NUMBER: u8 = 2;
}

impl Capabilities {
    /// Returns the types that this build decodes.
    pub fn from_build() -> Self {
        MessageType::list_all()
            .filter(|&message_type| message_type != MessageType::UNKNOWN)
            .collect()
    }

    /// Returns the types that `relay` states, which it does in `Welcome`, `Hello` and the roster.
    pub fn from_relay(relay: &Advertisement) -> Self {
        relay.get_field().ok().flatten().unwrap_or_default()
    }

    /// Returns whether the set has `message_type`.
    pub fn contains(&self, message_type: MessageType) -> bool {
        let [protocol, number] = message_type.code().map(usize::from);
        let byte = self.0.get(protocol).and_then(|bytes| bytes.get(number / 8));
        byte.is_some_and(|byte| byte & (1 << (number % 8)) != 0)
    }
}

impl FromIterator<MessageType> for Capabilities {
    fn from_iter<I: IntoIterator<Item = MessageType>>(types: I) -> Self {
        let mut protocols: Vec<Vec<u8>> = Vec::new();
        for [protocol, number] in types
            .into_iter()
            .map(|message_type| message_type.code().map(usize::from))
        {
            protocols.resize(protocols.len().max(protocol + 1), Vec::new());
            let bytes = &mut protocols[protocol];
            bytes.resize(bytes.len().max(number / 8 + 1), 0);
            bytes[number / 8] |= 1 << (number % 8);
        }
        Self(protocols)
    }
}

/// Returns the fields with which a relay of this build signs its roster entry.
pub fn describe_build() -> AddedFields {
    AddedFields::default()
        .with_field(&SoftwareVersion::CURRENT)
        .with_field(&Capabilities::from_build())
}
