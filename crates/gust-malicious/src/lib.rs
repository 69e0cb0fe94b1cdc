//! A test double: the real relay, with its traffic tampered with on the way in and out.

mod attack;
mod behaviour;
mod denial;
mod forgery;
mod ingest;
pub mod inspect;
mod malformed;
mod split_view;
mod standing;
mod tamper;

use std::borrow::{Borrow, BorrowMut};

use gust_swarm::Relay;
use gust_wire::{Command, Input, Instant, Node, Now};

use self::attack::Attack;
pub use self::attack::AttackSettings;
pub use self::behaviour::Behaviour;
pub use self::ingest::IngestLinks;
pub use self::malformed::encode_invalid_frame;

/// The generator of every draw. Its output is the same in every version.
type SeededRng = rand_xoshiro::Xoshiro256PlusPlus;

/// A relay that is honest until [`MaliciousRelay::start_attack`].
pub struct MaliciousRelay {
    relay: Relay,
    attack: Option<Box<Attack>>,
    connections: standing::ConnectionList,
}

impl MaliciousRelay {
    /// Wraps `relay`.
    pub fn new(relay: Relay) -> Self {
        Self {
            relay,
            attack: None,
            connections: Default::default(),
        }
    }

    /// Starts an attack, in place of any earlier one.
    pub fn start_attack(&mut self, settings: AttackSettings) {
        self.attack = Some(Box::new(Attack::new(settings, self.relay.advertisement())));
    }

    /// Returns whether the relay withholds control records.
    pub fn drops_control(&self) -> bool {
        (self.attack.as_ref()).is_some_and(|attack| attack.has_behaviour(Behaviour::DropControl))
    }

    /// Returns to honest behaviour. Delayed messages are lost.
    pub fn stop_attack(&mut self) {
        self.attack = None;
    }
}

impl Node for MaliciousRelay {
    fn handle_input(&mut self, now: Now, mut input: Input) {
        self.connections.observe_input(&input);
        if let Some(attack) = &mut self.attack {
            attack.now = now;
            if attack.is_hidden_input(&input) {
                return;
            }
            attack.discard_control_records(&mut input);
            attack.inspect_input(&mut input, &self.connections);
        }
        self.relay.handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Now) {
        if let Some(attack) = &mut self.attack {
            attack.now = now;
            attack.release_delayed();
            attack.send_flood(&self.connections);
        }
        if self
            .relay
            .poll_timeout()
            .is_some_and(|timeout| timeout <= now.instant)
        {
            self.relay.handle_timeout(now);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let attack_timeout = self
            .attack
            .as_ref()
            .and_then(|attack| attack.poll_timeout());
        self.relay
            .poll_timeout()
            .into_iter()
            .chain(attack_timeout)
            .min()
    }

    fn poll_command(&mut self) -> Option<Command> {
        loop {
            if let Some(command) = self
                .attack
                .as_mut()
                .and_then(|attack| attack.commands.pop_front())
            {
                return Some(command);
            }
            let command = self.relay.poll_command()?;
            self.connections.observe_command(&command);
            match &mut self.attack {
                Some(attack) => {
                    if let Some(command) = attack.hide_rival_branch(command, &self.connections) {
                        attack.tamper_with_command(command);
                    }
                }
                None => return Some(command),
            }
        }
    }
}

impl Borrow<Relay> for MaliciousRelay {
    fn borrow(&self) -> &Relay {
        &self.relay
    }
}

impl BorrowMut<Relay> for MaliciousRelay {
    fn borrow_mut(&mut self) -> &mut Relay {
        &mut self.relay
    }
}
