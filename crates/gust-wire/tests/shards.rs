//! Encoding, verification and decoding of shards.

use gust_log::Part;
use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_wire::{Block, DATA_SHARD_COUNT, SHARD_COUNT, Shard, ShardMessage, measure_frame};

fn create_block() -> (Vec<Vec<Part>>, Block) {
    let key = create_session_key(&derive_key("identity", 0), 1, 1..=100);
    let segments: Vec<_> = create_stream(&key, 1..=6, 0)
        .chunks(5)
        .map(<[Part]>::to_vec)
        .collect();
    let holders = [derive_key("holder", 0).public_key().into(); SHARD_COUNT];
    let block = Block::sign_blocks(&key, &segments, &holders, Vec::new()).remove(0);
    (segments, block)
}

#[test]
fn any_eight_shards_restore_the_segments_and_seven_do_not() {
    let (segments, block) = create_block();
    let mut shards = block.to_shards().unwrap();
    for seed in 0..50 {
        let restored = Block::from_shards(&shards[..DATA_SHARD_COUNT]).unwrap();
        assert!(
            Block::decode_segments(&[restored]).unwrap() == segments,
            "seed {seed}"
        );
        assert!(Block::from_shards(&shards[..DATA_SHARD_COUNT - 1]).is_none());
        fastrand::Rng::with_seed(seed).shuffle(&mut shards);
    }
}

#[test]
fn a_home_encodes_the_same_shards_and_none_from_other_segments() {
    let (segments, block) = create_block();
    let encode = |segments| Block::from_segments(block.manifest().clone(), segments)?.to_shards();
    assert!(encode(&segments) == block.to_shards());
    assert!(encode(&segments[1..]).is_none());
}

#[test]
fn altered_shards_are_rejected() {
    let shards = create_block().1.to_shards().unwrap();
    let network = gust_log::NetworkId([0; 32]);
    let alterations: [fn(&mut Shard); 5] = [
        |shard| shard.index ^= 1,
        |shard| shard.data = shard.data.iter().map(|byte| byte ^ 1).collect(),
        |shard| shard.data.truncate(64),
        |shard| shard.path = [].into(),
        |shard| {
            shard.manifest.delegation =
                create_session_key(&derive_key("thief", 0), 1, 1..=100).delegation
        },
    ];
    for shard in shards {
        shard.verify(network).unwrap();
        for alter_shard in alterations {
            let mut altered = shard.clone();
            alter_shard(&mut altered);
            assert!(altered.verify(network).is_err());
        }
    }
}

#[test]
fn sized_shards_have_the_true_lengths_and_pass_the_same_tests() {
    let measure_shards = || -> Vec<_> {
        let shards = create_block().1.to_shards().unwrap().into_iter();
        let messages = shards.map(|shard| ShardMessage::Put(Box::new(shard)).into());
        messages.map(|message| measure_frame(&message)).collect()
    };
    let (true_lengths, true_root) = (measure_shards(), create_block().1.manifest().root);
    let test_sized_shards = || {
        Block::elide_coding_on_this_thread();
        assert_ne!(create_block().1.manifest().root, true_root);
        assert_eq!(measure_shards(), true_lengths);
        any_eight_shards_restore_the_segments_and_seven_do_not();
        a_home_encodes_the_same_shards_and_none_from_other_segments();
        altered_shards_are_rejected();
    };
    std::thread::scope(|scope| drop(scope.spawn(test_sized_shards)));
}
