//! People find listed channels with `gust list` and `gust directory serve`.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::*;

const TITLE: &str = "\"><script>alert(1)</script>";
/// A relay checks only how it starts.
const THUMBNAIL: &[u8] = b"\xff\xd8\xffpicture";

struct Directory {
    address: String,
    _process: Process,
}

impl Directory {
    fn start(cluster: &Cluster) -> Self {
        let arguments = "directory serve --network network.toml --listen 127.0.0.1:0";
        let arguments = Vec::from_iter(arguments.split(' '));
        let process = Process::spawn(&cluster.path(""), "directory", &arguments);
        let find_address = || {
            let log = process.read_stderr();
            Some(log.split_once("at http://")?.1.split_once("/\n")?.0.into())
        };
        wait_until("the directory", TIMEOUT, || find_address().is_some());
        Self {
            address: find_address().unwrap(),
            _process: process,
        }
    }

    fn send_request(&self, path: &str) -> TcpStream {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\nHost: site.test\r\n\r\n").unwrap();
        stream
    }

    /// Returns the status code and the body.
    fn get_response(&self, path: &str) -> (u16, Vec<u8>) {
        let mut response = Vec::new();
        std::io::copy(&mut self.send_request(path), &mut response).unwrap();
        let header_length = (response.windows(4).position(|bytes| bytes == b"\r\n\r\n")).unwrap();
        let status = String::from_utf8_lossy(&response[9..12]).parse().unwrap();
        (status, response.split_off(header_length + 4))
    }

    fn get_json(&self, path: &str) -> Value {
        serde_json::from_slice(&self.get_response(path).1).unwrap()
    }

    fn list_names(&self, query: &str) -> Vec<Value> {
        let page = self.get_json(&format!("/api/channels?{query}"));
        let channels = page["channels"].as_array().unwrap().iter();
        channels.map(|channel| channel["name"].clone()).collect()
    }
}

/// Reads events up to the next one named `name`, and returns its data.
fn read_event(events: &mut impl BufRead, name: &str) -> Value {
    // The stream's keep-alive lines would defeat a read timeout.
    let deadline = std::time::Instant::now() + TIMEOUT;
    let lines = events.lines().map(Result::unwrap);
    let mut lines = lines.take_while(|_| std::time::Instant::now() < deadline);
    assert!(lines.any(|line| line == format!("event: {name}")));
    serde_json::from_str(lines.next().unwrap().strip_prefix("data: ").unwrap()).unwrap()
}

fn run_json(cluster: &Cluster, arguments: &[&str]) -> Value {
    let output = cluster.run(&[arguments, &["--network", "network.toml", "--json"]].concat());
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

fn spawn_other_publisher(cluster: &Cluster, name: &str, options: &[&str]) -> Process {
    let key = format!("{name}.key");
    assert_success(cluster.run(&["key", "generate", "--output", &key]));
    let arguments = ["publish", "--identity", &key, "--name", name, "--synthetic"];
    cluster.spawn_client(name, &[&arguments, options, &["--bitrate", "50k"]].concat())
}

#[test]
fn a_listed_show_is_found_renamed_and_removed() {
    let cluster = Cluster::start(5, 5);
    assert_eq!(run_json(&cluster, &["list"]), json!([]));
    let directory = Directory::start(&cluster);
    let mut events = BufReader::new(directory.send_request("/api/events"));
    read_event(&mut events, "ready");

    std::fs::write(cluster.path("picture.jpg"), THUMBNAIL).unwrap();
    let options = "--synthetic --bitrate 50k --name Gunnvor --listed --category Games --language nb_NO --thumbnail picture.jpg --title";
    let publisher =
        cluster.spawn_publisher("main", &Vec::from_iter(options.split(' ').chain([TITLE])));
    let started = read_event(&mut events, "started");
    assert_eq!(started["channel"], cluster.channel);
    let _unlisted = spawn_other_publisher(&cluster, "Hidden", &[]);
    let _listed = spawn_other_publisher(&cluster, "Other", &["--listed", "--category", "games"]);
    // The printed link is enough to watch.
    let link = started["link"].as_str().unwrap();
    let viewer = Process::spawn(
        &cluster.path(""),
        "viewer",
        &["watch", link, "--output", "-"],
    );
    wait_until("the estimates and the names", TIMEOUT, || {
        directory.get_json("/api/channels")["channels"][0]["viewer_count"] == 1
            && directory.list_names("") == ["Gunnvor", "Other"]
    });
    wait_until("the estimate of `gust status`", TIMEOUT, || {
        run_json(&cluster, &["status", &cluster.channel])["viewer_count"] == 1
    });
    let show = publisher.wait_for_events("registered", 1)["show"].take();
    let expected = json!({
        "channel": cluster.channel, "name": "Gunnvor", "title": TITLE, "category": "Games", "language": "nb-no",
        "viewer_count": 1, "viewer_bound": 3, "started_at": publisher.read_events("published")[0]["sequence"], "show": show,
    });
    wait_until("`gust list`", TIMEOUT, || {
        let list = run_json(&cluster, &["list"]);
        list[0] == expected && list[1]["name"] == "Other" && list[2].is_null()
    });

    assert_eq!(directory.list_names("search=ALERT+gunn"), ["Gunnvor"]);
    assert_eq!(directory.list_names("language=nb"), ["Gunnvor"]);
    assert_eq!(directory.list_names("category=GAMES").len(), 2);
    assert!(directory.list_names("search=Hidden").is_empty());
    let first_page = directory.get_json("/api/channels?limit=1");
    assert_eq!(first_page["categories"][0]["channel_count"], 2);
    assert!(first_page["next"].is_string() && first_page["channels"][1].is_null());
    let after_main = format!("after=1.{}", cluster.channel);
    assert_eq!(directory.list_names(&after_main).last().unwrap(), "Other");
    let long_search = format!("search={}", "a".repeat(101));
    for query in ["limit=0", "limit=201", "after=x", &long_search] {
        let (status, _) = directory.get_response(&format!("/api/channels?{query}"));
        assert_eq!(status, 400, "{query}");
    }

    let image_path = format!("/{}", started["thumbnail"].as_str().unwrap());
    wait_until("the thumbnail", TIMEOUT, || {
        directory.get_response(&image_path) == (200, THUMBNAIL.into())
    });
    let page = directory.get_response(&format!("/?channel={}", cluster.channel));
    let page = String::from_utf8(page.1).unwrap();
    for expected in [
        "<title>Gunnvor is live on Gust</title>",
        "content=\"&quot;&gt;&lt;script&gt;alert(1)&lt;/script&gt;\"",
        &format!("content=\"http://site.test{image_path}\""),
    ] {
        assert!(page.contains(expected), "{page}");
    }

    for title in ["Second", "Third"] {
        let arguments = "profile --network network.toml --identity identity.key --title";
        assert_success(cluster.run(&Vec::from_iter(arguments.split(' ').chain([title]))));
        let updated = std::iter::repeat_with(|| read_event(&mut events, "updated"))
            .find(|updated| updated["title"] == title)
            .unwrap();
        assert_eq!(
            [&updated["name"], &updated["show"]],
            [&json!("Gunnvor"), &show]
        );
    }
    assert!(!viewer.read_stdout().is_empty());

    send_signal(publisher.child.id(), Signal::INT);
    assert_eq!(read_event(&mut events, "ended")["show"], show);
    assert_eq!(directory.list_names(""), ["Other"]);
    assert_eq!(directory.get_response(&image_path).0, 404);
}

#[test]
fn invalid_listing_options_are_usage_errors() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("picture.png"), b"\x89PNG").unwrap();
    let long_category = format!("--listed --category {}", "a".repeat(41));
    for (options, expected) in [
        ("--category Games", "--listed"),
        ("--listed --language english", "a tag such as en"),
        ("--listed --thumbnail picture.png", "needs a JPEG file"),
        (&long_category, "the limit is 40"),
    ] {
        let arguments = ["publish", "--synthetic"]
            .into_iter()
            .chain(options.split(' '));
        let output = create_command_in(directory.path(), &Vec::from_iter(arguments)).output();
        assert_failure(output.unwrap(), 2, expected);
    }
}
