//! Applies a changed certificate, network file or configuration to a running relay.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use gust_wire::Contact;

use super::seeds::{apply_seeded_contacts, cache_seeded_contacts};
use super::{RelayAddresses, RelayConfig, RelayError, RelayHost, RelayIdentity, RelayNode};
use crate::server::{ServerHandle, UdpReachability};
use gust_net::files::TomlFile;
use gust_transport::{Clock, SystemClock};

/// Period at which the certificate file is read again.
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Period at which the advertisement follows the reachability of the UDP port.
const UDP_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// What a running relay was last configured with.
pub(super) struct Reloader<N> {
    config: RelayConfig,
    identity: RelayIdentity,
    seeded_contacts: Vec<Contact>,
    addresses: RelayAddresses,
    handle: ServerHandle<RelayHost<N>>,
}

impl<N: RelayNode> Reloader<N> {
    pub fn new(
        config: RelayConfig,
        identity: RelayIdentity,
        seeded_contacts: Vec<Contact>,
        addresses: RelayAddresses,
        handle: ServerHandle<RelayHost<N>>,
    ) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            config,
            identity,
            seeded_contacts,
            addresses,
            handle,
        }))
    }

    pub fn identity(&self) -> &RelayIdentity {
        &self.identity
    }

    pub fn has_seeded_contacts(&self) -> bool {
        !self.seeded_contacts.is_empty()
    }

    /// Gives the relay the `contacts` that its seeds named.
    pub fn set_seeded_contacts(&mut self, contacts: Vec<Contact>) -> Result<(), RelayError> {
        self.submit_settings(&self.config, &self.identity, &contacts)?;
        self.seeded_contacts = cache_seeded_contacts(
            &self.config.data_directory,
            &self.identity.network,
            contacts,
        );
        Ok(())
    }

    /// Applies what can change while running, and returns the other keys that differ. After an
    /// error nothing has changed.
    pub fn apply_config(&mut self, config: &RelayConfig) -> Result<Vec<&'static str>, RelayError> {
        config.validate()?;
        let mut identity = RelayIdentity::load(config)?;
        let (old, old_network) = (&self.config, &self.identity.network);
        if identity.certificate.relay != self.addresses.id
            || identity.network.id() != old_network.id()
        {
            return Err(RelayError::Config(
                "another key or network ID needs a restart".into(),
            ));
        }
        // A removed authority's records are dropped at the start, so until then it stays valid.
        let network = &mut identity.network;
        let old_authorities = old_network.authorities.iter();
        let removed: Vec<_> = old_authorities
            .filter(|key| !network.authorities.contains(key))
            .collect();
        let differences = [
            ("listen", config.listen != old.listen),
            (
                "public_address",
                config.public_address != old.public_address,
            ),
            ("admin_listen", config.admin_listen != old.admin_listen),
            (
                "data_directory",
                config.data_directory != old.data_directory,
            ),
            ("marker", config.marker != old.marker),
            ("limits.cores", config.limits.cores != old.limits.cores),
            ("[browser]", config.browser != old.browser),
            ("admission", network.admission != old_network.admission),
            ("the removal of an authority", !removed.is_empty()),
        ];
        (network.id, network.admission) = (Some(old_network.id()), old_network.admission);
        network.authorities = network.authorities.iter().chain(removed).copied().collect();

        let seeded_contacts = match network.seeds == old_network.seeds {
            true => self.seeded_contacts.clone(),
            false => Vec::new(),
        };
        self.submit_settings(config, &identity, &seeded_contacts)?;
        self.seeded_contacts = seeded_contacts;
        self.identity = identity;
        self.config.key.clone_from(&config.key);
        self.config.network.clone_from(&config.network);
        self.config.certificate.clone_from(&config.certificate);
        self.config.channels.clone_from(&config.channels);
        self.config.limits = super::LimitsConfig {
            cores: self.config.limits.cores,
            ..config.limits.clone()
        };
        let differences = differences.into_iter();
        Ok(differences
            .filter_map(|(key, is_changed)| is_changed.then_some(key))
            .collect())
    }

    fn submit_settings(
        &self,
        config: &RelayConfig,
        identity: &RelayIdentity,
        seeded_contacts: &[Contact],
    ) -> Result<(), RelayError> {
        let (mut settings, limits) =
            identity.build_settings(config, &self.addresses, SystemClock.now().unix_ms)?;
        apply_seeded_contacts(&mut settings.network, seeded_contacts);
        self.handle.set_limits(limits.to_server_limits());
        (self.handle).submit_task(move |host, now| host.apply_settings(now, settings, limits));
        Ok(())
    }

    /// If the certificate file has changed, returns the changes of the network file that need a restart.
    fn apply_changed_certificate(&mut self) -> Result<Option<Vec<&'static str>>, RelayError> {
        if self.identity.certificate == TomlFile::read_file(&self.config.certificate)? {
            return Ok(None);
        }
        self.apply_config(&self.config.clone()).map(Some)
    }
}

/// Withdraws the WebTransport key while no datagram arrives. Browsers would waste their dials on the relay.
pub(super) async fn watch_udp_port<N: RelayNode>(
    reloader: Arc<Mutex<Reloader<N>>>,
    reachability: UdpReachability,
) {
    let lock_reloader = || reloader.lock().unwrap_or_else(PoisonError::into_inner);
    let key = lock_reloader().addresses.webtransport_key;
    loop {
        tokio::time::sleep(UDP_POLL_INTERVAL).await;
        let reloader = &mut *lock_reloader();
        let is_blocked = reachability.is_blocked(reloader.identity.network.lease.get_lifetime());
        let advertised_key = key.filter(|_| !is_blocked);
        if std::mem::replace(&mut reloader.addresses.webtransport_key, advertised_key)
            != advertised_key
            && let Err(error) = reloader.submit_settings(
                &reloader.config,
                &reloader.identity,
                &reloader.seeded_contacts,
            )
        {
            tracing::warn!("cannot update the advertisement: {error}");
        }
    }
}

/// Applies each renewal of the certificate. The configuration waits for a signal instead, since
/// its file may be half edited.
pub(super) async fn watch_certificate<N: RelayNode>(reloader: Arc<Mutex<Reloader<N>>>) {
    let mut logged_error = None;
    loop {
        tokio::time::sleep(CERTIFICATE_POLL_INTERVAL).await;
        let mut reloader = reloader.lock().unwrap_or_else(PoisonError::into_inner);
        let result = reloader
            .apply_changed_certificate()
            .map_err(|error| error.to_string());
        match &result {
            Ok(Some(pending)) if pending.is_empty() => {
                tracing::info!("reloaded the relay certificate")
            }
            Ok(Some(pending)) => tracing::warn!(
                "reloaded the relay certificate, except what needs a restart: {}",
                pending.join(", ")
            ),
            Err(error) if logged_error.as_ref() != Some(error) => {
                tracing::warn!("keeping the previous relay certificate: {error}");
            }
            _ => {}
        }
        logged_error = result.err();
    }
}
