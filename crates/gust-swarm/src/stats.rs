//! Counters and gauges of a relay.

use std::collections::BTreeMap;

use gust_log::{Advertisement, ChannelId, Position, Rejection};

/// A snapshot of a relay. Fields that end in `_total` only rise; the others are gauges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelayStats {
    /// Relays that have ranks.
    pub roster_size: usize,
    /// Certified relays that have none.
    pub unranked_count: usize,
    /// Established links of the control overlay.
    pub neighbour_count: usize,
    /// The relays that it has chosen by hash as its neighbours: eight, or all others.
    pub chosen_neighbour_count: usize,
    /// Those of them that do not answer.
    pub silent_neighbour_count: usize,
    /// The neighbours' time minus the system clock, or 0 below [`crate::MIN_CLOCK_OFFSET_MS`].
    pub clock_offset_ms: i64,
    /// Control records held.
    pub record_count: usize,
    /// Broadcast records held.
    pub broadcast_record_count: usize,
    /// Whether the relay has caught up on broadcast records since its start.
    pub has_all_broadcast_records: bool,
    /// Accepted connections.
    pub connection_count: usize,
    /// Channels whose headers or parts the relay receives.
    pub channel_count: usize,
    /// Channels for which the relay holds a subscription or a feed.
    pub channel_entry_count: usize,
    /// Viewer subscriptions that receive payloads.
    pub viewer_count: usize,
    /// Subscriptions to payloads of relays that answer.
    pub child_count: usize,
    /// Payload bytes held in memory.
    pub cache_bytes: u64,
    /// Egress that the current subscriptions need.
    pub committed_bytes_per_second: u64,
    /// Distinct parts received and verified.
    pub parts_total: u64,
    /// Payload bytes of those parts.
    pub payload_bytes_total: u64,
    /// Payload bytes of parts that were already held.
    pub duplicate_bytes_total: u64,
    /// Subscriptions referred elsewhere because the relay does not carry the channel.
    pub referrals_total: u64,
    /// Subscriptions referred elsewhere for lack of capacity.
    pub refusals_total: u64,
    /// Viewers advised to move to another relay.
    pub regroups_total: u64,
    /// Dials and subscriptions that were charged to the retry budget.
    pub retries_total: u64,
    /// Parts and headers that were too old to be forwarded.
    pub expired_total: u64,
    /// Changes of a channel's push upstream.
    pub failovers_total: u64,
    /// Conflict proofs that this relay constructed.
    pub conflicts_total: u64,
    /// Messages dropped because their connection exceeded its rate limit.
    pub rate_limited_total: u64,
    /// Rejected messages, by [`Rejection::as_str`].
    pub rejections_total: BTreeMap<&'static str, u64>,
    /// The latest 256 relays that sent a forged message, sorted by ID.
    pub offenders: Vec<Offender>,
}

/// A certified relay that sent what no honest one would.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offender {
    /// Its roster entry.
    pub relay: Advertisement,
    /// The number of such messages.
    pub offence_count: u64,
    /// Why the latest was rejected.
    pub last_reason: Rejection,
    /// When it arrived.
    pub last_unix_ms: u64,
}

/// A snapshot of one carried channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelStats {
    /// The channel.
    pub channel: ChannelId,
    /// This relay's tier. Tier 0 holds the homes.
    pub tier: usize,
    /// Whether a publisher delivers to this relay.
    pub has_publisher: bool,
    /// Position of the newest header.
    pub head: Option<Position>,
    /// Measured media rate, or 0 while no media arrives.
    pub bytes_per_second: u64,
    /// Viewer subscriptions that receive payloads.
    pub viewer_count: usize,
    /// Subscriptions to payloads of relays that answer.
    pub child_count: usize,
    /// Relays that this one subscribes to, and that answer.
    pub upstream_count: usize,
}

impl RelayStats {
    pub(crate) fn count_rejection(&mut self, reason: Rejection) {
        *self.rejections_total.entry(reason.as_str()).or_default() += 1;
    }
}
