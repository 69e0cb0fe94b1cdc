//! Valid inputs that the fuzz targets share.

pub mod ingest;
pub mod media;
pub mod network;

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_log::{
    Advertisement, ChannelId, ConflictProof, ControlRecord, Part, Revocation, SecretKey,
    SessionKey, Signed,
};
use gust_wire::{Admission, Contact, Network};

/// The first sequence of every stream, and the wall clock in seconds.
pub const FIRST_SEQUENCE: u64 = 1_800_000_000;
/// Five homes and one relay that is not a home.
pub const RELAY_COUNT: usize = 6;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::create);

/// One channel on one network, with deterministic keys.
pub struct Fixture {
    pub identity: SecretKey,
    pub channel: ChannelId,
    pub session_key: SessionKey,
    /// Two segments of five parts.
    pub parts: Vec<Part>,
    pub proof: ConflictProof,
    pub relays: Vec<(SecretKey, Advertisement)>,
    pub network: Network,
}

impl Fixture {
    fn create() -> Self {
        let (identity, authority) = (derive_key("identity", 0), derive_key("authority", 0));
        let sequences = FIRST_SEQUENCE..=FIRST_SEQUENCE + 1;
        let session_key = create_session_key(&identity, 1, sequences.clone());
        let [parts, rival_parts] =
            [0, 1].map(|variant| create_stream(&session_key, sequences.clone(), variant));
        let relays: Vec<_> = (0..RELAY_COUNT as u64)
            .map(|index| create_relay(&authority, index, &format!("d{index}"), 1000))
            .collect();
        Self {
            channel: identity.public_key().into(),
            proof: ConflictProof {
                first: parts[1].header.clone(),
                second: rival_parts[1].header.clone(),
            },
            network: Network {
                authorities: [authority.public_key()].into(),
                admission: Admission::Open,
                bootstrap: relays
                    .iter()
                    .map(|(_, relay)| Contact::from_relay(relay))
                    .collect(),
                ..Network::default()
            },
            identity,
            session_key,
            parts,
            relays,
        }
    }

    pub fn sign_revocation(&self, floor: u64) -> ControlRecord {
        let channel = self.channel;
        ControlRecord::Revocation(Signed::sign(Revocation { channel, floor }, &self.identity))
    }
}

/// Writes `seeds` to the corpus of `target`. libFuzzer reads it after the target's `init` block.
pub fn write_seeds(target: &str, seeds: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(target);
    fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.into_iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Defines a target from its seeds and a check that returns whether the parser accepted the input.
/// Every seed must be accepted, so that a format change cannot silently make the target shallow.
#[macro_export]
macro_rules! define_target {
    ($seeds:expr, $check_input:expr) => {
        libfuzzer_sys::fuzz_target!(
            init: {
                let seeds = $seeds;
                for (index, seed) in seeds.iter().enumerate() {
                    assert!($check_input(seed.as_ref()), "seed {index} was rejected");
                }
                $crate::write_seeds(env!("CARGO_BIN_NAME"), seeds);
            },
            |input: &[u8]| {
                $check_input(input);
            }
        );
    };
}
