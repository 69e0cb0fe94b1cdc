//! Serves verified parts as an HLS stream, for players that cannot verify.

mod playlist;

use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::sync::watch;

use crate::{FragmentAssembler, Mp4Error, PlayedPart, PlayerAdapter};
use playlist::Playlist;

/// The URL path of the media playlist.
pub const PLAYLIST_PATH: &str = "/stream.m3u8";

/// How long a playlist request waits for the first segment. Players fail on an empty playlist.
const FIRST_SEGMENT_TIMEOUT: Duration = Duration::from_secs(15);

/// Collects a viewer's output into HLS segments in memory.
#[derive(Debug, Default)]
pub struct HlsGateway {
    assembler: FragmentAssembler,
    adapter: PlayerAdapter,
    playlist: watch::Sender<Playlist>,
}

impl HlsGateway {
    /// Returns the HTTP routes of the playlist and its segments.
    pub fn build_router(&self) -> axum::Router {
        axum::Router::new()
            .route(PLAYLIST_PATH, get(serve_playlist))
            .route("/{name}", get(serve_segment))
            // Pages of any origin may play the stream, which is public.
            .layer(axum::middleware::map_response(
                async |response: Response| ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], response),
            ))
            .with_state(self.playlist.subscribe())
    }

    /// Adds a verified part.
    pub fn push_part(&mut self, part: PlayedPart) -> Result<(), Mp4Error> {
        let fragments = self.assembler.push_part(part)?.into_iter();
        for fragment in fragments.filter_map(|fragment| self.adapter.adapt_fragment(fragment)) {
            self.playlist
                .send_modify(|playlist| playlist.push_fragment(&fragment));
        }
        Ok(())
    }

    /// Marks the next segment as a discontinuity.
    pub fn handle_gap(&mut self) {
        self.assembler.handle_gap();
    }

    /// Stops serving everything added so far, after a revocation or a conflict.
    pub fn discard_segments(&mut self) {
        self.assembler.handle_gap();
        self.playlist.send_modify(Playlist::discard_segments);
    }

    /// Ends the playlist, after the signed end of the stream.
    pub fn end_stream(&mut self) {
        self.playlist.send_modify(Playlist::end_stream);
    }
}

async fn serve_playlist(State(mut playlist): State<watch::Receiver<Playlist>>) -> Response {
    let playable = playlist.wait_for(Playlist::is_playable);
    match tokio::time::timeout(FIRST_SEGMENT_TIMEOUT, playable).await {
        Ok(Ok(playlist)) => build_response("application/vnd.apple.mpegurl", playlist.to_string()),
        _ => (
            StatusCode::SERVICE_UNAVAILABLE,
            "no verified video is available\n",
        )
            .into_response(),
    }
}

async fn serve_segment(
    State(playlist): State<watch::Receiver<Playlist>>,
    Path(name): Path<String>,
) -> Response {
    match find_segment(&playlist.borrow(), &name) {
        Some(data) => build_response("video/mp4", data),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}

fn find_segment(playlist: &Playlist, name: &str) -> Option<bytes::Bytes> {
    match name.split_once('.')? {
        (number, "m4s") => playlist.get_segment(number.parse().ok()?),
        (number, "mp4") => playlist.get_init(number.parse().ok()?),
        _ => None,
    }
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
