//! A channel's owner, revoking keys from a cold client that has only the identity key.

use gust_check::{ChannelRank, KeySerial, Time};
use gust_log::{ControlRecord, Revocation, Signed};
use gust_publisher::Submitter;
use gust_wire::{Node, Now};

use super::client::Role;
use super::{Environment, Recorder, derive_key};
use crate::workload::Party;

pub(super) struct Revoker {
    submitter: Submitter,
}

impl Revoker {
    pub fn new(
        environment: &Environment,
        party: Party,
        channel: ChannelRank,
        floor: KeySerial,
        now: Now,
    ) -> Self {
        let revocation = Revocation {
            channel: environment.get_channel_id(channel),
            floor,
        };
        let identity = derive_key(&environment.plan, Party::Streamer(channel));
        let record = ControlRecord::Revocation(Signed::sign(revocation, &identity));
        Self {
            submitter: Submitter::new(
                now,
                &environment.build_network(party),
                record,
                party.to_index(),
            ),
        }
    }
}

impl Role for Revoker {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(&mut self.submitter)
    }

    fn advance(&mut self, _now: Now, _recorder: &mut Recorder) -> Option<Time> {
        None
    }

    fn is_finished(&self) -> bool {
        self.submitter.is_finished()
    }
}
