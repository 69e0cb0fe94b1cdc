//! The messages between the coordinator and a host, and between a supervisor and its relay.

use std::io::ErrorKind::{ConnectionRefused, HostUnreachable, TimedOut};
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use gust_check::{FaultKind, MILLISECOND, RelayIndex, Time};
use rustix::net::sockopt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::clock::read_unix_time;
use super::hosts::Layout;
use crate::actors::{Environment, Output};
use crate::director::{Action, EventIndex};
use crate::scenario::Scenario;
use crate::workload::Plan;

/// Version of these messages.
pub const PROTOCOL_VERSION: u32 = 2;
/// Hosts may be started this long before their coordinator.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(600);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A load host is silent for most of a run. Probes keep its path open for the next event.
const KEEPALIVE_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HostRole {
    Relay(RelayIndex),
    Load(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum HostMessage {
    Hello {
        version: u32,
    },
    /// Sent after the host has checked its clock.
    Join(HostRole),
    Output(Output),
    /// Every output has been sent. The coordinator answers by closing the connection.
    Finished,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorMessage {
    Refusal(String),
    Welcome {
        unix_time: Time,
        clock_uncertainty: Time,
    },
    Start(Box<Assignment>),
    /// An action, and when the director issued it.
    Action(Time, Action),
}

/// Everything that a host needs to take part in a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// The scenario as TOML.
    pub scenario: String,
    pub layout: Layout,
    pub start_unix_time: Time,
    /// What a relay that starts late has missed.
    pub past_actions: Vec<Action>,
}

impl Assignment {
    pub fn build_plan(&self) -> anyhow::Result<Arc<Plan>> {
        Ok(Arc::new(Plan::new(Scenario::parse(&self.scenario)?)))
    }

    pub fn build_environment(&self) -> anyhow::Result<Arc<Environment>> {
        Ok(Arc::new(Environment::new(
            self.build_plan()?,
            &self.layout.relay_addresses,
        )))
    }
}

impl std::fmt::Display for HostRole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Relay(index) => write!(formatter, "relay {index}"),
            Self::Load(index) => write!(formatter, "load host {index}"),
        }
    }
}

/// Returns the event and fault of `action`, and whether the fault is starting.
pub fn get_fault(action: &Action) -> Option<(EventIndex, &FaultKind, bool)> {
    match action {
        Action::StartFault { event, fault } => Some((*event, fault, true)),
        Action::EndFault { event, fault } => Some((*event, fault, false)),
        _ => None,
    }
}

/// Reads messages of at most 8 MiB.
pub struct Receiver<T> {
    frames: FramedRead<Box<dyn AsyncRead + Send + Sync + Unpin>, LengthDelimitedCodec>,
    message_type: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    pub fn new(reader: impl AsyncRead + Send + Sync + Unpin + 'static) -> Self {
        Self {
            frames: FramedRead::new(Box::new(reader), LengthDelimitedCodec::new()),
            message_type: PhantomData,
        }
    }

    /// Cancel-safe.
    pub async fn receive_message(&mut self) -> anyhow::Result<T> {
        let frame = self
            .frames
            .next()
            .await
            .context("the connection was closed")??;
        Ok(postcard::from_bytes(&frame)?)
    }
}

/// Queues messages for a task that writes them, so that a slow peer never delays the load. The
/// queue holds at most the run's history.
pub struct Sender<T>(mpsc::UnboundedSender<T>);

impl<T: Serialize + Send + 'static> Sender<T> {
    pub fn spawn(writer: impl AsyncWrite + Send + Unpin + 'static) -> Self {
        let (sender, mut queue) = mpsc::unbounded_channel::<T>();
        tokio::spawn(async move {
            let encode = |message: T| {
                postcard::to_vec(&message)
                    .map(bytes::Bytes::from)
                    .map_err(std::io::Error::other)
            };
            let mut frames =
                futures_util::stream::poll_fn(|context| queue.poll_recv(context)).map(encode);
            FramedWrite::new(writer, LengthDelimitedCodec::new())
                .send_all(&mut frames)
                .await
        });
        Self(sender)
    }

    /// A broken connection is reported by its [`Receiver`].
    pub fn send_message(&self, message: T) {
        let _ = self.0.send(message);
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// A host's connection to the coordinator.
pub struct CoordinatorLink {
    pub sender: Sender<HostMessage>,
    receiver: Receiver<CoordinatorMessage>,
}

impl CoordinatorLink {
    /// Connects, checks this host's clock, and waits until every other host has joined.
    pub async fn join_run(address: &str, role: HostRole) -> anyhow::Result<(Self, Assignment)> {
        let stream = connect_with_retries(address)
            .await
            .with_context(|| format!("cannot reach the coordinator at {address:?}"))?;
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, KEEPALIVE_TIME)?;
        let (reader, writer) = stream.into_split();
        let mut link = Self {
            sender: Sender::spawn(writer),
            receiver: Receiver::new(reader),
        };
        let hello_time = read_unix_time();
        link.sender.send_message(HostMessage::Hello {
            version: PROTOCOL_VERSION,
        });
        loop {
            match link
                .receiver
                .receive_message()
                .await
                .context("lost the coordinator")?
            {
                CoordinatorMessage::Welcome {
                    unix_time,
                    clock_uncertainty,
                } => {
                    let error = (hello_time - unix_time).max(unix_time - read_unix_time());
                    ensure!(
                        error <= clock_uncertainty,
                        "this host's clock differs from the coordinator's by at least {} ms",
                        error / MILLISECOND
                    );
                    link.sender.send_message(HostMessage::Join(role));
                }
                CoordinatorMessage::Start(assignment) => return Ok((link, *assignment)),
                CoordinatorMessage::Refusal(reason) => {
                    bail!("the coordinator refused {role}: {}", reason.escape_debug())
                }
                CoordinatorMessage::Action(..) => {
                    bail!("the coordinator sent an action before the start")
                }
            }
        }
    }

    /// Cancel-safe.
    pub async fn receive_action(&mut self) -> anyhow::Result<(Time, Action)> {
        match self
            .receiver
            .receive_message()
            .await
            .context("lost the coordinator")?
        {
            CoordinatorMessage::Action(time, action) => Ok((time, action)),
            _ => bail!("expected an action from the coordinator"),
        }
    }

    /// Waits until the coordinator has received every output.
    pub async fn finish_run(mut self) {
        self.sender.send_message(HostMessage::Finished);
        while self.receiver.receive_message().await.is_ok() {}
    }
}

async fn connect_with_retries(address: &str) -> std::io::Result<TcpStream> {
    let start = std::time::Instant::now();
    loop {
        match TcpStream::connect(address).await {
            Err(error)
                if matches!(error.kind(), ConnectionRefused | HostUnreachable | TimedOut)
                    && start.elapsed() < CONNECT_TIMEOUT =>
            {
                tokio::time::sleep(CONNECT_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}
