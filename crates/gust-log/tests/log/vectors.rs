//! Pins the record formats to `docs/log-vectors.json`.

use data_encoding::HEXLOWER;
use gust_log::fixtures::{
    create_broadcast_record, create_relay, create_segment_index, create_session_key,
};
use gust_log::*;
use serde::Serialize;
use serde_json::{Value, json};

fn encode_hex(value: &impl Serialize) -> String {
    HEXLOWER.encode(&postcard::to_vec(value).unwrap())
}

fn describe_record<T: Record>(record: &Signed<T>) -> Value {
    let mut description = json!({"tag": T::DOMAIN_TAG, "content": record.content(), "hash": record.hash(), "encoding": encode_hex(record)});
    if !record.added_fields().is_empty() {
        description["fields"] = json!(record.added_fields());
    }
    description
}

#[derive(Serialize, serde::Deserialize)]
struct Example(u8);

impl AttributeValue for Example {
    type Record = ChannelAttribute;
    const KIND: u8 = 15;
}

fn build_vectors() -> Value {
    let [identity, authority] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
    let (channel, sequence) = (ChannelId::from(identity.public_key()), 1_800_000_000);
    let key = create_session_key(&identity, sequence * 1000, sequence..=sequence + 599);
    let (broadcast, delegation_hash) = (
        BroadcastId {
            first_sequence: sequence,
            nonce: 7,
        },
        key.delegation.hash(),
    );
    let create_draft = |text: &'static str, flags| PartDraft {
        payload: Payload::new(text),
        init: Some(Payload::new("init")),
        flags,
        capture_time_ms: sequence * 1000,
    };
    let mut writer = LogWriter::new(broadcast, None);
    let first = writer
        .append_part(
            &key,
            create_draft(
                "first",
                PartFlags {
                    is_keyframe: true,
                    ..PartFlags::default()
                },
            ),
        )
        .unwrap();
    let [second, rival] = ["second", "rival"].map(|text| {
        writer
            .clone()
            .append_part(
                &key,
                create_draft(
                    text,
                    PartFlags {
                        is_last: true,
                        ..PartFlags::default()
                    },
                ),
            )
            .unwrap()
    });
    let forger = SessionKey {
        secret_key: authority.clone(),
        ..key.clone()
    };
    let parts = [
        first.clone(),
        second.clone(),
        Part { payload: rival.payload.clone(), ..second.clone() },
        Part { init: None, ..first.clone() },
        Part { header: forger.sign_record(second.header.content().clone()), ..second.clone() },
    ]
    .map(|part| json!({"encoding": encode_hex(&part), "result": ChannelVerifier::new(channel).verify_part(part).map_or_else(Rejection::as_str, |_| "valid")}));

    let nonces = [3, 4, 5].map(|byte| Hash([byte; 32]));
    let tree = NonceTree::new(nonces.into()).unwrap();
    let relays: Vec<_> = (0..8)
        .map(|index| {
            create_relay(
                &authority,
                index,
                ["a", "b", "c"][index as usize % 3],
                200 << (index % 4),
            )
        })
        .collect();
    let rank_keys: Vec<RankKey> = relays
        .iter()
        .map(|(_, relay)| relay.certificate.content().into())
        .collect();
    let ((relay_key, relay), head) = (&relays[0], second.header.link());
    let mut progress = Progress::from_run(2, SaveState::Saved);
    progress.raise_state(3, SaveState::Abandoned);
    json!({
        "channel": channel,
        "seeds": {"identity": identity, "session": key.secret_key, "authority": authority, "relay": relay_key},
        "records": [
            describe_record(&key.delegation),
            describe_record(&first.header),
            describe_record(&second.header),
            describe_record(&Signed::sign(Revocation { channel, floor: sequence * 1000 + 1 }, &identity)),
            describe_record(&key.sign_record(FreshnessStatement { channel, delegation_hash, broadcast, root: tree.root(), time_ms: sequence * 1000 + 900, head })),
            describe_record(&key.sign_record(RaidNotice { channel, delegation_hash, sequence, target: authority.public_key().into() })),
            describe_record(&relay.certificate),
            describe_record(relay),
            describe_record(&Signed::sign(ChannelGrant { authority: authority.public_key(), channel }, &authority)),
            describe_record(&Signed::sign(Denial { authority: authority.public_key(), subject: channel.into(), serial: 1, is_denied: true }, &authority)),
            describe_record(&Signed::sign(StorageReceipt { relay: relay.id(), channel, last: head }, relay_key)),
            describe_record(&key.sign_record(Seal { channel, delegation_hash, delegated_sequence: sequence, last: head })),
            describe_record(&key.sign_record(Vouch { channel, delegation_hash, delegated_sequence: sequence, first_sequence: sequence, last_hashes: vec![head.hash] })),
            describe_record(&ChannelAttribute::sign(&key, sequence, &Example(7))),
            describe_record(&NetworkAttribute::sign(&authority, TierShape::create_subject(sequence), 1, &TierShape::default())),
            describe_record(&restrict_key(restrict_key(key.clone(), &identity, &NetworkId::from(authority.public_key())), &identity, &IdentityFreshness).delegation),
            describe_record(&ChannelGrant::sign(&authority, channel, sequence * 1000)),
            describe_record(&Signed::sign_with_fields(relay.content().clone(), AddedFields::default().with_field(&SoftwareVersion { numbers: [0, 5, 0] }), relay_key)),
            describe_record(&key.sign_record(BroadcastRecord { broadcast, show: broadcast, progress: progress.clone(), holders: vec![relay.id()], former_holders: vec![relays[1].1.id()], title: "Speedrun".into(), ..create_broadcast_record(&key, authority.public_key().into(), sequence, 4, BroadcastState::Ended) })),
            describe_record(&key.sign_record(SegmentIndex { broadcast, progress, ..create_segment_index(&key, sequence, vec![head.hash]) })),
        ],
        "parts": parts,
        "invalid_revocation_with_small_order_key": encode_hex(&crate::verification::create_small_order_revocation()),
        "proof_file": HEXLOWER.encode(&ConflictProof { first: second.header, second: rival.header }.to_file_bytes()),
        "nonce_tree": {"nonces": nonces, "root": tree.root(), "path_of_nonce_1": tree.path(1).collect::<Vec<_>>()},
        "ranking": {
            "certificates": relays.iter().map(|(_, relay)| encode_hex(&relay.certificate)).collect::<Vec<_>>(),
            "rank_order": compute_rank_order(channel, &rank_keys, 8),
        },
    })
}

#[test]
fn the_published_vectors_match_the_implementation() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/log-vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{:#}\n", build_vectors())).unwrap();
    }
    let expected: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(build_vectors(), expected);
}
