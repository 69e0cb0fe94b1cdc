//! Submits control records and raid notices.

use std::io;
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use gust_log::{ChannelId, ControlRecord, Delegated, RaidNotice};
use gust_publisher::{ClockQuery, RaidSender, SubmitError, SubmitProgress, Submitter};
use gust_wire::{Network, Node};

use crate::{Driver, DriverOptions};
use gust_platform::generate_short_seed;

/// Time in which some relay must answer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Time in which three domains must store a record. It outlasts the restart of a relay.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Verifying a batch takes each relay about 50 ms, so this pace costs an eighth of a core.
const BATCH_LENGTH: usize = 1024;
const BATCH_INTERVAL: Duration = Duration::from_millis(400);
/// Longest that a clock check delays a revocation.
const CLOCK_TIMEOUT: Duration = Duration::from_millis(1500);

/// Why a record or notice was not delivered.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum DeliveryError {
    #[error("cannot read the system's random source")]
    Random(#[from] io::Error),
    #[error("no relay of the network is reachable; the last failure was {0}")]
    Unreachable(String),
    #[error("the relays are busy; repeat the command later")]
    Busy,
    #[error(
        "no relay that answered has current records: each is starting, cut off, denied or expired"
    )]
    Unsynchronized,
    #[error("{} relays acknowledged the record, but fewer than two bootstrap relays did, so all of them may be colluding; repeat the command, or replace the unreachable entries of `bootstrap` in the network file", .0.relay_count)]
    Unconfirmed(SubmitProgress),
    #[error("no relay confirmed that it passed the raid notice on; repeat the command")]
    NotForwarded,
    #[error(transparent)]
    NotStored(#[from] SubmitError),
}

/// Submits `record`, and returns once relays in three certified domains hold it durably.
/// Five bootstrap relays must hold it too, three after 5 s, two after 25 s, or all if there are fewer.
/// Until 25 s, a revocation also needs more than a third of them, up to 16.
/// `on_progress` is called whenever another relay has stored it.
pub async fn submit_record(
    network: &Network,
    record: ControlRecord,
    options: DriverOptions,
    on_progress: impl FnMut(SubmitProgress),
) -> Result<SubmitProgress, DeliveryError> {
    let submitter = Submitter::new(options.clock.now(), network, record, generate_short_seed()?);
    run_submitter(submitter, options, on_progress).await
}

/// Submits grants and denials in paced batches, each as [`submit_record`] would. `on_progress` gets
/// the number of records that are stored. Returns the progress of the batch with the fewest holders.
pub async fn submit_batch(
    network: &Network,
    records: &[ControlRecord],
    options: DriverOptions,
    mut on_progress: impl FnMut(usize),
) -> Result<SubmitProgress, DeliveryError> {
    let batches = records.chunks(BATCH_LENGTH).filter_map(<[_]>::split_last);
    let mut submissions: FuturesUnordered<_> = (batches.zip(0..))
        .map(async |((record, preceding), index)| {
            gust_transport::sleep(BATCH_INTERVAL * index).await;
            let (now, seed) = (options.clock.now(), generate_short_seed()?);
            let submitter =
                Submitter::with_batch(now, network, preceding.to_vec(), record.clone(), seed);
            let result = run_submitter(submitter, options.clone(), drop).await;
            result.map(|progress| (progress, preceding.len() + 1))
        })
        .collect();
    let (mut results, mut stored_count) = (Vec::new(), 0);
    while let Some((progress, record_count)) = submissions.try_next().await? {
        results.push(progress);
        stored_count += record_count;
        on_progress(stored_count);
    }
    let lowest = results
        .into_iter()
        .min_by_key(|progress| progress.relay_count);
    Ok(lowest.unwrap_or_default())
}

async fn run_submitter(
    submitter: Submitter,
    options: DriverOptions,
    mut on_progress: impl FnMut(SubmitProgress),
) -> Result<SubmitProgress, DeliveryError> {
    let start = options.clock.now();
    let mut driver = Driver::new(submitter, options).with_priority();
    let mut progress = SubmitProgress::default();
    loop {
        let elapsed = driver.now().instant - start.instant;
        if let Some(result) = driver.node().result()
            && (driver.node().is_finished() || elapsed >= SUBMIT_TIMEOUT)
        {
            let progress = result?;
            return (driver.node().is_finished().then_some(progress))
                .ok_or(DeliveryError::Unconfirmed(progress));
        }
        let is_busy = driver.node().has_busy_relay();
        let connect_timeout = if is_busy {
            SUBMIT_TIMEOUT
        } else {
            CONNECT_TIMEOUT
        };
        if progress.relay_count == 0 && elapsed >= connect_timeout {
            return Err(match driver.node().find_refusal() {
                Some(refusal) => SubmitError::Refused(refusal).into(),
                None if is_busy => DeliveryError::Busy,
                None => explain_unreachable(&driver),
            });
        }
        if elapsed >= SUBMIT_TIMEOUT {
            return Err(SubmitError::TooFewDomains(progress).into());
        }
        driver.step().await;
        if driver.node().progress() != progress {
            progress = driver.node().progress();
            on_progress(progress);
        }
    }
}

/// Sends `notice` to the homes of the channel that signed it. Returns how many relays received it.
pub async fn send_raid_notice(
    network: &Network,
    notice: Delegated<RaidNotice>,
    options: DriverOptions,
) -> Result<usize, DeliveryError> {
    let start = options.clock.now();
    let mut driver = Driver::new(
        RaidSender::new(start, network, notice, generate_short_seed()?),
        options,
    )
    .with_priority();
    while !driver.node().is_finished() && driver.now().instant - start.instant < CONNECT_TIMEOUT {
        driver.step().await;
    }
    match driver.node().delivered_count() {
        0 => Err(explain_unreachable(&driver)),
        _ if !driver.node().is_forwarded() => Err(DeliveryError::NotForwarded),
        count => Ok(count),
    }
}

/// Returns the Unix time in milliseconds as checked against relays, or `None` if too few agree.
pub async fn query_network_time(network: &Network, channel: ChannelId) -> io::Result<Option<u64>> {
    query_network_time_within(network, channel, CLOCK_TIMEOUT).await
}

/// Like [`query_network_time`], and waits up to `timeout` for the relays.
pub async fn query_network_time_within(
    network: &Network,
    channel: ChannelId,
    timeout: Duration,
) -> io::Result<Option<u64>> {
    let options = DriverOptions::default();
    let start = options.clock.now();
    let mut driver = Driver::new(
        ClockQuery::new(start, network, channel, generate_short_seed()?),
        options,
    )
    .with_priority();
    loop {
        driver.step().await;
        let now = driver.now();
        let unix_ms = driver.node().find_unix_ms(now);
        if unix_ms.is_some() || now.instant - start.instant >= timeout {
            return Ok(unix_ms);
        }
    }
}

pub(super) fn explain_unreachable(driver: &Driver<impl Node>) -> DeliveryError {
    DeliveryError::Unreachable(
        driver
            .last_failure()
            .map_or("a timeout".into(), ToString::to_string),
    )
}
