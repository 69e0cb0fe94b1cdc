//! The fetcher against malicious relays, slow holders, back-pressure and absent ranges.

use std::ops::RangeInclusive;

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{BroadcastState, Hash, MAX_SEQUENCE, Payload};
use gust_viewer::fetch::MissingReason::{BeyondHead, Expired, NeverPublished, Unreachable};
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchMode, MissingRange, MissingReason};
use gust_wire::{ArchiveMessage, FetchMessage, MAX_PENDING_GETS, Message, SegmentId};

use super::fixture::ArchiveNetwork;
use super::streams::{START, collect_branches, collect_parts, get_channel, sign_seal, sign_stream};

const SEQUENCES: RangeInclusive<u64> = START - 99..=START;

fn create_missing(sequences: RangeInclusive<u64>, reason: MissingReason) -> FetchItem {
    FetchItem::Missing(MissingRange {
        first_sequence: *sequences.start(),
        last_sequence: *sequences.end(),
        reason,
    })
}

fn retain_missing(mut items: Vec<FetchItem>) -> Vec<FetchItem> {
    items.retain(|item| matches!(item, FetchItem::Missing(_)));
    items
}

/// Asserts an exact fetch while four of the five holders apply `filter`, for each honest one,
/// directly and through a proxy.
#[track_caller]
fn assert_tolerated(
    filter: impl FnMut(ArchiveMessage) -> Option<ArchiveMessage> + Clone + 'static,
) {
    let parts = sign_stream(1, SEQUENCES, 0);
    for (honest_rank, is_pinned) in (0..5).flat_map(|rank| [(rank, false), (rank, true)]) {
        let mut network = ArchiveNetwork::start(8);
        let order = network.get_order();
        network.store_parts(&order[..5], &parts);
        for rank in (0..5).filter(|&rank| rank != honest_rank) {
            network.set_archive_filter(order[rank], filter.clone());
        }
        network.start_fetch(FetchConfig {
            is_pinned,
            ..network.configure_fetch(order[7], SEQUENCES)
        });
        assert_eq!(
            collect_parts(&network.finish_fetch()),
            parts,
            "honest rank {honest_rank}, is_pinned {is_pinned}"
        );
    }
}

#[track_caller]
fn assert_alteration_tolerated(alter: impl Fn(&mut ArchiveMessage) + Clone + 'static) {
    assert_tolerated(move |mut message| {
        alter(&mut message);
        Some(message)
    });
}

#[test]
fn altered_and_replayed_parts_are_fetched_elsewhere() {
    let replayed = sign_stream(1, SEQUENCES, 0).swap_remove(0);
    for is_replay in [false, true] {
        let replayed = replayed.clone();
        assert_alteration_tolerated(move |message| match message {
            ArchiveMessage::Data { part, .. } if is_replay => *part = replayed.clone(),
            ArchiveMessage::Data { part, .. } => {
                part.payload = Payload::new(vec![0; part.payload.len()])
            }
            _ => {}
        });
    }
}

#[test]
fn silent_and_withholding_holders_are_bypassed() {
    assert_tolerated(|_| None);
    assert_tolerated(|message| matches!(message, ArchiveMessage::Listing(_)).then_some(message));
    assert_tolerated(|message| {
        (!matches!(message, ArchiveMessage::Data { .. })).then_some(message)
    });
    assert_tolerated(|message| {
        (!matches!(&message, ArchiveMessage::Data { part, request } if part.header.flags.is_last && request % 2 == 0)).then_some(message)
    });
    assert_alteration_tolerated(|message| {
        if let ArchiveMessage::Data { request, .. } = *message {
            *message = ArchiveMessage::NotHeld { request };
        }
    });
}

#[test]
fn slow_copy_of_a_downloaded_revoked_segment_is_not_awaited() {
    let parts = sign_stream(1, START..=START, 0);
    for slow_index in 0..3 {
        let mut network = ArchiveNetwork::start(3);
        network.store_parts(&[0, 1, 2], &parts);
        network.revoke_keys(2);
        network.set_archive_filter(slow_index, |message| {
            (!matches!(
                message,
                ArchiveMessage::Data { .. } | ArchiveMessage::Sent { .. }
            ))
            .then_some(message)
        });
        let start = network.now().instant;
        assert_eq!(collect_parts(&network.fetch_range(START..=START)), parts);
        assert!((network.now().instant - start).as_secs() < 2);
    }
}

#[test]
fn false_listings_change_nothing() {
    let prefixes: Vec<_> = sign_stream(1, SEQUENCES, 0)
        .chunks(5)
        .map(|parts| SegmentId::from_last_header(&parts[2].header))
        .collect();
    let invented = prefixes
        .iter()
        .map(|&id| SegmentId {
            serial: 9,
            is_complete: true,
            last_hash: Hash::default(),
            ..id
        })
        .collect();
    let inflated = prefixes
        .iter()
        .map(|&id| SegmentId {
            serial: 9,
            is_complete: true,
            ..id
        })
        .collect();
    for segments in [Vec::new(), invented, inflated, prefixes] {
        assert_alteration_tolerated(move |message| {
            if let ArchiveMessage::Listing(listing) = message {
                (
                    listing.segments,
                    listing.is_truncated,
                    listing.retained_from_sequence,
                ) = (segments.clone(), true, u64::MAX);
            }
        });
    }
}

#[test]
fn range_longer_than_a_listing_is_paged_and_waits_for_the_consumer() {
    let sequences = START - 2499..=START;
    let (mut network, parts) = (
        ArchiveNetwork::start(3),
        sign_stream(1, sequences.clone(), 0),
    );
    network.store_parts(&[0, 1, 2], &parts);
    let config = network.configure_fetch(0, sequences);
    let window_segments = config.window_segments as u64;
    network.start_fetch(config);
    // Long enough for the relays to close the idle connections.
    network.run_for_seconds(100);
    let count_served = |network: &ArchiveNetwork| {
        [0, 1, 2].map(|index| network.get_relay(index).archive_stats().served_count)
    };
    assert_eq!(count_served(&network).iter().sum::<u64>(), window_segments);

    assert_eq!(collect_parts(&network.finish_fetch()), parts);
    assert_eq!(count_served(&network).iter().sum::<u64>(), 2500);
    assert!(
        count_served(&network).iter().all(|&count| count > 250),
        "{:?}",
        count_served(&network)
    );
}

#[test]
fn new_key_is_chosen_over_a_revoked_one() {
    let mut network = ArchiveNetwork::start(10);
    let order = network.get_order();
    network.store_parts(&order[..5], &sign_stream(1, SEQUENCES, 1));
    network.revoke_keys(2);
    let parts = sign_stream(2, SEQUENCES, 0);
    network.store_parts(&order[6..7], &parts);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn spliced_fork_is_flagged() {
    let mut network = ArchiveNetwork::start(3);
    let [parts, rival] = [0, 1].map(|variant| sign_stream(1, START..=START + 1, variant));
    network.store_parts(&[0], &[&parts[..5], &rival[5..]].concat());
    let items = network.fetch_range(START..=START + 1);
    assert!(
        matches!(&items[..], [FetchItem::Segment(first), FetchItem::Segment(second)] if !first.is_link_broken && second.is_link_broken)
    );
}

#[test]
fn segment_is_returned_short_only_if_it_is_sealed() {
    let mut network = ArchiveNetwork::start(3);
    let parts = sign_stream(1, START - 9..=START - 8, 0);
    network.store_parts(&[0, 1, 2], &parts[..3]);
    let sequences = START - 9..=START - 9;
    network.run_for_seconds(30);
    assert_eq!(
        network.fetch_range(sequences.clone()),
        [create_missing(sequences.clone(), MissingReason::Unclosed)]
    );
    network.store_parts(&[0], &parts[5..]);
    assert_eq!(
        network.fetch_range(sequences.clone()),
        [create_missing(sequences.clone(), MissingReason::Pending)]
    );
    network.send_messages(1, [sign_seal(1, &parts[..3])]);
    assert_eq!(collect_parts(&network.fetch_range(sequences)), parts[..3]);
}

#[test]
fn rest_of_a_broadcast_is_absent_only_after_its_close_and_with_a_read_quorum() {
    for (is_end, silent_count, expected) in [
        (false, 0, MissingReason::Unclosed),
        (false, 2, MissingReason::Unclosed),
        (false, 3, MissingReason::Unconfirmed),
        (true, 2, BeyondHead),
        (true, 3, MissingReason::Unconfirmed),
    ] {
        let mut network = ArchiveNetwork::start(5);
        network.run_for_seconds(40);
        let (order, mut parts) = (
            network.get_order(),
            sign_stream(1, START + 20..=START + 20, 0),
        );
        let key = create_session_key(
            &derive_key("channel", 0),
            1,
            parts[0].header.delegation.first_sequence..=parts[0].header.delegation.last_sequence,
        );
        let mut last = parts[4].header.content().clone();
        last.flags.is_end = is_end;
        parts[4].header = key.sign_record(last);
        network.store_parts(&order[..5], &parts);
        let state = if is_end {
            BroadcastState::Ended
        } else {
            BroadcastState::Open
        };
        network.register_broadcast(&order[..5], &parts, state);
        order[..silent_count]
            .iter()
            .for_each(|&index| network.crash_relay(index));
        network.start_fetch(network.configure_fetch(order[4], START + 20..=START + 30));
        assert_eq!(
            retain_missing(network.finish_fetch()),
            [create_missing(START + 21..=START + 30, expected)]
        );
    }
}

#[test]
fn segments_are_found_in_time_when_27_of_30_relays_are_silent() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let (order, parts) = (
        network.get_order(),
        sign_stream(1, START - 20..=START - 20, 0),
    );
    network.store_parts(&order[29..], &parts);
    let mut config = network.configure_fetch(order[27], START - 20..=START - 20);
    config.bootstrap.extend(
        order[..27]
            .iter()
            .map(|&index| gust_wire::Contact::from_relay(network.get_relay(index).advertisement())),
    );
    order[..27]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    let started_at = network.now().instant;
    network.start_fetch(config);
    assert_eq!(collect_parts(&network.finish_fetch()), parts);
    assert!((network.now().instant - started_at).as_secs() < 5);
}

#[test]
fn rival_that_was_cut_short_disputes_a_complete_segment_and_is_fetchable() {
    let mut network = ArchiveNetwork::start(5);
    let [parts, thief] = [0, 1].map(|variant| sign_stream(1, START..=START, variant));
    network.store_parts(&[0, 1, 2, 3, 4], &parts[..3]);
    network.store_parts(&[0, 1, 2], &thief);
    let items = network.fetch_range(START..=START);
    assert!(
        matches!(&items[..], [FetchItem::Segment(segment)] if segment.defect == Some(MissingReason::Forked))
    );
    assert_eq!(collect_branches(&items), [&parts[..3], &thief]);
}

#[test]
fn pinned_fetch_finds_a_rival_after_its_relay_closed_the_idle_connection() {
    let mut network = ArchiveNetwork::start(10);
    let order = network.get_order();
    let [parts, rival] = [0, 1].map(|variant| sign_stream(1, SEQUENCES, variant));
    network.store_parts(&order[..5], &parts);
    network.store_parts(&order[..3], &rival);
    network.start_fetch(FetchConfig {
        is_pinned: true,
        ..network.configure_fetch(order[9], SEQUENCES)
    });
    network.run_for_seconds(100);
    let branches = collect_branches(&network.finish_fetch());
    assert!(
        rival
            .chunks(5)
            .chain(parts.chunks(5))
            .all(|parts| branches.contains(&parts.to_vec()))
    );
}

#[test]
fn each_absent_range_gets_its_own_reason() {
    let mut network = ArchiveNetwork::start(10);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..5], &[&parts[..50], &parts[60..]].concat());
    network.register_broadcast(&order[..5], &parts, BroadcastState::Aborted);
    let retained_from = network.now().unix_ms / 1000 - 7200;
    let expected = [
        create_missing(0..=retained_from - 1, Expired),
        create_missing(retained_from..=START - 100, NeverPublished),
        create_missing(START - 89..=START - 88, Unreachable),
        create_missing(START + 1..=MAX_SEQUENCE, BeyondHead),
    ];
    assert_eq!(retain_missing(network.fetch_range(0..=u64::MAX)), expected);
    assert_eq!(
        network.fetch_range(START - 89..=START - 89),
        [create_missing(START - 89..=START - 89, Unreachable)]
    );

    for (failed, reason) in order
        .chunks(5)
        .zip([Unreachable, MissingReason::Unconfirmed])
    {
        failed.iter().for_each(|&index| network.crash_relay(index));
        assert_eq!(
            network.fetch_range(SEQUENCES),
            [create_missing(SEQUENCES, reason)]
        );
    }
}

#[test]
fn proxy_limits_tunnels_and_dials_only_the_roster() {
    let mut network = ArchiveNetwork::start(40);
    let list = FetchMessage::List {
        channel: get_channel(),
        first_sequence: 0,
        last_sequence: 1,
    };
    let relays = [gust_log::RelayId([7; 32])]
        .into_iter()
        .chain((0..40).map(|index| network.get_id(index)));
    let requests: Vec<_> = relays
        .map(|relay| ArchiveMessage::Proxied {
            relay,
            message: Box::new(list.clone()),
        })
        .collect();
    let replies = network.send_messages(0, requests);
    let failed_count = replies
        .iter()
        .filter(|reply| matches!(reply, Message::Archive(ArchiveMessage::ProxyFailed { .. })))
        .count();
    assert_eq!((replies.len(), failed_count), (41, 5));
}

/// After a partition, TCP would resume the old tunnel only at its next retransmission.
#[test]
fn proxy_closes_a_tunnel_whose_holder_is_silent() {
    let mut network = ArchiveNetwork::start(3);
    network.set_archive_filter(1, |_| None);
    let [silent, answering] = [1, 2].map(|index| network.get_id(index));
    let requests = [silent, answering].map(|relay| ArchiveMessage::Proxied {
        relay,
        message: Box::new(FetchMessage::List {
            channel: get_channel(),
            first_sequence: 0,
            last_sequence: 1,
        }),
    });
    assert_eq!(network.send_messages(0, requests).len(), 1);
    network.run_for_seconds(3);
    assert_eq!(
        network.take_replies(),
        [ArchiveMessage::ProxyFailed { relay: silent }.into()]
    );
}

#[test]
fn reader_that_never_acknowledges_gets_one_window() {
    let (mut network, parts) = (ArchiveNetwork::start(1), sign_stream(1, START..=START, 0));
    network.store_parts(&[0], &parts);
    let header = &parts[4].header;
    let replies = network.send_messages(
        0,
        (0..10_000).map(|request| ArchiveMessage::Get {
            request,
            channel: header.channel,
            sequence: START,
            last_hash: header.hash(),
            renditions: gust_log::RenditionSet::ALL,
        }),
    );
    let refused_count = replies
        .iter()
        .filter(|reply| matches!(reply, Message::Archive(ArchiveMessage::NotHeld { .. })))
        .count();
    let stats = network.get_relay(0).archive_stats();
    assert_eq!(
        stats.served_count,
        (1_u64 << 20).div_ceil(stats.stored_bytes)
    );
    assert_eq!(
        refused_count,
        10_000 - stats.served_count as usize - MAX_PENDING_GETS
    );
}

#[test]
fn reader_keeps_its_connection_for_as_long_as_its_segment_takes_at_8_kbit() {
    let (mut network, parts) = (
        ArchiveNetwork::start(1),
        crate::streams::sign_large_stream(1),
    );
    network.store_parts(&[0], &parts);
    let transfer_seconds = network.get_relay(0).archive_stats().stored_bytes / 1000;
    assert!(transfer_seconds >= 4, "{transfer_seconds}");
    let reader = network.connect_probe(0);
    let get = ArchiveMessage::Get {
        request: 0,
        channel: parts[4].header.channel,
        sequence: START,
        last_hash: parts[4].header.hash(),
        renditions: gust_log::RenditionSet::ALL,
    };
    network.send_message(reader, get);
    network.run_for_seconds(60 + transfer_seconds - 2);
    assert!(network.get_client(reader).is_connected());
    network.run_for_seconds(4);
    assert!(!network.get_client(reader).is_connected());
}

#[test]
fn pinned_playback_spreads_holders_over_five_connections_and_needs_only_one() {
    let mut network = ArchiveNetwork::start(10);
    let (order, sequences) = (network.get_order(), START - 40..=START - 21);
    let parts = sign_stream(1, sequences.clone(), 0);
    network.store_parts(&order[..1], &parts);
    let mut config = network.configure_fetch(order[9], sequences);
    (config.is_pinned, config.mode, config.window_segments) = (true, FetchMode::Playback, 1);
    let fetcher = network.start_fetch(config);
    network.run_for_seconds(1);
    let connections = network.list_connections(fetcher);
    assert_eq!(connections.len(), 5);
    connections[1..]
        .iter()
        .for_each(|&(connection, _)| network.reset_connection(fetcher, connection));
    assert_eq!(collect_parts(&network.finish_fetch()), parts);
    assert_eq!(network.list_connections(fetcher), []);
}

#[test]
fn waiting_reader_is_told_of_the_delay_and_of_new_segments_and_can_cancel() {
    let (mut network, parts) = (
        ArchiveNetwork::start(1),
        sign_stream(1, START..=START + 1, 0),
    );
    network.store_parts(&[0], &parts[..5]);
    let (channel, sequence, last_hash) = (parts[0].header.channel, START, parts[4].header.hash());
    let gets = (0..500).map(|request| ArchiveMessage::Get {
        request,
        channel,
        sequence,
        last_hash,
        renditions: gust_log::RenditionSet::ALL,
    });
    let list = ArchiveMessage::List {
        channel,
        first_sequence: START,
        last_sequence: START + 1,
    };
    let cancels = [0, 499].map(|request| ArchiveMessage::CancelGet { request });
    let mut replies = network.send_messages(0, gets.chain([list]).chain(cancels));
    replies.retain(|reply| matches!(reply, Message::Archive(ArchiveMessage::NotHeld { .. })));
    assert_eq!(replies, [ArchiveMessage::NotHeld { request: 499 }.into()]);

    network.run_for_seconds(2);
    let replies = network.store_parts(&[0], &parts[5..]);
    let id = SegmentId::from_last_header(&parts[9].header);
    assert!(replies.contains(&ArchiveMessage::Busy.into()));
    assert!(replies.contains(&ArchiveMessage::Stored { channel, id }.into()));
}
