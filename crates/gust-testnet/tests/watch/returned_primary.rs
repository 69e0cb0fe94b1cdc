//! A primary that returns after a takeover.

use gust_log::{Part, SessionKey};
use gust_net::client::exchange_statements;
use gust_publisher::{Credentials, SignedSegment};
use gust_testnet::{Client, Host, Spool, Streamer, run_fetch};
use gust_viewer::fetch::{Bound, FetchConfig};
use gust_viewer::{Playback, StartAt};

use crate::fixture::{Channel, RELAY_COUNT, SECOND, describe_events};
use crate::unseen_video::wait_for_first_part;

/// Partitions `primary` and resets its connections, and runs until `standby` has taken over.
fn force_takeover(channel: &mut Channel, primary: Client<Streamer>, standby: Client<Streamer>) {
    channel.partition_hosts([primary]);
    for relay in 0..RELAY_COUNT {
        for (connection, peer) in channel.list_connections(relay) {
            if peer == Some(Host::from(primary)) {
                channel.reset_connection(relay, connection);
            }
        }
    }
    wait_for_first_part(channel, standby);
}

/// Asserts that a fetch of the sequences of `parts` exits 0 with exactly those.
#[track_caller]
fn assert_fetchable(channel: &mut Channel, parts: &[Part]) {
    let [first, last] = [parts.first(), parts.last()]
        .map(|part| Bound::Sequence(part.unwrap().header.position.sequence));
    let (config, id) = (channel.configure_viewer(), channel.id);
    let outcome = channel.run_task(run_fetch(config, id, first, Some(last)));
    assert_eq!(outcome.exit_code, 0, "{:?}", outcome.messages);
    assert!(outcome.list_parts() == parts);
}

#[test]
fn rewind_has_the_video_of_a_returned_primary_after_a_vouch_for_its_standby() {
    let mut channel = Channel::start(0);
    let start = StartAt::Sequence(channel.get_sequence());
    let standby_key = Credentials::Session(channel.export_key());
    channel.run_for_seconds(2);
    let primary = channel.start_show();
    channel.run_for_seconds(5);
    let standby = channel.start_show_with(standby_key, Spool::default());
    channel.run_for_seconds(5);
    force_takeover(&mut channel, primary, standby);
    channel.run_for_seconds(4);
    channel.revoke_key(standby);
    channel.wait_until(20 * SECOND, |network| {
        network.get_client(standby).get_result().is_some()
    });
    channel.heal_partitions();
    channel.finish_show(primary, 20);

    let journal = channel.get_client(standby).get_spool().load_state().journal;
    let key = SessionKey::derive_explicit_voucher(&channel.identity);
    let statements = SignedSegment::sign_statements(&key, journal.segments());
    let sequences = statements.last().unwrap().sequences();
    let last_vouched = *sequences.end();
    let config = FetchConfig::new(&channel.configure_viewer(), channel.id, sequences);
    channel.run_task(async move {
        let driver = exchange_statements(config, statements, |_| false).await;
        assert!(driver.unwrap().node().is_saved());
    });
    channel.run_for_seconds(10);
    let mut expected = channel.list_parts(&[primary]);
    expected.retain(|part| part.header.position.sequence > last_vouched);
    assert_fetchable(&mut channel, &expected);

    let viewer = channel.start_viewer(Playback::Lossless, start);
    let outcome = channel.wait_for_task(viewer);
    let parts = outcome.list_parts();
    assert!(parts.starts_with(&channel.list_parts(&[primary])[..10]));
    assert!(
        parts.ends_with(&expected),
        "exit code {:?}\n{}",
        outcome.exit_code,
        describe_events(&outcome)
    );
}

#[test]
fn file_waits_for_the_backlog_that_a_returned_primary_saves() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    let primary = channel.start_show();
    channel.run_for_seconds(5);
    let standby = channel.start_show();
    channel.run_for_seconds(5);
    // The record counts these segments as pending.
    channel.withhold_video(primary, 2);
    force_takeover(&mut channel, primary, standby);
    channel.run_for_seconds(15);
    channel.remove_message_filter(primary);
    channel.heal_partitions();
    channel.run_for_seconds(15);
    channel.kill_publisher(primary);
    channel.finish_show(standby, 1);

    let standby_parts = channel.list_parts(&[standby]);
    let takeover_sequence = standby_parts[0].header.position.sequence;
    let mut expected = channel.list_parts(&[primary]);
    expected.retain(|part| part.header.position.sequence < takeover_sequence);
    assert_fetchable(&mut channel, &expected);

    let outcome = channel.wait_for_task(viewer);
    let parts = outcome.list_parts();
    assert!(
        parts.starts_with(&expected[..10]) && parts.ends_with(&standby_parts),
        "{}",
        describe_events(&outcome)
    );
    let is_complete = parts.starts_with(&expected);
    assert!(is_complete, "{}", describe_events(&outcome));
}
