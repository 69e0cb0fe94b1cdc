//! Several channels' shows, fetched while random relays are absent or collude.

use gust_testnet::NetworkConfig;

use super::Builder;
use crate::scenario::{
    Action, Ending, Family, KeyKind, Phase, ReadKind, RelayFault, Role, Side, SpoolSource, Target,
};

const CHANNEL_COUNT: usize = 6;
/// Every show has ended by then, and has had 20 s to be saved.
const READ_MS: u64 = 40_000;

pub fn add_steps(builder: &mut Builder, family: Family) -> (NetworkConfig, Vec<KeyKind>) {
    let network = builder.draw_network(&[20, 20, 40, 60]);
    let relay_count = network.relay_count;
    let mut absent = builder.draw_relays(relay_count / 5, relay_count);
    if family == Family::Colluding {
        let mut targets = builder.draw_relays(relay_count / 5 + relay_count / 20, relay_count);
        absent = targets.split_off(relay_count / 5);
        let behaviours = builder.draw_behaviours();
        builder.add_step(
            0,
            Action::Collude {
                targets,
                behaviours,
            },
        );
    }
    add_absence(builder, absent);
    for channel in 0..CHANNEL_COUNT {
        let (role, side, spool) = (Role::Streamer, Side::Main, SpoolSource::Empty);
        let start_ms = builder.draw_ms(1..=4);
        builder.add_step(
            start_ms,
            Action::Publish {
                channel,
                role,
                side,
                spool,
            },
        );
        let end_ms = start_ms + builder.draw_ms(8..=16);
        // The first channels' shows are closed. The last one is still live.
        let mut endings = [Ending::Finish; 4].into_iter().chain([Ending::Kill]);
        if let Some(ending) = endings.nth(channel) {
            builder.add_step(
                end_ms,
                Action::EndRun {
                    channel,
                    role,
                    ending,
                },
            );
        }
        for kind in [
            ReadKind::DefaultFetch,
            ReadKind::ShowFetch,
            ReadKind::Status,
            ReadKind::Shows,
        ] {
            let (time_ms, phase) = (READ_MS + builder.draw_ms(0..=2), Phase::Measured);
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
    builder.add_step(READ_MS + 20_000, Action::Stop);
    let keys = (0..CHANNEL_COUNT).map(|_| builder.draw_key_kind());
    (network, keys.collect())
}

/// The relays leave together: before the shows, during them, or just before the reads.
fn add_absence(builder: &mut Builder, relays: Vec<Target>) {
    let during_ms = builder.draw_ms(4..=20);
    let time_ms = builder.draw_item(&[0, during_ms, READ_MS - 1]);
    for target in relays {
        let fault = builder.draw_item(&[RelayFault::Kill, RelayFault::Pause, RelayFault::Depart]);
        builder.add_step(
            time_ms,
            Action::Fail {
                targets: vec![target],
                fault,
            },
        );
    }
}
