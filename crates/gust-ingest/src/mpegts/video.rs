//! Turns the access units of one video track into frames, and decides what a break in the stream has cost.
//!
//! Where no next access unit can follow, at a loss or at the end of a stream, only the packaging can show that the
//! last picture is whole. Multiplexers stuff its last packet or state its length, but may do so inside it too.

use std::collections::VecDeque;

use gust_media::transmux::{
    Codec, Content, Frame, PictureStart, TrackKind, TransmuxWarning, convert_start_codes,
};

use super::DemuxError;
use super::access_unit::{AccessUnit, AccessUnitSplitter, PictureTimes};
use super::packet::{Continuity, MAX_LOSS_TICKS, convert_to_ms};
use crate::source::Input;

/// The same as in RTMP.
const MAX_PICTURE_SIZE: usize = 16 << 20;
/// The standard requires a timestamp every 0.7 s. Some multiplexers state one only for keyframes.
const MAX_UNTIMED_COUNT: u32 = 1000;
/// The intervals between timestamps that show the frame rate.
const RECENT_STEP_COUNT: usize = 8;
/// A picture has arrived by its decode time, and audio is sent at most this long before its own (section 2.4.2.6).
const MAX_AUDIO_LEAD_TICKS: i64 = 90_000;
/// A packet without a decode time steps back by at most this much, if its picture is reordered.
const MAX_REORDERING_TICKS: i64 = 90_000;

pub(super) struct PictureAssembler {
    codec: Codec,
    track_id: u8,
    splitter: AccessUnitSplitter,
    /// The latest offset at which a packet was stuffed, or completed a PES packet of a stated length.
    marked_offset: Option<u64>,
    /// Some picture has continued after such a mark.
    has_false_mark: bool,
    /// The last decode time in a PES header, and the steps up to it, newest first.
    stated_ticks: Option<i64>,
    recent_steps_ticks: VecDeque<i64>,
    /// The time of the first audio since the last video bytes.
    idle_since_ticks: Option<i64>,
    /// The last timestamp of a frame. `None` until one, and after a break.
    timestamp_ms: Option<u32>,
    untimed_count: u32,
    last_start: Option<PictureStart>,
    follows_loss: bool,
    /// Another stream has started. Its first picture shows whether it lacks any before it.
    follows_restart: bool,
}

impl PictureAssembler {
    pub fn new(codec: Codec, track_id: u8) -> Self {
        Self {
            codec,
            track_id,
            splitter: AccessUnitSplitter::new(codec),
            marked_offset: None,
            has_false_mark: false,
            stated_ticks: None,
            recent_steps_ticks: VecDeque::new(),
            idle_since_ticks: None,
            timestamp_ms: None,
            untimed_count: 0,
            last_start: None,
            follows_loss: false,
            follows_restart: false,
        }
    }

    pub fn start_packet(
        &mut self,
        times: Option<PictureTimes>,
        is_random_access: bool,
        continuity: Continuity,
        inputs: &mut Vec<Input>,
    ) {
        let step_ticks = (times.zip(self.stated_ticks))
            .map(|(times, stated_ticks)| times.decode_ticks.wrapping_sub(stated_ticks));
        let steps_ticks = self.recent_steps_ticks.iter().copied();
        let is_next_within = |usual_ticks: Option<i64>| {
            (step_ticks.zip(usual_ticks))
                .is_some_and(|(step, usual)| (1..=usual.saturating_add(usual / 2)).contains(&step))
        };
        match continuity {
            // The counters of another stream may continue by chance.
            Continuity::Kept
                if is_random_access
                    && step_ticks.is_some_and(|step| step < -MAX_REORDERING_TICKS) =>
            {
                self.restart_stream(inputs)
            }
            Continuity::Kept => {}
            Continuity::Restarted if is_next_within(steps_ticks.clone().max()) => {}
            Continuity::PossiblyRestarted | Continuity::Broken
                if is_next_within(steps_ticks.clone().min()) && self.is_end_marked() => {}
            Continuity::PossiblyRestarted
                if step_ticks.is_none_or(|step| (0..MAX_LOSS_TICKS).contains(&step)) =>
            {
                self.record_loss(inputs)
            }
            Continuity::Restarted | Continuity::PossiblyRestarted => self.restart_stream(inputs),
            Continuity::Broken => self.record_loss(inputs),
        }
        if let Some(step_ticks) = step_ticks.filter(|&step_ticks| step_ticks > 0) {
            self.recent_steps_ticks.truncate(RECENT_STEP_COUNT - 1);
            self.recent_steps_ticks.push_front(step_ticks);
        }
        self.stated_ticks = (times.map(|times| times.decode_ticks)).or(self.stated_ticks);
        self.splitter.start_packet(times, is_random_access);
    }

    pub fn push_bytes(
        &mut self,
        bytes: &[u8],
        is_marked: bool,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        if bytes.is_empty() {
            return Ok(());
        }
        if self.splitter.get_unread_size() + bytes.len() > MAX_PICTURE_SIZE {
            return Err(DemuxError::OversizedPicture(MAX_PICTURE_SIZE));
        }
        let follows_mark = self.marked_offset == Some(self.splitter.get_end_offset());
        let mut units = Vec::new();
        self.splitter.push_bytes(bytes, &mut units);
        self.has_false_mark |= (follows_mark && !bytes.starts_with(&[0, 0]))
            || (self.marked_offset.is_some()
                && self.marked_offset == self.splitter.get_later_slice_offset());
        if is_marked {
            self.marked_offset = Some(self.splitter.get_end_offset());
        }
        self.idle_since_ticks = None;
        self.emit_pictures(units, inputs);
        match self.untimed_count > MAX_UNTIMED_COUNT {
            true => Err(DemuxError::NoTimestamps),
            false => Ok(()),
        }
    }

    /// Emits the picture of a still, once audio with `audio_ticks` shows that all of it has been sent.
    pub fn advance_clock(&mut self, audio_ticks: i64, inputs: &mut Vec<Input>) {
        let idle_since_ticks = *self.idle_since_ticks.get_or_insert(audio_ticks);
        let start_ticks = idle_since_ticks.max(self.stated_ticks.unwrap_or(i64::MAX));
        if audio_ticks.saturating_sub(start_ticks) > MAX_AUDIO_LEAD_TICKS && self.is_end_marked() {
            self.end_picture(true, inputs);
        }
    }

    fn restart_stream(&mut self, inputs: &mut Vec<Input>) {
        self.follows_loss |= self.end_picture(self.is_end_marked(), inputs);
        (self.follows_restart, self.timestamp_ms) = (true, None);
    }

    pub fn record_loss(&mut self, inputs: &mut Vec<Input>) {
        self.end_picture(self.is_end_marked(), inputs);
        self.follows_loss |= self.stated_ticks.is_some();
        self.timestamp_ms = None;
    }

    pub fn finish(
        &mut self,
        may_be_truncated: bool,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        if self.end_picture(!may_be_truncated || self.is_end_marked(), inputs) {
            inputs.push(Input::Warning(TransmuxWarning::TruncatedPicture));
        } else if self.follows_loss {
            inputs.push(Input::Warning(TransmuxWarning::LostData("video")));
        }
        match self.untimed_count > 0 && self.stated_ticks.is_none() {
            true => Err(DemuxError::NoTimestamps),
            false => Ok(()),
        }
    }

    /// Returns whether the bytes end at a mark, in a stream that marks only the ends of pictures.
    fn is_end_marked(&self) -> bool {
        !self.has_false_mark && self.marked_offset == Some(self.splitter.get_end_offset())
    }

    /// Emits the open picture if it `is_complete`. Returns whether one was dropped.
    fn end_picture(&mut self, is_complete: bool, inputs: &mut Vec<Input>) -> bool {
        let mut units = Vec::new();
        let is_dropped = self.splitter.finish(is_complete, &mut units);
        self.emit_pictures(units, inputs);
        is_dropped
    }

    fn emit_pictures(&mut self, units: Vec<AccessUnit>, inputs: &mut Vec<Input>) {
        for unit in units {
            let previous = std::mem::replace(&mut self.last_start, unit.start);
            if std::mem::take(&mut self.follows_restart) && !unit.is_random_access {
                self.follows_loss |=
                    !(unit.start).is_some_and(|start| start.is_decodable_after(previous.as_ref()));
            }
            let stated_ms = unit.times.map(|times| convert_to_ms(times.decode_ticks));
            self.timestamp_ms = stated_ms.or(self.timestamp_ms);
            self.untimed_count = stated_ms.map_or(self.untimed_count + 1, |_| 0);
            let Some((timestamp_ms, data)) = self.timestamp_ms.zip(convert_start_codes(&unit.data))
            else {
                // At the start, a stream is skipped up to a keyframe anyway.
                self.follows_loss |= unit.start.is_some_and(|start| start.is_keyframe);
                continue;
            };
            inputs.push(Input::Frame(Frame {
                track_id: self.track_id,
                has_timestamp: stated_ms.is_some(),
                content: Content::Coded {
                    is_keyframe: unit.is_random_access,
                    composition_offset_ms: unit.times.map_or(0, |times| {
                        convert_to_ms(times.presentation_ticks).wrapping_sub(timestamp_ms) as i32
                    }),
                },
                follows_loss: std::mem::take(&mut self.follows_loss),
                ..Frame::new(TrackKind::Video, self.codec, timestamp_ms, data)
            }));
        }
    }
}
