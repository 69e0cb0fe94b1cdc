//! Deterministic keys, streams and rosters for tests and simulations. The keys are not secret.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;

use crate::{
    Advertisement, BroadcastId, Hash, LogWriter, Part, PartDraft, PartFlags, Payload,
    RelayAdvertisement, RelayCertificate, SecretKey, SessionKey, Signed, delegate_key,
};

thread_local! {
    static IS_SIGNING_ELIDED: Cell<bool> = const { Cell::new(false) };
    static RANKING_WORK: Cell<[usize; 2]> = const { Cell::new([0; 2]) };
}

thread_local! {
    static SIGNATURE_WORK: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
    /// The addresses of the records that the simulated node has verified for its current input.
    static VERIFIED_COPIES: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
}

/// A node verifies the signatures of one record together, so older entries need no search.
const SEARCHED_COPY_COUNT: usize = 16;

/// Returns how many signatures this thread has checked and created. If signing is elided, these
/// are the ones that a node with its own decoded copy of each received record would have computed.
pub fn count_signature_work() -> [u64; 2] {
    SIGNATURE_WORK.get()
}

/// Tells a simulation's signature count that the following records are newly received copies.
pub fn forget_verified_copies() {
    VERIFIED_COPIES.with_borrow_mut(Vec::clear);
}

pub(crate) fn record_signature_check() {
    SIGNATURE_WORK.with(|work| work.update(|[checked, created]| [checked + 1, created]));
}

pub(crate) fn record_signing() {
    SIGNATURE_WORK.with(|work| work.update(|[checked, created]| [checked, created + 1]));
}

pub(crate) fn is_copy_verified(address: usize) -> bool {
    VERIFIED_COPIES.with_borrow(|copies| {
        let mut recent = copies.iter().rev().take(SEARCHED_COPY_COUNT);
        recent.any(|&copy| copy == address)
    })
}

pub(crate) fn mark_copy_verified(address: usize) {
    VERIFIED_COPIES.with_borrow_mut(|copies| copies.push(address));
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

/// Makes [`Signed::sign`] on this thread skip Ed25519, for simulations that never encode records.
/// Such a record and its clones verify for the signing key alone. Its signature bytes are
/// invalid, so a decoded copy is rejected.
pub fn elide_signing_on_this_thread() {
    IS_SIGNING_ELIDED.set(true);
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
