//! Listed channels and thumbnails. The channel's key signs whatever decodes, as a malicious streamer can.
#![no_main]

use bytes::Bytes;
use gust_fuzz::{FIRST_SEQUENCE, FIXTURE};
use gust_log::fixtures::create_broadcast_record;
use gust_log::{
    BroadcastRecord, BroadcastState, ChannelControl, ControlRecord, DirectoryListing,
    ListedChannel, MAX_CATEGORY_LENGTH, MAX_LANGUAGE_LENGTH, Thumbnail,
};

type Input = (BroadcastRecord, Thumbnail, Vec<ControlRecord>);

gust_fuzz::define_target!([create_seed()], check_input);

fn check_input(input: &[u8]) -> bool {
    let Ok((record, thumbnail, control_records)) = postcard::from_bytes::<Input>(input) else {
        return false;
    };
    let key = &FIXTURE.session_key;
    let listed = ListedChannel {
        record: key.sign_record(record),
        control_records,
    };
    listed.compute_digest();
    let mut control = ChannelControl::new(FIXTURE.channel);
    let Ok(record) = listed.verify(FIXTURE.network.id(), &mut control) else {
        return false;
    };
    let listing = record.listing.as_ref().unwrap();
    for (text, max_length) in [
        (listing.category(), MAX_CATEGORY_LENGTH),
        (listing.language(), MAX_LANGUAGE_LENGTH),
    ] {
        let text = text.unwrap_or_default();
        assert!(text.chars().count() <= max_length && !text.contains(char::is_control));
    }
    let thumbnail = key.sign_record(thumbnail);
    let is_valid = thumbnail.verify_for_show(&record, 0).is_ok();
    assert!(!is_valid || thumbnail.image.starts_with(b"\xff\xd8\xff"));
    is_valid
}

fn create_seed() -> Vec<u8> {
    let key = &FIXTURE.session_key;
    let network = FIXTURE.network.id();
    let record = BroadcastRecord {
        title: "Title".into(),
        listing: Some(DirectoryListing::new("Música", "pt-BR").unwrap()),
        ..create_broadcast_record(key, network, FIRST_SEQUENCE, 2, BroadcastState::Open)
    };
    let thumbnail = Thumbnail {
        channel: FIXTURE.channel,
        delegation_hash: key.delegation.hash(),
        sequence: FIRST_SEQUENCE,
        image: Bytes::from_static(b"\xff\xd8\xff\xe0"),
    };
    let input: Input = (record, thumbnail, vec![FIXTURE.sign_revocation(1)]);
    postcard::to_vec(&input).unwrap()
}
