//! Fields that later versions add to a signed record.
//!
//! A record without added fields has version 1, so its bytes and its hash never change. With
//! them it has version 2, and every node can decode, hash and forward it.

use std::collections::BTreeMap;

use data_encoding::HEXLOWER_PERMISSIVE;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Record, Rejection};

/// Most bytes in the added fields of one record, at two more for each field.
pub const MAX_ADDED_FIELDS_LENGTH: usize = 512;

/// A value that extends one type of record.
pub trait Field: Serialize + DeserializeOwned {
    /// The extended record.
    type Record: Record;
    /// Identifies the field within that record. A number is never used again.
    const NUMBER: u8;
}

/// The encoded values of a record's added fields, by field number.
///
/// They are held as one postcard encoding of `(number, value)` after another, in ascending order,
/// because a map would take 15 times the bytes that a peer needs to send it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AddedFields(Box<[u8]>);

/// The postcard encoding of a value. Text formats write it in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct EncodedValue(Box<[u8]>);

impl AddedFields {
    /// Adds or replaces `field`.
    #[must_use]
    pub fn with_field<F: Field>(self, field: &F) -> Self {
        let mut fields = self.to_map();
        fields.insert(F::NUMBER, EncodedValue::encode(field));
        Self::from_map(&fields)
    }

    /// Returns whether there are no fields.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get_field<F: Field>(&self) -> Result<Option<F>, Rejection> {
        let field = self.iter_fields().find(|&(number, _)| number == F::NUMBER);
        (field
            .map(|(_, value)| postcard::from_bytes_exact(value))
            .transpose())
        .map_err(|_| Rejection::Malformed("an added field does not decode"))
    }

    pub(crate) fn is_subset_of(&self, numbers: &[u8]) -> bool {
        self.iter_fields()
            .all(|(number, _)| numbers.contains(&number))
    }

    fn from_map(fields: &BTreeMap<u8, EncodedValue>) -> Self {
        let encodings = fields.iter().map(|field| EncodedValue::encode(&field).0);
        Self(encodings.collect::<Vec<_>>().concat().into())
    }

    fn to_map(&self) -> BTreeMap<u8, EncodedValue> {
        self.iter_fields()
            .map(|(number, value)| (number, EncodedValue(value.into())))
            .collect()
    }

    fn iter_fields(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let mut rest: &[u8] = &self.0;
        std::iter::from_fn(move || {
            let field;
            (field, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(field)
        })
    }
}

impl Serialize for AddedFields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_map().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AddedFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let fields: BTreeMap<u8, EncodedValue> = if deserializer.is_human_readable() {
            // The keys of a TOML table are strings.
            (BTreeMap::<String, EncodedValue>::deserialize(deserializer)?.into_iter())
                .map(|(number, value)| Ok((number.parse().map_err(D::Error::custom)?, value)))
                .collect::<Result<_, _>>()?
        } else {
            BTreeMap::deserialize(deserializer)?
        };
        let length: usize = fields.values().map(|value| 2 + value.length()).sum();
        if length > MAX_ADDED_FIELDS_LENGTH {
            return Err(D::Error::custom(format_args!(
                "the added fields take {length} bytes; the limit is {MAX_ADDED_FIELDS_LENGTH}"
            )));
        }
        Ok(Self::from_map(&fields))
    }
}

impl EncodedValue {
    pub(crate) fn encode(value: &impl Serialize) -> Self {
        let bytes = postcard::to_vec(value);
        Self(
            bytes
                .expect("records contain only types that postcard encodes")
                .into(),
        )
    }

    /// Decodes the value, and ignores what a later version has appended to it.
    pub(crate) fn decode_prefix<T: DeserializeOwned>(&self) -> Option<T> {
        postcard::from_bytes(&self.0).ok()
    }

    pub(crate) fn length(&self) -> usize {
        self.0.len()
    }
}

impl Serialize for EncodedValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&HEXLOWER_PERMISSIVE.encode(&self.0))
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for EncodedValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = if deserializer.is_human_readable() {
            HEXLOWER_PERMISSIVE
                .decode(String::deserialize(deserializer)?.trim().as_bytes())
                .map_err(D::Error::custom)?
        } else {
            bytes::Bytes::deserialize(deserializer)?.into()
        };
        Ok(Self(bytes.into()))
    }
}
