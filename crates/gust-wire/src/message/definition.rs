//! The macros that give messages their type numbers, and the decoding of appended fields.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{
    DeserializeSeed, EnumAccess, Error as _, IntoDeserializer, SeqAccess, Unexpected,
    VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};

/// Defines the messages of one protocol, as an enum in which each variant ends in `= NUMBER`.
///
/// The number identifies the message on the wire. The order of the variants has no meaning, and
/// the number of a removed message is never used again.
macro_rules! define_messages {
    (
        $(#[$enum_attribute:meta])*
        pub enum $name:ident {$(
            $(#[$attribute:meta])*
            $variant:ident $(($($element:tt)*))? $({$($field:tt)*})? = $number:literal,
        )*}
    ) => {
        $(#[$enum_attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        pub enum $name {$(
            $(#[$attribute])*
            $variant $(($($element)*))? $({$($field)*})?,
        )*}

        // The compiler rejects a repeated number.
        const _: () = {
            #[allow(dead_code)]
            #[repr(u8)]
            enum Numbers { $($variant = $number),* }
        };

        impl $name {
            /// The number and name of each variant, in declaration order.
            pub(super) const VARIANTS: &[(u8, &str)] = &[$(($number, stringify!($variant))),*];

            pub(super) fn get_variant_index(&self) -> usize {
                enum Index { $($variant),* }
                match self {
                    $(Self::$variant { .. } => Index::$variant as usize,)*
                }
            }
        }
    };
}

/// Defines [`super::Message`] from one variant for each protocol, numbered like messages.
///
/// On a target that a protocol names after `except`, its messages decode as unknown and cannot be
/// encoded. That keeps the protocols that no viewer speaks out of the player's download.
macro_rules! define_protocols {
    ($(
        $(#[$attribute:meta])*
        $variant:ident($message:ty) = $number:literal $(except $target:literal)?,
    )*) => {
        /// The content of one frame.
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        pub enum Message {
            $(
                $(#[$attribute])*
                $(#[cfg_attr(target_arch = $target, serde(skip_serializing))])?
                $variant($message),
            )*
            /// A message from a later version. The receiver ignores it and does not penalize the
            /// sender, but counts it toward the connection's rate limit.
            Unknown,
        }

        const _: () = {
            #[allow(dead_code)]
            #[repr(u8)]
            enum Numbers { $($variant = $number),* }
        };

        impl Message {
            /// The protocols, in declaration order.
            const PROTOCOLS: &[message_type::Protocol] = &[$(message_type::Protocol {
                number: $number,
                name: stringify!($variant),
                variants: <$message>::VARIANTS,
            }),*];

            /// Decodes the variant that has the given indices from its `fields`.
            fn decode_variant<'de, V: serde::de::VariantAccess<'de>>(
                protocol_index: u8,
                variant_index: u8,
                fields: V,
            ) -> Result<Self, V::Error> {
                enum Index { $($variant),* }
                let variant = definition::KnownVariant { index: variant_index, fields };
                let deserializer = serde::de::value::EnumAccessDeserializer::new(variant);
                $(if protocol_index == Index::$variant as u8 $(&& !cfg!(target_arch = $target))? {
                    return serde::Deserialize::deserialize(deserializer).map(Self::$variant);
                })*
                Ok(Self::Unknown)
            }

            /// Returns the indices of the protocol and of the variant within it.
            fn get_indices(&self) -> Option<(usize, usize)> {
                enum Index { $($variant),* }
                match self {
                    $(Self::$variant(message) => {
                        Some((Index::$variant as usize, message.get_variant_index()))
                    })*
                    Self::Unknown => None,
                }
            }
        }

        $(impl From<$message> for Message {
            fn from(message: $message) -> Self {
                Self::$variant(message)
            }
        })*
    };
}

/// Presents the fields of a variant, whose index is already known, as an enum to deserialize.
pub(super) struct KnownVariant<V> {
    pub index: u8,
    pub fields: V,
}

impl<'de, V: VariantAccess<'de>> EnumAccess<'de> for KnownVariant<V> {
    type Error = V::Error;
    type Variant = V;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, V), V::Error> {
        let index = u32::from(self.index).into_deserializer();
        seed.deserialize(index).map(|index| (index, self.fields))
    }
}

/// Decodes a field that was added to a released message, as `None` if an older sender omitted it.
///
/// The field must come last in the frame: after the other fields of its variant, or of the struct
/// that ends the variant. A struct inside a `Vec` or before another field cannot grow.
///
/// ```
/// #[derive(serde::Deserialize)]
/// struct Request {
///     count: u8,
///     #[serde(default, deserialize_with = "gust_wire::decode_appended")]
///     timeout_ms: Option<u32>,
/// }
/// assert_eq!(postcard::from_bytes::<Request>(&[7]).unwrap().timeout_ms, None);
/// assert_eq!(postcard::from_bytes::<Request>(&[7, 1, 50]).unwrap().timeout_ms, Some(50));
/// assert!(postcard::from_bytes::<Request>(&[7, 1]).is_err());
/// ```
pub fn decode_appended<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    if deserializer.is_human_readable() {
        return Option::deserialize(deserializer);
    }
    deserializer.deserialize_tuple(2, AppendedVisitor(PhantomData))
}

struct AppendedVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for AppendedVisitor<T> {
    type Value = Option<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an option, or the end of the frame")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Option<T>, A::Error> {
        // Reading one byte fails only at the end of the frame.
        match elements.next_element::<u8>().ok().flatten() {
            None | Some(0) => Ok(None),
            Some(1) => elements.next_element(),
            Some(tag) => Err(A::Error::invalid_value(
                Unexpected::Unsigned(tag.into()),
                &self,
            )),
        }
    }
}
