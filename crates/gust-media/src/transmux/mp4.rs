//! Writes initialization segments and fragments (ISO/IEC 14496-12, as Media Source Extensions
//! restrict it).

use bytes::Bytes;
use mp4_atom::{self as atom, Atom, Encode, esds};

use super::codec::{AudioConfig, VideoConfig};

pub(super) const VIDEO_TRACK_ID: u32 = 1;
pub(super) const AUDIO_TRACK_ID: u32 = 2;

/// RTMP timestamps are in milliseconds.
const VIDEO_TIMESCALE: u32 = 1000;
/// `sample_depends_on = 2`.
const SYNC_SAMPLE_FLAGS: u32 = 0x0200_0000;
/// `sample_depends_on = 1` and `sample_is_non_sync_sample = 1`.
const DEPENDENT_SAMPLE_FLAGS: u32 = 0x0101_0000;
const OBJECT_TYPE_MPEG4_AUDIO: u8 = 0x40;
const STREAM_TYPE_AUDIO: u8 = 5;
const BOX_HEADER_SIZE: usize = 8;

/// One encoded frame. Times are in the timescale of its track.
#[derive(Debug)]
pub(super) struct Sample {
    pub data: Bytes,
    pub decode_time: u64,
    pub duration: u64,
    pub composition_offset: i32,
    pub is_sync: bool,
    pub received_at: std::time::Instant,
}

pub(super) fn encode_init(
    video: Option<&VideoConfig>,
    audio: Option<&AudioConfig>,
) -> atom::Result<Bytes> {
    let tracks = [video.map(build_video_track), audio.map(build_audio_track)];
    let tracks: Vec<atom::Trak> = tracks.into_iter().flatten().collect();
    let defaults = tracks.iter().map(|track| atom::Trex {
        track_id: track.tkhd.track_id,
        default_sample_description_index: 1,
        ..Default::default()
    });
    let mut output = Vec::new();
    atom::Ftyp {
        major_brand: b"iso6".into(),
        minor_version: 0,
        compatible_brands: vec![b"iso6".into(), b"mp41".into()],
    }
    .encode(&mut output)?;
    atom::Moov {
        mvhd: atom::Mvhd {
            timescale: VIDEO_TIMESCALE,
            rate: 1.into(),
            volume: 1.into(),
            next_track_id: AUDIO_TRACK_ID + 1,
            ..Default::default()
        },
        mvex: Some(atom::Mvex {
            mehd: None,
            trex: defaults.collect(),
        }),
        trak: tracks,
        ..Default::default()
    }
    .encode(&mut output)?;
    Ok(output.into())
}

/// Encodes one `moof` and `mdat` from the samples of each track ID. Empty tracks are omitted.
pub(super) fn encode_fragment(
    sequence_number: u32,
    tracks: [(u32, &[Sample]); 2],
) -> atom::Result<Bytes> {
    // Data offsets count from the start of the `moof`, whose size does not depend on their values.
    let mut output = Vec::new();
    build_moof(sequence_number, tracks, 0).encode(&mut output)?;
    let data_offset = output.len() + BOX_HEADER_SIZE;
    output.clear();
    build_moof(sequence_number, tracks, data_offset).encode(&mut output)?;
    let data_size = tracks
        .iter()
        .map(|(_, samples)| get_total_size(samples))
        .sum();
    atom::Header {
        kind: atom::Mdat::KIND,
        size: Some(data_size),
    }
    .encode(&mut output)?;
    output.reserve_exact(data_size);
    for sample in tracks.iter().flat_map(|(_, samples)| *samples) {
        output.extend_from_slice(&sample.data);
    }
    Ok(output.into())
}

pub(super) fn get_total_size(samples: &[Sample]) -> usize {
    samples.iter().map(|sample| sample.data.len()).sum()
}

fn build_moof(
    sequence_number: u32,
    tracks: [(u32, &[Sample]); 2],
    mut data_offset: usize,
) -> atom::Moof {
    let mut moof = atom::Moof {
        mfhd: atom::Mfhd { sequence_number },
        traf: Vec::new(),
    };
    for (track_id, samples) in tracks {
        let Some(first) = samples.first() else {
            continue;
        };
        let entries = samples.iter().map(|sample| atom::TrunEntry {
            duration: Some(sample.duration as u32),
            size: Some(sample.data.len() as u32),
            flags: Some(if sample.is_sync {
                SYNC_SAMPLE_FLAGS
            } else {
                DEPENDENT_SAMPLE_FLAGS
            }),
            cts: Some(sample.composition_offset.into()),
        });
        moof.traf.push(atom::Traf {
            tfhd: atom::Tfhd {
                track_id,
                default_base_is_moof: true,
                ..Default::default()
            },
            tfdt: Some(atom::Tfdt {
                base_media_decode_time: first.decode_time,
            }),
            trun: vec![atom::Trun {
                data_offset: Some(data_offset as i32),
                samples: entries.collect::<Vec<_>>().into(),
            }],
            ..Default::default()
        });
        data_offset += get_total_size(samples);
    }
    moof
}

fn build_video_track(config: &VideoConfig) -> atom::Trak {
    let (width, height) = (config.width, config.height);
    let entry = atom::Avc1 {
        visual: atom::Visual {
            data_reference_index: 1,
            width,
            height,
            ..Default::default()
        },
        avcc: config.record.clone(),
        ..Default::default()
    };
    let mut track = build_track(VIDEO_TRACK_ID, VIDEO_TIMESCALE, b"vide", entry.into());
    track.tkhd.width = width.into();
    track.tkhd.height = height.into();
    track.mdia.minf.vmhd = Some(Default::default());
    track
}

fn build_audio_track(config: &AudioConfig) -> atom::Trak {
    let dec_config = esds::DecoderConfig {
        object_type_indication: OBJECT_TYPE_MPEG4_AUDIO,
        stream_type: STREAM_TYPE_AUDIO,
        dec_specific: Some(esds::DecoderSpecific {
            raw: config.specific_config.to_vec(),
            ..Default::default()
        }),
        ..Default::default()
    };
    let entry = atom::Mp4a {
        audio: atom::Audio {
            data_reference_index: 1,
            channel_count: config.channel_count.into(),
            sample_size: 16,
            // Decoders read rates above 65,535 Hz from the `AudioSpecificConfig`.
            sample_rate: u16::try_from(config.sample_rate).unwrap_or(0).into(),
        },
        esds: atom::Esds {
            es_desc: esds::EsDescriptor {
                dec_config,
                ..Default::default()
            },
        },
        btrt: None,
        taic: None,
    };
    let mut track = build_track(AUDIO_TRACK_ID, config.sample_rate, b"soun", entry.into());
    track.tkhd.volume = 1.into();
    track.mdia.minf.smhd = Some(Default::default());
    track
}

fn build_track(track_id: u32, timescale: u32, handler: &[u8; 4], codec: atom::Codec) -> atom::Trak {
    let entries = vec![atom::DrefEntry::Url(Default::default())];
    let minf = atom::Minf {
        dinf: atom::Dinf {
            dref: atom::Dref { entries },
        },
        stbl: atom::Stbl {
            stsd: atom::Stsd {
                codecs: vec![codec],
            },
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
