//! The product's state machines, wrapped so that they follow the workload and record history.
//! Sans-IO, and shared by both backends.
//!
//! Each actor is a [`gust_wire::Node`] whose monotonic clock is [`convert_to_instant`] of the
//! harness's time. After each call, a backend drains its commands and then its [`Output`]s.

mod announcer;
mod auditor;
mod client;
mod environment;
mod key_export;
mod media;
mod meter;
mod relay;
mod revoker;
mod rival;
mod streamer;
mod viewer;

use std::collections::VecDeque;
use std::sync::Arc;

use gust_check::{
    Author, ChannelRank, Digest, Record, SessionIndex, SessionLog, Sign, Time, ViewerRecord,
};
use gust_log::{ConflictProof, Hash, Part, Position};

pub use self::client::ClientActor;
pub use self::environment::{
    Environment, MOVED_ADDRESS_SEPARATOR, convert_to_instant, convert_to_time,
    derive_advertisement, derive_authority_key, derive_certificate, derive_key,
};
pub use self::relay::RelayActor;

use crate::director::Observation;

/// What an actor hands to the backend.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum Output {
    /// For the history.
    Record(Time, Record),
    /// A finished session, for the history.
    Session(Box<SessionLog>),
    /// For the director.
    Observation(Observation),
    /// An event of the state machine, after [`ClientActor::enable_tracing`].
    Trace(String),
    /// A copy of what a session's log records, after [`ClientActor::enable_diagnosis`].
    Viewer(SessionIndex, ViewerRecord),
}

/// An actor's environment and its pending outputs.
struct Recorder {
    environment: Arc<Environment>,
    outputs: VecDeque<Output>,
    is_traced: bool,
    is_diagnosed: bool,
}

impl Recorder {
    fn new(environment: Arc<Environment>) -> Self {
        Self {
            environment,
            outputs: VecDeque::new(),
            is_traced: false,
            is_diagnosed: false,
        }
    }

    fn trace(&mut self, text: std::fmt::Arguments) {
        if self.is_traced || self.is_diagnosed {
            self.outputs
                .push_back(Output::Trace(format!("{:.240}", text.to_string())));
        }
    }

    fn record(&mut self, time: Time, record: Record) {
        self.outputs.push_back(Output::Record(time, record));
    }

    fn record_viewer(&mut self, log: &mut SessionLog, time: Time, record: ViewerRecord) {
        log.record(time, record);
        if self.is_diagnosed {
            self.outputs
                .push_back(Output::Viewer(log.info.session, record));
        }
    }

    fn observe(&mut self, observation: Observation) {
        self.outputs.push_back(Output::Observation(observation));
    }

    /// Hashes the payload and the codec init of `part`.
    fn digest_media(&self, part: &Part) -> Digest {
        let init = part
            .init
            .as_ref()
            .map_or(0, |init| Digest::from_bytes(init).0);
        Digest(self.environment.digest_payload(&part.payload).0 ^ init)
    }

    fn describe_part(&self, part: &Part) -> gust_check::Part {
        let header = &part.header;
        gust_check::Part {
            position: convert_position(header.position),
            key: header.serial(),
            payload: self.digest_media(part),
            header: digest_hash(header.hash()),
            previous: header
                .previous
                .map(|link| digest_hash(link.hash))
                .unwrap_or_default(),
        }
    }

    fn describe_signature(
        &self,
        channel: ChannelRank,
        author: Author,
        part: &Part,
        capture_time: Time,
    ) -> Record {
        let header = &part.header;
        Record::Sign(Sign {
            channel,
            author,
            part: self.describe_part(part),
            session_key: Digest::from_bytes(&header.delegation.session_key.0),
            capture_time,
            signed_capture_time: header.capture_time_ms as Time * gust_check::MILLISECOND,
            length: part.payload.len() as u32,
            is_last: header.flags.is_last,
            is_discontinuity: header.is_broadcast_start(),
            is_end: header.flags.is_end,
        })
    }
}

fn digest_hash(hash: Hash) -> Digest {
    Digest::from_bytes(&hash.0)
}

fn digest_proof(proof: &ConflictProof) -> [Digest; 2] {
    [proof.first.hash(), proof.second.hash()].map(digest_hash)
}

fn convert_position(Position { sequence, part }: Position) -> gust_check::Position {
    let part = match part {
        gust_viewer::Gap::END_OF_SEGMENT => gust_check::Position::END_OF_SEGMENT,
        part => part.into(),
    };
    gust_check::Position { sequence, part }
}
