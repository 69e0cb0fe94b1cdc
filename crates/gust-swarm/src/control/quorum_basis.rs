//! Decides whether this relay may count toward a channel's quorum, and says why not.

use gust_log::ChannelId;
use gust_wire::Now;

use super::ControlPlane;
use super::lost_ranks::has_lost_most_ranks;

/// Channels that stand for all in [`QuorumObstacle::LostRanks`]. Each costs one rank order.
const SAMPLE_CHANNEL_COUNT: u8 = 8;

/// Why a relay confirms no read and no registration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum QuorumObstacle {
    /// It is denied, or its certificate has expired.
    NotMember,
    /// It has yet to catch up after a start, a pause or an isolation.
    CatchingUp,
    /// It has lost its data directory, and has found no relay that has the earlier state.
    StateLost,
    /// It has recent renewals from only `heard_count` of the `member_count` members.
    Minority {
        heard_count: usize,
        member_count: usize,
    },
    /// Half or more of the relays have yet to follow a change of authority.
    AuthorityChange,
    /// Most first ranks of about `channel_percent` of the channels have lapsed together. The others have a quorum.
    LostRanks { channel_percent: u8 },
}

impl ControlPlane {
    /// Returns whether the relay may count toward a quorum of the first ranks of `channel`. Otherwise it
    /// confirms no registration, and answers that it does not know.
    pub fn has_quorum_basis(&self, now: Now, channel: ChannelId) -> bool {
        self.find_common_obstacle(now).is_none() && !self.has_lost_ranks(now, channel)
    }

    /// Like [`Self::has_quorum_basis`], but a relay that catches up after a pause keeps its earlier side.
    pub fn is_on_quorum_side(&self, now: Now, channel: ChannelId) -> bool {
        self.membership.is_in_majority() && !self.has_lost_ranks(now, channel)
    }

    /// Returns why [`Self::has_quorum_basis`] is false for all channels, or for a noticeable share of them.
    pub fn find_quorum_obstacle(&self, now: Now) -> Option<QuorumObstacle> {
        self.find_common_obstacle(now).or_else(|| {
            let channels = (0..SAMPLE_CHANNEL_COUNT)
                .map(|index| ChannelId(*blake3::hash(&[index]).as_bytes()));
            let lost = channels.filter(|&channel| self.has_lost_ranks(now, channel));
            let channel_percent = (100 * lost.count() / usize::from(SAMPLE_CHANNEL_COUNT)) as u8;
            (channel_percent > 0).then_some(QuorumObstacle::LostRanks { channel_percent })
        })
    }

    fn find_common_obstacle(&self, now: Now) -> Option<QuorumObstacle> {
        if !self.is_member(now) {
            Some(QuorumObstacle::NotMember)
        } else if !self.is_synchronized(now) {
            Some(QuorumObstacle::CatchingUp)
        } else {
            self.membership.find_obstacle()
        }
    }

    fn has_lost_ranks(&self, now: Now, channel: ChannelId) -> bool {
        let duration = self.membership.duration();
        has_lost_most_ranks(&self.records, duration, now.unix_ms, channel)
    }
}
