//! One channel's shows under a random mix of faults, and then on a recovered network.
//!
//! Each seed enables only some kinds of fault, so that the others do not mask them.

use gust_testnet::NetworkConfig;

use super::Builder;
use crate::scenario::{
    Action, Cut, Ending, KeyKind, Phase, ReadKind, RelayFault, Role, Side, SpoolSource, Target,
};

/// The time that a recovered network gets to repair and to save backlogs.
const SETTLE_MS: u64 = 45_000;
/// The time that a rewind then gets for its shows.
const REWIND_MS: u64 = 45_000;
/// Two disks may be lost at once, and two more after this time.
const LOSS_INTERVAL_MS: u64 = 45_000;

pub fn add_steps(builder: &mut Builder) -> (NetworkConfig, Vec<KeyKind>) {
    let network = builder.draw_network(&[6, 8, 10, 12, 16, 20, 25, 30, 40]);
    let relay_count = network.relay_count;
    let mut end_ms = add_shows(builder);
    if builder.draw_chance(40) {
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
    if builder.draw_chance(50) {
        end_ms = add_partition(builder, relay_count, end_ms);
    }
    end_ms += builder.draw_ms(2..=20);
    add_temporary_faults(builder, relay_count, end_ms);
    add_losses(builder, relay_count, end_ms);
    add_reads(builder, end_ms);
    add_recovery(builder, end_ms);
    (network, vec![builder.draw_key_kind()])
}

/// Ends the faults at `end_ms`, and reads once the network has settled.
pub fn add_recovery(builder: &mut Builder, end_ms: u64) {
    builder.add_step(end_ms, Action::RecoverAll);
    for kind in [
        ReadKind::DefaultFetch,
        ReadKind::ShowFetch,
        ReadKind::RangeFetch,
        ReadKind::Status,
        ReadKind::Shows,
        ReadKind::Rewind,
    ] {
        let (side, phase) = (Side::Main, Phase::Recovered);
        builder.add_step(
            end_ms + SETTLE_MS,
            Action::Read {
                channel: 0,
                kind,
                side,
                phase,
            },
        );
    }
    builder.add_step(end_ms + SETTLE_MS + REWIND_MS, Action::Stop);
}

pub fn add_read(builder: &mut Builder, time_ms: u64, kind: ReadKind) {
    let (side, phase) = (draw_side(builder), Phase::Faults);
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

pub fn draw_side(builder: &mut Builder) -> Side {
    builder.draw_item(&[Side::Main, Side::Other])
}

/// Returns random relays, or as often those of the channel's first ranks.
pub fn draw_targets(builder: &mut Builder, count: usize, relay_count: usize) -> Vec<Target> {
    if builder.draw_chance(50) {
        return builder.draw_relays(count, relay_count);
    }
    let ranks = builder.draw_subset(count, (2 * count).max(5).min(relay_count));
    ranks.into_iter().map(Target::Rank).collect()
}

/// Returns when the last show ends.
fn add_shows(builder: &mut Builder) -> u64 {
    let (channel, role, side) = (0, Role::Streamer, draw_side(builder));
    let (mut time_ms, intensity) = (0, builder.draw_item(&[1, 1, 3]));
    for show_index in 0..builder.rng.usize(1..=3) {
        let spool = match builder.rng.u8(..10) {
            _ if show_index == 0 => SpoolSource::Empty,
            0 => SpoolSource::Empty,
            1 | 2 => SpoolSource::Backup,
            _ => SpoolSource::Previous,
        };
        let start_ms = time_ms + builder.draw_ms(2..=12);
        builder.add_step(
            start_ms,
            Action::Publish {
                channel,
                role,
                side,
                spool,
            },
        );
        let max_seconds = builder.draw_item(&[25, 25, 25, 60]);
        time_ms = start_ms + builder.draw_ms(4..=max_seconds);
        add_show_events(builder, start_ms, time_ms, intensity);
        let endings = [
            Ending::Finish,
            Ending::Finish,
            Ending::Finish,
            Ending::Kill,
            Ending::PowerLoss,
        ];
        let ending = builder.draw_item(&endings);
        builder.add_step(
            time_ms,
            Action::EndRun {
                channel,
                role,
                ending,
            },
        );
        if builder.draw_chance(10 * intensity) {
            time_ms += builder.draw_ms(0..=5);
            builder.add_step(time_ms, Action::Revoke);
        }
    }
    if builder.draw_chance(10) {
        time_ms = add_theft(builder, time_ms);
    }
    time_ms
}

/// `intensity` multiplies the chance of each event, so that some shows have several at once.
fn add_show_events(builder: &mut Builder, start_ms: u64, end_ms: u64, intensity: u8) {
    for kind in [ReadKind::Rewind, ReadKind::File, ReadKind::Pipe] {
        if builder.draw_chance(25 * intensity) {
            let time_ms = start_ms - builder.draw_ms(0..=2);
            add_read(builder, time_ms, kind);
        }
    }
    let [pause_ms, streamer_ms, viewer_ms] = [(); 3].map(|()| builder.draw_ms(2..=25));
    for (percent, action) in [
        (30, Action::BackUpSpool),
        (
            6,
            Action::PauseStreamer {
                duration_ms: pause_ms,
            },
        ),
        (
            20,
            Action::IsolateStreamer {
                duration_ms: streamer_ms,
            },
        ),
        (
            20,
            Action::IsolateViewers {
                duration_ms: viewer_ms,
            },
        ),
        (10, Action::Revoke),
        (6, Action::Raid),
    ] {
        if builder.draw_chance(percent * intensity) {
            let time_ms = builder.rng.u64(start_ms..end_ms);
            builder.add_step(time_ms, action);
        }
    }
    if builder.draw_chance(25 * intensity) {
        let delay_ms = builder.draw_ms(1..=15);
        builder.add_step(start_ms, Action::DelayUploads { delay_ms });
    }
    if builder.draw_chance(8 * intensity) {
        let duration_ms = end_ms - start_ms + builder.draw_ms(1..=10);
        builder.add_step(start_ms, Action::IsolateViewers { duration_ms });
    }
    if builder.draw_chance(6 * intensity) {
        let targets = Vec::from_iter((0..6).map(Target::Rank));
        let (fault, stop_ms) = (RelayFault::SlowDisk, builder.rng.u64(start_ms..end_ms));
        builder.add_step(
            start_ms,
            Action::Fail {
                targets: targets.clone(),
                fault,
            },
        );
        builder.add_step(stop_ms, Action::Recover { targets });
    }
}

/// A thief publishes after the last show, and is usually revoked. Returns when that is.
fn add_theft(builder: &mut Builder, time_ms: u64) -> u64 {
    let (channel, role, side, spool) = (0, Role::Thief, draw_side(builder), SpoolSource::Empty);
    let start_ms = time_ms + builder.draw_ms(0..=5);
    builder.add_step(
        start_ms,
        Action::Publish {
            channel,
            role,
            side,
            spool,
        },
    );
    let end_ms = start_ms + builder.draw_ms(8..=20);
    let ending = builder.draw_item(&[Ending::Finish, Ending::Kill]);
    builder.add_step(
        end_ms,
        Action::EndRun {
            channel,
            role,
            ending,
        },
    );
    let revocation_ms = end_ms - 4000 + builder.draw_ms(0..=8);
    if builder.draw_chance(80) {
        builder.add_step(revocation_ms, Action::Revoke);
    }
    end_ms.max(revocation_ms)
}

/// Returns when the partition and the shows have ended.
fn add_partition(builder: &mut Builder, relay_count: usize, shows_end_ms: u64) -> u64 {
    let count = builder.rng.usize(3..=relay_count / 2);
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
    let start_ms = builder.rng.u64(..shows_end_ms);
    let mut end_ms = start_ms + builder.draw_ms(5..=80);
    builder.add_step(start_ms, Action::Partition { targets, cut });
    builder.add_step(end_ms, Action::Heal);
    for side in [Side::Main, Side::Other] {
        for kind in [ReadKind::Status, ReadKind::Shows, ReadKind::DefaultFetch] {
            let (time_ms, phase) = (
                end_ms.min(start_ms + builder.draw_ms(0..=10)),
                Phase::Faults,
            );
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
    if builder.draw_chance(15) {
        let (count, side) = (builder.draw_item(&[1, 3, 20]), draw_side(builder));
        builder.add_step(
            start_ms + 1,
            Action::Join {
                count,
                side,
                is_heavy: true,
            },
        );
    }
    if builder.draw_chance(25) {
        // An encoder that the partition hides from the streamer's can fork the channel.
        let (channel, role) = (0, builder.draw_item(&[Role::Standby, Role::Thief]));
        let (side, spool) = (draw_side(builder), SpoolSource::Empty);
        builder.add_step(
            start_ms + 1,
            Action::Publish {
                channel,
                role,
                side,
                spool,
            },
        );
        let (stop_ms, ending) = (
            builder.rng.u64(start_ms + 2..=end_ms),
            builder.draw_item(&[Ending::Finish, Ending::Kill]),
        );
        builder.add_step(
            stop_ms,
            Action::EndRun {
                channel,
                role,
                ending,
            },
        );
        end_ms = end_ms.max(shows_end_ms) + builder.draw_ms(3..=10);
        if builder.draw_chance(80) {
            builder.add_step(end_ms, Action::Revoke);
            builder.add_step(end_ms + 1000, Action::Vouch);
        }
    }
    end_ms.max(shows_end_ms)
}

fn add_temporary_faults(builder: &mut Builder, relay_count: usize, end_ms: u64) {
    for fault in [
        RelayFault::Kill,
        RelayFault::PowerLoss,
        RelayFault::Pause,
        RelayFault::Firewall,
        RelayFault::SlowDisk,
    ] {
        if builder.draw_chance(25) {
            let count = builder.rng.usize(1..=5);
            let targets = draw_targets(builder, count, relay_count);
            let start_ms = builder.rng.u64(..end_ms);
            let stop_ms = end_ms.min(start_ms + builder.draw_ms(1..=60));
            builder.add_step(
                start_ms,
                Action::Fail {
                    targets: targets.clone(),
                    fault,
                },
            );
            builder.add_step(stop_ms, Action::Recover { targets });
        }
    }
    if builder.draw_chance(15) {
        let targets = Vec::from_iter((0..relay_count).map(Target::Index));
        let fault = builder.draw_item(&[
            RelayFault::Kill,
            RelayFault::PowerLoss,
            RelayFault::SlowDisk,
        ]);
        let start_ms = builder.rng.u64(..end_ms);
        let stop_ms = end_ms.min(start_ms + builder.draw_ms(0..=15));
        builder.add_step(
            start_ms,
            Action::Fail {
                targets: targets.clone(),
                fault,
            },
        );
        builder.add_step(stop_ms, Action::Recover { targets });
        let read_ms = stop_ms + builder.draw_ms(0..=2);
        add_read(builder, read_ms, ReadKind::PinnedStatus);
    }
    if builder.draw_chance(20) {
        let (count, side, is_heavy) = (builder.rng.usize(1..=6), Side::Main, builder.rng.bool());
        let time_ms = builder.rng.u64(..end_ms);
        builder.add_step(
            time_ms,
            Action::Join {
                count,
                side,
                is_heavy,
            },
        );
    }
}

/// Loses disks no faster than the promise allows, and at most a fifth of the relays for good.
fn add_losses(builder: &mut Builder, relay_count: usize, end_ms: u64) {
    let mut time_ms = builder.rng.u64(..end_ms);
    let backup_ms = builder.rng.u64(..=time_ms);
    builder.add_step(backup_ms, Action::BackUpRelays);
    let mut departure_count = 0;
    if builder.draw_chance(20) {
        departure_count = relay_count / 5;
        let (targets, fault) = (
            draw_targets(builder, departure_count, relay_count),
            RelayFault::Depart,
        );
        builder.add_step(0, Action::Fail { targets, fault });
    }
    while time_ms < end_ms && builder.draw_chance(45) {
        for target in draw_targets(builder, 2, relay_count) {
            let mut fault = builder.draw_item(&[RelayFault::WipeDisk, RelayFault::RestoreDisk]);
            if departure_count < relay_count / 5 && builder.draw_chance(33) {
                departure_count += 1;
                fault = RelayFault::Depart;
            }
            builder.add_step(
                time_ms,
                Action::Fail {
                    targets: vec![target],
                    fault,
                },
            );
        }
        time_ms += LOSS_INTERVAL_MS;
    }
}

fn add_reads(builder: &mut Builder, end_ms: u64) {
    for (kind, count) in [
        (ReadKind::DefaultFetch, 4),
        (ReadKind::ShowFetch, 2),
        (ReadKind::RangeFetch, 2),
        (ReadKind::Status, 4),
        (ReadKind::Shows, 4),
        (ReadKind::Rewind, 1),
        (ReadKind::File, 1),
    ] {
        for _ in 0..count {
            let time_ms = builder.rng.u64(..end_ms);
            add_read(builder, time_ms, kind);
        }
    }
}
