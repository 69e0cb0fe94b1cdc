//! The lookups of a long broadcast, among colluders that name only one another.

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{RankKey, compute_storage_order};
use gust_wire::{Command, Welcome};

use super::*;

const RELAY_COUNT: usize = 200;
/// The first relays collude.
const COLLUDER_COUNT: usize = RELAY_COUNT / 5;

/// Returns what the relay at `index` answers to `query`.
fn answer_query(
    relays: &[Advertisement],
    index: usize,
    (query, count): (&RelayQuery, usize),
    rng: &mut Rng,
) -> Vec<Advertisement> {
    let indices = match query {
        _ if index < COLLUDER_COUNT => rng.choose_multiple(0..COLLUDER_COUNT, count),
        RelayQuery::StorageOrder { channel, .. } => {
            let keys = Vec::from_iter(relays.iter().map(RankKey::from));
            compute_storage_order(*channel, &keys, count)
        }
        _ => rng.choose_multiple(0..RELAY_COUNT, count),
    };
    indices.iter().map(|&index| relays[index].clone()).collect()
}

#[test]
fn order_keeps_its_homes_after_the_honest_bootstrap_relays_have_left() {
    let authority = derive_key("authority", 0);
    let relays = Vec::from_iter(
        (0..RELAY_COUNT as u64)
            .map(|index| create_relay(&authority, index, &(index % 10).to_string(), 100).1),
    );
    let bootstrap = &relays[COLLUDER_COUNT - 3..COLLUDER_COUNT + 3];
    let network = Network {
        authorities: [authority.public_key()].into(),
        bootstrap: (bootstrap.iter().map(|relay| Contact::from_relay(relay))).collect(),
        ..Network::default()
    };
    for seed in 0..5 {
        let channel = derive_key("channel", seed).public_key().into();
        let (mut rng, mut outbox) = (Rng::with_seed(seed), Outbox::default());
        let mut discovery = Discovery::new(channel, &network, rng.fork());
        let query = RelayQuery::StorageOrder { channel, offset: 0 };
        let homes = answer_query(&relays, COLLUDER_COUNT, (&query, HOME_COUNT), &mut rng);
        let mut dialled = (None, 0);
        for seconds in (100..4 * 3600).step_by(10) {
            let now = Instant::from_micros(seconds * 1_000_000);
            discovery.maintain_lookups(now, false, || true, &mut outbox);
            while let Some(command) = outbox.poll_command() {
                let (connection, message) = match command {
                    Command::Connect {
                        connection,
                        contact,
                    } => {
                        let index = (relays
                            .iter()
                            .position(|relay| Some(relay.id()) == contact.id))
                        .unwrap();
                        let has_left =
                            seconds > 200 && (COLLUDER_COUNT..COLLUDER_COUNT + 3).contains(&index);
                        dialled = ((!has_left).then_some(connection), index);
                        let (advertisement, unix_ms) = (relays[index].clone(), 0);
                        (
                            connection,
                            SessionMessage::Welcome(Welcome {
                                advertisement,
                                unix_ms,
                            }),
                        )
                    }
                    Command::Send {
                        connection,
                        message: Message::Session(SessionMessage::GetRelays { query, count }),
                        ..
                    } => {
                        let relays =
                            answer_query(&relays, dialled.1, (&query, count.into()), &mut rng);
                        (
                            connection,
                            SessionMessage::Relays {
                                query,
                                relays,
                                is_synchronized: true,
                            },
                        )
                    }
                    _ => continue,
                };
                if dialled.0 == Some(connection) {
                    let message = message.into();
                    discovery.handle_input(
                        now,
                        Input::Message {
                            connection,
                            message,
                        },
                        &mut outbox,
                    );
                }
            }
            let order = discovery.directory.order();
            assert!(
                seconds < 200
                    || homes
                        .iter()
                        .all(|home| order.iter().any(|relay| relay.id() == home.id())),
                "seed {seed} has forgotten a home after {seconds} s"
            );
        }
    }
}
