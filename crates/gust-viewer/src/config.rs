//! Settings of a viewer and of one session.

use std::sync::Arc;
use std::time::Duration;

use gust_log::{BroadcastId, ControlRecord, Manifest, NetworkId, PublicKey};
use gust_wire::{Contact, KnownPeers, Network, Transport};

/// With a fifth of the relays malicious, 0.03% of viewers draw five malicious ones.
const DEFAULT_CONTROL_RELAY_COUNT: u8 = 5;
/// It outlasts a reboot of the streamer's machine or router.
pub const DEFAULT_GAP_TIMEOUT: Duration = Duration::from_secs(300);

/// Settings that last for the life of a [`crate::Viewer`].
#[derive(Clone, Debug)]
pub struct ViewerConfig {
    /// Keys that certify relays.
    pub authorities: Arc<[PublicKey]>,
    /// The network, on which a channel's keys must be valid.
    pub network_id: NetworkId,
    /// Revocations and proofs that earlier runs stored, of any channel. Invalid ones are ignored.
    pub records: Vec<ControlRecord>,
    /// Relays from the peer cache and the seeds, which are preferred to `bootstrap`.
    pub known_peers: KnownPeers,
    /// Relays to contact first. Those that do not use `transport` are ignored.
    pub bootstrap: Vec<Contact>,
    /// How relays are reached. With [`Transport::WebSocket`], only browser URLs are dialled.
    pub transport: Transport,
    /// Contact no relay outside `bootstrap`.
    pub is_pinned: bool,
    /// How the application consumes parts.
    pub playback: Playback,
    /// Which quality of a stream with several is played.
    pub rendition: RenditionChoice,
    /// Let relays hold parts for up to [`gust_wire::CADENCE_INTERVAL`] and write them together, which saves
    /// them CPU time. Set it unless somebody watches the live edge.
    pub requests_coalescing: bool,
    /// Independently chosen relays that stay connected for revocations and conflict proofs.
    pub control_relay_count: u8,
    /// Emit [`crate::ViewerEvent::Header`] for every validly signed header, for audits.
    pub reports_headers: bool,
    /// Keep up to 2 MB of received headers, which expose an old fork without a relay's help. Only a
    /// simulation of channels that never fork should turn it off.
    pub keeps_headers: bool,
    /// Clear it if the application ignores [`crate::ViewerEvent::Raid`]. A pipe then fetches no backlog for one.
    pub follows_raids: bool,
    /// How long a lossless session lets video that is pending, or saved on silent relays, hold up later video.
    pub gap_timeout: Duration,
}

/// How the application consumes parts. It decides where lag is judged, and whether a viewer that
/// has fallen behind skips ahead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Playback {
    /// A recording. Every part that a relay or the archive still holds is released, however
    /// late. Lag is judged at release.
    #[default]
    Lossless,
    /// A pipe to a player. It is like `Lossless` while the reader is slow, but skips to the live edge
    /// when delivery is too far behind.
    Streamed,
    /// A player that displays each part at real speed, from its release or from the end of the
    /// preceding part. The viewer models that buffer, and skips ahead when it is too far behind.
    Paced,
    /// A player that seeks by itself and calls [`crate::Viewer::handle_displayed`]. The viewer
    /// skips ahead when delivery is too far behind, unless the session started with a rewind.
    Reported,
}

/// Which quality is played. A stream with one rendition ignores it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum RenditionChoice {
    /// The highest that the link and the relays carry. [`Playback::Lossless`] gets `Highest` instead.
    #[default]
    Auto,
    /// Like `Auto`, among those below the one with this name, which the application cannot decode.
    AutoBelow(String),
    /// The first of the manifest.
    Highest,
    /// The lowest that has video.
    Lowest,
    /// The one with this name, in any letter case, or else the highest.
    Name(String),
    /// Like `Highest`, but each part carries every rendition.
    All,
    /// Like `Auto`, but play starts at the highest and keeps video, and each part also carries every lower
    /// rendition. [`Playback::Lossless`] gets `All` instead.
    AutoWithLower,
}

impl RenditionChoice {
    /// Returns the highest rendition of `manifest` that this choice allows, unless it names a missing one.
    pub fn find_index(&self, manifest: &Manifest) -> Option<usize> {
        let lowest_video = manifest.find_lowest_video();
        match self {
            Self::Auto | Self::Highest | Self::All | Self::AutoWithLower => Some(0),
            Self::AutoBelow(name) => Some((manifest.find_index(name)? + 1).min(lowest_video)),
            Self::Lowest => Some(lowest_video),
            Self::Name(name) => manifest.find_index(name),
        }
    }
}

impl From<&str> for RenditionChoice {
    /// Reads `auto`, `highest`, `lowest` or a rendition's name.
    fn from(text: &str) -> Self {
        match text.trim().to_ascii_lowercase().as_str() {
            "auto" => Self::Auto,
            "highest" => Self::Highest,
            "lowest" => Self::Lowest,
            name => Self::Name(name.into()),
        }
    }
}

/// A run of a publisher that follows a crash within this time continues the event. It outlasts a reboot.
pub const MAX_RESTART_SECONDS: u64 = 300;

/// Where a session starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StartAt {
    /// The newest keyframe, or the first part of a broadcast that has not started.
    #[default]
    Live,
    /// Part 0 of this sequence, from the archive. The session then catches up to the live edge.
    Sequence(u64),
    /// Like `Sequence`, but a file or pipe goes back to the keyframe that this sequence needs.
    KeyframeBefore(u64),
    /// Like `KeyframeBefore`, this long before the channel's head.
    Behind(Duration),
    /// The start of the show with this ID. The session ends with that show.
    Show(BroadcastId),
}

impl Playback {
    /// Returns whether lag is judged at a player's display, and not at release.
    pub(crate) fn is_player(self) -> bool {
        matches!(self, Self::Paced | Self::Reported)
    }
}

impl ViewerConfig {
    /// Returns `rendition`, unless it would cause gaps in a recording.
    pub(crate) fn resolve_rendition(&self) -> RenditionChoice {
        match (&self.rendition, self.playback) {
            (RenditionChoice::Auto, Playback::Lossless) => RenditionChoice::Highest,
            (RenditionChoice::AutoWithLower, Playback::Lossless) => RenditionChoice::All,
            (choice, _) => choice.clone(),
        }
    }

    /// Returns the default settings for `network`.
    pub fn new(network: &Network) -> Self {
        Self {
            authorities: network.authorities.clone(),
            network_id: network.id(),
            records: Vec::new(),
            known_peers: KnownPeers::default(),
            bootstrap: network.bootstrap.clone(),
            transport: Transport::default(),
            is_pinned: false,
            playback: Playback::default(),
            rendition: RenditionChoice::default(),
            requests_coalescing: false,
            control_relay_count: DEFAULT_CONTROL_RELAY_COUNT,
            reports_headers: false,
            keeps_headers: true,
            follows_raids: true,
            gap_timeout: DEFAULT_GAP_TIMEOUT,
        }
    }

    /// Restricts the viewer to `relay`.
    #[must_use]
    pub fn with_only_relay(self, relay: Contact) -> Self {
        Self {
            transport: relay.transport(),
            known_peers: KnownPeers::default(),
            bootstrap: vec![relay],
            is_pinned: true,
            ..self
        }
    }
}
