//! Six hours of a volunteer network in twelve minutes, with shows and reads throughout.

use gust_testnet::NetworkConfig;

use super::Builder;
use crate::scenario::{
    Action, Ending, KeyKind, Phase, ReadKind, RelayFault, Role, Side, SpoolSource, Target,
};

/// Half of the scaled hour, like the default lease.
pub const LEASE_SECONDS: u64 = 60;
const DURATION_SECONDS: u64 = 720;
const RELAY_COUNT: usize = 200;
/// A tenth of the relays in each hour is replaced, and a twentieth sleeps for 45 minutes.
const REPLACEMENT_COUNT: usize = 120;
const SLEEP_COUNT: usize = 60;
const SLEEP_MS: u64 = 90_000;
const CHANNEL_COUNT: usize = 30;
/// The relays of a seed list that nobody updates.
const BOOTSTRAP_COUNT: usize = 16;

pub fn add_steps(builder: &mut Builder) -> (NetworkConfig, Vec<KeyKind>) {
    let network = NetworkConfig {
        bootstrap_count: BOOTSTRAP_COUNT,
        ..builder.draw_network(&[RELAY_COUNT])
    };
    let mut honest = builder.draw_relays(RELAY_COUNT, RELAY_COUNT);
    let targets = honest.split_off(RELAY_COUNT - RELAY_COUNT / 5);
    let behaviours = builder.draw_behaviours();
    builder.add_step(
        0,
        Action::Collude {
            targets,
            behaviours,
        },
    );
    add_churn(builder, honest);
    (0..CHANNEL_COUNT).for_each(|channel| add_show(builder, channel));
    builder.add_step(DURATION_SECONDS * 1000, Action::RecoverAll);
    builder.add_step((DURATION_SECONDS + 30) * 1000, Action::Stop);
    let keys = (0..CHANNEL_COUNT).map(|_| builder.draw_key_kind());
    (network, keys.collect())
}

/// Colluders stay, so their share does too.
fn add_churn(builder: &mut Builder, mut honest: Vec<Target>) {
    let faults = std::iter::repeat_n(RelayFault::Depart, REPLACEMENT_COUNT)
        .chain(std::iter::repeat_n(RelayFault::PowerLoss, SLEEP_COUNT));
    let mut changes =
        Vec::from_iter(faults.map(|fault| (builder.draw_ms(0..=DURATION_SECONDS), fault)));
    changes.sort_by_key(|&(time_ms, _)| time_ms);
    let mut next_index = RELAY_COUNT;
    for (time_ms, fault) in changes {
        let index = builder.rng.usize(..honest.len());
        let targets = vec![honest[index]];
        builder.add_step(
            time_ms,
            Action::Fail {
                targets: targets.clone(),
                fault,
            },
        );
        if fault == RelayFault::Depart {
            let (count, side, is_heavy) = (1, Side::Main, false);
            builder.add_step(
                time_ms,
                Action::Join {
                    count,
                    side,
                    is_heavy,
                },
            );
            honest[index] = Target::Index(next_index);
            next_index += 1;
        } else {
            let wake_ms = (time_ms + SLEEP_MS).min(DURATION_SECONDS * 1000);
            builder.add_step(wake_ms, Action::Recover { targets });
        }
    }
}

/// Retention is not scaled, so a read can follow its show by far more churn than two hours bring.
fn add_show(builder: &mut Builder, channel: usize) {
    let (role, side, spool) = (Role::Streamer, Side::Main, SpoolSource::Empty);
    let start_ms = builder.draw_ms(1..=DURATION_SECONDS - 150);
    let end_ms = start_ms + builder.draw_ms(10..=90);
    let ending = Ending::Finish;
    builder.add_step(
        start_ms,
        Action::Publish {
            channel,
            role,
            side,
            spool,
        },
    );
    builder.add_step(
        end_ms,
        Action::EndRun {
            channel,
            role,
            ending,
        },
    );
    for (kind, count) in [
        (ReadKind::DefaultFetch, 4),
        (ReadKind::ShowFetch, 1),
        (ReadKind::Shows, 1),
        (ReadKind::Status, 1),
    ] {
        for _ in 0..count {
            let time_ms = builder.rng.u64(end_ms + 20_000..DURATION_SECONDS * 1000);
            let phase = Phase::Measured;
            builder.add_step(
                time_ms,
                Action::Read {
                    channel,
                    kind,
                    side,
                    phase,
                },
            );
        }
    }
}
