//! A one-shot query for a channel's verified state.

use std::time::Duration;

use gust_log::{
    ChannelId, ChannelProfile, ConflictProof, ControlRecord, Position, Rendition, VerifiedHeader,
};
use gust_wire::{Command, Input, Instant, Node, Now};

use super::Viewer;
use crate::{AvailableRange, StallReason, StartAt, ViewerConfig, ViewerEvent, ViewerWarning};

/// Time for the relays to show the channel's state, or to stop being busy.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// Headers arrive before the publisher's answer to a challenge, and before the next part with media. A
/// channel with flowing headers is offline only if it stays without those for this long.
const FLOW_TIMEOUT: Duration = Duration::from_secs(3);
/// A channel is live if its head is provably at most this old.
const MAX_HEAD_AGE: Duration = Duration::from_secs(5);

/// Finds a channel's state without downloading media. Drive it as a [`Node`] until
/// [`StatusQuery::poll_result`] returns a value.
#[derive(Debug)]
pub struct StatusQuery {
    viewer: Viewer,
    /// When headers first flowed that did not show the channel to be live.
    flowing_since: Option<Instant>,
    result: Option<Result<ChannelStatus, ViewerWarning>>,
}

/// What a [`StatusQuery`] verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelStatus {
    /// The state.
    pub state: ChannelState,
    /// Why the channel is not live.
    pub reason: Option<StallReason>,
    /// The sequences that can be played, if a relay reported the oldest.
    pub available_range: Option<AvailableRange>,
    /// The newest header of an unrevoked key that a relay announced.
    pub head: Option<VerifiedHeader>,
    /// The streamer's own name and title for the channel.
    pub profile: ChannelProfile,
    /// The renditions of a live stream that has several, the highest first.
    pub renditions: Vec<Rendition>,
    /// The revocation floor, or 0 if there is none.
    pub revocation_floor: u64,
    /// The channel's conflict proof, even if a revocation has cleared it.
    pub proof: Option<ConflictProof>,
}

/// The state of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelState {
    /// The publisher answered a challenge, and its newest media is at most 5 s old.
    Live,
    /// Relays carry the channel, and none showed live media.
    Offline,
    /// Unrevoked keys signed conflicting parts.
    Compromised,
}

impl ChannelState {
    /// Returns the stable name used in JSON output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Offline => "offline",
            Self::Compromised => "compromised",
        }
    }
}

impl StatusQuery {
    /// Starts the query. `seed` must be secret and random.
    pub fn new(now: Now, config: ViewerConfig, channel: ChannelId, seed: [u8; 32]) -> Self {
        Self::with_records(now, config, channel, &[], seed)
    }

    /// Like [`Self::new`], with the floors and proofs among `records`. Invalid ones are ignored.
    pub fn with_records(
        now: Now,
        config: ViewerConfig,
        channel: ChannelId,
        records: &[ControlRecord],
        seed: [u8; 32],
    ) -> Self {
        let mut viewer = Viewer::new(config, seed);
        for record in records {
            let _ = viewer.restore_record(record);
        }
        viewer.start_session(now, channel, StartAt::Live, true);
        Self {
            viewer,
            flowing_since: None,
            result: None,
        }
    }

    /// Returns the result, once.
    pub fn poll_result(&mut self) -> Option<Result<ChannelStatus, ViewerWarning>> {
        self.result.take()
    }

    fn update_result(&mut self, now: Now) {
        let warning =
            std::iter::from_fn(|| self.viewer.poll_event()).find_map(|event| match event {
                // The search for a running relay goes on until the query is overdue.
                ViewerEvent::Warning(ViewerWarning::Unreachable) => None,
                ViewerEvent::Warning(warning) => Some(Err(warning)),
                _ => None,
            });
        if let Some(StallReason::Delayed | StallReason::EncoderStopped) = self.viewer.stall_reason()
        {
            self.flowing_since.get_or_insert(now.instant);
        }
        if let Some(result) = warning.or_else(|| self.compute_status(now)) {
            self.result = Some(result);
            self.viewer.leave();
        }
    }

    /// Returns whether most of the relays that have answered block the channel.
    fn is_mostly_blocked(&self) -> bool {
        let pool = &self.viewer.pool;
        pool.count_links(|link| link.subscription.is_blocked()) * 2
            > pool.count_links(|link| link.subscription.has_answered())
    }

    fn compute_status(&self, now: Now) -> Option<Result<ChannelStatus, ViewerWarning>> {
        let session = self.viewer.session.as_ref()?;
        let (timeline, diagnosis) = (session.timeline(), session.diagnosis());
        let is_overdue = now.instant - timeline.started_at() >= ANSWER_TIMEOUT;
        let is_live = timeline.window.iter_from(Position::default()).any(|slot| {
            let bound_ms = timeline
                .clock
                .get_upper_bound_ms(now.instant, slot.header.broadcast);
            slot.header.length > 0
                && bound_ms.is_some_and(|bound_ms| {
                    bound_ms - slot.header.capture_time_ms as i64 <= MAX_HEAD_AGE.as_millis() as i64
                })
        }) && diagnosis
            .newest_header()
            .is_some_and(|head| !head.flags.is_end);
        let manifest = timeline.renditions.manifest();
        let needs_manifest = manifest.is_none()
            && diagnosis
                .newest_header()
                .is_some_and(|head| head.rendition_count() > 0);
        let (state, reason) = match diagnosis.reason() {
            _ if !session.has_records() && !is_overdue => return None,
            Some(StallReason::Unreachable) => {
                return is_overdue.then_some(Err(ViewerWarning::Unreachable));
            }
            reason if session.control().is_compromised() => (ChannelState::Compromised, reason),
            _ if is_live && needs_manifest && !is_overdue => return None,
            _ if session.has_records() && is_live => (ChannelState::Live, None),
            _ if self
                .flowing_since
                .is_some_and(|since| now.instant < since + FLOW_TIMEOUT) =>
            {
                return None;
            }
            None | Some(StallReason::RelaysBusy) if !is_overdue => return None,
            // The search among blocking relays has used up the time.
            None | Some(StallReason::RelaysBusy) if self.is_mostly_blocked() => {
                return Some(Err(ViewerWarning::NotAdmitted));
            }
            Some(StallReason::RelaysBusy)
                if session.has_records() || diagnosis.has_busy_relay(now.instant) =>
            {
                return Some(Err(ViewerWarning::Busy));
            }
            // The records are known, but the reason is not: no relay that carries the channel has reached a home.
            None if session.has_records() && diagnosis.has_lasting_carrier(now.instant) => {
                (ChannelState::Offline, None)
            }
            None | Some(StallReason::RelaysBusy) => return Some(Err(ViewerWarning::Unanswered)),
            reason => (ChannelState::Offline, reason),
        };
        Some(Ok(ChannelStatus {
            state,
            reason,
            available_range: diagnosis
                .get_available_range()
                .filter(|_| diagnosis.has_oldest_sequence()),
            head: diagnosis.newest_header().cloned(),
            profile: session.control().profile(),
            renditions: manifest.map_or_else(Vec::new, |manifest| manifest.renditions.clone()),
            revocation_floor: session.control().floor(),
            proof: session.control().proof().cloned(),
        }))
    }
}

impl Node for StatusQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.viewer.handle_input(now, input);
        self.update_result(now);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.viewer.handle_timeout(now);
        self.update_result(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.viewer.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.viewer.poll_command()
    }
}
