//! Times `gust directory serve` with 30,000 live channels on 6,000 relays.
//!
//! The directory is a real process. The relays are scripts behind real TLS listeners, which sign what real
//! publishers would, and answer after the delay of a 100 ms path.

#[allow(dead_code, reason = "the benchmark uses part of the test harness")]
#[path = "../tests/cli/harness.rs"]
mod harness;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use gust_log::fixtures::{
    create_broadcast_record, create_relay, create_session_key, create_stream, derive_key,
};
use gust_log::{
    Advertisement, BroadcastRecord, BroadcastState, ChannelAttribute, ChannelId, ChannelProfile,
    ControlRecord, DirectoryListing, HOME_COUNT, ListedChannel, PartHeader, Position, RankKey,
    RelayAdvertisement, SessionKey, Signed, SignedHeader, compute_rank_order,
};
use gust_net::files::TomlFile;
use gust_transport::{Buffers, Clock, Connection, OutgoingFrame, SystemClock, tls};
use gust_wire::{
    ChannelReport, Contact, DirectoryMessage, ListingPage, MAX_LISTING_CHANGE_COUNT, Message,
    Network, Priority, RelayQuery, SessionMessage, Welcome,
};
use harness::{Process, read_memory_kb, request_path, wait_until};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const CHANNEL_COUNT: u64 = 30_000;
const RELAY_COUNT: u64 = 6000;
const ROUND_TRIP: Duration = Duration::from_millis(100);
const WEIGHT_MBIT: u32 = 100;
/// Covers three surveys.
const LOAD_DURATION: Duration = Duration::from_secs(75);

static SENT_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Channel {
    listed: ListedChannel,
    key: SessionKey,
    head: Mutex<SignedHeader>,
    viewer_count: u32,
}

/// Both lists are sorted by ID.
struct Script {
    relays: Vec<Advertisement>,
    channels: Vec<Channel>,
}

#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
    let authority = derive_key("authority", 0);
    let mut listeners = Vec::new();
    for index in 0..RELAY_COUNT {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let (key, relay) = create_relay(&authority, index, &format!("d{index}"), WEIGHT_MBIT);
        let content = RelayAdvertisement {
            address: listener.local_addr()?.to_string().into(),
            ..relay.content().clone()
        };
        listeners.push((listener, Signed::sign(content, &key), key));
    }
    let mut relays = Vec::from_iter(listeners.iter().map(|(_, relay, _)| relay.clone()));
    relays.sort_by_key(|relay| relay.id());
    let network = Network {
        authorities: [authority.public_key()].into(),
        bootstrap: relays[..16]
            .iter()
            .map(|it| Contact::from_relay(it))
            .collect(),
        ..Network::default()
    };
    let rank_keys = Vec::from_iter(
        relays
            .iter()
            .map(|it| RankKey::from(it.certificate.content())),
    );
    let create_channel = |index| create_channel(index, &network, &relays, &rank_keys);
    let mut channels = Vec::from_iter((0..CHANNEL_COUNT).map(create_channel));
    channels.sort_by_key(|channel| channel.listed.record.channel);
    let script = Arc::new(Script { relays, channels });
    for (listener, relay, key) in listeners {
        let (script, config) = (script.clone(), tls::build_relay_server_config(&key));
        tokio::spawn(async move {
            while let Ok(stream) = listener.accept().await.and_then(|it| it.0.into_std()) {
                let (script, relay) = (script.clone(), relay.clone());
                let connection = Connection::accept(Some(config.clone()), false).unwrap();
                std::thread::spawn(move || script.serve_client(stream, connection, relay));
            }
        });
    }
    std::thread::spawn(move || {
        loop {
            script.channels.iter().for_each(Channel::advance_head);
            std::thread::sleep(Duration::from_secs(5));
        }
    });
    measure_directory(&network)
}

fn measure_directory(network: &Network) -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("network.toml");
    network.write_file(&path)?;
    let arguments = "directory serve --network network.toml --listen 127.0.0.1:0";
    let started_at = Instant::now();
    let process = Process::spawn(
        directory.path(),
        "directory",
        &Vec::from_iter(arguments.split(' ')),
    );
    wait_until("the start", Duration::from_secs(300), || {
        process.read_stderr().ends_with("/\n")
    });
    let (log, pid) = (process.read_stderr(), process.child.id());
    let start_bytes = SENT_BYTES.swap(0, Ordering::Relaxed);
    print!(
        "After {:.1?} and {} MB: {log}",
        started_at.elapsed(),
        start_bytes / 1_000_000
    );
    let address = log
        .rsplit("http://")
        .next()
        .unwrap()
        .trim_end_matches("/\n");
    let paths = [
        "",
        "search=level+29",
        "search=nothing",
        "category=category+7&language=en",
    ];
    let mut durations = paths.map(|_| Vec::new());
    let (started_at, mut min_count) = (Instant::now(), u64::MAX);
    while started_at.elapsed() < LOAD_DURATION {
        for (query, durations) in paths.iter().zip(&mut durations) {
            let sent_at = Instant::now();
            let response = request_path(address, &format!("/api/channels?{query}"))?;
            durations.push(sent_at.elapsed());
            let page: serde_json::Value = serde_json::from_str(response.lines().last().unwrap())?;
            if query.is_empty() {
                min_count = min_count.min(page["total_count"].as_u64().unwrap());
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    for (query, mut durations) in paths.into_iter().zip(durations) {
        durations.sort();
        let [p50, p99, max] =
            [50, 99, 100].map(|rank| durations[(durations.len() - 1) * rank / 100]);
        println!("/api/channels?{query}: p50 {p50:.1?}, p99 {p99:.1?}, longest {max:.1?}");
    }
    println!(
        "At least {min_count} channels on every page, {} MB at the peak, {:.1} Mbit/s from relays",
        read_memory_kb(pid, "VmHWM") / 1000,
        SENT_BYTES.load(Ordering::Relaxed) as f64 * 8e-6 / started_at.elapsed().as_secs_f64()
    );
    Ok(())
}

/// Audiences follow Zipf's law, and add up to 1.5 million.
fn create_channel(
    index: u64,
    network: &Network,
    relays: &[Advertisement],
    rank_keys: &[RankKey],
) -> Channel {
    let (identity, sequence) = (
        derive_key("identity", index),
        SystemClock.now().unix_ms / 1000,
    );
    let key = create_session_key(&identity, 1, sequence..=sequence + 3600);
    let statement_key = SessionKey::from_identity(&identity);
    let homes = compute_rank_order(key.delegation.channel, rank_keys, HOME_COUNT);
    let title = format!("Level {index} without a single hit, and then questions from the audience");
    let profile = ChannelProfile::new(&format!("Streamer {index}"), &title).unwrap();
    let record = statement_key.sign_record(BroadcastRecord {
        holders: homes.iter().map(|&home| relays[home].id()).collect(),
        listing: DirectoryListing::new(&format!("Category {}", index % 500), "en").ok(),
        title,
        ..create_broadcast_record(
            &statement_key,
            network.id(),
            sequence,
            0,
            BroadcastState::Open,
        )
    });
    let attribute = ChannelAttribute::sign(&key, sequence, &profile);
    Channel {
        listed: ListedChannel {
            record,
            control_records: vec![ControlRecord::ChannelAttribute(attribute)],
        },
        head: Mutex::new(create_stream(&key, sequence..=sequence, 0).remove(0).header),
        key,
        viewer_count: 138_000 / (index as u32 + 1),
    }
}

impl Channel {
    fn advance_head(&self) {
        let head = PartHeader::clone(&self.head.lock().unwrap());
        let position = Position::new(SystemClock.now().unix_ms / 1000, 0);
        if position > head.position {
            let previous = gust_log::Link {
                position: Position::new(position.sequence - 1, 0),
                hash: head.payload_hash,
            };
            *self.head.lock().unwrap() = self.key.sign_record(PartHeader {
                position,
                previous: Some(previous),
                keyframe: head.keyframe.map(|_| position),
                ..head
            });
        }
    }
}

impl Script {
    fn serve_client(
        &self,
        mut stream: TcpStream,
        mut connection: Connection,
        advertisement: Advertisement,
    ) -> anyhow::Result<()> {
        stream.set_nonblocking(false)?;
        stream.set_nodelay(true)?;
        // That of the TCP handshake.
        std::thread::sleep(ROUND_TRIP);
        let (relay, unix_ms) = (advertisement.id(), SystemClock.now().unix_ms);
        let welcome = Welcome {
            advertisement,
            unix_ms,
        };
        let mut answers = vec![Message::from(SessionMessage::Welcome(welcome))];
        let (mut buffers, mut requests) = (Buffers::default(), Vec::new());
        loop {
            for answer in answers.drain(..) {
                connection.push_frame(OutgoingFrame::encode(&answer), Priority::Bulk)?;
            }
            while connection.pending_priority().is_some() {
                let transfer =
                    connection.write_to(&mut buffers, Priority::Bulk, |it| stream.write(it))?;
                SENT_BYTES.fetch_add(transfer.byte_count, Ordering::Relaxed);
            }
            connection.read_from(&mut buffers, &mut requests, |buffer| stream.read(buffer))?;
            answers.extend(
                requests
                    .drain(..)
                    .filter_map(|it| self.create_answer(relay, it)),
            );
            if !answers.is_empty() || !connection.is_established() {
                std::thread::sleep(ROUND_TRIP);
            }
        }
    }

    fn create_answer(&self, relay: gust_log::RelayId, request: Message) -> Option<Message> {
        Some(match request {
            Message::Session(SessionMessage::GetRelays { query, count }) => {
                let start = match query {
                    RelayQuery::Leased { after } => {
                        (self.relays).partition_point(|it| Some(it.id()) <= after)
                    }
                    _ => 0,
                };
                Message::from(SessionMessage::Relays {
                    query,
                    relays: self.relays[start..]
                        .iter()
                        .take(count.into())
                        .cloned()
                        .collect(),
                    is_synchronized: true,
                })
            }
            Message::Directory(DirectoryMessage::GetChanges { after }) => {
                let page = self.channels[after as usize..]
                    .iter()
                    .take(MAX_LISTING_CHANGE_COUNT);
                let listed = page.map(|channel| &channel.listed);
                let changes =
                    Vec::from_iter(listed.map(|it| (it.record.channel, Some(it.compute_digest()))));
                Message::from(DirectoryMessage::Changes(ListingPage {
                    next: after + changes.len() as u64,
                    changes,
                    is_last: after + MAX_LISTING_CHANGE_COUNT as u64 >= CHANNEL_COUNT,
                    is_synchronized: true,
                }))
            }
            Message::Directory(DirectoryMessage::GetListed(ids)) => {
                let listed = ids.iter().map(|&id| self.get_channel(id).listed.clone());
                DirectoryMessage::Listed(listed.collect()).into()
            }
            Message::Directory(DirectoryMessage::Survey {
                request_id,
                channels,
            }) => {
                let reports = channels.iter().map(|&(id, needs_head)| {
                    let channel = self.get_channel(id);
                    let carrier_count = channel.viewer_count / 100 + 5;
                    let is_carrier =
                        carrier_count > 5 || channel.listed.record.holders.contains(&relay);
                    ChannelReport {
                        is_admitted: true,
                        pushed_count: u32::from(is_carrier) * channel.viewer_count / carrier_count,
                        subscriber_count: channel.viewer_count * 5 / RELAY_COUNT as u32,
                        head: needs_head.then(|| channel.head.lock().unwrap().clone()),
                        control_records: Vec::new(),
                    }
                });
                Message::from(DirectoryMessage::Reports {
                    request_id,
                    roster_weight: RELAY_COUNT * u64::from(WEIGHT_MBIT),
                    reports: reports.collect(),
                })
            }
            _ => return None,
        })
    }

    fn get_channel(&self, id: ChannelId) -> &Channel {
        let index = (self.channels).binary_search_by_key(&id, |it| it.listed.record.channel);
        &self.channels[index.unwrap()]
    }
}
