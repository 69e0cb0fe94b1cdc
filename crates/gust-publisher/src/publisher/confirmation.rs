//! Keeps acknowledgements from counting until the storage order is confirmed, since the first homes
//! may be colluders that named only each other.

use gust_wire::{ArchiveMessage, Input, Message, Now};

use super::Publisher;

/// Acknowledgements held for one home. A segment whose receipt is dropped is offered again.
const MAX_HELD_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct HeldAcknowledgements(Vec<Input>);

impl Publisher {
    /// Returns `input`, unless it is an acknowledgement that must wait.
    pub(super) fn hold_acknowledgement(&mut self, input: Input) -> Option<Input> {
        let (
            Some(HeldAcknowledgements(inputs)),
            &Input::Message {
                connection,
                message:
                    Message::Archive(
                        ArchiveMessage::Receipt(_) | ArchiveMessage::StatementStored { .. },
                    ),
            },
        ) = (&mut self.held_acknowledgements, &input)
        else {
            return Some(input);
        };
        inputs.retain(|held| self.homes.get_holder(held.connection()).is_some());
        let held = inputs.iter().filter(|held| held.connection() == connection);
        if held.count() < MAX_HELD_COUNT {
            inputs.push(input);
        }
        None
    }

    /// Once the order is confirmed, drops the homes that it displaced and counts what the others sent.
    pub(super) fn release_acknowledgements(&mut self, now: Now) {
        let is_confirmed = self.discovery.is_confirmed();
        if let Some(HeldAcknowledgements(inputs)) =
            self.held_acknowledgements.take_if(|_| is_confirmed)
        {
            self.homes
                .close_surplus_links(now.instant, &mut self.output.outbox);
            for input in inputs {
                self.route_input(now, input);
            }
        }
    }
}
