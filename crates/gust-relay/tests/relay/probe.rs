//! A node that records its inputs and sends what a test tells it to.

use std::net::SocketAddr;
use std::time::Duration;

use gust_log::{Payload, RelayId, SecretKey, fixtures};
use gust_net::{Driver, DriverOptions};
use gust_relay::server::{Listener, ServedNode, Server, ServerLoad, ServerOptions};
use gust_wire::{
    CloseReason, Command, ConnectionId, Contact, Input, Instant, LiveMessage, Message, Node, Now,
    Outbox, Priority,
};

pub const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Probe {
    pub outbox: Outbox,
    pub inputs: Vec<Input>,
    pub messages: Vec<Message>,
    pub deadline: Option<Instant>,
    pub is_echoing: bool,
    pub certified_relay: Option<RelayId>,
    pub protected_connection: Option<ConnectionId>,
    pub max_input_delay: Duration,
    pub client_rate: Option<u64>,
    /// What a server sends with its refusals, or what a client has received with one.
    pub refusal_records: Vec<gust_log::ControlRecord>,
    pub refusal_channel: Option<gust_log::ChannelId>,
}

impl Probe {
    pub fn list_accepted(&self) -> Vec<ConnectionId> {
        let accepted = self
            .inputs
            .iter()
            .filter(|input| matches!(input, Input::Accepted { .. }));
        accepted.map(Input::connection).collect()
    }

    pub fn find_close_reason(&self) -> Option<CloseReason> {
        self.inputs.iter().find_map(|input| match input {
            Input::Closed { reason, .. } => Some(*reason),
            _ => None,
        })
    }
}

impl Node for Probe {
    fn handle_input(&mut self, _: Now, input: Input) {
        match input {
            Input::Message {
                connection,
                message,
            } if self.is_echoing => {
                self.outbox.send(connection, message, Priority::Viewer);
            }
            Input::Message { message, .. } => self.messages.push(message),
            input => self.inputs.push(input),
        }
    }

    fn get_refusal_channel(&self) -> Option<gust_log::ChannelId> {
        self.refusal_channel
    }

    fn handle_refusal_records(&mut self, _: Now, records: &[gust_log::ControlRecord]) {
        self.refusal_records = records.into();
    }

    fn handle_timeout(&mut self, now: Now) {
        self.deadline.take_if(|deadline| *deadline <= now.instant);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}

impl ServedNode for Probe {
    fn is_certified_relay(&self, peer: RelayId) -> bool {
        self.certified_relay == Some(peer)
    }

    fn is_protected(&self, connection: ConnectionId) -> bool {
        self.protected_connection == Some(connection)
    }

    fn get_client_rate(&self) -> Option<u64> {
        self.client_rate
    }

    fn list_refusal_records(&self, prefix: &[u8]) -> Vec<gust_log::ControlRecord> {
        let records = self.refusal_records.iter().cloned();
        Vec::from_iter(records.filter(|record| record.key().subject.0.starts_with(prefix)))
    }

    fn handle_load(&mut self, _: Now, load: ServerLoad) {
        self.max_input_delay = self.max_input_delay.max(load.input_delay);
    }
}

pub struct ProbeServer {
    pub server: Server<Probe>,
    pub contact: Contact,
    pub websocket_address: SocketAddr,
    pub webtransport_address: SocketAddr,
}

impl ProbeServer {
    pub fn start(options: ServerOptions) -> Self {
        Self::start_with_key(&fixtures::derive_key("relay", 0), options)
    }

    pub fn start_with_key(key: &SecretKey, options: ServerOptions) -> Self {
        let loopback = "127.0.0.1:0".parse().unwrap();
        let native = Listener::bind_native(loopback, key).unwrap();
        let websocket = Listener::bind_websocket(loopback).unwrap();
        let contact = Contact {
            id: Some(key.public_key().into()),
            address: native.local_address().to_string().into(),
        };
        let websocket_address = websocket.local_address();
        let webtransport = Listener::bind_webtransport(loopback, key, &options).unwrap();
        let webtransport_address = webtransport.local_address();
        let server = Server::start(key, vec![native, websocket, webtransport], options, |_| {
            Probe::default()
        });
        Self {
            server: server.unwrap(),
            contact,
            websocket_address,
            webtransport_address,
        }
    }

    pub async fn update<T: Send + 'static>(
        &self,
        update: impl FnOnce(&mut Probe) -> T + Send + 'static,
    ) -> T {
        self.server
            .handle()
            .query_node(|probe, _| update(probe))
            .await
            .unwrap()
    }

    pub async fn wait_until(&self, condition: impl Fn(&Probe) -> bool + Copy + Send + 'static) {
        let wait = async {
            while !self.update(move |probe| condition(probe)).await {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, wait)
            .await
            .expect("the server's condition timed out");
    }

    /// Returns a client whose handshake has completed on the client's side.
    pub async fn connect_client(&self) -> (Driver<Probe>, ConnectionId) {
        let (mut driver, connection) = dial_contact(self.contact.clone());
        step_until(&mut driver, |probe| !probe.inputs.is_empty()).await;
        assert!(
            matches!(driver.node().inputs[0], Input::Connected { peer, .. } if peer == self.contact.id)
        );
        (driver, connection)
    }
}

pub fn dial_contact(contact: Contact) -> (Driver<Probe>, ConnectionId) {
    let mut driver = Driver::new(Probe::default(), DriverOptions::default());
    let connection = driver.node_mut().outbox.connect(contact);
    (driver, connection)
}

pub async fn step_until(driver: &mut Driver<Probe>, condition: impl Fn(&Probe) -> bool) {
    let steps = async {
        while !condition(driver.node()) {
            driver.step().await;
        }
    };
    tokio::time::timeout(TIMEOUT, steps)
        .await
        .expect("the client's condition timed out");
}

/// Returns a part message whose payload of `length` bytes is derived from `length`.
pub fn create_media_message(length: usize) -> Message {
    let key = fixtures::create_session_key(&fixtures::derive_key("identity", 0), 1, 1..=1);
    let mut part = fixtures::create_stream(&key, 1..=1, 0).remove(0);
    part.payload = Payload::new(
        (0..length)
            .map(|index| (index * 31 + length) as u8)
            .collect::<Vec<_>>(),
    );
    LiveMessage::Part(part).into()
}
