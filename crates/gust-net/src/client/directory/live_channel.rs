//! A listed channel that is live, as a directory shows it.

use std::time::Duration;

use gust_log::{
    BroadcastId, ChannelId, ChannelProfile, ControlRecord, Delegated, ListedChannel, Thumbnail,
    VerifiedBroadcastRecord,
};
use gust_wire::{Contact, DirectoryMessage};

use super::connections::Connections;

/// A holder that takes longer yields to the next.
const THUMBNAIL_TIMEOUT: Duration = Duration::from_secs(2);

/// A verified show whose homes have lately shown signed media.
#[derive(Clone, Debug)]
pub struct LiveChannel {
    pub(super) record: VerifiedBroadcastRecord,
    pub(super) control_records: Vec<ControlRecord>,
    pub(super) floor: u64,
    pub(super) profile: ChannelProfile,
    pub(super) viewer_count: Option<u64>,
    pub(super) viewer_bound: Option<u64>,
    pub(super) holders: Vec<Contact>,
}

/// What [`super::follow_channels`] reports.
#[derive(Clone, Debug)]
pub enum ChannelChange {
    /// The channel has gone live, or its show, text or audience has changed.
    Live(Box<LiveChannel>),
    /// It was live or unknown, and now is not live.
    Offline(ChannelId),
    /// Its show is open, and the relays that could show whether it is live do not answer.
    Unknown(ChannelId),
    /// Whether enough relays name their listed channels, so that no new show is missed. They do at first.
    Sources {
        /// At least three do, or most of a smaller network.
        are_sufficient: bool,
    },
}

impl LiveChannel {
    /// Returns the channel.
    pub fn channel(&self) -> ChannelId {
        self.record.channel
    }

    /// Returns the ID of the show. Its first sequence is the Unix time of its start, in seconds.
    pub fn show(&self) -> BroadcastId {
        self.record.show
    }

    /// Returns the name that the streamer claims.
    pub fn name(&self) -> Option<&str> {
        self.profile.name()
    }

    /// Returns the title that was last set during the show, or else the one with which it began.
    pub fn title(&self) -> Option<&str> {
        self.profile.title()
    }

    /// Returns the category.
    pub fn category(&self) -> Option<&str> {
        self.record.listing.as_ref()?.category()
    }

    /// Returns the language tag, in lower case.
    pub fn language(&self) -> Option<&str> {
        self.record.listing.as_ref()?.language()
    }

    /// Returns the estimate of the audience, unless too few relays have answered.
    pub fn viewer_count(&self) -> Option<u64> {
        self.viewer_count
    }

    /// Returns what to show in place of that estimate: see [`super::bound_audience`].
    pub fn viewer_bound(&self) -> Option<u64> {
        self.viewer_bound
    }

    /// Returns the revocation floor.
    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// Returns the signed records, from which another party verifies all of the above but the audience.
    pub fn to_listed(&self) -> ListedChannel {
        ListedChannel {
            record: self.record.to_signed(),
            control_records: self.control_records.clone(),
        }
    }

    /// Asks the holders in turn, from a random one on, until one supplies a valid thumbnail of this show.
    pub async fn fetch_thumbnail(&self) -> Option<Delegated<Thumbnail>> {
        let seed = gust_platform::generate_short_seed().unwrap_or_default();
        let first_index = seed as usize % self.holders.len().max(1);
        let holders = self.holders.iter().cycle().skip(first_index);
        for holder in holders.take(self.holders.len()) {
            let mut connections = Connections::new();
            let connection = connections.connect(holder.clone());
            connections.send(connection, DirectoryMessage::GetThumbnail(self.channel()));
            if let Some(DirectoryMessage::Thumbnail(Some(thumbnail))) =
                connections.receive_answer(THUMBNAIL_TIMEOUT).await
                && thumbnail.verify_for_show(&self.record, self.floor).is_ok()
            {
                return Some(thumbnail);
            }
        }
        None
    }
}
