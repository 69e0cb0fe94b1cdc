//! Starts and undoes each kind of event.

use gust_check::{
    ChannelRank, CrashMode, EclipsedViewer, Fault, FaultKind, Record, SessionIndex, Targets, Time,
};
use rand::prelude::*;

use super::{Action, ClientAction, ClientTask, Director, EventIndex, RelayAction, Task};
use crate::scenario::{EventKind, Role, StopMode, Target, convert_milliseconds, convert_seconds};
use crate::workload::{Party, derive_rng};

impl Director {
    pub(super) fn start_event(&mut self, now: Time, index: EventIndex) {
        let plan = self.plan.clone();
        let event = &plan.scenario.events[index as usize];
        let Some(targets) = self.select_targets(now, index) else {
            return self.void_run(now, index, "its target matches nothing");
        };
        let fault = self.describe_fault(now, &event.kind, targets);
        let mut duration_s = event.for_s;
        match &event.kind {
            EventKind::Raid {
                from_channel,
                channel,
                over_s,
                announced,
                ..
            } => {
                duration_s = duration_s.or(Some(*over_s));
                if let Some(from_channel) = from_channel.filter(|_| *announced) {
                    self.spawn_announcer(now, index, [from_channel, *channel]);
                }
            }
            EventKind::Audit { sample, over_s } => {
                duration_s = Some(*over_s);
                self.schedule_audit(now, index, *sample as usize, convert_seconds(*over_s));
            }
            EventKind::RevokeKey { channel, site } => {
                self.spawn_revoker(now, index, *channel, site.as_deref());
            }
            _ => self.emit_fault_actions(index, fault.clone(), true),
        }
        let is_permanent = matches!(fault, FaultKind::StreamStop { is_clean: true, .. });
        let end_time = duration_s
            .filter(|_| !is_permanent)
            .map(|seconds| now + convert_seconds(seconds));
        self.record_fault(now, index, fault, end_time);
    }

    /// Records a fault that has started, and schedules its end.
    pub(super) fn record_fault(
        &mut self,
        now: Time,
        index: EventIndex,
        fault: FaultKind,
        end_time: Option<Time>,
    ) {
        if let Some(end_time) = end_time {
            self.schedule_task(end_time, Task::UndoEvent(index, Box::new(fault.clone())));
        }
        self.history.record(
            now,
            Record::Fault(Box::new(Fault {
                kind: fault,
                end_time,
            })),
        );
    }

    /// Queues the actions that start `fault`, or that undo it.
    pub(super) fn emit_fault_actions(
        &mut self,
        event: EventIndex,
        mut fault: FaultKind,
        is_starting: bool,
    ) {
        let crash_action = if is_starting {
            ClientAction::Crash
        } else {
            ClientAction::Restart
        };
        match &mut fault {
            FaultKind::Malicious { relays } => {
                self.targets.record_malicious(relays);
                let action = if is_starting {
                    RelayAction::StartAttack {
                        event,
                        colluders: relays.clone(),
                        leaked_keys: self.leaked_keys.values().cloned().collect(),
                    }
                } else {
                    RelayAction::StopAttack
                };
                let actions = relays.iter().map(|&relay| Action::Relay {
                    relay,
                    action: action.clone(),
                });
                return self.actions.extend(actions);
            }
            FaultKind::StreamStop { channel, is_clean } => {
                let action = if *is_clean {
                    ClientAction::EndStream
                } else {
                    crash_action
                };
                return self.instruct_client(Party::Streamer(*channel), action);
            }
            FaultKind::GoLive { .. } if !is_starting => {
                let channels = self.plan.channels.iter();
                let actions = channels
                    .filter(|channel| channel.go_live_event == Some(event))
                    .map(|channel| Action::Client {
                        party: Party::Streamer(channel.rank),
                        action: ClientAction::EndStream,
                    });
                return self.actions.extend(actions);
            }
            FaultKind::RotateKey { channel } if is_starting => {
                return self.instruct_client(Party::Streamer(*channel), ClientAction::RotateKey);
            }
            FaultKind::LeakKey { channel, .. } | FaultKind::Equivocate { channel, .. }
                if is_starting =>
            {
                return self
                    .instruct_client(Party::Streamer(*channel), ClientAction::ExportKey { event });
            }
            FaultKind::Crash { targets, mode } => {
                self.targets.record_outage(&targets.relays, is_starting);
                if *mode == CrashMode::Destroy {
                    self.targets.record_disk_loss(&targets.relays);
                }
                for session in std::mem::take(&mut targets.sessions) {
                    self.instruct_client(self.get_viewer(session), crash_action.clone());
                }
            }
            FaultKind::Pause { targets } => {
                self.targets.record_outage(&targets.relays, is_starting)
            }
            FaultKind::Sleep { relays } => self.targets.record_outage(relays, is_starting),
            FaultKind::Eclipse { .. }
            | FaultKind::Move { .. }
            | FaultKind::Firewall { .. }
            | FaultKind::Partition { .. }
            | FaultKind::Degrade { .. }
            | FaultKind::Starve { .. }
            | FaultKind::DiskFull { .. }
            | FaultKind::ClockStep { .. } => {}
            _ => return,
        }
        self.actions.push_back(if is_starting {
            Action::StartFault { event, fault }
        } else {
            Action::EndFault { event, fault }
        });
    }

    /// Returns `None` if the event has a target and it matches nothing.
    fn select_targets(&mut self, now: Time, index: EventIndex) -> Option<Targets> {
        let event = &self.plan.scenario.events[index as usize];
        let mut targets = Targets::default();
        let Some(target) = event.kind.get_target() else {
            return Some(targets);
        };
        match target.role {
            Role::Viewer => targets.sessions = self.plan.viewer_targets[index as usize].clone(),
            Role::Relay => {
                let event_channel = event
                    .kind
                    .get_channel()
                    .or(event.trigger.map(|trigger| trigger.channel));
                let target = Target {
                    channel: target.channel.or(event_channel),
                    ..target.clone()
                };
                targets.relays = self.targets.select_relays(now, index, &target);
            }
        }
        (targets != Targets::default()).then_some(targets)
    }

    fn describe_fault(&self, now: Time, kind: &EventKind, targets: Targets) -> FaultKind {
        let relays = targets.relays.clone();
        match *kind {
            EventKind::Raid { channel, .. } => FaultKind::Raid { channel },
            EventKind::Malicious { .. } => FaultKind::Malicious { relays },
            EventKind::Eclipse {
                ref by,
                honest_relays,
                ..
            } => FaultKind::Eclipse {
                relays: self
                    .targets
                    .find_event(by)
                    .map(|event| self.targets.get_chosen_relays(event))
                    .unwrap_or_default(),
                viewers: targets
                    .sessions
                    .iter()
                    .map(|&session| self.describe_victim(now, session, honest_relays as usize))
                    .collect(),
            },
            EventKind::Crash { mode, .. } => FaultKind::Crash { targets, mode },
            EventKind::Pause { .. } => FaultKind::Pause { targets },
            EventKind::Sleep { .. } => FaultKind::Sleep { relays },
            EventKind::Move { .. } => FaultKind::Move { relays },
            EventKind::Firewall { .. } => FaultKind::Firewall { relays },
            EventKind::Partition { ref side, one_way } => FaultKind::Partition {
                side: side
                    .iter()
                    .filter_map(|name| self.plan.scenario.find_site(name))
                    .collect(),
                one_way,
            },
            EventKind::Degrade {
                mbit_s, delay_ms, ..
            } => FaultKind::Degrade {
                targets,
                mbit_s,
                delay: convert_milliseconds(delay_ms),
            },
            EventKind::Starve { share, .. } => FaultKind::Starve { relays, share },
            EventKind::GoLive { count } => FaultKind::GoLive { count },
            EventKind::DiskFull { .. } => FaultKind::DiskFull { relays },
            EventKind::ClockStep { offset_ms, .. } => FaultKind::ClockStep {
                targets,
                offset: convert_milliseconds(offset_ms),
            },
            EventKind::StreamStop { channel, mode } => FaultKind::StreamStop {
                channel,
                is_clean: mode == StopMode::End,
            },
            EventKind::RotateKey { channel } => FaultKind::RotateKey { channel },
            EventKind::LeakKey { channel, .. } => FaultKind::LeakKey { channel, relays },
            EventKind::RevokeKey { channel, .. } => FaultKind::RevokeKey { channel },
            EventKind::Equivocate { channel, .. } => FaultKind::Equivocate { channel, relays },
            EventKind::Audit { .. } => FaultKind::Audit,
        }
    }

    fn describe_victim(
        &self,
        now: Time,
        session: SessionIndex,
        honest_count: usize,
    ) -> EclipsedViewer {
        let mut honest_relays = self.plan.draw_bootstrap_relays(self.get_viewer(session));
        honest_relays.retain(|&relay| self.targets.is_running_and_honest(now, relay));
        honest_relays.truncate(honest_count);
        EclipsedViewer {
            session,
            honest_relays,
        }
    }

    fn get_viewer(&self, session: SessionIndex) -> Party {
        Party::Viewer(self.plan.sessions[session as usize].client)
    }

    /// Revokes every key used so far, as `gust key revoke` does by default.
    fn spawn_revoker(
        &mut self,
        now: Time,
        event: EventIndex,
        channel: ChannelRank,
        site: Option<&str>,
    ) {
        let newest_serial = self.newest_serials.get(&channel).copied();
        let Some(serial) = self
            .exported_serials
            .get(&channel)
            .copied()
            .max(newest_serial)
        else {
            return self.void_run(now, event, "the channel has no key to revoke");
        };
        let floor = serial + 1;
        let site = site
            .and_then(|name| self.plan.scenario.find_site(name))
            .unwrap_or(self.plan.get_channel(channel).site);
        self.history.record(
            now,
            Record::Revoke {
                channel,
                floor,
                site,
                bootstrap_relays: self.plan.draw_bootstrap_relays(Party::EventClient(event)),
            },
        );
        let task = Box::new(ClientTask::Revoke { channel, floor });
        self.actions.push_back(Action::Spawn {
            party: Party::EventClient(event),
            site,
            task,
        });
    }

    fn spawn_announcer(&mut self, now: Time, event: EventIndex, channels: [ChannelRank; 2]) {
        let sequence = self.saved_sequences[channels[0] as usize - 1].iter().max();
        let Some((&serial, &sequence)) = self.newest_serials.get(&channels[0]).zip(sequence) else {
            return self.void_run(now, event, "the raiding channel has saved no segment");
        };
        self.actions.push_back(Action::Spawn {
            party: Party::EventClient(event),
            site: self.plan.get_channel(channels[0]).site,
            task: Box::new(ClientTask::AnnounceRaid {
                channels,
                serial,
                sequence,
            }),
        });
    }

    fn schedule_audit(&mut self, now: Time, event: EventIndex, sample_size: usize, duration: Time) {
        let mut rng = derive_rng(self.plan.scenario.seed, "audit", event.into());
        let mut segments = (1..)
            .zip(&self.saved_sequences)
            .flat_map(|(channel, sequences)| {
                sequences.iter().map(move |&sequence| (channel, sequence))
            })
            .sample(&mut rng, sample_size);
        segments.extend(self.targets.get_chosen_segments());
        segments.sort_unstable();
        segments.dedup();
        segments.shuffle(&mut rng);
        if segments.is_empty() {
            return self.void_run(now, event, "there is no saved segment to audit");
        }
        let segment_count = segments.len() as Time;
        for (index, segment) in (0..).zip(segments) {
            self.schedule_task(
                now + duration * index / segment_count,
                Task::StartFetch(segment),
            );
        }
    }
}
