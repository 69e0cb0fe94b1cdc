//! The settings and state of an attack.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, Part, SecretKey, SessionKey};
use gust_wire::{Command, ConnectionId, Instant, Message, Now, Priority};
use rand::prelude::*;

use super::forgery::Forger;
use crate::Behaviour;
use crate::SeededRng;

/// The behaviours that apply throughout instead of being drawn per message.
const STANDING_BEHAVIOURS: [Behaviour; 10] = [
    Behaviour::DropControl,
    Behaviour::AckAndDrop,
    Behaviour::LieDomain,
    Behaviour::Lure,
    Behaviour::Flood,
    Behaviour::SplitView,
    Behaviour::BackdateFreshness,
    Behaviour::WithholdLater,
    Behaviour::HideSegments,
    Behaviour::IgnoreControl,
];

/// What a malicious relay does.
#[derive(Clone, Debug)]
pub struct AttackSettings {
    /// The behaviours.
    pub behaviours: Vec<Behaviour>,
    /// The share of answers and pushes for which a behaviour is drawn.
    pub share: f64,
    /// How late [`Behaviour::Delay`] delivers, how far [`Behaviour::BackdateFreshness`] backdates,
    /// and the age from which [`Behaviour::WithholdLater`] withholds.
    pub delay: Duration,
    /// Messages per second of [`Behaviour::Flood`].
    pub flood_rate_per_s: f64,
    /// The relays that [`Behaviour::Lure`] refers to.
    pub colluders: Vec<Advertisement>,
    /// The session keys with which [`Behaviour::BackdateFreshness`] signs.
    pub leaked_keys: Vec<SessionKey>,
    /// The relay's own key.
    pub key: SecretKey,
    /// The seed of every draw.
    pub seed: [u8; 32],
}

pub(super) struct Attack {
    pub settings: AttackSettings,
    pub drawn_behaviours: Vec<Behaviour>,
    pub forger: Forger,
    pub rng: SeededRng,
    /// The time of the newest input or timeout.
    pub now: Now,
    pub commands: VecDeque<Command>,
    pub delayed_commands: BTreeMap<Instant, Vec<Command>>,
    /// Recently received parts, as material for replays.
    pub recent_parts: BTreeMap<ChannelId, VecDeque<Part>>,
    /// The first part of each channel that was received during the attack.
    pub frozen_parts: BTreeMap<ChannelId, Part>,
    /// When each dripping connection's newest part is released.
    pub drip_times: BTreeMap<ConnectionId, Instant>,
    pub next_flood_time: Option<Instant>,
    /// The connection of each channel's rival encoder.
    pub rival_publishers: BTreeMap<ChannelId, ConnectionId>,
}

impl Attack {
    pub fn new(settings: AttackSettings, advertisement: &Advertisement) -> Self {
        let behaviours = settings.behaviours.iter().copied();
        Self {
            drawn_behaviours: behaviours
                .filter(|behaviour| !STANDING_BEHAVIOURS.contains(behaviour))
                .collect(),
            forger: Forger::new(settings.key.clone(), advertisement),
            rng: SeededRng::from_seed(settings.seed),
            now: Now {
                instant: Instant::default(),
                unix_ms: 0,
            },
            commands: VecDeque::new(),
            delayed_commands: BTreeMap::new(),
            recent_parts: BTreeMap::new(),
            frozen_parts: BTreeMap::new(),
            drip_times: BTreeMap::new(),
            rival_publishers: BTreeMap::new(),
            next_flood_time: settings
                .behaviours
                .contains(&Behaviour::Flood)
                .then(Instant::default),
            settings,
        }
    }

    pub fn has_behaviour(&self, behaviour: Behaviour) -> bool {
        self.settings.behaviours.contains(&behaviour)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.delayed_commands
            .keys()
            .next()
            .copied()
            .into_iter()
            .chain(self.next_flood_time)
            .min()
    }

    pub fn release_delayed(&mut self) {
        let now = self.now.instant;
        while let Some(entry) = self
            .delayed_commands
            .first_entry()
            .filter(|entry| *entry.key() <= now)
        {
            self.commands.extend(entry.remove());
        }
        self.drip_times.retain(|_, time| *time > now);
    }

    pub fn send_control(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.commands.push_back(Command::Send {
            connection,
            message: message.into(),
            priority: Priority::Control,
        });
    }
}
