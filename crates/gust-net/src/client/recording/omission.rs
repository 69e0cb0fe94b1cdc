//! Whether a recording may omit the segments before the next one.

use gust_log::{SaveState, SignedHeader, VerifiedBroadcastRecord};
use gust_viewer::fetch::{FetchedSegment, RangeFetcher, RecordedProgress};

/// What lies between two segments of a recording.
pub(super) enum Omission {
    /// No segment.
    Absent,
    /// Segments that a verifier lets it omit, given these records.
    Allowed(Vec<VerifiedBroadcastRecord>),
    /// Segments that no statement counts yet. The next one has no index either, so it is not saved.
    Unstated,
    /// Segments that may be saved.
    Forbidden,
}

pub(super) fn judge_omission(
    previous: &SignedHeader,
    next: &FetchedSegment,
    range: &RangeFetcher,
) -> Omission {
    let (sequence, header) = (next.id.sequence, next.first_header());
    let first_omitted = previous.position.sequence + 1;
    if (header.previous).is_none_or(|link| link.position.sequence < first_omitted) {
        return Omission::Absent;
    }
    if header.broadcast != previous.broadcast
        || range.control().is_revoked(previous.serial())
        || (next.statements.iter()).any(|statement| statement.is_resumption_at(sequence))
    {
        return Omission::Allowed(Vec::new());
    }
    let Some(broadcast) = range.broadcasts().merge_broadcast(header.broadcast, 0) else {
        return Omission::Forbidden;
    };
    let records = list_records(range, |record| record.broadcast == header.broadcast);
    let mut progress = RecordedProgress::default();
    (records.iter()).for_each(|record| progress.add_record(record.clone()));
    (next.statements.iter()).for_each(|statement| progress.add_statement(statement));
    let is_saved = |sequence: u64| {
        (broadcast.progress).get_state(sequence - header.broadcast.first_sequence)
            == Some(SaveState::Saved)
    };
    if (first_omitted..sequence).any(is_saved) {
        Omission::Forbidden
    } else if (progress.find_omitted_state(first_omitted..=sequence - 1, header)).is_some() {
        Omission::Allowed(records)
    } else if is_saved(sequence) {
        Omission::Forbidden
    } else {
        Omission::Unstated
    }
}

/// Returns each key's newest version of the records that `is_selected`.
pub(super) fn list_records(
    range: &RangeFetcher,
    is_selected: impl Fn(&VerifiedBroadcastRecord) -> bool,
) -> Vec<VerifiedBroadcastRecord> {
    let records = Vec::from_iter(
        range
            .broadcasts()
            .iter_records()
            .filter(|record| is_selected(record)),
    );
    let newest =
        (records.iter()).filter(|record| !records.iter().any(|other| other.supersedes(record)));
    newest.map(|&record| record.clone()).collect()
}
