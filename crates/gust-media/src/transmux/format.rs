//! Describes a track in the form of an MP4 `trak` box.

use bytes::{BufMut, Bytes};
use mp4_atom::{self as atom, Atom, Encode, esds};

use super::appearance::{Appearance, UNSPECIFIED};
use super::report::TransmuxError;
use crate::aac::AacConfig;
use crate::mp4::boxes::{write_box, write_fields};
use crate::mp4::{encode_init, replace_sample_entry};

pub(super) const VIDEO_TRACK_ID: u32 = 1;
pub(super) const AUDIO_TRACK_ID: u32 = 2;

/// The timestamps of frames are in milliseconds.
const VIDEO_TIMESCALE: u32 = 1000;
const OPUS_TIMESCALE: u32 = 48_000;
const OBJECT_TYPE_MPEG4_AUDIO: u8 = 0x40;
const STREAM_TYPE_AUDIO: u8 = 5;
/// Encoders produce under 1,000 bytes. Two tracks of this size fit in a codec init.
pub(super) const MAX_TRACK_SIZE: usize = gust_log::MAX_INIT_LENGTH / 2 - 256;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct TrackFormat {
    /// The body of the `trak` box.
    pub data: Bytes,
    pub timescale: u32,
    /// For video.
    pub appearance: Option<Appearance>,
}

impl TrackFormat {
    /// Describes video whose decoder configuration is the box `record`.
    pub fn from_video(appearance: Appearance, record: &[u8]) -> Result<Self, TransmuxError> {
        let Appearance {
            codec,
            geometry,
            colour,
        } = appearance;
        let mut fields = Vec::new();
        atom::Visual {
            data_reference_index: 1,
            width: geometry.coded_size.0,
            height: geometry.coded_size.1,
            ..Default::default()
        }
        .encode(&mut fields)?;
        let mut entry = Vec::new();
        write_box(&mut entry, &codec, |entry| {
            entry.put_slice(&fields);
            entry.put_slice(record);
            if colour.code_points != [UNSPECIFIED; 3] {
                write_box(entry, b"colr", |body| {
                    body.put_slice(b"nclx");
                    (colour.code_points.iter()).for_each(|&value| body.put_u16(value.into()));
                    body.put_u8(u8::from(colour.is_full_range) << 7);
                });
            }
            if let Some(fields) = colour.mastering_display {
                write_box(entry, b"mdcv", |body| body.put_slice(&fields));
            }
            if let Some(fields) = colour.light_level {
                write_box(entry, b"clli", |body| body.put_slice(&fields));
            }
            if let Some((width, height)) = geometry.pixel_aspect {
                write_fields(entry, b"pasp", [width, height]);
            }
        });
        let mut track = build_track(VIDEO_TRACK_ID, VIDEO_TIMESCALE, b"vide");
        let size = geometry.get_track_size();
        (track.tkhd.width, track.tkhd.height) = (size.0.into(), size.1.into());
        track.tkhd.matrix = geometry.orientation.to_matrix(size);
        track.mdia.minf.vmhd = Some(Default::default());
        Self::from_track(&track, &entry, Some(appearance))
    }

    /// Returns the displayed width and height of video.
    pub fn get_resolution(&self) -> Option<(u16, u16)> {
        Some(self.appearance?.geometry.get_display_size())
    }

    /// Describes AAC with the `AudioSpecificConfig` `data`, which parses to `config`.
    pub fn from_aac(config: &AacConfig, data: &[u8]) -> Result<Self, TransmuxError> {
        let dec_config = esds::DecoderConfig {
            object_type_indication: OBJECT_TYPE_MPEG4_AUDIO,
            stream_type: STREAM_TYPE_AUDIO,
            dec_specific: Some(esds::DecoderSpecific {
                raw: data.to_vec(),
                ..Default::default()
            }),
            ..Default::default()
        };
        Self::from_audio(
            config.sample_rate,
            config.get_channel_count() as u16,
            |audio| {
                let esds = atom::Esds {
                    es_desc: esds::EsDescriptor {
                        dec_config,
                        ..Default::default()
                    },
                };
                atom::Mp4a {
                    audio,
                    esds,
                    btrt: None,
                    taic: None,
                }
                .into()
            },
        )
    }

    pub fn from_opus(dops: atom::Dops) -> Result<Self, TransmuxError> {
        Self::from_audio(OPUS_TIMESCALE, dops.output_channel_count.into(), |audio| {
            atom::Opus {
                audio,
                dops,
                btrt: None,
            }
            .into()
        })
    }

    fn from_audio(
        sample_rate: u32,
        channel_count: u16,
        build_entry: impl FnOnce(atom::Audio) -> atom::Codec,
    ) -> Result<Self, TransmuxError> {
        let mut entry = Vec::new();
        build_entry(atom::Audio {
            data_reference_index: 1,
            channel_count,
            sample_size: 16,
            // Decoders read rates above 65,535 Hz from the `AudioSpecificConfig`.
            sample_rate: u16::try_from(sample_rate).unwrap_or(0).into(),
        })
        .encode(&mut entry)?;
        let mut track = build_track(AUDIO_TRACK_ID, sample_rate, b"soun");
        track.tkhd.volume = 1.into();
        track.mdia.minf.smhd = Some(Default::default());
        Self::from_track(&track, &entry, None)
    }

    fn from_track(
        track: &atom::Trak,
        sample_entry: &[u8],
        appearance: Option<Appearance>,
    ) -> Result<Self, TransmuxError> {
        let mut data = Vec::new();
        track.encode_body(&mut data)?;
        let data = replace_sample_entry(&data, sample_entry);
        if data.len() > MAX_TRACK_SIZE {
            return Err(TransmuxError::OversizedConfig(MAX_TRACK_SIZE));
        }
        Ok(Self {
            data: data.into(),
            timescale: track.mdia.mdhd.timescale,
            appearance,
        })
    }
}

/// Returns the initialization segment of the given tracks.
pub(super) fn encode_formats(video: Option<&TrackFormat>, audio: Option<&TrackFormat>) -> Bytes {
    let formats = [(VIDEO_TRACK_ID, video), (AUDIO_TRACK_ID, audio)];
    let tracks = formats
        .iter()
        .filter_map(|&(id, format)| Some((id, &format?.data[..])));
    encode_init(&tracks.collect::<Vec<_>>())
}

fn build_track(track_id: u32, timescale: u32, handler: &[u8; 4]) -> atom::Trak {
    let entries = vec![atom::DrefEntry::Url(Default::default())];
    let minf = atom::Minf {
        dinf: atom::Dinf {
            dref: atom::Dref { entries },
        },
        stbl: atom::Stbl {
            stco: Some(Default::default()),
            ..Default::default()
        },
        ..Default::default()
    };
    atom::Trak {
        tkhd: atom::Tkhd {
            track_id,
            enabled: true,
            in_movie: true,
            ..Default::default()
        },
        mdia: atom::Mdia {
            mdhd: atom::Mdhd {
                timescale,
                language: "und".into(),
                ..Default::default()
            },
            hdlr: atom::Hdlr {
                handler: handler.into(),
                name: String::new(),
            },
            minf,
        },
        ..Default::default()
    }
}
