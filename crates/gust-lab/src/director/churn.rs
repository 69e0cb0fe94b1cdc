//! Applies a planned change to a running, honest relay, so that the share of colluders stays the same.

use gust_check::{CrashMode, FaultKind, Record, Targets, Time};

use super::{Director, EventIndex};
use crate::scenario::ChurnKind;

impl Director {
    pub(super) fn start_churn(&mut self, now: Time, index: usize) {
        let change = self.plan.churn[index];
        let event = (self.plan.scenario.events.len() + index) as EventIndex;
        let Some(relay) = self.targets.select_churned_relay(now, event, change.group) else {
            let reason = "churn: no honest relay is running".into();
            return self.history.record(now, Record::Void { reason });
        };
        let relays = vec![relay];
        let fault = match change.kind {
            ChurnKind::Replace => FaultKind::Crash {
                targets: Targets {
                    relays,
                    sessions: Vec::new(),
                },
                mode: CrashMode::Destroy,
            },
            ChurnKind::Sleep => FaultKind::Sleep { relays },
            ChurnKind::Move => FaultKind::Move { relays },
            ChurnKind::Firewall => FaultKind::Firewall { relays },
        };
        self.emit_fault_actions(event, fault.clone(), true);
        self.record_fault(now, event, fault, change.end_time);
    }
}
