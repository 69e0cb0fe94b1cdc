//! The connections that the checks make.

use std::error::Error;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Uri;
use gust_log::{RelayId, is_valid_address};
use gust_wire::{
    Command, Contact, ControlMessage, DialBackOutcome, Input, Instant, Message, Network, Node, Now,
    Outbox, SessionMessage, Welcome,
};
use rustls::{ClientConnection, StreamOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::browser_tls::build_web_client_config;
use gust_transport::{Driver, DriverOptions, TransportError, connect_stream};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a relay waits for the relay that it dials back.
const DIAL_BACK_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_STATUS_LINE_LENGTH: u64 = 200;
const MAX_READINESS_LENGTH: u64 = 4096;

/// Why a relay sent no valid `Welcome`.
pub(super) struct ProbeError {
    pub detail: String,
    /// It was reached, and refused the connection.
    pub is_busy: bool,
}

impl From<String> for ProbeError {
    fn from(detail: String) -> Self {
        Self {
            detail,
            is_busy: false,
        }
    }
}

/// Dials a relay of `network`, and returns its ID and the local wall clock minus its own, in
/// milliseconds. The offset includes one network delay.
pub(super) async fn measure_clock_offset(
    contact: Contact,
    network: &Network,
) -> Result<(RelayId, i64), ProbeError> {
    let address = contact.address.clone();
    let mut driver = Driver::new(Probe::default(), DriverOptions::default()).with_priority();
    driver.node_mut().outbox.connect(contact);
    let receive_welcome = async {
        while driver.node().welcome.is_none() && driver.last_failure().is_none() {
            driver.step().await;
        }
    };
    timeout(PROBE_TIMEOUT, receive_welcome)
        .await
        .map_err(|_| format!("{address}: no answer in {PROBE_TIMEOUT:?}"))?;
    let Probe {
        welcome: Some(welcome),
        peer,
        ..
    } = driver.node()
    else {
        let failure = driver.last_failure();
        return Err(ProbeError {
            detail: failure.map(ToString::to_string).unwrap_or_default(),
            is_busy: failure.is_some_and(|it| matches!(it.error, TransportError::Busy { .. })),
        });
    };
    welcome
        .verify(&network.authorities, *peer)
        .map_err(|rejection| format!("{address}: {rejection}"))?;
    let offset_ms = (driver.now().unix_ms as i64).saturating_sub_unsigned(welcome.unix_ms);
    Ok((welcome.advertisement.id(), offset_ms))
}

/// Asks the relay at `contact` to dial the address that relay `id` advertises. Returns that address and the
/// outcome, or `None` if it gave no answer.
pub(super) async fn request_dial_back(
    contact: Contact,
    id: RelayId,
) -> Option<(Arc<str>, DialBackOutcome)> {
    let mut driver = Driver::new(Probe::default(), DriverOptions::default()).with_priority();
    let outbox = &mut driver.node_mut().outbox;
    let connection = outbox.connect(contact);
    outbox.send_control(connection, ControlMessage::RequestDialBack(id));
    let receive_result = async {
        while driver.node().dial_back.is_none() && driver.last_failure().is_none() {
            driver.step().await;
        }
    };
    timeout(DIAL_BACK_TIMEOUT, receive_result).await.ok()?;
    driver.node_mut().dial_back.take()
}

/// Performs a WebSocket upgrade at `url`, verifying its certificate as a browser would.
pub(super) async fn upgrade_websocket(
    url: &str,
    extra_roots: Option<&Path>,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let uri: Uri = url.parse()?;
    let authority = uri.authority().ok_or("the URL has no host")?;
    let is_encrypted = uri.scheme_str() == Some("wss");
    let port = authority
        .port_u16()
        .unwrap_or(if is_encrypted { 443 } else { 80 });
    let stream = timeout(
        PROBE_TIMEOUT,
        connect_stream(format!("{}:{port}", authority.host())),
    )
    .await??
    .into_std()?;
    stream.set_nonblocking(false)?;
    stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
    let request = format!(
        "GET {} HTTP/1.1\r\nHost: {authority}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
        uri.path()
    );
    let exchange = if is_encrypted {
        let name = authority
            .host()
            .trim_matches(['[', ']'])
            .to_owned()
            .try_into()?;
        let connection = ClientConnection::new(build_web_client_config(extra_roots)?, name)?;
        tokio::task::spawn_blocking(move || {
            fetch_status_line(StreamOwned::new(connection, stream), &request)
        })
    } else {
        tokio::task::spawn_blocking(move || fetch_status_line(stream, &request))
    };
    match exchange.await?? {
        line if line.starts_with("HTTP/1.1 101") => Ok(()),
        line => Err(format!("the upgrade was answered with {:?}", line.trim()).into()),
    }
}

/// Returns the body of the admin server's `/readyz`.
pub(crate) async fn fetch_readiness(address: SocketAddr) -> io::Result<String> {
    let exchange = async {
        let (mut stream, mut response) =
            (connect_stream(address.to_string()).await?, String::new());
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").await?;
        stream
            .take(MAX_READINESS_LENGTH)
            .read_to_string(&mut response)
            .await?;
        Ok(response.split_once("\r\n\r\n").unwrap_or_default().1.into())
    };
    // Longer than the admin server waits for the relay.
    timeout(2 * PROBE_TIMEOUT, exchange).await?
}

fn fetch_status_line(mut stream: impl Read + Write, request: &str) -> io::Result<String> {
    stream.write_all(request.as_bytes())?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_STATUS_LINE_LENGTH)).read_line(&mut line)?;
    Ok(line)
}

#[derive(Default)]
struct Probe {
    outbox: Outbox,
    peer: Option<RelayId>,
    welcome: Option<Welcome>,
    dial_back: Option<(Arc<str>, DialBackOutcome)>,
}

impl Node for Probe {
    fn handle_input(&mut self, _: Now, input: Input) {
        match input {
            Input::Connected { peer, .. } => self.peer = peer,
            Input::Message {
                message: Message::Session(SessionMessage::Welcome(welcome)),
                ..
            } => self.welcome = Some(welcome),
            Input::Message {
                message: Message::Control(ControlMessage::DialBackResult { address, outcome }),
                ..
            } if is_valid_address(&address) => self.dial_back = Some((address, outcome)),
            _ => {}
        }
    }

    fn handle_timeout(&mut self, _: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
