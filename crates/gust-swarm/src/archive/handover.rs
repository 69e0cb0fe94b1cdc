//! How far a departed relay has handed its channels over.

use gust_log::{Advertisement, ChannelId, HOME_COUNT, SAVED_DOMAIN_COUNT};

use super::environment::Environment;
use super::targets::is_expiring;

/// What a departed relay's latest round of offers showed about one channel, worst last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HandoverState {
    /// Enough other relays hold each segment and statement.
    Complete,
    /// Too few do, and all others have refused.
    Refused,
    /// A relay is downloading, or has not answered.
    Pending,
    /// Too few do, and the channel may not be copied.
    Prohibited,
}

/// The channels of which other relays lack something that a departed relay stores.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Handover {
    /// Those for which it awaits a download or an answer.
    pub pending_channels: Vec<ChannelId>,
    /// Those that too few relays accept.
    pub refused_channels: Vec<ChannelId>,
    /// Those that the network does not admit, or that the operator blocks without a handover.
    pub prohibited_channels: Vec<ChannelId>,
}

impl Handover {
    /// Returns the number of channels in all lists.
    pub fn count_channels(&self) -> usize {
        self.pending_channels.len() + self.refused_channels.len() + self.prohibited_channels.len()
    }

    pub(super) fn add_channel(&mut self, channel: ChannelId, state: HandoverState) {
        match state {
            HandoverState::Complete => {}
            HandoverState::Refused => self.refused_channels.push(channel),
            HandoverState::Pending => self.pending_channels.push(channel),
            HandoverState::Prohibited => self.prohibited_channels.push(channel),
        }
    }
}

/// Returns whether both the network and the operator let other relays copy what this one stores of `channel`.
pub(super) fn can_hand_over(environment: &Environment, channel: ChannelId) -> bool {
    environment.control.is_admitted(channel) && environment.placement.allows_handover(channel)
}

/// Returns whether the distinct `holders` suffice for a segment of `channel`: five that outlast the retention, or
/// all that store. No relay takes a channel that is not admitted, so that needs only the copies of a save.
pub(super) fn has_enough_holders(
    environment: &Environment,
    channel: ChannelId,
    holders: &[Advertisement],
) -> bool {
    let max_count = match environment.control.is_admitted(channel) {
        true => HOME_COUNT,
        false => SAVED_DOMAIN_COUNT,
    };
    let roster = environment.control.records().roster();
    let is_enough = |is_counted: &dyn Fn(&&Advertisement) -> bool| {
        let storing = roster.relays().iter().filter(|relay| relay.has_storage());
        holders.iter().filter(is_counted).count()
            >= storing.filter(is_counted).take(max_count).count()
    };
    !holders.is_empty()
        && is_enough(&|_| true)
        && is_enough(&|relay| !is_expiring(environment.now, relay))
}
