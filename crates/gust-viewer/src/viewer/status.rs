//! A one-shot query for a channel's verified state.

use std::time::Duration;

use gust_log::{CLOCK_TOLERANCE_SECONDS, ChannelId, ConflictProof, VerifiedHeader};
use gust_wire::{Command, Input, Instant, Message, Node, Now, SessionMessage};

use super::Viewer;
use super::session::Session;
use crate::{StartAt, ViewerConfig, ViewerEvent, ViewerWarning};

/// Time for any relay to send the control records. It exceeds that for an unreachable network.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// A channel is offline if no fresh header arrives this long after its control records. That
/// leaves time to insist, and for a relay to fetch the channel.
const HEAD_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for the proof of a header that looks fresh.
const PROOF_TIMEOUT: Duration = Duration::from_secs(4);
/// A channel is live if its head is provably at most this old.
const MAX_HEAD_AGE_MS: i64 = 5000;

/// Finds a channel's state without downloading media. Drive it as a [`Node`] until
/// [`StatusQuery::poll_result`] returns a value.
#[derive(Debug)]
pub struct StatusQuery {
    viewer: Viewer,
    records_at: Option<Instant>,
    /// The smallest offset of a relay's wall clock from this machine's.
    clock_offset_seconds: Option<i64>,
    result: Option<Result<ChannelStatus, ViewerWarning>>,
}

/// What a [`StatusQuery`] verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelStatus {
    /// The state.
    pub state: ChannelState,
    /// The newest header of an unrevoked, unexpired key that a relay announced.
    pub head: Option<VerifiedHeader>,
    /// The revocation floor, or 0 if there is none.
    pub revocation_floor: u64,
    /// The channel's conflict proof, even if a revocation has cleared it.
    pub proof: Option<ConflictProof>,
}

/// The state of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelState {
    /// The publisher answered a challenge, and its head is at most 5 s old.
    Live,
    /// No relay proved that the channel is live.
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
        let mut viewer = Viewer::new(config, seed);
        viewer.watch(now, channel, StartAt::Live);
        if let Some(session) = &mut viewer.session {
            session.is_query = true;
        }
        Self {
            viewer,
            records_at: None,
            clock_offset_seconds: None,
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
                ViewerEvent::Warning(warning) => Some(Err(warning)),
                _ => None,
            });
        let is_overdue = |session: &&Session| {
            !session.has_records && now.instant - session.timeline.started_at() >= ANSWER_TIMEOUT
        };
        let timeout = self
            .viewer
            .session
            .as_ref()
            .filter(is_overdue)
            .map(|_| Err(ViewerWarning::Unanswered));
        if let Some(result) = warning.or(timeout).or_else(|| {
            self.compute_status(now)
                .map(|status| self.check_clock(status))
        }) {
            self.result = Some(result);
            self.viewer.leave();
        }
    }

    /// With a clock that disagrees with every relay's, a live channel would look offline.
    fn check_clock(&self, status: ChannelStatus) -> Result<ChannelStatus, ViewerWarning> {
        match self.clock_offset_seconds {
            Some(offset_seconds)
                if status.state == ChannelState::Offline
                    && offset_seconds.unsigned_abs() > CLOCK_TOLERANCE_SECONDS =>
            {
                Err(ViewerWarning::ClockOffset { offset_seconds })
            }
            _ => Ok(status),
        }
    }

    fn compute_status(&mut self, now: Now) -> Option<ChannelStatus> {
        let session = self
            .viewer
            .session
            .as_ref()
            .filter(|session| session.has_records)?;
        let elapsed = now.instant - *self.records_at.get_or_insert(now.instant);
        let timeline = &session.timeline;
        let head = timeline.window.head().map(|head| &head.header);
        let running_head = head.filter(|head| !head.flags.is_end && timeline.is_fresh(now, head));
        let is_proven = running_head.is_some_and(|head| {
            let bound_ms = timeline
                .clock
                .get_upper_bound_ms(now.instant, head.broadcast);
            bound_ms
                .is_some_and(|bound_ms| bound_ms - head.capture_time_ms as i64 <= MAX_HEAD_AGE_MS)
        });
        let state = if session.control.is_compromised() {
            ChannelState::Compromised
        } else if is_proven {
            ChannelState::Live
        } else {
            let timeout = if running_head.is_some() {
                PROOF_TIMEOUT
            } else {
                HEAD_TIMEOUT
            };
            (elapsed >= timeout).then_some(ChannelState::Offline)?
        };
        Some(ChannelStatus {
            state,
            head: head.cloned(),
            revocation_floor: session.control.floor(),
            proof: session.control.proof().cloned(),
        })
    }
}

impl Node for StatusQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        if let Input::Message {
            message: Message::Session(SessionMessage::Welcome(welcome)),
            ..
        } = &input
        {
            let offset_seconds = (welcome.unix_ms / 1000) as i64 - (now.unix_ms / 1000) as i64;
            let offsets = self
                .clock_offset_seconds
                .into_iter()
                .chain([offset_seconds]);
            self.clock_offset_seconds = offsets.min_by_key(|offset| offset.unsigned_abs());
        }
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
