//! Faults that outlast the relays' leases, which are short here.

use gust_testnet::NetworkConfig;

use super::Builder;
use super::administration::add_administration;
use super::faults::{add_read, add_recovery, draw_side, draw_targets};
use crate::scenario::{
    Action, Cut, Ending, KeyKind, Phase, ReadKind, RelayFault, Role, Side, SpoolSource, Target,
};

pub const LEASE_SECONDS: u64 = 30;
pub const LEASE_MS: u64 = LEASE_SECONDS * 1000;
pub const DAY_MS: u64 = 86_400_000;
/// The odd ones of these seeds have departures, rejoins and clock steps. Tests pin seeds on both sides of the range.
const ADMINISTRATION_SEEDS: std::ops::Range<u64> = 1000..40_000_000;

pub fn add_steps(builder: &mut Builder, seed: u64) -> (NetworkConfig, Vec<KeyKind>) {
    let network = builder.draw_network(&[3, 4, 5, 6, 7, 8, 9, 10, 14, 24]);
    let relay_count = network.relay_count;
    if builder.draw_chance(30) {
        let targets = draw_targets(builder, relay_count / 5, relay_count);
        let behaviours = builder.draw_behaviours();
        builder.add_step(
            0,
            Action::Collude {
                targets,
                behaviours,
            },
        );
    }
    // No lease lapses before a network has run for a whole one.
    let start_ms = builder.draw_ms(LEASE_SECONDS..=LEASE_SECONDS * 3 / 2);
    let start_ms = add_show(builder, start_ms, Side::Main);
    let end_ms = match builder.rng.u8(..5) {
        _ if ADMINISTRATION_SEEDS.contains(&seed) && seed % 2 == 1 => {
            add_administration(builder, relay_count, start_ms)
        }
        0 => add_shutdown(builder, relay_count, start_ms),
        1 if relay_count >= 8 => add_replacements(builder, relay_count, start_ms),
        _ => add_partition(builder, relay_count, start_ms),
    };
    add_recovery(builder, end_ms);
    (network, vec![builder.draw_key_kind()])
}

/// Returns a time at which a show that starts at `start_ms` has ended.
pub fn add_show(builder: &mut Builder, start_ms: u64, side: Side) -> u64 {
    let (channel, role, spool) = (0, Role::Streamer, SpoolSource::Previous);
    builder.add_step(
        start_ms,
        Action::Publish {
            channel,
            role,
            side,
            spool,
        },
    );
    let end_ms = start_ms + builder.draw_ms(6..=25);
    let ending = builder.draw_item(&[Ending::Finish, Ending::Finish, Ending::Kill]);
    builder.add_step(
        end_ms,
        Action::EndRun {
            channel,
            role,
            ending,
        },
    );
    end_ms + builder.draw_ms(2..=8)
}

/// Reads on both sides of any partition, between the two times.
pub fn add_reads(builder: &mut Builder, start_ms: u64, end_ms: u64) {
    for side in [Side::Main, Side::Other] {
        for kind in [ReadKind::DefaultFetch, ReadKind::Status, ReadKind::Shows] {
            let (time_ms, phase) = (builder.rng.u64(start_ms..end_ms), Phase::Faults);
            builder.add_step(
                time_ms,
                Action::Read {
                    channel: 0,
                    kind,
                    side,
                    phase,
                },
            );
        }
    }
    let kind = builder.draw_item(&[ReadKind::ShowFetch, ReadKind::RangeFetch, ReadKind::Rewind]);
    let time_ms = builder.rng.u64(start_ms..end_ms);
    add_read(builder, time_ms, kind);
}

/// A show runs on one side, before or after the other's leases lapse. Three relays alone can save it.
fn add_partition(builder: &mut Builder, relay_count: usize, start_ms: u64) -> u64 {
    let any_count = builder.rng.usize(1..=relay_count / 2);
    let count = builder.draw_item(&[any_count, relay_count / 2, 3.min(relay_count / 2)]);
    let targets = draw_targets(builder, count, relay_count);
    let cuts = [
        Cut::Both,
        Cut::Both,
        Cut::Both,
        Cut::FromOther,
        Cut::FromMain,
        Cut::SpannedByColluders,
    ];
    let cut = builder.draw_item(&cuts);
    builder.add_step(
        start_ms,
        Action::Partition {
            targets: targets.clone(),
            cut,
        },
    );
    let (show_ms, side) = (
        start_ms + builder.rng.u64(..2 * LEASE_MS),
        draw_side(builder),
    );
    let show_end_ms = add_show(builder, show_ms, side);
    let end_ms = show_end_ms.max(start_ms + LEASE_MS) + LEASE_MS + builder.rng.u64(..LEASE_MS);
    add_reads(builder, show_ms, show_end_ms);
    add_reads(builder, show_end_ms, end_ms);
    add_reads(builder, end_ms - LEASE_MS, end_ms - LEASE_MS / 2);
    // A restart, a lost disk or a new relay must not make the smaller side forget that it is one.
    let time_ms = builder.rng.u64(start_ms..end_ms);
    match builder.rng.u8(..8) {
        0 | 1 => {
            builder.add_step(
                time_ms,
                Action::Fail {
                    targets: targets.clone(),
                    fault: RelayFault::PowerLoss,
                },
            );
            builder.add_step(time_ms + 1, Action::Recover { targets });
        }
        2 => builder.add_step(
            time_ms,
            Action::Fail {
                targets: targets[..count.min(2)].to_vec(),
                fault: RelayFault::WipeDisk,
            },
        ),
        4 => builder.add_step(
            time_ms,
            Action::Fail {
                targets,
                fault: RelayFault::WipeDisk,
            },
        ),
        3 => {
            let (count, side) = (builder.rng.usize(1..=relay_count), draw_side(builder));
            builder.add_step(
                time_ms,
                Action::Join {
                    count,
                    side,
                    is_heavy: false,
                },
            );
        }
        _ => {}
    }
    end_ms + 2
}

/// Every relay is off for a day. Most return at once, and the rest over two leases or never.
fn add_shutdown(builder: &mut Builder, relay_count: usize, start_ms: u64) -> u64 {
    let (channel, role, ending) = (0, Role::Streamer, Ending::PowerLoss);
    builder.add_step(
        start_ms,
        Action::EndRun {
            channel,
            role,
            ending,
        },
    );
    let (return_ms, departure_count) = (start_ms + DAY_MS, builder.rng.usize(..=relay_count / 5));
    for (index, target) in builder
        .draw_relays(relay_count, relay_count)
        .into_iter()
        .enumerate()
    {
        let fault = match index < departure_count {
            true => RelayFault::Depart,
            false => builder.draw_item(&[RelayFault::Kill, RelayFault::PowerLoss]),
        };
        builder.add_step(
            start_ms,
            Action::Fail {
                targets: vec![target],
                fault,
            },
        );
        let max_delay_ms = builder.draw_item(&[3_000, 3_000, 2 * LEASE_MS]);
        let time_ms = return_ms + builder.rng.u64(..max_delay_ms);
        builder.add_step(
            time_ms,
            Action::Recover {
                targets: vec![target],
            },
        );
    }
    let show_ms = return_ms + builder.rng.u64(LEASE_MS / 2..2 * LEASE_MS);
    add_reads(builder, return_ms, show_ms);
    let end_ms = match builder.draw_chance(60) {
        true => add_show(builder, show_ms, Side::Main).max(return_ms + 2 * LEASE_MS),
        false => return_ms + 2 * LEASE_MS,
    };
    add_reads(builder, show_ms, end_ms);
    end_ms
}

/// The channel's first ranks are replaced, two at a time and over a lease apart.
fn add_replacements(builder: &mut Builder, relay_count: usize, start_ms: u64) -> u64 {
    let mut time_ms = start_ms;
    for ranks in builder.draw_subset(6, relay_count.min(8)).chunks(2) {
        let targets = Vec::from_iter(ranks.iter().copied().map(Target::Rank));
        builder.add_step(
            time_ms,
            Action::Fail {
                targets,
                fault: RelayFault::Depart,
            },
        );
        builder.add_step(
            time_ms,
            Action::Join {
                count: 2,
                side: Side::Main,
                is_heavy: false,
            },
        );
        if builder.draw_chance(50) {
            let show_ms = time_ms + builder.draw_ms(0..=10);
            add_show(builder, show_ms, Side::Main);
        }
        add_reads(builder, time_ms, time_ms + LEASE_MS * 3 / 2);
        time_ms += LEASE_MS * 3 / 2;
    }
    time_ms
}
