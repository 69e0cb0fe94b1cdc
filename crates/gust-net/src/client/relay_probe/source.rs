//! The live channel that a probe requests.

use std::time::Duration;

use gust_log::{ChannelId, SecretKey};
use gust_platform::generate_seed;
use gust_publisher::{Chunk, Credentials, PublisherConfig, PublisherEvent};
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent};
use gust_wire::{Admission, Instant, Network};

use super::trial::Sample;
use super::{ProbeError, run_with_timeout};
use crate::DriverOptions;
use crate::client::{Publication, Watcher};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// 2 Mbit/s.
const CHUNK_INTERVAL: Duration = Duration::from_millis(200);
const CHUNK_BYTES: usize = 50_000;

/// Waits for live video of `channel`.
pub(super) async fn sample_channel(
    network: &Network,
    channel: ChannelId,
) -> Result<Sample, ProbeError> {
    let mut watcher = Watcher::new(ViewerConfig::new(network))?;
    watcher.watch(channel, StartAt::Live);
    let wait_for_play = async {
        loop {
            if let ViewerEvent::Play(play) = watcher.next_event().await {
                return play.part.header.position.sequence;
            }
        }
    };
    let sequence = run_with_timeout(START_TIMEOUT, wait_for_play).await;
    Ok(Sample {
        channel,
        sequence: sequence.ok_or(ProbeError::NotLive)?,
        holders: Default::default(),
    })
}

/// Publishes random bytes under a new identity, which is not kept.
pub(super) struct TemporaryChannel {
    channel: ChannelId,
    publication: Publication,
    next_chunk_at: Instant,
}

impl TemporaryChannel {
    pub fn start(network: &Network) -> Result<Self, ProbeError> {
        if network.admission != Admission::Open {
            return Err(ProbeError::ChannelRequired);
        }
        let credentials = Credentials::Identity(SecretKey::from_seed(generate_seed()?));
        let channel = credentials.channel();
        let config = PublisherConfig {
            uses_wide_storage: false,
            ..PublisherConfig::new(network.clone(), credentials)
        };
        let publication = Publication::open(config, None, DriverOptions::default())?;
        Ok(Self {
            channel,
            next_chunk_at: publication.now().instant,
            publication,
        })
    }

    /// Publishes until a segment is saved.
    pub async fn wait_for_sample(&mut self) -> Result<Sample, ProbeError> {
        let wait_for_save = async {
            loop {
                if let PublisherEvent::Saved { last, receipts } = self.next_event().await? {
                    let holders = receipts.iter().map(|receipt| receipt.record.relay);
                    return Ok(Sample {
                        channel: self.channel,
                        sequence: last.position.sequence,
                        holders: holders.collect(),
                    });
                }
            }
        };
        (run_with_timeout(START_TIMEOUT, wait_for_save).await).ok_or(ProbeError::NotLive)?
    }

    /// Publishes until that fails.
    pub async fn publish_until_failure(&mut self) -> ProbeError {
        loop {
            if let Err(error) = self.next_event().await {
                return error;
            }
        }
    }

    pub async fn finish(mut self) {
        self.publication.finish();
        let wait_for_stop = async {
            while !matches!(
                self.publication.next_event().await,
                PublisherEvent::Stopped(_)
            ) {}
        };
        run_with_timeout(STOP_TIMEOUT, wait_for_stop).await;
    }

    async fn next_event(&mut self) -> Result<PublisherEvent, ProbeError> {
        loop {
            let now = self.publication.now().instant;
            if now >= self.next_chunk_at {
                self.next_chunk_at = now + CHUNK_INTERVAL;
                let mut data = vec![0; CHUNK_BYTES];
                fastrand::fill(&mut data);
                // A full queue only thins the stream, for every relay alike.
                let _ = self.publication.push_chunk(Chunk::from_bytes(data, now));
            }
            match run_with_timeout(self.next_chunk_at - now, self.publication.next_event()).await {
                Some(PublisherEvent::Stopped(Err(error))) => return Err(error.into()),
                Some(event) => return Ok(event),
                None => {}
            }
        }
    }
}
