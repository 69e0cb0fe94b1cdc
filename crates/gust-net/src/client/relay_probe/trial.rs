//! One attempt to watch and fetch a channel through one relay.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use futures_util::future::{join, try_join_all};
use gust_log::{Advertisement, ChannelId, RelayId};
use gust_platform::generate_short_seed;
use gust_transport::{Clock, SystemClock, sleep};
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchMode, Fetcher};
use gust_viewer::{Playback, StallReason, StartAt, ViewerConfig, ViewerEvent};
use gust_wire::{Contact, Network};

use super::{ProbeFinding, run_with_timeout};
use crate::client::Watcher;
use crate::client::health_survey::{HealthAnswer, survey_health};
use crate::{Driver, DriverOptions};

/// Long enough for an honest relay to replace two upstreams that withhold.
const WATCH_DURATION: Duration = Duration::from_secs(6);
const FETCH_TIMEOUT: Duration = Duration::from_secs(6);
const HEALTH_INTERVAL: Duration = Duration::from_secs(1);
/// At 2 Mbit/s each, the viewers ask for a tenth of the certified weight.
const WEIGHT_MBIT_PER_VIEWER: u32 = 20;
const MAX_VIEWER_COUNT: u32 = 10;
/// The viewers together must get this share of their video.
const MIN_DELIVERED_SHARE: f64 = 0.5;
/// Below this share of one viewer's video in total, a relay counts as delivering none.
const MIN_TOTAL_SHARE: f64 = 0.2;

/// What is requested from each relay.
pub(super) struct Sample {
    pub channel: ChannelId,
    /// A segment that is saved by the end of a trial.
    pub sequence: u64,
    /// The relays that are known to have signed a receipt for it.
    pub holders: BTreeSet<RelayId>,
}

pub(super) struct Trial {
    pub findings: BTreeSet<ProbeFinding>,
    /// The relay answered throughout, and reported neither a problem nor a load that explains a refusal.
    pub is_healthy: bool,
    /// The relay stated that it does not carry the channel, as its operator may decide.
    pub is_channel_excluded: bool,
}

#[derive(Default)]
struct Viewing {
    /// The played share of [`WATCH_DURATION`].
    share: f64,
    is_refused: bool,
    is_channel_excluded: bool,
    is_altered: bool,
}

#[derive(Default)]
struct Retrieval {
    is_complete: bool,
    is_altered: bool,
}

pub(super) async fn run_trial(
    network: &Network,
    sample: &Sample,
    relay: &Advertisement,
) -> io::Result<Trial> {
    let config = ViewerConfig::new(network).with_only_relay(Contact::from_relay(relay));
    let viewer_count = (relay.weight_mbit() / WEIGHT_MBIT_PER_VIEWER).clamp(1, MAX_VIEWER_COUNT);
    let viewers = (0..viewer_count).map(|_| watch_channel(config.clone(), sample.channel));
    let (viewings, is_healthy) = join(try_join_all(viewers), monitor_health(relay)).await;
    let viewings = viewings?;
    let stored = fetch_segment(&config, sample, false).await?;
    let has_saved_video = stored.is_complete
        || !sample.holders.contains(&relay.id())
            && fetch_segment(&config, sample, true).await?.is_complete;

    let total_share: f64 = viewings.iter().map(|viewing| viewing.share).sum();
    let mut findings = BTreeSet::new();
    // A tunnel carries a holder's bytes unverified, so only what the relay itself stores counts against it.
    if stored.is_altered || viewings.iter().any(|viewing| viewing.is_altered) {
        findings.insert(ProbeFinding::AlteredVideo);
    } else if total_share < MIN_TOTAL_SHARE && !viewings.iter().any(|viewing| viewing.is_refused) {
        findings.insert(ProbeFinding::NoLiveVideo);
    } else if total_share < MIN_DELIVERED_SHARE * f64::from(viewer_count) {
        findings.insert(ProbeFinding::BelowWeight);
    }
    if !has_saved_video {
        findings.insert(ProbeFinding::NoSavedVideo);
    }
    Ok(Trial {
        findings,
        is_healthy: is_healthy && check_health(relay).await,
        is_channel_excluded: viewings.iter().any(|viewing| viewing.is_channel_excluded),
    })
}

async fn watch_channel(config: ViewerConfig, channel: ChannelId) -> io::Result<Viewing> {
    // A lossless viewer would fill in from the archive what the relay withholds live.
    let playback = Playback::Paced;
    let mut watcher = Watcher::new(ViewerConfig { playback, ..config })?;
    watcher.watch(channel, StartAt::Live);
    let (mut viewing, mut first_time_ms) = (Viewing::default(), None);
    let receive_events = async {
        loop {
            match watcher.next_event().await {
                ViewerEvent::Play(play) => {
                    let time_ms = play.part.header.capture_time_ms;
                    let played_ms = time_ms.saturating_sub(*first_time_ms.get_or_insert(time_ms));
                    viewing.share = (played_ms as f64 / WATCH_DURATION.as_millis() as f64).min(1.0);
                }
                ViewerEvent::Rejected { relay: Some(_), .. } => viewing.is_altered = true,
                ViewerEvent::Stall(StallReason::RelaysBusy) => viewing.is_refused = true,
                ViewerEvent::Stall(StallReason::NotAdmitted) => viewing.is_channel_excluded = true,
                _ => {}
            }
        }
    };
    run_with_timeout::<()>(WATCH_DURATION, receive_events).await;
    Ok(viewing)
}

async fn fetch_segment(
    viewer: &ViewerConfig,
    sample: &Sample,
    allows_proxy: bool,
) -> io::Result<Retrieval> {
    let config = FetchConfig {
        allows_proxy,
        mode: FetchMode::Playback,
        ..FetchConfig::new(viewer, sample.channel, sample.sequence..=sample.sequence)
    };
    let fetcher = Fetcher::new(SystemClock.now(), config, generate_short_seed()?);
    let mut driver = Driver::new(fetcher, DriverOptions::default());
    let mut retrieval = Retrieval::default();
    let receive_item = async {
        loop {
            let (now, fetcher) = (driver.now(), driver.node_mut());
            while let Some((_, reason)) = fetcher.poll_rejection() {
                retrieval.is_altered |= reason.is_misbehaviour();
            }
            let item = fetcher.poll_item(now);
            if item.is_some() || fetcher.is_finished() {
                retrieval.is_complete = matches!(item, Some(FetchItem::Segment(_)));
                return;
            }
            driver.step().await;
        }
    };
    run_with_timeout(FETCH_TIMEOUT, receive_item).await;
    Ok(retrieval)
}

/// Returns whether `relay` is healthy throughout [`WATCH_DURATION`].
async fn monitor_health(relay: &Advertisement) -> bool {
    let deadline = SystemClock.now().instant + WATCH_DURATION;
    while SystemClock.now().instant + HEALTH_INTERVAL < deadline {
        if !join(check_health(relay), sleep(HEALTH_INTERVAL)).await.0 {
            return false;
        }
    }
    true
}

async fn check_health(relay: &Advertisement) -> bool {
    let half_weight_bytes_per_second = u64::from(relay.weight_mbit()) * 125_000 / 2;
    match &survey_health(vec![Contact::from_relay(relay)]).await[..] {
        [HealthAnswer::Health(health)] => {
            health.problems.is_empty()
                && health.sent_bytes_per_second < half_weight_bytes_per_second
        }
        _ => false,
    }
}
