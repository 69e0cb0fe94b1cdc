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
        assert_eq!(
            relay.plane.is_certificate_superseded(),
            relay.plane.advertisement() == own
        );
        assert_eq!(relay.plane.records().roster().get(own.id()), Some(own));
    }
}

/// Returns a stored set with `records`, and a replaced authority's grant of channel 0.
fn load_after_authority_change(mut records: Vec<ControlRecord>) -> RecordSet {
    let grant = ChannelGrant::sign(&derive_key("leaked", 0), get_channel(0), 1);
    records.push(ControlRecord::Grant(grant));
    RecordSet::from_stored(records, &create_config(0, Admission::Granted).network)
}

#[test]
fn revocations_reach_empty_relays_while_their_channels_await_a_new_grant() {
    let mut network = TestNetwork::start_with_admission(4, Admission::Granted);
    let has_every_floor = |network: &TestNetwork| {
        (0..300).map(get_channel).all(|channel| {
            let mut relays = network.relays.iter();
            relays.all(|relay| relay.plane.records().floor(channel) == 5)
        })
    };
    let revocations = (0..300).map(|index| create_revocation(index, 5));
    network.restart_relay(1, load_after_authority_change(revocations.collect()));
    network.run_until(has_every_floor);
    network.restart_relay(1, RecordSet::default());
    network.run_until(has_every_floor);
    network.submit_record(2, create_revocation(0, 6));
    network.run_until(|network| network.relays[1].plane.records().floor(get_channel(0)) == 6);
}

#[test]
fn a_client_can_revoke_for_a_channel_that_lost_its_grant_and_for_no_other_ungranted_one() {
    let config = create_config(0, Admission::Granted);
    let mut plane = ControlPlane::new(config, load_after_authority_change(Vec::new()), START);
    let now = run_timers(&mut plane, &mut Outbox::default(), START, 4);
    let replies = [0, 1].map(|index| {
        let request = ControlMessage::Submit(create_revocation(index, 5));
        send_request(&mut plane, now, request)
    });
    assert!(
        matches!(
            replies,
            [
                ControlMessage::Stored { version: 5, .. },
                ControlMessage::Refused { .. }
            ]
        ),
        "{replies:?}"
    );
}

#[test]
fn only_neighbours_add_ungranted_channels_and_only_up_to_the_limit() {
    let mut network = TestNetwork::start_with_admission(2, Admission::Granted);
    let (plane, outbox) = (&mut network.relays[1].plane, &mut Outbox::default());
    let key = derive_key("filler", 0);
    for index in 1..record_set::MAX_UNGRANTED_CHANNEL_COUNT {
        let channel = ChannelId(Hash::compute(&index.to_le_bytes()).0);
        let revocation = Signed::sign(Revocation { channel, floor: 1 }, &key);
        plane
            .records
            .insert_ungranted(ControlRecord::Revocation(revocation));
    }
    let neighbour = plane.overlay.responsive_connections().next().unwrap();
    for (sender, expected) in [(ConnectionId(1 << 40), [0, 0]), (neighbour, [5, 0])] {
        let page =
            ControlMessage::UngrantedFloors(vec![create_revocation(0, 5), create_revocation(1, 5)]);
        plane.handle_input(network.now, outbox, create_input(sender, page));
        assert_eq!(
            [0, 1].map(|index| plane.records().floor(get_channel(index))),
            expected
        );
    }
}

#[test]
fn a_superseded_record_reaches_an_empty_relay() {
    let mut network = TestNetwork::start(3);
    let [denial, readmission] = [0, 1].map(|index| {
        let authority = derive_key("authority", index);
        let denial = Denial {
            authority: authority.public_key(),
            subject: get_channel(0).into(),
            serial: index + 1,
            is_denied: index == 0,
        };
        ControlRecord::Denial(Signed::sign(denial, &authority))
    });
    network.restart_relay(1, RecordSet::from_iter([readmission, denial.clone()]));
    for relay in &mut network.relays {
        let authorities = [0, 1].map(|index| derive_key("authority", index).public_key());
        relay.plane.network.authorities = authorities.into();
    }
    network.run_until(|network| {
        let mut sets = network.relays.iter().map(|relay| relay.plane.records());
        sets.all(|set| {
            set.get_undigested(denial.origin_key()) == Some(&denial)
                && !set.is_denied(get_channel(0))
        })
    });
}
