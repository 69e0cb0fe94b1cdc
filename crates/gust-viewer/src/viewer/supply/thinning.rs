//! Spares the standby most of its headers while the source is punctual. A header costs a relay nearly
//! as much as a part.
//!
//! The stream's pace says when the next part is due. If the source is late with it, the standby is asked
//! for every header again, one round trip before the hedge would be sent. So a standby is thinned only
//! if it is near enough for that. See `journal/standby-headers.md`.

use std::time::Duration;

use gust_log::{ChannelId, Position};
use gust_wire::schedule::Scheduler;
use gust_wire::{ConnectionId, Instant, LiveMessage};

use crate::viewer::link::Link;
use crate::viewer::pool::Pool;
use crate::viewer::timeline::Timeline;

/// How long the source must have been punctual.
const FIRST_PROBATION: Duration = Duration::from_secs(2);
/// The same once thinning has been ended. It limits the messages of a viewer in a lasting fault.
const LATER_PROBATION: Duration = Duration::from_secs(4);
/// A source that trails the standby by more may have to be replaced, which takes every header.
const MAX_SOURCE_LATENESS: Duration = Duration::from_millis(60);
/// Allowance for the jitter of one part or reply.
const JITTER: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct Thinning {
    channel: ChannelId,
    punctual_since: Option<Instant>,
    probation: Duration,
    /// The schedule as of the previous update.
    schedule: Option<Schedule>,
    thinned: Option<ConnectionId>,
    /// The schedule that the source last missed while a standby was thinned.
    missed: Option<Schedule>,
}

/// The expected times of the part after the source's newest.
#[derive(Clone, Copy, Debug)]
struct Schedule {
    standby: ConnectionId,
    head: Position,
    /// When a standby would announce it.
    announced_at: Instant,
    /// When the standby must be asked, so that its reply is in time for the hedge.
    resume_at: Instant,
    /// A header that arrives by then was already at the standby.
    replied_at: Instant,
}

impl Thinning {
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            punctual_since: None,
            probation: FIRST_PROBATION,
            schedule: None,
            thinned: None,
            missed: None,
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.thinned
            .and(self.schedule.map(|schedule| schedule.resume_at))
    }

    /// Thins or resumes the standby's headers. Call it after each input and timeout.
    pub fn update_standby(
        &mut self,
        now: Instant,
        scheduler: &Scheduler,
        timeline: &Timeline,
        pool: &mut Pool,
    ) {
        let schedule = compute_schedule(now, scheduler, timeline, pool);
        let previous = std::mem::replace(&mut self.schedule, schedule);
        let is_late = |schedule: &Schedule| now >= schedule.resume_at;
        // A thinned standby needs no message for a late part that has arrived meanwhile.
        let has_lapsed = self.thinned.is_none() && previous.as_ref().is_some_and(is_late);
        let standby = (schedule.filter(|schedule| !is_late(schedule) && !has_lapsed))
            .map(|schedule| schedule.standby);
        if let Some(thinned) = self.thinned.take_if(|thinned| Some(*thinned) != standby) {
            self.missed = schedule.filter(is_late);
            (self.punctual_since, self.probation) = (None, LATER_PROBATION);
            self.resume_headers(thinned, timeline, pool);
        }
        self.punctual_since = standby.and(self.punctual_since.or(Some(now)));
        if let Some((connection, since)) = standby.zip(self.punctual_since)
            && self.thinned.is_none()
            && now - since >= self.probation
        {
            self.thinned = Some(connection);
            (pool.outbox).send_control(connection, LiveMessage::ThinHeaders(self.channel));
        }
    }

    /// Returns when the standby would have sent the header at `position`, if thinning delayed it.
    pub fn find_announcement_time(
        &self,
        now: Instant,
        link: &Link,
        position: Position,
    ) -> Option<Instant> {
        let missed = self.missed?;
        (link.connection == missed.standby && position > missed.head && now <= missed.replied_at)
            .then_some(missed.announced_at)
    }

    fn resume_headers(&self, connection: ConnectionId, timeline: &Timeline, pool: &mut Pool) {
        let is_thinned = |link: &Link| link.connection == connection && link.is_standby();
        if pool.count_links(is_thinned) > 0 {
            let scheduled = self.missed.map(|missed| missed.head);
            let released = timeline.last_header().map(|last| last.position);
            let (channel, head) = (self.channel, scheduled.or(released).unwrap_or_default());
            let message = LiveMessage::ResumeHeaders { channel, head };
            pool.outbox.send_control(connection, message);
        }
    }
}

/// Returns `None` unless one source delivers every part, and its only standby may be thinned.
fn compute_schedule(
    now: Instant,
    scheduler: &Scheduler,
    timeline: &Timeline,
    pool: &Pool,
) -> Option<Schedule> {
    let source = scheduler.source().filter(|source| {
        scheduler.is_settled() && source.lateness() <= MAX_SOURCE_LATENESS && !source.is_overdue()
    })?;
    let (head, _) = source.head()?;
    let mut standbys = pool.links.iter().filter(|link| link.is_standby());
    let standby = standbys.next().filter(|link| {
        (scheduler.find_peer(link.connection)).is_some_and(|peer| peer.is_announcing(now))
    })?;
    let round_trip = standby.round_trip();
    let margin = source.get_push_timeout().checked_sub(round_trip)?;
    let announced_at =
        timeline.window.get_announcement_time(now, head) + timeline.pace.part_duration();
    let is_eligible = standbys.next().is_none()
        && margin >= source.lateness() + JITTER
        && timeline.get_first_missing() > Some(head);
    is_eligible.then_some(Schedule {
        standby: standby.connection,
        head,
        announced_at,
        resume_at: announced_at + margin,
        replied_at: announced_at + margin + round_trip * 3 / 2 + JITTER,
    })
}
