//! Records what publishers send and viewers receive, and checks the promises against that record.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Bound::Excluded;
use std::ops::RangeInclusive;

use super::*;

const MAX_LIVE_LAG_MS: u64 = 5000;
/// Allowed scheduling delay between the computation of `lag_ms` and of `time_ms`.
const LAG_TOLERANCE_MS: u64 = 1000;

/// Sequence and part index.
type Position = (u64, u64);

#[track_caller]
pub fn get_number(event: &Value, field: &str) -> u64 {
    event[field]
        .as_u64()
        .unwrap_or_else(|| panic!("{event} lacks the number {field}"))
}

fn get_position(event: &Value) -> Position {
    (get_number(event, "sequence"), get_number(event, "part"))
}

fn get_gap_range(event: &Value) -> RangeInclusive<Position> {
    let first_part = event["first_part"].as_u64().unwrap_or(0);
    let last_part = event["last_part"].as_u64().unwrap_or(u64::MAX);
    (get_number(event, "first_sequence"), first_part)
        ..=(get_number(event, "last_sequence"), last_part)
}

/// Removes the `length` bytes of `event` from the front of `bytes`.
#[track_caller]
fn take_payload<'a>(bytes: &mut &'a [u8], event: &Value) -> &'a [u8] {
    bytes
        .split_off(..get_number(event, "length") as usize)
        .unwrap_or_else(|| panic!("no payload for {event}"))
}

/// One run of `gust publish --input -`, with the bytes that it was given.
pub struct Broadcast {
    pub process: Process,
    pub input: Vec<u8>,
    /// What an earlier run left unsaved in the spool, which this one must save too.
    pub spooled_sequences: BTreeSet<u64>,
}

struct PublishedPart<'a> {
    payload: &'a [u8],
    time_ms: u64,
}

impl Broadcast {
    /// Publishes `seconds` of bytes that are unique to `name`, in real time.
    pub fn start(cluster: &Cluster, name: &str, key_options: &str, seconds: usize) -> Self {
        let seed = name
            .bytes()
            .fold(0u64, |seed, byte| seed.wrapping_mul(257) ^ u64::from(byte));
        let input = generate_bytes(seed, seconds * BYTES_PER_SECOND);
        let mut broadcast = Self::start_unfed(cluster, name, key_options, input);
        broadcast
            .process
            .feed_stdin(&broadcast.input, BYTES_PER_SECOND);
        broadcast
    }

    /// The caller writes `input` to the process.
    pub fn start_unfed(cluster: &Cluster, name: &str, key_options: &str, input: Vec<u8>) -> Self {
        let line = format!("publish --input - {key_options}");
        Self {
            process: cluster.spawn_client(name, &split_arguments(&line)),
            input,
            spooled_sequences: BTreeSet::new(),
        }
    }

    fn read_parts(&self) -> BTreeMap<Position, PublishedPart<'_>> {
        let mut input = &self.input[..];
        let events = self.process.read_events("published");
        let parts = events.iter().map(|event| {
            let (payload, time_ms) = (
                take_payload(&mut input, event),
                get_number(event, "time_ms"),
            );
            (get_position(event), PublishedPart { payload, time_ms })
        });
        parts.collect()
    }

    pub fn read_sequences(&self, event_name: &str) -> BTreeSet<u64> {
        let events = self.process.read_events(event_name);
        events
            .iter()
            .map(|event| get_number(event, "sequence"))
            .collect()
    }

    /// Fetches every published sequence into `recording.gust`.
    #[track_caller]
    pub fn fetch_recording(&self, cluster: &Cluster, channel: &str) {
        let sequences = self.read_sequences("published");
        let (first, last) = (sequences.first().unwrap(), sequences.last().unwrap());
        let range = format!("--from {first} --to {last}");
        run_gust(
            cluster,
            &format!("fetch {channel} --network network.toml {range} --output recording.gust"),
        );
    }

    /// P4: every segment has receipts from three true domains, and a cold client gets the input.
    #[track_caller]
    pub fn check_saved(&mut self, cluster: &Cluster, channel: &str) {
        assert_eq!(self.process.wait_for_exit(), Some(0));
        assert_eq!(
            self.read_sequences("saved"),
            &self.read_sequences("published") | &self.spooled_sequences
        );
        for event in self.process.read_events("saved") {
            let receipts = event["receipts"].as_array().unwrap().iter();
            let domains: BTreeSet<_> = receipts
                .map(|receipt| &cluster.relays[cluster.find_relay(&receipt["relay"])].domain)
                .collect();
            assert!(domains.len() >= 3, "P4: {event}");
        }
        self.fetch_recording(cluster, channel);
        run_gust(
            cluster,
            &format!("verify recording.gust --channel {channel} --output payload"),
        );
        let payload = fs::read(cluster.path("payload")).unwrap();
        assert!(
            payload == self.input,
            "P4: the fetched payload differs from the input"
        );
    }
}

/// Starts `gust watch CHANNEL OPTIONS` on the cluster's channel.
pub fn start_viewer(cluster: &Cluster, name: &str, options: &str) -> Process {
    cluster.spawn_viewer(name, &split_arguments(options))
}

/// Starts a viewer that contacts only the relay at `index`, and returns it with its name.
pub fn start_pinned_viewer(cluster: &Cluster, index: usize) -> (String, Process) {
    let name = format!("pinned-{index}");
    let viewer = start_viewer(cluster, &name, &pin_to_relay(cluster, index));
    (name, viewer)
}

/// A snapshot of the events and output of the viewer called `name`.
pub struct ViewerRecord {
    name: String,
    pub events: Vec<Value>,
    pub output: Vec<u8>,
}

impl ViewerRecord {
    pub fn read(cluster: &Cluster, name: &str) -> Self {
        let text = fs::read_to_string(cluster.path(&format!("{name}.jsonl"))).unwrap();
        let lines = text
            .split_inclusive('\n')
            .filter(|line| line.ends_with('\n'));
        Self {
            name: name.to_owned(),
            events: lines
                .map(|line| serde_json::from_str(line).unwrap())
                .collect(),
            output: fs::read(cluster.path(&format!("{name}.out"))).unwrap(),
        }
    }

    pub fn list_states(&self) -> Vec<&str> {
        self.events
            .iter()
            .filter_map(|event| event["state"].as_str())
            .collect()
    }

    /// Returns the index of the first event that plays bytes of `broadcast`.
    pub fn find_first_play(&self, broadcast: &Broadcast) -> Option<usize> {
        let (parts, mut output) = (broadcast.read_parts(), &self.output[..]);
        self.events.iter().position(|event| {
            event["event"] == "play"
                && (output.split_off(..get_number(event, "length") as usize))
                    .zip(parts.get(&get_position(event)))
                    .is_some_and(|(played, part)| !played.is_empty() && played == part.payload)
        })
    }

    /// Checks the promises that hold with or without an honest path.
    pub fn check_safety(&self, broadcasts: &[&Broadcast]) -> &Self {
        let parts = broadcasts
            .iter()
            .flat_map(|broadcast| broadcast.read_parts())
            .collect();
        self.check_authenticity(&parts);
        self.check_order(&parts);
        self.check_lag(&parts);
        self
    }

    /// P1: the output consists of the published bytes of each played position.
    fn check_authenticity(&self, parts: &BTreeMap<Position, PublishedPart>) {
        let (name, mut output, mut state) = (&self.name, &self.output[..], "");
        for event in &self.events {
            state = event["state"].as_str().unwrap_or(state);
            if event["event"] == "play" {
                let expected = parts.get(&get_position(event)).map(|part| part.payload);
                assert!(
                    expected == Some(take_payload(&mut output, event)),
                    "P1: {name} output unpublished bytes at {event}"
                );
                assert_ne!(state, "compromised", "P3: {name} played {event}");
            }
        }
        assert!(
            state != "ended" || output.is_empty(),
            "P1: {name} output bytes without a play event"
        );
    }

    /// P2: positions ascend, each skipped part is in an earlier gap, and no gap is played.
    fn check_order(&self, parts: &BTreeMap<Position, PublishedPart>) {
        let (name, mut gaps, mut previous) = (&self.name, Vec::new(), None);
        for event in &self.events {
            if event["event"] == "gap" {
                gaps.push(get_gap_range(event));
            } else if event["event"] == "play" {
                let position = get_position(event);
                let is_in_gap = |position| gaps.iter().any(|gap| gap.contains(&position));
                assert!(!is_in_gap(position), "P2: {name} played a gap: {event}");
                if let Some(previous) = previous.replace(position) {
                    assert!(previous < position, "P2: {name} replayed {event}");
                    for (skipped, _) in parts.range((Excluded(previous), Excluded(position))) {
                        assert!(is_in_gap(*skipped), "P2: {name} skipped {skipped:?}");
                    }
                }
            }
        }
    }

    /// P5a: while the state is `live`, the newest output was signed at most 5 s ago.
    fn check_lag(&self, parts: &BTreeMap<Position, PublishedPart>) {
        let (name, mut state, mut published_ms) = (&self.name, "", 0);
        let mut max_lag_ms = 0;
        for (index, event) in self.events.iter().enumerate() {
            let time_ms = get_number(event, "time_ms");
            let previous_state = state;
            state = event["state"].as_str().unwrap_or(state);
            if previous_state == "live" || state == "live" {
                let lag_ms = time_ms.saturating_sub(published_ms);
                max_lag_ms = max_lag_ms.max(lag_ms);
                assert!(
                    lag_ms <= MAX_LIVE_LAG_MS,
                    "P5a: {name} is live at a lag of {lag_ms} ms: {}",
                    Value::from(
                        &self.events[index.saturating_sub(4)..self.events.len().min(index + 5)]
                    )
                );
            }
            if event["event"] == "play" {
                published_ms = parts[&get_position(event)].time_ms;
                let lag_ms = time_ms.saturating_sub(published_ms);
                assert!(
                    lag_ms <= get_number(event, "lag_ms") + LAG_TOLERANCE_MS,
                    "{name} understates a lag of {lag_ms} ms: {event}"
                );
            }
        }
        if !self.list_states().contains(&"stalled") {
            let [lag, limit] = [max_lag_ms, MAX_LIVE_LAG_MS].map(Duration::from_millis);
            report_duration("the lag while live", lag, limit);
        }
    }

    /// P5b: the viewer became live, and stayed so until the signed end.
    #[track_caller]
    pub fn check_always_live(&self) -> &Self {
        let states = self.list_states();
        let later_states = states.iter().skip_while(|state| **state != "live");
        assert!(
            later_states.eq(&["live", "ended"]),
            "P5b: {} was {states:?}",
            self.name
        );
        self
    }

    #[track_caller]
    pub fn check_output(&self, expected: &[u8]) -> &Self {
        let (name, length) = (&self.name, self.output.len());
        assert!(
            self.output == expected,
            "{name} output {length} bytes that differ from the expected {}",
            expected.len()
        );
        self
    }

    /// On an honest cluster, no relay may be reported.
    #[track_caller]
    pub fn check_no_rejection(&self) -> &Self {
        assert_eq!(
            self.events
                .iter()
                .find(|event| event["event"] == "rejected"),
            None
        );
        self
    }
}
