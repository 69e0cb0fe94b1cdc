//! Registers broadcast records outside a publication.

use gust_log::SignedBroadcastRecord;
use gust_wire::{
    Command, Input, Instant, MAX_REGISTERED_RECORD_COUNT, Network, Node, Now, Outbox, QuorumError,
    RegistrarRound,
};

use crate::{Driver, DriverOptions};

/// Returns once most registrars hold `records`, which are of one channel. After an error, the relays that stored
/// them still flood them.
pub async fn register_records(
    network: &Network,
    records: &[SignedBroadcastRecord],
) -> Result<(), QuorumError> {
    let mut result = Ok(());
    for chunk in records.chunks(MAX_REGISTERED_RECORD_COUNT) {
        let options = DriverOptions::default();
        let (now, introducers) = (options.clock.now(), network.bootstrap.iter().cloned());
        let round = RegistrarRound::new(now.instant, chunk[0].channel, network, introducers);
        let node = Registration {
            round: round.with_registration(chunk.to_vec()),
            result: None,
            outbox: Outbox::default(),
        };
        let mut driver = Driver::new(node, options).with_priority();
        result = result.and(loop {
            match driver.node().result {
                Some(result) => break result,
                None => driver.step().await,
            }
        });
    }
    result
}

struct Registration {
    round: RegistrarRound,
    result: Option<Result<(), QuorumError>>,
    outbox: Outbox,
}

impl Node for Registration {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.round
            .handle_input(now.instant, input, &mut self.outbox);
        self.handle_timeout(now);
    }

    fn handle_timeout(&mut self, now: Now) {
        if self.result.is_none() {
            self.result = self.round.advance_round(now.instant, &mut self.outbox);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.result.is_none().then(|| self.round.poll_timeout())
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
