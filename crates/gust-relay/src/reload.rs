//! Applies a changed certificate, network file or configuration to a running relay.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use gust_wire::Contact;

use super::reloadable::{merge_config, merge_network};
use super::seeds::{apply_seeded_contacts, cache_seeded_contacts};
use super::traffic_quota::{SAVE_INTERVAL, TrafficQuota};
use super::{RelayAddresses, RelayConfig, RelayError, RelayHost, RelayIdentity, RelayNode};
use crate::server::{ServerHandle, UdpReachability};
use gust_net::files::TomlFile;
use gust_transport::{Clock, SystemClock};

/// Period at which the certificate file is read again.
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Period at which the advertisement follows the reachability of the UDP port.
const UDP_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Period at which traffic is charged to the quota.
const TRAFFIC_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// What a running relay was last configured with.
pub(super) struct Reloader<N> {
    config: RelayConfig,
    identity: RelayIdentity,
    seeded_contacts: Vec<Contact>,
    addresses: RelayAddresses,
    quota: TrafficQuota,
    handle: ServerHandle<RelayHost<N>>,
}

impl<N: RelayNode> Reloader<N> {
    pub fn new(
        config: RelayConfig,
        identity: RelayIdentity,
        seeded_contacts: Vec<Contact>,
        addresses: RelayAddresses,
        quota: TrafficQuota,
        handle: ServerHandle<RelayHost<N>>,
    ) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            config,
            identity,
            seeded_contacts,
            addresses,
            quota,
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
    pub fn apply_config(&mut self, config: &RelayConfig) -> Result<Vec<String>, RelayError> {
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
        let (config, mut pending_keys) = merge_config(old, config);
        let (network, network_keys) = merge_network(old_network, &identity.network);
        pending_keys.extend(network_keys);
        let seeded_contacts = match network.seeds == old_network.seeds {
            true => self.seeded_contacts.clone(),
            false => Vec::new(),
        };
        identity.network = network;
        self.submit_settings(&config, &identity, &seeded_contacts)?;
        (self.config, self.identity) = (config, identity);
        self.seeded_contacts = seeded_contacts;
        Ok(pending_keys)
    }

    fn submit_settings(
        &self,
        config: &RelayConfig,
        identity: &RelayIdentity,
        seeded_contacts: &[Contact],
    ) -> Result<(), RelayError> {
        let (mut settings, limits) = identity.build_settings(
            config,
            &self.addresses,
            SystemClock.now().unix_ms,
            &self.quota,
        )?;
        apply_seeded_contacts(&mut settings.network, seeded_contacts);
        (self.handle).submit_task(move |host, now| host.apply_settings(now, settings, limits));
        Ok(())
    }

    /// Charges the traffic so far, and gives the relay its new allowance.
    fn charge_traffic(&mut self, stored_bytes: u64) -> Result<(), RelayError> {
        let (quota_gb, metrics) = (self.config.limits.monthly_traffic_gb, self.handle.metrics());
        let transferred_bytes = metrics.sent_bytes.get() + metrics.received_bytes.get();
        let earlier = self.quota.compute_allowance(quota_gb);
        (self.quota).record_usage(quota_gb, SystemClock.now(), transferred_bytes, stored_bytes);
        let Some(allowance) = self.quota.compute_allowance(quota_gb) else {
            return Ok(());
        };
        if earlier.is_some_and(|earlier| earlier.is_exhausted() != allowance.is_exhausted()) {
            return self.submit_settings(&self.config, &self.identity, &self.seeded_contacts);
        }
        (self.handle).submit_task(move |host, _| host.apply_allowance(allowance));
        Ok(())
    }

    /// If the certificate file has changed, returns the changes of the network file that need a restart.
    fn apply_changed_certificate(&mut self) -> Result<Option<Vec<String>>, RelayError> {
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

/// Keeps the relay within its traffic quota, whenever the configuration has one.
pub(super) async fn watch_traffic<N: RelayNode>(reloader: Arc<Mutex<Reloader<N>>>) {
    let lock_reloader = || reloader.lock().unwrap_or_else(PoisonError::into_inner);
    let (handle, mut save_time) = (lock_reloader().handle.clone(), Instant::now());
    // A disk that hangs must not stop the accounting.
    let mut saves = tokio::task::JoinSet::new();
    while let Some(stats) = handle
        .query_node(|host, _| host.relay().archive_stats())
        .await
    {
        {
            let mut reloader = lock_reloader();
            if let Err(error) = reloader.charge_traffic(stats.stored_bytes + stats.shard_bytes) {
                tracing::warn!("cannot apply the traffic quota: {error}");
            }
            if let Some(quota_gb) = reloader.config.limits.monthly_traffic_gb {
                if let Some(Ok(result)) = saves.try_join_next() {
                    let has_failed = Result::is_err(&result);
                    handle.submit_task(move |host, _| host.record_credit_write(has_failed));
                    if let Err(error) = result {
                        reloader.quota.record_save_failure(quota_gb, &error);
                    }
                }
                if saves.is_empty() && Instant::now() >= save_time {
                    save_time = Instant::now() + SAVE_INTERVAL - TRAFFIC_POLL_INTERVAL;
                    let (credit, path) = (
                        reloader.quota.reserve_credit(),
                        reloader.quota.path().to_owned(),
                    );
                    saves.spawn_blocking(move || credit.write_file(&path));
                }
            }
        }
        tokio::time::sleep(TRAFFIC_POLL_INTERVAL).await;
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
