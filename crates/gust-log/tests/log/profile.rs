//! A channel's name and title.

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::*;
use serde::{Deserialize, Serialize};

/// What a publisher without the checks of [`ChannelProfile`] can sign.
#[derive(Serialize, Deserialize)]
struct UncheckedProfile(String, String);

impl AttributeValue for UncheckedProfile {
    type Record = ChannelAttribute;
    const KIND: u8 = ChannelProfile::KIND;
}

fn sign_title(identity_index: u64, serial: u64, title: &str) -> ControlRecord {
    let key = create_session_key(&derive_key("identity", identity_index), serial, 0..=9);
    let value = UncheckedProfile("Name".into(), title.into());
    ControlRecord::ChannelAttribute(ChannelAttribute::sign(&key, 0, &value))
}

#[test]
fn the_newest_unrevoked_profile_of_the_channel_is_shown() {
    let identity = derive_key("identity", 0);
    let channel = identity.public_key().into();
    let mut control = ChannelControl::new(channel);
    for (record, expected) in [
        (sign_title(0, 2, "new"), true),
        (sign_title(0, 1, "old"), false),
        (sign_title(1, 3, "foreign"), false),
    ] {
        assert_eq!(control.apply_profile(&record), Ok(expected));
    }
    assert_eq!(control.profile().title(), Some("new"));
    let revocation = Signed::sign(Revocation { channel, floor: 3 }, &identity);
    control
        .apply_record(&ControlRecord::Revocation(revocation))
        .unwrap();
    assert_eq!(control.profile(), ChannelProfile::default());
}

#[test]
fn text_that_could_escape_its_line_is_never_shown() {
    let too_long = "x".repeat(MAX_TITLE_LENGTH + 1);
    for title in [
        "a\nb",
        "a\u{1b}[2J",
        "a\u{9b}b",
        "a\u{202e}b",
        "a\u{2028}b",
        &too_long,
    ] {
        assert!(ChannelProfile::new("", title).is_err(), "{title:?}");
        let mut control = ChannelControl::new(derive_key("identity", 0).public_key().into());
        assert_eq!(control.apply_profile(&sign_title(0, 1, title)), Ok(true));
        assert_eq!(control.profile(), ChannelProfile::default());
    }
}

#[test]
fn the_longest_profile_fits_an_attribute() {
    let profile = ChannelProfile::new(
        &"🎮".repeat(MAX_NAME_LENGTH),
        &"🎮".repeat(MAX_TITLE_LENGTH),
    );
    let key = create_session_key(&derive_key("identity", 0), 1, 0..=9);
    let record = ChannelAttribute::sign(&key, 0, &profile.unwrap());
    assert_eq!(ControlRecord::ChannelAttribute(record).verify(&[]), Ok(()));
}
