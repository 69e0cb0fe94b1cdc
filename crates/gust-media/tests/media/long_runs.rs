//! Streams that last longer than 31 or 32 bits of milliseconds.

use std::io::Cursor;
use std::time::Duration;

use gust_media::clip::verify_clip;
use gust_media::transmux::{Tag, TrackKind};

use crate::clips::{export_clip, get_channel, sign_chunks};
use crate::renditions::{create_two_tracks, play_renditions};
use crate::server::Server;
use crate::support::*;

/// The longest pause that is taken for one without waiting for it.
const MAX_STEP_MS: usize = 59_000;

/// Returns the default clip from `start_ms` on, after sparse audio from time 0.
fn delay_clip(start_ms: u64) -> Vec<Tag> {
    let tags = read_tags(&encode_clip("-bf 0"));
    let mut audio = tags.iter().filter(|tag| tag.kind == TrackKind::Audio);
    let (header, frame) = (audio.next().unwrap(), audio.next().unwrap());
    let times_ms = (0..start_ms - 2000)
        .step_by(MAX_STEP_MS)
        .chain((start_ms - 1000..start_ms - 30).step_by(23));
    let shift_tag = |tag: &Tag, offset_ms: u64| Tag {
        timestamp_ms: tag.timestamp_ms.wrapping_add(offset_ms as u32),
        ..tag.clone()
    };
    let mut delayed = vec![header.clone()];
    delayed.extend(times_ms.map(|time_ms| shift_tag(frame, time_ms)));
    delayed.extend(tags.iter().map(|tag| shift_tag(tag, start_ms)));
    delayed
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transcode_keeps_its_times_across_31_and_32_bits() {
    for start_ms in [(1 << 31) - 2000, (1 << 32) - 2000] {
        let mut server = Server::start_transcoding(vec![36]).await;
        server.publish_tags(delay_clip(start_ms)).await;
        let mut chunks = server.receive_stream().await.unwrap();
        chunks.retain(|chunk| !chunk.renditions.is_empty());
        assert!(chunks.last().unwrap().media_time > Duration::from_millis(start_ms + 3000));
        let [source_times, transcode_times] = ["90p", "36p"].map(|name| {
            let [video, _] = decode_timed_frames("-i -", &play_renditions(&chunks, |_| name));
            Vec::from_iter(video.into_iter().map(|(time_ms, _)| time_ms))
        });
        assert_eq!(source_times.len(), 120);
        assert_eq!(transcode_times, source_times);
    }
}

#[test]
fn every_track_survives_an_encoder_whose_timestamps_wrap_at_31_bits() {
    let mut tags = create_two_tracks("");
    for tag in &mut tags {
        tag.timestamp_ms = tag.timestamp_ms.wrapping_sub(1500) & u32::MAX >> 1;
    }
    let chunks = transmux_tags(tags);
    for (name, options) in [("90p", ""), ("46p", "-s 80x46")] {
        assert_eq!(
            decode_frames(&play_renditions(&chunks, |_| name)),
            decode_frames(&encode_clip(options))
        );
    }
}

#[test]
fn a_clip_refuses_times_that_exceed_its_fields() {
    let first = transmux_tags(read_tags(&encode_clip("-t 0.1 -vn"))).remove(0);
    for (hour_count, expected) in [(1, None), (14, Some("pauses")), (50 * 24, Some("49 days"))] {
        let (mut second, mut data) = (first.clone(), first.data.to_vec());
        let offset = data.windows(4).position(|kind| kind == b"tfdt").unwrap() + 8;
        data[offset..][..8].copy_from_slice(&u64::to_be_bytes(hour_count * 3600 * 44_100));
        second.data = data.into();
        let clip = export_clip(&sign_chunks(vec![first.clone(), second], true));
        let result = verify_clip(&mut Cursor::new(clip), get_channel())
            .unwrap()
            .check_decodable();
        match expected {
            None => result.unwrap(),
            Some(text) => assert!(result.unwrap_err().to_string().contains(text)),
        }
    }
}
