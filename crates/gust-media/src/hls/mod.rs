//! Serves verified parts as an HLS stream, for players that cannot verify.

mod audio_filter;
mod cursor;
mod first_map;
mod master;
mod playlist;
mod split;

use std::ops::Range;
use std::time::Duration;

use axum::extract::{Extension, Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use gust_log::{ChannelId, Link, MAX_RENDITION_COUNT, Position, Rendition, RenditionSet};
use gust_viewer::{Gap, GapReason, OmissionTracker, Play, PlayedRendition};
use tokio::sync::watch;

use crate::{Fragment, FragmentAssembler, Mp4Error, PlayedPart, PlayerAdapter};
use audio_filter::AudioFilter;
use cursor::PlayerCursor;
use first_map::AacVersion;
use master::format_master_playlist;
use playlist::{ChannelKey, Playlist};
use split::split_fragment;

/// The URL path of the playlist, which is a master playlist if the stream has renditions.
pub const PLAYLIST_PATH: &str = "/stream.m3u8";

const PLAYLIST_TYPE: &str = "application/vnd.apple.mpegurl";
const UNAVAILABLE_RESPONSE: (StatusCode, &str) = (
    StatusCode::SERVICE_UNAVAILABLE,
    "no verified video is available\n",
);
/// How long a request waits for the first segment, or for a withheld one. Players fail on an empty playlist.
const FIRST_SEGMENT_TIMEOUT: Duration = Duration::from_secs(15);

/// Collects a viewer's output into HLS segments in memory.
#[derive(Debug, Default)]
pub struct HlsGateway {
    /// The first keyframe decides them, since players read a master playlist only once.
    variants: watch::Sender<Vec<Variant>>,
    /// The name of the rendition that the viewer last played.
    played_name: Option<String>,
    /// The served renditions that the publisher has omitted since their last media.
    omitted_names: Vec<String>,
    /// By rendition index.
    omission_trackers: [OmissionTracker; MAX_RENDITION_COUNT],
    cursor: PlayerCursor,
    /// The position after the last played part.
    next_position: Position,
    /// The parts that await a keyframe after a withdrawal are dropped.
    is_resuming: bool,
    /// Those that have media, and that no gap covers yet.
    dropped_range: Option<Range<Position>>,
    is_rewind: bool,
    is_ended: bool,
}

#[derive(Debug, Default)]
struct Variant {
    /// `None` for the only variant of a gateway.
    rendition: Option<Rendition>,
    /// The codec init of the last part that had one.
    init: Option<bytes::Bytes>,
    assembler: FragmentAssembler,
    adapter: PlayerAdapter,
    /// Present in the variant without video.
    audio_filter: Option<AudioFilter>,
    playlist: Playlist,
}

impl Variant {
    fn push_fragment(&mut self, fragment: Fragment, source: Option<(ChannelKey, Link)>) {
        if let Some(start_time) = self.playlist.find_open_start(&fragment)
            && self.audio_filter.is_none()
            && let Some(init) = self.adapter.add_late_audio(&fragment, start_time)
        {
            self.playlist.replace_open_map(&init);
        }
        let adapted = self.adapter.adapt_fragment(fragment);
        let filtered = adapted.and_then(|fragment| match &mut self.audio_filter {
            Some(filter) => filter.filter_fragment(fragment),
            None => Some(fragment),
        });
        for piece in filtered.into_iter().flat_map(split_fragment) {
            self.playlist.push_fragment(&piece, source);
        }
    }

    /// Returns whether the part `link` belongs to the replay of the withheld segments. A part that skips
    /// or replaces one of theirs ends the replay, and they are dropped.
    fn replay_part(&mut self, key: ChannelKey, link: Link) -> bool {
        let Some(expected) = self.playlist.find_withheld_link() else {
            return false;
        };
        if link == expected || link.position < expected.position {
            self.playlist.confirm_part(key, link);
            return true;
        }
        self.playlist.discard_withheld();
        self.assembler.restart_at_keyframe();
        false
    }
}

type Variants = watch::Receiver<Vec<Variant>>;

impl HlsGateway {
    /// Creates a gateway whose players start at the first segment. Add no parts while it [`Self::is_full`].
    pub fn for_rewind() -> Self {
        Self {
            is_rewind: true,
            ..Self::default()
        }
    }

    /// Creates a gateway that waits for no player, and reports the video before the first request as skipped.
    pub fn with_fixed_start() -> Self {
        Self {
            cursor: PlayerCursor::with_fixed_start(),
            ..Self::default()
        }
    }

    /// Returns whether a rewind must wait for its players to request more segments.
    pub fn is_full(&self) -> bool {
        self.is_awaiting_players(Playlist::is_full)
    }

    /// Returns whether a rewind lists a segment that no player has requested.
    pub fn has_backlog(&self) -> bool {
        self.is_awaiting_players(|playlist| playlist.count_unrequested() > 0)
    }

    /// Lists the segments that are being filled, since their channel adds no more.
    pub fn close_segments(&mut self) {
        self.update_variants(|variant| variant.playlist.close_segment());
    }

    fn is_awaiting_players(&self, is_waiting: impl Fn(&Playlist) -> bool) -> bool {
        if !self.is_rewind || self.is_replaying() {
            return false;
        }
        let variants = self.variants.borrow();
        let mut playable = variants
            .iter()
            .filter(|variant| variant.playlist.is_playable())
            .peekable();
        playable.peek().is_some() && playable.all(|variant| is_waiting(&variant.playlist))
    }

    /// Returns whether the stream has ended and, in a rewind, a player has requested its last segment.
    pub fn is_finished(&self) -> bool {
        self.is_ended && !self.is_replaying() && !self.is_full()
    }

    /// Returns the ranges that a player has skipped, or that it misses after a withdrawal.
    pub fn take_gaps(&mut self) -> Vec<Gap> {
        self.cursor.take_gaps()
    }

    /// Returns the number of listed segments that the player has yet to request, or 0 without a player.
    pub fn count_unrequested(&self) -> usize {
        (self.cursor.get_requested()).map_or(0, |(index, _)| {
            self.variants.borrow()[index].playlist.count_unrequested()
        })
    }

    /// Returns the HTTP routes of the playlist and its segments.
    pub fn build_router(&self) -> axum::Router {
        axum::Router::new()
            .route(PLAYLIST_PATH, get(serve_playlist))
            .route(
                "/{name}",
                get(async |state, cursor, headers, Path(name)| {
                    serve_file(state, cursor, headers, Path((0, name))).await
                }),
            )
            .route("/{variant}/{name}", get(serve_file))
            .layer(Extension(self.cursor.clone()))
            // Pages of any origin may play the stream, which is public.
            .layer(axum::middleware::map_response(
                async |response: Response| ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], response),
            ))
            .with_state(self.variants.subscribe())
    }

    /// Adds a played part. If the viewer receives every rendition, each becomes a variant. While it
    /// plays a lower one, the variants above carry that.
    pub fn push_play(&mut self, play: &Play) -> Result<(), Mp4Error> {
        let played_index = play.rendition.as_ref().map_or(0, |played| played.index);
        let served_set = RenditionSet::EMPTY.fill_beyond(played_index);
        let description = play
            .rendition
            .as_ref()
            .map(|played| played.get_description());
        let has_switched = description.is_some_and(|Rendition { name, .. }| {
            (self.played_name.replace(name.clone())).is_some_and(|previous| previous != *name)
        });
        if (self.update_omissions(play) || has_switched) && !self.is_replaying() {
            // Every variant has the same discontinuities (RFC 8216 section 6.2.4).
            self.update_variants(|variant| variant.playlist.is_discontinuity_pending = true);
        }
        let manifest = play
            .rendition
            .as_ref()
            .filter(|_| play.part.renditions().is_superset(served_set))
            .map(|played| &played.manifest);
        let renditions = manifest.map_or(&[][..], |manifest| &manifest.renditions);
        let key = (play.part.header.channel, play.get_trusted_serial());
        let source = Some((key, play.part.header.link()));
        let offered = if played_index == 0 { renditions } else { &[] };
        let result = self.push_variants(offered, source, |variant_index, variant| {
            let (Some(manifest), Some(rendition)) = (manifest, &variant.rendition) else {
                let mut part = PlayedPart::from(play);
                part.init = description.map(|played| played.init.clone()).or(part.init);
                return part;
            };
            // A rendition that has left the stream is replaced by the nearest with video.
            let video_count = renditions
                .iter()
                .filter(|rendition| rendition.height > 0)
                .count();
            let index = manifest
                .find_index(&rendition.name)
                .unwrap_or(variant_index.min(video_count.saturating_sub(1)))
                .max(played_index);
            // Segments end at the keyframes that all variants share.
            let is_keyframe = play.part.header.is_keyframe_of(served_set)
                || has_switched && play.part.header.is_rendition_keyframe(index);
            PlayedPart {
                is_keyframe,
                init: renditions.get(index).map(|served| served.init.clone()),
                ..PlayedPart::from_rendition(&play.part, index)
            }
        });
        self.track_resumption(play);
        result
    }

    /// Records whether the player's variant has dropped `play` for lack of a keyframe after a withdrawal.
    fn track_resumption(&mut self, play: &Play) {
        let header = &play.part.header;
        self.next_position = header.next_position();
        let index = self.cursor.get_requested().map_or(0, |(index, _)| index);
        self.is_resuming &= (self.variants.borrow().get(index))
            .is_some_and(|variant| variant.assembler.needs_keyframe());
        if !self.is_resuming {
            self.report_dropped_range();
        } else if header.length > 0 {
            let range = (self.dropped_range).get_or_insert(header.position..header.position);
            range.end = self.next_position;
        }
    }

    fn report_dropped_range(&mut self) {
        if let Some(range) = self.dropped_range.take() {
            self.cursor.record_gap(range, GapReason::Revoked);
        }
    }

    /// Applies `remove` to each playlist, and reports the oldest segments that the player loses by it.
    fn withdraw_segments(&mut self, reason: GapReason, remove: impl Fn(&mut Playlist)) {
        let find_next_position = || {
            let (index, number) = self.cursor.get_requested()?;
            self.variants.borrow()[index]
                .playlist
                .find_position_after(number)
        };
        let first = find_next_position();
        self.update_variants(|variant| remove(&mut variant.playlist));
        if let Some(first) = first {
            let end = find_next_position().unwrap_or(self.next_position);
            self.cursor.record_gap(first..end, reason);
        }
    }

    /// Returns whether `play` ends the gap of a rendition below the played one, which the viewer does not report.
    fn update_omissions(&mut self, play: &Play) -> bool {
        let header = &play.part.header;
        let Some(PlayedRendition { manifest, index }) =
            (play.rendition.as_ref()).filter(|_| header.rendition_count() > 0)
        else {
            return false;
        };
        let omitted_count = self.omitted_names.len();
        self.omitted_names.retain(|name| {
            (manifest.find_index(name)).is_some_and(|index| header.has_empty_slice(index))
        });
        let has_gap_ended = self.omitted_names.len() < omitted_count;
        let renditions = manifest.renditions.iter().zip(&mut self.omission_trackers);
        for (index, (Rendition { name, .. }, tracker)) in renditions.enumerate().skip(*index) {
            if let [first, ..] = tracker.push_header(Some(manifest), index, header)[..]
                && !self.omitted_names.contains(name)
            {
                tracing::warn!(
                    "the HLS variant {name} has a gap: the publisher omitted it from sequence {first} on"
                );
                self.omitted_names.push(name.clone());
            }
        }
        has_gap_ended
    }

    /// Adds a verified part of a stream with one quality.
    pub fn push_part(&mut self, part: PlayedPart) -> Result<(), Mp4Error> {
        self.push_variants(&[], None, |_, _| part.clone())
    }

    /// Marks the next segment as a discontinuity, unless the next part links to the last one.
    pub fn handle_gap(&mut self) {
        self.report_dropped_range();
        self.update_variants(|variant| variant.assembler.handle_gap());
    }

    /// Stops serving everything added so far, after a revocation or a conflict. It has no effect while
    /// segments are withheld.
    pub fn discard_segments(&mut self) {
        if self.is_replaying() {
            return;
        }
        self.update_variants(|variant| variant.assembler.restart_at_keyframe());
        self.withdraw_segments(GapReason::Unavailable, Playlist::discard_segments);
        self.is_resuming = true;
    }

    /// Returns whether video of `channel` is still served.
    pub fn holds_channel(&self, channel: ChannelId) -> bool {
        let variants = self.variants.borrow();
        (variants.iter()).any(|variant| variant.playlist.has_revoked(channel, u64::MAX))
    }

    /// Stops serving what depends on a key of `channel` below `floor`, and everything before that.
    pub fn remove_revoked(&mut self, channel: ChannelId, floor: u64) {
        self.withdraw_segments(GapReason::Revoked, |playlist| {
            playlist.remove_revoked(channel, floor)
        });
    }

    /// If a rewind depends on a key of `channel` below `floor`, withholds the segments that no player has
    /// requested. Returns the sequence from which the viewer must play again to release them.
    pub fn withhold_segments(&mut self, channel: ChannelId, floor: u64) -> Option<u64> {
        let start = {
            let variants = self.variants.borrow();
            let playlists = variants.iter().map(|variant| &variant.playlist);
            if !self.is_rewind
                || !playlists
                    .clone()
                    .any(|playlist| playlist.has_revoked(channel, floor))
            {
                return None;
            }
            playlists
                .filter_map(|playlist| playlist.find_unrequested_position(channel))
                .max()?
        };
        self.update_variants(|variant| variant.playlist.withhold_segments(channel, start));
        Some(start.sequence)
    }

    /// Ends the playlists, after the signed end of the stream.
    pub fn end_stream(&mut self) {
        self.is_ended = true;
        self.report_dropped_range();
        self.update_variants(|variant| variant.playlist.end_stream());
    }

    fn is_replaying(&self) -> bool {
        let variants = self.variants.borrow();
        variants
            .iter()
            .any(|variant| variant.playlist.find_withheld_link().is_some())
    }

    fn update_variants(&self, update: impl Fn(&mut Variant)) {
        self.variants
            .send_modify(|variants| variants.iter_mut().for_each(update));
    }

    fn push_variants(
        &mut self,
        renditions: &[Rendition],
        source: Option<(ChannelKey, Link)>,
        select_part: impl Fn(usize, &Variant) -> PlayedPart,
    ) -> Result<(), Mp4Error> {
        let mut result = Ok(());
        self.variants.send_modify(|variants| {
            let is_start = |part: PlayedPart| part.is_keyframe && !part.payload.is_empty();
            if variants.is_empty() && is_start(select_part(0, &Variant::default())) {
                let create_variant = |index| Variant {
                    rendition: renditions.get(index).cloned(),
                    audio_filter: (renditions.get(index))
                        .filter(|rendition: &&Rendition| rendition.height == 0)
                        .map(|_| AudioFilter::default()),
                    ..Variant::default()
                };
                variants.extend((0..renditions.len().max(1)).map(create_variant));
            }
            for (index, variant) in variants.iter_mut().enumerate() {
                variant.playlist.is_rewind = self.is_rewind;
                let was_replaying = variant.playlist.find_withheld_link().is_some();
                if source.is_some_and(|(key, link)| variant.replay_part(key, link)) {
                    continue;
                }
                // A replay that has diverged supplies the rest of the stream.
                self.is_ended &= !was_replaying;
                if self.is_ended {
                    continue;
                }
                let part = select_part(index, variant);
                // A replay can end between keyframes, in another rendition.
                if let Some(init) = &part.init
                    && variant.init.replace(init.clone()) != part.init
                    && !part.is_keyframe
                {
                    variant.assembler.restart_at_keyframe();
                }
                match variant.assembler.push_part(part) {
                    Ok(fragments) => (fragments.into_iter())
                        .for_each(|fragment| variant.push_fragment(fragment, source)),
                    Err(error) => result = Err(error),
                }
            }
            self.cursor.observe_variants(variants);
        });
        result
    }
}

async fn serve_playlist(State(mut variants): State<Variants>) -> Response {
    let playable = variants.wait_for(|variants| {
        variants
            .first()
            .is_some_and(|first| first.playlist.is_playable())
    });
    let Ok(Ok(variants)) = tokio::time::timeout(FIRST_SEGMENT_TIMEOUT, playable).await else {
        return UNAVAILABLE_RESPONSE.into_response();
    };
    let entries = variants
        .iter()
        .filter_map(|variant| Some((variant.rendition.as_ref()?, &variant.playlist)));
    let text = format_master_playlist(&Vec::from_iter(entries));
    build_response(
        PLAYLIST_TYPE,
        text.unwrap_or_else(|| format_playlist(&variants, &variants[0].playlist)),
    )
}

async fn serve_file(
    State(mut variants): State<Variants>,
    Extension(cursor): Extension<PlayerCursor>,
    headers: axum::http::HeaderMap,
    Path((index, name)): Path<(usize, String)>,
) -> Response {
    let keeps_first_map = first_map::keeps_first_map(&headers);
    let first_aac = AacVersion::from_cookie(&headers, index).filter(|_| keeps_first_map);
    let number: Option<u64> = name.strip_suffix(".m4s").and_then(|text| text.parse().ok());
    let released = variants.wait_for(|variants| {
        let requested = variants.get(index).zip(number);
        !requested.is_some_and(|(variant, number)| variant.playlist.is_withheld(number))
    });
    let Ok(Ok(variants)) = tokio::time::timeout(FIRST_SEGMENT_TIMEOUT, released).await else {
        return UNAVAILABLE_RESPONSE.into_response();
    };
    let response = variants.get(index).and_then(|Variant { playlist, .. }| {
        Some(match name.split_once('.')? {
            (_, "m3u8") => build_response(PLAYLIST_TYPE, format_playlist(&variants, playlist)),
            (number, "m4s") => {
                let number = number.parse().ok()?;
                let first = playlist.find_rewind_start();
                let first = first.filter(|_| !has_player(&variants));
                let (start, data) = playlist.get_segment(number, first_aac)?;
                if let Some(start) = start {
                    cursor.record_request((index, playlist), number, start);
                    cursor.record_gap(first.unwrap_or(start.1)..start.1, GapReason::Late);
                }
                build_response("video/mp4", data)
            }
            (number, "mp4") => {
                let (data, aac) = playlist.get_init(number.parse().ok()?, first_aac)?;
                let mut response = build_response("video/mp4", data);
                if keeps_first_map
                    && first_aac.is_none()
                    && let Some(cookie) = aac.and_then(|aac| aac.format_cookie(index))
                {
                    response.headers_mut().insert(header::SET_COOKIE, cookie);
                }
                response
            }
            _ => return None,
        })
    });
    response.unwrap_or(StatusCode::NOT_FOUND.into_response())
}

/// Returns whether a segment of any variant has been requested.
fn has_player(variants: &[Variant]) -> bool {
    (variants.iter()).any(|variant| variant.playlist.has_request())
}

fn format_playlist(variants: &[Variant], playlist: &Playlist) -> String {
    playlist.format_text(has_player(variants))
}

/// Nothing is cacheable: a revocation withdraws segments, and each run numbers them from zero.
fn build_response(content_type: &'static str, body: impl IntoResponse) -> Response {
    (
        [
            (header::CONTENT_TYPE, content_type),
            (header::CACHE_CONTROL, "no-store"),
        ],
        body,
    )
        .into_response()
}
