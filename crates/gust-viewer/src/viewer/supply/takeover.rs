//! Finds a source at once when neither the source nor the standby answers. See `journal/silent-sources.md`.
//!
//! The viewer's own link may be the cause, and further pushes would then only fill it. A control link is therefore
//! asked for headers when the source falls silent, and for parts only once it has answered.

use std::time::Duration;

use gust_wire::{ConnectionId, Now, SubscriptionMode};

use crate::viewer::delivery::Delivery;
use crate::viewer::pool::Pool;
use crate::viewer::timeline::Timeline;

/// Expected further delay of a relay that is not known to carry the channel.
const COLD_RELAY_COST: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) enum Takeover {
    /// No push is silent.
    #[default]
    Idle,
    /// This control link has been asked for headers.
    Asking(ConnectionId),
    /// It has answered, and has been asked for parts.
    Finished,
}

impl Takeover {
    /// Makes the nearest control link push if every push is silent.
    /// Returns whether the search should start before its own timeout.
    pub fn replace_silent_source(
        &mut self,
        now: Now,
        pool: &mut Pool,
        delivery: &mut Delivery,
        timeline: &Timeline,
    ) -> bool {
        let scheduler = delivery.scheduler();
        let (silent_count, is_silent) = (scheduler.count_silent_pushes(), scheduler.is_silent());
        if silent_count == 0 {
            *self = Self::Idle;
            return false;
        }
        match *self {
            Self::Idle => {
                if let Some(index) = select_control_link(now, pool)
                    && pool.has_spare_retry(now.instant)
                    && pool.try_retry(now.instant)
                {
                    *self = Self::Asking(pool.links[index].connection);
                    let mode = SubscriptionMode::Headers;
                    delivery.subscribe_link(now, pool, index, mode, false, timeline);
                }
                return false;
            }
            Self::Asking(connection) => {
                let index = pool.find_index(connection);
                let Some(index) = index.filter(|&index| pool.links[index].is_idle()) else {
                    return false;
                };
                let link = &pool.links[index];
                if is_silent
                    && !link.is_source()
                    && link.subscription.may_request(now.instant, true)
                    && pool.try_retry(now.instant)
                {
                    *self = Self::Finished;
                    let mode = SubscriptionMode::Push;
                    delivery.subscribe_link(now, pool, index, mode, true, timeline);
                }
            }
            Self::Finished => {}
        }
        is_silent || silent_count > 1
    }
}

/// Returns the index of the idle control link that would deliver first.
fn select_control_link(now: Now, pool: &Pool) -> Option<usize> {
    let candidates = pool.filter_links(|link| {
        link.is_idle() && !link.is_media() && link.subscription.may_request(now.instant, false)
    });
    let (index, _) = candidates.min_by_key(|(_, link)| {
        link.round_trip() * 3 + COLD_RELAY_COST * u32::from(!link.subscription.is_carrier())
    })?;
    Some(index)
}
