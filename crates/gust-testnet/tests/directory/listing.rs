//! Which channels a directory shows, and when.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use gust_log::fixtures::{create_broadcast_record, derive_key};
use gust_log::{
    BroadcastRecord, BroadcastState, ChannelAttribute, ChannelId, ChannelProfile, ConflictProof,
    ControlRecord, Denial, DirectoryListing, ListedChannel, MAX_THUMBNAIL_LENGTH, PartHeader,
    Revocation, SessionKey, Signed, compute_min_serial, delegate_key,
};
use gust_net::client::{ChannelChange, LiveChannel, follow_channels, list_channels};
use gust_publisher::Credentials;
use gust_testnet::{Client, Spool, Streamer, TestNetwork, create_channel};
use gust_wire::{
    BroadcastMessage, ChannelReport, ControlMessage, DirectoryMessage, MAX_QUERIED_CHANNEL_COUNT,
    Message,
};

use crate::{SECOND, configure_listed, send_requests, start_listed, start_network};

const RELAY_COUNT: usize = 20;
const JPEG: &[u8] = b"\xff\xd8\xff picture";

/// What a running `gust directory serve` shows.
#[derive(Clone, Default)]
struct Directory(
    Rc<RefCell<BTreeMap<ChannelId, LiveChannel>>>,
    /// Every other change.
    Rc<RefCell<Vec<ChannelChange>>>,
);

impl Directory {
    fn start(network: &mut TestNetwork) -> Self {
        Self::start_task(network).0
    }

    fn start_task(network: &mut TestNetwork) -> (Self, gust_testnet::Host) {
        let (directory, config) = (Self::default(), network.get_network().clone());
        let Self(channels, changes) = directory.clone();
        let apply_change = move |change| match change {
            ChannelChange::Live(live) => channels.borrow_mut().insert(live.channel(), *live),
            ChannelChange::Offline(channel) | ChannelChange::Unknown(channel) => {
                changes.borrow_mut().push(change);
                channels.borrow_mut().remove(&channel)
            }
            ChannelChange::Sources { .. } => {
                changes.borrow_mut().push(change);
                None
            }
        };
        let apply_changes = move |changes: Vec<_>| {
            changes.into_iter().map(&apply_change).for_each(drop);
        };
        let task = network
            .spawn_task(async move { follow_channels(&config, |_| {}, apply_changes).await });
        network.run_for_seconds(3);
        (directory, task.into())
    }

    fn find(&self, index: u64) -> Option<LiveChannel> {
        self.0.borrow().get(&create_channel(index).1).cloned()
    }

    /// Returns the time until the channel with `index` is shown, or no longer is.
    #[track_caller]
    fn wait_for(
        &self,
        network: &mut TestNetwork,
        index: u64,
        is_shown: bool,
        timeout: Duration,
    ) -> Duration {
        network.wait_until(timeout, |_| self.find(index).is_some() == is_shown)
    }
}

/// Runs `gust list`.
fn list_ids(network: &mut TestNetwork) -> Vec<ChannelId> {
    let config = network.get_network().clone();
    let list = network.run_task(async move { list_channels(&config).await.unwrap() });
    assert!(list.is_confirmed);
    list.channels.iter().map(LiveChannel::channel).collect()
}

/// Returns the channels that the last relay names to a new client.
fn list_enumerated(network: &mut TestNetwork) -> Vec<ChannelId> {
    let request = DirectoryMessage::GetChanges { after: 0 };
    match send_requests(network, &[RELAY_COUNT - 1], &request).remove(0) {
        DirectoryMessage::Changes(page) => page.changes.iter().map(|change| change.0).collect(),
        other => panic!("{other:?}"),
    }
}

fn submit_record(network: &mut TestNetwork, record: ControlRecord) {
    let probe = network.connect_probe(RELAY_COUNT - 1);
    network.send_message(probe, ControlMessage::Submit(record));
}

fn export_key(network: &TestNetwork) -> SessionKey {
    let unix_ms = network.now().unix_ms;
    let sequences = unix_ms / 1000 - 60..=unix_ms / 1000 + 3600;
    let (secret_key, serial) = (derive_key("exported", 0), compute_min_serial(unix_ms, 0));
    delegate_key(&create_channel(0).0, secret_key, sequences, serial, 0)
}

fn start_exported(network: &mut TestNetwork, key: &SessionKey) -> Client<Streamer> {
    let config = configure_listed(network, Credentials::Session(key.clone()));
    network.start_publisher_with(config, Spool::default())
}

fn revoke_key(network: &mut TestNetwork, key: &SessionKey) {
    let ((identity, channel), floor) = (create_channel(0), key.delegation.serial + 1);
    let revocation = Signed::sign(Revocation { channel, floor }, &identity);
    submit_record(network, ControlRecord::Revocation(revocation));
}

fn get_last_header(network: &TestNetwork, publisher: Client<Streamer>) -> gust_log::SignedHeader {
    let parts = network.get_client(publisher).list_parts().into_iter();
    (parts.map(|part| part.header).rfind(|it| it.length > 0)).unwrap()
}

/// Makes the relays at `indices` change each directory message that they send.
fn alter_answers(
    network: &mut TestNetwork,
    indices: &[usize],
    alter: impl Fn(&mut DirectoryMessage) + Clone + 'static,
) {
    for &index in indices {
        let alter = alter.clone();
        network.set_message_filter(index, move |_, message| {
            if let Message::Directory(answer) = message {
                alter(answer);
            }
            Some(Duration::ZERO)
        });
    }
}

/// Makes the relays at `indices` name `listed` and report `head` for it, without any control record.
fn claim_live(
    network: &mut TestNetwork,
    indices: &[usize],
    listed: ListedChannel,
    head: gust_log::SignedHeader,
) {
    alter_answers(network, indices, move |answer| match answer {
        DirectoryMessage::Changes(page) => {
            page.changes = vec![(listed.record.channel, Some(listed.compute_digest()))]
        }
        DirectoryMessage::Listed(entries) => *entries = vec![listed.clone()],
        DirectoryMessage::Reports { reports, .. } => reports.fill(ChannelReport {
            is_admitted: true,
            head: Some(head.clone()),
            ..ChannelReport::default()
        }),
        _ => {}
    });
}

/// Returns a fifth of the relays: two of the first sources, and two homes of the first channel.
fn choose_colluders(network: &TestNetwork) -> Vec<usize> {
    let homes = network.get_storage_order(0, create_channel(0).1);
    vec![0, 1, homes[0], homes[1]]
}

#[test]
fn a_listed_show_appears_and_disappears_within_ten_seconds_and_an_unlisted_one_never() {
    for seed in 0..3 {
        let mut network = start_network(RELAY_COUNT, seed);
        let directory = Directory::start(&mut network);
        network.start_publisher(&create_channel(1).0);
        let publisher = start_listed(&mut network, 0);
        directory.wait_for(&mut network, 0, true, 10 * SECOND);
        network.run_for_seconds(70);
        let live = directory.find(0).unwrap();
        assert_eq!(
            [live.name(), live.title(), live.category(), live.language()],
            ["Gunnvor", "Speedrun", "Games", "nb-no"].map(Some)
        );
        assert_eq!(live.viewer_count(), Some(0));
        assert_eq!(directory.0.borrow().len(), 1);
        assert_eq!(list_ids(&mut network), [live.channel()]);
        assert_eq!(list_enumerated(&mut network), [live.channel()]);
        let request = DirectoryMessage::GetListed(vec![create_channel(1).1]);
        let answers = send_requests(&mut network, &[0], &request);
        assert_eq!(answers, [DirectoryMessage::Listed(Vec::new())]);

        network.update_client(publisher, Streamer::finish_input);
        directory.wait_for(&mut network, 0, false, 10 * SECOND);
        assert_eq!(list_ids(&mut network), []);
        network.run_for_seconds(190);
        assert_eq!(list_enumerated(&mut network), []);
    }
}

#[test]
fn a_killed_publisher_disappears_within_a_minute_and_its_next_unlisted_show_is_not_enumerated() {
    let mut network = start_network(RELAY_COUNT, 0);
    let directory = Directory::start(&mut network);
    let publisher = start_listed(&mut network, 0);
    network.run_for_seconds(15);
    let (listed, colluders) = (
        directory.find(0).unwrap().to_listed(),
        choose_colluders(&network),
    );
    let head = get_last_header(&network, publisher);
    claim_live(&mut network, &colluders, listed, head);
    network.cut_power(publisher);
    directory.wait_for(&mut network, 0, false, 60 * SECOND);
    assert_eq!(list_ids(&mut network), []);

    network.start_publisher(&create_channel(0).0);
    assert!(!network.run_until(190 * SECOND, |_| directory.find(0).is_some()));
    assert_eq!(list_enumerated(&mut network), []);
}

#[test]
fn the_entry_of_a_killed_show_does_not_get_the_profile_of_the_unlisted_one_that_follows() {
    let mut network = start_network(RELAY_COUNT, 0);
    let directory = Directory::start(&mut network);
    let publisher = start_listed(&mut network, 0);
    network.run_for_seconds(15);
    network.kill_process(publisher);
    let config = gust_publisher::PublisherConfig {
        profile: ChannelProfile::new("Nobody", "Rehearsal").unwrap(),
        listing: None,
        ..configure_listed(&network, Credentials::Identity(create_channel(0).0))
    };
    let unlisted = network.start_publisher_with(config, Spool::default());
    network.wait_until(60 * SECOND, |_| {
        let live = directory.find(0);
        let text = live.as_ref().map(|live| (live.name(), live.title()));
        assert!(text.is_none_or(|text| text == (Some("Gunnvor"), Some("Speedrun"))));
        live.is_none()
    });
    assert!(network.get_client(unlisted).list_saved_sequences().len() > 20);
}

#[test]
fn an_unlisted_show_that_starts_within_seconds_of_a_kill_does_not_reveal_its_profile() {
    for is_exported in [false, true] {
        let mut network = start_network(RELAY_COUNT, 0);
        let (directory, key) = (Directory::start(&mut network), export_key(&network));
        let create_credentials = || match is_exported {
            true => Credentials::Session(key.clone()),
            false => Credentials::Identity(create_channel(0).0),
        };
        let config = configure_listed(&network, create_credentials());
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(15);
        network.kill_process(publisher);
        let head = get_last_header(&network, publisher);
        let last_sequence = head.position.sequence;
        // One home reports the killed show's head, as it does if the next run has not reached it.
        let homes = network.get_storage_order(0, create_channel(0).1);
        alter_answers(&mut network, &homes[..1], move |answer| {
            if let DirectoryMessage::Reports { reports, .. } = answer {
                (reports.iter_mut()).for_each(|report| report.head = Some(head.clone()));
            }
        });
        let config = gust_publisher::PublisherConfig {
            profile: ChannelProfile::new("Nobody", "Rehearsal").unwrap(),
            listing: None,
            ..configure_listed(&network, create_credentials())
        };
        let unlisted = network.start_publisher_with(config, Spool::default());
        network.wait_until(60 * SECOND, |_| {
            let live = directory.find(0);
            if let Some(live) = &live {
                let text = (live.name(), live.title());
                assert_eq!(text, (Some("Gunnvor"), Some("Speedrun")));
            }
            live.is_none()
        });
        let first = network.get_client(unlisted).list_parts().remove(0);
        assert!(first.header.position.sequence <= last_sequence + 5);
    }
}

#[test]
fn a_primary_that_begins_a_new_show_after_its_standby_has_its_own_title_again() {
    let mut network = start_network(RELAY_COUNT, 0);
    let directory = Directory::start(&mut network);
    let primary = start_listed(&mut network, 0);
    network.run_for_seconds(5);
    network.pause_process(primary);
    let config = gust_publisher::PublisherConfig {
        profile: ChannelProfile::new("Gunnvor", "Standby").unwrap(),
        ..configure_listed(&network, Credentials::Identity(create_channel(0).0))
    };
    let standby = network.start_publisher_with(config, Spool::default());
    network.run_for_seconds(75);
    assert_eq!(directory.find(0).unwrap().title(), Some("Standby"));
    network.wait_until_saved(standby);
    network.resume_process(primary);
    network.run_for_seconds(20);
    assert_eq!(directory.find(0).unwrap().title(), Some("Speedrun"));
}

#[test]
fn a_show_that_ends_just_after_a_pause_leaves_at_its_closing_record() {
    for seconds_after_pause in [0, 1, 2, 3] {
        let mut network = start_network(RELAY_COUNT, 0);
        let directory = Directory::start(&mut network);
        let publisher = start_listed(&mut network, 0);
        network.run_for_seconds(15);
        network.pause_process(publisher);
        network.run_for_seconds(8);
        network.resume_process(publisher);
        network.run_for_seconds(seconds_after_pause);
        network.wait_until_saved(publisher);
        directory.wait_for(&mut network, 0, false, 5 * SECOND);
    }
}

#[test]
fn colluders_cannot_keep_an_ended_show_in_a_list() {
    let mut network = start_network(RELAY_COUNT, 0);
    let directory = Directory::start(&mut network);
    let publisher = start_listed(&mut network, 0);
    network.run_for_seconds(15);
    let (listed, colluders) = (
        directory.find(0).unwrap().to_listed(),
        choose_colluders(&network),
    );
    let head = get_last_header(&network, publisher);
    claim_live(&mut network, &colluders, listed, head);
    network.wait_until_saved(publisher);
    for _ in 0..6 {
        network.run_for_seconds(5);
        assert_eq!(list_ids(&mut network), []);
    }
    assert!(directory.find(0).is_none());
}

#[test]
fn a_revoked_key_is_not_listed_although_colluders_supply_its_record_and_fresh_heads() {
    let mut network = start_network(RELAY_COUNT, 0);
    let (directory, key) = (Directory::start(&mut network), export_key(&network));
    let publisher = start_exported(&mut network, &key);
    network.run_for_seconds(15);
    let mut listed = directory.find(0).unwrap().to_listed();
    listed.control_records.clear();
    let (head, colluders) = (
        get_last_header(&network, publisher),
        choose_colluders(&network),
    );
    claim_live(&mut network, &colluders, listed, head);
    revoke_key(&mut network, &key);
    directory.wait_for(&mut network, 0, false, 10 * SECOND);
    assert_eq!(list_ids(&mut network), []);
    assert!(!network.run_until(30 * SECOND, |_| directory.find(0).is_some()));
}

#[test]
fn a_compromised_channel_is_not_listed() {
    let mut network = start_network(RELAY_COUNT, 0);
    let (directory, key) = (Directory::start(&mut network), export_key(&network));
    let publisher = start_exported(&mut network, &key);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    let first = get_last_header(&network, publisher);
    let second = key.sign_record(PartHeader {
        capture_time_ms: first.capture_time_ms + 1,
        ..PartHeader::clone(&first)
    });
    submit_record(
        &mut network,
        ControlRecord::Conflict(ConflictProof { first, second }),
    );
    directory.wait_for(&mut network, 0, false, 10 * SECOND);
    assert_eq!(list_ids(&mut network), []);
    network.run_for_seconds(190);
    assert_eq!(list_enumerated(&mut network), []);
}

#[test]
fn a_denied_channel_is_not_listed_although_colluders_admit_it() {
    let mut network = start_network(RELAY_COUNT, 0);
    let directory = Directory::start(&mut network);
    let publisher = start_listed(&mut network, 0);
    network.run_for_seconds(15);
    let (listed, colluders) = (
        directory.find(0).unwrap().to_listed(),
        choose_colluders(&network),
    );
    let head = get_last_header(&network, publisher);
    claim_live(&mut network, &colluders, listed, head);
    let denial = Denial {
        authority: network.get_authority().public_key(),
        subject: create_channel(0).1.into(),
        serial: network.now().unix_ms,
        is_denied: true,
    };
    let record = ControlRecord::Denial(Signed::sign(denial, network.get_authority()));
    submit_record(&mut network, record);
    directory.wait_for(&mut network, 0, false, 10 * SECOND);
    assert_eq!(list_ids(&mut network), []);
}

#[test]
fn a_fifth_of_the_relays_that_lie_and_a_fifth_that_are_silent_hide_and_alter_nothing() {
    let mut network = start_network(RELAY_COUNT, 0);
    let colluders = choose_colluders(&network);
    alter_answers(&mut network, &colluders, |answer| match answer {
        DirectoryMessage::Changes(page) => page.changes.iter_mut().for_each(|it| it.1 = None),
        DirectoryMessage::Reports { reports, .. } => reports.fill(ChannelReport::default()),
        _ => {}
    });
    alter_answers(&mut network, &[2], |answer| {
        if let DirectoryMessage::Listed(entries) = answer {
            for listed in entries {
                let content = BroadcastRecord {
                    listing: Some(DirectoryListing::new("Forged", "").unwrap()),
                    signed_at_ms: listed.record.signed_at_ms + 1,
                    ..BroadcastRecord::clone(&listed.record)
                };
                listed.record.record = Signed::from_parts(content, *listed.record.signature());
            }
        }
    });
    let directory = Directory::start(&mut network);
    start_listed(&mut network, 0);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    for index in (3..).filter(|index| !colluders.contains(index)).take(4) {
        network.cut_power(index);
    }
    let is_wrong = || {
        directory
            .find(0)
            .is_none_or(|live| live.category() != Some("Games"))
    };
    assert!(!network.run_until(90 * SECOND, |_| is_wrong()));
    assert_eq!(list_ids(&mut network), [create_channel(0).1]);
    start_listed(&mut network, 1);
    directory.wait_for(&mut network, 1, true, 15 * SECOND);
}

#[test]
fn a_directory_that_was_cut_off_shows_nothing_stale_and_recovers() {
    let mut network = start_network(RELAY_COUNT, 0);
    let directory = Directory::start(&mut network);
    let publisher = start_listed(&mut network, 0);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    let relays = (0..RELAY_COUNT).map(gust_testnet::Host::from);
    network.partition_hosts(relays.chain([publisher.into()]));
    directory.wait_for(&mut network, 0, false, 60 * SECOND);
    network.heal_partitions();
    directory.wait_for(&mut network, 0, true, 30 * SECOND);
}

#[test]
fn a_profile_that_is_set_during_a_show_stays_although_the_publisher_has_signed_none() {
    let mut network = start_network(RELAY_COUNT, 0);
    let (directory, key) = (Directory::start(&mut network), export_key(&network));
    let set_title = |network: &mut TestNetwork, title| {
        let (profile, sequence) = (
            ChannelProfile::new("Gunnvor", title),
            network.now().unix_ms / 1000,
        );
        let attribute = ChannelAttribute::sign(&key, sequence, &profile.unwrap());
        submit_record(network, ControlRecord::ChannelAttribute(attribute));
        network.run_for_seconds(10);
    };
    set_title(&mut network, "Speedrun");
    start_exported(&mut network, &key);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    let show = directory.find(0).unwrap().show();
    set_title(&mut network, "Last level");
    let live = directory.find(0).unwrap();
    assert_eq!((live.title(), live.show()), (Some("Last level"), show));
}

#[test]
fn a_show_has_its_own_title_under_an_older_key_and_none_once_that_is_cleared() {
    let mut network = start_network(RELAY_COUNT, 0);
    let (directory, key) = (Directory::start(&mut network), export_key(&network));
    let start_seconds = network.now().unix_ms / 1000;
    let newer_key = gust_log::fixtures::create_session_key(
        &create_channel(0).0,
        key.delegation.serial + 1,
        start_seconds..=start_seconds + 600,
    );
    let set_title = |network: &mut TestNetwork, title| {
        let profile = ChannelProfile::new("Gunnvor", title).unwrap();
        let attribute = ChannelAttribute::sign(&newer_key, network.now().unix_ms / 1000, &profile);
        submit_record(network, ControlRecord::ChannelAttribute(attribute));
        network.run_for_seconds(10);
    };
    set_title(&mut network, "Technical difficulties");
    start_exported(&mut network, &key);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    network.run_for_seconds(5);
    assert_eq!(directory.find(0).unwrap().title(), Some("Speedrun"));
    set_title(&mut network, "");
    assert_eq!(directory.find(0).unwrap().title(), None);
}

#[test]
fn a_directory_ends_a_show_only_on_an_answer_of_its_homes() {
    use ChannelChange::{Offline, Sources, Unknown};
    let mut network = start_network(RELAY_COUNT, 0);
    let (directory, task) = Directory::start_task(&mut network);
    let publisher = start_listed(&mut network, 0);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    network.partition_hosts([task]);
    directory.wait_for(&mut network, 0, false, 60 * SECOND);
    let changes = directory.1.take();
    assert!(
        matches!(
            changes[..],
            [
                Sources {
                    are_sufficient: false
                },
                Unknown(_)
            ]
        ),
        "{changes:?}"
    );

    network.heal_partitions();
    directory.wait_for(&mut network, 0, true, 30 * SECOND);
    network.pause_process(task);
    network.run_for_seconds(70);
    network.resume_process(task);
    network.run_for_seconds(30);
    assert!(directory.find(0).is_some());
    let changes = directory.1.take();
    assert!(
        !changes.iter().any(|it| matches!(it, Offline(_))),
        "{changes:?}"
    );

    network.kill_process(publisher);
    directory.wait_for(&mut network, 0, false, 60 * SECOND);
    let changes = directory.1.take();
    assert!(matches!(changes[..], [Offline(_)]), "{changes:?}");
}

#[test]
fn one_home_that_is_cut_off_with_a_directory_does_not_end_a_show() {
    let mut network = start_network(RELAY_COUNT, 0);
    let (directory, task) = Directory::start_task(&mut network);
    start_listed(&mut network, 0);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    let order = network.get_storage_order(0, create_channel(0).1);
    let relays = (order[..1].iter().chain(&order[15..])).map(|&index| index.into());
    network.partition_hosts(relays.chain([task]));
    directory.wait_for(&mut network, 0, false, 60 * SECOND);
    let changes = directory.1.take();
    assert!(
        !changes
            .iter()
            .any(|it| matches!(it, ChannelChange::Offline(_))),
        "{changes:?}"
    );
}

#[test]
fn a_list_that_reaches_no_home_of_a_live_channel_is_unconfirmed() {
    let mut network = start_network(RELAY_COUNT, 0);
    start_listed(&mut network, 0);
    network.run_for_seconds(10);
    let (order, config) = (
        network.get_storage_order(0, create_channel(0).1),
        network.get_network().clone(),
    );
    let homes = network.create_zone(order[..10].iter().copied());
    let task = network.spawn_task(async move { list_channels(&config).await.unwrap() });
    let client = network.create_zone([task]);
    network.block_path(client, homes);
    let list = network.wait_for_task(task);
    assert!(list.channels.is_empty() && !list.is_confirmed);
}

#[test]
fn a_directory_keeps_its_channels_across_a_step_of_its_clock() {
    for offset_ms in [-120_000, 120_000] {
        let mut network = start_network(RELAY_COUNT, 0);
        let (directory, task) = Directory::start_task(&mut network);
        start_listed(&mut network, 0);
        directory.wait_for(&mut network, 0, true, 10 * SECOND);
        network.set_clock_offset(task, offset_ms);
        start_listed(&mut network, 1);
        for _ in 0..75 {
            network.run_for_seconds(1);
            assert!(directory.find(0).is_some());
        }
        assert!(directory.find(1).is_some());
    }
}

#[test]
fn a_profile_that_is_ahead_of_the_head_is_shown_once_the_head_reaches_it() {
    let mut network = start_network(RELAY_COUNT, 0);
    let (directory, key) = (Directory::start(&mut network), export_key(&network));
    start_exported(&mut network, &key);
    directory.wait_for(&mut network, 0, true, 10 * SECOND);
    for title in ["Second", "Third", "Fourth"] {
        let profile = ChannelProfile::new("Gunnvor", title).unwrap();
        let attribute = ChannelAttribute::sign(&key, network.now().unix_ms / 1000 + 2, &profile);
        submit_record(&mut network, ControlRecord::ChannelAttribute(attribute));
        network.run_for(SECOND / 2);
        let config = network.get_network().clone();
        let list = network.run_task(async move { list_channels(&config).await.unwrap() });
        assert_eq!(list.channels[0].title(), Some(title));
        network.wait_until(2 * SECOND, |_| {
            directory.find(0).unwrap().title() == Some(title)
        });
    }
}

#[test]
fn a_thumbnail_comes_from_an_honest_home_and_leaves_with_its_publisher() {
    let mut network = start_network(RELAY_COUNT, 0);
    let directory = Directory::start(&mut network);
    let publisher = start_listed(&mut network, 0);
    network.update_client(publisher, |streamer, now| {
        streamer.update_publisher(now, |publisher| {
            let oversized = [JPEG, &[0; MAX_THUMBNAIL_LENGTH]].concat();
            assert!(publisher.set_thumbnail(oversized.into()).is_err());
            assert!(publisher.set_thumbnail("<svg/>".into()).is_err());
            publisher.set_thumbnail(JPEG.into()).unwrap();
        })
    });
    let homes = network.get_storage_order(0, create_channel(0).1);
    alter_answers(&mut network, &homes[..4], |answer| {
        if let DirectoryMessage::Thumbnail(Some(signed)) = answer {
            let content = gust_log::Thumbnail {
                image: [JPEG, b" of a forger"].concat().into(),
                ..gust_log::Thumbnail::clone(signed)
            };
            signed.record = Signed::from_parts(content, *signed.signature());
        }
    });
    network.run_for_seconds(20);
    let fetch_image = |network: &mut TestNetwork| {
        let live = directory.find(0).unwrap();
        let thumbnail = network.run_task(async move { live.fetch_thumbnail().await });
        thumbnail.map(|signed| signed.image.to_vec())
    };
    for _ in 0..5 {
        assert_eq!(fetch_image(&mut network).as_deref(), Some(JPEG));
    }
    network.kill_process(publisher);
    network.run_for_seconds(1);
    assert_eq!(fetch_image(&mut network), None);
}

#[test]
fn a_relay_pages_its_listings_keeps_them_over_a_restart_and_refuses_a_long_request() {
    const CHANNEL_COUNT: u64 = 4200;
    let mut network = start_network(1, 0);
    let (network_id, sequence) = (network.get_network().id(), network.now().unix_ms / 1000);
    for index in 0..CHANNEL_COUNT {
        let key = SessionKey::from_identity(&create_channel(index).0);
        let records = vec![key.sign_record(BroadcastRecord {
            listing: Some(DirectoryListing::default()),
            ..create_broadcast_record(&key, network_id, sequence, 0, BroadcastState::Open)
        })];
        let (probe, channel) = (network.connect_probe(0), key.delegation.channel);
        network.send_message(probe, BroadcastMessage::Register { channel, records });
        network.update_client(probe, |probe, _| probe.close_connection());
        network.run_for(Duration::from_millis(2));
    }
    network.run_for_seconds(10);
    network.start_relay(0);
    network.run_for_seconds(10);
    let (mut after, mut lengths) = (0, Vec::new());
    while after < CHANNEL_COUNT {
        let request = DirectoryMessage::GetChanges { after };
        let [DirectoryMessage::Changes(page)] = &send_requests(&mut network, &[0], &request)[..]
        else {
            panic!("expected a page");
        };
        assert!(page.next > after);
        after = page.next;
        lengths.push(page.changes.len());
    }
    assert_eq!(lengths, [4096, 104]);

    let probe = network.connect_probe(0);
    let channels = vec![create_channel(0).1; MAX_QUERIED_CHANNEL_COUNT + 1];
    network.send_message(probe, DirectoryMessage::GetListed(channels));
    network.run_for_seconds(1);
    assert!(!network.get_client(probe).is_connected());
}

/// Prints the figures of `docs/performance.md`.
#[test]
#[ignore = "a measurement"]
fn measure_listing_delays() {
    for relay_count in [20, 60, 300] {
        let mut network = start_network(relay_count, 1);
        let directory = Directory::start(&mut network);
        let mut longest = [Duration::ZERO; 3];
        for index in 0..10 {
            let publisher = start_listed(&mut network, index);
            let delay = directory.wait_for(&mut network, index, true, 60 * SECOND);
            longest[0] = longest[0].max(delay);
            network.run_for_seconds(5 + index);
            let is_killed = index % 5 == 4;
            match is_killed {
                true => network.cut_power(publisher),
                false => network.update_client(publisher, Streamer::finish_input),
            }
            let delay = directory.wait_for(&mut network, index, false, 120 * SECOND);
            let slot = &mut longest[1 + usize::from(is_killed)];
            *slot = delay.max(*slot);
        }
        println!(
            "{relay_count} relays: longest delay after a start, an end and a kill {longest:.1?}"
        );
    }
}
