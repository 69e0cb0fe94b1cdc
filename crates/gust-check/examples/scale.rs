//! Measures the checker on a synthetic history of the design target: 30,000 channels and
//! 1.5 million viewers for 70 s. It needs about 8 GB of memory.

use std::time::Instant;

use gust_check::*;
use rayon::prelude::*;

const CHANNEL_COUNT: u32 = 30_000;
const VIEWER_COUNT: u32 = 1_500_000;
const RELAY_COUNT: u32 = 6_000;
const PART_COUNT: u32 = 350;
const PART_DURATION: Time = 200 * MILLISECOND;

fn main() {
    let start = Instant::now();
    let sessions = (0..VIEWER_COUNT)
        .into_par_iter()
        .map(record_session)
        .collect();
    let mut history = History {
        records: Vec::new(),
        sessions,
    };
    (1..=CHANNEL_COUNT).for_each(|channel| record_channel(&mut history, channel));
    println!("recorded in {:.1?}", start.elapsed());

    let start = Instant::now();
    let report = check_history(&build_setup(), history);
    println!(
        "{report}\nchecked {} plays in {:.1?}",
        report.properties[0].check_count,
        start.elapsed()
    );
}

fn build_sign(channel: ChannelRank, index: u32) -> Sign {
    let id = u64::from(channel) << 32 | u64::from(index);
    let position = Position {
        sequence: (index / 5).into(),
        part: index % 5,
    };
    Sign {
        channel,
        author: Author::Streamer,
        signed_capture_time: 0,
        session_key: Digest::default(),
        part: Part {
            position,
            key: 1,
            payload: Digest(id),
            header: Digest(id + 1),
            previous: Digest(id),
        },
        capture_time: Time::from(index) * PART_DURATION,
        length: 50_000,
        is_last: position.part == 4,
        is_discontinuity: index == 0,
        is_end: false,
    }
}

fn record_channel(history: &mut History, channel: ChannelRank) {
    history.record(
        0,
        Record::Delegate {
            session_key: Digest::default(),
            channel,
            key: 1,
            first_sequence: 0,
            last_sequence: 99,
            expiry_time: 100 * SECOND,
        },
    );
    for sign in (0..PART_COUNT).map(|index| build_sign(channel, index)) {
        let Sign {
            capture_time,
            length,
            part,
            ..
        } = sign;
        let (time, sequence) = (capture_time + PART_DURATION, part.position.sequence);
        history.record(
            time,
            Record::Offer {
                channel,
                capture_time,
                length,
            },
        );
        history.record(time, Record::Sign(sign));
        if sign.is_last {
            let relays = Vec::from_iter(0..5);
            history.record(time, Record::Holders { channel, relays });
            (0..5).for_each(|relay| {
                history.record(
                    time,
                    Record::Ack {
                        relay,
                        channel,
                        sequence,
                        header: part.header,
                    },
                )
            });
            history.record(time, Record::Saved { channel, sequence });
        }
    }
}

fn record_session(session: SessionIndex) -> SessionLog {
    // Ranks that are uniform on a logarithmic scale follow Zipf's law with exponent 1.
    let channel =
        f64::from(CHANNEL_COUNT).powf(f64::from(session) / f64::from(VIEWER_COUNT)) as ChannelRank;
    let bootstrap_relays = (0..5)
        .map(|offset| (session + offset) % RELAY_COUNT)
        .collect();
    let mut log = SessionLog::new(SessionInfo {
        session,
        client: session,
        channel,
        bootstrap_relays,
        ..SessionInfo::default()
    });
    for index in 0..PART_COUNT {
        let sign = build_sign(channel, index);
        let time = sign.capture_time + 2 * PART_DURATION;
        log.record(time, ViewerRecord::Play(sign.part));
        if index == 0 {
            log.record(time, ViewerRecord::State(ViewerState::Live));
        }
    }
    log
}

fn build_setup() -> Setup {
    let load_end_time = Time::from(PART_COUNT) * PART_DURATION;
    Setup {
        name: "scale".into(),
        backend: "synthetic".into(),
        seed: 0,
        criteria: Criteria::default(),
        goals: Goals::default(),
        warmup_end_time: 0,
        load_end_time,
        end_time: load_end_time + SECOND,
        retention: 7200 * SECOND,
        uses_wide_storage: true,
        offer_duration: PART_DURATION,
        clock_error: 0,
        clock_uncertainty: 0,
        sites: vec!["site".into()],
        relays: (0..RELAY_COUNT)
            .map(|index| RelayInfo {
                site: 0,
                domain: index.to_string(),
                cores: 1.0,
                start_time: 0,
            })
            .collect(),
        channels: vec![
            ChannelInfo {
                site: 0,
                storage_relays: (0..20).map(|relay| (relay, Time::MIN..Time::MAX)).collect(),
                witnesses: Vec::new(),
                mbit_s: 2.0
            };
            CHANNEL_COUNT as usize
        ],
        seed_relays: Vec::new(),
        watched_channel_count: CHANNEL_COUNT as usize,
        session_weights: Vec::new(),
        link_mbit_s: vec![20.0],
        rendition_factors: vec![1.0],
    }
}
