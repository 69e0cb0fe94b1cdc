use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::{FreshnessStatement, Hash};
use gust_wire::LiveMessage;

use super::fixture::{Client, Encoder, Filter, LiveNetwork, PART_DURATION};

fn answer_challenges(
    network: &mut LiveNetwork,
    encoder: &Encoder,
    answered: &mut BTreeSet<(Client, Hash)>,
) {
    for &link in &encoder.links {
        let roots = network
            .get_live_messages(link)
            .filter_map(|message| match message {
                LiveMessage::Challenge { nonce, .. } => {
                    answered.insert((link, *nonce)).then_some(*nonce)
                }
                _ => None,
            });
        for root in roots.collect::<Vec<_>>() {
            let statement = encoder.key.sign_record(FreshnessStatement {
                channel: network.channel,
                delegation_hash: encoder.key.delegation.hash(),
                broadcast: encoder.writer.broadcast(),
                root,
                time_ms: network.now().unix_ms,
                head: encoder.writer.head().unwrap(),
            });
            network.send_message(
                link,
                LiveMessage::Freshness {
                    nonce: root,
                    path: Vec::new(),
                    statement,
                },
            );
        }
    }
}

#[test]
fn every_nonce_is_proved_at_a_bounded_cost_to_the_publisher() {
    let drop_challenges: Filter =
        |message| (!matches!(message, LiveMessage::Challenge { .. })).then_some(Duration::ZERO);
    for malicious_count in [0, 4] {
        let mut network = LiveNetwork::new(40);
        network.set_filter(0..malicious_count, drop_challenges);
        let mut encoder = network.add_encoder(0..5, 0);
        let (mut viewers, mut answered) = (Vec::new(), BTreeSet::new());
        for step in 0..20 {
            for index in (step * 400..2000).take(400) {
                let (viewer, nonce) = (
                    network.add_viewer(index % 35 + 5),
                    Hash::compute(&index.to_le_bytes()),
                );
                network.send_message(
                    viewer,
                    LiveMessage::Challenge {
                        channel: network.channel,
                        nonce,
                    },
                );
                viewers.push((viewer, nonce));
            }
            network.publish_part(&mut encoder);
            network.run_for(PART_DURATION);
            answer_challenges(&mut network, &encoder, &mut answered);
        }
        for (viewer, nonce) in viewers {
            let proofs = network.get_live_messages(viewer).filter(|message| {
                matches!(message, LiveMessage::Freshness { path, statement, .. } if statement.verify_nonce(network.channel, nonce, path).is_ok())
            });
            assert_eq!(proofs.count(), 1, "{viewer:?}");
        }
        assert!(
            answered.len() <= 40,
            "the publisher answered {} challenges",
            answered.len()
        );
    }
}
