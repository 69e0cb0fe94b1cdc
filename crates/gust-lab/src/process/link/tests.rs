//! Only lower bounds on time are asserted, so that a busy machine cannot fail these tests.

use std::time::{Duration, Instant};

use gust_check::FaultKind;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::process::clock::read_unix_time;
use crate::scenario::Scenario;

const SCENARIO: &str = r#"
name = "link"
seed = 1
duration_s = 1
relays = [{ group = "a", count = 1, site = "north", domain = "a", mbit_s = 1000, disk_mib = 1 }]
network = { sites = ["north", "south"], rtt_ms = [[0, 40], [40, 0]] }
channels = { count = 1, zipf_s = 1, site_weights = [1, 0], size_kb = [1], size_weights = [1] }
viewers = { count = 1, site_weights = [0, 1], stay_median_s = 9, link_mbit_s = [16], link_rtt_ms = [20], link_weights = [1] }
"#;

/// Returns the network, and two connections of one viewer to a relay that echoes its input.
async fn connect_viewer() -> (Arc<Network>, [Box<dyn ByteStream>; 2]) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut reader, mut writer) = stream.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
        }
    });
    let plan = Arc::new(Plan::new(Scenario::parse(SCENARIO).unwrap()));
    let layout = Layout {
        relay_addresses: vec![address.clone()],
        load_sites: vec![None],
        emulates_links: true,
        clock_uncertainty: 0,
    };
    let network = Network::new(&plan, &layout, HarnessClock::new(read_unix_time()));
    let dial = network.create_client_dialer(Party::Viewer(0), Arc::default());
    (
        network,
        tokio::try_join!(dial(address.clone()), dial(address))
            .unwrap()
            .into(),
    )
}

async fn echo_bytes(stream: &mut Box<dyn ByteStream>, length: usize) {
    let sent: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
    let mut received = vec![0; length];
    let (mut reader, mut writer) = tokio::io::split(stream);
    tokio::try_join!(writer.write_all(&sent), reader.read_exact(&mut received)).unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn handshake_and_echo_each_take_a_round_trip() {
    let start = Instant::now();
    let (_, [mut stream, _]) = connect_viewer().await;
    echo_bytes(&mut stream, 1).await;
    assert!(start.elapsed() >= Duration::from_millis(2 * (40 + 20)));
}

#[tokio::test]
async fn connections_share_the_capacity_of_their_link() {
    let (_, [mut first, mut second]) = connect_viewer().await;
    let start = Instant::now();
    tokio::join!(
        echo_bytes(&mut first, 1_000_000),
        echo_bytes(&mut second, 1_000_000)
    );
    assert!(start.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn partition_holds_bytes_until_it_heals() {
    let (network, [mut stream, _]) = connect_viewer().await;
    let fault = FaultKind::Partition {
        side: vec![0],
        one_way: true,
    };
    network.apply_action(&Action::StartFault {
        event: 0,
        fault: fault.clone(),
    });
    let mut echo = std::pin::pin!(echo_bytes(&mut stream, 100));
    assert!(
        tokio::time::timeout(Duration::from_millis(500), &mut echo)
            .await
            .is_err()
    );
    network.apply_action(&Action::EndFault { event: 0, fault });
    echo.await;
}

#[tokio::test]
async fn socket_pairs_share_one_port_and_skip_abandoned_connections() {
    let mut loopback = Loopback::default();
    let (first, _) = loopback.connect_pair().await.unwrap();
    let address = first.peer_addr().unwrap();
    drop(TcpStream::connect(address).await.unwrap());
    let (near_end, far_end) = loopback.connect_pair().await.unwrap();
    assert_eq!(near_end.peer_addr().unwrap(), address);
    assert_eq!(far_end.peer_addr().unwrap(), near_end.local_addr().unwrap());
}
