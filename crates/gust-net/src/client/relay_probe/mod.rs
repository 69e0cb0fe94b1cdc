//! Finds the relays that alter or withhold video, by using each as a viewer's only relay.

mod source;
mod trial;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use gust_log::{Advertisement, ChannelId, RelayId};
use gust_publisher::PublishError;
use gust_transport::sleep;
use gust_wire::Network;

use super::OpenError;
use source::{TemporaryChannel, sample_channel};
use trial::{Sample, run_trial};

/// Relays in a trial at once. Their viewers need up to 100 Mbit/s for a stream of 2 Mbit/s.
const CONCURRENT_TRIAL_COUNT: usize = 5;
/// How often a relay must fail again, while another passes, before it is named.
const CONFIRMATION_COUNT: usize = 2;
const MAX_RETRY_COUNT: usize = 4;

/// What a probe holds against a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProbeFinding {
    /// It sent a message that fails verification.
    AlteredVideo,
    /// It delivered next to no live video.
    NoLiveVideo,
    /// It did not deliver a saved segment.
    NoSavedVideo,
    /// It delivered less than half of a load far below its certified weight.
    BelowWeight,
}

/// The result of [`probe_relays`] for one relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProbeVerdict {
    /// It delivered the live and the saved video.
    Passed,
    /// It has at least one finding.
    Failed(BTreeSet<ProbeFinding>),
    /// It failed, but a fault, its load or its list of channels may explain that.
    Inconclusive,
}

/// Why relays could not be probed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ProbeError {
    #[error("the network admits only granted channels, so the probe needs a live one")]
    ChannelRequired,
    #[error("the probe's channel did not become live within 30 s")]
    NotLive,
    #[error("cannot publish the probe's channel: {0}")]
    Open(#[from] OpenError),
    #[error("cannot publish the probe's channel: {0}")]
    Publish(#[from] PublishError),
    #[error("the system's random source failed: {0}")]
    Random(#[from] io::Error),
}

impl ProbeFinding {
    /// Returns the name in reports.
    pub fn as_label(self) -> &'static str {
        match self {
            Self::AlteredVideo => "altered_video",
            Self::NoLiveVideo => "no_live_video",
            Self::NoSavedVideo => "no_saved_video",
            Self::BelowWeight => "below_weight",
        }
    }
}

impl ProbeVerdict {
    /// Returns the name in reports.
    pub fn as_label(&self) -> &'static str {
        match self {
            Self::Passed => "passed",
            Self::Failed(_) => "failed",
            Self::Inconclusive => "inconclusive",
        }
    }
}

/// Watches and fetches the live `channel` through each of `relays`. Without one, it publishes a temporary channel.
pub async fn probe_relays(
    network: &Network,
    channel: Option<ChannelId>,
    relays: &[Advertisement],
) -> Result<BTreeMap<RelayId, ProbeVerdict>, ProbeError> {
    if let Some(channel) = channel {
        let sample = sample_channel(network, channel).await?;
        return Ok(judge_relays(network, &sample, relays).await?);
    }
    let mut source = TemporaryChannel::start(network)?;
    let sample = source.wait_for_sample().await?;
    let verdicts = tokio::select! {
        biased;
        error = source.publish_until_failure() => return Err(error),
        verdicts = judge_relays(network, &sample, relays) => verdicts?,
    };
    source.finish().await;
    Ok(verdicts)
}

async fn judge_relays(
    network: &Network,
    sample: &Sample,
    relays: &[Advertisement],
) -> io::Result<BTreeMap<RelayId, ProbeVerdict>> {
    let trials = map_concurrently(relays, CONCURRENT_TRIAL_COUNT, async |relay| {
        Ok((relay, run_trial(network, sample, relay).await?.findings))
    });
    let trials: Vec<_> = trials.await?;
    let passed = trials.iter().filter(|(_, findings)| findings.is_empty());
    let controls = Vec::from_iter(passed.map(|(relay, _)| *relay));
    let suspects = trials.into_iter().enumerate();
    let pair_count = CONCURRENT_TRIAL_COUNT / 2;
    map_concurrently(suspects, pair_count, async |(index, (relay, findings))| {
        let controls = controls.iter().copied().cycle().skip(index);
        let verdict = confirm_findings(network, sample, relay, findings, controls).await?;
        Ok((relay.id(), verdict))
    })
    .await
}

/// Repeats the trial of `relay` beside one of `controls`, which shows that the channel and this machine's link work.
async fn confirm_findings<'a>(
    network: &Network,
    sample: &Sample,
    relay: &Advertisement,
    mut findings: BTreeSet<ProbeFinding>,
    controls: impl Iterator<Item = &'a Advertisement>,
) -> io::Result<ProbeVerdict> {
    let (mut controls, mut confirmation_count) = (controls.take(MAX_RETRY_COUNT), 0);
    loop {
        if findings.is_empty() {
            return Ok(ProbeVerdict::Passed);
        }
        // No fault explains a forgery on an authenticated connection.
        if findings.contains(&ProbeFinding::AlteredVideo) {
            return Ok(ProbeVerdict::Failed([ProbeFinding::AlteredVideo].into()));
        }
        if confirmation_count == CONFIRMATION_COUNT {
            return Ok(ProbeVerdict::Failed(findings));
        }
        let Some(control) = controls.next() else {
            return Ok(ProbeVerdict::Inconclusive);
        };
        let [trial, control_trial] =
            [relay, control].map(|relay| run_trial(network, sample, relay));
        let (trial, control_trial) = try_join(trial, control_trial).await?;
        let is_conclusive = trial.is_healthy && !trial.is_channel_excluded;
        confirmation_count += usize::from(is_conclusive && control_trial.findings.is_empty());
        findings = trial.findings;
    }
}

/// Unlike tokio's timeout, it also works in virtual time.
async fn run_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        () = sleep(timeout) => None,
        output = future => Some(output),
    }
}

/// Unlike `buffer_unordered`, it does not rely on wakers, which virtual time lacks.
async fn map_concurrently<I, T, C: FromIterator<T>>(
    items: impl IntoIterator<Item = I>,
    worker_count: usize,
    map_item: impl AsyncFn(I) -> io::Result<T>,
) -> io::Result<C> {
    let items = RefCell::new(items.into_iter());
    let take_item = || items.borrow_mut().next();
    let workers = (0..worker_count).map(|_| async {
        let mut outputs = Vec::new();
        while let Some(item) = take_item() {
            outputs.push(map_item(item).await?);
        }
        io::Result::Ok(outputs)
    });
    Ok(try_join_all(workers).await?.into_iter().flatten().collect())
}
