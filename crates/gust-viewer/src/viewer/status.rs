//! A one-shot query of a channel's verified state.
//!
//! A viewer that requests no media seeks a freshness proof, while a [`RecordQuery`] reads what the streamer has
//! signed about its shows. A timeout only ends the search: without one of the two, the result is unconfirmed.

use std::time::Duration;

use gust_log::{
    BroadcastSet, BroadcastState, ChannelId, ChannelProfile, ConflictProof, ControlRecord,
    IDENTITY_SERIAL, MergedBroadcast, Position, RECORD_LIFETIME, Rendition, Show, SignedHeader,
    VerifiedHeader,
};
use gust_wire::{Command, ConnectionId, Input, Instant, Node, Now, QuorumError, RegistrarRefusal};

use super::Viewer;
use super::session::Session;
use crate::{
    AvailableRange, RecordQuery, StallReason, StartAt, ViewerConfig, ViewerEvent, ViewerWarning,
};

/// Time for the relays to show the channel's state, or to stop being busy.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// A channel is live if its head is provably at most this old. Relays resume an interrupted stream within it.
const MAX_HEAD_AGE: Duration = Duration::from_secs(5);
/// Headers flow before the next part with media, so an encoder has stopped only after this long.
const FLOW_TIMEOUT: Duration = Duration::from_secs(3);
/// Relays that are starting are asked for this long, so that the last round ends within [`ANSWER_TIMEOUT`].
const RETRY_DURATION: Duration = Duration::from_secs(6);
/// Longest wait for a relay's head once the records show a closed show. A show that is a second old has no record yet.
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);

/// Finds a channel's state without downloading media. Drive it as a [`Node`] until
/// [`StatusQuery::poll_result`] returns a value.
#[derive(Debug)]
pub struct StatusQuery {
    viewer: Viewer,
    records: RecordQuery,
    /// When `records` ended, and the shows that it found, newest first.
    listing: Option<(Instant, Vec<Show>)>,
    needs_head: bool,
    /// When headers without media first flowed.
    flowing_since: Option<Instant>,
    result: Option<Result<ChannelStatus, ViewerWarning>>,
}

/// What a [`StatusQuery`] verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelStatus {
    /// The state.
    pub state: ChannelState,
    /// Whether signed statements prove `state`. Only [`ChannelState::Offline`] can lack them.
    pub confirmation: Result<(), StatusDoubt>,
    /// Whether a read quorum has sent the channel's records, so that no revocation is unknown.
    pub quorum: Result<(), QuorumError>,
    /// Why the channel is not live.
    pub reason: Option<StallReason>,
    /// The newest registered show of an unrevoked key.
    pub show: Option<Show>,
    /// The sequences that can be played, if a relay reported the oldest.
    pub available_range: Option<AvailableRange>,
    /// The newest header of an unrevoked key that a relay announced, unless a record counts a later segment.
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
    /// No relay showed live media.
    Offline,
    /// Unrevoked keys signed conflicting parts.
    Compromised,
}

/// Why a channel may be live although no relay showed live media.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatusDoubt {
    /// There was no read quorum.
    #[error("a newer show may exist: {0}")]
    NoQuorum(QuorumError),
    /// The streamer has signed no end, and answered no challenge in time.
    #[error("the newest show has no signed end, so its publisher may be stopped or only cut off")]
    OpenShow,
    /// An exported key is broadcasting, and there was no read quorum.
    #[error("an exported key is broadcasting, and may be revoked: {0}")]
    ExportedKey(QuorumError),
}

/// A state, its reason and its confirmation.
type Verdict = (ChannelState, Option<StallReason>, Result<(), StatusDoubt>);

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

impl ChannelStatus {
    /// Returns the highest sequence that the head or a record shows.
    pub fn find_head_sequence(&self) -> Option<u64> {
        let head_sequence = self.head.as_ref().map(|head| head.position.sequence);
        head_sequence.max(self.show.as_ref().and_then(find_last_sequence))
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
        let mut viewer = Viewer::new(config.clone(), seed);
        let mut query = Self {
            records: RecordQuery::new(now.instant, &config, channel, viewer.pool.rng.fork())
                .with_further_seeds(&config)
                .with_retry_duration(RETRY_DURATION),
            viewer,
            listing: None,
            needs_head: false,
            flowing_since: None,
            result: None,
        };
        query.start_session(now, channel, records);
        query
    }

    /// Waits for [`ChannelStatus::head`] also if the records decide the state.
    #[must_use]
    pub fn with_head(self) -> Self {
        Self {
            needs_head: true,
            ..self
        }
    }

    /// Returns the result, once.
    pub fn poll_result(&mut self) -> Option<Result<ChannelStatus, ViewerWarning>> {
        self.result.take()
    }

    fn start_session(&mut self, now: Now, channel: ChannelId, records: &[ControlRecord]) {
        for record in records {
            let _ = self.viewer.restore_record(record);
        }
        self.viewer.start_session(now, channel, StartAt::Live, true);
    }

    fn advance_records(&mut self, now: Now) {
        let outbox = &mut self.viewer.pool.outbox;
        let (None, Some(session)) = (&self.listing, &self.viewer.session) else {
            return;
        };
        let Some(result) = self.records.advance_query(now.instant, outbox) else {
            return;
        };
        let is_overdue = now.instant - session.timeline().started_at() >= ANSWER_TIMEOUT;
        // The client's own link may have been down.
        if result.is_err()
            && self.records.round().count_answers() == 0
            && session.has_records()
            && !is_overdue
        {
            self.records.restart_query(now.instant, outbox);
            self.records.advance_query(now.instant, outbox);
            if self.records.result().is_none() {
                return;
            }
        }
        let round = self.records.round();
        let (mut control, records) = (session.control().clone(), round.control().to_records());
        let improved = (records.iter()).filter(|record| control.apply_record(record) == Ok(true));
        let is_improved = improved.count() > 0;
        self.listing = Some((now.instant, round.records().list_shows(control.floor())));
        if is_improved {
            self.start_session(now, control.channel(), &records);
        }
    }

    fn update_result(&mut self, now: Now) {
        self.advance_records(now);
        let warning =
            std::iter::from_fn(|| self.viewer.poll_event()).find_map(|event| match event {
                // The verdict accounts for these, with what the registrars answer.
                ViewerEvent::Warning(ViewerWarning::Unreachable | ViewerWarning::NotAdmitted) => {
                    None
                }
                ViewerEvent::Warning(warning) => Some(Err(warning)),
                _ => None,
            });
        if self.viewer.stall_reason() == Some(StallReason::EncoderStopped) {
            self.flowing_since.get_or_insert(now.instant);
        }
        if let Some(result) = warning.or_else(|| self.compute_status(now.instant)) {
            self.result = Some(result);
            (self.records).close_connections(now.instant, &mut self.viewer.pool.outbox);
            self.viewer.leave();
        }
    }

    fn compute_status(&self, now: Instant) -> Option<Result<ChannelStatus, ViewerWarning>> {
        let session = self.viewer.session.as_ref()?;
        let (control, diagnosis) = (session.control(), session.diagnosis());
        let (result, quorum) = self.judge_state(now, session).zip(self.records.result())?;
        Some(result.map(|(state, reason, confirmation)| {
            let shows = self.records.round().records().list_shows(control.floor());
            let show = (shows.into_iter())
                .find(|show| !show.is_revoked() && reason != Some(StallReason::Unconfirmed));
            let is_current = |head: &&VerifiedHeader| {
                state == ChannelState::Live
                    || Some(head.position.sequence) >= show.as_ref().and_then(find_last_sequence)
            };
            let manifest = session.timeline().renditions.manifest();
            let profile = match &show {
                _ if quorum.is_err() && session.get_profile() != control.profile() => {
                    session.get_profile()
                }
                Some(show) => control.get_show_profile(show.id(), show.title().unwrap_or_default()),
                None => control.profile(),
            };
            ChannelStatus {
                state,
                confirmation,
                quorum,
                reason,
                available_range: (diagnosis.get_available_range())
                    .filter(|_| diagnosis.has_oldest_sequence()),
                head: diagnosis.newest_header().filter(is_current).cloned(),
                show,
                profile,
                renditions: manifest.map_or_else(Vec::new, |manifest| manifest.renditions.clone()),
                revocation_floor: control.floor(),
                proof: control.proof().cloned(),
            }
        }))
    }

    /// Returns `None` while further answers may change the verdict.
    fn judge_state(
        &self,
        now: Instant,
        session: &Session,
    ) -> Option<Result<Verdict, ViewerWarning>> {
        let ((listed_at, shows), quorum) = self.listing.as_ref().zip(self.records.result())?;
        let (control, diagnosis) = (session.control(), session.diagnosis());
        let elapsed = now - session.timeline().started_at();
        let is_overdue = elapsed >= ANSWER_TIMEOUT;
        let (head, reason) = (diagnosis.newest_header(), diagnosis.reason());
        let is_blocked = reason == Some(StallReason::NotAdmitted);
        let confirm = |state, reason| Some(Ok((state, reason, Ok(()))));

        if quorum == Err(QuorumError::Refused(RegistrarRefusal::NotAdmitted))
            || quorum.is_err() && is_blocked
        {
            return Some(Err(ViewerWarning::NotAdmitted));
        }
        if quorum.is_err() && !session.has_records() {
            return is_overdue.then_some(Err(match reason {
                Some(StallReason::Unreachable) => ViewerWarning::Unreachable,
                _ if diagnosis.has_busy_relay(now) => ViewerWarning::Busy,
                _ => ViewerWarning::Unanswered,
            }));
        }
        if control.floor() == u64::MAX {
            return confirm(ChannelState::Offline, Some(StallReason::Retired));
        }
        if control.is_compromised() {
            return confirm(ChannelState::Compromised, Some(StallReason::Compromised));
        }
        let is_running = head.is_some_and(|head| !head.flags.is_end);
        if let Err(error) = quorum
            && error != QuorumError::Pinned
            && is_running
            && has_fresh_header(now, session, |header| {
                header.delegation.may_sign_freshness()
            })
        {
            let (reason, doubt) = (StallReason::Unconfirmed, StatusDoubt::ExportedKey(error));
            return Some(Ok((ChannelState::Offline, Some(reason), Err(doubt))));
        }
        if is_running && has_fresh_header(now, session, |header| header.length > 0) {
            let needs_manifest = session.timeline().renditions.manifest().is_none()
                && head.is_some_and(|head| head.rendition_count() > 0);
            return confirm(ChannelState::Live, None).filter(|_| is_overdue || !needs_manifest);
        }
        if is_running
            && reason == Some(StallReason::EncoderStopped)
            && let Some(since) = self.flowing_since
            && has_fresh_header(now, session, |_| true)
        {
            // The publisher answers, so this wait may outlast `ANSWER_TIMEOUT`.
            return confirm(ChannelState::Offline, reason).filter(|_| now - since >= FLOW_TIMEOUT);
        }

        let unix_ms = self.records.round().estimate_unix_ms(now);
        let end = find_signed_end(
            (shows, self.records.round().records()),
            head,
            control.floor(),
            unix_ms,
        );
        let is_silent = matches!(
            reason,
            Some(
                StallReason::NotLiveYet
                    | StallReason::Ended
                    | StallReason::StreamerOffline
                    | StallReason::Revoked
                    | StallReason::NotAdmitted
            )
        );
        let is_settled = match end {
            SignedEnd::Announced => true,
            SignedEnd::Recorded(_) if !is_running => {
                is_silent || !self.needs_head && now - *listed_at >= HEAD_TIMEOUT
            }
            SignedEnd::Recorded(_) | SignedEnd::NoShow => is_silent,
            SignedEnd::Missing => is_silent && elapsed >= MAX_HEAD_AGE,
        };
        let reason = match end {
            SignedEnd::Announced => Some(StallReason::Ended),
            SignedEnd::Recorded(_) if self.needs_head && is_blocked => reason,
            SignedEnd::Recorded(reason) => Some(reason),
            // Video without a record may be stored, so only a relay that carries the channel can deny that.
            SignedEnd::NoShow if matches!(quorum, Ok(()) | Err(QuorumError::Pinned)) => {
                reason.filter(|_| is_silent && !is_blocked)
            }
            SignedEnd::NoShow | SignedEnd::Missing => reason
                .filter(|reason| !matches!(reason, StallReason::NotLiveYet | StallReason::Ended)),
        };
        let confirmation = match (quorum, end) {
            (Err(error), _) => Err(StatusDoubt::NoQuorum(error)),
            (Ok(()), SignedEnd::Missing) => Err(StatusDoubt::OpenShow),
            (Ok(()), _) => Ok(()),
        };
        (is_settled || is_overdue).then_some(Ok((ChannelState::Offline, reason, confirmation)))
    }
}

/// What the streamer has signed about the end of its newest broadcast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SignedEnd {
    /// The head is its end marker.
    Announced,
    /// A record closes it, or its key is revoked.
    Recorded(StallReason),
    Missing,
    /// No broadcast of the last four hours is known.
    NoShow,
}

/// `shows` are those of `records`, newest first. `unix_ms` is the relays' time.
fn find_signed_end(
    (shows, records): (&[Show], &BroadcastSet),
    head: Option<&VerifiedHeader>,
    floor: u64,
    unix_ms: Option<u64>,
) -> SignedEnd {
    let broadcasts = || shows.iter().flat_map(Show::broadcasts);
    let is_revoked = |broadcast: &&MergedBroadcast| broadcast.record.serial() < floor;
    let newest = (broadcasts().filter(|broadcast| !is_revoked(broadcast)))
        .max_by_key(|broadcast| broadcast.id());
    let newest_id = newest.map(|broadcast| broadcast.id());
    let is_unexpired = |head: &&VerifiedHeader| {
        unix_ms.is_none_or(|unix_ms| {
            unix_ms / 1000 < head.position.sequence + RECORD_LIFETIME.as_secs()
        })
    };
    match (head.filter(is_unexpired), newest) {
        (Some(head), _) if head.flags.is_end && Some(head.broadcast) >= newest_id => {
            SignedEnd::Announced
        }
        (Some(head), _) if Some(head.broadcast) > newest_id => SignedEnd::Missing,
        (_, Some(newest)) if newest.state < BroadcastState::Aborted => {
            match has_revoked_encoder(records, newest, floor) {
                true => SignedEnd::Recorded(StallReason::Revoked),
                false => SignedEnd::Missing,
            }
        }
        _ if broadcasts().any(|broadcast| Some(broadcast.id()) > newest_id) => {
            SignedEnd::Recorded(StallReason::Revoked)
        }
        (_, Some(newest)) if newest.state == BroadcastState::Ended => {
            SignedEnd::Recorded(StallReason::Ended)
        }
        (_, Some(_)) => SignedEnd::Recorded(StallReason::StreamerOffline),
        (_, None) => SignedEnd::NoShow,
    }
}

/// Returns whether only a vouch spares `broadcast` from the revocation of its exported key, so that it cannot continue.
fn has_revoked_encoder(records: &BroadcastSet, broadcast: &MergedBroadcast, floor: u64) -> bool {
    let versions = (records.iter_records()).filter(|record| record.broadcast == broadcast.id());
    let (revoked, unrevoked): (Vec<_>, Vec<_>) =
        versions.partition(|record| record.serial() < floor);
    !revoked.is_empty()
        && (unrevoked.iter())
            .all(|record| record.delegation.precedence() == (IDENTITY_SERIAL, true))
}

/// Returns the highest sequence of `show` that an unrevoked statement counts.
fn find_last_sequence(show: &Show) -> Option<u64> {
    let unrevoked = (show.broadcasts().iter()).filter(|broadcast| !broadcast.is_revoked);
    unrevoked
        .filter_map(|broadcast| broadcast.sequences().max())
        .max()
}

/// Returns whether a freshness proof shows that a header which matches `predicate` is at most [`MAX_HEAD_AGE`] old.
fn has_fresh_header(
    now: Instant,
    session: &Session,
    predicate: impl Fn(&SignedHeader) -> bool,
) -> bool {
    let timeline = session.timeline();
    timeline.window.iter_from(Position::default()).any(|slot| {
        let bound_ms = (timeline.clock).get_upper_bound_ms(now, slot.header.broadcast);
        predicate(&slot.header)
            && bound_ms.is_some_and(|bound_ms| {
                bound_ms - slot.header.capture_time_ms as i64 <= MAX_HEAD_AGE.as_millis() as i64
            })
    })
}

impl Node for StatusQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        let outbox = &mut self.viewer.pool.outbox;
        if let Some(input) = self.records.handle_input(now.instant, input, outbox) {
            self.viewer.handle_input(now, input);
        }
        self.update_result(now);
    }

    fn handle_partial_frame(&mut self, now: Now, connection: ConnectionId, _byte_count: usize) {
        self.records.handle_partial_frame(now.instant, connection);
    }

    fn get_refusal_channel(&self) -> Option<ChannelId> {
        self.viewer.channel()
    }

    fn handle_refusal_records(&mut self, now: Now, records: &[ControlRecord]) {
        self.viewer.handle_refusal_records(now, records);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.viewer.handle_timeout(now);
        self.update_result(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let timeout = self.viewer.poll_timeout()?;
        Some((self.records.poll_timeout()).map_or(timeout, |other| other.min(timeout)))
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.viewer.poll_command()
    }
}
