//! A network file that `--network` names by its URL.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, bail};
use axum::http::Uri;
use gust_log::Hash;
use gust_net::client::download_text;
use gust_net::files::TomlFile;
use gust_wire::Network;

use crate::exit::UsageError;

/// The wait for the web server, without a saved copy and with one.
const FIRST_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(15);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);

/// Downloads the file at `url` and saves a copy under `state_home`. That copy stands in while the web server fails,
/// so that a streamer can still publish and revoke.
pub fn download_network(
    url: &str,
    state_home: Option<&std::path::Path>,
) -> anyhow::Result<Network> {
    check_url(url)?;
    let copy_path = state_home
        .map(|home| home.join(format!("networks/{}.toml", Hash::compute(url.as_bytes()))));
    let copy = copy_path
        .as_ref()
        .and_then(|path| Network::read_file(path).ok());
    let timeout = copy
        .as_ref()
        .map_or(FIRST_DOWNLOAD_TIMEOUT, |_| REFRESH_TIMEOUT);
    let result = (download_text(url, Network::MAX_LENGTH, timeout)
        .with_context(|| format!("cannot download {url}")))
    .and_then(|text| {
        Network::parse_text(&text).with_context(|| format!("{url} is not a network file"))
    });
    match (result, copy) {
        (Ok(network), copy) => {
            if let Some(Err(error)) = copy_path
                .filter(|_| copy.as_ref() != Some(&network))
                .map(|path| network.write_file(&path))
            {
                tracing::warn!("{error}");
            }
            Ok(network)
        }
        (Err(error), Some(copy)) => {
            tracing::warn!("{error:#}; using the copy from its last download");
            Ok(copy)
        }
        (Err(error), None) => Err(error),
    }
}

/// The file names the network's authorities, so it must not be altered on its way.
fn check_url(url: &str) -> anyhow::Result<()> {
    let uri = url.parse::<Uri>().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host.eq_ignore_ascii_case("localhost")
        || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback());
    match uri.scheme_str() {
        _ if url.contains("gust://") => bail!(UsageError(
            "--network takes the network's file or its https:// URL, not a share link".into()
        )),
        Some("https") => Ok(()),
        Some("http") if is_loopback => Ok(()),
        _ => bail!(UsageError(format!(
            "--network takes a file or an https:// URL, not {url:?}"
        ))),
    }
}
