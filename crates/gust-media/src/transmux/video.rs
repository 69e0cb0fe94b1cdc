//! Selects the parser of a video track, and applies the track's metadata packets.

use super::appearance::Overrides;
use super::av1::Av1Parser;
use super::colour_info::parse_colour_info;
use super::flv::{Content, Packet, get_four_cc_name};
use super::format::TrackFormat;
use super::h264::H264Parser;
use super::hevc::HevcParser;
use super::picture::{Picture, PictureKind};
use super::picture_timer::PictureTimer;
use super::report::{TransmuxError, TransmuxWarning, Warnings};

#[derive(Debug, Default)]
pub(super) struct VideoParser {
    pub timer: PictureTimer,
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

    /// Returns the pictures of `packet`.
    pub fn push_packet(
        &mut self,
        packet: &Packet,
        warnings: &mut Warnings,
    ) -> Result<Vec<Picture>, TransmuxError> {
        let (data, overrides) = (packet.data.clone(), self.overrides);
        let mut pictures = Vec::new();
        match packet.content {
            Content::Metadata => {
                self.overrides.colour = parse_colour_info(data)?.unwrap_or(overrides.colour);
            }
            Content::Config => match self.select_parser(packet.codec, warnings)? {
                CodecParser::H264(parser) => parser.push_config(data)?,
                CodecParser::Hevc(parser) => parser.push_config(data)?,
                CodecParser::Av1(parser) => parser.push_config(data)?,
            },
            Content::Frame { is_keyframe, .. } => {
                pictures = match self.select_parser(packet.codec, warnings)? {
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

    /// Returns the parser for `codec`, which is new if the track had another codec.
    fn select_parser(
        &mut self,
        codec: [u8; 4],
        warnings: &mut Warnings,
    ) -> Result<&mut CodecParser, TransmuxError> {
        let parser = match (&codec, self.codec.take()) {
            (b"avc1", Some(parser @ CodecParser::H264(_)))
            | (b"hvc1", Some(parser @ CodecParser::Hevc(_)))
            | (b"av01", Some(parser @ CodecParser::Av1(_))) => parser,
            (b"avc1", _) => CodecParser::H264(H264Parser::default()),
            (b"hvc1", _) => {
                warnings.add_warning(TransmuxWarning::Hevc);
                CodecParser::Hevc(HevcParser::default())
            }
            (b"av01", _) => {
                warnings.add_warning(TransmuxWarning::Av1);
                CodecParser::Av1(Av1Parser::default())
            }
            _ => return Err(TransmuxError::VideoCodec(get_four_cc_name(codec))),
        };
        Ok(self.codec.insert(parser))
    }
}
