//! Turns a scenario's events into actions. Sans-IO, and shared by both backends.
//!
//! After each `handle_*` call the backend drains [`Director::poll_action`], then waits for an
//! observation or for [`Director::poll_timeout`].

mod churn;
mod events;
mod protocol;
mod targets;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use gust_check::{
    ChannelRank, FaultKind, History, KeySerial, Record, SessionIndex, SiteIndex, Time,
};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

pub use protocol::*;

use self::targets::{SegmentId, TargetResolver};
use crate::scenario::{Trigger, TriggerKind, convert_seconds};
use crate::workload::{Party, Plan, derive_rng};

/// Schedules events, resolves their targets and triggers, and records them as faults.
pub struct Director {
    plan: Arc<Plan>,
    /// Keyed by due time, then by order of insertion.
    schedule: BTreeMap<(Time, u64), Task>,
    scheduled_count: u64,
    /// Events that are due and wait for their trigger.
    armed_events: Vec<(EventIndex, Trigger)>,
    targets: TargetResolver,
    /// The saved sequences of each channel, in rank order.
    saved_sequences: Vec<Vec<u64>>,
    newest_serials: BTreeMap<ChannelRank, KeySerial>,
    /// Each channel's highest stolen or duplicated serial.
    exported_serials: BTreeMap<ChannelRank, KeySerial>,
    /// Each channel's newest session key, if relays are to backdate freshness statements.
    leaked_keys: BTreeMap<ChannelRank, gust_log::SessionKey>,
    auditor_count: u32,
    actions: VecDeque<Action>,
    history: History,
}

enum Task {
    ArmEvent(EventIndex),
    UndoEvent(EventIndex, Box<FaultKind>),
    /// The index is into [`Plan::churn`].
    StartChurn(usize),
    StartRewind(SessionIndex),
    StartFetch(SegmentId),
}

impl Director {
    /// Schedules the events and rewind sessions of `plan`.
    pub fn new(plan: Arc<Plan>) -> Self {
        let mut director = Self {
            plan: plan.clone(),
            schedule: BTreeMap::new(),
            scheduled_count: 0,
            armed_events: Vec::new(),
            targets: TargetResolver::new(plan.clone()),
            saved_sequences: vec![Vec::new(); plan.channels.len()],
            newest_serials: BTreeMap::new(),
            exported_serials: BTreeMap::new(),
            leaked_keys: BTreeMap::new(),
            auditor_count: 0,
            actions: VecDeque::new(),
            history: History::default(),
        };
        for (index, event) in (0..).zip(&plan.scenario.events) {
            director.schedule_task(convert_seconds(event.at_s), Task::ArmEvent(index));
        }
        for (index, change) in plan.churn.iter().enumerate() {
            director.schedule_task(change.time, Task::StartChurn(index));
        }
        for (index, session) in (0..)
            .zip(&plan.sessions)
            .filter(|(_, session)| session.is_rewind)
        {
            director.schedule_task(session.join_time, Task::StartRewind(index));
        }
        director
    }

    /// Processes an actor's observation.
    pub fn handle_observation(&mut self, now: Time, observation: Observation) {
        match observation {
            Observation::Signed { channel } => self.fire_trigger(now, TriggerKind::Signed, channel),
            Observation::Saved {
                channel,
                sequence,
                ackers,
            } => {
                self.saved_sequences[channel as usize - 1].push(sequence);
                self.targets.record_saved((channel, sequence), ackers);
                if let Some(age_s) = self.plan.scenario.late_audit_age_s
                    && now <= self.plan.get_end_time()
                {
                    self.schedule_task(
                        now + convert_seconds(age_s),
                        Task::StartFetch((channel, sequence)),
                    );
                }
                self.fire_trigger(now, TriggerKind::Saved, channel);
            }
            Observation::KeyUsed { channel, serial } => {
                self.newest_serials.insert(channel, serial);
            }
            Observation::KeyLeaked { channel, key } => {
                self.leaked_keys.insert(channel, *key);
            }
            Observation::Stored {
                relay,
                channel,
                sequence,
            } => {
                self.targets.record_stored(relay, (channel, sequence));
            }
            Observation::Traffic {
                relay,
                flow,
                byte_count,
            } => {
                self.targets.record_traffic(now, relay, flow, byte_count);
            }
            Observation::KeyExported { event, export } => self.spawn_rival(now, event, export),
            Observation::PartExported { event, part } => {
                self.instruct_client(Party::EventClient(event), ClientAction::CopyPart(part));
            }
        }
    }

    /// Runs the tasks that are due.
    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(entry) = self
            .schedule
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            match entry.remove() {
                Task::ArmEvent(event) => match self.plan.scenario.events[event as usize].trigger {
                    Some(trigger) => self.armed_events.push((event, trigger)),
                    None => self.start_event(now, event),
                },
                Task::UndoEvent(event, fault) => self.emit_fault_actions(event, *fault, false),
                Task::StartChurn(index) => self.start_churn(now, index),
                Task::StartRewind(session) => self.start_rewind(session),
                Task::StartFetch(segment) => self.spawn_auditor(now, segment),
            }
        }
    }

    /// Returns when [`Director::handle_timeout`] is next due. With `late_audit_age_s` this may be
    /// after the end of the drain period.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.schedule.first_key_value().map(|((time, _), _)| *time)
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns the director's records. An event whose trigger never came voids the run.
    pub fn finish(mut self, now: Time) -> History {
        for (event, _) in std::mem::take(&mut self.armed_events) {
            self.void_run(now, event, "its `when` trigger never came");
        }
        self.history
    }

    fn schedule_task(&mut self, time: Time, task: Task) {
        self.schedule.insert((time, self.scheduled_count), task);
        self.scheduled_count += 1;
    }

    fn fire_trigger(&mut self, now: Time, kind: TriggerKind, channel: ChannelRank) {
        let trigger = Trigger { kind, channel };
        let fired: Vec<_> = self
            .armed_events
            .extract_if(.., |armed| armed.1 == trigger)
            .collect();
        for (event, _) in fired {
            self.start_event(now, event);
        }
    }

    fn start_rewind(&mut self, session: SessionIndex) {
        let planned = self.plan.sessions[session as usize];
        let mut rng = derive_rng(self.plan.scenario.seed, "rewind", session.into());
        let sequence = self.saved_sequences[planned.channel as usize - 1]
            .choose(&mut rng)
            .copied();
        self.instruct_client(
            Party::Viewer(planned.client),
            ClientAction::Rewind { session, sequence },
        );
    }

    fn spawn_auditor(&mut self, start_time: Time, (channel, sequence): SegmentId) {
        let scenario = &self.plan.scenario;
        let party = Party::Auditor(self.auditor_count);
        self.auditor_count += 1;
        let sites =
            WeightedIndex::new(&scenario.viewers.site_weights).expect("the scenario is validated");
        let site = derive_rng(scenario.seed, "site", party.to_index()).sample(sites) as SiteIndex;
        let task = Box::new(ClientTask::Fetch {
            channel,
            sequence,
            site,
            start_time,
        });
        self.actions.push_back(Action::Spawn { party, site, task });
    }

    /// Starts the rival at the site of its first relay, so that no partition separates them.
    fn spawn_rival(&mut self, now: Time, event: EventIndex, export: Option<Box<KeyExport>>) {
        let channel = self.plan.scenario.events[event as usize].kind.get_channel();
        let (Some(export), Some(channel)) = (export, channel) else {
            return self.void_run(now, event, "the streamer has signed nothing");
        };
        let serial = self.exported_serials.entry(channel).or_default();
        *serial = export.key.delegation.serial.max(*serial);
        let relays = self.targets.get_chosen_relays(event);
        self.actions.push_back(Action::Spawn {
            party: Party::EventClient(event),
            site: self.plan.relays[relays[0] as usize].site,
            task: Box::new(ClientTask::PublishRival {
                event,
                relays,
                export,
            }),
        });
    }

    fn instruct_client(&mut self, party: Party, action: ClientAction) {
        self.actions.push_back(Action::Client { party, action });
    }

    fn void_run(&mut self, now: Time, event: EventIndex, problem: &str) {
        let reason = format!("events[{event}]: {problem}");
        self.history.record(now, Record::Void { reason });
    }
}
