//! One channel on 20 relays, and its viewers.

use std::ops::{Deref, DerefMut, RangeInclusive};
use std::time::Duration;

use gust_log::fixtures::derive_key;
use gust_log::{
    ChannelId, ControlRecord, Part, RaidNotice, Revocation, SecretKey, SessionKey, Signed,
    compute_min_serial, delegate_key,
};
use gust_net::client::{send_raid_notice, submit_record};
use gust_publisher::{Credentials, PublisherConfig};
use gust_testnet::{
    Client, NetworkConfig, Spool, Streamer, Task, TestNetwork, WatchOutcome, create_channel,
    run_watch,
};
use gust_viewer::{Playback, StartAt, ViewerConfig, ViewerEvent};
use gust_wire::{ArchiveMessage, LiveMessage, Message};

pub const RELAY_COUNT: usize = 20;
pub const SECOND: Duration = Duration::from_secs(1);
/// No test needs a viewer for longer.
const WATCH_TIMEOUT: Duration = Duration::from_secs(200);

pub type Viewer = Client<Task<WatchOutcome>>;

pub struct Channel {
    network: TestNetwork,
    pub identity: SecretKey,
    pub id: ChannelId,
}

impl Deref for Channel {
    type Target = TestNetwork;

    fn deref(&self) -> &TestNetwork {
        &self.network
    }
}

impl DerefMut for Channel {
    fn deref_mut(&mut self) -> &mut TestNetwork {
        &mut self.network
    }
}

impl Channel {
    pub fn start(seed: u64) -> Self {
        Self::start_with_relays(seed, RELAY_COUNT)
    }

    pub fn start_with_relays(seed: u64, relay_count: usize) -> Self {
        let config = NetworkConfig {
            seed,
            relay_count,
            domain_count: relay_count,
            bootstrap_count: relay_count.min(10),
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        network.wait_until(30 * SECOND, |network| {
            (0..relay_count).all(|index| network.get_relay(index).stats().has_all_broadcast_records)
        });
        let (identity, id) = create_channel(0);
        Self {
            network,
            identity,
            id,
        }
    }

    pub fn get_sequence(&self) -> u64 {
        self.now().unix_ms / 1000
    }

    pub fn list_ranks(&self) -> Vec<usize> {
        self.get_storage_order(0, self.id)
    }

    pub fn start_show(&mut self) -> Client<Streamer> {
        self.start_show_with(
            Credentials::Identity(self.identity.clone()),
            Spool::default(),
        )
    }

    pub fn start_show_with(&mut self, credentials: Credentials, spool: Spool) -> Client<Streamer> {
        let config = PublisherConfig::new(self.get_network().clone(), credentials);
        self.start_publisher_with(config, spool)
    }

    /// Starts `gust publish` again in the state directory of `earlier`.
    pub fn restart_show(&mut self, earlier: Client<Streamer>) -> Client<Streamer> {
        let spool = self.get_client(earlier).get_spool().clone();
        self.start_show_with(Credentials::Identity(self.identity.clone()), spool)
    }

    /// Lets `publisher` run for `seconds` more, and ends its show.
    pub fn finish_show(&mut self, publisher: Client<Streamer>, seconds: u64) {
        self.run_for_seconds(seconds);
        self.wait_until_saved(publisher);
    }

    pub fn export_key(&self) -> SessionKey {
        let (sequence, serial) = (
            self.get_sequence(),
            compute_min_serial(self.now().unix_ms, 0) + 1,
        );
        delegate_key(
            &self.identity,
            derive_key("exported", serial),
            sequence - 60..=sequence + 3600,
            serial,
            0,
        )
    }

    /// Revokes the key with which `publisher` has last signed.
    pub fn revoke_key(&mut self, publisher: Client<Streamer>) {
        let floor = self
            .list_parts(&[publisher])
            .last()
            .unwrap()
            .header
            .serial()
            + 1;
        let revocation = Signed::sign(
            Revocation {
                channel: self.id,
                floor,
            },
            &self.identity,
        );
        let (network, record) = (
            self.get_network().clone(),
            ControlRecord::Revocation(revocation),
        );
        self.run_task(async move {
            submit_record(&network, record, Default::default(), drop)
                .await
                .unwrap()
        });
    }

    /// Sends the viewers to the channel with the index 1, and returns the notice's sequence.
    pub fn send_raid(&mut self, publisher: Client<Streamer>) -> u64 {
        let key = self
            .get_client(publisher)
            .get_publisher()
            .session_key()
            .unwrap()
            .clone();
        let sequence = self.get_sequence() - 1;
        let notice = key.sign_record(RaidNotice {
            channel: self.id,
            delegation_hash: key.delegation.hash(),
            sequence,
            target: create_channel(1).1,
        });
        let network = self.get_network().clone();
        self.run_task(async move {
            send_raid_notice(&network, notice, Default::default())
                .await
                .unwrap()
        });
        sequence
    }

    /// Kills `publisher` between two parts, so that its spool has all that it signed.
    pub fn kill_publisher(&mut self, publisher: Client<Streamer>) {
        self.run_for(SECOND / 10);
        self.kill_process(publisher);
    }

    /// Stops `viewer` as a suspend does, which its connections do not survive.
    pub fn suspend_viewer(&mut self, viewer: Viewer) {
        self.pause_process(viewer);
        for (connection, _) in self.list_connections(viewer) {
            self.reset_connection(viewer, connection);
        }
    }

    /// Delays each part that `publisher` uploads from its spool, or with `None` drops it.
    pub fn delay_uploads(&mut self, publisher: Client<Streamer>, delay: Option<Duration>) {
        self.set_message_filter(publisher, move |_, message| match message {
            Message::Archive(ArchiveMessage::Store { .. }) => delay,
            _ => Some(Duration::ZERO),
        });
    }

    /// Makes the next `seconds` of the show a backlog that does not reach the relays, and returns its sequences.
    pub fn withhold_video(
        &mut self,
        publisher: Client<Streamer>,
        seconds: u64,
    ) -> RangeInclusive<u64> {
        let withheld = self.get_sequence() + 1..=self.get_sequence() + seconds;
        let sequences = withheld.clone();
        self.set_message_filter(publisher, move |_, message| match message {
            Message::Archive(ArchiveMessage::Store { part, .. })
            | Message::Live(LiveMessage::Part(part))
                if sequences.contains(&part.header.position.sequence) =>
            {
                None
            }
            _ => Some(Duration::ZERO),
        });
        self.run_for_seconds(seconds + 1);
        withheld
    }

    pub fn start_viewer(&mut self, playback: Playback, start: StartAt) -> Viewer {
        self.start_viewer_with(start, |config| config.playback = playback)
    }

    pub fn start_viewer_with(
        &mut self,
        start: StartAt,
        configure: impl FnOnce(&mut ViewerConfig),
    ) -> Viewer {
        let (mut config, id) = (self.configure_viewer(), self.id);
        configure(&mut config);
        self.spawn_task(run_watch(config, id, start, WATCH_TIMEOUT))
    }

    /// Returns what `publishers` have signed.
    pub fn list_parts(&self, publishers: &[Client<Streamer>]) -> Vec<Part> {
        let parts = publishers
            .iter()
            .flat_map(|&publisher| self.get_client(publisher).list_parts());
        parts.collect()
    }

    /// Waits for `viewer` to exit with `exit_code` within `timeout`.
    #[track_caller]
    pub fn wait_for_exit(
        &mut self,
        viewer: Viewer,
        timeout: Duration,
        exit_code: i32,
    ) -> WatchOutcome {
        let started_at = self.now().instant;
        let outcome = self.wait_for_task(viewer);
        let duration = self.now().instant - started_at;
        assert!(
            outcome.exit_code == Some(exit_code) && duration <= timeout,
            "exit code {:?} after {duration:?}\n{}",
            outcome.exit_code,
            describe_events(&outcome)
        );
        outcome
    }

    /// Checks that `viewer` exits 0 within `timeout`, and has played all parts of `publishers` and named no loss.
    #[track_caller]
    pub fn assert_complete(
        &mut self,
        viewer: Viewer,
        timeout: Duration,
        publishers: &[Client<Streamer>],
    ) -> WatchOutcome {
        let outcome = self.wait_for_exit(viewer, timeout, 0);
        assert_parts(&outcome, &self.list_parts(publishers));
        assert_eq!(list_losses(&outcome), [""; 0]);
        outcome
    }
}

#[track_caller]
pub fn assert_parts(outcome: &WatchOutcome, expected: &[Part]) {
    let parts = outcome.list_parts();
    assert!(
        parts == expected && !parts.is_empty(),
        "played {} of {} parts\n{}",
        parts.len(),
        expected.len(),
        describe_events(outcome)
    );
}

/// Returns the reasons of the gaps, except those between broadcasts.
pub fn list_losses(outcome: &WatchOutcome) -> Vec<&'static str> {
    let reasons = outcome.events.iter().filter_map(|(_, event)| match event {
        ViewerEvent::Gap(gap) => Some(gap.reason.as_str()),
        _ => None,
    });
    reasons.filter(|&reason| reason != "restart").collect()
}

/// Returns the time of each play, in Unix milliseconds.
pub fn list_play_times(outcome: &WatchOutcome) -> Vec<u64> {
    let plays = (outcome.events.iter()).filter(|(_, event)| matches!(event, ViewerEvent::Play(_)));
    plays.map(|(now, _)| now.unix_ms).collect()
}

pub fn describe_events(outcome: &WatchOutcome) -> String {
    let lines = outcome.events.iter().map(|(now, event)| match event {
        ViewerEvent::Play(play) if play.part.header.position.part > 0 => String::new(),
        ViewerEvent::Play(play) => format!("{} play {}\n", now.unix_ms, play.part.header.position),
        event => format!("{} {:.200}\n", now.unix_ms, format!("{event:?}")),
    });
    lines.collect()
}
