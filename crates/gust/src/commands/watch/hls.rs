//! `--hls`: serves the verified stream to players on this machine.

use std::time::Duration;

use futures_util::future::select_all;
use gust_log::ChannelId;
use gust_media::hls::{HlsGateway, PLAYLIST_PATH};
use gust_net::client::Watcher;
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent, ViewerState};
use tokio::time::Instant;

use super::report::Reporter;
use crate::listener::spawn_http_server;

/// Players run three target durations behind the playlist, and need that time after the end.
const DRAIN_DURATION: Duration = Duration::from_secs(10);

/// How often a rewind that waits for its players checks their requests.
pub const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A raid that waited longer continues where the raiding channel was left, instead of at the live edge.
const MAX_RAID_DELAY: Duration = Duration::from_secs(2);

pub struct HlsOutput {
    gateway: HlsGateway,
    has_warned: bool,
    /// The channel of the last played part.
    channel: Option<ChannelId>,
    last_sequence: u64,
    /// The target of a raid that is not followed yet, and when it was reported.
    raid: Option<(ChannelId, Instant)>,
    /// Paused watchers that receive the records of the channels which raids have left, while their video is served.
    previous_channels: Vec<(ChannelId, Watcher)>,
    /// After the end: when the players' progress is next checked, and the unrequested segments at the last check.
    drain: Option<(Instant, usize)>,
}

impl HlsOutput {
    pub async fn start(
        address: &str,
        has_secret_path: bool,
        gateway: HlsGateway,
    ) -> anyhow::Result<Self> {
        let (mut router, mut prefix) = (gateway.build_router(), String::new());
        // Any web page can scan the loopback ports.
        if has_secret_path {
            prefix = format!("/{:016x}", getrandom::u64()?);
            router = axum::Router::new().nest(&prefix, router);
        }
        let url = spawn_http_server("--hls", address, router).await?;
        eprintln!("HLS playlist: {url}{prefix}{PLAYLIST_PATH}");
        Ok(Self {
            gateway,
            has_warned: false,
            channel: None,
            last_sequence: 0,
            raid: None,
            previous_channels: Vec::new(),
            drain: None,
        })
    }

    /// Returns the channel and the sequence from which the viewer must play again, if any.
    pub fn handle_event(&mut self, event: &ViewerEvent) -> Option<(ChannelId, u64)> {
        let floor = match event {
            ViewerEvent::Flush => self.channel.zip(Some(u64::MAX)),
            ViewerEvent::Revocation(record) => record.channel().zip(Some(record.version())),
            _ => None,
        };
        let replay_start = floor.and_then(|(channel, floor)| {
            Some((channel, self.gateway.withhold_segments(channel, floor)?))
        });
        // The key that signed the video may have signed the raid.
        self.raid.take_if(|_| replay_start.is_some());
        match event {
            ViewerEvent::Play(_) | ViewerEvent::State(ViewerState::Ended)
                if self.raid.is_some() => {}
            ViewerEvent::Play(play) => {
                self.last_sequence = play.part.header.position.sequence;
                self.channel = Some(play.part.header.channel);
                if let Err(error) = self.gateway.push_play(play)
                    && !std::mem::replace(&mut self.has_warned, true)
                {
                    tracing::warn!(
                        "--hls needs video from an encoder or from --repackage: {error}"
                    );
                }
            }
            ViewerEvent::Gap(_) => self.gateway.handle_gap(),
            ViewerEvent::Flush => self.gateway.discard_segments(),
            ViewerEvent::Revocation(record) if let Some(channel) = record.channel() => {
                self.gateway.remove_revoked(channel, record.version())
            }
            ViewerEvent::State(ViewerState::Ended) => self.gateway.end_stream(),
            _ => {}
        }
        (self.previous_channels).retain(|&(channel, _)| {
            Some(channel) != self.channel && self.gateway.holds_channel(channel)
        });
        replay_start
    }

    /// Withdraws the video of the previous channels when their keys are revoked or compromised. Cancel-safe.
    pub async fn apply_previous_record(&mut self) {
        if self.previous_channels.is_empty() {
            return std::future::pending().await;
        }
        let events = (self.previous_channels.iter_mut())
            .map(|(channel, watcher)| Box::pin(async { (*channel, watcher.next_event().await) }));
        let (channel, event) = select_all(events).await.0;
        let floor = match event {
            ViewerEvent::Revocation(record) => record.version(),
            ViewerEvent::State(ViewerState::Compromised) => u64::MAX,
            _ => return,
        };
        self.gateway.remove_revoked(channel, floor);
    }

    /// Returns whether a rewind must wait for its players.
    pub fn is_full(&self) -> bool {
        self.gateway.is_full() || self.raid.is_some()
    }

    /// Holds a raid to `target` until [`Self::poll_raid`] returns it.
    pub fn defer_raid(&mut self, target: ChannelId) {
        self.gateway.close_segments();
        self.raid = Some((target, Instant::now()));
    }

    /// Returns the raid to follow, once players have requested a rewind's segments. A watcher with `config`
    /// then takes over the records of the channel that is left.
    pub fn poll_raid(
        &mut self,
        config: &ViewerConfig,
    ) -> std::io::Result<Option<(ChannelId, StartAt)>> {
        let Some((target, reported_at)) = self.raid.take_if(|_| !self.gateway.has_backlog()) else {
            return Ok(None);
        };
        if let Some(channel) = self.channel.take() {
            // A paused rewind downloads no media.
            let mut watcher = Watcher::new(config.clone())?;
            watcher.set_paused(true);
            watcher.watch(channel, StartAt::Sequence(0));
            self.previous_channels.push((channel, watcher));
        }
        self.gateway.handle_gap();
        Ok(Some(match reported_at.elapsed() < MAX_RAID_DELAY {
            true => (target, StartAt::Live),
            false => (target, StartAt::Sequence(self.last_sequence)),
        }))
    }

    /// Reports the video that a player has missed.
    pub fn report_gaps(&mut self, reporter: &mut Reporter) {
        for gap in self.gateway.take_gaps() {
            reporter.report_gap(&gap, true);
        }
    }

    /// Returns until when to keep serving, once the stream has ended and a rewind's players have reached its end.
    /// The deadline moves for as long as a player that is behind advances.
    pub fn poll_drain_deadline(&mut self) -> Option<Instant> {
        let (now, count) = (Instant::now(), self.gateway.count_unrequested());
        self.drain = match self.drain {
            _ if !self.gateway.is_finished() => None,
            Some((deadline, previous_count))
                if now < deadline || count == 0 || count >= previous_count =>
            {
                self.drain
            }
            _ => Some((now + DRAIN_DURATION, count)),
        };
        Some(self.drain?.0)
    }
}
