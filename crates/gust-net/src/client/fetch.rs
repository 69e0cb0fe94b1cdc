//! Fetches a range of saved segments.

use std::io;

use gust_log::ChannelControl;
use gust_viewer::fetch::{FetchConfig, FetchItem, Fetcher};

use crate::{ConnectionFailure, Driver, DriverOptions};

/// A fetch in progress. It performs I/O only while [`Fetch::next_item`] is being awaited.
///
/// ```no_run
/// use gust_net::client::Fetch;
/// use gust_viewer::ViewerConfig;
/// use gust_viewer::fetch::{FetchConfig, FetchItem};
///
/// # async fn run(link: gust_wire::ShareLink, first: u64) -> std::io::Result<()> {
/// let config = FetchConfig::new(&ViewerConfig::new(&link.network), link.channel, first..=first + 59);
/// let mut fetch = Fetch::start(config, Default::default())?;
/// while let Some(item) = fetch.next_item().await {
///     match item {
///         FetchItem::Segment(segment) => println!("{} verified parts", segment.parts.len()),
///         FetchItem::Missing(range) => println!("{range}"),
///     }
/// }
/// # Ok(())
/// # }
/// ```
pub struct Fetch {
    driver: Driver<Fetcher>,
}

impl Fetch {
    /// Starts a fetch. Fails only if the system's random source does.
    pub fn start(config: FetchConfig, options: DriverOptions) -> io::Result<Self> {
        let seed = getrandom::u64().map_err(io::Error::other)?;
        Ok(Self {
            driver: Driver::new(Fetcher::new(options.clock.now(), config, seed), options),
        })
    }

    /// Returns the next item in order, or `None` after the last one. Cancel-safe.
    pub async fn next_item(&mut self) -> Option<FetchItem> {
        loop {
            let now = self.driver.now();
            let fetcher = self.driver.node_mut();
            while let Some((relay, reason)) = fetcher.poll_rejection() {
                tracing::debug!(?relay, %reason, "rejected a relay's answer");
            }
            let item = fetcher.poll_item(now);
            if item.is_some() || fetcher.is_finished() {
                return item;
            }
            self.driver.step().await;
        }
    }

    /// Returns the revocation floor and conflict proof that the relays reported.
    pub fn control(&self) -> &ChannelControl {
        self.driver.node().control()
    }

    /// Returns the latest connection failure, which may explain an unreachable range.
    pub fn last_failure(&self) -> Option<&ConnectionFailure> {
        self.driver.last_failure()
    }
}
