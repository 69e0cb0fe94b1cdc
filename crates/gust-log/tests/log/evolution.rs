//! Records from a later version: added fields and attributes of unknown kinds.

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_log::*;
use serde::{Deserialize, Serialize};

macro_rules! define_field {
    ($name:ident, $record:ty) => {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct $name(String);

        impl Field for $name {
            type Record = $record;
            const NUMBER: u8 = 200;
        }
    };
}

define_field!(Region, RelayAdvertisement);
define_field!(Restriction, Delegation);
define_field!(Rendition, PartHeader);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Note<const KIND: u8>(String);

impl<const KIND: u8> AttributeValue for Note<KIND> {
    type Record = ChannelAttribute;
    const KIND: u8 = KIND;
}

fn extend_record<F: Field<Record: Clone>>(
    record: &Signed<F::Record>,
    field: F,
    key: &SecretKey,
) -> Signed<F::Record> {
    let fields = AddedFields::default().with_field(&field);
    Signed::sign_with_fields(record.content().clone(), fields, key)
}

#[test]
fn an_added_field_is_signed_and_survives_every_encoding() {
    let authority = derive_key("authority", 0);
    let authorities = [authority.public_key()];
    let (key, original) = create_relay(&authority, 0, "a", 1000);
    let extended = extend_record(&original, Region("north".into()), &key);
    assert_ne!(extended.hash(), original.hash());
    assert_eq!(original.get_field::<Region>(), Ok(None));
    let mut bytes = postcard::to_vec(&extended).unwrap();
    let copies: [Advertisement; 3] = [
        postcard::from_bytes_exact(&bytes).unwrap(),
        serde_json::from_str(&serde_json::to_string(&extended).unwrap()).unwrap(),
        toml::from_str(&toml::to_string(&extended).unwrap()).unwrap(),
    ];
    for copy in copies {
        assert_eq!(copy.verify(&authorities), Ok(()));
        assert_eq!(copy.get_field(), Ok(Some(Region("north".into()))));
    }
    let last_field_index = bytes.len() - 65;
    bytes[last_field_index] ^= 1;
    let altered: Advertisement = postcard::from_bytes_exact(&bytes).unwrap();
    assert_eq!(altered.verify(&authorities), Err(Rejection::BadSignature));
    let oversized = extend_record(&original, Region("x".repeat(MAX_ADDED_FIELDS_LENGTH)), &key);
    assert!(postcard::from_bytes::<Advertisement>(&postcard::to_vec(&oversized).unwrap()).is_err());
}

#[test]
fn a_delegation_or_header_with_an_unknown_field_is_rejected_without_blame() {
    let identity = derive_key("identity", 0);
    let channel = identity.public_key().into();
    let mut key = create_session_key(&identity, 1, 1..=1);
    let mut header = create_stream(&key, 1..=1, 0).remove(0).header;
    header.record = extend_record(&header.record, Rendition("low".into()), &key.secret_key);
    assert_eq!(header.verify(channel), Err(Rejection::UnknownField));
    key.delegation = extend_record(&key.delegation, Restriction("audio".into()), &identity);
    let header = create_stream(&key, 1..=1, 0).remove(0).header;
    assert_eq!(header.verify(channel), Err(Rejection::UnknownField));
    assert!(!Rejection::UnknownField.is_misbehaviour());
    // Its floor still applies.
    assert_eq!(
        ControlRecord::Delegation(key.delegation).verify(&[]),
        Ok(())
    );
}

#[test]
fn attributes_are_bounded_and_a_newer_key_replaces_any_value_of_an_older_one() {
    let identity = derive_key("identity", 0);
    let [old_key, new_key] = [1, 2].map(|serial| create_session_key(&identity, serial, 1..=86_400));
    let sign = |key, sequence, length| {
        let attribute = ChannelAttribute::sign(key, sequence, &Note::<15>("x".repeat(length)));
        ControlRecord::ChannelAttribute(attribute)
    };
    let records = [
        sign(&old_key, 1, 1),
        sign(&old_key, 86_400, 1),
        sign(&new_key, 1, 1),
    ];
    assert!(records.iter().all(|record| record.verify(&[]).is_ok()));
    assert!(records.is_sorted_by(|first, second| first.version() < second.version()));
    assert_eq!(
        sign(&old_key, 86_401, 1).verify(&[]),
        Err(Rejection::OutsideDelegation)
    );
    assert_eq!(
        sign(&old_key, 1, MAX_ATTRIBUTE_LENGTH).verify(&[]),
        Err(Rejection::Oversized)
    );
    let attribute = ChannelAttribute::sign(&old_key, 1, &Note::<16>("text".into()));
    assert_eq!(attribute.decode_value(), Some(Note::<16>("text".into())));
    assert_eq!(attribute.decode_value::<Note<15>>(), None);
    assert!(
        ControlRecord::ChannelAttribute(attribute)
            .verify(&[])
            .is_err()
    );
}
