//! `gust watch --web` tells the watched channel only to whoever has the printed address.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::{Cluster, Process, TIMEOUT, wait_until};

fn request_with_host(address: &str, path: &str, host: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn channel_is_revealed_only_at_the_printed_path_and_to_a_local_host() {
    let cluster = Cluster::start(3, 3);
    let arguments = [
        "watch",
        &cluster.channel,
        "--network",
        "network.toml",
        "--web",
    ];
    let viewer = Process::spawn(&cluster.path(""), "viewer", &arguments);
    let mut url = String::new();
    wait_until("the player's address", TIMEOUT, || {
        let log = viewer.read_stderr();
        let line = log
            .split_once("Player: http://")
            .and_then(|(_, rest)| rest.split_once('\n'));
        line.map(|(line, _)| url = line.to_owned()).is_some()
    });
    let (address, path) = url.split_at(url.find('/').unwrap());
    let reveals_channel =
        |path, host| request_with_host(address, path, host).contains(&cluster.channel);
    for host in [address, "LocalHost:80", "[::1]:80"] {
        assert!(reveals_channel(path, host), "{host}");
    }
    for host in ["rebound.example", "localhost.example:80"] {
        assert!(!reveals_channel(path, host), "{host}");
    }
    for path in ["/", "/index.html", "/seeds.txt"] {
        assert!(!reveals_channel(path, address), "{path}");
    }
}
