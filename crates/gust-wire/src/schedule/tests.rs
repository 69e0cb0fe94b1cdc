use super::*;

const SOURCE: ConnectionId = ConnectionId(0);
const STANDBY: ConnectionId = ConnectionId(2);
const PART_DURATION: Duration = Duration::from_millis(200);

/// A receiver of one segment whose parts are all announced at once.
struct Receiver {
    scheduler: Scheduler,
    budget: RetryBudget,
    now: Instant,
    announced_at: Instant,
    missing: Vec<u16>,
    /// The part after the highest held one, if that is not the first missing one.
    frontier: Option<u16>,
    max_standby_count: usize,
    part_length: u32,
}

fn get_position(part: u16) -> Position {
    Position::new(1, part)
}

impl Receiver {
    /// Creates a receiver whose source has delivered part 0, and whose standby announces `part_count` more.
    fn new(part_count: u16) -> Self {
        Self::after_silence(part_count, PART_DURATION.as_millis() as u64)
    }

    /// The same, with `silence_ms` between part 0 and that announcement.
    fn after_silence(part_count: u16, silence_ms: u64) -> Self {
        let now = Instant::from_micros(100_000_000);
        let mut receiver = Self {
            scheduler: Scheduler::default(),
            budget: RetryBudget::new(1, 10),
            now,
            announced_at: now,
            missing: vec![0],
            frontier: None,
            max_standby_count: 0,
            part_length: 10_000,
        };
        for connection in [SOURCE, STANDBY] {
            let estimate = PeerEstimate::new(Duration::from_millis(20));
            receiver.scheduler.add_peer(now, connection, estimate);
        }
        receiver
            .scheduler
            .start_push(now, SOURCE, Some(get_position(0)));
        receiver.receive_part(SOURCE, 0);
        receiver.run_for(silence_ms);
        (receiver.missing, receiver.announced_at) = ((1..=part_count).collect(), receiver.now);
        let standby = receiver.scheduler.find_peer_mut(STANDBY).unwrap();
        standby.record_acceptance(true);
        standby.record_header(receiver.now, get_position(part_count), receiver.now);
        receiver
    }

    /// Creates a receiver whose source has just delivered part 1, and that expects part 2.
    fn before_silence() -> Self {
        let mut receiver = Self::after_silence(1, 10);
        receiver.receive_part(SOURCE, 1);
        (receiver.frontier, receiver.max_standby_count) = (Some(2), 1);
        receiver
    }

    fn receive_part(&mut self, connection: ConnectionId, part: u16) {
        let arrival = Arrival {
            position: get_position(part),
            next_position: get_position(part + 1),
            announced_at: self.announced_at,
            length: self.part_length,
            duration: PART_DURATION,
            is_new: self.missing.contains(&part),
        };
        self.missing.retain(|&missing| missing != part);
        self.scheduler.record_part(self.now, connection, &arrival);
    }

    /// Returns the actions of the next `duration_ms`.
    fn run_for(&mut self, duration_ms: u64) -> Vec<(ConnectionId, Action)> {
        let wants: Vec<_> = (self.missing.iter())
            .map(|&part| Want {
                positions: get_position(part)..=get_position(part),
                announced_at: self.announced_at,
                length: 10_000,
                duration: PART_DURATION,
                is_adjacent: true,
            })
            .collect();
        let demand = Demand {
            wants: &wants,
            frontier: (self.frontier.or(self.missing.first().copied())).map(get_position),
            edge: self.missing.last().map(|part| get_position(part + 1)),
            part_interval: PART_DURATION,
            max_standby_count: self.max_standby_count,
            excused_until: Instant::default(),
        };
        for _ in 0..duration_ms / 10 {
            self.now += Duration::from_millis(10);
            self.scheduler
                .assign_parts(self.now, &demand, |_| true, &mut self.budget);
        }
        std::iter::from_fn(|| self.scheduler.poll_action()).collect()
    }
}

fn list_stop_actions(connection: ConnectionId, part: u16) -> [(ConnectionId, Action); 2] {
    [
        Action::StopPush,
        Action::Cancel(get_position(part)..=LAST_POSITION),
    ]
    .map(|action| (connection, action))
}

#[test]
fn overdue_push_is_hedged_and_the_loser_is_cancelled() {
    for (winner, loser, start) in [(SOURCE, STANDBY, 1), (STANDBY, SOURCE, 0)] {
        let mut receiver = Receiver::new(1);
        assert_eq!(receiver.run_for(100), []);
        assert_eq!(
            receiver.run_for(100),
            [(STANDBY, Action::Push(Some(get_position(1))))]
        );
        receiver.receive_part(winner, 1);
        assert_eq!(receiver.run_for(10), list_stop_actions(loser, start));
        assert_eq!(receiver.scheduler.source().unwrap().connection(), winner);
    }
}

#[test]
fn push_timeout_runs_from_when_the_part_was_due_unless_the_stream_has_paused() {
    for (silence_ms, is_hedged) in [(200, false), (400, true), (2000, false)] {
        let actions = Receiver::after_silence(1, silence_ms).run_for(30);
        assert_eq!(!actions.is_empty(), is_hedged, "silence_ms {silence_ms}");
    }
}

#[test]
fn backlog_is_hedged_only_if_it_arrives_below_the_minimum_rate() {
    for (interval_ms, is_hedged) in [(130, false), (200, true)] {
        let mut receiver = Receiver::new(30);
        let mut actions = Vec::new();
        for part in 1..20 {
            receiver.receive_part(SOURCE, part);
            actions.extend(receiver.run_for(interval_ms));
        }
        assert_eq!(!actions.is_empty(), is_hedged, "{actions:?}");
    }
}

#[test]
fn later_part_does_not_cancel_the_backlog_that_the_source_is_sending() {
    let mut receiver = Receiver::new(10);
    let start = Some(get_position(9));
    receiver
        .scheduler
        .start_trial(receiver.now, STANDBY, start, Duration::ZERO);
    receiver.receive_part(SOURCE, 1);
    receiver.run_for(100);
    receiver.receive_part(STANDBY, 9);
    assert_eq!(receiver.run_for(100), list_stop_actions(SOURCE, 9));
}

#[test]
fn empty_budget_allows_no_hedge() {
    let mut receiver = Receiver::new(1);
    while receiver.budget.try_acquire(receiver.now) {}
    assert_eq!(receiver.run_for(900), []);
    assert_eq!(receiver.run_for(200).len(), 1);
}

#[test]
fn held_parts_are_withdrawn_from_the_push_once() {
    let mut receiver = Receiver::new(9);
    receiver.receive_part(SOURCE, 1);
    (receiver.missing, receiver.frontier) = (vec![2, 3, 8, 9], Some(8));
    let held = get_position(4)..=get_position(7);
    assert_eq!(receiver.run_for(50), [(SOURCE, Action::Cancel(held))]);
}

#[test]
fn requested_duplicates_that_fill_the_link_cause_no_hedge() {
    for (parts, is_hedged) in [([1, 2, 3, 4, 5], false), ([1; 5], true)] {
        let mut receiver = Receiver::new(6);
        receiver.missing = vec![6];
        for part in parts {
            receiver.receive_part(SOURCE, part);
            receiver.run_for(100);
        }
        assert_eq!(receiver.scheduler.is_assigned(STANDBY), is_hedged);
    }
}

#[test]
fn peers_that_withhold_leave_retries_for_a_search() {
    let mut receiver = Receiver::new(3);
    for connection in [4, 6, 8].map(ConnectionId) {
        let (now, estimate) = (receiver.now, PeerEstimate::new(Duration::from_millis(20)));
        receiver.scheduler.add_peer(now, connection, estimate);
        let peer = receiver.scheduler.find_peer_mut(connection).unwrap();
        peer.record_header(now, get_position(3), now);
    }
    receiver.run_for(20_000);
    assert!(!receiver.run_for(3000).is_empty());
    assert!(receiver.budget.has_capacity(receiver.now, 5));
}

#[test]
fn a_push_that_fills_its_hole_cancels_the_request_for_it() {
    let mut receiver = Receiver::new(6);
    receiver.receive_part(SOURCE, 6);
    receiver.frontier = Some(7);
    let hole = get_position(1)..=get_position(5);
    assert_eq!(
        receiver.run_for(150),
        [(STANDBY, Action::Request(hole.clone()))]
    );
    receiver.receive_part(SOURCE, 1);
    assert_eq!(receiver.run_for(50), [(STANDBY, Action::Cancel(hole))]);
    let rest = get_position(2)..=get_position(5);
    assert_eq!(receiver.run_for(1000), [(STANDBY, Action::Request(rest))]);
}

/// Returns a receiver whose hedge at the standby sends its first part just before it would expire.
fn start_late_hedge() -> Receiver {
    let mut receiver = Receiver::new(9);
    receiver.run_for(2050);
    assert!(receiver.scheduler.is_assigned(STANDBY));
    receiver.receive_part(STANDBY, 1);
    receiver
}

#[test]
fn hedge_that_has_begun_to_deliver_does_not_expire() {
    let mut receiver = start_late_hedge();
    assert_eq!(receiver.run_for(250), []);
    receiver.receive_part(STANDBY, 2);
    assert_eq!(receiver.scheduler.source().unwrap().connection(), STANDBY);
}

#[test]
fn first_part_of_a_late_hedge_delays_the_next_hedge() {
    let mut receiver = start_late_hedge();
    let (now, connection) = (receiver.now, ConnectionId(4));
    let estimate = PeerEstimate::new(Duration::from_millis(20));
    receiver.scheduler.add_peer(now, connection, estimate);
    let peer = receiver.scheduler.find_peer_mut(connection).unwrap();
    peer.record_header(now, get_position(9), now);
    receiver.run_for(250);
    assert!(!receiver.scheduler.is_assigned(connection));
    receiver.run_for(100);
    assert!(receiver.scheduler.is_assigned(connection));
}

#[test]
fn silent_source_is_hedged_before_any_announcement() {
    let mut receiver = Receiver::before_silence();
    assert_eq!(receiver.run_for(300), []);
    let push = (STANDBY, Action::Push(Some(get_position(2))));
    assert_eq!(receiver.run_for(200), [push]);
    receiver.missing = vec![2];
    receiver.receive_part(STANDBY, 2);
    assert_eq!(receiver.run_for(10), list_stop_actions(SOURCE, 0));
    let source = receiver.scheduler.find_peer(SOURCE).unwrap();
    assert_eq!(source.miss_count(), 1);
}

#[test]
fn source_that_is_waiting_for_the_part_is_not_hedged() {
    let mut receiver = Receiver::before_silence();
    receiver.run_for(250);
    let source = receiver.scheduler.find_peer_mut(SOURCE).unwrap();
    source.record_waiting(receiver.now);
    assert_eq!(receiver.run_for(2000), []);
}

#[test]
fn silent_standby_does_not_add_a_third_push() {
    let mut receiver = Receiver::before_silence();
    let (now, third) = (receiver.now, ConnectionId(4));
    let estimate = PeerEstimate::new(Duration::from_millis(90));
    receiver.scheduler.add_peer(now, third, estimate);
    let peer = receiver.scheduler.find_peer_mut(third).unwrap();
    peer.record_header(now, get_position(1), now);
    assert_eq!(receiver.run_for(1000).len(), 1);
    assert!(receiver.scheduler.is_silent());
}

#[test]
fn window_of_a_distant_standby_is_opened_once() {
    for (round_trip_ms, request_count) in [(20, 0), (400, 1)] {
        let mut receiver = Receiver::after_silence(1, 10);
        let (now, connection) = (receiver.now, ConnectionId(4));
        let estimate = PeerEstimate::new(Duration::from_millis(round_trip_ms));
        receiver.scheduler.add_peer(now, connection, estimate);
        receiver.part_length = 50_000;
        let mut actions = Vec::new();
        for part in 1..30 {
            let peer = receiver.scheduler.find_peer_mut(connection).unwrap();
            peer.record_acceptance(true);
            peer.record_header(receiver.now, get_position(part), receiver.now);
            receiver.missing = vec![part];
            receiver.receive_part(SOURCE, part);
            actions.extend(receiver.run_for(200));
        }
        assert_eq!(actions.len(), request_count, "{actions:?}");
        assert!(actions.iter().all(|(recipient, action)| {
            *recipient == connection && matches!(action, Action::Request(_))
        }));
    }
}
