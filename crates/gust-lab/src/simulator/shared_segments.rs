//! Lets the disks that store one segment share its list of parts.

use std::sync::{Arc, Mutex};

use gust_log::{Hash, Part};
use rustc_hash::FxHashMap;

/// The lately written segments, by the hash of their last header. No result depends on its content.
#[derive(Default)]
pub(super) struct SharedSegments(Mutex<FxHashMap<Hash, Arc<[Part]>>>);

impl SharedSegments {
    pub fn share_parts(&self, parts: Vec<Part>) -> Arc<[Part]> {
        let Some(last) = parts.last() else {
            return parts.into();
        };
        let mut segments = self
            .0
            .lock()
            .expect("no code panics while it holds the segments");
        let shared = (segments.entry(last.header.hash()))
            .or_insert_with(|| parts.as_slice().into())
            .clone();
        drop(segments);
        let get_hashes = |part: &Part| (part.header.hash(), part.payload.hash());
        match shared
            .iter()
            .map(get_hashes)
            .eq(parts.iter().map(get_hashes))
        {
            true => shared,
            false => parts.into(),
        }
    }

    /// Forgets the segments, which the homes write within a second of each other.
    pub fn clear(&mut self) {
        *self = Self::default();
    }
}
