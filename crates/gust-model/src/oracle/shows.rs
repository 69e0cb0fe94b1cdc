//! Judges `gust shows`.

use gust_log::Show;
use gust_net::client::ShowListing;

use super::read::ReadCheck;
use crate::finding::{Class, Limit, Metric};
use crate::scenario::{Phase, Role};

pub fn check_shows(check: &mut ReadCheck, result: &Result<ShowListing, String>) {
    let error = match result {
        Ok(listing) => listing.confirmation.err().map(|error| error.to_string()),
        Err(error) => Some(error.clone()),
    };
    if check.read.phase == Phase::Measured {
        check.verdict.samples.push((Metric::Shows, error.is_none()));
    }
    if let Ok(listing) = result {
        listing
            .shows
            .iter()
            .for_each(|show| check_show(check, show));
    }
    match (result, error) {
        (_, Some(error)) if check.must_succeed() => {
            check.report(Class::ShowsFailsAfterRecovery, None, error)
        }
        (Ok(listing), None) => check_completeness(check, listing),
        _ => {}
    }
}

/// A listed show was published, and one that is final has all its saved segments.
fn check_show(check: &mut ReadCheck, show: &Show) {
    let (log, id) = (check.log, show.id());
    if log.segments.iter().all(|segment| segment.show != id) {
        return check.report(
            Class::WrongBytes,
            None,
            format!("nobody published its show {id}"),
        );
    }
    let mut segments = log.segments.iter().filter(|segment| segment.show == id);
    let saved_sequence = segments
        .rfind(|segment| segment.save.is_some())
        .map(|segment| segment.sequence);
    if show.is_final() && show.last_sequence() < saved_sequence {
        check.report(
            Class::FalseEnd,
            None,
            format!("ends the show {id} before the saved sequence {saved_sequence:?}"),
        );
    }
}

/// A confirmed list has every show that was registered before it was requested.
fn check_completeness(check: &mut ReadCheck, listing: &ShowListing) {
    let (log, started_ms) = (check.log, check.read.machine.started_ms);
    for start in log.iter_show_starts() {
        let id = start.show;
        if log.get_run(start.run_index).role == Role::Thief
            || !log.is_show_registered_by(id, started_ms)
        {
            continue;
        }
        check
            .verdict
            .add_coverage("registered shows owed by a list", 1);
        if listing.shows.iter().all(|show| show.id() != id) {
            let side = log.get_run(start.run_index).machine.side;
            let event_times = log.iter_runs().flat_map(|(_, run)| run.events.last());
            let last_event_ms = event_times.fold(0, |last_ms, (time_ms, _)| last_ms.max(*time_ms));
            let is_lost = (log.find_registration_ms(id)).is_some_and(|time_ms| {
                log.history
                    .relays
                    .is_side_lost(side, time_ms, last_event_ms)
            });
            let limit = (check.find_hiding_limit(check.read.ended_ms))
                .or(is_lost.then_some(Limit::ColludersSpanPartition));
            check.report(
                Class::ShowsOmitsRegisteredShow,
                limit,
                format!("exits 0 without the registered show {id}"),
            );
        }
    }
}
