//! Estimates the audience of one channel.

use std::time::Duration;

use gust_log::ChannelId;
use gust_transport::{Clock, SystemClock};
use gust_wire::{
    Contact, Instant, MAX_RELAYS_PER_MESSAGE, MIN_SEARCH_WIDTH, Message, Network, RelayQuery,
    SessionMessage, StorageOrder, Transport,
};

use super::exchange::exchange_messages;
use super::survey::{Roster, SurveyTarget};

/// The first ranks are looked up again after this long, the time between two renewals of a lease.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(600);
/// Groups of [`MIN_SEARCH_WIDTH`] bootstrap relays that a lookup tries.
const MAX_LOOKUP_GROUP_COUNT: usize = 3;

/// Asks the first ranks of a channel how many viewers they serve. `docs/directory.md` gives the accuracy.
#[derive(Debug)]
pub struct AudienceQuery {
    network: Network,
    channel: ChannelId,
    roster: Roster,
    next_lookup_at: Instant,
    viewer_count: Option<u64>,
    viewer_bound: Option<u64>,
    is_wide: bool,
}

impl AudienceQuery {
    /// It finds the ranks through the bootstrap relays of `network`.
    pub fn new(network: Network, channel: ChannelId) -> Self {
        Self {
            network,
            channel,
            roster: Roster::default(),
            next_lookup_at: Instant::default(),
            viewer_count: None,
            viewer_bound: None,
            is_wide: false,
        }
    }

    /// Returns an estimate of the viewers that receive live video now, or `None` if too few relays answer.
    pub async fn estimate_viewer_count(&mut self) -> Option<u64> {
        let now = SystemClock.now().instant;
        if now >= self.next_lookup_at || self.viewer_count.is_none() {
            self.next_lookup_at = now + LOOKUP_INTERVAL;
            self.look_up_ranks().await;
        }
        let was_wide = self.is_wide;
        self.survey_ranks().await;
        if !was_wide && self.is_wide {
            self.survey_ranks().await;
        }
        self.viewer_count
    }

    /// Returns what to show in place of the last estimate: see [`super::bound_audience`].
    pub fn viewer_bound(&self) -> Option<u64> {
        self.viewer_bound
    }

    async fn survey_ranks(&mut self) {
        let targets = [SurveyTarget {
            channel: self.channel,
            holders: None,
            is_wide: self.is_wide,
        }];
        let results = self.roster.survey_channels(&targets, |_, _| {}).await;
        (self.viewer_count, self.is_wide) = (results[0].viewer_count, results[0].is_wide);
        self.viewer_bound = results[0].viewer_bound;
    }

    async fn look_up_ranks(&mut self) {
        let channel = self.channel;
        let request = Message::from(SessionMessage::GetRelays {
            query: RelayQuery::StorageOrder { channel, offset: 0 },
            count: MAX_RELAYS_PER_MESSAGE as u16,
        });
        // The known ranks come first, so that the streamers of a network do not all return to its bootstrap relays.
        let known = (self.roster.relays().iter().take(MIN_SEARCH_WIDTH))
            .map(|relay| Contact::from_relay(relay));
        let bootstrap = (self.network.bootstrap.iter())
            .filter(|contact| Transport::Tls.can_dial(contact))
            .cloned();
        let contacts = Vec::from_iter(known.chain(bootstrap));
        let mut order = StorageOrder::new(channel, self.network.authorities.clone());
        let mut answer_count = 0;
        for group in (contacts.chunks(MIN_SEARCH_WIDTH)).take(MAX_LOOKUP_GROUP_COUNT) {
            let requests = (group.iter()).map(|contact| (contact.clone(), vec![request.clone()]));
            exchange_messages(requests.collect(), |_, message| {
                let Message::Session(SessionMessage::Relays { relays, .. }) = message else {
                    return false;
                };
                answer_count += usize::from(order.add_relays(relays).is_ok());
                true
            })
            .await;
            if answer_count * 2 > MIN_SEARCH_WIDTH {
                break;
            }
        }
        if !order.is_empty() {
            self.roster = Roster::new(order.to_vec());
        }
    }
}
