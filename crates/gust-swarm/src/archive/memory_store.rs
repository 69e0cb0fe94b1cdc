//! An in-memory store for tests and simulations. It shares payloads instead of copying them.

use std::collections::VecDeque;
use std::sync::Arc;

use gust_log::{ChannelId, Part, Statement};
use gust_wire::{SegmentId, Shard};

use super::OutageLog;
use super::disk::{
    DiskError, DiskRequest, DiskResponse, Location, Recovered, StoredSegment, measure_part,
};
use super::statements::measure_statement;
use crate::growth::ReserveOne;

/// Executes [`DiskRequest`]s in memory, with each record as a file of its own.
#[derive(Clone, Debug)]
pub struct MemoryStore {
    records: VecDeque<Record>,
    first_file: u32,
    /// Tokens of the unsynced writes, which are the last records.
    unsynced_tokens: Vec<u64>,
    /// The retention clock at the latest expiry.
    clock_seconds: u64,
    outage_log: Option<OutageLog>,
    used_bytes: u64,
    quota_bytes: u64,
}

#[derive(Clone, Debug, Default)]
struct Record {
    content: Content,
    can_use_reserve: bool,
    is_evictable: bool,
    clock_seconds: u64,
    age_seconds: u32,
    length: u32,
}

#[derive(Clone, Debug, Default)]
enum Content {
    #[default]
    Evicted,
    Segment(Arc<[Part]>),
    /// With [`super::WriteOptions::saved_at_seconds`], which few segments have.
    LateSegment(Box<(Arc<[Part]>, u64)>),
    Statement(Statement),
    Shard(Box<Shard>),
}

impl Record {
    /// Returns no parts unless the record is a segment.
    fn get_parts(&self) -> &[Part] {
        match &self.content {
            Content::Segment(parts) => parts,
            Content::LateSegment(segment) => &segment.0,
            _ => &[],
        }
    }

    fn get_save_seconds(&self) -> Option<u64> {
        match &self.content {
            Content::LateSegment(segment) => Some(segment.1),
            _ => None,
        }
    }

    fn get_statement(&self) -> Option<&Statement> {
        match &self.content {
            Content::Statement(statement) => Some(statement),
            _ => None,
        }
    }

    fn get_shard(&self) -> Option<&Shard> {
        match &self.content {
            Content::Shard(shard) => Some(shard),
            _ => None,
        }
    }

    fn create_response(&self, token: u64, result: Result<Location, DiskError>) -> DiskResponse {
        match self.content {
            Content::Shard(_) => DiskResponse::ShardWritten { token, result },
            Content::Segment(_) | Content::LateSegment(_) | Content::Evicted => {
                DiskResponse::Written { token, result }
            }
            Content::Statement(_) => DiskResponse::StatementWritten {
                token,
                result: result.map(|location| location.file),
            },
        }
    }
}

impl MemoryStore {
    /// Creates an empty store.
    pub fn new(quota_bytes: u64) -> Self {
        Self {
            records: VecDeque::new(),
            first_file: 0,
            unsynced_tokens: Vec::new(),
            clock_seconds: 0,
            outage_log: None,
            used_bytes: 0,
            quota_bytes,
        }
    }

    /// Executes `request`. An accepted write is answered by the next [`Self::sync`].
    pub fn submit(&mut self, request: DiskRequest) -> Option<DiskResponse> {
        self.submit_shared(request, Arc::from)
    }

    /// The same, where `share_parts` may replace a segment's parts by an equal list that other stores hold.
    pub fn submit_shared(
        &mut self,
        request: DiskRequest,
        share_parts: impl FnOnce(Vec<Part>) -> Arc<[Part]>,
    ) -> Option<DiskResponse> {
        match request {
            DiskRequest::Write {
                token,
                clock_seconds,
                parts,
                options,
            } => {
                let record = Record {
                    length: parts.iter().map(measure_part).sum::<u64>() as u32,
                    content: match options.saved_at_seconds {
                        None => Content::Segment(share_parts(parts)),
                        Some(seconds) => Content::LateSegment((share_parts(parts), seconds).into()),
                    },
                    is_evictable: options.class.is_evictable(),
                    age_seconds: options.age_seconds,
                    clock_seconds,
                    ..Record::default()
                };
                self.append_record(token, record)
            }
            DiskRequest::WriteStatement {
                token,
                clock_seconds,
                statement,
                can_use_reserve,
            } => {
                let record = Record {
                    length: measure_statement(&statement) as u32,
                    content: Content::Statement(statement),
                    can_use_reserve,
                    clock_seconds,
                    ..Record::default()
                };
                self.append_record(token, record)
            }
            DiskRequest::WriteShard {
                token,
                clock_seconds,
                shard,
            } => {
                let length =
                    gust_wire::measure_frame(&gust_wire::ShardMessage::Put(shard.clone()).into())
                        as u32;
                self.append_record(
                    token,
                    Record {
                        length,
                        content: Content::Shard(shard),
                        is_evictable: true,
                        clock_seconds,
                        ..Record::default()
                    },
                )
            }
            DiskRequest::ReadShard { token, location } => {
                let index = location.file.checked_sub(self.first_file);
                let shard = index.and_then(|index| self.records.get(index as usize)?.get_shard());
                Some(DiskResponse::ShardRead {
                    token,
                    result: shard.cloned().map(Box::new).ok_or(DiskError::Corrupt),
                })
            }
            DiskRequest::Read { token, location } => {
                let index = location.file.checked_sub(self.first_file);
                let record = index.and_then(|index| self.records.get(index as usize));
                let result = record
                    .map(|record| record.get_parts().to_vec())
                    .ok_or(DiskError::Corrupt);
                Some(DiskResponse::Read { token, result })
            }
            DiskRequest::MarkCaughtUp => None,
            DiskRequest::WriteOutageLog(log) => {
                self.outage_log = Some(log);
                None
            }
            DiskRequest::Expire {
                clock_seconds,
                cutoff_seconds,
            } => {
                self.clock_seconds = clock_seconds;
                let count = self
                    .records
                    .partition_point(|record| record.clock_seconds < cutoff_seconds)
                    .min(self.synced_count());
                self.remove_records(0..count);
                self.first_file += count as u32;
                (count > 0).then(|| DiskResponse::Expired {
                    last_file: self.first_file - 1,
                })
            }
        }
    }

    /// Makes every write durable, and returns their responses.
    pub fn sync(&mut self) -> Vec<DiskResponse> {
        let indices = self.synced_count()..;
        let tokens = std::mem::take(&mut self.unsynced_tokens);
        indices
            .zip(tokens)
            .map(|(index, token)| {
                self.records[index].create_response(token, Ok(self.get_location(index)))
            })
            .collect()
    }

    /// Returns whether a write awaits [`Self::sync`].
    pub fn has_unsynced_writes(&self) -> bool {
        !self.unsynced_tokens.is_empty()
    }

    /// Drops the unsynced writes.
    pub fn lose_power(&mut self) {
        self.remove_records(self.synced_count()..self.records.len());
        self.unsynced_tokens.clear();
    }

    /// Returns the durable state, as a restarted relay finds it.
    pub fn recover_index(&self) -> Recovered {
        let records = self.records.range(..self.synced_count()).enumerate();
        let segments = records.clone().filter_map(|(index, record)| {
            let header = &record.get_parts().last()?.header;
            Some(StoredSegment {
                channel: header.channel,
                id: SegmentId::from_last_header(header),
                location: self.get_location(index),
                saved_at_seconds: record.get_save_seconds(),
                clock_seconds: record.clock_seconds,
                age_seconds: record.age_seconds,
                is_evictable: record.is_evictable,
            })
        });
        Recovered {
            segments: segments.collect(),
            shards: records
                .clone()
                .filter_map(|(index, record)| {
                    Some((record.get_shard()?.to_summary(), self.get_location(index)))
                })
                .collect(),
            statements: records
                .filter_map(|(index, record)| {
                    Some((
                        self.get_location(index).file,
                        record.get_statement()?.clone(),
                    ))
                })
                .collect(),
            clock_seconds: self
                .records
                .back()
                .map_or(0, |record| record.clock_seconds.max(self.clock_seconds)),
            incomplete_through_seconds: None,
            outage_log: self.outage_log.clone(),
        }
    }

    /// Changes the quota. Nothing is evicted.
    pub fn set_quota(&mut self, quota_bytes: u64) {
        self.quota_bytes = quota_bytes;
    }

    /// Returns whether a segment of `channel` with `sequence` is durable.
    pub fn has_segment(&self, channel: ChannelId, sequence: u64) -> bool {
        self.records
            .range(..self.synced_count())
            .filter_map(|record| record.get_parts().first())
            .any(|part| part.header.channel == channel && part.header.position.sequence == sequence)
    }

    fn append_record(&mut self, token: u64, record: Record) -> Option<DiskResponse> {
        let length = u64::from(record.length);
        let limit_bytes = match record.can_use_reserve {
            true => {
                let required = self
                    .records
                    .iter()
                    .rev()
                    .filter(|record| !record.is_evictable);
                let statements = required.take_while(|record| record.get_statement().is_some());
                let byte_count: u64 = statements.map(|record| u64::from(record.length)).sum();
                super::compute_statement_quota(self.quota_bytes, self.used_bytes - byte_count)
            }
            false => super::compute_unreserved_quota(self.quota_bytes),
        };
        if record.is_evictable && self.used_bytes + length > limit_bytes {
            return Some(record.create_response(token, Err(DiskError::Reserved)));
        }
        let excess_bytes = (self.used_bytes + length).saturating_sub(limit_bytes);
        let eviction = (excess_bytes > 0).then(|| self.evict_records(excess_bytes));
        if let Some(None) = eviction {
            return Some(record.create_response(token, Err(DiskError::Full)));
        }
        self.used_bytes += length;
        self.unsynced_tokens.push(token);
        self.records.reserve_one();
        self.records.push_back(record);
        eviction.flatten()
    }

    /// Deletes the oldest evictable records, if that frees `byte_count`.
    fn evict_records(&mut self, byte_count: u64) -> Option<DiskResponse> {
        let mut freed_bytes = 0;
        let last_index = (0..self.synced_count()).find(|&index| {
            let record = &self.records[index];
            freed_bytes += u64::from(record.length) * u64::from(record.is_evictable);
            freed_bytes >= byte_count
        })?;
        for record in self.records.range_mut(..=last_index) {
            if record.is_evictable {
                *record = Record {
                    clock_seconds: record.clock_seconds,
                    ..Record::default()
                };
            }
        }
        self.used_bytes -= freed_bytes;
        let [first_file, last_file] = [0, last_index].map(|index| self.get_location(index).file);
        Some(DiskResponse::Evicted {
            first_file,
            last_file,
        })
    }

    fn synced_count(&self) -> usize {
        self.records.len() - self.unsynced_tokens.len()
    }

    fn get_location(&self, index: usize) -> Location {
        Location {
            file: self.first_file + index as u32,
            offset: 0,
            length: self.records[index].length,
        }
    }

    fn remove_records(&mut self, indices: std::ops::Range<usize>) {
        for record in self.records.drain(indices) {
            self.used_bytes -= u64::from(record.length);
        }
    }
}
