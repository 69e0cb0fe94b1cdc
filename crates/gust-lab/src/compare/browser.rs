//! The product's viewer on encrypted WebSockets, as the player runs it.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Context;
use futures_util::{SinkExt, StreamExt};
use gust_log::ChannelId;
use gust_net::{Clock, SystemClock};
use gust_viewer::{StartAt, Viewer, ViewerConfig, ViewerEvent};
use gust_wire::{
    CloseReason, Command, ConnectionId, DeltaContext, Input, Message, Node, Transport, encode_frame,
};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::harness::Progress;
use super::tls::Endpoint;

/// Watches `channel`. Every relay has the certificate that `endpoint` trusts.
pub(super) async fn run_browser_viewer(
    mut config: ViewerConfig,
    channel: ChannelId,
    endpoint: Endpoint,
    progress: Arc<Progress>,
) -> anyhow::Result<()> {
    config.transport = Transport::WebSocket;
    let mut viewer = Viewer::new(config, rand::random());
    viewer.watch(SystemClock.now(), channel, StartAt::Live);
    let (input_sender, mut inputs) = unbounded_channel();
    let mut sockets: HashMap<ConnectionId, UnboundedSender<Message>> = HashMap::new();
    let mut has_joined = false;
    loop {
        while let Some(command) = viewer.poll_command() {
            let (connections, message) = match command {
                Command::Connect {
                    connection,
                    contact,
                } => {
                    let (sender, messages) = unbounded_channel();
                    sockets.insert(connection, sender);
                    let socket = Socket {
                        connection,
                        url: contact.address,
                        inputs: input_sender.clone(),
                    };
                    tokio::spawn(socket.run(endpoint.clone(), messages));
                    continue;
                }
                Command::Close { connection } => {
                    sockets.remove(&connection);
                    continue;
                }
                Command::Send {
                    connection,
                    message,
                    ..
                } => ([connection].into(), message),
                Command::Broadcast {
                    connections,
                    message,
                    ..
                } => (connections, message),
            };
            for socket in connections.iter().filter_map(|id| sockets.get(id)) {
                // A socket that has failed reports that itself.
                let _ = socket.send(message.clone());
            }
        }
        while let Some(event) = viewer.poll_event() {
            if let ViewerEvent::Play(play) = event {
                progress.record_play(&play.part);
                if !std::mem::replace(&mut has_joined, true) {
                    progress.record_join();
                }
            }
        }
        let deadline = viewer.poll_timeout().context("the viewer has stopped")?;
        match tokio::time::timeout(deadline - SystemClock.now().instant, inputs.recv()).await {
            Ok(Some(input)) => viewer.handle_input(SystemClock.now(), input),
            _ => viewer.handle_timeout(SystemClock.now()),
        }
    }
}

struct Socket {
    connection: ConnectionId,
    url: Arc<str>,
    inputs: UnboundedSender<Input>,
}

impl Socket {
    async fn run(self, endpoint: Endpoint, messages: UnboundedReceiver<Message>) {
        if self.exchange_messages(endpoint, messages).await.is_err() {
            let (connection, reason) = (self.connection, CloseReason::Disconnected);
            // The viewer may have stopped.
            let _ = self.inputs.send(Input::Closed { connection, reason });
        }
    }

    async fn exchange_messages(
        &self,
        mut endpoint: Endpoint,
        mut messages: UnboundedReceiver<Message>,
    ) -> anyhow::Result<()> {
        let (connection, peer) = (self.connection, None);
        endpoint.address = self.url.trim_start_matches("wss://").parse()?;
        let stream = endpoint.connect_stream().await?;
        let (mut socket, _) = tokio_tungstenite::client_async(&*self.url, stream).await?;
        self.inputs.send(Input::Connected { connection, peer })?;
        let mut context = DeltaContext::default();
        loop {
            tokio::select! {
                message = messages.recv() => match message {
                    Some(message) => socket.send(encode_frame(&message).into()).await?,
                    None => return Ok(socket.close(None).await?),
                },
                received = socket.next() => {
                    let frame = received.context("the relay closed the socket")??.into_data();
                    let (message, _) = context.decode_frame(&frame)?.context("the frame is incomplete")?;
                    self.inputs.send(Input::Message { connection, message })?;
                }
            }
        }
    }
}
