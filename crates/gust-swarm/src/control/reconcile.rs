//! Pulls the records that a neighbour has and this relay lacks, descending only into subtrees
//! whose digests differ.

use std::collections::VecDeque;

use gust_log::RecordKey;
use gust_wire::{Digest, RecordAnswer, RecordQuery};

use super::tree::{FAN_OUT, RecordTree};

/// Queries in flight per neighbour: about 150 KB of answers at 30,000 channels, so a flooded
/// revocation never waits long behind them.
const QUERY_WINDOW: usize = 16;
/// Most records in one answer, about 32 KB.
const PAGE_SIZE: usize = 32;
/// Most known versions in one query. A larger bucket only receives some records twice.
const MAX_KNOWN_VERSIONS: usize = 512;

/// One pass over a neighbour's tree.
#[derive(Debug)]
pub(super) struct Reconciliation {
    pub session: u32,
    pub is_peer_synchronized: bool,
    queued: Vec<Target>,
    in_flight: VecDeque<Target>,
}

/// A tree node with the digest that the neighbour reported for it.
#[derive(Clone, Copy, Debug)]
enum Target {
    Root,
    Branch {
        index: usize,
        digest: Digest,
    },
    Bucket {
        index: usize,
        digest: Digest,
        start: Option<RecordKey>,
    },
}

/// An answer that does not fit the oldest query.
#[derive(Debug)]
pub(super) struct UnexpectedAnswer;

impl Reconciliation {
    pub fn new(session: u32) -> Self {
        Self {
            session,
            is_peer_synchronized: false,
            queued: vec![Target::Root],
            in_flight: VecDeque::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.queued.is_empty() && self.in_flight.is_empty()
    }

    /// Returns the next query. Digests are compared only now, so a subtree that another neighbour
    /// has supplied meanwhile is skipped, and concurrent passes share the work.
    pub fn poll_query(&mut self, tree: &RecordTree) -> Option<RecordQuery> {
        while self.in_flight.len() < QUERY_WINDOW {
            let target = self.queued.pop()?;
            let query = match target {
                Target::Root => RecordQuery::Root(tree.root_digest()),
                Target::Branch { index, digest } if digest != tree.branch_digest(index) => {
                    RecordQuery::Branch(index as u8)
                }
                Target::Bucket {
                    index,
                    digest,
                    start,
                } if digest != tree.bucket_digest(index) => {
                    let entries = tree
                        .iter_reconciled(index)
                        .filter(|entry| Some(entry.key) >= start);
                    let known = entries
                        .take(MAX_KNOWN_VERSIONS)
                        .map(|entry| (entry.key, entry.record.version()))
                        .collect();
                    RecordQuery::Bucket {
                        index: index as u16,
                        start,
                        known,
                    }
                }
                _ => continue,
            };
            self.in_flight.push_back(target);
            return Some(query);
        }
        None
    }

    /// Queues the queries that follow from `answer`. The caller applies its records.
    pub fn handle_answer(
        &mut self,
        answer: &RecordAnswer,
        rng: &mut fastrand::Rng,
    ) -> Result<(), UnexpectedAnswer> {
        match (self.in_flight.pop_front().ok_or(UnexpectedAnswer)?, answer) {
            (target, RecordAnswer::Busy) => self.queued.push(target),
            (
                target @ (Target::Root | Target::Branch { .. }),
                RecordAnswer::Digests {
                    digests,
                    is_synchronized,
                },
            ) if digests.len() == FAN_OUT
                || digests.is_empty() && matches!(target, Target::Root) =>
            {
                if matches!(target, Target::Root) {
                    self.is_peer_synchronized = *is_synchronized;
                }
                let first_child = self.queued.len();
                self.queued.extend(digests.iter().enumerate().map(
                    |(offset, &digest)| match target {
                        Target::Branch { index, .. } => Target::Bucket {
                            index: index * FAN_OUT + offset,
                            digest,
                            start: None,
                        },
                        _ => Target::Branch {
                            index: offset,
                            digest,
                        },
                    },
                ));
                rng.shuffle(&mut self.queued[first_child..]);
            }
            (Target::Bucket { .. }, RecordAnswer::Records { next: None, .. }) => {}
            (
                Target::Bucket {
                    index,
                    digest,
                    start,
                },
                RecordAnswer::Records { next, .. },
            ) if *next > start => {
                self.queued.push(Target::Bucket {
                    index,
                    digest,
                    start: *next,
                });
            }
            _ => return Err(UnexpectedAnswer),
        }
        Ok(())
    }
}

/// Answers a neighbour's query, or returns `None` if it names no node of the tree.
pub(super) fn answer_query(
    tree: &RecordTree,
    query: &RecordQuery,
    is_synchronized: bool,
) -> Option<RecordAnswer> {
    let digests = match *query {
        RecordQuery::Root(digest) if digest == tree.root_digest() => Vec::new(),
        RecordQuery::Root(_) => (0..FAN_OUT)
            .map(|index| tree.branch_digest(index))
            .collect(),
        RecordQuery::Branch(index) if usize::from(index) < FAN_OUT => (0..FAN_OUT)
            .map(|offset| tree.bucket_digest(usize::from(index) * FAN_OUT + offset))
            .collect(),
        RecordQuery::Branch(_) => return None,
        RecordQuery::Bucket {
            index,
            start,
            ref known,
        } => {
            let mut missing = tree.iter_reconciled(index.into()).filter(|entry| {
                let known_index = known.binary_search_by(|(key, _)| key.cmp(&entry.key));
                Some(entry.key) >= start
                    && !known_index.is_ok_and(|index| known[index].1 >= entry.record.version())
            });
            let records = missing
                .by_ref()
                .take(PAGE_SIZE)
                .map(|entry| entry.record.clone())
                .collect();
            return Some(RecordAnswer::Records {
                records,
                next: missing.next().map(|entry| entry.key),
            });
        }
    };
    Some(RecordAnswer::Digests {
        digests,
        is_synchronized,
    })
}
