//! Which holders keep a broadcast's record. A receipt counts only from one that keeps a version that names it.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Hash, RelayId, SignedBroadcastRecord};
use gust_wire::{BroadcastMessage, ConnectionId, Instant};

use super::output::Output;
use crate::PublisherWarning;

/// A holder refuses a record by not answering, and is sent it again after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Unanswered requests after which a warning names the holder. They take the 10 s that a save may take.
const WARNING_REQUEST_COUNT: u32 = 5;

/// The state of one broadcast's record on each link that has given a receipt.
#[derive(Debug, Default)]
pub(super) struct HolderRecords(BTreeMap<ConnectionId, Request>);

#[derive(Debug)]
enum Request {
    /// No version names the relay yet.
    Unnamed(RelayId),
    /// Retries repeat the same version, so that a late answer still counts.
    Sent {
        relay: RelayId,
        record: SignedBroadcastRecord,
        retry_at: Instant,
        request_count: u32,
    },
    Kept,
}

impl HolderRecords {
    /// Returns whether `relay` has acknowledged a record on `connection`. If not, it will be sent one.
    pub fn require_record(&mut self, connection: ConnectionId, relay: RelayId) -> bool {
        let request = self.0.entry(connection).or_insert(Request::Unnamed(relay));
        matches!(request, Request::Kept)
    }

    /// Returns the relays that wait for a version that names them.
    pub fn iter_unnamed(&self) -> impl Iterator<Item = RelayId> {
        self.0.values().filter_map(|request| match request {
            Request::Unnamed(relay) => Some(*relay),
            _ => None,
        })
    }

    /// Sends `latest` to the waiting relays that it names, and repeats the requests that are overdue.
    pub fn send_requests(
        &mut self,
        now: Instant,
        latest: &SignedBroadcastRecord,
        output: &mut Output,
    ) {
        let is_named = |relay: &RelayId| {
            latest.holders.contains(relay) || latest.former_holders.contains(relay)
        };
        for (&connection, request) in &mut self.0 {
            let (relay, record, request_count) = match request {
                Request::Unnamed(relay) if is_named(relay) => (*relay, latest.clone(), 0),
                Request::Sent {
                    relay,
                    record,
                    retry_at,
                    request_count,
                } if now >= *retry_at => (*relay, record.clone(), *request_count),
                _ => continue,
            };
            if request_count == WARNING_REQUEST_COUNT {
                output.emit_warning(PublisherWarning::RecordNotKept { relay });
            }
            (output.outbox).send_control(connection, BroadcastMessage::Keep(record.clone()));
            *request = Request::Sent {
                relay,
                record,
                retry_at: now + RETRY_INTERVAL,
                request_count: request_count + 1,
            };
        }
    }

    pub fn handle_kept(&mut self, connection: ConnectionId, hash: Hash) {
        if let Some(request) = self.0.get_mut(&connection)
            && matches!(request, Request::Sent { record, .. } if record.hash() == hash)
        {
            *request = Request::Kept;
        }
    }

    pub fn retain_connections(&mut self, is_open: impl Fn(ConnectionId) -> bool) {
        self.0.retain(|&connection, _| is_open(connection));
    }
}
