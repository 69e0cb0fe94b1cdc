//! A correct run of one channel and one viewer, which tests then edit.

use gust_check::*;

pub const CHANNEL: ChannelRank = 1;
pub const KEY: KeySerial = 10;
pub const RELAY_COUNT: RelayIndex = 6;
pub const PARTS_PER_SEGMENT: i64 = 5;
pub const PART_DURATION: Time = SECOND / PARTS_PER_SEGMENT;
pub const PART_COUNT: i64 = 60 * PARTS_PER_SEGMENT;
/// From the offer of a part to its play, and from the end of a segment to its save.
pub const DELIVERY_DELAY: Time = 100 * MILLISECOND;

pub struct Run {
    pub setup: Setup,
    pub records: Vec<(Time, Record)>,
    pub viewer_info: SessionInfo,
    pub viewer_records: Vec<(Time, ViewerRecord)>,
    pub other_sessions: Vec<SessionLog>,
}

/// Returns the streamer's signature of part number `index`. Its sequence is the second of its capture.
pub fn build_sign(index: i64) -> Sign {
    let position = Position {
        sequence: (index / PARTS_PER_SEGMENT) as u64,
        part: (index % PARTS_PER_SEGMENT) as u32,
    };
    let [payload, header, previous] = [5000, 1000, 999].map(|base| Digest(base + index as u64));
    Sign {
        channel: CHANNEL,
        author: Author::Streamer,
        session_key: Digest::default(),
        part: Part {
            position,
            key: KEY,
            payload,
            header,
            previous,
        },
        capture_time: index * PART_DURATION,
        signed_capture_time: index * PART_DURATION,
        length: 1000,
        is_last: index % PARTS_PER_SEGMENT == PARTS_PER_SEGMENT - 1,
        is_discontinuity: index == 0,
        is_end: false,
    }
}

/// Returns a second encoder's signature at the position of part number `index`.
pub fn build_rival(index: i64) -> Sign {
    let sign = build_sign(index);
    Sign {
        author: Author::Duplicate,
        part: Part {
            payload: Digest(1),
            header: Digest(2),
            ..sign.part
        },
        ..sign
    }
}

pub fn get_offer_time(index: i64) -> Time {
    (index + 1) * PART_DURATION
}

pub fn get_play_time(index: i64) -> Time {
    get_offer_time(index) + DELIVERY_DELAY
}

pub fn target_relays(relays: &[RelayIndex]) -> Targets {
    Targets {
        relays: relays.to_vec(),
        sessions: Vec::new(),
    }
}

impl Run {
    /// Relay n is in domain n % 3. Relay 5 is at site 1, and everything else at site 0.
    pub fn new() -> Self {
        let relays = (0..RELAY_COUNT).map(|index| RelayInfo {
            site: (index == 5).into(),
            domain: format!("d{}", index % 3),
            cores: 1.0,
            start_time: 0,
        });
        let setup = Setup {
            name: "test".into(),
            backend: "fixture".into(),
            seed: 0,
            // Its segments have three acks, so that a test can destroy them all. `copies` restores the default.
            criteria: Criteria {
                copy_max_s: 120.0,
                ..Criteria::default()
            },
            goals: Goals::default(),
            warmup_end_time: 0,
            load_end_time: 60 * SECOND,
            end_time: 72 * SECOND,
            retention: 7200 * SECOND,
            uses_wide_storage: true,
            offer_duration: PART_DURATION,
            clock_error: 0,
            clock_uncertainty: 0,
            sites: vec!["north".into(), "south".into()],
            relays: relays.collect(),
            channels: vec![
                ChannelInfo {
                    site: 0,
                    mbit_s: 2.0,
                    witnesses: vec![0, 1, 2],
                    storage_relays: (0..20).map(|relay| (relay, Time::MIN..Time::MAX)).collect()
                };
                2
            ],
            seed_relays: Vec::new(),
            watched_channel_count: 2,
            session_weights: Vec::new(),
            link_mbit_s: vec![20.0],
            rendition_factors: vec![1.0],
        };
        let viewer_info = SessionInfo {
            channel: CHANNEL,
            join_time: SECOND,
            bootstrap_relays: vec![3, 4],
            ..SessionInfo::default()
        };
        let mut run = Self {
            setup,
            records: Vec::new(),
            viewer_info,
            viewer_records: Vec::new(),
            other_sessions: Vec::new(),
        };
        run.add_record(
            0,
            Record::Delegate {
                session_key: Digest::default(),
                channel: CHANNEL,
                key: KEY,
                first_sequence: 0,
                last_sequence: 99,
                expiry_time: 100 * SECOND,
            },
        );
        (0..PART_COUNT).for_each(|index| run.add_part(index));
        run.add_viewer_record(get_play_time(4), ViewerRecord::State(ViewerState::Live));
        run
    }

    fn add_part(&mut self, index: i64) {
        let (sign, channel, time) = (build_sign(index), CHANNEL, get_play_time(index));
        self.add_record(
            get_offer_time(index),
            Record::Offer {
                channel,
                capture_time: sign.capture_time,
                length: sign.length,
            },
        );
        self.add_record(get_offer_time(index), Record::Sign(sign));
        if time > self.viewer_info.join_time {
            self.add_viewer_record(time, ViewerRecord::Play(sign.part));
        }
        if sign.is_last {
            let (sequence, header) = (sign.part.position.sequence, sign.part.header);
            let relays = Vec::from_iter(0..20);
            self.add_record(time, Record::Holders { channel, relays });
            (0..3).for_each(|relay| {
                self.add_record(
                    time,
                    Record::Ack {
                        relay,
                        channel,
                        sequence,
                        header,
                    },
                )
            });
            self.add_record(time, Record::Saved { channel, sequence });
            self.add_record(
                time,
                Record::StreamerTraffic {
                    channel,
                    bytes: 6000,
                },
            );
        }
    }

    pub fn add_record(&mut self, time: Time, record: Record) {
        self.records.push((time, record));
    }

    pub fn add_viewer_record(&mut self, time: Time, record: ViewerRecord) {
        self.viewer_records.push((time, record));
    }

    pub fn add_fault(&mut self, start_s: Time, end_s: Option<Time>, kind: FaultKind) {
        self.add_record(
            start_s * SECOND,
            Record::Fault(Box::new(Fault {
                kind,
                end_time: end_s.map(|end_s| end_s * SECOND),
            })),
        );
    }

    pub fn remove_plays(&mut self, indices: std::ops::Range<i64>) {
        let removed: Vec<_> = indices
            .map(|index| ViewerRecord::Play(build_sign(index).part))
            .collect();
        self.viewer_records
            .retain(|(_, record)| !removed.contains(record));
    }

    pub fn replace_play(&mut self, index: i64, part: Part) {
        self.remove_plays(index..index + 1);
        self.add_viewer_record(get_play_time(index), ViewerRecord::Play(part));
    }

    /// Makes the viewer play nothing from `time` on, and report `state`.
    pub fn stop_viewer(&mut self, time: Time, state: ViewerState) {
        self.viewer_records
            .retain(|&(record_time, _)| record_time < time);
        self.add_viewer_record(time, ViewerRecord::State(state));
    }

    pub fn build_history(&self) -> History {
        let mut viewer_records = self.viewer_records.clone();
        viewer_records.sort_by_key(|&(time, _)| time);
        let mut session = SessionLog::new(self.viewer_info.clone());
        viewer_records
            .into_iter()
            .for_each(|(time, record)| session.record(time, record));
        History {
            records: self.records.clone(),
            sessions: [vec![session], self.other_sessions.clone()].concat(),
        }
    }

    pub fn check_history(&self) -> Report {
        check_history(&self.setup, self.build_history())
    }

    #[track_caller]
    pub fn assert_passes(&self) -> Report {
        let report = self.check_history();
        assert!(report.passed, "{report}");
        report
    }

    /// Asserts that the run fails with a violation of `property` whose message contains `text`.
    #[track_caller]
    pub fn assert_violates(&self, property: Property, text: &str) -> Report {
        let report = self.check_history();
        let has_violation = report
            .violations
            .iter()
            .any(|violation| violation.property == property && violation.message.contains(text));
        assert!(
            has_violation && !report.passed,
            "expected {property:?} with {text:?}:\n{report}"
        );
        report
    }

    #[track_caller]
    pub fn assert_holds(&self, property: Property) {
        let report = self.check_history();
        assert!(
            report
                .violations
                .iter()
                .all(|violation| violation.property != property),
            "{report}"
        );
    }
}
