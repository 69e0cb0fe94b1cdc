//! Groups a history by channel, runs every check, and merges the results.

mod conflict;
mod copies;
pub(crate) mod coverage;
mod liveness;
mod playback;
mod raid;
pub(crate) mod recovery;
mod revocation;
mod rewind;
mod spread;
mod storage;
pub(crate) mod summary;
pub(crate) mod work;

use std::ops::Range;

use rayon::prelude::*;

use crate::channel_log::{ChannelLog, Delegation, Revocation};
use crate::interval::{END_OF_TIME, IntervalSet};
use crate::report::Violation;
use crate::topology::Topology;
use crate::{
    ChannelRank, Entry, Fault, FaultKind, History, Property, Record, RelayIndex, Report,
    SessionLog, Setup, SiteIndex, Time, ViewerRecord, convert_seconds,
};
use summary::Summary;
use work::WorkLedger;

/// Checks `history` against every property and computes the report's figures.
///
/// # Panics
/// If `history` names a relay, channel or site that `setup` lacks.
pub fn check_history(setup: &Setup, history: History) -> Report {
    let mut grouper = Grouper::new(setup);
    for (time, record) in history.records {
        grouper.add_record(time, record);
    }
    for session in history.sessions {
        grouper
            .work
            .add_join(session.info.client, session.info.join_time);
        // Every check and figure thus counts a weighted session as the viewers that it stands for.
        let weight = setup.get_session_weight(session.info.session);
        let sessions = &mut grouper.get_channel(session.info.channel).sessions;
        sessions.extend(std::iter::repeat_n(session, weight));
    }
    let Grouper {
        mut channels,
        mut faults,
        summary,
        work,
        ..
    } = grouper;
    faults.sort_by_key(|&(time, _)| time);
    channels.par_iter_mut().for_each(ChannelLog::build_indices);

    let topology = Topology::new(setup, &faults);
    let contexts: Vec<_> = channels
        .iter()
        .map(|channel| Context::new(setup, &topology, channel))
        .collect();
    let channel_summary = summarize_items(setup, &contexts, |context, summary| {
        let nodes = spread::collect_nodes(context);
        conflict::check_conflicts(context, &nodes, summary);
        revocation::check_revocations(context, &nodes, summary);
        revocation::check_restarts(context, summary);
        revocation::check_vouches(context, summary);
        storage::check_storage(
            context,
            &topology.compute_save_quorum(setup, setup.get_channel(context.channel.rank)),
            summary,
        );
        raid::check_raids(context, summary);
    });
    let sessions: Vec<_> = contexts
        .iter()
        .flat_map(|context| {
            context
                .channel
                .sessions
                .iter()
                .map(move |session| (context, session))
        })
        .collect();
    let session_summary = summarize_items(setup, &sessions, |(context, session), summary| {
        let playback = playback::replay_session(context, session, summary);
        liveness::check_liveness(context, session, &playback, summary);
    });
    Report::new(
        setup,
        &faults,
        &work,
        summary.merge(channel_summary).merge(session_summary),
    )
}

/// Runs `check` on every item, with one summary per thread.
fn summarize_items<T: Sync>(
    setup: &Setup,
    items: &[T],
    check: impl Fn(&T, &mut Summary) + Sync,
) -> Summary {
    let shard_count = rayon::current_num_threads();
    let summarize_shard = |shard| {
        let mut summary = Summary::new(setup);
        items
            .iter()
            .skip(shard)
            .step_by(shard_count)
            .for_each(|item| check(item, &mut summary));
        summary
    };
    (0..shard_count)
        .into_par_iter()
        .map(summarize_shard)
        .reduce(|| Summary::new(setup), Summary::merge)
}

/// The inputs of the checks for one channel.
struct Context<'a> {
    setup: &'a Setup,
    topology: &'a Topology,
    channel: &'a ChannelLog,
    streamer_site: SiteIndex,
    /// Every `Learn` of a viewer, as (client, time, floor), in ascending order.
    client_floors: Vec<(u32, Time, u64)>,
}

impl<'a> Context<'a> {
    fn new(setup: &'a Setup, topology: &'a Topology, channel: &'a ChannelLog) -> Self {
        let mut client_floors = Vec::new();
        for session in &channel.sessions {
            for (time, entry) in &session.entries {
                if let Entry::Other(ViewerRecord::Learn { floor }) = entry {
                    client_floors.push((session.info.client, *time, *floor));
                }
            }
        }
        client_floors.sort_unstable();
        Self {
            setup,
            topology,
            channel,
            streamer_site: setup.get_channel(channel.rank).site,
            client_floors,
        }
    }

    /// Converts a bound in seconds to a duration, with the only permitted slack added.
    fn convert_bound(&self, seconds: f64) -> Time {
        convert_seconds(seconds) + self.setup.clock_uncertainty
    }

    fn get_session_period(&self, session: &SessionLog) -> Range<Time> {
        let leave = session
            .entries
            .iter()
            .rfind(|(_, entry)| *entry == Entry::Other(ViewerRecord::Leave));
        session.info.join_time..leave.map_or(self.setup.load_end_time, |&(time, _)| time)
    }

    /// Returns when a leak or fork excuses the channel from P5b and from saving, for a party at
    /// `site` that reaches an honest relay during `access`.
    fn compute_excused(&self, site: SiteIndex, access: &IntervalSet) -> IntervalSet {
        let ChannelLog {
            attacks,
            revocations,
            ..
        } = self.channel;
        let first_leak_time = attacks
            .iter()
            .find(|(_, is_leak)| *is_leak)
            .map(|&(time, _)| time);
        let find_revocation = |time: Time| {
            revocations
                .iter()
                .find(|revocation| revocation.time >= time)
        };
        let find_end = |revocation: &Revocation| {
            let to_streamer = self.topology.get_link(revocation.site, self.streamer_site);
            let reachable = self
                .topology
                .get_link(revocation.site, site)
                .intersect(to_streamer)
                .intersect(access);
            let submission = self.compute_revoker_access(revocation).iter().next()?;
            let arrival = reachable
                .iter_within(submission.start..END_OF_TIME)
                .next()?;
            Some(arrival.start + self.convert_bound(self.setup.criteria.revocation_max_s))
        };
        let find_period = |&(time, is_leak): &(Time, bool)| {
            let revocation = find_revocation(time);
            // A repeated leak uses the key of the first. If that is revoked, only a further revocation is excused.
            let is_harmless = is_leak
                && first_leak_time
                    .and_then(find_revocation)
                    .is_some_and(|first| first.time < time);
            let start = if is_harmless { revocation?.time } else { time };
            Some(start..revocation.and_then(find_end).unwrap_or(END_OF_TIME))
        };
        attacks.iter().filter_map(find_period).collect()
    }

    /// Returns when, after its request, the revoker can reach an honest relay that it was given.
    fn compute_revoker_access(&self, revocation: &Revocation) -> IntervalSet {
        let mut access = IntervalSet::default();
        for &relay in &revocation.bootstrap_relays {
            access.extend(
                self.topology
                    .compute_listed_reachability(revocation.site, relay)
                    .iter_within(revocation.time..END_OF_TIME),
            );
        }
        access
    }

    fn build_violation(&self, property: Property, time: Time, message: String) -> Violation {
        Violation {
            channel: Some(self.channel.rank),
            ..Violation::new(property, time, message)
        }
    }

    fn build_viewer_violation(
        &self,
        property: Property,
        time: Time,
        session: &SessionLog,
        message: &str,
    ) -> Violation {
        let message = format!("{message}; {}", self.describe_viewer(session, time));
        Violation {
            viewer: Some(session.info.session),
            ..self.build_violation(property, time, message)
        }
    }

    /// Describes a session and the relays that it used around `time`.
    fn describe_viewer(&self, session: &SessionLog, time: Time) -> String {
        let info = &session.info;
        let next_index = session
            .sources
            .partition_point(|&(source_time, _)| source_time <= time);
        let nearby = session
            .sources
            .iter()
            .skip(next_index.saturating_sub(2))
            .take(4);
        let sources: Vec<_> = nearby
            .map(|&(time, relay)| {
                format!(
                    "{} from {}",
                    self.describe_relays([relay], time),
                    format_time(time)
                )
            })
            .collect();
        format!(
            "site {:?}, joined at {}, bootstrap relays [{}], sources [{}]",
            self.setup.sites[info.site as usize],
            format_time(info.join_time),
            self.describe_relays(info.bootstrap_relays.iter().copied(), time),
            sources.join(", "),
        )
    }

    fn describe_relays(&self, relays: impl IntoIterator<Item = RelayIndex>, time: Time) -> String {
        let describe_relay = |index| match self.topology.get_relay(index) {
            relay if !relay.is_honest => format!("{index} (malicious)"),
            relay if !relay.running.contains(time) => format!("{index} (down)"),
            _ => index.to_string(),
        };
        relays
            .into_iter()
            .map(describe_relay)
            .collect::<Vec<_>>()
            .join(", ")
    }
}

fn format_time(time: Time) -> String {
    format!("{:.3} s", crate::to_seconds(time))
}

/// Sorts records into channel logs, and sums those that belong to no channel.
struct Grouper<'a> {
    setup: &'a Setup,
    channels: Vec<ChannelLog>,
    faults: Vec<(Time, Fault)>,
    summary: Summary,
    work: WorkLedger,
}

impl<'a> Grouper<'a> {
    fn new(setup: &'a Setup) -> Self {
        let mut channels = Vec::from_iter(setup.channels.iter().map(|_| ChannelLog::default()));
        (1..)
            .zip(&mut channels)
            .for_each(|(rank, channel)| channel.rank = rank);
        Self {
            setup,
            channels,
            faults: Vec::new(),
            summary: Summary::new(setup),
            work: WorkLedger::default(),
        }
    }

    fn get_channel(&mut self, rank: ChannelRank) -> &mut ChannelLog {
        &mut self.channels[rank as usize - 1]
    }

    fn get_knowledge(
        &mut self,
        rank: ChannelRank,
        relay: RelayIndex,
    ) -> &mut crate::channel_log::Knowledge {
        self.get_channel(rank).relays.entry(relay).or_default()
    }

    fn get_segment(
        &mut self,
        rank: ChannelRank,
        sequence: u64,
    ) -> &mut crate::channel_log::SegmentLog {
        self.get_channel(rank).segments.entry(sequence).or_default()
    }

    fn add_record(&mut self, time: Time, record: Record) {
        match record {
            Record::Offer {
                channel,
                capture_time,
                length,
            } => self
                .get_channel(channel)
                .offers
                .push((capture_time, length)),
            Record::Sign(sign) => self.get_channel(sign.channel).signs.push((time, sign)),
            Record::Delegate {
                channel,
                session_key,
                key,
                first_sequence,
                last_sequence,
                expiry_time,
            } => {
                let delegation = Delegation {
                    sequences: first_sequence..=last_sequence,
                    expiry_time,
                };
                self.get_channel(channel)
                    .delegations
                    .insert((key, session_key), delegation);
            }
            Record::Revoke {
                channel,
                floor,
                site,
                bootstrap_relays,
            } => self.get_channel(channel).revocations.push(Revocation {
                time,
                floor,
                site,
                bootstrap_relays,
            }),
            Record::Got {
                relay,
                channel,
                header,
            } => self
                .get_knowledge(channel, relay)
                .headers
                .push((time, header)),
            Record::Learn {
                relay,
                channel,
                floor,
            } => self
                .get_knowledge(channel, relay)
                .floors
                .push((time, floor)),
            Record::Proof {
                relay,
                channel,
                headers,
            } => self
                .get_knowledge(channel, relay)
                .proofs
                .push((time, headers)),
            Record::Restored {
                relay,
                channel,
                floor,
                is_marked,
            } => self
                .get_knowledge(channel, relay)
                .restorations
                .push((time, floor, is_marked)),
            Record::Vouch {
                channel,
                key,
                headers,
            } => {
                let vouches = &mut self.get_channel(channel).vouches;
                headers
                    .into_iter()
                    .for_each(|header| vouches.entry(header).or_default().push((time, key)));
            }
            Record::Holders { channel, relays } => {
                for relay in relays {
                    let holder_times = &mut self.get_channel(channel).holder_times;
                    let named_time = holder_times.entry(relay).or_insert(time);
                    *named_time = time.min(*named_time);
                }
            }
            Record::Slices {
                channel,
                header,
                slices,
            } => drop(self.get_channel(channel).slices.insert(header, slices)),
            Record::Mark { relay, channel } => self.get_knowledge(channel, relay).marks.push(time),
            Record::Ack {
                relay,
                channel,
                sequence,
                header,
            } => self
                .get_segment(channel, sequence)
                .acks
                .push((time, relay, header)),
            Record::Saved { channel, sequence } => {
                let saved_time = self
                    .get_segment(channel, sequence)
                    .saved_time
                    .get_or_insert(time);
                *saved_time = time.min(*saved_time);
            }
            Record::Removed { channel, sequence } => {
                let removed_time =
                    (self.get_segment(channel, sequence).removed_time).get_or_insert(time);
                *removed_time = time.min(*removed_time);
            }
            Record::Spread {
                channel,
                sequences,
                holders,
            } => {
                let spread = Some((time, holders.into()));
                for sequence in sequences {
                    self.get_segment(channel, sequence)
                        .spread
                        .clone_from(&spread);
                }
            }
            Record::Fetch(fetch) => self.get_channel(fetch.channel).fetches.push((time, *fetch)),
            Record::Fault(fault) => self.add_fault(time, *fault),
            Record::StreamerTraffic { channel, bytes } => self
                .get_channel(channel)
                .streamer_traffic
                .push((time, bytes)),
            Record::StreamerContact { channel } => {
                self.get_channel(channel).streamer_contacts.push(time)
            }
            Record::RelayTraffic {
                relay,
                sent_bytes,
                payload_bytes,
                distinct_payload_bytes,
            } => {
                self.summary.get_bucket(time - 1).sent_bytes += sent_bytes;
                let usage = self.summary.relay_usage.entry(relay).or_default();
                usage.sent_bytes += sent_bytes;
                usage.payload_bytes += payload_bytes;
                usage.distinct_payload_bytes += distinct_payload_bytes;
            }
            Record::Work(log) => self.work.add_log(self.setup, *log),
            Record::RelayCpu { relay, cpu_time } => {
                self.work.add_cpu_time(relay, time, cpu_time);
                self.summary.get_bucket(time - 1).relay_cpu_time += cpu_time;
                let usage = self.summary.relay_usage.entry(relay).or_default();
                usage.cpu_time += cpu_time;
                usage.max_second_cpu_time = usage.max_second_cpu_time.max(cpu_time);
            }
            Record::Lateness { delay } => self.summary.lateness.record(Some(delay)),
            Record::UnexpectedExit { process, reason } => {
                self.summary.add_violation(Violation::new(
                    Property::Stability,
                    time,
                    format!("{process} exited: {reason}"),
                ));
            }
            Record::Void { reason } => self.summary.void_reasons.push(reason),
            Record::Note { text } => self.summary.notes.push(text),
        }
    }

    fn add_fault(&mut self, time: Time, fault: Fault) {
        match fault.kind {
            FaultKind::Raid { channel } => self
                .get_channel(channel)
                .raids
                .push((time, fault.end_time.unwrap_or(time))),
            FaultKind::LeakKey { channel, .. } => {
                self.get_channel(channel).attacks.push((time, true))
            }
            FaultKind::Equivocate { channel, .. } => {
                self.get_channel(channel).attacks.push((time, false))
            }
            FaultKind::StreamStop { channel, is_clean } => {
                let restart_time = fault.end_time.filter(|_| !is_clean);
                self.get_channel(channel)
                    .stopped
                    .insert(time..restart_time.unwrap_or(END_OF_TIME));
            }
            _ => {}
        }
        self.faults.push((time, fault));
    }
}
