//! Publishes the channel's name and title as a control record.

use std::time::Duration;

use gust_log::{
    ChannelControl, ChannelProfile, ControlRecord, Hash, RecordKey, SAVED_DOMAIN_COUNT, SessionKey,
    SessionRecord,
};
use gust_wire::{ConnectionId, ControlMessage, Instant, Outbox};

use super::homes::Homes;

/// Relays accept few changes of a channel's attributes, so a refused one is repeated this rarely.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct ProfileSender {
    /// The profile with which each show of this run begins.
    initial_profile: ChannelProfile,
    /// That one, or the streamer's latest change during this show.
    profile: ChannelProfile,
    /// The last record that this publisher signed, unless another has replaced it.
    record: Option<ControlRecord>,
    /// The links that have stored it. Any honest one floods it.
    holders: Vec<ConnectionId>,
    retry_at: Instant,
    /// The first sequence of this show, and the hash of the record that was the newest before it.
    start: Option<(u64, Option<Hash>)>,
    has_warned: bool,
}

impl ProfileSender {
    pub fn new(profile: ChannelProfile) -> Self {
        Self {
            initial_profile: profile.clone(),
            profile,
            record: None,
            holders: Vec::new(),
            retry_at: Instant::default(),
            start: None,
            has_warned: false,
        }
    }

    /// Makes the profile due as at the start of a run.
    pub fn start_show(&mut self) {
        *self = Self::new(self.initial_profile.clone());
    }

    pub fn is_replaced(&self, control: &ChannelControl) -> bool {
        control.profile() != self.profile
    }

    /// Signs the profile unless the network has it already. A change during this show stays, and is signed again
    /// after a revocation unless a stolen key may have made it. Returns `false` the first time that `key` cannot set it.
    pub fn sign_profile(
        &mut self,
        key: &SessionKey,
        sequence: u64,
        control: &mut ChannelControl,
    ) -> bool {
        let newest = control.profile_record();
        let (first_sequence, earlier_hash) = *(self.start)
            .get_or_insert_with(|| (sequence, newest.map(|attribute| attribute.hash())));
        let change = newest.filter(|attribute| {
            attribute.sequence() >= first_sequence && Some(attribute.hash()) != earlier_hash
        });
        if let Some(attribute) = change {
            let was_exported = attribute.delegation.may_sign_freshness();
            if !was_exported || attribute.delegation == key.delegation {
                self.profile = attribute.decode_profile().unwrap_or_default();
            }
            if !control.is_revoked(attribute.serial()) {
                (self.record)
                    .take_if(|own| *own != ControlRecord::ChannelAttribute(attribute.clone()));
                return true;
            }
        }
        if !self.is_replaced(control) {
            return true;
        }
        let may_succeed_later = newest.is_some_and(|attribute| attribute.sequence() == sequence);
        self.record = control.sign_profile(key, sequence, &self.profile);
        (self.holders, self.retry_at) = Default::default();
        self.record.is_some() || may_succeed_later || std::mem::replace(&mut self.has_warned, true)
    }

    pub fn send_record(&mut self, now: Instant, homes: &Homes, outbox: &mut Outbox) {
        if let Some(record) = &self.record
            && self.holders.len() < SAVED_DOMAIN_COUNT
            && now >= self.retry_at
        {
            self.retry_at = now + RETRY_INTERVAL;
            let connections = homes.iter_responsive(now).map(|home| home.connection);
            for connection in connections.filter(|connection| !self.holders.contains(connection)) {
                outbox.send_control(connection, ControlMessage::Submit(record.clone()));
            }
        }
    }

    pub fn handle_stored(&mut self, connection: ConnectionId, key: RecordKey, version: u64) {
        let is_match = |record: &ControlRecord| record.key() == key && version >= record.version();
        if self.record.as_ref().is_some_and(is_match) && !self.holders.contains(&connection) {
            self.holders.push(connection);
        }
    }
}
