//! Generates small scenarios with random faults.

use clap::ValueEnum;
use rand::prelude::*;
use toml::{Table, Value, toml};

use crate::scenario::Behaviour;
use crate::workload::{SeededRng, derive_rng};

const SITES: [&str; 3] = ["north", "west", "south"];
/// Events act on the most popular channels, which certainly have viewers.
const TARGET_CHANNELS: std::ops::RangeInclusive<u32> = 1..=2;
/// Saved segments are promised to survive two crashes.
const MAX_PERMANENT_LOSSES: u32 = 2;
/// Lower seeds use only what every version of the lab supports, so that any can be a baseline.
const FIRST_EXTENDED_SEED: u32 = 1_000_000;

/// Returns the text of the scenario for `seed`. It stays within the promises' assumptions: at most
/// a fifth of the relays are malicious, and at most two disks are lost.
pub fn generate_scenario(seed: u32, judges_all_properties: bool) -> String {
    let mut generator = Generator {
        rng: derive_rng(seed.into(), "scenario", 0),
        events: Vec::new(),
        loss_count: 0,
        has_added_behaviours: seed >= FIRST_EXTENDED_SEED && seed.is_multiple_of(3),
        stopped_channels: Vec::new(),
    };
    let group_sizes: Vec<u32> = (0..generator.rng.random_range(4..=6))
        .map(|_| generator.rng.random_range(3..=6))
        .collect();
    let mut scenario = generator.draw_settings(seed);
    let groups = group_sizes
        .iter()
        .enumerate()
        .map(|(index, &count)| generator.draw_relay_group(index, count));
    scenario.insert("relays".into(), groups.collect::<Vec<_>>().into());
    if generator.rng.random_bool(0.8) {
        generator.add_attack(group_sizes.iter().sum::<u32>() / 5);
    }
    for _ in 0..generator.rng.random_range(3..=8) {
        generator.add_fault();
    }
    generator.add_event(56.0, None, toml! { kind = "audit" sample = 15 over_s = 2 });
    scenario.insert("events".into(), generator.events.into());
    let criteria = if judges_all_properties {
        toml! { live_share_min = 0 cohort_live_share_min = 0 }
    } else {
        toml! { properties = ["P1", "P2", "P3", "P4", "P5a", "P6"] }
    };
    scenario.insert("pass".into(), criteria.into());
    scenario.to_string()
}

struct Generator {
    rng: SeededRng,
    events: Vec<Table>,
    loss_count: u32,
    has_added_behaviours: bool,
    stopped_channels: Vec<u32>,
}

impl Generator {
    fn draw_settings(&mut self, seed: u32) -> Table {
        let key_lifetime_s = self.choose([10, 30, 600]);
        let clock_error_ms = self.choose([0, 150, 1000]);
        let far_ms = self.choose([40, 120, 250]);
        let loss_percent = self.choose([0.0, 0.1, 1.0]);
        let part_ms = self.choose([100, 200, 200, 500]);
        let bootstrap_relays = self.choose([2, 5, 5]);
        let name = format!("random-{seed}");
        let renditions = if seed >= FIRST_EXTENDED_SEED && seed.is_multiple_of(2) {
            vec![1.0, 0.3]
        } else {
            Vec::new()
        };
        toml! {
            name = name
            seed = seed
            duration_s = 60
            warmup_s = 4
            drain_s = 12
            key_lifetime_s = key_lifetime_s
            clock_error_ms = clock_error_ms

            [network]
            sites = (SITES.to_vec())
            rtt_ms = [[16, 60, far_ms], [60, 20, far_ms], [far_ms, far_ms, 30]]
            jitter_ms = 10
            loss_percent = loss_percent

            [channels]
            count = 3
            zipf_s = 1
            site_weights = [1, 1, 1]
            part_ms = part_ms
            size_kb = [30, 250, 500]
            size_weights = [1, 2, 1]
            size_sigma = 0.25
            renditions = renditions
            uplink_factor = 6

            [viewers]
            count = 60
            site_weights = [1, 1, 1]
            stay_median_s = 25
            stay_sigma = 1
            switch_share = 0.5
            bootstrap_relays = bootstrap_relays
            link_mbit_s = [20, 100]
            link_rtt_ms = [40, 10]
            link_weights = [1, 1]
            rewind_share = 0.05
        }
    }

    fn draw_relay_group(&mut self, index: usize, count: u32) -> Table {
        let (name, site, mbit_s) = (
            format!("d{index}"),
            SITES[index % SITES.len()],
            self.choose([100, 200, 1000]),
        );
        toml! { group = (name.clone()) domain = name count = count site = site mbit_s = mbit_s disk_mib = 1024 }
    }

    fn add_attack(&mut self, count: u32) {
        let at_s = self.draw_seconds(0, 25);
        let behaviour_count = self.choose([1, 2, 4, 16]);

        // Later behaviours are left out, so that each seed keeps its scenario.
        let (drawn, added) = Behaviour::value_variants()[..Behaviour::HideSegments as usize]
            .split_at(Behaviour::BackdateFreshness as usize);
        let mut behaviours: Vec<_> = drawn.sample(&mut self.rng, behaviour_count).collect();
        behaviours.extend(added.iter().filter(|_| self.has_added_behaviours));
        let behaviours = Value::try_from(behaviours).expect("behaviours serialize as strings");
        let (share, delay_s) = (
            self.choose([0.1, 0.5, 1.0]),
            self.choose([0.25, 0.9, 4.0, 6.0]),
        );
        let attack = toml! {
            kind = "malicious" id = "attack" target = { count = count }
            behaviours = behaviours share = share delay_s = delay_s rate_per_s = 50
        };
        self.add_event(at_s, None, attack);
        if self.rng.random() {
            let (at_s, for_s) = (at_s + self.draw_seconds(5, 15), self.draw_seconds(3, 15));
            let honest_relays = self.choose([0, 1]);
            let eclipse = toml! { kind = "eclipse" by = "attack" honest_relays = honest_relays target = { count = 15 } };
            self.add_event(at_s, Some(for_s), eclipse);
        }
    }

    fn add_fault(&mut self) {
        let (at_s, for_s) = (self.draw_seconds(6, 40), self.draw_seconds(1, 12));
        let channel = self.rng.random_range(TARGET_CHANNELS);
        let relays = self.draw_relay_target(channel);
        let target = if self.rng.random_bool(0.4) {
            toml! { role = "viewer" count = 15 }
        } else {
            relays.clone()
        };
        let event = match self.rng.random_range(0..13) {
            0 if self.loss_count < MAX_PERMANENT_LOSSES => {
                self.loss_count = MAX_PERMANENT_LOSSES;
                let target =
                    toml! { pick = "holders" channel = channel count = MAX_PERMANENT_LOSSES };
                let for_s = Some(for_s).filter(|_| self.rng.random());
                let event = toml! { kind = "crash" mode = "destroy" when = "saved" channel = channel target = target };
                return self.add_event(at_s, for_s, event);
            }
            0 | 1 => {
                toml! { kind = "crash" mode = (self.choose(["kill", "power_loss"])) target = target }
            }
            2 => toml! { kind = "pause" target = target },
            3 | 4 => {
                toml! { kind = "partition" side = [(self.choose(SITES))] one_way = (self.rng.random_bool(0.3)) }
            }
            5 => {
                toml! { kind = "degrade" target = target mbit_s = (self.choose([1, 10])) delay_ms = (self.choose([0, 300])) }
            }
            6 => toml! { kind = "disk_full" target = relays },
            7 => {
                let offset_ms = self.choose([3_000, 30_000, 10_000_000]) * self.choose([-1, 1]);
                toml! { kind = "clock_step" target = target offset_ms = offset_ms }
            }
            8 if !self.stopped_channels.contains(&channel) => {
                self.stopped_channels.push(channel);
                toml! { kind = "stream_stop" channel = channel mode = (self.choose(["crash", "crash", "end"])) }
            }
            8 | 9 => {
                return self.add_event(at_s, None, toml! { kind = "rotate_key" channel = channel });
            }
            10 => {
                let raid = toml! { kind = "raid" from_channel = 1 channel = 3 moved = 10 new = 60 over_s = 3 };
                return self.add_event(at_s, None, raid);
            }
            _ => return self.add_compromise(at_s, channel, relays),
        };
        self.add_event(at_s, Some(for_s), event);
    }

    /// Adds a leak or a fork, and usually its revocation.
    fn add_compromise(&mut self, at_s: f64, channel: u32, target: Table) {
        let event = if self.rng.random() {
            let (mode, seq_offset) = self.choose([
                ("continue", 0),
                ("jump", 3),
                ("jump", 100),
                ("backdate", -4),
            ]);
            toml! { kind = "leak_key" channel = channel target = target mode = mode seq_offset = seq_offset }
        } else {
            let (mode, seq_offset) = (
                self.choose(["same_key", "second_key", "prev_only"]),
                self.choose([-20, -3, 0, 0, 1]),
            );
            toml! { kind = "equivocate" channel = channel target = target mode = mode seq_offset = seq_offset segments = 2 }
        };
        self.add_event(at_s, None, event);
        if self.rng.random_bool(0.8) {
            let (at_s, site) = (at_s + self.draw_seconds(1, 10), self.choose(SITES));
            self.add_event(
                at_s,
                None,
                toml! { kind = "revoke_key" channel = channel site = site },
            );
        }
    }

    fn draw_relay_target(&mut self, channel: u32) -> Table {
        let (pick, count) = (
            self.choose(["random", "random", "busiest", "ingest", "holders"]),
            self.choose([1, 2]),
        );
        toml! { pick = pick channel = channel count = count }
    }

    fn add_event(&mut self, at_s: f64, for_s: Option<f64>, mut event: Table) {
        event.insert("at_s".into(), at_s.into());
        event.extend(for_s.map(|for_s| ("for_s".into(), for_s.into())));
        self.events.push(event);
    }

    /// Draws a time in eighths of a second, which print exactly.
    fn draw_seconds(&mut self, min_s: u32, max_s: u32) -> f64 {
        f64::from(self.rng.random_range(8 * min_s..=8 * max_s)) / 8.0
    }

    fn choose<T: Copy, const COUNT: usize>(&mut self, options: [T; COUNT]) -> T {
        options[self.rng.random_range(0..COUNT)]
    }
}
