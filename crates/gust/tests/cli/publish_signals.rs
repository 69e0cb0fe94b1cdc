//! A first stop signal loses no input.

use std::io::Write;
use std::time::Duration;

use crate::harness::*;

fn count_signed_bytes(publisher: &Process) -> u64 {
    let events = publisher.read_events("published");
    events
        .iter()
        .map(|event| event["length"].as_u64().unwrap())
        .sum()
}

fn interrupt_publisher(publisher: &Process) {
    send_signal(publisher.child.id(), Signal::INT);
    wait_until("the answer to SIGINT", TIMEOUT, || {
        publisher.read_stderr().contains("Ending the broadcast")
    });
}

#[test]
fn a_first_signal_waits_for_input_that_is_queued_between_two_broadcasts() {
    let cluster = Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    let mut stdin = publisher.take_stdin();
    publisher.wait_for_events("saved", 1);
    (0..3).for_each(|index| cluster.signal_relay(index, Signal::STOP));
    send_signal(publisher.child.id(), Signal::STOP);
    std::thread::sleep(Duration::from_millis(2500));
    stdin.write_all(&[1; 1000]).unwrap();
    drop(stdin);
    send_signal(publisher.child.id(), Signal::CONT);
    interrupt_publisher(&publisher);
    std::thread::sleep(Duration::from_secs(4));
    (0..3).for_each(|index| cluster.signal_relay(index, Signal::CONT));
    assert_eq!(publisher.wait_for_exit(), Some(0));
    assert_eq!(count_signed_bytes(&publisher), 1000);
}

#[test]
fn a_first_signal_ends_a_publisher_that_another_encoder_has_displaced() {
    let cluster = Cluster::start(3, 3);
    let mut first = cluster.spawn_publisher("first", &["--input", "-"]);
    first.wait_for_events("saved", 1);
    send_signal(first.child.id(), Signal::STOP);
    let second = cluster.spawn_publisher("second", &["--synthetic", "--state-directory", "second"]);
    // A takeover from a frozen encoder starts when its head is 60 s old, and a save has 10 s.
    wait_until("the takeover", Duration::from_secs(70), || {
        !second.read_events("saved").is_empty()
    });
    send_signal(first.child.id(), Signal::CONT);
    wait_until("a warning", TIMEOUT, || {
        first.read_stderr().contains("waiting until it stops")
    });
    interrupt_publisher(&first);
    assert_eq!(first.wait_for_exit(), Some(1));
}
