//! Binds a relay's listeners.

use std::io;

use gust_log::SecretKey;
use gust_transport::socket::bind_listener;
use tokio::task::JoinSet;

use crate::browser_tls::start_browser_tls;
use crate::certificate_expiry::CertificateExpiry;
use crate::server::{Listener, ServerOptions, UdpReachability, derive_webtransport_key};
use crate::{RelayAddresses, RelayConfig, RelayError, RelayIdentity};

/// TCP ports that the system may choose until one is free for UDP too.
const MAX_BIND_ATTEMPT_COUNT: usize = 8;

/// A relay's bound listeners.
pub(super) struct Sockets {
    pub listeners: Vec<Listener>,
    pub browser_expiry: CertificateExpiry,
    pub udp_reachability: Option<UdpReachability>,
    pub admin: tokio::net::TcpListener,
    pub addresses: RelayAddresses,
}

impl Sockets {
    pub fn bind(
        config: &RelayConfig,
        identity: &RelayIdentity,
        options: &ServerOptions,
        tasks: &mut JoinSet<()>,
    ) -> Result<Self, RelayError> {
        let (native, webtransport) = bind_relay_port(config, &identity.key, options)
            .map_err(RelayError::wrap_bind("listen", config.listen))?;
        let (admin_address, admin) = bind_listener(config.admin_listen)
            .and_then(|listener| Ok((listener.local_addr()?, listener.try_into()?)))
            .map_err(RelayError::wrap_bind("admin_listen", config.admin_listen))?;
        let mut addresses = RelayAddresses {
            id: identity.certificate.relay,
            address: config.resolve_public_address(native.local_address())?,
            learned_port: config.resolve_learned_port(native.local_address()),
            admin_address,
            browser_url: None,
            webtransport_key: (webtransport.as_ref())
                .map(|_| derive_webtransport_key(&identity.key)),
        };
        let udp_reachability = webtransport
            .as_ref()
            .and_then(Listener::reachability)
            .cloned();
        let mut listeners = Vec::from_iter([native].into_iter().chain(webtransport));
        let browser_expiry = CertificateExpiry::default();
        if let Some(listen) = config.browser.listen {
            let tls = start_browser_tls(config, browser_expiry.clone(), tasks)?;
            let listener = Listener::bind_websocket_with(listen, tls)
                .map_err(RelayError::wrap_bind("browser.listen", listen))?;
            addresses.browser_url = Some(config.browser.resolve_url(listener.local_address())?);
            listeners.push(listener);
        }
        Ok(Self {
            listeners,
            browser_expiry,
            udp_reachability,
            admin,
            addresses,
        })
    }
}

/// Binds `config.listen` for TLS and WebTransport. A relay whose UDP port is taken still serves everyone else.
fn bind_relay_port(
    config: &RelayConfig,
    key: &SecretKey,
    options: &ServerOptions,
) -> io::Result<(Listener, Option<Listener>)> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let native = Listener::bind_native(config.listen, key)?;
        if !config.browser.webtransport {
            return Ok((native, None));
        }
        let address = native.local_address();
        match Listener::bind_webtransport(address, key, options) {
            Ok(listener) => return Ok((native, Some(listener))),
            Err(_) if config.listen.port() == 0 && attempt_count < MAX_BIND_ATTEMPT_COUNT => {}
            Err(error) => {
                tracing::warn!(%error, "cannot bind {address} for UDP, so WebTransport is off");
                return Ok((native, None));
            }
        }
    }
}
