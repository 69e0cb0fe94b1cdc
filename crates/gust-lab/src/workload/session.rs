//! Viewer sessions: the steady audience, raids, and the viewers that events target.

use gust_check::{ChannelRank, SECOND, SessionIndex, SiteIndex, Time};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_distr::LogNormal;

use super::{SeededRng, derive_rng};
use crate::scenario::{Event, EventKind, Role, Scenario, Target, convert_seconds};

/// A raider stays this long plus a drawn session, unless the raid has `for_s`.
const RAIDER_MIN_STAY: Time = 20 * SECOND;
/// A targeted viewer stays this long after its event ends.
const TARGET_EXTRA_STAY: Time = 15 * SECOND;
/// `front_share` of the raiders arrive in this share of the raid's duration.
const RAID_FRONT: f64 = 0.2;

/// One viewer session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionPlan {
    /// The client, named by the index of its first session. That session is its only cold one.
    pub client: u32,
    /// The session to which the same client switches at `leave_time`.
    pub next_session: Option<SessionIndex>,
    /// The channel watched.
    pub channel: ChannelRank,
    /// The client's site.
    pub site: SiteIndex,
    /// The client's index into `viewers.link_mbit_s` and `viewers.link_rtt_ms`.
    pub link_class: u8,
    /// The number of equal viewers that the client stands for.
    pub weight: u8,
    /// The session is part of a raid.
    pub is_raider: bool,
    /// The session starts when a raid notice arrives. Its predecessor's `leave_time` is the
    /// deadline for that, and so later than `join_time`.
    pub follows_notice: bool,
    /// The session plays from a random saved segment. Never set during the warm-up.
    pub is_rewind: bool,
    /// The scheduled start.
    pub join_time: Time,
    /// The scheduled end, at most the end of load.
    pub leave_time: Time,
}

/// Returns all sessions, and for each event the sessions that it targets.
pub(super) fn plan_sessions(scenario: &Scenario) -> (Vec<SessionPlan>, Vec<Vec<SessionIndex>>) {
    let mut planner = Planner::new(scenario);
    planner.add_steady_audience();
    let mut events: Vec<_> = scenario.events.iter().enumerate().collect();
    events.sort_by_key(|(_, event)| convert_seconds(event.at_s));
    for (index, event) in events {
        planner.replace_leavers(convert_seconds(event.at_s));
        planner.add_raid(event);
        if let Some(target) = event
            .kind
            .get_target()
            .filter(|target| target.role == Role::Viewer)
        {
            planner.targets[index] = planner.select_targets(event, target);
        }
    }
    planner.replace_leavers(planner.end_time);
    (planner.sessions, planner.targets)
}

struct Planner<'a> {
    scenario: &'a Scenario,
    end_time: Time,
    rng: SeededRng,
    channels: WeightedIndex<f64>,
    sites: WeightedIndex<f64>,
    link_classes: WeightedIndex<f64>,
    stay_s: LogNormal<f64>,
    sessions: Vec<SessionPlan>,
    /// The newest session of each member of the steady audience.
    slots: Vec<SessionIndex>,
    targets: Vec<Vec<SessionIndex>>,
}

impl<'a> Planner<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        const VALIDATED: &str = "the scenario is validated";
        let viewers = &scenario.viewers;
        let popularity = scenario.channels.list_popularities();
        Self {
            scenario,
            end_time: convert_seconds(scenario.duration_s),
            rng: derive_rng(scenario.seed, "sessions", 0),
            channels: WeightedIndex::new(popularity).expect(VALIDATED),
            sites: WeightedIndex::new(&viewers.site_weights).expect(VALIDATED),
            link_classes: WeightedIndex::new(&viewers.link_weights).expect(VALIDATED),
            stay_s: LogNormal::new(viewers.stay_median_s.ln(), viewers.stay_sigma)
                .expect(VALIDATED),
            sessions: Vec::new(),
            slots: Vec::new(),
            targets: vec![Vec::new(); scenario.events.len()],
        }
    }

    fn add_steady_audience(&mut self) {
        let warmup = convert_seconds(self.scenario.warmup_s);
        let (count, weight) = (
            self.scenario.viewers.count,
            self.scenario.viewers.weight.unwrap_or(1),
        );
        for first_viewer in (0..count).step_by(weight.into()) {
            let join_time = self.rng.random_range(0..warmup.max(1));
            let mut session = self.draw_session(join_time);
            session.weight = (count - first_viewer).min(weight.into()) as u8;
            let index = self.add_session(session, None);
            self.slots.push(index);
        }
    }

    /// Replaces every member of the steady audience that leaves up to `time`.
    fn replace_leavers(&mut self, time: Time) {
        let viewers = &self.scenario.viewers;
        let warmup = convert_seconds(self.scenario.warmup_s);
        for slot in 0..self.slots.len() {
            loop {
                let leaver = self.slots[slot];
                let leave_time = self.sessions[leaver as usize].leave_time;
                if leave_time > time || leave_time >= self.end_time {
                    break;
                }
                let mut session = self.draw_session(leave_time);
                session.weight = self.sessions[leaver as usize].weight;
                session.is_rewind =
                    self.rng.random_bool(viewers.rewind_share) && leave_time >= warmup;
                let predecessor = self.rng.random_bool(viewers.switch_share).then_some(leaver);
                self.slots[slot] = self.add_session(session, predecessor);
            }
        }
    }

    /// Adds the raiders of `event`, if it is a raid.
    fn add_raid(&mut self, event: &Event) {
        let EventKind::Raid {
            from_channel,
            channel,
            moved,
            new,
            over_s,
            front_share,
            announced,
            weighted,
        } = event.kind
        else {
            return;
        };
        let mut movable_slots: Vec<usize> = (0..self.slots.len())
            .filter(|&slot| {
                let index = self.slots[slot];
                let session = &self.sessions[index as usize];
                Some(session.channel) == from_channel
                    && session.join_time < convert_seconds(event.at_s)
                    && self
                        .targets
                        .iter()
                        .all(|targets| targets.binary_search(&index).is_err())
            })
            .collect();
        movable_slots.shuffle(&mut self.rng);
        movable_slots.truncate(moved as usize);
        let weight = self
            .scenario
            .viewers
            .weight
            .filter(|_| weighted)
            .unwrap_or(1);
        for first_viewer in (0..moved + new).step_by(weight.into()) {
            let is_in_front = self.rng.random_bool(front_share.unwrap_or(RAID_FRONT));
            let fraction = self.rng.random_range(if is_in_front {
                0.0..RAID_FRONT
            } else {
                RAID_FRONT..1.0
            });
            // A rewinding viewer is told of a raid when its playback gets there, so it moves by hand.
            let follows_notice = announced
                && movable_slots
                    .last()
                    .is_some_and(|&slot| !self.sessions[self.slots[slot] as usize].is_rewind);
            let delay_s = if follows_notice {
                0.0
            } else {
                fraction * over_s
            };
            let join_time = convert_seconds(event.at_s + delay_s);
            if join_time >= self.end_time {
                continue;
            }
            let drawn = self.draw_session(join_time);
            let raid_end_time = event.for_s.map(|for_s| convert_seconds(event.at_s + for_s));
            let leave_time = raid_end_time
                .unwrap_or(drawn.leave_time + RAIDER_MIN_STAY)
                .clamp(join_time + 1, self.end_time);
            let session = SessionPlan {
                channel,
                weight: (moved + new - first_viewer).min(weight.into()) as u8,
                is_raider: true,
                follows_notice,
                leave_time,
                ..drawn
            };
            let slot = movable_slots.pop();
            let index = self.add_session(session, slot.map(|slot| self.slots[slot]));
            if let Some(slot) = slot {
                let predecessor = std::mem::replace(&mut self.slots[slot], index);
                if follows_notice {
                    self.sessions[predecessor as usize].leave_time =
                        leave_time.min(join_time + convert_seconds(over_s));
                }
            }
        }
    }

    /// Selects live viewers that are present at the event, in index order, and extends their stay.
    fn select_targets(&mut self, event: &Event, target: &Target) -> Vec<SessionIndex> {
        let time = convert_seconds(event.at_s);
        let site = target
            .site
            .as_ref()
            .and_then(|name| self.scenario.find_site(name));
        let mut selected = match target
            .of
            .as_ref()
            .and_then(|id| self.scenario.find_event(id))
        {
            Some(earlier) => self.targets[earlier].clone(),
            None => (0..self.sessions.len() as SessionIndex).collect(),
        };
        selected.retain(|&index| {
            let session = &self.sessions[index as usize];
            (session.join_time..session.leave_time).contains(&time)
                && !session.is_rewind
                && session.next_session.is_none()
                && site.is_none_or(|site| site == session.site)
                && target
                    .channel
                    .is_none_or(|channel| channel == session.channel)
        });
        selected.shuffle(&mut self.rng);
        selected.truncate(target.count.map_or(usize::MAX, |count| count as usize));
        selected.sort_unstable();
        let stay_until = event.for_s.map_or(self.end_time, |for_s| {
            time + convert_seconds(for_s) + TARGET_EXTRA_STAY
        });
        for &index in &selected {
            let session = &mut self.sessions[index as usize];
            session.leave_time = session.leave_time.max(stay_until).min(self.end_time);
        }
        selected
    }

    /// Draws the next session as that of a new client.
    fn draw_session(&mut self, join_time: Time) -> SessionPlan {
        let stay =
            convert_seconds(self.rng.sample(self.stay_s).min(self.scenario.duration_s)).max(1);
        SessionPlan {
            client: self.sessions.len() as u32,
            next_session: None,
            channel: self.rng.sample(&self.channels) as ChannelRank + 1,
            site: self.rng.sample(&self.sites) as SiteIndex,
            link_class: self.rng.sample(&self.link_classes) as u8,
            weight: 1,
            is_raider: false,
            follows_notice: false,
            is_rewind: false,
            join_time,
            leave_time: (join_time + stay).min(self.end_time),
        }
    }

    /// Adds `session`. With a `predecessor`, that session's client switches to it.
    fn add_session(
        &mut self,
        mut session: SessionPlan,
        predecessor: Option<SessionIndex>,
    ) -> SessionIndex {
        let index = self.sessions.len() as SessionIndex;
        if let Some(predecessor) = predecessor {
            let previous = &mut self.sessions[predecessor as usize];
            previous.next_session = Some(index);
            previous.leave_time = session.join_time;
            session = SessionPlan {
                client: previous.client,
                site: previous.site,
                link_class: previous.link_class,
                ..session
            };
        }
        self.sessions.push(session);
        index
    }
}
