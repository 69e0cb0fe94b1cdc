use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::*;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

fn create_key() -> SessionKey {
    create_session_key(&derive_key("identity", 0), 5, 100..=199)
}

fn create_verifier() -> ChannelVerifier {
    ChannelVerifier::new(create_key().delegation.channel)
}

fn resign_header(part: &Part, edit: impl FnOnce(&mut PartHeader)) -> SignedHeader {
    let mut header = part.header.content().clone();
    edit(&mut header);
    create_key().sign_record(header)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_mutated_encoding_verifies_even_with_the_original_cached(part_index in 0..5usize, offset: Index, mask in 1..=255u8) {
        let part = create_stream(&create_key(), 100..=100, 0).remove(part_index);
        let mut bytes = postcard::to_vec(&part).unwrap();
        let mut verifier = create_verifier();
        verifier.verify_part(part).unwrap();
        *offset.get_mut(&mut bytes) ^= mask;
        if let Ok(mutated) = postcard::from_bytes_exact::<Part>(&bytes) {
            prop_assert!(verifier.verify_part(mutated).is_err());
        }
    }

    #[test]
    fn each_nonce_and_no_other_leads_to_the_root(count in 1..70u8, index: Index) {
        let nonces: Vec<Hash> = (0..count).map(|value| Hash::compute(&[value])).collect();
        let index = index.index(nonces.len());
        let tree = NonceTree::new(nonces.clone()).unwrap();
        let path: Vec<PathStep> = tree.path(index).collect();
        prop_assert_eq!(compute_root(nonces[index], &path), tree.root());
        prop_assert_ne!(compute_root(Hash::compute(b"other"), &path), tree.root());
    }
}

#[test]
fn only_consecutive_parts_of_one_fork_are_linked_and_only_forks_conflict() {
    let forks = [0, 1].map(|variant| create_stream(&create_key(), 100..=102, variant));
    for (index, part) in forks[0].iter().enumerate() {
        for (fork, other_index) in [0, 1]
            .into_iter()
            .flat_map(|fork| (0..15).map(move |index| (fork, index)))
        {
            let other = &forks[fork][other_index].header;
            let expected = match (other_index == index + 1, fork) {
                (false, _) => Continuity::NotAdjacent,
                (true, 0) => Continuity::Linked,
                (true, _) => Continuity::Broken,
            };
            assert_eq!(part.header.check_continuity(other), expected);
            assert_eq!(
                is_conflict(&part.header, other),
                fork == 1 && other_index == index
            );
        }
    }
}

#[test]
fn proofs_cover_backlinks_and_parts_after_a_last_part() {
    let stream = create_stream(&create_key(), 100..=100, 0);
    let channel = stream[0].header.channel;
    let verify_proof = |index: usize, second| {
        ConflictProof {
            first: stream[index].header.clone(),
            second,
        }
        .verify(channel)
    };
    let other_backlink = resign_header(&stream[2], |header| {
        header.previous.as_mut().unwrap().hash = Hash::default()
    });
    assert_eq!(verify_proof(2, other_backlink), Ok(()));
    assert_eq!(
        verify_proof(
            3,
            resign_header(&stream[1], |header| header.flags.is_last = true)
        ),
        Ok(())
    );

    let mut other_signature = stream[2].header.clone();
    other_signature.record = Signed::from_parts(other_signature.content().clone(), [1; 64]);
    assert_eq!(verify_proof(2, other_signature), Err(Rejection::NoConflict));
    let forger = SessionKey {
        secret_key: derive_key("forger", 0),
        ..create_key()
    };
    assert_eq!(
        verify_proof(0, create_stream(&forger, 100..=100, 1).remove(0).header),
        Err(Rejection::BadSignature)
    );
}

#[test]
fn a_session_key_cannot_exceed_its_delegation() {
    let (key, mut verifier) = (create_key(), create_verifier());
    let first = &create_stream(&key, 100..=100, 0)[0];
    let late = resign_header(first, |header| header.position.sequence = 200);
    assert_eq!(
        verifier.verify_header(late),
        Err(Rejection::OutsideDelegation)
    );

    let extended = Delegation {
        last_sequence: 299,
        ..key.delegation.content().clone()
    };
    let self_delegated = SessionKey {
        delegation: Signed::sign(extended, &key.secret_key),
        ..key
    };
    assert_eq!(
        verifier.verify_part(create_stream(&self_delegated, 200..=200, 0).remove(0)),
        Err(Rejection::BadSignature)
    );

    let other_channel = derive_key("identity", 1).public_key().into();
    let moved = resign_header(first, |header| header.channel = other_channel);
    assert_eq!(
        ChannelVerifier::new(other_channel).verify_header(moved),
        Err(Rejection::WrongChannel)
    );
}

/// A cofactored or lax verifier accepts this signature.
pub fn create_small_order_revocation() -> Signed<Revocation> {
    let mut identity_point = [0; 32];
    identity_point[0] = 1;
    let mut signature = [0; 64];
    signature[0] = 1;
    Signed::from_parts(
        Revocation {
            channel: ChannelId(identity_point),
            floor: 1,
        },
        signature,
    )
}

#[test]
fn a_small_order_key_verifies_nothing() {
    let revocation = create_small_order_revocation();
    assert_eq!(
        ControlRecord::Revocation(revocation).verify(&[]),
        Err(Rejection::BadSignature)
    );
}

#[test]
fn the_codec_init_cannot_be_removed_or_replaced() {
    let draft = PartDraft {
        init: Some(Payload::new("init")),
        ..PartDraft::default()
    };
    let part = LogWriter::new(
        BroadcastId {
            first_sequence: 100,
            nonce: 0,
        },
        None,
    )
    .append_part(&create_key(), draft)
    .unwrap();
    assert!(create_verifier().verify_part(part.clone()).is_ok());
    for init in [None, Some(Payload::new("other"))] {
        assert_eq!(
            create_verifier().verify_part(Part {
                init,
                ..part.clone()
            }),
            Err(Rejection::AlteredInit)
        );
    }
}

#[test]
fn identifiers_parse_as_people_type_them() {
    let key = derive_key("identity", 0).public_key();
    let text = ChannelId::from(key).to_string();
    assert!(text.starts_with("did:key:z6Mk"));
    assert_eq!(
        format!(" {}\r\n", text.replace("did:key", "DID:KEY")).parse(),
        Ok(ChannelId::from(key))
    );
    assert_eq!(
        text.to_lowercase().parse::<ChannelId>(),
        Err(KeyParseError::InvalidDidKey)
    );
    assert_eq!(
        text[..40].parse::<ChannelId>(),
        Err(KeyParseError::InvalidDidKey)
    );
    assert_eq!(key.to_string().to_uppercase().parse(), Ok(key));
}

#[test]
fn elided_signature_verifies_only_in_memory_and_for_its_signer() {
    let key = create_key();
    let channel = key.delegation.channel;
    let sign_part = move || {
        gust_log::fixtures::elide_signing_on_this_thread();
        create_stream(&key, 100..=100, 0).remove(0)
    };
    let header = std::thread::spawn(sign_part).join().unwrap().header;
    let signer = header.delegation.session_key;
    assert_eq!(header.verify_signature(signer), Ok(()));
    assert_eq!(
        header.verify_signature(channel),
        Err(Rejection::BadSignature)
    );
    let copy = Signed::from_parts(header.content().clone(), *header.signature());
    assert_eq!(copy.verify_signature(signer), Err(Rejection::BadSignature));
}

#[test]
fn session_key_cannot_seal_or_vouch_for_a_sequence_after_its_expiry() {
    let identity = derive_key("identity", 0);
    let older_key = create_session_key(&identity, 1, 0..=999);
    for (key, sequence, expected) in [
        (create_key(), 50, Ok(())),
        (create_key(), 199, Ok(())),
        (create_key(), 200, Err(Rejection::OutsideDelegation)),
        (SessionKey::from_identity(&identity), 200, Ok(())),
    ] {
        let last = create_stream(&older_key, sequence..=sequence, 0)[4]
            .header
            .link();
        let mut statements = Statement::sign_vouches(&key, &[last]);
        statements.push(Statement::sign_seal(&key, last));
        for statement in statements {
            assert_eq!(statement.verify(key.delegation.channel), expected);
        }
    }
}
