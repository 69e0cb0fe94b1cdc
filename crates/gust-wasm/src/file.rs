//! Verifies a recording or an exported clip that the user opens.

use std::io::{BufReader, Cursor, Read};

use gust_log::{ChannelId, Manifest, PROOF_FILE_MAGIC};
use gust_media::clip::{Clip, ClipError, is_mp4, open_recording, verify_clip, write_clip};
use gust_media::{Mp4Error, PlayedPart};
use gust_viewer::GapReason;
use gust_viewer::fetch::{RecordingContents, RecordingReader, read_claimed_channel};
use wasm_bindgen::prelude::*;

use crate::media::{Decoding, MediaStream};
use crate::output::{FileSection, Gap, VerifiedFile};
use crate::progress::{ObservedReader, ReadListener};
use crate::record_store;

/// Each has its playback time in seconds.
struct Events {
    gaps: Vec<(f64, Gap)>,
    captions: Vec<(f64, String)>,
}

/// Verifies `file` against the channel that it names, and the revocations that this browser knows. It
/// checks the signatures in two passes.
#[wasm_bindgen(js_name = verifyFile, unchecked_return_type = "VerifiedFile")]
pub fn verify_file(mut file: Vec<u8>, listener: &ReadListener) -> Result<JsValue, JsError> {
    if file.starts_with(PROOF_FILE_MAGIC) {
        return Err(JsError::new(
            "it is a conflict proof, which `gust verify` checks",
        ));
    }
    let is_clip = is_mp4(&file);
    let channel = read_claimed_channel(open_file(&file, listener)?)?;
    let (mut contents, mut events) = read_events(open_file(&file, listener)?, channel)?;
    for record in record_store::load_control(channel).to_records() {
        contents.control.apply_record(&record)?;
    }
    if let Some(length) = contents.find_trusted_length().filter(|_| !is_clip) {
        // The part that is cut off may hold the vouch for the previous segment, so its statements stay.
        file.truncate(length as usize);
        contents.segments.pop();
        (_, events) = read_events(open_file(&file, listener)?, channel)?;
    }
    contents.check_trust()?;
    let mut reader = ObservedReader::new(&file, listener);
    let movie = if is_clip {
        let clip = verify_clip(&mut reader, channel)?;
        split_movie(file, &clip)
    } else {
        let (mut movie, mut scratch) = (Cursor::new(Vec::new()), Cursor::new(Vec::new()));
        match write_clip(reader, channel, &[], &mut movie, &mut scratch) {
            Ok(clip) => split_movie(movie.into_inner(), &clip),
            Err(ClipError::Media(error)) => Err(error),
            Err(error) => return Err(error.into()),
        }
    };
    let media_error = movie.as_ref().err().map(ToString::to_string);
    let (movie, sections) = movie.unwrap_or_default();
    Ok(serde_wasm_bindgen::to_value(&VerifiedFile {
        channel: channel.to_string(),
        first_sequence: contents
            .sequences()
            .map_or(0, |sequences| *sequences.start()),
        is_clip,
        is_whole_show: contents.find_whole_show().is_some(),
        gaps: events.gaps,
        captions: events.captions,
        media_error,
        movie: movie.into(),
        sections,
    })?)
}

/// Returns `file` up to the end of its `mdat`, and the sections of `clip`, which describes it.
fn split_movie(mut file: Vec<u8>, clip: &Clip) -> Result<(Vec<u8>, Vec<FileSection>), Mp4Error> {
    file.truncate(clip.media.end as usize);
    let convert_to_seconds = |time_ms: u32| f64::from(time_ms) / 1000.0;
    let sections = clip
        .list_sections()?
        .into_iter()
        .map(|section| FileSection {
            base_seconds: convert_to_seconds(section.base_ms),
            start_seconds: convert_to_seconds(section.start_ms),
            end_seconds: convert_to_seconds(section.end_ms),
            moov: section.moov.into(),
        });
    Ok((file, sections.collect()))
}

/// Returns the recording that `file` is or holds.
fn open_file<'a>(
    file: &'a [u8],
    listener: &'a ReadListener,
) -> Result<Box<dyn Read + 'a>, ClipError> {
    let reader = ObservedReader::new(file, listener);
    Ok(match is_mp4(file) {
        true => Box::new(BufReader::new(open_recording(reader)?)),
        false => Box::new(reader),
    })
}

/// Verifies the signatures of `recording`, and returns what a replay of it reports.
fn read_events(
    recording: impl Read,
    channel: ChannelId,
) -> Result<(RecordingContents, Events), ClipError> {
    let mut reader = RecordingReader::new(recording, channel)?;
    let (mut media, mut gaps, mut next_position) =
        (MediaStream::new(Decoding::MediaSource), Vec::new(), None);
    let mut captions: Vec<(f64, String)> = Vec::new();
    let (mut manifest, mut omission_index) = (None, None);
    // A playback time inside the last fragment, and the capture time at its end.
    let mut last_times = None;
    while let Some(part) = reader.read_part()? {
        let header = &part.header;
        if next_position.replace(header.next_position()) != Some(header.position) {
            media.handle_gap(GapReason::Restart.as_str());
        }
        if let Some(init) = &part.init {
            manifest = Manifest::from_init(init).ok().flatten();
        }
        // The movie keeps the time of an omitted rendition, so `media` must not splice there.
        if omission_index.is_some()
            || (manifest.as_ref()).is_some_and(|manifest| manifest.is_omitted(0, header))
        {
            let (time_seconds, end_ms) =
                *last_times.get_or_insert((f64::EPSILON, header.capture_time_ms));
            let gap = Gap {
                seconds: header.capture_time_ms.saturating_sub(end_ms) as f64 / 1000.0,
                reason: GapReason::Unavailable.as_str(),
            };
            gaps.truncate(*omission_index.get_or_insert(gaps.len()));
            gaps.push((time_seconds, gap));
        }
        // The conversion to MP4 reports a payload that is not video.
        let fragments = media.push_part(PlayedPart::from(&part), header.capture_time_ms, false);
        for fragment in fragments.unwrap_or_default() {
            let duration_seconds = fragment.end_seconds - fragment.start_seconds;
            let end_ms =
                (header.capture_time_ms).saturating_add((duration_seconds * 1000.0) as u64);
            last_times = Some((fragment.start_seconds + duration_seconds / 2.0, end_ms));
            omission_index = None;
            if let Some(text) = fragment.caption
                && captions.last().is_none_or(|(_, last)| *last != text)
            {
                captions.push((fragment.start_seconds, text));
            }
            gaps.extend(fragment.gap.map(|gap| (fragment.start_seconds, gap)));
        }
    }
    Ok((reader.into_contents(), Events { gaps, captions }))
}
