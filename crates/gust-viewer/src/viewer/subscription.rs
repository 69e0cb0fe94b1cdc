//! What the viewer has asked of one relay in the current session, and what the relay answered.

use gust_log::RenditionSet;
use gust_wire::{Instant, ReferralReason, SubscriptionMode};

#[derive(Debug, Default)]
pub(super) struct SubscriptionState {
    /// The requested mode, or `None` before the first request.
    mode: Option<SubscriptionMode>,
    first_requested_at: Instant,
    requested_at: Instant,
    is_insisting: bool,
    /// The renditions that the relay was last asked for, unless it refused them.
    selection: RenditionSet,
    /// The newest request is unanswered.
    is_pending: bool,
    /// The relay has sent the channel's control records.
    has_answered: bool,
    /// The relay accepted the newest request for media.
    is_carrier: bool,
    /// Why the relay declined, and when it may be asked again, until it accepts a request for media.
    refusal: Option<(ReferralReason, Instant)>,
    /// That refusal named other relays.
    has_referred: bool,
    /// Some request of this session was for parts.
    has_requested_push: bool,
}

impl SubscriptionState {
    pub fn record_request(&mut self, now: Instant, mode: SubscriptionMode, is_insisting: bool) {
        if self.mode.replace(mode).is_none() {
            self.first_requested_at = now;
        }
        self.has_requested_push |= mode == SubscriptionMode::Push;
        (self.requested_at, self.is_insisting, self.is_pending) = (now, is_insisting, true);
    }

    /// Records a `Subscribed`, and returns whether it is the first answer to the newest request.
    pub fn record_acceptance(&mut self, mode: SubscriptionMode) -> bool {
        self.has_answered = true;
        if mode > SubscriptionMode::Control {
            (self.is_carrier, self.refusal) = (true, None);
        }
        self.mode == Some(mode) && std::mem::take(&mut self.is_pending)
    }

    /// Records a request for `selection`, and returns whether it differs from the last.
    pub fn update_selection(&mut self, selection: RenditionSet) -> bool {
        std::mem::replace(&mut self.selection, selection) != selection
    }

    /// Records a header, which shows acceptance as a `Subscribed` does.
    pub fn record_header(&mut self) {
        self.is_carrier |= self.mode > Some(SubscriptionMode::Control);
    }

    /// Records a `Referral`, which leaves the subscription in `Control` mode.
    pub fn record_refusal(
        &mut self,
        reason: ReferralReason,
        retry_at: Instant,
        has_referred: bool,
    ) {
        self.has_referred = has_referred;
        self.has_answered |= reason != ReferralReason::Unsynchronized;
        (self.mode, self.is_carrier) = (Some(SubscriptionMode::Control), false);
        (self.refusal, self.is_pending) = (Some((reason, retry_at)), false);
    }

    /// Stops preferring this relay for the next request for media.
    pub fn forget_acceptance(&mut self) {
        self.is_carrier = false;
    }

    /// Returns whether a request is worth sending. Insisting overcomes `NotCarried` at once.
    pub fn may_request(&self, now: Instant, is_insisting: bool) -> bool {
        self.refusal.is_none_or(|(reason, retry_at)| {
            now >= retry_at
                || is_insisting && !self.is_insisting && reason == ReferralReason::NotCarried
        })
    }

    pub fn mode(&self) -> Option<SubscriptionMode> {
        self.mode
    }

    pub fn first_requested_at(&self) -> Instant {
        self.first_requested_at
    }

    pub fn requested_at(&self) -> Instant {
        self.requested_at
    }

    pub fn has_requested_push(&self) -> bool {
        self.has_requested_push
    }

    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    pub fn is_insisting(&self) -> bool {
        self.is_insisting
    }

    pub fn has_answered(&self) -> bool {
        self.has_answered
    }

    pub fn is_carrier(&self) -> bool {
        self.is_carrier
    }

    /// Returns whether the relay's operator blocks the channel. If the network does not admit it, no relay is named.
    pub fn is_blocked(&self) -> bool {
        self.has_referred && self.refusal() == Some(ReferralReason::NotAdmitted)
    }

    pub fn refusal(&self) -> Option<ReferralReason> {
        self.refusal.map(|(reason, _)| reason)
    }
}
