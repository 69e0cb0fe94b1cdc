//! Finds where a show starts. A revocation, a pause or a crash of the publisher begins a new broadcast
//! in mid-show, so a show reaches back to the last signed end.

use gust_log::PartHeader;

/// How much of the previous broadcast is read. A stream with renditions plays only from a keyframe.
const SCAN_SEQUENCE_COUNT: u64 = 10;

pub struct ShowSearch {
    /// The earliest sequence that is known to belong to the show.
    start_sequence: u64,
    /// The oldest stored sequence.
    lower_bound: u64,
    /// Set while the session reads what precedes `start_sequence`.
    scan: Option<Scan>,
}

#[derive(Default)]
struct Scan {
    /// The first sequence of the earliest broadcast that was read since the last end marker.
    broadcast_sequence: Option<u64>,
    has_end_marker: bool,
}

pub enum SearchStep {
    /// Discard the part.
    Skip,
    /// Watch from this sequence, and continue the search.
    Restart(u64),
    /// The show starts at this sequence.
    Found(u64),
    /// The show starts with the part.
    Done,
}

impl ShowSearch {
    /// The session must start at `start_sequence`, the first of the show's last broadcast.
    pub fn new(start_sequence: u64, lower_bound: u64) -> Self {
        Self {
            start_sequence,
            lower_bound,
            scan: None,
        }
    }

    /// Takes the header of each part that the session plays.
    pub fn handle_part(&mut self, header: &PartHeader) -> SearchStep {
        let Some(scan) = &mut self.scan else {
            let previous = (header.previous.map(|link| link.position.sequence))
                .filter(|sequence| (self.lower_bound..self.start_sequence).contains(sequence));
            let Some(sequence) = previous else {
                return SearchStep::Done;
            };
            self.scan = Some(Scan::default());
            let sequence = sequence.saturating_sub(SCAN_SEQUENCE_COUNT);
            return SearchStep::Restart(sequence.max(self.lower_bound));
        };
        let sequence = *(scan.broadcast_sequence).get_or_insert(header.broadcast.first_sequence);
        if header.position.sequence < self.start_sequence {
            if header.flags.is_end {
                (scan.broadcast_sequence, scan.has_end_marker) = (None, true);
            }
            return SearchStep::Skip;
        }
        let sequence = sequence.max(self.lower_bound);
        if scan.has_end_marker || sequence >= self.start_sequence {
            return SearchStep::Found(sequence.min(self.start_sequence));
        }
        *self = Self::new(sequence, self.lower_bound);
        SearchStep::Restart(sequence)
    }
}
