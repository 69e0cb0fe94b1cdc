//! Tests of framing, share links and the rate limiter.

use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_wire::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn create_message() -> Message {
    let key = create_session_key(&derive_key("identity", 0), 1, 1..=1);
    LiveMessage::Part(create_stream(&key, 1..=1, 0).remove(1)).into()
}

fn frame_body(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

#[test]
fn a_frame_decodes_only_when_complete() {
    let frame = encode_frame(&create_message());
    assert_eq!(frame.len(), measure_frame(&create_message()));
    for length in 0..frame.len() {
        assert_eq!(decode_frame(&frame[..length]), Ok(None));
    }
    assert_eq!(
        decode_frame(&frame.repeat(2)),
        Ok(Some((create_message(), frame.len())))
    );
}

#[test]
fn truncated_and_oversized_frames_are_errors() {
    let body = encode_frame(&create_message()).split_off(FRAME_PREFIX_LENGTH);
    for length in 0..body.len() {
        assert_eq!(
            decode_frame(&frame_body(&body[..length])),
            Err(FrameError::Malformed)
        );
    }
    assert!(matches!(
        decode_frame(&(MAX_FRAME_LENGTH as u32).to_le_bytes()),
        Err(FrameError::Oversized(_))
    ));
}

#[test]
fn unknown_types_values_and_trailing_fields_are_skipped() {
    let decode_body = |body: &[u8]| decode_frame(&frame_body(body)).unwrap().unwrap();
    let body = encode_frame(&create_message()).split_off(FRAME_PREFIX_LENGTH);
    let extended_body = [&body[..], &[1, 2, 3]].concat();
    assert_eq!(
        decode_body(&extended_body),
        (create_message(), FRAME_PREFIX_LENGTH + extended_body.len())
    );
    // An unknown protocol, an unknown message, and `GetRelays` with an unknown query.
    for body in [[200, 0, 9, 9], [0, 200, 9, 9], [0, 2, 100, 9]] {
        assert_eq!(decode_body(&body), (Message::Unknown, 8));
    }
}

#[test]
fn each_type_has_its_own_index_and_code() {
    assert_eq!(MessageType::list_all().count(), MessageType::COUNT);
    for (index, message_type) in MessageType::list_all().enumerate() {
        assert_eq!(message_type.index(), index);
        assert_eq!(MessageType::from_code(message_type.code()), message_type);
    }
    let mut counts = MessageCounts::default();
    counts.add_count(create_message().message_type(), 2);
    counts += &counts.clone();
    let lines = counts.iter().map(|(name, count)| format!("{name} {count}"));
    assert_eq!(Vec::from_iter(lines), ["Live.Part 4"]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn whatever_decodes_survives_a_round_trip(protocol in 0..5u8, variant in 0..16u8, fields in prop::collection::vec(0..3u8, 0..80)) {
        if let Ok(Some((message, _))) = decode_frame(&frame_body(&[&[protocol, variant], &fields[..]].concat())) {
            prop_assert_eq!(decode_frame(&encode_frame(&message)).unwrap().unwrap().0, message);
        }
    }
}

#[test]
fn a_share_link_survives_typing_and_names_what_is_missing() {
    let bootstrap = [
        "relay.example:4100",
        "[::1]:4100",
        "wss://relay.example/gust?a=1&b=2",
    ]
    .map(|text| text.parse().unwrap());
    let network = Network {
        authorities: [derive_key("authority", 0).public_key()].into(),
        admission: Admission::default(),
        bootstrap: bootstrap.into(),
        ..Network::default()
    };
    let link = ShareLink {
        channel: derive_key("identity", 0).public_key().into(),
        network,
    };
    let text = link.to_string();
    let typed = format!(
        " {}&utm_source=chat\r\n",
        text.replacen("gust", "GUST", 1).replace("relay=", "Relay=")
    );
    assert_eq!(typed.parse(), Ok(link));
    assert_eq!(
        text.split('&').next().unwrap().parse::<ShareLink>(),
        Err(LinkError::MissingParameter("relay"))
    );
    assert_eq!(
        format!("{text}&v=2").parse::<ShareLink>(),
        Err(LinkError::UnsupportedVersion("2".into()))
    );
    assert!(matches!(
        format!("{text}&relay=host").parse::<ShareLink>(),
        Err(LinkError::InvalidRelay(_))
    ));
}

#[test]
fn a_token_bucket_allows_its_burst_and_then_its_rate() {
    let (mut bucket, start) = (TokenBucket::new(10, 3), Instant::from_micros(5_000_000));
    assert_eq!((0..9).filter(|_| bucket.try_acquire(start, 1)).count(), 3);
    assert_eq!(bucket.available_at(2), start + Duration::from_millis(200));
    assert!(!bucket.try_acquire(start + Duration::from_millis(199), 2));
    assert!(bucket.try_acquire(start + Duration::from_millis(200), 2));
}

#[test]
fn an_address_with_a_second_at_sign_is_rejected() {
    let id = derive_key("relay", 0).public_key();
    assert!(format!("{id}@host:1").parse::<Contact>().is_ok());
    assert!(format!("{id}@user@host:1").parse::<Contact>().is_err());
}
