//! A copy-on-write hash tree of control records, whose digests locate the differences of two sets.

use std::sync::{Arc, OnceLock};

use gust_log::{ControlRecord, PublicKey, RecordKey, RecordKind};
use gust_wire::Digest;

/// Children per node. Two levels give 4,096 buckets: 25 records each at 30,000 channels.
pub(super) const FAN_OUT: usize = 64;

/// Keeps the highest version of each key. Clones share unchanged nodes.
#[derive(Clone, Debug)]
pub(super) struct RecordTree(TreeNode<Arc<Branch>>);

type Branch = TreeNode<Arc<Bucket>>;
type Bucket = TreeNode<Entry>;

#[derive(Clone, Debug)]
struct TreeNode<T> {
    children: Vec<T>,
    digest: OnceLock<Digest>,
}

/// A record with its key, stored inline for binary search.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub key: RecordKey,
    pub record: ControlRecord,
}

impl Default for RecordTree {
    fn default() -> Self {
        let branch = TreeNode::repeat_child(TreeNode::new(Vec::new()));
        Self(TreeNode::repeat_child(branch))
    }
}

impl RecordTree {
    pub fn get(&self, key: RecordKey) -> Option<&ControlRecord> {
        let entries = self.get_bucket(get_bucket_index(key.subject));
        let index = entries.binary_search_by(|entry| entry.key.cmp(&key)).ok()?;
        Some(&entries[index].record)
    }

    /// Returns the lowest subject from `first` on, within the bucket of `first`.
    pub fn find_next_subject(&self, first: PublicKey) -> Option<PublicKey> {
        let entries = self.get_bucket(get_bucket_index(first));
        let index = entries.partition_point(|entry| entry.key.subject < first);
        Some(entries.get(index)?.key.subject)
    }

    /// Returns the entries of `subject` in key order.
    pub fn get_subject(&self, subject: PublicKey) -> &[Entry] {
        let entries = self.get_bucket(get_bucket_index(subject));
        let start = entries.partition_point(|entry| entry.key.subject < subject);
        &entries[start..entries.partition_point(|entry| entry.key.subject <= subject)]
    }

    /// Stores `record` in place of any with its key, and returns whether the key is new.
    pub fn insert(&mut self, record: ControlRecord) -> bool {
        let key = record.key();
        let bucket_index = get_bucket_index(key.subject);
        let branch = Arc::make_mut(&mut self.0.children_mut()[bucket_index / FAN_OUT]);
        let entries =
            Arc::make_mut(&mut branch.children_mut()[bucket_index % FAN_OUT]).children_mut();
        let search = entries.binary_search_by(|entry| entry.key.cmp(&key));
        match search {
            Ok(index) => entries[index].record = record,
            Err(index) => entries.insert(index, Entry { key, record }),
        }
        search.is_err()
    }

    /// Returns a bucket's entries in key order, or none if `index` is out of range.
    pub fn get_bucket(&self, index: usize) -> &[Entry] {
        self.0
            .children
            .get(index / FAN_OUT)
            .map_or(&[], |branch| &branch.children[index % FAN_OUT].children)
    }

    /// Returns the entries of a bucket that digests cover. The roster exchange spreads the advertisements.
    pub fn iter_reconciled(&self, index: usize) -> impl Iterator<Item = &Entry> {
        (self.get_bucket(index).iter()).filter(|entry| entry.key.kind != RecordKind::Advertisement)
    }

    pub fn iter(&self) -> impl Iterator<Item = &ControlRecord> {
        (0..FAN_OUT * FAN_OUT)
            .flat_map(|index| self.get_bucket(index))
            .map(|entry| &entry.record)
    }

    /// Returns the entries whose keys exceed `after`, in key order.
    pub fn iter_after(&self, after: Option<RecordKey>) -> impl Iterator<Item = &Entry> {
        (after.map_or(0, |key| get_bucket_index(key.subject))..FAN_OUT * FAN_OUT)
            .flat_map(|index| self.get_bucket(index))
            .skip_while(move |entry| Some(entry.key) <= after)
    }

    pub fn root_digest(&self) -> Digest {
        *self
            .0
            .digest
            .get_or_init(|| hash_chunks((0..FAN_OUT).map(|index| self.branch_digest(index))))
    }

    pub fn branch_digest(&self, index: usize) -> Digest {
        let buckets = (0..FAN_OUT).map(|offset| self.bucket_digest(index * FAN_OUT + offset));
        *self.0.children[index]
            .digest
            .get_or_init(|| hash_chunks(buckets))
    }

    /// Covers keys and versions only: two records of one key and version have the same effect.
    pub fn bucket_digest(&self, index: usize) -> Digest {
        let bucket = &self.0.children[index / FAN_OUT].children[index % FAN_OUT];
        *bucket.digest.get_or_init(|| {
            hash_chunks(self.iter_reconciled(index).map(|Entry { key, record }| {
                [
                    &key.subject.0[..],
                    &[key.kind.to_byte()],
                    &record.version().to_le_bytes(),
                ]
                .concat()
            }))
        })
    }
}

impl<T> TreeNode<T> {
    fn new(children: Vec<T>) -> Self {
        Self {
            children,
            digest: OnceLock::new(),
        }
    }

    fn children_mut(&mut self) -> &mut Vec<T> {
        self.digest.take();
        &mut self.children
    }
}

impl<T> TreeNode<Arc<T>> {
    fn repeat_child(child: T) -> Self {
        Self::new(std::iter::repeat_n(Arc::new(child), FAN_OUT).collect())
    }
}

fn get_bucket_index(subject: PublicKey) -> usize {
    usize::from(u16::from_be_bytes([subject.0[0], subject.0[1]]) >> 4)
}

fn hash_chunks(chunks: impl Iterator<Item = impl AsRef<[u8]>>) -> Digest {
    let mut hasher = blake3::Hasher::new();
    for chunk in chunks {
        hasher.update(chunk.as_ref());
    }
    let mut digest = Digest::default();
    hasher.finalize_xof().fill(&mut digest);
    digest
}
