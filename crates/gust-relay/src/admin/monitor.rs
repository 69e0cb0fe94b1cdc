//! Samples a relay periodically: logs each change of its health, and derives current rates.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use gust_log::{Advertisement, ChannelId, Position, RelayId};
use gust_swarm::{ChannelStats, Offender};

use super::Snapshot;
use crate::health::Problem;

/// Longer than a segment, so the head of every live channel moves between two samples.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Ten minutes.
pub(super) const SAMPLE_COUNT: usize = 300;

/// Bytes per second over one interval.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub sent: f64,
    pub received: f64,
}

#[derive(Default)]
pub(super) struct Monitor {
    problems: Vec<Problem>,
    offence_counts: HashMap<RelayId, u64>,
    /// The time of the latest sample, and the bytes sent and received until then.
    totals: Option<(Instant, [u64; 2])>,
    history: VecDeque<Traffic>,
    heads: HashMap<ChannelId, Option<Position>>,
    channels: Vec<ChannelStats>,
    roster_revision: Option<u64>,
    version_counts: BTreeMap<String, u64>,
}

impl Monitor {
    pub fn record_sample(&mut self, snapshot: &Snapshot, channels: Vec<ChannelStats>) {
        // Every relay is synchronizing at the first sample.
        if self.totals.is_some() {
            self.log_changes(&snapshot.problems);
        }
        self.log_offenders(&snapshot.stats.offenders);
        let transport = &snapshot.transport;
        let totals = [transport.sent_bytes.get(), transport.received_bytes.get()];
        if let Some((time, earlier)) = self.totals.replace((Instant::now(), totals)) {
            let seconds = time.elapsed().as_secs_f64();
            let [sent, received] =
                [0, 1].map(|index| (totals[index] - earlier[index]) as f64 / seconds);
            if self.history.len() == SAMPLE_COUNT {
                self.history.pop_front();
            }
            self.history.push_back(Traffic { sent, received });
        }
        let heads = channels.iter().map(|stats| (stats.channel, stats.head));
        let earlier_heads = std::mem::replace(&mut self.heads, heads.collect());
        self.channels = channels;
        for stats in &mut self.channels {
            if stats.head.is_none() || earlier_heads.get(&stats.channel) == Some(&stats.head) {
                stats.bytes_per_second = 0;
            }
        }
    }

    /// Returns the revision of the roster that [`Self::record_roster`] last counted.
    pub fn roster_revision(&self) -> Option<u64> {
        self.roster_revision
    }

    pub fn record_roster(&mut self, revision: u64, relays: &[Advertisement]) {
        self.roster_revision = Some(revision);
        self.version_counts.clear();
        for version in relays.iter().map(Advertisement::software_version) {
            let name = version.map_or("unknown".into(), |version| version.to_string());
            *self.version_counts.entry(name).or_default() += 1;
        }
    }

    /// Returns the number of relays in the roster that advertise each version.
    pub fn version_counts(&self) -> &BTreeMap<String, u64> {
        &self.version_counts
    }

    /// Returns the traffic of each interval, oldest first.
    pub fn history(&self) -> &VecDeque<Traffic> {
        &self.history
    }

    /// Returns the carried channels. One that delivered nothing in the last interval has no rate.
    pub fn channels(&self) -> &[ChannelStats] {
        &self.channels
    }

    /// Logs a relay's first offence, and again whenever their count has doubled.
    fn log_offenders(&mut self, offenders: &[Offender]) {
        let logged_counts = std::mem::take(&mut self.offence_counts);
        for offender in offenders {
            let (relay, count) = (&offender.relay, offender.offence_count);
            let mut logged_count = logged_counts.get(&relay.id()).copied().unwrap_or(0);
            if count >= 2 * logged_count {
                logged_count = count;
                let (address, reason) = (&relay.address, offender.last_reason.as_str());
                tracing::warn!(relay = %relay.id(), ?address, reason, count, "a relay sent a forged message");
            }
            self.offence_counts.insert(relay.id(), logged_count);
        }
    }

    fn log_changes(&mut self, problems: &[Problem]) {
        for problem in Problem::ALL {
            match (
                self.problems.contains(&problem),
                problems.contains(&problem),
            ) {
                (false, true) if problem.is_routine() => tracing::info!("{problem}"),
                (false, true) if problem.prevents_readiness() => {
                    tracing::error!("not ready: {problem}")
                }
                (false, true) => tracing::warn!("{problem}"),
                (true, false) => tracing::info!("resolved: {}", problem.as_label()),
                _ => {}
            }
        }
        self.problems = problems.to_vec();
    }
}
