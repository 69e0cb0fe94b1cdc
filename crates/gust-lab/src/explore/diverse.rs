//! Generates unlike networks with enough capacity: five regions, unequal relays, mixed bitrates,
//! long tails, and faults inside a raid.

use rand::prelude::*;
use toml::{Table, Value, toml};

use super::ScenarioKind;
use crate::workload::{SeededRng, derive_rng};

const SITES: [&str; 5] = [
    "america-east",
    "america-west",
    "europe",
    "asia",
    "south-america",
];
const RTT_MS: [[u32; 5]; 5] = [
    [16, 65, 85, 180, 120],
    [65, 16, 140, 115, 175],
    [85, 140, 16, 220, 195],
    [180, 115, 220, 24, 290],
    [120, 175, 195, 290, 24],
];
/// 0.25 to 8 Mbit/s.
const SIZES_KB: [f64; 5] = [30.0, 120.0, 300.0, 600.0, 1000.0];
/// The smallest relay carries the largest stream to a few others.
const MIN_RELAY_MBIT_S: f64 = 50.0;
/// The copies of a channel that relays exchange, whatever its audience.
const COPIES_PER_CHANNEL: f64 = 8.0;
const RAID_START_S: f64 = 14.0;
/// Behaviours that delay or damage delivery.
const BEHAVIOURS: [&str; 9] = [
    "alter",
    "replay",
    "reorder",
    "withhold",
    "drip",
    "delay",
    "stale_head",
    "lure",
    "ack_and_drop",
];

/// Returns the text of the scenario for `seed`, with `scale` times the usual population.
pub fn generate_scenario(seed: u32, kind: ScenarioKind, scale: u32) -> String {
    let mut generator = Generator(derive_rng(seed.into(), "diverse", 0));
    let rng = &mut generator.0;
    let [channel_count, viewer_count, raider_count] =
        [10..30, 200..400, 100..400].map(|range| scale * rng.random_range(range));
    let raided = rng.random_range(2..=channel_count);
    let [top_kb, raided_kb] = [(); 2].map(|()| SIZES_KB[rng.random_range(1..SIZES_KB.len())]);
    let size_weights = generator.draw_weights();
    let mean_kb: f64 = SIZES_KB
        .iter()
        .zip(&size_weights)
        .map(|(size, weight)| size * weight)
        .sum();
    let demand_kb = f64::from(viewer_count) * mean_kb.max(top_kb)
        + f64::from(raider_count) * raided_kb
        + f64::from(channel_count) * mean_kb * COPIES_PER_CHANNEL;
    let (relays, relay_count) = generator.draw_relays(scale, demand_kb * 8.0 / 1000.0);
    let name = format!("diverse-{seed}");
    let mut scenario = toml! {
        name = name
        seed = seed
        duration_s = 38
        warmup_s = 6
        drain_s = 10
        clock_error_ms = (generator.choose([0, 150, 500]))
        relays = relays

        [network]
        sites = (SITES.to_vec())
        rtt_ms = (RTT_MS.map(Vec::from).to_vec())
        jitter_ms = (generator.choose([2, 10, 20]))
        loss_percent = (generator.choose([0.0, 0.05, 0.2]))

        [channels]
        count = channel_count
        zipf_s = (generator.choose([0.6, 0.9, 1.2]))
        site_weights = (generator.draw_weights())
        size_kb = (SIZES_KB.to_vec())
        size_weights = size_weights
        size_sigma = (generator.choose([0.1, 0.25]))
        size_max_kb = 1500
        uplink_factor = (generator.choose([4, 6, 10]))
        pinned = [{ rank = 1, size_kb = top_kb }, { rank = raided, size_kb = raided_kb }]

        [viewers]
        count = viewer_count
        site_weights = (generator.draw_weights())
        stay_median_s = (generator.choose([30, 120]))
        stay_sigma = 1.2
        switch_share = 0.5
        link_mbit_s = [15, 50, 300]
        link_rtt_ms = [40, 20, 8]
        link_weights = [0.2, 0.5, 0.3]
        rewind_share = 0.02
    };
    let mut events = vec![toml! {
        at_s = RAID_START_S kind = "raid" from_channel = 1 channel = raided
        moved = (raider_count / 5) new = (raider_count - raider_count / 5)
        over_s = (generator.choose([3, 10])) front_share = 0.5
    }];
    // Two more may turn later, and at most a fifth are malicious in all.
    let colluder_count = generator.choose([0, relay_count / 10, relay_count / 5 - 2]);
    if colluder_count > 0 {
        let mut attack = generator.draw_attack(toml! { count = colluder_count });
        attack.insert("at_s".into(), 2.into());
        events.push(attack);
    }
    events.extend(generator.draw_faults(kind, raided));
    scenario.insert("events".into(), events.into());
    scenario.to_string()
}

struct Generator(SeededRng);

impl Generator {
    /// Returns groups with several times `demand_mbit_s` in all, and the number of relays.
    fn draw_relays(&mut self, scale: u32, demand_mbit_s: f64) -> (Vec<Table>, u32) {
        let spread: f64 = self.choose([2.0, 5.0, 10.0]);
        let mut groups = Vec::new();
        for site in SITES {
            for (class, counts) in [(0, 3..=6), (1, 1..=3), (2, 0..=1)] {
                groups.push((
                    site,
                    class,
                    scale * self.0.random_range(counts),
                    spread.powi(class),
                ));
            }
        }
        groups.retain(|&(_, _, count, _)| count > 0);
        let total_weight: f64 = groups
            .iter()
            .map(|&(.., count, weight)| f64::from(count) * weight)
            .sum();
        let unit_mbit_s = demand_mbit_s * self.0.random_range(3.0..6.0) / total_weight;
        let tables = groups.iter().map(|&(site, class, count, weight)| {
            let (name, mbit_s) = (format!("{site}-{class}"), (unit_mbit_s * weight).max(MIN_RELAY_MBIT_S).round());
            toml! { group = (name.clone()) domain = name count = count site = site mbit_s = mbit_s disk_mib = 4096 }
        });
        (
            tables.collect(),
            groups.iter().map(|&(_, _, count, _)| count).sum(),
        )
    }

    fn draw_faults(&mut self, kind: ScenarioKind, raided: u32) -> Vec<Table> {
        let kind = match kind {
            ScenarioKind::Diverse => self.choose([
                ScenarioKind::Busiest,
                ScenarioKind::Ingest,
                ScenarioKind::Partition,
                ScenarioKind::Clock,
            ]),
            kind => kind,
        };
        let busiest = toml! { pick = "busiest" channel = raided count = (self.choose([1, 2])) };
        let mut faults = match kind {
            ScenarioKind::Busiest => vec![self.draw_failure(busiest, true)],
            ScenarioKind::Ingest => vec![
                self.draw_failure(toml! { pick = "ingest" channel = raided count = 1 }, false),
                self.draw_failure(busiest, true),
            ],
            ScenarioKind::Partition => vec![
                toml! { kind = "partition" side = [(self.choose(SITES))] one_way = (self.0.random_bool(0.7)) },
            ],
            ScenarioKind::Clock => {
                let target = toml! { role = (self.choose(["viewer", "relay"])) count = 20 };
                vec![
                    toml! { kind = "clock_step" target = target offset_ms = (self.choose([-120_000, 120_000])) },
                ]
            }
            _ => Vec::new(),
        };
        let at_s = RAID_START_S + f64::from(self.0.random_range(16..64)) / 8.0;
        for fault in &mut faults {
            fault.insert("at_s".into(), at_s.into());
            fault.insert("for_s".into(), self.choose([5, 8]).into());
        }
        faults
    }

    fn draw_failure(&mut self, target: Table, may_turn: bool) -> Table {
        match self.0.random_range(0..if may_turn { 4 } else { 3 }) {
            0 => toml! { kind = "pause" target = target },
            1 => toml! { kind = "crash" mode = "kill" target = target },
            2 => toml! { kind = "crash" mode = "power_loss" target = target },
            _ => self.draw_attack(target),
        }
    }

    fn draw_attack(&mut self, target: Table) -> Table {
        let count = self.choose([1, 3, BEHAVIOURS.len()]);
        let behaviours: Vec<Value> = BEHAVIOURS
            .sample(&mut self.0, count)
            .map(|&name| name.into())
            .collect();
        toml! {
            kind = "malicious" target = target behaviours = behaviours
            share = (self.choose([0.3, 1.0])) delay_s = (self.choose([0.25, 0.9, 6.0]))
        }
    }

    /// Draws five unequal shares that add up to 1.
    fn draw_weights(&mut self) -> Vec<f64> {
        let weights = [(); 5].map(|()| self.choose([1.0, 2.0, 4.0, 8.0]));
        let total: f64 = weights.iter().sum();
        weights.iter().map(|weight| weight / total).collect()
    }

    fn choose<T: Copy, const COUNT: usize>(&mut self, options: [T; COUNT]) -> T {
        options[self.0.random_range(0..COUNT)]
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;
    use crate::scenario::{EventKind, Scenario};

    #[test]
    fn every_kind_is_valid_and_leaves_four_fifths_of_the_relays_honest() {
        for (seed, &kind) in (0..300).zip(ScenarioKind::value_variants()[1..].iter().cycle()) {
            let scenario = Scenario::parse(&generate_scenario(seed, kind, 1 + seed % 3)).unwrap();
            let attacks = scenario
                .events
                .iter()
                .filter_map(|event| match &event.kind {
                    EventKind::Malicious { target, .. } => target.count,
                    _ => None,
                });
            let relay_count: u32 = scenario.relays.iter().map(|group| group.count).sum();
            assert!(5 * attacks.sum::<u32>() <= relay_count, "seed {seed}");
        }
    }
}
