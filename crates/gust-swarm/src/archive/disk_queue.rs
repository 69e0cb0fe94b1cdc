//! The order of disk work: current saves, then readers, then backlogs and repair.
//!
//! A store executes requests in order, so the lower classes are held back here. Each may have a few
//! megabytes in the store, and only one request while current saves are slow. A busy relay also starts all
//! but its readers' requests in groups, which share a wakeup and an fsync. See `journal/recovery-under-load.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_wire::Instant;

use super::disk::{DiskRequest, DiskResponse};

/// Bytes of reads that the store may hold: 30 ms of an SSD. Background work gets a quarter.
const MAX_READ_BYTES: u64 = 16 << 20;
/// A current save that takes this long shows a saturated disk. Its receipt is due after twice that.
const SAVE_DELAY_LIMIT: Duration = Duration::from_secs(1);
/// From this CPU load, a group of requests starts at most once in [`GROUP_INTERVAL`]. An fsync for each write takes a fifth of a
/// relay's CPU time.
const GROUP_CPU_PERCENT: u8 = 30;
const GROUP_INTERVAL: Duration = Duration::from_millis(200);

/// A kind of disk work, highest priority first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskClass {
    /// Segments that are still live, statements, and the store's own upkeep.
    Current,
    /// Rewind and fetch.
    Read,
    /// Backlogs, repair, audits and fork comparison.
    Background,
}

/// Tokens are unique only within one kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKey {
    Write(u64),
    Read(u64),
}

#[derive(Debug, Default)]
pub struct DiskQueue {
    /// Indexed by [`DiskClass`].
    classes: [ClassQueue; 3],
    ready: VecDeque<DiskRequest>,
    is_grouping: bool,
    /// When the latest group was started.
    grouped_at: Instant,
}

#[derive(Debug, Default)]
struct ClassQueue {
    waiting: VecDeque<(DiskRequest, u64)>,
    /// The size and start time of each request in the store.
    started: BTreeMap<RequestKey, (u64, Instant)>,
    started_bytes: u64,
}

impl DiskQueue {
    /// Queues a request that transfers `byte_count` bytes. It starts with the next [`Self::start_requests`].
    pub fn push(&mut self, class: DiskClass, request: DiskRequest, byte_count: u64) {
        self.classes[class as usize]
            .waiting
            .push_back((request, byte_count));
    }

    pub fn record_cpu_load(&mut self, percent: u8) {
        self.is_grouping = percent >= GROUP_CPU_PERCENT;
    }

    /// Returns the next request for the store.
    pub fn pop(&mut self) -> Option<DiskRequest> {
        self.ready.pop_front()
    }

    pub fn handle_response(&mut self, response: &DiskResponse) {
        let key = match *response {
            DiskResponse::Written { token, .. } => RequestKey::Write(token),
            DiskResponse::Read { token, .. } => RequestKey::Read(token),
            _ => return,
        };
        for class in &mut self.classes {
            class.started_bytes -= class
                .started
                .remove(&key)
                .map_or(0, |(byte_count, _)| byte_count);
        }
    }

    /// Returns how long the oldest current save has been in the store.
    pub fn measure_save_delay(&self, now: Instant) -> Duration {
        let oldest_save = self.classes[DiskClass::Current as usize]
            .started
            .values()
            .next();
        oldest_save.map_or(Duration::ZERO, |&(_, started_at)| now - started_at)
    }

    /// Releases what the limits allow. A segment's retention counts from `retention_seconds`.
    pub fn start_requests(&mut self, now: Instant, retention_seconds: u64) {
        let is_saturated = self.measure_save_delay(now) >= SAVE_DELAY_LIMIT;
        let read_limit = if is_saturated { 0 } else { MAX_READ_BYTES };
        let is_group_due = !self.is_grouping || now - self.grouped_at >= GROUP_INTERVAL;
        let limits = [
            (u64::MAX, true),
            (read_limit, false),
            (read_limit / 4, true),
        ];
        for (class, (limit, is_grouped)) in self.classes.iter_mut().zip(limits) {
            if is_grouped && !is_group_due {
                continue;
            }
            while let Some((mut request, byte_count)) =
                class.waiting.pop_front_if(|_| class.started_bytes <= limit)
            {
                if is_grouped {
                    self.grouped_at = now;
                }
                let key = match &mut request {
                    DiskRequest::Write {
                        token,
                        clock_seconds,
                        ..
                    } => {
                        *clock_seconds = retention_seconds;
                        Some(RequestKey::Write(*token))
                    }
                    DiskRequest::Read { token, .. } => Some(RequestKey::Read(*token)),
                    _ => None,
                };
                if let Some(key) = key {
                    class.started.insert(key, (byte_count, now));
                    class.started_bytes += byte_count;
                }
                self.ready.push_back(request);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::{DiskError, Location};

    const MIB: u64 = 1 << 20;
    const LOCATION: Location = Location {
        file: 0,
        offset: 0,
        length: 0,
    };

    fn push_reads(queue: &mut DiskQueue, class: DiskClass, tokens: std::ops::Range<u64>) {
        for token in tokens {
            queue.push(
                class,
                DiskRequest::Read {
                    token,
                    location: LOCATION,
                },
                MIB,
            );
        }
    }

    fn start_tokens(queue: &mut DiskQueue, now: Instant) -> Vec<u64> {
        queue.start_requests(now, 0);
        let get_token = |request| match request {
            DiskRequest::Read { token, .. } | DiskRequest::Write { token, .. } => token,
            _ => unreachable!("the tests queue only reads and writes"),
        };
        std::iter::from_fn(|| queue.pop()).map(get_token).collect()
    }

    #[test]
    fn a_busy_relay_starts_groups_of_requests_and_delays_no_reader() {
        let (mut queue, start) = (DiskQueue::default(), Instant::from_micros(1_000_000));
        queue.record_cpu_load(GROUP_CPU_PERCENT);
        push_reads(&mut queue, DiskClass::Current, 0..1);
        assert_eq!(start_tokens(&mut queue, start), [0]);
        push_reads(&mut queue, DiskClass::Current, 1..3);
        push_reads(&mut queue, DiskClass::Read, 3..4);
        push_reads(&mut queue, DiskClass::Background, 4..5);
        assert_eq!(start_tokens(&mut queue, start + GROUP_INTERVAL / 2), [3]);
        assert_eq!(start_tokens(&mut queue, start + GROUP_INTERVAL), [1, 2, 4]);
        queue.record_cpu_load(GROUP_CPU_PERCENT - 1);
        push_reads(&mut queue, DiskClass::Current, 5..6);
        assert_eq!(start_tokens(&mut queue, start + GROUP_INTERVAL), [5]);
    }

    #[test]
    fn current_saves_overtake_and_a_saturated_disk_leaves_each_lower_class_one_request() {
        let (mut queue, start) = (DiskQueue::default(), Instant::default());
        push_reads(&mut queue, DiskClass::Background, 200..300);
        push_reads(&mut queue, DiskClass::Read, 100..200);
        let write = DiskRequest::Write {
            token: 0,
            clock_seconds: 0,
            parts: Vec::new(),
            options: Default::default(),
        };
        queue.push(DiskClass::Current, write, MIB);
        let tokens = start_tokens(&mut queue, start);
        assert_eq!(
            tokens,
            Vec::from_iter((0..1).chain(100..117).chain(200..205))
        );

        for &token in &tokens[1..] {
            queue.handle_response(&DiskResponse::Read {
                token,
                result: Err(DiskError::Io),
            });
        }
        assert_eq!(
            start_tokens(&mut queue, start + SAVE_DELAY_LIMIT),
            [117, 205]
        );
        queue.handle_response(&DiskResponse::Written {
            token: 0,
            result: Ok(LOCATION),
        });
        assert_eq!(
            start_tokens(&mut queue, start + SAVE_DELAY_LIMIT).len(),
            16 + 4
        );
    }
}
