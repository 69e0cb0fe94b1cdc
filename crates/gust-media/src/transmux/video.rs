//! Selects the parser of a video track, and applies the track's metadata packets.

use super::appearance::Overrides;
use super::av1::Av1Parser;
use super::colour_info::parse_colour_info;
use super::format::TrackFormat;
use super::frame::{Codec, Content, Frame};
use super::h264::H264Parser;
use super::hevc::HevcParser;
use super::keyframe::LossFilter;
use super::picture::{Picture, PictureKind, TimedPicture};
use super::picture_timer::PictureTimer;
use super::report::{TransmuxError, TransmuxWarning, Warnings};

#[derive(Debug, Default)]
pub(super) struct VideoParser {
    timer: PictureTimer,
    loss_filter: LossFilter,
    /// They apply from the next keyframe on.
    overrides: Overrides,
    codec: Option<CodecParser>,
}

#[derive(Debug)]
enum CodecParser {
    H264(H264Parser),
    Hevc(HevcParser),
    Av1(Av1Parser),
}

impl VideoParser {
    pub fn set_overrides(&mut self, overrides: Overrides) {
        self.overrides = overrides;
    }

    /// Returns the format that the sequence header announces.
    pub fn get_declared_format(&self) -> Option<TrackFormat> {
        match self.codec.as_ref()? {
            CodecParser::H264(parser) => parser.get_declared_format(&self.overrides),
            CodecParser::Hevc(parser) => parser.get_declared_format(&self.overrides),
            CodecParser::Av1(parser) => parser.get_declared_format(&self.overrides),
        }
    }

    /// Returns the pictures of `frame`.
    pub fn push_frame(
        &mut self,
        frame: &Frame,
        warnings: &mut Warnings,
    ) -> Result<Vec<Picture>, TransmuxError> {
        let (data, overrides) = (frame.data.clone(), self.overrides);
        if frame.follows_loss {
            // A waiting keyframe precedes the loss, and must not end the wait for the next.
            self.timer.take_waiting();
            self.loss_filter = LossFilter::AwaitingKeyframe;
        }
        let mut pictures = Vec::new();
        match frame.content {
            Content::Metadata => {
                self.overrides.colour = parse_colour_info(data)?.unwrap_or(overrides.colour);
            }
            Content::Config => match self.select_parser(frame.codec, warnings)? {
                CodecParser::H264(parser) => parser.push_config(data)?,
                CodecParser::Hevc(parser) => parser.push_config(data)?,
                CodecParser::Av1(parser) => parser.push_config(data)?,
            },
            Content::Coded { is_keyframe, .. } => {
                pictures = match self.select_parser(frame.codec, warnings)? {
                    CodecParser::H264(parser) => {
                        parser.push_frame(data, is_keyframe, &overrides, warnings)?
                    }
                    CodecParser::Hevc(parser) => {
                        vec![parser.push_frame(data, is_keyframe, &overrides)?]
                    }
                    CodecParser::Av1(parser) => {
                        vec![parser.push_frame(data, is_keyframe, &overrides)?]
                    }
                }
            }
        }
        pictures.retain(|picture| picture.kind != PictureKind::Absent);
        Ok(pictures)
    }

    /// Takes the `pictures` of `frame`, and returns those that can be decoded and whose times are now known.
    pub fn time_pictures(
        &mut self,
        pictures: Vec<Picture>,
        time_ms: u64,
        frame: &Frame,
    ) -> Vec<TimedPicture> {
        let mut timed = self.timer.push_message(pictures, time_ms, frame);
        self.loss_filter.filter_pictures(&mut timed);
        timed
    }

    /// Stops waiting for the timestamp that follows a frame of several pictures, and returns them.
    pub fn take_waiting(&mut self) -> Vec<TimedPicture> {
        let mut timed = self.timer.take_waiting();
        self.loss_filter.filter_pictures(&mut timed);
        timed
    }

    /// Returns the parser for `codec`, which is new if the track had another codec.
    fn select_parser(
        &mut self,
        codec: Codec,
        warnings: &mut Warnings,
    ) -> Result<&mut CodecParser, TransmuxError> {
        let parser = match (codec, self.codec.take()) {
            (Codec::H264, Some(parser @ CodecParser::H264(_)))
            | (Codec::HEVC, Some(parser @ CodecParser::Hevc(_)))
            | (Codec::AV1, Some(parser @ CodecParser::Av1(_))) => parser,
            (Codec::H264, _) => CodecParser::H264(H264Parser::default()),
            (Codec::HEVC, _) => {
                warnings.add_warning(TransmuxWarning::Hevc);
                CodecParser::Hevc(HevcParser::default())
            }
            (Codec::AV1, _) => {
                warnings.add_warning(TransmuxWarning::Av1);
                CodecParser::Av1(Av1Parser::default())
            }
            _ => return Err(TransmuxError::VideoCodec(codec.format_name())),
        };
        Ok(self.codec.insert(parser))
    }
}
