//! Runs a publisher with its disk and clock, and checks the log's invariants on every part.

use std::time::Duration;

use gust_log::*;
use gust_publisher::*;
use gust_wire::*;

use crate::network::{TestNetwork, get_channel, get_identity};

pub const PART_DURATION: Duration = Duration::from_millis(200);
pub const CHUNK_LENGTH: usize = 50_000;

/// Makes five copies suffice, for a test that counts links or uploads. Unlike a real relay, a scripted one that is linked
/// for a further copy does not fetch the earlier segments from the homes.
pub fn require_five_copies(config: &mut PublisherConfig) {
    config.uses_wide_storage = false;
}

pub struct Encoder {
    pub network: TestNetwork,
    pub config: PublisherConfig,
    pub publisher: Publisher,
    pub disk: MemoryDisk,
    /// The next reads of `disk` that fail.
    pub read_failure_count: usize,
    pub clock_offset_ms: i64,
    /// Time that the monotonic clock has not counted.
    pub suspended_duration: Duration,
    /// Of all runs.
    pub events: Vec<PublisherEvent>,
    pub parts: Vec<Part>,
    pub input: Vec<u8>,
    rng: fastrand::Rng,
}

impl Encoder {
    /// Starts a publisher that holds the identity key, on 20 relays in 5 domains.
    pub fn start() -> Self {
        Self::start_with(TestNetwork::new(20, 5), |_| {})
    }

    /// The same with [`require_five_copies`].
    pub fn start_with_five_copies() -> Self {
        Self::start_with(TestNetwork::new(20, 5), require_five_copies)
    }

    pub fn start_with(network: TestNetwork, configure: impl FnOnce(&mut PublisherConfig)) -> Self {
        let mut config = PublisherConfig::new(
            network.to_description(),
            Credentials::Identity(get_identity()),
        );
        // The scripted relays store no shards. `gust-testnet` tests those.
        config.uses_wide_storage = network.relays.len() < SHARD_COUNT;
        configure(&mut config);
        Self {
            publisher: Publisher::new(network.now, config.clone(), StoredState::default(), [0; 32]),
            network,
            config,
            disk: MemoryDisk::default(),
            read_failure_count: 0,
            clock_offset_ms: 0,
            suspended_duration: Duration::ZERO,
            events: Vec::new(),
            parts: Vec::new(),
            input: Vec::new(),
            rng: fastrand::Rng::with_seed(1),
        }
    }

    pub fn read_clocks(&self) -> Now {
        Now {
            instant: self.network.now.instant - self.suspended_duration,
            unix_ms: self
                .network
                .now
                .unix_ms
                .saturating_add_signed(self.clock_offset_ms),
        }
    }

    /// Kills the publisher and starts another from `self.disk` in the same instant.
    pub fn restart_publisher(&mut self) {
        self.restart_with_state(self.disk.load_state());
    }

    pub fn restart_with_state(&mut self, stored: gust_publisher::StoredState) {
        self.network.disconnect_client();
        let seed = std::array::from_fn(|_| self.rng.u8(..));
        self.publisher = Publisher::new(self.read_clocks(), self.config.clone(), stored, seed);
    }

    pub fn create_chunk(&mut self, length: usize) -> Chunk {
        let mut data = vec![0; length];
        self.rng.fill(&mut data);
        Chunk::from_bytes(data, self.read_clocks().instant)
    }

    pub fn push_chunk(&mut self, chunk: Chunk) {
        self.input.extend_from_slice(&chunk.data);
        self.publisher
            .push_chunk(self.read_clocks(), chunk)
            .unwrap();
        self.drain_output();
    }

    /// Offers 2 Mbit/s for `seconds`, as far as it is accepted.
    pub fn stream_for(&mut self, seconds: u64) {
        for _ in 0..seconds * 5 {
            if self.publisher.is_accepting_input() {
                let chunk = self.create_chunk(CHUNK_LENGTH);
                self.push_chunk(chunk);
            }
            self.run_for(PART_DURATION);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.network.now.instant + duration;
        while self.network.now.instant < deadline {
            let timeout = self
                .publisher
                .poll_timeout()
                .map_or(deadline, |timeout| timeout + self.suspended_duration);
            match self
                .network
                .poll_input(&mut self.publisher, timeout.min(deadline))
            {
                Some(input) => self.publisher.handle_input(self.read_clocks(), input),
                None => self.publisher.handle_timeout(self.read_clocks()),
            }
            self.drain_output();
            assert!(
                self.publisher
                    .poll_timeout()
                    .is_none_or(|timeout| timeout > self.read_clocks().instant)
            );
        }
    }

    /// Ends the input and waits for the result.
    pub fn finish_stream(&mut self) -> Option<Result<(), PublishError>> {
        self.publisher.finish(self.read_clocks());
        self.run_for(Duration::from_secs(60));
        self.get_result()
    }

    pub fn get_result(&self) -> Option<Result<(), PublishError>> {
        match self.events.last()? {
            PublisherEvent::Stopped(result) => Some(*result),
            _ => None,
        }
    }

    /// Ends the input, and asserts that exactly the input was signed and that all of it is saved.
    #[track_caller]
    pub fn assert_lossless_finish(&mut self) {
        assert_eq!(self.finish_stream(), Some(Ok(())));
        let payloads: Vec<&[u8]> = self.parts.iter().map(|part| &*part.payload).collect();
        assert!(
            payloads.concat() == self.input,
            "the signed bytes differ from the input"
        );
        assert!(self.parts.last().unwrap().header.flags.is_end);
        for part in &self.parts {
            assert!(
                self.network.count_copies(part.header.position) >= 5,
                "{}",
                part.header.position
            );
        }
        assert!(self.disk.load_state().segments.is_empty());
    }

    /// Ends the input, and asserts that all of it is saved, and that the spool keeps the segments that are not spread.
    #[track_caller]
    pub fn assert_unspread_finish(&mut self) {
        let result = self.finish_stream();
        let expected = PublishError::NotSpread {
            kept_count: self.disk.load_state().segments.len(),
            dropped_count: 0,
        };
        assert_eq!(result, Some(Err(expected)));
    }

    pub fn list_warnings(&self) -> Vec<PublisherWarning> {
        let to_warning = |event: &PublisherEvent| match event {
            PublisherEvent::Warning(warning) => Some(*warning),
            _ => None,
        };
        self.events.iter().filter_map(to_warning).collect()
    }

    /// Returns the indices of the successive push homes.
    pub fn list_push_homes(&self) -> Vec<usize> {
        let to_index = |event: &PublisherEvent| {
            self.network.relays.iter().position(|relay| {
                *event == PublisherEvent::PushHomeChanged(relay.advertisement.id())
            })
        };
        self.events.iter().filter_map(to_index).collect()
    }

    fn drain_output(&mut self) {
        while let Some(request) = self.publisher.poll_disk_request() {
            if let Some(mut response) = self.disk.execute_request(request) {
                if self.read_failure_count > 0 {
                    self.read_failure_count -= 1;
                    (response.parts, response.has_failed) = (Vec::new(), true);
                }
                self.publisher
                    .handle_disk_response(self.read_clocks(), response);
            }
        }
        while let Some(event) = self.publisher.poll_event() {
            if let PublisherEvent::Published(part) = &event {
                self.check_part(part);
                self.parts.push(part.clone());
            }
            self.events.push(event);
        }
    }

    fn check_part(&self, part: &Part) {
        ChannelVerifier::new(get_channel())
            .verify_part(part.clone())
            .unwrap();
        let header = &part.header;
        assert!(
            header.position.sequence * 1000 <= self.network.now.unix_ms + 500,
            "the sequence is ahead of true time by more than the clock tolerance"
        );
        let Some(Part {
            header: previous, ..
        }) = self.parts.last()
        else {
            return;
        };
        if header.is_broadcast_start() {
            assert!(
                header.position.sequence > previous.position.sequence,
                "a sequence was reused"
            );
        } else {
            assert_eq!(previous.check_continuity(header), Continuity::Linked);
        }
    }
}
