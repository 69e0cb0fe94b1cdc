//! A publisher that waits for its encoder signs segments without media.

use gust_log::{BroadcastState, LogWriter, Part, PartDraft};

use super::network::create_relays;
use super::shows::{
    LAST_SHOW, add_show, assert_output, get_exported_key, get_identity_key, sign_broadcast,
};

/// Signs a show of six segments, whose first `empty_count` parts have no payload.
fn sign_show(previous: &[Part], offset: u64, empty_count: usize) -> Vec<Part> {
    let original = sign_broadcast(previous, 1, offset, 6, true);
    let key = get_exported_key(&original);
    let mut writer = LogWriter::new(original[0].header.broadcast, original[0].header.previous);
    let sign_part = |(index, part): (usize, Part)| {
        let mut draft = PartDraft {
            flags: part.header.flags,
            ..PartDraft::default()
        };
        if index >= empty_count {
            draft.payload = part.payload;
        }
        writer.append_part(&key, draft).unwrap()
    };
    original.into_iter().enumerate().map(sign_part).collect()
}

#[test]
fn default_fetch_saves_the_whole_newest_show_that_has_media() {
    for (empty_count, expected_index) in [(11, 1), (12, 0)] {
        let first = sign_show(&[], 0, 4);
        let shows = [first.clone(), sign_show(&first, 20, empty_count)];
        let (mut relays, key) = (create_relays(), get_identity_key());
        for parts in &shows {
            add_show(&mut relays, &key, parts, BroadcastState::Ended, 0..5);
        }
        assert_output(&relays, LAST_SHOW, 0, &shows[expected_index]);
    }
}
