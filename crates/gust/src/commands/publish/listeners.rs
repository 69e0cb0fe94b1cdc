//! The options with which `gust publish` accepts an encoder, and the settings that it prints for one.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{ArgGroup, Args};
use gust_ingest::{Listener, SrtPassphrase, WHIP_PATH};
use gust_log::ChannelId;
use tokio::net::UdpSocket;

use super::certificate::{load_self_signed, read_identity};
use super::stream_key::{load_stream_key, parse_stream_key};
use crate::listener::{
    EPHEMERAL_ADDRESS, bind_listener, describe_bind_failure, list_reachable_addresses,
};

/// Without it, libsrt discards the end of a stream when it is closed.
const SRT_LINGER: &str = "linger=3";
/// The last parameter of an SRT address.
const PASSPHRASE_PARAMETER: &str = "&passphrase=";
const PASSPHRASE_LABEL: &str = "Passphrase";

/// Several protocols may be given. The newest encoder on any of them is published.
#[derive(Args)]
#[command(group = ArgGroup::new("listener").multiple(true).conflicts_with_all(["input", "repackage", "synthetic", "bitrate", "duration"]))]
pub struct ListenerOptions {
    /// Accept an encoder such as OBS at rtmp://ADDRESS/live/KEY [default: 127.0.0.1:1935]
    #[arg(long, groups = ["source", "listener"], value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:1935")]
    rtmp: Option<String>,
    /// Accept RTMP over TLS at rtmps://ADDRESS/live/KEY [default: 127.0.0.1:1936]
    #[arg(long, groups = ["source", "listener"], value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:1936")]
    rtmps: Option<String>,
    /// PEM certificate chain of --rtmps [default: a self-signed one, saved in the state directory]
    #[arg(long, requires = "rtmps", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// PEM private key of --tls-certificate [default: the certificate's file]
    #[arg(long, requires = "tls_certificate", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// Accept MPEG-TS at srt://ADDRESS?streamid=KEY [default: 127.0.0.1:8890]
    #[arg(long, groups = ["source", "listener"], value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:8890")]
    srt: Option<String>,
    /// Require --srt to be encrypted with this text of 10 to 79 bytes
    #[arg(long, env = "GUST_SRT_PASSPHRASE", hide_env_values = true, value_name = "TEXT", value_parser = parse_passphrase)]
    srt_passphrase: Option<SrtPassphrase>,
    /// Accept WebRTC at http://ADDRESS/whip, with KEY as the bearer token. Media uses the same port over UDP [default: 127.0.0.1:8889]
    #[arg(long, groups = ["source", "listener"], value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:8889")]
    whip: Option<String>,
    /// The KEY that an encoder must present [default: a random key, saved in the state directory]
    #[arg(long, env = "GUST_STREAM_KEY", hide_env_values = true, value_name = "KEY", value_parser = parse_stream_key)]
    stream_key: Option<String>,
}

/// What to enter in an encoder for one listener.
#[derive(serde::Serialize)]
pub struct EncoderSettings {
    service: &'static str,
    fields: Vec<(&'static str, String)>,
}

impl ListenerOptions {
    /// Listens for WHIP on a free port, unless an address is given.
    pub fn require_whip(&mut self) {
        self.whip.get_or_insert_with(|| EPHEMERAL_ADDRESS.into());
    }

    pub fn select_stream_key(
        &self,
        state_directory: &Path,
        channel: ChannelId,
    ) -> anyhow::Result<String> {
        (self.stream_key.clone()).map_or_else(|| load_stream_key(state_directory, channel), Ok)
    }

    /// Binds the listeners, and then prints what to enter in the encoder for each.
    pub async fn bind_listeners(
        &self,
        stream_key: &str,
        state_directory: &Path,
    ) -> anyhow::Result<(Vec<Listener>, Vec<EncoderSettings>)> {
        let (mut listeners, mut settings) = (Vec::new(), Vec::new());
        if let Some(address) = &self.rtmp {
            let listener = bind_listener("--rtmp", address).await?;
            settings.push(EncoderSettings::new(
                "Custom",
                listener.local_addr()?,
                |address| {
                    vec![
                        ("Server", format!("rtmp://{address}/live")),
                        ("Stream key", stream_key.into()),
                    ]
                },
            ));
            listeners.push(Listener::Rtmp(listener));
        }
        if let Some(address) = &self.rtmps {
            let listener = bind_listener("--rtmps", address).await?;
            let (identity, generated_path) = match &self.tls_certificate {
                Some(path) => (
                    read_identity(path, self.tls_key.as_ref().unwrap_or(path))?,
                    None,
                ),
                None => load_self_signed(state_directory, listener.local_addr()?)
                    .map(|(identity, path)| (identity, Some(path)))?,
            };
            settings.push(EncoderSettings::new(
                "Custom",
                listener.local_addr()?,
                |address| {
                    let mut fields = vec![
                        ("Server", format!("rtmps://{address}/live")),
                        ("Stream key", stream_key.into()),
                    ];
                    fields.extend(
                        generated_path.map(|path| ("Certificate", path.display().to_string())),
                    );
                    fields
                },
            ));
            listeners.push(Listener::Rtmps(listener, identity));
        }
        if let Some(address) = &self.srt {
            let socket = bind_socket("--srt", address).await?;
            let passphrase = self.srt_passphrase.as_ref().map(SrtPassphrase::as_str);
            settings.push(EncoderSettings::new(
                "Custom",
                socket.local_addr()?,
                |address| {
                    list_srt_fields(
                        format!("srt://{address}?streamid={stream_key}&{SRT_LINGER}"),
                        passphrase,
                    )
                },
            ));
            listeners.push(Listener::Srt(socket, self.srt_passphrase.clone()));
        }
        if let Some(address) = &self.whip {
            let listener = bind_listener("--whip", address).await?;
            let bound_address = listener.local_addr()?;
            // The UDP port of a number that the system chose may be taken.
            let media_port = if address.trim().ends_with(":0") {
                0
            } else {
                bound_address.port()
            };
            let socket = bind_socket(
                "--whip",
                &SocketAddr::new(bound_address.ip(), media_port).to_string(),
            )
            .await?;
            settings.push(EncoderSettings::new("WHIP", bound_address, |address| {
                vec![
                    ("Server", format!("http://{address}{WHIP_PATH}")),
                    ("Bearer token", stream_key.into()),
                ]
            }));
            listeners.push(Listener::Whip(listener, socket));
        }
        eprint!(
            "{}",
            String::from_iter(settings.iter().map(EncoderSettings::format_text))
        );
        Ok((listeners, settings))
    }
}

/// Only some encoders undo percent-encoding, so a `passphrase` that would need it gets a field of its own.
fn list_srt_fields(url: String, passphrase: Option<&str>) -> Vec<(&'static str, String)> {
    let is_literal = |character: char| character.is_ascii_graphic() && !"&#%+".contains(character);
    match passphrase {
        None => vec![("Server", url)],
        Some(text) if text.chars().all(is_literal) => {
            vec![("Server", format!("{url}{PASSPHRASE_PARAMETER}{text}"))]
        }
        Some(text) => vec![("Server", url), (PASSPHRASE_LABEL, text.into())],
    }
}

async fn bind_socket(option: &str, address: &str) -> anyhow::Result<UdpSocket> {
    (UdpSocket::bind(address.trim()).await).with_context(|| describe_bind_failure(option, address))
}

impl EncoderSettings {
    /// `list_fields` returns the label and the value of each field for an address at which `bound_address` is reached.
    fn new(
        service: &'static str,
        bound_address: SocketAddr,
        list_fields: impl FnOnce(SocketAddr) -> Vec<(&'static str, String)>,
    ) -> Self {
        let addresses = list_reachable_addresses(bound_address);
        let mut fields = list_fields(addresses[0]);
        if addresses.len() > 1 {
            let others = Vec::from_iter(addresses[1..].iter().map(SocketAddr::to_string));
            fields.push(("Also at", others.join(", ")));
        }
        Self { service, fields }
    }

    /// Leaves the SRT passphrase out, since the text may go to a log.
    fn format_text(&self) -> String {
        let lines = self.fields.iter().map(|(label, value)| {
            let value = match value.split_once(PASSPHRASE_PARAMETER) {
                _ if *label == PASSPHRASE_LABEL => "PASSPHRASE".into(),
                Some((start, _)) => format!("{start}{PASSPHRASE_PARAMETER}PASSPHRASE"),
                None => value.clone(),
            };
            format!("  {:<13} {value}\n", format!("{label}:"))
        });
        format!(
            "In OBS, open Settings > Stream and select the service \"{}\":\n{}",
            self.service,
            String::from_iter(lines)
        )
    }
}

fn parse_passphrase(text: &str) -> anyhow::Result<SrtPassphrase> {
    SrtPassphrase::new(text).context("an SRT passphrase has 10 to 79 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_passphrase_is_never_encoded_or_printed() {
        for (passphrase, expected) in [
            ("secret-word!", "srt://host?a=b&passphrase=secret-word!"),
            ("secret & word", "secret & word"),
        ] {
            let fields = list_srt_fields("srt://host?a=b".into(), Some(passphrase));
            assert_eq!(fields.last().unwrap().1, expected);
            let service = "Custom";
            assert!(
                !EncoderSettings { service, fields }
                    .format_text()
                    .contains("secret")
            );
        }
    }
}
