//! Parts with several renditions.

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::*;

fn create_chunks(lengths: &[usize]) -> Vec<RenditionChunk> {
    let chunks = lengths
        .iter()
        .zip(1..)
        .map(|(&length, byte)| RenditionChunk {
            data: vec![byte; length].into(),
            is_keyframe: true,
        });
    chunks.collect()
}

/// Signs `chunks` as the first parts of a broadcast.
fn sign_chunks(mut chunks: Vec<RenditionChunk>) -> Vec<Part> {
    let key = create_session_key(&derive_key("identity", 0), 1, 10..=10);
    let mut writer = LogWriter::new(
        BroadcastId {
            first_sequence: 10,
            nonce: 0,
        },
        None,
    );
    let mut parts = Vec::new();
    while chunks.iter().any(|chunk| !chunk.data.is_empty()) {
        let flags = PartFlags {
            is_keyframe: parts.is_empty(),
            ..PartFlags::default()
        };
        let draft = PartDraft {
            payload: Payload::take_renditions(&mut chunks),
            flags,
            ..PartDraft::default()
        };
        parts.push(writer.append_part(&key, draft).unwrap());
    }
    parts
}

/// Verifies a decoded copy, which shares no cached result with `part`.
fn verify_copy(part: &Part) -> [Result<(), Rejection>; 2] {
    let copy: Part = postcard::from_bytes(&postcard::to_vec(part).unwrap()).unwrap();
    let mut verifier = ChannelVerifier::new(part.header.channel);
    [
        verifier.verify_part(copy.clone()).map(drop),
        verifier.verify_partial_part(copy).map(drop),
    ]
}

#[test]
fn each_rendition_is_reassembled_from_verified_subsets() {
    let chunks = create_chunks(&[150_000, 40_000, 1, 0]);
    let parts = sign_chunks(chunks.clone());
    assert_eq!(parts.len(), 3);
    for (index, chunk) in chunks.iter().enumerate() {
        let (set, mut media) = (RenditionSet::from_index(index), Vec::new());
        for part in &parts {
            assert_eq!(verify_copy(part), [Ok(()), Ok(())]);
            let subset = part.select_renditions(set).unwrap();
            assert_eq!(
                verify_copy(&subset),
                [Err(Rejection::AlteredPayload), Ok(())]
            );
            assert_eq!(
                subset.payload.len() as u32,
                part.header.measure_payload(set)
            );
            assert!(subset.renditions().contains(index));
            assert_eq!(subset.select_renditions(RenditionSet::ALL), None);
            assert_eq!(subset.get_media((index + 1) % 4), None);
            assert_eq!(
                part.header.is_rendition_keyframe(index),
                part.header.position.part == 0
            );
            media.extend(subset.get_media(index).unwrap());
        }
        assert_eq!(media, chunk.data);
    }
}

#[test]
fn any_change_to_a_subset_is_rejected() {
    let part = sign_chunks(create_chunks(&[8, 8, 8])).remove(0);
    let subset = part.select_renditions(RenditionSet::from_index(1)).unwrap();
    let bytes = subset.payload.to_vec();
    let flipped = (0..bytes.len() * 8).map(|bit| {
        let mut bytes = bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    // The last one passes rendition 1 off as rendition 0.
    let swapped = [&[bytes[0] ^ 3], &bytes[1..]].concat();
    for payload in flipped.chain([
        vec![],
        bytes[..8].to_vec(),
        [&bytes[..], &[0]].concat(),
        swapped,
    ]) {
        let altered = Part {
            payload: Payload::new(payload),
            ..subset.clone()
        };
        assert_eq!(verify_copy(&altered), [Err(Rejection::AlteredPayload); 2]);
    }
}

#[test]
fn a_difference_in_any_rendition_is_a_conflict() {
    let original = sign_chunks(create_chunks(&[8, 8, 8])).remove(0);
    for index in 0..3 {
        let mut chunks = create_chunks(&[8, 8, 8]);
        chunks[index].data = vec![9; 8].into();
        assert!(is_conflict(
            &original.header,
            &sign_chunks(chunks)[0].header
        ));
    }
}

#[test]
fn a_manifest_round_trips_and_rejects_unsafe_or_repeated_names() {
    let create_manifest = |names: &[&str]| Manifest {
        renditions: Vec::from_iter(names.iter().map(|&name| Rendition {
            name: name.into(),
            width: 640,
            height: 360,
            init: "init".into(),
        })),
    };
    let manifest = create_manifest(&["720p", "audio"]);
    assert_eq!(manifest.find_index("AUDIO"), Some(1));
    assert_eq!(Manifest::from_init(&manifest.to_init()), Ok(Some(manifest)));
    assert_eq!(Manifest::from_init(b"\0\0\0\x18ftypiso6"), Ok(None));
    for names in [&[][..], &[""], &["a\nb"], &["../x"], &["720p", "720P"]] {
        assert!(
            Manifest::from_init(&create_manifest(names).to_init()).is_err(),
            "{names:?}"
        );
    }
}
