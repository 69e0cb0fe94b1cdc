//! Names the earlier parts of an event. Each restart after a crash, and each takeover, begins a new show.

use gust_log::{BroadcastId, BroadcastState, Show};
use gust_viewer::MAX_RESTART_SECONDS;

/// Returns a note about the shows without an end marker that lead up to the show `id`, which ends at `last_sequence`.
/// `shows` are newest first.
pub(super) fn describe_interrupted_shows(
    shows: &[Show],
    id: BroadcastId,
    last_sequence: u64,
) -> Option<String> {
    let (mut first_sequence, mut ids) = (id.first_sequence, Vec::new());
    let earlier = shows.iter().skip_while(|show| show.id() != id).skip(1);
    for show in earlier.filter(|show| !show.is_revoked()) {
        let has_end_marker = (show.broadcasts().iter()).any(|it| it.state == BroadcastState::Ended);
        // The record of an open show does not say how far it came.
        let end_sequence = show.last_sequence().unwrap_or(show.id().first_sequence);
        if has_end_marker || show.is_closed() && end_sequence + MAX_RESTART_SECONDS < first_sequence
        {
            break;
        }
        first_sequence = first_sequence.min(show.id().first_sequence);
        ids.insert(0, show.id().to_string());
    }
    (!ids.is_empty()).then(|| {
        format!(
            "note: this show follows a crash or a takeover, and the recording lacks the earlier parts ({}); `gust fetch --from {first_sequence} --to {last_sequence}` saves all of them in one",
            ids.join(", ")
        )
    })
}
