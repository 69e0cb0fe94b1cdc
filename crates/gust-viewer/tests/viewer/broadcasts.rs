//! The broadcast records of a stream that was signed in advance.

use gust_log::fixtures::{create_broadcast_record, create_session_key, derive_key};
use gust_log::{
    BroadcastRecord, BroadcastState, NetworkId, Part, Progress, SaveState, SessionKey,
    SignedBroadcastRecord,
};
use gust_wire::Network;

fn get_network_id() -> NetworkId {
    let authorities = [derive_key("authority", 0).public_key()].into();
    Network {
        authorities,
        ..Network::default()
    }
    .id()
}

/// Returns the key that signed `part`.
fn find_key(part: &Part) -> Option<SessionKey> {
    let delegation = &part.header.delegation;
    let sequences = delegation.first_sequence..=delegation.last_sequence;
    (0..3)
        .map(|index| derive_key("identity", index))
        .find(|identity| delegation.channel == identity.public_key().into())
        .map(|identity| create_session_key(&identity, delegation.serial, sequences))
}

/// Returns a record of each broadcast in `parts`, which are in order. `statement_key` signs them, or else each
/// broadcast's own key.
pub fn sign_records(
    parts: &[&Part],
    statement_key: Option<&SessionKey>,
    get_state: impl Fn(u64) -> SaveState,
) -> Vec<SignedBroadcastRecord> {
    let broadcasts = Vec::from_iter(
        parts.chunk_by(|first, second| first.header.broadcast == second.header.broadcast),
    );
    let mut records: Vec<SignedBroadcastRecord> = Vec::new();
    for (index, parts) in broadcasts.iter().enumerate() {
        let last = parts[parts.len() - 1];
        let Some(key) = statement_key.cloned().or_else(|| find_key(last)) else {
            continue;
        };
        let (broadcast, successor) = (last.header.broadcast, broadcasts.get(index + 1));
        let state = match successor.map(|parts| parts[0].header.previous) {
            _ if last.header.flags.is_end => BroadcastState::Ended,
            Some(Some(_)) => BroadcastState::Interrupted,
            Some(None) => BroadcastState::Aborted,
            None => BroadcastState::Open,
        };
        let is_last_counted = last.header.flags.is_last || state != BroadcastState::Open;
        let count =
            last.header.position.sequence - broadcast.first_sequence + u64::from(is_last_counted);
        let mut progress = Progress::default();
        (0..count).for_each(|offset| {
            progress.raise_state(offset, get_state(broadcast.first_sequence + offset))
        });
        let previous = (records.last())
            .filter(|previous| previous.broadcast.first_sequence < broadcast.first_sequence);
        // A publisher that is still uploading a broadcast signs its record again when it begins another.
        let newest_sequence = broadcasts[broadcasts.len() - 1][0].header.position.sequence;
        let signed_sequence = (broadcast.first_sequence + count)
            .max(newest_sequence * u64::from(progress.has_pending()));
        records.push(
            key.sign_record(BroadcastRecord {
                signed_at_ms: signed_sequence * 1000,
                broadcast,
                show: (previous.filter(|previous| previous.state == BroadcastState::Interrupted))
                    .map_or(broadcast, |previous| previous.show),
                previous: previous.map(|previous| previous.broadcast),
                progress,
                ..create_broadcast_record(
                    &key,
                    get_network_id(),
                    broadcast.first_sequence,
                    count,
                    state,
                )
            }),
        );
    }
    records
}
