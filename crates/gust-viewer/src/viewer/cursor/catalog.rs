//! What the streamer has signed about its broadcasts: their records, and the headers that show how far each has come.

use std::ops::Range;
use std::time::Duration;

use gust_log::{
    BroadcastId, BroadcastSet, BroadcastState, ChannelControl, ChannelId, MAX_CHANNEL_RECORD_COUNT,
    NetworkId, Position, ReadContext, Rejection, SegmentResolver, SegmentStatus, Show,
    SignedBroadcastRecord, VerifiedBroadcastRecord, VerifiedHeader,
};

/// The relays' default retention.
pub const RETENTION: Duration = Duration::from_secs(7200);
/// Versions of records that are kept. Beyond that the catalog starts again, since a stolen key can sign any number.
const MAX_RECORD_COUNT: usize = 8 * MAX_CHANNEL_RECORD_COUNT;
/// Broadcasts whose highest header is kept.
const MAX_HEAD_COUNT: usize = 8;
/// A connected publisher's first record reaches every relay within this many seconds of the first part.
const RECORD_DELAY_SECONDS: u64 = 10;

#[derive(Debug)]
pub struct Catalog {
    records: BroadcastSet,
    /// The highest header of each of the newest broadcasts, of revoked keys too.
    heads: Vec<VerifiedHeader>,
    /// What `records` state under `floor`, in ascending order.
    recorded: Vec<Extent>,
    /// The highest position to which a broadcast's first header links, and that header's serial.
    link: Option<(Position, u64)>,
    /// The start of the segment at which the output leaves for a raid. The broadcast was live then.
    raid_position: Option<Position>,
    floor: u64,
}

/// What one record or header shows of a broadcast.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub id: BroadcastId,
    /// The position after its last known part.
    pub end: Position,
    pub state: BroadcastState,
    /// The serial of the key that states it.
    pub serial: u64,
    /// `end` is known to the part. A record counts segments, and the last can be a fragment.
    is_exact: bool,
}

impl Extent {
    fn from_header(header: &VerifiedHeader) -> Self {
        Self {
            id: header.broadcast,
            end: header.next_position(),
            state: match header.flags.is_end {
                true => BroadcastState::Ended,
                false => BroadcastState::Open,
            },
            serial: header.serial(),
            is_exact: true,
        }
    }

    pub fn get_start(&self) -> Position {
        Position::new(self.id.first_sequence, 0)
    }

    fn has_part_from(&self, position: Position) -> bool {
        let is_known_rest = self.is_exact || position.part == 0;
        self.end > position.max(self.get_start())
            && (is_known_rest || self.end.sequence > position.sequence + 1)
    }
}

impl Catalog {
    pub fn new(channel: ChannelId, floor: u64) -> Self {
        Self {
            records: BroadcastSet::new(channel),
            heads: Vec::new(),
            recorded: Vec::new(),
            link: None,
            raid_position: None,
            floor,
        }
    }

    /// Returns the records.
    pub fn records(&self) -> &BroadcastSet {
        &self.records
    }

    /// Returns the records, with what the headers add to them.
    pub fn merge_statements(&self) -> BroadcastSet {
        let mut statements = self.records.clone();
        for head in &self.heads {
            statements.insert_header(head);
        }
        statements
    }

    pub fn list_shows(&self) -> Vec<Show> {
        self.merge_statements().list_shows(self.floor)
    }

    /// Takes an authentic header that is not ahead of the clock.
    pub fn insert_header(&mut self, header: &VerifiedHeader) {
        if let Some(link) = header.previous.filter(|_| header.is_broadcast_start()) {
            self.link = self.link.max(Some((link.position, header.serial())));
        }
        let key = (header.broadcast, header.serial());
        match (self.heads).binary_search_by_key(&key, |head| (head.broadcast, head.serial())) {
            Ok(index) if self.heads[index].position < header.position => {
                self.heads[index] = header.clone()
            }
            Ok(_) => {}
            Err(index) => {
                self.heads.reserve_exact(1);
                self.heads.insert(index, header.clone());
            }
        }
        if self.heads.len() > MAX_HEAD_COUNT {
            let revoked_index = self
                .heads
                .iter()
                .position(|head| head.serial() < self.floor);
            self.heads.remove(revoked_index.unwrap_or(0));
        }
    }

    pub fn set_raid_sequence(&mut self, sequence: Option<u64>) {
        self.raid_position = sequence.map(|sequence| Position::new(sequence, 0));
    }

    /// Returns where the output leaves for a raid, if that follows `position`.
    pub fn find_raid_after(&self, position: Position) -> Option<Position> {
        self.raid_position.filter(|&raid| raid > position)
    }

    /// Verifies and takes a relay's answer, and returns whether it had a new record.
    pub fn insert_signed(
        &mut self,
        records: Vec<SignedBroadcastRecord>,
        network: NetworkId,
    ) -> Result<bool, Rejection> {
        let records = (records.into_iter().take(MAX_CHANNEL_RECORD_COUNT))
            .filter(|record| {
                !self
                    .records
                    .contains_record(record.broadcast, record.hash())
            })
            .map(|record| VerifiedBroadcastRecord::verify(record, network));
        self.insert_records(&records.collect::<Result<Vec<_>, _>>()?)
    }

    /// Takes `records`, and returns whether one was new.
    pub fn insert_records<'a>(
        &mut self,
        records: impl IntoIterator<Item = &'a VerifiedBroadcastRecord>,
    ) -> Result<bool, Rejection> {
        let mut has_new_record = false;
        for record in records {
            if !self
                .records
                .contains_record(record.broadcast, record.hash())
            {
                self.records.insert_record(record.clone())?;
                has_new_record = true;
            }
        }
        if has_new_record {
            self.remove_old_versions();
            self.set_floor(self.floor);
        }
        Ok(has_new_record)
    }

    fn remove_old_versions(&mut self) {
        let mut records = Vec::from_iter(self.records.iter_records());
        if records.len() > MAX_RECORD_COUNT {
            records.sort_by_key(|record| std::cmp::Reverse(record.get_retention_order()));
            let mut retained = BroadcastSet::new(records[0].channel);
            for &record in &records[..MAX_RECORD_COUNT / 2] {
                (retained.insert_record(record.clone())).expect("the records have one channel");
            }
            self.records = retained;
        }
    }

    pub fn set_floor(&mut self, floor: u64) {
        self.floor = floor;
        self.link.take_if(|(_, serial)| *serial < floor);
        let extents = self.records.iter_broadcasts(floor).map(|broadcast| Extent {
            id: broadcast.id(),
            end: Position::new(broadcast.sequences().end, 0),
            state: broadcast.state,
            serial: broadcast.record.serial(),
            is_exact: broadcast.state == BroadcastState::Ended,
        });
        self.recorded = extents.collect();
    }

    fn iter_extents(&self) -> impl Iterator<Item = Extent> + Clone {
        (self.recorded.iter().copied()).chain(self.heads.iter().map(Extent::from_header))
    }

    fn iter_unrevoked(&self) -> impl Iterator<Item = Extent> + Clone {
        (self.iter_extents()).filter(|extent| extent.serial >= self.floor)
    }

    /// Returns the first position from `first` on that an unrevoked key shows to be published.
    pub fn find_published(&self, first: Position) -> Option<Position> {
        let extents = self.iter_unrevoked();
        let stated = (extents.filter(|extent| extent.has_part_from(first)))
            .map(|extent| extent.get_start().max(first));
        let linked = (self.link.filter(|&(position, _)| position >= first))
            .map(|(position, _)| Position::new(position.sequence, 0).max(first));
        stated.chain(linked).min()
    }

    /// Returns whether only a header of an unrevoked key, and no record, shows that `position` is published.
    pub fn is_unrecorded(&self, position: Position) -> bool {
        self.iter_unrevoked().any(|extent| {
            (extent.get_start()..extent.end).contains(&position)
                && !self.records.has_record(extent.id)
        })
    }

    /// Returns whether the first unrevoked broadcast from `position` on has no record.
    pub fn has_unrecorded_successor(&self, position: Position) -> bool {
        (self.find_next_start(position)).is_some_and(|start| self.is_unrecorded(start))
    }

    /// Returns whether the channel has a revocation, and the record of the first broadcast after `position` is overdue.
    pub fn lacks_record_after_revocation(&self, position: Position, now_sequence: u64) -> bool {
        self.floor > 0
            && self.find_next_start(position).is_some_and(|start| {
                self.is_unrecorded(start) && now_sequence >= start.sequence + RECORD_DELAY_SECONDS
            })
    }

    /// Returns whether the last broadcast that begins by `position` has neither a record nor an end marker. The identity
    /// key vouches for the video of its own revoked keys, so those count too.
    pub fn follows_unrecorded(&self, position: Position) -> bool {
        let ids = self
            .iter_extents()
            .filter(|extent| extent.get_start() <= position);
        let newest_id = ids.map(|extent| extent.id).max();
        (self
            .heads
            .iter()
            .rfind(|head| Some(head.broadcast) == newest_id))
        .is_some_and(|head| {
            !head.flags.is_end
                && !self.records.has_record(head.broadcast)
                && (head.serial() >= self.floor || !head.delegation.may_sign_freshness())
        })
    }

    /// Returns whether `positions` hold video that is published, or that a vouch may make playable. The last second
    /// of a revoked key does not count, or else every viewer of a revocation would search for it.
    pub fn has_video(&self, positions: Range<Position>) -> bool {
        let is_revoked_rest = |extent: Extent| {
            extent.get_start() < positions.end
                && extent.has_part_from(positions.start)
                && (extent.state == BroadcastState::Ended
                    || extent.end.sequence > positions.start.sequence + 1)
        };
        (self.find_published(positions.start)).is_some_and(|first| first < positions.end)
            || (self.iter_extents())
                .any(|extent| extent.serial < self.floor && is_revoked_rest(extent))
    }

    pub fn has_video_from(&self, first: Position) -> bool {
        self.has_video(first..Position::new(u64::MAX, 0)) || self.find_raid_after(first).is_some()
    }

    /// Returns whether a session that started at `start` has missed video, apart from that of the `running` broadcast.
    /// A show that ended about then does not count, since the clock can be wrong by a second.
    pub fn has_missed_video(&self, start: Position, running: Option<BroadcastId>) -> bool {
        let after_start = Position::new(start.sequence + 2, 0);
        let is_missed = |extent: Extent| {
            let has_ended_at_start = self.iter_extents().any(|other| {
                (other.id, other.state) == (extent.id, BroadcastState::Ended)
                    && other.end.sequence <= start.sequence + 1
            });
            let first = if extent.get_start() >= start && !has_ended_at_start {
                start
            } else {
                after_start
            };
            Some(extent.id) != running && extent.has_part_from(first)
        };
        let is_earlier =
            |position: Position| running.is_none_or(|id| position.sequence < id.first_sequence);
        self.iter_extents().any(is_missed)
            || (self.link)
                .is_some_and(|(position, _)| position >= after_start && is_earlier(position))
    }

    /// Returns the position after all that any key has stated.
    pub fn find_end(&self) -> Option<Position> {
        let ends = self.iter_extents().map(|extent| extent.end);
        ends.chain(self.raid_position).max()
    }

    /// Returns the broadcast that began last, by the best statement about it.
    pub fn find_newest(&self) -> Option<Extent> {
        (self.iter_extents()).max_by_key(|extent| {
            (
                extent.id,
                extent.serial >= self.floor,
                extent.state,
                extent.end,
            )
        })
    }

    /// Returns whether that broadcast has ended its show, or has only revoked keys.
    pub fn is_newest_over(&self) -> bool {
        (self.find_newest()).is_some_and(|newest| {
            newest.state >= BroadcastState::Aborted || newest.serial < self.floor
        })
    }

    /// Returns the highest sequence that an unrevoked key has stated, or else any key.
    pub fn find_last_sequence(&self) -> Option<u64> {
        let extents = self
            .iter_extents()
            .filter(|extent| extent.end > extent.get_start());
        let end = extents
            .map(|extent| (extent.serial >= self.floor, extent.end))
            .max()?
            .1;
        Some(end.sequence - u64::from(end.part == 0))
    }

    /// Returns the last sequence of the show `id`, if it is closed.
    pub fn find_show_end(&self, id: BroadcastId) -> Option<u64> {
        let shows = self.records.list_shows(self.floor);
        (shows
            .iter()
            .find(|show| show.id() == id && show.is_closed()))?
        .last_sequence()
    }

    /// Returns whether no record states the broadcast of `header` or its end, although one has had time to spread.
    pub fn lacks_record(&self, header: &VerifiedHeader) -> bool {
        let state = Extent::from_header(header).state;
        (header.flags.is_end || header.position.sequence > header.broadcast.first_sequence + 1)
            && !(self.recorded.iter())
                .any(|extent| extent.id == header.broadcast && extent.state >= state)
    }

    /// Returns the highest header of an unrevoked key, or else of any.
    pub fn find_head(&self) -> Option<&VerifiedHeader> {
        (self.heads.iter()).max_by_key(|head| (head.serial() >= self.floor, head.position))
    }

    /// Returns the start of the first unrevoked broadcast from `position` on.
    pub fn find_next_start(&self, position: Position) -> Option<Position> {
        let starts = self.iter_unrevoked().map(|extent| extent.get_start());
        starts.filter(|&start| start >= position).min()
    }

    /// Returns the span of the revoked broadcasts that begin from `position` on, up to `now_sequence`. A stolen key can
    /// state any future sequence.
    pub fn find_revoked_shows(
        &self,
        position: Position,
        now_sequence: u64,
    ) -> Option<Range<Position>> {
        let revoked = (self.iter_extents())
            .filter(|extent| extent.serial < self.floor && extent.get_start() >= position);
        let start = revoked.clone().map(|extent| extent.get_start()).min()?;
        let end = revoked.map(|extent| extent.end).max()?;
        Some(start..end.min(Position::new(now_sequence, 0))).filter(|span| !span.is_empty())
    }

    /// Returns the unrevoked broadcast whose end marker precedes `end`.
    pub fn find_signed_end(&self, end: Position) -> Option<Extent> {
        (self.iter_unrevoked())
            .find(|extent| extent.state == BroadcastState::Ended && extent.end == end)
    }

    pub fn is_closed_after(&self, header: &VerifiedHeader) -> bool {
        self.recorded.iter().any(|extent| {
            (extent.id, extent.end) == (header.broadcast, header.next_position())
                && extent.state != BroadcastState::Open
                && extent.serial >= self.floor
        })
    }

    /// Returns whether `last` is known to end its broadcast, or that to end with a whole segment before `next`.
    pub fn is_closed_before(&self, last: &VerifiedHeader, next: Position) -> bool {
        last.flags.is_end
            || self.recorded.iter().any(|extent| {
                extent.id == last.broadcast
                    && extent.end <= next
                    && extent.state != BroadcastState::Open
                    && extent.serial >= self.floor
            })
    }

    /// Returns whether a record or an end marker closes an unrevoked broadcast that has `position`.
    pub fn is_closed_at(&self, position: Position) -> bool {
        self.iter_unrevoked().any(|extent| {
            extent.state != BroadcastState::Open
                && (extent.get_start()..extent.end).contains(&position)
        })
    }

    /// Returns whether the last record that begins by `position` is open, and its key is not revoked.
    pub fn is_open_at(&self, position: Position) -> bool {
        (self
            .recorded
            .iter()
            .rfind(|extent| extent.get_start() <= position))
        .is_some_and(|extent| extent.state == BroadcastState::Open && extent.serial >= self.floor)
    }

    /// Returns the first sequence of the first show that began after the last record of the broadcast at `position`, and
    /// whether its record shows another state directory. The same directory signs that broadcast's record again.
    pub fn find_takeover(&self, position: Position) -> Option<(u64, bool)> {
        let records = (self.records.iter_records()).filter(|record| record.serial() >= self.floor);
        let records = Vec::from_iter(records);
        let find_record = |id| {
            (records.iter().filter(|record| record.broadcast == id))
                .max_by_key(|record| record.signed_at_ms)
        };
        let ids = self.iter_unrevoked().map(|extent| extent.id);
        let own_id = (ids
            .clone()
            .filter(|id| id.first_sequence <= position.sequence))
        .max();
        let own = own_id.and_then(find_record);
        let signed_seconds = own
            .map_or(0, |own| own.signed_at_ms / 1000)
            .max(position.sequence);
        let is_other_show = |&id: &BroadcastId| {
            find_record(id)
                .zip(own)
                .is_none_or(|(record, own)| record.show != own.show)
        };
        let id = (ids
            .filter(|id| id.first_sequence > signed_seconds)
            .filter(is_other_show))
        .min()?;
        Some((
            id.first_sequence,
            find_record(id).is_some_and(|record| record.previous < own_id),
        ))
    }

    /// Returns the last second at which an unrevoked key shows that a publisher ran.
    pub fn find_last_activity(&self) -> Option<u64> {
        let records = self.records.iter_records();
        let signed = (records.filter(|record| record.serial() >= self.floor))
            .map(|record| record.signed_at_ms / 1000);
        (self.iter_unrevoked().map(|extent| extent.end.sequence))
            .chain(signed)
            .max()
    }

    /// Returns the status of each run in `sequences`, given that no record is missing.
    pub fn list_statuses(
        &self,
        sequences: Range<u64>,
        control: &ChannelControl,
        unix_seconds: u64,
    ) -> Vec<SegmentStatus> {
        let context = ReadContext {
            has_read_quorum: true,
            unix_seconds,
            retention: RETENTION,
        };
        let statements = self.merge_statements();
        let resolver = SegmentResolver::new(&statements, control, context);
        std::iter::successors(Some(sequences.start), |&sequence| {
            resolver.find_run_end(sequence).checked_add(1)
        })
        .take_while(|&sequence| sequence < sequences.end)
        .map(|sequence| resolver.resolve_segment(sequence))
        .collect()
    }
}
