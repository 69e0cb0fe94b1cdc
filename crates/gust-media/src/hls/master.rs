//! The master playlist (RFC 8216 section 4.3.4.2). A player reads it once, so it must hold for the whole show.

use gust_log::Rendition;

use super::PLAYLIST_PATH;
use super::playlist::Playlist;
use crate::transmux::compute_target_rate;

/// Code points of ITU-T H.273.
const TRANSFER_PQ: u16 = 16;
const TRANSFER_HLG: u16 = 18;
/// Each variant declares at least the `BANDWIDTH` of the next lower one, plus that divided by this.
const MIN_STEP_DIVISOR: u64 = 8;

/// Lists the playable ones of `variants`, which are ordered from the highest quality to the lowest. Returns `None`
/// if there is none.
pub(super) fn format_master_playlist(variants: &[(&Rendition, &Playlist)]) -> Option<String> {
    let (mut entries, mut audio_rate, mut min_bandwidth) = (String::new(), 0, 1);
    for (index, &(rendition, playlist)) in variants.iter().enumerate().rev() {
        let Some(init) = playlist
            .get_newest_init()
            .filter(|_| playlist.is_playable())
        else {
            continue;
        };
        let (width, height) = (init.video.as_ref().and_then(|track| track.geometry))
            .map_or((rendition.width, rendition.height), |geometry| {
                geometry.get_display_size()
            });
        let mut bandwidth = playlist.measure_peak_rate().max(min_bandwidth);
        let mut attributes = format!("CODECS={}", init.mime_type.split_once('=')?.1);
        if height == 0 {
            audio_rate = bandwidth;
        } else {
            // The segments so far may show only a still picture, which says nothing about the peak.
            bandwidth = bandwidth.max(u64::from(compute_target_rate(height)) + audio_rate);
            attributes += &format!(",RESOLUTION={width}x{height}");
        }
        attributes +=
            match (init.video.as_ref()).and_then(|track| track.find_transfer_characteristics()) {
                Some(TRANSFER_PQ) => ",VIDEO-RANGE=PQ",
                Some(TRANSFER_HLG) => ",VIDEO-RANGE=HLG",
                _ => "",
            };
        min_bandwidth = bandwidth + bandwidth.div_ceil(MIN_STEP_DIVISOR);
        let entry = format!(
            "#EXT-X-STREAM-INF:BANDWIDTH={bandwidth},{attributes}\n{index}{PLAYLIST_PATH}\n"
        );
        entries.insert_str(0, &entry);
    }
    (!entries.is_empty()).then(|| format!("#EXTM3U\n{entries}"))
}
