//! The records of one viewer session, compressed as they are appended.
//!
//! Consecutive plays that link to each other are stored as one [`PlayRun`]: its two ends, a
//! fingerprint of every played part, and two bytes of timing per play. The checker restores the
//! parts by following the links in the signing log. If the fingerprints then differ, the viewer
//! played something that was not signed.

use serde::{Deserialize, Serialize};

use super::{
    ChannelRank, Digest, KeySerial, Part, Position, RelayIndex, SessionIndex, SiteIndex, Time,
};

/// The resolution of play times within a run. 16 bits of it span 6.5 s.
const PLAY_TIME_UNIT: Time = 100;

/// What the harness knows about a session before it starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionInfo {
    /// The session's index in the workload plan.
    pub session: SessionIndex,
    /// The client. Sessions of one client share their revocation set.
    pub client: u32,
    /// The channel asked for.
    pub channel: ChannelRank,
    /// The client's site.
    pub site: SiteIndex,
    /// The index of the client's class of last mile.
    pub link_class: u8,
    /// The session is part of a raid.
    pub is_raider: bool,
    /// The saved segment from which the session plays, instead of the live edge.
    pub rewind_sequence: Option<u64>,
    /// The client writes to a file, so a part counts as displayed when it is released.
    #[serde(default)]
    pub is_lossless: bool,
    /// The scheduled time of joining, before any lookup or connection.
    pub join_time: Time,
    /// The client came through a share link, so it was also given the seed relays.
    pub follows_link: bool,
    /// The relays that the client was given.
    pub bootstrap_relays: Vec<RelayIndex>,
}

/// The state that a viewer reports. A session begins in `Starting`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(
    missing_docs,
    reason = "the variants are the product's documented states"
)]
pub enum ViewerState {
    Starting,
    Live,
    Rewind,
    Stalled,
    Ended,
    Revoked,
    Compromised,
}

/// One observation of a viewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ViewerRecord {
    /// A part, empty or not, was released for display. The checker displays it at real speed:
    /// at this time, or when the part before it has finished, whichever is later.
    Play(Part),
    /// The inclusive range was declared missing. See [`Position::END_OF_SEGMENT`].
    Gap { first: Position, last: Position },
    /// The viewer told the player to drop its buffer. This is an explicit discontinuity.
    Flush,
    /// The viewer reported a state.
    State(ViewerState),
    /// The viewer has used this relay: the parts played from now on came from it.
    Source { relay: RelayIndex },
    /// The viewer received a header. Only needed for channels with a leak or an equivocation.
    Got { header: Digest },
    /// The viewer received a revocation of every key below `floor`.
    Learn { floor: KeySerial },
    /// The viewer received or built a conflict proof that consists of these two headers.
    Proof { headers: [Digest; 2] },
    /// The session ended. Without this record it lasts to the end of load.
    Leave,
    /// A connection to `relay` opened or closed. Only needed for channels that an event names.
    Link { relay: RelayIndex, is_open: bool },
    /// The plays from now on are of the rendition with this index, and their `payload` is that of
    /// its [`super::Slice`]. A session starts with 0.
    Rendition { index: u8 },
}

/// The compressed records of one session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionLog {
    /// The session's fixed attributes.
    pub info: SessionInfo,
    pub(crate) entries: Vec<(Time, Entry)>,
    /// `Source`, `Link` and `Got` records are kept apart, so that they do not split play runs.
    pub(crate) sources: Vec<(Time, RelayIndex)>,
    pub(crate) received_headers: Vec<(Time, Digest)>,
    pub(crate) links: Vec<(Time, RelayIndex, bool)>,
    rendition: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Plays(Box<PlayRun>),
    Other(ViewerRecord),
}

/// Consecutive plays, each of which names the one before it as `previous`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PlayRun {
    pub first_position: Position,
    pub last: Part,
    pub last_time: Time,
    pub fingerprint: u64,
    pub rendition: u8,
    /// The time from each play to the next, in [`PLAY_TIME_UNIT`].
    intervals: Vec<u16>,
}

impl SessionLog {
    /// Starts the log of a session.
    pub fn new(info: SessionInfo) -> Self {
        Self {
            info,
            entries: Vec::new(),
            sources: Vec::new(),
            received_headers: Vec::new(),
            links: Vec::new(),
            rendition: 0,
        }
    }

    /// Appends a record. Records must be appended in the order in which they happened.
    pub fn record(&mut self, time: Time, record: ViewerRecord) {
        match record {
            ViewerRecord::Play(part) => self.record_play(time, part),
            ViewerRecord::Got { header } => self.received_headers.push((time, header)),
            ViewerRecord::Link { relay, is_open } => self.links.push((time, relay, is_open)),
            ViewerRecord::Rendition { index } => self.rendition = index,
            ViewerRecord::Source { relay } => {
                if self.sources.last().is_none_or(|&(_, last)| last != relay) {
                    self.sources.push((time, relay));
                }
            }
            other => self.push_entry(time, Entry::Other(other)),
        }
    }

    fn record_play(&mut self, time: Time, part: Part) {
        if let Some((_, Entry::Plays(run))) = self.entries.last_mut()
            && run.last.header == part.previous
            && run.rendition == self.rendition
            && let Ok(interval) =
                u16::try_from((time - run.last_time + PLAY_TIME_UNIT - 1) / PLAY_TIME_UNIT)
        {
            run.intervals.push(interval);
            run.last_time += Time::from(interval) * PLAY_TIME_UNIT;
            run.fingerprint = run.fingerprint.wrapping_add(part.compute_fingerprint());
            run.last = part;
            return;
        }
        let run = PlayRun {
            first_position: part.position,
            last: part,
            last_time: time,
            fingerprint: part.compute_fingerprint(),
            rendition: self.rendition,
            intervals: Vec::new(),
        };
        self.push_entry(time, Entry::Plays(Box::new(run)));
    }

    /// Most sessions have three entries, and doubling would leave half of their memory unused.
    fn push_entry(&mut self, time: Time, entry: Entry) {
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len() / 8 + 1);
        }
        self.entries.push((time, entry));
    }
}

impl PlayRun {
    pub fn count_plays(&self) -> usize {
        self.intervals.len() + 1
    }

    /// Returns the time of each play, rounded up to [`PLAY_TIME_UNIT`].
    pub fn iter_times(&self, first_time: Time) -> impl Iterator<Item = Time> {
        let later_times = self.intervals.iter().scan(first_time, |time, &interval| {
            *time += Time::from(interval) * PLAY_TIME_UNIT;
            Some(*time)
        });
        std::iter::once(first_time).chain(later_times)
    }
}

impl Part {
    /// Hashes every field. The fingerprint of a run is the wrapping sum over its parts.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let Position { sequence, part } = self.position;
        let fields = [
            sequence,
            part.into(),
            self.key,
            self.payload.0,
            self.header.0,
            self.previous.0,
        ];
        Digest::from_bytes(fields.map(u64::to_le_bytes).as_flattened()).0
    }
}
