//! Signs shows with their records, and judges a fetch as `gust fetch` does.

use std::ops::Range;
use std::time::Duration;

use gust_log::fixtures::{
    create_broadcast_record, create_segment_index, create_session_key, derive_key,
};
use gust_log::{
    BroadcastId, BroadcastRecord, BroadcastState, LogWriter, Part, PartDraft, PartFlags, Payload,
    SessionKey, Statement,
};
use gust_viewer::fetch::{
    Action, Bound, FetchConfig, FetchItem, MissingReason, OutputKind, select_reaction,
};

use super::network::{
    FIRST, ModelNetwork, collect_parts, configure_fetch, create_relays, sign_revocation,
};
use super::relay::{Behaviour, ModelRelay};

pub const LAST_SHOW: [Bound; 2] = [Bound::LastBroadcast; 2];
pub const PARTS_PER_SEGMENT: usize = 2;

/// Signs `segment_count` segments from `FIRST + offset`, which link to the last of `previous`.
pub fn sign_broadcast(
    previous: &[Part],
    serial: u64,
    offset: u64,
    segment_count: usize,
    has_end: bool,
) -> Vec<Part> {
    // A key expires with its broadcast.
    let key = create_session_key(
        &derive_key("channel", 0),
        serial,
        FIRST..=FIRST + offset + segment_count as u64 - 1,
    );
    sign_with_key(previous, &key, offset, segment_count, has_end)
}

pub fn sign_with_key(
    previous: &[Part],
    key: &SessionKey,
    offset: u64,
    segment_count: usize,
    has_end: bool,
) -> Vec<Part> {
    let broadcast = BroadcastId {
        first_sequence: FIRST + offset,
        nonce: 0,
    };
    let mut writer = LogWriter::new(broadcast, previous.last().map(|part| part.header.link()));
    let part_count = segment_count * PARTS_PER_SEGMENT;
    let sign_part = |number: usize| {
        let flags = PartFlags {
            is_last: number.is_multiple_of(PARTS_PER_SEGMENT),
            is_end: has_end && number == part_count,
            ..PartFlags::default()
        };
        let draft = PartDraft {
            payload: Payload::new("a"),
            flags,
            ..PartDraft::default()
        };
        writer.append_part(key, draft).unwrap()
    };
    (1..=part_count).map(sign_part).collect()
}

pub fn sign_identity_vouches(parts: &[Part]) -> Vec<Statement> {
    let links = parts
        .chunks(PARTS_PER_SEGMENT)
        .map(|parts| parts[parts.len() - 1].header.link());
    Statement::sign_vouches(
        &SessionKey::from_identity(&derive_key("channel", 0)),
        &Vec::from_iter(links),
    )
}

/// Returns relays whose homes hold `parts`, and that all know the revocation `floor`.
pub fn store_on_homes(parts: &[Part], floor: u64) -> Vec<ModelRelay> {
    let mut relays = create_relays();
    relays[..5]
        .iter_mut()
        .for_each(|relay| relay.store_parts(parts));
    let revocation = sign_revocation(floor);
    relays
        .iter_mut()
        .for_each(|relay| relay.records.push(revocation.clone()));
    relays
}

pub fn silence_relays(relays: &mut [ModelRelay]) {
    relays
        .iter_mut()
        .for_each(|relay| relay.behaviour = Behaviour::Silent);
}

pub fn create_bounds(first_offset: u64, last_offset: u64) -> [Bound; 2] {
    [first_offset, last_offset].map(|offset| Bound::Sequence(FIRST + offset))
}

/// Starts a fetch with the settings of `gust fetch`.
pub fn start_fetch(relays: &[ModelRelay], bounds: [Bound; 2]) -> ModelNetwork {
    let (sequences, bounds) = match bounds {
        [Bound::Sequence(first), Bound::Sequence(last)] => (first..=last, None),
        bounds => (0..=0, Some(bounds)),
    };
    let config = FetchConfig {
        bounds,
        requires_confirmation: true,
        retry_duration: Duration::from_secs(15),
        ..configure_fetch(sequences)
    };
    ModelNetwork::new(relays, config, 0)
}

pub fn get_identity_key() -> SessionKey {
    SessionKey::from_identity(&derive_key("channel", 0))
}

/// Returns the key that signed the last of `parts` in [`sign_broadcast`].
pub fn get_exported_key(parts: &[Part]) -> SessionKey {
    let delegation = &parts[parts.len() - 1].header.delegation;
    create_session_key(
        &derive_key("channel", 0),
        delegation.serial,
        FIRST..=delegation.last_sequence,
    )
}

/// Returns the record of a show with one broadcast, whose `parts` are saved on `ranks`.
pub fn create_record(
    key: &SessionKey,
    parts: &[Part],
    state: BroadcastState,
    ranks: Range<usize>,
) -> BroadcastRecord {
    let (network, broadcast) = (configure_fetch(0..=0).network_id, parts[0].header.broadcast);
    let saved_count = (parts.len() / PARTS_PER_SEGMENT) as u64;
    BroadcastRecord {
        broadcast,
        show: broadcast,
        holders: Vec::from_iter(
            create_relays()[ranks]
                .iter()
                .map(|relay| relay.advertisement.id()),
        ),
        ..create_broadcast_record(key, network, broadcast.first_sequence, saved_count, state)
    }
}

pub fn flood_record(relays: &mut [ModelRelay], key: &SessionKey, record: BroadcastRecord) {
    let record = key.sign_record(record);
    relays
        .iter_mut()
        .for_each(|relay| relay.broadcasts.push(record.clone()));
}

/// Stores `parts` with an index on `ranks`, and gives every relay their record.
pub fn add_show(
    relays: &mut [ModelRelay],
    key: &SessionKey,
    parts: &[Part],
    state: BroadcastState,
    ranks: Range<usize>,
) {
    add_broadcast(relays, key, parts, create_record(key, parts, state, ranks));
}

/// The same for the holders and the progress of `record`.
pub fn add_broadcast(
    relays: &mut [ModelRelay],
    key: &SessionKey,
    parts: &[Part],
    record: BroadcastRecord,
) {
    for relay in
        (relays.iter_mut()).filter(|relay| record.holders.contains(&relay.advertisement.id()))
    {
        relay.store_parts(parts);
        for segment in parts.chunks_exact(PARTS_PER_SEGMENT) {
            let last = &segment[PARTS_PER_SEGMENT - 1].header;
            let mut index = create_segment_index(key, last.position.sequence, vec![last.hash()]);
            (index.broadcast, index.progress) = (record.broadcast, record.progress.clone());
            relay
                .statements
                .push(Statement::Index(key.sign_record(index)));
        }
    }
    flood_record(relays, key, record);
}

/// Returns the exit code of `gust fetch`, the parts that it writes, and every item.
pub fn judge_fetch(network: &mut ModelNetwork) -> (i32, Vec<Part>, Vec<FetchItem>) {
    let items = network.finish_fetch();
    let get_action =
        |item: &FetchItem| select_reaction(item.get_defect(), OutputKind::Fetch).action;
    let played = Vec::from_iter(
        items
            .iter()
            .filter(|item| get_action(item) == Action::Play)
            .cloned(),
    );
    let is_uncertain =
        |item: &FetchItem| item.get_defect().is_some_and(MissingReason::is_uncertain);
    let exit_code = match items.iter().find(|item| get_action(item) == Action::Exit) {
        Some(item) if item.get_defect() == Some(MissingReason::Forked) => 3,
        Some(_) => 1,
        None if played.is_empty() => 1,
        None if items.iter().any(is_uncertain)
            || network.get_fetcher().find_quorum_error().is_some() =>
        {
            4
        }
        None => 0,
    };
    let parts = if exit_code % 4 == 0 {
        collect_parts(&played)
    } else {
        Vec::new()
    };
    (exit_code, parts, items)
}

/// Returns the items, and the time of the fetch in ms.
#[track_caller]
pub fn assert_output(
    relays: &[ModelRelay],
    bounds: [Bound; 2],
    exit_code: i32,
    expected: &[Part],
) -> (Vec<FetchItem>, u64) {
    let mut network = start_fetch(relays, bounds);
    let (actual_code, parts, items) = judge_fetch(&mut network);
    let defects = Vec::from_iter(items.iter().filter_map(FetchItem::get_defect));
    assert_eq!(
        (actual_code, list_positions(&parts)),
        (exit_code, list_positions(expected)),
        "{defects:?}"
    );
    (items, network.time_ms)
}

pub fn list_positions(parts: &[Part]) -> Vec<(u64, u64)> {
    Vec::from_iter(
        parts
            .iter()
            .map(|part| (part.header.position.sequence - FIRST, part.header.serial())),
    )
}
