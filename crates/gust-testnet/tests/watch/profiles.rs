//! The newest change of a name or title reaches viewers, whichever key has signed the earlier ones.

use gust_log::fixtures::create_session_key;
use gust_log::{
    ChannelAttribute, ChannelProfile, ControlRecord, IdentityFreshness, SessionKey, restrict_key,
};
use gust_net::client::submit_record;
use gust_publisher::{Credentials, PublisherConfig};
use gust_testnet::{Client, Spool, Streamer};
use gust_viewer::{Playback, StartAt, ViewerEvent};

use crate::fixture::{Channel, Viewer};
use crate::unseen_video::wait_for_first_part;

fn create_profile(text: &str) -> ChannelProfile {
    ChannelProfile::new(text, text).unwrap()
}

/// Starts a show with `text` as its name and title, and returns at its first part.
fn start_named_show(
    channel: &mut Channel,
    credentials: Credentials,
    text: &str,
) -> Client<Streamer> {
    let config = PublisherConfig {
        profile: create_profile(text),
        ..PublisherConfig::new(channel.get_network().clone(), credentials)
    };
    let publisher = channel.start_publisher_with(config, Spool::default());
    wait_for_first_part(channel, publisher);
    publisher
}

fn submit_profile(channel: &mut Channel, key: &SessionKey, sequence: u64, text: &str) {
    let record = ControlRecord::ChannelAttribute(ChannelAttribute::sign(
        key,
        sequence,
        &create_profile(text),
    ));
    let network = channel.get_network().clone();
    channel.run_task(async move {
        submit_record(&network, record, Default::default(), drop)
            .await
            .unwrap()
    });
}

/// Ends the show of `publisher`, and returns the last profile that `viewer` has reported.
fn finish_with_profile(
    channel: &mut Channel,
    publisher: Client<Streamer>,
    viewer: Viewer,
) -> ChannelProfile {
    channel.finish_show(publisher, 10);
    let events = channel.wait_for_task(viewer).events.into_iter();
    let profile = events.rev().find_map(|(_, event)| match event {
        ViewerEvent::Profile(profile) => Some(profile),
        _ => None,
    });
    profile.unwrap_or_default()
}

#[test]
fn each_show_has_its_own_profile_whatever_the_order_of_the_exported_keys() {
    let mut channel = Channel::start(0);
    let keys = Vec::from_iter((0..3).map(|_| {
        channel.run_for_seconds(1);
        channel.export_key()
    }));
    for (index, text) in [
        (2, "first"),
        (1, "second"),
        (0, "third"),
        (1, ""),
        (2, "fifth"),
    ] {
        let publisher = start_named_show(
            &mut channel,
            Credentials::Session(keys[index].clone()),
            text,
        );
        let viewer = channel.start_viewer(Playback::Streamed, StartAt::Live);
        assert_eq!(
            finish_with_profile(&mut channel, publisher, viewer),
            create_profile(text)
        );
    }
}

#[test]
fn change_in_the_first_second_of_a_show_stays() {
    let mut channel = Channel::start(0);
    let key = channel.export_key();
    let publisher = start_named_show(&mut channel, Credentials::Session(key.clone()), "");
    let first_sequence = channel.list_parts(&[publisher])[0].header.position.sequence;
    submit_profile(&mut channel, &key, first_sequence, "changed");
    let viewer = channel.start_viewer(Playback::Streamed, StartAt::Live);
    assert_eq!(
        finish_with_profile(&mut channel, publisher, viewer),
        create_profile("changed")
    );
}

#[test]
fn revocation_keeps_a_change_by_the_identity_key_and_undoes_one_by_an_exported_key() {
    for (is_exported, expected) in [(false, "changed"), (true, "initial")] {
        let mut channel = Channel::start(0);
        let identity = channel.identity.clone();
        let publisher = start_named_show(
            &mut channel,
            Credentials::Identity(identity.clone()),
            "initial",
        );
        let viewer = channel.start_viewer(Playback::Streamed, StartAt::Live);
        channel.run_for_seconds(3);
        let (serial, sequence) = (
            channel.list_parts(&[publisher])[0].header.serial(),
            channel.get_sequence(),
        );
        let mut key = create_session_key(&identity, serial, sequence - 1..=sequence);
        if !is_exported {
            key = restrict_key(key, &identity, &IdentityFreshness);
        }
        submit_profile(&mut channel, &key, sequence, "changed");
        channel.run_for_seconds(3);
        channel.revoke_key(publisher);
        assert_eq!(
            finish_with_profile(&mut channel, publisher, viewer),
            create_profile(expected)
        );
    }
}
