//! A near standby sends one header a segment, and failover is no slower for it.

use gust_wire::{LiveMessage, Message, SubscriptionMode};

use crate::delivery::{assert_uninterrupted, delay_parts};
use crate::harness::Harness;

/// Returns the numbers of `ThinHeaders` and of `ResumeHeaders` sent.
fn count_requests(harness: &Harness) -> [usize; 2] {
    let sent = || harness.sent.iter().map(|(_, message)| message);
    [
        sent()
            .filter(|message| matches!(message, Message::Live(LiveMessage::ThinHeaders(_))))
            .count(),
        sent()
            .filter(|message| matches!(message, Message::Live(LiveMessage::ResumeHeaders { .. })))
            .count(),
    ]
}

/// Returns a viewer that has watched for 6 s through relays `latency_ms` away.
fn start_viewer(latency_ms: u64) -> Harness {
    let mut harness = Harness::new(5, |_| {});
    for relay in &mut harness.relays {
        relay.latency_ms = latency_ms;
    }
    harness.watch_for(6000);
    harness
}

#[test]
fn only_a_near_standby_is_thinned() {
    for (latency_ms, expected) in [(20, [1, 0]), (80, [0, 0])] {
        let mut harness = start_viewer(latency_ms);
        harness.run_for(10_000);
        assert_eq!(count_requests(&harness), expected, "{latency_ms} ms away");
        assert_uninterrupted(&harness);
    }
}

#[test]
fn withheld_part_arrives_as_early_as_with_every_header() {
    for phase_ms in (0..1000).step_by(200) {
        let [thinned_ms, unthinned_ms] = [true, false].map(|is_thinned| {
            let mut harness = start_viewer(20);
            assert_eq!(count_requests(&harness), [1, 0]);
            harness
                .relays
                .iter_mut()
                .for_each(|relay| relay.ignores_thinning = !is_thinned);
            harness.run_for(1000 + phase_ms);
            let source = harness.list_subscribed(SubscriptionMode::Push)[0];
            harness.relays[source].filter = delay_parts(|_| None);
            harness.run_for(2000);
            assert_uninterrupted(&harness);
            harness.get_max_latency_ms(2000)
        });
        assert!(
            thinned_ms <= unthinned_ms,
            "{thinned_ms} ms against {unthinned_ms} ms at phase {phase_ms} ms"
        );
    }
}

#[test]
fn delay_upstream_of_both_relays_costs_one_message_and_no_hedge() {
    let mut harness = start_viewer(20);
    harness.sent.clear();
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.feed_delay_ms += 300);
    harness.run_for(2000);
    assert_eq!(count_requests(&harness), [0, 1]);
    let is_hedge = |(_, message): &(usize, Message)| {
        matches!(
            message,
            Message::Live(LiveMessage::Subscribe(_) | LiveMessage::GetParts { .. })
        )
    };
    assert!(!harness.sent.iter().any(is_hedge), "{:?}", harness.sent);
    harness.run_for(5000);
    assert_eq!(count_requests(&harness), [1, 1]);
}
