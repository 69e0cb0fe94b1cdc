//! Learns the relay's public IP address from the neighbours that it has dialled.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use gust_wire::ConnectionId;

use crate::control::overlay::Overlay;

/// What a relay advertises until it has learned its address. A dial to it fails at once.
pub const UNKNOWN_ADDRESS: &str = "0.0.0.0:0";
/// Neighbours that must agree, if that many have reported.
const REQUIRED_COUNT: usize = 2;

#[derive(Debug)]
pub(super) struct AddressLearner {
    port: u16,
    /// The source address that the neighbour saw on each dialled link.
    reports: BTreeMap<ConnectionId, IpAddr>,
}

impl AddressLearner {
    pub fn new(port: u16) -> Self {
        Self {
            port,
            reports: BTreeMap::new(),
        }
    }

    /// Returns the address to advertise after a start: the IP address of the `previous` one, if it has one.
    pub fn restore_address(&self, previous: &str) -> Option<Arc<str>> {
        let ip = previous.parse::<SocketAddr>().ok()?.ip();
        is_dialable(ip).then(|| self.format_address(ip))
    }

    /// Keeps the first report of a link, and returns whether it is one that contradicts `current`.
    pub fn record_report(&mut self, connection: ConnectionId, ip: IpAddr, current: &str) -> bool {
        let is_new = is_dialable(ip) && !self.reports.contains_key(&connection);
        if is_new {
            self.reports.insert(connection, ip);
        }
        is_new && *self.format_address(ip) != *current
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.reports.remove(&connection);
    }

    /// Returns the most reported address other than `failed`. Liars that outnumber the other neighbours
    /// thus delay the true address by one failed check.
    pub fn choose_address(&self, overlay: &Overlay, failed: &str) -> Option<Arc<str>> {
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        for connection in overlay.responsive_connections() {
            if let Some(&ip) = self.reports.get(&connection) {
                *counts.entry(ip).or_default() += 1;
            }
        }
        let required_count = counts.values().sum::<usize>().min(REQUIRED_COUNT);
        let candidates = (counts.into_iter()).map(|(ip, count)| (count, self.format_address(ip)));
        candidates
            .filter(|(count, address)| *count >= required_count && **address != *failed)
            .max()
            .map(|(_, address)| address)
    }

    fn format_address(&self, ip: IpAddr) -> Arc<str> {
        SocketAddr::new(ip, self.port).to_string().into()
    }
}

fn is_dialable(ip: IpAddr) -> bool {
    !ip.is_unspecified() && !ip.is_multicast()
}
