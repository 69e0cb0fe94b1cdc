//! Divides a clip where its audio format or the shape of its pictures changes, since browsers use only a track's
//! first sample entry.

use super::movie::{Movie, SampleRecord, SampleTable};
use crate::mp4::{Mp4Error, Track};

/// Each section repeats the sample table from its keyframe on, which can be the whole table.
const MAX_SECTION_COUNT: usize = 256;

/// A time range of a clip with one audio format and one shape.
#[derive(Debug)]
pub struct ClipSection {
    /// The time in the clip of this section's time 0, which is the keyframe before `start_ms`.
    pub base_ms: u32,
    /// Where playback enters this section, as a time in the clip.
    pub start_ms: u32,
    /// Where playback leaves it.
    pub end_ms: u32,
    /// Makes an MP4 file if it follows the `mdat` of the clip.
    pub moov: Vec<u8>,
}

impl Movie {
    /// `media_offset` is the file position of the first payload.
    pub fn list_sections(&self, media_offset: u64) -> Result<Vec<ClipSection>, Mp4Error> {
        let [video, audio] = &self.tables;
        let mut bounds_ms = vec![0];
        bounds_ms.extend(
            self.tables
                .iter()
                .flatten()
                .flat_map(SampleTable::list_changes_ms),
        );
        bounds_ms.sort_unstable();
        bounds_ms.push(u32::MAX);
        bounds_ms.dedup();
        let duration_ms = self.get_duration_ms()?;
        let encode_section = |bounds_ms: &[u32]| {
            let (start_ms, end_ms) = (bounds_ms[0], bounds_ms[1]);
            let keyframe_ms = video
                .as_ref()
                .and_then(|table| table.find_keyframe_ms(start_ms));
            let base_ms = keyframe_ms.unwrap_or(start_ms);
            let mut movie = Self::default();
            movie.tables = [(video, base_ms), (audio, start_ms)]
                .map(|(table, first_ms)| table.as_ref()?.copy_range(first_ms, end_ms, base_ms));
            Ok(ClipSection {
                base_ms,
                start_ms,
                end_ms: end_ms.min(duration_ms),
                moov: movie.encode_moov(media_offset)?,
            })
        };
        if bounds_ms.len() > MAX_SECTION_COUNT + 1 {
            return Err(Mp4Error::Unsupported("the format changes over 255 times"));
        }
        bounds_ms.windows(2).map(encode_section).collect()
    }
}

impl SampleTable {
    fn list_changes_ms(&self) -> impl Iterator<Item = u32> {
        (self.samples.windows(2))
            .filter(|pair| pair[0].entry_number != pair[1].entry_number)
            .filter(|pair| {
                !self
                    .get_format(&pair[0])
                    .has_same_shape(self.get_format(&pair[1]))
            })
            .map(|pair| self.convert_to_ms(pair[1].decode_time))
    }

    fn get_format(&self, sample: &SampleRecord) -> &Track {
        &self.formats[sample.entry_number as usize - 1]
    }

    /// Returns the number of samples before `time_ms`.
    fn count_samples(&self, time_ms: u32) -> usize {
        (self.samples).partition_point(|sample| self.convert_to_ms(sample.decode_time) < time_ms)
    }

    /// Returns the time of the last sync sample up to `time_ms`.
    fn find_keyframe_ms(&self, time_ms: u32) -> Option<u32> {
        let samples = &self.samples[..self.count_samples(time_ms + 1)];
        let keyframe = samples.iter().rfind(|sample| sample.is_sync)?;
        Some(self.convert_to_ms(keyframe.decode_time))
    }

    /// Returns the samples from `first_ms` to before `end_ms`, with times that count from `base_ms`.
    fn copy_range(&self, first_ms: u32, end_ms: u32, base_ms: u32) -> Option<Self> {
        let (first_index, end_index) = (self.count_samples(first_ms), self.count_samples(end_ms));
        let base_time = u64::from(base_ms) * u64::from(self.track.timescale) / 1000;
        let mut table = Self::new(&self.track);
        for sample in &self.samples[first_index..end_index] {
            let entry_number = table.add_format(self.get_format(sample));
            table.samples.push(SampleRecord {
                decode_time: sample.decode_time - base_time,
                entry_number,
                ..*sample
            });
        }
        let next = self.samples.get(end_index);
        table.end_time = next
            .map_or(self.end_time, |next| next.decode_time)
            .checked_sub(base_time)?;
        (first_index < end_index).then_some(table)
    }
}
