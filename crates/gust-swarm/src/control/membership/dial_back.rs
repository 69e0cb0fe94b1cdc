//! Dials a relay's advertised address on request, at a limited rate, and reports the outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Advertisement, LeaseDuration, RelayId};
use gust_wire::{
    CloseReason, ConnectionId, Contact, ControlMessage, DialBackOutcome, Input, Instant, Outbox,
    TokenBucket,
};

/// Covers two lost SYNs and a handshake on a 600 ms path.
pub(super) const DIAL_BACK_TIMEOUT: Duration = Duration::from_secs(5);
/// Dials to one relay on behalf of one [`Requester`] that may follow each other at once.
const BURST: u32 = 4;
/// Longest interval at which they may follow each other after that.
const MAX_DIAL_INTERVAL: Duration = Duration::from_secs(10);
/// Dials a second on behalf of all clients together.
const CLIENT_DIAL_RATE: u64 = 4;
/// Most open dials: two for each accepted neighbour.
const MAX_DIAL_COUNT: usize = 512;

/// Who asks. The limits are separate, so that no client can use up a relay's renewals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Requester {
    /// The relay that is to be dialled, on an overlay link.
    Subject,
    Client,
}

#[derive(Debug)]
pub(super) struct DialBackService {
    dials: BTreeMap<ConnectionId, Dial>,
    /// When each allowance is whole again.
    refilled_at: BTreeMap<(RelayId, Requester), Instant>,
    dial_interval: Duration,
    client_budget: TokenBucket,
}

#[derive(Debug)]
struct Dial {
    relay: Advertisement,
    /// The connection that awaits the outcome.
    reply_to: Option<ConnectionId>,
    deadline: Instant,
}

impl DialBackService {
    pub fn new(duration: LeaseDuration) -> Self {
        Self {
            dials: BTreeMap::new(),
            refilled_at: BTreeMap::new(),
            dial_interval: (duration.get_renewal_interval() / BURST).min(MAX_DIAL_INTERVAL),
            client_budget: TokenBucket::new(CLIENT_DIAL_RATE, CLIENT_DIAL_RATE),
        }
    }

    /// Dials `relay`, which is the requested relay's entry in this relay's own roster.
    pub fn handle_request(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        reply_to: ConnectionId,
        requester: Requester,
        relay: Option<&Advertisement>,
    ) {
        let Some(relay) = relay.filter(|relay| self.try_acquire(now, relay.id(), requester)) else {
            let result = ControlMessage::DialBackResult {
                address: relay.map_or_else(Default::default, |relay| relay.address.clone()),
                outcome: DialBackOutcome::Declined,
            };
            return outbox.send_control(reply_to, result);
        };
        let connection = outbox.connect(Contact::from_relay(relay));
        outbox.send_control(connection, ControlMessage::DialBack(relay.address.clone()));
        let dial = Dial {
            relay: relay.clone(),
            reply_to: Some(reply_to),
            deadline: now + DIAL_BACK_TIMEOUT,
        };
        self.dials.insert(connection, dial);
    }

    /// Returns whether `input` belongs to a dial-back. The dialled relay closes the connection.
    pub fn handle_input(&mut self, outbox: &mut Outbox, input: &Input) -> bool {
        let Some(dial) = self.dials.get_mut(&input.connection()) else {
            return false;
        };
        match *input {
            Input::Connected { peer, .. } if peer == Some(dial.relay.id()) => {
                dial.report_outcome(outbox, DialBackOutcome::Reached);
            }
            Input::Closed { connection, reason } => {
                let outcome = match reason {
                    CloseReason::Busy { .. } => DialBackOutcome::Declined,
                    _ => DialBackOutcome::Failed,
                };
                dial.report_outcome(outbox, outcome);
                self.dials.remove(&connection);
            }
            _ => {}
        }
        true
    }

    /// Ends the dials that have timed out. A relay that `is_late` blames nobody for that.
    pub fn expire_dials(&mut self, now: Instant, outbox: &mut Outbox, is_late: bool) {
        self.refilled_at.retain(|_, &mut instant| now < instant);
        for (connection, mut dial) in self.dials.extract_if(.., |_, dial| now >= dial.deadline) {
            let outcome = if is_late {
                DialBackOutcome::Declined
            } else {
                DialBackOutcome::Failed
            };
            dial.report_outcome(outbox, outcome);
            outbox.close(connection);
        }
    }

    fn try_acquire(&mut self, now: Instant, relay: RelayId, requester: Requester) -> bool {
        let held = self.refilled_at.get(&(relay, requester));
        let refilled_at = held.map_or(now, |&instant| instant.max(now)) + self.dial_interval;
        let is_allowed = refilled_at - now <= self.dial_interval * BURST
            && self.dials.len() < MAX_DIAL_COUNT
            && (requester == Requester::Subject || self.client_budget.try_acquire(now, 1));
        if is_allowed {
            self.refilled_at.insert((relay, requester), refilled_at);
        }
        is_allowed
    }
}

impl Dial {
    fn report_outcome(&mut self, outbox: &mut Outbox, outcome: DialBackOutcome) {
        if let Some(connection) = self.reply_to.take() {
            let address = self.relay.address.clone();
            outbox.send_control(
                connection,
                ControlMessage::DialBackResult { address, outcome },
            );
        }
    }
}
