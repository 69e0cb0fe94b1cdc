//! Relates the sequences of a recording to the time that a player of its clip shows.

use std::io::Read;
use std::time::Duration;

use gust_log::ChannelId;
use gust_viewer::fetch::{RecordingError, RecordingReader};

use crate::{FragmentAssembler, PlayedPart};

/// Where each segment that completes media ends on the timeline of the whole clip. Waits for an encoder, pauses and
/// gaps take sequences but no time, and a backlog takes the reverse.
#[derive(Debug)]
pub struct SegmentTimes(Vec<(u64, Duration)>);

impl SegmentTimes {
    /// Verifies and reads `recording`.
    pub fn read(recording: impl Read, channel: ChannelId) -> Result<Self, RecordingError> {
        let mut reader = RecordingReader::new(recording, channel)?;
        let (mut assembler, mut next_position) = (FragmentAssembler::default(), None);
        let (mut ends, mut end) = (Vec::new(), Duration::ZERO);
        while let Some(part) = reader.read_part()? {
            let position = part.header.position;
            if next_position.replace(part.header.next_position()) != Some(position) {
                assembler.handle_gap();
            }
            // Media that cannot be played takes no time, and may lie outside the range that is cut.
            for fragment in (assembler.push_part(PlayedPart::from(&part))).unwrap_or_default() {
                end = end.max(fragment.time.end);
                ends.pop_if(|&mut (sequence, _)| sequence == position.sequence);
                ends.push((position.sequence, end));
            }
        }
        Ok(Self(ends))
    }

    /// Returns the duration of the whole clip.
    pub fn get_duration(&self) -> Duration {
        self.0.last().map_or(Duration::ZERO, |&(_, end)| end)
    }

    /// Returns the sequence whose media plays at `time`, unless that is at or after the end.
    pub fn find_sequence(&self, time: Duration) -> Option<u64> {
        let index = self.0.partition_point(|&(_, end)| end <= time);
        Some(self.0.get(index)?.0)
    }
}
