//! A channel's owner, announcing a raid from a cold client as `gust raid` does.

use gust_check::{ChannelRank, KeySerial, Time};
use gust_log::{RaidNotice, delegate_key};
use gust_publisher::RaidSender;
use gust_wire::{Node, Now};

use super::client::Role;
use super::{Environment, Recorder, derive_key};
use crate::workload::Party;

pub(super) struct Announcer {
    sender: RaidSender,
}

impl Announcer {
    pub fn new(
        environment: &Environment,
        party: Party,
        [channel, target]: [ChannelRank; 2],
        serial: KeySerial,
        sequence: u64,
        now: Now,
    ) -> Self {
        let identity = derive_key(&environment.plan, Party::Streamer(channel));
        let key = delegate_key(
            &identity,
            derive_key(&environment.plan, party),
            sequence..=sequence,
            serial,
            0,
        );
        let notice = key.sign_record(RaidNotice {
            channel: environment.get_channel_id(channel),
            delegation_hash: key.delegation.hash(),
            sequence,
            target: environment.get_channel_id(target),
        });
        Self {
            sender: RaidSender::new(
                now,
                &environment.build_network(party),
                notice,
                party.to_index(),
            ),
        }
    }
}

impl Role for Announcer {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(&mut self.sender)
    }

    fn advance(&mut self, _now: Now, _recorder: &mut Recorder) -> Option<Time> {
        None
    }

    fn is_finished(&self) -> bool {
        self.sender.is_finished()
    }
}
