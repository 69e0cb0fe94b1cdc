//! The collection of statements against modelled relays.

use std::collections::BTreeMap;

use gust_testnet::{EventQueue, create_input, create_welcome};
use gust_viewer::fetch::StatementExchange;
use gust_wire::{Command, Node};

use super::network::{
    FIRST, configure_fetch, convert_to_now, create_relays, sign_parts, sign_vouches,
    start_broadcast,
};
use super::relay::{Behaviour, ModelRelay};

#[test]
fn relay_that_lists_slowly_in_small_pages_delays_an_exchange_once() {
    for (page_length, deadline_ms) in [(1, 3000), (16, 10_000)] {
        let (mut relays, parts) = (
            create_relays(),
            sign_parts(start_broadcast(FIRST + 3000, 0), 1, 5, b"a"),
        );
        relays[0].store_parts(&parts);
        relays[0].statements = sign_vouches(&parts, 2);
        relays[1].behaviour = Behaviour::Paginate { page_length };
        let mut exchange = StatementExchange::new(
            convert_to_now(0),
            configure_fetch(FIRST..=FIRST + 3000),
            Vec::new(),
            0,
        );
        finish_exchange(&mut exchange, &relays, deadline_ms);
        assert_eq!(exchange.statements().len(), 1);
    }
}

#[test]
fn relays_that_acknowledge_no_statement_have_still_answered() {
    let vouches = sign_vouches(&sign_parts(start_broadcast(FIRST, 0), 1, 5, b"a"), 2);
    let config = configure_fetch(FIRST..=FIRST);
    let mut exchange = StatementExchange::new(convert_to_now(0), config, vouches, 0);
    finish_exchange(&mut exchange, &create_relays(), 20_000);
    assert!(exchange.has_answer() && !exchange.is_saved());
}

fn finish_exchange(exchange: &mut StatementExchange, relays: &[ModelRelay], deadline_ms: u64) {
    let order = Vec::from_iter(relays.iter().map(|relay| relay.advertisement.clone()));
    let (mut inputs, mut connections, mut time_ms) = (EventQueue::default(), BTreeMap::new(), 0);
    while !exchange.is_finished() {
        while let Some(command) = exchange.poll_command() {
            match command {
                Command::Connect {
                    connection,
                    contact,
                } => {
                    let index = order
                        .iter()
                        .position(|relay| relay.address == contact.address)
                        .unwrap();
                    connections.insert(connection, &relays[index]);
                    inputs.push_event(
                        time_ms,
                        create_input(connection, create_welcome(&order[index], 0)),
                    );
                }
                Command::Send {
                    connection,
                    message,
                    ..
                } => {
                    for (delay_ms, reply) in
                        connections[&connection].answer_message(message, &order)
                    {
                        inputs.push_event(time_ms + delay_ms, create_input(connection, reply));
                    }
                }
                _ => {}
            }
        }
        time_ms += 50;
        assert!(
            time_ms < deadline_ms,
            "not finished within {deadline_ms} ms"
        );
        while let Some((_, input)) = inputs.pop_event(time_ms) {
            exchange.handle_input(convert_to_now(time_ms), input);
        }
        exchange.handle_timeout(convert_to_now(time_ms));
    }
}
