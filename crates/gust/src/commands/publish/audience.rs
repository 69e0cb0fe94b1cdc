//! The streamer's estimate of the audience.

use std::time::Duration;

use gust_log::ChannelId;
use gust_net::client::AudienceQuery;
use gust_wire::Network;
use tokio::sync::mpsc;
use tokio::time::sleep;

/// Each estimate costs 20 or 64 relays a handshake. The first comes after half of this.
const ESTIMATE_INTERVAL: Duration = Duration::from_secs(60);

/// The results of an [`AudienceQuery`].
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Audience {
    pub viewer_count: Option<u64>,
    pub viewer_bound: Option<u64>,
}

/// Estimates the audience of `channel` until the receiver is dropped.
pub fn spawn_estimates(network: Network, channel: ChannelId) -> mpsc::Receiver<Audience> {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let mut query = AudienceQuery::new(network, channel);
        sleep(ESTIMATE_INTERVAL / 2).await;
        while (sender.send(query_audience(&mut query).await).await).is_ok() {
            sleep(ESTIMATE_INTERVAL).await;
        }
    });
    receiver
}

async fn query_audience(query: &mut AudienceQuery) -> Audience {
    Audience {
        viewer_count: query.estimate_viewer_count().await,
        viewer_bound: query.viewer_bound(),
    }
}
