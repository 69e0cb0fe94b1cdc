//! The share link that `gust publish` prints.

use std::time::{Duration, Instant};

use gust_log::ChannelId;
use gust_publisher::{AnsweringRelay, Publisher};
use gust_wire::{Contact, MIN_SEARCH_WIDTH, Network, ShareLink, Transport};

use super::report::Reporter;
use crate::options::create_share_link;

/// Longest wait for the publisher's first search: the 3 s that each relay has, and a dial.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
enum LinkState {
    Pending,
    /// The link was printed before any relay had answered.
    Unchecked,
    Checked,
}

pub struct LinkPrinter {
    channel: ChannelId,
    network: Network,
    state: LinkState,
    started_at: Instant,
    link: Option<ShareLink>,
}

impl LinkPrinter {
    pub fn new(channel: ChannelId, network: Network) -> Self {
        Self {
            channel,
            network,
            state: LinkState::Pending,
            started_at: Instant::now(),
            link: None,
        }
    }

    /// Returns the link that was printed last.
    pub fn link(&self) -> Option<&ShareLink> {
        self.link.as_ref()
    }

    /// Prints the link once `publisher` knows which relays answer. If none does in time, it prints the
    /// relays of the network file, and another link after the first answers.
    pub fn print_link(&mut self, publisher: &Publisher, reporter: &Reporter) {
        if self.state == LinkState::Checked {
            return;
        }
        let status = publisher.status();
        let is_ready = publisher.is_search_complete() && status.home_count > 0
            || status.head.is_some()
            || self.started_at.elapsed() >= SEARCH_TIMEOUT;
        let relays = publisher.list_answering_relays();
        let state = match relays.is_empty() {
            true => LinkState::Unchecked,
            false => LinkState::Checked,
        };
        if !is_ready || std::mem::replace(&mut self.state, state) == state {
            return;
        }
        let mut network = self.network.clone();
        if state == LinkState::Checked {
            network.bootstrap = select_contacts(&network.bootstrap, &relays);
        }
        if !serves_browsers(&network) {
            network.bootstrap.extend(publisher.list_browser_contacts());
        }
        let link = create_share_link(self.channel, &network);
        let text = link.to_player_url().unwrap_or_else(|| link.to_string());
        reporter.print_line(&format!("Share link: {text}"));
        self.link = Some(link);
        if state == LinkState::Unchecked {
            reporter.print_line("warning: no relay of this link has answered yet");
        } else if network.player.is_some() && !serves_browsers(&network) {
            reporter.print_line(
                "warning: no known relay serves browsers, so the link plays only with `gust watch`",
            );
        }
    }
}

/// Returns the entries of `bootstrap` that answer. If too few do, other `relays` replace the missing ones.
///
/// A publisher does not dial browsers' entries. They are kept unless relays are replaced, since they then
/// most likely belong to the missing ones.
fn select_contacts(bootstrap: &[Contact], relays: &[AnsweringRelay]) -> Vec<Contact> {
    let (native, mut browser): (Vec<_>, Vec<_>) =
        (bootstrap.iter().cloned()).partition(|contact| contact.transport() == Transport::Tls);
    let target_count = native.len().min(MIN_SEARCH_WIDTH);
    let is_match =
        |contact: &Contact, relay: &AnsweringRelay| relay.contact.address == contact.address;
    let others =
        (relays.iter()).filter(|relay| !native.iter().any(|contact| is_match(contact, relay)));
    let answering =
        (native.iter()).filter(|contact| relays.iter().any(|relay| is_match(contact, relay)));
    let mut contacts = Vec::from_iter(answering.cloned());
    if contacts.len() < target_count {
        let replacements = others.take(target_count - contacts.len());
        contacts.extend(replacements.map(|relay| Contact::from_relay(&relay.advertisement)));
        let advertised = Vec::from_iter(relays.iter().filter_map(|relay| {
            Contact::from_advertisement(&relay.advertisement, Transport::WebTransport)
        }));
        if !advertised.is_empty() {
            browser = advertised;
        }
    }
    [contacts, browser].concat()
}

fn serves_browsers(network: &Network) -> bool {
    let (mut contacts, mut seeds) = (network.bootstrap.iter(), network.seeds.iter());
    contacts.any(|contact| Transport::WebTransport.can_dial(contact))
        || seeds.any(|seed| seed.supports_transport(Transport::WebTransport))
}
