//! Deterministic keys, streams and rosters for tests and simulations. The keys are not secret.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;

use crate::{
    Advertisement, BroadcastId, BroadcastRecord, BroadcastState, Hash, LogWriter, NetworkId, Part,
    PartDraft, PartFlags, Payload, Progress, RelayAdvertisement, RelayCertificate, SaveState,
    SecretKey, SegmentIndex, SessionKey, Signed, delegate_key,
};

thread_local! {
    static IS_SIGNING_ELIDED: Cell<bool> = const { Cell::new(false) };
    static RANKING_WORK: Cell<[usize; 2]> = const { Cell::new([0; 2]) };
}

thread_local! {
    static SIGNATURE_WORK: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
    static VERIFIED_RECORDS: RefCell<VerifiedRecords> = RefCell::default();
    static SERIALIZED_RECORDS: Cell<RecordTags> = Cell::default();
}

/// Identifies the first few signed records of a message. 0 stands for none.
pub type RecordTags = [u32; 4];

/// The records that one simulated node has verified lately, in a direct-mapped table. Simulated
/// nodes share each record, so the record itself cannot tell which of them has paid for it.
#[derive(Default)]
pub struct VerifiedRecords(Box<[u32]>);

impl VerifiedRecords {
    /// Creates a table of `length` entries, which must be a power of two.
    pub fn new(length: usize) -> Self {
        Self(vec![0; length].into())
    }

    /// Exchanges this table with the one that signature checks on this thread use.
    pub fn swap_with_thread(&mut self) {
        VERIFIED_RECORDS.with_borrow_mut(|current| std::mem::swap(current, self));
    }
}

/// Returns how many signatures this thread has checked and created. If signing is elided, these
/// are the ones that a node with its own decoded copy of each received record would have computed.
pub fn count_signature_work() -> [u64; 2] {
    SIGNATURE_WORK.get()
}

/// Returns the result of `serialize`, and the records that it serialized.
pub fn tag_serialized_records<T>(serialize: impl FnOnce() -> T) -> (T, RecordTags) {
    SERIALIZED_RECORDS.take();
    (serialize(), SERIALIZED_RECORDS.take())
}

/// Notes that the simulated node has received new, unverified copies of these records.
pub fn receive_record_copies(tags: RecordTags) {
    for tag in tags.into_iter().take_while(|&tag| tag != 0) {
        update_entry(tag, |entry| *entry = if *entry == tag { 0 } else { *entry });
    }
}

pub(crate) fn record_serialization(hash: &Hash) {
    let mut tags = SERIALIZED_RECORDS.get();
    if let Some(free) = tags.iter_mut().find(|tag| **tag == 0) {
        *free = compute_tag(hash);
        SERIALIZED_RECORDS.set(tags);
    }
}

pub(crate) fn record_signature_check() {
    SIGNATURE_WORK.with(|work| work.update(|[checked, created]| [checked + 1, created]));
}

pub(crate) fn record_signing() {
    SIGNATURE_WORK.with(|work| work.update(|[checked, created]| [checked, created + 1]));
}

pub(crate) fn is_copy_verified(hash: &Hash) -> bool {
    let tag = compute_tag(hash);
    update_entry(tag, |entry| *entry == tag) == Some(true)
}

pub(crate) fn mark_copy_verified(hash: &Hash) {
    let tag = compute_tag(hash);
    update_entry(tag, |entry| *entry = tag);
}

fn compute_tag(hash: &Hash) -> u32 {
    u32::from_le_bytes(hash.0.as_chunks().0[0]) | 1 << 31
}

fn update_entry<T>(tag: u32, update: impl FnOnce(&mut u32) -> T) -> Option<T> {
    VERIFIED_RECORDS.with_borrow_mut(|VerifiedRecords(entries)| {
        let index = tag as usize & entries.len().wrapping_sub(1);
        entries.get_mut(index).map(update)
    })
}

/// Returns how many relays this thread has scanned and shortlisted for rank orders since the
/// previous call, so that a simulation can charge for that work.
pub fn take_ranking_work() -> [usize; 2] {
    RANKING_WORK.take()
}

pub(crate) fn record_ranking(scanned_count: usize, shortlisted_count: usize) {
    RANKING_WORK.with(|work| {
        work.update(|[scanned, shortlisted]| {
            [
                scanned.saturating_add(scanned_count),
                shortlisted.saturating_add(shortlisted_count),
            ]
        })
    });
}

/// Makes [`Signed::sign`] on this thread skip Ed25519, for simulations. Such a record verifies for
/// the signing key alone. A decoded copy does so only on a thread that has called this function.
pub fn elide_signing_on_this_thread() {
    IS_SIGNING_ELIDED.set(true);
}

/// Returns bytes that name the signer and the record. They are no valid Ed25519 signature.
pub(crate) fn compute_elided_signature(signer: crate::PublicKey, hash: &Hash) -> [u8; 64] {
    let mut signature = [0; 64];
    signature[..32].copy_from_slice(&signer.0);
    signature[32..].copy_from_slice(&hash.0);
    signature
}

pub(crate) fn is_signing_elided() -> bool {
    IS_SIGNING_ELIDED.get()
}

/// Derives a key from `label` and `index`.
pub fn derive_key(label: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(Hash::compute(format!("{label}/{index}").as_bytes()).0)
}

/// Delegates `sequences` to a key derived from `identity` and `serial`.
pub fn create_session_key(
    identity: &SecretKey,
    serial: u64,
    sequences: RangeInclusive<u64>,
) -> SessionKey {
    let secret_key = derive_key(&identity.public_key().to_string(), serial);
    delegate_key(identity, secret_key, sequences, serial, 0)
}

/// Signs a broadcast of five short parts per sequence, with a keyframe at each part 0. Different
/// values of `variant` give different payloads. Panics if `key` does not cover `sequences`.
pub fn create_stream(key: &SessionKey, sequences: RangeInclusive<u64>, variant: u32) -> Vec<Part> {
    let mut writer = LogWriter::new(
        BroadcastId {
            first_sequence: *sequences.start(),
            nonce: 0,
        },
        None,
    );
    sequences
        .flat_map(|sequence| (0..5).map(move |part| (sequence, part)))
        .map(|(sequence, part)| {
            let draft = PartDraft {
                payload: Payload::new(format!("variant {variant} part {sequence}.{part}")),
                init: None,
                flags: PartFlags {
                    is_keyframe: part == 0,
                    is_last: part == 4,
                    ..PartFlags::default()
                },
                capture_time_ms: sequence * 1000 + part * 200,
            };
            writer
                .append_part(key, draft)
                .expect("the key covers the sequences")
        })
        .collect()
}

/// Returns the unsigned record of a show's first broadcast, with `saved_count` saved segments and no holder.
pub fn create_broadcast_record(
    key: &SessionKey,
    network: NetworkId,
    first_sequence: u64,
    saved_count: u64,
    state: BroadcastState,
) -> BroadcastRecord {
    let broadcast = BroadcastId {
        first_sequence,
        nonce: 0,
    };
    BroadcastRecord {
        channel: key.delegation.channel,
        delegation_hash: key.delegation.hash(),
        delegated_sequence: key.delegation.first_sequence,
        network,
        broadcast,
        show: broadcast,
        previous: None,
        signed_at_ms: (first_sequence + saved_count) * 1000,
        state,
        progress: Progress::from_run(saved_count, SaveState::Saved),
        holders: Vec::new(),
        former_holders: Vec::new(),
        title: String::new(),
        listing: None,
    }
}

/// Returns the unsigned index of the broadcast that starts at `first_sequence`, whose segments are all saved.
pub fn create_segment_index(
    key: &SessionKey,
    first_sequence: u64,
    last_hashes: Vec<Hash>,
) -> SegmentIndex {
    SegmentIndex {
        channel: key.delegation.channel,
        delegation_hash: key.delegation.hash(),
        delegated_sequence: key.delegation.first_sequence,
        broadcast: BroadcastId {
            first_sequence,
            nonce: 0,
        },
        progress: Progress::from_run(last_hashes.len() as u64, SaveState::Saved),
        first_sequence,
        last_hashes,
    }
}

/// Certifies a relay at the address `relay-{index}:1`, and returns its key and roster entry.
pub fn create_relay(
    authority: &SecretKey,
    index: u64,
    domain: &str,
    weight_mbit: u32,
) -> (SecretKey, Advertisement) {
    let key = derive_key("relay", index);
    let certificate = RelayCertificate {
        authority: authority.public_key(),
        relay: key.public_key().into(),
        domain: domain.into(),
        weight_mbit,
        rank_salt: u64::from_le_bytes(key.public_key().0.as_chunks::<8>().0[0]) >> 1,
        expires_at_seconds: crate::MAX_SEQUENCE,
    };
    let advertisement = RelayAdvertisement {
        certificate: Signed::sign(certificate, authority),
        serial: 1,
        address: format!("relay-{index}:1").into(),
        browser_url: None,
    };
    let advertisement = Signed::sign(advertisement, &key);
    (key, advertisement)
}
