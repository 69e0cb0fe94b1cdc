//! Which links the walk opens and keeps.

use gust_log::fixtures::{create_relay, derive_key};

use super::*;

/// A storage order whose relays are named by rank.
struct Fixture {
    now: Instant,
    order: Vec<Advertisement>,
    homes: Homes,
    is_saturated: bool,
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
            homes: Homes::new(authority.public_key().into()),
            is_saturated: false,
        }
    }

    /// Runs `tick_count` walks, 100 ms apart, and applies `update_home` to every link after each.
    fn run_ticks(&mut self, tick_count: usize, update_home: impl Fn(Instant, &mut Home)) {
        for _ in 0..tick_count {
            self.now += Duration::from_millis(100);
            self.homes.maintain_links(
                self.now,
                &self.order,
                self.is_saturated,
                &mut Outbox::default(),
            );
            self.homes
                .links
                .iter_mut()
                .for_each(|home| update_home(self.now, home));
        }
    }

    fn has_link(&self, rank: usize) -> bool {
        self.homes.links.iter().any(|home| home.rank == rank)
    }
}

fn accept_link(now: Instant, home: &mut Home) {
    home.accepted_at.get_or_insert(now);
}

/// Returns the links just after a partition healed, in which only rank 9 was in reach.
fn heal_partition(update_substitute: impl Fn(&mut Home)) -> Fixture {
    let mut fixture = Fixture::new("abcabcabcd");
    fixture.homes.is_starved = true;
    fixture.run_ticks(15, |now, home| {
        if home.rank == 9 {
            accept_link(now, home);
            update_substitute(home);
        }
    });
    fixture.run_ticks(3, accept_link);
    fixture
}

#[test]
fn a_surplus_substitute_stays_only_if_it_works_or_is_receiving_a_segment() {
    assert!(!heal_partition(|_| {}).has_link(9));
    assert!(heal_partition(|home| home.has_offer = true).has_link(9));
    let mut fixture = heal_partition(|home| home.has_sent_receipt = true);
    assert!(fixture.has_link(9));
    fixture.run_ticks(2, |_, home| home.has_sent_receipt = true);
    assert!(!fixture.has_link(9));
}

#[test]
fn a_third_domain_is_sought_beyond_twelve_links() {
    let mut fixture = Fixture::new("ababacccccccc");
    fixture.run_ticks(12, |now, home| {
        accept_link(now, home);
        home.reputation.storage_failed_at = (5..12).contains(&home.rank).then_some(now);
    });
    assert!(fixture.has_link(12));
}

#[test]
fn a_home_with_a_full_disk_gets_a_substitute_on_a_saturated_uplink() {
    let mut fixture = Fixture::new("ababcc");
    fixture.is_saturated = true;
    fixture.run_ticks(3, |now, home| {
        accept_link(now, home);
        home.refused_at = (home.rank == 4).then_some(now);
    });
    assert!(fixture.has_link(5));
}

#[test]
fn one_acknowledgement_of_a_slow_home_does_not_abort_the_dial_of_its_substitute() {
    let mut fixture = Fixture::new("ababcc");
    fixture.run_ticks(14, |now, home| {
        if !home.is_substitute() {
            accept_link(now, home);
            home.awaiting_since = home.accepted_at.filter(|_| home.rank == 4);
        }
    });
    fixture.run_ticks(3, |_, home| home.awaiting_since = None);
    assert!(fixture.has_link(5));
}

#[test]
fn a_relay_from_an_incomplete_storage_order_does_not_stay_a_home() {
    let mut fixture = Fixture::new("abcabca");
    let order = fixture.order.clone();
    fixture.order.drain(..6);
    fixture.run_ticks(1, accept_link);
    fixture.order = order;
    fixture.run_ticks(1, accept_link);
    assert!(fixture.has_link(6));
}

#[test]
fn slowness_outlasts_a_link_only_if_the_relay_was_reachable() {
    for is_reachable in [false, true] {
        let mut fixture = Fixture::new("a");
        fixture.run_ticks(41, |now, home| {
            accept_link(now, home);
            home.awaiting_since = home.accepted_at;
            home.reputation.set_slow(now, true);
            if is_reachable {
                home.last_message_at = now;
            }
        });
        fixture.run_ticks(5, |_, _| {});
        let home = &fixture.homes.links[0];
        assert!(home.is_redialled);
        assert_eq!(home.reputation.is_slow(), is_reachable);
    }
}

#[test]
fn a_repeated_syn_does_not_count_as_distance() {
    let mut fixture = Fixture::new("a");
    fixture.run_ticks(1, |now, home| {
        home.connected_at = Some(now + Duration::from_millis(1120));
        home.accepted_at = Some(now + Duration::from_millis(1180));
    });
    let round_trip = fixture.homes.links[0].estimate_round_trip();
    assert_eq!(round_trip, Duration::from_millis(60));
}
