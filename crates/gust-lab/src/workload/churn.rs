//! The times at which relays leave, sleep, move or become unreachable.

use gust_check::Time;
use rand::prelude::*;

use super::{RelayPlan, derive_rng};
use crate::scenario::{ChurnKind, Scenario, convert_seconds};

/// One change of one relay. The director chooses the relay, since only it knows which are honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChurnPlan {
    /// What happens.
    pub kind: ChurnKind,
    /// When it happens.
    pub time: Time,
    /// When a sleep or a firewall ends.
    pub end_time: Option<Time>,
    /// The index in `scenario.relays` of the group that the relay should belong to.
    pub group: usize,
}

/// Returns the changes, and appends the replacements to `relays`. Their number follows from the
/// rate, and their times are independent, so some coincide.
pub(super) fn plan_churn(scenario: &Scenario, relays: &mut Vec<RelayPlan>) -> Vec<ChurnPlan> {
    let initial_relays =
        Vec::from_iter(relays.iter().filter(|relay| relay.start_time == 0).cloned());
    let mut changes = Vec::new();
    for (index, churn) in (0..).zip(&scenario.churn) {
        let mut rng = derive_rng(scenario.seed, "churn", index);
        let period = scenario.get_churn_period(churn);
        for _ in 0..scenario.count_changes(churn) as usize {
            let time = convert_seconds(rng.random_range(period.clone())).max(1);
            let template = (initial_relays.choose(&mut rng)).expect("the scenario is validated");
            let mut end_time = churn.for_s.map(|for_s| time + convert_seconds(for_s));
            if churn.kind == ChurnKind::Replace {
                relays.push(RelayPlan {
                    start_time: end_time.take().unwrap_or(time),
                    is_replacement: true,
                    ..template.clone()
                });
            }
            changes.push(ChurnPlan {
                kind: churn.kind,
                time,
                end_time,
                group: template.group,
            });
        }
    }
    changes
}
