//! Receipts, refusals, stored heads, late rivals and expiry.

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{Link, Part, Payload, Statement};
use gust_swarm::archive::{DiskError, DiskRequest, DiskResponse};
use gust_viewer::fetch::{FetchItem, MissingReason};
use gust_wire::{ArchiveMessage, Head, IngestMessage, LiveMessage, Message};

use super::fixture::ArchiveNetwork;
use super::streams::{START, collect_parts, get_channel, sign_seal, sign_stream, sign_vouches};

fn collect_receipts(replies: &[Message]) -> Vec<Link> {
    let mut links = Vec::new();
    for reply in replies {
        if let Message::Archive(ArchiveMessage::Receipt(receipt)) = reply {
            receipt.verify_signature(receipt.relay).unwrap();
            links.push(receipt.last);
        }
    }
    links
}

fn publish_parts(network: &mut ArchiveNetwork, index: usize, parts: &[Part]) -> Vec<Message> {
    let parts = parts
        .iter()
        .map(|part| Message::Live(LiveMessage::Part(part.clone())));
    network.send_as_publisher(
        index,
        [IngestMessage::Publish(get_channel()).into()]
            .into_iter()
            .chain(parts),
    )
}

fn create_refusal(sequence: u64) -> Message {
    ArchiveMessage::StoreRefused {
        channel: get_channel(),
        sequence,
    }
    .into()
}

#[test]
fn receipt_follows_fsync_and_survives_power_loss() {
    let mut network = ArchiveNetwork::start(3);
    let parts = sign_stream(1, START..=START + 1, 0);
    assert_eq!(
        collect_receipts(&network.store_parts(&[0], &parts[..5])),
        [parts[4].header.link()]
    );
    network.set_sync_blocked(0, true);
    assert_eq!(network.store_parts(&[0, 0], &parts[5..]), []);

    network.crash_relay(0);
    network.start_relay(0);
    assert_eq!(
        collect_parts(&network.fetch_range(START..=START)),
        parts[..5]
    );
    network.run_for_seconds(2);
    let accepted = IngestMessage::Accepted {
        channel: get_channel(),
        head: Head::Known(parts[4].header.clone()),
    };
    assert_eq!(publish_parts(&mut network, 0, &[]), [accepted.into()]);
}

#[test]
fn reordered_and_duplicated_live_parts_yield_one_receipt() {
    let mut network = ArchiveNetwork::start(3);
    let parts = sign_stream(1, START + 3..=START + 3, 0);
    let shuffled = [0, 3, 4, 3, 1, 2, 2].map(|index| parts[index].clone());
    assert_eq!(
        collect_receipts(&publish_parts(&mut network, 0, &shuffled)),
        [parts[4].header.link()]
    );
    assert_eq!(
        collect_parts(&network.fetch_range(START + 3..=START + 3)),
        parts
    );
}

#[test]
fn segment_cut_short_gets_a_receipt_only_with_a_durable_seal_and_is_later_completed() {
    let mut network = ArchiveNetwork::start(5);
    let sequences = START + 3..=START + 3;
    let parts = sign_stream(1, sequences.clone(), 0);
    assert_eq!(network.store_parts(&[1, 2], &parts[..3]), []);
    publish_parts(&mut network, 0, &parts[..3]);
    network.run_for_seconds(20);
    assert_eq!(collect_receipts(&network.take_replies()), []);
    let items = network.fetch_range(sequences.clone());
    assert!(
        matches!(items[..], [FetchItem::Missing(range)] if range.reason == MissingReason::Unclosed)
    );

    let older_seal = network.send_messages(0, [sign_seal(0, &parts[..3])]);
    assert_eq!(collect_receipts(&older_seal), []);
    network.set_sync_blocked(0, true);
    assert_eq!(network.send_messages(0, [sign_seal(1, &parts[..3])]), []);
    network.set_sync_blocked(0, false);
    network.run_for_seconds(1);
    assert_eq!(
        collect_receipts(&network.take_replies()),
        [parts[2].header.link()]
    );
    assert_eq!(
        collect_parts(&network.fetch_range(sequences.clone())),
        parts[..3]
    );

    network.store_parts(&[4], &parts);
    assert_eq!(
        collect_parts(&network.fetch_range(sequences.clone())),
        parts
    );
    network.run_for_seconds(20);
    network.crash_relay(4);
    assert_eq!(collect_parts(&network.fetch_range(sequences)), parts);
    assert!(!network.get_relay(0).records().is_compromised(get_channel()));
}

#[test]
fn fetch_waits_for_the_segment_that_a_revocation_cuts_short() {
    let mut network = ArchiveNetwork::start(3);
    let sequences = START + 4..=START + 4;
    let parts = sign_stream(1, sequences.clone(), 0);
    for index in 0..3 {
        publish_parts(&mut network, index, &parts[..3]);
        network.send_messages(index, [sign_seal(2, &parts[..3])]);
    }
    network.revoke_keys(2);
    assert!(network.find_holders(sequences.clone()).is_empty());
    assert_eq!(collect_parts(&network.fetch_range(sequences)), parts[..3]);
}

#[test]
fn full_or_failing_disk_refuses_and_evicts_nothing() {
    let mut network = ArchiveNetwork::start(2);
    let parts = sign_stream(1, START..=START + 1, 0);
    network.store_parts(&[0, 1], &parts[..5]);
    network.set_quota(0, 0);
    network.set_disk_filter(1, |request| match *request {
        DiskRequest::Write { token, .. } => Some(DiskResponse::Written {
            token,
            result: Err(DiskError::Io),
        }),
        _ => None,
    });
    assert_eq!(
        network.store_parts(&[0, 1], &parts[5..]),
        vec![create_refusal(START + 1); 2]
    );
    assert_eq!(
        collect_parts(&network.fetch_range(START..=START)),
        parts[..5]
    );

    network.set_quota(0, u64::MAX);
    network.run_for_seconds(16);
    assert_eq!(
        collect_receipts(&network.store_parts(&[0], &parts[5..])),
        [parts[9].header.link()]
    );
}

#[test]
fn upload_is_saved_a_second_after_the_disk_has_room_again() {
    let (mut network, parts) = (ArchiveNetwork::start(1), sign_stream(1, START..=START, 0));
    network.set_quota(0, 0);
    assert_eq!(network.store_parts(&[0], &parts), [create_refusal(START)]);
    network.set_quota(0, u64::MAX);
    network.run_for_seconds(1);
    assert_eq!(
        collect_receipts(&network.store_parts(&[0], &parts)),
        [parts[4].header.link()]
    );
}

#[test]
fn invalid_uploads_store_nothing() {
    let mut network = ArchiveNetwork::start(3);
    network.revoke_keys(2);
    let [parts, rival] = [0, 1].map(|variant| sign_stream(2, START..=START, variant));
    let mut altered = parts.clone();
    altered[2].payload = Payload::new("altered");
    let uploads = [
        ("altered", altered),
        ("without part 0", parts[1..].to_vec()),
        ("with a hole", [&parts[..2], &parts[3..]].concat()),
        ("spliced", [&parts[..2], &rival[2..]].concat()),
        ("revoked", sign_stream(1, START..=START, 0)),
        ("future", sign_stream(2, START + 3600..=START + 3600, 0)),
    ];
    for (name, upload) in uploads {
        assert_eq!(
            collect_receipts(&network.store_parts(&[0], &upload)),
            [],
            "{name}"
        );
        assert_eq!(
            network.get_relay(0).archive_stats().segment_count,
            0,
            "{name}"
        );
    }
}

#[test]
fn revoked_segment_is_stored_only_if_an_unrevoked_key_vouches_for_it() {
    let mut network = ArchiveNetwork::start(3);
    network.revoke_keys(2);
    let [parts, rival] = [0, 1].map(|variant| sign_stream(1, START..=START, variant));
    let last = parts[4].header.link();
    let create_key =
        |channel, serial| create_session_key(&derive_key("channel", channel), serial, 0..=0);
    let mut forged_key = create_key(0, 2);
    forged_key.secret_key = derive_key("forger", 0);
    let cases = [
        ("revoked", create_key(0, 1), last, 0),
        ("forged", forged_key, last, 0),
        ("other channel", create_key(1, 2), last, 0),
        ("other segment", create_key(0, 2), rival[4].header.link(), 0),
        ("valid", create_key(0, 2), last, 1),
    ];
    for (name, key, link, expected_count) in cases {
        let upload = parts.iter().map(|part| ArchiveMessage::Store {
            part: part.clone(),
            is_final: false,
        });
        let statements = [
            vec![Statement::sign_seal(&key, last)],
            Statement::sign_vouches(&key, &[link]),
        ];
        let statements = statements
            .concat()
            .into_iter()
            .map(ArchiveMessage::Statement);
        let replies = network.send_as_publisher(0, statements.chain(upload));
        let stored_count = network.get_relay(0).archive_stats().segment_count as usize;
        let counts = [collect_receipts(&replies).len(), stored_count];
        assert_eq!(counts, [expected_count; 2], "{name}");
    }
    let replies = network.send_as_publisher(0, [IngestMessage::Publish(get_channel())]);
    let (channel, head) = (get_channel(), Head::NoBroadcast);
    assert!(replies.contains(&IngestMessage::Accepted { channel, head }.into()));
}

#[test]
fn expired_key_cannot_restore_a_revoked_segment() {
    let mut network = ArchiveNetwork::start(3);
    network.revoke_keys(2);
    let sequence = START - 3000;
    let parts = sign_stream(1, sequence..=sequence, 0);
    for (last_sequence, expected_count) in [(sequence - 1, 0), (sequence, 0), (START + 100, 1)] {
        let key = create_session_key(&derive_key("channel", 0), 2, sequence - 10..=last_sequence);
        let vouches = Statement::sign_vouches(&key, &[parts[4].header.link()]);
        network.send_messages(0, vouches.into_iter().map(ArchiveMessage::Statement));
        let receipt_count = collect_receipts(&network.store_parts(&[0], &parts)).len();
        assert_eq!(receipt_count, expected_count, "expiry at {last_sequence}");
    }
}

#[test]
fn stolen_key_cannot_exhaust_a_sequence() {
    let mut network = ArchiveNetwork::start(3);
    let mut count_receipts = |serial, variant| {
        collect_receipts(&network.store_parts(&[0], &sign_stream(serial, START..=START, variant)))
            .len()
    };
    assert_eq!(
        [0, 1, 2, 3].map(|variant| count_receipts(1, variant)),
        [1, 1, 0, 0]
    );
    assert_eq!(count_receipts(2, 0), 1);
    assert!(network.get_relay(1).records().is_compromised(get_channel()));
}

#[test]
fn late_rival_header_conflicts_with_the_disk_of_a_restarted_home() {
    let mut network = ArchiveNetwork::start(8);
    let order = network.get_order();
    let [parts, rival] = [0, 1].map(|variant| sign_stream(1, START - 3600..=START - 3598, variant));
    network.store_parts(&order[..1], &parts);
    network.crash_relay(order[0]);
    network.start_relay(order[0]);
    network.run_for_seconds(2);
    for (header, is_rival) in [(&parts[6].header, false), (&rival[7].header, true)] {
        network.send_messages(order[7], [LiveMessage::Show(header.clone())]);
        network.run_for_seconds(3);
        assert!((0..8).all(|index| {
            network
                .get_relay(index)
                .records()
                .is_compromised(get_channel())
                == is_rival
        }));
    }
}

#[test]
fn segment_lasts_for_the_retention_despite_clock_steps_and_a_restart() {
    let mut network = ArchiveNetwork::start(3);
    let parts = sign_stream(1, START..=START, 0);
    network.store_parts(&[0, 1, 2], &parts);
    for step_hours in [24, -48, 24] {
        network.step_clocks(step_hours);
        network.crash_relay(0);
        network.start_relay(0);
        network.run_for_seconds(100);
    }
    network.run_for_seconds(6900);
    assert_eq!(network.find_holders(START..=START).len(), 3);
    assert_eq!(collect_parts(&network.fetch_range(START..=START)), parts);

    network.run_for_seconds(245);
    assert_eq!(
        network.find_holders(START..=START),
        [0],
        "only a restart delays expiry"
    );
    network.run_for_seconds(200);
    assert!(network.find_holders(START..=START).is_empty());
    assert!(
        matches!(network.fetch_range(START..=START)[..], [FetchItem::Missing(range)] if range.reason == MissingReason::Expired)
    );
}

#[test]
fn retention_counts_from_a_late_receipt_for_a_held_segment() {
    let mut network = ArchiveNetwork::start(2);
    let parts = sign_stream(1, START..=START, 0);
    network.store_parts(&[0], &parts);
    network.run_for_seconds(600);
    assert_eq!(
        collect_receipts(&network.store_parts(&[0], &parts)).len(),
        1
    );
    network.run_for_seconds(7200);
    assert_eq!(collect_parts(&network.fetch_range(START..=START)), parts);
}

#[test]
fn backlog_beyond_the_budget_is_saved_and_its_publisher_is_paused() {
    let mut network = ArchiveNetwork::start(1);
    let is_pause =
        |reply: &Message| matches!(reply, Message::Archive(ArchiveMessage::PauseBacklog { .. }));
    let replies = network.store_parts(&[0], &sign_stream(1, START - 1099..=START - 100, 0));
    assert_eq!(collect_receipts(&replies).len(), 1000);
    assert!(!is_pause(&replies[0]) && replies.iter().any(is_pause));
    let replies = network.store_parts(&[0], &sign_stream(1, START..=START, 0));
    assert_eq!((collect_receipts(&replies).len(), replies.len()), (1, 1));
}

#[test]
fn stolen_key_cannot_exhaust_the_space_for_vouches() {
    let mut network = ArchiveNetwork::start(1);
    let mut count_stored = |serial, variants: std::ops::Range<u32>| {
        let vouches = variants
            .flat_map(|variant| sign_vouches(serial, &sign_stream(1, START..=START, variant)));
        network.send_messages(0, vouches).len()
    };
    assert_eq!(count_stored(1, 0..180), 128);
    assert_eq!(count_stored(2, 0..1), 1);
}

#[test]
fn hanging_disk_is_reported_until_it_answers() {
    let mut network = ArchiveNetwork::start(1);
    network.set_sync_blocked(0, true);
    network.store_parts(&[0], &sign_stream(1, START..=START, 0));
    for (is_sync_blocked, seconds, expected) in
        [(true, 5, false), (true, 6, true), (false, 1, false)]
    {
        network.set_sync_blocked(0, is_sync_blocked);
        network.run_for_seconds(seconds);
        assert_eq!(
            network.get_relay(0).archive_stats().has_stalled_write,
            expected
        );
    }
}
