//! Listed channels, audiences and thumbnails. `docs/directory.md` describes them.

use gust_log::{ChannelId, ControlRecord, Delegated, ListedChannel, SignedHeader, Thumbnail};
use serde::{Deserialize, Serialize};

/// Most changes in one [`ListingPage`], which then takes about 170 KB.
pub const MAX_LISTING_CHANGE_COUNT: usize = 4096;
/// Most channels in one `GetListed` or `Survey`. That many of the largest answers fit in one frame.
pub const MAX_QUERIED_CHANNEL_COUNT: usize = 48;

define_messages! {
    pub enum DirectoryMessage {
        /// Requests the listed channels whose latest change has a number above `after`. One that is no longer
        /// listed stays for two minutes. Numbers are valid on one connection.
        GetChanges { after: u64 } = 0,
        /// Answers `GetChanges`.
        Changes(ListingPage) = 1,
        /// Requests the records of channels that `Changes` has named.
        GetListed(Vec<ChannelId>) = 2,
        /// Answers `GetListed` with those that the relay still has.
        Listed(Vec<ListedChannel>) = 3,
        /// Asks what the relay sees of `channels`. It reports the head and the control records of those
        /// whose flag is set.
        Survey {
            request_id: u32,
            channels: Vec<(ChannelId, bool)>,
        } = 4,
        /// Answers `Survey`, in its order. `roster_weight` is the sum of the ranked relays' weights, each
        /// limited to [`gust_log::MAX_SAMPLE_WEIGHT_MBIT`]. A relay that has not caught up sends no reports.
        Reports {
            request_id: u32,
            roster_weight: u64,
            reports: Vec<ChannelReport>,
        } = 5,
        /// From a publisher to a home, which holds it until the link closes. It has no answer.
        PutThumbnail(Delegated<Thumbnail>) = 6,
        /// Answered by `Thumbnail`.
        GetThumbnail(ChannelId) = 7,
        /// The newest one that the relay holds.
        Thumbnail(Option<Delegated<Thumbnail>>) = 8,
    }
}

/// Listed channels in the order of their latest changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingPage {
    /// Each channel with its [`ListedChannel::compute_digest`], or `None` if the network does not admit it.
    pub changes: Vec<(ChannelId, Option<u64>)>,
    /// The `after` of the next request.
    pub next: u64,
    /// No later change exists yet.
    pub is_last: bool,
    /// Otherwise the relay may lack records.
    pub is_synchronized: bool,
}

/// What one relay sees of a channel. The counts are its own claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelReport {
    /// The network admits the channel.
    pub is_admitted: bool,
    /// Viewers to which the relay pushes parts.
    pub pushed_count: u32,
    /// Viewers that have subscribed without a referral, as each does to five random relays.
    pub subscriber_count: u32,
    /// The newest header in its memory whose part has media or ends its broadcast.
    pub head: Option<SignedHeader>,
    /// The channel's floor and conflict proof.
    pub control_records: Vec<ControlRecord>,
}
