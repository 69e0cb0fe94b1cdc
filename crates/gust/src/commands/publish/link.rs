//! The share link that `gust publish` prints.

use gust_log::ChannelId;
use gust_publisher::Publisher;
use gust_wire::{Network, Transport};

use super::report::Reporter;
use crate::options::create_share_link;

pub struct LinkPrinter {
    channel: ChannelId,
    /// `None` once the link is printed.
    network: Option<Network>,
}

impl LinkPrinter {
    pub fn new(channel: ChannelId, network: Network) -> Self {
        Self {
            channel,
            network: Some(network),
        }
    }

    /// Prints the link once. If the network file names no relay that a browser can reach, that waits
    /// until `publisher` knows which addresses the relays advertise.
    pub fn print_link(&mut self, publisher: &Publisher, reporter: &Reporter) {
        let is_ready =
            |network: &mut Network| serves_browsers(network) || publisher.status().home_count > 0;
        let Some(mut network) = self.network.take_if(is_ready) else {
            return;
        };
        if !serves_browsers(&network) {
            network.bootstrap.extend(publisher.list_browser_contacts());
        }
        let link = create_share_link(self.channel, &network);
        let text = link.to_player_url().unwrap_or_else(|| link.to_string());
        reporter.print_line(&format!("Share link: {text}"));
        if network.player.is_some() && !serves_browsers(&network) {
            reporter.print_line("warning: no known relay has a [browser] listener, so the link plays only with `gust watch`");
        }
    }
}

fn serves_browsers(network: &Network) -> bool {
    let (mut contacts, mut seeds) = (network.bootstrap.iter(), network.seeds.iter());
    contacts.any(|contact| contact.transport() == Transport::WebSocket)
        || seeds.any(|seed| seed.supports_transport(Transport::WebSocket))
}
