//! The `split_view` behaviour: serves a rival encoder's branch to viewers, and to nobody else.

use gust_wire::{Command, ConnectionId, IngestMessage, Input, Message};

use super::attack::Attack;
use super::standing::ConnectionList;
use crate::Behaviour;
use crate::inspect::get_header;

impl Attack {
    /// Returns whether `input` belongs to the true branch, which the wrapped relay must not see.
    /// The rival is the last encoder that has connected during the attack.
    pub fn is_hidden_input(&mut self, input: &Input) -> bool {
        let Input::Message {
            connection,
            message,
        } = input
        else {
            return false;
        };
        if let Message::Ingest(IngestMessage::Publish(channel)) = message
            && self.has_behaviour(Behaviour::SplitView)
        {
            self.rival_publishers.insert(*channel, *connection);
        }
        self.find_rival_publisher(message)
            .is_some_and(|rival| rival != *connection)
    }

    /// Removes every recipient but viewers from a command that sends the rival's branch.
    pub fn hide_rival_branch(
        &self,
        mut command: Command,
        list: &ConnectionList,
    ) -> Option<Command> {
        match &mut command {
            Command::Send {
                connection,
                message,
                ..
            } if self.find_rival_publisher(message).is_some() && !list.is_viewer(*connection) => {
                return None;
            }
            Command::Broadcast {
                connections,
                message,
                ..
            } if self.find_rival_publisher(message).is_some() => {
                let viewers = connections
                    .iter()
                    .filter(|&&connection| list.is_viewer(connection));
                *connections = viewers.copied().collect();
            }
            _ => {}
        }
        Some(command)
    }

    fn find_rival_publisher(&self, message: &Message) -> Option<ConnectionId> {
        self.rival_publishers
            .get(&get_header(message)?.channel)
            .copied()
    }
}
