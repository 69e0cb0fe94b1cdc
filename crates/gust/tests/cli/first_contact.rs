//! Links whose relays are dead: the peer cache, seeds and `gust player export`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use gust_net::files::TomlFile;
use gust_wire::{Network, SeedList, ShareLink, Transport, parse_seed_list};

use crate::harness::*;
use crate::network::reserve_port;

fn read_network(cluster: &Cluster) -> Network {
    Network::read_file(&cluster.path("network.toml")).unwrap()
}

fn create_link(cluster: &Cluster, parameters: &str) -> String {
    format!(
        "gust://{}?authority={}&{parameters}",
        cluster.channel,
        read_network(cluster).authorities[0]
    )
}

/// Serves `text` over HTTP until the test process exits, and returns its URL.
fn serve_text(text: String) -> String {
    serve_responses(move || text.clone())
}

/// Like [`serve_text`], with a new body for each request.
pub fn serve_responses(create_body: impl Fn() -> String + Send + 'static) -> String {
    serve_paths(move |_| create_body())
}

fn serve_paths(create_body: impl Fn(&str) -> String + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/seeds.txt", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut request = BufReader::new(&stream).lines().map_while(Result::ok);
            let request_line = request.next().unwrap_or_default();
            request.take_while(|line| !line.is_empty()).for_each(drop);
            let text = create_body(request_line.split(' ').nth(1).unwrap_or_default());
            let _ = write!(
                stream,
                "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{text}",
                text.len()
            );
        }
    });
    url
}

#[test]
fn a_returning_viewer_plays_when_every_relay_of_its_link_is_dead() {
    let cluster = Cluster::start(8, 4);
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let link = create_link(
        &cluster,
        &format!(
            "relay={}&relay={}",
            cluster.relays[0].address, cluster.relays[1].address
        ),
    );
    let viewer = cluster.spawn_client("first", &["watch", &link, "--output", "-"]);
    let cache_path = cluster.path(&format!(
        "state/gust/peers/{}.txt",
        read_network(&cluster).id()
    ));
    wait_until("the peer cache", TIMEOUT, || cache_path.exists());
    drop(viewer);
    (0..2).for_each(|index| cluster.kill_relay(index));
    cluster
        .spawn_client("second", &["watch", &link, "--output", "-"])
        .wait_for_state("live", TIMEOUT);
    assert_success(cluster.run(&["status", &link]));
    fs::remove_file(cache_path).unwrap();
    assert_failure(cluster.run(&["status", &link]), 1, "reachable");
}

#[test]
fn a_slow_seed_is_used_when_the_cached_relays_are_dead() {
    let cluster = Cluster::start(3, 3);
    let mut network = read_network(&cluster);
    let closed_port = reserve_port();
    fs::create_dir_all(cluster.path("state/gust/peers")).unwrap();
    let cache_path = cluster.path(&format!("state/gust/peers/{}.txt", network.id()));
    fs::write(cache_path, closed_port.local_addr().unwrap().to_string()).unwrap();
    let publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    publisher.wait_for_events("saved", 1);
    let address = cluster.relays[0].address.clone();
    let seed = serve_responses(move || {
        std::thread::sleep(std::time::Duration::from_millis(3500));
        address.clone()
    });
    (network.bootstrap, network.seeds) = (Vec::new(), vec![seed.parse().unwrap()]);
    network.write_file(&cluster.path("network.toml")).unwrap();
    assert_success(cluster.run(&["status", &cluster.channel, "--network", "network.toml"]));
    cluster
        .spawn_viewer("viewer", &[])
        .wait_for_state("live", TIMEOUT);
}

#[test]
fn a_viewer_plays_once_its_seed_returns() {
    let cluster = Cluster::start(3, 3);
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let (list_path, closed_port) = (cluster.path("seeds.txt"), reserve_port());
    let seed = serve_responses(move || fs::read_to_string(&list_path).unwrap_or_default());
    let link = create_link(
        &cluster,
        &format!("seed={seed}&relay={}", closed_port.local_addr().unwrap()),
    );
    let viewer = cluster.spawn_client("viewer", &["watch", &link, "--output", "-"]);
    viewer.wait_for_state("stalled", TIMEOUT);
    fs::write(cluster.path("seeds.txt"), &cluster.relays[0].address).unwrap();
    viewer.wait_for_state("live", TIMEOUT);
}

#[test]
fn a_new_viewer_plays_when_only_one_seeded_relay_is_alive() {
    let cluster = Cluster::start(5, 5);
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let closed_ports = [(); 24].map(|()| reserve_port());
    let dead = closed_ports
        .each_ref()
        .map(|port| port.local_addr().unwrap().to_string());
    let alive = &cluster.relays[4].address;
    let list_url = serve_text(format!("{}\r\n{alive}\r\n", dead.join("\r\n")));
    let name = alive.replace("127.0.0.1", "localhost");
    for (index, seed) in [list_url, name].iter().enumerate() {
        let _ = fs::remove_dir_all(cluster.path("state/gust/peers"));
        let link = create_link(
            &cluster,
            &format!("seed=http://{}/&seed={seed}&relay={}", dead[0], dead[1]),
        );
        let viewer = cluster.spawn_client(
            &format!("viewer-{index}"),
            &["watch", &link, "--output", "-"],
        );
        viewer.wait_for_state("live", TIMEOUT);
    }
}

#[test]
fn an_exported_seed_list_replaces_the_bootstrap_relays_of_every_command() {
    let cluster = Cluster::start(6, 3);
    let mut network = read_network(&cluster);
    network.bootstrap.truncate(1);
    network.write_file(&cluster.path("network.toml")).unwrap();
    assert_success(cluster.run(&[
        "player",
        "export",
        "--network",
        "network.toml",
        "--output",
        "site",
    ]));
    assert!(
        cluster.path("site/index.html").exists() && cluster.path("site/gust-player.wasm").exists()
    );
    let text = fs::read_to_string(cluster.path("site/seeds.txt")).unwrap();
    let contacts = parse_seed_list(network.id(), &text);
    for transport in [Transport::Tls, Transport::WebSocket] {
        assert_eq!(
            contacts
                .iter()
                .filter(|contact| contact.transport() == transport)
                .count(),
            6
        );
    }

    (network.bootstrap, network.seeds) = (Vec::new(), vec![serve_text(text).parse().unwrap()]);
    network.write_file(&cluster.path("network.toml")).unwrap();
    let mut publisher = cluster.spawn_publisher("publisher", &["--synthetic", "--duration", "2s"]);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    assert!(
        publisher.read_stderr().contains("&seed=http://")
            && !publisher.read_stderr().contains("&relay=")
    );
    let sequence = publisher.read_events("saved")[0]["sequence"]
        .as_u64()
        .unwrap();
    assert_success(run_fetch(
        &cluster,
        &cluster.channel,
        &(sequence..=sequence),
        &[],
    ));
    assert_success(cluster.run(REVOKE));
}

#[test]
fn a_status_with_a_silent_relay_reports_a_current_head() {
    let cluster = Cluster::start(4, 4);
    let publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    publisher.wait_for_events("saved", 1);
    let (mut network, silent) = (
        read_network(&cluster),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    network
        .bootstrap
        .push(silent.local_addr().unwrap().to_string().parse().unwrap());
    network.write_file(&cluster.path("client.toml")).unwrap();
    let output = cluster.run(&[
        "status",
        &cluster.channel,
        "--network",
        "client.toml",
        "--json",
    ]);
    let status: serde_json::Value = serde_json::from_str(&assert_success(output)).unwrap();
    let published = publisher.read_events("published").pop().unwrap();
    assert!(
        status["head_sequence"]
            .as_u64()
            .map(|sequence| sequence + 1)
            >= published["sequence"].as_u64(),
        "{status}"
    );
}

#[test]
fn streamer_revokes_and_gets_a_working_link_after_the_bootstrap_relay_has_left() {
    let cluster = Cluster::start(6, 6);
    let (path, departed) = (cluster.path("network.toml"), &cluster.relays[0].address);
    let mut network = read_network(&cluster);
    network.bootstrap = vec![departed.parse().unwrap()];
    fs::remove_file(&path).unwrap();
    network.create_file(&path).unwrap();
    let publish_link = |name| {
        let arguments = [
            "--synthetic",
            "--duration",
            "2s",
            "--state-directory",
            "streamer",
        ];
        let mut publisher = cluster.spawn_publisher(name, &arguments);
        assert_eq!(publisher.wait_for_exit(), Some(0));
        crate::video::wait_for_setting(&publisher, "Share link:")
    };
    let remove_default_cache = || fs::remove_dir_all(cluster.path("state/gust/peers")).unwrap();
    assert!(publish_link("first").contains(departed));
    cluster.kill_relay(0);

    let link = publish_link("second");
    assert!(!link.contains(departed), "{link}");
    // A command without `--state-directory` uses the default cache.
    assert_success(cluster.run(&["status", &cluster.channel, "--network", "network.toml"]));
    remove_default_cache();
    for command in ["vouch", "revoke"] {
        let options = "--identity identity.key --network network.toml --state-directory streamer";
        assert_success(cluster.run(&Vec::from_iter(
            ["key", command].into_iter().chain(options.split(' ')),
        )));
    }
    assert_success(cluster.run(&["status", &link]));
}

#[test]
fn a_link_outlives_its_relays_and_the_served_list_drops_them() {
    let cluster = Cluster::start_with_options(9, 9, "--lease 12s --web 127.0.0.1:0");
    let publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let link = crate::video::wait_for_setting(&publisher, "Share link:");
    let network = link.parse::<ShareLink>().unwrap().network;
    assert!(
        link.starts_with("http://") && network.seeds.len() == 1,
        "{link}"
    );
    let is_named =
        |address: &str| (network.bootstrap.iter()).any(|relay| *relay.address == *address);
    let (named, others): (Vec<_>, Vec<_>) =
        (0..9).partition(|&index| is_named(&cluster.relays[index].address));
    assert_eq!(named.len(), 2);
    named.iter().for_each(|&index| cluster.kill_relay(index));
    let _ = fs::remove_dir_all(cluster.path("state/gust/peers"));
    cluster
        .spawn_client("viewer", &["watch", &link, "--output", "-"])
        .wait_for_state("live", TIMEOUT);
    let expected = BTreeSet::from_iter(
        others
            .iter()
            .map(|&index| cluster.relays[index].address.clone()),
    );
    wait_until("a list of the leased relays", TIMEOUT * 2, || {
        let text = fs::read_to_string(cluster.path("site/seeds.txt")).unwrap();
        let list = SeedList::parse(network.id(), Transport::Tls, &text);
        BTreeSet::from_iter(list.iter().map(|relay| relay.address.to_string())) == expected
    });
}

#[test]
fn a_client_loads_a_page_of_its_seed_and_falls_back_to_the_list_itself() {
    let cluster = Cluster::start(3, 3);
    let publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    publisher.wait_for_events("saved", 1);
    let alive = cluster.relays[0].address.clone();
    for (list, page) in [
        (String::new(), format!("{alive} 1f 100")),
        (alive, String::new()),
    ] {
        let seed = serve_paths(move |path| match path {
            "/seeds.txt" => format!("pages tls 2\r\n{list}"),
            "/seeds-tls-2-0.txt" | "/seeds-tls-2-1.txt" => format!("pages tls 2\n{page}"),
            _ => String::new(),
        });
        let _ = fs::remove_dir_all(cluster.path("state/gust/peers"));
        assert_success(cluster.run(&["status", &create_link(&cluster, &format!("seed={seed}"))]));
    }
}
