//! Builds the `moov` of an unfragmented MP4 file whose `mdat` is a stream's payload.

use std::mem::discriminant;

use bytes::BufMut;
use mp4_atom::{self as atom, Encode};

use crate::mp4::boxes::{BoxBody, write_box, write_fields};
use crate::mp4::{Mp4Error, Run, Sample, Track, write_movie_header};
use crate::{FragmentAssembler, PlayedPart};

const VERSION_1: u32 = 1 << 24;
/// Decoder configurations of one track. ffmpeg reads no more.
const MAX_SAMPLE_ENTRY_COUNT: usize = 1024;
/// Players read a longer one as negative. At 48 kHz it is 12 hours.
const MAX_SAMPLE_DURATION: u64 = i32::MAX as u64;

#[derive(Default)]
pub(crate) struct Movie {
    assembler: FragmentAssembler,
    /// Video and audio.
    pub(super) tables: [Option<SampleTable>; 2],
    /// The video track declares no pixel aspect ratio.
    omits_pixel_aspects: bool,
    /// The edit of late video starts at its first decode time, as in clips before version 4.
    pub(super) has_decode_time_edit: bool,
}

pub(super) struct SampleTable {
    /// The first track, whose timescale applies.
    pub track: Track,
    /// One track for each sample entry and geometry.
    pub formats: Vec<Track>,
    pub samples: Vec<SampleRecord>,
    pub end_time: u64,
}

pub(super) struct SampleRecord {
    pub offset: u64,
    pub size: u32,
    pub decode_time: u64,
    pub composition_offset: i32,
    pub is_sync: bool,
    /// Counts from 1.
    pub entry_number: u32,
}

impl Movie {
    pub fn push_part(&mut self, part: PlayedPart) -> Result<(), Mp4Error> {
        if !part.needs_init && !part.payload.is_empty() {
            return Err(Mp4Error::Unsupported(
                "the stream was published as plain bytes, without --repackage",
            ));
        }
        for fragment in self.assembler.push_part(part)? {
            let tracks = [
                (&fragment.video, &fragment.init.video),
                (&fragment.audio, &fragment.init.audio),
            ];
            for (run, track) in tracks {
                if let (Some(run), Some(track)) = (run, track) {
                    self.push_run(run, track, |sample| fragment.locate_sample(sample))?;
                }
            }
        }
        Ok(())
    }

    /// Adds `run` of the track `source`. `locate_sample` returns the offset of a sample in the media data.
    pub fn push_run(
        &mut self,
        run: &Run,
        source: &Track,
        locate_sample: impl Fn(&Sample) -> u64,
    ) -> Result<(), Mp4Error> {
        self.tables[usize::from(!source.is_video())]
            .get_or_insert_with(|| SampleTable::new(source))
            .push_run(run, source, locate_sample)
    }

    pub fn has_variable_shape(&self) -> bool {
        let formats = self.tables[0]
            .as_ref()
            .map_or(&[][..], |table| &table.formats);
        formats
            .iter()
            .any(|format| !format.has_same_shape(&formats[0]))
    }

    /// Returns whether the video starts late, and its first picture is presented after its decode time.
    pub fn has_delayed_edit(&self) -> bool {
        self.tables[0]
            .as_ref()
            .is_some_and(|table| table.get_edit_delay() > 0)
    }

    pub fn remove_pixel_aspects(&mut self) {
        self.omits_pixel_aspects = true;
    }

    /// Fails if players cannot follow a change of format.
    pub fn check_formats(&self) -> Result<(), Mp4Error> {
        let get_orientation = |track: &Track| track.geometry.map(|geometry| geometry.orientation);
        for table in self.tables.iter().flatten() {
            for format in &table.formats {
                if !table.track.codec.can_decode(&format.codec) {
                    return Err(Mp4Error::Unsupported(
                        "the Opus channel layout changes; save the ranges separately",
                    ));
                }
                if get_orientation(&table.track) != get_orientation(format) {
                    return Err(Mp4Error::Unsupported(
                        "the rotation of the video changes; save the ranges separately",
                    ));
                }
            }
        }
        Ok(())
    }

    /// Fails if a duration exceeds its 32-bit field.
    pub fn check_durations(&self) -> Result<(), Mp4Error> {
        if self.get_duration_ms()? == u32::MAX {
            return Err(Mp4Error::Unsupported(
                "one file cannot last over 49 days; save shorter ranges",
            ));
        }
        let mut durations = self
            .tables
            .iter()
            .flatten()
            .flat_map(SampleTable::iter_durations);
        match durations.all(|duration| duration <= MAX_SAMPLE_DURATION) {
            true => Ok(()),
            false => Err(Mp4Error::Unsupported(
                "a track pauses for more hours than one sample can last; save the ranges separately",
            )),
        }
    }

    pub fn is_continued_by(&self, part: &PlayedPart) -> bool {
        self.assembler.is_continued_by(part)
    }

    pub fn restart_at_keyframe(&mut self) {
        self.assembler.restart_at_keyframe();
    }

    pub fn get_duration_ms(&self) -> Result<u32, Mp4Error> {
        let durations_ms =
            (self.tables.iter().flatten()).map(|table| table.convert_to_ms(table.end_time));
        durations_ms
            .max()
            .ok_or(Mp4Error::Unsupported("there is no keyframe"))
    }

    /// `media_offset` is the file position of the first payload.
    pub fn encode_moov(&self, media_offset: u64) -> Result<Vec<u8>, Mp4Error> {
        let tables = || self.tables.iter().flatten();
        let duration_ms = self.get_duration_ms()?;
        let (mut output, mut result) = (Vec::new(), Ok(()));
        write_box(&mut output, b"moov", |output| {
            write_movie_header(output, duration_ms);
            result = (1..)
                .zip(tables())
                .try_for_each(|(id, table)| table.write_track(output, id, media_offset, self));
        });
        result.map(|()| output)
    }
}

impl SampleTable {
    pub fn new(track: &Track) -> Self {
        Self {
            track: track.clone(),
            formats: Vec::new(),
            samples: Vec::new(),
            end_time: 0,
        }
    }

    /// Returns the number of the sample entry of `format`, which is added unless the table has it.
    pub fn add_format(&mut self, format: &Track) -> u32 {
        let is_equal = |known: &Track| {
            known.sample_entry == format.sample_entry && known.geometry == format.geometry
        };
        1 + self.formats.iter().position(is_equal).unwrap_or_else(|| {
            self.formats.push(format.clone());
            self.formats.len() - 1
        }) as u32
    }

    fn push_run(
        &mut self,
        run: &Run,
        source: &Track,
        locate_sample: impl Fn(&Sample) -> u64,
    ) -> Result<(), Mp4Error> {
        let entry_number = self.add_format(source);
        if discriminant(&source.codec) != discriminant(&self.track.codec)
            || self.formats.len() > MAX_SAMPLE_ENTRY_COUNT
        {
            return Err(Mp4Error::Unsupported(
                "the codec changes; save the ranges separately",
            ));
        }
        let mut time = run.start;
        for sample in &run.samples {
            let earliest_time = self.samples.last().map_or(0, |last| last.decode_time);
            self.samples.push(SampleRecord {
                offset: locate_sample(sample),
                size: sample.data.len() as u32,
                decode_time: self.track.convert_time(time, source).max(earliest_time),
                composition_offset: sample.composition_offset,
                is_sync: sample.is_sync,
                entry_number,
            });
            time = time.saturating_add(sample.duration.into());
        }
        let last_time = self.samples.last().map_or(0, |last| last.decode_time);
        self.end_time = self.track.convert_time(time, source).max(last_time);
        Ok(())
    }

    pub fn convert_to_ms(&self, time: u64) -> u32 {
        (time.saturating_mul(1000) / u64::from(self.track.timescale))
            .try_into()
            .unwrap_or(u32::MAX)
    }

    /// Returns the composition offset of the first sample of a track that starts late. ffmpeg presents that sample at
    /// the start of its edit, so the edit must start with it.
    fn get_edit_delay(&self) -> u32 {
        let first = self
            .samples
            .first()
            .filter(|first| self.convert_to_ms(first.decode_time) > 0);
        first.map_or(0, |first| first.composition_offset.max(0) as u32)
    }

    fn write_track(
        &self,
        output: &mut Vec<u8>,
        track_id: u32,
        media_offset: u64,
        movie: &Movie,
    ) -> Result<(), Mp4Error> {
        let mut formats = self.formats.clone();
        // ffmpeg derives a pixel aspect ratio if the track's size differs from that of its last sample entry.
        if let Some(last) = formats
            .last()
            .and_then(|format| format.geometry)
            .filter(|_| movie.omits_pixel_aspects)
        {
            for format in &mut formats {
                *format = format.remove_pixel_aspect(last.coded_size)?;
            }
        }
        let source = BoxBody(&self.track.data);
        let media = source.find_child(b"mdia")?;
        let (handler, mut information) = (media.find_child(b"hdlr")?, media.find_child(b"minf")?);
        let start_time = self.samples[0].decode_time;
        let [start_ms, end_ms] = [start_time, self.end_time].map(|time| self.convert_to_ms(time));
        let (mut track_header, mut media_header) = (Vec::new(), Vec::new());
        atom::Tkhd {
            track_id,
            duration: end_ms.into(),
            ..BoxBody(&formats[0].data).decode_child()?
        }
        .encode(&mut track_header)?;
        atom::Mdhd {
            duration: self.end_time - start_time,
            ..media.decode_child()?
        }
        .encode(&mut media_header)?;
        write_box(output, b"trak", |output| {
            output.put_slice(&track_header);
            if start_ms > 0 {
                // An empty edit delays a track that starts after the other.
                let offsets = self
                    .samples
                    .iter()
                    .map(|sample| sample.composition_offset.max(0) as u64);
                let duration_ms = (end_ms - start_ms)
                    .saturating_add(self.convert_to_ms(offsets.max().unwrap_or(0)));
                let delay = self.get_edit_delay() * u32::from(!movie.has_decode_time_edit);
                let delay_ms = self.convert_to_ms(delay.into());
                let (empty_ms, duration_ms) =
                    (start_ms.saturating_add(delay_ms), duration_ms - delay_ms);
                let edits = [
                    0,
                    2,
                    empty_ms,
                    u32::MAX,
                    1 << 16,
                    duration_ms,
                    delay,
                    1 << 16,
                ];
                write_box(output, b"edts", |output| {
                    write_fields(output, b"elst", edits)
                });
            }
            write_box(output, b"mdia", |output| {
                output.put_slice(&media_header);
                write_box(output, b"hdlr", |output| output.put_slice(handler.0));
                write_box(output, b"minf", |output| {
                    while let Some((kind, body)) = information.next_child() {
                        write_box(output, &kind.into(), |output| {
                            match kind == b"stbl".into() {
                                true => self.write_tables(output, &formats, media_offset),
                                false => output.put_slice(body.0),
                            }
                        });
                    }
                });
            });
        });
        Ok(())
    }

    fn iter_durations(&self) -> impl Iterator<Item = u64> {
        let next_times = self.samples.iter().skip(1).map(|next| next.decode_time);
        (self.samples.iter().zip(next_times.chain([self.end_time])))
            .map(|(sample, end)| end - sample.decode_time)
    }

    /// Each sample is a chunk of its own, since `moof` boxes lie between them.
    fn write_tables(&self, output: &mut Vec<u8>, formats: &[Track], media_offset: u64) {
        let samples = &self.samples;
        write_box(output, b"stsd", |output| {
            output.put_u64(formats.len() as u64);
            (formats.iter()).for_each(|format| output.put_slice(&format.sample_entry));
        });
        let durations =
            (self.iter_durations()).map(|duration| duration.min(MAX_SAMPLE_DURATION) as u32);
        write_table(output, b"stts", 0, count_repetitions(durations));
        if samples.iter().any(|sample| sample.composition_offset != 0) {
            let offsets = samples
                .iter()
                .map(|sample| sample.composition_offset as u32);
            write_table(output, b"ctts", VERSION_1, count_repetitions(offsets));
        }
        if samples.iter().any(|sample| !sample.is_sync) {
            let numbers = (1..).zip(samples).filter(|(_, sample)| sample.is_sync);
            write_table(
                output,
                b"stss",
                0,
                numbers.map(|(number, _)| [number]).collect(),
            );
        }
        let mut chunks: Vec<[u32; 3]> = (1..)
            .zip(samples)
            .map(|(number, sample)| [number, 1, sample.entry_number])
            .collect();
        chunks.dedup_by_key(|[.., entry_number]| *entry_number);
        write_table(output, b"stsc", 0, chunks);
        write_fields(
            output,
            b"stsz",
            [0, 0, samples.len() as u32]
                .into_iter()
                .chain(samples.iter().map(|sample| sample.size)),
        );
        let offsets = samples.iter().map(|sample| media_offset + sample.offset);
        write_table(
            output,
            b"co64",
            0,
            offsets
                .map(|offset| [(offset >> 32) as u32, offset as u32])
                .collect(),
        );
    }
}

fn write_table<const WIDTH: usize>(
    output: &mut Vec<u8>,
    kind: &[u8; 4],
    version: u32,
    rows: Vec<[u32; WIDTH]>,
) {
    write_fields(
        output,
        kind,
        [version, rows.len() as u32]
            .into_iter()
            .chain(rows.into_iter().flatten()),
    );
}

/// Returns the length and the value of each run of equal `values`.
fn count_repetitions(values: impl Iterator<Item = u32>) -> Vec<[u32; 2]> {
    let values: Vec<u32> = values.collect();
    values
        .chunk_by(u32::eq)
        .map(|run| [run.len() as u32, run[0]])
        .collect()
}
