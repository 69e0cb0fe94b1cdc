//! Message types: their codes on the wire, and their names and counts in metrics.

use std::fmt;
use std::ops::AddAssign;

use serde::de::VariantAccess;

use super::Message;

pub(super) struct Protocol {
    pub number: u8,
    pub name: &'static str,
    pub variants: &'static [(u8, &'static str)],
}

/// The protocol number and message number that no version assigns.
const UNKNOWN_CODE: [u8; 2] = [u8::MAX; 2];

/// The index of each protocol's first type, and then that of [`MessageType::UNKNOWN`].
const FIRST_INDICES: [usize; Message::PROTOCOLS.len() + 1] = {
    let mut indices = [0; _];
    let mut protocol = 0;
    while protocol < Message::PROTOCOLS.len() {
        indices[protocol + 1] = indices[protocol] + Message::PROTOCOLS[protocol].variants.len();
        protocol += 1;
    }
    indices
};

/// One variant of one protocol. It is displayed as `Protocol.Variant`, such as `Live.Part`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct MessageType(Option<(u8, u8)>);

impl MessageType {
    /// The type of [`Message::Unknown`].
    pub const UNKNOWN: Self = Self(None);
    /// Number of types in this build, [`Self::UNKNOWN`] included.
    pub const COUNT: usize = FIRST_INDICES[Message::PROTOCOLS.len()] + 1;

    /// Returns every type, in the order of [`Self::index`].
    pub fn list_all() -> impl Iterator<Item = Self> {
        (Message::PROTOCOLS.iter().zip(0..))
            .flat_map(|(protocol, protocol_index)| {
                (0..protocol.variants.len() as u8)
                    .map(move |variant_index| Self(Some((protocol_index, variant_index))))
            })
            .chain([Self::UNKNOWN])
    }

    /// Returns the type that has `code` on the wire.
    pub fn from_code([protocol_number, number]: [u8; 2]) -> Self {
        let protocols = Message::PROTOCOLS.iter().zip(0..);
        Self(
            protocols
                .filter(|(protocol, _)| protocol.number == protocol_number)
                .find_map(|(protocol, protocol_index)| {
                    let index = protocol
                        .variants
                        .iter()
                        .position(|entry| entry.0 == number)?;
                    Some((protocol_index, index as u8))
                }),
        )
    }

    /// Returns the protocol number and the message number, which are the same in every version.
    pub fn code(self) -> [u8; 2] {
        self.get_entry()
            .map_or(UNKNOWN_CODE, |(protocol, entry)| [protocol.number, entry.0])
    }

    /// Returns an array index below [`Self::COUNT`]. It differs between builds.
    pub fn index(self) -> usize {
        self.0.map_or(Self::COUNT - 1, |(protocol, variant)| {
            FIRST_INDICES[usize::from(protocol)] + usize::from(variant)
        })
    }

    /// Returns the name of the variant of [`Message`], such as `Live`.
    pub fn protocol_name(self) -> &'static str {
        self.get_entry()
            .map_or("Unknown", |(protocol, _)| protocol.name)
    }

    /// Returns the name within the protocol, such as `Part`.
    pub fn name(self) -> &'static str {
        self.get_entry().map_or("Unknown", |(_, entry)| entry.1)
    }

    /// Decodes a message of this type from its `fields`.
    pub(crate) fn decode_fields<'de, V: VariantAccess<'de>>(
        self,
        fields: V,
    ) -> Result<Message, V::Error> {
        self.0.map_or(Ok(Message::Unknown), |(protocol, variant)| {
            Message::decode_variant(protocol, variant, fields)
        })
    }

    fn get_entry(self) -> Option<(&'static Protocol, (u8, &'static str))> {
        let (protocol_index, variant_index) = self.0?;
        let protocol = &Message::PROTOCOLS[usize::from(protocol_index)];
        Some((protocol, protocol.variants[usize::from(variant_index)]))
    }
}

impl From<&Message> for MessageType {
    fn from(message: &Message) -> Self {
        let indices = message.get_indices();
        Self(indices.map(|(protocol, variant)| (protocol as u8, variant as u8)))
    }
}

impl fmt::Display for MessageType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.protocol_name(), self.name())
    }
}

/// A count for each message type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageCounts([u64; MessageType::COUNT]);

impl MessageCounts {
    /// Adds `count` to the count of `message_type`.
    pub fn add_count(&mut self, message_type: MessageType, count: u64) {
        self.0[message_type.index()] += count;
    }

    /// Returns the count of `message_type`.
    pub fn get_count(&self, message_type: MessageType) -> u64 {
        self.0[message_type.index()]
    }

    /// Returns the types whose count is not zero, with their counts.
    pub fn iter(&self) -> impl Iterator<Item = (MessageType, u64)> {
        (MessageType::list_all().zip(self.0)).filter(|&(_, count)| count > 0)
    }
}

impl Default for MessageCounts {
    fn default() -> Self {
        Self([0; _])
    }
}

impl AddAssign<&Self> for MessageCounts {
    fn add_assign(&mut self, other: &Self) {
        for (count, other_count) in self.0.iter_mut().zip(other.0) {
            *count += other_count;
        }
    }
}
