//! Encoders of one channel that start together do not sign against each other.

use crate::harness::*;

#[test]
fn one_of_three_encoders_that_start_together_signs_and_one_of_the_others_takes_over() {
    let cluster = Cluster::start(5, 3);
    let mut publishers =
        Vec::from(["first", "second", "third"].map(|name| {
            cluster.spawn_publisher(name, &["--synthetic", "--state-directory", name])
        }));
    let has_signed = |publisher: &mut Process| !publisher.read_events("published").is_empty();
    for _ in 0..2 {
        wait_until("three saved segments", 2 * TIMEOUT, || {
            publishers
                .iter()
                .any(|publisher| publisher.read_events("saved").len() >= 3)
        });
        let signers = Vec::from_iter(publishers.extract_if(.., has_signed));
        assert_eq!(signers.len(), 1);
        assert!(signers[0].read_events("conflict").is_empty());
        send_signal(signers[0].child.id(), Signal::KILL);
    }
}
