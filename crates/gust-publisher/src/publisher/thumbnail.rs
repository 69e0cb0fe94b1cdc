//! Signs the thumbnail of a listed show, and leaves it with the homes.

use std::time::Duration;

use bytes::Bytes;
use gust_log::{ChannelControl, Delegated, SessionKey, Thumbnail};
use gust_wire::{ConnectionId, DirectoryMessage, Instant, Outbox, Priority};

use super::homes::Homes;

/// One home gets it at a time, so that it delays no part on a narrow uplink.
const SEND_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct ThumbnailSender {
    image: Option<Bytes>,
    signed: Option<Delegated<Thumbnail>>,
    /// The links that were sent `signed`.
    holders: Vec<ConnectionId>,
    next_send_at: Instant,
}

impl ThumbnailSender {
    pub fn set_image(&mut self, image: Bytes) {
        (self.image, self.signed) = (Some(image), None);
    }

    /// Signs a new image at `sequence`, and the same one again if its key is revoked.
    pub fn sign_image(&mut self, key: &SessionKey, sequence: u64, control: &ChannelControl) {
        (self.signed).take_if(|signed| control.is_revoked(signed.serial()));
        if let (Some(image), None) = (&self.image, &self.signed) {
            self.holders.clear();
            self.signed = Some(key.sign_record(Thumbnail {
                channel: control.channel(),
                delegation_hash: key.delegation.hash(),
                sequence,
                image: image.clone(),
            }));
        }
    }

    pub fn send_thumbnail(&mut self, now: Instant, homes: &Homes, outbox: &mut Outbox) {
        let connections = || homes.iter_responsive(now).map(|home| home.connection);
        if let Some(signed) = self.signed.as_ref().filter(|_| now >= self.next_send_at)
            && let Some(connection) = connections().find(|other| !self.holders.contains(other))
        {
            (self.holders).retain(|&holder| connections().any(|other| other == holder));
            self.holders.push(connection);
            self.next_send_at = now + SEND_INTERVAL;
            let message = DirectoryMessage::PutThumbnail(signed.clone());
            outbox.send(connection, message, Priority::Bulk);
        }
    }
}
