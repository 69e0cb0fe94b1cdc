//! Relays write short parts to a viewer in bursts, on request or for lack of CPU time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use gust_log::{Payload, Position};
use gust_testnet::Host;
use gust_wire::{Input, Instant, LiveMessage, Message, PartRange};

use super::fixture::{Client, Encoder, LiveNetwork};

/// The times at which parts have arrived at each host.
type Arrivals = Rc<RefCell<Vec<(Host, Instant)>>>;

fn start_stream(parts_per_segment: u16) -> (LiveNetwork, Encoder, Arrivals) {
    let mut network = LiveNetwork::new(5);
    let encoder = Encoder {
        payload: Payload::new(vec![0; 250_000 / usize::from(parts_per_segment)]),
        parts_per_segment,
        ..network.add_encoder(0..5, 0)
    };
    let arrivals = Arrivals::default();
    let observed = Rc::clone(&arrivals);
    network.set_observer(move |now, receiver, _, input| {
        if let Input::Message {
            message: Message::Live(LiveMessage::Part(_)),
            ..
        } = input
        {
            observed.borrow_mut().push((receiver, now.instant));
        }
    });
    (network, encoder, arrivals)
}

/// Returns the number of bursts that each of `viewers` receives in the next second.
fn count_bursts<const N: usize>(
    network: &mut LiveNetwork,
    encoder: &mut Encoder,
    arrivals: &Arrivals,
    viewers: [Client; N],
) -> [usize; N] {
    arrivals.borrow_mut().clear();
    network.stream_for(encoder, 1);
    viewers.map(|viewer| {
        let mut times = arrivals.borrow().clone();
        times.retain(|&(host, _)| host == viewer.into());
        times.dedup();
        times.len()
    })
}

fn list_notices(network: &LiveNetwork, viewer: Client) -> Vec<bool> {
    Vec::from_iter(
        network
            .get_live_messages(viewer)
            .filter_map(|message| match message {
                LiveMessage::Coalesce { is_enabled, .. } => Some(*is_enabled),
                _ => None,
            }),
    )
}

fn request_coalescing(network: &mut LiveNetwork, viewer: Client, is_enabled: bool) {
    let channel = network.channel;
    network.send_message(
        viewer,
        LiveMessage::Coalesce {
            channel,
            is_enabled,
        },
    );
}

#[track_caller]
fn assert_received_in_order(network: &LiveNetwork, viewer: Client, encoder: &Encoder) {
    let parts = network
        .get_live_messages(viewer)
        .filter_map(|message| match message {
            LiveMessage::Part(part) => Some(part),
            _ => None,
        });
    assert!(parts.eq(&encoder.parts));
}

#[test]
fn only_the_viewer_that_asks_gets_bursts_and_it_misses_nothing() {
    let (mut network, mut encoder, arrivals) = start_stream(20);
    let viewers @ [file, player] = [network.add_viewer(0), network.add_viewer(0)];
    request_coalescing(&mut network, file, true);
    network.stream_for(&mut encoder, 2);
    assert_eq!(
        count_bursts(&mut network, &mut encoder, &arrivals, viewers),
        [5, 20]
    );
    // Three parts are held when the request ends, and again when the stream stops.
    request_coalescing(&mut network, file, false);
    network.stream_for(&mut encoder, 1);
    assert_eq!(
        count_bursts(&mut network, &mut encoder, &arrivals, viewers),
        [20, 20]
    );
    request_coalescing(&mut network, file, true);
    network.stream_for(&mut encoder, 1);
    network.run_for(Duration::from_millis(100));
    for viewer in viewers {
        assert_received_in_order(&network, viewer, &encoder);
    }
    assert_eq!(list_notices(&network, file), [true, false, true]);
    assert!(list_notices(&network, player).is_empty());
}

#[test]
fn no_held_part_follows_the_answer_to_a_cancellation() {
    let (mut network, mut encoder, _) = start_stream(20);
    let (channel, viewer) = (network.channel, network.add_viewer(0));
    request_coalescing(&mut network, viewer, true);
    network.stream_for(&mut encoder, 2);
    let (first, last) = (Position::default(), Position::new(u64::MAX, 0));
    network.send_message(
        viewer,
        LiveMessage::Cancel(PartRange {
            channel,
            first,
            last,
        }),
    );
    network.run_for(Duration::from_millis(25));
    let part_count = network.get_parts(viewer).len();
    network.run_for_seconds(1);
    assert_eq!(network.get_parts(viewer).len(), part_count);
}

#[test]
fn busy_relay_coalesces_short_parts_for_all_until_it_is_calm() {
    for (parts_per_segment, expected_notices) in [(20, vec![true, false]), (5, vec![])] {
        let (mut network, mut encoder, arrivals) = start_stream(parts_per_segment);
        let viewers = Vec::from_iter((0..20).map(|_| network.add_viewer(0)));
        let full_count = usize::from(parts_per_segment);
        network.stream_for(&mut encoder, 3);
        // The utilization, the seconds for which it lasts, and the bursts in the second after them.
        for (percent, seconds, expected) in [
            (45, 2, full_count),
            (60, 2, 5),
            (35, 15, 5),
            (20, 1, full_count),
        ] {
            for _ in 0..seconds {
                network.update_state(0, |relay, _| relay.handle_cpu_load(percent));
                network.stream_for(&mut encoder, 1);
            }
            let [burst_count] = count_bursts(&mut network, &mut encoder, &arrivals, [viewers[0]]);
            assert_eq!(burst_count, expected, "at {percent}%");
        }
        for viewer in viewers {
            assert_received_in_order(&network, viewer, &encoder);
            assert_eq!(list_notices(&network, viewer), expected_notices);
            assert_eq!(network.get_referral(viewer), None);
        }
    }
}

#[test]
fn busy_home_asks_its_publisher_for_long_parts_until_it_is_calm() {
    let (mut network, mut encoder, _) = start_stream(20);
    // The utilization, the seconds for which it lasts, and the notices so far.
    for (percent, seconds, expected) in [
        (45, 2, vec![]),
        (60, 2, vec![true]),
        (10, 5, vec![true]),
        (30, 10, vec![true]),
        (20, 1, vec![true, false]),
    ] {
        for _ in 0..seconds {
            network.update_state(0, |relay, _| relay.handle_cpu_load(percent));
            network.stream_for(&mut encoder, 1);
        }
        assert_eq!(list_notices(&network, encoder.links[0]), expected);
    }
    assert_eq!(list_notices(&network, encoder.links[1]), []);
}
