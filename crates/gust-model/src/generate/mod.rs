//! Turns a seed into a scenario.

mod administration;
mod availability;
mod faults;
mod leases;
mod volunteers;

use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use gust_testnet::{Behaviour, NetworkConfig};

use crate::scenario::{Action, Family, KeyKind, Scenario, Target};

/// Colluders always deny what they hold in one of these ways.
const DENIALS: [Behaviour; 3] = [
    Behaviour::HideSegments,
    Behaviour::AckAndDrop,
    Behaviour::WithholdLater,
];
const OTHER_BEHAVIOURS: [Behaviour; 15] = [
    Behaviour::HideSegments,
    Behaviour::AckAndDrop,
    Behaviour::DropControl,
    Behaviour::IgnoreControl,
    Behaviour::ForgeControl,
    Behaviour::StaleHead,
    Behaviour::Lure,
    Behaviour::LieDomain,
    Behaviour::SplitView,
    Behaviour::Withhold,
    Behaviour::Delay,
    Behaviour::Alter,
    Behaviour::Forge,
    Behaviour::Replay,
    Behaviour::Malformed,
];

pub fn generate_scenario(seed: u64) -> Scenario {
    let mut builder = Builder {
        rng: Rng::with_seed(seed),
        steps: Vec::new(),
    };
    let family = Family::from_seed(seed);
    let (network, channel_keys) = match family {
        Family::Faults => faults::add_steps(&mut builder),
        Family::Leases => leases::add_steps(&mut builder, seed),
        Family::Volunteers => volunteers::add_steps(&mut builder),
        Family::Absent | Family::Colluding => availability::add_steps(&mut builder, family),
    };
    let part_duration_ms = match family {
        Family::Faults => builder.draw_item(&[50, 200, 200, 200, 200, 1000]),
        _ => 200,
    };
    builder.steps.sort_by_key(|(time_ms, _)| *time_ms);
    Scenario {
        family,
        network: NetworkConfig { seed, ..network },
        channel_keys,
        lease_seconds: match family {
            Family::Leases => Some(leases::LEASE_SECONDS),
            Family::Volunteers => Some(volunteers::LEASE_SECONDS),
            _ => None,
        },
        part_duration_ms,
        steps: builder.steps,
    }
}

struct Builder {
    rng: Rng,
    steps: Vec<(u64, Action)>,
}

impl Builder {
    fn add_step(&mut self, time_ms: u64, action: Action) {
        self.steps.push((time_ms, action));
    }

    fn draw_ms(&mut self, seconds: RangeInclusive<u64>) -> u64 {
        self.rng.u64(seconds.start() * 1000..=seconds.end() * 1000)
    }

    fn draw_chance(&mut self, percent: u8) -> bool {
        self.rng.u8(..100) < percent
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.rng.usize(..items.len())]
    }

    /// Returns `count` different numbers below `limit`.
    fn draw_subset(&mut self, count: usize, limit: usize) -> Vec<usize> {
        let mut numbers = Vec::from_iter(0..limit);
        self.rng.shuffle(&mut numbers);
        numbers.truncate(count);
        numbers
    }

    fn draw_relays(&mut self, count: usize, relay_count: usize) -> Vec<Target> {
        self.draw_subset(count, relay_count)
            .into_iter()
            .map(Target::Index)
            .collect()
    }

    fn draw_network(&mut self, relay_counts: &[usize]) -> NetworkConfig {
        let relay_count = self.draw_item(relay_counts);
        NetworkConfig {
            relay_count,
            domain_count: self.draw_item(&[5, 7, 12]).min(relay_count),
            delays: Duration::from_millis(1)..=Duration::from_millis(self.draw_item(&[2, 40, 120])),
            disk_latency: Duration::from_millis(self.draw_item(&[2, 20, 80])),
            ..NetworkConfig::default()
        }
    }

    fn draw_key_kind(&mut self) -> KeyKind {
        self.draw_item(&[KeyKind::Identity, KeyKind::Identity, KeyKind::Exported])
    }

    fn draw_behaviours(&mut self) -> Vec<Behaviour> {
        let mut behaviours = vec![self.draw_item(&DENIALS)];
        behaviours.extend(
            OTHER_BEHAVIOURS
                .into_iter()
                .filter(|_| self.draw_chance(20)),
        );
        behaviours.sort();
        behaviours.dedup();
        behaviours
    }
}
