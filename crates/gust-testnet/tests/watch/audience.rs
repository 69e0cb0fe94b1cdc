//! What all viewers of a channel ask for at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use gust_testnet::{Host, create_channel};
use gust_viewer::{Playback, StartAt};
use gust_wire::{ArchiveMessage, BroadcastMessage, Input, Message};

use crate::fixture::{Channel, RELAY_COUNT, SECOND, Viewer};

const VIEWER_COUNT: usize = 40;

/// What relays have received from viewers.
#[derive(Debug, Default)]
struct Requests {
    dial_count: usize,
    listing_count: usize,
    /// Each relay with a viewer that has asked it for a listing.
    searches: BTreeSet<(Host, Option<Host>)>,
    /// Requests for records, by relay.
    read_counts: BTreeMap<Host, usize>,
}

impl Requests {
    fn count_reads(&self) -> usize {
        self.read_counts.values().sum()
    }
}

impl std::fmt::Display for Requests {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let counts = [
            self.dial_count,
            self.searches.len(),
            self.listing_count,
            self.count_reads(),
        ];
        let [dials, relays, listings, reads] =
            counts.map(|count| count as f64 / VIEWER_COUNT as f64);
        write!(
            formatter,
            "{dials} dials, {listings} listings at {relays} relays and {reads} reads for each viewer"
        )
    }
}

fn count_requests(channel: &mut Channel, viewers: &[Viewer]) -> Rc<RefCell<Requests>> {
    let requests = Rc::new(RefCell::new(Requests::default()));
    let (counts, hosts) = (
        requests.clone(),
        Vec::from_iter(viewers.iter().map(|&viewer| Host::from(viewer))),
    );
    channel.set_observer(move |_, receiver, sender, input| {
        let mut counts = counts.borrow_mut();
        match input {
            _ if !sender.is_some_and(|sender| hosts.contains(&sender)) => {}
            Input::Accepted { .. } => counts.dial_count += 1,
            Input::Message {
                message: Message::Archive(ArchiveMessage::List { .. }),
                ..
            } => {
                counts.listing_count += 1;
                counts.searches.insert((receiver, sender));
            }
            Input::Message {
                message: Message::Broadcast(BroadcastMessage::GetRecords(_)),
                ..
            } => *counts.read_counts.entry(receiver).or_default() += 1,
            _ => {}
        }
    });
    requests
}

fn start_viewers(channel: &mut Channel, playback: Playback) -> Vec<Viewer> {
    Vec::from_iter((0..VIEWER_COUNT).map(|_| channel.start_viewer(playback, StartAt::Live)))
}

#[test]
fn raid_and_revocation_cause_no_listing_and_only_a_browser_reads_records() {
    for (playback, max_read_count) in [
        (Playback::Paced, 0),
        (Playback::Streamed, 0),
        (Playback::Lossless, 0),
        (Playback::Reported, 3),
    ] {
        let mut channel = Channel::start(0);
        let publisher = channel.start_show();
        channel.start_publisher(&create_channel(1).0);
        channel.run_for_seconds(5);
        let viewers = start_viewers(&mut channel, playback);
        channel.run_for_seconds(8);
        let requests = count_requests(&mut channel, &viewers);
        // A file fetches the parts that the revoked key signed while the revocation spread.
        if playback != Playback::Lossless {
            channel.revoke_key(publisher);
        }
        channel.run_for_seconds(8);
        channel.send_raid(publisher);
        channel.run_for_seconds(10);
        let requests = requests.borrow();
        println!("{playback:?}: {requests}");
        assert_eq!(requests.listing_count, 0, "{playback:?}");
        assert!(
            requests.count_reads() <= max_read_count * VIEWER_COUNT,
            "{playback:?}"
        );
    }
}

#[test]
fn files_do_not_poll_during_an_outage_of_the_publisher_and_crowd_only_the_holders_after_it() {
    let mut channel = Channel::start(0);
    let viewers = start_viewers(&mut channel, Playback::Lossless);
    channel.run_for_seconds(3);
    let publisher = channel.start_show();
    channel.run_for_seconds(8);
    let during = count_requests(&mut channel, &viewers);
    channel.partition_hosts([publisher]);
    channel.run_for_seconds(25);
    let after = count_requests(&mut channel, &viewers);
    channel.heal_partitions();
    channel.finish_show(publisher, 20);
    let (during, after) = (during.borrow(), after.borrow());
    println!("during: {during}\nafter: {after}");
    for &viewer in &viewers {
        channel.assert_complete(viewer, 5 * SECOND, &[publisher]);
    }
    assert!(
        during.listing_count + during.count_reads() <= 6 * 25 * VIEWER_COUNT,
        "over 6 requests a second"
    );
    let count_searches = |relay| {
        after
            .searches
            .iter()
            .filter(|search| search.0 == Host::Relay(relay))
            .count()
    };
    let crowded = (0..RELAY_COUNT).filter(|&relay| count_searches(relay) > VIEWER_COUNT * 9 / 10);
    let record = channel
        .get_relay(0)
        .iter_broadcast_records(channel.id)
        .next()
        .unwrap();
    let holders = record.holders.iter().chain(&record.former_holders);
    let holders = holders.filter_map(|&id| channel.find_relay(id));
    let expected = BTreeSet::from_iter(holders.chain(channel.list_ranks().into_iter().take(5)));
    let crowded = BTreeSet::from_iter(crowded);
    assert!(
        crowded.len() <= RELAY_COUNT / 2 && crowded.is_subset(&expected),
        "{crowded:?} {expected:?}"
    );
}
