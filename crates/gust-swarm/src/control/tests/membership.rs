//! Relays that must not answer as members with current records.

use std::time::Duration;

use gust_log::fixtures::derive_key;
use gust_log::*;
use gust_testnet::create_input;
use gust_wire::*;

use super::harness::*;
use crate::Budgets;
use crate::control::*;

/// Runs the timers for `seconds`, and returns the end time.
fn run_timers(plane: &mut ControlPlane, outbox: &mut Outbox, mut now: Now, seconds: u64) -> Now {
    for _ in 0..seconds * 4 {
        now = now + Duration::from_millis(250);
        plane.handle_timeout(now, outbox, &mut Budgets::default());
    }
    now
}

fn send_request(plane: &mut ControlPlane, now: Now, request: ControlMessage) -> ControlMessage {
    let (mut outbox, client) = (Outbox::default(), ConnectionId(1 << 40));
    plane.handle_input(now, &mut outbox, create_input(client, request));
    while let Some(event) = plane.poll_event() {
        if let ControlEvent::Persist { batch, .. } = event {
            plane.handle_persisted(&mut outbox, batch);
        }
    }
    let mut commands = std::iter::from_fn(|| outbox.poll_command());
    let reply = commands.find_map(|command| match command {
        Command::Send {
            connection,
            message: Message::Control(reply),
            ..
        } if connection == client => Some(reply),
        _ => None,
    });
    reply.unwrap()
}

#[test]
fn a_denied_or_expired_relay_confirms_nothing() {
    let authority = derive_key("authority", 0);
    for is_denied in [true, false] {
        let mut config = create_config(0, Admission::Open);
        if !is_denied {
            let mut content = config.advertisement.content().clone();
            let mut certificate = content.certificate.content().clone();
            certificate.expires_at_seconds = START.unix_ms / 1000 + 6;
            content.certificate = Signed::sign(certificate, &authority);
            config.advertisement = Signed::sign(content, &config.key);
        }
        let denial = Denial {
            authority: authority.public_key(),
            subject: config.key.public_key(),
            serial: 1,
            is_denied,
        };
        let (mut plane, mut outbox) = (
            ControlPlane::new(config, RecordSet::default(), START),
            Outbox::default(),
        );
        let now = run_timers(&mut plane, &mut outbox, START, 4);
        assert!(plane.events.contains(&ControlEvent::Synchronized));
        let reply = send_request(
            &mut plane,
            now,
            ControlMessage::Submit(create_revocation(0, 1)),
        );
        assert!(matches!(reply, ControlMessage::Stored { .. }));
        assert!(plane.is_channel_synchronized(now, get_channel(0)));

        plane.submit_record(
            now,
            &mut outbox,
            ControlRecord::Denial(Signed::sign(denial, &authority)),
        );
        let now = run_timers(&mut plane, &mut outbox, now, 4);
        let reply = send_request(
            &mut plane,
            now,
            ControlMessage::Submit(create_revocation(0, 2)),
        );
        assert!(matches!(reply, ControlMessage::Refused { .. }), "{reply:?}");
        assert!(!plane.is_channel_synchronized(now, get_channel(0)));
    }
}

#[test]
fn a_revocation_stays_in_force_while_its_channel_awaits_a_new_grant() {
    let config = create_config(0, Admission::Granted);
    let records = RecordSet::from_stored(vec![create_revocation(0, 5)], &config.network);
    assert_eq!(records.floor(get_channel(0)), 5);
    let mut plane = ControlPlane::new(config, records, START);
    let reply = send_request(
        &mut plane,
        START,
        ControlMessage::GetChannel(get_channel(0)),
    );
    assert!(
        matches!(reply, ControlMessage::Channel { records, .. } if records == [create_revocation(0, 5)])
    );
}

#[test]
fn a_relay_with_an_unresolved_seed_waits_and_dials_its_new_bootstrap_relays() {
    let mut config = create_config(0, Admission::Open);
    config.network.seeds = vec!["seed:1".parse().unwrap()];
    let (mut plane, mut outbox) = (
        ControlPlane::new(config.clone(), RecordSet::default(), START),
        Outbox::default(),
    );
    let now = run_timers(&mut plane, &mut outbox, START, 20);
    assert!(!plane.is_synchronized(now));
    (config.network.seeds, config.network.bootstrap) =
        (Vec::new(), vec!["relay-1:1".parse().unwrap()]);
    plane.apply_config(now, &mut outbox, config);
    run_timers(&mut plane, &mut outbox, now, 1);
    assert!(matches!(
        outbox.poll_command(),
        Some(Command::Connect { .. })
    ));
}

#[test]
fn the_only_bootstrap_relay_does_not_serve_from_an_empty_disk() {
    let mut network = TestNetwork::start(4);
    network.submit_record(1, create_revocation(0, 5));
    network.run_for(Duration::from_secs(1));
    network.restart_relay(0, RecordSet::default());
    network.run_until(|network| network.relays[0].plane.is_synchronized(network.now));
    assert_eq!(network.relays[0].plane.records().floor(get_channel(0)), 5);
}

#[test]
fn a_restored_certificate_does_not_bring_back_a_corrected_domain() {
    let mut network = TestNetwork::start(4);
    let mut config = create_config(3, Admission::Open);
    let mut content = config.advertisement.content().clone();
    let mut certificate = content.certificate.content().clone();
    certificate.domain = "corrected".into();
    content.certificate = certificate.sign(&derive_key("authority", 0), 1);
    config.advertisement = Signed::sign(content, &config.key);
    let relay = &mut network.relays[3];
    relay
        .plane
        .apply_config(network.now, &mut relay.outbox, config);
    network.run_for(Duration::from_secs(1));
    network.restart_relay(3, RecordSet::default());
    network.run_for(Duration::from_secs(4));
    let own = network.relays[3].plane.advertisement();
    assert_eq!(&**own.domain(), "corrected");
    for relay in &network.relays {
        assert_eq!(relay.plane.records().roster().get(own.id()), Some(own));
    }
}
