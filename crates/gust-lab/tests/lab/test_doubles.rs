//! `gust-lab relay` and `gust-lab equivocate`, against a publisher and a viewer on real sockets.

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use gust_log::fixtures::{create_relay, create_session_key, derive_key};
use gust_log::{Rejection, SessionKey};
use gust_net::DriverOptions;
use gust_net::client::{Publication, Watcher};
use gust_net::files::{RelayKeyFile, TomlFile};
use gust_publisher::{Credentials, PublisherConfig};
use gust_relay::{RelayAddresses, RelayConfig};
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::{Admission, FrameError, Network};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn spawn_lab(directory: &Path, arguments: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gust-lab"));
    command.current_dir(directory).args(arguments.split(' '));
    command
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap()
}

/// Starts a network of one malicious relay, and writes its network file.
async fn start_relay(directory: &Path, behaviours: &str) -> (Child, Network) {
    let authority = derive_key("authority", 0);
    let (secret_key, advertisement) = create_relay(&authority, 0, "a", 100);
    let loopback = "127.0.0.1:0".parse().unwrap();
    let config = RelayConfig {
        listen: loopback,
        admin_listen: loopback,
        ..RelayConfig::default()
    };
    let mut network = Network {
        authorities: [authority.public_key()].into(),
        admission: Admission::Open,
        bootstrap: Vec::new(),
        ..Network::default()
    };
    config.write_file(&directory.join("relay.toml")).unwrap();
    RelayKeyFile { secret_key }
        .write_file(&directory.join(&config.key))
        .unwrap();
    advertisement
        .certificate
        .write_file(&directory.join(&config.certificate))
        .unwrap();
    network
        .write_file(&directory.join(&config.network))
        .unwrap();

    let mut relay = spawn_lab(
        directory,
        &format!("relay --config relay.toml --behaviours {behaviours}"),
    );
    let line = BufReader::new(relay.stdout.take().unwrap())
        .lines()
        .next_line()
        .await
        .unwrap()
        .unwrap();
    let addresses: RelayAddresses = serde_json::from_str(&line).unwrap();
    network.bootstrap.push(addresses.address.parse().unwrap());
    network.write_file(&directory.join("client.toml")).unwrap();
    (relay, network)
}

/// Publishes small parts in the background, and returns the key and a viewer of the channel.
fn start_channel(network: &Network) -> (SessionKey, Watcher) {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let key = create_session_key(
        &derive_key("streamer", 0),
        now_s * 1000,
        now_s - 60..=now_s + 600,
    );
    let config = PublisherConfig::new(network.clone(), Credentials::Session(key.clone()));
    let mut publication = Publication::open(config, None, DriverOptions::default()).unwrap();
    tokio::spawn(async move {
        let mut interval = tokio::time::interval(Duration::from_millis(200));
        loop {
            tokio::select! {
                _ = publication.next_event() => {}
                _ = interval.tick() => {
                    let chunk = gust_publisher::Chunk::from_bytes(vec![0], publication.now().instant);
                    publication.push_chunk(chunk).unwrap();
                }
            }
        }
    });
    let mut watcher = Watcher::new(ViewerConfig::new(network)).unwrap();
    watcher.watch(key.delegation.channel, StartAt::Live);
    (key, watcher)
}

async fn wait_for_event(
    watcher: &mut Watcher,
    is_expected: impl Fn(&ViewerEvent) -> bool,
) -> ViewerEvent {
    let find_event = async {
        loop {
            let event = watcher.next_event().await;
            if is_expected(&event) {
                return event;
            }
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, find_event)
        .await
        .unwrap()
}

#[tokio::test]
async fn altering_relay_is_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let (_relay, network) = start_relay(directory.path(), "alter,withhold").await;
    let (_, mut watcher) = start_channel(&network);
    let event = wait_for_event(&mut watcher, |event| {
        matches!(event, ViewerEvent::Play(_) | ViewerEvent::Rejected { .. })
    })
    .await;
    assert!(
        matches!(
            event,
            ViewerEvent::Rejected {
                reason: Rejection::AlteredPayload | Rejection::BadSignature,
                ..
            }
        ),
        "{event:?}"
    );
}

#[tokio::test]
async fn invalid_frames_are_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let (_relay, network) = start_relay(directory.path(), "malformed --share 0.2").await;
    let (key, _) = start_channel(&network);
    // A viewer bans the relay for its first invalid message, which may be of another kind.
    let watch_until_invalid_frame = async || loop {
        let mut watcher = Watcher::new(ViewerConfig::new(&network)).unwrap();
        watcher.watch(key.delegation.channel, StartAt::Live);
        let event = wait_for_event(&mut watcher, |event| {
            matches!(event, ViewerEvent::Rejected { .. })
        })
        .await;
        if matches!(event, ViewerEvent::Rejected { reason, .. } if reason == FrameError::Malformed.into())
        {
            break;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, watch_until_invalid_frame())
        .await
        .unwrap();
}

#[tokio::test]
async fn equivocation_marks_the_channel() {
    let directory = tempfile::tempdir().unwrap();
    let (_relay, network) = start_relay(directory.path(), "alter --share 0").await;
    let (key, mut watcher) = start_channel(&network);
    key.write_file(&directory.path().join("session.key"))
        .unwrap();
    wait_for_event(&mut watcher, |event| {
        *event == ViewerEvent::State(ViewerState::Live)
    })
    .await;
    let mut encoder = spawn_lab(
        directory.path(),
        "equivocate --network client.toml --session-key session.key",
    );
    assert!(encoder.wait().await.unwrap().success());
    wait_for_event(&mut watcher, |event| {
        *event == ViewerEvent::State(ViewerState::Compromised)
    })
    .await;
}
