//! Publishes the channel's name and title as a control record.

use std::time::Duration;

use gust_log::{
    ChannelAttribute, ChannelControl, ChannelProfile, ControlRecord, RecordKey, SAVED_DOMAIN_COUNT,
    SessionKey, SessionRecord,
};
use gust_wire::{ConnectionId, ControlMessage, Instant, Outbox};

use super::homes::Homes;

/// Relays accept few changes of a channel's attributes, so a refused one is repeated this rarely.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct ProfileSender {
    profile: ChannelProfile,
    /// The signed profile, and the serial of its key.
    record: Option<(ControlRecord, u64)>,
    /// The links that have stored it. Any honest one floods it.
    holders: Vec<ConnectionId>,
    retry_at: Instant,
    /// The first sequence of this show.
    first_sequence: Option<u64>,
}

impl ProfileSender {
    pub fn new(profile: ChannelProfile) -> Self {
        Self {
            profile,
            record: None,
            holders: Vec::new(),
            retry_at: Instant::default(),
            first_sequence: None,
        }
    }

    /// Makes the profile due as at the start of a run.
    pub fn start_show(&mut self) {
        (self.record, self.first_sequence) = (None, None);
    }

    pub fn is_replaced(&self, control: &ChannelControl) -> bool {
        control.profile() != self.profile
    }

    /// Signs the profile unless the network has it already, and again if its key is revoked. One that the
    /// streamer has set during this show stays. Returns `false` if a newer key's profile outranks the signed one.
    pub fn sign_profile(
        &mut self,
        key: &SessionKey,
        sequence: u64,
        control: &ChannelControl,
    ) -> bool {
        let is_due = match self.record {
            Some((_, serial)) => control.is_revoked(serial),
            None => self.is_replaced(control),
        };
        let first_sequence = *self.first_sequence.get_or_insert(sequence);
        let is_set_later = control.profile_record().is_some_and(|attribute| {
            attribute.sequence() > first_sequence && !control.is_revoked(attribute.serial())
        });
        if is_due && !is_set_later {
            let attribute = ChannelAttribute::sign(key, sequence, &self.profile);
            self.record = Some((
                ControlRecord::ChannelAttribute(attribute),
                key.delegation.serial,
            ));
            (self.holders, self.retry_at) = Default::default();
            return (control.profile_record())
                .is_none_or(|other| other.serial() <= key.delegation.serial);
        }
        true
    }

    pub fn send_record(&mut self, now: Instant, homes: &Homes, outbox: &mut Outbox) {
        if let Some((record, _)) = &self.record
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
        let is_match =
            |(record, _): &(ControlRecord, u64)| record.key() == key && version >= record.version();
        if self.record.as_ref().is_some_and(is_match) && !self.holders.contains(&connection) {
            self.holders.push(connection);
        }
    }
}
