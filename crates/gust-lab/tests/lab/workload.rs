//! The workload has the distributions that its scenario asks for.

use std::collections::HashSet;

use gust_check::SECOND;
use gust_lab::scenario::Scenario;
use gust_lab::workload::{Plan, SessionPlan};

fn load_raid() -> Scenario {
    Scenario::parse(include_str!("../../../../scenarios/raid.toml")).unwrap()
}

fn count_sessions(plan: &Plan, predicate: impl Fn(&SessionPlan) -> bool) -> usize {
    plan.sessions
        .iter()
        .filter(|session| predicate(session))
        .count()
}

#[track_caller]
fn assert_within_five_percent(value: f64, expected: f64) {
    assert!(
        (value / expected - 1.0).abs() < 0.05,
        "{value}, expected {expected}"
    );
}

#[test]
fn seed_determines_the_plan() {
    assert_eq!(Plan::new(load_raid()), Plan::new(load_raid()));
    assert_ne!(
        Plan::new(load_raid()).sessions,
        Plan::new(Scenario {
            seed: 2,
            ..load_raid()
        })
        .sessions
    );
}

#[test]
fn leavers_are_replaced_and_raiders_are_added() {
    let plan = Plan::new(load_raid());
    let count_viewers = |time| {
        count_sessions(&plan, |session| {
            (session.join_time..session.leave_time).contains(&time)
        })
    };
    assert_eq!(
        [10, 19, 30, 39].map(|seconds| count_viewers(seconds * SECOND)),
        [1500, 1500, 2300, 2300]
    );
    assert_eq!(
        count_sessions(&plan, |session| session.is_raider && session.channel == 60),
        1000
    );
    assert_eq!(
        count_sessions(&plan, |session| session.channel == 1
            && session
                .next_session
                .is_some_and(|next| plan.sessions[next as usize].is_raider)),
        200
    );
    assert!(
        (450..550).contains(&count_sessions(&plan, |session| session.is_raider
            && session.join_time < 22 * SECOND))
    );
}

#[test]
fn popularity_follows_zipf() {
    let mut scenario = load_raid();
    scenario.viewers.count = 200_000;
    let plan = Plan::new(scenario);
    let [first, tenth] =
        [1, 10].map(|rank| count_sessions(&plan, |session| session.channel == rank) as f64);
    assert_within_five_percent(first / tenth, 10f64.powf(0.9));
}

#[test]
fn offers_are_contiguous_and_distinct_and_keep_the_mean_size() {
    let plan = Plan::new(Scenario {
        duration_s: 1000.0,
        ..load_raid()
    });
    let offers: Vec<_> = (0..).map_while(|index| plan.get_offer(1, index)).collect();
    assert!(
        offers
            .windows(2)
            .all(|pair| pair[0].due_time == pair[1].capture_time)
    );
    let sum_lengths = |first_segment| {
        offers
            .chunks(20)
            .skip(first_segment)
            .step_by(2)
            .flatten()
            .map(|offer| f64::from(offer.length))
            .sum::<f64>()
    };
    assert_within_five_percent(sum_lengths(0) + sum_lengths(1), 1000.0 * 250_000.0);
    assert_within_five_percent(sum_lengths(0) / sum_lengths(1), 1.4);
    assert_eq!(
        offers[..50]
            .iter()
            .map(|offer| offer.generate_payload())
            .collect::<HashSet<_>>()
            .len(),
        50
    );
}

#[test]
fn targeted_viewers_stay_past_their_event() {
    let plan =
        Plan::new(Scenario::parse(include_str!("../../../../scenarios/eclipse.toml")).unwrap());
    let (eclipsed, stepped) = (&plan.viewer_targets[1], &plan.viewer_targets[3]);
    assert_eq!((eclipsed.len(), stepped.len()), (60, 30));
    assert!(stepped.iter().all(|session| eclipsed.contains(session)));
    assert!(
        eclipsed
            .iter()
            .all(|&session| plan.sessions[session as usize].leave_time >= (14 + 25 + 15) * SECOND)
    );
}

#[test]
fn cold_viewers_of_a_channel_share_one_link_unless_they_return() {
    let mut scenario = load_raid();
    scenario.viewers.returning_share = Some(0.25);
    scenario.events.clear();
    let plan = Plan::new(scenario);
    let clients = plan
        .sessions
        .iter()
        .zip(0..)
        .filter(|(session, index)| session.client == *index && session.channel == 1);
    let contacts: Vec<_> = clients
        .map(|(_, client)| plan.draw_contacts(gust_lab::workload::Party::Viewer(client)))
        .collect();
    assert!(
        contacts
            .iter()
            .all(|other| other.follows_link && other.listed == contacts[0].listed)
    );
    let returning_count = contacts
        .iter()
        .filter(|other| !other.cached.is_empty())
        .count();
    assert!((contacts.len() / 8..contacts.len() / 2).contains(&returning_count));
    assert_eq!(plan.get_seed_relays().len(), plan.relays.len());
}

#[test]
fn only_a_weighted_raid_has_the_weight_of_the_audience() {
    for (is_weighted, expected_count) in [(false, 802), (true, 201)] {
        let text = include_str!("../../../../scenarios/raid.toml").replace(
            "moved = 200\nnew = 800",
            &format!("new = 802\nweighted = {is_weighted}"),
        );
        let mut scenario = Scenario::parse(&text).unwrap();
        scenario.viewers.weight = Some(4);
        let plan = Plan::new(scenario);
        let raiders = plan.sessions.iter().filter(|session| session.is_raider);
        let weights = Vec::from_iter(raiders.map(|session| u32::from(session.weight)));
        assert_eq!((weights.len(), weights.iter().sum()), (expected_count, 802));
    }
}
