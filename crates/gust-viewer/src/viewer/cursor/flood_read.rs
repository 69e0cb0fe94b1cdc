//! Reads a channel's broadcast records from the viewer's own control relays.
//!
//! Every relay holds every record, so an audience's reads spread over the network as its control links do. None
//! goes to the channel's holders or registrars.

use std::time::Duration;

use gust_log::{BroadcastSet, ChannelId};
use gust_wire::{
    BroadcastMessage, ConnectionId, Instant, RecordId, RecordRequest, RegistrarAnswer,
};

use crate::Playback;
use crate::viewer::key_gate::compute_records_timeout;
use crate::viewer::link::{Link, REPLY_TIMEOUT};
use crate::viewer::pool::Pool;
use crate::viewer::timeline::Timeline;

/// Time for the relays to answer.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);
/// The interval between reads doubles from the first of these to the second.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(16);

/// Why records are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadDemand {
    /// A record may appear. One relay is asked at a time.
    Poll,
    /// A decision needs every record that was known at this time. All control relays are asked.
    Confirm(Instant),
}

#[derive(Debug, Default)]
pub struct FloodRead {
    current: Option<Box<Read>>,
    /// When the last finished read of all relays began.
    attempted_at: Option<Instant>,
    /// When the last such read began that enough of them confirmed.
    confirmed_at: Option<Instant>,
    /// When the viewer was last stopped or cut off, and so may have missed headers.
    interrupted_at: Option<Instant>,
    /// When the last read began that any relay answered.
    answered_at: Option<Instant>,
    /// When the last read began in which a relay listed the channel's registrars, and whether the viewer has a link to one.
    registrar_link: Option<(Instant, bool)>,
    next_read_at: Instant,
    interval: Duration,
}

#[derive(Debug)]
struct Read {
    request_id: u32,
    demand: ReadDemand,
    started_at: Instant,
    awaited: Vec<ConnectionId>,
    confirmation_count: usize,
}

impl FloodRead {
    pub fn record_interruption(&mut self, now: Instant) {
        self.interrupted_at = Some(now);
        self.reset_interval(now);
    }

    pub fn interrupted_at(&self) -> Option<Instant> {
        self.interrupted_at
    }

    pub fn confirmed_at(&self) -> Option<Instant> {
        self.confirmed_at
    }

    /// Makes the next reads frequent, because the publisher is expected to sign a record.
    pub fn reset_interval(&mut self, now: Instant) {
        self.interval = Duration::ZERO;
        self.next_read_at = self.next_read_at.min(now + MIN_INTERVAL);
    }

    /// Returns whether the records make up for the last interruption.
    pub fn is_current(&self) -> bool {
        self.confirmed_at >= self.interrupted_at
    }

    /// Returns whether a read that began at or after `instant` has finished, confirmed or not.
    pub fn has_read_since(&self, instant: Instant) -> bool {
        self.attempted_at >= Some(instant)
    }

    /// Returns whether a read from `instant` on shows that the viewer has no link to a registrar.
    pub fn lacks_registrar_link(&self, instant: Instant) -> bool {
        (self.registrar_link)
            .is_some_and(|(started_at, has_link)| started_at >= instant && !has_link)
    }

    /// Returns whether the first read after an interruption has yet to finish.
    pub fn is_catching_up(&self, now: Instant) -> bool {
        (self.interrupted_at).is_some_and(|since| self.is_reading_since(now, since))
    }

    /// Returns whether the first read from `since` on has yet to finish.
    pub fn is_reading_since(&self, now: Instant, since: Instant) -> bool {
        !self.has_read_since(since) && now - since < REPLY_TIMEOUT + READ_TIMEOUT
    }

    /// Returns whether the playing broadcast may have continued during an outage of the viewer.
    pub fn has_missed_headers(&self, timeline: &Timeline) -> bool {
        self.interrupted_at >= Some(timeline.released_at()) && !timeline.has_reached_end()
    }

    /// Finishes the read that is complete, and starts one if `demand` makes it due.
    pub fn poll_read(
        &mut self,
        now: Instant,
        demand: Option<ReadDemand>,
        (channel, known): (ChannelId, &BroadcastSet),
        pool: &mut Pool,
    ) {
        self.finish_read(now, pool);
        let demand = match demand.max(demand.and(self.interrupted_at.map(ReadDemand::Confirm))) {
            Some(ReadDemand::Confirm(since)) if self.confirmed_at < Some(since) => {
                ReadDemand::Confirm(since)
            }
            Some(_) => ReadDemand::Poll,
            None => return,
        };
        let is_first = matches!(demand, ReadDemand::Confirm(since) if !self.has_read_since(since));
        if self.current.is_some() || !is_first && now < self.next_read_at {
            return;
        }
        // A relay's answer to the subscription brings the raid notice, which must precede any end.
        let is_ready =
            |link: &Link| link.is_control() && link.is_responsive(now) && link.has_replied();
        let mut awaited =
            Vec::from_iter(pool.filter_links(is_ready).map(|(_, link)| link.connection));
        if demand == ReadDemand::Poll {
            awaited = Vec::from_iter(pool.rng.choice(awaited));
        } else if awaited.len() * 2 <= pool.control_link_target() && !is_alone_for_long(now, demand)
        {
            return;
        }
        let request = RecordRequest {
            channel,
            request_id: pool.rng.u32(..),
            known_ids: (known
                .iter_records()
                .map(|record| RecordId::from_record(record)))
            .take(gust_log::MAX_CHANNEL_RECORD_COUNT)
            .collect(),
            needs_registrars: demand != ReadDemand::Poll
                && pool.config.playback == Playback::Streamed,
        };
        for &connection in &awaited {
            (pool.outbox).send_control(connection, BroadcastMessage::GetRecords(request.clone()));
        }
        self.current = (!awaited.is_empty()).then(|| {
            Box::new(Read {
                request_id: request.request_id,
                demand,
                started_at: now,
                awaited,
                confirmation_count: 0,
            })
        });
    }

    /// Returns whether the current read has `request_id`, and lacks the answer on `connection`.
    pub fn is_awaited(&self, connection: ConnectionId, request_id: u32) -> bool {
        (self.current.as_ref())
            .is_some_and(|read| read.request_id == request_id && read.awaited.contains(&connection))
    }

    /// Records an answer that [`Self::is_awaited`].
    pub fn record_answer(
        &mut self,
        connection: ConnectionId,
        answer: &RegistrarAnswer,
        pool: &Pool,
    ) {
        if let Some(read) = &mut self.current {
            if !answer.registrars.is_empty() {
                let mut relays = pool.links.iter().filter_map(Link::relay);
                let has_link = relays.any(|relay| answer.registrars.contains(&relay));
                self.registrar_link = self.registrar_link.max(Some((read.started_at, has_link)));
            }
            read.awaited.retain(|&awaited| awaited != connection);
            read.confirmation_count += usize::from(answer.refusal.is_none());
            self.answered_at = Some(read.started_at);
        }
    }

    pub fn answered_at(&self) -> Option<Instant> {
        self.answered_at
    }

    /// Relays that withhold records answer first, so the others get their round trip even after a majority.
    fn finish_read(&mut self, now: Instant, pool: &mut Pool) {
        let Some(read) = &self.current else {
            return;
        };
        let has_majority = read.confirmation_count * 2 > pool.control_link_target();
        let is_awaited = |link: &Link| {
            let timeout = if has_majority {
                compute_records_timeout(link)
            } else {
                READ_TIMEOUT
            };
            read.awaited.contains(&link.connection) && now - read.started_at < timeout
        };
        if pool.links.iter().any(is_awaited) {
            return;
        }
        if read.demand != ReadDemand::Poll {
            self.attempted_at = Some(read.started_at);
            if has_majority || read.confirmation_count > 0 && is_alone_for_long(now, read.demand) {
                self.confirmed_at = Some(read.started_at);
            }
        }
        self.interval = (self.interval * 2).clamp(MIN_INTERVAL, MAX_INTERVAL);
        self.next_read_at = now + self.interval.mul_f64(0.5 + pool.rng.f64() / 2.0);
        self.current = None;
    }
}

/// Returns whether the other control relays have had their time to connect.
fn is_alone_for_long(now: Instant, demand: ReadDemand) -> bool {
    matches!(demand, ReadDemand::Confirm(since) if now - since >= REPLY_TIMEOUT)
}
