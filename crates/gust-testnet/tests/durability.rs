//! A publisher exits once its video outlasts a colluding fifth of the relays and two crashes. Otherwise it keeps the
//! files, and its next run finishes the work.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use gust_log::{AdvertisedLimits, ChannelId, HOME_COUNT, RelayAdvertisement, SecretKey, Signed};
use gust_publisher::{
    Credentials, DEFAULT_MAX_SPOOL_BYTES, PublishError, PublisherConfig, PublisherEvent,
    PublisherWarning,
};
use gust_testnet::{
    Behaviour, Client, NetworkConfig, Spool, Streamer, TestNetwork, create_channel, run_fetch,
};
use gust_viewer::fetch::Bound;
use gust_wire::{
    ArchiveMessage, BroadcastMessage, LiveMessage, Message, RelayQuery, SessionMessage,
    ShardMessage,
};

/// A network, and a channel with its storage order.
struct Setup {
    network: TestNetwork,
    identity: SecretKey,
    channel: ChannelId,
    order: Vec<usize>,
}

/// A publisher that has exited.
struct Exit {
    result: Result<(), PublishError>,
    publisher: Client<Streamer>,
    /// The time from the end of the input.
    delay: Duration,
    warnings: Vec<String>,
}

impl Setup {
    fn start(relay_count: usize, seed: u64) -> Self {
        Self::start_with(NetworkConfig {
            seed,
            relay_count,
            ..NetworkConfig::default()
        })
    }

    fn start_with(config: NetworkConfig) -> Self {
        let (identity, channel) = create_channel(config.seed);
        let network = TestNetwork::start_with(config, |_| {});
        Self {
            order: network.get_storage_order(0, channel),
            network,
            identity,
            channel,
        }
    }

    /// Switches off the first `count` relays beyond the homes. The bootstrap relays stay.
    fn remove_spare_relays(&mut self, count: usize) {
        let spare = self.order[HOME_COUNT..].iter().filter(|&&index| index >= 5);
        spare
            .take(count)
            .for_each(|&index| self.network.cut_power(index));
    }

    /// Sets the storage quota of the relays from `first_rank` on.
    fn set_quotas(&mut self, first_rank: usize, quota_bytes: u64) {
        for &index in &self.order[first_rank..] {
            (self.network).update_relay(index, |host, _| host.disk.segments.set_quota(quota_bytes));
        }
    }

    /// Returns the events of `publisher`.
    fn iter_events(&self, publisher: Client<Streamer>) -> impl Iterator<Item = &PublisherEvent> {
        let events = self.network.get_client(publisher).get_events().iter();
        events.map(|(_, event)| event)
    }

    /// Returns the segment count of each `not spread` warning.
    fn list_unspread_counts(&self, publisher: Client<Streamer>) -> Vec<usize> {
        let counts = self.iter_events(publisher).filter_map(|event| match event {
            PublisherEvent::Warning(PublisherWarning::NotSpread { segment_count }) => {
                Some(*segment_count)
            }
            _ => None,
        });
        counts.collect()
    }

    /// Returns the segments that were reported as spread, sorted, each with its number of receipts.
    fn list_spread(&self, publisher: Client<Streamer>) -> Vec<(u64, usize)> {
        let mut segments = Vec::new();
        for event in self.iter_events(publisher) {
            if let PublisherEvent::Spread { sequences, holders } = event {
                segments.extend(sequences.iter().map(|&sequence| (sequence, holders.len())));
            }
        }
        segments.sort_unstable();
        segments
    }

    /// Starts another run in the state directory of `earlier`.
    fn restart_publisher(&mut self, earlier: Client<Streamer>) -> Client<Streamer> {
        let spool = self.network.get_client(earlier).get_spool().clone();
        let credentials = Credentials::Identity(self.identity.clone());
        let config = PublisherConfig::new(self.network.get_network().clone(), credentials);
        self.network.start_publisher_with(config, spool)
    }

    fn count_files(&self, publisher: Client<Streamer>) -> usize {
        let spool = self.network.get_client(publisher).get_spool();
        spool.load_state().segments.len()
    }

    /// Publishes for five seconds.
    fn run_show(&mut self) -> Exit {
        let publisher = self.network.start_publisher(&self.identity);
        self.network.run_for_seconds(5);
        self.wait_for_exit(publisher)
    }

    /// Ends the input, and waits for the exit.
    fn wait_for_exit(&mut self, publisher: Client<Streamer>) -> Exit {
        let ended_at = self.network.now().instant;
        let result = self.network.wait_until_stopped(publisher);
        let events = self.network.get_client(publisher).get_events().iter();
        let warnings = events.filter_map(|(_, event)| match event {
            PublisherEvent::Warning(warning) => Some(warning.to_string()),
            _ => None,
        });
        Exit {
            result,
            publisher,
            delay: self.network.now().instant - ended_at,
            warnings: warnings.collect(),
        }
    }

    /// Returns the relays that store a segment or a shard, in storage order.
    fn list_holders(&self) -> Vec<usize> {
        let is_holder = |&index: &usize| {
            let relay = self.network.get_relay_host(index).get_relay();
            let stats = relay.map(|relay| relay.archive_stats()).unwrap_or_default();
            stats.segment_count + stats.shard_count > 0
        };
        self.order.iter().copied().filter(is_holder).collect()
    }

    /// Lets the first holders, a fifth of the relays, withhold, and destroys the next two.
    #[track_caller]
    fn assert_survives_losses(&mut self, exit: &Exit) {
        assert_eq!(exit.warnings, [""; 0]);
        assert_eq!(exit.result, Ok(()));
        let holders = self.list_holders();
        let (colluders, honest) = holders.split_at(self.order.len() / 5);
        self.network
            .start_attack(colluders, &[Behaviour::AckAndDrop]);
        (honest.iter().take(2)).for_each(|&index| self.network.kill_process(index));
        self.assert_fetchable(exit);
    }

    #[track_caller]
    fn assert_fetchable(&mut self, exit: &Exit) {
        let streamer = self.network.get_client(exit.publisher);
        let (parts, sequences) = (streamer.list_parts(), streamer.list_saved_sequences());
        let [first, last] = [sequences.iter().min(), sequences.iter().max()]
            .map(|sequence| Bound::Sequence(*sequence.unwrap()));
        let config = self.network.configure_viewer();
        let outcome = (self.network).run_task(run_fetch(config, self.channel, first, Some(last)));
        assert_eq!(
            (outcome.exit_code, outcome.list_parts().len()),
            (0, parts.len())
        );
        assert_eq!(outcome.list_parts(), parts);
    }
}

#[test]
fn show_outlasts_three_withholding_homes_and_two_crashes_right_after_the_exit() {
    for seed in 0..3 {
        let mut setup = Setup::start(15, seed);
        (setup.network).start_attack(&setup.order[..3], &[Behaviour::WithholdLater]);
        let exit = setup.run_show();
        assert_eq!(exit.result, Ok(()));
        for &index in &setup.order[3..HOME_COUNT] {
            setup.network.kill_process(index);
        }
        setup.assert_fetchable(&exit);
    }
}

#[test]
fn publisher_exits_at_once_from_a_healthy_network_of_any_size() {
    for (relay_count, holder_count) in [(3, 3), (6, 5), (15, 6), (23, 7), (24, 24), (40, 29)] {
        let mut setup = Setup::start(relay_count, 0);
        let exit = setup.run_show();
        println!("{relay_count} relays: exit after {:?}", exit.delay);
        assert!(exit.delay < Duration::from_secs(2));
        assert_eq!(setup.list_holders().len(), holder_count);
        setup.assert_survives_losses(&exit);
    }
}

#[test]
fn further_copies_cost_the_publisher_no_payload_and_precede_a_kill() {
    let mut setup = Setup::start(23, 0);
    let publisher = setup.network.start_publisher(&setup.identity);
    let payload_count = Rc::new(Cell::new(0));
    let counter = payload_count.clone();
    setup
        .network
        .set_message_filter(publisher, move |_, message| {
            let has_payload = matches!(
                message,
                Message::Live(LiveMessage::Part(_))
                    | Message::Archive(ArchiveMessage::Store { .. })
            );
            counter.set(counter.get() + usize::from(has_payload));
            Some(Duration::ZERO)
        });
    setup.network.run_for_seconds(60);
    setup.network.kill_process(publisher);
    let streamer = setup.network.get_client(publisher);
    assert!(payload_count.get() <= streamer.list_parts().len() + 2);
    let sequences = streamer.list_saved_sequences();
    assert!(streamer.get_spool().load_state().segments.len() <= 2);
    for &index in &setup.order[..7] {
        let store = &setup.network.get_relay_host(index).disk.segments;
        let mut earlier = sequences[..sequences.len() - 1].iter();
        assert!(earlier.all(|&sequence| store.has_segment(setup.channel, sequence)));
    }
}

#[test]
fn copies_that_paused_relays_missed_are_made_before_the_exit() {
    for relay_count in [6, 15, 20] {
        let mut setup = Setup::start(relay_count, 5);
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.run_for_seconds(5);
        let paused = setup.order[3..].to_vec();
        (paused.iter()).for_each(|&index| setup.network.pause_process(index));
        setup.network.run_for_seconds(20);
        setup
            .network
            .update_client(publisher, Streamer::finish_input);
        setup.network.run_for_seconds(8);
        assert_eq!(setup.network.get_client(publisher).get_result(), None);
        (paused.iter()).for_each(|&index| setup.network.resume_process(index));
        let exit = setup.wait_for_exit(publisher);
        let last_warning = exit.warnings.last().map_or("", String::as_str);
        assert!(!last_warning.starts_with("not spread: "));
        setup.assert_survives_losses(&Exit {
            warnings: Vec::new(),
            ..exit
        });
    }
}

#[test]
fn publisher_passes_over_a_departed_fifth_of_the_relays() {
    for (relay_count, departed_count) in [(15, 3), (23, 4), (23, 11), (30, 6), (60, 12)] {
        let mut setup = Setup::start(relay_count, 1);
        setup.remove_spare_relays(departed_count);
        let mut exit = setup.run_show();
        // A show cannot be registered without most of its first 20 ranks.
        let is_departed =
            |&&index: &&usize| setup.network.get_relay_host(index).get_relay().is_none();
        if setup.order.iter().take(20).filter(is_departed).count() >= 10 {
            assert!(exit.warnings.pop().unwrap().starts_with("not registered: "));
            let result = std::mem::replace(&mut exit.result, Ok(()));
            assert_eq!(result, Err(PublishError::NotRegistered));
        }
        println!(
            "{departed_count} of {relay_count} departed: exit after {:?}",
            exit.delay
        );
        assert!(exit.delay < Duration::from_secs(10));
        setup.assert_survives_losses(&exit);
    }
}

#[test]
fn silent_bootstrap_relay_does_not_hide_the_size_of_the_network() {
    for bootstrap_index in 0..5 {
        let mut setup = Setup::start(30, 2);
        setup.network.cut_power(bootstrap_index);
        let exit = setup.run_show();
        setup.assert_survives_losses(&exit);
    }
}

#[test]
fn publisher_uploads_the_last_shards_when_no_home_spreads_them() {
    let mut setup = Setup::start(30, 3);
    for &index in &setup.order[..HOME_COUNT] {
        setup.network.set_message_filter(index, |_, message| {
            let is_dropped = match message {
                Message::Shard(ShardMessage::Receipts { receipts, .. }) => receipts.len() != 1,
                message => matches!(message, Message::Shard(ShardMessage::Put(_))),
            };
            (!is_dropped).then_some(Duration::ZERO)
        });
    }
    let exit = setup.run_show();
    println!("exit after {:?}", exit.delay);
    assert!(exit.delay < Duration::from_secs(10));
    setup.assert_survives_losses(&exit);
}

#[test]
fn publisher_keeps_its_files_and_exits_within_30_seconds_if_too_few_relays_answer_or_have_room() {
    for (relay_count, usable_count) in [(15, 5), (20, 6), (30, 5), (42, 12)] {
        for is_full in [false, true] {
            let mut setup = Setup::start(relay_count, 4);
            let mut usable = setup.order[..usable_count].to_vec();
            // A bootstrap relay must answer.
            if usable.iter().all(|&index| index >= 5) {
                usable[usable_count - 1] = 0;
            }
            for index in (0..relay_count).filter(|index| !usable.contains(index)) {
                match is_full {
                    true => (setup.network)
                        .update_relay(index, |host, _| host.disk.segments.set_quota(0)),
                    false => setup.network.cut_power(index),
                }
            }
            let exit = setup.run_show();
            println!(
                "{usable_count} of {relay_count}, {is_full}: exit after {:?}",
                exit.delay
            );
            assert!(exit.delay <= Duration::from_secs(30));
            let last_warning = exit.warnings.last().map_or("", String::as_str);
            assert!(last_warning.starts_with("not spread: "), "{last_warning}");
            let streamer = setup.network.get_client(exit.publisher);
            let kept_count = streamer.list_saved_sequences().len();
            let expected = PublishError::NotSpread {
                kept_count,
                dropped_count: 0,
            };
            assert_eq!(exit.result, Err(expected));
            assert_eq!(streamer.get_spool().load_state().segments.len(), kept_count);
        }
    }
}

#[test]
fn blocks_that_lacked_shards_during_a_show_are_spread_before_the_exit() {
    for (usable_count, outage_seconds) in [(13, 36), (12, 150), (7, 36)] {
        let mut setup = Setup::start(24, 6);
        let departed = setup.order[usable_count..].to_vec();
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.run_for_seconds(2);
        (departed.iter()).for_each(|&index| setup.network.cut_power(index));
        setup.network.run_for_seconds(outage_seconds);
        (departed.iter()).for_each(|&index| setup.network.start_relay(index));
        setup.network.run_for_seconds(6);
        let mut exit = setup.wait_for_exit(publisher);
        // A show cannot be registered without most of its first 20 ranks.
        if usable_count <= 10 {
            assert!(exit.warnings.remove(0).starts_with("not registered: "));
        }
        println!("{usable_count} of 24: exit after {:?}", exit.delay);
        setup.assert_survives_losses(&exit);
        let spread = setup.list_spread(publisher);
        let saved_sequences = setup.network.get_client(publisher).list_saved_sequences();
        assert_eq!(spread.len(), saved_sequences.len());
        assert!(spread.iter().all(|&(_, receipt_count)| receipt_count >= 14));
    }
}

#[test]
fn blocks_are_retried_at_a_bounded_rate_and_spread_during_the_show_once_relays_have_room() {
    let mut setup = Setup::start(24, 7);
    setup.set_quotas(13, 0);
    let publisher = setup.network.start_publisher(&setup.identity);
    let upload_count = Rc::new(Cell::new(0));
    let counter = upload_count.clone();
    (setup.network).set_message_filter(publisher, move |_, message| {
        let is_upload = matches!(message, Message::Shard(ShardMessage::Put(_)));
        counter.set(counter.get() + usize::from(is_upload));
        Some(Duration::ZERO)
    });
    setup.network.run_for_seconds(400);
    assert_eq!(setup.list_spread(publisher), []);
    // One shard for each full relay in 30 s.
    assert!(upload_count.get() <= 11 * 400 / 30, "{upload_count:?}");
    // Blocks that wait for a retry do not hold up the first shards of later ones.
    let stats = setup.network.get_relay(setup.order[12]).archive_stats();
    assert!(stats.shard_count >= 15, "{}", stats.shard_count);
    let saved_sequences = setup.network.get_client(publisher).list_saved_sequences();
    setup.set_quotas(13, 1 << 30);
    setup.network.run_for_seconds(90);
    let spread = setup.list_spread(publisher);
    let is_spread = |sequence: &u64| spread.iter().any(|(other, _)| other == sequence);
    assert!(saved_sequences.iter().all(is_spread));
}

#[test]
fn long_show_on_too_few_relays_continues_and_counts_every_segment_that_is_not_spread() {
    // Only a full spool drops a segment.
    for (relay_count, usable_count, max_spool_bytes, duration_seconds) in [
        (24, 13, 100_000, 150),
        (15, 5, 100_000, 150),
        (15, 5, 1 << 30, 630),
    ] {
        let mut setup = Setup::start(relay_count, 8);
        setup.set_quotas(usable_count, 0);
        let credentials = Credentials::Identity(setup.identity.clone());
        let mut config = PublisherConfig::new(setup.network.get_network().clone(), credentials);
        config.max_spool_bytes = max_spool_bytes;
        let publisher = (setup.network).start_publisher_with(config, Spool::default());
        setup.network.run_for_seconds(duration_seconds);
        let early_warning_count = setup.list_unspread_counts(publisher).len();
        let exit = setup.wait_for_exit(publisher);
        let streamer = setup.network.get_client(publisher);
        let saved_count = streamer.list_saved_sequences().len();
        let unspread_counts = setup.list_unspread_counts(publisher);
        assert_eq!(unspread_counts.last(), Some(&saved_count));
        assert_eq!(early_warning_count, 1);
        assert!(saved_count as u64 >= duration_seconds - 2);
        let is_paused = |warning: &String| warning.starts_with("the spool is full");
        assert!(!exit.warnings.iter().any(is_paused));
        assert!(exit.delay <= Duration::from_secs(30));
        let kept_count = streamer.get_spool().load_state().segments.len();
        let dropped_count = saved_count - kept_count;
        assert_eq!(
            exit.result,
            Err(PublishError::NotSpread {
                kept_count,
                dropped_count
            })
        );
        assert_eq!(dropped_count > 0, max_spool_bytes == 100_000);
    }
}

#[test]
fn segments_that_lack_copies_need_shards_once_the_network_has_24_relays() {
    let mut setup = Setup::start(23, 9);
    setup.set_quotas(HOME_COUNT, 0);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.run_for_seconds(10);
    setup.network.add_relay();
    setup.network.run_for_seconds(90);
    let exit = setup.wait_for_exit(publisher);
    let saved_sequences = setup.network.get_client(publisher).list_saved_sequences();
    let unspread_counts = setup.list_unspread_counts(publisher);
    assert_eq!(unspread_counts, [saved_sequences.len()]);
    let expected = PublishError::NotSpread {
        kept_count: saved_sequences.len(),
        dropped_count: 0,
    };
    assert_eq!(exit.result, Err(expected));
}

#[test]
fn next_run_spreads_what_an_exit_left_on_colluders() {
    for relay_count in [5, 15, 30] {
        let mut setup = Setup::start(relay_count, 10);
        let holders = [0, 1, 2];
        let zone = setup.network.partition_hosts(holders);
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.set_zone(publisher, zone);
        setup.network.run_for_seconds(30);
        (setup.network).start_attack(&holders, &[Behaviour::AckAndDrop]);
        let exit = setup.wait_for_exit(publisher);
        assert!(matches!(exit.result, Err(PublishError::NotSpread { .. })));
        setup.network.heal_partitions();
        setup.network.run_for_seconds(20);
        let next_run = setup.restart_publisher(publisher);
        setup.network.run_for_seconds(5);
        assert_eq!(setup.wait_for_exit(next_run).result, Ok(()));
        assert_eq!(setup.count_files(next_run), 0);
        setup.assert_fetchable(&exit);
    }
}

#[test]
fn backlog_outlasts_colluding_homes_soon_after_its_save() {
    for outage_seconds in [30, 660] {
        let mut setup = Setup::start(15, 11);
        let mut domains = std::collections::BTreeSet::new();
        let (colluders, honest): (Vec<usize>, Vec<usize>) =
            (setup.order.iter()).partition(|&index| domains.len() < 3 && domains.insert(index % 5));
        (setup.network).start_attack(&colluders, &[Behaviour::AckAndDrop]);
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.run_for_seconds(5);
        let zone = setup.network.partition_hosts([publisher]);
        setup.network.run_for_seconds(outage_seconds);
        // The colluders return first, and save the backlog.
        for &index in &colluders {
            setup.network.set_zone(index, zone);
        }
        let list_saved =
            |network: &TestNetwork| network.get_client(publisher).list_saved_sequences();
        setup
            .network
            .wait_until(Duration::from_secs(300), |network| {
                let status = network.get_client(publisher).get_publisher().status();
                status.unsaved_segment_count <= 2
            });
        let saved_sequences = list_saved(&setup.network);
        assert!(saved_sequences.len() as u64 >= outage_seconds);
        setup.network.heal_partitions();
        setup.network.run_for_seconds(25 + outage_seconds / 5);
        for sequence in saved_sequences {
            let is_holder = |&&index: &&usize| {
                let store = &setup.network.get_relay_host(index).disk.segments;
                store.has_segment(setup.channel, sequence)
            };
            assert!(honest.iter().filter(is_holder).count() >= 3, "{sequence}");
        }
    }
}

#[test]
fn video_that_every_storing_relay_has_is_spread() {
    for (relay_count, storing_count) in [(5, 3), (15, 4), (30, 14)] {
        let config = NetworkConfig {
            relay_count,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        for index in storing_count..relay_count {
            network.kill_process(index);
            network.update_relay(index, |host, now| {
                let settings = &mut host.settings;
                let limits = AdvertisedLimits {
                    capacity_mbit: 100,
                    has_storage: false,
                };
                let content = RelayAdvertisement {
                    serial: now.unix_ms,
                    ..settings.advertisement.content().clone()
                };
                let fields = gust_wire::describe_build().with_field(&limits);
                settings.advertisement = Signed::sign_with_fields(content, fields, &settings.key);
            });
            network.start_relay(index);
        }
        network.run_for_seconds(15);
        let publisher = network.start_publisher(&create_channel(0).0);
        network.run_for_seconds(5);
        network.update_client(publisher, Streamer::finish_input);
        network.run_for_seconds(3);
        assert_eq!(
            network.get_client(publisher).get_result(),
            Some(Ok(())),
            "{relay_count} relays"
        );
    }
}

#[test]
fn next_run_removes_the_files_that_are_past_retention_and_uploads_an_unsaved_backlog() {
    let mut setup = Setup::start(24, 12);
    setup.set_quotas(HOME_COUNT, 0);
    let publisher = setup.run_show().publisher;
    assert!(setup.count_files(publisher) > 0);
    let offline_run = setup.restart_publisher(publisher);
    setup.network.run_for_seconds(5);
    setup.network.partition_hosts([offline_run]);
    setup.network.run_for_seconds(10);
    setup.network.kill_process(offline_run);
    setup.set_quotas(HOME_COUNT, 1 << 30);
    setup.network.run_for_seconds(7300);
    let next_run = setup.restart_publisher(offline_run);
    setup.network.run_for_seconds(5);
    assert_eq!(setup.wait_for_exit(next_run).result, Ok(()));
    assert_eq!(setup.count_files(next_run), 0);
    let [expired, resaved] =
        [publisher, next_run].map(|run| setup.network.get_client(run).list_saved_sequences());
    assert!(expired.iter().all(|sequence| !resaved.contains(sequence)));
    // Relays take no shards of it, so it needs a fifth of them plus three.
    let last_part = setup
        .network
        .get_client(offline_run)
        .list_parts()
        .pop()
        .unwrap();
    let is_holder = |&&index: &&usize| {
        let store = &setup.network.get_relay_host(index).disk.segments;
        store.has_segment(setup.channel, last_part.header.position.sequence - 1)
    };
    assert!(setup.order.iter().filter(is_holder).count() >= 7);
}

#[test]
fn power_loss_spares_the_files_of_saved_segments_that_are_not_spread() {
    for relay_count in [15, 24] {
        let mut setup = Setup::start(relay_count, 13);
        setup.set_quotas(HOME_COUNT, 0);
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.run_for_seconds(18);
        let streamer = setup.network.get_client(publisher);
        let mut spool = streamer.get_spool().clone();
        spool.lose_power();
        assert!(streamer.list_saved_sequences().len() >= 15);
        assert!(spool.load_state().unreadable_sequences.len() <= 3);
    }
}

#[test]
fn restart_leaves_a_show_open_until_every_holder_has_answered() {
    for (relay_count, has_power_loss) in [(15, false), (9, true)] {
        let mut setup = Setup::start(relay_count, 14);
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.run_for(Duration::from_millis(6300));
        setup.network.kill_process(publisher);
        let streamer = setup.network.get_client(publisher);
        let (mut spool, broadcast) = (
            streamer.get_spool().clone(),
            streamer.list_parts()[0].header.broadcast,
        );
        if has_power_loss {
            spool.lose_power();
        }
        let holder = setup.order[1];
        setup.network.cut_power(holder);
        let credentials = Credentials::Identity(setup.identity.clone());
        let config = PublisherConfig::new(setup.network.get_network().clone(), credentials);
        let second = setup.network.start_publisher_with(config, spool);
        setup.network.run_for_seconds(5);
        let exit = setup.wait_for_exit(second);
        assert_eq!(exit.result, Err(PublishError::NotClosed));
        assert!(exit.delay < Duration::from_secs(10));
        let is_closed = |event: &PublisherEvent| match event {
            PublisherEvent::Recorded(record) => {
                record.broadcast == broadcast && record.state != gust_log::BroadcastState::Open
            }
            event => matches!(event, PublisherEvent::Abandoned { .. }),
        };
        assert!(!setup.iter_events(second).any(is_closed));
        setup.network.start_relay(holder);
        let third = setup.restart_publisher(second);
        setup.network.run_for_seconds(10);
        let expected = has_power_loss.then_some(PublishError::NotSaved { segment_count: 1 });
        assert_eq!(setup.wait_for_exit(third).result.err(), expected);
        let stored = setup.network.get_client(third).get_spool().load_state();
        assert!(stored.segments.is_empty() && stored.unreadable_sequences.is_empty());
        assert_eq!(stored.state.unsettled_broadcasts, []);
        let mut events = setup.iter_events(third);
        assert!(
            events.any(|event| matches!(event, PublisherEvent::Recorded(_)) && is_closed(event))
        );
    }
}

#[test]
fn clock_that_is_hours_ahead_costs_no_shard() {
    let mut setup = Setup::start(24, 15);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.set_clock_offset(publisher, 3 * 3_600_000);
    setup.network.run_for_seconds(10);
    assert_eq!(setup.wait_for_exit(publisher).result, Ok(()));
    let saved_sequences = setup.network.get_client(publisher).list_saved_sequences();
    assert!(!saved_sequences.is_empty());
    assert_eq!(setup.list_spread(publisher).len(), saved_sequences.len());
}

#[test]
fn saved_segment_counts_as_registered_only_once_a_quorum_has_its_record() {
    let mut setup = Setup::start(10, 16);
    let zone = setup.network.partition_hosts(0..5);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.set_zone(publisher, zone);
    setup.network.run_for_seconds(20);
    let sequence = setup.network.get_client(publisher).list_saved_sequences()[0];
    let is_registered = |network: &TestNetwork| {
        (network.get_client(publisher).get_publisher()).is_registered(sequence)
    };
    assert!(!is_registered(&setup.network));
    setup.network.heal_partitions();
    (setup.network).wait_until(Duration::from_secs(40), is_registered);
    let publisher = setup.network.get_client(publisher).get_publisher();
    assert!(
        !publisher.is_registered(sequence - 100),
        "no record counts it"
    );
}

#[test]
fn colluders_that_name_only_each_other_do_not_make_their_copies_suffice() {
    let mut setup = Setup::start(15, 17);
    let mut publisher = setup.run_show().publisher;
    let colluders = [0, 1, 2];
    (setup.network).start_attack(&colluders, &[Behaviour::Lure]);
    let zone = setup.network.partition_hosts(colluders);
    let mut saved_sequences = std::collections::BTreeSet::new();
    for _ in 0..2 {
        publisher = setup.restart_publisher(publisher);
        setup.network.set_zone(publisher, zone);
        setup.network.run_for_seconds(40);
        let result = setup.wait_for_exit(publisher).result;
        saved_sequences.extend(setup.network.get_client(publisher).list_saved_sequences());
        assert!(
            matches!(result, Err(PublishError::NotSpread { .. })),
            "{result:?}"
        );
        assert_eq!(setup.count_files(publisher), saved_sequences.len());
    }
}

#[test]
fn a_first_run_among_colluders_keeps_its_files_if_the_bootstrap_list_names_more_relays() {
    let mut setup = Setup::start_with(NetworkConfig {
        seed: 17,
        relay_count: 20,
        bootstrap_count: 20,
        ..NetworkConfig::default()
    });
    let colluders = [0, 1, 2, 3];
    (setup.network).start_attack(&colluders, &[Behaviour::Lure]);
    let zone = setup.network.partition_hosts(colluders);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.set_zone(publisher, zone);
    setup.network.run_for_seconds(40);
    let result = setup.wait_for_exit(publisher).result;
    let saved_count = (setup.network.get_client(publisher).list_saved_sequences()).len();
    assert!(saved_count > 0);
    assert_eq!(setup.count_files(publisher), saved_count);
    assert!(
        matches!(result, Err(PublishError::NotSpread { .. })),
        "{result:?}"
    );
}

/// Starts a first run that knows and reaches only the four colluders among 20 relays, and lets it save for 20 s.
fn start_among_colluders(seed: u64, max_spool_bytes: u64) -> (Setup, Client<Streamer>) {
    let mut setup = Setup::start_with(NetworkConfig {
        seed,
        relay_count: 20,
        bootstrap_count: 5,
        ..NetworkConfig::default()
    });
    let colluders = [0, 1, 2, 3];
    (setup.network).start_attack(
        &colluders,
        &[
            Behaviour::Lure,
            Behaviour::AckAndDrop,
            Behaviour::HideSegments,
        ],
    );
    let ids = colluders.map(|index| setup.network.get_contact(index).id.unwrap());
    for index in colluders {
        setup.network.set_message_filter(index, move |_, message| {
            if let Message::Broadcast(BroadcastMessage::Registered(answer)) = message {
                answer.registrars = ids.to_vec();
            }
            Some(Duration::ZERO)
        });
    }
    let zone = setup.network.partition_hosts(colluders);
    let mut network = setup.network.get_network().clone();
    network.bootstrap.truncate(colluders.len());
    let mut config = PublisherConfig::new(network, Credentials::Identity(setup.identity.clone()));
    config.max_spool_bytes = max_spool_bytes;
    let publisher = setup.network.start_publisher_with(config, Spool::default());
    setup.network.set_zone(publisher, zone);
    setup.network.run_for_seconds(20);
    (setup, publisher)
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_first_run_among_colluders_exits_0_with_video_that_no_honest_relay_has() {
    let (mut setup, publisher) = start_among_colluders(17, DEFAULT_MAX_SPOOL_BYTES);
    let result = setup.wait_for_exit(publisher).result;
    setup.network.heal_partitions();
    setup.network.run_for_seconds(30);
    let has_honest_copy =
        (4..20).any(|index| setup.network.get_relay(index).archive_stats().segment_count > 0);
    assert!(result.is_err() || has_honest_copy, "known issue");
}

#[test]
fn video_that_only_colluders_have_acknowledged_is_uploaded_by_a_run_that_finds_the_network() {
    for seed in 17..20 {
        let (mut setup, publisher) = start_among_colluders(seed, DEFAULT_MAX_SPOOL_BYTES);
        let first = setup.wait_for_exit(publisher);
        // Nothing tells it from a healthy network of four relays.
        assert_eq!((first.result, setup.count_files(publisher)), (Ok(()), 0));
        setup.network.heal_partitions();
        setup.network.run_for_seconds(30);

        // An empty input publishes no show, so the last one is that of the first run.
        let mut finishing = publisher;
        for is_upload_expected in [true, false] {
            finishing = setup.restart_publisher(finishing);
            let now = setup.network.now();
            (setup.network).update_client(finishing, |streamer, _| streamer.finish_input(now));
            assert_eq!(setup.wait_for_exit(finishing).result, Ok(()));
            let streamer = setup.network.get_client(finishing);
            assert_eq!(streamer.list_parts(), []);
            let saved_sequences = streamer.list_saved_sequences();
            assert_eq!(!saved_sequences.is_empty(), is_upload_expected);
        }
        let config = setup.network.configure_viewer();
        let fetch = run_fetch(config, setup.channel, Bound::LastBroadcast, None);
        let outcome = setup.network.run_task(fetch);
        let parts = setup.network.get_client(publisher).list_parts();
        assert_eq!((outcome.exit_code, outcome.list_parts()), (0, parts));
    }
}

#[test]
fn a_run_that_learns_of_the_network_uploads_what_only_colluders_have_acknowledged() {
    let (mut setup, publisher) = start_among_colluders(17, DEFAULT_MAX_SPOOL_BYTES);
    setup.network.heal_partitions();
    // One of them now lists the whole roster.
    (setup.network).start_attack(&[0], &[Behaviour::AckAndDrop]);
    setup.network.run_for_seconds(200);
    let exit = setup.wait_for_exit(publisher);
    assert_eq!(exit.result, Ok(()));
    setup.assert_fetchable(&exit);
}

#[test]
fn files_of_spread_segments_stay_within_the_spool_size() {
    let mut setup = Setup::start(5, 18);
    let credentials = Credentials::Identity(setup.identity.clone());
    let mut config = PublisherConfig::new(setup.network.get_network().clone(), credentials);
    config.max_spool_bytes = 40_000;
    let publisher = setup.network.start_publisher_with(config, Spool::default());
    setup.network.run_for_seconds(60);
    let exit = setup.wait_for_exit(publisher);
    assert_eq!((exit.result, exit.warnings), (Ok(()), Vec::new()));
    let streamer = setup.network.get_client(publisher);
    let files = streamer.get_spool().load_state().spread_files;
    let byte_count: u64 = files.iter().map(|file| file.byte_count).sum();
    assert!((20_000..=30_000).contains(&byte_count), "{byte_count}");
    let last_sequence = streamer.list_saved_sequences().into_iter().max();
    assert_eq!(files.last().map(|file| file.sequence), last_sequence);
}

#[test]
fn a_block_is_spread_if_repair_gives_the_spare_relays_its_missing_shards_first() {
    for seed in 20..23 {
        let mut setup = Setup::start(36, seed);
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.run_for_seconds(15);
        setup.remove_spare_relays(11);
        let saved_sequences = setup.network.get_client(publisher).list_saved_sequences();
        setup.network.set_message_filter(publisher, |_, message| {
            (!matches!(message, Message::Shard(ShardMessage::Put(_)))).then_some(Duration::ZERO)
        });
        setup.network.run_for_seconds(240);
        setup.network.remove_message_filter(publisher);
        setup.network.run_for_seconds(120);
        let spread = setup.list_spread(publisher);
        for sequence in saved_sequences {
            let is_spread = spread.iter().any(|&(other, _)| other == sequence);
            assert!(is_spread, "seed {seed}, sequence {sequence}");
        }
    }
}

#[test]
fn every_shortage_of_shard_holders_refreshes_the_storage_order() {
    let mut setup = Setup::start(70, 23);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.run_for_seconds(5);
    setup.remove_spare_relays(9);
    setup.network.run_for_seconds(150);
    let lookup_count = Rc::new(Cell::new(0));
    let counter = lookup_count.clone();
    setup
        .network
        .set_message_filter(publisher, move |_, message| {
            let is_wide_lookup = matches!(
                message,
                Message::Session(SessionMessage::GetRelays {
                    query: RelayQuery::StorageOrder { .. },
                    count: 39..,
                })
            );
            counter.set(counter.get() + usize::from(is_wide_lookup));
            Some(Duration::ZERO)
        });
    setup.network.run_for_seconds(60);
    assert_eq!(lookup_count.get(), 0);
    setup.remove_spare_relays(17);
    setup.network.run_for_seconds(60);
    assert!((1..=12).contains(&lookup_count.get()), "{lookup_count:?}");
}

#[test]
fn uploading_a_full_directory_of_spread_files_again_neither_pauses_nor_drops_video() {
    let max_spool_bytes = 200_000;
    let (mut setup, publisher) = start_among_colluders(17, max_spool_bytes);
    setup.network.run_for_seconds(80);
    setup.wait_for_exit(publisher);
    setup.network.heal_partitions();
    setup.network.run_for_seconds(30);
    let spool = setup.network.get_client(publisher).get_spool().clone();
    let files = spool.load_state().spread_files;
    let credentials = Credentials::Identity(setup.identity.clone());
    let mut config = PublisherConfig::new(setup.network.get_network().clone(), credentials);
    config.max_spool_bytes = max_spool_bytes;
    let second = setup.network.start_publisher_with(config, spool);
    setup.network.set_message_filter(second, |_, message| {
        let is_upload = matches!(message, Message::Archive(ArchiveMessage::Store { .. }));
        Some(Duration::from_millis(30) * u32::from(is_upload))
    });
    setup.network.run_for_seconds(60);
    let exit = setup.wait_for_exit(second);
    // Only the files that the first run had no space for are lost.
    let first_count = setup
        .network
        .get_client(publisher)
        .list_saved_sequences()
        .len();
    let expected = PublishError::NotSpread {
        kept_count: 0,
        dropped_count: first_count - files.len(),
    };
    assert_eq!(exit.result, Err(expected));
    assert!((exit.warnings.iter()).all(|warning| warning.starts_with("not spread")));
    let saved_sequences = setup.network.get_client(second).list_saved_sequences();
    assert!(files.len() > 30);
    assert!((files.iter()).all(|file| saved_sequences.contains(&file.sequence)));
}

impl Setup {
    /// Signs the departure of the relays with `indices`, and stops them once they have handed their video over.
    fn remove_relays(&mut self, indices: std::ops::Range<usize>) {
        for index in indices {
            let key = self.network.get_relay_host(index).settings.key.clone();
            let lease = gust_log::RelayLease::sign_departure(&key, self.network.now().unix_ms);
            let probe = self.network.connect_probe(index);
            let record = gust_log::ControlRecord::Lease(lease);
            (self.network).send_message(probe, gust_wire::ControlMessage::Submit(record));
            self.network.run_for_seconds(5);
            self.network.kill_process(index);
        }
    }
}

#[test]
fn show_is_spread_on_the_relays_that_remain_after_others_have_left() {
    for (relay_count, added_count, departure_count) in [(5, 0, 2), (12, 12, 12)] {
        let mut setup = Setup::start(relay_count, 30);
        let publisher = setup.network.start_publisher(&setup.identity);
        setup.network.run_for_seconds(5);
        for _ in 0..added_count {
            setup.network.add_relay();
        }
        setup.network.run_for_seconds(35);
        setup.remove_relays(0..departure_count);
        setup.network.run_for_seconds(70);
        assert_eq!(
            setup.wait_for_exit(publisher).result,
            Ok(()),
            "{relay_count}"
        );
    }
}

#[test]
fn receipts_of_departed_relays_do_not_make_a_segment_spread() {
    let mut setup = Setup::start(5, 32);
    setup.set_quotas(3, 0);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.run_for_seconds(8);
    let first_sequence = setup.network.get_client(publisher).list_saved_sequences()[0];
    for rank in 0..2 {
        let index = setup.order[rank];
        setup.remove_relays(index..index + 1);
    }
    setup.network.run_for_seconds(70);
    let segments = setup
        .network
        .get_client(publisher)
        .get_spool()
        .load_state()
        .segments;
    assert_eq!(segments[0].last_position().sequence, first_sequence);
}

#[test]
fn restart_after_a_reboot_does_not_await_relays_that_have_departed() {
    let mut setup = Setup::start(10, 33);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.run_for(Duration::from_millis(6300));
    setup.network.kill_process(publisher);
    for rank in 7..10 {
        let index = setup.order[rank];
        setup.remove_relays(index..index + 1);
    }
    let spool = setup.network.get_client(publisher).get_spool().copy_files();
    let credentials = Credentials::Identity(setup.identity.clone());
    let config = PublisherConfig::new(setup.network.get_network().clone(), credentials);
    let second = setup.network.start_publisher_with(config, spool);
    setup.network.run_for_seconds(10);
    assert_eq!(setup.wait_for_exit(second).result, Ok(()));
}

#[test]
fn finishing_run_spreads_a_show_on_the_relays_that_remain() {
    let mut setup = Setup::start(5, 31);
    setup.set_quotas(3, 0);
    let publisher = setup.network.start_publisher(&setup.identity);
    setup.network.run_for_seconds(10);
    assert!(matches!(
        setup.wait_for_exit(publisher).result,
        Err(PublishError::NotSpread { .. })
    ));
    for rank in 3..5 {
        let index = setup.order[rank];
        setup.remove_relays(index..index + 1);
    }
    let finishing = setup.restart_publisher(publisher);
    assert_eq!(setup.wait_for_exit(finishing).result, Ok(()));
    assert_eq!(setup.network.get_client(finishing).list_parts(), []);
}
