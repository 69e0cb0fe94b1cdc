//! The streamer's estimate of the audience.

use std::time::Duration;

use gust_log::ChannelId;
use gust_net::client::AudienceQuery;
use gust_wire::Network;
use tokio::sync::mpsc;
use tokio::time::sleep;

/// Each estimate costs 20 or 64 relays a handshake. The first comes after half of this.
const ESTIMATE_INTERVAL: Duration = Duration::from_secs(60);

/// Estimates the audience of `channel` until the receiver is dropped. `None` means that too few relays answered.
pub fn spawn_estimates(network: Network, channel: ChannelId) -> mpsc::Receiver<Option<u64>> {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let mut query = AudienceQuery::new(network, channel);
        sleep(ESTIMATE_INTERVAL / 2).await;
        while (sender.send(query.estimate_viewer_count().await).await).is_ok() {
            sleep(ESTIMATE_INTERVAL).await;
        }
    });
    receiver
}
