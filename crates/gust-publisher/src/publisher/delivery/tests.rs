//! Decisions that depend on the exact order of acknowledgements and requests.

use std::ops::Range;

use gust_log::fixtures::{create_relay, create_session_key, derive_key};
use gust_log::{BroadcastId, LogWriter, PartDraft, Payload, SessionKey};

use super::*;

/// Five homes whose every answer the test gives. Homes and parts are named by index.
struct Fixture {
    now: Instant,
    delivery: Delivery,
    homes: Homes,
    outbox: Outbox,
    writer: LogWriter,
    key: SessionKey,
}

impl Fixture {
    fn new(round_trips_ms: [u64; HOME_COUNT]) -> Self {
        let key = create_session_key(&derive_key("identity", 0), 1, 0..=0);
        let authority = derive_key("authority", 0);
        let order: Vec<_> = (0..5)
            .map(|index| create_relay(&authority, index, &format!("d{index}"), 100).1)
            .collect();
        let (mut homes, mut outbox) = (Homes::new(key.delegation.channel), Outbox::default());
        let opened_at = Instant::from_micros(100_000_000);
        homes.maintain_links(opened_at, &order, false, &mut outbox);
        let connections =
            std::iter::from_fn(|| outbox.poll_command()).filter_map(|command| match command {
                gust_wire::Command::Connect { connection, .. } => Some(connection),
                _ => None,
            });
        for (connection, round_trip_ms) in connections.zip(round_trips_ms) {
            homes.get_mut(connection).unwrap().accepted_at =
                Some(opened_at + Duration::from_millis(3 * round_trip_ms));
        }
        Self {
            now: opened_at + Duration::from_secs(1),
            delivery: Delivery::default(),
            homes,
            outbox,
            writer: LogWriter::new(
                BroadcastId {
                    first_sequence: 0,
                    nonce: 0,
                },
                None,
            ),
            key,
        }
    }

    fn get_home(&mut self, rank: usize) -> &mut Home {
        find_home(&mut self.homes, rank)
    }

    fn get_push_rank(&self) -> usize {
        let push_home = self.delivery.push_home.as_ref().unwrap();
        self.homes.get(push_home.connection).unwrap().rank
    }

    fn list_recipients(&self, part_index: u16) -> Vec<usize> {
        let index = self
            .delivery
            .find_index(Position::new(0, part_index))
            .unwrap();
        let transfers = self.delivery.entries[index].transfers.iter();
        transfers
            .map(|transfer| self.homes.get(transfer.connection).unwrap().rank)
            .collect()
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            self.delivery
                .send_parts(self.now, &mut self.homes, &mut self.outbox);
        }
    }

    fn sign_part(&mut self) -> u16 {
        let draft = PartDraft {
            payload: Payload::new(vec![0; 50_000]),
            ..PartDraft::default()
        };
        let part = self.writer.append_part(&self.key, draft).unwrap();
        let part_index = part.header.position.part;
        self.delivery
            .add_part(self.now, part, &self.homes, &mut self.outbox);
        self.delivery
            .send_parts(self.now, &mut self.homes, &mut self.outbox);
        part_index
    }

    /// Signs a part every 200 ms. The homes in `ranks` answer pings and acknowledge at once.
    fn stream_parts(&mut self, part_count: usize, ranks: Range<usize>) {
        for _ in 0..part_count {
            let (part_index, now) = (self.sign_part(), self.now);
            ranks
                .clone()
                .for_each(|rank| self.get_home(rank).handle_pong(now));
            self.acknowledge_part(part_index, ranks.clone());
            self.advance_time(200);
        }
    }

    fn acknowledge_part(&mut self, part_index: u16, ranks: impl IntoIterator<Item = usize>) {
        for rank in ranks {
            let home = find_home(&mut self.homes, rank);
            self.delivery
                .handle_acknowledgement(self.now, home, Position::new(0, part_index));
        }
    }

    fn request_part(&mut self, part_index: u16, ranks: impl IntoIterator<Item = usize>) {
        let position = Position::new(0, part_index);
        for rank in ranks {
            let home = find_home(&mut self.homes, rank);
            self.delivery
                .handle_request(self.now, home, position..=position);
        }
        self.advance_time(1);
    }

    fn remove_push_home(&mut self) {
        self.get_home(self.get_push_rank()).is_draining = true;
        self.advance_time(1);
    }
}

fn find_home(homes: &mut Homes, rank: usize) -> &mut Home {
    homes
        .iter_accepted_mut()
        .find(|home| home.rank == rank)
        .unwrap()
}

#[test]
fn a_late_acknowledgement_just_after_a_copy_does_not_attract_the_push() {
    let mut fixture = Fixture::new([20; 5]);
    fixture.sign_part();
    fixture.acknowledge_part(0, [0, 2, 3, 4]);
    fixture.advance_time(1150);
    fixture.request_part(0, [1]);
    assert_eq!(fixture.list_recipients(0), [0, 1]);
    fixture.advance_time(100);
    fixture.acknowledge_part(0, [1]);
    fixture.remove_push_home();
    assert_eq!(fixture.get_push_rank(), 2);
}

#[test]
fn a_home_that_leaves_a_copy_unacknowledged_gets_no_further_one() {
    let mut fixture = Fixture::new([20; 5]);
    for expected in [&[0, 4][..], &[0]] {
        let part_index = fixture.sign_part();
        fixture.acknowledge_part(part_index, 0..4);
        fixture.advance_time(300);
        fixture.request_part(part_index, [4]);
        fixture.advance_time(700);
        assert_eq!(fixture.list_recipients(part_index), expected);
    }
}

#[test]
fn a_new_push_home_that_passed_its_trial_gets_the_backlog_at_once() {
    let mut fixture = Fixture::new([20; 5]);
    fixture.stream_parts(2, 0..1);
    fixture.request_part(0, [2]);
    fixture.advance_time(300);
    fixture.acknowledge_part(0, [2, 3]);
    fixture.remove_push_home();
    assert_eq!(fixture.list_recipients(1), [0, 2]);
}

#[test]
fn a_partly_supplied_home_gets_a_part_that_only_two_homes_hold() {
    let mut fixture = Fixture::new([20; 5]);
    fixture.stream_parts(1, 0..2);
    fixture.stream_parts(1, 0..5);
    fixture.request_part(0, [2]);
    assert_eq!(fixture.list_recipients(0), [0, 2]);
}

#[test]
fn a_failover_chooses_the_nearest_running_home() {
    let mut fixture = Fixture::new([60, 60, 60, 250, 250]);
    fixture.stream_parts(10, 0..4);
    fixture.acknowledge_part(8, [4]);
    fixture.sign_part();
    fixture.advance_time(220);
    // Homes 0 and 1 have crashed. Only the most distant home still has a part to acknowledge.
    let now = fixture.now;
    fixture.get_home(2).handle_pong(now);
    fixture.acknowledge_part(9, [4]);
    fixture.advance_time(140);
    assert_eq!(fixture.get_push_rank(), 2);
}

#[test]
fn a_part_that_an_unproven_push_home_withholds_reaches_every_home_within_1600_ms() {
    let mut fixture = Fixture::new([250; 5]);
    fixture.stream_parts(20, 0..5);
    fixture.remove_push_home();
    fixture.stream_parts(5, 1..2);
    fixture.request_part(20, 2..5);
    fixture.advance_time(1);
    assert_eq!(fixture.list_recipients(21), [1]);
    fixture.acknowledge_part(20, [2]);
    fixture.advance_time(800);
    assert_eq!(fixture.get_push_rank(), 1);
    assert_eq!(fixture.list_recipients(21), [1, 2, 3, 4]);
}

#[test]
fn the_first_requests_of_two_distant_homes_do_not_move_the_push() {
    let mut fixture = Fixture::new([60, 60, 250, 250, 250]);
    fixture.stream_parts(10, 0..5);
    fixture.stream_parts(4, 0..2);
    fixture.request_part(10, 2..5);
    assert_eq!(fixture.get_push_rank(), 0);
}

#[test]
fn a_second_acknowledgement_of_a_copy_shows_that_the_push_home_forwards() {
    let mut fixture = Fixture::new([20; 5]);
    fixture.stream_parts(1, 0..1);
    fixture.request_part(0, 1..5);
    assert_eq!(fixture.list_recipients(0), [0, 1]);
    fixture.acknowledge_part(0, [1, 1]);
    fixture.advance_time(900);
    assert_eq!(fixture.get_push_rank(), 0);
}

#[test]
fn a_copied_part_does_not_count_against_a_push_home_that_forwarded_later_ones() {
    let mut fixture = Fixture::new([20; 5]);
    fixture.stream_parts(1, 0..1);
    fixture.request_part(0, [1]);
    fixture.acknowledge_part(0, [1]);
    fixture.stream_parts(4, 0..5);
    fixture.advance_time(300);
    assert_eq!(fixture.get_push_rank(), 0);
}

#[test]
fn the_first_push_waits_for_a_connected_home_instead_of_taking_a_substitute() {
    let mut fixture = Fixture::new([20; 5]);
    let (now, connection) = (fixture.now, fixture.get_home(0).connection);
    fixture.get_home(4).rank = HOME_COUNT;
    for home in fixture.homes.iter_accepted_mut() {
        (home.connected_at, home.accepted_at) = (Some(now), home.is_substitute().then_some(now));
    }
    fixture.sign_part();
    fixture.advance_time(200);
    fixture.homes.get_mut(connection).unwrap().accepted_at = Some(fixture.now);
    fixture.advance_time(1);
    assert_eq!(fixture.list_recipients(0), [0]);
}

#[test]
fn a_distant_home_in_slow_start_does_not_count_as_slow() {
    let mut fixture = Fixture::new([20, 20, 20, 20, 250]);
    fixture.stream_parts(2, 0..4);
    fixture.request_part(0, [4]);
    fixture.stream_parts(4, 0..4);
    assert_eq!(fixture.list_recipients(0), [0, 4]);
    assert!(!fixture.get_home(4).reputation.is_slow());
}

/// A relay reads a `Ping` only when the whole TLS record has arrived, with the part that follows it.
#[test]
fn a_pong_that_arrives_with_the_acknowledgement_does_not_inflate_the_uplink_estimate() {
    let (round_trip_ms, transfer_ms) = (20, 50);
    let mut fixture = Fixture::new([round_trip_ms; 5]);
    for _ in 0..50 {
        let (part_index, signed_at) = (fixture.sign_part(), fixture.now);
        for elapsed_ms in 1..=200 {
            fixture.advance_time(1);
            let (now, home) = (fixture.now, fixture.get_home(0));
            let sent_at = home.latest_ping.unwrap().sent_at;
            let is_queued = sent_at >= signed_at && elapsed_ms < round_trip_ms + transfer_ms;
            if !is_queued && now - sent_at >= Duration::from_millis(round_trip_ms) {
                home.handle_pong(now);
            }
            if elapsed_ms == round_trip_ms + transfer_ms {
                fixture.acknowledge_part(part_index, 0..5);
            }
        }
        let rate = fixture.delivery.uplink.get_rate();
        assert!(part_index < 20 || rate > 900_000, "rate is {rate}");
        assert!(rate < 1_050_000, "rate is {rate}");
    }
}

#[test]
fn the_push_returns_from_a_substitute_only_to_homes_that_it_does_not_supply() {
    for (supplied_ranks, expected_rank) in [(0..0, 0), (0..2, 5)] {
        let mut fixture = Fixture::new([20; 5]);
        let connections = [0, 1, 2].map(|rank| fixture.get_home(rank).connection);
        for home in fixture.homes.iter_accepted_mut() {
            match home.rank {
                ..3 => home.accepted_at = None,
                _ => home.rank += 2,
            }
        }
        fixture.stream_parts(10, 5..7);
        for connection in connections {
            let home = fixture.homes.get_mut(connection).unwrap();
            (home.opened_at, home.accepted_at) = (fixture.now, Some(fixture.now));
        }
        fixture.stream_parts(1, 5..7);
        fixture.acknowledge_part(10, supplied_ranks);
        fixture.stream_parts(1, 5..7);
        assert_eq!(fixture.get_push_rank(), expected_rank);
    }
}

#[test]
fn a_new_push_home_gets_time_for_slow_start_only_if_it_answers() {
    for (is_answering, expected_rank) in [(true, 0), (false, 1)] {
        let mut fixture = Fixture::new([250; 5]);
        fixture.sign_part();
        fixture.advance_time(500);
        let now = fixture.now;
        fixture.get_home(1).handle_pong(now);
        if is_answering {
            fixture.get_home(0).last_message_at = now;
        }
        fixture.advance_time(300);
        assert_eq!(fixture.get_push_rank(), expected_rank);
    }
}

#[test]
fn a_hedge_recipient_is_not_credited_with_the_push_homes_forwarding() {
    let mut fixture = Fixture::new([250; 5]);
    fixture.stream_parts(20, 0..5);
    fixture.remove_push_home();
    fixture.stream_parts(5, 1..2);
    assert_eq!(fixture.list_recipients(20), [1, 2]);
    fixture.acknowledge_part(20, [2, 3]);
    fixture.stream_parts(2, 1..2);
    assert_eq!(fixture.get_push_rank(), 1);
}

#[test]
fn withheld_parts_are_still_hedged_after_the_budget_is_spent() {
    let mut fixture = Fixture::new([400; 5]);
    fixture.stream_parts(20, 0..5);
    fixture.remove_push_home();
    for part_index in 20..33 {
        fixture.stream_parts(1, 1..2);
        fixture.request_part(part_index, 2..5);
        (2..5).for_each(|rank| fixture.get_home(rank).awaiting_since = None);
    }
    assert_eq!(fixture.get_push_rank(), 1);
    assert_eq!(fixture.list_recipients(24).len(), 4);
}

#[test]
fn a_part_that_spreads_from_a_copy_does_not_end_a_starvation() {
    let mut fixture = Fixture::new([250; 5]);
    fixture.stream_parts(5, 0..1);
    assert!(fixture.delivery.is_starved(fixture.now, false));
    fixture.request_part(0, [1]);
    fixture.acknowledge_part(0, [1, 2]);
    assert!(fixture.delivery.is_starved(fixture.now, true));
    fixture.stream_parts(15, 0..5);
    assert!(!fixture.delivery.is_starved(fixture.now, true));
}

#[test]
fn a_hedge_does_not_postpone_a_homes_trial() {
    let mut fixture = Fixture::new([250; 5]);
    fixture.stream_parts(20, 0..5);
    fixture.remove_push_home();
    fixture.stream_parts(5, 1..2);
    assert_eq!(fixture.list_recipients(20), [1, 2]);
    fixture.request_part(22, [2]);
    assert_eq!(fixture.list_recipients(22), [1, 2]);
}

#[test]
fn a_part_that_two_further_homes_were_sent_credits_neither() {
    let mut fixture = Fixture::new([250; 5]);
    fixture.stream_parts(20, 0..5);
    fixture.remove_push_home();
    fixture.stream_parts(5, 1..2);
    fixture.request_part(20, 2..5);
    fixture.advance_time(300);
    assert_eq!(fixture.list_recipients(20), [1, 2, 3]);
    fixture.acknowledge_part(20, 2..5);
    fixture.remove_push_home();
    assert_eq!(fixture.get_push_rank(), 2);
}

#[test]
fn a_trial_ends_when_another_home_passes_a_part_on() {
    let mut fixture = Fixture::new([250; 5]);
    fixture.stream_parts(2, 0..1);
    fixture.request_part(0, [3]);
    fixture.get_home(1).awaiting_since = None;
    fixture.remove_push_home();
    fixture.stream_parts(1, 1..2);
    assert_eq!(fixture.get_push_rank(), 1);
    fixture.acknowledge_part(0, [3, 4]);
    fixture.advance_time(1);
    assert_eq!(fixture.get_push_rank(), 3);
}

#[test]
fn an_uplink_that_narrows_has_no_room_within_two_seconds() {
    let (mut uplink, mut now) = (UplinkEstimate::default(), Instant::default());
    for (rate, expected) in [(12_500_000, true), (300_000, false)] {
        for _ in 0..10 {
            uplink.record_sent_bytes(now, 50_000);
            now += Duration::from_millis(200);
            uplink.record_sample(now, rate);
        }
        assert_eq!(uplink.has_room(now), expected);
    }
}

#[test]
fn the_first_push_waits_a_limited_time_for_a_nearer_home() {
    for (delay_ms, expected_rank) in [(300, 4), (600, 0)] {
        let mut fixture = Fixture::new([330; 5]);
        let (now, home) = (fixture.now, fixture.get_home(4));
        (home.opened_at, home.connected_at, home.accepted_at) = (now, Some(now), None);
        let connection = home.connection;
        fixture.sign_part();
        fixture.advance_time(delay_ms);
        fixture.homes.get_mut(connection).unwrap().accepted_at = Some(fixture.now);
        fixture.advance_time(1);
        assert_eq!(fixture.list_recipients(0), [expected_rank]);
    }
}
