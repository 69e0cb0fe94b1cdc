//! A viewer whose source coalesces its writes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use gust_testnet::Host;
use gust_viewer::StartAt;
use gust_wire::{Input, LiveMessage, Message};

use crate::fixture::{Channel, SECOND};

#[test]
fn viewer_that_asks_for_bursts_keeps_its_source_and_plays_every_part() {
    const PART_DURATION: Duration = Duration::from_millis(40);
    let mut channel = Channel::start(0);
    let publisher = channel.start_show();
    channel.update_client(publisher, |streamer, _| {
        streamer.set_chunk_interval(PART_DURATION)
    });
    channel.run_for_seconds(4);
    let viewer =
        channel.start_viewer_with(StartAt::Live, |config| config.requests_coalescing = true);
    channel.run_for_seconds(8);

    let observed = Rc::new(RefCell::new((Vec::new(), 0)));
    let shared = Rc::clone(&observed);
    channel.set_observer(move |now, receiver, sender, input| {
        let Input::Message {
            message: Message::Live(message),
            ..
        } = input
        else {
            return;
        };
        let (bursts, request_count) = &mut *shared.borrow_mut();
        match message {
            LiveMessage::Part(_) if receiver == Host::from(viewer) => {
                bursts.push((sender, now.instant))
            }
            LiveMessage::Subscribe(_)
            | LiveMessage::GetParts { .. }
            | LiveMessage::ResumeHeaders { .. } => {
                *request_count += usize::from(sender == Some(viewer.into()))
            }
            _ => {}
        }
    });
    channel.run_for_seconds(10);
    let (mut bursts, request_count) = observed.take();
    assert!(bursts.len() >= 240, "{} parts", bursts.len());
    bursts.dedup();
    assert!(bursts.len() <= 80, "{} bursts", bursts.len());
    assert_eq!(request_count, 0);

    channel.finish_show(publisher, 0);
    let played = channel.wait_for_exit(viewer, 5 * SECOND, 0).list_parts();
    assert!(channel.list_parts(&[publisher]).ends_with(&played) && played.len() > 400);
}
