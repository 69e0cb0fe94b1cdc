//! A first-time streamer, who has only the URL of a network.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use crate::harness::*;

/// Answers one request with each of `responses`, which are a status and a body. Returns the URL.
fn serve_responses(responses: Vec<(u16, String)>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/network.toml", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for ((status, body), socket) in responses.into_iter().zip(listener.incoming()) {
            let mut socket = socket.unwrap();
            BufReader::new(&socket)
                .lines()
                .find(|line| line.as_ref().is_ok_and(String::is_empty));
            let _ = write!(
                socket,
                "HTTP/1.1 {status} X\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });
    url
}

#[test]
fn one_command_creates_the_identity_and_goes_live_and_the_web_server_may_then_fail() {
    let (cluster, home) = (Cluster::start(3, 3), tempfile::tempdir().unwrap());
    let text = std::fs::read_to_string(cluster.path("network.toml")).unwrap();
    let url = serve_responses(vec![
        (404, String::new()),
        (200, format!("\u{feff}{}", text.replace('\n', "\r\n"))),
        (200, "<html>".into()),
    ]);
    let run_command =
        |arguments: &[&str]| create_command_in(home.path(), arguments).output().unwrap();
    let publish_show = || {
        run_command(&[
            "publish",
            "--network",
            &url,
            "--synthetic",
            "--duration",
            "1s",
        ])
    };
    let identity_path = home.path().join("config/gust/identity.key");
    assert_failure(publish_show(), 1, "404");
    assert!(!identity_path.exists());

    let outputs = [(); 3].map(|()| publish_show());
    let description = assert_success(run_command(&[
        "key",
        "show",
        identity_path.to_str().unwrap(),
    ]));
    let channel = description
        .strip_prefix("kind: identity key\nchannel: ")
        .unwrap();
    for (index, output) in outputs.into_iter().enumerate() {
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.success() && log.contains(&format!("gust://{channel}?")),
            "{log}"
        );
        assert_eq!(log.contains("Back it up"), index == 0, "{log}");
        assert_eq!(log.contains("using the copy"), index > 0, "{log}");
    }
    // A streamer who has forgotten `--identity` must not go live on another channel.
    std::fs::remove_file(&identity_path).unwrap();
    assert_failure(publish_show(), 2, channel);
    assert!(!identity_path.exists());
}

#[test]
fn a_network_url_that_is_unsafe_or_wrong_is_refused_with_the_cause() {
    let home = tempfile::tempdir().unwrap();
    let plain_url = serve_responses(vec![(200, "<html>".into()), (200, " ".repeat(5 << 20))]);
    // It closes at once, so no TLS handshake succeeds.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let secure_url = format!("https://{}/network.toml", listener.local_addr().unwrap());
    std::thread::spawn(move || drop(listener.accept()));
    for (url, exit_code, expected) in [
        ("http://network.invalid/network.toml", 2, "https://"),
        (
            "gust://did:key:z6Mk?relay=127.0.0.1:1",
            2,
            "not a share link",
        ),
        (&plain_url, 1, "is not a network file"),
        (&plain_url, 1, "limit"),
        (&secure_url, 1, "cannot download"),
    ] {
        let output =
            create_command_in(home.path(), &["publish", "--network", url, "--synthetic"]).output();
        assert_failure(output.unwrap(), exit_code, expected);
    }
}

#[test]
fn key_show_describes_each_kind_of_key_without_its_secret() {
    let cluster = Cluster::start(3, 3);
    assert_success(cluster.run(&[
        "key",
        "delegate",
        "--identity",
        "identity.key",
        "--output",
        "session.key",
    ]));
    let manifest = std::fs::read_to_string(cluster.path("cluster.json")).unwrap();
    let network = std::fs::read_to_string(cluster.path("network.toml")).unwrap();
    for (name, kind, public_text) in [
        ("identity.key", "identity", &cluster.channel),
        ("session.key", "session", &cluster.channel),
        ("relay-0/relay.key", "relay", &manifest),
        ("cluster-authority.key", "authority", &network),
    ] {
        let text = assert_success(cluster.run(&["key", "show", name]));
        let (_, id) = text.lines().nth(1).unwrap().split_once(": ").unwrap();
        assert!(
            text.starts_with(&format!("kind: {kind} key\n")) && public_text.contains(id),
            "{text}"
        );
        let file: toml::Table = std::fs::read_to_string(cluster.path(name))
            .unwrap()
            .parse()
            .unwrap();
        assert!(!text.contains(file["secret_key"].as_str().unwrap()));
        assert_eq!(text.contains("\nexpires: 2"), kind == "session");
    }
    assert_failure(
        cluster.run(&["key", "show", "network.toml"]),
        1,
        "is no key",
    );
    assert_failure(
        cluster.run(&["key", "show", "missing.key"]),
        1,
        "missing.key",
    );
}
