//! A program that only watches or publishes links nothing of the relay.

use std::process::Command;

#[test]
fn client_library_does_not_depend_on_the_relay() {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--frozen", "--package", "gust-net"])
        .args(["--edges", "normal", "--prefix", "none"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let tree = String::from_utf8(output.stdout).unwrap();
    let names: Vec<_> = tree
        .lines()
        .filter_map(|line| line.split(' ').next())
        .collect();
    assert!(names.contains(&"gust-viewer"), "{tree}");
    for name in [
        "gust-relay",
        "gust-swarm",
        "gust-store",
        "redb",
        "axum",
        "rustls-acme",
        "quinn",
    ] {
        assert!(!names.contains(&name), "gust-net depends on {name}");
    }
}
