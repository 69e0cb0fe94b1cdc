//! `--hls`: serves the verified stream to players on this machine.

use std::time::Duration;

use gust_media::hls::{HlsGateway, PLAYLIST_PATH};
use gust_viewer::{ViewerEvent, ViewerState};

use crate::listener::spawn_http_server;
use crate::shutdown::ShutdownSignal;

/// Players run three target durations behind the playlist, and need that time after the end.
const DRAIN_DURATION: Duration = Duration::from_secs(10);

/// How often a rewind that waits for its players checks their requests.
pub const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct HlsOutput {
    gateway: HlsGateway,
    has_warned: bool,
}

impl HlsOutput {
    pub async fn start(address: &str, is_rewind: bool) -> anyhow::Result<Self> {
        let gateway = match is_rewind {
            true => HlsGateway::for_rewind(),
            false => HlsGateway::default(),
        };
        let url = spawn_http_server("--hls", address, gateway.build_router()).await?;
        eprintln!("HLS playlist: {url}{PLAYLIST_PATH}");
        Ok(Self {
            gateway,
            has_warned: false,
        })
    }

    pub fn handle_event(&mut self, event: &ViewerEvent) {
        match event {
            ViewerEvent::Play(play) => {
                if let Err(error) = self.gateway.push_play(play)
                    && !std::mem::replace(&mut self.has_warned, true)
                {
                    tracing::warn!("--hls needs a stream that is published with --rtmp: {error}");
                }
            }
            ViewerEvent::Gap(_) => self.handle_gap(),
            ViewerEvent::Flush => self.gateway.discard_segments(),
            ViewerEvent::Revocation(record) if let Some(channel) = record.channel() => {
                self.gateway.remove_revoked(channel, record.version())
            }
            ViewerEvent::State(ViewerState::Ended) => self.gateway.end_stream(),
            _ => {}
        }
    }

    /// Returns whether a rewind must wait for its players.
    pub fn is_full(&self) -> bool {
        self.gateway.is_full()
    }

    pub fn handle_gap(&mut self) {
        self.gateway.handle_gap();
    }

    /// Keeps serving while players fetch the last segments.
    pub async fn drain_players(&self, shutdown: &mut ShutdownSignal) {
        let _ = tokio::time::timeout(DRAIN_DURATION, shutdown.recv()).await;
    }
}
