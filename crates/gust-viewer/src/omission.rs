//! Finds where the omission of a rendition began.

use gust_log::{Manifest, PartHeader, Signed};

/// Follows one rendition through consecutive parts. The publisher signs empty slices for a late rendition before
/// it marks that as omitted, so the omission includes the empty slices that directly precede the mark.
#[derive(Clone, Debug, Default)]
pub struct OmissionTracker {
    /// Those of the empty slices since the last media or mark.
    late_sequences: Vec<u64>,
}

/// A publisher marks an omission within about 3 s, so older empty slices are a pause.
const MAX_LATE_SEQUENCE_COUNT: usize = 8;

impl OmissionTracker {
    /// Takes the next part, in which the rendition has `index` in `manifest`. If the part marks it as omitted,
    /// returns the sequences that this shows to lack it, in ascending order.
    pub fn push_header(
        &mut self,
        manifest: Option<&Manifest>,
        index: usize,
        header: &Signed<PartHeader>,
    ) -> Vec<u64> {
        if header.has_empty_slice(index) {
            self.late_sequences.push(header.position.sequence);
            self.late_sequences.dedup();
            if self.late_sequences.len() > MAX_LATE_SEQUENCE_COUNT {
                self.late_sequences.remove(0);
            }
        } else if header.length > 0 {
            self.late_sequences.clear();
        }
        match manifest.is_some_and(|manifest| manifest.is_omitted(index, header)) {
            true => std::mem::take(&mut self.late_sequences),
            false => Vec::new(),
        }
    }
}
