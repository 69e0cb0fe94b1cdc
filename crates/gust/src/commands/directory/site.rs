//! What the thread that tracks the channels shares with the web server.

use std::collections::HashMap;
use std::sync::Arc;

use axum::response::sse::Event;
use bytes::Bytes;
use gust_log::{Advertisement, ChannelId};
use gust_net::client::{ChannelChange, LiveChannel};
use gust_wire::{Contact, Network, ShareLink, Transport, format_seed_files};
use serde_json::{Value, json};
use tokio::sync::{broadcast, watch};

use super::index::{Entry, Index};
use super::thumbnails::ThumbnailCache;
use crate::commands::list::describe_channel;

/// Events that a client may lag behind, which is several minutes' at the target. Then its stream ends.
const EVENT_QUEUE_CAPACITY: usize = 4096;

pub struct Site {
    pub public_url: Option<String>,
    pub thumbnails: ThumbnailCache,
    network: Network,
    index: watch::Sender<Arc<Index>>,
    relays: watch::Sender<Relays>,
    events: broadcast::Sender<Event>,
}

/// How viewers find the network.
#[derive(Default)]
struct Relays {
    /// The part of each share link.
    link_network: Network,
    /// The seed list and its pages, by file name.
    seed_files: HashMap<String, Bytes>,
}

impl Site {
    pub fn new(network: Network, public_url: Option<String>) -> Self {
        Self {
            public_url,
            thumbnails: ThumbnailCache::default(),
            network,
            index: watch::Sender::default(),
            relays: watch::Sender::default(),
            events: broadcast::Sender::new(EVENT_QUEUE_CAPACITY),
        }
    }

    pub fn get_index(&self) -> Arc<Index> {
        self.index.borrow().clone()
    }

    pub fn find_seed_file(&self, name: &str) -> Option<Bytes> {
        self.relays.borrow().seed_files.get(name).cloned()
    }

    pub fn subscribe_events(&self) -> broadcast::Receiver<Event> {
        self.events.subscribe()
    }

    pub fn count_event_streams(&self) -> usize {
        self.events.receiver_count()
    }

    /// Returns the `gust://` link of any channel, listed or not.
    pub fn format_link(&self, channel: ChannelId) -> String {
        let network = self.relays.borrow().link_network.clone();
        ShareLink { channel, network }.to_string()
    }

    /// Returns a channel as the API and the event stream show it.
    pub fn describe_channel(&self, live: &LiveChannel) -> Value {
        let channel = live.channel();
        let listed = postcard::to_vec(&live.to_listed()).unwrap_or_default();
        let mut value = describe_channel(live);
        value["link"] = json!(self.format_link(channel));
        value["thumbnail"] = json!(format!("api/channels/{channel}/thumbnail.jpg"));
        value["records"] = json!(data_encoding::BASE64.encode(&listed));
        value
    }

    pub fn set_roster(&self, relays: &[Advertisement]) {
        let mut rng = fastrand::Rng::new();
        let contacts = relays.iter().flat_map(|relay| {
            [Transport::Tls, Transport::WebTransport]
                .map(|transport| Contact::from_advertisement(relay, transport))
        });
        // The certificate identifies a relay, so its ID would only lengthen the link.
        let contacts = contacts.flatten().map(|it| Contact { id: None, ..it });
        let network = Network {
            bootstrap: contacts.collect(),
            ..self.network.clone()
        };
        let seed_files = format_seed_files(network.id(), relays, &mut rng).into_iter();
        self.relays.send_replace(Relays {
            link_network: ShareLink::create(ChannelId([0; 32]), &network, &mut rng).network,
            seed_files: (seed_files.map(|(name, text)| (name, text.into()))).collect(),
        });
    }

    /// Replaces the index, then announces the shows that have started, changed or ended. Returns the number of channels.
    pub fn apply_changes(&self, changes: Vec<ChannelChange>) -> usize {
        let index = self.get_index();
        let (mut entries, mut unknown) = (index.entries().clone(), index.unknown.clone());
        let mut lacks_sources = index.lacks_sources;
        let mut events = Vec::new();
        for change in changes {
            let (old, new) = match change {
                ChannelChange::Live(live) => {
                    let entry = Arc::new(Entry::new(*live));
                    let earlier = unknown.remove(&entry.live.channel()).flatten();
                    let ended = earlier.filter(|it| it.live.show() != entry.live.show());
                    events.extend(ended.map(|entry| ("ended", entry)));
                    (
                        entries.insert(entry.live.channel(), entry.clone()),
                        Some(entry),
                    )
                }
                ChannelChange::Offline(channel) => (
                    entries
                        .remove(&channel)
                        .or(unknown.remove(&channel).flatten()),
                    None,
                ),
                ChannelChange::Unknown(channel) => {
                    let entry = entries.remove(&channel);
                    events.extend(entry.clone().map(|entry| ("unknown", entry)));
                    unknown.insert(channel, entry);
                    continue;
                }
                ChannelChange::Sources { are_sufficient } => {
                    lacks_sources = !are_sufficient;
                    continue;
                }
            };
            match (old, new) {
                (Some(old), Some(new)) if old.live.show() == new.live.show() => {
                    if (old.live.name(), old.live.title()) != (new.live.name(), new.live.title()) {
                        events.push(("updated", new));
                    }
                }
                (old, new) => {
                    events.extend(old.map(|entry| ("ended", entry)));
                    events.extend(new.map(|entry| ("started", entry)));
                }
            }
        }
        let channel_count = entries.len();
        let mut index = Index::new(entries);
        (index.unknown, index.lacks_sources) = (unknown, lacks_sources);
        self.index.send_replace(Arc::new(index));
        for (name, entry) in events {
            if self.count_event_streams() > 0 {
                let data = self.describe_channel(&entry.live).to_string();
                let _ = self.events.send(Event::default().event(name).data(data));
            }
        }
        channel_count
    }
}
