//! Chooses the further relays that a join asks for parts. The first to deliver wins.
//!
//! The first relay to connect is the nearest, and is asked at once. It may be malicious or fetch slowly, so
//! another is asked at the last moment at which it can still deliver in time. See `journal/fast-joins.md`.

use std::time::Duration;

use gust_wire::ReferralReason;
use gust_wire::schedule::Peer;

use crate::viewer::delivery::Delivery;
use crate::viewer::link::Link;
use crate::viewer::pool::Pool;

/// The age of a join at which a second relay's part should arrive, after one round trip for the request and
/// one for slow start. The check for revocations takes about as long.
const TARGET_DURATION: Duration = Duration::from_millis(600);
/// Time for a relay outside the swarm to fetch the channel. A third relay is asked this much later.
const FETCH_DURATION: Duration = Duration::from_millis(300);
const MAX_SOURCE_COUNT: usize = 3;
/// From this age on, the channel is probably offline or the network busy. The search then sets the pace.
const MAX_RACE_DURATION: Duration = Duration::from_millis(1500);

/// A session that needs parts and has played none.
pub(super) struct Join<'a> {
    pub pool: &'a Pool,
    pub delivery: &'a Delivery,
    pub elapsed: Duration,
}

impl Join<'_> {
    /// Returns whether only relays that have shown no header, or will probably refuse, were asked for parts.
    pub fn lacks_credible_source(&self) -> bool {
        let is_credible = |link: &Link| {
            link.is_source()
                && (link.is_referred() && link.subscription.is_pending() || self.is_warm(link))
        };
        self.pool.count_links(is_credible) == 0
    }

    /// Returns the index of a link to ask for parts now.
    pub fn select_source(&self) -> Option<usize> {
        let warm = (self.pool)
            .filter_links(|link| link.is_standby() && link.is_idle() && self.is_warm(link))
            .min_by_key(|(_, link)| link.round_trip())
            .filter(|_| self.lacks_credible_source());
        warm.map(|(index, _)| index).or_else(|| self.select_hedge())
    }

    fn select_hedge(&self) -> Option<usize> {
        let source_count = self.pool.count_links(Link::is_source);
        let is_refused = |link: &Link| link.subscription.refusal() == Some(ReferralReason::Full);
        if self.elapsed >= MAX_RACE_DURATION
            || self.pool.count_links(is_refused) > 1
            || source_count >= MAX_SOURCE_COUNT
            || self.pool.count_links(|link| link.has_delivered) > 0
        {
            return None;
        }
        // A refusal of an earlier request would be taken for the answer to this one.
        let candidates = self.pool.filter_links(|link| {
            let subscription = &link.subscription;
            link.is_connected()
                && !subscription.is_pending()
                && !subscription.has_requested_push()
                && (subscription.refusal())
                    .is_none_or(|reason| reason == ReferralReason::NotCarried)
        });
        let (index, link) = candidates.min_by_key(|(_, link)| {
            link.round_trip() * 3 + FETCH_DURATION / 3 * u32::from(!self.is_warm(link))
        })?;
        let target = TARGET_DURATION + FETCH_DURATION * source_count.saturating_sub(1) as u32;
        (self.elapsed + link.round_trip() * 2 >= target).then_some(index)
    }

    fn is_warm(&self, link: &Link) -> bool {
        self.delivery.find_peer(link).is_some_and(Peer::is_warm)
    }
}
