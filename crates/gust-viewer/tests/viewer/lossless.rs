//! A lossless viewer plays every saved part, whatever happens to it, its relays or the streamer's keys.

use std::ops::{Range, RangeInclusive};

use gust_log::fixtures::create_session_key;
use gust_log::{
    BroadcastId, ConflictProof, ControlRecord, LogWriter, Part, PartDraft, PartFlags, Payload,
    Position, SaveState, SessionKey, Statement,
};
use gust_viewer::{GapReason, Playback, StallReason, StartAt, ViewerEvent, ViewerState};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, LiveMessage, Message, ReferralReason, RegistrarRefusal,
};

use crate::broadcasts::sign_records;
use crate::harness::{
    BASE, Harness, JOIN_MS, create_key, create_revocation, get_channel, get_identity,
};
use crate::raid::create_notice;

/// Relays that receive and store a publisher's parts as time passes.
struct Show {
    harness: Harness,
    parts: Vec<Part>,
    floor: u64,
    /// The time and floor of each revocation that is yet to be published.
    revocations: Vec<(u64, u64)>,
    /// The times at which the publisher cannot upload. Its parts of those times reach only the archive.
    outage_ms: Range<u64>,
    /// How much longer than 2 s the upload of those parts takes.
    upload_delay_ms: u64,
    /// How long after a revocation the vouches arrive, if they do not precede it.
    vouch_delay_ms: u64,
    /// Keys below this serial are vouched for, and when those below `floor` are.
    vouched_floor: u64,
    vouch_due_ms: u64,
}

fn append_broadcast(
    parts: &mut Vec<Part>,
    key: &SessionKey,
    seconds: RangeInclusive<u64>,
    has_end: bool,
) {
    let broadcast = BroadcastId {
        first_sequence: BASE + seconds.start(),
        nonce: key.delegation.serial as _,
    };
    let mut writer = LogWriter::new(broadcast, parts.last().map(|part| part.header.link()));
    let last_ms = seconds.end() * 1000 + 800;
    for time_ms in (seconds.start() * 1000..=last_ms).step_by(200) {
        let draft = PartDraft {
            payload: Payload::new(time_ms.to_le_bytes().to_vec()),
            init: None,
            flags: PartFlags {
                is_keyframe: time_ms % 1000 == 0,
                is_last: time_ms % 1000 == 800,
                is_end: has_end && time_ms == last_ms,
                ..Default::default()
            },
            capture_time_ms: BASE * 1000 + time_ms,
        };
        parts.push(writer.append_part(key, draft).unwrap());
    }
}

pub fn create_broadcast(key: &SessionKey, seconds: RangeInclusive<u64>) -> Vec<Part> {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, key, seconds, true);
    parts
}

pub fn sign_vouches(parts: &[Part]) -> Vec<Statement> {
    let last_parts = parts.iter().filter(|part| part.header.flags.is_last);
    let key = create_key(100);
    last_parts
        .flat_map(|part| Statement::sign_vouches(&key, &[part.header.link()]))
        .collect()
}

fn get_time_ms(part: &Part) -> u64 {
    part.header.capture_time_ms - BASE * 1000
}

impl Show {
    fn start(parts: Vec<Part>, playback: Playback, start: StartAt) -> Self {
        let mut harness = Harness::new(5, |config| config.playback = playback);
        let statements = sign_vouches(&parts);
        for relay in &mut harness.relays {
            relay.keys = (1..=4).map(create_key).collect();
            relay.statements = statements.clone();
        }
        harness.viewer.watch(harness.now(), get_channel(), start);
        Self {
            harness,
            parts,
            floor: 0,
            revocations: Vec::new(),
            outage_ms: 0..0,
            upload_delay_ms: 0,
            vouch_delay_ms: 0,
            vouched_floor: 0,
            vouch_due_ms: 0,
        }
    }

    fn run_until(&mut self, end_ms: u64) {
        while self.harness.elapsed_ms < end_ms {
            let elapsed_ms = self.harness.elapsed_ms;
            let due = self
                .revocations
                .extract_if(.., |(time_ms, _)| *time_ms <= elapsed_ms);
            if let Some((_, floor)) = due.last() {
                self.revoke_keys(floor);
            }
            self.sign_statements();
            let stored = (self.parts.iter()).filter(|part| self.is_stored(get_time_ms(part)));
            let archive = Vec::from_iter(stored.cloned());
            let is_live = |part: &&Part| {
                part.header.serial() >= self.floor && !self.outage_ms.contains(&get_time_ms(part))
            };
            for relay in &mut self.harness.relays {
                relay.archive = Some(archive.clone());
                relay.parts = self.parts.iter().filter(is_live).cloned().collect();
            }
            self.harness.run_for(100);
        }
    }

    /// Stores the delayed vouches that are due, and signs the records.
    fn sign_statements(&mut self) {
        let elapsed_ms = self.harness.elapsed_ms;
        if self.outage_ms.contains(&elapsed_ms) {
            return;
        }
        if self.vouch_delay_ms > 0
            && elapsed_ms >= self.vouch_due_ms
            && self.vouched_floor < self.floor
        {
            self.vouched_floor = self.floor;
            let revoked_count = self
                .parts
                .partition_point(|part| part.header.serial() < self.floor);
            let statements = sign_vouches(&self.parts[..revoked_count]);
            for relay in &mut self.harness.relays {
                relay.statements = statements.clone();
            }
        }
        if !elapsed_ms.is_multiple_of(500) {
            return;
        }
        let signed = Vec::from_iter(
            self.parts
                .iter()
                .filter(|part| get_time_ms(part) + 200 <= elapsed_ms),
        );
        let is_vouched = self.vouch_delay_ms > 0 || !self.harness.relays[0].statements.is_empty();
        let get_state = |sequence: u64| {
            let serial = (signed
                .iter()
                .find(|part| part.header.position.sequence == sequence))
            .map(|part| part.header.serial());
            let is_awaiting_vouch = self.vouch_delay_ms > 0 && serial >= Some(self.vouched_floor);
            match self.is_stored((sequence - BASE) * 1000) && !is_awaiting_vouch {
                true => SaveState::Saved,
                false => SaveState::Pending,
            }
        };
        let records = sign_records(
            &signed,
            is_vouched.then(|| create_key(100)).as_ref(),
            get_state,
        );
        for relay in &mut self.harness.relays {
            relay.broadcasts = Some(records.clone());
        }
    }

    /// Returns whether the relays hold the part that was captured at `time_ms`.
    fn is_stored(&self, time_ms: u64) -> bool {
        self.harness.elapsed_ms
            >= match self.outage_ms.contains(&time_ms) {
                true => self.outage_ms.end + 2000 + self.upload_delay_ms,
                false => time_ms / 1000 * 1000 + 1000,
            }
    }

    fn delay_vouches(&mut self, delay_ms: u64) {
        self.vouch_delay_ms = delay_ms;
        for relay in &mut self.harness.relays {
            relay.statements.clear();
        }
    }

    /// Lets time pass while the viewer does not run, and its connections close.
    fn suspend_until(&mut self, end_ms: u64) {
        // The publisher continues to store vouches and sign records.
        while self.harness.elapsed_ms < end_ms {
            self.sign_statements();
            self.harness.elapsed_ms += 100;
        }
        self.harness.elapsed_ms = end_ms;
        self.restart_relays(0..5, end_ms);
    }

    fn restart_relays(&mut self, indices: Range<usize>, end_ms: u64) {
        for index in indices.clone() {
            self.harness.kill_relay(index);
            while self.harness.find_connection(index).is_some() {
                self.harness.kill_relay(index);
            }
        }
        self.run_until(end_ms);
        for relay in &mut self.harness.relays[indices] {
            relay.is_frozen = false;
        }
    }

    fn pause_relays(&mut self, indices: Range<usize>, end_ms: u64) {
        for is_paused in [true, false] {
            for relay in &mut self.harness.relays[indices.clone()] {
                relay.is_paused = is_paused;
            }
            self.run_until(end_ms);
        }
    }

    fn set_paused(&mut self, is_paused: bool) {
        self.harness
            .viewer
            .set_paused(self.harness.now(), is_paused);
    }

    fn revoke_keys(&mut self, floor: u64) {
        self.floor = floor;
        self.vouch_due_ms = self.harness.elapsed_ms + self.vouch_delay_ms;
        for index in 0..5 {
            self.harness.publish_record(index, create_revocation(floor));
        }
    }

    #[track_caller]
    fn assert_complete(&mut self, end_ms: u64) {
        self.assert_complete_from(0, end_ms);
    }

    /// Checks that play starts at or before `first_sequence`, and omits nothing after its start.
    #[track_caller]
    fn assert_complete_from(&mut self, first_sequence: u64, end_ms: u64) {
        self.run_until(end_ms);
        let events = self.harness.events.iter().map(|(_, event)| event);
        let played: Vec<_> = events
            .take_while(|&event| *event != ViewerEvent::State(ViewerState::Ended))
            .filter_map(|event| match event {
                ViewerEvent::Play(play) => Some(play.part.header.link()),
                _ => None,
            })
            .collect();
        let first_sequence = first_sequence.min(
            played
                .first()
                .map_or(u64::MAX, |link| link.position.sequence),
        );
        let links = self.parts.iter().map(|part| part.header.link());
        let expected: Vec<_> = links
            .filter(|link| link.position.sequence >= first_sequence)
            .collect();
        assert!(
            played == expected && self.harness.has_state(ViewerState::Ended),
            "played {} of {} parts\n{}",
            played.len(),
            expected.len(),
            self.harness.describe_events()
        );
    }
}

fn start_recording(seconds: RangeInclusive<u64>) -> Show {
    Show::start(
        create_broadcast(&create_key(1), seconds),
        Playback::Lossless,
        StartAt::Live,
    )
}

/// Returns a rewind of a broadcast from 0 s that has played its start, and is paused at 23 s.
fn start_paused_rewind(last_second: u64) -> Show {
    let parts = create_broadcast(&create_key(1), 0..=last_second);
    let mut show = Show::start(parts, Playback::Reported, StartAt::Sequence(BASE));
    show.harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.latency_ms = 100);
    while show.harness.list_plays().is_empty() {
        show.run_until(show.harness.elapsed_ms + 100);
    }
    show.set_paused(true);
    show.run_until(23_000);
    show
}

#[test]
fn rewind_continues_after_an_outage_of_every_relay() {
    for last_second in [19, 70] {
        for inject_fault in [Show::pause_relays, Show::restart_relays] {
            let mut show = start_paused_rewind(last_second);
            show.set_paused(false);
            inject_fault(&mut show, 0..5, 53_000);
            show.assert_complete(80_000);
        }
    }
}

#[test]
fn rewind_waits_for_holders_that_list_a_segment_and_time_out() {
    let mut show = start_paused_rewind(70);
    for relay in &mut show.harness.relays {
        relay.filter = Some(Box::new(|message| match message {
            Message::Archive(ArchiveMessage::Data { .. }) => Vec::new(),
            message => vec![(0, message)],
        }));
    }
    show.set_paused(false);
    show.run_until(60_000);
    assert_eq!(
        show.harness.viewer.stall_reason().map(StallReason::as_str),
        Some("holders_unreachable")
    );
    show.harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.filter = None);
    show.assert_complete(80_000);
}

#[test]
fn rewind_that_reaches_an_outage_of_the_publisher_waits_for_its_backlog() {
    let parts = create_broadcast(&create_key(1), 10..=45);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE + 10));
    show.outage_ms = 18_000..38_000;
    show.assert_complete(55_000);
}

#[test]
fn recording_gets_the_rest_after_the_last_key_has_expired() {
    let key = create_session_key(&get_identity(), 1, BASE..=BASE + 50);
    for suspended_ms in [23_000, 28_000] {
        let mut parts = Vec::new();
        append_broadcast(&mut parts, &key, 25..=35, false);
        append_broadcast(&mut parts, &key, 40..=45, true);
        let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
        show.run_until(suspended_ms);
        show.suspend_until(200_000);
        show.assert_complete(210_000);
    }
}

#[test]
fn waiting_recording_gets_a_broadcast_that_fell_within_its_outage() {
    for is_revoked in [false, true] {
        let mut show = start_recording(25..=35);
        show.run_until(23_000);
        show.suspend_until(45_000);
        if is_revoked {
            show.revoke_keys(2);
        }
        show.assert_complete(55_000);
    }
}

#[test]
fn lost_end_of_a_broadcast_becomes_a_gap_and_the_session_ends() {
    for stored_count in [75, 97] {
        let mut harness = Harness::new(5, |_| {});
        let parts = create_broadcast(&create_key(1), 0..=19);
        for relay in &mut harness.relays {
            (relay.parts, relay.memory_ms) = (parts.clone(), 0);
            relay.archive = Some(parts[..stored_count].to_vec());
        }
        harness.set_unstored_state(SaveState::Saved);
        harness
            .viewer
            .watch(harness.now(), get_channel(), StartAt::Sequence(BASE));
        harness.run_for(15_000);
        let gaps = harness.list_gaps();
        assert_eq!(gaps.len(), 1, "{}", harness.describe_events());
        assert_eq!(
            (gaps[0].first, gaps[0].last.sequence),
            (parts[stored_count].header.position, BASE + 19)
        );
        assert_eq!(harness.viewer.state(), ViewerState::Ended);
    }
}

#[test]
fn vouched_backlog_is_played_after_a_revocation() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        for has_ended in [false, true] {
            let mut parts = Vec::new();
            append_broadcast(&mut parts, &create_key(1), 22..=39, has_ended);
            if !has_ended {
                append_broadcast(&mut parts, &create_key(2), 41..=60, true);
            }
            let mut show = Show::start(parts, playback, StartAt::Live);
            show.run_until(25_000);
            show.set_paused(true);
            show.run_until(30_000);
            // This releases the held parts, which then stay unread.
            show.set_paused(false);
            show.set_paused(true);
            show.run_until(40_100);
            show.revoke_keys(2);
            show.run_until(45_000);
            show.set_paused(false);
            show.assert_complete(65_000);
        }
    }
}

#[test]
fn unvouched_backlog_becomes_a_revoked_gap() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=39, false);
    append_broadcast(&mut parts, &create_key(2), 41..=60, true);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
    show.harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.statements.clear());
    show.run_until(25_000);
    show.set_paused(true);
    show.run_until(40_100);
    show.revoke_keys(2);
    show.run_until(40_500);
    show.harness.events.clear();
    show.set_paused(false);
    show.run_until(45_500);
    assert_eq!(show.harness.viewer.state(), ViewerState::Live);
    assert_eq!(
        show.harness.list_plays()[0].1.part.header.position,
        Position::new(BASE + 41, 0)
    );
    assert_eq!(show.harness.list_gaps()[0].reason, GapReason::Revoked);
}

#[test]
fn revocation_does_not_flush_a_replay_of_vouched_video() {
    let mut show = start_paused_rewind(19);
    show.revoke_keys(2);
    show.run_until(24_000);
    show.set_paused(false);
    show.assert_complete(35_000);
    assert_eq!(show.harness.find_event(&ViewerEvent::Flush), None);
}

#[test]
fn raid_is_reported_after_the_backlog_of_a_slow_reader() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let mut show = Show::start(
            create_broadcast(&create_key(1), 22..=60),
            playback,
            StartAt::Live,
        );
        show.run_until(25_000);
        show.set_paused(true);
        show.run_until(35_000);
        send_notice(&mut show);
        show.run_until(50_000);
        show.set_paused(false);
        show.run_until(52_000);
        assert!(find_raid_sequence(&show.harness) >= Some(BASE + 35));
    }
}

fn send_notice(show: &mut Show) {
    let target = gust_log::fixtures::derive_key("identity", 1)
        .public_key()
        .into();
    let notice = create_notice(BASE + show.harness.elapsed_ms / 1000, target);
    (0..5).for_each(|index| show.harness.send_from(index, notice.clone()));
}

/// Returns the last sequence that had played when a raid was reported.
fn find_raid_sequence(harness: &Harness) -> Option<u64> {
    let mut sequence = 0;
    harness.events.iter().find_map(|(_, event)| {
        if let ViewerEvent::Play(play) = event {
            sequence = play.part.header.position.sequence;
        }
        matches!(event, ViewerEvent::Raid { .. }).then_some(sequence)
    })
}

/// Rewinds a channel that keys 1 and 2 forked. The two nearest relays hold the branch of key 2.
fn rewind_fork(floor: u64, vouched_count: usize) -> Harness {
    let branches = [1, 2].map(|serial| create_broadcast(&create_key(serial), 0..=9));
    let [first, second] = branches.each_ref().map(|parts| parts[0].header.clone());
    let proof = ControlRecord::Conflict(ConflictProof { first, second });
    let mut harness = Harness::new(5, |_| {});
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        relay.parts.clear();
        relay.archive = Some(branches[usize::from(index < 2)].clone());
        relay.statements = sign_vouches(&branches[..vouched_count].concat());
        relay.records = vec![create_revocation(floor), proof.clone()];
    }
    harness
        .viewer
        .watch(harness.now(), get_channel(), StartAt::Sequence(BASE + 2));
    harness.run_for(10_000);
    harness
}

#[test]
fn rewind_plays_neither_branch_of_an_undecided_fork() {
    let harness = rewind_fork(3, 2);
    assert_eq!(harness.list_plays().len(), 0);
    let gap = harness.list_gaps()[0];
    assert_eq!(
        (gap.first.sequence, gap.last.sequence, gap.reason),
        (BASE + 2, BASE + 9, GapReason::BrokenLink)
    );
    assert_eq!(harness.viewer.state(), ViewerState::Ended);
}

#[test]
fn rewind_plays_the_branch_that_a_vouch_decides_for() {
    let harness = rewind_fork(2, 1);
    let plays = harness.list_plays();
    let serials: Vec<_> = plays
        .iter()
        .map(|(_, play)| play.part.header.serial())
        .collect();
    assert_eq!(serials, [1; 40]);
}

#[test]
fn output_equals_the_archive_after_random_faults() {
    check_seeds(|seed| run_random_faults(seed, false));
}

#[test]
fn output_equals_the_archive_after_a_start_in_an_outage_slow_uploads_and_late_vouches() {
    check_seeds(|seed| run_random_faults(seed, true));
}

/// Set `GUST_SEED_COUNT` for a longer search, and `GUST_FIRST_SEED` for other seeds.
fn check_seeds(run_seed: fn(u64)) {
    let seed_count = std::env::var("GUST_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let first_seed = std::env::var("GUST_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let failed_seeds: Vec<_> = (first_seed..first_seed + seed_count)
        .filter(|&seed| std::panic::catch_unwind(|| run_seed(seed)).is_err())
        .collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

fn run_random_faults(seed: u64, has_delays: bool) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let is_rewind = rng.bool();
    let first_second = if is_rewind {
        rng.u64(0..20)
    } else if has_delays {
        rng.u64(10..24)
    } else {
        rng.u64(22..40)
    };
    let (mut parts, mut revocations) = (Vec::new(), Vec::new());
    let (mut second, mut serial) = (first_second, 1);
    for remaining_count in (0..rng.u32(1..=4)).rev() {
        let last_second = second.max(if has_delays { 23 } else { 0 }) + rng.u64(0..25);
        println!("seed {seed}: key {serial} signs {second} to {last_second} s");
        append_broadcast(
            &mut parts,
            &create_key(serial),
            second..=last_second,
            remaining_count == 0,
        );
        if rng.bool() {
            serial += 1;
            revocations.push(((last_second + 1) * 1000, serial));
        }
        second = last_second + 1 + rng.u64(0..3).pow(3);
    }
    let start = if is_rewind {
        StartAt::Sequence(BASE)
    } else {
        StartAt::Live
    };
    let mut show = Show::start(parts, Playback::Lossless, start);
    show.revocations = revocations;
    if rng.bool() {
        let start_ms = rng.u64(first_second..second) * 1000;
        show.outage_ms = start_ms..start_ms + rng.u64(1..30) * 1000;
    }
    println!(
        "seed {seed}: {start:?}, revocations {:?}, publisher outage {:?}",
        show.revocations, show.outage_ms
    );
    if has_delays {
        show.upload_delay_ms = rng.u64(0..30) * 1000;
        show.delay_vouches(rng.u64(1..30) * 1000);
        let end_ms = JOIN_MS + rng.u64(0..4).pow(2) * 1200;
        println!(
            "seed {seed}: upload delay {} ms, vouch delay {} ms, relays from {end_ms} ms",
            show.upload_delay_ms, show.vouch_delay_ms
        );
        show.pause_relays(0..5, end_ms);
    }
    let mut raid_sequence = None;
    while show.harness.elapsed_ms < second * 1000 {
        let start_ms = show.harness.elapsed_ms + rng.u64(1..100) * 100;
        show.run_until(start_ms);
        let end_ms = start_ms + rng.u64(1..10).pow(2) * 1000;
        let (kind, indices) = (rng.u8(0..5), 0..rng.usize(2..9).min(5));
        println!("seed {seed}: fault {kind} of relays {indices:?} from {start_ms} to {end_ms} ms");
        match kind {
            0 => show.suspend_until(end_ms),
            1 => show.pause_relays(indices, end_ms),
            2 => show.restart_relays(indices, end_ms),
            3 => {
                show.set_paused(true);
                show.run_until(end_ms);
                show.set_paused(false);
            }
            _ => {
                let sequence = BASE + start_ms / 1000;
                if !show.outage_ms.contains(&start_ms)
                    && show
                        .parts
                        .iter()
                        .any(|part| part.header.position.sequence == sequence)
                {
                    raid_sequence.get_or_insert(sequence);
                    send_notice(&mut show);
                }
            }
        }
    }
    let delay_ms = show.upload_delay_ms.max(show.vouch_delay_ms);
    show.assert_complete_from(
        if is_rewind {
            0
        } else {
            BASE + JOIN_MS.div_ceil(1000)
        },
        show.harness.elapsed_ms.max(show.outage_ms.end) + delay_ms + 40_000,
    );
    if let Some(played_sequence) = find_raid_sequence(&show.harness) {
        let skipped = played_sequence + 1..raid_sequence.unwrap();
        assert!(
            !show
                .parts
                .iter()
                .any(|part| skipped.contains(&part.header.position.sequence)),
            "the raid skips {skipped:?}"
        );
    }
}

#[test]
fn video_from_the_time_of_a_compromise_is_played_after_the_revocation() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=44, false);
    append_broadcast(&mut parts, &create_key(2), 45..=50, true);
    let (first, second) = (
        parts[40].header.clone(),
        create_broadcast(&create_key(1), 30..=30).remove(0).header,
    );
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
    show.run_until(27_000);
    show.set_paused(true);
    show.run_until(31_000);
    show.set_paused(false);
    show.set_paused(true);
    show.harness
        .publish_record(0, ControlRecord::Conflict(ConflictProof { first, second }));
    show.run_until(45_000);
    assert_eq!(show.harness.viewer.state(), ViewerState::Compromised);
    show.set_paused(false);
    show.revoke_keys(2);
    show.assert_complete(55_000);
}

#[test]
fn rewind_catches_up_with_a_wrong_wall_clock() {
    for clock_error_ms in [-45_000, 8000, 45_000] {
        let mut show = start_recording(15..=50);
        show.harness.clock_error_ms = clock_error_ms;
        let start = StartAt::Behind(std::time::Duration::from_secs(10));
        show.harness
            .viewer
            .watch(show.harness.now(), get_channel(), start);
        show.assert_complete(53_000);
        assert!(show.harness.has_state(ViewerState::Live));
    }
}

#[test]
fn rewind_by_a_duration_counts_from_the_head_of_an_ended_broadcast() {
    let start = StartAt::Behind(std::time::Duration::from_secs(3));
    let mut show = Show::start(
        create_broadcast(&create_key(1), 0..=9),
        Playback::Lossless,
        start,
    );
    show.run_until(25_000);
    assert_eq!(show.harness.list_plays().len(), 20);
    assert_eq!(show.harness.viewer.state(), ViewerState::Ended);
}

#[test]
fn slow_download_from_the_archive_is_a_slow_connection() {
    let mut show = Show::start(
        create_broadcast(&create_key(1), 0..=9),
        Playback::Lossless,
        StartAt::Sequence(BASE),
    );
    for relay in &mut show.harness.relays {
        let mut data_count = 0;
        relay.filter = Some(Box::new(move |message| {
            let is_data = matches!(message, Message::Archive(ArchiveMessage::Data { .. }));
            data_count += u64::from(is_data);
            vec![(2000 * data_count * u64::from(is_data), message)]
        }));
    }
    show.run_until(30_000);
    assert_eq!(
        show.harness.viewer.stall_reason(),
        Some(StallReason::SlowConnection)
    );
}

#[test]
fn recording_gets_a_backlog_from_relays_that_refuse_further_connections() {
    let mut show = start_recording(25..=50);
    show.outage_ms = 30_000..40_000;
    show.run_until(28_000);
    (show.harness.relays.iter_mut()).for_each(|relay| relay.is_busy = true);
    show.assert_complete(53_000);
}

#[test]
fn rewind_gets_its_quorum_from_relays_that_refuse_further_connections() {
    let parts = create_broadcast(&create_key(1), 0..=19);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
    (show.harness.relays.iter_mut()).for_each(|relay| relay.latency_ms = 100);
    // Only the handshakes of the viewer's links have then completed.
    show.run_until(show.harness.elapsed_ms + 400);
    assert!(show.harness.list_plays().is_empty());
    (show.harness.relays.iter_mut()).for_each(|relay| relay.is_busy = true);
    show.assert_complete(50_000);
    let warning = ViewerEvent::Warning(gust_viewer::ViewerWarning::Unconfirmed);
    assert_eq!(show.harness.find_event(&warning), None);
}

#[test]
fn return_of_the_publisher_is_not_blamed_on_the_link_or_the_relays() {
    let mut show = start_recording(25..=50);
    show.outage_ms = 30_000..40_000;
    show.assert_complete(53_000);
    for reason in [
        StallReason::SlowConnection,
        StallReason::RelaysBusy,
        StallReason::Delayed,
    ] {
        assert_eq!(show.harness.find_event(&ViewerEvent::Stall(reason)), None);
    }
}

#[test]
fn spool_of_a_revoked_key_is_played_although_it_is_announced_before_its_vouch() {
    [508, 634, 953]
        .into_iter()
        .for_each(|seed| run_random_faults(seed, false));
}

#[test]
fn waiting_recording_gets_a_broadcast_that_reaches_only_the_archive() {
    let mut show = start_recording(25..=30);
    show.outage_ms = 25_000..35_000;
    show.assert_complete(90_000);
}

#[test]
fn recording_that_has_waited_for_minutes_starts_at_once() {
    for has_earlier_broadcast in [false, true] {
        let mut parts = Vec::new();
        if has_earlier_broadcast {
            append_broadcast(&mut parts, &create_key(1), 0..=5, true);
        }
        append_broadcast(&mut parts, &create_key(1), 200..=210, true);
        let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
        show.run_until(200_600);
        assert_eq!(show.harness.viewer.state(), ViewerState::Live);
        assert_eq!(show.harness.list_gaps(), []);
        assert_eq!(
            show.harness.list_plays()[0].1.part.header.position,
            Position::new(BASE + 200, 0)
        );
    }
}

#[test]
fn rewind_waits_for_holders_that_list_a_segment_and_refuse_it() {
    let parts = create_broadcast(&create_key(1), 0..=9);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
    for relay in &mut show.harness.relays {
        relay.filter = Some(Box::new(|message| match message {
            Message::Archive(ArchiveMessage::Data { request, part })
                if part.header.position.sequence == BASE =>
            {
                vec![(0, ArchiveMessage::NotHeld { request }.into())]
            }
            message => vec![(0, message)],
        }));
    }
    show.run_until(60_000);
    show.harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.filter = None);
    show.assert_complete(80_000);
}

#[test]
fn shortened_copy_does_not_show_that_the_rest_of_a_segment_is_lost() {
    for is_last_of_broadcast in [false, true] {
        let mut parts = create_broadcast(&create_key(1), 0..=9);
        if is_last_of_broadcast {
            parts.truncate(15);
            append_broadcast(&mut parts, &create_key(1), 6..=9, true);
        }
        let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Sequence(BASE));
        for relay in &mut show.harness.relays {
            (relay.parts, relay.archive) = (Vec::new(), Some(parts.clone()));
            // The whole copies of the third segment are refused, and the fourth segment takes 12.5 s.
            relay.filter = Some(Box::new(|message| {
                let Message::Archive(ArchiveMessage::Data { part, request }) = &message else {
                    return vec![(0, message)];
                };
                match (
                    part.header.position.sequence - BASE,
                    part.header.position.part,
                ) {
                    (2, 3..) => vec![(0, ArchiveMessage::NotHeld { request: *request }.into())],
                    (3, index) => vec![(2500 * (u64::from(index) + 1), message)],
                    _ => vec![(0, message)],
                }
            }));
        }
        show.harness.relays[0].archive = Some([&parts[..13], &parts[15..]].concat());
        show.harness.run_for(40_000);
        for relay in &mut show.harness.relays {
            relay.filter = None;
        }
        show.assert_complete(90_000);
    }
}

#[test]
fn late_listing_of_a_later_range_denies_nothing() {
    let parts = create_broadcast(&create_key(1), 0..=9);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
    for relay in &mut show.harness.relays {
        relay.filter = Some(Box::new(|message| {
            let mut late = message.clone();
            let Message::Archive(ArchiveMessage::Listing(listing)) = &mut late else {
                return vec![(0, message)];
            };
            listing.segments.retain(|id| id.sequence > BASE);
            listing.previous_sequence = Some(BASE);
            vec![(0, late), (0, message)]
        }));
    }
    show.assert_complete(40_000);
}

#[test]
fn vouched_video_is_played_although_the_next_run_does_not_link_to_it() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=39, false);
    parts.extend(create_broadcast(&create_key(2), 42..=60));
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
    show.run_until(25_000);
    show.harness.elapsed_ms = 44_000;
    show.revoke_keys(2);
    show.assert_complete(65_000);
}

#[test]
fn rewind_waits_for_silent_relays_that_may_hold_a_further_show() {
    for has_third_show in [false, true] {
        let mut visible = create_broadcast(&create_key(1), 0..=2);
        let mut parts = visible.clone();
        append_broadcast(&mut parts, &create_key(1), 4..=6, true);
        if has_third_show {
            append_broadcast(&mut visible, &create_key(1), 8..=10, true);
            parts.extend_from_slice(&visible[15..]);
        }
        let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
        for (index, relay) in show.harness.relays.iter_mut().enumerate() {
            relay.parts = visible.clone();
            relay.archive = (index < 2).then(|| visible.clone());
        }
        show.harness.flood_records(&show.parts);
        show.harness.run_for(30_000);
        let reason = show.harness.viewer.stall_reason();
        assert_eq!(reason, Some(StallReason::HoldersUnreachable));
        show.assert_complete(70_000);
    }
}

#[test]
fn rewind_does_not_end_before_a_show_whose_holders_stay_silent() {
    let visible = create_broadcast(&create_key(1), 0..=2);
    let mut parts = visible.clone();
    append_broadcast(&mut parts, &create_key(1), 4..=6, true);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
    for (index, relay) in show.harness.relays.iter_mut().enumerate() {
        relay.parts = visible.clone();
        relay.archive = (index < 2).then(|| visible.clone());
    }
    show.harness.flood_records(&show.parts);
    show.harness.run_for(290_000);
    assert_eq!(show.harness.list_plays().len(), visible.len());
    assert!(!show.harness.has_state(ViewerState::Ended));
    show.assert_complete(320_000);
}

#[test]
fn waiting_recording_with_a_fast_clock_gets_the_start_of_a_show_after_an_outage() {
    let mut show = start_recording(40..=70);
    show.harness.clock_error_ms = 40_000;
    show.harness.watch_for(0);
    show.run_until(24_000);
    show.restart_relays(0..5, 34_000);
    show.assert_complete(80_000);
}

#[test]
fn recording_with_a_slow_clock_ignores_a_show_that_ended_before_its_start() {
    let mut parts = create_broadcast(&create_key(1), 0..=11);
    append_broadcast(&mut parts, &create_key(1), 40..=45, true);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
    show.harness.clock_error_ms = -10_000;
    show.harness.watch_for(0);
    show.run_until(50_000);
    let first = show.harness.list_plays()[0].1.part.header.position;
    assert_eq!(first, Position::new(BASE + 40, 0));
}

#[test]
fn rewind_plays_no_exported_key_from_relays_that_have_not_caught_up() {
    let parts = create_broadcast(&create_key(1), 0..=9);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
    for relay in &mut show.harness.relays {
        relay.statements.clear();
        relay.filter = Some(Box::new(|mut message| {
            match &mut message {
                Message::Live(LiveMessage::Subscribed { .. }) => {
                    message = Message::Live(LiveMessage::Referral {
                        channel: get_channel(),
                        reason: ReferralReason::Unsynchronized,
                        relays: Vec::new(),
                        retry_after_ms: 1000,
                    })
                }
                Message::Live(_) => return Vec::new(),
                Message::Archive(ArchiveMessage::Listing(listing)) => {
                    listing.is_synchronized = false
                }
                Message::Broadcast(BroadcastMessage::Records { answer, .. }) => {
                    answer.refusal = Some(RegistrarRefusal::Unknown)
                }
                _ => {}
            }
            vec![(0, message)]
        }));
    }
    show.run_until(40_000);
    assert_eq!(show.harness.list_plays().len(), 0);
    assert_eq!(
        show.harness.viewer.stall_reason(),
        Some(StallReason::Unconfirmed)
    );
    for relay in &mut show.harness.relays {
        relay.filter = None;
    }
    show.assert_complete(60_000);
}

#[test]
fn unlinked_broadcast_in_the_next_second_is_no_broken_link() {
    let parts = [(1, 0..=4), (2, 5..=9)]
        .map(|(serial, seconds)| create_broadcast(&create_key(serial), seconds));
    let mut show = Show::start(parts.concat(), Playback::Lossless, StartAt::Sequence(BASE));
    show.assert_complete(25_000);
}

#[test]
fn recording_that_starts_in_an_outage_of_the_publisher_gets_the_video_since() {
    let mut show = start_recording(0..=60);
    show.outage_ms = 14_000..45_000;
    show.run_until(65_000);
    let plays = show.harness.list_plays();
    assert_eq!(plays[0].1.part.header.position, Position::new(BASE + 20, 0));
    assert_eq!(plays.len(), 41 * 5);
}

#[test]
fn slow_upload_of_a_long_backlog_is_awaited_although_a_new_broadcast_runs() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=39, false);
    append_broadcast(&mut parts, &create_key(1), 41..=60, true);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
    show.outage_ms = 25_000..41_000;
    show.run_until(42_500);
    // Nothing more is stored meanwhile.
    show.harness.run_for(6000);
    show.assert_complete(65_000);
}

#[test]
fn rewind_by_a_duration_declares_lost_first_segments_but_not_the_time_before_the_show() {
    for lost_count in [0, 2] {
        let parts = create_broadcast(&create_key(1), 5..=9).split_off(5 * lost_count);
        let start = StartAt::Behind(std::time::Duration::from_secs(8));
        let mut show = Show::start(parts, Playback::Lossless, start);
        show.assert_complete(40_000);
        assert_eq!(show.harness.list_gaps().len(), lost_count.min(1));
    }
}

#[test]
fn recording_with_a_wrong_clock_that_starts_without_relays_gets_the_video_since() {
    for clock_error_ms in [45_000, -15_000] {
        let mut show = start_recording(0..=50);
        show.harness.clock_error_ms = clock_error_ms;
        show.harness.watch_for(0);
        show.restart_relays(0..5, 32_000);
        show.run_until(60_000);
        let plays = show.harness.list_plays();
        let first = plays.first().map(|(_, play)| play.part.header.position);
        assert_eq!(
            (first, plays.len()),
            (Some(Position::new(BASE + 20, 0)), 31 * 5)
        );
        assert_eq!(show.harness.viewer.state(), ViewerState::Ended);
    }
}

#[test]
fn rewind_passes_a_closed_broadcast_with_three_silent_relays() {
    for (serial, first_second) in [(2, 8), (1, 10), (2, 10)] {
        let mut parts = Vec::new();
        append_broadcast(&mut parts, &create_key(1), 0..=4, false);
        append_broadcast(
            &mut parts,
            &create_key(serial),
            first_second..=first_second + 4,
            true,
        );
        let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Sequence(BASE));
        for (index, relay) in show.harness.relays.iter_mut().enumerate() {
            relay.parts = parts.clone();
            relay.archive = (index < 2).then(|| parts.clone());
        }
        show.harness.run_for(10_000);
        assert_eq!(show.harness.list_plays().len(), 50);
    }
}

#[test]
fn recording_that_starts_late_in_an_outage_gets_the_video_since() {
    for end_ms in (22_000..32_000).step_by(1000) {
        for is_publisher_cut_off in [false, true] {
            let mut show = start_recording(0..=40);
            match is_publisher_cut_off {
                true => show.outage_ms = 14_000..end_ms,
                false => show.pause_relays(0..5, end_ms),
            }
            show.assert_complete_from(BASE + 20, 45_000);
        }
    }
}

/// Signs the `original` parts again, with a keyframe every 8 s.
pub fn sign_sparse_keyframes(key: &SessionKey, original: &[Part]) -> Vec<Part> {
    let mut writer = LogWriter::new(original[0].header.broadcast, None);
    let sign_part = |part: &Part| {
        let draft = PartDraft {
            payload: part.payload.clone(),
            init: None,
            flags: PartFlags {
                is_keyframe: get_time_ms(part).is_multiple_of(8000),
                ..part.header.flags
            },
            capture_time_ms: part.header.capture_time_ms,
        };
        writer.append_part(key, draft).unwrap()
    };
    original.iter().map(sign_part).collect()
}

#[test]
fn recording_that_starts_in_an_outage_begins_at_the_preceding_keyframe() {
    let parts = sign_sparse_keyframes(&create_key(1), &create_broadcast(&create_key(1), 0..=50));
    for end_ms in [25_000, 40_000] {
        let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Live);
        show.pause_relays(0..5, end_ms);
        show.assert_complete_from(BASE + 16, 55_000);
    }
}

#[test]
fn backlog_that_uploads_for_over_ten_seconds_is_awaited() {
    for upload_delay_ms in [14_000, 70_000] {
        let mut restarted = Vec::new();
        append_broadcast(&mut restarted, &create_key(1), 22..=39, false);
        let unlinked = [restarted.clone(), create_broadcast(&create_key(2), 41..=60)].concat();
        append_broadcast(&mut restarted, &create_key(1), 41..=60, true);
        for parts in [
            restarted,
            unlinked,
            create_broadcast(&create_key(1), 22..=60),
        ] {
            let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
            (show.outage_ms, show.upload_delay_ms) = (25_000..41_000, upload_delay_ms);
            show.run_until(54_000);
            assert_eq!(
                show.harness.viewer.stall_reason(),
                Some(StallReason::Delayed)
            );
            show.assert_complete(51_000 + upload_delay_ms);
        }
    }
}

#[test]
fn backlog_that_is_announced_and_never_uploaded_becomes_a_gap() {
    let mut show = start_recording(22..=40);
    (show.outage_ms, show.upload_delay_ms) = (25_000..30_000, 1_000_000);
    show.run_until(345_000);
    assert_eq!(show.harness.list_gaps().len(), 1);
    assert_eq!(show.harness.viewer.state(), ViewerState::Ended);
}

#[test]
fn video_whose_vouch_arrives_late_is_awaited() {
    let mut parts = create_broadcast(&create_key(1), 0..=4);
    append_broadcast(&mut parts, &create_key(2), 6..=60, true);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
    show.delay_vouches(14_500);
    show.revoke_keys(2);
    show.assert_complete(65_000);
}

#[test]
fn notice_outlasts_an_outage_of_the_publisher_or_the_viewer() {
    for seed in [49, 74, 180, 293] {
        run_random_faults(seed, true);
    }
}

#[test]
fn rewind_ends_although_a_revocation_closely_follows_its_end_marker() {
    run_random_faults(318, true);
}

#[test]
fn announced_backlog_is_awaited_while_the_publisher_is_silent() {
    for (has_end, is_revoked) in [(true, false), (false, true)] {
        let mut parts = Vec::new();
        append_broadcast(&mut parts, &create_key(1), 22..=40, has_end);
        let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
        (show.outage_ms, show.upload_delay_ms) = (25_000..35_000, 45_000);
        show.run_until(42_000);
        if is_revoked {
            show.revoke_keys(2);
        }
        show.harness.run_for(40_000);
        show.run_until(90_000);
        assert_eq!(show.harness.list_plays().len(), show.parts.len());
    }
}

#[test]
fn rewind_that_waits_at_a_hole_blames_neither_its_link_nor_the_relays() {
    let mut parts = create_broadcast(&create_key(1), 0..=60);
    parts.drain(25..30);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Sequence(BASE));
    show.run_until(29_000);
    assert_eq!(
        show.harness.viewer.stall_reason(),
        Some(StallReason::Delayed)
    );
}

#[test]
fn recording_that_returns_after_the_end_waits_for_a_past_raid() {
    let mut show = start_recording(22..=35);
    show.outage_ms = 26_000..36_000;
    show.run_until(25_000);
    show.suspend_until(60_000);
    let target = gust_log::fixtures::derive_key("identity", 1)
        .public_key()
        .into();
    let LiveMessage::Raid(notice) = create_notice(BASE + 30, target) else {
        unreachable!();
    };
    while show.harness.list_plays().len() + 1 < show.parts.len() {
        assert!(show.harness.elapsed_ms < 70_000);
        show.run_until(show.harness.elapsed_ms + 100);
    }
    for relay in &mut show.harness.relays {
        relay.notices = vec![LiveMessage::PastRaid(notice.clone())];
    }
    show.harness.run_for(5000);
    let raid_ms = show.harness.find_event(&ViewerEvent::Raid { target });
    let end_ms = show
        .harness
        .find_event(&ViewerEvent::State(ViewerState::Ended));
    assert!(
        raid_ms.is_some() && raid_ms <= end_ms,
        "{raid_ms:?} {end_ms:?}"
    );
}

/// Stops a viewer at `suspended_ms`, until the key of a show that raids in its last second has expired. The
/// relays hold `stored_count` parts, and send each after 3 s. Returns the events up to the raid.
fn return_to_expired_raid(playback: Playback, suspended_ms: u64, stored_count: usize) -> Harness {
    let key = create_session_key(&get_identity(), 1, BASE..=BASE + 50);
    let mut parts = create_broadcast(&key, 25..=35);
    parts.truncate(stored_count);
    let mut show = Show::start(parts, playback, StartAt::Live);
    show.run_until(suspended_ms);
    show.suspend_until(200_000);
    show.run_until(200_100);
    let target = gust_log::fixtures::derive_key("identity", 1)
        .public_key()
        .into();
    for relay in &mut show.harness.relays {
        relay.notices = vec![create_notice(BASE + 35, target)];
        relay.filter = Some(Box::new(|message| {
            let is_data = matches!(message, Message::Archive(ArchiveMessage::Data { .. }));
            vec![(3000 * u64::from(is_data), message)]
        }));
    }
    show.harness.run_for(40_000);
    let mut events = show.harness.events.iter();
    let raid_index = events.position(|(_, event)| *event == ViewerEvent::Raid { target });
    show.harness.events.truncate(raid_index.unwrap());
    show.harness
}

#[test]
fn raid_of_an_expired_show_follows_its_saved_video_and_a_gap_for_the_rest() {
    for suspended_ms in [23_000, 28_000] {
        for (stored_count, gap_count) in [(55, 0), (52, 0), (50, 0), (40, 1)] {
            let harness = return_to_expired_raid(Playback::Lossless, suspended_ms, stored_count);
            assert_eq!(
                (harness.list_plays().len(), harness.list_gaps().len()),
                (stored_count, gap_count),
                "{}",
                harness.describe_events()
            );
        }
    }
}

#[test]
fn pipe_gets_a_gap_up_to_a_raid_that_no_video_follows() {
    let harness = return_to_expired_raid(Playback::Streamed, 28_000, 50);
    assert_eq!(
        (harness.list_plays().len(), harness.list_gaps().len()),
        (50, 0)
    );
    let harness = return_to_expired_raid(Playback::Streamed, 28_000, 40);
    assert_eq!(harness.list_plays().len(), 40);
    let gap = harness.list_gaps()[0];
    assert_eq!(
        (gap.last.sequence, gap.reason),
        (BASE + 34, GapReason::Unavailable)
    );
}

#[test]
fn fresh_raid_waits_for_a_broadcast_that_began_while_the_viewer_was_stopped() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=26, false);
    append_broadcast(&mut parts, &create_key(1), 28..=32, true);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
    show.run_until(25_000);
    show.harness.elapsed_ms = 32_900;
    send_notice(&mut show);
    show.run_until(40_000);
    assert_eq!(find_raid_sequence(&show.harness), Some(BASE + 32));
}

#[test]
fn recording_that_starts_after_a_revocation_gets_the_vouched_rest_of_that_show() {
    let parts = [(1, 0..=30), (2, 50..=55)]
        .map(|(serial, seconds)| create_broadcast(&create_key(serial), seconds));
    let mut show = Show::start(parts.concat(), Playback::Lossless, StartAt::Live);
    show.outage_ms = 15_000..32_000;
    show.revoke_keys(2);
    show.run_until(60_000);
    assert_eq!(show.harness.list_plays().len(), (11 + 6) * 5);
}

/// Returns a recording at 42 s. Its second broadcast has ended, and the first one has a backlog.
fn start_backlog_of_earlier_broadcast() -> Show {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=34, false);
    append_broadcast(&mut parts, &create_key(1), 35..=40, true);
    let mut show = Show::start(parts, Playback::Lossless, StartAt::Live);
    (show.outage_ms, show.upload_delay_ms) = (25_000..35_000, 45_000);
    show.run_until(42_000);
    show
}

#[test]
fn backlog_of_an_earlier_broadcast_is_awaited_through_an_outage_after_the_end() {
    let mut show = start_backlog_of_earlier_broadcast();
    show.harness.run_for(40_000);
    show.assert_complete(90_000);
}

#[test]
fn gap_timeout_limits_the_wait_for_the_backlog_of_a_killed_publisher() {
    let mut show = start_recording(22..=40);
    show.harness = Harness::new(5, |config| {
        config.gap_timeout = std::time::Duration::from_secs(30)
    });
    show.harness.watch_for(0);
    (show.outage_ms, show.upload_delay_ms) = (25_000..30_000, 1_000_000);
    show.run_until(42_000);
    show.harness.run_for(40_000);
    assert_eq!(show.harness.list_gaps()[0].reason, GapReason::Unavailable);
    let warning = ViewerEvent::Warning(gust_viewer::ViewerWarning::Unconfirmed);
    assert!(show.harness.find_event(&warning).is_some());
    assert!(show.harness.has_state(ViewerState::Ended));
}

/// Makes every relay list the segments of `seconds` and refuse them, as one that blocks the channel does.
fn block_segments(show: &mut Show, seconds: RangeInclusive<u64>) {
    let authority = gust_log::fixtures::derive_key("authority", 0);
    let create_advertisement = |index| {
        gust_log::fixtures::create_relay(&authority, index, &format!("domain-{index}"), 100).1
    };
    let roster = Vec::from_iter((0..5).map(create_advertisement));
    for (relay, advertisement) in show.harness.relays.iter_mut().zip(&roster) {
        (relay.advertisement, relay.sample) = (advertisement.clone(), roster.clone());
        let seconds = seconds.clone();
        relay.filter = Some(Box::new(move |mut message| {
            match &mut message {
                Message::Archive(ArchiveMessage::Listing(listing)) => listing.is_blocked = true,
                Message::Archive(ArchiveMessage::Data { request, part })
                    if seconds.contains(&(part.header.position.sequence - BASE)) =>
                {
                    message = ArchiveMessage::NotHeld { request: *request }.into()
                }
                _ => {}
            }
            vec![(0, message)]
        }));
    }
}

#[test]
fn show_whose_holders_block_the_channel_is_a_gap_before_the_next_one() {
    for (has_earlier_show, is_vouched) in [(false, true), (false, false), (true, true)] {
        let shows =
            [0..=2, 5..=8, 12..=15].map(|seconds| create_broadcast(&create_key(1), seconds));
        let parts = shows[usize::from(!has_earlier_show)..].concat();
        let start = StartAt::Behind(std::time::Duration::from_secs(600));
        let mut show = Show::start(parts, Playback::Lossless, start);
        block_segments(&mut show, 5..=8);
        if !is_vouched {
            show.delay_vouches(0);
        }
        show.run_until(35_000);
        let (harness, gaps) = (&show.harness, show.harness.list_gaps());
        assert_eq!(
            Vec::from_iter(
                (gaps.iter().filter(|gap| gap.reason != GapReason::Restart)).map(|gap| (
                    gap.first.sequence,
                    gap.last.sequence,
                    gap.reason
                ))
            ),
            [(BASE + 5, BASE + 8, GapReason::Unavailable)],
            "{}",
            harness.describe_events()
        );
        assert_eq!(harness.list_plays().len(), show.parts.len() - 20);
        assert_eq!(harness.viewer.state(), ViewerState::Ended);
    }
}

#[test]
fn blocked_show_is_awaited_while_a_silent_relay_may_hold_it_and_is_then_a_gap() {
    let shows = [5..=8, 12..=15].map(|seconds| create_broadcast(&create_key(1), seconds));
    let start = StartAt::Behind(std::time::Duration::from_secs(600));
    let mut show = Show::start(shows.concat(), Playback::Lossless, start);
    block_segments(&mut show, 5..=8);
    show.pause_relays(3..5, 300_000);
    assert_eq!(show.harness.list_plays().len(), 0);
    show.pause_relays(3..5, 360_000);
    assert_eq!(show.harness.list_plays().len(), 20);
    assert_eq!(show.harness.list_gaps()[0].first.sequence, BASE + 5);
}

#[test]
fn rewind_names_a_blocked_last_show_before_it_ends() {
    let shows = [0..=2, 5..=8].map(|seconds| create_broadcast(&create_key(1), seconds));
    let mut show = Show::start(shows.concat(), Playback::Lossless, StartAt::Sequence(BASE));
    block_segments(&mut show, 5..=8);
    for relay in &mut show.harness.relays {
        (relay.parts, relay.archive) = (shows[0].clone(), Some(shows.concat()));
    }
    show.harness.run_for(50_000);
    let gap = *show.harness.list_gaps().last().unwrap();
    assert_eq!(
        (gap.first.sequence, gap.last.sequence, gap.reason),
        (BASE + 5, BASE + 8, GapReason::Unavailable)
    );
    assert!(show.harness.has_state(ViewerState::Ended));
}

#[test]
fn rewind_by_a_duration_begins_at_the_preceding_keyframe() {
    let parts = sign_sparse_keyframes(&create_key(1), &create_broadcast(&create_key(1), 0..=14));
    for playback in [Playback::Lossless, Playback::Streamed] {
        let start = StartAt::Behind(std::time::Duration::from_secs(3));
        let mut show = Show::start(parts.clone(), playback, start);
        show.assert_complete_from(BASE + 8, 30_000);
        assert_eq!(show.harness.list_plays().len(), 7 * 5);
        assert_eq!(show.harness.list_gaps(), []);
    }
}

#[test]
fn pipe_that_was_cut_off_ends_at_the_vouched_end_of_a_revoked_key() {
    for is_suspended in [false, true] {
        let parts = create_broadcast(&create_key(1), 22..=35);
        let mut show = Show::start(parts, Playback::Streamed, StartAt::Live);
        show.run_until(28_000);
        match is_suspended {
            true => show.suspend_until(45_000),
            false => show.restart_relays(0..5, 45_000),
        }
        show.revoke_keys(2);
        show.assert_complete(65_000);
    }
}

#[test]
fn end_from_the_archive_waits_for_the_links_that_bring_a_raid() {
    use gust_wire::{RelayQuery, SessionMessage};
    let target = gust_log::fixtures::derive_key("identity", 1)
        .public_key()
        .into();
    for outage_ms in (1000..14_000).step_by(1000) {
        let mut show = start_recording(22..=30);
        show.run_until(29_000);
        // The links recover later than the connections of a new fetch, as after TCP's backoff.
        let delay_ms = std::rc::Rc::new(std::cell::Cell::new(0));
        for relay in &mut show.harness.relays {
            let delay_ms = delay_ms.clone();
            relay.filter = Some(Box::new(move |message| match message {
                Message::Archive(_)
                | Message::Control(_)
                | Message::Session(SessionMessage::Relays {
                    query: RelayQuery::StorageOrder { .. },
                    ..
                }) => vec![(0, message)],
                _ => vec![
                    (delay_ms.get(), create_notice(BASE + 30, target).into()),
                    (delay_ms.get(), message),
                ],
            }));
        }
        for elapsed_ms in (100..=outage_ms).step_by(100) {
            delay_ms.set(outage_ms - elapsed_ms);
            show.run_until(29_000 + elapsed_ms);
        }
        show.assert_complete(60_000);
        let events = show.harness.events.iter().map(|(_, event)| event);
        let mut events =
            events.take_while(|&event| *event != ViewerEvent::State(ViewerState::Ended));
        assert!(
            events.any(|event| *event == ViewerEvent::Raid { target }),
            "{outage_ms} ms"
        );
    }
}

#[test]
fn outage_over_a_revocation_and_the_end_of_the_next_key_ends_a_pipe_or_player() {
    for playback in [Playback::Streamed, Playback::Paced, Playback::Reported] {
        for return_ms in [46_000, 60_000, 700_000] {
            let mut parts = Vec::new();
            append_broadcast(&mut parts, &create_key(1), 22..=33, false);
            append_broadcast(&mut parts, &create_key(2), 35..=40, true);
            let mut show = Show::start(parts, playback, StartAt::Live);
            show.run_until(28_000);
            show.suspend_until(return_ms);
            show.revoke_keys(2);
            show.run_until(return_ms + 15_000);
            assert_eq!(show.harness.viewer.state(), ViewerState::Ended);
            match playback {
                Playback::Streamed => show.assert_complete(0),
                _ => assert_eq!(show.harness.list_gaps()[0].last.sequence, BASE + 40),
            }
        }
    }
}

#[test]
fn rewind_passes_a_restart_with_two_silent_homes_and_a_banned_one() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 0..=4, false);
    append_broadcast(&mut parts, &create_key(2), 12..=16, true);
    let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Sequence(BASE));
    for (index, relay) in show.harness.relays.iter_mut().enumerate() {
        relay.parts = parts.clone();
        relay.archive = (index < 3).then(|| parts.clone());
    }
    show.harness.relays[0].filter = Some(Box::new(|mut message| {
        if let Message::Archive(ArchiveMessage::Data { part, .. }) = &mut message {
            part.payload = Payload::new(vec![1; 8]);
        }
        vec![(0, message)]
    }));
    show.harness.run_for(10_000);
    assert_eq!(show.harness.list_plays().len(), parts.len());
}

#[test]
fn waiting_pipe_gets_a_show_that_ended_within_its_outage() {
    for return_ms in [42_000, 700_000] {
        let parts = create_broadcast(&create_key(1), 25..=35);
        let mut show = Show::start(parts, Playback::Streamed, StartAt::Live);
        show.run_until(23_000);
        show.suspend_until(return_ms);
        show.assert_complete(return_ms + 10_000);
        assert_eq!(show.harness.list_gaps(), []);
    }
}

#[test]
fn waiting_pipe_ignores_a_show_that_ended_before_its_start() {
    for clock_error_ms in [0, -10_000, -70_000] {
        let parts = create_broadcast(&create_key(1), 0..=15);
        let mut show = Show::start(parts, Playback::Streamed, StartAt::Live);
        show.harness.clock_error_ms = clock_error_ms;
        show.harness.watch_for(0);
        show.run_until(50_000);
        // New links bring the head again, which is no longer ahead of the clock.
        show.restart_relays(0..5, 51_000);
        show.run_until(120_000);
        assert_eq!(show.harness.list_plays().len(), 0);
        assert_eq!(show.harness.viewer.state(), ViewerState::Stalled);
    }
}

#[test]
fn rewind_that_waits_after_a_fragment_does_not_blame_its_link() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 0..=4, false);
    parts.truncate(23);
    append_broadcast(&mut parts, &create_key(2), 12..=16, true);
    let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Sequence(BASE));
    for (index, relay) in show.harness.relays.iter_mut().enumerate() {
        relay.parts = parts.clone();
        relay.archive = (index < 2).then(|| parts.clone());
    }
    show.harness.flood_records(&parts);
    show.harness.run_for(15_000);
    for _ in 0..100 {
        show.harness.run_for(200);
        let reason = show.harness.viewer.stall_reason();
        assert_eq!(reason, Some(StallReason::HoldersUnreachable));
    }
}

#[test]
fn vouch_that_arrives_during_a_pause_of_the_reader_is_found() {
    run_random_faults(1_000_862, false);
    run_random_faults(1_000_486, true);
}

#[test]
fn rewind_passes_a_fragment_that_is_sealed() {
    let (key, mut parts) = (create_key(2), Vec::new());
    append_broadcast(&mut parts, &create_key(1), 0..=14, false);
    parts.truncate(parts.len() - 2);
    let seal = Statement::sign_seal(&key, parts[parts.len() - 1].header.link());
    append_broadcast(&mut parts, &key, 17..=19, true);
    let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Sequence(BASE));
    for relay in &mut show.harness.relays {
        (relay.parts, relay.archive) = (parts.clone(), Some(parts.clone()));
        relay.statements = vec![seal.clone()];
    }
    show.harness.run_for(10_000);
    show.assert_complete(0);
}

/// Rewinds `parts` by 10 minutes while three relays are silent, and the others lack the first `hidden_count`.
fn rewind_with_hidden_start(parts: Vec<Part>, hidden_count: usize) -> Show {
    let start = StartAt::Behind(std::time::Duration::from_secs(600));
    let mut show = Show::start(parts.clone(), Playback::Lossless, start);
    for (index, relay) in show.harness.relays.iter_mut().enumerate() {
        relay.parts = parts[hidden_count..].to_vec();
        relay.archive = (index < 2).then(|| relay.parts.clone());
    }
    show.harness.flood_records(&show.parts);
    show.harness.run_for(30_000);
    show
}

#[test]
fn rewind_waits_for_first_segments_whose_holders_return_one_by_one() {
    let mut shows = create_broadcast(&create_key(1), 0..=2);
    append_broadcast(&mut shows, &create_key(1), 6..=9, true);
    for parts in [create_broadcast(&create_key(1), 0..=9), shows] {
        let mut show = rewind_with_hidden_start(parts, 15);
        for index in 2..5 {
            show.harness.relays[index].archive = Some(show.parts.clone());
            show.harness.run_for(10_000);
        }
        show.assert_complete(100_000);
    }
}

#[test]
fn rewind_names_an_unlinked_first_show_whose_holders_stay_silent() {
    let shows = [0..=2, 6..=9].map(|seconds| create_broadcast(&create_key(1), seconds));
    let mut show = rewind_with_hidden_start(shows.concat(), 15);
    show.harness.run_for(280_000);
    assert_eq!(show.harness.list_plays().len(), 20);
    let gaps = show.harness.list_gaps();
    assert_eq!(
        Vec::from_iter(gaps.iter().map(|gap| (
            gap.first.sequence - BASE,
            gap.last.sequence - BASE,
            gap.reason
        ))),
        [(0, 2, GapReason::Unavailable), (3, 5, GapReason::Restart)]
    );
}

#[test]
fn pipe_resumes_at_the_live_edge_of_the_next_key_after_an_outage() {
    // The next broadcast starts in the first outage, or in a second one.
    for (first_second, outages_ms) in [
        (35, &[(28_000, 60_000)][..]),
        (55, &[(28_000, 40_000), (50_000, 80_000)]),
    ] {
        let mut parts = Vec::new();
        append_broadcast(&mut parts, &create_key(1), 22..=33, false);
        append_broadcast(&mut parts, &create_key(2), first_second..=100, true);
        let mut show = Show::start(parts, Playback::Streamed, StartAt::Live);
        show.revocations = vec![(34_000, 2)];
        for &(start_ms, end_ms) in outages_ms {
            show.run_until(start_ms);
            show.suspend_until(end_ms);
        }
        let return_ms = show.harness.elapsed_ms;
        show.run_until(return_ms + 6000);
        assert_eq!(show.harness.viewer.state(), ViewerState::Live);
        for (time_ms, play) in show.harness.list_plays() {
            let capture_ms = play.part.header.capture_time_ms - BASE * 1000;
            assert!(
                time_ms < return_ms || time_ms < capture_ms + 5000,
                "{}",
                show.harness.describe_events()
            );
        }
    }
}

#[test]
fn pipe_gets_the_end_of_a_key_that_expired_while_its_publisher_was_paused() {
    let key = create_session_key(&get_identity(), 1, BASE..=BASE + 35);
    let parts = create_broadcast(&key, 22..=35);
    let mut show = Show::start(parts, Playback::Streamed, StartAt::Live);
    show.outage_ms = 30_000..120_000;
    show.run_until(123_000);
    let end = LiveMessage::Header(show.parts[show.parts.len() - 1].header.clone());
    (0..5).for_each(|index| show.harness.send_from(index, end.clone()));
    show.assert_complete(130_000);
}

#[test]
fn silent_relays_do_not_delay_each_revoked_segment() {
    for silent_count in [0, 1, 2] {
        for start in [StartAt::Sequence(BASE), StartAt::Live] {
            let first_second = if start == StartAt::Live { 22 } else { 0 };
            let mut parts = Vec::new();
            append_broadcast(&mut parts, &create_key(1), first_second..=39, false);
            parts.extend(create_broadcast(&create_key(2), 42..=60));
            let mut show = Show::start(parts, Playback::Lossless, start);
            show.delay_vouches(0);
            match start {
                StartAt::Live => show.run_until(25_000),
                _ => show.revoke_keys(2),
            }
            show.suspend_until(41_000);
            show.revoke_keys(2);
            for relay in &mut show.harness.relays[5 - silent_count..] {
                relay.is_paused = true;
            }
            show.run_until(47_000);
            assert_eq!(show.harness.viewer.state(), ViewerState::Live);
            assert_eq!(show.harness.list_gaps()[0].reason, GapReason::Revoked);
        }
    }
}

#[test]
fn rewind_passes_a_restart_with_two_silent_homes_and_one_that_is_catching_up() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 0..=4, false);
    append_broadcast(&mut parts, &create_key(2), 12..=16, true);
    let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Sequence(BASE));
    for (index, relay) in show.harness.relays.iter_mut().enumerate() {
        relay.parts = parts.clone();
        relay.archive = (index < 3).then(|| parts.clone());
    }
    // Two homes are silent, and this one claims to be catching up.
    show.harness.relays[2].filter = Some(Box::new(|mut message| {
        if let Message::Archive(ArchiveMessage::Listing(listing)) = &mut message {
            listing.is_synchronized = false;
        }
        vec![(0, message)]
    }));
    show.harness.run_for(20_000);
    let play_count = show.harness.list_plays().len();
    assert!(play_count >= 25);
    assert_eq!(play_count, parts.len());
}

#[test]
fn waiting_pipe_gets_a_show_whose_key_is_revoked_within_its_outage() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let parts = create_broadcast(&create_key(1), 25..=35);
        let mut show = Show::start(parts, playback, StartAt::Live);
        show.run_until(23_000);
        show.suspend_until(45_000);
        show.revoke_keys(2);
        show.run_until(70_000);
        let has_ended = show.harness.has_state(ViewerState::Ended);
        assert!(has_ended || playback == Playback::Streamed);
        assert!(has_ended);
    }
}

/// Runs a pipe whose outage covers a revocation and a raid at 44 s, and ends at `return_ms`.
fn run_outage_across_revocation_and_raid(return_ms: u64) -> Show {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=33, false);
    append_broadcast(&mut parts, &create_key(2), 35..=45, true);
    let mut show = Show::start(parts, Playback::Streamed, StartAt::Live);
    show.run_until(28_000);
    show.suspend_until(return_ms);
    show.revoke_keys(2);
    show.run_until(return_ms + 100);
    let key = create_key(2);
    let notice = key.sign_record(gust_log::RaidNotice {
        channel: get_channel(),
        delegation_hash: key.delegation.hash(),
        sequence: BASE + 44,
        target: gust_log::fixtures::derive_key("identity", 1)
            .public_key()
            .into(),
    });
    for relay in &mut show.harness.relays {
        relay.notices = vec![LiveMessage::PastRaid(notice.clone())];
    }
    show.harness.run_for(15_000);
    show
}

#[test]
fn pipe_gets_the_video_before_a_raid_that_follows_a_revocation() {
    let mut show = run_outage_across_revocation_and_raid(60_000);
    assert!(find_raid_sequence(&show.harness) >= Some(BASE + 44));
    show.assert_complete(0);
}

#[test]
fn pipe_declares_what_it_skips_before_a_recent_raid_that_follows_a_revocation() {
    let show = run_outage_across_revocation_and_raid(47_000);
    let played_sequence = find_raid_sequence(&show.harness).unwrap();
    let gaps = show.harness.list_gaps();
    let is_declared = gaps.iter().any(|gap| gap.last.sequence >= BASE + 43);
    assert!(played_sequence >= BASE + 43 || is_declared, "{gaps:?}");
}

#[test]
fn pipe_gets_its_backlog_before_a_recent_raid_that_follows_a_revocation() {
    let show = run_outage_across_revocation_and_raid(47_000);
    let played_sequence = find_raid_sequence(&show.harness).unwrap();
    assert!(played_sequence >= BASE + 43);
}

#[test]
fn vouch_that_an_outage_of_the_publisher_delays_is_found() {
    for seed in [2_000_085, 2_000_120, 2_000_400] {
        run_random_faults(seed, true);
    }
}

#[test]
fn upload_after_an_outage_of_the_publisher_is_not_missed() {
    let is_complete = |seed| std::panic::catch_unwind(|| run_random_faults(seed, false)).is_ok();
    assert!(
        [7_100_052, 7_100_122, 7_100_493, 7_100_534]
            .into_iter()
            .all(is_complete)
    );
}

#[test]
fn revoked_rest_of_an_open_broadcast_waits_for_the_record_that_closes_it() {
    let mut parts = Vec::new();
    append_broadcast(&mut parts, &create_key(1), 22..=30, false);
    let stale = sign_records(&[&parts[0]], Some(&create_key(100)), |_| SaveState::Saved);
    parts.extend(create_broadcast(&create_key(2), 40..=60));
    let mut show = Show::start(parts.clone(), Playback::Lossless, StartAt::Live);
    show.delay_vouches(1);
    show.run_until(25_000);
    show.revoke_keys(2);
    for relay in &mut show.harness.relays {
        (relay.parts, relay.archive) = (parts[45..].to_vec(), Some(parts[..45].to_vec()));
        relay.broadcasts = Some(stale.clone());
    }
    show.harness.run_for(17_000);
    show.assert_complete(65_000);
}
