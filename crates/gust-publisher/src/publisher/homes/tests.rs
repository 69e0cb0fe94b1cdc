//! Which links the walk opens and keeps.

use gust_log::fixtures::{create_relay, derive_key};
use gust_wire::Command;

use super::*;

/// A storage order whose relays are named by rank.
struct Fixture {
    now: Instant,
    order: Vec<Advertisement>,
    homes: Homes,
    output: Output,
    budget: RetryBudget,
}

impl Fixture {
    /// `domains` has one letter for each relay.
    fn new(domains: &str) -> Self {
        let authority = derive_key("authority", 0);
        let relays = (0..).zip(domains.chars());
        Self {
            now: Instant::from_micros(100_000_000),
            order: relays
                .map(|(index, domain)| create_relay(&authority, index, &domain.to_string(), 100).1)
                .collect(),
            homes: Homes::new(
                SessionKey::from_identity(&authority),
                false,
                Rng::with_seed(1),
            ),
            output: Output::default(),
            budget: RetryBudget::new(10, 60),
        }
    }

    /// Runs one walk, and returns the connections that it opened.
    fn run_walk(&mut self) -> Vec<ConnectionId> {
        self.now += Duration::from_millis(100);
        self.homes.maintain_links(
            self.now,
            &self.order,
            &[],
            &mut self.budget,
            &mut self.output,
        );
        let commands = std::iter::from_fn(|| self.output.outbox.poll_command());
        let to_connection = |command| match command {
            Command::Connect { connection, .. } => Some(connection),
            _ => None,
        };
        commands.filter_map(to_connection).collect()
    }

    /// Runs `tick_count` walks in which every relay accepts, and applies `update_home` after each.
    fn run_ticks(&mut self, tick_count: usize, update_home: impl Fn(Instant, &mut Home)) {
        for _ in 0..tick_count {
            for connection in self.run_walk() {
                self.homes
                    .handle_connected(self.now, connection, &mut self.output.outbox);
            }
            for connection in self
                .homes
                .links
                .iter()
                .map(|home| home.connection)
                .collect::<Vec<_>>()
            {
                self.homes
                    .handle_accepted(self.now, connection, &mut self.output.outbox);
            }
            self.homes
                .iter_accepted_mut()
                .for_each(|home| update_home(self.now, home));
        }
    }

    fn has_link(&self, rank: usize) -> bool {
        self.homes.links.iter().any(|home| home.rank() == rank)
    }
}

#[test]
fn a_surplus_substitute_stays_only_while_it_is_in_use() {
    for is_in_use in [false, true] {
        let mut fixture = Fixture::new("abcabc");
        fixture.run_ticks(17, |now, home| {
            if home.rank() == 4 {
                home.await_answer(now);
            }
        });
        assert!(fixture.has_link(5));
        fixture.run_ticks(25, |now, home| {
            home.handle_message(now);
            if is_in_use {
                home.mark_needed(now);
            }
        });
        assert_eq!(fixture.has_link(5), is_in_use);
    }
}

#[test]
fn a_third_domain_is_sought_beyond_twelve_links() {
    let mut fixture = Fixture::new("ababacccccccc");
    fixture.run_ticks(12, |now, home| {
        if (5..12).contains(&home.rank()) {
            home.reputation.record_missing_receipt(now);
        }
    });
    assert!(fixture.has_link(12));
}

#[test]
fn a_relay_from_an_incomplete_storage_order_does_not_stay_a_home() {
    let mut fixture = Fixture::new("abcabca");
    let order = fixture.order.clone();
    fixture.order.drain(..6);
    fixture.run_ticks(1, |_, _| {});
    fixture.order = order;
    fixture.run_ticks(1, |_, _| {});
    assert!(fixture.has_link(6));
}

#[test]
fn a_delay_outlasts_a_silence_only_if_the_relay_is_suspected() {
    for is_suspected in [false, true] {
        let mut fixture = Fixture::new("a");
        fixture.run_ticks(1, |now, home| {
            home.await_answer(now);
            home.reputation.set_delay(now, SILENCE_TIMEOUT);
            if is_suspected {
                home.reputation.record_suspicion(now);
            }
        });
        let connection = fixture.homes.links[0].connection;
        fixture.run_ticks(35, |_, _| {});
        let home = &fixture.homes.links[0];
        assert_ne!(home.connection, connection);
        assert_eq!(home.reputation.delay() == SILENCE_TIMEOUT, is_suspected);
    }
}

#[test]
fn a_repeated_syn_does_not_count_as_distance() {
    let mut fixture = Fixture::new("a");
    let connection = fixture.run_walk()[0];
    let (connected_at, round_trip) = (
        fixture.now + Duration::from_millis(1120),
        Duration::from_millis(60),
    );
    fixture
        .homes
        .handle_connected(connected_at, connection, &mut fixture.output.outbox);
    fixture.homes.handle_accepted(
        connected_at + round_trip,
        connection,
        &mut fixture.output.outbox,
    );
    assert_eq!(fixture.homes.links[0].round_trip(), round_trip);
}
